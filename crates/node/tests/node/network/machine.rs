//! One host: its daemon, and all that outlasts a daemon. It does for a node what the threads of `neap run` do.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ipnet::IpNet;
use neap_api::control::errand::Errand;
use neap_api::control::history::Event;
use neap_api::control::{Answer, Request};
use neap_config::keys::PrivateKey;
use neap_config::policy::Policy;
use neap_config::{Config, Settings};
use neap_core::{Span, Time};
use neap_history::Subject;
use neap_host::{Facts, Host, Interface};
use neap_io::memory::{Mail, Memory};
use neap_node::saved::Saved;
use neap_node::{ClientId, HostRequest, Input, KeyWork, Node, Now, Output, Start};
use neap_packet::{Change, Filter, Traffic};
use neap_plane::{Envelope, Mailbox, Plane, Snapshot};
use neap_tunnel::{Handshake, VisitMessage};
use parking_lot::Mutex;

use super::HostClock;

/// How long the keeper holds the device and the handover for the next daemon.
const KEPT_FOR: Span = Span::millis(3500);
/// How long the host goes on routing a lost prefix into the device.
const LINGER: Span = Span::secs(10);

/// As in the daemon, a packet that can wait causes no turn.
#[derive(Default)]
pub(super) struct Inbox {
    pub mail: Mail,
    is_urgent: AtomicBool,
}

impl Mailbox for Inbox {
    fn ring(&self) {
        self.is_urgent.store(true, Relaxed);
    }

    fn packet(&self, envelope: Envelope, datagram: &[u8], can_wait: bool) -> bool {
        self.is_urgent.fetch_or(!can_wait, Relaxed);
        self.mail.packet(envelope, datagram, can_wait)
    }

    fn visit(&self, message: VisitMessage) -> bool {
        self.is_urgent.store(true, Relaxed);
        self.mail.visit(message)
    }

    fn handshake(&self, handshake: Handshake) -> bool {
        self.is_urgent.store(true, Relaxed);
        self.mail.handshake(handshake)
    }
}

struct Daemon {
    node: Node,
    plane: Arc<Plane>,
    inbox: Arc<Inbox>,
    next_sweep: Time,
    stepped: Time,
    settings: Settings,
    /// Each piece with the time at which it is done.
    key_work: VecDeque<(Time, KeyWork)>,
}

#[derive(Default)]
pub struct Disk {
    /// How long a write takes. With `None`, the host keeps no state.
    pub delay: Option<Span>,
    pub file: Option<String>,
    pub policy: Option<String>,
    /// What the next write is to hold, and whether one is wanted.
    latest: Saved,
    is_due: bool,
    /// The number of the node's last save.
    number: u64,
    /// The write that is under way, when it ends, and the number of the save that it is for.
    writing: Option<(String, Time, u64)>,
    /// What the node has yet to be told of its saves.
    tried: Option<(u64, bool)>,
    /// Each write of the state fails.
    pub is_full: bool,
}

impl Disk {
    pub fn read(&self) -> Saved {
        self.file.as_deref().map(|text| serde_json::from_str(text).unwrap()).unwrap_or_default()
    }

    fn save(&mut self, now: Time) {
        self.is_due = true;
        self.work(now);
    }

    /// When the node is next told of a save.
    fn due(&self) -> Time {
        self.tried.map(|_| Time(0)).or(self.writing.as_ref().map(|it| it.1)).unwrap_or(Time::NEVER)
    }

    fn work(&mut self, now: Time) {
        if let Some((text, _, number)) = self.writing.take_if(|it| now >= it.1) {
            self.file = if self.is_full { self.file.take() } else { Some(text) };
            self.tried = Some((number, !self.is_full));
        }
        if self.writing.is_none() && std::mem::take(&mut self.is_due) {
            self.writing = self
                .delay
                .map(|delay| (serde_json::to_string(&self.latest).unwrap(), now + delay, self.number));
            if self.delay.is_none() {
                self.tried = Some((self.number, true));
            }
            self.work(now);
        }
    }
}

