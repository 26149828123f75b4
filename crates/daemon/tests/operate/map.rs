//! `neap map` on running daemons.

use neap_cli::map::{FleetMap, NodeState};
use neap_scenario::file::ScenarioFile;

use crate::{SQUARE, World, alone, together};

fn map(world: &World, options: &str) -> FleetMap {
    serde_json::from_str(&world.neap(1, &format!("map --json {options}"))).unwrap()
}

fn ends(map: &FleetMap) -> Vec<(&str, &str)> {
    map.tunnels.iter().map(|it| (it.from.as_str(), it.to.as_str())).collect()
}

#[test]
fn the_map_shows_far_tunnels_and_filters_to_what_is_down() {
    let _together = together();
    let mut world = World::running(4, &SQUARE);
    let config = format!("site = 'far'\n{}\n[[peer]]\ninterface = 'unplugged'\n", world.read(3, "toml"));
    assert!(world.reload(3, &config).unwrap().contains("changed site"));
    world.until("all answer", || {
        map(&world, "").nodes.iter().filter(|it| it.state == NodeState::Up).count() == 4
    });
    let far = map(&world, "FAR");
    assert_eq!(far.nodes.iter().map(|it| it.id).collect::<Vec<_>>(), [3]);
    assert_eq!(far.tunnels.len(), 5, "{:?}", ends(&far));
    assert!(world.try_neap(1, "map nowhere").unwrap_err().contains("nor a site"));
    world.until("the far tunnels are known without asking", || {
        let local = map(&world, "--local");
        let unasked = local.tunnels.iter().filter(|it| it.delay_ms.is_some() && it.load_mbit.is_none());
        unasked.count() == 6
    });

    world.run(2, "ip link delete to3");
    world.until("both ends tell of the dead tunnel", || {
        ends(&map(&world, "--down")) == [("node3", "node2"), ("node3", "unplugged"), ("node2", "node3")]
    });
    world.crash(3);
    world.until("the dead node shows", || {
        let text = world.neap(1, "map --down");
        text.contains("Nodes: 4, 1 unreachable, 0 not answering.") && text.contains("node4  node3")
    });
    assert!(world.try_neap(1, "map --page /nowhere/page.html").unwrap_err().contains("cannot write"));
}

#[test]
fn a_full_tunnel_shows_and_is_exported_with_its_traffic() {
    let _alone = alone();
    let world = World::chain(4);
    world.run(3, "tc qdisc add dev to4 root tbf rate 2mbit burst 5kb latency 50ms");
    let _flow = world.iperf3(2, 4, "10.9.0.4", 5201, "-u -b 3M -l 1000 -t 90");
    world.until("it alone is full", || ends(&map(&world, "--full")) == [("node3", "node4")]);
    let file = world.path(1, "scenario");
    world.until("the scenario has its rate, and the flow", || {
        world.neap(1, &format!("map --scenario {file:?}"));
        let scenario = ScenarioFile::read(&file).unwrap();
        scenario.resolve().unwrap();
        let tunnel = scenario.tunnels.iter().find(|it| it.b == "node4");
        let flows = scenario.flows.iter().filter(|it| it.from == "node2" && it.to == "node4");
        tunnel.is_some_and(|it| {
            it.seen_mbit.is_none_or(|seen| seen[0].is_none()) && (1.6..2.4).contains(&it.rate_mbit)
        }) && (2.8..3.6).contains(&flows.map(|it| it.rate_mbit).sum::<f64>())
    });
}

#[test]
fn a_dead_node_stays_in_its_site_whatever_its_name() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        world.configure(2, "site = 'fra'");
        world.configure(3, "site = 'lon'");
    });
    world.until("the records have come", || map(&world, "--local").nodes.len() == 3);
    world.crash(2);
    world.until("it is missed", || world.status(1).unwrap().reachable == 1);
    for options in ["", "--local"] {
        let sites: Vec<_> = map(&world, options).nodes.into_iter().map(|it| (it.id, it.site)).collect();
        assert_eq!(sites, [(2, "fra".into()), (3, "lon".into()), (1, "node".into())]);
    }
}
