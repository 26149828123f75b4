//! The quick, fixed part of the seeded search.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use neap_scenario::Scenario;
use neap_sim::search::{Family, Trial, scenario};
use neap_sim::{Options, simulate};
use rayon::prelude::*;

use crate::rates::{Rates, Run, failures};

/// The share of seeds that fail in each way, as `neap-lab search` finds it on many more. The aim is none.
const RATES: &[(&str, f64)] = &[
    ("repair", 0.00045),
    ("flaps", 0.0055),
    ("locality", 0.0049),
    ("no_herding", 0.0275),
    ("severe.swings", 0.0013),
    ("severe.flaps", 0.0015),
    ("severe.dark", 0.0005),
    ("severe.slow", 0.0001),
    ("severe.stuck", 0.014),
];

/// The same with restless lines and hosts that are short of time.
const RATES_WITH_HOSTS: &[(&str, f64)] = &[
    ("repair", 0.005),
    ("flaps", 0.045),
    ("locality", 0.008),
    ("no_herding", 0.09),
    ("severe.swings", 0.012),
    ("severe.flaps", 0.013),
    ("severe.dark", 0.002),
    ("severe.stuck", 0.07),
];

/// The same at peak, with priorities, bursts and faults that pick flows.
const RATES_AT_PEAK: &[(&str, f64)] = &[
    ("repair", 0.056),
    ("flaps", 0.117),
    ("locality", 0.041),
    ("no_herding", 0.214),
    ("severe.swings", 0.013),
    ("severe.flaps", 0.041),
    ("severe.dark", 0.02),
    ("severe.stuck", 0.197),
];

fn search(family: Family, seeds: Range<u64>) -> Vec<Run> {
    let runs = Mutex::new(Vec::new());
    family.search(seeds, |trial| {
        let failures = failures(&trial.report);
        runs.lock().unwrap().push((trial.replay_command(), failures));
    });
    runs.into_inner().unwrap()
}

#[test]
fn random_networks_never_loop_restart_unsafely_or_panic_and_seldom_fail_otherwise() {
    let seeds = |draws: Range<u64>| 1_000_000 + draws.start..1_000_000 + draws.end;
    Rates { known: RATES, batch: 1000 }.assert(|draws| search(Family::Faults, seeds(draws)));
}

#[test]
fn random_sites_with_leaves_never_loop_restart_unsafely_or_panic_and_fail_no_more_often_otherwise() {
    Rates { known: RATES, batch: 300 }.assert(|seeds| search(Family::Leaves, seeds));
}

#[test]
fn with_a_tenth_of_the_flows_protected_nothing_is_delivered_twice_and_no_verdict_fails_more_often() {
    Rates { known: RATES, batch: 300 }.assert(|seeds| search(Family::Protected, seeds));
}

/// Every fourth seed is of the family at peak, which has other rates.
#[test]
fn with_rules_no_packet_is_ever_out_of_bounds_and_no_verdict_fails_more_often() {
    let known = [RATES, &[("rules", 0.005)]].concat();
    let run = |draw: u64| {
        let trial = Trial::run(Family::Rules, draw / 3 * 4 + [0, 1, 3][(draw % 3) as usize]);
        (trial.replay_command(), failures(&trial.report))
    };
    Rates { known: &known, batch: 90 }.assert(|draws| draws.into_par_iter().map(run).collect());
}

#[test]
fn random_networks_on_troubled_hosts_never_loop_restart_unsafely_or_panic_and_seldom_fail_otherwise() {
    Rates { known: RATES_WITH_HOSTS, batch: 150 }.assert(|seeds| search(Family::Hosts, seeds));
}

#[test]
fn random_networks_at_peak_never_loop_restart_unsafely_or_panic_and_fail_no_more_often_otherwise() {
    Rates { known: RATES_AT_PEAK, batch: 30 }.assert(|seeds| search(Family::Peak, seeds));
}

/// Each once did so in its own draw, for a cause that has been fixed.
#[test]
fn networks_that_once_left_a_flow_twice_as_slow_seldom_do() {
    let networks = [7700244, 7700258, 7700435, 7700528];
    let run = |draw: u64| {
        let (network, seed) = (networks[draw as usize % networks.len()], draw / networks.len() as u64);
        let options = Options { seed: Some(network + seed), ..Options::default() };
        let mut failures = failures(&simulate(&scenario(network).resolve().unwrap(), options, |_| {}));
        failures.retain(|kind| kind == "locality");
        (format!("the scenario of search seed {network}, with --seed {}", network + seed), failures)
    };
    Rates { known: &[("locality", 0.05)], batch: 20 }
        .assert(|draws| draws.into_par_iter().map(run).collect());
}

#[test]
fn drawn_scenarios_are_valid_survive_a_file_and_use_every_verb_and_field() {
    let (mut verbs, mut fields) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..1_000 {
        let file = scenario(seed);
        let reread = Scenario::from_json(&file.to_json()).unwrap();
        assert_eq!(reread, file.resolve().unwrap(), "seed {seed}");
        verbs.extend(file.events.iter().map(|event| event.verb as u8));
        let file = serde_json::to_value(file).unwrap();
        for list in ["tunnels", "flows", "events"] {
            let keys =
                file[list].as_array().unwrap().iter().flat_map(|entry| entry.as_object().unwrap().keys());
            fields.extend(keys.map(|key| format!("{list}.{key}")));
        }
    }
    assert_eq!(verbs.len(), 9);
    for field in "tunnels.policed tunnels.cross_mbit tunnels.uplink tunnels.uplink_back flows.packet_bytes \
                  flows.arrivals flows.stop_s events.data_loss events.max_bytes events.cross_mbit events.policed"
        .split_whitespace()
    {
        assert!(fields.contains(field), "{field}");
    }
}

/// The draws of [`Family::Crowds`] that are small enough to be quick.
fn small_crowds(draws: Range<u64>) -> Vec<Run> {
    let small = (0..).filter(|&seed| Family::Crowds.scenario(seed).flows.len() < 300);
    let seeds = Vec::from_iter(small.take(draws.end as usize).skip(draws.start as usize));
    seeds.into_par_iter().flat_map(|seed| search(Family::Crowds, seed..seed + 1)).collect()
}

#[test]
fn crowds_on_trunks_in_a_row_keep_the_five_promises_and_are_seldom_stuck() {
    Rates { known: &[("no_herding", 0.07), ("severe.stuck", 0.05)], batch: 60 }.assert(small_crowds);
}

/// In this network over a thousand idle routes change their next hop, some seconds before their flows begin.
#[test]
fn a_crowd_of_new_flows_leaves_an_overflow_though_their_idle_routes_have_just_changed() {
    let mut file = Family::Crowds.scenario(182);
    file.duration_s = 22.0;
    let report = simulate(&file.resolve().unwrap(), Options::default(), |_| {});
    assert!(report.series.loss[21].unwrap() < 0.01 && report.exit_code() == 0, "{report}");
}
