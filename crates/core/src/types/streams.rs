//! What the forwarding plane counts at the two ends of each path in use.
//!
//! A *stream* is the packets from one ingress to one destination that have the same path label and priority.

use crate::{FlowId, PathLabel, Priority, Span, Time};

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
    /// About an eighth of a second.
    pub const TICK: Span = Span(1 << 17);

    pub const fn tick(time: Time) -> u64 {
        time.0 / Self::TICK.0
    }

    /// Whether it has lately sent again after two ticks or more without a packet.
    pub fn has_paused(&self) -> bool {
        let ticks = self.ticks | self.ticks << 1;
        (ticks & !(ticks << 1)).count_ones() > 1
    }

    /// A time in each of the recent ticks in which it has sent, the earliest first.
    pub fn times(self) -> impl Iterator<Item = Time> {
        let ticks = (0..u64::BITS.into()).rev().filter(move |ago| self.ticks >> ago & 1 == 1);
        ticks.map(move |ago| self.last_packet - Self::TICK * ago)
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
