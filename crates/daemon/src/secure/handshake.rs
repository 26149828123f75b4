//! This node's identity, and the checks that a handshake message passes before any peer's state sees it.

use std::hash::{BuildHasher, RandomState};
use std::net::Ipv6Addr;
use std::sync::Arc;

use boringtun::noise::handshake::parse_handshake_anon;
use boringtun::noise::rate_limiter::RateLimiter;
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;

use super::session::{Index, Refused, Session};
use crate::keys::{PrivateKey, PublicKey};
use crate::sys::udp::Path;

/// The size of an initiation, the longest handshake message.
pub(super) const LONGEST: usize = 148;
/// Past this many handshake messages in a second, a sender must first show that it receives at its address.
const COOKIES_FROM: u64 = 1000;
const SHARES: usize = 256;

/// A message of the right size and type for a handshake, not yet authenticated.
#[derive(Clone, Copy)]
pub struct Handshake {
    pub path: Path,
    bytes: [u8; LONGEST],
    length: usize,
}

impl Handshake {
    pub fn parse(path: Path, message: &[u8]) -> Option<Self> {
        Tunn::parse_incoming_packet(message)
            .ok()
            .filter(|packet| !matches!(packet, Packet::PacketData(_)))?;
        let mut bytes = [0; LONGEST];
        bytes[..message.len()].copy_from_slice(message);
        Some(Self { path, bytes, length: message.len() })
    }

    pub(super) fn is_response(&self) -> bool {
        matches!(Tunn::parse_incoming_packet(self.bytes()), Ok(Packet::HandshakeResponse(_)))
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Lets through only what was made with our public key, or with the index of one of our handshakes. The forwarding
/// threads ask it, so junk takes neither the control thread's time nor a place in its queue.
#[derive(Clone)]
pub struct MacFilter(Arc<RateLimiter>);

impl MacFilter {
    pub fn passes<'a>(
        &self,
        message: &Handshake,
        session: impl FnOnce(LinkId) -> Option<&'a Session>,
    ) -> bool {
        match self.0.verify_packet(None, message.bytes(), &mut []) {
            Ok(Packet::PacketCookieReply(reply)) => {
                let index = Index::of_keys(reply.receiver_idx);
                session(index.link()).is_some_and(|it| it.mains.load().iter().any(|main| main.index == index))
            }
            other => other.is_ok(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Vetted {
    /// An initiation that claims to be from this key.
    From(PublicKey),
    /// An answer to one of ours.
    For(Index),
}

pub struct HandshakeGuard {
    pub key: PrivateKey,
    /// Its limiter has no limit, and serves the tunnels too, which would otherwise count each message again.
    pub mac_filter: MacFilter,
    cookies: RateLimiter,
    /// Each initiation costs the control thread a key exchange. Addresses that no peer has share this budget.
    strangers: RateLimit,
    /// No one of them may take more than a tenth of it. These go by a hash of the address.
    shares: Vec<RateLimit>,
    hasher: RandomState,
}

impl HandshakeGuard {
    pub fn new(key: PrivateKey) -> Self {
        let limiter = |limit| RateLimiter::new(&key.public.0.into(), limit);
        Self {
            mac_filter: MacFilter(limiter(u64::MAX).into()),
            cookies: limiter(COOKIES_FROM),
            strangers: RateLimit::new(200, Span::millis(2)),
            shares: vec![RateLimit::new(50, Span::millis(20)); SHARES],
            hasher: RandomState::new(),
            key,
        }
    }

    pub(super) fn tunnel(&self, peer: PublicKey, index: Index) -> Tunn {
        Tunn::new(
            self.key.secret.clone(),
            peer.0.into(),
            None,
            None,
            index.0,
            Some(self.mac_filter.0.clone()),
        )
    }

    fn allows_stranger(&mut self, now: Time, from: Ipv6Addr) -> bool {
        // One IPv6 host has a whole /64 to choose from.
        let host = if from.to_ipv4_mapped().is_some() { from.to_bits() } else { from.to_bits() >> 64 };
        self.shares[self.hasher.hash_one(host) as usize % SHARES].allow(now) && self.strangers.allow(now)
    }

    /// `None` if there are too many handshakes to look at this one. `in_budget` asks the budget of the peer at the
    /// sender's address, if there is one.
    pub fn vet(
        &mut self,
        now: Time,
        message: &Handshake,
        in_budget: impl FnOnce() -> Option<bool>,
        reply: impl FnOnce(&[u8]),
    ) -> Result<Option<Vetted>, Refused> {
        self.cookies.reset_count();
        let from = *message.path.remote.ip();
        let packet = match self.cookies.verify_packet(Some(from.into()), message.bytes(), &mut [0; LONGEST]) {
            Ok(packet) => packet,
            Err(TunnResult::WriteToNetwork(cookie)) => {
                reply(cookie);
                return Ok(None);
            }
            Err(_) => return Err(Refused::Unauthentic),
        };
        // Anyone can make a cookie reply, and it costs no key exchange, so it spends no budget.
        let is_free = matches!(packet, Packet::PacketCookieReply(_));
        if !is_free && !in_budget().unwrap_or_else(|| self.allows_stranger(now, from)) {
            return Ok(None);
        }
        let Packet::HandshakeInit(initiation) = packet else {
            return Ok(Index::of(message.bytes()).map(Vetted::For));
        };
        let half = parse_handshake_anon(&self.key.secret, &self.key.public.0.into(), &initiation)?;
        Ok(Some(Vetted::From(PublicKey(half.peer_static_public))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stranger_cannot_spend_the_budget_of_all() {
        let mut guard = HandshakeGuard::new(PrivateKey::new([1; 32]));
        let flooder = |nth: u64| Ipv6Addr::from_bits(0xfd00 << 112 | u128::from(nth));
        let allowed = (0..20_000).filter(|&nth| guard.allows_stranger(Time(nth * 50), flooder(nth))).count();
        assert!(allowed <= 100, "{allowed}");
        let other = |nth: u8| std::net::Ipv4Addr::new(192, 0, 2, nth).to_ipv6_mapped();
        assert!((1..=10).filter(|&nth| guard.allows_stranger(Time(1_000_000), other(nth))).count() >= 5);
    }
}
