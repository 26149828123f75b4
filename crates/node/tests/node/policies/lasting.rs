//! Revocations and retired keys outlast edits of the inventory, and old or missing files.

use std::cell::Cell;
use std::fs;

use neap_api::control::Request;
use neap_cli::apply::Reason;
use neap_config::keys::PrivateKey;
use neap_core::Span;
use neap_core::wire::PolicyFrame;

use super::Fleet;

const LAN: &str = "config.announce = ['10.1.0.0/24']";

#[test]
fn a_restored_state_beside_a_newer_policy_guards_the_revoked_networks() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    (1..=2).for_each(|node| fleet.network.start(node));
    fleet.network.converge();
    fleet.lacking("");
    fleet.network.stop(2);
    fleet.set(3, &format!("revoked = true\n{LAN}"));
    fleet.network[2].disk.policy = Some(fleet.write().text());
    fleet.network.start(2);
    assert!(fleet.network[2].guards("10.1.0.0/24"));
}

#[test]
fn a_revoked_network_is_guarded_once_the_host_accepts_it() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    fleet.network.configure(2, "protect = ['10.1.0.0/24']");
    fleet.network.start_all();
    fleet.set(3, &format!("revoked = true\n{LAN}"));
    fleet.applied("--force");
    assert!(!fleet.network[2].guards("10.1.0.0/24"));
    fleet.network[2].config = fleet.network[2].config.replace("'10.1.0.0/24'", "");
    fleet.network.reload(2);
    fleet.network.run_for(Span::secs(1));
    assert!(fleet.network[2].guards("10.1.0.0/24"));
    fleet.network.ask(2, Request::Forget { node: "10.1.0.0/24".into() });
    fleet.network.restart(2);
    assert!(!fleet.network[2].guards("10.1.0.0/24") && fleet.network[2].guards("10.9.0.3/32"));
}

#[test]
fn a_revoked_nodes_networks_outlast_its_announce_line() {
    for is_one_edit in [false, true] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
        fleet.set(3, LAN);
        fleet.applied("");
        fleet.set(3, "revoked = true");
        if !is_one_edit {
            fleet.applied("--force");
        }
        fleet.unset(LAN);
        assert!(fleet.write().revoked_prefixes.values().flatten().any(|it| it.to_string() == "10.1.0.0/24"));
        assert_eq!(fleet.write(), fleet.write());
        fs::remove_file(fleet.path("out/fleet.policy")).unwrap();
        fleet.signing += "\nversion = 9";
        assert!(fleet.refused("").contains("forgets that revoked nodes had 10.1.0.0/24"));
    }
}

#[test]
fn a_lost_key_is_retired_whichever_files_were_lost_with_it() {
    for lost in [&["fleet.toml.ids"][..], &["fleet.toml.ids", "out/fleet.policy"]] {
        let mut fleet = Fleet::new(2, &[(1, 2)], false);
        let spare = format!("policy_keys = ['{}', ", fleet.signer("b"));
        (1..=2).for_each(|it| {
            fleet.network[it].config = fleet.network[it].config.replace("policy_keys = [", &spare)
        });
        fleet.network.start_all();
        fleet.applied("");
        let mut thief = Fleet::new(2, &[], false);
        fs::copy(fleet.path("a"), thief.path("a")).unwrap();
        thief.signing += "\nversion = 99";
        lost.iter().for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
        fleet.signing = format!("key = 'b'\nlost_key = '{}'\nversion = 2", fleet.signer("a"));
        fleet.applied("");
        assert!(fleet.hand_over(2, &thief.write()).unwrap_err().contains("has been replaced"));

        // The line about the lost key is tidied away, and the files are lost again.
        lost.iter().for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
        fleet.signing = "key = 'b'\nversion = 3".into();
        assert_eq!(fleet.apply_on(1, "--force --reinstate").ok, lost.len() == 1);
        assert!(fleet.hand_over(2, &thief.write()).unwrap_err().contains("has been replaced"));
    }
}

