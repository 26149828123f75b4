//! What a gateway or an anycast node does with its own traffic when it loses what another node has too.

use crate::leaks::{LAN_HOSTS, gateways};
use crate::{World, together};

#[test]
fn a_gateway_without_carrier_reaches_a_single_address_by_its_standby() {
    let _together = together();
    let addresses = ["10.53.0.1", "fd53::1"];
    let world = gateways(3, &format!("announce = {addresses:?}"));
    for node in [2, 3] {
        world.run(node, "ip route add 10.53.0.1 via 10.60.1.7 && ip route add fd53::1 via fd60:0:1::7");
        world.neap(node, "reload");
    }
    let ways = |world: &World| addresses.map(|it| world.way(2, it));
    world.run(2, "ip link set far down");
    world.until("the standby is used", || ways(&world) == ["overlay"; 2]);
    world.run(2, "ip link set far up");
    world.until("the port is used again", || ways(&world) == ["default"; 2]);
}
