//! What must and must not take an exit, as "Exit nodes" in the manual lists it.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use nix::sys::socket::{LinkAddr, recvfrom};
use socket2::{Domain, Socket, Type};

use crate::exits::{SERVERS, network};
use crate::{World, together};

/// The client's addresses outside the overlay, and inside it.
pub const OUTSIDE: [&str; 2] = ["30.0.1.9", "2b00:1::9"];
const INSIDE: [&str; 2] = ["10.9.0.1", "fd00:9::1"];
pub const ANY: [&str; 2] = ["0.0.0.0", "::"];

impl World {
    /// Has node 1 call from a socket that may be bound first, and says which interface the packet is seen on.
    pub fn connects(&self, kind: Type, bound: Option<(&str, u16)>, to: &str) -> &'static str {
        static PORT: AtomicU16 = AtomicU16::new(10000);
        let to = SocketAddr::new(to.parse().unwrap(), PORT.fetch_add(1, Ordering::Relaxed));
        self.sends(kind, 0, to, |socket| {
            if let Some((address, port)) = bound {
                socket.set_reuse_address(true).unwrap();
                socket.bind(&SocketAddr::new(address.parse().unwrap(), port).into()).unwrap();
            }
        })
    }

    /// The same for any protocol, and a socket that `prepare` is given first.
    pub fn sends(
        &self,
        kind: Type,
        protocol: i32,
        to: SocketAddr,
        prepare: impl FnOnce(&Socket),
    ) -> &'static str {
        self.within(1, || {
            let all = i32::from((libc::ETH_P_ALL as u16).to_be());
            let wire = Socket::new(Domain::PACKET, Type::DGRAM, Some(all.into())).unwrap();
            wire.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
            let socket =
                Socket::new(Domain::for_address(to), kind.nonblocking(), Some(protocol.into())).unwrap();
            prepare(&socket);
            let _ = socket.connect(&to.into()).and_then(|()| socket.send(&[0; 8]));
            let (mut packet, began) = ([0; 64], Instant::now());
            // A packet that is sent at all is seen at once, unless it waits for its neighbour to be found.
            while began.elapsed() < Duration::from_millis(300) {
                let Ok((_, Some(link))) = recvfrom::<LinkAddr>(wire.as_raw_fd(), &mut packet) else {
                    continue;
                };
                let (is_it, rest) = match to.ip() {
                    IpAddr::V4(address) => (packet[16..20] == address.octets(), &packet[20..]),
                    IpAddr::V6(address) => (packet[24..40] == address.octets(), &packet[40..]),
                };
                if is_it && rest[2..4] == to.port().to_be_bytes() {
                    return match nix::net::if_::if_indextoname(link.ifindex() as u32).unwrap().to_bytes() {
                        b"neap0" => "overlay",
                        b"neap-sink" => "refused",
                        _ => "default",
                    };
                }
            }
            "refused"
        })
    }

    /// `inside` is what becomes of the traffic that is the exit's, and `from_outside` of a call from the uplink's address.
    fn check_table(&self, inside: &str, from_outside: &str) {
        for (version, server) in SERVERS.into_iter().enumerate() {
            for kind in [Type::STREAM, Type::DGRAM] {
                for bound in
                    [None, Some((ANY[version], 0)), Some((ANY[version], 5000)), Some((INSIDE[version], 0))]
                {
                    assert_eq!(self.connects(kind, bound, server), inside, "{kind:?} {bound:?} to {server}");
                }
            }
            assert_eq!(self.connects(Type::STREAM, Some((OUTSIDE[version], 22)), server), from_outside);
            for (mark, way) in
                [(78, "default"), (79, "default"), (0x100 | 78, "default"), (5, inside), (78 << 8, inside)]
            {
                let to = SocketAddr::new(server.parse().unwrap(), 6328);
                assert_eq!(self.sends(Type::DGRAM, 0, to, |it| it.set_mark(mark).unwrap()), way, "{mark:#x}");
            }
            // This is what a reverse-path filter asks.
            for protocol in [&[""][..], &["", "ipproto tcp", "ipproto udp", "ipproto 58"]][version] {
                assert_eq!(self.way(1, &format!("{server} from {} {protocol}", OUTSIDE[version])), "default");
            }
            assert_eq!(self.connects(Type::DGRAM, None, ["30.0.1.2", "2b00:1::2"][version]), "default");
            let lan_host = ["10.60.1.9", "fd60:0:1::9"][version];
            assert_eq!(self.way(1, &format!("{server} from {lan_host} iif lan")), inside);
        }
    }
}

