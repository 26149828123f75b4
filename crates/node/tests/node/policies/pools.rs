//! Servers that join a pool by a token. Nodes 1 and 2 are its gateways, node 3 is at a far site, and the other hosts are servers.

mod confirming;
mod figures;
mod holders;
mod leaves;
mod seeded;

use std::collections::BTreeSet;

use jiff::Timestamp;
use neap_api::control::sla::Reason;
use neap_api::control::{Answer, Request};
use neap_config::fleet::Inviter;
use neap_config::keys::PrivateKey;
use neap_core::Span;
use neap_pool::{Bearings, Refusal, Seat, Token};

use super::Fleet;
use crate::network::StreamId;

const FAR: usize = 3;
/// The hosts' clocks show 1,800,001,000 s as a test begins.
const IN_AN_HOUR: i64 = 1_800_004_600;

impl Fleet {
    /// The fleet runs, and no server has joined yet. `pool` has the lines of its table after the name and the site.
    fn pooled(servers: usize, pool: &str) -> Self {
        let mut fleet = Self::on_hosts(FAR + servers, FAR, &[(1, 2), (1, 3), (2, 3)]);
        [1, 2].into_iter().for_each(|node| fleet.set(node, "site = 'fra'"));
        fleet.inventory +=
            &format!("[[site]]\nname = 'fra'\ntags = ['eu']\n[[pool]]\nname = 'web'\nsite = 'fra'\n{pool}\n");
        for host in (1..=FAR + servers).filter(|&it| it != FAR) {
            fleet.network.keep_state(host);
            for gateway in [1, 2].into_iter().filter(|&it| it != host) {
                fleet.network.wire(host, gateway).delay = Span(200);
                fleet.network.wire(gateway, host).delay = Span(200);
            }
        }
        fleet.start_up(FAR);
        fleet.network.run_for(Span::secs(2));
        fleet
    }

    fn token(&self, secret: u8, expires: i64) -> String {
        self.token_of(0, secret, expires)
    }

    fn token_of(&self, nth_pool: usize, secret: u8, expires: i64) -> String {
        let Inviter { policy, key, trusted, .. } = Inviter::load(&self.path("fleet.toml")).unwrap();
        let pool = &policy.pools[nth_pool];
        let bearings = Bearings::new(&policy, pool, trusted);
        Token::write(&key, &[secret; 32], &pool.name, Timestamp::from_second(expires).unwrap(), &bearings)
    }

    /// The host becomes a new server, with a new key and an empty disk.
    fn begin_join(&mut self, host: usize, name: &str, token: &str) {
        let seed = [self.network.now.0.to_le_bytes(), (host as u64).to_le_bytes()].concat();
        let hash = neap_config::policy::digest(&seed).to_be_bytes();
        self.network[host].kill(neap_core::Time(0));
        self.network[host].key = PrivateKey::new([hash; 4].concat().try_into().unwrap());
        self.erase_disk(host);
        self.network[host].lose_routes();
        self.network[host].enrol(token, name);
        self.network.start(host);
    }

    /// Gives the id, or the first refusal that lasts. The host then gives up.
    #[track_caller]
    fn try_join(&mut self, host: usize, name: &str, token: &str) -> Result<u16, Refusal> {
        self.begin_join(host, name, token);
        self.network.until("it has an answer", |it| {
            it[host].is_running() || it[host].refusal().is_some_and(|it| !it.is_passing())
        });
        if let Some(why) = self.network[host].refusal() {
            self.network.crash(host);
            return Err(why);
        }
        self.until_attached(host);
        Ok(self.id(host))
    }

    #[track_caller]
    fn join(&mut self, host: usize) -> u16 {
        self.try_join(host, &format!("server{host}"), &self.token(1, IN_AN_HOUR)).unwrap()
    }

    #[track_caller]
    fn until_attached(&mut self, host: usize) {
        self.network.until("it has a tunnel", |it| it[host].is_running() && it.status(host).reachable > 0);
    }

    fn id(&self, host: usize) -> u16 {
        self.network.status(host).id
    }

