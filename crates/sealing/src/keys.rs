//! The two directions of a session, and the trailer by which a packet names its key.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use neap_cipher::{Cipher, KeySchedule, ReplayWindow, TAG};
use ring::hkdf::{HKDF_SHA256, Prk};
use zeroize::Zeroizing;

/// A trailer has the session in two bytes, the counter in four, and the tag.
pub const TRAILER: usize = 6 + TAG;
/// A key is replaced from here on. The rest of the trailer's counters last three minutes at ten million packets a second.
const WORN: u64 = 1 << 31;

pub type Trailer = [u8; TRAILER];
/// The receiver's name for one of its sessions with the sender.
pub(crate) type SessionId = u16;
pub(crate) type Secret = Zeroizing<[u8; 32]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refused {
    /// This node has no such session with the ingress.
    Unknown,
    Unauthentic,
    Replayed,
}

pub(crate) fn session_of(trailer: &Trailer) -> SessionId {
    u16::from_be_bytes([trailer[0], trailer[1]])
}

/// Gives the packet's counter, if it is authentic.
#[inline]
fn decrypt(schedule: &KeySchedule, bound: &[u8], payload: &mut [u8], trailer: &Trailer) -> Option<u64> {
    let [_, _, a, b, c, d, tag @ ..] = trailer;
    let counter = u32::from_be_bytes([*a, *b, *c, *d]).into();
    schedule.open(counter, bound, payload, tag).then_some(counter)
}

fn schedule(cipher: Cipher, secret: &Secret) -> KeySchedule {
    KeySchedule::new(cipher, Prk::new_less_safe(HKDF_SHA256, &**secret))
}

/// Any number of threads may seal with it at once.
pub struct SealingKey {
    pub(crate) session: SessionId,
    /// It is kept only to be handed over.
    pub(crate) secret: Secret,
    /// The nonce has all its bits. So a key that outran the trailer's would make useless packets, but repeat no nonce.
    next_counter: AtomicU64,
    schedule: KeySchedule,
}

impl SealingKey {
    pub(crate) fn new(session: SessionId, cipher: Cipher, secret: Secret, first_counter: u64) -> Self {
        Self { session, next_counter: first_counter.into(), schedule: schedule(cipher, &secret), secret }
    }

    /// Gives the counter from which a successor may seal. A thread that still seals here gets counters that no trailer can
    /// name, in a range that follows from that one. So no two runs have any in common. A key that is worn is not handed on.
    pub(crate) fn close(&self) -> Option<u64> {
        let apart = |next: u64| (next < WORN).then_some(1 << 63 | next << 32);
        self.next_counter.fetch_update(Relaxed, Relaxed, apart).ok().map(|next| next + 1)
    }

    /// Encrypts in place. The trailer also vouches for `bound`, which is not empty.
    #[inline]
    pub fn seal(&self, bound: &[u8], payload: &mut [u8]) -> Trailer {
        let (counter, mut trailer) = (self.next_counter.fetch_add(1, Relaxed), [0; TRAILER]);
        trailer[..2].copy_from_slice(&self.session.to_be_bytes());
        trailer[2..6].copy_from_slice(&(counter as u32).to_be_bytes());
        trailer[6..].copy_from_slice(&self.schedule.seal(counter, bound, payload));
        trailer
    }

    pub(crate) fn reopen(&self, bound: &[u8], payload: &mut [u8], trailer: &Trailer) -> bool {
        decrypt(&self.schedule, bound, payload, trailer).is_some()
    }

    #[inline]
    pub(crate) fn used(&self) -> u64 {
        self.next_counter.load(Relaxed)
    }

    #[inline]
    pub(crate) fn is_worn(&self) -> bool {
        self.used() >= WORN
    }

    #[cfg(test)]
    pub(crate) fn wear_out(&self) {
        self.next_counter.store(WORN, Relaxed);
    }
}

pub(crate) struct OpeningKey {
    pub session: SessionId,
    pub cipher: Cipher,
    /// It is kept only to be handed over.
    pub secret: Secret,
    pub window: ReplayWindow,
    schedule: KeySchedule,
    has_opened: AtomicBool,
}

impl OpeningKey {
    pub fn new(session: SessionId, cipher: Cipher, secret: Secret, window: ReplayWindow) -> Self {
        Self {
            session,
            cipher,
            schedule: schedule(cipher, &secret),
            secret,
            window,
            has_opened: false.into(),
        }
    }

    /// Says whether this was the first packet that the key has opened.
    #[inline]
    pub fn open(&self, bound: &[u8], payload: &mut [u8], trailer: &Trailer) -> Result<bool, Refused> {
        let counter = decrypt(&self.schedule, bound, payload, trailer).ok_or(Refused::Unauthentic)?;
        if !self.window.admit(counter) {
            return Err(Refused::Replayed);
        }
        Ok(!self.has_opened() && !self.has_opened.swap(true, Relaxed))
    }

    /// Only this shows that the other end has the session too.
    #[inline]
    pub fn has_opened(&self) -> bool {
        self.has_opened.load(Relaxed)
    }
}
