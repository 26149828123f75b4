//! What a host is given from the overlay: no forged source, and nothing meant for one link.

use std::net::{SocketAddrV6, UdpSocket};
use std::time::Duration;

use socket2::{Domain, Protocol, Socket, Type};

use crate::{World, alone, together};

/// A socket on a node, and the sources that it has heard from.
struct Listener<'a> {
    world: &'a World,
    socket: UdpSocket,
}

impl<'a> Listener<'a> {
    fn new(world: &'a World, node: usize) -> Self {
        let socket = world.within(node, || UdpSocket::bind("[::]:7").unwrap());
        socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        Self { world, socket }
    }

    /// Sends one datagram to node 1 from any address. Says whether it was delivered, or else dropped and counted.
    fn hears(&self, node: usize, source: &str) -> bool {
        self.hears_after(node, source, || {})
    }

    /// The same, and calls `then` once the datagram has left.
    fn hears_after(&self, node: usize, source: &str, then: impl FnOnce()) -> bool {
        let drops = || {
            let counters = self.world.counters(1);
            counters.source_drops + counters.link_local_drops
        };
        let (before, mut heard) = (drops(), false);
        self.world.run(node, "sysctl -qw net.ipv6.ip_nonlocal_bind=1");
        let sender = self.world.within(node, || UdpSocket::bind((source, 0)).unwrap());
        sender.send_to(b"x", (if source.contains(':') { "fd00:9::1" } else { "10.9.0.1" }, 7)).unwrap();
        then();
        self.world.until("it arrives", || {
            heard = self.socket.recv(&mut [0]).is_ok();
            heard || drops() > before
        });
        heard
    }
}

#[test]
fn a_node_passes_neither_for_another_nor_for_the_hosts_lan_nor_for_the_internet() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.add_uplink(1);
        world.run(1, "ip address add fd11::1/64 dev uplink nodad");
        world.configure(3, "announce = ['fd11::/16']");
        world.run(3, "ip address add 10.9.0.2 dev lo");
    });
    let listener = Listener::new(&world, 1);
    for own in ["fd00:9::3", "10.9.0.3", "fd11:1::77"] {
        assert!(listener.hears(3, own), "{own}");
    }
    for forged in ["fd00:9::2", "10.9.0.2", "fd00:9::1", "fd11::77", "2001:db8:9::9"] {
        assert!(!listener.hears(3, forged), "{forged}");
    }
    world.until("the log names the node", || world.read(1, "log").contains("entered at node3 (id 3)"));
    assert!(world.neap(1, "metrics").contains("neap_dropped_packets_total{reason=\"source\"} 5\n"));

    let config = format!("accept_sources = ['2001:db8:9::/48']\n{}", world.read(1, "toml"));
    assert_eq!(world.reload(1, &config).unwrap().trim(), "changed accept_sources");
    world.until("that source is let in", || listener.hears(3, "2001:db8:9::9"));
    assert!(!listener.hears(3, "fd00:9::2"));
}

const SEVENS: &str = "fd77:7777:7777:7777:7777:7777:7777";

/// Has node 3 announce the first 24 addresses after [`SEVENS`], and returns once node 1 has lost a copy of that record.
fn announce_unheard(world: &World) {
    // Of two bytes that are half an address apart, one is among the sevens.
    world.firewall(1, "input", "@th,1600,8 0x77 counter drop; @th,1664,8 0x77 counter drop");
    let addresses: Vec<_> = (1..=24).map(|n| format!("{SEVENS}:{n}")).collect();
    world.reload(3, &format!("announce = {addresses:?}\n{}", world.read(3, "toml"))).unwrap();
    world.until("the record is lost", || world.counted(1) != [0, 0]);
}

#[test]
fn a_packet_that_outruns_its_record_waits_for_it_and_a_forged_one_waits_in_vain() {
    let _alone = alone();
    let world = World::filtering_at(1, 3, &[(1, 2), (2, 3)]);
    let listener = Listener::new(&world, 1);
    announce_unheard(&world);
    assert!(listener.hears_after(3, &format!("{SEVENS}:1"), || world.firewall(1, "input", "accept")));
    assert!(!listener.hears(3, "fd77::99"));
    // The log has one such line a minute, so a false one would have taken this one's place.
    world.until("the log names the forgery", || world.read(1, "log").contains("dropping packets"));
    let log = world.read(1, "log");
    assert!(log.contains("from fd77::99 that entered at node3 (id 3), which does not speak"), "{log}");
    assert_eq!(world.counters(1).source_drops, 1);
}

#[test]
fn a_record_that_stays_away_is_not_blamed_on_the_configuration() {
    let _together = together();
    let world = World::filtering_at(1, 3, &[(1, 2), (2, 3)]);
    announce_unheard(&world);
    assert!(!Listener::new(&world, 1).hears(3, &format!("{SEVENS}:1")));
    world.until("the log says why", || world.read(1, "log").contains("has not reached this node"));
    assert!(!world.read(1, "log").contains("accept_sources"));
}

#[test]
fn a_second_gateway_to_the_hosts_lan_and_every_anycast_node_are_heard() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.run(1, "ip link add lan up type veth peer name far && ip link set far up");
        world.run(1, "ip address add fd60::1/64 dev lan nodad");
        world.configure(1, "announce = ['fd60::/64']");
        world.configure(2, "announce = ['fd53::1']");
        world.configure(3, "announce = ['fd53::1', 'fd60::/64']");
    });
    let listener = Listener::new(&world, 1);
    assert!(listener.hears(2, "fd53::1") && listener.hears(3, "fd53::1"));
    assert!(listener.hears(3, "fd60::9") && !listener.hears(2, "fd60::9"));
}

#[test]
fn an_exit_node_speaks_for_the_internet_alone() {
    let _together = together();
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.run(1, "ip link add lan up type veth peer name far && ip address add fd60::1/64 dev lan nodad");
        world.configure(1, "accept = ['0.0.0.0/0', '::/0']");
        world.configure(3, "announce = ['::/0']");
    });
    let listener = Listener::new(&world, 1);
    assert!(listener.hears(3, "2001:db8:9::9"));
    for (node, forged) in [(2, "2001:db8:9::9"), (3, "fd00:9::2"), (3, "fd60::9")] {
        assert!(!listener.hears(node, forged), "{forged}");
    }
}

#[test]
fn a_neighbours_router_advertisement_never_reaches_the_host() {
    let _together = together();
    let world = World::pair("", "");
    world.firewall(
        1,
        "input",
        "iifname neap0 icmpv6 type nd-router-advert counter; iifname neap0 udp dport 7 counter",
    );
    world.run(2, "ip address add fe80::bad/64 dev neap0 nodad");
    world.within(2, || {
        let device = nix::net::if_::if_nametoindex("neap0").unwrap();
        let address = |text: &str| SocketAddrV6::new(text.parse().unwrap(), 0, 0, device).into();
        for source in ["fe80::bad", "fd00:9::2"] {
            let socket = Socket::new(Domain::IPV6, Type::RAW, Some(Protocol::ICMPV6)).unwrap();
            socket.bind(&address(source)).unwrap();
            socket.set_unicast_hops_v6(255).unwrap();
            let default_router = [134, 0, 0, 0, 64, 8, 35, 40, 0, 0, 0, 0, 0, 0, 0, 0];
            socket.send_to(&default_router, &address("fd00:9::1")).unwrap();
        }
    });
    // This datagram follows them through the same tunnel.
    assert!(Listener::new(&world, 1).hears(2, "fd00:9::2"));
    assert_eq!(world.counted(1), [0, 1]);
}
