//! The nodes that this one sends its own traffic to: their sites, and when they have had no route.
//!
//! The host soon refuses packets for a node or network that is lost, and the daemon then sees none. Without this list,
//! such a time would pass for an idle one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;
use jiff::SignedDuration;
use neap_core::{NodeId, Span, Time};
use neap_packet::blocks::FarEnd;
use neap_packet::{Change, FORGET_AFTER};

use super::networks::{IDLE_AFTER, MISSED_FOR, MOST_SAVED, Networks};
use super::observed::date;
use super::tenant_edits::TenantEdits;
use crate::context::Context;
use crate::prefixes::Prefixes;
use crate::saved::{FarPlace, FarUse, SavedFarEnds, Update};

/// A former site is remembered for as long as its figures are kept.
const FORMER_KEPT_FOR: SignedDuration = SignedDuration::from_hours(36 * 24);
const MOST_FORMER: usize = 8192;
const MOST_REFUSALS: usize = 8;
/// A shorter loss of a route is a repair or a restart, and does not make its node count as lost.
const BRIDGED_FOR: Span = Span::secs(3);
/// The host hands over a lost node's packets for at least this long, so all of those are counted.
const HANDED_OVER_FOR: Span = Span::millis(9500);
/// A node's prefixes may lead to it again a little later than its route returns.
const PREFIXES_RETURN_WITHIN: Span = Span::secs(3);

#[derive(Default)]
struct Used {
    name: String,
    site: String,
    last: Time,
    classes: BTreeSet<String>,
    /// As in [`FarEnd`].
    unrouted: Option<Range<Time>>,
    /// Other nodes have served all its networks in use since its route went.
    is_replaced: bool,
    /// It was a pool's member, and is no longer missed.
    has_left: bool,
    networks: Networks,
    /// As in [`FarEnd`].
    refused: Vec<Range<Time>>,
}

/// A node that has had no traffic lately, as far as this one has seen.
struct Unused {
    /// The last time in which it had no route.
    outage: Range<Time>,
    /// Traffic that begins this soon after the outage may have been tried during it.
    retried_within: Span,
}

fn lasting_since(time: Option<&Range<Time>>) -> Option<Time> {
    time.filter(|it| it.end == Time::NEVER).map(|it| it.start)
}

impl Used {
    fn lost_at(&self) -> Option<Time> {
        lasting_since(self.unrouted.as_ref())
    }

    /// Notes the refusal that lasts, or has only just ended.
    fn follow_refusal(&mut self, now: Time) {
        let is_long = |it: &Range<Time>| it.end.min(now) - it.start > HANDED_OVER_FOR && !self.is_replaced;
        let returns_within = if self.networks.are_served() { Span::ZERO } else { PREFIXES_RETURN_WITHIN };
        let unrouted =
            self.unrouted.clone().filter(is_long).map(|it| it.start..it.end.min(now) + returns_within);
        for Range { start, end } in unrouted.into_iter().chain(self.networks.stranded.clone()) {
            match self.refused.iter_mut().find(|it| it.start == start) {
                Some(known) => known.end = known.end.max(end.min(now)),
                None => self.refused.push(start..end.min(now)),
            }
        }
        self.refused.sort_by_key(|it| it.end);
        self.refused.drain(..self.refused.len().saturating_sub(MOST_REFUSALS));
    }

    fn place(&self, cx: &Context, now: Time, node: NodeId) -> FarPlace {
        // A pool's members come and go for ever, so they are remembered under its name.
        let name = cx.pool_of(node).map_or(&self.name, |it| &it.name);
        let (name, site, networks) = (name.clone(), self.site.clone(), self.networks.prefixes().collect());
        FarPlace { id: node.0, name, site, networks, until: date(cx, now, self.last) }
    }
}

#[derive(Default)]
pub struct FarEnds {
    used: BTreeMap<NodeId, Used>,
    /// By id, name and site.
    former: BTreeMap<(u16, String, String), FarPlace>,
    unused: BTreeMap<NodeId, Unused>,
    /// The start of a daemon that follows another. Guards may have refused packets for any node since then.
    guarded_since: Option<Time>,
    /// The sites of the nodes whose traffic was first seen as a long outage ended, each with that outage.
    pub revealed: Vec<(String, Range<Time>)>,
    /// As in [`SavedFarEnds`].
    unexplained: BTreeSet<IpNet>,
    edits: TenantEdits,
    next_search: Time,
    is_saved: bool,
    /// The forwarding plane has the prefixes of those that are lost.
    is_published: bool,
    /// It also has some of a node whose route has just returned.
    has_returned_nodes: bool,
}

