//! `neap drain` succeeds only if the drain is in force and harmless, and undoes only what it did itself.

use std::sync::Arc;

use neap_api::control::{Answer, Request};
use neap_cli::map::survey;

use crate::drain_checks::{SHORT, loaded_ring, police, relayed};
use crate::network::{Network, Outcome};

fn until_it_relays_the_traffic(network: &mut Network, node: usize) {
    let before = relayed(network, node);
    network.until("the traffic has moved", |network| relayed(network, node) > before + 1_600);
}

/// Runs a drain on node 2, and does something else once traffic has left that node.
fn drain_and_then(
    network: &mut Network,
    command: &'static str,
    meanwhile: impl FnOnce(&mut Network),
) -> Outcome {
    let drain = network.spawn_neap(2, command);
    until_it_relays_the_traffic(network, 5);
    assert!(network.status(2).drained);
    meanwhile(network);
    network.finish(drain)
}

/// The names of the tunnels that node 1 has drained.
fn drained_tunnels(network: &Network) -> Vec<String> {
    network.peers(1).into_iter().filter(|peer| peer.drained_here).map(|peer| peer.interface).collect()
}

fn take_down(network: &mut Network, ends: [(usize, &str); 2]) {
    for (node, interface) in ends {
        network[node].interfaces.get_mut(interface).unwrap().running = false;
        network.reload(node);
    }
}

#[test]
fn a_drain_fails_if_the_traffic_comes_back_while_it_watches() {
    let cut = |network: &mut Network| take_down(network, [(3, "to5"), (5, "to3")]);
    let outcome = drain_and_then(&mut loaded_ring(|_| {}), "drain --wait 3", cut);
    assert!(outcome.as_ref().is_err_and(|it| it.contains("traffic still passes")), "{outcome:?}");
}

#[test]
fn a_drain_fails_if_it_is_undone_while_it_watches() {
    let mut network = loaded_ring(|_| {});
    let outcome = drain_and_then(&mut network, "drain", |network| drop(network.neap(2, "undrain")));
    assert!(outcome.as_ref().is_err_and(|it| it.contains("undrained meanwhile")), "{outcome:?}");
    assert!(!network.status(2).drained);
}

#[test]
fn a_drain_that_waits_does_not_overwrite_an_undrain() {
    let mut network = Network::running(3, &[(1, 2), (2, 3)]);
    network.streams_between(1, 3);
    let drain = network.spawn_neap(2, "drain --force --wait 5");
    network.until("it is drained", |network| network.status(2).drained);
    network.neap(2, "undrain");
    assert!(network.finish(drain).unwrap_err().contains("undrained meanwhile"));
    assert!(!network.status(2).drained);
}

#[test]
fn a_second_try_fails_while_the_traffic_of_the_first_is_being_lost() {
    let mut network = loaded_ring(police);
    network.neap(2, "drain --force");
    let refusal = network.refused(2, "drain", SHORT);
    assert!(refusal.contains("stays") && network.status(2).drained, "{refusal}");
}

#[test]
fn a_drain_that_undoes_itself_leaves_an_earlier_drain_in_force() {
    let mut network = loaded_ring(|network| {
        network.plug((1, "spare"), (2, "spare"));
        police(network);
    });
    network.drain(1, Some("spare"));
    network.refused(1, "drain node2", "has been undone");
    let drained = network.peers(1).into_iter().filter(|peer| peer.drained).map(|peer| peer.interface);
    assert_eq!(Vec::from_iter(drained), ["spare"]);
}

#[test]
fn two_drains_that_both_find_harm_leave_the_node_undrained() {
    let mut network = loaded_ring(police);
    let first =
        drain_and_then(&mut network, "drain", |network| drop(network.try_neap(2, "drain").unwrap_err()));
    assert!(first.is_err() && !network.status(2).drained, "{first:?}");
}

#[test]
fn a_drain_stays_while_either_of_two_requests_from_the_same_moment_wants_it() {
    let mut network = Network::running(2, &[(1, 2)]);
    let answers = network.ask_at_once(1, [(); 2].map(|()| Request::Drain { peer: None }));
    let is_drained_without = |answer| {
        let Answer::Drained(drained) = answer else { panic!("it is refused") };
        network.ask(1, Request::Undrain { peer: None, ticket: drained.ticket });
        network.status(1).drained
    };
    assert_eq!(answers.map(is_drained_without), [true, false]);
}

