//! The handshakes with one encrypted peer: when to start one, with which keys, and what to make of the peer's messages.
//!
//! The library's own timers wait 15 s on a silent peer and 5 s between tries, so this starts handshakes
//! itself. Both ends dial. That is what joins a node whose clock was set back, as its own initiations look like replays.
//!
//! The library forgets an initiation once it has made or answered two more. So all tries are a round trip apart, and
//! an end that has answered the other waits for that handshake before it starts its own.

use boringtun::noise::TunnResult;
use boringtun::noise::errors::WireGuardError;
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_packet::path::Path;

use super::duplicate::Duplicate;
use super::handshake::{Handshake, Identity, LONGEST, Vetted};
use super::locator::Locator;
use super::message::{Index, Refused};
use super::pairing::{Pairing, TimerAction};
use super::sender::Sender;
use super::session::Main;

/// The time between tries to reach a lost peer, unless its round trip is known to be longer.
const RETRY: Span = Span::millis(750);
const QUICK_TRIES: usize = 12;
/// A spare port is also tried once the link has been down for this long, which leaves time to repair it within 10 s.
const SPARE_AFTER: Span = Span::secs(3);
const SLOW_RETRY: Span = Span::secs(2);
/// The time between tries while the old keys still work, and the longest. At 5 s the library would try by itself.
const PATIENT_RETRY: Span = Span::secs(4);
/// A peer that is heard, and whose link has not come up in this long and two round trips, does not hear us.
const ONE_WAY: Span = Span::secs(2);
/// An initiation that looks replayed makes us dial a peer that is not quiet at most this often.
const NUDGE: Span = Span::secs(10);
/// What was sealed for a key that we have given up is opened for this long after the next one took over.
const OVERLAP: Span = Span::secs(5);
/// The session of a peer's key that a reload has withdrawn serves for this long, so that its next key can take over.
const GRACE: Span = Span::secs(10);
/// The library drops all keys once its initiations have gone unanswered for 90 s, even if the link has just come back
/// on them. So from the first of these times we try quickly, and from the second no link comes back on those keys.
const HURRY_AFTER: Span = Span::secs(60);
const ABANDON_AFTER: Span = Span::secs(80);

/// Sends a message from one of the sockets for encrypted peers.
pub type Transmit<'a> = &'a mut dyn FnMut(&[u8], Path);

#[derive(Clone)]
pub(super) struct Handshaker {
    pub handshakes: u64,
    link: LinkId,
    identity: Identity,
    ours: PublicKey,
    /// The one in use, which has the newest session keys, is first.
    pairings: Vec<Pairing>,
    /// When it became that.
    promoted: Time,
    /// When our own key last changed.
    rekeyed: Time,
    serial: u32,
    /// When a handshake last moved on. The next try is counted from then.
    progressed: Option<Time>,
    /// That was an answer of ours. Further ones put nothing off, as they may all be getting lost.
    gave_way: bool,
    /// Our last try has not been repeated with a cookie yet.
    may_repeat: bool,
    pub round_trip: Span,
    /// When the link was last in an epoch, and our tries since then.
    pub last_up: Time,
    tries: usize,
    /// The first of them that could have used a spare port.
    afresh_since: Option<usize>,
    pub duplicate: Duplicate,
    /// The peer's end of the last handshake that moved on.
    pub far_end: Option<Sender>,
    /// The library's timers have asked for a handshake.
    owes_dial: bool,
    /// A random number by which the renewals of tunnels that came up together are spread out.
    renewal_jitter: u8,
}

/// What [`Handshaker::promote`] has changed.
pub(super) struct Promotion {
    /// Another pairing seals from now on.
    pub has_new_first: bool,
    pub has_dropped_any: bool,
}

impl Handshaker {
    /// It needs [`Self::set_keys`] before anything else. `random` keeps our indices apart from those of an earlier run.
    pub fn new(now: Time, identity: Identity, link: LinkId, random: u32) -> Self {
        Self {
            handshakes: 0,
            link,
            ours: identity.key.public,
            identity,
            pairings: Vec::new(),
            promoted: now,
            rekeyed: now,
            serial: random,
            progressed: None,
            gave_way: false,
            may_repeat: false,
            round_trip: Span::ZERO,
            last_up: now,
            tries: 0,
            afresh_since: None,
            duplicate: Duplicate::default(),
            far_end: None,
            owes_dial: false,
            renewal_jitter: random as u8,
        }
    }

