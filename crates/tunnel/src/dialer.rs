//! Keeps one encrypted peer in reach, and its session supplied with keys.
//!
//! Making or taking a handshake message costs up to five key exchanges, and a hub may have thousands of them due at once.
//! So the dialer only prepares each as a [`Step`], which any thread may run, and then takes its result. It has one step
//! out at a time, and its handshakes' timers stand still meanwhile.

use std::net::SocketAddrV6;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_packet::path::Path;

use super::data_keys::DataKeys;
use super::handshake::{Budget, Handshake, HandshakeGuard, Identity, LONGEST, Vetted};
use super::handshaker::{Handshaker, Promotion, Transmit};
use super::locator::Locator;
use super::message::{Index, Refused};
use super::sender::{Sender, say_if_metered};
use super::session::Session;

pub struct Dialer {
    pub session: Arc<Session>,
    pub locator: Locator,
    /// For handshake messages from the peer's addresses.
    pub budget: Budget,
    /// Whether our configuration has it metered, if that tells it from another tunnel to the same peer.
    pub is_the_metered_one: Option<bool>,
    handshaker: Handshaker,
    /// A step has a copy of the handshaker, which will take the place of this one.
    is_busy: bool,
    /// The keys that a reload has brought since that copy was made.
    reloaded: Option<(Identity, Vec<PublicKey>)>,
    data_keys: DataKeys,
}

/// The making of one initiation, or the taking of one of the peer's handshake messages.
pub struct Step {
    now: Time,
    handshaker: Handshaker,
    locator: Locator,
    received: Option<(Handshake, Vetted)>,
    to_send: Vec<(Vec<u8>, Path)>,
    has_agreed: Result<bool, Refused>,
}

impl Step {
    /// Once it has run, the path of the peer's message that it has answered.
    pub fn answered(&self) -> Option<Path> {
        let (message, _) = self.received.as_ref()?;
        (self.has_agreed.is_ok() && !self.to_send.is_empty()).then_some(message.path)
    }

    /// Whether its message has come by a line that the tunnel must leave to metered ones.
    pub fn came_by_metered_line(&self) -> bool {
        self.received.as_ref().is_some_and(|(message, _)| self.locator.is_for_metered(&message.path))
    }

    /// Does the costly part. Call it once, and then [`Dialer::finish`].
    pub fn run(&mut self) {
        let Self { now, handshaker, locator, to_send, .. } = self;
        let transmit = &mut |message: &[u8], path| to_send.push((message.into(), path));
        match &self.received {
            Some((message, vetted)) => {
                self.has_agreed = handshaker.shake(*now, locator, transmit, message, *vetted)
            }
            None => handshaker.dial(*now, locator, transmit),
        }
    }
}

impl Dialer {
    /// The peer may have any of `keys`, of which there is at least one.
    pub fn new(
        now: Time,
        guard: &HandshakeGuard,
        link: LinkId,
        keys: &[PublicKey],
        locator: Locator,
    ) -> Self {
        let random = getrandom::u32().unwrap_or_default();
        let mut dialer = Self {
            session: Arc::default(),
            locator,
            budget: Budget::new(20, Span::millis(100)),
            is_the_metered_one: None,
            handshaker: Handshaker::new(now, guard.identity(), link, random),
            is_busy: false,
            reloaded: None,
            data_keys: DataKeys::new(link, random >> 16),
        };
        dialer.set_keys(now, guard, keys);
        dialer
    }

    /// The peer's key that is in use.
    pub fn key(&self) -> PublicKey {
        self.handshaker.key()
    }

    pub fn handshakes(&self) -> u64 {
        self.handshaker.handshakes
    }

    /// The peer's end of the last handshake that moved on.
    pub(super) fn far_end(&self) -> Option<Sender> {
        self.handshaker.far_end
    }

    /// When the link was last up, or else when it was made.
    pub(super) fn last_up(&self) -> Time {
        self.handshaker.last_up
    }

