//! What `neap why` and `neap map` tell of a fleet.

use neap_api::control::{self, DEFAULT_TIMEOUT, Explanation, Request};
use neap_api::map::FleetMap;
use neap_cli::map::questions::census;
use neap_core::Span;

use crate::network::Network;

pub fn map(network: &mut Network, node: usize) -> FleetMap {
    let job = network.spawn(node, |daemon| census(daemon, false).unwrap());
    network.finish(job)
}

#[test]
fn the_map_names_an_id_that_two_nodes_use_until_one_has_gone() {
    let mut network = Network::new(5, &[(1, 2), (2, 3), (1, 4), (4, 5)]);
    network[5].config = network[5].config.replace("id = 5", "id = 3");
    (1..=5).for_each(|node| network.start(node));
    let duplicates = |network: &mut Network, node| {
        Vec::from_iter(map(network, node).nodes.into_iter().filter(|it| it.duplicate_id).map(|it| it.id))
    };
    for seconds in [40, 50, 50, 50] {
        network.run_for(Span::secs(seconds));
        assert_eq!([1, 2, 3].map(|node| duplicates(&mut network, node)), [[3]; 3]);
    }
    assert!(neap_cli::map::tables(&map(&mut network, 1)).contains("duplicate id"));
    network.stop(5);
    network.run_for(Span::secs(150));
    assert_eq!(duplicates(&mut network, 1), [0; 0]);
}

#[test]
fn why_names_a_relays_tunnel_if_it_has_several_to_the_next_node() {
    let mut network = Network::new(4, &[(1, 2), (2, 3), (3, 4)]);
    network.plug((2, "dear"), (3, "back"));
    network.start_all();
    network.drain(2, Some("to3"));
    network.run_for(Span::secs(5));
    let job = network.spawn(1, |daemon| {
        let request = Request::Why { destination: "node4".into(), local: false, sender: Default::default() };
        let mut why: Explanation = control::ask(daemon, &request, DEFAULT_TIMEOUT).unwrap();
        neap_cli::why::name_tunnels(daemon, &mut why);
        why
    });
    let why = network.finish(job);
    assert_eq!(
        Vec::from_iter(why.paths[0].hops.iter().map(|it| it.peer.as_deref())),
        [None, Some("dear"), None]
    );
    assert!(neap_cli::tables::paths(&why).contains("node3 (dear)"));
}

#[test]
fn why_says_that_the_tenants_refuse_an_address_only_if_no_sender_here_may_reach_it() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.configure(1, "announce = ['10.0.0.0/14']");
    network.configure(2, "announce = ['10.4.0.0/24', '10.5.0.0/24']");
    for node in [1, 2] {
        network[node].config += "[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16', '10.4.0.0/16']\n\
                                 [[tenant]]\nname = 'bolt'\nprefixes = ['10.5.0.0/16']\n";
    }
    network.start_all();
    let is_refused = |address| network.why(1, address).unwrap().forbidden.is_some();
    assert_eq!(["10.4.0.1", "10.5.0.1"].map(is_refused), [false, true]);
}

#[test]
fn a_relay_that_keeps_stalling_is_left_and_named() {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 5), (2, 3, 5), (1, 4, 5), (4, 3, 6)]);
    network.start_all();
    network.until_way_is(1, 2, 3);
    network.load(1, 3, "10.9.0.3", 1, 2.0);
    for _ in 0..6 {
        network.run_for(Span::secs(3));
        network.stall(2, Span::millis(180));
    }
    let why = network.why(1, "10.9.0.3").unwrap();
    let named: Vec<_> = why.alternatives.iter().filter(|it| it.relapsing_for_s > 0.0).collect();
    assert!(matches!(named[..], [relay] if relay.neighbour_id == 2), "{why:?}");
    let tunnels = map(&mut network, 4).tunnels;
    let named: Vec<_> = tunnels.iter().filter(|it| it.relapsing).map(|it| it.far_end()).collect();
    assert!(!named.is_empty() && named.iter().all(|name| name == "node2"), "{named:?}");
    network.until_way_is(1, 4, 3);
}

#[test]
fn a_record_that_is_slow_to_spread_is_no_sign_of_a_duplicate() {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    network.start_all();
    network.run_for(Span::secs(10));
    crate::restarts::narrow(&mut network, 2, 3, 0.016, 500);
    for round in 0..3 {
        let networks = Vec::from_iter((1..=1000).map(|it| format!("fd01:{round}:{it}::/64")));
        let plain = network[1].config.clone();
        network.configure(1, &format!("announce = {networks:?}"));
        network.reload(1);
        network[1].config = plain;
        network.run_for(Span::secs(40));
        assert!(map(&mut network, 1).nodes.iter().all(|it| !it.duplicate_id));
    }
}
