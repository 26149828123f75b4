//! Carries several small data packets in one datagram, so that they share one seal and one trip through the kernel.
//!
//! A bundle is [`BUNDLE`], and then each packet's datagram behind its length. Nothing waits for a bundle to fill: it
//! takes only what a batch has for the tunnel anyway.

use crate::Malformed;
use crate::kind::BUNDLE;

/// The longest that is made. Sealed, it fits the 1,280 bytes that every IPv6 path carries.
pub const LONGEST: usize = 1180;
const LENGTH: usize = 2;

pub fn is_bundle(datagram: &[u8]) -> bool {
    datagram.first() == Some(&BUNDLE)
}

/// Whether two datagrams of this size would fit a bundle of at most `limit` bytes.
pub fn is_small(size: usize, limit: usize) -> bool {
    2 * (LENGTH + size) < limit
}

/// A bundle that is being filled.
#[derive(Default)]
pub struct Bundle {
    bytes: Vec<u8>,
    packets: usize,
}

impl Bundle {
    pub fn packets(&self) -> usize {
        self.packets
    }

    pub fn has_room(&self, size: usize, limit: usize) -> bool {
        self.bytes.len().max(1) + LENGTH + size <= limit
    }

    pub fn push(&mut self, datagram: &[u8]) {
        if self.packets == 0 {
            self.bytes.push(BUNDLE);
        }
        self.bytes.extend_from_slice(&(datagram.len() as u16).to_be_bytes());
        self.bytes.extend_from_slice(datagram);
        self.packets += 1;
    }

    /// What is to be sent. A lone packet goes as it is.
    pub fn datagram(&self) -> &[u8] {
        &self.bytes[if self.packets == 1 { 1 + LENGTH } else { 0 }..]
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.packets = 0;
    }
}

/// The datagrams in a bundle, in their order. An error is the last item.
pub fn split(bundle: &mut [u8]) -> impl Iterator<Item = Result<&mut [u8], Malformed>> {
    let mut rest = bundle.get_mut(1..);
    std::iter::from_fn(move || {
        let next = rest.take().filter(|rest| !rest.is_empty())?.split_first_chunk_mut::<LENGTH>();
        let next =
            next.and_then(|(length, rest)| rest.split_at_mut_checked(u16::from_be_bytes(*length).into()));
        Some(next.ok_or(Malformed::Truncated).map(|(datagram, after)| {
            rest = Some(after);
            datagram
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(bundle: &[u8]) -> Vec<Result<Vec<u8>, Malformed>> {
        split(&mut bundle.to_vec()).map(|part| part.map(|part| part.to_vec())).collect()
    }

    #[test]
    fn the_format_is_pinned_and_a_lone_packet_is_not_wrapped() {
        let mut bundle = Bundle::default();
        bundle.push(&[0x80, 1, 2]);
        assert_eq!(bundle.datagram(), [0x80, 1, 2]);
        assert!(bundle.has_room(1, 9) && !bundle.has_room(2, 9));
        bundle.push(&[0x81]);
        assert_eq!(bundle.datagram(), [0xf5, 0, 3, 0x80, 1, 2, 0, 1, 0x81]);
        assert_eq!(parts(bundle.datagram()), [Ok(vec![0x80, 1, 2]), Ok(vec![0x81])]);
    }

    #[test]
    fn a_bundle_that_is_cut_short_gives_its_whole_packets_and_one_error() {
        for cut in [&[0xf5, 0, 1, 0x80, 0][..], &[0xf5, 0, 1, 0x80, 0xff, 0xff, 0x80]] {
            assert_eq!(parts(cut), [Ok(vec![0x80]), Err(Malformed::Truncated)]);
        }
        assert_eq!(parts(&[0xf5]), []);
    }
}
