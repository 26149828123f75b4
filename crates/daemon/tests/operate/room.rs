//! A drain finds out first whether its traffic fits elsewhere, and any tunnel can be measured on demand.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use neap_scenario::file::ScenarioFile;
use serde_json::{Value, json};

use crate::{Process, World, alone};

/// Node 2 joins 1 and 4, and so does the way round by 3 and 5. That has carried nothing, and is not known to carry anything.
fn ring(prepare: impl FnOnce(&World)) -> World {
    World::prepared(5, &[(1, 2), (2, 4), (1, 3), (3, 5), (5, 4)], prepare)
}

/// The same with 5 ms between 5 and 4. Without that the two ways differ by less than the noise, and traffic may leave
/// node 2 by itself. The delay lasts as long as the second result.
fn ring_with_longer_way_round(prepare: impl FnOnce(&World)) -> (World, Arc<AtomicU64>) {
    let plain = [(1, 2), (2, 4), (1, 3), (3, 5)];
    let mut world = World::new(5, &plain);
    plain.into_iter().for_each(|(a, b)| world.plug(a, b));
    let line = world.plug_delayed(5, 4, 5);
    prepare(&world);
    (1..=5).for_each(|node| world.start(node));
    world.converge();
    (world, line)
}

fn narrow(world: &World, from: usize, to: usize, mbit: u32) {
    world.run(from, &format!("tc qdisc add dev to{to} root tbf rate {mbit}mbit burst 2kb latency 100ms"));
}

/// Ten flows of 1 Mbit/s between the two ends, by node 2 however noisy the delays are.
fn traffic(world: &World, from: usize, to: usize) -> [Process; 2] {
    world.neap(3, "drain --wait 0");
    world.until("the way is by 2", || {
        world.neap(from, &format!("why node{to}")).contains("All traffic, by to2")
    });
    let flows = world.iperf3(from, to, &format!("10.9.0.{to}"), 5201, "-u -b 1M -P 10 -l 1100 -t 90");
    world.until("it flows", || world.counters(2).relayed > 2_000);
    world.neap(3, "undrain");
    flows
}

/// The first figure after these words.
#[track_caller]
fn figure(text: &str, words: &str) -> f64 {
    let rest = text.split_once(words).unwrap_or_else(|| panic!("{text}")).1;
    rest.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_drain_that_fits_on_idle_tunnels_goes_ahead_and_asking_changes_nothing() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|world| narrow(world, 3, 5, 30));
    world.run(1, "tc qdisc add dev to3 root tbf rate 40mbit burst 2kb latency 100ms");
    let _flows = traffic(&world, 1, 4);
    assert!(world.neap(2, "drain --check").contains("would fit elsewhere"));
    assert!(!world.status(2).unwrap().drained);
    assert!(world.neap(2, "drain").contains("drained; the last packet"));
    let before = world.counters(5).relayed;
    world.until("the way round carries it", || world.counters(5).relayed > before + 1_000);
}

#[test]
fn a_drain_that_meets_a_policer_is_undone() {
    let _alone = alone();
    let (world, _line) = ring_with_longer_way_round(|world| world.let_firewall_see_transit(5));
    world.firewall(5, "input", "iifname to3 limit rate over 900 kbytes/second burst 100 kbytes drop");
    let _flows = traffic(&world, 1, 4);
    let refusal = world.try_neap(2, "drain").unwrap_err();
    assert!(figure(&refusal, "node3 > node5 is short by ") > 1.0, "{refusal}");
    assert!(!world.status(2).unwrap().drained);
}

#[test]
fn any_tunnel_or_all_that_a_sweep_rests_on_is_measured_with_little_test_traffic() {
    let _alone = alone();
    let world = ring(|world| {
        narrow(world, 3, 5, 4);
        narrow(world, 5, 4, 8);
    });
    let sent = || {
        let shown: Value = serde_json::from_str(&world.run(3, "ip -s -j link show to5")).unwrap();
        shown[0]["stats64"]["tx"]["bytes"].as_u64().unwrap()
    };
    let before = sent();
    let found: Value = serde_json::from_str(&world.neap(2, "measure node3 NODE5 --up-to 50 --json")).unwrap();
    let capacity = |way: usize| found[way]["capacity_mbit"].as_f64().unwrap();
    assert!(
        found[0]["measured"] == true && (3.0..6.0).contains(&capacity(0)) && capacity(1) >= 50.0,
        "{found}"
    );
    assert!(sent() - before < 500_000, "a second of the tunnel's rate: {}", sent() - before);
    assert!(world.neap(2, "measure to4 --up-to 5").contains("node4  node2"));
    assert!(world.try_neap(2, "measure node1 node5").unwrap_err().contains("no tunnel between them"));

    let [sweep, scenario] = ["sweep", "scenario"].map(|kind| world.path(2, kind));
    let guess = |from, to| json!({"guesses": [{"from": from, "to": to, "mbit": 20}]});
    fs::write(&sweep, json!([guess("node5", "node4"), guess("node1", "node3")]).to_string()).unwrap();
    world.neap(2, &format!("measure --sweep {sweep:?}"));
    world.neap(2, &format!("map --scenario {scenario:?}"));
    let tunnels = ScenarioFile::read(&scenario).unwrap().tunnels;
    let tunnel = |a: &str, b: &str| tunnels.iter().find(|it| it.a == a && it.b == b).unwrap();
    let (narrow, wide) = (tunnel("node4", "node5"), tunnel("node1", "node3"));
    assert!(narrow.seen_mbit.unwrap()[1].is_none(), "{narrow:?}");
    assert!((6.0..12.0).contains(&narrow.rate_back_mbit.unwrap_or(narrow.rate_mbit)), "{narrow:?}");
    assert!(wide.seen_mbit.unwrap()[0].unwrap_or(wide.rate_mbit) >= 20.0, "{wide:?}");
    fs::write(&sweep, "[{}]").unwrap();
    assert!(world.try_neap(2, &format!("measure --sweep {sweep:?}")).unwrap_err().contains("is not what"));
}
