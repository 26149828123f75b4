//! Draws edits of an inventory, changes of keys, old and missing files, and absent nodes.
//!
//! The operator never gives `--reinstate`, and gives `--force` only for a revocation or a move that was meant. Whatever else
//! `neap fleet` and `neap apply` let through must lose no revocation, retired key, guard or live network.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use neap_api::control::{Answer, Request};
use neap_config::policy::Policy;
use neap_core::Span;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Fleet;

const NODES: usize = 6;
/// Node 1 is the operator's, and node 2 an exit's client. The others can be stolen.
const TUNNELS: [(usize, usize); 9] = [(1, 2), (1, 3), (1, 4), (1, 5), (1, 6), (2, 3), (2, 4), (2, 5), (2, 6)];
const DESK_FILES: [&str; 2] = ["fleet.toml.ids", "out/fleet.policy"];

/// What an inventory says.
#[derive(Clone, Debug, Default)]
struct Inventory {
    revoked: BTreeSet<usize>,
    without_network: BTreeSet<usize>,
    without_tunnels: BTreeSet<usize>,
    /// Of these nodes only an id in `revoked_ids` is left.
    unlisted: BTreeSet<usize>,
    exit: usize,
    key: String,
    /// The line that names the key before.
    succession: String,
}

struct Trial {
    fleet: Fleet,
    rng: ChaCha8Rng,
    is_encrypted: bool,
    /// As it was last applied.
    inventory: Inventory,
    retired: Vec<String>,
    /// Earlier inventories, files of the desk, and each node's configuration, state and policy.
    old_inventories: Vec<Inventory>,
    old_files: Vec<[Vec<u8>; 2]>,
    backups: BTreeMap<usize, Vec<[Option<String>; 3]>>,
    steps: Vec<String>,
}

fn network_of(node: usize) -> String {
    format!("10.{node}.0.0/24")
}

impl Trial {
    fn new(seed: u64, format: u8) -> Self {
        let is_encrypted = seed.is_multiple_of(2);
        let mut fleet = Fleet { format: Some(format), ..Fleet::new(NODES, &TUNNELS, is_encrypted) };
        fleet.network.configure(2, "accept = ['0.0.0.0/0', 'fd00::/8']");
        fleet.network.start_all();
        let inventory = Inventory { exit: 3, key: "a".into(), ..Inventory::default() };
        let (retired, old_inventories, old_files, backups, steps) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut trial =
            Self { fleet, rng, is_encrypted, inventory, retired, old_inventories, old_files, backups, steps };
        assert!(trial.try_to_apply(&trial.inventory.clone()));
        trial.back_up();
        trial
    }

    fn members(&self) -> Vec<usize> {
        (1..=NODES).filter(|node| !self.inventory.revoked.contains(node)).collect()
    }

    /// The running nodes that have the policy or can take it. One whose file lacks the new key cannot learn of a
    /// revocation, and must only keep the thief from the others.
    fn informed(&self) -> Vec<usize> {
        let (mut nodes, signer) = (self.members(), self.fleet.signer(&self.inventory.key));
        nodes.retain(|&node| {
            let host = &self.fleet.network[node];
            host.is_running()
                && (host.config.contains(&signer) || self.fleet.version(node) == self.fleet.version(1))
        });
        nodes
    }

    fn back_up(&mut self) {
        self.old_inventories.push(self.inventory.clone());
        self.old_files.push(DESK_FILES.map(|file| fs::read(self.fleet.path(file)).unwrap()));
        for node in self.members() {
            let host = &self.fleet.network[node];
            let backup = [Some(host.config.clone()), host.disk.file.clone(), host.disk.policy.clone()];
            self.backups.entry(node).or_default().push(backup);
        }
    }

