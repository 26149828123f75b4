//! The map: every node's list of tunnels. It is only a hint, for finding detours and for giving up on dead nodes
//! sooner. A wrong map never costs a route that works.
//!
//! The node that a list describes is its *origin*. Every other node subscribes to the list at its next hop
//! for that origin. Next hops form a tree, so a change crosses one link for each node, and what the origin
//! says wins in the end without any sequence number. Lists have the vector's costs and never any load.

mod annex;
mod depth;
mod graph;
mod groups;
mod mute;
mod reach;
mod ruled;
mod snapshot;
mod stagger;
mod traits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use self::annex::{OwnTraits, are_alike, own_annex};
pub(crate) use self::graph::{Graph, Step, Tunnel, is_longer, last_resort_limit, length};
pub use self::mute::DARK;
pub(crate) use self::ruled::metered_tunnels;
pub use self::snapshot::{MapSnapshot, OnwardPaths};
use self::stagger::share_of;
use crate::link::{FAILED, SHUNNED};
use crate::vector::{SlotSet, Vector};
use crate::wire::{Adjacency, Annex, GroupState, MAX_HOPS, MapPart, Message};
use crate::{LinkId, Metric, NodeId, Span, Time};

/// The least time between two versions of our own list. One that has lost a tunnel waits at most for the next round
/// of hellos, because other nodes take it as a sign of life.
const LIST_GAP: Span = Span::secs(1);
/// Every node hears of every new list. So a list that only corrects costs waits about this long for each node
/// in the network. All corrections together then have a bounded rate, however large the network is.
const CORRECTION_GAP: Span = Span::millis(50);
/// How far out of date the graph may be when it is searched for a way round an overload.
pub(crate) const FRESH_MAP: Span = Span::millis(300);
/// How far out of date the graph may be for any other search. Building it is costly in a large network.
pub(crate) const RECENT_MAP: Span = Span::secs(4);
/// A sound tunnel that has come up is found usable within this time.
const TESTED_WITHIN: Span = Span::secs(2);
/// The most tunnels kept for one origin, which is as many as a daemon can be configured with.
const MOST_EACH: usize = 4096;
/// The most tunnels kept for all origins together. It bounds the memory that other nodes can fill.
const MOST_IN_ALL: usize = 1 << 20;

/// This node's own need for a member's list.
#[derive(Clone, Copy)]
struct Want {
    since: Time,
    until: Time,
}

#[derive(Clone, Default)]
struct Origin {
    list: Option<Arc<[Adjacency]>>,
    /// The origin is a member of a group, so its list is held only on demand, and is no part of any other path.
    is_member: bool,
    /// The link on which we have subscribed to the list.
    source: Option<LinkId>,
    /// When its list last gained a tunnel, or one became usable.
    mended: Time,
    /// That tunnel had just come up, and had not merely ceased to be shunned.
    is_return: bool,
}

#[derive(Clone, Default)]
struct Neighbour {
    /// The ids of the origins whose lists the neighbour has subscribed to.
    subscribed: SlotSet,
    /// The ids of the origins whose latest lists the neighbour has yet to be sent.
    owed: SlotSet,
    /// A list of which some parts have arrived.
    partial: Option<(NodeId, Vec<Adjacency>)>,
}

#[derive(Clone, Default)]
pub(crate) struct Map {
    origins: BTreeMap<NodeId, Origin>,
    /// The annexes of the lists that have one.
    annexes: BTreeMap<NodeId, Annex>,
    neighbours: BTreeMap<LinkId, Neighbour>,
    /// Origins whose subscription may be at the wrong neighbour.
    unsure: BTreeSet<NodeId>,
    adjacencies: usize,
    next_issue: Time,
    /// When a list may next be issued between two rounds of hellos.
    next_press: Time,
    /// When our own list last changed.
    issued: Time,
    /// The ids of the origins whose lists have lost a neighbour, and have yet to be passed on.
    pressing: SlotSet,
    /// The lists laid out for searching, and when that was done. It is built only when it is asked for.
    graph: Option<(Arc<Graph>, Time)>,
    /// A list has changed since the graph was built.
    changed: bool,
    /// Some such change was more than a [`correction`].
    reshaped: bool,
    /// The same lists again, in a form that is cheap to copy.
    shared: MapSnapshot,
    reach: reach::Reach,
    depth: depth::Depth,
    /// The result of [`Self::mute_nodes`], until a list changes.
    mute: Option<Arc<BTreeSet<NodeId>>>,
    /// When a list last showed a new tunnel that drops large packets.
    pub hole_found: Time,
    /// When any list last gained a usable tunnel.
    mended: Time,
    /// The time of the last round of hellos. It stands in for the present when a list arrives.
    tended: Time,
    /// The tunnels in the graphs that have been built since then.
    laid_out: usize,
    /// A member's list has changed since the graph was given those.
    members_changed: bool,
    /// Each group with each of its gateways, and what that gateway finds of it.
    gateways: BTreeMap<(NodeId, NodeId), GroupState>,
    /// A list has reported trouble in some group since the groups were last reviewed in haste.
    has_group_news: bool,
    /// How many lists say that a route to every leaf is needed.
    in_need: usize,
    /// The members whose lists this node wants for itself.
    wanted: BTreeMap<NodeId, Want>,
    next_reading: Time,
    /// The ids of the origins that some neighbour may be subscribed to.
    asked: SlotSet,
    traits: OwnTraits,
}

