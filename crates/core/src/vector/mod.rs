//! The distance vector: what each neighbour announces, what this node uses, and what it announces in turn.
//!
//! This layer sees a link only as a cost and as a reliable, ordered stream of messages, which is emptied when
//! the link's epoch ends. It repairs broken routes by itself. A working route that could be better is
//! reported as *restless*, and [`crate::ingress::reroute`] decides whether to move it.
//!
//! [`hold`] says when a route may change.
//!
//! Invariant: for every destination, this node's label is greater than the label heard from the next hop.

mod dest;
mod doubt;
mod evade;
#[cfg(feature = "sabotage")]
pub mod exposed;
mod groups;
pub(crate) mod hold;
mod lanes;
mod margins;
mod memento;
mod message_queue;
mod metered;
mod outbox;
mod peer;
mod policers;
mod records;
mod request;
mod select;
mod sending;
mod slots;
mod sweep;
mod too_far;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(crate) use self::message_queue::MessageQueue;
pub(crate) use doubt::DOUBTED_FOR;
pub(crate) use groups::{FAR, is_short};
pub(crate) use hold::{FlowHold, Freedom, Motive, SETTLING, bears};
pub(crate) use lanes::Lane;
pub(crate) use outbox::Urgency;

use self::dest::{Dest, Doubt, Heard, Pending, VACANT, bit};
use self::groups::{Group, Groups};
use self::margins::could_contend;
pub(crate) use self::margins::{is_large_gain, margin, spans_last_resort};
use self::peer::Peer;
use self::slots::Slot;
pub(crate) use self::slots::SlotSet;
use crate::link::hole_penalty;
use crate::wire::{Adjacency, RecordPart, Scope, Update};
use crate::{
    Capabilities, Counters, Detours, Edition, Event, Label, Law, LinkId, Metric, NodeId, OwnDoing, Port,
    Span, Table, Time,
};

/// Settling windows that end this close together are taken to come from the same change of topology.
const SAME_NEWS: Span = Span::secs(2);

/// Makes an array at least that long. These arrays are most of a router's memory, so they grow by an eighth and
/// do not double.
fn lengthen<T: Clone>(array: &mut Vec<T>, len: usize, filler: T) {
    if array.capacity() < len {
        array.reserve_exact(len + len / 8 - array.len());
    }
    array.resize(len.max(array.len()), filler);
}

/// The last run's records, each with all its parts joined.
#[derive(Clone, Default)]
struct Recalled(BTreeMap<NodeId, RecordPart>);

#[derive(Clone, Debug, Default)]
struct Sweep {
    step: usize,
    /// Our edition of a destination's record and a neighbour's edition, if the two differed in the last
    /// sweep.
    disputes: BTreeMap<Slot, (Edition, Edition)>,
    next_alarm: Time,
}

/// What has been lost since the map last looked.
#[derive(Clone, Copy, Default)]
pub(crate) struct Losses {
    /// A link has gone down or been suspended.
    pub link: bool,
    /// Some route can no longer use its next hop.
    pub next_hop: bool,
    /// This gateway has lost its last way to a member of a group, or has only one that loses about half.
    pub member: bool,
}

