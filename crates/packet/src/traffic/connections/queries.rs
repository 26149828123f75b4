//! Tells a busy client's queries from sessions.
//!
//! Each query takes a random port, and one that finds its port remembered passes for the old flow. A client with very
//! many would so stay with its node for ever. No packet says that its socket is new, so this goes by the habits of all
//! the client's flows: queries come back to a port as often as chance has it, and sessions either never or far more often.

use std::num::NonZero;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32};

use neap_core::Span;

use crate::ip::{FiveTuple, IpPacket, UDP};

/// With fewer brief flows from one address to one service, so few meet a remembered port that they die out.
const MANY: usize = 1024;
/// A query is over after this silence.
pub(super) const OVER_AFTER: Span = Span::secs(2);
/// Each packet gains a flow a point, and each such silence costs it some. With enough, it is a session.
const SESSION: u8 = 8;
const SILENCE_COSTS: u8 = 4;
const MOST_POINTS: u8 = 128;
/// DNS and NTP have no sessions: any server can answer any datagram.
const SESSIONLESS_PORTS: [u16; 2] = [53, 123];
/// A host draws its ports from at least so many (RFC 6335, 6).
const FEWEST_PORTS: usize = 1 << 14;
/// So many of [`MANY`] random ports have been drawn twice, even if they are drawn from all that there are.
const FEWEST_RETURNS: usize = 8;
/// The flows that have sent within this time show what their client does at present.
const LATELY: Span = Span::secs(5);
/// One in so many of those may have returned beyond their share of the ports, since they can be few.
const NOISE: usize = 8;

/// Whether it is for DNS's port, and begins as a plain query with one question does (RFC 1035, 4.1.1). Any server can
/// answer that, however the client draws its ports.
pub(super) fn is_dns_query(packet: &IpPacket<'_>) -> bool {
    matches!(packet.transport().bytes, [_, _, 0, 53, _, _, _, _, _, _, 0..=1, _, 0, 1, 0, 0, 0, 0, 0, ..])
        && packet.five_tuple().protocol == UDP
        && packet.known_flow().is_some()
}

#[derive(Default)]
pub(super) struct Habit {
    /// A hash of a UDP flow's addresses and the server's port, or zero.
    client: AtomicU32,
    points: AtomicU8,
    is_sessionless: AtomicBool,
    /// Its port has been used again after a silence.
    has_returned: AtomicBool,
    is_over: AtomicBool,
}

impl Habit {
    pub fn new(has_returned: bool) -> Self {
        Self { has_returned: has_returned.into(), ..Self::default() }
    }

    /// Takes a packet that follows this `silence`.
    #[inline]
    pub fn note(&self, packet: &IpPacket<'_>, silence: Span) {
        let points = self.points.load(Relaxed);
        if silence >= OVER_AFTER {
            self.points.store(points.saturating_sub(SILENCE_COSTS), Relaxed);
            self.has_returned.store(true, Relaxed);
        } else if points < MOST_POINTS {
            self.points.store(points + 1, Relaxed);
        }
        if points == 0
            && let FiveTuple { protocol: UDP, ports: [_, port], .. } = packet.five_tuple()
        {
            self.client.store(packet.hash_with(port.into()) as u32, Relaxed);
            self.is_sessionless.store(SESSIONLESS_PORTS.contains(&port), Relaxed);
        }
    }

    /// The client and its service, if the flow may be a query.
    pub fn asker(&self) -> Option<NonZero<u32>> {
        NonZero::new(self.client.load(Relaxed)).filter(|_| self.points.load(Relaxed) < SESSION)
    }

    /// A crowd of sessions can look like queries for a moment, so the verdict on a flow may be taken back.
    pub fn judge(&self, is_over: bool) {
        if is_over != self.is_over() && !self.is_over_for_good() {
            self.is_over.store(is_over, Relaxed);
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    pub fn is_over_for_good(&self) -> bool {
        self.is_over() && self.is_sessionless.load(Relaxed)
    }
}

/// One client's flows to one service that may be queries.
#[derive(Default)]
pub(super) struct Crowd {
    is_sessionless: bool,
    all: Count,
    lately: Count,
}

#[derive(Default)]
struct Count {
    flows: usize,
    returned: usize,
}

impl Count {
    fn add(&mut self, habit: &Habit) {
        self.flows += 1;
        self.returned += usize::from(habit.has_returned.load(Relaxed));
    }
}

impl Crowd {
    pub fn add(&mut self, habit: &Habit, silence: Span) {
        self.is_sessionless = habit.is_sessionless.load(Relaxed);
        self.all.add(habit);
        if silence < LATELY {
            self.lately.add(habit);
        }
    }

    pub fn is_of_queries(&self) -> bool {
        let Self { is_sessionless, all, lately } = self;
        let by_chance = lately.flows * all.flows / FEWEST_PORTS + lately.flows.div_ceil(NOISE);
        all.flows > MANY && (*is_sessionless || all.returned >= FEWEST_RETURNS && lately.returned < by_chance)
    }
}
