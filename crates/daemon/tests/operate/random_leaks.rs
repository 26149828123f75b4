//! Random changes of hosts, restarts and reloads under traffic, after which nothing may have left in the clear.
//!
//! The Internet is a host of its own, and counts what reaches it. So nothing that is done to a node can hide a leak.
//! `LEAK_SEEDS=A..B` plays other seeds.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, setns};
use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use socket2::{Domain, Socket, Type};

use crate::exits::SERVERS;
use crate::{NEAP, World, together};

/// Node 1 has a container behind it, node 2 has a LAN, and node 3 is an exit, which node 1 uses in every second seed.
const NODES: [usize; 3] = [1, 2, 3];
const TUNNELS: [(usize, usize); 3] = [(1, 2), (2, 3), (1, 3)];
const INTERNET: usize = 4;
const CONTAINER: usize = 5;
const LAN_HOST: usize = 6;

const PORT: u16 = 7777;
const SERVED: [&str; 2] = ["10.60.1.9", "fd60:0:1::9"];
/// What lies behind each node: a host, and an address that nobody has.
const NETWORKS: [&[&str]; 3] = [
    &["10.50.1.9", "fd50:0:1::9", "10.50.2.9", "fd50:0:2::9"],
    &["10.60.1.9", "fd60:0:1::9", "10.60.2.9", "fd60:0:2::9"],
    &[],
];
const STEPS: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Step {
    Stop(Signal),
    Start,
    Reload,
    Reboot,
    /// The firewall is emptied, and perhaps loaded again from a copy that was saved earlier.
    Flush {
        restore: bool,
    },
    /// A script that may fail.
    Script(&'static str),
    Mend,
}

const CHOICES: [Step; 22] = [
    Step::Stop(Signal::SIGKILL),
    Step::Stop(Signal::SIGTERM),
    Step::Start,
    Step::Start,
    Step::Reload,
    Step::Reboot,
    Step::Flush { restore: false },
    Step::Flush { restore: true },
    Step::Script("ip link set neap0 down"),
    Step::Script("ip link delete neap0"),
    Step::Script("ip route flush proto 78; ip -6 route flush proto 78"),
    Step::Script("ip address flush dev neap0"),
    Step::Script("ip rule add pref 5 fwmark 0x500 lookup 100; ip -6 rule add pref 5 fwmark 0x500 lookup 100"),
    Step::Script(
        "ip rule add pref 5 from 198.18.0.0/16 lookup 100; ip -6 rule add pref 5 from 2001:db8::/32 lookup 100",
    ),
    Step::Script("ip link set lan down"),
    Step::Script("ip address flush dev lan scope global"),
    Step::Script("ip link set to1 down || ip link set to2 down"),
    Step::Script("ip link set to3 down || ip link set to2 down"),
    Step::Script("ip route delete default dev uplink; ip -6 route delete default dev uplink"),
    Step::Mend,
    Step::Mend,
    Step::Mend,
];

/// What another program may delete, for one IP version. `one` picks a line at random.
const DELETIONS: [&str; 7] = [
    "$ip rule flush proto 78",
    "$ip rule flush table 6328",
    "$ip rule delete proto 78 pref $($ip rule show proto 78 | one | cut -d: -f1)",
    "$ip route flush table all proto 78",
    "$ip route flush table 6328",
    "$ip route delete table 6328 $($ip route show table 6328 | one)",
    "$ip link delete neap-sink",
];

/// Connected sockets of the exit's client, by how long they are kept.
type Calls = Mutex<BTreeMap<u32, Vec<Socket>>>;

struct Fleet {
    world: World,
    uses_exit: bool,
    calls: Arc<Calls>,
    is_running: [bool; 4],
}

impl Fleet {
    fn new(uses_exit: bool) -> Self {
        let mut world = World::new(LAN_HOST, &TUNNELS);
        TUNNELS.iter().for_each(|&(a, b)| world.plug(a, b));
        for node in NODES {
            world.plug_named((INTERNET, &format!("to{node}")), (node, "uplink"));
            world.run(INTERNET, &format!("ip address add 198.18.{node}.1/24 dev to{node}"));
            world.run(INTERNET, &format!("ip address add 2001:db8:{node}::1/64 dev to{node} nodad"));
            world.run(INTERNET, &format!("ip address add fe80::1/64 dev to{node} nodad"));
            world.run(node, "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
            world.keep_state(node);
        }
        for (host, node, net) in [(CONTAINER, 1, 50), (LAN_HOST, 2, 60)] {
            world.plug_named((host, "eth"), (node, "lan"));
            world.run(
                host,
                &format!("ip address add 10.{net}.1.9/24 dev eth; ip route add default via 10.{net}.1.1"),
            );
            world.run(host, &format!("ip address add fd{net}:0:1::9/64 dev eth nodad"));
            world.run(host, &format!("ip route add default via fd{net}:0:1::1"));
            world.configure(node, &format!("announce = ['10.{net}.0.0/16', 'fd{net}::/32']"));
        }
        world.configure(3, "announce = ['0.0.0.0/0', '::/0']");
        if uses_exit {
            world.configure(1, "accept = ['0.0.0.0/0', '::/0']");
        }
        let [server4, server6] = SERVERS;
        world.run(
            INTERNET,
            &format!(
                "ip address add {server4} dev lo && ip address add {server6} dev lo &&
                ip route add 10.50.0.0/16 via 198.18.3.2 && ip route add fd50::/32 via 2001:db8:3::2"
            ),
        );
        // The sets say what leaked, and from where.
        world.run(
            INTERNET,
            &format!(
                "nft 'table inet t {{ set v4 {{ type ifname . ipv4_addr . ipv4_addr; flags dynamic; }};
                set v6 {{ type ifname . ipv6_addr . ipv6_addr; flags dynamic; }};
                chain c {{ type filter hook prerouting priority 0;
                iifname to3 ip daddr {server4} accept; iifname to3 ip6 daddr {server6} accept;
                meta l4proto != {{ tcp, udp }} accept; th dport {PORT} counter;
                th dport {PORT} add @v4 {{ iifname . ip saddr . ip daddr }};
                th dport {PORT} add @v6 {{ iifname . ip6 saddr . ip6 daddr }}; }}; }}'"
            ),
        );
        NODES.into_iter().for_each(|node| world.start(node));
        let mut fleet = Self { world, uses_exit, calls: Arc::default(), is_running: [true; 4] };
        fleet.calm();
        fleet
    }

    fn mend(&mut self, node: usize) {
        let net = 40 + 10 * node;
        let script = format!(
            "for link in uplink lan to1 to2 to3; do ip link set $link up; done
            ip address replace 198.18.{node}.2/24 dev uplink; ip address replace 2001:db8:{node}::2/64 dev uplink nodad
            for table in main 100; do
                ip route replace default via 198.18.{node}.1 table $table metric 1024
                ip route replace default via 2001:db8:{node}::1 table $table metric 1024
            done
            ip address replace 10.{net}.1.1/24 dev lan; ip address replace fd{net}:0:1::1/64 dev lan nodad
            for ip in 'ip -4' 'ip -6'; do while $ip rule delete pref 5 lookup 100; do :; done; done"
        );
        self.world.run(node, &script);
    }

    fn start(&mut self, node: usize) {
        if !self.is_running[node] || self.world.has_exited(node) {
            self.world.start(node);
            self.is_running[node] = true;
        }
    }

    fn stop(&mut self, node: usize, signal: Signal) {
        if std::mem::take(&mut self.is_running[node]) && !self.world.has_exited(node) {
            self.world.signal(node, signal);
            self.world.reap(node);
        }
    }

    /// Mends every host, and waits until each node reaches every network again. So a black hole fails the test too.
    fn calm(&mut self) {
        NODES.into_iter().for_each(|node| self.mend(node));
        let pairs = [
            (CONTAINER, SERVED),
            (3, SERVED),
            (3, ["10.50.1.9", "fd50:0:1::9"]),
            (2, ["10.9.0.3", "fd00:9::3"]),
        ];
        for (from, to) in pairs.into_iter().chain(self.uses_exit.then_some((CONTAINER, SERVERS))) {
            for address in to {
                let deadline = Instant::now() + Duration::from_secs(30);
                while self.world.attempt(from, &format!("ping -c1 -W0.2 {address}")).is_err() {
                    assert!(Instant::now() < deadline, "host {from} no longer reaches {address}");
                    // A service manager would start again a daemon whose device was deleted.
                    NODES.into_iter().for_each(|node| self.start(node));
                }
            }
        }
        if self.uses_exit {
            let ways = || SERVERS.map(|it| self.world.way(1, it));
            self.world.until("the exit is in use", || ways() == ["overlay"; 2]);
        }
    }

    fn delete(&mut self, node: usize, deletion: &str, pick: u16) {
        let one = format!("one() {{ awk '{{ line[NR] = $0 }} END {{ print line[{pick} % NR + 1] }}'; }}");
        let _ = self.world.attempt(node, &format!("{one}; for ip in 'ip -4' 'ip -6'; do {deletion}; done"));
    }

    fn play(&mut self, node: usize, step: Step) {
        let (saved, config) = (self.world.path(node, "nft"), self.world.path(node, "toml"));
        match step {
            Step::Stop(signal) => self.stop(node, signal),
            Step::Start => self.start(node),
            Step::Reload => {
                let (text, extra) =
                    (self.world.read(node, "toml"), format!("addresses = ['10.8.0.{node}', "));
                let (from, to) = if text.contains(&extra) {
                    (&*extra, "addresses = [")
                } else {
                    ("addresses = [", &*extra)
                };
                fs::write(config, text.replace(from, to)).unwrap();
                let _ = self.world.try_neap(node, "reload");
            }
            Step::Reboot => {
                self.stop(node, Signal::SIGTERM);
                self.world.run(
                    node,
                    &format!(
                        "ip link set uplink down; ip link set lan down; nft flush ruleset
                        {NEAP} lift || exit
                        {NEAP} guard --config {config:?}"
                    ),
                );
                self.mend(node);
            }
            Step::Flush { restore } => {
                let old = if restore { self.world.read(node, "nft") } else { String::new() };
                fs::write(&saved, format!("flush ruleset\n{old}")).unwrap();
                let now = self.world.run(node, "nft list ruleset");
                self.world.run(node, &format!("nft -f {saved:?}"));
                fs::write(&saved, now).unwrap();
            }
            Step::Script(script) => _ = self.world.attempt(node, script),
            Step::Mend => self.mend(node),
        }
    }

    /// Sockets of each kind that routing treats differently: plain, marked, on the uplink's address, and on other hosts.
    /// Each comes with its destinations.
    fn senders(&self) -> Vec<(UdpSocket, Vec<IpAddr>)> {
        let servers = |node| SERVERS.into_iter().filter(move |_| node == 1 && self.uses_exit);
        let all = |node| destinations(node).chain(servers(node).map(|it| it.parse().unwrap())).collect();
        let bind = |host, address: &str| self.world.within(host, || UdpSocket::bind((address, 0)).unwrap());
        let mut sockets = vec![(bind(CONTAINER, "::"), all(1)), (bind(LAN_HOST, "::"), all(2))];
        for node in NODES {
            let marked = bind(node, "::");
            setsockopt(&marked, sockopt::Mark, &0x500).unwrap();
            let public = [format!("::ffff:198.18.{node}.2"), format!("2001:db8:{node}::2")];
            let others = public.map(|it| bind(node, &it)).into_iter().chain([marked]);
            sockets.extend(others.map(|it| (it, all(node))));
            sockets.push((bind(node, "::"), all(node)));
        }
        sockets.iter().for_each(|(socket, _)| socket.set_nonblocking(true).unwrap());
        sockets
    }
}

