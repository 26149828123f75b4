//! Tells a busy client's queries from sessions.
//!
//! Each query takes a random port, and one that finds its port remembered passes for the old flow. A client with very
//! many would so stay with its node for ever. No packet says that its socket is new, so this goes by the flows' habits.

use std::num::NonZero;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};

use neap_core::Span;

use crate::ip::UDP;
use crate::{FiveTuple, IpPacket};

/// With fewer brief flows from one address to one service, so few meet a remembered port that they die out.
pub(super) const MANY: usize = 1024;
/// Among that many, a brief flow is over after this silence.
pub(super) const OVER_AFTER: Span = Span::secs(2);
/// Each packet gains a flow a point, and each such silence costs it some. With enough, it is a session.
const SESSION: u8 = 8;
const SILENCE_COSTS: u8 = 4;
const MOST_POINTS: u8 = 128;
/// This stands in place of the points of a flow that is over.
const OVER: u8 = u8::MAX;

#[derive(Default)]
pub(super) struct Habit {
    /// A hash of a UDP flow's addresses and the server's port, or zero.
    client: AtomicU32,
    points: AtomicU8,
}

impl Habit {
    /// Takes a packet that follows this `silence`.
    #[inline]
    pub fn note(&self, packet: &IpPacket<'_>, silence: Span) {
        let points = self.points.load(Relaxed);
        if silence >= OVER_AFTER {
            self.points.store(points.saturating_sub(SILENCE_COSTS), Relaxed);
        } else if points < MOST_POINTS {
            self.points.store(points + 1, Relaxed);
        }
        if points == 0
            && let FiveTuple { protocol: UDP, ports: [_, port], .. } = packet.five_tuple()
        {
            self.client.store(packet.hash_with(port.into()) as u32, Relaxed);
        }
    }

    /// The client and its service, if the flow may be a query that is not known to be over.
    pub fn asker(&self) -> Option<NonZero<u32>> {
        NonZero::new(self.client.load(Relaxed)).filter(|_| self.points.load(Relaxed) < SESSION)
    }

    pub fn end(&self) {
        self.points.store(OVER, Relaxed);
    }

    pub fn is_over(&self) -> bool {
        self.points.load(Relaxed) == OVER
    }
}
