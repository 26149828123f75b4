//! Tenants that only a relay has. Node 1 reaches node 4 by node 2, which has them, or more slowly by node 3.

use neap_core::Span;

use super::{network, stream, why_from_acme};
use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const PROTECTED: &str = "[[class]]\nname = 'all'\nmatch = [{}]\nprotect = true\n";

/// Node 5 lies behind node 2.
fn two_relays() -> Network {
    let mut network = network(5, &[(1, 2), (2, 4), (2, 5), (1, 3), (3, 4)], &[2]);
    [(1, 3), (3, 1)].into_iter().for_each(|(from, to)| network.wire(from, to).delay = Span::millis(20));
    network
}

/// Starts a stream from node 1 to node 4 within a tenant, and one across tenants.
fn own_and_across(network: &mut Network) -> [StreamId; 2] {
    [1, 2].map(|tenant| stream(network, (1, 1), (tenant, 4)))
}

/// From now on the tunnel to node 2 drops what is for node 4.
fn darken(network: &mut Network) {
    network.wire(1, 2).drop_if(|it| {
        neap_packet::DataPacket::parse(&mut it.bytes.clone()).is_ok_and(|it| it.header.dest.0 == 4)
    });
}

/// How many of the packets that the stream sends in the next 3 s are lost.
fn loss_from_now(network: &mut Network, stream: StreamId) -> usize {
    let first = network[stream].sent.len();
    network.run_for(Span::secs(3));
    let end = network[stream].sent.len();
    network.run_for(Span::millis(300));
    let [since_first, since_end] = [first, end].map(|it| network[stream].arrived_since(it).count());
    end - first - (since_first - since_end)
}

#[test]
fn refused_packets_find_no_way_round_the_only_node_that_has_the_tenants() {
    let mut network = two_relays();
    network.start_all();
    network.run_for(Span::secs(10));
    let across = stream(&mut network, (1, 1), (2, 4));
    network.run_for(Span::secs(200));
    assert_eq!(network[across].arrived.len(), 0);
    assert!(why_from_acme(&mut network, 1, "10.2.0.4").contains("a relay on the way"));
    assert!(!why_from_acme(&mut network, 1, "10.1.0.4").contains("refuse"));
}

#[test]
fn refused_packets_do_not_move_to_a_gateway_that_lacks_the_tenants() {
    for enforcing in [&[2][..], &[2, 4]] {
        let mut network = network(4, &[], enforcing);
        network.plug_delayed(&[(1, 2, 1), (2, 4, 1), (1, 3, 30)]);
        [3, 4].into_iter().for_each(|node| network.configure(node, "announce = ['10.2.7.0/24']"));
        network.start_all();
        network.run_for(Span::secs(15));
        let across = network.stream_to(1, 4, "10.2.7.1");
        network[across].source = [10, 1, 0, 1].into();
        network.run_for(Span::secs(30));
        assert_eq!(network[across].arrived.len(), 0);
    }
}

#[test]
fn refusals_move_no_allowed_flow_off_the_relay() {
    let mut network = two_relays();
    network.start_all();
    network.run_for(Span::secs(10));
    let [own, across] = own_and_across(&mut network);
    (network[own].every, network[across].every) = (Span::millis(100), Span::millis(2));
    network.run_for(Span::secs(30));
    assert_eq!((network.lost(&[own]), network.status(3).counters.data.relayed), (0, 0));
}

#[test]
fn allowed_flows_leave_a_dark_path_whose_relay_has_tenants_and_refused_ones_do_not() {
    let mut network = two_relays();
    network.start_all();
    network.run_for(Span::secs(8));
    let ([own, across], [plain, other]) =
        (own_and_across(&mut network), [4, 5].map(|to| network.stream(1, to, 200)));
    // The streams are too thin for the tunnel itself to seem lossy.
    [own, across, plain].into_iter().for_each(|it| network[it].every = Span::millis(250));
    network[other].every = Span::millis(1);
    network.run_for(Span::secs(6));
    darken(&mut network);
    network.run_for(Span::secs(10));
    assert_eq!([own, plain].map(|it| loss_from_now(&mut network, it)), [0, 0]);
    // The ingress takes a moment to learn the relay's new tenants.
    network[across].every = Span::millis(20);
    network[2].config = network[2].config.replace("weight = 3", "weight = 2");
    network.reload(2);
    network.run_for(Span::millis(300));
    network[2].config = network[2].config.replace("weight = 2", "weight = 1");
    network.reload(2);
    assert_eq!(loss_from_now(&mut network, own), 0);
    assert_eq!(network[across].arrived.len(), 0);
}

#[test]
fn only_allowed_packets_get_copies_however_many_tenants_there_are_and_whoever_restarts() {
    for further in [0, 1000] {
        let mut network = two_relays();
        network[1].config += PROTECTED;
        for number in 0..further {
            network[2].config +=
                &format!("[[tenant]]\nname = 't{number}'\nprefixes = 'fd01:{number}::/32'\n");
        }
        network.start_all();
        network.run_for(Span::secs(10));
        let [own, across] = own_and_across(&mut network);
        for node in [3, 4] {
            network.run_for(Span::secs(10));
            network.restart(node);
        }
        network.run_for(Span::secs(20));
        assert_eq!(network[across].arrived.len(), 0);
        let lost = network.lost(&[own]);
        darken(&mut network);
        network.run_for(Span::secs(1));
        assert_eq!(network.lost(&[own]), lost);
    }
}

