//! Packets that wait for a daemon that is restarting, this node's own or their destination's, for their ingress's record,
//! for the key that they are to be sealed with, or for a path that their rule allows.
//!
//! Each is tried again with every new snapshot, with the trail that it came with, so waiting can cause no loop. Once
//! one has found a way, those of its [`Line`] follow it in order, and at about the pace at which they came.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use neap_core::{ByPriority, NodeId, Priority, Span, Time};
use neap_packet::{DataPacket, Fate, IpPacket, STALE_AFTER, contents, legacy};
use parking_lot::{Mutex, MutexGuard};

use crate::backend::Control;
use crate::line::{Line, MOST_BYTES, Packet, Room, Sizes, Source};
use crate::repeats::is_sealed;
use crate::snapshot::Snapshot;

/// Anyone can forge sources without end. Such packets must leave the rest of the room to restarts, and be quick to try again.
const MOST_FOREIGN_BYTES: usize = 512 << 10;
/// Lines are served no more often than this, and expired packets are looked for no more often than that.
const SLICE: Span = Span::millis(1);
const EXPIRE_EVERY: Span = Span::millis(50);

/// Tells the lines apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    hosts: u64,
    /// The node that the host's packet is for, if that is known. What goes to another does not wait behind it.
    node: Option<NodeId>,
    /// The destination of packets that only pass through.
    relayed_to: Option<NodeId>,
    /// A higher priority neither waits behind a lower one nor leaves it room.
    priority: Priority,
    /// What waits for a path that its rule allows holds up nothing else.
    terms: Option<neap_packet::Terms>,
}

impl Key {
    pub(crate) fn bound_by(self, terms: Option<neap_packet::Terms>) -> Self {
        Self { terms, ..self }
    }
}

#[derive(Default)]
struct Queue {
    lines: HashMap<Key, Line>,
    /// Those that have packets leaving.
    moving: BTreeSet<Key>,
    sizes: Sizes,
    /// The memory of the packets that wait for each node's key.
    keyless: BTreeMap<NodeId, usize>,
    /// The snapshot by which all the stuck packets have been tried.
    tried: Weak<Snapshot>,
    served: Time,
    next_expiry: Time,
    /// When the next packet is to leave.
    due: Time,
}

impl Queue {
    /// The line that a packet joins. Those that came before its node was known may be of the same connection.
    fn line_for(&self, key: Key) -> Key {
        Some(Key { node: None, ..key }).filter(|it| self.lines.contains_key(it)).unwrap_or(key)
    }
}

/// What the lines and the control thread leave for each other.
#[derive(Default)]
struct Mail {
    /// The nodes whose lines want to know of the room on their way.
    questions: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, ByPriority<Room>>,
    /// The destinations of the lines that only pass through. One that has ended is taken out with the next expiry.
    relayed_to: BTreeSet<NodeId>,
}

pub struct Waiting {
    queue: Mutex<Queue>,
    mail: Mutex<Mail>,
    hasher: RandomState,
    in_use: AtomicBool,
    is_moving: AtomicBool,
    /// The address of [`Queue::tried`]. While no line is moving, what this snapshot routes overtakes nothing.
    tried: AtomicUsize,
    /// When the queue is next to be served.
    due: AtomicU64,
    io: Arc<dyn Control>,
}

impl Waiting {
    pub(crate) fn new(io: Arc<dyn Control>) -> Self {
        Self {
            queue: Mutex::default(),
            mail: Mutex::default(),
            hasher: RandomState::new(),
            in_use: false.into(),
            is_moving: false.into(),
            tried: 0.into(),
            due: Time::NEVER.0.into(),
            io,
        }
    }

    /// Has the packets looked at, if there are any.
    pub(crate) fn wake(&self) {
        if self.in_use.load(SeqCst) {
            self.due.store(0, SeqCst);
            self.io.wake();
        }
    }

    pub(crate) fn due(&self) -> Time {
        Time(self.due.load(SeqCst))
    }

    pub fn is_moving(&self) -> bool {
        self.is_moving.load(SeqCst)
    }

    /// Whether any packet waits.
    pub fn is_in_use(&self) -> bool {
        self.in_use.load(SeqCst)
    }

    /// The nodes for which other nodes' packets wait here.
    pub fn relayed_to(&self) -> BTreeSet<NodeId> {
        if self.is_in_use() { self.mail.lock().relayed_to.clone() } else { BTreeSet::new() }
    }

    /// Gives the lines news of their room, and takes the nodes for which they want some.
    pub fn exchange_room(&self, answers: BTreeMap<NodeId, ByPriority<Room>>) -> BTreeSet<NodeId> {
        let mut mail = self.mail.lock();
        mail.answers.extend(answers);
        std::mem::take(&mut mail.questions)
    }

