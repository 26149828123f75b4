//! The options that may end a data header. The ingress writes them for the egress, and relays copy them unread.
//!
//! Each option is one byte, with its kind in the upper half and the length of its value in the lower, and then the
//! value. Kinds from 8 up are *critical*: the packet must not be delivered by a node that does not act on them. Any
//! other option may be skipped or left out.

use neap_core::BlockId;

use crate::malformed::Malformed;

const STAMP: u8 = 1;
const REQUEST: u8 = 2;
const TEST: u8 = 3;
const UNCHECKED: u8 = 4;
const FIRST_CRITICAL: u8 = 8;
const ORIGINAL: u8 = 8;
const COPY: u8 = neap_header::COPY_OPTION;

/// A header's options as they are on the wire. Each one is whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options<'a>(&'a [u8]);

impl<'a> Options<'a> {
    pub const NONE: Self = Self(&[]);

    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut whole = 0;
        while let Some(first) = bytes.get(whole) {
            whole += 1 + usize::from(first & 0xf);
        }
        if whole == bytes.len() && whole <= u8::MAX.into() { Ok(Self(bytes)) } else { Err(Malformed::Length) }
    }

    /// Reads the options that start `bytes`, if the header says that there are any. Gives them, and the bytes after them.
    #[inline]
    pub(crate) fn split_off(are_there: bool, bytes: &'a mut [u8]) -> Result<(Self, &'a mut [u8]), Malformed> {
        if !are_there {
            return Ok((Self::NONE, bytes));
        }
        let (&mut length, rest) = bytes.split_first_mut().ok_or(Malformed::Truncated)?;
        let (options, rest) = rest.split_at_mut_checked(length.into()).ok_or(Malformed::Truncated)?;
        Ok((Self::parse(options)?, rest))
    }

    /// Appends them behind their length, unless there are none.
    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        if !self.is_empty() {
            out.push(self.0.len() as u8);
            out.extend_from_slice(self.0);
        }
    }

    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// What they add to a header, with the byte that gives their length.
    pub fn size(self) -> usize {
        self.0.len() + usize::from(!self.is_empty())
    }

    /// Each option's kind and value.
    fn iter(mut self) -> impl Iterator<Item = (u8, &'a [u8])> {
        std::iter::from_fn(move || {
            let first = *self.0.split_off_first()?;
            Some((first >> 4, self.0.split_off(..usize::from(first & 0xf))?))
        })
    }

    fn has_critical(self) -> bool {
        self.iter().any(|(kind, _)| kind >= FIRST_CRITICAL)
    }

    /// Whether there is a critical option besides the [`Sequence`].
    #[inline]
    pub fn has_unknown_critical(self) -> bool {
        self.has_critical() && self.after_sequence().has_critical()
    }

    #[inline(never)]
    fn after_sequence(self) -> Self {
        self.sequence().map_or(self, |_| Self(&self.0[1 + usize::from(self.0[0] & 0xf)..]))
    }

    /// The options of a protected packet come first, so that one byte tells every other packet apart.
    #[inline]
    pub fn is_protected(self) -> bool {
        self.0.first().is_some_and(|first| matches!(first >> 4, REQUEST | ORIGINAL | COPY))
    }

    #[inline]
    pub fn is_copy(self) -> bool {
        self.0.first().is_some_and(|first| first >> 4 == COPY)
    }

    #[inline]
    pub fn sequence(self) -> Option<Sequence> {
        let (kind @ (ORIGINAL | COPY), value) = self.iter().next()? else { return None };
        let [session, number] = value.as_chunks().0.first_chunk()?.map(u32::from_be_bytes);
        Some(Sequence { session, number, is_copy: kind == COPY })
    }

    /// The ingress's name for a session that it wants granted or renewed.
    pub fn request(self) -> Option<u32> {
        let (_, value) = self.iter().find(|&(kind, _)| kind == REQUEST)?;
        value.first_chunk().copied().map(u32::from_be_bytes)
    }

    /// Whether the packet only tests a path, as its label also says.
    #[inline]
    pub(crate) fn is_test(self) -> bool {
        self.0.first().is_some_and(|first| first >> 4 == TEST)
    }

    /// Whether the checksums say nothing about damage on the way. They seemed wrong at the ingress already, or a seal has
    /// shown that there was none.
    pub(crate) fn is_unchecked(self) -> bool {
        self.iter().any(|(kind, _)| kind == UNCHECKED)
    }

    /// The options of a packet that tests a path in this one's likeness. They are as long, and say only that it is a test.
    pub(crate) fn for_test(self) -> OptionsBuffer {
        OptionsBuffer { bytes: [TEST << 4; _], length: self.0.len().max(1) as u8 }
    }

    /// The options of the packet's copy, if it is an original.
    pub(crate) fn for_copy(self) -> Option<OptionsBuffer> {
        self.sequence()?;
        let mut copy = OptionsBuffer::default();
        copy.add(self);
        copy.bytes[0] = COPY << 4 | copy.bytes[0] & 0xf;
        Some(copy)
    }

    pub fn stamp(self) -> Option<Stamp> {
        let (_, value) = self.iter().find(|&(kind, _)| kind == STAMP)?;
        let (&bits, class) = value.split_first_chunk()?;
        let (bits, class) =
            (u32::from_be_bytes(bits), class.iter().fold(0, |sum, &it| sum << 8 | u16::from(it)));
        let block = BlockId { class, number: (bits >> Stamp::TIME_BITS) as u16 };
        Some(Stamp { block, sent: bits % (1 << Stamp::TIME_BITS) })
    }
}

