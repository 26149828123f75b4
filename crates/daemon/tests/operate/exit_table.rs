//! What must and must not take an exit, as "Exit nodes" in the manual lists it.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use nix::sys::signal::Signal;
use socket2::{Domain, Socket, Type};

use crate::exits::{SERVERS, network};
use crate::{Process, World, together};

/// The client's addresses outside the overlay, and inside it.
const OUTSIDE: [&str; 2] = ["30.0.1.9", "2b00:1::9"];
const INSIDE: [&str; 2] = ["10.9.0.1", "fd00:9::1"];
const ANY: [&str; 2] = ["0.0.0.0", "::"];

impl World {
    /// Where node 1 sends a new connection, from a socket that may be bound first.
    fn connects(&self, kind: Type, bound: Option<(&str, u16)>, to: &str) -> &'static str {
        let to = SocketAddr::new(to.parse().unwrap(), 9);
        let socket = self.within(1, || Socket::new(Domain::for_address(to), kind, None).unwrap());
        socket.set_nonblocking(true).unwrap();
        if let Some((address, port)) = bound {
            socket.set_reuse_address(true).unwrap();
            socket.bind(&SocketAddr::new(address.parse().unwrap(), port).into()).unwrap();
        }
        if socket.connect(&to.into()).is_err_and(|it| it.raw_os_error() == Some(libc::EHOSTUNREACH)) {
            return "refused";
        }
        let source = socket.local_addr().unwrap().as_socket().unwrap();
        let protocol = if kind == Type::STREAM { "tcp" } else { "udp" };
        let (from, port) = (source.ip(), source.port());
        self.way(1, &format!("{} from {from} ipproto {protocol} sport {port} dport 9", to.ip()))
    }

    /// `inside` is what becomes of the traffic that is the exit's.
    fn check_table(&self, inside: &str) {
        for (version, server) in SERVERS.into_iter().enumerate() {
            for kind in [Type::STREAM, Type::DGRAM] {
                for bound in
                    [None, Some((ANY[version], 0)), Some((ANY[version], 5000)), Some((INSIDE[version], 0))]
                {
                    assert_eq!(self.connects(kind, bound, server), inside, "{kind:?} {bound:?} to {server}");
                }
            }
            assert_eq!(self.connects(Type::STREAM, Some((OUTSIDE[version], 22)), server), "default");
            assert_eq!(
                self.way(1, &format!("{server} mark 78 ipproto udp sport 6328 dport 6328")),
                "default"
            );
            // This is what a reverse-path filter asks.
            for protocol in [&[""][..], &["", "ipproto tcp", "ipproto udp", "ipproto 58"]][version] {
                assert_eq!(self.way(1, &format!("{server} from {} {protocol}", OUTSIDE[version])), "default");
            }
            assert_eq!(self.connects(Type::DGRAM, None, ["30.0.1.2", "2b00:1::2"][version]), "default");
            let lan_host = ["10.60.1.9", "fd60:0:1::9"][version];
            assert_eq!(self.way(1, &format!("{server} from {lan_host} iif lan")), inside);
        }
    }
}

#[test]
fn each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    world.raise_lan(1);
    world.browses_by_the_exit();
    world.check_table("overlay");
    world.run(3, "ip route delete default && ip -6 route delete default");
    world.until_refused(1, &SERVERS);
    world.check_table("refused");
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    world.check_table("refused");
}

#[test]
fn a_rule_for_a_providers_address_does_not_pass_a_guard_by_and_the_labels_go_with_it() {
    let _together = together();
    let mut world = World::pair("", "announce = ['2001:db8:7::/64', 'fd77:7::/64']");
    world.add_uplink(1);
    let labels = world.run(1, "ip addrlabel");
    let chosen =
        |world: &World| world.run(1, "ip route get 2a00::1; ip route get fd99::1; ip route get 2a01::1");
    world.run(
        1,
        "ip address add fd77:8::1/64 dev uplink nodad && ip route add default via 2001:db8::2 table 101",
    );
    world.run(1, "ip route add 2a01::1 dev to2");
    let before = chosen(&world);
    world.run(1, "ip -6 rule add from 2001:db8::1 lookup 101 && ip -6 rule add from fd77:8::1 lookup 101");
    world.until("the rule is seen", || world.run(1, "ip addrlabel").contains("neap0"));
    assert_eq!(chosen(&world), before);
    world.crash(1);
    for address in ["2001:db8:7::7", "fd77:7::7"] {
        assert_eq!(world.way_once_dead(1, address), "refused");
        assert_eq!(world.connects(Type::DGRAM, None, address), "refused");
    }
    world.run(1, "ip -6 rule flush table 101");
    world.start(1);
    world.until("the labels are gone", || world.run(1, "ip addrlabel") == labels);
}

