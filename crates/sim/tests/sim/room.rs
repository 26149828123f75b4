//! Room that the metric does not show, and who gets it.

use serde_json::{Value, json};

use crate::{flow, run, scenario};

fn sized(a: &str, b: &str, delay_ms: u32, rate_mbit: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": rate_mbit})
}

#[test]
fn a_spill_goes_round_a_tunnel_too_small_for_it() {
    // The best way from b is a tunnel that none of the flows would fit.
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 2, 1000),
        sized("b", "z", 10, 5),
        sized("b", "c", 4, 1000),
        sized("c", "z", 10, 1000)
    ]);
    let report = run(&scenario(200, tunnels, vec![flow("a", "z", 10.0); 13].into(), json!([])));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
    assert!(report.calm_after_s.is_some_and(|calm| calm < 20.0) && report.last_minute.moves == 0, "{report}");
}

#[test]
fn a_large_flow_makes_way_for_many_small_ones() {
    // The large flow has the trunk first, and loses 2 ms by leaving it. The small ones each lose 9 without it.
    let tunnels = json!([
        sized("large", "a", 1, 1000),
        sized("small", "a", 1, 1000),
        sized("a", "z", 20, 100),
        sized("large", "z", 23, 100),
        sized("small", "z", 30, 100),
    ]);
    let mut flows = vec![flow("large", "z", 30.0)];
    flows.extend(vec![flow("a", "z", 0.6); 100]);
    flows.extend(vec![flow("small", "z", 0.5); 40]);
    let events = json!([
        {"at_s": 0, "do": "cut", "a": "small", "b": "a"},
        {"at_s": 40, "do": "mend", "a": "small", "b": "a"},
    ]);

    // A passing overload teaches the trunk's capacity.
    flows.push(json!({"from": "a", "to": "z", "rate_mbit": 14, "start_s": 1, "stop_s": 2}));
    let report = run(&scenario(260, tunnels, flows.into(), events));
    let excess = &report.last_minute.excess_ms;
    assert!(excess.max < 3.0 && report.last_minute.loss == 0.0 && report.last_minute.moves == 0, "{report}");
}

#[test]
fn a_lone_bulk_flow_finds_the_larger_tunnel() {
    let tunnels = json!([sized("a", "z", 5, 20), sized("a", "b", 4, 1000), sized("b", "z", 4, 1000)]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 200, "kind": "bulk"}, flow("a", "z", 0.1)]);
    let report = run(&scenario(150, tunnels, flows, json!([])));
    assert!(report.last_minute.bulk_mbit > 190.0 && report.last_minute.excess_ms.max < 1.0, "{report}");
}

#[test]
fn a_node_that_is_stopped_loses_nothing_of_a_route_that_is_overloaded() {
    // Asking for room over such distances takes seconds, and the overload keeps it going.
    let tunnels = json!([
        sized("a", "m", 1, 1000),
        sized("m", "y", 300, 1000),
        sized("a", "n", 2, 1000),
        sized("n", "y", 300, 1000),
        sized("y", "z", 1, 100),
        sized("a", "o", 700, 1000),
        sized("o", "z", 1, 5),
    ]);
    for tenth in 0..20 {
        let events = json!([{"at_s": 20.0 + f64::from(tenth) / 5.0, "do": "stop", "node": "m"}]);
        let report = run(&scenario(35, tunnels.clone(), vec![flow("a", "z", 10.0); 12].into(), events));
        assert!(report.outage_s.all.max < 0.01, "{report}");
    }
}

fn bulk(from: &str, to: &str, rate_mbit: u32) -> Value {
    json!({"from": from, "to": to, "rate_mbit": rate_mbit, "kind": "bulk"})
}

#[test]
fn bulk_passes_over_a_near_tunnel_that_it_would_fill_too() {
    let tunnels = json!([
        sized("a", "z", 2, 20),
        sized("a", "b", 2, 20),
        sized("b", "z", 1, 20),
        sized("a", "c", 3, 1000),
        sized("c", "z", 3, 1000)
    ]);
    let report = run(&scenario(75, tunnels, vec![bulk("a", "z", 20); 4].into(), json!([])));
    assert!(report.last_minute.bulk_mbit > 79.0 && report.last_minute.moves == 0, "{report}");
}

