//! The fleet's policy: how it spreads, whom it keeps out, and what `neap apply` says.

mod directory;
mod exits;
mod found;
mod harm;
mod lasting;
mod pools;
mod runbooks;
mod seeded;

use std::fs;
use std::path::PathBuf;

use clap::Parser;
use neap_api::control::policy::Packed;
use neap_api::control::{Answer, PeerState, Request};
use neap_cli::apply::{self, Reason, Report};
use neap_config::fleet;
use neap_config::keys::{PrivateKey, keygen};
use neap_config::policy::{Policy, SigningKey, digest};
use neap_core::Span;
use neap_core::wire::{Introduction, PolicyFrame, PolicySummary};

use crate::network::{Network, StreamId};

/// Node 5 is the one that gets stolen. Its peers are 2, 3 and 4, which all have a tunnel to node 1 as well.
const WHEEL: [(usize, usize); 6] = [(1, 2), (1, 3), (1, 4), (2, 5), (3, 5), (4, 5)];

/// A network, and the desk at which its inventory is kept.
struct Fleet {
    network: Network,
    desk: tempfile::TempDir,
    /// The inventory, but for its `[policy]` table. `#N` marks the place for more lines about node N.
    inventory: String,
    signing: String,
    /// Nodes whose files are written here have the first, unless a test asks for another.
    format: Option<u8>,
}

impl Fleet {
    /// No daemon runs yet. All trust the key in the file `a`.
    fn new(nodes: usize, tunnels: &[(usize, usize)], is_encrypted: bool) -> Self {
        let mut network = Network::new(nodes, if is_encrypted { &[] } else { tunnels });
        let mut inventory =
            "networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{id}'\nconfig.state_dir = 'state'\n"
                .to_owned();
        for node in 1..=nodes {
            network.keep_state(node);
            inventory += &format!("[[node]]\nname = 'node{node}'\nid = {node}\n#{node}\n");
            if is_encrypted {
                inventory +=
                    &format!("public_key = '{}'\nendpoint = '192.0.2.{node}'\n", network[node].key.public);
            }
        }
        for &(a, b) in tunnels {
            inventory += &format!("[[tunnel]]\na = 'node{a}'\nb = 'node{b}'\n");
            if is_encrypted {
                network.plug_delayed(&[(a, b, 10)]);
            }
        }
        let mut fleet = Self {
            network,
            desk: tempfile::tempdir().unwrap(),
            inventory,
            signing: "key = 'a'".into(),
            format: Some(1),
        };
        for node in 1..=nodes {
            fleet.network.configure(node, "state_dir = 'state'");
            fleet.trust(node, Some("a"));
        }
        fleet
    }

    /// All nodes run, and have version 1.
    fn running(nodes: usize, tunnels: &[(usize, usize)], is_encrypted: bool) -> Self {
        let mut fleet = Self::new(nodes, tunnels, is_encrypted);
        fleet.network.start_all();
        fleet.applied("");
        fleet
    }

    fn path(&self, name: &str) -> PathBuf {
        self.desk.path().join(name)
    }

    /// Makes the key, if it is new.
    fn signer(&self, key: &str) -> String {
        keygen(&self.path(key)).unwrap();
        SigningKey::load(&self.path(key)).unwrap().signer().to_string()
    }

    fn trust(&mut self, node: usize, key: Option<&str>) {
        let others =
            self.network[node].config.split_inclusive('\n').filter(|it| !it.starts_with("policy_keys"));
        let line = key.map(|key| format!("policy_keys = ['{}']\n", self.signer(key))).unwrap_or_default();
        self.network[node].config = line + &String::from_iter(others);
    }

    fn set(&mut self, node: usize, line: &str) {
        self.inventory = self.inventory.replace(&format!("#{node}\n"), &format!("#{node}\n{line}\n"));
    }

    fn unset(&mut self, line: &str) {
        self.inventory = self.inventory.replace(line, "");
    }

    fn plan(&self) -> Result<fleet::Plan, String> {
        let format = self.format.map(|it| format!("format = {it}\n")).unwrap_or_default();
        fs::write(self.path("fleet.toml"), format!("{}[policy]\n{format}{}", self.inventory, self.signing))
            .unwrap();
        fleet::plan(&self.path("fleet.toml"), &self.path("out"), &mut Vec::new()).map_err(|it| it.to_string())
    }

    fn write(&self) -> Policy {
        let plan = self.plan().unwrap();
        plan.carry_out().unwrap();
        plan.policy.unwrap()
    }

    /// Writes the policy, and runs `neap apply` on a node.
    fn apply_on(&mut self, node: usize, options: &str) -> Report {
        #[derive(Parser)]
        struct Line {
            #[command(flatten)]
            args: apply::Args,
        }
        self.write();
        let file = self.path("out/fleet.policy");
        let line =
            Line::parse_from(["apply", file.to_str().unwrap()].into_iter().chain(options.split_whitespace()));
        let job = self.network.spawn(node, move |daemon| apply::apply(daemon, &line.args, &|_| {}).0);
        self.network.finish(job)
    }

    #[track_caller]
    fn applied(&mut self, options: &str) -> Report {
        let report = self.apply_on(1, options);
        assert_eq!(report.error, None);
        report
    }

    /// Gives the error.
    #[track_caller]
    fn refused(&mut self, options: &str) -> String {
        let (before, report) = (self.version(1), self.apply_on(1, options));
        assert!(!report.applied && self.version(1) == before);
        report.error.unwrap()
    }

    /// Applies the policy on node 1, and gives the nodes that have not confirmed it.
    #[track_caller]
    fn lacking(&mut self, options: &str) -> Vec<(u16, Reason)> {
        let report = self.apply_on(1, options);
        assert!(report.applied && !report.ok, "{:?}", report.error);
        report.unconfirmed.iter().map(|it| (it.id, it.reason)).collect()
    }

    /// Hands a policy to a daemon without the command's checks.
    fn hand_over(&mut self, node: usize, policy: &Policy) -> Result<(), String> {
        match self.network.ask(node, Request::Apply { policy: Packed(policy.packed.clone()) }) {
            Answer::Refused(refusal) => Err(refusal.error),
            _ => Ok(()),
        }
    }

