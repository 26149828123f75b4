//! Fleets whose nodes run by the files that `neap fleet` writes, and get their tunnels from the policy.

mod rules;
mod sealed;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::rc::Rc;

use neap_api::control::PeerState;
use neap_cli::apply::Reason;
use neap_cli::check::Verdict;
use neap_config::keys::PrivateKey;
use neap_core::Span;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Fleet;
use crate::network::{Network, is_of_a_visit};

const CHAIN: [(usize, usize); 3] = [(1, 2), (2, 3), (3, 4)];

fn tunnel(a: usize, b: usize) -> String {
    format!("[[tunnel]]\na = 'node{}'\nb = 'node{}'\n", a.min(b), a.max(b))
}

impl Fleet {
    /// Any host can reach any other. Only the first `nodes` are in the inventory, and no daemon runs.
    pub(super) fn on_hosts(hosts: usize, nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        let mut network = Network::new(hosts, &[]);
        network.connect_hosts(Span::millis(10));
        let inventory = "networks = ['10.9.0.0/24']\n".into();
        let mut fleet = Self {
            network,
            desk: tempfile::tempdir().unwrap(),
            inventory,
            signing: "key = 'a'".into(),
            format: None,
        };
        fleet.signer("a");
        (1..=nodes).for_each(|node| fleet.add_node(node));
        tunnels.iter().for_each(|&(a, b)| fleet.inventory += &tunnel(a, b));
        fleet
    }

    fn directed(hosts: usize, nodes: usize, tunnels: &[(usize, usize)]) -> Self {
        let mut fleet = Self::on_hosts(hosts, nodes, tunnels);
        fleet.start_up(nodes);
        fleet
    }

    pub(super) fn start_up(&mut self, nodes: usize) {
        self.write();
        (1..=nodes).for_each(|node| self.install(node));
        assert_eq!(self.applied("").confirmed.len(), nodes);
        self.network.converge();
    }

    pub(super) fn add_node(&mut self, node: usize) {
        self.network.keep_state(node);
        let key = self.network[node].key.public;
        self.inventory += &format!(
            "[[node]]\nname = 'node{node}'\nid = {node}\n#{node}\npublic_key = '{key}'\nendpoint = '192.0.2.{node}'\n"
        );
    }

    /// Nobody can call the node.
    pub(super) fn hide(&mut self, node: usize) {
        self.unset(&format!("endpoint = '192.0.2.{node}'\n"));
    }

    fn file_of(&self, node: usize) -> String {
        fs::read_to_string(self.path(&format!("out/node{node}.toml"))).unwrap()
    }

    /// It leaves out the peers that a fleet's first files have, so that every node depends on visits.
    pub(super) fn copy_file(&mut self, node: usize) {
        self.network[node].config = self.file_of(node).split("\n# These serve only").next().unwrap().into();
    }

    pub(super) fn install(&mut self, node: usize) {
        self.copy_file(node);
        self.network.start(node);
    }

    /// Gives the node another key in the inventory, and on its disk for its next reload or start.
    pub(super) fn rotate(&mut self, node: usize, seed: u8) {
        let new = PrivateKey::new([seed; 32]);
        self.inventory =
            self.inventory.replace(&self.network[node].key.public.to_string(), &new.public.to_string());
        self.network[node].key = new;
    }

    pub(super) fn erase_disk(&mut self, node: usize) {
        (self.network[node].disk.file, self.network[node].disk.policy) = (None, None);
    }

    pub(super) fn peers_up(&self, node: usize) -> Vec<String> {
        let up = self.network.peers(node).into_iter().filter(|it| it.state == PeerState::Up);
        Vec::from_iter(BTreeSet::from_iter(up.map(|it| it.interface)))
    }

    /// The nodes whose files the inventory would change.
    fn changed_files(&self) -> Vec<String> {
        self.plan().unwrap().changes.into_iter().filter_map(|it| it.node).collect()
    }

    /// Starts the node, and checks that the fleet is whole as soon as Repair promises.
    #[track_caller]
    pub(super) fn returns(&mut self, node: usize) {
        let began = self.network.now;
        self.network.start(node);
        self.network.converge();
        assert!(self.network.now - began < Span::secs(10), "it took {:?}", self.network.now - began);
    }
}

