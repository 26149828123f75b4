//! A path that delivers beats one that does not, even if it is drained or lossy.

use neap_core::{PathLabel, Priority, Span, Time};
use neap_io::memory::Datagram;
use neap_packet::DataPacket;

use crate::network::{Network, StreamId};
use crate::restarts::narrow;
use crate::sick_gateways::ingress;

const REPAIR: Span = Span::secs(10);

/// From node 1 to node 3 it is 4 ms by node 2, and 9 ms by nodes 4 and 5.
pub const TWO_WAYS: &Tunnels = &[(1, 2, 2), (2, 3, 2), (1, 4, 3), (4, 5, 3), (5, 3, 3)];
/// Here nodes 4 and 5 each have a way of their own.
const THREE_WAYS: &Tunnels = &[(1, 2, 2), (2, 3, 2), (1, 4, 5), (4, 3, 5), (1, 5, 15), (5, 3, 15)];

/// Each tunnel's ends, and its delay in milliseconds.
type Tunnels = [(usize, usize, u64)];

fn with_a_stream(tunnels: &Tunnels, every_ms: u64) -> (Network, StreamId) {
    configured(tunnels, every_ms, "")
}

fn configured(tunnels: &Tunnels, every_ms: u64, sender: &str) -> (Network, StreamId) {
    let nodes = tunnels.iter().map(|&(a, b, _)| a.max(b)).max().unwrap();
    let mut network = Network::new(nodes, &Vec::from_iter(tunnels.iter().map(|&(a, b, _)| (a, b))));
    for &(a, b, delay_ms) in tunnels {
        network.wire(a, b).delay = Span::millis(delay_ms);
        network.wire(b, a).delay = Span::millis(delay_ms);
    }
    network[1].config += sender;
    network.start_all();
    network.run_for(Span::secs(8));
    let stream = network.stream(1, 3, 200);
    network[stream].every = Span::millis(every_ms);
    network.run_for(Span::secs(8));
    (network, stream)
}

/// So much else enters the first tunnel that only the check of the whole path can find the stream's loss.
pub fn with_a_thin_stream(tunnels: &Tunnels) -> (Network, StreamId) {
    let (mut network, stream) = with_a_stream(tunnels, 200);
    let other = network.stream(1, 2, 200);
    network[other].every = Span(1250);
    network.run_for(Span::secs(4));
    (network, stream)
}

pub fn is_for_3(datagram: &Datagram) -> bool {
    DataPacket::parse(&mut datagram.bytes.clone()).is_ok_and(|packet| packet.header.dest.0 == 3)
}

fn darken(network: &mut Network) {
    network.wire(1, 2).drop_if(is_for_3);
    network.run_for(REPAIR);
}

/// It drops what node 1 sends, which is too little of its traffic for its owner to notice.
fn darken_second_tunnel(network: &mut Network) {
    let other = network.stream(2, 3, 200);
    network[other].every = Span(1250);
    network.wire(2, 3).drop_if(|it| ingress(it) == Some(1));
}

fn drop_normal_priority(network: &mut Network) {
    network.wire(1, 2).drop_if(|it| {
        DataPacket::parse(&mut it.bytes.clone())
            .is_ok_and(|it| (it.header.dest.0, it.header.priority) == (3, Priority::Normal))
    });
    network.run_for(REPAIR);
}

pub fn share_lost(network: &mut Network, stream: StreamId, during: Span) -> f64 {
    let first = network[stream].sent.len();
    network.run_for(during);
    1.0 - network[stream].arrived_since(first).count() as f64 / (network[stream].sent.len() - first) as f64
}

#[test]
fn a_drain_puts_no_flow_back_on_a_dark_path() {
    let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
    darken(&mut network);
    network.drain(4, None);
    let lost = share_lost(&mut network, stream, REPAIR * 3);
    assert!(lost < 0.01, "{lost}\n{}", network[1].change_log);
    assert_eq!(network[1].change_log.matches("detour 3").count(), 1);

    network.wire(1, 2).drop_if(|_| false);
    network.run_for(Span::secs(45));
    assert!(network[stream].arrived.last_key_value().unwrap().1.delay < Span::millis(6));
}

