//! Switches that remove a protection, so that tests can show each check failing.

use crate::{CostRule, Metric, Reading, Time};

/// A protection to take out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sabotage {
    Trail,
    Feasibility,
    RestartGate,
    Hold,
    /// The requests that make an unfeasible route feasible.
    Requests,
    /// Costs that follow delay. Without them every link costs the same, and there are no detours either.
    Delay,
    /// Taking part of the traffic off a full link.
    Shedding,
}

/// A cost rule that gives every link the same cost.
pub(crate) struct HopCount;

impl CostRule for HopCount {
    fn cost(&mut self, _: Time, _: Reading) -> Metric {
        Metric(10_000)
    }

    fn duplicate(&self) -> Box<dyn CostRule> {
        Box::new(Self)
    }
}
