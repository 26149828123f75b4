//! This node's identity, and the checks that a handshake message passes before any peer's state sees it.
//!
//! Each message costs a key exchange, so each address has a budget. Anyone can bear another's
//! address, and spend that. A message over the budget is therefore answered with a cookie, and those that show one
//! have another budget, which only the address's true holder can spend (the WireGuard paper, 5.3).

use std::hash::{BuildHasher, RandomState};
use std::net::Ipv6Addr;
use std::sync::Arc;

use boringtun::noise::handshake::parse_handshake_anon;
use boringtun::noise::rate_limiter::RateLimiter;
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_cipher::Wiped;
use neap_config::keys::{PrivateKey, PublicKey};
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;
use neap_packet::path::Path;

use super::message::{Index, Refused};
use super::sender::Sender;
use super::session::Session;

/// The size of an initiation, the longest handshake message.
pub(super) const LONGEST: usize = 148;
const SHARES: usize = 256;
/// So many cookie replies go out at once, and then one in each interval. Whoever forges a source chooses where they go.
const REPLIES_AT_ONCE: u64 = 200;
const REPLY_EVERY: Span = Span(500);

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

    pub fn is_cookie(&self) -> bool {
        matches!(Tunn::parse_incoming_packet(self.bytes()), Ok(Packet::PacketCookieReply(_)))
    }

    /// The link and the tunnel that an answer names. An initiation names none.
    pub fn addressee(&self) -> Option<(LinkId, Vetted)> {
        Index::of(self.bytes()).map(|index| (index.link(), Vetted::For(index)))
    }

    /// The tunnel that made an initiation or a response.
    pub(super) fn sender(&self) -> Sender {
        Sender::of(self.bytes())
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Lets through only what was made with our public key, and of answers only those that name a tunnel of ours. The forwarding
/// threads ask it, so junk takes neither the control thread's time nor a place in its queue.
#[derive(Clone)]
pub struct MacFilter {
    limiter: Arc<RateLimiter>,
    /// The indices of this daemon's visits begin with it.
    pub(super) visit_tag: u16,
}

impl MacFilter {
    pub fn passes<'a>(
        &self,
        message: &Handshake,
        session: impl FnOnce(LinkId) -> Option<&'a Session>,
    ) -> bool {
        let is_ours = |index: Index| {
            session(index.link()).is_some_and(|it| it.mains.load().iter().any(|main| main.index == index))
        };
        Index::of(message.bytes()).is_none_or(is_ours) && self.has_valid_mac(message.bytes())
    }

    /// Only handshakes have one, and a message of data passes.
    pub(super) fn has_valid_mac(&self, message: &[u8]) -> bool {
        self.limiter.verify_packet(None, message, &mut []).is_ok()
    }
}

#[derive(Clone, Copy)]
pub enum Vetted {
    /// An initiation that claims to be from this key.
    From(PublicKey),
    /// An answer to one of ours.
    For(Index),
}

/// What a message shows of where it came from. Each kind has its own budget, which the weaker ones cannot spend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    None,
    /// A response names one of our handshakes, which is hard to guess without having seen it.
    Index,
    Cookie,
}

/// The handshake messages that are looked at, by their [`Evidence`].
#[derive(Clone)]
pub struct Budget([RateLimit; 3]);

impl Budget {
    pub(super) fn new(burst: u64, interval: Span) -> Self {
        Self(std::array::from_fn(|_| RateLimit::new(burst, interval)))
    }

    fn allow(&mut self, now: Time, evidence: Evidence) -> bool {
        self.0[evidence as usize].allow(now)
    }
}

/// What it takes to make this node's end of a tunnel.
#[derive(Clone)]
pub struct Identity {
    pub(super) key: PrivateKey,
    pub(super) tag: u32,
    pub(super) run: u64,
    limiter: Arc<RateLimiter>,
}

