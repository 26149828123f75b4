//! What a new daemon takes over from the last one, and what may lift a guard.

use std::fs;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::seal::Wire;
use crate::{NEAP, World, together};

const BRANCH: &str = "announce = ['10.70.0.0/24']";
const HOST: &str = "10.70.0.7";

/// Node 1 has tunnels to 2 and 3. All have uplinks and keep their state, and 3 has the branch's host.
fn star(lines: [&str; 3]) -> World {
    World::prepared(3, &[(1, 2), (1, 3)], |world| {
        for (node, lines) in (1..).zip(lines) {
            world.add_uplink(node);
            world.keep_state(node);
            world.configure(node, lines);
        }
        world.run(3, &format!("ip address add {HOST}/24 dev lo"));
    })
}

impl World {
    pub fn stop(&mut self, node: usize) {
        self.signal(node, Signal::SIGTERM);
        self.reap(node);
    }

    fn rewrite(&self, node: usize, from: &str, to: &str) {
        fs::write(self.path(node, "toml"), self.read(node, "toml").replace(from, to)).unwrap();
    }

    fn until_saved(&self, node: usize, text: &str) {
        self.until("it is saved", || self.read(node, "state/state.json").contains(text));
    }

    pub fn answers(&self, node: usize, address: &str) -> bool {
        self.attempt(node, &format!("ping -c1 -W0.3 {address}")).is_ok()
    }

    /// Starts node 1, which hears of `early` before it hears of the other. `meanwhile` runs in between.
    fn start_unevenly(&mut self, early: usize, meanwhile: impl FnOnce(&Self)) {
        self.pause(5 - early);
        self.start(1);
        self.until("the first is heard", || self.status(1).is_some_and(|it| it.reachable == 1));
        meanwhile(self);
        self.signal(5 - early, Signal::SIGCONT);
        self.converge();
    }

    /// Sends a datagram from node 1, and gives it time to go astray.
    fn send_to(&self, address: &str) {
        self.within(1, || UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"secret", (address, 9))).unwrap();
        std::thread::sleep(Duration::from_millis(200));
    }

    fn count_for(&self, node: usize, hook: &str, address: &str) {
        self.firewall(node, hook, &format!("ip daddr {address} counter"));
    }

    pub fn server_of(&self, address: &str) -> usize {
        let why = self.try_neap(1, &format!("why --local {address}")).unwrap_or_default();
        why.strip_prefix("node").and_then(|rest| rest[..1].parse().ok()).unwrap_or(0)
    }
}

#[test]
fn a_new_daemon_gives_a_wider_prefix_nothing_of_a_node_that_it_has_yet_to_hear_of() {
    let _together = together();
    for (wide, has_state) in [("0.0.0.0/0", true), ("10.64.0.0/10", true), ("0.0.0.0/0", false)] {
        // A node that knew of the branch would drop its packets itself.
        let other = format!("announce = ['{wide}']\naccept = ['10.9.0.0/16']");
        let mut world = star(["accept = ['0.0.0.0/0']", &other, BRANCH]);
        world.count_for(2, "prerouting", HOST);
        world.until("the wider prefix is known", || world.neap(1, "routes").contains(wide));
        world.crash(1);
        if !has_state {
            fs::remove_dir_all(world.path(1, "state")).unwrap();
        }
        world.start_unevenly(2, |world| {
            world.until("the other has its record", || world.answers(1, "10.9.0.2"));
            world.send_to(HOST);
        });
        world.until("the branch answers", || world.answers(1, HOST));
        assert_eq!(world.counted(2), [0], "beside {wide}");
    }
}

#[test]
fn a_new_daemon_gives_a_wider_prefix_nothing_of_a_node_whose_restart_the_last_one_awaited() {
    let _together = together();
    let mut world = star(["", "announce = ['10.64.0.0/10']\naccept = ['10.9.0.0/16']", BRANCH]);
    world.count_for(2, "prerouting", HOST);
    world.until("its start is over", || world.status(1).is_some_and(|it| it.uptime_s > 4.0));
    let stopped = Instant::now();
    world.stop(3);
    world.until("it is missed", || world.status(1).is_some_and(|it| it.reachable == 1));
    world.stop(1);
    world.start(1);
    world.until("the other has its record", || world.answers(1, "10.9.0.2"));
    world.send_to(HOST);
    assert!(world.counted(2) == [0] || stopped.elapsed() > Duration::from_secs(4));
}

#[test]
fn a_hub_keeps_the_routes_inside_its_summary_through_a_restart() {
    let _together = together();
    let mut world = star(["announce_via_default = ['10.64.0.0/10']", "", BRANCH]);
    world.stop(1);
    world.start_unevenly(2, |world| assert_eq!(world.way(1, HOST), "overlay"));
}

#[test]
fn a_new_daemon_knows_whose_address_it_was() {
    let _together = together();
    let mut world = star(["", "", ""]);
    world.crash(3);
    world.reload(2, &format!("announce = ['10.9.0.3']\n{}", world.read(2, "toml"))).unwrap();
    world.stop(1);
    world.start(1);
    world.until("the claim is heard", || {
        world.try_neap(1, "routes").is_ok_and(|it| it.contains("10.9.0.3/32"))
    });
    assert!(world.neap(1, "routes").contains("10.9.0.3/32 (refused)"));
    world.neap(1, "forget node3");
    world.until("the other has it", || world.server_of("10.9.0.3") == 2);
}

#[test]
fn a_new_daemon_tells_what_was_withdrawn_meanwhile_from_what_is_suspended() {
    let _together = together();
    let mut world = star(["", "announce = ['10.71.0.0/24']", BRANCH]);
    world.stop(1);
    world.reload(2, &world.read(2, "toml").replace("'10.71.0.0/24'", "")).unwrap();
    world.run(3, &format!("ip address delete {HOST}/24 dev lo"));
    world.until("it is suspended", || world.neap(3, "status").contains("lost its way"));
    world.start(1);
    world.until("one is withdrawn", || {
        world.try_neap(1, "why 10.71.0.7").is_err_and(|why| why.contains("node2 has withdrawn"))
    });
    world.until("the other is explained", || {
        world.try_neap(1, &format!("why {HOST}")).is_err_and(|why| why.contains("node3 has lost its way"))
    });
    world.until_refused(1, &[HOST, "10.71.0.7"]);
}

