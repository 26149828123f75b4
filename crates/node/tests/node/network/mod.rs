//! Hosts joined by wires. Node `n` has 10.9.0.n and fd00:9::n, and its tunnel to node `m` is called `to<m>`.

#[path = "../../../../tunnel/src/tests/clock.rs"]
mod clock;
mod commands;
mod host_clock;
mod machine;
mod member;
mod sealing;
mod stream;
mod wire;

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::{Answer, Daemon, Explanation, Peer, Request, Status};
use neap_core::{Capabilities, Span, Time};
use neap_host::Interface;
use neap_node::{ClientId, Input, Now};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::commands::Outcome;
use self::commands::{Job, Threads, Wait};
pub use self::host_clock::HostClock;
use self::machine::Machine;
pub use self::sealing::sealed;
pub use self::stream::{Stream, StreamId};
use self::wire::Wire;
pub use self::wire::{Shaper, is_of_a_visit, length, underlay_address, withhold};

/// From the exit of one daemon to the first turn of the next, if that is started at once.
const START_TAKES: Span = Span::millis(30);
/// What the wall clock showed when the hosts booted.
const BOOTED: Span = Span::secs(1_800_000_000);

pub struct Network {
    pub now: Time,
    machines: Vec<Machine>,
    wires: Vec<Wire>,
    streams: Vec<Stream>,
    rng: ChaCha8Rng,
    last_client: ClientId,
    /// The commands' threads, and what they wait for.
    threads: Arc<Threads>,
    waits: Vec<Wait>,
    /// The gateways that are copying the records of a member that leaves, each with that member's errand.
    last_copies: Vec<(usize, neap_core::ErrandId, Job<Answer>)>,
}

/// Building it.
impl Network {
    /// Nodes `1..=nodes`, and tunnels that are interfaces with next to no delay. No daemon runs yet.
    pub fn new(nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        let seed = std::env::var("NEAP_SEED").map_or(0, |seed| seed.parse().unwrap());
        let mut network = Self {
            now: Time(0) + Span::secs(1000),
            machines: (1..=nodes).map(Machine::new).collect(),
            wires: Vec::new(),
            streams: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            last_client: ClientId(0),
            threads: Arc::default(),
            waits: Vec::new(),
            last_copies: Vec::new(),
        };
        network.set_time(network.now);
        for &(a, b) in tunnels {
            network.plug((a, &format!("to{b}")), (b, &format!("to{a}")));
        }
        if sealing::is_wanted() {
            network.seal();
        }
        network
    }

    /// A network in which every node already reaches every other.
    pub fn running(nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        let mut network = Self::new(nodes, tunnels);
        network.start_all();
        network
    }

    /// Adds a tunnel between two interfaces of these names.
    pub fn plug(&mut self, a: (usize, &str), b: (usize, &str)) {
        let index = 2 + self.wires.len() as u32;
        for ((near, name), (far, _)) in [(a, b), (b, a)] {
            let interface = Interface { index, mtu: 1420, running: true, addressed: true, source: None };
            self[near].interfaces.insert(name.into(), interface);
            self[near].config += &format!("[[peer]]\ninterface = '{name}'\n");
            self.wires.push(Wire::new(near, far, Some(index), Span(30)));
        }
    }

    /// Adds encrypted tunnels. On each the first node calls the second, and either way takes so many milliseconds.
    pub fn plug_delayed(&mut self, tunnels: &[(usize, usize, u64)]) {
        for &(a, b, delay_ms) in tunnels {
            for (near, far, endpoint) in
                [(a, b, format!("endpoint = '{}'", underlay_address(b))), (b, a, String::new())]
            {
                let key = self[far].key.public;
                self[near].config +=
                    &format!("[[peer]]\nname = 'to{far}'\npublic_key = '{key}'\n{endpoint}\n");
                self.wires.push(Wire::new(near, far, None, Span::millis(delay_ms)));
            }
        }
    }

    /// Lets any two hosts reach each other's `listen_port`, and configures no tunnel.
    pub fn connect_hosts(&mut self, delay: Span) {
        for (from, to) in (1..=self.machines.len()).flat_map(|from| (1..from).map(move |to| (from, to))) {
            self.wires.extend([Wire::new(from, to, None, delay), Wire::new(to, from, None, delay)]);
        }
    }

