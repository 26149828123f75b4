//! Each id, address and name has one holder, and one that runs never loses it to one that returns.

use neap_core::Span;
use neap_pool::Refusal;

use super::{FAR, Fleet, IN_AN_HOUR};

impl Fleet {
    fn stop_until_gone(&mut self, host: usize, gateway: usize) {
        let count = self.network.status(gateway).pools[0].members;
        self.network.stop(host);
        self.network.until("it is gone", |it| it.status(gateway).pools[0].members < count);
        self.network.run_for(Span::secs(3));
    }

    fn start_member(&mut self, host: usize) -> u16 {
        self.network.start(host);
        self.until_attached(host);
        self.id(host)
    }
}

#[test]
fn of_two_former_holders_the_first_to_return_gets_the_id_at_once_and_keeps_it() {
    let mut fleet = Fleet::pooled(3, "size = 2\ngone_after = '15s'");
    let id = fleet.join(4);
    fleet.join(6);
    fleet.stop_until_gone(4, 1);
    assert_eq!(fleet.join(5), id);
    fleet.stop_until_gone(5, 1);
    fleet.leave(6);
    let began = fleet.network.now;
    assert_eq!(fleet.start_member(4), id);
    fleet.until_traffic_flows(4, FAR);
    assert!(fleet.network.now - began < Span::secs(5));
    assert_ne!(fleet.start_member(5), id);
    fleet.network.run_for(Span::secs(10));
    assert_eq!(fleet.id(4), id);
}

#[test]
fn a_gateway_that_returns_revives_no_dead_member() {
    for is_paused in [false, true] {
        let mut fleet = Fleet::pooled(3, "size = 2\ngone_after = '20s'");
        let token = fleet.token(1, IN_AN_HOUR);
        fleet.try_join(4, "web", &token).unwrap();
        fleet.join(6);
        fleet.network.run_for(Span::secs(6));
        if is_paused {
            fleet.network[1].is_stalled = true
        } else {
            fleet.network.stop(1)
        }
        fleet.network.crash(6);
        fleet.network.crash(4);
        fleet.network.until("both are gone", |it| it.status(2).pools[0].members == 0);
        fleet.try_join(5, "web", &token).unwrap();
        fleet.until_traffic_flows(5, FAR);
        let stream = fleet.stream(FAR, 5);
        if is_paused {
            fleet.network[1].is_stalled = false
        } else {
            fleet.network.start(1)
        }
        fleet.network.run_for(Span::secs(8));
        assert_eq!([1, 2].map(|it| fleet.network.status(it).pools[0].members), [1, 1], "{is_paused}");
        assert_eq!((fleet.network.status(5).peers_up, fleet.network.lost(&[stream])), (2, 0), "{is_paused}");
    }
}

#[test]
fn a_gateway_that_has_missed_a_policy_takes_no_members_id() {
    let mut fleet = Fleet::pooled(2, "size = 1");
    fleet.join(4);
    fleet.network.stop(1);
    fleet.inventory = fleet.inventory.replace("size = 1", "size = 40");
    // The gateway is then called long before it has the policy.
    fleet.inflate(300);
    assert!(fleet.apply_on(2, "--force").applied);
    let id = fleet.join(5);
    assert!(id > 5);
    [2, FAR].into_iter().for_each(|node| fleet.set_cut(1, node, true));
    fleet.network.start(1);
    fleet.network.until("it has both gateways", |it| it[5].is_running() && it.status(5).peers_up == 2);
    assert_eq!(fleet.id(5), id);
}

#[test]
fn no_member_has_the_address_of_a_node() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    let id = fleet.join(4);
    fleet.set(FAR, &format!("config.addresses = ['10.9.0.{id}/32']"));
    assert!(fleet.refused("").contains("server4 would lose"));
    assert!(fleet.apply_on(1, "--force").applied);
    fleet.network.until("it has another id", |it| it[4].seat().is_some_and(|it| it.id.0 != id));
    fleet.until_traffic_flows(4, FAR);
}

