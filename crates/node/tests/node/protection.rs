//! Protected flows. Every stream checks by itself that none of its datagrams arrives twice.

mod no_worse;
mod twins;

use std::cell::RefCell;
use std::rc::Rc;

use neap_api::control::metrics;
use neap_cli::tables;
use neap_core::Span;
use neap_io::memory::Datagram;
use neap_packet::{DataPacket, Sequence};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::classes::flows;
use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const CLASS: &str = "[[class]]\nname = 'games'\nmatch = [{ ports = ['5000-5003'] }]\nprotect = true\n";
/// From 1 to 4, the originals go by 2 and the copies by 3.
const DIAMOND: [(usize, usize, u64); 4] = [(1, 2, 20), (2, 4, 2), (1, 3, 5), (3, 4, 30)];

type Event = fn(&mut Network);

fn build(nodes: usize, tunnels: &[(usize, usize, u64)]) -> Network {
    let mut network = Network::new(nodes, &tunnels.iter().map(|it| (it.0, it.1)).collect::<Vec<_>>());
    for &(a, b, delay_ms) in tunnels {
        network.wire(a, b).delay = Span::millis(delay_ms);
        network.wire(b, a).delay = Span::millis(delay_ms);
    }
    (1..=nodes).for_each(|node| network[node].config += CLASS);
    network
}

/// Waits until the stream's egress gets both copies again.
#[track_caller]
fn until_protected(network: &mut Network, stream: StreamId) {
    let eliminated = |network: &Network| network.status(network[stream].to).counters.data.eliminated;
    let before = eliminated(network);
    network.until("copies arrive", |network| eliminated(network) > before + 50);
}

#[track_caller]
fn start(mut network: Network, to: usize, size: usize) -> (Network, StreamId) {
    network.start_all();
    network.run_for(Span::secs(3));
    let stream = network.stream(1, to, size);
    until_protected(&mut network, stream);
    (network, stream)
}

fn cut(network: &mut Network, a: usize, b: usize, is_cut: bool) {
    network.wire(a, b).drop_if(move |_| is_cut);
    network.wire(b, a).drop_if(move |_| is_cut);
}

fn sequence(datagram: &Datagram) -> Option<Sequence> {
    DataPacket::parse(&mut datagram.bytes.clone()).ok()?.header.options.sequence()
}

#[test]
fn nothing_is_lost_or_late_when_either_path_fails() {
    let faults: [Event; 6] = [
        |network| cut(network, 1, 2, true),
        |network| cut(network, 2, 4, true),
        |network| cut(network, 3, 4, true),
        |network| network.crash(2),
        |network| network.crash(3),
        |network| {
            network.wire(2, 4).alter(|it| {
                let is_data = sequence(it).is_some();
                *it.bytes.last_mut().unwrap() ^= u8::from(is_data);
            })
        },
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let (mut network, stream) = start(build(4, &DIAMOND), 4, 100);
        assert!(tables::why(&network.why(1, "node4").unwrap()).contains("by node3 > node4"));
        fault(&mut network);
        network.run_for(Span::secs(12));
        assert_eq!(network.lost(&[stream]), 0, "fault {index}");
        assert!(network[stream].longest_wait() < Span::millis(15), "fault {index}");
    }
}

/// The second size fills the device's MTU, so that the number takes the packet over the tunnel's.
#[test]
pub fn a_sole_path_that_loses_2_percent_leaves_a_tenth_of_that() {
    for size in [100, 1322] {
        let (mut network, stream) = start(build(4, &[(1, 2, 20), (2, 3, 1), (3, 4, 1)]), 4, size);
        let before = network.until_nothing_is_lost(&[stream]);
        network.lose_at_random(1, 2, 0.02);
        network.run_for(Span::secs(20));
        let lost = network.lost(&[stream]) - before;
        assert!(lost < 20 && network.wire(1, 2).filtered > 300, "{lost} of 10,000 were lost");
    }
}

/// A full packet and its copy both go in pieces, and without the copy's parity 0.16% would be left.
#[test]
fn a_sole_path_that_loses_2_percent_leaves_a_thousandth_of_full_packets() {
    let (mut network, stream) = start(build(4, &[(1, 2, 20), (2, 3, 1), (3, 4, 1)]), 4, 1322);
    let before = network.until_nothing_is_lost(&[stream]);
    network.lose_at_random(1, 2, 0.02);
    network.run_for(Span::secs(100));
    let lost = network.lost(&[stream]) - before;
    assert!(lost < 60, "{lost} of 50,000 were lost");
}