    fn version(&self, node: usize) -> u64 {
        self.network.status(node).policy.unwrap().version
    }

    #[track_caller]
    fn until_version(&mut self, node: usize, version: u64) {
        self.network.until("the policy has come", |it| it.status(node).policy.unwrap().version == version);
    }

    fn set_cut(&mut self, a: usize, b: usize, is_cut: bool) {
        self.network.wire(a, b).drop_if(move |_| is_cut);
        self.network.wire(b, a).drop_if(move |_| is_cut);
    }

    /// The node's thief gives it another id, and has it follow no policy.
    fn disguise(&mut self, node: usize, id: usize) {
        self.network.crash(node);
        self.network[node].config =
            self.network[node].config.replace(&format!("id = {node}"), &format!("id = {id}"));
        self.trust(node, None);
        self.network.start(node);
    }

    /// Starts streams from node 5 to these nodes, and back.
    fn streams_of_the_stolen(&mut self, nodes: &[usize]) -> Vec<StreamId> {
        nodes
            .iter()
            .flat_map(|&it| [(5, it), (it, 5)])
            .map(|(from, to)| self.network.stream(from, to, 100))
            .collect()
    }

    fn arrived(&self, streams: &[StreamId]) -> usize {
        streams.iter().map(|&it| self.network[it].arrived.len()).sum()
    }

    /// Adds so many revoked keys, which no compression makes smaller.
    fn inflate(&mut self, count: u32) {
        let key = |number: u32| {
            PrivateKey::new([digest(&number.to_be_bytes()).to_be_bytes(); 4].concat().try_into().unwrap())
        };
        self.signing += &format!(
            "\nrevoked_keys = {:?}",
            Vec::from_iter((0..count).map(|it| key(it).public.to_string()))
        );
    }
}

#[test]
fn the_policy_alone_makes_a_new_network_reachable() {
    let mut fleet = Fleet::running(4, &[(1, 2), (2, 3), (3, 4)], false);
    fleet.set(4, "config.announce = ['10.1.0.0/24']");
    fleet.inventory += "[[class]]\nname = 'games'\nmatch = { ports = 27000 }\npriority = 'high'\n";
    assert_eq!(fleet.applied("--check").changes, ["gives 10.1.0.0/24 to node4", "adds class `games`"]);
    assert_eq!(fleet.version(1), 1);
    assert_eq!(fleet.applied("").confirmed.len(), 4);
    assert_eq!(fleet.network.server_of(1, "10.1.0.7"), 4);
    assert_eq!(fleet.network.status(3).classes[0].name, "games");
}

#[test]
fn a_revocation_holds_though_a_peer_was_away_while_it_spread() {
    for (is_encrypted, is_blank) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = Fleet::running(5, &WHEEL, is_encrypted);
        fleet.network.crash(4);
        fleet.network.run_for(Span::secs(15));
        fleet.set(5, "revoked = true");
        assert_eq!(fleet.lacking("--force"), [(4, Reason::Unreachable)]);
        if is_blank {
            (fleet.network[4].disk.file, fleet.network[4].disk.policy) = (None, None);
        }
        // The stolen node is the first to answer, and knows of nothing newer.
        fleet.network.wire(1, 4).delay = Span::millis(300);
        let streams = fleet.streams_of_the_stolen(&[1, 2, 4]);
        fleet.network.start(4);
        fleet.network.until("node 4 relays", |it| it.status(4).transit && it.status(4).reachable == 3);
        fleet.network.restart(2);
        fleet.network.crash(3);
        fleet.network.start(3);
        fleet.network.run_for(Span::secs(10));
        assert_eq!((fleet.arrived(&streams), fleet.network.status(5).peers_up), (0, 0));
        assert_eq!(fleet.applied("").confirmed.len(), 4);
    }
}

#[test]
fn a_node_that_only_the_stolen_one_answers_never_leads_it_back_into_the_fleet() {
    for (is_encrypted, restarts_blank) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = Fleet::running(5, &WHEEL, is_encrypted);
        fleet.set_cut(1, 4, true);
        fleet.network.run_for(Span::secs(15));
        fleet.set(5, "revoked = true");
        // So the policy takes longer to cross a tunnel than routes do.
        fleet.inflate(6000);
        assert_eq!(fleet.lacking("--force"), [(4, Reason::CutOff)]);
        let streams = fleet.streams_of_the_stolen(&[1, 2]);
        if restarts_blank {
            fleet.network.crash(4);
            fleet.network[4].disk.policy = None;
            fleet.network.start(4);
        }
        fleet.network.run_for(Span::secs(8));
        assert!(fleet.network.status(4).transit, "a node with a dead peer must not wait for ever");
        fleet.set_cut(1, 4, false);
        fleet.network.until("the tunnel is back", |it| it.peer(1, "to4").state == PeerState::Up);
        assert_eq!(fleet.version(4), 2);
        fleet.network.run_for(Span::secs(10));
        assert_eq!((fleet.arrived(&streams), fleet.network.status(5).peers_up), (0, 0));
        assert_eq!(fleet.network.status(4).reachable, 3);
    }
}

#[test]
fn a_blank_node_hears_of_a_revocation_from_a_peer_that_has_yet_to_miss_its_last_run() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3), (1, 3)], false);
    fleet.set(3, "revoked = true");
    fleet.applied("--force");
    let network = &mut fleet.network;
    network.until("node 3 is out", |it| it.status(3).peers_up == 0);
    // A host that has been late is allowed a longer silence than a node waits for its peers' answers.
    for _ in 0..6 {
        network.stall(2, Span::millis(600));
        network.run_for(Span::millis(500));
    }
    network.crash(2);
    (network[2].disk.file, network[2].disk.policy) = (None, None);
    network.start(2);
    network.run_for(Span::secs(8));
    assert_eq!(network.status(2).reachable, 1);
    assert!(network.peers(3).iter().all(|it| it.downs == 1), "the revoked node was admitted");
}

