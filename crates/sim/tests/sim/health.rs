//! Tunnels and hosts that fail in part, each beside a longer path that works.

use neap_judge::Report;
use neap_scenario::file::Verb;
use neap_scenario::{SECOND, Scenario};
use neap_sim::{Options, Trace, simulate};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::{flow, scenario, tunnel};

pub struct Run {
    pub report: Report,
    trace: String,
}

impl Run {
    /// From `a` to `z`, the way by `f` takes 10 ms and that by `s` 30, unless `tunnels` are given.
    pub fn new(seed: u64, duration_s: u32, tunnels: Option<Value>, flows: Value, events: Value) -> Self {
        let roads =
            || json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 15), tunnel("s", "z", 15)]);
        let run = Self::unjudged(seed, &scenario(duration_s, tunnels.unwrap_or_else(roads), flows, events));
        assert_eq!(run.report.exit_code(), 0, "{}", run.report);
        run
    }

    /// A run that may break a promise.
    pub fn unjudged(seed: u64, scenario: &Scenario) -> Self {
        let mut trace = Vec::new();
        let options = Options {
            seed: Some(seed),
            trace: Some(Trace::new(&mut trace, Vec::new())),
            ..Options::default()
        };
        let report = simulate(scenario, options, |_| {});
        Self { report, trace: String::from_utf8(trace).unwrap().replace('*', "") }
    }

    /// The times, from `since` on, of the lines that hold all the words.
    pub fn times(&self, since: f64, words: &[&str]) -> Vec<f64> {
        let lines = self.trace.lines().filter(|line| words.iter().all(|word| line.contains(word)));
        lines.filter_map(|line| line.split(' ').next()?.parse().ok()).filter(|&at| at >= since).collect()
    }

    /// When the first flow took the road by `via`.
    pub fn takes(&self, since: f64, via: &str) -> Vec<f64> {
        let mut times = [" moved", " lit"]
            .map(|how| self.times(since, &[" flow 0 ", &format!("{how} a {via}")]))
            .concat();
        times.sort_by(f64::total_cmp);
        times
    }

    /// It leaves `f` once, within `within` of `from`, and comes back once, within a minute of `until`.
    #[track_caller]
    fn assert_away(&self, from: f64, within: f64, until: f64) {
        let (left, back) = (self.takes(from, "s"), self.takes(from, "f"));
        let in_time = matches!((&left[..], &back[..]), (&[left], &[back])
            if left < from + within && (until..until + 60.0).contains(&back));
        assert!(in_time, "left at {left:?}, back at {back:?}\n{}", self.report);
    }
}

fn set(at_s: f64, field: &str, value: Value) -> Value {
    let mut event = json!({"at_s": at_s, "do": "set", "a": "f", "b": "z", field: value});
    if field == "delay_ms" {
        event["delay_back_ms"] = value;
    }
    event
}

/// The way by `s` takes only 13 ms.
fn close_roads() -> Option<Value> {
    Some(json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 6), tunnel("s", "z", 7)]))
}

fn sized(rate_mbit: f64, packet_bytes: u32) -> Value {
    json!({"from": "a", "to": "z", "rate_mbit": rate_mbit, "packet_bytes": packet_bytes})
}

#[test]
fn traffic_stays_out_of_a_black_hole_for_as_long_as_it_lasts_however_thin_it_is() {
    let bulk = json!({"from": "a", "to": "z", "rate_mbit": 500, "kind": "bulk"});
    let thin = flow("a", "z", 0.002);
    for (flows, within) in
        [(json!([flow("a", "z", 5.0)]), 1.5), (json!([thin]), 5.0), (json!([thin, bulk]), 3.0)]
    {
        let events = json!([set(20.0, "data_loss", json!(1)), set(200.0, "data_loss", json!(0))]);
        Run::new(1, 270, None, flows, events).assert_away(20.0, within, 200.0);
    }
}

#[test]
fn a_size_hole_is_left_even_for_one_thin_flow_among_many_small_packets() {
    let alone = json!([sized(5.0, 1200)]);
    for (flows, within) in [(alone, 1.5), (json!([sized(0.005, 1200), sized(5.0, 100)]), 5.0)] {
        let events = json!([set(20.0, "max_bytes", json!(400)), set(200.0, "max_bytes", Value::Null)]);
        Run::new(1, 270, close_roads(), flows, events).assert_away(20.0, within, 200.0);
    }
}