#[test]
fn a_lan_that_only_a_route_tells_of_is_the_hosts_own() {
    let _together = together();
    let neighbours = ["10.60.1.7", "fd60::7", "fd61::7"];
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.configure(2, &format!("announce = {neighbours:?}"));
        world.run(
            1,
            "set -e; ip link add lan up type veth peer name far; ip link set far up
            ip address add 10.60.1.1/32 dev lan; ip address add fd60::1/128 dev lan nodad
            ip route add fd60::/64 dev lan; ip route add fd61::/64 dev lan proto ra
            ip route add 10.9.0.0/16 dev lan; ip route add 10.0.0.0/8 dev lan",
        );
    });
    let ways = || neighbours.map(|it| world.way(1, it));
    assert_eq!(ways(), ["overlay", "default", "default"]);
    world.run(1, "ip route add 10.60.1.0/24 dev lan && ip route delete fd61::/64");
    world.until("the routes are followed", || ways() == ["default", "default", "overlay"]);
    world.ping(1, 2);
}

#[test]
fn the_tunnels_pass_an_exit_in_the_operators_table_to_any_address_and_by_the_operators_other_rules() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    world.raise_lan(1);
    world.run(1, "ip route add default via 10.60.1.2 table 101 && ip rule add from 10.60.1.1 lookup 101");
    for action in ["add", "delete"] {
        world.run(1, &format!("ip rule {action} lookup 78 && ip -6 rule {action} lookup 78"));
        world.until("the rules are seen", || world.neap(1, "status").contains("rule") != (action == "add"));
        world.browses_by_the_exit();
        let ways = || SERVERS.map(|it| world.way(1, &format!("{it} mark 78")));
        world.until("a caller there would be answered", || ways() == ["default"; 2]);
        assert!(world.run(1, "ip route get 20.0.0.1 from 10.60.1.1 mark 78").contains("dev lan"));
    }
}

#[test]
fn an_exit_in_the_operators_table_leaves_a_gateway_the_networks_behind_its_router() {
    let _together = together();
    let world = network("table = 78\nannounce = ['10.61.0.0/16', 'fd61::/32']", "30.0.3.9");
    world.raise_lan(1);
    world.run(1, "for v in -4 -6; do ip $v rule add lookup 78; done");
    world.browses_by_the_exit();
    world.neap(1, "reload");
    let ways = || ["10.61.0.7", "fd61::7"].map(|it| world.way(1, it));
    world.run(1, "ip route add 10.61.0.0/16 via 10.60.1.7 && ip route add fd61::/32 via fd60:0:1::7");
    world.until("the router gets them", || ways() == ["default"; 2]);
    assert!(world.run(1, "ip route get fd61::7 from fd00:9::3 iif neap0").contains("dev lan"));
    world.run(1, "ip route delete 10.61.0.0/16 && ip route delete fd61::/32");
    world.until("they take no uplink", || !ways().contains(&"default"));
}

#[test]
fn a_client_without_an_ipv6_address_lets_no_mark_port_or_protocol_out_from_its_uplinks_address() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.until_refused(1, &SERVERS[1..]);
    let passes = |traffic: &str| {
        let socket = |kind, protocol: Option<i32>| {
            world.within(1, || Socket::new(Domain::IPV6, kind, protocol.map(Into::into)).unwrap())
        };
        let (socket, port) = match traffic {
            "gre" => (socket(Type::RAW, Some(libc::IPPROTO_GRE)), 0),
            "port" => (socket(Type::DGRAM, None), u16::MAX),
            _ => (socket(Type::DGRAM, None), 9),
        };
        socket.set_mark(if traffic == "mark" { 5 } else { 0 }).unwrap();
        socket.connect(&SocketAddr::new(SERVERS[1].parse().unwrap(), port).into()).is_ok()
    };
    assert_eq!(["gre", "port", "mark"].map(passes), [false; 3]);
}

