//! Reading, validating and generating scenario files.

use std::io::Write;

use flate2::{Compression, write::GzEncoder};
use neap_scenario::file::ScenarioFile;
use neap_scenario::generate::{Herd, Provider, Sessions};
use neap_scenario::*;
use serde_json::{Value, json};

fn triangle() -> Value {
    json!({
        "name": "triangle", "duration_s": 100,
        "nodes": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
        "tunnels": [
            {"a": "a", "b": "b", "delay_ms": 5, "rate_mbit": 100},
            {"a": "b", "b": "c", "delay_ms": 2, "delay_back_ms": 3, "rate_mbit": 100},
            {"a": "a", "b": "c", "delay_ms": 20, "rate_mbit": 100}
        ],
        "flows": [{"from": "a", "to": "c", "rate_mbit": 1}],
        "events": []
    })
}

fn with(pointer: &str, value: Value) -> Result<Scenario, Error> {
    let mut file = triangle();
    let (parent, key) = pointer.rsplit_once('/').unwrap();
    file.pointer_mut(parent).unwrap()[key] = value;
    Scenario::from_json(&file.to_string())
}

#[test]
fn gzip_a_byte_order_mark_and_crlf_read_like_a_plain_file() {
    let text = format!("\u{feff}{:#}", triangle()).replace('\n', "\r\n");
    let file = tempfile::NamedTempFile::new().unwrap();
    GzEncoder::new(&file, Compression::fast()).write_all(text.as_bytes()).unwrap();
    assert_eq!(Scenario::load(file.path()).unwrap(), Scenario::from_json(&triangle().to_string()).unwrap());
}

#[test]
fn endless_input_is_refused_by_name() {
    let error = Scenario::load("/dev/zero").unwrap_err().to_string();
    assert!(error.starts_with("/dev/zero: is over 128 MiB"), "{error}");
}

#[test]
fn errors_name_the_field_and_the_remedy() {
    let event = |fields: Value| json!([{"at_s": 9, "do": "mend", "a": "a", "b": "b"}, fields]);
    for (pointer, value, field, words) in [
        ("/format", json!(2), "format", "later neap-lab"),
        ("/nodes", json!(vec![json!({"name": "n"}); 10_001]), "nodes", "at most 10000"),
        ("/nodes/1/name", json!("a"), "nodes[1].name", "rename"),
        ("/tunnels/1/delay", json!(1), "tunnels[1].delay", "`delay_ms`"),
        ("/tunnels/1/delay_ms", json!("7"), "tunnels[1].delay_ms", "invalid type"),
        ("/tunnels/1/loss", json!(5), "tunnels[1].loss", "use 0 to 1"),
        ("/tunnels/1/b", json!("a"), "tunnels[1].b", "tunnels[0] already joins"),
        ("/tunnels/1/data_loss", json!(-1), "tunnels[1].data_loss", "use 0 to 1"),
        ("/tunnels/1/max_bytes", json!(0), "tunnels[1].max_bytes", "use 28 to 65535"),
        ("/tunnels/1/uplink_back", json!(""), "tunnels[1].uplink_back", "1 to 255 bytes"),
        (
            "/possible",
            json!([{"a": "a", "b": "z", "delay_ms": 1, "rate_mbit": 1}]),
            "possible[0].b",
            "no node",
        ),
        ("/discover", json!({"most": 3}), "discover", "goes with `possible`"),
        ("/flows/0/metered", json!("soon"), "flows[0].metered", "such as \"10ms\""),
        ("/flows/0/within", json!(["eu"]), "flows[0].within", "no node has the tag"),
        ("/flows/0/off_ms", json!(100), "flows[0].on_ms", "give both"),
        ("/flows/0/arrivals", json!("bursty"), "flows[0].arrivals", "`random`"),
        ("/flows/0/packet_bytes", json!(70_000), "flows[0].packet_bytes", "use 28 to 65535"),
        (
            "/flows",
            json!([{"from": "a", "to": "b", "rate_mbit": 1, "kind": "bulk", "packet_bytes": 100}]),
            "flows[0].packet_bytes",
            "steady",
        ),
        (
            "/events",
            event(json!({"at_s": 1, "do": "throttle", "node": "a"})),
            "events[1].period_ms",
            "missing",
        ),
        (
            "/events",
            event(json!({"at_s": 1, "do": "throttle", "node": "a", "run_ms": 11, "period_ms": 10})),
            "events[1].run_ms",
            "to 10",
        ),
        ("/flows/0/to", json!("z"), "flows[0].to", "no node is named \"z\""),
        ("/flows/0/stop_s", json!(0), "flows[0].stop_s", "later"),
        ("/events", event(json!({"at_s": 1, "do": "kill"})), "events[1].node", "missing"),
        ("/events", event(json!({"at_s": 1, "do": "boom"})), "events[1].do", "`kill`"),
        ("/events", event(json!({"at_s": 1, "do": "start", "node": "a"})), "events[1].do", "first"),
        (
            "/events",
            event(json!({"at_s": 1, "do": "kill", "node": "a", "loss": 1})),
            "events[1].loss",
            "remove",
        ),
    ] {
        let error = with(pointer, value).unwrap_err();
        assert!(error.field == field && error.problem.contains(words), "{pointer}: {error}");
    }
}

