//! Remembers the node of each connection to an anycast address, so that a change of the best node moves only new ones.
//!
//! A connection is any flow but ICMP's. The node that serves it notes it in the same table, with itself as its node.
//! A sender's table is thus only a cache: it can [ask](inquiry) about a connection that it does not know.

mod inquiry;
mod queries;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64, AtomicUsize};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use neap_core::{NodeId, Span, Time};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

pub(crate) use self::inquiry::{Answer, Question};
use self::inquiry::{Finding, Inquiries, Questions};
use self::queries::{Crowd, Habit};
use super::FORGET_AFTER;
use super::mirror::{Mirror, Place, Record};
use crate::anycast::{Anycast, REMEMBER_OPEN};
use crate::ip::{FIN, IpPacket, RST, SYN};
use crate::prefix_table::PrefixTable;
use crate::rules::Keeping;
use crate::view::View;

/// A drain asks about connections far more often than this.
const WATCHED_FOR: Span = Span::secs(30);
/// How long a silent connection is remembered unless it is open TCP (as by a NAT: RFC 4787, 4.3).
const REMEMBER_OTHER: Span = Span::secs(300);
/// Threads would fight over a connection's entry if each packet wrote its time there.
pub(super) const NOTE_EVERY: Span = Span::secs(1);
/// A sweep keeps this part of the table free for the connections that start before the next.
pub(super) const RESERVE: usize = 8;
/// So many addresses' connections outlast a restart.
const SAVED_ADDRESSES: usize = 1 << 14;

/// The phases of the client's direction of a TCP connection, in order. Other protocols stay in the first.
const OPENING: u8 = 0;
pub(super) const OPEN: u8 = 1;
const CLOSING: u8 = 2;

/// The phase that a packet with these TCP flags shows.
pub(super) fn phase_of(flags: Option<u8>) -> u8 {
    match flags {
        Some(flags) if flags & (FIN | RST) != 0 => CLOSING,
        Some(flags) if flags & SYN == 0 => OPEN,
        _ => OPENING,
    }
}

/// How sure a sender is of a connection's node.
const SETTLED: u8 = 0;
const UNASKED: u8 = 1;
const ASKED: u8 = 2;

struct Connection {
    address: IpAddr,
    node: AtomicU16,
    phase: AtomicU8,
    /// The server has closed its direction, or either end has reset both.
    is_server_done: AtomicBool,
    certainty: AtomicU8,
    habit: Habit,
    /// At the node that serves it, the ingress that it comes by, and when it last came by another or zero.
    ingress: AtomicU16,
    seen_by_other: AtomicU64,
    seen: AtomicU64,
    place: Place,
}

impl Connection {
    fn new(record: &Record, place: Place, seen: Time) -> Self {
        Self {
            address: record.address,
            node: record.node.0.into(),
            phase: record.phase.into(),
            is_server_done: false.into(),
            certainty: SETTLED.into(),
            habit: Habit::default(),
            ingress: 0.into(),
            seen_by_other: 0.into(),
            seen: seen.0.into(),
            place,
        }
    }

    fn node(&self) -> NodeId {
        NodeId(self.node.load(Relaxed))
    }

    fn seen(&self) -> Time {
        Time(self.seen.load(Relaxed))
    }

    fn record(&self, key: u64) -> Record {
        let phase = if self.is_open() { OPEN } else { self.phase.load(Relaxed) };
        Record { address: self.address, key, node: self.node(), phase }
    }

    /// If not, a packet with its key begins a new connection.
    fn goes_on(&self, anycast: &Anycast) -> bool {
        self.seen() >= anycast.since && !self.habit.is_over()
    }

    /// It is TCP, and its packets wait until its node has been found.
    fn is_waiting(&self) -> bool {
        self.certainty.load(Acquire) != SETTLED && self.phase.load(Relaxed) != OPENING
    }

