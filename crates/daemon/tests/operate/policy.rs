//! A signed policy from the inventory to the disks and the kernel. `crates/node` tests its spreading in virtual time.

use std::fs;

use serde_json::{Value, json};

use crate::seal::Wire;
use crate::together;
use crate::world::World;

#[test]
fn a_revocation_outlasts_a_bad_reload_a_restart_and_a_blank_disk() {
    let _turn = together();
    let tunnels = [(1, 2), (2, 3), (1, 3)];
    let mut world = World::new(3, &tunnels);
    let [key, file, out, policy] =
        ["key", "inventory", "out", "out/fleet.policy"].map(|kind| world.path(0, kind));
    let mut inventory =
        format!("networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{{id}}'\npolicy.key = {key:?}\n");
    for (a, b) in tunnels {
        world.plug(a, b);
        inventory += &format!("[[tunnel]]\na = 'node{a}'\nb = 'node{b}'\n");
    }
    // These make the policy too large for one piece, and for an ordinary request.
    let ranges = Vec::from_iter((1..1000_u64).map(|it| it.pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let ranges = Vec::from_iter(
        ranges.iter().map(|&it| std::net::Ipv6Addr::from_bits(0xfd << 120 | u128::from(it)).to_string()),
    );
    for node in 1..=3 {
        let [socket, state] = ["sock", "state"].map(|kind| world.path(node, kind));
        inventory += &format!(
            "[[node]]\nname = 'node{node}'\nmay_announce = {ranges:?}\nconfig.control_socket = {socket:?}\nconfig.state_dir = {state:?}\n"
        );
        world
            .run(node, "ip link add up0 type veth peer name up1 && ip link set up0 up && ip link set up1 up");
        world.run(node, "ip route add default dev up0");
    }
    inventory += "config.announce_via_default = ['10.50.0.0/24']\n";
    let json = |text: String| {
        serde_json::from_str::<Value>(text.lines().find(|it| it.starts_with('{')).unwrap()).unwrap()
    };
    let fleet = |world: &World, inventory: &str, options: &str| {
        fs::write(&file, inventory).unwrap();
        json(world.neap(1, &format!("fleet {file:?} --out {out:?} --json {options}")))
    };
    world.neap(1, &format!("keygen --signing {key:?}"));
    let written = fleet(&world, &inventory, "");
    fs::write(world.path(2, "state"), "in the way").unwrap();
    for node in 1..=3 {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        world.start(node);
    }
    world.converge();
    assert_eq!(written["files"][1]["config_version"], json!(world.status(1).unwrap().config_version));

    let report = json(world.try_neap(1, &format!("apply {policy:?} --json")).unwrap_err());
    assert_eq!(
        (&report["confirmed"], &report["unconfirmed"][0]["reason"]),
        (&json!(["node1", "node3"]), &json!("not_stored"))
    );
    fs::remove_file(world.path(2, "state")).unwrap();
    world.until("it is stored after all", || world.status(2).unwrap().policy.unwrap().stored);
    world.until("the network is routed", || world.way(2, "10.50.0.1") == "overlay");

    let checked = fleet(&world, &format!("{inventory}transit = false"), "--check");
    assert_eq!(
        (&checked["files"][1]["node"], &checked["files"][1]["needs"]),
        (&json!("node3"), &json!("restart"))
    );
    assert_eq!(fleet(&world, &inventory, "")["unchanged"], 4);

    let outdated = world.read(2, "toml");
    world.configure(2, "no such key");
    world.try_neap(2, "reload").unwrap_err();
    fleet(&world, &format!("{inventory}revoked = true"), "");
    assert!(world.try_neap(1, &format!("apply {policy:?}")).unwrap_err().contains("node3 is live"));
    assert!(world.neap(1, &format!("apply {policy:?} --force")).contains("on 2 of 2 nodes"));
    world.until("node 3 is out", || world.status(3).unwrap().peers_up == 0);

    fs::write(world.path(2, "toml"), outdated).unwrap();
    for (node, is_blank) in [(1, false), (2, true)] {
        world.crash(node);
        if is_blank {
            fs::remove_dir_all(world.path(node, "state")).unwrap();
        }
        world.start(node);
        world.until("it is back", || world.status(node).is_some_and(|it| it.transit && it.reachable == 1));
        world.until("the network is refused", || world.way(node, "10.50.0.1") == "refused");
    }
    world.ping(1, 2);
    assert!(world.peers(3).iter().all(|peer| peer.downs == 1 && peer.neighbour_id.is_none()));
    assert_eq!(json(world.neap(1, "map node2 --json"))["nodes"][0]["policy"]["version"], 2);
    let drained = json(world.neap(1, "drain --force --wait 0 --json"));
    assert_eq!(
        (&drained["ok"], &drained["drained"], &drained["fits"]),
        (&json!(true), &json!(true), &Value::Null)
    );
}

/// Writes the files of two neighbours, and gives each its own. `rest` begins inside the entry of node 2.
fn deploy(world: &World, has_policy: bool, rest: &str) {
    let [key, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
    world.neap(1, &format!("keygen --signing {key:?}"));
    let mut inventory = if has_policy { format!("policy.key = {key:?}\n") } else { String::new() };
    inventory += "networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{id}'\n[[tunnel]]\na = 'node1'\nb = 'node2'\n";
    for node in 1..=2 {
        let [socket, state] = ["sock", "state"].map(|kind| world.path(node, kind));
        inventory += &format!(
            "[[node]]\nname = 'node{node}'\nconfig.control_socket = {socket:?}\nconfig.state_dir = {state:?}\n"
        );
    }
    fs::write(&file, inventory + rest).unwrap();
    world.neap(1, &format!("fleet {file:?} --out {out:?}"));
    for node in 1..=2 {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        if has_policy {
            fs::create_dir_all(world.path(node, "state")).unwrap();
            fs::copy(out.join("fleet.policy"), world.path(node, "state/fleet.policy")).unwrap();
        }
    }
}

#[test]
fn a_listed_network_stays_off_the_uplink_from_the_boot_until_it_is_announced() {
    let _turn = together();
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    world.add_uplink(1);
    let wire = Wire::tap(&world, 1);
    // Beside its networks, node 2 has default routes, the uplink's own LAN and a wide allowance.
    let networks = "'10.50.0.0/24', 'fd50::/64', '0.0.0.0/0', '::/0', '192.0.2.0/24'";
    deploy(
        &world,
        true,
        &format!("config.announce_via_default = [{networks}]\nmay_announce = ['172.16.0.0/12']"),
    );
    let check = |world: &World| {
        let carried = wire.carries(world, 1, &["10.50.0.1", "fd50::1", "172.16.0.1", "20.0.0.1", "2a00::1"]);
        assert_eq!(carried, [false, false, true, true, true]);
    };
    world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    check(&world);
    world.start(1);
    world.until("it runs", || world.status(1).is_some());
    check(&world);
    assert!(world.try_neap(1, "why 10.50.0.1").unwrap_err().contains("gives 10.50.0.0/24 to node2"));
    world.start(2);
    world.until("the network is routed", || world.way(1, "10.50.0.1") == "overlay");
    check(&world);
}

#[test]
fn tenants_stay_apart_when_the_policy_is_dropped() {
    let _turn = together();
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    let tenants =
        "[[tenant]]\nname = 'a'\nprefixes = ['10.9.0.1']\n[[tenant]]\nname = 'b'\nprefixes = ['10.9.0.2']";
    // Runs both nodes for a while, and says whether a ping crosses between the tenants' addresses.
    let crosses = |world: &mut World| {
        (1..=2).for_each(|node| world.start(node));
        world.until("the nodes reach each other", || world.attempt(1, "ping -c1 -W1 fd00:9::2").is_ok());
        let is_answered = world.attempt(1, "ping -c1 -W2 10.9.0.2").is_ok();
        (1..=2).for_each(|node| world.crash(node));
        is_answered
    };
    deploy(&world, true, tenants);
    assert!(!crosses(&mut world));
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("policy_keys", "# policy_keys")).unwrap();
    world.start(1);
    world.until("it refuses to start", || world.read(1, "log").contains("would lose the tenants"));
    assert!(!world.reap(1));
    deploy(&world, false, tenants);
    assert!(!crosses(&mut world));
    deploy(&world, false, "");
    assert!(crosses(&mut world));
}

/// The version that node 1 has when it follows policies again. Its own stored one `is_deleted` before the drop, or not.
fn version_after_a_drop(is_deleted: bool) -> u64 {
    let _turn = together();
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    let run = |world: &mut World| {
        (1..=2).for_each(|node| world.start(node));
        world.converge();
    };
    let version = |world: &World| world.status(1).unwrap().policy.unwrap().version;
    deploy(&world, true, "");
    deploy(&world, true, "may_announce = ['10.1.0.0/16']");
    run(&mut world);
    assert_eq!(version(&world), 2);
    let stored = |node| world.path(node, &format!("state/policy-{node}"));
    world.until("it is stored", || (1..=2).all(|node| stored(node).exists()));
    // The node once had another id.
    fs::copy(stored(1), world.path(1, "state/policy-7")).unwrap();
    let following = [1, 2].map(|node| world.read(node, "toml"));

    (1..=2).for_each(|node| world.crash(node));
    if is_deleted {
        fs::remove_file(world.path(1, "state/policy-1")).unwrap();
    }
    deploy(&world, false, "");
    run(&mut world);
    for (node, text) in (1..=2).zip(following) {
        world.crash(node);
        fs::write(world.path(node, "toml"), text).unwrap();
    }
    world.start(1);
    world.until("it answers", || world.status(1).is_some());
    version(&world)
}

#[test]
fn no_file_of_a_dropped_policy_comes_back_when_another_is_taken_up() {
    assert_eq!(version_after_a_drop(false), 0);
}

#[test]
fn nor_does_one_if_the_nodes_own_was_gone_before_the_drop() {
    assert_eq!(version_after_a_drop(true), 0);
}

#[test]
fn a_new_policy_announces_no_suspended_exit_again() {
    let _turn = together();
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    world.add_uplink(2);
    let exit = "config.announce = ['0.0.0.0/0']";
    deploy(&world, true, exit);
    let accept = "accept = ['0.0.0.0/0', 'fd00:9::/64']";
    world.configure(1, accept);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.until("it is used", || world.way(1, "20.0.0.1") == "overlay");
    world.run(2, "ip route delete default");
    world.until("it withdraws", || world.way(1, "20.0.0.1") == "refused");
    let _changes = world.spawn(1, &format!("exec ip -4 monitor route >{:?}", world.path(1, "monitored")));
    deploy(&world, true, &format!("{exit}\nconfig.announce_via_default = ['10.50.0.0/24']"));
    world.configure(1, accept);
    world.neap(1, &format!("apply {:?}", world.path(0, "out/fleet.policy")));
    world.until("the new network is served", || world.neap(1, "routes").contains("10.50.0.0/24"));
    world.neap(1, "reload");
    assert_eq!(world.status(2).unwrap().suspended, ["0.0.0.0/0".parse().unwrap()]);
    assert_eq!(world.way(1, "20.0.0.1"), "refused");
    let changes = world.read(1, "monitored");
    assert!(!changes.contains("default dev neap0"), "it was back for a moment: {changes}");
}

/// Two neighbours with a policy, whose tunnel is VXLAN between 172.16.1.1 and 172.16.2.1 by their default routes.
/// A second policy has been written, which gives node 2 a network around both.
fn about_to_announce_the_underlay() -> (World, String) {
    let mut world = World::new(2, &[(1, 2)]);
    world.plug_named((1, "uplink"), (2, "uplink"));
    deploy(&world, true, "");
    for (near, far) in [(1, 2), (2, 1)] {
        let script = format!(
            "set -e; ip link set uplink mtu 1500; ip address add 172.16.{near}.1/24 dev uplink
            ip address add 169.254.0.{near}/24 dev uplink; ip route add default via 169.254.0.{far}
            ip link add to{far} up mtu 1420 type vxlan id 1 local 172.16.{near}.1 remote 172.16.{far}.1 dstport 4789"
        );
        world.run(near, &script);
        world.start(near);
    }
    world.converge();
    deploy(&world, true, "config.announce_via_default = ['172.16.0.0/16']");
    let command = format!("apply {:?} --wait 0", world.path(0, "out/fleet.policy"));
    (world, command)
}

#[test]
fn a_network_around_the_endpoint_of_a_host_that_is_down_must_be_meant() {
    let _turn = together();
    let (mut world, apply) = about_to_announce_the_underlay();
    world.crash(2);
    world.until("node 2 is lost", || world.status(1).unwrap().reachable == 0);
    let error = world.try_neap(1, &apply).unwrap_err();
    assert!(
        error.contains("tunnel to 172.16.2.1 from node1") && error.contains("Nothing has changed"),
        "{error}"
    );
}

#[test]
fn a_tunnels_outer_packets_pass_an_announced_network() {
    let _turn = together();
    let (mut world, apply) = about_to_announce_the_underlay();
    world.run(1, "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter");
    world.run(
        2,
        "nft 'table ip wire { chain in { type filter hook prerouting priority 0; iifname uplink udp dport 9 counter; }; }'",
    );
    let _ = world.try_neap(1, &format!("{apply} --force"));
    world.until("the network is the overlay's", || world.way(1, "172.16.9.9") != "default");
    let check = |world: &World| {
        assert!(world.attempt(1, "ping -c3 -i0.2 -w5 10.9.0.2").is_ok(), "the tunnel has ended");
        world.until("all else takes the overlay", || world.way(1, "172.16.2.1") == "overlay");
    };
    check(&world);
    assert_eq!(world.peers(2)[0].downs, 0);
    // Only the outer packets pass the guard and the seal.
    world.crash(1);
    world.run(1, "ip route add default via 169.254.0.2 table 7; ip rule add dport 9 lookup 7");
    let _ = world.attempt(1, "bash -c 'echo >/dev/udp/172.16.2.1/9'");
    assert!(world.run(2, "nft list table ip wire").contains("packets 0"));
    world.forget_as_at_a_boot(1);
    world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    world.start(1);
    world.converge();
    check(&world);
}

#[test]
fn a_peer_that_calls_from_inside_a_listed_network_joins() {
    let _turn = together();
    // The network is the caller's own, or that of a node which has never run. The third host is the underlay's router.
    for (hub, branch, length, owner) in [("172.20.1.2", "172.21.2.2", 24, 2), ("fd20::2", "fd21::2", 64, 3)] {
        let mut world = World::new(3, &[]);
        let [key, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
        world.neap(1, &format!("keygen --signing {key:?}"));
        let mut inventory = format!(
            "policy.key = {key:?}\nnetworks = ['10.9.0.0/24', 'fd00:9::/64']\n[[tunnel]]\na = 'node1'\nb = 'node2'\n"
        );
        let lan = format!("{branch}/{length}").parse::<ipnet::IpNet>().unwrap().trunc();
        for node in 1..=3 {
            let [socket, state, secret] = ["sock", "state", "secret"].map(|kind| world.path(node, kind));
            inventory += &format!(
                "[[node]]\nname = 'node{node}'\npublic_key = '{}'\nconfig.private_key_file = {secret:?}\n\
                 config.control_socket = {socket:?}\nconfig.state_dir = {state:?}\n",
                world.neap(1, &format!("keygen {secret:?} 2>/dev/null")).trim()
            );
            inventory.extend((node == 1).then(|| format!("endpoint = '{hub}'\n")));
            inventory.extend((node == owner).then(|| format!("config.announce = ['{lan}']\n")));
        }
        fs::write(&file, inventory).unwrap();
        world.neap(1, &format!("fleet {file:?} --out {out:?}"));
        world.run(3, "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
        for (near, address) in [(1, hub), (2, branch)] {
            let router = format!("{}1", address.strip_suffix('2').unwrap());
            world.plug_named((3, &format!("to{near}")), (near, "uplink"));
            world.run(
                3,
                &format!(
                    "for a in {router}/{length} fe80::1/64; do ip address add $a dev to{near} nodad; done"
                ),
            );
            let script = format!(
                "set -e; ip address add {address}/{length} dev uplink nodad; ip route add default via {router}
                sysctl -qw net.ipv4.conf.all.rp_filter=1"
            );
            world.run(near, &script);
            fs::copy(out.join(format!("node{near}.toml")), world.path(near, "toml")).unwrap();
        }
        fs::create_dir_all(world.path(1, "state")).unwrap();
        fs::copy(out.join("fleet.policy"), world.path(1, "state/fleet.policy")).unwrap();
        world.start(1);
        world.until("it runs", || world.status(1).is_some());
        // A range leads into the device, and the daemon refuses what no node serves.
        world.firewall(3, "prerouting", "icmp type echo-request counter; icmpv6 type echo-request counter");
        let ping = || world.attempt(1, &format!("ping -c1 -W1 {branch}")).unwrap_err().to_lowercase();
        world.until("the network is refused", || {
            ping().contains("unreachable") || ping().contains("no route")
        });
        assert_eq!(world.counted(3), [0, 0]);
        world.start(2);
        world.until("the branch has joined", || world.status(1).unwrap().reachable == 1);
        world.converge();
        world.ping(2, 1);
        world.firewall(3, "forward", "icmp type echo-request counter; icmpv6 type echo-request counter");
        let is_answered = || world.attempt(1, &format!("ping -c1 -W1 {branch}")).is_ok();
        world.until("only a network that is served answers", || is_answered() == (owner == 2));
        assert_eq!(world.counted(3), [0, 0]);
    }
}

#[test]
fn a_node_with_a_new_id_keeps_its_guards_its_policy_and_its_drain() {
    let _turn = together();
    for has_policy in [false, true] {
        let mut world = World::new(2, &[(1, 2)]);
        world.plug(1, 2);
        (1..=2).for_each(|node| world.add_uplink(node));
        deploy(&world, has_policy, "config.announce_via_default = ['10.50.0.0/24']");
        (1..=2).for_each(|node| world.start(node));
        world.until("the network is routed", || world.way(1, "10.50.0.1") == "overlay");
        world.neap(1, "drain --force --wait 0");
        (1..=2).for_each(|node| world.crash(node));
        let _ = fs::remove_file(world.path(1, "state/fleet.policy"));
        // The second time it is a clone, which has no cause to be drained. That gets another id too, and starts twice.
        for (old, new, is_drained) in [
            ("id = 1", "id = 8", true),
            ("node1\"\nid = 8", "clone\"\nid = 9", false),
            ("id = 9", "id = 7", true),
            ("", "", true),
        ] {
            fs::write(world.path(1, "toml"), world.read(1, "toml").replace(old, new)).unwrap();
            world.forget_as_at_a_boot(1);
            world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
            assert_eq!(world.way(1, "10.50.0.1"), "refused");
            world.start(1);
            world.until("it runs", || world.status(1).is_some());
            let status = world.status(1).unwrap();
            assert_eq!(
                (status.drained, status.policy.map(|it| it.version)),
                (is_drained, has_policy.then_some(1))
            );
            assert_ne!(world.way(1, "10.50.0.1"), "default");
            world.neap(1, "drain --force --wait 0");
            world.crash(1);
        }
    }
}

#[test]
fn a_network_around_the_uplink_leaves_it_to_the_host() {
    let _turn = together();
    let reaches_its_router = |table: &str| {
        let mut world = World::new(2, &[(1, 2)]);
        world.plug(1, 2);
        world.configure(1, table);
        world.configure(2, "announce_via_default = ['172.16.0.0/16']");
        world.run(
            1,
            "ip link add up0 up type veth peer name up1; ip link set up1 up; ip rule add pref 100 lookup 50",
        );
        world.run(1, "ip address add 172.16.1.2/24 dev up0");
        (1..=2).for_each(|node| world.start(node));
        world.until("the network is routed", || world.way(1, "172.16.9.9") == "overlay");
        world.run(1, "ip route get 172.16.1.1").contains("up0")
    };
    assert!(reaches_its_router(""));
    assert!(reaches_its_router("table = 50"));
}

#[test]
fn a_node_that_returns_to_a_former_id_keeps_what_it_has_learned_since() {
    let _turn = together();
    for has_policy in [false, true] {
        let mut world = World::new(2, &[(1, 2)]);
        world.plug(1, 2);
        (1..=2).for_each(|node| world.add_uplink(node));
        for (id, rest, address) in
            [(1, "", "10.9.0.2"), (8, "config.announce_via_default = ['10.50.0.0/24']", "10.50.0.1")]
        {
            deploy(&world, has_policy, rest);
            fs::write(world.path(1, "toml"), world.read(1, "toml").replace("id = 1", &format!("id = {id}")))
                .unwrap();
            (1..=2).for_each(|node| world.start(node));
            world.until("it is routed", || {
                world.status(1).is_some_and(|it| it.reachable == 1) && world.way(1, address) == "overlay"
            });
            world.neap(1, "drain --force --wait 0");
            world.neap(1, "undrain");
            (1..=2).for_each(|node| world.crash(node));
        }
        let _ = fs::remove_file(world.path(1, "state/fleet.policy"));
        fs::write(world.path(1, "toml"), world.read(1, "toml").replace("id = 8", "id = 1")).unwrap();
        world.forget_as_at_a_boot(1);
        world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
        assert_eq!(world.way(1, "10.50.0.1"), "refused");
    }
}

#[test]
fn a_revoked_node_that_was_forgotten_under_the_last_release_stays_so() {
    let _turn = together();
    // Only a policy that the last run had stored tells what that run would have guarded.
    for (is_stored, way) in [(true, "default"), (false, "refused")] {
        let world = World::new(2, &[(1, 2)]);
        world.add_uplink(1);
        deploy(
            &world,
            true,
            "[[node]]\nname = 'x'\nrevoked = true\nconfig = { state_dir = '/x', announce = ['10.50.0.0/24'] }",
        );
        let state =
            json!({"version": 1, "id": 1, "nodes_follow_guards": true, "nodes": {"2": {"name": "node2"}}});
        fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
        if is_stored {
            fs::copy(world.path(1, "state/fleet.policy"), world.path(1, "state/policy-1")).unwrap();
        }
        world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
        assert_eq!(world.way(1, "10.50.0.1"), way);
    }
}

/// `crates/node` has the other runbooks. This one needs the history's files.
#[test]
fn the_runbook_for_a_lag_ticket_finds_the_tunnel_and_the_heavy_flow() {
    let _turn = together();
    for has_policy in [false, true] {
        let mut world = World::new(2, &[(1, 2)]);
        world.plug(1, 2);
        deploy(&world, has_policy, "");
        (1..=2).for_each(|node| world.start(node));
        world.converge();
        world.run(1, "tc qdisc add dev to2 root tbf rate 3mbit burst 4kb latency 50ms");
        let _flood = world.iperf3(1, 2, "10.9.0.2", 5201, "-u -b 6M -l 1000 -t 90");
        let says = |command: &str, words: &str| world.neap(1, command).contains(words);
        world.until("the history names the overload", || {
            says(
                &format!("history --all 10.9.0.2 --at {}", jiff::Timestamp::now()),
                "heaviest: node1 to node2",
            )
        });
        for (command, words) in [
            ("why 10.9.0.2:5201", "node2"),
            ("map --full --lossy --down", "overloaded"),
            ("flows --tunnel to2", "10.9.0.2:5201"),
        ] {
            world.until(command, || says(command, words));
        }
        deploy(
            &world,
            has_policy,
            "[[class]]\nname = 'backup'\nmatch = { ports = 5201 }\npriority = 'low'\n",
        );
        (1..=2).for_each(|node| _ = world.neap(node, "reload"));
        if has_policy {
            world.neap(1, &format!("apply {:?}", world.path(0, "out/fleet.policy")));
        }
        world.until("the flow has its class", || says("flows --class backup", "10.9.0.2:5201"));
    }
}

/// Whether a VXLAN tunnel with this `remote` outlasts an announced network, if only such an `entry` has the true far end.
fn outlasts_an_announced_network(remote: &str, entry: &str) -> bool {
    let _turn = together();
    let (world, apply) = about_to_announce_the_underlay();
    world.run(1, &format!("ip link set to2 type vxlan remote {remote}"));
    world.run(1, &format!("bridge fdb append 00:00:00:00:00:00 dev to2 dst 172.16.2.1 {entry}"));
    world.neap(1, "reload");
    let is_answered = || world.attempt(1, "ping -c3 -i0.2 -w2 10.9.0.2").is_ok();
    world.until("the tunnel works", is_answered);
    let _ = world.try_neap(1, &format!("{apply} --force"));
    world.until("the network is the overlay's", || world.way(1, "172.16.9.9") != "default");
    assert_ne!(world.way(1, "172.16.2.1"), "default");
    is_answered()
}

#[test]
fn a_tunnel_whose_far_end_is_only_in_its_table_outlasts_an_announced_network() {
    assert!(outlasts_an_announced_network("0.0.0.0", "permanent"));
    assert!(outlasts_an_announced_network("198.51.100.1", "permanent"));
}

/// As with a tunnel in user space, the daemon does not learn the far end.
#[test]
#[should_panic(expected = "known issue: a tunnel's far end is unknown")]
fn a_tunnel_whose_far_end_is_unknown_outlasts_an_announced_network() {
    assert!(
        outlasts_an_announced_network("0.0.0.0", "dynamic"),
        "known issue: a tunnel's far end is unknown"
    );
}
