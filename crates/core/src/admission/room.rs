//! How full a tunnel may be. Its owner grants by these rules, and an ingress plans by them.
//!
//! The marks lie in this order, and the gaps between them are the hysteresis:
//! Locality's 80% < [`FILL`] < [`FULL`] < [`PREEMPT`] < [`BRIM`] < [`OVERFLOWING`].
//! So a path that Locality says has room is granted, a grant makes no tunnel full, and traffic that is being lost
//! only ever moves to where it will not be.

use crate::Rate;
use crate::wire::{Class, Hop};

/// Grants fill a tunnel to this share of its capacity, and releases empty it to the same.
pub(crate) const FILL: f64 = 0.87;
/// Above this, the owner asks for offers.
pub(crate) const FULL: f64 = 0.92;
/// A shortcut that gains this many times the price may fill a tunnel this far.
const OUTBID: f64 = 1.5;
const PREEMPT: f64 = 0.935;
/// Only flows of under this share of the capacity may. A larger one could be left in an overflow, and on hold.
const SMALL: f64 = 0.03;
/// In microseconds for each percent of the capacity. A smaller gain is not worth another flow's move.
const LEAST_PRICE: f64 = 1_000.0;
/// Traffic that has nowhere else to go may fill a tunnel this far, whose own flows then make way.
pub(crate) const BRIM: f64 = 0.96;
/// Above this, traffic is lost or about to be.
pub(crate) const OVERFLOWING: f64 = 0.975;
/// A bulk flow moves only to this many times the worth, so that TCP's own swings move nothing.
pub(crate) const BULK_GAIN: f64 = 1.25;
/// For this many times the worth it takes a detour of any length.
pub(crate) const FAR_GAIN: f64 = 2.0;
/// Traffic that is being lost may bet that a tunnel carries this many times what it is known to carry at least.
const BET: f64 = 2.0;

impl Hop {
    /// The firm load as a share of the capacity, or zero if that is not known.
    pub(crate) fn fullness(&self) -> f64 {
        if self.measured { self.firm / self.capacity.max(1.0) } else { 0.0 }
    }

    pub(crate) fn is_overflowing(&self) -> bool {
        self.fullness() > OVERFLOWING
    }

    /// Whether bulk flows take all that is left. A lone TCP flow swings between three quarters of that and all of it.
    pub(crate) fn is_crowded(&self) -> bool {
        self.measured && self.bulk_flows > 0 && self.firm + self.bulk > 0.75 * self.capacity
    }

    /// How full a claim may make the tunnel.
    ///
    /// Whoever comes first fills a tunnel, so a large flow with a short detour could keep out dozens of small ones with
    /// long detours. Those may overfill it a little. It then sheds again, least harm first, and its price rises to that harm.
    pub(crate) fn ceiling(&self, pressing: bool, gain: f64, rate: Rate) -> f64 {
        let price = self.price.max(LEAST_PRICE * 1e8 / self.capacity);
        match () {
            () if pressing && !self.measured => BET * BRIM,
            () if pressing => BRIM,
            () if gain > OUTBID * price && rate < SMALL * self.capacity => PREEMPT,
            () => FILL,
        }
    }

    /// How much more of such traffic fits under that ceiling. Bulk that leaves the tunnel part empty is limited by
    /// something else, and would not make way.
    pub(crate) fn room(&self, class: Class, ceiling: f64) -> Rate {
        let load =
            if class == Class::Steady && self.is_crowded() { self.firm } else { self.firm + self.bulk };
        self.capacity * ceiling - load
    }

    /// What the tunnel is worth to the last of so many bulk flows.
    ///
    /// A lone flow is credited with all that it gets, and one of several with a quarter of its share, as it mostly
    /// takes that from the others. So an idle tunnel draws a flow even from a larger one. The worth falls with the
    /// number of flows, so every move raises the sum of these terms over all tunnels, and the moves come to an end.
    pub(crate) fn worth(&self, flows: u16) -> Rate {
        let left = (self.capacity - self.firm).max(0.0);
        if flows <= 1 { left } else { left / (4.0 * f64::from(flows)) }
    }
}
