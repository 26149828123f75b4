//! Fleets with `[discover]`.

use std::cell::Cell;
use std::rc::Rc;

use neap_packet::path::LISTENING;

use neap_api::control::errand::Errand;
use neap_api::control::found::Advice;
use neap_api::control::{Answer, PeerState, Request};
use neap_core::Span;

use super::Fleet;
use crate::answers::map;
use crate::network::HostClock;

const DISCOVER: &str = "[discover]\n";

impl Fleet {
    /// Node 1 is a hub, and any two hosts are 10 ms apart. So each other pair saves 10 ms by a tunnel.
    fn star(nodes: usize, more: &str) -> Self {
        let mut fleet = Self::on_hosts(nodes, nodes, &Vec::from_iter((2..=nodes).map(|spoke| (1, spoke))));
        fleet.inventory += more;
        fleet
    }

    /// Nodes 2 and 3 have found their tunnel, and their routes have taken it.
    fn with_found_tunnel(edit: impl FnOnce(&mut Self)) -> Self {
        let mut fleet = Self::star(3, DISCOVER);
        edit(&mut fleet);
        fleet.start_up(3);
        fleet.network.run_for(Span::secs(65));
        assert_eq!([fleet.found(2), fleet.found(3)], [["node3"], ["node2"]]);
        fleet.network.until_way_is(2, 3, 3);
        fleet.network.until_way_is(3, 2, 2);
        fleet
    }

    /// The node's found tunnels that are up.
    fn found(&self, node: usize) -> Vec<String> {
        let found = self.network.peers(node).into_iter().filter(|it| it.found && it.state == PeerState::Up);
        found.map(|it| it.interface).collect()
    }

    /// What `neap map --advise` says.
    fn advised(&mut self) -> neap_cli::map::Advice {
        let job = self.network.spawn(2, |daemon| {
            neap_cli::map::Advice::ask(daemon, &neap_cli::map::questions::census(daemon, false).unwrap())
        });
        self.network.finish(job)
    }

    fn advice(&mut self, node: usize) -> Advice {
        match self.network.ask(node, Request::Errand { node: None, errand: Errand::Advice { measure: true } })
        {
            Answer::Advice(advice) => advice,
            _ => panic!("it gave no advice"),
        }
    }
}

#[test]
fn a_found_tunnel_outlasts_restarts_and_a_new_key_without_loss_and_ends_with_a_revocation() {
    let mut fleet = Fleet::with_found_tunnel(|_| {});
    let streams = [fleet.network.stream(2, 3, 100), fleet.network.stream(3, 2, 100)];
    for node in [2, 3] {
        fleet.network.restart(node);
        fleet.network.run_for(Span::secs(1));
        assert!(fleet.network.peers(node).iter().any(|it| it.found), "it has kept the tunnel");
        fleet.network.until_way_is(2, 3, 3);
    }
    fleet.rotate(3, 77);
    fleet.network.reload(3);
    fleet.applied("");
    fleet.network.run_for(Span::secs(15));
    assert_eq!((fleet.network.lost(&streams), fleet.found(2)), (0, vec!["node3".into()]));
    fleet.set(3, "revoked = true");
    fleet.applied("--force");
    assert_eq!(fleet.network.peers(2).len(), 1);
}

#[test]
fn a_node_that_nobody_can_call_finds_tunnels_and_gets_them_back_after_losing_its_disk() {
    let mut fleet = Fleet::with_found_tunnel(|fleet| fleet.hide(3));
    for node in [2, 3] {
        fleet.network.crash(node);
        fleet.erase_disk(node);
        fleet.returns(node);
        fleet.network.run_for(Span::secs(65));
        assert_eq!(fleet.found(2), ["node3"]);
    }
}

