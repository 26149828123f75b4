//! Restless lines and hosts must not pass for failures or policers, which lift holds and set limits.

use neap_scenario::Scenario;
use neap_sim::{Options, Trace, simulate};
use serde_json::{Value, json};

use crate::rates::Rates;
use crate::{bare, flow, run, scenario, tunnel};

/// In how many of sixteen draws a route flaps or a flow swings back, with no event anywhere.
fn draws_that_flap(scenario: &Scenario) -> usize {
    (0..16).filter(|&seed| flaps(scenario, seed)).count()
}

fn flaps(scenario: &Scenario, seed: u64) -> bool {
    let report = simulate(scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
    report.severe.is_some_and(|it| it.swings > 0 || it.flaps > Some(0))
}

/// Asserts that no more draws do so than the `known` share.
#[track_caller]
fn seldom_flaps(scenario: &Scenario, known: f64) {
    let failure = |seed| flaps(scenario, seed).then(|| (format!("seed {seed}"), vec!["flaps".into()]));
    Rates { known: &[("flaps", known)], batch: 16 }.assert(|seeds| seeds.filter_map(failure).collect());
}

/// One flow has two ways, which both lose this share in bursts.
fn two_bursty_ways(mbit: f64, loss: f64, burst_ms: u32) -> Scenario {
    let bursty = |to, ms| json!({"a": "a", "b": to, "delay_ms": ms, "rate_mbit": 100, "loss": loss, "loss_burst_ms": burst_ms});
    let tunnels = json!([bursty("b", 5), tunnel("b", "z", 5), bursty("c", 6), tunnel("c", "z", 6)]);
    scenario(300, tunnels, json!([flow("a", "z", mbit)]), json!([]))
}

/// So many flows of 1 Mbit/s have the `direct` tunnel, and a longer way with room for all.
fn beside_a_way_round(direct: Value, flows: usize) -> Scenario {
    let tunnels = json!([direct, tunnel("a", "b", 8), tunnel("b", "z", 8)]);
    scenario(300, tunnels, vec![flow("a", "z", 1.0); flows].into(), json!([]))
}

fn policed(bucket_ms: u32, flows: usize) -> Scenario {
    let direct =
        json!({"a": "a", "b": "z", "delay_ms": 8, "rate_mbit": 20, "policed": true, "buffer_ms": bucket_ms});
    beside_a_way_round(direct, flows)
}

#[test]
fn loss_in_bursts_never_passes_for_a_failure() {
    for (loss, burst_ms) in [(0.03, 20), (0.08, 40)] {
        let draws = [0.5, 5.0].map(|mbit| draws_that_flap(&two_bursty_ways(mbit, loss, burst_ms)));
        assert_eq!(draws, [0; 2], "{loss} in bursts of {burst_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue: a first long burst passes for a failure")]
fn nor_does_a_long_burst_that_nothing_foretold() {
    let draws = draws_that_flap(&two_bursty_ways(5.0, 0.005, 200));
    assert_eq!(draws, 0, "known issue: a first long burst passes for a failure");
}

#[test]
fn a_shallow_buffer_on_a_swinging_line_does_not_pass_for_a_policer() {
    let direct = json!({
        "a": "a", "b": "z", "delay_ms": 3, "rate_mbit": 29, "buffer_ms": 2.4, "rate_swing": 3.4, "swing_ms": 270,
    });
    seldom_flaps(&beside_a_way_round(direct, 60), 0.17);
}

#[test]
fn a_policer_with_a_deep_bucket_lifts_the_hold_only_once() {
    assert_eq!([5_000, 12_000].map(|bucket_ms| draws_that_flap(&policed(bucket_ms, 35))), [0; 2]);
}

/// The way from `a` to `z` through `p` becomes the shortest at 15 s, which starts a hold. The bucket of its policer
/// runs dry some 12 s later. There are two ways round, and the route has left only the shorter.
#[test]
fn a_route_on_hold_retreats_from_a_new_policer() {
    let policer =
        json!({"a": "p", "b": "z", "delay_ms": 40, "rate_mbit": 20, "policed": true, "buffer_ms": 6000});
    let ways =
        [("a", "p", 1), ("a", "z", 20), ("a", "b", 15), ("b", "z", 15)].map(|(a, b, ms)| tunnel(a, b, ms));
    let shortens = json!([{"at_s": 15, "do": "set", "a": "p", "b": "z", "delay_ms": 2}]);
    run(&scenario(
        90,
        [&ways[..], &[policer]].concat().into(),
        vec![flow("a", "z", 1.0); 30].into(),
        shortens,
    ));
}

/// The route is free when its policer's bucket runs dry, and the way round is narrow. It must not spend its hold on a
/// hasty move, and the policer's window on a second.
#[test]
fn a_route_that_is_not_on_hold_retreats_from_a_policer_in_one_move() {
    assert_eq!(draws_that_flap(&neap_sim::search::scenario(7_701_778).resolve().unwrap()), 0);
}

/// Once the bucket is empty the tunnel loses over half of a load that it had been carrying, as if it had failed.
#[test]
fn traffic_does_not_swing_back_to_a_loss_that_ended_when_it_left() {
    assert_eq!(draws_that_flap(&policed(18_000, 42)), 0);
}

/// A full policer on the way back drops hellos, which is no sign that the loss on the way out is the path's own.
#[test]
fn traffic_does_not_swing_back_to_a_line_with_a_policer_each_way() {
    let direct =
        json!({"a": "a", "b": "b", "delay_ms": 3, "rate_mbit": 1, "policed": true, "buffer_ms": 3000});
    let tunnels = json!([direct, tunnel("a", "c", 9), tunnel("c", "b", 9)]);
    let one =
        |(from, to)| json!({"from": from, "to": to, "rate_mbit": 0.375, "packet_bytes": 1000, "start_s": 6});
    let flows: Vec<_> = [("a", "b"), ("b", "a")].into_iter().flat_map(|ends| vec![one(ends); 8]).collect();
    assert_eq!(draws_that_flap(&scenario(70, tunnels, flows.into(), json!([]))), 0);
}

#[test]
fn a_bucket_that_has_shown_itself_deep_does_not_draw_traffic_back_again() {
    let report = simulate(&policed(5_000, 35), Options::default(), |_| {});
    assert!(report.last_minute.loss == 0.0 && report.last_minute.moves == 0, "{report}");
}

#[test]
fn no_flow_returns_to_a_policer_with_a_deep_bucket() {
    run(&policed(5_000, 35));
}

/// The policer appears under three times its rate, which looks like a failure until the traffic has left.
#[test]
fn only_what_fits_returns_to_a_policer_that_dropped_most_of_its_load() {
    let tunnels = json!([tunnel("a", "z", 8), tunnel("a", "b", 8), tunnel("b", "z", 8)]);
    let policer = json!([{"at_s": 20, "do": "set", "a": "a", "b": "z", "policed": true, "rate_mbit": 2, "buffer_ms": 200}]);
    let report = run(&scenario(140, tunnels, vec![flow("a", "z", 0.8); 8].into(), policer));
    assert!(report.last_minute.loss < 0.001, "{report}");
}

#[test]
fn a_policer_is_found_on_a_tunnel_with_short_bursts() {
    let direct = json!({
        "a": "a", "b": "z", "delay_ms": 20, "rate_mbit": 100, "policed": true, "buffer_ms": 5, "loss": 0.008, "loss_burst_ms": 10,
    });
    let tunnels = json!([direct, tunnel("a", "b", 60), tunnel("b", "z", 46)]);
    let late = json!({"from": "a", "to": "z", "rate_mbit": 5.5, "start_s": 70});
    let flows = [vec![flow("a", "z", 2.0)], vec![late; 20]].concat();
    seldom_flaps(&scenario(170, tunnels, flows.into(), json!([])), 0.02);
}

#[test]
fn a_policer_is_found_on_a_tunnel_that_has_had_short_outages() {
    let direct = json!({"a": "a", "b": "z", "delay_ms": 8, "rate_mbit": 20, "policed": true});
    let tunnels = json!([direct, tunnel("a", "b", 10), tunnel("b", "z", 10)]);
    let late = json!({"from": "a", "to": "z", "rate_mbit": 1, "start_s": 40});
    let flows = Value::from([vec![flow("a", "z", 1.0); 10], vec![late; 20]].concat());
    let outage = |at_s: f64| {
        [(at_s, "cut"), (at_s + 0.1, "mend")]
            .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": "a", "b": "z"}))
    };
    for outages in [&[15.0][..], &[12.0, 15.0, 21.0]] {
        let events = outages.iter().copied().flat_map(outage).collect();
        let report = run(&scenario(160, tunnels.clone(), flows.clone(), events));
        assert!(report.last_minute.loss < 0.001 && report.last_minute.excess_ms.p50 < 1.0, "{report}");
    }
}

/// For how many seconds of eight runs a line is paced that loses in bursts, and is a twentieth full.
fn seconds_paced_by_bursts() -> usize {
    let line =
        json!({"a": "a", "b": "z", "delay_ms": 5, "rate_mbit": 100, "loss": 0.05, "loss_burst_ms": 35});
    let scenario = scenario(300, json!([line]), json!([flow("a", "z", 5.0)]), json!([]));
    let paced = |seed| {
        let mut log = Vec::new();
        let trace = Some(Trace::new(&mut log, Vec::new()));
        simulate(&scenario, Options { seed: Some(seed), trace, ..Options::default() }, |_| {});
        String::from_utf8(log).unwrap().matches(" pace ").count()
    };
    (0..8).map(paced).sum()
}

#[test]
fn loss_in_bursts_never_sets_a_limit() {
    assert_eq!(seconds_paced_by_bursts(), 0);
}

/// The line's rate is drawn anew every 0.2 s, between 5 and 10 Mbit/s, and its buffer rides out each low spell.
#[test]
#[should_panic(expected = "known issue: a varying line is paced under a load that fits")]
fn a_load_that_a_varying_line_carries_is_not_dropped() {
    let line = json!({
        "a": "a", "b": "z", "delay_ms": 20, "rate_mbit": 5, "buffer_ms": 500, "rate_swing": 2, "swing_ms": 200,
    });
    let scenario = scenario(130, json!([line]), json!([flow("a", "z", 6.0)]), json!([]));
    assert_eq!(bare(&scenario).last_minute.loss, 0.0);
    let draw = |seed| simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
    let loss = (0..4).map(|seed| draw(seed).last_minute.loss).fold(0.0, f64::max);
    assert!(loss < 0.001, "known issue: a varying line is paced under a load that fits, and {loss} is lost");
}

#[test]
#[should_panic(expected = "known issue: a short stall moves traffic for a minute")]
fn a_relay_that_stalls_for_a_tenth_of_a_second_keeps_its_traffic() {
    let tunnels = json!([tunnel("a", "m", 5), tunnel("m", "z", 5), tunnel("a", "b", 8), tunnel("b", "z", 8)]);
    let events =
        json!([{"at_s": 30, "do": "pause", "node": "m"}, {"at_s": 30.12, "do": "resume", "node": "m"}]);
    let report = run(&scenario(95, tunnels, json!([flow("a", "z", 5.0)]), events));
    let excess = report.last_minute.excess_ms.p50;
    assert!(excess < 1.0, "known issue: a short stall moves traffic for a minute, at {excess} ms more");
}

/// A node's shared uplink falls from 1,000 to 6.7 Mbit/s behind a deep buffer.
#[test]
#[should_panic(expected = "known issue: a collapsed uplink passes for failed tunnels")]
fn an_uplink_that_collapses_is_paced() {
    let scenario = neap_sim::search::scenario(8_811_190).resolve().unwrap();
    let is_dark = |seed| {
        let report = simulate(&scenario, Options { seed: Some(seed), ..Options::default() }, |_| {});
        report.broken().contains(&"repair")
    };
    assert!(!(0..16).any(is_dark), "known issue: a collapsed uplink passes for failed tunnels");
}

/// Other people's traffic suddenly fills a queue of 1.5 s, so nothing arrives for a moment.
#[test]
#[should_panic(expected = "known issue: a sudden flood passes for a failure")]
fn a_tunnel_that_others_suddenly_flood_is_not_given_up() {
    let line = json!({"a": "a", "b": "z", "delay_ms": 5, "rate_mbit": 100, "buffer_ms": 1500});
    let flood = |at_s, mbit| json!({"at_s": at_s, "do": "set", "a": "a", "b": "z", "cross_mbit": mbit});
    let scenario =
        scenario(30, json!([line]), json!([flow("a", "z", 0.3)]), json!([flood(20.0, 2000), flood(20.1, 0)]));
    let mut log = Vec::new();
    simulate(
        &scenario,
        Options { trace: Some(Trace::new(&mut log, Vec::new())), ..Options::default() },
        |_| {},
    );
    let is_given_up = String::from_utf8(log).unwrap().contains("Suspended");
    assert!(!is_given_up, "known issue: a sudden flood passes for a failure");
}

/// What a flow loses in the minute from the start of a spell of loss on its tunnel, beside a standby that is too narrow.
/// `field` is the kind of loss, as an event names it.
fn loss_after_a_spell(spell_s: f64, field: &str, share: f64) -> f64 {
    let standby = json!({"a": "a", "b": "b", "delay_ms": 8, "rate_mbit": 1.2});
    let tunnels = json!([tunnel("a", "z", 2), standby, tunnel("b", "z", 8)]);
    let set = |at_s: f64, loss: f64| json!({"at_s": at_s, "do": "set", "a": "a", "b": "z", field: loss});
    let events = json!([set(20.0, share), set(20.0 + spell_s, 0.0)]);
    let scenario = scenario(80, tunnels, json!([flow("a", "z", 2.0)]), events);
    simulate(&scenario, Options::default(), |_| {}).last_minute.loss
}

fn worst_loss_after_a_short_spell(field: &str, share: f64) -> f64 {
    let long = loss_after_a_spell(5.0, field, share);
    assert!(long < 0.2, "{long}");
    (4..16).map(|tenths| loss_after_a_spell(f64::from(tenths) / 10.0, field, share)).fold(0.0, f64::max)
}

#[test]
fn a_short_spell_of_loss_costs_no_more_than_a_long_one() {
    let worst = worst_loss_after_a_short_spell("loss", 0.3);
    assert!(worst < 0.2, "{worst} is lost");
}

#[test]
fn a_short_spell_that_loses_over_half_both_ways_costs_no_more_than_a_long_one() {
    let worst = worst_loss_after_a_short_spell("loss", 0.65);
    assert!(worst < 0.2, "{worst} is lost");
}

#[test]
fn a_short_spell_without_any_data_costs_no_more_than_a_long_one() {
    let worst = worst_loss_after_a_short_spell("data_loss", 1.0);
    assert!(worst < 0.2, "{worst} is lost");
}

#[test]
fn a_short_spell_that_loses_over_half_costs_no_more_than_a_long_one() {
    let worst = worst_loss_after_a_short_spell("data_loss", 0.6);
    assert!(worst < 0.2, "{worst} is lost");
}
