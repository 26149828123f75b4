//! What programs notice of a daemon's restart, where that depends on the keeper, the kernel or the disk. `neap-node` tests
//! the rest in virtual time.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::delay::enlarge;
use crate::{NEAP, SQUARE, World, alone, exits, together};

#[derive(Default)]
struct Tally {
    stop: AtomicBool,
    sent: AtomicU32,
    errors: AtomicU32,
    overtaken: AtomicU32,
    arrived: Mutex<BTreeSet<u32>>,
    /// How long each datagram that arrived took.
    delays: Mutex<Vec<Duration>>,
}

/// 500 numbered datagrams a second, from a connected socket, which is told of every error.
struct Stream {
    name: String,
    tally: Arc<Tally>,
    thread: Option<JoinHandle<()>>,
}

impl Stream {
    fn start(world: &World, from: usize, to: usize, address: &str) -> Self {
        let sink = world.within(to, || UdpSocket::bind((address, 0)).unwrap());
        let source = world.within(from, || UdpSocket::bind("[::]:0").unwrap());
        source.connect(sink.local_addr().unwrap()).unwrap();
        sink.set_nonblocking(true).unwrap();
        enlarge(&sink);
        let tally = Arc::new(Tally::default());
        let counts = tally.clone();
        let run = move || {
            let (mut number, mut left) = ([0; 4], Vec::new());
            while !counts.stop.load(Relaxed) {
                left.push(Instant::now());
                let datagram = counts.sent.fetch_add(1, Relaxed).to_be_bytes();
                let failed = source.send(&datagram).is_err();
                counts.errors.fetch_add(failed.into(), Relaxed);
                while sink.recv(&mut number).is_ok() {
                    let number = u32::from_be_bytes(number);
                    counts.delays.lock().unwrap().push(left[number as usize].elapsed());
                    let mut arrived = counts.arrived.lock().unwrap();
                    counts.overtaken.fetch_add((arrived.last() > Some(&number)).into(), Relaxed);
                    arrived.insert(number);
                }
                thread::sleep(Duration::from_millis(2));
            }
        };
        Self { name: format!("from {from} to {address}"), tally, thread: Some(thread::spawn(run)) }
    }

    /// Waits until it has flowed for a while, and gives the numbers up to now that never arrived.
    fn lost(&self, world: &World) -> Vec<u32> {
        let (sent, arrived) = (self.tally.sent.load(Relaxed), || self.tally.arrived.lock().unwrap());
        world.until(&self.name, || arrived().range(sent..).count() > 50);
        assert_eq!(self.tally.errors.load(Relaxed), 0, "errors {}", self.name);
        (0..sent).filter(|number| !arrived().contains(number)).collect()
    }

    /// By how much the slowest datagram took longer than the fastest.
    fn longest_wait(&self) -> Duration {
        let delays = self.tally.delays.lock().unwrap();
        *delays.iter().max().unwrap() - *delays.iter().min().unwrap()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.tally.stop.store(true, Relaxed);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Both ways between two nodes, over both IP versions.
fn streams(world: &World, a: usize, b: usize) -> Vec<Stream> {
    let ways = [(a, b), (b, a)].into_iter();
    let ways =
        ways.flat_map(|(from, to)| ["10.9.0.", "fd00:9::"].map(|net| (from, to, format!("{net}{to}"))));
    ways.map(|(from, to, address)| Stream::start(world, from, to, &address)).collect()
}

fn restart(world: &mut World, node: usize) {
    world.signal(node, Signal::SIGTERM);
    assert!(world.reap(node));
    world.start(node);
}

fn restart_slowly(world: &mut World, node: usize) {
    world.signal(node, Signal::SIGTERM);
    assert!(world.reap(node));
    let gone = Instant::now();
    world.until("it has been down for a while", || gone.elapsed() > Duration::from_millis(2200));
    world.start(node);
}

/// Gives each stream's longest wait.
fn restart_loses_nothing(mut world: World, node: usize, others: &[usize]) -> Vec<Duration> {
    let streams: Vec<_> = others.iter().flat_map(|&other| streams(&world, node, other)).collect();
    restart(&mut world, node);
    for stream in &streams {
        assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name);
    }
    streams.iter().map(Stream::longest_wait).collect()
}

#[test]
fn a_restart_holds_no_packet_for_over_300_ms_beyond_a_round_trip() {
    let _alone = crate::with_the_kernel_to_itself();
    let round_trip_ms = 200;
    let mut world = World::new(4, &[(2, 3), (3, 4)]);
    [(2, 3), (3, 4)].into_iter().for_each(|(a, b)| world.plug(a, b));
    let _lines = [(1, 2), (4, 1)].map(|(a, b)| world.plug_delayed(a, b, round_trip_ms / 2));
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    [2, 3, 4].into_iter().for_each(|other| world.ping(1, other));
    let waits = restart_loses_nothing(world, 1, &[2, 3, 4]);
    eprintln!("at a round trip of {round_trip_ms} ms, the streams waited {waits:.0?}");
    assert!(waits.iter().all(|&wait| wait <= Duration::from_millis(300 + round_trip_ms)));
}

#[test]
fn a_restart_loses_no_packet_to_or_from_a_neighbour_or_a_node_beyond() {
    let _alone = alone();
    restart_loses_nothing(World::running(4, &SQUARE), 1, &[2, 3]);
}

#[test]
fn nor_does_it_if_a_range_has_the_only_route_for_those_nodes() {
    let _alone = alone();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        (1..=3).for_each(|node| world.keep_state(node));
        (1..=3).for_each(|node| world.configure(node, "ranges = ['10.9.0.0/16', 'fd00:9::/64']"));
    });
    world.until("node 3 is in the state", || {
        fs::read_to_string(world.path(1, "state").join("state.json")).is_ok_and(|it| it.contains("10.9.0.3"))
    });
    restart_loses_nothing(world, 1, &[2, 3]);
}

