//! Real daemons in anonymous namespaces, joined by veth pairs. Node `n` has 10.9.0.n and fd00:9::n, and its
//! tunnel to node `m` is called `to<m>`.
//!
//! It needs what `./check` installs. The tests run in the lab's sandbox, so no process or namespace outlasts them.
//!
//! So that a test does not fail by chance:
//!
//! - Begin with `alone()` if the test counts every packet, and otherwise with `together()`. Of the former, and of the
//!   lab's tests, one runs for every 16 cores. A limit of under a few seconds on a start, or on a change of routes,
//!   needs `with_the_kernel_to_itself()`.
//! - Wait for a condition with `World::until`, and for a server with `serve` or `iperf3`.
//! - Count packets in the kernel or in a daemon. `ping -c` does not wait for late answers.
//! - A delay between namespaces is all noise, so drain the path that must not be chosen.
//! - In a test of the lab's tunnels, pin babeld's routes. It gives up a tunnel that drops its hellos.
//! - Repeat a new test fifty times, several copies at once. Most races show only while other tests hold the kernel's
//!   routing lock.
// Each test program uses a part of this.
#![allow(dead_code)]

use std::fs;
use std::net::Ipv6Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio, exit};
use std::time::{Duration, Instant};

use neap_api::control::{self, DataCounters, Peer, Request, Status};
use neap_sandbox::{Namespace, Side};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

pub const NEAP: &str = env!("CARGO_BIN_EXE_neap");

// Only a process of one thread can enter the sandbox, and the test harness starts several.
ctor::declarative::ctor! {
    #[ctor(unsafe)]
    fn enter_sandbox() {
        neap_sandbox::favour();
        if let Side::Outside(code) = neap_sandbox::enter().unwrap() {
            exit(code.into());
        }
    }
}

