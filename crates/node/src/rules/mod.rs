//! Makes the core's rules about paths of the classes, tenants and tags, as packets come to need them.
//!
//! The core knows a rule only as a set of nodes and a word on metered tunnels. The [`Rulebook`] tells the forwarding threads
//! each rule's number, and is always published with the table that obeys it.

mod substitutes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::{Config, constraints};
use neap_core::{Metered, NodeId, Record, Rule, RuleId, Time};
use neap_packet::{Directory, Rulebook, Substitute, Terms, Wish, is_inside};

use self::substitutes::Substitutes;
use crate::context::Context;
use crate::restart::Restarts;

#[derive(Default)]
pub struct Rules {
    book: Rulebook,
    is_published: bool,
    /// What each node's record said when the core was last given the rules, unless it must be given them again.
    told: Option<BTreeMap<NodeId, Standing>>,
    substitutes: Substitutes,
    /// While a policy spreads, the map has the word of other versions. With this a packet keeps to one version whole.
    metered_pairs: Option<Arc<BTreeSet<[NodeId; 2]>>>,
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
        self.metered_pairs = cx.config.directory().map(|it| Arc::new(it.metered_pairs()));
        self.substitutes.keep_rules(&self.book.ids.values().copied().collect());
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

    pub fn substitute(&self, rule: RuleId, prefix: IpNet) -> Option<&Substitute> {
        self.book.substitutes.get(&(rule, prefix))
    }

    pub fn deadline(&self) -> Time {
        if self.is_published { self.substitutes.deadline() } else { Time(0) }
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
            Wish::Substitute(rule, prefix) => self.substitutes.add(now, rule, prefix),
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
        if self.substitutes.review(cx, now, (directory, restarts), &mut self.book) {
            self.is_published = false;
        }
        (!std::mem::replace(&mut self.is_published, true)).then(|| Arc::new(self.book.clone()))
    }

    fn tell_core(&mut self, cx: &mut Context, now: Time) {
        if self.told.is_none() {
            let rule = |(&terms, &id): (&Terms, _)| {
                let barred = self.metered_pairs.clone().filter(|_| terms.metered == Metered::Never);
                (id, Rule { metered: terms.metered, nodes: allowed_nodes(cx, terms), barred })
            };
            let rules = self.book.ids.iter().map(rule).collect();
            cx.router.set_rules(now, rules);
            let records = cx.router.records().take_while(|_| !self.book.ids.is_empty());
            self.told = Some(records.map(|(node, record)| (node, standing(record))).collect());
        }
    }
}
