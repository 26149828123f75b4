//! A client (1) reaches an exit node (3) through its provider (2), which also stands for the Internet.

use std::fs;

use crate::{World, together};

const ANY: &str = "['0.0.0.0/0', '::/0']";
/// Servers on the Internet.
pub const SERVERS: [&str; 2] = ["20.0.0.1", "2a00::1"];

pub fn network(client: &str, endpoint: &str) -> World {
    let mut world = World::new(3, &[]);
    for node in [1, 3] {
        world.plug(node, 2);
        for (at, far, host) in [(node, 2, 9), (2, node, 2)] {
            world.run(
                at,
                &format!(
                    "set -e; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.all.rp_filter=1
                    ip link set to{far} mtu 1500; ip address add 30.0.{node}.{host}/24 dev to{far}
                    ip address add 2b00:{node}::{host}/64 dev to{far} nodad; ip address add fe80::{host}/64 dev to{far} nodad"
                ),
            );
        }
        world.run(
            node,
            &format!("ip route add default via 30.0.{node}.2 && ip route add default via 2b00:{node}::2"),
        );
        world.keep_state(node);
    }
    world.run(2, "for it in 20.0.0.1 20.0.0.2 2a00::1; do ip address add $it dev lo; done");
    let leaks = "iifname to1 ip daddr 20.0.0.1 icmp type echo-request counter; \
                 iifname to1 ip6 daddr 2a00::1 meta l4proto { tcp, udp } counter; \
                 iifname to1 ip6 daddr 2a00::1 icmpv6 type echo-request counter";
    world.firewall(2, "input", leaks);
    world.run(3, "nft 'table inet n { chain c { type nat hook postrouting priority 100; iifname neap0 masquerade; }; }'");
    let [near, far] = [1, 3].map(|node| world.neap(node, &format!("keygen {:?}", world.path(node, "key"))));
    let key = |printed: &str| printed.lines().find(|line| line.len() == 44).unwrap().to_owned();
    for (node, lines, peer) in [
        (
            1,
            format!("accept = {ANY}\n{client}"),
            format!("public_key = '{}'\nendpoint = '{endpoint}'", key(&far)),
        ),
        (3, format!("announce = {ANY}"), format!("public_key = '{}'", key(&near))),
    ] {
        let rest = world.read(node, "toml");
        let config = format!("{lines}\nprivate_key_file = '{node}.key'\n{rest}[[peer]]\n{peer}\n");
        fs::write(world.path(node, "toml"), config).unwrap();
        world.start(node);
    }
    world.converge();
    world
}

impl World {
    pub fn browses_by_the_exit(&self) {
        for server in SERVERS {
            self.until("it is routed", || self.way(1, server) == "overlay");
            self.until("it answers", || self.attempt(1, &format!("ping -c1 -W1 {server}")).is_ok());
        }
        assert_eq!(self.counted(2), [0, 0, 0]);
    }

    fn cannot_browse(&self) {
        self.until("the exit is refused", || SERVERS.iter().all(|it| self.way(1, it) == "refused"));
        for server in SERVERS {
            let attempts = format!(
                "ping -c1 -W0.2 {server} || bash -c 'echo >/dev/udp/{server}/9 || >/dev/tcp/{server}/9'"
            );
            self.attempt(1, &attempts).unwrap_err();
        }
        assert_eq!(self.counted(2), [0, 0, 0]);
    }
}

