//! The memory in which one core takes hop messages apart and puts them together. It is too large for the stack, and it
//! carries a run from one stage to the next. No key is ever copied into it.

use neap_header::Fixed;

use super::datagram::{Aligned, Datagram, MOST_IN_RUN};
use super::frame::Frame;
use super::kernel::{self, View};
use super::transit::{Header, Plan, TRAIL};
use crate::built_in::{KeySlot, Loan};
use crate::hop::{Checksum, FRONT, Front, message_length};

/// The most covered words that the program handles.
pub const MOST_COVERED: usize = 10;
const FRONT_WORDS: usize = FRONT / 8;
const HEAD_WORDS: usize = FRONT_WORDS + MOST_COVERED;
/// The rest of a message is summed in blocks of so many words. So many blocks hold a jumbo frame.
const BLOCK: usize = 8;
const MOST_BLOCKS: usize = 144;
/// So many hold a usual frame.
const USUAL_BLOCKS: usize = 24;

/// The front and the covered words of one message, and the checksum of its rest.
pub struct Head {
    words: [u64; HEAD_WORDS],
    pub front: Front,
    pub rest: Checksum,
}

pub struct Workspace {
    pub plan: Plan,
    pub passage: Passage,
    pub frame: Frame,
    /// The bits of the covered words in which all datagrams of a run must be alike.
    compared: [u64; MOST_COVERED],
    pub heads: [Head; MOST_IN_RUN],
    /// What follows the covered words of the message that was read last, and then zeros up to a whole block.
    rest: [u64; (MOST_BLOCKS + 1) * BLOCK],
}

/// What is known of a run, or of a single datagram, beside its [`Plan`].
pub struct Passage {
    /// The link that it has come by, that link's packed [`End`](crate::End), and the time.
    pub link: u32,
    pub from: u64,
    pub now: u64,
    /// The slots and the loans of the two keys.
    pub opening: (u64, Loan),
    pub sealing: (u64, Loan),
    /// That of the first message that leaves.
    pub counter: u64,
    /// How many datagrams the present stage has dealt with.
    pub done: usize,
    /// The sum of their lengths, and the greatest.
    pub bytes: usize,
    pub longest: usize,
}

impl Head {
    fn covered(&mut self) -> Option<&mut [u64]> {
        self.words[FRONT_WORDS..].get_mut(..self.front.covered.into())
    }

    fn word(&self, index: usize) -> u64 {
        self.words[FRONT_WORDS..].get(core::hint::black_box(index)).copied().unwrap_or(0)
    }

    fn set_byte(&mut self, at: usize, byte: u8) {
        if let Some(word) = self.words[FRONT_WORDS..].get_mut(core::hint::black_box(at / 8)) {
            *word = *word & !(0xff << (at % 8 * 8)) | u64::from(byte) << (at % 8 * 8);
        }
    }

    pub fn first_byte(&self) -> u8 {
        self.words[FRONT_WORDS] as u8
    }

    pub fn fixed(&self) -> Option<Fixed> {
        let [low, high] = [0, 1].map(|index| self.words[FRONT_WORDS + index].to_le_bytes());
        Fixed::read(core::array::from_fn(|at| if at < 8 { low[at] } else { high[at - 8] }))
    }

    /// Reads the front and the covered words of the message of this number.
    #[inline(never)]
    pub fn read_message(&mut self, datagram: &Datagram, number: usize) -> Option<()> {
        let (at, length) = datagram.place(number);
        match datagram.packet.view_at(at).and_then(|mut view| view.take::<HEAD_WORDS>()) {
            Some(words) => (0..HEAD_WORDS).for_each(|index| self.words[index] = words.get(index)),
            None => datagram.packet.load(at, &mut self.words, length)?,
        }
        self.front = Front::read(*self.words.first_chunk()?, length)?;
        (usize::from(self.front.covered) <= MOST_COVERED).then_some(())
    }