    fn is_open(&self) -> bool {
        self.phase.load(Relaxed) == OPEN || self.is_half_closed()
    }

    /// The client has finished, and the server has not been seen to. Its answers may take another gateway.
    fn is_half_closed(&self) -> bool {
        self.phase.load(Relaxed) == CLOSING && !self.is_server_done.load(Relaxed)
    }

    fn expiry(&self) -> Time {
        // A query that is over stays for as long as the table of flows would vouch for it.
        let other =
            if self.habit.is_over_for_good() { FORGET_AFTER + NOTE_EVERY * 2 } else { REMEMBER_OTHER };
        self.seen() + if self.is_open() { REMEMBER_OPEN } else { other }
    }
}

/// What the next run needs to know of the connections to one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAnycast {
    /// The node that was chosen. All connections but the following are there, so this is stale only once the choice changes.
    node: u16,
    /// The node of idle connections that were never noted, if that is another.
    #[serde(skip_serializing_if = "Option::is_none")]
    former: Option<u16>,
    /// Any TCP connection that is not listed is at `former`, and any other flow is new. If not, it is likelier to have
    /// started at `node` since.
    #[serde(default)]
    is_complete: bool,
    others: Vec<SavedConnections>,
}

/// The keys of one node's connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SavedConnections {
    node: u16,
    open: Vec<u64>,
    other: Vec<u64>,
}

/// Connections by address and node.
#[derive(Default)]
struct Lists(BTreeMap<IpAddr, BTreeMap<NodeId, SavedConnections>>);

impl Lists {
    fn add(&mut self, &Record { address, key, node, phase }: &Record) {
        let saved = self.0.entry(address).or_default().entry(node).or_default();
        saved.node = node.0;
        if phase == OPEN { &mut saved.open } else { &mut saved.other }.push(key);
    }

    fn take(&mut self, address: &IpAddr) -> Vec<SavedConnections> {
        self.0.remove(address).unwrap_or_default().into_values().collect()
    }
}

impl SavedAnycast {
    /// Whether these would still lead every connection to its node.
    pub fn is_current(saved: &BTreeMap<IpAddr, Self>, table: &PrefixTable) -> bool {
        let choices = saved.iter().map(|(&address, it)| (address, NodeId(it.node)));
        choices.eq(table.anycast_choices().take(SAVED_ADDRESSES)) && saved.values().all(|it| !it.is_complete)
    }

    /// Adds what the last run had [mirrored](Connections::mirror_to) by its end, however that came. An address may have
    /// got its second node too late to be saved, and `former` then gives the node that it had before.
    pub fn complete(
        saved: &mut BTreeMap<IpAddr, Self>,
        mirrored: &[u8],
        former: impl Fn(IpAddr) -> Option<NodeId>,
    ) {
        let mut lists = Lists::default();
        for record in Record::decode_all(mirrored).filter(|it| it.address != Record::DIVERTED) {
            lists.add(&record);
            saved.entry(record.address).or_insert_with(|| {
                let node = former(record.address).unwrap_or(record.node).0;
                Self { node, former: None, is_complete: true, others: Vec::new() }
            });
        }
        for (address, it) in saved {
            // The mirror has all that was saved too, unless that run ended before it had taken them up.
            let mirrored = lists.take(address);
            if !mirrored.is_empty() {
                it.others = mirrored;
            }
            it.is_complete = true;
        }
    }

    /// Says that the host has rebooted, so a flow that is not listed is a new one.
    pub fn close(&mut self) {
        self.former = self.former.filter(|_| self.is_complete);
        self.is_complete = true;
    }

    pub(crate) fn restore(&self, now: Time) -> Anycast {
        let former = NodeId(self.former.filter(|_| self.is_complete).unwrap_or(self.node));
        let others = self.others.iter().map(|it| NodeId(it.node));
        let mut anycast = Anycast::restored(now, NodeId(self.node), former, others);
        anycast.lacks_flows = !self.is_complete;
        anycast
    }
}

