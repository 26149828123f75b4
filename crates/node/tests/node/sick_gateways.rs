//! Which node gets a shared prefix's traffic, when the way to one of them or back drops data.

use std::cell::Cell;
use std::rc::Rc;

use etherparse::PacketBuilder;
use neap_core::wire::{Body, Message};
use neap_core::{Priority, Span};
use neap_io::memory::Datagram;
use neap_packet::DataPacket;

use crate::dark_paths::edit_messages;
use crate::network::{Network, StreamId};

const HOST: &str = "10.70.0.7";
const ANYCAST: &str = "10.71.0.1";
const REPAIR: Span = Span::secs(10);

/// The tunnels have these delays in milliseconds, and both `gateways` announce the host's network.
fn network(tunnels: &[(usize, usize, u64)], gateways: [usize; 2], leaves: &[usize]) -> Network {
    let ends: Vec<_> = tunnels.iter().map(|&(a, b, _)| (a, b)).collect();
    let mut network = Network::new(gateways[1], &ends);
    for &(a, b, delay_ms) in tunnels {
        network.wire(a, b).delay = Span::millis(delay_ms);
        network.wire(b, a).delay = Span::millis(delay_ms);
    }
    gateways.into_iter().for_each(|node| network.configure(node, "announce = ['10.70.0.0/24']"));
    gateways.into_iter().for_each(|node| network.add_address(node, ANYCAST));
    leaves.iter().for_each(|&node| network.configure(node, "transit = false"));
    network.start_all();
    network.run_for(Span::secs(10));
    assert_eq!(network.server_of(1, HOST), gateways[0]);
    network
}

/// The ingress of a data packet, which is 0 on its first hop, where the header does not name it.
pub fn ingress(datagram: &Datagram) -> Option<u16> {
    Some(DataPacket::parse(&mut datagram.bytes.clone()).ok()?.ingress(neap_core::NodeId(0)).0)
}

fn drop_all_data(network: &mut Network, from: usize, to: usize) {
    network.wire(from, to).drop_if(|datagram| datagram.bytes[0] & 0x80 != 0);
    network.stream(from, to, 200);
}

#[test]
fn a_leaf_leaves_a_gateway_whose_way_back_drops_all_data() {
    let mut network = network(&[(1, 2, 1), (2, 3, 10), (2, 4, 30)], [3, 4], &[1]);
    drop_all_data(&mut network, 3, 2);
    network.run_for(REPAIR);
    assert_eq!([2, 1].map(|client| network.server_of(client, HOST)), [4, 4]);
}

#[test]
fn a_leaf_keeps_its_clients_beside_a_sick_relay_that_their_traffic_does_not_pass() {
    let tunnels = [(1, 2, 14), (1, 3, 10), (2, 3, 1), (2, 4, 1), (3, 4, 1), (1, 5, 60)];
    let mut network = network(&tunnels, [4, 5], &[4]);
    network.streams_between(1, 4);
    [1, 3, 4].into_iter().for_each(|to| drop_all_data(&mut network, 2, to));
    for _ in 0..100 {
        network.run_for(REPAIR / 100);
        assert_eq!(network.server_of(1, HOST), 4);
    }
}

#[test]
fn a_sender_leaves_a_gateway_whose_only_path_drops_its_packets_and_returns_ever_more_seldom() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [others, stream] = [network.stream(2, 3, 200), network.stream_to(1, 4, HOST)];
    (network[others].every, network[stream].every) = (Span::millis(1), Span::millis(200));
    network.run_for(Span::secs(5));
    network.wire(2, 3).drop_if(|datagram| ingress(datagram) == Some(1));
    let mut servers = Vec::new();
    for _ in 0..360 {
        network.run_for(Span::secs(1));
        servers.push(network.server_of(1, HOST));
    }
    let dark_s: Vec<_> = servers.chunk_by(usize::eq).filter(|it| it[0] == 3).map(<[_]>::len).collect();
    assert!(dark_s.len() == 2 && dark_s.iter().all(|&it| it < 10), "{dark_s:?}");
    assert!(network[stream].arrived.len() > 5 * 330);

    network.wire(2, 3).drop_if(|_| false);
    network.run_for(Span::secs(60));
    assert_eq!(network.server_of(1, HOST), 3);
}

