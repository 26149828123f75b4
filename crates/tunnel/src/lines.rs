//! Keeps the tunnels that are not metered off the lines of those that are.
//!
//! A *line* is a device of the host's. When one fails, its routes go, and the kernel sends its tunnels' datagrams by any
//! other. With masquerading they even arrive. So a tunnel that is not metered names, in every datagram, the line by which
//! its peer is heard. That leaves no moment in which a change of routes could lead it astray.
//!
//! A hub has its metered tunnels on the same line as all others, because the bill is for their far ends. So a line counts
//! as *reserved* only if a metered tunnel is bound to it, and no other tunnel is. Without one, nothing here has any effect.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;
use std::num::NonZero;
use std::sync::Arc;

use crate::Locator;

/// The index of a device.
pub type Line = NonZero<u32>;

/// The line of each of the host's addresses. One on `lo` or on a dummy has none.
pub type LinesByAddress = BTreeMap<Ipv6Addr, Line>;

/// What one built-in tunnel knows of the host's lines.
#[derive(Clone, Default)]
pub struct Lines {
    pub by_address: Arc<LinesByAddress>,
    /// It is empty for a tunnel that is metered itself.
    pub reserved: Arc<BTreeSet<Line>>,
    /// What the metered tunnels to the same peer are bound to: a line, and perhaps only one of its addresses.
    pub siblings: Vec<(Line, Option<Ipv6Addr>)>,
}

/// Takes all of a host's built-in tunnels, each with whether it is metered.
pub fn reserved_lines<'a>(
    tunnels: impl Iterator<Item = (&'a Locator, bool)>,
    by_address: &LinesByAddress,
) -> BTreeSet<Line> {
    let mut bound = [BTreeSet::new(), BTreeSet::new()];
    for (locator, is_metered) in tunnels {
        bound[usize::from(is_metered)].extend(locator.bound_line(by_address).map(|(line, _)| line));
    }
    let [to_others, to_metered] = &bound;
    to_metered - to_others
}

impl Lines {
    fn of(&self, address: Option<Ipv6Addr>) -> Option<Line> {
        self.by_address.get(&address?).copied()
    }

    /// Whether the host is known to have this line beside a reserved one. A device that has only just been made may yet
    /// turn out to be reserved.
    pub(super) fn is_beside_reserved(&self, line: Line) -> bool {
        !self.reserved.is_empty()
            && !self.reserved.contains(&line)
            && self.by_address.values().any(|&it| it == line)
    }

    /// Whether a tunnel must not run on this line from this address. It may if nothing shows that it belongs elsewhere,
    /// since that line may be all that the host has.
    pub(super) fn forbids(&self, line: Option<Line>, address: Option<Ipv6Addr>, has_own_line: bool) -> bool {
        let Some(line) = line.filter(|it| self.reserved.contains(it)) else { return false };
        let is_siblings =
            |&(its, only): &(Line, Option<_>)| its == line && (only.is_none() || only == address);
        has_own_line || self.of(address).is_some_and(|it| it != line) || self.siblings.iter().any(is_siblings)
    }
}
