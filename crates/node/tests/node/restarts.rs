//! What programs notice of a daemon's restart.

use neap_api::control::PeerState;
use neap_core::Span;

use crate::network::{Network, Shaper, StreamId, length, underlay_address};

const ANYCAST: [&str; 2] = ["10.53.0.1", "fd53::1"];

fn restart_slowly(network: &mut Network, node: usize) {
    network.stop(node);
    network.run_for(Span::millis(2200));
    network.start(node);
}

/// Gives the longest that any packet waited.
#[track_caller]
fn restart_loses_nothing(network: &mut Network, node: usize, others: &[usize]) -> Span {
    let streams: Vec<_> = others.iter().flat_map(|&other| network.streams_between(node, other)).collect();
    network.restart(node);
    assert_eq!(network.lost(&streams), 0);
    streams.iter().map(|&stream| network[stream].longest_wait()).max().unwrap()
}

/// How many datagrams a restart of the node loses, once the streams have settled.
#[track_caller]
pub fn lost_by_restart_of(network: &mut Network, node: usize, streams: &[StreamId]) -> usize {
    let before = network.until_nothing_is_lost(streams);
    network.restart(node);
    network.run_for(Span::secs(1));
    let lost = network.lost(streams) - before;
    println!("{}", network.losses(streams));
    lost
}

pub fn narrow(network: &mut Network, from: usize, to: usize, mbit: f64, queue_ms: u64) {
    // As in `tbf`, the queue holds the bucket's bytes too.
    let queue = Span::millis(queue_ms) + Span((4096.0 * 8.0 / mbit) as u64);
    network.wire(from, to).shaper = Shaper::new(mbit, 4096, queue);
}

#[test]
fn two_nodes_exchange_packets_through_a_drain_and_a_restart_of_each() {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 10)]);
    network.keep_state(1);
    network.start_all();
    let streams = network.streams_between(1, 2);
    network.drain(1, Some("node2"));
    network.drain(1, None);
    for node in [1, 2] {
        network.restart(node);
        assert_eq!(network.lost(&streams), 0);
        assert!(network.status(1).drained && network.peer(2, "to1").drained);
    }
}

#[test]
fn a_restart_holds_no_packet_for_over_300_ms_beyond_a_round_trip() {
    for round_trip_ms in [20, 100, 200] {
        let mut network = Network::new(4, &[(2, 3), (3, 4)]);
        network.plug_delayed(&[(1, 2, round_trip_ms / 2), (4, 1, round_trip_ms / 2)]);
        network.start_all();
        let first = [2, 3, 4].map(|other| network.streams_between(1, other));
        network.lost(first.as_flattened());
        let wait = restart_loses_nothing(&mut network, 1, &[2, 3, 4]);
        assert!(wait <= Span::millis(300 + round_trip_ms), "{wait:?} at a round trip of {round_trip_ms} ms");
    }
}

#[test]
fn a_restart_loses_no_packet_to_or_from_a_neighbour_or_a_node_beyond() {
    restart_loses_nothing(&mut Network::running(4, &[(1, 2), (2, 3), (3, 4), (4, 1)]), 1, &[2, 3]);
}

/// Node 2 delivers one stream and relays the other. After a long stall, the link has its next epoch by then.
#[test]
pub fn a_restart_loses_no_packet_that_the_neighbour_reads_after_the_goodbye() {
    for (is_encrypted, is_long) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut network = Network::new(3, if is_encrypted { &[(2, 3)] } else { &[(1, 2), (2, 3)] });
        if is_encrypted {
            network.plug_delayed(&[(1, 2, 1)]);
        }
        network.start_all();
        let streams = [2, 3].map(|to| network.stream(1, to, 4));
        network[2].io.read_data_late(Span::millis(20));
        network.begin_stop(1);
        network.until("the daemon exits", |network| !network[1].is_running());
        if is_long {
            network[2].io.read_data_late(Span::secs(1));
        }
        network.restart(1);
        network.until("the link is back", |network| network.status(2).peers_up == 2);
        network[2].io.read_data_late(Span(0));
        assert_eq!(network.lost(&streams), 0, "long stall: {is_long}, encrypted: {is_encrypted}");
    }
}

#[test]
fn a_restart_that_takes_over_two_seconds_loses_nothing_and_keeps_the_order() {
    let mut network = Network::running(3, &[(1, 2), (2, 3)]);
    let streams = [(1, 3), (3, 1), (2, 1)].map(|(from, to)| network.stream(from, to, 4));
    restart_slowly(&mut network, 1);
    assert_eq!(network.lost(&streams), 0);
    assert_eq!(streams.map(|stream| network[stream].overtaken), [0; 3]);
}

