//! Peers with `endpoint` and `public_key`, and tunnels that drop large packets.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use neap_api::control::{Encryption, PeerState};
use nix::sys::socket::{setsockopt, sockopt};

use crate::middlebox::{Middlebox, Mode};
use crate::world::World;

impl World {
    /// Joins two nodes by an ordinary network, on which node `n` has 192.168.ab.n and fd00:ab::n.
    pub fn wire(&self, a: usize, b: usize) {
        self.plug(a, b);
        for (near, far) in [(a, b), (b, a)] {
            self.run(
                near,
                &format!(
                    "ip link set to{far} mtu 1500 && ip address add 192.168.{a}{b}.{near}/24 dev to{far}"
                ),
            );
            self.run(near, &format!("ip address add fd00:{a}{b}::{near}/64 dev to{far} nodad"));
        }
    }

    pub fn key(&self, node: usize) -> String {
        self.neap(node, &format!("keygen {:?}", self.path(node, "key"))).trim().into()
    }

    pub fn befriend(&self, node: usize, peer: usize, endpoint: Option<&str>) {
        self.key(node);
        if !self.read(node, "toml").contains("private_key_file") {
            self.configure(node, &format!("private_key_file = '{node}.key'"));
        }
        let endpoint = endpoint.map(|endpoint| format!("endpoint = '{endpoint}'")).unwrap_or_default();
        let table = format!("[[peer]]\npublic_key = '{}'\n{endpoint}\n", self.key(peer));
        fs::write(self.path(node, "toml"), self.read(node, "toml") + &table).unwrap();
    }

    pub fn pair(settings: &str) -> Self {
        let mut world = Self::new(2, &[]);
        world.wire(1, 2);
        for (node, peer) in [(1, 2), (2, 1)] {
            world.befriend(node, peer, Some(&format!("192.168.12.{peer}")));
            world.configure(node, settings);
            world.start(node);
        }
        world.converge();
        world
    }

    /// Node 1 is behind the middlebox, and node 3 is not told where.
    fn behind_nat() -> (Self, Middlebox) {
        let mut world = Self::new(3, &[]);
        world.wire(1, 2);
        world.wire(2, 3);
        let middlebox = Middlebox::start(&world);
        world.befriend(1, 3, Some("192.168.12.2:7000"));
        world.befriend(3, 1, None);
        [1, 3].into_iter().for_each(|node| world.start(node));
        world.converge();
        (world, middlebox)
    }

    pub fn encryption(&self, node: usize) -> Encryption {
        self.peers(node).remove(0).encryption.unwrap()
    }

    pub fn reload(&self, node: usize) -> String {
        self.neap(node, "reload")
    }

    pub fn until_pinged(&self, from: usize, to: usize) {
        self.until("a ping is answered", || {
            self.attempt(from, &format!("ping -c1 -W0.1 10.9.0.{to}")).is_ok()
        });
    }

    fn joins_within_three_seconds(&mut self, nodes: &[usize], far: usize) {
        let start = Instant::now();
        nodes.iter().for_each(|&node| self.start(node));
        self.until_pinged(1, far);
        eprintln!("joined after {:?}", start.elapsed());
        assert!(start.elapsed() < Duration::from_secs(3));
    }

    fn set_clock_back(&self, node: usize) {
        let faked =
            "FAKETIME=-1h FAKETIME_DONT_FAKE_MONOTONIC=1 LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1'";
        fs::write(self.path(node, "prelude"), format!("export {faked}")).unwrap();
    }
}

