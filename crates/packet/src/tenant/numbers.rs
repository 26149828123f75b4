//! The numbers that stand for tenants in data headers. Nodes that have the same tenants give them the same numbers,
//! whatever their names and order.
//!
//! A number is a hash of the tenant's lowest address, or else of its lowest VNI, so it outlasts most edits. Of tenants
//! with one hash, the lowest keeps it and the others take the next free numbers. Relays use a number only to share a
//! full tunnel, so a wrong one can cost a tenant its share, but lets no packet through.

use std::num::NonZeroU16;

use foldhash::HashMap;

use super::definition::Tenant;
use crate::ip::mix;
use crate::ranges::Ranges;

#[derive(Default)]
pub(super) struct Numbers {
    /// By the tenants' positions.
    numbers: Vec<Option<NonZeroU16>>,
    positions: HashMap<NonZeroU16, usize>,
}

impl Numbers {
    pub fn new(tenants: &[Tenant]) -> Self {
        let lowest = |it: &Tenant| {
            Ranges::of_prefixes(&it.prefixes).edges().chain(Ranges::of(&it.vnis).edges()).next()
        };
        let mut order: Vec<_> = tenants.iter().map(lowest).zip(0..).collect();
        order.sort_unstable();
        let mut this = Self { numbers: vec![None; tenants.len()], positions: HashMap::default() };
        for (lowest, position) in order {
            let hash = lowest.map_or(0, |it| mix(mix(mix(0, (it >> 64) as u64), it as u64), 0)) as u16;
            let mut candidates = (hash..=u16::MAX).chain(0..hash).filter_map(NonZeroU16::new);
            this.numbers[position] = candidates.find(|it| !this.positions.contains_key(it));
            this.positions.extend(this.numbers[position].map(|number| (number, position)));
        }
        this
    }

    pub fn of(&self, position: usize) -> Option<NonZeroU16> {
        self.numbers[position]
    }

    /// The position of the tenant that has this number.
    pub fn tenant(&self, number: NonZeroU16) -> Option<usize> {
        self.positions.get(&number).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tenant(name: &str, prefix: &str) -> Tenant {
        let prefixes = vec![prefix.parse().unwrap()];
        Tenant {
            name: name.into(),
            prefixes,
            vnis: Vec::new(),
            weight: 1,
            may_reach: Vec::new(),
            within: Vec::new(),
        }
    }

    #[test]
    fn thousands_of_tenants_each_have_their_own_number_whatever_their_names_and_order() {
        let all = |name| (0..4000).map(move |n| tenant(name, &format!("10.{}.{}.0/24", n / 256, n % 256)));
        let (forward, backward): (Vec<_>, Vec<_>) = (all("a").collect(), all("b").rev().collect());
        let (forward, backward) = (Numbers::new(&forward), Numbers::new(&backward));
        for position in 0..4000 {
            assert_eq!(backward.tenant(forward.of(position).unwrap()), Some(3999 - position));
        }
    }

    /// Nodes of different versions must agree.
    #[test]
    fn the_numbers_are_pinned() {
        let numbers = Numbers::new(&[tenant("a", "10.1.0.0/16"), tenant("b", "fd01::/32")]);
        assert_eq!([0, 1].map(|position| numbers.of(position).unwrap().get()), [49043, 20649]);
    }
}
