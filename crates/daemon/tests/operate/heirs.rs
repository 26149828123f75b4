//! A drain's check follows the traffic of shared prefixes to the nodes that would have it in the end.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use std::{fs, thread};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::drain_checks::{STRANDED, two_exits};
use crate::room::narrow;
use crate::{Process, World, together};

/// Node 1 has a narrow line of 20 ms to node 4, and a wide one of 80 ms to node 3. The `plain` tunnels have no delay.
/// The `servers` share an address, and the first has 2.4 Mbit/s of traffic with node 1.
fn serving(plain: &[(usize, usize)], servers: &[usize]) -> (World, [Process; 2], Vec<Arc<AtomicU64>>) {
    let mut world = World::new(4, plain);
    plain.iter().for_each(|&(a, b)| world.plug(a, b));
    let delayed = [(4, 20), (3, 80)].into_iter().filter(|it| !plain.contains(&(1, it.0)));
    let lines = delayed.map(|(node, ms)| world.plug_delayed(1, node, ms)).collect();
    narrow(&world, 1, 4, 1);
    servers.iter().for_each(|&node| share_address(&world, node));
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    let server = world.serve(servers[0], 5201, "exec iperf3 -s -B 10.9.9.9");
    let load = load_first(&world, servers, "iperf3 -c 10.9.9.9 -B 10.9.0.1 -u -b 2.4M -l 1100 -t 90");
    (world, [server, load], lines)
}

fn share_address(world: &World, node: usize) {
    let config = world.read(node, "toml").replace("addresses = [", "addresses = ['10.9.9.9', ");
    fs::write(world.path(node, "toml"), config).unwrap();
}

fn load_first(world: &World, servers: &[usize], command: &str) -> Process {
    servers[1..].iter().for_each(|&node| drop(world.neap(node, "drain --force --wait 0")));
    world.until("the first serves it, and the others are known to be drained", || {
        let why = world.try_neap(1, "why --local 10.9.9.9").unwrap_or_default();
        why.starts_with(&format!("node{}", servers[0]))
            && why.matches("and drained").count() == servers.len() - 1
    });
    let load = world.spawn(1, &format!("exec {command}"));
    world.until("it flows", || world.counters(servers[0]).delivered > 100);
    servers[1..].iter().for_each(|&node| drop(world.neap(node, "undrain")));
    load
}

#[track_caller]
fn assert_refused(world: &World, node: usize, command: &str, words: &str) {
    world.until(words, || world.try_neap(node, command).is_err_and(|it| it.contains(words)));
}

#[test]
fn a_fellow_that_is_near_only_by_way_of_the_drained_node_is_not_its_heir() {
    let _together = together();
    let (world, _load, _lines) = serving(&[(1, 2), (2, 3)], &[2, 3, 4]);
    assert_refused(&world, 2, "drain --check", "node1 > node4");
}

#[test]
fn the_drain_of_a_relay_or_a_tunnel_counts_the_traffic_at_the_node_that_it_makes_the_nearest() {
    let _together = together();
    let (world, _load, _lines) = serving(&[(1, 2), (2, 3)], &[3, 4]);
    assert_refused(&world, 2, "drain --check", "node1 > node4");
    assert_refused(&world, 1, "drain --check to2", "node1 > node4");
}

#[test]
fn connections_that_have_stayed_with_a_drained_node_count_against_the_drains_that_they_bear_on() {
    let _together = together();
    let (world, _load, _lines) = serving(&[(1, 2), (1, 3)], &[2, 3, 4]);
    world.neap(2, "drain --force --wait 0");
    assert_refused(&world, 3, "drain --check", "node1 > node4");
    world.until("the far node may go", || world.try_neap(4, "drain --check").is_ok());
}

#[test]
fn the_last_node_of_an_address_remembers_a_long_lost_fellow_over_a_restart_until_that_is_forgotten() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        [2, 3].into_iter().for_each(|node| share_address(world, node));
        let state = world.path(2, "state");
        fs::create_dir(&state).unwrap();
        let config = world.read(2, "toml").replace("/dev/null/unwritable", state.to_str().unwrap());
        fs::write(world.path(2, "toml"), config).unwrap();
    });
    let _load = load_first(&world, &[2, 3], "ping -q -i 0.01 -I 10.9.0.1 10.9.9.9");
    for node in [3, 2] {
        world.signal(node, Signal::SIGTERM);
        world.reap(node);
    }
    world.until("3 is gone", || world.status(1).is_some_and(|it| it.reachable == 0));
    let file = world.path(2, "state").join("state.json");
    let mut state: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    (state["nodes"]["3"]["unreachable"], state["nodes"]["3"]["last_reached"]) = (true.into(), 1.into());
    fs::write(file, state.to_string()).unwrap();
    world.start(2);
    world.converge();
    assert_refused(&world, 2, "drain --check", "has no other node");
    world.until("it is forgotten", || world.try_neap(2, "forget node3").is_ok());
    world.until("the drain would do", || world.try_neap(2, "drain --check").is_ok());
}

#[test]
fn the_last_exit_is_refused_its_drain_while_the_other_has_no_uplink() {
    let _together = together();
    let (world, _load) = two_exits();
    world.run(3, "ip link set up0 down");
    world.until("that is known", || !world.neap(2, "routes --json").contains("0.0.0.0/0"));
    world.neap(3, "undrain");
    assert_refused(&world, 2, "drain --check", STRANDED);
}

#[test]
fn an_exit_that_has_forgotten_its_lost_fellow_may_be_drained_though_its_clients_have_not() {
    let _together = together();
    let (mut world, _load) = two_exits();
    world.signal(3, Signal::SIGTERM);
    world.reap(3);
    assert_refused(&world, 2, "drain --check", STRANDED);
    world.until("it is forgotten", || world.try_neap(2, "forget node3").is_ok());
    world.until("the drain would do", || world.try_neap(2, "drain --check").is_ok());
}

#[test]
fn a_drain_that_has_waited_for_connections_fails_if_its_traffic_has_come_back_meanwhile() {
    let _together = together();
    let (world, _load) = two_exits();
    for node in [2, 3] {
        share_address(&world, node);
        world.neap(node, "reload");
    }
    let listen = || world.within(2, || TcpListener::bind("10.9.9.9:7000").ok());
    let mut ends = None;
    world.until("a connection is open", || {
        let connect =
            || TcpStream::connect_timeout(&"10.9.9.9:7000".parse().unwrap(), Duration::from_secs(1));
        ends = listen().and_then(|server| Some((world.within(1, connect).ok()?, server.accept().ok()?)));
        ends.is_some()
    });
    world.neap(3, "undrain");
    world.until("3 could take over", || world.try_neap(2, "drain --check").is_ok());
    thread::scope(|scope| {
        let drain = scope.spawn(|| world.try_neap(2, "drain --connections 60"));
        // By then the watch is over, unless the machine is slow. The command must fail either way.
        thread::sleep(Duration::from_secs(8));
        world.run(3, "ip link set up0 down");
        world.until("the traffic is back", || {
            world.try_neap(1, "why --local 8.8.8.8").is_ok_and(|it| it.starts_with("node2"))
        });
        drop(ends.take());
        let outcome = drain.join().unwrap();
        assert!(outcome.is_err(), "{outcome:?}");
    });
}
