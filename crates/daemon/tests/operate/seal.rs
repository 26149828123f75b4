//! The seal, judged by what the machine at the far end of a host's uplink receives.

use std::collections::BTreeSet;
use std::net::{IpAddr, UdpSocket};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_host::Deed;
use neap_sandbox::Namespace;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::world::await_addresses;
use crate::{NEAP, Process, World, together};

const LAN: &str = "announce = ['10.60.1.0/24', 'fd60:0:1::/64']";
pub const NODE_2: [&str; 2] = ["10.9.0.2", "fd00:9::2"];
const INTERNET: [&str; 2] = ["20.0.0.1", "2a00::1"];
/// An operator's rule that leads every packet past the guard routes.
pub const PAST_THE_GUARDS: &str =
    "ip route replace default via 192.0.2.2 table 100; ip route replace default via 2001:db8::2 table 100
    for v in -4 -6; do ip $v rule add priority 101 ipproto udp dport 9 lookup 100; done";

pub fn sh(namespace: &Namespace, script: &str) -> String {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; set -e; {script}");
    let output = namespace.within(|| Ok(Command::new("sh").args(["-c", &script]).output()?)).unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    await_addresses(namespace, &script);
    String::from_utf8(output.stdout).unwrap()
}

/// Sends a datagram to the discard port, if the host lets it.
fn send(to: &str) {
    let to: IpAddr = to.parse().unwrap();
    let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).unwrap();
    let _ = socket.send_to(b"secret", (to, 9));
}

pub fn send_from(machine: &Namespace, to: &str) {
    let sent = machine.within(|| {
        send(to);
        Ok(())
    });
    sent.unwrap();
}

/// A machine behind the node, which sends everything by way of it.
pub fn guest(world: &World, node: usize) -> Namespace {
    let guest = Namespace::new().unwrap();
    world.run(
        node,
        &format!(
            "set -e; ip link add inner up type veth peer name eth0 netns {}
            ip address add 10.61.0.1/24 dev inner; ip address add fd61::1/64 dev inner nodad",
            guest.path()
        ),
    );
    sh(
        &guest,
        "ip link set eth0 up; ip address add 10.61.0.9/24 dev eth0; ip address add fd61::9/64 dev eth0 nodad
        ip route add default via 10.61.0.1; ip route add default via fd61::1",
    );
    sh(&guest, "ping -c1 -w9 10.61.0.1; ping -c1 -w9 fd61::1");
    guest
}

/// The far end of a node's uplink: its default gateway, and a second router at 192.0.2.7. It notes the destination of
/// every datagram for the discard port.
pub struct Wire {
    pub far_end: Namespace,
    node: usize,
}

impl Wire {
    pub fn tap(world: &World, node: usize) -> Self {
        let far_end = Namespace::new().unwrap();
        world.run(node, &format!("ip link set world netns {}", far_end.path()));
        sh(
            &far_end,
            "ip link set world up; ip address add 192.0.2.2/24 dev world; ip address add 192.0.2.7/24 dev world
            ip address add 2001:db8::2/64 dev world nodad
            nft 'table inet wire { set v4 { type ipv4_addr; flags dynamic; }; set v6 { type ipv6_addr; flags dynamic; }
                chain in { type filter hook prerouting priority 0; udp dport 9 add @v4 { ip daddr }; udp dport 9 add @v6 { ip6 daddr }; }; }'",
        );
        let wire = Self { far_end, node };
        wire.take(world);
        wire
    }

    /// The destinations that have been seen since the last call.
    pub fn take(&self, world: &World) -> BTreeSet<String> {
        // What was sent before these pings has arrived when they are answered.
        world.run(
            self.node,
            "for to in 192.0.2.2 192.0.2.7 2001:db8::2; do ping -c1 -w9 -i0.2 $to || exit; done",
        );
        let sets = sh(
            &self.far_end,
            "for set in v4 v6; do nft list set inet wire $set; nft flush set inet wire $set; done",
        );
        sets.split([' ', ',', '\n', '\t'])
            .filter(|word| word.parse::<IpAddr>().is_ok())
            .map(Into::into)
            .collect()
    }

    /// For each address, whether a datagram that the node sends there leaves by the uplink.
    pub fn carries(&self, world: &World, from: usize, to: &[&str]) -> Vec<bool> {
        self.carries_from(world, to, |to| world.within(from, || send(to)))
    }

    pub fn carries_from(&self, world: &World, to: &[&str], send: impl Fn(&str)) -> Vec<bool> {
        to.iter().for_each(|to| send(to));
        let seen = self.take(world);
        to.iter().map(|&to| seen.contains(to)).collect()
    }
}

