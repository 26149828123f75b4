//! The state of a node whose file has no `state_dir` line. Each node has a `/var/lib` of its own here.

use std::fs;

use crate::together;
use crate::world::{NEAP, World};

fn mount(world: &World, node: usize) -> String {
    format!("mount --bind {:?} /var/lib", world.path(node, "lib"))
}

/// Writes the files of two nodes, with a policy or without.
fn deploy(world: &World, has_policy: bool) {
    let [key, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
    let policy = if has_policy { format!("policy.key = {key:?}") } else { String::new() };
    let mut inventory =
        format!("networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{{id}}'\n{policy}\n");
    for node in 1..=2 {
        let socket = world.path(node, "sock");
        inventory += &format!("[[node]]\nname = 'node{node}'\nconfig.control_socket = {socket:?}\n");
    }
    fs::write(&file, inventory + "[[tunnel]]\na = 'node1'\nb = 'node2'\n").unwrap();
    _ = fs::remove_dir_all(&out);
    world.neap(1, &format!("fleet {file:?} --out {out:?}"));
    for node in 1..=2 {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        if has_policy {
            fs::copy(out.join("fleet.policy"), world.path(node, "lib/neap/fleet.policy")).unwrap();
        }
    }
}

fn running(has_policy: bool) -> World {
    World::prepared(2, &[(1, 2)], |world| {
        for node in 1..=2 {
            fs::create_dir_all(world.path(node, "lib/neap")).unwrap();
            fs::write(world.path(node, "prelude"), mount(world, node)).unwrap();
        }
        world.neap(1, &format!("keygen --signing {:?}", world.path(0, "key")));
        deploy(world, has_policy);
    })
}

/// Both follow a policy, and node 1 is drained and has stopped.
fn stopped() -> World {
    let mut world = running(true);
    world.until("the policy is stored", || world.path(1, "lib/neap/policy-1").exists());
    world.neap(1, "drain --force --wait 0");
    world.stop(1);
    world
}

#[test]
fn a_file_that_has_lost_its_policy_keys_is_refused_and_dropping_the_policy_keeps_a_drain() {
    let _turn = together();
    let mut world = stopped();
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("policy_keys", "# policy_keys")).unwrap();
    world.start(1);
    world.until("it refuses to start", || world.read(1, "log").contains("would lose the"));
    assert!(!world.reap(1));
    deploy(&world, false);
    // The first start sets the policy aside.
    for _ in 0..2 {
        world.start(1);
        world.converge();
        assert!(world.status(1).unwrap().drained);
        world.stop(1);
    }
}

/// Under 0.5.0 such a node has had no state since, so what is left there is out of date.
#[test]
fn a_node_that_dropped_its_policy_under_the_last_release_takes_up_no_old_drain() {
    let _turn = together();
    let mut world = stopped();
    fs::remove_file(world.path(1, "lib/neap/used-by-1")).unwrap();
    deploy(&world, false);
    world.start(1);
    world.converge();
    assert!(!world.status(1).unwrap().drained);
}

#[test]
#[should_panic(expected = "known issue: a reload cannot bring the default state_dir")]
fn a_fleet_takes_up_a_policy_by_a_reload() {
    let _turn = together();
    let world = running(false);
    deploy(&world, true);
    let refusal = world.try_neap(1, "reload").err().unwrap_or_default();
    assert!(!refusal.contains("state_dir"), "known issue: a reload cannot bring the default state_dir");
}

#[test]
fn guards_stand_from_a_boot_with_an_error_in_such_a_file() {
    let _turn = together();
    let world = stopped();
    world.run(1, "ip link delete neap0; ip route flush proto 78 table all; ip rule flush protocol 78");
    world.run(1, "ip link add up0 type veth peer name up1 && ip link set up0 up && ip link set up1 up");
    world.run(1, "ip address add 192.0.2.1/24 dev up0 && ip route add default via 192.0.2.2");
    assert_eq!(world.way(1, "10.9.0.2"), "default");
    world.configure(1, "mtu = [");
    let guard = format!("{} && {NEAP} guard --config {:?}", mount(&world, 1), world.path(1, "toml"));
    assert!(world.attempt(1, &format!("unshare --mount sh -c '{guard}'")).unwrap_err().contains("1.toml"));
    assert_eq!(world.way(1, "10.9.0.2"), "refused");
}
