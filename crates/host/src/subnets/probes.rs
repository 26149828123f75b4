//! Asks an exit's firewall what it does with a client's call, by showing it one.
//!
//! Only a packet shows what sets, maps and the legacy iptables do, and an exit that has withdrawn gets none from its clients.
//! A probe enters by the TUN device, and our chain notes and drops it just before it would be routed. Should that chain be
//! missing, its hop limit of 1 keeps it on the host.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use etherparse::PacketBuilder;
use neap_packet::offload::FRAME_HEADER;

use crate::nftables::{Field, Rule, Set, Value, Version, Writer};

/// The clients' web traffic stands for all of it. Until a packet has found a way out, so does a call to any other port.
const PORTS: [u16; 3] = [443, 80, OTHER_PORT];
pub const OTHER_PORT: u16 = 7878;
/// This first sequence number tells a probe from a client's call. The hop limit cannot, as a firewall may set it.
const SEQUENCE: [u8; 4] = *b"neap";
/// How long the kernel keeps what it has seen of probes, and of how many. Their numbers come round much later.
const NOTES: (Duration, u32) = (Duration::from_secs(12), 16_384);
/// The same for a chain's samples, which must last from one look to the next. The share is a power of two.
const SAMPLES: (Duration, u32) = (Duration::from_secs(7), 16);
const SAMPLE_ONE_IN: u32 = 16;

/// What the firewall has made of a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Marked(u32),
    /// It has another destination, such as a proxy's.
    Redirected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    pub from: IpAddr,
    pub to: IpAddr,
    pub port: u16,
}

/// One of the [`usual`] calls: a client, and the port that it calls.
pub type Probe = (IpAddr, u16);
pub type Fates = BTreeMap<Probe, Fate>;

#[derive(Default)]
pub struct Probes {
    pub device: Option<Arc<File>>,
    /// The source port with which each was last sent.
    numbers: BTreeMap<Call, u16>,
    last_number: Option<u16>,
}

fn set_name(version: Version) -> &'static str {
    version.pick("probes4", "probes6")
}

/// The set of notes, and the rules that take the probes out of what comes by the TUN device.
pub fn trap(version: Version) -> (Set, [Rule; 2]) {
    let probe = Rule::new().version(version).opens_tcp().is(Field::TcpSequence, SEQUENCE);
    let note = probe.clone().remember(&[Field::Sport, Field::Mark, Field::Daddr(version)], set_name(version));
    (Set::marks(set_name(version), version, NOTES.0, NOTES.1), [note, probe.drop()])
}

/// The set that holds some of the latest packets of a chain, and that chain's rule.
pub fn sampling(name: &str, version: Version) -> (Set, Rule) {
    let key = [Field::L4Proto, Field::Dport, Field::Saddr(version), Field::Daddr(version)];
    let rule = Rule::new().bits(Field::Random, SAMPLE_ONE_IN - 1, 0).version(version);
    (Set::calls(name, version, SAMPLES.0, SAMPLES.1), rule.remember(&key, name))
}

/// The calls that come nearest to the packets in that set.
pub fn samples(nftables: &mut Writer, name: &str) -> Vec<Call> {
    let address = |it: &[u8]| {
        <[u8; 4]>::try_from(it).map(IpAddr::from).or(<[u8; 16]>::try_from(it).map(IpAddr::from)).ok()
    };
    let read = |key: Vec<u8>| {
        let (&[protocol, _, _, _, high, low, _, _], ends) = key.split_first_chunk()?;
        let has_port = matches!(protocol.into(), libc::IPPROTO_TCP | libc::IPPROTO_UDP);
        let port = if has_port { u16::from_be_bytes([high, low]) } else { PORTS[0] };
        let (from, to) = ends.split_at(ends.len() / 2);
        Some(Call { from: address(from)?, to: address(to)?, port })
    };
    nftables.members(name).into_iter().filter_map(read).collect()
}

/// Each client's usual probes, for the address `to`.
pub fn usual(clients: &[IpAddr], to: IpAddr) -> Vec<Call> {
    clients.iter().flat_map(|&from| PORTS.map(|port| Call { from, to, port })).collect()
}

impl Probes {
    /// Sends these calls, and gives the fates of those that have been seen.
    pub fn send(
        &mut self,
        nftables: &mut Writer,
        version: Version,
        calls: &BTreeSet<Call>,
    ) -> BTreeMap<Call, Fate> {
        let Some(mut device) = self.device.as_deref() else { return BTreeMap::new() };
        let before = BTreeMap::from_iter(self.numbers.extract_if(.., |it, _| Version::of(it.to) == version));
        for &call in calls {
            // The kernel may still have notes of the last run's probes.
            let number = self.last_number.get_or_insert_with(|| getrandom::u32().unwrap_or(0) as u16);
            *number = number.wrapping_add(1) | 0x8000;
            self.numbers.insert(call, *number);
            let _ = device.write(&frame(call, *number));
        }
        let read = |key: Vec<u8>| {
            let (port, rest) = key.split_first_chunk::<4>()?;
            let (mark, destination) = rest.split_first_chunk()?;
            Some((
                u16::from_be_bytes(*port.first_chunk()?),
                (u32::from_ne_bytes(*mark), destination.to_vec()),
            ))
        };
        let notes = BTreeMap::from_iter(nftables.members(set_name(version)).into_iter().filter_map(read));
        // A host that hands packets to other processors may not have seen the newest yet.
        let fate = |call: &Call| {
            let (mark, to) = [&self.numbers, &before].into_iter().find_map(|it| notes.get(it.get(call)?))?;
            Some((*call, if *to == call.to.encoded() { Fate::Marked(*mark) } else { Fate::Redirected }))
        };
        calls.iter().filter_map(fate).collect()
    }
}

fn frame(Call { from, to, port }: Call, number: u16) -> Vec<u8> {
    let ip = match (from, to) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), 1),
        (IpAddr::V6(from), IpAddr::V6(to)) => PacketBuilder::ipv6(from.octets(), to.octets(), 1),
        _ => unreachable!("a client calls an address of its own IP version"),
    };
    let call = ip.tcp(number, port, u32::from_be_bytes(SEQUENCE), u16::MAX).syn();
    let mut frame = vec![0; FRAME_HEADER + call.size(0)];
    call.write_to_slice(&mut frame[FRAME_HEADER..], &[]).expect("the frame has its size");
    frame
}
