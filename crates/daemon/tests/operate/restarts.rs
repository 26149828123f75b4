//! What programs notice of a daemon's restart.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use neap_api::control::{Peer, PeerState};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::delay::enlarge;
use crate::{SQUARE, World, alone, exits, together};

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
    port: u16,
    tally: Arc<Tally>,
    thread: Option<JoinHandle<()>>,
}

impl Stream {
    fn start(world: &World, from: usize, to: usize, address: &str) -> Self {
        Self::of_size(world, from, to, address, 4)
    }

    fn of_size(world: &World, from: usize, to: usize, address: &str, size: usize) -> Self {
        let sink = world.within(to, || UdpSocket::bind((address, 0)).unwrap());
        let source = world.within(from, || UdpSocket::bind("[::]:0").unwrap());
        source.connect(sink.local_addr().unwrap()).unwrap();
        sink.set_nonblocking(true).unwrap();
        enlarge(&sink);
        let (port, tally) = (sink.local_addr().unwrap().port(), Arc::new(Tally::default()));
        let counts = tally.clone();
        let run = move || {
            let (mut number, mut left, mut datagram) = ([0; 4], Vec::new(), vec![0; size]);
            while !counts.stop.load(Relaxed) {
                left.push(Instant::now());
                datagram[..4].copy_from_slice(&counts.sent.fetch_add(1, Relaxed).to_be_bytes());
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
        Self { name: format!("from {from} to {address}"), port, tally, thread: Some(thread::spawn(run)) }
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
    for round_trip_ms in [20, 100, 200] {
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
}

#[test]
fn a_restart_loses_no_packet_to_or_from_a_neighbour_or_a_node_beyond() {
    let _alone = alone();
    restart_loses_nothing(World::running(4, &SQUARE), 1, &[2, 3]);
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

/// Without word of the room on their paths, the streams would lag for longer than this waits.
#[test]
fn what_has_waited_long_for_a_restart_catches_up_where_there_is_room() {
    let _alone = alone();
    let mut world = World::chain(3);
    let streams = [(1, 3), (3, 1)].map(|(a, b)| Stream::start(&world, a, b, &format!("10.9.0.{b}")));
    restart_slowly(&mut world, 1);
    world.converge();
    for Stream { name, tally, .. } in &streams {
        let sent = tally.sent.load(Relaxed);
        world.until(name, || {
            let is_quick = |delay: &Duration| *delay < Duration::from_millis(300);
            tally.arrived.lock().unwrap().last() > Some(&sent)
                && tally.delays.lock().unwrap().last().is_some_and(is_quick)
        });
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

/// Node 1 reaches node 2 by way of node 3. Their own tunnel is drained, and would be far quicker.
fn drained_shortcut() -> (World, Arc<AtomicU64>) {
    let mut world = World::new(3, &[(1, 2), (2, 3)]);
    [(1, 2), (2, 3)].into_iter().for_each(|(a, b)| world.plug(a, b));
    let line = world.plug_delayed(1, 3, 15);
    world.keep_state(1);
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world.until("all tunnels are up", || (1..=3).all(|node| world.status(node).unwrap().peers_up == 2));
    world.neap(1, "drain --force to2");
    (world, line)
}

#[test]
fn a_restart_sends_nothing_over_a_drained_tunnel_in_either_direction() {
    let _alone = alone();
    let (mut world, _line) = drained_shortcut();
    let streams = streams(&world, 1, 2);
    restart(&mut world, 1);
    streams.iter().for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name));
    assert_eq!([peer(&world, 1, "to2").sent_packets, peer(&world, 2, "to1").sent_packets], [0, 0]);
}

#[test]
fn a_drained_node_sends_nothing_over_a_drained_tunnel_when_its_neighbour_restarts() {
    let _alone = alone();
    let (mut world, _line) = drained_shortcut();
    world.neap(2, "drain --force");
    let stream = Stream::start(&world, 2, 1, "10.9.0.1");
    restart(&mut world, 1);
    assert_eq!(stream.lost(&world), [0; 0]);
    assert_eq!(peer(&world, 2, "to1").sent_packets, 0);
}

#[test]
fn a_restart_loses_nothing_from_a_neighbour_whose_own_tunnel_is_the_slower_way() {
    let _alone = alone();
    let mut world = World::new(3, &[]);
    let _lines = [(1, 3, 1), (2, 3, 12), (1, 2, 40)].map(|(a, b, ms)| world.plug_delayed(a, b, ms));
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world.until("the way is by 3", || world.neap(2, "why node1").contains("All traffic, by far3"));
    let streams: Vec<_> = [2, 3].into_iter().flat_map(|other| streams(&world, 1, other)).collect();
    let shortcut = |world: &World| world.peers(2).into_iter().find(|it| it.interface == "far1").unwrap();
    for _ in 0..3 {
        restart(&mut world, 1);
        world.until("the tunnel is back", || shortcut(&world).state == PeerState::Up);
        streams.iter().for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name));
    }
}

#[test]
fn restarts_move_no_packet_to_a_slower_tunnel_that_was_idle() {
    let _alone = alone();
    let mut world = World::new(3, &[]);
    let _lines = [(1, 3, 10), (2, 3, 1), (1, 2, 30)].map(|(a, b, ms)| world.plug_delayed(a, b, ms));
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    for (node, other) in [(1, 2), (2, 1)] {
        let why = || world.neap(node, &format!("why node{other}"));
        world.until("the way is by 3", || why().contains("All traffic, by far3"));
    }
    let streams = streams(&world, 1, 2);
    for _ in 0..3 {
        restart(&mut world, 1);
        streams.iter().for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name));
        assert_eq!([peer(&world, 1, "far2").sent_packets, peer(&world, 2, "far1").sent_packets], [0, 0]);
    }
}

#[test]
fn no_packet_goes_to_wait_at_a_second_relay_where_it_would_overtake_those_at_the_first() {
    let _alone = alone();
    let mut world = World::new(4, &[]);
    let lines = [(1, 2, 10), (2, 3, 50), (1, 4, 25), (4, 3, 50)];
    let _lines = lines.map(|(a, b, ms)| world.plug_delayed(a, b, ms));
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    world.until("the way is by 2", || world.neap(1, "why node3").contains("All traffic, by far2"));
    let streams = [Stream::start(&world, 1, 3, "10.9.0.3")];
    let before = (until_nothing_is_lost(&world, &streams), peer(&world, 1, "far4").sent_packets);
    world.signal(3, Signal::SIGTERM);
    assert!(world.reap(3));
    world.until("it is missed", || world.status(1).is_some_and(|it| it.reachable == 2));
    assert_eq!(peer(&world, 1, "far4").sent_packets, before.1);
    world.start(3);
    assert_eq!(lost(&world, &streams), before.0);

    // Those that wait at the first outlast its own restart.
    let before = until_nothing_is_lost(&world, &streams);
    world.signal(3, Signal::SIGTERM);
    assert!(world.reap(3));
    restart(&mut world, 2);
    world.start(3);
    assert_eq!(lost(&world, &streams), before);
}

/// Nodes 2 and 3 have the same addresses, and the first is nearer to node 1. No daemon runs yet.
fn anycast_pair() -> (World, [Arc<AtomicU64>; 2]) {
    let world = World::new(3, &[]);
    let lines = [(1, 2, 10), (1, 3, 30)].map(|(a, b, ms)| world.plug_delayed(a, b, ms));
    for node in [2, 3] {
        let config =
            world.read(node, "toml").replace("addresses = [", "addresses = ['10.53.0.1', 'fd53::1', ");
        fs::write(world.path(node, "toml"), config).unwrap();
        world.keep_state(node);
    }
    (world, lines)
}

#[test]
fn a_restart_loses_nothing_of_a_connection_to_the_nodes_anycast_address() {
    let _alone = alone();
    let (mut world, _lines) = anycast_pair();
    for node in [1, 2] {
        world.start(node);
    }
    world.converge();
    world.ping(1, 2);
    world.start(3);
    world.converge();
    world.ping(1, 3);
    let streams = ["10.53.0.1", "fd53::1"].map(|address| Stream::start(&world, 1, 2, address));
    assert_eq!(lost_by_restart_of(&mut world, 2, &streams), 0);
}

#[test]
fn a_restart_of_one_anycast_node_delays_no_connection_to_another() {
    let _alone = alone();
    let (mut world, _lines) = anycast_pair();
    world.start(1);
    let [others, own] = [3, 2].map(|node| {
        world.start(node);
        world.converge();
        world.ping(1, node);
        let streams = ["10.53.0.1", "fd53::1"].map(|address| Stream::start(&world, 1, node, address));
        streams.iter().for_each(|stream| _ = stream.lost(&world));
        streams
    });
    restart_slowly(&mut world, 2);
    own.iter().chain(&others).for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name));
    let waits = others.each_ref().map(Stream::longest_wait);
    assert!(waits.iter().all(|&wait| wait < Duration::from_secs(1)), "{waits:?}");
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