pub struct Machine {
    /// The text of its configuration file.
    pub config: String,
    pub key: PrivateKey,
    /// With this, a node that follows no policy seals all the same. It takes nothing from it but the keys.
    pub(super) directory: Option<Arc<Policy>>,
    pub interfaces: BTreeMap<String, Interface>,
    /// The host's addresses and networks outside the overlay.
    pub attached: Vec<IpNet>,
    pub on_uplinks: Vec<IpAddr>,
    /// The host has no way to any network in `announce`.
    pub has_lost_its_networks: bool,
    /// The addresses behind the host, each with the share of its pings that are answered.
    pub pinged: BTreeMap<Ipv4Addr, f64>,
    pub disk: Disk,
    /// How long the host takes for a piece of key work, and how many pieces its daemons have asked for.
    pub key_work_takes: Span,
    pub key_work_count: usize,
    pub clock: HostClock,
    /// By so many seconds the wall clock is ahead.
    pub wall_ahead_s: i64,
    pub sla: Arc<neap_history::sla::Store>,
    /// The members whose records are to be copied, and the errand of one that leaves. A host without `sla_dir` copies none.
    pub(super) copy_jobs: Vec<(Vec<neap_history::sla::Neighbour>, Option<neap_core::ErrandId>)>,
    shares: neap_history::sla::Shares,
    /// With this, each daemon finds only the figures that the last one has written there.
    pub sla_dir: Option<tempfile::TempDir>,
    /// All of the daemon's threads stand still.
    pub is_stalled: bool,
    /// A time in which the control thread takes no input, while forwarding goes on.
    pub long_turn: std::ops::Range<Time>,
    pub change_log: String,
    /// What the history was told, but for changes of routes.
    pub events: Vec<Event>,
    /// The readings that showed a trouble.
    pub troubles: Vec<Event>,
    pub io: Arc<Memory>,
    pub answers: BTreeMap<ClientId, Answer>,
    /// The kernel's routes for the overlay's prefixes, and until when each leads into the device. After that it is a guard.
    routes: BTreeMap<IpNet, Time>,
    daemon: Option<Daemon>,
    pub(super) membership: super::member::Membership,
    /// The keeper's notes, and until when it has them.
    pub handover: Option<Vec<u8>>,
    connections: Arc<Mutex<Vec<u8>>>,
    kept_until: Time,
}

impl Machine {
    pub fn new(node: usize) -> Self {
        Self {
            config: format!(
                "name = 'node{node}'\nid = {node}\naddresses = ['10.9.0.{node}', 'fd00:9::{node}']\n\
                 change_log = 'changes'\nprivate_key_file = 'key'\n"
            ),
            key: PrivateKey::new([node as u8; 32]),
            directory: None,
            interfaces: BTreeMap::new(),
            attached: Vec::new(),
            on_uplinks: Vec::new(),
            has_lost_its_networks: false,
            pinged: BTreeMap::new(),
            disk: Disk::default(),
            key_work_takes: Span::ZERO,
            key_work_count: 0,
            clock: HostClock::default(),
            wall_ahead_s: 0,
            sla: neap_history::sla::Store::new(None).into(),
            copy_jobs: Vec::new(),
            shares: Default::default(),
            sla_dir: None,
            is_stalled: false,
            long_turn: Time(0)..Time(0),
            change_log: String::new(),
            events: Vec::new(),
            troubles: Vec::new(),
            io: Memory::new(),
            answers: BTreeMap::new(),
            routes: BTreeMap::new(),
            daemon: None,
            membership: Default::default(),
            handover: None,
            connections: Arc::default(),
            kept_until: Time(0),
        }
    }

    pub(super) fn file(&self) -> Config {
        let mut config = Config::parse("neap.toml".as_ref(), &self.config).unwrap();
        config.encryption.key = Some(self.key.clone());
        Config { version: Config::version_of(&self.config), ..config }
    }

    fn host(&self, mut config: Arc<Config>) -> Host {
        if self.directory.is_some() && !config.follows_policy() {
            config = Config { sealed: true, policy: self.directory.clone(), ..Config::clone(&config) }.into();
        }
        let mut record = config.record();
        if self.has_lost_its_networks {
            record = config.record_with([].into_iter());
            let roles = record.roles.get_or_insert_default();
            roles.lost.get_or_insert_default().extend(config.announce.iter().copied());
            roles.suspended = true;
        }
        let filter = Filter { attached: self.attached.clone(), ..config.filter.clone() };
        Host { record, filter, interfaces: self.interfaces.clone(), lines: Default::default(), config }
    }

    fn settings(&self) -> &Settings {
        &self.daemon.as_ref().expect("the daemon runs").settings
    }

