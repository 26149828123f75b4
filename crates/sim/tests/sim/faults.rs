//! Scenarios that once showed a fault of the core. Each is run with many draws of its jitter, losses and timers.

use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use rayon::prelude::*;

use crate::rates::{assert_rates, failures};

const DRAWS: u64 = 20;

/// The first draw is the scenario's own. `rates` is as for [`assert_rates`], and is measured on 200 draws.
#[track_caller]
fn replay(name: &str, rates: &[(&str, f64)]) {
    let file = format!("{}/tests/sim/faults/{name}.json", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::load(&file).unwrap();
    let run = |seed| {
        let report = simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
        (format!("neap-lab sim {file} --seed {seed}"), failures(&report))
    };
    let runs: Vec<_> = (scenario.seed..scenario.seed + DRAWS).into_par_iter().map(run).collect();
    assert_rates(&runs, rates);
}

// In these four, new flows started in an overflow, or the only way round it was shunned.

#[test]
fn a_crowd_of_sessions_in_a_triangle_leaves_its_full_queue() {
    replay("crowd-in-a-triangle", &[("severe.swings", 0.035)]);
}

#[test]
fn a_crowd_of_sessions_on_a_ladder_leaves_its_full_queue() {
    replay("crowd-on-a-ladder", &[("flaps", 0.05), ("severe.swings", 0.615)]);
}

#[test]
fn flows_among_four_nodes_leave_their_full_queue() {
    replay("full-queue-among-four", &[("no_herding", 0.38)]);
}

#[test]
fn flows_among_five_nodes_leave_their_full_queue() {
    replay("full-queue-among-five", &[]);
}

/// A node resumes behind an uplink whose queue one burst of size probes would fill.
#[test]
fn size_probes_do_not_crowd_out_the_greetings_of_a_node_that_resumes() {
    let beside_the_crowd = [
        ("flaps", 0.125),
        ("no_herding", 0.725),
        ("severe.flaps", 0.095),
        ("severe.stuck", 0.03),
        ("severe.swings", 0.085),
    ];
    replay("resume-behind-a-small-queue", &beside_the_crowd);
}

#[test]
fn a_node_whose_every_epoch_ends_in_one_turn_closes_its_gate_though_a_new_one_began_in_it() {
    replay("every-epoch-ends-in-one-turn", &[]);
}

#[test]
fn a_ring_of_ocean_tunnels_turns_round_in_time() {
    replay("ocean-ring", &[]);
}
