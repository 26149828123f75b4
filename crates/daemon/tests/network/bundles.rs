//! Small packets share datagrams on a busy tunnel.

use std::net::UdpSocket;

use nix::sys::socket::{setsockopt, sockopt};

use crate::world::World;

/// Sends small packets among large ones from node 1 to node 2 until `done`, and checks that those which arrive are whole and in order.
fn flood_until(world: &World, what: &str, done: impl Fn() -> bool) {
    let sink = world.within(2, || UdpSocket::bind("10.9.0.2:9").unwrap());
    let source = world.within(1, || UdpSocket::bind("10.9.0.1:0").unwrap());
    sink.set_nonblocking(true).unwrap();
    let (mut sent, mut last, mut buffer) = (0_u32, 0, [0; 2000]);
    world.until(what, || {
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
        done()
    });
    assert!(last > 0 && world.counters(2).malformed_drops == 0);
    // A batch may arrive before its sender has counted it.
    world.until("no more has been received than was sent", || {
        let (far, near) = (world.peers(2).remove(0), world.peers(1).remove(0));
        far.received_packets <= near.sent_packets && far.received_bytes <= near.sent_bytes
    });
}

fn saves_half_a_million_datagrams(world: &World) {
    flood_until(world, "half a million datagrams are saved", || {
        world.counters(2).delivered > world.peers(1)[0].sent_packets + 500_000
    });
}

#[test]
fn an_encrypted_tunnel_bundles_small_packets_and_keeps_their_order_among_large_ones() {
    saves_half_a_million_datagrams(&World::pair(""));
}

#[test]
fn an_interface_bundles_them_only_once_its_peer_has_consented() {
    let world = World::chain(2);
    world.firewall(1, "input", "udp dport 6327 @th,64,32 0x71000000 counter drop");
    flood_until(&world, "two answers are lost", || world.counted(1)[0] >= 2);
    assert!(world.counters(2).delivered <= world.peers(2)[0].received_packets + 1000);
    world.run(1, "nft flush ruleset");
    saves_half_a_million_datagrams(&world);
}
