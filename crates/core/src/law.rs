//! The rules that a router runs by. The daemon's are always [`Law::NEAP`].

use crate::Span;
use crate::rivals::RivalCost;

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
    #[cfg(feature = "rivals")]
    pub repair: crate::Repair,
}

impl Law {
    /// Neap's own rules. The hold is a little over the promised minute, to allow for clocks that run fast.
    pub const NEAP: Self = Self {
        #[cfg(feature = "rivals")]
        cost: None,
        detours: true,
        hold: Span::millis(60_250),
        dwell: Span::millis(600),
        #[cfg(feature = "rivals")]
        repair: crate::Repair::Ranks,
    };
}

#[cfg(feature = "rivals")]
impl Law {
    pub(crate) fn rival_cost(&self) -> Option<RivalCost> {
        self.cost.map(|make| make())
    }

    pub(crate) fn repairs_by_ranks(&self) -> bool {
        self.repair == crate::Repair::Ranks
    }

    pub(crate) fn floods_seqnos(&self) -> bool {
        self.repair == crate::Repair::EagerSeqno
    }
}

/// Without the feature these answers are constants, so the rivals' branches are compiled out of the daemon.
#[cfg(not(feature = "rivals"))]
impl Law {
    pub(crate) fn rival_cost(&self) -> Option<RivalCost> {
        None
    }

    pub(crate) fn repairs_by_ranks(&self) -> bool {
        true
    }

    pub(crate) fn floods_seqnos(&self) -> bool {
        false
    }
}