#[test]
fn a_client_keeps_its_exit_through_its_own_restart() {
    let _together = together();
    let exit = "announce = ['0.0.0.0/0']";
    let mut world = star(["accept = ['0.0.0.0/0']", exit, exit]);
    world.neap(2, "drain --force --wait 0");
    world.until("the other is in use", || world.server_of("20.0.0.1") == 3);
    world.until_saved(1, "\"0.0.0.0/0\": 3");
    world.stop(1);
    world.neap(2, "undrain");
    world.count_for(2, "prerouting", "20.0.0.1");
    world.start_unevenly(2, |world| world.send_to("20.0.0.1"));
    world.until("it is in use again", || world.server_of("20.0.0.1") == 3);
    assert_eq!(world.counted(2), [0]);
}

#[test]
fn a_client_keeps_its_exit_through_that_ones_restart_but_not_through_its_stop() {
    let _alone = crate::alone();
    let exit = "announce = ['0.0.0.0/0']";
    let mut world = star(["accept = ['0.0.0.0/0']", exit, exit]);
    world.neap(2, "drain --force --wait 0");
    world.until("the other is in use", || world.server_of("20.0.0.1") == 3);
    world.neap(2, "undrain");
    world.until("it is undrained", || !world.neap(1, "why --local 20.0.0.1").contains("drained"));
    let used = world.server_of("20.0.0.1");
    world.stop(used);
    world.start(used);
    world.converge();
    assert_eq!(world.server_of("20.0.0.1"), used);
    world.stop(used);
    world.until("the other takes over", || world.server_of("20.0.0.1") == 5 - used);
}

#[test]
fn a_network_that_is_taken_out_can_be_forgotten_though_another_is_suspended() {
    let _together = together();
    let world = star(["", "", "announce = ['10.70.0.0/24', '10.71.0.0/24']"]);
    world.run(3, "ip link add lan up type veth peer name far && ip link set far up");
    world.run(3, "ip route add 10.71.0.0/24 dev lan");
    world.neap(3, "reload");
    world.run(3, "ip link delete lan");
    world.until("one is suspended", || world.way(1, "10.71.0.7") == "refused");
    world.reload(3, &world.read(3, "toml").replace("'10.70.0.0/24', ", "")).unwrap();
    world.forget_withdrawn(1, "10.70.0.0/24");
    world.until("the other has left the overlay", || world.way(1, HOST) == "default");
    assert_eq!(world.way(1, "10.71.0.7"), "refused");
}

#[test]
fn a_new_daemon_does_not_send_from_a_shared_address() {
    let _together = together();
    let mut world = star(["", "", ""]);
    for node in [1, 3] {
        world.rewrite(node, "addresses = [", "addresses = ['10.53.0.1', ");
        world.neap(node, "reload");
    }
    world.until("it is shared", || world.read(1, "log").contains("both announce 10.53.0.1/32"));
    let has_own_source = |world: &World| world.run(1, "ip route get 10.9.0.2").contains("src 10.9.0.1 ");
    for has_state in [true, false] {
        world.until("its own is the source", || has_own_source(&world));
        world.stop(1);
        if !has_state {
            fs::remove_dir_all(world.path(1, "state")).unwrap();
        }
        world.start_unevenly(2, |world| assert!(has_own_source(world)));
    }
}

#[test]
fn a_restart_into_another_table_leaves_no_gap() {
    let _together = together();
    let mut world = star(["table = 78", "", ""]);
    world.run(1, "ip rule add lookup 78");
    world.stop(1);
    world.rewrite(1, "table = 78", "");
    world.start_unevenly(2, |world| assert_eq!(world.way(1, "10.9.0.3"), "overlay"));
    assert!(world.attempt(1, "ip route show table 78 | grep proto").is_err());
}

#[test]
fn a_restart_onto_another_device_refuses_nothing() {
    let _together = together();
    let mut world = star(["", "", ""]);
    world.stop(1);
    world.configure(1, "device = 'neap0-new'");
    world.start_unevenly(2, |world| assert_eq!(world.way(1, "10.9.0.3"), "overlay"));
    assert!(world.run(1, "ip route get 10.9.0.3").contains("dev neap0-new"));
    world.ping(1, 3);
}

/// Node 1 is stopped, and is to start on a device that the old one cannot be renamed to. Linux before 6.2 renames none.
fn stopped_for_a_device_whose_name_is_taken() -> World {
    let mut world = star(["", "", ""]);
    world.run(1, "ip tuntap add neap0-new mode tun");
    world.configure(1, "device = 'neap0-new'");
    world.stop(1);
    world
}

#[test]
fn a_restart_onto_a_device_that_is_made_anew_refuses_nothing() {
    let _together = together();
    let mut world = stopped_for_a_device_whose_name_is_taken();
    world.start_unevenly(2, |world| {
        assert_eq!(["10.9.0.3", "fd00:9::3"].map(|it| world.way(1, it)), ["overlay"; 2]);
    });
    assert!(world.attempt(1, "ip link show neap0").is_err());
    world.ping(1, 3);
}

#[test]
fn a_restart_onto_a_device_that_is_made_anew_loses_nothing() {
    let _alone = crate::with_the_kernel_to_itself();
    let mut world = stopped_for_a_device_whose_name_is_taken();
    world.firewall(2, "input", "udp dport 9 counter");
    world.send_to("10.9.0.2");
    world.start(1);
    world.converge();
    world.ping(1, 2);
    world.until("the packet arrives", || world.counted(2) != [0]);
    assert_eq!(world.counted(2), [1]);
}

#[test]
fn the_network_of_the_nodes_own_address_leaves_a_gateway_its_networks() {
    let _together = together();
    let behind = "announce_via_default = ['10.9.70.0/24', 'fd00:9:0:70::/64']";
    for table in ["", "table = 78"] {
        let mut world = star([&format!("{behind}\n{table}"), "", ""]);
        world.run(1, "ip rule add lookup 78 && ip -6 rule add lookup 78");
        let ways = |world: &World| {
            [["10.9.70.7", "fd00:9:0:70::7"], ["10.9.0.2", "fd00:9::2"], ["10.9.71.7", "fd00:9:0:71::7"]]
                .map(|pair| pair.map(|address| world.way(1, address)))
        };
        let expected = [["default"; 2], ["overlay"; 2], ["refused"; 2]];
        world.rewrite(1, "'10.9.0.1', 'fd00:9::1'", "'10.9.0.1/16', 'fd00:9::1/48'");
        world.neap(1, "reload");
        assert_eq!(ways(&world), expected);
        world.crash_and_start(1);
        assert_eq!(ways(&world), expected);
        world.run(1, "ip link set neap0 down");
        world.until("the device is set up again", || ways(&world) == expected);

        world.reload(1, &world.read(1, "toml").replace(behind, "")).unwrap();
        let routes =
            world.run(1, "ip route show dev neap0 proto kernel; ip -6 route show dev neap0 proto kernel");
        assert!(routes.contains("10.9.0.0/16") && routes.contains("fd00:9::/48"), "{routes}");
        world.rewrite(1, "'10.9.0.1/16', 'fd00:9::1/48'", "'10.9.0.1', 'fd00:9::1'");
        world.neap(1, "reload");
        world.until("nothing is left", || ways(&world) == [["default"; 2], ["overlay"; 2], ["default"; 2]]);
    }
}

