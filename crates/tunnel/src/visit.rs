//! A short WireGuard session with a node to which there need be no tunnel. It carries the fleet's policy, or a question about a tunnel.
//!
//! A visit shares `listen_port` and the node's key with the tunnels, and nothing else. Its messages are WireGuard's with a
//! mark in the second byte, which WireGuard leaves at zero. So no tunnel takes one for its own, even from the same peer.

use boringtun::noise::{Tunn, TunnResult};
use neap_cipher::Wiped;
use neap_config::keys::PublicKey;
use neap_core::Time;
use neap_packet::path::Path;

use super::handshake::{Evidence, Handshake, HandshakeGuard, LONGEST, MacFilter, Vetted};
use super::message::{HEADER, Index, TAG, frame, unframe};

const MARK: u8 = 1;
/// A piece of a policy fits in this, and the message fits any path that carries IPv6.
const LARGEST: usize = 1200;

/// A message that may belong to a visit. It has not been authenticated.
pub struct VisitMessage {
    path: Path,
    /// Without the mark.
    bytes: Vec<u8>,
}

impl MacFilter {
    /// Gives the message if it has the mark, and was made with our public key or names a visit of ours.
    pub fn visit(&self, path: Path, message: &[u8]) -> Option<VisitMessage> {
        let mut bytes =
            (message.get(1) == Some(&MARK) && message.len() <= LARGEST).then(|| message.to_vec())?;
        bytes[1] = 0;
        let is_ours = Index::of(&bytes).is_none_or(|it| it.0 >> u8::BITS == u32::from(self.visit_tag));
        (is_ours && self.has_valid_mac(&bytes)).then_some(VisitMessage { path, bytes })
    }
}

impl VisitMessage {
    /// The number of the visit that it names. A call names none.
    pub fn number(&self) -> Option<u8> {
        Index::of(&self.bytes).map(|it| it.0 as u8)
    }
}

pub struct Visit {
    /// The other node's key. A caller has proved that it has it only once a message has been [opened](Self::open).
    pub key: PublicKey,
    pub path: Path,
    tunnel: Wiped<Tunn>,
}

fn marked(message: &[u8]) -> Vec<u8> {
    let mut message = message.to_vec();
    message[1] = MARK;
    message
}

impl Visit {
    /// The `number` tells it from the node's other visits.
    fn new(guard: &HandshakeGuard, number: u8, key: PublicKey, path: Path) -> Self {
        let index = Index(u32::from(guard.mac_filter.visit_tag) << u8::BITS | u32::from(number));
        Self { key, path: Path { device: None, ..path }, tunnel: guard.tunnel(key, index) }
    }

    /// Begins a visit, and gives its first message.
    pub fn call(guard: &HandshakeGuard, number: u8, key: PublicKey, path: Path) -> (Self, Vec<u8>) {
        let (mut visit, mut initiation) = (Self::new(guard, number, key, path), [0; LONGEST]);
        visit.tunnel.format_handshake_initiation(&mut initiation, true);
        (visit, marked(&initiation))
    }

    /// Takes another node's call, and gives the answer. Calls draw on the budget for strangers' handshakes, and then on one
    /// of their own, as they cost the caller's thread some key exchanges.
    pub fn answer(
        guard: &mut HandshakeGuard,
        now: Time,
        number: u8,
        call: &VisitMessage,
        is_gateway: bool,
    ) -> Option<(Self, Vec<u8>)> {
        let handshake = Handshake::parse(call.path, &call.bytes)?;
        if !guard.allows_stranger(now, *call.path.remote.ip(), Evidence::None)
            || !(guard.visits.allow(now) || is_gateway && guard.more_visits.allow(now))
        {
            return None;
        }
        let Ok(Vetted::From(key)) = guard.identity().identify(&handshake) else { return None };
        let mut visit = Self::new(guard, number, key, call.path);
        match visit.tunnel.decapsulate(None, &call.bytes, &mut [0; LONGEST]) {
            TunnResult::WriteToNetwork(response) => Some((visit, marked(response))),
            _ => None,
        }
    }

    /// Gives the datagram in an authentic message. The answer to our call has an empty one.
    pub fn open(&mut self, message: &VisitMessage) -> Option<Vec<u8>> {
        match self.tunnel.decapsulate(None, &message.bytes, &mut [0; LARGEST]) {
            TunnResult::WriteToNetwork(_) => Some(Vec::new()),
            TunnResult::WriteToTunnelV4(frame, _) => unframe(frame).map(|it| it.to_vec()),
            _ => None,
        }
    }

    /// Gives nothing until the handshake is complete.
    pub fn seal(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        self.tunnel.time_since_last_handshake()?;
        let mut framed = Vec::new();
        frame(&mut framed, |out| out.extend_from_slice(datagram));
        match self.tunnel.encapsulate(&framed[HEADER..framed.len() - TAG], &mut [0; LARGEST]) {
            TunnResult::WriteToNetwork(message) => Some(marked(message)),
            _ => None,
        }
    }
}
