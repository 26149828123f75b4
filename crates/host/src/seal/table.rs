//! The seal as nftables rules. With all of them in use, and for IPv4 alone, they are:
//!
//! ```text
//! chain seal {
//!     type filter hook postrouting priority 2147483646
//!     oifname "neap0" accept
//!     meta mark & 0xff == 78 meta l4proto udp meta iif 0 accept
//!     ip daddr @sealed4 goto own_ways
//!     meta iif != 0 ip daddr @around_peers4 goto own_ways
//!     iifname "neap0" ip daddr @announced4 goto own_ways
//! }
//! chain own_ways {
//!     ip daddr . oifname @links4 rt ip nexthop . oifname @links4 accept
//!     ip daddr . oifname . rt ip nexthop @routers4 accept
//!     meta oiftype loopback accept
//!     oifgroup 6327 accept
//!     oifname @exempt accept
//!     meta oiftype ether oifname != @uplinks update @neighbours4 { rt ip nexthop . oifname }
//!         ip daddr . oifname @neighbours4 accept
//!     ... neighbour discovery, and frames that are only bridged
//!     meta time < LAPSE counter name "stopped" drop
//! }
//! ```

use std::time::Duration;

use neap_sys::udp::MARK;

use super::policy::Overlay;
use crate::interfaces::DEVICE_GROUP;
use crate::memory::OwnWays;
use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::prefix::without;

/// The counter of the packets that the seal has dropped.
pub const STOPPED: &str = "stopped";
/// Only the confirmation of tracked connections comes later.
const PRIORITY: i32 = i32::MAX - 1;
const OWN_WAYS: &str = "own_ways";
/// How long an address counts as a neighbour after it was a packet's next hop, and how many may at once.
const NEIGHBOURS: (Duration, u32) = (Duration::from_millis(100), 65_536);
const NEIGHBOUR_DISCOVERY: [u8; 2] = [135, 136];

fn name(set: &str, version: Version) -> String {
    format!("{set}{}", version.pick(4, 6))
}

/// `lapse` is when the seal stops dropping anything, in seconds since 1970. A set without members costs no rule.
pub fn table(device: &str, overlay: &Overlay, ways: &OwnWays, lapse: u64) -> Table {
    let mut entry = vec![
        Rule::new().is(Field::OifName, device).accept(),
        Rule::new()
            .bits(Field::Mark, 0xff, MARK)
            .is(Field::L4Proto, libc::IPPROTO_UDP as u8)
            .is(Field::Iif, 0u32)
            .accept(),
    ];
    let classes = [
        ("sealed", &overlay.sealed, Rule::new()),
        ("around_peers", &overlay.around_peers, Rule::new().differs(Field::Iif, 0u32)),
        ("announced", &overlay.announced, Rule::new().is(Field::IifName, device)),
    ];
    let mut destinations = Vec::new();
    for (class, prefixes, condition) in classes {
        let pieces = without(prefixes, &overlay.via_default);
        for version in Version::BOTH {
            let name = name(class, version);
            let set = Set::prefixes(&name, version, pieces.iter().copied());
            if !set.is_empty() {
                entry.push(
                    condition.clone().version(version).within(&[Field::Daddr(version)], &name).goto(OWN_WAYS),
                );
                destinations.push(set);
            }
        }
    }
    if destinations.is_empty() {
        return Table::default();
    }
    let (mut rules, sets) = own_ways(ways);
    rules.push(Rule::new().before(lapse).count(STOPPED).drop());
    Table {
        chains: vec![Chain::base("seal", Hook::Postrouting, PRIORITY, entry), Chain::new(OWN_WAYS, rules)],
        // A way must be there before the prefix that it is an exception to.
        sets: sets.into_iter().chain(destinations).collect(),
        counters: vec![STOPPED.into()],
    }
}

/// The rules that accept a packet for a sealed destination, and their sets.
fn own_ways(ways: &OwnWays) -> (Vec<Rule>, Vec<Set>) {
    let (mut rules, mut sets) = (Vec::new(), Vec::new());
    for version in Version::BOTH {
        let (destination, next_hop) = (Field::Daddr(version), Field::NextHop(version));
        let (links, routers) = (name("links", version), name("routers", version));
        // The next hop counts as well as the interface, since a LAN and the default gateway may share one.
        let direct =
            ways.routes.iter().filter(|it| it.gateway.is_none()).map(|it| (it.network, &*it.interface));
        let on_link = Rule::new().version(version).within(&[destination, Field::OifName], &links);
        let on_link = on_link.within(&[next_hop, Field::OifName], &links);
        let indirect = ways.routes.iter().filter_map(|it| Some((it.network, &*it.interface, it.gateway?)));
        let by_router =
            Rule::new().version(version).within(&[destination, Field::OifName, next_hop], &routers);
        for (set, rule) in [
            (Set::networks(&links, version, direct), on_link),
            (Set::routes(&routers, version, indirect), by_router),
        ] {
            if !set.is_empty() {
                sets.push(set);
                rules.push(rule.accept());
            }
        }
    }
    for (name, interfaces) in [("exempt", &ways.exempt), ("uplinks", &ways.uplinks)] {
        sets.push(Set::interfaces(name, interfaces.iter().map(String::as_str)));
    }
    rules.push(Rule::new().is(Field::OifType, libc::ARPHRD_LOOPBACK).accept());
    // The TUN device keeps its group under any name.
    rules.push(Rule::new().is(Field::OifGroup, DEVICE_GROUP).accept());
    rules.push(Rule::new().within(&[Field::OifName], "exempt").accept());
    // A LAN that no daemon has seen yet is reached too: the packet goes straight to its destination, which must answer
    // for that very address. No rule can compare two fields, so the next hop is put in a set and the destination is
    // looked up there. An uplink is left out, as its gateway may answer for any address.
    for version in Version::BOTH {
        let name = name("neighbours", version);
        sets.push(Set::recent(&name, version, NEIGHBOURS.0, NEIGHBOURS.1));
        let on_lan = Rule::new().is(Field::OifType, libc::ARPHRD_ETHER).outside(&[Field::OifName], "uplinks");
        let seen = on_lan.version(version).remember(&[Field::NextHop(version), Field::OifName], &name);
        rules.push(seen.within(&[Field::Daddr(version), Field::OifName], &name).accept());
    }
    let icmpv6 = Rule::new().version(Version::V6).is(Field::L4Proto, libc::IPPROTO_ICMPV6 as u8);
    rules.extend(NEIGHBOUR_DISCOVERY.map(|kind| icmpv6.clone().is(Field::IcmpType, kind).accept()));
    // With `br_netfilter`, this hook also sees the frames that the host only bridges between its guests.
    let bridged = Rule::new().is(Field::Iif, 0u32).is(Field::OifKind, "bridge");
    let bridged =
        bridged.differs(Field::FibSaddrType, u32::from(libc::RTN_LOCAL)).differs(Field::EtherType, 0u16);
    rules.push(bridged.accept());
    (rules, sets)
}
