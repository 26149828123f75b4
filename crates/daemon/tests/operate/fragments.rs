//! A datagram's fragments all go where its flow does, however many threads forward them.

use std::fs;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use crate::{World, alone};

#[test]
fn under_load_no_fragment_of_an_anycast_flow_goes_to_another_flows_node() {
    let _alone = alone();
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        for node in [2, 3] {
            let config = world.read(node, "toml").replace("addresses = [", "addresses = ['10.9.9.9', ");
            fs::write(world.path(node, "toml"), config).unwrap();
            // Ahead of reassembly. Each flow's bytes are the number of its node.
            let rules = format!(
                "iifname neap0 @nh,240,8 {node} counter drop; iifname neap0 @nh,240,8 {} counter drop",
                5 - node
            );
            let chain = format!("chain c {{ type filter hook prerouting priority -500; {rules}; }}");
            world.run(node, &format!("nft 'table inet t {{ {chain}; }}'"));
        }
    });
    let flows = [2, 3].map(|node| {
        world.neap(node, "undrain");
        world.neap(5 - node, "drain --force --wait 0");
        let serves = || {
            world.try_neap(1, "why --local 10.9.9.9").is_ok_and(|it| it.starts_with(&format!("node{node}")))
        };
        world.until("it serves the address", || serves() && world.routes_to(1, "10.9.9.9"));
        let socket = world.within(1, || UdpSocket::bind("10.9.0.1:0").unwrap());
        socket.connect("10.9.9.9:9").unwrap();
        socket.send(&[node as u8; 100]).unwrap();
        world.until("the flow has begun", || world.counted(node)[0] > 0);
        (socket, vec![node as u8; 6000])
    });
    let before = world.counters(1).originated;
    for round in 1..=5000 {
        for (socket, datagram) in flows.iter().cycle().take(64) {
            socket.send(datagram).unwrap();
        }
        // If the device's queue dropped a first fragment, nothing would tell the others where to go.
        let began = Instant::now();
        while world.counters(1).originated < before + round * 64 * 5 {
            assert!(began.elapsed() < Duration::from_secs(10), "the host has dropped fragments");
        }
    }
    for node in [2, 3] {
        assert!(matches!(world.counted(node)[..], [(10_000..), 0]), "{:?}", world.counted(node));
    }
}
