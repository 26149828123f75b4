//! The distance vector: what each neighbour announces, what this node uses, and what it announces in turn.
//!
//! This layer sees links only as costs and as reliable, ordered streams that an epoch's end empties. It repairs
//! routes by itself. A route that could merely be better is reported as restless, and left to [`crate::reroute`].
//!
//! Invariant: for every destination, `label` is greater than the label heard from the next hop.

mod evade;
#[cfg(feature = "sabotage")]
pub mod exposed;
mod memento;
mod message_queue;
mod outbox;
mod records;
mod request;
mod select;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub(crate) use self::message_queue::MessageQueue;
pub(crate) use outbox::{SlotSet, Urgency};
pub(crate) use select::{margin, spans_last_resort};

use self::outbox::Outbox;
use self::request::Pending;
use crate::link::hole_penalty;
use crate::wire::{Adjacency, RecordPart, Update};
use crate::{
    Counters, Detours, Edition, Event, Label, Law, LinkId, Metric, NodeId, Port, Record, Span, Table, Time,
};

/// How long after a change of topology routes may change freely. Noticing the change may itself take two
/// seconds, and the network must be steady after ten.
pub(crate) const SETTLING: Span = Span::millis(7500);

/// Windows that end this close together are taken for one piece of news.
const SAME_NEWS: Span = Span::secs(2);

/// A destination's place in this node's arrays. This node is slot 0.
type Slot = usize;
/// The id in a free slot.
const VACANT: NodeId = NodeId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Heard {
    label: Label,
    metric: Metric,
    edition: Edition,
}

impl Heard {
    const NOTHING: Self = Self { label: Label::UNSET, metric: Metric::INFINITE, edition: Edition::UNKNOWN };
}

#[derive(Clone, Debug)]
struct Dest {
    id: NodeId,
    touched: bool,
    /// The metric by the next hop.
    metric: Metric,
    /// The metric that the neighbours are told, which follows `metric` outside a dead band.
    announced: Metric,
    label: Label,
    /// Until when the route may change freely, and until when it may only take a better next hop.
    settle_until: Time,
    invited_until: Time,
    /// The first of those, counting only paths that came back or became better.
    mended_until: Time,
    /// The links that made those offers, by [`bit`].
    inviters: u32,
    hold_until: Time,
    /// The next hop that the route last left outside a window. No flow goes back to it while the hold lasts.
    left: Option<LinkId>,
    /// See [`Routes::spill_window`].
    evaded_until: Time,
    /// When the next hop last changed, for whatever cause.
    changed: Time,
    /// Sweeps since the route was lost, and when the first of them found the retraction sent everywhere.
    sweeps_lost: u8,
    retracted_by: Time,
    /// The edition that is announced, which is the next hop's. The record may still be on its way.
    edition: Edition,
    record: Option<(Edition, Arc<Record>)>,
    fetching: Option<(LinkId, Edition)>,
    /// Some neighbour waits for the record.
    record_wanted: bool,
}

/// A link's place in a small set. Links that share one pass for each other.
fn bit(link: LinkId) -> u32 {
    1 << (link.0 % 32)
}

impl Dest {
    fn new(id: NodeId) -> Self {
        Self {
            id,
            touched: false,
            metric: Metric::INFINITE,
            announced: Metric::INFINITE,
            label: Label::UNSET,
            settle_until: Time(0),
            invited_until: Time(0),
            mended_until: Time(0),
            inviters: 0,
            hold_until: Time(0),
            left: None,
            evaded_until: Time(0),
            changed: Time(0),
            sweeps_lost: 0,
            retracted_by: Time::NEVER,
            edition: Edition::UNKNOWN,
            record: None,
            fetching: None,
            record_wanted: false,
        }
    }
}

#[derive(Clone, Debug)]
struct Peer {
    in_epoch: bool,
    /// Infinite outside an epoch, and while the link is suspended.
    cost: Metric,
    suspect: bool,
    /// The largest packet that the link carries, if it has a hole.
    fits: Option<u16>,
    /// The window that the link's own latest change opened, and the latest in which it became better.
    settle_until: Time,
    mended_until: Time,
    outbox: Outbox,
    /// A record of which some parts have arrived.
    partial: Option<RecordPart>,
}

impl Peer {
    fn down() -> Self {
        Self {
            in_epoch: false,
            cost: Metric::INFINITE,
            suspect: false,
            fits: None,
            settle_until: Time(0),
            mended_until: Time(0),
            outbox: Outbox::new(),
            partial: None,
        }
    }

    fn is_up(&self) -> bool {
        self.in_epoch
    }
}

