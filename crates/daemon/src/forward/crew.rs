//! Calls more forwarding threads while one cannot keep up. They sleep when the rush is over, and then end.

use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// With the first thread, eight. Reading and sending take turns, and more would only wait for those.
static MOST_HELPERS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(0, |cores| cores.get().min(8) - 1));
const DISMISSED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Crew {
    state: Mutex<State>,
    bell: Condvar,
}

#[derive(Default)]
struct State {
    helpers: usize,
    asleep: usize,
    /// A helper has been called, and is not yet at work.
    called: bool,
}

impl Crew {
    /// Asks for one more thread. `hire` starts one, which must call [`Self::rest`] first, and says whether it did.
    pub fn call(&self, hire: impl FnOnce() -> bool) {
        let mut state = self.state.lock();
        if state.called {
            return;
        }
        if state.asleep > 0 {
            state.called = true;
            drop(state);
            self.bell.notify_one();
        } else if state.helpers < *MOST_HELPERS && hire() {
            (state.helpers, state.called) = (state.helpers + 1, true);
        }
    }

    /// Sleeps until called. False means that the thread is no longer needed.
    pub fn rest(&self) -> bool {
        let mut state = self.state.lock();
        state.asleep += 1;
        self.bell.wait_while_for(&mut state, |state| !state.called, DISMISSED_AFTER);
        state.asleep -= 1;
        state.helpers -= usize::from(!state.called);
        std::mem::take(&mut state.called)
    }
}
