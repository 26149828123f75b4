//! Chooses by a link's load what seals its data: the main tunnel, an AES key, or lanes where AES is not to be had.
//! A link that carries packets which are sealed from end to end gets a hop key as well.

use std::sync::atomic::Ordering::Relaxed;

use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};

use crate::aes::Aes;
use crate::agreement::{Agreements, Suite};
use crate::handshake::HandshakeGuard;
use crate::hop::{Hop, HopAgreement};
use crate::lanes::Lanes;
use crate::message::Index;
use crate::session::Session;

/// Packets a second. Below this, AES saves less than it takes to agree on a key and confirm it.
const WORTH_AES: f64 = 100.0;
/// Packets a second. Lanes and bundles begin here, and a thread is full with ten such links that have no bundles.
const BUSY: f64 = 10_000.0;
/// Bundles go on for this long after the load.
const BUSY_FOR: Span = Span::secs(8);

pub(super) struct DataKeys {
    aes: Agreements<Aes>,
    hop: HopAgreement,
    is_up: bool,
    lanes: Lanes,
    /// When the link's count of packets was last read, and what it was.
    mark: (Time, u64),
    packets_per_s: f64,
    busy_until: Time,
}

impl DataKeys {
    pub fn new(link: LinkId, serial: u32) -> Self {
        let (aes, lanes) = (Agreements::new(link, serial), Lanes::new(link, serial));
        Self {
            aes,
            hop: HopAgreement::new(link, serial),
            is_up: false,
            lanes,
            mark: (Time(0), 0),
            packets_per_s: 0.0,
            busy_until: Time(0),
        }
    }

    /// `sent` counts the link's packets. A link that is not `up` has no load. Otherwise a daemon that has said goodbye
    /// could still agree on keys, and we would use them with its successor.
    pub fn measure(&mut self, now: Time, session: &Session, sent: u64, up: bool) {
        let (since, before) = std::mem::replace(&mut self.mark, (now, sent));
        self.packets_per_s = if up { (sent - before) as f64 / (now - since).as_secs() } else { 0.0 };
        if self.packets_per_s > BUSY {
            self.busy_until = now + BUSY_FOR;
        }
        self.is_up = up;
        session.is_busy.store(now < self.busy_until, Relaxed);
    }

    /// Retires what is too old, and gives the offers to send.
    pub fn poll(
        &mut self,
        now: Time,
        guard: &mut HandshakeGuard,
        theirs: PublicKey,
        session: &Session,
        life: Span,
    ) -> Vec<Vec<u8>> {
        self.aes.expire(now, &session.aes);
        let wants_lanes = self.packets_per_s > BUSY && session.aes_key().is_none();
        let mut offers = Vec::new();
        if guard.has_aes && self.packets_per_s > WORTH_AES {
            offers.extend(self.aes.offer(now, life, &mut guard.key_offers));
        }
        offers.extend(self.hop.poll(now, &session.hops, self.is_up, life, &mut guard.key_offers));
        offers.extend(self.lanes.poll(now, (guard, theirs), session, life, wants_lanes));
        offers
    }

    /// Takes an offer or an answer from the holder of the key `theirs`, and gives the answer to an offer.
    pub fn receive(
        &mut self,
        now: Time,
        guard: &HandshakeGuard,
        theirs: PublicKey,
        session: &Session,
        datagram: &[u8],
    ) -> Option<Vec<u8>> {
        match *datagram.get(1)? {
            Aes::NAME if guard.has_aes => self.aes.receive(now, &session.aes, theirs, Index::AES, datagram),
            Hop::NAME => self.hop.receive(now, &session.hops, theirs, datagram),
            _ => self.lanes.receive(now, (guard, theirs), session, datagram),
        }
    }

    /// Seals with the main tunnel alone, until keys are agreed anew.
    pub fn close(&mut self, session: &Session) {
        self.aes.close(&session.aes);
        self.hop.close(&session.hops);
        self.lanes.close(session);
    }

    /// Forgets what the peer agreed with a key that is no longer `trusted`.
    pub fn revoke(&mut self, session: &Session, trusted: impl Fn(PublicKey) -> bool) {
        Agreements::revoke(&session.aes, &trusted);
        HopAgreement::revoke(&session.hops, &trusted);
        self.lanes.revoke(session, trusted);
    }
}
