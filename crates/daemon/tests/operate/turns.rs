//! Which tests may run at the same time.
//!
//! Tests of different kinds never overlap. A test joins those of its kind even while others wait, so the machine seldom stands
//! idle for the last of one kind to end.

use std::sync::{Condvar, Mutex};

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
    Turn::take(1, 1)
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
