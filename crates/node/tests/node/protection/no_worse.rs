//! Protection never leaves a flow, or an operator, worse off than they would be without it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use neap_core::{Span, Time};
use neap_io::memory::Datagram;
use neap_packet::{DataPacket, Sequence};

use super::{DIAMOND, Event, build, cut, sequence, start, until_protected};
use crate::network::{Network, Shaper, StreamId};
use crate::restarts::narrow;

fn is_of_first_stream(datagram: &Datagram) -> bool {
    DataPacket::parse(&mut datagram.bytes.clone())
        .is_ok_and(|it| it.inner.get(22..24) == Some(&5000_u16.to_be_bytes()))
}

/// A test that is delivered passes for the stream's first datagram, which has then arrived twice.
#[test]
fn the_test_of_a_path_is_not_delivered_whichever_of_its_marks_is_lost() {
    const TEST_LABEL: u8 = 31;
    fn is_test(datagram: &Datagram) -> bool {
        is_of_first_stream(datagram) && datagram.bytes[1] & TEST_LABEL == TEST_LABEL
    }
    let losses: [Event; 3] = [
        |network| network.make_old(3, &[2, 4]),
        |network| network.wire(3, 4).alter(|it| it.bytes[1] &= if is_test(it) { !TEST_LABEL } else { !0 }),
        |network| {
            network.wire(3, 4).alter(|it| {
                if is_test(it) {
                    crate::dark_paths::strip_label(it);
                    it.bytes[1] |= TEST_LABEL;
                }
            })
        },
    ];
    for lose_mark in losses {
        let mut network = build(5, &[(1, 2, 2), (2, 4, 5), (2, 3, 5), (3, 4, 8), (1, 5, 15), (5, 4, 15)]);
        lose_mark(&mut network);
        let (mut network, game) = start(network, 4, 300);
        network[game].every = Span::millis(50);
        network.stream(1, 4, 300);
        let tests = std::rc::Rc::new(std::cell::Cell::new(0));
        let counter = tests.clone();
        let goes_by_3 = |it: &Datagram| is_test(it) && it.bytes[0] == 0x82;
        network.wire(1, 2).alter(move |it| counter.update(|count| count + usize::from(goes_by_3(it))));
        network.run_for(Span::secs(6));
        network.wire(2, 4).drop_if(is_of_first_stream);
        network.run_for(Span::secs(40));
        assert!(tests.get() > 0, "{}", network[1].change_log);
    }
}

/// Sends 40 datagrams at once in each of the streams, and then waits.
fn burst(network: &mut Network, streams: &[StreamId], pause: Span) {
    for &stream in streams {
        (network[stream].next, network[stream].every) = (network.now, Span(100));
    }
    network.run_for(Span::millis(4));
    streams.iter().for_each(|&stream| network[stream].next = Time::NEVER);
    network.run_for(pause);
}

/// Gives a stream in a second protected class, which has sent one burst, beside a game that never pauses.
fn call_beside_game() -> (Network, StreamId) {
    let mut network = build(4, &[(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8)]);
    let calls = "[[class]]\nname = 'calls'\nmatch = [{ ports = [5001] }]\nprotect = true\n[[class]]";
    network[1].config = network[1].config.replace("[[class]]", calls);
    let (mut network, _) = start(network, 4, 100);
    let call = network.stream(1, 4, 200);
    burst(&mut network, &[call], Span::secs(1));
    (network, call)
}

#[test]
fn a_flow_that_pauses_is_not_left_on_a_lossy_path_without_copies() {
    for (pause, has_copies) in [(12, true), (40, false), (70, false)] {
        let (mut network, call) = call_beside_game();
        network.lose_at_random(2, 4, 0.1);
        network.run_for(Span::secs(20));
        burst(&mut network, &[call], Span::secs(pause));
        let copies = |network: &Network| {
            network.status(1).classes.iter().find(|it| it.name == "calls").unwrap().repair.unwrap().copies
        };
        let before = copies(&network);
        (0..3).for_each(|_| burst(&mut network, &[call], Span::secs(pause)));
        assert_eq!(network[call].arrived.len(), network[call].sent.len(), "with pauses of {pause} s");
        assert_eq!(copies(&network) > before, has_copies);
    }
}

