//! The rules that lead to the [`exit`]'s table, and those that pass it by.

use neap_config::{Config, MAIN_TABLE};
use neap_packet::is_default;
use netlink_packet_route::{AddressFamily, IpProtocol};

use super::message::{Marks, PRIORITY, Rule};
use crate::kernel::exit::{self, Exit};

/// The kernel takes no range that has 0 or 65535. A lookup without ports is outside this one.
pub const ANY_PORT: Option<(u16, u16)> = Some((1, u16::MAX - 1));
/// Linux gives a socket one of these if its program names none.
const CLIENT_PORTS: Option<(u16, u16)> = Some((32768, 60999));
const ECHO_REQUEST: Option<(u16, u16)> = Some((8 << 8, 8 << 8));

/// These have a guard in the exit's table win over the main table's wider routes, as one in the main table would.
pub fn to_sieves(exit: &Exit, family: AddressFamily) -> Vec<Rule> {
    let mut rules = Vec::new();
    // Where all wider routes are default routes, the other rules do.
    for to in exit.sieves(family).filter(|it| !it.supernet().is_some_and(is_default)) {
        let rule = Rule { to: Some(to), ..Rule::default() };
        rules.push(Rule::within(MAIN_TABLE, to));
        rules.push(Rule { table: MAIN_TABLE, marks: Marks::Tunnels, ..rule.clone() });
        // A lookup in the main table would only add a condition to a later rule, so these go to that table's own.
        let answer = |from| Rule { from: Some(from), jump: Some(PRIORITY + 1), ..rule.clone() };
        rules.extend(exit.addresses(family).map(answer));
        rules.push(Rule { table: exit::TABLE, ..rule });
    }
    rules
}

/// These decide on what the main table has only a default route for.
pub fn to_exit(exit: &Exit, family: AddressFamily) -> Vec<Rule> {
    let mut rules = Vec::new();
    let outbound = Rule { marks: Marks::None, ..Rule::lookup(exit::TABLE) };
    // An announced address may be called from outside too, but the calls that it makes are the overlay's.
    for from in exit.announced(family).map(Some) {
        rules.push(Rule { from, marks: Marks::Tunnels, jump: Some(PRIORITY + 1), ..Rule::default() });
        let call = Rule { from, ..Rule::lookup(exit::TABLE) };
        rules.push(Rule { source_ports: CLIENT_PORTS, ..call.clone() });
        let ping = Rule { protocol: Some(IpProtocol::Icmp), destination_ports: ECHO_REQUEST, ..call };
        rules.extend((family == AddressFamily::Inet).then_some(ping));
    }
    let answers = || exit.addresses(family).map(|it| Rule { from: Some(it), ..Rule::lookup(MAIN_TABLE) });
    if family == AddressFamily::Inet {
        rules.extend(answers());
    } else {
        // When IPv6 meets a guard it picks a source and tries again, and the labels cannot make that one of ours for
        // every destination. So only accepted TCP passes the exit by, and what has no ports, as a reverse-path filter's lookup.
        rules.extend(answers().map(|rule| Rule {
            protocol: Some(IpProtocol::Tcp),
            source_ports: ANY_PORT,
            ..rule
        }));
        rules.push(Rule { destination_ports: ANY_PORT, ..outbound.clone() });
        rules.push(Rule { source_ports: ANY_PORT, ..outbound });
        rules.extend(answers().map(|rule| Rule {
            from_device: Some("lo".into()),
            marks: Marks::None,
            ..rule
        }));
    }
    rules.push(Rule { marks: Marks::Others, ..Rule::lookup(exit::TABLE) });
    rules
}

/// The conditions that a reverse-path filter's lookup meets for a datagram of a built-in tunnel. That has no mark.
pub fn calls(config: &Config, exit: &Exit, family: AddressFamily) -> impl Iterator<Item = Rule> {
    let port = config.encryption.port;
    // Only the kernel's own filter, which is for IPv4, asks with ports.
    let applies = config.encryption.key.is_some() && port < u16::MAX && family == AddressFamily::Inet;
    let rule = Rule { protocol: Some(IpProtocol::Udp), source_ports: Some((port, port)), ..Rule::default() };
    exit.addresses(family).filter(move |_| applies).map(move |it| Rule { from: Some(it), ..rule.clone() })
}

/// A published port's answers take the overlay's routes in the operator's table, but not its exit.
pub fn answers(config: &Config, family: AddressFamily) -> [Rule; 2] {
    [Rule::specific(config.table, family), Rule::lookup(MAIN_TABLE)]
        .map(|rule| Rule { marks: Marks::Answers, ..rule })
}
