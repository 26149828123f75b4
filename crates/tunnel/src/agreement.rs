//! Agrees on one peer's secrets for one [`Suite`], and retires them.
//!
//! The end with data to send offers an ephemeral X25519 key, and the other answers with one of its own. Both travel in
//! the main tunnel, which authenticates them. An ephemeral key is consumed by its one use, so no answer, however late or
//! often it comes, can give a sender the same secret twice, nor any offer a receiver. That is why counters may start at
//! zero and nothing need be stored.
//!
//! Hellos do not show that the far end still has the secret. So the sender repeats its offer, and goes on only while the
//! same answer comes back.

use std::marker::PhantomData;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;
use neap_packet::kind::{LANE_ANSWER, LANE_OFFER};
use ring::agreement::{EphemeralPrivateKey, UnparsedPublicKey, X25519, agree_ephemeral};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::rand::SystemRandom;

use crate::key_list::retain;
use crate::message::Index;

/// An unanswered offer is repeated after this long, and after twice as long each further time.
const FIRST_RETRY: Span = Span::millis(100);
const CONFIRM_EVERY: Span = Span::secs(4);
/// A secret seals for this long after its latest answer, which is under the 10 s of Repair.
const USED_FOR: Span = Span::secs(8);
/// It opens for this long after its latest offer, which leaves 12 s for the answer and the last message to travel.
const KEPT_FOR: Span = Span::secs(20);
/// The one in use, its successor, and two whose messages may still be on their way.
const MOST_ACCEPTED: usize = 4;

type Share = [u8; 32];

/// A way of sealing data with a secret that was agreed here.
pub trait Suite {
    /// The second byte of its offers and answers. No WireGuard message starts with it.
    const NAME: u8;
    type SealingKey;
    type OpeningKey;

    fn sealing_key(index: u32, secret: Prk) -> Self::SealingKey;

    fn opening_key(index: u32, secret: Prk) -> Self::OpeningKey;

    /// Whether the receiver wants the secret replaced.
    fn is_worn(_: &Self::OpeningKey) -> bool {
        false
    }
}