/// A gateway's own way to its own network is none of the overlay's business, so that network is left out.
fn destinations(from: usize) -> impl Iterator<Item = IpAddr> {
    let networks = NODES.into_iter().filter(move |&node| node != from).flat_map(|node| NETWORKS[node - 1]);
    let nodes = NODES.into_iter().flat_map(|node| [format!("10.9.0.{node}"), format!("fd00:9::{node}")]);
    networks.map(|it| it.to_string()).chain(nodes).map(|it| it.parse().unwrap())
}

/// Connects new sockets to the Internet, and sends by all that are open. A socket keeps the source that it got at
/// first, so every second round's are kept twice as long, every fourth's four times as long, and so on.
fn call(calls: &Calls, round: u32) {
    let connect = |server: &str, kind: Type| {
        let to = SocketAddr::new(server.parse().unwrap(), PORT);
        let socket = Socket::new(Domain::for_address(to), kind.nonblocking(), None).unwrap();
        let _ = socket.connect(&to.into());
        socket
    };
    let mut calls = calls.lock().unwrap();
    let new = SERVERS.into_iter().flat_map(|it| [Type::DGRAM, Type::STREAM].map(|kind| connect(it, kind)));
    calls.insert(round.trailing_zeros(), new.collect());
    calls.values().flatten().for_each(|it| _ = it.send(b"secret"));
}