#[test]
fn a_drain_is_refused_if_the_other_way_is_dark() {
    let (mut network, _) = with_a_thin_stream(TWO_WAYS);
    darken(&mut network);
    for command in ["drain --check", "drain", "drain to5"] {
        network.refused(4, command, "from node1 to node3 has no other way");
    }
}

#[test]
fn a_dark_path_is_left_for_a_drained_one() {
    let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
    [4, 5].into_iter().for_each(|relay| network.drain(relay, None));
    darken(&mut network);
    let lost = share_lost(&mut network, stream, REPAIR * 3);
    assert!(lost < 0.01, "{lost}\n{}", network[1].change_log);
}

#[test]
fn a_very_lossy_path_beats_a_dark_one_whichever_fault_came_first() {
    for is_dark_first in [false, true] {
        let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
        if is_dark_first {
            darken(&mut network);
        }
        network.lose_at_random(4, 5, 0.33);
        network.run_for(REPAIR * 3);
        darken(&mut network);
        let lost = share_lost(&mut network, stream, REPAIR * 6);
        assert!(lost < 0.5, "dark first: {is_dark_first}, {lost}\n{}", network[1].change_log);
    }
}

/// Padding passes the tunnel, so only packets like the stream's can show that it still drops data.
#[test]
fn a_barred_tunnel_draws_no_traffic_from_drained_relays() {
    for drained in [&[][..], &[4], &[4, 5]] {
        let (mut network, stream) = with_a_stream(TWO_WAYS, 20);
        drained.iter().for_each(|&relay| network.drain(relay, None));
        darken(&mut network);
        let lost = share_lost(&mut network, stream, REPAIR * 5);
        assert!(lost < 0.05, "drained: {drained:?}, {lost}\n{}", network[1].change_log);
    }
}

#[test]
fn nor_from_five_of_them_in_a_row() {
    let lost = |drained: usize| {
        let way = [1, 4, 5, 6, 7, 8, 3].windows(2).map(|ends| (ends[0], ends[1], 3));
        let (mut network, stream) = with_a_stream(&Vec::from_iter(way.chain([(1, 2, 2), (2, 3, 2)])), 20);
        (4..4 + drained).for_each(|relay| network.drain(relay, None));
        darken(&mut network);
        share_lost(&mut network, stream, REPAIR * 5)
    };
    assert!(lost(2) < 0.05);
    assert!(lost(5) < 0.05);
}

fn lost_in_three_restarts(network: &mut Network, stream: StreamId, node: usize) -> usize {
    let before = network.lost(&[stream]);
    for _ in 0..3 {
        network.stop(node);
        network.run_for(Span::millis(500));
        network.start(node);
        network.run_for(Span::secs(13));
    }
    network.lost(&[stream]) - before
}

#[test]
fn no_restart_puts_a_flow_back_on_a_dark_path() {
    for node in [3, 2, 4, 1] {
        let (mut network, stream) = with_a_thin_stream(THREE_WAYS);
        darken(&mut network);
        assert_eq!(
            lost_in_three_restarts(&mut network, stream, node),
            0,
            "node {node}\n{}",
            network[1].change_log
        );
    }
}

/// The stream is a twentieth of the tunnel's packets. So the vector leaves before the path is found dark, and padding then
/// clears the tunnel.
#[test]
#[should_panic(expected = "known issue: a restart brings a flow back")]
fn nor_on_a_tunnel_that_was_priced_for_its_loss() {
    let (mut network, stream) = with_a_stream(THREE_WAYS, 20);
    let other = network.stream(1, 2, 200);
    network[other].every = Span::millis(1);
    assert_eq!(lost_in_three_restarts(&mut network, stream, 3), 0);
    darken(&mut network);
    let lost = lost_in_three_restarts(&mut network, stream, 3);
    assert_eq!(lost, 0, "known issue: a restart brings a flow back to a tunnel that drops it");
}

