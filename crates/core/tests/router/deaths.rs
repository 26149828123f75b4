//! How soon the routes to a dead node go, and that no live node is taken for dead.

use neap_core::{Cause, Event, NodeId};

use crate::moves::{SITE, SITES, sites};
use crate::net::{Net, id};

const RUNGS: std::ops::Range<usize> = 2..112;
const FAR_HUB: usize = 20;

/// Node 0 is behind a hub, node 1, and most other nodes are behind a second hub that is far from the first. Every
/// node is a little further from its hub than the one before it, and has a long tunnel to that one. So each has a
/// feasible second way, through all those before it.
fn ladder() -> Net {
    let spokes = RUNGS.map(|node| match node {
        ..FAR_HUB => (1, node, node as u64),
        FAR_HUB => (1, node, 100),
        _ => (FAR_HUB, node, (node - FAR_HUB) as u64),
    });
    let rungs = RUNGS.skip(1).filter(|&node| node != FAR_HUB + 1).map(|node| (node - 1, node, 120));
    Net::settled(&[(0, 1, 1)].into_iter().chain(spokes).chain(rungs).collect::<Vec<_>>())
}

fn changes(net: &Net, node: usize, to: NodeId) -> Vec<Cause> {
    let cause = |event: &Event| match *event {
        Event::Route { dest, cause } if dest == to => Some(cause),
        _ => None,
    };
    net.nodes[node].events.iter().filter_map(cause).collect()
}

fn nobody_has_a_route(net: &Net) -> bool {
    net.nodes[1..].iter().all(|node| node.router.table().next_hop(id(0)).is_none())
}

#[test]
fn the_routes_to_a_dead_node_go_without_trying_every_path() {
    let mut net = ladder();
    net.nodes[0].stopped = true;
    net.run_until(10_000, nobody_has_a_route);
    net.nodes.iter_mut().for_each(|node| node.events.clear());
    net.run(40_000);
    assert!(RUNGS.into_iter().all(|node| changes(&net, node, id(0)).is_empty()));
}

#[test]
fn a_node_that_returns_is_reached_at_once_and_a_late_map_takes_no_route_away() {
    for restarts in [false, true] {
        for away_ms in [50, 400, 1_200, 5_000] {
            let mut net = ladder();
            let link = net.end(1, 0).1;
            net.nodes[1].router.set_carrier(net.now, link, false);
            net.run(away_ms);
            if restarts {
                net.restart(0, id(0));
            }
            net.nodes[1].router.set_carrier(net.now, link, true);
            let all_reach = |net: &Net| RUNGS.into_iter().all(|node| net.path(node, 0).is_some());
            net.run_until(1_000, all_reach);
            for _ in 0..300 {
                net.run(10);
                assert!(all_reach(&net), "after {away_ms} ms away, restarted: {restarts}");
            }
        }
    }
}

/// The site's tunnels are given up one after another, as on hosts with different graces. The last takes seconds.
#[test]
fn each_route_to_a_dead_site_changes_about_once_though_one_of_its_tunnels_is_given_up_late() {
    let mut net = sites();
    (0..SITE).for_each(|node| net.nodes[node].stopped = true);
    for (near, dead) in [(SITE, 0), (2 * SITE, 0), (3 * SITE + 1, 1), (4 * SITE + 1, 1)] {
        let link = net.end(near, dead).1;
        net.nodes[near].router.set_carrier(net.now, link, false);
    }
    net.run(10_000);
    let pairs = (SITE..SITES * SITE).flat_map(|node| (0..SITE).map(move |dead| (node, dead)));
    let routes: Vec<_> = pairs.map(|(node, dead)| changes(&net, node, id(dead))).collect();
    assert!(routes.iter().all(|causes| causes.last() == Some(&Cause::Lost)));
    let all = routes.concat().len();
    assert!(all <= routes.len() * 3 / 2, "{all} changes of {} routes", routes.len());
}

#[test]
fn a_live_node_that_two_neighbours_drop_at_once_is_reached_again_within_a_round_trip() {
    let mut net = sites();
    for near in [SITE, 2 * SITE] {
        let end = net.end(near, 0);
        // The node itself hears nothing of this, so no list of its own ends the doubt in time.
        net.set_cut(end, true);
        net.nodes[near].router.set_carrier(net.now, end.1, false);
    }
    net.run_until(200, |net| (1..SITES * SITE).all(|node| net.path(node, 0).is_some()));
}
