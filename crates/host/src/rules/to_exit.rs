//! The rules that lead to an [exit](crate::exit), and those that pass it by.
//!
//! Marks decide first. The rules for sources need no nftables, and so keep the host reachable without it. They
//! route calls from those sources too, which [the seal](crate::seal) then refuses.

use std::net::IpAddr;

use neap_config::{Config, MAIN_TABLE};
use neap_packet::is_default;
use netlink_packet_route::rule::RuleAttribute;
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::early::Early;
use super::intent::Intent;
use super::message::{DHCP_PORTS, Marks, PRIORITY, Rule};
use crate::netlink;
use crate::tables;

/// The rules of one IP version.
pub struct ToExit<'a> {
    intent: &'a Intent,
    config: &'a Config,
    family: AddressFamily,
}

fn from(address: IpAddr) -> Rule {
    Rule { from: Some(address.into()), ..Rule::default() }
}

fn by_main_table(condition: Rule) -> Rule {
    Rule { table: MAIN_TABLE, ..condition }
}

impl<'a> ToExit<'a> {
    pub fn new(intent: &'a Intent, config: &'a Config, family: AddressFamily) -> Self {
        Self { intent, config, family }
    }

    /// These have a guard in the exit's table win over the main table's wider routes, as one in the main table would.
    pub fn to_sieves(&self) -> Vec<Rule> {
        let mut rules = Vec::new();
        // Where all wider routes are default routes, the other rules do.
        for to in self.intent.exit.sieves(self.family).filter(|it| !it.supernet().is_some_and(is_default)) {
            let rule = Rule { to: Some(to), ..Rule::default() };
            rules.push(Rule::within(MAIN_TABLE, to));
            rules.push(by_main_table(rule.clone()).only(Marks::DIRECT));
            // A lookup in the main table would only add a condition to a later rule, so these go to that table's own.
            let answer = |address| Rule { to: Some(to), jump: Some(PRIORITY + 1), ..from(address) };
            rules.extend(self.addresses().map(answer));
            rules.push(Rule { table: tables::EXIT, ..rule });
        }
        rules
    }

    /// These decide on what the main table has only a default route for.
    pub fn to_own_table(&self) -> Vec<Rule> {
        let (exit, is_ipv4) = (Rule::lookup(tables::EXIT), self.family == AddressFamily::Inet);
        let mut rules: Vec<_> = self.refusal().chain([exit.clone().only(Marks::INSIDE)]).collect();
        let outside = self.addresses().filter(|it| !self.intent.exit.announced.contains(it)).map(from);
        let tunnels = self.tunnels(self.intent.exit.announced(self.family));
        let [source_ports, destination_ports] = DHCP_PORTS.map(|it| Some((it, it)));
        let dhcp =
            Rule { protocol: Some(IpProtocol::Udp), source_ports, destination_ports, ..Rule::default() };
        let past = outside.chain(self.services()).chain(tunnels).chain(is_ipv4.then(|| dhcp.local()));
        rules.extend(past.map(by_main_table));
        rules.push(exit.unless(Marks::DIRECT));
        rules
    }

    /// The operator's rule decides on all but the tunnels' datagrams and the answers to callers outside the overlay.
    pub fn before_operators_rule(&self, early: &Early) -> Vec<Rule> {
        let marked = |marks| std::iter::once(Rule::default().only(marks));
        let tunnels = marked(Marks::TUNNELS).chain(self.tunnels(self.intent.exit.addresses(self.family)));
        let mut rules: Vec<_> = self.refusal().chain(early.jumps(tunnels)).collect();
        if self.intent.exit.routes().any(|it| netlink::family(it) == self.family) {
            // For an IPv4 socket that names an interface, the exit's guard would end the lookup in the copy below.
            let named = self.intent.uplinks.iter().filter(|_| self.family == AddressFamily::Inet);
            let on =
                |name: &String| Rule { more: vec![RuleAttribute::OifName(name.clone())], ..Rule::default() };
            rules.extend(early.jumps(named.map(|it| on(it).only(Marks::OUTSIDE))));
            let services = self.services().map(|it| it.only(Marks::NONE));
            rules.extend(early.without_exit(
                self.family,
                &self.intent.cover,
                marked(Marks::OUTSIDE).chain(services),
            ));
        }
        rules
    }

    /// These stand in for the operator's rule for all destinations.
    pub fn to_operators_table(&self) -> Vec<Rule> {
        let (table, addresses) = (self.config.table, self.intent.exit.addresses(self.family));
        let mut rules: Vec<_> = self.refusal().chain(self.tunnels(addresses).map(by_main_table)).collect();
        rules.push(Rule::specific(table, self.family).unless(Marks::TUNNELS));
        rules.extend(self.services().map(|it| by_main_table(it).only(Marks::NONE)));
        rules.push(Rule::lookup(table).unless(Marks::DIRECT));
        rules
    }

    /// A socket that got its source from the sink's route gets an error, also once the exit is back.
    fn refusal(&self) -> impl Iterator<Item = Rule> {
        self.sink_source().map(|it| Rule { from: Some(it.into()), ..Rule::refuse() }).into_iter()
    }

    fn sink_source(&self) -> Option<IpAddr> {
        self.intent.sink_sources.iter().copied().find(|&it| netlink::family(it.into()) == self.family)
    }

    /// The addresses that a rule may pass by. After a guard IPv6 looks again from one of them, unless the sink is before it.
    fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        let is_safe = self.family == AddressFamily::Inet || self.sink_source().is_some();
        self.intent.exit.addresses(self.family).filter(move |_| is_safe)
    }

    /// The conditions that a listening TCP socket's answers meet.
    fn services(&self) -> impl Iterator<Item = Rule> {
        let services =
            self.intent.services.iter().filter(|it| netlink::family(it.ip().into()) == self.family);
        services.map(|it| Rule {
            protocol: Some(IpProtocol::Tcp),
            source_ports: Some((it.port(), it.port())),
            ..from(it.ip())
        })
    }

    /// The conditions that a reverse-path filter's lookup meets for a datagram of a built-in tunnel. That has no mark.
    fn tunnels(&self, addresses: impl Iterator<Item = IpAddr>) -> impl Iterator<Item = Rule> {
        let port = self.config.encryption.port;
        // Only the kernel's own filter, which is for IPv4, asks with ports.
        let applies =
            self.config.encryption.key.is_some() && port < u16::MAX && self.family == AddressFamily::Inet;
        let udp =
            move |it| Rule { protocol: Some(IpProtocol::Udp), source_ports: Some((port, port)), ..from(it) };
        addresses.filter(move |_| applies).map(udp)
    }
}