#[test]
fn a_restart_loses_no_packet_on_an_encrypted_tunnel_whose_far_end_must_call() {
    let _alone = alone();
    restart_loses_nothing(exits::network("", "30.0.3.9"), 3, &[1]);
}

#[test]
fn a_restart_that_takes_over_two_seconds_loses_nothing_and_keeps_the_order() {
    let _alone = alone();
    let mut world = World::chain(3);
    let streams = [(1, 3), (3, 1), (2, 1)].map(|(a, b)| Stream::start(&world, a, b, &format!("10.9.0.{b}")));
    restart_slowly(&mut world, 1);
    for stream in &streams {
        assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name);
        assert_eq!(stream.tally.overtaken.load(Relaxed), 0, "overtaken {}", stream.name);
    }
}

/// `NEAP_OLD` names the program of another release. Without that, it is a copy of this one.
#[test]
fn a_restart_into_another_program_and_back_loses_no_packet_and_no_drain() {
    let _alone = alone();
    let mut world = World::new(3, &[(1, 2)]);
    world.plug(1, 2);
    let _line = world.plug_delayed(3, 1, 10);
    world.keep_state(1);
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    let (program, other) = (std::env::var("NEAP_OLD").unwrap_or(NEAP.into()), world.path(1, "other"));
    world.run(1, &format!("cp {program:?} {other:?}"));
    world.neap(1, "drain --force --wait 0 to2");
    let streams: Vec<_> = [2, 3].into_iter().flat_map(|other| streams(&world, 1, other)).collect();
    for prelude in [format!("shift; set -- {other:?} \"$@\""), String::new()] {
        fs::write(world.path(1, "prelude"), &prelude).unwrap();
        // The packets that wait for node 2 can only reach the next daemon in the handover.
        world.signal(2, Signal::SIGTERM);
        thread::sleep(Duration::from_millis(500));
        restart(&mut world, 1);
        assert!(world.reap(2));
        world.start(2);
        streams
            .iter()
            .for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{} {prelude}", stream.name));
        assert!(world.peers(1)[0].drained_here, "{prelude}");
    }
}

#[test]
fn a_daemon_that_is_killed_and_soon_back_gives_no_program_an_error() {
    let _alone = alone();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        let config = world.read(1, "toml").replace("0.1'", "0.1/16'").replace("::1'", "::1/64'");
        fs::write(world.path(1, "toml"), config).unwrap();
    });
    let streams = streams(&world, 1, 2);
    let killed = Instant::now();
    world.crash(1);
    // The kernel acts on a lost carrier within a second.
    world.until("it has been down for a while", || killed.elapsed() > Duration::from_secs(2));
    let stale = streams[0].tally.sent.load(Relaxed) - 1;
    world.start(1);
    let lost: Vec<_> = streams.iter().map(|stream| stream.lost(&world)).collect();
    assert!(lost[0].contains(&stale), "what waited in the device for so long was still sent");
}

#[test]
fn a_tunnel_shows_dscps_again_as_soon_as_its_neighbour_has_restarted() {
    let _together = together();
    let mut world = World::pair("copy_dscp = true", "");
    let shows_dscp = |world: &World| {
        world.firewall(2, "input", "iifname to1 ip6 dscp ef meta length > 600 counter");
        world.until("a datagram has the DSCP", || {
            world.attempt(1, "ping -c2 -i0.1 -W0.3 -s600 -Q0xb8 10.9.0.2").is_ok() && world.counted(2)[0] > 0
        });
    };
    shows_dscp(&world);
    restart_slowly(&mut world, 2);
    world.converge();
    // These use up what credit is left from before.
    world.run(1, "ping -q -c20 -i0.05 -s600 -Q0xb8 10.9.0.2");
    shows_dscp(&world);
}