    pub fn wire(&mut self, from: usize, to: usize) -> &mut Wire {
        self.wires.iter_mut().find(|wire| (wire.from, wire.to) == (from, to)).unwrap()
    }

    /// Both directions of the tunnel that was added last.
    pub fn last_wires(&mut self) -> impl Iterator<Item = &mut Wire> {
        self.wires.iter_mut().rev().take(2)
    }

    pub fn lose_at_random(&mut self, from: usize, to: usize, share: f64) {
        let mut rng = ChaCha8Rng::seed_from_u64(self.rng.random());
        self.wire(from, to).drop_if(move |_| rng.random_bool(share));
    }

    /// From their next greetings on, the node and these neighbours take each other for version 0.4.1, and so exchange data
    /// in its layout.
    pub fn make_old(&mut self, node: usize, neighbours: &[usize]) {
        for (from, to) in neighbours.iter().flat_map(|&neighbour| [(node, neighbour), (neighbour, node)]) {
            self.wire(from, to).alter(|datagram| withhold(Capabilities::RELAY_HEADER, datagram));
        }
    }

    /// Puts lines at the top of a node's configuration.
    pub fn configure(&mut self, node: usize, lines: &str) {
        self[node].config.insert_str(0, &format!("{lines}\n"));
    }

    pub fn add_address(&mut self, node: usize, address: &str) {
        self[node].config =
            self[node].config.replace("addresses = [", &format!("addresses = ['{address}', "));
    }

    pub fn keep_state(&mut self, node: usize) {
        self[node].disk.delay = Some(Span::ZERO);
    }
}

/// Running it.
impl Network {
    fn clocks(&self) -> Now {
        Now { time: self.now, wall: Timestamp::from_microsecond((self.now + BOOTED).0 as i64).unwrap() }
    }

    fn set_time(&mut self, now: Time) {
        self.now = now;
        clock::set(now, now + BOOTED);
        self.machines.iter().for_each(|machine| machine.io.set_time(machine.clock.at(now)));
    }

    pub fn run_for(&mut self, span: Span) {
        let end = self.now + span;
        while self.now < end {
            self.serve_commands();
            self.copy_records();
            let machines =
                self.machines.iter().map(Machine::due).chain(self.waits.iter().map(|wait| wait.until));
            let due =
                machines.chain(self.wires.iter().map(Wire::due)).chain(self.streams.iter().map(|it| it.next));
            self.set_time(due.fold(end, Time::min).max(self.now + Span(1)));
            self.step();
        }
    }

    /// Does the work of the gateways' threads that copy their members' records.
    fn copy_records(&mut self) {
        for node in 1..=self.machines.len() {
            for (members, errand) in std::mem::take(&mut self[node].copy_jobs) {
                let store = self[node].sla.clone();
                let job = self.spawn(node, move |daemon| {
                    let copy =
                        |it| neap_cli::fleet_sla::copy_records(daemon, &store, it, errand.is_some()).err();
                    members.iter().filter_map(copy).last().map_or(Answer::SlaPart(None), Answer::refused)
                });
                self.last_copies.extend(errand.map(|it| (node, it, job)));
            }
        }
        for (node, errand, job) in std::mem::take(&mut self.last_copies) {
            match job.try_recv() {
                Ok(answer) => self.give(node, Input::HistoryAnswer(errand, answer)),
                Err(_) => self.last_copies.push((node, errand, job)),
            }
        }
    }

    /// Lets the commands run, one thread after the other, until all of them wait for a later time.
    fn serve_commands(&mut self) {
        loop {
            for mut wait in self.threads.settle() {
                wait.client = wait
                    .request
                    .take()
                    .filter(|_| self[wait.node].is_running())
                    .map(|request| self.post(wait.node, request));
                self.waits.push(wait);
            }
            let is_answered =
                |wait: &Wait| wait.client.is_some_and(|it| self[wait.node].answers.contains_key(&it));
            let Some(index) = self.waits.iter().position(|it| is_answered(it) || it.until <= self.now) else {
                return;
            };
            let wait = self.waits.remove(index);
            let answer = wait.client.and_then(|client| self[wait.node].answers.remove(&client));
            self.threads.wake(self.now, &wait, answer.map(|answer| serde_json::to_string(&answer).unwrap()));
        }
    }

