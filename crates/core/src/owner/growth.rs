//! Decides whether new flows have made a queue overflow, which lets a route leave it in spite of its hold.
//!
//! A route's offer tells how much its own new flows have added since its last change. What all other flows have added
//! is the rise of the queue's load, less the room that was granted meanwhile. But a repair asks for no room, and routing
//! must not lift holds. So the rise counts only in two cases. Flows of a higher priority are invited to disregard the
//! route's, which must then be able to make way. And a route that is clearly growing itself is probably one of a crowd
//! that is.

use std::collections::VecDeque;
use std::ops::Range;

use crate::wire::Offer;
use crate::{ByPriority, Law, Priority, Rate, Sender, Span, Time};

/// The share of the line's rate that a route's own new flows must have added. The promise of bounded flapping asks for
/// 5%, and the rest is a margin for error.
const OWN_GROWTH: f64 = 0.06;
/// The same for the rise of the queue's load, which is known less exactly.
const RISE: f64 = 0.08;
/// A route has clearly grown if this share of what it sends is new. Less may be the noise of its meter.
pub(crate) const CLEARLY_NEW: f64 = 0.2;
/// How often a busy queue's senders are added up. A sender's rate lags by about as much.
const NOTED_EVERY: Span = Span::millis(500);
/// A change shows in the senders' rates within this time. An offer dates it only to the second.
const SHOWS_WITHIN: Span = Span::millis(1600);

#[derive(Clone, Copy, Debug)]
struct Note {
    at: Time,
    loads: ByPriority<Rate>,
    /// [`PastLoads::granted`] at that time.
    granted: Rate,
}

/// What the senders of each priority have offered a queue within the last hold.
#[derive(Clone, Debug, Default)]
pub(super) struct PastLoads {
    /// The oldest is first.
    notes: VecDeque<Note>,
    /// The sum of all the grants that the queue has made.
    pub granted: Rate,
    /// The record is kept until a hold after the queue was last busy. Otherwise all the load that came back after a
    /// lull would pass for new.
    pub kept_until: Time,
}

impl PastLoads {
    pub fn is_due(&self, now: Time) -> bool {
        self.notes.back().is_none_or(|note| now - note.at >= NOTED_EVERY)
    }

    /// Notes the queue's present senders. If the queue has only just become busy, each of them is taken to have had its
    /// present rate ever since it began.
    pub fn note(&mut self, now: Time, mut senders: Vec<Sender>) {
        let (mut loads, is_first) = (ByPriority::default(), self.notes.is_empty());
        if is_first {
            senders.sort_by_key(|sender| sender.began);
        }
        for sender in senders {
            if is_first && self.is_due(sender.began) {
                self.notes.push_back(Note { at: sender.began, loads, granted: 0.0 });
            }
            loads[sender.priority] += sender.rate;
        }
        self.notes.push_back(Note { at: now, loads, granted: self.granted });
        while self.notes.pop_front_if(|note| now - note.at > Law::NEAP.hold).is_some() {}
    }

    pub fn latest(&self) -> ByPriority<Rate> {
        self.notes.back().map(|note| note.loads).unwrap_or_default()
    }

    /// Whether the route that made the offer may take flows of this priority off an overflow.
    ///
    /// Growth is measured against the whole `line_rate`, even if other people's traffic takes most of the line.
    pub fn excuses(&self, now: Time, offer: &Offer, priority: Priority, line_rate: Rate) -> bool {
        let Some(own) = offer.growth else { return true };
        let changed = now - Span::secs(own.seconds.into());
        // The route's own change has no part in the load of higher priorities, so that need not be waited for.
        let higher = self.rise(changed..changed, |other| other > priority);
        let is_growing = own.rate > CLEARLY_NEW * offer.sending;
        let all = if is_growing { self.rise(changed..changed + SHOWS_WITHIN, |_| true) } else { 0.0 };
        own.rate >= OWN_GROWTH * line_rate || higher.max(all) >= RISE * line_rate
    }

    /// By how much the load of the priorities that are `counted` has risen without grants. It is measured from its
    /// highest value `during` this time, or else from the first after that.
    fn rise(&self, during: Range<Time>, counted: impl Fn(Priority) -> bool) -> Rate {
        let ungranted = |note: &Note| {
            note.loads.iter().filter(|it| counted(it.0)).map(|it| it.1).sum::<Rate>() - note.granted
        };
        let mut since = self.notes.iter().skip_while(|note| note.at <= during.start);
        let first = since.next().into_iter().chain(since.take_while(|note| note.at < during.end));
        let before = first.map(ungranted).reduce(Rate::max);
        self.notes.back().zip(before).map_or(0.0, |(latest, before)| ungranted(latest) - before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Growth;
    use crate::{LinkId, NodeId};

    /// Whether a route of normal priority is excused, which sends 10 into a line of 100 and has grown by `own` since it
    /// changed 20 s ago. Another sender has gone from 40 to `other` meanwhile.
    fn is_excused(own: Rate, other: (Priority, Rate)) -> bool {
        is_excused_beside_grant(own, other, 0.0)
    }

    /// The same, if the queue has `granted` so much of that rise.
    fn is_excused_beside_grant(own: Rate, (priority, other): (Priority, Rate), granted: Rate) -> bool {
        let (mut past, at) = (PastLoads::default(), |seconds| Time(0) + Span::secs(seconds));
        let (ingress, dest) = (NodeId(1), NodeId(2));
        for second in 1..=40 {
            let rate = if second < 30 { 40.0 } else { other };
            past.granted = if second < 30 { 0.0 } else { granted };
            past.note(
                at(second),
                vec![Sender { ingress, dest, priority, repair: false, rate, began: at(0) }],
            );
        }
        let growth = Some(Growth { rate: own, seconds: 20 });
        let offer = Offer { growth, sending: 10.0, ..Offer::none(LinkId(0), dest) };
        past.excuses(at(40), &offer, Priority::Normal, 100.0)
    }

    #[test]
    fn a_route_is_excused_by_its_own_growth() {
        assert_eq!([7.0, 4.0].map(|own| is_excused(own, (Priority::Normal, 40.0))), [true, false]);
    }

    #[test]
    fn a_route_that_has_not_grown_is_excused_only_by_a_higher_priority() {
        assert_eq!(Priority::ALL.map(|other| is_excused(0.0, (other, 50.0))), [false, false, true]);
        assert!(!is_excused(0.0, (Priority::High, 45.0)));
    }

    #[test]
    fn a_route_that_has_clearly_grown_is_excused_by_any_rise() {
        assert_eq!([3.0, 1.0].map(|own| is_excused(own, (Priority::Low, 50.0))), [true, false]);
    }

    #[test]
    fn load_that_was_granted_room_excuses_nothing() {
        let excused =
            [0.0, 15.0].map(|granted| is_excused_beside_grant(3.0, (Priority::High, 60.0), granted));
        assert_eq!(excused, [true, false]);
    }
}
