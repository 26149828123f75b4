//! The copies of protected packets in front of a paced tunnel. They get only what all other traffic leaves.

use std::collections::VecDeque;

use neap_core::{Rate, Span, Time};

/// A copy that has waited for longer would come too late for a game or a call.
const LONGEST_WAIT: Span = Span::millis(50);
/// The bounds on what is held, which is otherwise what the tunnel carries in that time.
const DEPTH_BYTES: (f64, f64) = (16e3, 4e6);

#[derive(Default)]
pub(super) struct Copies {
    datagrams: VecDeque<(Time, Vec<u8>)>,
    bytes: usize,
    overhead: usize,
    pub dropped: u64,
    /// The size on the tunnel of all that have ever left for it.
    pub released_bytes: u64,
}

impl Copies {
    /// `overhead` is what the tunnel adds to each datagram.
    pub fn new(overhead: usize) -> Self {
        Self { overhead, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// The oldest make room for it.
    pub fn push(&mut self, now: Time, rate: Rate, datagram: &[u8]) {
        self.bytes += datagram.len();
        self.datagrams.push_back((now, datagram.into()));
        let depth = (rate * LONGEST_WAIT.as_secs()).clamp(DEPTH_BYTES.0, DEPTH_BYTES.1) as usize;
        while self.bytes > depth {
            self.pop();
            self.dropped += 1;
        }
    }

    /// The next to send, and its size on the tunnel.
    pub fn next(&mut self, now: Time) -> Option<(Vec<u8>, usize)> {
        loop {
            let (since, datagram) = self.pop()?;
            if now - since <= LONGEST_WAIT {
                let size = datagram.len() + self.overhead;
                self.released_bytes += size as u64;
                return Some((datagram, size));
            }
            self.dropped += 1;
        }
    }

    fn pop(&mut self) -> Option<(Time, Vec<u8>)> {
        self.datagrams.pop_front().inspect(|(_, datagram)| self.bytes -= datagram.len())
    }
}