/// A small tunnel from a to z, and a large way round on which both b and c route through a.
fn way_round() -> Value {
    json!([
        sized("a", "z", 1, 20),
        sized("a", "b", 1, 1000),
        sized("b", "c", 1, 1000),
        sized("c", "d", 2, 1000),
        sized("d", "z", 2, 1000)
    ])
}

#[test]
fn bulk_takes_a_way_round_whose_nodes_route_back_through_its_source() {
    let report = run(&scenario(150, way_round(), vec![bulk("a", "z", 20); 4].into(), json!([])));
    assert!(report.last_minute.bulk_mbit > 79.0, "{report}");
}

#[test]
fn bulk_takes_a_way_round_and_leaves_a_game_its_short_path() {
    for detour_ms in [6, 15] {
        let tunnels =
            json!([sized("a", "z", 4, 20), sized("a", "b", 1, 1000), sized("b", "z", detour_ms, 1000)]);
        let mut flows = vec![bulk("a", "z", 20); 4];
        flows.push(flow("b", "z", 0.1));
        let report = run(&scenario(100, tunnels, flows.into(), json!([])));
        assert!(report.last_minute.bulk_mbit > 79.0 && report.last_minute.excess_ms.p50 < 3.0, "{report}");
    }
}

#[test]
fn a_spill_finds_the_one_large_way_behind_two_small_ones() {
    // Both of b's ways are too small, and the second is seen only once the first has been measured.
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 1, 1000),
        sized("b", "z", 10, 5),
        sized("b", "c", 1, 5),
        sized("c", "z", 10, 1000),
        sized("b", "d", 2, 1000),
        sized("d", "z", 10, 1000)
    ]);
    let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 10, "start_s": 20}); 13];
    let report = run(&scenario(100, tunnels, flows.into(), json!([])));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

#[test]
fn a_light_flow_keeps_a_fast_path_beside_a_lasting_overload() {
    // The overload at m cannot be relieved, as the side road is too small for any of its flows.
    let tunnels = json!([
        sized("s", "m", 1, 1000),
        sized("m", "z", 2, 100),
        sized("m", "side", 2, 5),
        sized("side", "z", 2, 5),
        sized("s", "z", 100, 1)
    ]);
    let mut flows = vec![flow("m", "z", 30.0); 5];
    flows.push(json!({"from": "s", "to": "z", "rate_mbit": 0.1, "start_s": 20}));
    let report = run(&scenario(200, tunnels, flows.into(), json!([])));
    assert_eq!(report.last_minute.over_2x, 0, "{report}");
}

#[test]
fn news_of_a_far_shorter_path_is_awaited_before_the_hold_is_spent() {
    // Two tunnels get shorter at once. The better way is offered to s only when m has moved to it.
    let tunnels = json!([
        sized("s", "z", 200, 100),
        sized("s", "n", 1, 100),
        sized("n", "z", 300, 100),
        sized("s", "m", 1, 100),
        sized("m", "y", 1, 100),
        sized("y", "z", 300, 100)
    ]);
    let events = json!([
        {"at_s": 20, "do": "set", "a": "n", "b": "z", "delay_ms": 50},
        {"at_s": 20, "do": "set", "a": "y", "b": "z", "delay_ms": 1},
    ]);
    let report = run(&scenario(90, tunnels, json!([flow("s", "z", 0.1)]), events));
    assert!(report.last_minute.excess_ms.max < 1.0, "{report}");
}

#[test]
fn a_flood_that_keeps_out_acknowledgements_ends_no_epoch() {
    for tenth in 0..40 {
        let tunnels = json!([sized("a", "z", 1, 20), sized("z", "y", 1, 20)]);
        let mend_s = 5.0 + f64::from(tenth) / 10.0;
        let events = json!([
            {"at_s": 0, "do": "cut", "a": "a", "b": "z"},
            {"at_s": mend_s, "do": "mend", "a": "a", "b": "z"},
            {"at_s": mend_s + 0.1, "do": "cut", "a": "z", "b": "y"},
        ]);
        let report = run(&scenario(25, tunnels, json!([flow("a", "z", 4000.0)]), events));
        assert_eq!(report.false_downs, Some(0), "{report}");
    }
}