#[test]
fn each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    world.raise_lan(1);
    world.browses_by_the_exit();
    world.check_table("overlay", "refused");
    world.run(3, "ip route delete default && ip -6 route delete default");
    world.until_refused(1, &SERVERS);
    world.check_table("refused", "refused");
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    world.check_table("refused", "refused");
    world.unseal(1);
    world.check_table("refused", "default");
}

#[test]
fn a_program_is_told_at_once_that_the_exit_is_lost() {
    let _together = together();
    let world = network("", "30.0.3.9");
    // The host tracks connections, so IPv4 has a route to the sink too.
    world.firewall(1, "output", "ct state new accept");
    world.browses_by_the_exit();
    world.run(3, "ip route delete default && ip -6 route delete default");
    world.until_refused(1, &SERVERS);
    world.neap(1, "reload");
    for server in SERVERS {
        let to = SocketAddr::new(server.parse().unwrap(), 9);
        let error = world.within(1, || std::net::TcpStream::connect_timeout(&to, Duration::from_secs(10)));
        assert_ne!(error.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
        let socket = world.within(1, || Socket::new(Domain::for_address(to), Type::DGRAM, None).unwrap());
        socket.send_to(b"x", &to.into()).unwrap_err();
        let why = world.try_neap(1, &format!("why --local {server}")).unwrap_or_else(|it| it);
        assert!(!why.contains("neap-sink"), "{why}");
    }
}

#[test]
fn the_sink_comes_back_when_it_is_disturbed_and_goes_with_the_exit() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.run(3, "ip -6 route delete default");
    world.until_refused(1, &SERVERS[1..]);
    for command in [
        "link delete neap-sink",
        "link set neap-sink down",
        "-6 address flush dev neap-sink",
        "-6 route flush dev neap-sink table 6328",
    ] {
        world.run(1, &format!("ip {command}"));
        world.until(command, || {
            world.attempt(1, "ip route get 2a00::1 | grep 'neap-sink.* src fd00:9::1 '").is_ok()
        });
        assert_eq!(world.connects(Type::STREAM, Some(("::", 0)), SERVERS[1]), "refused");
    }
    world.reload(1, &world.read(1, "toml").replace("accept =", "# ")).unwrap();
    assert!(!world.run(1, "ip link").contains("neap-sink"));
    assert_eq!(world.connects(Type::STREAM, None, SERVERS[1]), "default");
}

#[test]
fn the_sink_takes_no_multicast_from_an_interface_that_comes_up_after_it() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.pause(1);
    world.run(1, "ip link set neap0 down && ip link set to2 down && ip link set to2 up");
    world.run(1, "ip address add 2b00:1::9/64 dev to2 nodad");
    assert_eq!(world.connects(Type::DGRAM, None, "ff05::c"), "default");
}

#[test]
fn a_client_that_can_have_no_sink_leaks_nothing_and_keeps_its_ssh() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    let _server = world.serve(1, 22, "exec socat TCP6-LISTEN:22,fork SYSTEM:'echo welcome'");
    world.browses_by_the_exit();
    world.crash(1);
    world.run(1, "ip link delete neap-sink && ip link add neap-sink type veth");
    world.start(1);
    world.browses_by_the_exit();
    assert!(world.read(1, "log").contains("another interface has that name"));
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    assert_eq!(world.connects(Type::STREAM, Some(("::", 0)), SERVERS[1]), "refused");
    assert_eq!(world.run(2, "socat -u TCP:[2b00:1::9]:22,bind=[2a00::1],connect-timeout=20 -"), "welcome\n");
}

