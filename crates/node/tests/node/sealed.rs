//! The data path of a fleet that seals from end to end.

use std::cell::Cell;
use std::rc::Rc;

use neap_api::control::PeerState;
use neap_config::{DEFAULT_MTU, NARROW_MTU};
use neap_core::Span;
use neap_io::memory::Datagram;
use neap_packet::{DataPacket, kind};

use crate::network::{Network, length};

/// The headers of IPv4 and UDP.
const HEADERS: usize = 28;
/// The way by node 2 is the faster.
const DIAMOND: [(usize, usize); 4] = [(1, 2), (2, 4), (1, 3), (3, 4)];

fn running(nodes: usize, tunnels: &[(usize, usize)], prepare: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::new(nodes, tunnels);
    prepare(&mut network);
    network.seal();
    network.start_all();
    network.run_for(Span::secs(2));
    network
}

fn is_sealed(datagram: &Datagram) -> bool {
    DataPacket::parse(&mut datagram.bytes.clone()).is_ok_and(|it| it.header.is_sealed)
}

/// Runs other modules' tests again, on sealed networks.
macro_rules! again {
    ($($($module:ident)::+ => $test:ident),+ $(,)?) => {$(
        #[test]
        fn $test() {
            crate::network::sealed(crate::$($module)::+::$test);
        }
    )+};
}

again! {
    anycast => sessions_keep_their_server_when_their_lan_changes_gateways_even_after_its_restart,
    classes => a_relay_honours_the_ingresss_classes_and_a_reload_changes_them_for_running_flows,
    classes => a_marked_flood_takes_half_of_a_tunnel_and_delays_no_light_flow,
    detours => a_restart_loses_nothing_of_flows_that_need_a_detour,
    exit_checks => an_exit_that_fails_a_target_is_left_within_four_seconds_and_is_shunned_until_it_passes,
    leaves => a_leafs_restart_loses_nothing_and_is_little_news,
    protection => a_sole_path_that_loses_2_percent_leaves_a_tenth_of_that,
    protection => an_orderly_restart_of_any_node_loses_nothing,
    protection => a_crashed_egress_delivers_nothing_again_and_is_soon_protected,
    restarts => a_restart_loses_no_packet_that_the_neighbour_reads_after_the_goodbye,
    restarts => a_restart_loses_nothing_on_a_path_that_silently_drops_large_packets,
    restarts => a_restart_loses_nothing_of_a_connection_to_the_nodes_anycast_address,
    restarts => the_restart_of_a_sole_relay_loses_nothing,
    restarts => two_neighbours_that_restart_together_lose_nothing,
    sla => bursts_of_loss_are_counted_exactly_and_the_senders_pause_is_no_gap,
    sla::probes => a_traceroute_leaves_the_figures_as_they_were,
    sla::repeats => repeated_packets_hide_no_loss,
    tenants => a_relay_shares_by_weight_among_many_senders_that_mark_their_packets,
    tenants::errors => the_receiver_refuses_a_made_up_error_by_itself,
}

#[test]
fn first_packets_wait_for_one_round_trip_and_arrive_in_order_beside_a_flood_to_a_node_that_never_answers() {
    let mut network = running(4, &[(1, 4)], |network| network.plug_delayed(&[(1, 2, 20), (2, 3, 20)]));
    network.wire(4, 1).drop_if(|it| DataPacket::parse(&mut it.bytes.clone()).is_ok());
    let flood = network.stream(1, 4, 1200);
    network[flood].every = Span(100);
    network.run_for(Span::secs(1));
    let stream = network.stream(1, 3, 1200);
    assert_eq!((network.lost(&[stream]), network[stream].overtaken), (0, 0));
    let first = network[stream].arrived[&0].delay;
    assert!((Span::millis(120)..Span::millis(130)).contains(&first), "{first:?}");
    let counters = network.status(1).counters.data;
    assert!(counters.key_drops > 5000 && network[flood].arrived.is_empty(), "{counters:?}");
}