#[test]
fn a_reverse_lookup_passes_an_exit_in_the_operators_table() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    world.run(2, "ip route add 30.0.9.0/24 via 30.0.3.9");
    for (action, address) in [("add", "30.0.9.1"), ("delete", "30.0.9.2")] {
        world.run(1, &format!("ip rule {action} lookup 78 && ip -6 rule {action} lookup 78"));
        world.until("the rules are seen", || world.neap(1, "status").contains("rule") != (action == "add"));
        world.browses_by_the_exit();
        world.firewall(1, "input", &format!("ip saddr {address} udp dport 6328 counter"));
        let call = format!("echo | socat -u - UDP:30.0.1.9:6328,bind={address}");
        world.run(3, &format!("ip address add {address} dev lo"));
        world.until("a caller passes the filter", || {
            world.attempt(3, &call).is_ok() && world.counted(1)[0] > 0
        });
        assert_eq!(world.connects(Type::DGRAM, Some((OUTSIDE[0], 0)), SERVERS[0]), "overlay");
    }
}

/// A client that publishes a port of a container. The exit node's host stands for a caller on the Internet.
fn publishing(lines: &str) -> (World, [Process; 2]) {
    let world = network(lines, "30.0.3.9");
    // The container's namespace lasts as long as its server.
    let pid = world.path(1, "container");
    let server = "socat TCP6-LISTEN:80,fork SYSTEM:\"echo welcome\"";
    let container = world.spawn(1, &format!("exec unshare --net sh -c 'echo $$ >{pid:?}; exec {server}'"));
    world.until("the container runs", || world.read(1, "container").ends_with('\n'));
    world.run(
        1,
        &format!(
            "set -e; pid=$(cat {pid:?}); ip link add lan up type veth peer name eth0 netns $pid
            ip address add 10.60.1.1/24 dev lan; ip address add fd60::1/64 dev lan nodad
            nsenter -t $pid -n sh -ec 'ip link set eth0 up
                ip address add 10.60.1.9/24 dev eth0; ip address add fd60::9/64 dev eth0 nodad
                ip route add default via 10.60.1.1; ip route add default via fd60::1'"
        ),
    );
    let own = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
    (world, [container, own])
}

const PUBLISH: &str =
    "nft 'flush ruleset; table inet docker { chain c { type nat hook prerouting priority -100;
    iifname to2 tcp dport 80 dnat ip to 10.60.1.9; iifname to2 tcp dport 80 dnat ip6 to fd60::9; }; }'";

fn answers(world: &World, address: &str) -> bool {
    world.attempt(3, &format!("socat -u TCP:{address},connect-timeout=2 -")).is_ok_and(|it| it == "welcome\n")
}

#[test]
fn a_published_port_answers_its_callers_also_after_the_firewall_is_reloaded() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.browses_by_the_exit();
    for flush in [PUBLISH, PUBLISH, "nft flush table inet neap_daemon"] {
        world.run(1, flush);
        for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
            world.until(address, || answers(&world, address));
        }
    }
    world.reload(1, &world.read(1, "toml").replace("accept =", "# ")).unwrap();
    assert!(!world.run(1, "nft list tables").contains("neap"));
}

#[test]
fn a_port_that_is_published_from_the_overlays_address_answers_and_a_saved_firewall_loads_without_the_device()
{
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.run(1, &PUBLISH.replace("10.60.1.9", "10.9.0.1:22").replace("fd60::9", "[fd00:9::1]:22"));
    world.browses_by_the_exit();
    for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
        world.until(address, || {
            world.neap(1, "reload");
            answers(&world, address)
        });
    }
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.to2.rp_filter=1");
    world.neap(1, "reload");
    world.until("it answers behind a strict filter", || answers(&world, "30.0.1.9:80"));
    let saved = world.run(1, "nft list ruleset");
    assert!(saved.contains("fib daddr"), "{saved}");
    std::fs::write(world.path(2, "nft"), saved).unwrap();
    world.run(2, &format!("nft -f {:?}", world.path(2, "nft")));
}

