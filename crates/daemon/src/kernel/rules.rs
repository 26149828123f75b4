//! Our policy rules. Nearly all stand last before the main table's own, and so only decide what would otherwise take the
//! default route.
//!
//! Some lead what comes out of the overlay to the [`fence`], and some lead to an [`exit`]. The others stand in for an operator's rule that looks
//! in `table`, in case it is deleted. That rule itself is never put back, as deleting it is how a host goes back to
//! another daemon's routes.
//!
//! The rest stand just before that rule. What another daemon's routes send through this host on a peer's interface
//! must go on by those routes, since the overlay would drop it for a source that this node does not speak for.
//! The tunnels' own datagrams jump over it while it leads to an exit, as they must reach callers that no hole is for.
//! And a network that this node has lost tries the main table first, so that no guard hides it if it returns while no daemon runs.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::{Span, Time};
use neap_packet::{is_default, longest_default};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};

use super::exit::{self, Exit};
use super::fence;
use super::mirror::LOCAL_TABLE;
use super::netlink::{self, Netlink};
use super::route_message::{FAMILIES, PROTOCOL};
use super::surroundings;
use crate::config::{Config, MAIN_TABLE};
use crate::sys::udp::MARK;

pub const GROUPS: i32 = libc::RTMGRP_IPV4_RULE | 1 << (libc::RTNLGRP_IPV6_RULE - 1);
/// Just before the main table's. Rules of one priority apply in the order of their making.
const PRIORITY: u32 = 32765;
/// A script that deletes rules until none is left must come to an end.
const MEND_EVERY: Span = Span::millis(200);
const MAX_STAND_INS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq)]
struct Rule {
    /// Its priority, if that is not [`PRIORITY`].
    early: Option<u32>,
    table: u32,
    from_device: Option<String>,
    from: Option<IpAddr>,
    to: Option<IpNet>,
    protocol: Option<IpProtocol>,
    /// Only for packets that have their source port already, as those of a TCP connection do that the host has accepted.
    source_port: bool,
    /// Only for packets with a destination port or an ICMP type.
    destination_port: bool,
    /// Only for packets without any mark.
    plain: bool,
    /// For all but the tunnels' datagrams.
    unmarked: bool,
    /// For the tunnels' datagrams alone, which go on at the rule with this priority.
    jump: Option<u32>,
    /// The table's default routes do not count. Nor do any that are wider than `to`, in an early rule.
    specific: bool,
}

/// A rule as the kernel has it.
#[derive(Default)]
struct Found {
    rule: Rule,
    priority: u32,
    ours: bool,
    /// It looks at more than the destination.
    selective: bool,
    single_source: bool,
}

#[derive(Default)]
struct Family {
    /// The destinations of the operator's rules for `table`, present and past. `None` is all.
    stand_ins: BTreeSet<Option<IpNet>>,
    /// Whether an operator's rule looks in `table`, once one has.
    consulted: Option<bool>,
    /// How many rules of ours there should be.
    installed: usize,
    /// A rule, ours or not, looks at the source.
    by_source: bool,
}

#[derive(Default)]
pub struct Rules {
    families: [Family; 2],
    /// The interfaces whose packets look in [`surroundings::TABLE`].
    pub to_routers: Vec<String>,
    /// The networks that this node has lost its way to.
    lost: Vec<IpNet>,
    fenced: bool,
    stale: bool,
    next_mend: Time,
    failing: bool,
}

impl Rules {
    pub fn invalidate(&mut self) {
        self.stale = true;
    }

    pub fn due(&self) -> Time {
        if self.stale { self.next_mend } else { Time::NEVER }
    }

    /// Says whether that is a change.
    pub fn set_lost(&mut self, config: &Config, suspended: &[IpNet]) -> bool {
        let is_network = |it: &&IpNet| !is_default(**it) && it.prefix_len() < it.max_prefix_len();
        let networks = suspended.iter().filter(is_network).filter(|_| config.table != MAIN_TABLE);
        let lost: Vec<_> = networks.take(MAX_STAND_INS).copied().collect();
        std::mem::replace(&mut self.lost, lost) != self.lost
    }

    pub fn is_fenced(&self) -> bool {
        self.fenced
    }

    /// Such a rule needs [`super::labels`].
    pub fn has_ipv6_source_rule(&self) -> bool {
        let [_, ipv6] = &self.families;
        ipv6.by_source
    }

    /// Whether a rule looks in the configured table, and none of a family has been lost.
    pub fn consult_table(&self) -> bool {
        self.families.iter().filter_map(|family| family.consulted).min() == Some(true)
    }