/// Without word of the room on their paths, the streams would lag for longer than this waits.
#[test]
fn what_has_waited_long_for_a_restart_catches_up_where_there_is_room() {
    let mut network = Network::running(3, &[(1, 2), (2, 3)]);
    let streams = [(1, 3), (3, 1)].map(|(from, to)| network.stream(from, to, 4));
    restart_slowly(&mut network, 1);
    network.converge();
    for stream in streams {
        let sent = network[stream].sent.len();
        network.until("it has caught up", |network| {
            network[stream]
                .arrived
                .last_key_value()
                .is_some_and(|(&number, it)| number > sent && it.delay < Span::millis(300))
        });
    }
}

#[test]
fn a_flow_that_is_too_thin_to_have_measured_its_path_catches_up_too() {
    let mut network = Network::running(3, &[(1, 2), (2, 3)]);
    let stream = network.stream(1, 3, 200);
    network[stream].every = Span::millis(20);
    restart_slowly(&mut network, 3);
    network.run_for(Span::secs(12));
    let (_, last) = network[stream].arrived.last_key_value().unwrap();
    assert!(last.delay < Span::millis(100), "{:?}", last.delay);
    assert!(network[stream].longest_wait() > Span::secs(2) && network.lost(&[stream]) == 0);
}

/// Node 1 reaches node 2 by way of node 3. Their own tunnel is drained, and would be far quicker.
fn drained_shortcut() -> Network {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    network.plug_delayed(&[(1, 3, 15)]);
    network.keep_state(1);
    network.start_all();
    network.until("all tunnels are up", |network| (1..=3).all(|node| network.status(node).peers_up == 2));
    network.drain(1, Some("to2"));
    network.run_for(Span::secs(1));
    network
}

fn sent_between_1_and_2(network: &Network) -> [u64; 2] {
    [network.peer(1, "to2").sent_packets, network.peer(2, "to1").sent_packets]
}

#[test]
fn a_restart_sends_nothing_over_a_drained_tunnel_in_either_direction() {
    let mut network = drained_shortcut();
    restart_loses_nothing(&mut network, 1, &[2]);
    assert_eq!(sent_between_1_and_2(&network), [0, 0]);
}

#[test]
fn a_drained_node_sends_nothing_over_a_drained_tunnel_when_its_neighbour_restarts() {
    let mut network = drained_shortcut();
    network.drain(2, None);
    network.run_for(Span::secs(1));
    let stream = network.stream(2, 1, 4);
    network.restart(1);
    assert_eq!(network.lost(&[stream]), 0);
    assert_eq!(network.peer(2, "to1").sent_packets, 0);
}

#[test]
fn a_restart_loses_nothing_from_a_neighbour_whose_own_tunnel_is_the_slower_way() {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 3, 1), (2, 3, 12), (1, 2, 40)]);
    network.start_all();
    network.until_way_is(2, 3, 1);
    let streams = [2, 3].map(|other| network.streams_between(1, other));
    for _ in 0..3 {
        network.restart(1);
        network.until("the tunnel is back", |network| network.peer(2, "to1").state == PeerState::Up);
        assert_eq!(network.lost(streams.as_flattened()), 0);
    }
}

#[test]
fn restarts_move_no_packet_to_a_slower_tunnel_that_was_idle() {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 3, 10), (2, 3, 1), (1, 2, 30)]);
    network.start_all();
    network.until_way_is(1, 3, 2);
    network.until_way_is(2, 3, 1);
    let streams = network.streams_between(1, 2);
    for _ in 0..3 {
        network.restart(1);
        assert_eq!(network.lost(&streams), 0);
        assert_eq!(sent_between_1_and_2(&network), [0, 0]);
    }
}

#[test]
fn no_packet_goes_to_wait_at_a_second_relay_where_it_would_overtake_those_at_the_first() {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 10), (2, 3, 50), (1, 4, 25), (4, 3, 50)]);
    network.start_all();
    network.until_way_is(1, 2, 3);
    let streams = [network.stream(1, 3, 4)];
    let (lost, sent) = (network.until_nothing_is_lost(&streams), network.peer(1, "to4").sent_packets);
    network.stop(3);
    network.until("it is missed", |network| network.status(1).reachable == 2);
    assert_eq!(network.peer(1, "to4").sent_packets, sent);
    network.start(3);
    assert_eq!(network.lost(&streams), lost);

    // Those that wait at the first outlast its own restart.
    let lost = network.until_nothing_is_lost(&streams);
    network.stop(3);
    network.restart(2);
    network.start(3);
    assert_eq!(network.lost(&streams), lost);
}

