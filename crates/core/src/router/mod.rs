//! One node's protocol state, and the contract with the *caller*: the daemon or the simulator that runs it.

mod bypass;
mod capacity;
mod census;
mod detours;
mod errands;
#[cfg(feature = "sabotage")]
mod exposed;
mod gate;
mod inspect;
mod own_doing;
mod receive;
mod restarts;
mod rotation;
mod rules;
mod timers;
mod traffic;

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::gate::Gate;
use self::rotation::Rotation;
use self::traffic::{Shared, Traffic};
use crate::census::CensusAgent;
use crate::link::{
    Allowances, Asked, Clock, Epoch, Grace, HostDelay, Link, MOST_PATIENCE, Messages, TICK, Uplinks, Written,
};
use crate::vector::Vector;
use crate::{
    DownReason, Edition, Event, Law, LinkId, MAX_NAME, MAX_PREFIXES, Meter, NodeId, Rate, Record, Span, Time,
};

/// One node's protocol state.
///
/// The caller repeats these steps, in this order:
///
/// 1. Hand over every control packet with `receive`.
/// 2. Call `advance`.
/// 3. If `table_version` has changed, publish `table` to the forwarding plane.
/// 4. Only then, send what `poll_transmit` gives until it gives nothing.
/// 5. Take every event from `poll_event`.
/// 6. Sleep until `deadline`, or until the next packet arrives.
#[derive(Clone)]
pub struct Router {
    /// See [`Self::confine`].
    confined: std::collections::BTreeMap<LinkId, NodeId>,
    links: Vec<Option<Link>>,
    links_in_use: usize,
    uplinks: Uplinks,
    allowances: Allowances,
    vector: Vector,
    traffic: Traffic,
    shared: Shared,
    census: CensusAgent,
    rng: ChaCha8Rng,
    next_tick: Time,
    next_hello: Time,
    grace: Grace,
    host_delay: HostDelay,
    clock: Clock,
    gate: Gate,
    /// The nodes to which a neighbour has repaired or lost its route since the last turn.
    rerouted: BTreeSet<NodeId>,
    reported_lost: BTreeSet<NodeId>,
    /// The neighbours whose links have become suspect since the last turn.
    suspected: Vec<NodeId>,
    /// When this node last found that it had not been running.
    stalled_at: Time,
    drained: bool,
    leaving: Option<Leaving>,
    rotation: Rotation,
    /// When some link next has something to send, as found by the last pass over all links.
    send_due: Time,
    /// For each link, a time before which it has nothing to send but new messages. A hub wakes for every packet, and
    /// this spares it a look at all its links each time.
    quiet_until: Vec<Time>,
    #[cfg(feature = "sabotage")]
    ignore_gate: bool,
}

/// The progress of an orderly exit.
#[derive(Clone, Copy)]
struct Leaving {
    since: Time,
    /// When data was last seen to leave this node, and the total of data packets sent by then.
    last_data: (Time, u64),
    /// The links may close, because data has stopped or the time allowed for that has run out.
    ready: bool,
    /// The links stay open until the caller calls [`Router::say_goodbye`].
    on_cue: bool,
    closed: bool,
}

impl Router {
    /// Makes a router with no links. `seed` must be fresh randomness at every start.
    ///
    /// # Panics
    /// If the id is zero, or the record exceeds [`MAX_NAME`] or [`MAX_PREFIXES`].
    pub fn new(id: NodeId, record: Record, seed: u64, now: Time) -> Self {
        Self::with_law(id, record, seed, now, Law::NEAP)
    }

    pub fn with_law(id: NodeId, record: Record, seed: u64, now: Time, law: Law) -> Self {
        assert_ne!(id.0, 0, "zero is never a node");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Nodes that start together should not tick together.
        let first_hello = now + TICK + Span(rng.random_range(0..TICK.0 * 7));
        let mut router = Self {
            links: Vec::new(),
            links_in_use: 0,
            uplinks: Uplinks::default(),
            allowances: Allowances::default(),
            vector: Vector::new(id, law),
            traffic: Traffic::default(),
            shared: Shared::default(),
            census: CensusAgent::default(),
            rng,
            next_tick: first_hello,
            next_hello: first_hello,
            grace: Grace::new(now),
            host_delay: HostDelay::default(),
            clock: Clock::default(),
            gate: Gate::default(),
            rerouted: BTreeSet::new(),
            confined: Default::default(),
            reported_lost: BTreeSet::new(),
            suspected: Vec::new(),
            stalled_at: Time(0),
            drained: false,
            leaving: None,
            rotation: Rotation::default(),
            send_due: now,
            quiet_until: Vec::new(),
            #[cfg(feature = "sabotage")]
            ignore_gate: false,
        };
        router.set_record(now, record);
        router
    }

    fn nonce(&mut self) -> u64 {
        self.rng.random_range(1..=u64::MAX)
    }

