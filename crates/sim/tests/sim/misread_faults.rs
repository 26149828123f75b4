//! A node must guess why a tunnel is silent or loses packets. A wrong guess must neither delay a repair nor lift a hold.

use neap_scenario::{SECOND, Scenario};
use serde_json::{Value, json};

use crate::health::Run;
use crate::known_issues::is_caused;
use crate::relief::{crowd, new_delay, sized};
use crate::{flow, scenario, tunnel};

fn set(at_s: f64, (a, b): (&str, &str), field: &str, value: impl Into<Value>) -> Value {
    json!({"at_s": at_s, "do": "set", "a": a, "b": b, field: value.into()})
}

fn outage(at_s: f64, length_s: f64, (a, b): (&str, &str)) -> [Value; 2] {
    [(at_s, "cut"), (at_s + length_s, "mend")]
        .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": a, "b": b}))
}

/// The way round is three times as long, and begins at the node before the cut.
#[test]
fn a_cut_is_soon_left_beside_two_tunnels_that_lose_in_bursts() {
    let bursty =
        |to| json!({"a": "f", "b": to, "delay_ms": 30, "rate_mbit": 100, "loss": 0.03, "loss_burst_ms": 80});
    let roads = [tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 15), tunnel("s", "z", 15)];
    let tunnels = Value::from([&roads[..], &[bursty("x"), bursty("y")]].concat());
    let flows = json!([flow("a", "z", 1.0), flow("f", "x", 1.0), flow("f", "y", 1.0)]);
    for seed in 0..16 {
        let cut = json!([{"at_s": 35, "do": "cut", "a": "f", "b": "z"}]);
        let left = Run::new(seed, 45, Some(tunnels.clone()), flows.clone(), cut).takes(35.0, "s")[0];
        assert!(left < 36.0, "seed {seed}: {left}");
    }
}

#[test]
fn a_flow_leaves_a_narrow_hole_for_two_that_it_passes() {
    let tunnels =
        json!([tunnel("a", "z", 20), tunnel("a", "b", 5), tunnel("b", "z", 5), tunnel("y", "a", 5)]);
    let large = |from| json!({"from": from, "to": "z", "rate_mbit": 1, "packet_bytes": 1300});
    let flows = json!([flow("a", "z", 0.5), large("y"), large("b")]);
    let holes = [(15.0, ("b", "z"), 1000), (15.0, ("a", "b"), 1000), (25.0, ("a", "z"), 400)];
    let events = json!(holes.map(|(at_s, ends, bytes)| set(at_s, ends, "max_bytes", bytes)));
    for seed in 0..8 {
        Run::new(seed, 60, Some(tunnels.clone()), flows.clone(), events.clone());
    }
}

/// Here the route is on hold.
#[test]
fn so_do_the_flows_of_a_ring_with_several_holes() {
    let scenario =
        Scenario { duration: 50 * SECOND, ..neap_sim::search::scenario(9_803_793).resolve().unwrap() };
    for seed in 0..6 {
        let report = Run::unjudged(seed, &scenario).report;
        assert!(!report.broken().contains(&"repair"), "{report}");
    }
}

/// The route moves to `s` at about 23 s, and `f` is a little shorter again from 30 s on.
#[test]
fn a_short_outage_of_a_path_that_was_waiting_for_the_hold_does_not_lift_it() {
    let tunnels =
        json!([tunnel("a", "f", 50), tunnel("f", "z", 50), tunnel("a", "s", 52), tunnel("s", "z", 52)]);
    let delays = [new_delay(20.0, "a", "f", 70), new_delay(30.0, "a", "f", 50)];
    let events = Value::from([delays, outage(50.0, 1.0, ("f", "z"))].concat());
    let flows = json!([flow("z", "f", 1.0)]);
    for seed in 0..8 {
        let back = Run::new(seed, 100, Some(tunnels.clone()), flows.clone(), events.clone())
            .times(20.0, &["route a to z", "via f"]);
        assert!(matches!(back[..], [at] if at > 80.0), "seed {seed}: {back:?}");
    }
}

