//! Measures how far a batch of messages moves its tunnels' counters on.
//!
//! A tunnel refuses what is over 1,024 behind the newest that it has opened. So batches may be opened side by side
//! only while together they span less than that, and what was lost between them counts too. Nothing here is
//! authenticated yet: a forged counter only makes batches wait for each other.

use boringtun::noise::{Packet, Tunn};
use foldhash::HashMap;

/// Past this many, the tunnels are forgotten. Keys change and strangers invent indices, so it does fill.
const MOST_TUNNELS: usize = 8192;
/// Where a transport message has its counter, which the library does not show.
const COUNTER_AT: usize = 8;

/// The last counter read for each of WireGuard's indices.
#[derive(Default)]
pub struct CounterSpan(HashMap<u32, u64>);

impl CounterSpan {
    /// Takes messages in the order of reading, and adds up the steps between each tunnel's counters.
    pub fn measure<'a>(&mut self, messages: impl Iterator<Item = &'a [u8]>) -> u64 {
        let mut counters = messages
            .filter_map(|message| match Tunn::parse_incoming_packet(message) {
                // A hop key's window is far wider.
                Ok(Packet::PacketData(data)) if !neap_bpf::hop::is_hop_index(data.receiver_idx) => {
                    Some((data.receiver_idx, u64::from_le_bytes(*message[COUNTER_AT..].first_chunk()?)))
                }
                _ => None,
            })
            .peekable();
        let mut span = 0_u64;
        while let Some(&(index, first)) = counters.peek() {
            if self.0.len() >= MOST_TUNNELS {
                self.0.clear();
                span = u64::MAX;
            }
            let last = self.0.entry(index).or_insert(first);
            while let Some((_, counter)) = counters.next_if(|&(next, _)| next == index) {
                span = span.saturating_add(std::mem::replace(last, counter).abs_diff(counter));
            }
        }
        span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_messages_count_as_well_as_those_that_came() {
        let mut span = CounterSpan::default();
        let mut measure = |counters: &[(u32, u64)]| {
            let message = |&(index, counter): &(u32, u64)| {
                [&[4, 0, 0, 0][..], &index.to_le_bytes(), &counter.to_le_bytes(), &[0; 16]].concat()
            };
            span.measure(counters.iter().map(message).collect::<Vec<_>>().iter().map(Vec::as_slice))
        };
        assert_eq!(measure(&[(1, 70), (1, 71), (2, 9000), (1, 72)]), 2);
        assert_eq!(measure(&[(2, 9001), (1, 5072)]), 5001);
        assert_eq!(measure(&[(1, u64::MAX), (1, 0)]), u64::MAX);
        assert_eq!(measure(&(0..10_000).map(|index| (index + 3, 0)).collect::<Vec<_>>()), u64::MAX);
        assert!(span.0.len() < MOST_TUNNELS);
    }
}