/// Nodes 2 and 3 have the same addresses, and the first is nearer to node 1. Only node 1 runs yet.
fn anycast_pair() -> Network {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 2, 10), (1, 3, 30)]);
    for node in [2, 3] {
        ANYCAST.into_iter().for_each(|address| network.add_address(node, address));
        network.keep_state(node);
    }
    network.start(1);
    network
}

fn join(network: &mut Network, node: usize) {
    network.start(node);
    network.converge();
    let first = network.stream(1, node, 4);
    network.lost(&[first]);
}

#[test]
pub fn a_restart_loses_nothing_of_a_connection_to_the_nodes_anycast_address() {
    let mut network = anycast_pair();
    [2, 3].into_iter().for_each(|node| join(&mut network, node));
    let streams = ANYCAST.map(|address| network.stream_to(1, 2, address));
    assert_eq!(lost_by_restart_of(&mut network, 2, &streams), 0);
}

/// Node 1 begins a new flow to the anycast address with each datagram. They are expected at node 3.
fn new_anycast_flows(network: &mut Network) -> StreamId {
    let stream = network.stream_to(1, 3, ANYCAST[0]);
    (network[stream].every, network[stream].call_length) = (Span::millis(10), 1);
    network.run_for(Span::secs(10));
    stream
}

#[test]
#[should_panic(expected = "known issue: the first node that is back gets new flows")]
fn a_stall_of_the_sender_sends_no_new_flow_to_a_drained_node() {
    let mut network = anycast_pair();
    [2, 3].into_iter().for_each(|node| join(&mut network, node));
    network.drain(2, None);
    network.until("node 3 is chosen", |it| it.server_of(1, ANYCAST[0]) == 3);
    let stream = new_anycast_flows(&mut network);
    let at_drained = |network: &Network| network[stream].arrived.values().filter(|it| it.node == 2).count();
    assert_eq!((at_drained(&network), network[stream].arrived.len() > 900), (0, true));
    for stall_ms in (1000..3000).step_by(200) {
        network.stall(1, Span::millis(stall_ms));
        network.run_for(Span::secs(10));
    }
    assert_eq!(at_drained(&network), 0, "known issue: the first node that is back gets new flows");
}

#[test]
#[should_panic(expected = "known issue: a new daemon awaits the last one's anycast node")]
fn new_anycast_flows_do_not_wait_for_a_node_that_dies_in_their_senders_restart() {
    let mut network = anycast_pair();
    network.keep_state(1);
    [2, 3].into_iter().for_each(|node| join(&mut network, node));
    let stream = new_anycast_flows(&mut network);
    network.stop(1);
    network.crash(2);
    network.start(1);
    let first = network[stream].sent.len();
    network.run_for(Span::secs(10));
    let wait = network[stream].arrived_since(first).map(|it| it.delay).max().unwrap();
    assert!(
        wait < Span::millis(500),
        "known issue: a new daemon awaits the last one's anycast node: {wait:?}"
    );
}

#[test]
fn a_restart_of_one_anycast_node_delays_no_connection_to_another() {
    let mut network = anycast_pair();
    let streams = [3, 2].map(|node| {
        join(&mut network, node);
        let streams = ANYCAST.map(|address| network.stream_to(1, node, address));
        network.lost(&streams);
        streams
    });
    restart_slowly(&mut network, 2);
    assert_eq!(network.lost(streams.as_flattened()), 0);
    let waits = streams[0].map(|stream| network[stream].longest_wait());
    assert!(waits.iter().all(|&wait| wait < Span::millis(10)), "{waits:?}");
}

#[test]
fn a_restart_loses_nothing_on_a_slow_disk_or_on_one_that_it_cannot_wait_for() {
    for seconds in [1, 12] {
        let mut network = Network::new(2, &[(1, 2)]);
        network[1].disk.delay = Some(Span::secs(seconds));
        network.start_all();
        // A node that sends nothing stops soon, and so before its disk has done.
        let stream = network.stream(2, 1, 4);
        network.drain(1, Some("to2"));
        network.restart(1);
        assert_eq!(network.lost(&[stream]), 0);
        assert!(network[stream].longest_wait() < Span::millis(300), "packets waited for the disk");
        assert_eq!(network.peer(1, "to2").drained_here, seconds == 1);
    }
}

