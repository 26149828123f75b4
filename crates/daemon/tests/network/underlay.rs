//! What the network beneath a tunnel does to its datagrams: queues, small MTUs and marks.

use std::fs;
use std::time::{Duration, Instant};

use crate::middlebox::{Middlebox, Mode};
use crate::world::World;

impl World {
    /// Nodes 1 and 3, which call each other at these addresses through the router 2.
    fn through_router(net: impl Fn(usize) -> String) -> Self {
        let mut world = Self::routed();
        for (node, peer) in [(1, 3), (3, 1)] {
            world.befriend(node, peer, Some(&net(peer)));
            world.start(node);
        }
        world.converge();
        world
    }

    /// Sends a file from node 1 over TCP with these options of socat's, and checks that it arrived whole.
    fn transfer(&self, to: usize, options: &str) {
        let [sent, got] = ["sent", "got"].map(|kind| self.path(1, kind).display().to_string());
        self.run(1, &format!("head -c 5M /dev/urandom >{sent}"));
        let listen = format!("exec socat -u TCP6-LISTEN:5000,reuseaddr CREATE:{got}");
        let mut server = self.serve(to, 5000, &listen);
        self.run(1, &format!("timeout 30 socat -u -b65536 OPEN:{sent} TCP6:[fd00:9::{to}]:5000{options}"));
        self.until("all has arrived", || server.0.try_wait().unwrap().is_some());
        self.run(1, &format!("cmp {sent} {got}"));
    }

    /// The sum of some of the kernel's counters.
    fn statistic(&self, node: usize, names: &str) -> u64 {
        let lines = self.run(node, &format!("nstat -asz {names}"));
        let values: Vec<u64> =
            lines.lines().filter_map(|it| it.split_whitespace().nth(1)?.parse().ok()).collect();
        assert_eq!(values.len(), names.split(' ').count(), "{lines}");
        values.iter().sum()
    }
}

fn v4(node: usize) -> String {
    format!("192.168.{}.{node}", if node == 1 { 12 } else { 23 })
}

fn v6(node: usize) -> String {
    format!("fd00:{}::{node}", if node == 1 { 12 } else { 23 })
}

#[test]
fn tunnels_that_are_backed_up_leave_a_healthy_one_alone() {
    // Refused `SO_SNDBUFFORCE`, as in a container, it has send buffers that fill before it holds a flood back.
    let unforced = "int setsockopt(int s, int level, int name, void *value, int size) {
        return level == 1 && name == 32 ? errno = EPERM, -1 : syscall(SYS_setsockopt, s, level, name, value, size); }";
    let world = World::prepared(4, &[(1, 2), (1, 3), (1, 4)], |world| world.preload(1, unforced));
    for far in [2, 3] {
        world.run(1, &format!("tc qdisc add dev to{far} root tbf rate 8kbit burst 3000 limit 1g"));
    }
    // With `UDP_SEGMENT`, each write is 50 packets.
    let flood = |far| {
        format!(
            "socat -u -b60000 /dev/zero,readbytes=100000000 UDP4-SENDTO:10.9.0.{far}:9,setsockopt-int=17:103:1200"
        )
    };
    let _ = world.attempt(1, &format!("{} & {}; wait", flood(2), flood(3)));
    world.until("a send buffer has been full", || world.counters(1).send_drops > 0);
    world.loses_no_ping(1, 4);
    assert!(!world.downs(1).iter().any(|line| line.contains(" down 4")), "{:?}", world.downs(1));
}

#[test]
fn a_slow_tunnel_stays_up_under_a_storm_of_records() {
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.configure(1, "announce_table = 100");
        world.run(2, "tc qdisc add dev to3 root tbf rate 64kbit burst 3000 latency 200ms");
    });
    let announce = |round: usize| {
        let route = |nth| format!("route add fd01:{round}:{nth}::/64 dev to2 table 100\n");
        fs::write(world.path(1, "routes"), (1..=900).map(route).collect::<String>()).unwrap();
        world.run(1, &format!("ip -6 route flush table 100; ip -batch {:?}", world.path(1, "routes")));
    };
    // A trickle of data is no flood, and must not excuse the storm.
    let _pings = world.spawn(3, "exec ping -q -i0.2 10.9.0.2");
    let (start, mut round) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_secs(15) {
        round += 1;
        announce(round);
        std::thread::sleep(Duration::from_secs(1));
    }
    let last = format!("ip route get fd01:{round}:900::1");
    world.until("the last is learned", || world.attempt(3, &last).is_ok_and(|route| route.contains("neap0")));
    assert_eq!(world.downs(2), [""; 0]);
}

