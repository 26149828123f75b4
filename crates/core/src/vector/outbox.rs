//! The messages that wait to be sent to one neighbour.
//!
//! For updates, the outbox notes only which destinations have changed, and their state is read when they are
//! sent. However fast routes change and however slow the neighbour is, it gets each destination's latest
//! state once, and memory stays bounded.

use std::collections::BTreeMap;

use super::groups::Subscriptions;
use super::lanes::{Lane, Lanes};
use super::slots::{Slot, SlotSet};
use crate::wire::Request;
use crate::{Metric, NodeId, Span, Time};

/// How long an *aside* waits. That is an update about a route so much longer than the neighbour's own that it
/// cannot affect the neighbour's choice. Many are replaced by a later change in that time.
const ASIDE_WAIT: Span = Span::secs(2);

/// How soon something must be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Urgency {
    /// A request for a repair, or its answer. The node that asked has no other way, so nothing will replace it.
    Rescue,
    /// Traffic is being lost until the message arrives.
    Repair,
    /// Another node is waiting for the message.
    Answer,
    /// The message can go with the next hello, and so costs no packet of its own.
    News,
}

#[derive(Clone, Debug)]
pub(super) struct Outbox {
    /// When the outbox should next be emptied, for the sake of anything but checks.
    pub due: Time,
    /// The same for [checks](super::Lane::is_for_checks).
    pub(super) checks_due: Time,
    /// Something that is due is more urgent than [`Urgency::News`].
    pub(super) urgent: bool,
    /// One of the repairs is the retraction of a destination that is in doubt.
    pub has_last_word: bool,
    /// A lane holds a message that another node is waiting for.
    pub(super) is_awaited: bool,
    /// This host is short of processor time, so an [`Urgency::Answer`] waits for a hello.
    pub(super) is_late: bool,
    /// One is waiting.
    pub(super) has_put_off: bool,
    /// When the last round of hellos left.
    pub(super) hellos_left: Time,
    /// The link's distance. Urgent messages wait longer on a longer link.
    pub distance: Span,
    /// How much shorter than `distance` the way from the neighbour to this node is, in microseconds.
    pub skew_us: i32,
    /// What is added to every metric that the neighbour is told.
    pub surcharge: Metric,
    /// Destinations whose update is more urgent than news.
    pub(super) repairs: SlotSet,
    /// Destinations whose update can wait for a hello.
    pub(super) news: SlotSet,
    /// Destinations whose update is an aside (see [`ASIDE_WAIT`]).
    asides: SlotSet,
    /// When all the asides become news.
    pub(super) asides_due: Time,
    /// Destinations whose next update must name the edition of their record.
    pub editions: SlotSet,
    /// Requests by their destination, with whether that is a group.
    pub requests: BTreeMap<(bool, NodeId), Request>,
    pub subscriptions: Subscriptions,
    /// This leaf does not name its group, since the neighbour is too far away to be one of its gateways.
    pub hides_group: bool,
    /// Records to ask the neighbour for.
    pub wanted_records: SlotSet,
    /// Records that the neighbour has asked for, and that this node does not have yet.
    pub promised_records: SlotSet,
    /// Records that the neighbour has asked for, and that are ready to be sent.
    pub owed_records: SlotSet,
    pub(super) lanes: Lanes,
    pub owes_end_of_table: bool,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            due: Time::NEVER,
            checks_due: Time::NEVER,
            urgent: false,
            has_last_word: false,
            is_awaited: false,
            is_late: false,
            has_put_off: false,
            hellos_left: Time::NEVER,
            distance: Span::ZERO,
            skew_us: 0,
            surcharge: Metric::ZERO,
            repairs: SlotSet::default(),
            news: SlotSet::default(),
            asides: SlotSet::default(),
            asides_due: Time::NEVER,
            editions: SlotSet::default(),
            requests: BTreeMap::new(),
            subscriptions: Subscriptions::default(),
            hides_group: false,
            wanted_records: SlotSet::default(),
            promised_records: SlotSet::default(),
            owed_records: SlotSet::default(),
            lanes: Lanes::default(),
            owes_end_of_table: false,
        }
    }

    /// The distance from the neighbour to this node, which is the least that the neighbour adds to our
    /// metrics.
    pub fn way_back(&self) -> Metric {
        Metric::from(self.distance).skewed(-self.skew_us)
    }

    /// Makes the outbox due as soon as the urgency calls for. Even a repair waits for a fraction of the
    /// link's distance. In that time the near neighbours often find another way, and the far ones never hear
    /// of the trouble.
    pub fn expedite(&mut self, now: Time, urgency: Urgency) {
        let wait = match urgency {
            Urgency::Rescue => Span::millis(1),
            Urgency::Repair => (self.distance / 8).min(Span::millis(15)) + Span::millis(1),
            Urgency::Answer if self.is_late => {
                self.has_put_off = true;
                return self.expedite(now, Urgency::News);
            }
            Urgency::Answer => (self.distance / 8).min(Span::millis(15)) + Span::millis(5),
            // Routes are chosen just after a round of hellos has been made due, so their news can still join
            // it.
            Urgency::News if now == self.hellos_left => Span::ZERO,
            Urgency::News => return,
        };
        self.urgent |= urgency != Urgency::News;
        self.due = self.due.min(now + wait);
    }

    /// Has a lane's messages leave by that time, in a segment that is acknowledged promptly.
    pub(super) fn send_by(&mut self, lane: Lane, time: Time) {
        let due = if lane.is_for_checks() { &mut self.checks_due } else { &mut self.due };
        (*due, self.urgent) = (time.min(*due), true);
    }

    /// Whether anything but checks is ready to be sent.
    pub(super) fn has_work(&self) -> bool {
        let sets = [&self.repairs, &self.news, &self.wanted_records, &self.owed_records];
        self.owes_end_of_table
            || sets.iter().any(|set| !set.is_empty())
            || !self.requests.is_empty()
            || !self.subscriptions.is_empty()
            || self.lanes.waiting().any(|lane| !lane.is_for_checks())
    }

    /// Queues an update for the destination.
    pub fn mark(&mut self, now: Time, slot: Slot, urgency: Urgency) {
        self.asides.remove(slot);
        if urgency != Urgency::News {
            self.news.remove(slot);
            self.repairs.insert(slot);
        } else if !self.repairs.contains(slot) {
            self.news.insert(slot);
        }
        self.expedite(now, urgency);
    }

    pub fn mark_aside(&mut self, now: Time, slot: Slot) {
        if !self.is_marked(slot) {
            self.asides.insert(slot);
            self.asides_due = self.asides_due.min(now + ASIDE_WAIT);
        }
    }

    pub fn is_aside(&self, slot: Slot) -> bool {
        self.asides.contains(slot)
    }

    pub fn promote_asides(&mut self) {
        while let Some(slot) = self.asides.pop() {
            self.news.insert(slot);
        }
        self.asides_due = Time::NEVER;
    }

    /// Drops what is waiting about a destination's record.
    pub fn forget(&mut self, slot: Slot) {
        for set in
            [&mut self.editions, &mut self.wanted_records, &mut self.promised_records, &mut self.owed_records]
        {
            set.remove(slot);
        }
    }

    pub fn is_marked(&self, slot: Slot) -> bool {
        self.is_aside(slot) || self.repairs.contains(slot) || self.news.contains(slot)
    }
}
