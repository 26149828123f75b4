//! A fleet whose tunnels come from its policy. `crates/node` tests the directory's changes in virtual time.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::world::World;

#[test]
fn a_file_with_only_a_name_keys_and_a_seed_joins_and_comes_back_with_any_disk() {
    let mut world = World::new(3, &[]);
    world.wire(1, 2);
    world.wire(2, 3);
    let [key, file, out, policy] =
        ["key", "inventory", "out", "out/fleet.policy"].map(|kind| world.path(0, kind));
    let signer = world.neap(1, &format!("keygen --signing {key:?}"));
    let places = |world: &World, node, table: &str| {
        let [socket, state, key] = ["sock", "state", "key"].map(|kind| world.path(node, kind));
        format!(
            "{table}control_socket = {socket:?}\n{table}state_dir = {state:?}\n{table}private_key_file = {key:?}\n"
        )
    };
    let entry = |world: &World, node, lines| {
        let (key, places) = (world.key(node), places(world, node, "config."));
        format!("[[node]]\nname = 'node{node}'\npublic_key = '{key}'\n{places}{lines}\n")
    };
    let roll_out = |world: &World, inventory: &str| {
        fs::write(&file, inventory).unwrap();
        world.neap(1, &format!("fleet {file:?} --out {out:?}"))
    };
    let mut inventory = format!("networks = ['10.9.0.0/24', 'fd00:9::/64']\npolicy.key = {key:?}\n");
    inventory += &(entry(&world, 1, "") + &entry(&world, 2, "endpoint = '192.168.12.2'\ntags = ['eu']"));
    inventory += "[[tunnel]]\na = 'node1'\nb = 'node2'\n";
    roll_out(&world, &inventory);
    for node in [1, 2] {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        world.start(node);
        world.until("it answers", || world.status(node).is_some());
    }
    assert_eq!(world.neap(1, "hosts"), "10.9.0.1\tnode1\nfd00:9::1\tnode1\n");
    assert!(world.neap(2, &format!("apply {policy:?}")).contains("on 2 of 2 nodes"));

    world.key(3);
    // As on an exit's client, only what has the daemon's mark may leave.
    world.run(3, "nft 'table inet only { chain out { type filter hook output priority 0; udp dport 6328 mark != 78 drop; }; }'");
    let seed = format!("[[seed]]\nendpoint = '192.168.23.2'\npublic_key = '{}'", world.key(2));
    let own = format!("name = 'node3'\npolicy_keys = ['{}']\n{}{seed}", signer.trim(), places(&world, 3, ""));
    fs::write(world.path(3, "toml"), own).unwrap();
    world.start(3);
    world.until("it waits", || world.read(3, "log").contains("waiting for a policy that lists node3"));
    world.signal(3, Signal::SIGTERM);
    assert!(world.reap(3));
    world.start(3);
    inventory += &entry(&world, 3, "transit = false");
    inventory += "[[tunnel]]\na = 'node2'\nb = 'node3'\na_endpoint = '192.168.23.2'\n";
    assert!(roll_out(&world, &inventory).contains("1 new, 1 changed, 2 unchanged"));
    assert!(world.neap(1, &format!("apply {policy:?}")).contains("on 3 of 3 nodes"));
    assert_eq!(world.neap(3, "reload").trim(), "nothing changed");
    let hosts = world.neap(3, "hosts --tag eu --domain example.net");
    assert_eq!(hosts, "10.9.0.2\tnode2.example.net node2\nfd00:9::2\tnode2.example.net node2\n");

    // Its file keeps the old name.
    inventory = inventory
        .replace("name = 'node3'", "name = 'renamed'\nid = 3")
        .replace("b = 'node3'", "b = 'renamed'");
    roll_out(&world, &inventory);
    world.neap(1, &format!("apply {policy:?}"));

    for (node, is_blank) in [(3, false), (3, true), (2, true), (1, true)] {
        world.crash(node);
        let misses_it = |other| other == node || world.status(other).is_some_and(|it| it.reachable < 2);
        world.until("the others have lost it", || (1..=3).all(misses_it));
        if is_blank {
            fs::remove_dir_all(world.path(node, "state")).unwrap();
        }
        world.start(node);
        world.until("it is back", || world.status(node).is_some_and(|it| it.reachable == 2));
        world.converge();
        if node != 2 {
            // What the other end seals with the key that the crash has lost is dropped, until they have a new one.
            let began = Instant::now();
            world.until_pinged(1, 3);
            assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
        }
        world.ping(1, 3);
    }
    assert!(world.status(3).is_some_and(|it| it.id == 3 && it.never_transit));
}

/// Host 2 is also the underlay's router. Node 1's only tunnel moves from there to node 3 while it is away.
fn calls_a_seed_inside_an_announced_network(seed: &str) {
    let mut world = World::new(3, &[]);
    let hosts = world.path(1, "hosts");
    fs::write(&hosts, "192.168.23.3 three.invalid\n").unwrap();
    fs::write(world.path(1, "prelude"), format!("mount --bind {hosts:?} /etc/hosts")).unwrap();
    world.wire(1, 2);
    world.wire(2, 3);
    world.run(1, "ip route add default via 192.168.12.2");
    world.run(2, "sysctl -w net.ipv4.ip_forward=1");
    world.run(3, "ip route add default via 192.168.23.2");
    let [key, file, out, policy] =
        ["key", "inventory", "out", "out/fleet.policy"].map(|kind| world.path(0, kind));
    world.neap(1, &format!("keygen --signing {key:?}"));
    let entry = |node, lines| {
        let [socket, state, key] = ["sock", "state", "key"].map(|kind| world.path(node, kind));
        format!(
            "[[node]]\nname = 'node{node}'\npublic_key = '{}'\n{lines}\nconfig.control_socket = {socket:?}\n\
             config.state_dir = {state:?}\nconfig.private_key_file = {key:?}\n",
            world.key(node)
        )
    };
    let third = format!("endpoint = '{seed}'\nconfig.announce = ['192.168.23.0/24']");
    let nodes = [entry(1, ""), entry(2, "endpoint = '192.168.12.2'"), entry(3, &third)];
    let roll_out = |world: &World, far: usize| {
        let tunnels = format!(
            "tunnel = [{{ a = 'node1', b = 'node{far}' }}, {{ a = 'node2', b = 'node3', b_endpoint = '192.168.23.3' }}]"
        );
        let top = format!("networks = ['10.9.0.0/24']\npolicy.key = {key:?}\n{tunnels}\n");
        fs::write(&file, top + &nodes.concat()).unwrap();
        world.neap(1, &format!("fleet {file:?} --out {out:?}"));
    };
    roll_out(&world, 2);
    for node in 1..=3 {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        world.start(node);
        world.until("it answers", || world.status(node).is_some());
    }
    world.neap(3, &format!("apply {policy:?}"));
    world.until("it has the network", || world.run(1, "ip route").contains("192.168.23.0/24 dev neap0"));
    [1, 2].into_iter().for_each(|node| world.crash(node));
    roll_out(&world, 3);
    world.try_neap(3, &format!("apply --force --wait 0 {policy:?}")).unwrap_err();
    world.start(1);
    world.until("it is back", || world.status(1).is_some_and(|it| it.reachable == 1));
}

#[test]
fn a_seed_inside_an_announced_network_stays_callable() {
    calls_a_seed_inside_an_announced_network("192.168.23.3");
}

#[test]
fn so_does_one_that_has_a_host_name() {
    calls_a_seed_inside_an_announced_network("three.invalid");
}
