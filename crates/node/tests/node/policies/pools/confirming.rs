//! What `neap join`, `leave` and `apply` confirm about members is true, and stays so.

use neap_api::control::{Answer, Request};
use neap_cli::apply::Reason;
use neap_core::Span;
use neap_pool::Refusal;

use super::{FAR, Fleet, IN_AN_HOUR};

#[test]
fn a_gateway_that_is_killed_as_it_confirms_a_seat_gives_that_to_no_other() {
    let mut fleet = Fleet::pooled(2, "size = 1");
    fleet.network.crash(2);
    fleet.network[1].disk.delay = Some(Span::millis(300));
    fleet.begin_join(4, "first", &fleet.token(1, IN_AN_HOUR));
    fleet.network.until("it has a seat", |it| it[4].has_joined());
    [4, 1].into_iter().for_each(|host| fleet.network.crash(host));
    fleet.network.start(1);
    assert_eq!(fleet.try_join(5, "second", &fleet.token(1, IN_AN_HOUR)), Err(Refusal::Full));
}

#[test]
fn a_gateway_with_a_full_disk_confirms_no_seat_but_keeps_its_members_and_another_steps_in() {
    let mut fleet = Fleet::pooled(2, "size = 2");
    let first = fleet.join(4);
    [1, 2].into_iter().for_each(|gateway| fleet.network[gateway].disk.is_full = true);
    fleet.begin_join(5, "second", &fleet.token(1, IN_AN_HOUR));
    fleet.network.restart(4);
    fleet.network.run_for(Span::secs(10));
    assert_eq!((fleet.network[5].refusal(), fleet.id(4)), (Some(Refusal::Unsaved), first));
    // The next try has another key.
    fleet.network.crash(5);
    fleet.network.run_for(Span::secs(1));
    fleet.begin_join(5, "second", &fleet.token(1, IN_AN_HOUR));
    fleet.network[2].disk.is_full = false;
    fleet.until_attached(5);
    fleet.until_traffic_flows(5, FAR);
    assert_eq!(fleet.names(FAR).len(), 2);
}

#[test]
fn a_member_says_that_its_id_is_free_only_if_a_gateway_has_stored_that() {
    for is_cut in [true, false] {
        let mut fleet = Fleet::pooled(1, "size = 1");
        fleet.join(4);
        fleet.network.converge();
        for gateway in [1, 2] {
            fleet.set_cut(4, gateway, is_cut);
            fleet.network[gateway].disk.is_full = !is_cut;
        }
        assert!(matches!(fleet.network.ask(4, Request::Leave), Answer::Leaving(it) if !it.is_heard));
    }
}

#[test]
fn apply_names_a_silent_member_until_it_is_gone_even_on_a_node_that_has_forgotten_it() {
    let mut fleet = Fleet::pooled(1, "size = 1\ngone_after = '60s'");
    let id = fleet.join(4);
    fleet.network.converge();
    fleet.network.crash(4);
    fleet.network.run_for(Span::secs(12));
    fleet.network.restart(FAR);
    fleet.network.run_for(Span::secs(5));
    fleet.inflate(1);
    for node in [FAR, 1] {
        let lacking = fleet.apply_on(node, "--force").unconfirmed;
        let lacking = Vec::from_iter(lacking.iter().map(|it| (it.id, it.name.as_str(), it.reason)));
        assert_eq!(lacking, [(id, "server4", Reason::Unreachable)]);
    }
    fleet.network.run_for(Span::secs(45));
    assert_eq!(fleet.applied("").confirmed.len(), 3);
}

#[test]
fn apply_names_a_member_that_only_a_revoked_gateway_reaches_until_it_has_a_new_seat() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    let id = fleet.join(4);
    fleet.network.converge();
    [2, FAR].into_iter().for_each(|node| fleet.set_cut(4, node, true));
    fleet.network.run_for(Span::secs(5));
    fleet.set(1, "revoked = true");
    for _ in 0..2 {
        let lacking = fleet.apply_on(FAR, "--force").unconfirmed;
        assert_eq!(Vec::from_iter(lacking.iter().map(|it| it.id)), [id]);
    }
    fleet.set_cut(4, 2, false);
    fleet.network.until("it has another id", |it| it[4].seat().is_some_and(|it| it.id.0 != id));
    let report = fleet.apply_on(FAR, "");
    assert_eq!((report.error, report.confirmed.len()), (None, 3));
}

#[test]
fn a_new_node_with_a_members_name_needs_force_though_the_member_is_stopped() {
    let mut fleet = Fleet::pooled(2, "size = 1");
    fleet.try_join(4, "NODE5", &fleet.token(1, IN_AN_HOUR)).unwrap();
    fleet.network.stop(4);
    fleet.network.run_for(Span::secs(12));
    fleet.add_node(5);
    fleet.inventory =
        fleet.inventory.replace("id = 5\n", "id = 50\n") + "[[tunnel]]\na = 'node3'\nb = 'node5'\n";
    assert!(fleet.refused("").contains("the member NODE5 would be cut off"));
}

#[test]
fn a_removed_pool_comes_back_only_with_reinstate_unless_its_removal_was_never_applied() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    fleet.join(4);
    let whole = fleet.inventory.clone();
    fleet.inventory = whole.replace("name = 'web'", "name = 'other'");
    fleet.refused("");
    fleet.inventory.clone_from(&whole);
    fleet.applied("");

    fleet.inventory = whole.replace("name = 'web'", "name = 'third'");
    assert!(fleet.apply_on(1, "--force").applied);
    fleet.inventory = whole;
    assert!(fleet.refused("--force").contains("the pool web with its former members and tokens"));
    assert!(fleet.apply_on(1, "--reinstate").applied);
}
