//! The queue in front of a paced tunnel, served at a set rate. Control packets never come here.
//!
//! Turns are deficit round robin on two levels: between *senders*, the nodes at which packets came in, and then
//! between the *subqueues* of a sender, one for each flow. So more ports buy a sender no larger share.
//!
//! One thing comes before a sender's turn. While all the traffic that cannot slow down fits the pace, light flows go
//! first whoever sent them, since bulk flows will make way. Otherwise a host with many games would get only as much as
//! one with a single download. If there are bulk flows, heavy flows that cannot slow down go first as well. Admission
//! counts on bulk making way, and would never move such a flow, however much it lost.
//!
//! A queue that is served late sends at once what its [`Credit`] says that it owes, and judges each packet's wait as
//! of the time when that should have left.

mod credit;
mod offer;
mod sender;
mod store;
mod subqueue;

use std::collections::VecDeque;

use foldhash::HashMap;
use neap_core::{NodeId, Queued, Rate, Span, Time, UNHINDERED};

use self::credit::Credit;
pub use self::offer::Offer;
use self::sender::{Sender, Serving};
use self::store::Store;
use self::subqueue::QUANTUM;
pub use self::subqueue::{LONGEST_WAIT, STALE_AFTER};
use crate::traffic::Fragments;

/// What the queue holds before any sender is kept to its share of that. It never holds three times as much.
const DEPTH: Span = Span::millis(200);
const DEPTH_BYTES: (f64, f64) = (64e3, 16e6);
/// Beyond this many subqueues, new ones all belong to one sender.
const MOST_SUBQUEUES: usize = 1 << 16;
/// Traffic that cannot slow down overfills the pace once it has been over this share of it by this long a stretch.
const OVERFILLS: (f64, Span) = (0.97, Span::millis(20));
/// Packets leave this far apart at the least, which bounds wake-ups.
const SLICE: Span = Span(400);
/// A queue that has emptied asks to be served once more, this much later. So it notices a stall of the host even
/// when the packets that the stall holds up are still in the kernel.
const WATCH: Span = Span::millis(20);
/// The most that is released at once, so that a fast tunnel's packets are shared among threads. It fills one GSO message.
const MOST_AT_ONCE: usize = 1 << 16;
/// How often bulk flows are counted, and idle subqueues forgotten.
const CENSUS: Span = Span::millis(500);

pub struct FlowQueue {
    store: Store,
    senders: HashMap<NodeId, Sender>,
    subqueues: usize,
    fragments: Fragments,
    /// The senders that wait for a turn, and those that have fresh subqueues.
    turns: VecDeque<NodeId>,
    eager: VecDeque<NodeId>,
    /// The most senders that have waited at once, since the last census and before it. A share that followed each
    /// coming and going would shut out the flows that keep in step with that.
    contenders: (usize, usize),
    /// The bytes by which traffic that is not bulk is ahead of the pace, as of a time.
    surplus: (f64, Time),
    credit: Credit,
    /// When the queue was to be served next.
    due: Time,
    /// When the last census was, and all the bytes offered since then and between the last two.
    census: Time,
    recent: u64,
    earlier: u64,
    bulk_bytes: u64,
    bulk_flows: f64,
}

impl FlowQueue {
    /// `overhead` is what the tunnel adds to each datagram.
    pub fn new(now: Time, overhead: usize) -> Self {
        Self {
            store: Store::new(overhead),
            senders: HashMap::default(),
            subqueues: 0,
            fragments: Fragments::new(),
            turns: VecDeque::new(),
            eager: VecDeque::new(),
            contenders: (1, 1),
            surplus: (0.0, now),
            credit: Credit::NEW,
            due: Time::NEVER,
            census: now,
            recent: 0,
            earlier: 0,
            bulk_bytes: 0,
            bulk_flows: 0.0,
        }
    }

    pub fn totals(&self) -> Queued {
        Queued { dropped: self.store.dropped, bulk_bytes: self.bulk_bytes, bulk_flows: self.bulk_flows }
    }

    pub fn is_empty(&self) -> bool {
        self.store.held.packets == 0
    }

    /// Counts a packet that does not wait here, since the pace is [`UNHINDERED`].
    pub fn count(&mut self, now: Time, rate: Rate, offer: Offer) {
        self.note(now, rate, offer.place(&self.fragments));
    }