#[test]
pub fn a_restart_loses_nothing_on_a_path_that_silently_drops_large_packets() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.keep_state(1);
    network.start_all();
    network.wire(1, 2).drop_if(|datagram| length(datagram) > 1300);
    let streams = [network.stream(1, 2, 1280)];
    assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
    assert!(network.wire(1, 2).filtered > 0);
}

#[test]
fn a_restart_loses_nothing_on_a_tunnel_with_a_small_mtu_that_drops_fragments() {
    let mut network = Network::new(2, &[(1, 2)]);
    network[1].interfaces.get_mut("to2").unwrap().mtu = 1300;
    network.wire(1, 2).drop_if(|datagram| length(datagram) > 1300);
    network.start_all();
    let streams = [network.stream(1, 2, 1280)];
    assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
    assert_eq!((network.peer(1, "to2").size_limit, network.lost(&streams)), (Some(1252), 0));
}

#[test]
fn a_restart_loses_nothing_on_a_path_that_drops_marked_datagrams() {
    let mut network = Network::running(2, &[(1, 2)]);
    network.wire(1, 2).drop_if(|datagram| datagram.tos & 0b11 != 0);
    let stream = network.stream(1, 2, 4);
    network[stream].tos = 0b10;
    assert_eq!(lost_by_restart_of(&mut network, 1, &[stream]), 0);
    assert!(network.wire(1, 2).filtered > 0, "no datagram had a mark");
}

#[test]
fn a_restart_brings_no_traffic_back_to_a_tunnel_that_is_lossy_or_has_a_hole() {
    for one_in in [8, 1] {
        let mut network = Network::new(3, &[(1, 2), (2, 3)]);
        network.plug_delayed(&[(1, 3, 5)]);
        let mut turns = (0..one_in).cycle();
        network.wire(1, 2).drop_if(move |datagram| length(datagram) > 500 && turns.next() == Some(0));
        network.start_all();
        let streams = [network.stream(1, 2, 480)];
        assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0, "where one in {one_in} is dropped");
        assert!(network.wire(1, 2).filtered > 0);
    }
}

#[test]
fn restarts_lose_nothing_beside_tunnels_that_are_overloaded_nearly_full_drained_slow_and_narrow() {
    let mut network = Network::new(7, &[(1, 2), (1, 3), (1, 5), (3, 5), (3, 6), (1, 7)]);
    network.plug_delayed(&[(2, 3, 5), (1, 4, 25), (1, 6, 40)]);
    for (from, to, mbit) in [(1, 2, 6.0), (1, 4, 5.2), (4, 1, 5.2), (1, 5, 0.5), (1, 6, 0.5)] {
        narrow(&mut network, from, to, mbit, 100);
    }
    network.wire(1, 7).drop_if(|datagram| length(datagram) > 1300);
    network.keep_state(1);
    network.start_all();
    network.drain(1, Some("to5"));
    network.until_way_is(1, 3, 6);
    let flows =
        [(1, 2, 1100), (1, 2, 1100), (1, 4, 1100), (4, 1, 1100), (1, 5, 200), (1, 6, 200), (1, 7, 1280)];
    let streams = flows.map(|(from, to, size)| network.stream(from, to, size));
    for _ in 0..2 {
        assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
    }
}

#[test]
fn what_has_waited_for_a_restart_overflows_no_tunnel() {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 50)]);
    narrow(&mut network, 1, 2, 8.0, 50);
    network.start_all();
    let streams = [network.stream(1, 2, 1100)];
    assert_eq!(lost_by_restart_of(&mut network, 1, &streams), 0);
}

#[test]
pub fn two_neighbours_that_restart_together_lose_nothing() {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 20)]);
    (1..=2).for_each(|node| network.keep_state(node));
    network.start_all();
    let streams = network.streams_between(1, 2);
    for _ in 0..8 {
        (1..=2).for_each(|node| network.begin_stop(node));
        (1..=2).for_each(|node| network.stop(node));
        (1..=2).for_each(|node| network.start(node));
        assert_eq!(network.lost(&streams), 0);
    }
}

#[test]
fn a_drained_node_with_a_dead_peer_holds_its_packets_no_longer_for_that() {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    network.keep_state(1);
    network.start_all();
    network.crash(3);
    network.drain(1, None);
    let stream = network.stream(1, 2, 4);
    for _ in 0..2 {
        network.restart(1);
        assert_eq!(network.lost(&[stream]), 0);
    }
    assert!(network[stream].longest_wait() < Span::millis(300), "{:?}", network[stream].longest_wait());
}

