//! A gateway announces what its host can reach now, whatever the kernel tells or leaves untold.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::{World, together};

const LANS: [&str; 2] = ["10.60.1.0/24", "fd60:0:1::/64"];
const LIST: &str =
    "ip route add 10.60.1.0/24 dev lan table 100 && ip route add fd60:0:1::/64 dev lan table 100";

impl World {
    fn announces(&self, node: usize, prefix: &str) -> bool {
        self.status(node).is_some_and(|status| status.prefixes.contains(&prefix.parse().unwrap()))
    }

    /// Returns once node 2 has reviewed all that its host did so far. It needs `announce_table = 100`.
    fn until_reviewed(&self) {
        self.run(2, "ip route add 10.99.0.0/24 dev to1 table 100");
        self.until("a new route is announced", || self.announces(2, "10.99.0.0/24"));
        self.run(2, "ip route delete 10.99.0.0/24 table 100");
        self.until("it is withdrawn", || !self.announces(2, "10.99.0.0/24"));
    }

    fn restart(&mut self, node: usize) {
        self.signal(node, Signal::SIGTERM);
        self.reap(node);
        self.start(node);
        self.converge();
    }

    /// Like `until`, for what would also come right by the daemon's audit each minute.
    fn soon(&self, what: &str, condition: impl FnMut() -> bool) {
        let began = Instant::now();
        self.until(what, condition);
        assert!(began.elapsed() < Duration::from_secs(10), "it took {:?} until {what}", began.elapsed());
    }

    /// Gives the daemon two seconds at most to act on a notice. The caller asserts what came of it.
    pub fn wait_briefly(&self, what: &str, mut condition: impl FnMut() -> bool) {
        let began = Instant::now();
        self.until(what, || condition() || began.elapsed() > Duration::from_secs(2));
    }
}

#[test]
fn a_network_behind_a_wider_route_outlasts_changes_of_the_default_route_and_a_passing_container() {
    let _together = together();
    let mut world = gateways(2, "announce = ['10.70.0.0/24', 'fd70::/64']\nannounce_table = 100");
    world.run(2, "ip route add 10.0.0.0/8 via 192.0.2.2 && ip route add fd00::/8 via 2001:db8::2");
    let is_served = |world: &World| ["10.70.0.0/24", "fd70::/64"].map(|it| world.announces(2, it));
    for change in [
        "ip route delete default; ip -6 route delete default",
        "ip route add default via 192.0.2.3; ip route add default via 2001:db8::3",
        "ip route replace default via 192.0.2.2; ip route replace default via 2001:db8::2",
        "ip route add 10.70.0.5 dev lan",
        "ip route delete 10.70.0.5",
    ] {
        world.run(2, change);
        world.until_reviewed();
        assert_eq!(is_served(&world), [true; 2], "after {change}");
    }
    world.restart(2);
    assert_eq!(is_served(&world), [true; 2]);

    world.run(2, "ip route add 10.70.0.0/16 via 10.60.1.2");
    world.until_reviewed();
    world.run(2, "ip route delete 10.70.0.0/16");
    world.until("the wider route does not make up for one that led elsewhere", || !is_served(&world)[0]);
}

#[test]
fn a_listed_network_stays_guarded_through_a_restart_of_its_gateway() {
    let _together = together();
    for failure in ["ip link set far down", "ip link delete lan"] {
        let mut world = gateways(2, "announce_table = 100");
        world.run(2, LIST);
        world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
        world.run(2, failure);
        world.until_refused(1, &LAN_HOSTS);
        world.restart(2);
        world.run(2, "ip route add 10.99.0.0/24 dev to1 table 100");
        world.until("the new run's record is in force", || world.routes_to(1, "10.99.0.0/24"));
        assert_eq!(LAN_HOSTS.map(|it| world.way(1, it)), ["refused"; 2], "after {failure}");
    }
}

#[test]
fn a_gateway_whose_port_fails_reaches_its_lan_by_the_standby_until_the_port_is_back() {
    let _together = together();
    for (config, routes) in [(format!("announce = {LANS:?}"), "true"), ("announce_table = 100".into(), LIST)]
    {
        let world = gateways(3, &config);
        world.run(3, routes);
        world.run(3, "ip address add 10.60.1.9/24 dev lan && ip address add fd60:0:1::9/64 dev lan nodad");
        for failure in ["ip link set lan down", "ip link set far down"] {
            world.run(2, routes);
            world.until("it serves the LAN", || LANS.iter().all(|it| world.announces(2, it)));
            world.run(2, failure);
            for host in LAN_HOSTS {
                world.until(&format!("the standby is used after {failure}"), || {
                    world.way(2, host) == "overlay"
                        && world.attempt(2, &format!("ping -c1 -W1 {host}")).is_ok()
                });
            }
            world.raise_lan(2);
            let is_direct = |host| world.attempt(2, &format!("ip route get {host} | grep 'dev lan'")).is_ok();
            world.until("the port is used again", || LAN_HOSTS.into_iter().all(is_direct));
        }
        assert_eq!(world.leaked(2), 0);
    }
}

