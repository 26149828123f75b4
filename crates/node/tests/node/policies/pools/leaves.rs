//! A member finds the policy, and waits for it, as a leaf of the inventory does.

use neap_core::Span;

use super::{FAR, Fleet, IN_AN_HOUR};
use crate::network::length;

#[test]
fn a_member_that_was_off_while_its_gateways_were_rekeyed_finds_the_policy_at_another_node() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    let id = fleet.join(4);
    fleet.network.stop(4);
    for gateway in [1, 2] {
        fleet.rotate(gateway, 90 + gateway as u8);
        fleet.network.reload(gateway);
        assert!(fleet.apply_on(FAR, "--force").applied);
    }
    fleet.network.run_for(Span::secs(60));
    fleet.network.start(4);
    fleet.until_attached(4);
    assert_eq!(fleet.id(4), id);
}

#[test]
fn a_corrected_endpoint_reaches_a_member_that_has_only_its_seeds_left() {
    for restarts in [false, true] {
        let mut fleet = Fleet::pooled(3, "size = 1");
        fleet.join(4);
        fleet.set_cut(4, FAR, true);
        let right = fleet.inventory.clone();
        fleet.inventory = right.replace("'192.0.2.1'", "'192.0.2.5'").replace("'192.0.2.2'", "'192.0.2.6'");
        let wrong = fleet.write();
        fleet.hand_over(4, &wrong).unwrap();
        fleet.network.run_for(Span::secs(5));
        if restarts {
            fleet.network.stop(4);
            fleet.network.start(4);
        }
        fleet.inventory = right;
        assert!(fleet.apply_on(1, "--force").applied);
        let has_it = |it: &crate::network::Network| it.status(4).policy.unwrap().version > wrong.version;
        fleet.network.until("it has the correction", |it| it[4].is_running() && has_it(it));
        fleet.until_traffic_flows(4, FAR);
    }
}

#[test]
fn a_member_that_starts_admits_no_revoked_gateway_though_the_other_is_slower() {
    let mut fleet = Fleet::pooled(2, "size = 2");
    let (id, _) = (fleet.join(4), fleet.join(5));
    fleet.network.converge();
    // So the revoked gateway has a peer that knows no better, and admits others at once.
    [2, FAR].into_iter().for_each(|node| fleet.set_cut(5, node, true));
    let stream = fleet.stream(1, 4);
    fleet.network.stop(4);
    fleet.network.run_for(Span::secs(12));
    fleet.set(1, "revoked = true");
    assert!(fleet.apply_on(FAR, "--force").applied);
    let before = fleet.arrived(&[stream]);
    fleet.network.wire(2, 4).delay = Span::millis(150);
    fleet.network.start(4);
    fleet.network.until("it has another id", |it| it[4].seat().is_some_and(|it| it.id.0 != id));
    fleet.until_traffic_flows(4, FAR);
    assert_eq!(fleet.arrived(&[stream]), before);
}

#[test]
fn a_member_that_is_named_like_a_tunnel_of_its_gateways_gets_its_own() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    fleet.inventory = fleet.inventory.replace("b = 'node3'\n", "b = 'node3'\nname = 'x'\n");
    fleet.applied("");
    fleet.try_join(4, "node3-x", &fleet.token(1, IN_AN_HOUR)).unwrap();
    fleet.network.until("it has both gateways", |it| it.status(4).peers_up == 2);
    fleet.until_traffic_flows(4, FAR);
}

#[test]
fn a_member_gets_its_first_policy_over_paths_that_drop_large_datagrams() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    fleet.inflate(100);
    fleet.applied("");
    [1, 2].into_iter().for_each(|gateway| fleet.network.wire(gateway, 4).drop_if(|it| length(it) > 1000));
    fleet.join(4);
    fleet.until_traffic_flows(4, FAR);
}
