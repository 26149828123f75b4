//! The runbooks of the manual, step by step, with the files that `neap fleet` writes.

use std::fs;

use neap_api::control::flows::Sender;
use neap_api::control::{Answer, Request};
use neap_cli::tables;
use neap_config::fleet;
use neap_config::keys::PrivateKey;
use neap_core::Span;

use super::Fleet;

const TRIANGLE: [(usize, usize); 3] = [(1, 2), (1, 3), (2, 3)];
const LAN: &str = "config.announce = ['10.1.0.0/24']";

/// A fleet that may have no policy.
struct Operator {
    fleet: Fleet,
    has_policy: bool,
}

impl Operator {
    /// Three hosts, of which the inventory lists the first so many. Those run.
    fn new(has_policy: bool, listed: usize) -> Self {
        let mut it = Self { fleet: Fleet { format: None, ..Fleet::new(3, &TRIANGLE, true) }, has_policy };
        it.list(listed);
        it.copy_files();
        (1..=listed).for_each(|node| it.fleet.network.start(node));
        it.roll_out("");
        it.fleet.network.converge();
        it
    }

    fn list(&mut self, nodes: usize) {
        let tunnels = Vec::from_iter(TRIANGLE.into_iter().filter(|it| it.1 <= nodes));
        self.fleet.inventory = Fleet::new(nodes, &tunnels, true).inventory;
        self.fleet.set(3, LAN);
    }

    fn copy_files(&mut self) {
        let fleet = &mut self.fleet;
        let policy = if self.has_policy { format!("[policy]\n{}", fleet.signing) } else { String::new() };
        fs::write(fleet.path("fleet.toml"), fleet.inventory.clone() + &policy).unwrap();
        fleet::plan(&fleet.path("fleet.toml"), &fleet.path("out"), &mut Vec::new())
            .unwrap()
            .carry_out()
            .unwrap();
        for node in 1..=3 {
            let Ok(text) = fs::read_to_string(fleet.path(&format!("out/node{node}.toml"))) else { continue };
            fleet.network[node].config = text;
            if fleet.network[node].is_running() {
                fleet.network.reload(node);
            }
        }
    }

    #[track_caller]
    fn roll_out(&mut self, options: &str) {
        self.copy_files();
        if self.has_policy {
            let report = self.fleet.apply_on(1, options);
            assert!(report.applied, "{:?}", report.error);
        }
        self.fleet.network.run_for(Span::secs(5));
    }

    /// Checks what the alerts on a node's state rest on.
    #[track_caller]
    fn assert_no_alert(&mut self, nodes: usize) {
        self.fleet.network.run_for(Span::secs(70));
        for node in 1..=nodes {
            let it = self.fleet.network.status(node);
            assert_eq!(
                (it.reachable, it.peers_up, it.peers),
                (nodes - 1, nodes - 1, nodes - 1),
                "node {node}"
            );
            assert_eq!((it.lost_destinations, it.conflicts.refused), (0, 0), "node {node}");
            assert!(!it.drained && it.suspended.is_empty() && it.tenants.differing_nodes.is_empty());
            let newest = self.fleet.network.status(1).policy.map(|it| (it.version, true));
            assert_eq!(it.policy.map(|it| (it.version, it.stored && !it.untrusted)), newest);
        }
    }

    fn forget(&mut self, node: usize, what: &str) -> String {
        let answer = self.fleet.network.ask(node, Request::Forget { node: what.into() });
        let Answer::Forgotten(forgotten) = answer else { panic!("refused") };
        serde_json::to_string(&forgotten).unwrap()
    }

    fn rebuild_node_3(&mut self) {
        self.fleet.network.crash(3);
        self.list(3);
        let (fleet, key) = (&mut self.fleet, PrivateKey::new([99; 32]));
        let stolen = std::mem::replace(&mut fleet.network[3].key, key.clone()).public.to_string();
        (fleet.network[3].disk.file, fleet.network[3].disk.policy) = (None, None);
        fleet.inventory = fleet.inventory.replace(&stolen, &key.public.to_string());
        if self.has_policy {
            fleet.inventory = fleet.inventory.replace("id = 3", "id = 9");
            fleet.signing += &format!("\nrevoked_ids = [3]\nrevoked_keys = ['{stolen}']");
        }
        self.roll_out("");
        self.fleet.network.start(3);
    }

    /// Sends from node 1 to node 3 and its network for a while.
    fn use_node_3(&mut self) {
        let network = &mut self.fleet.network;
        let streams = [network.stream(1, 3, 100), network.stream_to(1, 3, "10.1.0.7")];
        network.run_for(Span::secs(10));
        assert_eq!(network.lost(&streams), 0);
        network[streams[0]].next = neap_core::Time::NEVER;
    }
}

#[test]
fn add_a_site() {
    for has_policy in [false, true] {
        let mut it = Operator::new(has_policy, 2);
        it.list(3);
        it.fleet.set(3, "drained = true");
        it.roll_out("");
        it.fleet.network.start(3);
        it.fleet.network.converge();
        it.fleet.unset("drained = true");
        it.roll_out("");
        it.use_node_3();
        it.assert_no_alert(3);
    }
}