    /// Gives the reason if no gateway has stored the member's figures.
    fn leave(&mut self, host: usize) -> Option<String> {
        let Answer::Leaving(leaving) = self.network.ask(host, Request::Leave) else {
            panic!("it is refused")
        };
        assert!(leaving.is_heard);
        self.network.until("it has stopped", |it| !it[host].is_running());
        leaving.unkept
    }

    /// From the host to another, between the addresses that they have now.
    fn stream(&mut self, from: usize, to: usize) -> StreamId {
        let [source, address] = [from, to].map(|it| self.network.status(it).addresses[0]);
        let stream = self.network.stream_to(from, to, &address.to_string());
        (self.network[stream].source, self.network[stream].every) = (source, Span::millis(20));
        stream
    }

    #[track_caller]
    fn until_traffic_flows(&mut self, a: usize, b: usize) {
        for stream in [self.stream(a, b), self.stream(b, a)] {
            self.network.until("packets arrive", |it| !it[stream].arrived.is_empty());
            self.network[stream].next = neap_core::Time::NEVER;
            assert!(self.network[stream].arrived.values().all(|it| it.node == self.network[stream].to));
        }
    }

    fn seats(&self, node: usize) -> Vec<Seat> {
        let Answer::Seats(seats) = self.network[node].read(self.network.now, &Request::Seats) else {
            unreachable!()
        };
        seats.iter().map(|it| Seat::parse(it).unwrap()).collect()
    }

    fn names(&self, node: usize) -> BTreeSet<String> {
        self.seats(node).into_iter().map(|it| it.pass.name).collect()
    }
}

#[test]
fn servers_join_at_once_beside_a_dead_gateway_fill_the_pool_and_seal_to_anyone() {
    for dead in [1, 2] {
        let (mut fleet, servers) = (Fleet::pooled(7, "size = 6"), 4..=10);
        fleet.network.crash(dead);
        let (token, began) = (fleet.token(1, IN_AN_HOUR), fleet.network.now);
        servers.clone().for_each(|host| fleet.begin_join(host, &format!("server{host}"), &token));
        let has_answer =
            |it: &crate::network::Network, host: usize| it[host].is_running() || it[host].refusal().is_some();
        fleet.network.until("all have an answer", |it| servers.clone().all(|host| has_answer(it, host)));
        let (members, refused): (Vec<_>, Vec<_>) =
            servers.partition(|&host| fleet.network[host].is_running());
        members.iter().for_each(|&host| fleet.until_traffic_flows(host, FAR));
        assert!(fleet.network.now - began < Span::secs(5));
        assert_eq!(BTreeSet::from_iter(members.iter().map(|&it| fleet.id(it))).len(), 6);
        assert_eq!(fleet.network[refused[0]].refusal(), Some(Refusal::Full));
        fleet.until_traffic_flows(members[0], members[1]);
        let status = fleet.network.status(members[0]);
        assert!(status.sealing.unwrap().strict && status.never_transit && status.tags == ["eu"]);

        fleet.network.start(dead);
        fleet
            .network
            .until("each has both gateways", |it| members.iter().all(|&host| it.status(host).peers_up == 2));
    }
}

#[test]
fn each_server_that_cannot_join_is_told_why() {
    let mut fleet = Fleet::pooled(3, "size = 2");
    let token = fleet.token(1, IN_AN_HOUR);
    fleet.join(4);
    assert_eq!(fleet.try_join(5, "SERVER4", &token), Err(Refusal::Name));
    assert_eq!(fleet.try_join(5, "node3", &token), Err(Refusal::Name));
    assert_eq!(fleet.try_join(5, "late", &fleet.token(2, IN_AN_HOUR - 7200)), Err(Refusal::Expired));
    assert_eq!(
        fleet.try_join(5, "foreign", &Fleet::pooled(0, "size = 2").token(1, IN_AN_HOUR)),
        Err(Refusal::Foreign)
    );
    fleet.join(5);
    assert_eq!(fleet.try_join(6, "third", &token), Err(Refusal::Full));
    assert!(fleet.network[6].disk.policy.is_none());
    fleet.leave(4);
    assert!(fleet.try_join(6, "server4", &token).is_ok());
}

