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
use neap_core::{
    Cause, Condition, DownReason, LinkId, Metric, NextHopView, NodeId, RouteView, Router, SavedPath, Span,
    Time,
};
use neap_packet::STALE_AFTER;
use neap_packet::sizing::Sizing;
use neap_plane::{Awaited, Envelope, RESTART_WAIT, Unsent};
use neap_sys::{self as sys, udp::LISTENING, udp::Path};

use super::Node;
use super::bequest::{Bequest, Call};
use super::returns::{LONGEST_WAIT, Returns, Route};
use crate::state::KnownPath;
use crate::stop::STOP_WITHIN;

/// A node that has restarted has every route back within the time of a repair.
const LEARNING: Span = Span::secs(10);
/// How long after a round trip the neighbours are given to pause, and how often they are asked meanwhile.
const ANSWER_SLACK: Span = Span::millis(250);
const ASK_EVERY: Span = Span::millis(50);
/// Lets the host's last packets get ahead of the goodbye.
const HEAD_START: Duration = Duration::from_millis(5);
/// The longest that the goodbye, or the answer to a pause, waits for the packets that queue behind a pace, and how often
/// those are looked at meanwhile.
const QUEUE_EMPTIES: Span = Span::millis(100);
const LOOK_EVERY: Span = Span::millis(1);
/// With the 2.5 s that moving transit may take, this leaves time to exit in order.
const DISK_PATIENCE: Span = Span::secs(4);
/// How long a daemon that has said goodbye waits for its disk.
const LAST_WRITE: Span = Span::millis(200);
/// By then the nodes nearby have heard a goodbye too, and have retracted their routes.
const NEWS_SPREADS: Span = Span::millis(100);

#[derive(Default)]
pub struct Restarts {
    /// Until when this node's own restart explains a missing route.
    learning_until: Time,
    /// The nodes that are drained or stopping, and until when each is awaited.
    stopping: BTreeMap<NodeId, Time>,
    /// Those that have only just said so, and until when they count as restarting.
    restarting: BTreeMap<NodeId, Time>,
    /// Those that have just said goodbye, and until when they count as that.
    just_left: BTreeMap<NodeId, Time>,
    /// Those whose route has just been repaired, and until when it is not trusted.
    rerouted: BTreeMap<NodeId, Time>,
    /// The links whose neighbour has lately asked for a pause.
    absences: BTreeMap<LinkId, Absence>,
    /// Those of them that are owed an answer, and by when.
    asking: BTreeMap<LinkId, Time>,
    /// Until when this node's stop waits for its disk, once it does.
    saving_until: Option<Time>,
    farewell: Option<Farewell>,
    returns: Returns,
    /// Until when this node's packets do not take a last resort, as a better neighbour may have yet to answer.
    choosy_until: Time,
    /// The ids of the nodes that had only such a route when the last run stopped, or when this one does.
    last_resorts: BTreeSet<u16>,
    /// The paths that flows had when the last run stopped, until they are back on them.
    detours: BTreeMap<NodeId, Vec<SavedPath>>,
    /// What the last run left for the forwarding plane, until that starts.
    unsent: Option<Unsent>,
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
    /// The link has a new epoch. Its greeting and our table go first, and packets wait for that, as any route that they
    /// have meanwhile is left over from the last run.
    Greeting,
    /// If the link was good, packets for the node take it, a round trip before its announcement can come.
    Back,
}

/// This node's wait for its neighbours to pause.
#[derive(Default)]
struct Farewell {
    /// The links that have answered in their present epoch, each with its call to the next daemon.
    answered: BTreeMap<LinkId, Option<Call>>,
    next_ask: Time,
    until: Time,
    /// When the host's packets were left to the next daemon.
    left_host: Option<Time>,
    /// As in [`Bequest::detours`].
    detours: BTreeMap<u16, Vec<(String, SavedPath)>>,
}

impl Restarts {
    pub fn link_down(&mut self, now: Time, link: LinkId, neighbour: NodeId, reason: DownReason) {
        if reason == DownReason::Ended && self.stopping.contains_key(&neighbour) {
            self.just_left.insert(neighbour, now + NEWS_SPREADS);
            self.returns.left(now, neighbour);
        }
        self.advance(now, link, neighbour, Stage::Gone);
    }