impl World {
    /// Takes away all that the node's stopped daemon has left in the kernel.
    pub fn forget_as_at_a_boot(&self, node: usize) {
        self.neap(node, "lift");
    }

    /// Leaves the node only its routes and rules, as if all who hold its seal had been killed.
    pub fn unseal(&self, node: usize) {
        self.within(node, Deed::borrow).unwrap().unwrap().give_up().unwrap();
    }

    /// The same, and no daemon can write a seal until the result is dropped: a frozen holder has an empty table.
    pub fn deny_seal(&self, node: usize) -> Process {
        self.unseal(node);
        let holder = self.spawn(node, &format!("exec {NEAP} guard --hold"));
        self.until("it holds the table", || self.within(node, Deed::borrow).is_ok_and(|it| it.is_some()));
        kill(Pid::from_raw(holder.0.id() as i32), Signal::SIGSTOP).unwrap();
        holder
    }

    pub fn guard(&self, node: usize) -> String {
        self.neap(node, &format!("guard --config {:?}", self.path(node, "toml")))
    }

    /// Waits until the node's seal drops what a rule has led past the guard routes.
    pub fn until_sealed(&self, wire: &Wire, addresses: &[&str]) {
        self.until("they are sealed", || !wire.carries(self, wire.node, addresses).contains(&true));
        assert_eq!(wire.carries(self, wire.node, &INTERNET), [true; 2]);
    }
}

#[test]
fn a_flush_or_a_saved_firewall_leaves_the_host_sealed_as_it_is_now() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.70.0.0/24']");
    let wire = Wire::tap(&world, 1);
    world.run(1, PAST_THE_GUARDS);
    world.until_sealed(&wire, &["10.70.0.7", NODE_2[0], NODE_2[1]]);
    let saved = world.path(1, "nft");
    world.run(1, &format!("{{ echo flush ruleset; nft list ruleset; }} >{saved:?}"));
    world.reload(2, &world.read(2, "toml").replace("10.70.0.0/24", "10.71.0.0/24")).unwrap();
    world.forget_withdrawn(1, "10.70.0.0/24");
    let is_as_now = |world: &World| wire.carries(world, 1, &["10.70.0.7", "10.71.0.7"]) == [true, false];
    world.until("the seal has followed", || is_as_now(&world));
    for reload in ["nft flush ruleset".to_owned(), format!("nft -f {saved:?}")] {
        world.run(1, &reload);
        assert!(is_as_now(&world), "after {reload}");
    }
    world.until("the drops are counted", || world.status(1).unwrap().counters.seal_drops > 0);
    world.until("it is saved", || world.read(1, "state/state.json").contains("10.71.0.0/24"));
    world.crash(1);
    world.way_once_dead(1, NODE_2[0]);
    assert!(is_as_now(&world), "with no daemon");
    world.run(1, &format!("nft flush ruleset && nft -f {saved:?}"));
    assert!(is_as_now(&world), "after a flush with no daemon");
    world.unseal(1);
    assert_eq!(wire.carries(&world, 1, &NODE_2), [true; 2], "the rule does not pass the guard routes");
    world.guard(1);
    assert!(is_as_now(&world), "after `neap guard`");
}