#[test]
fn a_published_port_answers_by_the_exit_a_caller_that_came_by_it_and_the_operators_table_stays() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['10.60.1.0/24', 'fd60::/64']");
    world.run(1, &PUBLISH.replace("iifname to2 ", "").replace("docker", "neap"));
    world.browses_by_the_exit();
    world.until("the answers are marked", || world.run(1, "nft list ruleset").contains("daddr fd60::1 "));
    world.run(
        3,
        "nft 'table inet d { chain c { type nat hook prerouting priority -100;
        tcp dport 80 dnat ip to 10.60.1.1; tcp dport 80 dnat ip6 to fd60::1; }; }'",
    );
    world.firewall(1, "postrouting", "oifname to2 tcp sport 80 counter");
    for address in ["30.0.3.9:80,bind=20.0.0.2", "[2b00:3::9]:80,bind=[2a00::1]"] {
        world.until(address, || {
            let answer = world.attempt(2, &format!("socat -u TCP:{address},connect-timeout=1 -"));
            assert_eq!(world.counted(1), [0], "answers took the uplink");
            answer.is_ok_and(|it| it == "welcome\n")
        });
    }
}

#[test]
fn a_published_port_answers_after_a_boot_at_which_the_daemon_cannot_start() {
    let _together = together();
    let (mut world, _servers) = publishing("");
    world.browses_by_the_exit();
    world.signal(1, Signal::SIGTERM);
    world.reap(1);
    world.run(1, &format!("ip link delete neap0; {PUBLISH}"));
    world.run(
        1,
        "for v in -4 -6; do ip $v route flush proto 78 table all; ip $v rule flush protocol 78; done",
    );
    world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    world.run(1, "nft delete table inet neap_daemon; true");
    world.configure(1, "typo = 1");
    for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
        // The service is started again every second.
        world.until(address, || {
            world.try_neap(1, &format!("run --config {:?}", world.path(1, "toml"))).unwrap_err();
            answers(&world, address)
        });
    }
    assert_eq!(SERVERS.map(|it| world.way(1, it)), ["refused"; 2]);
}

/// Has the container echo datagrams. Returns the command that publishes that port, too.
fn echoing(world: &World) -> (Process, String) {
    let container = world.read(1, "container");
    let echo = format!("exec nsenter -t {} -n socat UDP6-RECVFROM:80,fork EXEC:cat", container.trim());
    (world.spawn(1, &echo), PUBLISH.replace("iifname to2 tcp", "udp"))
}

/// A UDP flow from the Internet to that port.
fn flow(world: &World, from: &str, to: &str) -> UdpSocket {
    let socket = world.within(2, || UdpSocket::bind((from, 0)).unwrap());
    socket.connect((to, 80)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    socket
}

fn is_echoed(flow: &UdpSocket, byte: u8) -> bool {
    let (_, mut heard) = (flow.send(&[byte]), [0]);
    flow.recv(&mut heard).is_ok() && heard == [byte]
}

#[test]
fn a_connection_that_came_by_the_exit_before_the_answers_were_marked_is_still_answered_by_it() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['10.60.1.0/24', 'fd60::/64']");
    world.browses_by_the_exit();
    world.run(
        3,
        "nft 'table inet d { chain c { type nat hook prerouting priority -100;
        udp dport 80 dnat ip to 10.60.1.1; udp dport 80 dnat ip6 to fd60::1; }; }'",
    );
    let (_echo, publish) = echoing(&world);
    let flows = [flow(&world, "20.0.0.2", "30.0.3.9"), flow(&world, "2a00::1", "2b00:3::9")];
    let call = |byte| flows.iter().for_each(|it| world.until("it is answered", || is_echoed(it, byte)));
    // This flushes the daemon's table. If that is back before the calls, the test passes and shows less.
    world.run(1, &publish);
    call(1);
    world.neap(1, "reload");
    world.until("the answers are marked", || world.run(1, "nft list ruleset").contains("daddr fd60::1 "));
    world.firewall(1, "postrouting", "oifname to2 udp sport 80 counter");
    call(2);
    assert_eq!(world.counted(1), [0], "answers took the uplink");
}

