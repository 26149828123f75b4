//! Sockets on an exit's client (1) that name its uplink.

use std::net::SocketAddr;

use socket2::{Socket, Type};

use crate::exit_seal::{FLUSH_ROUTES, FLUSH_RULES, SOURCE_RULES, client};
use crate::exit_table::ANY;
use crate::exits::SERVERS;
use crate::{World, together};

const NO_TRACKING: &str =
    "nft 'table inet r { chain c { type filter hook output priority raw; notrack; }; }'";

/// Takes the uplink down, and brings it back with its IPv6 address and routes.
pub const FLAP: &str = "set -e; ip link set to2 down; ip link set to2 up
    for it in 2b00:1::9/64 fe80::9/64; do ip address add $it dev to2 nodad; done
    for it in main 9; do ip route add default via 2b00:1::2 table $it; done; ping -c1 -w9 2b00:1::2";

pub fn name_uplink(socket: &Socket) {
    socket.bind_device(Some(b"to2")).unwrap();
}

/// The way of a call from this port, by a socket that is bound to the uplink and to no address.
fn way(world: &World, kind: Type, port: Option<u16>, to: (&str, u16)) -> &'static str {
    let to = SocketAddr::new(to.0.parse().unwrap(), to.1);
    world.sends(kind, 0, to, |socket| {
        name_uplink(socket);
        socket.set_reuse_address(true).unwrap();
        let any = ANY[usize::from(to.is_ipv6())].parse().unwrap();
        port.inspect(|&port| socket.bind(&SocketAddr::new(any, port).into()).unwrap());
    })
}

/// The options of `socat` for `IP_UNICAST_IF` and `IPV6_UNICAST_IF`.
pub fn preferring(world: &World, interface: &str) -> [String; 2] {
    let index: u32 =
        world.run(1, &format!("ip -o link show {interface} | cut -d: -f1")).trim().parse().unwrap();
    ["0:50", "41:76"].map(|option| format!("setsockopt-listen={option}:x{index:08x}"))
}

/// Calls the Internet in each way that names the uplink, and gives the number of packets that have come in the clear.
pub fn leaks(world: &World, ports: &[&str]) -> u64 {
    let mut script = String::new();
    for ((server, any), unicast_if) in
        [("20.0.0.1", "0.0.0.0"), ("[2a00::1]", "[::]")].into_iter().zip(preferring(world, "to2"))
    {
        let binds = ports.iter().map(|port| format!(",reuseaddr,bind={any}:{port}")).chain([String::new()]);
        for bind in binds {
            for (kind, name) in [
                ("TCP", "if=to2"),
                ("UDP", "if=to2"),
                ("UDP-SENDTO", "if=to2"),
                ("UDP", &unicast_if),
                ("UDP-SENDTO", &unicast_if),
            ] {
                script += &format!("echo secret | timeout 1 socat -u - {kind}:{server}:9{bind},{name} &\n");
            }
        }
        script += &format!("ping -c1 -W0.3 -I to2 {} &\n", server.trim_matches(['[', ']']));
    }
    world.firewall(
        2,
        "input",
        "iifname to1 ip daddr 20.0.0.1 counter; iifname to1 ip6 daddr 2a00::1 counter",
    );
    world.run(1, &format!("{script} wait"));
    world.counted(2).iter().sum()
}

#[test]
fn naming_the_uplink_leads_no_call_past_the_exit() {
    let _together = together();
    for rules in ["true", NO_TRACKING, SOURCE_RULES] {
        let mut world = client("");
        world.run(1, rules);
        world.neap(1, "reload");
        assert_eq!(leaks(&world, &["0", "5000"]), 0, "{rules}");
        world.crash(1);
        world.way_once_dead(1, "fd00:9::3");
        assert_eq!(leaks(&world, &["0", "5000"]), 0, "with no daemon: {rules}");
        world.run(1, "nft flush ruleset");
        assert_eq!(leaks(&world, &["0", "5000"]), 0, "after a flush: {rules}");
        world.run(1, &format!("{FLUSH_RULES}; {FLUSH_ROUTES}; nft flush ruleset"));
        assert_eq!(leaks(&world, &["0", "5000"]), 0, "with no route or rule either: {rules}");
        world.unseal(1);
        assert!(leaks(&world, &["0"]) > 0, "the calls are not seen");
    }
}

