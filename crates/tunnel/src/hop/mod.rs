//! Hop messages, which carry packets that are sealed from end to end without encrypting them again. `docs/wire/hop.md`
//! specifies them, and [`neap_bpf::hop`] has the part that the kernel runs too.
//!
//! The secrets are [agreed](crate::agreement) as those for AES are. If the node's kernel relays, the control thread lends
//! it the keys that are in use, and takes each back when the agreement retires it.

mod keys;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};

use arc_swap::Guard;
use neap_bpf::built_in::BuiltIn;
use neap_bpf::hop::{FOR_DAEMON, FOR_KERNEL};
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;
use parking_lot::Mutex;
use ring::hkdf::Prk;

pub use self::keys::{HopCipher, HopKey, frame_hop, hop_front};
use self::keys::{OpeningKey, noise};
use crate::agreement::{Agreed, Agreements, Suite};
use crate::message::Refused;

pub(crate) struct Hop;

impl Suite for Hop {
    const NAME: u8 = 0x81;
    type SealingKey = HopKey;
    type OpeningKey = OpeningKey;

    fn sealing_key(index: u32, secret: Prk) -> HopKey {
        HopKey::new(index, &secret)
    }

    fn opening_key(index: u32, secret: Prk) -> OpeningKey {
        OpeningKey::new(index, &secret)
    }
}

/// The control thread's part: it agrees on one peer's [`Hops`], and retires them.
pub struct HopAgreement {
    agreements: Agreements<Hop>,
    /// When the link last carried a sealed packet. One that never has costs nothing.
    sealed_at: Option<Time>,
}

impl HopAgreement {
    pub fn new(link: LinkId, serial: u32) -> Self {
        Self { agreements: Agreements::new(link, serial), sealed_at: None }
    }

    /// Gives the offer that is due, if the link `is_up` and has carried sealed packets within a key's `life`. Each new secret
    /// takes from the `budget`.
    pub fn poll(
        &mut self,
        now: Time,
        hops: &Hops,
        is_up: bool,
        life: Span,
        budget: &mut RateLimit,
    ) -> Option<Vec<u8>> {
        self.sealed_at = hops.take_use().then_some(now).or(self.sealed_at);
        self.agreements.expire(now, &hops.agreed);
        hops.settle();
        self.sealed_at.filter(|&at| is_up && now - at < life)?;
        self.agreements.offer(now, life, budget)
    }

    /// Takes an offer or an answer that came in a main tunnel with the key `theirs`, and gives the answer to an offer.
    pub fn receive(&mut self, now: Time, hops: &Hops, theirs: PublicKey, datagram: &[u8]) -> Option<Vec<u8>> {
        let answer = self.agreements.receive(now, &hops.agreed, theirs, hops.class(), datagram);
        hops.settle();
        answer
    }

    pub(crate) fn close(&mut self, hops: &Hops) {
        self.agreements.close(&hops.agreed);
        hops.settle();
    }

    pub(crate) fn revoke(hops: &Hops, trusted: impl Fn(PublicKey) -> bool) {
        Agreements::revoke(&hops.agreed, trusted);
        hops.settle();
    }
}

/// One peer's hop keys.
#[derive(Default)]
pub struct Hops {
    agreed: Agreed<Hop>,
    /// The daemon has had a sealed packet for the peer since the control thread last looked.
    is_used: AtomicBool,
    /// Something on this host keeps its kernel from relaying the peer's messages.
    is_hindered: AtomicBool,
    /// The kernel's program is still being loaded, and will have slots for this peer.
    awaits_slots: AtomicBool,
    loans: Mutex<Loans>,
}

/// The keys that are in the kernel's slots.
#[derive(Default)]
struct Loans {
    slots: Option<&'static BuiltIn>,
    sealing: [Option<Arc<HopKey>>; 2],
    opening: [Option<Arc<OpeningKey>>; 2],
    /// How many counters the sealing key had used when the control thread last looked.
    used: u64,
}

impl Hops {
    /// The key for a sealed packet that is about to leave. Asking has one agreed, if there is none.
    pub fn key(&self) -> Guard<Option<Arc<HopKey>>> {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        self.agreed.sealing.load()
    }

