//! Makes the core's rules about paths of the classes, tenants and tags, as packets come to need them.
//!
//! The core knows a rule only as a set of nodes and a word on metered tunnels. The [`Rulebook`] tells the forwarding threads
//! each rule's number, and is always published with the table that obeys it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::{Config, constraints};
use neap_core::{Metered, Metric, NodeId, Record, Rule, RuleId, Span, Steering, Time};
use neap_packet::{Allowed, Choice, Directory, Rulebook, Terms, Wish, is_inside};

use crate::context::Context;
use crate::restart::Restarts;

/// Substitutes are chosen anew this often, and whenever the table changes.
const REVIEW_EVERY: Span = Span::secs(1);
/// A substitute that no packet has needed for this long is forgotten. Connections through an exit may be silent for minutes.
const UNUSED_FOR: Span = Span::secs(600);

#[derive(Default)]
pub struct Rules {
    book: Rulebook,
    is_published: bool,
    /// What each node's record said when the core was last given the rules, unless it must be given them again.
    told: Option<BTreeMap<NodeId, Standing>>,
    /// For each of the book's substitutes, with the time at which it was last needed.
    choices: BTreeMap<(RuleId, IpNet), (Choice, Time)>,
    /// The time and the table's version at their last review.
    reviewed: (Time, u64),
    /// For this node's record.
    pub digest: u32,
}

/// Whether a node keeps rules, and the tags in its own file.
type Standing = (bool, Vec<String>);

fn standing(record: &Record) -> Standing {
    (record.roles.is_some_and(|it| it.rules.is_some()), record.tags())
}

/// A directory's word wins over the node's own.
pub fn tags_of(cx: &Context, node: NodeId) -> Vec<String> {
    match cx.config.policy.as_ref().and_then(|policy| policy.tags_of(node)) {
        Some(tags) => tags.into(),
        None if node == cx.config.id => cx.config.tags.clone(),
        None => cx.router.record(node).map(Record::tags).unwrap_or_default(),
    }
}

/// Whether the node is known to run a version that would let a bound packet stray.
pub fn is_too_old(cx: &Context, node: NodeId) -> bool {
    node != cx.config.id
        && cx.router.record(node).is_some_and(|it| it.roles.is_none_or(|it| it.rules.is_none()))
}

/// The only nodes that packets with these terms may visit, unless that is any.
fn allowed_nodes(cx: &Context, terms: Terms) -> Option<Arc<BTreeSet<NodeId>>> {
    let bounds = cx.plane.traffic.tenants.regions.bounds(terms.region);
    let listed = cx.config.policy.iter().flat_map(|it| it.nodes.keys().copied());
    let known = cx.router.records().map(|it| it.0).chain(listed).chain([cx.config.id]);
    let is_limited = !bounds.is_empty()
        || terms.metered == Metered::Never && cx.router.records().any(|it| is_too_old(cx, it.0));
    let is_allowed = |&node: &NodeId| !is_too_old(cx, node) && is_inside(&bounds, &tags_of(cx, node));
    is_limited.then(|| Arc::new(known.filter(is_allowed).collect()))
}

impl Rules {
    /// Call this once the classes and tenants are in force. It drops the rules that no packet can have any more.
    pub fn reconfigure(&mut self, cx: &Context, awaits_policy: bool) {
        let tenants = &cx.plane.traffic.tenants;
        let lists = BTreeSet::from_iter(cx.config.tenants.iter().map(|it| &it.within));
        let words =
            cx.config.classes.iter().filter_map(|it| it.metered).chain([Metered::Failure, Metered::Overflow]);
        let words = BTreeSet::from_iter(words);
        self.book.ids.retain(|terms, _| {
            words.contains(&terms.metered)
                && tenants.regions.bounds(terms.region).iter().all(|it| lists.contains(it))
        });
        let ids = BTreeSet::from_iter(self.book.ids.values());
        self.choices.retain(|(rule, _), _| ids.contains(rule));
        (self.book.awaits_policy, self.told, self.is_published) = (awaits_policy, None, false);
        let all = constraints(&cx.config.classes, &tenants.rules());
        self.digest = if all.is_empty() { 0 } else { Config::version_of(&format!("{all:?}")).max(1) };
    }

    pub fn record_changed(&mut self, cx: &Context, node: NodeId) {
        if !self.book.ids.is_empty() {
            self.told.take_if(|told| told.get(&node) != cx.router.record(node).map(standing).as_ref());
        }
    }

