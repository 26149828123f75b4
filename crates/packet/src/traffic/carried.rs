//! Which flows have ever entered the overlay here in this run, and for which node.
//!
//! It is a Bloom filter with one hash. It never misses a flow, but the more it has seen, the more it imagines.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::FlowKey;
use super::table::Key;
use crate::ip::mix;

/// These take 128 KiB, and imagine one flow in ten after 100,000.
const WORDS: usize = 1 << 14;

pub(super) struct Carried {
    /// They are made for the first flow.
    words: LazyLock<Box<[AtomicU64]>>,
    bits_set: AtomicUsize,
}

impl Carried {
    pub fn new() -> Self {
        let make = || std::iter::repeat_with(AtomicU64::default).take(WORDS).collect();
        Self { words: LazyLock::new(make), bits_set: 0.into() }
    }

    fn bit(&self, (node, flow): FlowKey) -> (&AtomicU64, u64) {
        let hash = mix(mix(0, node.0.into()), flow.0.into());
        (&self.words[(hash / 64) as usize % WORDS], 1 << (hash % 64))
    }

    pub fn add(&self, key: FlowKey) {
        let (word, bit) = self.bit(key);
        if word.load(Relaxed) & bit == 0 {
            word.fetch_or(bit, Relaxed);
            self.bits_set.fetch_add(1, Relaxed);
        }
    }

    /// This imagines at most one flow in 64. A filter that is fuller vouches for none.
    pub fn likely_has(&self, key: FlowKey) -> bool {
        let (word, bit) = self.bit(key);
        self.bits_set.load(Relaxed) <= WORDS && word.load(Relaxed) & bit != 0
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
