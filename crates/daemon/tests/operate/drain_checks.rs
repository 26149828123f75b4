//! A drain's check counts all that the drain moves and nothing else, by what the lines carry now.

use std::net::UdpSocket;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use neap_api::control::errand::{self, Errand, Heir};
use neap_cli::map::turn::Turn;

use crate::room::{narrow, ring_with_longer_way_round, traffic};
use crate::{Process, World, alone, together};

const FLOWS: &str = "-u -b 1M -P 10 -l 1100 -t 90";

#[test]
fn a_line_that_has_slowed_since_it_was_measured_is_measured_again() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|world| narrow(world, 3, 5, 40));
    let _flows = traffic(&world, 1, 4);
    world.neap(2, "drain --check");
    world.run(3, "tc qdisc change dev to5 root tbf rate 4mbit burst 2kb latency 100ms");
    let outcome = world.try_neap(2, "drain --check");
    assert!(outcome.as_ref().is_err_and(|it| it.contains("node3 > node5 is short by")), "{outcome:?}");
}

#[test]
fn a_shaper_with_a_large_bucket_fails_the_check() {
    let _alone = alone();
    let shaper = "tc qdisc add dev to5 root tbf rate 4mbit burst 1mb latency 100ms";
    let (world, _line) = ring_with_longer_way_round(|world| drop(world.run(3, shaper)));
    let _flows = traffic(&world, 1, 4);
    let check = world.try_neap(2, "drain --check");
    let refusal = world.try_neap(2, "drain").unwrap_err();
    assert!(refusal.contains("node3 > node5 is short by") && !world.status(2).unwrap().drained, "{refusal}");
    assert!(check.as_ref().is_err_and(|it| it.contains("node3 > node5 is short by")), "{check:?}");
}

#[test]
fn a_check_says_that_it_does_not_know_if_the_load_is_too_much_to_rehearse() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    let _flows = traffic(&world, 1, 4);
    let _more = world.iperf3(1, 4, "10.9.0.4", 5202, "-u -b 5M -P 10 -l 1100 -t 90");
    world.until("they flow", || world.counters(2).relayed > 15_000);
    let answer = world.neap(2, "drain --check");
    assert!(
        answer.starts_with("it is not known") && answer.contains("node3 > node5 passes a brief"),
        "{answer}"
    );
}

#[test]
fn the_traffic_of_an_anycast_address_must_fit_the_way_to_its_next_node_and_back() {
    let _alone = alone();
    for (from, to, options) in [(1, 3, ""), (3, 1, "-R")] {
        let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
            narrow(world, from, to, 4);
            for node in [2, 3] {
                let config = world.read(node, "toml").replace("addresses = [", "addresses = ['10.9.9.9', ");
                fs::write(world.path(node, "toml"), config).unwrap();
            }
        });
        world.neap(3, "drain --wait 0");
        world.until("2 serves it", || {
            world.try_neap(1, "why 10.9.9.9").is_ok_and(|it| it.starts_with("node2"))
        });
        let _server = world.serve(2, 5201, "exec iperf3 -s -B 10.9.9.9");
        let _flows = world.spawn(1, &format!("exec iperf3 -c 10.9.9.9 -B 10.9.0.1 {FLOWS} {options}"));
        world.until("it flows", || world.counters(1).delivered + world.counters(2).delivered > 2_000);
        world.until("the last node that is not drained is refused", || {
            world.try_neap(2, "drain --check").is_err_and(|it| it.contains("has no other node"))
        });
        world.neap(3, "undrain");
        world.until("that is known", || {
            [1, 2].iter().all(|&it| !world.neap(it, "why 10.9.9.9").contains("drained"))
        });
        let (outcome, words) = (world.try_neap(2, "drain"), format!("node{from} > node{to} is short by"));
        assert!(
            outcome.as_ref().is_err_and(|it| it.contains(&words) && it.contains("Nothing has")),
            "{outcome:?}"
        );
    }
}