#[test]
fn a_stolen_node_gains_nothing_by_another_id_nor_by_a_reload_of_its_peer() {
    let mut fleet = Fleet::running(5, &WHEEL, false);
    fleet.set(5, "revoked = true");
    fleet.applied("--force");
    fleet.network.until("it no longer counts", |it| it.status(1).known == 3);
    fleet.inventory = Fleet::new(4, &WHEEL[..3], false).inventory;
    fleet.signing += "\nrevoked_ids = [5]";
    fleet.applied("");
    // Without the last policy and the ids file, nothing tells which tunnels led to the node.
    fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
    fs::remove_file(fleet.path("out/fleet.policy")).unwrap();
    fleet.signing += "\nversion = 9";
    assert!(fleet.refused("--force").contains("the tunnel to5 of node2"));
    fleet.disguise(5, 9);
    fleet.trust(2, Some("typo"));
    fleet.network.reload(2);
    fleet.network.restart(2);
    fleet.network.run_for(Span::secs(10));
    assert_eq!(fleet.network.status(5).peers_up, 0);
    assert_eq!(fleet.network.status(1).reachable, 3);
}

#[test]
fn a_revoked_id_stays_guarded_even_where_nodes_without_a_policy_still_reach_it() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3), (1, 3)], false);
    for node in [2, 3] {
        fleet.trust(node, None);
    }
    fleet.network.configure(3, "announce = ['10.1.0.0/24']");
    fleet.network.start_all();
    fleet.inventory.truncate(fleet.inventory.find("[[node]]\nname = 'node3'").unwrap());
    fleet.signing += "\nrevoked_ids = [3]";
    assert_eq!(fleet.lacking("--force"), [(2, Reason::NoKeys)]);
    let streams = [fleet.network.stream(3, 1, 100), fleet.network.stream_to(1, 3, "10.1.0.7")];
    fleet.network.run_for(Span::secs(3));
    fleet.network[3].config = fleet.network[3].config.replace("'10.1.0.0/24'", "");
    fleet.network.reload(3);
    fleet.network.run_for(Span::secs(3));
    assert_eq!(fleet.network.peer(1, "to3").state, PeerState::Revoked);
    assert_eq!(fleet.arrived(&streams), 0);
    // Node 2 can forget the network only because it has heard of the withdrawal.
    fleet.network.ask(2, Request::Forget { node: "10.1.0.0/24".into() });
    fleet.network.run_for(Span::secs(3));
    assert!(fleet.network[1].guards("10.1.0.0/24") && !fleet.network[2].guards("10.1.0.0/24"));
}

#[test]
fn a_cut_off_and_a_forgotten_revocation_must_each_be_meant() {
    let mut fleet = Fleet::running(4, &[(1, 2), (2, 3), (1, 4)], true);
    let network = "config.announce = ['10.1.0.0/24']";
    fleet.set(4, network);
    fleet.applied("");
    let tenant = "[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\n";
    fleet.inventory += tenant;
    assert!(fleet.refused("").contains("10.1.0.0/16 is live, and would be confined to tenant `acme`"));
    fleet.unset(tenant);
    let inside = "config.announce = ['10.1.0.0/25']";
    fleet.set(3, inside);
    assert!(fleet.refused("").contains("10.1.0.0/25 at node3 would draw traffic from 10.1.0.0/24"));
    fleet.unset(inside);
    fleet.unset(network);
    assert!(fleet.refused("").contains("10.1.0.0/24 is live at node4, and would be cut off"));
    fleet.set(4, network);
    fleet.set(2, "revoked = true");
    let error = fleet.refused("");
    assert!(
        error.contains("node2 is live")
            && error.contains("node3 would be cut off")
            && !error.contains("node4"),
        "{error}"
    );
    assert!(fleet.apply_on(2, "--force").error.unwrap().contains("apply it on another node"));
    assert_eq!(fleet.lacking("--force"), [(3, Reason::CutOff)]);
    fleet.unset("revoked = true");
    assert!(fleet.refused("--force").contains("node2 (id 2)"));
    assert!(fleet.apply_on(1, "--reinstate").applied);
    fleet.network.converge();
    assert_eq!(fleet.network.server_of(4, "10.9.0.2"), 2);
    assert_eq!(fleet.applied("").confirmed.len(), 4);
}

#[test]
fn revoking_a_key_that_a_live_node_still_uses_must_be_meant() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    let (old, new) = (fleet.network[3].key.public.to_string(), PrivateKey::new([99; 32]).public.to_string());
    fleet.inventory = fleet.inventory.replace(&old, &new);
    fleet.signing += &format!("\nrevoked_keys = ['{old}']");
    assert!(fleet.refused("").contains("node3 is live"));
}

#[test]
fn each_node_that_lacks_the_policy_is_named_with_its_reason() {
    let mut fleet = Fleet::new(7, &[(1, 2), (2, 3), (1, 4), (1, 5), (5, 6), (1, 7)], false);
    fleet.trust(2, None);
    fleet.trust(4, Some("other"));
    fleet.network[5].disk.delay = None;
    (1..=6).for_each(|node| fleet.network.start(node));
    fleet.network.converge();
    use Reason::*;
    assert_eq!(fleet.lacking(""), [(2, NoKeys), (3, Behind), (4, Refused), (5, NotStored), (7, Unreachable)]);
    for node in [2, 4] {
        fleet.trust(node, Some("a"));
        fleet.network.reload(node);
    }
    fleet.network.start(7);
    fleet.network.converge();
    assert_eq!(fleet.lacking(""), [(5, NotStored)]);
}

#[test]
fn two_policies_of_one_version_are_named_and_neither_replaces_the_other() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    let first = fleet.write().text();
    fleet.set_cut(2, 3, true);
    fleet.set(3, "config.announce = ['10.3.0.0/24']");
    fleet.hand_over(3, &fleet.write()).unwrap();
    fs::write(fleet.path("out/fleet.policy"), first).unwrap();
    fleet.set(1, "config.announce = ['10.1.0.0/24']");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.until_version(2, 2);
    fleet.set_cut(2, 3, false);
    fleet.network.run_for(Span::secs(5));
    assert_eq!(fleet.lacking(""), [(3, Reason::Conflict)]);
    assert_eq!(fleet.network.status(2).policy.unwrap().conflicting_peers, ["to3"]);
    assert!(fleet.apply_on(3, "--force").error.unwrap().contains("two different policies of version 2"));
    fleet.signing += "\nversion = 3";
    let error = fleet.refused("--reinstate");
    assert!(error.contains("node3 would refuse it") && error.contains("add --force"), "{error}");
    fleet.applied("--force");
}

