//! Takes the rules about paths, and the word on which of this node's tunnels are metered.

use std::collections::BTreeMap;

use super::Router;
use crate::{LinkId, NodeId, Rule, RuleId, Time};

impl Router {
    /// Replaces the rules from [`RuleId::FIRST_FREE`] on. The table has no forbidden path once this returns,
    /// and the next `advance` gives it the allowed ones.
    pub fn set_rules(&mut self, _: Time, rules: BTreeMap<RuleId, Rule>) {
        self.traffic.ingress.rule_news.have_changed |= self.vector.set_rules(rules);
    }

    /// Asks for a path for packets that have met [`Steering::Pending`](crate::Steering::Pending). The next
    /// `advance` answers, unless the map has yet to learn of the destination's tunnels.
    pub fn want_path(&mut self, _: Time, dest: NodeId, rule: RuleId) {
        self.traffic.ingress.rule_news.wanted.extend((dest != self.vector.me()).then_some((dest, rule)));
    }

    /// Gives this end's word on whether the link is metered. It is, in both directions, if either end says so.
    pub fn set_link_metered(&mut self, now: Time, id: LinkId, metered: bool) {
        if let Some(link) = self.link_mut(id).filter(|link| link.metered != metered) {
            link.metered = metered;
            link.want_hello(now);
            self.review_metered(now, id);
            self.stir();
        }
    }

    /// Call it when either end's word may have changed. To the routes that is a change of topology, as a drain is.
    pub(super) fn review_metered(&mut self, now: Time, id: LinkId) {
        let is_metered = self.links[id.index()].as_ref().is_some_and(|link| link.is_metered());
        if self.vector.set_metered(id, is_metered) {
            self.vector.open_window(now, id);
            self.refresh_cost(now, id);
        }
    }
}
