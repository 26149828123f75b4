//! Callers from outside the overlay reach an exit's client: its own ports, and those that it publishes by DNAT.

use std::net::UdpSocket;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::exits::{SERVERS, network};
use crate::{Process, World, together};

/// A client that publishes a port of a container. The exit node's host stands for a caller on the Internet.
fn publishing(lines: &str) -> (World, [Process; 2]) {
    let world = network(lines, "30.0.3.9");
    // The container's namespace lasts as long as its server.
    let pid = world.path(1, "container");
    let server = "socat TCP6-LISTEN:80,fork SYSTEM:\"echo welcome\"";
    let container = world.spawn(1, &format!("exec unshare --net sh -c 'echo $$ >{pid:?}; exec {server}'"));
    world.until("the container runs", || world.read(1, "container").ends_with('\n'));
    world.run(
        1,
        &format!(
            "set -e; pid=$(cat {pid:?}); ip link add lan up type veth peer name eth0 netns $pid
            ip address add 10.60.1.1/24 dev lan; ip address add fd60::1/64 dev lan nodad
            nsenter -t $pid -n sh -ec 'ip link set eth0 up
                ip address add 10.60.1.9/24 dev eth0; ip address add fd60::9/64 dev eth0 nodad
                ip route add default via 10.60.1.1; ip route add default via fd60::1'"
        ),
    );
    let own = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
    (world, [container, own])
}

const PUBLISH: &str =
    "nft 'flush ruleset; table inet docker { chain c { type nat hook prerouting priority -100;
    iifname to2 tcp dport 80 dnat ip to 10.60.1.9; iifname to2 tcp dport 80 dnat ip6 to fd60::9; }; }'";

fn answers(world: &World, address: &str) -> bool {
    world.attempt(3, &format!("socat -u TCP:{address},connect-timeout=2 -")).is_ok_and(|it| it == "welcome\n")
}

/// The daemon marks answers once it has seen the host track a connection.
fn until_marked(world: &World) {
    world.until("the answers are marked", || {
        world.neap(1, "reload");
        world.run(1, "nft list ruleset").contains("ct label")
    });
}

/// Whether a caller on the Internet is answered at this address and port.
fn answers_from_afar(world: &World, address: &str) -> bool {
    let from = if address.starts_with('[') { "[2a00::1]" } else { "20.0.0.2" };
    let call = format!("socat -T2 -u TCP:{address},bind={from},connect-timeout=1 -");
    world.attempt(2, &call).is_ok_and(|it| it == "welcome\n")
}

fn until_answered(world: &World, addresses: &[&str]) {
    addresses.iter().for_each(|address| world.until(address, || answers_from_afar(world, address)));
}

const SSH: [&str; 2] = ["30.0.1.9:22", "[2b00:1::9]:22"];
const WEB: [&str; 2] = ["30.0.1.9:80", "[2b00:1::9]:80"];

fn lose_the_exit(world: &World) {
    world.run(3, "ip route delete default && ip -6 route delete default");
    world.until_refused(1, &SERVERS);
}

#[test]
fn a_published_port_answers_its_callers_also_after_the_firewall_is_reloaded() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.browses_by_the_exit();
    for flush in [PUBLISH, PUBLISH, "{ echo flush ruleset; nft list ruleset; } | nft -f -"] {
        world.run(1, flush);
        for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
            world.until(address, || answers(&world, address));
        }
    }
    world.reload(1, &world.read(1, "toml").replace("accept =", "# ")).unwrap();
    assert_eq!(world.run(1, "sysctl -n net.ipv4.conf.to2.src_valid_mark"), "0\n");
    // The operator's DNAT keeps tracking on anyway, and only the seal for what that translates may use it.
    for chain in world.run(1, "nft list ruleset").split("chain ").filter(|it| it.contains("ct ")) {
        assert!(
            ["seal_inbound ", "inbound_ways ", "inbound_callers "].iter().any(|it| chain.starts_with(it)),
            "{chain}"
        );
    }
    until_answered(&world, &WEB);
    world.run(1, "nft delete table inet docker");
    world.until("the host stops tracking for us", || !world.run(1, "nft list ruleset").contains("ct "));
}

