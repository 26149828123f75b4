//! AES-256-GCM for data, between hosts whose processors have instructions for it. `docs/wire/encryption.md` specifies it.
//!
//! The two ends [agree](crate::agreement) on a secret for one direction inside the main WireGuard tunnel, which goes on
//! carrying all control packets. Messages keep WireGuard's layout, and their index tells the cipher.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_cipher::{Cipher, KeySchedule, ReplayWindow};
use ring::hkdf::Prk;

use crate::agreement::Suite;
use crate::message::{HEADER, Refused, TAG};

/// A secret is replaced after this many messages have failed to open. RFC 9001, 6.6 allows 2^52, which cannot arrive
/// in the seconds for which the old one is then kept.
const MOST_FORGERIES: u64 = 1 << 32;
/// WireGuard's type for a transport message.
const TRANSPORT: [u8; 4] = [4, 0, 0, 0];

pub(crate) struct Aes;

impl Suite for Aes {
    const NAME: u8 = 0x80;
    type SealingKey = SealingKey;
    type OpeningKey = OpeningKey;

    fn sealing_key(index: u32, secret: Prk) -> SealingKey {
        SealingKey::new(index, secret)
    }

    fn opening_key(_: u32, secret: Prk) -> OpeningKey {
        OpeningKey::new(secret)
    }

    fn is_worn(key: &OpeningKey) -> bool {
        key.forgeries.load(Relaxed) >= MOST_FORGERIES
    }
}

/// The sending end of a secret. There is only ever one, and any number of threads may seal with it at once.
pub struct SealingKey {
    index: u32,
    next_counter: AtomicU64,
    schedule: KeySchedule,
}

impl SealingKey {
    fn new(index: u32, secret: Prk) -> Self {
        Self { index, next_counter: AtomicU64::new(0), schedule: KeySchedule::new(Cipher::Aes, secret) }
    }

    /// Seals messages of `stride` bytes in place, as [`frame`](crate::frame) has made them.
    pub fn seal(&self, messages: &mut [u8], stride: usize) -> bool {
        let first = self.next_counter.fetch_add(messages.len().div_ceil(stride) as u64, Relaxed);
        messages.chunks_mut(stride).zip(first..).for_each(|(message, counter)| {
            let (header, rest) = message.split_at_mut(HEADER);
            let (frame, tag) = rest.split_at_mut(rest.len() - TAG);
            header[..4].copy_from_slice(&TRANSPORT);
            header[4..8].copy_from_slice(&self.index.to_le_bytes());
            header[8..].copy_from_slice(&counter.to_le_bytes());
            tag.copy_from_slice(&self.schedule.seal(counter, header, frame));
        });
        true
    }
}

/// The receiving end of a secret.
pub(crate) struct OpeningKey {
    schedule: KeySchedule,
    window: ReplayWindow,
    forgeries: AtomicU64,
}

impl OpeningKey {
    fn new(secret: Prk) -> Self {
        Self {
            schedule: KeySchedule::new(Cipher::Aes, secret),
            window: ReplayWindow::default(),
            forgeries: AtomicU64::new(0),
        }
    }

    /// Opens a transport message in place, and gives its frame.
    pub fn open<'a>(&self, message: &'a mut [u8]) -> Result<&'a mut [u8], Refused> {
        let (header, sealed) = message.split_first_chunk_mut::<HEADER>().ok_or(Refused::Unauthentic)?;
        let counter = u64::from_le_bytes(*header.last_chunk().expect("the counter ends the header"));
        let (frame, tag) = sealed.split_last_chunk_mut().ok_or(Refused::Unauthentic)?;
        if !self.schedule.open(counter, header, frame, tag) {
            self.forgeries.fetch_add(1, Relaxed);
            return Err(Refused::Unauthentic);
        }
        if self.window.admit(counter) { Ok(frame) } else { Err(Refused::Replayed) }
    }

    #[cfg(test)]
    pub(super) fn count_all_forgeries_but_one(&self) {
        self.forgeries.store(MOST_FORGERIES - 1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use neap_cipher::MESSAGES_PER_KEY;

    use super::*;
    use crate::agreement::secret;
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
            assert!(include_str!("../../../docs/wire/encryption.md").contains(&row), "{row}");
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
    }

    #[test]
    fn the_loss_of_whole_phases_costs_no_later_message() {
        let (sealing, opening) = ends(1000 * MESSAGES_PER_KEY);
        assert!(opening.open(&mut sealed(&sealing, 1)).is_ok());
    }

    #[test]
    fn a_change_to_any_bit_is_refused_and_does_not_move_the_window() {
        let (sealing, opening) = ends(0);
        let mut message = sealed(&sealing, 1);
        for bit in 0..8 * SIZE {
            let mut forged = message.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opening.open(&mut forged), Err(Refused::Unauthentic));
            assert_eq!(opening.open(&mut message.clone()[..bit / 8]), Err(Refused::Unauthentic));
        }
        assert!(opening.open(&mut message).is_ok());
    }
}
