//! Hooks by which the simulator replaces parts of Neap with a rival design, to compare the two. The rivals
//! themselves are in `neap-sim`.

use crate::{Metric, Rate, Span, Time};

/// What a link has measured.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub base_rtt: Span,
    pub rtt: Span,
    pub load: Rate,
    pub capacity: Option<Rate>,
}

/// A rival's cost for one link.
#[cfg(feature = "rivals")]
pub trait CostRule: Send + Sync {
    /// The link's cost, given its latest reading. It is called at every tick.
    fn cost(&mut self, now: Time, reading: Reading) -> Metric;
    fn duplicate(&self) -> Box<dyn CostRule>;
}

#[cfg(feature = "rivals")]
impl Clone for Box<dyn CostRule> {
    fn clone(&self) -> Self {
        self.duplicate()
    }
}

#[cfg(feature = "rivals")]
pub(crate) type RivalCost = Box<dyn CostRule>;

/// Without the feature this type has no values, so no link can have a rival's cost.
#[cfg(not(feature = "rivals"))]
#[derive(Clone)]
pub(crate) enum RivalCost {}

#[cfg(not(feature = "rivals"))]
impl RivalCost {
    pub fn cost(&mut self, _: Time, _: Reading) -> Metric {
        match *self {}
    }
}
