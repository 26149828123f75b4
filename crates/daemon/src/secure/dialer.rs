//! Keeps one encrypted peer in reach: where it is, and when to shake hands with it.
//!
//! The library's own timers wait 15 s on a silent peer and 5 s between tries, so the dialer starts handshakes
//! itself. Both ends dial. That is what joins a node whose clock was set back, as its own initiations look like replays.

use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV6, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use boringtun::noise::TunnResult;
use boringtun::noise::errors::WireGuardError;
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;

use super::PublicKey;
use super::gate::{Gate, Handshake, LONGEST};
use super::lanes::Lanes;
use super::session::{Index, Refused, Session};
use crate::config::Endpoint;
use crate::sys::udp::Socket;

/// Hellos come five times a second, so a peer that is silent for this long may have lost its keys.
const QUIET: Span = Span::millis(500);
/// The last two initiations can be answered, so this allows for a round trip of twice as long.
const RETRY: Span = Span::millis(750);
const QUICK_TRIES: usize = 12;
const SLOW_RETRY: Span = Span::secs(2);
/// An initiation that looks replayed makes us dial a peer that is not quiet at most this often.
const NUDGE: Span = Span::secs(10);
const LOOK_UP_EVERY: Span = Span::secs(5);
const MOST_ADDRESSES: usize = 8;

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
    pub shaken_at: Option<Time>,
    pub handshakes: u64,
    endpoint: Option<Endpoint>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddrV6>>>>,
    next_lookup: Time,
    heard: Time,
    /// Our latest initiation, and when it was made.
    dialled: Option<(Time, [u8; LONGEST])>,
    tries: usize,
    /// We started the handshake for the present keys.
    leads: bool,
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
            shaken_at: None,
            handshakes: 0,
            endpoint,
            lookup: None,
            next_lookup: Time(0),
            heard: Time(0),
            dialled: None,
            tries: 0,
            leads: false,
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

    fn has_rested(&self, now: Time, rest: Span) -> bool {
        self.dialled.is_none_or(|(at, _)| now - at >= rest)
    }

    /// Makes a new initiation, and sends it to each of the peer's addresses in turn.
    fn dial(&mut self, now: Time, socket: &Socket) {
        let mut initiation = [0; LONGEST];
        self.session.main.lock().format_handshake_initiation(&mut initiation, true);
        if let Some(to) = self.addresses().cycle().nth(self.tries % self.addresses().count().max(1)) {
            let _ = socket.send_to(&initiation, to);
        }
        (self.dialled, self.tries) = (Some((now, initiation)), self.tries + 1);
    }

    /// Runs the timers. `up` says that the link is in an epoch, and `life` how long keys are used.
    /// Says whether the peer's host name has new addresses.
    pub fn poll(&mut self, now: Time, socket: &Socket, up: bool, life: Span) -> bool {
        let lost = !up && self.is_quiet(now);
        let moved = self.look_up(now, lost);
        // This alone expires keys. What it sends is a keepalive, or an initiation at WireGuard's own times.
        let out = &mut [0; LONGEST];
        let timed = self.session.main.lock().update_timers(out);
        if let (TunnResult::WriteToNetwork(message), Some(to)) = (timed, self.address) {
            let _ = socket.send_to(message, to);
        }
        // The other end waits longer, so that both do not rekey at once.
        let old =
            self.shaken_at.is_some_and(|at| now - at >= if self.leads { life } else { life + life / 4 });
        let rest = if self.tries < QUICK_TRIES { RETRY } else { SLOW_RETRY };
        if (lost || old) && self.has_rested(now, rest) && self.addresses().next().is_some() {
            self.dial(now, socket);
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
    pub fn shake(&mut self, now: Time, socket: &Socket, message: &Handshake) -> Result<bool, Refused> {
        let out = &mut [0; LONGEST];
        let result = self.session.main.lock().decapsulate(None, message.bytes(), out);
        match result {
            TunnResult::WriteToNetwork(reply) => {
                let _ = socket.send_to(reply, message.from);
                self.leads = message.bytes().len() < LONGEST;
                (self.shaken_at, self.handshakes) = (Some(now), self.handshakes + 1);
                Ok(self.leads)
            }
            // It is a replay, or else the peer has restarted with its clock set back and needs us to dial.
            TunnResult::Err(WireGuardError::WrongTai64nTimestamp) => {
                let quiet = self.is_quiet(now);
                if self.has_rested(now, if quiet { RETRY } else { NUDGE }) {
                    self.dial(now, socket);
                }
                if let Some((_, initiation)) = self.dialled.filter(|_| quiet) {
                    let _ = socket.send_to(&initiation, message.from);
                }
                Err(Refused::Replayed)
            }
            TunnResult::Err(error) => Err(error.into()),
            _ => Ok(false),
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
