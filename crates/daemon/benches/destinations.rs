//! What one real daemon spends on learning, keeping, listing and losing many destinations.
//!
//! `cargo bench -p neap --bench destinations [-- COUNT...]`. The daemon lies between a second one and a router in this
//! process, behind which a puppet announces the destinations. Each has two addresses that no other is adjacent to.

#![allow(dead_code)]

#[path = "../../core/tests/router/net.rs"]
mod net;
#[path = "../../core/tests/router/puppet.rs"]
mod puppet;
#[path = "../tests/world/mod.rs"]
mod world;

use std::net::{Ipv6Addr, SocketAddrV6, UdpSocket};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use neap_api::control::{self, Request, Status};
use neap_core::wire::{Message, Packet, RecordPart, Update};
use neap_core::{Edition, Label, Metric, NodeId, Span};
use nix::unistd::Pid;

use crate::net::Net;
use crate::puppet::Puppet;
use crate::world::{NEAP, World};

const FIRST_ID: u16 = 100;
const EDITION: Edition = Edition(1);
/// The longest time between two of the daemon's hellos since this was last read, in microseconds.
static HELLO_GAP: AtomicU64 = AtomicU64::new(0);
static SLOWEST_ANSWER: AtomicU64 = AtomicU64::new(0);

fn main() {
    let words: Vec<String> = env::args().skip(1).filter(|word| word != "--bench").collect();
    for count in if words.is_empty() { vec!["900".into(), "9000".into()] } else { words } {
        let mut world = World::new(3, &[(1, 2), (2, 3)]);
        [1, 3].into_iter().for_each(|far| world.plug(2, far));
        [2, 3].into_iter().for_each(|node| world.start(node));
        world.converge();
        world.run(1, "ip address add fe80::1/64 dev to2 nodad");
        let daemon = Daemon { pid: world.thread(2, "neap"), socket: world.path(2, "sock") };
        world.within(1, || measure(count.parse().unwrap(), &daemon));
        assert!(!world.read(3, "log").contains("is down"), "the second daemon gave up on the first");
    }
}

struct Daemon {
    pid: Pid,
    socket: PathBuf,
}

impl Daemon {
    /// Asks less and less often, so that asking costs the daemon little.
    fn wait_for(&self, reachable: usize) {
        let (start, timeout) = (Instant::now(), control::DEFAULT_TIMEOUT);
        let status = || {
            let asked = Instant::now();
            let status: Status = control::ask(&self.socket, &Request::Status, timeout).unwrap();
            SLOWEST_ANSWER.fetch_max(asked.elapsed().as_millis() as u64, Relaxed);
            status
        };
        while status().reachable != reachable {
            assert!(start.elapsed().as_secs() < 120, "{:?}", status());
            thread::sleep(start.elapsed() / 10 + Duration::from_millis(10));
        }
    }

    fn cpu(&self) -> Duration {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).unwrap().flatten();
        let stats = threads.filter_map(|task| fs::read_to_string(task.path().join("schedstat")).ok());
        Duration::from_nanos(stats.map(|stat| stat.split(' ').next().unwrap().parse::<u64>().unwrap()).sum())
    }

    fn peak_mib(&self) -> f64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        let kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        kib.parse::<f64>().unwrap() / 1024.0
    }

    fn phase(&self, name: &str, work: impl FnOnce()) {
        let (start, cpu) = (Instant::now(), self.cpu());
        work();
        let (took, cpu, gap) = (start.elapsed(), self.cpu() - cpu, HELLO_GAP.swap(0, Relaxed) / 1000);
        let (took, cpu, peak) = (took.as_secs_f64(), cpu.as_secs_f64() * 1e3, self.peak_mib());
        println!(
            "  {name:24} {took:7.3} s, CPU {cpu:6.1} ms, peak {peak:5.1} MiB, hellos at most {gap} ms apart"
        );
    }

    fn run(&self, command: &str) {
        let mut neap = Command::new(NEAP);
        neap.args(command.split(' ')).env("NEAP_SOCKET", &self.socket).stdout(Stdio::null());
        assert!(neap.status().unwrap().success());
    }
}

