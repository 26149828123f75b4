//! Lets the other machines on a router's LAN reach a lost prefix that has been left to that router.
//!
//! The router may send such packets back, so [`crate::surroundings`] stops whatever arrives for the prefix on that
//! interface. To routing, a neighbour's packet looks just the same. So a packet whose source lies beside the router gets a
//! mark, which leads it past the stop, and leaves with a hop limit of [`HOPS`]. Only one that arrives with more is
//! marked, so none passes twice.
//!
//! Without nftables nothing is marked, so nothing can circle. The same holds in a user namespace, where the kernel lets
//! no rule change a packet.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;

use crate::nftables::{Chain, Field, Hook, Rule, Set, Table, Version};
use crate::prefix::without;
use crate::rules::Marks;

/// Half of what most systems start with.
const HOPS: u8 = 32;
/// After DNAT, and before routing.
const PRIORITY: i32 = -80;
/// Each takes two rules. For any further one the stop holds for all.
const MAX_ROUTERS: usize = 16;

/// An interface's name, and a router's address there.
pub type Router<'a> = (&'a str, IpAddr);

/// `left` are the lost prefixes with their routers. `routes` are those of the main table, each with its router if it has one.
pub fn table(left: &[(IpNet, Router)], routes: &[(IpNet, Option<Router>)]) -> Table {
    let mut by_router = BTreeMap::<_, Vec<_>>::new();
    for &(prefix, router) in left {
        by_router.entry((router, Version::of(prefix.addr()))).or_default().push(prefix);
    }
    let (mut sets, mut marking, mut limiting) = (Vec::new(), Vec::new(), Vec::new());
    for (number, ((router, version), prefixes)) in by_router.into_iter().take(MAX_ROUTERS).enumerate() {
        let [lost, behind] = ["left", "behind"].map(|it| format!("{it}_router{number}"));
        sets.push(Set::prefixes(&lost, version, prefixes));
        sets.push(Set::prefixes(&behind, version, sources_behind(router, routes)));
        let is_fresh = |on| {
            let is_lost =
                Rule::new().is(on, router.0).version(version).within(&[Field::Daddr(version)], &lost);
            is_lost.exceeds(Field::HopLimit(version), HOPS)
        };
        // What the router itself passes on would only come back, and what has a source elsewhere has come back already.
        let is_anothers = is_fresh(Field::IifName)
            .outside(&[Field::Saddr(version)], &behind)
            .differs(Field::ReversePath, 0u32);
        marking.push(is_anothers.bits(Field::Mark, Marks::MASK, 0).set_bits(
            Field::Mark,
            Marks::MASK,
            Marks::HAIRPIN.value,
        ));
        limiting.push(
            is_fresh(Field::OifName)
                .bits(Field::Mark, Marks::MASK, Marks::HAIRPIN.value)
                .set_hop_limit(version, HOPS),
        );
    }
    let chains = [("to_routers", Hook::Postrouting, limiting), ("hairpin", Hook::Prerouting, marking)];
    let chains = chains.into_iter().filter(|it| !it.2.is_empty());
    let chains = chains.map(|(name, hook, rules)| Chain::base(name, hook, PRIORITY, rules)).collect();
    Table { chains, sets }
}

/// The router's own address, and all that the host would send to it.
fn sources_behind(router: Router, routes: &[(IpNet, Option<Router>)]) -> Vec<IpNet> {
    let of = |is_by_it| routes.iter().filter(move |it| (it.1 == Some(router)) == is_by_it).map(|it| it.0);
    let behind: BTreeSet<_> = of(true).collect();
    let elsewhere = of(false).filter(|it| !behind.contains(it)).collect();
    [without(&behind, &elsewhere), vec![router.1.into()]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behind_a_router_is_what_no_longer_route_leads_elsewhere() {
        let [first, second] = [7, 8].map(|last| ("lan", IpAddr::from([10, 0, 0, last])));
        let routes = [
            ("10.0.0.0/8", Some(first)),
            ("10.0.0.0/24", None),
            ("10.1.0.0/16", Some(second)),
            ("10.1.1.0/24", Some(first)),
        ];
        let behind = sources_behind(first, &routes.map(|(prefix, router)| (prefix.parse().unwrap(), router)));
        let is_behind =
            |address: &str| behind.iter().any(|it| it.contains(&address.parse::<IpAddr>().unwrap()));
        assert_eq!(["10.2.0.1", "10.1.1.1", "10.0.0.7"].map(is_behind), [true; 3]);
        assert_eq!(["10.0.0.8", "10.0.0.9", "10.1.2.1", "11.0.0.1"].map(is_behind), [false; 4]);
    }
}