    /// Takes the checksum of the rest where that lies, if the message is alone in one buffer and is padded with zeros.
    #[inline(never)]
    pub fn sum_in_place(&mut self, datagram: &Datagram) -> Option<()> {
        fn add<const N: usize>(checksum: &mut Checksum, view: &mut View) -> Option<()> {
            view.take::<N>().map(|words| (0..2 * N).for_each(|index| checksum.add(words.half(index))))
        }
        let (packet, front, mut checksum) = (datagram.packet, self.front, Checksum::default());
        let [length, stride] = [datagram.length, datagram.stride].map(|number| packet.hide(number));
        let last = packet.view_at(datagram.start + length - 16)?.take::<2>()?;
        let used = 16 - (length - FRONT - usize::from(front.length)) % 16;
        let padding = last.get(0) & !bytes_before(used, 0) | last.get(1) & !bytes_before(used, 1);
        let is_whole =
            front.rest_offset() < FRONT + usize::from(front.length) && length <= 8 * BLOCK * USUAL_BLOCKS;
        let mut view = packet.view_at(datagram.start + front.rest_offset())?;
        if stride < length || !is_whole || padding != 0 {
            return None;
        }
        for _ in 0..USUAL_BLOCKS {
            let Some(()) = add::<BLOCK>(&mut checksum, &mut view) else { break };
        }
        // The verifier would follow the remainder anew for each number of blocks.
        let mut view = packet.view_at(datagram.start + length - view.len())?;
        _ = (
            add::<4>(&mut checksum, &mut view),
            add::<2>(&mut checksum, &mut view),
            add::<1>(&mut checksum, &mut view),
        );
        self.rest = checksum;
        Some(())
    }

    /// Reads the start of an interface's datagram into the place that it has in a message.
    pub fn read_datagram(&mut self, datagram: &Datagram) -> Option<()> {
        self.front = Front { length: datagram.length as u16, ..Front::default() };
        datagram.packet.load(datagram.start, &mut self.words[FRONT_WORDS..], datagram.length)
    }

    /// Masks the covered words, or unmasks them. The verifier would follow this anew for each length that [`Self::tag`] can
    /// find, so the two are kept apart.
    #[inline(never)]
    fn mask(&mut self, slot: &KeySlot, loan: Loan) -> Option<()> {
        let front = self.front;
        slot.keys(loan)?.mask(front, self.covered()?);
        Some(())
    }

    /// Puts the message's tag into its front.
    #[inline(never)]
    fn tag(&mut self, slot: &KeySlot, loan: Loan) -> Option<()> {
        let (front, rest) = (self.front, self.rest);
        self.front.tag = slot.keys(loan)?.tag(front, self.covered()?, rest);
        Some(())
    }

    /// Unmasks the covered words, if the message is authentic.
    pub fn reveal(&mut self, slot: &KeySlot, loan: Loan) -> Option<()> {
        self.tag(slot, loan)?;
        (self.front.tag == self.words[2] && self.front.index == loan.index())
            .then(|| self.mask(slot, loan))?
    }

    /// Makes the changes of the relay's step. The flow, in the last two bytes of the fixed part, stays as each datagram has it.
    #[inline(never)]
    pub fn step(&mut self, plan: &Plan, sender: u16) {
        let [first @ .., visited, _, _] = plan.onward.bytes();
        self.words[FRONT_WORDS] = u64::from_le_bytes(first);
        self.words[FRONT_WORDS + 1] = self.words[FRONT_WORDS + 1] & !0xff | u64::from(visited);
        self.set_byte(plan.fixed.slot_offset(), (sender >> 8) as u8);
        self.set_byte(plan.fixed.slot_offset() + 1, sender as u8);
    }

    /// Makes it the head of a message under this key. If that fails, it is left with nothing to read.
    pub fn conceal(&mut self, slot: &KeySlot, loan: Loan, counter: u64, is_last: bool) -> Option<()> {
        (self.front.index, self.front.counter, self.front.is_last) = (loan.index(), counter, is_last);
        if self.mask(slot, loan).and_then(|()| self.tag(slot, loan)).is_none() {
            return self.erase();
        }
        [self.words[0], self.words[1], self.words[2]] = self.front.words();
        Some(())
    }

    /// The next node will refuse it.
    pub fn erase(&mut self) -> Option<()> {
        fill_with_zeros(&mut self.words);
        None
    }

    /// Writes the covered words at this offset of the packet, with or without the front.
    #[inline(never)]
    pub fn write(&self, datagram: &Datagram, at: usize, has_front: bool) -> Option<()> {
        let (packet, length) = (datagram.packet, self.front.rest_offset());
        match packet.view_at(at).and_then(|mut view| view.take::<HEAD_WORDS>()) {
            _ if !has_front => packet.store_words(at, &self.words, FRONT, length - FRONT),
            Some(words) => {
                let used = (0..HEAD_WORDS).take_while(|index| 8 * index < length);
                used.for_each(|index| words.set(index, self.words[index]));
                Some(())
            }
            None => packet.store_words(at, &self.words, 0, length),
        }
    }

    /// The share of a UDP checksum that the whole datagram has, with or without a front.
    #[inline(never)]
    pub fn sum(&self, has_front: bool) -> u64 {
        let halves = |word: &u64| (word >> 32) + (word & 0xffff_ffff);
        let (front, covered) = self.words.split_at(FRONT_WORDS);
        let sum = covered.iter().take(self.front.covered.into()).map(halves).sum::<u64>();
        self.rest.plain_sum() + sum + u64::from(has_front) * front.iter().map(halves).sum::<u64>()
    }
}

