//! Addresses and gateways that come while no daemon can see them.

use std::net::UdpSocket;

use crate::exit_seal::client;
use crate::leaks::gateways;
use crate::seal::{PAST_THE_GUARDS, Wire, guest, send_from, sh};
use crate::{World, together};

const NETWORKS: &str = "announce_via_default = ['10.70.0.0/16', 'fd70::/16']";
const ROUTED: [&str; 2] = ["10.70.1.9", "fd70:1::9"];

/// Whether a network's packets take a new default gateway beside its lost router, for the host and for its guest.
fn takes_a_new_gateway(flush: &str) -> bool {
    let _together = together();
    let world = gateways(2, NETWORKS);
    let (wire, guest) = (Wire::tap(&world, 1), guest(&world, 1));
    sh(&wire.far_end, "ip address add 2001:db8::7/64 dev world nodad");
    world.until("it is routed", || ROUTED.map(|it| world.way(1, it)) == ["overlay"; 2]);
    world.run(1, "ip route add 10.70.1.0/24 via 192.0.2.8 && ip route add fd70:1::/64 via 2001:db8::8");
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, &format!("for v in -4 -6; do {flush}; done; ping -c1 -w9 2001:db8::7"));
    world.run(
        1,
        "ip route replace 10.70.1.0/24 via 192.0.2.7 && ip route replace fd70:1::/64 via 2001:db8::7",
    );
    assert_eq!(wire.carries(&world, 1, &ROUTED), [true; 2], "a new router is refused");
    world.run(
        1,
        "set -e; ip route delete 10.70.1.0/24; ip route delete fd70:1::/64
        ip route replace default via 192.0.2.7; ip route replace default via 2001:db8::7",
    );
    assert_eq!(wire.carries(&world, 1, &["20.0.0.1", "2a00::1"]), [true; 2]);
    let forwarded = wire.carries_from(&world, &ROUTED, |to| send_from(&guest, to));
    [wire.carries(&world, 1, &ROUTED), forwarded].concat().contains(&true)
}

#[test]
fn a_lost_network_takes_no_new_default_gateway_when_the_routes_are_flushed() {
    assert!(!takes_a_new_gateway("ip $v route flush proto 78 table all"));
}

#[test]
#[should_panic(expected = "known issue: a new default gateway looks like a new router")]
fn nor_when_the_rules_are_flushed_too() {
    assert!(
        !takes_a_new_gateway("ip $v route flush proto 78 table all; ip $v rule flush protocol 78"),
        "known issue: a new default gateway looks like a new router"
    );
}

fn bound_to(world: &World, interface: &str) -> UdpSocket {
    let socket = world.within(1, || UdpSocket::bind("0.0.0.0:0").unwrap());
    socket2::SockRef::from(&socket).bind_device(Some(interface.as_bytes())).unwrap();
    socket
}

#[test]
fn a_packet_for_the_hosts_own_address_leaves_for_a_balanced_server_and_not_by_proxy_arp() {
    let _together = together();
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    sh(&wire.far_end, "ip address add 10.9.0.1 dev world");
    // Its guard hides the default route from the socket, so the kernel takes the address for a neighbour's.
    world.amend(1, "ranges = ['10.9.0.0/16']");
    let socket = bound_to(&world, "uplink");
    assert_eq!(
        wire.carries_from(&world, &["10.9.0.1"], |to| _ = socket.send_to(b"secret", (to, 9))),
        [false]
    );
    // Like IPVS, this hands a packet to a neighbour and leaves its destination as it is.
    world.run(
        1,
        "nft 'table ip balancer { chain in { type filter hook input priority 0; udp dport 9 dup to 192.0.2.7 device uplink; }; }'",
    );
    world.until("the server gets it", || wire.carries(&world, 2, &["10.9.0.1"]) == [true]);
}

/// Whether a socket on the uplink reaches a router that answers for node 2, from each of these new addresses in turn.
fn reaches_proxy_arp(table: &str, theirs: &str, addresses: &[&str]) -> bool {
    let _together = together();
    let mut world = gateways(2, theirs);
    let wire = Wire::tap(&world, 1);
    world.run(1, "ip rule add priority 100 lookup 78");
    std::fs::write(world.path(1, "toml"), format!("{table}\n{}", world.read(1, "toml"))).unwrap();
    world.crash_and_start(1);
    sh(&wire.far_end, "ip address add 10.9.0.2 dev world; ip route add default dev world");
    world.neap(1, "reload");
    world.crash(1);
    world.run(1, "ip rule flush protocol 78");
    addresses.iter().any(|address| {
        world.run(1, &format!("ip -4 address flush dev uplink && ip address add {address} dev uplink"));
        world.run(1, "ip route replace 192.0.2.0/24 dev uplink");
        let socket = bound_to(&world, "uplink");
        // The first is sent at once, and the others until the holder has passed the new LAN on.
        let mut has_leaked = false;
        world.until("the LAN is reached", || {
            let send = |to: &str| _ = socket.send_to(b"secret", (to, 9));
            let carried = wire.carries_from(&world, &["10.9.0.2", "192.0.2.2"], send);
            has_leaked |= carried[0];
            carried[1]
        });
        has_leaked
    })
}

