//! A node with many encrypted tunnels: what its handshakes cost, and that they hold up neither routing nor each other.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddrV6};
use std::rc::Rc;

use neap_core::Span;
use neap_io::memory::Datagram;
use neap_node::Input;
use neap_packet::path::{LISTENING, Path};

use crate::network::Network;

const TUNNELS: usize = 100;

/// Node 2 calls the hub, node 1, from each of many addresses.
fn parallel_tunnels() -> Network {
    let mut network = Network::new(2, &[]);
    let before = [1, 2].map(|node| network[node].config.clone());
    network.plug_delayed(&[(1, 2, 1)]);
    [network[1].config, network[2].config] = before;
    let [hub, spoke] = [1, 2].map(|node| network[node].key.public);
    for nth in 0..TUNNELS {
        network[1].config +=
            &format!("[[peer]]\npublic_key = '{spoke}'\nendpoint = '198.19.{nth}.2'\nbind = '198.18.0.1'\n");
        network[2].config +=
            &format!("[[peer]]\npublic_key = '{hub}'\nendpoint = '198.18.0.1'\nbind = '198.19.{nth}.2'\n");
    }
    (1..=2).for_each(|node| network[node].key_work_takes = Span(200));
    network
}

fn time_until_all_are_up(network: &mut Network) -> Span {
    let began = network.now;
    network.until("all tunnels are up", |network| network.status(1).peers_up == TUNNELS);
    network.now - began
}

#[test]
fn tunnels_that_share_the_peers_address_come_up_together() {
    let mut network = parallel_tunnels();
    network.start(2);
    network.run_for(Span::secs(1));
    network.start(1);
    assert!(time_until_all_are_up(&mut network) < Span::millis(300));
}

#[test]
fn an_orderly_restart_costs_the_hub_one_answer_for_each_tunnel() {
    let mut network = parallel_tunnels();
    network.start_all();
    network.run_for(Span::secs(3));
    network[1].key_work_count = 0;
    network.restart(1);
    assert!(time_until_all_are_up(&mut network) < Span::millis(100));
    network.run_for(Span::secs(2));
    assert_eq!(network[1].key_work_count, 2 * TUNNELS, "it identifies each caller, and answers it");
}

#[test]
fn a_restarted_hub_relays_once_it_has_each_neighbours_table_by_the_tunnel_that_was_in_use() {
    let mut network = parallel_tunnels();
    network.start_all();
    network.run_for(Span::secs(3));
    network[1].key_work_takes = Span::millis(2);
    network.restart(1);
    network.until("it relays", |network| network.status(1).transit);
    assert!(network.status(1).peers_up < TUNNELS / 2);
}

#[test]
fn tunnels_that_came_up_together_renew_their_keys_apart() {
    let mut network = parallel_tunnels();
    network.start_all();
    network.run_for(Span::secs(55));
    let mut work_in_a_second = |_| {
        let before = network[1].key_work_count;
        network.run_for(Span::secs(1));
        network[1].key_work_count - before
    };
    let work: Vec<_> = (0..12).map(&mut work_in_a_second).collect();
    assert_eq!(work.iter().sum::<usize>(), 2 * TUNNELS, "{work:?}");
    assert!(work.iter().all(|&pieces| pieces < TUNNELS), "{work:?}");
}

