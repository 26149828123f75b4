//! Finds the prefixes around an address, with a hash table for each length that is in use.
//!
//! An overlay has few lengths, so this takes a few probes where a trie would take a step for each few bits of a /64.
//!
//! A large table is split into pages, which its copies share. So a change copies one page for the next snapshot, and the
//! forwarding thread that drops the last one frees no more than that.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use ipnet::IpNet;
use smallvec::SmallVec;

/// The pages of a level have at most so many prefixes on average.
const PAGE: usize = 1024;

/// The prefixes of one length, by their bits. The hashes are seeded at random, since other nodes choose the keys.
#[derive(Clone, Debug)]
struct Level<T> {
    length: u8,
    mask: u128,
    /// Their number is a power of two.
    pages: SmallVec<[Arc<HashMap<u128, T>>; 1]>,
    paging: RandomState,
    count: usize,
}

impl<T> Level<T> {
    fn new(length: u8, mask: u128, pages: usize) -> Self {
        let pages = (0..pages).map(|_| Arc::default()).collect();
        Self { length, mask, pages, paging: RandomState::default(), count: 0 }
    }

    #[inline]
    fn page_of(&self, bits: u128) -> usize {
        match self.pages.len() {
            1 => 0,
            pages => self.paging.hash_one(bits) as usize & (pages - 1),
        }
    }

    #[inline]
    fn get(&self, bits: u128) -> Option<&T> {
        self.pages[self.page_of(bits)].get(&bits)
    }
}

impl<T: Clone> Level<T> {
    fn set(&mut self, bits: u128, value: Option<T>) -> Option<T> {
        let index = self.page_of(bits);
        let page = Arc::make_mut(&mut self.pages[index]);
        self.count += usize::from(value.is_some());
        let old = match value {
            Some(value) => page.insert(bits, value),
            None => page.remove(&bits),
        };
        self.count -= usize::from(old.is_some());
        page.shrink_to(4 * page.len());
        old
    }

    /// Deals the prefixes out anew, if their number has come to need more pages, or far fewer.
    fn fit_pages(&mut self) {
        let wanted = self.count.div_ceil(PAGE).next_power_of_two();
        if !(wanted..=4 * wanted).contains(&self.pages.len()) {
            let old = std::mem::replace(self, Self::new(self.length, self.mask, wanted));
            for (bits, value) in old.pages.into_iter().flat_map(Arc::unwrap_or_clone) {
                self.set(bits, Some(value));
            }
        }
    }
}

/// The levels of IPv4 and of IPv6, each from the shortest on. None is empty.
#[derive(Clone, Debug)]
pub(crate) struct PrefixMap<T>([Vec<Level<T>>; 2]);

/// Which list of levels an address belongs to, and its bits, from the top.
#[inline]
fn split(address: IpAddr) -> (usize, u128) {
    match address {
        IpAddr::V4(address) => (0, u128::from(address.to_bits()) << 96),
        IpAddr::V6(address) => (1, address.to_bits()),
    }
}

impl<T> PrefixMap<T> {
    /// The length and value of each prefix around the address, the widest first.
    #[inline]
    pub fn cover(&self, address: IpAddr) -> impl DoubleEndedIterator<Item = (u8, &T)> {
        let (family, bits) = split(address);
        self.0[family].iter().filter_map(move |level| Some((level.length, level.get(bits & level.mask)?)))
    }

    #[inline]
    pub fn longest(&self, address: IpAddr) -> Option<(u8, &T)> {
        self.cover(address).next_back()
    }

    /// Gives the prefix this value or none, and returns what it had.
    pub fn set(&mut self, prefix: IpNet, value: Option<T>) -> Option<T>
    where
        T: Clone,
    {
        let ((family, bits), length) = (split(prefix.network()), prefix.prefix_len());
        let levels = &mut self.0[family];
        let index = levels.binary_search_by_key(&length, |level| level.length).unwrap_or_else(|index| {
            levels.insert(index, Level::new(length, split(prefix.netmask()).1, 1));
            index
        });
        let old = levels[index].set(bits, value);
        levels[index].fit_pages();
        if levels[index].count == 0 {
            levels.remove(index);
        }
        old
    }
}

impl<T> Default for PrefixMap<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl FromIterator<IpNet> for PrefixMap<()> {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        let mut set = Self::default();
        prefixes.into_iter().for_each(|prefix| _ = set.set(prefix, Some(())));
        set
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::{Ipv4Addr, Ipv6Addr};

    use proptest::prelude::*;

    use super::*;

    /// Few enough that they often nest, and with the same top bits in both IP versions.
    fn prefix() -> impl Strategy<Value = IpNet> {
        (any::<bool>(), 0..4_u8, 0..2_u8, 0..5_usize).prop_map(|(v4, top, end, length)| match v4 {
            true => IpNet::new_assert(Ipv4Addr::new(top << 6, 0, 0, end).into(), [0, 1, 2, 31, 32][length]),
            false => {
                let address = Ipv6Addr::from_bits(u128::from(top) << 126 | u128::from(end));
                IpNet::new_assert(address.into(), [0, 1, 32, 127, 128][length])
            }
        })
    }

    #[test]
    fn a_change_among_100_000_prefixes_copies_one_page_and_leaves_the_earlier_table_as_it_was() {
        let host = |number: u32| IpNet::from(IpAddr::from(Ipv4Addr::from_bits(number)));
        let value = |map: &PrefixMap<u32>, number| map.longest(host(number).addr()).map(|it| *it.1);
        let mut map = PrefixMap::default();
        (0..100_000).for_each(|number| _ = map.set(host(number), Some(number)));
        let earlier = map.clone();
        map.set(host(7), None);
        let pages = map.0[0][0].pages.iter().zip(&earlier.0[0][0].pages);
        let copied: usize = pages.filter(|(a, b)| !Arc::ptr_eq(a, b)).map(|it| it.0.len()).sum();
        assert!((1..2 * PAGE).contains(&copied), "{copied}");

        (10..100_000).for_each(|number| _ = map.set(host(number), None));
        assert!(map.0[0][0].pages.len() <= 4);
        for number in 0..100_000 {
            let left = Some(number).filter(|&it| it < 10 && it != 7);
            assert_eq!([&earlier, &map].map(|it| value(it, number)), [Some(number), left]);
        }
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_search_of_every_prefix(steps in prop::collection::vec((prefix(), any::<Option<u8>>(), prefix()), 0..60)) {
            let (mut map, mut all) = (PrefixMap::default(), BTreeMap::new());
            for (prefix, value, asked) in steps {
                prop_assert_eq!(map.set(prefix, value), all.insert(prefix.trunc(), value).flatten());
                let around = all.iter().filter(|(prefix, _)| prefix.contains(&asked.addr()));
                let around: Vec<_> = around.filter_map(|(prefix, value)| Some((prefix.prefix_len(), value.as_ref()?))).collect();
                prop_assert_eq!(map.longest(asked.addr()), around.last().copied());
                prop_assert_eq!(map.cover(asked.addr()).collect::<Vec<_>>(), around);
            }
        }
    }
}