    /// If the node is stopping, a way that takes over from a lost one is about to be lost too. Packets that took it would wait
    /// at another relay than those before them, and overtake them.
    pub fn route_changed(&mut self, now: Time, node: NodeId, cause: Cause) {
        if cause == Cause::Repair && self.restarting.contains_key(&node) {
            self.rerouted.insert(node, now + NEWS_SPREADS);
            self.returns.left(now, node);
        } else {
            self.rerouted.remove(&node);
        }
    }

    fn advance(&mut self, now: Time, link: LinkId, node: NodeId, stage: Stage) {
        if let Some(absence) = self.absences.remove(&link).filter(|absence| absence.node == node) {
            let until = now + if matches!(stage, Stage::Gone) { RESTART_WAIT } else { STALE_AFTER };
            self.absences.insert(link, Absence { stage, until, ..absence });
        }
    }

    /// Whether the link's neighbour has announced a restart, and may yet be back in time.
    pub fn excuses(&self, link: LinkId) -> bool {
        self.absences.contains_key(&link)
    }

    pub fn has_said_goodbye(&self) -> bool {
        self.farewell.as_ref().is_some_and(|farewell| farewell.left_host.is_some())
    }

    /// Whether the node has said that it may stop, and has not been given up since.
    pub fn awaits(&self, node: NodeId) -> bool {
        self.stopping.contains_key(&node)
    }

    /// When packets that wait for a better route must next be let go, or an answer may be due.
    pub fn deadline(&self, now: Time) -> Time {
        let own = if now < self.choosy_until { self.choosy_until } else { Time::NEVER };
        let answer = if self.asking.is_empty() { Time::NEVER } else { now + LOOK_EVERY };
        let rerouted = self.rerouted.values().copied().filter(|&until| until > now).min();
        own.min(answer).min(rerouted.unwrap_or(Time::NEVER)).min(self.returns.deadline(now))
    }

    /// An awaited node keeps the prefixes that no other serves, so that their packets are known to be its own.
    pub fn nearness(&self, node: NodeId, metric: Metric) -> Metric {
        if !metric.is_finite() && self.awaits(node) { neap_packet::RESTARTING } else { metric }
    }
}

/// Only a daemon that is about to exit may hold up its control thread like this.
fn wait_until(patience: Span, is_done: impl Fn() -> bool) {
    let until = sys::now() + patience;
    while !is_done() && sys::now() < until {
        std::thread::sleep(Duration::from_micros(LOOK_EVERY.0));
    }
}

fn route(router: &Router, node: NodeId) -> Option<Route> {
    let NextHopView { link, neighbour, metric, .. } = router.next_hop_view(node)?;
    // A tunnel that was in use is on probation if the node did not ask for a pause, and that tells no way from another.
    // Nor does this node's own drain.
    Some(Route {
        link,
        metric: (metric - router.drain_penalty()).without_shunning(),
        is_direct: neighbour == node,
    })
}

/// Whether the way to the node is a last resort, or begins with a lossy tunnel. A drain of this node makes all its routes
/// last resorts, and does not count.
fn is_last_resort(now: Time, router: &Router, node: NodeId) -> bool {
    let is_marked = |metric: Metric| metric.without_shunning().without_last_resorts().1;
    router.next_hop_view(node).is_some_and(|hop| {
        is_marked(hop.metric) && is_marked(router.link_view(now, hop.link).price + hop.announced)
            || router.loss(hop.link).is_some()
    })
}

