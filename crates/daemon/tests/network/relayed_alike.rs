//! The kernel's relay must deliver what the daemon would, on any underlay. Only root may load it.
//!
//! A flow goes from node 1 by node 2 to node 3, and each tunnel crosses a router of its own. Once a fault has been noticed,
//! every packet must arrive in order, whoever relays it. `NEAP_SEEDS=0..50` draws more underlays than the one that CI does.

use std::thread::{scope, sleep};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::hop_messages::Kind;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tunnel {
    BuiltIn4,
    BuiltIn6,
    Vxlan4,
    Vxlan6,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The router's MTU falls to this, and it says so. The sender's host forgets that every three seconds.
    Narrow(u32),
    /// The same without ICMP.
    SilentlyNarrow(u32),
    /// Only the route that the tunnel's own ports take has the path's MTU.
    NarrowByPorts,
    LosesBatches,
    /// The router passes only the outer port that the sender's own datagrams have, as if others took a worse line.
    SpreadsByPorts,
    /// The receiver restarts in order.
    Restart,
}

#[derive(Clone, Copy, Debug)]
struct Underlay {
    tunnels: [Tunnel; 2],
    /// The node whose tunnel to the next has the fault.
    sender: usize,
    fault: Fault,
}

const RELAYS: [&str; 3] = ["kernel_relay = false", "kernel_relay = true", "xdp = true"];

impl World {
    /// Replaces the wire from `a` to the next node by two with a router between them, which is node `a + 3`.
    fn route_between(&self, a: usize, tunnel: Tunnel) {
        let (b, router) = (a + 1, a + 3);
        self.run(a, &format!("ip link del to{b}"));
        self.run(router, "sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
        let addresses = |node| [format!("192.168.{a}{b}.{node}"), format!("fd00:{a}{b}::{node}")];
        for (near, far) in [(a, b), (b, a)] {
            self.plug(near, router);
            for (node, other, own) in [(near, router, near), (router, near, 9)] {
                let ([v4, v6], device) = (addresses(own), format!("to{other}"));
                self.run(node, &format!("ip link set {device} mtu 1500 && ethtool -K {device} gro on"));
                self.run(
                    node,
                    &format!("ip address add {v4} dev {device} && ip address add {v6} dev {device} nodad"),
                );
                self.run(node, &format!("ip address add fe80::{own} dev {device} nodad"));
            }
            for (((own, far), gateway), flag) in addresses(near)
                .iter()
                .zip(addresses(far))
                .zip(addresses(9))
                .zip([Tunnel::Vxlan4, Tunnel::Vxlan6])
            {
                self.run(router, &format!("ip route add {own} dev to{near}"));
                self.run(near, &format!("ip route add {far} via {gateway} dev to{router} onlink"));
                if tunnel == flag {
                    let (name, df) =
                        (format!("to{}", a + b - near), if flag == Tunnel::Vxlan4 { "df set" } else { "" });
                    let ends = format!("local {own} remote {far} dev to{router} dstport 4789 {df}");
                    self.run(near, &format!("ip link add {name} up type vxlan id {a} {ends}"));
                }
            }
        }
    }

    /// Sends so many packets, or for so long if that is more. Gives the first number that is not where it belongs, and the
    /// place in which it has arrived, if it has.
    fn first_gap(&self, packets: u32, seconds: u64) -> Option<(u32, Option<usize>)> {
        let mut least = 0;
        let arrived = self.with_flow(&[1292, 1292, 1292, 1292, 100, 100], |sent| {
            sleep(Duration::from_secs(seconds));
            least = self.until_more(sent, packets);
        });
        let number = (0..least).find(|&number| arrived.get(number as usize) != Some(&number))?;
        Some((number, arrived.iter().position(|&it| it == number)))
    }
}

impl Underlay {
    fn draw(seed: u64) -> Self {
        use {Fault::*, Tunnel::*};
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let tunnels = [(); 2].map(|()| *[BuiltIn4, BuiltIn6, Vxlan4, Vxlan6].choose(random).unwrap());
        let (sender, mtu) = (random.random_range(1..=2), random.random_range(1280..=1400));
        let by_ports =
            if matches!(tunnels[sender - 1], Vxlan4 | Vxlan6) { SpreadsByPorts } else { NarrowByPorts };
        let fault =
            *[Narrow(mtu), SilentlyNarrow(mtu), by_ports, LosesBatches, Restart].choose(random).unwrap();
        Self { tunnels, sender, fault }
    }

