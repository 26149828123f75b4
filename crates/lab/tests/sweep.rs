//! `neap-lab sweep`, on a network whose answers can be worked out by hand.

use std::fs;
use std::process::{Command, Output};

use serde_json::{Value, json};

/// West sends 60 Mbit/s to east directly. The way round by south is 10 ms longer, and takes only 40. The island sends
/// 10 to east, and hangs on south alone. North's 30 to west have a way round that has room, and is 7 ms longer.
fn scenario() -> Value {
    let node = |name: &str, site: &str| json!({"name": name, "site": site});
    let tunnel =
        |a: &str, b: &str, ms: f64, mbit: f64| json!({"a": a, "b": b, "delay_ms": ms, "rate_mbit": mbit});
    let flows = |from: &str, to: &str, count| vec![json!({"from": from, "to": to, "rate_mbit": 2.0}); count];
    let flows = [flows("west", "east", 30), flows("island", "east", 5), flows("north", "west", 15)].concat();
    json!({
        "name": "by hand",
        "duration_s": 5,
        "nodes": [node("west", "w"), node("north", "w"), node("inner", "w"), node("east", "e"), node("south", "s"), node("island", "i")],
        "tunnels": [
            tunnel("west", "east", 10.0, 100.0),
            {"a": "west", "b": "south", "delay_ms": 10, "rate_mbit": 40, "guessed": true, "seen_mbit": [35, 35]},
            tunnel("south", "east", 10.0, 1000.0),
            tunnel("island", "south", 5.0, 1000.0),
            tunnel("north", "west", 1.0, 1000.0),
            tunnel("north", "inner", 4.0, 1000.0),
            tunnel("inner", "west", 4.0, 1000.0),
        ],
        "flows": flows,
        "events": [{"at_s": 1, "do": "kill", "node": "south"}],
    })
}

fn sweep(scenario: &Value, options: &[&str]) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, scenario.to_string()).unwrap();
    Command::new(env!("CARGO_BIN_EXE_neap-lab")).arg("sweep").arg(file.path()).args(options).output().unwrap()
}

fn ranking(options: &[&str]) -> Vec<Value> {
    serde_json::from_slice(&sweep(&scenario(), &[options, &["--json"]].concat()).stdout).unwrap()
}

#[track_caller]
fn assert_near(value: &Value, expected: f64) {
    assert!(
        (value.as_f64().unwrap() - expected).abs() <= 0.05 * expected + 1e-4,
        "{value} is not {expected}"
    );
}

#[test]
fn tunnels_rank_by_loss_and_then_by_delay() {
    let harms = ranking(&[]);
    assert_eq!(harms.len(), 8);
    for (harm, (name, loss)) in harms.iter().zip([("west - east", 0.2), ("island - south", 0.1)]) {
        assert_eq!(harm["failure"], name);
        assert_near(&harm["loss"], loss);
    }
    assert_eq!(harms[0]["guessed"], json!(["west - south"]));
    assert_eq!(harms[1]["guessed"], json!([]));
    let (longer, shorter) = (&harms[2], &harms[3]);
    assert_eq!([&longer["failure"], &shorter["failure"]], ["south - east", "north - west"]);
    assert_near(&longer["added_ms"]["max"], 10.0);
    assert_near(&shorter["added_ms"]["p99"], 7.0);
    assert_near(&shorter["loss"], 0.0);
    assert_eq!(shorter["slower_flows"], 15);
}

#[test]
fn a_failed_node_or_site_is_not_charged_with_its_own_flows() {
    for (kind, name) in [("nodes", "south"), ("sites", "s")] {
        let harms = ranking(&["--fail", kind]);
        assert_eq!(harms[0]["failure"], name);
        assert_near(&harms[0]["carried_mbit"], 10.0);
        assert_near(&harms[0]["loss"], 0.1);
        assert_near(&harms[1]["loss"], 0.0);
    }
}

