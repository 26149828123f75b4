//! Restarts that lose none of a node's own packets, and hold them for about two round trips.
//!
//! A daemon that stops has marked its record as drained, so the others know that it may be back, and their packets for
//! it wait. It asks its neighbours to [pause](Pause), and forwards until they have, so nothing is on its way when it exits.
//! Its host's packets wait in the device, which the [keeper](crate::keeper) holds, and then in the next daemon until
//! that has their routes. That daemon starts from a [`Bequest`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use neap_core::wire::Pause;
use neap_core::{DownReason, LinkId, Metric, NextHopView, NodeId, RouteView, Router, Span, Time};
use neap_packet::STALE_AFTER;
use neap_packet::sizing::Sizing;

use super::Node;
use super::bequest::{Bequest, Call};
use super::returns::{LONGEST_WAIT, Returns, Route};
use crate::forward::Awaited;
use crate::inbox::Envelope;
use crate::state::KnownPath;
use crate::sys::{self, udp::LISTENING, udp::Path};

/// A node that has restarted has every route back within the time of a repair.
const LEARNING: Span = Span::secs(10);
/// How long after a round trip the neighbours are given to pause, and how often they are asked meanwhile.
const ANSWER_SLACK: Span = Span::millis(150);
const ASK_EVERY: Span = Span::millis(50);
/// Lets the host's last packets get ahead of the goodbye, also where they queue behind a pace.
const HEAD_START: Duration = Duration::from_millis(5);
/// With the 2.5 s that moving transit may take, this leaves time to exit in order.
const DISK_PATIENCE: Span = Span::secs(4);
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
    /// The links whose neighbour has lately asked for a pause.
    absences: BTreeMap<LinkId, Absence>,
    /// Those of them that are owed an answer.
    asking: BTreeSet<LinkId>,
    /// Until when this node's stop waits for its disk, once it does.
    saving_until: Option<Time>,
    farewell: Option<Farewell>,
    returns: Returns,
    /// Until when this node's packets do not take a last resort, as a better neighbour may have yet to answer.
    choosy_until: Time,
    /// The ids of the nodes that had only such a route when the last run stopped, or when this one does.
    last_resorts: BTreeSet<u16>,
}

struct Absence {
    node: NodeId,
    /// Whether the link was about as good a way to the node as its route.
    is_good: bool,
    stage: Stage,
    /// When the stage is given up.
    until: Time,
}

enum Stage {
    /// Packets for the node wait, though its epoch goes on.
    Paused {
        initiation: Vec<u8>,
    },
    Gone,
    /// The link has a new epoch. Its greeting and our table go first, as the burst of what has waited would delay them.
    Greeting,
    /// If the link was good, packets for the node take it, a round trip before its announcement can come.
    Back,
}

/// This node's wait for its neighbours to pause.
struct Farewell {
    unanswered: BTreeSet<LinkId>,
    next_ask: Time,
    until: Time,
    calls: Vec<Call>,
}

impl Restarts {
    pub fn link_down(&mut self, now: Time, link: LinkId, neighbour: NodeId, reason: DownReason) {
        if reason == DownReason::Ended && self.stopping.contains_key(&neighbour) {
            self.just_left.insert(neighbour, now + NEWS_SPREADS);
            self.returns.left(now, neighbour);
        }
        self.advance(now, link, neighbour, Stage::Gone);
    }

    fn advance(&mut self, now: Time, link: LinkId, node: NodeId, stage: Stage) {
        if let Some(absence) = self.absences.remove(&link).filter(|absence| absence.node == node) {
            self.absences.insert(link, Absence { stage, until: now + STALE_AFTER, ..absence });
        }
    }

    /// When packets that wait for a better route must next be let go.
    pub fn deadline(&self, now: Time) -> Time {
        let own = if now < self.choosy_until { self.choosy_until } else { Time::NEVER };
        own.min(self.returns.deadline(now))
    }