/// Both ways from `a` end in the tunnel from `m`, and the news of its price comes first by the longer one.
#[test]
fn a_new_price_of_a_failed_tunnel_that_all_paths_cross_lifts_no_hold() {
    let tunnels = [("a", "b", 40), ("b", "m", 40), ("a", "c", 50), ("c", "m", 50), ("m", "z", 5)];
    let tunnels = json!(tunnels.map(|(a, b, delay_ms)| tunnel(a, b, delay_ms)));
    let loss = |at_s, share| set(at_s, ("m", "z"), "data_loss", share);
    let events = json!([
        loss(10.0, 0.9),
        new_delay(25.0, "a", "c", 20),
        new_delay(35.0, "a", "b", 10),
        loss(45.0, 0.52)
    ]);
    let scenario = scenario(80, tunnels, json!([flow("m", "z", 1.0)]), events);
    for seed in 0..8 {
        let changes = Run::unjudged(seed, &scenario).times(20.0, &["route a to z"]);
        assert!(changes.len() <= 1, "seed {seed}: {changes:?}");
    }
}

#[test]
fn a_short_spell_of_loss_under_a_thin_load_leaves_no_limit_that_moves_later_flows() {
    let tunnels = json!([tunnel("a", "z", 10), tunnel("a", "b", 40), tunnel("b", "z", 40)]);
    let late = json!({"from": "a", "to": "z", "rate_mbit": 0.5, "start_s": 100});
    let early = json!({"from": "a", "to": "z", "rate_mbit": 1.5, "stop_s": 23});
    let flows = json!([early, flow("a", "z", 0.1), late, late, late, late, late]);
    for seed in 0..32 {
        let loss = |at_s, share| set(at_s, ("a", "z"), "loss", share);
        let events = json!([loss(20.0, 0.25), loss(20.5 + 0.02 * seed as f64, 0.0)]);
        let run = Run::unjudged(seed, &scenario(110, tunnels.clone(), flows.clone(), events));
        assert_eq!(run.times(100.0, &["Spill"]), [0.0; 0], "seed {seed}");
    }
}

/// Some flows spill to `c`. The others then leave the direct tunnel for `b`, until that tunnel is short again, and wide.
#[test]
fn detoured_flows_come_along_when_the_route_returns_at_the_end_of_its_hold() {
    let tunnels = [
        ("a", "z", 5, 10),
        ("a", "b", 50, 12),
        ("b", "z", 10, 100),
        ("a", "c", 15, 100),
        ("c", "z", 15, 100),
    ];
    let tunnels = json!(tunnels.map(|(a, b, delay_ms, rate_mbit)| sized(a, b, delay_ms, rate_mbit)));
    let events = json!([
        new_delay(70.0, "a", "z", 27),
        new_delay(80.0, "a", "b", 10),
        set(85.0, ("a", "z"), "rate_mbit", 100),
        new_delay(90.0, "a", "z", 5),
    ]);
    for seed in 0..8 {
        Run::new(seed, 200, Some(tunnels.clone()), crowd(20, 0.0), events.clone());
    }
}

/// The route takes the way by `f` at about 29 s, for a mere gain, and is cut there at 35 s.
#[test]
#[should_panic(expected = "known issue: a route on hold waits for the suspension")]
fn a_route_on_hold_also_soon_leaves_a_cut_after_two_brief_outages() {
    let left_at = |outages: &[f64]| {
        let tunnels =
            json!([tunnel("a", "f", 5), tunnel("f", "z", 50), tunnel("a", "s", 15), tunnel("s", "z", 15)]);
        let outages = outages.iter().flat_map(|&at_s| outage(at_s, 0.3, ("a", "f")));
        let events = outages.chain([new_delay(28.0, "f", "z", 5)]).chain(outage(35.0, 9.0, ("a", "f")));
        let flows = json!([flow("a", "z", 1.0), flow("a", "f", 1.0)]);
        Run::new(1, 45, Some(tunnels), flows, events.collect()).takes(35.0, "s")[0]
    };
    assert!(left_at(&[]) < 36.0);
    assert!(left_at(&[12.0, 17.0]) < 36.0, "known issue: a route on hold waits for the suspension");
}

