//! Messages that wait for a link, in order.
//!
//! They wait encoded, and the bound is on their bytes. A decoded probe of many hops takes ten times its size on the
//! wire, so a bound on their number would let one neighbour tie up tens of megabytes on each link.

use std::collections::VecDeque;

use crate::wire::{MAX_SEGMENT, Message};

/// The most bytes that a queue holds, which is about what a link may send in a second. A message that does
/// not fit is dropped, and its sender must try again.
const MOST_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct MessageQueue {
    bytes: VecDeque<u8>,
    lengths: VecDeque<u16>,
}

impl MessageQueue {
    pub fn empty() -> &'static Self {
        static EMPTY: MessageQueue = MessageQueue { bytes: VecDeque::new(), lengths: VecDeque::new() };
        &EMPTY
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Queues the message, and returns whether there was room. A message that is longer than a segment is
    /// always refused. That can happen to a probe of very many hops, each with much to report.
    pub fn push(&mut self, message: &Message) -> bool {
        self.push_beyond(message, 0)
    }

    /// The same, with room for so many more bytes than usual.
    pub fn push_beyond(&mut self, message: &Message, extra: usize) -> bool {
        let mut encoded = Vec::new();
        message.encode(&mut encoded);
        let fits = encoded.len() <= MAX_SEGMENT && self.bytes.len() + encoded.len() <= MOST_BYTES + extra;
        if fits {
            self.lengths.push_back(encoded.len() as u16);
            self.bytes.extend(encoded);
        }
        fits
    }

    /// Moves messages from the front of the queue into `segment`, for as long as they fit.
    pub fn fill(&mut self, segment: &mut Vec<u8>) {
        while let Some(length) =
            self.lengths.pop_front_if(|it| segment.len() + usize::from(*it) <= MAX_SEGMENT)
        {
            segment.extend(self.bytes.drain(..usize::from(length)));
        }
        if self.is_empty() {
            // A link's start queues far more than it will again.
            self.bytes.shrink_to(2 * MAX_SEGMENT);
            self.lengths.shrink_to(64);
        }
    }
}
