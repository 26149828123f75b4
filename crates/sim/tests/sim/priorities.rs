//! Flows of several priorities on tunnels of 100 Mbit/s.

use neap_judge::Report;
use neap_judge::report::LastMinute;
use neap_sim::{Options, simulate};
use serde_json::{Value, json};

use crate::{run, scenario, tunnel};

fn flows(count: usize, from: &str, rate_mbit: f64, kind: &str, priority: &str) -> Vec<Value> {
    vec![json!({"from": from, "to": "b", "rate_mbit": rate_mbit, "kind": kind, "priority": priority}); count]
}

/// The tunnel from `a` to `b` has a way round that is 16 ms longer. `far` answers an owner later than `near` does.
fn with_detour(flows: &[Vec<Value>]) -> LastMinute {
    let tunnels = [("a", "b", 20), ("a", "x", 18), ("x", "b", 18), ("near", "a", 1), ("far", "a", 30)];
    let mut tunnels = tunnels.map(|(a, b, delay_ms)| tunnel(a, b, delay_ms));
    tunnels[3..].iter_mut().for_each(|access| access["rate_mbit"] = 1000.into());
    run(&scenario(200, tunnels.into(), flows.concat().into(), json!([]))).last_minute
}

#[test]
fn the_lower_priority_leaves_a_full_tunnel_although_more_flows_must_move() {
    for [stays, leaves] in [["normal", "low"], ["high", "normal"]] {
        for from in ["near", "far"] {
            let last = with_detour(&[
                flows(4, "near", 11.0, "steady", stays),
                flows(60, from, 1.0, "steady", leaves),
            ]);
            // Two heavy flows would have been enough.
            let moved = last.excess_ms.mean * 64.0 / 16.0;
            assert!(moved > 16.0 && last.loss == 0.0 && last.moves == 0, "{leaves} from {from}: {last:?}");
        }
    }
}

/// So many flows run at each moment from `start_s` on. Each lasts about `mean_s`, and another then takes its place.
fn sessions(
    count: u32,
    from: &str,
    rate_mbit: f64,
    priority: &str,
    [start_s, mean_s]: [f64; 2],
) -> Vec<Value> {
    let lane = |lane: u32| {
        let length_s = mean_s * (0.5 + f64::from(lane) / f64::from(count));
        let starts = (0..).map(move |nth| start_s + f64::from(lane) / 20.0 + length_s * f64::from(nth));
        starts.take_while(|&at| at < 150.0).map(move |at| {
            json!({"from": from, "to": "b", "rate_mbit": rate_mbit, "priority": priority, "port": 1,
                "start_s": at, "stop_s": at + length_s})
        })
    };
    (0..count).flat_map(lane).collect()
}

/// The tunnel from `a` to `b` has a wide way round that is 45 ms longer. Gives the report, and how full the tunnel was.
fn at_peak(flows: &[Vec<Value>]) -> (Report, f64) {
    let mut tunnels =
        [("a", "b", 5), ("a", "x", 25), ("x", "b", 25), ("near", "a", 1)].map(|(a, b, ms)| tunnel(a, b, ms));
    tunnels[1..].iter_mut().for_each(|wide| wide["rate_mbit"] = 1000.into());
    let report = run(&scenario(150, tunnels.into(), flows.concat().into(), json!([])));
    let loads = Vec::from_iter(report.series.tunnels[0].load[30..].iter().flatten().copied().map(f64::from));
    let fullness = loads.iter().sum::<f64>() / loads.len() as f64;
    (report, fullness)
}

#[test]
fn new_games_start_on_a_short_path_that_lower_priorities_keep_full() {
    for (from, lower) in [("a", "low"), ("near", "normal")] {
        let (report, fullness) = at_peak(&[
            sessions(30, from, 0.3, "high", [0.0, 20.0]),
            sessions(50, "a", 3.0, lower, [5.0, 30.0]),
        ]);
        assert!(report.high.unwrap().excess_ms.mean < 0.2 && fullness > 0.8, "{fullness} full: {report}");
        assert!(report.overall.unwrap().loss < 1e-4, "{report}");
    }
}

