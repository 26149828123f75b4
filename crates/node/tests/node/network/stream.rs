//! Numbered UDP datagrams at a steady rate, and what became of each.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use etherparse::checksum::Sum16BitWords;
use neap_core::{Span, Time};

const UDP: u8 = 17;
const ROUTING: u8 = 43;
const ROUTING_HEADER: u16 = 24;
const FIRST_TTL: u8 = 64;
/// Each stream's destination port is this plus its index.
const FIRST_PORT: u16 = 5000;
const FIRST_SOURCE_PORT: u16 = 30_000;

#[derive(Clone, Copy, Debug)]
pub struct StreamId(pub usize);

#[derive(Clone, Copy)]
pub struct Arrival {
    pub node: usize,
    pub delay: Span,
    pub relays: u8,
}

pub struct Stream {
    id: StreamId,
    pub from: usize,
    /// The node at which it should arrive.
    pub to: usize,
    pub source: IpAddr,
    pub address: IpAddr,
    /// The address in its packets' routing header, if they are to have one.
    pub last_stop: Option<Ipv6Addr>,
    /// The bytes after the UDP header.
    pub size: usize,
    pub every: Span,
    /// The DSCP and ECN of its packets.
    pub tos: u8,
    pub ttl: u8,
    pub first_source_port: u16,
    /// The first byte of each payload is scrambled, as after the handshake of QUIC.
    pub looks_like_quic: bool,
    /// After so many datagrams it takes a new source port.
    pub call_length: usize,
    /// Each of its IPv4 datagrams that arrives is sent back. Nothing counts those answers.
    pub is_answered: bool,
    pub next: Time,
    /// When each datagram was sent.
    pub sent: Vec<Time>,
    /// How many the host refused, as it had no route into the overlay.
    pub errors: usize,
    pub overtaken: usize,
    /// A wire on its way repeats datagrams.
    pub may_arrive_twice: bool,
    pub arrived: BTreeMap<usize, Arrival>,
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    Sum16BitWords::new().add_slice(bytes).ones_complement().to_ne_bytes()
}

fn udp_checksum(packet: &[u8]) -> [u8; 2] {
    let (addresses, udp) = if packet[0] >> 4 == 4 { (12, 20) } else { (8, 40) };
    checksum(&[&[0, UDP], &packet[udp + 4..udp + 6], &packet[addresses..]].concat())
}

impl Stream {
    /// It sends 500 small datagrams a second.
    pub fn new(id: StreamId, first: Time, from: usize, to: usize, address: IpAddr) -> Self {
        let network = if address.is_ipv4() { "10.9.0." } else { "fd00:9::" };
        Self {
            id,
            from,
            to,
            source: format!("{network}{from}").parse().unwrap(),
            address,
            last_stop: None,
            size: 4,
            every: Span::millis(2),
            tos: 0,
            ttl: FIRST_TTL,
            first_source_port: FIRST_SOURCE_PORT,
            looks_like_quic: false,
            call_length: usize::MAX,
            is_answered: false,
            next: first,
            sent: Vec::new(),
            errors: 0,
            overtaken: 0,
            may_arrive_twice: false,
            arrived: BTreeMap::new(),
        }
    }