#[test]
fn a_port_that_is_published_from_the_overlays_address_answers_and_a_saved_firewall_loads_without_the_device()
{
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.run(1, &PUBLISH.replace("10.60.1.9", "10.9.0.1:22").replace("fd60::9", "[fd00:9::1]:22"));
    world.browses_by_the_exit();
    for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
        world.until(address, || {
            world.neap(1, "reload");
            answers(&world, address)
        });
    }
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.to2.rp_filter=1");
    world.neap(1, "reload");
    world.until("it answers behind a strict filter", || answers(&world, "30.0.1.9:80"));
    let saved = world.run(1, "nft list ruleset");
    assert!(saved.contains("fib daddr"), "{saved}");
    std::fs::write(world.path(2, "nft"), saved).unwrap();
    world.run(2, &format!("nft -f {:?}", world.path(2, "nft")));
}

#[test]
fn a_published_port_answers_by_the_exit_a_caller_that_came_by_it_and_the_operators_table_stays() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['10.60.1.0/24', 'fd60::/64']");
    world.run(1, &PUBLISH.replace("iifname to2 ", "").replace("docker", "neap"));
    world.browses_by_the_exit();
    until_marked(&world);
    world.run(
        3,
        "nft 'table inet d { chain c { type nat hook prerouting priority -100;
        tcp dport 80 dnat ip to 10.60.1.1; tcp dport 80 dnat ip6 to fd60::1; }; }'",
    );
    world.firewall(1, "postrouting", "oifname to2 tcp sport 80 counter");
    for address in ["30.0.3.9:80,bind=20.0.0.2", "[2b00:3::9]:80,bind=[2a00::1]"] {
        world.until(address, || {
            let answer = world.attempt(2, &format!("socat -u TCP:{address},connect-timeout=1 -"));
            assert_eq!(world.counted(1), [0], "answers took the uplink");
            answer.is_ok_and(|it| it == "welcome\n")
        });
    }
}

#[test]
fn a_published_port_answers_after_a_boot_at_which_the_daemon_cannot_start() {
    let _together = together();
    let (mut world, _servers) = publishing("");
    world.browses_by_the_exit();
    world.signal(1, Signal::SIGTERM);
    world.reap(1);
    world.run(1, &format!("ip link delete neap0; {PUBLISH}"));
    world.run(
        1,
        "for v in -4 -6; do ip $v route flush proto 78 table all; ip $v rule flush protocol 78; done",
    );
    world.neap(1, &format!("guard --config {:?}", world.path(1, "toml")));
    world.unseal(1);
    world.configure(1, "typo = 1");
    for address in ["30.0.1.9:80", "[2b00:1::9]:80"] {
        // The service is started again every second.
        world.until(address, || {
            world.try_neap(1, &format!("run --config {:?}", world.path(1, "toml"))).unwrap_err();
            answers(&world, address)
        });
    }
    assert_eq!(SERVERS.map(|it| world.way(1, it)), ["refused"; 2]);
}

/// Has the container echo datagrams. Returns the command that publishes that port, too.
fn echoing(world: &World) -> (Process, String) {
    let container = world.read(1, "container");
    let echo = format!("exec nsenter -t {} -n socat UDP6-RECVFROM:80,fork EXEC:cat", container.trim());
    (world.spawn(1, &echo), PUBLISH.replace("iifname to2 tcp", "udp"))
}

/// A UDP flow from the Internet to that port.
fn flow(world: &World, from: &str, to: &str) -> UdpSocket {
    let socket = world.within(2, || UdpSocket::bind((from, 0)).unwrap());
    socket.connect((to, 80)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    socket
}

fn is_echoed(flow: &UdpSocket, byte: u8) -> bool {
    let (_, mut heard) = (flow.send(&[byte]), [0]);
    flow.recv(&mut heard).is_ok() && heard == [byte]
}

#[test]
fn a_connection_that_came_by_the_exit_before_the_answers_were_marked_is_still_answered_by_it() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['10.60.1.0/24', 'fd60::/64']");
    world.browses_by_the_exit();
    world.run(
        3,
        "nft 'table inet d { chain c { type nat hook prerouting priority -100;
        udp dport 80 dnat ip to 10.60.1.1; udp dport 80 dnat ip6 to fd60::1; }; }'",
    );
    let (_echo, publish) = echoing(&world);
    let flows = [flow(&world, "20.0.0.2", "30.0.3.9"), flow(&world, "2a00::1", "2b00:3::9")];
    let call = |byte| flows.iter().for_each(|it| world.until("it is answered", || is_echoed(it, byte)));
    // If the daemon's table is back before the calls, the test passes and shows less.
    world.run(1, &publish);
    world.unseal(1);
    call(1);
    until_marked(&world);
    world.firewall(1, "postrouting", "oifname to2 udp sport 80 counter");
    call(2);
    assert_eq!(world.counted(1), [0], "answers took the uplink");
}