#[test]
fn a_node_that_slept_through_a_new_key_catches_up_though_the_ids_file_was_lost() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    fleet.network.stop(3);
    fleet.signer("b");
    fleet.signing = "key = 'b'\nformer_key = 'a'".into();
    fleet.lacking("");
    fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
    fleet.signing = "key = 'b'\nversion = 3".into();
    fleet.lacking("");
    fleet.network.start(3);
    fleet.until_version(3, 3);
}

#[test]
fn an_old_file_gives_a_retired_key_no_power() {
    let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
    let first = fleet.write();
    let mut thief = Fleet::new(3, &[], false);
    fs::copy(fleet.path("a"), thief.path("a")).unwrap();
    thief.signing += "\nversion = 99";
    fleet.signing = format!("key = 'b'\nlost_key = '{}'", fleet.signer("a"));
    fleet.set(3, "revoked = true");
    for node in [1, 2] {
        fleet.trust(node, Some("b"));
        fleet.network.reload(node);
    }
    fleet.applied("--force");
    fleet.trust(1, Some("a"));
    fleet.network.restart(1);
    let later = thief.write();
    thief.signing += &format!("\nlost_key = '{}'", fleet.signer("b"));
    for policy in [first, later, thief.write()] {
        assert!(fleet.hand_over(1, &policy).is_err(), "{policy:?} is taken");
    }
    fleet.network.run_for(Span::secs(10));
    assert_eq!([2, 3].map(|node| fleet.network.status(node).peers_up), [1, 0]);
}

#[test]
fn a_revoked_node_stays_out_though_the_same_edit_removes_its_tunnels() {
    for is_encrypted in [false, true] {
        let losses: [&[&str]; 3] = [&[], &["fleet.toml.ids"], &["out/node2.toml"]];
        for lost in losses {
            for stays_listed in [false, true] {
                let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], is_encrypted);
                lost.iter().for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
                fleet.inventory = Fleet::new(2, &[(1, 2)], is_encrypted).inventory;
                match stays_listed {
                    true => fleet.inventory += "[[node]]\nname = 'node3'\nid = 3\nrevoked = true\n",
                    false => fleet.signing += "\nrevoked_ids = [3]",
                }
                fleet.applied("--force");
                assert_eq!(fleet.write().version, 2);
                fleet.disguise(3, 9);
                fleet.network.run_for(Span::secs(15));
                assert_eq!(fleet.network.status(3).peers_up, 0, "{is_encrypted} {lost:?} {stays_listed}");
            }
        }
    }
}

#[test]
fn no_revocation_is_written_if_the_nodes_key_was_lost_with_the_files() {
    for lost in ["out/node2.toml", "out"] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
        fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
        fs::rename(fleet.path(lost), fleet.path("lost")).unwrap();
        fleet.inventory = Fleet::new(2, &[(1, 2)], true).inventory;
        fleet.signing += "\nversion = 2\nrevoked_ids = [3]";
        let error = fleet.plan().err().expect("the revocation leaves the key valid");
        assert!(error.contains("id 3") && error.contains("revoked_keys"), "{error}");
        fleet.signing += &format!("\nrevoked_keys = ['{}']", fleet.network[3].key.public);
        fleet.applied("--force");
        fleet.disguise(3, 9);
        fleet.network.run_for(Span::secs(15));
        assert_eq!(fleet.network.status(3).peers_up, 0);
    }
}