#[derive(Clone)]
pub(crate) struct Routes {
    pub law: Law,
    /// The restart gate never opens.
    pub never_transit: bool,
    pub table: Table,
    pub table_version: u64,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    /// Destinations for which a better route than one in use has been seen.
    pub restless: Vec<NodeId>,
    /// The ids of destinations whose next hop has changed, for the map.
    pub rerouted: SlotSet,
    /// Until when the latest change of topology that this node has heard of is settling.
    pub settling_until: Time,
    /// By node id; zero for a node that is not known.
    slots: Vec<u16>,
    dests: Vec<Dest>,
    free_slots: Vec<Slot>,
    peers: Vec<Peer>,
    /// A row for each destination, with a column for each link.
    heard: Vec<Heard>,
    touched: Vec<Slot>,
    starved: BTreeSet<Slot>,
    /// Routes, the links that they are leaving or have left on suspicion, and until when at the latest.
    evading: BTreeMap<(Slot, LinkId), Time>,
    pending: BTreeMap<Slot, Pending>,
    asked: BTreeMap<(Slot, LinkId), (Label, Time)>,
    sweep: sweep::Sweep,
    foreign_prefixes: usize,
    recalled: memento::Recalled,
    #[cfg(feature = "sabotage")]
    pub ignore_feasibility: bool,
    #[cfg(feature = "sabotage")]
    pub never_ask: bool,
}

impl Routes {
    pub fn new(me: NodeId, law: Law) -> Self {
        let own =
            Dest { metric: Metric::ZERO, announced: Metric::ZERO, label: Label::new(0, 0), ..Dest::new(me) };
        Self {
            law,
            never_transit: false,
            table: Table::new(me),
            table_version: 0,
            events: VecDeque::new(),
            counters: Counters::default(),
            restless: Vec::new(),
            rerouted: SlotSet::default(),
            settling_until: Time(0),
            slots: Vec::new(),
            dests: vec![own],
            free_slots: Vec::new(),
            peers: Vec::new(),
            heard: Vec::new(),
            touched: Vec::new(),
            starved: BTreeSet::new(),
            evading: BTreeMap::new(),
            pending: BTreeMap::new(),
            asked: BTreeMap::new(),
            sweep: sweep::Sweep::default(),
            foreign_prefixes: 0,
            recalled: memento::Recalled::default(),
            #[cfg(feature = "sabotage")]
            ignore_feasibility: false,
            #[cfg(feature = "sabotage")]
            never_ask: false,
        }
    }

    pub fn me(&self) -> NodeId {
        self.table.me()
    }

    fn slot(&self, id: NodeId) -> Option<Slot> {
        match self.slots.get(usize::from(id.0)) {
            Some(&slot) if slot != 0 => Some(slot.into()),
            _ => (id == self.me()).then_some(0),
        }
    }

    fn add_dest(&mut self, id: NodeId) -> Slot {
        let (index, slot) = (usize::from(id.0), self.free_slots.pop().unwrap_or(self.dests.len()));
        if self.slots.len() <= index {
            self.slots.resize(index + 1, 0);
        }
        self.slots[index] = slot as u16;
        self.dests.resize(self.dests.len().max(slot + 1), Dest::new(id));
        self.dests[slot] = Dest { touched: self.dests[slot].touched, ..Dest::new(id) };
        self.heard.resize(self.dests.len() * self.peers.len(), Heard::NOTHING);
        slot
    }