fn peer(world: &World, node: usize, name: &str) -> Peer {
    world.peers(node).into_iter().find(|it| it.interface == name).unwrap()
}

/// The daemon's children that have not ended.
fn keepers(world: &World, node: usize) -> Vec<Pid> {
    let parent = format!("PPid:\t{}\n", world.thread(node, "neap"));
    let keeper = |process: fs::DirEntry| {
        let status = fs::read_to_string(process.path().join("status")).ok()?;
        let pid = Pid::from_raw(process.file_name().to_str()?.parse().ok()?);
        (status.contains(&parent) && !status.contains("zombie")).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(keeper).collect()
}

#[test]
fn the_keeper_outlasts_sighup_and_is_replaced_if_it_is_killed() {
    let _alone = alone();
    let world = World::chain(2);
    let first = keepers(&world, 1);
    kill(first[0], Signal::SIGHUP).unwrap();
    world.neap(1, "drain to2");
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

fn restart_on_a_slow_disk(delay: &str) {
    let _alone = alone();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        let strace = "strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_enter";
        fs::write(world.path(1, "prelude"), format!("set -- {strace}={delay} \"$@\"")).unwrap();
    });
    // A node that sends nothing stops soon, and so before its disk has done.
    let stream = Stream::start(&world, 2, 1, "10.9.0.1");
    restart(&mut world, 1);
    assert_eq!(stream.lost(&world), [0; 0]);
}