    /// Makes the rules right, with those for the fence if it is `fenced`.
    pub fn mend(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        fenced: bool,
        exit: &Exit,
    ) -> io::Result<()> {
        (self.stale, self.fenced) = (false, fenced);
        for (family, state) in FAMILIES.into_iter().zip(&mut self.families) {
            let found = dump(netlink, family)?;
            if config.table != MAIN_TABLE {
                state.follow(family, config.table, &found);
            }
            let wanted = {
                let jump = jump(config, &found).filter(|_| exit.serves(family));
                let lost = self.lost.iter().filter(|&&it| netlink::family(it) == family).filter_map(|&to| {
                    let early = Some(around_table(config, &found)?.0);
                    Some(Rule { early, table: MAIN_TABLE, to: Some(to), specific: true, ..Rule::default() })
                });
                let early = jump.into_iter().chain(passages(config, &found)).chain(lost);
                let from =
                    |name| Rule { table: surroundings::TABLE, from_device: Some(name), ..Rule::default() };
                let returns = self.to_routers.iter().cloned().map(from);
                early.chain(returns).chain(state.wanted(family, config, fenced, exit)).collect::<Vec<_>>()
            };
            let theirs = found.iter().filter(|it| !it.ours).map(|it| &it.rule);
            state.by_source = theirs.chain(&wanted).any(|rule| rule.from.is_some());
            let ours: Vec<_> = found.iter().filter(|it| it.ours).map(|it| &it.rule).collect();
            if ours.len() < std::mem::replace(&mut state.installed, wanted.len()) {
                self.next_mend = now + MEND_EVERY;
            }
            let early = found.iter().filter(|it| it.ours && it.priority != PRIORITY);
            let last = found.iter().filter(|it| it.priority == PRIORITY).skip_while(|it| !it.ours);
            if early.chain(last).map(|it| it.ours.then_some(&it.rule)).eq(wanted.iter().map(Some)) {
                continue;
            }
            // The new ones go behind the old, which then go from the last to the first. So at each moment a packet is
            // treated as by all the old or all the new. A deletion takes the first rule that has all that it names, so
            // no rule may stand behind one that only adds a condition to it.
            let failure =
                netlink.change_all(wanted.iter().map(|rule| Message::NewRule(write(family, rule))))?;
            netlink.change_all(ours.into_iter().rev().map(|rule| Message::DelRule(write(family, rule))))?;
            let failure = failure.filter(|error| {
                family == AddressFamily::Inet || error.raw_os_error() != Some(libc::EAFNOSUPPORT)
            });
            if let Some(error) = failure.filter(|_| !std::mem::replace(&mut self.failing, true)) {
                tracing::error!("overlay traffic may take the default route: cannot add a rule: {error}");
            }
        }
        Ok(())
    }
}

impl Family {
    fn follow(&mut self, family: AddressFamily, table: u32, found: &[Found]) {
        let looking = || found.iter().filter(|it| it.rule.table == table);
        let plain =
            looking().filter(|it| it.priority <= PRIORITY && (!it.selective || it.ours)).map(|it| it.rule.to);
        self.stand_ins.extend(plain.take(MAX_STAND_INS - self.stand_ins.len()));
        let consulted = looking().any(|it| !it.ours);
        if !consulted && self.consulted == Some(true) {
            let version = if family == AddressFamily::Inet { 4 } else { 6 };
            let outcome = match self.stand_ins.is_empty() {
                true => "overlay traffic now follows the host's other routes",
                false => "overlay traffic now follows the host's other routes, but for its default route",
            };
            tracing::warn!(
                "the rule that looked in table {table} is gone, and {outcome}; `ip -{version} rule add lookup {table}` puts it back"
            );
        }
        if consulted || self.consulted.is_some() || !self.stand_ins.is_empty() {
            self.consulted = Some(consulted);
        }
    }

