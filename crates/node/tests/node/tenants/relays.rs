//! What passes does not depend on the path. Node 1 reaches node 4 by node 2, or more slowly by node 3.

use neap_core::Span;

use super::{network, stream};
use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const PROTECTED: &str = "[[class]]\nname = 'all'\nmatch = [{}]\nprotect = true\n";

/// Only the `enforcing` node has the tenants. Node 5 lies behind node 2.
fn two_relays(enforcing: usize) -> Network {
    let mut network = network(5, &[(1, 2), (2, 4), (2, 5), (1, 3), (3, 4)], &[enforcing]);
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
fn a_relay_with_outdated_tenants_drops_nothing_that_the_ends_allow() {
    let mut network = two_relays(2);
    network.start_all();
    network.run_for(Span::secs(10));
    let streams = own_and_across(&mut network);
    network.run_for(Span::secs(20));
    assert_eq!((network.lost(&streams), network.status(3).counters.data.relayed), (0, 0));
}

#[test]
fn refusals_move_no_allowed_flow_off_the_relay() {
    for enforcing in [1, 4] {
        let mut network = two_relays(enforcing);
        network.start_all();
        network.run_for(Span::secs(10));
        let [own, across] = own_and_across(&mut network);
        (network[own].every, network[across].every) = (Span::millis(100), Span::millis(2));
        network.run_for(Span::secs(30));
        assert_eq!((network.lost(&[own]), network.status(3).counters.data.relayed), (0, 0));
        assert_eq!(network[across].arrived.len(), 0);
    }
}

#[test]
fn allowed_flows_leave_a_dark_path_whoever_has_the_tenants() {
    for enforcing in [1, 2, 4] {
        let mut network = two_relays(enforcing);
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
        assert_eq!([own, plain].map(|it| loss_from_now(&mut network, it)), [0, 0], "node {enforcing}");
        assert_eq!(network[across].arrived.is_empty(), enforcing != 2);
    }
}

#[test]
fn no_copy_of_a_refused_packet_arrives_whoever_restarts() {
    for enforcing in [1, 4] {
        let mut network = two_relays(enforcing);
        network[1].config += PROTECTED;
        network.start_all();
        network.run_for(Span::secs(10));
        let [own, across] = own_and_across(&mut network);
        for node in [3, 4] {
            network.run_for(Span::secs(10));
            network.restart(node);
        }
        network.run_for(Span::secs(20));
        let lost = network.lost(&[own]);
        darken(&mut network);
        network.run_for(Span::secs(1));
        assert_eq!((network.lost(&[own]), network[across].arrived.len()), (lost, 0));
    }
}

#[test]
fn a_refused_flow_costs_the_others_of_its_class_no_copies() {
    let mut network = two_relays(4);
    network[1].config += PROTECTED;
    network.start_all();
    network.run_for(Span::secs(10));
    // Nearly all of the sender's requests for a session ride on packets that the far end refuses.
    let [own, across] = own_and_across(&mut network);
    (network[own].every, network[across].every) = (Span(503_003), Span(500));
    network.run_for(Span::secs(12));
    darken(&mut network);
    let busy = stream(&mut network, (1, 1), (1, 4));
    network.run_for(Span::secs(1));
    assert_eq!((network.lost(&[own, busy]), network[across].arrived.len()), (0, 0));
}

#[test]
fn no_refused_packet_arrives_by_a_detour_round_an_overload() {
    for enforcing in [1, 4] {
        let mut network = two_relays(enforcing);
        narrow(&mut network, 1, 2, 10.0, 100);
        network.start_all();
        network.run_for(Span::secs(10));
        let pairs = [(); 8].map(|()| own_and_across(&mut network));
        for &id in pairs.as_flattened() {
            (network[id].size, network[id].every) = (1000, Span::millis(5));
        }
        network.run_for(Span::secs(20));
        assert_eq!(pairs.map(|[_, across]| network[across].arrived.len()), [0; 8]);
        assert!(network.status(3).counters.data.relayed > 2000, "no flow took the detour");
    }
}

#[test]
fn a_reload_of_either_end_closes_a_protected_flow_at_once() {
    for enforcing in [1, 4] {
        let mut network = two_relays(enforcing);
        network[1].config += PROTECTED;
        let closed = network[enforcing].config.clone();
        network[enforcing].config = closed.replace("prefixes", "may_reach = '10.0.0.0/8'\nprefixes");
        network.start_all();
        network.run_for(Span::secs(10));
        let [own, across] = own_and_across(&mut network);
        network[across].every = Span::millis(2);
        network.run_for(Span::secs(10));
        assert_eq!(network.lost(&[across]), 0);
        network[enforcing].config = closed;
        network.reload(enforcing);
        let first = network[across].sent.len();
        assert_eq!(loss_from_now(&mut network, own), 0);
        assert_eq!(network[across].arrived_since(first).count(), 0);
    }
}

/// Changes a word, if the datagram has it.
pub fn garble(datagram: &mut [u8], word: &str) {
    if let Some(start) = datagram.windows(word.len()).position(|it| it == word.as_bytes()) {
        datagram[start + 1] = b'x';
    }
}
