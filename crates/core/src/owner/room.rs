//! How full a tunnel may be. Its owner grants by these rules, and an ingress plans by them.
//!
//! The marks lie in this order, and the gaps between them are the hysteresis:
//! 80% < [`FILL`] < [`FULL`] < [`PREEMPT`] < [`BRIM`] < [`OVERFLOWING`].
//!
//! The promise of Locality says that a path has room if it would stay under 80% full, so such a path is
//! always granted. An ordinary grant makes no tunnel full, and traffic that is being lost moves only to where
//! it will not be lost.

use crate::Rate;
use crate::wire::{Elasticity, Hop};

/// Grants fill a tunnel to this share of its capacity, and releases bring a full tunnel down to it.
pub(crate) const FILL: f64 = 0.87;
/// Repair packets are granted room only up to this share, so that they seldom have to give it up again.
pub(crate) const REPAIR_FILL: f64 = 0.8;
/// Above this share of the capacity a tunnel is full, and its owner asks its senders for offers.
pub(crate) const FULL: f64 = 0.92;
/// A shortcut may push into a tunnel that has no room if it gains this many times the tunnel's clearing harm.
/// The margin keeps similar flows from displacing each other in turn.
const OUTBID: f64 = 1.5;
/// How far such a shortcut may fill the tunnel. It is above [`FULL`], so that the tunnel then sheds the flows
/// that lose less by leaving.
const PREEMPT: f64 = 0.935;
/// Only a flow of under this share of the capacity may push in. A larger one could make the tunnel overflow,
/// and would then be kept there by its hold.
const PREEMPTING_SHARE: f64 = 0.03;
/// A floor under the clearing harm that a shortcut must outbid, in microseconds for each percent of the
/// capacity. A smaller gain is not worth making another flow move.
const LEAST_HARM: f64 = 1_000.0;
/// Traffic that is being lost and has nowhere else to go may fill a tunnel this far. The tunnel's own flows
/// then make way.
pub(crate) const BRIM: f64 = 0.96;
/// Above this share of the capacity, traffic is lost or about to be, since a full tunnel is paced at 98%.
pub(crate) const OVERFLOWING: f64 = 0.975;
/// A bulk flow moves only to a path that is worth this many times its present one, so that TCP's own swings
/// move nothing.
pub(crate) const BULK_GAIN: f64 = 1.25;
/// A bulk flow takes a detour of any length if that is worth this many times its present path.
pub(crate) const FAR_GAIN: f64 = 2.0;

impl Hop {
    /// The firm load as a share of the capacity, or zero if that is not known.
    pub(crate) fn fullness(&self) -> f64 {
        if self.measured { self.firm / self.capacity.max(1.0) } else { 0.0 }
    }

    pub(crate) fn is_overflowing(&self) -> bool {
        self.fullness() > OVERFLOWING
    }

    /// Whether bulk flows take all that the firm load leaves. The mark is that of a full tunnel. Under any mark
    /// lower than [`FILL`], flows that had been let in would have to leave again.
    pub(crate) fn is_crowded(&self) -> bool {
        self.measured && self.bulk_flows > 0 && self.firm + self.bulk > FULL * self.capacity
    }

    /// How much bulk must leave a tunnel that is *overrun*: one that is offered more than its capacity, although bulk should
    /// slow down to the pace. Such bulk may be live media, or TCP at its least window. It is zero on any other tunnel.
    pub(crate) fn overrun(&self) -> Rate {
        let offered = self.firm + self.bulk;
        if self.is_crowded() && offered > self.capacity { offered - FULL * self.capacity } else { 0.0 }
    }

    /// The share of the capacity up to which a claim may fill the tunnel. `gain` is a shortcut's bid, and
    /// `rate` is the flow's.
    ///
    /// Whoever comes first fills a tunnel, so a large flow with a short detour could keep out dozens of small
    /// ones with long detours. Those may therefore overfill it a little. It then sheds again, least harm
    /// first, and its clearing harm rises to that of the flows that left.
    pub(crate) fn ceiling(&self, pressing: bool, gain: f64, rate: Rate) -> f64 {
        let clearing_harm = self.clearing_harm.max(LEAST_HARM * 1e8 / self.capacity);
        match () {
            () if pressing => BRIM,
            () if gain > OUTBID * clearing_harm && rate < PREEMPTING_SHARE * self.capacity => PREEMPT,
            () => FILL,
        }
    }

    /// How much more traffic of this elasticity fits under `ceiling`. Steady traffic may displace bulk, but only
    /// on a crowded tunnel: bulk that leaves a tunnel part empty is limited by something else, and would not make way.
    pub(crate) fn room(&self, elasticity: Elasticity, ceiling: f64) -> Rate {
        let load = if elasticity == Elasticity::Steady && self.is_crowded() {
            self.firm
        } else {
            self.firm + self.bulk
        };
        self.capacity * ceiling - load
    }

    /// The tunnel's *worth* to the last of this many bulk flows: the rate that the flow is credited with for
    /// being there.
    ///
    /// A lone flow is credited with all that it gets, and one of several with a quarter of its share, as it mostly
    /// takes that from the others. So an idle tunnel draws a flow even from a larger one. The worth falls with the
    /// number of flows, so every move raises the sum of these terms over all tunnels, and the moves come to an end.
    pub(crate) fn worth(&self, flows: u16) -> Rate {
        let left = (self.capacity - self.firm).max(0.0);
        if flows <= 1 { left } else { left / (4.0 * f64::from(flows)) }
    }
}
