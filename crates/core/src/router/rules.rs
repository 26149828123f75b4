//! Takes the rules about paths, and the word on which of this node's tunnels are metered.

use std::collections::BTreeMap;

use super::Router;
use crate::{LinkId, NodeId, Rule, RuleId, Time};

impl Router {
    /// Replaces the rules from [`RuleId::FIRST_FREE`] on. The table obeys them as soon as this returns.
    pub fn set_rules(&mut self, _: Time, rules: BTreeMap<RuleId, Rule>) {
        self.vector.set_rules(rules);
    }

    /// Asks for a path for packets that have met [`Steering::Pending`](crate::Steering::Pending).
    pub fn want_path(&mut self, _: Time, _: NodeId, _: RuleId) {}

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
