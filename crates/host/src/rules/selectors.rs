//! The operator's policy rules as nftables conditions, so that the seal knows what they send to an exit or past it.

use neap_config::MAIN_TABLE;
use netlink_packet_route::rule::RuleAttribute;

use super::message::{Found, PRIORITY, Rule};
use crate::nftables::{self, Field, Version};

/// Some of the packets that one of the operator's rules is for.
#[derive(Clone, PartialEq)]
pub struct Selector {
    pub version: Version,
    pub condition: nftables::Rule,
    /// The table that they look in.
    pub table: u32,
    /// A packet may meet the condition only because the exit's rules or routes were gone when it got its source.
    pub follows_source: bool,
}

/// The rules that come before the exit in `table`, and those that lead only some traffic to it.
pub fn read(version: Version, table: u32, found: &[Found]) -> Vec<Selector> {
    let theirs =
        || found.iter().filter(|it| !it.ours && it.priority <= PRIORITY && it.rule.longer_than.is_none());
    let is_for_exit = |it: &Found| table != MAIN_TABLE && it.rule.table == table;
    let is_last = |it: &Found| is_for_exit(it) && !it.rule.is_selective() && it.rule.to.is_none();
    let end = theirs().rfind(|it| is_for_exit(it)).map_or(PRIORITY, |it| it.priority);
    let mut selectors = Vec::new();
    for Found { rule, .. } in theirs().take_while(|it| it.priority <= end && !is_last(it)) {
        let behind =
            found.iter().filter(|it| !it.ours && rule.jump > Some(end) && rule.jump <= Some(it.priority));
        let Some(parts) = parts(version, rule) else { continue };
        let start = nftables::Rule::new().version(version);
        let alternatives: Vec<_> = match rule.is_inverted {
            true => parts.into_iter().flat_map(|it| it.failed).map(|it| start.clone().and(it)).collect(),
            false => parts.into_iter().fold(vec![start], |all, part| {
                all.iter().flat_map(|rest| part.met.iter().map(|it| rest.clone().and(it.clone()))).collect()
            }),
        };
        for table in behind.map(|it| it.rule.table).chain([rule.table]) {
            let selector =
                |condition| Selector { version, condition, table, follows_source: rule.follows_source() };
            selectors.extend(alternatives.iter().cloned().map(selector));
        }
    }
    selectors
}

/// One thing that a rule asks, as the conditions of the packets that meet it and of those that fail it.
struct Part {
    met: Vec<nftables::Rule>,
    failed: Vec<nftables::Rule>,
}

impl Part {
    fn of(comparison: nftables::Rule) -> Self {
        Self { met: vec![comparison.clone()], failed: vec![comparison.negated()] }
    }

    /// To routing, what the host forwards or wraps belongs to root.
    fn users(first: u32, last: u32) -> Self {
        let mut part = Self::of(nftables::Rule::new().is(Field::Iif, 0_u32).sent_by(first, last));
        let side = if first == 0 { &mut part.met } else { &mut part.failed };
        side.push(nftables::Rule::new().differs(Field::Iif, 0_u32));
        part
    }
}

/// One part for each thing that the rule asks. `None` if nftables cannot ask one of them.
fn parts(version: Version, rule: &Rule) -> Option<Vec<Part>> {
    let (new, mut parts) = (nftables::Rule::new, Vec::new());
    parts.extend(rule.from.map(|it| new().in_prefix(Field::Saddr(version), it)));
    parts.extend(rule.to.map(|it| new().in_prefix(Field::Daddr(version), it)));
    // The outer packets of the host's tunnels come from `lo` too, though nftables gives them the tunnel as their interface.
    parts.extend(rule.from_device.as_deref().map(|name| match name {
        "lo" => new().is(Field::FibSaddrType, u32::from(libc::RTN_LOCAL)),
        name => new().is(Field::IifName, name),
    }));
    let marks = rule.marks;
    parts.extend((marks.mask != 0).then(|| new().bits(Field::Mark, marks.mask, marks.value & marks.mask)));
    // For IPv4 the kernel ignores the three bits that once were the precedence.
    parts.extend((rule.tos != 0).then(|| new().dscp(version, version.pick(0x07, 0x3f), rule.tos >> 2)));
    parts.extend(rule.protocol.map(|it| new().is(Field::L4Proto, i32::from(it) as u8)));
    for (field, ports) in [(Field::Sport, rule.source_ports), (Field::Dport, rule.destination_ports)] {
        parts.extend(ports.map(|it| new().between(field, it.0.to_be_bytes(), it.1.to_be_bytes())));
    }
    let mut by_user = None;
    for attribute in &rule.more {
        match attribute {
            RuleAttribute::UidRange(users) => by_user = Some(Part::users(users.start, users.end)),
            RuleAttribute::OifName(name) => parts.push(new().is(Field::OifName, name.as_str())),
            RuleAttribute::Dscp(dscp) => parts.push(new().dscp(version, 0x3f, *dscp)),
            _ => return None,
        }
    }
    Some(parts.into_iter().map(Part::of).chain(by_user).collect())
}
