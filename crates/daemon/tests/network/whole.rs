//! Each packet reaches the far host as it was sent, or else is counted.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use nix::sys::socket::{setsockopt, sockopt};

use crate::world::World;

impl World {
    /// Sends datagrams of one size from this port of node 1 to node 2, all in one write.
    fn burst(&self, port: u16, count: usize, size: usize) {
        let socket = self.within(1, || UdpSocket::bind(("10.9.0.1", port)).unwrap());
        setsockopt(&socket, sockopt::UdpGsoSegment, &(size as i32)).unwrap();
        socket.send_to(&vec![7; count * size], "10.9.0.2:9").unwrap();
    }

    /// The sum of all the drops that `neap status` counts at nodes 1 and 2.
    fn drops(&self) -> u64 {
        let of = |node| {
            let counters = serde_json::to_value(self.counters(node)).unwrap();
            let drops = counters.as_object().unwrap().iter().filter(|(name, _)| name.ends_with("_drops"));
            drops.map(|(_, count)| count.as_u64().unwrap()).sum::<u64>()
        };
        of(1) + of(2)
    }
}

#[test]
fn the_firewall_sees_each_udp_datagram_by_itself() {
    let world = World::pair("");
    world.firewall(2, "input", "iifname neap0 udp length 1008 counter drop");
    (0..10).for_each(|_| world.burst(0, 8, 1000));
    world.until("it has seen them all", || world.counted(2) == [80]);
}

#[test]
fn bulk_udp_is_joined_only_while_the_host_has_no_firewall() {
    let world = World::pair("");
    let socket = world.within(2, || UdpSocket::bind("10.9.0.2:9").unwrap());
    setsockopt(&socket, sockopt::UdpGroSegment, &true).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    // This socket takes a frame in one read.
    let reads_of_a_burst = || {
        world.burst(0, 8, 1000);
        let (mut buffer, mut bytes, mut reads) = ([0; 8000], 0, 0);
        while bytes < buffer.len() {
            (bytes, reads) = (bytes + socket.recv(&mut buffer[bytes..]).unwrap(), reads + 1);
        }
        assert_eq!(buffer, [7; 8000]);
        reads
    };
    for _ in 0..2 {
        world.until("a burst is joined", || reads_of_a_burst() < 8);
        world.firewall(2, "input", "iifname neap0 udp length 1008 counter");
        assert_eq!((reads_of_a_burst(), world.counted(2)), (8, vec![8]));
        world.run(2, "nft delete table inet t");
    }
}

#[test]
fn masqueraded_udp_passes_though_its_source_port_is_the_daemons() {
    let world = World::pair("");
    let nat = "chain n { type nat hook postrouting priority 100; udp sport 7000 snat to 10.9.0.1:6328; }";
    world.run(1, &format!("nft 'table ip nat {{ {nat}; }}'"));
    world.firewall(2, "input", "iifname neap0 udp sport 6328 counter drop");
    world.burst(7000, 1, 100);
    world.until("it has arrived", || world.counted(2) == [1]);
}

/// Whether node 1 drops, as its own, another machine's message to its peer that has this source.
fn is_taken_for_our_own(source: &str) -> bool {
    let world = World::pair("");
    let nat =
        format!("chain n {{ type nat hook postrouting priority 100; udp sport 7000 snat to {source}; }}");
    world.run(1, &format!("nft 'table ip nat {{ {nat}; }}'"));
    world.run(1, "ip route add 192.168.12.2 dev neap0 table 9; ip rule add pref 1 sport 7000 lookup 9");
    let socket = world.within(1, || UdpSocket::bind("10.9.0.1:7000").unwrap());
    socket.send_to(&[4, 0, 0, 0, 7, 7, 7, 7], "192.168.12.2:6328").unwrap();
    // Nobody announces the peer's address, so a packet that passes finds no route.
    world.until("it is counted", || world.counters(1).nested_drops + world.counters(1).no_route_drops > 0);
    let counters = world.counters(1);
    assert_eq!(counters.nested_drops + counters.no_route_drops, 1);
    counters.nested_drops == 1
}

#[test]
fn another_machines_tunnel_to_our_peer_is_not_taken_for_our_own() {
    assert!(!is_taken_for_our_own("192.168.7.5:6328"));
}

#[test]
fn nor_is_it_when_it_is_masqueraded_to_our_address_and_port() {
    assert!(!is_taken_for_our_own("10.9.0.1:6328"));
}

