//! What an operator does to running daemons: asks, reloads, drains, and fits them in with other programs.

mod answering;
mod anycast;
mod callers;
mod calls;
mod causes;
mod changing;
mod claims;
mod default_state;
mod delay;
mod draining;
mod exit_checks;
mod exit_seal;
mod exit_table;
mod exits;
mod fitting_in;
mod flows;
mod fragments;
mod gateways;
mod guards;
mod history;
mod holding;
mod leaks;
mod map;
mod measuring;
mod moving;
mod naming;
mod peers_inside;
mod policy;
mod purging;
mod random_leaks;
mod random_sockets;
mod range_laws;
mod ranges;
mod remembering;
mod removing;
mod restarts;
mod room;
mod seal;
mod seeing;
mod serving;
mod sla;
mod sources;
mod standby;
mod standing_aside;
mod stopping;
mod stored;
mod taking_over;
mod tenants;
mod translating;
mod turns;
mod unseen;
mod upheaval;
mod vouching;
mod withdrawing;
#[path = "../world/mod.rs"]
mod world;

use std::collections::BTreeSet;
use std::fs;

use neap_api::control::PeerState;
use turns::{alone, together, with_the_kernel_to_itself};
use world::{NEAP, Process, World};

const SQUARE: [(usize, usize); 4] = [(1, 2), (2, 3), (3, 4), (4, 1)];

impl World {
    /// Two running neighbours, each with these lines in its configuration.
    fn pair(first: &str, second: &str) -> Self {
        Self::prepared(2, &[(1, 2)], |world| {
            world.configure(1, first);
            world.configure(2, second);
        })
    }

    fn reload(&self, node: usize, config: &str) -> Result<String, String> {
        fs::write(self.path(node, "toml"), config).unwrap();
        self.try_neap(node, "reload")
    }

    fn keep_state(&self, node: usize) {
        let dir = self.path(node, "state");
        let config = self.read(node, "toml").replace("/dev/null/unwritable", dir.to_str().unwrap());
        fs::write(self.path(node, "toml"), config).unwrap();
    }

    fn crash_and_start(&mut self, node: usize) {
        self.crash(node);
        self.start(node);
        self.converge();
    }

    /// Has a node's routes leave one tunnel, and then gives it back. Delays here are noise, so routes stay where they are.
    fn route_without(&self, node: usize, interface: &str) {
        let is_up = |node, interface: &str| {
            self.peers(node).iter().any(|it| it.interface == interface && it.state == PeerState::Up)
        };
        let far = interface.strip_prefix("to").unwrap().parse().unwrap();
        self.run(node, &format!("ip link set {interface} down"));
        self.until("it is down", || !is_up(node, interface));
        self.converge();
        self.run(node, &format!("ip link set {interface} up"));
        self.until("both ends are up again", || is_up(node, interface) && is_up(far, &format!("to{node}")));
    }

    /// Has the node forget what a reachable one withdraws, once it has heard of that.
    fn forget_withdrawn(&self, node: usize, what: &str) {
        self.until("the withdrawal is heard", || self.try_neap(node, &format!("forget {what}")).is_ok());
    }

    fn routes_to(&self, node: usize, prefix: &str) -> bool {
        !self.run(node, &format!("ip route show proto 78 type unicast exact {prefix}")).is_empty()
    }
}

/// 500 pings a second.
struct Load<'a> {
    world: &'a World,
    from: usize,
    file: String,
    _ping: Process,
}

impl<'a> Load<'a> {
    fn start(world: &'a World, from: usize, to: &str) -> Self {
        let file = format!("ping-{to}");
        let script = format!("exec ping -n -i 0.002 -s 1000 {to} >{:?}", world.path(from, &file));
        let load = Self { world, from, file, _ping: world.spawn(from, &script) };
        world.until("pings are answered", || !load.answered().is_empty());
        load
    }

    fn answered(&self) -> BTreeSet<u32> {
        let text = self.world.read(self.from, &self.file);
        let answers = text.lines().filter(|line| line.contains("time="));
        answers.filter_map(|line| line.split_once("icmp_seq=")?.1.split(' ').next()?.parse().ok()).collect()
    }

    #[track_caller]
    fn assert_nothing_lost(&self) {
        let latest = || self.answered().last().copied().unwrap();
        let now = latest();
        self.world.until("pings are still answered", || latest() > now + 200);
        let answered = self.answered();
        let lost: Vec<_> = (1..now + 100).filter(|number| !answered.contains(number)).collect();
        assert!(lost.is_empty(), "{} lost {lost:?}", self.file);
    }
}
