//! Other nodes' prefixes are saved as they come, and guarded from the next boot.

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::{World, together};

#[test]
fn guards_stand_from_the_boot_without_the_private_key() {
    let _together = together();
    let mut world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.add_uplink(1);
    });
    world.until("it is saved", || world.read(1, "state/state.json").contains("10.9.0.2/32"));
    world.crash(1);
    world.run(1, "ip link delete neap0; ip route flush proto 78 table all");
    world.configure(1, "private_key_file = 'on-a-later-volume'");
    world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    assert_eq!(world.way(1, "10.9.0.2"), "refused");
}

#[test]
fn the_state_of_a_running_daemon_says_when_each_node_was_reachable_and_has_a_new_network_at_once() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.add_uplink(2);
    });
    let stored = || serde_json::from_str::<Value>(&world.read(1, "state/state.json")).unwrap_or_default();
    let config = world.read(2, "toml");
    let began = Instant::now();
    for network in (1..=6).map(|number| format!("10.70.{number}.0/24")) {
        world.reload(2, &format!("announce_via_default = ['{network}']\n{config}")).unwrap();
        world.until("it is saved", || stored()["nodes"]["2"]["prefixes"].to_string().contains(&network));
    }
    assert!(began.elapsed() < Duration::from_secs(15), "each waited for the sweep of the routes");
    world.until("it has a time", || stored()["nodes"]["2"]["last_reached"].is_u64());
}
