//! What a gateway or an anycast node does with its own traffic when it loses what another node has too.

use nix::sys::signal::Signal;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::{World, together};

const LAN: &str = "announce = ['10.60.1.0/24', 'fd60:0:1::/64']";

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

#[test]
fn a_restart_of_a_gateway_whose_lan_is_down_refuses_nothing_that_goes_to_its_standby() {
    let _together = together();
    let mut world = gateways(3, LAN);
    world.run(2, "ip link set lan down");
    world.until("the standby is used", || world.is_served_by(2, "node3"));
    world.signal(2, Signal::SIGTERM);
    world.reap(2);
    world.start(2);
    world.until("it is used again", || {
        assert_eq!(LAN_HOSTS.map(|it| world.way(2, it)), ["overlay"; 2]);
        world.is_served_by(2, "node3")
    });
}
