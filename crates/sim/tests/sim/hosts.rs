//! The model of hosts, on a row of three nodes whose relay is on one, against figures worked out by hand.

use neap_judge::Report;
use neap_scenario::Scenario;
use neap_scenario::generate::{Provider, on_one_host};
use neap_sim::search::Family;
use neap_sim::{Options, Trace, simulate};
use serde_json::{Value, json};

use crate::known_issues::is_caused;
use crate::{bare, flow, tunnel};

/// `pps` packets of 125 bytes a second cross the relay, which is on a host with one core and these fields.
fn row(fields: Value, pps: f64, events: Value) -> Scenario {
    let mut host = json!({"name": "box", "cores": 1});
    host.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let tunnel = |a, b| json!({"a": a, "b": b, "delay_ms": 5, "rate_mbit": 10_000});
    let file = json!({
        "name": "test", "seed": 1, "duration_s": 90, "hosts": [host],
        "nodes": [{"name": "a"}, {"name": "relay", "host": "box"}, {"name": "b"}],
        "tunnels": [tunnel("a", "relay"), tunnel("relay", "b")],
        "flows": [{"from": "a", "to": "b", "rate_mbit": pps / 1e3, "packet_bytes": 125}],
        "events": events,
    });
    Scenario::from_json(&file.to_string()).unwrap()
}

/// The share of a core for which the relay's threads ran.
fn cpu(report: &Report) -> f64 {
    report.sim.as_ref().unwrap()["cpu_us"].as_f64().unwrap() / 90e6
}

fn traced(scenario: &Scenario) -> (Report, String) {
    let mut log = Vec::new();
    let options = Options { trace: Some(Trace::new(&mut log, Vec::new())), ..Options::default() };
    (simulate(scenario, options, |_| {}), String::from_utf8(log).unwrap())
}

#[test]
fn a_lone_packet_costs_a_wake_up_and_packets_in_a_crowd_share_one() {
    let cost_us = |fields, pps| {
        let [less, more] = [pps / 2.0, pps].map(|pps| cpu(&bare(&row(json!(&fields), pps, json!([])))));
        2e6 * (more - less) / pps
    };
    let (lone, crowded, slow) =
        (cost_us(json!({}), 200.0), cost_us(json!({}), 100_000.0), cost_us(json!({"speed": 0.5}), 200.0));
    assert!((36.0..44.0).contains(&lone) && (72.0..88.0).contains(&slow), "{lone} and {slow} µs");
    assert!((4.9..5.2).contains(&crowded), "{crowded} µs");
}

#[test]
fn a_host_sheds_the_data_that_it_has_no_time_for_and_still_reads_its_hellos() {
    let report = bare(&row(json!({}), 400_000.0, json!([])));
    let last = &report.last_minute;
    // A core forwards half of this load, and the daemon sheds once 4,000 packets wait, which are 10 ms of it.
    assert!((last.loss - 0.5).abs() < 0.02 && (0.5..10.0).contains(&last.excess_ms.p50), "{report}");
    assert!(report.false_downs == Some(0) && cpu(&report) > 0.99, "{report}");
}

#[test]
fn packets_wait_for_other_programs_while_those_run_and_the_router_measures_that() {
    let beside = |stop_s| traced(&row(json!({"busy": [{"loops": 4, "stop_s": stop_s}]}), 200.0, json!([])));
    let (report, log) = beside(90);
    assert!((9.0..12.5).contains(&report.last_minute.excess_ms.p50), "four slices of 3 ms: {report}");
    let mut told = log.lines().filter_map(|line| line.split_once("host relay delay ")?.1.parse().ok());
    assert!(told.next_back().is_some_and(|ms: f64| (4.0..12.5).contains(&ms)), "{log}");
    assert!(beside(20).0.last_minute.excess_ms.max < 0.5);
}

