//! Planned work loses nothing: random restarts, drains and reloads, one at a time, on a random ring with chords.

use neap_core::Span;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const NARROW_MBIT: f64 = 10.0;

#[derive(Clone, Copy, Debug)]
enum Work {
    Restart,
    SlowRestart,
    Drain,
    DrainedRestart,
    DrainTunnel,
    Reload,
}

const WORK: [Work; 7] = {
    use Work::*;
    [Restart, Restart, SlowRestart, Drain, DrainedRestart, DrainTunnel, Reload]
};

/// The first two streams are protected. With a `fill`, all tunnels are narrow, and the streams together would take that share
/// of one.
fn fleet(rng: &mut ChaCha8Rng, nodes: usize, fill: Option<f64>) -> (Network, Vec<StreamId>) {
    let ring = (1..=nodes).map(|node| (node, node % nodes + 1));
    let chords = (2..=nodes).flat_map(|a| (a + 2..=nodes).map(move |b| (a, b)));
    let tunnels = Vec::from_iter(ring.chain(chords.filter(|_| rng.random_bool(0.25))));
    let mut network = Network::new(nodes, &[]);
    for (a, b) in tunnels {
        let (delay_ms, is_encrypted) = ([1, 2, 5, 10, 20, 40][rng.random_range(0..6)], rng.random());
        println!("{a} to {b}: {delay_ms} ms, encrypted: {is_encrypted}");
        if is_encrypted {
            network.plug_delayed(&[(a, b, delay_ms)]);
        } else {
            network.plug((a, &format!("to{b}")), (b, &format!("to{a}")));
            [(a, b), (b, a)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(delay_ms));
        }
        if fill.is_some() {
            [(a, b), (b, a)].into_iter().for_each(|(a, b)| narrow(&mut network, a, b, NARROW_MBIT, 100));
        }
    }
    for node in 1..=nodes {
        network.keep_state(node);
        network[node].config +=
            "[[class]]\nname = 'games'\nmatch = [{ ports = [5000, 5001] }]\nprotect = true\n";
    }
    network.start_all();
    network.run_for(Span::secs(5));
    let stream = |_| {
        let from = rng.random_range(1..=nodes);
        let stream = network.stream(from, (from + rng.random_range(0..nodes - 1)) % nodes + 1, 100);
        network[stream].every = Span::millis(5);
        stream
    };
    let mut streams = Vec::from_iter((0..if fill.is_some() { 3 } else { 10 }).map(stream));
    if let Some(fill) = fill {
        streams.iter().for_each(|&stream| network[stream].every = Span::millis(50));
        let (from, to, count) = (network[streams[2]].from, network[streams[2]].to, rng.random_range(1..8));
        streams.extend(network.load(
            from,
            to,
            &format!("10.9.0.{to}"),
            count,
            fill * NARROW_MBIT / count as f64,
        ));
        network.run_for(Span::secs(10));
    }
    network.run_for(Span::secs(5));
    (network, streams)
}

fn carry_out(network: &mut Network, rng: &mut ChaCha8Rng, work: Work, node: usize, neighbour: usize) {
    let a_while = Span::millis(rng.random_range(200..2500));
    match work {
        Work::Restart => network.restart(node),
        Work::SlowRestart => {
            network.stop(node);
            network.run_for(a_while);
            network.start(node);
        }
        Work::Drain | Work::DrainedRestart | Work::DrainTunnel => {
            let peer = matches!(work, Work::DrainTunnel).then(|| format!("to{neighbour}"));
            network.drain(node, peer.as_deref());
            network.run_for(a_while * 8);
            if matches!(work, Work::DrainedRestart) {
                carry_out(network, rng, Work::SlowRestart, node, neighbour);
            }
            network.ask(node, neap_api::control::Request::Undrain { peer, ticket: None });
        }
        Work::Reload => {
            network.add_address(node, &format!("fd00:8::{node}:{:x}", rng.random::<u16>()));
            network.reload(node);
        }
    }
    network.converge();
}

