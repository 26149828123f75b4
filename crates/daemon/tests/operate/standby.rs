//! What a gateway or an anycast node does with its own traffic when it loses what another node has too.

use std::net::UdpSocket;

use nix::sys::signal::Signal;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::seal::{Wire, guest, send_from};
use crate::{World, together};

const LAN: &str = "announce = ['10.60.1.0/24', 'fd60:0:1::/64']";

#[test]
fn a_gateway_without_carrier_reaches_a_single_address_by_its_standby() {
    let _together = together();
    let addresses = ["10.53.0.1", "fd53::1"];
    let world = gateways(3, &format!("announce = {addresses:?}"));
    for node in [2, 3] {
        world.run(node, "ip route add 10.53.0.1 via 10.60.1.7 && ip route add fd53::1 via fd60:0:1::7");
        world.neap(node, "reload");
    }
    let ways = |world: &World| addresses.map(|it| world.way(2, it));
    world.run(2, "ip link set far down");
    world.until("the standby is used", || ways(&world) == ["overlay"; 2]);
    world.run(2, "ip link set far up");
    world.until("the port is used again", || ways(&world) == ["default"; 2]);
}

#[test]
fn a_gateway_without_carrier_does_not_send_to_its_standby_from_a_shared_address() {
    let _together = together();
    let mut world = gateways(3, LAN);
    for node in [1, 2] {
        let config = world.read(node, "toml").replace("addresses = [", "addresses = ['10.53.0.1', ");
        std::fs::write(world.path(node, "toml"), config).unwrap();
        world.crash(node);
        // The kernel's own choice is the device's first address.
        world.run(node, "ip -4 address flush dev neap0");
        world.start(node);
    }
    world.converge();
    world.run(2, "ip link set far down");
    world.until("the standby is used", || world.is_served_by(2, "node3"));
    let has_source = |source| world.run(2, "ip route get 10.60.1.9").contains(&format!("src {source} "));
    world.until("its own address is the source", || has_source("10.9.0.2"));
    world.reload(2, &world.read(2, "toml").replace("'10.9.0.2', ", "")).unwrap();
    assert!(has_source("10.53.0.1"));
}

#[test]
fn a_restart_of_a_gateway_whose_lan_is_down_refuses_nothing_that_goes_to_its_standby() {
    let _together = together();
    let mut world = gateways(3, LAN);
    world.run(2, "ip link set lan down");
    world.until("the standby is used", || world.is_served_by(2, "node3"));
    world.signal(2, Signal::SIGTERM);
    world.reap(2);
    world.start(2);
    world.until("it is used again", || {
        assert_eq!(LAN_HOSTS.map(|it| world.way(2, it)), ["overlay"; 2]);
        world.is_served_by(2, "node3")
    });
}

#[test]
fn what_a_host_loses_takes_no_uplink_before_another_node_takes_it_over() {
    let _together = together();
    let anycast = ["10.53.0.1", "fd53::1"];
    let list = "for it in 10.53.0.1 fd53::1; do ip address add $it dev lo && ip route add $it dev lo table 100; done";
    for table in ["", "table = 78"] {
        let world = gateways(3, &format!("{LAN}\nannounce_table = 100\n{table}"));
        world.raise_lan(1);
        for node in [2, 3] {
            world.run(node, &format!("{list}; ip rule add lookup 78 && ip -6 rule add lookup 78"));
            world
                .reload(
                    node,
                    &world.read(node, "toml").replace("addresses = [", "addresses = ['10.54.0.1', "),
                )
                .unwrap();
        }
        let is_guarded = |node, prefixes: &[&str]| {
            let guards = world.run(node, "ip route show type unreachable; ip -6 route show type unreachable");
            prefixes.iter().all(|it| guards.contains(it))
        };
        world.until("the guards stand", || {
            is_guarded(2, &["10.53.0.1", "fd53::1", "10.54.0.1", "10.60.1.0/24", "fd60:0:1::/64"])
                && is_guarded(1, &["10.60.1.0/24"])
        });
        assert!(world.run(2, "ip route get 10.60.1.9").contains("dev lan"));

        let lost = [&anycast[..], &LAN_HOSTS, &["10.54.0.1"]].concat();
        let _floods = (world.flood(2, lost.clone()), world.flood(1, LAN_HOSTS));
        world.run(2, "for it in 10.53.0.1/32 fd53::1/128; do ip route delete $it table 100; ip address delete $it dev lo; done");
        world.run(2, "ip link set lan down");
        world.run(1, "ip link set lan down");
        world.reload(2, &world.read(2, "toml").replace("'10.54.0.1', ", "")).unwrap();
        world.until("the other node is used", || {
            lost.iter().all(|it| world.way(2, it) == "overlay")
                && LAN_HOSTS.map(|it| world.way(1, it)) == ["overlay"; 2]
        });
        assert_eq!([world.leaked(1), world.leaked(2)], [0, 0], "{table}");
        assert!(!world.run(2, "ip route; ip -6 route").contains("2000000002"));
    }
}

