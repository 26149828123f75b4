//! The *hop message*, in which a packet that is sealed from end to end crosses a built-in tunnel. Only its header is hidden
//! and authenticated, and its payload has a checksum under the same tag. `docs/wire/hop.md` specifies it.
//!
//! The daemon and the kernel both run this code. A message is handled as little-endian words of eight bytes.

use crate::siphash::SipHash;

/// The bytes in front of the datagram.
pub const FRONT: usize = 24;
/// A hop message is as long as WireGuard's message for a datagram that is shorter by so many bytes.
pub const SAVED: usize = 12;
/// A key's counters are under this.
pub const COUNTERS: u64 = 1 << 39;

/// WireGuard's type for a transport message.
pub(crate) const TRANSPORT: u32 = 4;
/// The lowest byte of a hop key's index says whether the receiver's kernel relays the key's messages.
pub const FOR_KERNEL: u8 = 0xfe;
pub const FOR_DAEMON: u8 = 0xfc;
/// No main tunnel's index has this bit, and no lane's reaches those bytes.
const LANE: u32 = 1 << 19;

/// The length of the message for a datagram of this length.
pub const fn message_length(datagram: usize) -> usize {
    (FRONT + datagram).next_multiple_of(16)
}

pub const fn is_hop_index(index: u32) -> bool {
    index & LANE != 0 && index as u8 | FOR_KERNEL ^ FOR_DAEMON == FOR_KERNEL
}

/// Eight bytes of a message. The kernel can read them at once only as an aligned number, which the daemon's buffers lack.
pub trait Word: Copy {
    fn get(self) -> u64;
    fn of(number: u64) -> Self;
}

impl Word for u64 {
    fn get(self) -> u64 {
        self.to_le()
    }

    fn of(number: u64) -> Self {
        number.to_le()
    }
}

impl Word for [u8; 8] {
    fn get(self) -> u64 {
        u64::from_le_bytes(self)
    }

    fn of(number: u64) -> Self {
        number.to_le_bytes()
    }
}

/// What a message says in front of its datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Front {
    /// The receiver's number for the key.
    pub index: u32,
    pub counter: u64,
    /// The receiver is the packet's destination, so its kernel need not look further.
    pub is_last: bool,
    /// That of the datagram.
    pub length: u16,
    /// How many of the datagram's words are masked and authenticated.
    pub covered: u8,
    pub tag: u64,
}

impl Front {
    /// Refuses what is no hop message of `length` bytes. Nothing in it has been authenticated.
    #[inline]
    pub fn read([first, second, tag]: [impl Word; 3], length: usize) -> Option<Self> {
        let (first, second) = (first.get(), second.get());
        let front = Self {
            index: (first >> 32) as u32,
            counter: second % COUNTERS,
            is_last: second & COUNTERS != 0,
            length: (second >> 40) as u16,
            covered: (second >> 56) as u8,
            tag: tag.get(),
        };
        let adds_up = message_length(front.length.into()) == length && front.rest_offset() <= length;
        (first as u32 == TRANSPORT && is_hop_index(front.index) && adds_up).then_some(front)
    }

    #[inline]
    pub fn words<W: Word>(self) -> [W; 3] {
        let first = u64::from(self.index) << 32 | u64::from(TRANSPORT);
        [first, u64::from(self.covered) << 56 | self.nonce_and_length(), self.tag].map(W::of)
    }

    /// Where in the message the covered words end.
    pub const fn rest_offset(self) -> usize {
        FRONT + 8 * self.covered as usize
    }

    fn nonce(self) -> u64 {
        self.counter | (u64::from(self.is_last) * COUNTERS)
    }

    fn nonce_and_length(self) -> u64 {
        u64::from(self.length) << 40 | self.nonce()
    }
}

/// Fletcher's checksum of 64 bits, over what follows the covered words. Unlike UDP's, it also notices words that have
/// changed places. No datagram is long enough for its sums to overflow.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Checksum {
    sum: u64,
    sum_of_sums: u64,
}

