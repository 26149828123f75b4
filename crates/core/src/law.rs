//! The choices that rival designs make differently. The daemon always runs [`Law::NEAP`].

use crate::{Metric, Rate, Span, Time};

#[derive(Clone, Copy, Debug)]
pub struct Law {
    /// Makes one link's rule for its cost, in place of the one that ignores our own load.
    pub cost: Option<fn() -> Box<dyn CostRule>>,
    /// Whether ingresses take detours round full tunnels.
    pub detours: bool,
    /// The least time between two optional changes of a route.
    pub hold: Span,
    /// How long a route must stay better before it is taken, outside a settling window.
    pub dwell: Span,
    pub repair: Repair,
}

impl Law {
    /// The hold is a little over the promised minute, for clocks that run fast.
    pub const NEAP: Self = Self {
        cost: None,
        detours: true,
        hold: Span::millis(60_250),
        dwell: Span::millis(600),
        repair: Repair::Ranks,
    };
}

/// How an unfeasible route is made feasible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    /// The nodes nearest to the requester lower their ranks. The origin is asked only when those run out.
    Ranks,
    /// The origin raises its seqno, which travels back to the requester and otherwise only with other news.
    LazySeqno,
    /// The origin raises its seqno, and every node announces it.
    EagerSeqno,
}

/// What a link has measured.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub base_rtt: Span,
    pub rtt: Span,
    pub load: Rate,
    pub capacity: Option<Rate>,
}

/// A rival's cost for one link.
pub trait CostRule: Send + Sync {
    /// Called at every tick.
    fn cost(&mut self, now: Time, reading: Reading) -> Metric;
    fn duplicate(&self) -> Box<dyn CostRule>;
}

impl Clone for Box<dyn CostRule> {
    fn clone(&self) -> Self {
        self.duplicate()
    }
}

/// A protection to take out.
#[cfg(feature = "sabotage")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sabotage {
    Trail,
    Feasibility,
    RestartGate,
    Hold,
    /// The requests that make an unfeasible route feasible.
    Requests,
    /// Costs that follow delay. Every link costs the same instead, and traffic takes no other way.
    Delay,
    /// Taking part of the traffic off a full link.
    Shedding,
}

#[cfg(feature = "sabotage")]
pub(crate) struct HopCount;

#[cfg(feature = "sabotage")]
impl CostRule for HopCount {
    fn cost(&mut self, _: Time, _: Reading) -> Metric {
        Metric(10_000)
    }

    fn duplicate(&self) -> Box<dyn CostRule> {
        Box::new(Self)
    }
}
