//! An exit's traffic stays off the uplink when another program deletes the rules or the routes.

use std::net::{SocketAddr, UdpSocket};

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};
use socket2::{Domain, Socket, Type};

use crate::exit_table::{ANY, OUTSIDE};
use crate::exits::{SERVERS, network};
use crate::{NEAP, World, together};

const FLUSH_RULES: &str = "for v in -4 -6; do ip $v rule flush protocol 78; done";
const FLUSH_ROUTES: &str = "for v in -4 -6; do ip $v route flush proto 78 table all; done";
/// Deletes the IPv4 rules that keep traffic off the default route without the gate.
const OPEN: &str =
    "ip rule flush priority 32765 table 6328; ip rule delete priority 32765 not fwmark 78/254 unreachable";
const SECOND_TABLE: &str =
    "ip route add default via 30.0.1.2 table 9 && ip route add default via 2b00:1::2 table 9";
pub const SOURCE_RULES: &str = "ip rule add from 30.0.1.9 lookup 9 && ip -6 rule add from 2b00:1::9 lookup 9";

pub fn client(table: &str) -> World {
    let world = network(table, "30.0.3.9");
    world.run(1, SECOND_TABLE);
    if !table.is_empty() {
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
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
    let guest = crate::seal::guest(&world, 1);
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
#[should_panic(expected = "known issue: the screen takes such a call for an answer")]
fn nor_does_that_let_out_a_call_from_a_servers_port() {
    let _together = together();
    let world = client("");
    world.pause(1);
    world.run(1, &format!("{FLUSH_RULES}; nft flush ruleset"));
    let way = world.connects(Type::DGRAM, Some((ANY[0], 5000)), SERVERS[0]);
    assert_ne!(way, "default", "known issue: the screen takes such a call for an answer");
}

/// Deletes IPv4's rules 25 times under traffic, and gives the packets that have left in the clear.
///
/// The kernel empties its cache of routes only some microseconds after it has unlinked a rule. Until then the cache has
/// the proof that a bound socket has earned.
fn leaks_by_the_cache(deletion: &str) -> u64 {
    let _together = together();
    let world = client("");
    world.firewall(2, "input", "iifname to1 udp dport 9 counter; iifname to1 udp dport 10 counter");
    world.neap(1, "reload");
    world.pause(1);
    let saved = world.path(1, "rules");
    let [unbound, bound] =
        [ANY[0], OUTSIDE[0]].map(|it| world.within(1, || UdpSocket::bind((it, 0)).unwrap()));
    let script = format!(
        "set -e; ip rule save > {saved:?}
        for it in $(seq 25); do {deletion}; ip rule flush protocol 78; ip rule restore < {saved:?}; done"
    );
    let mut flushes = world.spawn(1, &script);
    while flushes.0.try_wait().unwrap().is_none() {
        let _ = bound.send_to(b"x", (SERVERS[0], 10));
        (0..20).for_each(|_| _ = unbound.send_to(b"x", (SERVERS[0], 9)));
    }
    assert!(flushes.0.wait().unwrap().success());
    let counted = world.counted(2);
    assert!(counted[1] > 0, "the bound socket was refused");
    counted[0]
}

#[test]
fn nor_does_a_flush_of_the_rules_that_follows_one_of_the_routes() {
    assert_eq!(leaks_by_the_cache(FLUSH_ROUTES), 0);
}

#[test]
#[ignore = "the race is lost only with a core for the sender and another for the deletions"]
fn nor_does_a_deletion_of_the_rules_that_leaves_the_gate_to_the_last() {
    assert!((0..20).all(|_| leaks_by_the_cache(OPEN) == 0));
}

/// A rule stands in for the cache here, so that those microseconds last.
#[test]
fn nor_does_a_proof_that_has_outlasted_the_gate() {
    assert_eq!(ways_with_a_stale_proof("true"), ["refused"; 2]);
    assert_eq!(ways_with_a_stale_proof(SOURCE_RULES), ["refused"; 2]);
}

#[test]
#[should_panic(expected = "known issue: routing again would forget the user")]
fn nor_does_such_a_proof_beside_a_rule_for_users() {
    let ways = ways_with_a_stale_proof("ip rule add not uidrange 0-0 lookup 9");
    assert_eq!(ways, ["refused"; 2], "known issue: routing again would forget the user");
}

fn ways_with_a_stale_proof(rules: &str) -> [&'static str; 2] {
    let _together = together();
    let world = client("");
    world.run(1, rules);
    world.neap(1, "reload");
    world.pause(1);
    let ways = |from| [Type::DGRAM, Type::STREAM].map(|it| world.connects(it, from, SERVERS[0]));
    for change in ["true", FLUSH_ROUTES, "{ echo flush ruleset; nft list ruleset; } | nft -f -"] {
        world.run(1, change);
        assert_eq!(ways(Some((OUTSIDE[0], 0))), ["default"; 2], "{change}");
    }
    world.run(1, &format!("{FLUSH_RULES}; ip rule add priority 32765 lookup main realms 78/0"));
    ways(None)
}

#[test]
fn an_exempt_call_passes_while_the_sink_is_gone() {
    let _together = together();
    let world = client("");
    world.neap(1, "reload");
    world.pause(1);
    for change in ["ip link set neap-sink down", "ip link delete neap-sink"] {
        world.run(1, change);
        let ways =
            [Type::DGRAM, Type::STREAM].map(|it| world.connects(it, Some((OUTSIDE[0], 0)), SERVERS[0]));
        assert_eq!(ways, ["default"; 2], "{change}");
    }
}

#[test]
#[should_panic(expected = "known issue: no route is left to confirm the gate")]
fn and_while_the_routes_are_flushed_as_well() {
    let _together = together();
    let world = client("");
    world.neap(1, "reload");
    world.pause(1);
    let ways = [FLUSH_ROUTES, "ip link delete neap-sink"].map(|change| {
        world.run(1, change);
        world.connects(Type::DGRAM, Some((OUTSIDE[0], 0)), SERVERS[0])
    });
    assert_eq!(ways[0], "default");
    assert_eq!(ways[1], "default", "known issue: no route is left to confirm the gate");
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
fn a_protected_network_is_reached_without_the_gate() {
    let _together = together();
    let world = network("protect = ['20.0.0.2']", "30.0.3.9");
    world.browses_by_the_exit();
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, "ip rule delete priority 32765 goto 2140000000");
    assert_eq!(
        [SERVERS[0], "20.0.0.2"].map(|it| world.connects(Type::DGRAM, None, it)),
        ["overlay", "default"]
    );
}

#[test]
#[should_panic(expected = "known issue: the operator's table has no proof")]
fn a_rule_for_the_uplinks_address_leads_past_an_exit_in_a_table_of_the_operators() {
    let _together = together();
    let world = client("table = 78");
    world.run(1, SOURCE_RULES);
    world.neap(1, "reload");
    let way = world.connects(Type::DGRAM, Some((OUTSIDE[0], 0)), SERVERS[0]);
    assert_eq!(way, "default", "known issue: the operator's table has no proof");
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
    world.until("that is saved", || world.read(1, "state/state.json").contains(SERVERS[0]));
    world.crash_and_start(1);
    udp.send(b"x").unwrap_err();
    assert_eq!(world.counted(2), [0]);
    drop((udp, tcp));
    // A child that another test has just forked holds them until it runs its program.
    world.until("the sockets are closed", || world.run(1, "ss -Htuan dport = :9").is_empty());
    world.neap(1, "reload");
    assert_eq!(world.connects(Type::DGRAM, Some((OUTSIDE[0], 0)), SERVERS[0]), "default");
}

#[test]
fn so_does_one_if_neap_guard_puts_the_rules_back() {
    let _together = together();
    let mut world = client("");
    world.firewall(2, "input", "iifname to1 udp dport 9 counter");
    world.signal(1, Signal::SIGTERM);
    world.reap(1);
    world.run(1, &format!("ip link delete neap0; {FLUSH_RULES}"));
    let udp = world.within(1, || UdpSocket::bind((ANY[0], 0)).unwrap());
    udp.connect((SERVERS[0], 9)).unwrap();
    world.run(1, &format!("{NEAP} guard --config {:?}", world.path(1, "toml")));
    udp.send(b"x").unwrap_err();
    world.start(1);
    world.until("the daemon has found the socket", || {
        udp.send(b"x").unwrap_err();
        world.read(1, "state/state.json").contains(SERVERS[0])
    });
    assert_eq!(world.counted(2), [0]);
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
    world.until("the daemon has found the socket", || {
        udp.send(b"x").unwrap_err();
        world.read(1, "state/state.json").contains(SERVERS[version])
    });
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
fn so_does_a_socket_that_connects_while_the_gate_leads_nowhere() {
    check_stray("true", &format!("ip rule flush priority 2140000000; {OPEN}"), 0);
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
fn the_operators_rules_lead_past_the_exit_and_load_from_a_saved_firewall() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = client(table);
        world.run(1, SOURCE_RULES);
        for rule in [
            "fwmark 5 lookup main",
            "ipproto udp dport 53 lookup 9",
            "uidrange 0-0 sport 700-799 lookup 9",
            "tos 0x10 lookup 9",
            "not fwmark 0/0x100 lookup 9",
        ] {
            world.run(1, &format!("ip rule add {rule} && ip -6 rule add {rule}"));
        }
        world.neap(1, "reload");
        world.pause(1);
        for reload in ["true", "{ echo flush ruleset; nft list ruleset; } | nft -f -"] {
            world.run(1, reload);
            for (version, server) in SERVERS.into_iter().enumerate() {
                let to = |port| SocketAddr::new(server.parse().unwrap(), port);
                let marked =
                    |mark, port| world.sends(Type::DGRAM, 0, to(port), |it| it.set_mark(mark).unwrap());
                let from = |address, port| world.connects(Type::DGRAM, Some((address, port)), server);
                assert_eq!(
                    [marked(5, 9), marked(0x100, 9), marked(0, 53), from(ANY[version], 750)],
                    ["default"; 4]
                );
                assert_eq!([marked(6, 9), from(ANY[version], 800)], ["overlay"; 2]);
                assert_eq!(
                    from(OUTSIDE[version], 0),
                    if table.is_empty() { "default" } else { "refused" },
                    "{server} after {reload}"
                );
            }
        }
    }
}

#[test]
fn a_bound_call_keeps_its_mark() {
    let _together = together();
    let world = client("");
    world.firewall(1, "postrouting", "tcp dport 9 meta mark != 0x1a5 drop");
    for (from, server) in OUTSIDE.into_iter().zip(SERVERS) {
        let way = world.sends(Type::STREAM, 0, SocketAddr::new(server.parse().unwrap(), 9), |socket| {
            socket.set_mark(0x1a5).unwrap();
            socket.bind(&SocketAddr::new(from.parse().unwrap(), 0).into()).unwrap();
        });
        assert_eq!(way, "default");
    }
}

#[test]
fn a_rule_for_users_or_for_the_host_exempts_all_that_the_kernel_takes_it_for() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = client(table);
        let guest = crate::seal::guest(&world, 1);
        world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
        for (version, server) in SERVERS.into_iter().enumerate() {
            let tunnel = format!("vx{version} up type vxlan id 7{version} dstport 4789 remote {server}");
            world.run(
                1,
                &format!("ip link add {tunnel} && ip address add 10.77.{version}.1/24 dev vx{version}"),
            );
        }
        world.run(1, "for it in 10.0.0.0/8 fd00::/8; do ip route add throw $it table 9; done");
        for (rule, expected) in [
            ("not uidrange 1000-1000", [true; 4]),
            ("uidrange 0-999", [true; 4]),
            ("uidrange 1000-1000", [false; 4]),
            ("iif lo", [false, false, true, true]),
            ("not iif lo", [true, true, false, false]),
        ] {
            world.run(1, &format!("for v in -4 -6; do ip $v rule flush table 9; ip $v rule add priority 50 {rule} lookup 9; done"));
            // A tunnel keeps its route until the routes change.
            world.run(1, "for verb in add delete; do ip route $verb 2a99::1 dev to2; done");
            world.neap(1, "reload");
            let count = |port| {
                ["ipv4", "ipv6"].map(|it| format!("iifname to1 meta nfproto {it} udp dport {port} counter"))
            };
            world.firewall(2, "prerouting", &[count(9), count(4789)].concat().join("; "));
            SERVERS.into_iter().for_each(|it| crate::seal::send_from(&guest, it));
            world.run(1, "for it in 0 1; do ping -b -c1 -W0.1 10.77.$it.255; done; ping -c1 -w9 2b00:1::2");
            assert_eq!(Vec::from_iter(world.counted(2).iter().map(|&it| it > 0)), expected, "{rule} {table}");
        }
    }
}