#[test]
fn a_stall_delays_packets_for_what_is_left_of_it_and_overflows_the_sockets_of_a_busy_node() {
    let stalling = json!({"stall_ms": 50, "stall_every_s": 1});
    let (report, log) = traced(&row(stalling.clone(), 200.0, json!([])));
    let stalls = log.lines().filter_map(|line| {
        let (at_s, length_ms) = line.split_once(" stall relay for ")?;
        Some((at_s.trim().parse::<f64>().ok()?, length_ms.parse::<f64>().ok()?))
    });
    let lengths_ms: Vec<_> = stalls.filter(|stall| stall.0 >= 30.0).map(|stall| stall.1).collect();
    assert!((40..80).contains(&lengths_ms.len()), "{log}");
    let long = log.lines().filter_map(|line| line.split_once(" stall relay for ")?.1.parse::<f64>().ok());
    assert_eq!(report.stalls as usize, long.filter(|&ms| ms > 200.0).count());
    let mean_ms = lengths_ms.iter().map(|ms| ms * ms / 2.0).sum::<f64>() / 60e3;
    assert!((report.last_minute.excess_ms.mean / mean_ms - 1.0).abs() < 0.15, "{mean_ms}: {report}");

    // The sockets hold 80 ms of this load.
    let lost = lengths_ms.iter().map(|ms| (ms - 80.0).max(0.0)).sum::<f64>() / 60e3;
    let report = bare(&row(stalling, 100_000.0, json!([])));
    assert!((report.last_minute.loss / lost - 1.0).abs() < 0.25, "{lost}: {report}");
}

#[test]
fn a_node_on_a_host_comes_back_from_a_restart_a_pause_and_a_throttle() {
    let on_relay = |at_s, verb| json!({"at_s": at_s, "do": verb, "node": "relay"});
    let throttle = |at_s, run_ms| json!({"at_s": at_s, "do": "throttle", "node": "relay", "run_ms": run_ms, "period_ms": 50});
    let events = json!([
        on_relay(2, "kill"),
        on_relay(4, "start"),
        on_relay(8, "pause"),
        on_relay(16, "resume"),
        throttle(20, 10),
        throttle(25, 50)
    ]);
    let report = crate::run(&row(json!({}), 5000.0, events));
    assert!(report.last_minute.loss == 0.0 && report.last_minute.excess_ms.max < 0.5, "{report}");
}

#[test]
fn the_number_of_threads_changes_nothing_with_hosts() {
    let provider = Provider {
        seed: 1,
        duration_s: 3.0,
        nodes: 120,
        sites: Some(20),
        tunnels: None,
        flows: Some(200),
        load: 0.01,
        faults: 0,
        churn: 0.0,
    };
    let mut file = provider.generate().unwrap();
    on_one_host(&mut file, 2);
    file.nodes.iter_mut().skip(20).for_each(|node| node.host = None);
    let scenario = file.resolve().unwrap();
    let [alone, together] = [1, 4]
        .map(|threads| simulate(&scenario, Options { threads: Some(threads), ..Options::default() }, |_| {}));
    assert!(alone == together && cpu(&alone) > 0.0);
}

#[test]
fn the_search_draws_valid_scenarios_with_every_kind_of_host_and_line() {
    let mut all = String::new();
    for seed in 0..300 {
        let file = Family::Hosts.scenario(seed);
        assert_eq!(Scenario::from_json(&file.to_json()).unwrap(), file.resolve().unwrap(), "seed {seed}");
        all += &file.to_json();
    }
    for field in "max_pps rate_swing loss_burst_ms cross_flows stage speed stall_ms loops".split(' ') {
        assert!(all.contains(&format!("\"{field}\"")), "{field}");
    }
}

