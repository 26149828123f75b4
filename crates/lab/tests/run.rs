//! `neap-lab run` on real daemons. These need what the lab needs, and babeld, ip, ping, iperf3 and traceroute.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_neap-lab");

/// A scenario in a directory of its own. Only one exists at a time, so that two cores are enough.
struct World {
    directory: TempDir,
    _turn: File,
}

impl World {
    /// Nodes are named by single letters, and a tunnel `"ab"` joins `a` and `b` at 20 Mbit/s.
    fn new(seconds: u32, tunnels: &[(&str, f64)], flows: Value, events: Value) -> Self {
        let turn = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join("lab.lock")).unwrap();
        turn.lock().unwrap();
        let mut names: Vec<char> = tunnels.iter().flat_map(|tunnel| tunnel.0.chars()).collect();
        names.sort_unstable();
        names.dedup();
        let tunnel = |&(ends, delay_ms): &(&str, f64)| json!({"a": ends[..1], "b": ends[1..], "delay_ms": delay_ms, "rate_mbit": 20});
        let scenario = json!({
            "name": "test", "seed": 1, "duration_s": seconds, "flows": flows, "events": events,
            "nodes": names.iter().map(|name| json!({"name": name})).collect::<Value>(),
            "tunnels": tunnels.iter().map(tunnel).collect::<Value>(),
        });
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("scenario.json"), scenario.to_string()).unwrap();
        Self { directory, _turn: turn }
    }

    fn command(&self, daemon: &str) -> Command {
        let built = !daemon.starts_with("neap") || Path::new(LAB).with_file_name("neap").exists();
        assert!(built, "these tests run the daemon: use `cargo test --workspace`, or build it first");
        let mut command = Command::new(LAB);
        command.current_dir(&self.directory);
        command.args(["run", "scenario.json", "--report", "report.json", "--daemon"]).args(daemon.split(' '));
        command
    }

    /// Plays the scenario with commands in its nodes, and returns the report.
    fn play(&self, daemon: &str, commands: &[(&str, &str)]) -> Value {
        let mut lab = self.command(daemon);
        lab.args(commands.iter().flat_map(|&(node, command)| ["--exec", node, command]));
        let output = lab.output().unwrap();
        println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
        let report: Value = serde_json::from_str(&self.read("report.json")).unwrap();
        // How promptly this machine runs the lab is a matter for benchmarks. Nothing else may spoil a run.
        for reason in report["invalid"].as_array().unwrap() {
            assert!(reason.as_str().unwrap().contains("fell behind"), "{reason}");
        }
        report
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.directory.path().join(file)).unwrap()
    }
}

#[track_caller]
fn assert_within(report: &Value, field: &str, low: f64, high: f64) {
    let value = report.pointer(field).and_then(Value::as_f64);
    assert!(
        value.is_some_and(|value| (low..=high).contains(&value)),
        "{field} is {value:?}, not {low} to {high}"
    );
}

const CHAIN: [(&str, f64); 3] = [("ab", 2.0), ("bc", 2.0), ("cd", 2.0)];
const DIAMOND: [(&str, f64); 4] = [("ab", 2.0), ("bd", 2.0), ("ac", 20.0), ("cd", 20.0)];

#[test]
fn everyday_tools_work_across_hops_in_both_ip_versions() {
    let world = World::new(12, &CHAIN, json!([]), json!([]));
    let tools = |version: u8| {
        format!(
            "ping -{version} -c 3 -i 0.2 d > ping{version} && traceroute -{version} -q 1 d > trace{version} && \
             iperf3 -{version} -c d -p 520{version} -t 1 -J > iperf{version}"
        )
    };
    let report = world.play(
        "neap",
        &[("a", &tools(4)), ("a", &tools(6)), ("d", "iperf3 -s -1 -p 5204"), ("d", "iperf3 -s -1 -p 5206")],
    );
    for (command, version) in [4, 6].into_iter().enumerate() {
        assert_eq!(report["run"]["commands"][command]["exit_code"], 0);
        assert!(world.read(&format!("ping{version}")).contains("3 received"));
        let trace = world.read(&format!("trace{version}"));
        let hops: Vec<_> = trace.lines().skip(1).filter_map(|line| line.split_whitespace().nth(1)).collect();
        assert_eq!(hops, ["b", "c", "d"], "{trace}");
        let transfer = serde_json::from_str(&world.read(&format!("iperf{version}"))).unwrap();
        assert_within(&transfer, "/end/sum_received/bits_per_second", 1e5, 20e6);
    }
}

#[test]
fn neap_routes_round_a_cut_and_restarts_safely() {
    cut_and_restart("neap");
}

#[test]
fn packets_are_followed_through_encrypted_peers() {
    assert_eq!(cut_and_restart("neap --encrypted")["run"]["encrypted"], true);
}

