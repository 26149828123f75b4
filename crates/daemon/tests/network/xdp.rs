//! The fast path. Only root may load an XDP program, so for other users only the fall back to sockets is tested.

use std::fs;
use std::time::{Duration, Instant};

use neap_api::control::XdpStatus;
use nix::sys::signal::Signal;

use crate::world::World;

impl World {
    /// Node 1 has the fast path, and node 2 is at this endpoint.
    fn with_xdp(endpoint: &str, prepare: impl FnOnce(&Self)) -> Self {
        Self::prepared(2, &[], |world| {
            world.wire(1, 2);
            world.befriend(1, 2, Some(endpoint));
            world.befriend(2, 1, None);
            world.configure(1, "xdp = 'both'\ncopy_dscp = true");
            prepare(world);
        })
    }

    /// Keeps the tunnel in use meanwhile.
    fn until_xdp(&self, what: &str, holds: impl Fn(XdpStatus) -> bool) {
        self.until(what, || {
            self.attempt(1, "ping -c1 -W0.1 10.9.0.2").is_ok()
                && self.status(1).and_then(|it| it.xdp).is_some_and(&holds)
        });
    }

    fn until_on_fast_path(&self) {
        self.until_xdp("both halves are in use", |it| (it.sending, it.receiving) == (1, 1));
    }

    fn until_on_socket_for(&self, cause: &str) {
        self.until_xdp(cause, |it| it.sending + it.receiving < 2 && it.problems.concat().contains(cause));
    }

    /// How many of the tunnel's datagrams for so many pings the firewall of node 1 sees.
    fn seen_by_firewall(&self, pings: u32) -> u64 {
        // Probes and padding take the socket, and have no ECN.
        let rules = "udp length 800-900 ip ecn ect0 counter; udp length 800-900 ip6 ecn ect0 counter";
        let chain = |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules}; }};");
        self.run(
            1,
            &format!(
                "nft 'table inet t; delete table inet t; table inet t {{ {} {} }}'",
                chain("input"),
                chain("output")
            ),
        );
        self.run(1, &format!("ping -qA -c{pings} -w20 -s750 -Q 0xba 10.9.0.2"));
        self.counted(1).iter().sum()
    }
}

#[test]
fn data_passes_the_kernel_by_with_its_marks_and_a_crash_leaves_no_program() {
    for (endpoint, ip) in [("192.168.12.2", "ip"), ("[fd00:12::2]", "ip6")] {
        let mut world = World::with_xdp(endpoint, |_| {});
        if !neap_sandbox::is_real_root() {
            return world.until_on_socket_for("to2: cannot");
        }
        world.until_on_fast_path();
        // Only a share of a tunnel's bytes may keep their DSCP, so this takes few packets.
        world.until("the mark has been checked", || world.seen_by_firewall(1) == 0);
        world.firewall(2, "input", &format!("udp length 800-900 {ip} ecn ect0 {ip} dscp ef counter"));
        assert_eq!((world.seen_by_firewall(2), world.counted(2)), (0, vec![2]));
        world.crash(1);
        world.until("the program is gone", || !world.run(1, "ip link show to2").contains("xdp"));

        fs::write(world.path(1, "prelude"), r#"set -- setpriv --bounding-set -net_raw "$@""#).unwrap();
        world.start(1);
        world.until_on_socket_for("CAP_NET_RAW");
        assert!(world.seen_by_firewall(20) >= 40);
        assert!(
            world.neap(1, "status").contains("CAP_NET_RAW") && world.read(1, "log").contains("CAP_NET_RAW")
        );
        world.signal(1, Signal::SIGTERM);
        assert!(world.reap(1));
    }
}

#[test]
fn the_fast_path_follows_the_hosts_routes_and_is_left_where_the_host_or_the_wire_treats_it_differently() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let world = World::with_xdp("192.168.12.2", |world| {
        world.plug_named((1, "other"), (2, "other"));
        for node in [1, 2] {
            world.run(node, &format!("ip address add 192.168.99.{node}/24 dev other"));
            world.run(node, "for it in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$it; done");
        }
    });
    world.until_on_fast_path();
    for (near, far) in [(1, 2), (2, 1)] {
        world.run(
            near,
            &format!("ip route add 192.168.12.{far} via 192.168.99.{far} src 192.168.12.{near} table 5"),
        );
        world.run(near, "ip rule add fwmark 78 dport 6328 table 5");
    }
    world.until("the other device has the program", || world.run(1, "ip link show other").contains("xdp"));
    world.until("the rings have followed", || world.seen_by_firewall(20) == 0);
    world.firewall(2, "input", "iifname to1 udp length 800-900 counter");
    assert_eq!((world.seen_by_firewall(20), world.counted(2)), (0, vec![0]));

    world.firewall(1, "postrouting", "udp dport 6328 ip ecn ect1 ip ecn set not-ect");
    world.run(1, "ping -c1 -W10 -Q1 10.9.0.2");
    world.until_on_socket_for("by their DSCP or ECN");
    world.firewall(1, "postrouting", "udp dport 6328 ip dscp set cs1");
    world.until_on_socket_for("rewrites");
    world.run(1, "nft delete table inet t");
    world.until_on_fast_path();

    // Only the ring's datagrams all have this number.
    world.firewall(2, "prerouting", "ip id 0 udp dport 6328 drop");
    let broken = Instant::now();
    world.until_on_socket_for("does not arrive");
    assert!(broken.elapsed() < Duration::from_secs(10));
}

/// What the socket gets would be overtaken by what the ring gets.
#[test]
fn jumbo_frames_arrive_by_the_ring_like_all_others() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let world = World::with_xdp("192.168.12.2", |world| {
        for (near, far) in [(1, 2), (2, 1)] {
            world.run(near, &format!("ip link set to{far} mtu 3500"));
            world.configure(near, "mtu = 3400");
        }
    });
    world.until_on_fast_path();
    world.firewall(1, "input", "udp length > 3000 ip ecn ect0 counter");
    world.run(1, "ping -qA -c5 -w20 -s3300 -Q2 10.9.0.2");
    assert_eq!(world.counted(1), [0]);
}

#[test]
fn a_rewrite_at_the_devices_egress_hook_keeps_a_tunnel_on_its_socket() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let world = World::with_xdp("192.168.12.2", |_| {});
    world.until_on_fast_path();
    let chain = "chain e { type filter hook egress device to2 priority 0; udp dport 6328 ip dscp set af21; }";
    world.run(1, &format!("nft 'table netdev q {{ {chain}; }}'"));
    world.until_on_socket_for("rewrites");
}
