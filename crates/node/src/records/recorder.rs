//! Notes for the history what the core reports, and the steps that a look once a second shows.
//!
//! A rate limit for each [`Topic`] bounds the work, and keeps a storm from pushing out what came before it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use neap_api::control::errand::Traffic;
use neap_api::control::history::{self as entry, LEAST_LOSS, LEAST_QUEUE_MS, Topic};
use neap_api::units::{MBIT, millis};
use neap_core::{Cause, Condition, Event, LinkId, MapSnapshot, NextHopView, NodeId, Span, Time};
use neap_history::steps::{DelayLevel, Level, QueueLevel, Step, Threshold, Wait};
use neap_history::{Draft, DraftPath, Servers, Subject};
use neap_packet::{PrefixTable, RateLimit};

use super::observed::{Observed, rounded};
use super::overloads::Overloads;
use crate::peers::Peers;

const LOOK_EVERY: Span = Span::secs(1);
/// The map takes about this long to follow a change of topology.
const MAP_LAG: Span = Span::secs(2);
/// Enough for every route of a large network at once. At the lasting rate a topic's files hold over half a day.
const LIMIT: RateLimit = RateLimit::new(1000, Span::secs(5));
/// For this long after a start, every route of a large network settles several times. Few of those without traffic are
/// noted, as they would spend the topic's whole allowance, and much CPU when it is most needed. The same goes for a
/// host that runs late.
const STARTING: Span = Span::secs(30);
const WHILE_BUSY: RateLimit = RateLimit::new(50, Span::secs(1));
/// One look reads the metrics of at most so many routes without traffic. On a large network they take turns.
const IDLE_ROUTES_AT_ONCE: usize = 32;
const LEFT_OUT_EVERY: Span = Span::secs(10);
const HOST_DROPS_EVERY: Span = Span::secs(10);

const DELAY_MS: Threshold = Threshold(1.0, 0.2);
const METRIC_MS: Threshold = Threshold(2.0, 0.2);
const LOSS: Threshold = Threshold(LEAST_LOSS, 1.0);
const QUEUE_MS: Threshold = Threshold(LEAST_QUEUE_MS, 1.0);
const CAPACITY_MBIT: Threshold = Threshold(0.0, 0.2);

/// A route as it was when its metric was last steady.
struct Route {
    hop: NextHopView,
    map: Arc<MapSnapshot>,
    metric: Level,
}

struct Tunnel {
    /// Tells the peer from an earlier one on the same link.
    serial: u64,
    delay: DelayLevel,
    loss: Level,
    queue: QueueLevel,
    capacity: Level,
}

struct Allowance {
    limit: RateLimit,
    /// The times of the first and the last entry that have been left out, and how many have been.
    left_out: Option<([Timestamp; 2], u64)>,
}

fn left_out(of: Topic, ([first, last], count): ([Timestamp; 2], u64)) -> entry::Event {
    let lasted_s = Some(last.duration_since(first).as_secs_f64());
    entry::Event::LeftOut { count, of, lasted_s: lasted_s.filter(|&it| it > 2.0 * LEFT_OUT_EVERY.as_secs()) }
}

fn queue_step(Step { from, to, .. }: Step) -> entry::Event {
    entry::Event::Queue { from_ms: rounded(from), to_ms: rounded(to) }
}

pub struct Recorder {
    allowances: [Allowance; Topic::EVENTS.len()],
    started: Time,
    while_busy: RateLimit,
    /// Each with the time at which it is handed over.
    drafts: VecDeque<(Time, Draft)>,
    /// `None` for a route that is lost.
    routes: BTreeMap<NodeId, Option<Route>>,
    /// The first route without traffic that the next look is to read.
    next_idle: NodeId,
    tunnels: BTreeMap<LinkId, Tunnel>,
    /// Each peer's serial number and name at the last look.
    names: BTreeMap<LinkId, (u64, String)>,
    pub servers: Servers,
    overloads: Overloads,
    /// The host's count of drops at its last entry, when it was first seen to have grown, and when the next may be made.
    host_drops: u64,
    dropping_since: Option<Timestamp>,
    next_host_drops: Time,
    /// As of the last look.
    map: Arc<MapSnapshot>,
    /// The time of this turn's entries.
    time: Timestamp,
    next_look: Time,
    next_count: Time,
}

