//! An exit's traffic stays off the uplink when another program deletes the rules or the routes.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use nix::sys::signal::Signal;
use socket2::{Domain, SockRef, Socket, Type};

use crate::exit_table::{ANY, OUTSIDE};
use crate::exits::{SERVERS, network};
use crate::seal::{guest, sh};
use crate::{NEAP, World, together};

pub const FLUSH_RULES: &str = "for v in -4 -6; do ip $v rule flush protocol 78; done";
pub const FLUSH_ROUTES: &str = "for v in -4 -6; do ip $v route flush proto 78 table all; done";
const SECOND_TABLE: &str =
    "ip route add default via 30.0.1.2 table 9 && ip route add default via 2b00:1::2 table 9";
pub const SOURCE_RULES: &str = "ip rule add from 30.0.1.9 lookup 9 && ip -6 rule add from 2b00:1::9 lookup 9";

pub fn client(table: &str) -> World {
    let world = network(table, "30.0.3.9");
    world.run(1, SECOND_TABLE);
    if !table.is_empty() {
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
        // The rules work at once, but the exit's traffic is sealed only when the daemon has read them.
        world.neap(1, "reload");
    }
    world.browses_by_the_exit();
    world
}

fn check_deletions(table: &str, rules: &str) {
    let _together = together();
    let world = client(table);
    let _ssh = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
    world.run(1, rules);
    let flush_lookups = "for v in -4 -6; do ip $v rule flush table 6328; done; ip link set neap0 down";
    for deletion in
        [FLUSH_RULES, FLUSH_ROUTES, flush_lookups, "ip link set neap0 down; ip link delete neap-sink"]
    {
        world.neap(1, "reload");
        world.pause(1);
        world.run(1, deletion);
        for (server, any) in SERVERS.into_iter().zip(ANY) {
            for (kind, bound) in [(Type::DGRAM, None), (Type::STREAM, Some((any, 0)))] {
                assert_ne!(
                    world.connects(kind, bound, server),
                    "default",
                    "{kind:?} to {server}: {deletion}"
                );
            }
        }
        for call in ["30.0.1.9:22,bind=20.0.0.2", "[2b00:1::9]:22,bind=[2b00:3::2]"] {
            assert_eq!(world.run(2, &format!("socat -u TCP:{call},connect-timeout=20 -")), "welcome\n");
        }
        world.signal(1, Signal::SIGCONT);
        world.browses_by_the_exit();
    }
}

#[test]
fn no_deletion_lets_a_call_out_or_locks_ssh_out() {
    check_deletions("", "true");
}

#[test]
fn nor_does_one_beside_a_rule_for_the_uplinks_address() {
    check_deletions("", SOURCE_RULES);
}

#[test]
fn nor_does_one_with_a_table_of_the_operators() {
    check_deletions("table = 78", SOURCE_RULES);
}

#[test]
fn nor_does_one_together_with_a_flush_of_the_firewall() {
    let _together = together();
    let world = client("");
    let _ssh = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
    let guest = guest(&world, 1);
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, &format!("{FLUSH_RULES}; nft flush ruleset"));
    world.firewall(2, "prerouting", "iifname to1 udp dport 9 counter");
    for (server, neighbour) in SERVERS.into_iter().zip(["30.0.1.2", "2b00:1::2"]) {
        crate::seal::send_from(&guest, server);
        world.run(1, &format!("! ping -c1 -W0.2 {server} && ping -c1 -w9 {neighbour}"));
        for kind in [Type::DGRAM, Type::STREAM] {
            assert_eq!([server, neighbour].map(|it| world.connects(kind, None, it)), ["refused", "default"]);
        }
        let peer = SocketAddr::new(server.parse().unwrap(), 6328);
        assert_eq!(world.sends(Type::DGRAM, 0, peer, |it| it.set_mark(78).unwrap()), "default");
    }
    assert_eq!(world.counted(2), [0]);
    for call in ["30.0.1.9:22,bind=20.0.0.2", "[2b00:1::9]:22,bind=[2a00::1]"] {
        assert_eq!(world.run(2, &format!("socat -u TCP:{call},connect-timeout=20 -")), "welcome\n");
    }
}

