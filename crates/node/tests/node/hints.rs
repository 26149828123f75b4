//! A capacity from the configuration or the state file is only a head start.

use neap_api::control;
use neap_api::control::errand::{Errand, Measured};
use neap_core::{Span, Time};

use crate::network::{Network, Shaper};
use crate::restarts::narrow;

/// From node 1 to node 4 it is 2 ms by node 2, and 3 ms by node 3 on a line of 50 Mbit/s. No daemon runs yet.
fn two_ways() -> Network {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 1), (2, 4, 1), (3, 4, 2), (1, 3, 1)]);
    narrow(&mut network, 1, 3, 50.0, 50);
    network
}

fn with_bandwidth(mbit: u32) -> Network {
    let mut network = two_ways();
    network[1].config += &format!("bandwidth = '{mbit} Mbit/s'\n");
    network.start_all();
    network.run_for(Span::secs(10));
    network
}

/// Of 12,000 packets.
fn lost_after_relief(mut network: Network) -> usize {
    narrow(&mut network, 1, 2, 6.0, 50);
    network.load(1, 4, "10.9.0.4", 1, 0.4);
    let streams = network.load(1, 4, "10.9.0.4", 5, 2.1);
    network.run_for(Span::secs(6));
    let before = network.lost(&streams);
    network.run_for(Span::secs(10));
    network.lost(&streams) - before
}

#[test]
#[should_panic(expected = "known issue: a low bandwidth keeps lost traffic out")]
fn a_low_bandwidth_keeps_no_lost_traffic_off_a_wide_line() {
    assert!(lost_after_relief(with_bandwidth(50)) < 100);
    assert!(
        lost_after_relief(with_bandwidth(1)) < 100,
        "known issue: a low bandwidth keeps lost traffic out"
    );
}

#[test]
fn the_stored_capacity_of_a_line_that_has_grown_keeps_no_lost_traffic_off_it() {
    let mut network = two_ways();
    network.keep_state(1);
    narrow(&mut network, 1, 3, 1.0, 50);
    [1, 3].into_iter().for_each(|node| network.start(node));
    network.run_for(Span::secs(5));
    let old = network.load(1, 3, "10.9.0.3", 1, 2.5)[0];
    network.run_for(Span::secs(8));
    network.until("the capacity is known", |network| network.peer(1, "to3").capacity_mbit.is_some());
    network[old].next = Time::NEVER;
    network.stop(1);
    narrow(&mut network, 1, 3, 50.0, 50);
    network.run_for(Span::secs(5));
    [2, 4, 1].into_iter().for_each(|node| network.start(node));
    network.run_for(Span::secs(10));
    assert!(network.peer(1, "to3").capacity_mbit.unwrap() < 1.5);
    assert!(lost_after_relief(network) < 100);
}

#[test]
fn a_bandwidth_that_describes_a_deep_bucket_refuses_a_drain_that_does_not_fit() {
    let mut network = with_bandwidth(4);
    network.wire(1, 3).shaper = Shaper::new(4.0, 3_000_000, Span::secs(6));
    network.load(1, 4, "10.9.0.4", 1, 8.0);
    network.run_for(Span::secs(8));
    network.refused(2, "drain", "would not fit");
}

#[test]
#[should_panic(expected = "known issue: a low bandwidth refuses a drain")]
fn a_low_bandwidth_refuses_no_drain_that_fits() {
    let mut network = with_bandwidth(5);
    let streams = network.load(1, 4, "10.9.0.4", 1, 8.5);
    network.run_for(Span::secs(3));
    network.try_neap(2, "drain").expect("known issue: a low bandwidth refuses a drain");
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn every_measurement_looks_past_a_low_bandwidth() {
    let mut network = with_bandwidth(5);
    for _ in 0..3 {
        let errand = Errand::Measure { link: 1, up_to_mbit: 1000.0 };
        let job = network.spawn(1, |daemon| control::ask_node::<Measured>(daemon, None, errand).unwrap());
        let found = network.finish(job).capacity_mbit;
        assert!((40.0..70.0).contains(&found), "{found}");
    }
}