    /// The peer's key that is in use.
    pub fn key(&self) -> PublicKey {
        self.pairings[0].theirs
    }

    /// Where one end must go first, it is the one for which this holds.
    pub fn has_lower_key(&self) -> bool {
        self.ours < self.key()
    }

    /// Follows a reload that keeps one of the peer's keys. Whichever end's key has changed, the session that the
    /// old one agreed serves until the new one has agreed another, or for [`GRACE`] if the peer's was withdrawn.
    pub fn set_keys(&mut self, now: Time, identity: Identity, keys: &[PublicKey]) {
        self.identity = identity;
        if std::mem::replace(&mut self.ours, self.identity.key.public) != self.ours {
            (self.progressed, self.rekeyed) = (None, now);
        }
        for pairing in &mut self.pairings {
            pairing.withdrawn = pairing.withdrawn.or(Some(now)).filter(|_| !keys.contains(&pairing.theirs));
        }
        for &key in keys {
            if !self.pairings.iter().any(|pairing| (pairing.ours, pairing.theirs) == (self.ours, key)) {
                let pairing = self.pair_with(key);
                self.pairings.push(pairing);
            }
        }
    }

    fn pair_with(&mut self, key: PublicKey) -> Pairing {
        // Challenges use up the indices, so they come round.
        loop {
            self.serial = self.serial.wrapping_add(1);
            let index = Index::main(self.link, self.identity.tag, self.serial);
            if self.pairings.iter().all(|it| it.main.index != index) {
                return Pairing::new(&self.identity, key, index);
            }
        }
    }

    /// The tunnels that may open the peer's messages. The first seals ours.
    pub fn mains(&self) -> Vec<Main> {
        self.pairings.iter().chain(self.duplicate.challenger()).map(|pairing| pairing.main.clone()).collect()
    }

    pub fn pairings(&self) -> &[Pairing] {
        &self.pairings
    }

    /// Puts the pairing that has the newest keys first, and forgets those whose keys are past use.
    pub fn promote(&mut self, now: Time) -> Promotion {
        let newest = |pairing: &Pairing| pairing.ring.renewed_at() > self.renewed_at();
        let (newest, count) = (self.pairings.iter().position(newest), self.pairings.len());
        if let Some(index) = newest {
            self.pairings.swap(0, index);
            self.promoted = now;
        } else if now - self.promoted.max(self.rekeyed) >= OVERLAP {
            self.pairings.extract_if(1.., |pairing| pairing.ours != self.ours).for_each(drop);
        }
        let is_revoked = |pairing: &Pairing| pairing.withdrawn.is_some_and(|at| now - at >= GRACE);
        let is_first_revoked = is_revoked(&self.pairings[0]);
        if is_first_revoked {
            self.promoted = now;
        }
        self.pairings.retain(|pairing| !is_revoked(pairing));
        Promotion {
            has_new_first: newest.is_some() || is_first_revoked,
            has_dropped_any: self.pairings.len() != count,
        }
    }

    /// When the keys in use were agreed.
    pub fn renewed_at(&self) -> Option<Time> {
        self.pairings[0].ring.renewed_at()
    }

    /// Whether the next tries would use a spare port.
    pub fn wants_spare(&self, now: Time, locator: &Locator) -> bool {
        self.tries > 0 && now - self.last_up >= SPARE_AFTER && !locator.configured.is_empty()
    }

    fn has_rested(&self, now: Time, rest: Span) -> bool {
        let answer_is_due = (self.round_trip + self.round_trip / 4).min(PATIENT_RETRY);
        self.progressed.is_none_or(|at| now - at >= rest.max(answer_is_due))
    }

    /// Keys are to be replaced within `life`. The end with the lower key starts after half of it, and the other takes
    /// over after five eighths, each with its own delay of up to a thirty-second. Both go on until new keys are in use.
    ///
    /// Both must be under 90 s. The library drops all keys, however new, when its initiations have gone unanswered for
    /// that long and the peer has sent none.
    fn must_renew(&self, now: Time, life: Span) -> bool {
        if !self.pairings[0].is_current(self.ours) {
            return self
                .has_rested(now, if self.pairings[0].withdrawn.is_some() { RETRY } else { PATIENT_RETRY });
        }
        if self.pairings[0].unanswered_since.is_some_and(|at| now - at >= HURRY_AFTER) {
            return self.has_rested(now, RETRY);
        }
        let delay = life / 32 * self.renewal_jitter.into() / 256;
        self.renewed_at().is_some_and(|at| {
            now - at >= life * if self.has_lower_key() { 4 } else { 5 } / 8 + delay
                && (self.progressed <= Some(at) || self.has_rested(now, PATIENT_RETRY))
        })
    }

