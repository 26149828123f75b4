//! A mirror of the host's interfaces and their addresses, and the requests that set them up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use anyhow::Context;
use ipnet::IpNet;
use neap_config::Config;
use neap_core::{NodeId, Span};
use neap_sys as sys;
use netlink_packet_core::{DefaultNla, Nla, NlasIterator};
use netlink_packet_route::address::{AddressAttribute, AddressFlags, AddressHeaderFlags, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};
use netlink_packet_route::route::RouteType;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::netlink::{Netlink, link_message};
use super::remotes::Remote;
use super::route_message::{Listing, place};

/// The interface group of our TUN device, by which a later run knows it under any name.
pub const DEVICE_GROUP: u32 = 6327;
/// Packets that the host may queue for the forwarding thread.
const DEVICE_QUEUE: u32 = 2048;
/// A device or an address that takes longer than this to come into use has been changed by someone else.
const IN_USE_WITHIN: Span = Span::secs(5);

/// What the daemon needs to know of an interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interface {
    pub index: u32,
    pub mtu: u32,
    /// Up, and with a carrier.
    pub running: bool,
    /// It has a link-local address to send from.
    pub addressed: bool,
    /// That address, if it has only one. Naming it spares the kernel a search for each datagram.
    pub source: Option<Ipv6Addr>,
}

#[derive(Default)]
struct Entry {
    name: String,
    group: u32,
    is_tun: bool,
    /// It has neighbours that must be looked for, unlike a tunnel or `lo`.
    is_lan: bool,
    is_loopback: bool,
    is_vrf: bool,
    is_dummy: bool,
    /// It does more with a frame than pass it on, as a tunnel does.
    is_opaque: bool,
    remote: Option<Remote>,
    /// The bridge, bond or VRF that it is a port of.
    controller: Option<u32>,
    mtu: u32,
    mac: Option<[u8; 6]>,
    up: bool,
    running: bool,
    /// Each address with its network, and whether it has passed duplicate detection.
    addresses: BTreeMap<(IpAddr, IpNet), bool>,
    deprecated: BTreeSet<IpAddr>,
    /// The addresses for whose networks the kernel makes no route.
    without_route: BTreeSet<IpAddr>,
}

#[derive(Default)]
pub struct Interfaces {
    all: BTreeMap<u32, Entry>,
    /// The networks that only [a route](super::on_link) puts on an interface.
    pub on_link: BTreeSet<(u32, IpNet)>,
    /// Whether the main table was last [found](super::on_link) to lead to each of [`Self::addressed_networks`].
    pub routed: BTreeMap<(u32, IpNet), bool>,
}

impl Interfaces {
    /// Reads them all again. Returns false if that was interrupted, and then forgets none.
    pub fn reload(&mut self, netlink: &mut Netlink) -> io::Result<bool> {
        let mut messages = Vec::new();
        let whole = netlink.dump(Message::GetLink(LinkMessage::default()), |it| messages.push(it))?
            & netlink.dump(Message::GetAddress(AddressMessage::default()), |it| messages.push(it))?;
        if whole {
            self.all.clear();
        }
        messages.into_iter().for_each(|message| _ = self.apply(message));
        Ok(whole)
    }

    fn our_devices(&self) -> impl Iterator<Item = (&u32, &Entry)> {
        self.all.iter().filter(|(_, it)| it.group == DEVICE_GROUP && it.is_tun)
    }

    /// The devices that earlier runs left under other names.
    fn former_devices(&self, device: u32) -> impl Iterator<Item = (&u32, &Entry)> {
        self.our_devices().filter(move |&(&index, _)| index != device)
    }

    pub fn has_former_device(&self, device: u32) -> bool {
        self.former_devices(device).next().is_some()
    }

    /// Its addresses and routes go with it.
    pub fn delete_former_device(&self, netlink: &mut Netlink, device: u32) -> io::Result<()> {
        let deletion = |(&index, entry): (&u32, &Entry)| {
            tracing::info!("deleting {}, which an earlier run used", entry.name);
            Message::DelLink(link_message(index))
        };
        netlink.change_all(self.former_devices(device).map(deletion)).map(drop)
    }