#[test]
fn a_member_whose_gateway_was_revoked_returns_though_its_token_has_expired_and_the_other_has_restarted() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    let id = fleet.try_join(4, "web", &fleet.token(2, 1_800_001_020)).unwrap();
    fleet.network.run_for(Span::secs(20));
    fleet.network.stop(4);
    fleet.set(1, "revoked = true");
    assert!(fleet.apply_on(2, "--force").applied);
    fleet.network.crash(1);
    fleet.network.restart(2);
    fleet.network.run_for(Span::secs(4));
    assert_ne!(fleet.start_member(4), id);
}

#[test]
fn gateways_that_reach_each_other_keep_to_the_size_and_to_one_name_though_each_server_reaches_only_one() {
    for (pool, names, why) in
        [("size = 1", ["a", "b"], Refusal::Full), ("size = 2", ["a", "A"], Refusal::Name)]
    {
        let mut fleet = Fleet::pooled(2, pool);
        let token = fleet.token(1, IN_AN_HOUR);
        fleet.network.wire(1, 2).delay = Span::millis(30);
        fleet.network.run_for(Span::secs(2));
        for (host, name) in [4, 5].into_iter().zip(names) {
            fleet.set_cut(host, host - 3, true);
            fleet.begin_join(host, name, &token);
        }
        // The server that gateway 2 alone answers waits a second for the other, so this one must too.
        fleet.network[5].is_stalled = true;
        fleet.network.run_for(Span::secs(1));
        fleet.network[5].is_stalled = false;
        fleet.network.run_for(Span::secs(10));
        let refusals = Vec::from_iter([4, 5].into_iter().filter_map(|it| fleet.network[it].refusal()));
        assert_eq!(
            (refusals, [4, 5].iter().filter(|&&it| fleet.network[it].has_joined()).count()),
            (vec![why], 1)
        );
    }
}

#[test]
fn a_name_stays_taken_for_the_gateway_of_another_pool_that_has_restarted() {
    let mut fleet = Fleet::pooled(2, "size = 1");
    fleet.set(FAR, "site = 'nyc'");
    fleet.inventory += "[[site]]\nname = 'nyc'\n[[pool]]\nname = 'db'\nsite = 'nyc'\nsize = 1\n";
    fleet.applied("");
    fleet.join(4);
    fleet.network.stop(4);
    fleet.network.restart(FAR);
    assert_eq!(fleet.try_join(5, "server4", &fleet.token_of(1, 2, IN_AN_HOUR)), Err(Refusal::Name));
}

#[test]
fn servers_that_keep_joining_at_many_sites_hold_each_other_up_nowhere_and_share_no_name() {
    const SITES: usize = 12;
    let mut fleet = Fleet::on_hosts(2 * SITES, SITES, &Vec::from_iter((2..=SITES).map(|it| (1, it))));
    for site in 1..=SITES {
        fleet.set(site, &format!("site = 's{site}'"));
        fleet.inventory +=
            &format!("[[site]]\nname = 's{site}'\n[[pool]]\nname = 'p{site}'\nsite = 's{site}'\nsize = 15\n");
    }
    fleet.start_up(SITES);
    fleet.network.run_for(Span::secs(3));
    let (tokens, began) =
        (Vec::from_iter((0..SITES).map(|it| fleet.token_of(it, 1, IN_AN_HOUR))), fleet.network.now);
    let servers = SITES + 1..=2 * SITES;
    for round in 0..15 {
        for (number, host) in servers.clone().enumerate() {
            fleet.begin_join(host, &format!("server{round}-{}", number / 2), &tokens[number]);
        }
        let is_done = |it: &crate::network::Network, host: usize| {
            it[host].has_joined() || it[host].refusal() == Some(Refusal::Name)
        };
        fleet.network.until("all have an answer", |it| servers.clone().all(|host| is_done(it, host)));
        assert_eq!(servers.clone().filter(|&it| fleet.network[it].has_joined()).count(), SITES / 2);
    }
    assert!(fleet.network.now - began < Span::secs(30));
}