#[test]
fn the_ingress_shows_exactly_what_was_saved_and_what_was_not() {
    let (mut network, stream) = start(build(3, &[(1, 2, 20), (2, 3, 1)]), 3, 100);
    network.wire(2, 3).drop_if(|it| {
        sequence(it).is_some_and(|it| {
            it.number % 100 == 0 && (500..if it.is_copy { 800 } else { 1500 }).contains(&it.number)
        })
    });
    network.run_for(Span::secs(6));
    assert_eq!(network.lost(&[stream]), 3);
    let page = metrics::render(&network.status(1), &[], &[]);
    for (name, count) in [("saved", 7), ("unrepaired", 3)] {
        let line =
            format!("neap_class_{name}_packets_total{{class=\"games\",priority=\"normal\"}} {count}\n");
        assert!(page.contains(&line), "{page}");
    }
    let [own, relayed] = [1, 2].map(|node| tables::flows(&flows(&mut network, node, None)));
    for shown in [own, tables::status(&network.status(1)), tables::why(&network.why(1, "node3").unwrap())] {
        let mut lines = shown.lines().skip_while(|line| !line.starts_with("PROTECTED"));
        let (headings, row) = lines.next().zip(lines.next()).expect(&shown);
        let column_ends = headings.find("SAVED").expect(&shown) + "SAVED".len();
        assert!(row[..=column_ends].ends_with(" 7 "), "{shown}");
        assert!(row.contains("all nodes") || row.contains("on the same path"), "{shown}");
    }
    assert!(relayed.contains(" copies "));
}

#[test]
pub fn an_orderly_restart_of_any_node_loses_nothing() {
    for (nodes, tunnels, restarted) in
        [(4, &DIAMOND[..], &[4, 1, 2, 3][..]), (3, &[(1, 2, 40), (2, 3, 1)], &[3, 1])]
    {
        let (mut network, stream) = start(build(nodes, tunnels), nodes, 100);
        for &node in restarted {
            network.restart(node);
            network.converge();
            until_protected(&mut network, stream);
            assert_eq!(network.lost(&[stream]), 0, "node {node} of {nodes}");
        }
    }
}

/// Records the numbered datagrams on both tunnels into the egress. Gives what puts them on those again, in the present epoch.
fn record(network: &mut Network) -> impl Fn(&mut Network) + use<> {
    let tapes = [2, 3].map(|relay| {
        let tape = Rc::new(RefCell::new(Vec::new()));
        let recorder = tape.clone();
        network
            .wire(relay, 4)
            .alter(move |it| recorder.borrow_mut().extend(sequence(it).map(|_| it.clone())));
        (relay, tape)
    });
    move |network| {
        for (relay, tape) in &tapes {
            let (tape, now) = (tape.borrow().clone(), network.now);
            for mut datagram in tape[..40].iter().cloned() {
                datagram.bytes[2..6].copy_from_slice(&tape.last().unwrap().bytes[2..6]);
                network.wire(*relay, 4).send(now, datagram, Span::ZERO);
            }
        }
        network.run_for(Span::millis(100));
    }
}

#[test]
fn a_replay_delivers_nothing_however_late_it_comes() {
    let events: [(Event, u64); 5] = [
        (|_| {}, 0),
        (|network| network.run_for(Span::secs(20)), 0),
        (|network| network.restart(4), 0),
        (
            |network| {
                network.crash(4);
                network.start(4);
            },
            40,
        ),
        (
            |network| {
                network.crash(1);
                network.start(1);
                network.run_for(Span::secs(35));
            },
            40,
        ),
    ];
    for (event, without_session) in events {
        let (mut network, stream) = start(build(4, &DIAMOND), 4, 100);
        let replay = record(&mut network);
        network.run_for(Span::millis(200));
        event(&mut network);
        until_protected(&mut network, stream);
        let before = network.status(4).counters.data;
        replay(&mut network);
        let after = network.status(4).counters.data;
        assert_eq!(after.session_drops - before.session_drops, without_session);
        assert_eq!(after.stale_drops, before.stale_drops);
    }
}

/// The egress is back before the copies of what it last delivered have arrived.
#[test]
pub fn a_crashed_egress_delivers_nothing_again_and_is_soon_protected() {
    let (mut network, stream) = start(build(4, &[(1, 2, 100), (2, 4, 1), (1, 3, 190), (3, 4, 1)]), 4, 100);
    network.crash(4);
    network.start(4);
    until_protected(&mut network, stream);
    assert!(network.status(4).counters.data.copy_drops > 0);
    assert!(network.lost(&[stream]) < 500);
}

