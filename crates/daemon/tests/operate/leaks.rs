//! Nothing of the overlay's may be seen on a host's uplink. Each test counts what nftables sees leave by it.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::{Process, World, alone, together};

const LAN: &str = "announce = ['10.60.0.0/16', 'fd60::/32']";
pub const LAN_HOSTS: [&str; 2] = ["10.60.1.9", "fd60:0:1::9"];
const UNUSED: [&str; 2] = ["10.60.2.9", "fd60:0:2::9"];

impl World {
    /// A default route, and a count of the pings that take it.
    pub fn add_uplink(&self, node: usize) {
        self.run(
            node,
            "set -e; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
            ip link add uplink type veth peer name world; ip link set uplink up; ip link set world up
            ip address add 192.0.2.1/24 dev uplink; ip address add 2001:db8::1/64 dev uplink nodad
            ip route add default via 192.0.2.2; ip route add default via 2001:db8::2
            nft 'table inet uplink { counter pings {}; chain out { type filter hook postrouting priority 0;
                oifname uplink icmp type { echo-request, echo-reply } counter name pings;
                oifname uplink icmpv6 type { echo-request, echo-reply } counter name pings; }; }'",
        );
    }

    pub fn leaked(&self, node: usize) -> u64 {
        let counter = self.run(node, "nft list counter inet uplink pings");
        counter.split("packets ").nth(1).and_then(|rest| rest.split(' ').next()?.parse().ok()).unwrap()
    }

    /// Taking an interface down costs it its IPv6 addresses, so this also brings it back.
    pub fn raise_lan(&self, node: usize) {
        self.run(
            node,
            "set -e; ip link show lan || ip link add lan type veth peer name far; ip link set lan up; ip link set far up
            ip address replace 10.60.1.1/24 dev lan; ip address replace fd60:0:1::1/64 dev lan nodad",
        );
    }

    /// 500 pings a second to each address, whatever becomes of them.
    pub fn flood(&self, node: usize, addresses: impl IntoIterator<Item = &'static str>) -> Vec<Process> {
        // Once it has started, `ping` goes on through errors.
        let ping = |address| format!("exec ping -q -i 0.002 {address}");
        addresses.into_iter().map(|address| self.spawn(node, &ping(address))).collect()
    }

    pub fn is_served_by(&self, node: usize, server: &str) -> bool {
        LAN_HOSTS.iter().all(|host| {
            let why = self.try_neap(node, &format!("why --local {host}"));
            why.is_ok_and(|why| why.starts_with(server)) && self.way(node, host) == "overlay"
        })
    }

    fn until_delivered(&self, node: usize) {
        let delivered = || self.status(node).map_or(0, |status| status.counters.data.delivered);
        let before = delivered();
        self.until("the flood arrives", || delivered() > before + 50);
    }

    pub fn until_refused(&self, node: usize, addresses: &[&str]) {
        self.until("they are refused", || addresses.iter().all(|it| self.way(node, it) == "refused"));
    }
}

/// A chain whose other nodes are gateways with these lines, each with the LAN. All have uplinks.
pub fn gateways(nodes: usize, config: &str) -> World {
    let tunnels: Vec<_> = (1..nodes).map(|node| (node, node + 1)).collect();
    let mut world = World::new(nodes, &tunnels);
    tunnels.iter().for_each(|&(a, b)| world.plug(a, b));
    for node in 1..=nodes {
        world.add_uplink(node);
        world.keep_state(node);
        if node > 1 {
            world.raise_lan(node);
            world.configure(node, config);
        }
        world.start(node);
    }
    world.converge();
    world
}

