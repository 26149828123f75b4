//! A guard goes only on the operator's word, whatever else happens to the fleet or the host.

use std::fs;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::{World, together};

const LAN: &str = "announce = ['10.60.1.0/24', 'fd60:0:1::/64']";

fn edit(world: &World, node: usize, from: &str, to: &str) {
    fs::write(world.path(node, "toml"), world.read(node, "toml").replace(from, to)).unwrap();
}

#[test]
fn a_node_that_gets_a_gateways_id_lifts_none_of_its_guards_until_the_operator_forgets_it() {
    let _together = together();
    let mut world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    let flood = world.flood(1, LAN_HOSTS.into_iter().chain(["10.9.0.2"]));
    world.crash(2);
    fs::remove_dir_all(world.path(2, "state")).unwrap();
    for (from, to) in [(LAN, ""), ("'node2'", "'twin'"), ("10.9.0.2", "10.9.0.5"), ("9::2", "9::5")] {
        edit(&world, 2, from, to);
    }
    world.start(2);
    world.until("the twin is heard", || world.routes_to(1, "10.9.0.5"));
    world.until("it is saved", || world.read(1, "state/state.json").contains("twin"));
    world.crash_and_start(1);
    world.until_refused(1, &LAN_HOSTS);
    drop(flood);
    assert_eq!(world.leaked(1), 0);
    let why = world.try_neap(1, "why 10.60.1.9").unwrap_err();
    assert!(why.contains("has withdrawn 10.60.1.0/24"), "{why}");

    assert!(world.neap(1, "forget twin").contains("10.60.1.0/24"));
    assert!(world.try_neap(1, "forget twin").unwrap_err().contains("is reachable"));
    assert_eq!([LAN_HOSTS[0], "10.9.0.5"].map(|it| world.way(1, it)), ["default", "overlay"]);
}

#[test]
fn a_gateway_that_starts_with_no_state_and_an_empty_table_withdraws_nothing() {
    let _together = together();
    let mut world = gateways(2, "announce_table = 100");
    world.run(2, "ip route add 10.60.1.0/24 dev lan table 100");
    world.until("it is routed", || world.routes_to(1, "10.60.1.0/24"));
    world.crash(2);
    fs::remove_dir_all(world.path(2, "state")).unwrap();
    world.run(2, "ip route flush table 100 && ip route add 10.99.0.0/24 dev lan table 100");
    world.start(2);
    world.until("the new run's record is in force", || world.routes_to(1, "10.99.0.0/24"));
    assert_ne!(world.way(1, LAN_HOSTS[0]), "default");
}

#[test]
fn a_new_route_in_a_full_table_waits_until_there_is_room() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    world.run(2, "seq 1022 | sed 's|.*|route add fd50::1:& dev lan table 100|' | ip -batch -");
    world.until("they are routed", || world.way(1, "fd50::1:1022") == "overlay");
    world.run(2, "ip route add fd50::7 dev lan table 100");
    world.until("it is left out", || world.read(2, "log").contains("routes are announced, as a node"));
    world.wait_briefly("the control thread has heard", || world.way(1, "fd50::7") == "overlay");
    let announced = world.status(2).unwrap().prefixes;
    assert!(announced.contains(&"fd50::1:1022/128".parse().unwrap()), "the newcomer has displaced one");
    world.run(2, "ip route delete fd50::1:1 table 100");
    world.until("it has room", || world.way(1, "fd50::7") == "overlay");
    assert_eq!(world.way(1, "fd50::1:1022"), "overlay");
}

#[test]
fn a_route_that_goes_with_its_next_hop_object_stays_guarded_until_it_is_forgotten() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    world.run(2, "ip nexthop add id 1 via 10.60.1.2 dev lan && ip route add 10.71.0.0/24 nhid 1 table 100");
    world.until("it is routed", || world.routes_to(1, "10.71.0.0/24"));
    world.run(2, "ip nexthop delete id 1");
    world.until("it is withdrawn", || !world.routes_to(1, "10.71.0.0/24"));
    assert_eq!(world.way(1, "10.71.0.1"), "refused");
    world.neap(1, "forget 10.71.0.0/24");
    world.until("the guard is lifted", || world.way(1, "10.71.0.1") == "default");
}

#[test]
fn an_address_whose_network_the_main_table_does_not_lead_to_lifts_no_guard() {
    let _together = together();
    let world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.run(1, "ip link add oob up type veth peer name switch && ip link set switch up");
    let flood = world.flood(1, LAN_HOSTS);
    world.run(1, "ip address add 10.60.200.1/16 dev oob noprefixroute");
    world.run(1, "ip address add fd60::1/32 dev oob noprefixroute nodad");
    // This one does count, and shows that the daemon has seen the others.
    world.run(1, "ip address add 10.9.0.100/24 dev oob");
    world.until("the last address counts", || world.neap(1, "routes").contains("10.9.0.2/32 (refused)"));
    assert!(world.is_served_by(1, "node2"));
    drop(flood);
    assert_eq!(world.leaked(1), 0);

    let is_refused = || world.neap(1, "routes").contains("10.60.1.0/24 (refused)");
    world.run(1, "ip route add 10.60.0.0/16 dev oob");
    world.until("a route puts the host on the network", is_refused);
    world.run(1, "ip route delete 10.9.0.0/24 dev oob && ip route add 10.9.0.0/24 dev oob table 7");
    world.until("one in another table does not", || world.way(1, "10.9.0.2") == "overlay");
}

#[test]
fn a_network_stays_in_use_when_the_name_of_a_peer_that_was_never_heard_leads_into_it() {
    let _together = together();
    let mut world = gateways(2, LAN);
    world.crash(1);
    fs::remove_dir_all(world.path(1, "state")).unwrap();
    world.run(1, "ip route flush proto 78");
    world.public_key(1);
    let peer = format!("[[peer]]\npublic_key = '{}'\nendpoint = 'desktop.test'\n", world.public_key(2));
    fs::write(world.path(1, "toml"), world.read(1, "toml") + &peer).unwrap();
    fs::write(world.path(1, "hosts"), "10.60.1.3 desktop.test\n").unwrap();
    fs::write(world.path(1, "prelude"), format!("mount --bind {:?} /etc/hosts", world.path(1, "hosts")))
        .unwrap();
    world.start(1);
    world.until("the name is looked up", || world.read(1, "log").contains("in another node's network"));
    world.until("the network is in use", || world.is_served_by(1, "node2"));
}

#[test]
fn a_gateway_that_restarts_without_its_network_lifts_none_of_its_guards() {
    let _together = together();
    let mut world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    edit(&world, 2, LAN, "announce_via_default = ['10.70.0.0/24']");
    world.crash_and_start(2);
    world.until("it is heard", || world.routes_to(1, "10.70.0.0/24"));
    world.neap(1, "reload");
    assert_eq!(LAN_HOSTS.map(|it| world.way(1, it)), ["refused"; 2]);
}
