//! A client (1) has two exits (2 and 3), whose provider (4) stands for the Internet.

use crate::{World, together};

const SERVERS: [&str; 2] = ["20.0.0.1", "2a00::1"];

fn with_two_exits(targets: &str) -> World {
    let mut world = World::new(4, &[(1, 2), (1, 3)]);
    world.run(4, "ip address add 20.0.0.1 dev lo; ip address add 2a00::1 dev lo");
    for exit in [2, 3] {
        world.plug(1, exit);
        world.plug_named((exit, "uplink"), (4, &format!("to{exit}")));
        for (node, port, host) in [(exit, "uplink".into(), 9), (4, format!("to{exit}"), 2)] {
            let addresses = format!("30.0.{exit}.{host}/24 2b00:{exit}::{host}/64 fe80::{host}/64");
            world.run(node, &format!("for it in {addresses}; do ip address add $it dev {port} nodad; done"));
        }
        let script = format!(
                "set -e; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
                ip route add default via 30.0.{exit}.2; ip route add default via 2b00:{exit}::2
                nft 'table inet n {{ chain c {{ type nat hook postrouting priority 100; iifname neap0 masquerade; }}; }}'"
            );
        world.run(exit, &script);
        world.configure(exit, "announce = ['0.0.0.0/0', '::/0']");
    }
    world.configure(1, &format!("accept = ['0.0.0.0/0', '::/0']\nexit_check = {targets}"));
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world
}

#[test]
fn a_client_leaves_an_exit_whose_provider_drops_its_traffic() {
    let _together = together();
    for targets in ["['20.0.0.1', '2a00::1']", "['20.0.0.1:443', '[2a00::1]:443']"] {
        let world = with_two_exits(targets);
        let _server = world.serve(4, 443, "exec socat TCP6-LISTEN:443,fork /dev/null");
        for dead in [2, 3] {
            world.firewall(
                4,
                "prerouting",
                &format!("iifname to{dead} ip daddr 20.0.0.1 drop; iifname to{dead} ip6 daddr 2a00::1 drop"),
            );
            world.until("the other exit is in use", || {
                SERVERS.iter().all(|it| world.server_of(it) == 5 - dead)
                    && world.read(1, "log").contains(&format!("does not answer through node{dead}"))
            });
            world.run(1, "ping -c1 -w9 20.0.0.1 && ping -c1 -w9 2a00::1");
        }
        world.until("no call is left open", || world.run(4, "ss -Htn state syn-recv").is_empty());
    }
}