#[test]
fn all_traffic_takes_the_exit_but_the_tunnels_own_and_answers_to_callers() {
    let _together = together();
    for endpoint in ["30.0.3.9", "2b00:3::9"] {
        let world = network("protect = ['20.0.0.2']", endpoint);
        world.browses_by_the_exit();
        assert_eq!(world.way(1, "30.0.3.9"), "overlay", "the exit's address is no exception");
        assert!(world.peers(1)[0].size_limit.is_none() && world.counters(1).nested_drops == 0);
        assert!(!world.neap(1, "why --local 20.0.0.1").contains("But"));
        assert!(world.neap(1, "why --local 20.0.0.2").contains("sends it by to2, outside the overlay"));

        let _server = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
        for address in ["30.0.1.9", "[2b00:1::9]"] {
            assert_eq!(world.run(3, &format!("socat -u TCP:{address}:22,connect-timeout=20 -")), "welcome\n");
        }

        // The tunnel follows the host's own default route, and not the exit's.
        world.run(
            1,
            "ip address add 30.0.1.8/24 dev to2 && ip route replace default via 30.0.1.2 src 30.0.1.8",
        );
        world.until("the exit follows the client", || {
            let seen = world.peers(3).remove(0).encryption.unwrap().endpoint.unwrap();
            seen.is_ipv6() || seen.to_string() == "30.0.1.8:6328"
        });
        world.browses_by_the_exit();

        world.reload(3, &world.read(3, "toml").replace(ANY, "[]")).unwrap();
        world.forget_withdrawn(1, "node3");
        world.until("the exit is given up", || !world.run(1, "ip rule; ip -6 rule").contains("proto 78"));
        assert_eq!(SERVERS.map(|it| world.way(1, it)), ["default"; 2]);
    }
}

#[test]
fn nothing_takes_the_default_route_while_either_daemon_is_down() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.until("it is saved", || world.read(1, "state/state.json").contains("::/0"));
    world.crash(1);
    world.cannot_browse();

    // As after a reboot, while the exit is down.
    world.crash(3);
    world.run(
        1,
        "for v in -4 -6; do ip $v route flush proto 78 table all; ip $v rule flush protocol 78; done",
    );
    world.start(1);
    world.cannot_browse();
    world.start(3);
    world.browses_by_the_exit();
}

#[test]
fn a_client_without_an_address_of_an_ip_version_refuses_that_version() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.reload(1, &world.read(1, "toml").replace("'10.9.0.1', ", "")).unwrap();
    world.until("it is refused", || SERVERS.map(|it| world.way(1, it)) == ["refused", "overlay"]);
    assert!(world.neap(1, "why --local 20.0.0.1").contains("the kernel refuses it"));
}

#[test]
fn an_exit_works_from_a_table_of_the_operators_and_outlasts_its_rule() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    world.run(1, "ip rule add lookup 78 && ip -6 rule add lookup 78");
    world.browses_by_the_exit();
    assert_eq!(world.way(1, "30.0.1.2"), "default");
    world.until("the rules are seen", || world.run(1, "ip -6 rule").contains("lookup 78 proto 78"));
    world.run(1, "ip rule delete lookup 78 && ip -6 rule delete lookup 78");
    world.browses_by_the_exit();
}

#[test]
fn an_exit_is_not_sent_what_is_meant_for_a_network_of_the_overlays() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.run(3, "ip route add 10.60.0.0/24 dev to2");
    world.reload(3, &world.read(3, "toml").replace("announce = [", "announce = ['10.60.0.0/24', ")).unwrap();
    world.until("it is routed", || world.routes_to(1, "10.60.0.0/24"));
    world.run(3, "ip route delete 10.60.0.0/24");
    world.until("it is guarded", || world.way(1, "10.60.0.9") == "refused");
    assert!(
        world.try_neap(1, "why 10.60.0.9").unwrap_err().contains("node3 has lost its way to 10.60.0.0/24")
    );
}

#[test]
fn an_address_of_the_overlay_takes_the_exit_even_if_it_is_on_another_interface_too() {
    let _together = together();
    let world = network("announce = ['10.53.0.53']", "30.0.3.9");
    world.run(
        1,
        "for it in 10.9.0.1 fd00:9::1 10.53.0.53 10.54.0.1 fd54::1; do ip address add $it dev lo; done",
    );
    world.until("the rules are written", || world.run(1, "ip -6 rule").contains("fd54::1"));
    let way = |to: &str, from: &str| world.way(1, &format!("{to} from {from} ipproto tcp sport 22"));
    assert_eq!(way(SERVERS[0], "10.54.0.1"), "default");
    assert_eq!([way(SERVERS[0], "10.9.0.1"), way(SERVERS[1], "fd00:9::1")], ["overlay"; 2]);
    assert_eq!(
        way(SERVERS[0], "10.53.0.53"),
        "overlay",
        "only marks lead an announced address past the exit"
    );
}

