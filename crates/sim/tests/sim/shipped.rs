//! The scenarios of an unkind underlay in `scenarios/`. Each has a way round, which traffic must find and keep.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_sim::{Options, Trace};

use crate::{run, run_with};

fn load(name: &str) -> Scenario {
    Scenario::load(format!("{}/../../scenarios/{name}.json", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn assert_lossless(report: &Report) {
    assert!(report.overall.as_ref().unwrap().loss < 0.001, "{report}");
}

#[test]
fn traffic_leaves_each_hole_and_returns_after_it() {
    let report = run(&load("holes"));
    assert!(report.outage_s.all.count == 11 && report.outage_s.all.p50 < 3.0, "{report}");
    assert!(report.last_minute.loss == 0.0 && report.last_minute.excess_ms.p99 < 1.0, "{report}");
}

#[test]
fn traffic_goes_round_a_slow_host() {
    let report = run(&load("slow-host"));
    assert!(report.last_minute.excess_ms.max < 7.0, "{report}");
}

#[test]
fn traffic_makes_do_with_what_cross_traffic_leaves() {
    assert_lossless(&run(&load("crowded-road")));
}

#[test]
fn traffic_leaves_a_full_uplink_by_another_port() {
    assert_lossless(&run(&load("one-port")));
}

#[test]
fn only_a_policer_s_excess_follows_waypoints_round_it() {
    let mut log = Vec::new();
    let trace = Some(Trace::new(&mut log, Vec::new()));
    let report = run_with(&load("policed-road"), Options { trace, ..Options::default() });
    assert_lossless(&report);
    assert!(report.last_minute.excess_ms.mean < 4.0, "the way round is 6 ms longer: {report}");
    let log = String::from_utf8(log).unwrap();
    assert!(log.contains("joined [riga wien]") && log.contains("moved oslo* riga"), "{log}");
}
