//! A further choice among a prefix's nodes, for traffic whose rule makes some of them farther than they are to the rest.

use ipnet::IpNet;
use neap_core::{DARK, Metric, NodeId, Span, Time};

use super::entry::Entry;
use super::{Directory, LASTING, RESTARTING};
use crate::filter::is_default;

/// What such a choice must remember.
#[derive(Debug, Default)]
pub struct Choice {
    entry: Entry,
    substitute: Option<NodeId>,
}

impl Directory {
    /// The nodes that may serve the prefix.
    pub fn servers(&self, prefix: IpNet) -> impl Iterator<Item = NodeId> {
        self.entries.get(&prefix).into_iter().flat_map(|entry| entry.eligible())
    }

    /// The node to use in place of the usual one, if any. It is chosen as that is, but by this `metric` of the
    /// [servers](Self::servers), and the usual one is preferred until it is twice as far.
    pub fn substitute(
        &self,
        now: Time,
        prefix: IpNet,
        choice: &mut Choice,
        metric: impl Fn(NodeId) -> Metric,
    ) -> Option<NodeId> {
        let entry = self.entries.get(&prefix)?;
        let (usual, is_exit) = (entry.chosen.filter(|&it| entry.may_serve(it))?, is_default(prefix));
        // The usual choice knows best how long to wait for a node that is restarting.
        if choice.substitute.is_none() && metric(usual) == RESTARTING {
            return None;
        }
        choice.entry.copy_claims(entry);
        choice.entry.chosen = choice.substitute.or(Some(usual));
        let metric = |node| match metric(node) {
            metric if metric >= RESTARTING => metric,
            metric if self.is_failing_exit(node, prefix) => metric + DARK,
            // With the choice's own margin of a fifth, this makes two.
            metric if node == usual => metric - Metric(metric.without_last_resorts().0.0 / 5 * 2),
            metric => metric,
        };
        let is_drained = |node| self.drained.contains(&node) && !(is_exit && self.stopping.contains(&node));
        let patience = if is_exit { LASTING } else { Span::ZERO };
        choice.substitute =
            choice.entry.choose((now, patience), self.me, is_drained, metric).filter(|&it| it != usual);
        choice.substitute
    }
}
