//! Keeps the tunnels that are not metered off the lines of those that are.
//!
//! A *line* is a device of the host's, and an address belongs to the line that has it. When a line fails, its routes go,
//! and the kernel sends its address's datagrams by any other. With masquerading they even arrive. So a tunnel that is not
//! metered names its own line in every datagram, which leaves no moment in which a change of routes could lead it astray.
//!
//! A hub has its metered tunnels on the same line as all others, because the bill is for their far ends. So a line counts
//! as *reserved* only if a metered tunnel is bound to it, and no other tunnel is.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;
use std::num::NonZero;
use std::sync::Arc;

use crate::Locator;

/// The index of a device.
pub type Line = NonZero<u32>;

/// The line of each of the host's addresses. One on `lo` or on a dummy has none, as it may leave by any.
pub type LinesByAddress = BTreeMap<Ipv6Addr, Line>;

/// Where a host's metered tunnels run.
#[derive(Default)]
pub struct MeteredLines {
    /// Their lines. `None` stands for those that are not known.
    used: BTreeSet<Option<Line>>,
    reserved: BTreeSet<Line>,
}

/// What one built-in tunnel knows of the host's lines.
#[derive(Clone, Default)]
pub struct Lines {
    pub by_address: Arc<LinesByAddress>,
    /// It is empty for a tunnel that is metered itself.
    pub metered: Arc<MeteredLines>,
    /// What the metered tunnels to the same peer are bound to: a line, and perhaps only one of its addresses.
    pub siblings: Vec<(Line, Option<Ipv6Addr>)>,
}

impl MeteredLines {
    /// Takes all of a host's tunnels, each with whether it is metered. An `interface` tunnel has no locator.
    pub fn of<'a>(
        tunnels: impl Iterator<Item = (Option<&'a Locator>, bool)>,
        by_address: &LinesByAddress,
    ) -> Self {
        let (mut lines, mut shared) = (Self::default(), BTreeSet::new());
        for (locator, is_metered) in tunnels {
            let bound = locator.and_then(|it| it.bound_line(by_address)).map(|(line, _)| line);
            if is_metered {
                lines.used.insert(bound.or_else(|| by_address.get(&locator?.source()?).copied()));
                lines.reserved.extend(bound);
            } else {
                shared.extend(bound);
            }
        }
        lines.reserved.retain(|line| !shared.contains(line));
        lines
    }
}

impl Lines {
    pub(super) fn of(&self, address: Option<Ipv6Addr>) -> Option<Line> {
        self.by_address.get(&address?).copied()
    }

    pub(super) fn has_reserved(&self) -> bool {
        !self.metered.reserved.is_empty()
    }

    /// Whether a tunnel on this line must name it. One without `bind` may answer by another line than it was called on, so
    /// only a reserved line takes that freedom from it.
    pub(super) fn must_keep_to(&self, line: Line, is_bound: bool) -> bool {
        let MeteredLines { used, reserved } = &*self.metered;
        if is_bound { used.iter().any(|&it| it != Some(line)) } else { reserved.iter().any(|&it| it != line) }
    }

    /// Whether a tunnel without `bind`, which has last been on the `former` line, must not take this address. A tunnel to
    /// another peer that knows no other line may stay, since that may be all that the host has.
    pub(super) fn forbids(&self, address: Option<Ipv6Addr>, former: Option<Line>) -> bool {
        let Some(line) = self.of(address).filter(|it| self.metered.reserved.contains(it)) else {
            return false;
        };
        let is_siblings =
            |&(its, only): &(Line, Option<_>)| its == line && (only.is_none() || only == address);
        former.is_some_and(|it| it != line) || self.siblings.iter().any(is_siblings)
    }
}