/// Replays the kernel's notices, so that every state of the rules is seen, however short.
#[test]
fn the_main_table_stays_first_while_the_rules_are_rewritten() {
    let _together = together();
    let world = network("announce = ['30.0.1.0/24']", "30.0.3.9");
    world.browses_by_the_exit();
    let list = || world.run(1, "ip rule list priority 32765");
    let _watch = world.spawn(1, &format!("exec ip -4 monitor rule >{:?}", world.path(1, "rules")));
    world.until("it watches", || {
        world.run(1, "ip rule add priority 5 lookup 5 && ip rule delete priority 5");
        !world.read(1, "rules").is_empty()
    });
    let mut rules: Vec<_> = list().lines().map(|it| it.trim().to_owned()).collect();
    let before = rules.len();
    world.run(1, "ip address add 10.54.0.1 dev lo");
    world.until("they are rewritten", || world.read(1, "rules").matches("Deleted 32765").count() >= before);
    for notice in world.read(1, "rules").lines().map(str::trim).filter(|it| it.contains("32765:")) {
        match notice.strip_prefix("Deleted ") {
            Some(gone) => drop(rules.remove(rules.iter().position(|it| it == gone).unwrap())),
            None => rules.push(notice.to_owned()),
        }
        let place = |text: &str| rules.iter().position(|it| it.contains(text)).unwrap();
        assert!(place("main suppress") < place("lookup 6327"), "{rules:#?}");
        assert!(place("from all lookup main suppress") < place("lookup 6328"), "{rules:#?}");
        assert!(place("from 30.0.1.9") < place("not from all"), "{rules:#?}");
    }
}

#[test]
fn a_reload_returns_only_when_the_kernel_has_the_change() {
    let _together = together();
    let world = network("protect = ['20.0.0.1']", "30.0.3.9");
    world.until("the exit is used", || world.way(1, "20.0.0.2") == "overlay");
    let config = world.read(1, "toml").replace("protect = ['20.0.0.1']", "");
    world.reload(1, &config).unwrap();
    assert_eq!(world.way(1, "20.0.0.1"), "overlay");

    let networks: Vec<_> = (0..200).map(|it| format!("100.1.{it}.0/24")).collect();
    world.reload(1, &config.replace(ANY, "['10.0.0.0/8']")).unwrap();
    assert_eq!(world.way(1, "20.0.0.1"), "default");
    world.reload(3, &world.read(3, "toml").replace(ANY, &format!("{networks:?}"))).unwrap();
    world.until("they are known", || world.neap(1, "routes --json").contains("100.1.199.0/24"));
    world.reload(1, &config).unwrap();
    assert!(world.routes_to(1, "100.1.199.0/24"));
}

#[test]
fn an_exit_is_announced_only_while_its_clients_packets_have_a_way_out() {
    let _together = together();
    let world = network("", "30.0.3.9");
    let both = |script: &str| {
        world.run(3, &format!("set -e; for gw in 30.0.3.2 2b00:3::2; do case $gw in *:*) ip='ip -6';; *) ip=ip;; esac; {script}; done"));
    };
    world.run(3, "for it in main 101; do ip route add 30.0.1.9 via 30.0.3.2 table $it; done");
    both(
        "$ip rule add fwmark 1 lookup 100; $ip route add local default dev lo table 100
        $ip route add default via $gw table 101; $ip rule add oif to2 lookup 101; $ip rule add from $gw/24 lookup 101
        $ip rule add fwmark 2 lookup 101; $ip rule add uidrange 1000-1000 lookup 101",
    );
    world.firewall(3, "prerouting", "udp dport 25 meta mark set 2");
    world.neap(3, "reload");
    (0..3).for_each(|_| world.browses_by_the_exit());
    world.run(1, "for to in 20.0.0.1 [2a00::1]; do echo | socat -u - UDP:$to:25; done");
    for (loss, repair) in [
        ("$ip route delete default", "$ip rule add iif neap0 lookup 101"),
        (
            "$ip route add default via $gw; $ip rule add iif neap0 blackhole",
            "$ip rule delete iif neap0 blackhole",
        ),
    ] {
        both(loss);
        world.until_refused(1, &SERVERS);
        both(repair);
        world.browses_by_the_exit();
    }

    // Now the firewall marks the clients' packets for table 101, and the main table is no longer their way.
    world.run(3, "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.to2.rp_filter=0");
    world.firewall(3, "prerouting", "iifname neap0 meta mark set 2");
    both("$ip rule delete iif neap0 lookup 101");
    world.neap(3, "reload");
    world.browses_by_the_exit();
    both("$ip route delete default table 101; $ip route add unreachable default table 101");
    world.until_refused(1, &SERVERS);
    world.firewall(3, "prerouting", "accept");
    world.browses_by_the_exit();
    world.firewall(3, "prerouting", "iifname neap0 meta mark set 2");
    both("$ip route delete default; $ip route replace default via $gw table 101");
    world.browses_by_the_exit();
}

