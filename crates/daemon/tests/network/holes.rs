//! Tunnels and hosts that fail in part: real firewall rules, and a relay that is kept from running.

use std::time::{Duration, Instant};

use neap_api::control::Peer;
use neap_core::Condition;
use nix::sys::signal::Signal;

use crate::world::World;

const TRIANGLE: [(usize, usize); 3] = [(1, 2), (1, 3), (3, 2)];

impl World {
    fn peer(&self, node: usize, neighbour: u16) -> Option<Peer> {
        self.peers(node).into_iter().find(|peer| peer.neighbour_id == Some(neighbour))
    }

    fn until_data_goes_by(&self, neighbour: u16) {
        let sent = || self.peer(1, neighbour).map(|peer| peer.sent_packets);
        let before = sent();
        self.until(&format!("data goes by node {neighbour}"), || sent() > before);
    }
}

/// Node 2 applies `rule` to its tunnel from node 1, which pings it with `ping`'s options.
fn leaves_and_returns(world: &World, rule: &str, ping: &str) {
    // However noisy the host, the direct tunnel is then the better one for as long as it works.
    world.neap(3, "drain");
    let _pinger = world.spawn(1, &format!("exec ping -q {ping} 10.9.0.2"));
    world.until_data_goes_by(2);

    world.firewall(2, "input", &format!("iifname to1 {rule}"));
    let began = Instant::now();
    let is = |condition| world.peer(1, 2).is_some_and(|peer| peer.condition == condition);
    world.until("the tunnel is lossy", || is(Condition::Lossy));
    world
        .until("a ping is answered", || world.attempt(1, &format!("ping {ping} -c1 -W0.1 10.9.0.2")).is_ok());
    eprintln!("repaired after {:?}", began.elapsed());

    let padding = || world.status(1).unwrap().counters.protocol.padding_sent;
    let before = padding();
    // A hole that has been measured gets no padding, and is watched for as long as that would take.
    let is_narrow = || world.peer(1, 2).is_some_and(|peer| peer.size_limit.is_some());
    let watched = Instant::now() + Duration::from_secs(6);
    world.until("the hole has been tried again", || {
        padding() >= before + 3 || is_narrow() && Instant::now() > watched
    });
    world.until_data_goes_by(3);
    assert!(world.peer(1, 2).is_some_and(|peer| peer.loss > 0.5) && world.neap(1, "peers").contains("up, "));

    world.run(2, "nft delete table inet t");
    let ended = Instant::now();
    world.until("the tunnel is sound", || is(Condition::Sound));
    world.until_data_goes_by(2);
    eprintln!("back after {:?}", ended.elapsed());
    let far = world.status(2).unwrap().counters;
    assert_eq!((far.data.not_ours_drops, far.data.malformed_drops, far.protocol.malformed), (0, 0, 0));
}

#[test]
fn traffic_leaves_a_tunnel_whose_firewall_drops_only_data_until_the_rule_goes() {
    leaves_and_returns(&World::running(3, &TRIANGLE), "udp dport 6327 @th,64,8 >= 0x80 drop", "-i0.01");
}

#[test]
fn traffic_leaves_a_tunnel_that_marks_every_packet_as_congested_until_that_ends() {
    leaves_and_returns(&encrypted_triangle(), "ip ecn set ce", "-i0.01");
}

#[test]
fn a_thin_flow_leaves_a_tunnel_that_drops_packets_of_over_400_bytes() {
    leaves_and_returns(&World::running(3, &TRIANGLE), "meta length > 400 drop", "-i2 -s400");
}

fn encrypted_triangle() -> World {
    let mut world = World::new(3, &[]);
    for (a, b) in TRIANGLE {
        world.wire(a, b);
        world.befriend(a, b, Some(&format!("192.168.{a}{b}.{b}")));
        world.befriend(b, a, Some(&format!("192.168.{a}{b}.{a}")));
    }
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world
}

#[test]
fn traffic_leaves_an_encrypted_tunnel_that_drops_packets_of_over_400_bytes() {
    leaves_and_returns(&encrypted_triangle(), "meta length > 400 drop", "-i0.01 -s1000");
}

#[test]
fn a_relay_that_is_mostly_stopped_is_named_with_its_delay_though_no_data_crosses_it() {
    let world = World::chain(3);
    let throttle = || {
        for (signal, ms) in [(Signal::SIGSTOP, 75), (Signal::SIGCONT, 25)] {
            world.signal(2, signal);
            std::thread::sleep(Duration::from_millis(ms));
        }
    };
    world.until("node 1 knows that the relay is slow", || {
        (0..5).for_each(|_| throttle());
        world.peer(1, 2).is_some_and(|peer| peer.relay_delay_ms > 10.0)
    });
    let why = world.neap(1, "why node3");
    assert!(
        why.contains("Slow relay: in node2, packets wait") && why.contains("slow host: packets wait"),
        "{why}"
    );
    assert!(world.neap(2, "status").contains("slow host"));
    world.until("the relay is quick again", || world.status(2).unwrap().host_delay_ms < 10.0);
}

#[test]
fn datagrams_go_singly_for_as_long_as_the_wire_loses_each_batch() {
    let world = World::pair("");
    // A veth hands a batch over as one long packet, as a virtual card does.
    world.firewall(2, "prerouting", "iifname to1 meta l4proto udp meta length > 1500 counter drop");
    let _transfer = world.iperf3(1, 2, "10.9.0.2", 5201, "-t 0 -b 20M");
    let is_carried = || {
        let delivered = world.counters(2).delivered;
        world.until("megabytes arrive", || world.counters(2).delivered > delivered + 3000);
    };
    world.until("it is found", || world.read(1, "log").contains("loses batches"));
    let (before, began) = (world.counted(2)[0], Instant::now());
    is_carried();
    assert!(
        world.counted(2)[0] - before <= 2 + began.elapsed().as_secs() / 5,
        "only probes are sent in batches"
    );

    world.firewall(2, "prerouting", "iifname to1 meta l4proto udp meta length > 2000 counter");
    world.until("batches are back", || world.counted(2)[0] > 10);
    is_carried();
}
