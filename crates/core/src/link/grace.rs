//! *Grace* is extra patience for a node that is short of processor time. It is added to the silence after
//! which a link is given up.
//!
//! When a whole machine is overloaded, neighbours that give up on each other must exchange their tables
//! again, which overloads it further. So a node measures how late its own timers run and asks for grace in
//! its hellos, and both ends of each link allow for it. Grace slows the repair of a real failure
//! by as much, so a node that relays has it only on evidence.
//!
//! Most lateness is the control thread's alone. So a node may have a *stand-in*, which sends beats while that thread waits
//! for a core, and which earns a grace of its own only if the whole process stalls. Traffic leaves such a node as soon as
//! the stand-in's beats are missed. The rest of the grace puts off only the end of the epoch. The beats take time from a host
//! that lacks it, so a node promises them only while it carries data and has not lately needed them. They cover the onset
//! of an overload, and the whole grace covers the rest.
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

use super::liveness::{BEAT_LINGER, HELLO_INTERVAL, MOST_GRACE, MOST_PATIENCE, TICK};
use crate::{Span, Time};

/// A stand-in beats once the control thread has finished no turn for this long, and then as often as hellos leave.
pub const STAND_IN_GAP: Span = HELLO_INTERVAL;
/// After so long the control thread counts as hung. It would end all its epochs anyway.
pub const STANDS_IN_FOR: Span = Span(MOST_PATIENCE.0 + MOST_GRACE.0);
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
    earned: Earned,
    stand_in: Option<Earned>,
    /// Until when the stand-in's beats are promised, or were last.
    promised_until: Time,
    /// The grace for the work that a change of topology is about to bring.
    expected: Span,
    /// Packets that arrived since then may still be waiting to be read.
    pub unread_since: Option<Time>,
}

/// The grace that one thread's stalls have earned.
#[derive(Clone, Copy, Debug, Default)]
struct Earned {
    stalled: Time,
    level: Span,
}

/// The grace that a node asks of its neighbours.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Asked {
    pub grace: Span,
    /// The host has given no sign of needing it.
    pub is_precaution: bool,
    /// What the node's stand-in needs, if it has one.
    pub stand_in: Option<Span>,
}

impl Asked {
    /// The longest that the node may be silent for want of processor time, on a link that loses no beats.
    pub fn for_silence(&self) -> Span {
        self.stand_in.map_or(self.grace, |grace| self.grace.min(STAND_IN_GAP + grace))
    }
}

fn faded(level: Span, age: Span, half_life: Span) -> Span {
    Span(level.0 >> (age.0 / half_life.0).saturating_sub(KEPT_FOR).min(63))
}

impl Earned {
    fn at(&self, now: Time) -> Span {
        faded(self.level, now - self.stalled, HALF_LIFE)
    }

    /// `present` is all the grace that the thread has now.
    fn ran_late(&mut self, now: Time, late: Span, present: Span) {
        // The next stall may well be longer than this one, so the grace is several times the lateness. But a
        // single stall, however long, is no sign of a spell, so the grace can grow only in steps.
        let needed = ((late - HARMLESS) * 8).min(present * 2 + FIRST_STALL).min(MOST_GRACE);
        if needed > self.at(now) / 2 {
            *self = Self { stalled: now, level: needed.max(self.at(now)) };
        }
    }
}

impl Grace {
    pub fn new(now: Time) -> Self {
        let earned = Earned::default();
        Self {
            started: Some(now),
            earned,
            stand_in: None,
            promised_until: Time(0),
            expected: Span::ZERO,
            unread_since: None,
        }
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
        self.earned.ran_late(now, late, self.at(now));
    }

    /// Makes or withdraws the promise of the stand-in's beats, given the host's recent `lateness`.
    pub fn review_promise(&mut self, now: Time, lateness: Span, carries_data: bool) {
        let promises = carries_data && lateness < STAND_IN_GAP;
        self.promised_until = if promises { Time::NEVER } else { self.promised_until.min(now) };
    }

    /// Whether some neighbour may count on the stand-in's beats.
    pub fn needs_beats(&self, now: Time) -> bool {
        self.promised_until != Time(0) && now - self.promised_until < BEAT_LINGER
    }

    pub fn stand_in_ran_late(&mut self, now: Time, late: Span) {
        let earned = self.stand_in.get_or_insert_default();
        earned.ran_late(now, late, earned.at(now));
    }

    pub fn at(&self, now: Time) -> Span {
        let starting = self.started.map_or(Span::ZERO, |at| faded(AT_START, now - at, HALF_LIFE_AT_START));
        self.earned.at(now).max(starting).max(self.expected).max(self.for_lag(now))
    }

    fn for_lag(&self, now: Time) -> Span {
        (self.lag(now) * 2).min(MOST_GRACE)
    }

    /// The grace that this node itself needs, when it judges a neighbour's silence.
    pub fn own(&self, now: Time) -> Asked {
        let unread = self.for_lag(now).max(self.lag(now));
        let stand_in = self.stand_in.map(|earned| earned.at(now).max(unread));
        Asked { grace: self.at(now).max(unread), is_precaution: false, stand_in }
    }

    /// How far behind the host is in reading.
    fn lag(&self, now: Time) -> Span {
        self.unread_since.map_or(Span::ZERO, |since| now - since)
    }

    /// Whether the host is short of processor time, by more evidence than one stall.
    pub fn is_late(&self, now: Time) -> bool {
        self.earned.at(now).max(self.expected) > FIRST_STALL
    }

    /// Whether a neighbour that asks for this much needs more than one stall or its many links would explain.
    pub fn shows_lateness(asked: Span) -> bool {
        asked > FIRST_STALL.max(MOST_FOR_LINKS)
    }

    /// The grace that a node with so many links asks of its neighbours.
    pub fn asked(&self, now: Time, links: usize) -> Asked {
        let for_links = (PER_LINK * links.saturating_sub(FEW_LINKS) as u64).min(MOST_FOR_LINKS);
        let stand_in = self.stand_in.filter(|_| now < self.promised_until).map(|earned| earned.at(now));
        Asked { grace: self.at(now).max(for_links), is_precaution: self.at(now) < TICK, stand_in }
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