#[test]
fn a_path_that_comes_to_cross_an_old_relay_delivers_everything_once() {
    for relay in [2, 3] {
        let (mut network, stream) = start(build(4, &DIAMOND), 4, 100);
        network.make_old(relay, &[1, 4]);
        network.restart(relay);
        network.run_for(Span::secs(15));
        assert_eq!(network.lost(&[stream]), 0);
    }
    // The originals fall back on the old node 5, while their copies are under way.
    let mut network = build(5, &[&DIAMOND[..], &[(2, 5, 2), (5, 4, 2)]].concat());
    network.make_old(5, &[2, 4]);
    let (mut network, stream) = start(network, 4, 100);
    // Both arrive for only a round trip, which must have enough packets to count.
    network[stream].every = Span(250);
    network.run_for(Span::secs(3));
    cut(&mut network, 2, 4, true);
    network.until("the old node relays", |network| network.status(5).counters.data.relayed > 10);
    until_protected(&mut network, stream);
    cut(&mut network, 3, 4, true);
    network.run_for(Span::secs(15));
    assert_eq!(network.lost(&[stream]), 0);
}

#[test]
fn an_egress_that_is_rolled_back_loses_only_what_was_under_way() {
    let (mut network, stream) = start(build(4, &DIAMOND), 4, 100);
    network.make_old(4, &[2, 3]);
    network.stop(4);
    network.run_for(Span::secs(1));
    network.start(4);
    let lost = network.until_nothing_is_lost(&[stream]);
    assert!(lost < 50, "{lost}");
}

#[test]
fn both_copies_for_an_anycast_address_go_to_one_node_while_that_changes() {
    let mut network = build(5, &[&DIAMOND[..], &[(2, 5, 15), (3, 5, 40)]].concat());
    [4, 5].into_iter().for_each(|node| network.add_address(node, "10.53.0.1"));
    network.start_all();
    let stream = network.stream_to(1, 4, "10.53.0.1");
    network[stream].call_length = 200;
    until_protected(&mut network, stream);
    network.drain(4, None);
    network[stream].to = 5;
    until_protected(&mut network, stream);
    let arrived = &network[stream].arrived;
    assert!(arrived.keys().copied().eq(0..arrived.len()));
}

/// The originals take 7 Mbit/s of the tunnel's 10, and the copies would take 4 more.
#[test]
fn a_full_tunnel_stops_the_copies_and_drops_no_original() {
    let (mut network, game) = start(build(3, &[(1, 2, 1), (2, 3, 1)]), 3, 900);
    let [.., other] = [4, 4, 4, 650].map(|size| network.stream(1, 3, size));
    (1..4).for_each(|idle| network[StreamId(idle)].every = Span::secs(100));
    network[other].tos = 8 << 2;
    narrow(&mut network, 2, 3, 10.0, 100);
    network.run_for(Span::secs(5));
    let (before, copies) = (network.lost(&[game, other]), network.status(3).counters.data.eliminated);
    network.run_for(Span::secs(10));
    assert_eq!(network.lost(&[game, other]), before);
    assert_eq!(network.status(3).counters.data.eliminated, copies);
}

#[test]
fn random_faults_deliver_nothing_twice_and_leave_no_flow_dark() {
    let first = std::env::var("NEAP_SEED").map_or(0, |seed| seed.parse::<u64>().unwrap()) * 4;
    for seed in first..first + 4 {
        println!("seed {seed}; NEAP_SEED={} runs it again", seed / 4);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let pairs = [(1, 2), (2, 4), (1, 3), (3, 4), (2, 5), (5, 4), (2, 3)];
        let tunnels = pairs.map(|(a, b)| (a, b, rng.random_range(1..if a == 1 { 120 } else { 8 })));
        let mut network = build(5, &tunnels);
        network.make_old(5, &[2, 4]);
        network.start_all();
        let streams = network.streams_between(1, 4);
        streams.iter().for_each(|&it| network[it].every = Span::millis(10));
        network[streams[0]].size = 1322;
        for _ in 0..25 {
            let ((a, b), node) =
                (pairs[rng.random_range(0..pairs.len())], [1, 2, 3, 4, 4, 5][rng.random_range(0..6)]);
            match rng.random_range(0..6) {
                0 => network.restart(node),
                1 | 2 => {
                    network.crash(node);
                    network.start(node);
                }
                3 => network.lose_at_random(a, b, 0.2),
                _ => cut(&mut network, a, b, true),
            }
            network.run_for(Span::millis(rng.random_range(0..3000)));
            cut(&mut network, a, b, false);
        }
        network.run_for(Span::secs(10));
        streams.iter().for_each(|&it| network[it].errors = 0);
        network.until_nothing_is_lost(&streams);
    }
}

#[test]
fn the_log_never_says_that_protected_flows_moved_to_the_path_that_was_cut() {
    for (near, far) in [(1, 2), (2, 4)] {
        let (mut network, _) = start(build(4, &DIAMOND), 4, 100);
        network.run_for(Span::secs(10));
        network[1].change_log.clear();
        cut(&mut network, near, far, true);
        network.run_for(Span::secs(10));
        let log = &network[1].change_log;
        let moves = Vec::from_iter(log.lines().filter(|it| it.contains("detour 4 repair")));
        assert!(!moves.is_empty() && moves.iter().all(|it| !it.ends_with(" 2,4")), "{log}");
    }
}
