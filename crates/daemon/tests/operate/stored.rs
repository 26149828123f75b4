//! A drain that was confirmed is still there after a restart, whatever became of names and files meanwhile.

use std::fs;

use nix::fcntl::{AT_FDCWD, RenameFlags};
use nix::sys::signal::Signal;

use crate::{World, together};

fn drained_peers(world: &World, node: usize) -> Vec<String> {
    world.peers(node).into_iter().filter(|peer| peer.drained_here).map(|peer| peer.interface).collect()
}

/// Node 2 has the peers `west` and `east`, and has drained `west`.
fn west_drained() -> World {
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.keep_state(2);
        name_peers(world, "west", "east");
    });
    world.neap(2, "drain --force --wait 0 west");
    world
}

fn name_peers(world: &World, to_1: &str, to_3: &str) {
    let config = world.read(2, "toml");
    let head = config.split("[[peer]]").next().unwrap();
    let peers = format!(
        "[[peer]]\ninterface = 'to1'\nname = '{to_1}'\n[[peer]]\ninterface = 'to3'\nname = '{to_3}'\n"
    );
    fs::write(world.path(2, "toml"), format!("{head}{peers}")).unwrap();
}

#[test]
fn a_drain_follows_its_tunnel_through_a_restart_that_renames_or_swaps_peers() {
    let _together = together();
    let mut world = west_drained();
    for (to_1, to_3) in [("east", "west"), ("lon", "fra")] {
        name_peers(&world, to_1, to_3);
        world.crash_and_start(2);
        assert_eq!(drained_peers(&world, 2), [to_1]);
        world.neap(2, &format!("drain --force --wait 0 {to_1}"));
    }
}

#[test]
fn a_drain_is_written_again_if_its_file_has_gone() {
    let _together = together();
    let mut world = west_drained();
    fs::remove_file(world.path(2, "state").join("state.json")).unwrap();
    world.neap(2, "drain --force --wait 0 west");
    world.crash_and_start(2);
    assert_eq!(drained_peers(&world, 2), ["west"]);
}

#[test]
fn a_second_daemon_leaves_the_file_of_the_first_alone_while_that_is_stopped() {
    let _together = together();
    let mut world = west_drained();
    let config =
        world.read(3, "toml").replace("/dev/null/unwritable", world.path(2, "state").to_str().unwrap());
    fs::write(world.path(3, "toml"), config).unwrap();
    world.crash_and_start(3);
    world.signal(2, Signal::SIGTERM);
    world.reap(2);
    // Whether node 3 was there before node 2 stopped, or starts meanwhile.
    world.neap(3, "drain --force --wait 0");
    world.crash(3);
    world.start(3);
    world.until("it answers", || world.status(3).is_some());
    world.neap(3, "drain --force --wait 0 to2");
    world.start(2);
    world.converge();
    assert_eq!(drained_peers(&world, 2), ["west"]);
    assert!(!world.neap(2, "undrain west").contains("restart"));
}

#[test]
fn a_file_that_cannot_be_read_is_named_in_the_log_and_kept() {
    let _together = together();
    let mut world = west_drained();
    world.crash(2);
    let dir = world.path(2, "state");
    let damaged = fs::read_to_string(dir.join("state.json")).unwrap().replace("\"guards\":", "\"guards\"");
    fs::write(dir.join("state.json"), &damaged).unwrap();
    world.start(2);
    world.converge();
    world.neap(2, "drain --force --wait 0 east");
    let mut files =
        fs::read_dir(dir).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap_or_default());
    assert!(files.any(|file| file == damaged.as_bytes()), "the damaged file was overwritten");
    world.until("the log says so", || world.read(2, "log").contains("state.json cannot be read"));
}

#[test]
fn a_file_that_appears_only_after_the_start_is_left_for_the_next_run() {
    let _together = together();
    let mut world = west_drained();
    world.crash(2);
    let [file, away] = [world.path(2, "state").join("state.json"), world.path(2, "away")];
    fs::rename(&file, &away).unwrap();
    // A link to itself cannot be opened, even by root.
    std::os::unix::fs::symlink(&file, &file).unwrap();
    world.start(2);
    world.converge();
    fs::rename(&away, &file).unwrap();
    world.signal(2, Signal::SIGTERM);
    world.reap(2);
    world.start(2);
    world.converge();
    assert_eq!(drained_peers(&world, 2), ["west"]);
}