#[test]
fn what_a_host_does_not_have_yet_at_a_boot_is_refused() {
    let _together = together();
    let mut world = gateways(3, LAN);
    world.until("the guards are saved", || {
        let state = serde_json::from_str::<serde_json::Value>(&world.read(2, "state/state.json"));
        state.is_ok_and(|it| it["backed"].as_array().is_some_and(|it| it.len() == 2))
    });
    world.crash(2);
    world.run(2, "ip link delete lan");
    world.forget_as_at_a_boot(2);
    world.guard(2);
    assert_eq!(
        [LAN_HOSTS, ["10.9.0.2", "fd00:9::2"]].map(|it| it.map(|it| world.way(2, it))),
        [["refused"; 2]; 2]
    );
    world.raise_lan(2);
    assert_eq!(LAN_HOSTS.map(|it| world.way(2, it)), ["default"; 2]);
    world.start(2);
    world.converge();
    world.ping(2, 1);
}

#[test]
fn a_wider_route_over_the_same_port_does_not_cost_a_lan_its_guard() {
    let _together = together();
    let world = gateways(3, "");
    world.run(2, "ip route add 10.60.0.0/16 via 10.60.1.7 && ip route add fd60::/16 via fe80::7 dev lan");
    for node in [2, 3] {
        world.reload(node, &format!("{LAN}\n{}", world.read(node, "toml"))).unwrap();
    }
    world.until("the guards stand", || {
        world.run(2, "ip route; ip -6 route").matches("2000000002").count() == 2
    });
    world.pause(2);
    world.run(2, "ip link set lan down");
    let ways = LAN_HOSTS.map(|it| world.way(2, it));
    world.signal(2, Signal::SIGCONT);
    assert_eq!(ways, ["refused"; 2]);
    world.until("the standby is used", || world.is_served_by(2, "node3"));
}

#[test]
fn a_route_that_a_port_without_carrier_hides_is_no_way_to_a_lan() {
    let _together = together();
    for prefixes in [["10.60.0.0/16", "fd60::/16"], ["10.60.1.0/24", "fd60:0:1::/64"]] {
        let world = gateways(3, LAN);
        world.run(2, "ip link add spare up type veth peer name router && ip link set router up");
        prefixes.iter().for_each(|it| _ = world.run(2, &format!("ip route add {it} dev spare metric 500")));
        world.run(2, "ip link set far down");
        world.until("the standby is used", || {
            world.is_served_by(1, "node3") && world.is_served_by(2, "node3")
        });
        world.run(2, "sysctl -qw net.ipv4.conf.lan.ignore_routes_with_linkdown=1 net.ipv6.conf.lan.ignore_routes_with_linkdown=1");
        world.until("the other route is used once the kernel takes it", || {
            LAN_HOSTS.iter().all(|it| {
                world.attempt(2, &format!("ip route get {it}")).is_ok_and(|it| it.contains("spare"))
            })
        });
    }
}

#[test]
fn of_two_ports_on_a_lan_the_one_that_the_kernel_uses_must_have_its_carrier() {
    let _together = together();
    let world = gateways(3, LAN);
    world.run(
        2,
        "set -e; ip link add spare up type veth peer name router; ip link set router up
        ip address add 10.60.1.2/24 dev spare; ip address add fd60:0:1::2/64 dev spare nodad",
    );
    let is_announced = || world.status(2).unwrap().prefixes.len() == 4;
    world.run(2, "ip link set router down");
    world.until("the kernel has seen it", || world.run(2, "ip route show dev spare").contains("linkdown"));
    world.neap(2, "reload");
    assert!(is_announced());
    world.run(2, "ip link set router up && ip link set far down");
    world.until("the standby is used", || {
        let routes = world.run(2, "ip route show dev spare; ip -6 route show dev spare");
        // It answers once it has looked at the routes.
        world.neap(2, "reload");
        !routes.contains("linkdown")
            && world.status(2).unwrap().suspended.len() == 2
            && world.is_served_by(1, "node3")
    });
    world.run(2, "ip link set lan down");
    world.until("the other port is used", is_announced);
}