    /// Says whether the policy was written and applied.
    fn try_to_apply(&mut self, it: &Inventory) -> bool {
        let fleet = &mut self.fleet;
        fleet.inventory.truncate(fleet.inventory.find("[[node]]").unwrap());
        for node in (1..=NODES).filter(|node| !it.unlisted.contains(node)) {
            let network = (!it.without_network.contains(&node)).then(|| network_of(node));
            let announce =
                Vec::from_iter(network.into_iter().chain((node == it.exit).then(|| "0.0.0.0/0".into())));
            let is_revoked = it.revoked.contains(&node);
            fleet.inventory += &format!(
                "[[node]]\nname = 'node{node}'\nid = {node}\nrevoked = {is_revoked}\nconfig.announce = {announce:?}\n"
            );
            if self.is_encrypted {
                let key = fleet.network[node].key.public;
                fleet.inventory += &format!("public_key = '{key}'\nendpoint = '192.0.2.{node}'\n");
            }
        }
        for (a, b) in
            TUNNELS.iter().filter(|(_, b)| !it.without_tunnels.contains(b) && !it.unlisted.contains(b))
        {
            fleet.inventory += &format!("[[tunnel]]\na = 'node{a}'\nb = 'node{b}'\n");
        }
        let (ids, version) = (Vec::from_iter(&it.unlisted), fleet.version(1) + 1);
        fleet.signing =
            format!("key = '{}'\n{}\nrevoked_ids = {ids:?}\nversion = {version}", it.key, it.succession);
        if fleet.plan().is_err() {
            return false;
        }
        let report = fleet.apply_on(1, "--wait 2");
        let is_meant =
            |line: &String| line.contains("would be revoked") || line.starts_with("0.0.0.0/0 is live");
        report.applied || report.hazards.iter().all(is_meant) && fleet.apply_on(1, "--wait 2 --force").applied
    }

    fn edit(&mut self, it: &mut Inventory) {
        let node = self.rng.random_range(3..=NODES);
        let is_live = self.informed().contains(&node);
        match self.rng.random_range(0..8) {
            0 if it.exit != node => _ = it.revoked.insert(node),
            1 => it.without_network.extend(
                it.revoked.iter().chain(self.rng.random_bool(0.3).then_some(&node).filter(|_| is_live)),
            ),
            2 => it.without_tunnels.extend(&it.revoked),
            3 => it.unlisted.extend(&it.revoked),
            4 if !it.revoked.contains(&node) => it.exit = node,
            5 if it.key == self.inventory.key => {
                let old = std::mem::replace(&mut it.key, format!("key{}", self.steps.len()));
                self.fleet.signer(&it.key);
                it.succession = match self.rng.random() {
                    true => format!("former_key = '{old}'"),
                    false => format!("lost_key = '{}'", self.fleet.signer(&old)),
                };
                // The files trust it beside the old ones, as they do a spare key.
                let trust = format!("policy_keys = ['{}', ", self.fleet.signer(&it.key));
                for node in self.members() {
                    let network = &mut self.fleet.network;
                    network[node].config = network[node].config.replace("policy_keys = [", &trust);
                    if network[node].is_running() {
                        network.reload(node);
                    }
                }
            }
            6 if it.key == self.inventory.key => it.succession.clear(),
            _ if it.exit != node && it.revoked.is_empty() => _ = it.revoked.insert(node),
            _ => {}
        }
    }