    /// The next IP packet.
    pub fn send(&mut self, now: Time) -> Vec<u8> {
        let number = self.sent.len();
        self.sent.push(now);
        self.next = now + self.every;
        let length = 8 + self.size as u16;
        let mut packet = match (self.source, self.address) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let [high, low] = (20 + length).to_be_bytes();
                let header = [0x45, self.tos, high, low, 0, 0, 0x40, 0, self.ttl, UDP, 0, 0];
                [&header[..], &from.octets(), &to.octets()].concat()
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                let [high, low] = length.to_be_bytes();
                let header = [0x60 | self.tos >> 4, self.tos << 4, 0, 0, high, low, UDP, self.ttl];
                [&header[..], &from.octets(), &self.last_stop.unwrap_or(to).octets()].concat()
            }
            _ => unreachable!("both ends have one IP version"),
        };
        let end = packet.len() + usize::from(length);
        let source_port = self.first_source_port + (number / self.call_length % 30_000) as u16;
        packet.extend([source_port, FIRST_PORT + self.id.0 as u16, length, 0].map(u16::to_be_bytes).concat());
        packet.extend((number as u32).to_be_bytes());
        if self.looks_like_quic {
            packet[end - self.size] =
                0x40 | ((number * number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 59) as u8;
        }
        packet.resize(end, 0);
        let sum = udp_checksum(&packet);
        packet[end - self.size - 2..][..2].copy_from_slice(&if sum == [0; 2] { [0xff; 2] } else { sum });
        if self.address.is_ipv4() {
            let sum = checksum(&packet[..20]);
            packet[10..12].copy_from_slice(&sum);
        }
        if let (Some(last), IpAddr::V6(next)) = (self.last_stop, self.address) {
            packet[4..6].copy_from_slice(&(length + ROUTING_HEADER).to_be_bytes());
            packet[6] = ROUTING;
            packet.splice(24..40, [&next.octets()[..], &[UDP, 2, 2, 1, 0, 0, 0, 0], &last.octets()].concat());
        }
        packet
    }

    /// Counts a packet that a node has handed to its host. An ICMP message about one is an error for its stream.
    pub fn receive(streams: &mut [Self], now: Time, node: usize, packet: &[u8]) {
        fn split(packet: &[u8]) -> (u8, u8, &[u8]) {
            if packet[0] >> 4 == 4 {
                (packet[9], packet[8], &packet[20..])
            } else {
                (packet[6], packet[7], &packet[40..])
            }
        }
        let packet = &match packet {
            [0x60..0x70, _, _, _, _, _, ROUTING, ..] => {
                [&packet[..6], &[UDP], &packet[7..24], &packet[48..]].concat()
            }
            _ => packet.to_vec(),
        };
        let (protocol, ttl, payload) = split(packet);
        let udp = if protocol == UDP { payload } else { split(&payload[8..]).2 };
        let port = u16::from_be_bytes([udp[2], udp[3]]);
        // No stream has such a port.
        if !(FIRST_PORT..FIRST_SOURCE_PORT).contains(&port) {
            return;
        }
        let stream = &mut streams[usize::from(port - FIRST_PORT)];
        if protocol != UDP {
            stream.errors += 1;
            return;
        }
        if udp_checksum(packet) != [0; 2] {
            return;
        }
        let number = u32::from_be_bytes([0, udp[9], udp[10], udp[11]]) as usize;
        stream.overtaken += usize::from(stream.arrived.range(number..).next().is_some());
        let arrival = Arrival { node, delay: now - stream.sent[number], relays: stream.ttl - ttl };
        assert!(
            stream.arrived.insert(number, arrival).is_none() || stream.may_arrive_twice,
            "{stream}: {number} arrived twice"
        );
    }

    pub fn answer(streams: &[Self], mut packet: Vec<u8>) -> Option<Vec<u8>> {
        let index = u16::from_be_bytes([packet[22], packet[23]]).checked_sub(FIRST_PORT)?;
        let is_answered =
            (packet[0], packet[9]) == (0x45, UDP) && streams.get(usize::from(index))?.is_answered;
        packet[12..20].rotate_left(4);
        packet[20..24].rotate_left(2);
        is_answered.then_some(packet)
    }

    /// The datagrams from this number on that have reached the right node.
    pub fn arrived_since(&self, number: usize) -> impl Iterator<Item = Arrival> + Clone {
        self.arrived.range(number..).map(|(_, arrival)| *arrival).filter(|arrival| arrival.node == self.to)
    }

    /// By how much the slowest datagram took longer than the fastest.
    pub fn longest_wait(&self) -> Span {
        let delays = self.arrived_since(0).map(|arrival| arrival.delay.0);
        Span(delays.clone().max().unwrap() - delays.min().unwrap())
    }
}

impl std::fmt::Display for Stream {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "the stream from {} to {}", self.from, self.address)
    }
}
