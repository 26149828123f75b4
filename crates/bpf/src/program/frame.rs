//! Gives a packet the Ethernet, IP and UDP headers of its next tunnel, whichever it came with, and sends it.

use core::sync::atomic::Ordering::Relaxed;

use super::datagram::{Datagram, ETHERNET, OUTER_HEADERS_V4, UDP, UDP_HEADER, fold, narrow};
use super::kernel::{IPV4, IPV6, IS_XDP, Packet};
use crate::built_in::Way;
use crate::{Link, OUTER_HEADERS, PORT};

/// So many bytes lie in front of the Ethernet header.
const LEAD: usize = 2;

/// The headers as words, laid out as a [`Way`] has them. Their lengths, checksums and TOS are zero until they are sent.
pub struct Frame {
    words: [u64; 8],
    device: u32,
    /// The host has yet to find the Ethernet header, or to leave it out.
    is_for_interface: bool,
}

/// A number as it lies in a word.
fn field(number: impl Into<usize>) -> u64 {
    (number.into() as u16).to_be().into()
}

fn halves(word: u64) -> u64 {
    (word >> 32) + (word & 0xffff_ffff)
}

impl Frame {
    #[inline(never)]
    pub fn take_way(&mut self, way: &Way) {
        let words = way.headers.each_ref().map(|word| word.load(Relaxed));
        *self = Self { words, device: way.device.load(Relaxed), is_for_interface: false }
    }

    #[inline(never)]
    pub fn take_interface(&mut self, link: &Link, device: u32) {
        let ([a, b], [c, d]) = (link.local.get(), link.remote.get());
        let (ip, ports) = (0x60 | u64::from(UDP) << 48, field(PORT) << 16 | field(PORT));
        *self = Self { words: [0, field(IPV6) << 48, ip, a, b, c, d, ports], device, is_for_interface: true }
    }

    fn is_v4(&self) -> bool {
        self.words[1] >> 48 == field(IPV4)
    }

    /// Where the UDP payload lies, once the packet has [room](Self::make_room) for these headers.
    pub fn start(&self) -> usize {
        ETHERNET + if self.is_v4() { OUTER_HEADERS_V4 } else { OUTER_HEADERS }
    }

    /// Makes the packet as long as these headers and a payload of `length` bytes. The payload keeps what it begins with.
    #[inline(never)]
    pub fn make_room(&self, datagram: &Datagram, length: usize) -> Option<()> {
        let packet = datagram.packet;
        if !IS_XDP && datagram.start == datagram.outer.into() {
            packet.grow_head(ETHERNET)?;
        }
        if self.start() != ETHERNET + usize::from(datagram.outer) {
            packet.change_version(if self.is_v4() { IPV4 } else { IPV6 })?;
        }
        if IS_XDP || length == datagram.length { Some(()) } else { packet.resize(self.start() + length) }
    }

    /// A hop limit of zero leaves the host's own.
    #[inline(never)]
    pub fn mark(&mut self, tos: u8, hop_limit: u8) {
        let (is_v4, [.., first, second, _, _, _, _]) = (self.is_v4(), &mut self.words);
        *first |= if is_v4 { field(tos) } else { field(u16::from(tos) << 4) };
        match hop_limit {
            0 => {}
            _ if is_v4 => *second = *second & !0xff | u64::from(hop_limit),
            _ => *first = *first << 8 >> 8 | u64::from(hop_limit) << 56,
        }
    }

    /// Sends a payload of this length, whose words add up to `sum`. The checksums of a run are made later, and need no sum.
    #[inline(never)]
    pub fn send(&mut self, packet: Packet, length: usize, sum: u64) -> Option<()> {
        let (start, is_v4, with_udp) = (self.start(), self.is_v4(), field(length + UDP_HEADER));
        let words = &mut self.words;
        let (addresses, ports) = if is_v4 {
            words[2] |= field(length + OUTER_HEADERS_V4) << 16;
            let destination = words[4] & 0xffff_ffff;
            words[3] |= u64::from(!fold(narrow(halves(words[2]) + halves(words[3]) + destination))) << 16;
            ((words[3] >> 32) + destination, words[4] >> 32)
        } else {
            let ports = words[7] & 0xffff_ffff;
            words[2] |= with_udp << 32;
            (words[3..7].iter().copied().map(halves).sum(), ports)
        };
        let (of_addresses, of_payload) = (addresses + field(UDP) + with_udp, ports + with_udp + sum);
        // All ones stand for zero. With `tc` the kernel adds the sums to that, as it may be going to finish the checksum later.
        let checksum = Some(!fold(narrow(of_addresses + of_payload))).filter(|&it| IS_XDP && it != 0);
        let length_and_checksum = with_udp | u64::from(checksum.unwrap_or(u16::MAX)) << 16;
        (words[5], words[7]) = match is_v4 {
            true => (length_and_checksum, 0),
            false => (words[5], ports | length_and_checksum << 32),
        };
        match packet.view(0).take::<8>() {
            // The last word of either version's headers ends with the first bytes of the payload.
            Some(bytes) => {
                let joined = |index: usize, next: u64| words[index] >> (8 * LEAD) | next << (64 - 8 * LEAD);
                (0..5).for_each(|index| bytes.set(index, joined(index, words[index + 1])));
                if is_v4 {
                    bytes.set(5, bytes.get(5) & !0xffff | words[5] >> (8 * LEAD));
                } else {
                    (5..7).for_each(|index| bytes.set(index, joined(index, words[index + 1])));
                    bytes.set(7, joined(7, bytes.get(7) >> 48));
                }
            }
            None => packet.store_words(0, words, LEAD, start)?,
        }
        if !IS_XDP {
            packet.mend_checksum(start - 2, narrow(of_addresses), narrow(of_payload))?;
        }
        packet.adopt();
        match !IS_XDP && self.is_for_interface {
            true => packet.send(self.device, [words[5], words[6]]),
            false => packet.send_frame(self.device),
        }
    }
}
