//! `neap drain` succeeds only if the drain is in force, on disk and harmless, and undoes only what it did itself.

use std::{fs, thread};

use neap_cli::map::survey;

use crate::room::{ring_with_longer_way_round, traffic};
use crate::{Load, World, alone, together};

const POLICER: &str = "iifname to3 limit rate over 900 kbytes/second burst 100 kbytes drop";

/// Runs a drain on node 2, and does something else once traffic has left that node.
fn drain_and_then(world: &World, command: &str, meanwhile: impl FnOnce()) -> Result<String, String> {
    thread::scope(|scope| {
        let drain = scope.spawn(|| world.try_neap(2, command));
        let before = world.counters(5).relayed;
        world.until("the traffic has gone round", || {
            world.status(2).unwrap().drained && world.counters(5).relayed > before + 1_600
        });
        meanwhile();
        drain.join().unwrap()
    })
}

#[test]
fn a_drain_fails_if_the_traffic_comes_back_while_it_watches() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    let _flows = traffic(&world, 1, 4);
    let outcome = drain_and_then(&world, "drain --wait 3", || drop(world.run(3, "ip link set to5 down")));
    assert!(outcome.as_ref().is_err_and(|it| it.contains("traffic still passes")), "{outcome:?}");
}

#[test]
fn a_drain_fails_if_it_is_undone_while_it_watches() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    let _flows = traffic(&world, 1, 4);
    let outcome = drain_and_then(&world, "drain", || drop(world.neap(2, "undrain")));
    assert!(outcome.as_ref().is_err_and(|it| it.contains("undrained meanwhile")), "{outcome:?}");
    assert!(!world.status(2).unwrap().drained);
}

#[test]
fn a_drain_that_waits_does_not_overwrite_an_undrain() {
    let _together = together();
    let world = World::chain(3);
    let _load = Load::start(&world, 1, "10.9.0.3");
    thread::scope(|scope| {
        let drain = scope.spawn(|| world.try_neap(2, "drain --force --wait 5"));
        world.until("it is drained", || world.status(2).unwrap().drained);
        world.neap(2, "undrain");
        assert!(drain.join().unwrap().is_err());
    });
    assert!(!world.status(2).unwrap().drained);
}

#[test]
fn a_second_try_fails_while_the_traffic_of_the_first_is_being_lost() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    world.firewall(5, "input", POLICER);
    let _flows = traffic(&world, 1, 4);
    world.neap(2, "drain --force");
    let refusal = world.try_neap(2, "drain").unwrap_err();
    assert!(refusal.contains("node3 > node5 is short by") && refusal.contains("stays"), "{refusal}");
    assert!(world.status(2).unwrap().drained);
}

#[test]
fn a_drain_that_undoes_itself_leaves_an_earlier_drain_in_force() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|world| {
        world.plug_named((1, "spare"), (2, "spare"));
        for node in [1, 2] {
            fs::write(world.path(node, "toml"), world.read(node, "toml") + "[[peer]]\ninterface = 'spare'\n")
                .unwrap();
        }
    });
    world.firewall(5, "input", POLICER);
    world.neap(1, "drain --wait 0 spare");
    let _flows = traffic(&world, 1, 4);
    assert!(world.try_neap(1, "drain node2").unwrap_err().contains("has been undone"));
    let drained: Vec<_> = world.peers(1).into_iter().filter(|it| it.drained).map(|it| it.interface).collect();
    assert_eq!(drained, ["spare"]);
}

