//! `neap history`: what it holds, and that neither a storm nor the disk gets out of hand.

use std::fs;

use neap_api::control::history::{Entry, Event, History, Path, Topic};
use neap_api::control::{self, Drained, Request};
use neap_core::Cause;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::{Load, SQUARE, World, alone, together};

fn history(world: &World, node: usize, filter: &str) -> History {
    serde_json::from_str(&world.neap(node, &format!("history --json {filter}"))).unwrap()
}

/// Waits for such an entry at node 1.
#[track_caller]
fn await_entry(world: &World, filter: &str, what: &str, is_it: impl Fn(&Event) -> bool) -> Entry {
    let (mut found, mut seen) = (None, 0);
    world.until(what, || {
        let entries = history(world, 1, filter).entries;
        let news = entries.iter().skip(std::mem::replace(&mut seen, entries.len()));
        news.for_each(|entry| eprintln!("{what}? {entry:?}"));
        found = entries.into_iter().find(|entry| is_it(&entry.event));
        found.is_some()
    });
    found.unwrap()
}

/// Node 1 keeps its state, and runs `prelude` before each start.
fn network(nodes: usize, tunnels: &[(usize, usize)], prelude: impl Fn(&World) -> String) -> World {
    World::prepared(nodes, tunnels, |world| {
        world.keep_state(1);
        fs::create_dir_all(world.path(1, "state").join("history-1")).unwrap();
        fs::write(world.path(1, "prelude"), prelude(world)).unwrap();
    })
}

fn goes(path: &Option<Path>, nodes: &[&str]) -> bool {
    path.as_ref().is_some_and(|path| path.nodes == nodes)
}

#[test]
fn a_repair_is_told_with_both_paths_and_outlasts_a_crash_and_a_stop() {
    let _alone = alone();
    let mut world = network(5, &[(1, 2), (2, 3), (3, 4), (1, 5), (5, 4)], |_| String::new());
    world.neap(1, "drain to2 --wait 0");
    let load = Load::start(&world, 1, "10.9.0.4");
    world.until("the way is by 5", || world.neap(1, "why node4").contains("All traffic, by to5"));
    await_entry(&world, "--tunnel node2", "the drain shows", |it| *it == Event::Drain { drained: true });
    world.run(1, "ip link delete to5");
    let repair = await_entry(&world, "10.9.0.4", "the old path shows", |event| {
        matches!(event, Event::Route { cause: Some(Cause::Repair | Cause::Lost), traffic: true, from, .. }
            if goes(from, &["node5", "node4"]))
    });
    await_entry(
        &world,
        "NODE4 --tunnel to2",
        "the new path shows",
        |event| matches!(event, Event::Route { to, .. } if goes(to, &["node2", "node3", "node4"])),
    );
    let down =
        await_entry(&world, "--tunnel to5", "the tunnel is down", |it| matches!(it, Event::Down { .. }));
    assert!(down.time <= repair.time);
    drop(load);

    world.crash_and_start(1);
    world.signal(1, Signal::SIGTERM);
    assert!(world.reap(1));
    world.start(1);
    world.converge();
    let is_life = |entry: &Entry| matches!(entry.event, Event::Started { .. } | Event::Stopped);
    world.until("three starts and a stop show", || {
        history(&world, 1, "").entries.into_iter().filter(is_life).count() == 4
    });
    let around = format!("--since {0} --until {0}", repair.time);
    let History { entries, unsaved, .. } = history(&world, 1, &format!("4 {around}"));
    assert!(entries.contains(&repair) && entries.iter().all(|it| it.time == repair.time), "{entries:?}");
    assert_eq!(unsaved, None);
    assert!(!history(&world, 1, "node3").entries.contains(&repair));
    let latest = history(&world, 1, "--since 1h --limit 2");
    assert!(latest.entries.len() == 2 && latest.earlier > 5);
    let text = world.neap(1, "history --all");
    for part in ["tunnel to5 (node5)", "down: the tunnel was closed", "from node5 > node4 (by to5, "] {
        assert!(text.contains(part), "{text}");
    }
    assert!(world.neap(1, "history --all --until 1h").contains("Nothing in the history"));
    for misspelt in ["history nod4", "history --tunnel nod2"] {
        assert!(world.try_neap(1, misspelt).unwrap_err().contains("`nod"));
    }
    assert!(world.try_neap(1, "history --since soon").unwrap_err().contains("is no time"));
    assert!(world.neap(2, "history").contains("will not outlast a restart"));
}

