//! Tells whether a route is sending more on a path than [its quota](Detours::quotas), by a moving average that is
//! far quicker than the rates which the core is told.

use std::num::NonZeroU64;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Detours, NodeId, PathId, Span, Time};

/// Paths share this many averages. Two that fall on the same one only turn new flows away sooner.
const AVERAGES: usize = 4096;
/// The time constant of an average. It spans a few frames of video or ticks of a game, and is about as long as a
/// tunnel's queue can absorb an excess.
const SMOOTHING: Span = Span::millis(80);

/// Each average is one word, so that threads can share it: the low half of the time of its last packet, and then
/// the rate as an `f32` share of the quota. They take memory only once a route has a quota.
pub struct Quotas(LazyLock<Box<[AtomicU64]>>);

fn share_at(now: Time, word: u64) -> f32 {
    let age = (now.0 as u32).wrapping_sub((word >> 32) as u32) as i32;
    // Another thread may have read its clock a moment later, which makes the age negative.
    f32::from_bits(word as u32) * (-(age.unsigned_abs() as f32) / SMOOTHING.0 as f32).exp()
}

impl Quotas {
    pub fn new() -> Self {
        Self(LazyLock::new(|| (0..AVERAGES).map(|_| 0.into()).collect()))
    }

    fn average(&self, dest: NodeId, path: PathId) -> &AtomicU64 {
        &self.0[(usize::from(dest.0) + usize::from(path.0) * 2_531) % AVERAGES]
    }

    /// The first of the listed paths that is within its quota.
    pub fn path_with_room(&self, now: Time, dest: NodeId, detours: &Detours) -> Option<PathId> {
        let is_within = |path| share_at(now, self.average(dest, path).load(Relaxed)) < 1.0;
        detours.quotas.iter().find(|&&(path, quota)| quota.is_none() || is_within(path)).map(|it| it.0)
    }

    pub fn count(&self, now: Time, (dest, path): (NodeId, PathId), quota: NonZeroU64, bytes: usize) {
        let more = bytes as f32 / (quota.get() as f32 * SMOOTHING.as_secs() as f32);
        let add = |word| Some(now.0 << 32 | u64::from((share_at(now, word) + more).to_bits()));
        let _ = self.average(dest, path).fetch_update(Relaxed, Relaxed, add);
    }
}
