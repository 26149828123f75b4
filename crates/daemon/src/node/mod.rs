//! The control thread: the host's side of the contract in [`Router`].

mod answers;
mod anycast;
mod bequest;
mod catching_up;
mod census;
mod change_log;
mod drain;
mod endpoints;
mod errands;
mod event_log;
mod flows;
mod gauges;
mod handshakes;
mod heirs;
mod links;
mod measuring;
mod memory;
mod overloads;
mod paths;
mod peers;
mod prefixes;
mod recent;
mod recorder;
mod restarts;
mod returns;
mod sources;
mod why;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_api::control::PeerState;
use neap_api::units::MBIT;
use neap_config::Config;
use neap_core::{Cause, Event, Metric, NodeId, Router, Span, Time};
use neap_packet::{Directory, Filter};
use neap_plane::{Plane, Snapshot};
use neap_sys as sys;
use neap_tunnel::HandshakeGuard;

use self::bequest::Bequest;
use self::census::CensusClients;
pub use self::change_log::ChangeLog;
use self::drain::Tickets;
use self::errands::Errands;
use self::event_log::EventLog;
use self::handshakes::Spare;
use self::peers::Peers;
use self::prefixes::Conflicts;
use self::recent::Recent;
use self::recorder::{Context, Recorder};
use self::restarts::Restarts;
use self::why::PendingWhy;
use crate::inbox::{Command, Inbox, Inputs};
use crate::keeper::{Inheritance, Notes};
use crate::kernel::{Host, Kernel};
use neap_history::Archive;

/// Forwarding may be this far behind without holding the core up: little beside the 200 ms that mean death.
const TOLERATED_LAG: Span = Span::millis(10);
/// Between looks at whether forwarding has caught up. The pause grows, since each look takes time from a host that lacks it.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);
/// Publishing the prefixes copies them all, so a stream of changes is gathered for this long.
const PREFIXES_EVERY: Span = Span::millis(20);
/// News that repairs nothing waits longer by this much for each node, or learning a network would take quadratic time.
const PREFIXES_PER_NODE: Span = Span(25);
/// How often the nearest of a prefix's announcers is looked for.
const NEAREST_EVERY: Span = Span::secs(1);
const SAVE_EVERY: Span = Span::secs(60);

pub struct Node {
    config: Arc<Config>,
    router: Router,
    peers: Peers,
    /// There is one if there is a private key.
    handshake_guard: Option<HandshakeGuard>,
    spare: Option<Spare>,
    directory: Directory,
    filter: Filter,
    conflicts: Conflicts,
    /// Unreachable nodes whose records an operator has set aside.
    forgotten: BTreeSet<NodeId>,
    recalled: memory::Recalled,
    endpoints: endpoints::Endpoints,
    catching_up: catching_up::CatchingUp,
    /// The nodes that have a route.
    routed: BTreeSet<NodeId>,
    pub plane: Arc<Plane>,
    inbox: Arc<Inbox>,
    kernel: Arc<Kernel>,
    log: EventLog,
    recent: Recent,
    recorder: Recorder,
    pub history: Arc<Archive>,
    /// Each `neap why` that waits for its traces.
    pending_whys: Vec<PendingWhy>,
    census_clients: CensusClients,
    errands: Errands,
    restarts: Restarts,
    notes: Arc<Notes>,
    /// By `neap drain`.
    drained: bool,
    drain_tickets: Tickets,
    published_version: u64,
    started: Time,
    leaving: bool,
    prefixes_published: Time,
    /// A node with prefixes was lost or found since then.
    prefixes_urgent: bool,
    /// A record has brought a prefix that the state file does not have.
    has_new_prefixes: bool,
    /// The minute in which the state was last told which nodes are reachable, unless that may have changed since.
    reach_remembered: Option<u64>,
    prefix_save: memory::PrefixSave,
    next_nearest: Time,
    next_source_line: Time,
    next_save: Time,
    next_tend: Time,
    datagram: Vec<u8>,
}

