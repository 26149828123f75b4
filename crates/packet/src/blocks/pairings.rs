//! Gives each class of each tenant a number of its own in stamps, so that their packets are in separate blocks.
//!
//! The egress only repeats a stamp's number, so nobody else need know what it stands for. The lowest free number is
//! given first, as one over 255 takes another byte in each packet, and a full packet has none to spare.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use neap_core::{Span, Time};
use parking_lot::Mutex;

use super::sent::AWAITED_FOR;
use super::table::SHARED_NUMBER;
use crate::class::ClassId;
use crate::tenant::{Tenancy, name_key};

/// Packets of no tenant have their class's own number if it is below this, and cost nothing here.
const FIRST: u16 = 64;
/// A thread asks for a number again after this long, which shows that it is still in use.
const CACHED_FOR: Span = AWAITED_FOR;
/// This long after it was last asked for, neither end knows a number's blocks any more.
const FREE_AFTER: Span = Span(CACHED_FOR.0 + 3 * AWAITED_FOR.0);

/// Stands for a tenant's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TenantKey(u64);

impl TenantKey {
    pub fn of(name: &str) -> Self {
        Self(name_key(name))
    }
}

/// A class's number, and the tenant if there is one.
type Pair = (u16, Option<TenantKey>);

#[derive(Default)]
struct Numbers {
    /// Each pair's number, and when that was last asked for.
    given: BTreeMap<Pair, (u16, Time)>,
    /// The pair that last had each number from [`FIRST`] on.
    pairs: Vec<Pair>,
    free: BTreeSet<u16>,
    next_sweep: Time,
}

#[derive(Default)]
pub struct Pairings(Mutex<Numbers>);

impl Pairings {
    #[cold]
    fn number(&self, now: Time, pair: Pair) -> u16 {
        let Numbers { given, pairs, free, .. } = &mut *self.0.lock();
        let unused = Some(FIRST + pairs.len() as u16).filter(|&it| it < SHARED_NUMBER);
        let number = given.get(&pair).map(|it| it.0).or_else(|| free.pop_first()).or(unused);
        let Some(number) = number else { return SHARED_NUMBER };
        match pairs.get_mut(usize::from(number - FIRST)) {
            Some(place) => *place = pair,
            None => pairs.push(pair),
        }
        given.insert(pair, (number, now));
        number
    }

    /// The number of the class that an [`Outcome`](super::Outcome)'s number stands for, and the tenant if there is one.
    /// The class is `u16::MAX` if several share the number.
    pub fn meaning(&self, number: u16) -> (u16, Option<TenantKey>) {
        let Some(index) = number.checked_sub(FIRST) else { return (number, None) };
        self.0.lock().pairs.get(usize::from(index)).copied().unwrap_or((u16::MAX, None))
    }

    /// Frees the numbers that have long had no packet, if that is due. It then gives the tenants that still have any.
    pub fn sweep(&self, now: Time) -> Option<BTreeSet<TenantKey>> {
        let Numbers { given, free, next_sweep, .. } = &mut *self.0.lock();
        (now >= *next_sweep).then(|| {
            *next_sweep = now + CACHED_FOR;
            free.extend(given.extract_if(.., |_, (_, asked)| now - *asked >= FREE_AFTER).map(|it| it.1.0));
            given.keys().filter_map(|it| it.1).collect()
        })
    }
}

/// The numbers that one thread has lately used.
#[derive(Default)]
pub(crate) struct KnownPairings {
    numbers: HashMap<Pair, u16>,
    until: Time,
}

impl KnownPairings {
    #[inline]
    pub fn number(&mut self, all: &Pairings, now: Time, (tenancy, class): (Tenancy, ClassId)) -> u16 {
        if tenancy.is_none() && class.number() < FIRST {
            return class.number();
        }
        if now >= self.until {
            *self = Self { numbers: HashMap::default(), until: now + CACHED_FOR };
        }
        let pair = (class.number(), (!tenancy.is_none()).then_some(TenantKey(tenancy.key)));
        *self.numbers.entry(pair).or_insert_with(|| all.number(now, pair))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whose(tenant: &str, class: u16) -> (Tenancy, ClassId) {
        let mut tenancy = Tenancy::NONE;
        tenancy.key = name_key(tenant);
        (tenancy, ClassId(u32::from(class) << 3))
    }

    #[test]
    fn a_number_keeps_its_meaning_while_it_is_used_and_ever_new_tenants_get_one_of_a_byte() {
        let (all, mut known) = (Pairings::default(), KnownPairings::default());
        let steady = known.number(&all, Time(0), whose("steady", 2));
        for minute in 0..100 {
            let now = Time(0) + Span::secs(60 * minute);
            for (name, class) in (0..30).map(|it| (format!("t{minute}-{}", it / 2), it % 2)) {
                let number = known.number(&all, now, whose(&name, class));
                assert!(number < 256 && all.meaning(number) == (class, Some(TenantKey::of(&name))));
            }
            assert_eq!(known.number(&all, now, whose("steady", 2)), steady);
            assert!(all.sweep(now).unwrap().contains(&TenantKey::of("steady")));
        }
    }

    #[test]
    fn pairs_that_find_no_room_share_a_number_that_names_nobody() {
        let (all, mut known) = (Pairings::default(), KnownPairings::default());
        let numbers = (0..40_000).map(|it| known.number(&all, Time(0), whose(&it.to_string(), 0)));
        assert_eq!(numbers.filter(|&it| it != SHARED_NUMBER).count(), usize::from(SHARED_NUMBER - FIRST));
        assert_eq!(all.meaning(SHARED_NUMBER), (u16::MAX, None));
    }
}
