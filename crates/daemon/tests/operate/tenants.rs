//! The manual's recipe for tenants' containers, exactly as it is printed there.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use socket2::{Domain, Protocol, Socket, Type};

use crate::{World, together};

/// Each of the two hosts has one container of each.
const TENANTS: [&str; 4] = ["acme", "bolt", "cato", "dune"];

fn printed(language: &str) -> &'static str {
    let page = include_str!("../../../../docs/guide/containers.md");
    page.split_once(&format!("```{language}\n")).unwrap().1.split("```").next().unwrap()
}

/// A container's namespace, and its address.
fn container(tenant: usize, host: usize) -> (usize, String) {
    let address = if tenant < 2 { format!("10.{}.{host}.2", tenant + 1) } else { format!("172.20.0.{host}") };
    (2 + 2 * tenant + host, address)
}

fn prepare_host(world: &World, host: usize) {
    world.run(
        host,
        "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0",
    );
    world.run(host, &format!("set -e; LOCAL=10.9.0.{host} OTHERS=10.9.0.{}\n{}", 3 - host, printed("sh")));
    world.run(host, &format!("nft -f - <<'END'\n{}END", printed("nft")));
    for (tenant, name) in TENANTS.into_iter().enumerate() {
        let (inside, address) = container(tenant, host);
        world.plug_named((host, name), (inside, "eth0"));
        world.run(inside, &format!("ip link set eth0 mtu 1300 && ip address add {address}/24 dev eth0"));
        if tenant < 2 {
            let gateway = format!("10.{}.{host}.1", tenant + 1);
            world.run(
                host,
                &format!("ip link add br-{name} up type bridge && ip address add {gateway}/24 dev br-{name}"),
            );
            world.run(inside, &format!("ip route add default via {gateway}"));
        }
        world.run(host, &format!("ip link set {name} master br-{name}"));
    }
    world.configure(host, &format!("announce = ['10.1.{host}.0/24', '10.2.{host}.0/24']"));
    fs::write(world.path(host, "toml"), world.read(host, "toml") + printed("toml")).unwrap();
}

#[test]
fn the_manuals_recipe_lets_each_container_hear_only_its_own_tenants() {
    let _together = together();
    let mut world = World::new(10, &[(1, 2)]);
    world.plug(1, 2);
    for host in [1, 2] {
        prepare_host(&world, host);
        world.start(host);
    }
    world.converge();
    let all: Vec<_> =
        (0..4).flat_map(|tenant| [1, 2].map(|host| (tenant, container(tenant, host)))).collect();
    for tenant in 0..4 {
        let ping = format!("ping -c1 -W1 -Mdo -s1272 {}", container(tenant, 2).1);
        world.until("a tenant's containers meet", || world.attempt(container(tenant, 1).0, &ping).is_ok());
    }
    let bind = |inside, address: &str| world.within(inside, || UdpSocket::bind(address).unwrap());
    let sockets: Vec<_> = all.iter().map(|(_, (inside, _))| bind(*inside, "0.0.0.0:9")).collect();
    // One of acme's containers also poses as one of bolt's.
    world.run(container(0, 1).0, "ip address add 10.2.1.9/32 dev lo");
    let poser = bind(container(0, 1).0, "10.2.1.9:10");
    for (socket, tenant) in [(&poser, 0)].into_iter().chain(sockets.iter().zip(all.iter().map(|it| it.0))) {
        // A container inside VXLAN has no route to the others.
        all.iter().for_each(|(_, (_, to))| _ = socket.send_to(&[tenant as u8], (to.as_str(), 9)));
    }
    let refused = |host| world.counters(host).tenant_drops;
    world.until("Neap refuses what crosses between acme and bolt", || [1, 2].map(refused) == [2, 2]);
    for (socket, (tenant, container)) in sockets.iter().zip(&all) {
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let mut byte = [0];
        let heard: Vec<_> =
            std::iter::from_fn(|| socket.recv(&mut byte).ok().map(|_| usize::from(byte[0]))).collect();
        assert!(!heard.is_empty() && heard.iter().all(|it| it == tenant), "{container:?} heard {heard:?}");
    }
    assert!(world.status(1).unwrap().tenants.listed.iter().all(|it| it.packets > 0));

    let error = world.reload(1, &world.read(1, "toml").replace("10.1.0.0/16", "10.0.0.0/8")).unwrap_err();
    assert!(error.contains("overlaps"), "{error}");
    sockets[0].send_to(&[0], (container(1, 2).1, 9)).unwrap();
    world.until("the tenants are still kept apart", || refused(1) == 3);
}

