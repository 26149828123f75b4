//! Removing a peer at an awkward moment.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use neap_api::control::PeerState;
use nix::sys::signal::Signal;

use crate::{World, together};

#[test]
fn a_reload_may_remove_a_peer_whose_tunnel_changed_in_the_same_turn() {
    let _together = together();
    let mut world = World::running(3, &[(1, 2), (2, 3)]);
    let without_3 = world.read(2, "toml").replace("[[peer]]\ninterface = 'to3'\n", "");
    let _traffic = world.spawn(3, "exec ping -q -i 0.01 10.9.0.2");
    // A node that has just started is given more time to answer, and its tunnels would not be suspended.
    sleep(Duration::from_secs(9));
    // Node 3 stops hearing node 2 and says so. Node 2 reads that together with the signal.
    world.pause(2);
    fs::write(world.path(2, "toml"), without_3).unwrap();
    world.signal(2, Signal::SIGHUP);
    world.until("node 3 misses node 2", || world.peers(3)[0].state != PeerState::Up);
    world.signal(2, Signal::SIGCONT);
    world.until("the peer is gone", || world.peers(2).len() == 1);
    world.signal(2, Signal::SIGTERM);
    assert!(world.reap(2));
}