#[test]
fn a_member_that_leaves_or_is_gone_leaves_nothing_behind() {
    for does_leave in [true, false] {
        let mut fleet = Fleet::pooled(1, "size = 1\ngone_after = '8s'\nmay_announce = ['10.1.0.0/16']");
        fleet.begin_join(4, "web", &fleet.token(1, IN_AN_HOUR));
        fleet.network.configure(4, "announce = ['10.1.2.0/24', '10.2.0.0/24', '10.9.0.1/32']");
        fleet.network.crash(4);
        fleet.network.start(4);
        fleet.until_attached(4);
        let (address, _) = (format!("10.9.0.{}/32", fleet.id(4)), fleet.stream(FAR, 4));
        fleet.network.run_for(Span::secs(12));
        let servers = ["10.1.2.1", "10.2.0.1", "10.9.0.1"].map(|it| fleet.network.server_of(FAR, it));
        assert_eq!(servers, [fleet.id(4).into(), 0, 1]);

        let (mut has_missed_it, events) = (false, fleet.network[1].events.len());
        if does_leave {
            fleet.leave(4);
        } else {
            fleet.network.crash(4)
        }
        for _ in 0..400 {
            fleet.network.run_for(Span::millis(200));
            has_missed_it |= fleet.network.status(FAR).lost_destinations > 0;
        }
        assert_eq!(has_missed_it, !does_leave);
        for node in 1..=FAR {
            let status = fleet.network.status(node);
            assert_eq!((status.known, status.peers, status.lost_destinations), (2, 2, 0));
            assert!(!fleet.network[node].guards(&address) && !fleet.network[node].guards("10.1.2.0/24"));
        }
        let sla = fleet.network[FAR].sla.answer(&Default::default(), |_| unreachable!());
        let Answer::Sla(sla) = sla else { panic!() };
        let is_lacking =
            sla.lacking.iter().any(|it| it.site.is_some() && it.reason != Reason::ClocksUnsteady);
        assert_eq!([is_lacking, sla.rows[0].loss != Some(0.0)], [!does_leave; 2], "{sla:?}");
        assert_eq!(fleet.network[1].events.len() == events, does_leave, "{:?}", fleet.network[1].events);
    }
}

#[test]
fn a_member_that_returns_too_late_joins_anew_though_its_token_has_expired() {
    let mut fleet = Fleet::pooled(2, "size = 1\ngone_after = '5s'");
    let first = fleet.try_join(4, "old", &fleet.token(2, 1_800_001_010)).unwrap();
    fleet.network[4].is_stalled = true;
    fleet.network.run_for(Span::secs(12));
    assert_eq!(fleet.join(5), first);
    fleet.inventory = fleet.inventory.replace("size = 1", "size = 2");
    fleet.applied("");
    fleet.network[4].is_stalled = false;
    fleet.network.until("it has another id", |it| it[4].seat().is_some_and(|it| it.id.0 != first));
    [4, 5].into_iter().for_each(|host| fleet.until_traffic_flows(host, FAR));

    // Its first seat is all that an empty disk leaves it.
    let second = fleet.id(4);
    fleet.network.crash(4);
    fleet.erase_disk(4);
    fleet.network[4].forget_later_seats();
    fleet.network.start(4);
    fleet.until_attached(4);
    assert_eq!([fleet.id(4), fleet.id(5)], [second, first]);
}

#[test]
fn members_keep_their_ids_through_new_keys_and_empty_disks_at_all_gateways() {
    let mut fleet = Fleet::pooled(2, "size = 2");
    let token = fleet.token(2, 1_800_001_010);
    let ids = [4, 5].map(|host| fleet.try_join(host, &format!("server{host}"), &token).unwrap());
    fleet.rotate(1, 99);
    fleet.network.reload(1);
    fleet.applied("");
    fleet.network.run_for(Span::secs(12));
    for gateway in [1, 2] {
        fleet.network.crash(gateway);
        fleet.erase_disk(gateway);
    }
    [1, 2].into_iter().for_each(|gateway| fleet.network.start(gateway));
    fleet.network.converge();
    assert_eq!([4, 5].map(|host| fleet.id(host)), ids);
    fleet.until_traffic_flows(4, 5);
}