/// Node 1 is on the LAN that node 2 announces, and is then given a peer there for each IP version.
fn host_with_peers_on_a_shared_lan() -> World {
    let world = gateways(2, LAN);
    world.raise_lan(1);
    let guards = |world: &World| world.run(1, "ip route; ip -6 route").matches("2000000002").count();
    world.until("the guards stand", || guards(&world) == 2);
    let key = |name| {
        let printed = world.neap(1, &format!("keygen {:?}", world.path(1, name)));
        printed.lines().find(|line| line.len() == 44).unwrap().to_owned()
    };
    let peer = |name, endpoint| {
        format!("[[peer]]\nname = '{name}'\npublic_key = '{}'\nendpoint = '{endpoint}'\n", key(name))
    };
    key("own");
    let own = format!("private_key_file = {:?}\n", world.path(1, "own"));
    let config = own + &world.read(1, "toml") + &peer("four", "10.60.1.7") + &peer("six", "fd60:0:1::7");
    let mut world = world;
    std::fs::write(world.path(1, "toml"), config).unwrap();
    world.crash_and_start(1);
    world.until("the guards are out of the tunnels' way", || guards(&world) == 0);
    world.neap(1, "reload");
    world
}

#[test]
fn a_tunnel_to_a_peer_on_a_shared_lan_can_take_the_default_route() {
    let _together = together();
    let world = host_with_peers_on_a_shared_lan();
    assert!(world.run(1, "ip route get 10.60.1.7 mark 78 oif uplink").contains("via 192.0.2.2"));
    world.run(1, "sysctl -qw net.ipv4.conf.lan.ignore_routes_with_linkdown=1 net.ipv6.conf.lan.ignore_routes_with_linkdown=1");
    world.run(1, "ip link set far down");
    for peer in ["10.60.1.7", "fd60:0:1::7"] {
        let way = || world.attempt(1, &format!("ip route get {peer} mark 78"));
        world.until("the tunnel takes the uplink", || way().is_ok_and(|it| it.contains("dev uplink")));
    }
}

#[test]
fn a_shared_lan_with_a_peer_on_it_is_refused_from_the_moment_that_it_is_lost() {
    let _together = together();
    let world = host_with_peers_on_a_shared_lan();
    for host in LAN_HOSTS {
        assert!(world.run(1, &format!("ip route get {host}")).contains("dev lan"));
    }
    world.pause(1);
    world.run(1, "ip link set lan down");
    assert_eq!(LAN_HOSTS.map(|it| world.way(1, it)), ["refused"; 2]);
    // A reverse-path filter's lookup has no mark.
    assert_eq!(["10.60.1.7", "fd60:0:1::7", "20.0.0.1"].map(|it| world.way(1, it)), ["default"; 3]);
    world.signal(1, Signal::SIGCONT);
    world.until("nothing is left of them", || {
        !world.run(1, "for v in -4 -6; do ip $v rule; ip $v route show table all; done").contains("63289999")
    });
}

#[test]
fn the_address_of_a_peer_on_a_shared_lan_is_refused_from_the_moment_that_it_is_lost() {
    let _together = together();
    let world = host_with_peers_on_a_shared_lan();
    let (wire, peers) = (Wire::tap(&world, 1), ["10.60.1.7", "fd60:0:1::7"]);
    assert_eq!(peers.map(|it| world.way(1, &format!("{it} ipproto tcp dport 22"))), ["default"; 2]);
    world.pause(1);
    world.run(1, "ip link set lan down");
    assert_eq!(wire.carries(&world, 1, &[peers[0], peers[1], "20.0.0.1"]), [false, false, true]);
    // The tunnel's own datagrams pass.
    let as_the_tunnel = |to: &str| {
        let socket = world.within(1, || UdpSocket::bind("[::]:0").unwrap());
        socket2::SockRef::from(&socket).set_mark(78).unwrap();
        socket.send_to(b"handshake", (to, 9)).unwrap();
    };
    assert_eq!(wire.carries_from(&world, &peers, as_the_tunnel), [true; 2]);
    // So do the lookups of a reverse-path filter for its answers.
    for traffic in ["ipproto udp sport 6328 dport 6328", "ipproto udp", ""] {
        assert_eq!(peers.map(|peer| world.way(1, &format!("{peer} {traffic}"))), ["default"; 2], "{traffic}");
    }
}

#[test]
fn what_a_host_forwards_to_a_peer_on_a_shared_lan_is_refused_from_the_moment_that_it_is_lost() {
    let _together = together();
    let world = host_with_peers_on_a_shared_lan();
    let (wire, guest) = (Wire::tap(&world, 1), guest(&world, 1));
    world.pause(1);
    world.run(1, "ip link set lan down");
    let to = ["20.0.0.1", "2a00::1", "10.60.1.9", "10.60.1.7", "fd60:0:1::7"];
    let carried = wire.carries_from(&world, &to, |to| send_from(&guest, to));
    assert_eq!(carried, [true, true, false, false, false]);
}

