//! Answers about an address follow the nodes that really had its traffic, or say what they cannot know.
//!
//! Node 1 asks. Node 3, behind node 2, has the service, and node 4 is another neighbour of node 1.

use std::fs;
use std::net::UdpSocket;

use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::{Event, History};
use neap_cli::history::journey::Journey;
use nix::sys::signal::Signal;

use crate::{World, together};

const SERVICE: &str = "10.9.9.9";

fn with_service(config: &str) -> String {
    config.replace("addresses = [", "addresses = ['10.9.9.9', ")
}

fn journey(world: &World, time: &str) -> Journey {
    serde_json::from_str(&world.neap(1, &format!("history --json {SERVICE} {time}"))).unwrap()
}

fn network() -> World {
    let world = World::prepared(4, &[(1, 2), (2, 3), (1, 4)], |world| {
        [1, 3].into_iter().for_each(|node| world.keep_state(node));
        fs::write(world.path(3, "toml"), with_service(&world.read(3, "toml"))).unwrap();
    });
    world.until("3 serves it", || world.routes_to(1, SERVICE));
    world
}

fn blames_drain(journey: &Journey) -> bool {
    let drain = Event::Drain { drained: true };
    journey.along.iter().any(|it| it.at.id == 2 && it.trouble && it.entry.event == drain)
}

/// Drains the tunnel from 2 to 3 for a moment, and gives the options for a time in which it was.
fn incident(world: &World) -> String {
    let since = Timestamp::now();
    world.neap(2, "drain to3 --force --wait 0");
    let time = format!("--since {since} --until {}", Timestamp::now());
    world.neap(2, "undrain to3");
    world.until("it is told, and nothing is missing", || {
        let journey = journey(world, &time);
        blames_drain(&journey) && journey.gaps.is_empty()
    });
    time
}

#[track_caller]
fn assert_gap(world: &World, time: &str, node: &str, words: &str) {
    world.until("the way is known again", || world.routes_to(1, SERVICE));
    world.until(words, || {
        journey(world, time).gaps.iter().any(|it| it.starts_with(node) && it.contains(words))
    });
}

fn restart(world: &mut World, node: usize) {
    world.signal(node, Signal::SIGTERM);
    assert!(world.reap(node));
    world.start(node);
    world.converge();
}

#[test]
fn the_history_follows_an_address_that_has_moved_and_a_peer_that_was_renamed() {
    let _together = together();
    let world = network();
    let time = incident(&world);
    world.reload(2, &world.read(2, "toml").replace("'to3'", "'to3'\nname = 'line'")).unwrap();
    world.reload(3, &world.read(3, "toml").replace("'10.9.9.9', ", "")).unwrap();
    world.until("nobody serves it", || !world.routes_to(1, SERVICE));
    let unserved = format!("--since {0} --until {0}", Timestamp::now());
    world.reload(4, &with_service(&world.read(4, "toml"))).unwrap();
    world.until("4 serves it", || world.routes_to(1, SERVICE));
    world.until("the drain is still told", || blames_drain(&journey(&world, &time)));
    assert_gap(&world, &unserved, "node1", "which node");
}

#[test]
fn the_history_names_what_a_restart_hides() {
    let _together = together();
    // On a busy machine the first metric of a route may be high. Its fall makes an entry, and the restart then hides no way.
    let hides_the_way = |_| {
        let mut world = network();
        let time = incident(&world);
        restart(&mut world, 1);
        let History { entries, .. } =
            serde_json::from_str(&world.neap(1, "history --all --local --json node3")).unwrap();
        let mut first_run = entries.iter().map(|it| &it.event).take_while(|it| **it != Event::Stopped);
        if first_run.any(|it| matches!(it, Event::Route { .. })) {
            world.until("the drain is still told", || blames_drain(&journey(&world, &time)));
            return None;
        }
        Some((world, time))
    };
    let (mut world, time) = (0..10).find_map(hides_the_way).expect("the route always has an entry");
    assert_gap(&world, &time, "node1", "which way");
    restart(&mut world, 2);
    assert_gap(&world, &time, "node2", "no history from before");
}

#[test]
fn the_history_names_a_time_in_which_all_were_dead() {
    let _together = together();
    let mut world = network();
    world.until("the start is saved", || world.neap(1, "history").contains("started"));
    (1..=4).for_each(|node| world.crash(node));
    let time = format!("--since {0} --until {0}", Timestamp::now());
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    assert_gap(&world, &time, "node1", "been running");
}