#[derive(Clone)]
pub(crate) struct Vector {
    pub law: Law,
    /// This node is configured never to relay, so its restart gate never opens.
    pub never_transit: bool,
    /// What this node's own drain adds to the cost of each of its links.
    pub drain_penalty: Metric,
    /// The links that Neap itself is opening or closing.
    pub own_doings: BTreeMap<LinkId, OwnDoing>,
    pub table: Table,
    pub table_version: u64,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    /// Destinations that have a better route than the one in use, for [`crate::ingress::reroute`] to look at.
    pub restless: Vec<NodeId>,
    /// The node ids (not slots) of destinations whose next hop has changed. The map moves its subscriptions
    /// to match.
    pub rerouted: SlotSet,
    /// The end of the latest settling window that this node has heard of, for any route.
    pub settling_until: Time,
    /// When any route last changed its next hop for a mere gain, which starts its hold.
    pub last_switch: Time,
    /// Something has failed, here or elsewhere, since the router last checked its resting links.
    pub alarmed: bool,
    /// The host is short of processor time, so what repairs nothing waits for a hello.
    pub is_late: bool,
    pub losses: Losses,
    /// Each destination's slot, indexed by node id. Zero means that the node is not known.
    slots: Vec<u32>,
    dests: Vec<Dest>,
    free_slots: Vec<Slot>,
    peers: Vec<Peer>,
    /// What the neighbours announce, as a matrix with a column for each link. See [`Dest::row`].
    heard: Vec<Heard>,
    rows: usize,
    groups: Groups,
    /// Destinations whose next hop is to be chosen again at the next [`Self::choose`].
    touched: Vec<Slot>,
    /// Destinations that some neighbour announces, but for which no neighbour is feasible.
    starved: BTreeSet<Slot>,
    /// Each route that is leaving or has left a suspect link, with that link.
    evading: BTreeMap<(Slot, LinkId), evade::Evasion>,
    /// The routes that have gone round a suspect or failing link without asking for room. Until the time given,
    /// their flows may leave a full tunnel in spite of their hold.
    evaded: BTreeMap<Slot, Time>,
    /// The least metric that the hold has kept each route from since its last change.
    forgone: BTreeMap<Slot, Metric>,
    /// The routes whose traffic has lately met a new policer.
    policed: BTreeMap<Slot, policers::News>,
    /// Destinations to which the map no longer shows a way.
    doubts: BTreeMap<Slot, Doubt>,
    /// The neighbours' routes that have too many hops, by destination.
    too_far: BTreeSet<(NodeId, LinkId)>,
    /// Neighbours' requests that this node cannot answer yet.
    pending: BTreeMap<Slot, Pending>,
    /// The bound of the last request that this node sent for each destination on each link, and when it sent
    /// it.
    asked: BTreeMap<(Slot, LinkId), (Label, Time)>,
    /// For each route that is not announced, when its retraction was first found to have been sent to every neighbour.
    retracted_by: BTreeMap<Slot, Time>,
    /// The link on which each awaited record has been asked for, and the edition that is expected.
    fetching: BTreeMap<Slot, (LinkId, Edition)>,
    sweep: Sweep,
    /// The number of prefixes in all the other nodes' records.
    foreign_prefixes: usize,
    recalled: Recalled,
    #[cfg(feature = "sabotage")]
    pub ignore_feasibility: bool,
    #[cfg(feature = "sabotage")]
    pub never_ask: bool,
    #[cfg(feature = "sabotage")]
    pub follow_hastily: bool,
}

impl Vector {
    pub fn new(me: NodeId, law: Law) -> Self {
        let own =
            Dest { metric: Metric::ZERO, announced: Metric::ZERO, label: Label::new(0, 0), ..Dest::new(me) };
        Self {
            law,
            never_transit: false,
            drain_penalty: Metric::ZERO,
            own_doings: BTreeMap::new(),
            table: Table::new(me),
            table_version: 0,
            events: VecDeque::new(),
            counters: Counters::default(),
            restless: Vec::new(),
            rerouted: SlotSet::default(),
            settling_until: Time(0),
            last_switch: Time(0),
            alarmed: false,
            is_late: false,
            losses: Losses::default(),
            slots: Vec::new(),
            dests: vec![own],
            free_slots: Vec::new(),
            peers: Vec::new(),
            heard: Vec::new(),
            rows: 1,
            groups: Groups::default(),
            touched: Vec::new(),
            starved: BTreeSet::new(),
            evading: BTreeMap::new(),
            evaded: BTreeMap::new(),
            forgone: BTreeMap::new(),
            policed: BTreeMap::new(),
            doubts: BTreeMap::new(),
            too_far: BTreeSet::new(),
            pending: BTreeMap::new(),
            asked: BTreeMap::new(),
            retracted_by: BTreeMap::new(),
            fetching: BTreeMap::new(),
            sweep: Sweep::default(),
            foreign_prefixes: 0,
            recalled: Recalled::default(),
            #[cfg(feature = "sabotage")]
            ignore_feasibility: false,
            #[cfg(feature = "sabotage")]
            never_ask: false,
            #[cfg(feature = "sabotage")]
            follow_hastily: false,
        }
    }

    pub fn me(&self) -> NodeId {
        self.table.me()
    }

