//! Every kind of server on an exit's client (1) answers callers from outside, with no firewall of the operator's.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};

use crate::exit_seal::client;
use crate::exit_table::{ANY, OUTSIDE};
use crate::exits::SERVERS;
use crate::naming::{FLAP, name_uplink};
use crate::{World, together};

/// The provider has the Internet's addresses itself, and otherwise uses them in ARP on every link.
const NO_PROXY_ARP: &str = "sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2";

fn bind(world: &World, node: usize, address: &str, port: u16) -> UdpSocket {
    let address = SocketAddr::new(address.parse().unwrap(), port);
    let socket = world.within(node, || Socket::new(Domain::for_address(address), Type::DGRAM, None).unwrap());
    socket.set_reuse_address(true).unwrap();
    socket.bind(&address.into()).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    socket.into()
}

/// Whether the server gets the caller's datagram, and the caller its answer.
fn is_answered(caller: &UdpSocket, to: (&str, u16), server: &UdpSocket) -> bool {
    let _ = caller.send_to(b"call", to);
    let _ = server.recv_from(&mut [0; 9]).and_then(|(_, from)| server.send_to(b"answer", from));
    caller.recv_from(&mut [0; 9]).is_ok_and(|(_, from)| (&*from.ip().to_string(), from.port()) == to)
}

/// Only the first user namespace may change a packet's source, and the daemon says so in any other.
fn can_rewrite(world: &World) -> bool {
    let is_first = world.run(1, "cat /proc/self/uid_map").contains("4294967295");
    is_first || !world.read(1, "log").contains("a UDP server that is bound to no address")
}

/// The servers take the ports from `first` on.
pub fn check_servers(world: &World, addresses: [&str; 2], first: u16) {
    world.run(2, NO_PROXY_ARP);
    let mut ports = first..;
    for (version, address) in addresses.into_iter().enumerate() {
        let bound = [address].into_iter().chain(can_rewrite(world).then_some(ANY[version]));
        for ((bound, is_named), port) in bound.flat_map(|it| [(it, false), (it, true)]).zip(&mut ports) {
            let at = |address: &str, port| SocketAddr::new(address.parse().unwrap(), port);
            let tcp = |node| {
                world.within(node, || {
                    Socket::new(Domain::for_address(at(bound, 0)), Type::STREAM, None).unwrap()
                })
            };
            let (server, listener) = (bind(world, 1, bound, port), tcp(1));
            if is_named {
                name_uplink(&SockRef::from(&server));
                name_uplink(&listener);
            }
            listener.bind(&at(bound, port).into()).and_then(|()| listener.listen(99)).unwrap();
            let (caller, what) =
                (bind(world, 2, SERVERS[version], 0), format!("{bound} port {port}, named: {is_named}"));
            world.until(&format!("UDP answers on {what}"), || is_answered(&caller, (address, port), &server));
            world.until(&format!("TCP answers on {what}"), || {
                let caller = tcp(2);
                caller.bind(&at(SERVERS[version], 0).into()).unwrap();
                caller.connect_timeout(&at(address, port).into(), Duration::from_secs(1)).is_ok()
            });
        }
        world.run(2, &format!("ping -c1 -w9 -I {} {address}", SERVERS[version]));
    }
}

fn lease(world: &World, host: u8) {
    world.run(
        1,
        &format!(
            "set -e; ip address add 30.0.1.{host}/24 dev to2; ip address add 2b00:1::{host}/64 dev to2 nodad
            ip route replace default via 30.0.1.2; ip route replace default via 2b00:1::2"
        ),
    );
}

#[test]
fn all_servers_answer_with_and_without_a_daemon() {
    let _together = together();
    let mut world = client("");
    check_servers(&world, OUTSIDE, 100);
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    check_servers(&world, OUTSIDE, 200);
    world.run(1, "nft -j list ruleset >/dev/null && { echo flush ruleset; nft list ruleset; } | nft -f -");
    world.guard(1);
    check_servers(&world, OUTSIDE, 300);
}

