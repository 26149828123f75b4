//! Chooses among a shared prefix's nodes for the traffic of each bound rule.
//!
//! That traffic goes to the *usual* node, which all other traffic has, unless its rule allows no path there or only one that
//! is twice as long as to another. So a rule moves no connection without need.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_core::{Metric, NodeId, RuleId, Span, Steering, Table, Time};
use neap_packet::{ANYCAST_GRACE, Allowed, Choice, Directory, RESTARTING, Rulebook, Substitute};

use crate::context::Context;
use crate::restart::Restarts;

/// The choices are reviewed this often, and whenever the table changes.
const REVIEW_EVERY: Span = Span::secs(1);
/// A choice that no packet has needed for this long is forgotten. Connections through an exit may be silent for minutes.
const UNUSED_FOR: Span = Span::secs(600);
/// How long a choice waits to learn the length of a path.
const AWAIT_PATH: Span = Span::millis(500);

#[derive(Default)]
struct Case {
    choice: Choice,
    needed: Time,
    awaits_path_since: Option<Time>,
}

#[derive(Default)]
pub struct Substitutes {
    choices: BTreeMap<(RuleId, IpNet), Case>,
    next_review: Time,
    /// The table's version at the last review.
    reviewed: u64,
}

/// How far the node is by the rule's own path. Until that has been looked for, no path is shorter than the vector's.
fn distance(cx: &Context, now: Time, restarts: &Restarts, node: NodeId, rule: RuleId) -> Metric {
    let (table, by_vector) = (cx.router.table(), cx.router.metric(node));
    let own = match table.steering(node, rule) {
        _ if (Allowed { table, rule }).bars(node) => return Metric::INFINITE,
        Steering::Bound(detours) => cx.detour_views(now, node).into_iter().find(|it| it.id == detours.home),
        _ => None,
    };
    restarts.nearness(node, own.map_or(by_vector, |it| it.metric.max(by_vector)))
}

/// The nearest node that might be chosen, and to which the rule has not yet looked for a path.
fn untried_rival(
    table: &Table,
    rule: RuleId,
    offers: impl Iterator<Item = (Metric, NodeId)>,
) -> Option<NodeId> {
    let (untried, known): (Vec<_>, Vec<_>) = offers
        .filter(|it| it.0 < RESTARTING)
        .partition(|it| matches!(table.steering(it.1, rule), Steering::Pending));
    let (distance, node) = untried.into_iter().min()?;
    known.iter().all(|it| distance.0 / 2 <= it.0.0).then_some(node)
}

impl Substitutes {
    pub fn add(&mut self, now: Time, rule: RuleId, prefix: IpNet) {
        self.choices.entry((rule, prefix)).or_insert_with(|| {
            self.next_review = Time(0);
            Case { needed: now, ..Case::default() }
        });
    }

    pub fn keep_rules(&mut self, rules: &BTreeSet<RuleId>) {
        self.choices.retain(|(rule, _), _| rules.contains(rule));
        self.next_review = Time(0);
    }

    pub fn deadline(&self) -> Time {
        if self.choices.is_empty() { Time::NEVER } else { self.next_review }
    }

    /// Brings the `published` ones up to date, and says whether they have changed.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        (directory, restarts): (&Directory, &Restarts),
        Rulebook { substitutes: published, cut_off, .. }: &mut Rulebook,
    ) -> bool {
        let is_due = now >= self.next_review;
        if std::mem::replace(&mut self.reviewed, cx.router.table_version()) == self.reviewed && !is_due {
            return false;
        }
        self.choices.retain(|key, Case { needed, .. }| {
            if published.get(key).is_some_and(Substitute::take_use) {
                *needed = now;
            }
            now - *needed < UNUSED_FOR
        });
        let mut has_changed = published.extract_if(.., |key, _| !self.choices.contains_key(key)).count() > 0;
        let mut distances = BTreeMap::new();
        for (&(rule, prefix), case) in &mut self.choices {
            for node in directory.servers(prefix) {
                distances.entry((node, rule)).or_insert_with(|| distance(cx, now, restarts, node, rule));
            }
            // A first packet would tie its connection to a node that only seemed near.
            let offers = directory.servers(prefix).map(|node| (distances[&(node, rule)], node));
            if let Some(node) = untried_rival(cx.router.table(), rule, offers) {
                cx.router.want_path(now, node, rule);
                if now - *case.awaits_path_since.get_or_insert(now) < AWAIT_PATH {
                    continue;
                }
            } else {
                case.awaits_path_since = None;
            }
            let node = directory.substitute(now, prefix, &mut case.choice, |node| distances[&(node, rule)]);
            has_changed |= published.get(&(rule, prefix)).is_none_or(|it| it.node != node);
            published.entry((rule, prefix)).or_default().node = node;
        }
        // The wait for a node begins as the rule loses its last path there, and ends only when the rule has one again.
        let table = cx.router.table();
        let wait = |&(node, rule): &(NodeId, RuleId)| {
            let (allowed, since_before) = (Allowed { table, rule }, cut_off.get(&(rule, node)).copied());
            let until = since_before.or(allowed.bars(node).then_some(now + ANYCAST_GRACE))?;
            let is_cut_off = allowed.admits(node) && !table.steering(node, rule).sends();
            is_cut_off.then_some(((rule, node), until))
        };
        let waits = BTreeMap::from_iter(distances.keys().filter_map(wait));
        has_changed |= std::mem::replace(cut_off, waits) != *cut_off;
        if is_due {
            self.next_review = now + REVIEW_EVERY;
            // The core would forget what it has found out about these, and each would then seem near again.
            for (node, rule) in distances.into_keys() {
                let table = cx.router.table();
                if (Allowed { table, rule }).admits(node)
                    && !matches!(table.steering(node, rule), Steering::Pending)
                {
                    cx.router.want_path(now, node, rule);
                }
            }
        }
        has_changed
    }
}
