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
    world.until("it is saved", || {
        let state = serde_json::from_str::<serde_json::Value>(&world.read(1, "state/state.json"));
        state.is_ok_and(|it| it["nodes"].to_string().contains("::/0"))
    });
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
fn an_exit_is_announced_only_while_a_table_that_its_clients_may_use_has_a_default_route() {
    let _together = together();
    let world = network("", "30.0.3.9");
    let both = |script: &str| {
        world.run(3, &format!("set -e; for gw in 30.0.3.2 2b00:3::2; do case $gw in *:*) ip='ip -6';; *) ip=ip;; esac; {script}; done"));
    };
    world.run(3, "for it in main 101; do ip route add 30.0.1.9 via 30.0.3.2 table $it; done");
    both(
        "$ip rule add fwmark 1 lookup 100; $ip route add local default dev lo table 100; $ip route add default via $gw table 101",
    );
    world.neap(3, "reload");
    world.browses_by_the_exit();
    assert!(world.neap(3, &format!("check --config {:?}", world.path(3, "toml"))).contains("`exit_check`"));
    for (loss, repair) in [
        ("$ip route delete default", "$ip rule add iif neap0 lookup 101"),
        ("$ip route replace unreachable default table 101", "$ip route replace default via $gw table 101"),
    ] {
        both(loss);
        world.until_refused(1, &SERVERS);
        both(repair);
        world.browses_by_the_exit();
    }
}