#[test]
fn a_gateway_that_was_dark_is_tried_again_when_the_other_fails_or_is_drained() {
    for (is_drained, is_mended) in [(false, true), (true, true), (true, false)] {
        let mut network = with_a_thin_stream();
        network.wire(2, 3).drop_if(|datagram| ingress(datagram) == Some(1));
        network.run_for(REPAIR);
        assert_eq!(network.server_of(1, HOST), 4);
        if is_mended {
            network.wire(2, 3).drop_if(|_| false);
        }
        network.run_for(REPAIR);
        if is_drained {
            network.drain(4, None)
        } else {
            drop_all_data(&mut network, 1, 4)
        }
        network.run_for(REPAIR);
        for second in 0..40 {
            let expected = if is_mended { 3 } else { 4 };
            assert_eq!(network.server_of(1, HOST), expected, "drained: {is_drained}, after {second} s");
            network.run_for(Span::secs(1));
        }
    }
}

#[test]
fn a_sender_leaves_a_gateway_whose_only_path_back_drops_just_its_answers() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [others, answers] = [network.stream(2, 1, 200), network.stream(3, 1, 200)];
    (network[others].every, network[answers].every) = (Span::millis(1), Span::millis(200));
    network.run_for(Span::secs(5));
    network.wire(2, 1).drop_if(|datagram| ingress(datagram) == Some(3));
    network.run_for(REPAIR);
    assert_eq!([1, 2].map(|client| network.server_of(client, HOST)), [4, 3]);
}

#[test]
fn a_sender_leaves_in_time_a_gateway_whose_many_paths_end_in_one_dark_tunnel() {
    let ways = [2, 3, 4, 5].into_iter().flat_map(|relay| [(1, relay, relay as u64), (relay, 6, 2)]);
    let tunnels = Vec::from_iter(ways.chain([(6, 7, 2), (1, 8, 40)]));
    for phase in 0..4 {
        let mut network = network(&tunnels, [7, 8], &[]);
        let [others, stream] = [network.stream(6, 7, 200), network.stream_to(1, 8, HOST)];
        (network[others].every, network[stream].every) = (Span::millis(1), Span::millis(150));
        network.run_for(Span::secs(5) + Span::millis(700) * phase);
        network.wire(6, 7).drop_if(|datagram| ingress(datagram) == Some(1));
        network.run_for(REPAIR);
        assert_eq!(network.server_of(1, HOST), 8, "{}", network[1].change_log);
    }
}

/// Node 1 sends a thin stream to the host by node 2, whose own traffic hides its loss from the tunnel's checks.
fn with_a_thin_stream() -> Network {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [others, stream] = [network.stream(2, 3, 200), network.stream_to(1, 4, HOST)];
    (network[others].every, network[stream].every) = (Span::millis(1), Span::millis(200));
    network.run_for(Span::secs(5));
    network
}

#[test]
fn a_sender_leaves_a_gateway_whose_only_path_drops_one_priority() {
    assert_eq!(gateways_beside_a_sound_priority(500), [4; 30]);
}