#[test]
fn they_answer_on_an_address_that_no_daemon_has_seen() {
    let _together = together();
    let mut world = client("");
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    world.run(1, "ip address flush dev to2 scope global");
    lease(&world, 11);
    check_servers(&world, ["30.0.1.11", "2b00:1::11"], 100);
}

#[test]
fn they_answer_from_a_boot() {
    let _together = together();
    for (table, priority) in [("", "priority 100"), ("table = 78", "priority 100"), ("table = 78", "")] {
        let mut world = client(table);
        if priority.is_empty() {
            world.run(1, "for v in -4 -6; do ip $v rule add priority 32764 lookup 78; ip $v rule delete priority 100; done");
        }
        world.neap(1, "reload");
        world.signal(1, nix::sys::signal::Signal::SIGTERM);
        world.reap(1);
        world.forget_as_at_a_boot(1);
        world.run(
            1,
            "ip address flush dev to2 scope global; for v in -4 -6; do ip $v rule flush table 78; done",
        );
        world.run(1, "sysctl -qw net.ipv4.conf.to2.src_valid_mark=0 net.ipv4.conf.all.rp_filter=0");
        world.guard(1);
        lease(&world, 9);
        world.run(1, &format!("sysctl -qw net.ipv4.conf.all.rp_filter=1; for v in -4 -6; do ip $v rule add {priority} lookup 78; done"));
        check_servers(&world, OUTSIDE, 100);
        assert_eq!(SERVERS.map(|it| world.connects(Type::DGRAM, None, it)), ["refused"; 2]);
        world.unseal(1);
        assert_eq!(
            SERVERS.map(|it| world.connects(Type::DGRAM, None, it)),
            ["refused"; 2],
            "by routes alone"
        );
        world.start(1);
        world.until("the exit is back", || SERVERS.map(|it| world.way(1, it)) == ["overlay"; 2]);
    }
}

#[test]
fn no_datagram_from_outside_draws_a_flow_out_of_the_exit() {
    let _together = together();
    let world = client("");
    for (version, port) in [(0, 0), (0, 5000), (1, 0), (1, 5001)] {
        let (own, far) = (bind(&world, 1, ANY[version], port), bind(&world, 2, SERVERS[version], 0));
        let to = (SERVERS[version], far.local_addr().unwrap().port());
        world.until("the exit carries it", || is_answered(&own, to, &far));
        far.send_to(b"forged", (OUTSIDE[version], own.local_addr().unwrap().port())).unwrap();
        let _ = own.recv(&mut [0; 9]);
        world.firewall(2, "input", &format!("iifname to1 udp dport {} counter", to.1));
        world.until("it still does", || is_answered(&own, to, &far));
        assert_eq!(world.counted(2), [0]);
    }
}

#[test]
fn nor_does_one_draw_out_a_stream_that_nobody_answers() {
    let _together = together();
    let mut world = client("");
    let ends =
        [0, 1].map(|it| (bind(&world, 1, ANY[it], 5000 + it as u16), bind(&world, 2, SERVERS[it], 514)));
    for is_first in [true, false] {
        for (version, (own, far)) in ends.iter().enumerate() {
            if !is_first {
                far.send_to(b"stray", (OUTSIDE[version], own.local_addr().unwrap().port())).unwrap();
                let _ = own.recv(&mut [0; 9]);
            }
            world.until("it arrives", || {
                own.send_to(b"secret", (SERVERS[version], 514)).is_ok() && far.peek(&mut [0; 9]).is_ok()
            });
            while let Ok((_, from)) = far.recv_from(&mut [0; 9]) {
                assert_ne!(from.ip().to_string(), OUTSIDE[version]);
            }
        }
        world.crash_and_start(1);
    }
}

#[test]
fn a_caller_that_turns_to_another_address_is_answered_from_that() {
    let _together = together();
    let world = client("");
    world.run(2, NO_PROXY_ARP);
    lease(&world, 11);
    for (version, second) in
        ["30.0.1.11", "2b00:1::11"].into_iter().enumerate().filter(|_| can_rewrite(&world))
    {
        let (server, caller) = (bind(&world, 1, ANY[version], 123), bind(&world, 2, SERVERS[version], 123));
        for address in [OUTSIDE[version], second] {
            world.until(address, || is_answered(&caller, (address, 123), &server));
        }
    }
}

