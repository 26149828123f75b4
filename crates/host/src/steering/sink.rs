//! A device that drops all that it is given, and its routes, which stand just before an exit's guards.
//!
//! While the exit is lost, a lookup then succeeds where the guard would fail it. Two things need that. The host's answer
//! to a caller outside the overlay must have a route before nftables can see and mark it. And after a failed lookup IPv6
//! picks a source from any interface and looks again, which would pass the exit by.
//!
//! nftables refuses what is really sent here. Without nftables it is dropped in silence, and still never leaks.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::address::AddressAttribute;
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};

use crate::interfaces::DEVICE_GROUP;
use crate::netlink::{Netlink, link_message};
use crate::route_message::{Listing, metric, place, route_to};
use crate::settings;

pub const NAME: &str = "neap-sink";
/// Behind the routes into the TUN device, and before the guards.
const METRIC: u32 = 1_000_000_000;
/// A socket sizes its answers by this route, whichever they take in the end. Every path carries this much.
const MTU: u32 = 1280;
/// The routes' sources, but for IPv6 on a node that has such an address. No packet can leave the host from these, and
/// the kernel picks them for no other route.
pub const SOURCES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(127, 0, 0, 78)), IpAddr::V6(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0x78))];
/// Each of these drops what it is given and has a carrier. The first that the kernel has will do.
const KINDS: [&str; 3] = ["dummy", "ifb", "bridge"];

/// Tables and prefixes.
pub type Places = BTreeSet<(u32, IpNet)>;

#[derive(Default)]
pub struct Sink {
    index: Option<u32>,
    /// The routes that were last asked for. `None` if the kernel may have others.
    wanted: Option<Places>,
    /// Those of them that the kernel took.
    present: Places,
    own: Option<IpAddr>,
    has_failed: bool,
}

fn source(prefix: IpNet) -> IpAddr {
    SOURCES[usize::from(prefix.addr().is_ipv6())]
}

impl Sink {
    pub fn invalidate(&mut self) {
        self.wanted = None;
    }

    /// Whether the notice says that someone has taken the device down, or removed something of it.
    pub fn is_disturbed_by(&self, notice: &Message) -> bool {
        let is_it = |index| Some(index) == self.index;
        match notice {
            Message::NewLink(link) => is_it(link.header.index) && !link.header.flags.contains(LinkFlags::Up),
            Message::DelLink(link) => is_it(link.header.index),
            Message::DelAddress(address) => is_it(address.header.index),
            Message::DelRoute(route) => recognise(route).is_some_and(|it| self.present.contains(&it)),
            _ => false,
        }
    }

    /// The sources of the routes that are in force.
    pub fn sources(&self) -> Vec<IpAddr> {
        SOURCES.into_iter().filter(|&it| self.present.iter().any(|place| source(place.1) == it)).collect()
    }

    /// Makes the device if it is needed, and gives it these routes and no others. `own` is the node's IPv6 source.
    pub fn raise(&mut self, netlink: &mut Netlink, wanted: &Places, own: Option<IpAddr>) -> io::Result<()> {
        if wanted.is_empty()
            || self.wanted.as_ref() == Some(wanted) && self.present == *wanted && self.own == own
        {
            return Ok(());
        }
        self.present.clear();
        let mut failure = None;
        self.index = set_up(netlink).map_err(|error| failure = Some(error)).ok();
        let Some(index) = self.index else {
            self.complain(failure);
            return Ok(());
        };
        // A host without IPv6 refuses the address and its routes, and has no use for either.
        let has_ipv6 = netlink.add_unrouted_address(index, SOURCES[1].into(), false).is_ok();
        // An IPv6 socket connects by this route and keeps its source, so that must be the one that works by the exit.
        // The device has that address too, or the route would lose its source when the TUN device goes down.
        self.own = own;
        let own = own.filter(|&it| netlink.add_unrouted_address(index, it.into(), true).is_ok());
        netlink.change_all([Message::DelRoute(multicast_route(index))])?;
        for &place in wanted.iter().filter(|it| has_ipv6 || it.1.addr().is_ipv4()) {
            let mut route = route(index, place);
            let source = own.filter(|_| place.1.addr().is_ipv6()).unwrap_or(source(place.1));
            route.attributes.push(RouteAttribute::PrefSource(source.into()));
            match netlink.change_one(Message::NewRoute(route)) {
                Ok(()) => _ = self.present.insert(place),
                Err(error) => failure = Some(error),
            }
        }
        let mut found = Places::new();
        Listing { interface: Some(index), ..Listing::OURS }
            .read(netlink, |it| found.extend(recognise(&it)))?;
        netlink.change_all(found.difference(wanted).map(|&place| Message::DelRoute(route(index, place))))?;
        let mut former = Vec::new();
        netlink.dump(Message::GetAddress(Default::default()), |message| {
            let is_former = |it: &AddressAttribute| matches!(*it, AddressAttribute::Address(it) if Some(it) != own && neap_packet::is_routable(it.into()));
            if let Message::NewAddress(it) = message && it.header.index == index && it.attributes.iter().any(is_former) {
                former.push(Message::DelAddress(it));
            }
        })?;
        netlink.change_all(former)?;
        self.wanted = Some(wanted.clone());
        self.complain(failure);
        Ok(())
    }

