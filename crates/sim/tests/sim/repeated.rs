//! Faults that come together, or one after another, are repaired as quickly as one alone.

use serde_json::{Value, json};

use crate::{flow, run, scenario, tunnel};

#[test]
fn a_relay_that_crashes_again_soon_after_its_start_is_left_as_quickly_as_the_first_time() {
    let tunnels = json!([
        tunnel("a", "f", 1),
        tunnel("a", "s", 1),
        tunnel("f", "s", 1),
        tunnel("f", "z", 10),
        tunnel("s", "z", 12)
    ]);
    let crash = |at_s: f64| [(at_s, "kill"), (at_s + 1.0, "start")];
    let events = [20.0, 23.0]
        .into_iter()
        .flat_map(crash)
        .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "f"}));
    let flows = json!([flow("a", "z", 2.0), flow("z", "a", 2.0)]);
    let report = run(&scenario(30, tunnels, flows, events.collect::<Value>()));
    assert!(report.outage_s.all.count == 4 && report.outage_s.all.max < 0.3, "{report}");
}
