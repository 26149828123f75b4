//! The links of the node under test, as its neighbours see them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::sync::Arc;

use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use neap_config::PORT;
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_header::SEAL_MARK;
use neap_io::memory::Datagram;
use neap_packet::RateLimit;
use neap_packet::path::{LISTENING, PLAIN, Path, mapped};
use neap_tunnel::{HopAgreement, Hops, Session, frame_hop};

/// The links 0 and 1 are interfaces. The others are built in, and all but link 4 take IPv4.
pub fn is_built_in(link: u16) -> bool {
    link >= 2
}

pub const UPLINK: u32 = 99;
/// The node's `listen_port`.
pub const LISTEN_PORT: u16 = 6328;

pub fn device(link: u16) -> u32 {
    if is_built_in(link) { UPLINK } else { 100 + u32::from(link) }
}

/// A link's near or far end.
pub fn end(link: u16, is_far: bool) -> SocketAddrV6 {
    let (host, port) = (1 + u16::from(is_far), LISTEN_PORT + link * u16::from(is_far));
    match link {
        0 | 1 => SocketAddrV6::new(
            Ipv6Addr::new(0xfe80, 0, 0, 0, 0x1234 * link, 0, link, host),
            PORT,
            0,
            device(link),
        ),
        4 => mapped((Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, link, host), port).into()),
        _ => mapped((Ipv4Addr::new(198, 51, link as u8, host as u8), port).into()),
    }
}

pub fn path(link: u16) -> Path {
    let socket = if is_built_in(link) { LISTENING } else { PLAIN };
    Path { local: Some(*end(link, false).ip()), ..Path::to(end(link, true), socket) }
}

fn frame_between([from, to]: [SocketAddrV6; 2], tos: u8, payload: &[u8]) -> Vec<u8> {
    let builder = PacketBuilder::ethernet2([2; 6], [4; 6]);
    let builder = match from.ip().to_ipv4_mapped().zip(to.ip().to_ipv4_mapped()) {
        Some((from, to)) => builder.ipv4(from.octets(), to.octets(), 64),
        None => builder.ipv6(from.ip().octets(), to.ip().octets(), 64),
    };
    let builder = builder.udp(from.port(), to.port());
    let mut frame = vec![0; builder.size(payload.len())];
    builder.write_to_slice(&mut frame, payload).unwrap();
    (frame[14], frame[15]) = if frame[14] == 0x45 { (0x45, tos) } else { (0x60 | tos >> 4, tos << 4) };
    frame
}

/// In this the link's neighbour sends a UDP payload.
pub fn frame(link: u16, tos: u8, payload: &[u8]) -> Vec<u8> {
    frame_between([end(link, true), end(link, false)], tos, payload)
}

/// The first of the fragments in which it sends one.
pub fn first_fragment(link: u16, payload: &[u8]) -> Vec<u8> {
    let mut frame = frame(link, 0, &payload[..64]);
    if path(link).is_v4() {
        frame[20] = 0x20;
    } else {
        frame.splice(54..54, [frame[20], 0, 0, 1, 0, 0, 0, 7]);
        (frame[19], frame[20]) = (frame[19] + 8, 44);
    }
    frame
}

/// The headers of the node's frames to the neighbour, without lengths and checksums.
pub fn way_to(link: u16) -> Vec<u8> {
    let mut headers = frame_between([end(link, false), end(link, true)], 0, &[]);
    let varying: &[_] =
        if path(link).is_v4() { &[16, 17, 24, 25, 38, 39, 40, 41] } else { &[18, 19, 58, 59, 60, 61] };
    varying.iter().for_each(|&at| headers[at] = 0);
    headers
}

/// What a frame that the kernel has sent is to the link's far end. Its checksums must be right, but for UDP's of a run.
pub fn sent(frame: &[u8], stride: usize) -> Vec<Datagram> {
    let packet = SlicedPacket::from_ethernet(frame).unwrap();
    let Some(TransportSlice::Udp(udp)) = packet.transport else { panic!("no UDP") };
    let (addresses, tos, checksum) = match packet.net.unwrap() {
        NetSlice::Ipv4(ip) => {
            let ip = ip.header().to_header();
            assert_eq!(ip.calc_header_checksum(), ip.header_checksum);
            let checksum = udp.to_header().calc_checksum_ipv4(&ip, udp.payload());
            ([ip.source, ip.destination].map(IpAddr::from), frame[15], checksum)
        }
        ip => {
            let ip = ip.ipv6_ref().unwrap().header().to_header();
            let checksum = udp.to_header().calc_checksum_ipv6(&ip, udp.payload());
            ([ip.source, ip.destination].map(IpAddr::from), ip.traffic_class, checksum)
        }
    };
    assert!(frame.ends_with(udp.payload()) && (stride != 0 || checksum == Ok(udp.checksum())));
    let ends = [(addresses[0], udp.source_port()), (addresses[1], udp.destination_port())];
    let is_of = |&link: &u16| {
        [false, true]
            .map(|is_far| SocketAddr::new(end(link, is_far).ip().to_canonical(), end(link, is_far).port()))
            == ends.map(SocketAddr::from)
    };
    let link = (0..10).find(is_of).expect("it has the ends of a link");
    let datagram = |bytes: &[u8]| Datagram { path: path(link), tos, bytes: bytes.into() };
    udp.payload().chunks(if stride == 0 { usize::MAX } else { stride }).map(datagram).collect()
}

/// The far end of a link, and for a built-in one the node's session too.
pub struct Neighbour {
    link: u16,
    hops: Hops,
    pub session: Option<Arc<Session>>,
}

impl Neighbour {
    pub fn new(link: u16) -> Self {
        Self { link, hops: Hops::default(), session: is_built_in(link).then(Arc::default) }
    }

    /// Has both directions get a new key.
    pub fn agree(&self, serial: u32) {
        let Some(session) = &self.session else { return };
        let (now, peer) = (Time(0) + Span::secs(1), PublicKey([0; 32]));
        for [from, to] in [[&self.hops, &session.hops], [&session.hops, &self.hops]] {
            let [mut sender, mut receiver] = [(); 2].map(|()| HopAgreement::new(LinkId(self.link), serial));
            from.key();
            let offer = sender.poll(now, from, true, Span::secs(1), &mut RateLimit::new(1, Span(1))).unwrap();
            sender.receive(now, from, peer, &receiver.receive(now, to, peer, &offer).unwrap());
        }
    }

    /// The UDP payload in which it sends a datagram whose header has this length.
    pub fn message(&self, datagram: &[u8], header: usize, is_last: bool) -> Vec<u8> {
        let Some(key) = &*self.hops.key() else { return datagram.into() };
        let mut message = Vec::new();
        frame_hop(&mut message, key, is_last, |out| {
            out.extend(datagram);
            header + SEAL_MARK
        });
        let length = message.len();
        key.seal(&mut message, length).unwrap();
        message
    }

    /// The datagram in a UDP payload that the node has sent it, and for a hop message whether it ends here and how many words it covers.
    pub fn open(&self, mut message: Vec<u8>) -> (Vec<u8>, Option<(bool, u8)>) {
        let Some(front) = self.session.as_ref().map(|_| neap_tunnel::hop_front(&message).unwrap()) else {
            return (message, None);
        };
        (self.hops.open(&mut message).unwrap().into(), Some((front.is_last, front.covered)))
    }
}