#[test]
fn a_twin_policy_that_lacks_a_revocation_keeps_its_holder_out_until_a_later_one_comes() {
    let mut fleet = Fleet::running(5, &WHEEL, true);
    let first = fleet.write().text();
    fleet.set_cut(1, 4, true);
    fleet.network.run_for(Span::secs(15));
    fleet.signing += "\nversion = 2";
    let twin = fleet.write();
    fs::write(fleet.path("out/fleet.policy"), first).unwrap();
    fleet.set(5, "revoked = true");
    fleet.lacking("--force");
    fleet.hand_over(4, &twin).unwrap();
    fleet.set_cut(1, 4, false);
    fleet.network.until("it is refused", |it| it.peer(1, "to4").state == PeerState::LacksPolicy);
    assert_eq!(fleet.lacking(""), [(4, Reason::Conflict)]);
    fleet.signing = "key = 'a'\nversion = 3".into();
    // The other side has no route to the nodes that hold the revocation, yet its next policy would reach them.
    fleet.unset("revoked = true");
    for node in [4, 5] {
        let report = fleet.apply_on(node, "--reinstate");
        let error = report.error.unwrap();
        assert!(
            !report.applied && error.contains("\n  node1") && error.contains("would refuse it"),
            "{error}"
        );
        assert!(!fleet.apply_on(node, "--force").applied);
    }
    // One that was written without knowing of the revocation can be forced, and then lifts nothing.
    fs::write(fleet.path("out/fleet.policy"), twin.text()).unwrap();
    assert!(fleet.apply_on(4, "--force").applied);
    let streams = fleet.streams_of_the_stolen(&[1, 2]);
    fleet.network.run_for(Span::secs(5));
    assert_eq!((fleet.arrived(&streams), fleet.version(1)), (0, 2));
    fleet.set(5, "revoked = true");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.until("it is admitted", |it| it.status(4).reachable == 3);
}

/// Node 4 has just gone down. Node 5 is revoked, and is the first to answer when node 4 starts 2 s later.
fn assert_revocation_holds_on_return(fleet: &mut Fleet) {
    fleet.set(5, "revoked = true");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(2));
    fleet.network.wire(1, 4).delay = Span::millis(500);
    let streams = fleet.streams_of_the_stolen(&[4]);
    fleet.network.start(4);
    fleet.until_version(4, 2);
    assert_eq!(fleet.arrived(&streams), 0);
}

#[test]
fn a_revocation_during_a_slow_orderly_restart_holds() {
    let mut fleet = Fleet::running(5, &WHEEL, true);
    fleet.network.stop(4);
    assert_revocation_holds_on_return(&mut fleet);
}

#[test]
fn a_node_that_never_heard_a_revoked_one_guards_its_networks_until_they_are_forgotten() {
    for is_provided in [false, true] {
        let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
        fleet.set(3, "revoked = true\nconfig.announce = ['10.1.0.0/24']");
        fleet.network[2].disk.policy = is_provided.then(|| fleet.write().text());
        (1..=2).for_each(|node| fleet.network.start(node));
        fleet.network.converge();
        fleet.applied("");
        assert!(fleet.network[2].guards("10.1.0.0/24"));
        fleet.network.ask(2, Request::Forget { node: "node3".into() });
        fleet.network.restart(2);
        fleet.network.converge();
        fleet.signing += "\nversion = 2";
        fleet.applied("");
        assert!(!fleet.network[2].guards("10.1.0.0/24"));
    }
}

#[test]
fn forged_replayed_and_damaged_policies_change_nothing() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    let first = fleet.write();
    fleet.signing += "\nversion = 2";
    fleet.applied("");
    assert!(fleet.hand_over(1, &first).unwrap_err().contains("older than version 2"));

    // Node 3 has been given another key, and offers a policy that was signed with it.
    let mut forger = Fleet::new(3, &[], false);
    forger.signing += "\nversion = 99";
    assert!(fleet.hand_over(1, &forger.write()).unwrap_err().contains("neither in `policy_keys`"));
    fleet.trust(3, forger.path("a").to_str());
    fleet.network.reload(3);
    fleet.hand_over(3, &forger.write()).unwrap();
    fleet.network.until("it is refused", |it| it.status(2).policy.unwrap().refused.is_some());

    fleet.network.wire(1, 2).alter(|datagram| {
        if matches!(PolicyFrame::decode(&datagram.bytes), Some(PolicyFrame::Piece { .. })) {
            datagram.bytes[200] ^= 1;
        }
    });
    fleet.set(1, "config.announce = ['10.1.0.0/24']");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(5));
    assert_eq!(fleet.version(2), 2);
    fleet.network.wire(1, 2).alter(|_| {});
    fleet.until_version(2, 3);
}

#[test]
fn a_peer_that_claims_a_newer_policy_and_never_sends_it_only_delays_a_start() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    fleet.network.crash(2);
    fleet.network[2].disk.policy = None;
    fleet.network.wire(3, 2).drop_if(|datagram| Introduction::decode(&datagram.bytes).is_none());
    let claim = PolicySummary { version: u64::MAX, digest: 7, revocations: 0, size: 4 << 20, change: None };
    fleet.network.wire(3, 2).alter(move |datagram| claim.append_to_greeting(&mut datagram.bytes));
    fleet.network.start(2);
    fleet.network.run_for(Span::secs(1));
    assert_eq!(fleet.version(2), 1);
    fleet.network.until("node 1 is admitted", |it| it.peer(2, "to1").state == PeerState::Up);
}