fn metric_ms(hop: NextHopView) -> f64 {
    millis(hop.metric).unwrap_or(f64::INFINITY)
}

impl Route {
    fn new(hop: NextHopView, map: &Arc<MapSnapshot>) -> Self {
        Self { hop, map: map.clone(), metric: Level::new(metric_ms(hop)) }
    }

    fn path(&self, peers: &Peers) -> DraftPath {
        DraftPath {
            tunnel: Some(peers.get(self.hop.link).name.clone()),
            nodes: vec![self.hop.neighbour],
            metric_ms: millis(self.hop.metric),
            became_ms: None,
            onward: Some((self.hop.announced, self.map.clone())),
        }
    }
}

impl Recorder {
    pub fn new(seen: Observed<'_>) -> Self {
        let Observed { now, router, .. } = seen;
        let mut recorder = Self {
            allowances: Topic::EVENTS.map(|_| Allowance { limit: LIMIT, left_out: None }),
            started: now,
            while_busy: WHILE_BUSY,
            drafts: VecDeque::new(),
            routes: BTreeMap::new(),
            next_idle: NodeId(0),
            tunnels: BTreeMap::new(),
            names: BTreeMap::new(),
            servers: Servers::default(),
            overloads: Overloads::default(),
            host_drops: 0,
            dropping_since: None,
            next_host_drops: now,
            map: router.map().into(),
            time: seen.time,
            next_look: now,
            next_count: now,
        };
        recorder.note_node(seen, entry::Event::Started { version: env!("CARGO_PKG_VERSION").into() });
        recorder
    }

    fn draft(&self, topic: Topic, node: Option<NodeId>, subject: Subject) -> Draft {
        Draft { time: self.time, topic, tunnel: None, node, subject, later: None }
    }

    fn leave_out(&mut self, topic: Topic, time: Timestamp, count: u64) {
        let ([first, last], sum) = self.allowances[topic as usize].left_out.get_or_insert(([time; 2], 0));
        (*first, *last, *sum) = (time.min(*first), time.max(*last), *sum + count);
    }

    fn allow(&mut self, Observed { now, router, .. }: Observed<'_>, topic: Topic) -> bool {
        let is_busy = now - self.started < STARTING || router.lateness(now) > Span::ZERO;
        let allowed = (topic != Topic::IdleRoutes || !is_busy || self.while_busy.allow(now))
            && self.allowances[topic as usize].limit.allow(now);
        if !allowed {
            self.leave_out(topic, self.time, 1);
        }
        allowed
    }

    pub fn note_node(&mut self, seen: Observed<'_>, event: entry::Event) {
        self.time = seen.time;
        if self.allow(seen, Topic::Tunnels) {
            self.drafts.push_back((seen.now, self.draft(Topic::Tunnels, None, Subject::Complete(event))));
        }
    }

    pub fn note_tunnel(&mut self, seen: Observed<'_>, link: LinkId, event: entry::Event) {
        let neighbour = seen.router.table().port(link).map(|port| port.neighbour);
        self.note_tunnel_at(seen.time, seen, (link, neighbour), event);
    }

    fn note_tunnel_at(
        &mut self,
        time: Timestamp,
        seen: Observed<'_>,
        (link, neighbour): (LinkId, Option<NodeId>),
        event: entry::Event,
    ) {
        let topic = match event {
            entry::Event::Overload { .. }
            | entry::Event::OverloadOver { .. }
            | entry::Event::Queue { .. } => Topic::Overloads,
            _ => Topic::Tunnels,
        };
        if self.allow(seen, topic) {
            let draft = self.draft(topic, neighbour, Subject::Complete(event));
            let tunnel = Some(seen.peers.get(link).name.clone());
            // The neighbour's name may still be on its way.
            self.drafts.push_back((seen.now + MAP_LAG, Draft { time, tunnel, ..draft }));
        }
    }

