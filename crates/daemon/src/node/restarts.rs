//! Restarts that lose none of a node's own packets.
//!
//! A daemon that stops has marked its record as drained, so the others know that it may be back, and their packets for
//! it wait. It takes in all that is on its way before it exits. Its host's packets wait in the device, which the
//! [keeper](crate::keeper) holds, and then in the next daemon until that has their routes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use neap_core::wire::Packet;
use neap_core::{DownReason, LinkId, Metric, NodeId, Span, Time};
use neap_packet::STALE_AFTER;

use super::Node;
use crate::forward::Awaited;
use crate::inbox::Inputs;
use crate::state::KnownPath;
use crate::sys::{self, udp::LISTENING, udp::Path};

/// A node that has restarted has every route back within the time of a repair.
const LEARNING: Span = Span::secs(10);
/// How long after a round trip a neighbour's answer to our goodbye is waited for.
const ANSWER_SLACK: Span = Span::millis(150);
/// Lets the host's last packets get ahead of the goodbye, also where they queue behind a pace.
const HEAD_START: Duration = Duration::from_millis(5);
/// By then the nodes nearby have heard a goodbye too, and have retracted their routes.
const NEWS_SPREADS: Span = Span::millis(100);

#[derive(Default)]
pub struct Restarts {
    /// Until when this node's own restart explains a missing route.
    learning_until: Time,
    /// The nodes that are drained or stopping, and until when each is awaited.
    stopping: BTreeMap<NodeId, Time>,
    /// Those that have just said goodbye, and until when they count as that.
    just_left: BTreeMap<NodeId, Time>,
    /// While this node is leaving, the links that were last up, and the longest of their round trips.
    neighbours: BTreeSet<LinkId>,
    round_trip: Span,
}

impl Restarts {
    pub fn link_down(&mut self, now: Time, neighbour: NodeId, reason: DownReason) {
        if reason == DownReason::Ended && self.stopping.contains_key(&neighbour) {
            self.just_left.insert(neighbour, now + NEWS_SPREADS);
        }
    }

    /// An awaited node keeps the prefixes that no other serves, so that their packets are known to be its own.
    pub fn nearness(&self, node: NodeId, metric: Metric) -> Metric {
        let farthest = Metric(Metric::INFINITE.0 / 2);
        if !metric.is_finite() && self.stopping.contains_key(&node) { farthest } else { metric }
    }
}

impl Node {
    /// After a restart, calls the peers that have no address in the configuration. They would take a second to call us.
    pub(super) fn resume_after_restart(&mut self, now: Time) {
        if !self.kernel.restarted {
            return;
        }
        self.restarts.learning_until = now + LEARNING;
        let paths = self.kernel.store.with(|state| state.paths.clone());
        let long_ago = Time(now.0.saturating_sub(LEARNING.0));
        for (_, peer) in self.peers.iter_mut() {
            if let Some((&KnownPath { remote, local }, dialer)) = paths.get(&peer.name).zip(peer.dialer_mut())
            {
                let path = Path { local, ..Path::to(remote, LISTENING) };
                if dialer.locator.configured.is_empty() {
                    dialer.locator.follow(long_ago, &path, None);
                }
            }
        }
    }

    pub(super) fn known_paths(&self) -> BTreeMap<String, KnownPath> {
        let paths = self.peers.iter().filter_map(|(_, peer)| {
            let Path { remote, local, .. } = peer.dialer()?.locator.path()?;
            Some((peer.name.clone(), KnownPath { remote, local }))
        });
        paths.collect()
    }

    /// Call it when the node's record or its route has changed.
    pub(super) fn review_stopping(&mut self, now: Time, node: NodeId) {
        let may_stop = self.router.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained);
        let stopping = &mut self.restarts.stopping;
        match (self.router.table().next_hop(node).is_some(), may_stop) {
            (true, true) => _ = stopping.insert(node, Time::NEVER),
            (true, false) => _ = stopping.remove(&node),
            (false, _) => {
                stopping.get_mut(&node).into_iter().for_each(|it| *it = (now + STALE_AFTER).min(*it))
            }
        }
    }

    /// Gives up on the nodes that have not come back. Returns whom packets may wait for, if that has changed.
    pub(super) fn take_awaited(&mut self, now: Time) -> Option<Arc<Awaited>> {
        let Restarts { learning_until, stopping, just_left, .. } = &mut self.restarts;
        stopping.extract_if(.., |_, until| now >= *until).for_each(|(node, _)| self.directory.touch(node));
        just_left.retain(|&node, until| {
            now < *until && self.plane.snapshot.load().tunnels.link_to(self.router.table(), node).is_none()
        });
        let (own, old) = (now < *learning_until, &self.plane.snapshot.load().awaited);
        let is_same = own == old.own && stopping.keys().eq(&old.nodes) && just_left.keys().eq(&old.just_left);
        let set = |nodes: &BTreeMap<NodeId, Time>| nodes.keys().copied().collect();
        (!is_same).then(|| Arc::new(Awaited { own, nodes: set(stopping), just_left: set(just_left) }))
    }

    /// Once the core has closed the last link, says goodbye, and goes on delivering by the old snapshot until each
    /// neighbour has answered. Whatever a neighbour sent before its answer has then arrived.
    pub(super) fn see_off(&mut self, now: Time) {
        let links = self.peers.iter().map(|(link, _)| link);
        let up: BTreeSet<_> = links.filter(|&link| self.router.table().port(link).is_some()).collect();
        let distances = up.iter().map(|&link| self.router.link_view(now, link).distance);
        let farthest = distances.filter(|it| it.is_finite()).max().unwrap_or(Metric::ZERO);
        let mut unanswered = std::mem::replace(&mut self.restarts.neighbours, up);
        let round_trip = std::mem::replace(&mut self.restarts.round_trip, Span(2 * u64::from(farthest.0)));
        if !self.restarts.neighbours.is_empty() || unanswered.is_empty() {
            return;
        }
        self.plane.leave_host();
        std::thread::sleep(HEAD_START);
        let (deadline, mut inputs) =
            (sys::now() + (round_trip + ANSWER_SLACK).min(STALE_AFTER), Inputs::default());
        while !unanswered.is_empty() && sys::now() < deadline {
            self.transmit();
            self.plane.inbox.wait(Span::millis(1));
            self.plane.inbox.take(&mut inputs);
            for (envelope, datagram) in inputs.packets() {
                if Packet::decode(datagram).is_ok_and(|packet| packet.greeting.is_some()) {
                    unanswered.remove(&envelope.link);
                }
            }
        }
        // This waits for the last deliveries.
        self.plane.leave_host();
    }
}
