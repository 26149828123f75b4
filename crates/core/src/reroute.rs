//! When the vector takes a better next hop while the one in use still works.
//!
//! After a change of topology it takes a far better one at once, as it does a repair, and any herd is shed
//! afterwards. Otherwise it waits for the news to settle, and for the new path to grant room for its traffic.

use std::collections::{BTreeMap, BTreeSet};

use crate::ingress::Ingress;
use crate::link::FAILED;
use crate::map::FRESH_MAP;
use crate::node::Node;
use crate::routes::{Urgency, margin, spans_last_resort};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// How soon a route that waits to become feasible is looked at again, should no answer come.
const ASK_AGAIN: Span = Span::millis(500);
/// The same for one that was refused room.
const CLAIM_AGAIN: Span = Span::secs(6);
/// How long a route waits for a far shorter path that the map shows, which other nodes have yet to take.
const PATIENCE: Span = Span::secs(4);

/// A better next hop, since when it has been the best, and when to look at it again.
#[derive(Clone, Copy)]
struct Prospect {
    link: LinkId,
    since: Time,
    claimed: Option<Time>,
    due: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Rerouter {
    prospects: BTreeMap<NodeId, Prospect>,
    timers: BTreeSet<(Time, NodeId)>,
}

impl Rerouter {
    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |timer| timer.0)
    }

    /// Looks at one route that is restless or due. False if there is none.
    pub fn tend_next(&mut self, node: &mut Node<'_>, ingress: &mut Ingress) -> bool {
        let now = node.now;
        let due = || self.timers.first().filter(|timer| timer.0 <= now).map(|timer| timer.1);
        let Some(dest) = node.routes.restless.pop().or_else(due) else { return false };
        let known = self.prospects.remove(&dest).inspect(|it| _ = self.timers.remove(&(it.due, dest)));
        if let Some((best, _)) = node.routes.better(dest) {
            let new = Prospect { link: best.link, since: now, claimed: None, due: now };
            let mut prospect = known.filter(|it| it.link == best.link).unwrap_or(new);
            if let Some(due) = prospect.pursue(node, ingress, dest) {
                self.timers.insert((due, dest));
                self.prospects.insert(dest, Prospect { due, ..prospect });
            }
        }
        true
    }
}

impl Prospect {
    /// Gives the time at which to look again, unless the next hop has been taken.
    fn pursue(&mut self, node: &mut Node<'_>, ingress: &mut Ingress, dest: NodeId) -> Option<Time> {
        let (now, law) = (node.now, node.routes.law);
        let (best, gain) = node.routes.better(dest)?;
        let (settling, fleeing) = (node.routes.may_settle(now, dest), spans_last_resort(gain));
        if !settling && gain <= margin(best.metric) {
            return None;
        }
        // A small gain can wait for room, or all would rush to the best of several like tunnels and overflow it.
        let prompt = settling && gain.0 > best.metric.plain().0 / 8 || gain > FAILED;
        let mut dwell = if prompt { Span::ZERO } else { law.dwell };
        if !best.feasible && !fleeing {
            // The neighbour may route through us, and look better only until it has heard our latest metric.
            dwell = dwell.max(node.routes.echo_time(best.link));
        }
        let careful = law.detours && !prompt && !(fleeing && settling);
        let mut ready = (self.since + dwell).max(now + node.routes.held_for(now, dest));
        if careful
            && !settling
            && now >= ready
            && ingress.cx.map.graph(node, FRESH_MAP).distance(dest) < Metric(best.metric.0 / 4 * 3)
        {
            ready = (self.since + PATIENCE).min(now + ASK_AGAIN);
        }
        if now < ready {
            return Some(ready);
        }
        if !best.feasible {
            node.routes.ask_to_use(
                now,
                dest,
                best.link,
                if fleeing { Urgency::Repair } else { Urgency::Answer },
            );
            return Some(now + ASK_AGAIN);
        }
        if !careful || node.vector_rate(dest) == 0.0 && !ingress.has_detours(dest) {
            return (!node.routes.switch(now, dest, best.link)).then_some(now + ASK_AGAIN);
        }
        if self.claimed.is_none_or(|claimed| now - claimed >= CLAIM_AGAIN) {
            self.claimed = Some(now);
            ingress.reroute(node, dest, best.link);
        }
        self.claimed.map(|claimed| claimed + CLAIM_AGAIN)
    }
}
