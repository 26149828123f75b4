//! The memory that the program and the daemon share for a built-in tunnel: its hop keys, and the way to its peer.
//!
//! The daemon *lends* a key to a slot here, with its counter or its replay window. Both sides then work on those, with the
//! same atomic instructions. A program may still be running on another core when a slot changes hands. So each loan has a
//! number, which is part of every word that is changed, and an instruction that meets another loan's word has no effect
//! that matters. A slot that is not in use holds noise, so whatever a late reader finds there is a key that nobody has.
#![cfg_attr(not(any(bpf, clippy)), allow(dead_code, reason = "only the program uses some parts"))]

use core::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicU16, AtomicU32, AtomicU64};

use crate::hop::{COUNTERS, Keys};
use crate::state::{Apart, entry};

#[derive(Default)]
#[repr(C, align(64))]
pub struct BuiltIn {
    pub way: Way,
    /// The port that the peer's messages come to.
    pub port: AtomicU16,
    /// Which of the sealing slots is in use. The other keeps its key until no program can be in the middle of a run with it.
    pub sealing_now: AtomicU32,
    /// The index of the last message that might have been relayed, and the lower half of its time.
    pub(crate) last_message: Apart<AtomicU64>,
    pub sealing: [SealingSlot; 2],
    pub opening: [OpeningSlot; 2],
}

/// How frames reach the peer, as the host itself has just sent one.
#[derive(Default)]
#[repr(C)]
pub struct Way {
    /// A hash of the path that the daemon sends by, and of the one that the fields below are for.
    pub wanted: AtomicU64,
    found: AtomicU64,
    good_until: AtomicU64,
    pub(crate) device: AtomicU32,
    /// The same if XDP can send by it, and otherwise zero.
    pub device_for_xdp: AtomicU32,
    /// Two bytes that put the IP header at the start of a word, and then the Ethernet, IP and UDP headers.
    pub(crate) headers: [AtomicU64; 8],
}

impl Way {
    /// Lets the kernel send by this path until that time. A frame that is sent while the headers change may be lost.
    pub fn open(&self, path: u64, device: u32, headers: &[u8], until_us: u64) {
        let mut bytes = [0; 64];
        bytes[2..][..headers.len()].copy_from_slice(headers);
        for (word, &bytes) in self.headers.iter().zip(bytes.as_chunks().0) {
            word.store(u64::from_ne_bytes(bytes), Relaxed);
        }
        self.device.store(device, Relaxed);
        self.found.store(path, Release);
        self.good_until.store(until_us, Release);
    }

    pub fn close(&self) {
        self.good_until.store(0, Release);
    }

    pub fn takes_xdp(&self) -> bool {
        self.device_for_xdp.load(Relaxed) == self.device.load(Relaxed)
    }

    pub fn is_open(&self, now_us: u64) -> bool {
        now_us < self.good_until.load(Relaxed) && self.found.load(Relaxed) == self.wanted.load(Relaxed)
    }
}

/// One lending of a key to a slot: its number in the upper half, and the key's index. A slot that is not in use has index zero.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Loan(u64);

impl Loan {
    pub const fn index(self) -> u32 {
        self.0 as u32
    }

    /// Its number as the top byte of a word.
    const fn mark(self) -> u64 {
        self.0 >> 32 << 56
    }
}

const MARK: u64 = 0xff << 56;

#[derive(Default)]
#[repr(C)]
pub struct KeySlot {
    loan: AtomicU64,
    keys: [AtomicU64; 4],
}

impl KeySlot {
    pub fn loan(&self) -> Loan {
        Loan(self.loan.load(Relaxed))
    }

    /// The keys, if the loan has not ended.
    #[inline]
    pub fn keys(&self, loan: Loan) -> Option<Keys> {
        let keys = Keys(self.keys.each_ref().map(|word| word.load(Relaxed)));
        (self.loan() == loan).then_some(keys)
    }

    /// `prepare` writes what else belongs to the loan, before the program can see any of it.
    fn lend(&self, index: u32, keys: &Keys, prepare: impl FnOnce(Loan)) -> Loan {
        let loan = Loan((self.loan().0 | 0xffff_ffff).wrapping_add(1) | u64::from(index));
        self.write(keys);
        prepare(loan);
        self.loan.store(loan.0, SeqCst);
        loan
    }

    /// Ends any loan.
    pub fn end(&self, noise: &Keys) {
        self.loan.fetch_and(!0xffff_ffff, SeqCst);
        self.write(noise);
    }