#[test]
fn a_new_epoch_does_not_clear_a_black_hole() {
    let [cut, mend] =
        [(50, "cut"), (55, "mend")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": "f", "b": "z"}));
    let events = json!([set(20.0, "data_loss", json!(1)), cut, mend, set(100.0, "data_loss", json!(0))]);
    let run = Run::new(1, 170, None, json!([flow("a", "z", 5.0)]), events);
    assert_eq!(run.times(50.0, &[" up f > z"]).len(), 1);
    run.assert_away(20.0, 1.5, 100.0);
}

#[test]
fn the_hold_yields_to_a_tunnel_that_turns_lossy_but_not_to_one_that_turns_slower() {
    let faults = [
        ("loss", 0.1, 0.0),
        ("loss", 0.2, 0.0),
        ("loss", 0.6, 0.0),
        ("data_loss", 0.2, 0.0),
        ("delay_ms", 60.0, 5.0),
    ];
    for (field, bad, good) in faults {
        // The move back to the shorter road at 20 s starts the hold.
        let [long, short] = [(0.0, 40), (20.0, 5)].map(|(at_s, ms)| set(at_s, "delay_ms", json!(ms)));
        let events = json!([long, short, set(40.0, field, json!(bad)), set(110.0, field, json!(good))]);
        let run = Run::new(1, 180, None, json!([flow("a", "z", 5.0)]), events);
        assert!(matches!(run.takes(20.0, "f")[..], [at, ..] if at < 40.0), "{field}");
        // A longer path is left as soon as the hold is over.
        run.assert_away(40.0, if field == "delay_ms" { 43.0 } else { 3.0 }, 110.0);
        assert_eq!(run.takes(40.0, "s")[0] > 80.0, field == "delay_ms", "{field}");
    }
}

#[test]
fn a_very_lossy_tunnel_draws_no_traffic_when_it_comes_back_up() {
    for seed in 0..20 {
        let flows = json!([flow("a", "z", 1.0), flow("z", "a", 1.0)]);
        let run = Run::new(seed, 150, None, flows, json!([set(15.0, "loss", json!(0.7))]));
        assert!(run.takes(20.0, "f").is_empty() && run.report.last_minute.loss == 0.0, "seed {seed}");
    }
}

#[test]
fn loss_of_two_in_a_hundred_is_left_in_seconds_and_half_of_one_is_not() {
    let leaves = |seed, loss| {
        let events = json!([set(20.0, "loss", json!(loss))]);
        let run = Run::new(seed, 200, close_roads(), json!([flow("a", "z", 5.0)]), events);
        assert!(run.takes(20.0, "f").is_empty());
        run.takes(20.0, "s").first().map(|at| at - 20.0)
    };
    // The loss is random, and so is the time that it takes to be sure of it. One draw in twenty takes over 10 s.
    let mut times: Vec<_> = (1..=20).map(|seed| leaves(seed, 0.02).unwrap()).collect();
    times.sort_by(f64::total_cmp);
    assert!(times[10] < 8.0 && times[17] < 10.0 && times[19] < 12.0, "{times:?}");
    assert_eq!(leaves(1, 0.005), None);
}

#[test]
fn traffic_goes_round_a_throttled_relay_until_the_throttle_ends() {
    let throttle = |at_s, run_ms| json!({"at_s": at_s, "do": "throttle", "node": "f", "run_ms": run_ms, "period_ms": 100});
    for seed in 0..5 {
        let events = json!([throttle(10, 25), throttle(300, 100)]);
        let run = Run::new(seed, 370, close_roads(), json!([flow("a", "z", 2.0)]), events);
        run.assert_away(10.0, 10.0, 300.0);
    }
}

#[test]
fn a_node_that_keeps_stalling_still_finds_a_cut() {
    for (seed, period_ms) in [100, 200, 500, 900].into_iter().enumerate() {
        let events = json!([
            {"at_s": 1, "do": "throttle", "node": "a", "run_ms": 10, "period_ms": period_ms},
            {"at_s": 15, "do": "cut", "a": "a", "b": "f"},
        ]);
        let run = Run::new(seed as u64, 40, None, json!([flow("a", "z", 1.0)]), events);
        let left = run.takes(15.0, "s");
        assert!(left.first().is_some_and(|&at| at < 23.0), "{period_ms} ms: {left:?}");
    }
}

#[test]
fn a_spike_of_delay_ends_no_epoch_and_a_cut_is_repaired_as_soon_as_ever() {
    let spikes = [20.0, 57.1, 94.2]
        .into_iter()
        .flat_map(|at_s| [set(at_s, "delay_ms", json!(305)), set(at_s + 0.3, "delay_ms", json!(5))]);
    let events: Value = spikes.collect();
    for flows in [json!([]), json!([flow("a", "z", 1.0)])] {
        assert!(Run::new(1, 110, None, flows, events.clone()).times(0.0, &[" down "]).is_empty());
    }
    for one_way in [false, true] {
        let cut = json!([{"at_s": 20, "do": "cut", "a": "f", "b": "z", "one_way": one_way}]);
        let left = Run::new(1, 30, None, json!([flow("a", "z", 1.0)]), cut).takes(20.0, "s");
        assert!(matches!(left[..], [at] if at < 20.3), "{left:?}");
    }
}

#[test]
fn equal_jittery_paths_do_not_swap() {
    let jittery = |(a, b)| json!({"a": a, "b": b, "delay_ms": 10, "rate_mbit": 100, "jitter_ms": 2.5});
    let tunnels = Value::from([("a", "f"), ("f", "z"), ("a", "s"), ("s", "z")].map(jittery));
    for seed in 0..4 {
        let flows = json!([flow("a", "z", 1.0), flow("z", "a", 1.0)]);
        let moves = Run::new(seed, 3600, Some(tunnels.clone()), flows, json!([])).times(10.0, &[" moved"]);
        assert!(moves.len() <= 1, "seed {seed}: {moves:?}");
    }
}

#[test]
fn a_size_hole_that_is_the_only_way_still_carries_routes_and_small_packets() {
    let chain = (0..60).map(|at| tunnel(&format!("n{at}"), &format!("n{}", at + 1), 1));
    let tunnels = chain.chain([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("z", "n0", 1)]).collect();
    let [cut, mend] =
        [(20, "cut"), (25, "mend")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": "f", "b": "z"}));
    let flows = json!([{"from": "a", "to": "n60", "rate_mbit": 0.1, "packet_bytes": 100}]);
    let run = Run::new(1, 100, Some(tunnels), flows, json!([set(10.0, "max_bytes", json!(400)), cut, mend]));
    assert!(run.times(25.0, &[" down "]).is_empty() && run.report.last_minute.loss == 0.0, "{}", run.report);
}

#[test]
fn small_packets_return_to_a_size_hole_and_large_ones_stay_away() {
    // With their headers, the second flow's packets just fit and the third's just do not.
    let flows = json!([sized(1.0, 1200), sized(0.1, 340), sized(0.1, 341)]);
    let run = Run::new(1, 150, None, flows, json!([set(20.0, "max_bytes", json!(400))]));
    let returns = |flow| run.times(20.0, &[&format!(" flow {flow} "), " a f"]).iter().any(|&at| at > 25.0);
    assert_eq!([0, 1, 2].map(returns), [false, true, false]);
    assert_eq!(run.report.last_minute.loss, 0.0);
}

#[test]
fn a_size_hole_is_preferred_to_a_black_hole_and_a_wide_one_to_a_narrow_one() {
    for (field, value) in [("data_loss", 1), ("max_bytes", 400)] {
        let wide = json!({"at_s": 10, "do": "set", "a": "s", "b": "z", "max_bytes": 576});
        let flows = json!([sized(1.0, 1200), sized(0.1, 440)]);
        let run = Run::new(1, 100, None, flows, json!([wide, set(20.0, field, json!(value))]));
        assert!(run.report.outage_s.all.max < 5.0 && run.report.outage_s.dark_at_end == 0, "{}", run.report);
    }
}

#[test]
fn a_black_hole_is_found_again_after_a_restart_before_traffic_meets_it() {
    let [kill, start] =
        [(20, "kill"), (21, "start")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "f"}));
    let run = Run::new(
        1,
        40,
        None,
        json!([flow("f", "a", 1.0)]),
        json!([set(10.0, "data_loss", json!(1)), kill, start]),
    );
    assert!(matches!(run.times(20.0, &["f > z Lossy"])[..], [at] if (21.0..24.0).contains(&at)));
}