impl Node {
    pub fn new(
        config: Arc<Config>,
        io: Arc<dyn neap_plane::Control>,
        inbox: Arc<Inbox>,
        kernel: Arc<Kernel>,
        change_log: Option<ChangeLog>,
        (inheritance, notes): (Option<Inheritance>, Arc<Notes>),
    ) -> anyhow::Result<Self> {
        let now = sys::now();
        // The configuration may list networks that the host has lost, which must not seem to be withdrawn only now.
        let host = kernel.take_host();
        let record = host.as_ref().map_or_else(|| config.record(), |host| host.record.clone());
        let mut router = Router::new(config.id, record.clone(), getrandom::u64()?, now);
        if !config.transit {
            router.refuse_transit();
        }
        let mut directory = Directory::new(config.id);
        directory.set_record(config.id, Some(&record), |_| true);
        directory.set_filter(&config.filter);
        directory.set_own_addresses(&config.addresses);
        let snapshot = Snapshot {
            table: router.table().clone(),
            prefixes: Arc::default(),
            tunnels: Arc::default(),
            addresses: config.addresses.iter().map(|address| address.addr()).collect(),
            tcp_mtu: config.tcp_mtu,
            awaited: Arc::default(),
        };
        let history_dir = config.state_dir.as_ref().map(|dir| dir.join(neap_config::history_dir(config.id)));
        let history = Arc::new(Archive::new(history_dir.as_deref()));
        let names = kernel.clone();
        let writer = history.clone().writer(move |node| names.store.with(|state| state.name(node)))?;
        let mut node = Self {
            plane: Arc::new(Plane::new(snapshot, io, inbox.clone())),
            inbox,
            filter: config.filter.clone(),
            conflicts: Conflicts::default(),
            forgotten: BTreeSet::new(),
            recalled: Default::default(),
            endpoints: Default::default(),
            catching_up: Default::default(),
            routed: BTreeSet::new(),
            log: EventLog::new(change_log),
            recent: Recent::default(),
            recorder: Recorder::new(now, &router, writer),
            errands: Errands::new(history.clone())?,
            history,
            restarts: Restarts::default(),
            notes,
            pending_whys: Vec::new(),
            census_clients: CensusClients::default(),
            drained: false,
            drain_tickets: Tickets::new(),
            published_version: router.table_version(),
            started: now,
            leaving: false,
            prefixes_published: Time(0),
            prefixes_urgent: false,
            has_new_prefixes: false,
            reach_remembered: None,
            prefix_save: Default::default(),
            next_nearest: now,
            next_source_line: now,
            next_save: sys::first_time(now, SAVE_EVERY)?,
            datagram: Vec::new(),
            config,
            router,
            peers: Peers::default(),
            handshake_guard: None,
            spare: None,
            next_tend: now,
            directory,
            kernel,
        };
        node.plane.listen(&node.config)?;
        node.follow_peers();
        node.set_peers(now);
        node.label_census();
        node.resume_drains(now);
        node.resume_prefixes(now);
        node.resume_anycast(now, inheritance.as_ref().map(|it| &it.connections[..]));
        node.resume_after_restart(now);
        if let Some(host) = host {
            node.set_host(now, host);
        }
        if let Some(bequest) = inheritance.and_then(|it| Bequest::parse(&it.bequest)) {
            node.inherit(now, &bequest);
        }
        for (_, peer) in node.peers.iter().filter(|(_, peer)| peer.state(false) == PeerState::Missing) {
            node.log.link(now, format_args!("{}: no such interface yet; waiting for it", peer.name));
        }
        node.publish(now);
        // Packets from before the start are waiting in the device, and may be read before the first turn.
        node.plane.vouch(now);
        Ok(node)
    }

