//! Finds out which flow a packet belongs to, and what kind of flow that is. Paths, classes and queues all go by this.
//!
//! A packet inside VXLAN or Geneve belongs to the flow that its inner headers name. So each connection of a container
//! network has its own path and its own turn, and its TCP is known to slow down when it is held back.

use std::net::IpAddr;

use neap_core::{FlowKind, Priority};

use crate::fragments::Fragment;
use crate::icmp;
use crate::ip::{FiveTuple, IpPacket, IpView, TCP, Transport, UDP, mix};

/// QUIC pads its handshake to this many bytes, and a full datagram has no fewer (RFC 9000, 14).
const QUIC_DATAGRAM: usize = 1200;
const UDP_HEADER: usize = 8;
const ETHERNET_HEADER: usize = 14;

const VXLAN_PORT: u16 = 4789;
/// Linux's default for VXLAN, which Flannel and Cilium keep.
const LINUX_VXLAN_PORT: u16 = 8472;
const GENEVE_PORT: u16 = 6081;
pub(crate) const WRAPPER_PORTS: [u16; 3] = [VXLAN_PORT, LINUX_VXLAN_PORT, GENEVE_PORT];

/// EtherTypes.
const ETHERNET: u16 = 0x6558;
const VLAN: u16 = 0x8100;
const OUTER_VLAN: u16 = 0x88a8;
const IPV4: u16 = 0x0800;
const IPV6: u16 = 0x86dd;
/// Those that can carry traffic or steer it: the ones above, ARP, MPLS and NSH.
const CARRIERS: [u16; 9] = [ETHERNET, VLAN, OUTER_VLAN, IPV4, IPV6, 0x0806, 0x8847, 0x8848, 0x894f];

/// What people know a flow by, and what classes match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowHeaders {
    /// The inner packet's, if there is a wrapper.
    pub tuple: FiveTuple,
    pub wrapper: Option<Wrapper>,
}

impl FlowHeaders {
    /// The source and destination that the overlay goes by.
    pub fn outer_addresses(&self) -> [IpAddr; 2] {
        self.wrapper.map_or(self.tuple.addresses, |it| it.addresses)
    }

    /// Whether it may have a VNI although it has no `wrapper`, as its frames hold no IP packets.
    pub fn may_hide_vni(&self) -> bool {
        self.wrapper.is_none() && self.tuple.protocol == UDP && WRAPPER_PORTS.contains(&self.tuple.ports[1])
    }
}

/// The VXLAN or Geneve datagram around a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wrapper {
    pub vni: u32,
    /// The source's and the destination's.
    pub addresses: [IpAddr; 2],
    /// The destination's. The source port is only a hash of the inner flow.
    pub port: u16,
}

/// What an ICMP error shows of the packet that it is about.
pub(crate) struct Quoted {
    pub headers: FlowHeaders,
    pub dscp: u8,
    /// It was a later fragment.
    pub lacks_ports: bool,
}

/// The VXLAN or Geneve network that a datagram is for.
pub(crate) enum Vni {
    None,
    Is(u32),
    /// It is a first fragment that ends before the VNI.
    CutOff,
}

/// Unlike a [`Dissection`], this also finds the VNI of a frame that holds no IP packet, such as ARP.
#[inline]
pub(crate) fn vni_of(packet: &IpPacket<'_>) -> Vni {
    let transport = packet.transport();
    let Some(port) = wrapper_port(&transport) else {
        return if transport.may_hide_udp_ports() { Vni::CutOff } else { Vni::None };
    };
    match transport.bytes.get(UDP_HEADER..).and_then(<[u8]>::split_first_chunk) {
        Some((header, frame)) => {
            let is_cut_short = transport.fragment && frame.len() < ETHERNET_HEADER;
            let vni = vni_in(port, header).filter(|_| may_be_unwrapped(port, header, frame) || is_cut_short);
            vni.map_or(Vni::None, Vni::Is)
        }
        None if transport.fragment => Vni::CutOff,
        None => Vni::None,
    }
}

#[inline(always)]
fn wrapper_port(transport: &Transport<'_>) -> Option<u16> {
    let Transport { protocol: UDP, bytes: &[_, _, high, low, ..], .. } = *transport else { return None };
    Some(u16::from_be_bytes([high, low])).filter(|it| WRAPPER_PORTS.contains(it))
}

