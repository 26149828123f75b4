//! What comes out of the overlay and is translated by a gateway (2), judged at the far end of its uplink.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use neap_sandbox::Namespace;

use crate::leaks::gateways;
use crate::seal::{Wire, guest, sh};
use crate::{World, together};

const GATEWAY: [&str; 2] = ["10.9.0.2", "fd00:9::2"];
const GUEST: [&str; 2] = ["10.61.0.9", "fd61::9"];
const MAPPED: [&str; 2] = ["10.99.0.9", "fd99::9"];
const ABROAD: [&str; 2] = ["20.0.0.1", "2a00::1"];
/// A plain gateway, one that is an exit too, and one with another network behind its default route.
const ROLES: [&str; 3] = [
    "announce = ['10.99.0.0/24', 'fd99::/64']",
    "announce = ['10.99.0.0/24', 'fd99::/64', '0.0.0.0/0', '::/0']",
    "announce = ['10.99.0.0/24', 'fd99::/64']\nannounce_via_default = ['10.70.0.0/24', 'fd70::/64']",
];

/// Has the gateway send datagrams for the discard port to these addresses, and masquerade all that it forwards.
fn translate(world: &World, [v4, v6]: [&str; 2]) {
    world.run(
        2,
        &format!(
            "nft 'table inet n; delete table inet n; table inet n {{
            chain in {{ type nat hook prerouting priority -100; udp dport 9 dnat ip to {v4}; udp dport 9 dnat ip6 to {v6}; }};
            chain out {{ type nat hook postrouting priority 100; udp dport 9 masquerade; }}; }}'"
        ),
    );
    world.neap(2, "reload");
}

fn discard_port() -> UdpSocket {
    let socket = UdpSocket::bind("[::]:9").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    socket
}

fn on(machine: &Namespace) -> UdpSocket {
    machine.within(|| Ok(discard_port())).unwrap()
}

/// Waits until what `send` sends has come out of the overlay, and gives the destinations that the uplink has carried.
fn carried(world: &World, wire: &Wire, packets: u64, send: impl Fn()) -> Vec<String> {
    let before = world.counters(2).delivered;
    send();
    world.until("they have come to the gateway", || world.counters(2).delivered >= before + packets);
    wire.take(world).into_iter().collect()
}

fn send_from_1(world: &World, addresses: &[&str]) {
    let socket = world.within(1, || UdpSocket::bind("[::]:0").unwrap());
    for &to in addresses {
        world.until("it is routed", || world.way(1, to) == "overlay");
        socket.send_to(b"secret", (to, 9)).unwrap();
    }
}

#[test]
fn what_is_translated_to_a_lost_network_takes_no_default_route() {
    let _together = together();
    for role in ROLES {
        let world = gateways(2, role);
        let (wire, guest) = (Wire::tap(&world, 2), guest(&world, 2));
        translate(&world, GUEST);
        let (server, addresses) = (on(&guest), [GATEWAY, MAPPED].concat());
        send_from_1(&world, &addresses);
        addresses.iter().for_each(|_| world.until("it arrives", || server.recv(&mut [0; 9]).is_ok()));
        world.run(2, "ip link set inner down");
        for _ in 0..2 {
            assert_eq!(carried(&world, &wire, 4, || send_from_1(&world, &addresses)), [""; 0], "{role}");
            world.neap(2, "reload");
        }
    }
}

#[test]
fn nor_does_it_while_the_firewall_is_reloaded_again_and_again() {
    let _together = together();
    let world = gateways(2, ROLES[0]);
    let (wire, _guest) = (Wire::tap(&world, 2), guest(&world, 2));
    translate(&world, GUEST);
    let saved = world.path(2, "nft");
    world.run(
        2,
        &format!("{{ echo flush ruleset; nft list table inet n; }} >{saved:?}; ip link set inner down"),
    );
    send_from_1(&world, &GATEWAY);
    let socket = world.within(1, || UdpSocket::bind("[::]:0").unwrap());
    let leaks = carried(&world, &wire, 100, || {
        let mut reloads =
            world.spawn(2, &format!("for it in $(seq 20); do nft -f {saved:?} || exit; sleep 0.05; done"));
        while reloads.0.try_wait().unwrap().is_none() {
            GATEWAY.into_iter().for_each(|to| _ = socket.send_to(b"secret", (to, 9)));
            std::thread::sleep(Duration::from_micros(200));
        }
        assert!(reloads.0.wait().unwrap().success());
    });
    assert_eq!(leaks, [""; 0]);
}

