//! Lets the shaper follow packets through encrypted tunnels.
//!
//! WireGuard's keys are forward secret, so even the holder of every private key cannot read along. The lab
//! therefore stands in the middle: it is each daemon's peer, with the other daemon's key. A message is opened as
//! it enters a tunnel, and sealed again as it leaves. A handshake is passed on step by step, so it takes the same
//! round trip, and meets the same cuts and loss, as it would from end to end.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use boringtun::noise::rate_limiter::RateLimiter;
use boringtun::noise::{Packet, Tunn, TunnResult};
use boringtun::x25519::PublicKey;
use internet_checksum::Checksum;
use neap_scenario::{DirIx, Scenario};

use super::node_keys::NodeKeys;
use super::packet::{HEADERS, UDP, starts_ipv6};
use super::sealed::hop_tap::{self, HopTap};

/// A transport message's header and tag, and the frame's own header.
const HEADER: usize = 16;
const TAG: usize = 16;
const FRAME: usize = 4;
/// Lanes and AES keys would run from end to end and be unreadable, so their offers are dropped. Without them there are no bundles.
const LANE_OFFER: u8 = 0x72;

pub struct Wiretap {
    /// By direction: what its sender talks to. The two directions of a tunnel are side by side. Only the
    /// part that hosts the sender uses an end.
    ends: Vec<Mutex<End>>,
}

struct End {
    tunnel: Tunn,
    /// The daemon's last initiation to have got into the tunnel. It is answered when the far daemon's answer is back.
    initiation: Vec<u8>,
    hops: HopTap,
}

pub enum Entered {
    /// Where the datagram that was sealed now lies in the packet. It may be changed.
    Opened(Range<usize>),
    /// A handshake message, a keepalive or a visit.
    Overhead,
    /// It was not for the tunnel's keys, and the far daemon would have dropped it too.
    Refused,
    NotWireGuard,
}

fn message(packet: &[u8]) -> Option<Packet<'_>> {
    Tunn::parse_incoming_packet(packet.get(HEADERS..).filter(|_| starts_ipv6(packet, UDP))?).ok()
}

/// Whether the packet belongs to a visit, which is WireGuard with a mark. The lab passes those on unread.
pub fn is_visit(packet: &[u8]) -> bool {
    starts_ipv6(packet, UDP) && matches!(packet.get(HEADERS..), Some([1..=4, 1, 0, 0, ..]))
}

fn is_hop_message(packet: &[u8]) -> bool {
    starts_ipv6(packet, UDP) && packet.get(HEADERS..).and_then(neap_tunnel::hop_front).is_some()
}

fn is_refused(frame: &[u8]) -> bool {
    frame.get(FRAME) == Some(&LANE_OFFER) && !frame[FRAME..].starts_with(&hop_tap::OFFER)
}

fn set_checksum(packet: &mut [u8]) {
    packet[HEADERS - 2..HEADERS].fill(0);
    let mut sum = Checksum::new();
    [&packet[8..], &[0; 1][..packet.len() % 2], &packet[4..6], &[0, UDP]]
        .iter()
        .for_each(|part| sum.add_bytes(part));
    packet[HEADERS - 2..HEADERS]
        .copy_from_slice(&Some(sum.checksum()).filter(|sum| *sum != [0, 0]).unwrap_or([0xff; 2]));
}

impl Wiretap {
    pub fn new(scenario: &Scenario, NodeKeys(keys): &NodeKeys) -> Self {
        let public: Vec<_> = keys.iter().map(PublicKey::from).collect();
        let unlimited: Vec<_> = public.iter().map(|key| Arc::new(RateLimiter::new(key, u64::MAX))).collect();
        let end = |dir| {
            let (from, to) = scenario.ends(dir);
            let tunnel = Tunn::new(
                keys[to].clone(),
                public[from],
                None,
                None,
                dir as u32 & 0xff_ffff,
                Some(unlimited[to].clone()),
            );
            Mutex::new(End { tunnel, initiation: Vec::new(), hops: HopTap::default() })
        };
        Self { ends: (0..scenario.dirs()).map(end).collect() }
    }

