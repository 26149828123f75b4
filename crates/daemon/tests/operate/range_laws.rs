//! Draws hosts at random, and sends real packets from each with its ranges and with none. A range must stop just what it
//! is meant to, and change nothing else. `NEAP_SEED=N` draws other hosts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::{fs, thread};

use ipnet::IpNet;
use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::seal::Wire;
use crate::{World, together};

const SPACE: &str = "10.64.0.0/16";
const STAGES: [&str; 3] = ["running", "with only its seal", "after a boot"];
const HOSTS: u64 = 12;

#[derive(Debug)]
struct Host {
    has_own_table: bool,
    ranges: BTreeSet<IpNet>,
    /// What it announces, what a live node does, and what the policy lists for a node that never starts.
    own: IpNet,
    heard: IpNet,
    listed: IpNet,
    protected: IpNet,
    /// Each leads to the default gateway, or to a router beside that.
    routes: Vec<(IpNet, &'static str)>,
}

impl Host {
    fn draw(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let around = |network: IpNet, length| IpNet::new_assert(network.addr(), length).trunc();
        // Each has a quarter of the space to lie in.
        let [own, heard, listed, protected] = [0, 64, 128, 192].map(|first: u8| {
            let address = IpAddr::from([10, 64, first + random.random_range(0..64), 0]);
            around(address.into(), random.random_range(19..=21))
        });
        let mut ranges =
            BTreeSet::from_iter([own, heard, listed].into_iter().filter(|_| random.random_bool(0.5)));
        ranges.extend(
            (ranges.is_empty() || random.random_bool(0.7)).then(|| around(own, random.random_range(15..=16))),
        );
        let mut routes = Vec::new();
        let lengths =
            [(own, 14..=22), (own, 22..=22), (heard, 17..=19), (listed, 17..=19), (protected, 18..=19)];
        for (network, lengths) in lengths {
            let (route, router) = (around(network, random.random_range(lengths)), random.random_range(0..2));
            routes.extend(random.random_bool(0.7).then_some((route, ["192.0.2.2", "192.0.2.7"][router])));
        }
        ranges.extend(random.random_bool(0.3).then(|| around(own.broadcast().into(), 22)));
        Self { has_own_table: seed % 2 == 1, ranges, own, heard, listed, protected, routes }
    }

    /// A range stops what lies in it, but for what the node protects, and its network and routes if they are at least as long.
    /// The seal alone lets any route of a host with its own table pass, as that host may go back to another daemon's.
    /// It does the same for any host's own network.
    fn is_stopped(&self, stage: &str, address: IpAddr) -> bool {
        let closest = self.ranges.iter().filter(|it| it.contains(&address)).max_by_key(|it| it.prefix_len());
        let wins = |route, range: IpNet| {
            range.contains(&route)
                || stage == STAGES[1] && (self.has_own_table || self.own.contains(&address))
        };
        let has_route = |range| self.routes.iter().any(|it| it.0.contains(&address) && wins(it.0, range));
        let is_own = |range: IpNet| self.own.contains(&address) && range.contains(&self.own);
        closest
            .is_some_and(|&range| !is_own(range) && !self.protected.contains(&address) && !has_route(range))
    }

