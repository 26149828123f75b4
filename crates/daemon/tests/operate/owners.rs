//! A guard goes only on its owner's word, whatever else happens to the fleet or the host.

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
    assert!(why.contains("node2 (id 2) announced 10.60.1.9"), "{why}");

    assert!(world.try_neap(1, "forget twin").unwrap_err().contains("is reachable"));
    assert!(world.neap(1, "forget node2").contains("10.60.1.0/24"));
    assert_eq!([LAN_HOSTS[0], "10.9.0.5"].map(|it| world.way(1, it)), ["default", "overlay"]);
}

#[test]
fn a_gateway_that_is_renamed_and_restarted_still_withdraws_its_network() {
    let _together = together();
    let mut world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.until("it is saved", || world.read(2, "state/state.json").contains("\"token\""));
    [(LAN, ""), ("'node2'", "'renamed'")].into_iter().for_each(|(from, to)| edit(&world, 2, from, to));
    world.crash_and_start(2);
    world.until("the guards are lifted", || LAN_HOSTS.map(|it| world.way(1, it)) == ["default"; 2]);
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
fn a_route_that_goes_with_its_next_hop_object_stays_guarded_until_its_gateway_forgets_it() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    world.run(2, "ip nexthop add id 1 via 10.60.1.2 dev lan && ip route add 10.71.0.0/24 nhid 1 table 100");
    world.until("it is routed", || world.routes_to(1, "10.71.0.0/24"));
    world.run(2, "ip nexthop delete id 1");
    world.until("it is withdrawn", || !world.routes_to(1, "10.71.0.0/24"));
    assert_eq!(world.way(1, "10.71.0.1"), "refused");
    world.neap(2, "forget 10.71.0.0/24");
    world.until("the guard is lifted", || world.way(1, "10.71.0.1") == "default");
}

#[test]
fn addresses_that_are_withdrawn_beside_hundreds_of_lost_ones_lose_their_guards() {
    let _together = together();
    let mut world = gateways(3, "");
    world.reload(3, &format!("announce_table = 100\n{}", world.read(3, "toml"))).unwrap();
    let routes = |count, route: &str| {
        world.run(3, &format!("seq {count} | sed 's|.*|route {route} table 100|' | ip -batch -"))
    };
    routes(300, "add fd51::& dev lan proto bird");
    routes(100, "add fd52::& dev lan");
    world
        .until("they are routed", || ["fd51::300", "fd52::100"].map(|it| world.way(1, it)) == ["overlay"; 2]);
    world.run(3, "ip -6 route flush table 100 proto bird");
    world.until_refused(1, &["fd51::300"]);
    routes(100, "delete fd52::&");
    world.until("their guards are lifted", || !world.run(1, "ip -6 route").contains("fd52::"));
    edit(&world, 3, "'fd00:9::3'", "'fd00:9::33'");
    world.until("it is saved", || world.read(3, "state/state.json").contains("\"withdrawn\": [\n"));
    world.crash_and_start(3);
    world.until("so is that of an address that went in a restart", || world.way(1, "fd00:9::3") == "default");
    assert_eq!(world.way(1, "fd51::300"), "refused");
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

/// Whether the gateway's LAN stays refused once a copy of its disk, without that network, has run on a machine with this id.
fn is_guarded_beside_a_clone(machine: &str) -> bool {
    let _together = together();
    let mut world = gateways(2, LAN);
    let id = world.path(2, "etc");
    fs::create_dir(&id).unwrap();
    fs::write(world.path(2, "prelude"), format!("mount --bind {id:?} /etc")).unwrap();
    world.crash(2);
    let _ = fs::remove_dir_all(world.path(2, "state"));
    fs::write(id.join("machine-id"), "a1").unwrap();
    world.start(2);
    world.converge();
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.until("it is saved", || world.read(2, "state/state.json").contains("10.60.1.0"));
    fs::write(id.join("machine-id"), machine).unwrap();
    edit(&world, 2, LAN, "announce_via_default = ['10.70.0.0/24']");
    world.crash_and_start(2);
    world.until("the clone is heard", || world.routes_to(1, "10.70.0.0/24"));
    world.neap(1, "reload");
    world.way(1, LAN_HOSTS[0]) != "default"
}

#[test]
fn a_copy_of_a_gateways_disk_on_another_machine_lifts_none_of_its_guards() {
    assert!(is_guarded_beside_a_clone("b2"));
}

#[test]
#[should_panic(expected = "known issue: a whole copy is the owner")]
fn nor_does_one_that_has_the_machines_id_too() {
    assert!(is_guarded_beside_a_clone("a1"), "known issue: a whole copy is the owner");
}

#[test]
#[should_panic(expected = "known issue: it might be a clone")]
fn a_gateway_that_is_renamed_and_renumbered_at_once_still_withdraws_its_network() {
    let _together = together();
    let mut world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world.neap(2, "reload");
    for (from, to) in [(LAN, ""), ("'node2'", "'renamed'"), ("10.9.0.2", "10.9.0.5"), ("9::2", "9::5")] {
        edit(&world, 2, from, to);
    }
    world.crash_and_start(2);
    world.until("it is heard", || world.way(1, "10.9.0.5") == "overlay");
    world.neap(1, "reload");
    assert_eq!(world.way(1, LAN_HOSTS[0]), "default", "known issue: it might be a clone");
}
