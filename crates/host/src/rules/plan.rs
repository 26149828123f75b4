//! Which rules there should be, as a function of what the node needs and of the host's own rules.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::early::Early;
use super::intent::Intent;
use super::message::{Found, Marks, PRIORITY, Rule};
use super::sources;
use super::to_exit::ToExit;
use crate::netlink;
use crate::prefix::{EVERYTHING, without};
use crate::remotes::{Outer, Wrapping};
use crate::tables;

impl Intent {
    /// Those at the usual priority come last, and the others are in the order of their priorities.
    /// `stand_ins` are the destinations of the operator's rules for `table`, present and past.
    pub(super) fn rules(
        &self,
        family: AddressFamily,
        config: &Config,
        stand_ins: &BTreeSet<Option<IpNet>>,
        found: &[Found],
    ) -> Vec<Rule> {
        let of_family = |it: &IpNet| netlink::family(*it) == family;
        let to_exit = self.exit.serves(family).then(|| ToExit::new(self, config, family));
        let has_bypass = self.bypassed.iter().any(of_family);
        let mut bypass = if has_bypass { to_bypass(config, family) } else { Vec::new() };
        for &(network, own) in self.callers.iter().filter(|it| of_family(&it.0)) {
            let answer = Rule { from: Some(own.into()), to: Some(network), ..Rule::lookup(tables::BYPASS) };
            let from = |&ports| Rule {
                protocol: Some(IpProtocol::Tcp),
                source_ports: Some(ports),
                ..answer.clone()
            };
            bypass.extend(self.server_ports.iter().map(from));
        }
        bypass.extend(to_far_ends(&self.outer, family));
        let mut rules = Vec::new();
        if let Some(early) = Early::find(config, found) {
            let exit = to_exit.iter().flat_map(|it| it.before_operators_rule(&early));
            let lost = self.lost.iter().copied().filter(of_family).map(|to| Rule::within(MAIN_TABLE, to));
            let passages = early.passages(family, self.wide.iter().copied().filter(of_family));
            rules.extend(bypass.drain(..).chain(exit).chain(lost).chain(passages).map(|it| early.place(it)));
        }
        if family == AddressFamily::Inet6 {
            rules.extend(sources::rules(&self.cover, config.table, !stand_ins.is_empty(), found));
        }
        rules.extend(bypass);
        rules.extend(self.last(family, config, stand_ins, to_exit.as_ref(), found));
        if self.ahead.iter().any(of_family) {
            let others = without(&EVERYTHING.into(), &self.ahead.iter().copied().collect());
            let holes = self.exit.holes.iter().map(|it| it.1).chain(others).filter(of_family);
            let to_hole = |to: IpNet| Rule {
                to: Some(to).filter(|it| it.prefix_len() > 0),
                ..Rule::jump(PRIORITY + 1)
            };
            rules.push(Rule::specific(MAIN_TABLE, family));
            rules.extend(IpNet::aggregate(&holes.collect()).into_iter().map(to_hole));
            rules.push(Rule::lookup(tables::EXIT).unless(Marks::DIRECT));
            // An IPv6 server that names an interface needs the main table's route.
            rules.extend((family == AddressFamily::Inet).then(|| Rule::refuse().unless(Marks::DIRECT)));
        }
        rules.sort_by_key(|rule| (rule.priority.is_none(), rule.priority));
        rules
    }

