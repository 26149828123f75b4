//! The daemon as its users meet it: real processes, interfaces and tools.

mod alerts;
mod directory;
mod encrypted;
mod holes;
mod hop_messages;
mod kernel_relay;
mod middlebox;
mod pacing;
mod paths;
mod pools;
mod providers;
mod relayed_alike;
mod rotation;
mod sealing;
mod slow_host;
mod underlay;
mod whole;
#[path = "../world/mod.rs"]
mod world;
mod xdp;

use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use neap_api::control::{DataCounters, PeerState};
use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};
use world::{NEAP, World};

const SQUARE: [(usize, usize); 4] = [(1, 2), (2, 3), (3, 4), (4, 1)];

#[test]
fn ping_traceroute_and_tcp_cross_several_hops() {
    let world = World::chain(4);
    world.ping(1, 4);
    for (net, port) in [("10.9.0.", 5201), ("fd00:9::", 5202)] {
        let trace = world.run(1, &format!("traceroute -n -q1 -N1 {net}4"));
        let hops: Vec<_> = trace.lines().skip(1).filter_map(|line| line.split_whitespace().nth(1)).collect();
        assert_eq!(hops, [2, 3, 4].map(|node| format!("{net}{node}")));

        let _server = world.serve(4, port, &format!("exec iperf3 -s -p {port}"));
        world.run(1, &format!("timeout 60 iperf3 -c {net}4 -p {port} -n 20M"));
    }
    let [first, middle] = [1, 2].map(|node| world.counters(node));
    assert!(middle.relayed > 20_000, "{middle:?}");
    assert_eq!(first.device_errors + middle.malformed_drops + middle.send_drops + middle.guard_drops, 0);
}

#[test]
fn the_longest_path_that_a_ttl_of_64_allows_carries_full_packets() {
    let world = World::chain(65);
    let mtu = neap_config::DEFAULT_MTU;
    world.run(1, &format!("ping -c1 -W10 -t64 -Mdo -s{} 10.9.0.65", mtu - 28));
    world.run(1, &format!("ping -c1 -W10 -t64 -Mdo -s{} fd00:9::65", mtu - 48));
    world.run(1, "ping -c1 -W10 -s9000 fd00:9::65");
    assert!(world.attempt(1, "ping -n -c1 -W10 -t63 10.9.0.65").unwrap_err().contains("From 10.9.0.64"));
}

#[test]
fn an_interface_may_be_missing_go_down_and_be_made_again() {
    let mut world = World::new(2, &[(1, 2)]);
    (1..=2).for_each(|node| world.start(node));
    let becomes = |state| {
        world.until(&format!("the peer is {state:?}"), || {
            world.peers(1).first().is_some_and(|p| p.state == state)
        });
    };
    let works = || {
        // The daemon puts the routes of one IP version back before those of the other.
        let pings = "ping -c1 -W1 fd00:9::2 && ping -c1 -W1 10.9.0.2";
        world.until("pings are answered", || world.attempt(1, pings).is_ok());
        becomes(PeerState::Up);
        world.ping(1, 2);
    };
    for _ in 0..2 {
        becomes(PeerState::Missing);
        world.plug(1, 2);
        works();
        world.run(1, "ip link set to2 down");
        becomes(PeerState::Down);
        world.run(1, "ip link set to2 up");
        works();
        world.run(1, "ip link set neap0 down");
        works();
        world.run(1, "ip link delete to2");
    }
    let changes = world.read(1, "changes");
    for line in [" up 2\n", " route 2 found ", " route 2 lost 1\n", " down 2 closed\n"] {
        assert!(changes.contains(line), "{changes}");
    }
}

#[test]
fn a_killed_daemon_leaks_nothing_to_the_default_route_and_starts_again() {
    let mut world = World::chain(2);
    world.run(
        1,
        "ip link add uplink type veth peer name world && ip link set uplink up && ip link set world up",
    );
    world.run(1, "ip route add default dev uplink && ip -6 route add default dev uplink");
    world.crash(1);
    for (overlay, elsewhere) in [("10.9.0.2", "10.9.0.3"), ("fd00:9::2", "fd00:9::3")] {
        assert!(world.run(1, &format!("ip route get {elsewhere}")).contains("uplink"));
        assert_eq!(world.way_once_dead(1, overlay), "refused");
        assert!(
            world.attempt(1, &format!("ip route get {overlay}")).unwrap_err().contains("No route to host")
        );
    }
    world.start(1);
    world.converge();
    world.ping(1, 2);
}