fn lost(world: &World, streams: &[Stream]) -> usize {
    streams.iter().map(|stream| stream.lost(world).len()).sum()
}

/// Waits until the streams have lost nothing for a second, and gives how many datagrams they lost before.
fn until_nothing_is_lost(world: &World, streams: &[Stream]) -> usize {
    let mut before = (lost(world, streams), Instant::now());
    world.until("nothing is being lost", || {
        before =
            Some((lost(world, streams), Instant::now())).filter(|now| now.0 != before.0).unwrap_or(before);
        before.1.elapsed() > Duration::from_secs(1)
    });
    before.0
}

/// How many datagrams a restart of the node loses, once the streams have settled.
fn lost_by_restart_of(world: &mut World, node: usize, streams: &[Stream]) -> usize {
    let before = until_nothing_is_lost(world, streams);
    lost_after_restart_of(world, node, streams) - before
}

fn lost_after_restart_of(world: &mut World, node: usize, streams: &[Stream]) -> usize {
    restart(world, node);
    let back = Instant::now();
    world.until("it has been back for a while", || back.elapsed() > Duration::from_secs(1));
    lost(world, streams)
}

#[test]
fn a_restart_loses_nothing_on_a_path_that_silently_drops_large_packets() {
    let _alone = alone();
    let mut world = World::prepared(2, &[(1, 2)], |world| world.keep_state(1));
    // Otherwise the firewall would see a datagram's pieces as one.
    world.run(1, "ip link set to2 gso_max_segs 1");
    world.firewall(2, "input", "iifname to1 meta length > 1300 drop");
    let streams = [Stream::of_size(&world, 1, 2, "10.9.0.2", 1280)];
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
}