/// The daemon's keepers that have not ended.
fn keepers(world: &World, node: usize) -> Vec<Pid> {
    let parent = format!("PPid:\t{}\n", world.thread(node, "neap"));
    let keeper = |process: fs::DirEntry| {
        let status = fs::read_to_string(process.path().join("status")).ok()?;
        let pid = Pid::from_raw(process.file_name().to_str()?.parse().ok()?);
        let is_keeper = fs::read(process.path().join("cmdline")).ok()?.ends_with(b"keep\0");
        (status.contains(&parent) && is_keeper).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(keeper).collect()
}

#[test]
fn a_start_waits_for_a_keeper_that_has_the_device_and_does_not_answer() {
    let _together = crate::together();
    let mut world = World::chain(2);
    let keeper = keepers(&world, 1)[0];
    world.crash(1);
    kill(keeper, Signal::SIGSTOP).unwrap();
    world.start(1);
    // Each call of the daemon's stays in the keeper's queue, so a second one shows that it has given the first up.
    let calls = |world: &World| world.run(1, "ss -Hxl 'src @neap/keeper' | awk '{ print $3 }'");
    world.until("it has called again", || calls(&world).trim().parse().is_ok_and(|it: u32| it >= 2));
    kill(keeper, Signal::SIGKILL).unwrap();
    world.converge();
    world.ping(1, 2);
}

#[test]
fn the_keeper_outlasts_sighup_and_is_replaced_if_it_is_killed() {
    let _alone = alone();
    let world = World::chain(2);
    let first = keepers(&world, 1);
    kill(first[0], Signal::SIGHUP).unwrap();
    world.neap(1, "drain --force to2");
    world.neap(1, "undrain to2");
    assert_eq!(keepers(&world, 1), first);
    kill(first[0], Signal::SIGKILL).unwrap();
    world.until("there is a new keeper", || keepers(&world, 1).iter().any(|it| *it != first[0]));
    assert!(world.read(1, "log").contains("the keeper has ended"));
    restart_loses_nothing(world, 1, &[2]);
}

#[test]
fn a_restart_loses_nothing_on_a_slow_disk() {
    restart_on_a_slow_disk("1s");
}

#[test]
fn a_restart_loses_nothing_on_a_disk_that_it_cannot_wait_for() {
    restart_on_a_slow_disk("12s");
}

/// Has each `fsync` of node 1 take this long.
pub fn slow_down_disk(world: &World, delay: &str) {
    let strace = "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_enter";
    fs::write(world.path(1, "prelude"), format!("set -- {strace}={delay} \"$@\"")).unwrap();
}

fn restart_on_a_slow_disk(delay: &str) {
    let _alone = alone();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        slow_down_disk(world, delay);
    });
    // A node that sends nothing stops soon, and so before its disk has done.
    let stream = Stream::start(&world, 2, 1, "10.9.0.1");
    restart(&mut world, 1);
    assert_eq!(stream.lost(&world), [0; 0]);
}

#[test]
fn a_program_that_has_the_keepers_name_does_not_keep_it_from_running() {
    let _alone = alone();
    let name = SocketAddr::from_abstract_name("neap/keeper").unwrap();
    let mut other = None;
    let world = World::prepared(2, &[(1, 2)], |world| {
        other = world.within(1, || UnixListener::bind_addr(&name).ok())
    });
    assert!(other.is_some());
    assert_eq!(keepers(&world, 1).len(), 1);
    restart_loses_nothing(world, 1, &[2]);
}

/// Two of the peers run, one plain and one encrypted. The others have keys, and never call.
#[test]
fn a_restart_of_a_node_with_4000_peers_loses_no_packet() {
    let _alone = alone();
    let mut world = World::new(3, &[(1, 2)]);
    world.plug(1, 2);
    let _line = world.plug_delayed(3, 1, 1);
    let peer =
        |number| format!("[[peer]]\nname = 'p{number}'\npublic_key = '{number:04}{}='\n", "Q".repeat(39));
    let absent: String = (2..4000).map(peer).collect();
    fs::write(world.path(1, "toml"), world.read(1, "toml") + &absent).unwrap();
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    assert_eq!(world.status(1).unwrap().peers, 4000);
    [2, 3].into_iter().for_each(|other| world.ping(1, other));
    restart_loses_nothing(world, 1, &[2, 3]);
}
