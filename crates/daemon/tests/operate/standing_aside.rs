//! Nodes that keep traffic away: never transit, drained, or with a second provider to fall back on.

use std::fs;

use neap_api::control::flows::Flows;
use neap_api::control::{Explanation, PeerState};

use crate::{Load, Process, SQUARE, World, alone, together};

fn with_no_transit_at_1(nodes: usize, tunnels: &[(usize, usize)]) -> World {
    World::prepared(nodes, tunnels, |world| {
        world.configure(1, "transit = false");
    })
}

/// Twelve flows that together overfill a tunnel of 10 Mbit/s.
fn flood(world: &World, from: usize, to: usize) -> [Process; 2] {
    // Datagrams of an earlier flood would confuse a server on the same port.
    world.iperf3(from, to, &format!("10.9.0.{to}"), 5200 + from as u16, "-u -b 1M -P 12 -l 1000 -t 90")
}

fn detoured_by(world: &World, node: usize) -> Vec<String> {
    let flows: Flows = serde_json::from_str(&world.neap(node, "flows --json")).unwrap();
    flows.own.listed.into_iter().filter_map(|flow| flow.detour).flatten().collect()
}

#[test]
fn a_node_without_transit_is_no_last_resort_and_keeps_its_own_traffic() {
    let _together = together();
    let world = with_no_transit_at_1(4, &SQUARE);
    world.neap(3, "drain --force --wait 0");
    world
        .until("the drained way is used", || world.neap(2, "why node4").contains("in use, as a last resort"));
    world.ping(2, 4);
    world.run(2, "ip link delete to3");
    world.until("2 is cut off from 4", || {
        world.neap(2, "why node4").contains("no neighbour that is up has a route")
    });
    world.until("1 reaches all", || {
        world.status(1).unwrap().reachable == 3 && world.attempt(3, "ping -c1 -W1 10.9.0.1").is_ok()
    });
    (2..=4).for_each(|node| world.ping(1, node));
    assert!(world.attempt(2, "ping -c1 -W1 10.9.0.4").is_err());
    let data = world.counters(1);
    assert_eq!((data.relayed, data.no_transit_drops), (0, 0));
    assert!(world.neap(1, "status").contains("never: transit = false"));
    let export = world.path(4, "scenario");
    world.neap(4, &format!("map --scenario {export:?}"));
    let nodes = neap_scenario::file::ScenarioFile::read(&export).unwrap().nodes;
    let flags = nodes.iter().map(|node| (node.name.as_str(), node.transit, node.drained));
    assert!(
        flags.eq([("node1", Some(false), None), ("node3", None, Some(true)), ("node4", None, None)]),
        "{nodes:?}"
    );
    let refusal = world.reload(1, &world.read(1, "toml").replace("transit = false", "")).unwrap_err();
    assert!(refusal.contains("transit cannot change"), "{refusal}");
}

#[test]
fn a_node_without_transit_is_on_no_detour_but_takes_its_own() {
    let _alone = alone();
    let world = with_no_transit_at_1(5, &[(2, 3), (2, 1), (1, 3), (2, 4), (4, 5), (5, 3)]);
    world.route_without(2, "to4");
    let narrow = "tc qdisc add dev to3 root tbf rate 10mbit burst 5kb latency 50ms";
    world.run(2, narrow);
    let flows = flood(&world, 2, 3);
    world.until("2 takes the long way round", || detoured_by(&world, 2).contains(&"node5".into()));
    let data = world.counters(1);
    assert_eq!((data.relayed, data.no_transit_drops), (0, 0));
    drop(flows);
    world.run(1, narrow);
    let _flows = flood(&world, 1, 3);
    // Its two ways are about equally long, so either may be the vector's and the other the detour.
    world.until("1 takes a detour", || !detoured_by(&world, 1).is_empty());
}