impl FarEnds {
    pub fn new(cx: &Context, now: Time, saved: SavedFarEnds, follows_a_run: bool) -> Self {
        let SavedFarEnds { far_sites, mut far_uses, former_far_ends, unexplained, tenant_use } = saved;
        let used = far_sites.into_iter().filter_map(|(id, site)| {
            let FarUse { name, classes, networks } = far_uses.remove(&id).unwrap_or_default();
            let unrouted = Some(now..Time::NEVER);
            let mut used = Used { name, site, last: now, classes, unrouted, ..Used::default() };
            networks.into_iter().for_each(|(prefix, address)| _ = used.networks.note(now, prefix, address));
            Some((NodeId(id.parse().ok()?), used))
        });
        let guarded_since = follows_a_run.then_some(now);
        let mut far_ends = Self { used: used.collect(), guarded_since, ..Self::default() };
        former_far_ends.into_iter().for_each(|place| far_ends.remember(place));
        let edits = TenantEdits::new(cx, now, tenant_use);
        Self { is_saved: unexplained.is_empty(), unexplained, edits, ..far_ends }
    }

    fn remember(&mut self, mut place: FarPlace) {
        let key = (place.id, place.name.clone(), place.site.clone());
        let earlier = self.former.remove(&key).into_iter().flat_map(|it| it.networks);
        place.networks = place.networks.into_iter().chain(earlier).take(2 * MOST_SAVED).collect();
        self.former.insert(key, place);
        self.is_saved = false;
    }

    /// Where all traffic has counted whose figures may still be kept.
    pub fn places(&self, cx: &Context, now: Time) -> Vec<FarPlace> {
        let present =
            self.used.iter().map(|(&node, it)| FarPlace { until: cx.wall, ..it.place(cx, now, node) });
        self.former.values().cloned().chain(present).collect()
    }

    pub fn get(&self, node: NodeId) -> FarEnd {
        let far_end = |it: &Used| FarEnd { unrouted: it.unrouted.clone(), refused: it.refused.clone() };
        self.used.get(&node).map(far_end).unwrap_or_default()
    }

    /// A node without a site is a site of its own.
    pub fn site(&self, cx: &Context, node: NodeId) -> String {
        self.known_site(cx, node).unwrap_or_else(|| cx.name(node))
    }

    pub fn known_site(&self, cx: &Context, node: NodeId) -> Option<String> {
        let told = cx
            .router
            .record(node)
            .map(|it| it.site.as_ref().filter(|site| !site.is_empty()).unwrap_or(&it.name));
        told.or(self.used.get(&node).map(|it| &it.site)).cloned()
    }

    /// Gives the node's site.
    pub fn note_traffic(&mut self, cx: &Context, now: Time, node: NodeId, class: &str) -> String {
        let (site, name) = (self.site(cx, node), cx.router.record(node).map(|it| &it.name));
        match self.used.get(&node) {
            Some(used) if used.site == site && name.is_none_or(|it| *it == used.name) => {}
            Some(used) => self.remember(used.place(cx, now, node)),
            None => {
                let mut used = Used::default();
                match self.unused.remove(&node) {
                    Some(Unused { outage, .. }) if outage.end == Time::NEVER => used.unrouted = Some(outage),
                    Some(Unused { outage, retried_within }) => {
                        let hides_packets =
                            now - outage.end < retried_within && outage.end - outage.start > HANDED_OVER_FOR;
                        self.revealed.extend(hides_packets.then(|| (site.clone(), outage)));
                    }
                    None => {
                        used.unrouted = self
                            .guarded_since
                            .filter(|_| !cx.routed.contains(&node))
                            .map(|it| it..Time::NEVER)
                    }
                }
                self.used.insert(node, used);
            }
        }
        let used = self.used.entry(node).or_default();
        used.site.clone_from(&site);
        name.inspect(|name| used.name.clone_from(name));
        used.last = now;
        if !used.classes.contains(class) {
            used.classes.insert(class.into());
            self.is_saved = false;
        }
        self.reach_changed(cx, now, node);
        site
    }

