//! The main WireGuard tunnel between one key of ours and one of the peer's. While a key is rotated, a peer has several.

use std::net::SocketAddrV6;
use std::sync::Arc;

use boringtun::noise::{Tunn, TunnResult};
use neap_cipher::Wiped;
use neap_config::keys::PublicKey;
use neap_core::Time;
use parking_lot::MutexGuard;

use super::handshake::{Identity, LONGEST};
use super::message::Index;
use super::ring::Ring;
use super::sender::sign;
use super::session::Main;

#[derive(Clone)]
pub(super) struct Pairing {
    identity: Identity,
    pub ours: PublicKey,
    pub theirs: PublicKey,
    /// When a reload took their key away. It starts no new sessions from then on.
    pub withdrawn: Option<Time>,
    pub main: Main,
    pub ring: Ring,
    /// Our latest initiation, and where it was last sent.
    pub dialled: Option<([u8; LONGEST], Option<SocketAddrV6>)>,
    /// When we made the first initiation since the peer last made one, or answered our latest.
    pub unanswered_since: Option<Time>,
}

/// What the library's timers ask for.
pub(super) enum TimerAction<'a> {
    Nothing,
    Handshake,
    Keepalive(&'a [u8]),
}

impl Pairing {
    pub fn new(ours: &Identity, theirs: PublicKey, index: Index) -> Self {
        let main = Main { index, tunnel: Arc::default() };
        Self {
            identity: ours.clone(),
            ours: ours.key.public,
            theirs,
            withdrawn: None,
            main,
            ring: Ring::default(),
            dialled: None,
            unanswered_since: None,
        }
    }

    /// The first call makes the tunnel.
    pub fn tunnel(&self) -> MutexGuard<'_, Wiped<Tunn>> {
        self.main.tunnel.get_or_init(|| self.identity.tunnel(self.theirs, self.main.index).into()).lock()
    }

    /// Whether both keys are still configured, given our own.
    pub fn is_current(&self, ours: PublicKey) -> bool {
        self.ours == ours && self.withdrawn.is_none()
    }

    /// Marks an initiation or a response as this daemon's.
    pub fn sign(&self, message: &mut [u8]) {
        sign(message, self.identity.run);
    }

    fn make_initiation(&mut self, now: Time) -> [u8; LONGEST] {
        let mut initiation = [0; LONGEST];
        self.tunnel().format_handshake_initiation(&mut initiation, true);
        self.sign(&mut initiation);
        self.ring.made(now, &initiation);
        self.unanswered_since.get_or_insert(now);
        initiation
    }

    /// Uses up the indices whose keys would take the place of those in use.
    pub fn spare_keys(&mut self, now: Time) {
        while self.ring.next_is_taken() {
            self.make_initiation(now);
        }
    }

    /// A new initiation, which is about to be sent `to` there.
    pub fn initiate(&mut self, now: Time, to: Option<SocketAddrV6>) -> &[u8] {
        self.spare_keys(now);
        let initiation = self.make_initiation(now);
        &self.dialled.insert((initiation, to)).0
    }

    /// Sets the library's clock, by which it dates keys and expires them, and notes which ones the peer uses.
    pub fn catch_up<'a>(
        &mut self,
        now: Time,
        opened_with: u32,
        out: &'a mut [u8; LONGEST],
    ) -> TimerAction<'a> {
        if Index::of_keys(opened_with) == self.main.index {
            self.ring.opened_with(opened_with);
        }
        let Some(tunnel) = self.main.tunnel.get() else { return TimerAction::Nothing };
        match tunnel.lock().update_timers(out) {
            // As after a pause. Its own is not sent, as that could take the place of the keys in use.
            TunnResult::WriteToNetwork(initiation) if initiation.len() == LONGEST => {
                self.ring.made(now, initiation);
                TimerAction::Handshake
            }
            TunnResult::WriteToNetwork(keepalive) => TimerAction::Keepalive(keepalive),
            // The library has given up, and counts anew from the next initiation.
            TunnResult::Err(_) => {
                self.unanswered_since = None;
                TimerAction::Nothing
            }
            _ => TimerAction::Nothing,
        }
    }
}