/// The wire cannot be a NAT, so this checks what one needs: the two first calls cross on a path of 2 ms.
#[test]
fn two_nodes_without_endpoints_call_each_other_at_once_and_are_soon_direct_without_loss() {
    let mut fleet = Fleet::star(3, DISCOVER);
    let calls = [(2, 3), (3, 2)].map(|(from, to)| {
        let calls = Rc::new(Cell::new(0));
        fleet.hide(from);
        fleet.network.wire(from, to).delay = Span::millis(2);
        fleet.network.wire(from, to).alter({
            let calls = calls.clone();
            move |_| calls.set(calls.get() + 1)
        });
        calls
    });
    fleet.start_up(3);
    fleet.network.crash(3);
    fleet.network[3].clock = HostClock { ahead_us: 987_654_321, fast_ppm: 80 };
    fleet.network.start(3);
    fleet.network.converge();
    let streams = [fleet.network.stream(2, 3, 100), fleet.network.stream(3, 2, 100)];
    let began = fleet.network.now;
    while calls.iter().all(|it| it.get() == 0) {
        assert!(fleet.network.now - began < Span::secs(20), "neither has called");
        fleet.network.run_for(Span(500));
    }
    fleet.network.run_for(Span::millis(1));
    assert!(calls.iter().all(|it| it.get() > 0));
    fleet.network.run_for(began + Span::secs(30) - fleet.network.now);
    for stream in streams {
        assert_eq!(fleet.network[stream].arrived.last_key_value().unwrap().1.relays, 0);
    }
    fleet.network.restart(3);
    fleet.network.run_for(Span::secs(5));
    assert_eq!((fleet.found(2), fleet.network.lost(&streams)), (vec!["node3".into()], 0));
}

#[test]
fn they_meet_though_uneven_routes_have_set_their_clocks_apart() {
    for slow in [2, 3] {
        let mut fleet = Fleet::star(3, DISCOVER);
        fleet.network.wire(1, slow).delay = fleet.network.wire(slow, 1).delay + Span::millis(12);
        // Each NAT takes the other node's datagrams only for 30 s after its own node has sent one.
        let open_for_s: [Rc<Cell<u8>>; 2] = Default::default();
        for (from, to) in [(2, 3), (3, 2)] {
            fleet.hide(from);
            let [ours, theirs] = [from, to].map(|node| open_for_s[node - 2].clone());
            fleet.network.wire(from, to).drop_if(move |_| {
                ours.set(30);
                theirs.get() == 0
            });
        }
        fleet.start_up(3);
        for _ in 0..150 {
            fleet.network.run_for(Span::secs(1));
            open_for_s.iter().for_each(|it| it.set(it.get().saturating_sub(1)));
        }
        assert_eq!(fleet.found(2), ["node3"]);
    }
}

#[test]
fn they_meet_though_one_has_only_a_spare_port_that_works() {
    let mut fleet = Fleet::star(3, DISCOVER);
    [2, 3].into_iter().for_each(|node| fleet.hide(node));
    fleet.network.wire(2, 3).drop_if(|it| it.path.socket == LISTENING);
    fleet.start_up(3);
    fleet.network.wire(2, 1).drop_if(|it| it.path.socket == LISTENING);
    fleet.network.run_for(Span::secs(150));
    assert_eq!(fleet.found(2), ["node3"]);
}

#[test]
fn where_their_calls_do_not_arrive_they_keep_the_relay_and_let_the_nats_forget() {
    let (mut fleet, calls) = (Fleet::star(3, DISCOVER), Rc::new(Cell::new(0)));
    for (from, to) in [(2, 3), (3, 2)] {
        fleet.hide(from);
        let calls = calls.clone();
        fleet.network.wire(from, to).drop_if(move |_| calls.replace(calls.get() + 1) < u32::MAX);
    }
    fleet.start_up(3);
    let stream = fleet.network.stream(2, 3, 100);
    for _ in 0..8 {
        fleet.network.run_for(Span::secs(30));
        assert!(calls.get() <= 2, "only one meeting fits that time");
        calls.set(0);
    }
    assert_eq!((fleet.found(2).len(), fleet.network.lost(&[stream])), (0, 0));
    [(2, 3), (3, 2)].into_iter().for_each(|(from, to)| fleet.network.wire(from, to).drop_if(|_| false));
    fleet.network.run_for(Span::secs(100));
    assert_eq!(fleet.found(2), ["node3"]);
}