#[test]
fn a_relay_that_alters_unseals_or_replays_packets_has_none_delivered_and_is_left() {
    /// It gets a datagram, and room to keep one in.
    type Fault = fn(&mut Vec<u8>, &mut Vec<u8>);
    let faults: [Fault; 4] = [
        |it, _| *it.iter_mut().nth_back(20).unwrap() ^= 1,
        |it, _| it[5] ^= 0x40,
        |it, _| it[0] &= !0x40,
        // Its spare slot differs, so the tunnel takes it for no repeat.
        |it, last| {
            if last.is_empty() {
                last.clone_from(it);
            } else {
                let noise = *it.last_chunk::<2>().unwrap();
                it.clone_from(last);
                it[13..15].copy_from_slice(&noise);
            }
        },
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let mut network = running(4, &DIAMOND, |network| {
            [(1, 3), (3, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(10));
        });
        let stream = network.stream(1, 4, 100);
        network.run_for(Span::secs(3));
        let mut last = Vec::new();
        network.wire(2, 4).alter(move |it| {
            if is_sealed(it) {
                fault(&mut it.bytes, &mut last);
            }
        });
        network.run_for(Span::secs(10));
        let lost = network.lost(&[stream]);
        network.run_for(Span::secs(10));
        assert_eq!(network.lost(&[stream]), lost, "fault {index}");
        let counters = network.status(4).counters.data;
        let refused = [
            counters.unopened_drops,
            counters.unopened_drops,
            counters.unsealed_drops,
            counters.replay_drops,
        ];
        assert!(lost > 0 && refused[index] >= lost as u64, "fault {index} lost {lost}: {counters:?}");
    }
}

#[test]
fn a_tenants_full_packet_crosses_five_interfaces_whole() {
    let chain = Vec::from_iter((1..6).map(|node| (node, node + 1)));
    let mut network = running(6, &chain, |network| {
        (1..=6).for_each(|node| {
            network[node].config += "[[tenant]]\nname = 'acme'\nprefixes = ['10.9.0.0/24']\n"
        });
        network[1].config += "[[class]]\nname = 'video'\nmatch = [{ ports = [5000] }]\npriority = 'high'\n";
    });
    for (from, to) in chain {
        network.wire(from, to).alter(|it| assert_ne!(it.bytes[0], kind::DATA_PIECE));
    }
    let stream = network.stream(1, 6, usize::from(NARROW_MTU) - HEADERS);
    network.run_for(Span::secs(5));
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn one_of_the_usual_size_crosses_ten_built_in_tunnels_in_1500_bytes_even_over_ipv6() {
    let chain = Vec::from_iter((1..11).map(|node| (node, node + 1, 1)));
    let mut network = running(11, &[], |network| {
        network.plug_delayed(&chain);
        (1..=11).for_each(|node| {
            network[node].config += "[[tenant]]\nname = 'acme'\nprefixes = ['10.9.0.0/24']\n"
        });
    });
    let stream = network.stream(1, 11, usize::from(DEFAULT_MTU) - HEADERS);
    network.run_for(Span::secs(5));
    let longest = Rc::new(Cell::new(0));
    for (from, to, _) in chain {
        let longest = longest.clone();
        network.wire(from, to).alter(move |it| {
            if neap_tunnel::hop_front(&it.bytes).is_some() {
                longest.set(longest.get().max(length(it)));
            }
        });
    }
    network.run_for(Span::secs(1));
    // These tunnels run over IPv4, whose header is 20 bytes shorter.
    assert!((1400..=1480).contains(&longest.get()), "{longest:?}");
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn a_tunnel_to_version_0_4_1_stays_down_and_says_why() {
    let mut network = running(4, &DIAMOND, |_| {});
    network.make_old(2, &[1, 4]);
    network.restart(2);
    network.run_for(Span::secs(5));
    let stream = network.stream(1, 4, 100);
    assert_eq!((network.peer(1, "to2").state, network.lost(&[stream])), (PeerState::TooOld, 0));
}

/// The relay answers the packet while it has the waiting lines locked, and that answer must itself wait for a key.
#[test]
fn a_packet_that_expires_after_waiting_at_a_relay_is_answered() {
    let mut network = running(3, &[(1, 2), (2, 3)], |_| {});
    let late = Rc::new(Cell::new(None));
    let taken = late.clone();
    network.wire(1, 2).drop_if(move |it| is_sealed(it) && taken.replace(Some(it.clone())).is_none());
    let expiring = network.stream(1, 3, 4);
    (network[expiring].ttl, network[expiring].every) = (1, Span::secs(60));
    network.run_for(Span::millis(100));
    network.wire(1, 2).drop_if(|_| false);
    network.stop(3);
    let now = network.now;
    network.wire(1, 2).send(now, late.take().unwrap(), Span::ZERO);
    network.run_for(Span::millis(300));
    assert_eq!(network[expiring].errors, 0);
    network.start(3);
    network.until("the host is told", |network| network[expiring].errors == 1);
}
