//! The metrics that the example alerts rest on show what those alerts are for.

use crate::world::World;

fn metric(world: &World, name: &str) -> Vec<f64> {
    let page = world.neap(1, "metrics");
    let samples = page.lines().filter(|line| line.starts_with(name));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
}

#[test]
fn a_full_uplink_shows_in_each_of_its_tunnels_metrics() {
    // Both of node 1's tunnels leave by one line, as node 2's host routes to node 3's.
    let mut world = World::new(3, &[]);
    world.wire(1, 2);
    world.wire(2, 3);
    world.run(2, "sysctl -qw net.ipv4.ip_forward=1");
    world.run(1, "ip route add 192.168.23.0/24 via 192.168.12.2");
    world.run(3, "ip route add 192.168.12.0/24 via 192.168.23.2");
    for (peer, address) in [(2, "192.168.12.2"), (3, "192.168.23.3")] {
        world.befriend(1, peer, Some(address));
        world.befriend(peer, 1, Some("192.168.12.1"));
    }
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world.run(1, "tc qdisc add dev to2 root tbf rate 5mbit burst 5kb latency 40ms");
    let _floods =
        [2, 3].map(|to| world.iperf3(1, to, &format!("10.9.0.{to}"), 5201, "-u -b 3500k -l 1000 -t 90"));
    world.until("both are over their capacity", || {
        metric(&world, "neap_peer_used_ratio").iter().filter(|&&used| used > 1.1).count() == 2
    });
}

#[test]
fn each_peers_failures_are_counted() {
    let world = World::running(3, &[(1, 2), (1, 3)]);
    for failures in 1..=2 {
        world.run(1, "ip link delete to3");
        world.until("it is counted", || metric(&world, "neap_peer_downs_total")[1] >= failures.into());
        world.plug(1, 3);
        world.converge();
    }
    let downs = metric(&world, "neap_peer_downs_total");
    assert!(downs[0] < downs[1], "{downs:?}");
}
