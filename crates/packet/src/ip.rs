//! The little that forwarding needs to know about the IPv4 or IPv6 packet inside.

use std::net::IpAddr;
use std::ops::Deref;

use neap_core::{Service, Services};

use crate::malformed::Malformed;

/// The two parts of IPv4's type of service, or *TOS*. IPv6 has the same byte.
pub const DSCP: u8 = 0xfc;
pub const ECN: u8 = neap_header::ecn::MASK;

pub(crate) const V4_HEADER: usize = 20;
pub(crate) const V6_HEADER: usize = 40;

const HOP_BY_HOP: u8 = 0;
pub(crate) const TCP: u8 = 6;
pub(crate) const UDP: u8 = 17;
const DCCP: u8 = 33;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const DESTINATION_OPTIONS: u8 = 60;
const SCTP: u8 = 132;
const UDP_LITE: u8 = 136;

/// Where a TCP header has its flags, and four of them.
pub(crate) const TCP_FLAGS: usize = 13;
pub(crate) const FIN: u8 = 0x01;
pub(crate) const SYN: u8 = 0x02;
pub(crate) const RST: u8 = 0x04;
pub(crate) const ACK: u8 = 0x10;

/// An IP packet whose header is whole, and whose length is what the header says.
pub type IpPacket<'a> = Ip<&'a mut [u8]>;
/// The start of an IP packet, or all of it, for reading only.
pub(crate) type IpView<'a> = Ip<&'a [u8]>;

/// Bytes that begin with a whole IP header.
#[derive(Clone, Copy, Debug)]
pub struct Ip<B>(B);

/// Room for a packet that is [turned](Ip::turn).
pub(crate) struct Turned([u8; V6_HEADER + 4]);

impl Default for Turned {
    fn default() -> Self {
        Self([0; _])
    }
}

/// What people know a flow by. Each pair is the source's and the destination's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FiveTuple {
    pub protocol: u8,
    pub addresses: [IpAddr; 2],
    /// Zeros if the protocol has none.
    pub ports: [u16; 2],
}

impl FiveTuple {
    pub(crate) fn services(&self) -> Services {
        let ports = self.ports.map(|port| mix(u64::from(self.protocol) << 16, port.into()));
        let sockets = [0, 1].map(|end| {
            let address = match self.addresses[end] {
                IpAddr::V4(v4) => v4.to_ipv6_mapped().to_bits(),
                IpAddr::V6(v6) => v6.to_bits(),
            };
            mix(mix(ports[end], (address >> 64) as u64), address as u64)
        });
        let service = |hash| Service(mix(hash, 0) as u32);
        Services { sockets: sockets.map(service), ports: ports.map(service) }
    }

    /// Whether it goes from a fixed port to an ephemeral one, as a server's answers do.
    pub(crate) fn seems_answer(&self) -> bool {
        const LEAST_EPHEMERAL: u16 = 32_768;
        self.ports[0] < LEAST_EPHEMERAL && self.ports[1] >= LEAST_EPHEMERAL
    }
}

/// What follows the IP headers.
pub(crate) struct Transport<'a> {
    pub protocol: u8,
    pub fragment: bool,
    /// It is a fragment, and not the first.
    pub is_later: bool,
    /// It is a fragment, and not the last.
    pub has_more: bool,
    /// What the fragments of one datagram have in common.
    pub identification: u32,
    /// From the transport header on. Empty in any fragment but the first.
    pub bytes: &'a [u8],
}

pub(crate) const fn has_ports(protocol: u8) -> bool {
    matches!(protocol, TCP | UDP | DCCP | SCTP | UDP_LITE)
}

