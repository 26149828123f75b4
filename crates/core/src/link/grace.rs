//! *Grace* is extra patience for a node that is short of processor time. It is added to the silence after
//! which a link is given up.
//!
//! When a whole machine is overloaded, neighbours that give up on each other must exchange their tables
//! again, which overloads it further. So a node measures how late its own timers run and asks for grace in
//! its hellos, and both ends of each link allow for it. A node is busiest just after its start, before it
//! could have measured anything, so it starts with some grace.
//!
//! A hub, a node with very many links, cannot wait for its first stall either. All its neighbours would give
//! up on it together, and it would owe each of them a table. So it always asks for some grace.

use crate::{Span, Time};

/// The grace of a node that has just started.
const AT_START: Span = Span::millis(1500);
/// The most grace that a node may have. Even with this much, a dead neighbour is found within five seconds.
pub(crate) const MOST_GRACE: Span = Span::secs(3);
/// Grace stays whole for this many half-lives before it begins to fade.
const KEPT_FOR: u64 = 3;
const HALF_LIFE_AT_START: Span = Span::secs(1);
/// The half-life of the grace that a stall earns. It is long because stalls come in spells, in which the long
/// ones are rare.
const HALF_LIFE: Span = Span::secs(4);
/// The most grace that a stall earns for a node that has none.
const FIRST_STALL: Span = Span::millis(300);
/// A timer that runs late by up to this much earns no grace, because the ordinary patience covers it.
const HARMLESS: Span = Span::millis(20);
/// A hub asks for this much grace for each link beyond [`FEW_LINKS`].
const PER_LINK: Span = Span::millis(2);
const FEW_LINKS: usize = 64;
/// The most grace that a hub asks for because of its links. With this much, its death is still noticed in
/// under a second.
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
        // The next stall may well be longer than this one, so the grace is several times the lateness. But a
        // single stall, however long, is no sign of a spell, so the grace can grow only in steps.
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

    /// The grace that a node with so many links asks of its neighbours.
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
