//! A drain finds out first whether its traffic fits elsewhere. It counts all that it moves and nothing else, by what the
//! lines carry now.

use neap_api::control::errand::Errand;
use neap_api::control::{Answer, Request};
use neap_cli::check::Verdict;
use neap_cli::map::turn::Turn;
use neap_config::Config;
use neap_core::{Span, Time};
use neap_host::{Facts, Faults, Host};
use neap_node::Input;

use crate::network::{Network, Shaper, StreamId};
use crate::tenants::relays::garble;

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
fn a_check_says_that_a_shapers_bucket_may_outlast_its_test() {
    let mut network =
        loaded_ring(|network| network.wire(3, 5).shaper = Shaper::new(4.0, 16 << 20, Span::millis(100)));
    assert!(
        network.neap(2, "drain --check").contains("Whether a shaper would hold it back later is not known")
    );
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
        network.refused(2, command, "node3 would refuse what node1 sends from 10.1.0.1");
    }
    assert_eq!(network.lost(&[stream]), 0);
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
    network.refused(2, "drain --check", "node3 would refuse what node23 sends from 10.1.0.0/16");
}

#[test]
fn a_repeated_drain_fails_while_the_other_gateway_refuses_the_traffic() {
    let (mut network, _) = beside_a_stricter_gateway();
    network.neap(2, "drain --force --wait 0");
    network.run_for(Span::secs(20));
    network.refused(2, "drain", "node3 would refuse what node1 sends from 10.1.0.1");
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
fn so_it_does_for_a_sender_that_is_quiet() {
    let (mut network, stream) = beside_a_way_to_a_stricter_gateway();
    network[stream].next = Time::NEVER;
    network.run_for(Span::secs(90));
    for command in ["drain --check", "drain", "drain to2"] {
        network.refused(4, command, "node3 would refuse what node1 sends from 10.1.0.1");
    }
    // No sender changes its gateway for this one.
    assert_eq!(network.verdict(3, "drain --check to2").0, Verdict::Safe);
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
    network.refused(2, "drain --check", "node3 would refuse what node1 sends from 10.4.0.0/16");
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

#[test]
fn a_drain_that_parts_two_nodes_is_unsafe_though_they_are_quiet() {
    let mut network = sole_relay(Span::secs(600));
    network.restart(2);
    for command in ["drain --check", "drain", "drain to3", "drain --wait 0"] {
        let (verdict, words) = network.verdict(2, command);
        assert!(verdict == Verdict::Unsafe && words.contains("to node3 has no other way"), "{words}");
    }
    assert!(!network[2].change_log.contains("drain"));
    for (node, command) in [(1, "drain --check"), (2, "drain to4")] {
        assert_eq!(network.verdict(node, command).0, Verdict::Safe);
    }
}

#[test]
fn a_way_round_counts_only_if_all_of_it_relays_and_is_undrained() {
    let closures: [fn(&mut Network); 4] = [
        |network| network.drain(5, None),
        |network| network.drain(3, Some("to5")),
        |network| network.crash(5),
        |network| {
            network.stop(3);
            network[3].config.insert_str(0, "transit = false\n");
            network.start(3);
        },
    ];
    for close in closures {
        let mut network = ring(5);
        network.start_all();
        network.run_for(Span::secs(5));
        assert_eq!(network.verdict(2, "drain --check").0, Verdict::Safe);
        close(&mut network);
        network.run_for(Span::secs(10));
        for command in ["drain --check", "drain --check to4"] {
            assert_eq!(network.verdict(2, command).0, Verdict::Unsafe);
        }
    }
}

/// Both gateways accept the same.
fn beside_an_equal_gateway() -> (Network, StreamId) {
    let (mut network, stream) = beside_a_stricter_gateway();
    network[3].config = network[3].config.replace("'10.1.0.0/24'", "");
    network.reload(3);
    network.run_for(Span::secs(10));
    (network, stream)
}

#[test]
fn a_gateways_drain_is_checked_though_its_network_is_quiet() {
    let (mut network, stream) = beside_a_stricter_gateway();
    network[stream].next = Time::NEVER;
    network.run_for(Span::secs(60));
    network.refused(2, "drain", "node3 would refuse what node1 sends from 10.1.0.1");
    network.neap(3, "drain");
    network.refused(2, "drain", "10.7.0.0/24 has no other node");
    network.stop(1);
    network.run_for(Span::secs(10));
    network.neap(2, "drain");
}

#[test]
fn a_drain_changes_nothing_while_it_is_unknown_what_the_other_gateway_accepts() {
    type Change = fn(&mut Network);
    let changes: [(Change, &str); 3] = [
        (|network| network[3].config += ACME, "as it has other tenants than node2"),
        (|network| network.configure(2, "accept_sources = ['172.16.0.0/24']"), "`accept_sources` lack"),
        (
            |network| network.wire(2, 1).alter(|it| garble(&mut it.bytes, "distrust")),
            "these did not say which senders they accept: node3",
        ),
    ];
    for (change, cause) in changes {
        let (mut network, _) = beside_an_equal_gateway();
        assert_eq!(network.verdict(2, "drain --check").0, Verdict::Safe);
        change(&mut network);
        [2, 3].into_iter().for_each(|node| network.reload(node));
        network.run_for(Span::secs(5));
        for command in ["drain --check", "drain"] {
            let (verdict, words) = network.verdict(2, command);
            assert!(verdict == Verdict::Unknown && words.contains(cause), "{words}");
        }
        assert!(!network[2].change_log.contains("drain"));
    }
}

#[test]
fn so_it_is_if_only_the_other_gateway_has_no_route_to_the_network() {
    let (mut network, _) = beside_an_equal_gateway();
    for (gateway, verdict) in [(3, Verdict::Unknown), (2, Verdict::Safe)] {
        let faults = Faults { wayless: ["10.7.0.0/24".parse().unwrap()].into(), ..Faults::default() };
        network.give(gateway, Input::Facts(Facts { faults, ..Facts::default() }.into()));
        network.run_for(Span::secs(5));
        let (found, words) = network.verdict(2, "drain --check");
        assert_eq!(found, verdict, "{words}");
        assert_eq!(words.contains("node3 may not deliver to 10.7.0.0/24"), gateway == 3, "{words}");
    }
}

#[test]
fn so_it_is_if_that_takes_a_part_of_the_prefix_for_a_third_nodes() {
    let (verdict, words) = beside_an_exit_that_knows_a_third_node().verdict(2, "drain");
    assert!(verdict == Verdict::Unknown && words.contains("what goes to 20.7.0.0/24"), "{words}");
}

#[test]
fn a_gateways_drain_is_not_undone_for_what_both_gateways_refuse() {
    for (seconds_before, every_ms) in [(Some(70), 40), (Some(70), 450), (None, 10)] {
        let (mut network, _) = beside_an_equal_gateway();
        let forge = |network: &mut Network| {
            let refused = network.stream_to(1, 2, "10.7.0.1");
            (network[refused].source, network[refused].every) =
                ([172, 16, 0, 1].into(), Span::millis(every_ms));
        };
        if let Some(seconds) = seconds_before {
            forge(&mut network);
            network.run_for(Span::secs(seconds));
        }
        let drain = network.spawn_neap(2, "drain");
        network.until("it is drained", |network| network.status(2).drained);
        if seconds_before.is_none() {
            forge(&mut network);
        }
        network.finish(drain).unwrap();
        network.neap(2, "drain");
    }
}

#[test]
fn a_drain_is_unknown_while_a_sender_does_not_say_how_its_traffic_fares() {
    let mut network = loaded_ring(|network| network.wire(2, 1).alter(|it| garble(&mut it.bytes, "losses")));
    network.wire(4, 5).alter(|it| garble(&mut it.bytes, "losses"));
    let (verdict, words) = network.verdict(2, "drain");
    assert!(verdict == Verdict::Unknown && words.contains("how their traffic fares: node1"), "{words}");
}

/// The gateways 2 and 3 share the prefix, and a machine there sends through the former.
fn site(prefix: &str, keys: &str) -> (Network, StreamId) {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, &format!("announce = ['{prefix}']\n{keys}")));
    network.start_all();
    network.run_for(Span::secs(10));
    let stream = send_from_site(&mut network, 2);
    network.run_for(Span::secs(5));
    (network, stream)
}