/// A hash of a list (FNV-1a), which is zero only if there is no list. A subscriber sends it, so that it is
/// not sent a list that it already has.
fn digest(list: Option<&[Adjacency]>, annex: &Annex) -> u32 {
    let Some(list) = list else { return 0 };
    let tunnels = list.iter().chain(&annex.inward);
    let words = tunnels
        .flat_map(|it| [it.link.0.into(), it.to.0.into(), it.cost.0, it.fits.unwrap_or(0).into()])
        .chain(annex.groups.iter().flat_map(|&(group, state)| [group.0.into(), state as u32]))
        .chain(annex.needs_all_routes.then_some(1))
        .chain(annex.wants_traits.then_some(2))
        .chain(annex.traits.iter().flat_map(|&(link, it)| {
            [
                link.0.into(),
                it.loss_price.0,
                it.uplink.map_or(u32::MAX, |it| it.0.into()),
                it.drops_repair.into(),
            ]
        }));
    words.fold(0x811c_9dc5_u32, |hash, word| (hash ^ word).wrapping_mul(0x0100_0193)).max(1)
}

/// A change of `cost` by up to this many microseconds is never worth telling the whole network.
fn noise(cost: Metric) -> u32 {
    50 + cost.plain().0 / 32
}

/// A change of `cost` by up to this many microseconds is only a correction, and can wait. The probe of a
/// detour finds the true costs meanwhile.
fn correction(cost: Metric) -> u32 {
    2_000 + cost.plain().0 / 8
}

/// How long this node's list stands before a correction. It is between a half and one and a half times the
/// mean, depending on the id, so that nodes that started together do not all correct at once.
fn correction_gap(me: NodeId, nodes: usize) -> Span {
    let mean = CORRECTION_GAP * nodes as u64;
    mean / 2 + share_of(mean, me)
}

/// Whether the two lists have the same tunnels, at costs that differ by no more than `slack`.
fn is_alike(old: &[Adjacency], new: &[Adjacency], slack: fn(Metric) -> u32) -> bool {
    let alike = |(a, b): (&Adjacency, &Adjacency)| {
        (a.link, a.to, a.fits) == (b.link, b.to, b.fits) && a.cost.0.abs_diff(b.cost.0) <= slack(a.cost)
    };
    old.len() == new.len() && old.iter().zip(new).all(alike)
}

/// A node that is never transit lists its tunnels as failed, which no other node's search takes.
fn surcharge(vector: &Vector) -> Metric {
    if vector.never_transit { FAILED } else { Metric::ZERO }
}

static NO_ANNEX: Annex = Annex {
    needs_all_routes: false,
    groups: Vec::new(),
    inward: Vec::new(),
    wants_traits: false,
    is_own_doing: false,
    traits: Vec::new(),
};

/// The messages that carry a list. An annex has the last to itself, so that it always fits.
fn parts(node: NodeId, list: &[Adjacency], annex: Option<&Annex>) -> impl Iterator<Item = Message> {
    let count = (list.len().div_ceil(MAX_HOPS) + usize::from(annex.is_some())).max(1);
    (0..count).map(move |nth| {
        let (first, last) = (nth == 0, nth + 1 == count);
        let adjacencies = list.chunks(MAX_HOPS).nth(nth).unwrap_or_default().to_vec();
        let annex = annex.filter(|_| last).cloned().unwrap_or_default();
        Message::Map(MapPart { node, first, last, adjacencies, annex })
    })
}