/// Node `x` dies. Three of its neighbours have machines of their own, and soon give it up. The fourth sends through it,
/// and stalls so often that it has all the grace that there is.
#[test]
fn a_late_host_does_not_outwait_its_whole_grace_for_a_neighbour_that_others_have_given_up() {
    let tunnel = |a, b, delay_ms| json!({"a": a, "b": b, "delay_ms": delay_ms, "rate_mbit": 1000});
    let file = json!({
        "name": "test", "seed": 1, "duration_s": 50,
        "hosts": [{"name": "box", "cores": 1, "busy": [{"loops": 130, "start_s": 20}]}],
        "nodes": [{"name": "late", "host": "box"}, {"name": "x"}, {"name": "b"}, {"name": "c"}, {"name": "z"}],
        "tunnels": [
            tunnel("late", "x", 5), tunnel("x", "z", 5), tunnel("x", "b", 5), tunnel("x", "c", 5),
            tunnel("late", "b", 4), tunnel("b", "z", 30), tunnel("b", "c", 2),
        ],
        "flows": [{"from": "late", "to": "z", "rate_mbit": 0.1}],
        "events": [{"at_s": 35, "do": "kill", "node": "x"}],
    });
    let report = simulate(&Scenario::from_json(&file.to_string()).unwrap(), Options::default(), |_| {});
    assert!(report.outage_s.all.count == 1 && report.outage_s.all.max < 3.0, "{report}");
    assert_eq!(report.false_downs, Some(0), "{report}");
}

/// Fifty daemons share a core that is nearly full at rest, so the news of a site's death and return overloads it.
fn crowded_fleet(loses_site: bool) -> Report {
    crate::run(&fleet_on_one_core(0.12, 45.0, loses_site))
}

fn fleet_on_one_core(speed: f64, duration_s: f64, loses_site: bool) -> Scenario {
    let provider = Provider {
        seed: 1,
        duration_s,
        nodes: 50,
        sites: Some(6),
        tunnels: None,
        flows: Some(1000),
        load: 0.01,
        faults: 0,
        churn: 0.0,
    };
    let mut file = provider.generate().unwrap();
    on_one_host(&mut file, 1);
    file.hosts[0].speed = Some(speed);
    file.flows.iter_mut().for_each(|flow| (flow.rate_mbit, flow.packet_bytes) = (0.005, Some(1200)));
    let site = file.nodes.iter().filter(|node| node.site == file.nodes[0].site);
    let events = site.filter(|_| loses_site).flat_map(|node| {
        [(15, "kill"), (28, "start")].map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": node.name}))
    });
    file.events = serde_json::from_value(events.collect()).unwrap();
    file.resolve().unwrap()
}

/// Among a thousand daemons, these searches take the time that repair needs.
#[test]
fn a_sites_death_and_return_cost_each_node_few_searches_of_the_map() {
    let searches = |loses_site| {
        let report = serde_json::to_value(crowded_fleet(loses_site)).unwrap();
        let [searched, tunnels] =
            [&report["sim"]["tunnels_searched"], &report["tunnels"]].map(|it| it.as_f64().unwrap());
        searched / (2.0 * tunnels) / 50.0
    };
    let more = searches(true) - searches(false);
    assert!(more < 12.0, "{more}");
}

#[test]
fn a_fleet_that_is_short_of_time_holds_through_a_sites_death_and_return() {
    let report = crowded_fleet(true);
    let overall = report.overall.as_ref().unwrap();
    assert!(overall.excess_ms.p99 > 50.0, "the host was never short of time: {report}");
    assert!(report.false_downs == Some(0) && overall.loss == 0.0, "{report}");
}

/// Without the grace for late hosts, dozens of sound tunnels are given up here, and 7 to 11% is lost.
#[test]
fn a_fleet_that_is_far_shorter_of_time_does_not_collapse() {
    let report = crate::run(&fleet_on_one_core(0.05, 45.0, true));
    assert!(report.false_downs == Some(0) && report.overall.as_ref().unwrap().loss < 0.02, "{report}");
}

#[test]
#[should_panic(expected = "known issue: a starved fleet loses packets")]
fn nor_does_it_lose_a_packet() {
    for seed in 1..=10 {
        let options = Options { seed: Some(seed), ..Options::default() };
        let report = simulate(&fleet_on_one_core(0.05, 45.0, true), options, |_| {});
        assert_eq!(report.overall.unwrap().loss, 0.0, "known issue: a starved fleet loses packets");
    }
}

#[test]
fn a_node_that_restarts_on_a_collapsed_machine_relays_nothing_before_it_has_the_tables() {
    let report = simulate(&fleet_on_one_core(0.024, 100.0, true), Options::default(), |_| {});
    assert!(report.false_downs > Some(0), "the machine did not collapse: {report}");
    assert_eq!(report.early_transit, 0, "{report}");
}

