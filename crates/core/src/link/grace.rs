//! Extra patience for a node that is short of processor time.
//!
//! When a whole machine is overloaded, neighbours that give up on each other must exchange their tables again,
//! which overloads it further. So a node measures how late its own timers run, says so in its hellos, and both
//! ends of each link allow for it. A node is busiest just after its start, before it could have measured that.
//!
//! A hub cannot wait for its first stall either: all its neighbours would give up on it together, and it would owe
//! each of them a table. So it always asks for some.

use crate::{Span, Time};

const AT_START: Span = Span::millis(1500);
/// With this, a dead neighbour is still found in five seconds.
pub(crate) const MOST_GRACE: Span = Span::secs(3);
/// Grace lasts this many half-lives before it begins to fade.
const KEPT_FOR: u64 = 3;
const HALF_LIFE_AT_START: Span = Span::secs(1);
/// Stalls come in spells, and the long ones are rare.
const HALF_LIFE: Span = Span::secs(4);
/// The most that a stall out of the blue earns.
const FIRST_STALL: Span = Span::millis(300);
/// Lateness that the ordinary patience absorbs.
const HARMLESS: Span = Span::millis(20);
/// A hub asks for this much for each link beyond the first few, and so little in all that its death costs under a second.
const PER_LINK: Span = Span::millis(2);
const FEW_LINKS: usize = 64;
const MOST_FOR_LINKS: Span = Span::millis(400);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Grace {
    started: Time,
    stalled: Time,
    level: Span,
}

fn faded(level: Span, age: Span, half_life: Span) -> Span {
    Span(level.0 >> (age.0 / half_life.0).saturating_sub(KEPT_FOR).min(63))
}

impl Grace {
    pub fn new(now: Time) -> Self {
        Self { started: now, stalled: now, level: Span::ZERO }
    }

    pub fn ran_late(&mut self, now: Time, late: Span) {
        // The next stall may well be longer than this one. But one alone, however long, is no sign of a spell.
        let needed = ((late - HARMLESS) * 8).min(self.at(now) * 2 + FIRST_STALL).min(MOST_GRACE);
        let level = faded(self.level, now - self.stalled, HALF_LIFE);
        if needed > level / 2 {
            (self.stalled, self.level) = (now, needed.max(level));
        }
    }

    pub fn at(&self, now: Time) -> Span {
        faded(AT_START, now - self.started, HALF_LIFE_AT_START).max(faded(
            self.level,
            now - self.stalled,
            HALF_LIFE,
        ))
    }

    /// What a node with so many links asks of its neighbours.
    pub fn asked(&self, now: Time, links: usize) -> Span {
        self.at(now).max((PER_LINK * links.saturating_sub(FEW_LINKS) as u64).min(MOST_FOR_LINKS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_earns_little_and_a_spell_of_them_earns_the_most() {
        let mut grace = Grace::new(Time(0));
        let at = |second: u64| Time(0) + Span::secs(second);
        grace.ran_late(at(100), Span::secs(1));
        assert_eq!(grace.at(at(100)), FIRST_STALL);
        (101..104).for_each(|second| grace.ran_late(at(second), Span::secs(1)));
        assert_eq!(grace.at(at(104)), MOST_GRACE);
        assert_eq!(grace.at(at(300)), Span::ZERO);
    }
}