#[test]
fn set_moves_the_way_back_only_if_it_was_never_given() {
    let events = json!([
        {"at_s": 1, "do": "set", "a": "a", "b": "b", "delay_ms": 50},
        {"at_s": 1, "do": "set", "a": "c", "b": "b", "delay_ms": 30, "rate_mbit": 10}
    ]);
    let scenario = with("/events", events).unwrap().scaled(0.5);
    let network = Network::at(&scenario, SECOND);
    assert_eq!([0, 1, 2, 3].map(|dir| network.params(dir).delay / MILLISECOND), [50, 50, 2, 30]);
    assert_eq!([0, 2].map(|dir| network.params(dir).rate_bps), [50e6, 5e6]);
    assert_eq!(scenario.flows[0].rate_bps, 0.5e6);
}

#[test]
fn faults_of_one_direction_follow_the_event_s_own_a_and_b() {
    let events = json!([
        {"at_s": 1, "do": "set", "a": "b", "b": "a", "data_loss": 0.5, "cross_mbit": 40, "max_bytes": 400,
         "policed": true, "uplink": "port"},
        {"at_s": 2, "do": "set", "a": "a", "b": "b", "max_bytes": null, "uplink_back": null}
    ]);
    let scenario = with("/events", events).unwrap().scaled(0.5);
    let plain = Params { policed: true, ..Params::new(5 * MILLISECOND, 50e6) };
    let back = Params { data_loss: 0.5, cross_bps: 20e6, ..plain };
    let both = |s| [0, 1].map(|dir| *Network::at(&scenario, s * SECOND).params(dir));
    let max_bytes = Some(400);
    assert_eq!(both(1), [Params { max_bytes, ..plain }, Params { max_bytes, uplink: Some(0), ..back }]);
    assert_eq!(both(2), [plain, back]);
    assert_eq!([400, 401].map(|bytes| both(1)[1].loss_of_data(bytes)), [0.5, 1.0]);
}

#[test]
fn the_directions_of_an_uplink_share_a_queue_and_must_agree_after_each_moment() {
    let mut file = triangle();
    file["tunnels"][0]["uplink"] = json!("port");
    file["tunnels"][2]["uplink"] = json!("port");
    let slow = |b| json!({"at_s": 1, "do": "set", "a": "a", "b": b, "rate_mbit": 10});
    file["events"] = json!([slow("b"), slow("c")]);
    let scenario = Scenario::from_json(&file.to_string()).unwrap();
    assert_eq!([0, 1, 4].map(|dir| Network::new(&scenario).queue(dir)), [6, 1, 6]);

    file["events"] = json!([slow("c")]);
    assert_eq!(Scenario::from_json(&file.to_string()).unwrap_err().field, "events[0].uplink");
    file["tunnels"][2]["buffer_ms"] = json!(5);
    let error = Scenario::from_json(&file.to_string()).unwrap_err();
    assert!(error.field == "tunnels[2].uplink" && error.problem.contains("tunnels[0]"), "{error}");
}

#[test]
fn a_throttle_lasts_until_one_with_equal_times() {
    let throttle = |at_s, run_ms| json!({"at_s": at_s, "do": "throttle", "node": "b", "run_ms": run_ms, "period_ms": 100});
    let scenario = with("/events", json!([throttle(1, 20), throttle(2, 100)])).unwrap();
    let [during, after] = [1, 2].map(|s| Network::at(&scenario, s * SECOND).throttle(1));
    let waits = [0, 19, 20, 99, 100].map(|ms| during.unwrap().wait(ms * MILLISECOND) / MILLISECOND);
    assert_eq!((waits, during.unwrap().mean_wait(), after), ([0, 0, 80, 1, 0], 32 * MILLISECOND, None));
}