    pub fn id(&self, terms: Terms) -> Option<RuleId> {
        self.book.id(terms)
    }

    /// The node that takes a prefix's packets of this rule, if the one that is chosen may not.
    pub fn substitute(&self, rule: RuleId, prefix: IpNet) -> Option<NodeId> {
        self.book.substitutes.get(&(rule, prefix))?.node
    }

    pub fn deadline(&self) -> Time {
        if self.is_published { self.next_review() } else { Time(0) }
    }

    fn next_review(&self) -> Time {
        if self.choices.is_empty() { Time::NEVER } else { self.reviewed.0 + REVIEW_EVERY }
    }

    /// A new rule and a substitute are ready after the next call of [`Self::advance`].
    pub fn grant(&mut self, cx: &mut Context, now: Time, wish: Wish) {
        match wish {
            Wish::Rule(terms) if self.id(terms).is_none() => {
                let taken = BTreeSet::from_iter(self.book.ids.values().map(|it| it.0));
                let free = (RuleId::FIRST_FREE.0..=u16::MAX).find(|it| !taken.contains(it));
                self.book.ids.extend(free.map(|number| (terms, RuleId(number))));
                (self.told, self.is_published) = (None, false);
            }
            Wish::Rule(_) => {}
            Wish::Path(rule, dest) => cx.router.want_path(now, dest, rule),
            Wish::Substitute(rule, prefix) => {
                self.choices.entry((rule, prefix)).or_insert_with(|| (Choice::default(), now));
                self.reviewed.0 = Time(0);
            }
        }
    }

    /// Brings the core up to date, and gives the book if that has changed. Publish the two together.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        now: Time,
        directory: &Directory,
        restarts: &Restarts,
    ) -> Option<Arc<Rulebook>> {
        self.tell_core(cx, now);
        for wish in cx.plane.traffic.wishes.take(now) {
            self.grant(cx, now, wish);
        }
        self.tell_core(cx, now);
        if now >= self.next_review() || self.reviewed.1 != cx.router.table_version() || !self.is_published {
            self.review_substitutes(cx, now, directory, restarts);
        }
        (!std::mem::replace(&mut self.is_published, true)).then(|| Arc::new(self.book.clone()))
    }

    fn tell_core(&mut self, cx: &mut Context, now: Time) {
        if self.told.is_none() {
            let rule = |(&terms, &id): (&Terms, _)| {
                (id, Rule { metered: terms.metered, nodes: allowed_nodes(cx, terms) })
            };
            let rules = self.book.ids.iter().map(rule).collect();
            cx.router.set_rules(now, rules);
            let records = cx.router.records().take_while(|_| !self.book.ids.is_empty());
            self.told = Some(records.map(|(node, record)| (node, standing(record))).collect());
        }
    }

    fn review_substitutes(
        &mut self,
        cx: &mut Context,
        now: Time,
        directory: &Directory,
        restarts: &Restarts,
    ) {
        let (is_due, substitutes) = (now >= self.next_review(), &mut self.book.substitutes);
        self.choices.retain(|key, (_, needed)| {
            if substitutes.get(key).is_some_and(|it| it.take_use()) {
                *needed = now;
            }
            now - *needed < UNUSED_FOR
        });
        self.is_published &=
            substitutes.extract_if(.., |key, _| !self.choices.contains_key(key)).count() == 0;
        for (&(rule, prefix), (choice, _)) in &mut self.choices {
            let is_barred = |cx: &Context, node| Allowed { table: cx.router.table(), rule }.bars(node);
            // The core would forget that it has no path to these, and each would then be tried again.
            for node in Vec::from_iter(directory.servers(prefix).filter(|&it| is_due && is_barred(cx, it))) {
                cx.router.want_path(now, node, rule);
            }
            let node = loop {
                let metric = |node| match is_barred(cx, node) {
                    true => Metric::INFINITE,
                    false => restarts.nearness(node, cx.router.metric(node)),
                };
                let Some(node) = directory.choose(now, prefix, choice, metric) else { break None };
                if matches!(cx.router.table().steering(node, rule), Steering::Pending) {
                    cx.router.want_path(now, node, rule);
                }
                if !is_barred(cx, node) {
                    break Some(node);
                }
            };
            self.is_published &= substitutes.get(&(rule, prefix)).is_some_and(|it| it.node == node);
            substitutes.entry((rule, prefix)).or_default().node = node;
        }
        self.reviewed = (if is_due { now } else { self.reviewed.0 }, cx.router.table_version());
    }
}