#[test]
fn a_caller_from_outside_of_an_announced_address_is_answered_if_it_began_before_the_marks() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['30.0.1.0/24']");
    let (_echo, publish) = echoing(&world);
    world.browses_by_the_exit();
    // A strict filter would drop the first datagram, and leave no trace of it.
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.pause(1);
    world.unseal(1);
    world.run(1, &publish);
    let early = flow(&world, "20.0.0.2", "30.0.1.9");
    assert!(!is_echoed(&early, 1));
    world.signal(1, Signal::SIGCONT);
    world.until("a new caller is answered", || is_echoed(&flow(&world, "20.0.0.2", "30.0.1.9"), 2));
    assert!((0..3).any(|_| is_echoed(&early, 3)));
}

#[test]
fn a_published_port_answers_on_a_host_with_many_addresses_that_it_announces() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['30.0.1.0/24', '2b00:1::/64']");
    world.run(
        1,
        "for it in $(seq 10 250); do echo address add 2b00:1::$it/64 dev to2 nodad; done | ip -batch -",
    );
    world.run(1, PUBLISH);
    world.browses_by_the_exit();
    for address in ["30.0.1.9:80,bind=20.0.0.2", "[2b00:1::250]:80,bind=[2a00::1]"] {
        let call = format!("socat -u TCP:{address},connect-timeout=1 -");
        world.until(address, || world.attempt(2, &call).is_ok_and(|it| it == "welcome\n"));
    }
}

/// The same with a table of the operator's. The port is published to the overlay too, at the LAN's address.
fn publishing_with_a_table() -> (World, [Process; 2]) {
    let (world, servers) = publishing("table = 78\nannounce = ['10.60.1.0/24', 'fd60::/64']");
    world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
    world.run(1, &PUBLISH.replace("iifname to2 ", ""));
    world.browses_by_the_exit();
    world.until("it answers a caller outside", || answers_a_stranger(&world));
    (world, servers)
}

/// The exit's route has a hole for its own address.
fn answers_a_stranger(world: &World) -> bool {
    answers_from_afar(world, WEB[0])
}

#[test]
fn a_published_port_answers_a_caller_in_the_overlay_by_the_overlay_with_a_table_of_the_operators() {
    let _together = together();
    let (world, _servers) = publishing_with_a_table();
    world.firewall(
        1,
        "postrouting",
        "oifname to2 ip daddr 10.9.0.3 counter; oifname to2 ip6 daddr fd00:9::3 counter",
    );
    for has_rule in [true, false] {
        for address in ["10.60.1.1:80", "[fd60::1]:80", "30.0.1.9:80", "[2b00:1::9]:80"] {
            world.until(address, || {
                let is_answered = answers(&world, address);
                assert_eq!(world.counted(1), [0, 0], "answers took the uplink");
                is_answered
            });
        }
        assert!(answers_a_stranger(&world));
        if has_rule {
            world.run(1, "for v in -4 -6; do ip $v rule delete lookup 78; done");
            world.until("that is seen", || world.neap(1, "status").contains("rule"));
        }
    }
}