    /// Follows a reload that keeps one of the peer's keys.
    pub fn set_keys(&mut self, now: Time, guard: &HandshakeGuard, keys: &[PublicKey]) {
        self.reloaded = self.is_busy.then(|| (guard.identity(), keys.into()));
        self.handshaker.set_keys(now, guard.identity(), keys);
        self.publish();
    }

    fn publish(&self) {
        self.session.mains.store(Arc::new(self.handshaker.mains()));
    }

    /// Keys for data do not outlast the pairing that agreed them.
    fn follow_promotion(&mut self, Promotion { has_new_first, has_dropped_any }: Promotion) {
        if has_new_first {
            self.data_keys.close(&self.session);
        }
        if has_new_first || has_dropped_any {
            let pairings = self.handshaker.pairings();
            self.data_keys.revoke(&self.session, |key| pairings.iter().any(|it| it.theirs == key));
            self.publish();
        }
    }

    /// When the keys in use were agreed.
    pub fn renewed_at(&self) -> Option<Time> {
        self.handshaker.renewed_at()
    }

    /// Where another machine with the peer's key is calling from, while the peer is up.
    pub fn duplicate(&self, now: Time) -> Option<SocketAddrV6> {
        self.handshaker.duplicate.named(now)
    }

    /// The paths by which to send the scouts that are due, as far as the node `can_afford` them. The link has a
    /// `least_round_trip` while it is up.
    pub fn scouts(
        &mut self,
        now: Time,
        least_round_trip: Option<Span>,
        mut can_afford: impl FnMut() -> bool,
    ) -> Vec<Path> {
        let from_free_address = self.locator.scout(now, &mut can_afford);
        let racing = std::iter::from_fn(|| self.locator.race(now, least_round_trip, &mut can_afford));
        from_free_address.into_iter().chain(racing).collect()
    }

    /// Whether the next tries would use a spare port.
    pub fn wants_spare(&self, now: Time) -> bool {
        self.handshaker.wants_spare(now, &self.locator)
    }

    /// An initiation for a peer that is about to restart, which passes it to its next run. Without one, that run calls us.
    pub fn call_ahead(&mut self, now: Time) -> Option<Vec<u8>> {
        if self.is_busy { None } else { self.handshaker.call_ahead(now, &self.locator) }
    }

    fn catch_up(&mut self, now: Time, transmit: Transmit<'_>) {
        let opened_with = self.session.opened_with.load(Relaxed);
        let promotion = self.handshaker.catch_up(now, &self.locator, opened_with, transmit);
        self.follow_promotion(promotion);
    }

    /// Runs the timers. `up` says that the link is in an epoch. Says whether the peer's path or addresses have changed.
    pub fn poll(&mut self, now: Time, transmit: Transmit<'_>, up: bool) -> bool {
        self.locator.up = up;
        if !self.is_busy {
            self.tend_keys(now, transmit);
        }
        let lost = self.handshaker.is_lost(now, &self.locator);
        self.locator.poll(now, lost, self.handshaker.round_trip, self.handshaker.has_lower_key())
    }

    fn tend_keys(&mut self, now: Time, transmit: Transmit<'_>) {
        self.catch_up(now, transmit);
        if self.locator.up { self.handshaker.link_is_up(now) } else { self.handshaker.abandon_old_keys(now) }
    }

    /// Whether it is time for an initiation. Keys are used for `life`.
    pub fn wants_to_dial(&self, now: Time, life: Span) -> bool {
        self.handshaker.is_due(now, &self.locator, life)
    }

    /// Prepares to take a message that the guard let through, or without one to dial.
    ///
    /// # Panics
    /// If the last step has not been finished.
    pub fn begin(
        &mut self,
        now: Time,
        transmit: Transmit<'_>,
        received: Option<(Handshake, Vetted)>,
    ) -> Step {
        assert!(!std::mem::replace(&mut self.is_busy, true), "a dialer takes one step at a time");
        self.tend_keys(now, transmit);
        let (handshaker, locator) = (self.handshaker.clone(), self.locator.clone());
        Step { now, handshaker, locator, received, to_send: Vec::new(), has_agreed: Ok(false) }
    }

