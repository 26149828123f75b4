//! Seeded runs of restarts, kills, reloads, flushes, and ports and routes that come and go, over two gateways to one LAN, a hub with a summary
//! around that, and two exits. `NEAP_SEED` and `NEAP_STEPS` choose another run.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::exits::SERVERS;
use crate::leaks::LAN_HOSTS;
use crate::{World, alone};

const CLIENT: usize = 1;
const HUB: usize = 2;
const GATEWAYS: [usize; 2] = [3, 4];
const EXITS: [usize; 2] = [5, 6];
/// It runs no daemon. It has the rest of the hub's summary, and reaches the LAN and the overlay by way of the hub.
const ROUTER: usize = 7;
const BEHIND_HUB: [&str; 2] = ["10.60.2.9", "fd60:0:2::9"];
const TUNNELS: [(usize, usize); 9] = [(1, 2), (1, 3), (1, 4), (1, 5), (1, 6), (2, 3), (2, 4), (2, 5), (2, 6)];
const REPAIR: Duration = Duration::from_secs(10);

fn network() -> World {
    let mut world = World::new(ROUTER, &TUNNELS);
    TUNNELS.iter().for_each(|&(a, b)| world.plug(a, b));
    world.plug(HUB, ROUTER);
    for (node, far, rest) in
        [(HUB, ROUTER, ["10.60.0.0/16", "fd60::/32"]), (ROUTER, HUB, ["0.0.0.0/0", "::/0"])]
    {
        let [v4, v6] = rest;
        world.run(
            node,
            &format!(
                "set -e; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
                ip address add 172.16.0.{node}/24 dev to{far}; ip address add fe80::{node}/64 dev to{far} nodad
                ip route add {v4} via 172.16.0.{far}; ip route add {v6} via fe80::{far} dev to{far}"
            ),
        );
    }
    world.run(ROUTER, "for it in 10.60.2.9 fd60:0:2::9; do ip address add $it dev lo; done");
    // A ping that has come from the client by way of the hub has lost one hop, and one that circles loses two a lap.
    world.firewall(
        ROUTER,
        "prerouting",
        "icmp type echo-request ip ttl < 60 counter; icmpv6 type echo-request ip6 hoplimit < 60 counter",
    );
    world.configure(CLIENT, "accept = ['0.0.0.0/0', '::/0']");
    world.configure(HUB, "announce = ['10.60.0.0/16', 'fd60::/32']");
    world.configure(GATEWAYS[0], "announce = ['10.60.1.0/24', 'fd60:0:1::/64']");
    world.configure(GATEWAYS[1], "announce_table = 100");
    for node in EXITS {
        world.configure(node, "announce = ['0.0.0.0/0', '::/0']");
        world.run(node, "for it in 20.0.0.1 2a00::1; do ip address add $it dev lo; done");
    }
    for node in CLIENT..ROUTER {
        world.add_uplink(node);
        world.keep_state(node);
        if GATEWAYS.contains(&node) {
            mend(&world, node);
        }
        world.start(node);
    }
    world.converge();
    world
}

/// Gives a gateway its LAN, or an exit its default routes.
fn mend(world: &World, node: usize) {
    if EXITS.contains(&node) {
        world.run(node, "ip route replace default via 192.0.2.2 && ip route replace default via 2001:db8::2");
    } else {
        world.raise_lan(node);
        world.run(
            node,
            "set -e; ip address replace 10.60.1.9/24 dev lan; ip address replace fd60:0:1::9/64 dev lan nodad
            ip route replace 10.60.1.0/24 dev lan proto kernel src 10.60.1.1; ip route replace fd60:0:1::/64 dev lan proto kernel metric 256
            ip route replace 10.60.1.0/24 dev lan table 100; ip route replace fd60:0:1::/64 dev lan table 100",
        );
    }
}

/// Does one thing to one node, and says what. `out` has the nodes that serve nothing, and `stopped` those without a daemon.
fn step(
    world: &mut World,
    rng: &mut ChaCha8Rng,
    out: &mut BTreeSet<usize>,
    stopped: &mut BTreeSet<usize>,
) -> String {
    let node = rng.random_range(CLIENT..ROUTER);
    let action = match rng.random_range(0..8) {
        _ if stopped.remove(&node) => {
            world.start(node);
            "start"
        }
        kind @ 0..=2 => {
            world.signal(node, if kind == 0 { Signal::SIGTERM } else { Signal::SIGKILL });
            world.reap(node);
            if kind == 2 && node > HUB {
                stopped.insert(node);
            } else {
                world.start(node);
            }
            ["restart", "kill and start", "kill"][kind]
        }
        3 => {
            let (config, line) = (world.read(node, "toml"), "protect = ['10.99.0.0/16']\n");
            let new = config.strip_prefix(line).map_or_else(|| format!("{line}{config}"), str::to_owned);
            world.reload(node, &new).unwrap();
            "reload"
        }
        kind if kind == 4 || node <= HUB => {
            // The guards stay, as nothing could stop a leak between their going and the notice of it.
            world.run(node, "for v in -4 -6; do ip $v route flush table all proto 78 type unicast; done");
            "flush"
        }
        _ if out.remove(&node) => {
            mend(world, node);
            "mend"
        }
        kind => {
            let failure = match EXITS.contains(&node) {
                true => "ip route delete default && ip -6 route delete default",
                false => ["ip link set lan down", "ip link set far down", "ip link delete lan"][kind - 5],
            };
            world.run(node, failure);
            out.insert(node);
            failure
        }
    };
    format!("node {node}: {action}")
}

