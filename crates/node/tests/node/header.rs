//! The data header on a chain of interfaces whose MTU is 1,420, also where some hops have the layout of version 0.4.1.

use std::cell::Cell;
use std::rc::Rc;

use neap_api::control::PeerState;
use neap_core::{Capabilities, Span};
use neap_packet::{DataPacket, contents, kind, legacy};

use crate::network::{Network, withhold};

const CHAIN: [(usize, usize); 4] = [(1, 2), (2, 3), (3, 4), (4, 5)];
/// With its IPv4 and UDP headers, this fills the default `mtu`.
const FULL: usize = 1322;

#[test]
fn a_full_packet_of_a_class_crosses_three_hops_whole_and_the_fourth_in_pieces() {
    let mut network = Network::new(5, &CHAIN);
    network[1].config += "[[class]]\nname = 'video'\nmatch = [{ ports = [5000] }]\npriority = 'high'\n";
    network.start_all();
    let cut = CHAIN.map(|(from, to)| {
        let is_cut = Rc::new(Cell::new(false));
        let told = is_cut.clone();
        network.wire(from, to).alter(move |it| told.set(told.get() || it.bytes[0] == kind::DATA_PIECE));
        is_cut
    });
    let stream = network.stream(1, 5, FULL);
    network.run_for(Span::secs(3));
    assert_eq!((cut.map(|it| it.get()), network.lost(&[stream])), ([false, false, false, true], 0));
}

#[test]
fn so_does_a_tenants_on_a_path_of_three() {
    let mut network = Network::new(4, &CHAIN[..3]);
    (1..=4)
        .for_each(|node| network[node].config += "[[tenant]]\nname = 'acme'\nprefixes = ['10.9.0.0/24']\n");
    network.start_all();
    for &(from, to) in &CHAIN[..3] {
        network.wire(from, to).alter(|it| assert_ne!(it.bytes[0], kind::DATA_PIECE));
    }
    let stream = network.stream(1, 4, FULL);
    network.run_for(Span::secs(3));
    assert_eq!(network.lost(&[stream]), 0);
}

/// A relay in the kernel hands the daemon a packet that has no slot for it.
#[test]
fn after_the_first_poll_a_packet_has_a_slot_for_each_relay_and_one_to_spare() {
    let mut network = Network::running(10, &Vec::from_iter((1..10).map(|node| (node, node + 1))));
    let streams = [2, 3, 10].map(|to| network.stream(1, to, 4));
    network.run_for(Span::secs(5));
    let slots = Rc::new(Cell::new([None; 11]));
    let told = slots.clone();
    network.wire(1, 2).alter(move |it| {
        if let Ok(packet) = DataPacket::parse(&mut it.bytes) {
            Cell::as_array_of_cells(&told)[usize::from(packet.header.dest.0)].set(Some(packet.slots.len()));
        }
    });
    network.run_for(Span::secs(1));
    assert_eq!([2, 3, 10].map(|to| slots.get()[to]), [Some(0), Some(2), Some(9)]);
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn any_mix_of_layouts_delivers_everything_with_the_right_ttl() {
    for mix in 0..16 {
        let mut network = Network::new(5, &CHAIN);
        let is_old = |hop: usize| mix >> hop & 1 == 1;
        (0..4).filter(|&hop| is_old(hop)).for_each(|hop| network.make_old(hop + 1, &[hop + 2]));
        network.start_all();
        for (hop, (from, to)) in CHAIN.into_iter().enumerate() {
            let is_old = is_old(hop);
            network.wire(from, to).alter(move |it| {
                let is_stamped = contents(&mut it.bytes).is_ok_and(|(options, _)| options.stamp().is_some());
                assert!(!is_stamped || legacy::is_old(&it.bytes) == is_old);
            });
        }
        let streams = [4, FULL].map(|size| network.stream(1, 5, size));
        let [enough, too_low] = [4, 3].map(|ttl| {
            let stream = network.stream(1, 5, 4);
            network[stream].ttl = ttl;
            stream
        });
        network.run_for(Span::secs(1));
        assert_eq!(network.lost(&[streams[0], streams[1], enough]), 0, "{mix:04b}");
        assert!(streams.iter().all(|&it| network[it].arrived_since(0).all(|it| it.relays == 3)), "{mix:04b}");
        let expired = [2, 3, 4, 5].map(|node| network.status(node).counters.data.ttl_drops > 0);
        assert_eq!((network[too_low].arrived.len(), expired), (0, [false, false, true, false]), "{mix:04b}");
    }
}

#[test]
fn a_tunnel_to_a_version_before_that_stays_down_and_says_why_until_it_is_upgraded() {
    let mut network = Network::running(4, &[(1, 2), (2, 3), (2, 4)]);
    network.wire(4, 2).alter(|it| withhold(Capabilities(0x40), it));
    network.restart(4);
    // A relay that restarts does not wait for such a neighbour any longer than for a dead one.
    network.crash(2);
    network.start(2);
    network.run_for(Span::secs(5));
    let stream = network.stream(1, 3, 4);
    network.run_for(Span::secs(20));
    let states = |network: &mut Network| [network.peer(2, "to4").state, network.peer(4, "to2").state];
    assert_eq!(
        (states(&mut network), network.lost(&[stream])),
        ([PeerState::TooOld, PeerState::Searching], 0)
    );
    network.wire(4, 2).alter(|_| {});
    network.until("it is up", |network| states(network) == [PeerState::Up; 2]);
}
