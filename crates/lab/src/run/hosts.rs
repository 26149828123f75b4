//! The nodes' namespaces, with their addresses, their ends of the tunnels and their sockets for probes.

use std::fmt::Write;
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV6};
use std::os::fd::AsFd;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use neap_host::{Netlink, ingress_block};
use neap_sandbox::{Namespace, sysctl};
use neap_scenario::{DirIx, Flow, Hop, NodeIx, RuleIx, Scenario};
use neap_sys::tun;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::link::LinkAttribute::{GsoMaxSegs, Mtu, TxQueueLen};
use netlink_packet_route::route::{RouteAttribute, RouteHeader, RouteMessage, RouteType};
use nix::sys::socket::{setsockopt, sockopt};
use rayon::prelude::*;
use socket2::{Domain, Protocol, Socket, Type};

use super::packet::PROBE_PORT;
use super::parts::division::Division;

const TUNNEL_MTU: u32 = 1420;
/// Beneath encrypted peers, a tunnel is an ordinary link.
const LINK_MTU: u32 = 1500;
pub const LOOPBACK: u32 = 1;
/// How many packets may wait for a shaper: in all, and in one interface. Only the scenario's queue should drop any,
/// but the kernel takes the memory beforehand.
const UNREAD_IN_ALL: usize = 1 << 22;
const UNREAD: (usize, usize) = (500, 16_384);

/// Interfaces are usable at once and silent, and a namespace inherits nothing that matters from the host.
const SYSCTLS: [(&str, u32); 6] = [
    ("ipv6/conf/default/addr_gen_mode", 1),
    ("ipv6/conf/default/accept_dad", 0),
    ("ipv6/conf/default/accept_ra", 0),
    ("ipv4/conf/all/rp_filter", 0),
    ("ipv4/conf/default/rp_filter", 0),
    ("ipv4/ip_forward", 0),
];

/// A node's id in the overlay, from which its addresses follow.
pub fn id(node: NodeIx) -> u16 {
    node as u16 + 1
}

/// All nodes' IPv6 addresses lie in the first, and their IPv4 addresses in the second.
pub const RANGES: [&str; 2] = ["fd00:7e::/112", "10.126.0.0/16"];

pub fn ipv6(node: NodeIx) -> Ipv6Addr {
    Ipv6Addr::new(0xfd00, 0x7e, 0, 0, 0, 0, 0, id(node))
}

/// The range of a rule's tenant. Only a tenant can be kept `within` some nodes, so each such rule has one.
pub fn tenant_range(rule: RuleIx) -> String {
    format!("fd00:7e::{rule:x}:0/112")
}

/// The address that a node has for the flows of a rule.
pub fn ipv6_under(scenario: &Scenario, rule: RuleIx, node: NodeIx) -> Ipv6Addr {
    let tenant = if scenario.rules[rule].within.is_empty() { 0 } else { rule as u16 };
    Ipv6Addr::new(0xfd00, 0x7e, 0, 0, 0, 0, tenant, id(node))
}

/// The addresses of a flow's source and destination.
pub fn ends(scenario: &Scenario, flow: &Flow) -> [Ipv6Addr; 2] {
    [flow.from, flow.to].map(|node| ipv6_under(scenario, flow.rule, node))
}

pub fn ipv4(node: NodeIx) -> Ipv4Addr {
    let [high, low] = id(node).to_be_bytes();
    Ipv4Addr::new(10, 126, high, low)
}

/// The name of the interface by which a direction leaves: `to7` for node 7, and `to7-2` for the second tunnel there.
pub fn interface(scenario: &Scenario, dir: DirIx) -> String {
    let neighbour = id(scenario.ends(dir).1);
    match scenario.tunnels[dir / 2].nth {
        0 => format!("to{neighbour}"),
        nth => format!("to{neighbour}-{}", nth + 1),
    }
}

/// The direction that leaves a node by the [`interface`] of that name.
pub fn dir_of(scenario: &Scenario, node: NodeIx, interface: &str) -> Option<DirIx> {
    let numbers = interface.strip_prefix("to")?;
    let (id, ordinal) = numbers.split_once('-').unwrap_or((numbers, "1"));
    let (id, ordinal) = (id.parse::<u16>().ok()?, ordinal.parse::<u8>().ok()?);
    scenario.dir(node, Hop::by(id.checked_sub(1)?.into(), ordinal.checked_sub(1)?))
}

/// The node's endpoint in the directory. Other nodes have a route there only if a tunnel to it is possible.
pub fn door(node: NodeIx) -> Ipv6Addr {
    Ipv6Addr::new(0xfd00, 0xd, 0, 0, 0, 0, 0, id(node))
}

/// Where the sender of a direction is reached as an encrypted peer.
pub fn endpoint(scenario: &Scenario, dir: DirIx) -> Ipv6Addr {
    let ((node, neighbour), nth) = (scenario.ends(dir), u16::from(scenario.tunnels[dir / 2].nth));
    Ipv6Addr::new(0xfd00, nth << 8 | 0xe, id(node.min(neighbour)), id(node.max(neighbour)), 0, 0, 0, id(node))
}

fn route_to(address: Ipv6Addr, interface: u32) -> RouteMessage {
    let mut route = RouteMessage::default();
    (route.header.address_family, route.header.destination_prefix_length) = (AddressFamily::Inet6, 128);
    (route.header.table, route.header.kind) = (RouteHeader::RT_TABLE_MAIN, RouteType::Unicast);
    route.attributes = vec![RouteAttribute::Destination(address.into()), RouteAttribute::Oif(interface)];
    route
}