    /// An awaited node keeps the prefixes that no other serves, so that their packets are known to be its own.
    pub fn nearness(&self, node: NodeId, metric: Metric) -> Metric {
        if !metric.is_finite() && self.stopping.contains_key(&node) {
            neap_packet::RESTARTING
        } else {
            metric
        }
    }
}

fn route(router: &Router, node: NodeId) -> Option<Route> {
    let NextHopView { link, neighbour, metric, .. } = router.next_hop_view(node)?;
    // A tunnel that was in use is on probation if the node did not ask for a pause, and that tells no way from another.
    Some(Route { link, metric: metric.without_shunning(), is_direct: neighbour == node })
}

/// Whether the way to the node is a last resort. A drain of this node makes all its routes that, and does not count.
fn is_last_resort(now: Time, router: &Router, node: NodeId) -> bool {
    let is_marked = |metric: Metric| metric.without_shunning().without_last_resorts().1;
    router.next_hop_view(node).is_some_and(|hop| {
        is_marked(hop.metric) && is_marked(router.link_view(now, hop.link).price + hop.announced)
    })
}

/// A node relays once it has its neighbours' tables. A better route among those may still have to become feasible.
fn may_improve(now: Time, router: &Router, node: NodeId) -> bool {
    let penalty = |metric: Metric| metric.without_shunning().0 - metric.without_last_resorts().0.0;
    let present = penalty(router.metric(node));
    let has_better = |view: RouteView| view.candidates.iter().any(|it| penalty(it.metric) < present);
    !router.table().transit() || router.route_view(now, node).is_some_and(has_better)
}

impl Node {
    /// After a restart, calls the peers that have no address in the configuration. They would take a second to call us.
    pub(super) fn resume_after_restart(&mut self, now: Time) {
        if !self.kernel.restarted {
            return;
        }
        (self.restarts.learning_until, self.restarts.choosy_until) = (now + LEARNING, now + LONGEST_WAIT);
        let paths = self.kernel.store.with(|state| state.paths.clone());
        let known: Vec<_> =
            self.peers.iter().filter_map(|(link, peer)| Some((link, paths.get(&peer.name)?))).collect();
        known.into_iter().for_each(|(link, path)| self.resume_path(now, link, path));
    }

    pub(super) fn known_paths(&self) -> BTreeMap<String, KnownPath> {
        let paths = self.peers.iter().filter_map(|(_, peer)| {
            let Path { remote, local, socket, .. } = peer.dialer()?.locator.path()?;
            Some((peer.name.clone(), KnownPath { remote, local, spare: socket != LISTENING }))
        });
        paths.collect()
    }

