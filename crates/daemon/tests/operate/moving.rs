//! A peer's name comes to lead into a network that another node serves.

use std::fs;

use neap_api::control::PeerState;

use crate::{World, together};

/// The client (1) calls a desktop (2) by its name, and hears of the office from its gateway (3). The desktop never calls. It is the
/// client's router too, and was last heard at `old`. Its name now gives its `address` in the office.
fn moved_name(lines: &str, old: &str, address: &str) -> World {
    let mut world = World::new(3, &[(1, 3)]);
    [(1, 2), (1, 3)].into_iter().for_each(|(a, b)| world.plug(a, b));
    for (node, far) in [(1, 2), (2, 1)] {
        let script = format!(
            "set -e; sysctl -qw net.ipv4.conf.all.rp_filter=1; ip link set to{far} mtu 1500
            ip address add 30.0.0.{node}/24 dev to{far}; ip address add 2b00::{node}/64 dev to{far} nodad
            ip route add default via 30.0.0.{far}; ip route add default via 2b00::{far}"
        );
        world.run(node, &script);
    }
    world.run(2, &format!("ip address add {address} dev lo"));
    if lines.contains("table") {
        world.run(1, "for v in -4 -6; do ip $v rule add lookup 100 priority 100; done");
    }
    world.run(3, "ip address add 10.70.0.7/24 dev lo && ip address add fd70::7/64 dev lo");
    world.configure(3, "announce = ['10.70.0.0/24', 'fd70::/64']");
    world.configure(2, "accept = ['10.9.0.0/16', 'fd00:9::/64']");
    world.configure(1, lines);
    world.keep_state(1);
    for (node, far, endpoint) in [(1, 2, "endpoint = 'desktop.test'"), (2, 1, "")] {
        let peer = format!("[[peer]]\nname = 'far'\npublic_key = '{}'\n{endpoint}\n", world.public_key(far));
        fs::write(world.path(node, "toml"), world.read(node, "toml") + &peer).unwrap();
    }
    fs::create_dir(world.path(1, "state")).unwrap();
    let state =
        serde_json::json!({ "version": 1, "paths": { "far": { "remote": format!("[{old}]:6328") } } });
    fs::write(world.path(1, "state/state.json"), state.to_string()).unwrap();
    fs::write(world.path(1, "hosts"), "30.0.9.9 desktop.test\n").unwrap();
    let prelude = format!("mount --bind {:?} /etc/hosts", world.path(1, "hosts"));
    fs::write(world.path(1, "prelude"), prelude).unwrap();
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.until("the office is in use", || world.way(1, address) == "overlay");
    fs::write(world.path(1, "hosts"), format!("{address} desktop.test\n")).unwrap();
    world.crash_and_start(1);
    world.until("the name is looked up", || world.read(1, "log").contains("in another node's network"));
    world.until("the office is still in use", || world.way(1, address) == "overlay");
    world
}

fn is_up(world: &World) -> bool {
    world.peers(1).iter().any(|it| it.interface == "far" && it.state == PeerState::Up)
}

fn is_found_at(lines: &str, address: &str) {
    let _together = together();
    let mut world = moved_name(lines, "::ffff:30.0.9.9", address);
    // This is the reverse-path filter that firewalld has by default.
    world.firewall(
        1,
        "prerouting",
        "meta nfproto ipv6 udp sport 6328 fib saddr . mark . iif oif missing drop",
    );
    for protocol in ["tcp", "udp"] {
        assert_eq!(world.way(1, &format!("{address} ipproto {protocol} dport 53")), "overlay");
    }
    world.start(2);
    world.until("the desktop answers", || {
        is_up(&world) && world.attempt(1, "ping -c1 -W0.3 10.9.0.2").is_ok()
    });
    world.until("the office stays in use", || world.attempt(1, "ping -c1 -W0.3 10.70.0.7").is_ok());
    assert_eq!(world.way(1, &format!("{address} ipproto udp dport 53")), "overlay");
    world.reload(1, &world.read(1, "toml").replace("desktop.test", "30.0.0.2")).unwrap();
    world.run(2, &format!("ip address flush dev lo to {address}"));
    world.until("the bypass is gone", || {
        !world.run(1, "ip rule; ip -6 rule; ip route show table all").contains("632900000")
    });
}

#[test]
fn a_peer_that_moves_into_a_served_ipv4_network_is_called_outside_the_overlay() {
    is_found_at("", "10.70.0.3");
}

#[test]
fn a_peer_that_moves_into_a_served_ipv6_network_is_called_past_the_operators_table() {
    is_found_at("table = 100", "fd70::3");
}

#[test]
fn a_peer_that_answers_at_its_old_address_too_costs_no_network() {
    let _alone = crate::alone();
    let mut world = moved_name("", "::ffff:30.0.0.2", "10.70.0.3");
    // No call reaches the old address, so the one that is answered is in the office.
    world.firewall(2, "input", "ip daddr 30.0.0.2 udp dport 6328 @th,64,8 1 drop");
    world.start(2);
    world.until("the desktop answers", || {
        is_up(&world) && world.attempt(1, "ping -c1 -W0.3 10.9.0.2").is_ok()
    });
    world.run(1, "ping -c8 -i0.25 -w10 10.70.0.7");
    assert!(is_up(&world) && !world.neap(1, "routes").contains("refused"));
}

#[test]
fn udp_from_an_announced_address_stays_in_the_overlay_while_a_peer_is_called_outside_it() {
    let _together = together();
    let mut world = moved_name("announce = ['fd60:0:1::/64']", "::ffff:30.0.9.9", "fd70::3");
    world.raise_lan(1);
    world.crash_and_start(1);
    let way = |from| world.way(1, &format!("fd70::3 from {from} ipproto udp sport 5353 dport 5353"));
    world.until("the calls have their rules", || world.way(1, "fd70::3 ipproto udp mark 78") == "default");
    world.until("the office is in use", || way("fd00:9::1") == "overlay");
    assert_eq!([way("fd60:0:1::1"), way("2b00::1")], ["overlay"; 2]);
}

#[test]
fn an_ipv6_reverse_path_filter_passes_a_moved_peers_answers_to_an_announced_address() {
    is_found_at("announce = ['2b00::/64']", "fd70::3");
}

#[test]
fn it_passes_them_also_after_a_flush_of_the_firewall() {
    let _together = together();
    let world = moved_name("", "::ffff:30.0.9.9", "fd70::3");
    world.until("the calls have their rules", || world.way(1, "fd70::3 ipproto udp mark 78") == "default");
    world.neap(1, "reload");
    world.pause(1);
    let dropped = ["true", "nft flush ruleset"].map(|change| {
        world.run(1, change);
        world.firewall(
            1,
            "prerouting",
            "udp sport 6328 counter fib saddr . mark . iif oif missing counter drop",
        );
        world.run(2, "echo | socat -u - 'UDP:[2b00::1]:6328,bind=[fd70::3]:6328'");
        world.until("it has come", || world.counted(1)[0] > 0);
        world.counted(1)[1]
    });
    assert_eq!(dropped, [0, 0]);
}
