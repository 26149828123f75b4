//! The packets of one priority, and their turns.
//!
//! Turns are deficit round robin on two levels: between *senders*, the nodes at which packets came in, and then
//! between the *subqueues* of a sender, one for each flow. So more ports buy a sender no larger share. A tenant
//! has had its share already, and counts as one sender wherever its packets came in.
//!
//! One thing comes before a sender's turn. While all the traffic that cannot slow down fits, light flows go
//! first whoever sent them, since bulk flows will make way. Otherwise a host with many games would get only as much as
//! one with a single download. If there are bulk flows, heavy flows that cannot slow down go first as well. Admission
//! counts on bulk making way, and would never move such a flow, however much it lost.

use std::collections::VecDeque;

use foldhash::HashMap;
use neap_core::{NodeId, Rate, Span, Time};

use super::credit::SLICE;
use super::offer::Offer;
use super::sender::{Sender, Serving};
use super::store::Store;
use super::subqueue::QUANTUM;

/// What a tin holds before any sender is kept to its share of that. It never holds three times as much.
const DEPTH: Span = Span::millis(200);
const DEPTH_BYTES: (f64, f64) = (64e3, 16e6);
/// Beyond this many subqueues, new ones all belong to one sender.
const MOST_SUBQUEUES: usize = 1 << 16;

pub(super) struct Tin {
    pub store: Store,
    senders: HashMap<NodeId, Sender>,
    subqueues: usize,
    /// The senders that wait for a turn, and those that have fresh subqueues.
    turns: VecDeque<NodeId>,
    eager: VecDeque<NodeId>,
    /// The most senders that have waited at once, since the last census and before it. A share that followed each
    /// coming and going would shut out the flows that keep in step with that.
    contenders: (usize, usize),
}

impl Tin {
    pub fn new(overhead: usize) -> Self {
        Self {
            store: Store::new(overhead),
            senders: HashMap::default(),
            subqueues: 0,
            turns: VecDeque::new(),
            eager: VecDeque::new(),
            contenders: (1, 1),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.store.held.packets == 0
    }

    /// Counts a packet, given `all` the bytes that the whole queue was lately offered. Returns the sender that it is
    /// filed under, and whether it is bulk.
    #[inline]
    pub fn note(&mut self, offer: Offer, all: f64) -> (NodeId, bool) {
        let Offer { mut ingress, id, .. } = offer;
        if self.subqueues >= MOST_SUBQUEUES
            && !self.senders.get(&ingress).is_some_and(|sender| sender.has(id))
        {
            ingress = NodeId(0);
        }
        let subqueue = self.senders.entry(ingress).or_default().subqueue(id, || self.subqueues += 1);
        (ingress, subqueue.offered(offer, self.store.size_of(offer.length), all))
    }

    /// Takes a packet that has just been noted under `ingress`.
    #[inline]
    pub fn push(&mut self, now: Time, rate: Rate, ingress: NodeId, offer: Offer, datagram: &mut Vec<u8>) {
        let (id, size) = (offer.id, self.store.size_of(offer.length));
        let sender = self.senders.get_mut(&ingress).expect("it was just noted");
        let (used, depth) =
            (self.store.held.memory(), (rate * DEPTH.as_secs()).clamp(DEPTH_BYTES.0, DEPTH_BYTES.1) as usize);
        self.contenders.0 = self.contenders.0.max(self.turns.len());
        let share = depth / self.contenders.0.max(self.contenders.1);
        if used > 3 * depth
            || used as f64 > depth as f64 * self.store.blur() && !sender.has_room(id, share, &mut self.store)
        {
            return self.store.count_drop(size);
        }
        sender.push(now, id, datagram, &mut self.store);
        if !std::mem::replace(&mut sender.in_turns, true) {
            sender.deficit = QUANTUM;
            self.turns.push_back(ingress);
        }
        if sender.has_fresh_subqueues() && !std::mem::replace(&mut sender.eager, true) {
            self.eager.push_back(ingress);
        }
    }

    /// On a fast tunnel a turn is a run of packets, which the far host can take as one frame. A round of turns lasts no
    /// longer than a [`SLICE`], unless single packets make it.
    fn serving(&self, rate: Rate, firm_first: bool) -> Serving {
        let turn = QUANTUM.max((rate * SLICE.as_secs()).min(1e6) as i32 / self.turns.len().max(1) as i32);
        Serving { rate, turn, firm_first }
    }

    /// Whether any sender is still listed for a turn, which one may be after its last packet has left.
    pub fn is_active(&self) -> bool {
        !self.turns.is_empty() || !self.eager.is_empty()
    }

    pub fn has_light_flows_waiting(&self) -> bool {
        !self.eager.is_empty()
    }

    pub fn next_light(&mut self, now: Time, rate: Rate, firm_first: bool) -> Option<usize> {
        loop {
            let (ingress, serving) = (self.eager.pop_front()?, self.serving(rate, firm_first));
            let sender = self.senders.get_mut(&ingress).expect("a listed sender is kept");
            let slot = sender.next(now, serving, true, &mut self.store);
            sender.eager = sender.has_fresh_subqueues();
            self.eager.extend(sender.eager.then_some(ingress));
            if slot.is_some() {
                return slot;
            }
        }
    }

    pub fn next_in_turn(&mut self, now: Time, rate: Rate, firm_first: bool) -> Option<usize> {
        let serving = self.serving(rate, firm_first);
        loop {
            let sender = self.senders.get_mut(self.turns.front()?).expect("a listed sender is kept");
            if sender.deficit <= 0 {
                sender.deficit += serving.turn;
                self.turns.rotate_left(1);
            } else if let Some(slot) = sender.next(now, serving, false, &mut self.store) {
                sender.deficit -= self.store.size(slot) as i32;
                return Some(slot);
            } else {
                sender.in_turns = false;
                self.turns.pop_front();
            }
        }
    }

    /// Hands `bulk` the bytes of each bulk flow, and forgets idle subqueues.
    pub fn take_census(&mut self, all: f64, mut bulk: impl FnMut(f64)) {
        (self.subqueues, self.contenders) = (0, (1, self.contenders.0));
        self.senders.retain(|_, sender| {
            let subqueues = sender.take_census(all, &mut bulk);
            self.subqueues += subqueues;
            subqueues > 0 || sender.in_turns || sender.eager
        });
    }
}
