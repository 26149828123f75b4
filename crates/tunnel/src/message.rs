//! The layout of a message: its index, and the frame inside it. `docs/wire/encryption.md` gives the format.

use boringtun::noise::errors::WireGuardError;
use boringtun::noise::{Packet, Tunn};
use neap_core::{LinkId, is_control};

/// What WireGuard adds to a frame.
pub const SEAL: usize = HEADER + TAG;
pub(super) const HEADER: usize = 16;
pub(super) const TAG: usize = 16;
/// The library hands over only what starts like an IPv4 packet, and trims it to the length that it finds there.
const FRAME: [u8; 4] = [0x40, 0x02, 0, 0];
const BLOCK: usize = 16;
/// The most that framing and sealing add to a data packet.
pub const MOST_OVERHEAD: usize = SEAL + FRAME.len() + BLOCK - 1;

/// The largest datagram whose message has at most `payload` bytes.
pub fn room(payload: usize) -> usize {
    (payload.saturating_sub(SEAL + 1) / BLOCK * BLOCK).saturating_sub(FRAME.len())
}

/// The 24 bits of a WireGuard index that are ours to choose: the link, whether it is a lane, and a serial number.
/// In a main tunnel's, the serial number begins with a tag that all tunnels of one daemon share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Index(pub(super) u32);

impl Index {
    pub(super) const LANE: u32 = 1 << 11;
    const TAG: u32 = 0b11111 << 6;
    /// The library's 8 bits, in the index of an AES key. A lane has only one session, and so never counts this far.
    pub(super) const AES: u8 = 0xff;

    pub(super) fn new(link: LinkId, lane: bool, serial: u32) -> Self {
        Self(u32::from(link.0) << 12 | if lane { Self::LANE } else { 0 } | serial & (Self::LANE - 1))
    }

    pub(super) fn main(link: LinkId, tag: u32, serial: u32) -> Self {
        Self::new(link, false, tag & Self::TAG | serial & !Self::TAG)
    }

    pub(super) fn has_tag_of(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::TAG == 0
    }

    /// The tunnel that a message is for. An initiation names none.
    pub fn of(message: &[u8]) -> Option<Self> {
        let index = match Tunn::parse_incoming_packet(message).ok()? {
            Packet::HandshakeInit(_) => return None,
            Packet::HandshakeResponse(message) => message.receiver_idx,
            Packet::PacketCookieReply(message) => message.receiver_idx,
            Packet::PacketData(message) => message.receiver_idx,
        };
        Some(Self::of_keys(index))
    }

    /// The library numbers a tunnel's sessions in the other 8 bits.
    pub(super) fn of_keys(index: u32) -> Self {
        Self(index >> 8)
    }

    /// All 32 bits, for an AES key or a hop key that has this in place of a lane.
    pub(super) fn of_class(self, class: u8) -> u32 {
        self.0 << 8 | u32::from(class)
    }

    pub(super) fn is_for_aes(index: u32) -> bool {
        Self::of_keys(index).0 & Self::LANE != 0 && index as u8 == Self::AES
    }

    pub fn link(self) -> LinkId {
        LinkId((self.0 >> 12) as u16)
    }
}

/// The sender's index in a handshake, and the receiver's in any other message.
pub(super) fn first_index(message: &[u8]) -> Option<Index> {
    Some(Index::of_keys(u32::from_le_bytes(*message.get(4..)?.first_chunk()?)))
}

/// The link that a message claims to be for.
pub fn link_of(message: &[u8]) -> Option<LinkId> {
    Index::of(message).map(Index::link)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refused {
    Replayed,
    /// Altered, or made with a key that we do not have.
    Unauthentic,
}

impl From<WireGuardError> for Refused {
    fn from(error: WireGuardError) -> Self {
        use WireGuardError::{DuplicateCounter, InvalidCounter, UnexpectedPacket, WrongTai64nTimestamp};
        match error {
            DuplicateCounter | InvalidCounter | WrongTai64nTimestamp | UnexpectedPacket => Self::Replayed,
            _ => Self::Unauthentic,
        }
    }
}

/// Appends a message that is yet to be sealed: a frame around the datagram that `write` appends, and room on either side.
pub fn frame(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    begin_frame(out);
    let start = out.len();
    write(out);
    end_frame(out, out.len() - start);
}

/// The first half of [`frame`]. The datagram is to follow.
#[inline]
pub fn begin_frame(out: &mut Vec<u8>) {
    out.extend_from_slice(&[0; HEADER]);
    out.extend_from_slice(&FRAME);
}

/// The second half, behind a datagram of `size` bytes. Data is padded to whole blocks and control to one byte more, by
/// which an overloaded socket can tell them apart.
#[inline]
pub fn end_frame(out: &mut Vec<u8>, size: usize) {
    let (datagram, length) = (out.len() - size, FRAME.len() + size);
    out[datagram - 2..datagram].copy_from_slice(&(length as u16).to_be_bytes());
    let padding =
        length.next_multiple_of(BLOCK).max(2 * BLOCK) - length + usize::from(is_control(&out[datagram..]));
    out.resize(out.len() + padding + TAG, 0);
}

/// The datagram in a frame.
pub(super) fn unframe(frame: &mut [u8]) -> Option<&mut [u8]> {
    let &[_, _, high, low] = frame.first_chunk()?;
    frame.get_mut(FRAME.len()..usize::from(u16::from_be_bytes([high, low])))
}
