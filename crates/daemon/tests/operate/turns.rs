//! Which tests may run at the same time.
//!
//! Tests of different kinds never overlap. A test joins those of its kind even while others wait, so the machine seldom stands
//! idle for the last of one kind to end.

use std::fs;
use std::sync::{Condvar, Mutex};

use neap_sandbox::Namespace;

use crate::World;

/// How many tests of each kind are running.
static RUNNING: Mutex<[usize; 3]> = Mutex::new([0; 3]);
static ENDED: Condvar = Condvar::new();

pub struct Turn {
    kind: usize,
}

/// For a test that counts every packet, so that no other starves its daemons. Only a large machine runs several.
pub fn alone() -> Turn {
    Turn::take(0, neap_sandbox::timed_tests_at_once())
}

/// For a test that times the kernel's work on devices and routes, which all namespaces queue for.
pub fn with_the_kernel_to_itself() -> Turn {
    let turn = Turn::take(1, 1);
    await_leftovers();
    turn
}

/// The keepers of a test's daemons outlive it by seconds. Only then does the kernel take their programs off the tunnels and
/// remove their namespaces, and it holds the routing lock for most of that.
fn await_leftovers() {
    let world = World::new(1, &[]);
    let is_keeper =
        |it: fs::DirEntry| fs::read(it.path().join("cmdline")).is_ok_and(|it| it == b"neap\0keep\0");
    world.until("the earlier tests' keepers have ended", || {
        !fs::read_dir("/proc").unwrap().flatten().any(is_keeper)
    });
    // Namespaces are removed in turn, and a veth pair goes with either end's.
    let last = Namespace::new().unwrap();
    world.run(1, &format!("ip link add last type veth peer name last netns {}", last.path()));
    drop(last);
    world.until("their namespaces are gone", || world.attempt(1, "ip link show last").is_err());
}

pub fn together() -> Turn {
    Turn::take(2, usize::MAX)
}

impl Turn {
    fn take(kind: usize, most: usize) -> Self {
        let must_wait =
            |running: &mut [usize; 3]| running.iter().sum::<usize>() > running[kind] || running[kind] >= most;
        ENDED.wait_while(RUNNING.lock().unwrap(), must_wait).unwrap()[kind] += 1;
        Self { kind }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        RUNNING.lock().unwrap()[self.kind] -= 1;
        ENDED.notify_all();
    }
}