    /// Frees the slot of a destination that has no route, label or record, unless something still names it.
    fn remove_dest(&mut self, slot: Slot) {
        let offered = self.row(slot).iter().any(|heard| heard.metric.is_finite());
        let asked = self.pending.contains_key(&slot) || self.asked.keys().any(|key| key.0 == slot);
        if offered
            || asked
            || self.dests[slot].touched
            || self.peers.iter().any(|peer| peer.outbox.is_marked(slot))
        {
            return;
        }
        for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
            *self.heard_mut(slot, link) = Heard::NOTHING;
            self.peers[link.index()].outbox.forget(slot);
        }
        self.slots[usize::from(self.dests[slot].id.0)] = 0;
        self.dests[slot] = Dest::new(VACANT);
        self.free_slots.push(slot);
    }

    fn row(&self, slot: Slot) -> &[Heard] {
        &self.heard[slot * self.peers.len()..][..self.peers.len()]
    }

    fn heard_mut(&mut self, slot: Slot, link: LinkId) -> &mut Heard {
        &mut self.heard[slot * self.peers.len() + link.index()]
    }

    /// Makes a column for one more link.
    pub fn widen(&mut self) {
        let rows =
            (0..self.dests.len()).flat_map(|slot| self.row(slot).iter().copied().chain([Heard::NOTHING]));
        self.heard = rows.collect();
        self.peers.push(Peer::down());
        self.table.ports.push(None);
    }

    pub fn link_up(&mut self, now: Time, link: LinkId, port: Port, distance: Metric, cost: Metric) {
        self.table.ports[link.index()] = Some(port);
        self.table_version += 1;
        let peer = &mut self.peers[link.index()];
        (peer.in_epoch, peer.cost, peer.settle_until) = (true, cost, now + SETTLING);
        peer.mended_until = peer.settle_until;
        peer.outbox.distance = Span(distance.0.into());
        peer.outbox.owes_end_of_table = true;
        self.send_table(now, link);
    }

    /// Queues everything that this node may announce.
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
        let suspect = self.is_suspect(link);
        self.peers[link.index()] = Peer { settle_until: since + SETTLING, suspect, ..Peer::down() };
        self.set_suspect(link, false);
        self.asked.retain(|&(_, asked_of), _| asked_of != link);
        for slot in 1..self.dests.len() {
            self.dests[slot].fetching.take_if(|(from, _)| *from == link);
            if std::mem::replace(self.heard_mut(slot, link), Heard::NOTHING).metric.is_finite() {
                self.reconsider(slot, link, [Time(0); 2], false);
            }
        }
    }

    /// Treats changes that come from this link, in the few seconds after `since`, as changes of topology.
    pub fn open_window(&mut self, since: Time, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        peer.settle_until = peer.settle_until.max(since + SETTLING);
    }

    /// The neighbour allows for the skew itself, but knows nothing of the surcharge.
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
        for link in (0..self.peers.len()).map(|index| LinkId(index as u16)) {
            if self.peers[link.index()].is_up() {
                self.send_table(now, link);
            }
        }
    }

    /// Takes an update that left the neighbour no earlier than `written`.
    pub fn hear(&mut self, now: Time, link: LinkId, written: Time, update: Update) {
        let slot = match self.slot(update.dest) {
            Some(0) => return,
            Some(slot) => slot,
            None if update.metric.is_finite() => self.add_dest(update.dest),
            None => return,
        };
        let heard = self.heard_mut(slot, link);
        let improved = update.metric < heard.metric;
        *heard = Heard {
            label: update.label,
            metric: update.metric,
            edition: update.edition.unwrap_or(heard.edition),
        };
        let outbox = &mut self.peers[link.index()].outbox;
        if outbox.is_aside(slot)
            && select::could_contend(self.dests[slot].announced + outbox.way_back(), update.metric)
        {
            outbox.mark(now, slot, Urgency::News);
        }
        let settle_until =
            if update.settle > Span::ZERO { written + update.settle.min(SETTLING) } else { Time(0) };
        let mended_until = if update.after_failure { Time(0) } else { settle_until };
        if update.settle > Span::ZERO && !self.is_suspect(link) {
            self.stop_evading(slot, link, Some(settle_until));
        }
        self.reconsider(slot, link, [settle_until, mended_until], improved);
    }

    /// Has the destination chosen again, unless what changed about this link cannot matter to it.
    ///
    /// A change of topology on or behind the next hop bears on the route, and opens its window. Elsewhere only a mended
    /// path can: if it has `improved` another neighbour's offer, it invites the route to go there.
    fn reconsider(
        &mut self,
        slot: Slot,
        link: LinkId,
        [settle_until, mended_until]: [Time; 2],
        improved: bool,
    ) {
        let peer = &self.peers[link.index()];
        let (offered, until) =
            (self.row(slot)[link.index()].metric + peer.cost, peer.mended_until.max(mended_until));
        self.settling_until = self.settling_until.max(peer.settle_until).max(settle_until);
        let dest = &mut self.dests[slot];
        if !dest.metric.is_finite() || self.table.next_hop(dest.id) == Some(link) {
            dest.settle_until = dest.settle_until.max(peer.settle_until).max(settle_until);
            dest.mended_until = dest.mended_until.max(until);
        } else if offered < dest.metric {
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
    pub fn is_unsettled(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Chooses again for every destination that something has changed for.
    pub fn choose(&mut self, now: Time) {
        while let Some(slot) = self.touched.pop() {
            self.dests[slot].touched = false;
            self.select(now, slot);
        }
    }

    /// Infinite unless the link is up.
    pub fn cost(&self, link: LinkId) -> Metric {
        self.peers.get(link.index()).map_or(Metric::INFINITE, |peer| peer.cost)
    }

    /// What the link costs the packets that fit it, and the largest that does, if it has a hole.
    pub fn cost_if_fitting(&self, link: LinkId) -> (Metric, Option<u16>) {
        let fits =
            self.peers.get(link.index()).filter(|peer| peer.cost.is_finite()).and_then(|peer| peer.fits);
        (self.cost(link) - hole_penalty(fits), fits)
    }

    /// When the next hop last changed.
    pub fn changed(&self, dest: NodeId) -> Time {
        self.slot(dest).map_or(Time(0), |slot| self.dests[slot].changed)
    }

    /// What is left of the window that the link's own latest change opened.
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

    /// Says whether the link's neighbour is heard, and has sent its whole table, as it must before detours may lead there.
    pub fn set_heard(&mut self, link: LinkId, heard: bool) {
        self.table.unheard.retain(|&other| other != link);
        self.table.unheard.extend((!heard).then_some(link));
        self.table_version += 1;
    }

    pub fn set_detours(&mut self, dest: NodeId, detours: Option<Detours>) {
        self.table.set_detours(dest, detours);
        self.table_version += 1;
    }

    pub fn record_change(&mut self, change: Event) {
        self.counters.route_changes += 1;
        self.events.push_back(change);
    }

    pub fn metric(&self, dest: NodeId) -> Metric {
        self.slot(dest).map_or(Metric::INFINITE, |slot| self.dests[slot].metric)
    }
}