#[test]
fn a_drain_gives_up_a_shared_prefix_without_loss_and_only_while_another_node_serves_it() {
    let _alone = alone();
    let mut world = World::chain(3);
    let plain = world.read(2, "toml").replace("['10.", "['10.7.7.7', '10.");
    let served_by = |world: &World, node: u16| {
        let delivered = || world.status(node.into()).unwrap().counters.data.delivered;
        world.until(&format!("node {node} serves it"), || {
            let why = world.try_neap(1, "why --json --local 10.7.7.7");
            let before = delivered();
            why.is_ok_and(|why| serde_json::from_str::<Explanation>(&why).unwrap().id == node)
                && world.attempt(1, "ping -c1 -W1 10.7.7.7").is_ok()
                && delivered() > before
        });
    };
    world.reload(2, &plain).unwrap();
    served_by(&world, 2);
    world.reload(3, &world.read(3, "toml").replace("['10.", "['10.7.7.7', '10.")).unwrap();
    world.until("both are shown", || world.neap(1, "why 10.7.7.7").contains("So does node"));
    let load = Load::start(&world, 1, "10.7.7.7");
    world.neap(3, "drain --wait 0");
    served_by(&world, 2);
    world.neap(3, "undrain");
    assert_eq!(world.reload(2, &format!("drained = true\n{plain}")).unwrap().trim(), "changed drained");
    served_by(&world, 3);
    assert!(world.neap(1, "why 10.7.7.7").contains("away, and drained"));
    assert!(world.try_neap(2, "undrain").unwrap_err().contains("`drained = true`"));
    world.ping(1, 2);
    load.assert_nothing_lost();
    drop(load);

    world.crash_and_start(2);
    assert!(world.status(2).unwrap().drained);
    served_by(&world, 3);
    world.crash(3);
    served_by(&world, 2);
    world.reload(2, &plain).unwrap();
    assert!(!world.status(2).unwrap().drained);
}

/// The first block of that kind in the guide.
fn guide(kind: &str) -> &'static str {
    let text = include_str!("../../../../docs/guide/underlay.md");
    text.split(&format!("```{kind}\n")).nth(1).unwrap().split("```").next().unwrap()
}

#[test]
fn the_guides_firewall_passes_a_tunnel_that_is_an_interface() {
    let _together = together();
    let mut world = World::new(2, &[(1, 2)]);
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("to2", "wg-2")).unwrap();
    fs::write(world.path(1, "nft"), guide("nft")).unwrap();
    world.run(1, &format!("nft -f {:?}", world.path(1, "nft")));
    world.plug_named((1, "wg-2"), (2, "to1"));
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    world.ping(2, 1);
}

#[test]
fn the_guides_host_behind_its_firewall_outlasts_either_provider() {
    let _together = together();
    let mut world = World::new(3, &[]);
    for (node, device, far, network) in [
        (1, "eth0", "isp-a", "192.0.2"),
        (1, "eth1", "isp-b", "198.51.100"),
        (2, "eth0", "isp-c", "203.0.113"),
    ] {
        world.plug_named((node, device), (3, far));
        world.run(node, &format!("ip address add {network}.1/24 dev {device}"));
        world.run(
            3,
            &format!("ip address add {network}.254/24 dev {far}; sysctl net.ipv4.conf.{far}.rp_filter=1"),
        );
    }
    world.run(3, "sysctl net.ipv4.ip_forward=1");
    world.run(1, &format!("set -e; ip route add default via 192.0.2.254\n{}", guide("sh")));
    world.run(2, "ip route add default via 203.0.113.254");
    let mut inventory = guide("toml").to_owned();
    for (node, mark) in [(1, "FRA_KEY\""), (2, "LON_KEY\"")] {
        fs::write(world.path(node, "nft"), guide("nft")).unwrap();
        world.run(node, &format!("nft -f {:?}", world.path(node, "nft")));
        let [file, socket] = ["key", "sock"].map(|kind| world.path(node, kind));
        let key = world.neap(node, &format!("keygen {file:?}"));
        let paths = format!("config = {{ private_key_file = {file:?}, control_socket = {socket:?} }}");
        inventory = inventory.replace(mark, &format!("{}\"\n{paths}", key.trim()));
    }
    let [file, out] = ["inventory", "out"].map(|kind| world.path(3, kind));
    fs::write(&file, inventory).unwrap();
    world.neap(3, &format!("fleet {file:?} --out {out:?}"));
    for (node, name) in [(1, "fra-01.toml"), (2, "lon-01.toml")] {
        fs::copy(out.join(name), world.path(node, "toml")).unwrap();
        world.start(node);
    }
    let up = |names: &[&str]| {
        world.until(&format!("{names:?} are up, and carry pings"), || {
            let up = world.peers(1).into_iter().filter(|peer| peer.state == PeerState::Up);
            up.map(|peer| peer.interface).eq(names.iter().copied())
                && world.attempt(2, "ping -c1 -W1 10.126.0.1").is_ok()
        });
    };
    for (provider, other) in [("isp-a", "lon-01-two"), ("isp-b", "lon-01-one")] {
        up(&["lon-01-one", "lon-01-two"]);
        world.run(3, &format!("ip link set {provider} down"));
        up(&[other]);
        world.run(3, &format!("ip link set {provider} up"));
    }
}