#[test]
fn no_call_slips_out_while_the_rules_are_being_deleted() {
    let _together = together();
    let world = client("");
    world.run(1, &format!("{SOURCE_RULES}; ip rule add not uidrange 0-0 lookup 9"));
    world.firewall(2, "input", "iifname to1 udp dport 9 counter; iifname to1 udp dport 10 counter");
    world.neap(1, "reload");
    world.pause(1);
    let saved = world.path(1, "rules");
    let [unbound, bound, marked] =
        [ANY[0], OUTSIDE[0], OUTSIDE[0]].map(|it| world.within(1, || UdpSocket::bind((it, 0)).unwrap()));
    SockRef::from(&marked).set_mark(79).unwrap();
    let script = format!(
        "set -e; ip rule save > {saved:?}
        for it in $(seq 25); do ip rule flush table 6328; ip rule flush protocol 78; ip rule restore < {saved:?}; done"
    );
    let mut flushes = world.spawn(1, &script);
    while flushes.0.try_wait().unwrap().is_none() {
        marked.send_to(b"x", (SERVERS[0], 10)).unwrap();
        [&bound, &unbound].repeat(10).into_iter().for_each(|it| _ = it.send_to(b"x", (SERVERS[0], 9)));
    }
    assert!(flushes.0.wait().unwrap().success());
    let counted = world.counted(2);
    assert!(counted[0] == 0 && counted[1] > 0, "{counted:?}");
}

#[test]
fn a_reload_returns_only_when_flushed_routes_are_back() {
    let _together = together();
    let world = client("");
    let reload = format!("NEAP_SOCKET={:?} {NEAP} reload", world.path(1, "sock"));
    let delete = "ip route delete 10.9.0.3 dev neap0";
    world.run(
        1,
        &format!("for it in $(seq 15); do {delete} && {reload} && ip route get 10.9.0.3 || exit; done"),
    );
}

#[test]
fn a_socket_that_connects_while_the_rules_are_gone_stays_refused_until_it_is_closed() {
    let _together = together();
    let mut world = client("");
    world.firewall(2, "input", "iifname to1 meta l4proto { tcp, udp } th dport 9 counter");
    world.crash(1);
    world.run(1, FLUSH_RULES);
    let (udp, tcp) = world.within(1, || {
        let udp = UdpSocket::bind("0.0.0.0:0").unwrap();
        udp.connect((SERVERS[0], 9)).unwrap();
        let call = |server: &str| {
            let to = SocketAddr::new(server.parse().unwrap(), 9);
            let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None).unwrap();
            socket.connect(&to.into()).unwrap_err();
            socket
        };
        (udp, SERVERS.map(call))
    });
    world.start(1);
    world.until("the exit is back", || SERVERS.map(|it| world.way(1, it)) == ["overlay"; 2]);
    world.firewall(
        1,
        "output",
        "ip daddr 20.0.0.1 tcp dport 9 counter; ip6 daddr 2a00::1 tcp dport 9 counter",
    );
    world.until("both calls are tried again", || !world.counted(1).contains(&0));
    udp.send(b"x").unwrap_err();
    world.crash_and_start(1);
    udp.send(b"x").unwrap_err();
    assert_eq!(world.counted(2), [0]);
    drop(tcp);
}

fn check_stray(rules: &str, deletion: &str, version: usize) {
    let _together = together();
    let world = client("");
    world.firewall(2, "input", "iifname to1 udp dport 9 counter");
    world.run(1, rules);
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, deletion);
    let udp = world.within(1, || UdpSocket::bind((ANY[version], 0)).unwrap());
    udp.connect((SERVERS[version], 9)).unwrap();
    assert_eq!(udp.local_addr().unwrap().ip().to_string(), OUTSIDE[version]);
    world.signal(1, Signal::SIGCONT);
    world.until("the exit is back", || world.way(1, SERVERS[version]) == "overlay");
    udp.send(b"x").unwrap_err();
    let (address, gateway) =
        [("30.0.1.9/24 dev to2", "30.0.1.2"), ("2b00:1::9/64 dev to2 nodad", "2b00:1::2")][version];
    for change in [
        format!("ip address delete {address}"),
        format!("ip address add {address} && ip route replace default via {gateway}"),
    ] {
        world.run(1, &change);
        world.neap(1, "reload");
    }
    udp.send(b"x").unwrap_err();
    assert_eq!(world.counted(2), [0]);
}