#[test]
fn a_node_that_slept_through_two_new_signing_keys_catches_up_and_the_old_ones_are_void() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    let mut thief = Fleet::new(3, &[], false);
    fs::copy(fleet.path("a"), thief.path("a")).unwrap();
    thief.signing += "\nversion = 99";
    fleet.network.stop(3);
    for (key, former) in [("b", "a"), ("c", "b")] {
        fleet.signer(key);
        fleet.signing = format!("key = '{key}'\nformer_key = '{former}'");
        assert_eq!(fleet.lacking(""), [(3, Reason::Unreachable)]);
        fs::remove_file(fleet.path(former)).unwrap();
    }
    fleet.network.start(3);
    fleet.until_version(3, 3);
    assert!(fleet.hand_over(3, &thief.write()).unwrap_err().contains("has been replaced"));
}

#[test]
fn new_keys_in_the_files_undo_whatever_the_thief_of_a_signing_key_has_signed() {
    let mut fleet = Fleet::running(2, &[(1, 2)], false);
    let mut thief = Fleet::new(2, &[], false);
    fs::copy(fleet.path("a"), thief.path("a")).unwrap();
    thief.signing += "\nversion = 99";
    fleet.hand_over(1, &thief.write()).unwrap();
    fleet.until_version(2, 99);
    fleet.signing = format!("key = 'b'\nlost_key = '{}'", fleet.signer("a"));
    for node in [1, 2] {
        fleet.trust(node, Some("b"));
        fleet.network.reload(node);
    }
    assert_eq!(fleet.applied("").version, Some(2));
}

#[test]
fn a_large_policy_crosses_lossy_tunnels_and_fails_none() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    [(1, 2), (2, 1), (2, 3), (3, 2)]
        .into_iter()
        .for_each(|(from, to)| fleet.network.lose_at_random(from, to, 0.1));
    fleet.inflate(6000);
    let policy = fleet.write();
    assert!(policy.packed.len() > 190_000);
    fleet.hand_over(1, &policy).unwrap();
    fleet.until_version(3, 2);
    assert!(fleet.network.peers(2).iter().all(|peer| peer.downs == 0));
}

#[test]
fn taking_up_a_policy_and_restarting_beside_a_dead_peer_lose_nothing() {
    for is_encrypted in [false, true] {
        let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], is_encrypted);
        (1..=3).for_each(|node| fleet.trust(node, None));
        fleet.network.configure(2, "announce = ['10.1.0.0/24']");
        fleet.set(2, "config.announce = ['10.1.0.0/24']");
        fleet.network.start_all();
        let mut streams = Vec::from(fleet.network.streams_between(1, 2));
        streams.push(fleet.network.stream_to(1, 2, "10.1.0.7"));
        fleet.network[2].config = fleet.network[2].config.replace("'10.1.0.0/24'", "");
        for node in 1..=3 {
            fleet.trust(node, Some("a"));
            fleet.network.reload(node);
            fleet.network.run_for(Span::secs(1));
        }
        fleet.applied("");
        fleet.network.crash(3);
        fleet.network.run_for(Span::secs(12));
        fleet.network.restart(2);
        assert_eq!(fleet.network.lost(&streams), 0);
        assert!(streams.iter().all(|&it| fleet.network[it].longest_wait() < Span::secs(1)));
    }
}

#[test]
fn a_blank_node_that_cannot_get_the_policy_does_not_give_its_networks_up() {
    let mut fleet = Fleet::running(2, &[(1, 2)], false);
    fleet.set(2, "config.announce = ['10.1.0.0/24']");
    fleet.applied("");
    fleet.network.crash(2);
    fleet.network[2].disk.policy = None;
    fleet.trust(2, Some("typo"));
    fleet.network.start(2);
    fleet.network.converge();
    fleet.network.run_for(Span::secs(5));
    assert_eq!(fleet.network.status(2).prefixes.len(), 2);
    assert!(fleet.network[1].guards("10.1.0.0/24"));
}

#[test]
fn a_node_that_starts_without_a_policy_serves_no_network_until_it_knows_the_tenants() {
    let mut fleet = Fleet::new(2, &[(1, 2)], false);
    fleet.network.configure(2, "announce = ['10.1.0.0/24']");
    fleet.set(2, "may_announce = ['10.1.0.0/16']");
    fleet.network.start_all();
    assert_eq!(fleet.network.server_of(1, "10.1.0.7"), 0);
    fleet.applied("");
    assert_eq!(fleet.network.server_of(1, "10.1.0.7"), 2);
}

#[test]
fn a_network_that_leaves_the_policy_stays_guarded_until_it_is_forgotten() {
    for (format, is_dead, restarts) in (0..8).map(|it| (1 + it % 2, it & 2 > 0, it & 4 > 0)) {
        let mut fleet = Fleet::new(3, &[(1, 2), (1, 3)], false);
        fleet.format = Some(format);
        fleet.set(2, "config.announce = ['10.1.0.0/24', '172.16.0.0/16']");
        fleet.network.start_all();
        fleet.applied("");
        if is_dead {
            fleet.network.crash(2);
        }
        fleet.unset("'172.16.0.0/16'");
        fleet.hand_over(1, &fleet.write()).unwrap();
        fleet.network.run_for(Span::secs(15));
        if restarts {
            fleet.network.restart(1);
            fleet.network.run_for(Span::secs(25));
        }
        assert!(fleet.network[1].guards("172.16.0.0/16"), "{format} {is_dead} {restarts}");
        fleet
            .network
            .ask(1, Request::Forget { node: if is_dead { "node2" } else { "172.16.0.0/16" }.into() });
        assert!(fleet.network[1].guards("10.1.0.0/24") && !fleet.network[1].guards("172.16.0.0/16"));
    }
}

#[test]
fn a_node_confirms_a_policy_that_takes_a_network_from_itself() {
    let mut fleet = Fleet::running(2, &[(1, 2)], false);
    fleet.set(1, "config.announce = ['10.1.0.0/24', '10.2.0.0/24']");
    fleet.applied("");
    fleet.unset("'10.2.0.0/24'");
    assert_eq!(fleet.applied("--force").confirmed, ["node1", "node2"]);
}

