//! What `neap drain` needs of a real daemon's disk and configuration. `neap-node` tests the rest in virtual time.

use std::fs;

use crate::{Load, NEAP, World, together};

#[test]
fn a_drain_that_a_failing_disk_would_lose_fails_unless_it_is_forced() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| world.keep_state(1));
    world.neap(1, "drain --force --wait 0 to2");
    // No file can be written in the place of a directory.
    world.until("the disk fails", || fs::create_dir(world.path(1, "state").join("state.json.new")).is_ok());
    for command in ["drain", "undrain to2"] {
        assert!(world.try_neap(1, command).unwrap_err().contains("restart"), "{command}");
    }
    assert!(world.neap(1, "drain --force").contains("will not outlast a restart"));
}

#[test]
fn a_drain_that_times_out_still_says_that_it_is_not_on_disk() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| world.keep_state(2));
    world.neap(2, "undrain");
    world.until("the disk fails", || fs::create_dir(world.path(2, "state").join("state.json.new")).is_ok());
    let _load = Load::start(&world, 1, "10.9.0.3");
    let failure = world.try_neap(2, "drain --force --wait 1").unwrap_err();
    assert!(failure.contains("still passes") && failure.contains("will not outlast a restart"), "{failure}");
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
    assert_eq!(drained_after("drain --force node2"), "node2 spare");
    assert_eq!(drained_after("undrain --only node2"), "spare");
    assert_eq!(drained_after("undrain node2"), "");
    assert_eq!(drained_after("drain --force --only node2"), "node2");
    world.neap(2, "drain --force spare");
    world.until("that is known", || world.peers(1).iter().any(|it| it.interface == "spare" && it.drained));
    assert_eq!(drained_after("undrain node2"), "");
    assert!(world.try_neap(1, "undrain node2").unwrap_err().contains("at its far end"));
    assert!(world.try_neap(1, "drain --only node3").unwrap_err().contains("there is no peer"));
    world.reload(1, &world.read(1, "toml").replace("'node2'", "'node3'")).unwrap();
    assert!(world.try_neap(1, "drain node3").unwrap_err().contains("also a tunnel to another"));
}

#[test]
fn a_check_exits_with_0_if_it_is_safe_1_if_it_is_unsafe_and_3_if_it_has_seen_nothing() {
    let _together = together();
    let mut world = World::chain(3);
    let status = |world: &World, node| {
        let socket = world.path(node, "sock");
        world.run(node, &format!("{NEAP} drain --check --socket {socket:?} >/dev/null 2>&1; echo $?"))
    };
    assert_eq!([1, 2].map(|node| status(&world, node)).concat(), "0\n1\n");
    world.crash(2);
    assert_eq!(status(&world, 2), "3\n");
}
