//! The manual's recipe for tenants' containers, exactly as it is printed there.

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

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