#[test]
fn a_packet_that_loses_a_piece_is_counted() {
    let world =
        World::prepared(2, &[(1, 2)], |world| (1..=2).for_each(|it| world.configure(it, "mtu = 2000")));
    // The pieces of one write would cross as one frame.
    world.run(1, "ip link set to2 gso_max_segs 1");
    world.until("large packets go in pieces", || {
        let _ = world.attempt(1, "ping -c1 -W0.1 -s1900 10.9.0.2");
        world.peers(1)[0].size_limit.is_some()
    });
    world.firewall(2, "input", "iifname to1 @th,64,8 0xf4 @th,120,8 1 @th,136,8 7 counter drop");
    let before = world.drops();
    (0..3).for_each(|_| world.burst(0, 1, 1900));
    world.until("all are counted", || world.counted(2) == [3] && world.drops() >= before + 3);
}

#[test]
fn what_the_daemons_own_queue_drops_is_counted() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        let config = world.read(1, "toml") + "bandwidth = '5 Mbit/s'\n";
        std::fs::write(world.path(1, "toml"), config).unwrap();
        world.run(1, "tc qdisc add dev to2 root tbf rate 5mbit burst 3k limit 100m");
    });
    world.firewall(2, "input", "iifname neap0 udp dport 9 drop");
    world.until("the queue overflows", || {
        world.burst(0, 30, 1000);
        world.peers(1)[0].pace_drops > 100
    });
    world.until("each packet is delivered or counted", || {
        world.counters(1).originated <= world.counters(2).delivered + world.drops()
    });
}

#[test]
fn datagrams_that_the_line_has_damaged_are_not_taken_for_an_overload() {
    let world = World::pair("");
    let (before, file) = (world.drops(), world.path(1, "damaged"));
    // From and to port 6328, of 200 bytes, and with a wrong checksum.
    let datagram = [&[0x18, 0xb8, 0x18, 0xb8, 0, 200, 0x12, 0x34][..], &[7; 192]].concat();
    std::fs::write(&file, datagram.repeat(20)).unwrap();
    world.run(1, &format!("socat -u -b200 OPEN:{} IP4-SENDTO:192.168.12.2:17", file.display()));
    world.until("they are counted", || world.drops() >= before + 20);
    assert_eq!(world.counters(2).overload_drops, 0);
}

#[test]
fn under_load_on_several_threads_each_packet_in_pieces_fragments_or_bundles_is_delivered_or_counted() {
    let world = World::pair("mtu = 2000");
    world.until("large packets go in pieces", || {
        let _ = world.attempt(1, "ping -c1 -W0.1 -s1900 10.9.0.2");
        world.peers(1)[0].size_limit.is_some()
    });
    // Ahead of any reassembly, and so that nothing is answered.
    let chain =
        "chain c { type filter hook prerouting priority -500; iifname neap0 meta l4proto udp counter drop; }";
    world.run(2, &format!("nft 'table ip t {{ {chain}; }}'"));
    let seen = || {
        let table = world.run(2, "nft list table ip t");
        table.split("counter packets ").nth(1).unwrap().split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let (drops, [near, far]) = (world.drops(), [1, 2].map(|node| world.counters(node)));
    let sockets = [(); 8].map(|_| world.within(1, || UdpSocket::bind("10.9.0.1:0").unwrap()));
    let (mut sent, mut rounds_with_bundles) = (0, 0);
    let accounted = || world.counters(2).delivered - far.delivered + world.drops() - drops;
    // Each round is waited for. The kernel counts what it drops in an overload by the frame, and not by the packet.
    while rounds_with_bundles < 200 {
        // Small ones are bundled, the next goes in pieces, and the last is three fragments of which two do.
        let sizes = [[100; 40].as_slice(), &[1900, 5000]].concat();
        for (size, socket) in sizes.iter().flat_map(|size| sockets.iter().map(move |socket| (size, socket))) {
            socket.send_to(&vec![7; *size], "10.9.0.2:9").unwrap();
            sent += size.div_ceil(1976) as u64;
        }
        let began = Instant::now();
        while accounted() + 700 < sent {
            assert!(began.elapsed() < Duration::from_secs(10), "{} of {sent}", accounted());
        }
        rounds_with_bundles += usize::from(world.encryption(1).bundles);
        assert!(sent < 5_000_000, "the load never began bundles");
    }
    world.until("each is delivered or counted", || accounted() >= sent);
    let (originated, delivered) =
        (world.counters(1).originated - near.originated, world.counters(2).delivered - far.delivered);
    assert_eq!((originated, accounted(), seen()), (sent, sent, delivered));
}
