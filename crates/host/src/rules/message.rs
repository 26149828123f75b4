//! A policy rule, and netlink's messages about it.

use std::io;

use ipnet::IpNet;
use neap_packet::longest_default;
use neap_sys::udp::MARK;
use netlink_packet_route::route::RouteRealm;
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};

use crate::mirror::LOCAL_TABLE;
use crate::netlink::Netlink;
use crate::route_message::{FAMILIES, PROTOCOL};
use crate::tables;

/// Just before the main table's. Rules of one priority apply in the order of their making.
pub const PRIORITY: u32 = 32765;
/// Behind all the host's rules, for those that are reached by a jump.
pub const LATE: u32 = 2_000_000_000;

/// The same, for the copies of the host's rules. Each copy has this priority plus that of its original.
pub const COPIES: u32 = 2_100_000_000;

/// The kernel takes no range that has 0 or 65535. A lookup without ports is outside this one.
pub const ANY_PORT: Option<(u16, u16)> = Some((1, u16::MAX - 1));

/// The source and the destination of what a DHCP client sends to renew its lease.
pub const DHCP_PORTS: [u16; 2] = [68, 67];

/// The firewall marks that a rule is for: those whose masked bits have this value. The default is all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Marks {
    pub value: u32,
    pub mask: u32,
}

impl Marks {
    /// The other bits of a mark belong to other programs.
    pub const MASK: u32 = 0xff;
    pub const NONE: Self = Self::ours(0);
    /// The datagrams of the built-in tunnels.
    pub const TUNNELS: Self = Self::ours(MARK);
    /// A connection that a caller outside the overlay began, or a call that the operator lets out. It is routed as if there were no exit.
    pub const OUTSIDE: Self = Self::ours(MARK + 1);
    /// The host's answers to a caller that came out of the overlay. They take the exit, whatever their source.
    pub const INSIDE: Self = Self::ours(MARK - 1);
    /// A packet for a lost prefix that has not been to the router yet: see [`crate::hairpin`].
    pub const HAIRPIN: Self = Self::ours(MARK + 2);
    /// [`Self::TUNNELS`] and [`Self::OUTSIDE`], which differ only in their last bit.
    pub const DIRECT: Self = Self { value: MARK, mask: Self::MASK - 1 };

    pub const fn ours(value: u32) -> Self {
        Self { value, mask: Self::MASK }
    }
}

/// It holds all that a rule of any program can say, so that such a rule can be copied.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rule {
    /// `None` is [`PRIORITY`].
    pub priority: Option<u32>,
    pub table: u32,
    /// Packets go on at the rule with this priority, instead of looking in a table.
    pub jump: Option<u32>,
    /// What the rule does, if it neither looks in a table nor jumps.
    pub action: Option<RuleAction>,
    /// The rule is for the packets that fail any of its conditions.
    pub is_inverted: bool,
    pub from_device: Option<String>,
    pub from: Option<IpNet>,
    pub to: Option<IpNet>,
    pub protocol: Option<IpProtocol>,
    /// The first and the last.
    pub source_ports: Option<(u16, u16)>,
    /// To the kernel, the type and code of the host's own ICMP messages are such a port too.
    pub destination_ports: Option<(u16, u16)>,
    pub marks: Marks,
    /// Only routes that are longer than this count.
    pub longer_than: Option<u8>,
    pub tos: u8,
    pub realm: Option<RouteRealm>,
    /// What only other programs' rules say, and what a newer kernel adds to ours when it lists them.
    pub more: Vec<RuleAttribute>,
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

    pub fn jump(priority: u32) -> Self {
        Self { jump: Some(priority), ..Self::default() }
    }

    pub fn refuse() -> Self {
        Self { action: Some(RuleAction::Unreachable), ..Self::default() }
    }

    pub fn only(self, marks: Marks) -> Self {
        Self { marks, ..self }
    }

    /// The kernel inverts the whole rule, so it can have no other condition.
    pub fn unless(self, marks: Marks) -> Self {
        Self { marks, is_inverted: true, ..self }
    }

    pub fn at(self, priority: u32) -> Self {
        Self { priority: Some(priority).filter(|&it| it != PRIORITY), ..self }
    }

    /// For what the host itself sends, and for a reverse-path filter's lookups.
    pub fn local(self) -> Self {
        Self { from_device: Some("lo".into()), ..self }
    }

    /// Whether it looks at more than the destination.
    pub fn is_selective(&self) -> bool {
        let Self { priority, table, jump, action, to, longer_than, realm, .. } = *self;
        *self != Self { priority, table, jump, action, to, longer_than, realm, ..Self::default() }
    }
}

/// A rule as the kernel has it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Found {
    pub rule: Rule,
    pub priority: u32,
    pub ours: bool,
}

impl Found {
    pub fn is(&self, wanted: &Rule) -> bool {
        let mut more = self.rule.more.clone();
        more.retain(|it| self.priority >= COPIES || matches!(it, RuleAttribute::OifName(_)));
        self.ours && Rule { more, ..self.rule.clone() } == *wanted
    }
}

/// All the rules of both IP versions.
pub fn list(netlink: &mut Netlink) -> io::Result<Vec<RuleMessage>> {
    let mut rules = Vec::new();
    netlink.dump(Message::GetRule(RuleMessage::default()), |message| match message {
        Message::NewRule(rule) if FAMILIES.contains(&rule.header.family) => rules.push(rule),
        _ => {}
    })?;
    Ok(rules)
}