impl Map {
    pub fn list(&self, node: NodeId) -> Option<&[Adjacency]> {
        self.origins.get(&node)?.list.as_deref()
    }

    pub fn lists(&self) -> impl Iterator<Item = (NodeId, &[Adjacency])> {
        self.origins.iter().filter_map(|(&node, origin)| Some((node, origin.list.as_deref()?)))
    }

    fn annex(&self, node: NodeId) -> &Annex {
        self.annexes.get(&node).unwrap_or(&NO_ANNEX)
    }

    /// Whether the list that should have the step is known, and does not have it. This is newer than any [`Graph`].
    /// The first step of a path is not to be asked about: it is our own, and our list is empty behind the restart gate.
    pub fn lacks(&self, step: &Step) -> bool {
        let (Tunnel { owner, link }, to) = (step.tunnel, step.to);
        let has = |list: &[Adjacency], to| list.iter().any(|it| (it.link, it.to) == (link, to));
        let is_listed = |node| self.list(node).is_some();
        let is_member = self.origins.get(&to).is_some_and(|it| it.is_member);
        is_listed(owner)
            && (is_listed(to) || !is_member)
            && !has(self.list(owner).unwrap_or_default(), to)
            && !has(&self.annex(to).inward, owner)
    }

    /// Whether one of the node's neighbours has dropped it, and no word of it has come since.
    pub fn is_dropped(&self, node: NodeId) -> bool {
        self.reach.is_dropped(node)
    }

