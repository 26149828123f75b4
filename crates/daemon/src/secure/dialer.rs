//! Keeps one encrypted peer in reach: where it is, and when to shake hands with it.
//!
//! The library's own timers wait 15 s on a silent peer and 5 s between tries, so the dialer starts handshakes
//! itself. Both ends dial. That is what joins a node whose clock was set back, as its own initiations look like replays.
//!
//! The library forgets an initiation once it has made or answered two more. So all tries are a round trip apart, and
//! an end that has answered the other waits for that handshake before it starts its own.

use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV6, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};

use boringtun::noise::errors::WireGuardError;
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;

use super::PublicKey;
use super::gate::{Gate, Handshake, LONGEST};
use super::lanes::Lanes;
use super::ring::Ring;
use super::session::{Index, Refused, Session};
use crate::config::Endpoint;

/// Hellos come five times a second, so a peer that is silent for this long may have lost its keys.
const QUIET: Span = Span::millis(500);
/// The time between tries to reach a lost peer, unless its round trip is known to be longer.
const RETRY: Span = Span::millis(750);
const QUICK_TRIES: usize = 12;
const SLOW_RETRY: Span = Span::secs(2);
/// The time between tries while the old keys still work, and the longest. At 5 s the library would try by itself.
const PATIENT_RETRY: Span = Span::secs(4);
/// An initiation that looks replayed makes us dial a peer that is not quiet at most this often.
const NUDGE: Span = Span::secs(10);
const LOOK_UP_EVERY: Span = Span::secs(5);
const MOST_ADDRESSES: usize = 8;

/// Sends a message from the socket for encrypted peers.
pub type Post<'a> = &'a mut dyn FnMut(&[u8], SocketAddrV6);

pub struct Dialer {
    pub session: Arc<Session>,
    pub key: PublicKey,
    /// Where the peer was last heard from.
    pub address: Option<SocketAddrV6>,
    /// Where the configuration says that it is.
    pub configured: Vec<SocketAddrV6>,
    /// Why its host name gave no address, the last time.
    pub unresolved: Option<String>,
    /// For handshake messages from the peer's addresses.
    pub budget: RateLimit,
    pub handshakes: u64,
    endpoint: Option<Endpoint>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddrV6>>>>,
    next_lookup: Time,
    heard: Time,
    /// Our latest initiation, and where it was last sent.
    dialled: Option<([u8; LONGEST], Option<SocketAddrV6>)>,
    /// When a handshake last moved on. The next try is counted from then.
    stirred: Option<Time>,
    /// That was an answer of ours. Further ones put nothing off, as they may all be getting lost.
    gave_way: bool,
    round_trip: Span,
    tries: usize,
    /// This end has the lower key, and is the first to renew the session's.
    leads: bool,
    ring: Ring,
    lanes: Lanes,
}

/// The form that a socket for both IP versions takes.
fn mapped(address: SocketAddr) -> SocketAddrV6 {
    match address {
        SocketAddr::V4(v4) => SocketAddrV6::new(v4.ip().to_ipv6_mapped(), v4.port(), 0, 0),
        SocketAddr::V6(v6) => v6,
    }
}

impl Dialer {
    pub fn new(gate: &Gate, link: LinkId, key: PublicKey, endpoint: Option<Endpoint>) -> Self {
        // This only keeps our indices apart from those of an earlier run.
        let random = getrandom::u32().unwrap_or_default();
        Self {
            session: Arc::new(Session::new(gate.tunnel(key, Index::new(link, false, random)))),
            key,
            address: None,
            configured: endpoint.iter().filter_map(Endpoint::literal).map(mapped).collect(),
            unresolved: None,
            budget: RateLimit::new(20, Span::millis(100)),
            handshakes: 0,
            endpoint,
            lookup: None,
            next_lookup: Time(0),
            heard: Time(0),
            dialled: None,
            tries: 0,
            stirred: None,
            gave_way: false,
            round_trip: Span::ZERO,
            leads: gate.key.public < key,
            ring: Ring::default(),
            lanes: Lanes::new(link, key, random >> 16),
        }
    }

