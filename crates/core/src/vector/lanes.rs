//! Shares a link's control stream among the kinds of message, so that no kind can starve another.
//!
//! Polls, traces and probes grow with the number of routes that cross a link, and can be more than its stream carries.
//! So each kind waits in a *lane* of its own. A segment takes repairs and requests first, and then the lanes in order.
//! While segments leave messages behind, the lanes take turns to go ahead of that order.

use super::message_queue::MessageQueue;
use crate::wire::{Body, Message, Poll, Purpose, Receipt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// News of a failure, and what neighbours tell each other of their link.
    Alarm,
    /// The probes and notices by which routes prepare a change.
    Negotiation,
    /// Updates that are no repairs, groups' members, and records. The queue holds the rest of a record that is being sent.
    Table,
    Map,
    /// The probes that keep detours confirmed.
    Upkeep,
    /// The polls, receipts and traces of paths that seem to lose packets.
    Suspicion,
    /// The operator's questions and their answers, which the census holds itself.
    Census,
    /// All other polls and receipts.
    Routine,
}

use Lane::{Alarm, Census, Map, Negotiation, Routine, Suspicion, Table, Upkeep};

const ORDER: [Lane; 8] = [Alarm, Negotiation, Table, Map, Upkeep, Suspicion, Census, Routine];
/// The lanes that lead the segments of a full stream. Each turn is worth a twelfth of it. The turn of a lane that is
/// empty goes by [`ORDER`].
const TURNS: [Lane; 12] =
    [Alarm, Table, Map, Negotiation, Upkeep, Suspicion, Alarm, Table, Map, Negotiation, Census, Routine];

impl Lane {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Probe(probe) => Self::of_probe(probe.purpose),
            Message::Notice(notice) => match notice.body {
                Body::Report { .. }
                | Body::TurnedBack { .. }
                | Body::Evict { .. }
                | Body::Shifted { .. }
                | Body::Dropped { .. } => Alarm,
                Body::Solicit { .. }
                | Body::SolicitCrowd { .. }
                | Body::Offer(_)
                | Body::Release(_)
                | Body::Amend { .. } => Negotiation,
                Body::Poll(Poll { urgent: true, .. })
                | Body::Receipt(Receipt { urgent: true, .. })
                | Body::Stranded { .. }
                | Body::PartStranded(_) => Suspicion,
                Body::Poll(_) | Body::Receipt(_) | Body::CopyPoll | Body::CopyCount(_) => Routine,
            },
            Message::Map(_) | Message::Subscribe { .. } => Map,
            Message::Shifted(_) => Table,
            _ => Alarm,
        }
    }

    pub fn of_probe(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Query(_) | Purpose::Survey | Purpose::Reserve(_) => Negotiation,
            Purpose::Refresh => Upkeep,
            Purpose::Trace => Suspicion,
        }
    }

    /// Whether the lane holds *checks*, which neither keep nor move a route. They get a segment of their own only while
    /// the stream has room to spare, so that other messages never find its window or its budget used up.
    pub fn is_for_checks(self) -> bool {
        matches!(self, Suspicion | Census | Routine)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lanes {
    /// A lane gets its queue when it is first used, since most links use few.
    queues: Vec<(Lane, MessageQueue)>,
    turn: u8,
    is_behind: bool,
}

impl Lanes {
    pub fn get(&self, lane: Lane) -> &MessageQueue {
        self.queues.iter().find(|it| it.0 == lane).map_or(MessageQueue::empty(), |it| &it.1)
    }

    pub fn get_mut(&mut self, lane: Lane) -> &mut MessageQueue {
        let at = self.queues.iter().position(|it| it.0 == lane).unwrap_or_else(|| {
            self.queues.push((lane, MessageQueue::default()));
            self.queues.len() - 1
        });
        &mut self.queues[at].1
    }

    pub fn fill(&mut self, lane: Lane, segment: &mut Vec<u8>) {
        self.queues.iter_mut().filter(|it| it.0 == lane).for_each(|it| it.1.fill(segment));
    }

    /// The lanes whose queues hold a message.
    pub fn waiting(&self) -> impl Iterator<Item = Lane> {
        self.queues.iter().filter(|it| !it.1.is_empty()).map(|it| it.0)
    }

    /// The order in which the next segment takes the lanes. Unless the stream `has_spare` room, checks get only their turns.
    pub fn order(&self, has_spare: bool) -> impl Iterator<Item = Lane> + use<> {
        let rest = ORDER.into_iter().filter(move |lane| has_spare || !lane.is_for_checks());
        self.is_behind.then_some(TURNS[usize::from(self.turn)]).into_iter().chain(rest)
    }

    /// Notes whether a segment has left messages behind.
    pub fn end_segment(&mut self, is_behind: bool) {
        self.turn = (self.turn + u8::from(self.is_behind)) % TURNS.len() as u8;
        self.is_behind = is_behind;
    }
}
