//! Tells a server's true reset, which may return by any of its gateways, from the one that a wrong guess draws at the
//! client's other gateway.
//!
//! A reset is true if the client sends by this gateway after it, receives nothing new, and at once draws another.
//! So is any by the node that the server has accepted the connection by.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64};

use etherparse::TcpSlice;
use neap_core::{NodeId, Span, Time};

use crate::IpPacket;

/// The reset that a segment draws comes back within this time.
const ANSWERED_WITHIN: Span = Span::secs(3);

#[derive(Default)]
pub(super) struct Denial {
    /// The node that the server has accepted the connection by, or zero.
    accepted_by: AtomicU16,
    /// A reset has been withheld since the client's last segment.
    is_pending: AtomicBool,
    /// What the client acknowledged in its first segment after that, and until when a reset may be the answer.
    acknowledged: AtomicU32,
    until: AtomicU64,
}

impl Denial {
    pub fn note_accepted(&self, by: NodeId) {
        self.accepted_by.store(by.0, Relaxed);
    }

    pub fn note_withheld(&self) {
        self.is_pending.store(true, Relaxed);
    }

    /// Takes a packet of the client's.
    pub fn note_sent(&self, now: Time, packet: &IpPacket<'_>) {
        let is_pending = self.is_pending.load(Relaxed);
        if (is_pending || now.0 < self.until.load(Relaxed))
            && let Ok(segment) = TcpSlice::from_slice(packet.transport().bytes)
        {
            let number = segment.acknowledgment_number();
            let has_received = self.acknowledged.swap(number, Relaxed) != number;
            if is_pending {
                self.is_pending.store(false, Relaxed);
                self.until.store((now + ANSWERED_WITHIN).0, Relaxed);
            } else if has_received {
                self.until.store(0, Relaxed);
            }
        }
    }

    /// Whether a reset that comes now is true.
    pub fn is_confirmed(&self, now: Time, from: NodeId) -> bool {
        self.accepted_by.load(Relaxed) == from.0 || now.0 < self.until.load(Relaxed)
    }
}
