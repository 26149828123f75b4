//! The rules that keep an operator's rule for an IPv6 source from passing a guard by.
//!
//! When a socket without a source meets an `unreachable` route, IPv6 picks a source from any interface and looks again.
//! A rule for that source would then send the packet out by a provider. So what the host sends to the overlay's prefixes
//! passes such rules by. This holds without nftables too.

use std::collections::BTreeMap;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_packet::is_default;

use super::message::{Found, Marks, PRIORITY, Rule};

/// Each takes a rule, and the kernel tries those in turn.
const MAX_COVER: usize = 64;
/// With this length, a new node's address mostly needs no new rule.
const LONGEST: u8 = 64;

/// A few prefixes that hold all of these IPv6 ones but the default routes, and as little else as their number allows.
pub fn cover(prefixes: impl Iterator<Item = IpNet>) -> Vec<IpNet> {
    let mut cover: Vec<_> = prefixes.filter(|&it| it.addr().is_ipv6() && !is_default(it)).collect();
    for length in (0..=LONGEST).rev().step_by(4) {
        cover
            .iter_mut()
            .for_each(|it| *it = IpNet::new_assert(it.addr(), it.prefix_len().min(length)).trunc());
        // Two neighbours are not joined, as a rule for the joint prefix would pass both by as too short.
        cover.sort_unstable_by_key(|it| (it.addr(), it.prefix_len()));
        cover.dedup_by(|next, kept| kept.contains(&*next));
        if cover.len() <= MAX_COVER {
            break;
        }
    }
    cover
}

/// `table` has the overlay's routes. With `has_stand_ins`, one of our own rules looks there.
pub fn rules(cover: &[IpNet], table: u32, has_stand_ins: bool, found: &[Found]) -> Vec<Rule> {
    let theirs = || found.iter().filter(|it| !it.ours && (1..=PRIORITY).contains(&it.priority));
    let ahead = theirs().take_while(|it| it.rule.table != table || it.rule.from.is_some());
    let by_source = ahead.filter(|it| it.rule.from.is_some() && it.rule.table != table && !cover.is_empty());
    // Each run of such rules, as the priority of the rule behind it and that of its first.
    let mut runs = BTreeMap::new();
    for first in by_source.map(|it| it.priority) {
        let behind =
            theirs().find(|it| it.priority > first && (it.rule.from.is_none() || it.rule.table == table));
        let next = behind.map(|it| it.priority).or((has_stand_ins && first < PRIORITY).then_some(PRIORITY));
        runs.entry(next.filter(|_| table != MAIN_TABLE)).or_insert(first);
    }
    let mut rules = Vec::new();
    for (next, first) in runs {
        let passes = cover.iter().filter_map(|&to| match table {
            MAIN_TABLE => Some(Rule::within(MAIN_TABLE, to)),
            // No rule of ours may look in the operator's table before the operator's own does.
            _ => Some(Rule { to: Some(to), ..Rule::jump(next?) }),
        });
        let tunnels = Rule::jump(first).only(Marks::TUNNELS);
        let passes: Vec<_> = passes.map(Rule::local).collect();
        rules.extend(
            (!passes.is_empty()).then_some(tunnels).into_iter().chain(passes).map(|it| it.at(first - 1)),
        );
    }
    rules
}
