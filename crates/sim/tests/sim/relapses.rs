//! A relay that keeps crashing or stalling is left while there is a near way round.

use serde_json::json;

use crate::health::Run;
use crate::swings::times_of;
use crate::{flow, run, scenario, tunnel};

/// When a flow goes dark. Its relay crashes five times, and another way is longer by so much.
fn upsets(period_s: u32, longer_ms: u32) -> Vec<f64> {
    let ways = [("a", "r", 5), ("r", "z", 5), ("a", "s", 5), ("s", "z", 5 + longer_ms)];
    let events = (0..5).map(|turn| 20 + turn * period_s).flat_map(|at_s| {
        [
            json!({"at_s": at_s, "do": "kill", "node": "r"}),
            json!({"at_s": at_s + 1, "do": "start", "node": "r"}),
        ]
    });
    let tunnels = json!(ways.map(|(a, b, ms)| tunnel(a, b, ms)));
    let scenario = scenario(40 + 4 * period_s, tunnels, json!([flow("a", "z", 1.0)]), events.collect());
    run(&scenario);
    times_of(&scenario, 1, ["flow 0", "dark"])
}

#[test]
fn only_the_first_three_crashes_hit_a_flow_that_has_a_near_way_round() {
    for period_s in [31, 120] {
        let hit_until =
            |longer_ms| upsets(period_s, longer_ms).last().map(|&at| (at as u32 - 20) / period_s + 1);
        assert_eq!([hit_until(1), hit_until(20)], [Some(3), Some(5)], "every {period_s} s");
    }
}

/// The relay stalls for 150 ms every 3 s from 20 to 200 s, and another way is longer by 2 ms.
#[test]
fn games_stay_off_a_relay_for_as_long_as_it_keeps_stalling() {
    let ways = [("a", "r", 5), ("r", "z", 5), ("a", "s", 5), ("s", "z", 7)];
    let stall = |at_s: u32| {
        [(0.0, "pause"), (0.15, "resume")]
            .map(|(later, verb)| json!({"at_s": f64::from(at_s) + later, "do": verb, "node": "r"}))
    };
    let games = json!([{"from": "a", "to": "z", "rate_mbit": 0.5, "packet_bytes": 200}]);
    let events = (20..200).step_by(3).flat_map(stall).collect();
    let scenario = scenario(330, json!(ways.map(|(a, b, ms)| tunnel(a, b, ms))), games, events);
    for seed in 0..4 {
        let run = Run::unjudged(seed, &scenario);
        let (left, back) = (run.takes(20.0, "s"), run.takes(20.0, "r"));
        assert!(
            matches!((&left[..], &back[..]), ([20.0..35.0], [200.0..330.0])),
            "{left:?} {back:?}, seed {seed}"
        );
    }
}
