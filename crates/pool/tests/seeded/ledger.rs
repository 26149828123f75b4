//! All seats that gateways have given and servers have been confirmed. It knows nothing of any roll.

use std::sync::Arc;

use neap_core::{Span, Time};
use neap_pool::Seat;

use crate::{GONE_AFTER, POLICIES};

/// Nodes count silence in steps, and a reply takes a while to arrive.
const LEEWAY: Span = Span::millis(2500);

struct Entry {
    seat: Arc<Seat>,
    given: Time,
    /// When it last had a route. Until then it is when it was given, once its join has been confirmed.
    alive: Option<Time>,
    is_given_up: bool,
    /// Its id or name has been another's while it had no place.
    is_replaced: bool,
}

pub struct Ledger {
    /// No partition and no old or empty disk excuses anything.
    pub is_strict: bool,
    /// That of the latest policy.
    pub version: usize,
    /// Since when all gateways have reached each other.
    whole_since: Time,
    entries: Vec<Entry>,
}

fn have_one_name(a: &Seat, b: &Seat) -> bool {
    a.pass.name.to_lowercase() == b.pass.name.to_lowercase()
}

fn are_rivals(a: &Seat, b: &Seat) -> bool {
    a != b && (a.id == b.id || have_one_name(a, b))
}

impl Entry {
    fn has_its_place(&self, now: Time) -> bool {
        !self.is_given_up && !self.is_replaced && self.alive.is_some_and(|it| now - it + LEEWAY < GONE_AFTER)
    }
}

impl Ledger {
    pub fn new(is_strict: bool) -> Self {
        Self { is_strict, version: 1, whole_since: Time(0), entries: Vec::new() }
    }

    fn entry(&mut self, seat: &Seat) -> &mut Entry {
        self.entries.iter_mut().find(|it| *it.seat == *seat).expect("a gateway has given it")
    }

    pub fn note_gateways(&mut self, now: Time, are_joined: bool) {
        self.whole_since = if are_joined { self.whole_since } else { now };
    }

    /// A former holder may get back in by a gateway that has not heard of its successor, if the one that gave that is away.
    pub fn note_life(&mut self, now: Time, seat: &Seat) {
        for rival in self.entries.iter_mut().filter(|it| it.seat.id == seat.id && *it.seat != *seat) {
            let is_known = self.is_strict && rival.given > self.whole_since;
            assert!(!is_known || !rival.has_its_place(now), "the id {} is used beside its holder", seat.id);
            rival.is_replaced = true;
        }
        self.entry(seat).alive = Some(now);
    }

    pub fn note_given_up(&mut self, seat: &Seat) {
        self.entry(seat).is_given_up = true;
    }

    /// A node has this seat in its roll.
    pub fn note_given(&mut self, now: Time, seat: &Arc<Seat>) {
        for entry in self.entries.iter_mut().filter(|it| are_rivals(&it.seat, seat)) {
            entry.is_replaced |= !entry.has_its_place(now);
        }
        if self.entries.iter().any(|it| it.seat == *seat) {
            return;
        }
        let holders = self
            .entries
            .iter()
            .filter(|it| self.is_strict && it.has_its_place(now) && it.seat.pass != seat.pass);
        let holders = Vec::from_iter(holders.map(|it| &it.seat));
        assert!(holders.iter().all(|it| it.id != seat.id), "the id {} is given twice", seat.id);
        if now - self.whole_since > GONE_AFTER / 2 {
            let pool = seat.pool(&POLICIES[self.version - 1]).unwrap();
            let count = holders.iter().filter(|it| it.pass.invitation.pool == pool.name).count();
            assert!(count < pool.size.into(), "{} is given in a full pool", seat.id);
            assert!(
                holders.iter().all(|it| !have_one_name(it, seat)),
                "the name {} is given twice",
                seat.pass.name
            );
        }
        self.entries.push(Entry {
            seat: seat.clone(),
            given: now,
            alive: None,
            is_given_up: false,
            is_replaced: false,
        });
    }

    pub fn note_confirmed(&mut self, seat: &Seat, is_by_join: bool) {
        let entry = self.entry(seat);
        entry.alive = if is_by_join { Some(entry.given) } else { entry.alive };
    }

    /// The server has been told that the seat is no longer its own.
    pub fn note_lost(&mut self, now: Time, seat: &Seat) {
        let (has_rival, is_strict) =
            (self.entries.iter().any(|it| are_rivals(&it.seat, seat)), self.is_strict);
        let entry = self.entry(seat);
        let had_its_place = entry.has_its_place(now);
        if !std::mem::replace(&mut entry.is_given_up, true) {
            assert!(
                has_rival,
                "the id {} is lost, though neither it nor its name was given to another",
                seat.id
            );
            assert!(!is_strict || !had_its_place, "the id {} is lost before its time", seat.id);
        }
    }
}