#[test]
fn forgetting_a_node_after_a_restart_lifts_the_guards_of_its_blocks() {
    let _together = together();
    let hosts: Vec<_> = (0..160).map(|host| format!("10.50.0.{host}")).collect();
    let mut world = star(["", "", &format!("announce_via_default = {hosts:?}")]);
    assert!(world.routes_to(1, "10.50.0.16/28"));
    world.crash(3);
    world.stop(1);
    world.start(1);
    world.converge();
    world.neap(1, "forget node3");
    world.until("no route is left", || !world.run(1, "ip route").contains("10.50."));
}

/// Node 1 is a hub whose summary lies behind the router 4, which sends all else back to it.
fn hub_with_router() -> World {
    let mut world = World::new(4, &[(1, 2), (1, 3)]);
    (2..=4).for_each(|node| world.plug(1, node));
    world.add_uplink(1);
    world.keep_state(1);
    world.run(1, "ip address add 10.64.0.1/24 dev to4 && ip route add 10.64.0.0/10 via 10.64.0.4");
    world.run(4, "sysctl -qw net.ipv4.ip_forward=1 && ip address add 10.64.0.4/24 dev to1");
    world.run(4, "ip route add default via 10.64.0.1");
    world.run(3, &format!("ip address add {HOST}/24 dev lo"));
    world.configure(1, "announce = ['10.64.0.0/10']");
    world.configure(3, BRANCH);
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world
}

#[test]
fn a_dead_branchs_packets_are_not_given_to_a_router_that_is_known_to_send_them_back() {
    let _together = together();
    let mut world = hub_with_router();
    world.until("the branch answers", || world.answers(4, HOST));
    world.crash(3);
    for _ in ["before a restart", "after it"] {
        world.until("the hub has given it up", || world.way(1, HOST) != "overlay");
        world.until("the hub stands in", || {
            world.neap(2, &format!("why --local {HOST}")).starts_with("node1")
        });
        world.count_for(1, "prerouting", HOST);
        assert!(!world.answers(2, HOST));
        assert!(world.counted(1)[0] <= 1, "it came {:?} times", world.counted(1));
        world.until_saved(1, "\"returning\": [\n");
        world.crash_and_start(1);
    }
}

#[test]
fn a_router_is_known_to_send_packets_back_by_a_machine_in_any_of_the_hubs_networks() {
    let _together = together();
    let mut world = hub_with_router();
    world.run(1, "ip route add 172.16.0.0/16 via 10.64.0.4");
    world.run(4, "ip address add 172.16.0.7 dev lo");
    world.reload(1, &world.read(1, "toml").replace("0/10'", "0/10', '172.16.0.0/16'")).unwrap();
    world.until("the branch answers", || world.answers(4, &format!("-I 172.16.0.7 {HOST}")));
    world.crash(3);
    world.until("the hub has given it up", || world.way(1, HOST) != "overlay");
    assert_eq!(world.way(1, HOST), "refused");
}

/// How often one packet for the dead branch comes to a hub that has never seen its router send any.
fn visits_by_an_untried_router() -> u64 {
    let _together = together();
    let mut world = hub_with_router();
    world.crash(3);
    world.until("the router gets them", || world.way(1, HOST) == "default");
    world.until("the hub stands in", || world.neap(2, &format!("why --local {HOST}")).starts_with("node1"));
    world.count_for(1, "prerouting", HOST);
    assert!(!world.answers(2, HOST));
    world.counted(1)[0]
}

#[test]
fn a_router_behind_a_group_of_next_hop_objects_is_known_though_the_route_does_not_name_it() {
    let _together = together();
    let mut world = hub_with_router();
    world.run(
        1,
        "set -e; sysctl -qw net.ipv4.nexthop_compat_mode=0; ip nexthop add id 7 via 10.64.0.4 dev to4
        ip nexthop add id 8 group 7; ip route replace 10.64.0.0/10 nhid 8",
    );
    world.crash(3);
    world.until("the router gets them", || world.way(1, HOST) == "default");
    world.until("the hub stands in", || world.neap(2, &format!("why --local {HOST}")).starts_with("node1"));
    world.count_for(1, "prerouting", HOST);
    assert!(!world.answers(2, HOST));
    assert_eq!(world.counted(1)[0], 2);
}

#[test]
fn a_restart_of_a_hub_keeps_what_stops_a_dead_branchs_packets_from_circling() {
    let _together = together();
    let mut world = hub_with_router();
    world.crash(3);
    world.until("the router gets them", || world.way(1, HOST) == "default");
    world.until("it has the rule", || world.run(1, "ip rule").contains("iif to4"));
    world.assert_a_restart_deletes_nothing(1);
}

#[test]
fn neap_guard_stops_that_at_a_boot_although_there_is_no_device_yet() {
    let _together = together();
    let mut world = hub_with_router();
    world.until("the branch answers", || world.answers(4, HOST));
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.guard(1);
    assert_eq!(world.way(1, &format!("{HOST} from 10.64.0.4 iif to4")), "refused");
}

#[test]
fn the_nodes_own_ipv6_address_is_refused_while_the_device_is_down() {
    let _together = together();
    let world = star(["", "", ""]);
    let wire = Wire::tap(&world, 1);
    world.pause(1);
    world.run(1, "ip link set neap0 down");
    assert_eq!(wire.carries(&world, 1, &["fd00:9::1", "2a00::1"]), [false, true]);
}

#[test]
fn a_host_without_an_exit_leaks_nothing_when_its_routes_and_its_firewall_are_flushed() {
    let _together = together();
    let world = star(["", "", BRANCH]);
    let wire = Wire::tap(&world, 1);
    world.until("the branch is routed", || world.way(1, HOST) == "overlay");
    world.until("it is sealed", || world.run(1, "nft list ruleset").contains("10.70.0.0"));
    world.pause(1);
    world.run(1, "ip route flush proto 78");
    assert_eq!(wire.carries(&world, 1, &[HOST]), [false]);
    world.run(1, "nft flush ruleset");
    assert_eq!(wire.carries(&world, 1, &[HOST]), [false]);
}

#[test]
fn what_an_untried_router_sends_back_for_a_dead_branch_goes_no_further() {
    assert_eq!(visits_by_an_untried_router(), 2);
}