#[test]
fn a_crash_of_the_egress_during_a_pause_costs_nothing_afterwards() {
    for pause in [3, 15] {
        let (mut network, call) = call_beside_game();
        network.crash(4);
        network.start(4);
        network.run_for(Span::secs(pause));
        burst(&mut network, &[call], Span::secs(1));
        assert_eq!(network[call].arrived.len(), network[call].sent.len());
    }
}

#[test]
fn copies_leave_what_is_drained_though_they_have_no_third_path() {
    for (node, command) in
        [(3, "drain --wait 3"), (3, "drain to4 --wait 3"), (1, "drain to3 --wait 3"), (2, "drain")]
    {
        let (mut network, stream) = start(build(4, &DIAMOND), 4, 100);
        network.run_for(Span::secs(12));
        network.neap(node, command);
        let relay = node.max(2) + usize::from(node == 1);
        let relayed = network.status(relay).counters.data.relayed;
        network.run_for(Span::secs(70));
        until_protected(&mut network, stream);
        assert_eq!((network.status(relay).counters.data.relayed, network.lost(&[stream])), (relayed, 0));
    }
}

/// Each of two paths has room for the stream, but neither for its copies too.
fn two_narrow_paths(size: usize) -> (Network, StreamId) {
    let mut network = build(4, &[(1, 2, 1), (2, 4, 1), (1, 3, 2), (3, 4, 2)]);
    [2, 3].into_iter().for_each(|relay| narrow(&mut network, relay, 4, 5.0, 50));
    let (mut network, stream) = start(network, 4, size);
    network.run_for(Span::secs(15));
    until_protected(&mut network, stream);
    (network, stream)
}

#[test]
fn copies_are_no_load_that_must_fit_in_a_drain() {
    for relay in [2, 3] {
        let (mut network, stream) = two_narrow_paths(680);
        let before = network.lost(&[stream]);
        let said = network.neap(relay, "drain --check");
        assert!(said.contains("would fit"), "{said}");
        network.neap(relay, "drain");
        network.run_for(Span::secs(20));
        assert_eq!(network.lost(&[stream]), before);
    }
}

#[test]
fn copies_whose_path_fails_do_not_crowd_onto_that_of_their_originals() {
    let faults: [Event; 3] = [|it| it.stop(3), |it| it.crash(3), |it| cut(it, 1, 3, true)];
    for fault in faults {
        let (mut network, stream) = two_narrow_paths(790);
        let before = network.lost(&[stream]);
        network.wire(2, 4).alter(|it| assert!(sequence(it).is_none_or(|it| !it.is_copy), "a copy strayed"));
        fault(&mut network);
        network.run_for(Span::secs(20));
        assert_eq!(network.lost(&[stream]), before);
    }
}

fn chain_with_old_relay() -> (Network, StreamId) {
    let (mut network, stream) = start(build(4, &[(1, 2, 1), (2, 3, 1), (3, 4, 1)]), 4, 100);
    network.make_old(3, &[2, 4]);
    network.restart(3);
    network.converge();
    network.run_for(Span::millis(500));
    (network, stream)
}

#[test]
fn every_relay_lowers_the_ttl_of_an_original_that_crosses_an_old_one() {
    let (network, stream) = chain_with_old_relay();
    assert!(network[stream].arrived_since(0).all(|it| it.relays == 2));
}