#[test]
fn a_detour_round_an_overload_takes_only_allowed_flows() {
    let mut network = two_relays();
    narrow(&mut network, 1, 2, 10.0, 100);
    network.start_all();
    network.run_for(Span::secs(10));
    let pairs = [(); 8].map(|()| own_and_across(&mut network));
    for &id in pairs.as_flattened() {
        (network[id].size, network[id].every) = (1000, Span::millis(5));
    }
    network.run_for(Span::secs(20));
    assert_eq!(pairs.map(|[_, across]| network[across].arrived.len()), [0; 8]);
    assert!(network.status(3).counters.data.relayed > 2000, "no allowed flow took the detour");
}

#[test]
fn a_reload_of_the_relay_opens_and_closes_a_protected_flow() {
    let mut network = two_relays();
    network[1].config += PROTECTED;
    network.start_all();
    network.run_for(Span::secs(10));
    let [_, across] = own_and_across(&mut network);
    let (closed, open) = ("prefixes", "may_reach = '10.0.0.0/8'\nprefixes");
    for (from, to) in [(closed, open), (open, closed)] {
        network.run_for(Span::secs(10));
        network[2].config = network[2].config.replace(from, to);
        network.reload(2);
        network.run_for(Span::millis(500));
        let first = network[across].sent.len();
        network.run_for(Span::secs(1));
        assert_eq!(network[across].arrived_since(first).count() > 0, to == open);
    }
}

#[test]
#[should_panic(expected = "known issue: copies pass until their ingress hears of the edit")]
fn it_closes_that_flow_at_once() {
    let mut network = two_relays();
    network[1].config += PROTECTED;
    let closed = network[2].config.clone();
    network[2].config = closed.replace("prefixes", "may_reach = '10.0.0.0/8'\nprefixes");
    network.start_all();
    network.run_for(Span::secs(10));
    let [own, across] = own_and_across(&mut network);
    network[across].every = Span::millis(2);
    network.run_for(Span::secs(10));
    network[2].config = closed;
    network.reload(2);
    let first = network[across].sent.len();
    assert_eq!(loss_from_now(&mut network, own), 0);
    let passed = network[across].arrived_since(first).count();
    assert_eq!(passed, 0, "known issue: copies pass until their ingress hears of the edit");
}

/// Node 2 does not understand the question about its tenants, as if it ran 0.4.0.
fn beside_a_relay_that_does_not_tell() -> (Network, [StreamId; 2]) {
    let mut network = two_relays();
    network[1].config += PROTECTED;
    network.wire(1, 2).alter(|datagram| garble(&mut datagram.bytes, "\"tenants\""));
    network.start_all();
    network.run_for(Span::secs(10));
    let streams = own_and_across(&mut network);
    streams.into_iter().for_each(|it| network[it].every = Span::millis(250));
    let other = network.stream(1, 5, 200);
    network[other].every = Span::millis(1);
    network.run_for(Span::secs(30));
    (network, streams)
}

/// Changes a word, if the datagram has it.
pub fn garble(datagram: &mut [u8], word: &str) {
    if let Some(start) = datagram.windows(word.len()).position(|it| it == word.as_bytes()) {
        datagram[start + 1] = b'x';
    }
}

#[test]
fn nothing_is_led_round_a_relay_that_does_not_tell_its_tenants() {
    let (mut network, [own, across]) = beside_a_relay_that_does_not_tell();
    assert_eq!((network.lost(&[own]), network[across].arrived.len()), (0, 0));
}

#[test]
#[should_panic(expected = "known issue: a dark relay of 0.4.0 with other tenants")]
fn an_allowed_flow_leaves_its_path_all_the_same_if_that_is_dark() {
    let (mut network, [own, across]) = beside_a_relay_that_does_not_tell();
    darken(&mut network);
    network.run_for(Span::secs(10));
    let lost = loss_from_now(&mut network, own);
    assert_eq!(network[across].arrived.len(), 0);
    assert_eq!(lost, 0, "known issue: a dark relay of 0.4.0 with other tenants");
}

/// Drains node 2 until the refusals of node 3 undo that. Gives what the flow loses in 3 s, once its hold is over.
fn loss_after_an_undone_drain(is_as_near: bool) -> usize {
    let mut network = two_relays();
    network[2].config = network[2].config.replace(super::TENANTS, "");
    network.start_all();
    let across = stream(&mut network, (1, 1), (2, 4));
    network.run_for(Span::secs(10));
    if is_as_near {
        let delay = network.wire(1, 2).delay;
        [(1, 3), (3, 1)].into_iter().for_each(|(from, to)| network.wire(from, to).delay = delay);
    }
    network.run_for(Span::secs(10));
    // The other relay gets its tenants only after the check has passed.
    let drain = network.spawn_neap(2, "drain");
    network.until("it is drained", |it| it.status(2).drained);
    network[3].config += super::TENANTS;
    network.reload(3);
    let error = network.finish(drain).unwrap_err();
    assert!(error.contains("100% of the packets from node1 to node4"), "{error}");
    network.run_for(Span::secs(70));
    loss_from_now(&mut network, across)
}

#[test]
fn a_drain_is_undone_for_what_the_sender_knows_that_a_relay_refuses() {
    assert_eq!(loss_after_an_undone_drain(false), 0);
}

#[test]
#[should_panic(expected = "known issue: traffic stays at the relay that refuses it")]
fn the_traffic_then_returns_even_if_that_relay_is_as_near() {
    assert_eq!(
        loss_after_an_undone_drain(true),
        0,
        "known issue: traffic stays at the relay that refuses it"
    );
}
