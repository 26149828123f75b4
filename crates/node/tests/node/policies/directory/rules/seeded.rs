//! Draws networks, faults and edits of the policy. No bound packet may ever be where it may not, and each stream that has an
//! allowed path must flow again afterwards.

use std::collections::BTreeSet;

use neap_api::control::Request;
use neap_core::Span;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Kind, Places, Ruled};
use crate::network::StreamId;

const NODES: usize = 8;
/// Of these, the last is nearest to most nodes, and is outside every region.
const GATEWAYS: [usize; 3] = [3, 5, 8];

struct Trial {
    it: Ruled,
    rng: ChaCha8Rng,
    places: Places,
    streams: Vec<(Kind, StreamId)>,
    /// Each node's state and policy as they were at the start.
    old_disks: Vec<[Option<String>; 2]>,
    story: Vec<String>,
}

impl Trial {
    /// The first six nodes form a ring. The metered tunnels and the other two nodes are shortcuts across it.
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ring =
            [(1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (1, 6)].map(|(a, b)| (a, b, rng.random_range(8..20)));
        let chords = [(1, 3), (1, 4), (2, 5), (3, 6), (4, 6)].into_iter().sample(&mut rng, 3);
        let spokes = Vec::from_iter(
            [7, 8]
                .into_iter()
                .flat_map(|hub| (1..=6).sample(&mut rng, 3).into_iter().map(move |it| (it, hub))),
        );
        let shortcuts = chords.iter().chain(&spokes).map(|&(a, b)| (a, b, rng.random_range(1..5)));
        let tunnels = Vec::from_iter(ring.into_iter().chain(shortcuts));
        let metered = chords[..2].iter().copied().chain([spokes[0]]).collect();
        let places = Places { eu: (1..=6).collect(), west: [1, 2, 3, 4, 7].into(), metered };
        let mut it = Ruled::new(&tunnels, seed % 2 == 1);
        it.networks = GATEWAYS.map(|node| (node, "10.1.50.0/24")).into();
        let mut it = it.start(&places);
        let mut streams = Vec::new();
        for kind in [Kind::Free, Kind::Backup, Kind::Acme, Kind::AcmeBackup, Kind::Both].repeat(2) {
            let ends = (1..=if kind == Kind::Both { 4 } else { 6 }).sample(&mut rng, 2);
            let first = rng.random_range(0..2);
            streams.push((kind, it.stream(kind, ends[first], ends[1 - first])));
        }
        let [cut, expiring, expiring_backup, shared] =
            [(Kind::Acme, 4), (Kind::Acme, 4), (Kind::Backup, 5), (Kind::Acme, 3)]
                .map(|(kind, to)| it.stream(kind, 1, to));
        let network = &mut it.fleet.network;
        network[cut].size = if seed % 2 == 1 { 1290 } else { 1322 };
        (network[expiring].ttl, network[expiring_backup].ttl) = (2, 1);
        network[shared].address = "10.1.50.1".parse().unwrap();
        network[shared].may_arrive_twice = true;
        streams.push((Kind::Acme, cut));
        let old_disks = (1..=NODES)
            .map(|node| [network[node].disk.file.clone(), network[node].disk.policy.clone()])
            .collect();
        Self { it, rng, places, streams, old_disks, story: vec![format!("seed {seed}: {tunnels:?}")] }
    }

    fn pause(&mut self, most_ms: u64) {
        self.it.fleet.network.run_for(Span::millis(self.rng.random_range(1..most_ms)));
    }

    fn disturb(&mut self) {
        let (node, &(a, b, _)) =
            (self.rng.random_range(1..=NODES), self.it.tunnels.choose(&mut self.rng).unwrap());
        let (fault, network) = (self.rng.random_range(0..9), &mut self.it.fleet.network);
        let what = [
            "cuts",
            "cuts",
            "restarts",
            "crashes",
            "has an old disk",
            "has an empty disk",
            "is drained",
            "stalls",
            "edits",
        ];
        self.story.push(format!("{:?}: node {node} or tunnel {a}-{b} {}", network.now, what[fault]));
        match fault {
            0 | 1 => self.it.cut((a, b)),
            2 => network.restart(node),
            3..=5 => {
                if self.rng.random() {
                    network.crash(node)
                } else {
                    network.stop(node)
                }
                let disk = &mut network[node].disk;
                [disk.file, disk.policy] = match fault {
                    3 => [disk.file.take(), disk.policy.take()],
                    4 => self.old_disks[node - 1].clone(),
                    _ => [None, None],
                };
                network.run_for(Span::millis(self.rng.random_range(1..1500)));
                network.start(node);
            }
            6 => network.drain(node, None),
            7 => network.stall(node, Span::millis(self.rng.random_range(100..3000))),
            _ => self.edit(node, (a, b)),
        }
    }

    fn edit(&mut self, node: usize, tunnel: (usize, usize)) {
        fn toggle<T: Ord>(set: &mut BTreeSet<T>, item: T) {
            _ = set.remove(&item) || set.insert(item);
        }
        toggle(&mut self.places.eu, node);
        toggle(&mut self.places.metered, tunnel);
        let is_ok = self.it.apply(&self.places);
        self.story.push(format!("{:?}, confirmed: {is_ok}", self.places));
    }

    fn has_allowed_path(&self, kind: Kind, from: usize, to: usize) -> bool {
        let allowed = self.it.tunnels.iter().filter(|it| self.places.allows(kind, (it.0, it.1)));
        let mut reached = BTreeSet::from([from]);
        for &(a, b, _) in allowed.cycle().take(NODES * self.it.tunnels.len()) {
            if reached.contains(&a) || reached.contains(&b) {
                reached.extend([a, b]);
            }
        }
        reached.contains(&to)
    }

    fn calm_down_and_check(&mut self) {
        self.it.wires.borrow_mut().cut.clear();
        for node in 1..=NODES {
            self.it.fleet.network.ask(node, Request::Undrain { peer: None, ticket: None });
        }
        self.it.fleet.network.converge();
        assert!(self.it.apply(&self.places), "{}", self.story.join("\n"));
        self.it.fleet.network.run_for(Span::secs(10));
        let sent = Vec::from_iter(self.streams.iter().map(|it| self.it.fleet.network[it.1].sent.len()));
        self.it.fleet.network.run_for(Span::secs(1));
        let story = self.story.join("\n");
        assert_eq!(self.it.wires.borrow().leaks.first(), None, "{story}");
        for (&(kind, id), sent) in self.streams.iter().zip(sent) {
            let stream = &self.it.fleet.network[id];
            let arrived = stream.arrived_since(sent).count();
            let is_right = if self.has_allowed_path(kind, stream.from, stream.to) {
                arrived >= 85
            } else {
                arrived == 0
            };
            assert!(is_right, "{arrived} of 100 packets of {stream} ({kind:?}) arrived; {story}");
        }
    }
}

#[test]
fn under_random_faults_no_bound_packet_is_ever_where_it_may_not_be() {
    let first = 4 * std::env::var("NEAP_SEED").map_or(0, |it| it.parse::<u64>().unwrap());
    for seed in first..first + 4 {
        let mut trial = Trial::new(seed);
        for _ in 0..4 {
            for _ in 0..6 {
                trial.disturb();
                trial.pause(3000);
            }
            trial.calm_down_and_check();
        }
    }
}