#[test]
fn an_exit_is_withdrawn_while_it_has_no_default_route_for_the_overlay() {
    let _together = together();
    let world = gateways(2, "announce = ['0.0.0.0/0', '::/0']");
    let announces = |expected: [bool; 2]| {
        world.until(&format!("{expected:?}"), || {
            ["0.0.0.0/0", "::/0"].map(|it| world.announces(2, it)) == expected
        });
    };
    world.run(2, "ip route add default via 10.60.1.2 table 101 && ip rule add from 10.60.1.1 lookup 101");
    world.run(2, "ip link set world down");
    announces([false, false]);
    world.run(2, "ip rule add iif neap0 lookup 101");
    announces([true, false]);
    world.run(2, "ip link set world up");
    announces([true, true]);
    world.run(2, "ip -6 route delete default");
    announces([true, false]);
}

#[test]
fn a_route_that_goes_without_notice_is_withdrawn() {
    let _together = together();
    let world = gateways(2, "announce = ['10.70.0.0/24']\nannounce_table = 100");
    let networks = ["10.70.0.0/24", "10.71.0.0/24"];
    world.run(2, "ip nexthop add id 1 via 10.60.1.2 dev lan && ip route add 10.70.0.0/24 nhid 1");
    world.run(2, "ip route add 10.71.0.0/24 nhid 1 table 100");
    (0..2).for_each(|_| world.until_reviewed());
    assert!(networks.iter().all(|it| world.announces(2, it)));
    world.run(2, "ip nexthop delete id 1");
    world.soon("they go with their next hop", || !networks.iter().any(|it| world.announces(2, it)));
}

#[test]
fn a_route_that_runs_out_is_withdrawn() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    world.run(2, "ip route add fd71::/64 dev lan table 100 expires 4");
    world.until("it is announced", || world.announces(2, "fd71::/64"));
    world.soon("it is withdrawn", || !world.announces(2, "fd71::/64"));
}

#[test]
fn the_lan_around_an_address_does_not_make_up_for_it() {
    let _together = together();
    let mut world = gateways(2, "announce = ['10.60.1.53']\nannounce_table = 100");
    world.run(2, "ip address add 10.60.1.53/32 dev lo");
    world.until_reviewed();
    world.run(2, "ip address delete 10.60.1.53/32 dev lo");
    world.until("it is withdrawn", || !world.announces(2, "10.60.1.53/32"));
    world.restart(2);
    assert!(!world.announces(2, "10.60.1.53/32"));
    world.run(2, "ip route add 10.60.1.53 via 10.60.1.2");
    world.until("a route of its own does", || world.announces(2, "10.60.1.53/32"));
}

#[test]
fn a_network_stays_announced_beside_a_copy_of_the_overlays_route_and_through_a_change_without_a_gap() {
    let _together = together();
    let world = gateways(2, "announce = ['10.70.0.0/24']\nannounce_table = 100");
    let route = "10.70.0.0/24 via 10.60.1.2";
    for change in [
        format!("ip route add {route}"),
        format!("ip route append {route} mtu 1400 && ip route delete {route}"),
        format!("ip route append {route} proto bird && ip route delete {route} mtu 1400"),
        "ip route add 10.70.0.0/24 dev neap0 proto bird metric 32".into(),
    ] {
        world.run(2, &change);
        world.until_reviewed();
        assert!(world.announces(2, "10.70.0.0/24"), "after {change}");
    }
    world.run(2, &format!("ip route delete {route}"));
    world.until("the copy alone is no way", || !world.announces(2, "10.70.0.0/24"));
}

#[test]
fn a_client_of_an_exit_does_not_announce_the_default_route_of_its_table() {
    let _together = together();
    let world = gateways(2, "accept = ['0.0.0.0/0', '::/0']\nannounce_table = 'main'");
    world.until("the LAN is announced", || LANS.iter().all(|it| world.announces(2, it)));
    assert!(!world.announces(2, "0.0.0.0/0") && !world.announces(2, "::/0"));
}