#[test]
fn both_kinds_of_peer_mix_over_ipv4_ipv6_and_host_names() {
    let mut world = World::new(4, &[(1, 2)]);
    world.plug(1, 2);
    world.wire(2, 3);
    world.wire(3, 4);
    world.befriend(2, 3, Some("192.168.23.3:7003"));
    world.befriend(3, 2, Some("192.168.23.2"));
    world.befriend(3, 4, Some("four.invalid"));
    world.befriend(4, 3, None);
    world.configure(3, "listen_port = 7003");
    let [hosts, switch] = ["hosts", "switch"].map(|kind| world.path(3, kind));
    fs::write(&hosts, "").unwrap();
    fs::write(&switch, "hosts: files\n").unwrap();
    let mounts = format!("mount --bind {hosts:?} /etc/hosts && mount --bind {switch:?} /etc/nsswitch.conf");
    fs::write(world.path(3, "prelude"), mounts).unwrap();
    (1..=4).for_each(|node| world.start(node));
    world.until("the name is missed", || {
        world.peers(3).get(1).is_some_and(|it| it.state == PeerState::Unresolved)
    });
    fs::write(&hosts, "fd00:34::4 four.invalid\n").unwrap();
    world.converge();
    world.ping(1, 4);

    // Offloads split, join and checksum all of this, so it must arrive byte for byte.
    let [sent, got] = ["sent", "got"].map(|kind| world.path(1, kind));
    world.run(1, &format!("head -c 30M /dev/urandom >{sent:?}"));
    for address in ["10.9.0.4", "fd00:9::4"] {
        let listen = format!("exec socat -u TCP6-LISTEN:5000,reuseaddr CREATE:{}", got.display());
        let mut server = world.serve(4, 5000, &listen);
        world.run(1, &format!("timeout 60 bash -c 'cat {sent:?} >/dev/tcp/{address}/5000'"));
        world.until("all has arrived", || server.0.try_wait().unwrap().is_some());
        world.run(1, &format!("cmp {sent:?} {got:?}"));
    }
    let said = world.neap(3, "status --json") + &world.neap(3, "peers --json");
    assert!(said.contains(&world.key(3)) && said.contains("[fd00:34::4]:6328"), "{said}");
    assert!(!(said + &world.read(3, "log")).contains(world.read(3, "key").trim()));
}

#[test]
fn through_a_nat_nothing_is_readable_and_replayed_or_altered_packets_are_counted_and_dropped() {
    let (world, middlebox) = World::behind_nat();
    assert_eq!(world.encryption(3).endpoint, "192.168.23.2:7001".parse().ok());
    middlebox.set(Mode::Meddle);
    let report = world.answers_every_ping(3, 1, 100, 1200, "-i0.01 -p6e656170");
    assert!(!report.contains("DUP") && !report.contains("wrong"), "{report}");
    for node in [1, 3] {
        world.until("all are counted", || {
            let counters = world.counters(node);
            counters.replay_drops >= 100 && counters.unauthentic_drops >= 100
        });
    }
    let seen = middlebox.last_large_datagram();
    assert!(seen.len() > 1200 && !seen.windows(8).any(|bytes| bytes == b"neapneap"));
}

#[test]
fn a_wrong_key_is_counted_and_a_reload_mends_it() {
    let mut world = World::pair("");
    let old = world.key(2);
    world.crash(2);
    fs::remove_file(world.path(2, "key")).unwrap();
    let new = world.key(2);
    world.start(2);
    world
        .until("the caller is named", || world.read(1, "log").contains(&format!("calls with the key {new}")));
    world.until("the old peer is lost", || world.peers(1)[0].state == PeerState::Searching);
    world.until("both refuse the other", || {
        [1, 2].iter().all(|&node| world.counters(node).unauthentic_drops > 0)
    });
    let status = world.status(2).unwrap();
    assert_eq!((status.known, status.counters.data.delivered, world.encryption(2).handshakes), (0, 0, 0));

    fs::write(world.path(1, "toml"), world.read(1, "toml").replace(&old, &new)).unwrap();
    assert!(world.reload(1).contains("changed peer 192.168.12.2"));
    world.until_pinged(1, 2);

    // A node's own key can change too.
    let old = world.key(1);
    fs::remove_file(world.path(1, "key")).unwrap();
    fs::write(world.path(2, "toml"), world.read(2, "toml").replace(&old, &world.key(1))).unwrap();
    assert!(world.reload(1).contains("changed the private key"));
    world.reload(2);
    world.until_pinged(1, 2);
}

