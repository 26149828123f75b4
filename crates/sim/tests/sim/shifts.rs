//! The hold yields to no change of a tunnel's delay, but a route follows one as soon as its hold ends.

use neap_scenario::Scenario;
use serde_json::{Value, json};

use crate::swings::times_of;
use crate::{flow, run, scenario, tunnel};

/// A flow from `a` to `z`. Its way through `r` and `m` takes 32 ms until the `events`, and the other 15.
fn roads(duration_s: u32, events: Value) -> Scenario {
    let ways = [("a", "r", 1), ("r", "m", 1), ("m", "z", 30), ("a", "z", 15)];
    scenario(duration_s, json!(ways.map(|(a, b, ms)| tunnel(a, b, ms))), json!([flow("a", "z", 1.0)]), events)
}

/// When that flow moves.
fn moves(duration_s: u32, events: Value) -> Vec<f64> {
    let scenario = roads(duration_s, events);
    run(&scenario);
    times_of(&scenario, 1, ["flow 0", "moved"])
}

fn delay((at_s, ms): (u32, u32)) -> Value {
    json!({"at_s": at_s, "do": "set", "a": "m", "b": "z", "delay_ms": ms})
}

#[test]
fn a_flow_leaves_a_path_that_has_become_longer_two_hops_on_as_soon_as_its_hold_ends() {
    let moves = moves(230, json!([(20, 3), (40, 75), (150, 3), (175, 75)].map(delay)));
    assert!(matches!(moves[..], [20.0..25.0, _, 150.0..155.0, _]), "{moves:?}");
    assert!(moves.chunks(2).all(|it| (60.0..63.0).contains(&(it[1] - it[0]))), "{moves:?}");
}

#[test]
fn a_flow_waits_for_its_hold_before_it_returns_to_a_path_that_has_become_short_again() {
    let moves = moves(230, json!([(20, 3), (150, 75), (170, 3)].map(delay)));
    assert!(matches!(moves[..], [_, 150.0..155.0, 210.0..220.0]), "{moves:?}");
}

#[test]
fn a_path_that_swings_moves_a_flow_at_most_once_a_minute() {
    for half_period_s in [4, 7, 20, 35] {
        let swings = (20..260).step_by(half_period_s).zip([3, 75].into_iter().cycle());
        let moves = moves(260, swings.map(delay).collect());
        let is_calm = moves.windows(2).all(|it| it[1] - it[0] >= 60.0);
        assert!(moves.len() > 1 && is_calm, "{moves:?} every {half_period_s} s");
    }
}

/// The queues soon stand full and still, and lose too little to lift the hold for that.
#[test]
fn other_peoples_queue_lifts_no_hold() {
    for (cross_mbit, buffer_ms) in [(100, 100), (102, 30), (103, 20)] {
        let cross = json!({"at_s": 35, "do": "set", "a": "m", "b": "z", "cross_mbit": cross_mbit,
            "buffer_ms": buffer_ms});
        let moves = times_of(&roads(75, json!([delay((20, 3)), cross])), 1, ["flow 0", "moved"]);
        assert!(matches!(moves[..], [20.0..25.0]), "{moves:?} beside {cross_mbit} Mbit/s");
    }
}

#[test]
fn a_flow_that_has_just_moved_takes_a_still_shorter_path_as_soon_as_its_hold_ends() {
    let ways = [("a", "z", 40), ("a", "b", 40), ("b", "z", 5), ("a", "c", 40), ("c", "z", 1)];
    let falls = [(20, "b", 15), (25, "c", 2)];
    let events =
        falls.map(|(at_s, b, ms)| json!({"at_s": at_s, "do": "set", "a": "a", "b": b, "delay_ms": ms}));
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let scenario = scenario(150, tunnels, json!([flow("a", "z", 1.0)]), json!(events));
    let (report, moves) = (run(&scenario), times_of(&scenario, 1, ["flow 0", "moved"]));
    assert!(
        matches!(moves[..], [first @ 20.0..25.0, second] if (60.0..63.0).contains(&(second - first))),
        "{moves:?}"
    );
    assert!(report.last_minute.excess_ms.p50 < 1.0, "{report}");
}
