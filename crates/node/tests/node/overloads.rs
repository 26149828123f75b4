//! What the history is told of a tunnel that is offered too much, and of a host that drops packets.

use neap_api::control::history::Event;
use neap_core::Span;
use neap_host::{Facts, Faults};
use neap_node::Input;

use crate::network::Network;
use crate::restarts::narrow;

#[test]
fn an_overload_whose_first_reading_was_too_low_is_corrected_within_seconds() {
    let mut network = Network::running(2, &[(1, 2)]);
    narrow(&mut network, 1, 2, 3.0, 50);
    let is_told = |network: &Network, least: f64| {
        let is_over =
            |it: &Event| matches!(it, Event::Overload { offered_mbit, .. } if *offered_mbit > least);
        network[1].events.iter().any(is_over)
    };
    network.load(1, 2, "10.9.0.2", 1, 6.0);
    network.until("it is told", |it| is_told(it, 5.0));
    assert!(!is_told(&network, 7.4));
    network.load(1, 2, "10.9.0.2", 1, 2.3);
    network.until("it is corrected", |it| is_told(it, 7.4));
}

#[test]
fn each_packet_that_the_seal_stops_is_a_drop_of_its_host() {
    let mut network = Network::running(2, &[(1, 2)]);
    // The seal is written anew before the last count.
    for (seal_drops, all) in [(30, 30), (30, 30), (50, 50), (7, 57)] {
        let facts = Facts { faults: Faults { seal_drops, ..Faults::default() }, ..Facts::default() };
        network.give(2, Input::Facts(facts.into()));
        network.run_for(Span::secs(2));
        let dropped =
            |it: &Event| if let Event::HostReading { reading, .. } = it { reading.dropped } else { 0 };
        assert_eq!(network[2].troubles.iter().map(dropped).sum::<u64>(), all);
    }
}

#[test]
fn a_path_that_grows_longer_in_one_step_is_no_overload() {
    let mut network = Network::running(2, &[(1, 2)]);
    network.load(1, 2, "10.9.0.2", 1, 10.0);
    network.run_for(Span::secs(5));
    network.wire(1, 2).delay = Span::millis(201);
    network.run_for(Span::secs(10));
    assert!(!network[1].events.iter().any(|it| matches!(it, Event::Overload { .. })));
}