    pub fn reach_changed(&mut self, cx: &Context, now: Time, node: NodeId) {
        let is_routed = cx.routed.contains(&node);
        let Some(used) = self.used.get_mut(&node) else {
            // Only a node that has been here before had guards, and a pool's id may have been another member's.
            let last = self.unused.get(&node);
            let retried_within =
                if last.is_some() && cx.pool_of(node).is_none() { IDLE_AFTER } else { FORGET_AFTER };
            let lost_at = last.map(|it| it.outage.start).or(self.guarded_since).unwrap_or(now);
            let outage = if is_routed { lost_at..now } else { now..Time::NEVER };
            self.unused.insert(node, Unused { outage, retried_within });
            self.is_published &= is_routed;
            self.has_returned_nodes |= is_routed;
            return;
        };
        match (used.lost_at(), is_routed) {
            (None, false) => (used.unrouted, used.is_replaced) = (Some(now..Time::NEVER), false),
            (Some(lost_at), true) => used.unrouted = Some(lost_at..now),
            _ => return,
        }
        self.is_published = false;
    }

    /// Call it at the start, and whenever the node's tenants may have changed.
    pub fn follow_tenants(&mut self, cx: &Context, now: Time, is_uninstructed: bool) {
        for (_, headers, _) in cx.plane.traffic.remembered_flows(now, |_, _| true) {
            self.edits.note(now, &headers);
        }
        self.edits.follow(cx, now, is_uninstructed);
        self.is_saved = false;
    }

    /// The operator has said that these prefixes are retired.
    pub fn forget(&mut self, prefixes: &[IpNet]) {
        for used in self.used.values_mut() {
            prefixes.iter().for_each(|&prefix| self.is_saved &= !used.networks.forget(prefix));
        }
    }

    /// Call it before the forwarding plane gets a table without the routes that have gone.
    pub fn publish(&mut self, cx: &Context, now: Time, prefixes: &Prefixes, changes: &[(IpNet, Change)]) {
        if changes.iter().any(|it| matches!(it.1, Change::Suspended | Change::Gone)) {
            self.next_search = now;
            self.follow_networks(cx, now, prefixes);
        }
        if !std::mem::replace(&mut self.is_published, true) {
            let lost = self.used.iter().filter(|(_, it)| {
                it.unrouted.as_ref().is_some_and(|it| now - it.end < PREFIXES_RETURN_WITHIN)
            });
            // Traffic may begin while its node is lost, so the nodes that have had none are listed too.
            let is_away =
                |node| self.unused.get(node).is_none_or(|it| now - it.outage.end < PREFIXES_RETURN_WITHIN);
            let unused = prefixes.known_nodes().iter().filter(|&(node, _)| {
                *node != cx.config.id
                    && !self.used.contains_key(node)
                    && is_away(node)
                    && !cx.is_vacant(*node)
            });
            self.has_returned_nodes = lost.clone().any(|(_, it)| it.lost_at().is_none())
                || unused.clone().any(|(node, _)| cx.routed.contains(node));
            let unused = unused.flat_map(|(&node, it)| it.prefixes.iter().map(move |&prefix| (prefix, node)));
            // A revoked node is no longer known, but the packets for its networks are still its loss.
            let all = lost.flat_map(|(&node, used)| {
                let known = prefixes.known_nodes().get(&node).into_iter().flat_map(|it| &it.prefixes);
                known.copied().chain(used.networks.prefixes()).map(move |prefix| (prefix, node))
            });
            cx.plane.traffic.blocks.set_lost_nodes(unused.chain(all));
        }
    }

    /// Notes which networks are in use, and whether they are served. It searches the flows often enough to miss none.
    pub fn follow_networks(&mut self, cx: &Context, now: Time, prefixes: &Prefixes) {
        if now >= self.next_search && !self.used.is_empty() {
            self.next_search = now + FORGET_AFTER * 3 / 4;
            let table = &cx.plane.snapshot.load().prefixes;
            for (flow, headers, _) in cx.plane.traffic.remembered_flows(now, |_, _| true) {
                self.is_saved &= !self.edits.note(now, &headers);
                let address = headers.outer_addresses()[1];
                // A node that gets a lost network's traffic by a wider prefix has not withdrawn that network.
                let is_own = |&prefix: &_| {
                    !table.has_lost(address) || prefixes.directory().may_serve(flow.dest, prefix)
                };
                if let Some((used, prefix)) =
                    self.used.get_mut(&flow.dest).zip(table.prefix_of(address).filter(is_own))
                {
                    self.is_saved &= !used.networks.note(now, prefix, address);
                }
            }
        }
        let mut left = Vec::new();
        for (&node, used) in &mut self.used {
            used.has_left = cx.is_vacant(node);
            self.is_saved &= !used.networks.follow(now, node, prefixes.directory());
            let networks = std::mem::take(&mut used.networks.dropped);
            left.extend((!networks.is_empty()).then(|| FarPlace { networks, ..used.place(cx, now, node) }));
            if used.lost_at().is_some() {
                used.is_replaced = used.networks.are_served();
            }
            used.follow_refusal(now);
        }
        left.into_iter().for_each(|place| self.remember(place));
    }