/// The checksum covers the routing header's last stop, and not the destination that the overlay goes by.
#[test]
fn a_packet_with_a_routing_header_gets_its_copy() {
    let (mut network, plain) = start(build(2, &[(1, 2, 5)]), 2, 100);
    network[plain].next = Time::NEVER;
    let stream = network.stream_to(1, 2, "fd00:9::2");
    network[stream].last_stop = "fd00:99::2".parse().ok();
    until_protected(&mut network, stream);
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn copies_that_are_crowded_off_their_path_follow_originals_on_a_lossy_one() {
    let mut network = build(4, &[(1, 2, 5), (2, 4, 5), (1, 3, 10), (3, 4, 10)]);
    network.lose_at_random(2, 4, 0.08);
    network.lose_at_random(4, 2, 0.08);
    narrow(&mut network, 3, 4, 8.0, 50);
    narrow(&mut network, 2, 4, 100.0, 50);
    network.start_all();
    network.run_for(Span::secs(3));
    let game = network.stream(1, 4, 100);
    network.run_for(Span::secs(12));
    network.load(3, 4, "10.9.0.4", 1, 7.6);
    network.run_for(Span::secs(8));
    let (before, sent) = (network.lost(&[game]), network[game].sent.len());
    network.run_for(Span::secs(20));
    let (lost, sent) = (network.lost(&[game]) - before, network[game].sent.len() - sent);
    assert!(lost * 100 < sent * 3, "{lost} of {sent} were lost\n{}", network[1].change_log);
}

/// The first path loses 8%, and the third is narrow. Gives the loss in each second of 500 packets.
fn losses_after_a_drain_of_the_copies_relay() -> Vec<usize> {
    let mut network = build(5, &[(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8), (1, 5, 10), (5, 4, 10)]);
    narrow(&mut network, 5, 4, 1.5, 50);
    let (mut network, stream) = start(network, 4, 1000);
    network.run_for(Span::secs(6));
    network.lose_at_random(2, 4, 0.08);
    network.run_for(Span::secs(16));
    network.drain(3, None);
    let first = network[stream].sent.len();
    network.run_for(Span::secs(22));
    let arrived =
        |second: usize| network[stream].arrived.range(first + 500 * second..first + 500 * (second + 1));
    Vec::from_iter((0..20).map(|second| 500 - arrived(second).count()))
}

#[test]
fn a_drain_of_the_copies_relay_sends_no_originals_where_they_have_no_room() {
    let lost = losses_after_a_drain_of_the_copies_relay();
    assert!(lost.iter().all(|&it| it < 75), "{lost:?}");
}

#[test]
fn copies_then_follow_their_originals_on_a_wide_path_that_loses_much() {
    let lost = losses_after_a_drain_of_the_copies_relay();
    assert!(lost[10..].iter().all(|&it| it < 15), "{lost:?}");
}

#[test]
fn so_do_they_where_they_need_a_tenth_of_it() {
    let are_copied = |mbit| {
        let mut network = build(4, &[(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8)]);
        narrow(&mut network, 2, 4, mbit, 50);
        let (mut network, stream) = start(network, 4, 1000);
        network.run_for(Span::secs(6));
        network.lose_at_random(2, 4, 0.08);
        network.run_for(Span::secs(16));
        network.drain(3, None);
        network.run_for(Span::secs(20));
        let first = network[stream].sent.len();
        network.run_for(Span::secs(5));
        network[stream].arrived.range(first..first + 2000).count() > 1940
    };
    assert!(are_copied(1000.0));
    assert!(are_copied(100.0));
    assert!(are_copied(20.0));
}

#[test]
fn copies_follow_originals_on_a_lossy_path_as_soon_as_their_own_is_gone() {
    let faults: [Event; 3] = [|it| cut(it, 1, 3, true), |it| it.begin_stop(3), |it| it.drain(3, None)];
    for fault in faults {
        let (mut network, stream) = start(build(4, &[(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8)]), 4, 100);
        network.run_for(Span::secs(6));
        network.lose_at_random(2, 4, 0.04);
        network.run_for(Span::secs(16));
        fault(&mut network);
        network.run_for(Span::secs(3));
        let before = network.lost(&[stream]);
        network.run_for(Span::secs(4));
        let lost = network.lost(&[stream]) - before;
        assert!(lost < 25, "{lost} of 2,000\n{}", network[1].change_log);
    }
}

/// Gives the packets that a fault on the first path costs, and the longest that one waits.
fn fault_before_a_drained_node(fault: Event) -> (usize, Span) {
    let (mut network, stream) = start(build(4, &[(1, 2, 5), (2, 4, 5), (1, 3, 12), (3, 4, 12)]), 4, 100);
    network.run_for(Span::secs(6));
    network.drain(4, None);
    network.run_for(Span::secs(18));
    assert_eq!(network.lost(&[stream]), 0);
    fault(&mut network);
    network.run_for(Span::secs(6));
    (network.lost(&[stream]), network[stream].longest_wait())
}

#[test]
fn a_relays_death_is_hidden_though_the_destination_is_drained() {
    let (lost, wait) = fault_before_a_drained_node(|it| it.crash(2));
    assert!(lost == 0 && wait < Span::millis(150), "{lost}, {wait:?}");
}

#[test]
fn so_is_a_cut_of_the_last_tunnel() {
    let (lost, wait) = fault_before_a_drained_node(|it| cut(it, 2, 4, true));
    assert!(lost == 0 && wait < Span::millis(150), "{lost}, {wait:?}");
}

/// Node 1 has a second way to the relay 3, by node 2. The relay's gate waits for node 5.
fn restart_sole_relay(from_2_ms: u64, from_5_ms: u64) {
    let network = build(5, &[(1, 3, 5), (1, 2, 1), (3, 4, 5), (2, 3, from_2_ms), (3, 5, from_5_ms)]);
    let (mut network, first) = start(network, 4, 100);
    // The last of these is in no class.
    let streams = Vec::from_iter([first].into_iter().chain((0..4).map(|_| network.stream(1, 4, 100))));
    streams.iter().for_each(|&stream| network[stream].every = Span::millis(5));
    for _ in 0..3 {
        network.run_for(Span::secs(8));
        network.restart(3);
        network.run_for(Span::secs(6));
        assert_eq!(network.lost(&streams), 0, "{}", network.losses(&streams));
    }
}

#[test]
fn packets_with_waypoints_wait_until_a_sole_relay_may_relay() {
    restart_sole_relay(8, 120);
}

#[test]
fn packets_take_no_stale_route_to_a_node_beyond_a_sole_relay() {
    restart_sole_relay(60, 1);
}

#[test]
fn two_paths_that_share_a_bursty_tunnel_lose_no_more_than_one_would() {
    let lost = |tunnels: &[_]| {
        let (mut network, stream) = start(build(4, tunnels), 4, 100);
        let mut turns = (0..500).cycle();
        network.wire(1, 2).drop_if(move |it| sequence(it).is_some() && turns.next() < Some(4));
        network.run_for(Span::secs(5));
        network.lost(&[stream])
    };
    let tunnels = [(1, 2, 5), (2, 4, 5), (2, 3, 5), (3, 4, 5)];
    assert_eq!(lost(&tunnels[..3]), 0);
    assert_eq!(lost(&tunnels), 0);
}

/// The way by node 3 drops all copies, among much other traffic. That by node 5 takes twice `half_ms`.
fn with_dark_copies(half_ms: u64) -> (Network, StreamId) {
    let tunnels = [(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8), (1, 5, half_ms), (5, 4, half_ms)];
    let (mut network, stream) = start(build(5, &tunnels), 4, 100);
    network[stream].every = Span::millis(50);
    network[3].config = network[3].config.replace("protect = true", "protect = false");
    network.reload(3);
    let cover = network.stream(3, 4, 20);
    network[cover].every = Span(450);
    network.run_for(Span::secs(10));
    network.wire(3, 4).drop_if(is_of_first_stream);
    network.run_for(Span::secs(20));
    (network, stream)
}

#[test]
fn copies_leave_a_path_that_drops_them_for_any_other_that_is_timely() {
    let (mut network, stream) = with_dark_copies(70);
    network.crash(2);
    network.run_for(Span::secs(4));
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn without_such_a_path_the_operator_is_told_that_they_are_lost() {
    let is_told = |half_ms| {
        serde_json::to_string(&with_dark_copies(half_ms).0.why(1, "node4"))
            .unwrap()
            .contains("\"loses_copies\":true")
    };
    assert_eq!([70, 100].map(is_told), [false, true]);
}

#[test]
fn flows_that_overflow_the_first_path_stay_apart_from_their_copies() {
    for gap_ms in [2, 300, 1000] {
        let mut network = build(5, &[(1, 2, 5), (2, 4, 5), (1, 3, 8), (3, 4, 8), (1, 5, 12), (5, 4, 12)]);
        network[1].config += "[[class]]\nname = 'all'\nmatch = [{ protocol = 'udp' }]\nprotect = true\n";
        narrow(&mut network, 2, 4, 2.0, 100);
        network.start_all();
        network.run_for(Span::secs(8));
        for _ in 0..10 {
            let stream = network.stream(1, 4, 450);
            network[stream].every = Span::millis(20);
            network.run_for(Span::millis(gap_ms));
        }
        network.run_for(Span::secs(10));
        let seen = Rc::<RefCell<BTreeSet<_>>>::default();
        for relay in [2, 3, 5] {
            let seen = seen.clone();
            network.wire(relay, 4).alter(move |it| {
                let Some(Sequence { is_copy, .. }) = sequence(it) else { return };
                seen.borrow_mut().insert((
                    relay,
                    DataPacket::parse(&mut it.bytes).unwrap().inner[23],
                    is_copy,
                ));
            });
        }
        let is_shared = |_: &u32| {
            network.run_for(Span::secs(1));
            let seen = seen.take();
            seen.iter().any(|&(relay, port, is_copy)| seen.contains(&(relay, port, !is_copy)))
        };
        let seconds = (0..130).filter(is_shared).count();
        assert!(seconds <= 3, "{seconds} s with gaps of {gap_ms} ms\n{}", network[1].change_log);
    }
}

/// The share that a plain flow loses beside a protected one, on a sole tunnel with this loss and a policer that has no
/// room for copies.
fn loss_beside_copies_at_a_policer(loss: f64, start: Span) -> f64 {
    let mut network = build(2, &[(1, 2, 10)]);
    network.wire(1, 2).shaper = Shaper::new(4.0, 25_000, Span::ZERO);
    network.start_all();
    network.lose_at_random(1, 2, loss);
    network.run_for(Span::secs(10));
    let streams = [(); 5].map(|()| network.stream(1, 2, 1000));
    streams.iter().for_each(|&it| network[it].next = Time::NEVER);
    let [protected, .., plain] = streams;
    for (stream, every_ms, wait) in [(plain, 10, start), (protected, 4, Span::secs(30))] {
        (network[stream].next, network[stream].every) = (network.now, Span::millis(every_ms));
        network.run_for(wait);
    }
    let first = network[plain].sent.len();
    network.run_for(Span::secs(21));
    1.0 - network[plain].arrived.range(first..first + 2000).count() as f64 / 2000.0
}

#[test]
#[should_panic(expected = "known issue: a policer's loss passes for the line's")]
fn copies_do_not_overflow_a_policer_on_a_lossy_line() {
    let loss = |line, start: u64| loss_beside_copies_at_a_policer(line, Span::millis(5000 + 130 * start));
    assert!(loss(0.0, 0) < 0.1);
    let worse = (0..60).map(|start| loss(0.08, start)).find(|&it| it > 0.2);
    assert_eq!(worse, None, "known issue: a policer's loss passes for the line's");
}