    /// Notes which of these prefixes another node now serves. One that is new, and that a single node announces,
    /// counts only if it takes traffic away.
    pub fn note_servers(
        &mut self,
        seen: Observed<'_>,
        prefixes: &[(IpNet, bool)],
        [old, new]: [&PrefixTable; 2],
    ) {
        self.time = seen.time;
        for &(prefix, is_shared) in prefixes {
            // A longer prefix may hide one end.
            let ends = [prefix.network(), prefix.broadcast()].map(|it| [old.lookup(it), new.lookup(it)]);
            let [from, to] = ends.into_iter().find(|[from, to]| from != to).unwrap_or(ends[0]);
            let last = self.servers.note(self.time, prefix, to);
            let taker =
                to.filter(|&to| last.is_some_and(|last| last != to)).and_then(|to| seen.router.record(to));
            let is_gone = taker.is_some_and(|it| !it.prefixes.contains(&prefix));
            let Some((from, to)) = from.or(last).zip(to).filter(|(from, to)| from != to) else { continue };
            let topic = seen.topic_of_route(from);
            // An entry for its going, without one for its coming, would credit all earlier times to its node.
            let is_noted = is_shared || topic == Topic::BusyRoutes || last.is_some() && !is_gone;
            if is_gone {
                self.servers.retire(self.time, prefix, is_noted);
            }
            if is_noted && self.allow(seen, topic) {
                let event = entry::Event::Anycast { prefix, from: seen.named(from) };
                self.drafts.push_back((seen.now, self.draft(topic, Some(to), Subject::Complete(event))));
            }
        }
    }

    /// The event as people should read it. To the core, leaving a path that has fallen silent is an ordinary change for
    /// the better.
    pub fn as_told(&self, seen: Observed<'_>, event: &Event) -> Option<Event> {
        let &Event::Route { dest, cause: Cause::Better | Cause::Settle } = event else { return None };
        let (old, view) = (self.routes.get(&dest)?.as_ref()?, seen.router.route_view(seen.now, dest)?);
        let is_gone = view.candidates.iter().all(|it| it.link != old.hop.link);
        let evaded = is_gone || seen.router.distrusts(dest, old.hop.link);
        evaded.then_some(Event::Route { dest, cause: Cause::Repair })
    }

    pub fn event(&mut self, seen: Observed<'_>, event: &Event) {
        self.time = seen.time;
        match *event {
            Event::LinkUp { link, neighbour } => {
                self.note_tunnel_at(self.time, seen, (link, Some(neighbour)), entry::Event::Up);
            }
            Event::LinkDown { link, neighbour, reason } => {
                self.note_tunnel_at(self.time, seen, (link, Some(neighbour)), entry::Event::Down { reason });
            }
            Event::Link { link, condition } if seen.router.table().port(link).is_some() => {
                if condition == Condition::Suspended {
                    self.blame_silence(&seen.peers.get(link).name);
                }
                let loss = rounded(seen.router.link_view(seen.now, link).loss);
                self.note_tunnel(seen, link, entry::Event::Condition { condition, loss });
            }
            Event::HostDelay(delay) => {
                self.note_node(seen, entry::Event::HostDelay { ms: rounded(delay.as_secs() * 1e3) });
            }
            Event::Route { dest, cause } => self.route(seen, dest, cause),
            Event::Detour { dest, cause, ref left, ref joined } if self.allow(seen, Topic::BusyRoutes) => {
                let [left, joined] = [left, joined].map(|paths| {
                    paths.iter().filter_map(|nodes| self.detour_path(seen, dest, nodes)).collect()
                });
                let draft =
                    self.draft(Topic::BusyRoutes, Some(dest), Subject::Detour { cause, left, joined });
                self.drafts.push_back((seen.now + MAP_LAG, draft));
            }
            _ => {}
        }
    }

    /// A tunnel that is allowed a long silence, as just after a start, keeps its last metric meanwhile. Routes that have
    /// just left it for a faster path were leaving a dead one.
    fn blame_silence(&mut self, tunnel: &str) {
        for (_, draft) in &mut self.drafts {
            if let Subject::Route {
                cause: Some(cause @ (Cause::Better | Cause::Settle)),
                from: Some(from),
                ..
            } = &mut draft.subject
                && from.tunnel.as_deref() == Some(tunnel)
            {
                *cause = Cause::Repair;
            }
        }
    }