    /// Runs until the node has left the network, or another thread fails.
    pub fn run(mut self) -> anyhow::Result<()> {
        let (mut inputs, mut last_turn) = (Inputs::default(), self.started);
        while !self.restarts.has_said_goodbye() {
            let prefixes = self.prefixes_due().min(self.next_nearest).min(self.restarts.deadline(last_turn));
            self.inbox.wait(self.router.deadline().min(prefixes) - sys::now());
            self.answer_at_once();
            self.wait_for_forwarding(last_turn)?;
            self.inbox.take(&mut inputs);
            last_turn = sys::now();
            self.turn(last_turn, &mut inputs)?;
        }
        // The goodbyes can take several rounds. A whole turn would record every route and detour as lost.
        while !self.router.has_left() {
            self.transmit();
        }
        let _ = self.bequest().write(&self.notes.bequest);
        self.remember_anycast(true);
        self.read_gauges(sys::now());
        let (recorder, context) = self.recording(sys::now());
        recorder.stop(context);
        self.save_last();
        Ok(())
    }

    /// Holds a due deadline back until all that arrived before it has been read.
    /// No hellos go out meanwhile, which is right: a node that does not forward should not be routed through.
    fn wait_for_forwarding(&self, last_turn: Time) -> anyhow::Result<()> {
        // Work that the last turn left over has a deadline far in the past, and timers must not slip through with it.
        let deadline = self.router.deadline().max(last_turn);
        if sys::now() < deadline {
            return Ok(());
        }
        let needed = Time(deadline.0.saturating_sub(TOLERATED_LAG.0));
        let mut pause = FIRST_PAUSE;
        while !self.plane.has_read(needed) {
            if let Some(Command::Fail(error)) =
                self.inbox.take_commands(|c| matches!(c, Command::Fail(_))).pop()
            {
                return Err(error);
            }
            std::thread::sleep(pause);
            pause = LONGEST_PAUSE.min(pause * 2);
            self.answer_at_once();
        }
        Ok(())
    }

    fn turn(&mut self, now: Time, inputs: &mut Inputs) -> anyhow::Result<()> {
        inputs.packets().for_each(|(envelope, datagram)| self.receive(now, envelope, datagram));
        inputs.handshakes.iter().for_each(|handshake| self.handle_handshake(now, handshake));
        let mut questions = Vec::new();
        for command in inputs.commands.drain(..) {
            match command {
                Command::Ask(request, reply) => questions.push((request, reply)),
                Command::HostChanged => {
                    self.kernel.take_host().into_iter().for_each(|host| self.set_host(now, host))
                }
                Command::Leave => {
                    tracing::info!("stopping: moving transit traffic away first");
                    self.remember_parting(now);
                    self.leaving = true;
                    self.router.leave_on_cue(now);
                    self.announce_drain(now);
                    // Packets would wait for the disk if this were left to the end.
                    self.remember(now);
                    self.kernel.save();
                }
                Command::Fail(error) => return Err(error),
            }
        }
        self.router.advance(now, &self.plane.meters(now, &self.peers.meters));
        self.resume_detours(now);
        self.see_off(now);
        self.take_events(now);
        self.tend(now);
        self.publish(now);
        self.plane.vouch(now);
        self.answer_pauses(now);
        self.poll_whys(now);
        self.find_room_to_catch_up(now);
        self.poll_errands(now);
        self.transmit();
        self.welcome_back(now);
        self.poll_census(now);
        self.take_events(now);
        self.log.flush(now, self.plane.totals.guard_drops.load(Relaxed));
        let (recorder, context) = self.recording(now);
        recorder.tend(context);
        self.tend_gauges(now);
        for (request, reply) in questions {
            self.answer(now, request, reply);
        }
        if now >= self.next_save {
            self.next_save = now + SAVE_EVERY;
            self.remember(now);
            self.remember_anycast(false);
            self.kernel.save();
        }
        Ok(())
    }

    fn set_host(&mut self, now: Time, host: Host) {
        if host.config != self.config {
            self.reconfigure(now, host.config);
        }
        let single = host.filter.attached.iter().filter(|it| it.prefix_len() == it.max_prefix_len());
        let addresses = single.chain(&self.config.addresses).map(|it| it.addr());
        self.plane.host_addresses.store(Arc::new(addresses.collect()));
        let filter = host.filter.announcing(&host.record.prefixes);
        self.announce(now, host.record);
        self.peers.set_interfaces(now, &mut self.router, &host.interfaces);
        self.set_filter(now, Filter { endpoints: self.filter.endpoints.clone(), ..filter });
    }

