//! Several tunnels between one pair of nodes.

use serde_json::{Value, json};

use crate::{flow, run, scenario, tunnel};

/// Two providers join `a` and `b`. The slower comes first, and the other way round.
fn two_providers() -> Value {
    let (mut slow, mut fast) = (tunnel("b", "a", 18), tunnel("a", "b", 10));
    (slow["name"], fast["name"]) = (json!("slow"), json!("fast"));
    json!([slow, fast, {"a": "b", "b": "c", "delay_ms": 1, "rate_mbit": 1000}])
}

#[test]
fn flows_take_the_faster_and_only_the_overflow_takes_the_other() {
    let flows: Vec<_> = (0..12).map(|_| flow("a", "c", 10.0)).collect();
    let report = run(&scenario(120, two_providers(), json!(flows), json!([])));
    let minute = &report.last_minute;
    assert!(minute.excess_ms.p50 < 1.0 && (7.0..10.0).contains(&minute.excess_ms.max), "{report}");
    assert!(minute.loss < 1e-4, "{report}");
}

#[test]
fn a_cut_hits_only_the_flows_on_the_tunnel_that_it_names() {
    let cut = |name| {
        let events = json!([{"at_s": 20, "do": "cut", "a": "a", "b": "b", "tunnel": name}]);
        run(&scenario(100, two_providers(), json!([flow("a", "c", 1.0)]), events))
    };
    let [slow, fast] = ["slow", "fast"].map(cut);
    assert_eq!((slow.outage_s.all.max, slow.lost_gbit), (0.0, 0.0), "{slow}");
    assert!((0.01..1.0).contains(&fast.outage_s.all.max) && fast.last_minute.loss == 0.0, "{fast}");
}