    fn link_ids(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.links.len()).map(|index| LinkId(index as u16))
    }

    fn link_mut(&mut self, link: LinkId) -> Option<&mut Link> {
        self.disturb(link);
        self.links.get_mut(link.index())?.as_mut()
    }

    /// Notes that the link may come to have something to send.
    fn disturb(&mut self, link: LinkId) {
        if let Some(until) = self.quiet_until.get_mut(link.index()) {
            *until = Time(0);
        }
    }

    /// How much longer than usual the neighbours are asked to wait for this node, because its host runs late.
    pub fn grace(&self, now: Time) -> Span {
        self.grace.at(now)
    }

    /// The same if the host is short of processor time, by more evidence than a start or one stall. Otherwise it is zero.
    pub fn lateness(&self, now: Time) -> Span {
        if self.grace.is_late(now) { self.grace.at(now) } else { Span::ZERO }
    }

    fn asked_grace(&self, now: Time) -> Asked {
        self.grace.asked(now, self.links_in_use)
    }

    /// Notes that something may have become due on some link, so that `poll_transmit` looks at them all
    /// again.
    fn stir(&mut self) {
        self.quiet_until.clear();
        self.stir_messages();
    }

    /// The same where there may only be new messages, or something on a link that has been [disturbed](Self::disturb).
    fn stir_messages(&mut self) {
        self.rotation.restart();
        self.send_due = Time(0);
    }

    /// Adds a link. `capacity` is a hint from the state file, which stands until the
    /// link has been measured.
    pub fn add_link(&mut self, now: Time, capacity: Option<Rate>) -> LinkId {
        let has_gap = self.links_in_use < self.links.len();
        let gap = has_gap.then(|| self.links.iter().position(Option::is_none)).flatten();
        let index = gap.unwrap_or(self.links.len());
        let id = LinkId(u16::try_from(index).expect("a node has fewer than 65,536 links"));
        self.add_link_as(now, id, capacity);
        id
    }

    /// The same with a number of the caller's choice, which must be free.
    pub fn add_link_as(&mut self, now: Time, id: LinkId, capacity: Option<Rate>) {
        while self.links.len() <= id.index() {
            self.links.push(None);
            self.vector.widen();
        }
        self.links[id.index()] = Some(Link::new(now, self.nonce(), capacity, self.vector.law.rival_cost()));
        self.links_in_use += 1;
        self.stir();
    }

    /// Replaces what is known of a link's capacity with a hint from the configuration, or with nothing.
    pub fn set_capacity(&mut self, now: Time, id: LinkId, capacity: Option<Rate>) {
        if let Some(link) = self.link_mut(id) {
            link.capacity.declare(now, capacity);
        }
    }

    /// Removes a link without telling its neighbour. To tell it at once, first take the carrier away with
    /// [`Self::set_carrier`], and send what `poll_transmit` then gives.
    pub fn remove_link(&mut self, now: Time, link: LinkId) {
        self.confined.remove(&link);
        self.end_epoch(now, link, DownReason::Closed);
        self.uplinks.forget(now, link, &mut self.links);
        self.census.former.remove(&link);
        self.vector.own_doings.remove(&link);
        self.gate.stand_ins.clear();
        self.gate.dead.remove(&link);
        self.links_in_use -= usize::from(self.links.get_mut(link.index()).and_then(Option::take).is_some());
        // No route may name the link by the time that its number is used again.
        self.vector.choose(now);
    }

    /// Sets whether the link's interface can carry packets. A new link is assumed to. Call it too when a handshake
    /// beneath the link succeeds. The restart gate then takes the neighbour to be alive.
    pub fn set_carrier(&mut self, now: Time, id: LinkId, up: bool) {
        let up = up && self.leaving.is_none_or(|leaving| !leaving.closed);
        if !up {
            self.end_epoch(now, id, DownReason::Closed);
        } else if self.is_gate_waiting() {
            self.gate.hear(now, id, false);
        }
        if let Some(link) = self.link_mut(id) {
            link.carrier = up;
            link.want_hello(now);
        }
        self.stir();
    }

    /// Sets this node's name and prefixes. If they have changed, every other node fetches them.
    ///
    /// # Panics
    /// If the record exceeds [`MAX_NAME`] or [`MAX_PREFIXES`].
    pub fn set_record(&mut self, now: Time, record: Record) {
        assert!(
            record.name.len() <= MAX_NAME && record.prefixes.len() <= MAX_PREFIXES,
            "the record is too large"
        );
        if self.vector.record(self.vector.me()) != Some(&record) {
            self.vector.set_own_record(now, record, Edition(self.rng.random_range(1..=u32::MAX)));
            self.stir();
        }
    }

    /// Keeps this node out of transit for good: it announces only itself, and relays nothing.
    ///
    /// # Panics
    /// If the node already relays, because its announcements would have to be retracted.
    pub fn refuse_transit(&mut self) {
        assert!(!self.vector.table.transit, "the gate is open");
        self.vector.never_transit = true;
    }

    /// Admits only this node on the link, as a leaf, and takes its word only for the route to itself.
    pub fn confine(&mut self, now: Time, id: LinkId, node: NodeId) {
        self.confined.insert(id, node);
        if self.table().port(id).is_some_and(|it| it.neighbour != node) {
            self.set_carrier(now, id, false);
            self.set_carrier(now, id, true);
        }
    }

    /// Makes this node a last resort for transit, or ends that.
    pub fn set_drained(&mut self, now: Time, drained: bool) {
        let drained = drained || self.leaving.is_some();
        if std::mem::replace(&mut self.drained, drained) != drained {
            self.vector.drain_penalty = self.drain_penalty();
            for link in self.link_ids() {
                self.vector.open_window(now, link);
                self.refresh_cost(now, link);
            }
            self.stir();
        }
    }

    /// Makes a link a last resort in both directions, or ends that.
    pub fn set_link_drained(&mut self, now: Time, id: LinkId, drained: bool) {
        if let Some(link) = self.link_mut(id).filter(|link| link.drained != drained) {
            link.drained = drained;
            link.want_hello(now);
            self.vector.open_window(now, id);
            self.refresh_cost(now, id);
            self.stir();
        }
    }

    /// Starts an orderly exit. The node drains itself so that transit moves away, and then closes its links
    /// and tells the neighbours. The caller keeps running the router until [`Self::has_left`].
    pub fn leave(&mut self, now: Time) {
        let leaving = Leaving { since: now, last_data: (now, 0), ready: false, on_cue: false, closed: false };
        self.leaving.get_or_insert(leaving);
        self.set_drained(now, true);
    }

    /// Starts an orderly exit like [`Self::leave`], but keeps the links open until [`Self::say_goodbye`].
    pub fn leave_on_cue(&mut self, now: Time) {
        self.leave(now);
        self.leaving.iter_mut().for_each(|leaving| leaving.on_cue = true);
    }

    /// Whether a node that leaves on cue is ready to close its links, and has yet to be told to.
    pub fn awaits_goodbye(&self) -> bool {
        self.leaving.is_some_and(|leaving| leaving.ready && !leaving.closed)
    }

    /// Closes every link of a node that is leaving.
    pub fn say_goodbye(&mut self, now: Time) {
        if let Some(leaving) = &mut self.leaving {
            leaving.closed = true;
            self.link_ids().for_each(|id| self.set_carrier(now, id, false));
        }
    }

    /// Makes the messages that wait for the link due now. This is for a first table, while data is being held
    /// until the neighbour has it.
    pub fn hurry(&mut self, now: Time, link: LinkId) {
        self.vector.hurry(now, link);
        self.stir();
    }

    /// The state to save for the next run to [`recall`](Self::recall), so that it need not ask for records or
    /// raise its seqno again.
    pub fn memento(&self) -> Vec<u8> {
        self.vector.memento()
    }

    /// Reads the last run's memento. Call it before any link is up. A later call with an empty memento frees
    /// the records that were not used.
    pub fn recall(&mut self, memento: &[u8]) {
        self.vector.recall(memento);
    }

    /// Whether the node has closed its links, and `poll_transmit` has given the packets that tell the
    /// neighbours. That takes at most three seconds from [`Self::leave`].
    pub fn has_left(&self) -> bool {
        self.leaving.is_some_and(|leaving| leaving.closed) && self.send_due == Time::NEVER
    }

    fn end_epoch(&mut self, now: Time, id: LinkId, reason: DownReason) {
        let nonce = self.nonce();
        let Some(epoch) = self.link_mut(id).and_then(|link| link.end_epoch(now, nonce, reason)) else {
            return;
        };
        let since = match reason {
            DownReason::Silent => epoch.liveness.last_heard(),
            // The neighbour may have waited for a whole grace before it ended the epoch. That is beyond the
            // two seconds that a settling window allows for noticing a failure.
            DownReason::Ended => {
                Time(now.0.saturating_sub(epoch.liveness.asked.grace.max(self.asked_grace(now).grace).0))
            }
            DownReason::Unacknowledged => Time(0),
            DownReason::Paused | DownReason::Closed => now,
        };
        self.vector.link_down(id, since);
        self.traffic.ingress.cx.map.link_down(id);
        self.census.link_down(id, epoch.port.neighbour);
        self.vector.counters.link_downs += 1;
        self.vector.events.push_back(Event::LinkDown { link: id, neighbour: epoch.port.neighbour, reason });
        // The restart gate closes when the node has no link left that kept it in touch with the network.
        // After a stall, greetings that waited in the socket may begin new epochs before the old ones are
        // seen to end. Such a new epoch is no proof of unbroken contact, so it is ended too.
        let resumed = epoch.began < self.stalled_at && now - self.stalled_at < MOST_PATIENCE;
        let woke = if resumed { self.stalled_at } else { now };
        let lasts = |other: &Epoch| other.began < woke || epoch.began >= woke;
        // Links that end together do so in order, so a search from the last one is short.
        if !self.links.iter().rev().flatten().any(|link| link.epoch.as_ref().is_some_and(lasts)) {
            self.link_ids().for_each(|other| self.end_epoch(now, other, DownReason::Paused));
            self.gate = Gate::default();
            if self.vector.table.transit {
                self.vector.set_transit(now, false);
            }
        }
        self.stir();
    }

    /// Writes the next control packet over `out`, and returns the link to send it on. The packet is stamped
    /// with `now`, so read the clock afresh and send it promptly. It may be
    /// [`Padding`](crate::wire::Padding), which looks like data and may be as long as data.
    ///
    /// However slowly the caller sends, this returns `None` after 2 ms and at most one more packet for each
    /// link. If more packets are due then, the [`deadline`](Self::deadline) is due too.
    pub fn poll_transmit(&mut self, now: Time, meter: &impl Meter, out: &mut Vec<u8>) -> Option<LinkId> {
        if now < self.send_due {
            return None;
        }
        let me = (self.vector.me(), self.vector.capabilities(), self.asked_grace(now));
        let Self { links, vector, census, rotation, allowances, quiet_until, .. } = self;
        quiet_until.resize(links.len(), Time(0));
        self.send_due = loop {
            let id = match rotation.turn(now, links.len()) {
                Ok(index) => LinkId(index as u16),
                Err(next_round) => break next_round,
            };
            let quiet = quiet_until[id.index()].min(vector.messages_due(id)).min(vector.checks_due(id));
            if quiet > now && !census.has_messages(id) {
                rotation.pass(quiet);
                debug_assert!(
                    links[id.index()].iter().all(|link| link.due(Time::NEVER, false, allowances) > now)
                );
            } else if let Some(link) = &mut links[id.index()] {
                let awaited = vector.are_messages_awaited(id);
                let [spare, spare_packet] =
                    link.epoch.as_ref().map_or([Time::NEVER; 2], |epoch| epoch.sender.spare_at());
                let census_due = if census.has_messages(id) { spare_packet } else { Time::NEVER };
                let checks_due = vector.checks_due(id).max(spare).min(census_due);
                let due = link.due(vector.messages_due(id).min(checks_due), awaited, allowances);
                quiet_until[id.index()] = due;
                if due <= now {
                    let messages = || {
                        let can_wait = vector.can_messages_wait(id) && !census.has_messages(id);
                        let mut bytes = vector.take_messages(now, id, spare <= now, |it| census.fill(id, it));
                        if census_due <= now {
                            census.fill(id, &mut bytes);
                        }
                        Messages { bytes, can_wait }
                    };
                    let written = link.transmit(now, me, (id, meter), (awaited, messages), allowances, out);
                    vector.counters.retransmissions += u64::from(written == Written::Retransmission);
                    vector.counters.padding_sent += u64::from(written == Written::Padding);
                    vector.counters.control_packets_sent += 1;
                    vector.counters.control_bytes_sent += out.len() as u64;
                    rotation.sent();
                    return Some(id);
                }
                rotation.pass(due);
            } else {
                rotation.pass(Time::NEVER);
            }
        };
        None
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        if self.vector.events.is_empty() {
            // The start brings two events for each node in the network.
            self.vector.events.shrink_to(64);
        }
        self.vector.events.pop_front()
    }

    /// When `advance` is next needed. It may lie in the past.
    pub fn deadline(&self) -> Time {
        if self.vector.has_choices_due() || !self.shared.mailbox.0.is_empty() {
            Time(0)
        } else {
            self.next_tick.min(self.send_due).min(self.traffic.deadline()).min(self.census.deadline())
        }
    }

    #[cfg(feature = "sabotage")]
    pub fn sabotage(&mut self, what: crate::Sabotage) {
        match what {
            crate::Sabotage::Trail => self.vector.table.ignore_trail = true,
            crate::Sabotage::Feasibility => self.vector.ignore_feasibility = true,
            crate::Sabotage::RestartGate => self.ignore_gate = true,
            crate::Sabotage::Hold => self.vector.law.hold = Span::ZERO,
            crate::Sabotage::Requests => self.vector.never_ask = true,
            crate::Sabotage::Delay => {
                self.vector.law.cost = Some(|| Box::new(crate::types::sabotage::HopCount));
                self.sabotage(crate::Sabotage::Shedding);
            }

            crate::Sabotage::Shedding => self.vector.law.detours = false,
        }
    }
}
