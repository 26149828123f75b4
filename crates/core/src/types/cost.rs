//! The parts of a [`Metric`]. A metric is one number, so that routes can add and compare them, and send them in four
//! bytes. Only this module knows how a path's tier and its delay are packed into that.

use crate::Metric;

/// A penalty of 30 s. It is longer than any real path, so a link that has it is used only if there is no other way.
pub(crate) const LAST_RESORT: Metric = Metric(30_000_000);
/// The penalty of a link that works but is avoided, because it keeps failing or has yet to be tested. It too
/// is longer than any real path. Unlike a full last resort, such a link may take a detour for traffic that is
/// being lost.
pub(crate) const SHUNNED: Metric = Metric(LAST_RESORT.0 / 2);
/// The price of a metered tunnel, 3.75 s. It is above any delay and the price of any loss that leaves a tunnel usable, so
/// an unmetered path that delivers always wins. A shunned or drained tunnel costs more.
pub(crate) const METERED: Metric = Metric(SHUNNED.0 / 4);
/// From here on a metric is that of a path which delivers little. The price of such a loss can be as high as
/// [`METERED`], so the two cannot be told apart.
const HARDLY_DELIVERS: Metric = Metric(16 * LAST_RESORT.0);

/// How far a path is avoided whatever its delay. Two shunned links on one path count as a last resort, and four
/// metered ones as a shunned one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tier {
    pub last_resorts: u32,
    pub is_shunned: bool,
}

/// A finite metric, taken apart. Any path of a lower tier beats all those of a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cost {
    pub tier: Tier,
    pub metered_tunnels: u32,
    /// The path's delay, with the prices that compete with delay, such as that of slight loss.
    pub delay: Metric,
}

impl Metric {
    /// An infinite metric has no tier, and all of it is delay.
    pub(crate) fn cost(self) -> Cost {
        let halves = if self.is_finite() { self.0 / SHUNNED.0 } else { 0 };
        let tier = Tier { last_resorts: halves / 2, is_shunned: halves % 2 == 1 };
        let rest = self.0 - halves * SHUNNED.0;
        let metered_tunnels = if self < HARDLY_DELIVERS { rest / METERED.0 } else { 0 };
        Cost { tier, metered_tunnels, delay: Self(rest - metered_tunnels * METERED.0) }
    }

    /// How many metered tunnels a path of this length crosses. It tells apart up to three.
    pub fn metered_tunnels(self) -> u32 {
        self.cost().metered_tunnels
    }

    /// Returns the metric without any penalty or the price of metered tunnels, and whether it had a penalty for a last
    /// resort or a shunned link.
    pub fn without_last_resorts(self) -> (Self, bool) {
        (self.plain(), self.cost().tier != Tier::default())
    }

    /// Returns the metric without the penalty of one link that is shunned, or on probation after its return.
    pub fn without_shunning(self) -> Self {
        if self.cost().tier.is_shunned { self - SHUNNED } else { self }
    }

    /// The delay, with the price of the metered tunnels.
    pub(crate) fn priced(self) -> Self {
        self.plain() + Self(self.metered_tunnels() * METERED.0)
    }

    pub(crate) fn plain(self) -> Self {
        self.cost().delay
    }
}
