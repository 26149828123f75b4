//! Carries a datagram in pieces across a tunnel that drops large packets.
//!
//! A datagram's pieces are all of one size, the last being padded, so that they leave in one system call.
//!
//! A datagram in two pieces is lost twice as often as a whole one. So the copy of a protected packet is followed by a
//! *parity* piece, the XOR of all the others, from which any one of them can be made again.

use std::collections::VecDeque;

use neap_core::{Span, Time, is_control};

use crate::kind::{CONTROL_PIECE, DATA_PIECE};
use crate::malformed::Malformed;
use crate::queue::STALE_AFTER;

/// The kind, the datagram's number and length, the piece's index and the count of pieces.
pub const HEADER: usize = 9;
/// No tunnel is sent a longer datagram. It is more than any overlay MTU with the longest trail.
pub const LONGEST: usize = 10_000;
/// No datagram is cut for a lower limit.
pub const LEAST_LIMIT: usize = 256;
const MOST_PIECES: usize = LONGEST.div_ceil(LEAST_LIMIT - HEADER);
/// Datagrams that may be incomplete at once. Each batch that is being opened may hold two, and the rest have lost a piece.
const MOST_INCOMPLETE: usize = 256;
/// So many whole datagrams are remembered, so that a path that repeats a piece does not begin its datagram again.
const REMEMBERED: usize = 64;
/// After this, a number may be that of a restarted neighbour's datagram.
const LIFE: Span = Span::millis(500);

pub fn is_piece(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(&(CONTROL_PIECE | DATA_PIECE)))
}

pub fn is_parity(piece: &[u8]) -> bool {
    matches!(piece.first_chunk::<HEADER>(), Some([DATA_PIECE, .., index, count @ (2..)]) if index == count)
}

/// The bytes that a piece carries, if it is its datagram's first.
pub fn start_of_datagram(piece: &mut [u8]) -> Option<&mut [u8]> {
    let ([.., 0, _count], bytes) = piece.split_first_chunk_mut::<HEADER>()? else { return None };
    Some(bytes)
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
pub fn cut(datagram: &[u8], number: u32, limit: usize) -> impl Iterator<Item = Piece<'_>> + Clone {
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

/// Makes the parity piece of a datagram's pieces. Its index is their count.
pub fn parity<'a>(pieces: impl Iterator<Item = Piece<'a>>) -> Vec<u8> {
    let mut parity = Vec::new();
    for piece in pieces {
        if parity.is_empty() {
            piece.encode(&mut parity);
            parity[HEADER - 2] = parity[HEADER - 1];
        } else {
            xor(&mut parity[HEADER..], piece.bytes);
        }
    }
    parity
}

fn xor(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// What the pieces of one datagram have in common.
#[derive(Clone, Copy, Default, PartialEq)]
struct Label {
    kind: u8,
    number: u32,
    length: usize,
    count: u8,
}

struct Incomplete {
    label: Label,
    /// A bit for each piece that has not come.
    missing: u64,
    expires: Time,
    bytes: Vec<u8>,
}

impl Incomplete {
    fn put(&mut self, index: usize, piece: &[u8]) {
        self.missing &= !(1 << index);
        let place = self.bytes.chunks_mut(piece.len()).nth(index).unwrap_or_default();
        place.copy_from_slice(&piece[..place.len()]);
    }

    /// Makes the missing piece from the `parity` piece and the others, if only one is missing.
    fn mend(&mut self, parity: &[u8]) {
        if self.missing.is_power_of_two() {
            let (missing, mut piece) = (self.missing.trailing_zeros() as usize, parity.to_vec());
            let others = self.bytes.chunks(parity.len()).enumerate().filter(|it| it.0 != missing);
            others.for_each(|(_, other)| xor(&mut piece, other));
            self.put(missing, &piece);
        }
    }
}

/// One tunnel's incomplete datagrams. It takes no memory until a piece arrives.
///
/// Several threads add pieces, and one may be hundreds of datagrams ahead of another. So a datagram is given up only for
/// its age, or for want of room.
#[derive(Default)]
pub struct Reassembly {
    /// From the oldest on.
    incomplete: VecDeque<Incomplete>,
    /// The latest whole datagrams by their number, and until when each counts.
    whole: Vec<(Label, Time)>,
    /// The last of them, whose buffer the next one takes.
    bytes: Vec<u8>,
    lost: usize,
}

impl Reassembly {
    /// Takes a piece, in any order, and gives the datagram that it completes.
    pub fn add(&mut self, now: Time, piece: &[u8]) -> Result<Option<&mut [u8]>, Malformed> {
        let (header, bytes) = piece.split_first_chunk::<HEADER>().ok_or(Malformed::Truncated)?;
        let [kind, n0, n1, n2, n3, l0, l1, index, count] = *header;
        let (number, length) =
            (u32::from_be_bytes([n0, n1, n2, n3]), usize::from(u16::from_be_bytes([l0, l1])));
        let is_parity = is_parity(piece) && !bytes.is_empty();
        let is_part = index < count && usize::from(index) * bytes.len() < length;
        let sound = (is_part || is_parity) && usize::from(count) <= MOST_PIECES && length <= LONGEST;
        if !sound || bytes.len() != length.div_ceil(count.into()) {
            return Err(Malformed::Length);
        }
        self.whole.resize(REMEMBERED, Default::default());
        let label = Label { kind, number, length, count };
        let (last, until) = self.whole[number as usize % REMEMBERED];
        if last == label && now <= until {
            return Ok(None);
        }
        let begun = self.incomplete.iter().rposition(|it| it.label == label && now <= it.expires);
        let Some(place) = begun.or_else(|| is_part.then(|| self.begin(now, label))) else { return Ok(None) };
        let datagram = &mut self.incomplete[place];
        if is_parity {
            datagram.mend(bytes);
        } else {
            datagram.put(index.into(), bytes);
        }
        if datagram.missing != 0 {
            return Ok(None);
        }
        let Incomplete { expires, bytes, .. } = self.incomplete.remove(place).expect("it is there");
        (self.whole[number as usize % REMEMBERED], self.bytes) = ((label, expires), bytes);
        Ok(Some(&mut self.bytes))
    }

    /// Makes room for a datagram, and says where.
    fn begin(&mut self, now: Time, label: Label) -> usize {
        if self.incomplete.len() == MOST_INCOMPLETE {
            self.give_up_oldest();
        }
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.resize(label.length, 0);
        self.incomplete.push_back(Incomplete {
            label,
            missing: (1 << label.count) - 1,
            expires: now + LIFE,
            bytes,
        });
        self.incomplete.len() - 1
    }

    fn give_up_oldest(&mut self) {
        self.lost += usize::from(self.incomplete.pop_front().is_some_and(|it| it.label.kind == DATA_PIECE));
    }

    /// Says how many data packets have been given up since the last call. A piece that arrived in time may wait to be
    /// read for as long as any packet.
    pub fn take_lost(&mut self, now: Time) -> usize {
        while self.incomplete.front().is_some_and(|it| now > it.expires + STALE_AFTER) {
            self.give_up_oldest();
        }
        std::mem::take(&mut self.lost)
    }
}