#[test]
fn a_new_fleet_comes_up_by_one_apply_on_any_node_however_often_its_policy_was_written() {
    for entry in 1..=4 {
        let mut fleet = Fleet::on_hosts(4, 4, &CHAIN);
        fleet.hide(4);
        fleet.write();
        fleet.set(2, "config.announce = ['10.1.0.0/24']");
        fleet.write();
        (1..=4).for_each(|node| fleet.install(node));
        assert!(!fleet.network[2].config.contains("[[peer]]"));
        let (began, report) = (fleet.network.now, fleet.apply_on(entry, ""));
        assert_eq!((report.error, report.version), (None, Some(2)));
        assert!(fleet.network.now - began < Span::secs(6), "it took {:?}", fleet.network.now - began);
        assert_eq!(fleet.peers_up(3), ["node2", "node4"]);
    }
}

#[test]
fn a_sites_drain_covers_the_tunnels_to_nodes_that_this_run_has_never_heard() {
    for loses_its_state in [false, true] {
        let mut fleet = Fleet::on_hosts(4, 4, &[(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)]);
        fleet.inventory += "[[site]]\nname = 'lon'\n";
        [3, 4].into_iter().for_each(|node| fleet.set(node, "site = 'lon'"));
        fleet.start_up(4);
        [4, 1].into_iter().for_each(|node| fleet.network.stop(node));
        if loses_its_state {
            fleet.network[1].disk.file = None;
        }
        fleet.network.start(1);
        fleet.network.run_for(Span::secs(10));
        fleet.network.neap(1, "drain lon");
        let drained = fleet.network.peers(1).into_iter().filter(|it| it.drained_here).map(|it| it.interface);
        assert_eq!(Vec::from_iter(drained), ["node3", "node4"]);
    }
}

#[test]
fn a_fleets_first_nodes_meet_before_its_first_policy_and_their_files_last_until_a_peer_is_revoked() {
    let mut fleet = Fleet::on_hosts(4, 4, &CHAIN);
    fleet.write();
    (1..=4).for_each(|node| fleet.network[node].config = fleet.file_of(node));
    fleet.network.start_all();
    fleet.applied("");
    assert!(fleet.network.peers(2).iter().all(|it| it.downs == 0));
    fleet.inventory = fleet.inventory.replace(&tunnel(3, 4), &tunnel(1, 4));
    assert_eq!(fleet.changed_files(), [""; 0]);
    fleet.applied("");
    fleet.network.crash(4);
    fleet.erase_disk(4);
    fleet.returns(4);
    assert_eq!(fleet.peers_up(4), ["node1"]);
    fleet.set(4, "revoked = true");
    fleet.write();
    assert!((1..=3).all(|node| !fleet.file_of(node).contains(&fleet.network[4].key.public.to_string())));
}

#[test]
fn a_site_is_added_and_a_tunnel_moved_without_any_other_nodes_file() {
    let mut fleet = Fleet::directed(6, 4, &CHAIN);
    let stream = [fleet.network.stream(1, 3, 100)];
    fleet.inventory += "[[site]]\nname = 'new'\nmesh = true\n";
    for node in [5, 6] {
        fleet.add_node(node);
        fleet.set(node, "site = 'new'");
    }
    fleet.hide(6);
    fleet.inventory += &tunnel(4, 5);
    assert_eq!(fleet.changed_files(), ["node5", "node6"]);
    fleet.write();
    [5, 6].into_iter().for_each(|node| fleet.install(node));
    assert_eq!(fleet.applied("").confirmed.len(), 6);

    fleet.inventory = fleet.inventory.replace(&tunnel(4, 5), &tunnel(1, 5));
    assert_eq!(fleet.changed_files(), [""; 0]);
    let changes = fleet.applied("").changes;
    assert_eq!(
        changes,
        ["adds a tunnel between node1 and node5", "removes a tunnel between node4 and node5"]
    );
    assert_eq!(fleet.peers_up(5), ["node1", "node6"]);
    assert_eq!(fleet.network.lost(&stream), 0);
}

