//! The kernel's relay on real daemons. Only root may load it, so for other users only the reason is tested.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread::{scope, sleep};
use std::time::Duration;

use neap_api::control::KernelRelay;
use nix::sys::signal::Signal;
use nix::sys::socket::{setsockopt, sockopt};

use crate::hop_messages::Kind;
use crate::world::World;

impl World {
    pub fn kernel_relay(&self, node: usize) -> KernelRelay {
        self.status(node).and_then(|status| status.kernel_relay).unwrap_or_default()
    }

    /// Waits until node 2's kernel relays pings between the nodes 1 and 3.
    pub fn until_the_kernel_relays(&self) {
        self.until_relayed_by_kernel_of(2);
    }

    pub fn until_relayed_by_kernel_of(&self, relay: usize) {
        self.until("the kernel relays", || {
            let before = self.kernel_relay(relay).packets;
            self.attempt(1, "ping -c1 -W1 10.9.0.3").is_ok() && self.kernel_relay(relay).packets >= before + 2
        });
    }

    /// Sends numbered datagrams of these sizes in turn from node 1 to node 3, during `work`. That can see how many have been
    /// sent. Gives the numbers as they arrived.
    pub fn with_flow(&self, sizes: &[usize], work: impl FnOnce(&AtomicU32)) -> Vec<u32> {
        let [sender, receiver] = [1, 3].map(|node| {
            // A process that another test is just starting may still have the last flow's socket.
            let mut socket = None;
            self.until("the port is free", || {
                socket = self.within(node, || UdpSocket::bind("0.0.0.0:5300").ok());
                socket.is_some()
            });
            socket.unwrap()
        });
        setsockopt(&receiver, sockopt::RcvBufForce, &(16 << 20)).unwrap();
        receiver.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let (sent, is_over) = (AtomicU32::new(0), AtomicBool::new(false));
        let send = || {
            // The limit ends the thread if the test fails.
            for (number, &size) in
                (0..200_000_u32).zip(sizes.iter().cycle()).take_while(|_| !is_over.load(Relaxed))
            {
                let _ = sender.send_to(&number.to_be_bytes().repeat(size / 4), "10.9.0.3:5300");
                sent.store(number + 1, Relaxed);
                sleep(Duration::from_micros(200 * u64::from(number % 2)));
            }
        };
        scope(|scope| {
            let sending = scope.spawn(send);
            let receiver = &receiver;
            let receiving = scope.spawn(move || {
                let (mut number, mut arrived) = ([0; 4], Vec::new());
                loop {
                    match (sending.is_finished(), receiver.recv(&mut number)) {
                        (_, Ok(_)) => arrived.push(u32::from_be_bytes(number)),
                        (true, Err(_)) => return arrived,
                        (false, Err(_)) => {}
                    }
                }
            });
            work(&sent);
            is_over.store(true, Relaxed);
            receiving.join().unwrap()
        })
    }

    /// Gives the number that has been sent at the least.
    pub fn until_more(&self, sent: &AtomicU32, more: u32) -> u32 {
        let enough = sent.load(Relaxed) + more;
        self.until("more has been sent", || sent.load(Relaxed) >= enough);
        enough
    }
}

#[test]
fn the_kernel_relays_with_the_packages_capabilities_and_status_says_why_it_does_not() {
    let mut world = World::chain(3);
    let says = |world: &World, text: &str| {
        world.until(text, || world.try_neap(2, "status").is_ok_and(|it| it.contains(text)))
    };
    if !neap_sandbox::is_real_root() {
        world.ping(1, 3);
        return says(&world, "user namespace");
    }
    let restart = |world: &mut World, capabilities: &str| {
        fs::write(
            world.path(2, "prelude"),
            format!(r#"set -- setpriv --bounding-set -all,{capabilities} "$@""#),
        )
        .unwrap();
        world.signal(2, Signal::SIGTERM);
        assert!(world.reap(2));
        world.start(2);
    };
    restart(&mut world, "+net_admin,+bpf,+perfmon");
    world.until_the_kernel_relays();
    says(&world, "from 2 of 2 tunnels");
    // No thread keeps the capability that lets it read the kernel's memory, and the operator's hooks are free.
    let threads =
        world.run(2, &format!("grep -h CapPrm /proc/{}/task/*/status | sort -u", world.thread(2, "neap")));
    assert_eq!(threads, "CapPrm:\t0000008000001000\n");
    world.run(2, "tc qdisc add dev to1 ingress");

    restart(&mut world, "+net_admin");
    says(&world, "CAP_BPF");
    world.converge();
    world.ping(1, 3);
    world.configure(2, "kernel_relay = false");
    restart(&mut world, "+net_admin,+bpf,+perfmon");
    says(&world, "kernel_relay = false");
}

#[test]
fn a_flow_keeps_its_order_though_only_the_daemon_can_relay_its_large_packets() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.run(2, "ip link set to3 mtu 1280 && tc qdisc add dev to1 ingress_block 6327 ingress");
    });
    world.until_the_kernel_relays();
    assert!(world.run(2, "tc filter show block 6327").contains("neap"));
    let before = world.kernel_relay(2).packets;
    let arrived = world.with_flow(&[1300, 100, 100, 100, 100, 100], |sent| _ = world.until_more(sent, 6000));
    assert!(arrived.len() >= 6000 && arrived.iter().copied().eq(0..arrived.len() as u32), "{arrived:?}");
    assert!(world.kernel_relay(2).packets > before);
}

