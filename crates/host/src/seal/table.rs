//! The seal as nftables rules. With all of them in use, and for IPv4 alone, they are:
//!
//! ```text
//! chain seal {
//!     type filter hook postrouting priority 2147483646
//!     oifname "neap0" accept
//!     meta mark & 0xff == 78 meta l4proto udp meta iif 0 accept
//!     iifname @tunnels udp dport 4789 ip daddr @outer_to4789_4 accept
//!     ip daddr @sealed4 goto own_ways
//!     meta iif != 0 ip daddr @around_peers4 goto own_ways
//!     iifname "neap0" ip daddr @announced4 goto own_ways
//! }
//! chain own_ways {
//!     ip daddr . oifname @links4 rt ip nexthop . oifname @links4 accept
//!     ip daddr . oifname . rt ip nexthop @routers4 accept
//!     ip daddr . oifname @routed4 rt ip nexthop . oifname != @gateways4 accept
//!     rt ipsec exists ip daddr @own4 accept
//!     meta oiftype != loopback fib daddr type local rt ip nexthop . oifname != @gateways4
//!         update @servers4 { rt ip nexthop . oifname } ip daddr . oifname != @servers4 accept
//!     ... loopback, the device's group, @exempt, neighbour discovery, and frames that are only bridged
//!     meta iif 0 ip daddr . oifname != @new_lans4 goto stop
//!     fib saddr type local ip daddr . oifname != @new_lans4 goto stop
//!     meta oiftype ether oifname != @direct_uplinks update @neighbours4 { rt ip nexthop . oifname }
//!         ip daddr . oifname @neighbours4 accept
//!     goto stop
//! }
//! chain stop {
//!     counter drop
//! }
//! ```

use neap_sys::udp::MARK;

use super::new_lans;
use super::policy::Overlay;
use crate::interfaces::DEVICE_GROUP;
use crate::memory::OwnWays;
use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::prefix::without;
use crate::remotes::Wrapping;

/// Only the confirmation of tracked connections comes later.
const PRIORITY: i32 = i32::MAX - 1;
const OWN_WAYS: &str = "own_ways";
pub const STOP: &str = "stop";
pub const LOCAL: u32 = libc::RTN_LOCAL as u32;
const NEIGHBOUR_DISCOVERY: [u8; 2] = [135, 136];

pub fn name(set: &str, version: Version) -> String {
    format!("{set}{}", version.pick(4, 6))
}

/// A set without members costs no rule.
pub fn table(device: &str, overlay: &Overlay, ways: &OwnWays, has_ipsec: bool) -> Table {
    let mut entry = vec![
        Rule::new().is(Field::OifName, device).accept(),
        Rule::new()
            .bits(Field::Mark, 0xff, MARK)
            .is(Field::L4Proto, libc::IPPROTO_UDP as u8)
            .is(Field::Iif, 0u32)
            .accept(),
    ];
    let mut far_ends = Vec::new();
    outer_packets(overlay, &mut entry, &mut far_ends);
    for &(network, own) in &overlay.callers {
        let version = Version::of(own);
        let from_host = Rule::new().is(Field::Iif, 0u32).version(version).is(Field::Saddr(version), own);
        entry.push(from_host.in_prefix(Field::Daddr(version), network).opens_tcp().negated().accept());
    }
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
    let (mut rules, mut sets) = (Vec::new(), far_ends);
    Version::BOTH
        .into_iter()
        .for_each(|version| known_ways("", ways, version, has_ipsec, &mut rules, &mut sets));
    exemptions("", ways, &mut rules, &mut sets);
    new_lans::check_own(("", STOP), &mut rules, &mut sets);
    new_lans::pass_neighbours("", ways, &mut rules, &mut sets);
    rules.push(Rule::new().goto(STOP));
    Table {
        chains: vec![
            Chain::base("seal", Hook::Postrouting, PRIORITY, entry),
            Chain::new(OWN_WAYS, rules),
            Chain::new(STOP, [Rule::new().count().drop()]),
        ],
        // A way must be there before the prefix that it is an exception to.
        sets: sets.into_iter().chain(destinations).collect(),
    }
}