    /// The tunnels among the interfaces with these names, each with its index.
    pub fn remotes(&self, names: BTreeSet<&String>) -> impl Iterator<Item = (u32, Remote)> {
        let named = self.all.iter().filter(move |(_, entry)| names.contains(&entry.name));
        named.filter_map(|(&index, entry)| Some((index, entry.remote?)))
    }

    pub fn is_running(&self, index: u32) -> bool {
        self.all.get(&index).is_some_and(|entry| entry.running)
    }

    pub fn mac(&self, index: u32) -> Option<[u8; 6]> {
        self.all.get(&index)?.mac
    }

    /// The address and the MTU of a running device that sends Ethernet frames as they are.
    pub fn ethernet(&self, index: u32) -> Option<([u8; 6], u32)> {
        let entry = self.all.get(&index).filter(|it| it.running && it.is_lan && !it.is_opaque)?;
        Some((entry.mac?, entry.mtu))
    }

    pub fn name(&self, index: u32) -> Option<&str> {
        self.all.get(&index).map(|entry| entry.name.as_str())
    }

    /// Whether the interface is running, and has the address ready for use.
    pub fn can_use(&self, index: u32, address: IpAddr) -> bool {
        let has = |entry: &Entry| entry.addresses.iter().any(|(&(own, _), &usable)| own == address && usable);
        self.all.get(&index).is_some_and(|entry| entry.running && has(entry))
    }

    pub fn is_lan(&self, index: u32) -> bool {
        self.all.get(&index).is_some_and(|entry| entry.is_lan)
    }

    /// Whether a route there needs no gateway to lead to a router.
    pub fn is_tunnel(&self, index: u32) -> bool {
        self.all.get(&index).is_some_and(|entry| !entry.is_lan && !entry.is_loopback)
    }

    pub fn is_on_lan(&self, address: IpAddr) -> bool {
        self.indices().any(|index| self.is_lan(index) && self.has(index, address))
    }

    /// The addresses on LANs whose length leaves room for no neighbour.
    pub fn single_addresses(&self) -> impl Iterator<Item = (u32, IpNet)> {
        let lans = self.all.keys().filter(|&&index| self.is_lan(index));
        let all = lans.flat_map(|&index| self.addresses(index).into_iter().map(move |it| (index, it)));
        all.filter(|(_, address)| address.prefix_len() == address.max_prefix_len())
    }

    /// Whether its addresses and routes are in a VRF's table, which the host's other traffic does not look in.
    pub fn is_in_vrf(&self, index: u32) -> bool {
        let controller = self.all.get(&index).and_then(|entry| entry.controller);
        controller.into_iter().chain([index]).any(|it| self.all.get(&it).is_some_and(|entry| entry.is_vrf))
    }

    /// The networks of the addresses on the interfaces that are up, if the host needs a route to reach them.
    pub fn addressed_networks(&self) -> impl Iterator<Item = (u32, IpNet)> {
        let up = self.all.iter().filter(|(_, entry)| entry.up && !entry.is_loopback);
        let all = up.flat_map(|(&index, entry)| entry.addresses.keys().map(move |it| (index, it.1)));
        all.filter(|&(_, it)| it.prefix_len() < it.max_prefix_len() && neap_packet::is_routable(it))
    }

    pub fn indices(&self) -> impl Iterator<Item = u32> {
        self.all.keys().copied()
    }

    /// An interface's routable addresses, each with its length.
    pub fn addresses(&self, index: u32) -> Vec<IpNet> {
        let all = self.all.get(&index).into_iter().flat_map(|entry| entry.addresses.keys());
        let all = all.map(|&(own, network)| IpNet::new_assert(own, network.prefix_len()));
        all.filter(|address| neap_packet::is_routable(address.addr().into())).collect()
    }

    /// The routable addresses on every interface but one.
    pub fn addresses_outside(&self, except: u32) -> impl Iterator<Item = IpAddr> {
        let others = self.all.keys().filter(move |&&index| index != except);
        others.flat_map(|&index| self.addresses(index)).map(|it| it.addr())
    }