#[test]
fn flows_leave_a_gateway_that_drops_their_priority_however_much_else_arrives() {
    let mut network = with_a_thin_stream();
    let [sound, long, queries] = [(10, 46), (200, 0), (200, 0)].map(|(every_ms, dscp)| {
        let stream = network.stream_to(1, 3, HOST);
        (network[stream].every, network[stream].tos) = (Span::millis(every_ms), dscp << 2);
        stream
    });
    network[queries].call_length = 1;
    network.run_for(REPAIR);
    drop_normal_priority(&mut network);
    assert_eq!(sole_gateways(&mut network, [sound, long, queries]), [3, 4, 4].map(Some));

    network.wire(2, 3).drop_if(|_| false);
    network.run_for(REPAIR * 12);
    assert_eq!(sole_gateways(&mut network, [sound, long, queries]), [Some(3); 3]);
    assert_eq!(network.lost(&[sound]), 0);
}

#[test]
fn a_single_flow_leaves_a_gateway_that_it_cannot_reach() {
    for (address, within) in [(HOST, REPAIR), (ANYCAST, REPAIR + Span::secs(5))] {
        let mut network = with_a_thin_stream();
        let streams = [(10, 200), (200, 700)].map(|(every_ms, size)| {
            let stream = network.stream_to(1, 3, address);
            (network[stream].every, network[stream].size) = (Span::millis(every_ms), size);
            stream
        });
        network.run_for(REPAIR);
        network.wire(2, 3).drop_if(|it| ingress(it) == Some(1) && it.bytes.len() > 700);
        network.run_for(within);
        assert_eq!(sole_gateways(&mut network, streams), [3, 4].map(Some), "{address}");
        assert_eq!(network.lost(&streams[..1]), 0);
    }
}

/// The way to the further gateway begins with the shorter tunnel, which is back first.
#[test]
#[should_panic(expected = "known issue: the first gateway that is back gets the traffic")]
fn a_stall_of_the_sender_sends_nothing_to_another_gateway() {
    let mut network = network(&[(1, 2, 10), (2, 3, 1), (1, 4, 1), (4, 5, 20)], [3, 5], &[]);
    let stream = network.stream_to(1, 3, HOST);
    let strays = |network: &Network| network[stream].arrived.values().filter(|it| it.node != 3).count();
    network.run_for(REPAIR);
    assert_eq!((strays(&network), network.lost(&[stream])), (0, 0));
    for stall_ms in (1500..3500).step_by(200) {
        network.stall(1, Span::millis(stall_ms));
        network.run_for(REPAIR);
    }
    assert_eq!(strays(&network), 0, "known issue: the first gateway that is back gets the traffic");
}

#[test]
fn an_anycast_session_that_has_left_its_node_stays_at_the_other() {
    let mut network = with_a_thin_stream();
    let streams = [(10, 200), (200, 700)].map(|(every_ms, size)| {
        let stream = network.stream_to(1, 3, ANYCAST);
        (network[stream].every, network[stream].size) = (Span::millis(every_ms), size);
        stream
    });
    network.run_for(REPAIR);
    network.wire(2, 3).drop_if(|it| ingress(it) == Some(1) && it.bytes.len() > 700);
    network.run_for(REPAIR * 2);
    network.wire(2, 3).drop_if(|_| false);
    for _ in 0..6 {
        assert_eq!(sole_gateways(&mut network, streams), [3, 4].map(Some));
    }
}

#[test]
fn flows_leave_a_gateway_whose_answers_of_their_priority_are_dropped() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    for (from, every_ms, dscp) in [(2, 1, 0), (3, 50, 0), (3, 200, 46)] {
        let stream = network.stream(from, 1, 200);
        (network[stream].every, network[stream].tos) = (Span::millis(every_ms), dscp << 2);
    }
    let queries = network.stream_to(1, 4, HOST);
    (network[queries].every, network[queries].tos, network[queries].call_length) =
        (Span::millis(200), 46 << 2, 1);
    network.run_for(REPAIR);
    network.wire(2, 1).drop_if(|it| {
        DataPacket::parse(&mut it.bytes.clone()).is_ok_and(|it| it.header.priority == Priority::High)
    });
    network.run_for(REPAIR);
    let [gateway] = sole_gateways(&mut network, [queries]);
    assert_eq!(gateway.unwrap(), 4);
}