    /// For each node whose packets the host may have refused since this time: its site, its classes, and how long it had
    /// been out of reach by then.
    pub fn refusals(&self, since: Time) -> impl Iterator<Item = (&str, &BTreeSet<String>, Span)> {
        self.used.values().filter(|it| !it.has_left).filter_map(move |it| {
            let lengths = it.refused.iter().filter(|it| it.end > since).map(|it| it.end - it.start);
            Some((&*it.site, &it.classes, lengths.max()?))
        })
    }

    /// The sites of the nodes that are lost with nobody in their place, or that have withdrawn a network in use.
    pub fn unreachable(&self, now: Time) -> impl Iterator<Item = &str> {
        let is_lost =
            move |it: &Used| !it.is_replaced && it.lost_at().is_some_and(|at| now - at > BRIDGED_FOR);
        let is_stranded = |it: &Used| lasting_since(it.networks.stranded.as_ref()).is_some();
        self.used
            .values()
            .filter(move |it| !it.has_left && (is_lost(it) || is_stranded(it)))
            .map(|it| &*it.site)
    }

    /// Whether one of the `guards` may be refusing traffic that only a lost state knew of.
    pub fn may_refuse_unexplained(&mut self, uptime: Span, prefixes: &Prefixes, guards: &[IpNet]) -> bool {
        let before = self.unexplained.len();
        self.unexplained.retain(|&it| !prefixes.directory().is_served(it) && uptime < MISSED_FOR);
        self.is_saved &= self.unexplained.len() == before;
        uptime > HANDED_OVER_FOR && before > 0 && guards.iter().any(|it| self.unexplained.contains(it))
    }

    /// Drops the nodes that are idle, have left the fleet or been forgotten, or were revoked and are back under a new id
    /// while nothing is sent to the old one.
    pub fn tidy(&mut self, cx: &mut Context, now: Time, prefixes: &Prefixes) {
        let is_rebuilt = |used: &Used| {
            let mut routed = cx.routed.iter().filter_map(|&node| cx.router.record(node));
            used.lost_at().is_some()
                && now - used.last >= FORGET_AFTER
                && used.networks.lack_only_addresses()
                && routed.any(|it| it.name == used.name)
        };
        let gone = Vec::from_iter(self.used.extract_if(.., |node, it| match it.lost_at() {
            _ if prefixes.is_revoked(*node) && is_rebuilt(it) || prefixes.has_left(cx, *node) => true,
            Some(_) if !it.is_replaced => !prefixes.known_nodes().contains_key(node),
            _ => now - it.last >= IDLE_AFTER,
        }));
        self.is_published &= gone.is_empty() && !self.has_returned_nodes;
        for (node, used) in gone {
            self.remember(used.place(cx, now, node));
            let outage = used.unrouted.unwrap_or_default();
            self.unused.insert(node, Unused { outage, retried_within: Span::ZERO });
        }
        self.is_saved &= !self.edits.tidy(cx, now);
        if !std::mem::replace(&mut self.is_saved, true) {
            let mut ends = Vec::from_iter(self.former.values().map(|it| it.until));
            ends.sort_unstable();
            let crowded_out = ends.into_iter().nth_back(MOST_FORMER);
            self.former.retain(|_, it| {
                Some(it.until) > crowded_out && cx.wall.duration_since(it.until) < FORMER_KEPT_FOR
            });
            cx.out.update(Update::FarEnds(self.to_save(cx, now)));
        }
    }

    fn to_save(&self, cx: &Context, now: Time) -> SavedFarEnds {
        let uses = |it: &Used| FarUse {
            name: it.name.clone(),
            classes: it.classes.clone(),
            networks: it.networks.to_save(),
        };
        SavedFarEnds {
            far_sites: self.used.iter().map(|(node, it)| (node.to_string(), it.site.clone())).collect(),
            far_uses: self.used.iter().map(|(node, it)| (node.to_string(), uses(it))).collect(),
            unexplained: self.unexplained.iter().copied().take(MOST_SAVED).collect(),
            former_far_ends: self.former.values().cloned().collect(),
            tenant_use: self.edits.to_save(cx, now),
        }
    }
}