/// The caller is behind a VPN, which is a second link to node 2. Only table 77 leads there.
#[test]
fn a_published_ports_answers_follow_the_hosts_other_rules_behind_the_operators_table() {
    let _together = together();
    let (world, _servers) = publishing_with_a_table();
    world.plug_named((1, "vpn"), (2, "vpn"));
    for node in [1, 2] {
        let script = format!(
            "ip address add 10.77.0.{node}/24 dev vpn; for it in fd77 fe80; do ip address add $it::{node}/64 dev vpn nodad; done"
        );
        world.run(node, &format!("sysctl -qw net.ipv4.conf.all.rp_filter=2; {script}"));
    }
    world.run(2, "ip address add 20.7.0.1 dev lo && ip address add 2a07::1 dev lo");
    world.run(
        1,
        "ip route add 20.7.0.0/16 via 10.77.0.2 dev vpn onlink table 77 && ip route add 2a07::/16 via fe80::2 dev vpn table 77",
    );
    world.firewall(
        2,
        "input",
        "iifname to1 ip daddr 20.7.0.1 counter; iifname to1 ip6 daddr 2a07::1 counter",
    );
    for rules in [
        ["priority 100 lookup 78", "priority 200 lookup 77"],
        ["priority 100 lookup 78", "priority 101 lookup 77"],
        ["priority 100 lookup 78", "priority 100 lookup 77"],
        ["priority 100 lookup 78", "priority 101 iif lan ipproto tcp sport 80 lookup 77"],
        ["priority 100 not fwmark 78 lookup 78", "priority 200 lookup 77"],
    ] {
        world.pause(1);
        world.run(1, "for v in -4 -6; do for it in 77 78; do ip $v rule flush table $it; done; done");
        for rule in rules {
            world.run(1, &format!("ip rule add {rule} && ip -6 rule add {rule}"));
        }
        world.signal(1, Signal::SIGCONT);
        // The daemon answers once it has mended its rules.
        world.neap(1, "reload");
        for call in ["30.0.1.9:80,bind=20.7.0.1", "[2b00:1::9]:80,bind=[2a07::1]"] {
            assert_eq!(world.run(2, &format!("socat -u TCP:{call},connect-timeout=20 -")), "welcome\n");
        }
        assert_eq!(world.counted(2), [0, 0], "answers passed the VPN by: {rules:?}");
        until_answered(&world, &WEB);
        world.until("the overlay is answered", || answers(&world, "10.60.1.1:80"));
    }
}

#[test]
fn a_published_port_answers_while_the_exit_in_the_operators_table_is_lost() {
    let _together = together();
    let (world, _servers) = publishing_with_a_table();
    lose_the_exit(&world);
    until_answered(&world, &WEB);
}

#[test]
fn a_port_that_is_published_from_the_overlays_address_answers_while_the_exit_is_lost() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, &PUBLISH.replace("10.60.1.9", "10.9.0.1:22").replace("fd60::9", "[fd00:9::1]:22"));
    world.browses_by_the_exit();
    until_answered(&world, &WEB);
    lose_the_exit(&world);
    until_answered(&world, &WEB);
    assert!(!answers_from_afar(&world, "10.9.0.1:22"));
}

const ON_LO: &str = "announce = ['10.53.0.53', 'fd53::53']";
const SSH_ON_LO: [&str; 2] = ["10.53.0.53:22", "[fd53::53]:22"];
/// The manual gives these for a host without nftables.
const SSH_RULES: &str = "ip rule add from 10.53.0.53 ipproto tcp sport 22 lookup main
    ip -6 rule add from fd53::53 ipproto tcp sport 22 lookup main";

/// A client with an announced address on `lo`, which its provider has a route to.
fn managed(lines: &str) -> (World, [Process; 2]) {
    let (world, servers) = publishing(&format!("{ON_LO}\n{lines}"));
    world.run(1, "ip address add 10.53.0.53 dev lo && ip address add fd53::53 dev lo");
    world.run(2, "ip route add 10.53.0.53 via 30.0.1.9 && ip route add fd53::53 via 2b00:1::9");
    if !lines.is_empty() {
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
    }
    world.browses_by_the_exit();
    world.neap(1, "reload");
    (world, servers)
}

#[test]
fn ssh_answers_from_outside_with_any_table_even_without_a_seal_or_a_daemon() {
    let _together = together();
    for lines in ["", "table = 78"] {
        let (mut world, _servers) = managed(lines);
        until_answered(&world, &[SSH, SSH_ON_LO].concat());
        world.crash(1);
        world.way_once_dead(1, "fd00:9::3");
        world.unseal(1);
        until_answered(&world, &SSH);
        world.run(1, SSH_RULES);
        until_answered(&world, &SSH_ON_LO);
        assert_eq!(SERVERS.map(|it| world.way(1, it)), ["refused"; 2]);
    }
}

