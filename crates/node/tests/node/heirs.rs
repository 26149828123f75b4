//! A drain's check follows the traffic of shared prefixes to the nodes that would have it in the end.

use neap_api::control::errand::Errand;
use neap_api::control::{Answer, Request};
use neap_core::{Span, Time};

use crate::drain_checks::narrow;
use crate::network::Network;

const ANYCAST: &str = "10.9.9.9";
const INTERNET: &str = "20.0.0.1";
const STRANDED: &str = "0.0.0.0/0 has no other node";
/// By then news has spread, and the meters show a new flow.
const SETTLING: Span = Span::secs(2);

/// Node 1 has tunnels to 2 and 3, which share an address. No daemon runs yet.
fn anycast_pair() -> Network {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    [2, 3].into_iter().for_each(|node| network.add_address(node, ANYCAST));
    network
}

/// Starts the daemons, and drains all the `servers` but the first, which node 1 then uses for the address.
fn start_with_first(network: &mut Network, servers: &[usize], address: &str) {
    network.start_all();
    servers[1..].iter().for_each(|&node| network.drain(node, None));
    network.until("the first serves it", |network| network.server_of(1, address) == servers[0]);
}

fn undrain(network: &mut Network, nodes: &[usize]) {
    nodes.iter().for_each(|&node| drop(network.neap(node, "undrain")));
    network.run_for(SETTLING);
}

fn forget(network: &mut Network, node: usize, what: &str) {
    assert!(matches!(network.ask(node, Request::Forget { node: what.into() }), Answer::Forgotten(_)));
}

/// Node 1 has a narrow line of 20 ms to node 4, and a wide one of 80 ms to node 3. The `plain` tunnels have no delay.
/// The `servers` share an address, and the first has 2.4 Mbit/s of traffic from node 1.
fn serving(plain: &[(usize, usize)], servers: &[usize]) -> Network {
    let mut network = Network::new(4, plain);
    let delayed = [(1, 4, 20), (1, 3, 80)].into_iter().filter(|it| !plain.contains(&(it.0, it.1)));
    network.plug_delayed(&Vec::from_iter(delayed));
    narrow(&mut network, 1, 4, 1.0);
    servers.iter().for_each(|&node| network.add_address(node, ANYCAST));
    start_with_first(&mut network, servers, ANYCAST);
    network.load(1, servers[0], ANYCAST, 1, 2.4);
    network.run_for(SETTLING);
    undrain(&mut network, &servers[1..]);
    network
}

#[test]
fn the_traffic_of_an_anycast_address_must_fit_the_way_to_its_next_node_and_back() {
    for (from, to) in [(1, 3), (3, 1)] {
        let mut network = anycast_pair();
        narrow(&mut network, from, to, 4.0);
        start_with_first(&mut network, &[2, 3], ANYCAST);
        if from == 1 {
            network.load(1, 2, ANYCAST, 10, 1.0);
        } else {
            network.load(1, 2, ANYCAST, 1, 0.01);
            for reply in network.load(2, 1, "10.9.0.1", 10, 1.0) {
                network[reply].source = ANYCAST.parse().unwrap();
            }
        }
        network.run_for(SETTLING);
        network.refused(2, "drain --check", "has no other node");
        undrain(&mut network, &[3]);
        let refusal = network.refused(2, "drain", &format!("node{from} > node{to} is short by"));
        assert!(refusal.contains("Nothing has changed"), "{refusal}");
    }
}

#[test]
fn short_calls_and_single_datagrams_to_an_anycast_address_are_counted_at_their_rate() {
    let mut network = anycast_pair();
    network.start_all();
    for datagrams_in_a_call in [10, 1] {
        // This is 5.3 Mbit/s with the headers.
        let stream = network.stream_to(1, 2, ANYCAST);
        network[stream].size = 1200;
        network[stream].call_length = datagrams_in_a_call;
        network.run_for(SETTLING);
        for _ in 0..5 {
            let counted = [2, 3].map(|node| {
                match network.ask(1, Request::Errand { node: None, errand: Errand::Heirs { node } }) {
                    Answer::Heirs(heirs) => heirs.iter().map(|heir| heir.mbit).sum::<f64>(),
                    _ => panic!("it is refused"),
                }
            });
            assert!((4.2..6.4).contains(&counted.iter().sum::<f64>()), "{counted:?}");
            network.run_for(Span::millis(300));
        }
        network[stream].next = Time::NEVER;
    }
}

#[test]
fn a_fellow_that_is_near_only_by_way_of_the_drained_node_is_not_its_heir() {
    serving(&[(1, 2), (2, 3)], &[2, 3, 4]).refused(2, "drain --check", "node1 > node4");
}

#[test]
fn the_drain_of_a_relay_or_a_tunnel_counts_the_traffic_at_the_node_that_it_makes_the_nearest() {
    let mut network = serving(&[(1, 2), (2, 3)], &[3, 4]);
    network.refused(2, "drain --check", "node1 > node4");
    network.refused(1, "drain --check to2", "node1 > node4");
}

#[test]
fn connections_that_have_stayed_with_a_drained_node_count_against_the_drains_that_they_bear_on() {
    let mut network = serving(&[(1, 2), (1, 3)], &[2, 3, 4]);
    network.drain(2, None);
    network.run_for(SETTLING);
    network.refused(3, "drain --check", "node1 > node4");
    network.neap(4, "drain --check");
}