    fn cause_fault(self, world: &mut World) {
        let Self { sender, fault, .. } = self;
        let (next, router) = (sender + 1, sender + 3);
        let narrow = |mtu: u32| world.run(router, &format!("ip link set to{next} mtu {mtu}"));
        let silence =
            || world.firewall(router, "output", "icmp type 3 drop; icmpv6 type packet-too-big drop");
        match fault {
            Fault::Narrow(mtu) => {
                world.run(sender, "sysctl -w net.ipv4.route.mtu_expires=3 net.ipv6.route.mtu_expires=3");
                narrow(mtu);
            }
            Fault::SilentlyNarrow(mtu) => _ = (silence(), narrow(mtu)),
            Fault::NarrowByPorts => {
                for (version, net) in
                    [(4, format!("192.168.{sender}{next}.")), (6, format!("fd00:{sender}{next}::"))]
                {
                    let route = format!("{net}{next} via {net}9 dev to{router} onlink mtu 1380 table 9");
                    let rule = "ipproto udp sport 6328 lookup 9 priority 1";
                    world.run(
                        sender,
                        &format!("ip -{version} route add {route} && ip -{version} rule add {rule}"),
                    );
                }
                _ = (silence(), narrow(1380));
            }
            Fault::LosesBatches => {
                let chain = format!(
                    "type filter hook ingress device to{sender} priority 0; meta length > 1514 drop;"
                );
                world.run(router, &format!("ethtool -K to{sender} gro off"));
                world.run(router, &format!("nft 'table netdev card {{ chain c {{ {chain} }}; }}'"));
            }
            Fault::SpreadsByPorts => {
                // These are the unicast frames whose next header is UDP.
                let is_ours = format!("iifname to{sender} udp dport 4789 @th,128,8 != 0x33 @th,288,8 17");
                let set = "set first { type inet_service; size 1; flags dynamic; }";
                let rules = format!("{is_ours} add @first {{ udp sport }} accept; {is_ours} drop;");
                let chain = format!("chain c {{ type filter hook forward priority 0; {rules} }}");
                world.run(router, &format!("nft 'table inet line {{ {set}; {chain}; }}'"));
                world.until("a hello has passed", || {
                    world.run(router, "nft list table inet line").contains("elements")
                });
            }
            Fault::Restart => {
                world.signal(next, nix::sys::signal::Signal::SIGTERM);
                assert!(world.reap(next));
                world.start(next);
                world.converge();
            }
        }
    }

    fn is_noticed(self, world: &World) -> bool {
        match self.fault {
            Fault::LosesBatches => world.read(self.sender, "log").contains("loses batches"),
            Fault::SpreadsByPorts | Fault::Restart => true,
            _ => world.peers(self.sender).iter().any(|it| it.size_limit.is_some()),
        }
    }

    fn play(self, relay: &str) {
        if !neap_sandbox::is_real_root() {
            return;
        }
        let tunnels = [1, 2].map(|a| match self.tunnels[a - 1] {
            Tunnel::BuiltIn4 => (a, a + 1, Kind::Ipv4),
            Tunnel::BuiltIn6 => (a, a + 1, Kind::Ipv6),
            Tunnel::Vxlan4 | Tunnel::Vxlan6 => (a, a + 1, Kind::Interface),
        });
        let mut world = World::new(5, &[]).seal(3, &tunnels, |world| {
            [1, 2].into_iter().for_each(|a| world.route_between(a, self.tunnels[a - 1]));
            world.configure(2, relay);
        });
        let has_kernel = relay != RELAYS[0];
        if has_kernel {
            world.until_the_kernel_relays();
        }
        self.cause_fault(&mut world);
        let case = format!("{self:?} with {relay}");
        world.until(&format!("the flow is whole on {case}"), || {
            world.first_gap(2000, 0).is_none() && self.is_noticed(&world)
        });
        assert_eq!(world.first_gap(2000, 5), None, "{case}");
        // Lost batches can pass for congestion, after which the daemon keeps the tunnel for 30 s.
        if has_kernel && self.fault != Fault::LosesBatches {
            world.until_the_kernel_relays();
        }
    }
}

fn play_in_the_kernel(tunnel: Tunnel, sender: usize, fault: Fault) {
    Underlay { tunnels: [tunnel; 2], sender, fault }.play(RELAYS[1]);
}

#[test]
fn a_flow_arrives_alike_by_the_daemon_by_tc_and_by_xdp_on_a_random_underlay() {
    let seeds = std::env::var("NEAP_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("NEAP_SEEDS is a range, such as 0..50");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let underlay = Underlay::draw(seed);
        println!("NEAP_SEEDS={seed}..{} draws {underlay:?}", seed + 1);
        scope(|scope| RELAYS.into_iter().for_each(|relay| _ = scope.spawn(move || underlay.play(relay))));
    }
}

#[test]
fn large_packets_cross_a_narrowed_path_beneath_an_interface() {
    play_in_the_kernel(Tunnel::Vxlan4, 2, Fault::Narrow(1400));
}

#[test]
fn a_narrow_path_beneath_the_interface_before_the_relay_reorders_nothing() {
    play_in_the_kernel(Tunnel::Vxlan6, 1, Fault::Narrow(1400));
}

#[test]
fn nothing_is_lost_when_the_host_forgets_a_paths_mtu() {
    play_in_the_kernel(Tunnel::BuiltIn4, 2, Fault::Narrow(1380));
}

#[test]
fn the_mtu_is_that_of_the_route_for_the_tunnels_own_ports() {
    play_in_the_kernel(Tunnel::BuiltIn6, 2, Fault::NarrowByPorts);
}

#[test]
fn transit_has_the_outer_port_of_the_tunnels_hellos() {
    play_in_the_kernel(Tunnel::Vxlan4, 2, Fault::SpreadsByPorts);
}