    pub fn forget(&mut self, dest: NodeId) {
        self.routes.remove(&dest);
    }

    fn route(&mut self, seen: Observed<'_>, dest: NodeId, cause: Cause) {
        let hop = seen.router.next_hop_view(dest).filter(|_| cause != Cause::Lost);
        let new = hop.map(|hop| Route::new(hop, &self.map));
        let topic = seen.topic_of_route(dest);
        // Each start finds every route, which says nothing.
        let Some(old) = self.routes.insert(dest, new) else { return };
        if !self.allow(seen, topic) {
            return;
        }
        let from = old.map(|old| {
            let candidates = seen.router.route_view(seen.now, dest).into_iter().flat_map(|it| it.candidates);
            let became = candidates.filter(|it| it.link == old.hop.link).find_map(|it| millis(it.metric));
            let became_ms = became.filter(|&ms| METRIC_MS.parts(metric_ms(old.hop), ms));
            DraftPath { became_ms, ..old.path(seen.peers) }
        });
        let to = self.routes[&dest].as_ref().map(|new| new.path(seen.peers));
        let draft = self.draft(topic, Some(dest), Subject::Route { cause: Some(cause), from, to });
        self.drafts.push_back((seen.now + MAP_LAG, draft));
    }

    fn detour_path(&self, seen: Observed<'_>, dest: NodeId, nodes: &[NodeId]) -> Option<DraftPath> {
        let Some(&first) = nodes.first() else {
            return Some(self.routes.get(&dest)?.as_ref()?.path(seen.peers));
        };
        let detours = seen.router.route_view(seen.now, dest).map(|it| it.detours).unwrap_or_default();
        let detour = detours.iter().find(|it| it.nodes == nodes);
        let leads_there = |link| seen.router.table().port(link).is_some_and(|port| port.neighbour == first);
        let links: Vec<_> = seen.peers.iter().map(|it| it.0).filter(|&link| leads_there(link)).collect();
        let link = detour.map(|it| it.link).or(links.first().copied().filter(|_| links.len() == 1));
        Some(DraftPath {
            tunnel: link.map(|link| seen.peers.get(link).name.clone()),
            nodes: nodes.to_vec(),
            metric_ms: detour.and_then(|it| millis(it.metric)),
            became_ms: None,
            onward: None,
        })
    }

    /// Ends a turn. Gives the entries that are due.
    pub fn tend(&mut self, seen: Observed<'_>) -> Vec<Draft> {
        for (link, time, event) in self.overloads.look(seen) {
            let neighbour = seen.router.table().port(link).map(|port| port.neighbour);
            self.note_tunnel_at(time, seen, (link, neighbour), event);
        }
        if seen.now < self.next_look {
            return Vec::new();
        }
        (self.next_look, self.time) = (seen.now + LOOK_EVERY, seen.time);
        self.look_at_names(seen);
        self.look_at_tunnels(seen);
        self.look_at_routes(seen);
        self.look_at_host(seen);
        self.servers.note_keepers(self.time, seen.plane.snapshot.load().prefixes.anycast_keepers(seen.now));
        self.map = seen.router.map().into();
        self.take_due(seen.now)
    }

    /// Whether a change in the way that some traffic goes has yet to be handed to the history.
    pub fn holds_change_for(&self, traffic: &Traffic) -> bool {
        self.drafts.iter().any(|(_, draft)| match (&draft.subject, traffic) {
            (
                Subject::Route { .. } | Subject::Detour { .. },
                Traffic::Entering(dest) | Traffic::Passing(dest),
            ) => draft.node == Some(NodeId(*dest)),
            (Subject::Complete(entry::Event::Anycast { prefix, .. }), Traffic::ToPrefix(address)) => {
                prefix.contains(&address.addr())
            }
            _ => false,
        })
    }

    /// The counts of entries that were left out, as far as they have yet to be handed to the history.
    pub fn left_out(&self) -> Vec<entry::Entry> {
        let count = |of: Topic| {
            let it = self.allowances[of as usize].left_out?;
            Some(entry::Entry { time: it.0[0], tunnel: None, node: None, event: left_out(of, it) })
        };
        Topic::EVENTS.into_iter().filter_map(count).collect()
    }