#[test]
fn so_do_a_flow_and_a_service_whose_answers_alone_are_dropped() {
    for call_length in [1, 10, usize::MAX] {
        let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
        let others = network.stream(2, 1, 200);
        network[others].every = Span::millis(1);
        let streams @ [sound, dark] = [(20, 200), (200, 700)].map(|(every_ms, size)| {
            let stream = network.stream_to(1, 3, HOST);
            (network[stream].every, network[stream].size) = (Span::millis(every_ms), size);
            network[stream].is_answered = true;
            stream
        });
        network[dark].call_length = call_length;
        network.run_for(REPAIR);
        network.wire(2, 1).drop_if(|it| ingress(it) == Some(3) && it.bytes.len() > 700);
        network.run_for(REPAIR);
        assert_eq!(sole_gateways(&mut network, streams), [3, 4].map(Some), "calls of {call_length}");
        assert_eq!(network.lost(&[sound]), 0);
    }
}

#[test]
fn so_does_a_quic_session() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let others = network.stream(2, 1, 200);
    network[others].every = Span::millis(1);
    let streams = [(20, 200, 30_000), (200, 1250, 443)].map(|(every_ms, size, port)| {
        let stream = network.stream_to(1, 3, HOST);
        (network[stream].every, network[stream].size) = (Span::millis(every_ms), size);
        (network[stream].is_answered, network[stream].first_source_port) = (true, port);
        stream
    });
    network.run_for(REPAIR);
    network.wire(2, 1).drop_if(|it| ingress(it) == Some(3) && it.bytes.len() > 700);
    network.run_for(REPAIR);
    assert_eq!(sole_gateways(&mut network, streams), [3, 4].map(Some));
}

#[test]
fn answers_keep_a_gateway_whose_calls_are_dropped_for_a_while() {
    assert_eq!([1, 10, usize::MAX].map(|call_length| astray_answers(33_000, call_length)), [0; 3]);
}

#[test]
#[should_panic(expected = "known issue: only its ports tell an answer")]
fn so_do_the_answers_to_calls_from_low_ports() {
    assert_eq!(astray_answers(30_000, 10), 0, "known issue: only its ports tell an answer");
}

/// The other gateway has no firewall, and would pass them.
#[test]
#[should_panic(expected = "known issue: answers keep a gateway that they cannot reach")]
fn answers_leave_a_gateway_whose_path_drops_them_for_good() {
    let by_other = |first_port| {
        let mut network = with_a_thin_stream();
        let (sound, calls) = (network.stream_to(1, 3, HOST), network.stream(3, 1, 700));
        network[sound].every = Span::millis(10);
        let calling = &mut network[calls];
        (calling.source, calling.first_source_port) = (HOST.parse().unwrap(), first_port);
        (calling.every, calling.is_answered) = (Span::millis(200), true);
        for (from, to, named) in [(2, 3, 1), (1, 4, 0)] {
            network
                .wire(from, to)
                .drop_if(move |it| ingress(it) == Some(named) && (700..800).contains(&it.bytes.len()));
        }
        network.run_for(REPAIR * 2);
        network.wire(1, 4).filtered
    };
    assert!(by_other(30_000) > 0);
    assert!(by_other(33_000) > 0, "known issue: answers keep a gateway that they cannot reach");
}

/// The network's router is node 3. Gives the answers to its calls that go to node 4, where a firewall would drop them.
fn astray_answers(first_port: u16, call_length: usize) -> usize {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [.., calls] = [(2, 1, 200), (3, 20, 200), (3, 200, 700)].map(|(from, every_ms, size)| {
        let stream = network.stream(from, 1, size);
        network[stream].every = Span::millis(every_ms);
        stream
    });
    let calling = &mut network[calls];
    (calling.source, calling.first_source_port) = (HOST.parse().unwrap(), first_port);
    (calling.call_length, calling.is_answered) = (call_length, true);
    network.wire(1, 4).drop_if(|it| ingress(it) == Some(0) && (700..800).contains(&it.bytes.len()));
    network.run_for(REPAIR);
    network.wire(2, 1).drop_if(|it| ingress(it) == Some(3) && it.bytes.len() > 700);
    network.run_for(REPAIR);
    network.wire(2, 1).drop_if(|_| false);
    network.run_for(REPAIR);
    network.wire(1, 4).filtered
}