/// Two ways from `a` to `z` that both leave `a` for a node that is nearer, and busy flows both ways.
fn busy(seed: u64, duration_s: u32, events: Value) -> Run {
    let tunnels = json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 6), tunnel("s", "z", 6)]);
    Run::new(seed, duration_s, Some(tunnels), json!([flow("a", "z", 5.0), flow("z", "a", 5.0)]), events)
}

#[test]
fn traffic_leaves_a_busy_tunnel_within_a_tenth_of_a_second_of_a_cut_and_keeps_its_hold() {
    for seed in 0..8 {
        let [cut, mend] = [(20, "cut"), (25, "mend")]
            .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": "a", "b": "f"}));
        let run = busy(seed, 40, json!([cut, mend]));
        let (left, back) = (run.takes(20.0, "s"), run.takes(20.0, "f"));
        assert!(
            matches!((&left[..], &back[..]), (&[left], &[back]) if left < 20.1 && back < 28.0),
            "{left:?} {back:?}"
        );
    }
}

#[test]
fn a_false_suspicion_is_one_change_that_waits_out_its_hold_and_is_not_repeated() {
    let stall = |at_s: f64| {
        [(at_s, "pause"), (at_s + 0.12, "resume")]
            .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "f"}))
    };
    let run = busy(1, 120, [20.0, 40.0, 60.0, 85.0, 100.0].into_iter().flat_map(stall).collect());
    let [back, left] = [" moved a f", " a s"].map(|way| run.times(10.0, &[" flow 0 ", way]));
    assert!(matches!((&left[..], &back[..]), (&[left], &[back]) if back >= left + 60.0), "{left:?} {back:?}");
    assert!(run.times(0.0, &["Suspended"]).is_empty());
}

