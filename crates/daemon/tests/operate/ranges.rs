//! Declared ranges are sealed whatever is announced, and outside them only the operator lifts a guard.

use std::fs;

use crate::leaks::{LAN_HOSTS, gateways};
use crate::seal::Wire;
use crate::{NEAP, World, together};

const LAN: &str = "announce = ['10.60.1.0/24', 'fd60:0:1::/64']";
const RANGES: &str = "ranges = ['10.9.0.0/16', '10.60.0.0/16', 'fd60::/32']";

/// Node 1 has the ranges, and node 2 serves the LAN.
fn declared() -> World {
    let world = gateways(2, LAN);
    world.amend(1, RANGES);
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    world
}

fn routed(world: &World) -> Vec<String> {
    let routes = world.run(1, "ip route show proto 78 type unicast");
    routes.lines().filter_map(|it| Some(it.split(' ').next()?.to_owned())).collect()
}

#[test]
fn a_network_that_was_never_heard_of_takes_no_default_route_from_the_boot_on() {
    let _together = together();
    let mut world = World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    world.add_uplink(1);
    world.keep_state(1);
    world.configure(1, RANGES);
    world.guard(1);
    assert_eq!(LAN_HOSTS.map(|it| world.way(1, it)), ["refused"; 2]);
    world.start(1);
    for host in LAN_HOSTS {
        let ping = || world.attempt(1, &format!("ping -c1 -W1 {host}")).unwrap_err();
        world.until("its sender is told", || ping().contains(&format!("From {host}")));
    }
    assert!(world.try_neap(1, "why 10.60.1.9").unwrap_err().contains("its traffic is refused"));
    assert_eq!(world.leaked(1), 0);
    let wire = Wire::tap(&world, 1);
    world.pause(1);
    world.run(1, "ip route flush proto 78; ip -6 route flush proto 78");
    assert_eq!(wire.carries(&world, 1, &[LAN_HOSTS[0], LAN_HOSTS[1], "10.61.0.9"]), [false, false, true]);
}

#[test]
fn a_range_has_one_route_and_only_a_route_of_the_hosts_inside_it_brings_more() {
    let _together = together();
    let mut world = declared();
    assert_eq!(routed(&world), ["10.9.0.0/16", "10.60.0.0/16"]);
    world.ping(1, 2);
    for route in
        ["10.60.0.0/20 via 192.0.2.2", "blackhole 10.60.0.0/21", "unreachable 10.60.1.0/24 metric 3000"]
    {
        world.run(1, &format!("ip route add {route}"));
        world.until("the LAN wins over it", || world.routes_to(1, "10.60.1.0/24"));
        world.crash_and_start(1);
        world.run(1, "ping -c1 -w9 10.60.1.1");
        world.run(1, &format!("ip route delete {route}"));
        world.neap(1, "reload");
        world.until("the range stands for it again", || routed(&world).len() == 2);
    }
    assert_eq!(world.leaked(1), 0);
}

#[test]
fn a_range_that_is_no_longer_declared_stays_guarded_until_it_is_forgotten() {
    let _together = together();
    let world = declared();
    let _flood = world.flood(1, ["10.60.2.9"]);
    assert!(world.try_neap(1, "forget 10.60.0.0/16").unwrap_err().contains("is sealed by the range"));
    world.reload(1, &world.read(1, "toml").replace("'10.60.0.0/16'", "'0.0.0.0/0'")).unwrap_err();
    assert_eq!(world.way(1, "10.60.2.9"), "overlay");
    world.reload(1, &world.read(1, "toml").replace("'0.0.0.0/0', ", "")).unwrap();
    assert_eq!(["10.60.1.9", "10.60.2.9"].map(|it| world.way(1, it)), ["overlay", "refused"]);
    assert_eq!(world.leaked(1), 0);
    world.neap(1, "forget 10.60.0.0/16");
    assert_eq!(["10.60.1.9", "10.60.2.9"].map(|it| world.way(1, it)), ["overlay", "default"]);
}

#[test]
fn a_network_that_is_withdrawn_keeps_its_guard_where_a_route_of_the_hosts_would_win_over_the_range() {
    let _together = together();
    let mut world = declared();
    world.run(1, "ip route add 10.60.0.0/20 via 192.0.2.2");
    world.crash_and_start(1);
    world.converge();
    let why = |address| world.try_neap(1, &format!("why {address}")).err().unwrap_or_default();
    world.until("the node knows of the route", || why("10.60.2.9").contains("the host's own routes apply"));
    world.reload(2, &world.read(2, "toml").replace("'10.60.1.0/24', ", "")).unwrap();
    world.until("it is withdrawn", || why("10.60.1.9").contains("node2 has withdrawn"));
    world.until("it is refused", || world.way(1, "10.60.1.9") == "refused");
    assert_eq!(world.way(1, "10.60.2.9"), "default");
    world.neap(1, "forget 10.60.1.0/24");
    assert_eq!(world.way(1, "10.60.1.9"), "default");
}

#[test]
fn a_seed_range_that_is_gone_leaves_no_guard() {
    let _together = together();
    let mut world = World::new(1, &[]);
    world.add_uplink(1);
    world.keep_state(1);
    world.configure(1, "seed_ranges = ['10.60.0.0/16']");
    world.guard(1);
    world.start(1);
    world.until("it runs", || world.status(1).is_some() && world.way(1, "10.60.2.9") == "overlay");
    world.reload(1, &world.read(1, "toml").replace("10.60.0.0/16", "10.60.1.0/24")).unwrap();
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.guard(1);
    assert_eq!(["10.60.1.9", "10.60.2.9"].map(|it| world.way(1, it)), ["refused", "default"]);
}