#[test]
fn a_bound_socket_reaches_no_router_with_proxy_arp_from_a_new_address() {
    let addresses = ["192.0.2.11/24", "198.51.100.1/24", "10.70.1.1/24"];
    assert!(!reaches_proxy_arp("", "", &addresses));
    assert!(!reaches_proxy_arp("", NETWORKS, &addresses));
    assert!(!reaches_proxy_arp("table = 78", NETWORKS, &addresses));
}

#[test]
fn nor_by_a_new_port_of_an_exits_client() {
    let _together = together();
    let mut world = client("");
    world.neap(1, "reload");
    world.crash(1);
    let router = guest(&world, 1);
    sh(&router, "ip address add 10.9.0.3 dev eth0; ip address add 20.0.0.1 dev eth0");
    let server = router.within(|| Ok(UdpSocket::bind("0.0.0.0:9")?)).unwrap();
    server.set_nonblocking(true).unwrap();
    let socket = bound_to(&world, "inner");
    let mut heard = [0; 16];
    world.until("the LAN is reached", || {
        for to in ["10.9.0.3", "20.0.0.1", "10.61.0.9"] {
            let _ = socket.send_to(to.as_bytes(), (to, 9));
            world.run(1, "ping -c1 -w9 10.61.0.9");
        }
        server.recv(&mut heard).is_ok()
    });
    assert!(heard.starts_with(b"10.61.0.9"), "{}", String::from_utf8_lossy(&heard));
}

#[test]
fn a_container_that_comes_while_no_daemon_runs_is_reached_until_its_route_goes() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.61.0.0/16']");
    world.until("it is routed", || world.way(1, "10.61.7.7") == "overlay");
    world.neap(1, "reload");
    world.crash(1);
    let container = guest(&world, 1);
    sh(&container, "ip address add 10.61.7.7 dev eth0");
    world.run(1, "ip route add 10.61.7.7 dev inner");
    world.until("it is reached", || world.answers(1, "10.61.7.7"));
    // The guard writes the table afresh, and the holder then goes on following.
    world.guard(1);
    world.run(1, "ip route add 10.61.7.8 dev inner");
    sh(&container, "ip address add 10.61.7.8 dev eth0");
    world.until("so is the next", || world.answers(1, "10.61.7.8"));
    world.run(1, "ip route delete 10.61.7.8");
    world.way_once_dead(1, "10.61.7.8");
    world.until("its address is sealed again", || !world.answers(1, "-I inner 10.61.7.8"));
}

#[test]
fn a_lan_inside_a_prefix_in_the_operators_table_is_reached_and_leaks_nothing_once_it_is_lost() {
    let _together = together();
    for announce in ["", "announce = ['10.61.0.0/24', 'fd61::/64']"] {
        let mut world = gateways(2, "announce_via_default = ['10.61.0.0/16', 'fd61::/16']");
        let (wire, _guest) = (Wire::tap(&world, 1), guest(&world, 1));
        let config = format!("table = 78\n{announce}\n{}", world.read(1, "toml"));
        std::fs::write(world.path(1, "toml"), config).unwrap();
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
        world.crash_and_start(1);
        world.until("it is routed", || {
            ["10.61.7.7", "fd61:7::7"].map(|it| world.way(1, it)) == ["overlay"; 2]
        });
        world.neap(1, "reload");
        let pings = "ping -c1 -w9 10.61.0.9 && ping -c1 -w9 fd61::9";
        world.run(1, pings);
        world.stop(1);
        world.forget_as_at_a_boot(1);
        world.run(1, "ip address flush dev inner scope global");
        world.guard(1);
        world.run(1, "ip address add 10.61.0.1/24 dev inner; ip address add fd61::1/64 dev inner nodad");
        world.run(1, pings);
        for loss in ["ip link set inner down", "nft flush ruleset"] {
            world.run(1, loss);
            let carried = wire.carries(&world, 1, &["10.61.0.9", "fd61::9", "20.0.0.1"]);
            assert_eq!(carried, [false, false, true], "{loss}");
        }
    }
}

#[test]
fn a_former_lan_that_a_boot_finds_behind_the_gateway_is_no_way_to_a_prefix_in_it() {
    let _together = together();
    let mut world = gateways(2, "announce_via_default = ['10.8.0.128/25']");
    let wire = Wire::tap(&world, 1);
    world.until("it is routed", || world.way(1, "10.8.0.200") == "overlay");
    world.run(1, "ip link add old up type veth peer name older; ip link set older up; ip address add 10.8.0.1/24 dev old");
    world.neap(1, "reload");
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.run(1, "ip link delete old; ip route add 10.8.0.0/24 via 192.0.2.2");
    world.guard(1);
    assert_eq!(wire.carries(&world, 1, &["10.8.0.200", "10.8.0.7"]), [false, true]);
}

#[test]
#[should_panic(expected = "known issue: only the daemon can seal a table that a new rule selects")]
fn a_rule_for_the_table_seals_its_prefixes_at_once() {
    let _together = together();
    let mut world = gateways(2, NETWORKS);
    let wire = Wire::tap(&world, 1);
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.configure(1, "table = 78");
    world.start(1);
    world.converge();
    world.pause(1);
    world.run(1, &format!("ip rule add priority 200 lookup 78; {PAST_THE_GUARDS}"));
    assert!(
        wire.carries(&world, 1, &ROUTED[..1]) == [false],
        "known issue: only the daemon can seal a table that a new rule selects"
    );
}