#[test]
fn the_last_node_of_an_address_remembers_a_long_lost_fellow_over_a_restart_until_that_is_forgotten() {
    let mut network = anycast_pair();
    network.keep_state(2);
    network.start_all();
    network.stop(3);
    network.run_for(Span::secs(700));
    network.restart(2);
    network.converge();
    network.stream_to(1, 2, ANYCAST);
    network.run_for(SETTLING);
    network.refused(2, "drain --check", "has no other node");
    forget(&mut network, 2, "node3");
    network.neap(2, "drain --check");
}

/// Nodes 2 and 3 are exits, which do not accept each other's default route. Node 1 sends to the Internet by node 2, as
/// node 3 is drained.
fn two_exits() -> Network {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    network.configure(1, "accept = ['0.0.0.0/0']");
    [2, 3].into_iter().for_each(|node| network.configure(node, "announce = ['0.0.0.0/0']"));
    start_with_first(&mut network, &[2, 3], INTERNET);
    network.load(1, 2, INTERNET, 1, 0.5);
    network.run_for(SETTLING);
    network
}

fn lose_uplink(network: &mut Network, node: usize) {
    network[node].has_lost_its_networks = true;
    network.reload(node);
}

#[test]
fn an_exits_drain_counts_its_traffic_and_is_refused_while_no_other_exit_would_take_that() {
    let mut network = two_exits();
    network.refused(2, "drain --check", STRANDED);
    undrain(&mut network, &[3]);
    let answer = network.neap(network.server_of(1, INTERNET), "drain --check");
    assert!(!answer.contains(" 0.0 Mbit/s"), "{answer}");
}

#[test]
fn an_exits_drain_fails_if_the_exit_still_has_its_traffic_at_the_end() {
    let mut network = two_exits();
    network.drain(2, None);
    network.run_for(SETTLING);
    network.refused(network.server_of(1, INTERNET), "drain", STRANDED);
}

#[test]
fn the_last_exit_is_refused_its_drain_while_the_other_has_no_uplink() {
    let mut network = two_exits();
    lose_uplink(&mut network, 3);
    undrain(&mut network, &[3]);
    network.refused(2, "drain --check", STRANDED);
}

#[test]
fn an_exit_that_has_forgotten_its_lost_fellow_may_be_drained_though_its_clients_have_not() {
    let mut network = two_exits();
    network.stop(3);
    network.run_for(SETTLING);
    network.refused(2, "drain --check", STRANDED);
    forget(&mut network, 2, "node3");
    network.neap(2, "drain --check");
}

#[test]
fn a_drain_that_has_waited_for_connections_fails_only_if_its_traffic_has_come_back_meanwhile() {
    for comes_back in [false, true] {
        let mut network = two_exits();
        for node in [2, 3] {
            network.add_address(node, ANYCAST);
            network.reload(node);
        }
        network.run_for(SETTLING);
        let connection = network.stream_to(1, 2, ANYCAST);
        network.lost(&[connection]);
        undrain(&mut network, &[3]);
        let drain = network.spawn_neap(2, "drain --connections 60");
        network.run_for(Span::secs(40));
        assert_eq!((network.server_of(1, INTERNET), drain.try_recv().ok()), (3, None));
        if comes_back {
            lose_uplink(&mut network, 3);
            network.until("the traffic is back", |network| network.server_of(1, INTERNET) == 2);
        }
        network[connection].next = Time::NEVER;
        match network.finish(drain) {
            Ok(text) => assert!(!comes_back && text.contains("have ended"), "{text}"),
            Err(error) => assert!(comes_back && error.contains(STRANDED), "{error}"),
        }
    }
}

#[test]
fn a_drain_waits_for_connections_to_an_address_whose_other_claims_its_own_filter_refuses() {
    let (mut network, address) = (Network::new(3, &[(1, 2)]), "44.53.0.1");
    network.plug_delayed(&[(1, 3, 20)]);
    network.configure(1, "accept = ['10.0.0.0/8', 'fc00::/7', '44.53.0.0/24']");
    [2, 3].into_iter().for_each(|node| network.add_address(node, address));
    network.start_all();
    network.run_for(SETTLING);
    let connection = network.stream_to(1, 2, address);
    network.lost(&[connection]);
    network.refused(2, "drain --connections 10", "packets still come");
    network[connection].next = Time::NEVER;
    assert!(network.neap(2, "drain --connections 10").contains("have ended"));
}

#[test]
fn a_drain_waits_for_connections_to_an_address_whose_standby_announces_a_network_around_it() {
    let (mut network, address) = (Network::new(3, &[(1, 2)]), "10.53.0.1");
    network.plug_delayed(&[(1, 3, 20)]);
    network.add_address(2, address);
    network[2].config = network[2].config.replace("'10.9.0.2'", "'10.9.0.2/24'");
    network.configure(3, "announce = ['10.0.0.0/10']");
    network.start_all();
    network.run_for(SETTLING);
    let (connection, login) = (network.stream_to(1, 2, address), network.stream_to(1, 2, "10.9.0.2"));
    network.lost(&[connection, login]);
    network.refused(2, "drain --connections 10", "packets still come");
    network[connection].next = Time::NEVER;
    assert!(network.neap(2, "drain --connections 10").contains("have ended"));
}