/// Node 2 is the gateway of a machine of each tenant, and its only addresses are acme's. Node 1 is bolt's.
#[test]
fn a_gateway_with_one_tenants_addresses_tells_another_the_path_mtu_and_nobody_can_pose_as_it() {
    let _together = together();
    let mut world = World::new(4, &[(1, 2)]);
    world.plug(1, 2);
    for node in 1..=4 {
        world.run(node, "sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0");
    }
    world.run(2, "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
    for (machine, lan) in [(3, "acme"), (4, "bolt")] {
        world.plug_named((machine, lan), (2, lan));
        for (node, last) in [(2, 1), (machine, 2)] {
            let addresses = format!("10.{machine}.0.{last}/24 fd0{machine}::{last}/64");
            world.run(
                node,
                &format!(
                    "ip link set {lan} mtu 1280; for it in {addresses}; do ip address add $it dev {lan}; done"
                ),
            );
        }
        world.run(
            machine,
            &format!("for it in 10.{machine}.0.1 fd0{machine}::1; do ip route add default via $it; done"),
        );
    }
    world.configure(2, "announce = ['10.4.0.0/24', 'fd04::/64']");
    let tenants = "[[tenant]]\nname = 'acme'\nprefixes = ['10.9.0.2', 'fd00:9::2', '10.3.0.0/24', 'fd03::/64']\n\
                   [[tenant]]\nname = 'bolt'\nprefixes = ['10.9.0.1', 'fd00:9::1', '10.4.0.0/24', 'fd04::/64']";
    for node in [1, 2] {
        fs::write(world.path(node, "toml"), world.read(node, "toml") + tenants).unwrap();
        world.start(node);
    }
    let learns_the_mtu = || {
        for server in ["10.4.0.2", "fd04::2"] {
            world.until("the server answers", || world.attempt(1, &format!("ping -c1 -W1 {server}")).is_ok());
            world.run(1, "ip route flush cache; ip -6 route flush cache");
            let said = world.attempt(1, &format!("ping -c1 -W5 -Mdo -s1290 {server}")).unwrap_err();
            assert!(said.contains(&format!("From {server}")) && said.contains("1280"), "{said}");
        }
    };
    learns_the_mtu();

    // Acme's machine writes such errors too, from the gateway's addresses and from its own.
    world.firewall(1, "prerouting", "icmp type 3 counter; icmpv6 type 2 counter");
    world.firewall(2, "prerouting", "icmp type 3 counter; icmpv6 type 2 counter");
    world.run(3, "ip address add 10.9.0.2 dev lo; ip address add fd00:9::2 dev lo nodad");
    let refused = world.counters(2).tenant_drops;
    for (sources, quoted) in [
        (["10.9.0.2", "10.3.0.2"], ["10.9.0.1", "10.4.0.2"]),
        (["fd00:9::2", "fd03::2"], ["fd00:9::1", "fd04::2"]),
    ] {
        // The gateway answers no ARP request from its own address, so the machine's goes first.
        sources.into_iter().rev().for_each(|source| world.within(3, || send_too_big(source, quoted)));
    }
    world.until("all four reach the gateway", || world.counted(2) == [2, 2]);
    world.until("it refuses the three that its kernel forwards", || {
        world.counters(2).tenant_drops == refused + 3
    });
    assert_eq!(world.counted(1), [0, 0]);

    // Without `addresses`, the kernel takes one from another interface.
    world
        .reload(
            2,
            &world
                .read(2, "toml")
                .replace("addresses = ['10.9.0.2', 'fd00:9::2']", "addresses = ['fd00:9::2']"),
        )
        .unwrap();
    learns_the_mtu();
}

/// Tells the sender of a UDP datagram between the `quoted` addresses that it was too big.
fn send_too_big(source: &str, quoted: [&str; 2]) {
    let quoted: [IpAddr; 2] = quoted.map(|it| it.parse().unwrap());
    let (protocol, start) = match quoted {
        [IpAddr::V4(from), IpAddr::V4(to)] => {
            let headers = [3, 4, 0, 0, 0, 0, 5, 0, 0x45, 0, 5, 20, 0, 0, 0x40, 0, 64, 17, 0, 0];
            (Protocol::ICMPV4, [&headers[..], &from.octets(), &to.octets()].concat())
        }
        [IpAddr::V6(from), IpAddr::V6(to)] => {
            let headers = [2, 0, 0, 0, 0, 0, 5, 0, 0x60, 0, 0, 0, 5, 0, 17, 64];
            (Protocol::ICMPV6, [headers, from.octets(), to.octets()].concat())
        }
        _ => unreachable!(),
    };
    let mut message = [&start[..], &[0, 9, 0, 9, 5, 0, 0, 0]].concat();
    let to = SocketAddr::new(quoted[0], 0);
    let socket = Socket::new(Domain::for_address(to), Type::RAW, Some(protocol)).unwrap();
    if to.is_ipv4() {
        let sum = neap_packet::checksum(&[&message]);
        message[2..4].copy_from_slice(&sum);
    } else {
        socket.set_unicast_hops_v6(255).unwrap();
    }
    socket.bind(&SocketAddr::new(source.parse().unwrap(), 0).into()).unwrap();
    socket.send_to(&message, &to.into()).unwrap();
}
