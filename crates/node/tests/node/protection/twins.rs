//! Runs a flow twice over the same random faults, protected and not.

use neap_core::{Span, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{build, cut};

const EGRESS: usize = 2;
const FIRST_RELAY: usize = 3;
const FAULTS: usize = 4;
const FAULT_LASTS_S: u64 = 13;

#[derive(Clone, Copy, Debug)]
struct Shape {
    size: usize,
    every: Span,
    /// The flow sends for so long, once in so many seconds.
    spell: (Span, u64),
}

const ALWAYS: (Span, u64) = (Span::secs(1), 1);

#[derive(Debug, Default)]
struct Outcome {
    /// For each fault.
    lost: Vec<usize>,
    drains: Vec<bool>,
    /// For each fault, how many more packets chance may cost one run than another.
    chance: Vec<usize>,
}

fn play(seed: u64, paths: usize, Shape { size, every, spell }: Shape, is_protected: bool) -> Outcome {
    let (mut rng, relays) = (ChaCha8Rng::seed_from_u64(seed), FIRST_RELAY..FIRST_RELAY + paths);
    let ends = relays.clone().flat_map(|relay| [(1, relay), (relay, EGRESS)]);
    let tunnels = Vec::from_iter(ends.map(|(a, b)| (a, b, rng.random_range(2..25))));
    let mut network = build(2 + paths, &tunnels);
    network[1].config = network[1].config.replace("protect = true", &format!("protect = {is_protected}"));
    network.start_all();
    network.run_for(Span::secs(10));
    let stream = network.stream(1, EGRESS, size);
    network[stream].every = every;
    network.run_for(Span::secs(5));
    let (mut outcome, each_spell) = (Outcome::default(), (spell.0.0 / every.0) as usize);
    for _ in 0..FAULTS {
        let (relay, (a, b, _)) =
            (rng.random_range(relays.clone()), tunnels[rng.random_range(0..tunnels.len())]);
        let (first, fault) = (network[stream].sent.len(), rng.random_range(0..5));
        match fault {
            0 => outcome.drains.push(network.try_neap(relay, "drain").is_ok()),
            1 => network.restart(relay),
            2 => {
                network.crash(relay);
                network.start(relay);
            }
            3 => network.lose_at_random(a, b, 0.1),
            _ => cut(&mut network, a, b, true),
        }
        for second in 0..2 * FAULT_LASTS_S {
            if second == FAULT_LASTS_S {
                cut(&mut network, a, b, false);
                network.neap(relay, "undrain");
            }
            network[stream].next = if second % spell.1 == 0 { network.now } else { Time::NEVER };
            network.run_for(spell.0);
            network[stream].next = Time::NEVER;
            network.run_for(Span::secs(1) - spell.0);
        }
        network.run_for(Span::millis(200));
        outcome.lost.push(network[stream].sent.len() - first - network[stream].arrived_since(first).count());
        // Planned work with a way round loses nothing. Noticing any other fault, or its end, may take a second more.
        outcome.chance.push(if fault < 2 && paths > 1 { 0 } else { each_spell + 1 });
        network[stream].next = network.now;
    }
    outcome
}

/// The stream itself checks that each datagram which arrives is one that was sent, and arrives once.
fn compare(shape: Shape, number: u64) {
    let run = std::env::var("NEAP_SEED").map_or(0, |seed| seed.parse::<u64>().unwrap());
    for paths in 1..=3 {
        let seed = (run * 4 + number) * 4 + paths as u64;
        let [plain, protected] = [false, true].map(|is_protected| play(seed, paths, shape, is_protected));
        let is_no_worse = (0..FAULTS).all(|it| protected.lost[it] <= plain.lost[it] + plain.chance[it])
            && plain.drains.iter().zip(&protected.drains).all(|(plain, protected)| plain <= protected);
        assert!(is_no_worse, "NEAP_SEED={run}, {paths} paths: plain {plain:?}, protected {protected:?}");
    }
}

#[test]
fn a_steady_flow_is_no_worse_off_for_its_protection() {
    compare(Shape { size: 100, every: Span::millis(10), spell: ALWAYS }, 0);
}

#[test]
fn a_sparse_flow_is_no_worse_off_for_its_protection() {
    compare(Shape { size: 100, every: Span::millis(250), spell: ALWAYS }, 1);
}

#[test]
fn a_bursty_flow_is_no_worse_off_for_its_protection() {
    compare(Shape { size: 200, every: Span::millis(10), spell: (Span::millis(400), 11) }, 2);
}

#[test]
fn a_flow_of_full_packets_is_no_worse_off_for_its_protection() {
    compare(Shape { size: 1322, every: Span::millis(10), spell: ALWAYS }, 3);
}
