//! The addresses to which the kernel's own tunnels send their outer packets.
//!
//! No guard may be lifted for them, since WireGuard's follows whatever its peer last sent from, which can be an address in
//! the overlay. So only the outer packets themselves pass the overlay's routes and the seal.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::io;
use std::net::IpAddr;

use netfilter_core::{Emitable, ParseableParametrized};
use netlink_packet_core::NlasIterator;
use netlink_packet_generic::ctrl::nlas::GenlCtrlAttrs;
use netlink_packet_generic::ctrl::{GenlCtrl, GenlCtrlCmd};
use netlink_packet_generic::{GenlFamily, GenlHeader, GenlMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_packet_wireguard::{WireguardAttribute, WireguardCmd, WireguardMessage, WireguardPeerAttribute};

use crate::netlink::Netlink;

/// A bridge's table may be huge, so up to this many tunnels are asked one by one. Each question visits every interface.
const MAX_ASKED_SINGLY: usize = 16;

/// What tells a tunnel's outer packets from the host's others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wrapping {
    /// They are UDP, with this port at the far end or at this one.
    ToPort(u16),
    FromPort(u16),
    Protocol(u8),
}

/// A tunnel's outer packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outer {
    pub wrapping: Wrapping,
    pub remote: IpAddr,
}

#[derive(Clone, Copy)]
pub enum Remote {
    Fixed(Outer),
    /// It moves without notice, and must be asked for.
    WireGuard,
    /// It is VXLAN to this port, perhaps with a `remote`. Any further far ends are in its `bridge fdb`.
    Listed(u16, Option<IpAddr>),
}

fn attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    NlasIterator::new(attributes).ok()?.find(|it| it.kind_bare() == kind).map(|it| it.value())
}

impl Remote {
    /// Takes the value of an interface's `IFLA_LINKINFO`.
    pub fn of(link_info: &[u8]) -> Option<Self> {
        let data = |kind| attribute(attribute(link_info, libc::IFLA_INFO_DATA)?, kind);
        let number = |kind| Some(u16::from_be_bytes(data(kind)?.try_into().ok()?));
        let port = |kind| number(kind).map(Wrapping::ToPort);
        let protocol = |number| Wrapping::Protocol(number as u8);
        let address = |kinds: &[u16]| {
            let bytes = kinds.iter().find_map(|&kind| data(kind))?;
            <[u8; 4]>::try_from(bytes)
                .map(IpAddr::from)
                .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from))
                .ok()
        };
        // The numbers are each kind's `IFLA_*_REMOTE` attributes, which VXLAN calls `GROUP`, and its `IFLA_*_PORT`.
        let (kinds, wrapping): (&[u16], _) =
            match attribute(link_info, libc::IFLA_INFO_KIND)?.strip_suffix(&[0])? {
                b"wireguard" => return Some(Self::WireGuard),
                b"vxlan" => return Some(Self::Listed(number(15)?, address(&[2, 16]))),
                b"geneve" => (&[2, 7], port(5)?),
                b"gre" | b"gretap" | b"ip6gre" | b"ip6gretap" => (&[7], protocol(libc::IPPROTO_GRE)),
                b"sit" | b"ip6tnl" => (&[3], protocol(libc::IPPROTO_IPV6)),
                b"vti" | b"vti6" => (&[5], protocol(libc::IPPROTO_ESP)),
                _ => return None,
            };
        Some(Self::Fixed(Outer { wrapping, remote: address(kinds)? }))
    }
}

/// Takes tunnels, each with its interface's index. One that cannot be read is left out.
pub fn read(tunnels: impl Iterator<Item = (u32, Remote)>) -> Vec<Outer> {
    let (mut family, mut ports) = (None, BTreeMap::new());
    let addresses = |(index, remote)| match remote {
        Remote::Fixed(outer) => Some(vec![outer]),
        Remote::Listed(port, remote) => {
            ports.insert(index, port);
            Some(vec![Outer { wrapping: Wrapping::ToPort(port), remote: remote? }])
        }
        Remote::WireGuard => {
            let family = (*family.get_or_insert_with(|| family_id(WireguardMessage::family_name())))?;
            let attributes = vec![WireguardAttribute::IfIndex(index)];
            dump(family, WireguardMessage { cmd: WireguardCmd::GetDevice, attributes }).ok().map(endpoints)
        }
    };
    let mut all = Vec::from_iter(tunnels.filter_map(addresses).flatten());
    if !ports.is_empty() {
        all.extend(listed(&ports).unwrap_or_default());
    }
    all
}