    /// What this node says of itself in its greetings.
    pub fn capabilities(&self) -> Capabilities {
        Capabilities(Capabilities::OURS.0 | if self.never_transit { Capabilities::LEAF.0 } else { 0 })
    }

    fn slot(&self, id: NodeId) -> Option<Slot> {
        match self.slots.get(usize::from(id.0)) {
            Some(&slot) if slot != 0 => Some(slot as Slot),
            _ => (id == self.me()).then_some(0),
        }
    }

    fn add_slot(&mut self, id: NodeId) -> Slot {
        let slot = self.free_slots.pop().unwrap_or(self.dests.len());
        lengthen(&mut self.dests, slot + 1, Dest::new(id));
        let Dest { touched, row, .. } = self.dests[slot];
        self.dests[slot] = Dest { touched, row, ..Dest::new(id) };
        slot
    }

    fn add_dest(&mut self, id: NodeId) -> Slot {
        let (index, slot) = (usize::from(id.0), self.add_slot(id));
        if self.slots.len() <= index {
            self.slots.resize(index + 1, 0);
        }
        self.slots[index] = slot as u32;
        for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
            if let Some(edition) = self.peers[link.index()].former_editions.remove(&id) {
                self.heard_mut(slot, link).edition = edition;
            }
        }
        slot
    }

    fn add_group(&mut self, id: NodeId) -> Slot {
        let (slot, mut group) = (self.add_slot(id), Group::default());
        (self.dests[slot].scope, group.slot) = (Some(Scope::Group), slot);
        self.groups.all.insert(id, group);
        slot
    }

    /// Frees the slot of a destination that has no route, label or record. It does nothing while a neighbour
    /// still announces the destination, or a request or an update about it is waiting.
    fn remove_dest(&mut self, slot: Slot) {
        let announced = self.row(slot).iter().any(|heard| heard.metric.is_finite());
        let asked = self.pending.contains_key(&slot) || self.asked.keys().any(|key| key.0 == slot);
        let dest = &self.dests[slot];
        let is_in_groups =
            dest.member.listings > 0 || dest.is_group() && self.groups.served.contains_key(&dest.id);
        if announced
            || asked
            || is_in_groups
            || self.dests[slot].touched
            || self.peers.iter().any(|peer| peer.outbox.is_marked(slot))
        {
            return;
        }
        for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
            let edition = self.take_heard(slot, link).edition;
            let peer = &mut self.peers[link.index()];
            if edition != Edition::UNKNOWN {
                peer.former_editions.insert(self.dests[slot].id, edition);
            }
            peer.outbox.forget(slot);
        }
        let Dest { id, row, .. } = self.dests[slot];
        match self.dests[slot].is_group() {
            true => drop(self.groups.all.remove(&id)),
            false => self.slots[usize::from(id.0)] = 0,
        }
        self.doubts.remove(&slot);
        self.policed.remove(&slot);
        self.forgone.remove(&slot);
        self.retracted_by.remove(&slot);
        self.dests[slot] = Dest { row, ..Dest::new(VACANT) };
        self.free_slots.push(slot);
    }

    fn row(&self, slot: Slot) -> &[Heard] {
        &self.heard[self.dests[slot].row as usize * self.peers.len()..][..self.peers.len()]
    }

    fn has_row(&self, slot: Slot) -> bool {
        self.dests[slot].row != 0
    }

    fn take_heard(&mut self, slot: Slot, link: LinkId) -> Heard {
        let at = self.dests[slot].row as usize * self.peers.len() + link.index();
        std::mem::replace(&mut self.heard[at], Heard::NOTHING)
    }

    fn heard_mut(&mut self, slot: Slot, link: LinkId) -> &mut Heard {
        if !self.has_row(slot) {
            self.dests[slot].row = self.rows as u32;
            self.rows += 1;
            lengthen(&mut self.heard, self.rows * self.peers.len(), Heard::NOTHING);
        }
        &mut self.heard[self.dests[slot].row as usize * self.peers.len() + link.index()]
    }

    /// Makes room in the arrays for one more link.
    pub fn widen(&mut self) {
        let width = self.peers.len();
        self.heard.resize(self.rows * (width + 1), Heard::NOTHING);
        for row in (1..self.rows).rev() {
            self.heard.copy_within(row * width..(row + 1) * width, row * (width + 1));
            self.heard[row * (width + 1) - 1] = Heard::NOTHING;
        }
        self.peers.push(Peer::down());
        self.table.ports.push(None);
    }

    pub fn link_up(&mut self, now: Time, link: LinkId, port: Port, distance: Metric, cost: Metric) {
        self.table.ports[link.index()] = Some(port);
        self.table_version += 1;
        let peer = &mut self.peers[link.index()];
        (peer.in_epoch, peer.cost) = (true, cost);
        peer.settle_until = if self.own_doings.contains_key(&link) { Time(0) } else { now + SETTLING };
        peer.mended_until = peer.settle_until;
        peer.outbox.distance = Span(distance.0.into());
        match self.attach(now, link, port) {
            true => self.peers[link.index()].awaits_proposal = true,
            false => self.send_first_table(now, link),
        }
    }

    fn send_first_table(&mut self, now: Time, link: LinkId) {
        self.peers[link.index()].outbox.owes_end_of_table = true;
        self.send_table(now, link);
    }

    /// Queues an update on the link for every destination that this node may announce. While the restart gate
    /// is closed, that is only itself.
    fn send_table(&mut self, now: Time, link: LinkId) {
        let outbox = &mut self.peers[link.index()].outbox;
        let announceable = if self.table.transit { self.dests.len() } else { 1 };
        for (slot, dest) in self.dests[..announceable].iter().enumerate() {
            if dest.edition != Edition::UNKNOWN {
                outbox.editions.insert(slot);
            }
            if dest.announced.is_finite() {
                outbox.mark(now, slot, Urgency::News);
            }
        }
        outbox.expedite(now, Urgency::Repair);
    }

    /// Forgets all that was learned in the link's epoch. The failure happened no earlier than `since`.
    pub fn link_down(&mut self, link: LinkId, since: Time) {
        self.table.ports[link.index()] = None;
        self.table.unheard.retain(|&other| other != link);
        self.table.set_pace(link, None);
        self.table_version += 1;
        (self.losses.link, self.alarmed) = (true, true);
        let suspect = self.is_suspect(link);
        self.peers[link.index()] = Peer { settle_until: since + SETTLING, suspect, ..Peer::down() };
        self.set_suspect(link, false);
        self.asked.retain(|&(_, asked_of), _| asked_of != link);
        self.fetching.retain(|_, (from, _)| *from != link);
        for slot in 1..self.dests.len() {
            if self.take_heard(slot, link).metric.is_finite() {
                self.reconsider(slot, link, [Time(0); 2], false);
            }
        }
    }

    /// Opens the link's settling window as of `since`. Until it ends, any change that comes from this link
    /// counts as a change of topology.
    pub fn open_window(&mut self, since: Time, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        peer.settle_until = peer.settle_until.max(since + SETTLING);
    }

    /// Sets what is known of the direction from the neighbour to this node. The neighbour puts the skew into
    /// its own cost, so here it only refines [`Outbox::way_back`]. The neighbour knows nothing of the
    /// `surcharge`, so that is added to every metric that it is told.
    pub fn set_way_back(&mut self, now: Time, link: LinkId, skew_us: i32, surcharge: Metric) {
        let outbox = &mut self.peers[link.index()].outbox;
        outbox.skew_us = skew_us;
        if std::mem::replace(&mut outbox.surcharge, surcharge) != surcharge {
            self.send_table(now, link);
        }
    }

    pub fn set_fits(&mut self, link: LinkId, fits: Option<u16>) {
        self.peers[link.index()].fits = fits;
    }

    pub fn set_cost(&mut self, link: LinkId, distance: Metric, cost: Metric) {
        let peer = &mut self.peers[link.index()];
        if peer.cost != cost {
            self.losses.link |= !cost.is_finite();
            self.alarmed |= spans_last_resort(cost - peer.cost);
            let improved = cost < peer.cost;
            if improved {
                peer.mended_until = peer.settle_until;
            }
            (peer.cost, peer.outbox.distance) = (cost, Span(distance.0.into()));
            for slot in 1..self.dests.len() {
                self.reconsider(slot, link, [Time(0); 2], improved);
            }
        }
    }

    /// Opens or closes the restart gate. It closes only when no link is up, so there is nothing to retract.
    pub fn set_transit(&mut self, now: Time, transit: bool) {
        self.table.transit = transit;
        self.table_version += 1;
        self.events.push_back(Event::Transit(transit));
        self.age_gateways(now);
        for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
            if self.peers[link.index()].is_up() {
                self.send_table(now, link);
            }
        }
    }

    /// Takes a neighbour's update, which it wrote no earlier than `written`.
    pub fn hear(&mut self, now: Time, link: LinkId, written: Time, update: Update) {
        self.hear_scoped(now, link, written, None, update);
    }

    /// The same for an update that may be about a group, or about a member of one.
    pub fn hear_scoped(
        &mut self,
        now: Time,
        link: LinkId,
        written: Time,
        scope: Option<Scope>,
        update: Update,
    ) {
        self.counters.updates_heard += 1;
        let is_group = scope == Some(Scope::Group);
        let slot = match if is_group { self.group_slot(update.dest) } else { self.slot(update.dest) } {
            Some(0) => return,
            Some(slot) => slot,
            None if !update.metric.is_finite() => return,
            None if is_group => self.add_group(update.dest),
            None => self.add_dest(update.dest),
        };
        let scopes = &mut self.peers[link.index()].scopes;
        let is_rescoped = match scope {
            Some(Scope::Member(group)) if update.metric.is_finite() => {
                scopes.insert(slot, group) != Some(group)
            }
            _ => scopes.remove(&slot).is_some(),
        };
        if is_rescoped {
            self.touch(slot);
        }
        let heard = self.heard_mut(slot, link);
        let improved = update.metric < heard.metric;
        let is_setback = update.metric > heard.metric && update.settle > Span::ZERO;
        let is_back = improved && !heard.metric.is_finite();
        *heard = Heard {
            label: update.label,
            metric: update.metric,
            edition: update.edition.filter(|_| !is_group).unwrap_or(heard.edition),
        };
        let outbox = &mut self.peers[link.index()].outbox;
        if outbox.is_aside(slot)
            && could_contend(self.dests[slot].announced + outbox.way_back(), update.metric)
        {
            outbox.mark(now, slot, Urgency::News);
        }
        let settle_until =
            if update.settle > Span::ZERO { written + update.settle.min(SETTLING) } else { Time(0) };
        let mended_until = if update.after_failure { Time(0) } else { settle_until };
        self.alarmed |= is_setback;
        if is_back {
            self.revive(now, slot, mended_until.max(self.peers[link.index()].mended_until));
        }
        if update.settle > Span::ZERO && !self.is_suspect(link) {
            self.stop_evading(slot, link, Some(settle_until));
        }
        self.reconsider(slot, link, [settle_until, mended_until], improved);
    }

    /// Marks the destination to have its next hop chosen again, unless what changed on `link` cannot matter
    /// to it. `settle_until` and `mended_until` are the ends of the settling windows that came with the
    /// change, if any.
    ///
    /// A change of topology on the next hop's link, or beyond it, opens the route's settling window. On any
    /// other link, only a change that has `improved` the path matters, and it merely invites the route to
    /// move there.
    fn reconsider(
        &mut self,
        slot: Slot,
        link: LinkId,
        [settle_until, mended_until]: [Time; 2],
        improved: bool,
    ) {
        if self.dests[slot].member.follows {
            if self.is_neighbour(slot, link) {
                self.touch(slot);
            }
            return;
        }
        let peer = &self.peers[link.index()];
        let (metric, until) = (self.metric_by(slot, link), peer.mended_until.max(mended_until));
        self.settling_until = self.settling_until.max(peer.settle_until).max(settle_until);
        let dest = &mut self.dests[slot];
        // The neighbour has gained by a path that was not mended. Whatever it said of its earlier path no longer holds.
        if improved && mended_until < settle_until && dest.metric.is_finite() {
            if dest.next_hop == Some(link) {
                dest.mended_until = until;
            } else if until + SETTLING / 2 <= dest.invited_until {
                dest.inviters &= !bit(link);
            }
        }
        if !dest.metric.is_finite() || dest.next_hop == Some(link) {
            // A failure that the neighbour had gone round before this route came to it is on none of our paths.
            let is_bygone = dest.left.is_some()
                && settle_until < dest.changed + SETTLING
                && mended_until < settle_until
                && metric <= dest.metric;
            let settle_until = if is_bygone { Time(0) } else { settle_until };
            dest.settle_until = dest.settle_until.max(peer.settle_until).max(settle_until);
            dest.mended_until = dest.mended_until.max(until);
            self.losses.next_hop |= dest.metric.is_finite() && !metric.is_finite();
        } else if metric < dest.metric {
            if improved && until >= dest.invited_until + SETTLING / 2 {
                dest.inviters = 0;
            }
            if improved && until + SETTLING / 2 > dest.invited_until {
                (dest.invited_until, dest.inviters) =
                    (dest.invited_until.max(until), dest.inviters | bit(link));
            }
        } else if !self.is_evading(slot) {
            return;
        }
        self.touch(slot);
    }

    fn touch(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.dests[slot].touched, true) {
            self.touched.push(slot);
        }
    }

    /// Whether [`Self::choose`] has work to do.
    pub fn has_choices_due(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Chooses the next hop again for every destination that has been touched by a change.
    pub fn choose(&mut self, now: Time) {
        while let Some(slot) = self.touched.pop() {
            self.dests[slot].touched = false;
            self.select(now, slot);
        }
        self.touched.shrink_to(256);
    }

    /// The link's cost, which is infinite unless the link is up.
    pub fn cost(&self, link: LinkId) -> Metric {
        self.peers.get(link.index()).map_or(Metric::INFINITE, |peer| peer.cost)
    }

    /// The link's cost without the penalty for a hole, and the largest packet that passes if it has a hole.
    /// That cost holds only for packets that pass.
    pub fn cost_if_fitting(&self, link: LinkId) -> (Metric, Option<u16>) {
        let fits =
            self.peers.get(link.index()).filter(|peer| peer.cost.is_finite()).and_then(|peer| peer.fits);
        (self.cost(link) - hole_penalty(fits), fits)
    }

    pub fn is_next_hop(&self, link: LinkId) -> bool {
        self.dests.iter().any(|dest| dest.next_hop == Some(link))
    }

    /// When the next hop for `dest` last changed.
    pub fn changed(&self, dest: NodeId) -> Time {
        self.slot(dest).map_or(Time(0), |slot| self.dests[slot].changed)
    }

    /// What is left of the settling window that the latest change of this link itself opened.
    pub fn link_window(&self, now: Time, link: LinkId) -> Span {
        self.peers.get(link.index()).map_or(Span::ZERO, |peer| peer.settle_until - now)
    }

    pub fn adjacencies(&self) -> impl Iterator<Item = Adjacency> {
        let links = (0..self.peers.len()).map(|index| LinkId(index as u16));
        links.filter(|&link| self.cost(link).is_finite() && !self.table.unheard.contains(&link)).filter_map(
            |link| {
                let (cost, fits) = self.cost_if_fitting(link);
                Some(Adjacency { link, to: self.table.port(link)?.neighbour, cost, fits })
            },
        )
    }

    /// Sets whether detours may use the link. They may once its neighbour has sent its whole table, and for
    /// as long as the link is not suspended.
    pub fn set_heard(&mut self, link: LinkId, heard: bool) {
        self.table.unheard.retain(|&other| other != link);
        self.table.unheard.extend((!heard).then_some(link));
        self.table_version += 1;
    }

    pub fn set_detours(&mut self, dest: NodeId, detours: Option<Detours>) {
        self.table.set_detours(dest, detours);
        self.table_version += 1;
    }

    pub fn report_change(&mut self, change: Event) {
        self.counters.route_changes += 1;
        self.events.push_back(change);
    }

    /// About how many destinations are known.
    pub fn size(&self) -> usize {
        self.dests.len() - self.free_slots.len()
    }

    pub fn metric(&self, dest: NodeId) -> Metric {
        self.way(dest).map_or(Metric::INFINITE, |slot| self.dests[slot].metric)
    }
}