    fn change_the_policy(&mut self) {
        let old = self.old_inventories.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.2));
        let mut inventory = old.unwrap_or(&self.inventory).clone();
        (0..self.rng.random_range(1..4)).for_each(|_| self.edit(&mut inventory));
        for (position, file) in DESK_FILES.into_iter().enumerate() {
            let fate = self.rng.random_range(0..7);
            match fate {
                0 => fs::remove_file(self.fleet.path(file)).unwrap(),
                1 => {
                    fs::write(self.fleet.path(file), &self.old_files.choose(&mut self.rng).unwrap()[position])
                        .unwrap()
                }
                _ => continue,
            }
            self.steps.push(format!("{file} is {}", ["lost", "old"][fate]));
        }
        let is_applied = self.try_to_apply(&inventory);
        self.steps.push(format!("{inventory:?}, applied: {is_applied}"));
        if !is_applied {
            for (file, contents) in DESK_FILES.iter().zip(self.old_files.last().unwrap()) {
                fs::write(self.fleet.path(file), contents).unwrap();
            }
            return;
        }
        let before = std::mem::replace(&mut self.inventory, inventory);
        self.retired.extend((before.key != self.inventory.key).then_some(before.key));
        self.inventory
            .revoked
            .difference(&before.revoked)
            .for_each(|&node| self.fleet.disguise(node, 10 + node));
        self.back_up();
    }

    fn disturb_a_node(&mut self) {
        let node = *self.members()[1..].choose(&mut self.rng).unwrap();
        let network = &mut self.fleet.network;
        if network[node].is_running() {
            network.crash(node);
            if self.rng.random() {
                return self.steps.push(format!("node {node} is away"));
            }
        }
        let [config, state, policy] = self.backups[&node].choose(&mut self.rng).unwrap().clone();
        let (host, fates) = (&mut network[node], [4, 3, 3].map(|it| self.rng.random_range(0..it)));
        host.config = config.filter(|_| fates[0] == 0).unwrap_or(host.config.clone());
        host.disk.file = [state, None, host.disk.file.take()][fates[1]].clone();
        host.disk.policy = [policy, None, host.disk.policy.take()][fates[2]].clone();
        // A client that has forgotten its exit is sealed only once it hears of one again.
        if node != 2 {
            host.lose_routes();
        }
        network.start(node);
        self.steps.push(format!("node {node} starts with files {fates:?}"));
    }

    fn check(&mut self, seed: u64) {
        let story = format!("seed {seed}:\n{}", self.steps.join("\n"));
        let informed = self.informed();
        for _ in 0..80 {
            self.fleet.network.run_for(Span::millis(100));
            assert!(self.fleet.network[2].guards("0.0.0.0/0"), "the client is unsealed; {story}");
            for &node in &informed {
                let Answer::Routes(routes) = self.fleet.network.ask(node, Request::Routes) else {
                    panic!("refused")
                };
                let is_admitted = routes.iter().any(|it| !it.next_hops.is_empty() && it.id > 10);
                assert!(!is_admitted, "node {node} reaches a stolen one; {story}");
            }
        }
        let forged = |key: &String| -> Policy {
            let mut thief = Fleet::new(1, &[], false);
            fs::copy(self.fleet.path(key), thief.path("a")).unwrap();
            thief.signing += "\nversion = 999";
            thief.write()
        };
        let (forged, version) = (Vec::from_iter(self.retired.iter().map(forged)), self.fleet.version(1));
        for node in informed {
            assert_eq!(self.fleet.version(node), version, "{story}");
            for policy in &forged {
                let why = self.fleet.hand_over(node, policy).err().unwrap_or_default();
                assert!(why.starts_with("it is signed by"), "node {node} trusts a retired key; {story}");
            }
            for revoked in self.inventory.revoked.iter().map(|&it| network_of(it)) {
                assert!(self.fleet.network[node].guards(&revoked), "node {node} leaks {revoked}; {story}");
            }
            assert_eq!(
                self.fleet.network.server_of(1, &format!("10.{node}.0.1")),
                node,
                "a network is cut off; {story}"
            );
        }
    }
}

#[test]
fn no_accident_unguards_readmits_or_cuts_off() {
    try_accidents(1);
}

#[test]
fn nor_does_any_in_a_fleet_with_a_directory() {
    try_accidents(2);
}

fn try_accidents(format: u8) {
    let first = 100 * std::env::var("NEAP_SEED").map_or(0, |it| it.parse::<u64>().unwrap());
    for seed in first..first + 8 {
        let mut trial = Trial::new(seed, format);
        for _ in 0..20 {
            if trial.rng.random_bool(0.6) {
                trial.change_the_policy()
            } else {
                trial.disturb_a_node()
            }
            trial.check(seed);
        }
        assert!(trial.old_inventories.len() > 1, "no edit was applied with seed {seed}");
    }
}