    fn wanted(&self, family: AddressFamily, config: &Config, fenced: bool, exit: &Exit) -> Vec<Rule> {
        let mut rules = Vec::new();
        let specific = |table| Rule { table, specific: true, ..Rule::default() };
        let has_exit = exit.serves(family) && config.table == MAIN_TABLE;
        let is_for_all = has_exit || !self.stand_ins.is_empty();
        rules.extend(is_for_all.then(|| specific(MAIN_TABLE)));
        if fenced {
            let listed = config.announce_table.filter(|&table| table != MAIN_TABLE);
            let tables = (!is_for_all).then_some(MAIN_TABLE).into_iter().chain(listed).map(specific);
            let inbound = tables.chain([Rule { table: fence::TABLE, ..Rule::default() }]);
            rules.extend(inbound.map(|rule| Rule { from_device: Some(config.device.clone()), ..rule }));
        }
        if !self.stand_ins.is_empty() {
            let stand_in = Rule { table: config.table, specific: !exit.serves(family), ..Rule::default() };
            rules.extend(self.stand_ins.iter().map(|&to| Rule {
                to,
                unmarked: exit.serves(family) && to.is_none(),
                ..stand_in.clone()
            }));
        }
        if has_exit {
            let answers = || {
                exit.addresses(family).map(|it| Rule { table: MAIN_TABLE, from: Some(it), ..Rule::default() })
            };
            if family == AddressFamily::Inet {
                rules.extend(answers());
            } else {
                // When IPv6 meets a guard it picks a source and tries again, and the labels cannot always make that
                // the overlay's. So only accepted TCP passes the exit by, and a reverse-path filter's lookup, which has no ports.
                rules.extend(answers().map(|rule| Rule {
                    protocol: Some(IpProtocol::Tcp),
                    source_port: true,
                    ..rule
                }));
                let outbound = Rule { table: exit::TABLE, plain: true, ..Rule::default() };
                rules.push(Rule { destination_port: true, ..outbound.clone() });
                rules.push(Rule { source_port: true, ..outbound });
                for protocol in
                    [IpProtocol::Tcp, IpProtocol::Udp, (libc::IPPROTO_ICMPV6 as u8).into()].map(Some)
                {
                    let reverse =
                        |rule| Rule { from_device: Some("lo".into()), protocol, plain: true, ..rule };
                    rules.extend(answers().map(reverse));
                }
            }
            rules.push(Rule { table: exit::TABLE, unmarked: true, ..Rule::default() });
        }
        rules
    }
}

/// The priority just before the operator's first plain rule for `table`, and the rules from that one on.
fn around_table<'a>(config: &Config, found: &'a [Found]) -> Option<(u32, &'a [Found])> {
    let is_it =
        |it: &Found| !it.ours && !it.selective && it.rule.table == config.table && it.priority <= PRIORITY;
    let first = found.iter().position(is_it).filter(|_| config.table != MAIN_TABLE)?;
    Some((found[first].priority.checked_sub(1)?, &found[first..]))
}

/// The rule that takes the tunnels' datagrams past `table`, to whatever rule comes next.
fn jump(config: &Config, found: &[Found]) -> Option<Rule> {
    let (early, behind) = around_table(config, found)?;
    let next =
        behind.iter().find(|it| !it.ours && it.rule.table != config.table && it.priority > early + 1)?;
    Some(Rule { early: Some(early), jump: Some(next.priority), ..Rule::default() })
}

/// The rules that let what arrives on a peer's interface try the host's other tables before `table`.
fn passages(config: &Config, found: &[Found]) -> Vec<Rule> {
    let Some((early, behind)) = around_table(config, found) else { return Vec::new() };
    let behind = behind.iter().filter(|it| !it.ours && !it.selective && it.rule.table != 0);
    let mut lookups = Vec::new();
    for Found { rule, .. } in behind.filter(|it| it.rule.table != config.table && it.priority <= PRIORITY + 1)
    {
        if !lookups.iter().any(|it: &Rule| it.table == rule.table) && rule.to.is_none() {
            lookups.push(Rule { early: Some(early), table: rule.table, specific: true, ..Rule::default() });
        }
    }
    let tunnels = config.peers.iter().filter_map(|peer| peer.interface());
    let from = |name: &str, rule: &Rule| Rule { from_device: Some(name.to_owned()), ..rule.clone() };
    tunnels.flat_map(|name| lookups.iter().map(move |rule| from(name, rule))).collect()
}

/// The tables in which the host may look for what comes out of the overlay.
pub fn tables(netlink: &mut Netlink, config: &Config) -> io::Result<BTreeSet<u32>> {
    let mut tables = BTreeSet::from([MAIN_TABLE]);
    for family in FAMILIES {
        let applies = |it: &Found| {
            let Rule { table, ref from_device, to, specific, .. } = it.rule;
            let is_lookup = !it.ours && !specific && to.is_none() && table != 0 && table != LOCAL_TABLE;
            // A rule for one source is how a host sends from one of its own addresses.
            is_lookup && !it.single_source && from_device.as_ref().is_none_or(|it| *it == config.device)
        };
        tables.extend(dump(netlink, family)?.into_iter().filter(applies).map(|it| it.rule.table));
    }
    Ok(tables)
}