    /// The rules just before the main table's own.
    fn last(
        &self,
        family: AddressFamily,
        config: &Config,
        stand_ins: &BTreeSet<Option<IpNet>>,
        to_exit: Option<&ToExit>,
        found: &[Found],
    ) -> Vec<Rule> {
        let specific = |table| Rule::specific(table, family);
        let from = |(name, table)| Rule { from_device: Some(name), ..Rule::lookup(table) };
        let mut rules =
            Vec::from_iter((!self.to_routers.is_empty()).then(|| specific(MAIN_TABLE).only(Marks::HAIRPIN)));
        rules.extend(self.to_routers.iter().cloned().map(from));
        rules.extend(self.fenced.get(&tables::DIVERSIONS).copied().map(Rule::lookup));
        let own_table = to_exit.filter(|_| config.table == MAIN_TABLE);
        rules.extend(own_table.into_iter().flat_map(ToExit::to_sieves));
        let backing = self.fenced.get(&tables::BACKING).copied().map(Rule::lookup);
        let is_for_all = own_table.is_some() || !stand_ins.is_empty() || backing.is_some();
        rules.extend(is_for_all.then(|| specific(MAIN_TABLE)));
        rules.extend(backing);
        if self.fenced.contains(&tables::FENCE) {
            let listed = config.announce_table.filter(|&table| table != MAIN_TABLE);
            let tables = (!is_for_all).then_some(MAIN_TABLE).into_iter().chain(listed).map(specific);
            let inbound = tables.chain([Rule::lookup(tables::FENCE)]);
            rules.extend(inbound.map(|rule| Rule { from_device: Some(config.device.clone()), ..rule }));
        }
        for &to in stand_ins {
            match (to, to_exit) {
                (None, Some(to_exit)) => rules.extend(to_exit.to_operators_table()),
                (_, Some(_)) => rules.push(Rule { to, ..Rule::lookup(config.table) }),
                (_, None) => rules.push(Rule { to, ..specific(config.table) }),
            }
        }
        // A routed network may have its way in a table that the host tries after the main one.
        let usual = [0, MAIN_TABLE, libc::RT_TABLE_DEFAULT.into()];
        let has_later_table =
            found.iter().any(|it| !it.ours && it.priority > PRIORITY && !usual.contains(&it.rule.table));
        for &to in self.barriers.iter().filter(|&&it| netlink::family(it) == family && !has_later_table) {
            rules.extend([specific(MAIN_TABLE), Rule::refuse()].map(|it| Rule { to: Some(to), ..it }));
        }
        rules.extend(own_table.into_iter().flat_map(ToExit::to_own_table));
        rules
    }
}

/// The kernel's reverse-path filter, which is for IPv4, asks about the peer's answer with its ports and no mark. The kernel
/// reads those only if a rule that is not for `lo` asks for a protocol, and it takes no range that has 65535.
fn to_bypass(config: &Config, family: AddressFamily) -> Vec<Rule> {
    let port = config.encryption.port;
    let udp = Rule { protocol: Some(IpProtocol::Udp), ..Rule::lookup(tables::BYPASS) };
    let answer = Rule { source_ports: Some((port, port)), ..udp.clone() }.local();
    let is_asked = family == AddressFamily::Inet && port < u16::MAX;
    [udp.only(Marks::TUNNELS)].into_iter().chain(is_asked.then_some(answer)).collect()
}

/// The same for the kernel's tunnels. The first rule is only there to have the ports read for the reverse-path filter.
fn to_far_ends(tunnels: &BTreeSet<Outer>, family: AddressFamily) -> Vec<Rule> {
    let tunnels = tunnels.iter().filter(|it| netlink::family(it.remote.into()) == family);
    let both_ways = |it: &Outer| match it.wrapping {
        Wrapping::ToPort(port) if family == AddressFamily::Inet => [it.wrapping, Wrapping::FromPort(port)],
        wrapping => [wrapping; 2],
    };
    let wrappings: BTreeSet<_> = tunnels.flat_map(both_ways).collect();
    let udp = Rule { protocol: Some(IpProtocol::Udp), ..Rule::lookup(tables::OUTER) };
    let rule = |&wrapping| match wrapping {
        Wrapping::ToPort(0 | u16::MAX) | Wrapping::FromPort(0 | u16::MAX) => None,
        Wrapping::ToPort(port) => Some(Rule { destination_ports: Some((port, port)), ..udp.clone() }),
        Wrapping::FromPort(port) => Some(Rule { source_ports: Some((port, port)), ..udp.clone() }),
        Wrapping::Protocol(number) => Some(Rule { protocol: Some(number.into()), ..udp.clone() }),
    };
    let first = (!wrappings.is_empty()).then(|| udp.clone().only(Marks::TUNNELS));
    first.into_iter().chain(wrappings.iter().filter_map(rule).map(Rule::local)).collect()
}
