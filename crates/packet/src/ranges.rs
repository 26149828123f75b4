//! Sets of numbers. Every field that a class or a tenant can match is a number, addresses too.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;

/// IPv4's addresses have the numbers of the IPv6 addresses that they are mapped to (RFC 4291, 2.5.5.2).
pub(crate) const IPV4: (u128, u128) = (0xffff << 32, (1 << 48) - 1);

pub(crate) fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(v4) => v4.to_ipv6_mapped().to_bits(),
        IpAddr::V6(v6) => v6.to_bits(),
    }
}

/// The first and last number of each range. They are in order, and neither overlap nor touch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ranges(pub Vec<(u128, u128)>);

impl FromIterator<(u128, u128)> for Ranges {
    fn from_iter<I: IntoIterator<Item = (u128, u128)>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|(first, last)| first <= last).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let joins = next.0 <= kept.1.saturating_add(1);
            kept.1 = if joins { kept.1.max(next.1) } else { kept.1 };
            joins
        });
        Self(ranges)
    }
}

impl Ranges {
    pub fn span(first: u128, last: u128) -> Self {
        Self(vec![(first, last)])
    }

    pub fn of<T: Copy + Into<u128>>(ranges: &[RangeInclusive<T>]) -> Self {
        ranges.iter().map(|it| ((*it.start()).into(), (*it.end()).into())).collect()
    }

    /// All of IPv4's addresses, and all of IPv6's.
    pub fn families() -> [Self; 2] {
        [Self(vec![IPV4]), Self(vec![(0, IPV4.0 - 1), (IPV4.1 + 1, u128::MAX)])]
    }

    pub fn of_prefixes(prefixes: &[IpNet]) -> Self {
        let families = Self::families();
        let ranges = |it: &IpNet| {
            let family = &families[usize::from(it.addr().is_ipv6())];
            Self::span(number(it.network()), number(it.broadcast())).within(family).0
        };
        prefixes.iter().flat_map(ranges).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ranges that end at `number` or later.
    fn from(&self, number: u128) -> &[(u128, u128)] {
        &self.0[self.0.partition_point(|range| range.1 < number)..]
    }

    pub fn contains(&self, number: u128) -> bool {
        self.from(number).first().is_some_and(|range| range.0 <= number)
    }

    fn common<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (u128, u128)> + 'a {
        self.0.iter().flat_map(|&(first, last)| {
            let met = other.from(first).iter().take_while(move |it| it.0 <= last);
            met.map(move |it| (it.0.max(first), it.1.min(last)))
        })
    }

    pub fn within(&self, other: &Self) -> Self {
        Self(self.common(other).collect())
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.common(other).next().is_some()
    }

    /// The numbers at which the set begins or ceases to hold.
    pub fn edges(&self) -> impl Iterator<Item = u128> {
        self.0.iter().flat_map(|&(first, last)| [Some(first), last.checked_add(1)]).flatten()
    }
}
