//! What follows from the host's own routes where those overlap other nodes' prefixes. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_packet::is_default;

use crate::prefix::{outwards, within};

/// One next hop of a route in the host's main table, or one of the host's addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Hop {
    pub interface: Option<u32>,
    pub gateway: Option<IpAddr>,
    /// The prefix is the host's own address.
    pub is_local: bool,
    /// The host is on that network.
    pub is_connected: bool,
    /// The interface has only one neighbour, so that a route there needs no gateway to lead to a router.
    pub is_tunnel: bool,
}

/// An interface, and the router on it unless it has only one neighbour.
pub type Router = (u32, Option<IpAddr>);

/// The host's routes around and inside the prefixes in question, by prefix.
#[derive(Default)]
pub struct Overlaps(BTreeMap<IpNet, Vec<Hop>>);

impl FromIterator<(IpNet, Hop)> for Overlaps {
    fn from_iter<T: IntoIterator<Item = (IpNet, Hop)>>(routes: T) -> Self {
        let mut all = Self::default();
        routes.into_iter().for_each(|(prefix, hop)| all.0.entry(prefix).or_default().push(hop));
        all
    }
}

impl Overlaps {
    fn longest_around(&self, prefix: IpNet) -> Option<(&IpNet, &Vec<Hop>)> {
        outwards(prefix).find_map(|around| self.0.get_key_value(&around))
    }

    fn inside(&self, prefix: IpNet) -> impl Iterator<Item = (&IpNet, &Vec<Hop>)> {
        self.0.range(prefix..=prefix.broadcast().into())
    }

    /// The length of the route that the host takes to the whole network. No route of the overlay's may be longer.
    pub fn length(&self, network: IpNet) -> u8 {
        self.longest_around(network).map_or(0, |(prefix, _)| prefix.prefix_len())
    }

    /// The host's routes inside the prefix, each with whether it is the host's own address and the whole prefix.
    pub fn parts(&self, prefix: IpNet) -> impl Iterator<Item = (IpNet, bool)> {
        self.inside(prefix)
            .map(move |(&part, hops)| (part, part == prefix && hops.iter().any(|it| it.is_local)))
    }

    /// Whether a wider route would lead to the network if the host lost its own route there.
    pub fn has_wider(&self, network: IpNet, via_default: &[IpNet]) -> bool {
        let hops = |prefix| self.0.get(&prefix).into_iter().flatten();
        let ports = hops(network).filter(|it| it.is_connected);
        // A route by a router on the LAN's own port goes with that port.
        let is_apart =
            |wider: &Hop| wider.gateway.is_none() || ports.clone().all(|it| it.interface != wider.interface);
        outwards(network).any(|it| {
            !is_default(it) && (via_default.contains(&it) || it != network && hops(it).any(is_apart))
        })
    }

    /// The routers that get a lost prefix's packets by a wider route, and so may send them back. The host's own route to
    /// just that prefix says that it is really there, and then there are none.
    pub fn routers(&self, lost: IpNet) -> impl Iterator<Item = Router> {
        let hops = self.longest_around(lost).filter(|it| *it.0 != lost).into_iter().flat_map(|it| it.1);
        hops.filter(|it| it.gateway.is_some() || it.is_tunnel)
            .filter_map(|it| Some((it.interface?, it.gateway)))
    }

    /// For each interface with such a router, the prefixes whose packets from there must be stopped (true), and the
    /// longer ones inside them that the host knows a way to (false).
    pub fn returns(&self, lost: &BTreeSet<IpNet>, served: &BTreeSet<IpNet>) -> BTreeMap<(u32, IpNet), bool> {
        let mut returns = BTreeMap::new();
        for &prefix in lost {
            for (interface, _) in self.routers(prefix) {
                let longer = self.inside(prefix).map(|it| *it.0).chain(within(served, prefix));
                returns.extend(longer.map(|longer| ((interface, longer), false)));
                returns.entry((interface, prefix)).or_insert(true);
            }
        }
        returns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn net(text: &str) -> IpNet {
        text.parse().unwrap()
    }

    fn via(interface: u32) -> Hop {
        Hop {
            interface: Some(interface),
            gateway: Some([192, 168, 0, interface as u8].into()),
            ..Hop::default()
        }
    }

    fn lan(interface: u32) -> Hop {
        Hop { interface: Some(interface), is_connected: true, ..Hop::default() }
    }

    fn host<const N: usize>(routes: [(&str, Hop); N]) -> Overlaps {
        routes.into_iter().map(|(prefix, hop)| (net(prefix), hop)).collect()
    }

    #[test]
    fn a_wider_route_makes_up_for_a_lan_unless_it_is_a_default_or_goes_by_that_lan() {
        let network = net("10.1.1.0/24");
        let has_wider = |wider| host([("10.1.1.0/24", lan(2)), wider]).has_wider(network, &[]);
        assert_eq!(
            [("10.0.0.0/8", via(3)), ("10.0.0.0/8", via(2)), ("0.0.0.0/0", via(3))].map(has_wider),
            [true, false, false]
        );
        assert!(host([]).has_wider(network, &[net("10.1.0.0/16")]));
    }

    #[test]
    fn only_a_router_on_a_wider_route_may_send_a_lost_prefix_back() {
        let tunnel = Hop { interface: Some(5), is_tunnel: true, ..Hop::default() };
        let host = host([
            ("10.0.0.0/8", via(2)),
            ("10.1.0.0/16", lan(3)),
            ("10.2.7.0/24", via(4)),
            ("10.3.0.0/16", tunnel),
        ]);
        let interfaces = |lost| Vec::from_iter(host.routers(net(lost)).map(|it| it.0));
        assert_eq!(
            ["10.9.7.0/24", "10.1.7.0/24", "10.2.7.0/24", "10.3.7.0/24"].map(interfaces),
            [vec![2], vec![], vec![], vec![5]]
        );
        assert_eq!(["10.9.7.0/24", "10.2.7.0/24", "11.0.0.0/8"].map(|it| host.length(net(it))), [8, 24, 0]);
    }

    #[test]
    fn what_the_host_has_a_longer_way_to_is_not_stopped() {
        let host = host([("10.0.0.0/8", via(2)), ("10.7.1.0/24", via(3))]);
        let returns =
            host.returns(&[net("10.7.0.0/16")].into(), &[net("10.7.2.0/24"), net("10.8.0.0/24")].into());
        let expected = [("10.7.0.0/16", true), ("10.7.1.0/24", false), ("10.7.2.0/24", false)];
        assert_eq!(returns, expected.map(|(prefix, is_stopped)| ((2, net(prefix)), is_stopped)).into());
    }
}