impl Transport<'_> {
    /// Whether this is a first fragment that ends too soon to show a UDP datagram's ports, or that it is none.
    #[inline]
    pub fn may_hide_udp_ports(&self) -> bool {
        self.fragment
            && !self.is_later
            && self.bytes.len() < 4
            && matches!(self.protocol, UDP | HOP_BY_HOP | ROUTING | FRAGMENT | DESTINATION_OPTIONS)
    }

    /// What tells a flow from others between the same hosts.
    pub fn protocol_and_ports(&self) -> u64 {
        let ports = match (self.protocol, self.bytes.first_chunk()) {
            (protocol, Some(&ports)) if has_ports(protocol) => u32::from_be_bytes(ports),
            _ => 0,
        };
        u64::from(self.protocol) << 32 | u64::from(ports)
    }
}

impl<'a> IpPacket<'a> {
    pub fn parse(bytes: &'a mut [u8]) -> Result<Self, Malformed> {
        let &[first, _, a, b, c, d] = bytes.first_chunk().ok_or(Malformed::Truncated)?;
        let fits = match first >> 4 {
            4 => {
                let header = usize::from(first & 0xf) * 4;
                (V4_HEADER..=bytes.len()).contains(&header)
                    && usize::from(u16::from_be_bytes([a, b])) == bytes.len()
            }
            6 => V6_HEADER + usize::from(u16::from_be_bytes([c, d])) == bytes.len(),
            _ => return Err(Malformed::Version),
        };
        if fits { Ok(Self(bytes)) } else { Err(Malformed::Length) }
    }

    /// Does to the packet what relays have only noted in its header: lowers its TTL once for each of them, and gives it
    /// any mark of congestion that the header's `tos` has.
    #[inline]
    pub fn catch_up(&mut self, relays: u8, tos: u8) {
        if relays > 0 {
            self.set_ttl(self.ttl().saturating_sub(relays));
        }
        if let Some(marked) = neap_header::ecn::merge(self.tos(), tos).filter(|&it| it != self.tos()) {
            self.set_ecn(marked & ECN);
        }
    }

    pub(crate) fn set_ttl(&mut self, ttl: u8) {
        if self.is_v4() {
            self.set_v4_word(8, [ttl, self.0[9]]);
        } else {
            self.0[7] = ttl;
        }
    }

    fn set_ecn(&mut self, ecn: u8) {
        if self.is_v4() {
            self.set_v4_word(0, [self.0[0], self.0[1] & !ECN | ecn]);
        } else {
            self.0[1] = self.0[1] & !(ECN << 4) | ecn << 4;
        }
    }

    /// The address must be of the packet's IP version. The transport's checksum is left to the caller.
    pub(crate) fn set_source(&mut self, source: IpAddr) {
        match source {
            IpAddr::V4(source) => {
                let [a, b, c, d] = source.octets();
                self.set_v4_word(12, [a, b]);
                self.set_v4_word(14, [c, d]);
            }
            IpAddr::V6(source) => self.0[8..24].copy_from_slice(&source.octets()),
        }
    }

    fn set_v4_word(&mut self, at: usize, word: [u8; 2]) {
        let checksum = internet_checksum::update(self.field(10), &self.0[at..at + 2], &word);
        self.0[at..at + 2].copy_from_slice(&word);
        self.0[10..12].copy_from_slice(&checksum);
    }

    pub(crate) fn transport_mut(&mut self) -> &mut [u8] {
        let start = self.0.len() - self.transport().bytes.len();
        &mut self.0[start..]
    }

    pub(crate) fn view(&self) -> IpView<'_> {
        Ip(self.0)
    }
}

impl<'a> IpView<'a> {
    /// Takes any bytes that begin with a whole IP header. The first fragment of a VXLAN datagram has only the start
    /// of the packet inside.
    pub(crate) fn starting(bytes: &'a [u8]) -> Option<Self> {
        let header = match *bytes.first()? {
            first @ 0x45..=0x4f => usize::from(first & 0xf) * 4,
            0x60..=0x6f => V6_HEADER,
            _ => return None,
        };
        (header <= bytes.len()).then_some(Self(bytes))
    }