#[test]
fn neap_guard_seals_a_host_whose_daemon_is_frozen_or_has_only_just_gone() {
    let _together = together();
    for signal in [Signal::SIGTERM, Signal::SIGKILL, Signal::SIGSTOP] {
        let mut world = gateways(2, "");
        let wire = Wire::tap(&world, 1);
        world.run(1, PAST_THE_GUARDS);
        world.until_sealed(&wire, &NODE_2);
        if signal == Signal::SIGSTOP {
            world.pause(1);
        } else {
            world.signal(1, signal);
            world.reap(1);
        }
        world.unseal(1);
        world.guard(1);
        assert_eq!(
            wire.carries(&world, 1, &[NODE_2, INTERNET].concat()),
            [false, false, true, true],
            "{signal}"
        );
    }
}

#[test]
fn neap_guard_fails_with_a_damaged_state_and_seals_what_the_configuration_names() {
    let _together = together();
    let mut world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    world.until("it is saved", || world.read(1, "state/state.json").contains(NODE_2[0]));
    world.crash(1);
    world.forget_as_at_a_boot(1);
    std::fs::write(world.path(1, "state/state.json"), &world.read(1, "state/state.json")[..100]).unwrap();
    let said = world.try_neap(1, &format!("guard --config {:?}", world.path(1, "toml"))).unwrap_err();
    assert!(said.contains("state.json cannot be read"), "{said}");
    assert_eq!(wire.carries(&world, 1, &["10.9.0.1", INTERNET[0]]), [false, true]);
}

#[test]
fn no_packet_slips_through_while_the_firewall_is_being_flushed() {
    let _together = together();
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    world.run(1, PAST_THE_GUARDS);
    world.until_sealed(&wire, &NODE_2);
    world.neap(1, "reload");
    let socket = world.within(1, || UdpSocket::bind("[::]:0").unwrap());
    let mut flushes = world.spawn(1, "for it in $(seq 40); do nft flush ruleset; sleep 0.03; done");
    while flushes.0.try_wait().unwrap().is_none() {
        NODE_2.into_iter().for_each(|to| _ = socket.send_to(b"secret", (to, 9)));
    }
    assert_eq!(wire.take(&world), BTreeSet::new());
}

#[test]
fn the_seal_holds_whatever_the_date() {
    let _together = together();
    let mut world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    world.stop(1);
    world.run(1, PAST_THE_GUARDS);
    // A namespace has no date of its own, so the guard is given one. To the kernel, the clock has then been set.
    for date in ["-4000d", "+4000d"] {
        world.forget_as_at_a_boot(1);
        assert_eq!(wire.carries(&world, 1, &NODE_2), [true; 2]);
        let faked = format!(
            "FAKETIME={date} FAKETIME_DONT_FAKE_MONOTONIC=1 LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1'"
        );
        assert_eq!(world.run(1, &format!("{faked} {NEAP} guard --config {:?}", world.path(1, "toml"))), "");
        assert_eq!(wire.carries(&world, 1, &NODE_2), [false; 2], "{date}");
    }
}

#[test]
fn a_network_behind_a_router_on_the_uplink_never_takes_the_default_gateway_beside_it() {
    let _together = together();
    let world = gateways(2, "announce_via_default = ['10.70.0.0/16']");
    let wire = Wire::tap(&world, 1);
    world.run(1, "ip route add 10.70.1.0/24 via 192.0.2.7");
    world.until("its own route is used", || wire.carries(&world, 1, &["10.70.1.9"]) == [true]);
    world.pause(1);
    world.run(1, "ip route flush proto 78 && ip route delete 10.70.1.0/24");
    assert_eq!(wire.carries(&world, 1, &["10.70.1.9", "20.0.0.1"]), [false, true]);
}

