//! The packets that wait. Their buffers are exchanged for used ones, so no bytes are copied under a queue's lock.

use neap_core::{Count, Time};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::ecn;

/// What a waiting packet is taken to cost in memory at the least.
const BUFFER_BYTES: usize = 500;
const MOST_BLUR: f64 = 1.25;

#[derive(Clone, Copy, Default)]
pub(super) struct Held {
    pub packets: usize,
    bytes: usize,
}

impl Held {
    pub fn memory(self) -> usize {
        self.bytes.max(self.packets * BUFFER_BYTES)
    }

    /// Follows what the whole store has gained or lost.
    pub fn follow(&mut self, before: Self, after: Self) {
        self.packets = self.packets + after.packets - before.packets;
        self.bytes = self.bytes + after.bytes - before.bytes;
    }
}

#[derive(Default)]
struct Slot {
    datagram: Vec<u8>,
    since: Time,
    next: Option<usize>,
}

/// The first and the last slot of a subqueue's packets.
pub(super) type Ends = Option<(usize, usize)>;

pub(super) struct Store {
    overhead: usize,
    slots: Vec<Slot>,
    free: Vec<usize>,
    pub held: Held,
    pub dropped: Count,
    /// Packets that came before this time are not to be sent, whatever held them up.
    pub stale_before: Time,
    /// The factor by which CoDel's target is raised.
    pub patience: f64,
    rng: SmallRng,
}

impl Store {
    pub fn new(overhead: usize) -> Self {
        let (held, dropped, rng) = (Held::default(), Count::default(), SmallRng::seed_from_u64(0));
        Self {
            overhead,
            slots: Vec::new(),
            free: Vec::new(),
            held,
            dropped,
            stale_before: Time(0),
            patience: 1.0,
            rng,
        }
    }

    /// A factor of 1 or a little more, by which to blur a limit. At a sharp one, sparse flows that keep their phases
    /// lose the same packets in every period, and some lose all.
    pub fn blur(&mut self) -> f64 {
        self.rng.random_range(1.0..MOST_BLUR)
    }

    /// Picks one packet in four, at random.
    pub fn spares(&mut self) -> bool {
        self.rng.random_ratio(1, 4)
    }

    pub fn size_of(&self, length: usize) -> usize {
        length + self.overhead
    }

    pub fn push(&mut self, now: Time, datagram: &mut Vec<u8>, ends: &mut Ends) {
        let number = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() - 1
        });
        let slot = &mut self.slots[number];
        std::mem::swap(&mut slot.datagram, datagram);
        (slot.since, slot.next) = (now, None);
        if let Some((_, last)) = *ends {
            self.slots[last].next = Some(number);
        }
        *ends = Some((ends.map_or(number, |ends| ends.0), number));
        self.held = Held { packets: self.held.packets + 1, bytes: self.held.bytes + self.size(number) };
    }

    /// The first slot, and when its packet came. It is free again, and valid until the next push.
    pub fn pop(&mut self, ends: &mut Ends) -> Option<(usize, Time)> {
        let (first, last) = (*ends)?;
        *ends = self.slots[first].next.map(|next| (next, last));
        self.free.push(first);
        self.held = Held { packets: self.held.packets - 1, bytes: self.held.bytes - self.size(first) };
        Some((first, self.slots[first].since))
    }

    pub fn datagram(&mut self, slot: usize) -> &mut Vec<u8> {
        &mut self.slots[slot].datagram
    }

    /// On the tunnel.
    pub fn size(&self, slot: usize) -> usize {
        self.size_of(self.slots[slot].datagram.len())
    }

    /// Says whether the packet's sender understands the mark.
    pub fn mark_congested(&mut self, slot: usize) -> bool {
        ecn::mark_congested(&mut self.slots[slot].datagram)
    }

    pub fn count_drop(&mut self, size: usize) {
        self.dropped.packets += 1;
        self.dropped.bytes += size as u64;
    }
}