/// Ends the traffic even when a check fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn play(seed: u64) {
    let uses_exit = seed % 2 == 1;
    let (mut rng, mut fleet) = (ChaCha8Rng::seed_from_u64(seed), Fleet::new(uses_exit));
    let mut deleter = ChaCha8Rng::seed_from_u64(!seed);
    let client = fleet.world.within(1, || fs::File::open("/proc/thread-self/ns/net").unwrap());
    let calls = fleet.calls.clone();
    let (senders, has_ended) = (fleet.senders(), AtomicBool::new(false));
    thread::scope(|scope| {
        let _ending = Ending(&has_ended);
        scope.spawn(|| {
            setns(client, CloneFlags::CLONE_NEWNET).unwrap();
            for round in (1..).take_while(|_| !has_ended.load(Relaxed)) {
                for (socket, destinations) in &senders {
                    destinations.iter().for_each(|&to| _ = socket.send_to(b"secret", (to, PORT)));
                    thread::sleep(Duration::from_micros(200));
                }
                if uses_exit {
                    call(&calls, round);
                }
            }
        });
        let check = |fleet: &Fleet| {
            let seen = || fleet.world.run(INTERNET, "nft list table inet t");
            assert!(
                fleet.world.counted(INTERNET) == [0],
                "LEAK_SEEDS={seed}..{} leaks:\n{}",
                seed + 1,
                seen()
            );
        };
        for _ in 0..STEPS {
            let (node, step) = (*NODES.choose(&mut rng).unwrap(), *CHOICES.choose(&mut rng).unwrap());
            println!("seed {seed}: node {node}: {step:?}");
            fleet.play(node, step);
            if deleter.random_ratio(1, 3) {
                let (node, deletion) =
                    (if uses_exit { 1 } else { node }, DELETIONS.choose(&mut deleter).unwrap());
                println!("seed {seed}: node {node}: {deletion}");
                fleet.delete(node, deletion, deleter.random());
            }
            // Most steps follow at once, and some after the daemons' own timers have run out.
            thread::sleep(Duration::from_secs_f64(5.0 * rng.random::<f64>().powi(12)));
            check(&fleet);
        }
        fleet.calm();
        check(&fleet);
    });
    for (node, address) in [(2, "198.18.2.1"), (2, "2001:db8:2::1")] {
        let before = fleet.world.counted(INTERNET);
        fleet
            .world
            .within(node, || UdpSocket::bind("[::]:0").unwrap().send_to(b"public", (address, PORT)).unwrap());
        fleet
            .world
            .until("the Internet counts what is meant for it", || fleet.world.counted(INTERNET) > before);
    }
}

#[test]
fn nothing_leaves_in_the_clear_through_random_changes_restarts_and_reloads() {
    let _together = together();
    let chosen = std::env::var("LEAK_SEEDS").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("LEAK_SEEDS is like 10..20");
        Range { start: first.parse().unwrap(), end: end.parse().unwrap() }
    });
    // Most of a seed's time is spent waiting, so two play at once.
    for pair in Vec::from_iter(chosen.unwrap_or(0..2)).chunks(2) {
        thread::scope(|scope| pair.iter().for_each(|&seed| _ = scope.spawn(move || play(seed))));
    }
}
