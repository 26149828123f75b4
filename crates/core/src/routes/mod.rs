//! The distance vector: what each neighbour announces, what this node uses, and what it announces in turn.
//!
//! This layer sees links only as costs and as reliable, ordered streams that an epoch's end empties. It repairs
//! routes by itself. A route that could merely be better is reported as restless, and left to [`crate::moves`].
//!
//! Invariant: for every destination, `label` is greater than the label heard from each next hop in use.

#[cfg(feature = "sabotage")]
pub mod exposed;
mod outbox;
mod records;
mod request;
mod select;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub(crate) use outbox::Haste;
pub(crate) use select::{Candidate, is_far_better, margin, spans_last_resort};

use self::outbox::Outbox;
use self::request::Pending;
use crate::wire::{RecordPart, Update};
use crate::{Counters, Edition, Event, Label, Law, LinkId, Metric, NodeId, Port, Record, Span, Table, Time};

/// How long after a change of topology routes may change freely. Noticing the change may itself take two
/// seconds, and the network must be steady after ten.
pub(crate) const SETTLING: Span = Span::millis(7500);

/// A destination's place in this node's arrays. This node is slot 0.
type Slot = usize;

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
    /// The mean, over buckets, of the metrics in use, and the largest of them.
    metric: Metric,
    worst: Metric,
    /// The metric that the neighbours are told, which follows `metric` outside a dead band.
    announced: Metric,
    label: Label,
    settle_until: Time,
    hold_until: Time,
    /// When the announced metric last rose.
    worsened: Time,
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

impl Dest {
    fn new(id: NodeId) -> Self {
        Self {
            id,
            touched: false,
            metric: Metric::INFINITE,
            worst: Metric::INFINITE,
            announced: Metric::INFINITE,
            label: Label::UNSET,
            settle_until: Time(0),
            hold_until: Time(0),
            worsened: Time(0),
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
    /// Infinite outside an epoch.
    cost: Metric,
    cost_rose: Time,
    /// The window that the link's own latest change opened.
    settle_until: Time,
    outbox: Outbox,
    /// A record of which some parts have arrived.
    partial: Option<RecordPart>,
}

impl Peer {
    fn down() -> Self {
        Self {
            cost: Metric::INFINITE,
            cost_rose: Time(0),
            settle_until: Time(0),
            outbox: Outbox::new(),
            partial: None,
        }
    }

    fn is_up(&self) -> bool {
        self.cost.is_finite()
    }
}

#[derive(Clone)]
pub(crate) struct Routes {
    pub law: Law,
    pub table: Table,
    pub table_version: u64,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    /// Destinations for which a better route than one in use has been seen.
    pub restless: Vec<NodeId>,
    /// By node id; zero for a node that is not known.
    slots: Vec<u16>,
    dests: Vec<Dest>,
    peers: Vec<Peer>,
    /// A row for each destination, with a column for each link.
    heard: Vec<Heard>,
    touched: Vec<Slot>,
    starved: BTreeSet<Slot>,
    pending: BTreeMap<Slot, Pending>,
    asked: BTreeMap<(Slot, LinkId), (Label, Time)>,
    sweep: sweep::Sweep,
    foreign_prefixes: usize,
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
            table: Table::new(me),
            table_version: 0,
            events: VecDeque::new(),
            counters: Counters::default(),
            restless: Vec::new(),
            slots: Vec::new(),
            dests: vec![own],
            peers: Vec::new(),
            heard: Vec::new(),
            touched: Vec::new(),
            starved: BTreeSet::new(),
            pending: BTreeMap::new(),
            asked: BTreeMap::new(),
            sweep: sweep::Sweep::default(),
            foreign_prefixes: 0,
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
        let (index, slot) = (usize::from(id.0), self.dests.len());
        if self.slots.len() <= index {
            self.slots.resize(index + 1, 0);
        }
        self.slots[index] = slot as u16;
        self.dests.push(Dest::new(id));
        self.heard.resize(self.dests.len() * self.peers.len(), Heard::NOTHING);
        slot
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
        (peer.cost, peer.settle_until) = (cost, now + SETTLING);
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
                outbox.mark(now, slot, Haste::News);
            }
        }
        outbox.hasten(now, Haste::Repair);
    }

    /// Forgets all that was learned in the link's epoch. The failure happened no earlier than `since`.
    pub fn link_down(&mut self, link: LinkId, since: Time) {
        self.table.ports[link.index()] = None;
        self.table.set_pace(link, None);
        self.table_version += 1;
        self.peers[link.index()] = Peer { settle_until: since + SETTLING, ..Peer::down() };
        self.asked.retain(|&(_, asked_of), _| asked_of != link);
        for slot in 1..self.dests.len() {
            self.dests[slot].fetching.take_if(|(from, _)| *from == link);
            if std::mem::replace(self.heard_mut(slot, link), Heard::NOTHING).metric.is_finite() {
                self.reconsider(slot, link);
            }
        }
    }

    /// Treats changes that come from this link, for the next few seconds, as changes of topology.
    pub fn open_window(&mut self, now: Time, link: LinkId) {
        self.peers[link.index()].settle_until = now + SETTLING;
    }

    pub fn set_cost(&mut self, now: Time, link: LinkId, distance: Metric, cost: Metric) {
        let peer = &mut self.peers[link.index()];
        if peer.cost != cost {
            peer.cost_rose = if cost > peer.cost { now } else { peer.cost_rose };
            (peer.cost, peer.outbox.distance) = (cost, Span(distance.0.into()));
            for slot in 1..self.dests.len() {
                self.reconsider(slot, link);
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
        *heard = Heard {
            label: update.label,
            metric: update.metric,
            edition: update.edition.unwrap_or(heard.edition),
        };
        let outbox = &mut self.peers[link.index()].outbox;
        if outbox.is_aside(slot)
            && select::could_contend(self.dests[slot].announced + outbox.distance.into(), update.metric)
        {
            outbox.mark(now, slot, Haste::News);
        }
        if update.settle > Span::ZERO {
            let dest = &mut self.dests[slot];
            dest.settle_until = dest.settle_until.max(written + update.settle.min(SETTLING));
        }
        self.reconsider(slot, link);
    }

    /// Has the destination chosen again, unless what changed about this link cannot matter to it.
    fn reconsider(&mut self, slot: Slot, link: LinkId) {
        let (dest, peer) = (&self.dests[slot], &self.peers[link.index()]);
        let contends =
            !dest.worst.is_finite() || self.row(slot)[link.index()].metric + peer.cost < dest.worst;
        if contends || self.table.next_hops(dest.id).is_some_and(|hops| hops.uses(link)) {
            self.dests[slot].settle_until = dest.settle_until.max(peer.settle_until);
            self.touch(slot);
        }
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

    pub fn dests(&self) -> impl Iterator<Item = NodeId> {
        self.dests[1..].iter().map(|dest| dest.id)
    }

    pub fn metric(&self, dest: NodeId) -> Metric {
        self.slot(dest).map_or(Metric::INFINITE, |slot| self.dests[slot].metric)
    }
}