impl Identity {
    /// Finds out whom a message is from or for. For an initiation that takes a key exchange.
    pub fn identify(&self, message: &Handshake) -> Result<Vetted, Refused> {
        let Packet::HandshakeInit(initiation) = Tunn::parse_incoming_packet(message.bytes())? else {
            return message.addressee().map(|(_, vetted)| vetted).ok_or(Refused::Unauthentic);
        };
        let half = parse_handshake_anon(&self.key.secret, &self.key.public.0.into(), &initiation)?;
        Ok(Vetted::From(PublicKey(half.peer_static_public)))
    }

    pub(super) fn tunnel(&self, peer: PublicKey, index: Index) -> Wiped<Tunn> {
        Wiped::new(Tunn::new(
            self.key.secret.clone(),
            peer.0.into(),
            None,
            None,
            index.0,
            Some(self.limiter.clone()),
        ))
    }

    /// Drops the session keys of one of its tunnels, which still knows replayed initiations.
    pub(super) fn drop_keys(&self, tunnel: &mut Tunn) {
        tunnel.set_static_private(
            self.key.secret.clone(),
            self.key.public.0.into(),
            Some(self.limiter.clone()),
        );
    }
}

pub struct HandshakeGuard {
    pub key: PrivateKey,
    /// By these two a peer tells our further tunnels from a clone's. See [`Sender`].
    pub(super) tag: u32,
    run: u64,
    /// Its limiter has no limit, and serves the tunnels too, which would otherwise count each message again.
    pub mac_filter: MacFilter,
    /// Its limit is zero, so it checks every message for a cookie.
    cookies: RateLimiter,
    /// Addresses that no peer has share this budget.
    strangers: Budget,
    /// No one of them may take more than a tenth of it. These go by a hash of the address.
    shares: Vec<Budget>,
    hasher: RandomState,
    /// The cookie replies to other addresses, and those to peers' addresses.
    replies: [RateLimit; 2],
    /// Whether this host offers and accepts AES.
    pub(super) has_aes: bool,
    /// New offers of keys for data to all peers together, so that a surge on every link of a hub does not hold up the control thread.
    pub(super) key_offers: RateLimit,
    /// The visits that are answered, which take the control thread about a fiftieth of its time at this rate.
    pub(super) visits: RateLimit,
    /// A pool's gateway answers so many more, since a hundred servers may join at once.
    pub(super) more_visits: RateLimit,
}

impl HandshakeGuard {
    pub fn new(key: PrivateKey) -> Self {
        let limiter = |limit| RateLimiter::new(&key.public.0.into(), limit);
        Self {
            mac_filter: MacFilter {
                limiter: limiter(u64::MAX).into(),
                visit_tag: getrandom::u32().unwrap_or_default() as u16,
            },
            cookies: limiter(0),
            strangers: Budget::new(200, Span::millis(2)),
            shares: vec![Budget::new(50, Span::millis(20)); SHARES],
            hasher: RandomState::new(),
            replies: [const { RateLimit::new(REPLIES_AT_ONCE, REPLY_EVERY) }; 2],
            has_aes: neap_cipher::has_aes(),
            key_offers: RateLimit::new(100, Span::millis(2)),
            visits: RateLimit::new(20, Span::millis(10)),
            more_visits: RateLimit::new(100, Span::millis(5)),
            tag: getrandom::u32().unwrap_or_default(),
            run: getrandom::u64().unwrap_or_default(),
            key,
        }
    }

    pub fn identity(&self) -> Identity {
        Identity {
            key: self.key.clone(),
            tag: self.tag,
            run: self.run,
            limiter: self.mac_filter.limiter.clone(),
        }
    }

    pub(super) fn tunnel(&self, peer: PublicKey, index: Index) -> Wiped<Tunn> {
        self.identity().tunnel(peer, index)
    }

    /// The share of the strangers' budget that an address draws on.
    pub fn share_of(&self, from: Ipv6Addr) -> usize {
        // One IPv6 host has a whole /64 to choose from.
        let host = if from.to_ipv4_mapped().is_some() { from.to_bits() } else { from.to_bits() >> 64 };
        self.hasher.hash_one(host) as usize % SHARES
    }