    /// Deletes the device with its routes. Call it once no rule relies on them.
    pub fn remove(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let may_exist = self.wanted.replace(Places::new()).is_none_or(|it| !it.is_empty());
        // Asking by name takes no lock, unlike asking for the link.
        if may_exist
            && nix::net::if_::if_nametoindex(NAME).is_ok()
            && let Ok(index) = find(netlink)
        {
            netlink.change_all([Message::DelLink(link_message(index))])?;
        }
        (self.index, self.present) = (None, Places::new());
        Ok(())
    }

    fn complain(&mut self, failure: Option<io::Error>) {
        if let (false, Some(error)) = (std::mem::replace(&mut self.has_failed, failure.is_some()), failure) {
            tracing::warn!(
                "some callers from outside get no answer while the exit is lost: cannot set up the device {NAME}: {error}; load the kernel module dummy"
            );
        }
    }
}

/// The device's index, if there is one of that name and it is ours.
fn find(netlink: &mut Netlink) -> io::Result<u32> {
    let mut request = LinkMessage::default();
    request.attributes.push(LinkAttribute::IfName(NAME.into()));
    match netlink.get(Message::GetLink(request))? {
        Some(Message::NewLink(link))
            if link.attributes.contains(&LinkAttribute::Group(DEVICE_GROUP))
                && link.header.link_layer_type == LinkLayerType::Ether =>
        {
            Ok(link.header.index)
        }
        _ => Err(io::Error::other("another interface has that name")),
    }
}

fn set_up(netlink: &mut Netlink) -> io::Result<u32> {
    for kind in KINDS {
        if nix::net::if_::if_nametoindex(NAME).is_err() {
            let mut link = LinkMessage::default();
            (link.header.flags, link.header.change_mask) = (LinkFlags::NoArp, LinkFlags::NoArp);
            link.attributes = vec![
                LinkAttribute::IfName(NAME.into()),
                LinkAttribute::Group(DEVICE_GROUP),
                settings::nested(libc::IFLA_LINKINFO, &[libc::IFLA_INFO_KIND], kind.as_bytes()),
            ];
            netlink.change_all([Message::NewLink(link)])?;
        }
    }
    let index = find(netlink)?;
    // Without this the kernel refuses the IPv4 source, and the answers of a port that DNAT leads to 127.0.0.1.
    settings::turn_on(netlink, index, settings::Ipv4::RouteLocalnet)?;
    settings::enable_ipv6(NAME);
    netlink.bring_up(index, vec![LinkAttribute::Mtu(MTU)])?;
    Ok(index)
}

fn route(index: u32, (table, prefix): (u32, IpNet)) -> RouteMessage {
    let mut route = route_to(table, prefix, RouteType::Unicast, METRIC);
    route.attributes.push(RouteAttribute::Oif(index));
    route
}

/// The kernel gives every interface this route. At a boot ours would come first, and take the host's IPv6 multicast.
fn multicast_route(index: u32) -> RouteMessage {
    let multicast = IpNet::new_assert(Ipv6Addr::new(0xff00, 0, 0, 0, 0, 0, 0, 0).into(), 8);
    let mut route = route_to(libc::RT_TABLE_LOCAL.into(), multicast, RouteType::Multicast, 0);
    route.header.protocol = libc::RTPROT_UNSPEC.into();
    route.attributes.push(RouteAttribute::Oif(index));
    route
}

fn recognise(route: &RouteMessage) -> Option<(u32, IpNet)> {
    place(route).filter(|_| metric(route) == Some(METRIC))
}