#[test]
fn a_tunnel_goes_on_when_the_directory_only_learns_where_its_peer_is() {
    let mut fleet = Fleet::on_hosts(4, 4, &CHAIN);
    let whole = fleet.inventory.clone();
    fleet.hide(4);
    fleet.start_up(4);
    let stream = [fleet.network.stream(1, 4, 100)];
    fleet.inventory = whole;
    assert_eq!(fleet.applied("").changes, ["changes the endpoint of node4"]);
    assert_eq!(fleet.network.lost(&stream), 0);
    fleet.inventory = fleet.inventory.replace("192.0.2.4", "198.51.100.4");
    fleet.applied("");
    assert_eq!(fleet.network.peer(4, "node3").downs, 1);
}

#[test]
fn an_edit_of_a_large_policy_crosses_each_tunnel_in_one_piece_and_a_node_that_missed_one_fetches_all() {
    let mut fleet = Fleet::on_hosts(4, 4, &CHAIN);
    fleet.inflate(2000);
    fleet.start_up(4);
    let large = Rc::new(Cell::new(0));
    for (from, to) in CHAIN {
        let large = large.clone();
        fleet
            .network
            .wire(from, to)
            .alter(move |it| large.set(large.get() + usize::from(it.bytes.len() > 1000)));
    }
    fleet.network.crash(4);
    for network in ["10.1.0.0/24", "10.2.0.0/24"] {
        fleet.inventory += &format!("[[class]]\nname = '{network}'\nmatch = {{ to = '{network}' }}\n");
        let (policy, began) = (fleet.write(), fleet.network.now);
        fleet.hand_over(1, &policy).unwrap();
        fleet.until_version(3, policy.version);
        assert!(fleet.network.now - began < Span::millis(100));
    }
    assert_eq!(large.get(), 0);
    fleet.returns(4);
    fleet.until_version(4, 3);
    assert!(large.get() > 60);
}

#[test]
fn a_key_is_rotated_by_one_edit_in_either_order_and_no_packet_is_lost() {
    for is_announced_first in [false, true] {
        let mut fleet = Fleet::directed(4, 4, &CHAIN);
        let streams = [(1, 4), (4, 1)].map(|(from, to)| fleet.network.stream(from, to, 100));
        let old = fleet.network[2].key.clone();
        if is_announced_first {
            fleet.network[2].key = PrivateKey::new([99; 32]);
            fleet.set(2, &format!("next_public_key = '{}'", fleet.network[2].key.public));
            assert_eq!(fleet.applied("").changes, ["changes the keys of node2"]);
            fleet.network.reload(2);
        } else {
            fleet.rotate(2, 99);
            assert!(fleet.refused("").contains("node2 does not run with the `public_key` that it is given"));
            fleet.network.reload(2);
            fleet.network.run_for(Span::secs(5));
            fleet.applied("");
        }
        fleet.network.run_for(Span::secs(15));
        assert_eq!(fleet.network.lost(&streams), 0);
        assert_eq!(
            fleet.network.peer(1, "node2").encryption.unwrap().public_key,
            fleet.network[2].key.public.to_string()
        );

        fleet.network.crash(2);
        fleet.network[2].key = old;
        fleet.network.start(2);
        fleet.network.run_for(Span::secs(8));
        assert_eq!(fleet.peers_up(2).is_empty(), !is_announced_first);
        assert_eq!(fleet.network.status(2).policy.unwrap().misfit.is_some(), !is_announced_first);
    }
}

#[test]
fn a_node_whose_tunnels_have_all_changed_returns_with_an_old_disk_or_an_empty_one() {
    for (is_blank, is_hidden) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = Fleet::on_hosts(5, 4, &CHAIN);
        is_hidden.then(|| fleet.hide(4));
        fleet.start_up(4);
        fleet.network.crash(4);
        fleet.add_node(5);
        fleet.inventory = fleet.inventory.replace(&tunnel(3, 4), &(tunnel(1, 5) + &tunnel(4, 5)));
        fleet.write();
        fleet.install(5);
        assert_eq!(fleet.lacking("--force"), [(4, Reason::Unreachable)]);
        is_blank.then(|| fleet.erase_disk(4));
        fleet.returns(4);
        assert_eq!(fleet.peers_up(4), ["node5"]);
    }
}