#[test]
fn the_tunnels_of_a_node_that_opts_out_are_emptied_before_they_close() {
    for is_for_all in [false, true] {
        let mut fleet = Fleet::with_found_tunnel(|fleet| fleet.hide(3));
        let streams = [fleet.network.stream(2, 3, 100), fleet.network.stream(3, 2, 100)];
        streams.iter().for_each(|&it| fleet.network[it].every = Span::millis(20));
        if is_for_all {
            fleet.unset(DISCOVER)
        } else {
            fleet.set(3, "discover = false")
        }
        fleet.applied("");
        fleet.network.run_for(Span::secs(15));
        assert!(fleet.network.peer(2, "node3").closing);
        fleet.network.run_for(Span::secs(100));
        assert_eq!([2, 3].map(|node| fleet.network.peers(node).len()), [1, 1]);
        assert_eq!(fleet.network.lost(&streams), 0);
    }
}

#[test]
fn a_node_with_a_metered_tunnel_finds_another_only_if_told_to_and_then_pays_for_that_too() {
    let mut fleet = Fleet::star(3, DISCOVER);
    fleet.inventory = fleet.inventory.replace("b = 'node3'\n", "b = 'node3'\nmetered = true\n");
    fleet.start_up(3);
    fleet.network.run_for(Span::secs(100));
    assert!(fleet.found(2).is_empty() && fleet.found(3).is_empty());
    fleet.set(3, "discover = true");
    fleet.applied("");
    fleet.network.run_for(Span::secs(100));
    assert_eq!(fleet.found(2), ["node3"]);
    assert!(fleet.network.peer(2, "node3").metered);
}

#[test]
fn a_found_tunnel_that_the_inventory_takes_over_goes_on() {
    let mut fleet = Fleet::with_found_tunnel(|_| {});
    let marked = |fleet: &mut Fleet| map(&mut fleet.network, 1).tunnels.iter().filter(|it| it.found).count();
    assert_eq!(marked(&mut fleet), 2);
    fleet.inventory += "[[tunnel]]\na = 'node2'\nb = 'node3'\n";
    fleet.unset(DISCOVER);
    fleet.applied("");
    fleet.network.run_for(Span::secs(30));
    let peer = fleet.network.peer(2, "node3");
    assert_eq!((peer.found, peer.downs, peer.routes), (false, 0, 1));
    assert_eq!(marked(&mut fleet), 0);
}

#[test]
fn apply_counts_on_a_found_tunnel_for_the_moment_but_not_in_place_of_the_inventorys() {
    let mut fleet = Fleet::with_found_tunnel(|_| {});
    let whole = fleet.inventory.clone();
    fleet.unset("[[tunnel]]\na = 'node1'\nb = 'node3'\n");
    assert!(fleet.refused("").contains("part the fleet"));
    fleet.inventory = whole;
    fleet.set_cut(1, 3, true);
    fleet.network.run_for(Span::secs(15));
    fleet.set(2, "tags = ['eu']");
    fleet.applied("");
    fleet.unset(DISCOVER);
    assert!(fleet.refused("").contains("part the fleet"));
    fleet.applied("--force");
    fleet.network.run_for(Span::secs(200));
    assert_eq!(fleet.found(2), ["node3"], "it is the only way");
}

#[test]
fn no_tunnel_is_found_to_an_endpoint_inside_one_of_the_overlays_networks() {
    let mut fleet = Fleet::star(3, DISCOVER);
    fleet.inventory = fleet.inventory.replace("endpoint = '192.0.2.3'", "endpoint = '10.1.0.3'");
    fleet.inventory.insert_str(0, "ranges = []\n");
    fleet.inventory = fleet.inventory.replace("b = 'node3'\n", "b = 'node3'\nb_endpoint = '192.0.2.3'\n");
    fleet.hide(2);
    fleet.set(1, "config.announce = ['10.1.0.0/24']");
    fleet.start_up(3);
    fleet.network.run_for(Span::secs(65));
    assert_eq!((fleet.network.peers(2).len(), fleet.network.server_of(2, "10.1.0.3")), (1, 1));
}

#[test]
fn a_fleet_without_discover_measures_only_when_asked_and_opens_nothing() {
    let mut fleet = Fleet::star(4, "");
    fleet.set(4, "discover = false");
    fleet.start_up(4);
    assert!(fleet.network.status(2).found.is_none());
    assert_eq!((1..=4).map(|node| fleet.advice(node).unmeasured).sum::<usize>(), 1);
    fleet.network.run_for(Span::secs(65));
    let direct = Vec::from_iter((1..=4).flat_map(|node| fleet.advice(node).direct));
    assert_eq!(
        Vec::from_iter(direct.iter().map(|it| [it.delay_ms, it.overlay_ms].map(f64::round))),
        [[10.0, 20.0]]
    );
    assert_eq!(fleet.network.peers(2).len(), 1);
}

