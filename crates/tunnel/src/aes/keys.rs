//! Seals and opens messages with the keys that follow from one agreed secret.
//!
//! A message's counter picks its key as well as its nonce. So keys change within their limit of use with nothing said
//! between the ends, whatever is lost or reordered.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use neap_sys::Wiped;
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};

use super::window::ReplayWindow;
use crate::message::{HEADER, Refused, TAG};

/// Half of the 2^23 that RFC 9001, 6.6 allows.
const MESSAGES_PER_KEY: u64 = 1 << 22;
/// A secret is replaced after this many messages have failed to open. RFC 9001, 6.6 allows 2^52, which cannot arrive
/// in the seconds for which the old one is then kept.
const MOST_FORGERIES: u64 = 1 << 32;
/// WireGuard's type for a transport message.
const TRANSPORT: [u8; 4] = [4, 0, 0, 0];

pub(super) fn secret(answer: &[u8], shared: &[u8]) -> Prk {
    Salt::new(HKDF_SHA256, answer).extract(shared)
}

struct Phase {
    number: u64,
    key: Wiped<LessSafeKey>,
}

impl Phase {
    #[cold]
    fn derive(secret: &Prk, number: u64) -> Self {
        let info = [b"neap key".as_slice(), &number.to_be_bytes()];
        let key = secret.expand(&info, &AES_256_GCM).expect("a key is no longer than a hash");
        Self { number, key: Wiped::new(LessSafeKey::new(key.into())) }
    }
}

struct KeySchedule {
    secret: Wiped<Prk>,
    /// Only a cache: any phase's key is one derivation away.
    latest: ArcSwap<Phase>,
}

impl KeySchedule {
    fn new(secret: Prk) -> Self {
        Self { latest: ArcSwap::from_pointee(Phase::derive(&secret, 0)), secret: Wiped::new(secret) }
    }

    /// Lends out the key and nonce of a counter. A new key is kept only if `work` succeeds, so a forgery evicts nothing.
    #[inline]
    fn with<T>(&self, counter: u64, work: impl FnOnce(&LessSafeKey, Nonce) -> Option<T>) -> Option<T> {
        let (number, latest) = (counter / MESSAGES_PER_KEY, self.latest.load());
        let mut nonce = [0; NONCE_LEN];
        nonce[4..].copy_from_slice(&counter.to_le_bytes());
        let nonce = Nonce::assume_unique_for_key(nonce);
        if number == latest.number {
            return work(&latest.key, nonce);
        }
        let phase = Phase::derive(&self.secret, number);
        let result = work(&phase.key, nonce)?;
        if number > latest.number {
            self.latest.store(Arc::new(phase));
        }
        Some(result)
    }
}

/// The sending end of a secret. There is only ever one, and any number of threads may seal with it at once.
pub struct SealingKey {
    index: u32,
    next_counter: AtomicU64,
    schedule: KeySchedule,
}

impl SealingKey {
    pub(super) fn new(index: u32, secret: Prk) -> Self {
        Self { index, next_counter: AtomicU64::new(0), schedule: KeySchedule::new(secret) }
    }

    /// Seals messages of `stride` bytes in place, as [`frame`](crate::frame) has made them.
    pub fn seal(&self, messages: &mut [u8], stride: usize) -> bool {
        let first = self.next_counter.fetch_add(messages.len().div_ceil(stride) as u64, Relaxed);
        messages.chunks_mut(stride).zip(first..).all(|(message, counter)| {
            let (header, rest) = message.split_at_mut(HEADER);
            let (frame, tag) = rest.split_at_mut(rest.len() - TAG);
            header[..4].copy_from_slice(&TRANSPORT);
            header[4..8].copy_from_slice(&self.index.to_le_bytes());
            header[8..].copy_from_slice(&counter.to_le_bytes());
            self.schedule
                .with(counter, |key, nonce| {
                    key.seal_in_place_separate_tag(nonce, Aad::from(header), frame).ok()
                })
                .inspect(|made| tag.copy_from_slice(made.as_ref()))
                .is_some()
        })
    }
}

/// The receiving end of a secret.
pub(crate) struct OpeningKey {
    schedule: KeySchedule,
    window: Mutex<ReplayWindow>,
    forgeries: AtomicU64,
}

