//! An unkind underlay. Most networks here have no second path, so what arrives shows the lab's work and no daemon's.

use serde_json::{Value, json};

use crate::world::*;

const PAIR: [(&str, f64); 1] = [("ab", 2.0)];

fn delivered_share(report: &Value) -> Value {
    let mbit = |field: &str| report["run"]["traffic"][field].as_f64().unwrap();
    json!(mbit("delivered_mbit") / mbit("sent_mbit"))
}

#[test]
fn data_loss_spares_control_packets_and_the_way_back() {
    let flows =
        json!([{"from": "a", "to": "b", "rate_mbit": 0.1}, {"from": "b", "to": "a", "rate_mbit": 0.3}]);
    for daemon in ["babeld-fast", "neap", "neap --encrypted"] {
        // The daemons converge, so their own messages have crossed the hole.
        let report =
            World::new(2, &PAIR, flows.clone(), json!([])).with(0, json!({"data_loss": 1})).play(daemon, &[]);
        assert_within(&delivered_share(&report), "", 0.7, 0.8);
    }
}

#[test]
fn a_size_limit_stops_only_the_flow_of_large_packets() {
    let flows = json!([
        {"from": "a", "to": "b", "rate_mbit": 0.1, "packet_bytes": 1200},
        {"from": "a", "to": "b", "rate_mbit": 0.1, "packet_bytes": 100},
    ]);
    let events = json!([{"at_s": 1, "do": "set", "a": "a", "b": "b", "max_bytes": 400}]);
    let report = World::new(4, &PAIR, flows, events).play("babeld-fast", &[]);
    assert_within(&delivered_share(&report), "", 0.58, 0.67);
    assert_within(&report, "/run/traffic/sent_pps", 125.0, 140.0);
}

#[test]
fn a_policer_drops_without_queueing_and_cross_traffic_is_scaled_with_the_rest() {
    // Even arrivals would fall into step with the full queue, and win a quarter to a half of it by their phase.
    let flows = json!([{"from": "a", "to": "b", "rate_mbit": 40, "arrivals": "random"}]);
    let play = |fields| {
        World::new(3, &PAIR, flows.clone(), json!([]))
            .with(0, fields)
            .play("babeld-fast --scale 0.05", &PINNED[..1])
    };
    let policed = play(json!({"policed": true}));
    assert_within(&delivered_share(&policed), "", 0.4, 0.6);
    assert_within(&policed, "/last_minute/excess_ms/p50", 0.0, 40.0);
    let crossed = play(json!({"cross_mbit": 40}));
    assert_within(&delivered_share(&crossed), "", 0.17, 0.35);
    assert_within(&crossed, "/last_minute/excess_ms/p50", 80.0, 160.0);
}

#[test]
fn tunnels_on_one_uplink_share_its_rate_and_must_be_on_one_machine() {
    let flows = json!([{"from": "a", "to": "b", "rate_mbit": 18}, {"from": "c", "to": "d", "rate_mbit": 18}]);
    let uplink = || json!({"uplink": "port"});
    let world = World::new(3, &CHAIN, flows, json!([])).with(0, uplink()).with(2, uplink());
    assert_within(&delivered_share(&world.play("babeld-fast --scale 0.05", &PINNED)), "", 0.45, 0.62);

    let machines = machines(4);
    let parts: Vec<_> =
        (1..=4).map(|part| world.start("babeld-fast --scale 0.05", &[], &machines, part)).collect();
    for (code, said) in parts.into_iter().map(finish) {
        assert!(code == Some(2) && said.contains("uplink \"port\""), "{said}");
    }
}

#[test]
fn random_arrivals_keep_the_rate_and_queue_where_even_ones_do_not() {
    for (arrivals, least_ms, most_ms) in [("even", 0.0, 15.0), ("random", 20.0, 200.0)] {
        let flows =
            json!([{"from": "a", "to": "b", "rate_mbit": 0.04, "packet_bytes": 100, "arrivals": arrivals}]);
        let narrow = json!({"rate_mbit": 0.05, "buffer_ms": 1000});
        let report = World::new(5, &PAIR, flows, json!([])).with(0, narrow).play("babeld-fast", &[]);
        assert_within(&report, "/run/traffic/sent_pps", 40.0, 60.0);
        assert_within(&report, "/last_minute/excess_ms/mean", least_ms, most_ms);
    }
}

