//! `generate`, `search` and `page`, as a user runs them.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use neap_judge::{Delays, Judge, Mode, Setup, TunnelSample};
use neap_scenario::{SECOND, Scenario};
use serde_json::Value;

fn lab(folder: &Path, arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_neap-lab"))
        .current_dir(folder)
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

#[test]
fn generate_writes_a_scenario_or_names_the_bad_option() {
    let folder = tempfile::tempdir().unwrap();
    assert!(lab(folder.path(), "generate provider --nodes 12 --faults 2 --out s.json").status.success());
    assert_eq!(Scenario::load(folder.path().join("s.json")).unwrap().nodes.len(), 12);
    let refused = lab(folder.path(), "generate herd --roads 0");
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("--roads: 0 is out of range"));
}

#[test]
fn the_search_gives_a_json_line_for_each_failed_seed_and_one_of_totals() {
    let output = lab(Path::new("."), "search --seeds 0..12 --json");
    let lines = String::from_utf8(output.stdout).unwrap();
    let mut lines: Vec<serde_json::Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    let totals = &lines.pop().unwrap()["totals"];
    assert_eq!((&totals["tried"], &totals["kept"]["loop_freedom"]), (&12.into(), &12.into()));
    assert_eq!(totals["failed"], lines.len());
    for kind in ["swings", "flaps", "dark", "slow", "stuck"] {
        let count: u64 = lines.iter().map(|line| line["severe"][kind].as_u64().unwrap()).sum();
        assert_eq!(totals["severe"][kind]["count"], count);
    }
    assert_eq!(output.status.success(), lines.is_empty());
}

#[test]
fn hostile_names_stay_text_in_pages_and_pictures() {
    let text = r#"{"name": "</title><img src=x>", "duration_s": 5, "nodes": [{"name": "<img src=y>"}, {"name": "b"}],
        "tunnels": [{"a": "<img src=y>", "b": "b", "delay_ms": 1, "rate_mbit": 1}],
        "events": [{"at_s": 2, "do": "kill", "node": "<img src=y>"}]}"#;
    let scenario = Scenario::from_json(text).unwrap();
    let setup = Setup {
        mode: Mode::Sim,
        subject: "<img>".into(),
        seed: 0,
        packet_bytes: 0,
        sees_tables: true,
        delays: Delays::OneWay,
    };
    let mut judge = Judge::new(&scenario, setup);
    judge.tunnel_sample(TunnelSample { dir: 0, at: 0, span: SECOND, offered_bits: 1e5, queue_delay: 0 });
    judge.node_started(0, 0);
    judge.offered_transit(0, 0);
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("r.json"), serde_json::to_string(&judge.finish()).unwrap()).unwrap();
    for out in ["page.html", "plots.svg"] {
        assert!(lab(folder.path(), &format!("page r.json r.json --out {out}")).status.success());
        let written = fs::read_to_string(folder.path().join(out)).unwrap();
        assert!(written.contains("&lt;img src=y&gt;") && !written.contains("<img"), "{out}");
    }
    assert_eq!(lab(folder.path(), "page r.json --out ./r.json").status.code(), Some(2));
}

/// Whether all that `old` says is still in `new`.
fn is_kept(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Object(old), _) => old.iter().all(|(key, value)| is_kept(value, &new[key])),
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(a, b)| is_kept(a, b))
        }
        _ => old == new,
    }
}

#[test]
fn every_releases_scenario_plays_and_its_report_opens_whole() {
    let [first, ..] = ["1788d2f", "723cb1e", "0d14617", "6485eab", "d18e2f61"].map(play_and_open);
    assert_eq!(first.severe, None, "what was not counted must not read as none found");
}

fn play_and_open(release: &str) -> neap_judge::Report {
    let (folder, released) = (tempfile::tempdir().unwrap(), Path::new("tests/released").join(release));
    for name in ["scenario.json", "report.json"] {
        fs::copy(released.join(name), folder.path().join(name)).unwrap();
    }
    assert!(lab(folder.path(), "sim scenario.json --report new.json").status.success());
    assert!(lab(folder.path(), "page report.json new.json --out page.html").status.success());
    let stored = fs::read_to_string(released.join("report.json")).unwrap();
    let report: neap_judge::Report = serde_json::from_str(&stored).unwrap();
    let [old, new] =
        [stored, serde_json::to_string(&report).unwrap()].map(|text| serde_json::from_str(&text).unwrap());
    assert!(is_kept(&old, &new), "{release}");
    report
}