#[test]
fn a_drain_finds_the_harm_of_a_tunnel_that_the_traffic_has_left_before_it_looks() {
    let mut network = loaded_ring(|_| {});
    network.drain(2, None);
    until_it_relays_the_traffic(&mut network, 5);
    let check = network.spawn(2, |daemon| survey::drain(daemon, &[], false).unwrap().watch.unwrap());
    let watch = Arc::new(network.finish(check));
    network.lose_at_random(3, 5, 0.25);
    network.until("the loss is known", |network| network.peer(3, "to5").loss > 0.1);
    // Whether loss alone drives the traffic back is a matter of chance. With both ways drained, it takes the shorter.
    network.drain(3, None);
    until_it_relays_the_traffic(&mut network, 2);
    let [unrelated, harm] = [false, true].map(|is_back| {
        let watch = watch.clone();
        let job = network.spawn(2, move |daemon| watch.lasting_harm(daemon, || is_back).unwrap());
        network.finish(job)
    });
    assert_eq!(unrelated, [""; 0], "nothing else ties it to the drain");
    assert!(harm.iter().any(|it| it.contains(SHORT)), "{harm:?}");
}

#[test]
fn a_neighbours_name_stands_for_its_tunnels_that_are_down_too() {
    let (mut network, spare) = (Network::new(2, &[(1, 2)]), [(1, "spare"), (2, "spare")]);
    network.plug(spare[0], spare[1]);
    network.keep_state(1);
    network.start_all();
    network.until("both are up", |network| network.status(1).peers_up == 2);
    take_down(&mut network, spare);
    assert_eq!(network.status(1).peers_up, 1);
    network.neap(1, "drain --force node2");
    assert_eq!(drained_tunnels(&network), ["to2", "spare"]);
    network.neap(1, "undrain spare");
    assert!(network[1].change_log.contains("undrain 2"));
    network.neap(1, "drain spare");
    network.crash(1);
    network.start(1);
    network.converge();
    assert_eq!(drained_tunnels(&network), ["to2", "spare"]);
    network.neap(1, "undrain node2");
    assert_eq!(drained_tunnels(&network), [""; 0]);
}

#[test]
fn the_change_log_gets_the_undrain_of_a_tunnel_that_has_been_down_since_the_start() {
    let mut network = Network::new(2, &[(1, 2)]);
    network.keep_state(1);
    network.start_all();
    network.neap(1, "drain --force --wait 0 to2");
    [2, 1].into_iter().for_each(|node| network.crash(node));
    network.start(1);
    network.neap(1, "undrain to2");
    network.crash(1);
    assert!(!network[1].change_log.contains("undrain"));
    network.start_all();
    // What changes in one turn has one time.
    let time_of =
        |change| network[1].change_log.lines().rev().find_map(|line| line.strip_suffix(change)).unwrap();
    assert_eq!(time_of(" undrain 2"), time_of(" up 2"));
}

#[test]
fn a_site_stands_for_all_the_tunnels_to_it() {
    let mut network = Network::new(4, &[(1, 2), (1, 3), (1, 4), (2, 4), (3, 4)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "site = 'lon'"));
    network.start_all();
    network.run_for(neap_core::Span::secs(10));
    network.refused(1, "drain lom", "lom");
    network.neap(1, "drain LON");
    assert_eq!(drained_tunnels(&network), ["to2", "to3"]);
    network.neap(1, "undrain lon");
    assert_eq!(drained_tunnels(&network), [""; 0]);
}

#[test]
fn a_sites_drain_is_unknown_while_a_tunnel_may_lead_there_and_no_directory_says() {
    let mut network = Network::new(4, &[(1, 2), (1, 3), (1, 4), (2, 4), (3, 4)]);
    [2, 3].into_iter().for_each(|node| network.configure(node, "site = 'lon'"));
    [1, 2, 4].into_iter().for_each(|node| network.start(node));
    network.run_for(neap_core::Span::secs(10));
    network.refused(1, "drain lon", "may lead to that site too: to3");
    assert_eq!(drained_tunnels(&network), [""; 0]);
    network.neap(1, "drain lon --force");
    assert_eq!(drained_tunnels(&network), ["to2"]);
}

#[test]
fn the_map_has_each_nodes_version() {
    let mut network = Network::running(3, &[(1, 2), (2, 3)]);
    let job = network.spawn(1, |daemon| neap_cli::map::questions::census(daemon, false).unwrap());
    let map = network.finish(job);
    assert_eq!(map.nodes.len(), 3);
    assert!(map.nodes.iter().all(|it| it.version == Some(network.status(1).version)));
}