#[test]
fn a_path_mtu_that_icmp_reports_is_named_and_crossed_without_fragments() {
    for net in [v4, v6] {
        let world = World::through_router(net);
        world.run(2, "ip link set to3 mtu 1380");
        world.until("the tunnel is named", || {
            let _ = world.attempt(1, "ping -c1 -W0.2 -s1292 10.9.0.3");
            world.read(1, "log").contains("its MTU is too small")
        });
        assert!(matches!(world.peers(1)[0].size_limit, Some(1270..1320)), "{:?}", world.peers(1));
        let fragments = || world.statistic(1, "IpFragCreates Ip6FragCreates");
        let before = fragments();
        world.transfer(3, "");
        assert_eq!(fragments() - before, 0);

        world.run(2, "ip link set to3 mtu 1500");
        world.run(1, "ip route flush cache; ip -6 route flush cache");
        world.until("the limit is lifted", || {
            let _ = world.attempt(1, "ping -c1 -W0.2 -s1292 10.9.0.3");
            world.peers(1)[0].size_limit.is_none()
        });
    }
}

/// Whether node 1's ping of 500 bytes with this TOS is answered.
fn pings(world: &World, address: &str, tos: u8) -> bool {
    world.attempt(1, &format!("ping -c1 -W1 -s500 -Q{tos} {address}")).is_ok()
}

#[test]
fn ecn_is_copied_outward_and_so_is_dscp_if_turned_on() {
    for (net, outer) in [(v4 as fn(_) -> _, "ip"), (v6, "ip6")] {
        let world = World::through_router(net);
        let leaves_with = |marks: &str| {
            for address in ["10.9.0.3", "fd00:9::3"] {
                world.firewall(2, "forward", &format!("iifname to1 {marks} counter"));
                // Expedited forwarding, and ECT(0).
                world.until(marks, || pings(&world, address, 0xba) && world.counted(2)[0] > 0);
            }
        };
        leaves_with(&format!("{outer} dscp cs0 {outer} ecn ect0"));
        world.configure(1, "copy_dscp = true");
        assert!(world.reload(1).contains("changed copy_dscp"));
        leaves_with(&format!("{outer} dscp ef {outer} ecn ect0"));
    }
}

#[test]
fn a_mark_that_the_path_drops_is_left_off_even_if_only_a_thin_flow_bears_it() {
    for (setting, rule, tos) in [("", "ip ecn != not-ect", 0x02), ("copy_dscp = true", "ip dscp af21", 0x48)]
    {
        let world = World::through_router(v4);
        world.configure(1, setting);
        world.reload(1);
        world.firewall(2, "forward", &format!("iifname to1 {rule} drop"));
        let _unmarked = world.spawn(1, "exec ping -q -i0.01 10.9.0.3");
        world.until("the marked flow gets through", || pings(&world, "10.9.0.3", tos));
    }
}

#[test]
fn a_path_that_drops_one_dscp_carries_that_dscp_inside_the_tunnel() {
    let world = World::through_router(v4);
    world.firewall(2, "forward", "ip dscp af21 drop");
    world.answers_every_ping(1, 3, 50, 57, "-q -i0.02 -Q0x48");
}

#[test]
fn a_heavy_dscp_that_the_line_serves_first_starves_neither_hellos_nor_unmarked_traffic() {
    let world = World::pair("copy_dscp = true");
    world.run(1, "tc qdisc add dev to2 root handle 1: tbf rate 20mbit burst 4k limit 1m");
    world.run(1, "tc qdisc add dev to2 parent 1:1 pfifo_fast");
    let _flow = world.iperf3(1, 2, "10.9.0.2", 5201, "-S 0x10 -C cubic -t 0");
    world.until("the flow has filled the line for a while", || world.counters(2).delivered > 8000);
    world.firewall(2, "input", "iifname to1 ip dscp 4 counter; iifname to1 ip dscp ef counter");
    world.answers_every_ping(1, 2, 50, 57, "-q -i0.02");
    assert_eq!((world.downs(1), world.counters(2).replay_drops), (vec![], 0));
    assert_eq!(world.counted(2)[0], 0);
    world.until("a light DSCP keeps its mark", || pings(&world, "10.9.0.2", 0xb8) && world.counted(2)[1] > 0);
}

#[test]
fn a_packet_too_large_to_be_sealed_is_dropped_and_leaves_the_tunnel_sound() {
    let world = World::pair("");
    world.run(1, "ip route add 10.9.0.2 dev neap0 mtu 65535 table 77 && ip rule add priority 1 table 77");
    world.until("the packet is dropped", || {
        let _ = world.attempt(1, "ping -c1 -W0.2 -Mdo -s65480 10.9.0.2");
        world.counters(1).send_drops > 0
    });
    world.answers_every_ping(1, 2, 100, 1200, "-q -i0.02");
    assert_eq!(world.peers(1)[0].size_limit, None);
}

#[test]
fn a_mark_of_congestion_reaches_the_packet_inside_or_else_drops_it() {
    let mut world = World::new(4, &[(3, 4)]);
    world.wire(1, 2);
    world.wire(2, 3);
    world.plug(3, 4);
    let middlebox = Middlebox::start(&world);
    world.befriend(1, 3, Some("192.168.12.2:7000"));
    world.befriend(3, 1, None);
    [1, 3, 4].into_iter().for_each(|node| world.start(node));
    world.converge();
    middlebox.set(Mode::Congest);
    for (address, inner) in [("10.9.0.4", "ip"), ("fd00:9::4", "ip6")] {
        let inside = format!("iifname neap0 {inner} dscp ef {inner} ecn ce counter");
        world.firewall(4, "input", &format!("iifname to3 ip6 ecn ce counter; {inside}"));
        world.until("the relay passes the mark on", || {
            pings(&world, address, 0xba) && world.counted(4).iter().all(|&packets| packets > 0)
        });
    }
    assert_eq!(world.counters(3).congestion_drops, 0);
    assert!(!pings(&world, "10.9.0.4", 0));
    world.until("the drop is counted", || world.counters(3).congestion_drops == 1);
}

