//! The places at which the simulator puts a rival design in Neap's stead. The rivals themselves are in `neap-sim`.

use crate::{Law, Metric, Reading, Time};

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

pub(crate) type RivalCost = Box<dyn CostRule>;

impl Law {
    pub(crate) fn rival_cost(&self) -> Option<RivalCost> {
        self.cost.map(|make| make())
    }

    pub(crate) fn repairs_by_ranks(&self) -> bool {
        self.repair == Repair::Ranks
    }

    pub(crate) fn floods_seqnos(&self) -> bool {
        self.repair == Repair::EagerSeqno
    }
}