#[test]
fn a_node_that_can_be_called_returns_even_if_every_other_key_has_changed() {
    let mut fleet = Fleet::directed(3, 3, &[(1, 2), (2, 3)]);
    fleet.network.crash(3);
    for node in [1, 2] {
        fleet.rotate(node, 90 + node as u8);
        fleet.network.reload(node);
        assert_eq!(fleet.lacking(""), [(3, Reason::Unreachable)]);
        fleet.network.run_for(Span::secs(12));
    }
    fleet.erase_disk(3);
    fleet.returns(3);
}

#[test]
fn a_policy_that_would_part_the_fleet_is_unsafe_and_the_next_one_mends_it() {
    let mut fleet = Fleet::directed(4, 4, &CHAIN);
    let whole = fleet.inventory.clone();
    let leaf = |node| whole.replace(&format!("#{node}\n"), "transit = false\n");
    // Node 1 would still reach all others, as a leaf of both halves.
    let straddled = leaf(1).replace(&tunnel(2, 3), &tunnel(1, 3));
    let removed = whole.replace(&tunnel(3, 4), "");
    for (inventory, words) in [
        (leaf(3), "from node1 to node4"),
        (straddled, "from node2 to node3, node4"),
        (removed, "from node1 to node4"),
        (whole.replace(&tunnel(2, 3), ""), "from node1 to node3, node4"),
    ] {
        fleet.inventory = inventory;
        let report = fleet.apply_on(1, "");
        assert_eq!((report.verdict, report.applied), (Some(Verdict::Unsafe), false));
        assert!(report.hazards[0].ends_with(words), "{:?}", report.hazards);
    }
    assert!(fleet.apply_on(1, "--force --wait 3").applied);
    assert_eq!(fleet.network.status(1).reachable, 1);
    fleet.inventory = whole;
    assert_eq!(fleet.applied("").confirmed.len(), 4);
}

#[test]
fn a_tunnel_that_is_down_or_a_relay_that_is_not_there_joins_nothing() {
    let mut fleet = Fleet::directed(4, 3, &[(1, 2), (2, 3), (1, 3)]);
    fleet.set_cut(1, 3, true);
    fleet.network.run_for(Span::secs(10));
    fleet.unset(&tunnel(2, 3));
    assert!(fleet.refused("").contains("would part the fleet"));
    fleet.add_node(4);
    fleet.inventory += &(tunnel(2, 4) + &tunnel(3, 4));
    assert!(fleet.refused("").contains("would part the fleet"));
}

#[test]
fn nor_does_one_that_is_drained_as_it_may_be_about_to_stop() {
    for peer in [None, Some("node4")] {
        let mut fleet = Fleet::directed(4, 4, &[(1, 2), (2, 4), (1, 3), (3, 4)]);
        fleet.network.drain(2, peer);
        fleet.network.run_for(Span::secs(5));
        fleet.unset(&tunnel(3, 4));
        assert!(fleet.refused("").contains("no undrained way would lead from node1 to node4"));
        fleet.inventory = fleet.inventory.replace(&tunnel(2, 4), &tunnel(3, 4));
        fleet.applied("");
    }
}

#[test]
fn a_tunnels_drain_outlasts_a_start_with_an_older_policy_or_none_and_ends_with_its_removal() {
    for is_lost in [true, false] {
        let mut fleet = Fleet::directed(4, 4, &CHAIN);
        let older = fleet.network[1].disk.policy.clone();
        fleet.inventory += &tunnel(1, 3);
        fleet.applied("");
        fleet.network.drain(1, Some("node3"));
        fleet.network.stop(1);
        fleet.network[1].disk.policy = older.filter(|_| !is_lost);
        fleet.network.start(1);
        fleet.until_version(1, 2);
        assert!(fleet.network.peer(1, "node3").drained);

        fleet.unset(&tunnel(1, 3));
        fleet.applied("");
        fleet.inventory += &tunnel(1, 3);
        fleet.applied("");
        assert!(!fleet.network.peer(1, "node3").drained);
    }
}