#[test]
fn tcp_with_a_routing_header_gets_right_checksums() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        fs::write(
            world.path(2, "toml"),
            world.read(2, "toml").replace("'fd00:9::2'", "'fd00:9::2', 'fd00:9::22'"),
        )
        .unwrap();
    });
    world.run(2, "for on in all lo neap0; do echo 1 >/proc/sys/net/ipv6/conf/$on/seg6_enabled; done");
    // `IPV6_RTHDR`, with a segment routing header that goes by way of the second address.
    let header = format!("0004040101000000{:032x}fd000009{:024x}", 0, 0x22);
    world.firewall(2, "prerouting", "iifname neap0 ip6 daddr fd00:9::22 counter");
    world.transfer(2, &format!(",setsockopt-listen=41:57:x{header}"));
    assert!(world.counted(2)[0] > 0);
    assert_eq!(world.statistic(2, "TcpInCsumErrors"), 0);
}

#[test]
fn the_count_of_control_traffic_agrees_with_the_wire() {
    for net in [v4, v6] {
        let mut world = World::routed();
        world.firewall(1, "output", "udp sport 6328 counter");
        for (node, peer) in [(1, 3), (3, 1)] {
            world.befriend(node, peer, Some(&net(peer)));
            world.configure(node, "rekey_seconds = 1");
            world.start(node);
        }
        world.converge();
        world.until("keys have been renewed", || world.encryption(1).handshakes > 2);
        world.until("the counts are equal", || {
            let counted = world.status(1).unwrap().counters.protocol;
            let both =
                format!("packets {} bytes {}\n", counted.control_packets_sent, counted.control_bytes_sent);
            world.run(1, "nft list table inet t").contains(&both)
        });
    }
}

#[test]
fn the_default_mtu_carries_ipv6_inside_vxlan_on_both_kinds_of_peer() {
    for (world, far) in [(World::chain(2), 2), (World::through_router(v6), 3)] {
        for (node, other) in [(1, far), (far, 1)] {
            world.run(
                node,
                &format!("ip link add vx up type vxlan id 7 dstport 4789 remote fd00:9::{other} dev neap0"),
            );
            world.run(node, &format!("ip address add fd00:77::{node}/64 dev vx nodad"));
        }
        world.run(1, &format!("ping -c1 -W10 -Mdo -s1232 fd00:77::{far}"));
        // The first datagram of a QUIC client.
        world.run(1, &format!("ping -c1 -W10 -Mdo -s1280 fd00:9::{far}"));
    }
}

#[test]
fn tcp_between_hosts_that_hear_no_icmp_crosses_the_overlay() {
    let mut world = World::new(4, &[(2, 3)]);
    world.plug(2, 3);
    for (host, node) in [(1, 2), (4, 3)] {
        world.plug(host, node);
        world.run(host, &format!("ip address add fd00:{host}::2/64 dev to{node} nodad"));
        world.run(host, &format!("ip route add ::/0 via fd00:{host}::1"));
        world.firewall(host, "input", "icmpv6 type packet-too-big drop");
        world.run(node, &format!("ip address add fd00:{host}::1/64 dev to{host} nodad"));
        world.run(node, "sysctl -w net.ipv6.conf.all.forwarding=1");
        world.configure(node, &format!("announce = ['fd00:{host}::/64']"));
        world.start(node);
    }
    world.until("the hosts reach each other", || world.attempt(1, "ping -c1 -W1 fd00:4::2").is_ok());
    let _server = world.serve(4, 5000, "exec socat TCP6-LISTEN:5000 EXEC:cat");
    let echoed =
        world.run(1, "head -c 50000 /dev/zero | timeout 20 socat -t20 - TCP6:[fd00:4::2]:5000 | wc -c");
    assert_eq!(echoed.trim(), "50000");
}

/// A host whose table of connections is full treats multicast like this.
#[test]
fn a_neighbour_that_takes_no_more_multicast_is_found_again_after_a_crash() {
    let mut world = World::chain(2);
    let chain =
        |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; ip6 daddr ff02::1 drop; }};");
    world.run(2, &format!("nft 'table inet t {{ {} {} }}'", chain("input"), chain("output")));
    for node in [2, 1] {
        world.crash(node);
        world.start(node);
        world.converge();
        world.until("a ping is answered", || world.attempt(1, "ping -c1 -W1 fd00:9::2").is_ok());
    }
    world.until("it says why", || world.read(2, "log").contains("firewall refuses a datagram to [ff02::1"));
}
