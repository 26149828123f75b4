//! *Grace* is extra patience for a node that is short of processor time. It is added to the silence after
//! which a link is given up.
//!
//! When a whole machine is overloaded, neighbours that give up on each other must exchange their tables
//! again, which overloads it further. So a node measures how late its own timers run and asks for grace in
//! its hellos, and both ends of each link allow for it. Grace slows the repair of a real failure
//! by as much, so a node that relays has it only on evidence.
//!
//! A node is busiest just after its start, before it could have measured anything. So it has some grace until
//! its restart gate opens, which costs nothing while it relays nothing.
//!
//! A change of topology is work for every node, in proportion to the size of the network. A host that already
//! runs late will then run far later, so it asks for grace before its first long stall.
//!
//! A hub, a node with very many links, cannot wait for its first stall either. All its neighbours would give
//! up on it together, and it would owe each of them a table. So it always asks for some grace. It says
//! that this is only a *precaution*, which puts off the end of a link's epoch, but not the repair of the traffic on it.

use super::liveness::{MOST_GRACE, TICK};
use crate::{Span, Time};

/// The grace of a node that has just started.
const AT_START: Span = Span::millis(1500);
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
/// Lateness up to this much foretells nothing. One long turn of the router itself can cause it.
const ORDINARY: Span = Span::millis(10);
/// While the routes settle, any more lateness counts once as grace for each so many destinations.
const DESTINATIONS_FOR_ONCE: u64 = 16;
/// A hub asks for this much grace for each link beyond [`FEW_LINKS`].
const PER_LINK: Span = Span::millis(2);
const FEW_LINKS: usize = 64;
/// The most grace that a hub asks for because of its links. With this much, its death is still noticed in
/// under a second.
const MOST_FOR_LINKS: Span = Span::millis(400);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Grace {
    /// When the node started, if it has not begun to relay since.
    started: Option<Time>,
    stalled: Time,
    level: Span,
    /// The grace for the work that a change of topology is about to bring.
    expected: Span,
    /// Packets that arrived since then may still be waiting to be read.
    pub unread_since: Option<Time>,
}

/// The grace that a node asks of its neighbours.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Asked {
    pub grace: Span,
    /// The host has given no sign of needing it.
    pub is_precaution: bool,
}

fn faded(level: Span, age: Span, half_life: Span) -> Span {
    Span(level.0 >> (age.0 / half_life.0).saturating_sub(KEPT_FOR).min(63))
}

impl Grace {
    pub fn new(now: Time) -> Self {
        Self { started: Some(now), stalled: now, level: Span::ZERO, expected: Span::ZERO, unread_since: None }
    }

    /// Call it when the node begins to relay.
    pub fn end_start(&mut self) {
        self.started = None;
    }

    /// Takes the host's recent `lateness`, and the number of destinations that news may be about to come for.
    pub fn expect_work(&mut self, lateness: Span, destinations: usize) {
        self.expected = ((lateness - ORDINARY) * destinations as u64 / DESTINATIONS_FOR_ONCE).min(AT_START);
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
        let starting = self.started.map_or(Span::ZERO, |at| faded(AT_START, now - at, HALF_LIFE_AT_START));
        let behind = (self.lag(now) * 2).min(MOST_GRACE);
        faded(self.level, now - self.stalled, HALF_LIFE).max(starting).max(self.expected).max(behind)
    }

    /// How far behind the host is in reading.
    pub fn lag(&self, now: Time) -> Span {
        self.unread_since.map_or(Span::ZERO, |since| now - since)
    }

    /// Whether the host is short of processor time, by more evidence than one stall.
    pub fn is_late(&self, now: Time) -> bool {
        faded(self.level, now - self.stalled, HALF_LIFE).max(self.expected) > FIRST_STALL
    }

    /// Whether a neighbour that asks for this much needs more than one stall or its many links would explain.
    pub fn shows_lateness(asked: Span) -> bool {
        asked > FIRST_STALL.max(MOST_FOR_LINKS)
    }

    /// The grace that a node with so many links asks of its neighbours.
    pub fn asked(&self, now: Time, links: usize) -> Asked {
        let for_links = (PER_LINK * links.saturating_sub(FEW_LINKS) as u64).min(MOST_FOR_LINKS);
        Asked { grace: self.at(now).max(for_links), is_precaution: self.at(now) < TICK }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_relays_has_grace_for_news_only_if_its_host_is_late_and_the_network_is_large() {
        let grace_ms = |lateness_ms, destinations| {
            let mut grace = Grace::new(Time(0));
            assert_eq!(grace.at(Time(0)), AT_START);
            grace.end_start();
            grace.expect_work(Span::millis(lateness_ms), destinations);
            grace.at(Time(0)).0 / 1000
        };
        assert_eq!(
            [(8, 1000), (26, 16), (26, 1000), (900, 1000)].map(|it| grace_ms(it.0, it.1)),
            [0, 16, 1000, 1500]
        );
    }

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