#[test]
fn nothing_takes_an_uplink_through_lan_failures_restarts_and_reloads() {
    let _alone = alone();
    let mut world = gateways(2, LAN);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    let _flood = world.flood(1, LAN_HOSTS.into_iter().chain(UNUSED).chain(["10.9.0.2", "fd00:9::2"]));
    let check = |world: &World, after: &str| {
        world.until(after, || world.is_served_by(1, "node2"));
        world.until_delivered(2);
        assert_eq!([world.leaked(1), world.leaked(2)], [0, 0], "after {after}");
    };
    check(&world, "the start");
    for failure in
        ["ip link set lan down", "ip link set far down", "ip address flush dev lan", "ip link delete lan"]
    {
        world.run(2, failure);
        world.until_refused(1, &LAN_HOSTS);
        world.raise_lan(2);
        check(&world, failure);
    }
    for (node, signal) in
        [(1, Signal::SIGKILL), (1, Signal::SIGTERM), (2, Signal::SIGKILL), (2, Signal::SIGTERM)]
    {
        world.signal(node, signal);
        world.reap(node);
        world.until_refused(node, &[&format!("10.9.0.{}", 3 - node)]);
        world.start(node);
        check(&world, signal.as_str());
    }
    for node in [1, 2] {
        let config = world.read(node, "toml");
        world.reload(node, &config.replace("addresses = [", "addresses = ['10.8.0.1', 'fd08::1', ")).unwrap();
        check(&world, "a reload");
        world.reload(node, &config).unwrap();
        check(&world, "a reload back");
    }

    // What an operator takes out of the overlay is the sender's own affair, but must not leave the gateway.
    world
        .reload(2, &world.read(2, "toml").replace(LAN, "").replace(".2'", ".3'").replace("::2'", "::3'"))
        .unwrap();
    world.until_refused(1, &LAN_HOSTS);
    assert_eq!(world.leaked(1), 0);
    world.neap(1, "forget node2");
    world.until("the sender has let them go", || world.leaked(1) > 0);
    assert_eq!(world.leaked(2), 0);
}

#[test]
fn an_unused_part_of_a_network_gets_an_error_and_the_hosts_own_traffic_is_left_alone() {
    let _together = together();
    let world = gateways(2, LAN);
    for address in UNUSED {
        let ping = || world.attempt(1, &format!("ping -c1 -W1 {address}")).unwrap_err();
        world.until("it is refused", || ping().to_lowercase().contains("unreachable"));
        assert_eq!(world.way(2, address), "default");
    }
    for theft in [
        "ip route flush table 6327",
        "ip -6 route flush table 6327",
        "ip rule delete iif neap0",
        "ip -6 rule flush protocol 78",
    ] {
        let fence = || world.run(2, "for v in 4 6; do ip -$v rule; ip -$v route show table 6327; done");
        let before = fence();
        world.run(2, theft);
        world.until(theft, || fence() == before);
    }
    assert_eq!(world.leaked(2), 0);
}

#[test]
fn a_standby_gateway_takes_over_even_past_a_wider_route_and_a_restart() {
    let _alone = alone();
    let mut world = gateways(3, &LAN.replace("0.0/16", "1.0/24").replace("::/32", ":0:1::/64"));
    world.run(2, "ip route add 10.0.0.0/8 via 192.0.2.2 && ip route add fd00::/8 via 2001:db8::2");
    let announces = |world: &World| world.status(2).unwrap().prefixes.len() - 2;
    // Both are as near as makes no difference, so the standby stays out until the first is chosen.
    world.run(3, "ip link set lan down");
    world.until("the first serves", || {
        world.is_served_by(1, "node2") && world.status(3).unwrap().prefixes.len() == 2
    });
    world.raise_lan(3);
    world.until("the standby is known", || world.neap(1, "why --local 10.60.1.9").contains("So does node3"));
    world.run(2, "ip link delete lan");
    world.until("the standby serves", || world.is_served_by(1, "node3"));
    assert!(world.neap(2, "status").contains("lost its way there: 10.60.1.0/24"));

    world.until("it is saved", || world.read(2, "state/state.json").contains("direct"));
    world.crash_and_start(2);
    assert_eq!(announces(&world), 0);
    world.raise_lan(2);
    world.until("they are announced again", || announces(&world) == 2);
}

#[test]
fn a_listed_network_stays_guarded_when_it_goes_with_its_interface() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    world.run(
        2,
        "ip route add 10.60.1.0/24 dev lan table 100 && ip route add fd60:0:1::/64 dev lan table 100",
    );
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    let _flood = world.flood(1, LAN_HOSTS);
    world.until_delivered(2);
    world.run(2, "ip -4 address flush dev lan");
    world.until_refused(1, &LAN_HOSTS[..1]);
    world.run(2, "ip link set lan down");
    world.until_refused(1, &LAN_HOSTS);
    assert_eq!([world.leaked(1), world.leaked(2)], [0, 0]);
    world.neap(1, "forget node2");
    world.until("the guards are lifted", || world.leaked(1) > 0);
    world.ping(1, 2);
}

#[test]
fn a_network_behind_the_default_gateway_is_reached_only_if_the_operator_says_so() {
    check_network_behind_the_default_gateway("['10.70.0.0/16']");
}

#[test]
fn that_holds_for_an_exits_own_network_too() {
    check_network_behind_the_default_gateway("['10.70.0.0/16', '0.0.0.0/0']");
}