/// Gives node 1 a rule for each of its provider's addresses, and sees that only the overlay's prefixes pass those by.
fn check_source_rules(mut world: World) {
    world.add_uplink(1);
    let chosen = |world: &World| {
        world.run(1, "for it in 2a00::1 fd99::1 2002::1 2a01::1 fd01::1 2001:db8:7::7 fd77:7::7; do ip route get $it; done")
    };
    world.run(
        1,
        "set -e; ip address add fd77:8::1/64 dev uplink nodad; ip route add default via 2001:db8::2 table 101
        ip neighbour replace 2001:db8::2 dev uplink lladdr 02:00:00:00:00:01
        ip route add 2a01::1 dev to2; ip route add fd01::1 dev to2",
    );
    let before = chosen(&world);
    world.run(1, "ip -6 rule add from 2001:db8::1 lookup 101 && ip -6 rule add from fd77:8::1 lookup 101");
    // The daemon answers once it has mended its rules.
    world.neap(1, "reload");
    assert_eq!(chosen(&world), before);
    assert!(world.run(1, "ip route get 2a00::1 from 2001:db8::1").contains("table 101"));
    world.crash(1);
    world.unseal(1);
    for address in ["2001:db8:7::7", "fd77:7::7"] {
        assert_eq!(world.way_once_dead(1, address), "refused");
        assert_eq!(world.connects(Type::DGRAM, None, address), "refused");
    }
    world.run(1, "ip address change 2001:db8::1/64 dev uplink nodad preferred_lft 0; ip address delete fd77:8::1/64 dev uplink");
    assert!(!world.run(1, "ip route get 2a00::1").contains("::78"), "the source is none of the host's own");
    assert_eq!(world.connects(Type::DGRAM, None, "2a00::1"), "default");
    world.run(1, "ip -6 rule flush table 101");
    world.start(1);
    world.until("the rules are gone", || !world.run(1, "ip -6 rule").contains("iif lo"));
}

const FAR_NETWORKS: &str = "announce = ['2001:db8:7::/64', 'fd77:7::/64']";

#[test]
fn a_rule_for_a_providers_address_passes_no_guard_by_even_after_a_flush() {
    let _together = together();
    check_source_rules(World::pair("", FAR_NETWORKS));
}

#[test]
fn nor_does_it_pass_the_guard_of_an_own_addresss_network() {
    let _together = together();
    let mut world = World::pair("", "");
    world.reload(1, &world.read(1, "toml").replace("'fd00:9::1'", "'fd00:9::1', 'fd66::1/48'")).unwrap();
    world.add_uplink(1);
    world.run(
        1,
        "set -e; ip address add fd66:1::1/64 dev uplink nodad; ip route add default via 2001:db8::2 table 101
        ip neighbour replace 2001:db8::2 dev uplink lladdr 02:00:00:00:00:01
        ip -6 rule add from fd66:1::1 lookup 101",
    );
    world.neap(1, "reload");
    world.crash(1);
    world.unseal(1);
    world.run(1, "ip link delete neap0");
    assert_eq!(world.connects(Type::DGRAM, None, "fd66::77"), "refused");
}

#[test]
fn nor_does_it_without_an_ipv6_address_in_the_overlay() {
    let _together = together();
    let world = World::pair("", FAR_NETWORKS);
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    check_source_rules(world);
}

#[test]
fn nor_does_it_with_a_table_of_the_operators() {
    let _together = together();
    let world = World::pair("table = 78", FAR_NETWORKS);
    world.run(1, "ip -6 rule add lookup 78");
    check_source_rules(world);
}

#[test]
fn a_lan_that_only_a_route_tells_of_is_the_hosts_own() {
    let _together = together();
    let neighbours = ["10.60.1.7", "fd60::7", "fd61::7"];
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.configure(2, &format!("announce = {neighbours:?}"));
        world.run(
            1,
            "set -e; ip link add lan up type veth peer name far; ip link set far up
            ip address add 10.60.1.1/32 dev lan; ip address add fd60::1/128 dev lan nodad
            ip route add fd60::/64 dev lan; ip route add fd61::/64 dev lan proto ra
            ip route add 10.9.0.0/16 dev lan; ip route add 10.0.0.0/8 dev lan",
        );
    });
    let ways = || neighbours.map(|it| world.way(1, it));
    assert_eq!(ways(), ["overlay", "default", "default"]);
    world.run(1, "ip route add 10.60.1.0/24 dev lan && ip route delete fd61::/64");
    world.until("the routes are followed", || ways() == ["default", "default", "overlay"]);
    world.ping(1, 2);
}