#[test]
fn so_is_a_neighbour_that_turns_to_the_overlays_address() {
    let _together = together();
    let world = client("");
    world.run(2, "ip route add 10.9.0.1 via 30.0.1.9 && ip route add fd00:9::1 via 2b00:1::9");
    for (version, own) in ["30.0.1.2", "2b00:1::2"].into_iter().enumerate() {
        let (server, caller) = (bind(&world, 1, ANY[version], 123), bind(&world, 2, own, 123));
        let inside = ["10.9.0.1", "fd00:9::1"][version];
        for address in [OUTSIDE[version], inside, OUTSIDE[version]] {
            // The route gives the answer the right source, as `IP_PKTINFO` would.
            world.run(1, &format!("ip route replace {own} dev to2 src {address}"));
            assert!((0..9).any(|_| is_answered(&caller, (address, 123), &server)), "{address}");
        }
    }
}

#[test]
fn they_answer_on_a_port_that_the_kernel_might_choose() {
    let _together = together();
    let mut world = client("");
    check_servers(&world, OUTSIDE, 50051);
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    check_servers(&world, OUTSIDE, 50061);
}

#[test]
fn an_ipv6_server_on_such_a_port_answers_by_an_uplink_that_has_been_down() {
    let _together = together();
    for rules in ["true", crate::exit_seal::SOURCE_RULES] {
        let world = client("");
        world.run(1, rules);
        world.neap(1, "reload");
        world.pause(1);
        world.run(1, FLAP);
        for (address, port) in [(OUTSIDE[1], 53), (OUTSIDE[1], 50051), (ANY[1], 50052)] {
            let (server, caller) = (bind(&world, 1, address, port), bind(&world, 2, SERVERS[1], 0));
            name_uplink(&SockRef::from(&server));
            assert!((0..5).any(|_| is_answered(&caller, (OUTSIDE[1], port), &server)), "{port}: {rules}");
        }
        assert_eq!(crate::naming::leaks(&world, &["0", "50053"]), 0);
    }
}

/// Whether a wildcard server answers a new caller after so many others.
fn answers_after(callers: u32) -> Option<bool> {
    let _together = together();
    let world = client("");
    world.run(2, &format!("{NO_PROXY_ARP}; ip route add local 21.0.0.0/8 dev lo"));
    // The crowd must not fill the machine's table of connections.
    world.run(1, "nft 'table ip r { chain c { type filter hook prerouting priority raw; ip saddr 21.0.0.0/8 notrack; }; }'");
    let (ports, server) = (2000..2256, bind(&world, 1, ANY[0], 53));
    let _others = Vec::from_iter(ports.clone().map(|port| bind(&world, 1, ANY[0], port)));
    let answers = || is_answered(&bind(&world, 2, SERVERS[0], 0), (OUTSIDE[0], 53), &server);
    can_rewrite(&world).then(|| world.until("it answers at first", answers))?;
    world.within(2, || {
        for host in 1..=callers / ports.len() as u32 {
            let caller = UdpSocket::bind((std::net::Ipv4Addr::from(21 << 24 | host), 0)).unwrap();
            ports.clone().for_each(|port| _ = caller.send_to(b"call", (OUTSIDE[0], port)));
        }
    });
    Some((0..5).any(|_| answers()))
}

#[test]
fn a_wildcard_server_answers_more_callers_than_tracking_has_room_for() {
    assert_ne!(answers_after(300_000), Some(false));
}

#[test]
#[ignore = "it takes over 100 MB of the kernel's memory"]
#[should_panic(expected = "known issue: the notes of callers are full")]
fn and_over_a_million() {
    assert_eq!(answers_after(1_200_000), Some(true), "known issue: the notes of callers are full");
}