impl OpeningKey {
    pub(super) fn new(secret: Prk) -> Self {
        Self { schedule: KeySchedule::new(secret), window: Mutex::default(), forgeries: AtomicU64::new(0) }
    }

    /// Opens a transport message in place, and gives its frame.
    pub fn open<'a>(&self, message: &'a mut [u8]) -> Result<&'a mut [u8], Refused> {
        let (header, sealed) = message.split_first_chunk_mut::<HEADER>().ok_or(Refused::Unauthentic)?;
        let counter = u64::from_le_bytes(*header.last_chunk().expect("the counter ends the header"));
        let opened = self
            .schedule
            .with(counter, |key, nonce| key.open_in_place(nonce, Aad::from(header), sealed).ok());
        let Some(frame) = opened else {
            self.forgeries.fetch_add(1, Relaxed);
            return Err(Refused::Unauthentic);
        };
        if self.window.lock().admit(counter) { Ok(frame) } else { Err(Refused::Replayed) }
    }

    pub(super) fn has_met_too_many_forgeries(&self) -> bool {
        self.forgeries.load(Relaxed) >= MOST_FORGERIES
    }

    #[cfg(test)]
    pub(super) fn count_all_forgeries_but_one(&self) {
        self.forgeries.store(MOST_FORGERIES - 1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;

    const INDEX: u32 = 0x0038_01ff;
    const SIZE: usize = 64;

    /// With the inputs of the test vectors in `docs/wire/encryption.md`.
    fn ends(counter: u64) -> (SealingKey, OpeningKey) {
        let answer = [&[0x73, 0x80][..], &[1; 32], &[2; 32], &INDEX.to_le_bytes()].concat();
        let sealing = SealingKey::new(INDEX, secret(&answer, &[3; 32]));
        sealing.next_counter.store(counter, Relaxed);
        (sealing, OpeningKey::new(secret(&answer, &[3; 32])))
    }

    fn sealed(key: &SealingKey, count: usize) -> Vec<u8> {
        let mut messages = Vec::new();
        (0..count).for_each(|_| frame(&mut messages, |out| out.extend([0x80, 1, 2, 3])));
        assert!(key.seal(&mut messages, SIZE));
        messages
    }

    /// The page's vectors were made with OpenSSL.
    #[test]
    fn messages_match_the_published_test_vectors() {
        for counter in [0, MESSAGES_PER_KEY - 1, MESSAGES_PER_KEY] {
            let hex: Vec<_> = sealed(&ends(counter).0, 1).iter().map(|byte| format!("{byte:02x}")).collect();
            let row = format!("| {counter} | `{}` |", hex.concat());
            assert!(include_str!("../../../../docs/wire/encryption.md").contains(&row), "{row}");
        }
    }

    #[test]
    fn threads_seal_across_a_change_of_key_and_each_message_opens_once_in_any_order() {
        let (sealing, opening) = ends(MESSAGES_PER_KEY - 50_001);
        let mut runs: Vec<_> = std::thread::scope(|scope| {
            let threads =
                [(); 4].map(|_| scope.spawn(|| (0..5000).map(|_| sealed(&sealing, 5)).collect::<Vec<_>>()));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        for message in runs.iter_mut().rev().flat_map(|run| run.chunks_mut(SIZE)) {
            assert_eq!(opening.open(&mut message.to_vec()).unwrap()[4..8], [0x80, 1, 2, 3]);
            assert_eq!(opening.open(message), Err(Refused::Replayed));
        }
        assert_eq!([&sealing.schedule, &opening.schedule].map(|it| it.latest.load().number), [1, 1]);
    }

    #[test]
    fn the_loss_of_whole_phases_costs_no_later_message() {
        let (sealing, opening) = ends(1000 * MESSAGES_PER_KEY);
        assert!(opening.open(&mut sealed(&sealing, 1)).is_ok());
    }

    #[test]
    fn a_change_to_any_bit_is_refused_and_moves_neither_key_nor_window() {
        let (sealing, opening) = ends(0);
        let mut message = sealed(&sealing, 1);
        for bit in 0..8 * SIZE {
            let mut forged = message.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opening.open(&mut forged), Err(Refused::Unauthentic));
            assert_eq!(opening.open(&mut message.clone()[..bit / 8]), Err(Refused::Unauthentic));
        }
        assert_eq!(opening.schedule.latest.load().number, 0);
        assert!(opening.open(&mut message).is_ok());
    }
}