#[test]
fn a_range_leaves_the_host_its_own_networks_and_what_it_protects() {
    let _together = together();
    let own = "announce_via_default = ['10.60.7.0/24']\nprotect = ['10.60.8.0/24']";
    let world = gateways(2, &format!("{LAN}\n{own}\n{RANGES}"));
    world.until("the gateway serves the LAN", || world.is_served_by(1, "node2"));
    let ways = ["10.60.1.9", "10.60.7.9", "10.60.8.9", "10.60.9.9"].map(|it| world.way(2, it));
    assert_eq!(ways, ["default", "default", "default", "overlay"]);
    world.ping(2, 1);
    world.run(2, "ping -c1 -W0.1 10.60.7.9; ping -c1 -W0.1 10.60.8.9; ping -c1 -W0.1 10.60.9.9; true");
    assert_eq!(world.leaked(2), 2);

    assert!(world.try_neap(2, "forget 10.60.0.0/16").unwrap_err().contains("is sealed by the range"));
    world.reload(2, &world.read(2, "toml").replace("'10.60.0.0/16', ", "")).unwrap();
    world.neap(2, "forget 10.60.0.0/16");
    assert_eq!(["10.60.9.9", "10.60.200.9"].map(|it| world.way(2, it)), ["default"; 2]);
}

#[test]
fn a_range_around_both_ends_of_a_tunnel_stays_sealed_and_only_the_tunnel_passes_it() {
    let _together = together();
    let mut world = crate::exits::network("", "30.0.3.9");
    fs::write(world.path(1, "hosts"), "30.0.3.9 exit.test\n").unwrap();
    fs::write(world.path(1, "prelude"), format!("mount --bind {:?} /etc/hosts", world.path(1, "hosts")))
        .unwrap();
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("30.0.3.9", "exit.test")).unwrap();
    world.firewall(2, "input", "icmp type echo-request counter");
    for (node, far) in [(1, "30.0.3.2"), (3, "30.0.1.2")] {
        world.run(node, "sysctl -qw net.ipv4.conf.all.rp_filter=2");
        world.crash(node);
        fs::remove_dir_all(world.path(node, "state")).unwrap();
        world.configure(node, "ranges = ['30.0.0.0/16']");
        world.start(node);
        world.converge();
        world.ping(1, 3);
        world.attempt(node, &format!("ping -c1 -W0.2 {far}")).unwrap_err();
        assert_eq!(world.counted(2), [0]);
    }
    let [prelude, config] = ["prelude", "toml"].map(|it| world.path(1, it));
    let check =
        world.run(1, &format!("unshare --mount sh -c '. {prelude:?} && {NEAP} check --config {config:?}'"));
    assert!(check.contains("is at 30.0.3.9, in the range 30.0.0.0/16"), "{check}");
}

#[test]
fn a_lan_stays_guarded_when_its_announcement_is_widened_over_the_underlay() {
    let _together = together();
    let world = crate::exits::network("", "30.0.3.9");
    let config = world.read(3, "toml");
    let announce = |network| world.reload(3, &config.replace("'0.0.0.0/0', '::/0'", network)).unwrap();
    announce("'30.44.0.0/24'");
    world.until("it is routed", || world.routes_to(1, "30.44.0.0/24"));
    world.neap(1, "forget node3");
    announce("'30.0.0.0/8'");
    world.until("the summary is heard", || world.neap(1, "routes").contains("30.0.0.0/8"));
    world.neap(1, "reload");
    assert_eq!(["30.44.0.7", "30.45.0.7"].map(|it| world.way(1, it)), ["refused", "default"]);
    assert!(world.try_neap(1, "why 30.44.0.7").unwrap_err().contains("its traffic is refused"));
}

#[test]
fn a_gateway_answers_callers_inside_its_ranges_and_is_warned_of_a_name_server_there() {
    let _together = together();
    let mut world = World::new(1, &[]);
    world.add_uplink(1);
    let [admin, file, out] = ["key", "inventory", "out"].map(|kind| world.path(0, kind));
    let [key, socket, state, config, resolvers] =
        ["key", "sock", "state", "toml", "resolvers"].map(|kind| world.path(1, kind));
    world.neap(1, &format!("keygen --signing {admin:?}"));
    let public = world.neap(1, &format!("keygen {key:?} 2>/dev/null"));
    let inventory = format!(
        "networks = ['10.9.0.0/16']\nranges = ['10.0.0.0/8']\npolicy.key = {admin:?}\nsite = [{{ name = 'fra' }}]
        pool = [{{ name = 'web', site = 'fra', size = 1 }}]
        [[node]]\nname = 'node1'\nsite = 'fra'\nendpoint = '192.0.2.1'\npublic_key = '{}'
        config = {{ control_socket = {socket:?}, state_dir = {state:?}, private_key_file = {key:?} }}",
        public.trim()
    );
    fs::write(&file, inventory).unwrap();
    fs::write(&resolvers, "nameserver 10.1.5.53\n").unwrap();
    world.neap(1, &format!("fleet {file:?} --out {out:?}"));
    world.run(1, &format!("cd {out:?}; grep -v seed_ranges node1.toml >{config:?}; mkdir {state:?}; cp fleet.policy {state:?}"));
    let check = format!(
        "unshare --mount sh -c 'mount --bind {resolvers:?} /etc/resolv.conf && {NEAP} check --config {config:?}'"
    );
    assert!(world.run(1, &check).contains("a name server is at 10.1.5.53, in the range 10.0.0.0/8"));

    world.start(1);
    for caller in ["10.1.5.2", "10.9.200.2"] {
        world.until("only the tunnels' datagrams pass", || {
            [caller, &format!("{caller} mark 78 ipproto udp")].map(|it| world.way(1, it))
                == ["overlay", "default"]
        });
    }
}
