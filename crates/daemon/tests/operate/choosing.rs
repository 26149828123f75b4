//! Which of several nodes gets a prefix's traffic, when one of them is killed, retired or cannot answer.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::{World, together};

/// Node 1 has tunnels to 2 and 3, which both announce the prefix. Also gives the one in use.
fn shared(prefix: &str, address: &str) -> (World, usize) {
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        world.configure(1, "accept = ['0.0.0.0/0']");
        for node in 1..=3 {
            world.add_uplink(node);
            world.keep_state(node);
        }
        [2, 3]
            .into_iter()
            .for_each(|node| world.configure(node, &format!("announce_via_default = ['{prefix}']")));
    });
    world.until("both are heard of", || world.status(1).unwrap().conflicts.shared > 0);
    let used = world.server_of(address);
    (world, used)
}

#[test]
fn a_client_keeps_an_exit_that_is_killed_and_soon_back_but_not_one_that_stays_dead() {
    let _together = together();
    let (mut world, used) = shared("0.0.0.0/0", "20.0.0.1");
    let other = 5 - used;
    world.firewall(other, "prerouting", "ip daddr 20.0.0.1 counter");
    world.neap(other, "drain --force --wait 0");
    world.until("the first is in use", || world.server_of("20.0.0.1") == used);
    let _ping = world.spawn(1, "exec ping -q -i 0.002 20.0.0.1");
    world.crash(used);
    world.until("it is missed", || world.status(1).unwrap().reachable == 1);
    world.start(used);
    world.converge();
    assert_eq!(world.counted(other), [0]);
    world.crash(used);
    let crashed = Instant::now();
    world.until("the other takes over", || world.counted(other) != [0]);
    assert!(crashed.elapsed() < Duration::from_secs(10));
}

#[test]
fn an_exit_that_is_chosen_while_its_client_starts_or_stops_is_kept_through_the_restart() {
    let _alone = crate::alone();
    let (mut world, _) = shared("0.0.0.0/0", "20.0.0.1");
    let stored = |world: &World| {
        serde_json::from_str::<Value>(&world.read(1, "state/state.json")).unwrap()["chosen"]["0.0.0.0/0"]
            .clone()
    };
    // A node that sends takes 2.5 s to stop. A slow machine may miss that time, and then has another try.
    let _ping = world.spawn(1, "exec ping -q -i 0.01 20.0.0.1");
    for _ in 0..5 {
        let used = world.server_of("20.0.0.1");
        let other = 5 - used;
        world.signal(1, Signal::SIGTERM);
        world.neap(used, "drain --force --wait 0");
        let mut why = Err(String::new());
        world.until("it has the other exit, or is gone", || {
            why = world.try_neap(1, "why --local 20.0.0.1");
            why.as_ref().map_or(true, |it| it.starts_with(&format!("node{other}")))
        });
        assert!(world.reap(1));
        world.neap(used, "undrain");
        let saved = stored(&world);
        world.start(1);
        world.converge();
        if why.is_ok() {
            assert_eq!(saved, other);
            return world.until("it still has that one", || world.server_of("20.0.0.1") == other);
        }
    }
    panic!("the client never changed its exit while it stopped");
}

#[test]
fn a_gateway_whose_way_back_drops_all_data_is_left() {
    let _together = together();
    let (world, used) = shared("10.70.0.0/24", "10.70.0.7");
    let other = 5 - used;
    world.neap(other, "drain --force --wait 0");
    world.until("the first is in use", || world.server_of("10.70.0.7") == used);
    world.firewall(1, "input", &format!("iifname to{used} meta l4proto udp @th,64,1 1 drop"));
    let _ping = world.spawn(1, &format!("exec ping -q -i 0.01 10.9.0.{used}"));
    world.until("the other is in use", || world.server_of("10.70.0.7") == other);
}

#[test]
fn a_node_whose_claims_have_ended_does_not_get_them_back_at_a_restart() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.add_uplink(2);
        world.configure(2, "announce_via_default = ['10.50.0.3/32', '10.51.0.0/24']");
        let addresses = r#"["10.50.0.3/32", "10.51.0.3/32"]"#;
        let retired = format!(
            r#"{{"prefixes": {addresses}, "addresses": {addresses}, "unreachable": true, "last_reached": 1}}"#
        );
        let state = format!(r#"{{"version": 1, "guards": {addresses}, "nodes": {{"3": {retired}}}}}"#);
        fs::create_dir_all(world.path(1, "state")).unwrap();
        fs::write(world.path(1, "state").join("state.json"), state).unwrap();
    });
    world.until("its networks are served", || world.routes_to(1, "10.51.0.0/24"));
    let routes = world.neap(1, "routes");
    assert!(!routes.contains("refused"), "{routes}");
    assert_eq!(["10.50.0.3", "10.51.0.3"].map(|address| world.server_of(address)), [2, 2]);
}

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