#[test]
fn a_step_in_capacity_is_told() {
    let _alone = alone();
    let world = World::chain(2);
    world.run(1, "tc qdisc add dev to2 root tbf rate 4mbit burst 5kb latency 50ms");
    let flow = world.iperf3(1, 2, "10.9.0.2", 5201, "-u -b 6M -l 1000 -t 60");
    let is_as_learned =
        |mbit: f64| world.peers(1)[0].capacity_mbit.is_some_and(|it| (mbit / it - 1.0).abs() < 0.2);
    await_entry(
        &world,
        "--tunnel to2",
        "the capacity shows",
        |event| matches!(event, Event::Capacity { to_mbit: Some(mbit), .. } if (3.0..4.5).contains(mbit) && is_as_learned(*mbit)),
    );
    drop(flow);
    world.run(1, "tc qdisc delete dev to2 root");
    let _load = Load::start(&world, 1, "10.9.0.2");
    world.until("the flood's loss is forgotten", || world.peers(1)[0].loss < 0.005);
}

#[test]
fn a_step_in_loss_is_told() {
    let _alone = alone();
    let world = World::chain(2);
    let _load = Load::start(&world, 1, "10.9.0.2");
    let filter = format!("node2 --since {}", jiff::Timestamp::now());
    world.firewall(2, "input", "iifname to1 numgen random mod 10 == 0 drop");
    await_entry(&world, &filter, "the loss shows", |it| matches!(it, Event::Loss { to, .. } if *to > 0.04));
}

fn storm(world: &World, rounds: usize) {
    let peer = Some("to4".to_owned());
    let requests = [Request::Drain { peer: peer.clone() }, Request::Undrain { peer, ticket: None }];
    for request in requests.iter().cycle().take(2 * rounds) {
        control::ask::<Drained>(&world.path(1, "sock"), request, control::DEFAULT_TIMEOUT).unwrap();
    }
}

#[test]
fn a_storm_is_counted_and_keeps_within_the_bounds_and_spares_the_past() {
    let _together = together();
    let mut world = World::new(4, &SQUARE);
    // On a disk, each drain would wait for the state file.
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let config = world.read(1, "toml").replace("/dev/null/unwritable", dir.path().to_str().unwrap());
    fs::write(world.path(1, "toml"), config).unwrap();
    let files = dir.path().join("history-1");
    fs::create_dir(&files).unwrap();
    for (file, year) in [("tunnels.1.jsonl", 2001), ("tunnels.jsonl", 2002)] {
        let line = format!(
            "{{\"time\":\"{year}-01-01T00:00:00Z\",\"tunnel\":\"{:900}\",\"event\":\"up\"}}\n",
            "old"
        );
        fs::write(files.join(file), line.repeat(((4 << 20) - 20_000) / line.len())).unwrap();
    }
    SQUARE.iter().for_each(|&(a, b)| world.plug(a, b));
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    storm(&world, 2_500);
    let tally = || {
        let (mut kept, mut left_out) = (0, 0);
        for entry in history(&world, 1, "--since 1h --limit 100000").entries {
            match entry.event {
                Event::Drain { .. } => kept += 1,
                Event::LeftOut { count, of: Topic::Tunnels, .. } => left_out += count,
                _ => {}
            }
        }
        (kept, left_out)
    };
    world.until("every drain is kept or counted", || matches!(tally(), (kept, rest) if kept + rest >= 5_000));
    assert!((900..1_100).contains(&tally().0), "{:?}", tally());
    let sizes: Vec<_> =
        fs::read_dir(&files).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).collect();
    assert!(sizes.len() <= 6 && sizes.iter().all(|&size| size <= 4 << 20), "{sizes:?}");
    assert_eq!(history(&world, 1, "--until 2001-06-01").entries, []);
    assert!(history(&world, 1, "--until 2002-06-01").earlier > 4_000);
    world.ping(1, 3);
}

