//! Makes the rules of an exit's client fail closed, whichever of them or of the exit's routes another program deletes.
//!
//! One rule, the gate, jumps to a copy of the rules behind it. That copy stands behind the main table's rule, so a lookup
//! that nothing there answers fails, and never takes the host's default route. Without the gate a lookup does take that
//! route, but lacks the proof that the copy gives, and [the seal](crate::seal) drops the packet.
//!
//! For IPv4 the proof is a realm, which the seal confirms for each new connection.
//! IPv6 has none, so the seal asks the rules itself, with two marks of its own.

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::route::RouteRealm;
use netlink_packet_route::rule::RuleAction;

use super::intent::Intent;
use super::message::{Found, GATED, Marks, PRIORITY, REFUSED_REALM, Rule};
use super::named;
use crate::tables;

/// The source realm of an IPv4 route that was found behind the gate.
pub const REALM: u16 = 78;
/// The priority of the copy of our first rule at [`PRIORITY`]. Each later one has its own, so no deletion takes another.
const OURS: u32 = GATED + PRIORITY + 1;
/// The priority of the copy of our last rule, which looks in the exit's table.
const TO_EXIT: u32 = GATED + 1_000_000;

/// Adds the gate and the copy to our `rules`. `holes` are the networks that are left to the host's own routes.
pub fn add(rules: &mut Vec<Rule>, family: AddressFamily, holes: &[IpNet], intent: &Intent, found: &[Found]) {
    let named = &intent.named;
    let theirs = || found.iter().filter(|it| !it.ours && it.priority > 0);
    let needs_proof = theirs().find(|it| it.rule.needs_proof() || intent.sharing.contains(&it.rule.table));
    let mut first = needs_proof.map_or(PRIORITY + 1, |it| it.priority.min(PRIORITY + 1));
    // No jump may lead over the gate. And the kernel caches a route with the realm of its first lookup, so all lookups in
    // a table must pass the gate if any does.
    for Found { rule, priority, .. } in theirs().rev() {
        let shares_table = |it: &Found| it.priority >= first && it.rule.table == rule.table;
        if rule.jump >= Some(first) || rule.table != 0 && theirs().any(shares_table) {
            first = first.min(*priority);
        }
    }
    let gate = first - 1;

    let mut copy = match family {
        AddressFamily::Inet6 => vec![
            Rule { action: Some(RuleAction::Prohibit), ..Rule::default() }.only(Marks::GATE_PROBE).at(GATED),
            Rule::jump(TO_EXIT).only(Marks::ROUTE_PROBE).at(GATED),
            Rule::refuse().only(Marks::ROUTE_PROBE).at(GATED + 1),
        ],
        _ => {
            // That table has no route for a socket that names an interface, but a refusal gives it the realm too.
            let realm = Some(RouteRealm::new(REFUSED_REALM, 0));
            let answers = [Rule::lookup(tables::PROBE), Rule::refuse()];
            let answers = answers.map(|it| Rule { realm, ..it }.only(Marks::GATE_PROBE));
            [Rule::nop()].into_iter().chain(answers).map(|it| it.at(GATED)).collect()
        }
    };
    copy.extend(named.fork(family));
    let head = copy.len();

    let between = theirs().filter(|it| (gate + 1..=PRIORITY).contains(&it.priority)).map(|it| &it.rule);
    let has_last = theirs().any(|it| it.priority == PRIORITY);
    let moved = |rule: &Rule| match rule.jump {
        Some(target) if target > PRIORITY => Rule { jump: None, table: MAIN_TABLE, ..rule.clone() },
        Some(PRIORITY) if !has_last => Rule { jump: Some(OURS), ..rule.clone() },
        target => Rule { jump: target.map(|it| GATED + it), ..rule.clone() },
    };
    let early = between.chain(rules.iter().filter(|it| it.priority >= Some(gate)));
    copy.extend(early.map(|it| moved(it).at(GATED + it.priority.unwrap_or(PRIORITY))));

    let behind = theirs().filter(|it| it.priority > PRIORITY).map(|it| &it.rule);
    let behind = behind.filter(|it| it.table != 0 && !it.is_inverted);
    let direct = behind.clone().filter(|it| it.marks.mask == 0).map(|it| it.clone().only(Marks::DIRECT));
    let to_holes = holes.iter().flat_map(|&to| {
        behind
            .clone()
            .filter(|it| it.to.is_none())
            .map(move |it| Rule { to: Some(to).filter(|it| it.prefix_len() > 0), ..it.clone() })
    });
    // IPv6 comes here only if the exit's routes do not match, and has no rule yet for an address that is new.
    let answers = named.last_resorts().filter(|_| family == AddressFamily::Inet6);
    let mut last = Vec::from_iter(rules.iter().filter(|it| it.priority.is_none()).map(moved));
    let rest = last.pop().into_iter().chain(direct).chain(to_holes).chain(answers).zip(TO_EXIT..);
    let refusals = Rule::noting_refusals(tables::EXIT).unless(Marks::DIRECT);
    last.extend((family == AddressFamily::Inet).then_some(refusals));
    copy.extend(last.into_iter().zip(OURS..).chain(rest).map(|(rule, priority)| rule.at(priority)));
    let is_needed = |it: &&Rule| {
        it.from.is_none()
            || it.priority <= Some(OURS)
            || it.priority > Some(TO_EXIT) && it.marks != Marks::NONE
    };
    copy.extend(named::copy(family, copy[head..].iter().filter(is_needed)));

    let finds_way =
        |it: &Rule| ![0, tables::EXIT, tables::PROBE].contains(&it.table) && it.longer_than != Some(32);
    for rule in copy.iter_mut().filter(|it| family == AddressFamily::Inet && finds_way(it)) {
        rule.realm = Some(RouteRealm::new(REALM, rule.realm.map_or(0, |it| it.destination)));
    }
    rules.insert(0, Rule::jump(GATED).at(gate));
    rules.extend(copy);
    if family == AddressFamily::Inet {
        rules.extend(backstop(holes));
    }
}

/// The last of our rules before the main table's. They refuse what the copy would, and matter only without the gate.
///
/// The kernel empties its cache of routes some microseconds after it has unlinked a rule. If the gate's deletion opened the
/// way to the default route, a lookup in that time would find it cached with the realm. A flush deletes these after the gate.
pub fn backstop(holes: &[IpNet]) -> impl Iterator<Item = Rule> {
    let to_hole =
        |&to: &IpNet| Rule { to: Some(to).filter(|it| it.prefix_len() > 0), ..Rule::jump(PRIORITY + 1) };
    holes.iter().map(to_hole).chain([Rule::refuse().unless(Marks::DIRECT)])
}

/// Whether these rules keep a socket that has no source from getting the uplink's. Those of 0.3.0 have no gate.
pub fn holds(found: &[Found], are_inherited: bool) -> bool {
    let ours = || found.iter().filter(|it| it.ours);
    let has_exit_at = |priority| ours().any(|it| it.priority == priority && it.rule.is_inverted);
    let has_gate = ours().any(|it| it.rule.jump == Some(GATED));
    if are_inherited && !has_gate && ours().all(|it| it.priority < GATED) {
        return has_exit_at(PRIORITY);
    }
    // The kernel ignores a jump to a priority that has no rule.
    has_gate && ours().any(|it| it.priority == GATED) && has_exit_at(TO_EXIT)
}
