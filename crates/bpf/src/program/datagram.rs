//! The IP and UDP headers around a datagram: reading them, and between interfaces checking the checksum and writing the
//! next tunnel's.

use super::kernel::{self, IS_XDP, Packet};
use crate::{Link, OUTER_HEADERS, PORT};

pub const ETHERNET: usize = 14;
/// The IP and UDP headers, where those are of IPv4.
pub const OUTER_HEADERS_V4: usize = 28;
pub const UDP_HEADER: usize = 8;
pub const UDP: u8 = 17;
const FRAGMENT: u8 = 44;
const FRAGMENT_HEADER: usize = 8;
const CHECKSUM_AT: usize = 46;
/// The most datagrams that the kernel merges into a run.
pub const MOST_IN_RUN: usize = 64;
/// A checksum is taken in parts of this many bytes. So many parts hold a jumbo frame.
const PART: usize = 96;
const MOST_PARTS: usize = 96;

/// Bytes on the stack, which the verifier lets the program read as words only if they are aligned.
#[repr(C, align(8))]
#[derive(Clone, Copy)]
pub struct Aligned<const N: usize>(pub [u8; N]);

impl<const N: usize> Aligned<N> {
    pub const ZERO: Self = Self([0; N]);

    pub fn word(&self, index: usize) -> u64 {
        self.0.as_chunks().0.get(index).map_or(0, |&word| u64::from_ne_bytes(word))
    }

    pub fn set_word(&mut self, index: usize, value: u64) {
        if let Some(word) = self.0.as_chunks_mut().0.get_mut(index) {
            *word = value.to_ne_bytes();
        }
    }

    fn number(&self, at: usize) -> usize {
        u16::from_be_bytes([self.0[at], self.0[at + 1]]).into()
    }
}

/// One datagram, or a run of them behind one pair of headers.
pub struct Datagram {
    pub packet: Packet,
    headers: Aligned<OUTER_HEADERS>,
    /// The length of those that it has, and the port that it is for.
    pub outer: u8,
    pub port: u16,
    /// It has the IP version and the ports of an `interface` tunnel.
    pub is_plain: bool,
    /// Where the UDP payload lies in the packet.
    pub start: usize,
    pub length: usize,
    /// The length of each datagram but the last.
    pub stride: usize,
}

impl Datagram {
    pub fn new(packet: Packet) -> Self {
        Self {
            packet,
            headers: Aligned::ZERO,
            outer: 0,
            port: 0,
            is_plain: false,
            start: 0,
            length: 0,
            stride: 0,
        }
    }

    /// Fails unless the packet is whole UDP, without IP options and with lengths that agree.
    #[inline(never)]
    pub fn read(&mut self) -> Option<()> {
        let Self { packet, headers, .. } = self;
        let is_v4 = packet.is_ipv4()?;
        if IS_XDP {
            let words = packet.view(ETHERNET).take::<{ OUTER_HEADERS / 8 }>()?;
            (0..OUTER_HEADERS / 8).for_each(|index| headers.set_word(index, words.get(index)));
        } else if is_v4 {
            packet.load_network(headers.0.first_chunk_mut::<OUTER_HEADERS_V4>()?)?;
        } else {
            packet.load_network(&mut headers.0)?;
        }
        let (is_udp, outer, with_udp, udp) = if is_v4 {
            let is_udp = headers.0[0] == 0x45 && headers.0[9] == UDP && headers.number(6) & 0x3fff == 0;
            let with_udp = headers.number(2).wrapping_sub(OUTER_HEADERS_V4 - UDP_HEADER);
            (is_udp, OUTER_HEADERS_V4, with_udp, headers.word(2) >> 32 | headers.word(3) << 32)
        } else {
            (headers.0[0] >> 4 == 6 && headers.0[6] == UDP, OUTER_HEADERS, headers.number(4), headers.word(5))
        };
        let [from, to, said] = [0, 16, 32].map(|shift| u16::from_be((udp >> shift) as u16));
        self.length = with_udp.checked_sub(UDP_HEADER).filter(|_| is_udp)?;
        self.start = packet.length().wrapping_sub(self.length);
        self.stride = if packet.stride() == 0 { self.length } else { packet.stride() };
        // With bytes after the IP packet, `start` would be wrong. The headers are then not found in front of it.
        let is_placed = IS_XDP || packet.word(self.start.wrapping_sub(8))? == udp;
        let is_known = !IS_XDP && self.start == outer || self.start == ETHERNET + outer;
        if !is_placed || !is_known || usize::from(said) != with_udp || self.length > MOST_IN_RUN * self.stride
        {
            return None;
        }
        (self.port, self.is_plain) = (to, !is_v4 && [from, to] == [PORT; 2]);
        self.outer = packet.hide(outer) as u8;
        [self.start, self.length, self.stride] =
            [self.start, self.length, self.stride].map(|number| packet.hide(number));
        Some(())
    }

    /// After [`Self::read`] has failed, where the UDP header lies if the packet is the first fragment of a datagram.
    pub fn first_fragment(&self) -> Option<usize> {
        let headers = &self.headers;
        let (is_first, with_udp) = match headers.0[0] {
            0x45 => (
                headers.0[9] == UDP && headers.number(6) & 0x3fff == 0x2000,
                headers.number(2).wrapping_sub(OUTER_HEADERS_V4 - UDP_HEADER),
            ),
            _ => (
                headers.0[6] == FRAGMENT && headers.0[40] == UDP && headers.number(42) == 1,
                headers.number(4).wrapping_sub(FRAGMENT_HEADER),
            ),
        };
        is_first.then(|| self.packet.hide(self.packet.length().wrapping_sub(with_udp)))
    }