#[test]
fn without_the_seal_a_call_from_an_outside_address_and_a_servers_port_takes_the_exit() {
    let _together = together();
    let (world, _servers) = managed("table = 78");
    until_answered(&world, &SSH);
    world.pause(1);
    world.unseal(1);
    for (from, to) in [("30.0.1.9", SERVERS[0]), ("2b00:1::9", SERVERS[1])] {
        let way = |port| world.attempt(1, &format!("ip route get {to} from {from} ipproto tcp sport {port}"));
        assert!(way(22).unwrap().contains("dev to2"), "SSH answers from {from}");
        for port in [21, 5000, 65000] {
            assert!(!way(port).is_ok_and(|it| it.contains("dev to2")), "a call from {from} and {port} leaks");
        }
    }
}

#[test]
fn without_the_seal_an_announced_address_is_silent_to_the_outside_and_ssh_still_answers() {
    let _together = together();
    let (world, _servers) = managed("");
    until_answered(&world, &SSH_ON_LO);
    world.pause(1);
    world.unseal(1);
    until_answered(&world, &SSH);
    assert!(!answers_from_afar(&world, SSH_ON_LO[0]), "no rule tells its answer from a call");
}

#[test]
fn a_client_that_cannot_write_its_nftables_table_uses_the_exit_and_answers_ssh() {
    let _together = together();
    let (mut world, _servers) = managed("");
    world.crash(1);
    let _holder = world.deny_seal(1);
    world.start(1);
    world.browses_by_the_exit();
    until_answered(&world, &SSH);
    world.run(1, SSH_RULES);
    until_answered(&world, &SSH_ON_LO);
    assert!(world.read(1, "log").contains("cannot write the nftables table"));
}

#[test]
fn an_announced_address_answers_each_caller_by_the_way_that_it_came() {
    let _together = together();
    for lines in ["", "table = 78"] {
        let (world, _servers) = managed(lines);
        let _echo = ["UDP4-RECVFROM:80,bind=10.53.0.53", "UDP6-RECVFROM:80,bind=[fd53::53]"]
            .map(|it| world.spawn(1, &format!("exec socat {it},fork EXEC:cat")));
        world.run(
            3,
            "nft 'table inet d { chain c { type nat hook prerouting priority -100;
            tcp dport 22 dnat ip to 10.53.0.53; tcp dport 22 dnat ip6 to fd53::53; }; }'",
        );
        world.firewall(2, "prerouting", "iifname to1 tcp sport 22 counter");
        until_answered(&world, &["30.0.3.9:22", "[2b00:3::9]:22"]);
        assert_eq!(world.counted(2), [0], "answers to the exit's callers took the uplink");
        // This is firewalld's reverse-path filter.
        world.firewall(
            1,
            "prerouting",
            "meta nfproto ipv6 meta l4proto udp fib saddr . mark . iif oif missing drop",
        );
        let flows = [flow(&world, "20.0.0.2", "10.53.0.53"), flow(&world, "2a00::1", "fd53::53")];
        flows.iter().for_each(|it| world.until(&format!("{it:?} is answered {lines}"), || is_echoed(it, 1)));
        lose_the_exit(&world);
        flows.iter().for_each(|it| world.until("it is still answered", || is_echoed(it, 2)));
    }
}

#[test]
fn a_firewalls_own_mark_bit_changes_nothing_and_is_kept() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, PUBLISH);
    world.run(
        1,
        "nft 'table inet m { chain o { type route hook output priority -150; meta mark set mark or 0x100; };
        chain p { type filter hook prerouting priority -150; meta mark set mark or 0x100; };
        chain l { type filter hook postrouting priority 0; meta mark and 0x100 == 0 drop; }; }'",
    );
    world.browses_by_the_exit();
    until_answered(&world, &[SSH, WEB].concat());
    world.ping(1, 3);
}

#[test]
fn a_saved_firewall_does_not_bring_an_old_table_back() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(1, PUBLISH);
    world.browses_by_the_exit();
    until_answered(&world, &WEB);
    let saved =
        format!("flush ruleset\n{}", world.run(1, "nft list ruleset").replace("\"neap0\"", "\"other\""));
    std::fs::write(world.path(1, "nft"), saved.replace("0x0000004f", "0x00000000")).unwrap();
    world.run(1, &format!("ip address add 30.0.1.10/24 dev to2 && nft -f {:?}", world.path(1, "nft")));
    until_answered(&world, &["30.0.1.10:80", WEB[1]]);
}