    fn write(&self, keys: &Keys) {
        self.keys.iter().zip(keys.0).for_each(|(word, key)| word.store(key, SeqCst));
    }
}

#[derive(Default)]
#[repr(C)]
pub struct SealingSlot {
    pub key: KeySlot,
    /// The loan's mark, and the next counter.
    next: Apart<AtomicU64>,
}

impl SealingSlot {
    pub fn lend(&self, index: u32, keys: &Keys, next_counter: u64) -> Loan {
        self.key.lend(index, keys, |loan| self.next.0.store(loan.mark() | next_counter, SeqCst))
    }

    /// Ends the loan, and gives the next counter.
    pub fn take_back(&self, noise: &Keys) -> u64 {
        let next = self.next.0.swap(COUNTERS, SeqCst) & !MARK;
        self.key.end(noise);
        next
    }

    /// Takes so many counters, and gives the first.
    #[inline]
    pub fn reserve(&self, loan: Loan, count: u64) -> Option<u64> {
        let first = self.next.0.fetch_add(count, SeqCst) ^ loan.mark();
        (first <= COUNTERS - count).then_some(first)
    }

    /// How many counters have been taken.
    pub fn used(&self) -> u64 {
        self.next.0.load(Relaxed) & !MARK
    }
}

#[derive(Default)]
#[repr(C)]
pub struct OpeningSlot {
    pub key: KeySlot,
    pub window: Window,
}

impl OpeningSlot {
    pub fn lend(&self, index: u32, keys: &Keys, window: &Window) -> Loan {
        let pairs = self.window.0.iter().zip(&window.0);
        self.key.lend(index, keys, |loan| {
            pairs.for_each(|(ours, theirs)| ours.store(loan.mark() | theirs.load(Relaxed), Relaxed));
        })
    }

    /// Ends the loan, and moves what its window remembers into this one.
    pub fn take_back(&self, noise: &Keys, window: &Window) {
        for (ours, theirs) in self.window.0.iter().zip(&window.0) {
            theirs.store(ours.swap(u64::MAX, SeqCst) & !MARK, Relaxed);
        }
        self.key.end(noise);
    }
}

/// Remembers which of a key's last 32,768 counters have been accepted. It is a ring of words, each with the loan's mark, the
/// lap of the ring that it is in, and a bit for each of 32 counters. A window that is not lent has the default loan.
#[repr(C)]
pub struct Window([AtomicU64; Self::WORDS]);

impl Default for Window {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; _])
    }
}

impl Window {
    const WORDS: usize = 1024;

    /// The counter's word as it is, and as it would be with the counter noted. It fails if the counter is not new.
    #[inline]
    fn noted(&self, loan: Loan, counter: u64) -> Option<(&AtomicU64, u64, u64)> {
        let (word, bit) = (entry(&self.0, counter / 32), 1 << (counter % 32));
        let (old, lap) = (word.load(Relaxed), loan.mark() | (counter / 32 / Self::WORDS as u64) << 32);
        // A word of an earlier lap is smaller than any of this one.
        let kept = old.max(lap);
        (old & MARK == loan.mark() && kept >> 32 == lap >> 32 && kept & bit == 0).then_some((
            word,
            old,
            kept | bit,
        ))
    }

    #[inline]
    pub(crate) fn is_new(&self, loan: Loan, counter: u64) -> bool {
        self.noted(loan, counter).is_some()
    }

    /// Notes the counter of an authentic message, and says whether it is new. Other cores' counters cannot make it fail,
    /// as the program could not try again without bound. The daemon must not use it: if a thread lost its core between
    /// these instructions, it might set a bit of a later lap or loan.
    #[inline]
    pub(crate) fn admit_in_kernel(&self, loan: Loan, counter: u64) -> bool {
        let Some((word, old, new)) = self.noted(loan, counter) else { return false };
        let (lap, bit) = (new >> 32 << 32, 1 << (counter % 32));
        if old < lap {
            _ = word.compare_exchange(old, lap, SeqCst, Relaxed);
        }
        word.fetch_or(bit, SeqCst) & (u64::MAX << 32 | bit) == lap
    }

    /// Notes the counter of an authentic message, and says whether it is new. It gives no answer if another core has
    /// changed the word meanwhile, and may then be asked again.
    #[inline]
    pub fn try_admit(&self, loan: Loan, counter: u64) -> Option<bool> {
        let Some((word, old, new)) = self.noted(loan, counter) else { return Some(false) };
        word.compare_exchange(old, new, SeqCst, Relaxed).is_ok().then_some(true)
    }
}
