//! The Ethernet, IP and UDP headers that the kernel's relay puts around a tunnel's datagrams.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};

use neap_host::Egress;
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

    #[test]
    fn headers_are_those_of_the_sample_without_lengths_and_checksums() {
        for ends in ENDS.map(|it| it.map(|it| it.parse().unwrap())) {
            let (short, long) = (reference(ends, &[]), reference(ends, &[7; 999]));
            let headers = headers_of(long[..short.len()].into(), ends).unwrap();
            assert!(headers.bytes().iter().zip(&short).all(|(ours, theirs)| ours == theirs || *ours == 0));
            assert_eq!(headers.bytes(), headers_of(short, ends).unwrap().bytes());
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
