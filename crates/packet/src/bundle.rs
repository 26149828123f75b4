//! Carries several small data packets in one datagram, so that they share one seal and one trip through the kernel.
//!
//! A bundle is [`BUNDLE`], and then each packet's datagram behind its length. Nothing waits for a bundle to fill: it
//! takes only what a batch has for the tunnel anyway.

use crate::kind::BUNDLE;
use crate::malformed::Malformed;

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

/// A bundle that is being filled, at the end of a buffer. A lone packet stays as it is.
pub struct Bundle {
    size: usize,
    is_lone: bool,
}

impl Bundle {
    /// Begins with the datagram of this size that ends the buffer.
    pub fn new(size: usize) -> Self {
        Self { size, is_lone: true }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    fn size_with(&self, more: usize) -> usize {
        self.size + if self.is_lone { 1 + LENGTH } else { 0 } + LENGTH + more
    }

    pub fn has_room(&self, size: usize, limit: usize) -> bool {
        self.size_with(size) <= limit
    }

    /// `write` appends a datagram of `size` bytes.
    pub fn push(&mut self, buffer: &mut Vec<u8>, size: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if self.is_lone {
            let (start, [high, low]) = (buffer.len() - self.size, (self.size as u16).to_be_bytes());
            buffer.splice(start..start, [BUNDLE, high, low]);
        }
        buffer.extend_from_slice(&(size as u16).to_be_bytes());
        write(buffer);
        *self = Self { size: self.size_with(size), is_lone: false };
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
        let (mut buffer, mut bundle) = (vec![7, 0x80, 1, 2], Bundle::new(3));
        assert_eq!(bundle.size(), 3);
        assert!(bundle.has_room(1, 9) && !bundle.has_room(2, 9));
        bundle.push(&mut buffer, 1, |out| out.push(0x81));
        assert_eq!(bundle.size(), 9);
        assert_eq!(buffer, [7, 0xf5, 0, 3, 0x80, 1, 2, 0, 1, 0x81]);
        assert_eq!(parts(&buffer[1..]), [Ok(vec![0x80, 1, 2]), Ok(vec![0x81])]);
    }

    #[test]
    fn a_bundle_that_is_cut_short_gives_its_whole_packets_and_one_error() {
        for cut in [&[0xf5, 0, 1, 0x80, 0][..], &[0xf5, 0, 1, 0x80, 0xff, 0xff, 0x80]] {
            assert_eq!(parts(cut), [Ok(vec![0x80]), Err(Malformed::Truncated)]);
        }
        assert_eq!(parts(&[0xf5]), []);
    }
}