    /// Gives all the entries that are left.
    pub fn stop(&mut self, seen: Observed<'_>) -> Vec<Draft> {
        let now = seen.now;
        for (link, _) in seen.peers.iter() {
            self.release_queue(seen, link);
        }
        let draft = self.draft(Topic::Tunnels, None, Subject::Complete(entry::Event::Stopped));
        self.drafts.push_back((now, Draft { time: seen.time, ..draft }));
        self.next_count = now;
        self.take_due(now + MAP_LAG)
    }

    /// A new name is never left out, since the entries before it could not be matched with their tunnel.
    fn look_at_names(&mut self, seen: Observed<'_>) {
        for (link, peer) in seen.peers.iter() {
            if self
                .names
                .get(&link)
                .is_some_and(|(serial, name)| *serial == peer.serial && *name == peer.name)
            {
                continue;
            }
            let old = self.names.insert(link, (peer.serial, peer.name.clone()));
            if let Some((_, from)) = old.filter(|(serial, _)| *serial == peer.serial) {
                let neighbour = seen.router.table().port(link).map(|port| port.neighbour);
                let draft =
                    self.draft(Topic::Tunnels, neighbour, Subject::Complete(entry::Event::Renamed { from }));
                self.drafts.push_front((seen.now, Draft { tunnel: Some(peer.name.clone()), ..draft }));
            }
        }
    }

    /// Notes a rise that can no longer be watched as the queue that it seemed to be.
    fn release_queue(&mut self, seen: Observed<'_>, link: LinkId) {
        let serial = seen.peers.get(link).serial;
        let tunnel = self.tunnels.get_mut(&link).filter(|it| it.serial == serial);
        if let Some(step) = tunnel.and_then(|it| it.queue.release()) {
            self.note_tunnel_at(step.began, seen, (link, seen.router.last_neighbour(link)), queue_step(step));
        }
    }

    fn look_at_tunnels(&mut self, seen: Observed<'_>) {
        for (link, peer) in seen.peers.iter() {
            let view = seen.router.link_view(seen.now, link);
            let Some(distance) = millis(view.distance) else {
                self.release_queue(seen, link);
                continue;
            };
            let ways = view.directions.and_then(|it| Some([millis(it.out)?, millis(it.back)?]));
            let new = || Tunnel {
                serial: peer.serial,
                delay: DelayLevel::new(distance),
                loss: Level::new(0.0),
                queue: QueueLevel::new(distance),
                capacity: Level::new(f64::INFINITY),
            };
            let tunnel = self.tunnels.entry(link).or_insert_with(new);
            if tunnel.serial != peer.serial {
                *tunnel = new();
            }
            let mut steps = Vec::new();
            let delay = |direction, Step { from, to, .. }| entry::Event::Delay {
                direction,
                from_ms: rounded(from),
                to_ms: rounded(to),
            };
            for wait in tunnel.queue.read(self.time, view.queue.as_secs() * 1e3, distance, QUEUE_MS) {
                match wait {
                    Wait::Queue(step) => steps.push((step.began, queue_step(step))),
                    // The watch on the distance tells of it.
                    Wait::LongerPath(step) if DELAY_MS.parts(step.from, step.to) => {}
                    // It makes no step in the delay, but was enough to count as a queue.
                    Wait::LongerPath(step) => steps.push((step.began, delay(None, step))),
                }
            }
            for (direction, step) in tunnel.delay.read(self.time, distance, ways, DELAY_MS) {
                let began = tunnel.queue.lengthened_since().filter(|_| step.to > step.from);
                steps.push((began.unwrap_or(step.began), delay(direction, step)));
            }
            if let Some(Step { began, from, to }) = tunnel.loss.read(self.time, view.loss, LOSS) {
                steps.push((began, entry::Event::Loss { from: rounded(from), to: rounded(to) }));
            }
            let capacity = view.capacity.map_or(f64::INFINITY, |rate| rate / MBIT);
            if let Some(Step { began, from, to }) = tunnel.capacity.read(self.time, capacity, CAPACITY_MBIT) {
                let [from_mbit, to_mbit] = [from, to].map(|mbit| mbit.is_finite().then_some(rounded(mbit)));
                steps.push((began, entry::Event::Capacity { from_mbit, to_mbit }));
            }
            for (began, event) in steps {
                self.note_tunnel_at(began, seen, (link, view.neighbour), event);
            }
        }
    }