fn check_network_behind_the_default_gateway(announce: &str) {
    let _together = together();
    let world = gateways(2, &format!("announce = {announce}\nannounce_table = 100"));
    let passes = |address: &str| {
        world.until("it is routed", || world.way(1, address) == "overlay");
        let before = world.leaked(2);
        let _ = world.attempt(1, &format!("ping -c2 -i0.1 -W0.3 {address}"));
        world.leaked(2) > before
    };
    assert!(!passes("10.70.1.1"));
    assert!(world.read(2, "log").contains("announce_via_default"));

    world.run(
        2,
        "ip route add 10.70.2.0/24 via 192.0.2.2 && ip route add 10.71.0.0/16 via 192.0.2.2 table 100",
    );
    world.reload(2, &format!("announce_via_default = ['10.70.1.0/24']\n{}", world.read(2, "toml"))).unwrap();
    for address in ["10.70.1.1", "10.70.2.1", "10.71.0.1"] {
        world.until(address, || passes(address));
    }
    assert!(!passes("10.70.3.1"));
}

#[test]
fn a_deleted_rule_is_told_of_and_leaks_nothing_but_lets_another_daemons_routes_back() {
    let _together = together();
    let mut world = World::pair("table = 78", "");
    world.add_uplink(1);
    assert!(world.neap(1, "status").contains("rule that looks in table 78 is missing"));
    world.run(1, "ip rule add lookup 78 && ip -6 rule add lookup 78");
    world.until("the rules are seen", || !world.neap(1, "status").contains("rule"));
    // The first rule is enough for that.
    world.until("so is the second", || world.run(1, "ip -6 rule").contains("lookup 78 suppress"));
    let _flood = world.flood(1, ["10.9.0.2", "fd00:9::2"]);
    world.until_delivered(2);
    world.run(1, "ip rule delete lookup 78 && ip -6 rule delete lookup 78");
    world.until("it is logged", || world.read(1, "log").contains("`ip -6 rule add lookup 78` puts it back"));
    assert!(world.neap(1, "metrics").contains("neap_table_in_use 0"));
    world.until_delivered(2);
    world.crash(1);
    world.until_refused(1, &["10.9.0.2", "fd00:9::2"]);
    world.start(1);
    world.until_delivered(2);
    assert_eq!(world.leaked(1), 0);

    world.run(1, "ip route add 10.9.0.2 dev to2 proto babel");
    assert!(world.run(1, "ip route get 10.9.0.2").contains("to2"));
}

#[test]
fn the_device_outlives_the_daemon_and_so_do_firewall_rules_on_it() {
    let _together = together();
    let mut world = World::pair("", "");
    world.add_uplink(1);
    world.reload(1, &world.read(1, "toml").replace("0.1'", "0.1/16'").replace("::1'", "::1/64'")).unwrap();
    world.run(1, "nft 'table inet t { chain c { type filter hook input priority 0; iif neap0 icmp type echo-request drop; }; }'");
    for signal in [Signal::SIGKILL, Signal::SIGTERM] {
        world.signal(1, signal);
        world.reap(1);
        world.until_refused(1, &["10.9.0.2", "fd00:9::2", "10.9.7.7", "fd00:9::77"]);
        world.start(1);
        world.converge();
        world.ping(1, 2);
        assert!(world.attempt(2, "ping -c1 -W1 10.9.0.1").is_err());
    }
    let believed = "sysctl -n net.ipv6.conf.neap0.accept_ra net.ipv6.conf.neap0.accept_redirects \
                    net.ipv4.conf.neap0.accept_redirects";
    assert_eq!(world.run(1, believed), "0\n0\n0\n");
    assert!(world.run(1, "ip -details link show neap0").contains("persist on user root"));
}

#[test]
fn a_restart_clears_the_addresses_and_the_device_that_the_configuration_no_longer_has() {
    let _together = together();
    let mut world = World::pair("", "");
    std::fs::write(world.path(1, "toml"), world.read(1, "toml").replace("10.9.0.1", "10.9.0.11")).unwrap();
    for device in ["neap0", "mesh"] {
        world.configure(1, &(if device == "mesh" { format!("device = '{device}'") } else { String::new() }));
        world.crash_and_start(1);
        let addresses = world.run(1, "ip -4 -brief address show scope global");
        let words: Vec<_> = addresses.split_whitespace().collect();
        assert_eq!((words[0], &words[2..]), (device, &["10.9.0.11/32"][..]));
        world.until("it is routed", || world.attempt(1, "ping -c1 -W1 10.9.0.2").is_ok());
    }
}

