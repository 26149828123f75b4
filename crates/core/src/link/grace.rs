//! Extra patience for a node that is short of processor time.
//!
//! When a whole machine is overloaded, neighbours that give up on each other must exchange their tables again,
//! which overloads it further. So a node measures how late its own timers run, says so in its hellos, and both
//! ends of each link allow for it. A node is busiest just after its start, before it could have measured that.

use crate::{Span, Time};

const AT_START: Span = Span::millis(1500);
/// With this, a dead neighbour is still found in five seconds.
pub(crate) const MOST_GRACE: Span = Span::secs(3);
const KEPT_FOR: Span = Span::secs(3);
const HALF_LIFE: Span = Span::secs(1);
/// Lateness that the ordinary patience absorbs.
const HARMLESS: Span = Span::millis(20);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Grace {
    level: Span,
    fades_from: Time,
}

impl Grace {
    pub fn new(now: Time) -> Self {
        Self { level: AT_START, fades_from: now + KEPT_FOR }
    }

    pub fn ran_late(&mut self, now: Time, late: Span) {
        // The next stall may well be longer than this one.
        let needed = ((late - HARMLESS) * 8).min(MOST_GRACE);
        if needed > self.at(now) / 2 {
            *self = Self { level: needed.max(self.at(now)), fades_from: now + KEPT_FOR };
        }
    }

    pub fn at(&self, now: Time) -> Span {
        Span(self.level.0 >> ((now - self.fades_from).0 / HALF_LIFE.0).min(63))
    }
}
