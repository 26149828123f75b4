//! Hosts with several addresses, or with several ways out.

use std::fs;

use neap_api::control::PeerState;
use nix::sys::signal::Signal;

use crate::world::World;

impl World {
    fn befriend_from(&self, node: usize, peer: usize, endpoint: Option<&str>, bind: &str) {
        self.befriend(node, peer, endpoint);
        fs::write(self.path(node, "toml"), format!("{}bind = '{bind}'\n", self.read(node, "toml"))).unwrap();
    }

    /// Waits until each of the node's tunnels is up at its address.
    fn until_up_at(&self, node: usize, addresses: &[&str]) {
        self.until(&format!("the tunnels are up at {addresses:?}"), || {
            let up = self.peers(node).into_iter().filter(|it| it.state == PeerState::Up);
            up.filter_map(|it| Some(it.encryption?.endpoint?.ip().to_string())).eq(addresses.iter().copied())
        });
    }
}

#[test]
fn a_second_tunnel_whose_endpoint_is_outdated_comes_up_and_outlasts_a_restart() {
    let mut world = World::routed();
    world.run(1, "ip address add 192.168.12.7/24 dev to2");
    for (listed, real) in [(1, 1), (6, 7)] {
        world.befriend_from(1, 3, Some("192.168.23.3"), &format!("192.168.12.{real}"));
        world.befriend(3, 1, Some(&format!("192.168.12.{listed}")));
    }
    let state = world.path(3, "state").display().to_string();
    fs::write(world.path(3, "toml"), world.read(3, "toml").replace("/dev/null/unwritable", &state)).unwrap();
    world.start(1);
    for _ in 0..2 {
        world.start(3);
        world.until_up_at(3, &["192.168.12.1", "192.168.12.7"]);
        world.signal(3, Signal::SIGTERM);
        assert!(world.reap(3));
        fs::rename(world.path(3, "log"), world.path(3, "last")).unwrap();
    }
    assert!(
        !world.read(3, "last").contains("calls with the key"),
        "the next daemon did not know the address"
    );
}

#[test]
fn a_tunnel_that_is_bound_to_a_device_answers_there_from_the_ipv6_address_that_was_called() {
    let mut world = World::routed();
    // The kernel would rather use the newer address, and the device with the better route.
    world.run(1, "ip address add fd00:12::aaaa/64 dev to2 nodad");
    world.run(1, "ip link add better up type veth peer name beyond && ip link set beyond up");
    world.run(1, "ip route add fd00:23::/64 dev better metric 1");
    let wrong = "udp sport 6328 oifname != to2 counter; udp sport 6328 ip6 saddr != fd00:12::1 counter drop";
    world.firewall(1, "postrouting", wrong);
    world.befriend_from(1, 3, None, "to2");
    world.befriend(3, 1, Some("fd00:12::1"));
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.until_pinged(3, 1);
    assert_eq!(world.counted(1), [0, 0]);
}

#[test]
fn a_caller_that_is_bound_to_a_device_stays_up_when_its_ipv6_address_is_replaced() {
    let mut world = World::routed();
    world.befriend_from(1, 3, Some("fd00:23::3"), "to2");
    world.befriend(3, 1, None);
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until_up_at(3, &["fd00:12::1"]);
    world.run(1, "ip address add fd00:12::aaaa/64 dev to2 nodad");
    world.run(1, "ip address change fd00:12::1/64 dev to2 preferred_lft 0");
    world.until_up_at(3, &["fd00:12::aaaa"]);
    assert_eq!(world.downs(1), [""; 0]);
}

#[test]
fn a_called_node_that_is_bound_to_a_device_stays_up_when_its_ipv6_address_is_replaced() {
    let mut world = World::routed();
    world.befriend_from(1, 3, None, "to2");
    world.befriend(3, 1, Some("fd00:12::1"));
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until_pinged(3, 1);
    world.run(1, "ip address add fd00:12::aaaa/64 dev to2 nodad");
    world.run(1, "ip address change fd00:12::1/64 dev to2 preferred_lft 0");
    world.run(3, "ping -q -c30 -i0.1 10.9.0.1");
    world.run(1, "ip address del fd00:12::1/64 dev to2");
    let is_whole =
        world.attempt(3, "ping -q -c30 -i0.1 -W1 10.9.0.1").is_ok_and(|it| it.contains(" 30 received"));
    assert!(is_whole, "pings were lost");
}

/// Node 1 gains an address that its peer's firewall does not let in.
fn gain_an_address_behind_a_firewall(endpoint: Option<&str>) {
    let mut world = World::routed();
    world.befriend_from(1, 3, endpoint, "to2");
    world.befriend(3, 1, Some("fd00:12::1"));
    world.run(2, "ip -6 rule add from fd00:12::aaaa blackhole");
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until_pinged(3, 1);
    world.run(1, "ip address add fd00:12::aaaa/64 dev to2 nodad");
    let is_whole =
        world.attempt(3, "ping -q -c20 -i0.1 -W1 10.9.0.1").is_ok_and(|it| it.contains(" 20 received"));
    assert!(is_whole, "pings were lost");
}

#[test]
fn a_called_node_that_is_bound_to_a_device_stays_up_behind_a_firewall_when_it_gains_an_ipv6_address() {
    gain_an_address_behind_a_firewall(None);
}

#[test]
fn so_does_one_that_calls_too() {
    gain_an_address_behind_a_firewall(Some("fd00:23::3"));
}