    pub(super) fn allows_stranger(&mut self, now: Time, from: Ipv6Addr, evidence: Evidence) -> bool {
        let share = self.share_of(from);
        self.shares[share].allow(now, evidence) && self.strangers.allow(now, evidence)
    }

    /// `None` if there are too many handshakes to look at this one. `budget` is that of the peer at the sender's
    /// address, if there is one.
    pub fn vet(
        &mut self,
        now: Time,
        message: &Handshake,
        budget: Option<&mut Budget>,
        reply: impl FnOnce(&[u8]),
    ) -> Result<Option<Evidence>, Refused> {
        let (from, out) = (*message.path.remote.ip(), &mut [0; LONGEST]);
        let cookie = match self.cookies.verify_packet(Some(from.into()), message.bytes(), out) {
            Ok(_) => None,
            Err(TunnResult::WriteToNetwork(cookie)) => Some(&*cookie),
            Err(_) => return Err(Refused::Unauthentic),
        };
        let evidence = match cookie {
            None => Evidence::Cookie,
            Some(_) if message.is_response() => Evidence::Index,
            Some(_) => Evidence::None,
        };
        let is_peers = budget.is_some();
        let allowed = match budget {
            // Anyone can make a cookie reply, and it costs no key exchange, so it spends no budget.
            _ if message.is_cookie() => true,
            Some(budget) => budget.allow(now, evidence),
            None => self.allows_stranger(now, from, evidence),
        };
        if !allowed {
            if let Some(cookie) = cookie.filter(|_| self.replies[usize::from(is_peers)].allow(now)) {
                reply(cookie);
            }
            return Ok(None);
        }
        Ok(Some(evidence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cookie_replies_are_bounded_and_strangers_cannot_use_up_those_for_peers() {
        let (mut guard, junk) = (HandshakeGuard::new(PrivateKey::new([1; 32])), &mut [0; LONGEST]);
        let stranger = HandshakeGuard::new(PrivateKey::new([9; 32]));
        stranger.tunnel(guard.key.public, Index(0)).format_handshake_initiation(junk, true);
        let from = |nth: u64| {
            let remote = std::net::SocketAddrV6::new(Ipv6Addr::from_bits(u128::from(nth) << 64), 7, 0, 0);
            Handshake::parse(Path::to(remote, neap_packet::path::LISTENING), junk).unwrap()
        };
        let (mut spent, mut to_strangers, mut to_peer) = (Budget::new(0, Span::secs(1)), 0, 0);
        for nth in 0..20_000 {
            let now = Time(nth * 50);
            guard.vet(now, &from(nth), None, |_| to_strangers += 1).unwrap();
            if nth % 20 == 0 {
                guard.vet(now, &from(0), Some(&mut spent), |_| to_peer += 1).unwrap();
            }
        }
        assert!((2000..=2200).contains(&to_strangers) && to_peer == 1000, "{to_strangers}, {to_peer}");
        for nth in 20_000..40_000 {
            guard.vet(Time(nth * 50), &from(0), Some(&mut spent), |_| to_peer += 1).unwrap();
        }
        assert!((3000..=3200).contains(&to_peer), "{to_peer}");
    }

    #[test]
    fn one_stranger_cannot_spend_the_budget_of_all() {
        let mut guard = HandshakeGuard::new(PrivateKey::new([1; 32]));
        let flooder = |nth: u64| Ipv6Addr::from_bits(0xfd00 << 112 | u128::from(nth));
        let allowed = (0..20_000)
            .filter(|&nth| guard.allows_stranger(Time(nth * 50), flooder(nth), Evidence::Cookie))
            .count();
        assert!(allowed <= 100, "{allowed}");
        let other = |nth: u8| std::net::Ipv4Addr::new(192, 0, 2, nth).to_ipv6_mapped();
        assert!(
            (1..=10)
                .filter(|&nth| guard.allows_stranger(Time(1_000_000), other(nth), Evidence::Cookie))
                .count()
                >= 5
        );
    }
}