fn cut_and_restart(daemon: &str) -> Value {
    let events = json!([
        {"at_s": 3, "do": "cut", "a": "b", "b": "d"},
        {"at_s": 7, "do": "mend", "a": "b", "b": "d"},
        {"at_s": 7, "do": "kill", "node": "b"},
        {"at_s": 8, "do": "start", "node": "b", "disk": "old"},
    ]);
    let world = World::new(12, &DIAMOND, json!([{"from": "a", "to": "d", "rate_mbit": 0.05}]), events);
    let report = world.play(daemon, &[]);
    assert_eq!(report["outage_s"]["faults"][0]["count"], 1);
    assert_within(&report, "/outage_s/faults/0/max", 0.01, 3.9);
    assert_eq!(report["outage_s"]["dark_at_end"], 0);
    for promise in ["revisits", "early_transit", "flaps", "wire_flaps"] {
        assert_eq!(report[promise], 0, "{promise}");
    }
    report
}

/// The kernel forwards for babeld, and would go on doing so after its death if the lab let it.
#[test]
fn a_killed_node_forwards_nothing_and_returns_with_its_clock_set_back() {
    let events = json!([
        {"at_s": 1, "do": "kill", "node": "b"},
        {"at_s": 3, "do": "start", "node": "b", "clock_offset_s": -1e8},
    ]);
    let world = World::new(5, &CHAIN[..2], json!([]), events);
    let clocks = "sleep 4; for p in /proc/[0-9]*; do grep -qx babeld $p/comm && grep monotonic $p/timens_offsets; done";
    let pings = "ping -c 1 -W 1 c > before; sleep 1.1; ping -c 1 -W 1 c > after";
    world.play("babeld-fast", &[("a", pings), ("a", &format!("({clocks}) > clocks"))]);
    assert!(world.read("before").contains("1 received"));
    assert!(!world.read("after").contains("1 received"));
    let clocks = world.read("clocks");
    let mut leads: Vec<_> = clocks.lines().filter_map(|line| line.split_whitespace().nth(1)).collect();
    leads.sort_unstable();
    assert_eq!(leads, ["0", "100000000", "100000000"]);
}

#[test]
fn a_forwarding_loop_is_caught_on_the_wire() {
    let world = World::new(3, &CHAIN[..2], json!([{"from": "a", "to": "c", "rate_mbit": 0.1}]), json!([]));
    let report = world.play("babeld-fast", &[("b", "ip route add fd00:7e::3 dev to1 metric 1")]);
    // The flow sends 75 probes of 500 bytes, and the first few may pass before the route is there.
    assert_within(&report, "/revisits", 20.0, 75.0);
    assert_eq!(report["promises"][0]["verdict"], "broken");
    assert!(report["promises"][0]["examples"][0].as_str().unwrap().ends_with("a > b > a"));
}

#[test]
fn an_overloaded_tunnel_queues_and_drops_while_tcp_keeps_to_its_rate() {
    let flows = json!([
        {"from": "a", "to": "b", "rate_mbit": 40},
        {"from": "c", "to": "d", "rate_mbit": 5, "kind": "bulk"},
    ]);
    let report = World::new(4, &CHAIN, flows, json!([])).play("babeld-fast", &[]);
    assert_within(&report, "/last_minute/loss", 0.4, 0.7);
    assert_within(&report, "/last_minute/excess_ms/p50", 80.0, 150.0);
    assert_within(&report, "/run/traffic/sent_mbit", 36.0, 40.1);
    assert_within(&report, "/run/traffic/bulk_mbit", 1.0, 5.2);
}

#[test]
fn killing_the_lab_leaves_no_process() {
    let world = World::new(600, &CHAIN, json!([]), json!([]));
    let mut lab = world.command("babeld-fast");
    lab.args(["--exec", "a", "readlink /proc/self/ns/pid; exec sleep 600"]);
    let mut lab = lab.stdout(Stdio::piped()).spawn().unwrap();
    let sandbox = BufReader::new(lab.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    // A process that has died but is not yet reaped has a PID namespace, and no network namespace.
    let inside = || {
        let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        let alive = processes.filter(|process| fs::read_link(process.join("ns/net")).is_ok());
        alive.filter(|process| fs::read_link(process.join("ns/pid")).is_ok_and(|ns| ns == *sandbox)).count()
    };
    assert_eq!(inside(), 6, "the lab, four daemons and the command");

    lab.kill().unwrap();
    lab.wait().unwrap();
    let killed = Instant::now();
    while inside() > 0 {
        assert!(killed.elapsed() < Duration::from_secs(30), "processes outlived the lab");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_command_for_an_unknown_node_is_refused() {
    let world = World::new(5, &CHAIN, json!([]), json!([]));
    let output = world.command("babeld").args(["--exec", "z", "true"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no \"z\""));
}