#[test]
fn routes_come_back_after_a_bounce_of_the_device_that_the_daemon_hears_of_at_one_go() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.run(1, "sysctl -qw net.ipv6.conf.default.disable_ipv6=1");
        std::fs::write(world.path(1, "toml"), world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    });
    for _ in 0..2 {
        world.pause(1);
        world.run(1, "ip link set neap0 down && ip link set neap0 up");
        world.signal(1, Signal::SIGCONT);
        world.soon("the route is back", || world.routes_to(1, "10.9.0.2"));
    }
}

#[test]
fn routes_come_back_after_a_flush_during_a_backlog() {
    let _together = together();
    let world = World::pair("", "");
    let config = world.read(2, "toml");
    // The daemon's is the only socket here that listens for notices, and it closes it during a backlog.
    let is_listening = || world.run(1, "awk 'NR > 1 && $2 == 0 && $4 != 0' /proc/net/netlink").contains(' ');
    for round in 1..=2 {
        world.until("it listens", is_listening);
        let networks: Vec<_> = (0..200).map(|it| format!("10.{round}.{it}.0/24")).collect();
        world.reload(2, &format!("announce = {networks:?}\n{config}")).unwrap();
        world.until("they are being gathered", || !is_listening() || world.routes_to(1, &networks[0]));
        world.run(1, "ip route flush proto 78 exact 10.9.0.2");
        world.soon("the route is back", || world.routes_to(1, "10.9.0.2"));
    }
}

#[test]
fn a_relay_that_has_moved_from_another_daemon_still_carries_that_daemons_traffic() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        for node in 1..=3 {
            world.configure(node, "table = 78");
            world.run(node, "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
        }
        for (node, hop, to) in [(1, 2, 3), (2, 3, 3), (3, 2, 1), (2, 1, 1)] {
            world.run(
                node,
                &format!(
                    "set -e; ip address add fe80::{node}/64 dev to{hop} nodad
                    ip route add 10.9.0.{to} via inet6 fe80::{hop} dev to{hop} proto babel
                    ip route add fd00:9::{to} via fe80::{hop} dev to{hop} proto babel"
                ),
            );
        }
    });
    world.ping(1, 3);
    for (node, action) in [(2, "add"), (1, "add"), (3, "add"), (1, "delete"), (2, "delete")] {
        world.run(node, &format!("ip -4 rule {action} lookup 78 && ip -6 rule {action} lookup 78"));
        world
            .until("the rules are seen", || world.neap(node, "status").contains("rule") != (action == "add"));
        world.until("pings pass", || {
            world.attempt(1, "ping -c1 -W1 10.9.0.3 && ping -c1 -W1 fd00:9::3").is_ok()
        });
    }
    world.until("no rule of the daemon's is left in front", || {
        !world.run(2, "ip rule; ip -6 rule").contains("iif")
    });
}

#[test]
fn a_wider_route_by_the_uplink_is_no_way_whatever_form_its_next_hop_has() {
    let _together = together();
    for hop in ["via inet6 2001:db8::2 dev uplink", "dev uplink"] {
        let world = gateways(2, "announce = ['10.70.0.0/24']\nannounce_table = 100");
        world.run(2, &format!("ip route replace default {hop} && ip route add 10.0.0.0/8 {hop}"));
        world.run(2, "ip route add 10.70.0.0/24 via 10.60.1.2");
        world.until_reviewed();
        world.run(2, "ip link set lan down");
        world.until(&format!("it is withdrawn beside {hop}"), || !world.announces(2, "10.70.0.0/24"));
    }
}

#[test]
fn what_a_health_check_or_a_routing_daemon_takes_out_of_the_table_stays_guarded() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    let prefixes = ["10.53.0.1", "10.71.0.0/24"];
    world.run(2, "ip address add 10.53.0.1/32 dev lo && ip route add 10.53.0.1 dev lo table 100");
    world.run(2, "ip route add 10.71.0.0/24 via 10.60.1.2 proto bird table 100");
    world.until("they are routed", || prefixes.iter().all(|it| world.routes_to(1, it)));
    world.run(2, "ip route flush table 100");
    world.until("they are withdrawn", || !prefixes.iter().any(|it| world.routes_to(1, it)));
    assert_eq!(["10.53.0.1", "10.71.0.1"].map(|it| world.way(1, it)), ["refused"; 2]);
}

