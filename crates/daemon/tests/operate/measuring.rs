//! `neap measure` and the map give what a tunnel has been shown to carry, and never a mere belief.

use std::fs;

use serde_json::Value;

use crate::{World, alone};

fn shape(world: &World, mbit: u32) {
    world.run(1, &format!("tc qdisc replace dev to2 root tbf rate {mbit}mbit burst 2kb latency 100ms"));
}

/// The capacity from node 1 in a list of tunnels, or zero if it is not known.
fn capacity(tunnels: &Value) -> f64 {
    let out = tunnels.as_array().unwrap().iter().find(|it| it["from"] == "node1").unwrap();
    out["capacity_mbit"].as_f64().unwrap_or(0.0)
}

fn ask(world: &World, command: &str) -> Value {
    serde_json::from_str(&world.neap(1, command)).unwrap()
}

#[test]
fn a_hint_is_given_as_no_measurement() {
    let _alone = alone();
    let world = World::prepared(2, &[(1, 2)], |world| {
        shape(world, 4);
        let file = world.path(1, "toml");
        let text = fs::read_to_string(&file).unwrap();
        assert!(text.contains("[[peer]]\n"), "{text}");
        fs::write(&file, text.replace("[[peer]]\n", "[[peer]]\nbandwidth = \"1 Gbit/s\"\n")).unwrap();
    });
    let map = ask(&world, "map --json");
    assert!(capacity(&map["tunnels"]) < 8.0, "{map}");
    let found = ask(&world, "measure node2 --up-to 50 --json");
    assert!((1.0..8.0).contains(&capacity(&found)), "{found}");
}

#[test]
fn a_line_that_has_slowed_is_measured_anew() {
    let _alone = alone();
    let world = World::prepared(2, &[(1, 2)], |_| {});
    let found = ask(&world, "measure node2 --up-to 20 --json");
    assert!(capacity(&found) >= 20.0, "{found}");
    shape(&world, 4);
    let found = ask(&world, "measure node2 --up-to 20 --json");
    assert!((1.0..8.0).contains(&capacity(&found)), "{found}");
}
