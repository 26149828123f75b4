//! Other nodes' restarts: which of them packets wait for, and for how long.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use neap_core::{Cause, DownReason, LinkId, Metric, NodeId, Port, Span, Table, Time};
use neap_packet::STALE_AFTER;
use neap_plane::{Awaited, RESTART_WAIT};

use super::pauses::{LOOK_EVERY, Pauses};
use super::returns::Returns;
use super::route::{Route, is_stopping, route};
use super::shutdown::STOP_WITHIN;
use super::startup::LEARNING;
use crate::context::Context;

/// By then the nodes nearby have heard a goodbye too, and have retracted their routes.
const NEWS_SPREADS: Span = Span::millis(100);
/// How often the sessions of protected flows are checked for an egress that has restarted unannounced, and the routes
/// for a relay that may stop.
const CHECK_EVERY: Span = Span::millis(150);

/// Whether the packets for a node wait when it has no route.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// They do not. It has had no route since it said that it may stop, or it has been given up.
    #[default]
    NotAwaited,
    /// It has a route, and its record or a request for a pause says that it may stop.
    MayStop,
    /// It has lost its route since.
    Away { until: Time },
    /// It has a route, and no longer says that it may stop. That route may be by a neighbour that is about to stop, and be
    /// lost before another has come.
    Back { until: Time },
}

impl Stage {
    /// When the node is given up, if it is awaited.
    fn end(self) -> Option<Time> {
        match self {
            Self::NotAwaited => None,
            Self::MayStop => Some(Time::NEVER),
            Self::Away { until } | Self::Back { until } => Some(until),
        }
    }
}

#[derive(Default, PartialEq)]
struct Remote {
    stage: Stage,
    /// Until when its word that it may stop is fresh enough to mean a restart, and not a lasting drain.
    restarting_until: Option<Time>,
    /// It has just said goodbye on a link. Until then any route to it by another neighbour is about to be lost.
    just_left_until: Option<Time>,
    /// Its route has just been repaired, and is not trusted until then.
    rerouted_until: Option<Time>,
}

#[derive(Default)]
pub struct Restarts {
    nodes: BTreeMap<NodeId, Remote>,
    /// The nodes that have only a last resort for a route, while some node may stop. That may be their sole relay, so they
    /// are awaited with it.
    beyond: BTreeSet<NodeId>,
    pub pauses: Pauses,
    returns: Returns,
    /// As [`Awaited::ended`]. Each is kept until all its data would be dropped for its age.
    ended: BTreeMap<LinkId, (Port, Time)>,
    /// As [`Awaited::earlier`], each with the time at which it was last seen in use.
    tables: VecDeque<(Time, Arc<Table>)>,
    next_check: Time,
    /// As [`Awaited::paths`].
    paths_awaited_until: Time,
}

impl Restarts {
    /// Goes on waiting for the nodes of these ids, which were [restarting](Self::restarting) when the last run stopped.
    pub fn resume(&mut self, now: Time, restarting: &BTreeSet<u16>) {
        for &id in restarting {
            self.nodes.entry(NodeId(id)).or_default().restarting_until = Some(now + RESTART_WAIT);
        }
    }

    pub fn restarting(&self) -> BTreeSet<u16> {
        let restarting = self.nodes.iter().filter(|(_, remote)| remote.restarting_until.is_some());
        restarting.map(|(node, _)| node.0).collect()
    }