    fn step(&mut self) {
        let (now, clocks) = (self.now, self.clocks());
        let mut has_input = vec![false; self.machines.len()];
        for stream in self.streams.iter_mut().filter(|stream| stream.next <= now) {
            let (machine, packet) = (&self.machines[stream.from - 1], stream.send(now));
            has_input[stream.from - 1] = true;
            match machine.routes_to(now, stream.address) {
                true => machine.io.send_from_host(packet),
                false => stream.errors += 1,
            }
        }
        for wire in &mut self.wires {
            while let Some(datagram) = wire.receive(now) {
                has_input[wire.to - 1] = true;
                self.machines[wire.to - 1].io.arrive(datagram);
            }
        }
        for ((machine, node), has_input) in self.machines.iter_mut().zip(1..).zip(has_input) {
            if has_input || machine.due() <= now {
                machine.step(clocks);
            }
            for datagram in machine.io.take_sent() {
                let wire = self.wires.iter_mut().find(|wire| wire.from == node && wire.is_on(&datagram.path));
                match wire {
                    Some(wire) => wire.send(now, datagram, Span(self.rng.random_range(0..20))),
                    None => assert!(is_of_a_visit(&datagram), "it goes to no peer"),
                }
            }
            for packet in machine.io.take_delivered() {
                if let Some((answer, share)) = machine.echo(&packet) {
                    self.rng.random_bool(share).then(|| machine.io.send_from_host(answer));
                    continue;
                }
                Stream::receive(&mut self.streams, now, node, &packet);
                if let Some(answer) = Stream::answer(&self.streams, packet) {
                    machine.io.send_from_host(answer);
                }
            }
        }
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let began = self.now;
        while !condition(self) {
            assert!(self.now - began < Span::secs(30), "gave up waiting until {what}");
            self.run_for(Span::millis(5));
        }
    }

    /// Waits until every running node reaches every other.
    pub fn converge(&mut self) {
        let running: Vec<_> = (1..=self.machines.len()).filter(|&node| self[node].is_running()).collect();
        let is_settled = |it: Status| (it.transit || it.never_transit) && it.reachable == running.len() - 1;
        self.until("all nodes are routed", |network| {
            running.iter().all(|&node| is_settled(network.status(node)))
        });
    }

    pub fn start(&mut self, node: usize) {
        let (clocks, seed) = (self.clocks(), self.rng.random());
        self[node].start(clocks, seed);
    }

    pub fn start_all(&mut self) {
        for node in 1..=self.machines.len() {
            self.start(node);
            let gap = Span(self.rng.random_range(0..5000));
            self.run_for(gap);
        }
        self.converge();
    }

    pub fn give(&mut self, node: usize, input: Input<'_>) {
        let clocks = self.clocks();
        self[node].give(clocks, input);
    }

    /// Tells the node of its configuration and its interfaces as they are now.
    pub fn reload(&mut self, node: usize) {
        let clocks = self.clocks();
        self[node].reload(clocks);
        self.ask(node, Request::Reload);
    }

    pub fn begin_stop(&mut self, node: usize) {
        self.give(node, Input::Stop);
    }

    /// Returns when another daemon could run.
    pub fn stop(&mut self, node: usize) {
        let began = self.now;
        if self[node].is_running() {
            self.begin_stop(node);
        }
        self.until("the daemon exits", |network| !network[node].is_running());
        assert!(self.now - began < neap_node::STOP_WITHIN);
        self.run_for(START_TAKES);
    }

    pub fn crash(&mut self, node: usize) {
        let now = self[node].clock.at(self.now);
        self[node].kill(now);
        self.run_for(START_TAKES);
    }

    pub fn stall(&mut self, node: usize, span: Span) {
        self[node].is_stalled = true;
        self.run_for(span);
        self[node].is_stalled = false;
    }

    pub fn restart(&mut self, node: usize) {
        self.stop(node);
        self.start(node);
    }
}

/// Asking its nodes.
impl Network {
    fn post(&mut self, node: usize, request: Request) -> ClientId {
        self.last_client.0 += 1;
        let (clocks, client) = (self.clocks(), self.last_client);
        self[node].request(clocks, client, request);
        self.last_client
    }