#[test]
fn so_does_an_ipv6_socket_that_a_rule_for_its_source_would_let_out() {
    check_stray(SOURCE_RULES, FLUSH_RULES, 1);
}

#[test]
fn so_does_a_socket_that_connects_while_the_routes_are_gone() {
    check_stray("true", FLUSH_ROUTES, 0);
}

#[test]
fn so_does_one_whose_uplink_the_main_table_then_leaves() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = client(table);
        world.firewall(2, "input", "udp dport 9 counter");
        world.plug_named((1, "second"), (2, "second"));
        world.run(1, &format!("{SOURCE_RULES} && ip address add 30.0.2.9/24 dev second"));
        world.neap(1, "reload");
        world.pause(1);
        world.run(1, &format!("{FLUSH_RULES}; {FLUSH_ROUTES}"));
        let udp = world.within(1, || UdpSocket::bind((ANY[0], 0)).unwrap());
        udp.connect((SERVERS[0], 9)).unwrap();
        assert_eq!(udp.local_addr().unwrap().ip().to_string(), OUTSIDE[0]);
        world.run(1, "ip route replace default via 30.0.2.2");
        world.signal(1, Signal::SIGCONT);
        world.until("the exit is back", || world.way(1, SERVERS[0]) == "overlay");
        world.neap(1, "reload");
        udp.send(b"x").unwrap_err();
        assert_eq!(world.counted(2), [0], "{table}");
    }
}

#[test]
fn no_rule_of_the_operators_lets_a_call_out_without_the_mark() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = client(table);
        let rules = ["fwmark 0x500/0xf00", "ipproto udp dport 53", "uidrange 0-0 sport 700-799", "iif inner"];
        world.run(1, SOURCE_RULES);
        for rule in rules {
            world.run(1, &format!("for v in -4 -6; do ip $v rule add {rule} lookup 9; done"));
        }
        let said = world.neap(1, &format!("check --config {:?}", world.path(1, "toml")));
        assert_eq!(said.matches("the mark 79").count(), 2 * (rules.len() + 1), "{said}");
        for (mark, way) in [(0, "refused"), (79, "default")] {
            for (version, server) in SERVERS.into_iter().enumerate() {
                let call = |mark, from: &str, from_port, port| {
                    world.sends(Type::DGRAM, 0, SocketAddr::new(server.parse().unwrap(), port), |it| {
                        it.set_reuse_address(true).and(it.set_mark(mark)).unwrap();
                        it.bind(&SocketAddr::new(from.parse().unwrap(), from_port).into()).unwrap();
                    })
                };
                let (any, outside) = (ANY[version], OUTSIDE[version]);
                let ways = [(0x500, any, 0, 9), (0, any, 0, 53), (0, any, 750, 9), (0, outside, 0, 9)];
                assert_eq!(ways.map(|it| call(it.0 | mark, it.1, it.2, it.3)), [way; 4], "{server} {table}");
            }
        }
    }
}

#[test]
fn the_mark_lets_out_a_program_or_a_guest_and_its_answers_pass_a_strict_filter() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = client(table);
        let guest = guest(&world, 1);
        let manual = include_str!("../../../../docs/guide/exits.md").split("```nft").nth(1).unwrap();
        let rules = manual.split("```").next().unwrap().replace("br-guests", "inner").replace("eth0", "to2");
        // The sandbox may have no other user than root.
        world.run(1, &format!("nft '{}'", rules.replace("skuid backup", "length 500")));
        world.firewall(
            2,
            "input",
            "iifname to3 icmp type echo-request counter; iifname to3 icmpv6 type echo-request counter",
        );
        world.neap(1, "reload");
        for server in SERVERS {
            world.run(1, &format!("ping -c1 -w9 -m 79 {server}"));
            world.run(
                1,
                &format!("ping -c1 -w9 -s {} {server}", if server.contains(':') { 452 } else { 472 }),
            );
            sh(&guest, &format!("ping -c1 -w9 {server}"));
        }
        assert_eq!(world.counted(2), [0, 0], "the calls took the exit");
    }
}