    pub fn reload(&mut self, now: Now) {
        self.adopt(now, self.settings().with_file(self.file()));
    }

    fn adopt(&mut self, now: Now, settings: Settings) {
        self.give(now, Input::Host(self.host(settings.in_force.clone()).into()));
        self.daemon.as_mut().unwrap().settings = settings;
        self.change_routes(now, Vec::new());
    }

    fn adopt_policy(&mut self, now: Now, packed: &[u8]) -> Result<(), String> {
        self.adopt(now, self.settings().with_policy(self.settings().receive(packed)?)?);
        self.store_policy(now);
        Ok(())
    }

    fn store_policy(&mut self, now: Now) {
        let Some(policy) = self.settings().in_force.policy.clone() else { return };
        let outcome = self.disk.delay.map(|_| self.disk.policy = Some(policy.text()));
        self.give(now, Input::PolicyStored(policy.digest, outcome.ok_or("the disk is read-only".into())));
    }

    pub fn request(&mut self, now: Now, client: ClientId, mut request: Request) {
        if let Request::Apply { policy } = &request {
            if let Err(why) = self.adopt_policy(now, &policy.0) {
                return drop(self.answers.insert(client, Answer::refused(why)));
            }
            request = Request::Errand { node: None, errand: Errand::Policy };
        }
        self.give(now, Input::Request(client, request));
    }

    fn facts(&self, now: Time, changed: impl Iterator<Item = IpNet>) -> Facts {
        let routed = changed.map(|prefix| (prefix, self.routes.get(&prefix) > Some(&now))).collect();
        Facts {
            routed,
            on_uplinks: Some(self.on_uplinks.clone()),
            guards: Some(self.routes.keys().copied().collect()),
            ..Facts::default()
        }
    }

    /// The answer to a ping for an address behind the host, and the share of such answers that come.
    pub fn echo(&self, ping: &[u8]) -> Option<(Vec<u8>, f64)> {
        let [0x45, _, _, _, _, _, _, _, _, 1, _, _, _, _, _, _, a, b, c, d, 8, ..] = *ping else {
            return None;
        };
        let (share, mut answer) = (*self.pinged.get(&[a, b, c, d].into())?, ping.to_vec());
        answer[12..20].rotate_left(4);
        answer[20] = 0;
        Some((answer, share))
    }

    pub fn is_running(&self) -> bool {
        self.daemon.is_some()
    }

    pub fn is_late(&self) -> bool {
        self.daemon.as_ref().unwrap().plane.is_late()
    }

    /// Whether a program's packet for the address goes into the device.
    pub fn routes_to(&self, now: Time, address: IpAddr) -> bool {
        let now = self.clock.at(now);
        let matches = self.routes.iter().filter(|(prefix, _)| prefix.contains(&address));
        let longest = matches.max_by_key(|(prefix, _)| prefix.prefix_len());
        (self.is_running() || now < self.kept_until) && longest.is_some_and(|(_, &until)| now < until)
    }

    /// As on a host that is installed anew.
    pub fn lose_routes(&mut self) {
        self.routes.clear();
        self.kept_until = Time(0);
    }

    /// Whether the prefix has a route or a guard of its own.
    pub fn guards(&self, prefix: &str) -> bool {
        self.routes.contains_key(&prefix.parse().unwrap())
    }

    pub(super) fn stored_settings(&self) -> Settings {
        let stored = self.disk.policy.as_ref().and_then(|text| Policy::parse("policy".as_ref(), text).ok());
        Settings::new(self.file(), stored)
    }

    fn own_clocks(&self, now: Now) -> Now {
        Now { wall: now.wall + jiff::SignedDuration::from_secs(self.wall_ahead_s), ..self.clock.both_at(now) }
    }

    pub fn start(&mut self, now: Now, seed: u64) {
        assert!(!self.is_running());
        let (now, settings) = (self.own_clocks(now), self.stored_settings());
        match settings.in_force.is_member() {
            true => self.await_seat(now.time, seed),
            false => self.run(now, seed, settings),
        }
    }