#[test]
fn packets_that_an_exit_refuses_by_their_mark_do_not_withdraw_it() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.run(3, "ip route add default via 30.0.3.2 table 101; ip rule add priority 9 fwmark 2 lookup 101");
    world.run(3, "for it in 1 2; do ip rule add priority 10 fwmark $it prohibit; done");
    world.firewall(3, "prerouting", "udp dport 25 meta mark set 1; udp dport 26 meta mark set 2");
    world.neap(3, "reload");
    world.until("it is routed", || world.way(1, SERVERS[0]) == "overlay");
    world.run(3, "ip route flush table 101");
    let socket = world.within(1, || std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
    // Port 26 has lost its way, and 25 has never had one. At first the exit has passed no packet at all.
    for (port, packets) in [(25, 200), (26, 1), (26, 200), (25, 200)] {
        world.neap(3, "reload");
        let before = world.counters(3).delivered;
        (0..packets).for_each(|_| _ = socket.send_to(b"mail", (SERVERS[0], port)).unwrap());
        world.until("they have come to the exit", || world.counters(3).delivered >= before + packets);
        // This has the exit look at its ways again.
        world.run(
            3,
            "ip route add default via 30.0.3.2 metric 9; sleep 1; ip route delete default metric 9; sleep 1",
        );
        world.run(1, "ping -c1 -w5 20.0.0.1");
    }
}

/// A map gives the clients a mark, whose way the exit has lost.
fn withdrawn_for_a_mark() -> World {
    let world = network("", "30.0.3.9");
    world.run(
        3,
        "set -e; sysctl -qw net.ipv4.conf.all.rp_filter=0; ip route add default via 30.0.3.2 table 101
        ip rule add priority 9 fwmark 2 lookup 101; ip rule add priority 10 fwmark 2 prohibit
        nft 'table ip m { map by { type ipv4_addr : mark; elements = { 10.9.0.1 : 2 }; }
            chain c { type filter hook prerouting priority 0; meta mark set ip saddr map @by; }; }'",
    );
    world.neap(3, "reload");
    world.browses_by_the_exit();
    world.run(3, "ip route flush table 101");
    world.until_refused(1, &SERVERS[..1]);
    world
}

#[test]
fn an_exit_that_has_withdrawn_returns_when_a_map_gives_its_clients_another_mark() {
    let _together = together();
    let world = withdrawn_for_a_mark();
    world.run(3, "nft 'delete element ip m by { 10.9.0.1 }; add element ip m by { 10.9.0.1 : 0 }'; sleep 7");
    assert_eq!(world.way(1, SERVERS[0]), "overlay");
    world.browses_by_the_exit();
    world.run(3, "{ echo flush ruleset; nft list ruleset; } | nft -c -f -");
}

#[test]
fn it_does_not_return_for_each_unrelated_change_of_its_firewall() {
    let _together = together();
    let world = withdrawn_for_a_mark();
    let _changes = world.spawn(3, "while nft add rule ip m c ip saddr 192.0.2.66 drop; do sleep 0.2; done");
    let _pings =
        world.spawn(1, "while :; do ping -c9 -i0.05 -W0.1 20.0.0.1; sleep 0.1; done >/dev/null 2>&1");
    world.firewall(2, "prerouting", "tcp dport { 80, 443 } counter");
    world.run(3, "sleep 7");
    assert_eq!(world.way(1, SERVERS[0]), "refused");
    assert_eq!(world.read(3, "log").matches("withdrawing 0.0.0.0/0").count(), 1);
    world.run(3, "nft flush chain ip m c; sleep 7");
    assert_eq!(world.way(1, SERVERS[0]), "overlay", "the change that mends it must not wait");
    assert_eq!(world.counted(2), [0], "a probe has left the host");
}

