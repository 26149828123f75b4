//! The pools' real logic in virtual time, under random faults, beside a ledger of all that was confirmed.
//!
//! Nodes 1 to 3 are the gateways of the pool `web`, node 3 is also that of `db`, and node 4 is only a neighbour. Routes and tunnels
//! are a model. `NEAP_SEEDS=0..100000` plays other seeds, and a single one is traced.

mod ledger;
mod node;
mod server;

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use jiff::Timestamp;
use neap_config::keys::{PrivateKey, PublicKey};
use neap_config::policy::{Format, Policy, SigningKey, seal};
use neap_core::{NodeId, Span, Time};
use neap_pool::{Bearings, Question, Refusal, Reply, Request, Seat, Token};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::ledger::Ledger;
use self::node::Node;
use self::server::{Server, State};

const STEP: Span = Span::millis(100);
const GONE_AFTER: Span = Span::secs(8);
const NODES: usize = 4;
const SERVERS: usize = 7;
const POOLS: [(&str, &[usize]); 2] = [("web", &[0, 1, 2]), ("db", &[2])];

static KEYS: LazyLock<[PrivateKey; NODES]> =
    LazyLock::new(|| [1, 2, 3, 4].map(|it| PrivateKey::new([it; 32])));
/// Each version lets both pools have one more member, and gives each gateway one more id.
static POLICIES: LazyLock<[Arc<Policy>; 3]> = LazyLock::new(|| [1, 2, 3].map(policy));
static TOKENS: LazyLock<[Token; 2]> = LazyLock::new(|| {
    let bearings = Bearings { policy_keys: Vec::new(), sealed: false, ranges: Vec::new(), seeds: Vec::new() };
    let write = |pool| Token::write(&SigningKey::new(&[7; 32]), &[8; 32], pool, Timestamp::MAX, &bearings);
    POOLS.map(|(pool, _)| Token::read(write(pool).as_bytes()).unwrap())
});

fn policy(version: usize) -> Arc<Policy> {
    let nodes = Vec::from_iter((1..=NODES).map(|id| format!("{id} = {{ name = 'node{id}' }}"))).join(", ");
    let mut body = format!("version = {version}\nnodes = {{ {nodes} }}\nmay_announce = {{}}\n");
    for (number, (name, gateways)) in POOLS.into_iter().enumerate() {
        let block = |&node: &usize| {
            let (gateway, first, key) = (node + 1, 100 * number + 10 * (node + 1), KEYS[node].public);
            format!(
                "{{ gateway = {gateway}, first = {first}, last = {}, keys = ['{key}'] }}",
                first + version - number
            )
        };
        body += &format!(
            "[[pool]]\nname = '{name}'\nsite = '{name}'\nsize = {}\ngone_after_s = {}\ngateways = {:?}\nblocks = [{}]\n",
            version + 1 - number,
            GONE_AFTER.as_secs(),
            Vec::from_iter(gateways.iter().map(|it| it + 1)),
            Vec::from_iter(gateways.iter().map(block)).join(", ")
        );
    }
    let text = seal(Format::Directory, &body, &[], &SigningKey::new(&[7; 32]));
    Policy::parse("policy".as_ref(), &text).unwrap().into()
}

enum Message {
    /// It has the number of the server's process, whose socket the reply goes to.
    Request {
        node: usize,
        process: u32,
        request: Request,
    },
    Reply {
        node: usize,
        caller: (PublicKey, u32),
        reply: Reply,
    },
    /// Each of these two has the asker, and the number of its run.
    Question((usize, u32), Question),
    Answer((usize, u32), Question, Option<Vec<u8>>),
}

struct World {
    rng: ChaCha8Rng,
    now: Time,
    nodes: [Node; NODES],
    servers: [Server; SERVERS],
    under_way: Vec<(Time, Message)>,
    loss: f64,
    ledger: Ledger,
    /// The last line of the trace, if there is one.
    trace: Option<String>,
}

impl World {
    /// In half of the worlds there are no partitions and no old or empty disks, so the ledger excuses less.
    fn new(seed: u64) -> Self {
        let (rng, now) = (ChaCha8Rng::seed_from_u64(seed), Time(0) + Span::secs(100));
        let (nodes, servers) = (std::array::from_fn(|it| Node::new(it, now)), Default::default());
        Self {
            rng,
            now,
            nodes,
            servers,
            under_way: Vec::new(),
            loss: 0.0,
            ledger: Ledger::new(seed.is_multiple_of(2)),
            trace: None,
        }
    }

    fn send(&mut self, message: Message) {
        let delay = Span(STEP.0 * self.rng.random_range(1..=2));
        self.under_way.push((self.now + delay, message));
    }