#[test]
fn a_node_that_does_not_take_the_revocation_leads_no_stolen_one_back_and_rejoins_once_it_does() {
    // A node that refuses the policy ends the tunnel itself. One that never gets it is given 10 s.
    for (key, is_deaf, within) in [("typo", false, 2), ("a", true, 11)] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], !is_deaf);
        fleet.trust(2, Some(key));
        fleet.network.reload(2);
        fleet.network.wire(1, 2).drop_if(move |it| is_deaf && PolicyFrame::decode(&it.bytes).is_some());
        fleet.set(3, "revoked = true");
        assert_eq!(fleet.refused("").contains("other revocations: node2"), !is_deaf);
        fleet.hand_over(1, &fleet.write()).unwrap();
        fleet.network.run_for(Span::secs(within));
        fleet.disguise(3, 9);
        for _ in 0..90 {
            assert_eq!(fleet.network.status(1).reachable, 0);
            fleet.network.run_for(Span::secs(1));
        }
        assert_eq!(fleet.lacking(""), [(2, Reason::Refused)]);
        fleet.set_cut(1, 2, false);
        fleet.trust(2, Some("a"));
        fleet.network.reload(2);
        fleet.network.run_for(Span::secs(if is_deaf { 70 } else { 5 }));
        assert_eq!([1, 3].map(|node| fleet.network.status(node).reachable), [1, 0]);
    }
}

#[test]
fn lifting_the_last_revocation_with_a_key_that_a_node_does_not_trust_must_be_meant() {
    let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
    fleet.set(3, "revoked = true");
    fleet.applied("--force");
    fleet.trust(2, Some("typo"));
    fleet.network.reload(2);
    fleet.unset("revoked = true");
    assert!(fleet.refused("--reinstate").contains("other revocations: node2"));
}

#[test]
fn a_revocation_that_takes_long_to_cross_a_tunnel_does_not_end_it() {
    let mut fleet = Fleet::running(2, &[(1, 2)], false);
    fleet.inflate(6000);
    let pieces = Cell::new(0);
    fleet.network.wire(1, 2).drop_if(move |it| {
        matches!(PolicyFrame::decode(&it.bytes), Some(PolicyFrame::Piece { .. }))
            && pieces.replace(pieces.get() + 1) % 8 != 0
    });
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(12));
    assert_eq!(fleet.version(2), 1);
    fleet.network.run_for(Span::secs(60));
    assert_eq!((fleet.version(2), fleet.network.peer(1, "to2").downs), (2, 0));
}

#[test]
fn nor_does_it_end_the_tunnel_to_a_second_hub_that_is_not_asked_for_it() {
    let mut fleet = Fleet::running(3, &[(1, 3), (2, 3)], false);
    fleet.network.wire(1, 3).delay = Span::millis(600);
    fleet.network.run_for(Span::secs(20));
    fleet.inflate(25_000);
    let policy = fleet.write();
    fleet.hand_over(1, &policy).unwrap();
    fleet.network.run_for(Span::secs(1));
    fleet.hand_over(2, &policy).unwrap();
    fleet.network.run_for(Span::secs(11));
    assert_eq!(fleet.version(3), 1);
    fleet.until_version(3, 2);
    assert_eq!(fleet.network.peer(2, "to3").downs, 0);
}

/// A node of 0.4.0 that refuses a policy asks for it again and again.
#[test]
fn a_node_that_only_repeats_its_requests_gains_no_time() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
    fleet
        .network
        .wire(1, 2)
        .drop_if(|it| matches!(PolicyFrame::decode(&it.bytes), Some(PolicyFrame::Piece { .. })));
    fleet.set(3, "revoked = true");
    fleet.hand_over(1, &fleet.write()).unwrap();
    fleet.network.run_for(Span::secs(11));
    assert_eq!(fleet.network.status(1).peers_up, 0);
}

#[test]
fn a_fresh_key_is_told_to_name_the_one_that_it_replaces() {
    let mut fleet = Fleet::running(2, &[(1, 2)], false);
    ["fleet.toml.ids", "out/fleet.policy"].iter().for_each(|it| fs::remove_file(fleet.path(it)).unwrap());
    for node in [1, 2] {
        fleet.trust(node, Some("b"));
        fleet.network.reload(node);
    }
    fleet.signing = "key = 'b'\n".into();
    let remedy = format!("lost_key = \"{}\"", fleet.signer("a"));
    assert!(fleet.refused("--force").contains(&remedy));
    fleet.signing += &remedy;
    fleet.applied("");
}

