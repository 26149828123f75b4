//! Which of several nodes gets a prefix's traffic, when one of them is killed, retired or cannot answer.

use neap_api::control::Request;
use neap_core::Span;

use crate::network::Network;

const INTERNET: &str = "20.0.0.1";

/// Node 1 has tunnels to 2 and 3, which both announce the prefix. Also gives the one in use, and the other.
fn shared(prefix: &str, address: &str) -> (Network, usize, usize) {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    network.configure(1, "accept = ['0.0.0.0/0']");
    (1..=3).for_each(|node| network.keep_state(node));
    (2..=3).for_each(|node| network.configure(node, &format!("announce = ['{prefix}']")));
    network.start_all();
    network.until("both are heard of", |network| network.status(1).conflicts.shared > 0);
    let used = network.server_of(1, address);
    (network, used, 5 - used)
}

#[test]
fn a_client_keeps_an_exit_that_is_killed_and_soon_back_but_not_one_that_stays_dead() {
    let (mut network, used, other) = shared("0.0.0.0/0", INTERNET);
    network.drain(other, None);
    let stream = network.stream_to(1, other, INTERNET);
    network.crash(used);
    network.until("it is missed", |network| network.status(1).reachable == 1);
    network.start(used);
    network.converge();
    assert_eq!(network[stream].arrived_since(0).count(), 0);
    let crashed = network.now;
    network.crash(used);
    network.until("the other takes over", |network| network[stream].arrived_since(0).count() > 0);
    assert!(network.now - crashed < Span::secs(10));
}

#[test]
fn an_exit_that_is_chosen_while_its_client_stops_is_kept_through_the_restart() {
    // A node that sends takes 2.5 s to stop, and notes its choices once a second. The last change comes after the last note.
    for drained_after_ms in [0, 2300] {
        let (mut network, used, other) = shared("0.0.0.0/0", INTERNET);
        network.stream_to(1, used, INTERNET);
        network.begin_stop(1);
        network.run_for(Span::millis(drained_after_ms));
        network.drain(used, None);
        network.until("it has the other exit", |network| network.server_of(1, INTERNET) == other);
        network.stop(1);
        network.ask(used, Request::Undrain { peer: None, ticket: None });
        assert!(network[1].disk.read().chosen.into_values().eq([other as u16]));
        network.start(1);
        network.converge();
        network.until("it still has that one", |network| network.server_of(1, INTERNET) == other);
    }
}

#[test]
fn a_gateway_whose_way_back_drops_all_data_is_left() {
    let (mut network, used, other) = shared("10.70.0.0/24", "10.70.0.7");
    network.drain(other, None);
    network.wire(used, 1).drop_if(|datagram| datagram.bytes[0] & 0x80 != 0);
    network.streams_between(1, used);
    network.until("the other is in use", |network| network.server_of(1, "10.70.0.7") == other);
}

#[test]
fn a_node_whose_claims_have_ended_does_not_get_them_back_at_a_restart() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.configure(2, "announce = ['10.50.0.3/32', '10.51.0.0/24']");
    let addresses = ["10.50.0.3/32", "10.51.0.3/32"];
    let retired = serde_json::json!({"prefixes": addresses, "addresses": addresses, "unreachable": true, "last_reached": 1});
    network[1].disk.file = Some(serde_json::json!({"nodes": {"3": retired}}).to_string());
    network.start_all();
    assert_eq!(network.status(1).conflicts.refused, 0);
    let streams = ["10.50.0.3", "10.51.0.3"].map(|address| network.stream_to(1, 2, address));
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn the_state_has_a_new_network_at_once_and_loses_a_withdrawn_one_with_the_next_write() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.keep_state(1);
    network.start_all();
    let config = network[2].config.clone();
    for prefix in (1..=6).map(|number| format!("10.70.{number}.0/24")) {
        network[2].config = format!("announce = ['{prefix}']\n{config}");
        network.reload(2);
        let address = prefix.replace("0/24", "1").parse().unwrap();
        network.until("it is routed", |network| network[1].routes_to(network.now, address));
        let stored = network[1].disk.read().nodes.remove("2").unwrap().prefixes;
        assert_eq!(stored, ["10.9.0.2/32", &prefix, "fd00:9::2/128"].map(|it| it.parse().unwrap()));
    }
}

#[test]
fn a_sender_returns_to_its_gateway_when_the_drain_of_a_relay_with_a_way_round_ends() {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 2), (2, 3, 2), (1, 4, 15), (4, 3, 15)]);
    [3, 4].into_iter().for_each(|node| network.configure(node, "announce = ['10.77.0.0/24']"));
    network.start_all();
    network.run_for(Span::secs(20));
    assert_eq!(network.server_of(1, "10.77.0.1"), 3);
    network.drain(2, None);
    network.run_for(Span::secs(10));
    assert_eq!(network.server_of(1, "10.77.0.1"), 4);
    network.neap(2, "undrain");
    network.run_for(Span::secs(5));
    assert_eq!(network.server_of(1, "10.77.0.1"), 3);
}

#[test]
fn an_undone_drain_restores_the_choice_between_gateways_that_are_about_equally_near() {
    let prefixes = [("10.77.0.0/24", "10.77.0.1"), ("0.0.0.0/0", "20.0.0.1")];
    // Node 2 is a relay on the way to the gateway 3. Its tunnel there has a way round, by node 4.
    for (node, peer, seconds) in [(2, None, 20), (2, Some("to3"), 20), (3, Some("to2"), 200), (3, None, 200)]
    {
        let mut network = Network::new(4, &[]);
        network.plug_delayed(&[(1, 2, 10), (2, 3, 10), (1, 4, 21), (4, 3, 15)]);
        network.configure(1, "accept = ['10.0.0.0/8', 'fc00::/7', '0.0.0.0/0']");
        [3, 4].into_iter().for_each(|it| network.configure(it, "announce = ['10.77.0.0/24', '0.0.0.0/0']"));
        let servers = |network: &Network| prefixes.map(|it| network.server_of(1, it.1));
        (1..=3).for_each(|it| network.start(it));
        network.run_for(Span::secs(20));
        network.start(4);
        network.run_for(Span::secs(100));
        assert_eq!(servers(&network), [3; 2]);

        network.drain(node, peer);
        network.run_for(Span::secs(seconds));
        assert_eq!(servers(&network), [4; 2], "{node} {peer:?}");
        network.neap(node, peer.map_or("undrain", |it| format!("undrain {it}").leak()));
        network.run_for(Span::secs(3));
        assert_eq!(servers(&network), [3; 2], "{node} {peer:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: traffic for the host's own address raises the alert")]
fn a_host_that_does_not_forward_delivers_what_is_sent_to_its_own_address_in_its_network() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.configure(2, "announce = ['10.7.0.0/24']");
    network.start_all();
    network.run_for(Span::secs(10));
    let faults = neap_host::Faults {
        wayless: ["10.7.0.0/24".parse().unwrap()].into(),
        own_in_wayless: [[10, 7, 0, 1].into()].into(),
        ..Default::default()
    };
    network.give(2, neap_node::Input::Facts(neap_host::Facts { faults, ..Default::default() }.into()));
    let stream = network.stream_to(1, 2, "10.7.0.1");
    network[stream].is_answered = true;
    network.run_for(Span::secs(20));
    assert_eq!(network.lost(&[stream]), 0);
    let undelivered = network.status(1).undelivered;
    assert!(undelivered.is_empty(), "known issue: traffic for the host's own address raises the alert");
}