    fn are_joined(&self, a: usize, b: usize) -> bool {
        self.nodes[a].is_awake() && self.nodes[b].is_awake() && self.nodes[a].side == self.nodes[b].side
    }

    fn deliver(&mut self, message: Message) {
        let (now, is_lost) = (self.now, self.rng.random_bool(self.loss));
        let reaches = |server: &Server, node: &Node| !is_lost && server.side.is_none_or(|it| it == node.side);
        match message {
            Message::Request { node, process, request } => {
                let key = request.pass().key;
                let caller = self.servers.iter().find(|it| it.key() == Some(key));
                if caller.is_some_and(|it| reaches(it, &self.nodes[node]))
                    && let Some(reply) = self.nodes[node].hear(now, process, request)
                {
                    self.send(Message::Reply { node, caller: (key, process), reply });
                }
            }
            Message::Reply { node, caller: (key, process), reply } => {
                let server =
                    self.servers.iter_mut().find(|it| it.key() == Some(key) && it.process == process);
                if let Some(server) = server.filter(|it| reaches(it, &self.nodes[node])) {
                    server.hear(now, node, reply, &mut self.ledger);
                }
            }
            Message::Question(asker, question) => {
                let node = usize::from(question.node.0) - 1;
                // An errand is repeated, so loss only makes it slow.
                if is_lost {
                    return self.send(Message::Question(asker, question));
                }
                let answer =
                    self.are_joined(asker.0, node).then(|| self.nodes[node].answer(&question.errand));
                self.send(Message::Answer(asker, question, answer));
            }
            Message::Answer((node, run), question, answer) => {
                self.nodes[node].hear_answer(now, run, question, answer)
            }
        }
    }

    /// The seats of the members that have a tunnel to a gateway on this node's side.
    fn routed_members(&self, node: usize, guests: &[Vec<Arc<Seat>>]) -> Vec<Arc<Seat>> {
        let has_tunnel = |server: &Server, seat: &Arc<Seat>| {
            let near = server.side.is_none_or(|it| it == self.nodes[node].side);
            near && (0..NODES).any(|it| self.are_joined(node, it) && guests[it].contains(seat))
        };
        self.servers
            .iter()
            .filter_map(|it| it.running().filter(|seat| has_tunnel(it, seat)).cloned())
            .collect()
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        if let Some(last) = &mut self.trace {
            let nodes = self.nodes.iter().map(Node::describe);
            let line =
                Vec::from_iter(nodes.chain(self.servers.iter().filter_map(Server::describe))).join(" | ");
            if std::mem::replace(last, line) != *last {
                println!("{:.1} {last}", now.0 as f64 / 1e6);
            }
        }
        for (_, message) in Vec::from_iter(self.under_way.extract_if(.., |it| it.0 <= now)) {
            self.deliver(message);
        }
        let guests = Vec::from_iter(self.nodes.iter().map(Node::guests));
        for node in 0..NODES {
            self.ledger.note_gateways(now, (1..NODES).all(|it| self.are_joined(0, it)));
            let members = self.routed_members(node, &guests);
            members.iter().filter(|_| node == NODES - 1).for_each(|seat| self.ledger.note_life(now, seat));
            let peers = Vec::from_iter((0..NODES).filter(|&it| it != node && self.are_joined(node, it)));
            let offered =
                peers.iter().map(|&it| self.nodes[it].version).max().filter(|_| self.rng.random_bool(0.03));
            offered.into_iter().for_each(|version| self.nodes[node].follow(version));
            let routed = peers.iter().map(|&it| NodeId(it as u16 + 1)).chain(members.iter().map(|it| it.id));
            let messages = self.nodes[node].step(now, &BTreeSet::from_iter(routed), &members, &mut self.rng);
            self.nodes[node].members().for_each(|seat| self.ledger.note_given(now, seat));
            for message in messages {
                if let Message::Reply { reply: Reply::Seated(_), .. } = &message {
                    // The worst moment for a crash is that at which an answer has just left.
                    self.nodes[node].is_doomed |= self.loss > 0.0 && self.rng.random_bool(0.02);
                }
                self.send(message);
            }
        }
        for number in 0..SERVERS {
            let server = &mut self.servers[number];
            let has_tunnel = |node: usize, seat: &Arc<Seat>| guests[node].contains(seat);
            for (node, request) in server.step(now, has_tunnel, &mut self.ledger) {
                self.send(Message::Request { node, process: self.servers[number].process, request });
            }
        }
    }

