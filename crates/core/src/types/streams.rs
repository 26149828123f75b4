//! What the forwarding plane counts at the two ends of each path in use.
//!
//! A *stream* is the packets from one ingress to one destination that have the same path label and priority.

use crate::{FlowId, PathLabel, Priority, Time};

/// Tells apart the streams between two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId {
    pub path: PathLabel,
    pub priority: Priority,
}

impl StreamId {
    /// Takes the lowest seven bits, as in a data header's second byte.
    pub const fn from_bits(bits: u8) -> Self {
        Self { path: PathLabel::from_bits(bits), priority: Priority::from_bits(bits >> 5) }
    }

    pub const fn bits(self) -> u8 {
        self.priority.bits() << 5 | self.path.bits()
    }
}

/// One end's counts of a stream. They wrap, and start again after a restart or a long pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamCount {
    pub id: StreamId,
    /// The packets that were not found to have a wrong checksum.
    pub intact: u32,
}

/// What one of this node's flows has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowSent {
    pub packets: u64,
    pub last_packet: Time,
    /// A bit for each [tick](Self::tick) in which it sent any. The lowest is the last packet's, and higher are earlier.
    pub ticks: u64,
}

impl FlowSent {
    /// Ticks are about an eighth of a second long.
    pub const fn tick(time: Time) -> u64 {
        time.0 >> 17
    }

    /// Whether it has lately sent again after two ticks or more without a packet.
    pub fn has_paused(&self) -> bool {
        let ticks = self.ticks | self.ticks << 1;
        (ticks & !(ticks << 1)).count_ones() > 1
    }

    /// Whether it has sent in a tick after that of `from`, up to that of `until`.
    pub fn has_sent_between(&self, from: Time, until: Time) -> bool {
        let ago = |time| Self::tick(self.last_packet).saturating_sub(Self::tick(time)).min(64) as u32;
        self.ticks.unbounded_shr(ago(until)).trailing_zeros() + ago(until) < ago(from)
    }

    /// How many times it has sent after `time`, with at least a tick's pause between them.
    pub fn bursts_after(&self, time: Time) -> u32 {
        let later = Self::tick(self.last_packet).saturating_sub(Self::tick(time)).min(63);
        let ticks = self.ticks & ((1 << later) - 1);
        (ticks & !(ticks << 1)).count_ones()
    }
}

/// What an egress has seen of the protected packets of one ingress. The counts wrap, and start again after a restart or a
/// long pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyCount {
    /// How far the sequence numbers have advanced.
    pub numbered: u32,
    /// The originals and the copies that have arrived, whether they were needed or not.
    pub originals: u32,
    pub copies: u32,
    /// The packets that were handed to the host.
    pub delivered: u32,
}

impl FlowId {
    /// Names the flow to its egress, which works out the same id from each packet.
    pub const fn digest(self) -> u16 {
        self.0 as u16
    }
}
