//! A path may drop the flows of one service, each of which is too short for a verdict of its own.

use neap_core::{Span, Time};

use crate::last_resorts::{TWO_WAYS, is_for_3, share_lost, with_a_thin_stream};
use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const REPAIR: Span = Span::secs(10);

/// The service's calls have five large packets a second.
fn with_calls(call_length: usize) -> (Network, StreamId) {
    let (mut network, calls) = with_a_thin_stream(TWO_WAYS);
    (network[calls].call_length, network[calls].size) = (call_length, 700);
    (network, calls)
}

fn drop_calls(network: &mut Network) {
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() > 700);
    network.run_for(REPAIR);
}

fn begin_queries(network: &mut Network) -> StreamId {
    let queries = network.stream(1, 3, 200);
    (network[queries].every, network[queries].call_length) = (Span::millis(7), 1);
    queries
}

fn is_on_short_path(network: &Network, stream: StreamId) -> bool {
    network[stream].arrived.last_key_value().unwrap().1.delay < Span::millis(6)
}

#[test]
fn short_flows_that_pass_a_dark_path_do_not_open_it_to_those_of_another_service() {
    for call_length in [1, 10] {
        let (mut network, calls) = with_calls(call_length);
        drop_calls(&mut network);
        begin_queries(&mut network);
        let lost = share_lost(&mut network, calls, REPAIR * 10);
        assert!(lost < 0.005, "calls of {call_length} lose {lost}\n{}", network[1].change_log);

        network.wire(1, 2).drop_if(|_| false);
        network.run_for(REPAIR * 7);
        assert!(is_on_short_path(&network, calls), "calls of {call_length}");
    }
}

#[test]
fn the_short_flows_of_one_service_leave_a_path_on_which_most_others_arrive() {
    for call_length in [1, 10, 30] {
        let (mut network, calls) = with_calls(call_length);
        let queries = begin_queries(&mut network);
        network.run_for(REPAIR);
        drop_calls(&mut network);
        let lost = share_lost(&mut network, calls, REPAIR * 10);
        assert!(lost < 0.005, "calls of {call_length} lose {lost}\n{}", network[1].change_log);
        assert!(network[queries].longest_wait() < Span::millis(1));
    }
}

#[test]
fn a_service_that_has_paused_keeps_no_path_closed_and_leaves_it_again() {
    let (mut network, calls) = with_calls(10);
    drop_calls(&mut network);
    let queries = begin_queries(&mut network);
    network[calls].next = Time::NEVER;
    network.run_for(REPAIR * 12);
    assert!(is_on_short_path(&network, queries), "{}", network[1].change_log);
    network[calls].next = network.now;
    network.run_for(REPAIR);
    assert!(share_lost(&mut network, calls, REPAIR) < 0.03, "{}", network[1].change_log);
}

#[test]
fn a_service_that_has_become_sparse_keeps_only_a_path_closed_that_still_drops_it() {
    for is_mended in [true, false] {
        let (mut network, calls) = with_calls(1);
        drop_calls(&mut network);
        network[calls].every = Span::secs(20);
        if is_mended {
            network.wire(1, 2).drop_if(|_| false);
        }
        let steady = network.stream(1, 3, 200);
        network[steady].every = Span::millis(20);
        let lost = share_lost(&mut network, calls, REPAIR * 18 + Span::secs(5));
        assert_eq!((lost, is_on_short_path(&network, calls)), (0.0, is_mended), "{}", network[1].change_log);
        assert!(!is_mended || is_on_short_path(&network, steady), "{}", network[1].change_log);
    }
}

#[test]
fn no_lucky_query_opens_a_path_that_still_drops_half() {
    let (mut network, calls) = with_calls(1);
    drop_calls(&mut network);
    let mut turns = (0..2).cycle();
    network.wire(1, 2).drop_if(move |it| is_for_3(it) && turns.next() != Some(0));
    network[calls].every = Span::secs(11);
    let steady = network.stream(1, 3, 200);
    network[steady].every = Span::millis(20);
    assert!(share_lost(&mut network, steady, REPAIR * 40) < 0.001, "{}", network[1].change_log);
}

#[test]
fn queries_that_are_lost_by_chance_make_no_service_dark() {
    for loss in [0.02, 0.1, 0.25] {
        let (mut network, _) = with_a_thin_stream(&[(1, 2, 2), (2, 3, 2), (2, 4, 30), (4, 3, 30)]);
        for slowness in 1..40 {
            let queries = begin_queries(&mut network);
            network[queries].every = Span::millis(23 * slowness);
        }
        network.run_for(REPAIR);
        network.lose_at_random(1, 2, loss);
        for _ in 0..12 {
            network.run_for(REPAIR);
            assert_eq!(network.why(1, "node3").unwrap().dark_paths.len(), 0, "at a loss of {loss}");
        }
    }
}

/// The polls take the short way, and overtake dozens of queries.
#[test]
fn queries_that_are_under_way_on_a_long_detour_make_no_service_dark() {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 2), (2, 3, 2), (1, 4, 120), (4, 3, 120)]);
    narrow(&mut network, 2, 3, 1.0, 100);
    network.start_all();
    network.run_for(REPAIR);
    for _ in 0..60 {
        let queries = network.stream(1, 3, 1000);
        (network[queries].every, network[queries].call_length) = (Span::millis(150), 1);
        network.run_for(Span(2500));
    }
    network.run_for(REPAIR);
    for _ in 0..40 {
        network.run_for(Span::secs(3));
        assert_eq!(network.why(1, "node3").unwrap().dark_paths.len(), 0, "{}", network[1].change_log);
    }
    assert!(network[1].change_log.contains("detour 3"));
}

#[test]
#[should_panic(expected = "known issue: polls seldom meet a sparse service's queries")]
fn a_service_with_a_query_in_three_seconds_leaves_a_dark_path_in_time() {
    let (mut network, calls) = with_calls(1);
    network[calls].every = Span::millis(3100);
    begin_queries(&mut network);
    network.run_for(REPAIR);
    drop_calls(&mut network);
    let lost = share_lost(&mut network, calls, Span::secs(4));
    assert!(lost < 0.01, "known issue: polls seldom meet a sparse service's queries");
}

#[test]
#[should_panic(expected = "known issue: a sparse service alone tests a mended path")]
fn a_new_flow_takes_a_mended_path_within_80_s_beside_a_sparse_service() {
    let is_back = |every: Span| {
        let (mut network, calls) = with_calls(1);
        drop_calls(&mut network);
        network[calls].every = every;
        network.wire(1, 2).drop_if(|_| false);
        let steady = network.stream(1, 3, 200);
        network[steady].every = Span::millis(20);
        network.run_for(REPAIR * 8);
        is_on_short_path(&network, steady)
    };
    assert!(is_back(Span::millis(200)));
    assert!(is_back(Span::secs(40)), "known issue: a sparse service alone tests a mended path");
}