/// Node 2 starts on an empty directory, and `meanwhile` runs. Then the one with its drain takes that place, as a volume
/// that is mounted late does. Gives the drains after the next restart.
fn drains_after_a_late_volume(meanwhile: impl FnOnce(&World)) -> Vec<String> {
    let mut world = west_drained();
    world.crash(2);
    let [dir, volume, beneath] = ["state", "volume", "beneath"].map(|name| world.path(2, name));
    fs::rename(&dir, &volume).unwrap();
    world.start(2);
    world.converge();
    world.until("it has written a state of its own", || dir.join("state.json").exists());
    meanwhile(&world);
    nix::fcntl::renameat2(AT_FDCWD, &dir, AT_FDCWD, &volume, RenameFlags::RENAME_EXCHANGE).unwrap();
    fs::rename(&volume, &beneath).unwrap();
    world.signal(2, Signal::SIGTERM);
    world.reap(2);
    world.start(2);
    world.converge();
    drained_peers(&world, 2)
}

#[test]
fn a_volume_that_is_mounted_late_keeps_its_state_unless_a_newer_drain_needs_the_place() {
    let _together = together();
    assert_eq!(drains_after_a_late_volume(|_| ()), ["west"]);
    assert_eq!(
        drains_after_a_late_volume(|world| drop(world.neap(2, "drain --force --wait 0 east"))),
        ["east"]
    );
}

#[test]
fn a_nodes_own_state_json_comes_before_the_file_that_it_once_used_beside_anothers() {
    let _together = together();
    let mut world = west_drained();
    world.crash(2);
    let [file, backup] = [world.path(2, "state").join("state.json"), world.path(2, "backup")];
    fs::rename(&file, &backup).unwrap();
    fs::write(&file, r#"{"version": 1, "id": 77}"#).unwrap();
    world.start(2);
    world.converge();
    world.neap(2, "drain --force --wait 0 east");
    world.crash(2);
    fs::rename(&backup, &file).unwrap();
    world.start(2);
    world.converge();
    assert_eq!(drained_peers(&world, 2), ["west"]);
    world.crash(2);
    fs::remove_file(&file).unwrap();
    world.start(2);
    world.converge();
    assert_eq!(drained_peers(&world, 2), [""; 0], "the outdated file came back");
}

#[test]
fn a_guard_that_the_last_release_had_lifted_stays_away_after_the_upgrade() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.run(1, "ip route add default dev lo");
        let state = r#"{"version": 1, "id": 1, "guards": ["10.7.0.0/24"],
            "nodes": {"7": {"name": "gone", "prefixes": ["10.7.0.0/24", "10.8.0.0/24"]}}}"#;
        fs::create_dir_all(world.path(1, "state")).unwrap();
        fs::write(world.path(1, "state").join("state.json"), state).unwrap();
    });
    assert_eq!(world.way(1, "10.8.0.1"), "default");
    assert_ne!(world.way(1, "10.7.0.1"), "default");
}

#[test]
fn forget_returns_once_the_kernel_and_the_disk_have_it_or_says_that_the_disk_failed() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        world.keep_state(1);
        world.run(1, "ip route add default dev lo");
    });
    let dir = world.path(1, "state");
    let is_stored =
        |address| fs::read_to_string(dir.join("state.json")).unwrap_or_default().contains(address);
    world.until("the guards are stored", || is_stored("10.9.0.2/32") && is_stored("10.9.0.3/32"));
    [2, 3].into_iter().for_each(|node| world.crash(node));
    world.until("both are lost", || world.status(1).unwrap().reachable == 0);
    world.neap(1, "forget node2");
    assert!(!is_stored("10.9.0.2/32") && world.way(1, "10.9.0.2") == "default");
    // No file can be written in the place of a directory.
    world.until("the disk fails", || fs::create_dir(dir.join("state.json.new")).is_ok());
    assert!(world.try_neap(1, "forget node3").unwrap_err().contains("back after a restart"));
}