    /// Takes a step that has run. If we can now send with new keys, gives the path by which they were agreed.
    pub fn finish(&mut self, now: Time, transmit: Transmit<'_>, step: Step) -> Result<Option<Path>, Refused> {
        (self.handshaker, self.is_busy) = (step.handshaker, false);
        if let Some((identity, keys)) = self.reloaded.take() {
            self.handshaker.set_keys(now, identity, &keys);
        }
        let promotion = self.handshaker.promote(now);
        self.follow_promotion(promotion);
        // A challenge may have begun or ended.
        self.publish();
        for (mut message, path) in step.to_send {
            if let Some(is_metered) = self.is_the_metered_one.filter(|_| message.len() == LONGEST) {
                say_if_metered(&mut message, is_metered);
            }
            transmit(&message, path);
        }
        step.has_agreed
            .map(|has_agreed| step.received.filter(|_| has_agreed).map(|(message, _)| message.path))
    }

    /// Gives the offers of keys for data that are to be sent. `sent` counts the link's packets.
    pub fn offer_data_keys(
        &mut self,
        now: Time,
        guard: &mut HandshakeGuard,
        life: Span,
        sent: u64,
    ) -> Vec<Vec<u8>> {
        self.data_keys.measure(now, &self.session, sent, self.locator.up);
        self.data_keys.poll(now, guard, self.key(), &self.session, life)
    }

    /// Takes the peer's offer or answer, which was opened with these `keys`, and gives our answer.
    ///
    /// Only a main tunnel may bring one, so that no key for data can prolong its own life.
    pub fn agree_on_data_keys(
        &mut self,
        now: Time,
        guard: &HandshakeGuard,
        keys: u32,
        datagram: &[u8],
    ) -> Option<Vec<u8>> {
        let theirs =
            self.handshaker.pairings().iter().find(|it| it.main.index == Index::of_keys(keys))?.theirs;
        self.data_keys.receive(now, guard, theirs, &self.session, datagram)
    }

    /// Call this when the link's epoch ends. The far end may have restarted, and lost its keys for our data.
    pub fn close_data_keys(&mut self) {
        self.data_keys.close(&self.session);
    }
}

#[cfg(test)]
mod tests {
    use neap_config::keys::PrivateKey;

    use super::*;

    fn dialer(guard: &HandshakeGuard, key: PublicKey) -> Dialer {
        Dialer::new(Time(0), guard, LinkId(0), &[key], Locator::new(None, None))
    }

    #[test]
    fn a_peer_costs_no_key_exchange_until_a_step_runs() {
        let mut dialer =
            dialer(&HandshakeGuard::new(PrivateKey::new([1; 32])), PrivateKey::new([2; 32]).public);
        dialer.poll(Time(0), &mut |_, _| {}, false);
        let mut step = dialer.begin(Time(0), &mut |_, _| {}, None);
        let has_tunnel = || dialer.session.mains.load()[0].tunnel.get().is_some();
        assert!(!has_tunnel());
        step.run();
        assert!(has_tunnel());
    }

    #[test]
    fn a_step_that_was_out_during_a_reload_does_not_bring_a_withdrawn_key_back() {
        let guard = HandshakeGuard::new(PrivateKey::new([1; 32]));
        let [old, new] = [2, 3].map(|it| PrivateKey::new([it; 32]).public);
        let mut dialer = dialer(&guard, old);
        let mut step = dialer.begin(Time(0), &mut |_, _| {}, None);
        dialer.set_keys(Time(0), &guard, &[new]);
        step.run();
        dialer.finish(Time(0), &mut |_, _| {}, step).unwrap();
        let current = dialer.handshaker.pairings().iter().filter(|it| it.is_current(guard.key.public));
        assert!(current.map(|it| it.theirs).eq([new]));
    }
}
