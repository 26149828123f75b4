//! Lets callers from outside the overlay through the kernel's strict reverse-path filter, which is for IPv4.
//!
//! The filter asks which way an answer would take, and without the packet's mark that is the exit. So an interface with
//! such a filter is told to count marks. That holds for all marks, and would change what another program's rule for a mark
//! does. Beside such a rule the kernel's filter is made loose instead, and [nftables](super::marks) does the strict check.

use std::io;

use crate::netlink::Netlink;
use crate::settings::{self, Ipv4};

/// To the kernel any such value means "count marks" or "filter loosely". It tells a later run that the setting is ours.
/// To `rp_filter` is added the value that it had, which is 0 or 1.
const OURS: u32 = 78;
const STRICT: u32 = 1;

/// The settings of one interface, or those for `all`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Filter {
    pub rp_filter: u32,
    pub src_valid_mark: u32,
}

impl Filter {
    pub fn read(interface: &str) -> Self {
        let read = |name| settings::read_ipv4(interface, name).unwrap_or(0);
        Self { rp_filter: read("rp_filter"), src_valid_mark: read("src_valid_mark") }
    }

    /// The settings as the operator made them.
    pub fn original(self) -> Self {
        Self {
            rp_filter: if self.is_loosened() { self.rp_filter - OURS } else { self.rp_filter },
            src_valid_mark: if self.src_valid_mark == OURS { 0 } else { self.src_valid_mark },
        }
    }

    pub fn is_loosened(self) -> bool {
        (OURS..=OURS + STRICT).contains(&self.rp_filter)
    }

    /// The settings with a loose filter in place of a strict one.
    pub fn loosened(self, all: Self) -> Self {
        let own = self.original();
        if own.rp_filter.max(all.rp_filter) == STRICT {
            Self { rp_filter: OURS + own.rp_filter, ..own }
        } else {
            own
        }
    }

    pub fn counting_marks(self) -> Self {
        let own = self.original();
        if own.src_valid_mark == 0 { Self { src_valid_mark: OURS, ..own } } else { own }
    }

    /// The settings that let marked callers in.
    pub fn for_callers(self, all: Self, has_foreign_marks: bool) -> Self {
        let own = self.original();
        match own.rp_filter.max(all.rp_filter) {
            STRICT if own.src_valid_mark != 0 || all.src_valid_mark != 0 => own,
            STRICT if has_foreign_marks => own.loosened(all),
            STRICT => own.counting_marks(),
            _ => own,
        }
    }

    /// Gives the interface, which has these settings, the `wanted` ones.
    pub fn change(self, netlink: &mut Netlink, (index, name): (u32, &str), wanted: Self) -> io::Result<()> {
        let mut changes = [
            ("src_valid_mark", self.src_valid_mark, wanted.src_valid_mark),
            ("rp_filter", self.rp_filter, wanted.rp_filter),
        ];
        // The old way to let callers in ends only once the new one works.
        if wanted.is_loosened() {
            changes.reverse();
        }
        let mut changes = changes.into_iter().filter(|(_, present, wanted)| present != wanted);
        match changes.try_for_each(|(setting, _, value)| settings::write_ipv4(name, setting, value)) {
            // Netlink takes only the value 1, so the setting then passes for the operator's and stays.
            Err(_) if wanted.src_valid_mark == OURS => settings::turn_on(netlink, index, Ipv4::SrcValidMark),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filter(rp_filter: u32, src_valid_mark: u32) -> Filter {
        Filter { rp_filter, src_valid_mark }
    }

    #[test]
    fn only_a_strict_filter_that_ignores_marks_is_changed() {
        for (own, all, beside_none, beside_marks) in [
            (filter(1, 0), filter(0, 0), filter(1, 78), filter(79, 0)),
            (filter(0, 0), filter(1, 0), filter(0, 78), filter(78, 0)),
            (filter(1, 0), filter(2, 0), filter(1, 0), filter(1, 0)),
            (filter(0, 0), filter(0, 0), filter(0, 0), filter(0, 0)),
            (filter(1, 1), filter(0, 0), filter(1, 1), filter(1, 1)),
            (filter(1, 0), filter(0, 1), filter(1, 0), filter(1, 0)),
        ] {
            // Whichever change an earlier run has made, the outcome is the same and can be undone.
            for present in [own, beside_none, beside_marks] {
                assert_eq!(present.for_callers(all, false), beside_none);
                assert_eq!(present.for_callers(all, true), beside_marks);
                assert_eq!(present.original(), own);
            }
        }
    }
}