#[test]
fn a_table_that_changes_while_it_is_read_withdraws_nothing() {
    let _together = together();
    let world = gateways(2, "announce_table = 100");
    let batch =
        |numbers: &str, line: &str| format!("seq {numbers} | sed 's|.*|{line}|' | ip -force -batch -");
    world.run(2, &batch("1000", "route add fd61:&::/32 dev lan table 100"));
    let announced = || world.status(2).unwrap().prefixes.len();
    world.until("all are announced", || announced() == 1002);
    // Public prefixes are not announced, and come first in a dump.
    let churn = batch(
        "100000000",
        r"route add 2a00::/32 dev lan table 100\nroute delete 2a00::/32 dev lan table 100",
    );
    let _churn = world.spawn(2, &format!("exec unshare --pid --fork --kill-child sh -c \"{churn}\""));
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(6) {
        assert_eq!(announced(), 1002);
        std::thread::sleep(Duration::from_millis(100));
    }
    world.run(2, "ip route delete fd61:7::/32 table 100");
    world.until("one that does go is withdrawn", || announced() == 1001);

    // The churn fills the socket of a daemon that is kept from running, so the notice of this one is dropped.
    world.signal(2, Signal::SIGSTOP);
    world.run(2, &batch("2000", r"route add 2a01::/32 dev lan table 100\nroute delete 2a01::/32 table 100"));
    world.run(2, "ip route delete fd61:8::/32 table 100");
    world.signal(2, Signal::SIGCONT);
    world.until("so is one that goes unnoticed", || announced() == 1000);
}

#[test]
fn other_peoples_routes_and_interfaces_never_make_a_gateway_read_its_table_again() {
    let _together = together();
    let world = gateways(2, &format!("{LAN}\nannounce_table = 'main'"));
    let batch = |numbers: &str, line: &str| format!("seq {numbers} | sed 's|.*|{line}|' | ip -batch -");
    let table =
        "seq 0 49999 | awk '{ print \"route add 20.0.\" int($1 / 256) \".\" $1 % 256 \" via 192.0.2.2\" }'";
    world.run(2, &format!("{table} | ip -batch -; ip link add spare type veth peer name other"));
    let thread = format!("/proc/{0}/task/{0}/schedstat", world.thread(2, "kernel"));
    let spent = |work: &dyn Fn()| {
        let nanos = || std::fs::read_to_string(&thread).unwrap().split(' ').next().unwrap().parse().unwrap();
        let before: u64 = nanos();
        work();
        Duration::from_nanos(nanos() - before)
    };
    let read = spent(&|| {
        world
            .reload(2, &world.read(2, "toml").replace("announce = [", "announce = ['10.61.0.0/16', "))
            .unwrap();
    });
    let announces = |prefix: &str| world.status(2).unwrap().prefixes.contains(&prefix.parse().unwrap());
    // Each round takes about a second, as that is how often a change is announced.
    let round = || {
        world.run(2, &batch("10", r"route add 40.0.0.& via 192.0.2.2\nroute delete 40.0.0.&"));
        world.run(2, "ip link set spare up; ip link set spare down; ip route add 10.62.0.0/16 dev lan");
        world.until("a route is announced", || announces("10.62.0.0/16"));
        world.run(2, "ip route delete 10.62.0.0/16");
        world.until("it is withdrawn", || !announces("10.62.0.0/16"));
    };
    // Filling the table overran the notices, and the reads that follow from that may still be due.
    world.until("changes cost less than one read", || spent(&|| (0..2).for_each(|_| round())) < read / 2);

    world.run(2, "ip route add 10.62.0.0/16 dev lan");
    world.until("a route is announced", || announces("10.62.0.0/16"));
    world.run(2, "ip route replace blackhole 10.62.0.0/16");
    world.until("one that is replaced is withdrawn", || !announces("10.62.0.0/16"));
}

#[test]
fn a_gateway_refuses_a_network_that_it_has_just_lost_and_then_uses_the_standby() {
    let _together = together();
    let world = gateways(3, LAN);
    world.until("the standby is known", || world.neap(2, "why --local 10.60.1.9").contains("So does node3"));
    let watch = format!("exec ip -4 monitor route >{:?}", world.path(2, "routes"));
    let _watch = world.spawn(2, &watch);
    world.until("it watches", || {
        world.run(2, "ip route add blackhole 10.99.0.0/16 && ip route delete 10.99.0.0/16");
        !world.read(2, "routes").is_empty()
    });
    world.run(2, "ip link delete lan");
    let place = |route| world.read(2, "routes").find(route);
    world.until("it uses the standby", || {
        world.is_served_by(2, "node3") && place("10.60.0.0/16 dev neap0").is_some()
    });
    assert!(place("unreachable 10.60.0.0/16").unwrap() < place("10.60.0.0/16 dev neap0").unwrap());
}
