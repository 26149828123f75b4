//! Hosts with several addresses, or with several ways out.

use std::fs;

use neap_api::control::PeerState;
use nix::sys::signal::Signal;

use crate::world::World;

impl World {
    fn befriend_from(&self, node: usize, peer: usize, endpoint: Option<&str>, bind: &str) {
        self.befriend(node, peer, endpoint);
        fs::write(self.path(node, "toml"), format!("{}bind = '{bind}'\n", self.read(node, "toml"))).unwrap();
    }

    /// Waits until each of the node's tunnels is up at its address.
    fn until_up_at(&self, node: usize, addresses: &[&str]) {
        self.until(&format!("the tunnels are up at {addresses:?}"), || {
            let up = self.peers(node).into_iter().filter(|it| it.state == PeerState::Up);
            up.filter_map(|it| Some(it.encryption?.endpoint?.ip().to_string())).eq(addresses.iter().copied())
        });
    }
}

#[test]
fn a_second_tunnel_whose_endpoint_is_outdated_comes_up_and_outlasts_a_restart() {
    let mut world = World::routed();
    world.run(1, "ip address add 192.168.12.7/24 dev to2");
    for (listed, real) in [(1, 1), (6, 7)] {
        world.befriend_from(1, 3, Some("192.168.23.3"), &format!("192.168.12.{real}"));
        world.befriend(3, 1, Some(&format!("192.168.12.{listed}")));
    }
    let state = world.path(3, "state").display().to_string();
    fs::write(world.path(3, "toml"), world.read(3, "toml").replace("/dev/null/unwritable", &state)).unwrap();
    world.start(1);
    for _ in 0..2 {
        world.start(3);
        world.until_up_at(3, &["192.168.12.1", "192.168.12.7"]);
        world.signal(3, Signal::SIGTERM);
        assert!(world.reap(3));
        fs::rename(world.path(3, "log"), world.path(3, "last")).unwrap();
    }
    assert!(
        !world.read(3, "last").contains("calls with the key"),
        "the next daemon did not know the address"
    );
}