pub struct Connections {
    /// By a hash of the addresses and the flow, which is the same in every run.
    entries: papaya::HashMap<u64, Connection, RandomState>,
    len: AtomicUsize,
    limit: usize,
    last_served: AtomicU64,
    /// Further addresses whose packets are noted, in order, and until when.
    watched: RwLock<Vec<IpAddr>>,
    watched_until: AtomicU64,
    mirror: Arc<Mirror>,
    pub(crate) inquiries: Inquiries,
}

impl Connections {
    pub(super) fn new(limit: usize, mirror: Arc<Mirror>) -> Self {
        let (entries, watched, watched_until, inquiries) = Default::default();
        Self {
            entries,
            len: 0.into(),
            limit,
            last_served: 0.into(),
            watched,
            watched_until,
            mirror,
            inquiries,
        }
    }

    /// Has `write` keep a copy of the table, by putting bytes at an offset. Call it once, before the first connection.
    pub fn mirror_to(&self, write: impl Fn(u64, &[u8]) + Send + Sync + 'static) {
        assert!(self.mirror.write.set(Box::new(write)).is_ok(), "there is a mirror already");
    }

    /// The node of a packet's connection, or `None` while that is being asked. The connection `was_running` if this
    /// node was sending it when the address got its second node.
    pub(super) fn node_of(
        &self,
        now: Time,
        (key, packet): (u64, &IpPacket<'_>),
        (anycast, best): (&Anycast, NodeId),
        keeping: Keeping<'_>,
        was_running: impl Fn() -> bool,
    ) -> Option<NodeId> {
        if queries::is_dns_query(packet) {
            return Some(best);
        }
        let or_best = |node| if keeping.keeps(now, anycast, node) { node } else { best };
        let (entries, flags) = (self.entries.pin(), packet.tcp_flags());
        let is_syn = flags.is_some_and(|flags| flags & SYN != 0);
        let known = entries.get(&key);
        let connection = match known.filter(|it| !is_syn && it.goes_on(anycast)) {
            Some(known) => self.follow(now, (key, packet), known, or_best(known.node())),
            None => {
                let stray = if now - anycast.since < REMEMBER_OPEN { or_best(anycast.former) } else { best };
                let (node, certainty) = match flags {
                    _ if is_syn || known.is_some_and(|it| it.habit.is_over()) => (best, SETTLED),
                    _ if was_running() => (or_best(anycast.first), SETTLED),
                    Some(_) => (stray, UNASKED),
                    None if now < anycast.restarted_until && anycast.lacks_flows => {
                        (or_best(anycast.first), UNASKED)
                    }
                    None => (best, UNASKED),
                };
                let has_choice = keeping.keepers(now, anycast).any(|it| it != node);
                self.begin(
                    now.max(anycast.since),
                    (key, packet),
                    node,
                    if has_choice { certainty } else { SETTLED },
                );
                // With no room to remember it, a connection must start where its later packets will go.
                let Some(begun) = entries.get(&key) else { return Some(stray) };
                begun
            }
        };
        let node = (!connection.is_waiting()).then(|| connection.node());
        let certainty = &connection.certainty;
        if certainty.load(Relaxed) == UNASKED
            && self.inquiries.open(now, key, (connection.address, keeping.rule), node)
        {
            _ = certainty.compare_exchange(UNASKED, ASKED, Relaxed, Relaxed);
        }
        node
    }

    /// Notes a packet for one of this node's own anycast addresses, which has come by that `ingress`.
    pub(super) fn serve(
        &self,
        now: Time,
        (key, packet): (u64, &IpPacket<'_>),
        (anycast, me): (&Anycast, NodeId),
        ingress: NodeId,
    ) {
        if queries::is_dns_query(packet) {
            return;
        }
        let (entries, is_syn) = (self.entries.pin(), packet.tcp_flags().is_some_and(|it| it & SYN != 0));
        let Some(known) = entries.get(&key).filter(|it| !is_syn && it.node() == me && it.goes_on(anycast))
        else {
            self.begin(now.max(anycast.since), (key, packet), me, SETTLED);
            entries.get(&key).inspect(|it| it.ingress.store(ingress.0, Relaxed));
            return;
        };
        if known.ingress.load(Relaxed) != ingress.0 {
            known.seen_by_other.store(known.seen().0, Relaxed);
            known.ingress.store(ingress.0, Relaxed);
        }
        self.follow(now, (key, packet), known, me);
    }

    /// Notes a connection's first packet, if there is room.
    fn begin(&self, now: Time, (key, packet): (u64, &IpPacket<'_>), node: NodeId, certainty: u8) {
        let earlier = self.entries.pin().get(&key).map(|it| it.habit.is_over());
        if self.len.load(Relaxed) >= self.limit && earlier.is_none() {
            return;
        }
        let flags = packet.tcp_flags();
        let record = Record { address: packet.destination(), key, node, phase: phase_of(flags) };
        let connection = Connection {
            is_server_done: flags.is_some_and(|flags| flags & RST != 0).into(),
            certainty: certainty.into(),
            habit: Habit::new(earlier == Some(true)),
            ..Connection::new(&record, self.mirror.take_place(), now)
        };
        connection.habit.note(packet, Span::ZERO);
        self.reflect(key, &connection);
        self.insert(key, connection);
    }

    /// Notes a later packet of the client's, which goes to `node`.
    fn follow<'a>(
        &self,
        now: Time,
        (key, packet): (u64, &IpPacket<'_>),
        known: &'a Connection,
        node: NodeId,
    ) -> &'a Connection {
        let flags = packet.tcp_flags();
        let (phase, is_reset) = (phase_of(flags), flags.is_some_and(|flags| flags & RST != 0));
        known.habit.note(packet, now - known.seen());
        let has_moved = node != known.node();
        let is_news = has_moved || phase > known.phase.load(Relaxed) || is_reset && known.is_open();
        if has_moved {
            known.node.store(node.0, Relaxed);
        }
        if is_news || now - known.seen() >= NOTE_EVERY {
            known.phase.fetch_max(phase, Relaxed);
            known.is_server_done.fetch_or(is_reset, Relaxed);
            known.seen.fetch_max(now.0, Relaxed);
        }
        if is_news {
            self.reflect(key, known);
        }
        known
    }

    /// Writes a connection to the mirror. The next run must ask again about one that still waits.
    fn reflect(&self, key: u64, connection: &Connection) {
        if !connection.is_waiting() {
            self.mirror.set(connection.place, &connection.record(key));
        }
    }

    /// Takes a server's segment with FIN or RST, which has entered the overlay at `from`.
    pub(super) fn hear_end(&self, key: u64, from: NodeId, flags: u8) {
        if let Some(known) = self.entries.pin().get(&key).filter(|it| it.node() == from) {
            known.is_server_done.store(true, Relaxed);
            known.phase.fetch_max(if flags & RST != 0 { CLOSING } else { OPENING }, Relaxed);
            self.reflect(key, known);
        }
    }

    /// Whether this node has a connection that another asks about. It takes notes only of an address that is `anycast`.
    pub(crate) fn answer(
        &self,
        now: Time,
        (me, anycast): (NodeId, Option<&Anycast>),
        asker: NodeId,
        Question { key, is_guessed }: Question,
    ) -> Answer {
        let Some(anycast) = anycast else { return Answer::Unsure };
        match self.entries.pin().get(&key).filter(|it| it.node() == me && it.goes_on(anycast)) {
            None if anycast.had_one_node || anycast.lacks_flows => Answer::Unsure,
            Some(it) if is_guessed && it.ingress.load(Relaxed) == asker.0 => {
                let seen = Time(it.seen_by_other.load(Relaxed));
                if seen == Time(0) { Answer::Lacks } else { Answer::Has(now - seen) }
            }
            Some(it) if it.is_open() || it.phase.load(Relaxed) == OPENING => Answer::Has(now - it.seen()),
            _ => Answer::Lacks,
        }
    }

    /// When there are questions to send, or answers to act on.
    pub fn due(&self) -> Time {
        self.inquiries.due()
    }

    /// Moves the connections whose nodes have been found. Gives the questions to send, and the packets that have waited.
    pub(crate) fn advance(&self, now: Time, view: View<'_>) -> (Questions, Vec<Vec<u8>>) {
        let (questions, findings) = self.inquiries.advance(now, view);
        let entries = self.entries.pin();
        let settle = |Finding { key, node, held }| {
            // A connection that is settled already has begun anew on the same ports.
            let known = entries.get(&key).filter(|it| it.certainty.load(Relaxed) != SETTLED)?;
            let is_news = known.is_waiting() || node.is_some_and(|it| it != known.node());
            node.inspect(|node| known.node.store(node.0, Relaxed));
            known.certainty.store(SETTLED, Release);
            if is_news {
                self.reflect(key, known);
            }
            held
        };
        (questions, findings.into_iter().filter_map(settle).collect())
    }

    fn insert(&self, key: u64, connection: Connection) {
        match self.entries.pin().insert(key, connection) {
            Some(replaced) => self.mirror.free(replaced.place),
            None => _ = self.len.fetch_add(1, Relaxed),
        }
    }

    /// Takes a packet that goes to `node`, as its connection cannot reach its own. The connection then stays there.
    pub(super) fn relocate(&self, now: Time, key: u64, node: NodeId) {
        let entries = self.entries.pin();
        let Some(known) = entries.get(&key) else { return };
        known.seen.fetch_max(now.0, Relaxed);
        if known.node.swap(node.0, Relaxed) != node.0 {
            known.certainty.store(SETTLED, Release);
            self.reflect(key, known);
        }
    }

    /// The node of a connection that is known, without counting as a packet of it.
    pub(super) fn peek(&self, key: u64) -> Option<NodeId> {
        self.entries.pin().get(&key).filter(|it| !it.is_waiting()).map(Connection::node)
    }

    /// Forgets the silent. A crowded table first loses the queries that are over, and the half-closed that have been
    /// silent for minutes, as most of those have ended. Then the more numerous kind loses its oldest, so that neither a
    /// flood of queries nor a heap of abandoned TCP connections drives the other kind out.
    pub(super) fn sweep(&self, now: Time) {
        let entries = self.entries.pin();
        let forget = |(seen, key): (Time, u64)| {
            if let Ok(Some((_, gone))) = entries.remove_if(&key, |_, it| it.seen() <= seen) {
                self.mirror.free(gone.place);
                self.len.fetch_sub(1, Relaxed);
            }
        };
        let (mut askers, mut is_any_over) = (HashMap::<_, Crowd>::default(), false);
        for (&key, it) in entries.iter() {
            let seen = it.seen();
            if it.expiry() <= now {
                forget((seen, key));
            } else if let Some(asker) = it.habit.asker() {
                askers.entry(asker).or_default().add(&it.habit, now - seen);
                is_any_over |= it.habit.is_over();
            }
        }
        askers.retain(|_, crowd| crowd.is_of_queries());
        if is_any_over || !askers.is_empty() {
            for it in entries.values() {
                let is_query = it.habit.asker().is_some_and(|it| askers.contains_key(&it));
                it.habit.judge(is_query && now - it.seen() >= queries::OVER_AFTER);
            }
        }
        let excess = self.len.load(Relaxed).saturating_sub(self.limit - self.limit / RESERVE);
        if excess > 0 {
            let [mut ended, mut other, mut open] = [const { Vec::new() }; 3];
            for (&key, it) in entries.iter() {
                let kind = match it.phase.load(Relaxed) {
                    OPEN => &mut open,
                    _ if it.habit.is_over() || now - it.seen() >= REMEMBER_OTHER => &mut ended,
                    _ => &mut other,
                };
                kind.push((it.seen(), key));
            }
            let mut crowd = std::cmp::max_by_key(other, open, Vec::len);
            ended.sort_unstable();
            crowd.sort_unstable();
            ended.into_iter().chain(crowd).take(excess).for_each(forget);
        }
    }

    /// Notes a packet of a connection to one of this node's own anycast addresses.
    pub(super) fn note_served(&self, now: Time) {
        if now - self.last_served() >= NOTE_EVERY {
            self.last_served.store(now.0, Relaxed);
        }
    }

    /// For a while, also notes the packets of these addresses, which are anycast only in other nodes' tables. Until they
    /// are watched, any may have come.
    pub fn watch(&self, now: Time, addresses: Vec<IpAddr>) {
        let until = if addresses.is_empty() { Time(0) } else { now + WATCHED_FOR };
        let has_lapsed = now >= Time(self.watched_until.swap(until.0, Relaxed));
        let watched = &mut *self.watched.write();
        if !addresses.is_empty() && (has_lapsed || *watched != addresses) {
            self.last_served.store(now.0, Relaxed);
        }
        *watched = addresses;
    }

    #[inline]
    pub(super) fn watches(&self, now: Time, packet: &IpPacket<'_>) -> bool {
        now.0 < self.watched_until.load(Relaxed)
            && [packet.destination(), packet.source()]
                .iter()
                .any(|it| self.watched.read().binary_search(it).is_ok())
    }

    /// The time of the last such packet, or up to a second less.
    pub fn last_served(&self) -> Time {
        Time(self.last_served.load(Relaxed))
    }

    /// If this `is_last`, no connection will start after it. Only then can it tell the next run that any unlisted
    /// connection is one from before its address had a second node.
    pub fn save(&self, table: &PrefixTable, is_last: bool) -> BTreeMap<IpAddr, SavedAnycast> {
        let former = |anycast: &Anycast| Some(anycast.former.0).filter(|&it| it != anycast.chosen.0);
        let mut lists = Lists::default();
        for (&key, it) in self.entries.pin().iter() {
            let is_served = Some(it.node()) == table.me();
            let is_implied = |at: &Anycast| {
                it.node() == at.chosen && (!is_last || it.is_open() && former(at).is_none() && !is_served)
            };
            let is_listed = |at: &Anycast| !is_implied(at) && it.seen() >= at.since && !it.is_waiting();
            if table.anycast(it.address).is_some_and(is_listed) {
                lists.add(&it.record(key));
            }
        }
        let saved = |(address, node): (IpAddr, NodeId)| {
            let (anycast, others) = (table.anycast(address), lists.take(&address));
            let (former, is_complete) = (anycast.and_then(former), is_last);
            (address, SavedAnycast { node: node.0, former, is_complete, others })
        };
        table.anycast_choices().take(SAVED_ADDRESSES).map(saved).collect()
    }

    /// Takes up the connections of the last run. The directory must be [given them](crate::Directory::restore) too.
    pub fn restore(&self, now: Time, saved: &BTreeMap<IpAddr, SavedAnycast>) {
        let mut records = Vec::new();
        for (&address, anycast) in saved {
            for SavedConnections { node, open, other } in &anycast.others {
                let keys = open.iter().map(|key| (key, OPEN)).chain(other.iter().map(|key| (key, OPENING)));
                records.extend(keys.map(|(&key, phase)| Record { address, key, node: NodeId(*node), phase }));
            }
        }
        // Packets wait meanwhile, so the table grows once and the mirror is written once.
        self.entries.pin().reserve(records.len());
        for (record, place) in records.iter().zip(self.mirror.append(&records)) {
            self.insert(record.key, Connection::new(record, place, now));
        }
    }
}
