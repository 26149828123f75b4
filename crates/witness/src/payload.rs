//! What the witness sends, and how its packets can be recognised inside and outside the encryption.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::time::Micros;

/// Starts every payload, so that one which crosses the wire unsealed is noticed.
pub const MARKER: &[u8; 8] = b"NeapWit1";
pub const IP_UDP_BYTES: usize = 28;
const HEADER_BYTES: usize = 21;
pub const SMALLEST_BYTES: usize = 64;
/// The TTL with which data is sent.
pub const TTL: u8 = 64;

/// Encryption hides all but a packet's size. So each of the first nodes owns two of the sealed sizes, which
/// come in steps of 16 bytes, and sends one *tracer* of its size in each slot of time.
pub const TRACER_NODES: usize = 20;
pub const TRACER_SLOT: Micros = 400_000;
/// No other packet may have one of these sizes, as its trail could grow it to a tracer's.
pub const TRACER_BYTES: Range<usize> = 580..1280;
/// A tracer is sent as ECT(1), which ordinary traffic does not use. A tunnel's datagram takes its packet's ECN field,
/// and a bundle holds packets of one field only, so this tells a tracer from a bundle of its size.
pub const TRACER_MARK: u8 = 1;
const FIRST_SEALED_TRACER: usize = 688;

/// With WireGuard's 32 bytes, Neap's 13 and 1 to 16 nodes and waypoints, this pads to one of the node's two sizes.
/// A stamp takes the room of five of them.
pub fn tracer_bytes(node: usize) -> usize {
    FIRST_SEALED_TRACER + 32 * node - 62
}

/// A node sends its tracers to each of the others in turn.
pub fn tracer_destination(source: usize, at: Micros, nodes: usize) -> usize {
    (source + 1 + (at / TRACER_SLOT) as usize % (nodes - 1)) % nodes
}

pub fn tracer_source(sealed_bytes: usize) -> Option<usize> {
    Some(sealed_bytes.checked_sub(FIRST_SEALED_TRACER)? / 32).filter(|&node| node < TRACER_NODES)
}

/// A flow never sends two packets with one time and TTL, so this names a packet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Label {
    pub flow: u32,
    pub sent: Micros,
    /// Under [`TTL`] for a probe of the flow's path.
    pub ttl: u8,
}

impl Label {
    /// The UDP payload of a packet of `bytes`. All of it follows from the label and the size.
    pub fn payload(self, bytes: usize) -> Vec<u8> {
        let mut payload =
            [&MARKER[..], &self.flow.to_be_bytes(), &self.sent.to_be_bytes(), &[self.ttl]].concat();
        let mut seed = [0; 32];
        seed[..HEADER_BYTES].copy_from_slice(&payload);
        seed[24..].copy_from_slice(&(bytes as u64).to_be_bytes());
        payload.resize(bytes - IP_UDP_BYTES, 0);
        ChaCha8Rng::from_seed(seed).fill_bytes(&mut payload[HEADER_BYTES..]);
        payload
    }

    /// `None` unless every byte is as it was sent.
    pub fn verify(payload: &[u8]) -> Option<Self> {
        let bytes = Some(payload.len() + IP_UDP_BYTES).filter(|&bytes| bytes >= SMALLEST_BYTES)?;
        let label = Self {
            flow: u32::from_be_bytes(*payload[8..].first_chunk()?),
            sent: Micros::from_be_bytes(*payload[12..].first_chunk()?),
            ttl: payload[20],
        };
        (label.payload(bytes) == payload).then_some(label)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_bit_or_length_is_noticed() {
        let label = Label { flow: 7, sent: 1_800_000_000_000_000, ttl: TTL };
        let payload = label.payload(100);
        assert_eq!(Label::verify(&payload), Some(label));
        for bit in 0..payload.len() * 8 {
            let mut changed = payload.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Label::verify(&changed), None);
            assert_eq!(Label::verify(&payload[..bit / 8]), None);
        }
    }

    #[test]
    fn only_a_tracer_has_its_senders_sealed_size() {
        for trail in 1..=16 {
            let source = |bytes: usize| tracer_source(32 + (13 + 2 * trail + bytes).next_multiple_of(16));
            for node in 0..TRACER_NODES {
                assert_eq!(source(tracer_bytes(node)), Some(node));
            }
            assert_eq!((source(TRACER_BYTES.start - 1), source(TRACER_BYTES.end)), (None, None));
        }
    }
}
