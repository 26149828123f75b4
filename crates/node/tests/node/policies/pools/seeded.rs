//! Joins, leaves, partitions, pauses, and old or empty disks, in a pool that is so small and so impatient that ids are soon given
//! out again while their holders are only cut off. The judge sees only which server's packets each node has delivered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_api::control::Request;
use neap_core::{Span, Time};
use neap_node::{ClientId, Input};
use neap_pool::Seat;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{FAR, Fleet, IN_AN_HOUR};
use crate::network::StreamId;

const HOSTS: usize = 8;
const SIZE: usize = 2;
const GONE_AFTER: Span = Span::secs(4);

struct Run {
    fleet: Fleet,
    rng: ChaCha8Rng,
    /// Each server sends to all listed nodes for as long as it runs by a seat.
    senders: BTreeMap<usize, (Arc<Seat>, Vec<StreamId>)>,
    streams: Vec<(Arc<Seat>, StreamId)>,
    /// When each listed node was started or paused. It may then have missed a holder, or have forgotten one.
    breaks: [Vec<Time>; FAR + 1],
    backups: [Option<String>; FAR + 1],
    /// How often two servers that ran had one id, as they may on two sides of a partition.
    rivalries: usize,
}

impl Run {
    fn pass_time(&mut self, span: Span) {
        let end = self.fleet.network.now + span;
        while self.fleet.network.now < end {
            self.fleet.network.run_for(Span::millis(50));
            (FAR + 1..=HOSTS).for_each(|host| self.follow_seat(host));
            let ids = BTreeSet::from_iter(self.senders.values().map(|it| it.0.id));
            self.rivalries += self.senders.len() - ids.len();
        }
    }

    fn follow_seat(&mut self, host: usize) {
        let seat = self.fleet.network[host].seat();
        if seat.as_ref() == self.senders.get(&host).map(|it| &it.0) {
            return;
        }
        for stream in self.senders.remove(&host).into_iter().flat_map(|it| it.1) {
            self.fleet.network[stream].next = Time::NEVER;
        }
        let Some(seat) = seat else { return };
        let streams = Vec::from_iter((1..=FAR).map(|node| {
            let stream = self.fleet.network.stream(host, node, 4);
            self.fleet.network[stream].source = format!("10.9.0.{}", seat.id).parse().unwrap();
            self.fleet.network[stream].every = Span::millis(100);
            stream
        }));
        self.streams.extend(streams.iter().map(|&it| (seat.clone(), it)));
        self.senders.insert(host, (seat, streams));
    }

    fn disturb(&mut self) {
        let Self { fleet, rng, breaks, backups, .. } = self;
        let (node, server) = (rng.random_range(1..=FAR), rng.random_range(FAR + 1..=HOSTS));
        match rng.random_range(0..10) {
            0..3 if !fleet.network[server].is_running() || rng.random_bool(0.2) => {
                fleet.network[server].is_stalled = false;
                fleet.begin_join(
                    server,
                    &format!("server{}", rng.random_range(0..12)),
                    &fleet.token(1, IN_AN_HOUR),
                );
            }
            3 if fleet.network[server].is_running() && !fleet.network[server].is_stalled => {
                // The answer comes only as the member stops.
                fleet.network.give(server, Input::Request(ClientId(u64::MAX), Request::Leave));
            }
            4 => fleet.network[server].is_stalled ^= true,
            5 | 6 => {
                // The gateways part, or meet again. Servers may stay with one, and the far node may reach both.
                let sides = Vec::from_iter(
                    (0..=HOSTS).map(|host| if host <= 2 { host } else { rng.random_range(0..3) }),
                );
                let is_healed = rng.random_bool(0.3);
                for (a, b) in [1, 2].into_iter().flat_map(|a| (a + 1..=HOSTS).map(move |b| (a, b))) {
                    fleet.set_cut(a, b, !is_healed && sides[b] != 0 && sides[b] != a);
                }
            }
            7 => {
                fleet.network[node].is_stalled ^= true;
                breaks[node].push(fleet.network.now);
            }
            8 => {
                fleet.network[node].is_stalled = false;
                fleet.network.crash(node);
                let disk = &mut fleet.network[node].disk.file;
                match rng.random_range(0..3) {
                    0 => fleet.erase_disk(node),
                    1 => std::mem::swap(disk, &mut backups[node]),
                    _ => backups[node].clone_from(disk),
                }
                fleet.network.start(node);
                breaks[node].push(fleet.network.now);
            }
            9 if fleet.network[server].is_running() => {
                fleet.network[server].is_stalled = false;
                fleet.network.crash(server);
                fleet.network[server].forget_later_seats();
                fleet.network.start(server);
            }
            _ => {}
        }
    }

