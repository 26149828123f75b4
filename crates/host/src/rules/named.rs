//! Keeps a socket that names an interface from passing the exit by.
//!
//! The exit's routes do not match such a socket. So the kernel gives it that interface's address and looks again, and it
//! then looks like a socket that was bound to an outside address on purpose. Its lookups therefore go on in a second copy
//! of [the gate's](super::gate) rules, in which no source leads to a default route.
//!
//! The answers of a server that names an interface must still find a route. Rules can only guess them by their port, so
//! nftables has a call from such a port routed again, with [`Marks::CALL`].

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::longest_default;
use netlink_packet_route::rule::{RuleAttribute, RuleUidRange};
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::message::{ANY_PORT, GATED, Marks, Rule};
use crate::prefix::halves;
use crate::tables;

/// What is added to a rule's priority in the second copy.
const SHIFT: u32 = 2_000_000;
/// The protocols and the UDP ports of the kernel's tunnels that can be tied to an interface.
const TUNNEL_PROTOCOLS: [i32; 4] =
    [libc::IPPROTO_IPIP, libc::IPPROTO_IPV6, libc::IPPROTO_GRE, libc::IPPROTO_ESP];
pub const VXLAN_PORTS: [u16; 2] = [4789, 8472];

#[derive(Default)]
pub struct Named {
    /// The interfaces that may have a default route.
    pub interfaces: BTreeSet<String>,
    /// The ranges of the ports that the kernel gives to no socket unasked.
    pub server_ports: Vec<(u16, u16)>,
    /// nftables has an IPv6 call over UDP routed again whatever its port, so any port may be a server's.
    pub spares_any_port: bool,
}

/// The condition of what a DHCP client sends to renew its lease.
pub fn dhcp() -> Rule {
    let ports = Rule { source_ports: Some((68, 68)), destination_ports: Some((67, 67)), ..Rule::default() };
    Rule { protocol: Some(IpProtocol::Udp), ..ports }.local()
}

/// The rule for only the sockets that name this interface.
pub fn on(interface: &str, rule: Rule) -> Rule {
    Rule { more: vec![RuleAttribute::OifName(interface.into())], ..rule }
}

impl Named {
    /// The conditions of what may be a server's answers. IPv4 needs them only for SSH without nftables, as it routes a
    /// socket that names an interface even if the lookup fails, and nftables then marks the answer.
    pub fn answers(&self, family: AddressFamily) -> impl Iterator<Item = Rule> {
        let protocol = (family == AddressFamily::Inet).then_some(IpProtocol::Tcp);
        let from = move |&ports| Rule { protocol, source_ports: Some(ports), ..Rule::default() };
        // A call over TCP shows itself by its first packet, so there any port will do.
        let tcp = Rule { protocol: Some(IpProtocol::Tcp), source_ports: ANY_PORT, ..Rule::default() };
        self.server_ports
            .iter()
            .map(from)
            .chain(protocol.is_none().then_some(tcp))
            .map(|it| it.only(Marks::NONE))
    }

    /// The rules that find a route for what may be an IPv6 answer. A datagram takes a decoy, unless it has both a source and a
    /// server's port.
    pub fn last_resorts(&self) -> impl Iterator<Item = Rule> {
        let answers = || self.answers(AddressFamily::Inet6).map(|it| Rule { table: MAIN_TABLE, ..it });
        let with_source = answers().filter(|it| it.protocol.is_none()).flat_map(|rule| {
            halves(IpNet::V6(Default::default())).map(move |it| Rule { from: Some(it), ..rule.clone() })
        });
        let decoy = Rule {
            protocol: Some(IpProtocol::Udp),
            destination_ports: ANY_PORT,
            ..Rule::lookup(tables::DECOYS).only(Marks::NONE)
        };
        // An uplink without neighbours has no decoy, and nor has one that has come up since a daemon last ran.
        let spared = self.interfaces.iter().filter(|_| self.spares_any_port);
        let spared = Vec::from_iter(spared.map(|name| on(name, Rule { table: MAIN_TABLE, ..decoy.clone() })));
        with_source.chain([decoy]).chain(answers()).chain(spared).map(Rule::local)
    }

    /// The rules that lead to the second copy. They stand first behind the gate.
    pub fn fork(&self, family: AddressFamily) -> Vec<Rule> {
        let vxlan = VXLAN_PORTS.map(|port| Rule {
            protocol: Some(IpProtocol::Udp),
            destination_ports: Some((port, port)),
            more: vec![RuleAttribute::UidRange(RuleUidRange::new(0, 0))],
            ..Rule::default()
        });
        let tunnels = TUNNEL_PROTOCOLS.map(|it| Rule { protocol: Some(it.into()), ..Rule::default() });
        let spared = [Rule::default().only(Marks::DIRECT)].into_iter().chain(vxlan).chain(tunnels);
        let spared = spared.chain(self.answers(family)).chain((family == AddressFamily::Inet).then(dhcp));
        let mut rules = Vec::from_iter(spared.map(|it| Rule { jump: Some(GATED + 1), ..it }));
        for name in &self.interfaces {
            // An IPv6 reverse-path filter names an interface too, but no port.
            let destination_ports = ANY_PORT.filter(|_| family == AddressFamily::Inet6);
            // The kernel ignores a jump whose target has been deleted.
            rules.extend(
                [Rule::jump(GATED + SHIFT), Rule::refuse()]
                    .map(|it| on(name, Rule { destination_ports, ..it })),
            );
        }
        rules.into_iter().map(|it| it.at(GATED)).chain([Rule::nop().at(GATED + 1)]).collect()
    }
}

/// The second copy of these rules.
pub fn copy<'a>(family: AddressFamily, rules: impl Iterator<Item = &'a Rule>) -> Vec<Rule> {
    let copy = |rule: &Rule| {
        let is_for_source =
            rule.from.is_some() && !rule.is_inverted && !rule.names_interface() && rule.marks.value == 0;
        let narrowed = match is_for_source && rule.action.is_none() {
            true if rule.jump.is_some() => Rule::nop(),
            true => {
                let default = longest_default(family == AddressFamily::Inet);
                Rule { longer_than: rule.longer_than.max(Some(default)), ..rule.clone() }
            }
            false => Rule { jump: rule.jump.map(|it| it + SHIFT), ..rule.clone() },
        };
        Rule { priority: rule.priority.map(|it| it + SHIFT), ..narrowed }
    };
    // No lookup may run on from the first copy. The seal's question would find a default route here, as some kernels ignore
    // `longer_than` for it.
    let head =
        [Rule::refuse().at(GATED + SHIFT - 1), Rule::refuse().only(Marks::ROUTE_PROBE).at(GATED + SHIFT)];
    head.into_iter().chain(rules.map(copy)).collect()
}