/// For each place in a block, adds up the words and their high halves, and then those sums. The sums of whole words wrap.
/// The compiler uses vectors only while the sums are in memory, so this is never inlined.
#[cfg(not(bpf))]
#[inline(never)]
fn sum_lanes(blocks: &[[[u8; 8]; 4]], [wholes, highs, sums_of_wholes, sums_of_highs]: &mut [[u64; 4]; 4]) {
    let add = |sums: &mut [u64; 4], more: [u64; 4]| {
        (0..4).for_each(|lane| sums[lane] = sums[lane].wrapping_add(more[lane]));
    };
    for block in blocks {
        let words = block.map(u64::from_le_bytes);
        add(wholes, words);
        add(highs, words.map(|it| it >> 32));
        add(sums_of_wholes, *wholes);
        add(sums_of_highs, *highs);
    }
}

impl Checksum {
    #[inline]
    pub fn add(&mut self, half_word: u32) {
        self.sum = self.sum.wrapping_add(half_word.into());
        self.sum_of_sums = self.sum_of_sums.wrapping_add(self.sum);
    }

    /// That of these words. Adding them one by one would wait for each sum, so this sums every eighth half apart, which the
    /// compiler does in vectors.
    #[cfg(not(bpf))]
    pub fn of(words: &[[u8; 8]]) -> Self {
        let (blocks, rest) = words.as_chunks::<4>();
        let mut sums = [[0; 4]; 4];
        sum_lanes(blocks, &mut sums);
        let [wholes, highs, sums_of_wholes, sums_of_highs] = sums;
        let mut checksum = Self::default();
        for lane in 0..4 {
            let both = |whole: u64, high: u64| whole.wrapping_sub(high << 32) + high;
            let sum = both(wholes[lane], highs[lane]);
            checksum.sum += sum;
            // A half is in one sum fewer for each that comes before it in its block.
            checksum.sum_of_sums +=
                8 * both(sums_of_wholes[lane], sums_of_highs[lane]) - 2 * lane as u64 * sum - highs[lane];
        }
        rest.as_flattened().as_chunks().0.iter().for_each(|&half| checksum.add(u32::from_le_bytes(half)));
        checksum
    }

    /// Takes back so many words of zeros, which were the last to be added.
    #[inline]
    pub fn remove_zeros(&mut self, words: usize) {
        self.sum_of_sums -= 2 * words as u64 * self.sum;
    }

    /// Folded to 16 bits, this is the words' share of a UDP checksum.
    pub fn plain_sum(self) -> u64 {
        self.sum
    }

    #[inline]
    fn value(self) -> u64 {
        // The kernel would divide for `% 0xffff_ffff`.
        let fold = |sum: u64| (sum >> 32) + (sum & 0xffff_ffff);
        let [high, low] = [self.sum_of_sums, self.sum]
            .map(|sum| fold(fold(sum)))
            .map(|sum| (fold(sum + 1) - 1) & 0xffff_ffff);
        high << 32 | low
    }
}

/// The two keys of one direction of a tunnel: the first two words make masks, and the others tags.
#[derive(Clone, Copy)]
pub struct Keys(pub [u64; 4]);

impl Keys {
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(core::array::from_fn(|at| bytes.as_chunks().0[at].get()))
    }

    /// Masks the covered words, or unmasks them. No two messages may be masked with one counter.
    #[inline]
    pub fn mask<W: Word>(&self, front: Front, covered: &mut [W]) {
        let [key @ .., _, _] = self.0;
        for (block, words) in covered.chunks_mut(2).enumerate() {
            let mut output = SipHash::wide(key).end((block as u64) << 40 | front.nonce(), 6);
            let mut words = words.iter_mut();
            let Some(first) = words.next() else { break };
            *first = W::of(first.get() ^ output.first());
            let Some(second) = words.next() else { break };
            *second = W::of(second.get() ^ output.second());
        }
    }

    /// That of a message whose covered words are masked.
    #[inline]
    pub fn tag(&self, front: Front, covered: &[impl Word], rest: Checksum) -> u64 {
        let [_, _, key @ ..] = self.0;
        let mut hash = SipHash::narrow(key);
        covered.iter().for_each(|word| hash.add(word.get()));
        hash.add(rest.value());
        hash.end(front.nonce_and_length(), 8 * covered.len() + 15).first()
    }
}