#[test]
fn parting_nodes_that_are_not_heard_is_unknown() {
    let mut fleet = Fleet::directed(4, 4, &CHAIN);
    fleet.set_cut(2, 3, true);
    fleet.network.run_for(Span::secs(10));
    fleet.unset(&tunnel(3, 4));
    assert_eq!(fleet.apply_on(1, "").verdict, Some(Verdict::Unknown));
}

#[test]
fn only_a_key_in_the_directory_is_given_the_policy_and_a_visit_lets_nobody_in() {
    let mut fleet = Fleet::directed(5, 4, &CHAIN);
    let before = fleet.inventory.clone();
    fleet.add_node(5);
    fleet.write();
    fleet.install(5);
    fleet.inventory = before;
    fleet.set(4, "revoked = true");
    fleet.applied("--force");
    fleet.network.crash(4);
    fleet.erase_disk(4);
    fleet.network.start(4);
    fleet.network.run_for(Span::secs(10));
    for node in [4, 5] {
        let status = fleet.network.status(node).policy.unwrap();
        assert_eq!((status.version, status.visited_version), (0, Some(3)));
    }
    assert_eq!((fleet.network.status(1).reachable, fleet.network.peers(3).len()), (2, 1));
}

#[test]
fn an_empty_disk_admits_no_revoked_node_that_is_the_first_to_give_it_a_directory() {
    let mut fleet = Fleet::directed(4, 4, &[(1, 2), (1, 3), (2, 4), (3, 4)]);
    fleet.network.crash(3);
    fleet.set(4, "revoked = true");
    fleet.lacking("--force");
    fleet.erase_disk(3);
    [1, 2].into_iter().for_each(|node| fleet.network.wire(node, 3).delay = Span::millis(400));
    fleet.network.start(3);
    fleet.until_version(3, 1);
    fleet.network.until("it has the revocation", |network| {
        assert!(network.peers(3).iter().all(|it| it.interface != "node4" || it.state != PeerState::Up));
        network.status(3).policy.unwrap().version == 2
    });
}

#[test]
fn damaged_and_repeated_messages_only_delay_a_visit() {
    let mut fleet = Fleet::directed(2, 2, &[(1, 2)]);
    fleet.network.crash(2);
    fleet.erase_disk(2);
    let is_damaging = Rc::new(Cell::new(true));
    for (from, to) in [(1, 2), (2, 1)] {
        let (mut rng, is_damaging) = (ChaCha8Rng::seed_from_u64(from as u64), is_damaging.clone());
        let wire = fleet.network.wire(from, to);
        wire.repeat_if(|_| true);
        wire.alter(move |it| {
            if is_of_a_visit(it) && is_damaging.get() && rng.random_bool(0.7) {
                let at = rng.random_range(0..it.bytes.len());
                it.bytes[at] ^= rng.random::<u8>();
                it.bytes.resize(*[it.bytes.len(), at + 2, 1400].choose(&mut rng).unwrap(), 0);
            }
        });
    }
    fleet.network.start(2);
    fleet.network.run_for(Span::secs(30));
    is_damaging.set(false);
    fleet.network.converge();
}

#[test]
fn a_whole_fleet_pays_no_visits_even_beside_a_dead_node_or_through_a_restart() {
    let mut fleet = Fleet::directed(4, 4, &CHAIN);
    fleet.network.run_for(Span::secs(2));
    let pairs = Vec::from_iter((1..=4).flat_map(|a| (1..=4).filter(move |&b| a != b).map(move |b| (a, b))));
    pairs.iter().for_each(|&(a, b)| fleet.network.wire(a, b).drop_if(is_of_a_visit));
    fleet.network.crash(4);
    fleet.network.run_for(Span::secs(10));
    fleet.network.restart(1);
    fleet.network.run_for(Span::secs(10));
    assert_eq!(pairs.iter().map(|&(a, b)| fleet.network.wire(a, b).filtered).sum::<usize>(), 0);
}

