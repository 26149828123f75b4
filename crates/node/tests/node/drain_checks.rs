//! A drain finds out first whether its traffic fits elsewhere. It counts all that it moves and nothing else, by what the
//! lines carry now.

use etherparse::PacketBuilder;
use neap_api::control::errand::Errand;
use neap_api::control::{Answer, Request};
use neap_cli::map::turn::Turn;
use neap_core::Span;

use crate::network::{Network, Shaper, StreamId};

pub const SHORT: &str = "node3 > node5 is short by ";

/// Node 2 joins 1 and 4, and so does a longer way round by 3 and 5. No daemon runs yet.
pub fn ring(nodes: usize) -> Network {
    let mut network = Network::new(nodes, &[(1, 2), (2, 4), (1, 3), (3, 5)]);
    network.plug_delayed(&[(5, 4, 5)]);
    network
}

pub fn narrow(network: &mut Network, from: usize, to: usize, mbit: f64) {
    network.wire(from, to).shaper = Shaper::new(mbit, 2048, Span::millis(100));
}

/// Has the way round drop what is over about 7 Mbit/s.
pub fn police(network: &mut Network) {
    network.wire(3, 5).shaper = Shaper::new(7.4, 1_024_000, Span::ZERO);
}

pub fn relayed(network: &Network, node: usize) -> u64 {
    network.status(node).counters.data.relayed
}

/// Starts the daemons, and ten flows of 1 Mbit/s between the two ends. The way round has carried nothing.
pub fn start_with_traffic(network: &mut Network, from: usize, to: usize) {
    network.start_all();
    network.until_way_is(from, 2, to);
    network.load(from, to, &format!("10.9.0.{to}"), 10, 1.0);
    network.until("it flows", |network| relayed(network, 2) > 2_000);
}

/// A [`ring`] with traffic from 1 to 4.
pub fn loaded_ring(prepare: impl FnOnce(&mut Network)) -> Network {
    let mut network = ring(5);
    prepare(&mut network);
    start_with_traffic(&mut network, 1, 4);
    network
}

