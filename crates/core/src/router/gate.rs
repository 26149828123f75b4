//! The *restart gate*. A node that has just started, or has lost all its neighbours, knows no routes. So it
//! relays nothing and announces only itself until it has heard its neighbours' tables.
//!
//! Its waits count from when the first neighbour answers. Until then the node may have had no network at all,
//! so the others' silence says nothing about them.
//!
//! A wait runs out so that one bad tunnel cannot keep a node from relaying. But when either host is short of processor
//! time, a missing table says nothing about the tunnel, so the gate waits longer. Safe restart ranks above Repair. This host
//! knows how much time it has lost, so its own stalls lengthen the wait only in proportion. A neighbour
//! sends its table before its routine work, so one that has time for hello after hello has had time for that too.

use std::collections::BTreeMap;

use crate::link::WAIT_FOR_SIGN_OF_LIFE;
use crate::{LinkId, Span, Time};

/// What a neighbour's host needs to answer a call.
const TIME_TO_ANSWER: Span = Span::millis(10);
/// The longest that the gate waits for the table of a neighbour that is alive. A table usually takes under a
/// second, but a slow or flooded tunnel needs several. The promise of Repair allows 10 s in all.
const WAIT_FOR_TABLE: Span = Span::secs(6);
/// The same while either host is late, and the neighbour goes on giving signs of life.
const WAIT_FOR_LATE_TABLE: Span = Span::secs(60);
/// After so many hellos without any new segment, it is the tunnel that holds up a late neighbour's table. They take
/// longer than a lost segment waits for its repeat.
const IDLE_HELLOS: u8 = 8;
/// A stall counts twice, because whatever holds up this host may hold up the neighbour for as long.
const STALL_WEIGHT: u64 = 2;

/// What the gate must know of a link.
#[derive(Clone, Copy)]
pub(crate) struct Awaited {
    pub link: LinkId,
    /// Its neighbour's whole table has arrived.
    pub is_synced: bool,
    pub is_neighbour_late: bool,
}

/// What has happened since the gate last closed.
#[derive(Clone, Default)]
pub(crate) struct Gate {
    /// When the first epoch began.
    first_answer: Option<Time>,
    /// The links that have given a sign of life since then, even outside an epoch, and when each last did.
    alive: BTreeMap<LinkId, Time>,
    /// For each link, the hellos that have come inside an epoch since its stream last made progress.
    idle_hellos: BTreeMap<LinkId, u8>,
    /// How long this host has been stalled since then, in all.
    stalled: Span,
    /// For some links, another to the same neighbour. A table that comes by that one counts for both.
    pub stand_ins: BTreeMap<LinkId, LinkId>,
    /// The links that the last run had found dead and that have been silent since, each with its last round trip. Such a
    /// neighbour may have come back just now, so it gets the time to answer once.
    pub dead: BTreeMap<LinkId, Span>,
}

impl Gate {
    /// Notes a sign of life on the link, and whether the link is now in an epoch.
    pub fn hear(&mut self, now: Time, link: LinkId, in_epoch: bool) {
        self.dead.remove(&link);
        self.first_answer = self.first_answer.or(in_epoch.then_some(now));
        self.alive.extend(self.first_answer.and(Some((link, now))));
    }

    /// Notes a hello from a neighbour that is inside the link's epoch.
    pub fn hear_hello(&mut self, link: LinkId) {
        let count = self.idle_hellos.entry(link).or_default();
        *count = count.saturating_add(1);
    }

    /// Notes that the link's next segment has come. A tunnel that has once held its stream up stays to blame, since
    /// each new epoch may begin with a short segment that passes.
    pub fn hear_segment(&mut self, link: LinkId) {
        self.idle_hellos.get_mut(&link).into_iter().filter(|it| **it < IDLE_HELLOS).for_each(|it| *it = 0);
    }

    /// Notes that this host has just been stalled for so long.
    pub fn note_stall(&mut self, length: Span) {
        if self.first_answer.is_some() {
            self.stalled = self.stalled + length;
        }
    }

    /// Whether the gate may open. `lateness` is the grace that this host has earned by being late. However long the gate has
    /// waited, it needs the table of at least one neighbour.
    pub fn may_open(
        &self,
        now: Time,
        lateness: Span,
        mut links: impl Iterator<Item = Awaited> + Clone,
    ) -> bool {
        let waited = self.first_answer.map_or(Span::ZERO, |since| now - since);
        let patience = WAIT_FOR_SIGN_OF_LIFE + lateness;
        let wait = |it: Awaited| match self.alive.get(&it.link) {
            None => self.dead.get(&it.link).map_or(patience, |&round_trip| {
                patience.min(round_trip + Span(round_trip.0 / 4) + TIME_TO_ANSWER + lateness)
            }),
            Some(&heard) if now - heard >= patience => WAIT_FOR_TABLE,
            Some(_) if it.is_neighbour_late && self.idle_hellos.get(&it.link) < Some(&IDLE_HELLOS) => {
                WAIT_FOR_LATE_TABLE
            }
            Some(_) => (WAIT_FOR_TABLE + self.stalled * STALL_WEIGHT).min(WAIT_FOR_LATE_TABLE),
        };
        links.clone().any(|it| it.is_synced) && links.all(|it| it.is_synced || waited >= wait(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which the gate opens, beside a neighbour that sends no table and gives signs of life for so long.
    /// This host has such a stall in every second.
    fn opens_at(alive_for_s: u64, stall: Span, is_neighbour_late: bool) -> Option<u64> {
        let (mut gate, lateness) = (Gate::default(), (stall * 20).min(Span::secs(2)));
        let links = [0, 1].map(|it| Awaited { link: LinkId(it), is_synced: it == 0, is_neighbour_late });
        (0..100).find(|&second| {
            let now = Time(0) + Span::secs(second);
            gate.note_stall(stall);
            gate.hear(now, LinkId(u16::from(second < alive_for_s)), true);
            gate.may_open(now, lateness, links.into_iter())
        })
    }

    #[test]
    fn lateness_has_the_gate_wait_long_only_for_a_neighbour_that_stays_alive() {
        let opens =
            |stall_ms, is_late| [0, 10, 100].map(|it| opens_at(it, Span::millis(stall_ms), is_late).unwrap());
        assert_eq!(
            [opens(0, false), opens(500, false), opens(0, true)],
            [[3, 6, 6], [5, 14, 60], [3, 12, 60]]
        );
        assert_eq!(opens(100, false), [5, 8, 8]);
    }
}