#[test]
fn the_screen_passes_a_lan_and_a_container_on_macvlans_of_the_uplink_and_is_put_back() {
    let _together = together();
    let (world, container) = (client(""), neap_sandbox::Namespace::new().unwrap());
    world.run(2, "ip address add 10.5.0.2/24 dev to1");
    world.run(
        1,
        "ip link add shim link to2 up type macvlan mode bridge && ip address add 10.5.0.1/24 dev shim",
    );
    world.run(1, &format!("ip link add eth0 link to2 netns {} type macvlan mode bridge", container.path()));
    world.neap(1, "reload");
    world.run(1, "tc qdisc delete dev to2 clsact");
    world.until("it is back", || world.run(1, "tc filter show dev to2 egress").contains("6328"));
    world.run(1, "ping -c1 -w9 10.5.0.2");
    let script = "ip link set eth0 up; ip address add 10.5.0.7/24 dev eth0; ip route add default via 10.5.0.2; ping -c1 -w9 20.0.0.2";
    crate::seal::sh(&container, script);
}

#[test]
fn a_user_whom_a_rule_exempts_from_an_exit_in_the_operators_table_calls_over_tcp() {
    let _together = together();
    let world = client("table = 78");
    world
        .run(1, "for v in -4 -6; do ip $v rule add priority 50 uidrange 0-0 fwmark 0/0xff lookup main; done");
    world.neap(1, "reload");
    assert_eq!(SERVERS.map(|it| world.connects(Type::STREAM, None, it)), ["default"; 2]);
}

