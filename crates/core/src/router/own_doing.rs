//! Tunnels that Neap itself opens and closes.
//!
//! Neither is a change of topology. So it opens no settling window, and routes move only as their holds allow and where
//! they are granted room, here and on every other node.

use super::Router;
use crate::link::{LAST_RESORT, SHUNNED};
use crate::{LinkId, Metric, NodeId, OwnDoing, Time};

impl Router {
    /// Says what Neap is doing to the link, or with `None` that it is a link like any other from now on.
    pub fn set_own_doing(&mut self, now: Time, link: LinkId, doing: Option<OwnDoing>) {
        if doing == Some(OwnDoing::Testing) {
            self.link_mut(link).into_iter().for_each(|link| link.expect_data(now));
        }
        let before = match doing {
            Some(doing) => self.vector.own_doings.insert(link, doing),
            None => self.vector.own_doings.remove(&link),
        };
        if before != doing {
            self.refresh_cost(now, link);
            self.stir();
        }
    }

    /// What that adds to the link's cost.
    pub(super) fn own_penalty(&self, link: LinkId) -> Metric {
        match self.vector.own_doings.get(&link) {
            Some(OwnDoing::Testing) => SHUNNED,
            Some(&OwnDoing::Closing(penalty)) => penalty,
            Some(OwnDoing::Opening) | None => Metric::ZERO,
        }
    }

    /// Whether the link is the next hop of any route.
    pub fn is_next_hop(&self, link: LinkId) -> bool {
        self.vector.is_next_hop(link)
    }

    /// Each direction of the tunnels between relays, as the map has them: its sender, its receiver and its cost. Drained
    /// and failed ones are left out. One that is being tested, or is shunned for a while, has its usual cost.
    ///
    /// A metered one is left out too, as most flows may not take it for its speed. It counts if one of its ends has no other
    /// kind, since a found tunnel would then be metered as well.
    pub fn relaying_tunnels(&self) -> impl Iterator<Item = (NodeId, NodeId, Metric)> {
        let map = &self.traffic.ingress.cx.map;
        let pays_for_all =
            |node| map.list(node).unwrap_or_default().iter().all(|it| it.cost.metered_tunnels() > 0);
        let all = map.lists().flat_map(|(from, list)| list.iter().map(move |it| (from, it.to, it.cost)));
        all.filter(move |&(from, to, cost)| {
            cost < LAST_RESORT && (cost.metered_tunnels() == 0 || pays_for_all(from) || pays_for_all(to))
        })
        .map(|(from, to, cost)| (from, to, cost.plain()))
    }
}
