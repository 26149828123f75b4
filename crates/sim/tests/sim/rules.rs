//! Metered tunnels, and flows that are bound to some nodes. The judge checks every packet against its rule.

use std::ops::{ControlFlow, Range};

use neap_judge::{Report, Sample, TunnelSample};
use neap_scenario::{Scenario, to_seconds};
use neap_sim::{Observer, Options, Progress, simulate_observed};
use serde_json::{Value, json};

use crate::{flow, tunnel};

/// A run, with what its flows and tunnels carried.
struct Run {
    scenario: Scenario,
    report: Report,
    seen: Seen,
}

#[derive(Default)]
struct Seen {
    flows: Vec<Sample>,
    tunnels: Vec<TunnelSample>,
}

impl Observer for Seen {
    fn progress(&mut self, _: Progress) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }

    fn flow(&mut self, sample: &Sample) {
        self.flows.push(*sample);
    }

    fn tunnel(&mut self, sample: &TunnelSample) {
        self.tunnels.push(*sample);
    }
}

impl Run {
    /// Every promise must hold. A node's tag is its name up to a hyphen, and one whose name ends in `leaf` is a leaf.
    fn new(duration_s: u32, tunnels: Value, flows: Value, events: Value) -> Self {
        let ends = tunnels.as_array().unwrap().iter().flat_map(|tunnel| [&tunnel["a"], &tunnel["b"]]);
        let names = std::collections::BTreeSet::from_iter(ends.map(|name| name.as_str().unwrap()));
        let node = |name: &str| json!({"name": name, "tags": [name.split('-').next()], "transit": !name.ends_with("leaf")});
        let nodes = Vec::from_iter(names.into_iter().map(node));
        Self::of(&json!({
            "name": "test", "seed": 1, "duration_s": duration_s,
            "nodes": nodes, "tunnels": tunnels, "flows": flows, "events": events,
        }))
    }

    fn of(file: &Value) -> Self {
        let (scenario, mut seen) = (Scenario::from_json(&file.to_string()).unwrap(), Seen::default());
        let report = simulate_observed(&scenario, Options::default(), &mut seen);
        assert_eq!(report.exit_code(), 0, "{report}");
        Self { scenario, report, seen }
    }

    /// What the metered tunnels were offered, both directions together.
    fn metered_mbit(&self, during: Range<f64>) -> f64 {
        let metered = self.seen.tunnels.iter().filter(|it| self.scenario.tunnels[it.dir / 2].is_metered);
        let bits: f64 =
            metered.filter(|it| during.contains(&to_seconds(it.at))).map(|it| it.offered_bits).sum();
        bits / 1e6 / (during.end - during.start)
    }

    fn samples(&self, flow: usize, during: Range<f64>) -> impl Iterator<Item = &Sample> + Clone {
        self.seen.flows.iter().filter(move |it| it.flow == flow && during.contains(&to_seconds(it.at)))
    }

    fn delivered_share(&self, flow: usize, during: Range<f64>) -> f64 {
        let samples = self.samples(flow, during);
        samples.clone().map(|it| it.delivered_bits).sum::<f64>() / samples.map(|it| it.sent_bits).sum::<f64>()
    }

    /// The flow's delay in whole milliseconds, which tells its path.
    fn delay_ms(&self, flow: usize, at_s: f64) -> Option<u64> {
        Some(self.samples(flow, at_s..at_s + 1.0).next()?.delay? / 1_000_000)
    }
}

/// More than hellos and the tests of an idle tunnel take.
const IDLE_MBIT: f64 = 0.02;

fn with(mut entry: Value, keys: Value) -> Value {
    entry.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    entry
}

fn metered(a: &str, b: &str, delay_ms: u32) -> Value {
    with(tunnel(a, b, delay_ms), json!({"metered": true}))
}

/// From `a` to `b` by a cheap road of 20 ms, or by a metered tunnel.
fn two_roads(metered_ms: u32) -> Value {
    json!([tunnel("a", "r", 10), tunnel("r", "b", 10), metered("a", "b", metered_ms)])
}

/// It starts once the vector has settled.
fn ruled(rate_mbit: f64, keys: Value) -> Value {
    with(with(flow("a", "b", rate_mbit), json!({"start_s": 3})), keys)
}