    /// Its source and then its destination.
    pub fn addresses(&self) -> [u64; 4] {
        [1, 2, 3, 4].map(|index| self.headers.word(index))
    }

    /// Whether it has come from the link's far end to our end.
    pub fn is_of(&self, link: &Link) -> bool {
        let (ours, links) = (self.addresses(), [link.remote.get(), link.local.get()]);
        ours.iter().zip(links.as_flattened()).fold(0, |differs, (ours, links)| differs | ours ^ links) == 0
    }

    pub fn tos(&self) -> u8 {
        if self.outer == OUTER_HEADERS as u8 {
            (self.headers.number(0) >> 4) as u8
        } else {
            self.headers.0[1]
        }
    }

    pub fn hop_limit(&self) -> u8 {
        if self.outer == OUTER_HEADERS as u8 { self.headers.0[7] } else { self.headers.0[8] }
    }

    /// How many datagrams there are.
    pub fn count(&self) -> usize {
        if IS_XDP { 1 } else { self.length.div_ceil(self.stride.max(1)) }
    }

    /// The offset and the length of one of them.
    pub fn place(&self, number: usize) -> (usize, usize) {
        let offset = number * self.stride;
        (self.start + offset, self.packet.hide(self.stride.min(self.length - offset)))
    }

    pub fn is_run(&self) -> bool {
        !IS_XDP && self.stride < self.length
    }

    pub fn make_writable(&self) -> Option<()> {
        self.packet.make_writable(self.start + self.length)
    }

    /// Gives `each` the offset and the length of every datagram, until it fails.
    pub fn each(&self, mut each: impl FnMut(usize, usize) -> Option<()>) -> Option<()> {
        let mut offset = 0;
        for _ in 0..MOST_IN_RUN {
            let left = self.packet.hide(self.length - offset);
            each(self.start + offset, self.packet.least(self.stride, left))?;
            if self.packet.hide(self.stride) >= left {
                break;
            }
            offset = self.packet.hide(offset + self.stride);
        }
        Some(())
    }

    /// Fails if the tunnel has damaged it. The host then drops it and counts it, so the loss is put down to this tunnel.
    #[inline(never)]
    pub fn verify(&self) -> Option<()> {
        let (headers, field) = (&self.headers, self.headers.word(5).to_le() >> 48);
        let rest = u32::from((self.length as u16 + 8).to_be()) + u32::from(u16::from(UDP).to_be());
        let mut sum = kernel::checksum(rest, headers.0[8..].first_chunk::<32>()?);
        if field == 0 {
            return None;
        }
        // A checksum that is left for a device to finish holds only that sum. Such a packet has never been on a wire.
        if u64::from(fold(sum)) == field || self.packet.is_verified() {
            return Some(());
        }
        sum = kernel::checksum(sum, headers.0.last_chunk::<8>()?);
        let mut offset = 0;
        for _ in 0..MOST_PARTS {
            let (mut part, left) = (Aligned::<PART>::ZERO, self.packet.hide(self.length - offset));
            self.packet.load(self.start + offset, &mut part.0, left)?;
            sum = kernel::checksum(sum, &part.0);
            if left <= PART {
                return (fold(sum) == u16::MAX).then_some(());
            }
            offset = self.packet.hide(offset + PART);
        }
        None
    }

    /// Sends it over this link. `change` is what its payload's sum has grown by.
    #[inline(never)]
    pub fn send(&self, device: u32, link: &Link, [tos, hop_limit]: [u8; 2], change: u32) -> Option<()> {
        let (mut headers, at) = (self.headers, self.start - OUTER_HEADERS);
        [headers.0[0], headers.0[1], headers.0[2], headers.0[3]] = [0x60 | tos >> 4, tos << 4, 0, 0];
        headers.0[7] = hop_limit;
        let ([a, b], [c, d]) = (link.local.get(), link.remote.get());
        [a, b, c, d].into_iter().zip(1..).for_each(|(word, index)| headers.set_word(index, word));
        let moved = (1..5).map(|index| difference(self.headers.word(index), headers.word(index))).sum();
        self.packet.store(at, &headers.0)?;
        self.packet.mend_checksum(at + CHECKSUM_AT, narrow(moved), change)?;
        if at == 0 {
            self.packet.grow_head(ETHERNET)?;
        }
        self.packet.adopt();
        self.packet.send(device, [headers.word(3), headers.word(4)])
    }
}

/// What a ones' complement sum grows by when these eight bytes, at an even offset, are replaced. A few such may be added.
pub fn difference(old: u64, new: u64) -> u64 {
    (!old >> 32) + (!old & 0xffff_ffff) + (new >> 32) + (new & 0xffff_ffff)
}

pub fn narrow(sum: u64) -> u32 {
    let sum = (sum >> 32) + (sum & 0xffff_ffff);
    (sum + (sum >> 32)) as u32
}

pub fn fold(sum: u32) -> u16 {
    let sum = (sum >> 16) + (sum & 0xffff);
    (sum + (sum >> 16)) as u16
}
