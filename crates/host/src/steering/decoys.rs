//! An IPv6 default route on each uplink, to a router that does not exist.
//!
//! It is to a UDP socket that names the uplink what the [sink](super::sink) is to other sockets. An answer gets a route,
//! so that nftables can see and mark it. A socket without a source gets the overlay's address, and so never meets an
//! operator's rule for the uplink's. nftables refuses what is really sent this way, and without nftables it goes nowhere.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr};

use ipnet::IpNet;
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use crate::netlink::Netlink;
use crate::nftables::{Field, Rule, Version};
use crate::route_message::{metric, ours, place, route_to, source_of};
use crate::tables;

const ROUTER: IpAddr = IpAddr::V6(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0x78, 0x6e65, 0x6170));
/// The interface's index is added to it. No other route of ours has such a metric, so their audit passes these by.
const METRIC: u32 = 2_100_000_000;

/// Interfaces, each with the source of its route.
pub type Decoys = BTreeSet<(u32, Option<IpAddr>)>;

/// The condition of a packet whose route is a decoy.
pub fn is_taken() -> Rule {
    Rule::new().version(Version::V6).is(Field::NextHop(Version::V6), ROUTER)
}

/// Makes these the only decoys. An interface that is down or has no IPv6 gets none.
pub fn write(netlink: &mut Netlink, wanted: &Decoys) -> std::io::Result<()> {
    let (mut request, mut present) = (ours(AddressFamily::Inet6), Decoys::new());
    request.attributes.push(RouteAttribute::Table(tables::DECOYS));
    netlink.dump(Message::GetRoute(request), |message| {
        if let Message::NewRoute(it) = message
            && place(&it).is_some_and(|it| it.0 == tables::DECOYS)
        {
            present.extend(metric(&it).map(|metric| (metric.wrapping_sub(METRIC), source_of(&it))));
        }
    })?;
    let new = wanted.difference(&present).map(|&it| Message::NewRoute(route(it)));
    let gone = present.iter().filter(|it| wanted.iter().all(|kept| kept.0 != it.0));
    netlink.change_all(new.chain(gone.map(|&it| Message::DelRoute(route(it))))).map(drop)
}

fn route((index, source): (u32, Option<IpAddr>)) -> RouteMessage {
    let all = IpNet::V6(Default::default());
    let mut route = route_to(tables::DECOYS, all, RouteType::Unicast, METRIC.wrapping_add(index));
    route.attributes.extend([RouteAttribute::Oif(index), RouteAttribute::Gateway(ROUTER.into())]);
    route.attributes.extend(source.map(|it| RouteAttribute::PrefSource(it.into())));
    route
}