    /// Call it when the node's record or its route has changed.
    pub(super) fn review_stopping(&mut self, now: Time, node: NodeId) {
        let may_stop = self.router.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained);
        let Restarts { stopping, returns, .. } = &mut self.restarts;
        match (route(&self.router, node), may_stop) {
            (Some(route), true) => {
                stopping.insert(node, Time::NEVER);
                returns.may_stop(node, route);
            }
            (Some(_), false) => {
                stopping.remove(&node);
                returns.stays(node);
            }
            (None, _) => {
                stopping.get_mut(&node).into_iter().for_each(|it| *it = (now + STALE_AFTER).min(*it));
                returns.left(now, node);
            }
        }
    }

    /// Gives up on the nodes that have not come back. Returns whom packets may wait for, if that has changed.
    pub(super) fn take_awaited(&mut self, now: Time) -> Option<Arc<Awaited>> {
        let Restarts {
            learning_until,
            stopping,
            choosy_until,
            last_resorts,
            just_left,
            absences,
            returns,
            ..
        } = &mut self.restarts;
        stopping.extract_if(.., |_, until| now >= *until).for_each(|(node, _)| self.directory.touch(node));
        just_left.retain(|&node, until| {
            now < *until && self.plane.snapshot.load().tunnels.link_to(self.router.table(), node).is_none()
        });
        absences.retain(|_, absence| now < absence.until);
        let paused = absences.values().filter(|it| matches!(it.stage, Stage::Paused { .. }));
        let is_back = |(&link, it): (&LinkId, &Absence)| {
            (matches!(it.stage, Stage::Back) && it.is_good).then_some((link, it.node))
        };
        let (back, led): (BTreeSet<_>, BTreeSet<_>) = absences.iter().filter_map(is_back).unzip();
        let worse = returns.review(now, |node| route(&self.router, node).filter(|_| !led.contains(&node)));
        let mut held: BTreeSet<_> =
            paused.map(|it| it.node).chain(just_left.keys().copied()).chain(worse).collect();
        if now < *choosy_until {
            let had_better = self.routed.iter().filter(|node| !last_resorts.contains(&node.0));
            held.extend(had_better.filter(|&&node| {
                is_last_resort(now, &self.router, node) && may_improve(now, &self.router, node)
            }));
        }
        let nodes = stopping.keys().chain(&held).copied().collect();
        let (own, old) = (now < *learning_until, self.plane.snapshot.load());
        let old = &old.awaited;
        if old.own && !own {
            self.router.recall(&[]);
        }
        let is_same = (own, &nodes, &held, &back) == (old.own, &old.nodes, &old.held, &old.back);
        (!is_same).then(|| Arc::new(Awaited { own, nodes, held, back }))
    }

    pub(super) fn link_up(&mut self, now: Time, link: LinkId, neighbour: NodeId) {
        self.restarts.advance(now, link, neighbour, Stage::Greeting);
        if now < self.restarts.learning_until || self.restarts.absences.contains_key(&link) {
            self.router.hurry(now, link);
        }
    }

    /// Call it after transmitting.
    pub(super) fn welcome_back(&mut self, now: Time) {
        let greeted = self.restarts.absences.values_mut().filter(|it| matches!(it.stage, Stage::Greeting));
        if greeted.map(|it| it.stage = Stage::Back).count() > 0 {
            self.publish(now);
            self.plane.vouch(now);
        }
    }

    /// Takes a frame that came in the link's present epoch.
    pub(super) fn hear_pause(&mut self, now: Time, Envelope { link, path, .. }: Envelope, pause: Pause<'_>) {
        let Restarts { stopping, absences, asking, farewell, returns, .. } = &mut self.restarts;
        let Some(node) = self.router.table().port(link).map(|port| port.neighbour) else { return };
        match (pause, farewell) {
            (Pause::Ask, _) => {
                asking.insert(link);
                if !absences.get(&link).is_some_and(|it| matches!(it.stage, Stage::Paused { .. })) {
                    let dialer = self.peers.get_mut(link).dialer_mut();
                    let initiation = dialer.and_then(|dialer| dialer.call_ahead(now)).unwrap_or_default();
                    let stage = Stage::Paused { initiation };
                    let (view, used) = (self.router.link_view(now, link), route(&self.router, node));
                    let direct = Route { link, metric: view.distance + view.price, is_direct: true };
                    let is_good = used.is_none_or(|used| !direct.is_clearly_worse_than(used));
                    absences.insert(link, Absence { node, is_good, stage, until: now + STALE_AFTER });
                    stopping.insert(node, Time::NEVER);
                    used.into_iter().for_each(|used| returns.stops(node, used));
                    self.router.expect_restart(link, now + LEARNING);
                }
            }
            (Pause::Done { initiation }, Some(farewell)) => {
                if farewell.unanswered.remove(&link) {
                    farewell.calls.extend(Call::new(path, initiation));
                }
            }
            (Pause::Done { .. }, None) => {}
        }
    }

    fn send_pause(&self, link: LinkId, pause: Pause<'_>) {
        if let Some(port) = self.router.table().port(link) {
            self.peers.get(link).send_whole(&self.plane, true, &[pause.encode(port.outbound)]);
        }
    }

    /// Call it after publishing, so that no packet for a neighbour follows the answer.
    pub(super) fn answer_pauses(&mut self) {
        if !self.restarts.asking.is_empty() {
            self.plane.await_batches();
        }
        for link in std::mem::take(&mut self.restarts.asking) {
            if let Some(Absence { stage: Stage::Paused { initiation }, .. }) =
                self.restarts.absences.get(&link)
            {
                self.send_pause(link, Pause::Done { initiation });
            }
        }
    }

    /// Has the state written before the neighbours pause, so that no packet waits for the disk. Says whether that is over.
    fn has_saved(&mut self, now: Time) -> bool {
        let Some(until) = self.restarts.saving_until else {
            self.restarts.saving_until = Some(now + DISK_PATIENCE);
            let last_resorts = self.routed.iter().filter(|&&node| is_last_resort(now, &self.router, node));
            self.restarts.last_resorts = last_resorts.map(|node| node.0).collect();
            self.remember(now);
            self.remember_anycast(true);
            self.kernel.save();
            return false;
        };
        let is_over = self.restarts.farewell.is_some() || self.kernel.store.is_idle() || now >= until;
        if is_over {
            self.kernel.store.close();
        }
        is_over
    }

    /// Once transit has moved away, has the neighbours pause, and then says goodbye. Whatever a neighbour sent before
    /// its answer has arrived by then.
    pub(super) fn see_off(&mut self, now: Time) {
        if !self.router.awaits_goodbye() || !self.has_saved(now) {
            return;
        }
        let is_open = |link: &LinkId| self.router.table().open_port(*link).is_some();
        let mut farewell = self.restarts.farewell.take().unwrap_or_else(|| {
            let unanswered: BTreeSet<_> = self.peers.iter().map(|(link, _)| link).filter(is_open).collect();
            let distances = unanswered.iter().map(|&link| self.router.link_view(now, link).distance);
            let farthest = distances.filter(|it| it.is_finite()).max().unwrap_or(Metric::ZERO);
            let until = now + (Span(2 * u64::from(farthest.0)) + ANSWER_SLACK).min(STALE_AFTER);
            Farewell { unanswered, next_ask: now, until, calls: Vec::new() }
        });
        farewell.unanswered.retain(is_open);
        if farewell.unanswered.is_empty() || now >= farewell.until {
            self.plane.leave_host();
            std::thread::sleep(HEAD_START);
            self.plane.await_batches();
            self.router.say_goodbye(now);
        } else if now >= farewell.next_ask {
            farewell.next_ask = now + ASK_EVERY;
            farewell.unanswered.iter().for_each(|&link| self.send_pause(link, Pause::Ask));
        }
        self.restarts.farewell = Some(farewell);
    }

    pub(super) fn bequest(&mut self) -> Bequest {
        let calls = self.restarts.farewell.take().map(|farewell| farewell.calls).unwrap_or_default();
        let narrow =
            self.peers.iter().filter_map(|(_, peer)| Some((peer.name.clone(), peer.sizing.narrow()?)));
        let (narrow, last_resorts) = (narrow.collect(), std::mem::take(&mut self.restarts.last_resorts));
        Bequest { written_us: sys::now().0, calls, narrow, last_resorts, memento: self.router.memento() }
    }

    /// Call it once the peers know their interfaces.
    pub(super) fn inherit(&mut self, now: Time, bequest: &Bequest) {
        self.router.recall(&bequest.memento);
        self.restarts.last_resorts.clone_from(&bequest.last_resorts);
        for (_, peer) in self.peers.iter_mut() {
            bequest
                .narrow
                .get(&peer.name)
                .into_iter()
                .for_each(|&narrow| peer.sizing = Sizing::resume(narrow));
        }
        bequest.initiations(now).for_each(|initiation| self.handle_handshake(now, &initiation));
    }
}