#[test]
fn brief_stalls_do_not_let_a_one_way_tunnel_keep_a_restarted_node_from_relaying() {
    let event = |at_s: f64, verb| json!({"at_s": at_s, "do": verb, "node": "relay"});
    let cut = json!({"at_s": 5, "do": "cut", "a": "relay", "b": "deaf", "one_way": true});
    let mut events = vec![cut, event(10.0, "kill"), event(10.5, "start")];
    for at_s in [11.0, 15.0, 23.0, 31.0] {
        events.extend([event(at_s, "pause"), event(at_s + 0.15, "resume")]);
    }
    let tunnels =
        ["a", "b", "deaf"].map(|it| json!({"a": it, "b": "relay", "delay_ms": 5, "rate_mbit": 100}));
    let file = json!({
        "name": "test", "seed": 1, "duration_s": 50, "tunnels": tunnels, "events": events,
        "nodes": [{"name": "a"}, {"name": "relay"}, {"name": "b"}, {"name": "deaf"}],
        "flows": [{"from": "a", "to": "b", "rate_mbit": 1}],
    });
    let report = simulate(&Scenario::from_json(&file.to_string()).unwrap(), Options::default(), |_| {});
    let dark_s = report.last_minute.loss * 50.0;
    assert!((5.0..8.0).contains(&dark_s) && report.early_transit == 0, "{dark_s} s: {report}");
}

/// The neighbours' hellos pass their tunnels, and their tables are too long to.
#[test]
fn late_neighbours_behind_bad_tunnels_do_not_keep_a_restarted_node_from_relaying() {
    let (late, far) = (|nth| format!("late{nth}"), |nth| format!("far{nth}"));
    let mut tunnels = vec![tunnel("a", "relay", 5), tunnel("relay", "b", 5)];
    tunnels.extend((0..4).flat_map(|nth| [tunnel("relay", &late(nth), 5), tunnel(&late(nth), "far0", 5)]));
    tunnels.extend((1..40).map(|nth| tunnel("far0", &far(nth), 5)));
    let names = ["a", "relay", "b"].map(String::from).into_iter().chain((0..40).map(far));
    let mut nodes: Vec<_> = names.map(|name| json!({"name": name})).collect();
    nodes.extend((0..4).map(|nth| json!({"name": late(nth), "host": late(nth)})));
    let hosts =
        [0, 1, 2, 3].map(|nth| json!({"name": late(nth), "cores": 1, "stall_ms": 200, "stall_every_s": 1}));
    let narrow = |nth| json!({"at_s": 19, "do": "set", "a": "relay", "b": late(nth), "max_bytes": 200});
    let restart = [(20.0, "kill"), (20.5, "start")]
        .map(|(at_s, verb)| json!({"at_s": at_s, "do": verb, "node": "relay"}));
    let events: Vec<_> = (0..4).map(narrow).chain(restart).collect();
    for seed in 0..10 {
        let file = json!({
            "name": "test", "seed": seed, "duration_s": 60, "hosts": hosts, "nodes": nodes, "tunnels": tunnels,
            "flows": [flow("a", "b", 1.0)], "events": events,
        });
        let report = simulate(&Scenario::from_json(&file.to_string()).unwrap(), Options::default(), |_| {});
        let dark_s = report.last_minute.loss * 60.0;
        assert!((5.0..10.0).contains(&dark_s) && report.early_transit == 0, "{dark_s} s: {report}");
    }
}