#[test]
#[should_panic(expected = "known issue: the flow has no room for a label")]
fn a_caller_from_outside_of_an_announced_address_is_answered_if_it_began_before_the_marks() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['30.0.1.0/24']");
    let (_echo, publish) = echoing(&world);
    world.browses_by_the_exit();
    // A strict filter would drop the first datagram, and leave no trace of it.
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.pause(1);
    world.run(1, &publish);
    let early = flow(&world, "20.0.0.2", "30.0.1.9");
    assert!(!is_echoed(&early, 1));
    world.signal(1, Signal::SIGCONT);
    world.until("a new caller is answered", || is_echoed(&flow(&world, "20.0.0.2", "30.0.1.9"), 2));
    assert!((0..3).any(|_| is_echoed(&early, 3)), "known issue: the flow has no room for a label");
}

#[test]
fn a_published_port_answers_on_a_host_with_many_addresses_that_it_announces() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['30.0.1.0/24', '2b00:1::/64']");
    world.run(
        1,
        "for it in $(seq 10 250); do echo address add 2b00:1::$it/64 dev to2 nodad; done | ip -batch -",
    );
    world.run(1, PUBLISH);
    world.browses_by_the_exit();
    for address in ["30.0.1.9:80,bind=20.0.0.2", "[2b00:1::250]:80,bind=[2a00::1]"] {
        let call = format!("socat -u TCP:{address},connect-timeout=1 -");
        world.until(address, || world.attempt(2, &call).is_ok_and(|it| it == "welcome\n"));
    }
}

/// The same with a table of the operator's. The port is published to the overlay too, at the LAN's address.
fn publishing_with_a_table() -> (World, [Process; 2]) {
    let (world, servers) = publishing("table = 78\nannounce = ['10.60.1.0/24', 'fd60::/64']");
    world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
    world.run(1, &PUBLISH.replace("iifname to2 ", ""));
    world.browses_by_the_exit();
    world.until("it answers a caller outside", || answers_a_stranger(&world));
    (world, servers)
}

/// The exit's route has a hole for its own address.
fn answers_a_stranger(world: &World) -> bool {
    world
        .attempt(2, "socat -u TCP:30.0.1.9:80,bind=20.0.0.2,connect-timeout=1 -")
        .is_ok_and(|it| it == "welcome\n")
}

#[test]
fn a_published_port_answers_a_caller_in_the_overlay_by_the_overlay_with_a_table_of_the_operators() {
    let _together = together();
    let (world, _servers) = publishing_with_a_table();
    world.firewall(
        1,
        "postrouting",
        "oifname to2 ip daddr 10.9.0.3 counter; oifname to2 ip6 daddr fd00:9::3 counter",
    );
    for has_rule in [true, false] {
        for address in ["10.60.1.1:80", "[fd60::1]:80", "30.0.1.9:80", "[2b00:1::9]:80"] {
            world.until(address, || {
                let is_answered = answers(&world, address);
                assert_eq!(world.counted(1), [0, 0], "answers took the uplink");
                is_answered
            });
        }
        assert!(answers_a_stranger(&world));
        if has_rule {
            world.run(1, "for v in -4 -6; do ip $v rule delete lookup 78; done");
            world.until("that is seen", || world.neap(1, "status").contains("rule"));
        }
    }
}