#[test]
#[should_panic(expected = "known issue: a partly lost flow keeps its gateway")]
fn a_flow_leaves_a_gateway_that_most_of_its_packets_cannot_reach() {
    let gateway = |passing_of_five: u32| {
        let mut network = with_a_thin_stream();
        let streams = [(10, 200), (100, 700)].map(|(every_ms, size)| {
            let stream = network.stream_to(1, 3, HOST);
            (network[stream].every, network[stream].size) = (Span::millis(every_ms), size);
            stream
        });
        network.run_for(REPAIR);
        let mut turns = (0..5).cycle();
        network.wire(2, 3).drop_if(move |it| {
            ingress(it) == Some(1) && it.bytes.len() > 700 && turns.next() >= Some(passing_of_five)
        });
        network.run_for(REPAIR * 2);
        let [sound, dark] = sole_gateways(&mut network, streams);
        assert_eq!(sound, Some(3));
        dark
    };
    assert_eq!(gateway(0), Some(4));
    assert_eq!(gateway(1), Some(4), "known issue: a partly lost flow keeps its gateway");
}

#[test]
#[should_panic(expected = "known issue: a relay of 0.4.0 hides a dark way back")]
fn a_sender_learns_of_a_dark_way_back_across_a_relay_that_drops_unknown_notices() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [others, calls] = [network.stream(2, 1, 200), network.stream_to(1, 3, HOST)];
    (network[others].every, network[calls].every) = (Span::millis(1), Span::millis(200));
    network[calls].is_answered = true;
    network.run_for(Span::secs(5));
    let is_unknown = |it: &Message| matches!(it, Message::Notice(it) if matches!(it.body, Body::Stranded { .. } | Body::PartStranded(_)));
    network.wire(3, 2).alter(move |datagram| edit_messages(datagram, |all| all.retain(|it| !is_unknown(it))));
    network.wire(2, 1).drop_if(|datagram| ingress(datagram) == Some(3));
    network.run_for(REPAIR);
    assert_eq!(
        sole_gateways(&mut network, [calls]),
        [Some(4)],
        "known issue: a relay of 0.4.0 hides a dark way back"
    );
}

#[test]
#[should_panic(expected = "known issue: only traffic can test a dark gateway")]
fn a_sender_does_not_return_to_a_gateway_that_is_still_dark() {
    let mut network = with_a_thin_stream();
    let stream = network.stream_to(1, 4, HOST);
    network[stream].every = Span::millis(200);
    network.wire(2, 3).drop_if(|datagram| ingress(datagram) == Some(1));
    network.run_for(REPAIR);
    assert_eq!(sole_gateways(&mut network, [stream]), [Some(4)]);
    let later = [(); 4].map(|()| sole_gateways(&mut network, [stream]));
    assert_eq!(later, [[Some(4)]; 4], "known issue: only traffic can test a dark gateway");
}

#[test]
#[should_panic(expected = "known issue: a restart forgets the standby")]
fn flows_of_a_dark_priority_keep_their_other_gateway_through_a_restart() {
    let mut network = with_a_thin_stream();
    let streams = [(10, 46), (200, 0)].map(|(every_ms, dscp)| {
        let stream = network.stream_to(1, 3, HOST);
        (network[stream].every, network[stream].tos) = (Span::millis(every_ms), dscp << 2);
        stream
    });
    network.run_for(REPAIR);
    drop_normal_priority(&mut network);
    assert_eq!(sole_gateways(&mut network, streams), [3, 4].map(Some));
    network.stop(1);
    network.start(1);
    network.run_for(Span::secs(1));
    let gateways = sole_gateways(&mut network, streams);
    assert_eq!(gateways, [3, 4].map(Some), "known issue: a restart forgets the standby");
}

