//! Flows that once stayed in a full queue, or on a slow path, beside room.

use serde_json::{Value, json};

use crate::known_issues::{is_caused, is_stuck, mean, spill_beside_cross_traffic};
use crate::{flow, run, scenario};

pub fn sized(a: &str, b: &str, delay_ms: u32, rate_mbit: u32) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": rate_mbit})
}

fn starting(start_s: f64, rate_mbit: u32) -> Value {
    json!({"from": "a", "to": "z", "rate_mbit": rate_mbit, "start_s": start_s})
}

#[test]
fn bulk_leaves_a_tunnel_that_is_full_of_traffic_which_cannot() {
    for from in ["a", "far"] {
        let tunnels = json!([
            sized("a", "z", 10, 100),
            sized("a", "b", 20, 30),
            sized("b", "z", 20, 30),
            sized("far", "a", 1, 1000)
        ]);
        let bulk = json!({"from": from, "to": "z", "rate_mbit": 20, "kind": "bulk", "start_s": 15});
        let report = run(&scenario(90, tunnels, json!([flow("a", "z", 94.0), bulk]), json!([])));
        assert!(report.last_minute.bulk_mbit > 19.0, "{report}");
    }
}

#[test]
fn bulk_leaves_a_tunnel_that_another_node_s_heavier_traffic_nearly_fills() {
    let tunnels = json!([
        sized("u", "r", 1, 1000),
        sized("s", "r", 20, 1000),
        sized("r", "z", 10, 100),
        sized("s", "z", 35, 100)
    ]);
    let bulk = json!({"from": "s", "to": "z", "rate_mbit": 90, "kind": "bulk", "start_s": 15});
    let report = run(&scenario(90, tunnels, json!([flow("u", "z", 80.0), bulk]), json!([])));
    assert!(report.last_minute.bulk_mbit > 85.0, "{report}");
}

#[test]
fn small_packets_are_granted_no_more_than_a_tunnel_passes_of_them() {
    // In large packets the way through b would seem to have room for all. It passes under a third of the excess.
    let narrow = json!({"a": "b", "b": "z", "delay_ms": 6, "rate_mbit": 1000, "max_pps": 4000});
    let tunnels = json!([
        sized("a", "z", 10, 20),
        sized("a", "b", 6, 1000),
        narrow,
        sized("a", "c", 8, 1000),
        sized("c", "z", 8, 1000)
    ]);
    let small = json!({"from": "a", "to": "z", "rate_mbit": 0.5, "packet_bytes": 150, "start_s": 20});
    let report = run(&scenario(95, tunnels, json!(vec![small; 60]), json!([])));
    assert!(report.last_minute.loss < 1e-3, "{report}");
}

#[test]
fn lost_traffic_that_may_move_again_takes_a_path_whose_room_cannot_be_proved() {
    // Through such jitter no train shows much of the long tunnel. The relay b dies, which excuses a second move.
    let long = json!({"a": "a", "b": "c", "delay_ms": 250, "rate_mbit": 1000, "jitter_ms": 60});
    let tunnels = json!([
        sized("a", "b", 10, 2000),
        sized("b", "z", 10, 2000),
        sized("a", "z", 30, 1000),
        long,
        sized("c", "z", 50, 1000)
    ]);
    let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 45}); 32];
    let report = run(&scenario(90, tunnels, flows.into(), json!([on_node(20.0, "kill", "b")])));
    assert!(report.last_minute.loss < 1e-3, "{report}");
}

#[test]
fn bulk_that_is_refused_a_far_better_path_takes_a_better_one() {
    // Through its jitter, the wide tunnel cannot be shown to be eight times as wide as the direct one.
    let wide = json!({"a": "b", "b": "z", "delay_ms": 5, "rate_mbit": 1000, "jitter_ms": 1.5});
    let tunnels = json!([sized("a", "z", 5, 100), sized("a", "b", 5, 1000), wide]);
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 400, "kind": "bulk"}]);
    let report = run(&scenario(100, tunnels, flows, json!([])));
    assert!(report.last_minute.bulk_mbit > 390.0, "{report}");
}