fn send_from_site(network: &mut Network, gateway: usize) -> StreamId {
    let stream = network.stream(gateway, 1, 100);
    network[stream].source = [10, 7, 0, 9].into();
    stream
}

const SITES: [&str; 2] = ["10.7.0.0/24", "10.7.0.9/32"];

#[test]
fn a_gateways_drain_waits_until_its_network_sends_through_another() {
    for (prefix, every_ms) in SITES.into_iter().flat_map(|prefix| [(prefix, 10), (prefix, 3300)]) {
        let (mut network, stream) = site(prefix, "");
        network[stream].every = Span::millis(every_ms);
        network.refused(2, "drain", &format!("{prefix} still sends through this node"));
        let drain = network.spawn_neap(2, "drain");
        network.run_for(Span::secs(12));
        network[stream].next = Time::NEVER;
        send_from_site(&mut network, 3);
        network.finish(drain).unwrap();
    }
}

#[test]
fn a_drain_is_undone_if_its_network_falls_silent_and_shows_at_no_other_gateway() {
    for (prefix, command) in SITES.into_iter().flat_map(|it| [(it, "drain"), (it, "drain --connections 60")])
    {
        for (comes_back, words) in [(true, "drain cut a network off"), (false, "may have cut a network off")]
        {
            let (mut network, stream) = site(prefix, "table = 78");
            let drain = network.spawn_neap(2, command);
            network.until("it is drained", |network| network.status(2).drained);
            network[stream].next = Time::NEVER;
            network.until("it is undone", |network| !network.status(2).drained);
            if comes_back {
                send_from_site(&mut network, 2);
            }
            let refusal = format!("{:#}", network.finish(drain).unwrap_err());
            assert!(refusal.contains(words) && refusal.contains(prefix), "{refusal}");
        }
    }
}