#[test]
fn a_connection_that_stays_with_a_drained_node_is_found_and_followed() {
    let _together = together();
    let world = network();
    let socket = world.within(1, || UdpSocket::bind("0.0.0.0:5000").unwrap());
    let sending_until = |what, command: &str, words| {
        world.until(what, || {
            socket.send_to(&[0; 500], (SERVICE, 9000)).unwrap();
            world.neap(1, command).contains(words)
        });
    };
    sending_until("it runs", "flows", "node3");
    world.reload(4, &with_service(&world.read(4, "toml"))).unwrap();
    world.neap(3, "drain --force --wait 0");
    sending_until("new ones go to 4", "why --json 10.9.9.9", r#"{"id":4,"name":"node4","local""#);
    sending_until("it is listed", "flows 10.9.9.9", "node3");
    sending_until("it is traced", "why --json 10.9.9.9:9000", r#"{"id":3,"name":"node3","local""#);
    incident(&world);
}

#[test]
fn the_history_vouches_for_a_quiet_way_to_an_exit_and_never_for_one_that_has_just_changed() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3), (1, 3)], |world| {
        world.run(1, "ip link delete to3");
        world.add_uplink(3);
        world.configure(3, "announce = ['0.0.0.0/0']");
        world.configure(1, "accept = ['10.0.0.0/8', 'fd00::/8', '0.0.0.0/0']");
    });
    world.until("the way is by 2", || {
        world.try_neap(1, "why 203.0.113.1").is_ok_and(|it| it.contains("All traffic, by to2"))
    });
    let since = Timestamp::now();
    world.neap(2, "drain to3 --force --wait 0");
    world.neap(2, "undrain to3");
    let command = format!("history --json 203.0.113.1 --since {since} --until {}", Timestamp::now());
    let ask = || serde_json::from_str::<Journey>(&world.neap(1, &command)).unwrap();
    world.until(
        "it is told, and nothing is missing",
        || matches!(ask(), it if blames_drain(&it) && it.gaps.is_empty()),
    );
    world.plug(1, 3);
    world.run(1, "ip link delete to2");
    world.until("the way is direct", || {
        world.neap(1, "why --local --json node3").contains(r#""paths":[{"interface":"to3""#)
    });
    let journey = ask();
    assert!(blames_drain(&journey) || !journey.gaps.is_empty(), "{journey:?}");
}

#[test]
fn a_longer_prefix_that_came_and_went_is_not_credited_with_earlier_times() {
    let _together = together();
    let world = World::prepared(4, &[(1, 2), (2, 3), (1, 4)], |world| {
        world.add_uplink(3);
        world.configure(3, "announce_via_default = ['10.9.9.0/24']");
    });
    world.until("3 serves it", || world.routes_to(1, "10.9.9.0/24"));
    let (time, plain) = (incident(&world), world.read(4, "toml"));
    for (config, node) in [(with_service(&plain), "node4"), (plain, "node3")] {
        world.reload(4, &config).unwrap();
        let is_there = || world.neap(1, "why --local 10.9.9.9").starts_with(node);
        world.until("the address has moved", is_there);
    }
    world.until("the drain is told, and nothing is missing", || {
        let journey = journey(&world, &time);
        assert!(blames_drain(&journey) || !journey.gaps.is_empty(), "{journey:?}");
        journey.gaps.is_empty()
    });
}

#[test]
fn a_node_that_has_since_given_up_the_address_is_followed_for_the_time_that_it_kept_connections() {
    let _together = together();
    let world = network();
    world.reload(4, &with_service(&world.read(4, "toml"))).unwrap();
    world.neap(3, "drain --force --wait 0");
    world.until("the move is recorded", || world.neap(1, "history").contains("now served by node4"));
    let time = incident(&world);
    world.reload(3, &world.read(3, "toml").replace("'10.9.9.9', ", "")).unwrap();
    world.until("only 4 has it", || !world.neap(1, "why --local 10.9.9.9").contains("node3"));
    assert!(blames_drain(&journey(&world, &time)));
    world.neap(2, "drain to3 --force --wait 0");
    world.until("2 has recorded that", || {
        world.neap(2, "history --all --limit 1 --tunnel to3").contains("drained")
    });
    world.until("the old way no longer counts", || {
        !blames_drain(&journey(&world, &format!("--since {}", Timestamp::now())))
    });
}

#[test]
fn entries_that_a_failing_disk_and_a_restart_lost_are_a_gap() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.keep_state(3);
        fs::write(world.path(3, "toml"), with_service(&world.read(3, "toml"))).unwrap();
        // A full disk may still have room in one file's last block, and none in another's.
        for topic in ["idle-routes", "busy-routes"] {
            fs::create_dir_all(world.path(3, "state").join(format!("history-3/{topic}.jsonl"))).unwrap();
        }
    });
    world.until("the start is saved", || world.neap(3, "history --all --tunnel to2").contains(" up"));
    let since = Timestamp::now();
    world.run(2, "ip link set to1 down");
    world.until("3 has lost its route", || world.status(3).unwrap().reachable == 1);
    world.run(2, "ip link set to1 up");
    world.converge();
    let time = format!("--since {since} --until {}", Timestamp::now());
    world.until("the disk has failed", || world.neap(3, "history").contains("will not outlast a restart"));
    restart(&mut world, 3);
    assert_gap(&world, &time, "node3", "been running");
}

#[test]
fn a_time_that_has_not_come_gets_no_all_clear() {
    let _together = together();
    let world = network();
    incident(&world);
    let answer = world
        .neap(1, &format!("history {SERVICE} --at {}", Timestamp::now() + SignedDuration::from_hours(2)));
    assert!(answer.contains("is incomplete") && answer.contains("has not come yet"), "{answer}");
}

#[test]
fn a_trouble_that_stands_now_is_not_blamed_for_a_time_that_has_not_come() {
    let _together = together();
    let world = network();
    let since = Timestamp::now();
    world.neap(2, "drain to3 --force --wait 0");
    world.until("it is told", || blames_drain(&journey(&world, &format!("--since {since}"))));
    let later = journey(&world, &format!("--at {}", Timestamp::now() + SignedDuration::from_hours(2)));
    assert!(!blames_drain(&later), "the drain is blamed");
    assert!(later.gaps.iter().any(|it| it.contains("has not come yet")), "{:?}", later.gaps);
}