#[test]
fn restarts_of_a_member_a_gateway_and_a_far_node_lose_no_packet() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    fleet.join(4);
    fleet.network.run_for(Span::secs(5));
    let streams = [fleet.stream(4, FAR), fleet.stream(FAR, 4)];
    for node in [4, 1, 2, FAR] {
        fleet.network.run_for(Span::secs(5));
        fleet.network.restart(node);
        fleet.network.run_for(Span::secs(5));
        assert_eq!(fleet.network.lost(&streams), 0, "{node}: {}", fleet.network.losses(&streams));
    }
}

#[test]
fn a_gateway_with_an_old_or_empty_disk_gives_out_no_id_that_a_silent_member_holds() {
    for (is_blank, witness) in [(false, 2), (true, 2), (false, FAR), (true, FAR)] {
        let mut fleet = Fleet::pooled(2, "size = 1");
        let backup = fleet.network[1].disk.file.clone();
        fleet.join(4);
        fleet.network.run_for(Span::secs(2));
        fleet.network[4].is_stalled = true;
        fleet.network.crash(2 + FAR - witness);
        fleet.network.crash(1);
        fleet.network[1].disk.file = backup.filter(|_| !is_blank);
        fleet.set_cut(1, witness, true);
        fleet.set_cut(5, 2, true);
        fleet.network.start(1);
        fleet.begin_join(5, "new", &fleet.token(1, IN_AN_HOUR));
        fleet.network.run_for(Span::secs(10));
        assert_eq!(fleet.network[5].refusal(), Some(Refusal::CatchingUp));
        fleet.set_cut(1, witness, false);
        fleet.network.run_for(Span::secs(10));
        assert_eq!(fleet.network[5].refusal(), Some(Refusal::Full));
    }
}

#[test]
fn a_gateway_does_not_take_its_own_pause_for_its_members_silence() {
    let mut fleet = Fleet::pooled(2, "size = 1\ngone_after = '5s'");
    let id = fleet.join(4);
    fleet.set_cut(5, 2, true);
    fleet.network[1].is_stalled = true;
    fleet.network.run_for(Span::secs(10));
    fleet.begin_join(5, "new", &fleet.token(1, IN_AN_HOUR));
    fleet.network.run_for(Span::secs(1));
    fleet.network[1].is_stalled = false;
    fleet.network.run_for(Span::secs(10));
    assert_eq!((fleet.network[5].refusal(), fleet.id(4)), (Some(Refusal::Full), id));
}

#[test]
fn a_duplicate_from_a_long_partition_ends_though_each_holder_still_reaches_only_its_own_gateway() {
    let mut fleet = Fleet::pooled(2, "size = 1\ngone_after = '5s'");
    let id = fleet.join(4);
    let cuts = [(1, 2), (2, FAR), (1, 4), (2, 5)];
    cuts.into_iter().for_each(|(a, b)| fleet.set_cut(a, b, true));
    fleet.network.run_for(Span::secs(12));
    assert_eq!((fleet.join(5), fleet.id(4)), (id, id));
    let (old, new) = (fleet.stream(4, FAR), fleet.stream(5, FAR));
    fleet.set_cut(2, FAR, false);
    fleet.network.until("the old holder has given up", |it| it[4].refusal() == Some(Refusal::Full));
    assert!(fleet.network[old].arrived.is_empty() && !fleet.network[new].arrived.is_empty());
    fleet.until_traffic_flows(5, FAR);
}