    /// The same without `lo` and dummies, which only hold addresses. Each comes with its interface.
    pub fn lines(&self, except: u32) -> BTreeMap<IpAddr, u32> {
        let lines =
            self.all.iter().filter(|&(&index, it)| index != except && !it.is_loopback && !it.is_dummy);
        lines
            .flat_map(|(&index, _)| self.addresses(index).into_iter().map(move |it| (it.addr(), index)))
            .collect()
    }

    /// The routable addresses on every interface that is in no VRF.
    pub fn local_addresses(&self) -> impl Iterator<Item = IpAddr> {
        let indices = self.indices().filter(|&index| !self.is_in_vrf(index));
        indices.flat_map(|index| self.addresses(index)).map(|it| it.addr())
    }

    /// The networks on the interfaces that are down.
    pub fn dead_networks(&self) -> impl Iterator<Item = IpNet> {
        let dead = self.all.iter().filter(|&(&index, entry)| !entry.running && !self.is_in_vrf(index));
        dead.flat_map(|(_, entry)| entry.addresses.keys().map(|it| it.1))
    }

    /// Returns whether the message was about an interface.
    pub fn apply(&mut self, message: Message) -> bool {
        // Bridges report on their ports with the same messages, in a family of their own.
        let is_link = |link: &LinkMessage| link.header.interface_family == AddressFamily::Unspec;
        match message {
            Message::NewLink(link) if is_link(&link) => {
                let index = link.header.index;
                let before = self.all.get(&index).map(|entry| (entry.up, entry.controller));
                let entry = self.all.entry(index).or_default();
                entry.controller = None;
                entry.is_lan = !link
                    .header
                    .flags
                    .intersects(LinkFlags::NoArp | LinkFlags::PointToPoint | LinkFlags::Loopback);
                entry.is_loopback = link.header.flags.contains(LinkFlags::Loopback);
                entry.up = link.header.flags.contains(LinkFlags::Up);
                entry.running = link.header.flags.contains(LinkFlags::Up | LinkFlags::LowerUp);
                entry.is_tun = link.header.link_layer_type == LinkLayerType::None;
                for attribute in link.attributes {
                    match attribute {
                        LinkAttribute::IfName(name) => entry.name = name,
                        LinkAttribute::Address(mac) => entry.mac = mac.try_into().ok(),
                        LinkAttribute::Group(group) => entry.group = group,
                        LinkAttribute::Mtu(mtu) => entry.mtu = mtu,
                        LinkAttribute::Controller(controller) => entry.controller = Some(controller),
                        LinkAttribute::Other(info) if info.kind() == libc::IFLA_LINKINFO => {
                            entry.remote = Remote::of(info.value());
                            entry.is_vrf = is_kind(&info, "vrf");
                            entry.is_dummy = is_kind(&info, "dummy");
                            entry.is_opaque =
                                !["veth", "macvlan", "vlan", "bridge"].iter().any(|it| is_kind(&info, it));
                        }
                        _ => {}
                    }
                }
                if before.is_some_and(|it| it != (entry.up, entry.controller)) {
                    self.routed.retain(|it, _| it.0 != index);
                }
            }
            Message::DelLink(link) if is_link(&link) => drop(self.all.remove(&link.header.index)),
            Message::NewAddress(address) => self.set_address(&address, true),
            Message::DelAddress(address) => self.set_address(&address, false),
            _ => return false,
        }
        true
    }

    pub fn has(&self, index: u32, address: IpAddr) -> bool {
        self.all.get(&index).is_some_and(|entry| entry.addresses.keys().any(|&(own, _)| own == address))
    }

    pub fn is_deprecated(&self, index: u32, address: IpAddr) -> bool {
        self.all.get(&index).is_some_and(|entry| entry.deprecated.contains(&address))
    }