#[test]
fn of_two_drains_that_count_on_each_other_one_is_refused_before_it_changes_anything() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    let _flows = traffic(&world, 1, 4);
    world.until("the way to 5 is by 3", || world.neap(1, "why node5").contains("All traffic, by to3"));
    let _others = world.iperf3(1, 5, "10.9.0.5", 5202, FLOWS);
    world.until("they flow", || world.counters(3).relayed > 2_000);
    // Each would fit by itself.
    [2, 3].into_iter().for_each(|node| drop(world.neap(node, "drain --check")));
    // A node takes a census once a second at most, and the two are to take theirs together.
    thread::sleep(Duration::from_secs(1));
    let [first, second] = thread::scope(|scope| {
        let first = scope.spawn(|| world.try_neap(2, "drain"));
        let second = world.try_neap(3, "drain");
        [first.join().unwrap(), second]
    });
    let outcomes =
        [&first, &second].map(|it| it.as_ref().map_err(|why| why.contains("Nothing has changed")).err());
    assert!(matches!(outcomes, [None, Some(true)] | [Some(true), None]), "{first:?} {second:?}");
    assert_eq!([2, 3].map(|node| world.status(node).unwrap().drained), outcomes.map(|it| it.is_none()));
}

#[test]
fn an_overload_on_another_tunnel_of_the_same_sender_undoes_no_drain() {
    let _alone = alone();
    let tunnels = [(1, 2), (2, 4), (1, 3), (3, 5), (1, 6)];
    let mut world = World::new(6, &tunnels);
    tunnels.into_iter().for_each(|(a, b)| world.plug(a, b));
    let _line = world.plug_delayed(5, 4, 5);
    narrow(&world, 1, 6, 2);
    (1..=6).for_each(|node| world.start(node));
    world.converge();
    let _flows = traffic(&world, 1, 4);
    let outcome = thread::scope(|scope| {
        let drain = scope.spawn(|| world.try_neap(2, "drain"));
        world.until("it is drained", || world.status(2).unwrap().drained);
        let _flood = world.iperf3(1, 6, "10.9.0.6", 5202, "-u -b 6M -l 1000 -t 90");
        drain.join().unwrap()
    });
    assert!(outcome.is_ok() && world.status(2).unwrap().drained, "{outcome:?}");
}

#[test]
fn a_name_that_a_tunnel_shares_with_its_neighbour_stands_for_all_tunnels_there_unless_told_otherwise() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        world.plug_named((1, "spare"), (2, "spare"));
        for node in [1, 2] {
            let config = world.read(node, "toml").replace("'to2'", "'to2'\nname = 'node2'");
            fs::write(world.path(node, "toml"), config + "[[peer]]\ninterface = 'spare'\n").unwrap();
        }
    });
    world.until("all are up", || world.peers(1).iter().all(|it| it.neighbour_name.is_some()));
    let drained_after = |command| {
        world.neap(1, command);
        let mut drained =
            Vec::from_iter(world.peers(1).into_iter().filter(|it| it.drained_here).map(|it| it.interface));
        drained.sort();
        drained.join(" ")
    };
    assert_eq!(drained_after("drain node2"), "node2 spare");
    assert_eq!(drained_after("undrain --only node2"), "spare");
    assert_eq!(drained_after("undrain node2"), "");
    assert_eq!(drained_after("drain --only node2"), "node2");
    world.neap(2, "drain spare");
    world.until("that is known", || world.peers(1).iter().any(|it| it.interface == "spare" && it.drained));
    assert_eq!(drained_after("undrain node2"), "");
    assert!(world.try_neap(1, "undrain node2").unwrap_err().contains("at its far end"));
    assert!(world.try_neap(1, "drain --only node3").unwrap_err().contains("there is no peer"));
    world.reload(1, &world.read(1, "toml").replace("'node2'", "'node3'")).unwrap();
    assert!(world.try_neap(1, "drain node3").unwrap_err().contains("also a tunnel to another"));
}