/// The gateway that node 1 sends a TCP segment from this port to. The segment goes no further.
fn gateway_of_segment(network: &mut Network, port: u16, is_syn: bool) -> Option<u16> {
    let builder = PacketBuilder::ipv4([10, 9, 0, 1], [10, 70, 0, 7], 64).tcp(port, 80, 1, 1000);
    let builder = if is_syn { builder.syn() } else { builder.ack(1) };
    let mut segment = vec![0; builder.size(0)];
    builder.write_to_slice(&mut segment, &[]).unwrap();
    let gateway = Rc::new(Cell::new(None));
    for neighbour in [2, 4] {
        let gateway = gateway.clone();
        network.wire(1, neighbour).drop_if(move |datagram| {
            let mut bytes = datagram.bytes.clone();
            let segment = DataPacket::parse(&mut bytes).ok().filter(|it| it.inner[9] == 6);
            segment.map(|it| gateway.set(Some(it.header.dest.0))).is_some()
        });
    }
    network[1].io.send_from_host(segment);
    network.run_for(Span::secs(3));
    gateway.get()
}

/// The connection from port 1 runs by node 3, and that from port 2 by the standby. The fault has mended.
fn with_a_connection_at_the_standby(has_state: bool) -> Network {
    let mut network = with_a_thin_stream();
    if has_state {
        network.keep_state(1);
    }
    let sound = network.stream_to(1, 3, HOST);
    (network[sound].every, network[sound].tos) = (Span::millis(10), 46 << 2);
    network.run_for(REPAIR);
    assert_eq!(gateway_of_segment(&mut network, 1, true), Some(3));
    drop_normal_priority(&mut network);
    assert_eq!(gateway_of_segment(&mut network, 2, true), Some(4));
    network.wire(2, 3).drop_if(|_| false);
    network
}

#[test]
#[should_panic(expected = "known issue: only the state names the standby")]
fn a_connection_stays_at_the_standby_of_a_sender_without_state() {
    let mut network = with_a_connection_at_the_standby(false);
    network.restart(1);
    assert_eq!(gateway_of_segment(&mut network, 1, false), Some(3));
    let gateway = gateway_of_segment(&mut network, 2, false).unwrap();
    assert_eq!(gateway, 4, "known issue: only the state names the standby");
}

#[test]
fn a_connection_stays_at_the_standby_through_its_senders_restart_or_crash() {
    let mut network = with_a_connection_at_the_standby(true);
    for end in [Network::crash, Network::stop, Network::crash] {
        end(&mut network, 1);
        network.start(1);
        let gateways = [2, 1, 2].map(|port| gateway_of_segment(&mut network, port, false));
        assert_eq!(gateways, [4, 3, 4].map(Some));
    }
}

/// For each stream, the gateway at which all its packets of the next 30 s arrive, if there is one.
fn sole_gateways<const N: usize>(network: &mut Network, streams: [StreamId; N]) -> [Option<usize>; N] {
    let firsts = streams.map(|it| (it, network[it].sent.len()));
    network.run_for(REPAIR * 3);
    let sent = firsts.map(|(it, first)| (it, first..network[it].sent.len()));
    network.run_for(Span::secs(1));
    sent.map(|(stream, numbers)| {
        let mut nodes = numbers.map(|number| network[stream].arrived.get(&number).map(|it| it.node));
        nodes.next()?.filter(|&first| nodes.all(|it| it == Some(first)))
    })
}