impl Header for Head {
    fn pair(&self, at: usize) -> Option<[u8; 2]> {
        Some([at, at + 1].map(|at| (self.word(at / 8) >> (at % 8 * 8)) as u8))
    }

    fn trail(&self, into: &mut Aligned<TRAIL>, length: usize) -> Option<()> {
        const SHIFT: usize = Fixed::SIZE % 8 * 8;
        for (index, pair) in
            self.words[FRONT_WORDS + Fixed::SIZE / 8..].windows(2).take(TRAIL / 8).enumerate()
        {
            into.set_word(index, (pair[0] >> SHIFT | pair[1] << (64 - SHIFT)) & bytes_before(length, index));
        }
        Some(())
    }
}

/// The compiler would call `memset` for plain zeros, and the kernel has none.
fn fill_with_zeros(words: &mut [u64]) {
    words.fill(core::hint::black_box(0));
}

/// Has the bits set that belong to the first so many bytes, in the word of this index.
fn bytes_before(length: usize, index: usize) -> u64 {
    u64::MAX.unbounded_shl(8 * length.saturating_sub(8 * index) as u32) ^ u64::MAX
}

impl Workspace {
    pub fn head(&mut self, number: usize) -> &mut Head {
        &mut self.heads[core::hint::black_box(number) % MOST_IN_RUN]
    }

    /// Reads what follows a head's covered words, which is so many bytes from this offset of the packet on.
    /// It fails unless those that lie beyond the datagram are zeros.
    #[inline(never)]
    pub fn read_rest(&mut self, datagram: &Datagram, number: usize, at: usize, length: usize) -> Option<()> {
        let front = self.head(number).front;
        let own = usize::from(front.length).checked_sub(front.rest_offset() - FRONT)?;
        // The padding begins in this word, and may reach into a further block.
        let end = datagram.packet.hide(own / 8);
        let tail = self.rest.get_mut(end..)?.first_chunk_mut::<{ BLOCK + 2 }>()?;
        fill_with_zeros(tail);
        datagram.packet.load(at, &mut self.rest, length)?;
        let &[last, second, third] = self.rest.get(end..)?.first_chunk()?;
        (last >> (own % 8 * 8) | second | third == 0).then_some(())
    }

    /// Gives the head of this number the checksum of the rest that was read last.
    #[inline(never)]
    pub fn sum_rest(&mut self, datagram: &Datagram, number: usize) {
        let front = self.head(number).front;
        let words = (message_length(front.length.into()) - front.rest_offset()) / 8;
        let (mut checksum, mut left) = (Checksum::default(), datagram.packet.hide(words) as isize);
        for block in kernel::halves(&self.rest).as_chunks::<{ 2 * BLOCK }>().0 {
            if datagram.packet.hide(left as usize) as i32 <= 0 {
                break;
            }
            _ = block.each_ref().map(|&half| checksum.add(half));
            left -= BLOCK as isize;
        }
        checksum.remove_zeros(left.unsigned_abs());
        self.head(number).rest = checksum;
    }

    /// Writes so many bytes of the rest at this offset of the packet.
    pub fn write_rest(&self, datagram: &Datagram, at: usize, length: usize) -> Option<()> {
        datagram.packet.store_words(at, &self.rest, 0, length)
    }

    /// Takes the first datagram's header as the one that a run's others are compared with.
    #[inline(never)]
    pub fn begin_comparing(&mut self) {
        let fixed = &self.plan.fixed;
        let length = fixed.options_offset() + if fixed.has_options() { 2 } else { 0 };
        self.compared = core::array::from_fn(|index| bytes_before(length, index));
        self.compared[1] &= super::transit::BUT_THE_FLOW;
    }

    /// Fails unless a datagram differs from the first in nothing that a relay reads, and follows the one before it.
    #[inline(never)]
    pub fn compare(&self, number: usize) -> Option<()> {
        let head = |number: usize| &self.heads[core::hint::black_box(number) % MOST_IN_RUN];
        let (first, this) = (&self.heads[0], head(number));
        let differs = (0..MOST_COVERED).fold(0, |all, index| {
            // Otherwise the compiler would put all the words on the stack first.
            core::hint::black_box(all)
                | (first.words[FRONT_WORDS + index] ^ this.words[FRONT_WORDS + index]) & self.compared[index]
        });
        let is_next = this.front.counter > head(number - 1).front.counter && !this.front.is_last;
        (differs == 0 && is_next && this.front.covered == first.front.covered).then_some(())
    }
}
