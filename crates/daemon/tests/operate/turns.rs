//! Which tests may run at the same time.
//!
//! The two kinds never overlap. A test joins those of its kind even while others wait, so the machine seldom stands
//! idle for the last of one kind to end.

use std::sync::{Condvar, Mutex};

/// How many tests of each kind are running.
static RUNNING: Mutex<[usize; 2]> = Mutex::new([0; 2]);
static ENDED: Condvar = Condvar::new();

pub struct Turn {
    kind: usize,
}

/// For a test that counts every packet, so that no other starves its daemons. Only a large machine runs several.
pub fn alone() -> Turn {
    Turn::take(0, neap_sandbox::timed_tests_at_once())
}

pub fn together() -> Turn {
    Turn::take(1, usize::MAX)
}

impl Turn {
    fn take(kind: usize, most: usize) -> Self {
        let must_wait = |running: &mut [usize; 2]| running[1 - kind] > 0 || running[kind] >= most;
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