#[test]
fn a_published_port_answers_behind_a_strict_filter_where_proc_sys_is_read_only() {
    let _together = together();
    let (mut world, _servers) = publishing("");
    std::fs::write(
        world.path(1, "prelude"),
        "mount --bind /proc/sys /proc/sys && mount -o remount,bind,ro /proc/sys",
    )
    .unwrap();
    world.crash_and_start(1);
    world.run(1, PUBLISH);
    world.browses_by_the_exit();
    until_answered(&world, &WEB);
}

#[test]
fn a_published_port_answers_behind_a_strict_reverse_path_filter() {
    let _alone = crate::alone();
    let (world, _servers) = publishing("");
    world.browses_by_the_exit();
    world.run(1, PUBLISH);
    world.until("it answers over IPv6", || answers(&world, "[2b00:1::9]:80"));
    world.until("the host's own port answers", || answers(&world, "30.0.1.9:22"));
    world.wait_briefly("the filter looks at marks", || {
        world.run(1, "sysctl -n net.ipv4.conf.to2.src_valid_mark") != "0\n"
    });
    assert!(answers(&world, "30.0.1.9:80"), "the filter drops callers of a published port");

    // What is translated to an address on the Internet still takes the exit.
    world.run(1, "nft add rule inet docker c iifname lan ip daddr 10.60.1.1 icmp type echo-request dnat ip to 20.0.0.1");
    world
        .attempt(1, &format!("nsenter -t {} -n ping -c1 -W0.3 10.60.1.1", world.read(1, "container").trim()))
        .unwrap_err();
    assert_eq!(world.counted(2), [0, 0, 0]);
}

#[test]
fn a_published_port_answers_behind_a_strict_filter_beside_a_rule_for_a_mark() {
    let _together = together();
    let (mut world, _servers) = publishing("");
    world.run(1, PUBLISH);
    world.browses_by_the_exit();
    until_answered(&world, &WEB[..1]);
    // A filter that counted this mark would drop the pings, since table 100 leads their answers elsewhere.
    world.run(1, "ip route add default dev lan table 100 && ip rule add fwmark 1 lookup 100");
    world.run(1, "nft 'table ip m { chain p { type filter hook prerouting priority -150; icmp type echo-request meta mark set 1; }; }'");
    world.run(2, "ip address add 10.60.1.77 dev lo");
    world.firewall(1, "input", "ip saddr 10.60.1.77 counter");
    for _ in 0..2 {
        world.neap(1, "reload");
        until_answered(&world, &WEB[..1]);
        world.run(2, "echo | socat -u - UDP:30.0.1.9:9,bind=10.60.1.77 && ping -c1 -w10 30.0.1.9");
        assert_eq!(world.counted(1), [0], "the filter is no longer strict");
        world.crash_and_start(1);
    }
    world.reload(1, &world.read(1, "toml").replace("accept =", "# ")).unwrap();
    assert!(!world.run(1, "sysctl net.ipv4.conf.to2").contains("= 7"), "the settings are not put back");
}

#[test]
fn what_dnat_sends_from_a_lan_to_the_internet_takes_the_exit_even_if_the_firewall_copies_or_counts_marks() {
    let _together = together();
    let (world, _servers) = publishing("announce = ['10.60.1.0/24']");
    let _server = world.serve(2, 80, "exec socat TCP-LISTEN:80,fork SYSTEM:'echo welcome'");
    world.run(
        1,
        "nft 'table ip m { chain d { type nat hook prerouting priority -100; iifname lan tcp dport 80 dnat to 20.0.0.1; };
        chain r { type filter hook prerouting priority -150; meta mark set ct mark; };
        chain s { type filter hook postrouting priority 0; ct mark set meta mark; }; }'",
    );
    // Without this the provider would drop a leak before it is counted.
    world.run(2, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.browses_by_the_exit();
    until_marked(&world);
    world.firewall(2, "input", "iifname to1 tcp dport 80 counter");
    let container = world.read(1, "container");
    let call =
        format!("nsenter -t {} -n socat -T10 -u TCP:10.60.1.1:80,connect-timeout=10 -", container.trim());
    for counts_marks in [0, 1] {
        world.run(1, &format!("sysctl -qw net.ipv4.conf.all.src_valid_mark={counts_marks}"));
        assert_eq!(world.run(1, &call), "welcome\n");
        assert_eq!(world.counted(2), [0], "the call took the uplink");
    }
}