#[test]
fn a_drain_that_the_first_umpire_does_not_answer_hears_of_the_turn_from_the_next() {
    let _together = together();
    let world = World::running(4, &[(1, 2), (2, 3), (3, 4)]);
    let holders = || {
        [1, 2, 3].map(|umpire| {
            let errand = Errand::Turn { drain: "another".into(), seconds: 0 };
            errand::ask::<String>(&world.path(umpire, "sock"), None, errand).unwrap()
        })
    };
    let turn = Turn::take(&world.path(4, "sock"), None, |other| panic!("it waits for {other}")).unwrap();
    assert_eq!(holders(), ["node4 (id 4)"; 3]);
    drop(turn);
    world.until("the turn is free", || holders() == ["another"; 3]);
}

#[test]
fn short_calls_and_single_datagrams_to_an_anycast_address_are_counted_at_their_rate() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        for node in [2, 3] {
            let config = world.read(node, "toml").replace("addresses = [", "addresses = ['10.9.9.9', ");
            fs::write(world.path(node, "toml"), config).unwrap();
        }
    });
    let counted = || -> f64 {
        let heirs = |node| errand::ask::<Vec<Heir>>(&world.path(1, "sock"), None, Errand::Heirs { node });
        [2, 3].into_iter().flat_map(|node| heirs(node).unwrap()).map(|it| it.mbit).sum()
    };
    for datagrams_in_a_call in [10, 1] {
        let (began, is_over) = (Instant::now(), AtomicBool::new(false));
        // This is 5.3 Mbit/s with the headers.
        let send = || {
            let mut due = began;
            while !is_over.load(Relaxed) && began.elapsed() < Duration::from_secs(35) {
                let call = UdpSocket::bind("0.0.0.0:0").unwrap();
                for _ in 0..datagrams_in_a_call {
                    call.send_to(&[0; 1200], "10.9.9.9:53").unwrap();
                    due += Duration::from_millis(2);
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| world.within(1, send));
            let mut right_in_a_row = 0;
            world.until("the count is right for a second", || {
                thread::sleep(Duration::from_millis(300));
                right_in_a_row = if (4.2..6.4).contains(&counted()) { right_in_a_row + 1 } else { 0 };
                right_in_a_row == 5
            });
            is_over.store(true, Relaxed);
        });
    }
}

/// Nodes 2 and 3 are exits, which do not accept each other's default route, and node 1 sends to the Internet by node 2.
pub fn two_exits() -> (World, Process) {
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        world.configure(1, "accept = ['0.0.0.0/0']");
        for node in [2, 3] {
            world.run(
                node,
                "ip link add up0 type veth peer name up1 && ip link set up0 up && ip link set up1 up",
            );
            world.run(node, "ip address add 198.18.0.1/24 dev up0 && ip route add default via 198.18.0.9");
            world.configure(node, "announce = ['0.0.0.0/0']");
        }
    });
    world.neap(3, "drain --force --wait 0");
    world.until("2 is the exit, and 3 is known to be drained", || {
        let why = world.try_neap(1, "why --local 8.8.8.8");
        why.is_ok_and(|it| it.starts_with("node2") && it.contains("and drained"))
    });
    let load = world.spawn(1, "exec ping -q -i 0.02 -s 1200 8.8.8.8");
    (world, load)
}

pub const STRANDED: &str = "between node1 and 0.0.0.0/0 has no other node";

#[test]
fn an_exits_drain_counts_its_traffic_and_is_refused_while_no_other_exit_would_take_that() {
    let _together = together();
    let (world, _load) = two_exits();
    let check = || world.try_neap(2, "drain --check");
    world.until("the last exit is refused", || check().is_err_and(|it| it.contains(STRANDED)));
    world.neap(3, "undrain");
    world.until("the traffic would move", || {
        [2, 3]
            .iter()
            .any(|&it| world.try_neap(it, "drain --check").is_ok_and(|it| !it.contains(" 0.0 Mbit/s")))
    });
}

#[test]
fn an_exits_drain_fails_if_the_exit_still_has_its_traffic_at_the_end() {
    let _together = together();
    let (world, _load) = two_exits();
    world.until("the traffic is seen", || world.try_neap(2, "drain --check").is_err());
    world.neap(2, "drain --force --wait 0");
    world.until("the drain fails", || {
        [2, 3].iter().any(|&it| world.try_neap(it, "drain").is_err_and(|it| it.contains(STRANDED)))
    });
}
