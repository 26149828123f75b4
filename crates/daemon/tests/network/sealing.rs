//! A fleet that seals from end to end. `crates/node` tests what a relay and a change of policy can do in virtual time.

use std::collections::BTreeSet;
use std::fs;

use nix::sys::signal::Signal;

use crate::world::World;

/// The first tunnel is Neap's own, and the second an interface, which shows all that the relay can see.
#[test]
fn a_relay_sees_no_payload_and_either_end_restarts_without_loss_and_returns_with_an_empty_disk() {
    let mut world = World::new(3, &[]);
    world.wire(1, 2);
    world.plug(2, 3);
    let [key, file, out, policy] =
        ["key", "inventory", "out", "out/fleet.policy"].map(|kind| world.path(0, kind));
    world.neap(1, &format!("keygen --signing {key:?}"));
    let mut inventory = format!(
        "networks = ['10.9.0.0/24', 'fd00:9::/64']\npolicy = {{ key = {key:?}, sealed = true }}\n\
         tunnel = [{{ a = 'node1', b = 'node2' }}, {{ a = 'node2', b = 'node3', interface = 'to{{id}}' }}]\n"
    );
    let anycast = "config.addresses = ['10.9.1.1/32']";
    for (node, lines) in [(1, ""), (2, &format!("endpoint = '192.168.12.2'\n{anycast}")), (3, anycast)] {
        let [socket, state, key] = ["sock", "state", "key"].map(|kind| world.path(node, kind));
        inventory += &format!(
            "[[node]]\nname = 'node{node}'\npublic_key = '{}'\n{lines}\nconfig.control_socket = {socket:?}\n\
             config.state_dir = {state:?}\nconfig.private_key_file = {key:?}\n",
            world.key(node)
        );
    }
    fs::write(&file, inventory).unwrap();
    world.neap(1, &format!("fleet {file:?} --out {out:?}"));
    for node in 1..=3 {
        fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
        world.start(node);
        world.until("it answers", || world.status(node).is_some());
    }
    assert!(world.neap(1, "status").contains("Nothing can be sealed"));
    world.until("all are heard", || world.status(2).is_some_and(|it| it.reachable == 2));
    assert!(world.neap(2, &format!("apply {policy:?}")).contains("seals from end to end"));
    world.converge();

    // The pings are full of one byte, which is looked for in the middle of each large datagram.
    let (large, pattern) = ("iifname to2 udp length 500-700", "@th,2400,64 0x5a5a5a5a5a5a5a5a");
    world.firewall(3, "input", &format!("{large} counter; {large} {pattern} counter"));
    world.run(1, "ping -c5 -i0.05 -W10 -s500 -p5a 10.9.0.3");
    assert!(matches!(world.counted(3)[..], [all, 0] if all >= 5), "{:?}", world.counted(3));
    assert!(world.neap(1, "status").contains("sealed; sessions: 1"));
    assert!(world.neap(1, "why node3").contains("sealed from end to end, with a key"));
    let why = world.neap(1, "why --local 10.9.1.1");
    assert!(why.contains("It announces 10.9.1.1/32.\nSo does node"), "{why}");

    let log = world.path(1, "pings");
    let pings = world.spawn(1, &format!("exec stdbuf -oL ping -i0.02 10.9.0.3 >{log:?}"));
    let answered = |world: &World| -> BTreeSet<usize> {
        let (text, number) = (world.read(1, "pings"), |it: &str| it.split_once(" ttl")?.0.parse().ok());
        text.split("icmp_seq=").filter_map(number).collect()
    };
    world.until("they flow", || !answered(&world).is_empty());
    for node in [3, 1] {
        world.signal(node, Signal::SIGTERM);
        assert!(world.reap(node));
        world.start(node);
        let before = answered(&world).len();
        world.until("they flow again", || answered(&world).len() > before + 20);
    }
    let last = *answered(&world).last().unwrap();
    world.until("none is missing", || answered(&world).range(..=last).count() == last);
    drop(pings);

    for node in [3, 1] {
        world.crash(node);
        fs::remove_dir_all(world.path(node, "state")).unwrap();
        world.start(node);
        world.until("a ping is answered", || world.attempt(1, "ping -c1 -W1 fd00:9::3").is_ok());
    }
}