#[test]
fn so_it_is_though_another_machine_of_the_network_has_used_the_other_gateway_all_along() {
    let (mut network, stream) = site(SITES[0], "table = 78");
    let other = send_from_site(&mut network, 3);
    network[other].source = [10, 7, 0, 8].into();
    let drain = network.spawn_neap(2, "drain");
    network.until("it is drained", |network| network.status(2).drained);
    network[stream].next = Time::NEVER;
    assert!(network.finish(drain).is_err() && !network.status(2).drained);
}

#[test]
fn a_drain_fails_while_a_network_that_sends_seldom_does_so_through_it() {
    let (mut network, stream) = site(SITES[0], "");
    network[stream].every = Span::secs(8);
    network.run_for(Span::millis(8300));
    network.refused(2, "drain", "still sends through this node");
}

#[test]
fn a_drain_passes_if_its_networks_traffic_had_ended_just_before() {
    let (mut network, stream) = site(SITES[0], "");
    network[stream].next = Time::NEVER;
    network.neap(2, "drain");
}

#[test]
fn a_drain_fails_while_a_connection_to_an_address_behind_the_host_stays_with_it() {
    let (mut network, from_site) = site(SITES[1], "");
    network[from_site].next = Time::NEVER;
    let gateway = network.server_of(1, "10.7.0.9");
    let to_site = network.stream_to(1, gateway, "10.7.0.9");
    network.run_for(Span::secs(10));
    network.refused(gateway, "drain", "packets still come");
    network[to_site].next = Time::NEVER;
    network.neap(gateway, "drain");
}