    pub fn ask(&mut self, node: usize, request: Request) -> Answer {
        let [answer] = self.ask_at_once(node, [request]);
        answer
    }

    /// The node gets all the requests in one turn.
    pub fn ask_at_once<const N: usize>(&mut self, node: usize, requests: [Request; N]) -> [Answer; N] {
        requests.map(|request| self.post(node, request)).map(|client| {
            self.until("it answers", |network| network[node].answers.contains_key(&client));
            self[node].answers.remove(&client).unwrap()
        })
    }

    /// Starts work that talks to the node as a command does.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        node: usize,
        work: impl FnOnce(&dyn Daemon) -> T + Send + 'static,
    ) -> Job<T> {
        let job = self.threads.start(self.now, node, work);
        self.serve_commands();
        job
    }

    pub fn spawn_neap(&mut self, node: usize, command: &'static str) -> Job<Outcome> {
        self.spawn(node, |daemon| commands::execute(daemon, command))
    }

    #[track_caller]
    pub fn finish<T>(&mut self, job: Job<T>) -> T {
        let mut result = None;
        self.until("the command ends", |_| {
            result = job.try_recv().ok();
            result.is_some()
        });
        result.unwrap()
    }

    #[track_caller]
    pub fn try_neap(&mut self, node: usize, command: &'static str) -> Outcome {
        let job = self.spawn_neap(node, command);
        self.finish(job)
    }

    #[track_caller]
    pub fn neap(&mut self, node: usize, command: &'static str) -> String {
        self.try_neap(node, command).unwrap()
    }

    /// The command must fail with these words. Gives its error.
    #[track_caller]
    pub fn refused(&mut self, node: usize, command: &'static str, words: &str) -> String {
        let error = self.try_neap(node, command).unwrap_err();
        assert!(error.contains(words), "{error}");
        error
    }

    /// The verdict of a `neap drain`, and its words.
    pub fn verdict(&mut self, node: usize, command: &'static str) -> (neap_cli::check::Verdict, String) {
        let job = self.spawn(node, move |daemon| commands::report(daemon, command));
        let report = self.finish(job);
        (report.verdict.expect(&report.message), report.message)
    }

    /// Drains the node or a tunnel, without the command's checks.
    pub fn drain(&mut self, node: usize, peer: Option<&str>) {
        assert!(matches!(
            self.ask(node, Request::Drain { peer: peer.map(String::from) }),
            Answer::Drained(_)
        ));
    }

    pub fn status(&self, node: usize) -> Status {
        let Answer::Status(status) = self[node].read(self.now, &Request::Status) else { unreachable!() };
        *status
    }

    pub fn peers(&self, node: usize) -> Vec<Peer> {
        let Answer::Peers(peers) = self[node].read(self.now, &Request::Peers) else { unreachable!() };
        peers
    }

    pub fn peer(&self, node: usize, name: &str) -> Peer {
        self.peers(node).into_iter().find(|peer| peer.interface == name).unwrap()
    }

    pub fn why(&self, node: usize, destination: &str) -> Option<Explanation> {
        let question = Request::Why { destination: destination.into(), local: true, sender: <_>::default() };
        let Answer::Explained(why) = self[node].read(self.now, &question) else { return None };
        Some(*why)
    }

    /// The node to which another sends new connections for the address.
    pub fn server_of(&self, node: usize, address: &str) -> usize {
        self.why(node, address).map_or(0, |why| why.id.into())
    }

    /// Waits until all of a node's traffic for another leaves by the tunnel to this neighbour.
    pub fn until_way_is(&mut self, from: usize, by: usize, to: usize) {
        self.until(&format!("the way from {from} to {to} is by {by}"), |network| {
            let paths = network.why(from, &format!("node{to}")).map(|why| why.paths).unwrap_or_default();
            paths.iter().map(|path| network.peer(from, &path.interface).neighbour_id).eq([Some(by as u16)])
        });
    }
}

/// Its traffic.
impl Network {
    /// Starts a stream to a node's own IPv4 address, with so many bytes in each datagram.
    pub fn stream(&mut self, from: usize, to: usize, size: usize) -> StreamId {
        let stream = self.stream_to(from, to, &format!("10.9.0.{to}"));
        self[stream].size = size;
        stream
    }

