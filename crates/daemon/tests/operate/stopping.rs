//! No file that hangs keeps the daemon from stopping.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;

use crate::{World, together};

/// Makes a pipe that takes nothing more for as long as the result is kept.
fn full_pipe(path: &Path) -> File {
    mkfifo(path, Mode::S_IRWXU).unwrap();
    let mut pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path).unwrap();
    while pipe.write(&[b'\n'; 4096]).is_ok() {}
    pipe
}

#[test]
fn a_blocked_change_log_holds_up_no_stop() {
    let _together = together();
    let mut pipe = None;
    let mut world = World::prepared(2, &[(1, 2)], |world| pipe = Some(full_pipe(&world.path(1, "changes"))));
    world.ping(1, 2);
    world.signal(1, Signal::SIGTERM);
    assert!(world.reap(1));
    assert!(world.read(1, "log").contains("its last lines are lost"));
}

#[test]
fn a_change_log_may_be_a_pipe_that_the_daemon_can_only_write() {
    let _together = together();
    let mut reader = None;
    World::prepared(2, &[(1, 2)], |world| {
        reader = Some(full_pipe(&world.path(1, "changes")));
        world.run(1, &format!("chmod 200 {:?}", world.path(1, "changes")));
        let unprivileged = "setpriv --bounding-set -dac_override,-dac_read_search";
        fs::write(world.path(1, "prelude"), format!("set -- {unprivileged} \"$@\"")).unwrap();
    })
    .ping(1, 2);
}

#[test]
fn a_daemon_whose_change_log_has_no_reader_or_that_waits_to_read_its_state_can_be_stopped() {
    let _together = together();
    let mut world = World::new(2, &[]);
    mkfifo(&world.path(1, "changes"), Mode::S_IRWXU).unwrap();
    world.keep_state(2);
    fs::create_dir(world.path(2, "state")).unwrap();
    mkfifo(&world.path(2, "state").join("state.json"), Mode::S_IRWXU).unwrap();
    for node in [1, 2] {
        world.start(node);
        world.until("it is starting", || world.path(node, "sock").exists());
        world.signal(node, Signal::SIGTERM);
    }
    assert!(world.reap(1));
    assert!(!world.reap(2));
    assert!(world.read(2, "log").contains("stopping is held up"));
}

#[test]
fn the_routes_of_a_killed_daemon_are_dead_within_four_and_a_half_seconds() {
    let _alone = crate::with_the_kernel_to_itself();
    let mut world = World::running(2, &[(1, 2)]);
    world.add_uplink(1);
    assert_eq!(world.way(1, "10.9.0.2"), "overlay");
    let killed = std::time::Instant::now();
    world.crash(1);
    std::thread::sleep(std::time::Duration::from_millis(4500).saturating_sub(killed.elapsed()));
    assert_eq!(world.way(1, "10.9.0.2"), "refused");
}

#[test]
#[should_panic(expected = "known issue: a renaming that hangs holds up the exit")]
fn a_file_system_that_hangs_in_a_renaming_holds_up_no_stop() {
    let _together = together();
    let mut world = World::new(1, &[]);
    world.keep_state(1);
    let strace =
        "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=12s";
    fs::write(world.path(1, "prelude"), format!("set -- {strace} \"$@\"")).unwrap();
    let began = std::time::Instant::now();
    world.start(1);
    world.until("it writes its state", || world.path(1, "state/state.json.new").exists());
    world.signal(1, Signal::SIGTERM);
    world.reap(1);
    assert!(began.elapsed().as_secs() < 12, "known issue: a renaming that hangs holds up the exit");
}

#[test]
fn a_daemon_whose_goodbyes_are_slow_to_leave_records_no_route_as_lost() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        let strace =
            "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=/^sendm -e inject=/^sendm:delay_exit=3ms";
        fs::write(world.path(2, "prelude"), format!("set -- {strace} \"$@\"")).unwrap();
    });
    world.signal(2, Signal::SIGTERM);
    assert!(world.reap(2));
    let changes = world.read(2, "changes");
    let (_, after) = changes.split_once(" closed\n").unwrap();
    assert!(!after.contains("route"), "{changes}");
}

#[test]
fn a_daemon_that_aborts_leaves_no_core_dump() {
    use std::os::unix::process::ExitStatusExt;
    let _together = crate::together();
    let world = World::new(1, &[]);
    let config = world.path(1, "toml");
    let script = format!(
        "ulimit -c $(ulimit -Hc); cd {:?}; exec {} run --config {config:?}",
        config.parent().unwrap(),
        crate::NEAP
    );
    let mut daemon = world.spawn(1, &script);
    world.until("it runs", || world.status(1).is_some());
    world.run(1, &format!("kill -ABRT {}", daemon.0.id()));
    let end = daemon.0.wait().unwrap();
    assert_eq!((end.signal(), end.core_dumped()), (Some(libc::SIGABRT), false));
}