#[test]
fn a_restart_loses_nothing_on_a_tunnel_with_a_small_mtu_that_drops_fragments() {
    let _alone = alone();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.run(1, "ip link set to2 mtu 1300 gso_max_segs 1");
        world.firewall(2, "input", "iifname to1 exthdr frag exists drop");
    });
    let streams = [Stream::of_size(&world, 1, 2, "10.9.0.2", 1280)];
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
}

#[test]
fn a_restart_loses_nothing_on_a_path_that_drops_marked_datagrams() {
    let _alone = alone();
    let mut world = World::chain(2);
    world.firewall(1, "output", "ip daddr 10.9.0.2 ip ecn set ect0");
    world.firewall(2, "input", "iifname to1 ip6 ecn != not-ect counter drop");
    let streams = [Stream::start(&world, 1, 2, "10.9.0.2")];
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
    assert!(world.counted(2)[0] > 0, "no datagram had a mark");
}

#[test]
fn a_restart_brings_no_traffic_back_to_a_tunnel_that_is_lossy_or_has_a_hole() {
    let _alone = alone();
    for fault in ["meta length > 500 numgen inc mod 8 0", "meta length > 500"] {
        let mut world = World::new(3, &[(1, 2), (2, 3)]);
        [(1, 2), (2, 3)].into_iter().for_each(|(a, b)| world.plug(a, b));
        let _line = world.plug_delayed(1, 3, 5);
        world.run(1, "ip link set to2 gso_max_segs 1");
        world.firewall(2, "input", &format!("iifname to1 {fault} drop"));
        (1..=3).for_each(|node| world.start(node));
        world.converge();
        let streams = [Stream::of_size(&world, 1, 2, "10.9.0.2", 480)];
        assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0, "{fault}");
    }
}

/// Node 1 sends more to node 2 than their tunnel carries, and the rest needs a detour by node 3.
fn overflowing_triangle(detour_ms: u64) -> (World, Arc<AtomicU64>, [Stream; 4]) {
    overflowing_triangle_with_queue(detour_ms, 20)
}

fn overflowing_triangle_with_queue(detour_ms: u64, queue_ms: u64) -> (World, Arc<AtomicU64>, [Stream; 4]) {
    let mut world = World::new(3, &[(1, 2), (2, 3)]);
    [(1, 2), (2, 3)].into_iter().for_each(|(a, b)| world.plug(a, b));
    let line = world.plug_delayed(1, 3, detour_ms);
    world.run(1, &format!("tc qdisc add dev to2 root tbf rate 6mbit burst 4kb latency {queue_ms}ms"));
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    let streams = [(); 4].map(|()| Stream::of_size(&world, 1, 2, "10.9.0.2", 1100));
    (world, line, streams)
}

#[test]
#[should_panic(expected = "known issue: a detour outlives its tunnel")]
fn a_detour_whose_tunnel_does_not_come_back_from_a_restart_is_left_at_once() {
    let _alone = alone();
    let (mut world, _line, streams) = overflowing_triangle(5);
    until_nothing_is_lost(&world, &streams);
    let repairs = |world: &World| world.read(1, "changes").matches("detour 2 repair").count();
    let before = repairs(&world);
    world.signal(2, Signal::SIGTERM);
    assert!(world.reap(2));
    let gone = Instant::now();
    world.firewall(2, "input", "iifname to3 drop");
    world.start(2);
    world.until("the detour is left", || repairs(&world) > before);
    assert!(gone.elapsed() < Duration::from_millis(500), "known issue: a detour outlives its tunnel");
}