    /// Whether two of the node's neighbours have dropped it, and no word of it has come since.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.reach.is_silent(node)
    }

    /// Whether any tunnel in the network has become usable since that time.
    pub fn has_mended(&self, since: Time) -> bool {
        self.mended >= since
    }

    /// Whether some node on the path had a tunnel become usable `during` that time.
    pub fn has_mended_on(&self, during: &Range<Time>, path: &[Step]) -> bool {
        self.origins_on(path).any(|origin| during.contains(&origin.mended))
    }

    /// The origins whose lists tell of the path's tunnels. Those to a member of a group are in the member's list.
    fn origins_on(&self, path: &[Step]) -> impl Iterator<Item = &Origin> {
        let member = path.last().and_then(|step| self.origins.get(&step.to)).filter(|it| it.is_member);
        path.iter().filter_map(|step| self.origins.get(&step.tunnel.owner)).chain(member)
    }

    /// Whether some node on the path had a tunnel come up `during` that time.
    pub fn has_returned_on(&self, during: &Range<Time>, path: &[Step]) -> bool {
        self.origins_on(path).any(|it| it.is_return && during.contains(&it.mended))
    }

    /// The map laid out for searching, as it was at most `staleness` ago. Rebuilding it takes a look at every tunnel.
    pub fn graph(&mut self, now: Time, vector: &Vector, staleness: Span) -> Arc<Graph> {
        // Our own list is empty while the restart gate is closed. Our flows that have rules need paths all the same.
        let is_unlisted = vector.table.has_rules() && !vector.table.transit && !vector.never_transit;
        (self.changed, self.reshaped) = (self.changed || is_unlisted, self.reshaped || is_unlisted);
        // In a large network some cost is always being corrected. That has waited far longer at its origin.
        let for_corrections = CORRECTION_GAP * self.origins.len() as u64 / 3;
        let staleness = if self.reshaped { staleness } else { staleness.max(for_corrections) };
        self.graph.take_if(|(_, built)| self.changed && now - *built > staleness);
        self.reshaped &= self.graph.is_some();
        self.changed &= self.graph.is_some();
        let lay_out = || {
            self.laid_out += self.adjacencies;
            let me = vector.me();
            let own = self.origins.get(&me).and_then(|it| it.list.as_deref()).unwrap_or_default().iter();
            let own: Vec<_> = own.map(|it| Adjacency { cost: it.cost - surcharge(vector), ..*it }).collect();
            let own = if is_unlisted { vector.adjacencies().collect() } else { own };
            self.members_changed = vector.knows_groups();
            let lists = self.origins.iter().filter(|it| !it.1.is_member).filter_map(|(&id, origin)| {
                Some((id, if id == me { &own } else { origin.list.as_deref()? }))
            });
            let lists =
                lists.chain((is_unlisted && !self.origins.contains_key(&me)).then_some((me, &own[..])));
            let traits = self.annexes.iter().flat_map(|(&owner, annex)| {
                annex.traits.iter().map(move |&(link, traits)| (Tunnel { owner, link }, traits))
            });
            (Arc::new(Graph::new(me, lists).with_traits(traits.collect())), now)
        };
        let (graph, _) = self.graph.get_or_insert_with(lay_out);
        if std::mem::take(&mut self.members_changed) {
            let inward = |&id| Some((id, &self.annexes.get(&id)?.inward[..]));
            Arc::make_mut(graph).set_members(self.wanted.keys().filter_map(inward));
        }
        Arc::clone(graph)
    }

    /// The nodes from which next to no data can reach this one.
    pub fn mute_nodes(&mut self, me: NodeId) -> Arc<BTreeSet<NodeId>> {
        let lists = self.origins.iter().filter_map(|(&node, origin)| Some((node, origin.list.as_deref()?)));
        let gateways = self.annexes.get(&me).map_or(&[][..], |annex| &annex.inward);
        Arc::clone(self.mute.get_or_insert_with(|| mute::mute_nodes(me, gateways, lists).into()))
    }

    fn set_list(&mut self, node: NodeId, list: Option<Arc<[Adjacency]>>, annex: Annex) {
        if self.list(node) != list.as_deref() || *self.annex(node) != annex {
            let origin = self.origins.entry(node).or_default();
            let (is_member, is_first, old_annex) =
                (origin.is_member, origin.list.is_none(), self.annexes.remove(&node));
            self.index_annex(node, old_annex.as_ref().unwrap_or(&NO_ANNEX), &annex);
            let known = |node| self.origins.get(&node)?.list.as_deref();
            // Some node is waiting for a member's first list.
            let is_pressing = if is_member {
                is_first
            } else {
                self.reach.note_list(self.tended, (node, list.as_deref()), known)
            };
            if is_pressing {
                self.pressing.insert(node.0.into());
            }
            let origin = self.origins.entry(node).or_default();
            self.annexes.extend((annex != NO_ANNEX).then_some((node, annex)));
            let holes = |list: &Option<Arc<[Adjacency]>>| {
                list.iter().flat_map(|it| it.iter()).filter(|it| it.fits.is_some()).count()
            };
            if holes(&list) > holes(&origin.list) {
                self.hole_found = self.tended;
            }
            match self.annexes.get(&node).filter(|_| is_member) {
                Some(annex) => self.shared.set_member(node, &annex.inward),
                None => self.shared.set(node, list.clone()),
            }
            self.reshaped |= !is_member
                && origin.list.as_ref().zip(list.as_ref()).is_none_or(|(a, b)| !is_alike(a, b, correction));
            let usable = |it: &&Adjacency| it.cost < SHUNNED;
            let known = |new: &Adjacency| {
                origin.list.iter().flat_map(|it| it.iter()).filter(usable).any(|it| it.link == new.link)
            };
            let [old, new] = [&origin.list, &list].map(|it| it.as_deref().unwrap_or_default());
            let has_appeared =
                new.iter().any(|it| old.binary_search_by_key(&it.link, |old| old.link).is_err());
            // A member's first list may only just have been asked for.
            let is_news =
                !(is_member && is_first) && self.annexes.get(&node).is_none_or(|it| !it.is_own_doing);
            if (has_appeared || !new.iter().filter(usable).all(known)) && is_news {
                origin.is_return =
                    has_appeared || origin.is_return && self.tended - origin.mended < TESTED_WITHIN;
                (origin.mended, self.mended) = (self.tended, self.tended);
            }
            self.depth.outdated |= !is_member && !is_alike(old, new, correction);
            self.adjacencies += list.as_ref().map_or(0, |it| it.len());
            self.adjacencies -= std::mem::replace(&mut origin.list, list).map_or(0, |it| it.len());
            *if is_member { &mut self.members_changed } else { &mut self.changed } = true;
            self.mute = None;
            for neighbour in self.neighbours.values_mut().filter(|it| it.subscribed.contains(node.0.into())) {
                neighbour.owed.insert(node.0.into());
            }
        }
    }

    /// Subscriptions last only as long as their epoch.
    pub fn link_down(&mut self, link: LinkId) {
        self.neighbours.remove(&link);
        for (&node, origin) in &mut self.origins {
            if origin.source.take_if(|source| *source == link).is_some() {
                self.unsure.insert(node);
            }
        }
    }

    /// Issues our own list, moves subscriptions and sends the lists that are owed. Call it just before hellos
    /// leave, so that its messages share their packets.
    pub fn tend(&mut self, now: Time, vector: &mut Vector) {
        self.tended = now;
        vector.counters.tunnels_searched += std::mem::take(&mut self.laid_out) as u64;
        self.issue(now, vector);
        self.unsure.extend(std::iter::from_fn(|| vector.rerouted.pop()).map(|id| NodeId(id as u16)));
        for node in std::mem::take(&mut self.unsure) {
            if !self.subscribe(vector, node) {
                self.unsure.insert(node);
            }
        }
        let list = |node| self.origins.get(&node)?.list.as_deref();
        self.reach.review(now, vector, list, self.gateways.keys().copied());
        self.depth.review(now, vector, self.origins.keys().copied(), list);
        self.review_groups(now, vector);
        for (&link, neighbour) in &mut self.neighbours {
            while vector.has_leisure(link)
                && let Some(id) = neighbour.owed.pop()
            {
                let node = NodeId(id as u16);
                let Some(list) = self.origins.get(&node).and_then(|it| it.list.as_ref()) else { continue };
                parts(node, list, self.annexes.get(&node))
                    .for_each(|part| vector.post_with_hello(link, part));
            }
        }
    }

    /// Does what cannot wait for a round of hellos after a failure, so that the routes to a dead node are in doubt
    /// before they are repaired. Call it before routes are chosen. It is cheap if nothing has failed.
    pub fn press(&mut self, now: Time, vector: &mut Vector) {
        let losses = std::mem::take(&mut vector.losses);
        if losses.link && now >= self.next_press {
            self.next_press = now + LIST_GAP;
            self.issue(now, vector);
        }
        // Without a silent node, the review waits for the hellos. A tunnel that was down for a moment is back by then.
        if losses.next_hop && self.reach.knows_of_silence() {
            let list = |node| self.origins.get(&node)?.list.as_deref();
            self.reach.review(now, vector, list, self.gateways.keys().copied());
        }
        self.press_groups(now, vector, losses.member || losses.link);
        while let Some(id) = self.pressing.pop() {
            let node = NodeId(id as u16);
            let Some(list) = self.origins.get(&node).and_then(|it| it.list.as_ref()) else { continue };
            for (&link, neighbour) in &mut self.neighbours {
                if vector.has_leisure(link) && neighbour.owed.remove(id) {
                    parts(node, list, self.annexes.get(&node))
                        .for_each(|part| vector.post_with_hello(link, part));
                    vector.hasten(now, link);
                }
            }
        }
    }

    /// Makes a new version of our own list, if one is due.
    fn issue(&mut self, now: Time, vector: &Vector) {
        let own = vector.adjacencies().filter(|_| vector.table.transit || vector.never_transit);
        let own = own.filter(|it| !vector.covers_neighbour(it.to)).take(MOST_EACH);
        let own: Vec<_> = own.map(|it| Adjacency { cost: it.cost + surcharge(vector), ..it }).collect();
        let listed = self.list(vector.me()).unwrap_or_default();
        let may_correct = now - self.issued >= correction_gap(vector.me(), self.origins.len());
        let annex = self.with_traits(vector.me(), &own, own_annex(now, vector));
        let told = self.annex(vector.me());
        let is_regrouped = (&annex.groups, annex.needs_all_routes) != (&told.groups, told.needs_all_routes);
        let has_lost = own.len() < listed.len();
        let is_due = has_lost || now >= self.next_issue;
        let slack = if may_correct { noise } else { correction };
        let is_same = is_alike(listed, &own, slack)
            && is_alike(&told.inward, &annex.inward, slack)
            && are_alike([told, &annex], &own, slack);
        if is_regrouped || is_due && !is_same {
            // A list that has lost a tunnel, or was empty, may be followed at once by the next. A tunnel that
            // has just come back is needed by whatever traffic overflowed without it.
            if listed.is_empty() || own.is_empty() {
                self.next_issue = now;
            } else if !has_lost {
                self.next_issue = now + LIST_GAP;
            }
            self.issued = now;
            self.set_list(vector.me(), Some(own.into()), annex);
        }
    }

    /// Moves the subscription for `node` to the next hop, or forgets the origin if it has no route or is a member
    /// that nobody wants. Returns false if the link is too busy, and it must be tried again.
    fn subscribe(&mut self, vector: &mut Vector, node: NodeId) -> bool {
        let (is_member, id) = (vector.is_member(node), node.0.into());
        if is_member
            && self.asked.contains(id)
            && !self.neighbours.values().any(|it| it.subscribed.contains(id))
        {
            self.asked.remove(id);
        }
        let is_wanted = !is_member || self.asked.contains(id) || self.wanted.contains_key(&node);
        let next_hop = vector.table.next_hop(node).filter(|_| is_wanted);
        // The old source would otherwise go on fetching a member's list for us.
        let old = is_member.then(|| self.origins.get_mut(&node)?.source.take_if(|it| Some(*it) != next_hop));
        if let Some(old) = old.flatten() {
            vector.post_with_hello(old, Message::Subscribe { node, digest: None });
        }
        let Some(link) = next_hop else {
            self.set_list(node, None, Annex::default());
            self.origins.remove(&node);
            return true;
        };
        let digest = digest(self.list(node), self.annex(node));
        let origin = self.origins.entry(node).or_default();
        if std::mem::replace(&mut origin.is_member, is_member) != is_member && origin.list.is_some() {
            (self.changed, self.reshaped) = (true, true);
        }
        let source = &mut origin.source;
        if *source != Some(link) && vector.has_leisure(link) {
            *source = Some(link);
            vector.post_with_hello(link, Message::Subscribe { node, digest: Some(digest) });
        }
        *source == Some(link)
    }

    /// Takes a neighbour's subscription. `theirs` is the digest of the list that it has, or `None` if it cancels.
    pub fn hear_subscription(
        &mut self,
        now: Time,
        vector: &mut Vector,
        link: LinkId,
        node: NodeId,
        theirs: Option<u32>,
    ) {
        let (ours, id) = (digest(self.list(node), self.annex(node)), node.0.into());
        let neighbour = self.neighbours.entry(link).or_default();
        neighbour.subscribed.remove(id);
        neighbour.owed.remove(id);
        if let Some(theirs) = theirs {
            neighbour.subscribed.insert(id);
            if theirs != ours {
                neighbour.owed.insert(id);
            }
            self.asked.insert(id);
        }
        if node == vector.me() && vector.is_in_group() {
            self.pressing.insert(id);
        } else if node != vector.me() && vector.is_member(node) {
            self.pressing.insert(id);
            self.subscribe_promptly(now, vector, node);
        } else if !self.annex(node).groups.is_empty() {
            self.hear_interest_in_gateway(now, vector, link, node);
        }
    }

    pub fn hear_part(&mut self, vector: &mut Vector, link: LinkId, part: MapPart) {
        let MapPart { node, first, last, adjacencies, annex } = part;
        vector.counters.tunnels_heard += (adjacencies.len() + annex.inward.len()) as u64;
        let partial = &mut self.neighbours.entry(link).or_default().partial;
        let start = if first { Some((node, Vec::new())) } else { partial.take() };
        let Some((_, mut list)) = start.filter(|(origin, _)| *origin == node) else {
            return vector.counters.nonsense += 1;
        };
        list.extend(adjacencies);
        if list.len() > MOST_EACH || self.adjacencies + list.len() > MOST_IN_ALL {
            vector.counters.overflows += 1;
        } else if !last {
            *partial = Some((node, list));
        } else if self.origins.get(&node).is_some_and(|origin| origin.source == Some(link)) {
            self.set_list(node, Some(list.into()), annex);
        } else if vector.has_leisure(link) {
            vector.post_with_hello(link, Message::Subscribe { node, digest: None });
        }
    }

    pub fn snapshot(&self, me: NodeId) -> MapSnapshot {
        let mut others = self.shared.clone();
        others.set(me, None);
        others
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_started_together_correct_their_lists_at_an_even_rate() {
        let mut by_second = BTreeMap::<u64, usize>::new();
        for id in 1..=900 {
            *by_second.entry(correction_gap(NodeId(id), 900).0 / 1_000_000).or_default() += 1;
        }
        assert!(by_second.values().all(|&lists| lists <= 25), "{by_second:?}");
    }
}