    pub fn is_lost(&self, now: Time, locator: &Locator) -> bool {
        let waited = now - self.last_up.max(locator.since());
        !locator.up
            && !locator.is_homing()
            && (locator.is_quiet(now) || waited >= ONE_WAY + self.round_trip * 2)
    }

    /// Sends a new initiation: to a lost peer by the next path, and for each key that it may have.
    pub fn dial(&mut self, now: Time, locator: &Locator, transmit: Transmit<'_>) {
        let lost = self.is_lost(now, locator);
        if lost && self.wants_spare(now, locator) && locator.spare.is_some() {
            self.afresh_since.get_or_insert(self.tries);
        }
        let to = if lost { locator.attempt(self.tries, self.afresh_since) } else { locator.path() };
        let count = if lost || !self.pairings[0].is_current(self.ours) { usize::MAX } else { 1 };
        for pairing in self.pairings.iter_mut().filter(|pairing| pairing.is_current(self.ours)).take(count) {
            let initiation = pairing.initiate(now, to.map(|to| to.remote));
            to.into_iter().for_each(|to| transmit(initiation, to));
        }
        (self.tries, self.progressed, self.gave_way) = (self.tries + 1, Some(now), false);
        (self.may_repeat, self.owes_dial) = (true, false);
    }

    /// An initiation for a peer that is about to restart, which passes it to its next run.
    pub fn call_ahead(&mut self, now: Time, locator: &Locator) -> Option<Vec<u8>> {
        let pairing = self.pairings.iter_mut().find(|pairing| pairing.is_current(self.ours))?;
        (self.progressed, self.gave_way) = (Some(now), false);
        Some(pairing.initiate(now, locator.path().map(|to| to.remote)).into())
    }

    /// Brings the library up to date, and does what it wishes for the pairing in use. `opened_with` is WireGuard's index
    /// of the keys that opened the peer's latest message.
    pub fn catch_up(
        &mut self,
        now: Time,
        locator: &Locator,
        opened_with: u32,
        transmit: Transmit<'_>,
    ) -> Promotion {
        let before = self.renewed_at();
        for pairing in &mut self.pairings[1..] {
            pairing.catch_up(now, opened_with, &mut [0; LONGEST]);
        }
        let out = &mut [0; LONGEST];
        let action = self.pairings[0].catch_up(now, opened_with, out);
        let promotion = self.promote(now);
        self.gave_way &= before == self.renewed_at();
        match (action, locator.path()) {
            (TimerAction::Handshake, _) => self.owes_dial = true,
            (TimerAction::Keepalive(keepalive), Some(to)) => transmit(keepalive, to),
            _ => {}
        }
        promotion
    }

    /// Notes that the link is in an epoch.
    pub fn link_is_up(&mut self, now: Time) {
        (self.last_up, self.tries, self.afresh_since) = (now, 0, None);
    }

    /// Drops the keys on which a link that is down must no longer come back.
    pub fn abandon_old_keys(&mut self, now: Time) {
        for pairing in &mut self.pairings {
            if pairing.unanswered_since.is_some_and(|at| now - at >= ABANDON_AFTER) && pairing.ring.forget() {
                self.identity.drop_keys(&mut pairing.tunnel());
            }
        }
    }

    /// Whether it is time to [dial](Self::dial). Keys are used for `life`.
    pub fn is_due(&self, now: Time, locator: &Locator, life: Span) -> bool {
        let rest = if self.tries < QUICK_TRIES { RETRY } else { SLOW_RETRY };
        let due =
            if self.is_lost(now, locator) { self.has_rested(now, rest) } else { self.must_renew(now, life) };
        self.owes_dial || due && locator.addresses().next().is_some()
    }