    pub(super) fn run(&mut self, now: Now, seed: u64, settings: Settings) {
        let is_kept = now.time < self.kept_until;
        self.io = if is_kept { self.io.restart() } else { Memory::new() };
        self.io.set_time(now.time);
        self.disk.latest = self.disk.read();
        if let Some(dir) = &self.sla_dir {
            self.sla = neap_history::sla::Store::new(Some(dir.path().into())).into();
        }

        let (host, inbox) = (self.host(settings.in_force.clone()), Arc::<Inbox>::default());
        let plane = Arc::new(Plane::new(Snapshot::empty(&host.config), self.io.clone(), inbox.clone()));
        plane.listen(&host.config).unwrap();
        let (handover, connections) = (self.handover.take(), std::mem::take(&mut *self.connections.lock()));
        let mirror = self.connections.clone();
        plane.traffic.connections.mirror_to(move |offset, bytes: &[u8]| {
            let (mut mirror, end) = (mirror.lock(), offset as usize + bytes.len());
            let length = mirror.len().max(end);
            mirror.resize(length, 0);
            mirror[offset as usize..end].copy_from_slice(bytes);
        });
        let start = Start {
            host,
            facts: self.facts(now.time, self.routes.keys().copied()),
            plane: plane.clone(),
            device: 1,
            seed,
            saved: self.disk.read(),
            inherited: self.routes.iter().map(|(&prefix, &until)| (prefix, now.time < until)).collect(),
            handover: handover.as_deref().filter(|_| is_kept),
            connections: is_kept.then_some(&connections),
        };
        let (node, unsent) = Node::new(now, start);
        self.daemon = Some(Daemon {
            node,
            plane: plane.clone(),
            inbox,
            settings,
            next_sweep: now.time,
            stepped: now.time,
            key_work: VecDeque::new(),
        });
        self.store_policy(now);
        self.carry_out_all(now);
        if let Some(unsent) = unsent {
            self.io.take_over(&plane, unsent);
        }
    }

    /// Ends the daemon at once, and with it any write that the disk has yet to finish.
    pub fn kill(&mut self, now: Time) {
        self.disk.work(now);
        (self.disk.writing, self.disk.tried, self.disk.number) = (None, None, 0);
        self.disk.is_due = false;
        self.daemon = None;
        self.membership.stop_waiting();
        self.kept_until = now + KEPT_FOR;
    }

    pub fn read(&self, now: Time, question: &Request) -> Answer {
        self.daemon.as_ref().expect("the daemon runs").node.read(self.clock.at(now), question)
    }

    /// The next step will be a turn.
    pub fn give(&mut self, now: Now, input: Input<'_>) {
        let (now, daemon) = (self.own_clocks(now), self.daemon.as_mut().expect("the daemon runs"));
        daemon.inbox.is_urgent.store(true, Relaxed);
        daemon.node.handle(now, input);
    }

    pub fn due(&self) -> Time {
        match self.daemon.as_ref().filter(|_| !self.is_stalled) {
            None if !self.is_stalled => self.clock.reaches(self.membership.due()),
            None => Time::NEVER,
            Some(daemon) if self.long_turn.contains(&daemon.stepped) => {
                self.long_turn.end.min(daemon.plane.due())
            }
            Some(daemon) if daemon.inbox.is_urgent.load(Relaxed) => Time(0),
            Some(daemon) => self.clock.reaches(
                daemon
                    .node
                    .deadline()
                    .min(daemon.plane.due())
                    .min(self.disk.due())
                    .min(daemon.key_work.front().map_or(Time::NEVER, |it| it.0)),
            ),
        }
    }

    pub fn step(&mut self, now: Now) {
        if self.is_stalled {
            return;
        }
        let now = self.own_clocks(now);
        self.tend_membership(now);
        let Some(Daemon { node, plane, inbox, next_sweep, stepped, key_work, .. }) = &mut self.daemon else {
            return;
        };
        *stepped = now.time;
        self.io.step(plane);
        if now.time >= *next_sweep {
            *next_sweep = now.time + Traffic::SWEEP_EVERY;
            plane.traffic.sweep(now.time);
        }
        while let Some((_, work)) = key_work.pop_front_if(|(done, _)| *done <= now.time) {
            inbox.is_urgent.store(true, Relaxed);
            node.handle(now, Input::KeyWorkDone(work.run()));
        }
        if self.long_turn.contains(&now.time)
            || !inbox.is_urgent.swap(false, Relaxed) && now.time < node.deadline().min(self.disk.due())
        {
            return;
        }
        self.disk.work(now.time);
        if let Some((number, is_written)) = self.disk.tried.take() {
            node.handle(now, Input::Saved { number, is_written });
        }
        for (envelope, datagram) in inbox.mail.take_packets() {
            node.handle(now, Input::Packet(envelope, &datagram));
        }
        for message in inbox.mail.take_visits() {
            node.handle(now, Input::Visit(&message));
        }
        for handshake in inbox.mail.take_handshakes() {
            node.handle(now, Input::Handshake(&handshake));
        }
        node.advance(now);
        self.carry_out_all(now);
    }