#[test]
fn a_throttle_holds_packets_up_until_it_ends_and_never_undoes_a_pause() {
    let flows = json!([{"from": "a", "to": "c", "rate_mbit": 0.2, "stop_s": 2}]);
    let events = json!([
        {"at_s": 0, "do": "throttle", "node": "b", "run_ms": 20, "period_ms": 100},
        {"at_s": 2.5, "do": "pause", "node": "b"},
        {"at_s": 5.05, "do": "resume", "node": "b"},
        {"at_s": 5.05, "do": "throttle", "node": "b", "run_ms": 100, "period_ms": 100},
    ]);
    let stopped = "for i in $(seq 10); do grep -l '(neap) T' /proc/[0-9]*/stat; sleep 0.03; done | wc -l";
    let commands = [format!("sleep 3; {stopped} > paused"), format!("sleep 5.6; {stopped} > free")];
    let world = World::new(8, &CHAIN[..2], flows, events);
    let report = world.play("neap --no-kernel-relay", &[("a", &commands[0]), ("a", &commands[1])]);
    // Half of the packets wait for 30 ms or more.
    assert_within(&report, "/last_minute/excess_ms/p50", 20.0, 70.0);
    assert_eq!([world.read("paused"), world.read("free")], ["10\n", "0\n"]);
}

#[test]
fn flows_that_come_and_go_send_only_while_they_run() {
    let session = |index| {
        let start = f64::from(index) / 1000.0;
        json!({"from": "a", "to": "b", "rate_mbit": 0.008, "packet_bytes": 100, "start_s": start, "stop_s": start + 0.5})
    };
    let report = World::new(4, &PAIR, (0..2000).map(session).collect(), json!([])).play("neap", &[]);
    assert_within(&report, "/run/traffic/sent_pps", 2499.0, 2501.0);
    assert_within(&delivered_share(&report), "", 0.9, 1.0);
}

#[test]
fn jumbo_packets_cross_whole_and_a_slow_relays_delay_is_put_down_to_hosts() {
    let flows = json!([{"from": "a", "to": "d", "rate_mbit": 2, "arrivals": "random"}]);
    let throttle = json!([{"at_s": 0.1, "do": "throttle", "node": "b", "run_ms": 20, "period_ms": 100}]);
    let report =
        World::new(5, &CHAIN, flows, throttle).play("neap --packet-bytes 8960 --no-kernel-relay", &[]);
    assert_eq!(report["run"]["traffic"]["packet_bytes"], 8960);
    assert_within(&report, "/run/traffic/delivered_mbit", 1.0, 3.0);
    assert_within(&report, "/run/excess_ms/path/max", 0.0, 0.01);
    // Four packets in five wait, for 40 ms on average.
    assert_within(&report, "/run/excess_ms/hosts/mean", 10.0, f64::MAX);
    let mean = |part: &str| report["run"]["excess_ms"][part]["mean"].as_f64().unwrap();
    let sum: f64 = ["path", "sending", "queues", "hosts"].map(mean).iter().sum();
    assert_within(&report, "/last_minute/excess_ms/mean", 0.8 * sum, 1.2 * sum);
}

#[test]
fn a_flow_leaves_the_one_of_two_tunnels_that_is_cut() {
    let flows = json!([{"from": "a", "to": "b", "rate_mbit": 0.2}]);
    let events = json!([{"at_s": 3, "do": "cut", "a": "a", "b": "b", "tunnel": "fast"}]);
    for daemon in ["neap", "neap --encrypted"] {
        let world = World::new(8, &[("ab", 40.0), ("ba", 2.0)], flows.clone(), events.clone());
        let report = world.with(1, json!({"name": "fast"})).play(daemon, &[]);
        assert_within(&report, "/outage_s/max", 0.01, 4.0);
        assert_within(&report, "/revisits", 0.0, 0.0);
    }
}