#[test]
fn a_stopped_daemons_host_may_change_a_networks_router_and_get_a_new_lease() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.70.0.0/16']");
    let wire = Wire::tap(&world, 1);
    world.run(1, "ip route add 10.70.1.0/24 via 192.0.2.8 && ip route add 10.70.2.0/24 via 192.0.2.1");
    world.until("it is routed", || world.way(1, "10.70.3.9") == "overlay");
    world.neap(1, "reload");
    world.crash(1);
    sh(&wire.far_end, "ip address add 10.70.2.9/32 dev world; ip address add 10.70.3.9/24 dev world");
    world.run(1, "ip route replace 10.70.1.0/24 via 192.0.2.7 && ip address add 10.70.3.1/24 dev uplink");
    // A route by the host's own address is one without a gateway.
    assert_eq!(wire.carries(&world, 1, &["10.70.1.9", "10.70.2.9"]), [true; 2]);
    world.until("the holder has heard of the lease", || {
        world.run(1, "nft list ruleset").contains("10.70.3.0/24 . \"uplink\"")
    });
    assert_eq!(wire.carries(&world, 1, &["10.70.1.9", "10.70.2.9", "10.70.3.9"]), [true; 3]);
}

#[test]
fn a_lost_lan_is_not_reached_by_a_wider_route_to_the_default_gateway() {
    let _together = together();
    let world = gateways(2, LAN);
    let wire = Wire::tap(&world, 2);
    world.run(2, "ip route add 10.0.0.0/8 via 192.0.2.2 && ip route add fd60::/16 via 2001:db8::2");
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.neap(2, "reload");
    let stopped = || world.run(2, "nft list ruleset | grep -A1 'chain stop'").contains("packets 2 ");
    // Only the kernel thread would hear of the loss, and it waits for the file that a reload reads.
    world.run(2, &format!("rm {0:?} && mkfifo {0:?}", world.path(2, "toml")));
    world.signal(2, Signal::SIGHUP);
    let _writer = std::fs::File::create(world.path(2, "toml")).unwrap();
    world.run(2, "ip link set lan down");
    world.within(1, || LAN_HOSTS.map(send));
    let mut seen = BTreeSet::new();
    world.until("both have come to the gateway", || {
        seen.extend(wire.take(&world));
        stopped() || !seen.is_empty()
    });
    assert_eq!(seen, BTreeSet::new());
}

#[test]
fn what_comes_out_of_the_overlay_for_a_gateways_network_takes_no_default_route_of_any_table() {
    let _together = together();
    let world =
        gateways(2, "announce = ['10.60.1.0/24', 'fd60:0:1::/64']\nannounce_via_default = ['10.70.0.0/24']");
    let wire = Wire::tap(&world, 2);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.run(2, PAST_THE_GUARDS);
    world.until("only the network behind the default route is passed on", || {
        let carried = wire.carries(&world, 1, &[LAN_HOSTS[0], LAN_HOSTS[1], "10.70.0.7"]);
        assert_eq!(carried[..2], [false; 2]);
        carried[2]
    });
}

#[test]
fn a_lan_and_a_bridge_that_no_daemon_has_seen_work_inside_another_nodes_prefix() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.61.0.0/16', 'fd61::/16']");
    world.until("it is routed", || {
        world.way(1, "fd61::9") == "overlay" && world.way(1, "10.61.0.9") == "overlay"
    });
    world.neap(1, "reload");
    world.crash(1);
    let first = guest(&world, 1);
    world.run(1, "ping -c1 -w9 10.61.0.9 && ping -c1 -w9 fd61::9");
    let second = Namespace::new().unwrap();
    world.run(
        1,
        &format!(
            "set -e; ip link add br0 up type bridge; ip address flush dev inner; ip link set inner master br0
            ip link add port up master br0 type veth peer name eth0 netns {}
            sysctl -qew net.bridge.bridge-nf-call-iptables=1 net.bridge.bridge-nf-call-ip6tables=1",
            second.path()
        ),
    );
    sh(
        &second,
        "ip link set eth0 up; ip address add 10.61.0.8/24 dev eth0; ip address add fd61::8/64 dev eth0 nodad",
    );
    sh(&first, "ping -c1 -w9 10.61.0.8; ping -c1 -w9 fd61::8");
}

