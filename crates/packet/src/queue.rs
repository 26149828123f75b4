//! The queue in front of a paced tunnel: one line for each flow, served in turns at a set rate.
//!
//! Turns are deficit round robin, and a flow that had nothing waiting goes first (RFC 8290), so a flow that sends
//! less than its share never waits behind one that sends more. TCP is held back by CoDel (RFC 8289), with a mark
//! if it asks for one. Other traffic is not expected to slow down, so what waits too long is simply dropped.
//! If such light flows overfill the pace by themselves, the others still get turns. Control packets never come here.

use std::collections::VecDeque;

use neap_core::{BULK_SHARE, Queued, Rate, Span, Time};

use crate::{IpPacket, Outgoing};

/// Lines for TCP, and as many for the rest, so that a game never shares one with a download.
const LINES: usize = 1024;
/// What a line may send in one turn: a full packet.
const QUANTUM: i32 = 1500;
/// Three times CoDel's usual target and twice its interval. Tunnels cross oceans, and only bulk waits this long.
const TARGET: Span = Span::millis(15);
const INTERVAL: Span = Span::millis(200);
/// How long a packet that is not TCP may wait in a burst, and once its line has stood for [`BURST_LASTS`].
const BURST_WAIT: Span = Span::millis(100);
pub const LONGEST_WAIT: Span = Span::millis(30);
const BURST_LASTS: Span = Span::secs(1);
/// Fresh lines may hold the tunnel for [`BURST_WAIT`]. From then on they yield one byte for this many of their own,
/// to old lines that have waited that long for a turn.
const FRESH_PER_OLD: f64 = 31.0;
/// Data that waited this long sat out a pause, and the epoch that it came in is probably over.
pub const STALE_AFTER: Span = Span::secs(1);
/// Beyond this much in all, only lines shorter than the mean may grow, and beyond twice as much none may.
/// A backlog of TCP stops halfway between, or many equal lines would creep up together and shut light flows out.
const DEPTH: Span = Span::millis(200);
const DEPTH_BYTES: (f64, f64) = (64e3, 16e6);
/// What a waiting packet is taken to cost in memory at the least, as buffers are used again.
const BUFFER_BYTES: usize = 500;
/// Packets leave this far apart at the least, which bounds wake-ups. A late one may catch up to [`CREDIT`].
const SLICE: Span = Span(400);
const CREDIT: Span = Span(1500);
/// A host that keeps us waiting for longer would lower the pace. Bulk TCP slows down to suit, and spares the tunnel a
/// burst. Other traffic would be lost, so without bulk this much lateness is made up.
const CATCH_UP: Span = Span::millis(20);
/// How often bulk flows are counted.
const CENSUS: Span = Span::millis(500);
const FEW_PACKETS: u64 = 8 * QUANTUM as u64;

#[derive(Default)]
struct Slot {
    datagram: Vec<u8>,
    /// Where the IP packet starts.
    inner: usize,
    since: Time,
    next: Option<u32>,
}

#[derive(Clone, Default)]
struct Line {
    /// The first and the last slot.
    ends: Option<(u32, u32)>,
    packets: usize,
    deficit: i32,
    listed: bool,
    /// When it joined the end of the old lines.
    queued: Time,
    /// Since when every packet has waited longer than [`TARGET`].
    standing: Option<Time>,
    signals: u32,
    next_signal: Time,
    /// Bytes since the last census, and whether that found the flow to be bulk.
    recent: u64,
    bulk: bool,
}

pub struct FlowQueue {
    /// The bytes that the tunnel adds to each datagram.
    overhead: usize,
    lines: Vec<Line>,
    fresh: VecDeque<u16>,
    old: VecDeque<u16>,
    /// Bytes that fresh lines have sent beyond their share while old ones waited.
    owed: f64,
    slots: Vec<Slot>,
    free: Vec<u32>,
    bytes: usize,
    /// Bytes that may be sent, as of `credited`. The last packet may overdraw it.
    credit: f64,
    credited: Time,
    /// When the packets that wait were to be served next.
    due: Time,
    /// When the last census was, and all the bytes offered since then and between the last two.
    census: Time,
    recent: u64,
    earlier: u64,
    totals: Queued,
}

