//! The nodes that this one sends its own traffic to: their sites, and when they have had no route.
//!
//! The host soon refuses packets for a node or network that is lost, and the daemon then sees none. Without this list,
//! such a time would pass for an idle one.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use ipnet::IpNet;
use neap_core::{NodeId, Span, Time};
use neap_packet::Change;
use neap_packet::blocks::FarEnd;

use crate::context::Context;
use crate::prefixes::Prefixes;
use crate::saved::Update;

/// A node that has a route is taken off the list when it has had no traffic for this long.
const IDLE_AFTER: Span = Span::secs(24 * 3600);
/// A shorter loss of a route is a repair or a restart, and does not make its node count as lost.
const BRIDGED_FOR: Span = Span::secs(3);
/// The host hands over a lost node's packets for at least this long, so all of those are counted.
const HANDED_OVER_FOR: Span = Span::millis(9500);
/// A poll has been sent and answered within this time of a route's return.
const STEADY_AFTER: Span = Span::secs(18);
/// A node's prefixes may lead to it again a little later than its route returns.
const PREFIXES_RETURN_WITHIN: Span = Span::secs(3);

#[derive(Default)]
struct Used {
    site: String,
    last: Time,
    /// The classes that this run has sent there.
    classes: BTreeSet<String>,
    /// As in [`FarEnd`].
    unrouted: Option<Range<Time>>,
    /// The networks that it has withdrawn for now, each with the address of a flow that was going there, if any was.
    withdrawn: BTreeMap<IpNet, Option<IpAddr>>,
    /// The last time in which no node served one of those addresses. That ends at [`Time::NEVER`] while it lasts.
    stranded: Option<Range<Time>>,
}

fn lasting_since(time: Option<&Range<Time>>) -> Option<Time> {
    time.filter(|it| it.end == Time::NEVER).map(|it| it.start)
}

impl Used {
    fn lost_at(&self) -> Option<Time> {
        lasting_since(self.unrouted.as_ref())
    }

    fn stranded_at(&self) -> Option<Time> {
        lasting_since(self.stranded.as_ref())
    }
}

pub struct FarEnds {
    used: BTreeMap<NodeId, Used>,
    is_saved: bool,
    /// The forwarding plane has the prefixes of those that are lost.
    is_published: bool,
    /// It also has some of a node whose route has just returned.
    has_returned_nodes: bool,
}

impl FarEnds {
    /// Takes [`Saved::far_sites`](crate::saved::Saved::far_sites).
    pub fn new(now: Time, sites: BTreeMap<String, String>) -> Self {
        let used = sites.into_iter().filter_map(|(id, site)| {
            Some((
                NodeId(id.parse().ok()?),
                Used { site, last: now, unrouted: Some(now..Time::NEVER), ..Used::default() },
            ))
        });
        Self { used: used.collect(), is_saved: true, is_published: false, has_returned_nodes: false }
    }

    pub fn get(&self, cx: &Context, now: Time, node: NodeId) -> FarEnd {
        let unrouted = self.used.get(&node).and_then(|it| it.unrouted.clone());
        // Version 0.3.0 ignores polls, and neither sends nor relays a token. Nothing else loses polls on a steady route.
        let seems_old = cx.router.ignores_polls(node)
            && unrouted.as_ref().is_none_or(|it| now - it.end > STEADY_AFTER)
            && cx.router.record(node).is_some_and(|it| it.roles.is_none_or(|roles| roles.token.is_none()));
        FarEnd { unrouted, seems_old }
    }

    /// A node without a site is a site of its own.
    pub fn site(&self, cx: &Context, node: NodeId) -> String {
        let told = cx
            .router
            .record(node)
            .map(|it| it.site.as_ref().filter(|site| !site.is_empty()).unwrap_or(&it.name));
        told.or(self.used.get(&node).map(|it| &it.site)).cloned().unwrap_or_else(|| cx.name(node))
    }

    /// Gives the node's site.
    pub fn note_traffic(&mut self, cx: &Context, now: Time, node: NodeId) -> String {
        let site = self.site(cx, node);
        let used = self.used.entry(node).or_default();
        self.is_saved &= used.site == site;
        used.site.clone_from(&site);
        used.last = now;
        self.reach_changed(cx, now, node);
        site
    }

    pub fn note_class(&mut self, node: NodeId, class: &str) {
        if let Some(used) = self.used.get_mut(&node).filter(|it| !it.classes.contains(class)) {
            used.classes.insert(class.into());
        }
    }