#[test]
fn paths_avoid_one_way_cuts_and_paused_nodes() {
    let events = json!([
        {"at_s": 2, "do": "pause", "node": "c"},
        {"at_s": 1, "do": "cut", "a": "b", "b": "a", "one_way": true}
    ]);
    let scenario = with("/events", events).unwrap();
    let a_to_c = |s| Network::at(&scenario, s * SECOND).fastest_to(2, 0)[0].map(|path| path.0 / MILLISECOND);
    assert_eq!([0, 1, 2].map(a_to_c), [Some(7), Some(20), None]);
    assert_eq!(Network::at(&scenario, 2 * SECOND).components(), [0, 1, 2]);
}

#[test]
fn the_shipped_scenarios_are_valid() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let paths =
        files.map(|file| file.unwrap().path()).filter(|path| path.extension().is_some_and(|e| e == "json"));
    let scenarios: Vec<_> = paths.map(|path| Scenario::load(path).unwrap()).collect();
    assert!(scenarios.iter().any(|scenario| scenario.name == "demo"));
}

fn provider(nodes: usize) -> Provider {
    let (sites, tunnels, flows) = (None, None, None);
    Provider { seed: 7, duration_s: 300.0, nodes, sites, tunnels, flows, load: 1.5, faults: 0, churn: 0.0 }
}

#[test]
fn providers_of_any_size_are_connected_and_repeatable() {
    for nodes in (2..12).chain([30, 200]) {
        for options in [Provider { faults: 7, ..provider(nodes) }, Provider { churn: 3.0, ..provider(nodes) }]
        {
            let file = options.generate().unwrap();
            assert_eq!(file, options.generate().unwrap());
            let scenario = ScenarioFile::parse(&file.to_json()).unwrap().resolve().unwrap();
            assert_eq!((scenario.nodes.len(), scenario.events.len()), (nodes, file.events.len()));
            assert_eq!(Network::at(&scenario, scenario.duration).components(), vec![0; nodes]);
        }
    }
}

#[test]
fn a_provider_has_the_size_and_load_asked_for() {
    let file = Provider { tunnels: Some(150), flows: Some(500), ..provider(40) }.generate().unwrap();
    let scenario = file.resolve().unwrap();
    assert_eq!((scenario.tunnels.len(), scenario.flows.len()), (150, 500));
    let (network, mut loads) = (Network::new(&scenario), vec![0.0; scenario.dirs()]);
    for flow in &scenario.flows {
        let (paths, mut node) = (network.fastest_to(flow.to, 0), flow.from);
        while let Some((_, dir)) = paths[node] {
            loads[dir] += flow.rate_bps / network.params(dir).rate_bps;
            node = scenario.ends(dir).1;
        }
    }
    assert!((loads.into_iter().fold(0.0, f64::max) - 1.5).abs() < 0.01);
    assert_eq!(Provider { tunnels: Some(3), ..provider(40) }.generate().unwrap_err().field, "--tunnels");
}

#[test]
fn a_herd_starts_on_the_tunnel_that_is_cut() {
    let herd = Herd { seed: 1, duration_s: 100.0, senders: 20, roads: 4, flows: 100, load: 0.6 };
    let scenario = herd.generate().unwrap().resolve().unwrap();
    let delay = |at, flow: &Flow| Network::at(&scenario, at).fastest_to(flow.to, 0)[flow.from].unwrap().0;
    assert!(scenario.flows.iter().all(|flow| delay(0, flow) < delay(scenario.duration, flow)));
    assert_eq!(scenario.flows.iter().map(|flow| flow.rate_bps).sum::<f64>(), 2.4e9);
}

#[test]
fn sessions_keep_the_load_from_the_start_and_too_many_are_refused() {
    let mut file = Herd { seed: 1, duration_s: 100.0, senders: 20, roads: 4, flows: 2000, load: 0.6 }
        .generate()
        .unwrap();
    let sessions = |mean_s| Sessions { seed: 1, duration_s: 100.0, mean_s }.of(&file.flows);
    assert_eq!(sessions(0.1).unwrap_err().field, "--sessions");
    file.flows = sessions(10.0).unwrap();
    let flows = file.resolve().unwrap().flows;
    assert!((16_000..19_000).contains(&flows.len()), "{}", flows.len());
    for at in [0, 3, 50, 99].map(|s| s * SECOND) {
        let bps: f64 = flows.iter().filter(|flow| flow.runs_at(at)).map(|flow| flow.rate_bps).sum();
        assert!((bps / 2.4e9 - 1.0).abs() < 0.04, "{bps} at {at}");
    }
}