    fn set_address(&mut self, message: &AddressMessage, present: bool) {
        let (mut local, mut network, mut flags) = (None, None, AddressFlags::empty());
        for attribute in &message.attributes {
            match *attribute {
                AddressAttribute::Local(address) => local = Some(address),
                AddressAttribute::Flags(all) => flags = all,
                AddressAttribute::Address(address) => {
                    network = IpNet::new(address, message.header.prefix_len).ok()
                }
                _ => {}
            }
        }
        let (Some(entry), Some(network)) = (self.all.get_mut(&message.header.index), network) else { return };
        // The sink only borrows an address of the TUN device's.
        if entry.group == DEVICE_GROUP && !entry.is_tun {
            return;
        }
        let key = (local.unwrap_or(network.addr()), network.trunc());
        match present && flags.contains(AddressFlags::NoPrefixRoute) {
            true => entry.without_route.insert(key.0),
            false => entry.without_route.remove(&key.0),
        };
        if !present {
            self.routed.remove(&(message.header.index, key.1));
        }
        match present && message.header.flags.contains(AddressHeaderFlags::Deprecated) {
            true => entry.deprecated.insert(key.0),
            false => entry.deprecated.remove(&key.0),
        };
        match present {
            true => {
                entry.addresses.insert(key, !message.header.flags.contains(AddressHeaderFlags::Tentative))
            }
            false => entry.addresses.remove(&key),
        };
    }

    pub fn by_name(&self) -> BTreeMap<String, Interface> {
        let describe = |(&index, entry): (&u32, &Entry)| {
            let mut link_local =
                entry.addresses.iter().filter_map(|(&(address, _), &usable)| match address {
                    IpAddr::V6(address) if usable && address.is_unicast_link_local() => Some(address),
                    _ => None,
                });
            let first = link_local.next();
            let (addressed, source) = (first.is_some(), first.filter(|_| link_local.next().is_none()));
            (
                entry.name.clone(),
                Interface { index, mtu: entry.mtu, running: entry.running, addressed, source },
            )
        };
        self.all.iter().map(describe).collect()
    }

    /// The routable addresses and networks on every interface but one. Prefixes in them get no guard, so a network counts
    /// only if the main table leads to it. The host has left the networks of an interface that is down. Of one that only
    /// lacks its carrier, it has left those that overlap what it has `withdrawn`.
    pub fn networks(&self, except: u32, withdrawn: &[IpNet]) -> Vec<IpNet> {
        let is_withdrawn = |net: &IpNet| withdrawn.iter().any(|it| it.contains(net) || net.contains(it));
        let others = self.all.iter().filter(|(index, _)| **index != except);
        let networks = others.flat_map(|(&index, entry)| {
            let on_link = self.on_link.range((index, IpNet::default())..).take_while(move |it| it.0 == index);
            let is_apart = self.is_in_vrf(index);
            let is_routed = move |&&(own, network): &&(IpAddr, IpNet)| {
                let by_kernel = !is_apart && (entry.is_loopback || !entry.without_route.contains(&own));
                self.routed.get(&(index, network)).copied().unwrap_or(by_kernel)
            };
            let networks =
                entry.addresses.keys().filter(is_routed).map(|it| it.1).chain(on_link.map(|it| it.1));
            let networks = networks.filter(|net| entry.running || entry.up && !is_withdrawn(net));
            entry.addresses.keys().filter(move |_| !is_apart).map(|it| it.0.into()).chain(networks)
        });
        networks
            .filter(|&network| neap_packet::is_routable(network))
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }

    /// The broadcast addresses of the networks of the interfaces' IPv4 addresses.
    pub fn broadcasts(&self, except: u32) -> Vec<IpAddr> {
        let others =
            self.all.iter().filter(|&(&index, entry)| index != except && entry.up && !self.is_in_vrf(index));
        let networks = others.flat_map(|(_, entry)| entry.addresses.keys().map(|it| it.1));
        networks.filter(|it| it.addr().is_ipv4() && it.prefix_len() < 31).map(|it| it.broadcast()).collect()
    }
}

/// The library could decode this too, but only together with the details of every kind of interface.
fn is_kind(link_info: &DefaultNla, kind: &str) -> bool {
    let mut parts = NlasIterator::new(link_info.value()).into_iter().flatten();
    parts
        .any(|it| it.kind() == libc::IFLA_INFO_KIND && it.value().strip_suffix(&[0]) == Some(kind.as_bytes()))
}