#[test]
fn a_neighbour_under_a_quota_is_never_suspected() {
    for (seed, run_ms) in [10, 25, 50, 75].into_iter().enumerate() {
        let tunnels = json!([tunnel("a", "z", 10), tunnel("a", "s", 6), tunnel("s", "z", 6)]);
        let flows = json!([flow("a", "z", 5.0), flow("z", "a", 5.0)]);
        let events = json!([{"at_s": 1, "do": "throttle", "node": "z", "run_ms": run_ms, "period_ms": 100}]);
        let run = Run::new(seed as u64, 300, Some(tunnels), flows, events);
        assert_eq!((run.times(0.0, &[" route "]), run.report.false_downs), (vec![], Some(0)), "{run_ms} ms");
    }
}

#[test]
fn traffic_does_not_return_to_a_tunnel_that_has_become_a_hole_while_it_was_cut() {
    for (field, value) in [("data_loss", 1), ("max_bytes", 400)] {
        let [cut, mend] = [(20, "cut"), (40, "mend")]
            .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "a": "f", "b": "z"}));
        let run = Run::new(
            1,
            60,
            None,
            json!([flow("a", "z", 1.0)]),
            json!([cut, set(30.0, field, json!(value)), mend]),
        );
        assert!(run.times(21.0, &[" flow 0 ", " dark "]).is_empty(), "{field}");
    }
}

#[test]
fn traffic_leaves_as_soon_by_a_neighbour_that_routed_through_us_and_from_a_one_way_cut() {
    let tunnels = json!([tunnel("a", "z", 10), tunnel("a", "s", 1), tunnel("s", "z", 13)]);
    for (seed, one_way) in (0..8).zip([false, true].repeat(4)) {
        let cut = json!([{"at_s": 20, "do": "cut", "a": "a", "b": "z", "one_way": one_way}]);
        let flows = json!([flow("a", "z", 5.0), flow("z", "a", 5.0)]);
        let left = Run::new(seed, 30, Some(tunnels.clone()), flows, cut).takes(20.0, "s");
        assert!(matches!(left[..], [at] if at < 20.14), "{left:?}, seed {seed}");
    }
}