#[test]
fn a_flow_does_not_leave_a_narrow_line_for_others_that_have_only_not_been_measured() {
    let narrow = |(a, b)| json!({"a": a, "b": b, "delay_ms": 1.2, "rate_mbit": 2});
    let tunnels = json!([("a", "z"), ("a", "b"), ("b", "z"), ("a", "c"), ("c", "z")].map(narrow));
    let flows = json!([{"from": "a", "to": "z", "rate_mbit": 0.8, "start_s": 20}]);
    for seed in 0..16 {
        let run = Run::new(seed, 40, Some(tunnels.clone()), flows.clone(), json!([]));
        assert_eq!(run.times(0.0, &["flow 0", "moved"]), [0.0; 0], "seed {seed}");
    }
}

#[test]
fn a_hole_that_no_path_avoids_lifts_no_hold() {
    assert_held_behind("max_bytes", json!(400));
}

#[test]
fn nor_does_a_loss_of_over_half_that_no_path_avoids() {
    assert_held_behind("data_loss", json!(0.8));
}

fn assert_held_behind(fault: &str, value: Value) {
    let tunnels = [("a", "b", 5), ("b", "m", 5), ("a", "c", 15), ("c", "m", 15), ("m", "z", 5)];
    let tunnels = json!(tunnels.map(|(a, b, delay_ms)| tunnel(a, b, delay_ms)));
    let flows = json!(
        [200, 1300].map(|bytes| json!({"from": "a", "to": "z", "rate_mbit": 0.3, "packet_bytes": bytes}))
    );
    let delays = (3..10).map(|turn| new_delay(f64::from(10 * turn), "a", "b", 5 + turn % 2 * 60));
    let events: Value = [set(12.0, ("m", "z"), fault, value)].into_iter().chain(delays).collect();
    for seed in 0..8 {
        let run = Run::unjudged(seed, &scenario(90, tunnels.clone(), flows.clone(), events.clone()));
        let moves = run.times(30.0, &["flow 0", "moved"]);
        assert!(moves.len() <= 1, "seed {seed}: {moves:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: a short queue moves nothing")]
fn no_thin_flow_stays_twice_as_slow_in_the_queue_of_a_line_that_is_nearly_full() {
    let network = |is_shared| {
        let cross_mbit = if is_shared { 13.6 } else { 0.0 };
        let direct = json!({"a": "a", "b": "z", "delay_ms": 0.1, "rate_mbit": 20, "cross_mbit": cross_mbit});
        let tunnels = json!([direct, short("a", "b", 0.15), short("b", "z", 0.15)]);
        scenario(90, tunnels, vec![flow("a", "z", 0.5); 8].into(), json!([]))
    };
    assert!(!is_caused(network, |report| report.slow_flows > 0), "known issue: a short queue moves nothing");
}

#[test]
fn no_flow_stays_twice_as_slow_behind_a_relay_in_which_it_waits_for_two_milliseconds() {
    let network = |is_slow| {
        let tunnels =
            json!([short("a", "f", 0.1), short("f", "z", 0.1), short("a", "s", 0.3), short("s", "z", 0.3)]);
        let throttle = json!({"at_s": 10, "do": "throttle", "node": "f", "run_ms": if is_slow { 2 } else { 8 }, "period_ms": 8});
        scenario(100, tunnels, json!([flow("a", "z", 1.0)]), json!([throttle]))
    };
    assert!(!is_caused(network, |report| report.slow_flows > 0), "a relay's short waits cost nothing");
}

fn short(a: &str, b: &str, delay_ms: f64) -> Value {
    json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": 1000})
}

#[test]
fn an_outage_that_may_be_a_burst_sends_no_flow_a_far_worse_way() {
    let tunnels = json!([tunnel("a", "z", 5), tunnel("a", "s", 40), tunnel("s", "z", 40)]);
    let outages = [(15.0, 0.1), (20.0, 0.1), (25.0, 0.1), (30.0, 0.8)];
    let events = outages.map(|(at_s, length_s)| outage(at_s, length_s, ("a", "z"))).concat();
    let run = Run::new(1, 45, Some(tunnels), json!([flow("a", "z", 1.0)]), events.into());
    assert_eq!(run.takes(10.0, "s"), [0.0; 0]);
}

#[test]
fn the_tests_of_a_spell_of_loss_do_not_keep_a_narrow_line_overloaded() {
    let buffers = [(25, false), (80, false), (250, false), (1500, false), (200, true), (1000, true)];
    for (mbit, flow_mbit) in [(0.128, 0.06), (0.256, 0.04), (0.256, 0.12), (0.256, 0.2), (0.512, 0.4)] {
        for ((buffer_ms, policed), loss) in buffers.into_iter().flat_map(|it| [(it, 0.3), (it, 0.8)]) {
            let line = json!([
                {"a": "a", "b": "z", "delay_ms": 10, "rate_mbit": mbit, "buffer_ms": buffer_ms, "policed": policed}
            ]);
            let flows = json!([{"from": "a", "to": "z", "rate_mbit": flow_mbit, "packet_bytes": 1000}]);
            let events = json!([set(15.0, ("a", "z"), "loss", loss), set(21.0, ("a", "z"), "loss", 0.0)]);
            let scenario = scenario(120, line.clone(), flows, events);
            for seed in 0..8 {
                let run = Run::unjudged(seed, &scenario);
                let last = |words: &[&str]| run.times(0.0, words).pop();
                let is_sound = last(&["condition a > z"]) == last(&["condition a > z Sound"]);
                let lost = run.report.last_minute.loss;
                assert!(lost <= 0.001 && is_sound, "{line}, {flow_mbit}, {loss}, seed {seed}: lost {lost}");
            }
        }
    }
}

#[test]
fn no_flow_is_moved_onto_an_idle_tunnel_that_has_begun_to_drop_data() {
    let tunnels = json!([tunnel("a", "z", 50), tunnel("a", "b", 15), tunnel("b", "z", 15)]);
    let events = json!([set(15.0, ("a", "z"), "data_loss", 1.0), new_delay(35.0, "a", "z", 5)]);
    for seed in 0..8 {
        let run = Run::new(seed, 50, Some(tunnels.clone()), json!([flow("a", "z", 1.0)]), events.clone());
        assert_eq!(run.times(0.0, &["flow 0", "dark"]), [0.0; 0], "seed {seed}");
    }
}

/// The way by `s` is so long that the spell of delay ends while it is being asked for room. The cost takes up to
/// 2 s to show that.
#[test]
fn no_flow_leaves_a_path_that_has_become_the_best_again_since_the_move_was_planned() {
    let tunnels =
        json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 300), tunnel("s", "z", 10)]);
    for seed in 0..40 {
        let ends_s = 22.0 + 0.1 * seed as f64;
        let rise = (1..=8).map(|step| new_delay(19.0 + 0.25 * f64::from(step), "f", "z", 50 * step));
        let events = rise.chain([new_delay(ends_s, "f", "z", 5)]).collect();
        let run = Run::new(seed, 35, Some(tunnels.clone()), json!([flow("a", "z", 0.1)]), events);
        assert_eq!(run.takes(ends_s + 2.0, "s"), [0.0; 0], "seed {seed}");
    }
}