#[test]
fn flows_on_hold_leave_an_overflow_for_a_tunnel_that_is_mended() {
    // The way through c is hardly longer than that through b, but far too narrow.
    let tunnels = json!([
        sized("a", "z", 10, 100),
        sized("a", "b", 12, 100),
        sized("b", "z", 1, 100),
        sized("a", "c", 14, 20),
        sized("c", "z", 1, 20)
    ]);
    let events = json!([{"at_s": 30, "do": "cut", "a": "b", "b": "z"}, {"at_s": 45, "do": "mend", "a": "b", "b": "z"}]);
    let report = run(&scenario(115, tunnels, vec![starting(12.0, 10); 15].into(), events));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

#[test]
fn a_flow_that_begins_just_before_or_after_a_spill_is_not_left_in_the_overflow() {
    for step in 1..12 {
        let tunnels = json!([
            sized("a", "z", 5, 100),
            sized("a", "b", 5, 100),
            sized("b", "z", 5, 100),
            sized("a", "c", 15, 1000),
            sized("c", "z", 15, 1000)
        ]);
        let mut flows = vec![flow("a", "z", 1.0); 20];
        flows.extend(vec![starting(20.0, 20); 5]);
        flows.push(starting(20.0 + 0.05 * f64::from(step), 70));
        let report = run(&scenario(60, tunnels, flows.into(), json!([])));
        assert!(report.lost_gbit < 0.1, "step {step}: {report}");
    }
}

#[test]
fn a_false_limit_is_tested_for_all_the_flows_that_it_keeps_slow() {
    // A moment of loss sets a limit that leaves room for one of the flows, but not for them all.
    let tunnels = json!([sized("a", "z", 6, 20), sized("a", "b", 4, 100), sized("b", "z", 30, 1000)]);
    let events = json!([
        {"at_s": 9.1, "do": "set", "a": "a", "b": "z", "data_loss": 0.15},
        {"at_s": 9.8, "do": "set", "a": "a", "b": "z", "data_loss": 0},
    ]);
    let report = run(&scenario(135, tunnels, vec![flow("a", "z", 0.1); 20].into(), events));
    assert!(report.last_minute.excess_ms.max < 1.0, "{report}");
}

#[test]
fn a_new_flow_does_not_start_on_an_idle_detour_that_is_too_narrow_for_it() {
    let tunnels = json!([sized("a", "z", 5, 100), sized("a", "b", 4, 5), sized("b", "z", 4, 5)]);
    // A passing load sends the light flow onto the detour, which is empty again when the last two flows begin.
    let mut flows = vec![starting(12.0, 9); 8];
    for (rate_mbit, stop_s) in [(21, 20), (1, 25)] {
        flows.push(json!({"from": "a", "to": "z", "rate_mbit": rate_mbit, "start_s": 12, "stop_s": stop_s}));
    }
    flows.extend([starting(30.0, 9), starting(40.0, 9)]);
    let report = run(&scenario(100, tunnels, flows.into(), json!([])));
    assert!(report.lost_gbit < 0.001, "{report}");
}

/// So many flows of 1 Mbit/s, which all begin at once.
pub fn crowd(count: usize, start_s: f64) -> Value {
    vec![starting(start_s, 1); count].into()
}

fn on_tunnel(at_s: f64, verb: &str, a: &str, b: &str) -> Value {
    json!({"at_s": at_s, "do": verb, "a": a, "b": b})
}

pub fn on_node(at_s: f64, verb: &str, node: &str) -> Value {
    json!({"at_s": at_s, "do": verb, "node": node})
}

pub fn new_delay(at_s: f64, a: &str, b: &str, delay_ms: u32) -> Value {
    json!({"at_s": at_s, "do": "set", "a": a, "b": b, "delay_ms": delay_ms})
}

/// A direct tunnel of 20 Mbit/s, and a way round it of 100.
fn narrow_beside_wide() -> Value {
    json!([sized("a", "z", 5, 20), sized("a", "b", 5, 100), sized("b", "z", 5, 100)])
}

#[test]
fn an_offer_that_always_comes_just_after_its_round_is_taken() {
    // The query of the way round takes 440 ms, and a round on an overflowing tunnel ends after 400.
    let tunnels = json!([sized("a", "z", 230, 20), sized("a", "b", 220, 100), sized("b", "z", 20, 100)]);
    let events = json!([on_tunnel(0.1, "cut", "b", "z"), on_tunnel(40.0, "mend", "b", "z")]);
    let report = run(&scenario(120, tunnels, crowd(25, 0.0), events));
    assert_eq!(report.last_minute.loss, 0.0, "{report}");
}

#[test]
fn a_claim_that_meets_a_dead_end_keeps_no_room_from_the_next() {
    // Both ways round start with the same narrow tunnel. The nearer goes on by c, which restarts and awaits e.
    let tunnels = json!([
        sized("a", "z", 5, 20),
        sized("a", "b", 5, 20),
        sized("b", "c", 5, 100),
        sized("c", "z", 5, 100),
        sized("b", "d", 7, 100),
        sized("d", "z", 7, 100),
        sized("c", "e", 5, 100)
    ]);
    for step in 0..8 {
        let at_s = 20.0 + 0.05 * f64::from(step);
        let events =
            [on_node(10.0, "kill", "e"), on_node(at_s, "kill", "c"), on_node(at_s + 0.01, "start", "c")];
        let report = run(&scenario(35, tunnels.clone(), crowd(30, 20.0), json!(events)));
        assert!(report.lost_gbit < 0.025, "step {step}: {report}");
    }
}

#[test]
fn a_relay_that_has_changed_its_next_hop_grants_the_old_one_to_flows_that_never_used_it() {
    // The way through c becomes b's shortest, and is far too narrow for a's excess.
    let tunnels = json!([
        sized("a", "z", 6, 20),
        sized("a", "b", 5, 100),
        sized("b", "z", 9, 100),
        sized("b", "c", 15, 1),
        sized("c", "z", 2, 1)
    ]);
    let mut flows = vec![starting(45.0, 1); 30];
    flows.push(flow("b", "z", 0.1));
    let report = run(&scenario(100, tunnels, flows.into(), json!([new_delay(20.0, "b", "c", 2)])));
    assert!(report.lost_gbit < 0.03, "{report}");
}

#[test]
fn a_survey_that_is_lost_with_its_path_does_not_hold_up_the_relief() {
    let tunnels = json!([
        sized("a", "b", 30, 100),
        sized("b", "c", 30, 20),
        sized("c", "z", 5, 100),
        sized("a", "d", 70, 100),
        sized("d", "z", 8, 25),
        sized("a", "e", 90, 100),
        sized("e", "z", 8, 100)
    ]);
    for step in 0..4 {
        let events = json!([on_node(20.25 + 0.03 * f64::from(step), "kill", "b")]);
        let report = run(&scenario(45, tunnels.clone(), crowd(30, 20.0), events));
        assert!(report.lost_gbit < 0.019, "step {step}: {report}");
    }
}

#[test]
fn the_hold_is_not_spent_on_a_little_room_a_moment_before_there_is_enough() {
    let tunnels = json!([sized("a", "z", 5, 20), sized("a", "b", 5, 100), sized("b", "z", 5, 20)]);
    let mut flows = vec![starting(20.0, 1); 32];
    flows.push(json!({"from": "b", "to": "z", "rate_mbit": 14, "stop_s": 20.8}));
    let report = run(&scenario(80, tunnels, flows.into(), json!([])));
    assert!(report.lost_gbit < 0.1, "{report}");
}

#[test]
fn flows_take_what_room_a_long_tunnel_has_as_soon_as_it_is_mended() {
    let tunnels = json!([sized("a", "z", 5, 20), sized("a", "b", 230, 20), sized("b", "z", 5, 100)]);
    let events = json!([on_tunnel(0.1, "cut", "a", "b"), on_tunnel(40.0, "mend", "a", "b")]);
    let report = run(&scenario(70, tunnels, crowd(45, 0.0), events));
    // Up to the mending, 1 Gbit is lost. A move 5 s later would lose 0.08 more.
    assert!(report.lost_gbit < 1.32, "{report}");
}

#[test]
fn a_tunnel_grants_room_as_soon_as_its_longer_path_is_known_to_be_no_queue() {
    let events = json!([new_delay(20.0, "b", "z", 30)]);
    let report = run(&scenario(60, narrow_beside_wide(), crowd(30, 26.0), events));
    assert!(report.lost_gbit < 0.02, "{report}");
}

#[test]
fn the_hold_is_not_spent_just_before_a_far_shorter_tunnel_stops_being_shunned() {
    let tunnels = json!([
        sized("a", "z", 2, 100),
        sized("a", "b", 40, 100),
        sized("b", "z", 15, 100),
        sized("a", "c", 25, 100),
        sized("c", "z", 25, 100)
    ]);
    let flap = |at_s| [on_tunnel(at_s, "cut", "a", "z"), on_tunnel(at_s + 2.0, "mend", "a", "z")];
    let mut events = [10.0, 20.0, 30.0, 42.0].map(flap).concat();
    events.push(new_delay(52.0, "a", "b", 15));
    let report = run(&scenario(130, tunnels, crowd(1, 0.0), events.into()));
    assert!(report.last_minute.excess_ms.max < 1.0, "{report}");
}

/// What a crowd loses in the last minute, in which the relay of its detour stops. A `spare` relay may have room.
fn loss_when_the_relay_stops(spare: Value) -> f64 {
    let mut tunnels = narrow_beside_wide().as_array().unwrap().clone();
    tunnels.extend([sized("a", "c", 8, 100), spare]);
    let report = run(&scenario(80, tunnels.into(), crowd(32, 0.0), json!([on_node(30.0, "stop", "b")])));
    assert_eq!(report.outage_s.all.max, 0.0, "{report}");
    report.last_minute.loss
}

#[test]
fn flows_go_straight_from_a_relay_that_stops_to_another() {
    assert_eq!(loss_when_the_relay_stops(sized("c", "z", 8, 100)), 0.0);
}

#[test]
fn flows_leave_a_relay_that_stops_in_time_though_no_other_has_room() {
    assert!(loss_when_the_relay_stops(sized("c", "z", 8, 1)) < 0.4);
}

#[test]
fn small_packets_leave_an_overflow_though_every_way_crosses_a_new_hole() {
    let tunnels =
        [("a", "b", 5, 20), ("b", "m", 5, 100), ("a", "c", 8, 20), ("c", "m", 8, 100), ("m", "z", 5, 100)];
    let tunnels = tunnels.map(|(a, b, delay_ms, rate_mbit)| sized(a, b, delay_ms, rate_mbit));
    let mut flows =
        vec![json!({"from": "a", "to": "z", "rate_mbit": 1, "packet_bytes": 350, "start_s": 25}); 26];
    flows.push(json!({"from": "m", "to": "z", "rate_mbit": 0.1, "packet_bytes": 1300}));
    let hole = json!({"at_s": 15, "do": "set", "a": "m", "b": "z", "max_bytes": 540});
    let report = run(&scenario(70, json!(tunnels), flows.into(), json!([hole])));
    assert!(report.lost_gbit < 0.03, "{report}");
}

#[test]
#[should_panic(expected = "known issue: idle detours take all of a route's places")]
fn idle_detours_make_space_for_the_one_that_an_overflow_needs() {
    // Each early flow fills one of the short ways. The flow that follows them fits only the long one.
    let loss = |detours: usize| {
        let mut tunnels =
            vec![sized("a", "z", 10, 10), sized("a", "long", 9, 100), sized("long", "z", 9, 100)];
        for relay in (0..detours).map(|it| format!("r{it}")) {
            tunnels.extend([sized("a", &relay, 6, 10), sized(&relay, "z", 6, 100)]);
        }
        let early = json!({"from": "a", "to": "z", "rate_mbit": 7, "start_s": 10, "stop_s": 80});
        let flows = [vec![early; detours + 1], vec![starting(82.0, 30)]].concat();
        let scenario = scenario(140, json!(tunnels), json!(flows), json!([]));
        neap_sim::simulate(&scenario, <_>::default(), |_| {}).last_minute.loss
    };
    assert!(loss(14) < 0.03);
    assert!(loss(15) < 0.03, "known issue: idle detours take all of a route's places");
}

#[test]
fn flows_that_are_larger_than_any_line_spread_over_the_idle_ones_and_stay_there() {
    let tunnels = [("a", "b", 20), ("a", "x", 5), ("x", "b", 17), ("a", "y", 5), ("y", "b", 19)];
    let tunnels = tunnels.map(|(a, b, delay_ms)| crate::tunnel(a, b, delay_ms));
    for (count, lines) in [(2, 2.0), (6, 3.0)] {
        let flows = vec![json!({"from": "a", "to": "b", "rate_mbit": 105, "start_s": 15}); count];
        let report = run(&scenario(150, tunnels.to_vec().into(), flows.into(), json!([])));
        let delivered_mbit = (1.0 - report.overall.unwrap().raw_loss) * 105.0 * count as f64;
        assert!(delivered_mbit > 95.0 * lines && report.last_minute.moves == 0, "{count} flows: {report}");
        assert!(
            report
                .series
                .tunnels
                .iter()
                .any(|it| (&*it.from, &*it.to) == ("a", "b") && it.load[100] > Some(0.9))
        );
    }
}

#[test]
fn no_flow_moves_onto_a_line_that_other_people_already_fill() {
    let network = spill_beside_cross_traffic(10.0);
    assert!(!is_caused(network, is_stuck));
}

#[test]
fn a_crowd_that_begins_at_once_loses_no_more_on_its_way_to_a_leaf_than_to_a_relay() {
    let lost = |leaves: &str| {
        let ways = [("a", "g", 0, 1000), ("g", "h", 4, 100), ("g", "r", 3, 100), ("r", "h", 3, 100)];
        let far = [("h", "k", 150, 10_000), ("k", "y", 0, 10_000), ("k", "z", 0, 10_000)];
        let tunnels = ways.into_iter().chain(far).map(|(a, b, ms, mbit)| sized(a, b, ms, mbit));
        let flows = vec![json!({"from": "a", "to": "z", "rate_mbit": 5, "start_s": 15}); 30];
        let mut scenario = scenario(20, tunnels.collect(), flows.into(), json!([]));
        scenario.nodes.iter_mut().for_each(|node| node.transit = !leaves.contains(&node.name));
        mean(&scenario, |report| report.lost_gbit)
    };
    let [plain, beside_leaves, to_a_leaf] = ["", "a y", "a y z"].map(lost);
    assert!(beside_leaves < 1.07 * plain, "{beside_leaves}, {plain}");
    assert!(to_a_leaf < 1.07 * plain, "{to_a_leaf}, {plain}");
}