pub fn secret(answer: &[u8], shared: &[u8]) -> Prk {
    Salt::new(HKDF_SHA256, answer).extract(shared)
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Answer {
    offered: Share,
    answered: Share,
    /// What the sender is to put in its messages.
    index: u32,
}

impl Answer {
    fn parse(body: &[u8]) -> Option<Self> {
        let (&offered, rest) = body.split_first_chunk()?;
        let (&answered, index) = rest.split_first_chunk()?;
        Some(Self { offered, answered, index: u32::from_le_bytes(index.try_into().ok()?) })
    }

    fn encode(&self, suite: u8) -> Vec<u8> {
        [&[LANE_ANSWER, suite][..], &self.offered, &self.answered, &self.index.to_le_bytes()].concat()
    }

    /// Gives nothing if their share is a point of low order.
    fn agree(&self, suite: u8, ours: EphemeralPrivateKey, theirs: Share) -> Option<Prk> {
        agree_ephemeral(ours, &UnparsedPublicKey::new(&X25519, theirs), |it| secret(&self.encode(suite), it))
            .ok()
    }
}

fn ephemeral_key() -> Option<(EphemeralPrivateKey, Share)> {
    let private = EphemeralPrivateKey::generate(&X25519, &SystemRandom::new()).ok()?;
    let share = private.compute_public_key().ok()?.as_ref().try_into().ok()?;
    Some((private, share))
}

/// The secret that we seal with.
struct InUse {
    answer: Answer,
    agreed: Time,
    confirmed: Time,
}

/// A secret that the peer may seal with.
pub struct Accepted<K> {
    answer: Answer,
    /// The peer's key, in the tunnel that brought the offer.
    theirs: PublicKey,
    confirmed: Time,
    pub key: Arc<K>,
}

impl<K> Clone for Accepted<K> {
    fn clone(&self) -> Self {
        Self { key: self.key.clone(), ..*self }
    }
}

impl<K> Accepted<K> {
    pub fn key_for(&self, index: u32) -> Option<&K> {
        (self.answer.index == index).then_some(&self.key)
    }
}

/// What the forwarding threads see of a peer's agreements.
pub struct Agreed<S: Suite> {
    pub sealing: ArcSwapOption<S::SealingKey>,
    /// The one that was last offered is first.
    pub accepted: ArcSwap<Vec<Accepted<S::OpeningKey>>>,
}

impl<S: Suite> Default for Agreed<S> {
    fn default() -> Self {
        Self { sealing: None.into(), accepted: ArcSwap::default() }
    }
}

pub struct Agreements<S> {
    suite: PhantomData<S>,
    link: LinkId,
    serial: u32,
    offered: Option<(EphemeralPrivateKey, Share)>,
    in_use: Option<InUse>,
    next_offer: Time,
    retry: Span,
    accepts: RateLimit,
}

impl<S: Suite> Agreements<S> {
    pub fn new(link: LinkId, serial: u32) -> Self {
        Self {
            suite: PhantomData,
            link,
            serial,
            offered: None,
            in_use: None,
            next_offer: Time(0),
            retry: FIRST_RETRY,
            accepts: RateLimit::new(MOST_ACCEPTED as u64, Span::millis(250)),
        }
    }

    /// Stops sealing, as the far end may have lost our secret.
    pub fn close(&mut self, keys: &Agreed<S>) {
        (self.offered, self.next_offer, self.retry) = (None, Time(0), FIRST_RETRY);
        self.stop_sealing(keys);
    }

    fn stop_sealing(&mut self, keys: &Agreed<S>) {
        if self.in_use.take().is_some() {
            keys.sealing.store(None);
        }
    }

    /// Forgets the peer's secrets, except those that it offered with a key that is still `trusted`.
    pub fn revoke(keys: &Agreed<S>, trusted: impl Fn(PublicKey) -> bool) {
        retain(&keys.accepted, |it| trusted(it.theirs));
    }

    pub fn expire(&mut self, now: Time, keys: &Agreed<S>) {
        retain(&keys.accepted, |it| now - it.confirmed < KEPT_FOR);
        if self.in_use.as_ref().is_some_and(|it| now - it.confirmed >= USED_FOR) {
            self.stop_sealing(keys);
        }
    }

    /// The offer that is due, if any. Secrets are replaced after half of `life`, and each new one takes from `budget`.
    pub fn offer(&mut self, now: Time, life: Span, budget: &mut RateLimit) -> Option<Vec<u8>> {
        let young = self.in_use.as_ref().filter(|it| now - it.agreed < life / 2).map(|it| it.answer.offered);
        if young.is_none() && self.offered.is_none() && budget.allow(now) {
            (self.offered, self.next_offer) = (ephemeral_key(), now);
        }
        let share = self.offered.as_ref().map(|it| it.1).or(self.in_use.as_ref().map(|it| it.answer.offered));
        let share = share.filter(|_| now >= self.next_offer)?;
        (self.next_offer, self.retry) = (now + self.retry, CONFIRM_EVERY.min(self.retry * 2));
        Some([&[LANE_OFFER, S::NAME][..], &share].concat())
    }

    /// Takes an offer or an answer that came in a main tunnel with the key `theirs`, and gives the answer to an offer.
    /// The index in that has this lowest byte, its `class`. A secret that was given another is replaced.
    pub fn receive(
        &mut self,
        now: Time,
        keys: &Agreed<S>,
        theirs: PublicKey,
        class: u8,
        datagram: &[u8],
    ) -> Option<Vec<u8>> {
        match datagram {
            [LANE_OFFER, name, share @ ..] if *name == S::NAME => {
                self.answer(now, keys, theirs, class, share.try_into().ok()?).map(|it| it.encode(S::NAME))
            }
            [LANE_ANSWER, name, body @ ..] if *name == S::NAME => {
                self.take_answer(now, keys, Answer::parse(body)?);
                None
            }
            _ => None,
        }
    }

    fn answer(
        &mut self,
        now: Time,
        keys: &Agreed<S>,
        theirs: PublicKey,
        class: u8,
        offered: Share,
    ) -> Option<Answer> {
        let mut accepted = Vec::clone(&keys.accepted.load());
        let is_same = |it: &mut Accepted<_>| {
            (it.answer.offered, it.theirs, it.answer.index as u8) == (offered, theirs, class)
                && !S::is_worn(&it.key)
        };
        let (answer, key) = match accepted.extract_if(.., is_same).next() {
            Some(known) => (known.answer, known.key),
            None => self.accept(now, class, offered)?,
        };
        let latest = Accepted { answer, theirs, confirmed: now, key };
        keys.accepted.store(Arc::new([latest].into_iter().chain(accepted).take(MOST_ACCEPTED).collect()));
        Some(answer)
    }

    fn accept(&mut self, now: Time, class: u8, offered: Share) -> Option<(Answer, Arc<S::OpeningKey>)> {
        let (private, answered) = self.accepts.allow(now).then(ephemeral_key)??;
        self.serial = self.serial.wrapping_add(1);
        let answer =
            Answer { offered, answered, index: Index::new(self.link, true, self.serial).of_class(class) };
        Some((answer, Arc::new(S::opening_key(answer.index, answer.agree(S::NAME, private, offered)?))))
    }

    fn take_answer(&mut self, now: Time, keys: &Agreed<S>, answer: Answer) {
        if let Some((private, _)) = self.offered.take_if(|it| it.1 == answer.offered)
            && let Some(secret) = answer.agree(S::NAME, private, answer.answered)
        {
            keys.sealing.store(Some(Arc::new(S::sealing_key(answer.index, secret))));
            self.in_use = Some(InUse { answer, agreed: now, confirmed: now });
        }
        match &mut self.in_use {
            Some(it) if it.answer == answer => {
                (it.confirmed, self.next_offer, self.retry) = (now, now + CONFIRM_EVERY, FIRST_RETRY);
            }
            // The far end has lost the secret, or wants it replaced.
            Some(it) if it.answer.offered == answer.offered => self.stop_sealing(keys),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aes::Aes;
    use crate::{Refused, Session, frame};

    const PEER: PublicKey = PublicKey([1; 32]);

    /// The first end sends to the second.
    struct Link {
        now: Time,
        ends: [(Agreements<Aes>, Session); 2],
    }

    fn end() -> (Agreements<Aes>, Session) {
        (Agreements::new(LinkId(3), 2040), Session::default())
    }

    impl Link {
        fn new() -> Self {
            Self { now: Time(0), ends: [end(), end()] }
        }

        fn offer_after(&mut self, millis: u64) -> Option<Vec<u8>> {
            self.now += Span::millis(millis);
            self.ends.iter_mut().for_each(|(end, session)| end.expire(self.now, &session.aes));
            self.ends[0].0.offer(self.now, Span::secs(120), &mut RateLimit::new(1, Span(1)))
        }

        fn give(&mut self, to: usize, datagram: &[u8]) -> Option<Vec<u8>> {
            let (end, session) = &mut self.ends[to];
            end.receive(self.now, &session.aes, PEER, Index::AES, datagram)
        }

        /// Gives the offer and its answer.
        fn exchange_after(&mut self, millis: u64) -> [Vec<u8>; 2] {
            let offer = self.offer_after(millis).unwrap();
            let answer = self.give(1, &offer).unwrap();
            self.give(0, &answer);
            [offer, answer]
        }

        fn seal(&self) -> Option<Vec<u8>> {
            let mut message = Vec::new();
            frame(&mut message, |out| out.push(0x80));
            self.ends[0].1.aes_key().as_ref()?.seal(&mut message, 64).then_some(message)
        }

        fn open(&self, message: &[u8]) -> Result<(), Refused> {
            let mut message = message.to_vec();
            let opened = self.ends[1].1.open(&mut message, &mut [])?;
            assert_eq!(opened.unwrap().1, [0x80]);
            Ok(())
        }
    }

    #[test]
    fn a_repeated_exchange_resets_neither_counter_nor_window() {
        let mut link = Link::new();
        let first = link.exchange_after(150);
        let message = link.seal().unwrap();
        assert_eq!(link.open(&message), Ok(()));
        assert_eq!(link.exchange_after(4000), first);
        assert_eq!(link.open(&message), Err(Refused::Replayed));
        assert_eq!(link.open(&link.seal().unwrap()), Ok(()));
    }

    #[test]
    fn no_old_exchange_brings_a_secret_back_after_a_restart() {
        let mut link = Link::new();
        let [offer, answer] = link.exchange_after(150);
        let message = link.seal().unwrap();
        link.ends = [end(), end()];
        link.offer_after(150);
        link.give(0, &answer);
        assert_eq!(link.seal(), None);
        assert_eq!(link.give(1, &offer).unwrap()[66..], message[4..8], "it has the same index");
        assert_eq!(link.open(&message), Err(Refused::Unauthentic));
    }

    #[test]
    fn a_secret_is_replaced_after_half_its_life_and_opens_what_was_on_its_way() {
        let mut link = Link::new();
        link.exchange_after(150);
        let mut indices = Vec::new();
        for _ in 0..150 {
            let late = link.seal().unwrap();
            link.exchange_after(4000);
            assert_eq!([link.open(&link.seal().unwrap()), link.open(&late)], [Ok(()); 2]);
            indices.push(late[4..8].to_vec());
        }
        indices.dedup();
        assert_eq!(indices.len(), 10);
        link.offer_after(8000);
        assert_eq!(link.seal(), None);
        link.offer_after(12_000);
        assert!(link.ends[1].1.aes.accepted.load().is_empty());
    }

    #[test]
    fn forgeries_have_a_secret_replaced_without_loss() {
        let mut link = Link::new();
        link.exchange_after(150);
        let late = link.seal().unwrap();
        link.ends[1].1.aes.accepted.load()[0].key.count_all_forgeries_but_one();
        assert_eq!(link.open(&late[..48]), Err(Refused::Unauthentic));
        link.exchange_after(4000);
        assert_eq!(link.seal(), None);
        link.exchange_after(150);
        assert_eq!([link.open(&link.seal().unwrap()), link.open(&late)], [Ok(()); 2]);
        link.offer_after(16_000);
        assert_eq!(link.open(&late), Err(Refused::Unauthentic));
    }

    #[test]
    fn a_peer_that_never_answers_is_asked_ever_less_often() {
        let mut link = Link::new();
        assert_eq!((0..400).filter_map(|_| link.offer_after(150)).count(), 20);
    }

    #[test]
    fn malformed_offers_get_no_answer_and_a_flood_of_them_few() {
        let mut link = Link::new();
        let mut offer = link.offer_after(5000).unwrap();
        assert!((0..offer.len()).all(|length| link.give(1, &offer[..length]).is_none()));
        assert_eq!(link.give(1, &[&offer[..2], &[0; 32]].concat()), None);
        let answers = (0..=255).filter_map(|byte| {
            offer[9] = byte;
            link.give(1, &offer)
        });
        assert_eq!(answers.count(), MOST_ACCEPTED - 1);
    }
}