#[test]
fn a_fleet_changes_its_format_and_back_without_losing_a_packet() {
    for are_files_first in [false, true] {
        let mut fleet = Fleet::on_hosts(4, 4, &CHAIN);
        fleet.format = Some(1);
        fleet.write();
        (1..=4).for_each(|node| fleet.install(node));
        fleet.network.converge();
        fleet.applied("");
        let streams = [(1, 3), (3, 1)].map(|(from, to)| fleet.network.stream(from, to, 100));
        let reload_all = |fleet: &mut Fleet| {
            for node in 1..=4 {
                fleet.copy_file(node);
                fleet.network.reload(node);
            }
        };

        fleet.format = Some(2);
        fleet.network.crash(4);
        fleet.network.run_for(Span::secs(10));
        let report = fleet.apply_on(1, "");
        assert_eq!((report.verdict, report.applied), (Some(Verdict::Unknown), false));
        fleet.returns(4);
        are_files_first.then(|| reload_all(&mut fleet));
        assert_eq!(fleet.applied("").changes, ["changes the format to 2"]);
        // The files from before do not hold on to a tunnel.
        fleet.inventory = fleet.inventory.replace(&tunnel(3, 4), &tunnel(1, 4));
        fleet.applied("");
        assert_eq!((fleet.peers_up(4), fleet.network.peers(3).len()), (vec!["node1".into()], 1));

        fleet.format = Some(1);
        assert!(fleet.refused("").contains("reload them with their new files first"));
        reload_all(&mut fleet);
        fleet.applied("");
        assert_eq!(fleet.network.lost(&streams), 0);
        fleet.network.crash(4);
        fleet.returns(4);
    }
}

/// Edits are forced on whichever node runs, over a lossy underlay, while others are down and come back with any disk.
#[test]
fn every_node_ends_with_the_last_directorys_tunnels_whatever_came_between() {
    const NODES: usize = 7;
    let first = std::env::var("NEAP_SEED").map_or(0, |seed| seed.parse::<u64>().unwrap() * 3);
    for seed in first..first + 3 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let tree =
            |rng: &mut ChaCha8Rng| Vec::from_iter((2..=NODES).map(|b| (rng.random_range(1..b.min(6)), b)));
        let mut tunnels = tree(&mut rng);
        let mut fleet = Fleet::on_hosts(NODES, NODES, &tunnels);
        [6, 7].into_iter().for_each(|node| fleet.hide(node));
        fleet.start_up(NODES);
        let backups = Vec::from_iter((1..=NODES).map(|node| fleet.network[node].disk.policy.clone()));
        let pairs = Vec::from_iter(
            (1..=NODES).flat_map(|a| (1..=NODES).filter(move |&b| a != b).map(move |b| (a, b))),
        );
        pairs.iter().for_each(|&(a, b)| fleet.network.lose_at_random(a, b, 0.05));
        for _ in 0..12 {
            let node = rng.random_range(2..=NODES);
            match (fleet.network[node].is_running(), rng.random_range(0..3)) {
                (true, _) => fleet.network.crash(node),
                (false, disk) => {
                    match disk {
                        0 => fleet.erase_disk(node),
                        1 => fleet.network[node].disk.policy.clone_from(&backups[node - 1]),
                        _ => {}
                    }
                    fleet.network.start(node);
                }
            }
            tunnels.iter().for_each(|&(a, b)| fleet.unset(&tunnel(a, b)));
            tunnels = tree(&mut rng);
            tunnels.iter().for_each(|&(a, b)| fleet.inventory += &tunnel(a, b));
            let running = Vec::from_iter((1..=NODES).filter(|&it| fleet.network[it].is_running()));
            let policy = fleet.write();
            fleet.hand_over(*running.choose(&mut rng).unwrap(), &policy).unwrap();
            fleet.network.run_for(Span::millis(rng.random_range(0..3000)));
        }
        let (policy, stopped) = (fleet.write(), (1..=NODES).filter(|&it| !fleet.network[it].is_running()));
        Vec::from_iter(stopped).into_iter().for_each(|node| fleet.network.start(node));
        (1..=NODES).for_each(|node| fleet.until_version(node, policy.version));
        fleet.network.converge();
        for node in 1..=NODES {
            let far =
                tunnels.iter().filter_map(|&(a, b)| (a == node).then_some(b).or((b == node).then_some(a)));
            assert_eq!(
                fleet.peers_up(node),
                Vec::from_iter(far.map(|it| format!("node{it}"))),
                "seed {seed}"
            );
        }
    }
}