/// A route's hold ends a second before its flows may return to the tunnel that it has left.
#[test]
fn a_route_does_not_spend_its_move_just_before_the_best_path_reopens() {
    let scenario =
        Scenario { duration: 90 * SECOND, ..neap_sim::search::scenario(27_550).resolve().unwrap() };
    for seed in 0..10 {
        let report = Run::unjudged(seed, &scenario).report;
        assert_eq!(report.slow_flows, 0, "{report}");
    }
}

#[test]
fn a_run_of_bursts_under_a_new_load_is_not_taken_for_a_policer() {
    let far = ["w", "x", "y", "z"];
    let bursty =
        |to| json!({"a": "a", "b": to, "delay_ms": 20, "rate_mbit": 100, "loss": 0.03, "loss_burst_ms": 30});
    let flows = far.into_iter().flat_map(|to| {
        let call = move |at| json!({"from": "a", "to": to, "rate_mbit": 8, "start_s": at, "stop_s": at + 2});
        [flow("a", to, 0.5)].into_iter().chain((10..235).step_by(8).map(call))
    });
    let scenario = scenario(240, json!(far.map(bursty)), flows.collect(), json!([]));
    for seed in 0..32 {
        let run = Run::unjudged(seed, &scenario);
        let [all, unlimited] = [&[" link "][..], &[" link ", "M/? "]].map(|it| run.times(0.0, it).len());
        assert_eq!(all, unlimited, "seed {seed}");
    }
}
