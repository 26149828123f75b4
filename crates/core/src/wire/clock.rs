//! What a hello says of the sender's virtual clock.

use super::codec::{Decoded, Reader, Writer};
use crate::NodeId;

/// Names a set of virtual clocks that have been set by one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Era {
    /// Counts the eras, and wraps at [`Self::GENERATIONS`].
    pub generation: u8,
    /// The node that began the era.
    pub founder: NodeId,
}

impl Era {
    pub const GENERATIONS: u8 = 64;

    pub(crate) fn first(founder: NodeId) -> Self {
        Self { generation: 0, founder }
    }

    pub(crate) fn next(self, founder: NodeId) -> Self {
        Self { generation: (self.generation + 1) % Self::GENERATIONS, founder }
    }

    /// Whether a node in the `other` era should join this one. The later generation wins, and then the lower founder.
    pub(crate) fn supersedes(self, other: Self) -> bool {
        match self.generation.wrapping_sub(other.generation) % Self::GENERATIONS {
            0 => self.founder < other.founder,
            ahead if ahead == Self::GENERATIONS / 2 => self.generation > other.generation,
            ahead => ahead < Self::GENERATIONS / 2,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockState {
    pub era: Era,
    /// What to add to the sender's stamps to get its virtual clock, in wrapping microseconds.
    pub shift: u32,
    /// The virtual clock has not jumped lately.
    pub steady: bool,
    /// Some link in the network has shown that its two directions differ, so skews are in use.
    pub skewed: bool,
}

impl ClockState {
    /// Whether the two clocks are fit to measure a link's skew by.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.era == other.era && self.steady && other.steady
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.era.generation << 2 | u8::from(self.skewed) << 1 | u8::from(self.steady));
        out.node(self.era.founder);
        out.u32(self.shift);
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let bits = body.u8()?;
        let era = Era { generation: bits >> 2, founder: body.node()? };
        Ok(Self { era, shift: body.u32()?, steady: bits & 1 != 0, skewed: bits & 2 != 0 })
    }
}
