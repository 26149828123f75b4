//! Holds back a flood that keeps out even the hellos that would measure it.
//!
//! A tunnel that is offered fifty times its rate passes one hello in fifty. Unless its line rate is known, the pace is
//! halved until echoes come again. It is then doubled while nothing is lost, or else stays until there is a limit.

use super::estimate::{ALIKE, Line};
use crate::{Rate, Span, Time};

/// For so long, beyond the round trip, no hello has been echoed. A neighbour that cannot be hurried still echoes sooner.
const SILENCE: Span = Span::millis(300);
const HALVED_EVERY: Span = Span::millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Flood {
    pub pace: Option<Rate>,
    /// When an echo last came or there was no flood, and when the pace was last halved.
    heard: Time,
    halved: Time,
}

impl Flood {
    /// Call it at every tick, with the firm load and the line. That is nothing if there is a limit.
    pub fn tick(&mut self, now: Time, firm: Rate, line: Option<Line>, rtt: Span) {
        let Some(line) = line.filter(|line| firm > 2.0 * line.rate) else {
            return *self = Self { heard: now, ..Self::default() };
        };
        if line.exact {
            // Cut to a slight overload, it still makes a sign.
            self.pace = Some(ALIKE * line.rate);
        } else if now - self.heard > rtt + SILENCE && now - self.halved >= HALVED_EVERY {
            (self.pace, self.halved) = (Some((self.pace.unwrap_or(firm) / 2.0).max(2.0 * line.rate)), now);
        }
    }

    pub fn hear_echo(&mut self, now: Time, losing: bool) {
        self.heard = now;
        self.pace = self.pace.map(|pace| if losing { pace } else { 2.0 * pace });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_falls_only_while_no_echo_comes_and_never_to_what_is_known_to_pass() {
        let mut flood = Flood::default();
        let mut tick = |ms: u64| {
            flood.tick(Time(ms * 1000), 640.0, Some(Line { rate: 10.0, exact: false }), Span::millis(200));
            if ms == 700 {
                flood.hear_echo(Time(ms * 1000), true);
            }
            flood.pace
        };
        assert_eq!(
            [500, 600, 700, 800, 1200].map(&mut tick),
            [None, Some(320.0), Some(160.0), Some(160.0), Some(160.0)]
        );
        assert_eq!([1300, 1400, 1500, 1600].map(tick), [80.0, 40.0, 20.0, 20.0].map(Some));
        flood.hear_echo(Time(1_700_000), false);
        assert_eq!(flood.pace, Some(40.0));
        flood.tick(Time(1_800_000), 640.0, None, Span::ZERO);
        assert_eq!(flood.pace, None);
    }
}