#[test]
fn the_advice_is_what_discover_would_open_and_it_opens_nothing() {
    let mut fleet = Fleet::star(4, "");
    fleet.start_up(4);
    let advice = fleet.advised();
    let pairs = advice.worth_opening.iter().map(|it| (it.from_id.min(it.to_id), it.from_id.max(it.to_id)));
    assert_eq!(std::collections::BTreeSet::from_iter(pairs), [(2, 3), (2, 4), (3, 4)].into(), "{advice:?}");
    assert!(advice.worth_opening.iter().all(|it| (it.way_round_ms - it.delay_ms - 10.0).abs() < 1.0));
    assert!(advice.summary().ends_with("Idle tunnels: 0. Single points of failure: 4."), "{advice:?}");
    fleet.network.run_for(Span::secs(90));
    assert_eq!(fleet.found(2), [""; 0]);
}

#[test]
fn the_advice_names_the_paths_that_it_could_not_measure() {
    let mut fleet = Fleet::star(4, "");
    fleet.start_up(4);
    fleet.set_cut(2, 3, true);
    let advice = fleet.advised();
    assert_eq!(advice.worth_opening.len(), 2);
    assert!(matches!(&advice.unknown[..], [it] if it.ends_with("gone: node3 - node2")), "{advice:?}");
}

/// Node 2 can find a tunnel to node 3 only at 10.1.0.3, which no tunnel of the inventory uses.
fn give_node3_a_private_endpoint(fleet: &mut Fleet) {
    fleet.inventory = fleet.inventory.replace("endpoint = '192.0.2.3'", "endpoint = '10.1.0.3'");
    fleet.inventory.insert_str(0, "ranges = []\n");
    fleet.inventory = fleet.inventory.replace("b = 'node3'\n", "b = 'node3'\nb_endpoint = '192.0.2.3'\n");
    fleet.hide(2);
}

#[test]
fn a_found_tunnel_gives_way_to_a_network_that_is_only_listed_around_its_far_end() {
    for is_stopped in [false, true] {
        let mut fleet = Fleet::star(4, DISCOVER);
        give_node3_a_private_endpoint(&mut fleet);
        fleet.set(4, "discover = false");
        fleet.start_up(4);
        fleet.network.run_for(Span::secs(65));
        assert_eq!(fleet.found(2), ["node3"]);
        fleet.network.stop(4);
        fleet.set(4, "config.announce = ['10.1.0.0/24']");
        if is_stopped {
            fleet.network.stop(2);
        }
        fleet.apply_on(1, "--force");
        if is_stopped {
            fleet.network.start(2);
        }
        for _ in 0..2 {
            fleet.network.run_for(Span::secs(15));
            assert!(fleet.network[2].guards("10.1.0.0/24"), "{is_stopped}");
            assert_eq!(fleet.network.peers(2).len(), 1, "{is_stopped}");
        }
    }
}

#[test]
fn a_found_tunnel_gives_way_to_a_network_that_is_announced_around_its_far_end() {
    let mut fleet = Fleet::with_found_tunnel(give_node3_a_private_endpoint);
    fleet.set(1, "config.announce = ['10.1.0.0/24']");
    fleet.applied("");
    fleet.copy_file(1);
    fleet.network.reload(1);
    fleet.network.run_for(Span::secs(5));
    assert_eq!((fleet.network.server_of(2, "10.1.0.7"), fleet.network.peers(2).len()), (1, 1));
}

#[test]
fn an_exits_client_with_a_table_of_its_own_finds_none() {
    let mut fleet = Fleet::star(3, DISCOVER);
    fleet.set(2, "config.table = 100\nconfig.accept = ['0.0.0.0/0', '::/0']");
    fleet.start_up(3);
    fleet.network.run_for(Span::secs(65));
    assert_eq!([2, 3].map(|node| fleet.network.peers(node).len()), [1, 1]);
}
