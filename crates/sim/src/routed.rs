//! What each node has routed towards each destination, flow by flow: the source of its counts by bucket.

use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use neap_core::{BUCKETS, Bucket};
use neap_scenario::{Nanos, NodeIx};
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
    free: Vec<u32>,
    routes: FxHashMap<(u32, u32), Route>,
}

/// One flow's passage through one node.
pub struct Crossing {
    pub flow: u32,
    bucket: Bucket,
    packet_bytes: u32,
    bits: Ramp,
}

/// What one node has routed towards one destination.
#[derive(Default)]
struct Route {
    crossings: SmallVec<[u32; 4]>,
    /// The bytes of the flows that have left it.
    past: Option<Box<[u32; BUCKETS]>>,
}

impl Crossing {
    /// Adds its whole packets to its bucket.
    fn count(&self, now: Nanos, bytes: &mut [u32; BUCKETS]) {
        let packets = (self.bits.bits_at(now) / f64::from(8 * self.packet_bytes)) as i64 as u32;
        let total = &mut bytes[self.bucket.index()];
        *total = total.wrapping_add(packets.wrapping_mul(self.packet_bytes));
    }
}

impl Crossings {
    pub fn at(&self, node: NodeIx, dest: NodeIx) -> impl Iterator<Item = &Crossing> {
        let route = self.routes.get(&(node as u32, dest as u32));
        route.into_iter().flat_map(|route| &route.crossings).map(|&number| &self.all[number as usize])
    }

    pub fn bytes(&self, now: Nanos, node: NodeIx, dest: NodeIx) -> [u32; BUCKETS] {
        let Some(route) = self.routes.get(&(node as u32, dest as u32)) else { return [0; BUCKETS] };
        let mut bytes = route.past.as_deref().copied().unwrap_or([0; BUCKETS]);
        route.crossings.iter().for_each(|&number| self.all[number as usize].count(now, &mut bytes));
        bytes
    }

    /// The flow begins to pass through the node. Returns the crossing's number.
    pub fn enter(&mut self, node: u32, dest: u32, flow: u32, bucket: Bucket, packet_bytes: usize) -> u32 {
        let crossing = Crossing { flow, bucket, packet_bytes: packet_bytes as u32, bits: Ramp::default() };
        let number = self.free.pop().unwrap_or(self.all.len() as u32);
        match self.all.get_mut(number as usize) {
            Some(slot) => *slot = crossing,
            None => self.all.push(crossing),
        }
        self.routes.entry((node, dest)).or_default().crossings.push(number);
        number
    }

    pub fn leave(&mut self, now: Nanos, node: u32, dest: u32, number: u32) {
        let route = self.routes.entry((node, dest)).or_default();
        route.crossings.retain(|other| *other != number);
        self.all[number as usize].count(now, route.past.get_or_insert_with(|| Box::new([0; BUCKETS])));
        self.free.push(number);
    }

    pub fn set_rate(&mut self, now: Nanos, number: u32, bps: f64) {
        self.all[number as usize].bits.set_rate(now, bps);
    }

    /// A new process counts from zero. No flow passed through the node while it was dead.
    pub fn forget(&mut self, node: NodeIx, dests: usize) {
        (0..dests as u32).for_each(|dest| _ = self.routes.remove(&(node as u32, dest)));
    }
}