    /// Counts a packet, and gives the sender that it is filed under.
    fn note(&mut self, now: Time, rate: Rate, offer: Offer) -> NodeId {
        if now - self.census >= CENSUS {
            self.take_census(now);
        }
        let (Offer { mut ingress, id, .. }, size) = (offer, self.store.size_of(offer.length));
        if self.subqueues >= MOST_SUBQUEUES
            && !self.senders.get(&ingress).is_some_and(|sender| sender.has(id))
        {
            ingress = NodeId(0);
        }
        let subqueue = self.senders.entry(ingress).or_default().subqueue(id, || self.subqueues += 1);
        self.recent += size as u64;
        let bulk = subqueue.offered(offer, size, self.recent.max(self.earlier));
        self.bulk_bytes += if bulk { size as u64 } else { 0 };
        let surplus = self.surplus.0 - OVERFILLS.0 * rate * (now - self.surplus.1).as_secs();
        let surplus = surplus.max(0.0) + if bulk { 0.0 } else { size as f64 };
        self.surplus = (surplus.min(2.0 * rate * OVERFILLS.1.as_secs()), now);
        ingress
    }

    /// If the datagram is kept, a used buffer takes its place.
    pub fn push(&mut self, now: Time, rate: Rate, offer: Offer, datagram: &mut Vec<u8>) {
        let offer = offer.place(&self.fragments);
        let (ingress, id, size) = (self.note(now, rate, offer), offer.id, self.store.size_of(offer.length));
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

    /// Hands `send` datagrams that may leave now, which it may exchange for other buffers. Returns when to call
    /// again, if there is a need. At [`UNHINDERED`] all leave.
    pub fn release(&mut self, now: Time, rate: Rate, mut send: impl FnMut(&mut Vec<u8>)) -> Option<Time> {
        self.credit.earn(now, rate, now - self.due, self.bulk_flows > 0.0);
        self.store.stale_before = Time(now.0.saturating_sub(STALE_AFTER.0));
        let mut released = 0;
        while self.credit.bytes >= 0.0 && released < MOST_AT_ONCE || rate >= UNHINDERED {
            let on_time = Time(now.0.saturating_sub(self.credit.behind(rate).0));
            let next = self.next_light(on_time, rate).or_else(|| self.next_in_turn(on_time, rate));
            let Some(slot) = next else { break };
            released += self.store.size(slot);
            self.credit.bytes -= self.store.size(slot) as f64;
            send(self.store.datagram(slot));
        }
        self.due = match () {
            () if rate >= UNHINDERED => Time::NEVER,
            () if self.is_empty() && released > 0 => now + WATCH,
            () if self.is_empty() && self.due > now => self.due,
            () if self.is_empty() => Time::NEVER,
            () if self.credit.bytes < 0.0 => now + self.credit.wait(rate).max(SLICE),
            () => now,
        };
        Some(self.due).filter(|&due| due != Time::NEVER)
    }

    /// Gives credit back, for datagrams that took less of the tunnel than they would have one by one.
    pub fn refund(&mut self, bytes: usize) {
        self.credit.bytes += bytes as f64;
    }

    /// Whether all the traffic that cannot slow down fits the pace.
    fn firm_fits(&self, rate: Rate) -> bool {
        self.surplus.0 < rate * OVERFILLS.1.as_secs()
    }

    /// On a fast tunnel a turn is a run of packets, which the far host can take as one frame. A round of turns lasts no
    /// longer than a [`SLICE`], unless single packets make it.
    fn serving(&self, rate: Rate) -> Serving {
        let turn = QUANTUM.max((rate * SLICE.as_secs()).min(1e6) as i32 / self.turns.len().max(1) as i32);
        Serving { rate, turn, firm_first: self.bulk_flows > 0.0 && self.firm_fits(rate) }
    }

    fn next_light(&mut self, now: Time, rate: Rate) -> Option<usize> {
        while self.firm_fits(rate) {
            let (ingress, serving) = (self.eager.pop_front()?, self.serving(rate));
            let sender = self.senders.get_mut(&ingress).expect("a listed sender is kept");
            let slot = sender.next(now, serving, true, &mut self.store);
            sender.eager = sender.has_fresh_subqueues();
            self.eager.extend(sender.eager.then_some(ingress));
            if slot.is_some() {
                return slot;
            }
        }
        None
    }

    fn next_in_turn(&mut self, now: Time, rate: Rate) -> Option<usize> {
        let serving = self.serving(rate);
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

    /// Counts the bulk flows, each by its weight: one large flow and one tiny one are little more than one.
    fn take_census(&mut self, now: Time) {
        (self.census, self.earlier, self.subqueues) = (now, std::mem::take(&mut self.recent), 0);
        self.contenders = (1, self.contenders.0);
        let (mut sum, mut squares) = (0.0, 0.0);
        self.senders.retain(|_, sender| {
            let subqueues = sender
                .take_census(self.earlier, |bytes| (sum, squares) = (sum + bytes, squares + bytes * bytes));
            self.subqueues += subqueues;
            subqueues > 0 || sender.in_turns || sender.eager
        });
        self.bulk_flows = sum * sum / f64::max(squares, 1.0);
    }
}