#[test]
fn a_rule_for_a_type_of_service_exempts_every_class_that_the_kernel_takes_it_for() {
    let _together = together();
    let world = client("table = 78");
    world.run(1, "ip rule add priority 50 tos 0x10 lookup 9");
    world.neap(1, "reload");
    let to = SocketAddr::new(SERVERS[0].parse().unwrap(), 9);
    let ways =
        [0x10, 0x90, 0x08].map(|tos| world.sends(Type::DGRAM, 0, to, |it| it.set_tos_v4(tos).unwrap()));
    assert_eq!(ways, ["default", "default", "overlay"]);
}

#[test]
fn a_bound_call_passes_although_another_table_shares_the_main_tables_next_hop() {
    let _together = together();
    let world = client("");
    world.run(
        1,
        "set -e; ip nexthop add id 1 via 30.0.1.2 dev to2; ip rule add priority 50 fwmark 5 lookup 9
        for it in main 9; do ip route replace default nhid 1 table $it; done",
    );
    world.neap(1, "reload");
    world.pause(1);
    // Each processor caches the route with the realm of its first lookup.
    let script = "cpu=$(sed -n 's/^Cpus_allowed_list:\\s*\\([0-9]*\\).*/\\1/p' /proc/self/status); ip route flush cache
        taskset -c $cpu sh -c 'ping -c1 -w5 -m 5 20.0.0.2 && ping -c1 -w5 -I 30.0.1.9 20.0.0.2'";
    world.run(1, script);
}

