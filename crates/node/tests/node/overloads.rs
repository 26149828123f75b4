//! What the history is told of a tunnel that is offered too much.

use neap_api::control::history::Event;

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
