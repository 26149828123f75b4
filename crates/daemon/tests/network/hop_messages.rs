//! Sealed packets on built-in tunnels, and the kernel's relay of them. Only root may load that.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use neap_sandbox::is_real_root;

use crate::world::World;

#[derive(Clone, Copy)]
pub enum Kind {
    Ipv4,
    Ipv6,
    Interface,
}

impl World {
    /// A running fleet that seals, and replaces its keys every five seconds.
    pub fn sealed(nodes: usize, tunnels: &[(usize, usize, Kind)]) -> Self {
        Self::sealed_with(nodes, tunnels, |_| {})
    }

    /// The same, with `prepare` called just before the daemons start.
    pub fn sealed_with(nodes: usize, tunnels: &[(usize, usize, Kind)], prepare: impl FnOnce(&Self)) -> Self {
        Self::new(nodes, &[]).seal(nodes, tunnels, prepare)
    }

    /// Makes such a fleet of the first so many nodes.
    pub fn seal(self, nodes: usize, tunnels: &[(usize, usize, Kind)], prepare: impl FnOnce(&Self)) -> Self {
        let mut world = self;
        let [key, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
        world.neap(1, &format!("keygen --signing {key:?}"));
        let mut inventory = format!(
            "networks = ['10.9.0.0/24', 'fd00:9::/64']\nconfig.rekey_seconds = 10\npolicy = {{ key = {key:?}, sealed = true }}\n"
        );
        for node in 1..=nodes {
            let [socket, state, key] = ["sock", "state", "key"].map(|kind| world.path(node, kind));
            inventory += &format!(
                "[[node]]\nname = '{node}'\npublic_key = '{}'\n\
                 config = {{ control_socket = {socket:?}, state_dir = {state:?}, private_key_file = {key:?} }}\n",
                world.key(node)
            );
        }
        for &(a, b, kind) in tunnels {
            world.wire(a, b);
            inventory += &format!("[[tunnel]]\na = '{a}'\nb = '{b}'\n");
            inventory += &match kind {
                Kind::Ipv4 => {
                    format!("a_endpoint = '192.168.{a}{b}.{a}'\nb_endpoint = '192.168.{a}{b}.{b}'\n")
                }
                Kind::Ipv6 => format!("a_endpoint = 'fd00:{a}{b}::{a}'\nb_endpoint = 'fd00:{a}{b}::{b}'\n"),
                Kind::Interface => "interface = 'to{id}'\n".into(),
            };
        }
        fs::write(&file, inventory).unwrap();
        world.neap(1, &format!("fleet {file:?} --out {out:?}"));
        for node in 1..=nodes {
            fs::copy(out.join(format!("{node}.toml")), world.path(node, "toml")).unwrap();
            fs::create_dir(world.path(node, "state")).unwrap();
            fs::copy(out.join("fleet.policy"), world.path(node, "state").join("fleet.policy")).unwrap();
        }
        prepare(&world);
        (1..=nodes).for_each(|node| world.start(node));
        world.converge();
        world
    }

    pub fn sealed_chain() -> Self {
        Self::sealed(3, &[(1, 2, Kind::Ipv4), (2, 3, Kind::Ipv6)])
    }
}

#[test]
fn full_packets_cross_whole_and_in_order_through_changes_of_keys_and_of_the_kind_of_tunnel() {
    let world = World::sealed(
        5,
        &[(1, 2, Kind::Ipv4), (2, 4, Kind::Ipv6), (4, 5, Kind::Interface), (3, 5, Kind::Ipv4)],
    );
    let relays = [2, 4, 5];
    world.until_pinged(1, 3);
    if is_real_root() {
        relays.into_iter().for_each(|relay| world.until_relayed_by_kernel_of(relay));
    }
    let device: serde_json::Value = serde_json::from_str(&world.run(1, "ip -j link show neap0")).unwrap();
    let mtu = device[0]["mtu"].as_u64().unwrap() as usize;
    // Each relay's kernel must take so many tenths of a flow that lasts until there have been so many more handshakes.
    let check_flow = |handshakes: u64, tenths: [u64; 3]| {
        let handshakes = world.encryption(1).handshakes + handshakes;
        let relayed = || relays.map(|relay| world.kernel_relay(relay).packets);
        let (at_start, mut before, mut sent) = (relayed(), [0; 3], 0..0);
        let arrived = world.with_flow(&[mtu - 28, 100, 40, 700], |count| {
            // A tunnel whose load surges is paced for a moment, and the daemon relays onto it meanwhile.
            world.until("the surge has passed", || {
                (before, sent.start) = (relayed(), count.load(Relaxed));
                before.iter().zip(at_start).all(|(&now, at_start)| now > at_start + 2000) || !is_real_root()
            });
            world.until("the keys have changed", || world.encryption(1).handshakes >= handshakes);
            sent.end = world.until_more(count, 10_000);
        });
        let jumps: Vec<_> = arrived.windows(2).filter(|pair| pair[1] != pair[0] + 1).collect();
        assert!(arrived.len() >= sent.end as usize && arrived[0] == 0 && jumps.is_empty(), "{jumps:?}");
        let shares: [_; 3] = std::array::from_fn(|at| 100 * (relayed()[at] - before[at]) / sent.len() as u64);
        let is_enough = shares.iter().zip(tenths).all(|(&share, tenths)| share >= 10 * tenths);
        assert!(is_enough || !is_real_root(), "the kernels have relayed {shares:?} percent");
    };
    // An ingress that is busy joins some of the packets into runs, which cannot change their kind of tunnel in a kernel.
    check_flow(2, [9, 5, 5]);
    world.run(1, "ip link set to2 gso_max_segs 1");
    check_flow(0, [9; 3]);
    world.run(1, "ip link set to2 gso_max_segs 65535");
    // Bulk comes in runs, which the first relay's kernel takes whole and the others leave to their daemons.
    let [sent, got] = ["sent", "got"].map(|kind| world.path(1, kind));
    let mut server = world.serve(3, 5000, &format!("exec socat -u TCP-LISTEN:5000 CREATE:{}", got.display()));
    world.run(
        1,
        &format!(
            "head -c 30M /dev/urandom >{sent:?} && timeout 60 bash -c 'cat {sent:?} >/dev/tcp/10.9.0.3/5000'"
        ),
    );
    world.until("all has arrived", || server.0.try_wait().unwrap().is_some());
    world.run(1, &format!("cmp {sent:?} {got:?}"));
    for counters in (1..=5).map(|node| world.counters(node)) {
        assert_eq!([counters.unauthentic_drops, counters.replay_drops, counters.checksum_drops], [0; 3]);
    }
}

#[test]
fn the_kernel_follows_routes_neighbours_and_a_peer_that_moves_and_leaves_a_translated_tunnel_to_the_daemon() {
    if !is_real_root() {
        return;
    }
    let world = World::sealed(3, &[(1, 2, Kind::Ipv4), (2, 3, Kind::Ipv4)]);
    world.until_the_kernel_relays();
    // The uplink's hooks are free, and its other traffic passes.
    world.run(2, "tc qdisc add dev to1 ingress && ping -c1 192.168.12.1");

    world.run(3, "ip link set to2 address 02:00:00:00:00:33");
    world.run(2, "ip neighbour flush dev to3");
    world.until_the_kernel_relays();

    world.plug_named((2, "spare3"), (3, "spare2"));
    // The kernel would pick the address of the other uplink, to which node 3 has no route.
    world.run(2, "ip route add 192.168.23.3 dev spare3 src 192.168.23.2 && ip link set to3 down");
    world.run(3, "ip route add 192.168.23.2 dev spare2");
    world.until_the_kernel_relays();

    world.run(1, "ip address add 192.168.12.11/32 dev to2 && ip address delete 192.168.12.1/24 dev to2");
    world.run(1, "ip route add 192.168.12.0/24 dev to2");
    world.until_the_kernel_relays();

    // This NAT has no state. The other kind spares the flow if a datagram passes while its rule is being loaded.
    let back = "type filter hook prerouting priority raw; iifname spare3 udp dport 7777 udp dport set 6328";
    let out = "type filter hook postrouting priority 100; oifname spare3 udp sport 6328 udp sport set 7777";
    world.run(2, &format!("nft 'table ip nat {{ chain back {{ {back}; }}; chain out {{ {out}; }}; }}'"));
    world.until("the reason is shown", || world.neap(2, "status").contains("as by NAT"));
    world.until("the peer follows", || world.encryption(3).endpoint.is_some_and(|it| it.port() == 7777));
    world.until_pinged(1, 3);
}

#[test]
fn a_tunnel_that_damages_payloads_behind_a_sound_checksum_is_blamed_and_left() {
    let world = World::sealed(4, &[(1, 2), (2, 3), (1, 4), (3, 4)].map(|(a, b)| (a, b, Kind::Ipv4)));
    let arrived = world.with_flow(&[400], |sent| {
        world.until_more(sent, 5000);
        let relay = [2, 4].into_iter().max_by_key(|&relay| world.counters(relay).relayed).unwrap();
        let carried = || world.counters(6 - relay).relayed;
        let before = carried();
        // Only messages of data have even lengths. No host checks a checksum that has not left its machine.
        world.firewall(
            1,
            "postrouting",
            &format!("oifname to{relay} udp length > 400 @th,47,1 0 @th,2400,32 set 0"),
        );
        world.until("the other relay has the flow", || carried() > before + 2000);
        assert!(world.counters(relay).unauthentic_drops > 0);
        world.until("the tunnel is blamed", || world.read(1, "log").contains(&format!(" {relay}: loses")));
    });
    assert!(arrived.len() > 6000);
    assert_eq!(world.counters(3).unopened_drops, 0);
}
