//! A packet that has passed a direction's queue, which the shaper holds or the transport takes to another part.
//!
//! Probes, padding and bulk flows are mostly zeros, and those are left out meanwhile. Otherwise an overload of gigabits
//! would take tens of megabytes of fresh memory at once, and the page faults would stall the shaper.

use neap_packet::offload::FRAME_HEADER;
use neap_scenario::Nanos;
use serde::{Deserialize, Serialize};

pub const LONGEST_FRAME: usize = 1 << 16;
/// Zeros are looked for in blocks of this size.
const BLOCK: usize = 32;

pub struct InFlight {
    pub due: Nanos,
    /// The longest that it can have lain unread.
    pub unread: Nanos,
    pub frame: Frame,
}

/// A frame without the run of zeros at its middle.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    zeros_at: usize,
    zeros: usize,
    rest: Box<[u8]>,
}

impl Frame {
    pub fn pack(frame: &[u8]) -> Self {
        let (front, back) = frame.split_at(frame.len() / 2);
        let is_zero = |block: &&[u8; BLOCK]| **block == [0; BLOCK];
        let before = BLOCK * front.as_rchunks().1.iter().rev().take_while(is_zero).count();
        let after = BLOCK * back.as_chunks().0.iter().take_while(is_zero).count();
        let zeros_at = front.len() - before;
        Self { zeros_at, zeros: before + after, rest: [&front[..zeros_at], &back[after..]].concat().into() }
    }

    /// The whole frame. `None` if what came from another part cannot be one.
    pub fn unpack<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (head, tail) = self.rest.split_at_checked(self.zeros_at)?;
        let length = self.zeros.checked_add(self.rest.len()).filter(|&length| length > FRAME_HEADER)?;
        let frame = buffer.get_mut(..length)?;
        frame[..head.len()].copy_from_slice(head);
        frame[head.len()..][..self.zeros].fill(0);
        frame[length - tail.len()..].copy_from_slice(tail);
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_the_same_after_packing_wherever_it_has_zeros() {
        let mut buffer = [0xff; 400];
        for (length, set) in
            (FRAME_HEADER + 1..300).flat_map(|length| (0..length).map(move |set| (length, set)))
        {
            let mut frame = vec![0; length];
            frame[set] = 7;
            buffer.fill(0xff);
            assert_eq!(Frame::pack(&frame).unpack(&mut buffer).unwrap(), frame);
        }
        let probe = [&[1; 100][..], &[0; 8800], &[1; 40]].concat();
        assert!(Frame::pack(&probe).rest.len() < 140 + 2 * BLOCK);
    }

    #[test]
    fn an_impossible_frame_is_refused() {
        for (zeros_at, zeros, rest) in [(21, 0, 20), (0, usize::MAX, 20), (0, 100, 20), (0, 0, FRAME_HEADER)]
        {
            assert!(Frame { zeros_at, zeros, rest: vec![0; rest].into() }.unpack(&mut [0; 100]).is_none());
        }
    }
}
