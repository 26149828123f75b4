//! Seals and opens messages with the keys that follow from one agreed secret.
//!
//! A message's counter picks its key as well as its nonce. So keys change within their limit of use with nothing said
//! between the ends, whatever is lost or reordered.

use std::sync::Arc;

use arc_swap::ArcSwap;
use ring::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::Prk;

use crate::wiped::Wiped;

/// Half of the 2^23 that RFC 9001, 6.6 allows.
pub const MESSAGES_PER_KEY: u64 = 1 << 22;
pub const TAG: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cipher {
    /// AES-256-GCM.
    Aes,
    /// ChaCha20-Poly1305.
    ChaCha,
}

/// Whether the processor has the instructions without which AES-GCM is slower than ChaCha20-Poly1305.
pub fn has_aes() -> bool {
    cfg_select! {
        target_arch = "x86_64" => {
            std::arch::is_x86_feature_detected!("aes") && std::arch::is_x86_feature_detected!("pclmulqdq")
        }
        target_arch = "aarch64" => {
            std::arch::is_aarch64_feature_detected!("aes") && std::arch::is_aarch64_feature_detected!("pmull")
        }
        _ => { false }
    }
}

struct Phase {
    number: u64,
    key: Wiped<LessSafeKey>,
}

impl Phase {
    #[cold]
    fn derive(cipher: Cipher, secret: &Prk, number: u64) -> Self {
        let algorithm = match cipher {
            Cipher::Aes => &AES_256_GCM,
            Cipher::ChaCha => &CHACHA20_POLY1305,
        };
        let info = [b"neap key".as_slice(), &number.to_be_bytes()];
        let key = secret.expand(&info, algorithm).expect("a key is no longer than a hash");
        Self { number, key: Wiped::new(LessSafeKey::new(key.into())) }
    }
}

pub struct KeySchedule {
    cipher: Cipher,
    secret: Wiped<Prk>,
    /// Only a cache: any phase's key is one derivation away.
    latest: ArcSwap<Phase>,
}

impl KeySchedule {
    pub fn new(cipher: Cipher, secret: Prk) -> Self {
        let latest = ArcSwap::from_pointee(Phase::derive(cipher, &secret, 0));
        Self { cipher, secret: Wiped::new(secret), latest }
    }

    /// Encrypts in place, and gives the tag, which also covers `bound`. The caller must never use a counter twice.
    #[inline]
    pub fn seal(&self, counter: u64, bound: &[u8], payload: &mut [u8]) -> [u8; TAG] {
        let seal = |key: &LessSafeKey, nonce| {
            key.seal_in_place_separate_tag(nonce, Aad::from(bound), payload).ok()?.as_ref().try_into().ok()
        };
        self.with(counter, seal).expect("a datagram is far shorter than the cipher's limit")
    }

    /// Decrypts in place, and says whether the message is authentic. The payload of one that is not is spoilt.
    #[inline]
    #[must_use]
    pub fn open(&self, counter: u64, bound: &[u8], payload: &mut [u8], tag: &[u8; TAG]) -> bool {
        let open = |key: &LessSafeKey, nonce| {
            key.open_in_place_separate_tag(nonce, Aad::from(bound), (*tag).into(), payload, 0..)
                .ok()
                .map(drop)
        };
        self.with(counter, open).is_some()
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
        let phase = Phase::derive(self.cipher, &self.secret, number);
        let result = work(&phase.key, nonce)?;
        if number > latest.number {
            self.latest.store(Arc::new(phase));
        }
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use ring::hkdf::HKDF_SHA256;

    use super::*;

    #[test]
    fn only_an_authentic_message_of_a_later_phase_replaces_the_key_that_is_kept() {
        for cipher in [Cipher::Aes, Cipher::ChaCha] {
            let [sender, receiver] =
                [(); 2].map(|()| KeySchedule::new(cipher, Prk::new_less_safe(HKDF_SHA256, &[1; 32])));
            let deliver = |counter, bound: &[u8]| {
                let mut payload = *b"data";
                let tag = sender.seal(counter, b"header", &mut payload);
                let is_opened = receiver.open(counter, bound, &mut payload, &tag) && payload == *b"data";
                (is_opened, receiver.latest.load().number)
            };
            assert_eq!(deliver(9 * MESSAGES_PER_KEY, b"forged"), (false, 0));
            assert_eq!(deliver(MESSAGES_PER_KEY, b"header"), (true, 1));
            assert_eq!(deliver(MESSAGES_PER_KEY - 1, b"header"), (true, 1));
        }
    }
}
