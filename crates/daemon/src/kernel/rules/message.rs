//! A policy rule, and netlink's messages about it.

use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_packet::longest_default;
use neap_sys::udp::MARK;
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};

use crate::kernel::bypass;
use crate::kernel::netlink::Netlink;
use crate::kernel::published::ANSWER_MARK;
use crate::kernel::route_message::PROTOCOL;

/// Just before the main table's. Rules of one priority apply in the order of their making.
pub const PRIORITY: u32 = 32765;
/// Behind all the host's rules, for those that are reached by a jump.
pub const LATE: u32 = 2_000_000_000;

/// The firewall marks that a rule is for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Marks {
    #[default]
    All,
    /// Only packets without any mark.
    None,
    Tunnels,
    /// The answers of a published port, with a table of the operator's.
    Answers,
    /// All but the tunnels' datagrams. The kernel inverts the whole rule, so it can have no other condition.
    Others,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rule {
    /// `None` is [`PRIORITY`].
    pub priority: Option<u32>,
    pub table: u32,
    /// Packets go on at the rule with this priority, instead of looking in a table.
    pub jump: Option<u32>,
    pub from_device: Option<String>,
    pub from: Option<IpAddr>,
    pub to: Option<IpNet>,
    pub protocol: Option<IpProtocol>,
    /// The first and the last.
    pub source_ports: Option<(u16, u16)>,
    /// To the kernel, the type and code of the host's own ICMP messages are such a port too.
    pub destination_ports: Option<(u16, u16)>,
    pub marks: Marks,
    /// Only routes that are longer than this count.
    pub longer_than: Option<u8>,
}

impl Rule {
    pub fn lookup(table: u32) -> Self {
        Self { table, ..Self::default() }
    }

    /// The table's default routes do not count.
    pub fn specific(table: u32, family: AddressFamily) -> Self {
        Self { longer_than: Some(longest_default(family == AddressFamily::Inet)), ..Self::lookup(table) }
    }

    /// For one network, and the table's wider routes do not count.
    pub fn within(table: u32, to: IpNet) -> Self {
        Self { to: Some(to), longer_than: to.prefix_len().checked_sub(1), ..Self::lookup(table) }
    }
}

/// A rule as the kernel has it.
#[derive(Default)]
pub struct Found {
    pub rule: Rule,
    pub priority: u32,
    pub ours: bool,
    /// It looks at more than the destination.
    pub selective: bool,
    pub single_source: bool,
    pub by_mark: bool,
}

pub fn dump(netlink: &mut Netlink, family: AddressFamily) -> io::Result<Vec<Found>> {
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
    let mut found = Found { selective: header.tos != 0 || is_inverted, ..Found::default() };
    let (rule, mut mark) = (&mut found.rule, 0);
    for attribute in &message.attributes {
        match *attribute {
            RuleAttribute::Table(table) if header.action == RuleAction::ToTable => rule.table = table,
            RuleAttribute::Goto(priority) => rule.jump = Some(priority),
            RuleAttribute::Destination(address) => rule.to = IpNet::new(address, header.dst_len).ok(),
            RuleAttribute::SuppressPrefixLen(length) => rule.longer_than = length.try_into().ok(),
            RuleAttribute::Priority(priority) => found.priority = priority,
            RuleAttribute::Protocol(protocol) => found.ours = u8::from(protocol) == PROTOCOL,
            ref condition => {
                found.selective = true;
                match *condition {
                    RuleAttribute::IifName(ref name) => rule.from_device = Some(name.clone()),
                    RuleAttribute::Source(address) => rule.from = Some(address),
                    RuleAttribute::IpProtocol(protocol) => rule.protocol = Some(protocol),
                    RuleAttribute::SourcePortRange(ref it) => rule.source_ports = Some((it.start, it.end)),
                    RuleAttribute::DestinationPortRange(ref it) => {
                        rule.destination_ports = Some((it.start, it.end))
                    }
                    RuleAttribute::FwMask(_) => found.by_mark = true,
                    RuleAttribute::FwMark(value) => mark = value,
                    _ => {}
                }
            }
        }
    }
    rule.marks = match mark {
        0 if found.by_mark => Marks::None,
        MARK if is_inverted => Marks::Others,
        MARK => Marks::Tunnels,
        ANSWER_MARK => Marks::Answers,
        _ => Marks::All,
    };
    found.single_source = rule.from.is_some_and(|it| IpNet::from(it).prefix_len() == header.src_len);
    rule.priority = Some(found.priority).filter(|&it| it != PRIORITY);
    found.ours &= rule.priority.is_none_or(|it| it == LATE)
        || rule.jump.is_some()
        || rule.marks == Marks::Answers
        || rule.table == bypass::TABLE
        || (rule.from_device.is_some() || rule.to.is_some()) && rule.longer_than.is_some();
    found
}

pub fn write(family: AddressFamily, rule: &Rule) -> RuleMessage {
    let mut message = RuleMessage::default();
    message.header.family = family;
    message.header.action = if rule.jump.is_some() { RuleAction::Goto } else { RuleAction::ToTable };
    message.header.dst_len = rule.to.map_or(0, |to| to.prefix_len());
    message.header.src_len = rule.from.map_or(0, |from| IpNet::from(from).prefix_len());
    message.header.flags.set(RuleFlags::Invert, rule.marks == Marks::Others);
    let range = |(first, last)| RulePortRange::new(first, last);
    let attributes = [
        Some(RuleAttribute::Priority(rule.priority.unwrap_or(PRIORITY))),
        Some(RuleAttribute::Protocol(PROTOCOL.into())),
        Some(rule.jump.map_or(RuleAttribute::Table(rule.table), RuleAttribute::Goto)),
        rule.from_device.clone().map(RuleAttribute::IifName),
        rule.from.map(RuleAttribute::Source),
        rule.protocol.map(RuleAttribute::IpProtocol),
        rule.source_ports.map(range).map(RuleAttribute::SourcePortRange),
        rule.destination_ports.map(range).map(RuleAttribute::DestinationPortRange),
        match rule.marks {
            Marks::All => None,
            Marks::None => Some(RuleAttribute::FwMask(u32::MAX)),
            Marks::Answers => Some(RuleAttribute::FwMark(ANSWER_MARK)),
            Marks::Tunnels | Marks::Others => Some(RuleAttribute::FwMark(MARK)),
        },
        rule.to.map(|to| RuleAttribute::Destination(to.addr())),
        rule.longer_than.map(|length| RuleAttribute::SuppressPrefixLen(length.into())),
    ];
    message.attributes.extend(attributes.into_iter().flatten());
    message
}