/// Those of IPv4, and those of IPv6.
pub fn dump(netlink: &mut Netlink) -> io::Result<[Vec<Found>; 2]> {
    let rules = list(netlink)?;
    Ok(FAMILIES.map(|family| rules.iter().filter(|it| it.header.family == family).map(read).collect()))
}

pub fn has_our_protocol(rule: &RuleMessage) -> bool {
    rule.attributes.contains(&RuleAttribute::Protocol(PROTOCOL.into()))
}

/// The table that another program's rule looks in for the ways out of the host.
pub fn foreign_table(rule: &RuleMessage) -> Option<u32> {
    Some(read(rule).rule.table).filter(|table| ![0, LOCAL_TABLE].contains(table) && !has_our_protocol(rule))
}

pub fn read(message: &RuleMessage) -> Found {
    let header = &message.header;
    let mut found = Found::default();
    let rule = &mut found.rule;
    rule.action = Some(header.action).filter(|it| ![RuleAction::ToTable, RuleAction::Goto].contains(it));
    (rule.is_inverted, rule.tos) = (header.flags.contains(RuleFlags::Invert), header.tos);
    for attribute in &message.attributes {
        match *attribute {
            RuleAttribute::Table(table) if header.action == RuleAction::ToTable => rule.table = table,
            RuleAttribute::Table(_) => {}
            RuleAttribute::Goto(priority) => rule.jump = Some(priority),
            RuleAttribute::Destination(address) => rule.to = IpNet::new(address, header.dst_len).ok(),
            RuleAttribute::Source(address) => rule.from = IpNet::new(address, header.src_len).ok(),
            RuleAttribute::SuppressPrefixLen(length) => rule.longer_than = length.try_into().ok(),
            RuleAttribute::Priority(priority) => found.priority = priority,
            RuleAttribute::Protocol(protocol) => found.ours = u8::from(protocol) == PROTOCOL,
            RuleAttribute::IifName(ref name) => rule.from_device = Some(name.clone()),
            RuleAttribute::IpProtocol(protocol) => rule.protocol = Some(protocol),
            RuleAttribute::SourcePortRange(ref it) => rule.source_ports = Some((it.start, it.end)),
            RuleAttribute::DestinationPortRange(ref it) => rule.destination_ports = Some((it.start, it.end)),
            RuleAttribute::FwMask(mask) => rule.marks.mask = mask,
            RuleAttribute::FwMark(value) => rule.marks.value = value,
            RuleAttribute::Realm(realm) => rule.realm = Some(realm),
            ref other if is_full_port_mask(other) => {}
            ref other => rule.more.push(other.clone()),
        }
    }
    rule.priority = Some(found.priority).filter(|&it| it != PRIORITY);
    // An operator may have given a rule for `table` our protocol number. None of ours is such a plain lookup.
    found.ours &= rule.priority.is_none_or(|it| it >= LATE)
        || rule.table == 0
        || [tables::BYPASS, tables::OUTER].contains(&rule.table)
        || rule.marks.value == Marks::OUTSIDE.value
        || (rule.from_device.is_some() || rule.to.is_some()) && rule.longer_than.is_some();
    found
}

/// Newer kernels list a single port with a mask of all its bits.
fn is_full_port_mask(attribute: &RuleAttribute) -> bool {
    matches!(
        attribute,
        RuleAttribute::SourcePortMask(u16::MAX) | RuleAttribute::DestinationPortMask(u16::MAX)
    )
}

pub fn write(family: AddressFamily, rule: &Rule) -> RuleMessage {
    let mut message = RuleMessage::default();
    message.header.family = family;
    let usual = if rule.jump.is_some() { RuleAction::Goto } else { RuleAction::ToTable };
    message.header.action = rule.action.unwrap_or(usual);
    message.header.tos = rule.tos;
    message.header.dst_len = rule.to.map_or(0, |to| to.prefix_len());
    message.header.src_len = rule.from.map_or(0, |from| from.prefix_len());
    message.header.flags.set(RuleFlags::Invert, rule.is_inverted);
    let range = |(first, last)| RulePortRange::new(first, last);
    let attributes = [
        Some(RuleAttribute::Priority(rule.priority.unwrap_or(PRIORITY))),
        Some(RuleAttribute::Protocol(PROTOCOL.into())),
        (rule.table != 0).then_some(RuleAttribute::Table(rule.table)),
        rule.jump.map(RuleAttribute::Goto),
        rule.realm.map(RuleAttribute::Realm),
        rule.from_device.clone().map(RuleAttribute::IifName),
        rule.from.map(|from| RuleAttribute::Source(from.addr())),
        rule.protocol.map(RuleAttribute::IpProtocol),
        rule.source_ports.map(range).map(RuleAttribute::SourcePortRange),
        rule.destination_ports.map(range).map(RuleAttribute::DestinationPortRange),
        (rule.marks.value != 0).then_some(RuleAttribute::FwMark(rule.marks.value)),
        (rule.marks != Marks::default()).then_some(RuleAttribute::FwMask(rule.marks.mask)),
        rule.to.map(|to| RuleAttribute::Destination(to.addr())),
        rule.longer_than.map(|length| RuleAttribute::SuppressPrefixLen(length.into())),
    ];
    message.attributes.extend(attributes.into_iter().flatten().chain(rule.more.iter().cloned()));
    message
}