fn dump(netlink: &mut Netlink, family: AddressFamily) -> io::Result<Vec<Found>> {
    let (mut request, mut found) = (RuleMessage::default(), Vec::new());
    request.header.family = family;
    netlink.dump(Message::GetRule(request), |message| {
        if let Message::NewRule(rule) = message {
            found.extend((rule.header.family == family).then(|| read(&rule)));
        }
    })?;
    Ok(found)
}

fn read(message: &RuleMessage) -> Found {
    let header = &message.header;
    let is_inverted = header.flags.contains(RuleFlags::Invert);
    let selective = header.tos != 0 || is_inverted;
    let mut found = Found { selective, ..Found::default() };
    for attribute in &message.attributes {
        match *attribute {
            RuleAttribute::Table(table) if header.action == RuleAction::ToTable => found.rule.table = table,
            RuleAttribute::Destination(address) => found.rule.to = IpNet::new(address, header.dst_len).ok(),
            RuleAttribute::SuppressPrefixLen(length) => found.rule.specific = length != u32::MAX,
            RuleAttribute::IifName(ref name) => {
                (found.rule.from_device, found.selective) = (Some(name.clone()), true)
            }
            RuleAttribute::Priority(priority) => found.priority = priority,
            RuleAttribute::Protocol(protocol) => found.ours = u8::from(protocol) == PROTOCOL,
            RuleAttribute::Source(address) => (found.rule.from, found.selective) = (Some(address), true),
            RuleAttribute::IpProtocol(protocol) => {
                (found.rule.protocol, found.selective) = (Some(protocol), true)
            }
            RuleAttribute::SourcePortRange(_) => (found.rule.source_port, found.selective) = (true, true),
            RuleAttribute::DestinationPortRange(_) => {
                (found.rule.destination_port, found.selective) = (true, true)
            }
            RuleAttribute::FwMask(_) => {
                found.rule.plain =
                    !message.attributes.iter().any(|it| matches!(it, RuleAttribute::FwMark(_)));
                found.selective = true;
            }
            RuleAttribute::FwMark(mark) => {
                (found.rule.unmarked, found.selective) = (mark == MARK && is_inverted, true)
            }
            RuleAttribute::Goto(priority) => found.rule.jump = Some(priority),
            _ => found.selective = true,
        }
    }
    found.single_source = found.rule.from.is_some_and(|it| IpNet::from(it).prefix_len() == header.src_len);
    found.rule.early = Some(found.priority).filter(|&it| it != PRIORITY);
    found.ours &= found.rule.early.is_none()
        || found.rule.jump.is_some()
        || (found.rule.from_device.is_some() || found.rule.to.is_some()) && found.rule.specific;
    found
}

fn write(family: AddressFamily, rule: &Rule) -> RuleMessage {
    let mut message = RuleMessage::default();
    message.header.family = family;
    message.header.action = if rule.jump.is_some() { RuleAction::Goto } else { RuleAction::ToTable };
    message.header.dst_len = rule.to.map_or(0, |to| to.prefix_len());
    message.header.src_len = rule.from.map_or(0, |from| IpNet::from(from).prefix_len());
    message.header.flags.set(RuleFlags::Invert, rule.unmarked);
    let around = rule.to.filter(|_| rule.early.is_some()).map(|to| to.prefix_len().saturating_sub(1));
    let default = around.unwrap_or(longest_default(family == AddressFamily::Inet)).into();
    let ports = || RulePortRange::new(1, u16::MAX - 1);
    let attributes = [
        Some(RuleAttribute::Priority(rule.early.unwrap_or(PRIORITY))),
        Some(RuleAttribute::Protocol(PROTOCOL.into())),
        Some(rule.jump.map_or(RuleAttribute::Table(rule.table), RuleAttribute::Goto)),
        rule.from_device.clone().map(RuleAttribute::IifName),
        rule.from.map(RuleAttribute::Source),
        rule.protocol.map(RuleAttribute::IpProtocol),
        rule.source_port.then(|| RuleAttribute::SourcePortRange(ports())),
        rule.destination_port.then(|| RuleAttribute::DestinationPortRange(ports())),
        rule.plain.then_some(RuleAttribute::FwMask(u32::MAX)),
        (rule.unmarked || rule.jump.is_some()).then_some(RuleAttribute::FwMark(MARK)),
        rule.to.map(|to| RuleAttribute::Destination(to.addr())),
        rule.specific.then_some(RuleAttribute::SuppressPrefixLen(default)),
    ];
    message.attributes.extend(attributes.into_iter().flatten());
    message
}