/// Takes the ports of VXLAN interfaces, by index. The entries that those have learned are left out, as any sender adds them.
fn listed(ports: &BTreeMap<u32, u16>) -> io::Result<BTreeSet<Outer>> {
    let (mut request, mut found) = (NeighbourMessage::default(), BTreeSet::new());
    request.header.family = AddressFamily::Bridge;
    let outer = |message| {
        let RouteNetlinkMessage::NewNeighbour(NeighbourMessage { header, attributes, .. }) = message else {
            return None;
        };
        let is_static = u16::from(header.state) & (libc::NUD_PERMANENT | libc::NUD_NOARP) != 0;
        let (mut port, mut remote) = (*ports.get(&header.ifindex).filter(|_| is_static)?, None);
        for attribute in attributes {
            match attribute {
                NeighbourAttribute::Destination(NeighbourAddress::Inet(it)) => remote = Some(it.into()),
                NeighbourAttribute::Destination(NeighbourAddress::Inet6(it)) => remote = Some(it.into()),
                NeighbourAttribute::Port(own) => port = own,
                _ => {}
            }
        }
        Some(Outer { wrapping: Wrapping::ToPort(port), remote: remote? })
    };
    let mut netlink = Netlink::open(0)?;
    for index in if ports.len() > MAX_ASKED_SINGLY { vec![0] } else { ports.keys().copied().collect() } {
        request.header.ifindex = index;
        netlink.dump(RouteNetlinkMessage::GetNeighbour(request.clone()), |it| found.extend(outer(it)))?;
    }
    Ok(found)
}

fn endpoints(device: Vec<WireguardMessage>) -> Vec<Outer> {
    let wrapping = device.iter().flat_map(|it| &it.attributes).find_map(|it| match *it {
        WireguardAttribute::ListenPort(port) => Some(Wrapping::FromPort(port)),
        _ => None,
    });
    let peers = device.into_iter().flat_map(|it| it.attributes).flat_map(|it| match it {
        WireguardAttribute::Peers(peers) => peers,
        _ => Vec::new(),
    });
    let endpoint = |attribute| match attribute {
        WireguardPeerAttribute::Endpoint(it) => {
            Some(Outer { wrapping: wrapping?, remote: it.ip().to_canonical() })
        }
        _ => None,
    };
    peers.flat_map(|peer| peer.0).filter_map(endpoint).collect()
}

/// The number of a family of generic netlink, if the kernel has it.
pub(crate) fn family_id(name: &str) -> Option<u16> {
    let request = GenlCtrl { cmd: GenlCtrlCmd::GetFamily, nlas: Vec::new() };
    let (families, name) = (dump(request.family_id(), request).ok()?, GenlCtrlAttrs::FamilyName(name.into()));
    families.into_iter().find(|it| it.nlas.contains(&name))?.nlas.into_iter().find_map(|it| match it {
        GenlCtrlAttrs::FamilyId(id) => Some(id),
        _ => None,
    })
}

pub(crate) fn dump<F>(family: u16, request: F) -> io::Result<Vec<F>>
where
    F: GenlFamily + Emitable + ParseableParametrized<[u8], GenlHeader> + Debug,
{
    let mut request = GenlMessage::from_payload(request);
    request.set_resolved_family_id(family);
    let mut answers = Vec::new();
    crate::dump::dump(libc::NETLINK_GENERIC, request.into(), |it: GenlMessage<F>| answers.push(it.payload))?;
    Ok(answers)
}

#[cfg(test)]
mod tests {
    use netlink_packet_wireguard::WireguardPeer;

    use super::*;

    #[test]
    fn a_family_is_found_by_its_name() {
        assert_eq!(["nlctrl", "no such"].map(family_id), [Some(libc::GENL_ID_CTRL as u16), None]);
    }

    #[test]
    fn each_wireguard_peer_that_has_an_endpoint_counts() {
        let part = |endpoint: &str| {
            let peer = WireguardPeer(Vec::from_iter(endpoint.parse().map(WireguardPeerAttribute::Endpoint)));
            let attributes = vec![WireguardAttribute::ListenPort(7), WireguardAttribute::Peers(vec![peer])];
            WireguardMessage { cmd: WireguardCmd::GetDevice, attributes }
        };
        let found = endpoints(["10.0.0.1:1", "", "[fd00::1]:2"].map(part).into());
        assert_eq!(
            found,
            ["10.0.0.1", "fd00::1"]
                .map(|it| Outer { wrapping: Wrapping::FromPort(7), remote: it.parse().unwrap() })
        );
    }
}
