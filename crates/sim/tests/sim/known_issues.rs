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

#[test]
#[should_panic(expected = "known issue: the cost leaves out a short queue")]
fn no_flow_stays_a_millisecond_slow_on_a_narrow_or_shared_line() {
    let failed = first_to_fail("locality", &[210, 990, 1467, 30902, 31935]);
    assert_eq!(failed, None, "known issue: the cost leaves out a short queue");
}

#[test]
#[should_panic(expected = "known issue: the hold is spent on the second-best path")]
fn no_flow_stays_slow_because_the_best_path_opened_just_after_its_move() {
    let failed = first_to_fail("locality", &[199, 1503, 30104, 30606, 7700258]);
    assert_eq!(failed, None, "known issue: the hold is spent on the second-best path");
}

#[test]
#[should_panic(expected = "known issue: room is believed to be taken")]
fn no_flow_stays_slow_beside_an_idle_tunnel_that_is_believed_full() {
    let failed = first_to_fail("locality", &[602, 30823, 32313]);
    assert_eq!(failed, None, "known issue: room is believed to be taken");
}

#[test]
#[should_panic(expected = "known issue: each fault costs some seconds")]
fn no_flow_loses_for_a_moment_after_each_of_several_faults() {
    let failed = first_to_fail("no_herding", &[198, 260, 803, 1188, 1450, 1503]);
    assert_eq!(failed, None, "known issue: each fault costs some seconds");
}

#[test]
#[should_panic(expected = "known issue: room cannot be proved in time")]
fn no_flow_stays_in_a_full_queue_beside_a_long_and_jittery_path_with_room() {
    let failed = first_to_fail("severe.stuck", &[163, 1117, 1597, 1717, 32288]);
    assert_eq!(failed, None, "known issue: room cannot be proved in time");
}

#[test]
#[should_panic(expected = "known issue: the hold keeps flows in an overflow")]
fn no_flow_stays_in_a_queue_that_filled_just_after_its_move() {
    let failed = first_to_fail("severe.stuck", &[476, 1602, 1838, 30368, 30430]);
    assert_eq!(failed, None, "known issue: the hold keeps flows in an overflow");
}

#[test]
#[should_panic(expected = "known issue: small packets wait a minute to return to a hole")]
fn no_flow_stays_in_a_full_queue_beside_a_hole_that_it_would_pass() {
    let failed = first_to_fail("no_herding", &[93, 113]);
    assert_eq!(failed, None, "known issue: small packets wait a minute to return to a hole");
}
