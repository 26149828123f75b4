//! Routes on which every path has a fault.

use serde_json::json;

use crate::{run, scenario, tunnel};

/// Both ways round the ring have a hole for large packets, and only the long way passes the flow from `r1`.
#[test]
fn news_of_a_wider_hole_waits_at_no_hop() {
    let ring = ["d", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "x", "d"];
    let tunnels: Vec<_> = ring.windows(2).map(|ends| tunnel(ends[0], ends[1], 2)).collect();
    let flow = |from, to, bytes| json!({"from": from, "to": to, "rate_mbit": 1, "packet_bytes": bytes});
    let flows = json!([flow("r1", "d", 880), flow("x", "d", 1300), flow("r8", "x", 1300)]);
    let events = json!([
        {"at_s": 10, "do": "set", "a": "d", "b": "r1", "max_bytes": 576},
        {"at_s": 10, "do": "set", "a": "x", "b": "d", "max_bytes": 1000},
        {"at_s": 10, "do": "set", "a": "r8", "b": "x", "data_loss": 1},
        {"at_s": 100, "do": "set", "a": "r8", "b": "x", "data_loss": 0},
    ]);
    let report = run(&scenario(150, json!(tunnels), flows, events));
    assert!((0.1..10.0).contains(&report.rejoin_s.max), "{report}");
}

#[test]
fn holes_never_add_up_to_no_route_for_packets_that_fit_them_all() {
    let narrow = |hop: usize| {
        let [a, b] = [hop, hop + 1].map(|node| format!("n{node}"));
        json!({"a": a, "b": b, "delay_ms": 1, "rate_mbit": 100, "max_bytes": 450})
    };
    let small = json!([{"from": "n0", "to": "n20", "rate_mbit": 0.1, "packet_bytes": 100}]);
    let report = run(&scenario(70, (0..20).map(narrow).collect(), small, json!([])));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

/// The direct tunnel loses most data for a moment, and the only other way has a hole that the flow does not pass.
/// The flow must come back for good, although the loss ended just as it left.
#[test]
fn traffic_that_passes_a_mended_tunnel_does_not_drive_itself_into_a_hole() {
    let hole = json!({"a": "a", "b": "c", "delay_ms": 2, "rate_mbit": 100, "max_bytes": 400});
    let tunnels = json!([tunnel("a", "b", 5), hole, tunnel("c", "b", 5)]);
    let flows = json!([{"from": "a", "to": "b", "rate_mbit": 2, "packet_bytes": 1000}]);
    for data_loss in [0.9, 0.95, 1.0] {
        let events = json!([
            {"at_s": 20, "do": "set", "a": "a", "b": "b", "data_loss": data_loss},
            {"at_s": 21.3, "do": "set", "a": "a", "b": "b", "data_loss": 0},
        ]);
        run(&scenario(120, tunnels.clone(), flows.clone(), events));
    }
}