#[test]
#[should_panic(expected = "known issue: one lap to the router")]
fn a_dead_branchs_packet_comes_to_the_hub_only_once_whatever_its_router() {
    assert!(visits_by_an_untried_router() == 1, "known issue: one lap to the router");
}

#[test]
fn a_lost_nodes_own_address_is_not_given_to_a_hub() {
    let _together = together();
    let mut world = star(["announce_via_default = ['10.0.0.0/8']", "", ""]);
    world.crash(3);
    world.until("it is lost", || world.status(2).unwrap().reachable == 1);
    world.until("the sender keeps its packets", || {
        world.count_for(1, "prerouting", "10.9.0.3");
        !world.answers(2, "10.9.0.3") && world.counted(1) == [0]
    });
    world.until("the hub refuses its own", || world.way(1, "10.9.0.3") == "refused");
}

#[test]
fn another_nodes_wider_prefix_leaves_a_gateway_its_networks() {
    let _together = together();
    let lines = "announce_via_default = ['10.70.0.0/24']\nannounce = ['10.71.0.0/24', '10.72.1.0/24']";
    let mut world = star([lines, "", ""]);
    world.run(1, "ip route add 10.0.0.0/8 via 192.0.2.7 && ip route add 10.72.0.0/16 via 192.0.2.7");
    world.reload(3, &format!("announce = ['10.64.0.0/10']\n{}", world.read(3, "toml"))).unwrap();
    let ways = |world: &World| {
        [HOST, "10.71.0.7", "10.72.0.7", "10.70.1.7", "10.127.0.7"].map(|address| world.way(1, address))
    };
    let around = |way| ["default", "default", "default", way, way];
    world.until("the rest is the other's", || ways(&world) == around("overlay"));
    world.stop(1);
    world.start_unevenly(2, |world| assert_eq!(ways(world), around("overlay")));
    world.crash(3);
    world.until("the rest is refused", || ways(&world) == around("refused"));
    world.neap(1, "forget node3");
    world.until("no piece is left", || ways(&world) == ["default"; 5]);
}

#[test]
fn an_exit_stands_in_for_a_dead_one_with_longer_default_routes() {
    let _together = together();
    let halves = "announce = ['0.0.0.0/1', '128.0.0.0/1']";
    let mut world = star(["accept = ['0.0.0.0/0']", "announce = ['0.0.0.0/0']", halves]);
    world.run(2, "ip address add 20.0.0.1 dev lo");
    world.crash(3);
    world.until("the dead one is guarded", || world.way(1, "10.9.0.3") == "refused");
    world.until("the other answers", || world.answers(1, "20.0.0.1"));
}

#[test]
fn the_guard_of_an_addresss_network_goes_with_it_after_a_restart_too() {
    let _together = together();
    let mut world = star(["", "", ""]);
    for (from, to) in [("'10.9.0.1'", "'10.9.0.1/8'"), ("0.1/8'", "0.1/12'"), ("", "")] {
        world.stop(1);
        world.rewrite(1, from, to);
        world.start(1);
        world.converge();
    }
    world.reload(1, &world.read(1, "toml").replace("0.1/12'", "0.1/16'")).unwrap();
    world.until("both are gone", || ["10.1.0.1", "10.99.0.1"].map(|it| world.way(1, it)) == ["default"; 2]);
}

#[test]
fn an_exit_is_not_sent_the_unused_addresses_of_the_overlays_own_network() {
    let _together = together();
    let world = star(["accept = ['0.0.0.0/0']", "announce = ['0.0.0.0/0']", ""]);
    world.reload(1, &world.read(1, "toml").replace("'10.9.0.1'", "'10.9.0.1/16'")).unwrap();
    world.count_for(2, "prerouting", "10.9.7.7");
    let ping = || world.attempt(1, "ping -c1 -W1 10.9.7.7").unwrap_err();
    assert!(ping().contains("Unreachable"));
    assert_eq!(world.counted(2), [0]);
}

#[test]
fn a_lans_broadcast_does_not_come_out_of_the_overlay() {
    let _together = together();
    let world = star(["", "", BRANCH]);
    world.count_for(3, "prerouting", "10.70.0.255");
    world.send_to("10.70.0.255");
    world.until("what was sent later has passed", || world.answers(1, HOST));
    assert_eq!(world.counted(3), [0]);
}

/// Gives the client of an exit node, which is also a gateway, a peer that is not running.
fn with_absent_peer(client: &str, endpoint: &str) -> World {
    let world = crate::exits::network(client, "30.0.3.9");
    world.run(3, &format!("ip address add {HOST}/24 dev lo"));
    world.reload(3, &world.read(3, "toml").replace("'0.0.0.0/0', '::/0'", "'10.70.0.0/24'")).unwrap();
    world.forget_withdrawn(1, "node3");
    world.until("the exit is gone", || {
        world.routes_to(1, "10.70.0.0/24") && world.way(1, "20.0.0.1") == "default"
    });
    let printed = world.neap(1, &format!("keygen {:?}", world.path(2, "key")));
    let key = printed.lines().find(|line| line.len() == 44).unwrap();
    let peer = format!("[[peer]]\nname = 'desktop'\npublic_key = '{key}'\n{endpoint}\n");
    world.reload(1, &(world.read(1, "toml") + &peer)).unwrap();
    world
}

#[test]
fn a_peers_last_address_does_not_cost_the_overlay_a_network() {
    let _together = together();
    let mut world = with_absent_peer("", "");
    world.stop(1);
    let mut state: serde_json::Value = serde_json::from_str(&world.read(1, "state/state.json")).unwrap();
    state["paths"]["desktop"] = serde_json::json!({ "remote": "[::ffff:10.70.0.3]:6328" });
    fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
    world.start(1);
    world.converge();
    world.until("the network is in use", || world.server_of(HOST) == 3 && world.answers(1, HOST));
}

#[test]
fn a_prefix_that_is_refused_for_a_peers_address_stays_guarded_but_against_the_tunnel() {
    let _together = together();
    let world = with_absent_peer("", "endpoint = '10.70.0.3'");
    world.until("it is refused", || world.way(1, HOST) == "refused");
    assert!(world.run(1, "ip route get 10.70.0.3 mark 78").contains("via 30.0.1.2"));
    assert_eq!(world.way(1, "20.0.0.1"), "default");
}