#[test]
fn a_socket_on_a_second_port_reaches_its_lan_and_no_router_that_answers_for_the_overlay() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.61.0.0/16']");
    world.until("it is routed", || world.way(1, "10.61.7.7") == "overlay");
    let router = guest(&world, 1);
    sh(
        &router,
        "ip address add 10.9.0.2 dev eth0; ip address add 10.61.7.7 dev eth0
        nft 'table ip t { set seen { type ipv4_addr; flags dynamic; }
            chain in { type filter hook prerouting priority 0; udp dport 9 add @seen { ip daddr }; }; }'",
    );
    let check = |world: &World| {
        let socket = world.within(1, || UdpSocket::bind("0.0.0.0:0").unwrap());
        socket2::SockRef::from(&socket).bind_device(Some(b"inner")).unwrap();
        let addresses = [NODE_2[0], "10.61.7.7", "10.61.0.9"];
        addresses.iter().for_each(|&to| _ = socket.send_to(b"secret", (to, 9)));
        world.run(1, "ping -c1 -w9 10.61.0.9");
        let seen = sh(&router, "nft list set ip t seen; nft flush set ip t seen");
        assert_eq!(addresses.map(|it| seen.contains(it)), [false, false, true]);
    };
    world.neap(1, "reload");
    check(&world);
    // The last that the daemon sees of the port is that it is down.
    world.run(1, "ip link set inner down");
    world.neap(1, "reload");
    world.crash(1);
    world.run(1, "ip link set inner up && ping -c1 -w9 10.61.0.9");
    check(&world);
}

#[test]
fn neap_why_says_that_the_network_of_an_own_address_is_refused_even_where_it_is_protected() {
    let _together = together();
    let world = gateways(2, "");
    let config = world.read(1, "toml").replace("'10.9.0.1'", "'10.9.0.1/16'");
    world.reload(1, &format!("protect = ['10.9.2.0/24', '10.8.2.0/24']\n{config}")).unwrap();
    for (address, way, answer) in [
        ("10.9.2.7", false, "is refused"),
        ("10.9.3.7", false, "is refused"),
        ("10.8.2.7", true, "own routes apply"),
    ] {
        let said = world.try_neap(1, &format!("why {address}")).unwrap_or_else(|it| it);
        assert!(said.contains(answer) && (world.way(1, address) == "default") == way, "{said}");
    }
}

#[test]
fn a_table_that_no_rule_has_looked_in_seals_nothing_of_other_nodes() {
    let _together = together();
    let world = gateways(2, "table = 78");
    let (wire, node_1) = (Wire::tap(&world, 2), ["10.9.0.1", "fd00:9::1"]);
    world.neap(2, "reload");
    assert_eq!(wire.carries(&world, 2, &node_1), [true; 2]);
    world.run(2, &format!("{PAST_THE_GUARDS}; ip -4 rule add priority 200 to 10.9.0.0/16 lookup 78"));
    world.until_sealed(&wire, &node_1[..1]);
    assert_eq!(wire.carries(&world, 2, &node_1), [false, true]);
}

#[test]
fn a_host_that_cannot_be_sealed_says_so_and_keeps_its_guard_routes() {
    let _together = together();
    let mut world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    assert_eq!(world.status(1).unwrap().unsealed, None);
    world.crash(1);
    let _holder = world.deny_seal(1);
    world.start(1);
    world.converge();
    world.ping(1, 2);
    assert!(world.read(1, "log").contains("the host is not sealed"));
    assert!(world.neap(1, "status").contains("The host is not sealed"));
    assert!(world.neap(1, "metrics").contains("neap_sealed 0\n"));
    world.crash(1);
    world.way_once_dead(1, NODE_2[0]);
    let guard = world.try_neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    assert!(guard.unwrap_err().contains("the host is not sealed"));
    assert_eq!(wire.carries(&world, 1, &NODE_2), [false; 2]);
}