/// The first figure after these words.
fn figure(text: &str, words: &str) -> f64 {
    text.split_once(words).unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_drain_that_would_not_fit_says_where_and_changes_nothing_unless_forced() {
    let mut network = loaded_ring(|network| narrow(network, 3, 5, 4.0));
    for command in ["drain --check", "drain", "drain node4"] {
        let refusal = network.refused(2, command, SHORT);
        assert!((5.0..9.0).contains(&figure(&refusal, SHORT)), "{refusal}");
    }
    assert!(!network[2].change_log.contains("drain"));
    network.neap(2, "drain --force --wait 0");
    assert!(network.status(2).drained && network[2].change_log.contains("drain"));
}

#[test]
fn a_tunnels_drain_counts_the_traffic_that_comes_the_other_way() {
    let (mut network, words) = (ring(5), "node5 > node3 is short by ");
    narrow(&mut network, 5, 3, 4.0);
    start_with_traffic(&mut network, 4, 1);
    let refusal = network.refused(1, "drain to2", words);
    assert!((5.0..9.0).contains(&figure(&refusal, words)), "{refusal}");
    assert!(refusal.contains("Nothing has changed"), "{refusal}");
}

#[test]
fn a_drain_that_meets_a_policer_is_undone() {
    let mut network = loaded_ring(police);
    let refusal = network.refused(2, "drain", "has been undone");
    assert!(figure(&refusal, SHORT) > 1.0, "{refusal}");
    assert!(!network.status(2).drained);
}

#[test]
fn a_line_that_has_slowed_since_it_was_measured_is_measured_again() {
    for command in ["drain --check", "drain"] {
        let mut network = loaded_ring(|network| narrow(network, 3, 5, 40.0));
        network.neap(2, "drain --check");
        narrow(&mut network, 3, 5, 4.0);
        network.refused(2, command, SHORT);
        assert!(!network[2].change_log.contains("drain"));
    }
}

#[test]
fn a_shaper_with_a_large_bucket_fails_the_check() {
    let mut network =
        loaded_ring(|network| network.wire(3, 5).shaper = Shaper::new(4.0, 1 << 20, Span::millis(2200)));
    network.refused(2, "drain --check", SHORT);
    network.refused(2, "drain", SHORT);
    assert!(!network.status(2).drained);
}

#[test]
#[should_panic(expected = "known issue: a bucket that outlasts")]
fn a_shaper_whose_bucket_outlasts_the_rehearsal_fails_the_check() {
    let mut network =
        loaded_ring(|network| network.wire(3, 5).shaper = Shaper::new(4.0, 16 << 20, Span::millis(100)));
    assert!(network.try_neap(2, "drain --check").is_err(), "known issue: a bucket that outlasts 3 s passes");
}

#[test]
fn a_check_says_that_it_does_not_know_if_the_load_is_too_much_to_rehearse() {
    let mut network = loaded_ring(|_| {});
    network.load(1, 4, "10.9.0.4", 10, 5.0);
    network.until("they flow", |network| relayed(network, 2) > 15_000);
    let answer = network.try_neap(2, "drain --check").unwrap_err();
    assert!(
        answer.starts_with("it is not known") && answer.contains("node3 > node5 passes a brief"),
        "{answer}"
    );
}

#[test]
fn of_two_drains_that_count_on_each_other_one_is_refused_before_it_changes_anything() {
    let mut network = loaded_ring(|_| {});
    network.until_way_is(1, 3, 5);
    network.load(1, 5, "10.9.0.5", 10, 1.0);
    network.until("they flow", |network| relayed(network, 3) > 2_000);
    // Each would fit by itself.
    [2, 3].into_iter().for_each(|node| drop(network.neap(node, "drain --check")));
    // A node takes a census once a second at most, and the two are to take theirs together.
    network.run_for(Span::secs(1));
    let outcomes = [2, 3].map(|node| network.spawn_neap(node, "drain")).map(|job| network.finish(job));
    let refusals =
        outcomes.each_ref().map(|it| it.as_ref().err().map(|why| why.contains("Nothing has changed")));
    assert!(matches!(refusals, [None, Some(true)] | [Some(true), None]), "{outcomes:?}");
    assert_eq!([2, 3].map(|node| network.status(node).drained), refusals.map(|it| it.is_none()));
}

#[test]
fn an_overload_on_another_tunnel_of_the_same_sender_undoes_no_drain() {
    let mut network = ring(6);
    network.plug((1, "to6"), (6, "to1"));
    narrow(&mut network, 1, 6, 2.0);
    start_with_traffic(&mut network, 1, 4);
    let drain = network.spawn_neap(2, "drain");
    network.until("it is drained", |network| network.status(2).drained);
    network.load(1, 6, "10.9.0.6", 1, 6.0);
    let outcome = network.finish(drain);
    assert!(outcome.is_ok() && network.status(2).drained, "{outcome:?}");
}

#[test]
fn a_drain_that_the_first_umpire_does_not_answer_hears_of_the_turn_from_the_next() {
    let mut network = Network::running(4, &[(1, 2), (2, 3), (3, 4)]);
    let holders = |network: &mut Network| {
        [1, 2, 3].map(|umpire| {
            let errand = Errand::Turn { drain: "another".into(), seconds: 0 };
            let Answer::Turn(holder) = network.ask(umpire, Request::Errand { node: None, errand }) else {
                panic!()
            };
            holder
        })
    };
    let drain = network.spawn(4, |daemon| {
        let work = |_: &Turn| daemon.sleep(std::time::Duration::from_secs(10));
        Turn::hold(daemon, None, |other| panic!("it waits for {other}"), work).unwrap();
    });
    // A turn that was not renewed would have lapsed by then.
    network.run_for(Span::secs(9));
    assert_eq!(holders(&mut network), ["node4 (id 4)"; 3]);
    network.finish(drain);
    assert_eq!(holders(&mut network), ["another"; 3]);
}

#[test]
fn a_drain_does_not_count_on_a_tunnel_that_keeps_failing() {
    let mut network = loaded_ring(|_| {});
    while network.peer(3, "to5").shunned_for_s < 15.0 {
        for (is_cut, seconds) in [(true, 4), (false, 3)] {
            [(3, 5), (5, 3)].into_iter().for_each(|(a, b)| network.wire(a, b).drop_if(move |_| is_cut));
            network.run_for(Span::secs(seconds));
        }
    }
    network.refused(2, "drain", "has no other way that is sound");
}

#[test]
fn another_relays_tenants_hold_up_no_drain() {
    let mut network = ring(5);
    network[3].config += ACME;
    network.add_address(1, "10.1.0.1");
    network.start_all();
    network.until_way_is(1, 2, 4);
    let stream = network.stream(1, 4, 100);
    network[stream].source = [10, 1, 0, 1].into();
    network.run_for(Span::secs(10));
    network.neap(2, "drain");
    network.run_for(Span::secs(5));
    assert_eq!(network.lost(&[stream]), 0);
}

/// Node 1 sends to a network of the gateways 2 and 3, from an address that only the former accepts.
fn beside_a_stricter_gateway() -> (Network, StreamId) {
    let mut network = Network::new(3, &[(1, 2)]);
    network.plug_delayed(&[(1, 3, 5)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "announce = ['10.7.0.0/24']"));
    network.configure(3, "protect = ['10.1.0.0/24']");
    network.add_address(1, "10.1.0.1");
    network.start_all();
    network.run_for(Span::secs(10));
    let stream = network.stream_to(1, 2, "10.7.0.1");
    network[stream].source = [10, 1, 0, 1].into();
    network.run_for(Span::secs(10));
    assert_eq!(network.lost(&[stream]), 0);
    (network, stream)
}

#[test]
fn a_check_finds_that_another_gateway_would_refuse_the_traffic() {
    let (mut network, stream) = beside_a_stricter_gateway();
    for command in ["drain --check", "drain"] {
        network.refused(2, command, "node3 would refuse what node1 sends from 10.1.0.1 to 10.7.0.1");
    }
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn so_it_does_for_a_thin_flow_to_a_part_of_the_network() {
    let (mut network, _) = beside_a_stricter_gateway();
    network[3].config =
        network[3].config.replace("'10.1.0.0/24'", "") + &ACME.replace("10.1.0.0/16", "10.7.0.128/25");
    network.reload(3);
    for host in (2..20).chain([200]) {
        let stream = network.stream_to(1, 2, &format!("10.7.0.{host}"));
        network[stream].every = Span::millis(100 + host);
    }
    network.run_for(Span::secs(10));
    network.refused(2, "drain --check", "to 10.7.0.200");
}

#[test]
fn so_it_does_for_the_lightest_of_many_senders_and_it_knows_when_none_is_refused() {
    let mut network = Network::new(23, &Vec::from_iter((4..=23).chain([2]).map(|it| (1, it))));
    network.plug_delayed(&[(1, 3, 5)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "announce = ['10.7.0.0/24']"));
    network.configure(23, "announce = ['10.1.0.0/16']");
    network.start_all();
    network.run_for(Span::secs(10));
    for from in 4..=23 {
        let stream = network.stream_to(from, 2, "10.7.0.1");
        network[stream].every = Span::millis(10 * from as u64);
        if from == 23 {
            network[stream].source = [10, 1, 5, 1].into();
        }
    }
    network.run_for(Span::secs(10));
    network.neap(2, "drain --check");
    network.configure(3, "protect = ['10.1.5.0/24']");
    network.reload(3);
    network.run_for(Span::secs(5));
    network.refused(2, "drain --check", "node3 would refuse what node23 sends from 10.1.5.1");
}

#[test]
fn a_check_of_very_many_addresses_passes_only_if_the_other_gateway_is_no_stricter() {
    let (mut network, _) = beside_a_stricter_gateway();
    network[3].config = network[3].config.replace("'10.1.0.0/24'", "");
    network.reload(3);
    for host in 2..=200 {
        let stream = network.stream_to(1, 2, &format!("10.7.0.{host}"));
        network[stream].every = Span::millis(100 + host);
    }
    network.run_for(Span::secs(10));
    network.neap(2, "drain --check");
    network[3].config += &ACME.replace("10.1.0.0/16", "10.7.0.200");
    network.reload(3);
    network.run_for(Span::secs(5));
    network.refused(2, "drain --check", "node3 may refuse some of what node1 sends");
}

#[test]
fn a_drain_is_undone_if_another_gateway_refuses_the_traffic() {
    let (mut network, stream) = beside_a_stricter_gateway();
    // The other gateway does not understand the check's question, as if it ran 0.4.0.
    network.wire(2, 1).alter(|datagram| crate::tenants::relays::garble(&mut datagram.bytes, "refusals"));
    let doubt = network.refused(2, "drain --check", "node3 may refuse some of what node1 sends");
    assert!(doubt.starts_with("it is not known"), "{doubt}");
    network.refused(2, "drain", "100% of the packets from node1 to node3 are no longer delivered");
    network.until_nothing_is_lost(&[stream]);
}

#[test]
fn a_repeated_drain_fails_while_the_other_gateway_refuses_the_traffic() {
    let (mut network, _) = beside_a_stricter_gateway();
    network.neap(2, "drain --force --wait 0");
    network.run_for(Span::secs(20));
    network.refused(2, "drain", "node3 would refuse what node1 sends from 10.1.0.1");
}

#[test]
fn a_check_finds_that_another_gateway_would_refuse_a_vni() {
    let (mut network, _) = beside_a_stricter_gateway();
    network[3].config = network[3].config.replace("'10.1.0.0/24'", "")
        + ACME
        + "may_reach = '10.7.0.0/24'\n[[tenant]]\nname = 'bolt'\nvni = 5\n";
    network.reload(3);
    let udp = |to: [u8; 4], port, payload: &[u8]| {
        let mut packet = vec![0; 28 + payload.len()];
        PacketBuilder::ipv4([10, 1, 0, 1], to, 64).udp(1, port).write_to_slice(&mut packet, payload).unwrap();
        packet
    };
    network.run_for(Span::secs(5));
    network.neap(2, "drain --check");
    // The sender notes the VNI of a frame with an IP packet, but not that of one with ARP.
    for (kind, words) in [([8, 6], "node3 may refuse"), ([8, 0], "with VNI 5")] {
        let frame = [&[8, 0, 0, 0, 0, 0, 5, 0][..], &[2; 12], &kind, &udp([192, 168, 0, 1], 2, &[])].concat();
        for _ in 0..100 {
            network[1].io.send_from_host(udp([10, 7, 0, 1], 4789, &frame));
            network.run_for(Span::millis(20));
        }
        network.refused(2, "drain --check", words);
    }
}

/// The same, but the way to node 2 leads through node 4.
fn beside_a_way_to_a_stricter_gateway() -> (Network, StreamId) {
    let mut network = Network::new(4, &[(1, 4), (4, 2)]);
    network.plug_delayed(&[(1, 3, 5), (3, 2, 20)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "announce = ['10.7.0.0/24']"));
    network.configure(3, "protect = ['10.1.0.0/24']");
    network.add_address(1, "10.1.0.1");
    network.start_all();
    network.run_for(Span::secs(70));
    let stream = network.stream_to(1, 2, "10.7.0.1");
    network[stream].source = [10, 1, 0, 1].into();
    network.run_for(Span::secs(10));
    (network, stream)
}

#[test]
fn a_relays_drain_asks_the_gateway_that_it_would_send_the_traffic_to() {
    let (mut network, stream) = beside_a_way_to_a_stricter_gateway();
    for command in ["drain --check", "drain", "drain to2"] {
        network.refused(4, command, "node3 would refuse what node1 sends from 10.1.0.1");
    }
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn a_gateways_drain_is_not_undone_for_what_both_gateways_refuse() {
    let (mut network, allowed) = beside_a_stricter_gateway();
    network[allowed].source = [10, 9, 0, 1].into();
    let refused = network.stream_to(1, 2, "10.7.0.1");
    (network[refused].source, network[refused].every) = ([172, 16, 0, 1].into(), Span::millis(40));
    network.run_for(Span::secs(70));
    network.neap(2, "drain");
}

#[test]
fn a_check_overlooks_no_short_flows_beside_a_varying_load() {
    let (mut network, queries) = beside_a_stricter_gateway();
    (network[queries].call_length, network[queries].every) = (1, Span::millis(100));
    let load = network.load(1, 2, "10.7.0.2", 20, 0.3);
    network.run_for(Span::secs(12));
    for every_ms in [20, 45, 25, 60, 30, 90] {
        load.iter().for_each(|&it| network[it].every = Span::millis(every_ms));
        network.run_for(Span::millis(1100));
        network.refused(2, "drain --check", "node3 would refuse what node1 sends from 10.1.0.1");
    }
}

#[test]
fn nor_for_a_refused_trickle_that_stays_with_it() {
    let (mut network, allowed) = beside_a_stricter_gateway();
    network[allowed].source = [10, 9, 0, 1].into();
    let refused = network.stream(1, 2, 100);
    (network[refused].source, network[refused].every) = ([172, 16, 0, 1].into(), Span::millis(450));
    network.run_for(Span::secs(70));
    network.neap(2, "drain");
}

#[test]
fn refusals_that_have_ended_excuse_no_loss_at_the_other_gateway() {
    let (mut network, stream) = beside_a_stricter_gateway();
    network.wire(2, 1).alter(|datagram| crate::tenants::relays::garble(&mut datagram.bytes, "refusals"));
    network[stream].every = Span::millis(10);
    network.stream_to(1, 2, "10.7.0.1");
    let burst = network.stream(1, 2, 100);
    (network[burst].source, network[burst].every) = ([172, 16, 0, 1].into(), Span(200));
    network.run_for(Span::secs(3));
    network[burst].next = neap_core::Time::NEVER;
    network.run_for(Span::secs(20));
    network.refused(2, "drain", "from node1 to node3 are no longer delivered");
}

#[test]
fn a_senders_network_is_not_judged_by_another_nodes_part_of_it() {
    let (mut network, stream) = beside_a_stricter_gateway();
    network.configure(1, "announce = ['10.4.0.0/16']");
    network[2].config = network[2].config.replace("announce = [", "announce = ['10.4.0.0/24', ");
    network[3].config = network[3]
        .config
        .replace("protect = ['10.1.0.0/24']", "accept = ['10.9.0.0/24', '10.1.0.0/24', 'fd00::/8']");
    (1..=3).for_each(|node| network.reload(node));
    network[stream].source = [10, 4, 5, 1].into();
    network.run_for(Span::secs(15));
    network.refused(2, "drain --check", "node3 would refuse what node1 sends from 10.4.5.1");
}

#[test]
fn nor_do_those_that_the_drain_mends_if_that_gateway_could_not_be_asked() {
    let (mut network, _) = beside_a_stricter_gateway();
    network.wire(2, 1).alter(|datagram| crate::tenants::relays::garble(&mut datagram.bytes, "refusals"));
    network.configure(3, "accept_sources = ['172.16.0.0/24']");
    network.reload(3);
    let stray = network.stream_to(1, 2, "10.7.0.1");
    (network[stray].source, network[stray].every) = ([172, 16, 0, 1].into(), Span::millis(1));
    network.run_for(Span::secs(20));
    network.refused(2, "drain", "from node1 to node3 are no longer delivered");
}

#[test]
fn an_unnoted_vni_casts_no_doubt_on_a_gateway_without_tenants() {
    let (mut network, stream) = beside_a_stricter_gateway();
    network[stream].source = [10, 9, 0, 1].into();
    network.run_for(Span::secs(15));
    let mut packet = vec![0; 28];
    PacketBuilder::ipv4([10, 9, 0, 1], [10, 7, 0, 1], 64)
        .udp(1, 4789)
        .write_to_slice(&mut packet, &[])
        .unwrap();
    network[1].io.send_from_host(packet);
    network.neap(2, "drain --check");
}

const ACME: &str = "[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\n";

#[test]
fn the_tenants_of_one_sender_refuse_no_drain_for_anothers_traffic() {
    let mut network = Network::new(5, &[(1, 2), (5, 2), (2, 4), (3, 4)]);
    network.plug_delayed(&[(1, 3, 5), (5, 3, 5)]);
    network[5].config += ACME;
    network.start_all();
    [1, 5].into_iter().for_each(|from| network.until_way_is(from, 2, 4));
    let streams = [1, 5].map(|from| network.stream(from, 4, 100));
    network.run_for(Span::secs(10));
    network.neap(2, "drain");
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn a_drain_is_not_undone_for_refusals_that_either_end_would_make_by_any_path() {
    for (refuser, seconds_before) in [(1, 10), (1, 0), (4, 10), (4, 2), (4, 0)] {
        let mut network = ring(5);
        network[refuser].config += ACME;
        network.add_address(1, "10.1.0.1");
        network.start_all();
        network.until_way_is(1, 2, 4);
        let allowed = network.stream(1, 4, 100);
        network.run_for(Span::secs(50));
        let refused = network.stream(1, 4, 100);
        network[refused].source = [10, 1, 0, 1].into();
        network.run_for(Span::secs(seconds_before));
        network.neap(2, "drain");
        assert_eq!((network.lost(&[allowed]), network[refused].arrived.len()), (0, 0));
    }
}

#[test]
fn a_check_of_a_trickle_knows_that_it_fits() {
    for every_ms in [10, 30, 100, 200] {
        let mut network = ring(5);
        network.start_all();
        network.until_way_is(1, 2, 4);
        let trickle = network.stream(1, 4, 300);
        network[trickle].every = Span::millis(every_ms);
        network.run_for(Span::secs(5));
        network.neap(2, "drain --check");
    }
}

/// Has the tunnel drop what 10.1.0.1 sends.
fn drop_acme(network: &mut Network, from: usize, to: usize) {
    network
        .wire(from, to)
        .drop_if(|it| it.bytes.windows(4).any(|it| it == [10, 1, 0, 1]) && it.bytes[0] >= 0x80);
}

#[test]
fn a_repeated_drain_fails_while_the_other_way_drops_the_traffic() {
    for command in ["drain", "drain to4"] {
        for is_refused in [false, true] {
            let mut network = ring(5);
            if is_refused {
                drop_acme(&mut network, 3, 5);
            }
            network.add_address(1, "10.1.0.1");
            network.start_all();
            network.until_way_is(1, 2, 4);
            let stream = network.stream(1, 4, 100);
            network[stream].source = [10, 1, 0, 1].into();
            network.run_for(Span::secs(10));
            network.neap(2, format!("{command} --force --wait 0").leak());
            network.run_for(Span::secs(90));
            if is_refused {
                network.refused(2, command, "traffic still passes");
            } else {
                network.neap(2, command);
            }
            assert!(network.status(2).drained || network.peer(2, "to4").drained_here);
        }
    }
}

#[test]
fn but_not_for_the_loss_of_traffic_that_it_has_not_moved() {
    let mut network = ring(5);
    network[5].config += ACME;
    network.add_address(1, "10.1.0.1");
    network.start_all();
    network.until_way_is(1, 2, 4);
    let [_, refused] = [4, 5].map(|to| network.stream(1, to, 100));
    network[refused].source = [10, 1, 0, 1].into();
    network.neap(2, "drain --force --wait 0");
    network.run_for(Span::secs(20));
    network.neap(2, "drain");
    assert!(network[refused].arrived.is_empty());
}

#[test]
fn a_relays_repeated_drain_fails_while_the_gateway_that_it_has_sent_the_traffic_to_refuses_it() {
    for command in ["drain", "drain to2"] {
        let (mut network, stream) = beside_a_way_to_a_stricter_gateway();
        network.neap(4, format!("{command} --force --wait 0").leak());
        network.run_for(Span::secs(70));
        assert!(network[stream].sent.len() > network[stream].arrived.len() + 1000);
        network.refused(4, command, "node3 would refuse what node1 sends from 10.1.0.1");
    }
}

/// Both gateways accept the stream. If the other cannot be asked, that is as if it ran 0.4.0.
fn with_accepted_traffic(can_be_asked: bool) -> (Network, StreamId) {
    let (mut network, stream) = beside_a_stricter_gateway();
    network[stream].source = [10, 9, 0, 1].into();
    if !can_be_asked {
        network.wire(2, 1).alter(|it| crate::tenants::relays::garble(&mut it.bytes, "refusals"));
    }
    network.run_for(Span::secs(20));
    (network, stream)
}

fn drain_as_refusals_begin(can_be_asked: bool) -> Result<String, String> {
    let (mut network, _) = with_accepted_traffic(can_be_asked);
    let drain = network.spawn_neap(2, "drain");
    network.until("it is drained", |network| network.status(2).drained);
    let refused = network.stream_to(1, 2, "10.7.0.1");
    (network[refused].source, network[refused].every) = ([172, 16, 0, 1].into(), Span::millis(10));
    network.finish(drain)
}

#[test]
fn a_gateways_drain_is_not_undone_for_refusals_that_only_begin_with_it() {
    drain_as_refusals_begin(true).unwrap();
}

#[test]
fn but_it_is_for_a_trickle_that_only_the_other_gateway_refuses() {
    for can_be_asked in [true, false] {
        let (mut network, stream) = with_accepted_traffic(can_be_asked);
        let drain = network.spawn_neap(2, "drain");
        network.until("it is drained", |network| network.status(2).drained);
        let trickle = network.stream_to(1, 2, "10.7.0.1");
        (network[trickle].source, network[trickle].every) =
            ([10, 1, 0, 1].into(), network[stream].every * 100);
        let error = network.finish(drain).unwrap_err();
        assert!(error.contains("has been undone"), "{error}");
    }
}

/// The exits are 2 and 3. Only node 3 takes the stream's destination for node 4's.
fn beside_an_exit_that_knows_a_third_node() -> Network {
    let mut network = Network::new(4, &[(1, 2), (3, 4)]);
    network.plug_delayed(&[(1, 3, 5)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "announce = ['0.0.0.0/0']"));
    network.configure(4, "announce = ['20.7.0.0/24']");
    network.configure(1, "accept = ['0.0.0.0/0']\nprotect = ['20.7.0.200/32']");
    network.configure(2, "accept = ['10.9.0.0/24']");
    network.configure(3, "accept = ['10.9.0.0/24', '20.7.0.0/24']");
    network.start_all();
    network.run_for(Span::secs(30));
    let stream = network.stream_to(1, 2, "20.7.0.1");
    network.run_for(Span::secs(10));
    assert_eq!(network.lost(&[stream]), 0);
    network
}

#[test]
fn a_check_finds_that_the_other_gateway_takes_the_destination_for_a_third_nodes() {
    let mut network = beside_an_exit_that_knows_a_third_node();
    network.refused(2, "drain --check", "node3 would refuse what node1 sends from 10.9.0.1 to 20.7.0.1");
}

#[test]
#[should_panic(expected = "known issue: refusals that begin with a drain")]
fn refusals_that_begin_with_a_drain_do_not_undo_it_even_if_the_other_gateway_cannot_be_asked() {
    let outcome = drain_as_refusals_begin(false);
    let is_undone = outcome.as_ref().is_err_and(|it| it.contains("are no longer delivered"));
    assert!(!is_undone, "known issue: refusals that begin with a drain are blamed on it");
    outcome.unwrap();
}

#[test]
#[should_panic(expected = "known issue: old refusals")]
fn nor_do_old_ones() {
    let (mut network, _) = with_accepted_traffic(false);
    let refused = network.stream_to(1, 2, "10.7.0.1");
    (network[refused].source, network[refused].every) = ([172, 16, 0, 1].into(), Span::millis(10));
    network.run_for(Span::secs(70));
    let outcome = network.try_neap(2, "drain");
    let is_undone = outcome.as_ref().is_err_and(|it| it.contains("are no longer delivered"));
    assert!(!is_undone, "known issue: old refusals undo a drain beside a gateway of 0.4.0");
    outcome.unwrap();
}

#[test]
fn a_repeated_drain_fails_while_a_gateway_that_cannot_be_asked_refuses_the_traffic() {
    let (mut network, stream) = with_accepted_traffic(false);
    network.neap(2, "drain");
    network.neap(2, "drain");
    network[stream].source = [10, 1, 0, 1].into();
    network.run_for(Span::secs(20));
    network.refused(2, "drain", "from node1 to node3");
}

/// Node 2 alone relays a packet so often, and has a dead neighbour.
fn sole_relay(every: Span) -> Network {
    let mut network = Network::new(4, &[(1, 2), (2, 3), (2, 4)]);
    network.start_all();
    network.crash(4);
    let stream = network.stream(1, 3, 100);
    network[stream].every = every;
    network.run_for(Span::millis(12_100));
    network
}

#[test]
fn a_sole_relay_that_has_just_started_does_not_pass_for_an_idle_one() {
    for command in ["drain", "drain --check", "drain to3"] {
        let mut network = sole_relay(Span::millis(10));
        network.crash(2);
        network.start(2);
        network.refused(2, command, "has no other way");
    }
}

#[test]
#[should_panic(expected = "known issue: a restart forgets the thin flows that it relayed")]
fn nor_does_one_whose_flows_are_thin() {
    let mut network = sole_relay(Span::secs(6));
    network.refused(2, "drain --check", "has no other way");
    network.restart(2);
    let outcome = network.try_neap(2, "drain --check");
    assert!(outcome.is_err(), "known issue: a restart forgets the thin flows that it relayed");
}

#[test]
#[should_panic(expected = "known issue: a refused trickle hides in older losses")]
fn a_refused_trickle_undoes_a_drain_though_its_class_was_losing_packets() {
    let (mut network, stream) = with_accepted_traffic(false);
    let trickle_from = |network: &mut Network, source: [u8; 4]| {
        let trickle = network.stream_to(1, 2, "10.7.0.1");
        (network[trickle].source, network[trickle].every) = (source.into(), network[stream].every * 200);
    };
    trickle_from(&mut network, [172, 16, 0, 1]);
    network.run_for(Span::secs(20));
    let drain = network.spawn_neap(2, "drain");
    network.until("it is drained", |network| network.status(2).drained);
    trickle_from(&mut network, [10, 1, 0, 1]);
    let error = network.finish(drain).expect_err("known issue: a refused trickle hides in older losses");
    assert!(error.contains("has been undone"), "{error}");
}

#[test]
#[should_panic(expected = "known issue: a check only samples the destinations")]
fn a_check_finds_a_third_nodes_destination_among_many_heavier_ones() {
    let mut network = beside_an_exit_that_knows_a_third_node();
    for host in 1..=50 {
        network.load(1, 2, &format!("20.8.0.{host}"), 1, 1.0);
    }
    network.run_for(Span::secs(10));
    // A check that says that it does not know is right too.
    let outcome = network.try_neap(2, "drain --check");
    let is_told = outcome.is_err_and(|it| it.contains("refuse"));
    assert!(is_told, "known issue: a check only samples the destinations");
}

#[test]
fn a_drain_is_undone_for_refusals_that_its_sample_has_missed() {
    let mut network = beside_an_exit_that_knows_a_third_node();
    for host in 1..=50 {
        network.load(1, 2, &format!("20.8.0.{host}"), 1, 1.0);
        network.load(1, 2, &format!("20.7.0.{host}"), 1, 0.2);
    }
    network.run_for(Span::secs(10));
    network.refused(2, "drain", "has been undone");
}

#[test]
fn a_repeated_drain_passes_if_a_tunnel_on_both_ways_drops_the_traffic() {
    let mut network = Network::new(6, &[(1, 2), (2, 4), (1, 3), (3, 5), (4, 6)]);
    network.plug_delayed(&[(5, 4, 5)]);
    drop_acme(&mut network, 4, 6);
    network.add_address(1, "10.1.0.1");
    network.start_all();
    network.until_way_is(1, 2, 4);
    let [_, refused] = [(); 2].map(|()| network.stream(1, 6, 100));
    network[refused].source = [10, 1, 0, 1].into();
    network.run_for(Span::secs(20));
    assert!(network[refused].arrived.is_empty());
    network.neap(2, "drain --force");
    network.neap(2, "drain");
}