#[test]
fn the_device_gets_its_name_its_local_routes_and_its_ipv6_address_back() {
    let _together = together();
    let world = World::pair("", "");
    for change in [
        "ip link set neap0 name other || ip link set neap0 down name other",
        "ip route flush dev neap0 table all",
        "ip route flush dev neap0 table all",
        "ip link set neap0 addrgenmode none; sysctl -qw net.ipv6.conf.neap0.disable_ipv6=1",
    ] {
        world.run(1, change);
        if change.contains("disable") {
            world.until("it has tried", || world.read(1, "log").contains("is that IP version disabled?"));
            world.run(1, "sysctl -qw net.ipv6.conf.neap0.disable_ipv6=0");
        }
        let check = "ip link show neap0 && ping -c1 -W1 10.9.0.2 && ping -c1 -W1 fd00:9::2";
        world.until(change, || world.attempt(1, check).is_ok());
    }
}

#[test]
fn a_reload_that_removes_one_address_leaves_the_other_in_its_network_alone() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.run(
            1,
            "sysctl -qw net.ipv4.conf.all.promote_secondaries=0 net.ipv4.conf.default.promote_secondaries=0",
        );
        let config = world.read(1, "toml").replace("'10.9.0.1'", "'10.9.0.1/16', '10.9.0.101/16'");
        std::fs::write(world.path(1, "toml"), config).unwrap();
    });
    let _watch = world.spawn(1, &format!("exec ip -4 monitor address >{:?}", world.path(1, "addresses")));
    let mark = |address: &str| {
        world.until("it watches", || {
            world.run(1, &format!("ip address add {address} dev lo && ip address delete {address} dev lo"));
            world.read(1, "addresses").contains(address)
        });
    };
    mark("10.98.0.1/32");
    world.reload(1, &world.read(1, "toml").replace("'10.9.0.1/16', ", "")).unwrap();
    mark("10.99.0.1/32");
    let notices = world.read(1, "addresses");
    let deleted = |address| notices.lines().any(|it| it.starts_with("Deleted") && it.contains(address));
    assert!(deleted("10.9.0.1/16") && !deleted("10.9.0.101/16"), "{notices}");
}

#[test]
fn a_lan_that_returns_while_the_daemon_is_down_is_not_hidden_by_a_guard_in_the_operators_table() {
    let _together = together();
    let mut world = gateways(3, &format!("table = 78\nannounce = {LANS:?}"));
    world.run(2, "ip rule add lookup 78 && ip -6 rule add lookup 78 && ip link set far down");
    world.until("the standby is used", || LAN_HOSTS.map(|it| world.way(2, it)) == ["overlay"; 2]);
    world.crash(2);
    world.raise_lan(2);
    let is_direct = |host| world.attempt(2, &format!("ip route get {host} | grep 'dev lan'")).is_ok();
    world.until("the port is used again", || LAN_HOSTS.into_iter().all(is_direct));
}

#[test]
fn addresses_that_come_and_go_by_the_thousand_leave_room_for_the_guard_of_a_lan() {
    let _together = together();
    let world = gateways(2, &format!("announce = {LANS:?}\nannounce_table = 100"));
    for round in 1..=2 {
        let route = format!("route add fd0{round}::& dev to1 proto bird table 100");
        world.run(2, &format!("seq 600 | sed 's|.*|{route}|' | ip -batch -"));
        let last = format!("fd0{round}::600");
        world.until("they are routed", || world.way(1, &last) == "overlay");
        world.run(2, "ip -6 route flush table 100");
        world.until("they are withdrawn", || world.way(1, &last) != "overlay");
    }
    world.run(2, "ip link set lan down");
    world.until("the LAN is withdrawn", || LAN_HOSTS.iter().all(|it| world.way(1, it) != "overlay"));
    assert_eq!(LAN_HOSTS.map(|it| world.way(1, it)), ["refused"; 2]);
}

#[test]
fn what_arrives_on_a_peers_interface_for_the_overlay_does_not_take_a_wider_route() {
    let _alone = crate::alone();
    let world = gateways(3, "table = 78");
    world.run(
        2,
        "ip route add 10.0.0.0/8 via 192.0.2.2 && ip route add 10.77.0.0/24 dev to1 && ip rule add lookup 78",
    );
    world.until("the rule is seen", || world.run(2, "ip rule").contains("lookup 78 suppress"));
    world.until("it is routed", || world.way(2, "10.9.0.3") == "overlay");
    let way =
        |to: &str| world.attempt(2, &format!("ip route get {to} from 10.77.0.9 iif to1")).unwrap_or_default();
    world.wait_briefly("it takes the overlay", || way("10.9.0.3").contains("dev neap0"));
    assert_eq!(world.way(2, "10.9.0.3 from 10.77.0.9 iif to1"), "overlay");
    assert!(way("10.8.0.3").contains("dev uplink"));
    // The other daemon's routes lead to peers, and still come first, however wide they are.
    for route in ["10.9.0.3", "10.9.0.0/16"] {
        world.run(2, &format!("ip route add {route} dev to3 proto babel"));
        assert!(way("10.9.0.3").contains("dev to3"), "{route}");
        world.run(2, &format!("ip route delete {route} dev to3"));
    }
    world.run(2, "ip route add 10.9.0.0/20 via 192.0.2.2");
    world.soon("a new route gives way too", || way("10.9.0.3").contains("dev neap0"));
    world.run(2, "ip rule delete lookup 78");
    world.soon("it was the operator's rule that went", || world.neap(2, "status").contains("rule"));
}