#[test]
#[should_panic(expected = "known issue: no proof counts while the gate moves")]
fn a_change_of_the_rules_refuses_no_call_from_an_outside_address() {
    let _together = together();
    let world = client("");
    world.neap(1, "reload");
    let socket = world.within(1, || UdpSocket::bind((OUTSIDE[0], 0)).unwrap());
    let passes = || socket.send_to(b"x", (SERVERS[0], 9)).is_ok();
    world.until("the call passes", passes);
    // The call is tried at each system call of the thread that changes the kernel, so no moment is missed.
    let thread = world.thread(1, "kernel");
    let await_stop = || waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
    ptrace::seize(thread, ptrace::Options::empty()).unwrap();
    ptrace::interrupt(thread).unwrap();
    await_stop();
    let mut refusals = 0;
    for verb in ["add", "delete"] {
        world.run(1, &format!("ip rule {verb} priority 50 from 10.77.0.1 lookup 9"));
        std::thread::scope(|scope| {
            let reload = scope.spawn(|| world.neap(1, "reload"));
            while !reload.is_finished() {
                ptrace::syscall(thread, None).unwrap();
                await_stop();
                refusals += usize::from(!passes());
            }
        });
    }
    ptrace::detach(thread, None).unwrap();
    world.until("the call passes again", passes);
    assert_eq!(refusals, 0, "known issue: no proof counts while the gate moves");
}