/// The edit that revokes node 3 deletes it, and the files that told of its tunnel are `lost`. That tunnel has a name of its
/// own. The others have one too if they `are_unusual`.
fn with_a_lost_tunnel(lost: &[&str], are_unusual: bool) -> Fleet {
    let line = "interface = 'to{id}'\n";
    let with_own_names =
        |inventory: &str| inventory.replace(line, "").replace("[[tunnel]]\n", &format!("[[tunnel]]\n{line}"));
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], false);
    fleet.inventory = with_own_names(&fleet.inventory);
    fleet.network.start_all();
    fleet.applied("");
    lost.iter().for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
    let rest = Fleet::new(2, &[(1, 2)], false).inventory;
    fleet.inventory = if are_unusual { with_own_names(&rest) } else { rest.replace(line, "") };
    fleet.signing += "\nrevoked_ids = [3]";
    fleet
}

fn stays_out(mut fleet: Fleet) -> bool {
    fleet.applied("--force");
    fleet.disguise(3, 9);
    fleet.network.run_for(Span::secs(15));
    [1, 3].map(|node| fleet.network.status(node).peers_up) == [1, 0]
}

const ALL_FILES: [&str; 3] = ["fleet.toml.ids", "out/node1.toml", "out/node2.toml"];

#[test]
fn no_tunnel_is_guessed_at_in_a_fleet_that_has_unusual_names() {
    assert!(stays_out(with_a_lost_tunnel(&ALL_FILES[1..], true)));
    let error = with_a_lost_tunnel(&ALL_FILES, true).plan().err().unwrap();
    assert!(error.contains("which tunnels the revoked id 3 had"), "{error}");
}

#[test]
fn no_revocation_is_written_if_the_nodes_tunnels_were_lost_with_the_files() {
    for (lost, has_policy) in [("out/node1.toml", true), ("out/node2.toml", true), ("out", false)] {
        let mut fleet = Fleet::running(3, &[(1, 2), (1, 3), (2, 3)], false);
        let (whole, signing) = (fleet.inventory.clone(), fleet.signing.clone() + "\nversion = 2");
        fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
        fs::rename(fleet.path(lost), fleet.path("lost")).unwrap();
        fleet.inventory = Fleet::new(2, &[(1, 2)], false).inventory;
        fleet.signing += if has_policy { "\nrevoked_ids = [3]" } else { "\nversion = 2\nrevoked_ids = [3]" };
        let error = fleet.plan().err().expect("the revocation may leave a tunnel open");
        assert!(error.contains("which tunnels the revoked id 3 had"), "{error}");
        (fleet.inventory, fleet.signing) = (whole, signing);
        fleet.set(3, "revoked = true");
        assert!(stays_out(fleet), "{lost}");
    }
}

#[test]
fn nor_if_the_fleets_only_unusual_name_was_among_them() {
    assert!(stays_out(with_a_lost_tunnel(&ALL_FILES[1..], false)));
    let error = with_a_lost_tunnel(&ALL_FILES, false).plan().err().expect("it leaves the tunnel open");
    assert!(error.contains("which tunnels the revoked id 3 had"), "{error}");
}

#[test]
fn an_old_revocation_needs_only_the_ids_file_or_only_the_policy() {
    let mut fleet = with_a_lost_tunnel(&[], false);
    fleet.signing += "\nversion = 2";
    for lost in ["fleet.toml.ids", "out/fleet.policy"] {
        fleet.write();
        ALL_FILES[1..].iter().chain([&lost]).for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
    }
    assert_eq!(fleet.write().revoked_ids.len(), 1);
}

#[test]
fn a_node_that_is_rebuilt_under_a_new_id_must_not_keep_its_key() {
    for is_one_edit in [true, false] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
        fleet.inventory = fleet.inventory.replace("id = 3", "id = 9");
        if !is_one_edit {
            fleet.write();
        }
        fleet.signing += "\nrevoked_ids = [3]";
        let error = fleet.plan().err().expect("the stolen key stays valid");
        assert!(error.contains("had the key that node3 has"), "{error}");
    }
}

