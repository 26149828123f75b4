//! Remembers about when each flow was last seen, in two bytes and without a key.
//!
//! Flows that share a slot, and a clock that has wrapped, can only make a flow seem to have been seen later than it was.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};

/// Times are kept in ticks of 2^17 µs, or about an eighth of a second.
const TICK_BITS: u32 = 17;

/// The slots are allocated for the first flow.
#[derive(Default)]
pub(crate) struct LastSeen<const SLOTS: usize>(OnceLock<Box<[AtomicU16]>>);

/// Never zero, which marks an empty slot.
fn tick(now: Time) -> u16 {
    ((now.0 >> TICK_BITS) as u16).max(1)
}

impl<const SLOTS: usize> LastSeen<SLOTS> {
    #[inline]
    pub fn note(&self, now: Time, digest: u16) {
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| AtomicU16::new(0)).collect());
        let slot = &slots[usize::from(digest) % SLOTS];
        // Most packets only read, so threads keep the line in their caches.
        if slot.load(Relaxed) != tick(now) {
            slot.store(tick(now), Relaxed);
        }
    }

    /// A lower bound on the time since the flow was seen.
    pub fn silence(&self, now: Time, digest: u16) -> Span {
        let ticks = match self.0.get().map_or(0, |slots| slots[usize::from(digest) % SLOTS].load(Relaxed)) {
            0 => u16::MAX,
            // Another thread's clock may have been read a little after `now`.
            seen => tick(now).wrapping_sub(seen).wrapping_add(16).saturating_sub(17),
        };
        Span(u64::from(ticks) << TICK_BITS)
    }
}