/// One neighbour's hellos pass its tunnel, and its table is too long to.
#[test]
#[should_panic(expected = "known issue: a host that stands still waits long for a table")]
fn a_node_that_stands_still_for_half_the_time_relays_within_ten_seconds_of_its_restart() {
    let network = |has_bad_tunnel: bool| {
        let far = |nth| format!("far{nth}");
        let mut tunnels = vec![tunnel("a", "relay", 5), tunnel("relay", "b", 5), tunnel("relay", "far0", 5)];
        tunnels.extend((1..40).map(|nth| tunnel("far0", &far(nth), 5)));
        let names = ["a", "b"].map(String::from).into_iter().chain((0..40).map(far));
        let mut nodes: Vec<_> = names.map(|name| json!({"name": name})).collect();
        nodes.push(json!({"name": "relay", "host": "box"}));
        let max_bytes = if has_bad_tunnel { 200 } else { 1500 };
        let file = json!({
            "name": "test", "duration_s": 90, "nodes": nodes, "tunnels": tunnels, "flows": [flow("a", "b", 1.0)],
            "hosts": [{"name": "box", "cores": 1, "stall_ms": 200, "stall_every_s": 0.2}],
            "events": [
                {"at_s": 19, "do": "set", "a": "relay", "b": "far0", "max_bytes": max_bytes},
                {"at_s": 20, "do": "kill", "node": "relay"},
                {"at_s": 20.5, "do": "start", "node": "relay"},
            ],
        });
        Scenario::from_json(&file.to_string()).unwrap()
    };
    let is_late = |report: &Report| {
        assert_eq!(report.early_transit, 0, "{report}");
        report.last_minute.loss > 0.1
    };
    assert!(!is_caused(network, is_late), "known issue: a host that stands still waits long for a table");
}

#[test]
#[should_panic(expected = "known issue: a stall passes for a failure")]
fn no_route_flaps_between_two_relays_that_stall() {
    let network = |stalls| {
        let host = |name| json!({"name": name, "cores": 1, "stall_ms": if stalls { 400 } else { 0 }});
        let file = json!({
            "name": "test", "duration_s": 150, "hosts": [host("f"), host("s")],
            "nodes": [{"name": "a"}, {"name": "f", "host": "f"}, {"name": "s", "host": "s"}, {"name": "z"}],
            "tunnels": [tunnel("a", "f", 5), tunnel("f", "z", 5), tunnel("a", "s", 6), tunnel("s", "z", 6)],
            "flows": [flow("a", "z", 1.0), flow("z", "a", 1.0)],
        });
        Scenario::from_json(&file.to_string()).unwrap()
    };
    assert!(
        !is_caused(network, |report| report.broken().contains(&"bounded_flapping")),
        "known issue: a stall passes for a failure"
    );
}

#[test]
#[should_panic(expected = "known issue: a flooded host suspends sound tunnels")]
fn a_hub_and_its_spokes_keep_their_tunnels_through_a_flood_on_their_one_core() {
    let network = |is_flooded| {
        let spokes = || (0..19).map(|nth| (format!("s{nth}"), format!("s{}", (nth + 1) % 19)));
        let nodes =
            spokes().map(|it| it.0).chain(["hub".into()]).map(|name| json!({"name": name, "host": "box"}));
        let tunnels =
            spokes().map(|(a, _)| json!({"a": a, "b": "hub", "delay_ms": 0.1, "rate_mbit": 10_000}));
        let mbit = if is_flooded { 500.0 } else { 0.1 };
        let flows = spokes().map(|(from, to)| json!({"from": from, "to": to, "rate_mbit": mbit, "packet_bytes": 125, "start_s": 15, "stop_s": 19}));
        let file = json!({
            "name": "test", "duration_s": 25, "hosts": [{"name": "box", "cores": 1}],
            "nodes": Value::from_iter(nodes), "tunnels": Value::from_iter(tunnels), "flows": Value::from_iter(flows),
        });
        Scenario::from_json(&file.to_string()).unwrap()
    };
    assert!(
        !is_caused(network, |report| report.false_downs > Some(0)),
        "known issue: a flooded host suspends sound tunnels"
    );
}

#[test]
#[should_panic(expected = "known issue: a crowded host repairs slowly")]
fn a_sites_death_darkens_no_flow_for_seconds_on_a_host_that_is_short_of_time() {
    let outage_s =
        |speed| simulate(&fleet_on_one_core(speed, 30.0, true), Options::default(), |_| {}).outage_s.all.p99;
    let [roomy, crowded] = [1.0, 0.12].map(outage_s);
    assert!((0.01..2.0).contains(&roomy), "{roomy} s");
    assert!(crowded < 2.0, "known issue: a crowded host repairs slowly, in {crowded} s");
}
