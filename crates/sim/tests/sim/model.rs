//! The simulator's own figures, on networks simple enough to work out by hand.

use neap_scenario::generate::Provider;
use neap_sim::{Options, Trace, simulate};
use serde_json::json;

use crate::{flow, run, scenario, tunnel, unpaced};

#[test]
fn a_seed_gives_the_same_run_every_time_and_another_seed_does_not() {
    for drawn in 0..4 {
        let scenario = neap_sim::search::scenario(drawn).resolve().unwrap();
        let record = |seed| {
            let mut log = Vec::new();
            let options = Options {
                seed: Some(seed),
                trace: Some(Trace::new(&mut log, vec![0])),
                ..Options::default()
            };
            (simulate(&scenario, options, |_| {}), log)
        };
        let first = record(1);
        assert!(first == record(1), "scenario {drawn} differed between runs");
        assert!(first.1 != record(2).1, "scenario {drawn} ignored the seed");
    }
}

/// The network is large enough to be split into groups.
#[test]
fn the_number_of_threads_changes_nothing_even_under_churn() {
    let provider = Provider {
        seed: 1,
        duration_s: 45.0,
        nodes: 120,
        sites: Some(20),
        tunnels: None,
        flows: Some(1_000),
        load: 1.2,
        faults: 0,
        churn: 3.0,
    };
    let scenario = provider.generate().unwrap().resolve().unwrap();
    assert!(!scenario.events.is_empty());
    let [alone, together] = [1, 4].map(|threads| {
        let mut log = Vec::new();
        let trace = Some(Trace::new(&mut log, Vec::new()));
        (simulate(&scenario, Options { threads: Some(threads), trace, ..Options::default() }, |_| {}), log)
    });
    assert!(alone == together);
    assert_eq!(
        (alone.0.revisits, alone.0.table_loops, alone.0.early_transit),
        (0, Some(0), 0),
        "{}",
        alone.0
    );
}

#[test]
fn an_overloaded_only_path_loses_its_excess_and_queues_its_whole_buffer() {
    let tunnels = json!([tunnel("a", "b", 10), tunnel("b", "c", 10)]);
    let report = unpaced(&scenario(80, tunnels, json!(vec![flow("a", "c", 25.0); 5]), json!([])));
    assert!((report.last_minute.loss - 0.2).abs() < 0.001, "{report}");
    assert!(
        (report.last_minute.excess_ms.p50 - 100.0).abs() < 2.0,
        "the second hop is not overloaded: {report}"
    );
    assert_eq!(report.false_downs, Some(0));
}

#[test]
fn an_overloaded_only_path_loses_no_more_than_its_excess_over_the_pace() {
    let tunnels = json!([tunnel("a", "b", 10), tunnel("b", "c", 10)]);
    let report = run(&scenario(80, tunnels, json!(vec![flow("a", "c", 25.0); 5]), json!([])));
    let (least, most) = (1.0 - 100.0 / 125.0, 1.0 - 98.0 / 125.0);
    assert!((least - 0.001..most + 0.001).contains(&report.last_minute.loss), "{report}");
}

#[test]
fn bulk_flows_take_what_is_left_and_fill_the_queue() {
    let bulk = json!({"from": "a", "to": "b", "rate_mbit": 1000, "kind": "bulk"});
    let flows = json!([flow("a", "b", 20.0), bulk, bulk, bulk]);
    let report = unpaced(&scenario(80, json!([tunnel("a", "b", 10)]), flows, json!([])));
    assert!((report.last_minute.bulk_mbit - 80.0).abs() < 1.0, "{report}");
    assert!(report.last_minute.excess_ms.p50 > 90.0 && report.last_minute.loss < 0.01, "{report}");
}

#[test]
fn a_flow_is_dark_from_a_cut_until_it_takes_the_detour() {
    let tunnels = json!([tunnel("a", "b", 10), tunnel("a", "c", 10), tunnel("c", "b", 10)]);
    let cut = json!([{"at_s": 12, "do": "cut", "a": "a", "b": "b"}]);
    let report = run(&scenario(30, tunnels, json!([flow("a", "b", 10.0)]), cut));
    let outage = report.outage_s.all;
    assert!(outage.count == 1 && outage.max > 0.01, "{report}");
    assert!((report.lost_gbit * 1e3 - 10.0 * outage.max).abs() < 0.1, "loss is rate times outage: {report}");
}

#[test]
fn a_stopped_relay_hands_over_its_traffic_first() {
    let tunnels = json!([tunnel("a", "x", 5), tunnel("x", "b", 5), tunnel("a", "y", 9), tunnel("y", "b", 9)]);
    let stop = json!([{"at_s": 12, "do": "stop", "node": "x"}]);
    let report = run(&scenario(30, tunnels, json!([flow("a", "b", 10.0)]), stop));
    assert!(report.outage_s.all.count == 1 && report.outage_s.all.max < 0.1, "{report}");
}

#[test]
fn a_flow_that_stops_between_two_samples_keeps_the_delay_that_it_had_or_its_darkness() {
    let slow_share = |events| {
        let tunnels = json!([tunnel("a", "b", 10), tunnel("a", "c", 10), tunnel("c", "b", 10)]);
        let flows = json!([{"from": "a", "to": "b", "rate_mbit": 1, "start_s": 12, "stop_s": 15.1}]);
        run(&scenario(20, tunnels, flows, events)).slow_share
    };
    assert_eq!(slow_share(json!([])), 0.0);
    let dark_at_the_end = slow_share(json!([{"at_s": 15, "do": "cut", "a": "a", "b": "b"}]));
    assert!(dark_at_the_end > 0.0, "{dark_at_the_end}");
}