/// Gives a client these rules. Returns where a published port's answers then go, to a caller that table 77 has a route to,
/// to one in the overlay, and to one on the Internet.
fn ways_of_answers(world: &World, rules: &[&str]) -> Vec<String> {
    let listing = || world.run(1, "ip rule; ip -6 rule");
    world.run(1, "for v in -4 -6; do ip $v rule flush table 77; while ip $v rule delete lookup 78 protocol boot; do :; done; done");
    world.until("the old rules are gone", || !listing().contains("goto"));
    for rule in rules {
        world.run(1, &format!("ip rule add {rule} protocol boot && ip -6 rule add {rule} protocol boot"));
    }
    // The daemon answers once it has mended its rules.
    world.neap(1, "reload");
    let callers = ["20.7.0.1", "10.9.0.3", SERVERS[0], "2a07::1", "fd00:9::3", SERVERS[1]];
    let way = |caller| world.run(1, &format!("ip route get {caller} mark 79 | grep -o 'dev [^ ]*'"));
    callers.map(|caller| way(caller)[4..].trim().to_owned()).into()
}

fn client_with_another_table() -> World {
    let world = network("table = 78", "30.0.3.9");
    world.raise_lan(1);
    world.run(1, "ip route add 20.7.0.0/16 dev lan table 77 && ip route add 2a07::/16 dev lan table 77");
    world.run(1, "for v in -4 -6; do ip $v rule add lookup 78 protocol boot; done");
    world.browses_by_the_exit();
    world
}

#[test]
fn a_published_ports_answers_follow_the_hosts_other_rules_behind_the_operators_table() {
    let _together = together();
    let world = client_with_another_table();
    for rules in [
        ["priority 100 lookup 78", "priority 200 lookup 77"],
        ["priority 100 lookup 78", "priority 101 lookup 77"],
        ["priority 100 lookup 78", "priority 100 lookup 77"],
        ["priority 100 lookup 78", "priority 102 iif lo lookup 77"],
        ["priority 100 not fwmark 78 lookup 78", "priority 200 lookup 77"],
    ] {
        assert_eq!(ways_of_answers(&world, &rules), ["lan", "neap0", "to2"].repeat(2), "{rules:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: no priority is free")]
fn a_published_ports_answers_follow_a_rule_with_a_condition_right_behind_the_operators_table() {
    let _together = together();
    let rules = ["priority 100 lookup 78", "priority 101 iif lo lookup 77"];
    let ways = ways_of_answers(&client_with_another_table(), &rules);
    assert_eq!(ways, ["neap0"; 6], "the answers no longer all take the overlay");
    assert_eq!(ways[0], "lan", "known issue: no priority is free");
}

#[test]
#[should_panic(expected = "known issue: the exit's guard refuses a published port's answers")]
fn a_published_port_answers_while_the_exit_in_the_operators_table_is_lost() {
    let _together = together();
    let (world, _servers) = publishing_with_a_table();
    world.run(3, "ip route delete default");
    world.until_refused(1, &SERVERS[..1]);
    let nearby = world.run(2, "socat -u TCP:30.0.1.9:80,bind=30.0.1.2,connect-timeout=5 -");
    assert_eq!(nearby, "welcome\n", "it does not answer a caller on the host's own network either");
    let way = world.attempt(1, "ip route get 20.0.0.2 mark 79");
    assert!(way.as_ref().is_err_and(|it| it.contains("No route to host")), "no guard is in the way: {way:?}");
    assert!(answers_a_stranger(&world), "known issue: the exit's guard refuses a published port's answers");
}

#[test]
#[should_panic(expected = "known issue: the answer's first lookup meets the exit's guard")]
fn a_port_that_is_published_from_the_overlays_address_answers_while_the_exit_is_lost() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.run(1, &PUBLISH.replace("10.60.1.9", "10.9.0.1:22"));
    world.browses_by_the_exit();
    world.until("it answers a caller outside", || answers_a_stranger(&world));
    world.run(3, "ip route delete default");
    world.until_refused(1, &SERVERS[..1]);
    assert_eq!(
        world.way(1, "20.0.0.2 from 30.0.1.9"),
        "default",
        "the host's own ports do not answer either"
    );
    assert!(answers_a_stranger(&world), "known issue: the answer's first lookup meets the exit's guard");
}

#[test]
#[should_panic(expected = "known issue: the operator's rule takes the host's answers to the exit")]
fn the_hosts_own_port_answers_from_outside_beside_an_exit_in_the_operators_table() {
    let _together = together();
    let world = client_with_another_table();
    let way = world.connects(Type::STREAM, Some((OUTSIDE[0], 22)), SERVERS[0]);
    assert_eq!(way, "default", "known issue: the operator's rule takes the host's answers to the exit");
}

