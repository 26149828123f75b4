//! Whose packets this node has refused, so that its history can tell one customer's refusals from another's.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::IpPacket;

#[derive(Default)]
pub struct RefusedFlows {
    flows: Mutex<BTreeSet<[IpAddr; 2]>>,
    /// There have been too many to list. A flood of refusals then takes no lock.
    has_overflowed: AtomicBool,
}

impl RefusedFlows {
    pub const MOST: usize = 16;

    #[cold]
    pub fn note(&self, packet: &IpPacket<'_>) {
        if !self.has_overflowed.load(Relaxed) {
            let mut flows = self.flows.lock();
            flows.insert([packet.source(), packet.destination()]);
            self.has_overflowed.store(flows.len() > Self::MOST, Relaxed);
        }
    }

    /// The sources and destinations since the last call, unless there were more than [`Self::MOST`].
    pub fn take(&self) -> Option<BTreeSet<[IpAddr; 2]>> {
        let mut flows = self.flows.lock();
        let taken = std::mem::take(&mut *flows);
        (!self.has_overflowed.swap(false, Relaxed)).then_some(taken)
    }
}