#[test]
fn a_neighbour_cannot_take_the_default_route_or_the_hosts_networks() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.configure(2, "announce = ['0.0.0.0/0', '::/0', '9.9.9.9', '192.168.1.1', '192.168.2.0/24']");
        world.run(1, "ip link add lan type veth peer name other && ip address add 192.168.1.2/24 dev lan");
        world.run(1, "ip link set lan up && ip link set other up");
    });
    let routed = || {
        let routes =
            world.run(1, "ip route show proto 78 type unicast; ip -6 route show proto 78 type unicast");
        routes.lines().filter_map(|line| line.split(' ').next()).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(routed(), "10.9.0.2 192.168.2.0/24 fd00:9::2");
    world.run(1, "ip address add 192.168.2.7/24 dev lan");
    world.until("the host's new network is left alone", || routed() == "10.9.0.2 fd00:9::2");
}

#[test]
fn only_a_neighbours_daemon_is_heard() {
    let world = World::chain(2);
    // Through the overlay, and over the tunnel from an ordinary user's port.
    world.run(
        2,
        &format!("bash -c 'echo >/dev/udp/fd00:9::1/{0}; echo >/dev/udp/ff02::1%to1/{0}'", neap_config::PORT),
    );
    world.until("both are counted", || world.counters(1).stranger_drops == 2);
    assert_eq!(world.status(1).unwrap().counters.protocol.malformed, 0);
}

#[test]
fn traffic_goes_round_a_node_that_stops_pauses_or_crashes() {
    let mut world = World::running(4, &SQUARE);
    for signal in [Signal::SIGTERM, Signal::SIGSTOP, Signal::SIGKILL] {
        let relay = if world.run(1, "traceroute -n -q1 -m1 10.9.0.3").contains("10.9.0.2") { 2 } else { 4 };
        world.signal(relay, signal);
        world.until("traffic goes round", || {
            let other = format!("10.9.0.{}", 6 - relay);
            world.run(1, "traceroute -n -q1 -m1 -w1 10.9.0.3").contains(&other)
                && world.attempt(1, "ping -c1 -W1 10.9.0.3").is_ok()
        });
        if signal == Signal::SIGSTOP {
            world.signal(relay, Signal::SIGCONT);
        } else {
            assert_eq!(world.reap(relay), signal == Signal::SIGTERM);
            assert_eq!(world.path(relay, "sock").exists(), signal == Signal::SIGKILL);
            world.start(relay);
        }
        world.until("the node is back", || {
            world.peers(relay).iter().filter(|p| p.state == PeerState::Up).count() == 2
        });
        world.converge();
    }
}

#[test]
fn the_control_socket_is_the_owners_alone_and_answers_in_tables_and_json() {
    let world = World::chain(2);
    let socket = world.path(1, "sock");
    assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let second = world.attempt(2, &format!("{NEAP} run --config {:?}", world.path(1, "toml"))).unwrap_err();
    assert!(second.contains("another daemon is using it"), "{second}");

    let _silent = UnixStream::connect(&socket).unwrap();
    let mut confused = UnixStream::connect(&socket).unwrap();
    confused.write_all(b"{\"command\":\"dance\"}\n").unwrap();
    let mut answer = String::new();
    confused.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("{\"error\":\"bad request"), "{answer}");

    let neap = |command| world.run(1, &format!("{NEAP} {command} --socket {socket:?}"));
    assert!(neap("status").contains("node1 (id 1)"));
    assert!(neap("peers").lines().nth(1).unwrap().starts_with("to2   node2"));
    assert!(neap("routes").contains("to2  10.9.0.2/32, fd00:9::2/128"));
    let routes: serde_json::Value = serde_json::from_str(&neap("routes --json")).unwrap();
    assert_eq!(routes[0]["next_hops"][0]["neighbour_id"], 2);
    assert_eq!(routes[0]["next_hops"][0]["takes_new_flows"], true);
}

#[test]
fn a_deleted_control_socket_comes_back_and_is_still_the_owners_alone() {
    let world = World::chain(2);
    let socket = world.path(1, "sock");
    for deleted in [vec![socket.clone()], vec![socket.with_added_extension("lock"), socket.clone()]] {
        deleted.iter().for_each(|path| std::fs::remove_file(path).unwrap());
        world.until("it answers again", || world.status(1).is_some());
        assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let second =
            world.attempt(2, &format!("{NEAP} run --config {:?}", world.path(1, "toml"))).unwrap_err();
        assert!(second.contains("another daemon is using it"), "{second}");
    }
}

