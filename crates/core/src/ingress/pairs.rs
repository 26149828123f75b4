//! What the protected routes of one ingress know in common.

use std::collections::BTreeMap;

use super::together::Suspects;
use crate::map::Tunnel;
use crate::wire::Elasticity;
use crate::{Rate, Span, Time};

/// A node chooses at most one pair in this time on average, however many of its routes have failed at once.
const CHOICE_TAKES: Span = Span::millis(20);
/// It may be ahead of that by this long for routes that have just lost a path, and by half as long for reviews.
pub(super) const CHOICES_AHEAD: Span = Span::millis(320);

/// What all of a node's protected routes share.
#[derive(Clone, Default)]
pub(super) struct Shared {
    pub(super) suspects: Suspects,
    /// The tunnels of the paths that have dropped nearly all copies, by those that their originals took.
    pub(super) dark: Suspects,
    /// For each tunnel and kind of traffic, the rate that has lately been refused, and until when that counts.
    refusals: BTreeMap<(Tunnel, Elasticity), (Rate, Time)>,
    /// When the choices made so far will have had their [time](CHOICE_TAKES).
    busy_until: Time,
    standby_busy_until: Time,
    /// The routes have been told of the tunnels that came back before this time.
    pub(super) mends_seen: Time,
}

impl Shared {
    pub(super) fn note_refusal(
        &mut self,
        now: Time,
        tunnel: Tunnel,
        kind: Elasticity,
        (rate, keeps): (Rate, Span),
    ) {
        self.refusals.retain(|_, (_, until)| now < *until);
        self.refusals.insert((tunnel, kind), (rate, now + keeps));
    }

    pub(super) fn has_refused(&self, now: Time, tunnel: Tunnel, kind: Elasticity, rate: Rate) -> bool {
        self.refusals
            .get(&(tunnel, kind))
            .is_some_and(|&(refused, until)| now < until && rate >= refused / 2.0)
    }

    /// A standby path takes one search, where a pair takes about five. Its turns are counted apart, so that routes
    /// without protected flows never keep one with such flows waiting.
    pub(super) fn take_turn_for_standby(&mut self, now: Time) -> bool {
        take_turn(&mut self.standby_busy_until, now, CHOICE_TAKES / 5, CHOICES_AHEAD)
    }

    pub(super) fn take_turn(&mut self, now: Time, is_urgent: bool) -> bool {
        take_turn(
            &mut self.busy_until,
            now,
            CHOICE_TAKES,
            if is_urgent { CHOICES_AHEAD } else { CHOICES_AHEAD / 2 },
        )
    }
}

/// Books the time that a choice `takes`, unless the bookings reach too far `ahead` already.
fn take_turn(busy_until: &mut Time, now: Time, takes: Span, ahead: Span) -> bool {
    let has_turn = *busy_until - now < ahead;
    if has_turn {
        *busy_until = now.max(*busy_until) + takes;
    }
    has_turn
}
