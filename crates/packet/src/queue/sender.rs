//! One sender's subqueues, and their turns.
//!
//! A subqueue that had nothing waiting is *fresh* unless it is bulk, and goes first (RFC 8290). So a flow that sends less than its share
//! never waits behind one that sends more. If such light flows fill the sender's share, the others still get turns.

use std::collections::VecDeque;

use foldhash::HashMap;
use neap_core::{Rate, Time};

use super::offer::SubqueueId;
use super::store::{Held, Store};
use super::subqueue::{BURST_WAIT, FEW_PACKETS, QUANTUM, Subqueue};

/// Fresh subqueues may hold the tunnel for [`BURST_WAIT`]. From then on they yield one byte for this many of their own,
/// to old subqueues that have waited that long for a turn.
const FRESH_PER_OLD: f64 = 31.0;

/// How the whole queue is being served at present.
#[derive(Clone, Copy)]
pub(super) struct Serving {
    pub rate: Rate,
    /// How much a sender may send in one turn.
    pub turn: i32,
    /// Flows that cannot slow down stay fresh, however heavy they are.
    pub firm_first: bool,
}

#[derive(Default)]
pub(super) struct Sender {
    subqueues: HashMap<SubqueueId, Subqueue>,
    fresh: VecDeque<SubqueueId>,
    old: VecDeque<SubqueueId>,
    /// Bytes that fresh subqueues have sent beyond their share while old ones waited.
    owed: f64,
    held: Held,
    /// Its place among the senders.
    pub deficit: i32,
    pub in_turns: bool,
    pub eager: bool,
}

impl Sender {
    pub fn has(&self, id: SubqueueId) -> bool {
        self.subqueues.contains_key(&id)
    }

    pub fn subqueue(&mut self, id: SubqueueId, created: impl FnOnce()) -> &mut Subqueue {
        self.subqueues.entry(id).or_insert_with(|| {
            created();
            Subqueue::default()
        })
    }

    pub fn has_fresh_subqueues(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// Beyond `depth`, only subqueues that are shorter than the mean may grow, and beyond about twice as much
    /// none may. An elastic backlog stops halfway between, or many equal subqueues would creep up together and
    /// shut light flows out. A long subqueue of sparse flows is spared now and then, or the last of them would starve.
    pub fn has_room(&self, id: SubqueueId, depth: usize, store: &mut Store) -> bool {
        let subqueue = &self.subqueues[&id];
        let long = subqueue.packets * (self.fresh.len() + self.old.len()) >= self.held.packets;
        let depths = match () {
            () if long && (subqueue.elastic || !subqueue.is_sparse() || !store.spares()) => 1.0,
            () if subqueue.elastic && subqueue.packets > 0 => 1.5,
            () => 2.0 * store.blur(),
        };
        self.held.memory() as f64 <= depths * depth as f64
    }

    pub fn push(&mut self, now: Time, id: SubqueueId, datagram: &mut Vec<u8>, store: &mut Store) {
        let (subqueue, before) = (self.subqueues.entry(id).or_default(), store.held);
        store.push(now, datagram, &mut subqueue.ends);
        subqueue.packets += 1;
        self.held.follow(before, store.held);
        if !std::mem::replace(&mut subqueue.listed, true) {
            (subqueue.deficit, subqueue.queued) = (QUANTUM, now);
            if subqueue.bulk { &mut self.old } else { &mut self.fresh }.push_back(id);
        }
    }

    /// The slot of the next packet to send. With `while_fresh`, it stops when no subqueue is fresh.
    pub fn next(
        &mut self,
        now: Time,
        Serving { rate, turn, firm_first }: Serving,
        while_fresh: bool,
        store: &mut Store,
    ) -> Option<usize> {
        while !while_fresh || self.has_fresh_subqueues() {
            let is_fresh = self.has_fresh_subqueues() && !self.old_is_starved(now);
            let id = *if is_fresh { &self.fresh } else { &self.old }.front()?;
            let (subqueue, before) =
                (self.subqueues.get_mut(&id).expect("a listed subqueue is kept"), store.held);
            let taken = if subqueue.deficit > 0 { subqueue.take(now, rate, store) } else { None };
            self.held.follow(before, store.held);
            if let Some(slot) = taken {
                subqueue.deficit -= store.size(slot) as i32;
                let weight = if is_fresh && !self.old.is_empty() { 1.0 } else { -FRESH_PER_OLD };
                self.owed = (self.owed + weight * store.size(slot) as f64)
                    .clamp(-rate * BURST_WAIT.as_secs(), FEW_PACKETS as f64);
                return taken;
            }
            if is_fresh { &mut self.fresh } else { &mut self.old }.pop_front();
            // A fresh subqueue that ran dry takes one turn among the old, or it could starve them by coming and going.
            // A sparse one cannot, and its next packet would wait there for as long as a crowd of its kind keeps coming.
            let sparse = !id.is_tcp() && subqueue.is_sparse();
            let stays_fresh = firm_first && !subqueue.elastic;
            subqueue.listed =
                if sparse || stays_fresh { subqueue.packets > 0 } else { subqueue.deficit <= 0 || is_fresh };
            if subqueue.listed {
                subqueue.deficit +=
                    if subqueue.deficit <= 0 { QUANTUM.max(turn / (self.old.len() as i32 + 1)) } else { 0 };
                subqueue.queued = now;
                if stays_fresh { &mut self.fresh } else { &mut self.old }.push_back(id);
            }
        }
        None
    }

    fn old_is_starved(&self, now: Time) -> bool {
        self.owed > 0.0 && self.old.front().is_some_and(|id| now - self.subqueues[id].queued >= BURST_WAIT)
    }

    /// Hands `bulk` the bytes of each bulk flow, forgets idle subqueues, and says how many are left.
    pub fn take_census(&mut self, all: f64, mut bulk: impl FnMut(f64)) -> usize {
        self.subqueues.retain(|_, subqueue| {
            let kept = subqueue.listed || subqueue.recent > 0;
            subqueue.take_census(all).into_iter().for_each(|bytes| bulk(bytes as f64));
            kept
        });
        self.subqueues.len()
    }
}
