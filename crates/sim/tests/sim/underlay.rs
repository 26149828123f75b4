//! What flows feel of an unkind underlay, on networks with one path, where routing can change nothing.

use neap_judge::Report;
use neap_sim::{LAWS, Options, simulate};
use serde_json::{Value, json};

use crate::{flow, scenario, tunnel};

/// The promises are not at issue here. The law never paces, so the tunnels' own queues show.
fn run(tunnels: Value, flows: Value, events: Value) -> Report {
    let law = LAWS.iter().position(|law| law.0 == "rfc9616").unwrap();
    simulate(&scenario(100, tunnels, flows, events), Options { law, ..Options::default() }, |_| {})
}

fn with(mut entry: Value, fields: Value) -> Value {
    entry.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    entry
}

fn near(value: f64, expected: f64) -> bool {
    (value / expected - 1.0).abs() < 0.03
}

#[test]
fn data_loss_takes_its_share_in_one_direction_and_ends_no_epoch() {
    let tunnels = json!([with(tunnel("a", "b", 5), json!({"data_loss": 0.4}))]);
    let report = run(tunnels, json!([flow("a", "b", 10.0), flow("b", "a", 20.0)]), json!([]));
    assert!(near(report.lost_gbit, 0.4) && report.false_downs == Some(0), "{report}");
}

#[test]
fn a_size_limit_takes_the_flows_that_pass_it_with_their_headers() {
    let sized = |mbit, bytes| with(flow("a", "b", mbit), json!({"packet_bytes": bytes}));
    let events = json!([{"at_s": 50, "do": "set", "a": "a", "b": "b", "max_bytes": 400}]);
    // Loss counts only while some path passes the flow. This law never takes it.
    let tunnels = json!([tunnel("a", "b", 5), tunnel("a", "c", 50), tunnel("c", "b", 50)]);
    let report = run(tunnels, json!([sized(10.0, 340), sized(2.0, 341)]), events);
    assert!(near(report.lost_gbit, 0.1), "{report}");
}

#[test]
fn small_packets_fill_a_tunnel_with_their_headers() {
    let flows = json!([with(flow("a", "b", 62.5), json!({"packet_bytes": 60}))]);
    let report = run(json!([tunnel("a", "b", 5)]), flows, json!([]));
    assert!(near(report.last_minute.loss, 0.2), "{report}");
}

#[test]
fn cross_traffic_delays_below_full_load_and_shares_the_loss_above_it() {
    let beside = |cross_mbit| {
        let tunnels = json!([with(tunnel("a", "b", 5), json!({"rate_mbit": 10, "cross_mbit": cross_mbit}))]);
        run(tunnels, json!([flow("a", "b", 1.0)]), json!([])).last_minute
    };
    let (below, above) = (beside(8.0), beside(11.5));
    assert!(below.loss < 1e-6 && near(below.excess_ms.mean, 3.84), "{below:?}");
    assert!(near(above.loss, 0.2) && near(above.excess_ms.mean, 100.0), "{above:?}");
}

/// The flows keep asking for the short way, so it gets a train every few seconds, and some of those show too much room.
#[test]
fn no_lucky_train_lets_flows_back_into_a_tunnel_that_other_people_fill() {
    let fast = |a, b, delay_ms| with(tunnel(a, b, delay_ms), json!({"rate_mbit": 1000}));
    let crowded = with(tunnel("f", "z", 5), json!({"rate_mbit": 200}));
    let tunnels = json!([fast("a", "f", 5), crowded, fast("a", "s", 15), fast("s", "z", 15)]);
    let events = json!([{"at_s": 10, "do": "set", "a": "f", "b": "z", "cross_mbit": 180}]);
    let mut scenario = crate::scenario(400, tunnels, json!(vec![flow("a", "z", 0.48); 100]), events);
    for seed in 0..30 {
        scenario.seed = seed;
        let report = crate::run(&scenario);
        assert!(report.overall.as_ref().unwrap().loss < 1e-5, "seed {seed}: {report}");
    }
}

#[test]
fn a_policer_drops_the_excess_and_delays_nothing() {
    let tunnels = json!([with(tunnel("a", "b", 5), json!({"policed": true}))]);
    let last = run(tunnels, json!([flow("a", "b", 125.0)]), json!([])).last_minute;
    assert!(near(last.loss, 0.2) && last.excess_ms.max < 0.1, "{last:?}");
}

#[test]
fn tunnels_of_one_uplink_overflow_together_until_one_leaves_it() {
    let tunnels = Value::from_iter(["b", "c"].map(|to| with(tunnel("a", to, 5), json!({"uplink": "port"}))));
    let flows = json!([flow("a", "b", 50.0), with(flow("a", "c", 75.0), json!({"start_s": 10}))]);
    let events = json!([{"at_s": 30, "do": "set", "a": "a", "b": "c", "uplink": null}]);
    let report = run(tunnels, flows, events);
    assert!(near(report.lost_gbit, 0.49) && report.last_minute.loss < 1e-6, "{report}");
}

#[test]
fn bulk_flows_share_what_cross_traffic_leaves_of_an_uplink() {
    let on_port = |to| with(tunnel("a", to, 5), json!({"uplink": "port", "cross_mbit": 20}));
    let bulk = |to| with(flow("a", to, 500.0), json!({"kind": "bulk"}));
    let report = run(json!([on_port("b"), on_port("c")]), json!([bulk("b"), bulk("c")]), json!([]));
    assert!(near(report.last_minute.bulk_mbit, 60.0), "{report}");
}

#[test]
fn what_a_throttled_node_relays_waits_for_its_slices_until_the_throttle_ends() {
    let throttle = |at_s, run_ms| json!({"at_s": at_s, "do": "throttle", "node": "b", "run_ms": run_ms, "period_ms": 100});
    let excess_ms = |events| {
        let tunnels = json!([tunnel("a", "b", 5), tunnel("b", "c", 5)]);
        run(tunnels, json!([flow("a", "c", 1.0)]), events).last_minute.excess_ms.mean
    };
    assert!(near(excess_ms(json!([throttle(5, 20)])), 32.0));
    assert!(excess_ms(json!([throttle(5, 20), throttle(20, 100)])) < 0.1);
}

#[test]
fn a_node_that_is_throttled_for_seconds_on_end_falls_silent() {
    let events = json!([{"at_s": 5, "do": "throttle", "node": "b", "run_ms": 5000, "period_ms": 10_000}]);
    let report = run(json!([tunnel("a", "b", 5)]), json!([]), events);
    assert!(report.sim.unwrap()["link_downs"].as_u64().unwrap() >= 9);
}

#[test]
fn random_arrivals_queue_where_even_ones_of_the_same_mean_do_not() {
    let excess_ms = |arrivals| {
        let flows = vec![with(flow("a", "b", 0.095), json!({"arrivals": arrivals})); 10];
        let tunnels = json!([with(tunnel("a", "b", 5), json!({"rate_mbit": 1, "buffer_ms": 2000}))]);
        run(tunnels, flows.into(), json!([])).last_minute.excess_ms.mean
    };
    // M/D/1 gives 38 ms at this load, before control traffic.
    let (even, random) = (excess_ms("even"), excess_ms("random"));
    assert!(even < 5.0 && (20.0..100.0).contains(&random), "{even} and {random} ms");
}