    fn write_fleet(&self, world: &World, ranges: &BTreeSet<IpNet>) {
        let [key, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
        let ranges = Vec::from_iter(ranges.iter().map(IpNet::to_string));
        let mut inventory = format!(
            "networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{{id}}'\npolicy.key = {key:?}\nranges = {ranges:?}
            tunnel = [{{ a = 'node1', b = 'node2' }}, {{ a = 'node2', b = 'node3' }}]\n"
        );
        let table = if self.has_own_table { 78 } else { 254 };
        let keys = [
            format!(
                "table = {table}\nconfig.announce = ['{}']\nconfig.protect = ['{}']",
                self.own, self.protected
            ),
            format!("announce_via_default = ['{}']", self.heard),
            format!("announce = ['{}']", self.listed),
        ];
        for (node, keys) in (1..).zip(keys) {
            let [socket, state] = ["sock", "state"].map(|kind| world.path(node, kind));
            inventory += &format!(
                "[[node]]\nname = 'node{node}'\nconfig.control_socket = {socket:?}\nconfig.state_dir = {state:?}\nconfig.{keys}\n"
            );
        }
        fs::write(&file, inventory).unwrap();
        world.neap(1, &format!("keygen --signing {key:?}"));
        world.neap(1, &format!("fleet {file:?} --out {out:?}"));
        for node in [1, 2] {
            fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
            fs::create_dir(world.path(node, "state")).unwrap();
            fs::copy(out.join("fleet.policy"), world.path(node, "state/fleet.policy")).unwrap();
        }
    }

    fn add_routes(&self, world: &World) {
        let routes = self.routes.iter().map(|(to, router)| format!("ip route replace {to} via {router}\n"));
        let rule = if self.has_own_table { "ip rule add lookup 78; ip -6 rule add lookup 78" } else { "" };
        world.run(1, &(String::from_iter(routes) + rule));
    }

    /// The addresses whose datagrams leave in the clear, at each of the [`STAGES`].
    fn play(&self, ranges: &BTreeSet<IpNet>) -> [BTreeSet<IpAddr>; 3] {
        let mut world = World::new(2, &[]);
        world.plug(1, 2);
        world.add_uplink(1);
        self.write_fleet(&world, ranges);
        self.add_routes(&world);
        let wire = Wire::tap(&world, 1);
        let parts = SPACE.parse::<IpNet>().unwrap().subnets(22).unwrap();
        let addresses = Vec::from_iter(parts.map(|it| it.hosts().nth(8).unwrap().to_string()));
        let addresses = Vec::from_iter(addresses.iter().map(String::as_str));
        let leaving = |world: &World| {
            let carried = addresses.iter().zip(wire.carries(world, 1, &addresses));
            BTreeSet::from_iter(carried.filter(|it| it.1).map(|it| it.0.parse().unwrap()))
        };
        [1, 2].into_iter().for_each(|node| world.start(node));
        world.converge();
        let why = format!("why --local {}", self.heard.addr());
        world.until("it is heard", || world.try_neap(1, &why).is_ok_and(|it| it.starts_with("node2")));
        // The kernel has all that the daemon wants once a reload has returned.
        world.neap(1, "reload");
        let running = leaving(&world);

        world.pause(1);
        world.run(1, "ip route flush proto 78 table all");
        let sealed = leaving(&world);
        world.signal(1, Signal::SIGCONT);
        world.neap(1, "reload");
        world.signal(1, Signal::SIGTERM);
        assert!(world.reap(1));

        world.forget_as_at_a_boot(1);
        world.run(
            1,
            "ip route flush root 10.64.0.0/14; ip rule delete lookup 78; ip -6 rule delete lookup 78; true",
        );
        world.guard(1);
        self.add_routes(&world);
        [running, sealed, leaving(&world)]
    }
}

#[test]
fn a_range_stops_what_it_must_and_changes_nothing_else() {
    let _together = together();
    let first = std::env::var("NEAP_SEED").map_or(0, |it| it.parse::<u64>().unwrap() * HOSTS);
    let mut faults = Vec::new();
    for seed in first..first + HOSTS {
        let host = Host::draw(seed);
        let (with, without) = thread::scope(|scope| {
            let without = scope.spawn(|| host.play(&BTreeSet::new()));
            (host.play(&host.ranges), without.join().unwrap())
        });
        for ((stage, with), mut meant) in STAGES.into_iter().zip(with).zip(without) {
            meant.retain(|&it| !host.is_stopped(stage, it));
            if with != meant {
                faults.push(format!(
                    "{host:?}, {stage}: leaks {:?}, and cuts off {:?}",
                    &with - &meant,
                    &meant - &with
                ));
            }
        }
    }
    assert!(faults.is_empty(), "NEAP_SEED={}\n{}", first / HOSTS, faults.join("\n"));
}