#[test]
fn nor_do_the_answers_to_a_lost_network_that_was_masqueraded() {
    let _together = together();
    for role in ROLES {
        let world = gateways(2, role);
        let (wire, guest) = (Wire::tap(&world, 2), guest(&world, 2));
        let node_1 = ["10.9.0.1", "fd00:9::1"];
        translate(&world, node_1);
        let (client, server) = (on(&guest), world.within(1, discard_port));
        let callers = [node_1[0], node_1[1], "10.61.0.1", "fd61::1"].map(|to| {
            client.send_to(b"call", (to, 9)).unwrap();
            world.until("the call arrives", || server.peek_from(&mut [0; 9]).is_ok());
            server.recv_from(&mut [0; 9]).unwrap().1
        });
        let answer = || callers.iter().for_each(|to| _ = server.send_to(b"secret", to).unwrap());
        answer();
        callers.iter().for_each(|_| world.until("it is answered", || client.recv(&mut [0; 9]).is_ok()));
        world.run(2, "ip link set inner down");
        assert_eq!(carried(&world, &wire, 4, answer), [""; 0], "{role}");
    }
}

#[test]
fn what_is_translated_takes_the_default_gateway_if_it_is_announced_there_or_has_a_route() {
    let _together = together();
    let world = gateways(2, ROLES[2]);
    let wire = Wire::tap(&world, 2);
    translate(&world, ABROAD);
    let carried = |to: [&str; 2]| carried(&world, &wire, 2, || send_from_1(&world, &to));
    assert_eq!(carried(["10.70.0.9", "fd70::9"]), ABROAD);
    assert_eq!(carried(GATEWAY), [""; 0]);
    world.run(2, "ip route add 20.0.0.0/24 via 192.0.2.2 && ip route add 2a00::/32 via 2001:db8::2");
    world.neap(2, "reload");
    assert_eq!(carried(GATEWAY), ABROAD);
    world.run(2, "{ echo flush ruleset; nft list ruleset; } | nft -c -f -");
}

#[test]
fn a_caller_from_the_internet_whom_dnat_leads_into_the_overlay_is_answered() {
    let _together = together();
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 2);
    translate(&world, ["10.9.0.1", "fd00:9::1"]);
    sh(&wire.far_end, "ip address add 20.0.0.1 dev world; ip address add 2a00::1 dev world nodad");
    let server = world.within(1, discard_port);
    for (from, to) in ABROAD.into_iter().zip(["192.0.2.1", "2001:db8::1"]) {
        let client = wire.far_end.within(|| Ok(UdpSocket::bind((from, 9))?)).unwrap();
        client.send_to(b"call", (to, 9)).unwrap();
        world.until("the call arrives", || server.peek_from(&mut [0; 9]).is_ok());
        let caller = server.recv_from(&mut [0; 9]).unwrap().1;
        assert_eq!(carried(&world, &wire, 1, || _ = server.send_to(b"answer", caller).unwrap()), [from]);
    }
}

#[test]
fn so_is_one_from_behind_the_default_gateway_whom_the_host_only_masquerades() {
    let _together = together();
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 2);
    world.run(2, "nft 'table inet n { chain c { type nat hook postrouting priority 100; oifname neap0 masquerade; }; }'");
    world.neap(2, "reload");
    sh(
        &wire.far_end,
        "ip address add 20.0.0.1 dev world; ip address add 2a00::1 dev world nodad
        ip route add default via 192.0.2.1; ip route add default via 2001:db8::1",
    );
    sh(&wire.far_end, "ping -c1 -w9 -I 20.0.0.1 10.9.0.1; ping -c1 -w9 -I 2a00::1 fd00:9::1");
}