    fn look_at_host(&mut self, seen: Observed<'_>) {
        let drops = seen.plane.totals.overload_drops.load(Relaxed) + seen.plane.socket_drops();
        // The count falls when a socket is closed.
        self.host_drops = self.host_drops.min(drops);
        self.dropping_since = self.dropping_since.or((drops > self.host_drops).then_some(self.time));
        if let Some(time) = self.dropping_since.take_if(|_| seen.now >= self.next_host_drops) {
            self.next_host_drops = seen.now + HOST_DROPS_EVERY;
            let event =
                entry::Event::HostDrops { packets: drops - std::mem::replace(&mut self.host_drops, drops) };
            if self.allow(seen, Topic::Overloads) {
                let draft = self.draft(Topic::Overloads, None, Subject::Complete(event));
                self.drafts.push_back((seen.now, Draft { time, ..draft }));
            }
        }
    }

    /// Finds the routes that have changed behind their next hop, of which the core raises no event.
    fn look_at_routes(&mut self, seen: Observed<'_>) {
        let mut changes = Vec::new();
        let (first_idle, mut idle) = (std::mem::replace(&mut self.next_idle, NodeId(0)), 0);
        for (&dest, route) in &mut self.routes {
            if seen.topic_of_route(dest) == Topic::IdleRoutes {
                idle += usize::from(dest >= first_idle);
                if idle == IDLE_ROUTES_AT_ONCE + 1 {
                    self.next_idle = dest;
                }
                if !(1..=IDLE_ROUTES_AT_ONCE).contains(&idle) {
                    continue;
                }
            }
            let Some((route, hop)) = route.as_mut().zip(seen.router.next_hop_view(dest)) else { continue };
            if let Some(step) = route.metric.read(self.time, metric_ms(hop), METRIC_MS) {
                let old = std::mem::replace(route, Route::new(hop, &self.map));
                let from = DraftPath { metric_ms: Some(step.from), ..old.path(seen.peers) };
                changes.push((dest, step.began, from, route.path(seen.peers)));
            } else if route.metric.is_steady() {
                (route.hop, route.map) = (hop, self.map.clone());
            }
        }
        for (dest, time, from, to) in changes {
            let topic = seen.topic_of_route(dest);
            if self.allow(seen, topic) {
                let subject = Subject::Route { cause: None, from: Some(from), to: Some(to) };
                self.drafts.push_back((seen.now, Draft { time, ..self.draft(topic, Some(dest), subject) }));
            }
        }
    }

    fn take_due(&mut self, now: Time) -> Vec<Draft> {
        let due = self.drafts.iter().take_while(|(due, _)| *due <= now).count();
        let later = |(_, draft)| Draft { later: Some(self.map.clone()), ..draft };
        let mut batch: Vec<_> = self.drafts.drain(..due).map(later).collect();
        let counted = Topic::EVENTS.into_iter().filter(|_| now >= self.next_count);
        let counts: Vec<_> =
            counted.filter_map(|of| Some((of, self.allowances[of as usize].left_out.take()?))).collect();
        for (of, count) in counts {
            batch.push(Draft {
                time: count.0[0],
                ..self.draft(of, None, Subject::Complete(left_out(of, count)))
            });
        }
        if now >= self.next_count {
            self.next_count = now + LEFT_OUT_EVERY;
        }
        batch
    }

    /// Counts as left out the entries that the history had no room for.
    pub fn take_back(&mut self, batch: Vec<Draft>) {
        for Draft { topic, time, subject, .. } in batch {
            if let Subject::Complete(entry::Event::LeftOut { count, lasted_s, .. }) = subject {
                let lasted = SignedDuration::from_secs_f64(lasted_s.unwrap_or(0.0));
                self.leave_out(topic, time, count);
                self.leave_out(topic, time.checked_add(lasted).unwrap_or(time), 0);
            } else {
                self.leave_out(topic, time, 1);
            }
        }
    }
}