fn first_loss(seed: u64, fill: Option<f64>) -> Option<String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let nodes = rng.random_range(4..=8);
    let (mut network, streams) = fleet(rng, nodes, fill);
    assert_eq!(network.losses(&streams), "", "seed {seed}, before any work");
    for _ in 0..6 {
        let (work, node) = (WORK[rng.random_range(0..WORK.len())], rng.random_range(1..=nodes));
        println!("{:?}: {work:?} of {node}", network.now);
        carry_out(&mut network, rng, work, node, node % nodes + 1);
        network.run_for(Span::millis(rng.random_range(1000..8000)));
        // What has waited at a relay arrives late if the path has changed meanwhile.
        if network.lost(&streams) > 0 {
            network.run_for(neap_plane::RESTART_WAIT);
        }
        let lost = network.lost(&streams);
        if lost > 0 {
            return Some(format!(
                "seed {seed}: {work:?} of {node} lost {lost}: {}",
                network.losses(&streams)
            ));
        }
    }
    None
}

fn play(seeds: u64, fill: Option<f64>) {
    let seeds =
        std::env::var("NEAP_SEED").map(|seed| seed.parse().unwrap()).map_or(0..seeds, |it| it..it + 1);
    seeds.for_each(|seed| assert_eq!(first_loss(seed, fill), None));
}

#[test]
fn restarts_drains_and_reloads_lose_nothing() {
    play(12, None);
}

#[test]
fn nor_do_they_on_tunnels_that_are_well_used() {
    play(4, Some(0.75));
}

/// With their headers, the streams take about 95%.
#[test]
#[should_panic(expected = "known issue: catching up needs room")]
fn nor_on_tunnels_that_are_nearly_full() {
    assert_eq!(
        (0..400).find_map(|seed| first_loss(seed, Some(0.87))),
        None,
        "known issue: catching up needs room"
    );
}

/// Many prefixes or a busy host make turns long. Gives what node 1's restart loses if the `busy` node has such a turn, for
/// each moment from a little before the pause until the routes are back.
fn losses_by_a_long_turn(busy: usize, turn: Span, is_encrypted: bool) -> impl Iterator<Item = String> {
    (2480..2720).step_by(7).chain((2100..2480).step_by(60)).filter_map(move |after_ms| {
        let mut network = Network::new(3, if is_encrypted { &[(2, 3)] } else { &[(1, 2), (2, 3)] });
        if is_encrypted {
            network.plug_delayed(&[(1, 2, 5)]);
        }
        [(1, 2), (2, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(5));
        network.keep_state(1);
        network.start_all();
        network.run_for(Span::secs(1));
        let streams = [(1, 2), (2, 1), (1, 3), (3, 1)].map(|(from, to)| network.stream(from, to, 4));
        streams.iter().for_each(|&stream| network[stream].every = Span::millis(10));
        let begins = network.now + Span::millis(after_ms);
        network[busy].long_turn = begins..begins + turn;
        network.restart(1);
        network.run_for(turn + Span::secs(1));
        (network.lost(&streams) > 0).then(|| {
            format!("{turn:?} after {after_ms} ms, encrypted: {is_encrypted}: {}", network.losses(&streams))
        })
    })
}

fn long_turns_lose_nothing(busy: usize, turns_ms: &[u64]) {
    let cases = turns_ms.iter().flat_map(|&ms| [false, true].map(|it| (Span::millis(ms), it)));
    let losses = Vec::from_iter(cases.flat_map(|(turn, it)| losses_by_a_long_turn(busy, turn, it)));
    assert!(losses.is_empty(), "{losses:#?}");
}

#[test]
fn a_long_turn_of_the_old_daemon_or_the_new_loses_nothing() {
    long_turns_lose_nothing(1, &[400, 1200]);
}

#[test]
fn a_long_turn_of_a_neighbour_loses_nothing() {
    long_turns_lose_nothing(2, &[400, 700]);
}

#[test]
fn packets_for_a_neighbour_that_falls_silent_during_a_stop_wait_for_the_next_daemon() {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 2, 5), (2, 3, 5), (1, 3, 30)]);
    network.keep_state(2);
    network.start_all();
    let streams = [(1, 2), (2, 1), (1, 3)].map(|(from, to)| network.stream(from, to, 100));
    network.run_for(Span::secs(12));
    network.begin_stop(2);
    network.run_for(Span::millis(2300));
    network[1].is_stalled = true;
    network.run_for(Span::millis(350));
    let first = network[streams[1]].sent.len();
    network.stall(1, Span::millis(150));
    let last = network[streams[1]].sent.len();
    network.restart(2);
    network.run_for(Span::secs(4));
    assert_eq!(network[streams[1]].arrived.range(first..last).count(), last - first);
}