fn drop_normal_priority(network: &mut Network) {
    network.wire(2, 3).drop_if(|it| {
        ingress(it) == Some(1)
            && DataPacket::parse(&mut it.bytes.clone()).is_ok_and(|it| it.header.priority == Priority::Normal)
    });
    network.run_for(REPAIR);
}

/// The gateway in each second after the time for a repair, while only a stream of high priority arrives.
fn gateways_beside_a_sound_priority(every_ms: u64) -> [usize; 30] {
    let mut network = with_a_thin_stream();
    let high = network.stream(1, 3, 200);
    (network[high].every, network[high].tos) = (Span::millis(every_ms), 46 << 2);
    network.run_for(REPAIR);
    drop_normal_priority(&mut network);
    std::array::from_fn(|_| {
        let gateway = network.server_of(1, HOST);
        network.run_for(Span::secs(1));
        gateway
    })
}

#[test]
fn a_gateway_is_used_again_after_the_hold_if_the_traffic_that_was_dark_arrives() {
    for (sender, far_end) in [(1, 3), (3, 1)] {
        let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
        let [others, stream] = [network.stream(2, far_end, 200), network.stream(sender, far_end, 200)];
        (network[others].every, network[stream].every) = (Span::millis(1), Span::millis(200));
        network.run_for(Span::secs(5));
        network.wire(2, far_end).drop_if(move |datagram| ingress(datagram) == Some(sender as u16));
        network.run_for(REPAIR);
        assert_eq!(network.server_of(1, HOST), 4);
        network.wire(2, far_end).drop_if(|_| false);
        network.run_for(Span::secs(60));
        assert_eq!(network.server_of(1, HOST), 3, "from node {sender}");
    }
}

#[test]
fn an_anycast_connection_outlasts_a_brief_darkness() {
    let mut network = network(&[(1, 2, 5), (2, 3, 5), (1, 4, 30)], [3, 4], &[]);
    let [others, stream] = [network.stream(2, 3, 200), network.stream_to(1, 3, ANYCAST)];
    (network[others].every, network[stream].every) = (Span::millis(1), Span::millis(200));
    network.run_for(Span::secs(5));
    network.wire(2, 3).drop_if(|datagram| ingress(datagram) == Some(1));
    network.until("the gateway is left", |network| network.server_of(1, HOST) == 4);
    network.wire(2, 3).drop_if(|_| false);
    let before = network.lost(&[stream]);
    network.run_for(REPAIR * 2);
    assert_eq!(network.lost(&[stream]), before);
}

#[test]
fn a_gateway_is_kept_while_most_of_the_traffic_arrives() {
    let mut network = with_a_thin_stream();
    let high = network.stream(1, 3, 200);
    (network[high].every, network[high].tos) = (Span::millis(500), 46 << 2);
    network.run_for(REPAIR);
    network.wire(2, 3).drop_if(|datagram| {
        DataPacket::parse(&mut datagram.bytes.clone()).is_ok_and(|it| it.header.priority == Priority::High)
    });
    network.run_for(REPAIR * 2);
    assert_eq!(network.server_of(1, HOST), 3);
}

#[test]
fn a_gateway_is_kept_if_a_third_path_avoids_two_dark_ones() {
    let ways = [2, 3, 4].into_iter().flat_map(|relay| [(1, relay, relay as u64), (relay, 5, 2)]);
    let mut network = network(&Vec::from_iter(ways.chain([(1, 6, 40)])), [5, 6], &[]);
    let stream = network.stream_to(1, 5, HOST);
    network[stream].every = Span::millis(150);
    for relay in [2, 3] {
        let others = network.stream(relay, 5, 200);
        network[others].every = Span::millis(1);
        network.wire(relay, 5).drop_if(|datagram| ingress(datagram) == Some(1));
    }
    network.run_for(REPAIR * 2);
    let before = network.lost(&[stream]);
    network.run_for(REPAIR);
    assert_eq!((network.server_of(1, HOST), network.lost(&[stream])), (5, before));
}