/// Node 1's peer announced a network that holds both ends of their tunnel, and has died since. Node 1 has restarted.
fn with_a_tunnel_that_worked_in_a_guarded_network() -> World {
    let mut world = crate::exits::network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.reload(3, &world.read(3, "toml").replace("'0.0.0.0/0', '::/0'", "'30.0.0.0/22'")).unwrap();
    world.forget_withdrawn(1, "node3");
    world.until("the exit is gone", || world.way(1, "20.0.0.1") == "default");
    world.neap(1, "reload");
    world.stop(1);
    // The prefix was in use for a moment, as before the peer's name has been looked up.
    world.run(1, "ip route add unreachable 30.0.0.0/22 table 6328 proto 78 metric 2000000000");
    world.start(1);
    world.converge();
    world.until("its neighbours answer", || world.answers(1, "30.0.3.2"));
    world.crash(3);
    world.stop(1);
    world.start(1);
    world.until("it runs", || world.status(1).is_some());
    world.neap(1, "reload");
    assert_eq!(world.way(1, "30.0.3.2"), "default");
    world
}

#[test]
fn the_network_in_which_a_tunnel_works_is_left_to_the_hosts_routes_until_the_peer_is_called_elsewhere() {
    let _together = together();
    let world = with_a_tunnel_that_worked_in_a_guarded_network();
    world.reload(1, &world.read(1, "toml").replace("30.0.3.9", "30.0.4.9")).unwrap();
    world.until_refused(1, &["30.0.3.2"]);
}

#[test]
fn the_network_in_which_a_tunnel_works_is_left_to_the_hosts_routes_until_the_host_moves() {
    let _together = together();
    let world = with_a_tunnel_that_worked_in_a_guarded_network();
    world.run(1, "ip address add 30.0.2.9/24 dev to2 && ip route replace default via 30.0.2.2");
    world.run(1, "ip address delete 30.0.1.9/24 dev to2");
    world.until_refused(1, &["30.0.3.2"]);
}

/// Node 1 is stopped, and the name of its absent peer leads into node 3's network.
fn stopped_with_a_name_in_the_branch() -> World {
    let mut world = with_absent_peer("", "endpoint = 'localhost'");
    fs::write(world.path(1, "hosts"), "10.70.0.3 desktop.test\n").unwrap();
    let prelude = format!("mount --bind {:?} /etc/hosts", world.path(1, "hosts"));
    fs::write(world.path(1, "prelude"), prelude).unwrap();
    world.stop(1);
    world.rewrite(1, "localhost", "desktop.test");
    world
}

/// The same, running again, after it had last heard that peer elsewhere. The network must stay in use.
fn with_a_peer_that_moved() -> World {
    let mut world = stopped_with_a_name_in_the_branch();
    let mut state: serde_json::Value = serde_json::from_str(&world.read(1, "state/state.json")).unwrap();
    state["paths"]["desktop"] = serde_json::json!({ "remote": "[::ffff:30.0.7.7]:6328" });
    fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
    world.start(1);
    world.converge();
    world.until("the name has long been looked up", || {
        assert!(!world.neap(1, "routes").contains("refused"));
        world.status(1).unwrap().uptime_s > 3.0
    });
    assert!(world.server_of(HOST) == 3 && world.answers(1, HOST));
    world
}

#[test]
fn a_lost_peers_new_address_does_not_displace_a_network_that_a_live_node_serves() {
    let _together = together();
    assert!(with_a_peer_that_moved().read(1, "log").contains("desktop: calling it at 10.70.0.3 outside"));
}

#[test]
fn a_peer_whose_name_leads_into_a_prefix_of_the_overlay_can_be_called() {
    let _together = together();
    let mut world = stopped_with_a_name_in_the_branch();
    world.start(1);
    world.converge();
    world.until("only the tunnel passes the overlay by", || {
        [world.way(1, "10.70.0.3 mark 78 ipproto udp"), world.way(1, HOST)] == ["default", "overlay"]
    });
    assert!(world.answers(1, HOST));
}

#[test]
fn a_prefix_that_is_refused_for_a_peers_address_stays_guarded_beside_a_wider_route() {
    let _together = together();
    let world = with_absent_peer("", "endpoint = '10.70.0.3'");
    world.until("it is refused", || world.way(1, HOST) == "refused");
    world.run(1, "ip route add 10.0.0.0/8 via 30.0.1.2");
    assert_eq!(world.way(1, HOST), "refused");
    world.run(1, "ip route add 10.70.0.128/25 via 30.0.1.2");
    for passing in ["10.70.0.3 mark 78", "10.70.0.3 from 30.0.1.9", "10.70.0.200", "10.71.0.7"] {
        assert_eq!(world.way(1, passing), "default", "{passing}");
    }
}

#[test]
fn a_restart_does_not_bring_back_a_lifted_guard_that_a_dead_node_once_shared() {
    let _together = together();
    let exit = "announce = ['0.0.0.0/0']";
    let mut world = star(["accept = ['0.0.0.0/0']", exit, exit]);
    world.crash(3);
    world.stop(1);
    let mut state: serde_json::Value = serde_json::from_str(&world.read(1, "state/state.json")).unwrap();
    state["nodes"]["3"]["last_reached"] = 1.into();
    fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
    world.start(1);
    world.until("the dead node's claims have ended", || world.way(1, "10.9.0.3") == "refused");
    world.reload(2, &world.read(2, "toml").replace(exit, "")).unwrap();
    world.until("it is withdrawn", || !world.neap(1, "routes").contains("0.0.0.0/0"));
    world.neap(1, "forget node2");
    world.until_refused(1, &["20.0.0.1"]);
    world.neap(1, "forget node3");
    assert_eq!(world.way(1, "20.0.0.1"), "default");
    world.stop(1);
    world.start(1);
    world.converge();
    assert_eq!(world.way(1, "20.0.0.1"), "default");
}

#[test]
fn forgetting_a_gateway_leaves_the_guard_of_a_standby_that_is_long_dead() {
    let _together = together();
    let mut world = star(["", BRANCH, BRANCH]);
    world.crash(3);
    world.stop(1);
    let mut state: serde_json::Value = serde_json::from_str(&world.read(1, "state/state.json")).unwrap();
    state["nodes"]["3"]["last_reached"] = 1.into();
    state["nodes"]["3"]["unreachable"] = true.into();
    fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
    world.start(1);
    world.until("the other gateway is used", || {
        world.routes_to(1, "10.70.0.0/24") && world.server_of(HOST) == 2
    });
    world.crash(2);
    world.until("it is forgotten", || world.try_neap(1, "forget node2").is_ok());
    assert_eq!(world.way(1, "10.9.0.2"), "default");
    assert_ne!(world.way(1, HOST), "default");
    world.stop(1);
    world.start(1);
    world.until("it answers", || world.status(1).is_some());
    assert_ne!(world.way(1, HOST), "default");
    world.neap(1, "forget node3");
    assert_eq!(world.way(1, HOST), "default");
}