#[test]
fn only_the_first_of_several_like_spikes_suspends_a_tunnel() {
    let spike = |at_s| [set(at_s, "delay_ms", json!(305)), set(at_s + 0.3, "delay_ms", json!(5))];
    let run = Run::new(
        1,
        140,
        None,
        json!([flow("a", "z", 1.0)]),
        [20.0, 57.0, 94.0, 131.0].into_iter().flat_map(spike).collect(),
    );
    assert!(run.times(21.0, &["Suspended"]).is_empty() && run.times(20.0, &["Suspended"]).len() == 2);
}

#[test]
fn a_surge_into_an_idle_tunnel_with_a_deep_queue_does_not_suspend_it() {
    let tunnels = json!([{"a": "a", "b": "z", "delay_ms": 1, "rate_mbit": 10, "buffer_ms": 2000}]);
    for seed in 0..20 {
        let flows = json!([{"from": "a", "to": "z", "rate_mbit": 300, "start_s": 15}]);
        let run = Run::new(seed, 20, Some(tunnels.clone()), flows, json!([]));
        assert_eq!(run.report.false_downs, Some(0), "seed {seed}");
    }
}

#[test]
fn a_path_that_becomes_longer_is_left_even_if_it_is_busy() {
    for rate in [5.0, 60.0] {
        let t = |a, b, d| {
            let mut t = tunnel(a, b, d);
            t["rate_mbit"] = json!(100);
            t
        };
        let roads = json!([t("a", "f", 5), t("f", "z", 5), t("a", "s", 15), t("s", "z", 15)]);
        let events = json!([set(80.0, "delay_ms", json!(60))]);
        let run = Run::new(1, 180, Some(roads), json!([flow("a", "z", rate)]), events);
        assert!(run.takes(80.0, "s")[0] < 85.0, "{rate} Mbit/s");
    }
}

#[test]
fn the_hold_yields_to_a_black_hole_that_is_found_long_after_it_began() {
    let [long, short] = [(0.0, 40), (20.0, 5)].map(|(at_s, ms)| set(at_s, "delay_ms", json!(ms)));
    let events = json!([long, short, set(30.0, "data_loss", json!(1))]);
    let late = json!([{"from": "a", "to": "z", "rate_mbit": 5, "start_s": 50}]);
    let run = Run::new(1, 130, None, late, events);
    assert!(matches!(run.takes(50.0, "s")[..], [at] if at < 53.0), "{:?}", run.takes(50.0, "s"));
}

#[test]
fn of_two_tunnels_that_lose_alike_the_far_slower_one_is_not_kept() {
    for (seed, loss) in (0..24).zip([0.02, 0.02, 0.04].repeat(8)) {
        let tunnels =
            json!([tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 30), tunnel("s", "z", 5)]);
        let lose = |from| json!({"at_s": 3, "do": "set", "a": from, "b": "z", "loss": loss});
        let run = Run::new(seed, 180, Some(tunnels), json!([sized(0.1, 200)]), json!([lose("f"), lose("s")]));
        let excess = run.report.last_minute.excess_ms;
        assert!(excess.p50 < 1.0, "seed {seed}, loss {loss}: {excess:?}");
    }
}

/// The tunnel is out for 0.4 s in every 3.4, from soon after the start or from when it has long been clean.
#[test]
fn a_tunnel_that_keeps_going_dark_for_a_moment_loses_its_traffic_for_good() {
    for (seed, from_s) in (0..6).zip([5.0, 300.0].repeat(3)) {
        let outage = |at_s: f64| [set(at_s, "loss", json!(1)), set(at_s + 0.4, "loss", json!(0))];
        let events = (0..44).flat_map(|number| outage(from_s + 3.4 * f64::from(number))).collect();
        let run = Run::new(seed, from_s as u32 + 150, None, json!([sized(0.1, 200)]), events);
        let (left, back) = (run.takes(from_s, "s"), run.takes(from_s + 30.0, "f"));
        assert!(left.last().is_some_and(|&at| at < from_s + 30.0) && back.is_empty(), "{left:?} {back:?}");
    }
}