#[test]
fn a_revoked_nodes_networks_stay_guarded_after_it_leaves_the_inventory() {
    for was_revoked in [false, true] {
        let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
        fleet.set(3, &format!("revoked = {was_revoked}\nconfig.announce = ['10.1.0.0/24']"));
        fleet.write();
        fleet.inventory = Fleet::new(2, &[(1, 2)], false).inventory;
        fleet.signing += "\nrevoked_ids = [3]";
        assert_eq!(fleet.write(), fleet.write());
        (1..=2).for_each(|node| fleet.network.start(node));
        fleet.network.converge();
        fleet.applied("");
        assert!(fleet.network[2].guards("10.1.0.0/24"));
    }
}

#[test]
fn a_policy_from_an_outdated_inventory_lifts_no_revocation_when_a_partition_heals() {
    // The tunnel's epoch outlasts the shorter partition.
    for (is_encrypted, millis) in [(false, 15_000), (true, 15_000), (true, 100)] {
        let mut fleet = Fleet::running(5, &WHEEL, is_encrypted);
        let first = fleet.write().text();
        fleet.set_cut(1, 4, true);
        fleet.set(5, "revoked = true");
        fleet.hand_over(1, &fleet.write()).unwrap();
        fleet.network.run_for(Span::millis(millis));
        fs::write(fleet.path("out/fleet.policy"), first).unwrap();
        fleet.unset("revoked = true");
        fleet.signing += "\nversion = 3";
        fleet.hand_over(4, &fleet.write()).unwrap();
        let streams = fleet.streams_of_the_stolen(&[1, 2]);
        fleet.set_cut(1, 4, false);
        fleet.network.run_for(Span::secs(20));
        assert_eq!((fleet.arrived(&streams), fleet.version(1)), (0, 2));
        // By that tunnel the stolen node could come back under another id.
        assert_eq!(fleet.network.peer(1, "to4").state, PeerState::LacksPolicy);
        assert!(fleet.network.status(1).policy.unwrap().refused.unwrap().why.contains("node5 (id 5)"));
        fleet.set(5, "revoked = true");
        fleet.hand_over(4, &fleet.write()).unwrap();
        fleet.network.until("the fleet is whole", |it| it.status(1).reachable == 3);
        assert_eq!((fleet.applied("").confirmed.len(), fleet.arrived(&streams)), (4, 0));
    }
}

#[test]
fn lifting_a_revocation_must_be_meant_even_on_a_node_that_missed_it_and_counts_only_once() {
    let mut fleet = Fleet::running(5, &WHEEL, false);
    fleet.set_cut(1, 4, true);
    fleet.network.run_for(Span::secs(15));
    fleet.set(5, "revoked = true");
    fleet.lacking("--force");
    fleet.unset("revoked = true");
    let lifting = fleet.write().text();
    fleet.signing += "\nversion = 4";
    assert!(!fleet.apply_on(4, "--force").applied);
    assert!(fleet.apply_on(4, "--reinstate").applied);
    fleet.set_cut(1, 4, false);
    fleet.network.until("node 5 is back", |it| it.status(5).peers_up == 3);

    fleet.set(5, "revoked = true");
    fleet.applied("--force");
    fs::write(fleet.path("out/fleet.policy"), lifting).unwrap();
    fleet.unset("revoked = true");
    fleet.signing = "key = 'a'\nversion = 9".into();
    assert!(fleet.hand_over(1, &fleet.write()).unwrap_err().contains("node5 (id 5)"));
    fs::write(fleet.path("out/fleet.policy"), fleet.network[1].disk.policy.as_ref().unwrap()).unwrap();
    assert!(fleet.apply_on(1, "--reinstate").applied);
}

#[test]
fn a_network_around_the_endpoints_of_interface_tunnels_must_be_meant() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    for node in 1..=3 {
        // Each host has an uplink, a LAN of its own, and one that all share.
        let addresses =
            [format!("172.16.{node}.1/24"), format!("10.1.{node}.1/24"), format!("10.2.0.{node}/24")];
        let addresses = addresses.map(|it| it.parse::<ipnet::IpNet>().unwrap());
        fleet.network[node].attached =
            addresses.iter().flat_map(|it| [it.addr().into(), it.trunc()]).collect();
        fleet.network[node].on_uplinks = vec![addresses[0].addr()];
    }
    fleet.network.configure(3, "announce = ['172.16.0.0/12']");
    fleet.network[1].config.insert_str(0, "protect = ['10.1.2.0/24']\n");
    fleet.network.start_all();
    fleet.applied("");
    for (line, ends) in [
        (
            "config.announce = ['172.16.0.0/16']",
            "node1 at 172.16.1.1, node2 at 172.16.2.1, node3 at 172.16.3.1",
        ),
        ("may_announce = ['172.16.0.0/12']", "node1 at 172.16.1.1, node2 at 172.16.2.1, node3 at 172.16.3.1"),
        ("config.announce = ['172.16.3.0/24']", "node3 at 172.16.3.1"),
        ("config.announce = ['10.1.0.0/16']", "node1 at 10.1.1.1"),
    ] {
        fleet.set(3, line);
        let error = fleet.refused("");
        assert!(error.contains(&format!("tunnel to {ends}, and no undo")), "{error}");
        fleet.unset(line);
    }
    fleet.set(3, "config.announce = ['10.1.3.0/24', '10.2.0.0/16']");
    fleet.applied("");
    fleet.network.wire(3, 2).drop_if(|datagram| datagram.bytes.windows(10).any(|it| it == b"172.16.3.1"));
    fleet.set(2, "config.announce = ['10.7.0.0/24']");
    assert!(fleet.refused("").contains("whether their `interface` tunnels end in a new network: node3"));
}

#[test]
fn so_must_a_range_around_them_and_any_new_range_is_named() {
    let mut fleet = Fleet::new(2, &[(1, 2)], false);
    fleet.format = Some(2);
    for node in 1..=2 {
        let address: ipnet::IpNet = format!("172.16.{node}.1/24").parse().unwrap();
        fleet.network[node].attached = [address.addr().into(), address.trunc()].into_iter().collect();
        fleet.network[node].on_uplinks = vec![address.addr()];
    }
    fleet.network.start_all();
    fleet.applied("");
    let derived = fleet.inventory.clone();
    let with = |range| format!("ranges = ['10.9.0.0/24', 'fd00:9::/64', '{range}']\n{derived}");
    fleet.inventory = with("172.16.0.0/12");
    assert!(fleet.refused("").contains("172.16.0.0/12 would end any `interface` tunnel to node1"));
    fleet.inventory = format!("exit_check = ['20.0.0.1']\n{}", with("10.44.0.0/16"));
    assert_eq!(fleet.applied("").changes, ["adds the range 10.44.0.0/16", "changes `exit_check`"]);
    fleet.inventory = derived.clone();
    assert_eq!(fleet.applied("").changes, ["removes the range 10.44.0.0/16", "changes `exit_check`"]);
}