    /// The least packet of the same connection that goes the other way. It ends with its ports, and is no fragment.
    pub(crate) fn turn(self, Turned(out): &mut Turned) -> Option<IpPacket<'_>> {
        let Transport { protocol, bytes, .. } = self.into_transport();
        let &[a, b, c, d] = bytes.first_chunk()?;
        let (start, end): (&[u8], _) = if self.is_v4() {
            (&[0x45, 0, 0, V4_HEADER as u8 + 4, 0, 0, 0, 0, 0, protocol, 0, 0], V4_HEADER)
        } else {
            (&[0x60, 0, 0, 0, 0, 4, protocol, 0], V6_HEADER)
        };
        let addresses = start.len()..end;
        out[..start.len()].copy_from_slice(start);
        out[addresses.clone()].copy_from_slice(&self.0[addresses.clone()]);
        out[addresses.clone()].rotate_left(addresses.len() / 2);
        out[end..end + 4].copy_from_slice(&[c, d, a, b]);
        Some(Ip(&mut out[..end + 4]))
    }

    #[inline(always)]
    pub(crate) fn into_transport(self) -> Transport<'a> {
        if self.is_v4() {
            let fragment = u16::from_be_bytes(self.field(6));
            let start = if fragment & 0x1fff == 0 { usize::from(self.0[0] & 0xf) * 4 } else { self.0.len() };
            return Transport {
                protocol: self.0[9],
                fragment: fragment & 0x3fff != 0,
                is_later: fragment & 0x1fff != 0,
                has_more: fragment & 0x2000 != 0,
                identification: u32::from_be_bytes([0, self.0[9], self.0[4], self.0[5]]),
                bytes: &self.0[start..],
            };
        }
        let first = Transport {
            protocol: self.0[6],
            fragment: false,
            is_later: false,
            has_more: false,
            identification: 0,
            bytes: &self.0[V6_HEADER..],
        };
        if matches!(first.protocol, TCP | UDP) { first } else { Self::skip_extensions(first) }
    }

    fn skip_extensions(mut found: Transport<'_>) -> Transport<'_> {
        while let Some(&[next, length, a, b]) = found.bytes.first_chunk() {
            let skip = match found.protocol {
                HOP_BY_HOP | ROUTING | DESTINATION_OPTIONS => (usize::from(length) + 1) * 8,
                FRAGMENT if u16::from_be_bytes([a, b]) >> 3 == 0 => 8,
                FRAGMENT => found.bytes.len(),
                _ => break,
            };
            found = Transport {
                protocol: next,
                fragment: found.fragment || found.protocol == FRAGMENT,
                is_later: found.protocol == FRAGMENT && u16::from_be_bytes([a, b]) >> 3 != 0,
                has_more: found.has_more || found.protocol == FRAGMENT && b & 1 == 1,
                identification: match (found.protocol, found.bytes) {
                    (FRAGMENT, &[_, _, _, _, a, b, c, d, ..]) => u32::from_be_bytes([a, b, c, d]),
                    _ => found.identification,
                },
                bytes: found.bytes.get(skip..).unwrap_or_default(),
            };
        }
        found
    }
}

impl<B: Deref<Target = [u8]>> Ip<B> {
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn is_v4(&self) -> bool {
        self.0[0] >> 4 == 4
    }