/// The VNI in the header of a datagram to this port, if its first byte is Geneve's or VXLAN's.
#[inline(always)]
fn vni_in(port: u16, &[first, _, _, _, v0, v1, v2, _]: &[u8; 8]) -> Option<u32> {
    let is_valid = if port == GENEVE_PORT { first < 0x40 } else { first & 0x08 != 0 };
    is_valid.then_some(u32::from_be_bytes([0, v0, v1, v2]))
}

/// Tells a wrapper from an answer to a client that happens to have its port.
///
/// Linux unwraps VXLAN only if no bit is set that its extensions lack. Other hosts ignore such bits (RFC 7348, 5), so the
/// type of the frame counts as well.
#[inline(always)]
fn may_be_unwrapped(port: u16, &[first, second, high, low, .., last]: &[u8; 8], frame: &[u8]) -> bool {
    let is_carrier = |high, low| CARRIERS.contains(&u16::from_be_bytes([high, low]));
    if port == GENEVE_PORT {
        return is_carrier(high, low);
    }
    // The extensions are for groups (0x80, and 0x48 in the second byte), other protocols (0x07), and checksums (0x20 there).
    let is_linuxs = first & !0x8f == 0
        && second & !0x68 == 0
        && (first & 0x84 != 0 || [high, low] == [0, 0])
        && (second & 0x20 != 0 && first & 0x07 == 0 || last == 0);
    is_linuxs || matches!(frame.get(..ETHERNET_HEADER), Some(&[.., high, low]) if is_carrier(high, low))
}

/// A packet whose headers have been read.
pub struct Dissection<'a> {
    outer: IpView<'a>,
    /// The same as `outer`, unless there is a `wrapper`.
    inner: IpView<'a>,
    transport: Transport<'a>,
    /// The VNI and the destination port.
    wrapper: Option<(u32, u16)>,
    hash: u64,
    /// Either `outer` or `inner` is a fragment.
    is_fragment: bool,
}

impl<'a> Dissection<'a> {
    #[inline(always)]
    pub fn of(packet: &'a IpPacket<'_>) -> Self {
        Self::of_view(packet.view())
    }

    /// The same for what may be only the start of a packet.
    #[inline(always)]
    pub(crate) fn of_view(packet: IpView<'a>) -> Self {
        let plain = Self::outermost(packet);
        if let Some(port) = wrapper_port(&plain.transport)
            && let Some(unwrapped) = plain.unwrapped(port)
        {
            return unwrapped;
        }
        plain
    }

    /// Does not look inside VXLAN or Geneve.
    #[inline(always)]
    pub(crate) fn outermost(outer: IpView<'a>) -> Self {
        let transport = outer.into_transport();
        let (hash, is_fragment) = (outer.hash_with(transport.protocol_and_ports()), transport.fragment);
        Self { outer, inner: outer, transport, wrapper: None, hash, is_fragment }
    }

    /// The IP packet in a datagram of VXLAN (RFC 7348, 5) or Geneve (RFC 8926, 3), if it holds one.
    #[inline(always)]
    fn unwrapped(&self, port: u16) -> Option<Self> {
        let (header @ &[first, _, high, low, ..], rest) =
            self.transport.bytes.get(UDP_HEADER..)?.split_first_chunk::<8>()?;
        let vni = vni_in(port, header)?;
        let (mut ether_type, mut rest) = match port {
            GENEVE_PORT => (u16::from_be_bytes([high, low]), rest.get(4 * usize::from(first)..)?),
            _ => (ETHERNET, rest),
        };
        while !matches!(ether_type, IPV4 | IPV6) {
            let skipped = match ether_type {
                ETHERNET => 12,
                VLAN | OUTER_VLAN => 2,
                _ => return None,
            };
            let (&next, after) = rest.get(skipped..)?.split_first_chunk()?;
            (ether_type, rest) = (u16::from_be_bytes(next), after);
        }
        let inner = IpView::starting(rest)?;
        let transport = inner.into_transport();
        Some(Self {
            outer: self.outer,
            inner,
            wrapper: Some((vni, port)),
            hash: mix(
                self.outer.hash_with(u64::from(vni) << 16 | u64::from(port)),
                inner.hash_with(transport.protocol_and_ports()),
            ),
            is_fragment: self.is_fragment || transport.fragment,
            transport,
        })
    }