#[test]
fn the_busiest_are_tried_at_the_load_that_is_asked_for() {
    let table = String::from_utf8(sweep(&scenario(), &["--busiest", "1", "--load", "0.5"]).stdout).unwrap();
    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    assert_eq!(rows[1][..6], ["west", "-", "east", "30.0", "Mbit/s", "0.00%"]);
    assert_eq!((rows.len(), rows[2][0]), (3, "(nothing)"));
}

#[test]
fn a_scenario_without_traffic_is_refused() {
    let mut idle = scenario();
    idle["flows"] = json!([]);
    let output = sweep(&idle, &[]);
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no flow runs at time 0"));
}

#[test]
fn a_run_that_ends_once_it_has_settled_finds_what_a_long_one_does() {
    let [short, long] = [&[][..], &["--duration", "30"]].map(ranking);
    for (short, long) in short.iter().zip(&long).take(4) {
        assert_eq!(short["failure"], long["failure"]);
        assert_near(&short["loss"], long["loss"].as_f64().unwrap());
        assert_near(&short["added_ms"]["p99"], long["added_ms"]["p99"].as_f64().unwrap());
    }
    assert_eq!([&short[0]["played_s"], &long[3]["played_s"]], [15.0, 30.0], "lasting loss is played whole");
    assert!(short[3]["played_s"].as_f64() < Some(6.0), "{}", short[3]);
}

#[test]
fn one_of_several_tunnels_between_two_nodes_fails_by_itself() {
    let mut scenario = scenario();
    let spare = json!({"a": "west", "b": "east", "name": "spare", "delay_ms": 12, "rate_mbit": 100});
    scenario["tunnels"].as_array_mut().unwrap().push(spare);
    let harms: Vec<Value> = serde_json::from_slice(&sweep(&scenario, &["--json"]).stdout).unwrap();
    let added = |name| &harms.iter().find(|it| it["failure"] == name).unwrap()["added_ms"]["max"];
    assert_near(added("west - east"), 2.0);
    assert_near(added("west - east (spare)"), 0.0);
}

#[test]
fn a_loss_that_rests_on_a_guess_is_never_given_as_none() {
    let row = |seen: Value, options: &[&str]| {
        let mut scenario = scenario();
        (scenario["tunnels"][1]["rate_mbit"], scenario["tunnels"][1]["seen_mbit"]) = (json!(1000), seen);
        let [table, json] = [&[][..], &["--json"]].map(|more| {
            let options = [&["--busiest", "1", "--seeds", "1"], options, more].concat();
            String::from_utf8(sweep(&scenario, &options).stdout).unwrap()
        });
        let row = serde_json::from_str::<Vec<Value>>(&json).unwrap().remove(0);
        assert_eq!(row["failure"], "west - east");
        (table.lines().nth(1).unwrap().split_whitespace().nth(5).unwrap().to_owned(), row)
    };
    for seen in [json!(null), json!([30, null])] {
        let (shown, row) = row(seen, &[]);
        assert_eq!((shown.as_str(), &row["loss"]), ("unknown", &Value::Null));
        assert_eq!([&row["guesses"][0]["from"], &row["guesses"][0]["to"]], ["west", "south"]);
        assert_near(&row["guesses"][0]["mbit"], 60.0);
    }
    for seen in [json!([80, 0]), json!([null, 0])] {
        assert_eq!(row(seen, &[]).0, "0.00%");
    }
    assert_eq!(row(json!([80, 0]), &["--load", "1.4"]).0, "unknown");
}

#[test]
fn a_loss_in_a_tunnel_that_is_guessed_to_carry_just_what_was_seen_rests_on_that_guess() {
    let mut scenario = scenario();
    scenario["tunnels"][1]["seen_mbit"] = json!([40, 0]);
    let output = sweep(&scenario, &["--busiest", "1", "--seeds", "1", "--json"]);
    let row = serde_json::from_slice::<Vec<Value>>(&output.stdout).unwrap().remove(0);
    assert_eq!(row["guessed"], json!(["west - south"]));
    // A measurement up to this rate must be able to show more than has been seen.
    assert!(row["guesses"][0]["mbit"].as_f64().unwrap() > 60.0, "{row}");
}