impl FlowQueue {
    pub fn new(now: Time, overhead: usize) -> Self {
        Self {
            overhead,
            lines: vec![Line::default(); 2 * LINES],
            fresh: VecDeque::new(),
            old: VecDeque::new(),
            owed: 0.0,
            slots: Vec::new(),
            free: Vec::new(),
            bytes: 0,
            credit: 0.0,
            credited: Time(0),
            due: Time::NEVER,
            census: now,
            recent: 0,
            earlier: 0,
            totals: Queued::default(),
        }
    }

    pub fn totals(&self) -> Queued {
        self.totals
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn push(&mut self, now: Time, rate: Rate, packet: &Outgoing<'_>) {
        let tcp = packet.inner.is_tcp();
        // The low bits chose the bucket, so the flows on one tunnel may all have the same.
        let index = (packet.inner.flow_hash() >> 32) as usize % LINES + if tcp { 0 } else { LINES };
        let size = packet.size() + self.overhead;
        if now - self.census >= CENSUS {
            self.take_census(now);
        }
        let line = &mut self.lines[index];
        line.recent += size as u64;
        self.recent += size as u64;
        if tcp && (line.bulk || is_bulk(line.recent, self.recent.max(self.earlier))) {
            self.totals.bulk_bytes += size as u64;
        }

        let waiting = self.slots.len() - self.free.len();
        let depth = (rate * DEPTH.as_secs()).clamp(DEPTH_BYTES.0, DEPTH_BYTES.1) as usize;
        let used = self.bytes.max(waiting * BUFFER_BYTES);
        let long = line.packets * (self.fresh.len() + self.old.len()) >= waiting;
        let spare = if tcp && line.packets > 0 { depth / 2 } else { depth };
        if used > if long { depth } else { depth + spare } {
            return self.count_drop(size);
        }

        let number = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        let slot = &mut self.slots[number as usize];
        slot.datagram.clear();
        packet.encode(&mut slot.datagram);
        (slot.inner, slot.since, slot.next) = (packet.size() - packet.inner.bytes().len(), now, None);
        if let Some((_, last)) = line.ends {
            self.slots[last as usize].next = Some(number);
        }
        line.ends = Some((line.ends.map_or(number, |ends| ends.0), number));
        line.packets += 1;
        self.bytes += size;
        if !std::mem::replace(&mut line.listed, true) {
            line.deficit = QUANTUM;
            self.fresh.push_back(index as u16);
        }
    }

    /// Hands `send` the datagrams that may leave now. Returns when more may, if any are left.
    pub fn release(&mut self, now: Time, rate: Rate, mut send: impl FnMut(&[u8])) -> Option<Time> {
        let earned = rate * (now - self.credited).as_secs();
        let late = now - std::mem::replace(&mut self.due, Time::NEVER);
        let made_up = if self.totals.bulk_flows > 0.0 { Span::ZERO } else { late.min(CATCH_UP) };
        self.credit = (self.credit + earned).min(rate * (CREDIT + made_up).as_secs());
        self.credited = self.credited.max(now);
        while self.credit >= 0.0 {
            let slot = self.next_in_turn(now, rate)?;
            let datagram = &self.slots[slot].datagram;
            self.credit -= (datagram.len() + self.overhead) as f64;
            send(datagram);
        }
        (!self.is_empty()).then(|| {
            self.due = now + Span((-1e6 * self.credit / rate).ceil() as u64).max(SLICE);
            self.due
        })
    }

    /// The slot of the next packet to send. It is free again, and valid until the next push.
    fn next_in_turn(&mut self, now: Time, rate: Rate) -> Option<usize> {
        loop {
            let is_fresh = !self.fresh.is_empty() && !self.old_is_starved(now);
            let index = usize::from(*if is_fresh { &self.fresh } else { &self.old }.front()?);
            if self.lines[index].deficit > 0
                && let Some(slot) = self.take(now, rate, index)
            {
                let size = self.slots[slot].datagram.len() + self.overhead;
                self.lines[index].deficit -= size as i32;
                let weight = if is_fresh && !self.old.is_empty() { 1.0 } else { -FRESH_PER_OLD };
                self.owed = (self.owed + weight * size as f64)
                    .clamp(-rate * BURST_WAIT.as_secs(), FEW_PACKETS as f64);
                return Some(slot);
            }
            if is_fresh { &mut self.fresh } else { &mut self.old }.pop_front();
            let line = &mut self.lines[index];
            // A fresh line that ran dry takes one turn among the old, or it could starve them by coming and going.
            // A sparse one cannot, and its next packet would wait there for as long as a crowd of its kind keeps coming.
            let sparse = index >= LINES && line.recent <= FEW_PACKETS;
            line.listed = if sparse { line.packets > 0 } else { line.deficit <= 0 || is_fresh };
            if line.listed {
                line.deficit += if line.deficit <= 0 { QUANTUM } else { 0 };
                line.queued = now;
                self.old.push_back(index as u16);
            }
        }
    }

    fn old_is_starved(&self, now: Time) -> bool {
        let is_overdue = |&index: &u16| now - self.lines[usize::from(index)].queued >= BURST_WAIT;
        self.owed > 0.0 && self.old.front().is_some_and(is_overdue)
    }

    /// Takes the line's first packet that is not to be dropped.
    fn take(&mut self, now: Time, rate: Rate, index: usize) -> Option<usize> {
        loop {
            let line = &mut self.lines[index];
            let (first, last) = line.ends?;
            let slot = &mut self.slots[first as usize];
            let size = slot.datagram.len() + self.overhead;
            line.ends = slot.next.map(|next| (next, last));
            line.packets -= 1;
            self.bytes -= size;
            self.free.push(first);

            let waited = now - slot.since;
            // Among many sparse flows each packet is alone in its line, and yet waits behind all the others.
            let crowded =
                index >= LINES && waited > BURST_WAIT && waited.as_secs() * rate > FEW_PACKETS as f64;
            if waited > STALE_AFTER || crowded {
                self.count_drop(size);
                continue;
            }
            // On a slow tunnel even a lone packet waits long, and dropping it would shorten nothing.
            let Some(stood) = line.stood(now, waited > TARGET && line.packets > 0) else {
                return Some(first as usize);
            };
            let kept = if index >= LINES {
                waited <= if stood < BURST_LASTS { BURST_WAIT } else { LONGEST_WAIT }
            } else {
                !line.signal_is_due(now, stood)
                    || IpPacket::parse(&mut slot.datagram[slot.inner..])
                        .is_ok_and(|mut ip| ip.mark_congested())
            };
            if kept {
                return Some(first as usize);
            }
            self.count_drop(size);
        }
    }

    fn count_drop(&mut self, size: usize) {
        self.totals.dropped.packets += 1;
        self.totals.dropped.bytes += size as u64;
    }

    /// Counts the bulk flows, each by its weight: one large flow and one tiny one are little more than one.
    fn take_census(&mut self, now: Time) {
        self.earlier = std::mem::take(&mut self.recent);
        self.lines[LINES..].iter_mut().for_each(|line| line.recent = 0);
        let (mut sum, mut squares) = (0.0, 0.0);
        for line in &mut self.lines[..LINES] {
            line.bulk = is_bulk(line.recent, self.earlier);
            let bytes = std::mem::take(&mut line.recent) as f64;
            if line.bulk {
                (sum, squares) = (sum + bytes, squares + bytes * bytes);
            }
        }
        self.totals.bulk_flows = sum * sum / f64::max(squares, 1.0);
        self.census = now;
    }
}

/// Whether a TCP flow that has sent `bytes` of `all` is bulk.
fn is_bulk(bytes: u64, all: u64) -> bool {
    bytes > FEW_PACKETS && bytes as f64 > BULK_SHARE * all as f64
}

impl Line {
    /// How long the line has been too long, given whether it is now.
    fn stood(&mut self, now: Time, too_long: bool) -> Option<Span> {
        self.standing = too_long.then(|| self.standing.unwrap_or(now));
        self.standing.map(|since| now - since)
    }

    /// CoDel's control law: the longer the line stands, the closer the signals.
    fn signal_is_due(&mut self, now: Time, stood: Span) -> bool {
        if stood < INTERVAL || now < self.next_signal {
            return false;
        }
        // Each interval that has passed without a signal halves the count.
        let rested = ((now - self.next_signal).0 / INTERVAL.0).min(31);
        self.signals = (self.signals >> rested).saturating_add(1);
        self.next_signal = now + Span((INTERVAL.0 as f64 / f64::from(self.signals).sqrt()) as u64);
        true
    }
}