#[test]
fn a_socket_that_is_bound_to_the_uplink_sends_nothing_there_for_a_shared_lan() {
    let _together = together();
    let world = gateways(3, LAN);
    let wire = Wire::tap(&world, 2);
    world.until("the guard stands", || world.run(2, "ip route").contains("2000000002"));
    // After a failed lookup IPv4 takes the address to be on that link, and some gateways answer for any address.
    world.run(2, "ip neighbour add 10.60.1.9 dev uplink lladdr $(ip neighbour show 192.0.2.2 dev uplink | cut -d' ' -f3)");
    world.neap(2, "reload");
    let bound = |to: &str| {
        let socket = world.within(2, || UdpSocket::bind("[::]:0").unwrap());
        socket2::SockRef::from(&socket).bind_device(Some(b"uplink")).unwrap();
        let _ = socket.send_to(b"secret", (to, 9));
    };
    assert_eq!(
        wire.carries_from(&world, &[LAN_HOSTS[0], LAN_HOSTS[1], "20.0.0.1"], bound),
        [false, false, true]
    );
}

#[test]
fn a_shared_address_does_not_come_first_on_the_device_when_the_nodes_own_changes() {
    let _together = together();
    for shared in ["10.53.0.1/32", "10.53.0.1/24"] {
        let world = World::prepared(2, &[(1, 2)], |world| {
            let share =
                |node| world.read(node, "toml").replace("']\ncontrol", &format!("', '{shared}']\ncontrol"));
            [1, 2]
                .into_iter()
                .for_each(|node| std::fs::write(world.path(node, "toml"), share(node)).unwrap());
        });
        world.until("it is shared", || world.read(1, "log").contains("both announce 10.53.0.1/32"));
        world.reload(1, &world.read(1, "toml").replace("'10.9.0.1'", "'10.9.0.11'")).unwrap();
        let is_first = || {
            world
                .run(1, "ip -4 -brief address show neap0")
                .split_whitespace()
                .skip(2)
                .eq(["10.9.0.11/32", shared])
        };
        world.until("its own is first", is_first);
        assert_eq!(world.way(1, "10.9.0.2"), "overlay");
        assert!(world.run(1, "ip route get 10.53.0.1").starts_with("local"));
        assert!(!world.read(1, "log").contains("up again"));
        world.run(1, "ip address delete 10.9.0.11/32 dev neap0");
        world.until("it is put back first", is_first);
    }
}

#[test]
fn masquerading_does_not_choose_an_address_that_another_node_has_too() {
    let _together = together();
    let mut world = World::new(4, &[(1, 2), (1, 3)]);
    (2..=4).for_each(|node| world.plug(1, node));
    let share = |node| world.read(node, "toml").replace("']\ncontrol", "', 'fd53::1']\ncontrol");
    [1, 2].into_iter().for_each(|node| std::fs::write(world.path(node, "toml"), share(node)).unwrap());
    world.configure(3, "announce_via_default = ['fd52::/64']");
    world.run(1, "sysctl -qw net.ipv6.conf.all.forwarding=1 && ip address add fd17::1/64 dev to4 nodad && ip address add fe80::1/64 dev to4 nodad");
    world.run(
        1,
        "nft 'table inet n { chain c { type nat hook postrouting priority 100; iifname to4 masquerade; }; }'",
    );
    world.run(4, "ip address add fd17::2/64 dev to1 nodad && ip route add default via fd17::1");
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    let sends_from = |world: &World, source: &str| {
        world.firewall(3, "prerouting", &format!("ip6 daddr fd52::7 ip6 saddr {source} counter"));
        world
            .until(source, || world.attempt(4, "ping -c1 -W0.2 fd52::7").is_err() && world.counted(3)[0] > 0);
    };
    sends_from(&world, "fd00:9::1");
    world.crash_and_start(1);
    sends_from(&world, "fd00:9::1");
    world.reload(2, &world.read(2, "toml").replace(", 'fd53::1'", "")).unwrap();
    sends_from(&world, "fd53::1");
}

#[test]
fn what_a_host_lost_while_its_daemon_was_down_is_guarded_for_a_dead_standby() {
    let _together = together();
    let mut world = gateways(3, LAN);
    world.until("the guards are saved", || {
        let state = serde_json::from_str::<serde_json::Value>(&world.read(2, "state/state.json"));
        state.is_ok_and(|it| it["backed"].as_array().is_some_and(|it| it.len() == 2))
    });
    [3, 2].into_iter().for_each(|node| world.crash(node));
    world.run(2, "ip link delete lan");
    world.start(2);
    world.until("the guards from the start have gone", || {
        !world.run(2, "ip route; ip -6 route").contains("2000000002")
    });
    for host in LAN_HOSTS {
        assert_ne!(world.way(2, host), "default");
    }
}

