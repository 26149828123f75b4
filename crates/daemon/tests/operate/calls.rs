//! Every kind of call from an exit's client (1) and from its guest, after every kind of flush, with its daemon dead.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use socket2::{Domain, Socket, Type};

use crate::answering::check_servers;
use crate::exit_seal::{FLUSH_ROUTES, FLUSH_RULES, SOURCE_RULES, client};
use crate::exit_table::{ANY, OUTSIDE};
use crate::exits::SERVERS;
use crate::naming::{FLAP, leaks, name_uplink};
use crate::seal::guest;
use crate::together;

const PUBLISH: &str = "table inet o { chain p { type nat hook prerouting priority -100;
    iifname to2 tcp dport 8080 dnat ip to 10.61.0.9; iifname to2 tcp dport 8080 dnat ip6 to fd61::9; }; }";

/// How a call names the uplink, which has this index.
#[derive(Clone, Copy)]
enum Naming {
    Not,
    Device,
    PacketInfo(u32),
}

/// Calls from each kind of socket that is bound to nothing, or to one of these addresses and ports.
fn call(version: usize, sources: &[(&str, u16)], naming: Naming) {
    let to = SocketAddr::new(SERVERS[version].parse().unwrap(), 9);
    for from in sources.iter().map(Some).chain([None]) {
        for kind in [Type::DGRAM, Type::STREAM] {
            let socket = Socket::new(Domain::for_address(to), kind.nonblocking(), None).unwrap();
            socket.set_reuse_address(true).unwrap();
            if let Naming::Device = naming {
                name_uplink(&socket);
            }
            from.inspect(|it| socket.bind(&SocketAddr::new(it.0.parse().unwrap(), it.1).into()).unwrap());
            if let Naming::PacketInfo(index) = naming {
                let any = libc::in_addr { s_addr: 0 };
                let v4 = libc::in_pktinfo { ipi_ifindex: index as i32, ipi_spec_dst: any, ipi_addr: any };
                let v6 =
                    libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: [0; 16] }, ipi6_ifindex: index };
                let info = [ControlMessage::Ipv4PacketInfo(&v4), ControlMessage::Ipv6PacketInfo(&v6)];
                let (secret, to) = ([IoSlice::new(b"secret")], SockaddrStorage::from(to));
                let _ = sendmsg(
                    socket.as_raw_fd(),
                    &secret,
                    &info[version..=version],
                    MsgFlags::MSG_NOSIGNAL,
                    Some(&to),
                );
            }
            let _ = socket.connect(&to.into()).and_then(|()| socket.send(b"secret"));
        }
    }
}

fn check(table: &str, rules: &str) {
    let _together = together();
    let mut world = client(table);
    let guest = guest(&world, 1);
    let _server = guest.within(|| Ok(std::net::TcpListener::bind("[::]:8080")?)).unwrap();
    let reload = format!("nft 'flush ruleset; {PUBLISH}'");
    world.run(1, &format!("{rules} && {reload}"));
    let uplink = world.within(1, || nix::net::if_::if_nametoindex("to2").unwrap());
    let flush = format!("{FLUSH_RULES}; {FLUSH_ROUTES}");
    // In its search for an IPv6 gateway, the kernel does not follow a `throw` route out of the operator's table.
    let flap = FLAP.replace("table $it", "dev to2 onlink table $it");
    let changes = [
        "true",
        "{ echo flush ruleset; nft list ruleset; } | nft -f -",
        &reload,
        &format!("{flap}; for it in main 9; do ip route add default via 30.0.1.2 table $it; done"),
        &format!("{reload}; {flush}"),
    ];
    world.neap(1, "reload");
    for (change, first_port) in changes.into_iter().zip((100..).step_by(10)) {
        world.run(1, change);
        // This begins a new count, with the calls that only prefer the uplink.
        assert_eq!(leaks(&world, &["700", "5000"]), 0, "{change}");
        for version in [0, 1] {
            let sources = [(ANY[version], 700), (ANY[version], 5000), (OUTSIDE[version], 0)];
            for naming in [Naming::Not, Naming::Device, Naming::PacketInfo(uplink)] {
                world.within(1, || call(version, &sources, naming));
            }
            let from_guest = guest.within(|| {
                call(version, &sources[..2], Naming::Not);
                Ok(())
            });
            from_guest.unwrap();
        }
        world.run(1, "ping -c1 -w9 30.0.1.2 && ping -c1 -w9 2b00:1::2");
        assert_eq!(world.counted(2), [0, 0], "{change}");
        world.run(1, "ping -c1 -w9 -m 79 20.0.0.1 && ping -c1 -w9 -m 79 2a00::1");
        assert!(!world.counted(2).contains(&0), "the provider would not have seen a leak");
        check_servers(&world, OUTSIDE, first_port);
        world.run(2, "sysctl -qw net.ipv4.conf.all.arp_ignore=0");
        // The last packets of these connections come late, so the callers have other addresses than those that are counted.
        for call in ["30.0.1.9:8080,bind=20.0.0.2", "[2b00:1::9]:8080,bind=[2b00:3::2]"] {
            world.run(2, &format!("socat -u /dev/null TCP:{call},connect-timeout=20"));
        }
        if !world.has_exited(1) {
            world.crash(1);
            world.way_once_dead(1, "fd00:9::3");
        }
    }
}

#[test]
fn no_call_leaks_and_every_caller_is_answered_after_any_flush() {
    check("", "true");
}

#[test]
fn so_it_is_beside_a_rule_for_the_uplinks_address() {
    check("", SOURCE_RULES);
}

#[test]
fn so_it_is_with_a_table_of_the_operators() {
    check("table = 78", SOURCE_RULES);
}

#[test]
fn so_it_is_on_an_uplink_that_comes_up_after_a_boots_guard() {
    let _together = together();
    let mut world = client("");
    world.neap(1, "reload");
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.run(1, "ip link set to2 down && ip address flush dev to2");
    world.guard(1);
    world.run(1, &format!("{FLAP}; ip address add 30.0.1.9/24 dev to2; ip route add default via 30.0.1.2"));
    check_servers(&world, OUTSIDE, 100);
    world.run(1, &format!("nft flush ruleset; {FLUSH_RULES}; {FLUSH_ROUTES}"));
    for (addresses, way) in
        [(SERVERS, "refused"), (["10.9.0.3", "fd00:9::3"], "refused"), (["30.0.1.2", "2b00:1::2"], "default")]
    {
        for kind in [Type::DGRAM, Type::STREAM] {
            assert_eq!(addresses.map(|it| world.connects(kind, None, it)), [way; 2], "{addresses:?}");
        }
    }
}
