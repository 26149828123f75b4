//! What an ingress asks about its blocks, and what the egress reports of them.
//!
//! A *block* is the packets of one class that an ingress sends to one destination within 2 s. Each packet names its
//! block, as in alternate marking (RFC 9341), so the two ends count the very same packets. The forwarding plane does
//! the counting, and the core only carries the questions and answers in its polls and receipts.

use crate::{Histogram, Span, StreamCount, Time};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockId {
    /// The ingress's own number for the class.
    pub class: u16,
    /// Under [`Self::NUMBERS`].
    pub number: u16,
}

impl BlockId {
    pub const NUMBERS: u16 = 1 << 12;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockQuery {
    pub id: BlockId,
    pub sent: u32,
    /// What has not arrived by now is lost. Otherwise a report is wanted only if the block is complete.
    pub is_overdue: bool,
}

/// A set of the 256 ticks, of about 8 ms each, in which a block's packets were sent. It also holds sets of lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ticks(pub [u8; 32]);

impl Ticks {
    #[inline]
    pub fn insert(&mut self, tick: u8) {
        self.0[usize::from(tick / 8)] |= 1 << (tick % 8);
    }

    pub fn contains(&self, tick: u8) -> bool {
        self.0[usize::from(tick / 8)] >> (tick % 8) & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..4).flat_map(move |index: u8| {
            let mut word = u64::from_le_bytes(self.0.as_chunks().0[usize::from(index)]);
            std::iter::from_fn(move || {
                let bit = word.trailing_zeros() as u8;
                word &= word.checked_sub(1)?;
                Some(index * 64 + bit)
            })
        })
    }
}

/// What has arrived of a block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockReport {
    pub id: BlockId,
    /// The packets that arrived or were repaired.
    pub delivered: u32,
    /// Their delays by the two ends' virtual clocks. It leaves out any that cannot be right.
    pub delays: Histogram,
    pub worst: Span,
    /// The longest that the egress went without a packet because the next one was late.
    pub stall: Span,
    /// The longest that it went without one for any reason.
    pub silence: Span,
    /// Of the packet that ended that silence, the tick, and by how many milliseconds it was slower than the one before.
    pub resumed: (u8, i32),
    /// `None` if every packet arrived by itself, and was delivered.
    pub survivors: Option<Survivors>,
}

/// The details of a block that has lost packets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survivors {
    /// The ticks of the packets that were delivered.
    pub ticks: Ticks,
    /// The packets that needed no repair, by their path and priority.
    pub streams: Vec<StreamCount>,
    /// `None` if the egress or a relay runs version 0.4.0.
    pub lanes: Option<Lanes>,
}

/// Where single flows lack packets. Both ends sort a block's flows into 256 *lanes* by their hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lanes {
    /// The lanes of which any packet was delivered.
    pub delivered: Ticks,
    /// For each of those in order, the lowest byte of its count of delivered packets.
    pub counts: Vec<u8>,
    /// The longest holes in them.
    pub holes: Vec<LaneHole>,
}

/// Ticks in a row, which may wrap round, of which a lane had no packet delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneHole {
    pub lane: u8,
    pub first: u8,
    pub length: u8,
}

/// Why packets may have reached an egress without being counted in their block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uncounted {
    /// Its daemon had not started yet.
    Restart,
    /// It was counting too many blocks already.
    NoRoom,
    /// They lost their stamps at a relay of version 0.3.0.
    OldRelay,
}

/// The part of a receipt that is about blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockReports {
    pub blocks: Vec<BlockReport>,
    /// How long ago packets may last have gone uncounted, if that is recent.
    pub uncounted: Option<(Span, Uncounted)>,
}

/// The virtual clocks of a path's two ends have been fit to measure delays by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InStep {
    pub since: Time,
    /// How far the delays would be out if every tunnel on the path were equally long both ways.
    pub skew: Span,
    /// The reported delays are known to be too long by so many microseconds.
    pub slip: i32,
}
