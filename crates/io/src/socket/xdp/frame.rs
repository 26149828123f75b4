//! The Ethernet, IP and UDP headers around a datagram.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::num::NonZero;

use neap_host::Egress;
use neap_packet::checksum;
use neap_packet::path::{Path, unmapped};
use neap_sys::udp::Sample;

const ETHERNET: usize = 14;
const V4: usize = 20;
const V6: usize = 40;
const UDP: usize = 8;
const PROTOCOL: u8 = libc::IPPROTO_UDP as u8;
const DONT_FRAGMENT: u8 = 0x40;

/// What a sample that gives no [`Headers`] shows.
pub const REWRITTEN: &str = "the host drops, reroutes or rewrites the datagrams, as by NAT or IPsec";

fn addresses(ip: &[u8]) -> &[u8] {
    &ip[if ip.len() == V4 { 12 } else { 8 }..]
}

/// The source and the destination, as [`Path`] writes them.
fn ends(ip: &[u8], udp: &[u8]) -> [SocketAddrV6; 2] {
    let (source, destination) = addresses(ip).split_at(addresses(ip).len() / 2);
    [(source, 0), (destination, 2)].map(|(address, at)| {
        let address = match address.try_into() {
            Ok(octets) => Ipv4Addr::from_octets(octets).to_ipv6_mapped(),
            Err(_) => Ipv6Addr::from_octets(address.try_into().expect("it has one of the two lengths")),
        };
        SocketAddrV6::new(address, u16::from_be_bytes([udp[at], udp[at + 1]]), 0, 0)
    })
}

/// Takes the TOS that a sample was sent with out of it. If the host has changed that, some bits are left.
pub fn without_tos(mut sample: Sample, tos: u8) -> Sample {
    match sample.headers.get_mut(ETHERNET..) {
        Some([0x45, own, ..]) => *own ^= tos,
        Some([high, low, ..]) => (*high, *low) = (*high ^ tos >> 4, *low ^ tos << 4),
        _ => {}
    }
    sample
}

/// What all frames of one tunnel begin with.
#[derive(Clone, PartialEq, Eq)]
pub struct Headers {
    bytes: [u8; ETHERNET + V6 + UDP],
    length: usize,
}

impl Headers {
    /// Those of a frame that the kernel has sent from this port, if it is just what its routes would make of the path. So our
    /// frames have the kernel's hop limit and flow label too, and take the same way through the network.
    pub fn of(Sample { device, headers }: &Sample, egress: &Egress, path: &Path, port: u16) -> Option<Self> {
        let (macs, rest) = headers.split_at_checked(12)?;
        let is_plain = match (rest.len().checked_sub(2 + UDP)?, rest) {
            // Only a datagram that must not be fragmented can do without a number of its own (RFC 6864).
            (V4, [0x08, 0, 0x45, 0, _, _, _, _, DONT_FRAGMENT, 0, _, PROTOCOL, ..]) => true,
            (V6, [0x86, 0xdd, 0x60, ..0x10, _, _, _, _, PROTOCOL, ..]) => true,
            _ => false,
        };
        let (ip, udp) = is_plain.then(|| rest[2..].split_at(rest.len() - 2 - UDP))?;
        let remote: IpAddr = path.remote.ip().to_canonical();
        let is_as_routed = *device == egress.device
            && macs == [egress.next_mac, egress.own_mac].as_flattened()
            && ends(ip, udp).map(unmapped)
                == [(egress.source, port), (remote, path.remote.port())].map(SocketAddr::from);
        let mut bytes = [0; _];
        bytes[..headers.len() - 4].copy_from_slice(&headers[..headers.len() - 4]);
        let varying: &[_] = if ip.len() == V4 { &[2, 3, 4, 5, 10, 11] } else { &[4, 5] };
        varying.iter().for_each(|at| bytes[ETHERNET + at] = 0);
        is_as_routed.then_some(Self { bytes, length: headers.len() })
    }

    /// Their lengths, checksums and TOS are zero.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// The longest payload of a frame that a ring takes, on a path with this MTU.
    pub fn room(&self, mtu: u32) -> usize {
        (ETHERNET + mtu as usize).min(neap_sys::xdp::LONGEST_SENT).saturating_sub(self.length)
    }

    /// Fills a frame that is as long as the headers and the datagram.
    pub fn write(&self, tos: u8, datagram: &[u8], frame: &mut [u8]) {
        let mut headers = self.bytes;
        let (ip, udp) = headers[ETHERNET..self.length].split_at_mut(self.length - ETHERNET - UDP);
        let [high, low] = ((UDP + datagram.len()) as u16).to_be_bytes();
        // The addresses and the ports lie side by side. The length counts twice, as the pseudo-header has it too.
        let ends = &self.bytes[self.length - UDP - addresses(ip).len()..self.length];
        let sum = checksum(&[ends, &[0, PROTOCOL, high, low, high, low, 0, 0], datagram]);
        // Zero would mean that there is no checksum.
        let [first, second] = if sum == [0, 0] { [0xff; 2] } else { sum };
        udp[4..].copy_from_slice(&[high, low, first, second]);
        if ip.len() == V4 {
            ip[1] = tos;
            ip[2..4].copy_from_slice(&((V4 + UDP + datagram.len()) as u16).to_be_bytes());
            let sum = checksum(&[&ip[..V4]]);
            ip[10..12].copy_from_slice(&sum);
        } else {
            (ip[0], ip[1], ip[4], ip[5]) = (ip[0] | tos >> 4, ip[1] | tos << 4, high, low);
        }
        frame[..self.length].copy_from_slice(&headers[..self.length]);
        frame[self.length..].copy_from_slice(datagram);
    }
}