#[test]
#[should_panic(expected = "known issue: a stop waits under a second for a neighbour")]
fn nor_does_one_of_over_a_second() {
    let loss = losses_by_a_long_turn(2, Span::millis(1200), false).next();
    assert!(loss.is_none(), "known issue: a stop waits under a second for a neighbour: {loss:?}");
}

#[test]
#[should_panic(expected = "known issue: a stop does not outwait a very slow disk")]
fn a_prefix_that_was_learned_before_a_stop_is_stored_however_slow_the_disk() {
    let is_stored = |seconds| {
        let mut network = Network::new(2, &[(1, 2)]);
        network[1].disk.delay = Some(Span::secs(seconds));
        network.start_all();
        network.run_for(Span::secs(30));
        network.add_address(2, "10.7.0.1");
        network.reload(2);
        network.until("it is learned", |network| network.server_of(1, "10.7.0.1") == 2);
        network.stop(1);
        network[1].disk.file.as_ref().unwrap().contains("10.7.0.1")
    };
    assert!(is_stored(1));
    assert!(is_stored(8), "known issue: a stop does not outwait a very slow disk");
}

#[test]
#[should_panic(expected = "known issue: a long turn ends the old daemon's epochs")]
fn a_turn_of_two_seconds_in_the_old_daemon_loses_nothing() {
    let loss = losses_by_a_long_turn(1, Span::secs(2), false).next();
    assert!(loss.is_none(), "known issue: a long turn ends the old daemon's epochs: {loss:?}");
}

#[test]
#[should_panic(expected = "known issue: writes for new prefixes rest")]
fn a_prefix_that_was_learned_before_a_kill_is_stored() {
    let is_stored = |wait| {
        let mut network = Network::new(20, &Vec::from_iter((2..=20).map(|node| (1, node))));
        network.keep_state(1);
        network.start_all();
        network.run_for(Span::secs(30));
        for address in ["10.7.0.1", "10.7.0.2"] {
            network.add_address(2, address);
            network.reload(2);
            network.until("it is learned", |network| network.server_of(1, address) == 2);
        }
        network.run_for(wait);
        network.crash(1);
        network[1].disk.file.as_ref().unwrap().contains("10.7.0.2")
    };
    assert!(is_stored(Span::secs(5)));
    assert!(is_stored(Span::millis(10)), "known issue: writes for new prefixes rest");
}

#[test]
#[should_panic(expected = "known issue: only the state has a drain")]
fn a_drain_outlasts_the_restart_of_a_node_without_state() {
    let mut network = Network::running(3, &[(1, 2), (2, 3), (1, 3)]);
    network.drain(1, None);
    assert!(network.status(1).drained);
    network.restart(1);
    assert!(network.status(1).drained, "known issue: only the state has a drain");
}

#[test]
fn packets_that_are_catching_up_after_one_restart_wait_for_the_next() {
    for (first, second) in [(1, 3), (1, 2), (2, 3), (3, 2), (1, 4)] {
        let mut network = Network::new(4, &[]);
        network.plug_delayed(&[(1, 2, 8), (2, 3, 8), (3, 4, 8)]);
        (1..=4).for_each(|node| network.keep_state(node));
        network.start_all();
        let stream = network.stream(1, 4, 100);
        network[stream].every = Span::millis(10);
        network.run_for(Span::secs(10));
        for node in [first, second] {
            network.stop(node);
            network.run_for(Span::millis(1500));
            network.start(node);
            network.run_for(Span::millis(1100));
        }
        network.run_for(Span::secs(15));
        assert_eq!(network.lost(&[stream]), 0, "{first}, then {second}: {}", network.losses(&[stream]));
    }
}