#[test]
fn a_storm_of_handshakes_that_the_hub_cannot_keep_up_with_holds_up_neither_traffic_nor_a_lone_peer() {
    let mut network = Network::new(4, &[]);
    network.plug_delayed(&[(2, 1, 1), (3, 1, 1), (4, 1, 1)]);
    let call = Rc::<RefCell<Option<Datagram>>>::default();
    let seen = call.clone();
    network.wire(4, 1).alter(move |datagram| _ = seen.borrow_mut().get_or_insert_with(|| datagram.clone()));
    network.start_all();
    network.crash(3);
    let (call, streams) = (call.take().unwrap(), network.streams_between(1, 2));
    network[1].key_work_takes = Span::millis(10);
    let storm = |network: &mut Network| {
        for nth in 0..20 {
            let from = SocketAddrV6::new(Ipv4Addr::new(198, 18, nth, 4).to_ipv6_mapped(), 6328, 0, 0);
            network[1].io.arrive(Datagram { path: Path::to(from, LISTENING), ..call.clone() });
        }
        network.run_for(Span::millis(20));
    };
    (0..250).for_each(|_| storm(&mut network));
    network.start(3);
    (0..50).for_each(|_| storm(&mut network));
    assert_eq!(network.status(3).peers_up, 1);
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn a_handshake_that_is_under_way_when_its_peer_is_replaced_is_not_taken_for_the_new_ones() {
    let mut network = Network::new(3, &[]);
    let alone = network[1].config.clone();
    network.plug_delayed(&[(1, 3, 1)]);
    let later = std::mem::replace(&mut network[1].config, alone);
    network.plug_delayed(&[(1, 2, 1)]);
    network[1].key_work_takes = Span::millis(100);
    [1, 3].into_iter().for_each(|node| network.start(node));
    network.wire(1, 2).drop_if(|_| true);
    network.until("it dials", |network| network[1].key_work_count == 1);
    network[1].config = later;
    network.reload(1);
    network.converge();
    assert_eq!(network.wire(1, 2).filtered, 0);
}

#[test]
fn a_host_that_is_seconds_behind_in_reading_keeps_its_tunnels_and_finds_a_cut_once_it_has_caught_up() {
    let mut network = Network::running(2, &[(1, 2)]);
    network.streams_between(1, 2);
    network.run_for(Span::secs(10));
    network.wire(2, 1).drop_if(|_| true);
    network.give(1, Input::UnreadSince(Some(network.now)));
    network.run_for(Span::millis(3900));
    for node in 1..=2 {
        let log = &network[node].change_log;
        assert!(!log.contains(" suspended ") && !log.contains(" down "), "{log}");
    }
    network.give(1, Input::UnreadSince(None));
    network.run_for(Span::secs(2));
    assert_eq!(network.status(1).peers_up, 0);
}

/// Beyond node 2, each of nodes 3 to 22 announces so many networks inside node 2's.
fn many_prefixes(each: usize) -> Network {
    let tunnels = Vec::from_iter([(1, 2)].into_iter().chain((3..=22).map(|node| (2, node))));
    let mut network = Network::new(22, &tunnels);
    network.configure(2, "announce = ['100.64.0.0/10']");
    for node in 3..=22 {
        let networks =
            Vec::from_iter((0..each).map(|nth| format!("100.{}.{}.{}/28", 64 + node, nth / 4, nth % 4 * 64)));
        network.configure(node, &format!("announce = {networks:?}\naccept = ['10.9.0.0/24']"));
    }
    network.keep_state(1);
    network.start_all();
    network.until("the last record is there", |network| {
        (3..=22).all(|node| network.server_of(1, &format!("100.{}.0.1", 64 + node)) == node)
    });
    network
}

/// Packets wait for all of this work, which takes no virtual time.
#[test]
#[ignore = "measures real time"]
#[should_panic(expected = "known issue: the directory is built before the first packet")]
#[expect(clippy::disallowed_methods, reason = "it times the node from outside")]
fn a_start_takes_hardly_longer_among_many_prefixes() {
    let [few, more, many] = [1, 2, 1000].map(|each| {
        let mut network = many_prefixes(each);
        let start = |_| {
            network.run_for(Span::secs(1));
            network.stop(1);
            let began = std::time::Instant::now();
            network.start(1);
            began.elapsed()
        };
        (0..5).map(start).min().unwrap()
    });
    assert!(more < few * 10, "{more:?}, {few:?}");
    assert!(
        many < few * 10,
        "known issue: the directory is built before the first packet: {many:?}, {few:?}"
    );
}

#[test]
fn a_restart_among_many_prefixes_hands_them_over_and_sends_none_to_the_network_around_it() {
    let mut network = many_prefixes(1000);
    let streams =
        Vec::from_iter((3..=22).map(|node| network.stream_to(1, node, &format!("100.{}.7.1", 64 + node))));
    network.run_for(Span::secs(1));
    network.stop(1);
    let listed = neap_node::handed_over_prefixes(network[1].handover.as_ref().unwrap()).unwrap();
    assert_eq!(listed.iter().filter(|&&(_, is_reachable)| is_reachable).count(), 20 * 1000 + 21 * 2 + 1);
    network.start(1);
    assert_eq!(network.lost(&streams), 0);
}

/// Key work is so slow here that each spoke stands for four hundred.
#[test]
#[should_panic(expected = "known issue: packets wait for every neighbour's key exchange")]
fn a_hubs_restart_holds_packets_no_longer_for_its_many_neighbours() {
    let longest_wait = |spokes: usize| {
        let mut network = Network::new(1 + spokes, &[]);
        network.plug_delayed(&Vec::from_iter((2..=1 + spokes).map(|spoke| (spoke, 1, 1))));
        network.start_all();
        network.run_for(Span::secs(3));
        network[1].key_work_takes = Span::millis(20);
        let streams = Vec::from_iter((2..=1 + spokes).map(|spoke| network.stream(spoke, 1, 4)));
        network.restart(1);
        assert_eq!(network.lost(&streams), 0);
        streams.iter().map(|&stream| network[stream].longest_wait()).max().unwrap()
    };
    let [few, many] = [1, 10].map(longest_wait);
    assert!(few < Span::millis(300), "{few:?}");
    assert!(
        many < Span::millis(300),
        "known issue: packets wait for every neighbour's key exchange, {many:?}"
    );
}

#[test]
fn a_late_host_forwards_through_a_turn_that_its_grace_covers_and_a_host_without_grace_does_not() {
    let stale_drops = |earlier_turns: usize| {
        let mut network = Network::running(2, &[(1, 2)]);
        network.stream(1, 2, 100);
        network.run_for(Span::secs(30));
        for ms in std::iter::repeat_n(500, earlier_turns).chain([3500]) {
            network[1].long_turn = network.now..network.now + Span::millis(ms);
            network.run_for(Span::millis(ms + 500));
        }
        network.status(1).counters.data.stale_drops
    };
    assert_eq!(stale_drops(5), 0);
    assert!(stale_drops(0) > 0);
}

#[test]
fn the_forwarders_are_told_that_the_host_is_late_after_several_stalls_and_until_it_has_been_calm() {
    let mut network = Network::running(2, &[(1, 2)]);
    network.run_for(Span::secs(30));
    let mut is_late_after = |stalls: usize, calm_s| {
        for _ in 0..stalls {
            network[1].long_turn = network.now..network.now + Span::millis(500);
            network.run_for(Span::secs(1));
        }
        network.run_for(Span::secs(calm_s));
        network[1].is_late()
    };
    let states = [(0, 0), (1, 0), (4, 0), (0, 60)].map(|(stalls, calm_s)| is_late_after(stalls, calm_s));
    assert_eq!(states, [false, false, true, false]);
}