#[test]
fn a_neighbours_name_stands_for_its_tunnels_that_are_down_too() {
    let _together = together();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.plug_named((1, "spare"), (2, "spare"));
        for node in [1, 2] {
            fs::write(world.path(node, "toml"), world.read(node, "toml") + "[[peer]]\ninterface = 'spare'\n")
                .unwrap();
        }
    });
    let up = |world: &World| world.status(1).map_or(0, |it| it.peers_up);
    let drained = |world: &World| world.peers(1).iter().filter(|it| it.drained_here).count();
    world.until("both are up", || up(&world) == 2);
    world.run(1, "ip link set spare down");
    world.until("one is down", || up(&world) == 1);
    world.neap(1, "drain node2");
    assert_eq!(drained(&world), 2);
    world.neap(1, "undrain spare");
    world.until("the change log has it", || world.read(1, "changes").contains("undrain 2"));
    world.neap(1, "drain spare");
    world.crash_and_start(1);
    world.neap(1, "undrain node2");
    assert_eq!(drained(&world), 0);
}

#[test]
fn a_drain_that_a_failing_disk_would_lose_fails_unless_it_is_forced() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| world.keep_state(1));
    world.neap(1, "drain --wait 0 to2");
    // No file can be written in the place of a directory.
    world.until("the disk fails", || fs::create_dir(world.path(1, "state").join("state.json.new")).is_ok());
    for command in ["drain", "undrain to2"] {
        assert!(world.try_neap(1, command).unwrap_err().contains("restart"), "{command}");
    }
    assert!(world.neap(1, "drain --force").contains("will not outlast a restart"));
}

#[test]
fn two_drains_that_both_find_harm_leave_the_node_undrained() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    world.firewall(5, "input", POLICER);
    let _flows = traffic(&world, 1, 4);
    let first = drain_and_then(&world, "drain", || drop(world.try_neap(2, "drain").unwrap_err()));
    assert!(first.is_err() && !world.status(2).unwrap().drained, "{first:?}");
}

#[test]
fn a_drain_finds_the_harm_of_a_tunnel_that_the_traffic_has_left_before_it_looks() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|_| {});
    let _flows = traffic(&world, 1, 4);
    world.neap(2, "drain --force --wait 0");
    let before = world.counters(5).relayed;
    world.until("the traffic has gone round", || world.counters(5).relayed > before + 1_600);
    let socket = world.path(2, "sock");
    let watch = survey::drain(&socket, &[], false).unwrap().watch.unwrap();
    world.firewall(5, "input", "iifname to3 numgen random mod 100 < 25 drop");
    world.until("the loss is known", || world.peers(3).iter().any(|it| it.loss > 0.1));
    // Whether loss alone drives the traffic back is a matter of chance. With both ways drained, it takes the shorter.
    world.neap(3, "drain --force --wait 0");
    let before = world.counters(2).relayed;
    world.until("it has come back", || world.counters(2).relayed > before + 1_600);
    assert_eq!(watch.lasting_harm(&socket, || false).unwrap(), [""; 0], "nothing else ties it to the drain");
    let harm = watch.lasting_harm(&socket, || true).unwrap();
    assert!(harm.iter().any(|it| it.contains("node3 > node5 is short by")), "{harm:?}");
}

#[test]
fn a_drain_that_times_out_still_says_that_it_is_not_on_disk() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| world.keep_state(2));
    world.neap(2, "undrain");
    world.until("the disk fails", || fs::create_dir(world.path(2, "state").join("state.json.new")).is_ok());
    let _load = Load::start(&world, 1, "10.9.0.3");
    // With no other way, only a drain that is in force already gets past the check.
    world.neap(2, "drain --force --wait 0");
    let failure = world.try_neap(2, "drain --wait 1").unwrap_err();
    assert!(failure.contains("still passes") && failure.contains("will not outlast a restart"), "{failure}");
}

#[test]
fn the_change_log_gets_the_undrain_of_a_tunnel_that_has_been_down_since_the_start() {
    let _together = together();
    let mut world = World::prepared(2, &[(1, 2)], |world| world.keep_state(1));
    world.neap(1, "drain --wait 0 to2");
    world.crash(2);
    for command in ["undrain to2", "status"] {
        world.crash(1);
        world.start(1);
        world.until("it answers", || world.try_neap(1, command).is_ok());
    }
    world.start(2);
    world.until("the change log has it", || world.read(1, "changes").contains("undrain 2"));
}