/// The path, the TOS and the payload of a frame that the XDP program has taken, unless a length or a checksum is wrong.
pub fn parse(frame: &[u8], device: u32, socket: u8) -> Option<(Path, u8, &[u8])> {
    let packet = frame.get(ETHERNET..).filter(|it| it.len() >= V6)?;
    let number = |bytes: &[u8], at: usize| usize::from(u16::from_be_bytes([bytes[at], bytes[at + 1]]));
    let (ip, udp, tos) = match (frame[12], packet[0] >> 4) {
        (0x08, 4) if checksum(&[&packet[..V4]]) == [0, 0] => {
            (&packet[..V4], packet.get(V4..number(packet, 2))?, packet[1])
        }
        (0x86, 6) => (&packet[..V6], packet.get(V6..V6 + number(packet, 4))?, (number(packet, 0) >> 4) as u8),
        _ => return None,
    };
    let (&[.., high, low, first, second], payload) = udp.split_first_chunk::<UDP>()?;
    let (addresses, rest) = (addresses(ip), [0, PROTOCOL, high, low]);
    // A sender on the same machine leaves the checksum to a card that the frame never meets, and has summed only the pseudo-header.
    let is_sound = checksum(&[addresses, &rest, udp]) == [0, 0]
        || checksum(&[addresses, &rest]) == [!first, !second]
        || ip.len() == V4 && [first, second] == [0, 0];
    let [mut remote, local] = ends(ip, udp);
    if remote.ip().is_unicast_link_local() {
        remote.set_scope_id(device);
    }
    let path = Path { remote, local: Some(*local.ip()), device: NonZero::new(device), socket };
    (is_sound && number(udp, 4) == udp.len()).then_some((path, tos, payload))
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use neap_packet::path::mapped;

    use super::*;

    const ENDS: [[&str; 2]; 2] =
        [["192.0.2.1:6328", "192.0.2.2:443"], ["[2001:db8::1]:6328", "[2001:db8::2]:443"]];

    fn reference([from, to]: [SocketAddr; 2], payload: &[u8]) -> Vec<u8> {
        let builder = PacketBuilder::ethernet2([2; 6], [4; 6]);
        let builder = match (from.ip(), to.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => builder.ipv4(from.octets(), to.octets(), 61),
            _ => builder.ipv6(mapped(from).ip().octets(), mapped(to).ip().octets(), 61),
        };
        let builder = builder.udp(from.port(), to.port());
        let mut frame = vec![0; builder.size(payload.len())];
        builder.write_to_slice(&mut frame, payload).unwrap();
        frame
    }

    fn headers_of(headers: Vec<u8>, [from, to]: [SocketAddr; 2]) -> Option<Headers> {
        let egress = Egress { device: 7, own_mac: [2; 6], next_mac: [4; 6], source: from.ip(), mtu: 1500 };
        Headers::of(&Sample { device: 7, headers }, &egress, &Path::to(mapped(to), 1), from.port())
    }

    fn written(ends: [SocketAddr; 2], tos: u8, payload: &[u8]) -> Vec<u8> {
        let headers = headers_of(reference(ends, &[]), ends).unwrap();
        let mut frame = vec![0xaa; headers.length() + payload.len()];
        headers.write(tos, payload, &mut frame);
        frame
    }

    #[test]
    fn frames_are_those_of_another_implementation_for_every_checksum_and_length() {
        for ends in ENDS.map(|it| it.map(|it| it.parse().unwrap())) {
            let of_length = (0..1500).map(|length| vec![0xfe; length]);
            for payload in (0..=u16::MAX).map(|it| it.to_be_bytes().into()).chain(of_length) {
                assert_eq!(written(ends, 0, &payload), reference(ends, &payload));
            }
        }
    }

    #[test]
    fn a_frame_is_read_back_unless_it_is_cut_short_or_what_its_checksum_covers_has_changed() {
        for ends in ENDS.map(|it| it.map(|it| it.parse().unwrap())) {
            let (frame, [from, to]) = (written(ends, 0xba, &[9; 81]), ends.map(mapped));
            let path = Path { remote: from, local: Some(*to.ip()), device: NonZero::new(7), socket: 1 };
            assert_eq!(parse(&frame, 7, 1), Some((path, 0xba, &[9; 81][..])));
            assert!((0..frame.len()).all(|length| parse(&frame[..length], 7, 1).is_none()));
            for at in ETHERNET + 8..frame.len() {
                let mut damaged = frame.clone();
                damaged[at] ^= 0x10;
                assert_eq!(parse(&damaged, 7, 1), None);
            }
        }
    }

    #[test]
    fn a_sample_that_the_host_has_rewritten_gives_no_headers() {
        let ends = ENDS[0].map(|it| it.parse().unwrap());
        let is_refused = |&at: &usize| {
            let mut sample = reference(ends, &[]);
            sample[at] ^= 0x40;
            headers_of(sample, ends).is_none()
        };
        // These are the lengths, the datagram's number, the hop limit and the checksums.
        let free: Vec<_> = (0..42).filter(|at| !is_refused(at)).collect();
        assert_eq!(free, [16, 17, 18, 19, 22, 24, 25, 38, 39, 40, 41]);
    }
}