    fn disturb(&mut self) {
        let Self { rng, now, nodes, servers, ledger, .. } = self;
        let gateway = rng.random_range(0..if ledger.is_strict { NODES - 1 } else { NODES });
        let (node, server) = (&mut nodes[gateway], &mut servers[rng.random_range(0..SERVERS)]);
        match rng.random_range(0..24) {
            0..6 if server.running().is_none() => {
                let (pool, name) =
                    (usize::from(rng.random_bool(0.25)), ["a", "b", "c", "d", "E", "e"].choose(rng));
                server.join(pool, name.unwrap(), PublicKey(rng.random()));
            }
            6..11 => server.start(),
            11 | 12 => server.stop(),
            13 => server.leave(ledger),
            14 => node.is_doomed = true,
            15..18 => node.start(*now, if ledger.is_strict { 0 } else { rng.random_range(0..3) }),
            18 => node.is_paused ^= true,
            19 => node.clock_s = rng.random_range(-3600..3600),
            20 => node.is_disk_full = rng.random_bool(0.3),
            21 if node.is_awake() => node.follow((node.version + 1).min(POLICIES.len())),
            22 => self.loss = if rng.random() { 0.25 } else { 0.0 },
            23 if !ledger.is_strict => {
                let sides = rng.random_range(1..=2);
                nodes.iter_mut().for_each(|it| it.side = rng.random_range(0..sides));
                servers
                    .iter_mut()
                    .for_each(|it| it.side = rng.random_bool(0.7).then(|| rng.random_range(0..sides)));
            }
            _ => {}
        }
        ledger.version = nodes.iter().map(|it| it.version).fold(ledger.version, usize::max);
    }

    /// Once all is mended, no id or name has two holders, and whoever still waits has a reason to.
    fn check_recovery(&mut self) {
        self.loss = 0.0;
        self.servers.iter_mut().for_each(|it| it.side = None);
        for node in &mut self.nodes {
            (node.side, node.is_paused, node.is_disk_full) = (0, false, false);
            node.start(self.now, 0);
            node.follow(self.ledger.version);
        }
        self.servers.iter_mut().for_each(Server::start);
        (0..(GONE_AFTER * 6).0 / STEP.0).for_each(|_| self.step());
        let guests = Vec::from_iter(self.nodes.iter().map(Node::guests));
        let members = self.routed_members(0, &guests);
        let names = BTreeSet::from_iter(members.iter().map(|it| it.pass.name.to_lowercase()));
        assert_eq!(
            [names.len(), BTreeSet::from_iter(members.iter().map(|it| it.id)).len()],
            [members.len(); 2]
        );
        for server in &self.servers {
            let Some(pass) = server
                .pass
                .as_ref()
                .filter(|_| matches!(server.state, State::Starting(_) | State::Running(_)))
            else {
                continue;
            };
            let pool = &POLICIES[self.ledger.version - 1].pools[server.pool];
            let is_full =
                members.iter().filter(|it| it.pass.invitation.pool == pool.name).count() >= pool.size.into();
            match server.running().filter(|it| members.contains(it)) {
                Some(seat) => assert!(
                    POOLS[server.pool].1.iter().all(|&it| guests[it].contains(seat)),
                    "{} lacks a tunnel",
                    seat.id
                ),
                None => assert!(
                    is_full || names.contains(&pass.name.to_lowercase()),
                    "{} is locked out: {:?}",
                    pass.name,
                    server.refusal
                ),
            }
        }
    }
}

/// Names the seed of a world whose check fails.
struct Seed(u64);

impl Drop for Seed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("to repeat this, set NEAP_SEEDS={}..{}", self.0, self.0 + 1);
        }
    }
}

fn play(seed: u64, is_traced: bool) -> World {
    let (_seed, mut world) = (Seed(seed), World::new(seed));
    world.trace = is_traced.then(String::new);
    for _ in 0..120 {
        world.disturb();
        (0..world.rng.random_range(0..12)).for_each(|_| world.step());
    }
    world.check_recovery();
    world
}

#[test]
#[should_panic(expected = "the id 11 is given twice")]
fn a_seat_outlasts_a_stale_row_though_its_gateway_has_lost_writes_and_its_clock_is_set_back() {
    play(11626, false);
}

#[test]
fn nothing_confirmed_is_undone_nobody_is_evicted_without_cause_and_all_get_back_in() {
    let seeds = std::env::var("NEAP_SEEDS").unwrap_or("0..400".into());
    let (first, end) = seeds.split_once("..").expect("write the seeds like 0..400");
    let (seeds, mut refusals) = (first.parse::<u64>().unwrap()..end.parse().unwrap(), BTreeSet::new());
    for seed in seeds.clone() {
        let world = play(seed, seeds.end == seeds.start + 1);
        refusals.extend(world.servers.iter().filter_map(|it| it.refusal));
    }
    assert!(seeds.count() < 100 || [Refusal::Full, Refusal::Name].iter().all(|it| refusals.contains(it)));
}
