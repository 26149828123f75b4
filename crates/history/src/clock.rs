//! Notices steps of the wall clock, after which this run's earlier entries have times by another clock.

use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::{Entry, Event};
use neap_core::Time;

use super::recall::SAME_CLOCK;

pub(crate) struct Clock {
    started: Time,
    /// The two clocks at the last look.
    seen: (Time, Timestamp),
}

impl Clock {
    pub fn new(now: Time, wall: Timestamp) -> Self {
        Self { started: now, seen: (now, wall) }
    }

    /// The entry for a step since the last look, if there was one.
    pub fn look(&mut self, now: Time, wall: Timestamp) -> Option<Entry> {
        let since = |then: Time| SignedDuration::from_micros((now - then).0 as i64);
        let (then, wall_then) = std::mem::replace(&mut self.seen, (now, wall));
        let step = wall.duration_since(wall_then) - since(then);
        let event =
            Event::ClockStep { by_s: step.as_secs_f64(), uptime_s: since(self.started).as_secs_f64() };
        (step.abs() >= SAME_CLOCK).then_some(Entry { time: wall, tunnel: None, node: None, event })
    }
}

#[cfg(test)]
mod tests {
    use neap_core::Span;

    use super::*;

    #[test]
    fn a_step_either_way_is_told_once_and_a_drift_is_not() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let mut clock = Clock::new(Time(0), at(1000));
        let mut look = |uptime, wall| clock.look(Time(0) + Span::secs(uptime), at(wall)).map(|it| it.event);
        assert_eq!([look(1000, 2001), look(2000, 3002), look(3000, 4003)], [None, None, None]);
        assert_eq!(look(3005, 4608), Some(Event::ClockStep { by_s: 600.0, uptime_s: 3005.0 }));
        assert_eq!(look(3010, 4613), None);
        assert_eq!(look(3015, 4608), Some(Event::ClockStep { by_s: -10.0, uptime_s: 3015.0 }));
    }
}