#[test]
fn a_node_whose_forwarding_stalls_is_given_up_on_and_blames_nobody() {
    let world = World::chain(2);
    let blames = |node| world.read(node, "changes").matches("silent").count();
    let before = [blames(1), blames(2)];
    let forward = world.thread(2, "forward");
    ptrace::seize(forward, ptrace::Options::empty()).unwrap();
    ptrace::interrupt(forward).unwrap();
    waitpid(forward, Some(WaitPidFlag::__WALL)).unwrap();
    let frozen = std::panic::catch_unwind(|| {
        world.until("the neighbour gives up", || blames(1) > before[0]);
        blames(2)
    });
    // A thread that is still traced could never be reaped.
    ptrace::detach(forward, None).unwrap();
    assert_eq!(frozen.unwrap(), before[1]);
    world.until("traffic flows again", || world.attempt(1, "ping -c1 -W1 10.9.0.2").is_ok());
}

#[test]
fn a_thousand_prefixes_are_installed_and_interfaces_are_still_followed() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        let prefixes: Vec<_> = (1..=1000).map(|n| format!("fd01:{n}::/32")).collect();
        world.configure(2, &format!("announce = {prefixes:?}"));
    });
    assert_eq!(world.run(1, "ip -6 route show proto 78 root fd01::/16").lines().count(), 2000);
    world.run(1, "ip link delete to2");
    world.until("the interface is missed", || world.peers(1)[0].state == PeerState::Missing);
}

#[test]
fn data_that_sat_out_a_pause_is_dropped() {
    let world = World::chain(2);
    let counters = |node| world.counters(node);
    let (sent, delivered, stale) = (counters(1).originated, counters(2).delivered, counters(2).stale_drops);
    // The sender is paused too while its packets are queued, so that it cannot give up on the other first.
    [2, 1].into_iter().for_each(|node| world.pause(node));
    world.run(1, "bash -c 'for n in {1..20}; do echo >/dev/udp/10.9.0.2/9; done'");
    world.signal(1, Signal::SIGCONT);
    world.until("they are sent", || counters(1).originated >= sent + 20);
    std::thread::sleep(std::time::Duration::from_millis(1200));
    world.signal(2, Signal::SIGCONT);
    world.until("they are dropped", || counters(2).stale_drops >= stale + 20);
    assert_eq!(counters(2).delivered, delivered);
}

#[test]
fn on_a_node_with_many_interfaces_each_neighbour_has_a_route_of_its_own() {
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    let names: Vec<_> = (1..=40).map(|n| format!("t{n}")).collect();
    names.iter().for_each(|name| world.plug_named((1, name), (2, name)));
    for node in 1..=2 {
        let peers: String = names.iter().map(|name| format!("[[peer]]\ninterface = '{name}'\n")).collect();
        std::fs::write(world.path(node, "toml"), world.read(node, "toml") + &peers).unwrap();
        world.start(node);
    }
    let routed = || world.run(2, "ip -6 route show proto 78 root fe80::/64").lines().count();
    world.until("all have routes", || routed() == 41);
    world.converge();
    world.ping(1, 2);
    world.run(1, "for n in $(seq 20); do ip link delete t$n; done");
    world.until("the few that remain have none", || routed() == 0);
}

#[test]
fn nothing_leaves_by_the_table_from_before_a_long_pause() {
    let world = World::chain(2);
    let counters = || world.counters(1);
    let before = counters();
    world.pause(1);
    // No neighbour is this patient.
    std::thread::sleep(std::time::Duration::from_millis(5500));
    world.run(1, "bash -c 'for n in {1..20}; do echo >/dev/udp/10.9.0.2/9; done'");
    world.signal(1, Signal::SIGCONT);
    let dropped = |it: &DataCounters| it.stale_drops + it.no_route_drops;
    world.until("they are read", || {
        let now = counters();
        now.originated + dropped(&now) >= before.originated + dropped(&before) + 20
    });
    assert_eq!(counters().originated, before.originated);
    world.until("traffic flows again", || world.attempt(1, "ping -c1 -W1 10.9.0.2").is_ok());
}