    /// Whether the node's word that it may stop is fresh.
    pub fn is_restarting(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|remote| remote.restarting_until.is_some())
    }

    /// Whether the node has said that it may stop, and has not been given up since.
    pub fn awaits(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|remote| remote.stage != Stage::NotAwaited)
    }

    /// An awaited node keeps the prefixes that no other serves, so that their packets are known to be its own.
    pub fn nearness(&self, node: NodeId, metric: Metric) -> Metric {
        if !metric.is_finite() && self.awaits(node) { neap_packet::RESTARTING } else { metric }
    }

    /// When packets that wait for a better route must next be let go, or an answer may be due.
    pub fn deadline(&self, last_turn: Time) -> Time {
        let answer = self.pauses.owes_answers().then_some(last_turn + LOOK_EVERY);
        let rerouted = self.nodes.values().filter_map(|remote| remote.rerouted_until);
        rerouted
            .filter(|&until| until > last_turn)
            .chain(answer)
            .fold(self.returns.deadline(last_turn), Time::min)
    }

    pub fn link_down(
        &mut self,
        cx: &Context,
        now: Time,
        link: LinkId,
        neighbour: NodeId,
        reason: DownReason,
    ) {
        if reason == DownReason::Ended && self.awaits(neighbour) {
            self.nodes.entry(neighbour).or_default().just_left_until = Some(now + NEWS_SPREADS);
            self.returns.left(now, neighbour);
            // The core has forgotten the epoch, but the table that was last published still has it.
            if let Some(port) = cx.plane.snapshot.load().table.port(link) {
                self.ended.insert(link, (port, now));
            }
        }
        self.pauses.link_down(now, link, neighbour);
    }

    /// If the node is stopping, a way that takes over from a lost one is about to be lost too. Packets that took it would wait
    /// at another relay than those before them, and overtake them.
    pub fn route_changed(&mut self, now: Time, node: NodeId, cause: Cause) {
        if cause == Cause::Repair && self.beyond.contains(&node) {
            self.returns.left(now, node);
        }
        let Some(remote) = self.nodes.get_mut(&node) else { return };
        let is_doomed = cause == Cause::Repair && remote.restarting_until.is_some();
        remote.rerouted_until = is_doomed.then_some(now + NEWS_SPREADS);
        if is_doomed {
            self.returns.left(now, node);
        }
    }

    pub fn record_changed(&mut self, cx: &Context, now: Time, node: NodeId) {
        if cx.is_known_drained(node) {
            self.nodes.entry(node).or_default().restarting_until = Some(now + STOP_WITHIN + RESTART_WAIT);
        }
        self.review(cx, now, node);
    }

    /// Moves the node to the stage that fits its record, and whether it has a route.
    pub fn review(&mut self, cx: &Context, now: Time, node: NodeId) {
        match (route(&cx.router, node), cx.is_known_drained(node)) {
            (Some(route), true) => {
                self.nodes.entry(node).or_default().stage = Stage::MayStop;
                self.returns.may_stop(node, route);
            }
            (Some(_), false) => {
                self.returns.stays(node);
                let Some(remote) = self.nodes.get_mut(&node) else { return };
                remote.restarting_until = None;
                if let Some(end) = remote.stage.end() {
                    remote.stage = Stage::Back { until: end.min(now + STALE_AFTER) };
                }
            }
            (None, _) => {
                self.returns.left(now, node);
                if self.beyond.contains(&node) {
                    self.nodes.entry(node).or_default().stage = Stage::MayStop;
                }
                let Some(remote) = self.nodes.get_mut(&node) else { return };
                // A node that was drained long ago has the same record when it stops, so only its loss shows that.
                let may_restart = remote.stage == Stage::MayStop || remote.restarting_until.is_some();
                let wait = if may_restart { RESTART_WAIT } else { STALE_AFTER };
                if let Some(end) = remote.stage.end() {
                    remote.stage = Stage::Away { until: end.min(now + wait) };
                }
            }
        }
    }

    /// The link's neighbour asks for a pause. `call_ahead` makes the initiation of a handshake with its next daemon.
    pub fn pause(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: LinkId,
        call_ahead: impl FnOnce() -> Option<Vec<u8>>,
    ) {
        let Some(node) = cx.router.table().port(link).map(|port| port.neighbour) else { return };
        if self.pauses.repeat(now, link) {
            return;
        }
        let (view, used) = (cx.router.link_view(now, link), route(&cx.router, node));
        let direct =
            Route { link, metric: view.distance + view.price, is_direct: true, is_of_last_run: false };
        let is_good = used.is_none_or(|used| !direct.is_clearly_worse_than(used));
        self.pauses.begin(now, link, node, is_good, call_ahead().unwrap_or_default());
        let remote = self.nodes.entry(node).or_default();
        remote.stage = Stage::MayStop;
        remote.restarting_until = Some(now + STALE_AFTER + RESTART_WAIT);
        if let Some(used) = used {
            self.returns.stops(node, used);
        }
        cx.router.expect_restart(link, now + LEARNING);
    }

    /// Ends all that has lasted long enough. Gives the nodes that are no longer awaited.
    pub fn expire(&mut self, cx: &Context, now: Time) -> Vec<NodeId> {
        let is_neighbour = |node| cx.plane.snapshot.load().tunnels.link_to(cx.router.table(), node).is_some();
        let mut given_up = Vec::new();
        self.nodes.retain(|&node, remote| {
            if remote.stage.end().is_some_and(|end| now >= end) {
                remote.stage = Stage::NotAwaited;
                remote.restarting_until = None;
                given_up.push(node);
            }
            remote.restarting_until.take_if(|until| now >= *until);
            remote.just_left_until.take_if(|until| now >= *until || is_neighbour(node));
            remote.rerouted_until.take_if(|until| now >= *until);
            *remote != Remote::default()
        });
        self.pauses.expire(now);
        if now >= self.next_check {
            self.next_check = now + CHECK_EVERY;
            cx.plane.traffic.sessions.follow_editions(|node| cx.router.edition(node));
            self.find_those_beyond(cx);
            self.note_table(now, cx.router.table());
        }
        self.ended.retain(|_, (_, end)| now - *end <= STALE_AFTER);
        given_up
    }

    fn note_table(&mut self, now: Time, table: &Table) {
        let same = self.tables.pop_front_if(|(_, last)| **last == *table);
        self.tables.retain(|(seen, _)| now - *seen < STALE_AFTER);
        self.tables.push_front((now, same.map_or_else(|| table.clone().into(), |it| it.1)));
    }

    fn find_those_beyond(&mut self, cx: &Context) {
        let mut relays =
            self.nodes.iter().filter(|&(&node, _)| self.awaits(node) && cx.is_known_drained(node));
        let is_beyond =
            |&node: &NodeId| route(&cx.router, node).is_some_and(|it| !it.is_direct && it.is_last_resort());
        let away = self.beyond.iter().copied().filter(|node| !cx.routed.contains(node) && self.awaits(*node));
        let beyond = match relays.clone().next() {
            Some(_) => cx.routed.iter().copied().filter(is_beyond).chain(away).collect(),
            None => away.collect::<BTreeSet<_>>(),
        };
        // Behind a lasting drain a worse route is most likely a repair, which must not wait.
        let is_restart = relays.any(|(_, relay)| relay.restarting_until.is_some());
        for &node in self.beyond.union(&beyond).filter(|&&node| !cx.is_known_drained(node)) {
            match route(&cx.router, node).filter(|_| is_restart && beyond.contains(&node)) {
                Some(route) => self.returns.may_stop(node, route),
                None => self.returns.stays(node),
            }
        }
        self.beyond = beyond;
    }

    /// Adds what packets wait for on account of other nodes' restarts.
    pub fn extend_awaited(&mut self, cx: &Context, now: Time, awaited: &mut Awaited) {
        for (&node, remote) in &self.nodes {
            let end = remote.stage.end();
            if end.is_some() {
                awaited.nodes.insert(node);
            }
            if let Some(until) = end.or(remote.restarting_until) {
                awaited.restarting.insert(node, until);
            }
            if remote.just_left_until.is_some() || remote.rerouted_until.is_some() {
                awaited.held.insert(node);
            }
        }
        let (back, led): (BTreeSet<_>, BTreeSet<_>) = self.pauses.back().unzip();
        // A route that is still a last resort while its sole relay says that it stops is from that relay's last run.
        let is_relay_stopping =
            self.nodes.keys().any(|&node| self.is_restarting(node) && is_stopping(&cx.router, node));
        let is_cut_off = |node| is_relay_stopping && self.beyond.contains(&node);
        let present = |node| {
            let mut route = route(&cx.router, node).filter(|_| !led.contains(&node))?;
            // The relay itself asks for a pause before it stops.
            let is_by_relay = is_stopping(&cx.router, cx.router.table().port(route.link)?.neighbour);
            route.is_of_last_run |= is_cut_off(node) && route.is_last_resort() && !is_by_relay;
            Some(route)
        };
        let is_away =
            |node| is_cut_off(node) || self.nodes.get(&node).is_some_and(|it| it.restarting_until.is_some());
        for node in self.returns.review(now, present, is_away) {
            awaited.held.insert(node);
            awaited.restarting.extend(is_cut_off(node).then_some((node, Time::NEVER)));
        }
        awaited.held.extend(self.pauses.held());
        // Waypoints would lead to the relay as soon as its link is back, which is before it may relay.
        awaited.held.extend(self.beyond.difference(&cx.routed).filter(|&&node| self.returns.expects(node)));
        let paused = BTreeSet::from_iter(self.pauses.paused());
        if !paused.is_empty() {
            let is_paused =
                |node: &&NodeId| cx.router.table().next_hop(**node).is_some_and(|it| paused.contains(&it));
            for &node in cx.routed.iter().filter(is_paused) {
                awaited.held.insert(node);
                awaited.restarting.insert(node, Time::NEVER);
                if self.beyond.contains(&node) {
                    self.returns.left(now, node);
                }
            }
        }
        awaited.nodes.extend(&awaited.held);
        if !awaited.held.is_empty() || self.nodes.values().any(|it| it.restarting_until.is_some()) {
            self.paths_awaited_until = now + RESTART_WAIT;
        }
        awaited.paths = now < self.paths_awaited_until;
        awaited.paused = paused;
        awaited.back = back;
        awaited.earlier = self.tables.iter().map(|it| it.1.clone()).collect();
        awaited.ended = self.ended.clone();
    }
}