#[test]
fn no_probe_leaves_an_exit_whose_firewall_sets_the_hop_limit() {
    let _together = together();
    let world = network("", "30.0.3.9");
    // Only the first user namespace may change a packet.
    if !world.run(3, "cat /proc/self/uid_map").contains("4294967295") {
        return;
    }
    world.firewall(2, "prerouting", "tcp dport { 80, 443 } counter");
    world.firewall(3, "prerouting", "iifname neap0 ip ttl set 64");
    world.run(3, "ip rule add priority 9 fwmark 2 lookup 101");
    (0..3).for_each(|_| _ = world.neap(3, "reload"));
    world.run(1, "ping -c1 -w9 20.0.0.1");
    assert_eq!(world.counted(2), [0]);
}

/// Whether a client calls the Internet over TCP by an exit that refuses all that this script does not let out.
fn serves_before_a_refusal(script: &str) -> bool {
    let _together = together();
    let world = network("", "30.0.3.9");
    let _servers =
        [2, 3].map(|it| world.serve(it, 443, "exec socat TCP6-LISTEN:443,fork SYSTEM:'echo welcome'"));
    world.run(3, &format!("set -e; sysctl -qw net.ipv4.conf.all.rp_filter=0; {script}"));
    world.neap(3, "reload");
    let call = "socat -u TCP:20.0.0.1:443,connect-timeout=9 -";
    assert_eq!(world.run(1, call), "welcome\n");
    world.run(3, "ip rule add priority 200 iif neap0 prohibit");
    // The exit looks at its ways every 5 s.
    world.attempt(1, &format!("sleep 7; {call}")).is_ok_and(|it| it == "welcome\n")
}

#[test]
fn an_exit_that_lets_out_only_tcp_stays() {
    assert!(serves_before_a_refusal("ip rule add priority 100 iif neap0 ipproto tcp lookup main"));
}

#[test]
fn so_does_one_that_lets_out_only_some_destinations() {
    assert!(serves_before_a_refusal("ip rule add priority 100 iif neap0 to 20.0.0.0/24 lookup main"));
}

#[test]
fn so_does_one_whose_way_out_is_the_second_rule_that_a_mark_meets() {
    assert!(serves_before_a_refusal(
        "nft 'table ip m { chain c { type filter hook prerouting priority 0; iifname neap0 meta mark set 0x1100; }; }'
        ip rule add priority 100 fwmark 0x100/0xf00 lookup 50; ip rule add priority 101 fwmark 0x1000/0xf000 lookup main"
    ));
}

#[test]
fn so_does_one_that_redirects_its_clients_to_a_proxy() {
    let redirect = "nft 'table ip m { chain c { type nat hook prerouting priority -100; iifname neap0 tcp dport 443 redirect; }; }'";
    assert!(serves_before_a_refusal(redirect));
}

/// The exit marks its client's large packets with 2 and the others with 1. Each mark has a table, and no other way.
fn marking_by_size() -> World {
    let world = network("", "30.0.3.9");
    world.firewall(
        3,
        "prerouting",
        "iifname neap0 meta mark set 1; iifname neap0 meta length > 500 meta mark set 2",
    );
    world.run(
        3,
        "sysctl -qw net.ipv4.conf.all.rp_filter=0
        for it in 1 2; do ip route add unreachable default metric 9 table 10$it; ip rule add fwmark $it lookup 10$it; done",
    );
    world.neap(3, "reload");
    world.until("it is routed", || world.way(1, SERVERS[0]) == "overlay");
    world
}

