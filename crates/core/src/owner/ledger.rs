//! Changes of load that have been agreed, and may or may not show in the measured load yet.
//!
//! Each entry keeps the load that was measured when it was agreed. That load, plus this entry's change and
//! all later ones, is the load to expect however many of them have been carried out since. So no change is
//! counted twice or missed.

use std::collections::VecDeque;

use crate::{NodeId, Rate, Span, Time};

/// How long a grant reserves its room: long enough for the ingress to finish its negotiation, and for its
/// traffic to show in the load.
pub(crate) const GRANT_LASTS: Span = Span::millis(2500);
/// How long released load is expected to leave. It is shorter than a grant, because a release that is not
/// carried out prolongs an overload.
pub(crate) const RELEASE_LASTS: Span = Span::millis(1500);
/// How long a move that has been made takes to show in the measured load.
const SHOWS_WITHIN: Span = Span::millis(300);
/// Bounds the memory that other nodes can fill with claims and offers.
const MOST_ENTRIES: usize = 8192;

/// Names an agreement: the ingress, and the claim's ticket for a grant or the destination's id for a release.
pub(super) type Key = (NodeId, u16);

#[derive(Clone, Copy, Debug)]
struct Entry {
    key: Key,
    change: f64,
    /// The measured load when the change was agreed.
    before: f64,
    until: Time,
    /// When the ingress reported that it had carried out the change, or [`Time::NEVER`].
    done: Time,
}

/// A list of agreed changes, which are either all rises or all falls. They may be rates or numbers of flows.
#[derive(Clone, Debug, Default)]
pub(super) struct Ledger(VecDeque<Entry>);

impl Ledger {
    fn outcomes(&self) -> impl Iterator<Item = f64> {
        self.0.iter().rev().scan(0.0, |sum, entry| {
            *sum += entry.change;
            Some(entry.before + *sum)
        })
    }

    /// The load once all the rises have happened, given that it is `load` now.
    pub fn highest(&self, load: Rate) -> Rate {
        self.outcomes().fold(load, f64::max)
    }

    /// The load once all the falls have happened, given that it is `load` now.
    pub fn lowest(&self, load: Rate) -> Rate {
        self.outcomes().fold(load, f64::min)
    }

    /// Raises each entry's starting load to `load`, since other traffic may have come while the falls were awaited.
    pub fn raise(&mut self, load: Rate) {
        self.0.iter_mut().for_each(|entry| entry.before = entry.before.max(load));
    }

    pub fn ingresses(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|entry| entry.key.0)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_ENTRIES
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn enter(&mut self, now: Time, key: Key, before: f64, change: f64) {
        self.0.push_back(Entry {
            key,
            change,
            before,
            until: now + if change < 0.0 { RELEASE_LASTS } else { GRANT_LASTS },
            done: Time::NEVER,
        });
    }

    /// Shrinks the latest agreement under this key to at most `size`. A size of zero removes it. Returns by how much it
    /// has shrunk.
    pub fn amend(&mut self, key: Key, size: f64) -> f64 {
        let Some(at) = self.0.iter().rposition(|entry| entry.key == key) else { return 0.0 };
        let cut = (self.0[at].change.abs() - size).max(0.0);
        self.0[at].change = self.0[at].change.clamp(-size, size);
        if size == 0.0 {
            self.0.remove(at);
        }
        cut
    }

    /// Notes that the latest agreement under this key has been carried out.
    pub fn complete(&mut self, now: Time, key: Key) {
        self.0.iter_mut().rfind(|entry| entry.key == key).into_iter().for_each(|entry| entry.done = now);
    }

    /// Whether all the falls show in the measured load, so that keeping them would only hide other changes.
    /// The measured load follows a fall at once only if it has halved. Smaller falls are left to expire.
    pub fn is_carried_out(&self, now: Time) -> bool {
        let halved = |first: &Entry| self.lowest(first.before) < first.before / 2.0;
        self.0.front().is_some_and(halved) && self.0.iter().all(|entry| now - entry.done >= SHOWS_WITHIN)
    }

    /// Whether `load` includes nearly all of the rises. It first lowers each entry's starting load to `load`,
    /// since other traffic may have left meanwhile.
    pub fn is_taken_up(&mut self, load: Rate) -> bool {
        self.0.iter_mut().for_each(|entry| entry.before = entry.before.min(load));
        self.0
            .front()
            .is_some_and(|first| load - first.before > 0.95 * (self.highest(first.before) - first.before))
    }

    pub fn expire(&mut self, now: Time) {
        while self.0.pop_front_if(|entry| entry.until <= now).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_is_counted_once_whether_or_not_it_has_been_taken_up() {
        let mut ledger = Ledger::default();
        ledger.enter(Time(0), (NodeId(1), 0), 50.0, 10.0);
        ledger.enter(Time(1), (NodeId(2), 0), 50.0, 20.0);
        assert_eq!([50.0, 60.0, 80.0, 90.0].map(|load| ledger.highest(load)), [80.0, 80.0, 80.0, 90.0]);
        ledger.amend((NodeId(2), 0), 5.0);
        assert_eq!(ledger.highest(50.0), 65.0);
        ledger.expire(Time(1) + GRANT_LASTS);
        assert_eq!(ledger.highest(50.0), 50.0);
    }
}