#[test]
fn retire_a_node() {
    for has_policy in [false, true] {
        let mut it = Operator::new(has_policy, 3);
        it.use_node_3();
        it.fleet.network.neap(3, "drain --connections 600");
        it.fleet.network.stop(3);
        it.list(2);
        it.roll_out("");
        for node in 1..=2 {
            assert!(it.fleet.network[node].guards("10.1.0.0/24"));
            it.forget(node, "node3");
            assert!(!it.fleet.network[node].guards("10.1.0.0/24"));
        }
        it.assert_no_alert(2);
    }
}

#[test]
fn a_node_that_the_policy_removes_is_not_missed_even_by_one_that_was_away() {
    for (is_away, has_lan) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut it = Operator::new(true, 3);
        it.use_node_3();
        if !has_lan {
            it.fleet.inventory.insert_str(0, "ranges = ['10.0.0.0/8', 'fd00::/8']\n");
        }
        let ranges = it.fleet.inventory.split("networks").next().unwrap().to_owned();
        it.fleet.network.stop(3);
        it.fleet.network.run_for(Span::secs(15));
        assert_eq!(it.fleet.network.status(1).lost_destinations, 1);
        is_away.then(|| it.fleet.network.stop(1));
        it.list(2);
        it.fleet.inventory.insert_str(0, &ranges);
        assert!(it.fleet.apply_on(2, "--force").applied);
        is_away.then(|| it.fleet.network.start(1));
        it.assert_no_alert(2);
        for node in 1..=2 {
            let Answer::Routes(routes) = it.fleet.network.ask(node, Request::Routes) else {
                panic!("refused")
            };
            assert_eq!(routes.len(), 1);
            let kept = it.fleet.network[node].disk.read().nodes.remove("3").map(|it| it.prefixes);
            assert_eq!(kept, has_lan.then(|| vec!["10.1.0.0/24".parse().unwrap()]));
        }
        assert!(!has_lan || it.fleet.network[1].guards("10.1.0.0/24"));
        it.forget(2, "node3");
    }
}

#[test]
fn forget_names_a_network_that_stays_refused() {
    let mut it = Operator::new(true, 3);
    it.fleet.network.stop(3);
    it.fleet.network.run_for(Span::secs(15));
    assert!(it.forget(1, "node3").contains(r#""listed":["10.1.0.0/24""#));
    assert!(it.fleet.network[1].guards("10.1.0.0/24"));
}

#[test]
fn a_stolen_key() {
    for has_policy in [false, true] {
        let mut it = Operator::new(has_policy, 3);
        it.use_node_3();
        match has_policy {
            true => it.fleet.set(3, "revoked = true"),
            false => it.list(2),
        }
        if has_policy {
            it.fleet.refused("");
            it.fleet.applied("--force");
        }
        it.roll_out("");
        it.fleet.network.run_for(Span::secs(15));
        assert_eq!(it.fleet.network.status(3).peers_up, 0);

        it.rebuild_node_3();
        it.assert_no_alert(3);
        assert!(it.fleet.network.why(1, "node3").is_some());
        it.fleet.network.neap(3, "drain");
    }
}

#[test]
fn two_customers() {
    for has_policy in [false, true] {
        let mut it = Operator::new(has_policy, 2);
        for number in 1..=2 {
            it.fleet.set(number, &format!("config.announce = ['10.1.{number}.0/24', '10.2.{number}.0/24']"));
            it.fleet.inventory +=
                &format!("[[tenant]]\nname = 't{number}'\nprefixes = ['10.{number}.0.0/16']\n");
        }
        it.roll_out("");
        let network = &mut it.fleet.network;
        let [within, across] = ["10.1.2.2", "10.2.2.2"].map(|to| network.stream_to(1, 2, to));
        [within, across].into_iter().for_each(|it| network[it].source = [10, 1, 1, 2].into());
        let sender = Sender { from: Some("10.1.1.2".into()), protocol: None };
        let answer = network.ask(1, Request::Why { destination: "10.2.2.2".into(), local: true, sender });
        assert!(matches!(answer, Answer::Explained(why) if tables::why(&why).contains("refuse")));
        assert_eq!((network.lost(&[within]), network[across].arrived.len()), (0, 0));
        it.assert_no_alert(2);
    }
}

#[test]
fn a_revoked_node_that_was_in_use_counts_as_lost_until_it_is_replaced_or_forgotten() {
    let mut it = Operator::new(true, 3);
    it.use_node_3();
    it.fleet.set(3, "revoked = true");
    it.roll_out("--force");
    it.fleet.network.run_for(Span::secs(70));
    assert_eq!(it.fleet.network.status(1).lost_destinations, 1);
    it.forget(1, "node3");
    it.fleet.network.run_for(Span::secs(5));
    assert_eq!(it.fleet.network.status(1).lost_destinations, 0);
}

#[test]
fn it_counts_as_lost_for_as_long_as_traffic_goes_to_its_former_address() {
    let mut it = Operator::new(true, 3);
    let stream = it.fleet.network.stream(1, 3, 100);
    it.use_node_3();
    it.fleet.set(3, "revoked = true");
    it.roll_out("--force");
    it.rebuild_node_3();
    it.fleet.network.run_for(Span::secs(30));
    assert!(it.fleet.network[stream].errors > 1000);
    assert_eq!(it.fleet.network.status(1).lost_destinations, 1);
    it.fleet.network[stream].next = neap_core::Time::NEVER;
    it.fleet.network.run_for(Span::secs(30));
    assert_eq!(it.fleet.network.status(1).lost_destinations, 0);
}
