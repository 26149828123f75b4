//! A node (1) has a tunnel whose far end lies in a network that the overlay has had. Its provider (2) sees what leaks.

use crate::seal::{guest, send_from};
use crate::{World, together};

/// The endpoint of node 3, its network, the provider's address there, and node 1's own address outside the overlay.
const VERSIONS: [[&str; 4]; 2] = [
    ["30.0.3.9", "30.0.3.0/24", "30.0.3.2", "30.0.1.9"],
    ["2b00:3::9", "2b00:3::/64", "2b00:3::2", "[2b00:1::9]"],
];

/// Node 1 has a guard for the network before its tunnel comes up, and node 3 announces that network.
fn around_the_peer(lines: &str, endpoint: &str, network: &str) -> World {
    let mut world = crate::exits::network(lines, endpoint);
    world.run(1, "ip rule add priority 100 lookup 78 && ip -6 rule add priority 100 lookup 78");
    world.browses_by_the_exit();
    world.reload(3, &world.read(3, "toml").replace("'0.0.0.0/0', '::/0'", &format!("'{network}'"))).unwrap();
    world.forget_withdrawn(1, "node3");
    world.until("the exit is gone", || crate::exits::SERVERS.map(|it| world.way(1, it)) == ["default"; 2]);
    world.neap(1, "reload");
    world.stop(1);
    // On a slow disk the state may still have the exit's guard.
    let _ = std::fs::remove_file(world.path(1, "state/state.json"));
    world.run(1, &format!("ip route add unreachable {network} table 6328 proto 78 metric 2000000000"));
    world.start(1);
    world.converge();
    world.until("the tunnel is known to work", || world.way(1, endpoint) != "refused");
    world
}

#[test]
fn the_network_stays_in_the_overlay_and_only_the_tunnel_and_ssh_pass_it_by() {
    let _together = together();
    for (lines, [endpoint, network, neighbour, own]) in
        ["", "table = 78"].into_iter().flat_map(|lines| VERSIONS.map(|it| (lines, it)))
    {
        let mut world = around_the_peer(lines, endpoint, network);
        let guest = guest(&world, 1);
        let _server = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
        world.firewall(2, "prerouting", "iifname to1 meta l4proto { tcp, udp } th dport 9 counter");
        let check = |world: &World, when: &str| {
            send_from(&guest, neighbour);
            let to = if neighbour.contains(':') { format!("[{neighbour}]") } else { neighbour.into() };
            let calls = format!(
                "echo | socat -u - UDP:{to}:9; socat -u TCP:{to}:9,bind={own}:23,connect-timeout=0.1 -"
            );
            world.attempt(1, &calls).unwrap_err();
            assert_eq!(world.run(3, &format!("socat -u TCP:{own}:22,connect-timeout=9 -")), "welcome\n");
            assert_eq!(world.counted(2), [0], "{network} {lines} {when}");
        };
        for when in ["at first", "after a restart"] {
            check(&world, when);
            world.until("it is in use", || {
                world.server_of(neighbour) == 3 && world.way(1, neighbour) == "overlay"
            });
            world.run(1, &format!("ping -c1 -w9 {neighbour}"));
            assert_eq!(world.counters(1).nested_drops, 0, "{network} {lines} {when}");
            world.until("it is saved", || {
                let state = serde_json::from_str(&world.read(1, "state/state.json"));
                state.is_ok_and(|it: serde_json::Value| {
                    it["reached"].to_string().contains(endpoint) && it.to_string().contains(network)
                })
            });
            world.stop(1);
            world.start(1);
            world.converge();
        }
        world.crash(3);
        world.stop(1);
        world.forget_as_at_a_boot(1);
        world.guard(1);
        check(&world, "after a boot");
        [1, 3].into_iter().for_each(|node| world.start(node));
        world.converge();
        check(&world, "in the end");
    }
}

#[test]
fn a_tunnel_that_is_bound_to_a_second_uplink_passes_it_by_too() {
    let _together = together();
    let [endpoint, network, neighbour, _] = VERSIONS[0];
    let world = around_the_peer("", endpoint, network);
    world.until("it is in use", || world.way(1, neighbour) == "overlay");
    let _router = guest(&world, 1);
    world.run(1, "ip route add default via 10.61.0.9 metric 7");
    world.until("each uplink has its router", || {
        [("", "30.0.1.2"), ("oif inner", "10.61.0.9")].iter().all(|(bound, router)| {
            world.run(1, &format!("ip route get {endpoint} mark 78 ipproto udp {bound}")).contains(router)
        })
    });
}

#[test]
fn why_says_that_the_hosts_routes_apply_to_a_network_that_holds_both_ends() {
    let _together = together();
    let world = around_the_peer("", "30.0.3.9", "30.0.0.0/22");
    world.until("it is left to the host", || world.way(1, "30.0.3.2") == "default");
    world.neap(1, "reload");
    let why = world.try_neap(1, "why 30.0.3.2").unwrap_err();
    assert!(why.contains("the host's own routes apply"), "{why}");
}

/// Whether a hub (1) with this reverse-path filter soon answers a caller (2), whose network it has from another hub (3).
fn answers_a_caller(filter: u8) -> bool {
    let _together = together();
    let mut world = World::new(3, &[(1, 3)]);
    [2, 3].into_iter().for_each(|node| world.plug(1, node));
    for (node, far, own, router) in [(1, 2, "30.0.0.1", "30.0.0.2"), (2, 1, "10.70.0.2", "30.0.0.1")] {
        world.run(
            node,
            &format!(
                "ip address add {own} dev to{far} && ip route add default via {router} dev to{far} onlink"
            ),
        );
        let endpoint = if node == 2 { "endpoint = '30.0.0.1'" } else { "" };
        let peer = format!("[[peer]]\nname = 'far'\npublic_key = '{}'\n{endpoint}\n", world.public_key(far));
        std::fs::write(world.path(node, "toml"), world.read(node, "toml") + &peer).unwrap();
    }
    world.run(2, "ip address add 30.0.0.2/24 dev to1; ip route replace 30.0.0.1 dev to1 src 10.70.0.2");
    world.run(2, "sysctl -qw net.ipv4.conf.all.arp_announce=2");
    world.run(1, &format!("sysctl -qw net.ipv4.conf.all.rp_filter={filter} net.ipv4.conf.to2.rp_filter=0"));
    world.configure(3, "announce_via_default = ['10.70.0.0/24']");
    [1, 3].into_iter().for_each(|node| world.start(node));
    world.until("the network is routed", || world.way(1, "10.70.0.2") == "overlay");
    world.start(2);
    world.firewall(1, "prerouting", "iifname to2 udp dport 6328 counter");
    let has_joined = || world.status(1).is_some_and(|it| it.reachable == 2);
    world.until("it has called often", || has_joined() || world.counted(1)[0] >= 4);
    let was_heard = world.read(1, "log").contains("calling it at 10.70.0.2 outside");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.until("a loose filter lets it join", has_joined);
    world.until("it is reached", || world.attempt(1, "ping -c1 -W1 10.9.0.2").is_ok());
    assert_eq!(world.way(1, "10.70.0.2"), "overlay");
    was_heard
}

#[test]
fn a_second_hub_answers_a_caller_whose_network_it_has_from_the_first() {
    assert!(answers_a_caller(2));
}

#[test]
#[should_panic(expected = "known issue: the filter drops the call")]
fn a_hub_with_a_strict_filter_hears_a_caller_from_a_network_that_it_routes() {
    assert!(answers_a_caller(1), "known issue: the filter drops the call");
}