#[test]
fn a_published_port_answers_behind_a_strict_reverse_path_filter() {
    let _alone = crate::alone();
    let (world, _servers) = publishing("");
    world.browses_by_the_exit();
    world.run(1, PUBLISH);
    world.until("it answers over IPv6", || answers(&world, "[2b00:1::9]:80"));
    world.until("the host's own port answers", || answers(&world, "30.0.1.9:22"));
    world.wait_briefly("the filter looks at marks", || {
        world.run(1, "sysctl -n net.ipv4.conf.to2.src_valid_mark") != "0\n"
    });
    assert!(answers(&world, "30.0.1.9:80"), "the filter drops callers of a published port");

    // What is translated to an address on the Internet still takes the exit.
    world.run(1, "nft add rule inet docker c iifname lan ip daddr 10.60.1.1 icmp type echo-request dnat ip to 20.0.0.1");
    world
        .attempt(1, &format!("nsenter -t {} -n ping -c1 -W0.3 10.60.1.1", world.read(1, "container").trim()))
        .unwrap_err();
    assert_eq!(world.counted(2), [0, 0, 0]);

    world.run(1, "ip rule add fwmark 1 lookup 100");
    world.until("the operator's marks mean what they did", || {
        world.run(1, "sysctl -n net.ipv4.conf.to2.src_valid_mark") == "0\n"
    });
}

#[test]
#[should_panic(expected = "known issue: the filter cannot be told to look at marks")]
fn a_published_port_answers_behind_a_strict_filter_beside_a_rule_for_a_mark() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(
        1,
        &format!("ip rule add fwmark 1 lookup 100; sysctl -qw net.ipv4.conf.all.rp_filter=2; {PUBLISH}"),
    );
    world.browses_by_the_exit();
    world.until("it answers behind a loose filter", || answers(&world, "30.0.1.9:80"));
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.to2.rp_filter=1");
    world.neap(1, "reload");
    assert!(answers(&world, "30.0.1.9:80"), "known issue: the filter cannot be told to look at marks");
}

#[test]
fn a_client_without_an_ipv6_address_refuses_a_socket_that_binds_first() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.until_refused(1, &SERVERS[1..]);
    assert_eq!(world.connects(Type::STREAM, None, SERVERS[1]), "refused");
    assert_eq!(world.connects(Type::STREAM, Some(("::", 0)), SERVERS[1]), "refused");
    let socket = world.within(1, || Socket::new(Domain::IPV6, Type::STREAM, None).unwrap());
    let _ = socket.set_nonblocking(true);
    let error = socket.connect(&SocketAddr::new(SERVERS[1].parse().unwrap(), u16::MAX).into()).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EHOSTUNREACH));
    assert_eq!(world.connects(Type::STREAM, Some((OUTSIDE[1], 22)), SERVERS[1]), "default");
}

#[test]
fn without_an_ipv6_address_in_the_overlay_a_source_rule_passes_no_guard_and_sources_stay_as_they_were() {
    let _together = together();
    let mut world = World::pair("", "announce = ['2001:db8:7::/64', 'fd77:7::/64']");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.add_uplink(1);
    let settings = |world: &World| world.run(1, "ip addrlabel; ip -6 -brief address show dev lo");
    let before = settings(&world);
    let chosen = |world: &World| {
        world.run(1, "for it in 2a00::1 fd99::1 2002::1 2a01::1 fd01::1 2001:db8:7::7 fd77:7::7; do ip route get $it; done")
    };
    world.run(1, "ip route add 2a01::1 dev to2 && ip route add fd01::1 dev to2");
    let sources = chosen(&world);
    world.run(
        1,
        "ip route add default via 2001:db8::2 table 101 && ip -6 rule add from 2001:db8::1 lookup 101",
    );
    world.until("the rule is seen", || settings(&world).contains("/128 ::1/128"));
    assert_eq!(chosen(&world), sources);
    assert_eq!(world.run(1, "ip -6 route show dev lo proto kernel"), "");
    world.crash(1);
    for address in ["2001:db8:7::7", "fd77:7::7"] {
        world.until("it is refused", || world.connects(Type::DGRAM, None, address) == "refused");
    }
    world.run(1, "ip -6 rule flush table 101");
    world.start(1);
    world.until("nothing is left", || settings(&world) == before);
}