/// The same for the routes of a gateway or of the hub, the hub's port, and the client's state and device.
fn side_step(world: &mut World, rng: &mut ChaCha8Rng, out: &mut BTreeSet<usize>) -> String {
    let (node, either) = (rng.random_range(CLIENT..=GATEWAYS[1]), rng.random_bool(0.5));
    let script = match node {
        CLIENT => {
            world.signal(node, Signal::SIGTERM);
            world.reap(node);
            let (config, line) = (world.read(node, "toml"), "device = 'neap0-new'\n");
            let new = if config.contains(line) {
                config.replace(line, "")
            } else {
                config.replacen("name =", &format!("{line}name ="), 1)
            };
            match either {
                true => std::fs::remove_dir_all(world.path(node, "state")).unwrap(),
                false => std::fs::write(world.path(node, "toml"), new).unwrap(),
            }
            world.start(node);
            return format!(
                "node {node}: restart {}",
                if either { "without state" } else { "on another device" }
            );
        }
        HUB if out.remove(&node) => {
            "set -e; ip link set to7 up; ip address replace fe80::2/64 dev to7 nodad
            ip route replace 10.60.0.0/16 via 172.16.0.7; ip route replace fd60::/32 via fe80::7 dev to7"
        }
        _ if out.remove(&node) => {
            mend(world, node);
            return format!("node {node}: mend");
        }
        _ => {
            out.insert(node);
            match node {
                HUB if either => "ip link set to7 down",
                HUB => "ip route delete 10.60.0.0/16 && ip route delete fd60::/32",
                _ if either => "ip address flush dev lan scope global && ip -6 route flush table 100",
                _ => {
                    "for it in main 100; do ip -4 route flush dev lan table $it; ip -6 route flush dev lan table $it; done"
                }
            }
        }
    };
    world.run(node, script);
    format!("node {node}: {script}")
}

#[test]
fn nothing_leaks_or_circles_and_all_that_can_be_reached_is() {
    run(false);
}

#[test]
fn the_same_holds_while_the_hub_loses_its_way_and_the_client_its_state() {
    run(true);
}

/// Side steps change what the other steps do and which addresses can be reached, so a run with them does not replace one without.
fn run(has_side_steps: bool) {
    let _alone = alone();
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let (seed, steps) = (setting("NEAP_SEED", 3), setting("NEAP_STEPS", 20));
    let (mut world, mut rng) = (network(), ChaCha8Rng::seed_from_u64(seed));
    let (mut out, mut stopped, mut history) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    let (mut flood, mut side_rng) = (Vec::new(), ChaCha8Rng::seed_from_u64(!seed));
    let steps = if has_side_steps { steps * 3 / 2 } else { steps };
    for number in 0..=steps {
        let began = Instant::now();
        let story = format!("NEAP_SEED={seed}, after {history:#?}");
        for (nodes, addresses) in [(&GATEWAYS[..], LAN_HOSTS), (&EXITS, SERVERS), (&[HUB], BEHIND_HUB)] {
            let working: Vec<_> =
                nodes.iter().filter(|it| !out.contains(*it) && !stopped.contains(*it)).collect();
            for address in addresses.into_iter().filter(|_| !working.is_empty()) {
                world.until(address, || {
                    assert!(began.elapsed() < REPAIR, "{address} is not reached: {story}");
                    let why = world.try_neap(CLIENT, &format!("why --local {address}")).unwrap_or_default();
                    working.iter().any(|node| why.starts_with(&format!("node{node}")))
                        && world.way(CLIENT, address) == "overlay"
                        && world.attempt(CLIENT, &format!("ping -c1 -W0.3 {address}")).is_ok()
                });
            }
        }
        world.until("the daemons answer", || {
            (CLIENT..ROUTER).all(|it| stopped.contains(&it) || world.status(it).is_some())
        });
        if flood.is_empty() {
            flood = world.flood(CLIENT, [LAN_HOSTS, SERVERS, BEHIND_HUB].concat());
        }
        let leaked: Vec<_> = (CLIENT..ROUTER).map(|node| world.leaked(node)).collect();
        assert_eq!(leaked, [0; 6], "pings took uplinks: {story}");
        assert_eq!(world.counted(ROUTER), [0, 0], "pings circled: {story}");
        if has_side_steps && number < steps && number % 3 == 2 {
            history.push(side_step(&mut world, &mut side_rng, &mut out));
        } else if number < steps {
            history.push(step(&mut world, &mut rng, &mut out, &mut stopped));
        }
    }
}
