//! Slows the hellos of a link that nothing depends on just now. Most links of a dense network carry no data.
//!
//! A link *rests* while both ends say that they are willing. They then take turns. One end opens an exchange
//! with a hello, and the other answers it and later opens the next exchange. So each end sends about one
//! hello a second. Every second hello that it hears is a prompt answer, which gives a round trip.
//!
//! Invariant: a resting link only confirms what is already known. Anything that could change a route wakes
//! the link, and is then measured at the full rate of hellos: data, a missing hello, an unusual round trip,
//! or news of a failure anywhere.

use super::liveness::{HELLO_INTERVAL, MOST_PATIENCE, PINGED_AFTER};
use crate::{Span, Time};

/// A hello says that its sender is willing to rest by asking for this patience.
pub(super) const RESTING_PATIENCE: Span = Span::secs(4);
/// How long a link stays awake after it was last disturbed. That outlasts the corrections of a new cost, and
/// the gaps in a thin flow.
const AWAKE_FOR: Span = Span::secs(8);
/// How long a link stays awake after news of a failure elsewhere.
const CHECKED_FOR: Span = Span::secs(1);
/// How long the end that leads waits between answering one exchange of hellos and opening the next.
const LEADERS_TURN: Span = Span::millis(900);
/// How long the other end waits. The two waits differ, so that two exchanges that run at once soon become one.
const FOLLOWERS_TURN: Span = Span::millis(600);
/// A link with a longer round trip than this never rests, because it would take too long to be found dead.
const LONGEST_RTT: Span = Span::millis(400);

#[derive(Clone, Debug)]
pub(crate) struct Rest {
    awake_until: Time,
    /// The last round trip was unusual.
    surprised: bool,
    /// Our last hello said that we are willing to rest, and nothing has woken the link since.
    willing: bool,
    /// The neighbour's last hello said that it is willing to rest.
    neighbour_willing: bool,
    /// When the neighbour's last hello arrived.
    heard: Time,
    /// When the last rest ended.
    woke: Time,
    turn: Span,
    /// When our next hello is due, while the link rests.
    due: Time,
}

/// How much longer than usual the gap between hellos can be on a resting link: a turn, a round trip, and two
/// more waits for a round of hellos.
fn longer_by(rtt: Span) -> Span {
    LEADERS_TURN + rtt + HELLO_INTERVAL * 5 / 2
}

impl Rest {
    /// Exactly one of the link's two ends must be made with `leads` set.
    pub fn new(now: Time, leads: bool) -> Self {
        let turn = if leads { LEADERS_TURN } else { FOLLOWERS_TURN };
        Self {
            awake_until: now + AWAKE_FOR,
            surprised: false,
            willing: false,
            neighbour_willing: false,
            heard: now,
            woke: Time(0),
            turn,
            due: now,
        }
    }

    pub fn is_resting(&self) -> bool {
        self.willing && self.neighbour_willing
    }

    /// Keeps the link awake for some seconds.
    pub fn disturb(&mut self, now: Time) {
        self.awake_until = now + AWAKE_FOR;
    }

    /// Keeps the link awake just long enough to find out whether it still works.
    pub fn check(&mut self, now: Time) {
        self.awake_until = self.awake_until.max(now + CHECKED_FOR);
    }

    /// Takes the verdict on a round trip. One that is unusual may have met a late host, so only a second one keeps
    /// the link awake for long.
    pub fn timed(&mut self, now: Time, is_unusual: bool) {
        match (std::mem::replace(&mut self.surprised, is_unusual), is_unusual) {
            (true, true) => self.disturb(now),
            (false, true) => self.check(now),
            (_, false) => {}
        }
    }

    /// Call this at every tick. Returns true if a rest has just ended, which the neighbour must be told at
    /// once.
    pub fn tick(&mut self, now: Time, rtt: Span) -> bool {
        // If a hello is lost, each end waits for the other to send the next. So an overdue hello wakes the
        // link, however many other packets arrive.
        if rtt > LONGEST_RTT || now - self.heard > longer_by(rtt) + HELLO_INTERVAL {
            self.disturb(now);
        }
        let rested = self.is_resting();
        self.willing &= now >= self.awake_until;
        let woke = rested && !self.is_resting();
        if woke {
            self.woke = now;
        }
        woke
    }

    /// Whether the link takes part in this round of hellos.
    pub fn wants_hello(&self, now: Time) -> bool {
        !self.is_resting() || now >= self.due
    }

    /// Notes that a hello is leaving, and returns whether it should say that we are willing to rest.
    /// `answers` is true if it follows the neighbour's hello soon enough to give the neighbour a round trip.
    pub fn hello_leaves(&mut self, now: Time, answers: bool) -> bool {
        self.due = if answers { now + self.turn } else { Time::NEVER };
        self.willing = now >= self.awake_until;
        self.willing
    }

    pub fn hear_hello(&mut self, now: Time, patience: Span, answers: bool) {
        (self.neighbour_willing, self.heard) = (patience > MOST_PATIENCE, now);
        if !answers {
            self.due = now;
        }
    }

    /// How much of the silence since `heard` is explained by the link's rest. A link that wakes during a long
    /// silence gets just so much that it is pinged at once.
    pub fn leeway(&self, heard: Time, rtt: Span) -> Span {
        let most = longer_by(rtt);
        if self.is_resting() { most } else { (self.woke - heard - PINGED_AFTER).min(most) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Exchanges hellos with a willing neighbour at this time, and says whether the link then rests.
    fn rests(rest: &mut Rest, ms: u64) -> bool {
        let now = Time(0) + Span::millis(ms);
        rest.hear_hello(now, RESTING_PATIENCE, true);
        rest.tick(now, Span::millis(10));
        rest.hello_leaves(now, true);
        rest.is_resting()
    }

    #[test]
    fn one_unusual_round_trip_wakes_a_link_for_a_second_and_two_in_a_row_for_longer() {
        for (verdicts, rests_again) in [([true, false, true], true), ([false, true, true], false)] {
            let mut rest = Rest::new(Time(0), true);
            verdicts.into_iter().for_each(|is_unusual| rest.timed(Time(0) + Span::secs(20), is_unusual));
            assert_eq!([20_500, 21_000].map(|ms| rests(&mut rest, ms)), [false, rests_again]);
        }
    }
}
