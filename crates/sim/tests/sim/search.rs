//! The quick, fixed part of the seeded search.

use std::collections::BTreeSet;
use std::sync::Mutex;

use neap_scenario::Scenario;
use neap_sim::search::{Family, scenario};

use crate::rates::{assert_rates, failures};

/// The share of seeds that fail in each way, as `neap-lab search` finds it on many more. The aim is none.
const RATES: &[(&str, f64)] = &[
    ("repair", 0.0007),
    ("flaps", 0.0067),
    ("locality", 0.0037),
    ("no_herding", 0.0275),
    ("severe.swings", 0.0025),
    ("severe.flaps", 0.004),
    ("severe.dark", 0.0005),
    ("severe.slow", 0.0001),
    ("severe.stuck", 0.01),
];

#[test]
fn random_networks_never_loop_restart_unsafely_or_panic_and_seldom_fail_otherwise() {
    let runs = Mutex::new(Vec::new());
    Family::Faults.search(1_000_000..1_001_000, |trial| {
        let failures = trial.report.as_ref().map_or(vec!["panic".into()], failures);
        runs.lock().unwrap().push((trial.replay_command(), failures));
    });
    assert_rates(&runs.into_inner().unwrap(), RATES);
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
