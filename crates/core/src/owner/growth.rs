//! Decides whether new flows have made a queue overflow, which lets a route leave it in spite of its hold.
//!
//! A route's offer tells how much the route itself has grown since its last change. What all other flows have added is
//! the rise of the queue's load, but routing may have brought that, and routing must not lift holds. So the rise counts
//! only in two cases. Flows of a higher priority are invited to disregard the route's, which must then be able to make
//! way. And a route that is clearly growing itself is probably one of a crowd that is.

use std::collections::VecDeque;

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

/// What the senders of each priority have offered a queue within the last hold, the oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct PastLoads(VecDeque<(Time, ByPriority<Rate>)>);

impl PastLoads {
    pub fn is_due(&self, now: Time) -> bool {
        self.0.back().is_none_or(|(at, _)| now - *at >= NOTED_EVERY)
    }

    /// Notes the queue's present senders. If the queue has only just become busy, each of them is taken to have had its
    /// present rate ever since it began.
    pub fn note(&mut self, now: Time, mut senders: Vec<Sender>) {
        let (mut loads, is_first) = (ByPriority::default(), self.0.is_empty());
        if is_first {
            senders.sort_by_key(|sender| sender.began);
        }
        for sender in senders {
            if is_first && self.is_due(sender.began) {
                self.0.push_back((sender.began, loads));
            }
            loads[sender.priority] += sender.rate;
        }
        self.0.push_back((now, loads));
        while self.0.pop_front_if(|(at, _)| now - *at > Law::NEAP.hold).is_some() {}
    }

    pub fn latest(&self) -> ByPriority<Rate> {
        self.0.back().map(|(_, loads)| *loads).unwrap_or_default()
    }

    /// Whether the route that made the offer may take flows of this priority off an overflow.
    ///
    /// Growth is measured against the whole `line_rate`, even if other people's traffic takes most of the line.
    pub fn excuses(&self, now: Time, offer: &Offer, priority: Priority, line_rate: Rate) -> bool {
        let Some(own) = offer.growth else { return true };
        let is_growing = own.rate > CLEARLY_NEW * offer.sending;
        let after_change = self.0.iter().find(|(at, _)| now - *at < Span::secs(own.seconds.into()));
        let (then, latest) = (after_change.map_or(self.latest(), |(_, loads)| *loads), self.latest());
        let counted = Priority::ALL.into_iter().filter(|&other| is_growing || other > priority);
        let rise: Rate = counted.map(|other| latest[other] - then[other]).sum();
        own.rate >= OWN_GROWTH * line_rate || rise >= RISE * line_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Growth;
    use crate::{LinkId, NodeId};

    /// Whether a route of normal priority is excused, which sends 10 into a line of 100 and has grown by `own` since it
    /// changed 20 s ago. Another sender has gone from 40 to `other` meanwhile.
    fn is_excused(own: Rate, (priority, other): (Priority, Rate)) -> bool {
        let (mut past, at) = (PastLoads::default(), |seconds| Time(0) + Span::secs(seconds));
        let (ingress, dest) = (NodeId(1), NodeId(2));
        for second in 1..=40 {
            let rate = if second < 30 { 40.0 } else { other };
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
}
