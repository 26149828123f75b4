//! Decides which flows a plan may put on metered tunnels, and which must leave them.
//!
//! Every search prefers the paths with the fewest, since their price is in the costs. What is decided here is whether
//! a flow may take more of them when those paths have no room.

use std::sync::Arc;

use super::{Move, Planner, is_bulk};
use crate::ingress::refusals::Asked;
use crate::link::BULK_SHARE;
use crate::map::{Graph, Step, length, metered_tunnels};
use crate::wire::Elasticity;
use crate::{Flow, Metered, Metric, NodeId, Rule};

/// What a plan knows of one rule.
pub(super) struct Ruled {
    rule: Rule,
    /// Its graph, unless that is the whole one.
    graph: Option<Arc<Graph>>,
    /// How many metered tunnels its shortest path crosses.
    needed: u32,
}

impl Ruled {
    pub fn new(whole: &Graph, rule: Rule, dest: NodeId) -> Self {
        let graph = whole.under(&rule);
        Self { needed: graph.as_deref().unwrap_or(whole).metered_on_shortest(dest), rule, graph }
    }
}

impl Planner<'_> {
    pub(super) fn rule(&self, flow: &Flow) -> &Rule {
        &self.rules[&flow.rule].rule
    }

    pub(super) fn graph_for(&self, flow: &Flow) -> &Graph {
        self.rules[&flow.rule].graph.as_deref().unwrap_or(self.graph)
    }

    /// The path's delay, with what the flow's rule charges for its metered tunnels.
    pub(super) fn priced(&self, flow: &Flow, path: &[Step]) -> Metric {
        self.rule(flow).weigh(length(path).priced())
    }

    /// Whether the flow counts as overflow where it finds no room. Bulk does not, as it fills any line. It is told by its
    /// share of a tunnel too, since a tunnel counts its bulk only once it is paced.
    fn may_overflow(&self, flow: &Flow) -> bool {
        let mut hops = self.paths.values().flatten().filter_map(|step| self.reports.get(step.tunnel));
        let fills = flow.elastic
            && hops.any(|hop| is_bulk(flow, hop) || hop.measured && flow.rate >= BULK_SHARE * hop.capacity);
        !fills && matches!(self.rule(flow).metered, Metered::Overflow | Metered::Saving(_))
    }

    /// Whether the flow may move to this path, as far as its metered tunnels go. Only traffic that is being lost, whose
    /// move is `pressing`, pays for more of them than it must.
    pub(super) fn may_pay_for(&self, flow: &Flow, path: &[Step], pressing: bool) -> bool {
        let (count, needed) = (metered_tunnels(path), self.rules[&flow.rule].needed);
        count <= needed.max(metered_tunnels(&self.paths[&flow.path])) || pressing && self.may_overflow(flow)
    }

    /// Plans moves for the flows that are no overflow, and yet cross more metered tunnels than they must. They go whether
    /// or not there is room, so each claims it as a bulk flow would for which any worth will do.
    pub(super) fn leave_metered(&mut self) {
        self.place_each(|this, flow| {
            let present = metered_tunnels(&this.paths[&flow.path]);
            if present <= this.rules[&flow.rule].needed || this.may_overflow(&flow) {
                return None;
            }
            let elasticity = Elasticity::Bulk;
            let admits = |tunnel| {
                this.passes(&flow, tunnel) && !this.refusals.bars(tunnel, Asked::new(elasticity, false), 1.0)
            };
            let to = this
                .search(&flow, Metric::INFINITE, false, admits)
                .filter(|it| metered_tunnels(it) < present)?;
            let (relieves, swells) = (Vec::new(), Vec::new());
            Some(Move { flow, to, elasticity, pressing: false, relieves, swells, value: 0.0, least: 0.0 })
        });
    }
}
