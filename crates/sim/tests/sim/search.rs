//! The quick, fixed part of the seeded search.

use std::collections::BTreeSet;
use std::sync::Mutex;

use neap_scenario::Scenario;
use neap_sim::search::{Trial, scenario, search};

/// Known faults of the core: flows that stay slow, or in full queues. No other promise may be listed.
const KNOWN: [(&str, &[u64]); 1] = [("no_herding", &[40, 42, 93])];

#[test]
fn the_first_seeds_break_no_promise() {
    let failures = Mutex::new(Vec::new());
    search(0..100, |trial| {
        let known = |what| KNOWN.iter().any(|(name, seeds)| *name == what && seeds.contains(&trial.seed));
        for (what, evidence) in trial.failures().into_iter().filter(|failure| !known(failure.0)) {
            failures.lock().unwrap().push(format!("{what}: {evidence}\n    {}", trial.replay_command()));
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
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

#[test]
fn a_ring_of_ocean_tunnels_turns_round_in_time() {
    crate::run(&Scenario::from_json(include_str!("ocean-ring.json")).unwrap());
}

#[test]
fn a_node_whose_every_epoch_ends_in_one_turn_closes_its_gate_though_a_new_one_began_in_it() {
    assert_eq!(Trial::run(9900).failures(), []);
}
