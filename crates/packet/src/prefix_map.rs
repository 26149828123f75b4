//! Finds the prefixes around an address, with a hash table for each length that is in use.
//!
//! An overlay has few lengths, so this takes a few probes where a trie would take a step for each few bits of a /64.

use std::net::IpAddr;

use foldhash::HashMap;
use ipnet::IpNet;

/// The prefixes of one length, by their bits. The hash is seeded at random, since other nodes choose the keys.
#[derive(Clone, Debug)]
struct Level<T> {
    length: u8,
    mask: u128,
    values: HashMap<u128, T>,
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
        self.0[family]
            .iter()
            .filter_map(move |level| Some((level.length, level.values.get(&(bits & level.mask))?)))
    }

    #[inline]
    pub fn longest(&self, address: IpAddr) -> Option<(u8, &T)> {
        self.cover(address).next_back()
    }

    /// Gives the prefix this value or none, and returns what it had.
    pub fn set(&mut self, prefix: IpNet, value: Option<T>) -> Option<T> {
        let ((family, bits), length) = (split(prefix.network()), prefix.prefix_len());
        let levels = &mut self.0[family];
        let index = levels.binary_search_by_key(&length, |level| level.length).unwrap_or_else(|index| {
            levels
                .insert(index, Level { length, mask: split(prefix.netmask()).1, values: HashMap::default() });
            index
        });
        let values = &mut levels[index].values;
        let old = match value {
            Some(value) => values.insert(bits, value),
            None => values.remove(&bits),
        };
        // Every snapshot copies all the room that a table has.
        values.shrink_to(4 * values.len());
        if values.is_empty() {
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