#[test]
fn a_lan_that_a_long_lost_standby_has_too_is_guarded_when_the_host_loses_it() {
    let _together = together();
    let mut world = gateways(3, LAN);
    let state = |world: &World| serde_json::from_str::<serde_json::Value>(&world.read(2, "state/state.json"));
    world.until("the standby is saved", || {
        state(&world).is_ok_and(|it| it["nodes"]["3"]["prefixes"].as_array().is_some_and(|it| it.len() == 4))
    });
    [3, 2].into_iter().for_each(|node| world.crash(node));
    let mut aged = state(&world).unwrap();
    (aged["nodes"]["3"]["unreachable"], aged["nodes"]["3"]["last_reached"]) = (true.into(), 1.into());
    std::fs::write(world.path(2, "state/state.json"), aged.to_string()).unwrap();
    world.start(2);
    world
        .until("the guards from the start have gone", || world.status(2).is_some_and(|it| it.uptime_s > 8.0));
    world.run(2, "ip link delete lan");
    world.until("the LAN is withdrawn", || world.status(2).is_some_and(|it| it.suspended.len() == 2));
    std::thread::sleep(std::time::Duration::from_secs(3));
    for host in LAN_HOSTS {
        assert_ne!(world.way(2, host), "default");
    }
}

#[test]
fn a_standby_that_has_never_held_a_floating_address_leaves_it_to_the_holder() {
    const FLOATING: &str = "10.77.0.99";
    let _together = together();
    // In the later cases the address lies in the hosts' own network.
    for (lan, forwards) in [("10.78.0.1/24", 0), ("10.77.0.1/24", 0), ("10.77.0.1/24", 1)] {
        let world = World::prepared(3, &[(1, 2), (1, 3), (2, 3)], |world| {
            for node in [2, 3] {
                world.configure(node, &format!("announce = ['{FLOATING}']"));
                world.run(
                    node,
                    &format!("sysctl -qw net.ipv4.ip_forward={forwards}; ip link add lan up type veth peer name far"),
                );
                world.run(node, &format!("ip link set far up; ip address add {lan} dev lan"));
            }
        });
        let announcers = || {
            let announces = |&node: &usize| {
                world.status(node).unwrap().prefixes.iter().any(|it| it.addr().to_string() == FLOATING)
            };
            Vec::from_iter([2, 3].into_iter().filter(announces))
        };
        assert_eq!(announcers(), [2, 3], "either may translate it");
        for holder in [2, 3, 2] {
            let _ = world.attempt(5 - holder, &format!("ip address delete {FLOATING}/32 dev lan"));
            world.run(holder, &format!("ip address add {FLOATING}/32 dev lan"));
            world.until("only the holder announces it", || announcers() == [holder]);
            world.until("it answers", || world.attempt(1, &format!("ping -c1 -W1 {FLOATING}")).is_ok());
        }
    }
}

#[test]
fn a_gateway_goes_on_forwarding_an_anycast_address_that_a_node_elsewhere_has() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        [1, 2].into_iter().for_each(|node| world.configure(node, "announce = ['10.60.1.99']"));
        world.add_uplink(1);
        world.raise_lan(1);
        world.run(2, "ip address add 10.60.1.99/32 dev lo");
        // A summary by a router is no network of that node's own.
        world.add_uplink(2);
        world.run(2, "ip route add 10.32.0.0/11 via 192.0.2.7 dev uplink onlink");
    });
    let announces = || world.status(1).unwrap().prefixes.contains(&"10.60.1.99/32".parse().unwrap());
    world.neap(1, "reload");
    assert!(announces());
    world.run(
        2,
        "ip link add lan up type veth peer name far; ip link set far up; ip address add 10.60.1.2/24 dev lan",
    );
    world.until("it gives way to a holder in the same network", || !announces());
}

#[test]
fn an_address_that_the_host_had_only_for_a_moment_is_withdrawn() {
    let _together = together();
    let world = World::pair("announce = ['10.77.0.99']", "");
    world.pause(1);
    world.run(1, "ip address add 10.77.0.99/32 dev lo && ip address delete 10.77.0.99/32 dev lo");
    world.signal(1, Signal::SIGCONT);
    world.until("it is withdrawn", || world.status(1).is_some_and(|it| it.suspended.len() == 1));
}
