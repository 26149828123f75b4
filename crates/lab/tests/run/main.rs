//! `neap-lab run` on real daemons. These need what the lab needs, and babeld, ip, ping, iperf3, jq and traceroute.

mod detours;
mod parts;
mod underlay;
mod world;

use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use serde_json::{Value, json};

use world::*;

#[test]
fn everyday_tools_work_across_hops_in_both_ip_versions() {
    everyday_tools_work("neap");
}

#[test]
fn so_they_do_where_relays_cannot_read_the_packets() {
    everyday_tools_work("neap --sealed --encrypted");
}

fn everyday_tools_work(daemon: &str) {
    let world = World::new(12, &CHAIN, json!([]), json!([]));
    let [[tools4, server4], [tools6, server6]] = [4, 6].map(|version| {
        let [server, served] = iperf3_server(5200 + version);
        let tools = format!(
            "ping -{version} -c 3 -i 0.2 d > ping{version} && traceroute -{version} -q 1 d > trace{version} && \
             {served} && iperf3 -{version} -c d -p 520{version} -t 1 -J > iperf{version}"
        );
        [tools, server]
    });
    let report = world.play(daemon, &[("a", &tools4), ("a", &tools6), ("d", &server4), ("d", &server6)]);
    for (command, version) in [4, 6].into_iter().enumerate() {
        assert_eq!(report["run"]["commands"][command]["exit_code"], 0);
        assert!(world.read(&format!("ping{version}")).contains("3 received"));
        let trace = world.read(&format!("trace{version}"));
        let hops: Vec<_> = trace.lines().skip(1).filter_map(|line| line.split_whitespace().nth(1)).collect();
        assert_eq!(hops, ["b", "c", "d"], "{trace}");
        let transfer: Value = serde_json::from_str(&world.read(&format!("iperf{version}"))).unwrap();
        assert_eq!(transfer["error"], Value::Null);
        assert_within(&transfer, "/end/sum_received/bits_per_second", 1e5, 20e6);
    }
}

#[test]
fn neap_routes_round_a_cut_and_restarts_safely() {
    cut_and_restart("neap", &[]);
}

#[test]
fn sealed_packets_are_followed_by_their_headers() {
    assert_eq!(cut_and_restart("neap --sealed", &[])["run"]["sealed"], true);
}

#[test]
fn a_protected_flow_loses_nothing_at_a_cut_and_gets_nothing_twice() {
    let flow = |protect| json!({"from": "a", "to": "d", "rate_mbit": 0.1, "protect": protect});
    let cut = json!([{"at_s": 5, "do": "cut", "a": "b", "b": "d"}]);
    let report = World::new(8, &DIAMOND, json!([flow(true), flow(false)]), cut).play("neap", &[]);
    assert_eq!((&report["duplicates"], &report["revisits"]), (&json!(0), &json!(0)));
    assert_eq!(report["protected"]["raw_loss"], 0.0);
    assert_within(&report, "/protected/overhead", 0.2, 1.0);
    assert_within(&report, "/protected/others/raw_loss", 0.001, 0.4);
}

#[test]
fn packets_are_followed_through_encrypted_peers() {
    assert_eq!(cut_and_restart("neap --encrypted", &[])["run"]["encrypted"], true);
}

#[test]
#[ignore = "needs root"]
fn a_seated_run_keeps_each_daemon_on_one_core() {
    let world = World::new(3, &CHAIN, json!([{"from": "a", "to": "d", "rate_mbit": 0.1}]), json!([]));
    let cores =
        "for p in /proc/[0-9]*; do grep -qx neap $p/comm && grep Cpus_allowed_list $p/status; done > cores";
    let (report, cores) = (world.play("neap --seated true", &[("a", cores)]), world.read("cores"));
    assert_eq!(report["run"]["parts"][0]["seated"], true);
    assert_within(&report, "/run/traffic/delivered_mbit", 0.05, 0.11);
    assert!(cores.lines().count() == 4 && !cores.contains(['-', ',']), "{cores}");
}