    pub fn is_sending(&self) -> bool {
        self.agreed.sealing.load().is_some()
    }

    /// Whether there is a key for either direction.
    pub fn has_keys(&self) -> bool {
        self.is_sending() || !self.agreed.accepted.load().is_empty()
    }

    /// Opens a message in place, and gives its datagram.
    pub fn open<'a>(&self, message: &'a mut [u8]) -> Result<&'a mut [u8], Refused> {
        let (front, all) = (hop_front(message).ok_or(Refused::Unauthentic)?, self.agreed.accepted.load());
        all.iter().find_map(|it| it.key_for(front.index)).ok_or(Refused::Unauthentic)?.open(front, message)
    }

    /// Whether the daemon or the kernel has had a sealed packet for the peer since the last call.
    fn take_use(&self) -> bool {
        let used = self.agreed.sealing.load().as_ref().map_or(0, |key| key.used());
        let has_counted = std::mem::replace(&mut self.loans.lock().used, used) != used && used != 0;
        self.is_used.swap(false, Relaxed) | has_counted
    }

    /// Gives the kernel the keys in these slots from now on, and takes them out of any that it had before.
    pub fn share(&self, slots: Option<&'static BuiltIn>) {
        *self.loans.lock() = Loans { slots, sealing: [None, None], opening: [None, None], used: 0 };
        if let Some(slots) = slots {
            slots.sealing.iter().for_each(|slot| slot.key.end(&noise()));
            slots.opening.iter().for_each(|slot| slot.key.end(&noise()));
        }
        self.settle();
    }

    /// Says whether [`Self::share`] is about to be called. A key that is agreed for the daemon alone stays so for seconds.
    pub fn set_awaits_slots(&self, awaits_slots: bool) {
        self.awaits_slots.store(awaits_slots, Relaxed);
    }

    /// Says whether the kernel cannot relay the peer's messages after all. The peer then goes back to bundling them.
    pub fn set_hindered(&self, is_hindered: bool) {
        self.is_hindered.store(is_hindered, Relaxed);
    }

    /// The lowest byte of the index of a key that is agreed now.
    fn class(&self) -> u8 {
        let has_slots = self.loans.lock().slots.is_some() || self.awaits_slots.load(Relaxed);
        if has_slots && !self.is_hindered.load(Relaxed) { FOR_KERNEL } else { FOR_DAEMON }
    }

    /// Makes the kernel's slots follow the agreed keys. A sealing key that has been replaced stays until the next call.
    fn settle(&self) {
        let mut loans = self.loans.lock();
        let Some(slots) = loans.slots else { return };

        let (key, now) = (self.agreed.sealing.load_full(), slots.sealing_now.load(Relaxed) as usize % 2);
        loans.sealing[1 - now].take().inspect(|key| key.take_back());
        match key {
            None => _ = loans.sealing[now].take().inspect(|key| key.take_back()),
            Some(key) if loans.sealing[now].as_ref().is_some_and(|lent| Arc::ptr_eq(lent, &key)) => {}
            Some(key) => {
                key.lend(&slots.sealing[1 - now]);
                loans.sealing[1 - now] = Some(key);
                slots.sealing_now.store(1 - now as u32, Release);
            }
        }

        let accepted = self.agreed.accepted.load();
        let wanted = accepted.iter().map(|it| &it.key).filter(|key| key.index as u8 == FOR_KERNEL).take(2);
        for lent in &mut loans.opening {
            lent.take_if(|lent| !wanted.clone().any(|key| Arc::ptr_eq(key, lent)))
                .inspect(|key| key.take_back());
        }
        for key in wanted {
            if !loans.opening.iter().flatten().any(|lent| Arc::ptr_eq(key, lent)) {
                let free = usize::from(loans.opening[0].is_some());
                key.lend(&slots.opening[free]);
                loans.opening[free] = Some(key.clone());
            }
        }
    }
}

impl Drop for Loans {
    fn drop(&mut self) {
        self.sealing.iter().flatten().for_each(|key| key.take_back());
        self.opening.iter().flatten().for_each(|key| key.take_back());
    }
}