#[test]
fn a_detour_is_kept_though_its_relay_reports_a_restart_only_when_that_is_over() {
    let _alone = alone();
    let (mut world, _line, streams) = overflowing_triangle(80);
    until_nothing_is_lost(&world, &streams);
    let repairs = |world: &World| world.read(1, "changes").matches("detour 2 repair").count();
    let before = repairs(&world);
    restart(&mut world, 2);
    until_nothing_is_lost(&world, &streams);
    assert_eq!(repairs(&world), before, "{}", world.read(1, "changes"));
}

/// A measurement of the tunnel does not overflow this, so no loss need be allowed or waited for.
const DEEP_QUEUE_MS: u64 = 100;

/// Such a queue would hide a moment without the detour. So not one packet of a second stream may take the full tunnel.
fn restart_keeps_the_detour(world: &mut World, node: usize, streams: &[Stream]) {
    let before = until_nothing_is_lost(world, streams);
    let direct = |it: &Stream| format!("iifname neap0 ip ttl 64 udp dport {} counter", it.port);
    let detoured = "iifname neap0 ip ttl 63 meta l4proto udp counter".to_owned();
    world.firewall(2, "input", &streams.iter().map(direct).chain([detoured]).collect::<Vec<_>>().join("; "));
    assert_eq!(lost_after_restart_of(world, node, streams) - before, 0);
    let mut counted = world.counted(2);
    assert!(counted.pop() > Some(0), "the counters do not tell the paths apart");
    assert!(counted.iter().filter(|&&packets| packets > 0).count() <= 1, "{counted:?}");
}

#[test]
fn a_restart_of_either_end_sends_no_packet_of_a_detour_by_the_full_tunnel() {
    let _alone = alone();
    let (mut world, _line, streams) = overflowing_triangle_with_queue(5, DEEP_QUEUE_MS);
    restart_keeps_the_detour(&mut world, 1, &streams);
    restart_keeps_the_detour(&mut world, 2, &streams);
}

#[test]
fn a_restart_loses_nothing_of_flows_that_need_a_detour() {
    let _alone = alone();
    let (mut world, _line, streams) = overflowing_triangle(5);
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
    // The new daemon has no state, so it soon measures the tunnel again. That overflows the tunnel's short queue.
    let drops = || world.run(1, "tc -s qdisc show dev to2 | grep -o 'dropped [0-9]*'");
    let mut last = (drops(), Instant::now());
    world.until("the tunnel has been measured", || {
        let now = (drops(), Instant::now());
        if now.0 != last.0 {
            last = now;
        }
        last.1.elapsed() > Duration::from_secs(3)
    });
    assert_eq!(lost_by_restart_of(&mut world, 2, &streams), 0);
    let (since, changes) = (Instant::now(), || world.read(1, "changes"));
    world.until("the detour has been probed again", || since.elapsed() > Duration::from_millis(2500));
    assert!(!changes().contains("detour 2 repair"), "{}", changes());
}

/// The same without the pause. The known loss of a few packets to the measurement is allowed, and a lost detour costs hundreds.
#[test]
fn a_detour_outlasts_a_restart_of_its_destination_while_its_ingress_is_still_measuring() {
    let _alone = alone();
    let (mut world, _line, streams) = overflowing_triangle(5);
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
    let lost = lost_by_restart_of(&mut world, 2, &streams);
    assert!(lost < 10, "{lost}");
}

