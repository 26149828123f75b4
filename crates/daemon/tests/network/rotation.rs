//! Changing a node's key while its traffic flows.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::world::World;

impl World {
    fn edit(&self, node: usize, old: &str, new: &str) {
        fs::write(self.path(node, "toml"), self.read(node, "toml").replace(old, new)).unwrap();
        self.reload(node);
    }

    /// Makes the node's next key, and has its peer accept both. Gives the two public keys.
    fn prepare_rotation(&self, node: usize) -> [String; 2] {
        let old = self.key(node);
        let new = self.neap(node, &format!("keygen {:?}", self.path(node, "next"))).trim().to_owned();
        self.edit(3 - node, &old, &format!("{old}'\nnext_public_key = '{new}"));
        [old, new]
    }

    fn replace_key(&self, node: usize) {
        fs::rename(self.path(node, "next"), self.path(node, "key")).unwrap();
    }

    fn until_known_as(&self, node: usize, key: &str) {
        self.until("the new key is in use", || self.encryption(3 - node).public_key == key);
    }
}

#[test]
fn both_ends_rotate_their_keys_without_losing_a_packet() {
    let world = World::pair("rekey_seconds = 2");
    let mut ping = world.spawn(1, &format!("exec ping -i0.005 10.9.0.2 >{:?}", world.path(1, "ping")));
    let keys = [1, 2].map(|node| world.prepare_rotation(node));
    for (node, [_, new]) in (1..).zip(&keys) {
        world.replace_key(node);
        assert!(world.reload(node).contains("changed the private key"));
        world.until_known_as(node, new);
    }
    for (node, [old, _]) in (1..).zip(&keys) {
        world.edit(3 - node, &format!("public_key = '{old}'\nnext_"), "");
    }
    let handshakes = world.encryption(1).handshakes;
    world.until("the new keys renew their session", || world.encryption(1).handshakes > handshakes);
    kill(Pid::from_raw(ping.0.id() as i32), Signal::SIGINT).unwrap();
    ping.0.wait().unwrap();
    let report = world.read(1, "ping");
    let number = |line: &str| line.split_once("icmp_seq=")?.1.split_once(" ttl")?.0.parse().ok();
    let answered: Vec<usize> = report.lines().filter_map(number).collect();
    assert!(answered.len() > 10 && answered.iter().copied().eq(1..=answered.len()), "{answered:?}");
    assert_eq!([world.downs(1), world.downs(2)].concat(), [""; 0]);
}

#[test]
fn the_old_key_may_be_withdrawn_before_the_new_one_has_taken_over() {
    let world = World::pair("");
    for _ in 0..3 {
        let [old, new] = world.prepare_rotation(2);
        // No handshake message reaches node 1 while this rule stands.
        world.firewall(1, "input", "udp dport 6328 @th,64,8 < 4 drop");
        world.replace_key(2);
        world.reload(2);
        world.edit(1, &format!("public_key = '{old}'\nnext_"), "");
        world.answers_every_ping(1, 2, 20, 57, "-q -i0.01");
        assert_eq!(world.encryption(1).public_key, old);
        world.run(1, "nft delete table inet t");
        world.until_known_as(2, &new);
    }
    world.answers_every_ping(1, 2, 20, 57, "-q -i0.01");
    assert_eq!([world.downs(1), world.downs(2)].concat(), [""; 0]);
}

#[test]
fn either_key_serves_after_a_restart_until_one_is_withdrawn() {
    let mut world = World::pair("");
    let [old, new] = world.prepare_rotation(2);
    let former = world.read(2, "key");
    // Only node 1 can call, so it must try both keys.
    world.edit(2, "endpoint = '192.168.12.1'", "");
    world.crash(2);
    world.replace_key(2);
    world.start(2);
    world.until_known_as(2, &new);
    world.until_pinged(1, 2);

    fs::write(world.path(2, "key"), former).unwrap();
    world.reload(2);
    world.until_known_as(2, &old);
    world.edit(1, &format!("public_key = '{old}'\nnext_"), "");
    world.until("the old key is cut off", || world.status(1).unwrap().peers_up == 0);
    world.until("it is named", || world.read(1, "log").contains(&format!("calls with the key {old}")));
}
