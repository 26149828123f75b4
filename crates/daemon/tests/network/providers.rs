//! Hosts with several addresses, or with several ways out.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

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

/// Node 1 has a wired line and a mobile one to the router, and masquerades on both. Its first tunnel to node 3 is not
/// metered and has this `bind`. The metered one leads to `far`, which is node 3 too or a neighbour of that.
fn lose_the_wired_line(bind: Option<&str>, far: usize) {
    let mut world = World::new(4, &[(3, 4)]);
    world.plug(3, 4);
    [(1, 2), (2, 3), (2, 4)].into_iter().for_each(|(a, b)| world.wire(a, b));
    world.plug_named((1, "mobile"), (2, "mobile"));
    world.run(2, "sysctl -w net.ipv4.ip_forward=1 && ip address add 192.168.99.2/24 dev mobile");
    for hub in [3, 4] {
        world.run(hub, &format!("ip route add default via 192.168.2{hub}.2"));
        world.run(hub, &format!("ip address add 192.168.2{hub}.7/24 dev to2"));
    }
    world.run(1, "ip address add 192.168.99.1/24 dev mobile && ip route add default via 192.168.12.2");
    world.run(1, "ip route add default via 192.168.99.2 metric 700");
    world.run(1, "nft 'table ip nat { chain c { type nat hook postrouting priority 100; oifname != neap0 masquerade; }; }'");
    match bind {
        Some(bind) => world.befriend_from(1, 3, Some("192.168.23.3"), bind),
        None => world.befriend(1, 3, Some("192.168.23.3")),
    }
    world.befriend_from(3, 1, None, "192.168.23.3");
    world.befriend_from(1, far, Some(&format!("192.168.2{far}.7")), "mobile");
    let rules =
        "metered = true\n[[class]]\nname = 'backup'\nmatch = [{ ports = [5300] }]\nmetered = 'never'\n";
    fs::write(world.path(1, "toml"), world.read(1, "toml") + rules).unwrap();
    world.befriend_from(far, 1, None, &format!("192.168.2{far}.7"));
    let state = world.path(1, "state").display().to_string();
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("/dev/null/unwritable", &state)).unwrap();
    [1, 3, 4].into_iter().for_each(|node| world.start(node));
    world.converge();
    let are_up =
        |count| world.until("the tunnels follow the lines", || world.status(1).unwrap().peers_up == count);
    are_up(2);
    let mut dead = 0..0;
    let arrived = world.with_flow(&[1000], |sent| {
        world.until_more(sent, 2000);
        world.run(1, "ip link set to2 down");
        dead.start = sent.load(Relaxed);
        are_up(1);
        // The tunnel has had time to call by each of its paths.
        std::thread::sleep(std::time::Duration::from_secs(5));
        world.ping(1, 3);
        dead.end = sent.load(Relaxed);
        world.run(1, "ip link set to2 up && ip route add default via 192.168.12.2");
        are_up(2);
        world.until_more(sent, 10_000);
    });
    assert_eq!(arrived.iter().filter(|it| dead.contains(it)).count(), 0, "they crossed the mobile line");
    assert!(arrived[0] < dead.start && arrived.last() > Some(&dead.end));

    world.run(1, "ip link set to2 down");
    world.signal(1, Signal::SIGTERM);
    assert!(world.reap(1));
    fs::remove_file(world.path(1, "log")).unwrap();
    world.start(1);
    world.until("the next daemon keeps it down too", || world.read(1, "log").contains("stays down"));
}

#[test]
fn a_tunnel_that_is_bound_to_an_address_does_not_fall_back_on_a_metered_tunnels_line() {
    lose_the_wired_line(Some("192.168.12.1"), 3);
}

#[test]
fn nor_does_one_without_bind() {
    lose_the_wired_line(None, 3);
}

#[test]
fn nor_one_to_another_peer() {
    lose_the_wired_line(None, 4);
}

/// Gives node 1 a metered tunnel with this `bind` to a node that is not there.
fn add_metered_tunnel(world: &World, bind: &str) {
    world.befriend_from(1, 2, Some("192.0.2.2"), bind);
    fs::write(world.path(1, "toml"), world.read(1, "toml") + "metered = true\n").unwrap();
}

#[test]
fn beside_a_metered_line_a_tunnel_may_still_be_bound_to_an_address_that_is_not_on_its_uplink() {
    let mut world = World::routed();
    world.run(1, "ip link add lan up type veth peer name mobile && ip link set mobile up");
    world.run(1, "ip address add 192.168.50.1/24 dev lan && ip address add 192.168.99.1/24 dev mobile");
    world.run(2, "ip route add 192.168.50.0/24 via 192.168.12.1");
    world.befriend_from(1, 3, Some("192.168.23.3"), "192.168.50.1");
    add_metered_tunnel(&world, "mobile");
    world.befriend(3, 1, None);
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until_pinged(1, 3);
}

#[test]
fn a_tunnel_that_shares_the_hosts_only_line_with_a_metered_one_returns_after_a_redial() {
    let mut world = World::routed();
    world.befriend(1, 3, Some("192.168.23.3"));
    add_metered_tunnel(&world, "to2");
    world.befriend(3, 1, None);
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until_pinged(1, 3);
    world.run(1, "ip link del to2");
    world.plug(1, 2);
    world.run(2, "ip address add 192.168.13.2/24 dev to1");
    world.run(1, "ip address add 192.168.13.1/24 dev to2 && ip route add default via 192.168.13.2");
    world.until_up_at(3, &["192.168.13.1"]);
}