/// Room for all the options that an ingress writes.
#[derive(Default)]
pub struct OptionsBuffer {
    bytes: [u8; 31],
    length: u8,
}

impl OptionsBuffer {
    pub fn as_options(&self) -> Options<'_> {
        Options(&self.bytes[..self.length.into()])
    }

    #[inline]
    pub fn add(&mut self, Options(bytes): Options<'_>) {
        self.bytes[self.length.into()..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len() as u8;
    }

    fn add_words(&mut self, kind: u8, words: &[u32]) {
        self.add(Options(&[kind << 4 | (4 * words.len() as u8)]));
        words.iter().for_each(|word| self.add(Options(&word.to_be_bytes())));
    }

    /// This must be the first option.
    pub fn add_sequence(&mut self, Sequence { session, number, is_copy }: Sequence) {
        self.add_words(if is_copy { COPY } else { ORIGINAL }, &[session, number]);
    }

    /// Only the sequence may come before this.
    pub fn add_request(&mut self, request: u32) {
        self.add_words(REQUEST, &[request]);
    }

    /// See [`Options::is_unchecked`].
    pub(crate) fn add_unchecked(&mut self) {
        self.add_words(UNCHECKED, &[]);
    }
}

/// The option by which the egress delivers only one of a protected packet and its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// The id that the egress has given the session.
    pub session: u32,
    pub number: u32,
    pub is_copy: bool,
}

impl Sequence {
    /// The most that it adds to a header.
    pub const SIZE: usize = 10;
}

/// The option by which the egress measures loss, delay and gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub block: BlockId,
    /// When the ingress read the packet, by its virtual clock, in wrapping units of 32 µs.
    pub sent: u32,
}

impl Stamp {
    /// The most that it takes. The class is written without its leading zero bytes.
    pub const SIZE: usize = 7;
    pub(crate) const TIME_BITS: u32 = 20;

    /// Writes the stamp into `room`, as a header's only option.
    #[inline]
    pub fn write(self, room: &mut [u8; Self::SIZE]) -> Options<'_> {
        let BlockId { class, number } = self.block;
        let unused = class.leading_zeros() / 8;
        let size = Self::SIZE - unused as usize;
        room[0] = STAMP << 4 | (size as u8 - 1);
        room[1..5].copy_from_slice(&(u32::from(number) << Self::TIME_BITS | self.sent).to_be_bytes());
        room[5..].copy_from_slice(&class.unbounded_shl(8 * unused).to_be_bytes());
        Options(&room[..size])
    }
}