#[test]
fn traffic_leaves_a_clean_tunnel_as_soon_after_a_cut_when_the_nodes_other_tunnels_have_bursts() {
    let bursty =
        |to| json!({"a": "a", "b": to, "delay_ms": 20, "rate_mbit": 100, "loss": 0.02, "loss_burst_ms": 80});
    let ways = [tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 6), tunnel("s", "z", 6)];
    let tunnels = Value::from([&ways[..], &[bursty("x"), bursty("y")]].concat());
    let flows = json!(["z", "x", "y"].map(|to| [flow("a", to, 5.0), flow(to, "a", 5.0)]).concat());
    let cut = json!([{"at_s": 30, "do": "cut", "a": "a", "b": "f"}]);
    let left = Run::new(1, 40, Some(tunnels), flows, cut).takes(30.0, "s");
    assert!(matches!(left[..], [at] if at < 30.1), "{left:?}");
}

#[test]
fn one_short_outage_of_a_tunnel_or_of_all_a_nodes_tunnels_does_not_put_off_the_repair_of_a_later_cut() {
    for (seed, hit) in (0..).zip([&["f"][..], &["f", "s"]].repeat(3)) {
        let on = |at_s: f64, verb, to| json!({"at_s": at_s, "do": verb, "a": "a", "b": to});
        let mut events: Vec<_> = [(20.0, "cut"), (20.1, "mend")]
            .iter()
            .flat_map(|&(at_s, verb)| hit.iter().map(move |&to| on(at_s, verb, to)))
            .collect();
        events.push(on(100.0, "cut", "f"));
        let flows = json!([flow("a", "z", 5.0), flow("z", "a", 5.0), flow("a", "s", 5.0)]);
        let left = Run::new(seed, 110, None, flows, events.into()).takes(100.0, "s");
        assert!(matches!(left[..], [at] if at < 100.6), "{left:?} after an outage of {hit:?}");
    }
}

#[test]
fn traffic_does_not_return_to_a_tunnel_that_loses_over_half_in_long_bursts() {
    for seed in 0..10 {
        let events =
            json!([{"at_s": 20, "do": "set", "a": "f", "b": "z", "loss": 0.6, "loss_burst_ms": 300}]);
        let run = Run::new(seed, 300, None, json!([flow("a", "z", 1.0)]), events);
        assert_eq!(run.takes(30.0, "f"), [0.0; 0], "seed {seed}");
    }
}

#[test]
fn a_spell_of_loss_that_ends_as_its_traffic_leaves_is_not_taken_for_a_policer() {
    for (seed, lasts_s) in (0..12).zip([0.8, 1.0, 1.2, 1.4].repeat(3)) {
        let events = json!([set(20.0, "data_loss", json!(0.7)), set(20.0 + lasts_s, "data_loss", json!(0))]);
        let run = Run::new(seed, 50, None, json!([flow("a", "z", 2.0)]), events);
        assert_eq!(run.takes(20.0, "s").is_empty(), run.takes(22.0, "f").is_empty(), "seed {seed}");
    }
}

/// Outages of 0.3 s at these times, on the tunnel between `a` and `f`.
fn blips(times: &[f64]) -> Vec<Value> {
    let on = |at_s: f64, verb| json!({"at_s": at_s, "do": verb, "a": "a", "b": "f"});
    times.iter().flat_map(|&at_s| [on(at_s, "cut"), on(at_s + 0.3, "mend")]).collect()
}

#[test]
fn a_burst_in_a_nodes_first_seconds_is_no_failure() {
    let run = Run::new(1, 10, None, json!([flow("a", "z", 1.0)]), blips(&[2.0]).into());
    assert_eq!(run.times(0.0, &["Suspended"]), [0.0; 0]);
}

#[test]
fn earlier_bursts_do_not_hide_the_death_of_a_node_that_another_neighbour_has_lost() {
    let events = [blips(&[20.0, 30.0, 40.0]), vec![json!({"at_s": 50, "do": "kill", "node": "f"})]].concat();
    let tunnels = [("a", "f", 5), ("f", "z", 5), ("a", "s", 15), ("s", "z", 15), ("s", "f", 12)];
    let tunnels = Value::from(tunnels.map(|(a, b, delay_ms)| tunnel(a, b, delay_ms)));
    let flows = json!([flow("a", "z", 1.0), flow("s", "f", 1.0)]);
    let left = Run::new(1, 60, Some(tunnels), flows, events.into()).takes(50.0, "s");
    assert!(matches!(left[..], [at] if at < 51.0), "{left:?}");
}