#[test]
fn a_seated_run_without_real_time_priority_says_what_it_needs() {
    let world = World::new(3, &CHAIN, json!([]), json!([]));
    let seated = world.command("neap --seated true");
    let mut lab = Command::new("prlimit");
    lab.args(["--rtprio=0", "unshare", "--map-root-user"]).arg(seated.get_program()).args(seated.get_args());
    let output = lab.current_dir(seated.get_current_dir().unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--seated true needs root"), "{output:?}");
}

fn cut_and_restart(daemon: &str, machines: &[String]) -> Value {
    let events = json!([
        {"at_s": 3, "do": "cut", "a": "b", "b": "d"},
        {"at_s": 7, "do": "mend", "a": "b", "b": "d"},
        {"at_s": 7, "do": "kill", "node": "b"},
        {"at_s": 8, "do": "start", "node": "b", "disk": "old"},
    ]);
    let world = World::new(12, &DIAMOND, json!([{"from": "a", "to": "d", "rate_mbit": 0.05}]), events);
    let report = world.play_in_parts(daemon, &[], machines);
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
fn a_loop_that_only_tcp_takes_is_caught_too() {
    let flows = json!([{"from": "a", "to": "c", "rate_mbit": 1, "kind": "bulk"}]);
    let misroute = "sleep 1.5; ip route add fd00:7e::3 dev to1 table 7; ip -6 rule add ipproto tcp table 7";
    let report = World::new(3, &CHAIN[..2], flows, json!([])).play("babeld-fast", &[("b", misroute)]);
    assert_within(&report, "/revisits", 1.0, 200.0);
    assert!(report["promises"][0]["examples"][0].as_str().unwrap().ends_with("a > b > a"));
}

#[test]
fn an_overloaded_tunnel_queues_and_drops_while_tcp_keeps_to_its_rate() {
    let flows = json!([
        {"from": "a", "to": "b", "rate_mbit": 40},
        {"from": "c", "to": "d", "rate_mbit": 5, "kind": "bulk"},
    ]);
    let report = World::new(4, &CHAIN, flows, json!([])).play("babeld-fast", &PINNED[..1]);
    assert_within(&report, "/last_minute/loss", 0.4, 0.7);
    assert_within(&report, "/last_minute/excess_ms/p50", 80.0, 150.0);
    assert_within(&report, "/run/traffic/sent_mbit", 36.0, 40.1);
    assert_within(&report, "/run/traffic/bulk_mbit", 1.0, 5.2);
}

#[test]
fn killing_the_lab_leaves_no_process() {
    let world = World::new(600, &CHAIN, json!([]), json!([]));
    let mut lab =
        world.start("babeld-fast", &[("a", "echo $(readlink /proc/self/ns/pid); exec sleep 600")], &[], 1);
    let sandbox = first_line(&mut lab);
    assert_eq!(processes_in(&sandbox), 6, "the lab, four daemons and the command");

    lab.kill().unwrap();
    lab.wait().unwrap();
    assert_empties(&sandbox);
}

#[test]
fn a_stalled_shaper_makes_the_run_invalid() {
    let world = World::new(3, &DIAMOND, json!([{"from": "a", "to": "d", "rate_mbit": 1}]), json!([]));
    let mut lab = world.start("babeld-fast", &[("a", "echo begun")], &[], 1);
    first_line(&mut lab);
    let inner = inner_process(&lab);
    std::thread::sleep(Duration::from_millis(100));
    kill(inner, Signal::SIGSTOP).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    kill(inner, Signal::SIGCONT).unwrap();
    assert_eq!(finish(lab).0, Some(2));
    assert!(world.invalid().iter().any(|reason| reason.contains("the shaper fell behind: worst")));
    assert_within(&world.report(), "/stalls", 1.0, f64::MAX);
}

#[test]
fn a_relay_that_stands_still_is_a_stall() {
    let events = json!([{"at_s": 0, "do": "throttle", "node": "b", "run_ms": 100, "period_ms": 600}]);
    let world = World::new(3, &CHAIN[..2], json!([{"from": "a", "to": "c", "rate_mbit": 0.2}]), events);
    assert_within(&world.play("neap", &[]), "/stalls", 1.0, f64::MAX);
}

#[test]
fn a_flow_that_is_sent_away_and_back_is_a_swing_on_the_wire() {
    let world = World::new(17, &DIAMOND, json!([{"from": "a", "to": "d", "rate_mbit": 0.1}]), json!([]));
    let steer =
        "by() { ip route replace fd00:7e::4 dev $1 metric 1; }; by to2; sleep 11; by to3; sleep 2; by to2";
    let report = world.play("babeld-fast", &[("a", steer), ("b", PINNED[1].1), PINNED[1]]);
    // A busy machine may stall the lab, which excuses the swing.
    assert!(report["severe"]["swings"] == 1 || report["stalls"] != 0, "{}", report["severe"]);
}

/// With routes put in by hand, the kernel relays for babeld whatever it has heard.
#[test]
fn relaying_straight_after_a_long_pause_is_early_transit() {
    let by_hand = [
        ("a", "ip route add fd00:7e::3 dev to2 metric 1"),
        ("b", "ip route add fd00:7e::3 dev to3 metric 1"),
    ];
    for (daemon, commands, verdict) in [("babeld-fast", &by_hand[..], "broken"), ("neap", &[], "kept")] {
        let events =
            json!([{"at_s": 0.2, "do": "pause", "node": "b"}, {"at_s": 6.5, "do": "resume", "node": "b"}]);
        let flows = json!([{"from": "a", "to": "c", "rate_mbit": 0.5}]);
        let report = World::new(8, &[("ab", 30.0), ("bc", 30.0)], flows, events).play(daemon, commands);
        assert_eq!(report["promises"][3]["verdict"], verdict, "{daemon}");
    }
}

#[test]
fn chosen_nodes_run_the_old_build_until_they_are_started_again() {
    let events = json!([{"at_s": 1, "do": "stop", "node": "b"}, {"at_s": 2, "do": "start", "node": "b"}]);
    let world = World::new(4, &CHAIN, json!([]), events);
    world.copy_neap("old");
    let names = "list() { cat /proc/[0-9]*/comm | grep -x -e neap -e old | sort | xargs; }";
    let command = format!("{names}; list > before; sleep 3; list > after");
    world.play("neap --old-neap old --old-nodes b,c", &[("a", &command)]);
    assert_eq!([world.read("before"), world.read("after")], ["neap neap old old\n", "neap neap neap old\n"]);

    for (options, cause) in
        [("neap --neap none", "--neap"), ("neap --old-neap old --old-nodes z", "no \"z\"")]
    {
        let (code, said) = finish(world.start(options, &[], &[], 1));
        assert!(code == Some(2) && said.contains(cause), "{said}");
    }
}

#[test]
fn a_command_for_an_unknown_node_is_refused() {
    let world = World::new(5, &CHAIN, json!([]), json!([]));
    let output = world.command("babeld").args(["--exec", "z", "true"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no \"z\""));
}