#[test]
fn the_tunnels_pass_an_exit_in_the_operators_table_to_any_address_and_by_the_operators_other_rules() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    world.raise_lan(1);
    world.run(1, "ip route add default via 10.60.1.2 table 101 && ip rule add from 10.60.1.1 lookup 101");
    for action in ["add", "delete"] {
        world.run(1, &format!("ip rule {action} lookup 78 && ip -6 rule {action} lookup 78"));
        world.until("the rules are seen", || world.neap(1, "status").contains("rule") != (action == "add"));
        world.browses_by_the_exit();
        let ways = || SERVERS.map(|it| world.way(1, &format!("{it} mark 78")));
        world.until("a caller there would be answered", || ways() == ["default"; 2]);
        assert!(world.run(1, "ip route get 20.0.0.1 from 10.60.1.1 mark 78").contains("dev lan"));
    }
}

#[test]
fn an_exit_in_the_operators_table_leaves_a_gateway_the_networks_behind_its_router() {
    let _together = together();
    let world = network("table = 78\nannounce = ['10.61.0.0/16', 'fd61::/32']", "30.0.3.9");
    world.raise_lan(1);
    world.run(1, "for v in -4 -6; do ip $v rule add lookup 78; done");
    world.browses_by_the_exit();
    world.neap(1, "reload");
    let ways = || ["10.61.0.7", "fd61::7"].map(|it| world.way(1, it));
    world.run(1, "ip route add 10.61.0.0/16 via 10.60.1.7 && ip route add fd61::/32 via fd60:0:1::7");
    world.until("the router gets them", || ways() == ["default"; 2]);
    assert!(world.run(1, "ip route get fd61::7 from fd00:9::3 iif neap0").contains("dev lan"));
    world.run(1, "ip route delete 10.61.0.0/16 && ip route delete fd61::/32");
    world.until("they take no uplink", || !ways().contains(&"default"));
}

#[test]
fn a_client_without_an_ipv6_address_lets_no_mark_port_or_protocol_out_from_its_uplinks_address() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.until_refused(1, &SERVERS[1..]);
    let to = |port| SocketAddr::new(SERVERS[1].parse().unwrap(), port);
    world.pause(1);
    for (is_sealed, from_outside) in [(true, "refused"), (false, "default")] {
        if !is_sealed {
            world.unseal(1);
        }
        assert_eq!(world.sends(Type::RAW, libc::IPPROTO_GRE, to(0), |_| {}), "refused");
        assert_eq!(world.sends(Type::DGRAM, 0, to(9), |it| it.set_mark(5).unwrap()), "refused");
        for kind in [Type::DGRAM, Type::STREAM] {
            assert_eq!(world.sends(kind, 0, to(u16::MAX), |_| {}), "refused");
            assert_eq!(world.connects(kind, None, SERVERS[1]), "refused");
            assert_eq!(world.connects(kind, Some(("::", 0)), SERVERS[1]), "refused");
        }
        assert_eq!(world.connects(Type::STREAM, Some((OUTSIDE[1], 22)), SERVERS[1]), from_outside);
    }
}