    fn carry_out_all(&mut self, now: Now) {
        while let Some(daemon) = &mut self.daemon
            && let Some(output) = daemon.node.poll_output(now.time)
        {
            match output {
                Output::Transmit(packet) => packet.send(&daemon.plane),
                Output::KeyWork(work) => {
                    let begins = daemon.key_work.back().map_or(now.time, |it| it.0);
                    daemon.key_work.push_back((begins + self.key_work_takes, work));
                    self.key_work_count += 1;
                }
                Output::Host(HostRequest::Routes(changes)) => self.change_routes(now, changes),
                Output::Answer(client, answer) => {
                    // The daemon writes a drain before it passes the answer on.
                    if matches!(answer, Answer::Drained(_)) {
                        self.disk.save(now.time);
                    }
                    self.answers.insert(client, answer);
                }
                Output::Update(update) => self.disk.latest.apply(update),
                Output::Sla(update) => {
                    self.sla.note(update);
                    self.sla.save(false);
                }
                Output::QueryHistory(query) => {
                    let answer = match query.about {
                        neap_node::HistoryQuestion::Sla(wanted) => self.shares.part(&self.sla, &wanted),
                        neap_node::HistoryQuestion::Copy(members) if self.sla_dir.is_some() => {
                            let errand = query.asker.and_then(|it| match it {
                                neap_node::Asker::Node(id) => Some(id),
                                neap_node::Asker::Client(_) => None,
                            });
                            self.copy_jobs.push((members, errand));
                            continue;
                        }
                        _ => Answer::refused("this host keeps no history and no copies"),
                    };
                    match query.asker {
                        Some(neap_node::Asker::Client(client)) => _ = self.answers.insert(client, answer),
                        Some(neap_node::Asker::Node(id)) => self.give(now, Input::HistoryAnswer(id, answer)),
                        None => {}
                    }
                }
                Output::Save(number) => {
                    self.disk.number = number;
                    self.disk.save(now.time);
                }
                Output::Change(time, line) => {
                    self.change_log += &format!("{} {line}\n", time.as_microsecond())
                }
                Output::History(drafts) => {
                    self.events.extend(drafts.into_iter().filter_map(|it| match it.subject {
                        Subject::Complete(event) => Some(event),
                        _ => None,
                    }));
                }
                Output::Readings(host, tunnels) => {
                    let has_lost =
                        |it: &Event| matches!(it, Event::TunnelReading { reading, .. } if reading.lost > 0);
                    let events = tunnels.into_iter().chain([host]).map(|it| it.event);
                    self.troubles.extend(events.filter(|it| it.is_trouble() || has_lost(it)));
                }
                Output::CheckPolicy(packed) => {
                    let outcome = self.adopt_policy(now, &packed);
                    self.give(now, Input::PolicyChecked(outcome));
                }
                Output::SeatEnded(end) => self.membership.end = Some(end),
                Output::Exit(handover) => {
                    self.sla.save(true);
                    self.handover = Some(handover);
                    self.kill(now.time);
                    self.membership.has_exited(now.time);
                }
                _ => {}
            }
        }
    }

    fn change_routes(&mut self, now: Now, changes: Vec<(IpNet, Change)>) {
        for &(prefix, change) in &changes {
            let until = self.routes.get(&prefix).copied().unwrap_or(Time::NEVER);
            match change {
                Change::Gone => self.routes.remove(&prefix),
                Change::Remote => self.routes.insert(prefix, Time::NEVER),
                Change::Suspended => self.routes.insert(prefix, now.time),
                Change::Unreachable => self.routes.insert(prefix, until.min(now.time + LINGER)),
            };
        }
        for range in self.settings().in_force.sealed_ranges() {
            self.routes.entry(range).or_insert(now.time);
        }
        let facts = self.facts(now.time, changes.iter().map(|&(prefix, _)| prefix));
        self.daemon.as_mut().unwrap().node.handle(now, Input::Facts(facts.into()));
    }
}