    /// A hash of the [`FlowHeaders`]. A later fragment lacks some of those: see [`Self::fragments`].
    pub(crate) fn hash(&self) -> u64 {
        self.hash
    }

    /// The bits of that which a header carries. The low ones choose the path, so the flows on one tunnel may all have the same.
    #[inline]
    pub fn label_hash(&self) -> u16 {
        (self.hash >> 32) as u16 % neap_header::FlowLabel::HASHES
    }

    /// For [`Fragments::share`](crate::fragments::Fragments::share).
    #[inline]
    pub(crate) fn fragments(&self) -> [Option<Fragment>; 2] {
        match (self.is_fragment, self.wrapper) {
            (false, _) => [None; 2],
            (true, None) => [Fragment::of(self.outer, 0), None],
            (true, Some((vni, _))) => {
                [Fragment::of(self.inner, self.outer.hash_with(vni.into())), Fragment::of(self.outer, 0)]
            }
        }
    }

    /// Whether it is a fragment, or wraps one.
    pub(crate) fn is_fragment(&self) -> bool {
        self.is_fragment
    }

    /// The packet that it is an ICMP error about. If the error has a wrapper, that packet had the same one the other way round.
    pub(crate) fn quoted(&self) -> Option<Quoted> {
        let quote = Self::of_view(icmp::quote_in(self.inner)?);
        let turned = |it: Wrapper| Wrapper { addresses: [it.addresses[1], it.addresses[0]], ..it };
        let headers = match self.headers().wrapper {
            Some(wrapper) => FlowHeaders { tuple: quote.outer.five_tuple(), wrapper: Some(turned(wrapper)) },
            None => quote.headers(),
        };
        Some(Quoted { headers, dscp: quote.dscp(), lacks_ports: quote.transport.is_later })
    }

    #[inline]
    pub fn headers(&self) -> FlowHeaders {
        let wrapper =
            |(vni, port)| Wrapper { vni, addresses: [self.outer.source(), self.outer.destination()], port };
        FlowHeaders { tuple: self.inner.five_tuple_with(&self.transport), wrapper: self.wrapper.map(wrapper) }
    }

    /// The kinds of its flow, if that has this priority.
    #[cold]
    pub(crate) fn kinds(&self, priority: Priority) -> impl Iterator<Item = FlowKind> + use<> {
        FlowKind::all_of(priority, Some(self.headers().tuple.services()))
    }

    /// The wrapper's if that is marked, and otherwise the inner packet's. Linux leaves a wrapper unmarked by default.
    #[inline]
    pub fn dscp(&self) -> u8 {
        match self.outer.tos() >> 2 {
            0 if self.wrapper.is_some() => self.inner.tos() >> 2,
            dscp => dscp,
        }
    }

    pub(crate) fn is_tcp(&self) -> bool {
        self.transport.protocol == TCP
    }

    /// Whether this packet shows that its flow slows down when it is held back: TCP, or QUIC by its usual port or by
    /// the long header of a handshake (RFC 9000, 17.2; RFC 9369).
    #[inline]
    pub fn is_elastic(&self) -> bool {
        const HTTPS: [u8; 2] = 443_u16.to_be_bytes();
        match self.transport {
            Transport {
                protocol: UDP, bytes: &[a, b, c, d, _, _, _, _, first, v0, v1, v2, v3, ..], ..
            } => {
                let handshake =
                    first >= 0x80 && matches!(u32::from_be_bytes([v0, v1, v2, v3]), 1 | 0x6b33_43cf);
                handshake && self.inner.bytes().len() > QUIC_DATAGRAM || [[a, b], [c, d]].contains(&HTTPS)
            }
            _ => self.is_tcp(),
        }
    }

    /// The first byte of a UDP payload that is as long as QUIC's full ones. A run of those tells QUIC on any port.
    pub(crate) fn first_byte_if_full(&self) -> Option<u8> {
        let Transport { protocol: UDP, bytes, .. } = self.transport else { return None };
        (bytes.len() >= UDP_HEADER + QUIC_DATAGRAM).then(|| bytes[UDP_HEADER])
    }
}