    fn set_filter(&mut self, now: Time, filter: Filter) {
        if filter != self.filter {
            self.directory.set_filter(&filter);
            self.filter = filter;
            let nodes: Vec<_> = self.directory.guarded_nodes().collect();
            nodes.into_iter().for_each(|node| self.read_record(now, node));
        }
    }

    fn reconfigure(&mut self, now: Time, config: Arc<Config>) {
        let addresses = config.addresses.iter().map(|address| address.addr()).collect();
        let old = self.plane.snapshot.load_full();
        self.plane.snapshot.store(Arc::new(Snapshot { addresses, ..Snapshot::clone(&old) }));
        let was_drained = self.is_drained();
        self.directory.set_own_addresses(&config.addresses);
        self.config = config;
        self.follow_drain(now, was_drained);
        self.follow_peers();
        self.set_peers(now);
        self.label_census();
        self.remember(now);
        self.kernel.save();
    }

    fn take_events(&mut self, now: Time) {
        while let Some(event) = self.router.poll_event() {
            let traffic = matches!(event, Event::Route { dest, .. } if self.plane.traffic.is_busy(dest));
            let (recorder, context) = self.recording(now);
            let told = recorder.as_told(context, &event);
            recorder.event(context, told.as_ref().unwrap_or(&event));
            self.log.event(now, &event, traffic, told.is_some(), &self.router, &self.peers);
            let event = told.unwrap_or(event);
            match event {
                Event::Record(node) => {
                    self.read_record(now, node);
                    self.review_restarting(now, node);
                }
                Event::LinkUp { link, neighbour } => {
                    self.link_up(now, link, neighbour);
                    self.log_missed_undrain(link, neighbour);
                }
                Event::LinkDown { link, neighbour, reason } => {
                    self.peers.get_mut(link).downs += 1;
                    self.restarts.link_down(now, link, neighbour, reason);
                    self.peers.get_mut(link).dialer_mut().into_iter().for_each(|dialer| dialer.close_lanes());
                }
                Event::Detour { dest, cause, left, joined } => {
                    let (next_hop, paths) = (self.next_hop(dest), Some([left, joined].into()));
                    self.recent.note(dest, recent::Entry { at: now, cause, traffic: true, next_hop, paths });
                }
                Event::Route { dest, cause } => {
                    let next_hop = self.next_hop(dest).filter(|_| cause != Cause::Lost);
                    self.recent.note(dest, recent::Entry { at: now, cause, traffic, next_hop, paths: None });
                    self.restarts.route_changed(now, dest, cause);
                    let routed = self.router.table().next_hop(dest).is_some();
                    if if routed { self.routed.insert(dest) } else { self.routed.remove(&dest) } {
                        if self.forgotten.remove(&dest) {
                            self.read_record(now, dest);
                        }
                        self.reach_remembered = None;
                        self.directory.touch(dest);
                        self.review_stopping(now, dest);
                        self.prefixes_urgent |= !self.directory.prefixes(dest).is_empty();
                    }
                }
                _ => {}
            }
        }
    }

    fn recording(&mut self, now: Time) -> (&mut Recorder, Context<'_>) {
        let context = Context { now, router: &self.router, peers: &self.peers, plane: &self.plane };
        (&mut self.recorder, context)
    }

    fn next_hop(&self, dest: NodeId) -> Option<NodeId> {
        let table = self.router.table();
        Some(table.port(table.next_hop(dest)?)?.neighbour)
    }

    fn prefixes_due(&self) -> Time {
        let nodes = if self.prefixes_urgent { 0 } else { self.routed.len() as u64 };
        match self.directory.is_dirty() {
            true => self.prefixes_published + PREFIXES_EVERY + PREFIXES_PER_NODE * nodes,
            false => Time::NEVER,
        }
    }

