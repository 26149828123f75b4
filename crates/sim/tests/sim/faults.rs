//! Scenarios that once showed a fault of the core. Each is run with many draws of its jitter, losses and timers.

use std::ops::Range;

use neap_scenario::Scenario;
use neap_sim::{Options, simulate};
use rayon::prelude::*;

use crate::rates::{Rates, Run, failures};

const DRAWS: u64 = 20;

/// Draw 0 is the scenario's own.
fn runs(name: &str, draws: Range<u64>) -> impl ParallelIterator<Item = Run> {
    let file = format!("{}/tests/sim/faults/{name}.json", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::load(&file).unwrap();
    let seeds = scenario.seed + draws.start..scenario.seed + draws.end;
    let run = move |seed| {
        let report = simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
        (format!("neap-lab sim {file} --seed {seed}"), failures(&report))
    };
    seeds.into_par_iter().map(run)
}

/// The `known` rates are measured on 150 draws or more.
#[track_caller]
fn replay(name: &str, known: &[(&str, f64)]) {
    Rates { known, batch: DRAWS }.assert(|draws| runs(name, draws).collect());
}

/// For a scenario that has failed in none of 150 draws.
#[track_caller]
fn keeps_every_verdict(name: &str) {
    assert_eq!(runs(name, 0..DRAWS).find_any(|run| !run.1.is_empty()), None);
}

/// Asserts what is promised, where a test below allows a rate of failures. It stops at the first failure, so it can
/// afford enough draws to meet a rare one.
#[track_caller]
fn never_fails(name: &str, kind: &str) {
    let failed = runs(name, 0..20 * DRAWS).find_any(|run| run.1.iter().any(|it| it == kind));
    assert_eq!(failed, None, "known issue: {kind} in {name}");
}

#[test]
fn traffic_seldom_goes_back_to_a_tunnel_that_loses_over_half_in_long_bursts() {
    replay(
        "heavy-loss-in-long-bursts",
        &[("repair", 0.025), ("severe.dark", 0.025), ("flaps", 0.005), ("severe.flaps", 0.005)],
    );
}

#[test]
#[should_panic(expected = "known issue: repair in heavy-loss-in-long-bursts")]
fn traffic_never_goes_back_to_a_tunnel_that_loses_over_half_in_long_bursts() {
    never_fails("heavy-loss-in-long-bursts", "repair");
}

/// The ring's overloaded uplink gets another buffer than its 1.8 s.
#[test]
#[should_panic(expected = "known issue: a repair's requests wait in a deep queue")]
fn a_long_ring_turns_round_in_time_however_deep_a_queue_on_it_is() {
    let is_late = |seed, buffer_ms: u64| {
        let text =
            include_str!("faults/ring-turns-behind-a-queue.json").replace("1800.211", &buffer_ms.to_string());
        let options = Options { seed: Some(seed), ..Options::default() };
        simulate(&Scenario::from_json(&text).unwrap(), options, |_| {}).broken().contains(&"repair")
    };
    assert!(!(0..8).any(|seed| is_late(seed, 100)));
    let late = (0..20 * DRAWS).find(|&seed| is_late(seed, 3500));
    assert_eq!(late, None, "known issue: a repair's requests wait in a deep queue");
}

#[test]
fn a_tunnel_that_loses_almost_half_always_ranks_above_a_hole() {
    never_fails("repair-49-percent-loss-ranked-below-a-hole", "repair");
}

#[test]
fn a_flow_always_leaves_a_tunnel_that_loses_just_over_half_in_time() {
    never_fails("repair-52-percent-loss-beside-a-hole", "repair");
}

// In these four, new flows started in an overflow, or the only way round it was shunned.

/// The detour holds two of many equal flows. If the two that are picked both end at 31 s, it has room for a moment in
/// which the hold forbids a move. No router can know when a flow will end, so that one pick is allowed for.
#[test]
fn a_crowd_of_sessions_in_a_triangle_leaves_its_full_queue() {
    let scenario = Scenario::from_json(include_str!("faults/crowd-in-a-triangle.json")).unwrap();
    (scenario.seed..scenario.seed + DRAWS).into_par_iter().for_each(|seed| {
        let run = crate::health::Run::unjudged(seed, &scenario);
        let was_picked = |flow: &&str| !run.times(20.0, &[flow, "moved n0 n2"]).is_empty();
        let mut failures = failures(&run.report);
        let ending = [" flow 86 ", " flow 119 ", " flow 126 "];
        if ending.into_iter().filter(was_picked).count() == 2 && run.report.stuck_flows == 1 {
            failures.retain(|it| it != "no_herding");
        }
        assert!(failures.is_empty(), "{}", run.report);
    });
}

#[test]
fn a_crowd_of_sessions_on_a_ladder_leaves_its_full_queue() {
    replay("crowd-on-a-ladder", &[("flaps", 0.05)]);
}

#[test]
fn flows_among_four_nodes_leave_their_full_queue() {
    keeps_every_verdict("full-queue-among-four");
}

#[test]
fn flows_among_five_nodes_leave_their_full_queue() {
    keeps_every_verdict("full-queue-among-five");
}

/// A node resumes behind an uplink whose queue one burst of size probes would fill.
#[test]
fn size_probes_do_not_crowd_out_the_greetings_of_a_node_that_resumes() {
    let beside_the_crowd =
        [("flaps", 0.02), ("no_herding", 0.56), ("severe.flaps", 0.01), ("severe.stuck", 0.03)];
    replay("resume-behind-a-small-queue", &beside_the_crowd);
}

#[test]
fn a_node_whose_every_epoch_ends_in_one_turn_closes_its_gate_though_a_new_one_began_in_it() {
    keeps_every_verdict("every-epoch-ends-in-one-turn");
}

#[test]
fn a_ring_of_ocean_tunnels_turns_round_in_time() {
    keeps_every_verdict("ocean-ring");
}

#[test]
fn a_ring_turns_round_in_time_though_one_hop_is_slow() {
    replay("ring-turns-behind-a-queue", &[]);
}

#[test]
fn our_own_overload_is_seldom_taken_for_a_failure() {
    replay(
        "flap-own-overload-taken-for-failure",
        &[
            ("no_herding", 0.06),
            ("flaps", 0.02),
            ("severe.stuck", 0.02),
            ("severe.flaps", 0.02),
            ("severe.swings", 0.01),
        ],
    );
}

#[test]
fn bulk_leaves_a_queue_of_its_own_making_for_a_path_with_room() {
    keeps_every_verdict("locality-bulk-in-its-own-queue");
}

#[test]
fn the_hold_is_not_spent_on_the_second_best_path_while_flows_wait_to_return_to_a_hole() {
    keeps_every_verdict("locality-hold-spent-on-second-best");
}

#[test]
fn flows_seldom_swing_when_their_load_raises_a_tunnels_loss() {
    replay(
        "loop-load-raises-loss-penalty-judge-passes-it",
        &[
            ("no_herding", 0.04),
            ("flaps", 0.005),
            ("severe.stuck", 0.04),
            ("severe.flaps", 0.02),
            ("severe.swings", 0.015),
        ],
    );
}

#[test]
fn steady_load_among_three_nodes_does_not_leave_and_return() {
    keeps_every_verdict("loop-three-nodes-steady-load-no-events");
}

#[test]
fn a_tunnel_that_loses_almost_half_ranks_above_a_hole() {
    keeps_every_verdict("repair-49-percent-loss-ranked-below-a-hole");
}

/// The vector prefers a loss of 50 to 55% to all but the widest hole, so the flow needs a detour.
#[test]
fn a_flow_leaves_a_tunnel_that_loses_just_over_half_for_a_hole_that_it_passes() {
    keeps_every_verdict("repair-52-percent-loss-beside-a-hole");
}

#[test]
fn a_narrow_tunnel_finishes_its_sync() {
    keeps_every_verdict("repair-narrow-tunnel-never-syncs");
}

#[test]
fn heavy_loss_of_a_thin_flow_is_found_in_time() {
    keeps_every_verdict("repair-thin-flow-heavy-loss-found-late");
}

#[test]
fn a_capacity_that_was_put_too_low_is_corrected() {
    keeps_every_verdict("stuck-capacity-underestimated-for-good");
}

#[test]
fn one_move_sheds_enough() {
    replay("stuck-half-a-move-spends-the-hold", &[]);
}

#[test]
fn the_tests_of_a_limit_do_not_keep_a_longer_path_passing_for_a_queue() {
    keeps_every_verdict("limit-beside-a-phantom-queue");
}

#[test]
fn the_one_move_waits_for_a_tunnel_that_is_recovering() {
    keeps_every_verdict("spill-onto-a-recovering-tunnel");
}

#[test]
fn a_new_policer_frees_no_route_to_go_back_for_a_gain() {
    replay("bucket-runs-dry-during-holds", &[]);
}

#[test]
fn a_hole_is_not_taken_for_a_policer() {
    keeps_every_verdict("stuck-hole-taken-for-policer-paces-idle-tunnel");
}

#[test]
fn no_room_is_granted_on_a_line_that_others_fill() {
    keeps_every_verdict("stuck-shortcut-into-cross-traffic");
}