#[test]
fn ten_key_rotations_under_load_lose_nothing() {
    let world = World::pair("rekey_seconds = 1");
    let (first, before) = (world.encryption(1).handshakes, [1, 2].map(|node| world.counters(node)));
    while world.encryption(1).handshakes <= first + 10 {
        world.answers_every_ping(1, 2, 20_000, 1200, "-q -f -l16");
    }
    for (node, before) in (1..).zip(before) {
        let after = world.counters(node);
        assert_eq!(
            (after.unauthentic_drops, after.replay_drops),
            (before.unauthentic_drops, before.replay_drops)
        );
    }
}

#[test]
fn a_flood_is_not_taken_for_replays() {
    let world = World::pair("");
    let before = world.counters(2);
    // With `UDP_SEGMENT`, each write is 64 small packets.
    let flood = "exec socat -u -b4608 /dev/zero UDP4-SENDTO:10.9.0.2:9,setsockopt-int=17:103:72";
    let flood = world.spawn(1, flood);
    world.until("much has arrived", || world.counters(2).delivered > before.delivered + 500_000);
    drop(flood);
    assert_eq!(world.counters(2).replay_drops, before.replay_drops);
}

#[test]
fn small_packets_share_datagrams_on_a_busy_tunnel_and_keep_their_order_among_large_ones() {
    let world = World::pair("");
    let sink = world.within(2, || UdpSocket::bind("10.9.0.2:9").unwrap());
    let source = world.within(1, || UdpSocket::bind("10.9.0.1:0").unwrap());
    sink.set_nonblocking(true).unwrap();
    let (mut sent, mut last, mut buffer) = (0_u32, 0, [0; 2000]);
    world.until("half a million datagrams are saved", || {
        // With `UDP_SEGMENT`, each write is many packets. Every word of one is its number.
        for (words, packets) in [(18, 64), (300, 1), (9, 64), (40, 64)].repeat(25) {
            let numbers = sent + 1..=sent + packets;
            let bytes: Vec<_> = numbers.flat_map(|number| number.to_be_bytes().repeat(words)).collect();
            setsockopt(&source, sockopt::UdpGsoSegment, &(4 * words as i32)).unwrap();
            source.send_to(&bytes, "10.9.0.2:9").unwrap();
            sent += packets;
            while let Ok(length) = sink.recv(&mut buffer) {
                let number = u32::from_be_bytes(*buffer.first_chunk().unwrap());
                assert!(std::mem::replace(&mut last, number) < number, "{number} came late");
                assert_eq!(buffer[..length], number.to_be_bytes().repeat(length / 4));
            }
        }
        world.counters(2).delivered > world.peers(1)[0].sent_packets + 500_000
    });
    assert!(last > 0 && world.counters(2).malformed_drops == 0);
    // A batch may arrive before its sender has counted it.
    world.until("no more has been received than was sent", || {
        let (far, near) = (world.peers(2).remove(0), world.peers(1).remove(0));
        far.received_packets <= near.sent_packets && far.received_bytes <= near.sent_bytes
    });
}

#[test]
fn ends_that_restart_together_or_with_a_clock_set_back_are_joined_again() {
    let mut world = World::pair("");
    (1..=2).for_each(|node| world.crash(node));
    world.joins_within_three_seconds(&[1, 2], 2);

    let (mut world, _middlebox) = World::behind_nat();
    world.crash(1);
    world.set_clock_back(1);
    world.joins_within_three_seconds(&[1], 3);
    assert!(world.counters(3).replay_drops > 0, "this test needs libfaketime");
}

