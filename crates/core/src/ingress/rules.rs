//! What the router asks of the routes that have [rules](crate::Rule).

use super::view::View;
use super::{Entry, Ingress};
use crate::{NodeId, RuleId};

/// What the caller has said since the last turn. It waits for the turn, which alone can read the flows.
#[derive(Clone, Default)]
pub(crate) struct RuleNews {
    pub have_changed: bool,
    pub wanted: Vec<(NodeId, RuleId)>,
}

impl RuleNews {
    pub fn is_empty(&self) -> bool {
        !self.have_changed && self.wanted.is_empty()
    }
}

impl Ingress {
    pub fn follow_rule_news(&mut self, node: &mut View<'_>) {
        let RuleNews { have_changed, wanted } = std::mem::take(&mut self.rule_news);
        for dest in self.dests_where(|_, entry| have_changed && entry.route.has_rules()) {
            self.with(node, dest, |entry, node, _| entry.route.follow_rules(node));
        }
        for (dest, rule) in wanted {
            self.with(node, dest, |entry, node, _| entry.route.want_home(node, rule));
        }
    }

    /// Wakes the routes with rules that have a path which the map no longer has. Call it with every round of hellos.
    pub(super) fn check_ruled_paths(&mut self, node: &mut View<'_>) {
        for dest in self.dests_where(|this, entry| entry.route.has_gone_path(&this.cx.map)) {
            self.with(node, dest, |_, _, _| {});
        }
    }

    fn dests_where(&self, picks: impl Fn(&Self, &Entry) -> bool) -> Vec<NodeId> {
        self.entries.iter().filter(|(_, entry)| picks(self, entry)).map(|(&dest, _)| dest).collect()
    }
}
