//! Tunnels that the nodes open and close by themselves.

use neap_judge::report::Found;
use neap_scenario::Scenario;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::swings::times_of;
use crate::{flow, run, tunnel};

/// Each of the `spokes` has a tunnel of 20 ms to a hub. A node's site is its name up to a hyphen, and is a mesh.
fn star(duration_s: u32, spokes: &[&str], possible: &[(&str, &str, u32)]) -> Value {
    let site = |name: &str| name.split('-').next().unwrap().to_owned();
    let nodes = Vec::from_iter(spokes.iter().chain(&["hub"]).map(|it| json!({"name": it, "site": site(it)})));
    let mut tunnels = Vec::from_iter(spokes.iter().map(|it| tunnel(it, "hub", 20)));
    for (at, a) in spokes.iter().enumerate() {
        tunnels.extend(spokes[..at].iter().filter(|b| site(a) == site(b)).map(|b| tunnel(a, b, 0)));
    }
    let possible = Vec::from_iter(possible.iter().map(|&(a, b, ms)| tunnel(a, b, ms)));
    json!({"name": "star", "seed": 1, "duration_s": duration_s, "nodes": nodes, "tunnels": tunnels, "possible": possible})
}

fn resolve(file: &Value) -> Scenario {
    Scenario::from_json(&file.to_string()).unwrap()
}

fn found(file: &Value) -> Found {
    run(&resolve(file)).found.unwrap()
}

fn set(at_s: f64, a: &str, b: &str, delay_ms: u32) -> Value {
    json!({"at_s": at_s, "do": "set", "a": a, "b": b, "delay_ms": delay_ms, "delay_back_ms": delay_ms})
}

#[test]
fn a_scattered_fleet_comes_near_the_full_mesh_with_a_part_of_it_under_load_and_faults() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let places: [[f64; 2]; 16] =
        std::array::from_fn(|_| [rng.random_range(0.0..70.0), rng.random_range(0.0..15.0)]);
    let (mut tunnels, mut possible, mut flows) = (Vec::new(), Vec::new(), Vec::new());
    for (a, b) in (0..places.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let distance = (places[a][0] - places[b][0]).hypot(places[a][1] - places[b][1]);
        let [from, to] = [a, b].map(|it| format!("n{it}"));
        let entry =
            json!({"a": from, "b": to, "delay_ms": distance * rng.random_range(1.0..1.6), "rate_mbit": 100});
        if b < 2 {
            tunnels.push(entry)
        } else {
            possible.push(entry)
        }
        flows.push(flow(&from, &to, 0.5 / rng.random_range(0.05..1.0)));
    }
    let events = json!([
        {"at_s": 45, "do": "kill", "node": "n0"}, {"at_s": 65, "do": "start", "node": "n0"},
        {"at_s": 80, "do": "stop", "node": "n5"}, {"at_s": 84, "do": "start", "node": "n5"},
    ]);
    let nodes = Vec::from_iter((0..places.len()).map(|it| json!({"name": format!("n{it}")})));
    let report = run(&resolve(&json!({
        "name": "scattered", "duration_s": 290, "nodes": nodes, "tunnels": tunnels, "possible": possible,
        "flows": flows, "events": events,
    })));
    let (found, excess) = (report.found.unwrap(), report.last_minute.excess_over_possible_ms.unwrap());
    assert!(excess.p99 < 5.0 && found.open < found.possible / 2, "{report}");
    assert!(
        found.closed == 0 && found.last_change_s < Some(200.0) && report.last_minute.moves == 0,
        "{report}"
    );
}

#[test]
fn a_route_on_hold_waits_for_it_although_a_tunnel_is_found_further_on() {
    // The flow's route changes at `a` for the tunnel to `z`, and again for the one from `b`, which is slower to be opened.
    let mut file = star(140, &["a", "b", "z"], &[("a", "z", 200), ("b", "z", 200)]);
    file["tunnels"].as_array_mut().unwrap().push(tunnel("a", "b", 1));
    file["flows"] = json!([flow("a", "z", 1.0)]);
    file["events"] = json!([set(1.0, "a", "z", 20), set(45.0, "b", "z", 5)]);
    let scenario = resolve(&file);
    assert_eq!(run(&scenario).found.unwrap().open, 2);
    let moves = times_of(&scenario, 1, ["flow 0", "moved"]);
    assert!(matches!(moves[..], [first, second] if second - first >= 60.0), "{moves:?}");
}