    #[inline(always)]
    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("the header is whole")
    }

    pub fn source(&self) -> IpAddr {
        if self.is_v4() { self.field::<4>(12).into() } else { self.field::<16>(8).into() }
    }

    pub fn destination(&self) -> IpAddr {
        if self.is_v4() { self.field::<4>(16).into() } else { self.field::<16>(24).into() }
    }

    /// Both addresses, as words that are quick to compare.
    #[inline]
    pub(crate) fn address_words(&self) -> [u64; 4] {
        if self.is_v4() {
            return [u64::from_ne_bytes(self.field(12)), 0, 0, 0];
        }
        let bytes = self.field::<32>(8);
        std::array::from_fn(|word| u64::from_ne_bytes(bytes.as_chunks().0[word]))
    }

    pub fn five_tuple(&self) -> FiveTuple {
        self.five_tuple_with(&self.transport())
    }

    #[inline]
    pub(crate) fn five_tuple_with(&self, transport: &Transport<'_>) -> FiveTuple {
        let word = transport.protocol_and_ports();
        FiveTuple {
            protocol: (word >> 32) as u8,
            addresses: [self.source(), self.destination()],
            ports: [(word >> 16) as u16, word as u16],
        }
    }

    /// The TTL or hop limit.
    #[inline(always)]
    pub fn ttl(&self) -> u8 {
        self.0[if self.is_v4() { 8 } else { 7 }]
    }

    /// DSCP and ECN.
    #[inline(always)]
    pub fn tos(&self) -> u8 {
        if self.is_v4() { self.0[1] } else { self.0[0] << 4 | self.0[1] >> 4 }
    }

    /// Nothing unless it is TCP. A later fragment has no flags set.
    pub(crate) fn tcp_flags(&self) -> Option<u8> {
        let Transport { protocol: TCP, bytes, .. } = self.transport() else { return None };
        Some(bytes.get(TCP_FLAGS).copied().unwrap_or(0))
    }

    pub fn udp_payload(&self) -> Option<&[u8]> {
        let Transport { protocol: UDP, bytes, .. } = self.transport() else { return None };
        bytes.get(8..)
    }

    pub fn udp_source_port(&self) -> Option<u16> {
        let Transport { protocol: UDP, bytes, .. } = self.transport() else { return None };
        bytes.first_chunk().copied().map(u16::from_be_bytes)
    }

    #[inline(always)]
    pub(crate) fn transport(&self) -> Transport<'_> {
        Ip(self.bytes()).into_transport()
    }

    /// A hash of the addresses, the protocol and the ports. Only the first fragment of a datagram shows the
    /// last two, so every fragment is hashed by its addresses alone.
    pub fn flow_hash(&self) -> u64 {
        let transport = self.transport();
        self.hash_with(if transport.fragment { 0 } else { transport.protocol_and_ports() })
    }

    /// The same, but nothing for a fragment, which may be of any flow between its hosts.
    pub fn known_flow(&self) -> Option<u64> {
        (!self.transport().fragment).then(|| self.flow_hash())
    }

    /// A hash of the addresses and `flow`.
    #[inline]
    pub(crate) fn hash_with(&self, flow: u64) -> u64 {
        let addresses = if self.is_v4() { &self.0[12..V4_HEADER] } else { &self.0[8..V6_HEADER] };
        let words = addresses.as_chunks().0.iter().map(|&word| u64::from_be_bytes(word));
        mix(mix(words.fold(0, mix), flow), 0)
    }
}

/// The Internet checksum of these parts, of which only the last may have an odd length. The sum in `internet-checksum`
/// loses a carry for some payloads, and that in `etherparse` waits for each carry. The halves of words need none, so
/// the compiler adds them in vectors.
#[inline]
pub fn checksum(parts: &[&[u8]]) -> [u8; 2] {
    let mut sum = 0;
    for part in parts {
        let (words, rest) = part.as_chunks();
        let words = words.iter().map(|&word| u64::from_ne_bytes(word));
        let (whole, high) =
            words.fold((0_u64, 0), |(whole, high), word| (whole.wrapping_add(word), high + (word >> 32)));
        let (pairs, last) = rest.as_chunks();
        let pairs = pairs.iter().copied().chain(last.first().map(|&byte| [byte, 0]));
        sum += whole.wrapping_sub(high << 32)
            + high
            + pairs.map(|it| u64::from(u16::from_ne_bytes(it))).sum::<u64>();
    }
    // Adding a number to itself, turned by half, leaves the sum of its halves with their carry in the upper half.
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (!(sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16).to_ne_bytes()
}

/// Multiplies by the golden ratio and folds the product, so that every input bit reaches the low bits.
pub(crate) fn mix(hash: u64, word: u64) -> u64 {
    let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}