const TWO_TENANTS: &str = "[[tenant]]\nname = 'a'\nprefixes = ['10.9.0.1', '10.9.0.3']\n[[tenant]]\nname = 'b'\nprefixes = ['10.9.0.2']\n";

#[test]
fn nodes_that_start_without_a_policy_let_no_tenant_reach_another_at_their_own_addresses() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    fleet.inventory += TWO_TENANTS;
    fleet.network.start_all();
    let [across, within] = [2, 3].map(|to| fleet.network.stream_to(1, to, &format!("10.9.0.{to}")));
    fleet.network.run_for(Span::secs(2));
    (1..=3).for_each(|node| fleet.network.reload(node));
    fleet.network.run_for(Span::secs(2));
    assert_eq!(fleet.arrived(&[across]), 0);
    fleet.applied("");
    fleet.network.run_for(Span::secs(2));
    assert!(fleet.arrived(&[across]) == 0 && fleet.arrived(&[within]) > 0);
}

#[test]
fn a_first_policy_needs_no_force_for_the_tenants_that_are_in_force_already() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    for node in 1..=3 {
        fleet.trust(node, None);
        fleet.network[node].config += TWO_TENANTS;
    }
    fleet.network.start_all();
    for node in 1..=3 {
        fleet.network[node].config = fleet.network[node].config.replace(TWO_TENANTS, "");
        fleet.trust(node, Some("a"));
        fleet.network.reload(node);
    }
    let others = TWO_TENANTS.replace(", '10.9.0.3'", "");
    fleet.inventory += &others;
    assert!(fleet.refused("").contains("confined to tenant"));
    fleet.inventory = fleet.inventory.replace(&others, TWO_TENANTS);
    fleet.applied("");
}

#[test]
fn a_policy_that_forgets_a_revoked_nodes_networks_must_be_meant() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fleet.set(3, "revoked = true\nconfig.announce = ['10.1.0.0/24']");
    fleet.applied("--force");
    fleet.inventory = Fleet::new(2, &[(1, 2)], true).inventory;
    let key = fleet.network[3].key.public;
    fleet.signing += &format!("\nversion = 9\nrevoked_ids = [3]\nrevoked_keys = ['{key}']");
    fs::remove_dir_all(fleet.path("out")).unwrap();
    let error = fleet.refused("");
    assert!(error.contains("10.1.0.0/24") && error.contains("default route"), "{error}");
    fs::write(fleet.path("out/fleet.policy"), fleet.network[1].disk.policy.as_ref().unwrap()).unwrap();
    fleet.applied("");
}

#[test]
fn the_status_of_a_node_that_starts_without_a_policy_says_why_it_carries_nothing() {
    let mut fleet = Fleet::new(2, &[(1, 2)], false);
    fleet.trust(2, None);
    fleet.network.start_all();
    let text = neap_cli::tables::status(&fleet.network.status(1));
    assert!(text.contains("only relays") && !text.contains("enforce tenants"), "{text}");
    fleet.lacking("");
    assert!(!neap_cli::tables::status(&fleet.network.status(1)).contains("only relays"));
}

#[test]
fn what_the_policy_lists_is_guarded_though_it_is_never_announced() {
    for restarts in [false, true] {
        let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], true);
        fleet.network.configure(1, "accept = ['0.0.0.0/0']\nprotect = ['10.3.0.1']");
        let networks = "'10.1.0.0/24', '10.2.0.0/24', '10.3.0.0/24', '192.0.2.0/24', '0.0.0.0/0'";
        fleet.set(2, &format!("config.announce = [{networks}]\nmay_announce = ['172.16.0.0/12']"));
        fleet.set(3, "config.addresses = ['10.4.0.1']");
        // Node 2 is heard, but never learns of its networks. Node 3 never runs.
        fleet.trust(2, Some("typo"));
        (1..=2).for_each(|node| fleet.network.start(node));
        fleet.network.converge();
        let mut guarded_after = |change: fn(&mut Fleet)| {
            change(&mut fleet);
            fleet.hand_over(1, &fleet.write()).unwrap();
            fleet.network.run_for(Span::secs(1));
            if restarts {
                fleet.network.restart(1);
                fleet.network.run_for(Span::secs(25));
            }
            let host = &fleet.network[1];
            for outside in ["10.3.0.0/24", "0.0.0.0/0", "172.16.0.0/12", "10.9.0.1/32"] {
                assert!(!host.guards(outside), "{outside}");
            }
            // This one holds the endpoint of node 2, which is a peer until it is revoked.
            assert_eq!(host.guards("192.0.2.0/24"), fleet.network.peers(1).is_empty());
            ["10.1.0.0/24", "10.2.0.0/24", "10.4.0.1/32", "10.9.0.3/32"].map(|it| host.guards(it))
        };
        assert_eq!(guarded_after(|_| {}), [true; 4]);
        assert_eq!(
            guarded_after(|it| _ = it.network.ask(1, Request::Forget { node: "10.1.0.0/24".into() })),
            [true; 4]
        );
        assert_eq!(guarded_after(|it| it.unset("'10.1.0.0/24',")), [true; 4]);
        assert_eq!(
            guarded_after(|it| _ = it.network.ask(1, Request::Forget { node: "10.1.0.0/24".into() })),
            [false, true, true, true]
        );
        assert_eq!(guarded_after(|it| it.set(2, "revoked = true")), [false, true, true, true]);
    }
}