    /// Every address that we may send to.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddrV6> + Clone {
        let others = self.configured.iter().copied().filter(|&address| Some(address) != self.address);
        self.address.into_iter().chain(others)
    }

    pub fn ips(&self) -> impl Iterator<Item = IpAddr> {
        self.addresses().map(|address| address.ip().to_canonical())
    }

    /// An authentic datagram came.
    pub fn hear(&mut self, at: Time) {
        (self.heard, self.tries) = (self.heard.max(at), 0);
    }

    fn is_quiet(&self, now: Time) -> bool {
        self.heard == Time(0) || now - self.heard >= QUIET
    }

    /// When the keys in use were agreed.
    pub fn renewed_at(&self) -> Option<Time> {
        self.ring.renewed_at()
    }

    fn has_rested(&self, now: Time, rest: Span) -> bool {
        let answer_is_due = (self.round_trip + self.round_trip / 4).min(PATIENT_RETRY);
        self.stirred.is_none_or(|at| now - at >= rest.max(answer_is_due))
    }

    /// Keys are to be replaced within `life`. The leader starts after half of it, and the other end takes over after
    /// five eighths. Both go on until new keys are in use.
    ///
    /// Both must be under 90 s. The library drops all keys, however new, when its initiations have gone unanswered for
    /// that long and the peer has sent none.
    fn must_renew(&self, now: Time, life: Span) -> bool {
        self.renewed_at().is_some_and(|at| {
            now - at >= life * if self.leads { 4 } else { 5 } / 8
                && (self.stirred <= Some(at) || self.has_rested(now, PATIENT_RETRY))
        })
    }

    fn make_initiation(&mut self, now: Time) -> [u8; LONGEST] {
        let mut initiation = [0; LONGEST];
        self.session.main.lock().format_handshake_initiation(&mut initiation, true);
        self.ring.made(now, &initiation);
        initiation
    }

    /// Uses up the indices whose keys would take the place of those in use.
    fn spare_keys(&mut self, now: Time) {
        while self.ring.next_is_taken() {
            self.make_initiation(now);
        }
    }

    /// Makes a new initiation, and sends it to each of the peer's addresses in turn.
    fn dial(&mut self, now: Time, post: Post<'_>) {
        self.spare_keys(now);
        let initiation = self.make_initiation(now);
        let to = self.addresses().cycle().nth(self.tries % self.addresses().count().max(1));
        to.into_iter().for_each(|to| post(&initiation, to));
        (self.dialled, self.tries) = (Some((initiation, to)), self.tries + 1);
        (self.stirred, self.gave_way) = (Some(now), false);
    }

    /// Sets the library's clock, by which it dates keys and expires them, and notes which ones the peer uses.
    fn catch_up(&mut self, now: Time, post: Post<'_>) {
        let before = self.renewed_at();
        self.ring.opened_with(self.session.opened_with.load(Relaxed));
        self.gave_way &= before == self.renewed_at();
        let out = &mut [0; LONGEST];
        let timed = self.session.main.lock().update_timers(out);
        match (timed, self.address) {
            // It wants a handshake, as after a pause. Its own could take the place of the keys in use.
            (TunnResult::WriteToNetwork(initiation), _) if initiation.len() == LONGEST => {
                self.ring.made(now, initiation);
                self.dial(now, post);
            }
            (TunnResult::WriteToNetwork(keepalive), Some(to)) => post(keepalive, to),
            _ => {}
        }
    }

    /// Runs the timers. `up` says that the link is in an epoch, and `life` how long keys are used.
    /// Says whether the peer's host name has new addresses.
    pub fn poll(&mut self, now: Time, post: Post<'_>, up: bool, life: Span) -> bool {
        let lost = !up && self.is_quiet(now);
        let moved = self.look_up(now, lost);
        self.catch_up(now, post);
        let rest = if self.tries < QUICK_TRIES { RETRY } else { SLOW_RETRY };
        let due = if lost { self.has_rested(now, rest) } else { self.must_renew(now, life) };
        if due && self.addresses().next().is_some() {
            self.dial(now, post);
        }
        moved
    }

    /// Looks a host name up, on a thread of its own, for as long as the peer is lost.
    fn look_up(&mut self, now: Time, lost: bool) -> bool {
        let mut moved = false;
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            match lookup.join().expect("a panic ends the process") {
                Ok(addresses) => {
                    moved = addresses != self.configured;
                    (self.configured, self.unresolved) = (addresses, None);
                }
                Err(error) => self.unresolved = Some(error.to_string()),
            }
        }
        let named = self.endpoint.as_ref().filter(|endpoint| endpoint.literal().is_none());
        if let Some(Endpoint { host, port }) =
            named.filter(|_| lost && now >= self.next_lookup && self.lookup.is_none())
        {
            let name = (host.clone(), *port);
            let resolve = move || Ok(name.to_socket_addrs()?.map(mapped).take(MOST_ADDRESSES).collect());
            self.lookup = thread::Builder::new().name("lookup".into()).spawn(resolve).ok();
            self.next_lookup = now + LOOK_UP_EVERY;
        }
        moved
    }

    /// Takes a handshake message that the gate let through. Says whether we can now send with new keys.
    pub fn shake(&mut self, now: Time, post: Post<'_>, message: &Handshake) -> Result<bool, Refused> {
        self.catch_up(now, post);
        let packet = Tunn::parse_incoming_packet(message.bytes());
        if matches!(packet, Ok(Packet::HandshakeInit(_))) {
            self.spare_keys(now);
        }
        let out = &mut [0; LONGEST];
        let result = self.session.main.lock().decapsulate(None, message.bytes(), out);
        let is_response = matches!(packet, Ok(Packet::HandshakeResponse(_)));
        if is_response {
            // One that comes too late to be accepted shows that our tries are too close together.
            let accepted = matches!(result, TunnResult::WriteToNetwork(_));
            self.round_trip = self.ring.answered(now, message.bytes(), accepted).unwrap_or(self.round_trip);
        }
        match result {
            TunnResult::WriteToNetwork(reply) => {
                post(reply, message.from);
                if !is_response {
                    self.ring.made(now, reply);
                }
                if is_response || !self.gave_way {
                    (self.stirred, self.gave_way) = (Some(now), !is_response);
                }
                self.handshakes += 1;
                Ok(is_response)
            }
            TunnResult::Err(WireGuardError::WrongTai64nTimestamp) => {
                self.call_back(now, post, message.from);
                Err(Refused::Replayed)
            }
            TunnResult::Err(error) => Err(error.into()),
            _ => Ok(false),
        }
    }

    /// An initiation was a replay, or else the peer has restarted with its clock set back and needs us to dial.
    fn call_back(&mut self, now: Time, post: Post<'_>, from: SocketAddrV6) {
        let quiet = self.is_quiet(now);
        if self.has_rested(now, if quiet { RETRY } else { NUDGE }) {
            self.dial(now, post);
        }
        // A second copy would look replayed in turn, and the two ends would echo each other.
        if let Some((initiation, to)) = self.dialled.as_mut().filter(|(_, to)| quiet && *to != Some(from)) {
            post(initiation, from);
            *to = Some(from);
        }
    }

    /// Gives the offers of lanes to send. `sent` counts the link's packets.
    pub fn offer_lanes(&mut self, now: Time, gate: &Gate, life: Span, sent: u64) -> Vec<Vec<u8>> {
        self.lanes.poll(now, gate, &self.session, life, sent)
    }

    /// Takes the peer's offer or answer, and gives ours.
    pub fn answer_lane(&mut self, now: Time, gate: &Gate, datagram: &[u8]) -> Option<Vec<u8>> {
        self.lanes.receive(now, gate, &self.session, datagram)
    }

    pub fn close_lanes(&mut self) {
        self.lanes.close(&self.session);
    }
}
