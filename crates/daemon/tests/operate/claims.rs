//! Which node gets an address that several lay claim to, and what is left when one has gone.

use crate::{World, together};

impl World {
    pub fn amend(&self, node: usize, lines: &str) {
        self.reload(node, &format!("{lines}\n{}", self.read(node, "toml"))).unwrap();
    }

    fn until_logged(&self, node: usize, text: &str) {
        self.until(text, || self.read(node, "log").contains(text));
    }
}

#[test]
fn announce_cannot_take_another_nodes_own_address() {
    let _together = together();
    let mut world = World::chain(3);
    world.amend(2, "announce = ['10.9.0.3', 'fd00:9::3']");
    for node in 1..=3 {
        world.until_logged(
            node,
            "node2 (id 2) announces fd00:9::3/128, which is refused, as it is the own address of node3",
        );
        assert!(world.neap(node, "metrics").contains("neap_prefix_conflicts_total 2\n"));
    }
    [1, 2].into_iter().for_each(|node| world.ping(node, 3));
    assert!(world.neap(1, "routes").contains("10.9.0.3/32 (refused)"));
    assert!(world.neap(1, "status").contains("Conflict: node2"));
    world.crash(3);
    world.until("it is still not the other's", || world.way(1, "10.9.0.3") == "refused");
}

#[test]
fn a_wide_typo_is_logged_and_its_guard_is_cleared_by_protect_or_forget() {
    let _together = together();
    let mut world = World::chain(3);
    world.add_uplink(1);
    world.keep_state(1);
    world.crash_and_start(1);
    world.amend(3, "announce = ['10.0.0.0/8', '172.16.0.0/12', '192.168.0.0/16']");
    world.until_logged(
        1,
        "conflict: node3 (id 3) announces 10.0.0.0/8, which lies around 10.9.0.1/32 of node1",
    );
    assert!(world.neap(1, "metrics").contains("neap_contested_prefixes{kind=\"overlap\"} 1\n"));
    assert!(world.try_neap(1, "forget node3").unwrap_err().contains("is reachable"));
    world.until("it is saved", || world.read(1, "state/state.json").contains("172.16.0.0/12"));
    world.until("the relay routes it", || world.run(2, "ip route").contains("10.0.0.0/8"));
    world.crash(3);

    world.until_logged(2, "node3 (id 3) is unreachable");
    world.neap(2, "forget 3");
    world.until("its routes are gone", || !world.run(2, "ip route").contains("10.0.0.0/8"));
    assert!(!world.neap(2, "routes").contains("node3"));

    world.crash_and_start(1);
    let ways = |world: &World| ["10.1.1.1", "172.16.1.1", "192.168.1.1"].map(|address| world.way(1, address));
    world.until("all are guarded", || ways(&world) == ["refused"; 3]);
    world.amend(1, "protect = ['10.1.1.0/24']");
    world.until("one is protected", || ways(&world) == ["default", "refused", "refused"]);
    world.neap(1, "forget 172.16.0.0/12");
    world.until("one is forgotten", || ways(&world) == ["default", "default", "refused"]);
    assert!(world.try_neap(1, "forget node33").unwrap_err().contains("is no other node"));
    assert!(world.neap(1, "forget NODE3").contains("192.168.0.0/16"));
    world.until("all are gone", || ways(&world) == ["default"; 3]);
    world.crash_and_start(1);
    assert_eq!(ways(&world), ["default"; 3]);

    world.start(3);
    world.converge();
    [1, 2].into_iter().for_each(|node| world.ping(node, 3));
}

#[test]
fn may_announce_is_enforced() {
    let _together = together();
    let world = World::pair("", "announce = ['10.60.1.0/24', '10.61.0.0/24', '10.9.0.7']");
    world.amend(1, "may_announce = { by_id = ['10.9.0.0/16', 'fd00:9::/64'], 2 = ['10.60.0.0/16'], 3 = ['10.61.0.0/24'] }");
    let routed = || ["10.60.1.0/24", "10.61.0.0/24", "10.9.0.7"].map(|prefix| world.routes_to(1, prefix));
    world.until("two are refused", || routed() == [true, false, false]);
    world.until_logged(1, "refusing 10.61.0.0/24 from node2 (id 2): `may_announce`");
    assert!(world.neap(1, "metrics").contains("neap_contested_prefixes{kind=\"refused\"} 2\n"));
    world.ping(1, 2);
}