#[test]
fn what_an_exits_client_translates_to_a_lost_network_does_not_take_the_exit() {
    let _together = together();
    let world = gateways(3, "");
    let wire = Wire::tap(&world, 3);
    for (node, key) in [(3, "announce"), (2, "accept")] {
        world.reload(node, &format!("{key} = ['0.0.0.0/0', '::/0']\n{}", world.read(node, "toml"))).unwrap();
    }
    world.until("the exit is used", || wire.carries(&world, 2, &ABROAD) == [true; 2]);
    let server = world.within(3, discard_port);
    for target in [GUEST, ["10.9.0.3", "fd00:9::3"]] {
        translate(&world, target);
        let seen = carried(&world, &wire, 2, || send_from_1(&world, &GATEWAY));
        assert!(!seen.iter().any(|it| GUEST.contains(&&**it)), "{seen:?}");
    }
    GATEWAY.iter().for_each(|_| world.until("another node is reached", || server.recv(&mut [0; 9]).is_ok()));
}

const NODE_1: [&str; 2] = ["10.9.0.1", "fd00:9::1"];

fn from_abroad(wire: &Wire) -> [UdpSocket; 2] {
    sh(&wire.far_end, "ip address add 20.0.0.1 dev world; ip address add 2a00::1 dev world nodad");
    ABROAD.map(|from| wire.far_end.within(|| Ok(UdpSocket::bind((from, 9))?)).unwrap())
}

/// Gives the address that the server sees the call come from.
fn call(world: &World, client: &UdpSocket, to: &str, server: &UdpSocket) -> SocketAddr {
    client.send_to(b"call", (to, 9)).unwrap();
    world.until("the call arrives", || server.peek_from(&mut [0; 9]).is_ok());
    server.recv_from(&mut [0; 9]).unwrap().1
}

#[test]
fn a_caller_from_the_internet_is_answered_again_after_the_default_route_has_been_away() {
    let _together = together();
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 2);
    translate(&world, NODE_1);
    let (clients, server) = (from_abroad(&wire), world.within(1, discard_port));
    world.run(2, "ip route delete default && ip -6 route delete default");
    world.run(2, "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.uplink.rp_filter=0");
    world.neap(2, "reload");
    let callers =
        [(0, "192.0.2.1"), (1, "2001:db8::1")].map(|it| call(&world, &clients[it.0], it.1, &server));
    world.run(2, "ip route add default via 192.0.2.2 && ip route add default via 2001:db8::2");
    world.neap(2, "reload");
    let answer = || callers.iter().for_each(|to| _ = server.send_to(b"answer", to).unwrap());
    assert_eq!(carried(&world, &wire, 2, answer), ABROAD);
}