#[test]
fn an_exit_that_has_never_had_a_way_for_any_of_many_packets_withdraws() {
    let _together = together();
    let world = marking_by_size();
    let socket = world.within(1, || std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
    world.until("it withdraws", || (0..10).any(|_| socket.send_to(b"x", (SERVERS[0], 9)).is_err()));
    world.run(3, "ip route add default via 30.0.3.2 table 101");
    world.browses_by_the_exit();
}

#[test]
fn an_exit_whose_clients_have_moved_to_another_mark_outlasts_the_first_ones_way() {
    let _together = together();
    let world = marking_by_size();
    world.run(3, "for it in 101 102; do ip route add default via 30.0.3.2 table $it; done");
    world.neap(3, "reload");
    world.run(1, "ping -qf -c1000 20.0.0.1");
    for metric in 1..=4 {
        world.run(1, "ping -qf -c100 -s600 20.0.0.1");
        // This has the exit look at its ways again.
        world.run(3, &format!("ip route add default via 30.0.3.2 metric {metric}; sleep 1.5"));
    }
    world.run(3, "ip route delete default via 30.0.3.2 table 101; sleep 3");
    world.run(1, "ping -c1 -w5 -s600 20.0.0.1");
}

/// The exit lets out only two servers, each by a mark and a table of its own. The first has had most packets.
fn marking_by_destination() -> World {
    let world = network("", "30.0.3.9");
    world.firewall(3, "prerouting", "ip daddr 20.0.0.1 meta mark set 1; ip daddr 20.0.0.2 meta mark set 2");
    world.run(
        3,
        "set -e; sysctl -qw net.ipv4.conf.all.rp_filter=0; ip rule add priority 20 iif neap0 prohibit
        ip link add unplugged up type veth
        for it in 1 2; do ip route add default via 30.0.3.2 table 10$it; ip rule add priority 9 fwmark $it lookup 10$it; done",
    );
    world.neap(3, "reload");
    world.until("it answers", || world.attempt(1, "ping -c1 -W1 20.0.0.1").is_ok());
    for (mark, count) in [(1, 1000), (2, 50)] {
        world.until("the mark has served", || {
            world.run(1, &format!("ping -qf -c{count} 20.0.0.{mark}"));
            // This has the exit look at its ways again.
            world.run(3, "ip rule add priority 30 lookup 30; ip rule delete priority 30; sleep 2");
            let state: String = world.read(3, "state/state.json").split_whitespace().collect();
            state.contains(&format!("[{mark},true]"))
        });
    }
    world
}

#[test]
fn an_exit_that_marks_by_destination_follows_its_main_way_whatever_a_trickle_has_taken() {
    let _together = together();
    let world = marking_by_destination();
    let socket = world.within(1, || std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
    for loss in ["ip route flush table 101", "ip route replace default dev unplugged table 101"] {
        world.run(3, loss);
        world.until("it withdraws", || (0..10).any(|_| socket.send_to(b"x", (SERVERS[0], 9)).is_err()));
        world.run(3, "ip route replace default via 30.0.3.2 dev to2 table 101");
        world.until("it answers", || world.attempt(1, "ping -c1 -W1 20.0.0.1").is_ok());
    }
}

/// Whether the exit withdraws when this table goes, and only a monitor sends, to the second server.
fn withdraws_for_a_monitor(world: &World, table: u32) -> bool {
    world.run(3, &format!("ip route flush table {table}"));
    for _ in 0..3 {
        world.run(1, "ping -q -c100 -i0.01 -W0.1 20.0.0.2 || true");
        // This has the exit look at its ways again.
        world.run(3, "ip rule add priority 30 lookup 30; ip rule delete priority 30; sleep 1.5");
    }
    world.read(3, "log").contains("withdrawing 0.0.0.0/0")
}

#[test]
fn a_monitor_whose_way_is_lost_does_not_withdraw_it_after_a_reload() {
    let _together = together();
    let world = marking_by_destination();
    world.neap(3, "reload");
    assert!(!withdraws_for_a_monitor(&world, 102));
    world.run(1, "ping -c1 -w5 20.0.0.1");
}

#[test]
fn nor_after_a_boot() {
    let _together = together();
    let mut world = marking_by_destination();
    world.stop(3);
    world.unseal(3);
    world.start(3);
    world.until("it answers", || world.attempt(1, "ping -c1 -W1 20.0.0.1").is_ok());
    assert!(!withdraws_for_a_monitor(&world, 102));
    world.run(3, "ip route add default via 30.0.3.2 table 102; ip route flush table 101");
    let socket = world.within(1, || std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
    world.until("it withdraws", || (0..10).any(|_| socket.send_to(b"x", (SERVERS[0], 9)).is_err()));
}

#[test]
fn nor_on_the_way_that_the_clients_have_left() {
    let _together = together();
    let world = marking_by_destination();
    world.firewall(3, "prerouting", "ip daddr 20.0.0.1 meta mark set 2; ip daddr 20.0.0.2 meta mark set 1");
    assert!(!withdraws_for_a_monitor(&world, 101));
    world.run(1, "ping -c1 -w5 20.0.0.1");
    world.run(3, "{ echo flush ruleset; nft list ruleset; } | nft -c -f -");
}

#[test]
fn such_an_exit_returns_when_its_firewall_fails_over_to_an_unused_mark() {
    let _together = together();
    let world = marking_by_destination();
    world.run(
        3,
        "ip route add default via 30.0.3.2 table 103; ip rule add priority 9 fwmark 3 lookup 103
        ip route flush table 101; ip route flush table 102",
    );
    world.until_refused(1, &SERVERS[..1]);
    world.firewall(3, "prerouting", "ip daddr 20.0.0.1 meta mark set 3");
    world.run(3, "sleep 7");
    assert_eq!(world.way(1, SERVERS[0]), "overlay", "it must not wait for a trial");
    world.run(1, "ping -c1 -w5 20.0.0.1");
}

const VPN: &str = "ip route add default via 30.0.3.2 table 101; ip route add default via 2b00:3::2 table 101";
const LOSE_VPN: &str = "for v in -4 -6; do ip $v route flush table 101; done";

/// One rule leads the exit's clients to a VPN's table, and the next refuses them.
fn behind_a_kill_switch() -> World {
    let world = network("", "30.0.3.9");
    world.run(3, VPN);
    world.run(
        3,
        "for v in -4 -6; do ip $v rule add priority 9 iif neap0 lookup 101; ip $v rule add priority 10 iif neap0 prohibit; done",
    );
    world.neap(3, "reload");
    world.browses_by_the_exit();
    world
}

#[test]
fn the_hosts_own_default_route_keeps_no_exit_whose_clients_may_not_take_it() {
    let _together = together();
    let mut world = behind_a_kill_switch();
    world.run(3, LOSE_VPN);
    world.until_refused(1, &SERVERS);
    world.stop(3);
    world.start(3);
    world.until("it is back", || world.way(1, "10.9.0.3") == "overlay");
    world.run(3, "sleep 7");
    world.until_refused(1, &SERVERS);
    world.run(3, VPN);
    world.browses_by_the_exit();
}

#[test]
fn but_it_keeps_one_that_has_a_proxy_beside_the_lost_way() {
    let _together = together();
    let world = behind_a_kill_switch();
    let redirect = "nft 'table inet m { chain c { type nat hook prerouting priority -100; iifname neap0 tcp dport 443 redirect; }; }'";
    world.run(3, &format!("{redirect}; {LOSE_VPN}; sleep 7"));
    assert_eq!(SERVERS.map(|it| world.way(1, it)), ["overlay"; 2]);
}

#[test]
fn an_exit_stays_whose_table_has_only_the_allowed_networks() {
    assert!(serves_before_a_refusal(
        "ip route add 20.0.0.0/24 via 30.0.3.2 table 101; ip rule add priority 100 iif neap0 lookup 101"
    ));
}

#[test]
fn so_it_does_when_the_hosts_own_uplink_fails_over() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.run(
        3,
        "set -e; sysctl -qw net.ipv4.conf.all.rp_filter=0; ip rule add priority 40000 lookup 200; sleep 2
        ip route add default via 30.0.3.2 table 200; ip route add 20.0.0.0/24 via 30.0.3.2 table 101
        ip rule add priority 9 iif neap0 lookup 101; ip rule add priority 10 iif neap0 prohibit
        ip route delete default; sleep 7",
    );
    world.run(1, "ping -c1 -w5 20.0.0.1");
}

#[test]
#[should_panic(expected = "known issue: the host's own way may be a proxy's")]
fn an_exit_behind_a_kill_switch_withdraws_if_the_vpn_takes_its_rule_along() {
    let _together = together();
    let world = behind_a_kill_switch();
    world.run(3, &format!("for v in -4 -6; do ip $v rule delete priority 9; done; {LOSE_VPN}; sleep 7"));
    let ways = SERVERS.map(|it| world.way(1, it));
    world.run(3, "for v in -4 -6; do ip $v rule delete priority 10; done");
    world.browses_by_the_exit();
    assert_eq!(ways, ["refused"; 2], "known issue: the host's own way may be a proxy's");
}