/// Node 1 relays between 2 and 3. Node 4, which is 40 ms away, has been dead for a while.
fn relay_with_a_dead_peer() -> Network {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(1, 2, 1), (1, 3, 1), (1, 4, 40)]);
    network.start_all();
    network.run_for(Span::secs(2));
    network.crash(4);
    network.run_for(Span::secs(10));
    network
}

fn time_from_start_to_transit(network: &mut Network) -> Span {
    let began = network.now;
    network.start(1);
    network.until("it relays", |network| network.status(1).transit);
    network.now - began
}

#[test]
fn an_orderly_restart_waits_one_round_trip_for_a_dead_peer_and_a_crash_three_seconds() {
    let mut network = relay_with_a_dead_peer();
    for _ in 0..3 {
        network.stop(1);
        let waited = time_from_start_to_transit(&mut network);
        assert!(waited < Span::millis(250), "{waited:?}");
    }
    network.crash(1);
    assert!(time_from_start_to_transit(&mut network) >= Span::secs(3));
}

#[test]
fn a_dead_peer_that_comes_back_during_a_restart_is_heard_before_anything_is_relayed() {
    let mut network = relay_with_a_dead_peer();
    network.stop(1);
    network.start(4);
    time_from_start_to_transit(&mut network);
    assert_eq!(network.status(1).peers_up, 3);
}

#[test]
fn a_dead_peer_that_has_a_new_endpoint_gets_the_whole_wait() {
    let mut network = relay_with_a_dead_peer();
    network.stop(1);
    network[1].config = network[1].config.replace(&underlay_address(4).to_string(), "198.19.0.4");
    assert!(time_from_start_to_transit(&mut network) >= Span::secs(3));
}

#[test]
pub fn the_restart_of_a_sole_relay_loses_nothing() {
    let lost = |tunnels: &[_]| {
        let mut network = Network::running(4, tunnels);
        network.run_for(Span::secs(10));
        let streams = network.streams_between(1, 3);
        lost_by_restart_of(&mut network, 2, &streams)
    };
    let square = [(1, 2), (2, 3), (3, 4), (4, 1)];
    assert_eq!(lost(&square), 0);
    assert_eq!(lost(&square[..3]), 0);
}

#[test]
fn nor_does_a_slow_or_drained_one_between_nodes_that_are_not_its_neighbours() {
    let mut network = Network::new(5, &[]);
    network.plug_delayed(&[(1, 2, 10), (2, 3, 5), (3, 4, 20), (4, 5, 1)]);
    network.keep_state(3);
    network.start_all();
    network.run_for(Span::secs(11));
    let streams = network.streams_between(1, 5);
    for is_drained in [false, true] {
        if is_drained {
            network.drain(3, None);
        }
        for restart in [Network::restart, restart_slowly] {
            network.run_for(Span::secs(15));
            restart(&mut network, 3);
            assert_eq!(network.lost(&streams), 0, "{}", network.losses(&streams));
        }
    }
    assert_eq!(streams.map(|stream| network[stream].overtaken), [0; 4]);
}

fn lost_by_restart_of_a_late_reader(lag_ms: u64) -> usize {
    let mut network = Network::running(2, &[(1, 2)]);
    let stream = network.stream(2, 1, 4);
    network.run_for(Span::secs(10));
    network[1].io.read_data_late(Span::millis(lag_ms));
    network.restart(1);
    network.lost(&[stream])
}

#[test]
fn a_node_that_is_behind_in_reading_reads_its_last_packets_before_it_exits() {
    assert_eq!([0, 20, 90].map(lost_by_restart_of_a_late_reader), [0; 3]);
}

#[test]
fn so_does_one_that_is_far_behind() {
    assert_eq!([300, 700].map(lost_by_restart_of_a_late_reader), [0; 2]);
}

#[test]
#[should_panic(expected = "known issue: a stop does not outwait its own reading")]
fn so_does_one_that_is_over_a_second_behind() {
    assert_eq!(
        lost_by_restart_of_a_late_reader(1500),
        0,
        "known issue: a stop does not outwait its own reading"
    );
}