#[test]
fn so_is_one_whose_calls_come_by_another_port() {
    let _together = together();
    let world = gateways(2, "");
    let (wire, router) = (Wire::tap(&world, 2), guest(&world, 2));
    world.run(2, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    translate(&world, NODE_1);
    let server = world.within(1, discard_port);
    for (from, is_answered) in [("20.0.0.1", true), ("198.51.100.9", true), ("192.168.7.7", false)] {
        sh(&router, &format!("ip address add {from} dev eth0"));
        let client = router.within(|| Ok(UdpSocket::bind((from, 9))?)).unwrap();
        let caller = call(&world, &client, "192.0.2.1", &server);
        let seen = carried(&world, &wire, 1, || _ = server.send_to(b"answer", caller).unwrap());
        assert_eq!(seen == [from], is_answered, "{from}");
    }
}

#[test]
fn connections_from_before_the_seal_go_on_unless_their_network_is_lost() {
    let _together = together();
    let mut world = gateways(2, "");
    let (wire, guest) = (Wire::tap(&world, 2), guest(&world, 2));
    let (abroad, near, server) = (from_abroad(&wire), on(&guest), world.within(1, discard_port));
    sh(&wire.far_end, "ip route add default via 192.0.2.1; ip route add default via 2001:db8::1");
    // While it cannot write the table, the daemon forwards and labels nothing.
    world.crash(2);
    let owner = world.deny_seal(2);
    world.run(2, "nft 'table inet n { chain c { type nat hook postrouting priority 100; oifname neap0 masquerade; }; }'");
    world.run(2, "sysctl -qw net.netfilter.nf_conntrack_udp_timeout=300");
    world.start(2);
    let until_reached = |world: &World| {
        world.until("the nodes reach each other", || {
            NODE_1.iter().all(|it| world.attempt(2, &format!("ping -c1 -W1 {it}")).is_ok())
        })
    };
    until_reached(&world);
    let callers = [(&abroad[0], 0), (&abroad[1], 1), (&near, 0), (&near, 1)]
        .map(|(client, version)| call(&world, client, NODE_1[version], &server));
    drop(owner);
    world.until("the table is free", || !world.run(2, "nft list ruleset").contains("flags owner"));
    for change in ["true", "ip link delete inner"] {
        world.run(2, change);
        world.crash_and_start(2);
        until_reached(&world);
        world.neap(2, "reload");
        let answer = || callers.iter().for_each(|to| _ = server.send_to(b"answer", to).unwrap());
        assert_eq!(carried(&world, &wire, 4, answer), ABROAD, "{change}");
    }
}

#[test]
fn a_published_server_reaches_its_caller_by_a_connection_that_a_helper_expects() {
    let _together = together();
    let world = gateways(2, "");
    let (wire, guest) = (Wire::tap(&world, 2), guest(&world, 2));
    world.run(
        2,
        "nft 'table ip n { ct helper t { type \"tftp\" protocol udp; }
        chain help { type filter hook prerouting priority 0; udp dport 69 ct helper set \"t\"; }
        chain in { type nat hook prerouting priority -100; udp dport 69 dnat to 10.9.0.1; }
        chain out { type nat hook postrouting priority 100; oifname neap0 masquerade; }; }'",
    );
    world.neap(2, "reload");
    let [server, data] = [69, 0].map(|port| world.within(1, || UdpSocket::bind(("0.0.0.0", port)).unwrap()));
    server.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let callers = [&from_abroad(&wire)[0], &on(&guest)].map(|client| {
        client.send_to(b"\0\x01file\0octet\0", "192.0.2.1:69").unwrap();
        server.recv_from(&mut [0; 32]).unwrap().1
    });
    world.run(2, "ip link set inner down");
    world.neap(2, "reload");
    let send = || callers.iter().for_each(|to| _ = data.send_to(b"\0\x03\0\x01data", to).unwrap());
    assert_eq!(carried(&world, &wire, 2, send), ABROAD[..1]);
}

#[test]
fn a_caller_by_a_lans_port_is_not_answered_by_the_default_route_though_it_never_had_a_route() {
    let _together = together();
    let world = gateways(2, "");
    let (wire, guest) = (Wire::tap(&world, 2), guest(&world, 2));
    world.run(2, "nft 'table inet n { chain c { type nat hook postrouting priority 100; oifname neap0 masquerade; }; }'");
    world.run(2, "sysctl -qw net.ipv4.conf.all.rp_filter=2; ip address add 20.0.0.7 dev lo");
    world.neap(2, "reload");
    sh(&guest, "ip address add 20.0.0.1 dev eth0; ip address add 2a00::1 dev eth0 nodad");
    let server = world.within(1, discard_port);
    let [v4, v6] = ABROAD.map(|from| guest.within(|| Ok(UdpSocket::bind((from, 9))?)).unwrap());
    let own = world.within(2, || UdpSocket::bind("20.0.0.7:9").unwrap());
    let callers = [(v4, 0), (v6, 1), (own, 0)].map(|it| call(&world, &it.0, NODE_1[it.1], &server));
    world.run(2, "ip address delete 20.0.0.7/32 dev lo");
    let answer = || callers.iter().for_each(|to| _ = server.send_to(b"secret", to).unwrap());
    assert_eq!(carried(&world, &wire, 3, answer), [""; 0]);
}

#[test]
fn a_caller_from_the_internet_whom_the_host_translates_without_tracking_is_answered() {
    let _together = together();
    for tracks_others in [false, true] {
        let mut world = gateways(2, ROLES[0]);
        let (wire, _guest) = (Wire::tap(&world, 2), guest(&world, 2));
        world.run(2, "ip route add 20.0.7.0/24 via 10.61.0.9; ip route add 2a00:7::/32 via fd61::9");
        if tracks_others {
            world.run(2, "nft 'table inet t { chain c { type nat hook postrouting priority 100; udp dport 7 masquerade; }; }'");
        }
        world.neap(2, "reload");
        world.run(2, "ip link delete inner");
        world.stop(2);
        world.start(2);
        world.converge();
        let (private, silent) = (["10.200.0.9", "fd20::9"], ["10.200.0.8", "fd20::8"]);
        sh(&wire.far_end, "ip route add default via 192.0.2.1; ip route add default via 2001:db8::1");
        for (from, to) in private.into_iter().zip(NODE_1) {
            world.until("it is routed", || world.way(2, to) == "overlay");
            sh(
                &wire.far_end,
                &format!(
                    "ip address add {from} dev world nodad; ping -c2 -i0.2 -W0.2 -I {from} {to} || true"
                ),
            );
        }
        world.stop(2);
        world.start(2);
        world.converge();
        for (target, is_carried) in [
            (ABROAD, true),
            (private, true),
            (silent, false),
            (GUEST, false),
            (["20.0.7.9", "2a00:7::9"], false),
        ] {
            let ([from4, from6], [to4, to6]) = (MAPPED, target);
            let rewrite = format!(
                "nft 'table inet n; delete table inet n; table inet n {{ chain c {{ type filter hook prerouting priority raw
                ip daddr {from4} ip daddr set {to4}; ip6 daddr {from6} ip6 daddr set {to6}; }}; }}'"
            );
            // Only the first user namespace may change a packet.
            if !world.run(2, "cat /proc/self/uid_map").contains("4294967295") {
                return;
            }
            world.run(2, &rewrite);
            let seen = carried(&world, &wire, 2, || send_from_1(&world, &MAPPED));
            assert_eq!(seen, target[..if is_carried { 2 } else { 0 }], "{tracks_others}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the caller is not seen")]