#[test]
fn a_peer_is_followed_to_a_new_address_and_its_tunnel_stays_out_of_the_overlay() {
    let world = World::pair("");
    world.run(1, "ip route add default via 192.168.12.2");
    world.run(2, "ip address add 172.16.0.2 dev lo && ip route add 192.168.12.1 dev to1 src 172.16.0.2");
    world.until("it is followed", || world.encryption(1).endpoint == "172.16.0.2:6328".parse().ok());
    world.configure(2, "announce = ['172.16.0.0/16', '172.17.0.0/16']");
    world.reload(2);
    world.until("the other prefix is routed", || world.run(1, "ip route get 172.17.0.1").contains("neap0"));
    assert!(world.run(1, "ip route get 172.16.0.2").contains("via 192.168.12.2"));
    world.ping(1, 2);

    world.run(1, "ip route add 172.16.0.2 dev neap0");
    world.until("the host's mistake is caught", || world.counters(1).nested_drops > 0);
}

#[test]
fn parallel_tunnels_may_share_a_key() {
    let mut world = World::new(2, &[]);
    world.wire(1, 2);
    for (node, peer) in [(1, 2), (2, 1)] {
        world.befriend(node, peer, Some(&format!("192.168.12.{peer}")));
        world.befriend(node, peer, Some(&format!("fd00:12::{peer}")));
        world.start(node);
    }
    world.until("both are up", || world.status(1).is_some_and(|status| status.peers_up == 2));
    world.converge();
    world.ping(1, 2);
}

fn crosses_in_pieces(world: &World, far: usize, limit: usize) {
    world.until("a full packet is answered", || {
        world.attempt(1, &format!("ping -c1 -W0.2 -Mdo -s1292 10.9.0.{far}")).is_ok()
    });
    let table = world.neap(1, "peers");
    assert!(table.contains(&format!("drops large packets (cut at {limit} bytes)")), "{table}");
}

#[test]
fn an_interface_that_drops_even_large_control_packets_is_named_and_crossed_in_pieces() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.run(1, "tc qdisc add dev to2 root tbf rate 1gbit burst 100k limit 1m peakrate 2gbit mtu 1100");
        let prefixes: Vec<_> = (1..=500).map(|n| format!("fd01:{n}::/64")).collect();
        world.configure(1, &format!("announce = {prefixes:?}"));
    });
    crosses_in_pieces(&world, 2, 900);
    assert_eq!(world.peers(2)[0].size_limit, None);
}

#[test]
fn an_encrypted_path_that_starts_to_drop_large_packets_is_crossed_in_pieces_until_it_stops() {
    let (world, middlebox) = World::behind_nat();
    world.run(1, "ping -c1 -W10 -s1292 10.9.0.3");
    middlebox.set(Mode::Narrow);
    crosses_in_pieces(&world, 3, 900);
    middlebox.set(Mode::Plain);
    world.until("the limit is lifted", || {
        world.run(1, "ping -c1 -W10 -s1292 10.9.0.3");
        world.peers(1)[0].size_limit.is_none()
    });
}

#[test]
fn a_daemon_with_a_key_locks_all_that_it_writes_to_unless_a_limit_would_fail_it_later() {
    let mut world = World::pair("");
    let are_locked = |world: &World| {
        let maps = fs::read_to_string(format!("/proc/{}/smaps", world.thread(1, "neap"))).unwrap();
        // The kernel does not lock its own mappings, which it marks as not to be expanded, and never swaps those.
        let flags = maps.lines().filter(|it| it.starts_with("VmFlags") && it.contains(" wr"));
        BTreeSet::from_iter(flags.filter(|it| !it.contains(" de")).map(|it| it.contains(" lo")))
    };
    if neap_sandbox::is_real_root() {
        assert_eq!(are_locked(&world), [true].into());
    }
    world.crash(1);
    let limited = r#"ulimit -l 1024 && exec setpriv --bounding-set -ipc_lock "$@""#;
    fs::write(world.path(1, "prelude"), limited).unwrap();
    world.start(1);
    world.until_pinged(1, 2);
    assert_eq!(are_locked(&world), [false].into());
}