#[test]
fn a_start_puts_no_guard_on_what_the_node_announces_as_another_does() {
    let _together = together();
    let exit = "accept = ['0.0.0.0/0']\nannounce = ['0.0.0.0/0']";
    let mut world = star([exit, exit, ""]);
    world.stop(1);
    // The daemon fails only after it has set up its routes.
    let _taken = world.within(1, || std::net::TcpListener::bind("127.0.0.1:9999").unwrap());
    world.configure(1, "metrics = '127.0.0.1:9999'");
    world.start(1);
    assert!(!world.reap(1));
    assert_eq!(world.way(1, "20.0.0.1"), "default");
}

#[test]
fn a_peers_address_on_a_lan_that_the_host_has_lost_does_not_keep_it_from_the_other_gateway() {
    let _together = together();
    let world = with_absent_peer("", "endpoint = '10.70.0.3'");
    world.run(1, "ip link add lan up type veth peer name far && ip link set far up");
    world.run(1, "ip address add 10.70.0.1/24 dev lan");
    world.reload(1, &format!("announce = ['10.70.0.0/24']\n{}", world.read(1, "toml"))).unwrap();
    world.until("it serves the LAN itself", || world.status(1).unwrap().prefixes.len() == 3);
    world.run(1, "ip link delete lan");
    world.until("it uses the other", || world.way(1, HOST) == "overlay" && world.answers(1, HOST));
}

#[test]
fn a_guard_returns_when_the_host_leaves_the_network_though_its_gateway_is_away() {
    let _together = together();
    let mut world = star(["", "", BRANCH]);
    world.run(1, "ip address add 10.70.0.50/16 dev world");
    world.until("the host has its network", || !world.run(1, "ip route").contains("10.70.0.0/24"));
    world.crash(3);
    world.stop(1);
    world.start(1);
    world.converge();
    assert!(world.run(1, &format!("ip route get {HOST}")).contains("dev world"));
    world.run(1, "ip address delete 10.70.0.50/16 dev world");
    world.until("it is guarded", || world.way(1, HOST) == "refused");
}

#[test]
fn a_new_daemon_keeps_the_holes_for_its_peers_in_the_operators_table() {
    let _together = together();
    let mut world = crate::exits::network("table = 78", "30.0.3.9");
    world.run(1, "ip rule add lookup 78");
    for _ in 0..3 {
        world.stop(1);
        world.start(1);
        world.converge();
        assert_eq!(world.counters(1).nested_drops, 0);
    }
}

#[test]
fn guards_stand_from_the_boot_and_a_daemon_that_cannot_start_locks_nobody_out() {
    let _together = together();
    let mut world = star(["accept = ['0.0.0.0/0']", "announce = ['0.0.0.0/0']", BRANCH]);
    let guard = format!("guard --config {:?}", world.path(1, "toml"));
    world.neap(1, &guard);
    assert_eq!(world.way(1, HOST), "overlay", "a running daemon is left alone");
    world.stop(1);
    world.run(1, "ip link delete neap0; ip route flush proto 78 table all; ip rule flush protocol 78");
    world.run(1, "ip -4 address flush dev uplink");
    world.neap(1, &guard);
    world.run(1, "ip address add 192.0.2.1/24 dev uplink && ip route add default via 192.0.2.2");
    assert_eq!([HOST, "10.9.0.2", "20.0.0.1"].map(|it| world.way(1, it)), ["refused"; 3]);

    let taken = world.within(1, || UdpSocket::bind(("::", neap_config::PORT)).unwrap());
    world.start(1);
    assert!(!world.reap(1));
    assert_eq!([world.way(1, "20.0.0.1 from 192.0.2.1"), world.way(1, "20.0.0.1")], ["default", "refused"]);
    drop(taken);
    // A child that another test has just forked holds the socket until it runs its program.
    world.until("the port is free", || world.run(1, "ss -Hlun sport = 6327").is_empty());
    world.start(1);
    world.until("the branch answers", || world.answers(1, HOST));
}

#[test]
fn guards_stand_from_a_boot_with_a_configuration_that_has_an_error() {
    let _together = together();
    let mut world = star(["accept = ['0.0.0.0/0']", "announce = ['0.0.0.0/0']", BRANCH]);
    world.until("the exit is used", || world.way(1, "20.0.0.1") == "overlay");
    world.reload(1, &format!("protect = ['20.0.0.2']\n{}", world.read(1, "toml"))).unwrap();
    ["20.0.0.2/32", "10.70.0.0/24"].into_iter().for_each(|it| world.until_saved(1, it));
    world.stop(1);
    let (file, config) = (world.path(1, "toml"), world.read(1, "toml"));
    let of_unit = format!("STATE_DIRECTORY={:?}", world.path(1, "state"));
    for (text, environment, expected) in [
        (format!("mtu = [\n{config}"), "", "refused"),
        (config.replace("id = 1", "id = one"), "", "refused"),
        (String::new(), &of_unit, "refused"),
        // A clone's disk has another node's guards.
        (config.replace("id = 1", "id = 4\nmtu = 1"), "", "default"),
    ] {
        world.run(1, "ip link delete neap0; ip route flush proto 78 table all; ip rule flush protocol 78");
        world.run(1, "ip -4 address flush dev uplink");
        fs::write(&file, &text).unwrap();
        let fail = |command| world.attempt(1, &format!("{environment} {NEAP} {command} --config {file:?}"));
        assert!(fail("guard").unwrap_err().contains("1.toml"));
        world.run(1, "ip address add 192.0.2.1/24 dev uplink && ip route add default via 192.0.2.2");
        assert_eq!([HOST, "10.9.0.2", "20.0.0.1"].map(|it| world.way(1, it)), [expected; 3], "{text}");
        fail("run").unwrap_err();
        let ways = ["20.0.0.1 from 192.0.2.1", "20.0.0.2", "20.0.0.1"].map(|it| world.way(1, it));
        assert_eq!(ways, ["default", "default", expected], "{text}");
    }
}

#[test]
fn a_gateway_goes_on_routing_between_its_networks_when_their_other_gateway_dies() {
    let _together = together();
    let mut world =
        star(["announce_via_default = ['10.70.0.0/16']", "", "announce = ['10.70.1.0/24', '10.70.2.0/24']"]);
    world.run(1, "sysctl -w net.ipv4.ip_forward=1");
    for lan in [1, 2] {
        world.run(
            1,
            &format!(
                "ip link add lan{lan} up type veth peer name far{lan} && ip link set far{lan} up && \
                 ip address add 192.168.{lan}.1/24 dev lan{lan} && ip route add 10.70.{lan}.0/24 via 192.168.{lan}.7"
            ),
        );
    }
    world.crash(3);
    world.until("it has been gone for a while", || world.way(1, "10.9.0.3") == "refused");
    assert_eq!(world.way(1, "10.70.2.7 from 10.70.1.7 iif lan1"), "default");
}

