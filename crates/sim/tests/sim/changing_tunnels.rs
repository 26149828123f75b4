//! What a link has come to believe must not keep traffic dark or slow once the facts have changed.

use serde_json::{Value, json};

use crate::{flow, run, scenario, tunnel};

/// A thin flow crosses the nearest of 33 relays. Then all but the farthest drop large packets on the tunnels
/// that `hit` gives.
fn many_go_dark(hit: impl Fn(&str) -> [&str; 2]) {
    let relays: Vec<_> = (0..33).map(|number| format!("r{number}")).collect();
    let ways = (5..).zip(&relays).flat_map(|(ms, relay)| [tunnel("a", relay, ms), tunnel(relay, "z", 5)]);
    let darken = |[a, b]: [&str; 2]| json!({"at_s": 20, "do": "set", "a": a, "b": b, "data_loss": 1});
    let events = relays[..32].iter().map(|relay| darken(hit(relay))).collect();
    let thin = json!({"from": "a", "to": "z", "rate_mbit": 0.16, "packet_bytes": 400});
    run(&scenario(60, ways.collect(), json!([thin]), events));
}

#[test]
fn tunnels_of_a_sender_that_go_dark_together_are_found_together() {
    many_go_dark(|relay| ["a", relay]);
}

#[test]
fn tunnels_of_a_receiver_that_go_dark_together_are_found_together() {
    many_go_dark(|relay| [relay, "z"]);
}

#[test]
fn a_busy_tunnel_that_turns_jittery_is_left() {
    let narrow = json!({"a": "a", "b": "z", "delay_ms": 2, "rate_mbit": 2});
    let tunnels = json!([narrow, tunnel("a", "c", 3), tunnel("c", "z", 3)]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 1.2, "packet_bytes": 700}]);
    let events: Value = json!([{"at_s": 15, "do": "set", "a": "a", "b": "z", "jitter_ms": 24}]);
    let report = run(&scenario(150, tunnels, flows, events));
    assert!(report.last_minute.excess_ms.p50 < 1.0, "{report}");
}

/// The way by `c` takes 2.6 ms, and the direct tunnel 2. Hellos that are held on a clock 1% out seem 1 ms shorter or longer.
#[test]
fn a_clock_that_is_being_slewed_draws_no_flow_and_repels_none() {
    for (slewed, ppm) in [("c", -1e4), ("c", 1e4), ("z", -1e4), ("z", 1e4)] {
        let half = |a, b| json!({"a": a, "b": b, "delay_ms": 1.3, "rate_mbit": 100});
        let tunnels = json!([tunnel("a", "z", 2), half("a", "c"), half("c", "z")]);
        let mut network = scenario(100, tunnels, json!([flow("a", "z", 1.0)]), json!([]));
        network
            .nodes
            .iter_mut()
            .filter(|node| node.name == slewed)
            .for_each(|node| node.clock_drift_ppm = ppm);
        let report = run(&network);
        assert!(report.last_minute.excess_ms.max < 0.2, "{slewed} at {ppm} ppm: {report}");
    }
}