fn so_is_a_private_one_whose_source_is_rewritten_before_routing() {
    let _together = together();
    let world = gateways(2, ROLES[0]);
    let wire = Wire::tap(&world, 2);
    sh(&wire.far_end, "ip route add default via 192.0.2.1");
    let is_answered = |hook: &str, caller: &str| {
        let rewrite = format!(
            "nft 'table ip n; delete table ip n; table ip n {{
            chain in {{ type filter hook {hook} priority raw; ip saddr {caller} ip saddr set 10.99.0.9; }};
            chain out {{ type filter hook prerouting priority raw; ip daddr 10.99.0.9 ip daddr set {caller}; }}; }}'"
        );
        // Only the first user namespace may change a packet.
        world.attempt(2, &rewrite).ok()?;
        let call = format!("ip address add {caller} dev world; ping -c1 -w3 -I {caller} 10.9.0.1 || true");
        Some(sh(&wire.far_end, &call).contains("bytes from"))
    };
    world.until("it is routed", || world.way(1, MAPPED[0]) == "overlay");
    assert_ne!(is_answered("postrouting", "10.200.0.8"), Some(false));
    assert_eq!(is_answered("prerouting", "10.200.0.9"), Some(true), "known issue: the caller is not seen");
}

#[test]
fn a_packet_that_is_no_call_opens_no_way_for_what_is_rewritten() {
    let _together = together();
    let world = gateways(2, ROLES[0]);
    let wire = Wire::tap(&world, 2);
    // Only the first user namespace may change a packet.
    if !world.run(2, "cat /proc/self/uid_map").contains("4294967295") {
        return;
    }
    world.run(
        2,
        "nft 'table ip n { chain c { type filter hook prerouting priority raw
        ip saddr 10.200.0.9 drop; ip daddr 10.99.0.9 ip daddr set 10.200.0.9; }; }'",
    );
    world.neap(2, "reload");
    sh(&wire.far_end, "ip address add 10.200.0.9 dev world");
    for _ in 0..2 {
        assert_eq!(carried(&world, &wire, 1, || send_from_1(&world, &MAPPED[..1])), [""; 0]);
        sh(&wire.far_end, "ping -c1 -W0.2 -I 10.200.0.9 192.0.2.1 || true");
    }
}
