//! `neap flows`, and `neap why` for one flow.

use neap_api::control::Explanation;
use neap_api::control::flows::Flows;
use neap_api::control::history::{Event, History};

use crate::{Load, Process, World, alone};

fn ask<T: serde::de::DeserializeOwned>(world: &World, node: usize, command: &str) -> T {
    serde_json::from_str(&world.neap(node, &format!("{command} --json"))).unwrap()
}

/// UDP from node 1's port `port` + 1000 to that port at `address`, which is node 3's.
fn send(world: &World, address: &str, port: u16, options: &str) -> [Process; 2] {
    world.iperf3(1, 3, address, port, &format!("--cport {} -u {options} -t 90", port + 1000))
}

#[test]
fn the_heaviest_flows_are_listed_where_they_enter_and_summed_at_a_relay() {
    let _alone = alone();
    let world = World::running(4, &[(1, 2), (2, 3), (1, 4)]);
    let _flows =
        [send(&world, "10.9.0.3", 5001, "-b 1M -l 1000"), send(&world, "fd00:9::3", 5002, "-b 8M -l 1000")];
    let _pings = Load::start(&world, 1, "10.9.0.4");
    let ends = |filter: &str| -> Vec<_> {
        let flows: Flows = ask(&world, 1, &format!("flows {filter}"));
        let heavy = flows.own.listed.iter().filter(|flow| flow.rate_mbit > 0.5);
        heavy.map(|flow| (flow.protocol, flow.source_port, flow.destination_port, flow.node.id)).collect()
    };
    let (light, heavy, pings) =
        ((17, Some(6001), Some(5001), 3), (17, Some(6002), Some(5002), 3), (1, None, None, 4));
    for (filter, expected) in [
        ("", &[heavy, pings, light][..]),
        ("--limit 1", &[heavy]),
        ("--tunnel to2", &[heavy, light]),
        ("--tunnel node4", &[pings]),
        ("NODE3 --from 10.9.0.1", &[light]),
        ("[fd00:9::3]:5002", &[heavy]),
        ("--protocol ICMP", &[pings]),
    ] {
        world.until(&format!("`flows {filter}` is right"), || ends(filter) == expected);
    }
    world.until("the relay has their sum", || {
        let Flows { own, relayed, .. } = ask(&world, 2, "flows --tunnel to3");
        let rows =
            relayed.listed.iter().map(|it| (it.ingress.id, it.node.id, (8.5..11.5).contains(&it.rate_mbit)));
        own.count == 0 && rows.eq([(1, 3, true)])
    });
    let text = world.neap(1, "flows --limit 1");
    assert!(
        text.contains("[fd00:9::1]:6002  [fd00:9::3]:5002  node3") && text.contains("more; all"),
        "{text}"
    );
    assert!(world.neap(2, "flows").contains("RELAYED FROM"));
    assert!(world.neap(1, "why 10.9.0.3:9 --protocol udp").contains("No such flow enters"));
    for (command, error) in [
        ("flows --tunnel to9", "no peer `to9`"),
        ("flows --protocol quic", "no IP protocol"),
        ("why node3 --from 10.9.0.1:99999", "is no source"),
        ("why 8.8.8.8:53", "no node announces 8.8.8.8"),
    ] {
        assert!(world.try_neap(1, command).unwrap_err().contains(error), "{command}");
    }
}

#[test]
fn why_gives_each_flow_the_path_that_its_packets_take() {
    let _alone = alone();
    let world = World::running(3, &[(1, 2), (2, 3), (1, 3)]);
    world.route_without(1, "to2");
    world.run(1, "tc qdisc add dev to3 root tbf rate 10mbit burst 5kb latency 50ms");
    // Node 3 counts each flow's datagrams from the relay by their size. The relay's own firewall misses what its kernel relays.
    let sizes = [(5001, 1000), (5002, 800), (5003, 600)];
    let rules =
        sizes.map(|(_, bytes)| format!("iifname to2 udp length {}-{} counter", bytes + 30, bytes + 99));
    world.firewall(3, "input", &rules.join("; "));
    let _flows = sizes.map(|(port, bytes)| send(&world, "10.9.0.3", port, &format!("-b 3.5M -l {bytes}")));
    world.until("some flows are detoured, and `why` names those that the relay passes", || {
        let before = world.counted(3);
        let paths = sizes.map(|(port, _)| {
            let why: Explanation = ask(
                &world,
                1,
                &format!("why 10.9.0.3:{port} --from 10.9.0.1:{} --protocol udp", port + 1000),
            );
            assert!(why.flows.unwrap().count <= 1 && why.paths.len() == 1);
            why.paths[0].hops.iter().map(|hop| hop.id).collect::<Vec<_>>()
        });
        std::thread::sleep(std::time::Duration::from_millis(200));
        let seen = world
            .counted(3)
            .into_iter()
            .zip(before)
            .map(|(after, before)| if after > before + 20 { vec![2, 3] } else { vec![3] });
        paths.contains(&vec![2, 3]) && paths.contains(&vec![3]) && seen.eq(paths)
    });
    assert!(world.neap(1, "flows --tunnel to2").contains("node2 > node3"));
    world.until("the history has the move", || {
        let history: History = ask(&world, 1, "history node3 --tunnel to2");
        history.entries.iter().any(|entry| {
            matches!(&entry.event, Event::Detour { joined, .. } if joined.iter().any(|it| it.nodes == ["node2", "node3"]))
        })
    });
}