#[test]
fn a_route_that_is_flushed_does_not_wait_for_a_backlog_to_end() {
    let _alone = crate::with_the_kernel_to_itself();
    let world = World::running(8, &(2..=8).map(|node| (1, node)).collect::<Vec<_>>());
    let is_listening = || world.run(1, "awk 'NR > 1 && $2 == 0 && $4 != 0' /proc/net/netlink").contains(' ');
    let configs: Vec<_> = (0..=8).map(|node| world.read(node, "toml")).collect();
    // New prefixes are gathered for up to 3 s while more keep coming, so the other nodes take turns to announce some.
    let announce = |turn: usize| {
        let networks: Vec<_> = (0..140).map(|it| format!("10.{}.{it}.0/24", 20 + turn)).collect();
        let node = 2 + turn % 7;
        world.reload(node, &format!("announce = {networks:?}\n{}", configs[node])).unwrap();
    };
    let mut turn = 0;
    for is_backlog_first in [false, true] {
        if is_backlog_first {
            announce(0);
            world.until("they are being gathered", || !is_listening() || world.routes_to(1, "10.20.0.0/24"));
        }
        world.run(1, "ip route flush proto 78 exact 10.9.0.2");
        let flushed = Instant::now();
        let took = std::thread::scope(|scope| {
            let watch = scope.spawn(|| {
                world.until("the route is back", || world.routes_to(1, "10.9.0.2"));
                flushed.elapsed()
            });
            while !watch.is_finished() {
                turn += 1;
                let next = Instant::now() + Duration::from_millis(120);
                announce(turn);
                std::thread::sleep(next.saturating_duration_since(Instant::now()));
            }
            watch.join().unwrap()
        });
        // The daemon looks every 0.75 s. The rest is for that look and for this test's own commands.
        assert!(took < Duration::from_millis(1400), "it took {took:?}, {is_backlog_first}");
        world.until("the backlog has ended", is_listening);
    }
}

#[test]
fn an_exit_in_announce_via_default_needs_no_default_route() {
    let _together = together();
    let world = gateways(2, "announce = ['0.0.0.0/0']");
    world.until("it is announced", || world.announces(2, "0.0.0.0/0"));
    world.run(2, "ip route delete default");
    world.until("the default route is missed", || !world.announces(2, "0.0.0.0/0"));
    world.reload(2, &world.read(2, "toml").replace("announce =", "announce_via_default =")).unwrap();
    assert!(world.announces(2, "0.0.0.0/0"));
}

#[test]
fn an_exit_that_changes_its_default_route_for_a_full_table_is_announced() {
    let _together = together();
    let world = gateways(2, "announce = ['0.0.0.0/0', '::/0']\nannounce_table = 100");
    let announced = || ["0.0.0.0/0", "::/0"].map(|it| world.announces(2, it));
    let change = |action: &str, ipv4: &str, ipv6: &str| {
        let script = format!(
            "set -e; for it in {ipv4}; do echo route {action} $it.0.0.0/8 via 192.0.2.2 proto bgp; done | ip -batch -
            for it in {ipv6}; do ip route {action} $it via 2001:db8::2 proto bgp; done"
        );
        world.run(2, &script);
    };
    let (exchange, rest) =
        (("$(seq 1 110)", "2001:600::/23 2a00::/12"), ("$(seq 128 223)", "2001::/17 2800::/12"));
    change("add", exchange.0, exchange.1);
    change("add", rest.0, rest.1);
    world.run(2, "ip route delete default && ip -6 route delete default");
    world.until_reviewed();
    assert_eq!(announced(), [true; 2]);
    change("delete", rest.0, rest.1);
    world.soon("an exchange point's routes are not enough", || announced() == [false; 2]);
    change("add", rest.0, rest.1);
    world.soon("it is back with the table", || announced() == [true; 2]);
}