#[test]
fn a_spill_uses_a_neighbour_that_routes_through_its_source() {
    // The trunk is full, and n routes over it. The spill of a must still leave the long way for n's own tunnel.
    for own_flows in [0, 3] {
        let tunnels = json!([
            sized("a", "z", 30, 100),
            sized("a", "n", 4, 1000),
            sized("n", "z", 45, 1000),
            sized("a", "far", 100, 1000),
            sized("far", "z", 100, 1000)
        ]);
        let mut flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 10, "start_s": 10}); 13];
        flows.extend(vec![flow("n", "z", 2.0); own_flows]);
        let events = json!([
            {"at_s": 0, "do": "cut", "a": "n", "b": "z"},
            {"at_s": 60, "do": "mend", "a": "n", "b": "z"},
        ]);
        let report = run(&scenario(240, tunnels, flows.into(), events));
        assert!(report.last_minute.excess_ms.max < 20.0 && report.last_minute.loss == 0.0, "{report}");
    }
}

#[test]
fn limited_copies_leave_two_full_tunnels_for_an_idle_larger_one() {
    let mut tunnels = vec![sized("a", "z", 10, 100)];
    for (via, half_ms, rate_mbit) in [("b", 6, 100), ("c", 9, 1000)] {
        tunnels.extend([sized("a", via, half_ms, rate_mbit), sized(via, "z", half_ms, rate_mbit)]);
    }
    let report = run(&scenario(200, tunnels.into(), vec![bulk("a", "z", 35); 6].into(), json!([])));
    assert!(report.last_minute.bulk_mbit > 207.0 && report.last_minute.moves == 0, "{report}");
}

#[test]
fn when_a_ring_heals_all_flows_are_on_the_short_way_within_ten_seconds() {
    let name = |index: usize| format!("n{}", index % 60);
    let tunnels: Vec<_> = (0..60).map(|index| sized(&name(index), &name(index + 1), 2, 1000)).collect();
    let pairs = (0..60).flat_map(|from| [3, 14, 29, 31, 50].map(|ahead| (name(from), name(from + ahead))));
    let flows: Vec<_> = pairs.map(|(from, to)| flow(&from, &to, 1.0)).collect();
    let events = json!([
        {"at_s": 20, "do": "cut", "a": "n0", "b": "n1"},
        {"at_s": 40, "do": "mend", "a": "n0", "b": "n1"},
    ]);
    let report = run(&scenario(110, tunnels.into(), flows.into(), events));
    assert!(report.last_minute.excess_ms.max < 1.0 && report.last_minute.moves == 0, "{report}");
}

#[test]
fn a_false_alarm_strands_no_traffic_on_a_narrow_way_round() {
    let tunnels = json!([
        sized("a", "m", 5, 1000),
        sized("m", "z", 5, 1000),
        sized("a", "b", 6, 1000),
        sized("b", "z", 6, 100)
    ]);
    let events =
        json!([{"at_s": 30, "do": "pause", "node": "m"}, {"at_s": 30.12, "do": "resume", "node": "m"}]);
    let report = run(&scenario(100, tunnels, vec![flow("a", "z", 10.0); 50].into(), events));
    assert!(report.lost_gbit < 1.0, "{report}");
}

#[test]
fn flows_on_a_far_detour_take_a_near_one_that_is_mended_without_waiting_for_their_hold() {
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 6, 100),
        sized("b", "z", 6, 100),
        sized("a", "c", 30, 100),
        sized("c", "z", 30, 100)
    ]);
    let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 10, "start_s": 20}); 13];
    let events =
        json!([{"at_s": 5, "do": "cut", "a": "b", "b": "z"}, {"at_s": 36, "do": "mend", "a": "b", "b": "z"}]);
    let report = run(&scenario(105, tunnels, flows.into(), events));
    assert!(report.last_minute.excess_ms.max < 3.0, "{report}");
}