#[test]
fn the_pieces_of_a_prefix_go_with_it_after_a_start_without_state() {
    let _together = together();
    let mut world = star(["announce_via_default = ['10.70.0.0/24']", "", ""]);
    let without = world.read(3, "toml");
    world.reload(3, &format!("announce = ['10.64.0.0/10']\n{without}")).unwrap();
    let is_split = |world: &World| world.routes_to(1, "10.96.0.0/11");
    world.until("it is routed in pieces", || is_split(&world));
    world.stop(1);
    std::fs::remove_file(world.path(1, "state").join("state.json")).unwrap();
    world.start(1);
    world.converge();
    world.reload(3, &format!("announce = ['10.60.0.0/24']\n{without}")).unwrap();
    world.until("the new list is in force", || world.routes_to(1, "10.60.0.0/24"));
    world.neap(1, "forget node3");
    assert_eq!(world.way(1, "10.127.0.7"), "default");
}

/// Node 1 has routers on two ports, each with a half of its summary. Node 3 announces a network inside the second half.
fn gateway_with_two_routers() -> World {
    let mut world = World::new(5, &[(1, 3)]);
    (3..=5).for_each(|node| world.plug(1, node));
    world.add_uplink(1);
    for (router, half) in [(4, "10.70.0.0/17"), (5, "10.70.128.0/17")] {
        world.run(1, &format!("ip address add 192.168.{router}.1/24 dev to{router} && ip route add {half} via 192.168.{router}.7"));
        world.run(
            router,
            &format!(
                "ip address add 192.168.{router}.7/24 dev to1 && ip route add default via 192.168.{router}.1"
            ),
        );
    }
    world.run(4, "ip address add 10.70.1.7 dev lo");
    for node in [3, 5] {
        world.run(node, "ip address add 10.70.200.7/24 dev lo");
    }
    world.configure(1, "announce = ['10.70.0.0/16']");
    world.configure(3, "announce = ['10.70.200.0/24', '10.70.2.0/24', '10.70.3.3']");
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.converge();
    world
}

#[test]
fn a_gateway_with_only_wider_routes_goes_on_routing_between_its_routers_when_another_gateway_dies() {
    let _together = together();
    let mut world = gateway_with_two_routers();
    world.run(1, "ip route add 10.70.2.128/25 via 192.168.5.7");
    let is_answered = |world: &World| world.attempt(4, "ping -c1 -W0.3 -I 10.70.1.7 10.70.200.7").is_ok();
    world.until("the other gateway answers", || is_answered(&world));
    world.crash(3);
    world.until("the second router answers", || {
        world.way(1, "10.70.200.7") == "default" && is_answered(&world)
    });
    let ways = |world: &World| {
        ["10.70.2.200", "10.70.2.7", "10.70.3.3"]
            .map(|to| world.way(1, &format!("{to} from 10.70.1.7 iif to4")))
    };
    assert_eq!(ways(&world), ["default", "overlay", "overlay"]);

    // What a router sends back must not circle while those routes are gone.
    world.pause(1);
    world.run(1, "ip route flush table all proto 78 type unicast");
    assert_eq!(ways(&world), ["default", "refused", "refused"]);
}

#[test]
fn a_gateway_goes_on_routing_between_two_routers_on_one_interface_when_another_gateway_dies() {
    let _together = together();
    let mut world = World::new(5, &[(1, 3)]);
    (3..=5).for_each(|node| world.plug(1, node));
    world.add_uplink(1);
    world.run(
        1,
        "set -e; ip link add lan up type bridge; sysctl -qw net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.lan.send_redirects=0
        ip address add 192.168.4.1/24 dev lan; ip address add fd04::1/64 dev lan nodad",
    );
    for router in [4, 5] {
        world.run(
            1,
            &format!(
                "set -e; ip link set to{router} master lan
                ip route add 10.7{router}.0.0/16 via 192.168.4.{router}; ip route add fd7{router}::/16 via fd04::{router}"
            ),
        );
        world.run(
            router,
            &format!(
                "set -e; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1; ip address add 10.7{router}.2.7 dev lo
                ip address add fd7{router}:2::7 dev lo; ip address add 192.168.4.{router}/24 dev to1; ip address add fd04::{router}/64 dev to1 nodad
                ip route add default via 192.168.4.1; ip route add default via fd04::1"
            ),
        );
    }
    world.configure(1, "announce = ['10.64.0.0/12', 'fd70::/12']");
    world.configure(3, "announce = ['10.74.2.0/24', 'fd74:2::/64']");
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.until("it is routed", || ["10.74.2.7", "fd74:2::7"].map(|it| world.way(1, it)) == ["overlay"; 2]);
    world.crash(3);
    for (from, there, nowhere) in
        [("10.75.2.7", "10.74.2.7", "10.74.2.9"), ("fd75:2::7", "fd74:2::7", "fd74:2::9")]
    {
        world.until("it is left to the router", || world.way(1, there) == "default");
        // Only the first user namespace may change a packet's hop limit, and the daemon says so in any other.
        if !world.run(1, "cat /proc/self/uid_map").contains("4294967295") {
            return world.until("it says so", || world.read(1, "log").contains("beside a router"));
        }
        world.run(1, "{ echo flush ruleset; nft list ruleset; } | nft -f -");
        world.until("the other router reaches it", || world.answers(5, &format!("-I {from} {there}")));
        // The first router sends this one back to the gateway, where it must stop.
        let version = if from.contains(':') { "ip6" } else { "ip" };
        world.firewall(4, "prerouting", &format!("{version} daddr {nowhere} counter"));
        assert!(!world.answers(5, &format!("-I {from} {nowhere}")));
        assert_eq!(world.counted(4), [1]);
    }
}

#[test]
fn what_a_router_behind_a_tunnel_sends_back_for_a_dead_branch_goes_no_further() {
    let _together = together();
    let mut world = star(["announce = ['10.64.0.0/10']", "", BRANCH]);
    world.run(1, "ip link add wg up arp off type veth peer name far && ip link set far up");
    world.run(1, "ip route add 10.64.0.0/10 dev wg");
    world.crash(3);
    world.until("the router gets them", || world.way(1, HOST) == "default");
    assert_eq!(world.way(1, &format!("{HOST} from 10.9.0.2 iif wg")), "overlay");
}

/// Node 3 has withdrawn its branch while node 1 was down, and node 1 has come back without its state.
fn withdrawn_unheard() -> World {
    let mut world = star(["", "", BRANCH]);
    world.stop(1);
    fs::remove_dir_all(world.path(1, "state")).unwrap();
    world.rewrite(3, "10.70.0.0/24", "10.71.0.0/24");
    world.neap(3, "reload");
    world.start(1);
    world.until("the new list is in force", || world.routes_to(1, "10.71.0.0/24"));
    assert_eq!(world.way(1, "10.72.0.7"), "default", "the host has no default route");
    world.until("the wait for its node is over", || world.way(1, HOST) != "overlay");
    world
}

