//! Which rules there should be, as a function of what the node needs and of the host's own rules.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::early::Early;
use super::intent::Intent;
use super::message::{Found, Marks, PRIORITY, Rule};
use super::to_exit::ToExit;
use super::{gate, sources};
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
            bypass.extend(self.named.server_ports.iter().map(from));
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
        let holes = |routes: BTreeSet<IpNet>| {
            let holes = self.exit.holes.iter().map(|it| it.1).chain(without(&EVERYTHING.into(), &routes));
            IpNet::aggregate(&holes.filter(of_family).collect())
        };
        if config.table == MAIN_TABLE && self.exit.routes().any(|it| of_family(&it)) {
            gate::add(&mut rules, family, &holes(self.exit.routes().collect()), self, found);
        }
        if self.ahead.iter().any(of_family) {
            let mut rest = Vec::from_iter(gate::backstop(&holes(self.ahead.iter().copied().collect())));
            // An IPv6 server that names an interface needs the main table's route.
            let refusal = rest.pop().filter(|_| family == AddressFamily::Inet);
            rules.push(Rule::specific(MAIN_TABLE, family));
            rules.extend(
                rest.into_iter().chain([Rule::lookup(tables::EXIT).unless(Marks::DIRECT)]).chain(refusal),
            );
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
        let has_guards = config.table == MAIN_TABLE && family == AddressFamily::Inet;
        let is_needed = self.notes_refusals || own_table.is_some();
        rules.extend((has_guards && is_needed).then(|| Rule::noting_refusals(MAIN_TABLE).local()));
        rules.extend(own_table.into_iter().flat_map(ToExit::to_sieves));
        let (first_barriers, last_barriers) = self.barriers(family, config, found);
        rules.extend(first_barriers);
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
        rules.extend(last_barriers);
        rules.extend(own_table.into_iter().flat_map(ToExit::to_own_table));
        rules
    }

    /// The barriers that stand in for guards in the main table, and so come before its wider routes. Then the others, which
    /// only keep packets from its default route.
    fn barriers(&self, family: AddressFamily, config: &Config, found: &[Found]) -> (Vec<Rule>, Vec<Rule>) {
        // A routed network may have its way in a table that the host tries after the main one.
        let has_later_table = found.iter().any(|it| {
            !it.ours
                && it.priority > PRIORITY
                && ![0, MAIN_TABLE, libc::RT_TABLE_DEFAULT.into()].contains(&it.rule.table)
        });
        let (mut first, mut last) = (Vec::new(), Vec::new());
        for barrier in self.barriers.iter().filter(|it| netlink::family(it.to) == family) {
            match barrier.lan {
                Some(_) if config.table == MAIN_TABLE => first.extend(barrier.rules(&config.device)),
                None if has_later_table => {}
                _ => last.extend(barrier.rules(&config.device)),
            }
        }
        (first, last)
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