/// Waits until the IPv6 addresses that a script has added with `nodad`, or to `lo`, can be reached. The kernel leaves that
/// to one worker for all namespaces, which may be seconds behind as it queues for the routing lock.
pub fn await_addresses(namespace: &Namespace, script: &str) {
    if !script.contains("address add") && !script.contains("address replace") {
        return;
    }
    let words = script.split(|it: char| !it.is_ascii_alphanumeric() && it != ':');
    let named = words.filter_map(|it| it.parse::<Ipv6Addr>().ok());
    let named = Vec::from_iter(named.map(|it| format!("{:032x}", it.to_bits())));
    let table = |name| {
        let text = namespace.within(|| Ok(fs::read_to_string(format!("/proc/thread-self/net/{name}"))?));
        Vec::from_iter(
            text.unwrap().lines().map(|it| Vec::from_iter(it.split_whitespace().map(String::from))),
        )
    };
    let has = |flags: &str, flag| u32::from_str_radix(flags, 16).unwrap() & flag != 0;
    let start = Instant::now();
    while !named.is_empty() {
        let mut awaited = table("if_inet6");
        awaited.retain(|it| named.contains(&it[0]) && (has(&it[4], libc::IFA_F_NODAD) || it[5] == "lo"));
        for route in table("ipv6_route").iter().filter(|it| has(&it[8], libc::RTF_LOCAL)) {
            awaited.retain(|it| (&it[0], &it[5]) != (&route[0], &route[9]));
        }
        if awaited.is_empty() {
            return;
        }
        assert!(start.elapsed() < Duration::from_secs(30), "{awaited:?} have no local route after {script}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct World {
    daemons: Vec<Option<Process>>,
    namespaces: Vec<Namespace>,
    dir: tempfile::TempDir,
}

impl World {
    /// Nodes `1..=nodes`, configured for `tunnels`. Nothing is plugged in or started yet.
    pub fn new(nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        let namespaces = (0..nodes).map(|_| Namespace::new().unwrap()).collect();
        let daemons = (0..=nodes).map(|_| None).collect();
        let world = Self { daemons, namespaces, dir: tempfile::tempdir().unwrap() };
        for node in 1..=nodes {
            let [socket, log] = ["sock", "changes"].map(|kind| world.path(node, kind));
            let mut config = format!(
                "name = 'node{node}'\nid = {node}\naddresses = ['10.9.0.{node}', 'fd00:9::{node}']\n\
                 control_socket = {socket:?}\nchange_log = {log:?}\nstate_dir = '/dev/null/unwritable'\n"
            );
            for (_, far) in
                tunnels.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).filter(|&(near, _)| near == node)
            {
                config += &format!("[[peer]]\ninterface = 'to{far}'\n");
            }
            fs::write(world.path(node, "toml"), config).unwrap();
            world.run(node, "ip link set lo up");
        }
        world
    }

    /// A network in which every node already reaches every other.
    pub fn running(nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        Self::prepared(nodes, tunnels, |_| {})
    }

    /// The same, with `prepare` called once the tunnels are there and before the daemons start.
    pub fn prepared(nodes: usize, tunnels: &[(usize, usize)], prepare: impl FnOnce(&Self)) -> Self {
        let mut world = Self::new(nodes, tunnels);
        tunnels.iter().for_each(|&(a, b)| world.plug(a, b));
        prepare(&world);
        (1..=nodes).for_each(|node| world.start(node));
        world.converge();
        world
    }

    /// A running network in which one node's firewall can stand in for a fault of its tunnels.
    pub fn filtering_at(node: usize, nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        Self::prepared(nodes, tunnels, |world| world.let_firewall_see_transit(node))
    }

    /// Call this before the node starts.
    pub fn let_firewall_see_transit(&self, node: usize) {
        self.configure(node, "kernel_relay = false");
    }

    pub fn chain(nodes: usize) -> Self {
        Self::running(nodes, &(1..nodes).map(|node| (node, node + 1)).collect::<Vec<_>>())
    }

    pub fn path(&self, node: usize, kind: &str) -> PathBuf {
        self.dir.path().join(format!("{node}.{kind}"))
    }

    pub fn read(&self, node: usize, kind: &str) -> String {
        fs::read_to_string(self.path(node, kind)).unwrap_or_default()
    }

    /// Puts lines at the top of a node's configuration.
    pub fn configure(&self, node: usize, lines: &str) {
        fs::write(self.path(node, "toml"), format!("{lines}\n{}", self.read(node, "toml"))).unwrap();
    }

    /// Makes a tunnel. Like a WireGuard interface, its end at `a` has no link-local address.
    pub fn plug(&self, a: usize, b: usize) {
        self.plug_named((a, &format!("to{b}")), (b, &format!("to{a}")));
    }

    pub fn plug_named(&self, (a, at_a): (usize, &str), (b, at_b): (usize, &str)) {
        let far = self.namespaces[b - 1].path();
        self.run(a, &format!("ip link add {at_a} mtu 1420 type veth peer name {at_b} mtu 1420 netns {far}"));
        self.run(a, &format!("ip link set {at_a} addrgenmode none && ip link set {at_a} up"));
        self.run(b, &format!("ip link set {at_b} up"));
    }

    /// If the node has a file `prelude`, that script runs first, with mounts of its own.
    pub fn start(&mut self, node: usize) {
        let log = fs::File::options().create(true).append(true).open(self.path(node, "log")).unwrap();
        let prelude = self.path(node, "prelude");
        let mut command = Command::new(if prelude.exists() { "unshare" } else { NEAP });
        if prelude.exists() {
            command.args(["--mount", "sh", "-c", r#". "$0" && exec "$@""#]).arg(prelude).arg(NEAP);
        }
        command.args(["run", "--config"]).arg(self.path(node, "toml")).stderr(log);
        let daemon = self.within(node, || command.spawn());
        self.daemons[node] = Some(Process(daemon.unwrap()));
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill(Pid::from_raw(self.daemons[node].as_ref().unwrap().0.id() as i32), signal).unwrap();
    }

    /// Stops a daemon that is running, and returns once its last thread has stopped.
    pub fn pause(&self, node: usize) {
        self.signal(node, Signal::SIGSTOP);
        waitpid(self.thread(node, "neap"), Some(WaitPidFlag::WUNTRACED)).unwrap();
    }

    pub fn thread(&self, node: usize, name: &str) -> Pid {
        let tasks =
            fs::read_dir(format!("/proc/{}/task", self.daemons[node].as_ref().unwrap().0.id())).unwrap();
        let named = |task: &fs::DirEntry| {
            fs::read_to_string(task.path().join("comm")).is_ok_and(|comm| comm.trim() == name)
        };
        Pid::from_raw(tasks.flatten().find(named).unwrap().file_name().to_str().unwrap().parse().unwrap())
    }

    /// Waits for the daemon to exit, and says whether it did so cleanly.
    pub fn reap(&mut self, node: usize) -> bool {
        let mut daemon = self.daemons[node].take().unwrap();
        self.until("the daemon exits", || daemon.0.try_wait().unwrap().is_some());
        daemon.0.wait().unwrap().success()
    }

    pub fn has_exited(&mut self, node: usize) -> bool {
        self.daemons[node].as_mut().is_none_or(|daemon| daemon.0.try_wait().unwrap().is_some())
    }

    pub fn crash(&mut self, node: usize) {
        self.signal(node, Signal::SIGKILL);
        self.reap(node);
    }

    /// The sockets and processes that `work` makes are on the node.
    pub fn within<T>(&self, node: usize, work: impl FnOnce() -> T) -> T {
        self.namespaces[node - 1].within(|| Ok(work())).unwrap()
    }

    fn shell(&self, node: usize, script: &str, output: Stdio) -> Child {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("PATH=$PATH:/usr/sbin:/sbin; exec 2>&1; {script}")]);
        self.within(node, || command.stdin(Stdio::null()).stdout(output).spawn().unwrap())
    }

    /// Starts a script in the background. It should `exec` its last command, which then ends with the [`Process`].
    pub fn spawn(&self, node: usize, script: &str) -> Process {
        Process(self.shell(node, script, Stdio::null()))
    }

    /// The same for a server, which listens on this TCP port when this returns.
    pub fn serve(&self, node: usize, port: u16, script: &str) -> Process {
        let server = self.spawn(node, script);
        self.until("it listens", || !self.run(node, &format!("ss -Hltn sport = {port}")).is_empty());
        server
    }

    /// Starts iperf3 with these options, towards a port at an address of node `to`. Returns the client and the server.
    pub fn iperf3(&self, from: usize, to: usize, address: &str, port: u16, options: &str) -> [Process; 2] {
        let server = self.serve(to, port, &format!("exec iperf3 -s -p {port}"));
        [self.spawn(from, &format!("exec iperf3 -c {address} -p {port} {options}")), server]
    }

    pub fn attempt(&self, node: usize, script: &str) -> Result<String, String> {
        let output = self.shell(node, script, Stdio::piped()).wait_with_output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub fn run(&self, node: usize, script: &str) -> String {
        let output =
            self.attempt(node, script).unwrap_or_else(|output| panic!("node {node}: {script}\n{output}"));
        await_addresses(&self.namespaces[node - 1], script);
        output
    }

    pub fn try_neap(&self, node: usize, command: &str) -> Result<String, String> {
        self.attempt(node, &format!("NEAP_SOCKET={:?} {NEAP} {command}", self.path(node, "sock")))
    }

    pub fn neap(&self, node: usize, command: &str) -> String {
        self.try_neap(node, command).unwrap_or_else(|output| panic!("node {node}: neap {command}\n{output}"))
    }

    /// Replaces a node's firewall with one chain on this hook.
    pub fn firewall(&self, node: usize, hook: &str, rules: &str) {
        let chain = format!("chain c {{ type filter hook {hook} priority 0; {rules}; }}");
        self.run(node, &format!("nft 'table inet t; delete table inet t; table inet t {{ {chain}; }}'"));
    }

    /// The packets that each counter of that firewall has seen.
    pub fn counted(&self, node: usize) -> Vec<u64> {
        let table = self.run(node, "nft list table inet t");
        table
            .split("counter packets ")
            .skip(1)
            .map(|it| it.split(' ').next().unwrap().parse().unwrap())
            .collect()
    }

    /// One ping over each IP version must be answered.
    pub fn ping(&self, from: usize, to: usize) {
        self.run(from, &format!("ping -c1 -W10 10.9.0.{to} && ping -c1 -W10 fd00:9::{to}"));
    }

    /// What the host does with a packet of its own for the address.
    pub fn way(&self, node: usize, address: &str) -> &'static str {
        let route = self.attempt(node, &format!("ip route get {address}"));
        match route {
            Ok(route) if route.contains("neap0") => "overlay",
            Ok(route) if !route.contains("neap-sink") => "default",
            _ => "refused",
        }
    }

    /// The same, once the kernel has seen that the daemon is dead. Other tests' devices can delay that by seconds.
    pub fn way_once_dead(&self, node: usize, address: &str) -> &'static str {
        let (mut way, start) = ("overlay", Instant::now());
        self.until("the device's routes are dead", || {
            let asked = start.elapsed();
            way = self.way(node, address);
            assert!(way != "overlay" || asked < Duration::from_millis(6500), "still routed after {asked:?}");
            way != "overlay"
        });
        way
    }

    pub fn status(&self, node: usize) -> Option<Status> {
        control::ask(&self.path(node, "sock"), &Request::Status, control::DEFAULT_TIMEOUT).ok()
    }

    pub fn counters(&self, node: usize) -> DataCounters {
        self.status(node).unwrap().counters.data
    }

    pub fn peers(&self, node: usize) -> Vec<Peer> {
        control::ask(&self.path(node, "sock"), &Request::Peers, control::DEFAULT_TIMEOUT).unwrap_or_default()
    }

    /// Waits until every running node reaches every other.
    pub fn converge(&self) {
        let running: Vec<_> = (0..self.daemons.len()).filter(|&node| self.daemons[node].is_some()).collect();
        let settled = |node| {
            self.status(node)
                .is_some_and(|s| (s.transit || s.never_transit) && s.reachable == running.len() - 1)
        };
        self.until("all nodes are routed", || running.iter().copied().all(settled));
    }

    pub fn until(&self, what: &str, mut condition: impl FnMut() -> bool) {
        let start = Instant::now();
        while !condition() {
            assert!(start.elapsed() < Duration::from_secs(30), "gave up waiting until {what}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        for node in (1..=self.namespaces.len()).filter(|_| std::thread::panicking()).take(5) {
            eprintln!(
                "--- node {node}: {:?}\n{:?}\n{}",
                self.status(node),
                self.peers(node),
                self.read(node, "log")
            );
        }
        // A holder would keep its namespace, with all its devices, until the last test has ended.
        self.daemons.clear();
        for namespace in &self.namespaces {
            let _ = namespace.within(|| Ok(neap_host::Deed::borrow()?.map(neap_host::Deed::give_up)));
        }
    }
}