#[test]
fn a_guard_whose_owner_a_daemon_without_state_cannot_know_stays_until_it_is_forgotten() {
    let _together = together();
    let world = withdrawn_unheard();
    let guard = world.run(1, "ip route show proto 78 type unreachable exact 10.70.0.0/24");
    assert!(!guard.is_empty(), "the guard is gone");
    world.neap(1, "forget 10.70.0.0/24");
    assert_eq!(world.way(1, HOST), "default");
}

/// Node 2 serves a prefix around node 3's branch.
fn branch_inside_another() -> World {
    let world = star(["", "announce = ['10.70.0.0/16']", BRANCH]);
    world.run(2, &format!("ip address add {HOST}/16 dev lo"));
    world
}

#[test]
fn a_restart_refuses_nothing_of_a_lost_network_that_a_wider_prefix_serves() {
    let _together = together();
    let mut world = branch_inside_another();
    world.run(3, &format!("ip address delete {HOST}/24 dev lo"));
    world.until("the wider prefix stands in", || world.server_of(HOST) == 2);
    world.stop(1);
    world.start_unevenly(3, |world| assert_eq!(world.way(1, HOST), "overlay"));
}

#[test]
fn a_start_without_state_does_not_wait_for_a_prefix_that_was_lost_already() {
    let _together = together();
    let mut world = branch_inside_another();
    world.run(3, &format!("ip address delete {HOST}/24 dev lo"));
    world.until("the wider prefix stands in", || world.server_of(HOST) == 2);
    world.crash(3);
    world.stop(1);
    fs::remove_dir_all(world.path(1, "state")).unwrap();
    world.start(1);
    world.until("the wider prefix answers", || world.answers(1, "10.70.1.7"));
    assert_eq!(world.way(1, HOST), "overlay");
    let is_answered = world.attempt(1, &format!("ping -c1 -W1 {HOST}")).is_ok();
    world.until("the wider prefix stands in again", || world.answers(1, HOST));
    assert!(is_answered);
}

/// Leaves node 1 as `neap guard` finds it at a boot, and runs that.
fn boot(world: &mut World) {
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.guard(1);
}

#[test]
fn the_guards_from_a_boot_leave_the_host_all_of_its_lan() {
    let _together = together();
    let mut world = star(["", "announce_via_default = ['10.8.0.128/25']", ""]);
    let ways = |world: &World| ["10.8.0.7", "10.8.0.200"].map(|it| world.way(1, it));
    world.until_saved(1, "10.8.0.128/25");
    world.run(1, "ip address add 10.8.0.1/24 dev uplink");
    world.until("the LAN is the host's", || ways(&world) == ["default"; 2]);
    world.stop(1);
    world.run(1, "ip address delete 10.8.0.1/24 dev uplink");
    world.forget_as_at_a_boot(1);
    world.guard(1);
    world.run(1, "ip address add 10.8.0.1/24 dev uplink");
    assert_eq!(ways(&world), ["default"; 2]);
}

#[test]
fn a_prefix_inside_a_lan_that_is_yet_to_come_stays_refused_after_a_boot_and_a_flush() {
    let _together = together();
    let mut world = star(["", "announce_via_default = ['10.8.0.128/25']", ""]);
    let wire = Wire::tap(&world, 1);
    world.until_saved(1, "10.8.0.128/25");
    world.run(1, "ip address add 10.8.0.1/24 dev uplink");
    world.until_saved(1, "10.8.0.0/24");
    world.crash(1);
    world.run(1, "ip address delete 10.8.0.1/24 dev uplink");
    world.forget_as_at_a_boot(1);
    world.guard(1);
    assert_eq!(wire.carries(&world, 1, &["10.8.0.200"]), [false]);
    world.run(1, "nft flush ruleset");
    assert_eq!(wire.carries(&world, 1, &["10.8.0.200"]), [false]);
}

#[test]
fn the_guards_from_a_boot_leave_a_gateway_its_network_inside_another_nodes() {
    let _together = together();
    let mut world = star(["announce = ['10.8.0.0/24']", "announce_via_default = ['10.8.0.0/16']", ""]);
    let wire = Wire::tap(&world, 1);
    world.run(1, "ip route add 10.0.0.0/8 via 192.0.2.7");
    let ways = |world: &World| ["10.8.0.7", "10.8.1.7"].map(|it| world.way(1, it));
    world.until("it is in pieces", || ways(&world) == ["default", "overlay"]);
    world.until_saved(1, "\"10.8.0.0/24\": 8");
    world.stop(1);
    world.run(1, "ip route delete 10.0.0.0/8");
    world.forget_as_at_a_boot(1);
    world.guard(1);
    let carried = || wire.carries(&world, 1, &["10.8.0.7", "10.8.1.7"]);
    assert_eq!(carried(), [false, false], "before the route to the network has come");
    world.run(1, "ip route add 10.0.0.0/8 via 192.0.2.7");
    assert_eq!(carried(), [true, false]);
    assert_eq!(ways(&world), ["default", "refused"]);
}

#[test]
fn a_rule_for_an_ipv6_source_that_comes_after_the_boots_guards_does_not_pass_them() {
    let _together = together();
    let mut world = star(["", "", ""]);
    let wire = Wire::tap(&world, 1);
    world.until_saved(1, "fd00:9::2");
    boot(&mut world);
    world.run(
        1,
        "ip route add default via 2001:db8::2 table 100 && ip -6 rule add from 2001:db8::1 lookup 100",
    );
    assert_eq!(wire.carries(&world, 1, &["fd00:9::2", "2a00::1"]), [false, true]);
}

#[test]
#[should_panic(expected = "known issue: only a rule by destination gets a hole")]
fn a_wider_network_hides_no_lan_from_a_source_that_looks_in_the_operators_table() {
    let _together = together();
    let world = star(["table = 78", "announce_via_default = ['10.8.0.0/16']", ""]);
    world.run(1, "ip address add 10.8.0.1/24 dev uplink && ip rule add from 10.8.0.1 lookup 78");
    world.until("the network is routed", || world.way(1, "10.8.1.7 from 10.8.0.1") == "overlay");
    world.neap(1, "reload");
    assert_eq!(world.way(1, "10.8.0.7"), "default");
    assert_eq!(
        world.way(1, "10.8.0.7 from 10.8.0.1"),
        "default",
        "known issue: only a rule by destination gets a hole"
    );
}