/// Gives the last run's device this name, so that its routes and the packets that wait in it are kept. If the name is
/// taken, or Linux is older than 6.2, that fails, and the device is [deleted](Interfaces::delete_former_device) later.
pub fn rename_former_device(name: &str) -> io::Result<()> {
    let (mut netlink, mut interfaces) = (Netlink::open(0)?, Interfaces::default());
    netlink.dump(Message::GetLink(LinkMessage::default()), |it| _ = interfaces.apply(it))?;
    if let Some((&index, former)) = interfaces.our_devices().find(|(_, it)| it.name != name)
        && netlink.bring_up(index, vec![LinkAttribute::IfName(name.into())]).is_ok()
    {
        tracing::info!("renamed {}, which an earlier run used", former.name);
    }
    Ok(())
}

/// Takes the TUN device from the addresses `old` to those of `new`, and waits until packets pass.
pub fn readdress(netlink: &mut Netlink, index: u32, old: &[IpNet], new: &Config) -> anyhow::Result<()> {
    // New ones come first, as the device would lose its IPv4 routes with its last IPv4 address.
    set_up_device(netlink, index, new)?;
    let unwanted: Vec<_> = old.iter().filter(|address| !new.addresses.contains(address)).collect();
    for &&address in &unwanted {
        // One that someone else has removed is as good as gone.
        let _ = netlink.delete_address(index, address);
    }
    if !unwanted.is_empty() {
        // An address can take others with it: its secondaries, and itself under a new length.
        set_up_device(netlink, index, new)?;
    }
    let began = sys::now();
    while !is_in_use(netlink, index, &new.addresses)? && sys::now() - began < IN_USE_WITHIN {
        // The longer the queue for the routing lock is, the less often we add to it.
        std::thread::sleep(Duration::from_micros(2_000 + (sys::now() - began).0 / 4));
    }
    Ok(())
}

/// The kernel leaves two things to workers of its own, which wait for the routing lock: starting the queue of a device
/// that has its carrier back, and the local route of a new IPv6 address. Until then it drops packets without a word.
fn is_in_use(netlink: &mut Netlink, index: u32, addresses: &[IpNet]) -> io::Result<bool> {
    let mut awaited: BTreeSet<_> = addresses.iter().map(IpNet::addr).filter(IpAddr::is_ipv6).collect();
    let listing =
        Listing { family: Some(AddressFamily::Inet6), interface: Some(index), ..Listing::default() };
    listing.read(netlink, |route| {
        let local = place(&route).filter(|_| route.header.kind == RouteType::Local);
        awaited.retain(|&it| local.is_none_or(|(_, prefix)| prefix.addr() != it));
    })?;
    // Asking for the link takes the lock too, so that comes last.
    Ok(awaited.is_empty()
        && matches!(netlink.get(Message::GetLink(link_message(index)))?,
            Some(Message::NewLink(link)) if link.header.flags.contains(LinkFlags::Running)))
}

/// WireGuard interfaces have no link-local address, and others wait a second or two for theirs.
/// With `many`, each gets another, as the kernel walks all equal ones for every datagram that arrives.
pub fn add_link_local(netlink: &mut Netlink, index: u32, id: NodeId, many: bool) -> io::Result<()> {
    let address = Ipv6Addr::new(0xfe80, 0, 0, 0, 0x6e65, 0x6170, if many { index as u16 } else { 0 }, id.0);
    netlink.add_address(index, IpNet::new_assert(address.into(), 64))
}

/// Brings the TUN device up, with its addresses.
pub fn set_up_device(netlink: &mut Netlink, index: u32, config: &Config) -> anyhow::Result<()> {
    let attributes = vec![
        LinkAttribute::Mtu(config.mtu.into()),
        LinkAttribute::Group(DEVICE_GROUP),
        LinkAttribute::TxQueueLen(DEVICE_QUEUE),
        LinkAttribute::GsoMaxSegs(sys::tun::MAX_SEGMENTS as u32),
    ];
    netlink.bring_up(index, attributes).with_context(|| format!("cannot bring {} up", config.device))?;
    config.addresses.iter().try_for_each(|&address| {
        netlink.add_address(index, address).with_context(|| {
            format!("addresses: cannot put {address} on {}; is that IP version disabled?", config.device)
        })
    })
}
