//! The rules that a router runs by. The daemon's are always [`Law::NEAP`].

use crate::Span;
use crate::types::rivals::RivalCost;

#[derive(Clone, Copy, Debug)]
pub struct Law {
    /// Makes a rival's cost rule for one link. It replaces Neap's cost, which ignores the node's own load.
    #[cfg(feature = "rivals")]
    pub cost: Option<fn() -> RivalCost>,
    /// Whether ingresses take detours round full tunnels.
    pub detours: bool,
    /// The least time between two optional changes of a route.
    pub hold: Span,
    /// How long another next hop must stay better before it is taken, unless a change of topology has just
    /// opened a settling window.
    pub dwell: Span,
}

impl Law {
    /// Neap's own rules. The hold is a little over the promised minute, to allow for clocks that run fast.
    pub const NEAP: Self = Self {
        #[cfg(feature = "rivals")]
        cost: None,
        detours: true,
        hold: Span::millis(60_250),
        dwell: Span::millis(600),
    };
}

#[cfg(feature = "rivals")]
impl Law {
    pub(crate) fn rival_cost(&self) -> Option<RivalCost> {
        self.cost.map(|make| make())
    }
}

/// Without the feature this answer is a constant, so the rivals' branches are compiled out of the daemon.
#[cfg(not(feature = "rivals"))]
impl Law {
    pub(crate) fn rival_cost(&self) -> Option<RivalCost> {
        None
    }
}
