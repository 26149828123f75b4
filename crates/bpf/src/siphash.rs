//! SipHash-2-4, as Aumasson and Bernstein define it, over whole words. The libraries take bytes one by one through a buffer,
//! which the kernel's verifier cannot follow.

pub struct SipHash {
    state: [u64; 4],
    /// What tells the variant with 128 bits of output from that with 64, as the output begins.
    variant: u64,
}

/// A hash whose input has ended.
pub struct Output(SipHash);

impl SipHash {
    /// With 64 bits of output.
    #[inline]
    pub fn narrow([first, second]: [u64; 2]) -> Self {
        let [a, b, c, d] = [*b"somepseu", *b"dorandom", *b"lygenera", *b"tedbytes"].map(u64::from_be_bytes);
        Self { state: [first ^ a, second ^ b, first ^ c, second ^ d], variant: 0xff }
    }

    /// With 128 bits of output.
    #[inline]
    pub fn wide(key: [u64; 2]) -> Self {
        let [a, b, c, d] = Self::narrow(key).state;
        Self { state: [a, b ^ 0xee, c, d], variant: 0xee }
    }

    #[inline]
    pub fn add(&mut self, word: u64) {
        self.state[3] ^= word;
        self.two_rounds();
        self.state[0] ^= word;
    }

    /// Takes the input's last bytes, of which there are under eight, and its whole length.
    #[inline]
    pub fn end(mut self, last: u64, length: usize) -> Output {
        self.add((length as u64) << 56 | last);
        Output(self)
    }

    #[inline]
    fn two_rounds(&mut self) {
        let [a, b, c, d] = &mut self.state;
        for _ in 0..2 {
            (*a, *c) = (a.wrapping_add(*b), c.wrapping_add(*d));
            (*b, *d) = (b.rotate_left(13) ^ *a, d.rotate_left(16) ^ *c);
            (*a, *c) = (a.rotate_left(32).wrapping_add(*d), c.wrapping_add(*b));
            (*b, *d) = (b.rotate_left(17) ^ *c, d.rotate_left(21) ^ *a);
            *c = c.rotate_left(32);
        }
    }

    #[inline]
    fn squeeze(&mut self) -> u64 {
        self.two_rounds();
        self.two_rounds();
        let [a, b, c, d] = self.state;
        a ^ b ^ c ^ d
    }
}

impl Output {
    #[inline]
    pub fn first(&mut self) -> u64 {
        self.0.state[2] ^= self.0.variant;
        self.0.squeeze()
    }

    /// Only the wide variant has this, after the first.
    #[inline]
    pub fn second(mut self) -> u64 {
        self.0.state[1] ^= 0xdd;
        self.0.squeeze()
    }
}

#[cfg(test)]
mod tests {
    use siphasher::{sip, sip128};

    use super::*;

    const KEY: [u64; 2] = [0x0706_0504_0302_0100, 0x0f0e_0d0c_0b0a_0908];

    fn ended(mut hash: SipHash, input: &[u8]) -> Output {
        let (words, last) = input.as_chunks();
        words.iter().for_each(|&word| hash.add(u64::from_le_bytes(word)));
        hash.end(last.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), input.len())
    }

    #[test]
    fn it_gives_the_papers_vector_and_agrees_with_a_library_at_every_length() {
        let bytes: [u8; 600] = core::array::from_fn(|at| at as u8);
        assert_eq!(ended(SipHash::narrow(KEY), &bytes[..15]).first(), 0xa129_ca61_49be_45e5);
        for input in (0..bytes.len()).map(|length| &bytes[..length]) {
            let narrow = sip::SipHasher24::new_with_keys(KEY[0], KEY[1]).hash(input);
            assert_eq!(ended(SipHash::narrow(KEY), input).first(), narrow);
            let (wide, mut ours) = (
                sip128::SipHasher24::new_with_keys(KEY[0], KEY[1]).hash(input),
                ended(SipHash::wide(KEY), input),
            );
            assert_eq!([ours.first(), ours.second()], [wide.h1, wide.h2]);
        }
    }
}
