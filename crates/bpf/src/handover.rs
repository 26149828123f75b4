//! Keeps XDP from relaying a message ahead of an earlier one of its flow that it has left to `tc`.
//!
//! XDP sees a frame in the driver. What it passes on waits there for others that it may be merged with, and only then meets
//! `tc`, which keeps the order from there on. Each hop message shows a counter, and those of a link rise. So a message is
//! on its way to `tc` if its counter lies between that of the last one that `tc` has seen and that of the present one.
//! A wrong guess, as after a change of keys, only sends one more message that way, which sets the counters right.
#![cfg_attr(not(any(bpf, clippy)), allow(dead_code, reason = "only the program uses it"))]

use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::Relaxed;

/// The lower halves of some counters of one link.
#[repr(C)]
pub(crate) struct Handover {
    seen: AtomicU32,
    /// The last message that XDP has passed on, and the last one whose flow it could not tell.
    passed: AtomicU32,
    unknown: AtomicU32,
}

impl Handover {
    /// `tc` has met this message.
    pub fn see(&self, counter: u32) {
        self.seen.store(counter, Relaxed);
    }

    /// XDP passes this message on. If its `flow` is not known, all must follow it.
    pub fn pass(&self, counter: u32, flow: Option<&AtomicU32>) {
        self.passed.store(counter, Relaxed);
        flow.unwrap_or(&self.unknown).store(counter, Relaxed);
    }

    /// Whether this message would overtake one of its flow.
    pub fn is_behind(&self, counter: u32, flow: &AtomicU32) -> bool {
        let next = self.seen.load(Relaxed).wrapping_add(1);
        let waits = |passed: &AtomicU32| passed.load(Relaxed).wrapping_sub(next) < counter.wrapping_sub(next);
        waits(&self.passed) && (waits(flow) | waits(&self.unknown))
    }
}
