//! This node's identity, and the checks that a handshake message passes before any peer's state sees it.

use std::net::SocketAddrV6;
use std::sync::Arc;

use boringtun::noise::handshake::parse_handshake_anon;
use boringtun::noise::rate_limiter::RateLimiter;
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;

use super::session::{Index, Refused, link_of};
use super::{PrivateKey, PublicKey};

/// The size of an initiation, the longest handshake message.
pub(super) const LONGEST: usize = 148;
/// Past this many handshake messages in a second, a sender must first show that it receives at its address.
const COOKIES_FROM: u64 = 1000;

/// A message of the right size and type for a handshake, not yet authenticated.
#[derive(Clone, Copy)]
pub struct Handshake {
    pub from: SocketAddrV6,
    bytes: [u8; LONGEST],
    length: usize,
}

impl Handshake {
    pub fn parse(from: SocketAddrV6, message: &[u8]) -> Option<Self> {
        Tunn::parse_incoming_packet(message)
            .ok()
            .filter(|packet| !matches!(packet, Packet::PacketData(_)))?;
        let mut bytes = [0; LONGEST];
        bytes[..message.len()].copy_from_slice(message);
        Some(Self { from, bytes, length: message.len() })
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

pub enum Vetted {
    /// An initiation that claims to be from this key.
    From(PublicKey),
    /// An answer to one of ours.
    For(LinkId),
    /// There are too many handshakes to look at this one.
    Busy,
}

pub struct Gate {
    pub key: PrivateKey,
    cookies: RateLimiter,
    /// For the tunnels, which would otherwise count each message again.
    unlimited: Arc<RateLimiter>,
    /// Each initiation costs the control thread a key exchange. Addresses that no peer has share this budget.
    strangers: RateLimit,
}

impl Gate {
    pub fn new(key: PrivateKey) -> Self {
        let limiter = |limit| RateLimiter::new(&key.public.0.into(), limit);
        let (cookies, unlimited) = (limiter(COOKIES_FROM), limiter(u64::MAX).into());
        Self { key, cookies, unlimited, strangers: RateLimit::new(200, Span::millis(2)) }
    }

    pub(super) fn tunnel(&self, peer: PublicKey, index: Index) -> Tunn {
        Tunn::new(self.key.secret.clone(), peer.0.into(), None, None, index.0, Some(self.unlimited.clone()))
    }

    /// `in_budget` asks the budget of the peer at the sender's address, if there is one.
    pub fn vet(
        &mut self,
        now: Time,
        message: &Handshake,
        in_budget: impl FnOnce() -> Option<bool>,
        reply: impl FnOnce(&[u8]),
    ) -> Result<Vetted, Refused> {
        self.cookies.reset_count();
        let from = Some((*message.from.ip()).into());
        let packet = match self.cookies.verify_packet(from, message.bytes(), &mut [0; LONGEST]) {
            Ok(packet) => packet,
            Err(TunnResult::WriteToNetwork(cookie)) => {
                reply(cookie);
                return Ok(Vetted::Busy);
            }
            Err(_) => return Err(Refused::Unauthentic),
        };
        if !in_budget().unwrap_or_else(|| self.strangers.allow(now)) {
            return Ok(Vetted::Busy);
        }
        let Packet::HandshakeInit(initiation) = packet else {
            return link_of(message.bytes()).map(Vetted::For).ok_or(Refused::Unauthentic);
        };
        let half = parse_handshake_anon(&self.key.secret, &self.key.public.0.into(), &initiation)?;
        Ok(Vetted::From(PublicKey(half.peer_static_public)))
    }
}