#[test]
fn a_spell_of_bursts_that_is_long_over_does_not_put_off_the_repair_of_a_cut() {
    let cut = json!({"at_s": 120, "do": "cut", "a": "a", "b": "f"});
    let events = [blips(&[20.0, 25.0, 30.0, 35.0]), vec![cut]].concat();
    let left = Run::new(1, 130, None, json!([flow("a", "z", 1.0)]), events.into()).takes(120.0, "s");
    assert!(matches!(left[..], [at] if at < 121.0), "{left:?}");
}

#[test]
fn two_brief_outages_do_not_put_off_the_repair_of_a_cut_soon_after() {
    let repair_s = |outages: &[f64]| {
        let events = [blips(outages), vec![json!({"at_s": 35, "do": "cut", "a": "a", "b": "f"})]].concat();
        Run::new(1, 45, None, json!([flow("a", "z", 1.0)]), events.into())
            .takes(35.0, "s")
            .first()
            .map(|at| at - 35.0)
    };
    assert!(repair_s(&[]).unwrap() < 1.0);
    let took = repair_s(&[20.0, 25.0]);
    assert!(took < Some(1.0), "a cut passes for another burst, for {took:?} s");
}

#[test]
fn traffic_stays_off_a_tunnel_that_drops_its_data_every_other_second() {
    let returns = |seed, period_s: u32| {
        let tunnels =
            json!([tunnel("a", "f", 5), tunnel("f", "z", 100), tunnel("a", "s", 205), tunnel("s", "z", 205)]);
        let events = (20..80).map(|at| set(at.into(), "data_loss", json!(1 - at % period_s))).collect();
        let run = Run::unjudged(seed, &scenario(80, tunnels, json!([flow("a", "z", 0.1)]), events));
        !run.takes(35.0, "f").is_empty()
    };
    assert!(!(0..8).any(|seed| returns(seed, 1)));
    assert_eq!(
        (0..1600).into_par_iter().find_any(|&seed| returns(seed, 2)),
        None,
        "a sound second passes for a recovery"
    );
}

#[test]
fn a_spell_of_loss_that_ends_as_heavy_traffic_leaves_is_not_taken_for_a_policer() {
    let is_avoided = |mbit| {
        (0..8).any(|seed| {
            let events = json!([set(20.0, "data_loss", json!(0.7)), set(20.8, "data_loss", json!(0))]);
            let run = Run::new(seed, 50, None, json!([flow("a", "z", mbit)]), events);
            run.takes(20.0, "s").last() > run.takes(20.0, "f").last()
        })
    };
    assert!(!is_avoided(2.0));
    assert!(!is_avoided(60.0), "a spell of loss passes for a policer");
}

#[test]
fn traffic_returns_within_ten_seconds_of_the_end_of_a_heavy_loss() {
    let is_late = |seed, loss: f64| {
        let events = json!([set(20.0, "loss", json!(loss)), set(26.0, "loss", json!(0))]);
        let run = Run::new(seed, 36, None, json!([flow("a", "z", 1.0)]), events);
        run.takes(20.0, "s").last() > run.takes(20.0, "f").last()
    };
    assert!(!(0..64).any(|seed| is_late(seed, 1.0)));
    assert_eq!((0..200).find(|&seed| is_late(seed, 0.87)), None, "a tunnel's price outlasts its heavy loss");
}

#[test]
fn a_sound_tunnel_is_not_found_lossy_after_its_ends_were_paused() {
    let is_found_lossy = |has_pauses: bool| {
        let mut file = neap_sim::search::scenario(9_501_547);
        file.events.retain(|event| has_pauses || !matches!(event.verb, Verb::Pause | Verb::Resume));
        let scenario = Scenario { duration: 20 * SECOND, ..file.resolve().unwrap() };
        (0..16)
            .any(|seed| !Run::unjudged(seed, &scenario).times(0.0, &["condition n0 > n1 Lossy"]).is_empty())
    };
    assert!(!is_found_lossy(false));
    assert!(!is_found_lossy(true), "a pause passes for loss");
}