    /// Takes a packet as it enters a tunnel. A transport message is opened in place.
    pub fn enter(&self, dir: DirIx, packet: &mut [u8], scratch: &mut [u8]) -> Entered {
        if is_hop_message(packet) {
            let datagram = self.ends[dir].lock().unwrap().hops.reveal(&mut packet[HEADERS..]);
            return datagram
                .map_or(Entered::Refused, |it| Entered::Opened(HEADERS + it.start..HEADERS + it.end));
        }
        let is_data = match message(packet) {
            None if is_visit(packet) => return Entered::Overhead,
            None => return Entered::NotWireGuard,
            Some(Packet::HandshakeInit(_)) => return Entered::Overhead,
            Some(message) => matches!(message, Packet::PacketData(_)),
        };
        let message = &mut packet[HEADERS..];
        let length = match self.ends[dir].lock().unwrap().tunnel.decapsulate(None, message, scratch) {
            TunnResult::WriteToTunnelV4(frame, _) if !is_refused(frame) => frame.len(),
            TunnResult::Done if is_data => return Entered::Overhead,
            TunnResult::WriteToNetwork(_) => return Entered::Overhead,
            _ => return Entered::Refused,
        };
        let padded = message.len() - HEADER - TAG;
        message[HEADER..HEADER + padded].copy_from_slice(&scratch[..padded]);
        let datagram = HEADERS + HEADER + FRAME..HEADERS + HEADER + length.max(FRAME);
        match &mut packet[datagram.clone()] {
            offer if offer.starts_with(&hop_tap::OFFER) => {
                self.ends[dir].lock().unwrap().hops.pass_offer(offer)
            }
            answer if answer.starts_with(&hop_tap::ANSWER) => {
                self.ends[dir ^ 1].lock().unwrap().hops.pass_answer(answer)
            }
            _ => None,
        };
        Entered::Opened(datagram)
    }

    /// Notes that a packet which has entered will reach the far end.
    pub fn crosses(&self, dir: DirIx, packet: &[u8]) {
        if let Some(Packet::HandshakeInit(_)) = message(packet) {
            packet[HEADERS..].clone_into(&mut self.ends[dir].lock().unwrap().initiation);
        }
    }

    /// Makes a packet that has crossed a tunnel into one that the far daemon takes. False if there can be none.
    pub fn leave(&self, dir: DirIx, packet: &mut [u8], scratch: &mut [u8]) -> bool {
        if is_hop_message(packet) {
            let is_known = self.ends[dir].lock().unwrap().hops.conceal(&mut packet[HEADERS..]).is_some();
            set_checksum(packet);
            return is_known;
        }
        let Some(kind) = message(packet) else { return true };
        let message = &packet[HEADERS..];
        let End { tunnel, initiation, .. } = &mut *self.ends[dir ^ 1].lock().unwrap();
        if !matches!(kind, Packet::PacketData(_)) {
            // This is the library's only clock. Without it, a late packet would make old keys current again.
            tunnel.update_timers(scratch);
        }
        let made = match kind {
            Packet::PacketData(_) if tunnel.time_since_last_handshake().is_some() => {
                tunnel.encapsulate(&message[HEADER..message.len() - TAG], scratch)
            }
            Packet::HandshakeInit(_) => tunnel.format_handshake_initiation(scratch, true),
            Packet::HandshakeResponse(_) if !initiation.is_empty() => {
                tunnel.decapsulate(None, &std::mem::take(initiation), scratch)
            }
            _ => return false,
        };
        let TunnResult::WriteToNetwork(made) = made else { return false };
        if made.len() != message.len() {
            return false;
        }
        packet[HEADERS..].copy_from_slice(made);
        set_checksum(packet);
        true
    }
}