    /// A node accepts two holders if it delivers the packets of an earlier one while it still knows of a later one.
    fn check_deliveries(&self, seed: u64) {
        let mut deliveries = BTreeMap::<_, Vec<_>>::new();
        for (seat, stream) in self.streams.iter().map(|(seat, it)| (seat, &self.fleet.network[*it])) {
            let times =
                stream.arrived.iter().map(|(&number, it)| (stream.sent[number] + it.delay, seat.generation));
            deliveries.entry((stream.to, seat.id)).or_default().extend(times);
        }
        for ((node, id), mut all) in deliveries {
            all.sort_unstable();
            for &[(earlier, newer), (later, older)] in all.array_windows().filter(|[a, b]| b.1 < a.1) {
                let has_forgotten = self.breaks[node].iter().any(|it| (earlier..=later).contains(it));
                assert!(
                    has_forgotten || later - earlier >= GONE_AFTER / 2,
                    "NEAP_SEED={seed}: node {node} took {older} for {id} at {later:?}, just after {newer}"
                );
            }
        }
    }

    fn heal(&mut self, seed: u64) {
        (1..=HOSTS).for_each(|host| self.fleet.network[host].is_stalled = false);
        [1, 2].into_iter().for_each(|a| (a + 1..=HOSTS).for_each(|b| self.fleet.set_cut(a, b, false)));
        self.pass_time(Span::secs(30));
        let is_attached = |&host: &usize| {
            self.fleet.network[host].is_running() && self.fleet.network.status(host).peers_up > 0
        };
        let members = Vec::from_iter((FAR + 1..=HOSTS).filter(is_attached));
        let seats = Vec::from_iter(members.iter().map(|&it| self.fleet.network[it].seat().unwrap()));
        let names = BTreeSet::from_iter(seats.iter().map(|it| it.pass.name.clone()));
        assert_eq!(
            (BTreeSet::from_iter(seats.iter().map(|it| it.id)).len(), names.len()),
            (seats.len(), seats.len()),
            "NEAP_SEED={seed}"
        );
        (1..=FAR).for_each(|node| assert_eq!(self.fleet.names(node), names, "NEAP_SEED={seed}: node {node}"));
        // Whoever still waits has a reason to.
        for host in (FAR + 1..=HOSTS).filter(|&it| self.fleet.network[it].is_waiting()) {
            let why = self.fleet.network[host].refusal();
            assert!(
                why == Some(neap_pool::Refusal::Name) || members.len() >= SIZE,
                "NEAP_SEED={seed}: {host} waits: {why:?}"
            );
        }
        members.into_iter().for_each(|host| self.fleet.until_traffic_flows(host, FAR));
    }
}

#[test]
fn no_node_accepts_two_holders_of_one_id_whatever_is_parted_paused_or_forgotten() {
    let seed = std::env::var("NEAP_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut run = Run {
        fleet: Fleet::pooled(
            HOSTS - FAR,
            &format!("size = {SIZE}\ngone_after = '{}s'", GONE_AFTER.as_secs()),
        ),
        rng: ChaCha8Rng::seed_from_u64(seed),
        senders: BTreeMap::new(),
        streams: Vec::new(),
        breaks: Default::default(),
        backups: Default::default(),
        rivalries: 0,
    };
    for _ in 0..200 {
        run.disturb();
        let pause = Span::millis(run.rng.random_range(0..3000));
        run.pass_time(pause);
    }
    run.heal(seed);
    run.check_deliveries(seed);
    assert!(run.rivalries > 0, "NEAP_SEED={seed} never had two servers with one id, and so shows nothing");
}