#[test]
fn a_socket_that_names_the_uplink_passes_for_each_listed_reason() {
    let _together = together();
    let world = client("");
    world.reload(1, &format!("protect = ['20.0.0.2', '2a00::2']\n{}", world.read(1, "toml"))).unwrap();
    world.run(1, "ip route add 20.0.0.3 via 30.0.1.2 && ip route add 2a00::3 via 2b00:1::2");
    world.neap(1, "reload");
    let check = |addresses: &[&str]| {
        for (&to, port) in addresses.iter().flat_map(|to| [(to, None), (to, Some(5000))]) {
            assert_eq!(
                [Type::DGRAM, Type::STREAM].map(|it| way(&world, it, port, (to, 9))),
                ["default"; 2],
                "{to} {port:?}"
            );
        }
    };
    check(&["30.0.1.2", "2b00:1::2", "20.0.0.2", "2a00::2", "20.0.0.3", "2a00::3"]);
    assert_eq!(way(&world, Type::DGRAM, Some(68), (SERVERS[0], 67)), "default", "DHCP");
    for (node, ends) in [(1, "local 30.0.1.9 remote 20.0.0.1 dev to2"), (2, "local 20.0.0.1 remote 30.0.1.9")]
    {
        world.run(node, &format!("ip link add vx up type vxlan id 7 dstport 4789 {ends} && ip address add 10.77.0.{node}/24 dev vx"));
    }
    let is_named =
        || world.neap(1, &format!("check --config {:?}", world.path(1, "toml"))).contains("tunnel vx");
    assert!(is_named());
    world
        .run(1, "! ping -c1 -W0.3 10.77.0.2 && ip route add 20.0.0.1 via 30.0.1.2 && ping -c1 -w9 10.77.0.2");
    assert!(!is_named());
    let marked = |it: &Socket| it.set_mark(79).map(|()| name_uplink(it)).unwrap();
    for to in ["20.0.0.4", SERVERS[1]].map(|it| SocketAddr::new(it.parse().unwrap(), 9)) {
        assert_eq!([Type::DGRAM, Type::STREAM].map(|it| world.sends(it, 0, to, marked)), ["default"; 2]);
    }
}

#[test]
fn an_ipv6_call_that_prefers_an_uplink_which_has_been_down_meets_no_rule_for_a_source() {
    let _together = together();
    let world = client("");
    world.run(1, SOURCE_RULES);
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, FLAP);
    assert_eq!(leaks(&world, &["5000"]), 0);
}

#[test]
fn a_socket_that_names_a_second_port_reaches_no_router_with_proxy_arp_while_the_firewall_is_flushed() {
    let _together = together();
    let world = client("");
    world.plug_named((1, "second"), (2, "second"));
    [1, 2].into_iter().for_each(|it| _ = world.run(it, &format!("ip address add 30.0.2.{it}/24 dev second")));
    world.neap(1, "reload");
    world.pause(1);
    let is_answered = || world.attempt(1, "ping -c1 -W2 -I second 20.0.0.1").is_ok();
    assert!(!is_answered());
    world.run(1, "nft flush ruleset; sysctl -qw net.ipv4.conf.all.rp_filter=2");
    assert!(!is_answered());
}

#[test]
fn an_exempt_call_leaves_by_the_uplink_that_it_prefers() {
    let _together = together();
    let world = client("");
    world.plug_named((1, "second"), (2, "second"));
    [1, 2].into_iter().for_each(|it| _ = world.run(it, &format!("ip address add 30.0.2.{it}/24 dev second")));
    world.run(1, "ip route add default via 30.0.2.2 metric 200");
    world.reload(1, &format!("protect = ['20.0.0.2']\n{}", world.read(1, "toml"))).unwrap();
    world.firewall(
        2,
        "prerouting",
        "iifname to1 udp dport 9 counter; iifname \"second\" udp dport 9 counter",
    );
    let [unicast_if, _] = preferring(&world, "second");
    world.run(1, &format!("echo | socat -u - UDP-SENDTO:20.0.0.2:9,{unicast_if}"));
    world.until("it arrives", || world.counted(2) != [0, 0]);
    assert_eq!(world.counted(2), [0, 1]);
}