fn measure(count: u16, daemon: &Daemon) {
    let (announce, metrics) = mpsc::channel();
    thread::spawn(move || be_the_neighbour(count, &metrics));
    daemon.wait_for(2);
    HELLO_GAP.store(0, Relaxed);
    let rest = |seconds| move || thread::sleep(Duration::from_secs(seconds));
    println!("{count} destinations");
    daemon.phase("before", rest(10));
    daemon.phase("learning", || {
        announce.send(Metric(1000)).unwrap();
        daemon.wait_for(2 + usize::from(count));
    });
    daemon.phase("passing them on", rest(5));
    daemon.phase("at rest", rest(10));
    for command in ["status", "routes --json", "routes", "why --local 10.64.1.144"] {
        daemon.phase(&format!("20 x {}", command.trim_end_matches(|c: char| !c.is_alphabetic())), || {
            (0..20).for_each(|_| daemon.run(command));
        });
    }
    daemon.phase("losing", || {
        announce.send(Metric::INFINITE).unwrap();
        daemon.wait_for(2);
    });
    daemon.phase("removing their routes", rest(20));
    println!("  the slowest status while routes changed took {} ms", SLOWEST_ANSWER.load(Relaxed));
}

/// Announces all the destinations with each metric that comes in, until no more can.
fn be_the_neighbour(count: u16, metrics: &mpsc::Receiver<Metric>) {
    let socket = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, neap_config::PORT)).unwrap();
    let interface = nix::net::if_::if_nametoindex("to2").unwrap();
    let everyone = SocketAddrV6::new("ff02::1".parse().unwrap(), neap_config::PORT, 0, interface);
    socket.set_multicast_loop_v6(false).unwrap();
    let heard = listen(socket.try_clone().unwrap());
    let mut net = Net::new(&[]);
    let (mut puppet, end) = (Puppet::join(&mut net, 0), net.open(0));
    puppet.say(&mut net, [Message::EndOfTable]);
    let start = Instant::now();
    for millisecond in 0.. {
        thread::sleep(Duration::from_millis(millisecond).saturating_sub(start.elapsed()));
        heard.try_iter().for_each(|datagram| net.deliver(end, &datagram));
        let metric = metrics.try_recv();
        if metric == Err(mpsc::TryRecvError::Disconnected) {
            return;
        }
        if let Ok(metric) = metric {
            let (label, settle, edition) = (Label::new(0, 0), Span::ZERO, Some(EDITION));
            let update = |id| {
                Message::Update(Update {
                    dest: NodeId(id),
                    metric,
                    label,
                    settle,
                    after_failure: false,
                    edition,
                })
            };
            puppet.say(&mut net, (FIRST_ID..FIRST_ID + count).map(update));
        }
        puppet.run(&mut net, 1);
        let wanted =
            |message| if let Message::WantRecord(node) = message { Some(record(node)) } else { None };
        let records: Vec<_> = puppet.heard.drain(..).filter_map(wanted).collect();
        if !records.is_empty() {
            puppet.say(&mut net, records);
        }
        net.tunnel(end).tap.drain(..).for_each(|datagram| _ = socket.send_to(&datagram, everyone));
    }
}

fn record(node: NodeId) -> Message {
    let v4 = std::net::Ipv4Addr::from(0x0a40_0000 + 4 * u32::from(node.0));
    let prefixes = [format!("{v4}/32"), format!("fd00:8:{:x}::1/128", node.0)];
    let prefixes = prefixes.iter().map(|prefix| prefix.parse().unwrap()).collect();
    let name = format!("node-{node}");
    Message::Record(RecordPart {
        node,
        edition: EDITION,
        name,
        offset: 0,
        total: 2,
        prefixes,
        roles: None,
        site: None,
        unknown: vec![],
    })
}

/// A thread of its own times the hellos, whatever the router here is busy with.
fn listen(socket: UdpSocket) -> mpsc::Receiver<Vec<u8>> {
    let (pass_on, heard) = mpsc::channel();
    thread::spawn(move || {
        let (mut buffer, mut last) = ([0; 2048], Instant::now());
        while let Ok(size) = socket.recv(&mut buffer) {
            if Packet::decode(&buffer[..size]).is_ok_and(|packet| packet.hello.is_some()) {
                let gap = std::mem::replace(&mut last, Instant::now()).elapsed();
                HELLO_GAP.fetch_max(gap.as_micros() as u64, Relaxed);
            }
            if pass_on.send(buffer[..size].to_vec()).is_err() {
                return;
            }
        }
    });
    heard
}