/// `NEAP_STEPS` asks for more restarts.
#[test]
fn restarts_lose_nothing_beside_tunnels_that_are_overloaded_nearly_full_drained_slow_and_narrow() {
    let _alone = alone();
    let plain = [(1, 2), (1, 3), (1, 5), (3, 5), (3, 6), (1, 7)];
    let mut world = World::new(7, &plain);
    plain.into_iter().for_each(|(a, b)| world.plug(a, b));
    let _lines = [(2, 3, 5), (1, 4, 25), (1, 6, 40)].map(|(a, b, ms)| world.plug_delayed(a, b, ms));
    for (node, device, kbit) in [(1, 2, 6000), (1, 4, 5200), (4, 1, 5200), (1, 5, 500), (1, 6, 500)] {
        world.run(
            node,
            &format!("tc qdisc add dev to{device} root tbf rate {kbit}kbit burst 4kb latency 100ms"),
        );
    }
    world.run(1, "ip link set to7 gso_max_segs 1");
    world.firewall(7, "input", "iifname to1 meta length > 1300 drop");
    world.keep_state(1);
    (1..=7).for_each(|node| world.start(node));
    world.converge();
    world.neap(1, "drain --force --wait 0 to5");
    world.until("the way to 6 is by 3", || world.neap(1, "why node6").contains("All traffic, by to3"));
    let flows =
        [(1, 2, 1100), (1, 2, 1100), (1, 4, 1100), (4, 1, 1100), (1, 5, 200), (1, 6, 200), (1, 7, 1280)];
    let streams = flows.map(|(a, b, size)| Stream::of_size(&world, a, b, &format!("10.9.0.{b}"), size));
    for _ in 0..std::env::var("NEAP_STEPS").map_or(2, |it| it.parse().unwrap()) {
        assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
    }
}

#[test]
fn what_has_waited_for_a_restart_overflows_no_tunnel() {
    let _alone = alone();
    let mut world = World::new(2, &[]);
    let _line = world.plug_delayed(1, 2, 50);
    world.run(1, "tc qdisc add dev to2 root tbf rate 8mbit burst 4kb latency 50ms");
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    let streams = [Stream::of_size(&world, 1, 2, "10.9.0.2", 1100)];
    assert_eq!(lost_by_restart_of(&mut world, 1, &streams), 0);
}

#[test]
fn two_neighbours_that_restart_together_lose_nothing() {
    let _alone = alone();
    let mut world = World::new(2, &[]);
    let _line = world.plug_delayed(1, 2, 20);
    (1..=2).for_each(|node| world.keep_state(node));
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    let streams = streams(&world, 1, 2);
    for _ in 0..8 {
        (1..=2).for_each(|node| world.signal(node, Signal::SIGTERM));
        assert!((1..=2).all(|node| world.reap(node)));
        (1..=2).for_each(|node| world.start(node));
        streams.iter().for_each(|stream| assert_eq!(stream.lost(&world), [0; 0], "{}", stream.name));
    }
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

#[test]
fn a_drained_node_with_a_dead_peer_holds_its_packets_no_longer_for_that() {
    let _alone = crate::with_the_kernel_to_itself();
    let mut world = World::prepared(3, &[(1, 2), (1, 3)], |world| world.keep_state(1));
    world.crash(3);
    world.neap(1, "drain --wait 0");
    let stream = Stream::start(&world, 1, 2, "10.9.0.2");
    // A busy host can lengthen any one restart, and a wait that is built in lengthens them all.
    let wait = |_| {
        stream.tally.delays.lock().unwrap().clear();
        restart(&mut world, 1);
        assert_eq!(stream.lost(&world), [0; 0]);
        stream.longest_wait()
    };
    let waits: Vec<_> = (0..2).map(wait).collect();
    assert!(waits.iter().any(|&wait| wait < Duration::from_millis(300)), "{waits:?}");
}

#[test]
#[should_panic(expected = "known issue: each peer's keys are worked out before the start")]
fn a_node_with_4000_encrypted_peers_is_back_within_300_ms() {
    let _together = together();
    let mut world = World::new(1, &[]);
    world.public_key(1);
    let peer =
        |number| format!("[[peer]]\nname = 'p{number}'\npublic_key = '{number:04}{}='\n", "Q".repeat(39));
    fs::write(world.path(1, "toml"), world.read(1, "toml") + &(0..4000).map(peer).collect::<String>())
        .unwrap();
    let began = Instant::now();
    world.start(1);
    world.until("it has its peers", || world.status(1).is_some_and(|it| it.peers == 4000));
    assert!(
        began.elapsed().as_millis() < 300,
        "known issue: each peer's keys are worked out before the start"
    );
}