/// Node 4 is cut off from both its peers while node 5 is revoked. Its tunnel to node 5 comes back first, by `lead`.
/// Gives the number of packets that pass between the two.
fn exchanged_after_an_outage(is_encrypted: bool, lead: Span) -> usize {
    let mut fleet = Fleet::running(5, &WHEEL, is_encrypted);
    [1, 5].into_iter().for_each(|peer| fleet.set_cut(4, peer, true));
    fleet.set(5, "revoked = true");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(6));
    let streams = fleet.streams_of_the_stolen(&[4]);
    fleet.set_cut(4, 5, false);
    fleet.network.run_for(lead);
    fleet.set_cut(4, 1, false);
    fleet.network.until("node 4 is back", |it| it.peer(1, "to4").state == PeerState::Up);
    fleet.arrived(&streams)
}

#[test]
fn a_node_that_was_cut_off_catches_up_before_it_admits_a_peer() {
    for is_encrypted in [false, true] {
        assert_eq!(exchanged_after_an_outage(is_encrypted, Span::secs(2)), 0);
    }
}

/// To node 4 this is just like the death of node 1, after which it must go on with its other peer.
#[test]
#[should_panic(expected = "threat model: only the stolen node answers")]
fn a_node_that_only_the_stolen_one_answers_keeps_it_out() {
    assert_eq!(
        exchanged_after_an_outage(true, Span::secs(10)),
        0,
        "threat model: only the stolen node answers"
    );
}

#[test]
fn a_node_that_was_cut_off_waits_only_for_silent_peers_and_not_for_long() {
    for is_encrypted in [false, true] {
        for (back, within) in [(&[1, 3][..], 3), (&[1], 6)] {
            let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], is_encrypted);
            [1, 3].into_iter().for_each(|peer| fleet.set_cut(2, peer, true));
            fleet.network.run_for(Span::secs(30));
            back.iter().for_each(|&peer| fleet.set_cut(2, peer, false));
            fleet.network.run_for(Span::secs(within));
            assert_eq!(fleet.network.status(2).reachable, back.len());
        }
    }
}

/// Only node 4 has the revocation of node 5. The others have a later policy, written without knowing of it.
fn with_an_overlooked_revocation(is_encrypted: bool) -> Fleet {
    let mut fleet = Fleet::running(5, &WHEEL, is_encrypted);
    let first = fleet.write().text();
    fleet.set_cut(1, 4, true);
    fleet.set(5, "revoked = true");
    fleet.hand_over(4, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(15));
    fs::write(fleet.path("out/fleet.policy"), first).unwrap();
    fleet.unset("revoked = true");
    fleet.signing += "\nversion = 3";
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.set_cut(1, 4, false);
    fleet.network.run_for(Span::secs(20));
    fleet
}

#[test]
fn a_node_that_is_cut_off_for_refusing_a_policy_is_told_from_a_dead_one() {
    for is_encrypted in [false, true] {
        let mut fleet = with_an_overlooked_revocation(is_encrypted);
        assert_eq!(fleet.lacking(""), [(4, Reason::Refused)]);
        fleet.network.crash(4);
        fleet.network.run_for(Span::secs(10));
        assert_eq!(fleet.lacking(""), [(4, Reason::Unreachable)]);
    }
}

/// The others still admit the revoked node, and only the administrator's key can make one policy of the two.
#[test]
#[should_panic(expected = "threat model: an overlooked revocation parts the fleet")]
fn a_node_that_refuses_a_policy_for_lacking_a_revocation_rejoins() {
    let mut fleet = with_an_overlooked_revocation(true);
    // The revocation must hold for node 4, even if the stolen node comes by the others and under another id.
    fleet.network.crash(5);
    fleet.network[5].config =
        fleet.network[5].config.replace("id = 5", "id = 9").replace("10.9.0.5", "10.9.0.9");
    fleet.network.start(5);
    let stream = fleet.network.stream(5, 4, 100);
    fleet.network[stream].source = [10, 9, 0, 9].into();
    fleet.network.run_for(Span::secs(20));
    assert_eq!(fleet.arrived(&[stream]), 0);
    assert!(fleet.network.status(4).reachable > 0, "threat model: an overlooked revocation parts the fleet");
}

#[test]
fn a_node_that_was_cut_off_does_not_wait_for_a_peer_that_was_dead_before() {
    for is_encrypted in [false, true] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], is_encrypted);
        for peer in [3, 1] {
            fleet.set_cut(2, peer, true);
            fleet.network.run_for(Span::secs(10));
        }
        fleet.set_cut(2, 1, false);
        fleet.network.until("node 2 hears its peer", |it| it.status(2).policy.unwrap().catching_up);
        fleet.network.run_for(Span::secs(1));
        assert_eq!(fleet.network.peer(2, "to1").state, PeerState::Up);
    }
}

#[test]
fn a_moment_of_contact_amid_an_outage_excuses_no_peer_from_answering() {
    let mut fleet = Fleet::running(5, &WHEEL, false);
    [1, 5].into_iter().for_each(|peer| fleet.set_cut(4, peer, true));
    fleet.set(5, "revoked = true");
    fleet.hand_over(1, &fleet.write()).unwrap();
    let streams = fleet.streams_of_the_stolen(&[4]);
    for (is_cut, seconds) in [(true, 10), (false, 2), (true, 10), (false, 2)] {
        fleet.set_cut(4, 5, is_cut);
        fleet.network.run_for(Span::secs(seconds));
    }
    assert_eq!(fleet.arrived(&streams), 0);
}

#[test]
fn a_node_that_is_back_soon_after_a_crash_does_not_wait_for_a_peer_that_was_dead_before() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fleet.network.crash(3);
    fleet.network.run_for(Span::secs(15));
    for _ in 0..2 {
        fleet.network.crash(2);
        fleet.network.run_for(Span::millis(2500));
        fleet.network.start(2);
        fleet.network.run_for(Span::secs(1));
        assert_eq!(fleet.network.peer(2, "to1").state, PeerState::Up);
    }
}

#[test]
fn a_revocation_during_a_brief_crash_holds() {
    let mut fleet = Fleet::running(5, &WHEEL, true);
    for is_cut in [true, false] {
        fleet.set_cut(1, 4, is_cut);
        fleet.network.run_for(Span::secs(15));
    }
    fleet.network.crash(4);
    assert_revocation_holds_on_return(&mut fleet);
}
