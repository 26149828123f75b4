//! Splits the time that a probe stays in a node into the host's own delay, and waiting for the tunnel.
//!
//! A daemon that paces a tunnel keeps that tunnel's queue inside itself. From the wire, such a wait shows only in
//! that the tunnel was sending other packets meanwhile. So the host is charged with the part of a stay in which the
//! tunnel was idle.

use std::collections::VecDeque;
use std::ops::Range;

use neap_scenario::{Nanos, SECOND};

/// Of a longer stay, the host is charged with all that lies further back.
const MEMORY: Nanos = SECOND;

/// When one direction of a tunnel has lately been sending.
#[derive(Default)]
pub struct Sending {
    /// Each with the length of all that came before it.
    spells: VecDeque<(Range<Nanos>, Nanos)>,
    total: Nanos,
}

impl Sending {
    /// A packet that takes `length` to send is sent from `start`, or after the one before it.
    pub fn add(&mut self, start: Nanos, length: Nanos) {
        let start = self.spells.back().map_or(start, |(last, _)| start.max(last.end));
        let spell = start..start + length;
        while self.spells.pop_front_if(|(old, _)| old.end + MEMORY < spell.start).is_some() {}
        let before = self.total;
        self.total += length;
        self.spells.push_back((spell, before));
    }

    fn before(&self, time: Nanos) -> Nanos {
        let next = self.spells.get(self.spells.partition_point(|(spell, _)| spell.end <= time));
        next.map_or(self.total, |(spell, before)| before + time.saturating_sub(spell.start))
    }

    /// How much of a stay the tunnel was idle.
    pub fn idle(&self, stay: Range<Nanos>) -> Nanos {
        let busy = self.before(stay.end).saturating_sub(self.before(stay.start));
        stay.end.saturating_sub(stay.start + busy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_charged_only_while_its_tunnel_is_idle() {
        let mut sending = Sending::default();
        assert_eq!(sending.idle(5..25), 20);
        [10, 15, 50].into_iter().for_each(|start| sending.add(start, 10));
        assert_eq!(
            [12..28, 5..25, 25..55, 0..100, 70..80].map(|stay| sending.idle(stay)),
            [0, 5, 20, 70, 10]
        );
        sending.add(2 * SECOND, 10);
        assert_eq!((sending.spells.len(), sending.idle(2 * SECOND - 5..2 * SECOND + 5)), (1, 5));
    }
}
