//! The operator's rules that lead only some traffic to a `table` of theirs, as nftables conditions. The seal then knows
//! which traffic belongs to an exit there. No rule lets a packet pass the seal.

use neap_config::MAIN_TABLE;
use netlink_packet_route::rule::RuleAttribute;

use super::message::{Found, PRIORITY, Rule};
use crate::nftables::{self, Field, Version};

/// A packet meets one of the rules if it meets any of these conditions.
pub fn read(version: Version, table: u32, found: &[Found]) -> Vec<nftables::Rule> {
    let theirs = found.iter().filter(|it| !it.ours && it.priority <= PRIORITY).map(|it| &it.rule);
    let selective = theirs.filter(|it| it.table == table && it.longer_than.is_none() && it.is_selective());
    let start = nftables::Rule::new().version(version);
    let conditions = |rule: &Rule| {
        let parts = parts(version, rule)?.into_iter();
        Some(match rule.is_inverted {
            true => parts.flat_map(|it| it.failed).map(|it| start.clone().and(it)).collect(),
            false => parts.fold(vec![start.clone()], |all, part| {
                all.iter().flat_map(|rest| part.met.iter().map(|it| rest.clone().and(it.clone()))).collect()
            }),
        })
    };
    selective.filter(|_| table != MAIN_TABLE).filter_map(conditions).flatten().collect()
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