    /// Gives the forwarding plane and the kernel whatever changed.
    fn publish(&mut self, now: Time) {
        if now >= self.next_nearest {
            self.next_nearest = now + NEAREST_EVERY;
            self.directory.touch_shared();
            self.remember_prefixes(now);
            self.review_endpoints(now);
            self.review_conflicts(now);
            self.log_foreign_source(now);
            self.save_anycast();
        }
        let tunnels = self.peers.take_tunnels(self.handshake_guard.as_ref()).map(Arc::new);
        if let Some(tunnels) = &tunnels {
            self.review_endpoints(now);
            self.set_filter(now, Filter { endpoints: tunnels.endpoints.clone(), ..self.filter.clone() });
        }
        let awaited = self.take_awaited(now);
        let mut changes = Vec::new();
        let mut prefixes = None;
        if now >= self.prefixes_due() {
            (self.prefixes_published, self.prefixes_urgent) = (now, false);
            let report = |prefix, change| changes.push((prefix, change));
            // Nearness takes searches of the whole map, and a failure brings a refresh every few milliseconds.
            let metric: Box<dyn Fn(NodeId) -> Metric> = match self.directory.has_choice_due() {
                true => Box::new(self.router.nearness(now)),
                false => Box::new(|node| self.router.metric(node)),
            };
            let restarts = &self.restarts;
            if self.directory.refresh(now, move |node| restarts.nearness(node, metric(node)), report) {
                let (old, new) = (self.plane.snapshot.load_full(), Arc::new(self.directory.table().clone()));
                let changed: Vec<_> =
                    changes.iter().map(|it| (it.0, self.directory.is_shared(it.0))).collect();
                let (recorder, context) = self.recording(now);
                recorder.note_servers(context, &changed, [&old.prefixes, &new]);
                prefixes = Some(new);
            }
            self.note_new_prefixes();
        }
        self.save_new_prefixes(now);
        let version = self.router.table_version();
        if version != self.published_version || prefixes.is_some() || tunnels.is_some() || awaited.is_some() {
            self.published_version = version;
            let old = self.plane.snapshot.load_full();
            let (mut table, awaited) =
                (self.router.table().clone(), awaited.unwrap_or_else(|| old.awaited.clone()));
            awaited.back.iter().for_each(|&link| table.lead_to_neighbour(link));
            self.plane.snapshot.store(Arc::new(Snapshot {
                table,
                prefixes: prefixes.unwrap_or_else(|| old.prefixes.clone()),
                tunnels: tunnels.unwrap_or_else(|| old.tunnels.clone()),
                addresses: old.addresses.clone(),
                tcp_mtu: old.tcp_mtu,
                awaited,
            }));
        }
        if !changes.is_empty() {
            self.kernel.change_routes(changes);
        }
    }

    fn transmit(&mut self) {
        let meters = self.plane.meters(sys::now(), &self.peers.meters);
        while let Some(link) = self.router.poll_transmit(sys::now(), &meters, &mut self.datagram) {
            if let Some(tunnel) = self.peers.get(link).open_tunnel(self.router.table().port(link).is_some()) {
                tunnel.send(&self.plane, &self.datagram);
            }
        }
    }

    /// Updates the state, short of writing it. A configured bandwidth was not learned, and must not outlive its line.
    fn remember(&self, now: Time) {
        let learning = self.peers.iter().filter(|(_, peer)| peer.bandwidth.is_none());
        let capacity = |(link, peer): (_, &peers::Peer)| {
            Some((peer.name.clone(), self.router.link_view(now, link).capacity? / MBIT))
        };
        let drained = self.peers.iter().filter(|(_, peer)| peer.drained).map(|(_, peer)| peer.name.clone());
        let paths = self.known_paths();
        self.kernel.store.with(|state| {
            for (link, peer) in self.peers.iter() {
                if let Some((known, name)) = state.peers.get_mut(&peer.name).zip(self.neighbour_name(link)) {
                    known.neighbour = Some(name.into());
                }
            }
            state.paths = paths;
            state.capacity_mbit = learning.filter_map(capacity).collect();
            (state.drained, state.drained_peers) = (self.drained, drained.collect());
        });
    }
}