#[test]
fn an_anycast_address_that_the_host_has_itself_may_go_on_answering() {
    let (mut network, _) = site(SITES[1], "");
    network[2].attached.push(SITES[1].parse().unwrap());
    network.reload(2);
    network.neap(2, "drain");
}

#[test]
#[should_panic(expected = "known issue: it waits for the connections of all addresses")]
fn an_idle_address_behind_the_host_makes_no_drain_wait_for_the_hosts_own() {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    for node in [2, 3] {
        network.configure(node, "announce = ['10.7.0.9/32']");
        network.add_address(node, "10.53.0.1");
    }
    network.start_all();
    network.run_for(Span::secs(10));
    let server = network.server_of(1, "10.53.0.1");
    network.stream_to(1, server, "10.53.0.1");
    network.run_for(Span::secs(10));
    let (has_passed, words) = network
        .try_neap(server, "drain")
        .map_or_else(|error| (false, format!("{error:#}")), |words| (true, words));
    assert!(has_passed || words.contains("packets still come"), "{words}");
    assert!(has_passed, "known issue: it waits for the connections of all addresses");
}

/// Has the node announce these prefixes from an `announce_table`, or none if it is to have no table.
fn set_table(network: &mut Network, node: usize, table: Option<&[&str]>) {
    let mut config = Config::parse("neap.toml".as_ref(), &network[node].config).unwrap();
    config.encryption.key = Some(network[node].key.clone());
    let mut record = config.record_with(table.into_iter().flatten().map(|it| it.parse().unwrap()));
    let roles = record.roles.get_or_insert_default();
    roles.has_table = table.is_some();
    (roles.suspended, roles.lost) = (table.is_some(), table.map(|_| Default::default()));
    let (filter, interfaces) = (config.filter.clone(), network[node].interfaces.clone());
    let host = Host { record, filter, interfaces, lines: Default::default(), config: config.into() };
    network.give(node, Input::Host(host.into()));
    network.run_for(Span::secs(3));
}

const SERVICE: &str = "10.53.0.1/32";
const ORPHANED: &str = "10.53.0.1/32 has no other node";

#[test]
fn a_drain_is_refused_for_a_prefix_that_has_left_the_other_nodes_table() {
    for keys in ["", "ranges = ['10.53.0.0/16']"] {
        let mut network = Network::new(3, &[(1, 2), (1, 3)]);
        network.configure(2, keys);
        network.keep_state(2);
        network.start_all();
        // An address that has moved from one table to the other, as a container's does, is not shared.
        for (node, table) in [(3, &[SERVICE][..]), (3, &[]), (2, &[SERVICE])] {
            set_table(&mut network, node, Some(table));
        }
        network.neap(2, "drain --check");
        set_table(&mut network, 3, Some(&[SERVICE]));
        network.neap(2, "drain --check");
        set_table(&mut network, 3, Some(&[]));
        network.refused(2, "drain", ORPHANED);
        network.crash(2);
        network.start(2);
        set_table(&mut network, 2, Some(&[SERVICE]));
        network.refused(2, "drain", ORPHANED);
        set_table(&mut network, 3, None);
        network.neap(2, "drain");
    }
}

#[test]
fn so_it_is_for_one_that_the_other_table_never_had_if_may_announce_names_it() {
    for (allowed, verdict) in [(SERVICE, Verdict::Unsafe), ("10.53.0.0/16", Verdict::Safe)] {
        let mut network = Network::new(3, &[(1, 2), (1, 3)]);
        network[2].config += &format!(
            "[may_announce]\nby_id = ['10.9.0.0/24', 'fd00:9::/64']\n2 = ['{allowed}']\n3 = ['{allowed}']\n"
        );
        network.start_all();
        set_table(&mut network, 3, Some(&[]));
        set_table(&mut network, 2, Some(&[SERVICE]));
        let (found, words) = network.verdict(2, "drain");
        assert!(found == verdict && words.contains(ORPHANED) == (found == Verdict::Unsafe), "{words}");
    }
}
