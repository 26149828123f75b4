use std::collections::BTreeSet;

use ipnet::IpNet;
use proptest::prelude::*;

use super::policy::{HostRoute, Overlay};

fn nets(texts: &[&str]) -> BTreeSet<IpNet> {
    texts.iter().map(|it| it.parse().unwrap()).collect()
}

/// Takes `PREFIX INTERFACE`, and then a gateway if there is one. The route is in the main table.
fn route(text: &str) -> HostRoute<'_> {
    let words: Vec<_> = text.split(' ').collect();
    let gateway = words.get(2).map(|it| it.parse().unwrap());
    HostRoute { prefix: words[0].parse().unwrap(), interface: words[1], gateway, is_main: true }
}

fn ways(overlay: &Overlay, routes: &[HostRoute]) -> Vec<String> {
    let ways = overlay.own_ways(routes, std::iter::empty()).routes.into_iter();
    let gateway = |it: Option<_>| it.map_or(String::new(), |it| format!(" {it}"));
    ways.map(|it| format!("{} {}{}", it.network, it.interface, gateway(it.gateway))).collect()
}

fn sealing(prefixes: &[&str]) -> Overlay {
    Overlay { sealed: nets(prefixes), is_in_main_table: true, ..Overlay::default() }
}

#[test]
fn a_route_inside_a_sealed_prefix_is_a_way_and_a_default_or_unrelated_one_is_not() {
    let routes = [
        "10.1.2.0/24 lan",
        "10.1.0.0/16 lan 10.1.2.9",
        "0.0.0.0/1 vpn",
        "0.0.0.0/0 eth0 1.1.1.1",
        "10.2.0.0/16 lan",
    ];
    let (overlay, routes) = (sealing(&["10.1.0.0/16"]), routes.map(route));
    assert_eq!(ways(&overlay, &routes), ["10.1.0.0/16 lan 10.1.2.9", "10.1.2.0/24 lan"]);
    assert_eq!(Vec::from_iter(overlay.own_ways(&routes, std::iter::empty()).uplinks), ["eth0", "vpn"]);
}

#[test]
fn a_wider_route_in_the_main_table_leads_only_to_the_hosts_own_networks() {
    let overlay = Overlay {
        announced: nets(&["10.1.7.0/24"]),
        attached: nets(&["10.1.8.0/24", "10.3.0.0/24"]),
        ..sealing(&["10.1.0.0/16"])
    };
    let wide = route("10.0.0.0/8 eth0 1.1.1.7");
    assert_eq!(
        ways(&overlay, std::slice::from_ref(&wide)),
        ["10.1.7.0/24 eth0 1.1.1.7", "10.1.8.0/24 eth0 1.1.1.7"]
    );
    assert_eq!(ways(&overlay, &[HostRoute { is_main: false, ..wide }]), ["10.0.0.0/8 eth0 1.1.1.7"]);
}

#[test]
fn a_wider_route_to_the_default_gateway_never_leads_to_a_network_that_lies_elsewhere() {
    for is_in_main_table in [true, false] {
        // The first network has lost one of its two LANs, the second its only one, and the third has never had one.
        let announced = nets(&["10.1.0.0/23", "10.2.0.0/24", "10.3.0.0/24"]);
        let direct = nets(&["10.1.0.0/23", "10.2.0.0/24"]);
        let overlay = Overlay { announced, direct, is_in_main_table, ..Overlay::default() };
        let routes = ["0.0.0.0/0 eth0 1.1.1.1", "10.0.0.0/8 eth0 1.1.1.1", "10.1.0.0/24 lan"].map(route);
        let ways = overlay.own_ways(&routes, std::iter::empty()).routes;
        let interfaces = |address: &str| {
            let address = address.parse::<std::net::IpAddr>().unwrap();
            String::from_iter(ways.iter().filter(|it| it.network.contains(&address)).map(|it| &*it.interface))
        };
        assert_eq!(["10.1.0.9", "10.1.1.9", "10.2.0.9", "10.3.0.9"].map(interfaces), ["lan", "", "", "eth0"]);
    }
}

#[test]
fn a_gateway_of_the_other_ip_version_counts_as_none() {
    assert_eq!(ways(&sealing(&["10.1.0.0/16"]), &[route("10.1.0.0/24 lan fe80::1")]), ["10.1.0.0/24 lan"]);
}

#[test]
fn a_peers_tunnel_is_exempt_unless_the_default_route_takes_it() {
    let overlay = Overlay { tunnels: ["wg0".into(), "wg1".into()].into(), ..sealing(&["10.1.0.0/16"]) };
    let routes = ["0.0.0.0/0 wg1", "10.1.0.0/24 wg0", "10.1.1.0/24 wg1"].map(route);
    assert_eq!(ways(&overlay, &routes), ["10.1.1.0/24 wg1"]);
    assert_eq!(Vec::from_iter(overlay.own_ways(&routes, ["red"].into_iter()).exempt), ["red", "wg0"]);
}

fn small_prefixes() -> impl Strategy<Value = BTreeSet<IpNet>> {
    let prefix = (any::<u8>(), 24..=32u8)
        .prop_map(|(last, length)| IpNet::new_assert([10, 0, 0, last].into(), length).trunc());
    proptest::collection::btree_set(prefix, 0..8)
}

proptest! {
    #[test]
    fn an_address_is_sealed_if_its_longest_match_is(sealed in small_prefixes(), via_default in small_prefixes()) {
        let pieces = crate::prefix::without(&sealed, &via_default);
        for address in (0..=u8::MAX).map(|last| std::net::IpAddr::from([10, 0, 0, last])) {
            let longest = |set: &BTreeSet<IpNet>| set.iter().filter(|it| it.contains(&address)).map(IpNet::prefix_len).max();
            let is_sealed = longest(&sealed) > longest(&via_default);
            prop_assert_eq!(pieces.iter().any(|it| it.contains(&address)), is_sealed, "{}", address);
        }
    }
}
