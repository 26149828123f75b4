//! Carries a datagram in pieces across a tunnel that drops large packets.
//!
//! A datagram's pieces are all of one size, the last being padded, so that they leave in one system call.

use neap_core::{Span, Time, is_control};

use crate::Malformed;
use crate::kind::{CONTROL_PIECE, DATA_PIECE};

/// The kind, the datagram's number and length, the piece's index and the count of pieces.
const HEADER: usize = 9;
/// No tunnel is sent a longer datagram. It is more than any overlay MTU with the longest trail.
pub const LONGEST: usize = 10_000;
/// No datagram is cut for a lower limit.
pub const LEAST_LIMIT: usize = 256;
const MOST_PIECES: usize = LONGEST.div_ceil(LEAST_LIMIT - HEADER);
/// Datagrams that may be incomplete at once.
const SLOTS: usize = 64;
/// After this, a number may be that of a restarted neighbour's datagram.
const LIFE: Span = Span::millis(500);

pub fn is_piece(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(&(CONTROL_PIECE | DATA_PIECE)))
}

pub struct Piece<'a> {
    header: [u8; HEADER],
    bytes: &'a [u8],
    padding: usize,
}

impl Piece<'_> {
    pub fn size(&self) -> usize {
        HEADER + self.bytes.len() + self.padding
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.header);
        out.extend_from_slice(self.bytes);
        out.resize(out.len() + self.padding, 0);
    }
}

/// Cuts a datagram into pieces of at most `limit` bytes, which is at least [`LEAST_LIMIT`]. Number a tunnel's datagrams in turn.
pub fn cut(datagram: &[u8], number: u32, limit: usize) -> impl Iterator<Item = Piece<'_>> {
    let count = datagram.len().div_ceil(limit - HEADER);
    let size = datagram.len().div_ceil(count);
    let kind = if is_control(datagram) { CONTROL_PIECE } else { DATA_PIECE };
    let ([n0, n1, n2, n3], [l0, l1]) = (number.to_be_bytes(), (datagram.len() as u16).to_be_bytes());
    datagram.chunks(size).zip(0..).map(move |(bytes, index)| Piece {
        header: [kind, n0, n1, n2, n3, l0, l1, index, count as u8],
        bytes,
        padding: size - bytes.len(),
    })
}

#[derive(Clone, Default)]
struct Slot {
    number: u32,
    count: u8,
    /// A bit for each piece that has not come.
    missing: u64,
    expires: Time,
    bytes: Vec<u8>,
}

/// One tunnel's incomplete datagrams. It takes no memory until a piece arrives.
#[derive(Default)]
pub struct Reassembly(Vec<Slot>);

impl Reassembly {
    /// Takes a piece, in any order, and gives the datagram that it completes.
    pub fn add(&mut self, now: Time, piece: &[u8]) -> Result<Option<&mut [u8]>, Malformed> {
        let (header, bytes) = piece.split_first_chunk::<HEADER>().ok_or(Malformed::Truncated)?;
        let [_, n0, n1, n2, n3, l0, l1, index, count] = *header;
        let (number, length) =
            (u32::from_be_bytes([n0, n1, n2, n3]), usize::from(u16::from_be_bytes([l0, l1])));
        let start = usize::from(index) * bytes.len();
        let sound = index < count && usize::from(count) <= MOST_PIECES && start < length && length <= LONGEST;
        if !sound || bytes.len() != length.div_ceil(count.into()) {
            return Err(Malformed::Length);
        }
        self.0.resize(SLOTS, Slot::default());
        let slot = &mut self.0[number as usize % SLOTS];
        if (slot.number, slot.count, slot.bytes.len()) != (number, count, length) || now > slot.expires {
            (slot.number, slot.count, slot.missing, slot.expires) =
                (number, count, (1 << count) - 1, now + LIFE);
            slot.bytes.resize(length, 0);
        }
        if slot.missing & 1 << index == 0 {
            return Ok(None);
        }
        slot.missing &= !(1 << index);
        let end = length.min(start + bytes.len());
        slot.bytes[start..end].copy_from_slice(&bytes[..end - start]);
        Ok((slot.missing == 0).then_some(&mut slot.bytes))
    }
}