pub struct Host {
    pub namespace: Namespace,
    /// Sends whole IPv6 packets, so that each flow has its own port and no socket of its own.
    pub sender: Socket,
    /// Receives every flow's probes, with the kernel's time of arrival.
    pub receiver: Socket,
    /// The node's ends of its tunnels, in the order of its `links`.
    tunnels: Vec<File>,
}

/// By node. Those of other parts are missing.
pub struct Hosts(Vec<Option<Host>>);

impl Hosts {
    pub fn build(scenario: &Scenario, division: &Division, encrypted: bool, extra_mtu: u16) -> Result<Self> {
        let mtu = u32::from(extra_mtu) + if encrypted { LINK_MTU } else { TUNNEL_MTU };
        let nodes = scenario.nodes.len();
        ensure!(nodes <= usize::from(u16::MAX), "the lab has addresses for at most 65,535 nodes");
        let hosts = (0..nodes).into_par_iter().map(|node| {
            division
                .is_here(node)
                .then(|| Host::build(scenario, node, encrypted, mtu))
                .transpose()
                .with_context(|| format!("setting up {}", scenario.nodes[node].name))
        });
        Ok(Self(hosts.collect::<Result<_>>()?))
    }

    pub fn open_files(scenario: &Scenario, division: &Division) -> usize {
        division.nodes.iter().map(|&node| scenario.nodes[node].links.len() + 3).sum()
    }

    /// The sender's end of a direction's tunnel, if it is in this part.
    pub fn tunnel_end(&self, scenario: &Scenario, dir: DirIx) -> Option<&File> {
        let (node, neighbour) = scenario.ends(dir);
        let link = scenario.nodes[node].links.partition_point(|&link| link < (neighbour, dir));
        Some(&self.0[node].as_ref()?.tunnels[link])
    }
}

impl std::ops::Index<NodeIx> for Hosts {
    type Output = Host;

    fn index(&self, node: NodeIx) -> &Host {
        self.0[node].as_ref().expect("the node is in this part")
    }
}

impl Host {
    fn build(scenario: &Scenario, node: NodeIx, encrypted: bool, mtu: u32) -> Result<Self> {
        let (namespace, is_real_root) = (Namespace::new()?, neap_sandbox::is_real_root());
        let unread = (UNREAD_IN_ALL / scenario.dirs().max(1)).clamp(UNREAD.0, UNREAD.1) as u32;
        let (tunnels, sender, receiver) = namespace.within(|| {
            SYSCTLS.iter().try_for_each(|&(key, value)| sysctl(key, value))?;
            let mut netlink = Netlink::open(0)?;
            netlink.bring_up(LOOPBACK, Vec::new())?;
            let tunnels = scenario.nodes[node].links.iter().map(|&(neighbour, dir)| {
                let name = interface(scenario, dir);
                let device = tun::open(&name, true).with_context(|| {
                    format!(
                        "cannot make {name}: run as root, or as a user who may read and write /dev/net/tun"
                    )
                })?;
                // Closing any other waits for the kernel to remove it. These go together, with their namespace.
                tun::persist(device.as_fd())?;
                let index = device.if_index()?;
                // It takes over checksums, but the shaper must see each packet by itself.
                netlink.bring_up(index, vec![Mtu(mtu), GsoMaxSegs(1), TxQueueLen(unread)])?;
                // With tcx on each tunnel, the kernel would take minutes to remove a large lab's namespaces.
                if is_real_root && !encrypted {
                    ingress_block::join(&mut netlink, index)?;
                }
                let link_local = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, id(node), id(neighbour));
                let address = if encrypted { endpoint(scenario, dir) } else { link_local };
                if encrypted && scenario.is_possible(dir) {
                    netlink.add_unrouted_address(index, IpAddr::from(door(node)).into(), false)?;
                    netlink.append_route(route_to(door(neighbour), index))?;
                } else {
                    netlink.add_address(index, IpNet::new(address.into(), 64)?)?;
                }
                Ok(File::from(device.as_fd().try_clone_to_owned()?))
            });
            let tunnels = tunnels.collect::<Result<_>>()?;

            let raw = Type::from(libc::SOCK_RAW).nonblocking();
            let sender = Socket::new(Domain::IPV6, raw, Some(Protocol::from(libc::IPPROTO_RAW)))?;
            // With a source, the kernel need not search the interfaces for one on every send.
            sender.set_freebind_v6(true)?;
            sender.bind(&SocketAddrV6::new(ipv6(node), 0, 0, 0).into())?;
            let receiver = Socket::new(Domain::IPV6, Type::DGRAM.nonblocking(), None)?;
            receiver.set_only_v6(true)?;
            receiver.set_recv_buffer_size(4 << 20)?;
            setsockopt(&receiver, sockopt::ReceiveTimestampns, &true)?;
            receiver.bind(&SocketAddrV6::new(Ipv6Addr::UNSPECIFIED, PROBE_PORT, 0, 0).into())?;
            Ok((tunnels, sender, receiver))
        })?;
        Ok(Self { namespace, sender, receiver, tunnels })
    }
}

/// Lets commands in the sandbox use the nodes' names, where those are valid host names.
pub fn publish_names(scenario: &Scenario) -> Result<()> {
    let mut text = String::from("127.0.0.1 localhost\n::1 localhost\n");
    for (node, name) in scenario.nodes.iter().map(|node| &node.name).enumerate() {
        if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)) {
            writeln!(text, "{} {name}\n{} {name}", ipv4(node), ipv6(node))?;
        }
    }
    neap_sandbox::set_hosts(&text)
}