fn host_with_a_decoy() -> World {
    let world = World::pair("", "announce = ['2001:db8:7::/64']");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.add_uplink(1);
    world.run(
        1,
        "ip route add default via 2001:db8::2 table 101 && ip -6 rule add from 2001:db8::1 lookup 101",
    );
    world.run(1, "ip route add unreachable 2001:db8:8::/64");
    world.until("the decoy is there", || world.run(1, "ip address show dev lo").contains("2001:10::78"));
    world
}

#[test]
fn the_decoy_does_not_replace_a_deprecated_address_and_still_keeps_it_from_passing_a_guard() {
    let _together = together();
    let world = host_with_a_decoy();
    for lifetime in ["0", "forever", "0"] {
        world.run(1, &format!("ip address change 2001:db8::1/64 dev uplink nodad preferred_lft {lifetime}"));
        world.until("the host's own address is the source, but past no guard", || {
            world.run(1, "ip route get 2a00::1").contains("src 2001:db8::1")
                && world.connects(Type::DGRAM, None, "2001:db8:8::7") == "refused"
        });
        assert_eq!(world.run(1, "ip -6 route show dev lo proto kernel"), "");
    }
}

#[test]
#[should_panic(expected = "known issue: only a running daemon deprecates the decoy")]
fn the_decoy_does_not_replace_an_address_that_is_deprecated_while_no_daemon_runs() {
    let _together = together();
    let mut world = host_with_a_decoy();
    world.crash(1);
    let has_own_source = || world.run(1, "ip route get 2a00::1").contains("src 2001:db8::1");
    assert!(has_own_source());
    world.run(1, "ip address change 2001:db8::1/64 dev uplink nodad preferred_lft 0");
    assert!(has_own_source(), "known issue: only a running daemon deprecates the decoy");
}

const ON_LO: [&str; 2] = ["10.53.0.53", "fd53::53"];

fn client_with_addresses_on_lo() -> World {
    let world = network(&format!("announce = {ON_LO:?}"), "30.0.3.9");
    world.browses_by_the_exit();
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.run(1, "ip address add 10.53.0.53 dev lo && ip address add fd53::53 dev lo");
    world
}

#[test]
#[should_panic(expected = "known issue: a call from a low port is taken for an answer")]
fn an_announced_address_on_lo_calls_by_the_exit_from_any_port() {
    let _together = together();
    let world = client_with_addresses_on_lo();
    let way = |port| world.connects(Type::STREAM, Some((ON_LO[0], port)), SERVERS[0]);
    world.until("it has its rules", || world.run(1, "ip rule").contains(ON_LO[0]) && way(0) == "overlay");
    assert_eq!(way(5000), "overlay", "known issue: a call from a low port is taken for an answer");
}

#[test]
fn an_announced_address_on_lo_makes_its_calls_by_the_exit_and_answers_calls_from_outside() {
    let _together = together();
    let world = client_with_addresses_on_lo();
    for (from, server) in ON_LO.into_iter().zip(SERVERS) {
        for kind in [Type::STREAM, Type::DGRAM] {
            world.until("it takes the exit", || {
                world.run(1, "ip rule; ip -6 rule").contains(from)
                    && world.connects(kind, Some((from, 0)), server) == "overlay"
            });
        }
        world.until("it is answered", || {
            world.attempt(1, &format!("ping -c1 -W1 -I {from} {server}")).is_ok()
        });
        assert_eq!(
            world.way(1, &format!("{server} from {from} ipproto tcp sport 22 dport 40000")),
            "default"
        );
        let marked = |mark| {
            world.way(1, &format!("{server} from {from} mark {mark} ipproto tcp sport 40000 dport 80"))
        };
        assert_eq!([5, 78].map(marked), ["overlay", "default"]);
    }
    assert_eq!(world.counted(2), [0, 0, 0]);
}
