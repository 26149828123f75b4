//! How far a route's flows are behind the shortest paths that their rules allow.

use std::collections::BTreeMap;

use super::Route;
use crate::ingress::context::Context;
use crate::ingress::plan::worth_taking;
use crate::ingress::steps::URGENT;
use crate::ingress::view::View;
use crate::map::{RECENT_MAP, is_longer};
use crate::{Flow, Metric, RuleId};

/// The length of the slowest path that a rule's flows take, and of the shortest that they might.
#[derive(Clone, Copy)]
pub(in crate::ingress) struct Lag {
    pub rule: RuleId,
    pub slowest: Metric,
    pub shortest: Metric,
}

impl Route {
    /// The length of the flow's path under its rule.
    pub fn length_for(&self, node: &View<'_>, flow: &Flow) -> Metric {
        self.length_under(node, node.rule(flow.rule), flow.path)
    }

    /// The lag of the rule whose `flows` have most reason to move. The rules that follow the vector count as one.
    pub fn worst_lag(&self, node: &View<'_>, cx: &mut Context, flows: &[Flow]) -> Lag {
        let mut slowest = BTreeMap::from([(RuleId::OVERFLOW, Metric::ZERO)]);
        for flow in flows {
            let rule = if node.rule(flow.rule).follows_vector() { RuleId::OVERFLOW } else { flow.rule };
            let known = slowest.entry(rule).or_default();
            *known = self.length_for(node, flow).max(*known);
        }
        let lag = |(rule, slowest)| Lag {
            rule,
            slowest,
            shortest: cx.graph_under(node, rule, RECENT_MAP).distance(self.dest),
        };
        let reason = |it: &Lag| {
            (
                it.slowest.is_finite(),
                is_longer(it.slowest, URGENT, it.shortest),
                worth_taking(it.slowest) - it.shortest,
            )
        };
        slowest.into_iter().map(lag).rev().max_by_key(reason).expect("the default rule is always there")
    }
}
