//! Which flows have ever entered the overlay here in this run, and for which node.
//!
//! It is a Bloom filter with one hash. It never misses a flow, but the more it has seen, the more it imagines.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::FlowKey;
use super::table::Key;
use crate::ip::mix;

/// These take 128 KiB, and imagine one flow in ten after 100,000.
const WORDS: usize = 1 << 14;

/// The words are made for the first flow.
pub(super) struct Carried(LazyLock<Box<[AtomicU64]>>);

impl Carried {
    pub fn new() -> Self {
        Self(LazyLock::new(|| std::iter::repeat_with(AtomicU64::default).take(WORDS).collect()))
    }

    fn bit(&self, (node, flow): FlowKey) -> (&AtomicU64, u64) {
        let hash = mix(mix(0, node.0.into()), flow.0.into());
        (&self.0[(hash / 64) as usize % WORDS], 1 << (hash % 64))
    }

    pub fn add(&self, key: FlowKey) {
        let (word, bit) = self.bit(key);
        if word.load(Relaxed) & bit == 0 {
            word.fetch_or(bit, Relaxed);
        }
    }

    /// A flow that found the table of flows crowded was seen only as its bucket.
    pub fn may_have(&self, key: FlowKey) -> bool {
        key.bucket()
            .into_iter()
            .chain([key])
            .map(|it| self.bit(it))
            .any(|(word, bit)| word.load(Relaxed) & bit != 0)
    }
}