    /// Takes back all that the lines have been allowed to speed up by.
    pub fn slow_down(&self, now: Time) {
        self.queue.lock().lines.values_mut().for_each(|line| line.slow_down(now));
    }

    /// Whether a packet that is routed by this snapshot could overtake one that waits.
    #[inline]
    pub(crate) fn may_be_ahead(&self, snapshot: &Snapshot) -> bool {
        self.in_use.load(SeqCst)
            && (self.is_moving() || self.tried.load(SeqCst) != std::ptr::from_ref(snapshot).addr())
    }

    /// A relay has a line for each flow that headers tell apart. At the two ends a line has what goes from one address to
    /// another, and ports are left out, as fragments have none. There TCP has a line to itself, since it stops sending
    /// while it waits, and so soon catches up.
    pub(crate) fn key(
        &self,
        me: NodeId,
        source: Source,
        bytes: &mut [u8],
        (node, priority): (Option<NodeId>, Priority),
    ) -> Key {
        if let Source::Tunnel(sender) = source
            && let Some(packet) = DataPacket::parse(bytes).ok().filter(|it| it.header.dest != me)
        {
            let flow = (packet.ingress(sender), packet.header.dest, packet.header.flow.hash);
            return Key {
                hosts: self.hasher.hash_one(flow),
                node,
                relayed_to: Some(packet.header.dest),
                priority: packet.header.priority,
                terms: None,
            };
        }
        let inner = match source {
            Source::Host | Source::Own(_) => bytes,
            // Its addresses are hidden, so it joins the line of all such packets.
            Source::Early(_) if is_sealed(bytes) => &mut [],
            _ => contents(bytes).unwrap_or_default().1,
        };
        let flow = IpPacket::parse(inner).ok().map(|inner| inner.five_tuple());
        let flow = flow.map(|flow| (flow.addresses, i32::from(flow.protocol) == libc::IPPROTO_TCP));
        Key {
            hosts: self.hasher.hash_one((source == Source::Host, flow)),
            node,
            relayed_to: None,
            priority,
            terms: None,
        }
    }

    /// Takes a packet that is yet to be tried, if it would overtake others. Says whether it did.
    pub(crate) fn queue_behind(
        &self,
        now: Time,
        key: Key,
        snapshot: &Snapshot,
        packet: impl FnOnce() -> Packet,
    ) -> bool {
        let mut queue = self.queue.lock();
        let key = queue.line_for(key);
        let is_tried = std::ptr::eq(queue.tried.as_ptr(), snapshot);
        queue.lines.get(&key).is_some_and(|line| line.is_moving() || !is_tried)
            && self.insert(now, &mut queue, key, packet(), snapshot)
    }

    /// Takes a packet that found no way by this snapshot. Returns false if there is no room for it.
    pub(crate) fn add(&self, now: Time, key: Key, packet: Packet, snapshot: &Snapshot) -> bool {
        let mut queue = self.queue.lock();
        let key = queue.line_for(key);
        self.insert(now, &mut queue, key, packet, snapshot)
    }

    fn insert(&self, now: Time, queue: &mut Queue, key: Key, packet: Packet, snapshot: &Snapshot) -> bool {
        let is_foreign = packet.fate == Fate::ForeignSource && !snapshot.awaited.own;
        let is_moving = queue.moving.contains(&key);
        let (used, most) = match is_moving {
            true => (queue.sizes.leaving, 2 * MOST_BYTES),
            false => (queue.sizes.stuck, if is_foreign { MOST_FOREIGN_BYTES } else { MOST_BYTES }),
        };
        if used + packet.size() > most {
            return false;
        }
        // A node that never answers must leave room for the first packets to all others.
        if let Some(dest) = packet.dest.filter(|_| packet.fate.awaits_preparation() && !is_moving) {
            let its = queue.keyless.entry(dest).or_default();
            if *its > most - used {
                return false;
            }
            *its += packet.size();
        }
        if !self.in_use.swap(true, SeqCst) {
            queue.served = now;
        }
        let begin = || {
            key.relayed_to.into_iter().for_each(|dest| _ = self.mail.lock().relayed_to.insert(dest));
            Line::default()
        };
        queue.lines.entry(key).or_insert_with(begin).insert(packet, &mut queue.sizes);
        if !is_moving && !std::ptr::eq(queue.tried.as_ptr(), snapshot) {
            // There may be a newer snapshot already.
            queue.tried = Weak::new();
            self.tried.store(0, SeqCst);
            self.wake();
        }
        true
    }

