//! Real TCP into a narrow tunnel with a deep buffer, which is the kernel's token bucket.

use neap_api::control::Peer;

use crate::world::World;

const TUNNEL_MBIT: f64 = 8.0;
/// What the buffer holds in 25 ms.
const SHORT_QUEUE: u64 = 25_000;

/// The bytes that the tunnel has passed, and those that wait in its buffer.
fn tunnel(world: &World) -> (u64, u64) {
    let shown: serde_json::Value =
        serde_json::from_str(&world.run(1, "tc -s -j qdisc show dev to2")).unwrap();
    (shown[0]["bytes"].as_u64().unwrap(), shown[0]["backlog"].as_u64().unwrap())
}

#[test]
fn bulk_tcp_comes_to_queue_in_the_daemon_and_not_in_the_tunnel() {
    let world = World::chain(2);
    world.run(1, &format!("tc qdisc add dev to2 root tbf rate {TUNNEL_MBIT}mbit burst 3k latency 500ms"));
    let _flows = world.iperf3(1, 2, "10.9.0.2", 5201, "-P 8 -t 0");

    world.until("the daemon paces at the tunnel's size, and holds TCP back", || {
        world.peers(1).first().is_some_and(|peer| {
            let learned = peer.capacity_mbit.is_some_and(|mbit| (mbit / TUNNEL_MBIT - 1.0).abs() < 0.15);
            learned && peer.pace_mbit.is_some() && peer.pace_drops > 0
        })
    });
    // Unpaced, eight flows never keep less than four packets each under way, which is more than this.
    let mut short_since = tunnel(&world).0;
    world.until("two megabytes pass with hardly a queue in the tunnel", || {
        let (passed, waiting) = tunnel(&world);
        let Peer { capacity_mbit, pace_mbit, queue_ms, .. } = world.peers(1).remove(0);
        eprintln!("{passed} passed, {waiting} wait; {capacity_mbit:.2?} {pace_mbit:.2?} {queue_ms:.1?}");
        if waiting > SHORT_QUEUE {
            short_since = passed;
        }
        passed - short_since > 2_000_000
    });
    world.ping(1, 2);
}
