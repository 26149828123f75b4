//! Networks of the seeded search that are known to break a promise. Each test is expected to fail.
//!
//! Any change to the core may mend one seed by chance, so each test has several, and fails if any of them does.

use neap_sim::search::{Family, Trial};

use crate::rates::failures;

/// The command that replays the first of the seeds to fail in this way.
fn first_to_fail(kind: &str, seeds: &[u64]) -> Option<String> {
    let fails = |trial: &Trial| failures(trial.report.as_ref().unwrap()).iter().any(|it| it == kind);
    seeds.iter().map(|&seed| Trial::run(Family::Faults, seed)).find(fails).map(|trial| trial.replay_command())
}

const FLAPPING: [u64; 8] = [58, 94, 7700433, 7701778, 7701855, 7701874, 7702007, 7702148];

#[test]
#[should_panic(expected = "known issue: routes flap")]
fn no_route_flaps_under_a_steady_load() {
    assert_eq!(first_to_fail("flaps", &FLAPPING), None, "known issue: routes flap");
}

#[test]
#[should_panic(expected = "known issue: flows swing back")]
fn no_flow_swings_back_to_a_path_that_it_has_left() {
    assert_eq!(first_to_fail("severe.swings", &FLAPPING), None, "known issue: flows swing back");
}

#[test]
#[should_panic(expected = "known issue: flows stay slow")]
fn no_flow_stays_twice_as_slow_as_a_path_with_room() {
    let seeds = [7700244, 7700258, 7700435, 7700528];
    assert_eq!(first_to_fail("locality", &seeds), None, "known issue: flows stay slow");
}

#[test]
#[should_panic(expected = "known issue: flows stay in a full queue")]
fn no_flow_stays_in_a_full_queue_beside_room() {
    let seeds = [1, 53, 7700036, 7700039, 7700051, 7701216, 7701297];
    assert_eq!(first_to_fail("no_herding", &seeds), None, "known issue: flows stay in a full queue");
}