#[test]
fn a_guest_answers_its_callers_from_outside_by_a_rule_of_the_operators_and_calls_nobody() {
    let _together = together();
    let world = client("");
    let guest = guest(&world, 1);
    world.run(1, "for v in -4 -6; do ip $v rule add iif inner lookup 9; done; sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.run(2, "ip route add 10.61.0.0/24 via 30.0.1.9 && ip route add fd61::/64 via 2b00:1::9");
    for (server, address) in SERVERS.into_iter().zip(["10.61.0.9", "fd61::9"]) {
        world.run(2, &format!("ping -c1 -w9 -I {server} {address}"));
        sh(&guest, &format!("! ping -c1 -W0.2 {server}"));
    }
    assert_eq!(world.counted(2), [0; 3]);
}

#[test]
fn what_a_rule_selects_for_an_exit_in_the_operators_table_is_sealed_and_nothing_else() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    let to = |server: &str, port| SocketAddr::new(server.parse().unwrap(), port);
    let ways = || SERVERS.map(|it| [53, 9].map(|port| world.sends(Type::DGRAM, 0, to(it, port), |_| {})));
    world.run(
        1,
        "for v in -4 -6; do ip $v rule add priority 100 uidrange 0-0 ipproto udp dport 53 lookup 78; done",
    );
    world.until("the exit carries some", || ways() == [["overlay", "default"]; 2]);
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, FLUSH_ROUTES);
    assert_eq!(ways(), [["refused", "default"]; 2]);
}

#[test]
fn a_connection_that_the_exit_has_carried_never_goes_on_in_the_clear() {
    let _together = together();
    let world = client("table = 78\nannounce = ['10.61.0.0/24', 'fd61::/64']");
    let (_guest, _server) = (guest(&world, 1), world.within(2, || TcpListener::bind("[::]:9").unwrap()));
    world.firewall(2, "prerouting", "iifname to1 tcp dport 9 counter");
    let call = |version: usize, mark| {
        let [from, to] = [(["10.61.0.1", "fd61::1"][version], 0), (SERVERS[version], 9)]
            .map(|it| SocketAddr::new(it.0.parse().unwrap(), it.1));
        let mut connected = None;
        world.until("the exit carries it", || {
            let socket =
                world.within(1, || Socket::new(Domain::for_address(to), Type::STREAM, None).unwrap());
            socket.set_mark(mark).and(socket.bind(&from.into())).unwrap();
            connected = socket.connect_timeout(&to.into(), Duration::from_secs(1)).ok().map(|()| socket);
            connected.is_some()
        });
        connected.unwrap()
    };
    let calls = [call(0, 0), call(0, 5), call(1, 0), call(1, 5)];
    world.pause(1);
    world.run(1, &format!("{FLUSH_RULES}; {FLUSH_ROUTES}"));
    calls.iter().for_each(|it| _ = it.send(b"secret").unwrap());
    world.run(1, "ping -c1 -w9 30.0.1.2 && ping -c1 -w9 2b00:1::2");
    assert_eq!(world.counted(2), [0]);
}

#[test]
fn a_lan_and_a_container_on_macvlans_of_the_uplink_are_reached_and_open_no_way_past_the_exit() {
    let _together = together();
    let (mut world, container) = (client(""), neap_sandbox::Namespace::new().unwrap());
    world.run(2, "ip address add 10.5.0.2/24 dev to1");
    world.run(
        1,
        "ip link add shim link to2 up type macvlan mode bridge && ip address add 10.5.0.1/24 dev shim",
    );
    world.run(1, &format!("ip link add eth0 link to2 netns {} type macvlan mode bridge", container.path()));
    sh(
        &container,
        "ip link set eth0 up; ip address add 10.5.0.7/24 dev eth0; ip route add default via 10.5.0.2",
    );
    world.neap(1, "reload");
    let check = |world: &World| {
        world.run(1, "ping -c1 -w9 10.5.0.2 && ping -c1 -w9 10.5.0.7");
        sh(&container, "ping -c1 -w9 20.0.0.2");
        assert_ne!(world.connects(Type::DGRAM, Some(("10.5.0.1", 0)), SERVERS[0]), "default");
    };
    check(&world);
    world.crash(1);
    world.run(1, &format!("{FLUSH_RULES}; {FLUSH_ROUTES}; nft flush ruleset"));
    check(&world);
}