#[test]
fn a_client_without_an_ipv6_address_keeps_its_own_source_when_that_is_deprecated_while_no_daemon_runs() {
    let _together = together();
    let mut world = network("protect = ['2a07::/16']", "30.0.3.9");
    world.reload(1, &world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.until_refused(1, &SERVERS[1..]);
    world.run(2, "ip address add 2a07::1 dev lo");
    world.crash(1);
    world.run(1, "ip address change 2b00:1::9/64 dev to2 nodad preferred_lft 0");
    world.run(1, "ping -c1 -w10 2a07::1");
    assert_eq!(world.connects(Type::STREAM, Some(("::", 0)), SERVERS[1]), "refused");
}

#[test]
fn a_reverse_lookup_passes_an_exit_in_the_operators_table() {
    let _together = together();
    let world = network("table = 78", "30.0.3.9");
    world.run(2, "ip route add 30.0.9.0/24 via 30.0.3.9");
    for (action, address) in [("add", "30.0.9.1"), ("delete", "30.0.9.2")] {
        world.run(1, &format!("ip rule {action} lookup 78 && ip -6 rule {action} lookup 78"));
        world.until("the rules are seen", || world.neap(1, "status").contains("rule") != (action == "add"));
        // The first rule is enough for that.
        world.until("so is the second", || world.run(1, "ip -6 rule").contains("lookup 78 proto 78"));
        world.browses_by_the_exit();
        world.firewall(1, "input", &format!("ip saddr {address} udp dport 6328 counter"));
        let call = format!("echo | socat -u - UDP:30.0.1.9:6328,bind={address}");
        world.run(3, &format!("ip address add {address} dev lo"));
        world.until("a caller passes the filter", || {
            world.attempt(3, &call).is_ok() && world.counted(1)[0] > 0
        });
        assert_eq!(world.connects(Type::DGRAM, Some((OUTSIDE[0], 0)), SERVERS[0]), "overlay");
    }
}

const ON_LO: [&str; 2] = ["10.53.0.53", "fd53::53"];

#[test]
fn an_announced_address_on_lo_calls_by_the_exit_from_any_port() {
    let _together = together();
    let mut world = network(&format!("announce = {ON_LO:?}"), "30.0.3.9");
    world.run(1, "ip address add 10.53.0.53 dev lo && ip address add fd53::53 dev lo nodad");
    world.browses_by_the_exit();
    let check = |world: &World, way| {
        for (from, server) in ON_LO.into_iter().zip(SERVERS) {
            for kind in [Type::STREAM, Type::DGRAM] {
                for port in [0, 22, 5000, u16::MAX] {
                    assert_eq!(
                        world.connects(kind, Some((from, port)), server),
                        way,
                        "{kind:?} {from} {port}"
                    );
                }
            }
            let bind = |it: &Socket| it.bind(&SocketAddr::new(from.parse().unwrap(), 0).into()).unwrap();
            assert_eq!(
                world.sends(Type::RAW, libc::IPPROTO_GRE, SocketAddr::new(server.parse().unwrap(), 0), bind),
                way
            );
        }
    };
    world.neap(1, "reload");
    check(&world, "overlay");
    for (from, server) in ON_LO.into_iter().zip(SERVERS) {
        world.until("it is answered", || {
            world.attempt(1, &format!("ping -c1 -W1 -I {from} {server}")).is_ok()
        });
    }
    world.crash(1);
    world.way_once_dead(1, "fd00:9::3");
    world.unseal(1);
    check(&world, "refused");
    assert_eq!(world.counted(2), [0, 0, 0]);
}

#[test]
fn so_does_a_program_that_calls_from_the_port_that_it_listens_on() {
    let _together = together();
    for table in ["", "table = 78"] {
        let world = network(&format!("announce = {ON_LO:?}\n{table}"), "30.0.3.9");
        world.run(1, "ip address add 10.53.0.53 dev lo && ip address add fd53::53 dev lo nodad");
        world.run(1, "for v in -4 -6; do ip $v rule add lookup 78; done");
        world.browses_by_the_exit();
        let _listener = world.serve(1, 4001, "exec socat TCP6-LISTEN:4001,reuseport -");
        let _server = world.serve(2, 80, "exec socat TCP6-LISTEN:80,fork SYSTEM:'echo welcome'");
        world.firewall(2, "input", "iifname to1 tcp dport 80-81 counter");
        world.neap(1, "reload");
        for call in ["20.0.0.1:80,bind=10.53.0.53", "[2a00::1]:80,bind=[fd53::53]"] {
            assert_eq!(
                world.run(1, &format!("socat -u TCP:{call}:4001,reuseport,connect-timeout=20 -")),
                "welcome\n"
            );
        }
        world.pause(1);
        world.unseal(1);
        for call in ["20.0.0.1:80,bind=10.53.0.53", "[2a00::1]:80,bind=[fd53::53]"] {
            let call = call.replace(":80", ":81");
            world
                .attempt(1, &format!("socat -u TCP:{call}:4001,reuseport,connect-timeout=0.2 -"))
                .unwrap_err();
        }
        assert_eq!(world.counted(2), [0], "the calls took the uplink");
    }
}

#[test]
fn an_ipv6_udp_socket_that_connects_while_the_exit_is_lost_fails_at_once_or_works_later() {
    let _together = together();
    let world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.run(3, "ip -6 route delete default");
    world.until_refused(1, &SERVERS[1..]);
    let socket = world.within(1, || std::net::UdpSocket::bind("[::]:0").unwrap());
    let is_connected = socket.connect((SERVERS[1], 9)).is_ok();
    world.run(3, "ip route add default via 2b00:3::2");
    world.browses_by_the_exit();
    assert!(!is_connected || socket.send(b"x").is_ok(), "the socket keeps the sink's source");
}
