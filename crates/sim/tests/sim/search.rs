//! The quick, fixed part of the seeded search.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use neap_scenario::Scenario;
use neap_sim::search::{scenario, search};

/// Known faults of the core, which leave a flow in a full queue. In 42 both of a route's paths are cut by turns for ten
/// seconds, and in 93 a hole in the only way round is still believed in. No seed may be listed for one of the five promises.
const STUCK: [u64; 2] = [42, 93];

fn assert_none_fails(seeds: Range<u64>, counts: impl Fn(u64, &str) -> bool + Sync) {
    let failures = Mutex::new(Vec::new());
    search(seeds, |trial| {
        for (what, evidence) in trial.failures().into_iter().filter(|failure| counts(trial.seed, failure.0)) {
            failures.lock().unwrap().push(format!("{what}: {evidence}\n    {}", trial.replay_command()));
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_first_seeds_break_no_promise() {
    assert_none_fails(0..100, |seed, what| !(what == "no_herding" && STUCK.contains(&seed)));
}

/// Nothing is tuned on these. The other verdicts still fail in a few of any hundred seeds: see `docs/performance.md`.
#[test]
fn seeds_that_nothing_was_tuned_on_have_no_loop_unsafe_restart_or_panic() {
    let rare = ["repair", "bounded_flapping", "locality", "no_herding"];
    assert_none_fails(1_000_000..1_000_300, |_, what| !rare.contains(&what));
}

/// In these, new flows started in an overflow, or the only way round was shunned.
#[test]
fn schedules_that_once_left_flows_in_a_full_queue_do_not() {
    for seed in [2608, 422, 861, 762] {
        assert_none_fails(seed..seed + 1, |_, _| true);
    }
}

/// A node resumes behind an uplink whose queue one burst of size probes would fill.
#[test]
fn size_probes_do_not_crowd_out_the_greetings_of_a_node_that_resumes() {
    assert_none_fails(300_288..300_289, |_, _| true);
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
    assert_none_fails(9900..9901, |_, _| true);
}