    pub fn reach_changed(&mut self, cx: &Context, now: Time, node: NodeId) {
        let Some(used) = self.used.get_mut(&node) else { return };
        match (used.lost_at(), cx.routed.contains(&node)) {
            (None, false) => used.unrouted = Some(now..Time::NEVER),
            (Some(lost_at), true) => used.unrouted = Some(lost_at..now),
            _ => return,
        }
        self.is_published = false;
    }

    /// Call it before the forwarding plane gets a table without the routes that have gone.
    pub fn publish(&mut self, cx: &Context, now: Time, prefixes: &Prefixes, changes: &[(IpNet, Change)]) {
        if changes.iter().any(|it| it.1 == Change::Suspended) {
            self.follow_withdrawals(cx, now, prefixes);
        }
        if !std::mem::replace(&mut self.is_published, true) {
            let lost = self.used.iter().filter(|(_, it)| {
                it.unrouted.as_ref().is_some_and(|it| now - it.end < PREFIXES_RETURN_WITHIN)
            });
            self.has_returned_nodes = lost.clone().any(|(_, it)| it.lost_at().is_none());
            let known = lost.filter_map(|(node, _)| prefixes.known_nodes().get_key_value(node));
            let all =
                known.flat_map(|(&node, known)| known.prefixes.iter().map(move |&prefix| (prefix, node)));
            cx.plane.traffic.blocks.set_lost_nodes(all);
        }
    }

    /// Notes the networks that were withdrawn while in use. It searches the flows only if there is a new one.
    pub fn follow_withdrawals(&mut self, cx: &Context, now: Time, prefixes: &Prefixes) {
        let directory = prefixes.directory();
        let targets = LazyCell::new(|| {
            let flows =
                cx.plane.traffic.remembered_flows(now, |node, _| !directory.suspended(node).is_empty());
            BTreeSet::from_iter(
                flows.iter().map(|(flow, headers, _)| (flow.dest, headers.outer_addresses()[1])),
            )
        });
        for (&node, used) in &mut self.used {
            let target =
                |it: IpNet| Some(targets.range((node, it.network())..=(node, it.broadcast())).next()?.1);
            let known = |&it: &IpNet| (it, used.withdrawn.get(&it).copied().unwrap_or_else(|| target(it)));
            used.withdrawn = directory.suspended(node).iter().map(known).collect();
            let is_stranded =
                used.withdrawn.values().flatten().any(|&it| directory.table().lookup(it).is_none());
            match (used.stranded_at(), is_stranded) {
                (None, true) => used.stranded = Some(now..Time::NEVER),
                (Some(since), false) => used.stranded = Some(since..now),
                _ => {}
            }
        }
    }

    /// For each node whose packets the host may have refused in this time: its site, its classes, and how long it had
    /// been out of reach by then.
    pub fn refusals(&self, time: Range<Time>) -> impl Iterator<Item = (&str, &BTreeSet<String>, Span)> {
        let length = move |outage: &Option<Range<Time>>| {
            outage.as_ref().filter(|it| it.end > time.start).map(|it| it.end.min(time.end) - it.start)
        };
        self.used.values().filter_map(move |it| {
            let unrouted = length(&it.unrouted).filter(|&it| it > HANDED_OVER_FOR);
            Some((&*it.site, &it.classes, unrouted.max(length(&it.stranded))?))
        })
    }

    /// The sites of the nodes that are lost, or that have withdrawn a network in use.
    pub fn unreachable(&self, now: Time) -> impl Iterator<Item = &str> {
        self.used
            .values()
            .filter(move |it| {
                it.stranded_at().is_some() || it.lost_at().is_some_and(|at| now - at > BRIDGED_FOR)
            })
            .map(|it| &*it.site)
    }

    /// Drops the nodes that are idle, or that the operator has had forgotten.
    pub fn tidy(&mut self, cx: &mut Context, now: Time, prefixes: &Prefixes) {
        let before = self.used.len();
        self.used.retain(|node, it| match it.lost_at() {
            Some(_) => prefixes.known_nodes().contains_key(node),
            None => now - it.last < IDLE_AFTER,
        });
        self.is_published &= self.used.len() == before && !self.has_returned_nodes;
        if !std::mem::replace(&mut self.is_saved, true) || self.used.len() < before {
            cx.out.update(Update::FarSites(
                self.used.iter().map(|(node, it)| (node.to_string(), it.site.clone())).collect(),
            ));
        }
    }
}
