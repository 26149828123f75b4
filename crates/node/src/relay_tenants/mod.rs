//! Finds out which relays on this node's paths have other tenants than it, and what those tenants are.
//!
//! The plane then hides what such a relay will refuse from the core, which can take all loss on a path for a fault.
//! Nothing is sent while no node's tenants differ.

mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_core::{NodeId, PathId, Span, Time};
use neap_packet::{RelayRules, RelayTenants, TenantRules};

use self::transfer::Fetch;
pub use self::transfer::Source;
use crate::context::Context;

const REVIEW_EVERY: Span = Span::millis(100);
/// A path is traced again after this long, which is well before its loss could be taken for darkness.
const TRACE_EVERY: Span = Span::secs(1);
/// With this, a node sends at most 160 traces a second.
const TRACES_PER_REVIEW: usize = 16;
/// Packets for a new destination keep to the vector until its relays' tenants are known, but for no longer than this.
const AWAITED_FOR: Span = Span::secs(6);
/// Tenants that are on no path any more are kept for this long, as traffic comes and goes.
const KEPT_UNUSED: Span = Span::secs(600);

/// The vector's path to a destination that this node sends to.
#[derive(Default)]
struct Way {
    relays: Option<Vec<NodeId>>,
    awaited_until: Time,
    trace_at: Time,
    is_being_traced: bool,
}

#[derive(Default)]
pub struct Relays {
    /// The digests of the tenants that differ from this node's.
    differing: BTreeMap<NodeId, u64>,
    ways: BTreeMap<NodeId, Way>,
    /// By digest, each with the time at which it was last on a path.
    fetches: BTreeMap<u64, (Fetch, Time)>,
    /// What each relay was last known to have.
    told: BTreeMap<NodeId, Arc<TenantRules>>,
    /// It is `None` while no node's tenants differ.
    next_review: Option<Time>,
}

impl Relays {
    pub fn deadline(&self) -> Time {
        self.next_review.unwrap_or(Time::NEVER)
    }

    pub fn own_tenants_changed(&mut self, cx: &Context) {
        cx.routed.iter().for_each(|&node| self.node_changed(cx, node));
    }

    /// The node has a new record, or its route has come or gone.
    pub fn node_changed(&mut self, cx: &Context, node: NodeId) {
        let digest = cx.router.record(node).and_then(|it| it.roles?.tenants);
        let own = cx.plane.traffic.tenants.rules().digest();
        match digest.filter(|_| digest != own && cx.routed.contains(&node)) {
            Some(digest) => self.differing.insert(node, digest),
            None => self.differing.remove(&node),
        };
    }

    pub fn advance(&mut self, cx: &mut Context, now: Time) {
        if self.differing.is_empty() {
            if self.next_review.is_some() {
                std::mem::take(self).fetches.into_values().for_each(|(fetch, _)| fetch.abandon(cx));
                publish(cx, None, BTreeSet::new());
            }
        } else if self.next_review.is_none_or(|it| now >= it) {
            self.follow_traffic(cx, now);
            self.trace(cx, now);
            self.fetch(cx, now);
            self.next_review = Some(now + REVIEW_EVERY);
        }
    }

    fn follow_traffic(&mut self, cx: &Context, now: Time) {
        let dests = BTreeSet::from_iter(cx.plane.traffic.destinations());
        // Refused packets are in no stream, so a destination that gets only a few of those may seem idle.
        let is_checked = |way: &Way| way.relays.iter().flatten().any(|it| self.differing.contains_key(it));
        self.ways.retain(|dest, way| dests.contains(dest) || is_checked(way) && cx.routed.contains(dest));
        // Every new policy makes tenants differ for a moment, and running flows must not lose their paths by that.
        let new = || match self.next_review {
            None => Way { relays: Some(Vec::new()), ..Way::default() },
            Some(_) => Way { awaited_until: now + AWAITED_FOR, ..Way::default() },
        };
        dests.into_iter().for_each(|dest| _ = self.ways.entry(dest).or_insert_with(new));
    }

    fn trace(&mut self, cx: &mut Context, now: Time) {
        let due = self.ways.values_mut().filter(|it| !it.is_being_traced && now >= it.trace_at);
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|it| it.trace_at);
        due.into_iter().take(TRACES_PER_REVIEW).for_each(|it| it.is_being_traced = true);
        for (&dest, way) in self.ways.iter_mut().filter(|(_, it)| it.is_being_traced) {
            let Some(hops) = cx.router.trace(now, dest, PathId::VECTOR) else { continue };
            (way.trace_at, way.is_being_traced) = (now + TRACE_EVERY, false);
            if let Some((_, relays)) = hops.split_last().filter(|(last, _)| last.to == dest) {
                way.relays = Some(relays.iter().map(|it| it.to).collect());
            }
        }
    }

    /// Publishes the tenants on each path, and asks for those that are not known.
    fn fetch(&mut self, cx: &mut Context, now: Time) {
        let Self { differing, ways, fetches, told, .. } = self;
        let unused = fetches.extract_if(.., |_, (_, used)| now - *used >= KEPT_UNUSED);
        unused.for_each(|(_, (fetch, _))| fetch.abandon(cx));
        let (mut all, mut foreseen) = (RelayTenants::new(), BTreeSet::new());
        for (&dest, way) in ways.iter() {
            let mut is_known = way.relays.is_some();
            let mut tenants = if is_known { Vec::new() } else { vec![RelayRules::Unknown] };
            for &relay in way.relays.iter().flatten() {
                let Some(&digest) = differing.get(&relay) else { continue };
                let (fetch, used) = fetches.entry(digest).or_default();
                *used = now;
                let rules = fetch.poll(cx, now, relay, digest);
                is_known &= rules.is_some();
                told.extend(rules.clone().map(|it| (relay, it)));
                // No copy or detour gets round tenants that the destination has too, so those need not wait for them.
                if rules.is_some() || differing.get(&dest) != Some(&digest) {
                    let former =
                        || told.get(&relay).cloned().map_or(RelayRules::Unknown, RelayRules::Outdated);
                    tenants.push(rules.map_or_else(former, RelayRules::Known));
                }
            }
            foreseen.extend(is_known.then_some(dest));
            if now >= way.awaited_until || tenants.iter().all(|it| it.known().is_some()) {
                all.insert(dest, tenants);
            }
        }
        publish(cx, Some(all), foreseen);
    }
}

fn publish(cx: &mut Context, tenants: Option<RelayTenants>, foreseen: BTreeSet<NodeId>) {
    cx.plane.traffic.tenants.ahead.publish(tenants);
    cx.router.set_refusals_foreseen(foreseen);
}
