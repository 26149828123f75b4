//! Decides the order in which the links send, and when the caller must stop sending and go back to its
//! timers.
//!
//! A round gives each link one turn. At first a link sends all that it has, so that a train stays together.
//! Once the round has lasted for [`ROUND`], each remaining link sends at most one packet, and the next round
//! begins with the first of those links. So a round ends however slowly the caller sends, and no link can
//! keep another waiting.

use crate::{Span, Time};

/// How long a round lets links send all that they have. It is short beside a tick, and long enough for most
/// trains.
const ROUND: Span = Span::millis(2);

#[derive(Clone, Default)]
pub(super) struct Rotation {
    /// The link with which the next round begins.
    first: usize,
    round: Option<Round>,
}

#[derive(Clone)]
struct Round {
    began: Time,
    first: usize,
    /// How many links have had their turn.
    served: usize,
    /// Whether the link whose turn it is has sent a packet.
    has_sent: bool,
    /// Whether a link has had to stop for lack of time.
    overran: bool,
    /// The earliest time at which a link that has had its turn may have more to send.
    next_due: Time,
}

impl Rotation {
    /// Returns the index of the link whose turn it is, out of so many `links`. At the end of a round, it
    /// returns the time at which the next round is due as an `Err`.
    pub fn turn(&mut self, now: Time, links: usize) -> Result<usize, Time> {
        let round = self.round.get_or_insert_with(|| Round {
            began: now,
            first: std::mem::take(&mut self.first),
            served: 0,
            has_sent: false,
            overran: false,
            next_due: Time::NEVER,
        });
        if round.has_sent && now - round.began >= ROUND {
            round.pass(now);
            if !std::mem::replace(&mut round.overran, true) {
                self.first = round.first + round.served;
            }
        }
        if round.served < links {
            return Ok((round.first + round.served) % links);
        }
        let next_due = round.next_due;
        (self.round, self.first) = (None, self.first % links.max(1));
        Err(next_due)
    }

    /// Notes that the link whose turn it is has sent a packet.
    pub fn sent(&mut self) {
        self.round.iter_mut().for_each(|round| round.has_sent = true);
    }

    /// Ends the turn of a link that has nothing to send before `due`.
    pub fn pass(&mut self, due: Time) {
        self.round.iter_mut().for_each(|round| round.pass(due));
    }

    /// Abandons the round, because links that have had their turn may have something new to send.
    pub fn restart(&mut self) {
        self.round = None;
    }
}

impl Round {
    fn pass(&mut self, due: Time) {
        (self.served, self.has_sent, self.next_due) = (self.served + 1, false, self.next_due.min(due));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays one round, and returns the link of each packet that is sent. Each link has so many packets
    /// `waiting`, and sending a packet `takes` so long.
    fn round(rotation: &mut Rotation, now: &mut Time, waiting: &mut [usize], takes: Span) -> Vec<usize> {
        let mut sent = Vec::new();
        while let Ok(link) = rotation.turn(*now, waiting.len()) {
            if waiting[link] == 0 {
                rotation.pass(Time::NEVER);
            } else {
                rotation.sent();
                waiting[link] -= 1;
                sent.push(link);
                *now += takes;
            }
        }
        sent
    }

    #[test]
    fn a_fast_host_sends_each_links_packets_together() {
        let (rotation, now) = (&mut Rotation::default(), &mut Time(0));
        assert_eq!(round(rotation, now, &mut [2, 0, 3], Span(5)), [0, 0, 2, 2, 2]);
        assert_eq!(round(rotation, now, &mut [], Span(5)), []);
    }

    #[test]
    fn links_that_are_always_due_take_turns_and_hold_up_no_other() {
        let (rotation, now) = (&mut Rotation::default(), &mut Time(0));
        let waiting = &mut [usize::MAX, usize::MAX, 1, 0];
        assert_eq!(round(rotation, now, waiting, ROUND / 4), [0, 0, 0, 0, 1, 2]);
        assert_eq!(round(rotation, now, waiting, ROUND / 4), [1, 1, 1, 1, 0]);
        assert_eq!(round(rotation, now, waiting, ROUND / 4), [0, 0, 0, 0, 1]);
    }
}
