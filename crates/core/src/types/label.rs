//! Labels, which keep the forwarding tables free of loops.
//!
//! This is Babel's feasibility condition (RFC 8966, 3.5.1) with one departure: the ordering value, the rank,
//! is separate from the metric. For each destination, a node's label is always greater than the label it last
//! heard from every next hop in use, and an announced label never grows. Labels therefore fall strictly along
//! any chain of next hops, and no chain can close.
//!
//! Ranks start out as distances, so a shorter route is nearly always feasible. Because they need not stay
//! distances, a node can lower its own to just under a neighbour's on request, and a repair rarely has to ask
//! the origin for a new seqno.

use crate::Metric;

/// A seqno and a rank. A newer seqno, or the same seqno with a lower rank, is the lesser label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Label(u64);

impl Label {
    /// Greater than every label that can be announced: with it, any route is feasible.
    pub const UNSET: Self = Self(u64::MAX);

    pub const fn new(seqno: u32, rank: u32) -> Self {
        Self((!seqno as u64) << 32 | rank as u64)
    }

    pub const fn seqno(self) -> u32 {
        !((self.0 >> 32) as u32)
    }

    pub const fn rank(self) -> u32 {
        self.0 as u32
    }

    /// The label that a node would naturally take if its next hop has this label and is `distance` away.
    pub(crate) fn behind(self, distance: Metric) -> Self {
        Self(self.0.saturating_add(distance.0.max(1).into()))
    }

    /// The greatest label that is less than this one. For rank 0, that is the highest rank of the next seqno.
    pub(crate) fn just_under(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// The label with the oldest seqno that is less than this one and has rank 0, as a destination's own
    /// label must. It is `None` if the seqnos have run out.
    pub(crate) fn origin_under(self) -> Option<Self> {
        Some(Self::new(self.just_under().seqno(), 0)).filter(|&label| label < self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_seqno_beats_any_rank() {
        assert!(Label::new(1, u32::MAX) < Label::new(0, 0));
        assert!(Label::new(7, 10) < Label::new(7, 11));
    }

    #[test]
    fn an_origin_raises_its_seqno_only_when_ranks_run_out() {
        assert_eq!(Label::new(4, 9).origin_under(), Some(Label::new(4, 0)));
        assert_eq!(Label::new(4, 0).origin_under(), Some(Label::new(5, 0)));
        assert_eq!(Label::new(u32::MAX, 0).origin_under(), None);
    }
}