#[test]
fn two_sites_get_a_few_tunnels_however_many_relays_they_have() {
    let names = Vec::from_iter((0..16).map(|it| format!("{}-{}", ["a", "b"][it / 8], it % 8)));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let pairs = Vec::from_iter(names[..8].iter().flat_map(|&a| names[8..].iter().map(move |&b| (a, b, 5))));
    assert!(matches!(found(&star(70, &names, &pairs)).open, 1..=4));
    assert_eq!(found(&star(70, &names, &pairs[..1])).open, 1, "whichever of their paths work");
}

#[test]
fn neither_end_goes_beyond_its_limit_and_leaves_and_those_that_opt_out_get_none() {
    let names = ["a", "b", "c", "d", "leaf", "shy"];
    let pairs = (0..names.len()).flat_map(|a| (0..a).map(move |b| (names[a], names[b], 5)));
    let mut file = star(70, &names, &Vec::from_iter(pairs));
    (file["nodes"][4]["transit"], file["nodes"][5]["discover"]) = (json!(false), json!(false));
    assert_eq!(found(&file).open, 6);
    file["discover"] = json!({"most": 1});
    assert!(matches!(found(&file), Found { open: 1..=2, most_at_a_node: 1, .. }));
    file["discover"] = json!({"least_gain_ms": 36});
    assert_eq!(found(&file).opened, 0);
}

#[test]
fn a_failure_opens_tunnels_only_if_it_lasts() {
    let mut file = star(480, &["a", "b"], &[("a", "b", 9)]);
    file["tunnels"].as_array_mut().unwrap().extend([tunnel("a", "relay", 5), tunnel("relay", "b", 5)]);
    file["nodes"].as_array_mut().unwrap().push(json!({"name": "relay"}));
    file["events"] = json!([{"at_s": 60, "do": "kill", "node": "relay"}]);
    assert!(matches!(found(&file), Found { open: 1, last_change_s: Some(380.0..), .. }));
    file["events"].as_array_mut().unwrap().push(json!({"at_s": 340, "do": "start", "node": "relay"}));
    assert_eq!(found(&file).opened, 0);
}

#[test]
fn a_path_that_is_short_only_for_moments_gets_no_tunnel() {
    let mut file = star(300, &["a", "b"], &[("a", "b", 60)]);
    let moments =
        (0..300).step_by(11).flat_map(|at| [set(at.into(), "a", "b", 5), set(at as f64 + 2.5, "a", "b", 60)]);
    file["events"] = moments.collect();
    assert_eq!(found(&file).opened, 0);
}

#[test]
fn a_tunnel_that_has_long_saved_nothing_is_emptied_and_closed_without_loss() {
    // The way by the hub becomes shorter by less than a route would move for.
    let mut file = star(900, &["a", "b"], &[("a", "b", 30)]);
    file["flows"] = json!([flow("a", "b", 1.0), flow("b", "a", 1.0)]);
    file["events"] =
        json!([{"at_s": 150, "do": "set", "a": "a", "b": "b", "delay_ms": 40.35, "delay_back_ms": 40.35}]);
    let report = run(&resolve(&file));
    let found = report.found.unwrap();
    assert!(matches!(found, Found { opened: 1, closed: 1, last_change_s: Some(750.0..), .. }), "{report}");
    assert_eq!((report.stray_dark_s.count, report.false_downs), (0, Some(0)), "{report}");
}

#[test]
fn found_tunnels_come_back_with_a_node_whatever_its_disk() {
    for (disk, within_s) in [("kept", 1.0), ("empty", 10.0)] {
        for node in ["a", "b"] {
            let mut file = star(100, &["a", "b"], &[("a", "b", 5)]);
            file["events"] = json!([{"at_s": 70, "do": "kill", "node": node}, {"at_s": 80, "do": "start", "node": node, "disk": disk}]);
            let found = found(&file);
            assert!(
                found.open == 1 && found.last_change_s < Some(80.0 + within_s),
                "{disk} {node}: {found:?}"
            );
        }
    }
}