#[test]
fn several_tunnels_between_two_nodes_need_names_and_an_event_names_its_own() {
    let read = |names: &[Option<&str>], cut: Option<&str>| {
        let tunnel = |name| json!({"a": "a", "b": "b", "name": name, "delay_ms": 1, "rate_mbit": 1});
        let file = json!({
            "name": "t", "duration_s": 9, "nodes": [{"name": "a"}, {"name": "b"}],
            "tunnels": names.iter().map(tunnel).collect::<Vec<_>>(),
            "events": [{"at_s": 1, "do": "cut", "a": "b", "b": "a", "tunnel": cut}],
        });
        let scenario = Scenario::from_json(&file.to_string()).map_err(|error| error.field)?;
        Ok::<_, String>(scenario.describe(&scenario.events[0].action))
    };
    assert_eq!(read(&[None, Some("x")], Some("x")), Ok("cut b - a (x)".into()));
    assert_eq!(read(&[Some("x"), None], None), Ok("cut b - a".into()));
    assert_eq!(read(&[Some("x"), Some("y")], None), Err("events[0].tunnel".into()));
    assert_eq!(read(&[Some("x"), Some("x")], None), Err("tunnels[1].name".into()));
    let many: Vec<_> = (0..300).map(|number| number.to_string()).collect();
    let many: Vec<_> = many.iter().map(|name| Some(name.as_str())).collect();
    assert_eq!(read(&many, Some("0")), Err("tunnels[64].b".into()));
}

#[test]
fn a_restless_tunnel_is_read_scaled_calmed_and_checked() {
    let set = |fields: Value| {
        let mut event = json!({"at_s": 1, "do": "set", "a": "a", "b": "b"});
        event.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        event
    };
    let restless =
        set(json!({"max_pps": 900, "rate_swing": 3, "swing_ms": 500, "loss_burst_ms": 40, "cross_flows": 2}));
    let calm = set(
        json!({"at_s": 2, "max_pps": null, "rate_swing": 1, "swing_ms": 2000, "loss_burst_ms": 0, "cross_flows": 0}),
    );
    let scenario = with("/events", json!([restless, calm])).unwrap().scaled(0.5);
    let both = |s| [0, 1].map(|dir| *Network::at(&scenario, s * SECOND).params(dir));
    let (swing_period, loss_burst) = (500 * MILLISECOND, 40 * MILLISECOND);
    let back = Params { max_pps: 450.0, rate_swing: 3.0, swing_period, loss_burst, ..both(0)[1] };
    assert_eq!([both(1), both(2)], [[Params { cross_flows: 2, ..back }, back], both(0)]);
    assert_eq!(scenario.check_real().unwrap_err().field, "cross_flows");

    for (field, bad) in
        [("max_pps", 0), ("rate_swing", 0), ("swing_ms", 1), ("loss_burst_ms", -1), ("cross_flows", 5000)]
    {
        assert_eq!(
            with("/events", json!([set(json!({field: bad}))])).unwrap_err().field,
            format!("events[0].{field}")
        );
    }
}

#[test]
fn hosts_are_read_written_and_checked() {
    let read = |host: Value, name: &str| {
        let mut file = triangle();
        (file["hosts"], file["nodes"][1]["host"]) = (json!([{"name": "box", "cores": 1}, host]), json!(name));
        let file = file::ScenarioFile::parse(&file.to_string()).map_err(|error| error.field)?;
        assert_eq!(file::ScenarioFile::parse(&file.to_json()).unwrap().hosts, file.hosts);
        file.resolve().map_err(|error| error.field)
    };
    let host = json!({"name": "big", "cores": 8, "stall_ms": 20, "busy": [{"loops": 3, "start_s": 1}]});
    let scenario = read(host, "big").unwrap();
    let busy = vec![Busy { loops: 3, during: SECOND..Nanos::MAX }];
    let expected = Host { cores: 8, speed: 1.0, stall: 20 * MILLISECOND, stall_gap: 10 * SECOND, busy };
    assert_eq!(scenario.hosts[1], expected);
    assert!(scenario.nodes.iter().map(|node| node.host).eq([None, Some(1), None]));
    assert_eq!(scenario.check_real().unwrap_err().field, "hosts");

    let backwards = json!([{"loops": 1, "start_s": 2, "stop_s": 1}]);
    for (host, name, field) in [
        (json!({"name": "big", "cores": 1}), "other", "nodes[1].host"),
        (json!({"name": "box", "cores": 1}), "box", "hosts[1].name"),
        (json!({"name": "big", "cores": 0}), "big", "hosts[1].cores"),
        (json!({"name": "big", "cores": 1, "speed": 0}), "big", "hosts[1].speed"),
        (json!({"name": "big", "cores": 1, "stall_every_s": 0}), "big", "hosts[1].stall_every_s"),
        (json!({"name": "big", "cores": 1, "busy": backwards}), "big", "hosts[1].busy[0].stop_s"),
    ] {
        assert_eq!(read(host, name).unwrap_err(), field);
    }
}
