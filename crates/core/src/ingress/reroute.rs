//! Decides when the distance vector takes a better next hop although the one in use still works.
//!
//! Just after a change of topology, a far better next hop is taken at once, as in a repair, and any overload
//! that results is shed afterwards. Otherwise the route waits for the news to settle, and for the new path to
//! grant room for its traffic.
//!
//! Holds that began together end together. So a route without traffic waits a further while for a small gain, which
//! spreads such moves evenly in time.

use std::collections::{BTreeMap, BTreeSet};

use super::Ingress;
use super::context::turn;
use super::steps::URGENT;
use super::view::View;
use crate::link::{FAILED, LAST_RESORT};
use crate::map::is_longer;
use crate::vector::{Urgency, is_large_gain, margin, spans_last_resort};
use crate::{LinkId, NodeId, Span, Time};

/// How soon a route is looked at again if it waits for a neighbour to become feasible and no answer comes, or could
/// not yet claim room.
const ASK_AGAIN: Span = Span::millis(500);
/// How long a route whose new path was refused room waits before it claims that room again.
const CLAIM_AGAIN: Span = Span::secs(6);
/// When a route has got worse, the neighbours often share the trouble, and look better only until they have said
/// so. That takes a round of hellos. The route waits this long, rather than trying each of them in turn.
const SETBACK_SPREADS_IN: Span = Span::millis(300);
/// Idle routes that could all move for a small gain do so this far apart on average.
const IDLE_MOVE_GAP: Span = Span::millis(30);
/// The longest that an idle route waits for its turn, however large the network is.
const LONGEST_TURN: Span = Span::secs(60);

/// A next hop that is better than the one in use, but has yet to be taken.
#[derive(Clone, Copy)]
struct Prospect {
    link: LinkId,
    /// Since when this next hop has been the best.
    since: Time,
    /// When the hold ends or ended, if this next hop has had to wait for it.
    held_until: Time,
    /// When room was last claimed on the path through it.
    claimed: Option<Time>,
    /// When to look at this next hop again.
    due: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Rerouter {
    prospects: BTreeMap<NodeId, Prospect>,
    timers: BTreeSet<(Time, NodeId)>,
}

impl Rerouter {
    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(due, _)| due)
    }

    /// Looks at one route that has just seen a better next hop, or whose timer is due. Returns false if there is none.
    pub fn tend_next(&mut self, node: &mut View<'_>, ingress: &mut Ingress) -> bool {
        let now = node.now;
        let due = || self.timers.first().filter(|(due, _)| *due <= now).map(|&(_, dest)| dest);
        let Some(dest) = node.vector.restless.pop().or_else(due) else { return false };
        let known = self.prospects.remove(&dest).inspect(|it| _ = self.timers.remove(&(it.due, dest)));
        if let Some((best, _)) = node.vector.better(dest) {
            let new = Prospect { link: best.link, since: now, held_until: Time(0), claimed: None, due: now };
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
    /// Takes the next step towards the better next hop. Returns when to look again, or `None` if it has been
    /// taken or is no longer worth taking.
    fn pursue(&mut self, node: &mut View<'_>, ingress: &mut Ingress, dest: NodeId) -> Option<Time> {
        let (now, law) = (node.now, node.vector.law);
        let (best, gain) = node.vector.better(dest)?;
        let (settling, fleeing) = (node.vector.may_settle(now, dest), spans_last_resort(gain));
        if !settling && gain <= margin(best.metric) {
            return None;
        }
        // Only a large gain is taken at once. A small one waits for a grant of room, or all routes would rush
        // to the best of several similar tunnels and overflow it.
        // A path that has failed is also left at once for one that is less bad, which may carry all the traffic.
        let has_failed = node.vector.metric(dest) > FAILED;
        let is_large = is_large_gain(gain, best.metric);
        let prompt = settling && is_large || has_failed && fleeing;
        let mut dwell = if prompt { Span::ZERO } else { law.dwell };
        if !settling && best.metric > LAST_RESORT && node.vector.hold_left(now, dest) > Span::ZERO {
            // Both paths may cross the same failed tunnel, and the news that its price has fallen may have come by one first.
            dwell = law.dwell;
            if std::mem::replace(&mut self.held_until, now) > now {
                self.since = now;
            }
        }
        if !best.feasible && !fleeing {
            // The neighbour may route through us, and look better only until it has heard our latest metric.
            dwell = dwell.max(node.vector.echo_time(best.link));
        }
        let careful = law.detours && !prompt && !(fleeing && settling);
        let held_for = node.vector.held_for(now, dest);
        if held_for > Span::ZERO {
            self.held_until = now + held_for;
            node.vector.forgo(dest, best.metric);
        }
        let mut ready = (self.since + dwell).max(now + held_for);
        if settling && !fleeing {
            ready = ready.max(node.vector.worsened(dest) + SETBACK_SPREADS_IN);
        }
        if now < ready && node.vector.is_late {
            // What follows reads the meters, and could only put the move off further.
            return Some(ready);
        }
        let is_urgent = is_longer(best.metric + gain, URGENT, best.metric);
        let passengers = ingress.passengers(node, dest);
        // Detoured flows could not follow yet, and the change would hold them where they are for another minute.
        let has_detours = passengers.iter().any(|&it| ingress.has_detours(it));
        if !settling && (!is_urgent || has_detours) && node.vector.has_left(now, dest, best.link, false) {
            ready = ready.max(now + ASK_AGAIN);
        }
        let idle = passengers.is_empty();
        let is_minor = careful && idle && !settling && !is_large;
        if is_minor {
            let longest = (IDLE_MOVE_GAP * node.vector.size() as u64).min(LONGEST_TURN);
            let due = self.since.max(self.held_until) + turn(node.me(), dest, longest);
            // A late host has no time for a move that helps no traffic.
            let due = if node.vector.is_late { Time::NEVER } else { due };
            // Traffic may come meanwhile, and need not wait.
            ready = ready.max(due.min(now + CLAIM_AGAIN));
        }
        if now < ready {
            return Some(ready);
        }
        if !best.feasible {
            node.vector.ask_to_use(
                now,
                dest,
                best.link,
                if fleeing { Urgency::Rescue } else { Urgency::Answer },
            );
            return Some(now + ASK_AGAIN);
        }
        if !careful || idle {
            if !node.vector.switch(now, dest, best.link) {
                return Some(now + ASK_AGAIN);
            }
            ingress.note_switch(node, dest);
            return None;
        }
        if self.claimed.is_none_or(|claimed| now - claimed >= CLAIM_AGAIN) {
            if !ingress.reroute(node, dest, best.link) {
                return Some(now + ASK_AGAIN);
            }
            self.claimed = Some(now);
        }
        self.claimed.map(|claimed| claimed + CLAIM_AGAIN)
    }
}
