//! Holds back the copies that must take the same path as their originals, so that one burst of loss does not take both.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use neap_core::{LinkId, Span, Time};
use parking_lot::Mutex;

/// How long after its original a copy leaves on the same path. `journal/protection-on-a-sole-path.md` compares delays.
pub const COPY_DELAY: Span = Span::millis(20);
/// Enough for several gigabits a second.
const MOST_BYTES: usize = 16 << 20;

pub(crate) struct DelayedCopy {
    /// The link that its original took.
    pub link: LinkId,
    pub datagram: Vec<u8>,
}

#[derive(Default)]
struct Queue {
    copies: VecDeque<(Time, DelayedCopy)>,
    bytes: usize,
}

pub(crate) struct Delayed {
    queue: Mutex<Queue>,
    /// When the first copy is to leave. This changes only under the queue's lock.
    due: AtomicU64,
}

impl Default for Delayed {
    fn default() -> Self {
        Self { queue: Mutex::default(), due: Time::NEVER.0.into() }
    }
}

impl Delayed {
    pub fn due(&self) -> Time {
        Time(self.due.load(SeqCst))
    }

    /// Says whether there was room.
    pub fn add(&self, now: Time, copy: DelayedCopy) -> bool {
        let Queue { copies, bytes } = &mut *self.queue.lock();
        if *bytes > MOST_BYTES {
            return false;
        }
        *bytes += copy.datagram.len();
        // Those of one millisecond leave together, which bounds wake-ups.
        copies.push_back((Time((now + COPY_DELAY).0.next_multiple_of(1000)), copy));
        self.due.store(copies[0].0.0, SeqCst);
        true
    }

    /// Takes those that are due, each with the time at which it was to leave.
    pub fn take(&self, now: Time) -> Vec<(Time, DelayedCopy)> {
        let Queue { copies, bytes } = &mut *self.queue.lock();
        let due: Vec<_> = std::iter::from_fn(|| copies.pop_front_if(|(due, _)| *due <= now)).collect();
        *bytes -= due.iter().map(|(_, copy)| copy.datagram.len()).sum::<usize>();
        self.due.store(copies.front().map_or(Time::NEVER, |(due, _)| *due).0, SeqCst);
        due
    }
}