#[test]
fn the_kernel_stops_relaying_for_a_daemon_that_is_paused_or_dead_and_no_packet_arrives_twice() {
    if neap_sandbox::is_real_root() {
        pause_and_kill_the_relay(World::chain(3));
    }
}

#[test]
fn a_paused_or_dead_daemons_kernel_relays_nothing_between_built_in_tunnels_either() {
    if neap_sandbox::is_real_root() {
        pause_and_kill_the_relay(World::sealed_chain());
    }
}

#[test]
fn nor_does_its_xdp() {
    if neap_sandbox::is_real_root() {
        let world = World::with_xdp();
        world.until_xdp_relays();
        pause_and_kill_the_relay(world);
    }
}

fn pause_and_kill_the_relay(mut world: World) {
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        world.until_the_kernel_relays();
        let arrived = world.with_flow(&[100], |sent| {
            world.until_more(sent, 1000);
            world.signal(2, signal);
            // Each packet that the kernel relays passes for a sign of life.
            world.until("node 3 gives node 2 up", || world.status(3).unwrap().peers_up == 0);
            // The host goes on sending ICMP, with which it answers the hellos for a dead daemon.
            world.firewall(3, "prerouting", "iifname to2 meta l4proto udp counter");
            world.until_more(sent, 1000);
            assert!(world.counted(3)[0] < 10);
            world.signal(2, Signal::SIGCONT);
            world.until_more(sent, 1000);
        });
        assert!(arrived.len() >= 900 && BTreeSet::from_iter(&arrived).len() == arrived.len());
    }
    world.reap(2);
    world.start(2);
    world.until_the_kernel_relays();
}

#[test]
fn a_tunnel_that_the_firewall_closes_is_given_up_though_the_kernel_relays_over_it() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let hooks = [("input", "iifname to1"), ("output", "oifname to3")];
    for (is_built_in, (hook, tunnel)) in [false, true].into_iter().flat_map(|it| hooks.map(|hook| (it, hook)))
    {
        let world = if is_built_in { World::sealed_chain() } else { World::chain(3) };
        world.until_the_kernel_relays();
        world.with_flow(&[100], |_| {
            world.firewall(2, hook, &format!("{tunnel} udp dport 6327-6328 drop"));
            world.until("the tunnel is down", || world.status(2).unwrap().peers_up == 1);
        });
    }
}

#[test]
fn a_shared_block_serves_built_in_tunnels_of_both_ip_versions() {
    if neap_sandbox::is_real_root() {
        let join = "for it in to1 to3; do tc qdisc add dev $it ingress_block 6327 ingress; done";
        World::sealed_with(3, &[(1, 2, Kind::Ipv4), (2, 3, Kind::Ipv6)], |world| _ = world.run(2, join))
            .until_the_kernel_relays();
    }
}

#[test]
fn an_interface_that_an_ipsec_policy_covers_is_left_to_the_daemon() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let world = World::chain(3);
    // Packets pass an optional template without keys, so this needs no ESP in the kernel.
    let add =
        |selector: &str| format!("ip xfrm policy add {selector} tmpl proto esp mode transport level use");
    world.run(2, &add("src fd00::/8 dst ::/0 dir out"));
    world.run(2, &add("src ::/0 dst ::/0 proto udp dport 53 dir out"));
    world.run(2, &add("src ::/0 dst ::/0 dir out if_id 7"));
    for selector in ["src fe80::/64 dst fe80::/64 dev to3 dir out", "src ::/0 dst ::/0 proto udp dir in"] {
        world.until_the_kernel_relays();
        world.run(2, &add(selector));
        world.until("status says why", || world.kernel_relay(2).reasons.concat().contains("IPsec"));
        let before = world.kernel_relay(2).packets;
        world.run(1, "ping -c20 -i0.01 -W10 10.9.0.3");
        assert_eq!(world.kernel_relay(2).packets, before);
        world.run(2, &format!("ip xfrm policy delete {selector}"));
    }
    world.until_the_kernel_relays();
}

#[test]
fn the_kernel_relays_to_a_node_that_has_restarted_though_other_packets_always_wait() {
    if !neap_sandbox::is_real_root() {
        return;
    }
    let mut world = World::chain(3);
    // The relay keeps each of these for a second, in case their source is about to be announced.
    world.run(1, "ip address add 192.168.77.1/32 dev lo");
    let _strays = world.spawn(1, "exec ping -i0.1 -I 192.168.77.1 10.9.0.2");
    world.until("they have waited in vain", || world.counters(2).source_drops > 0);
    world.signal(3, Signal::SIGTERM);
    assert!(world.reap(3));
    world.start(3);
    world.until_the_kernel_relays();
}