/// A node relays once it has its neighbours' tables. A better route among those may still have to become feasible.
fn may_improve(now: Time, router: &Router, node: NodeId) -> bool {
    let penalty = |metric: Metric, link| {
        (metric.without_shunning().0 - metric.without_last_resorts().0.0, router.loss(link).is_some())
    };
    let present = router.next_hop_view(node).map(|hop| penalty(hop.metric, hop.link));
    let has_better =
        |view: RouteView| view.candidates.iter().any(|it| Some(penalty(it.metric, it.link)) < present);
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

    /// Call it when the node's record has changed. A daemon drains itself as it begins to stop.
    pub(super) fn review_restarting(&mut self, now: Time, node: NodeId) {
        if self.may_stop(node) {
            self.restarts.restarting.insert(node, now + STOP_WITHIN + RESTART_WAIT);
        }
        self.review_stopping(now, node);
    }

    fn may_stop(&self, node: NodeId) -> bool {
        self.router.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained)
    }

    /// Call it when the node's route has come or gone.
    pub(super) fn review_stopping(&mut self, now: Time, node: NodeId) {
        let may_stop = self.may_stop(node);
        let Restarts { stopping, restarting, returns, .. } = &mut self.restarts;
        match (route(&self.router, node), may_stop) {
            (Some(route), true) => {
                stopping.insert(node, Time::NEVER);
                returns.may_stop(node, route);
            }
            (Some(_), false) => {
                // Its first route may be by a neighbour that is about to stop, and be lost before another has come.
                stopping.entry(node).and_modify(|until| *until = (now + STALE_AFTER).min(*until));
                restarting.remove(&node);
                returns.stays(node);
            }
            (None, _) => {
                let wait = if restarting.contains_key(&node) { RESTART_WAIT } else { STALE_AFTER };
                stopping.get_mut(&node).into_iter().for_each(|it| *it = (now + wait).min(*it));
                returns.left(now, node);
            }
        }
    }

    /// Gives up on the nodes that have not come back. Returns whom packets may wait for, if that has changed.
    pub(super) fn take_awaited(&mut self, now: Time) -> Option<Arc<Awaited>> {
        let Restarts {
            learning_until,
            stopping,
            restarting,
            choosy_until,
            last_resorts,
            detours,
            just_left,
            rerouted,
            absences,
            returns,
            ..
        } = &mut self.restarts;
        for (node, _) in stopping.extract_if(.., |_, until| now >= *until) {
            restarting.remove(&node);
            self.directory.touch(node);
        }
        just_left.retain(|&node, until| {
            now < *until && self.plane.snapshot.load().tunnels.link_to(self.router.table(), node).is_none()
        });
        rerouted.retain(|_, until| now < *until);
        restarting.retain(|_, until| now < *until);
        absences.retain(|_, absence| now < absence.until);
        let paused =
            absences.values().filter(|it| matches!(it.stage, Stage::Paused { .. } | Stage::Greeting));
        let is_back = |(&link, it): (&LinkId, &Absence)| {
            (matches!(it.stage, Stage::Back) && it.is_good).then_some((link, it.node))
        };
        let (back, led): (BTreeSet<_>, BTreeSet<_>) = absences.iter().filter_map(is_back).unzip();
        let present = |node| route(&self.router, node).filter(|_| !led.contains(&node));
        let worse = returns.review(now, present, |node| restarting.contains_key(&node));
        let mut held: BTreeSet<_> = paused
            .map(|it| it.node)
            .chain(just_left.keys().chain(rerouted.keys()).copied())
            .chain(worse)
            .collect();
        if now < *choosy_until {
            held.extend(detours.keys().filter(|node| self.routed.contains(node)));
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
        let given_up = |(&node, &until): (&NodeId, &Time)| {
            (node, stopping.get(&node).map_or(until, |it| until.min(*it)))
        };
        let any_until = if own { self.started + RESTART_WAIT } else { Time(0) };
        let new = Awaited {
            own,
            any_until,
            nodes,
            restarting: restarting.iter().map(given_up).collect(),
            held,
            back,
        };
        (new != **old).then(|| Arc::new(new))
    }

    pub(super) fn link_up(&mut self, now: Time, link: LinkId, neighbour: NodeId) {
        self.restarts.advance(now, link, neighbour, Stage::Greeting);
        self.restarts.farewell.iter_mut().for_each(|farewell| _ = farewell.answered.remove(&link));
        if now < self.restarts.learning_until || self.restarts.absences.contains_key(&link) {
            self.router.hurry(now, link);
        }
    }

    /// Puts flows back on the last run's detours, once their destination has a route and their neighbours have answered.
    /// Call it before publishing.
    pub(super) fn resume_detours(&mut self, now: Time) {
        let Restarts { detours, choosy_until, learning_until, .. } = &mut self.restarts;
        let table = self.router.table();
        let is_due = |dest: &NodeId, paths: &mut Vec<SavedPath>| {
            let are_open = paths.iter().all(|path| table.open_port(path.link).is_some());
            table.next_hop(*dest).is_some() && (are_open || now >= *choosy_until)
        };
        let due: Vec<_> = detours.extract_if(.., is_due).collect();
        for (dest, paths) in due.into_iter().filter(|_| now < *learning_until) {
            self.router.resume_detours(now, &self.plane.meters(now, &self.peers.meters), dest, &paths);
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
        let Restarts { stopping, restarting, absences, asking, farewell, returns, .. } = &mut self.restarts;
        let Some(node) = self.router.table().port(link).map(|port| port.neighbour) else { return };
        match (pause, farewell) {
            (Pause::Ask, _) => {
                asking.entry(link).or_insert(now + QUEUE_EMPTIES);
                if !absences.get(&link).is_some_and(|it| matches!(it.stage, Stage::Paused { .. })) {
                    // If this daemon is stopping too, it will not be there for the answer.
                    let dialer = self.peers.get_mut(link).dialer_mut().filter(|_| !self.leaving);
                    let initiation = dialer.and_then(|dialer| dialer.call_ahead(now)).unwrap_or_default();
                    let stage = Stage::Paused { initiation };
                    let (view, used) = (self.router.link_view(now, link), route(&self.router, node));
                    let direct = Route { link, metric: view.distance + view.price, is_direct: true };
                    let is_good = used.is_none_or(|used| !direct.is_clearly_worse_than(used));
                    absences.insert(link, Absence { node, is_good, stage, until: now + STALE_AFTER });
                    stopping.insert(node, Time::NEVER);
                    restarting.insert(node, now + STALE_AFTER + RESTART_WAIT);
                    used.into_iter().for_each(|used| returns.stops(node, used));
                    self.router.expect_restart(link, now + LEARNING);
                }
            }
            (Pause::Done { initiation }, Some(farewell)) => {
                farewell.answered.entry(link).or_insert_with(|| Call::new(path, initiation));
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
    pub(super) fn answer_pauses(&mut self, now: Time) {
        if !self.restarts.asking.is_empty() {
            self.plane.await_batches();
        }
        let is_due =
            |link: &LinkId, by: &mut Time| now >= *by || !self.peers.get(*link).meter.backlog.is_in_use();
        for (link, _) in self.restarts.asking.extract_if(.., is_due).collect::<Vec<_>>() {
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

    /// Has what changed since the goodbye written, if the disk is quick. Packets wait meanwhile.
    pub(super) fn save_last(&self) {
        self.kernel.save();
        wait_until(LAST_WRITE, || self.kernel.store.is_idle());
    }

    /// Once transit has moved away, has the neighbours pause, and then says goodbye. Whatever a neighbour sent before
    /// its answer has arrived by then.
    pub(super) fn see_off(&mut self, now: Time) {
        if !self.router.awaits_goodbye() || !self.has_saved(now) {
            return;
        }
        let is_up = |link: &LinkId| self.router.table().port(*link).is_some();
        let views = self.peers.iter().map(|(link, _)| link).filter(is_up);
        let views = views.map(|link| (link, self.router.link_view(now, link)));
        let live: Vec<_> = views.filter(|(_, view)| view.condition != Condition::Suspended).collect();
        let mut farewell = self.restarts.farewell.take().unwrap_or_else(|| {
            let farthest = live.iter().map(|(_, view)| Span(view.distance.0.into()) + view.queue).max();
            let until = now + (farthest.unwrap_or_default() * 2 + ANSWER_SLACK).min(STALE_AFTER);
            Farewell { until, ..Farewell::default() }
        });
        let unanswered = live.iter().map(|it| it.0).filter(|link| !farewell.answered.contains_key(link));
        if now >= farewell.until || unanswered.clone().next().is_none() {
            self.plane.leave_host();
            farewell.left_host = Some(sys::now());
            farewell.detours = self.save_detours(now);
            self.remember_choices(false);
            self.send_last_packets();
            self.router.say_goodbye(now);
        } else if now >= farewell.next_ask {
            farewell.next_ask = now + ASK_EVERY;
            unanswered.for_each(|link| self.send_pause(link, Pause::Ask));
        }
        self.restarts.farewell = Some(farewell);
    }

    fn save_detours(&mut self, now: Time) -> BTreeMap<u16, Vec<(String, SavedPath)>> {
        let routes = self.router.save_detours(now, &self.plane.meters(now, &self.peers.meters));
        let name = |path: SavedPath| (self.peers.get(path.link).name.clone(), path);
        routes.into_iter().map(|(dest, paths)| (dest.0, paths.into_iter().map(name).collect())).collect()
    }

    /// Waits until the packets that queue behind a pace have left.
    fn send_last_packets(&self) {
        wait_until(QUEUE_EMPTIES, || self.peers.iter().all(|(_, peer)| !peer.meter.backlog.is_in_use()));
        std::thread::sleep(HEAD_START);
        self.plane.await_batches();
    }

    pub(super) fn bequest(&mut self) -> Bequest {
        let Farewell { answered, left_host, detours, .. } = self.restarts.farewell.take().unwrap_or_default();
        let narrow =
            self.peers.iter().filter_map(|(_, peer)| Some((peer.name.clone(), peer.sizing.narrow()?)));
        let lossy =
            self.peers.iter().filter_map(|(link, it)| Some((it.name.clone(), self.router.loss(link)?)));
        let [packets, relayed] = self.plane.waiting.take_all().map(Bequest::encode_packets);
        Bequest {
            lossy: lossy.collect(),
            mtu_limits: self
                .peers
                .iter()
                .filter_map(|(_, it)| Some((it.name.clone(), it.mtu_limit?)))
                .collect(),
            barred: self
                .peers
                .iter()
                .map(|(_, peer)| (peer.name.clone(), peer.meter.marks.barred()))
                .collect(),
            written_us: sys::now().0,
            calls: answered.into_values().flatten().collect(),
            detours,
            narrow: narrow.collect(),
            last_resorts: std::mem::take(&mut self.restarts.last_resorts),
            restarting: self.restarts.restarting.keys().map(|node| node.0).collect(),
            packets,
            relayed,
            unread_since_us: left_host.map(|time| time.0),
            memento: self.router.memento(),
        }
    }

    pub fn take_unsent(&mut self) -> Option<Unsent> {
        self.restarts.unsent.take()
    }

    /// Call it once the peers know their interfaces.
    pub(super) fn inherit(&mut self, now: Time, bequest: &Bequest) {
        self.router.recall(&bequest.memento);
        self.restarts.last_resorts.clone_from(&bequest.last_resorts);
        self.restarts.restarting =
            bequest.restarting.iter().map(|&id| (NodeId(id), now + RESTART_WAIT)).collect();
        // The configuration may have changed, and with it the links' numbers.
        let renumber = |(name, mut path): (String, SavedPath)| {
            path.link = self.peers.iter().find(|(_, peer)| peer.name == name)?.0;
            Some(path)
        };
        for (dest, paths) in bequest.detours.clone() {
            self.restarts.detours.insert(NodeId(dest), paths.into_iter().filter_map(renumber).collect());
        }
        self.restarts.unsent = Some(bequest.unsent(now));
        for (_, peer) in self.peers.iter_mut() {
            bequest.barred.get(&peer.name).into_iter().flatten().for_each(|&tos| peer.meter.marks.bar(tos));
            if let Some(&narrow) = bequest.narrow.get(&peer.name) {
                peer.sizing = Sizing::resume(narrow);
                peer.note_hole();
            }
            peer.mtu_limit = bequest.mtu_limits.get(&peer.name).copied();
            peer.sizing.set_ceiling(peer.mtu_limit);
        }
        let meters = self.plane.meters(now, &self.peers.meters);
        for (link, peer) in self.peers.iter() {
            self.router.resume_health(link, bequest.lossy.get(&peer.name).copied(), &meters);
        }
        bequest.initiations(now).for_each(|initiation| self.handle_handshake(now, &initiation));
    }
}