#[test]
fn the_strict_filter_in_nftables_passes_what_the_host_only_bridges() {
    let _together = together();
    let world = network("", "30.0.3.9");
    // Nodes 2 and 3 are guests on a bridge of the client's.
    world.run(1, "ip link add br0 up type bridge && ip address add 10.80.0.1/24 dev br0 && ip rule add fwmark 1 lookup 5");
    // A kernel without br_netfilter has no such setting, and shows no hook these frames.
    world.run(1, "sysctl -eqw net.bridge.bridge-nf-call-iptables=1");
    world.firewall(1, "input", "ct state new ip saddr 30.0.1.77 counter");
    for node in [2, 3] {
        world.plug_named((1, &format!("tap{node}")), (node, "guest"));
        world.run(1, &format!("ip link set tap{node} master br0"));
        world.run(node, &format!("ip address add 20.8.0.{node}/24 dev guest"));
    }
    world.browses_by_the_exit();
    world.until("the filter is loose", || {
        world.run(1, "sysctl -n net.ipv4.conf.br0.rp_filter").starts_with('7')
    });
    world.run(2, "ping -c1 -w20 20.8.0.3");
    world.run(
        2,
        "ip address add 10.80.0.2/24 dev guest && ip address add 30.0.1.77 dev lo && ping -c1 -w20 10.80.0.1",
    );
    world.run(2, "echo | socat -u - UDP:10.80.0.1:9,bind=30.0.1.77 && ping -c1 -w20 10.80.0.1");
    assert_eq!(world.counted(1), [0], "the filter is no longer strict");
    let saved = world.run(1, "nft list ruleset");
    std::fs::write(world.path(2, "nft"), saved).unwrap();
    world.run(2, &format!("nft -c -f {:?}", world.path(2, "nft")));
}

#[test]
fn the_strict_filter_in_nftables_passes_a_lan_that_the_operator_sends_past_the_exit() {
    let _together = together();
    let (world, _servers) = publishing("");
    world.run(
        1,
        &format!("{PUBLISH}; ip route add default via 30.0.1.2 table 9 && ip rule add iif lan lookup 9"),
    );
    world.run(1, "ip rule add fwmark 1 lookup 5");
    world.run(1, "nft 'table ip m { chain p { type filter hook prerouting priority mangle; iifname lan meta mark set 79; }; }'");
    world.run(2, "ip route add 10.60.1.0/24 via 30.0.1.9");
    world.browses_by_the_exit();
    world.until("the filter is loose", || {
        world.run(1, "sysctl -n net.ipv4.conf.to2.rp_filter").starts_with('7')
    });
    world.run(1, &format!("nsenter -t {} -n ping -c1 -w20 20.0.0.2", world.read(1, "container").trim()));
    world.run(2, "ping -c1 -w20 -I 20.0.0.2 10.60.1.9");
}

/// Whether a port that leads to this target answers behind a strict filter, as it does behind a loose one.
fn answers_behind_a_strict_filter(table: &str, target: &str) -> bool {
    let _together = together();
    let world = crate::exit_seal::client(table);
    let _servers =
        [2, 3].map(|it| world.serve(it, 80, "exec socat TCP6-LISTEN:80,fork SYSTEM:'echo welcome'"));
    world.run(1, &PUBLISH.replace("10.60.1.9", target));
    world.run(1, "nft 'table ip n { chain c { type nat hook postrouting priority 100; ct status dnat masquerade; }; }'");
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
    world.browses_by_the_exit();
    until_answered(&world, &WEB[..1]);
    world.run(1, "sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.to2.rp_filter=1");
    world.neap(1, "reload");
    let is_answered = (0..9).any(|_| answers_from_afar(&world, WEB[0]));
    world.browses_by_the_exit();
    is_answered
}

#[test]
fn a_port_that_leads_into_the_overlay_answers_behind_a_strict_filter() {
    assert!(["", "table = 78"].iter().all(|table| answers_behind_a_strict_filter(table, "10.9.0.3")));
}

#[test]
#[should_panic(expected = "known issue: such a caller gets no mark")]
fn so_does_one_that_leads_through_the_exit() {
    assert!(answers_behind_a_strict_filter("", SERVERS[0]), "known issue: such a caller gets no mark");
}
