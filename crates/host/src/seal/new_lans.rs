//! How the seal knows the LANs that come while no daemon runs.
//!
//! A packet for such a LAN goes straight to its destination, which must answer for that very address. But when a guard
//! refuses an IPv4 socket that names an interface, the kernel sends its packet in the same way, and some routers answer for
//! any address. Only the host's routes tell the two apart, so the seal's holder follows those meanwhile.

use std::io::{self, PipeReader};
use std::os::fd::AsFd;
use std::thread;
use std::time::Duration;

use neap_config::MAIN_TABLE;
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use super::host_routes::REST_PER_READ;
use super::table::{LOCAL, name};
use crate::memory::OwnWays;
use crate::mirror::{Mirror, Route};
use crate::netlink::Netlink;
use crate::nftables::{Deed, Field, Rule, Set, Version};

/// The sets whose names end so are the holder's. A daemon leaves them empty, as it has its own list of the host's routes.
const FOLLOWED: &str = "new_lans4";
/// How long an address counts as a neighbour after it was a packet's next hop, and how many may at once.
const NEIGHBOURS: (Duration, u32) = (Duration::from_millis(100), 65_536);

/// The rules that stop the host's own IPv4 packets, unless the holder has found a LAN for them.
pub fn check_own((scope, stop): (&str, &str), rules: &mut Vec<Rule>, sets: &mut Vec<Set>) {
    let (v4, lans) = (Version::V4, format!("{scope}{FOLLOWED}"));
    sets.push(Set::networks(&lans, v4, []));
    // The outer packets of a tunnel come from that tunnel, but have the host's own source.
    for own in [Rule::new().is(Field::Iif, 0u32), Rule::new().is(Field::FibSaddrType, LOCAL)] {
        rules.push(own.version(v4).outside(&[Field::Daddr(v4), Field::OifName], &lans).goto(stop));
    }
}

/// A set for the next hops that packets have just had, each with its interface.
pub fn next_hops(name: &str, version: Version) -> Set {
    Set::recent(name, version, NEIGHBOURS.0, NEIGHBOURS.1)
}

/// The rules that pass a packet whose next hop is its destination. No rule can compare two fields, so the next hop is put in
/// a set and the destination is looked up there.
pub fn pass_neighbours(scope: &str, ways: &OwnWays, rules: &mut Vec<Rule>, sets: &mut Vec<Set>) {
    let direct_uplinks = format!("{scope}direct_uplinks");
    sets.push(Set::interfaces(&direct_uplinks, ways.direct_uplinks.iter().map(String::as_str)));
    for version in Version::BOTH {
        let name = name(&format!("{scope}neighbours"), version);
        sets.push(next_hops(&name, version));
        let on_lan =
            Rule::new().is(Field::OifType, libc::ARPHRD_ETHER).outside(&[Field::OifName], &direct_uplinks);
        let seen = on_lan.version(version).remember(&[Field::NextHop(version), Field::OifName], &name);
        rules.push(seen.within(&[Field::Daddr(version), Field::OifName], &name).accept());
    }
}

/// Any other route without a gateway may be a wide one, which the guards inside it are meant to hide.
fn is_lan(route: &Route) -> bool {
    let is_single = route.gateway.is_none() && route.prefix.prefix_len() == 32;
    route.table == MAIN_TABLE && route.prefix.addr().is_ipv4() && (route.is_connected() || is_single)
}

/// Keeps the holder's sets up to date, until the pipe ends.
pub fn follow_lans(deed: &Deed, until: &PipeReader) -> io::Result<()> {
    let mut notices = Netlink::open(libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV4_ROUTE)?;
    let (mut requests, mut host, mut is_stale) = (Netlink::open(0)?, Mirror::default(), true);
    loop {
        if is_stale {
            let began = sys::thread_time();
            host.read(&mut requests, &[MAIN_TABLE].into(), is_lan)?;
            let named = |it: &Route| Some((it.prefix, nix::net::if_::if_indextoname(it.interface?).ok()?));
            let lans = Vec::from_iter(host.routes().filter_map(|it| named(it.0)));
            let lans = lans.iter().filter_map(|(network, name)| Some((*network, name.to_str().ok()?)));
            deed.refill(&Set::networks(FOLLOWED, Version::V4, lans))?;
            thread::sleep(Duration::from_micros(((sys::thread_time() - began) * REST_PER_READ).0));
        }
        let mut files = [until.as_fd(), notices.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
        if poll(&mut files, PollTimeout::NONE).is_ok() && files[0].any() == Some(true) {
            return Ok(());
        }
        is_stale = false;
        let has_heard_all = notices.notices(|it| {
            is_stale |= matches!(it, Message::DelAddress(_))
                | host.is_put_in_doubt_by(&it)
                | host.notice(&it, is_lan);
        })?;
        is_stale |= !has_heard_all;
    }
}