#[test]
fn catching_up_drops_nothing_on_a_neighbours_tunnel_that_is_nearly_full() {
    let loses = |mbit| {
        let mut network = Network::new(2, &[]);
        network.plug_delayed(&[(1, 2, 25)]);
        narrow(&mut network, 2, 1, mbit, 100);
        network.start_all();
        let streams = [network.stream(2, 1, 1100)];
        network.run_for(Span::secs(20));
        assert_eq!(network.lost(&streams), 0, "the load does not fit");
        (0..40).position(|_| lost_by_restart_of(&mut network, 1, &streams) > 0)
    };
    assert_eq!(loses(8.0), None);
    assert_eq!(loses(5.1), None);
}

#[test]
fn a_high_flow_that_catches_up_does_not_wait_for_a_flood_of_low_priority() {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    narrow(&mut network, 1, 2, 10.0, 50);
    network.start_all();
    let (video, flood) = (network.stream(1, 3, 400), network.load(1, 2, "10.9.0.2", 1, 12.0)[0]);
    (network[video].tos, network[flood].tos) = (46 << 2, 8 << 2);
    network.run_for(Span::secs(10));
    let first = network[video].sent.len();
    network.restart(3);
    network.run_for(Span::secs(2));
    let longest = network[video].arrived_since(first).map(|it| it.delay).max().unwrap();
    assert!(longest < Span::millis(200), "{longest:?}");
}

#[test]
fn a_high_flow_soon_catches_up_after_a_long_wait_though_a_load_between_the_same_hosts_fills_its_tunnel() {
    let mut network = Network::new(2, &[(1, 2)]);
    narrow(&mut network, 1, 2, 4.0, 100);
    network.start_all();
    let (game, load) = (network.stream(1, 2, 100), network.load(1, 2, "10.9.0.2", 1, 4.2)[0]);
    (network[game].tos, network[game].every, network[load].tos) = (46 << 2, Span::millis(10), 8 << 2);
    network.run_for(Span::secs(15));
    network.stop(2);
    network.run_for(Span::secs(3));
    network.start(2);
    network.run_for(Span::secs(10));
    let first = network[game].sent.len();
    network.run_for(Span::secs(5));
    let longest = network[game].arrived_since(first).map(|it| it.delay).max().unwrap();
    assert!(longest < Span::millis(50), "{longest:?}");
}

/// Two senders fill the short way to node 5 and some of the long one, and one of them has games too.
#[test]
fn games_are_soon_on_time_after_a_whole_fleet_has_restarted_at_peak() {
    let mut network = Network::new(5, &[]);
    network.plug_delayed(&[(1, 3, 1), (2, 3, 1), (3, 5, 5), (3, 4, 10), (4, 5, 15)]);
    narrow(&mut network, 3, 5, 4.0, 200);
    narrow(&mut network, 3, 4, 4.0, 200);
    network.start_all();
    let games = [(); 4].map(|()| network.stream(1, 5, 100));
    games.iter().for_each(|&game| (network[game].tos, network[game].every) = (46 << 2, Span::millis(20)));
    for sender in [1, 2] {
        network.load(sender, 5, "10.9.0.5", 6, 0.5).iter().for_each(|&load| network[load].tos = 8 << 2);
    }
    network.run_for(Span::secs(20));
    (1..=5).for_each(|node| network.begin_stop(node));
    (1..=5).for_each(|node| network.stop(node));
    (1..=5).for_each(|node| network.start(node));
    network.run_for(Span::secs(4));
    let first = network[games[0]].sent.len();
    network.run_for(Span::secs(5));
    let longest = network[games[0]].arrived_since(first).map(|it| it.delay).max().unwrap();
    assert!(longest < Span::millis(100), "{longest:?}");
}

#[test]
fn a_thin_flow_of_another_priority_does_not_make_catching_up_overfill_a_tunnel() {
    for tos in [8 << 2, 46 << 2] {
        let mut network = Network::new(2, &[]);
        network.plug_delayed(&[(1, 2, 25)]);
        narrow(&mut network, 2, 1, 5.15, 100);
        network.start_all();
        let streams = [1100, 60].map(|size| network.stream(2, 1, size));
        (network[streams[1]].tos, network[streams[1]].every) = (tos, Span::millis(25));
        network.run_for(Span::secs(20));
        assert_eq!((0..12).position(|_| lost_by_restart_of(&mut network, 1, &streams) > 0), None);
    }
}

#[test]
fn a_node_that_is_back_from_a_crash_counts_as_reachable_only_once_packets_for_it_pass() {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 1)]);
    network.start_all();
    network.run_for(Span::secs(5));
    network.crash(1);
    network.start(1);
    network.converge();
    let streams = [network.stream(2, 1, 4)];
    network.run_for(Span::millis(50));
    assert_eq!(network.lost(&streams), 0);
}