#[test]
fn its_old_key_is_revoked_though_the_ids_file_was_lost() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
    fs::remove_file(fleet.path("out/node3.toml")).unwrap();
    let [stolen, fresh] = [&fleet.network[3].key, &PrivateKey::new([99; 32])].map(|it| it.public.to_string());
    fleet.inventory = fleet.inventory.replace("id = 3", "id = 9").replace(&stolen, &fresh);
    fleet.signing += "\nrevoked_ids = [3]";
    assert_eq!(Vec::from_iter(fleet.write().revoked_keys.iter().map(ToString::to_string)), [stolen]);
}

#[test]
fn the_policy_alone_keeps_the_nodes_ids() {
    let mut fleet = Fleet::new(4, &[(1, 2), (1, 3), (1, 4)], true);
    fleet.inventory = fleet.inventory.replace("id = 2\n", "id = 7\n");
    fleet.write();
    fleet.inventory =
        String::from_iter(fleet.inventory.split_inclusive('\n').filter(|it| !it.starts_with("id =")));
    fleet.set(3, "revoked = true");
    // The second time, the policy lists node 3 only as revoked.
    for _ in 0..2 {
        fs::remove_file(fleet.path("fleet.toml.ids")).unwrap();
        (1..=4).for_each(|node| _ = fs::remove_file(fleet.path(&format!("out/node{node}.toml"))));
        let policy = fleet.write();
        let ids = Vec::from_iter(policy.nodes.iter().map(|(id, it)| (id.0, &*it.name)));
        assert_eq!(ids, [(1, "node1"), (4, "node4"), (7, "node2")]);
        assert_eq!(Vec::from_iter(policy.revoked_ids.keys().map(|it| it.0)), [3]);
    }
}

#[test]
fn an_ids_file_that_is_older_than_the_policy_renumbers_no_node() {
    let mut fleet = Fleet::new(2, &[(1, 2)], true);
    fleet.write();
    let old = fs::read(fleet.path("fleet.toml.ids")).unwrap();
    fleet.inventory = fleet.inventory.replace("id = 2\n", "id = 7\n");
    fleet.write();
    fleet.unset("id = 7\n");
    fs::write(fleet.path("fleet.toml.ids"), old).unwrap();
    fs::remove_file(fleet.path("out/node2.toml")).unwrap();
    let error = fleet.plan().err().expect("node 2 gets its former id");
    assert!(error.contains("has the id 7 in --out and 2 in the ids file"), "{error}");
}

#[test]
fn a_node_that_is_renamed_as_it_is_revoked_gets_no_new_id() {
    for lost in [&[][..], &["fleet.toml.ids"], &["out/fleet.policy"]] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
        lost.iter().for_each(|file| fs::remove_file(fleet.path(file)).unwrap());
        fleet.inventory = fleet.inventory.replace("node3", "stolen").replace("id = 3\n", "revoked = true\n");
        fleet.signing += "\nversion = 2";
        let error = fleet.plan().err().expect("an id that no node has is revoked");
        assert!(error.contains("give it the `id` that it had"), "{error}");
        fleet.set(3, "id = 3");
        assert!(stays_out(fleet), "{lost:?}");
    }
}

#[test]
fn one_that_keeps_its_name_needs_no_id_whichever_file_is_lost() {
    for lost in ["fleet.toml.ids", "out/fleet.policy"] {
        let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], false);
        fs::remove_file(fleet.path(lost)).unwrap();
        fleet.inventory = fleet.inventory.replace("id = 3\n", "revoked = true\n");
        fleet.signing += "\nversion = 2";
        assert!(stays_out(fleet), "{lost}");
    }
}

#[test]
fn a_rebuilt_node_must_not_keep_its_key_beside_a_revoked_entry_either() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fleet.inventory = fleet.inventory.replace("id = 3", "id = 9");
    fleet.inventory += "[[node]]\nname = 'stolen'\nid = 3\nrevoked = true\n";
    let error = fleet.plan().err().expect("the stolen key stays valid");
    assert!(error.contains("had the key that node3 has"), "{error}");
}