    /// Takes a handshake message that the guard let through. Says whether we can now send with new keys.
    pub fn shake(
        &mut self,
        now: Time,
        locator: &Locator,
        transmit: Transmit<'_>,
        message: &Handshake,
        vetted: Vetted,
    ) -> Result<bool, Refused> {
        if self.owes_dial {
            self.dial(now, locator, transmit);
        }
        // It is refused, but is no forgery.
        if locator.is_for_metered(&message.path) {
            return Ok(false);
        }
        let is_foreign = locator.is_held_against(now, &message.path);
        let is_parallel = locator.may_be_parallel(&message.path)
            || self.far_end.is_some_and(|it| it.is_sibling_of(message.sender()));
        let may_be_clone = is_foreign && locator.up && !is_parallel;
        if let Vetted::For(index) = vetted {
            if self.duplicate.challenger().is_some_and(|it| it.main.index == index) {
                if self.duplicate.is_answered_by(message) && may_be_clone {
                    self.duplicate.count(now, message.path.remote, locator.heard());
                }
                return Ok(false);
            }
            // The library would go over to the keys of this answer at once, and the holder does not have them.
            if is_foreign && locator.up {
                return Ok(false);
            }
        }
        let is_for = |pairing: &&mut Pairing| match vetted {
            Vetted::From(key) => pairing.is_current(self.ours) && pairing.theirs == key,
            Vetted::For(index) => pairing.main.index == index,
        };
        let pairing = self.pairings.iter_mut().find(is_for).filter(|_| locator.admits(&message.path));
        let (pairing, back) = (pairing.ok_or(Refused::Unauthentic)?, locator.reply(&message.path));
        if matches!(vetted, Vetted::From(_)) {
            pairing.spare_keys(now);
        }
        let out = &mut [0; LONGEST];
        let result = pairing.tunnel().decapsulate(None, message.bytes(), out);
        let is_response = message.is_response();
        if is_response {
            // One that comes too late to be accepted shows that our tries are too close together.
            let accepted = matches!(result, TunnResult::WriteToNetwork(_));
            pairing.unanswered_since.take_if(|_| accepted && pairing.ring.answers_last(message.bytes()));
            self.round_trip =
                pairing.ring.answered(now, message.bytes(), accepted).unwrap_or(self.round_trip);
        } else if message.is_cookie() {
            // The library takes a cookie only for the last message that it made, so the same holds for these.
            let delay = pairing.ring.cookie_delay(now, message.bytes());
            self.round_trip = delay.filter(|&delay| delay < PATIENT_RETRY).unwrap_or(self.round_trip);
        }
        match result {
            TunnResult::WriteToNetwork(reply) => {
                if !is_response {
                    pairing.sign(reply);
                    pairing.ring.made(now, reply);
                    pairing.unanswered_since = None;
                    if may_be_clone {
                        self.duplicate.count(now, back.remote, locator.heard());
                    }
                    if is_foreign {
                        return Ok(false);
                    }
                }
                transmit(reply, back);
                if is_response || !self.gave_way {
                    (self.progressed, self.gave_way) = (Some(now), !is_response);
                }
                (self.handshakes, self.far_end) = (self.handshakes + 1, Some(message.sender()));
                Ok(is_response)
            }
            TunnResult::Err(WireGuardError::WrongTai64nTimestamp) => {
                let key = pairing.theirs;
                if may_be_clone {
                    self.challenge(now, locator, transmit, key, back);
                } else if !is_foreign {
                    self.call_back(now, locator, transmit, back);
                }
                Err(Refused::Replayed)
            }
            TunnResult::Err(error) => Err(error.into()),
            // A cookie is good only from the address that it came to, and the next try may take another path.
            _ if message.is_cookie() && std::mem::take(&mut self.may_repeat) => {
                transmit(pairing.initiate(now, Some(back.remote)), back);
                self.progressed = Some(now);
                Ok(false)
            }
            _ => Ok(false),
        }
    }

    /// Asks whoever sent a call that looks replayed to prove that it has the peer's key.
    fn challenge(
        &mut self,
        now: Time,
        locator: &Locator,
        transmit: Transmit<'_>,
        key: PublicKey,
        back: Path,
    ) {
        if self.duplicate.doubt(now, back.remote, locator.heard()) {
            let pairing = self.pair_with(key);
            let initiation = self.duplicate.challenge(now, pairing);
            transmit(&initiation, back);
        }
    }

    /// An initiation was a replay, or else the peer has restarted with its clock set back and needs us to dial.
    fn call_back(&mut self, now: Time, locator: &Locator, transmit: Transmit<'_>, back: Path) {
        let quiet = locator.is_quiet(now);
        if self.has_rested(now, if quiet { RETRY } else { NUDGE }) {
            self.dial(now, locator, transmit);
        }
        // A second copy would look replayed in turn, and the two ends would echo each other.
        for (initiation, to) in self.pairings.iter_mut().filter_map(|pairing| pairing.dialled.as_mut()) {
            if quiet && to.replace(back.remote) != Some(back.remote) {
                transmit(initiation, back);
            }
        }
    }
}