/// The streams are shed at about 15 s. The games come while those are on hold, or after that and so fast that the first
/// move is too small.
#[test]
fn lower_streams_make_way_for_a_surge_of_games_from_another_ingress_whatever_their_hold() {
    for start_s in [50.0, 85.0] {
        let (report, _) = at_peak(&[
            sessions(26, "a", 5.0, "low", [14.0, 1000.0]),
            sessions(60, "near", 0.5, "high", [start_s, 1000.0]),
        ]);
        let lossy = report.series.loss[start_s as usize..].iter().flatten().filter(|&&loss| loss > 0.01);
        assert!(lossy.count() <= 3 && report.high.as_ref().unwrap().excess_ms.mean < 0.2, "{report}");
    }
}

#[test]
fn short_calls_keep_the_short_path_full_and_games_stay_on_it() {
    for from in ["a", "near"] {
        let games = sessions(30, from, 0.3, "high", [0.0, 1000.0]);
        let (report, fullness) = at_peak(&[games, sessions(30, "a", 5.0, "low", [30.0, 0.3])]);
        let high = report.high.unwrap();
        assert!(
            high.excess_ms.p99 < 1.0 && high.raw_loss < 1e-3 && fullness > 0.8,
            "{fullness} full: {report}"
        );
    }
}

#[test]
fn flows_that_are_all_of_high_priority_share_the_paths_like_any_others() {
    let (report, fullness) = at_peak(&[
        sessions(25, "a", 3.0, "high", [0.0, 20.0]),
        sessions(25, "near", 3.0, "high", [0.0, 20.0]),
    ]);
    assert!(report.overall.unwrap().loss < 1e-4 && fullness > 0.8, "{fullness} full: {report}");
}

#[test]
fn steady_traffic_that_bulk_outranks_takes_another_path_and_stays_there() {
    for [bulk, steady] in [["normal", "low"], ["high", "normal"]] {
        let last =
            with_detour(&[flows(1, "near", 95.0, "bulk", bulk), flows(6, "far", 10.0, "steady", steady)]);
        assert!(last.bulk_mbit > 50.0 && last.loss == 0.0 && last.moves == 0, "{steady}: {last:?}");
    }
}

#[test]
fn on_a_sole_path_each_priority_gets_its_share() {
    for (bulk, flood, share) in
        [("high", "normal", 0.5), ("normal", "high", 0.5), ("low", "high", 0.0625), ("normal", "low", 0.9375)]
    {
        let flows = [flows(1, "a", 1000.0, "bulk", bulk), flows(8, "a", 20.0, "steady", flood)].concat();
        let last = run(&scenario(90, json!([tunnel("a", "b", 20)]), flows.into(), json!([]))).last_minute;
        assert!((last.bulk_mbit / (98.0 * share) - 1.0).abs() < 0.05, "{bulk} beside {flood}: {last:?}");
    }
}

#[test]
fn priorities_do_not_delay_finding_that_an_overloaded_line_has_grown() {
    let [plain, mixed] = ["normal", "high"].map(|priority| {
        let flows =
            [flows(4, "a", 10.0, "steady", priority), flows(8, "a", 20.0, "steady", "normal")].concat();
        let events = json!([{"at_s": 60, "do": "set", "a": "a", "b": "b", "rate_mbit": 400}]);
        let scenario = scenario(160, json!([tunnel("a", "b", 20)]), flows.into(), events);
        simulate(&scenario, Options::default(), |_| {}).calm_after_s.unwrap()
    });
    assert!(mixed < plain + 2.0, "{mixed} s against {plain} s");
}

#[test]
#[should_panic(expected = "known issue: a line that has grown stays unused")]
fn an_overloaded_line_that_grows_is_used_within_ten_seconds() {
    let events = json!([{"at_s": 60, "do": "set", "a": "a", "b": "b", "rate_mbit": 400}]);
    let scenario =
        scenario(120, json!([tunnel("a", "b", 20)]), flows(10, "a", 20.0, "steady", "normal").into(), events);
    let calm_s = simulate(&scenario, Options::default(), |_| {}).calm_after_s.unwrap();
    assert!(calm_s < 10.0, "known issue: a line that has grown stays unused for {calm_s} s");
}
