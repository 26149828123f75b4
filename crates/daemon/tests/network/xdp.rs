//! The kernel's relay in the driver. Only root may load it, so for other users only the reason is tested.

use std::sync::atomic::Ordering::Relaxed;

use neap_api::control::XdpStatus;
use neap_sandbox::is_real_root;

use crate::hop_messages::Kind;
use crate::world::World;

impl World {
    /// A sealed chain of three with jumbo frames, whose relay has `xdp`.
    pub fn with_xdp() -> Self {
        Self::sealed_with(3, &[(1, 2, Kind::Ipv4), (2, 3, Kind::Ipv6)], |world| {
            for (near, far) in [(1, 2), (2, 1), (2, 3), (3, 2)] {
                // A veth takes its peer's XDP frames only with GRO.
                world.run(near, &format!("ip link set to{far} mtu 9000 && ethtool -K to{far} gro on"));
            }
            (1..=3).for_each(|node| world.configure(node, "mtu = 8800"));
            world.configure(2, "xdp = true");
        })
    }

    fn xdp(&self) -> XdpStatus {
        self.status(2).and_then(|status| status.xdp).unwrap_or_default()
    }

    /// Keeps the tunnels in use meanwhile.
    fn until_xdp(&self, what: &str, holds: impl Fn(XdpStatus) -> bool) {
        self.until(what, || self.attempt(1, "ping -c1 -W0.1 10.9.0.3").is_ok() && holds(self.xdp()));
    }

    pub fn until_xdp_relays(&self) {
        self.until_xdp("XDP serves both tunnels", |xdp| (xdp.sending, xdp.receiving) == (2, 2));
        let before = self.xdp().packets;
        self.until_xdp("XDP relays", |xdp| xdp.packets > before);
    }

    fn until_xdp_problem(&self, cause: &str) {
        self.until_xdp(cause, |xdp| xdp.sending < 2 && xdp.problems.concat().contains(cause));
    }
}

#[test]
fn xdp_relays_small_and_jumbo_frames_in_order_through_changes_of_keys_and_a_crash_leaves_no_program() {
    let mut world = World::with_xdp();
    if !is_real_root() {
        return world.until_xdp_problem("user namespace");
    }
    world.until_xdp_relays();
    let (at_start, handshakes) = (world.xdp().packets, world.encryption(1).handshakes);
    let (mut before, mut sent) = (0, 0..0);
    let arrived = world.with_flow(&[8772, 100, 3600, 40], |count| {
        world.until("the surge has passed", || {
            (before, sent.start) = (world.xdp().packets, count.load(Relaxed));
            before > at_start + 2000
        });
        world.until("the keys have changed", || world.encryption(1).handshakes > handshakes);
        sent.end = world.until_more(count, 10_000);
    });
    let jumps: Vec<_> = arrived.windows(2).filter(|pair| pair[1] != pair[0] + 1).collect();
    assert!(arrived.len() >= sent.end as usize && arrived[0] == 0 && jumps.is_empty(), "{jumps:?}");
    let share = 100 * (world.xdp().packets - before) / sent.len() as u64;
    assert!(share >= 90, "XDP has relayed {share}%");
    assert_eq!([3, 1].map(|node| world.counters(node).checksum_drops), [0; 2]);
    world.crash(2);
    world.until("the program is gone", || !world.run(2, "ip link show").contains("xdp"));
}

#[test]
fn tc_relays_where_a_driver_cannot_and_status_says_why() {
    if !is_real_root() {
        return;
    }
    let world = World::with_xdp();
    world.until_xdp_relays();
    world.run(3, "ethtool -K to2 gro off");
    world.until_xdp_problem("to3: its driver sends no XDP frames");
    world.until_the_kernel_relays();
    assert!(world.neap(2, "status").contains("GRO") && world.read(2, "log").contains("GRO"));
    world.run(3, "ethtool -K to2 gro on");
    world.until_xdp_relays();

    let bridge =
        "ip link add bridge up type bridge && ip link set to1 master bridge && ip address flush dev to1";
    world.run(2, &format!("{bridge} && ip address add 192.168.12.2/24 dev bridge"));
    world.run(1, "ip neighbour flush dev to2");
    world.until_xdp_problem("bridge: its driver has no XDP");
    world.until_the_kernel_relays();
}

#[test]
fn a_tunnel_leaves_xdp_if_the_host_rewrites_its_frames_or_they_do_not_arrive() {
    if !is_real_root() {
        return;
    }
    let world = World::with_xdp();
    world.until_xdp_relays();
    let chain =
        "chain e { type filter hook egress device to3 priority 0; udp dport 6328 ip6 dscp set af21; }";
    world.run(2, &format!("nft 'table netdev q {{ {chain}; }}'"));
    world.until("the rewrite is noticed", || world.neap(2, "status").contains("rewrites"));
    world.run(2, "nft delete table netdev q");
    world.until_xdp_relays();

    world.firewall(3, "prerouting", "iifname to2 udp length > 400 numgen inc mod 10 0 drop");
    // The loss of a denser flow is tested as congestion, which can keep the tunnel from the kernel for 30 s.
    let _pings = world.spawn(1, "exec ping -q -i0.02 -s500 10.9.0.3");
    let by_tc_once_left = || {
        let status = world.status(2)?;
        let xdp = status.xdp.filter(|xdp| xdp.problems.concat().contains("did not arrive"))?;
        Some(status.kernel_relay?.packets.saturating_sub(xdp.packets))
    };
    let mut before = None;
    world.until("XDP is left", || {
        before = by_tc_once_left();
        before.is_some()
    });
    world.until("tc relays", || by_tc_once_left() > before.map(|before| before + 100));
}

#[test]
fn a_fleet_that_does_not_seal_is_told_so_with_the_setting_of_the_last_release() {
    let world = World::prepared(2, &[(1, 2)], |world| world.configure(1, "xdp = 'both'"));
    let reason = if is_real_root() { "seals from end to end" } else { "user namespace" };
    world.until(reason, || {
        world.status(1).and_then(|it| it.xdp).is_some_and(|it| it.problems.concat().contains(reason))
    });
    assert!(!world.run(1, "ip link show").contains("xdp"));
}
