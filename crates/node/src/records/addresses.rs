//! The addresses in one network that have had traffic, in bounded room.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

/// With more ranges than this, a new address joins the nearest. Those between then count as used, so none is missed.
const MOST_RANGES: usize = 64;

/// The first address of each range, by its last.
#[derive(Default)]
pub(super) struct Addresses(BTreeMap<u128, u128>);

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(it) => it.to_bits().into(),
        IpAddr::V6(it) => it.to_bits(),
    }
}

fn address(network: IpNet, number: u128) -> IpAddr {
    match network {
        IpNet::V4(_) => Ipv4Addr::from_bits(number as u32).into(),
        IpNet::V6(_) => Ipv6Addr::from_bits(number).into(),
    }
}

impl Addresses {
    pub fn insert(&mut self, address: IpAddr) {
        let new = number(address);
        let neighbours = self.0.range(..new).next_back().into_iter().chain(self.0.range(new..).next());
        let nearest =
            neighbours.map(|(&last, &first)| (new.abs_diff(new.clamp(first, last)), first, last)).min();
        let joined = nearest.filter(|it| it.0 <= 1 || self.0.len() >= MOST_RANGES);
        let (_, first, last) = joined.unwrap_or((0, new, new));
        self.0.remove(&last);
        self.0.insert(last.max(new), first.min(new));
    }

    /// The first of them in the `network` that has no `cover`, which is a prefix that holds the address.
    pub fn first_without(&self, network: IpNet, cover: impl Fn(IpAddr) -> Option<IpNet>) -> Option<IpAddr> {
        let mut from = 0;
        loop {
            let next = address(network, from.max(*self.0.range(from..).next()?.1));
            let Some(prefix) = cover(next) else { return Some(next) };
            from = number(prefix.broadcast()).checked_add(1)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_address_is_missed_however_many_there_are() {
        let network: IpNet = "10.5.0.0/20".parse().unwrap();
        let used =
            Vec::from_iter((0..300).map(|it| address(network, number(network.addr()) + it * 1237 % 4096)));
        let mut addresses = Addresses::default();
        used.iter().for_each(|&it| addresses.insert(it));
        assert_eq!(addresses.0.len(), MOST_RANGES);
        for hole in used {
            assert_eq!(addresses.first_without(network, |it| (it != hole).then(|| it.into())), Some(hole));
        }
    }
}