#[test]
fn the_policy_revokes_a_member_or_a_token_and_apply_says_whom_that_cuts_off() {
    let mut fleet = Fleet::pooled(4, "size = 4");
    let other = fleet.token(2, IN_AN_HOUR);
    [4, 5].into_iter().for_each(|host| _ = fleet.join(host));
    fleet.try_join(6, "server6", &other).unwrap();
    fleet.network.converge();
    let whole = fleet.inventory.clone();
    fleet.inventory = whole.replace("name = 'web'", "name = 'other'");
    assert!(fleet.refused("").contains("would lose their seats"));
    fleet.inventory = whole;

    let token = Token::read(other.as_bytes()).unwrap().invitation.token;
    fleet.signing += &format!("\nrevoked_keys = ['{}', '{token}']", fleet.network[5].key.public);
    let error = fleet.refused("");
    assert!(
        ["server5 is live", "server6 is live"].iter().all(|it| error.contains(it))
            && !error.contains("server4"),
        "{error}"
    );
    assert_eq!(fleet.applied("--force").confirmed.len(), 4);
    let streams = [5, 6].map(|host| fleet.stream(host, FAR));
    fleet.network.run_for(Span::secs(12));
    assert_eq!((fleet.arrived(&streams), fleet.names(FAR)), (0, ["server4".into()].into()));
    assert_eq!(fleet.network.status(FAR).known, 3);
    for (host, why) in [(5, Refusal::KeyRevoked), (6, Refusal::TokenRevoked)] {
        assert_eq!(fleet.network.status(host).member.unwrap().refused, Some(why.to_string()));
    }
    assert_eq!(fleet.try_join(7, "new", &other), Err(Refusal::TokenRevoked));
    fleet.until_traffic_flows(4, FAR);
}

#[test]
fn members_follow_their_gateways_and_outlast_a_revoked_one_and_a_new_signing_key() {
    let mut fleet = Fleet::pooled(3, "size = 2");
    let token = fleet.token(1, IN_AN_HOUR);
    fleet.join(4);
    fleet.add_node(6);
    fleet.set(6, "site = 'fra'");
    fleet.inventory += "[[tunnel]]\na = 'node3'\nb = 'node6'\n";
    fleet.inventory = fleet.inventory.replace("id = 6\n", "id = 60\n");
    fleet.signer("b");
    fleet.signing = "key = 'b'\nformer_key = 'a'".into();
    fleet.write();
    fleet.install(6);
    assert_eq!(fleet.applied("").confirmed.len(), 5);
    fleet.network.until("it has the new gateway", |it| it.status(4).peers_up == 3);
    assert_eq!(fleet.try_join(5, "late", &token), Err(Refusal::Expired));

    let id = fleet.id(4);
    fleet.set(1, "revoked = true");
    assert!(fleet.apply_on(FAR, "--force").applied);
    fleet.network.until("it has another id", |it| it[4].seat().is_some_and(|it| it.id.0 != id));
    fleet.until_traffic_flows(4, FAR);
}

#[test]
fn sealing_is_turned_on_beside_a_member_without_force() {
    let mut fleet = Fleet::pooled(1, "size = 1");
    fleet.join(4);
    fleet.network.converge();
    for is_sealed in [false, true] {
        fleet.signing = format!("key = 'a'\nsealed = {is_sealed}");
        fleet.applied("");
        fleet.until_traffic_flows(4, FAR);
    }
}

#[test]
fn replacements_leave_each_nodes_state_as_it_was() {
    let mut fleet = Fleet::pooled(2, "size = 2");
    let (token, mut sizes) = (fleet.token(1, IN_AN_HOUR), Vec::new());
    for round in 0..2 {
        for number in 0..10 {
            let host = 4 + number % 2;
            fleet.network[host].is_running().then(|| fleet.leave(host));
            fleet.try_join(host, &format!("server{round}{number}"), &token).unwrap();
            fleet.until_traffic_flows(host, FAR);
        }
        fleet.network.run_for(Span::secs(61));
        sizes.push([1, 2, FAR].map(|node| fleet.network[node].disk.file.as_ref().unwrap().len()));
    }
    assert!((0..3).all(|node| sizes[1][node] < sizes[0][node] + 100), "{sizes:?}");
}

#[test]
fn the_tunnel_to_a_member_that_has_stopped_is_known_to_lead_to_its_pools_site() {
    let mut fleet = Fleet::pooled(1, "size = 4");
    fleet.join(4);
    fleet.network.run_for(Span::secs(5));
    fleet.network.stop(4);
    fleet.network.restart(1);
    fleet.network.run_for(Span::secs(10));
    fleet.network.neap(1, "drain fra");
    let drained = fleet.network.peers(1).into_iter().filter(|it| it.drained_here).map(|it| it.interface);
    assert_eq!(BTreeSet::from_iter(drained), ["node2", "server4"].map(String::from).into());
}
