//! Small scenarios, and ways to play them.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_neap-lab");

/// A scenario in a directory of its own. Only a large machine has several at a time, so two cores are enough.
pub struct World {
    directory: TempDir,
    _turn: File,
}

/// Waits for one of the lock files, which also keep the tests of several processes apart.
fn take_turn() -> File {
    let open =
        |it| File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("lab{it}.lock"))).unwrap();
    loop {
        if let Some(turn) =
            (0..neap_sandbox::timed_tests_at_once()).map(open).find(|it| it.try_lock().is_ok())
        {
            return turn;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

impl World {
    /// Nodes are named by single letters, and a tunnel `"ab"` joins `a` and `b` at 20 Mbit/s.
    pub fn new(seconds: u32, tunnels: &[(&str, f64)], flows: Value, events: Value) -> Self {
        let turn = take_turn();
        neap_sandbox::favour();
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

    /// Gives the tunnel of this index more fields, or other values.
    pub fn with(self, tunnel: usize, fields: Value) -> Self {
        let mut scenario: Value = serde_json::from_str(&self.read("scenario.json")).unwrap();
        scenario["tunnels"][tunnel].as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        fs::write(self.directory.path().join("scenario.json"), scenario.to_string()).unwrap();
        self
    }

    pub fn copy_neap(&self, name: &str) {
        // Another process does the writing, or a test that forks meanwhile would keep the copy busy.
        let mut copy = Command::new("cp");
        copy.arg(Path::new(LAB).with_file_name("neap")).arg(self.directory.path().join(name));
        assert!(copy.status().unwrap().success());
    }

    pub fn command(&self, daemon: &str) -> Command {
        let built = !daemon.starts_with("neap") || Path::new(LAB).with_file_name("neap").exists();
        assert!(built, "these tests run the daemon: use `cargo test --workspace`, or build it first");
        let mut command = Command::new(LAB);
        command.current_dir(&self.directory);
        command.args(["run", "scenario.json", "--daemon"]).args(daemon.split(' '));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Starts one part of a run on `machines`, or the whole if there are none. Part 1 writes the report.
    pub fn start(&self, daemon: &str, commands: &[(&str, &str)], machines: &[String], part: usize) -> Child {
        let mut lab = self.command(daemon);
        lab.args(commands.iter().flat_map(|&(node, command)| ["--exec", node, command]));
        if !machines.is_empty() {
            lab.args(["--machines", &machines.join(","), "--part", &part.to_string()]);
        }
        if part == 1 {
            lab.args(["--report", "report.json"]);
        }
        lab.spawn().unwrap()
    }

    /// Plays the scenario with commands in its nodes, and returns the report.
    pub fn play(&self, daemon: &str, commands: &[(&str, &str)]) -> Value {
        self.play_in_parts(daemon, commands, &[])
    }

    pub fn play_in_parts(&self, daemon: &str, commands: &[(&str, &str)], machines: &[String]) -> Value {
        let parts = (1..=machines.len().max(1)).map(|part| self.start(daemon, commands, machines, part));
        let codes: Vec<_> = parts.collect::<Vec<_>>().into_iter().map(|lab| finish(lab).0).collect();
        assert!(codes.iter().all(|code| *code == codes[0]), "the parts ended with {codes:?}");
        // How promptly this machine runs the lab is a matter for benchmarks. Nothing else may spoil a run.
        for reason in self.invalid() {
            assert!(reason.contains("fell behind"), "{reason}");
        }
        self.report()
    }

    pub fn report(&self) -> Value {
        serde_json::from_str(&self.read("report.json")).unwrap()
    }

    pub fn invalid(&self) -> Vec<String> {
        serde_json::from_value(self.report()["invalid"].take()).unwrap()
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.directory.path().join(file)).unwrap()
    }
}

#[track_caller]
pub fn assert_within(report: &Value, field: &str, low: f64, high: f64) {
    let value = report.pointer(field).and_then(Value::as_f64);
    assert!(
        value.is_some_and(|value| (low..=high).contains(&value)),
        "{field} is {value:?}, not {low} to {high}"
    );
}

pub const CHAIN: [(&str, f64); 3] = [("ab", 2.0), ("bc", 2.0), ("cd", 2.0)];
pub const DIAMOND: [(&str, f64); 4] = [("ab", 2.0), ("bd", 2.0), ("ac", 20.0), ("cd", 20.0)];
/// Routes from `a` to `b` and from `c` to `d`. A tunnel that drops probes drops hellos too, and babeld may give it up.
pub const PINNED: [(&str, &str); 2] =
    [("a", "ip route add fd00:7e::2 dev to2 metric 1"), ("c", "ip route add fd00:7e::4 dev to4 metric 1")];

/// A command that serves iperf3 on a port, and one for another node that waits until it does.
pub fn iperf3_server(port: u16) -> [String; 2] {
    let listens = format!("until ss -Hltn sport = {port} | grep -q .; do sleep 0.1; done");
    [
        format!("iperf3 -s -p {port} >/dev/null & {listens}; touch listens{port}; wait"),
        format!("until test -e listens{port}; do sleep 0.1; done"),
    ]
}

/// Addresses on this machine that were free a moment ago.
pub fn machines(count: usize) -> Vec<String> {
    let listeners = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap());
    let free = listeners.filter(|listener| UdpSocket::bind(listener.local_addr().unwrap()).is_ok());
    let free: Vec<_> = free.take(count).collect();
    free.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect()
}

/// Waits for a lab to end, and returns its exit code and what it said.
pub fn finish(lab: Child) -> (Option<i32>, String) {
    let output = lab.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    println!("{said}");
    (output.status.code(), said)
}

/// Waits until no process is left in the PID namespace of this name.
pub fn assert_empties(sandbox: &str) {
    let began = Instant::now();
    while processes_in(sandbox) > 0 {
        assert!(began.elapsed() < Duration::from_secs(30), "processes outlived the lab");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn processes_in(sandbox: &str) -> usize {
    // A process that has died but is not yet reaped has a PID namespace, and no network namespace.
    let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let alive = processes.filter(|process| fs::read_link(process.join("ns/net")).is_ok());
    alive.filter(|process| fs::read_link(process.join("ns/pid")).is_ok_and(|ns| ns == *sandbox)).count()
}

/// The process that does a lab's work, inside its sandbox.
pub fn inner_process(lab: &Child) -> Pid {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", lab.id())).unwrap();
    Pid::from_raw(children.trim().parse().unwrap())
}

/// The first line that a command inside the lab prints. So time 0 has come when this returns.
pub fn first_line(lab: &mut Child) -> String {
    BufReader::new(lab.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
}