#[test]
fn a_wildcard_server_that_sends_first_after_a_flush_goes_on_answering_its_caller() {
    let _together = together();
    let world = client("");
    for (version, port) in [(0, 123), (1, 124)].into_iter().filter(|_| can_rewrite(&world)) {
        let (server, caller) = (bind(&world, 1, ANY[version], port), bind(&world, 2, SERVERS[version], port));
        let answers = || is_answered(&caller, (OUTSIDE[version], port), &server);
        world.until("it answers", answers);
        world.run(1, "nft flush ruleset");
        world.neap(1, "reload");
        server.send_to(b"more", (SERVERS[version], port)).unwrap();
        assert!((0..5).any(|_| answers()));
    }
}

#[test]
fn an_untracked_server_that_names_the_uplink_answers_and_calls_nobody() {
    let _together = together();
    for requests in ["accept", "udp dport { 53-56, 50053-50056 } notrack"] {
        let world = client("");
        world.run(2, NO_PROXY_ARP);
        world.run(
            1,
            &format!(
                "nft 'table inet r {{ chain in {{ type filter hook prerouting priority raw; {requests}; }}
                chain out {{ type filter hook output priority raw; udp sport {{ 53-56, 50053-50056 }} notrack; }}; }}'"
            ),
        );
        let kinds = [(0, OUTSIDE[0]), (1, OUTSIDE[1]), (0, ANY[0]), (1, ANY[1])];
        for ((version, address), port) in [53, 50053].into_iter().flat_map(|it| kinds.into_iter().zip(it..)) {
            let (server, caller) = (bind(&world, 1, address, port), bind(&world, 2, SERVERS[version], 0));
            name_uplink(&SockRef::from(&server));
            server.send_to(b"secret", caller.local_addr().unwrap()).unwrap_err();
            let what = format!("{address} answers on port {port}");
            world.until(&what, || is_answered(&caller, (OUTSIDE[version], port), &server));
            server.send_to(b"secret", (SERVERS[version], 9)).unwrap_err();
        }
    }
}

/// The operator's rules for a source and for `table` have no fixed priorities, and come after the guard.
fn booted_beside_a_rule_for_the_source() -> World {
    let mut world = client("table = 78");
    let flush = "for v in -4 -6; do for it in 9 78; do ip $v rule flush table $it; done; done";
    let rules = "for it in -4,30.0.1.9 -6,2b00:1::9; do
        ip ${it%,*} rule add priority 32764 from ${it#*,} lookup 9; ip ${it%,*} rule add priority 32763 lookup 78; done";
    world.run(1, &format!("{flush}; {rules}"));
    world.neap(1, "reload");
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.run(1, flush);
    world.guard(1);
    world.run(1, rules);
    world
}

#[test]
fn a_rule_for_the_source_lets_no_call_out_after_a_boot_and_a_flush() {
    let _together = together();
    let world = booted_beside_a_rule_for_the_source();
    world.run(1, "nft flush ruleset");
    let ways = [0, 1].map(|it| world.connects(Type::DGRAM, Some((OUTSIDE[it], 123)), SERVERS[it]));
    assert_eq!(ways, ["refused"; 2]);
}

#[test]
#[should_panic(expected = "known issue: no rule of ours comes before the operator's")]
fn a_host_with_such_a_rule_answers_from_a_boot() {
    let _together = together();
    let answer = booted_beside_a_rule_for_the_source().attempt(2, "ping -c1 -w2 -I 20.0.0.1 30.0.1.9");
    assert!(answer.is_ok(), "known issue: no rule of ours comes before the operator's");
}

#[test]
fn an_ipv6_server_that_names_only_the_uplink_answers_while_the_firewall_is_flushed() {
    let _together = together();
    let world = client("");
    let (server, caller) = (bind(&world, 1, ANY[1], 53), bind(&world, 2, SERVERS[1], 0));
    name_uplink(&SockRef::from(&server));
    let answers = || is_answered(&caller, (OUTSIDE[1], 53), &server);
    world.neap(1, "reload");
    world.until("it answers", answers);
    world.pause(1);
    world.run(1, "nft flush ruleset");
    assert!((0..3).any(|_| answers()));
}
