//! How many hops the vector's path to each node had when that was last polled. The ingress sizes headers by it.

use std::num::NonZeroU8;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::NodeId;

/// By the nodes' ids. It takes no memory until a length is known.
#[derive(Default)]
pub(crate) struct Lengths(OnceLock<Box<[AtomicU8]>>);

impl Lengths {
    pub fn set(&self, dest: NodeId, hops: Option<NonZeroU8>) {
        let all = self.0.get_or_init(|| (0..=u16::MAX).map(|_| AtomicU8::new(0)).collect());
        all[usize::from(dest.0)].store(hops.map_or(0, NonZeroU8::get), Relaxed);
    }

    #[inline]
    pub fn get(&self, dest: NodeId) -> Option<NonZeroU8> {
        NonZeroU8::new(self.0.get()?[usize::from(dest.0)].load(Relaxed))
    }
}