fn cut(from_s: u32, until_s: u32, a: &str, b: &str) -> [Value; 2] {
    [(from_s, "cut"), (until_s, "mend")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": a, "b": b}))
}

#[test]
fn a_game_takes_a_metered_tunnel_only_for_its_stated_gain() {
    for (metered_ms, expected) in [(5, [5, 20, 20]), (15, [20; 3])] {
        let flows = json!([
            ruled(1.0, json!({"metered": "10ms"})),
            ruled(1.0, json!({})),
            ruled(1.0, json!({"metered": "never"}))
        ]);
        let run = Run::new(20, two_roads(metered_ms), flows, json!([]));
        for at_s in [3.1, 18.0] {
            assert_eq!([0, 1, 2].map(|flow| run.delay_ms(flow, at_s)), expected.map(Some));
        }
        assert!(run.report.last_minute.excess_ms.p99 < 1.0, "{}", run.report);
    }
}

#[test]
fn backups_fill_the_cheap_road_and_keep_off_the_metered_one() {
    let backup = |start_s: u32| ruled(1000.0, json!({"kind": "bulk", "start_s": start_s}));
    let run = Run::new(
        90,
        two_roads(19),
        json!([backup(1), backup(1), backup(20), flow("a", "b", 5.0)]),
        json!([]),
    );
    assert!(run.report.last_minute.bulk_mbit > 80.0, "{}", run.report);
    assert!(run.metered_mbit(0.0..90.0) < IDLE_MBIT, "{}", run.report);
}

#[test]
#[should_panic(expected = "known issue: over a hundred transfers pass for firm load")]
fn so_do_very_many() {
    let paid_mbit = |backups| {
        let flows = Vec::from_iter((0..backups).map(|_| ruled(1000.0, json!({"kind": "bulk"}))));
        Run::new(40, two_roads(19), json!(flows), json!([])).metered_mbit(10.0..40.0)
    };
    assert!(paid_mbit(40) < IDLE_MBIT);
    assert!(paid_mbit(150) < IDLE_MBIT, "known issue: over a hundred transfers pass for firm load");
}

#[test]
fn only_the_excess_spills_and_it_leaves_again_when_the_overload_ends() {
    let flow = |nth| {
        if nth % 3 == 0 { ruled(5.0, json!({})) } else { ruled(5.0, json!({"start_s": 10, "stop_s": 40})) }
    };
    let mut flows = Vec::from_iter((0..30).map(flow));
    // Some of those that stay are the first to be shed.
    flows.iter_mut().step_by(6).for_each(|flow| flow["rate_mbit"] = json!(6));
    let run = Run::new(120, two_roads(19), json!(flows), json!([]));
    assert!(run.metered_mbit(0.0..10.0) < IDLE_MBIT);
    // Of 155 Mbit/s, the cheap road keeps 85, less at most one flow.
    assert!((55.0..76.0).contains(&run.metered_mbit(15.0..40.0)), "{}", run.metered_mbit(15.0..40.0));
    assert!((0..30).all(|flow| run.delivered_share(flow, 15.0..40.0) > 0.999));
    assert!(
        run.metered_mbit(45.0..55.0) > 5.0 && run.metered_mbit(110.0..120.0) < IDLE_MBIT,
        "{}",
        run.report
    );
}

#[test]
fn a_full_road_that_loses_nothing_is_no_reason_to_pay() {
    let run = Run::new(40, two_roads(19), json!(vec![ruled(4.55, json!({})); 20]), json!([]));
    assert!(run.metered_mbit(0.0..40.0) < IDLE_MBIT, "{}", run.report);
}

#[test]
fn flows_that_pay_only_in_a_failure_lose_packets_beside_an_idle_metered_tunnel() {
    for keys in [json!({"metered": "failure"}), json!({"priority": "low"}), json!({"metered": "never"})] {
        let run = Run::new(40, two_roads(19), json!(vec![ruled(5.0, keys); 30]), json!([]));
        assert!(
            run.report.last_minute.loss > 0.3 && run.metered_mbit(0.0..40.0) < IDLE_MBIT,
            "{}",
            run.report
        );
    }
}

#[test]
fn a_cut_moves_all_but_never_onto_the_metered_tunnel_and_the_mend_brings_all_back() {
    let keys = [
        json!({}),
        json!({"metered": "failure"}),
        json!({"kind": "bulk", "rate_mbit": 1000}),
        json!({"metered": "never"}),
    ];
    let run =
        Run::new(110, two_roads(19), json!(keys.map(|it| ruled(1.0, it))), json!(cut(10, 30, "r", "b")));
    assert!(run.report.outage_s.all.max < 2.0 && run.report.rejoin_s.max < 5.0, "{}", run.report);
    assert!(run.metered_mbit(15.0..30.0) > 80.0 && run.delivered_share(3, 10.5..30.0) == 0.0);
    assert!(run.metered_mbit(100.0..110.0) < IDLE_MBIT && run.delivered_share(3, 35.0..110.0) > 0.99);
}

/// The mended road is too narrow for all that the vector carries, so the vector is refused room on it.
#[test]
fn flows_that_are_no_overflow_leave_a_metered_tunnel_for_a_road_without_room() {
    let wide = with(metered("a", "b", 19), json!({"rate_mbit": 1000}));
    let tunnels = json!([tunnel("a", "r", 10), with(tunnel("r", "b", 10), json!({"loss": 0.4})), wide]);
    let flows = json!(
        [vec![ruled(5.0, json!({"metered": "failure"})); 30], vec![ruled(1000.0, json!({"kind": "bulk"}))]]
            .concat()
    );
    let run =
        Run::new(130, tunnels, flows, json!([{"at_s": 20, "do": "set", "a": "r", "b": "b", "loss": 0}]));
    assert!(
        run.metered_mbit(10.0..20.0) > 500.0 && run.metered_mbit(120.0..130.0) < IDLE_MBIT,
        "{}",
        run.report
    );
}

#[test]
fn copies_keep_off_a_metered_tunnel_unless_their_originals_need_it() {
    for metered in ["overflow", "10ms"] {
        let flows = json!([ruled(5.0, json!({"protect": true, "metered": metered}))]);
        let run = Run::new(40, two_roads(19), flows, json!(cut(20, 39, "r", "b")));
        assert!(
            run.metered_mbit(0.0..20.0) < IDLE_MBIT && run.metered_mbit(25.0..39.0) > 5.0,
            "{}",
            run.report
        );
    }
}

/// From `eu-a` to `eu-b` by `uk` in 10 ms, by `eu-1` in 20 ms, or by `eu-2` in 30 ms.
fn europe() -> Vec<Value> {
    let roads = [("uk", 5), ("eu-1", 10), ("eu-2", 15)];
    roads.into_iter().flat_map(|(relay, ms)| [tunnel("eu-a", relay, ms), tunnel(relay, "eu-b", ms)]).collect()
}

fn european(from: &str, to: &str, rate_mbit: f64) -> Value {
    with(flow(from, to, rate_mbit), json!({"within": ["eu"]}))
}

#[test]
fn a_bound_flow_takes_each_allowed_way_round_and_is_dropped_when_there_is_none() {
    let flows =
        json!([european("eu-a", "eu-b", 1.0), flow("eu-a", "eu-b", 1.0), european("eu-a", "uk", 1.0)]);
    let events = json!([
        {"at_s": 10, "do": "kill", "node": "eu-1"}, cut(20, 30, "eu-2", "eu-b")[0], cut(20, 30, "eu-2", "eu-b")[1],
        {"at_s": 50, "do": "start", "node": "eu-1"},
    ]);
    let run = Run::new(125, json!(europe()), flows, events);
    let delays = [2.0, 12.0, 25.0, 35.0, 120.0].map(|at_s| run.delay_ms(0, at_s));
    assert_eq!(delays, [Some(20), Some(30), None, Some(30), Some(20)]);
    assert!(run.report.outage_s.all.max < 2.0, "{}", run.report);
    assert_eq!((run.delay_ms(1, 25.0), run.delivered_share(2, 0.0..125.0)), (Some(10), 0.0));
}

#[test]
fn bound_flows_spill_and_are_copied_only_within_their_region() {
    let run = Run::new(40, json!(europe()), json!(vec![european("eu-a", "eu-b", 5.0); 30]), json!([]));
    assert!((0..30).all(|flow| run.delivered_share(flow, 10.0..40.0) > 0.999), "{}", run.report);

    let protected = with(european("eu-a", "eu-b", 1.0), json!({"protect": true}));
    let run = Run::new(40, json!(europe()), json!([protected]), json!(cut(35, 39, "eu-1", "eu-b")));
    assert!(run.delivered_share(0, 30.0..40.0) > 0.999, "{}", run.report);
}

#[test]
fn a_bound_flow_leaves_a_dark_path_and_tests_it_within_its_region() {
    let block = |at_s: u32, port: Value| json!({"at_s": at_s, "do": "set", "a": "eu-1", "b": "eu-b", "blocked_port": port});
    let flow =
        |port: u16| with(european("eu-a", "eu-b", if port == 1 { 0.2 } else { 5.0 }), json!({"port": port}));
    let mut tunnels = europe();
    tunnels[5]["delay_ms"] = json!(45);
    let run = Run::new(
        110,
        json!(tunnels),
        json!([flow(1), flow(2)]),
        json!([block(5, json!(1)), block(20, json!(null))]),
    );
    assert!(run.delay_ms(0, 18.0) > Some(40) && run.delay_ms(0, 105.0) == Some(20), "{}", run.report);
}

#[test]
fn a_bound_flow_leaves_a_relay_that_stops_and_stays_on_a_drained_one_that_it_needs() {
    let flows = json!([european("eu-a", "eu-b", 1.0)]);
    let run =
        Run::new(20, json!(europe()), flows.clone(), json!([{"at_s": 10, "do": "stop", "node": "eu-1"}]));
    assert!(run.delivered_share(0, 1.0..20.0) > 0.999, "{}", run.report);

    let nodes = ["eu-a", "eu-b", "eu-1", "uk"]
        .map(|it| json!({"name": it, "tags": [it[..2]], "drained": it == "eu-1"}));
    let events = cut(10, 12, "eu-a", "eu-1");
    let run = Run::of(
        &json!({"name": "test", "duration_s": 30, "nodes": nodes, "tunnels": europe()[..4], "flows": flows, "events": events}),
    );
    assert!(
        run.delivered_share(0, 15.0..30.0) > 0.999 && run.report.excused_changes < Some(25),
        "{}",
        run.report
    );
}

/// Each site's leaves are a group, so a leaf at first knows nothing of the tunnels to the far one.
#[test]
fn leaves_keep_their_rules_to_leaves_behind_gateways_that_the_rule_tells_apart() {
    let mut tunnels =
        vec![tunnel("uk-a", "uk-b", 5), tunnel("eu-a", "eu-b", 20), tunnel("eu-a", "eu-b2", 30)];
    for (gateways, leaves) in [
        (&["uk-a", "eu-a"][..], ["eu-a1-leaf", "eu-a2-leaf"]),
        (&["uk-b", "eu-b", "eu-b2"], ["eu-b1-leaf", "eu-b2-leaf"]),
    ] {
        for (nth, node) in gateways.iter().chain(&leaves).enumerate() {
            tunnels.extend(gateways.iter().take(nth).map(|gateway| tunnel(gateway, node, 0)));
        }
    }
    let late = with(european("eu-a1-leaf", "eu-b1-leaf", 1.0), json!({"start_s": 20}));
    let events = json!([{"at_s": 30, "do": "kill", "node": "eu-b"}]);
    let run = Run::new(40, json!(tunnels), json!([late, flow("eu-a2-leaf", "eu-b2-leaf", 1.0)]), events);
    assert_eq!(
        [(0, 21.0), (0, 35.0), (1, 35.0)].map(|(flow, at_s)| run.delay_ms(flow, at_s)),
        [20, 30, 5].map(Some)
    );
    assert!(run.report.stray_dark_s.max < 0.2 && run.report.outage_s.all.max < 2.0, "{}", run.report);
}

#[test]
fn short_bound_calls_return_to_a_short_path_that_has_come_back() {
    let call = |nth: u32| {
        with(
            european("eu-a", "eu-b", 0.1),
            json!({"start_s": nth * 2, "stop_s": f64::from(nth * 2) + 0.05, "port": 9}),
        )
    };
    let mut tunnels = europe();
    tunnels[5]["delay_ms"] = json!(45);
    let run = Run::new(
        60,
        json!(tunnels),
        json!(Vec::from_iter((0..30).map(call))),
        json!(cut(5, 15, "eu-1", "eu-b")),
    );
    let delay_ms = |call| run.samples(call, 0.0..60.0).find_map(|it| it.delay).map(|it| it / 1_000_000);
    assert!(
        delay_ms(6) > Some(40) && delay_ms(29) == Some(20),
        "{:?}",
        Vec::from_iter((0..30).map(delay_ms))
    );
}

#[test]
fn a_node_with_a_metered_tunnel_finds_others_only_if_told_to_and_they_are_metered_if_all_its_own_are() {
    let run = |discover: Value, has_cheap_line: bool| {
        let nodes = json!([{"name": "a", "discover": discover}, {"name": "b"}, {"name": "hub"}]);
        let mut tunnels = vec![metered("a", "hub", 20), tunnel("b", "hub", 20)];
        tunnels.extend(has_cheap_line.then(|| with(tunnel("a", "hub", 25), json!({"name": "cheap"}))));
        let flows = [ruled(1.0, json!({"metered": "never"})), flow("a", "b", 1.0)];
        let run = Run::of(
            &json!({"name": "test", "duration_s": 100, "nodes": nodes, "tunnels": tunnels, "possible": [tunnel("a", "b", 5)], "flows": flows}),
        );
        [0, 1].map(|flow| run.delay_ms(flow, 95.0))
    };
    assert_eq!(run(json!(null), true), [Some(45); 2]);
    assert_eq!(run(json!(true), true), [Some(5); 2]);
    assert_eq!(run(json!(true), false), [None, Some(5)]);
}

#[test]
fn a_bound_flow_leaves_a_hole_as_soon_as_it_has_an_allowed_way_round() {
    let hole = json!({"at_s": 5, "do": "set", "a": "eu-1", "b": "eu-b", "max_bytes": 400});
    let flows = json!([european("eu-a", "eu-b", 1.0)]);
    let run = Run::new(20, json!(europe()), flows.clone(), json!([hole]));
    assert!(run.report.outage_s.all.max < 2.0 && run.delay_ms(0, 8.0) == Some(30), "{}", run.report);

    let [cut, mend] = cut(2, 20, "eu-2", "eu-b");
    let run = Run::new(35, json!(europe()), flows, json!([cut, hole, mend]));
    assert_eq!(run.delay_ms(0, 28.0), Some(30), "{}", run.report);
}

/// The metered tunnel becomes worth taking, but has room for only one of the two flows.
#[test]
fn a_flow_stays_on_the_vector_when_another_of_its_rule_has_found_a_better_path() {
    let tunnels = json!([
        tunnel("a", "r", 10),
        tunnel("r", "b", 10),
        with(metered("a", "b", 19), json!({"rate_mbit": 10}))
    ]);
    let flows = [1.0, 30.0].map(|rate_mbit| ruled(rate_mbit, json!({"metered": "5ms"})));
    let shorter = json!({"at_s": 15, "do": "set", "a": "a", "b": "b", "delay_ms": 12, "delay_back_ms": 12});
    let run = Run::new(50, tunnels, json!(flows), json!([shorter]));
    assert_eq!([0, 1].map(|flow| run.delay_ms(flow, 48.0)), [Some(12), Some(20)]);
    assert!(run.delivered_share(1, 4.0..50.0) > 0.999, "{}", run.report);
}

#[test]
fn an_ingress_that_waits_for_a_silent_neighbour_before_it_relays_finds_paths_for_its_own_bound_flows() {
    let events = json!([
        {"at_s": 5, "do": "cut", "a": "eu-a", "b": "eu-2"},
        {"at_s": 10, "do": "kill", "node": "eu-a"},
        {"at_s": 11, "do": "start", "node": "eu-a"},
    ]);
    let run = Run::new(20, json!(europe()), json!([european("eu-a", "eu-b", 1.0)]), events);
    assert!(run.report.rejoin_s.max < 1.5 && run.delivered_share(0, 13.0..20.0) > 0.999, "{}", run.report);
}