#[test]
fn what_may_announce_refuses_takes_no_default_route_and_a_node_that_has_left_is_no_conflict() {
    let _together = together();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.add_uplink(1);
        world.configure(1, "may_announce = { by_id = ['10.9.0.0/16', 'fd00:9::/64'], 2 = ['10.60.0.0/16'] }");
        world.configure(1, "accept = ['0.0.0.0/0', 'fd00::/8']");
        world.configure(2, "announce = ['10.60.1.0/24', '10.61.0.0/24', '10.62.0.0/24', '0.0.0.0/0']");
    });
    let ways = |world: &World| ["10.60.1.9", "10.61.0.9", "10.62.0.9", "20.0.0.1"].map(|it| world.way(1, it));
    world.until("they are guarded", || ways(&world) == ["overlay", "refused", "refused", "default"]);
    let why = world.try_neap(1, "why 10.61.0.9").unwrap_err();
    assert!(why.contains("node2 announces 10.61.0.0/24") && why.contains("`may_announce`"), "{why}");
    assert!(why.contains("its traffic is refused"), "{why}");
    world.reload(2, &world.read(2, "toml").replace("'10.62.0.0/24', ", "")).unwrap();
    world.forget_withdrawn(1, "10.62.0.0/24");

    world.crash(2);
    world.until("it is unreachable", || world.status(1).unwrap().reachable == 0);
    world.reload(1, &world.read(1, "toml").replace(", 2 = ['10.60.0.0/16']", "")).unwrap();
    world.until("the reload has reached the kernel", || ways(&world)[0] != "overlay");
    assert_eq!(ways(&world), ["refused", "refused", "default", "default"]);
    assert_eq!(world.status(1).unwrap().conflicts.refused, 0);
    world.neap(1, "forget node2");
    world.until("the guards are lifted", || ways(&world) == ["default"; 4]);
}

#[test]
fn a_dead_nodes_guard_never_hides_a_live_prefix_around_it() {
    let _together = together();
    let mut world = World::chain(3);
    // The host is behind a router of the gateway's.
    world.add_uplink(2);
    world.run(2, "ip route add 10.60.0.0/16 via 192.0.2.7");
    world.amend(2, "announce = ['10.60.0.0/16']");
    world.amend(3, "announce = ['10.60.0.9', '10.61.0.9']");
    world.until("all are routed", || {
        ["10.60.0.0/16", "10.60.0.9", "10.61.0.9"].iter().all(|it| world.routes_to(1, it))
    });
    world.crash(3);
    world.until("the gateway uses its own route", || world.way(2, "10.60.0.9") == "default");
    world.until("the other is guarded", || world.way(1, "10.61.0.9") == "refused");
    assert_eq!(world.way(1, "10.60.0.9"), "overlay");

    world.reload(2, &world.read(2, "toml").replace("'10.60.0.0/16'", "")).unwrap();
    world.until("the guard is back", || {
        world.run(1, "ip route get 10.60.0.9 || true").contains("No route to host")
    });
}

#[test]
fn traffic_leaves_from_the_nodes_own_address_and_not_a_shared_one() {
    let _together = together();
    let world = World::chain(3);
    let plain = world.read(1, "toml");
    let sources_are = |v4: &str, v6: &str| {
        world.until(&format!("the sources are {v4} and {v6}"), || {
            let routes =
                world.attempt(1, "ip route get 10.9.0.3; ip route get fd00:9::3").unwrap_or_default();
            [v4, v6].iter().all(|source| routes.contains(&format!("src {source} ")))
        });
        world.ping(1, 3);
    };
    for node in [1, 2] {
        let config =
            world.read(node, "toml").replace("addresses = [", "addresses = ['10.53.0.1', 'fd00:9::53', ");
        world.reload(node, &config).unwrap();
    }
    world.until_logged(1, "both announce fd00:9::53/128");
    sources_are("10.9.0.1", "fd00:9::1");
    assert!(world.neap(1, "metrics").contains("neap_prefix_conflicts_total 0\n"));
    world.reload(1, &plain.replace("::1']", "::1', 'fd00:9::7']")).unwrap();
    sources_are("10.9.0.1", "fd00:9::1");
}

#[test]
fn an_address_that_no_node_has_gets_an_error_but_one_under_repair_does_not() {
    let _together = together();
    let mut world = World::chain(2);
    world.reload(1, &world.read(1, "toml").replace("0.1'", "0.1/16'").replace("::1'", "::1/64'")).unwrap();
    let is_refused = |world: &World, address: &str, wait| {
        let output = world.attempt(1, &format!("ping -c1 -W{wait} {address}")).unwrap_err();
        output.to_lowercase().contains("unreachable")
    };
    assert!(is_refused(&world, "10.9.7.7", 10) && is_refused(&world, "fd00:9::77", 10));
    world.crash(2);
    world.until("it is unreachable", || world.status(1).unwrap().reachable == 0);
    assert!(!is_refused(&world, "10.9.0.2", 1) && !is_refused(&world, "fd00:9::2", 1));
}

#[test]
fn names_and_aliases_that_are_not_utf_8_hide_no_interface() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.run(
            1,
            r#"set -e; name=$(printf 'z\374rich'); ip link set to2 alias $name
        ip link add $name up type veth peer name other; ip address add 10.60.0.1/24 dev $name"#,
        );
        world.configure(2, "announce = ['10.60.0.7']");
    });
    world.ping(1, 2);
    assert!(world.neap(1, "routes").contains("10.60.0.7/32 (refused)"));
}

#[test]
fn a_host_with_ipv6_off_on_the_device_still_counts_its_neighbour_as_reachable() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.run(1, "sysctl -qw net.ipv6.conf.default.disable_ipv6=1");
        std::fs::write(world.path(1, "toml"), world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    });
    world.run(1, "ping -c1 -W10 10.9.0.2");
}