#[test]
fn a_full_disk_harms_no_routing_and_the_history_is_saved_once_there_is_room() {
    let _alone = alone();
    let world = network(4, &SQUARE, |world| {
        let dir = world.path(1, "state");
        format!("mount -t tmpfs -o size=1m none {dir:?}; cat /dev/zero >{dir:?}/ballast; true")
    });
    let load = Load::start(&world, 1, "10.9.0.2");
    storm(&world, 200);
    load.assert_nothing_lost();
    drop(load);
    world.run(1, "ip link delete to2");
    await_entry(
        &world,
        "node2",
        "the repair is told from memory",
        |event| matches!(event, Event::Route { to, .. } if goes(to, &["node4", "node3", "node2"])),
    );
    // Entries come in order, and the storm may have made that change of route too.
    await_entry(&world, "--tunnel to2", "all of the storm is told", |it| matches!(it, Event::Down { .. }));
    world.converge();
    world.ping(1, 2);
    let before = history(&world, 1, "--limit 9999");
    assert!(before.unsaved.unwrap().contains("No space left"));
    assert!(world.read(1, "log").matches("keeping the history in memory").count() <= Topic::ALL.len());

    let daemon = world.thread(1, "history");
    let state = format!("/proc/{daemon}/root{}", world.path(1, "state").display());
    fs::remove_file(format!("{state}/ballast")).unwrap();
    world.until("it is saved", || history(&world, 1, "").unsaved.is_none());
    let saved = fs::read_to_string(format!("{state}/history-1/tunnels.jsonl")).unwrap();
    assert_eq!(saved.matches("\"drain\"").count(), 400);
    let after = history(&world, 1, "--limit 9999").entries;
    assert!(before.entries.iter().all(|entry| after.contains(entry)));
}

#[test]
fn a_disk_that_hangs_harms_no_routing_and_holds_up_no_stop() {
    let _alone = alone();
    // Writing to a pipe that is held open and never read stops after 64 kB.
    let mut world = network(4, &SQUARE, |world| {
        format!("mkfifo {:?}", world.path(1, "state").join("history-1/tunnels.jsonl"))
    });
    let pipe = world.path(1, "state").join("history-1/tunnels.jsonl");
    let _held = fs::File::options().read(true).write(true).open(pipe).unwrap();
    storm(&world, 450);
    world.until("the writer is stuck", || {
        world.try_neap(1, "history").is_err_and(|error| error.contains("waiting for its disk"))
    });
    world.run(1, "ip link delete to2");
    world.until("the way is by 4", || world.neap(1, "why node2").contains("All traffic, by to4"));
    world.converge();
    world.ping(1, 2);
    world.signal(1, Signal::SIGTERM);
    assert!(world.reap(1));
}

#[test]
fn every_releases_files_open_whole_and_give_no_all_clear_for_their_time() {
    let _together = together();
    for release in ["723cb1e", "0d14617", "6485eab"] {
        let released = format!("{}/tests/released/{release}/history-1", env!("CARGO_MANIFEST_DIR"));
        let mut lines = Vec::new();
        for file in fs::read_dir(&released).unwrap() {
            let text = fs::read_to_string(file.unwrap().path()).unwrap();
            lines.extend(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        }
        let world = network(2, &[(1, 2)], |world| {
            format!("cp {released:?}/* {:?}", world.path(1, "state").join("history-1"))
        });
        let told: Value = serde_json::from_str(&world.neap(1, "history --json")).unwrap();
        assert!(lines.iter().all(|line| told["entries"].as_array().unwrap().contains(line)), "{told}");
        let then = lines[0]["time"].as_str().unwrap();
        let answer = world.neap(1, &format!("history --all node2 --since {then} --until {then}"));
        assert!(answer.contains("node1 has no readings"), "{answer}");
    }
}

#[test]
fn the_last_releases_history_opens_whole_with_its_readings() {
    let _together = together();
    let released = format!("{}/tests/released/d18e2f61/history-1", env!("CARGO_MANIFEST_DIR"));
    let world = network(2, &[(1, 2)], |world| {
        format!("cp {released:?}/*.jsonl {:?}", world.path(1, "state").join("history-1"))
    });
    let question = "history --json --limit 1000 --since 2027-01-10T03:00Z --until 2027-01-10T04:05Z";
    let told: Value = serde_json::from_str(&world.neap(1, question)).unwrap();
    for file in ["tunnels", "busy-routes", "idle-routes", "overloads"] {
        for line in fs::read_to_string(format!("{released}/{file}.jsonl")).unwrap().lines() {
            assert!(
                told["entries"].as_array().unwrap().contains(&serde_json::from_str(line).unwrap()),
                "{line}"
            );
        }
    }
    assert!(!told["readings"].as_array().unwrap().is_empty());
}
