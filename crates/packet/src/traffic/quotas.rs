//! Measures what a route sends on each path that has [a quota](neap_core::Births), by a moving average that is
//! far quicker than the rates which the core is told.
//!
//! Flows that start together would all get in before any of them showed in that average. So each also counts for
//! its expected rate, which fades just as its packets take over. Flows that have ended linger
//! in the average in the same way, so only starts beyond the usual number are added.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{NodeId, PathId, Rate, Span, Time};

/// Paths share this many loads. Two that fall on the same one only turn new flows away sooner.
const LOADS: usize = 4096;
/// The time constant of an average in microseconds. It spans a few frames of video or ticks of a game, and is about
/// as long as a tunnel's queue can absorb an excess.
const QUICK: u64 = Span::millis(80).0;
/// The time constant of the usual number of starts.
const SLOW: u64 = Span::secs(4).0;

/// A sum that fades with the time constant `OVER`. It is one word, so that threads can share it: the low half of
/// the time of its last rise, and then the sum as an `f32`.
#[derive(Default)]
struct Fading<const OVER: u64>(AtomicU64);

impl<const OVER: u64> Fading<OVER> {
    fn faded(now: Time, word: u64) -> f32 {
        let age = (now.0 as u32).wrapping_sub((word >> 32) as u32) as i32;
        // Another thread may have read its clock a moment later, which makes the age negative.
        f32::from_bits(word as u32) * (-(age.unsigned_abs() as f32) / OVER as f32).exp()
    }

    fn at(&self, now: Time) -> f32 {
        Self::faded(now, self.0.load(Relaxed))
    }

    fn add(&self, now: Time, more: f32) {
        let add = |word| Some(now.0 << 32 | u64::from((Self::faded(now, word) + more).to_bits()));
        let _ = self.0.fetch_update(Relaxed, Relaxed, add);
    }
}

/// The load of one path. Each part is in bytes a second.
#[derive(Default)]
struct Load {
    sent: Fading<QUICK>,
    starting: Fading<QUICK>,
    /// The mean of `starting`.
    usually_starting: Fading<SLOW>,
}

impl Load {
    fn at(&self, now: Time) -> f32 {
        self.sent.at(now) + (self.starting.at(now) - self.usually_starting.at(now)).max(0.0)
    }
}

/// The loads take memory only once a route has a quota.
pub struct Quotas(LazyLock<Box<[Load]>>);

impl Quotas {
    pub fn new() -> Self {
        Self(LazyLock::new(|| (0..LOADS).map(|_| Load::default()).collect()))
    }

    fn load(&self, dest: NodeId, path: PathId) -> &Load {
        &self.0[(usize::from(dest.0) + usize::from(path.0) * 2_531) % LOADS]
    }

    pub fn rate(&self, now: Time, dest: NodeId, path: PathId) -> Rate {
        self.load(dest, path).at(now).into()
    }

    /// Counts a packet. The first of a flow comes with that flow's `expected` rate.
    pub fn count(&self, now: Time, (dest, path): (NodeId, PathId), bytes: usize, expected: Option<u64>) {
        let load = self.load(dest, path);
        load.sent.add(now, bytes as f32 / Span(QUICK).as_secs() as f32);
        if let Some(rate) = expected {
            load.starting.add(now, rate as f32);
            load.usually_starting.add(now, rate as f32 * QUICK as f32 / SLOW as f32);
        }
    }
}
