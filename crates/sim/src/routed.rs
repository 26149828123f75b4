//! What each node has routed towards each destination, flow by flow: the source of its counts by bucket.

use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use neap_core::Bucket;
use neap_scenario::NodeIx;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::counts::Ramp;

/// Nodes read it during a window and flows write it between windows, so nobody ever waits for the lock.
#[derive(Default)]
pub struct Routed(RwLock<Crossings>);

impl Routed {
    pub fn read(&self) -> RwLockReadGuard<'_, Crossings> {
        self.0.read().expect("no writer has panicked")
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Crossings> {
        self.0.write().expect("no writer has panicked")
    }
}

#[derive(Default)]
pub struct Crossings {
    all: Vec<Crossing>,
    by_node_and_dest: FxHashMap<(u32, u32), SmallVec<[u32; 4]>>,
}

/// What one node has seen of one flow. It outlives the flow's passage, as a counter does.
pub struct Crossing {
    pub flow: u32,
    pub bucket: Bucket,
    pub bits: Ramp,
}

impl Crossings {
    pub fn at(&self, node: NodeIx, dest: NodeIx) -> impl Iterator<Item = &Crossing> {
        let numbers = self.by_node_and_dest.get(&(node as u32, dest as u32)).into_iter().flatten();
        numbers.map(|&number| &self.all[number as usize])
    }

    /// The number of the flow's crossing at the node, which is made if the flow has not come that way before.
    pub fn number(&mut self, node: u32, dest: u32, flow: u32, bucket: Bucket) -> u32 {
        let known = self.by_node_and_dest.entry((node, dest)).or_default();
        known.iter().copied().find(|&number| self.all[number as usize].flow == flow).unwrap_or_else(|| {
            known.push(self.all.len() as u32);
            self.all.push(Crossing { flow, bucket, bits: Ramp::default() });
            self.all.len() as u32 - 1
        })
    }

    pub fn bits(&mut self, number: u32) -> &mut Ramp {
        &mut self.all[number as usize].bits
    }

    /// A new process counts from zero.
    pub fn forget(&mut self, node: NodeIx, dests: usize) {
        for dest in 0..dests as u32 {
            for &number in self.by_node_and_dest.get(&(node as u32, dest)).into_iter().flatten() {
                self.all[number as usize].bits = Ramp::default();
            }
        }
    }
}
