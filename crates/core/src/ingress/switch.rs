//! Changes a next hop that carries traffic, once the new path has granted room for all of it.
//!
//! The leaves of a group share one next hop, but each has its own last tunnels and its own detours. So each
//! *passenger*, a destination that has traffic or detours, negotiates for itself, and their claims add up on the
//! tunnels that they share. The next hop changes only if all have been granted room. Their detoured flows move at the
//! same instant, because the change starts the hold for every one of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::negotiation::{Negotiation, Progress, vector_rates};
use super::view::View;
use super::{Entry, Ingress, is_worth_waiting};
use crate::{LinkId, NodeId, Span};

/// A change of the next hop that is being prepared.
pub(super) struct Switch {
    link: LinkId,
    passengers: BTreeSet<NodeId>,
}

impl Ingress {
    /// The passengers of a change of the next hop for `dest`. A route that has none is idle.
    pub fn passengers(&self, node: &View<'_>, dest: NodeId) -> BTreeSet<NodeId> {
        let carried = vector_rates(node, dest).into_keys();
        carried.chain(node.vector.sharing_route(dest).filter(|&it| self.has_detours(it))).collect()
    }

    /// Starts the negotiations that make `link` the next hop for `dest`, unless a passenger is busy or on hold. Returns
    /// whether it did.
    pub fn reroute(&mut self, node: &mut View<'_>, dest: NodeId, link: LinkId) -> bool {
        let switch = Arc::new(Switch { link, passengers: self.passengers(node, dest) });
        for &dest in &switch.passengers {
            let is_busy = |it: &Entry| it.negotiation.is_some() || it.route.hold_left(node) > Span::ZERO;
            if self.entries.get(&dest).is_some_and(is_busy) || is_worth_waiting(node, &mut self.cx, dest) {
                return false;
            }
        }
        for &dest in &switch.passengers {
            self.with(node, dest, |entry, node, cx| {
                entry.negotiation = Some(Negotiation::begin(node, cx, &entry.route, Some(link)));
            });
        }
        self.switches.extend(switch.passengers.iter().map(|&dest| (dest, Arc::clone(&switch))));
        true
    }

    /// Carries out or calls off the change that `dest` is a passenger of, if the time for that has come.
    pub(super) fn decide_switch(&mut self, node: &mut View<'_>, dest: NodeId) {
        let Some(switch) = self.switches.get(&dest).cloned() else { return };
        let progress = |dest| self.entries.get(dest)?.negotiation.as_ref()?.progress();
        let have_all_reached = |least| switch.passengers.iter().all(|it| progress(it) >= Some(least));
        let is_agreed = match progress(&dest) {
            Some(Progress::Ready) if have_all_reached(Progress::Ready) => true,
            Some(Progress::Due) => have_all_reached(Progress::Granted),
            Some(_) => return,
            None => false,
        };
        // The present path may have become the better one again while the new one was asked for room.
        let metric = node.vector.metric(dest);
        let has_switched = is_agreed
            && node.vector.candidates(dest).any(|it| it.link == switch.link && it.metric < metric)
            && switch.passengers.iter().all(|&it| node.vector.share_route(dest, it))
            && node.vector.switch(node.now, dest, switch.link);
        for &dest in &switch.passengers {
            self.switches.remove(&dest);
            self.with(node, dest, |entry, node, cx| {
                if let Some(mut negotiation) = entry.negotiation.take_if(|it| it.progress().is_some()) {
                    negotiation.finish(node, cx, &mut entry.route, has_switched);
                }
            });
        }
    }
}