    /// Keeps other threads from the lines. Hold it until what was served has been sent, and nothing can overtake that.
    pub(crate) fn lock(&self) -> Serving<'_> {
        let queue = self.queue.lock();
        self.due.store(Time::NEVER.0, SeqCst);
        Serving { waiting: self, queue }
    }

    /// Empties the lines. Gives the host's packets and the tunnels' datagrams, each in the order in which they came.
    /// The datagrams are as [`legacy::to_inherit`] gives them.
    pub fn take_all(&self) -> [Vec<(Time, Vec<u8>)>; 2] {
        let lines = std::mem::take(&mut *self.lock().queue).lines;
        let mut packets: Vec<_> = lines.into_values().flat_map(Line::into_packets).collect();
        packets.sort_by_key(|packet| packet.since);
        let (mut hosts, mut tunnels) = (Vec::new(), Vec::new());
        for Packet { source, since, bytes, .. } in packets {
            match source {
                Source::Host => hosts.push((since, bytes)),
                Source::Tunnel(sender) => tunnels.push((since, legacy::to_inherit(bytes, sender))),
                Source::Own(_) | Source::Early(_) => {}
            }
        }
        [hosts, tunnels]
    }
}

pub struct Serving<'a> {
    waiting: &'a Waiting,
    queue: MutexGuard<'a, Queue>,
}

impl Serving<'_> {
    /// As [`Waiting::add`], which would wait for this thread's own lock.
    pub(crate) fn add(&mut self, now: Time, key: Key, packet: Packet, snapshot: &Snapshot) -> bool {
        let key = self.queue.line_for(key);
        self.waiting.insert(now, &mut self.queue, key, packet, snapshot)
    }

    /// Gives `forward` the packets that are due, and those whose fate can have changed. It must leave a packet that it
    /// cannot place as it is. Returns the fates of those that have left, and the packets that have waited in vain.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        snapshot: &Arc<Snapshot>,
        mut forward: impl FnMut(&mut Packet) -> Fate,
    ) -> (Vec<Fate>, Vec<Packet>) {
        let Queue { lines, moving, sizes, keyless, tried, served, next_expiry, due } = &mut *self.queue;
        let (mut fates, mut expired) = (Vec::new(), Vec::new());
        let mut place = |packet: &mut Packet| {
            let fate = forward(packet);
            if !may_mend(fate) {
                fates.push(fate);
            } else if !matches!(packet.source, Source::Early(_)) {
                packet.fate = fate;
            }
            !may_mend(fate)
        };
        let is_new = !std::mem::replace(tried, Arc::downgrade(snapshot)).ptr_eq(tried);
        // The control thread has this called at each of its turns, so such a gap is a pause or a long turn.
        let was_paused = now - std::mem::replace(served, now) > STALE_AFTER;
        if is_new || now >= *next_expiry {
            *next_expiry = now + EXPIRE_EVERY;
            let answers = std::mem::take(&mut self.waiting.mail.lock().answers);
            let mut questions = BTreeSet::new();
            keyless.clear();
            lines.retain(|&key, line| {
                questions.extend(line.adjust(now, |node| Some(answers.get(&node)?[key.priority])));
                expired.extend(line.expire(now, was_paused, sizes));
                if is_new && line.retry(now, sizes, &mut place) {
                    moving.insert(key);
                }
                line.awaited_key().inspect(|&(dest, size)| *keyless.entry(dest).or_default() += size);
                !line.is_empty()
            });
            let relayed_to = lines.keys().filter_map(|key| key.relayed_to).collect();
            let mut mail = self.waiting.mail.lock();
            (mail.questions, mail.relayed_to) = (questions, relayed_to);
        }
        *due = Time::NEVER;
        moving.retain(|key| {
            let Some(line) = lines.get_mut(key) else { return false };
            line.yield_to_queue(now, SLICE, |dest| snapshot.blamed_rate(now, dest));
            let next = line.release(now, sizes, &mut place);
            if line.is_empty() {
                lines.remove(key);
            }
            next.inspect(|&next| *due = next.max(now + SLICE).min(*due)).is_some()
        });
        (fates, expired)
    }
}

impl Drop for Serving<'_> {
    fn drop(&mut self) {
        let (Waiting { in_use, is_moving, tried, due, .. }, queue) = (self.waiting, &mut *self.queue);
        is_moving.store(!queue.moving.is_empty(), SeqCst);
        tried.store(queue.tried.as_ptr().addr(), SeqCst);
        in_use.store(!queue.lines.is_empty(), SeqCst);
        if queue.lines.is_empty() {
            queue.lines.shrink_to_fit();
        } else {
            due.fetch_min(queue.due.0, SeqCst);
        }
    }
}

/// Whether news of a route, a prefix or a key can change this fate.
pub fn may_mend(fate: Fate) -> bool {
    matches!(fate, Fate::NoRoute | Fate::Revisit | Fate::ForeignSource) || fate.awaits_preparation()
}
