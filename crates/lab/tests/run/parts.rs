//! One run in several parts. They all run on this machine, each with its own clock and its own port.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use serde_json::{Value, json};

use crate::world::*;

/// Two nodes, so that each of two parts has one.
fn pair(seconds: u32) -> World {
    let flows = json!([{"from": "a", "to": "b", "rate_mbit": 1}, {"from": "b", "to": "a", "rate_mbit": 1}]);
    World::new(seconds, &[("ab", 100.0)], flows, json!([]))
}

/// Plays a pair, with the datagrams from part 1 to part 2 on a way that takes `delay` and may lose every
/// `losing`th. Answers about the time go straight back, so the clocks know nothing of it.
fn play_over(delay: Duration, losing: Option<usize>) -> (Value, Vec<String>) {
    let (world, machines) = (pair(4), machines(2));
    let way = UdpSocket::bind("127.0.0.1:0").unwrap();
    way.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    let detour = [machines[0].clone(), way.local_addr().unwrap().to_string()];
    let both_ways = [PINNED[0], ("b", "ip route add fd00:7e::1 dev to1 metric 1")];
    let mut first = world.start("babeld-fast", &both_ways, &detour, 1);
    let second = world.start("babeld-fast", &both_ways, &machines, 2);
    let (mut held, mut buffer, mut count) = (std::collections::VecDeque::new(), vec![0; 1 << 16], 0);
    while first.try_wait().unwrap().is_none() {
        if let Ok(length) = way.recv(&mut buffer) {
            count += 1;
            if losing.is_none_or(|every| count % every != 0) {
                held.push_back((Instant::now() + delay, buffer[..length].to_vec()));
            }
        }
        while let Some((_, datagram)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            way.send_to(&datagram, &machines[1]).unwrap();
        }
    }
    assert_eq!(finish(first).0, finish(second).0);
    (world.report(), world.invalid())
}

#[test]
fn three_parts_follow_encrypted_packets_through_a_cut_and_a_restart() {
    let report = crate::cut_and_restart("neap --encrypted", &machines(3));
    let parts = report["run"]["parts"].as_array().unwrap();
    assert_eq!(parts.iter().map(|part| part["nodes"].as_u64().unwrap()).sum::<u64>(), 4);
    assert!(parts.len() == 3 && parts.iter().all(|part| part["nodes"] != 0));
    assert_eq!(report["promises"][3]["verdict"], "kept");
}

#[test]
fn a_loop_between_two_parts_is_caught_and_tcp_crosses_them() {
    let flows = json!([
        {"from": "a", "to": "c", "rate_mbit": 0.1},
        {"from": "c", "to": "a", "rate_mbit": 2, "kind": "bulk"},
    ]);
    let misroute = [("b", "sleep 2; ip route add fd00:7e::3 dev to1 metric 1")];
    let report =
        World::new(4, &CHAIN[..2], flows, json!([])).play_in_parts("babeld-fast", &misroute, &machines(3));
    assert_within(&report, "/revisits", 10.0, 50.0);
    assert!(report["promises"][0]["examples"][0].as_str().unwrap().ends_with("a > b > a"));
    assert_within(&report, "/run/traffic/bulk_mbit", 0.1, 2.0);
    assert_within(&report, "/run/traffic/sent_pps", 24.5, 25.5);
}

#[test]
fn the_way_between_machines_is_part_of_a_tunnels_delay() {
    let (report, _) = play_over(Duration::from_millis(50), None);
    assert_within(&report, "/run/between_parts/crossing_ms/max", 50.0, 1000.0);
    assert_within(&report, "/last_minute/excess_ms/mean", 0.0, 15.0);
    assert_eq!(report["last_minute"]["loss"], 0.0);
    assert_eq!(report["run"]["between_parts"]["lost"], 0);
}

#[test]
fn a_way_that_is_longer_than_the_tunnel_makes_the_run_invalid() {
    let (_, invalid) = play_over(Duration::from_millis(130), None);
    assert!(invalid.iter().any(|reason| reason.contains("between machines fell behind: p99")), "{invalid:?}");
}

#[test]
fn loss_between_machines_makes_the_run_invalid_and_is_not_the_daemons() {
    let (report, invalid) = play_over(Duration::ZERO, Some(20));
    assert!(invalid.iter().any(|reason| reason.contains("lost between machines")), "{invalid:?}");
    assert_within(&report, "/run/between_parts/lost", 20.0, 100.0);
    assert_eq!(report["last_minute"]["loss"], 0.0);
}

#[test]
fn parts_that_disagree_both_say_on_what() {
    let (world, machines) = (pair(4), machines(2));
    let parts =
        [world.start("babeld", &[], &machines, 1), world.start("babeld --scale 0.5", &[], &machines, 2)];
    for (code, said) in parts.map(finish) {
        assert_eq!(code, Some(2));
        assert!(said.contains("disagree on --scale: part 1 has 1, and part 2 has 0.5"));
    }
}

#[test]
fn a_part_that_never_comes_is_named() {
    let (world, machines) = (pair(4), machines(2));
    for (part, absent) in [(1, 2), (2, 1)] {
        let (code, said) = finish(world.start("babeld --wait 0.2", &[], &machines, part));
        assert_eq!(code, Some(2));
        assert!(said.contains(&format!("part {absent} ({}) did not come", machines[absent - 1])));
    }
}

#[test]
fn a_part_that_falls_silent_is_given_up() {
    let (world, machines) = (pair(600), machines(2));
    let commands = [("a", "echo begun"), ("b", "echo begun")];
    let [first, mut second] = [1, 2].map(|part| world.start("babeld-fast", &commands, &machines, part));
    first_line(&mut second);
    kill(inner_process(&second), Signal::SIGSTOP).unwrap();
    let (code, said) = finish(first);
    kill(inner_process(&second), Signal::SIGCONT).unwrap();
    assert_eq!([code, finish(second).0], [Some(2); 2]);
    assert!(said.contains(&format!("part 2 ({}) has been silent", machines[1])));
}

#[test]
fn when_a_part_dies_the_others_name_it_and_leave_nothing() {
    let (world, machines) = (World::new(600, &CHAIN[..2], json!([]), json!([])), machines(3));
    let commands = ["a", "b", "c"].map(|node| (node, "readlink /proc/self/ns/pid; exec sleep 600"));
    let mut parts = [1, 2, 3].map(|part| world.start("babeld-fast", &commands, &machines, part));
    let sandboxes = parts.each_mut().map(first_line);
    parts[1].kill().unwrap();
    let [first, _, third] = parts.map(finish);
    for (code, said) in [first, third] {
        assert_eq!(code, Some(2));
        assert!(said.contains(&format!("part 2 ({}) has gone", machines[1])));
    }
    sandboxes.iter().for_each(|sandbox| assert_empties(sandbox));
}