/// The dropped flow is alone in its priority, so its whole stream is dark.
#[test]
fn a_flow_that_arrives_does_not_follow_a_dark_one_onto_a_very_lossy_path() {
    [0, 1].into_iter().for_each(assert_only_the_dark_flow_moves);
}

fn assert_only_the_dark_flow_moves(passing_of_five: u32) {
    let mut turns = (0..5).cycle();
    let (mut network, sound) = with_a_stream(TWO_WAYS, 200);
    let (dark, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    network[dark].every = Span::millis(80);
    network[dark].tos = 46 << 2;
    network[other].every = Span(500);
    network.lose_at_random(4, 5, 0.33);
    network.run_for(REPAIR * 3);
    network
        .wire(1, 2)
        .drop_if(move |it| is_for_3(it) && it.bytes.len() > 700 && turns.next() >= Some(passing_of_five));
    network.run_for(REPAIR);
    let lost = [sound, dark].map(|stream| share_lost(&mut network, stream, REPAIR * 2));
    assert!(lost[0] < 0.02 && lost[1] < 0.5, "{lost:?}\n{}", network[1].change_log);
}

#[test]
fn flows_soon_return_from_a_very_lossy_path_to_one_that_is_no_longer_dark() {
    let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
    network.lose_at_random(4, 5, 0.33);
    assert!(share_lost(&mut network, stream, REPAIR * 3) < 0.02);
    darken(&mut network);
    network.wire(1, 2).drop_if(|_| false);
    network.run_for(REPAIR * 3);
    assert!(share_lost(&mut network, stream, REPAIR) < 0.05, "{}", network[1].change_log);
}

#[test]
fn a_path_that_passes_only_tests_draws_flows_from_a_last_resort_early_just_once() {
    let (mut network, _) = with_a_thin_stream(TWO_WAYS);
    network.drain(4, None);
    let is_test = |it: &Datagram| {
        DataPacket::parse(&mut it.bytes.clone()).is_ok_and(|it| it.header.path == PathLabel::TEST)
    };
    network.wire(1, 2).drop_if(move |it| is_for_3(it) && !is_test(it));
    network.run_for(REPAIR * 8);
    let escapes = network[1].change_log.lines().filter(|it| it.contains("detour 3") && it.contains("repair"));
    assert_eq!(escapes.count(), 2, "{}", network[1].change_log);
}

#[test]
fn new_flows_keep_off_a_path_that_drops_their_priority_and_the_others_keep_to_it() {
    let (mut network, _) = with_a_thin_stream(TWO_WAYS);
    let begin = |network: &mut Network, dscp: u8| {
        let stream = network.stream(1, 3, 200);
        (network[stream].every, network[stream].tos) = (Span::millis(200), dscp << 2);
        stream
    };
    begin(&mut network, 46);
    network.run_for(REPAIR);
    drop_normal_priority(&mut network);
    let [normal, high] = [0, 46].map(|dscp| begin(&mut network, dscp));
    network.run_for(REPAIR * 7);
    assert_eq!(network.lost(&[normal, high]), 0, "{}", network[1].change_log);
    assert!(network[high].arrived.values().all(|it| it.delay < Span::millis(6)));
}

#[test]
fn tests_that_cannot_keep_to_a_dark_path_do_not_open_it() {
    for (a, b) in [(1, 2), (2, 3)] {
        let (mut network, stream) = with_a_thin_stream(&[THREE_WAYS, &[(2, 5, 20)]].concat());
        darken_second_tunnel(&mut network);
        network.run_for(REPAIR * 7);
        let before = network.lost(&[stream]);
        network.wire(b, a).drop_if(|_| true);
        network.run_for(REPAIR * 4);
        network.wire(b, a).drop_if(|_| false);
        network.run_for(REPAIR * 4);
        assert_eq!(network.lost(&[stream]), before, "{a} to {b}\n{}", network[1].change_log);
    }
}

#[test]
fn tests_of_a_dark_path_keep_no_drain_waiting() {
    let (mut network, _) = with_a_thin_stream(THREE_WAYS);
    darken_second_tunnel(&mut network);
    network.run_for(REPAIR * 2);
    network.drain(2, Some("to3"));
    network.run_for(Span::secs(5));
    let before = network.wire(2, 3).filtered;
    network.run_for(REPAIR * 4);
    assert_eq!(network.wire(2, 3).filtered, before);
}

/// The protected flow takes the same tunnels under a label of its own, so the dark flow's stream is dark as a whole.
#[test]
fn a_dark_path_is_not_tested_with_a_flow_that_passes_it() {
    let protect = "[[class]]\nname = 'calls'\nmatch = [{ dscp = [10] }]\nprotect = true\n";
    let (mut network, dark) = configured(THREE_WAYS, 200, protect);
    let (sound, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    (network[sound].every, network[sound].tos, network[other].every) =
        (Span::millis(50), 10 << 2, Span(1250));
    network.run_for(REPAIR);
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() < 500);
    network.run_for(REPAIR);
    let before = network.lost(&[dark]);
    network.run_for(REPAIR * 10);
    assert_eq!(network.lost(&[dark]), before, "{}", network[1].change_log);
}

#[test]
fn a_dark_flow_that_is_alone_under_its_label_takes_no_sound_one_along() {
    let protect = "[[class]]\nname = 'calls'\nmatch = [{ dscp = [10] }]\nprotect = true\n";
    let (mut network, sound) = configured(THREE_WAYS, 2, protect);
    let (dark, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    (network[dark].every, network[dark].tos, network[other].every) = (Span::millis(100), 10 << 2, Span(1250));
    network[dark].first_source_port += 1;
    network.run_for(REPAIR);
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() > 700);
    network.run_for(REPAIR);
    assert!(share_lost(&mut network, dark, REPAIR * 12) < 0.01);
    let delay = network[sound].arrived.last_key_value().unwrap().1.delay;
    assert!(delay < Span::millis(6), "{delay:?}\n{}", network[1].change_log);
}

#[test]
fn a_protected_flow_that_passes_opens_a_dark_path_to_no_new_flow() {
    let protect = "[[class]]\nname = 'calls'\nmatch = [{ dscp = [10] }]\nprotect = true\n";
    let (mut network, _) = configured(THREE_WAYS, 100, protect);
    let (sound, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    (network[sound].every, network[sound].tos, network[other].every) =
        (Span::millis(50), 10 << 2, Span(1250));
    network.run_for(REPAIR);
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() < 500);
    network.run_for(REPAIR);
    for port in 31_000..31_005 {
        let new = network.stream(1, 3, 200);
        (network[new].every, network[new].first_source_port) = (Span::millis(100), port);
        assert!(share_lost(&mut network, new, Span::secs(4)) < 0.05, "{}", network[1].change_log);
    }
}

#[test]
fn a_suspect_that_the_flows_still_cross_refuses_no_drain() {
    let tunnels = [(1, 2, 2), (2, 3, 2), (2, 4, 5), (4, 3, 5), (2, 5, 15), (5, 3, 15)];
    let (mut network, _) = with_a_thin_stream(&tunnels);
    darken_second_tunnel(&mut network);
    network.until("the path is left", |network| network[1].change_log.contains("detour 3"));
    network.run_for(Span::secs(2));
    let answer = network.neap(4, "drain --check");
    assert!(answer.contains("would move") && !answer.contains("no other way"), "{answer}");
}

/// The dropped flow is most of its stream, and all paths share the tunnel that drops it.
#[test]
fn a_flow_that_arrives_is_not_taken_to_a_last_resort_with_its_stream() {
    let (mut network, sound) = with_a_stream(&[(1, 2, 2), (2, 3, 2), (2, 4, 3), (4, 5, 3), (5, 3, 3)], 400);
    let (dark, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    (network[dark].every, network[other].every) = (Span::millis(50), Span(400));
    network.lose_at_random(4, 5, 0.33);
    network.run_for(REPAIR * 3);
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() > 700);
    network.run_for(REPAIR);
    assert!(share_lost(&mut network, sound, REPAIR * 2) < 0.03, "{}", network[1].change_log);
}

#[test]
fn a_flow_that_is_mostly_lost_takes_a_last_resort_beside_one_that_is_silent() {
    let (mut network, heavy) = with_a_stream(TWO_WAYS, 50);
    let (thin, other) = (network.stream(1, 3, 700), network.stream(1, 2, 200));
    (network[thin].every, network[other].every) = (Span::millis(900), Span(400));
    network.drain(4, None);
    network.run_for(REPAIR);
    let mut turns = (0..5).cycle();
    network.wire(1, 2).drop_if(move |it| is_for_3(it) && (it.bytes.len() > 700 || turns.next() != Some(0)));
    network.until("the path is left", |network| network[1].change_log.contains("detour 3"));
    assert!(share_lost(&mut network, heavy, Span::secs(3)) < 0.05, "{}", network[1].change_log);
}

#[test]
fn new_flows_of_a_dark_priority_do_not_all_start_on_a_narrow_way_round() {
    let (mut network, _) = with_a_thin_stream(THREE_WAYS);
    narrow(&mut network, 1, 4, 1.0, 100);
    let high = network.stream(1, 3, 200);
    (network[high].every, network[high].tos) = (Span::millis(200), 46 << 2);
    network.run_for(REPAIR);
    drop_normal_priority(&mut network);
    let calls = [(); 8].map(|()| {
        let stream = network.stream(1, 3, 1000);
        (network[stream].every, network[stream].call_length) = (Span::millis(40), 100);
        network.run_for(Span::millis(500));
        stream
    });
    network.run_for(REPAIR * 2);
    let before = network.lost(&calls);
    network.run_for(REPAIR);
    let lost = network.lost(&calls) - before;
    assert!(lost < 20, "{lost}\n{}", network[1].change_log);
}

#[test]
fn short_flows_return_to_a_mended_path_too() {
    for call_length in [1, 10] {
        let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
        network[stream].call_length = call_length;
        darken(&mut network);
        assert!(share_lost(&mut network, stream, REPAIR) < 0.05, "{}", network[1].change_log);
        network.wire(1, 2).drop_if(|_| false);
        network.run_for(REPAIR * 7);
        let delay = network[stream].arrived.last_key_value().unwrap().1.delay;
        assert!(delay < Span::millis(6), "calls of {call_length} take {delay:?}");
    }
}

#[test]
fn a_long_flow_that_passes_a_dark_path_does_not_open_it_to_short_ones() {
    let (mut network, calls) = with_a_thin_stream(TWO_WAYS);
    (network[calls].call_length, network[calls].size) = (10, 700);
    network.wire(1, 2).drop_if(|it| is_for_3(it) && it.bytes.len() > 700);
    network.run_for(REPAIR);
    let sound = network.stream(1, 3, 200);
    network[sound].every = Span::millis(7);
    assert!(share_lost(&mut network, calls, REPAIR * 10) < 0.005, "{}", network[1].change_log);
}

/// The dark path begins with the tunnel from node 1 to node 5, which has a bypass by node 6.
#[test]
fn a_mended_path_is_opened_though_a_sound_tunnel_of_it_is_drained_or_cut() {
    let tunnels = [(1, 5, 1), (1, 6, 1), (6, 5, 1), (5, 2, 2), (2, 3, 2), (5, 4, 30), (4, 3, 30)];
    for is_cut in [false, true] {
        let (mut network, stream) = with_a_stream(&tunnels, 200);
        darken_second_tunnel(&mut network);
        network.run_for(REPAIR * 4);
        match is_cut {
            true => [(1, 5), (5, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).drop_if(|_| true)),
            false => network.drain(1, Some("to5")),
        }
        network.run_for(REPAIR);
        assert!(share_lost(&mut network, stream, REPAIR * 7) < 0.005, "{}", network[1].change_log);
        network.wire(2, 3).drop_if(|_| false);
        network.run_for(REPAIR * 7);
        let delay = network[stream].arrived.last_key_value().unwrap().1.delay;
        assert!(delay < Span::millis(10), "cut: {is_cut}, {delay:?}\n{}", network[1].change_log);
    }
}

#[test]
fn a_queue_that_has_ended_explains_no_loss() {
    let (mut network, stream) =
        with_a_stream(&[(1, 5, 2), (5, 2, 2), (2, 3, 2), (5, 4, 30), (4, 3, 30)], 125);
    network[stream].tos = 46 << 2;
    narrow(&mut network, 1, 5, 2.0, 50);
    let flood = network.stream(1, 5, 1000);
    (network[flood].every, network[flood].tos) = (Span(3800), 8 << 2);
    network.run_for(REPAIR);
    darken_second_tunnel(&mut network);
    let mut turns = (0..5).cycle();
    network.wire(2, 3).drop_if(move |it| ingress(it) == Some(1) && turns.next() != Some(0));
    network.run_for(REPAIR);
    network[flood].next = Time::NEVER;
    network.run_for(REPAIR);
    assert!(share_lost(&mut network, stream, REPAIR) < 0.05, "{}", network[1].change_log);
}

#[test]
fn a_drained_sender_leaves_a_path_that_drops_most_of_its_packets() {
    let (mut network, stream) = with_a_thin_stream(TWO_WAYS);
    network.drain(1, None);
    darken_second_tunnel(&mut network);
    let mut count = 0;
    network.wire(2, 3).drop_if(move |it| {
        count += u32::from(ingress(it) == Some(1));
        ingress(it) == Some(1) && count % 5 != 0
    });
    network[stream].every = Span::millis(125);
    network.run_for(REPAIR);
    assert!(share_lost(&mut network, stream, REPAIR) < 0.05, "{}", network[1].change_log);
}

/// Node 1's only tunnel leads to node 5, and is offered so many `percent` of its rate at low priority.
fn behind_an_overload(percent: u64) -> (Network, StreamId) {
    let (mut network, stream) =
        with_a_stream(&[(1, 5, 2), (5, 2, 2), (2, 3, 2), (5, 4, 30), (4, 3, 30)], 100);
    network[stream].tos = 46 << 2;
    narrow(&mut network, 1, 5, 2.0, 50);
    let flood = network.stream(1, 5, 1000);
    (network[flood].every, network[flood].tos) = (Span(420_000 / percent), 8 << 2);
    network.run_for(REPAIR * 2);
    (network, stream)
}

#[test]
fn a_dark_path_is_left_behind_an_overload_that_no_path_avoids() {
    for percent in [110, 200] {
        let (mut network, stream) = behind_an_overload(percent);
        darken_second_tunnel(&mut network);
        network.run_for(REPAIR);
        let lost = share_lost(&mut network, stream, REPAIR);
        assert!(lost < 0.05, "{lost} at {percent}%\n{}", network[1].change_log);
    }
}

#[test]
fn thin_flows_that_share_a_floods_losses_find_no_path_dark() {
    let (mut network, _) = behind_an_overload(1000);
    for (dscp, every_ms) in [(8, 20), (8, 100), (8, 400), (0, 100)] {
        let stream = network.stream(1, 3, 1000);
        (network[stream].every, network[stream].tos) = (Span::millis(every_ms), dscp << 2);
    }
    network.run_for(REPAIR * 4);
    assert_eq!(network[1].change_log.matches("detour 3").count(), 0, "{}", network[1].change_log);
}