/// The kernel searches the settings of all namespaces for each one that is opened, under one lock.
#[test]
fn a_first_start_does_not_search_the_interfaces_for_settings_of_an_earlier_run() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        let strace =
            format!("strace -D -f -qq --seccomp-bpf -e trace=openat -o {:?}", world.path(1, "opened"));
        fs::write(world.path(1, "prelude"), format!("set -- {strace} \"$@\"")).unwrap();
    });
    let opened = world.read(1, "opened");
    assert!(opened.contains("/proc/sys/net/ipv4/conf/neap0/"), "{opened}");
    assert!(!opened.contains("/proc/sys/net/ipv4/conf/to2/"), "{opened}");
}

#[test]
fn state_that_an_earlier_release_kept_relative_to_the_working_directory_is_not_left_behind() {
    let _together = together();
    let mut world = west_drained();
    let (state, cwd) = (world.path(2, "state"), world.path(2, "cwd"));
    world.until("there is a history", || state.join("history-2").exists());
    world.crash(2);
    fs::create_dir(&cwd).unwrap();
    fs::rename(&state, cwd.join("state")).unwrap();
    fs::write(world.path(2, "toml"), world.read(2, "toml").replace(state.to_str().unwrap(), "state"))
        .unwrap();
    fs::write(world.path(2, "prelude"), format!("cd {cwd:?}")).unwrap();
    world.start(2);
    world.converge();
    assert_eq!(drained_peers(&world, 2), ["west"]);
    world.neap(2, "reload");
}

/// The guards of the next boot come from the state, so a reload that is confirmed must have reached it.
#[test]
fn a_reload_returns_only_once_a_slow_disk_has_it() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        crate::restarts::slow_down_disk(world, "300ms");
    });
    world.configure(1, "protect = ['10.77.0.0/16']");
    let outline = || {
        let state = fs::read(world.path(1, "state").join("state.json")).ok()?;
        Some(serde_json::from_slice::<serde_json::Value>(&state).unwrap()["outline"].to_string())
    };
    world.until("there is a state", || outline().is_some());
    world.neap(1, "reload");
    assert!(outline().unwrap().contains("10.77.0.0/16"), "{:?}", outline());
}

#[test]
fn a_drain_fails_if_the_state_directory_could_not_be_made_at_the_start() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        let config = world.read(1, "toml").replace("/dev/null/unwritable", "/proc/neap");
        fs::write(world.path(1, "toml"), config).unwrap();
    });
    assert!(world.try_neap(1, "drain").unwrap_err().contains("will not outlast a restart"));
}

#[test]
fn a_change_log_keeps_no_daemon_from_starting_on_an_empty_disk_or_a_failed_one() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        let [old, new] = [world.path(1, "changes"), world.path(1, "state").join("changes")];
        let config = world.read(1, "toml").replace(old.to_str().unwrap(), new.to_str().unwrap());
        fs::write(world.path(1, "toml"), config).unwrap();
        let strace = "strace -D -f -qq -o /dev/null -e trace=openat -e inject=openat:error=EIO -P";
        let log = world.path(2, "changes");
        fs::write(world.path(2, "prelude"), format!("set -- {strace} {log:?} \"$@\"")).unwrap();
    });
    assert!(world.path(1, "state").join("changes").exists());
    world.until("the log says so", || world.read(2, "log").contains("running without change_log"));
}

#[test]
fn a_reload_says_so_if_the_disk_does_not_answer() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        crate::restarts::slow_down_disk(world, "100s");
    });
    world.configure(1, "protect = ['10.77.0.0/16']");
    assert!(world.try_neap(1, "reload").unwrap_err().contains("the disk does not answer"));
}

/// The file that has just been copied may still be only in memory, and the next boot needs it.
#[test]
fn a_reload_fails_until_the_configuration_itself_is_on_the_disk() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        let strace = "strace -D -f -qq -o /dev/null -e trace=fsync -e inject=fsync:error=EIO -P";
        let file = world.path(1, "toml");
        fs::write(world.path(1, "prelude"), format!("set -- {strace} {file:?} \"$@\"")).unwrap();
    });
    world.configure(1, "drained = true");
    for _ in 0..2 {
        assert!(world.try_neap(1, "reload").unwrap_err().contains("1.toml"));
    }
    assert!(world.status(1).unwrap().drained);
}
