//! Flows that count as bulk, but keep their rate as live media and database replicas do.

use neap_core::Span;

use crate::network::{Network, StreamId};
use crate::restarts::narrow;

/// A line of 10 Mbit/s and 5 ms, beside a way round of 40 ms. It is offered so many streams of about 1 Mbit/s, which come
/// from QUIC's port.
fn beside_a_long_way(streams: usize, mbit: f64, way_round_mbit: f64) -> (Network, Vec<StreamId>) {
    let mut network = Network::new(3, &[]);
    for (to, delay_ms, line_mbit) in [(2, 5, 10.0), (3, 20, way_round_mbit)] {
        network.plug_delayed(&[(1, to, delay_ms)]);
        network[1].config += &format!("bandwidth = '{line_mbit} Mbit/s'\n");
        narrow(&mut network, 1, to, line_mbit, 100);
    }
    network.plug_delayed(&[(3, 2, 20)]);
    network.start_all();
    network.run_for(Span::secs(12));
    let start = |_| {
        let stream = network.load(1, 2, "10.9.0.2", 1, mbit)[0];
        network[stream].first_source_port = 443;
        network.run_for(Span::millis(70));
        stream
    };
    let streams = (0..streams).map(start).collect();
    (network, streams)
}

#[test]
fn bulk_that_fills_four_fifths_of_a_short_line_stays_there() {
    let (mut network, streams) = beside_a_long_way(7, 1.0, 100.0);
    network.run_for(Span::secs(30));
    let detoured = streams.iter().filter(|&&it| network[it].arrived_since(0).any(|it| it.relays > 0));
    assert_eq!(detoured.count(), 0);
}

/// By what each path is worth to bulk, only three of the streams would leave.
#[test]
fn bulk_that_keeps_losing_takes_any_way_with_room() {
    let (mut network, streams) = beside_a_long_way(13, 0.93, 6.0);
    network.run_for(Span::secs(8));
    let before = network.lost(&streams);
    network.run_for(Span::secs(20));
    assert_eq!(network.lost(&streams), before);
}

/// Only their first bytes show what they are, as after a pause in which the flow table has forgotten their handshakes.
#[test]
fn quic_on_another_port_leaves_a_line_that_it_overloads() {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 2, 5), (1, 3, 8), (3, 2, 8)]);
    narrow(&mut network, 1, 2, 5.0, 100);
    network.start_all();
    network.run_for(Span::secs(12));
    let start = |_| {
        let stream = network.load(1, 2, "10.9.0.2", 1, 1.0)[0];
        (network[stream].size, network[stream].looks_like_quic) = (1200, true);
        network.run_for(Span::millis(70));
        stream
    };
    let streams: Vec<_> = (0..8).map(start).collect();
    network.run_for(Span::secs(70));
    let before = network.lost(&streams);
    network.run_for(Span::secs(10));
    assert_eq!(network.lost(&streams), before);
}