/// Lets the outer packets of the kernel's tunnels pass, and nothing else for their far ends.
fn outer_packets(overlay: &Overlay, rules: &mut Vec<Rule>, sets: &mut Vec<Set>) {
    let tunnels = overlay.tunnels.iter().map(String::as_str);
    sets.extend((!overlay.outer.is_empty()).then(|| Set::interfaces("tunnels", tunnels)));
    // The kernel shows a wrapped packet as coming from its tunnel. WireGuard's handshakes come from no interface, but no
    // other socket can have their port.
    let wrapped =
        |protocol: u8| Rule::new().within(&[Field::IifName], "tunnels").is(Field::L4Proto, protocol);
    let udp = libc::IPPROTO_UDP as u8;
    for alike in Vec::from_iter(&overlay.outer).chunk_by(|a, b| a.wrapping == b.wrapping) {
        let (kind, conditions) = match alike[0].wrapping {
            Wrapping::ToPort(port) => {
                (format!("outer_to{port}_"), vec![wrapped(udp).is(Field::Dport, port.to_be_bytes())])
            }
            Wrapping::FromPort(port) => {
                let senders = [wrapped(udp), Rule::new().is(Field::Iif, 0u32).is(Field::L4Proto, udp)];
                (
                    format!("outer_from{port}_"),
                    senders.map(|it| it.is(Field::Sport, port.to_be_bytes())).into(),
                )
            }
            Wrapping::Protocol(number) => (format!("outer{number}_"), vec![wrapped(number)]),
        };
        for version in Version::BOTH {
            let name = name(&kind, version);
            let set = Set::prefixes(&name, version, alike.iter().map(|it| it.remote.into()));
            if !set.is_empty() {
                let to_far_end =
                    |it: &Rule| it.clone().version(version).within(&[Field::Daddr(version)], &name);
                rules.extend(conditions.iter().map(to_far_end).map(Rule::accept));
                sets.push(set);
            }
        }
    }
}

/// The next hop counts as well as the interface, since a network's router and the default gateway may share one.
pub fn known_ways(
    scope: &str,
    ways: &OwnWays,
    version: Version,
    has_ipsec: bool,
    rules: &mut Vec<Rule>,
    sets: &mut Vec<Set>,
) {
    let (destination, next_hop) =
        ([Field::Daddr(version), Field::OifName], [Field::NextHop(version), Field::OifName]);
    let [links, routers, routed, gateways, own] =
        ["links", "routers", "routed", "gateways", "own"].map(|it| name(&format!("{scope}{it}"), version));
    let direct = ways.routes.iter().filter(|it| it.gateway.is_none()).map(|it| (it.network, &*it.interface));
    let indirect = ways.routes.iter().filter_map(|it| Some((it.network, &*it.interface, it.gateway?)));
    let by_default_gateway = indirect.clone().filter(|it| ways.gateways.contains(&(it.1.into(), it.2)));
    let rule = || Rule::new().version(version);
    for (set, rule) in [
        (
            Set::networks(&links, version, direct),
            rule().within(&destination, &links).within(&next_hop, &links),
        ),
        (
            Set::routes(&routers, version, by_default_gateway),
            rule().within(&[destination[0], Field::OifName, next_hop[0]], &routers),
        ),
        // Any other router there will do, as an ICMP redirect changes a next hop without notice.
        (
            Set::networks(&routed, version, indirect.map(|it| (it.0, it.1))),
            rule().within(&destination, &routed).outside(&next_hop, &gateways),
        ),
        // IPsec's policy chooses the interface, whichever the network's route names.
        (
            Set::prefixes(&own, version, ways.routes.iter().map(|it| it.network).filter(|_| has_ipsec)),
            rule().is(Field::ForIpsec, 1_u8).within(&destination[..1], &own),
        ),
    ] {
        if !set.is_empty() {
            sets.push(set);
            rules.push(rule.accept());
        }
    }
    sets.insert(0, Set::networks(&gateways, version, ways.gateways.iter().map(|it| (it.1.into(), &*it.0))));
    // A load balancer such as IPVS hands a packet for the host's own address to a server beside it. A socket that names an
    // interface asks there for that very address, so a packet whose next hop is its destination does not pass.
    let servers = name(&format!("{scope}servers"), version);
    sets.push(new_lans::next_hops(&servers, version));
    let handed_on = rule().differs(Field::OifType, libc::ARPHRD_LOOPBACK).is(Field::FibDaddrType, LOCAL);
    let handed_on = handed_on.outside(&next_hop, &gateways).remember(&next_hop, &servers);
    rules.push(handed_on.outside(&destination, &servers).accept());
}

/// The names of the sets begin with `scope`.
pub fn exemptions(scope: &str, ways: &OwnWays, rules: &mut Vec<Rule>, sets: &mut Vec<Set>) {
    let exempt = format!("{scope}exempt");
    sets.push(Set::interfaces(&exempt, ways.exempt.iter().map(String::as_str)));
    let icmpv6 = Rule::new().version(Version::V6).is(Field::L4Proto, libc::IPPROTO_ICMPV6 as u8);
    let bridged = Rule::new().is(Field::Iif, 0u32).is(Field::OifKind, "bridge");
    let others = [
        Rule::new().is(Field::OifType, libc::ARPHRD_LOOPBACK),
        // The TUN device keeps its group under any name.
        Rule::new().is(Field::OifGroup, DEVICE_GROUP),
        Rule::new().within(&[Field::OifName], &exempt),
        // With `br_netfilter`, this hook also sees the frames that the host only bridges between its guests.
        bridged.differs(Field::FibSaddrType, LOCAL).differs(Field::EtherType, 0u16),
    ];
    let discovery = NEIGHBOUR_DISCOVERY.map(|kind| icmpv6.clone().is(Field::IcmpType, kind));
    rules.extend(others.into_iter().chain(discovery).map(Rule::accept));
}
