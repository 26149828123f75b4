//! Counts that one forwarding thread writes and any thread reads.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::Count;

/// Packets and bytes. It has a cache line to itself, so that no two threads write to one.
#[derive(Default)]
#[repr(align(64))]
struct Counter([AtomicU64; 2]);

pub(crate) struct Tally(Box<[Counter]>);

impl Tally {
    pub fn new(places: usize) -> Self {
        Self((0..places).map(|_| Counter::default()).collect())
    }

    /// Counts a packet, unless the tally has no such place.
    #[inline]
    pub fn count(&self, place: usize, bytes: usize) {
        if let Some(Counter(counts)) = self.0.get(place) {
            for (count, more) in counts.iter().zip([1, bytes as u64]) {
                count.store(count.load(Relaxed) + more, Relaxed);
            }
        }
    }

    /// Adds each place's count to the total at that place.
    pub fn add_to<'a>(&self, totals: impl IntoIterator<Item = &'a mut Count>) {
        for (Counter([packets, bytes]), total) in self.0.iter().zip(totals) {
            total.packets += packets.load(Relaxed);
            total.bytes += bytes.load(Relaxed);
        }
    }
}