/// What an operator, a network manager or a failure may do to node 2, which shares its LAN with node 3.
const HOST_CHANGES: [&str; 14] = [
    "ip link set lan down",
    "ip link set far down",
    "ip address flush dev lan",
    "ip link delete lan",
    "ip link set neap0 down",
    "ip address flush dev neap0",
    "for v in -4 -6; do ip $v route flush proto 78 table all; done",
    "for v in -4 -6; do ip $v rule flush protocol 78; done",
    "ip -4 rule add priority 50 lookup 100; ip -6 rule add priority 50 ipproto udp dport 9 lookup 100",
    "ip -6 rule add priority 50 from 2001:db8::1 lookup 100",
    "for v in -4 -6; do ip $v rule add priority 50 iif inner lookup 100; done",
    "for v in -4 -6; do ip $v rule add priority 50 iif neap0 lookup 100; done",
    "for v in -4 -6; do while ip $v rule delete priority 50; do :; done; done",
    "ip route replace default via 192.0.2.7",
];

/// `SEED` in the environment chooses another sequence.
#[test]
fn nothing_leaves_in_the_clear_through_random_host_changes_restarts_and_reloads() {
    let _together = together();
    let seed = std::env::var("SEED").map_or(1, |it| it.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let world = std::sync::RwLock::new(gateways(3, LAN));
    let read = || world.read().unwrap();
    let (wire, guest) = (Wire::tap(&read(), 2), guest(&read(), 2));
    read().run(
        2,
        "ip route add default via 192.0.2.2 table 100 && ip route add default via 2001:db8::2 table 100",
    );
    read().until("all is saved", || {
        let state = serde_json::from_str::<serde_json::Value>(&read().read(2, "state/state.json"));
        let count = |key: &str| state.as_ref().ok().and_then(|it| it[key].as_array().map(Vec::len));
        count("backed") == Some(2) && count("guards") >= Some(4)
    });
    let overlay = [LAN_HOSTS, ["10.9.0.1", "fd00:9::1"], NODE_2, ["10.9.0.3", "fd00:9::3"]].concat();
    let sockets = || ["0.0.0.0:0", "[::]:0"].map(|any| UdpSocket::bind(any).unwrap());
    let senders =
        [read().within(1, sockets), read().within(2, sockets), guest.within(|| Ok(sockets())).unwrap()];
    let (is_over, mut steps) = (AtomicBool::new(false), Vec::new());
    let mut is_running = true;
    let mut change = || {
        let step = match (random.random_range(0..10), is_running) {
            (0..5, _) => {
                let change = HOST_CHANGES.choose(&mut random).unwrap();
                let _ = read().attempt(2, change);
                change
            }
            (5, _) => {
                read().raise_lan(2);
                "the LAN returns"
            }
            (6, true) => {
                let config = read().read(2, "toml");
                let (plain, more) = ("addresses = ['10.9", "addresses = ['10.8.0.2', '10.9");
                let (from, to) = if config.contains(plain) { (plain, more) } else { (more, plain) };
                std::fs::write(read().path(2, "toml"), config.replace(from, to)).unwrap();
                let _ = read().try_neap(2, "reload");
                "a reload"
            }
            (7 | 8, true) => {
                let signal = *[Signal::SIGKILL, Signal::SIGTERM].choose(&mut random).unwrap();
                read().signal(2, signal);
                world.write().unwrap().reap(2);
                is_running = false;
                signal.as_str()
            }
            (_, true) => {
                read().pause(2);
                let change = HOST_CHANGES.choose(&mut random).unwrap();
                let _ = read().attempt(2, &format!("{change}; sleep 0.1"));
                read().signal(2, Signal::SIGCONT);
                change
            }
            (_, false) => {
                world.write().unwrap().start(2);
                read().until("it runs", || read().status(2).is_some());
                is_running = true;
                "a start"
            }
        };
        steps.push(step);
        std::thread::sleep(Duration::from_millis(random.random_range(0..300)));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                for to in overlay.iter().chain(&INTERNET).map(|it| it.parse::<IpAddr>().unwrap()) {
                    senders
                        .iter()
                        .for_each(|it| _ = it[usize::from(to.is_ipv6())].send_to(b"secret", (to, 9)));
                }
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        let outcome =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| (0..50).for_each(|_| change())));
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
    let _ = read().attempt(2, "for v in -4 -6; do while ip $v rule delete priority 50; do :; done; done");
    assert_eq!(Vec::from_iter(wire.take(&read())), INTERNET, "SEED={seed} did {steps:#?}");
}
