//! The packets by which a client tests its exits. A probe is a ping or a TCP call that is sent through one named exit.
//!
//! The host knows nothing of them, so their answers end here. A token in each tells those from the host's own packets.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use etherparse::PacketBuilder;
use neap_core::{NodeId, Span, Time};
use parking_lot::Mutex;

use crate::icmp::{ICMP, ICMP_V6};
use crate::ip::{ACK, IpPacket, RST, SYN, TCP, TCP_FLAGS, mix};

/// An answer counts for this long.
const PATIENCE: Span = Span::secs(3);
const HOP_LIMIT: u8 = 64;
/// Linux gives its own calls no port from here up.
const FIRST_PORT: u16 = 61_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExitProbe {
    pub exit: NodeId,
    pub target: IpAddr,
    /// Without one, it is a ping.
    pub port: Option<u16>,
}

#[derive(Default)]
struct State {
    /// By token, the probes that await an answer, each with its source and its time.
    open: BTreeMap<u32, (ExitProbe, IpAddr, Time)>,
    unsent: Vec<(NodeId, Vec<u8>)>,
    answered: Vec<ExitProbe>,
    count: u64,
}

#[derive(Default)]
pub struct ExitProbes {
    is_awaiting: AtomicBool,
    has_unsent: AtomicBool,
    state: Mutex<State>,
}

impl ExitProbes {
    /// Leaves the probe for a forwarding thread to send. `source` is an address of this node's, of the target's IP version.
    pub fn queue(&self, now: Time, probe: ExitProbe, source: IpAddr) {
        let mut state = self.state.lock();
        state.count += 1;
        let token = mix(mix(0, now.0), state.count) as u32;
        state.open.insert(token, (probe, source, now));
        state.unsent.push((probe.exit, packet(probe, source, token, SYN)));
        self.is_awaiting.store(true, Release);
        self.has_unsent.store(true, Release);
    }

    /// Gives the probes that have been answered since the last call, and gives up on the old ones.
    pub fn take_answered(&self, now: Time) -> Vec<ExitProbe> {
        let mut state = self.state.lock();
        state.open.retain(|_, (_, _, sent)| now - *sent < PATIENCE);
        self.is_awaiting.store(!state.open.is_empty(), Release);
        std::mem::take(&mut state.answered)
    }

    pub(crate) fn due(&self) -> Time {
        if self.has_unsent.load(Acquire) { Time(0) } else { Time::NEVER }
    }

    pub(crate) fn take_unsent(&self) -> Vec<(NodeId, Vec<u8>)> {
        match self.has_unsent.swap(false, Acquire) {
            true => std::mem::take(&mut self.state.lock().unsent),
            false => Vec::new(),
        }
    }

    #[inline]
    pub(crate) fn is_awaiting(&self) -> bool {
        self.is_awaiting.load(Relaxed)
    }

    /// Notes the packet if it answers a probe, and says whether it does. A call that is taken is then reset.
    pub(crate) fn take_answer(&self, answer: &IpPacket<'_>) -> bool {
        let Some(token) = token_in(answer) else { return false };
        let mut state = self.state.lock();
        let is_meant = |it: &&(ExitProbe, IpAddr, Time)| it.0.target == answer.source();
        let Some(&(probe, source, _)) = state.open.get(&token).filter(is_meant) else { return false };
        state.open.remove(&token);
        state.answered.push(probe);
        if probe.port.is_some() {
            state.unsent.push((probe.exit, packet(probe, source, token, RST)));
            self.has_unsent.store(true, Release);
        }
        true
    }
}

/// A ping has the token as its identifier and its number, and a call as its first sequence number. `flag` says whether a
/// call begins or is reset.
fn packet(probe: ExitProbe, source: IpAddr, token: u32, flag: u8) -> Vec<u8> {
    let ip = match (source, probe.target) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), HOP_LIMIT),
        (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), HOP_LIMIT),
        _ => unreachable!("the source has the target's IP version"),
    };
    let (high, low, mut bytes) = ((token >> 16) as u16, token as u16, [0; 64]);
    let own_port = FIRST_PORT + low % (u16::MAX - FIRST_PORT);
    let written = match probe.port {
        None if source.is_ipv4() => ip.icmpv4_echo_request(high, low).write_to_slice(&mut bytes, &[]),
        None => ip.icmpv6_echo_request(high, low).write_to_slice(&mut bytes, &[]),
        Some(port) if flag == SYN => {
            ip.tcp(own_port, port, token, u16::MAX).syn().write_to_slice(&mut bytes, &[])
        }
        Some(port) => ip.tcp(own_port, port, token.wrapping_add(1), 0).rst().write_to_slice(&mut bytes, &[]),
    };
    bytes[..written.expect("the headers fit")].to_vec()
}

/// The token, if the packet is the answer to a ping, or takes a call.
fn token_in(packet: &IpPacket<'_>) -> Option<u32> {
    let transport = packet.transport();
    let word = |at: usize| Some(u32::from_be_bytes(*transport.bytes.get(at..)?.first_chunk()?));
    match (transport.protocol, transport.bytes.first()?) {
        (ICMP, 0) | (ICMP_V6, 129) => word(4),
        (TCP, _) if transport.bytes.get(TCP_FLAGS)? & (SYN | ACK | RST) == SYN | ACK => {
            Some(word(8)?.wrapping_sub(1))
        }
        _ => None,
    }
}