    /// Starts so many streams of large datagrams, each at this rate.
    pub fn load(&mut self, from: usize, to: usize, address: &str, count: usize, mbit: f64) -> Vec<StreamId> {
        let start = |_| {
            let (stream, every) = (self.stream_to(from, to, address), (1100.0 * 8.0 / mbit) as u64);
            self[stream].size = 1100;
            self[stream].every = Span(every);
            self[stream].next = self.now + Span(self.rng.random_range(0..every));
            stream
        };
        (0..count).map(start).collect()
    }

    pub fn stream_to(&mut self, from: usize, to: usize, address: &str) -> StreamId {
        let (id, first) = (StreamId(self.streams.len()), self.now + Span(self.rng.random_range(0..2000)));
        self.streams.push(Stream::new(id, first, from, to, address.parse().unwrap()));
        id
    }

    /// Starts streams both ways between two nodes, over both IP versions.
    pub fn streams_between(&mut self, a: usize, b: usize) -> [StreamId; 4] {
        let ways = [(a, b, "10.9.0."), (a, b, "fd00:9::"), (b, a, "10.9.0."), (b, a, "fd00:9::")];
        ways.map(|(from, to, network)| self.stream_to(from, to, &format!("{network}{to}")))
    }

    /// Waits until the streams have flowed for a while, and counts the datagrams up to now that never arrived.
    #[track_caller]
    pub fn lost(&mut self, streams: &[StreamId]) -> usize {
        let mut lost = 0;
        for &id in streams {
            let sent = self[id].sent.len();
            self.until(&format!("{} flows", self[id]), |network| {
                network[id].arrived_since(sent).count() > 50
            });
            assert_eq!(self[id].errors, 0, "{} had errors", self[id]);
            lost += sent - (self[id].arrived_since(0).count() - self[id].arrived_since(sent).count());
        }
        lost
    }

    /// Says when the streams' missing datagrams were sent, and what each running daemon has dropped.
    pub fn losses(&self, streams: &[StreamId]) -> String {
        let gaps = streams.iter().map(|&id| &self[id]).filter_map(|stream| {
            let numbers = 0..*stream.arrived.last_key_value()?.0;
            let missing = Vec::from_iter(numbers.filter(|it| !stream.arrived.contains_key(it)));
            let [first, last] = [missing.first()?, missing.last()?].map(|&it| stream.sent[it].0 / 1000);
            Some(format!("{stream} lacks {} of {first}..={last} ms", missing.len()))
        });
        let running = (1..=self.machines.len()).filter(|&node| self[node].is_running());
        let drops = running.flat_map(|node| {
            let counters = serde_json::to_value(self.status(node).counters.data).unwrap();
            let drops =
                counters.as_object().unwrap().iter().filter(|it| it.0.ends_with("_drops") && *it.1 != 0);
            Vec::from_iter(drops.map(|(name, count)| format!("node {node} has {count} {name}")))
        });
        Vec::from_iter(gaps.chain(drops)).join("; ")
    }

    /// Waits until the streams have lost nothing for a second, and gives how many datagrams they lost before.
    #[track_caller]
    pub fn until_nothing_is_lost(&mut self, streams: &[StreamId]) -> usize {
        let (mut lost, mut since) = (self.lost(streams), self.now);
        self.until("nothing is being lost", |network| {
            let latest = network.lost(streams);
            if std::mem::replace(&mut lost, latest) != latest {
                since = network.now;
            }
            network.now - since > Span::secs(1)
        });
        lost
    }
}

impl Index<usize> for Network {
    type Output = Machine;

    fn index(&self, node: usize) -> &Machine {
        &self.machines[node - 1]
    }
}

impl IndexMut<usize> for Network {
    fn index_mut(&mut self, node: usize) -> &mut Machine {
        &mut self.machines[node - 1]
    }
}

impl Index<StreamId> for Network {
    type Output = Stream;

    fn index(&self, id: StreamId) -> &Stream {
        &self.streams[id.0]
    }
}

impl IndexMut<StreamId> for Network {
    fn index_mut(&mut self, id: StreamId) -> &mut Stream {
        &mut self.streams[id.0]
    }
}
