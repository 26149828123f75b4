//! Metered tunnels and allowed sites. The tunnels are interfaces, and every packet is judged on every wire that it enters.
//!
//! Each kind of traffic has packets of its own sizes, by which it is known even when it is sealed, quoted or cut.

mod parallel;
mod seeded;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use neap_api::control::history::Event;
use neap_api::control::{Answer, Explanation, Request, flows, metrics};
use neap_cli::check::Verdict;
use neap_core::Span;
use neap_core::wire::PolicyFrame;
use neap_io::memory::Datagram;
use neap_packet::{contents, pieces};

use super::{Fleet, tunnel};
use crate::network::{Network, StreamId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Free,
    /// The class `backup`, which never crosses a metered tunnel.
    Backup,
    /// The tenant `acme`, which stays within `eu`. Its traffic is protected, so it has copies too.
    Acme,
    AcmeBackup,
    /// Between `acme` and `beta`, which stays within `west`.
    Both,
}

const RULES: &str = "
[[class]]
name = 'backup'
match = [{ dscp = 'CS1' }]
metered = 'never'
[[class]]
name = 'calls'
match = [{ tenant = 'acme' }]
protect = true
[[tenant]]
name = 'acme'
prefixes = ['10.1.0.0/16']
may_reach = ['10.2.0.0/16']
within = ['eu']
[[tenant]]
name = 'beta'
prefixes = ['10.2.0.0/16']
may_reach = ['10.1.0.0/16']
within = ['west']
";
const CS1: u8 = 8 << 2;

impl Kind {
    /// That of its UDP payloads.
    fn size(self) -> usize {
        [4, 260, 460, 660, 860][self as usize]
    }

    fn on_the_wire(datagram: &Datagram) -> Option<Self> {
        if pieces::is_piece(&datagram.bytes) {
            return Some(Self::Acme);
        }
        let mut bytes = datagram.bytes.clone();
        let is_padding = bytes.get(6..8)? == [0; 2];
        let length = contents(&mut bytes).ok().filter(|_| !is_padding)?.1.len();
        let kinds = [Self::Backup, Self::Acme, Self::AcmeBackup, Self::Both];
        let kind = kinds.into_iter().rfind(|it| length >= it.size()).unwrap_or(Self::Free);
        Some(if length > 1200 { Self::Acme } else { kind })
    }
}

/// What one version of the inventory says. A tunnel has its lower end first.
#[derive(Clone, Debug, Default)]
struct Places {
    eu: BTreeSet<usize>,
    west: BTreeSet<usize>,
    metered: BTreeSet<(usize, usize)>,
}

impl Places {
    fn allows(&self, kind: Kind, (a, b): (usize, usize)) -> bool {
        let is_in = |region: &BTreeSet<_>| region.contains(&a) && region.contains(&b);
        let is_unmetered = !self.metered.contains(&(a.min(b), a.max(b)));
        match kind {
            Kind::Free => true,
            Kind::Backup => is_unmetered,
            Kind::Acme => is_in(&self.eu),
            Kind::AcmeBackup => is_in(&self.eu) && is_unmetered,
            Kind::Both => is_in(&self.eu) && is_in(&self.west),
        }
    }
}

#[derive(Default)]
struct Wires {
    /// A packet may be where any of these allows it.
    in_force: Vec<Places>,
    cut: BTreeSet<(usize, usize)>,
    /// The packets and bytes of each kind that have entered each wire.
    counts: BTreeMap<(Kind, usize, usize), (usize, usize)>,
    leaks: Vec<String>,
}

struct Ruled {
    fleet: Fleet,
    nodes: usize,
    tunnels: Vec<(usize, usize, u64)>,
    /// More lines for the inventory, and the further networks of some nodes.
    rules: String,
    networks: BTreeMap<usize, &'static str>,
    wires: Rc<RefCell<Wires>>,
}

impl Ruled {
    /// Node `n` has the networks 10.1.n.0/24 of `acme` and 10.2.n.0/24 of `beta`. No daemon runs yet.
    fn new(tunnels: &[(usize, usize, u64)], is_sealed: bool) -> Self {
        let nodes = tunnels.iter().map(|it| it.1).max().unwrap();
        let mut network = Network::new(nodes, &Vec::from_iter(tunnels.iter().map(|it| (it.0, it.1))));
        let wires = Rc::<RefCell<Wires>>::default();
        for (from, to, ms) in tunnels.iter().flat_map(|&(a, b, ms)| [(a, b, ms), (b, a, ms)]) {
            let wires = wires.clone();
            network.wire(from, to).delay = Span::millis(ms);
            network.wire(from, to).drop_if(move |datagram| {
                let wires = &mut *wires.borrow_mut();
                if let Some(kind) = Kind::on_the_wire(datagram) {
                    let count = wires.counts.entry((kind, from, to)).or_default();
                    *count = (count.0 + 1, count.1 + crate::network::length(datagram));
                    if !wires.in_force.iter().any(|it| it.allows(kind, (from, to))) {
                        wires
                            .leaks
                            .push(format!("{kind:?} from {from} to {to}: {:02x?}", &datagram.bytes[..32]));
                    }
                }
                wires.cut.contains(&(from.min(to), from.max(to)))
            });
        }
        let (desk, signing) = (tempfile::tempdir().unwrap(), format!("key = 'a'\nsealed = {is_sealed}"));
        let fleet = Fleet { network, desk, inventory: String::new(), signing, format: None };
        fleet.signer("a");
        Self { fleet, nodes, tunnels: tunnels.into(), rules: RULES.into(), networks: BTreeMap::new(), wires }
    }

    fn start(mut self, places: &Places) -> Self {
        self.edit(places);
        self.fleet.start_up(self.nodes);
        self.fleet.network.run_for(Span::secs(2));
        self
    }

    /// From now on packets may also be where these places allow them.
    fn edit(&mut self, places: &Places) {
        let fleet = &mut self.fleet;
        fleet.inventory = "networks = ['10.9.0.0/24']\ninterface = 'to{id}'\n".into();
        for node in 1..=self.nodes {
            let tags = [("eu", &places.eu), ("west", &places.west)];
            let tags = Vec::from_iter(tags.iter().filter(|it| it.1.contains(&node)).map(|it| it.0));
            let more = self.networks.get(&node).map(|it| format!("'{it}'")).unwrap_or_default();
            fleet.add_node(node);
            fleet.hide(node);
            fleet.set(
                node,
                &format!(
                    "tags = {tags:?}\nconfig.announce = ['10.1.{node}.0/24', '10.2.{node}.0/24', {more}]"
                ),
            );
        }
        for &(a, b, _) in &self.tunnels {
            fleet.inventory +=
                &(tunnel(a, b) + if places.metered.contains(&(a, b)) { "metered = true\n" } else { "" });
        }
        fleet.inventory += &self.rules;
        self.wires.borrow_mut().in_force.push(places.clone());
    }

    /// Says whether the command has succeeded. If so, only these places count from now on.
    fn apply(&mut self, places: &Places) -> bool {
        self.edit(places);
        let is_ok = self.fleet.apply_on(1, "--force --wait 5").ok;
        if is_ok {
            self.wires.borrow_mut().in_force = vec![places.clone()];
        }
        is_ok
    }

    fn stream(&mut self, kind: Kind, from: usize, to: usize) -> StreamId {
        let (source, address) = match kind {
            Kind::Free | Kind::Backup => (format!("10.9.0.{from}"), format!("10.9.0.{to}")),
            Kind::Acme | Kind::AcmeBackup => (format!("10.1.{from}.1"), format!("10.1.{to}.1")),
            Kind::Both => (format!("10.1.{from}.1"), format!("10.2.{to}.1")),
        };
        let id = self.fleet.network.stream_to(from, to, &address);
        let stream = &mut self.fleet.network[id];
        (stream.source, stream.size, stream.every) = (source.parse().unwrap(), kind.size(), Span::millis(10));
        stream.tos = if matches!(kind, Kind::Backup | Kind::AcmeBackup) { CS1 } else { 0 };
        id
    }

    fn cut(&mut self, tunnel: (usize, usize)) {
        self.wires.borrow_mut().cut.insert(tunnel);
    }

    #[track_caller]
    fn run_for(&mut self, span: Span) {
        self.fleet.network.run_for(span);
        assert_eq!(self.wires.borrow().leaks.first(), None);
    }

    /// The share of the stream's packets of the next second that arrive.
    #[track_caller]
    fn delivered(&mut self, stream: StreamId) -> f64 {
        let first = self.fleet.network[stream].sent.len();
        self.run_for(Span::secs(1));
        let (end, to) = (self.fleet.network[stream].sent.len(), self.fleet.network[stream].to);
        self.run_for(Span::millis(300));
        let arrived = self.fleet.network[stream].arrived.range(first..end).filter(|it| it.1.node == to);
        arrived.count() as f64 / (end - first) as f64
    }

    fn packets(&self, kind: Kind, from: usize, to: usize) -> usize {
        self.wires.borrow().counts.get(&(kind, from, to)).map_or(0, |it| it.0)
    }

    fn why(&mut self, node: usize, destination: &str, from: Option<&str>) -> Explanation {
        let sender = flows::Sender { from: from.map(String::from), protocol: None };
        let question = Request::Why { destination: destination.into(), local: false, sender };
        let Answer::Explained(why) = self.fleet.network.ask(node, question) else { panic!("refused") };
        *why
    }

    fn metric(&self, node: usize, series: &str) -> usize {
        let network = &self.fleet.network;
        let page = metrics::render(&network.status(node), &network.peers(node), &[]);
        page.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).expect(&page)
    }
}

/// From 1 to 4 the shortest way is by 5, which is outside `eu`. The next is by 2 and 3, and the last is metered.
const WAYS: [(usize, usize, u64); 6] = [(1, 2, 10), (2, 3, 10), (3, 4, 10), (1, 4, 50), (1, 5, 5), (4, 5, 5)];

fn ways() -> Places {
    Places { eu: [1, 2, 3, 4].into(), west: [1, 2, 3, 4, 5].into(), metered: [(1, 4)].into() }
}

#[test]
fn bound_traffic_takes_an_allowed_way_round_at_once_and_without_one_is_dropped_counted_and_explained() {
    for is_sealed in [false, true] {
        let mut it = Ruled::new(&WAYS, is_sealed).start(&ways());
        let [free, acme, backup] =
            [Kind::Free, Kind::Acme, Kind::AcmeBackup].map(|kind| it.stream(kind, 1, 4));
        assert_eq!(it.fleet.network.lost(&[free, acme, backup]), 0);
        assert!(it.packets(Kind::Free, 1, 5) > 50 && it.packets(Kind::AcmeBackup, 2, 3) > 50);
        let why = it.why(1, "10.1.4.1", Some("10.1.1.1"));
        assert!(
            why.paths.iter().all(|path| path.hops.iter().map(|hop| hop.id).eq([2, 3, 4]))
                && !why.paths.is_empty()
        );

        it.cut((2, 3));
        it.run_for(Span::secs(2));
        assert_eq!([free, acme, backup].map(|stream| it.delivered(stream)), [1.0, 1.0, 0.0]);
        let why = it.why(1, "node4", None);
        let words = neap_cli::tables::why(&why);
        assert!(
            words.contains("every path to node4 crosses a node that is not tagged `eu`, or a metered tunnel"),
            "{words}"
        );
        let dropped = it.metric(1, r#"neap_rule_dropped_packets_total{class="backup",tenant="acme"}"#);
        assert!(dropped > 400 && it.metric(1, r#"neap_dropped_packets_total{reason="rule"}"#) >= dropped);
        let on_the_wire = it.wires.borrow().counts[&(Kind::Acme, 1, 4)].1;
        assert_eq!(it.metric(1, r#"neap_metered_bytes_total{class="calls",tenant="acme"}"#), on_the_wire);

        it.wires.borrow_mut().cut.clear();
        it.fleet.network.lost(&[backup]);
        it.run_for(Span::secs(1));
    }
}

#[test]
fn neither_end_may_be_outside_and_between_two_tenants_both_rules_hold() {
    let places = Places { west: [1, 4, 5].into(), ..ways() };
    let mut it = Ruled::new(&WAYS, false).start(&places);
    let streams = [(Kind::Acme, 1, 5), (Kind::Acme, 5, 1), (Kind::Both, 1, 2), (Kind::Both, 1, 4)];
    let streams = streams.map(|(kind, from, to)| it.stream(kind, from, to));
    assert_eq!(streams.map(|stream| it.delivered(stream)), [0.0, 0.0, 0.0, 1.0]);
    for (node, to, from, cause) in [
        (1, "10.1.5.1", "10.1.1.1", "node5 is not tagged `eu`"),
        (5, "10.1.1.1", "10.1.5.1", "node5 is not tagged `eu`"),
        (4, "10.2.3.1", "10.1.4.1", "node3 is not tagged `west`"),
    ] {
        let why = it.why(node, to, Some(from));
        assert_eq!((why.rule.unwrap().obstacle.as_deref(), why.paths.len()), (Some(cause), 0));
    }
}

#[test]
fn a_running_flow_that_loses_its_last_allowed_path_is_shown_on_no_other_and_is_a_trouble_in_the_history() {
    let mut it = Ruled::new(&WAYS, false).start(&ways());
    let stream = it.stream(Kind::AcmeBackup, 1, 4);
    it.fleet.network.lost(&[stream]);
    it.cut((2, 3));
    it.run_for(Span::secs(3));
    let why = it.why(1, "10.1.4.1", Some("10.1.1.1"));
    let tunnels = Vec::from_iter(why.flows.unwrap().listed.into_iter().map(|it| it.tunnel));
    assert_eq!((tunnels, why.paths.len()), (vec![None], 0));

    it.fleet.network[1].troubles.clear();
    it.run_for(Span::secs(2));
    let ends = [["10.1.1.1", "10.1.4.1"].map(|it| it.parse().unwrap())].into();
    let troubles = &it.fleet.network[1].troubles;
    let Some(Event::HostReading { reading, .. }) = troubles.last() else { panic!("{troubles:?}") };
    assert_eq!(reading.refused_flows, Some(ends));
    assert!((95..=105).contains(&reading.refused), "{reading:?}");
}

#[test]
fn an_expired_packet_is_answered_along_its_own_trail() {
    for is_sealed in [false, true] {
        let tunnels = [(1, 2, 10), (2, 3, 10), (3, 4, 10), (4, 6, 10), (1, 5, 1), (4, 5, 1), (3, 5, 1)];
        let places = Places { eu: [1, 2, 3, 4, 6].into(), metered: [(1, 5)].into(), ..ways() };
        let mut it = Ruled::new(&tunnels, is_sealed).start(&places);
        let streams = [(Kind::Acme, 2), (Kind::Acme, 3), (Kind::Backup, 3)].map(|(kind, ttl)| {
            let stream = it.stream(kind, 1, 6);
            (it.fleet.network[stream].ttl, it.fleet.network[stream].every) = (ttl, Span::millis(50));
            stream
        });
        it.run_for(Span::secs(2));
        assert!(streams.iter().all(|&stream| it.fleet.network[stream].errors > 20));
    }
}

#[test]
fn a_shared_prefix_is_served_by_the_nearest_announcer_that_the_rule_allows() {
    for (prefix, address) in [("10.1.50.0/24", "10.1.50.1"), ("10.1.50.1/32", "10.1.50.1")] {
        let mut it = Ruled::new(&WAYS, false);
        it.networks = [(5, prefix), (3, prefix), (4, prefix)].into();
        let mut it = it.start(&ways());
        if prefix.ends_with("/32") {
            assert_eq!(it.why(1, address, Some("10.1.1.1")).id, 3);
        }
        let stream = it.stream(Kind::Acme, 1, 3);
        it.fleet.network[stream].address = address.parse().unwrap();
        assert_eq!(it.fleet.network.lost(&[stream]), 0);
        assert_eq!(it.why(1, address, Some("10.1.1.1")).id, 3);
        // Not even a question about the connection goes there.
        assert_eq!(it.packets(Kind::Free, 1, 5), 0);

        it.fleet.network.crash(3);
        it.fleet.network[stream].to = 4;
        it.run_for(Span::secs(7));
        assert_eq!(it.delivered(stream), 1.0);
    }
}

#[test]
fn a_relay_that_has_given_its_links_other_numbers_sends_no_bound_packet_astray() {
    let tunnels = [(1, 2, 200), (2, 3, 5), (3, 4, 5), (2, 5, 1), (4, 5, 1)];
    let mut it = Ruled::new(&tunnels, false).start(&ways());
    let stream = it.stream(Kind::Acme, 1, 4);
    it.fleet.network.lost(&[stream]);
    // The ingress is far away, so its packets keep coming while the numbers of these two tunnels are exchanged.
    let swapped = it.fleet.network[2].interfaces.clone();
    for (name, other) in [("to3", "to5"), ("to5", "to3")] {
        it.fleet.network[2].interfaces.insert(name.into(), swapped[other]);
    }
    it.fleet.network.reload(2);
    it.run_for(Span::secs(5));
    assert_eq!(it.delivered(stream), 1.0);
}

#[test]
fn restarts_at_either_end_lose_no_bound_packet() {
    let mut it = Ruled::new(&WAYS, true).start(&ways());
    let streams = [(1, 4), (4, 1)].map(|(from, to)| it.stream(Kind::AcmeBackup, from, to));
    for node in [1, 4] {
        it.run_for(Span::secs(5));
        it.fleet.network.restart(node);
        assert_eq!(it.fleet.network.lost(&streams), 0, "{}", it.fleet.network.losses(&streams));
    }
    it.run_for(Span::secs(1));
}

/// From 1 to 3 the way by 5 is outside `eu`, and the one by 2 is all that is left. Node 4 is further from both.
const STANDBY: [(usize, usize, u64); 5] = [(1, 2, 4), (2, 3, 4), (1, 4, 25), (1, 5, 7), (3, 5, 7)];

#[test]
fn an_anycast_connection_waits_for_its_allowed_path_as_it_would_for_a_route() {
    let faults: [fn(&mut Ruled); 3] = [
        |it| it.fleet.network.restart(2),
        |it| {
            it.fleet.network.crash(3);
            it.run_for(Span::secs(1));
            it.fleet.network.start(3);
        },
        |it| {
            it.cut((1, 2));
            it.run_for(Span::secs(1));
            it.wires.borrow_mut().cut.clear();
        },
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut it = Ruled::new(&STANDBY, false);
        it.networks = [3, 4].map(|node| (node, "10.1.50.1/32")).into();
        let mut it = it.start(&Places { metered: [].into(), ..ways() });
        let stream = it.stream(Kind::Acme, 1, 3);
        it.fleet.network[stream].address = "10.1.50.1".parse().unwrap();
        it.run_for(Span::secs(12));
        fault(&mut it);
        it.run_for(Span::secs(10));
        assert_eq!(it.delivered(stream), 1.0, "after fault {number}");
        assert!(it.fleet.network[stream].arrived.values().all(|it| it.node == 3), "after fault {number}");

        it.cut((2, 3));
        it.fleet.network[stream].to = 4;
        it.run_for(Span::secs(8));
        assert_eq!(it.delivered(stream), 1.0);
    }
}

#[test]
fn the_restart_of_the_only_relay_that_a_rule_allows_loses_no_packet() {
    for (kind, metered) in [(Kind::Acme, vec![]), (Kind::Backup, vec![(3, 5)])] {
        let mut it =
            Ruled::new(&STANDBY, false).start(&Places { metered: metered.into_iter().collect(), ..ways() });
        let streams = [(4, 3), (3, 4), (1, 3)].map(|(from, to)| it.stream(kind, from, to));
        for _ in 0..3 {
            it.run_for(Span::secs(12));
            it.fleet.network.restart(2);
            assert_eq!(it.fleet.network.lost(&streams), 0, "{kind:?}: {}", it.fleet.network.losses(&streams));
        }
    }
}

#[test]
fn packets_that_wait_for_an_allowed_path_hold_up_no_others_between_their_hosts() {
    let mut it = Ruled::new(&WAYS, false).start(&Places { metered: [(1, 2), (2, 3)].into(), ..ways() });
    let [free, backup] = [Kind::Free, Kind::Backup].map(|kind| it.stream(kind, 1, 2));
    it.fleet.network.drain(3, None);
    assert_eq!([free, free, backup].map(|stream| it.delivered(stream)), [1.0, 1.0, 0.0]);
    // A lasting drain is no reason to wait.
    it.run_for(Span::secs(20));
    let dropped = it.metric(1, r#"neap_rule_dropped_packets_total{class="backup",tenant=""}"#);
    assert_eq!(dropped, it.fleet.network[backup].sent.len());
}

#[test]
fn while_a_policy_spreads_no_packet_gets_its_tags_from_one_version_and_its_metered_tunnels_from_another() {
    let tunnels = [(1, 2, 5), (2, 3, 400), (3, 4, 5)];
    let outside = Places { eu: [1, 2, 3].into(), metered: [].into(), ..ways() };
    let metered = Places { eu: [1, 2, 3, 4].into(), metered: [(3, 4)].into(), ..ways() };
    let mut it = Ruled::new(&tunnels, false).start(&outside);
    let streams = [(1, 4), (4, 1)].map(|(from, to)| it.stream(Kind::AcmeBackup, from, to));
    for places in [&metered, &outside] {
        it.run_for(Span::secs(5));
        it.apply(places);
    }
    it.run_for(Span::secs(5));
    assert!(streams.iter().all(|&stream| it.fleet.network[stream].arrived.is_empty()));
}

#[test]
fn a_node_whose_only_neighbour_starts_from_an_old_disk_too_sends_nothing_by_the_old_rule() {
    for delay_ms in [1, 5, 40] {
        let [old, new] = [&[1, 2, 3][..], &[1, 2]].map(|eu| Places {
            eu: eu.iter().copied().collect(),
            metered: [].into(),
            ..ways()
        });
        let mut it = Ruled::new(&[(1, 2, delay_ms), (2, 3, 5)], false);
        let rules = std::mem::replace(&mut it.rules, RULES.replace("within =", "# within ="));
        let mut it = it.start(&old);
        let disk = it.fleet.network[1].disk.policy.clone();
        it.rules = rules;
        assert!(it.apply(&new));
        for node in [1, 2] {
            it.fleet.network.crash(node);
            it.fleet.network[node].disk.policy.clone_from(&disk);
        }
        // The new policy's first pieces are lost, so that routes would come sooner.
        let mut spoilt = 0;
        it.fleet.network.wire(2, 1).alter(move |datagram| {
            if matches!(PolicyFrame::decode(&datagram.bytes), Some(PolicyFrame::Piece { .. })) && spoilt < 3 {
                spoilt += 1;
                datagram.bytes.truncate(1);
            }
        });
        let stream = it.stream(Kind::Acme, 1, 3);
        [1, 2].into_iter().for_each(|node| it.fleet.network.start(node));
        it.run_for(Span::secs(10));
        assert!(it.fleet.network[stream].arrived.is_empty() && it.fleet.network.status(1).reachable == 2);
    }
}

/// To those two, all is as if theirs were the newest policy and the rest of the fleet dead, so they must route.
#[test]
fn two_neighbours_with_old_disks_keep_to_the_old_rule_only_until_one_hears_a_node_that_is_up_to_date() {
    let [old, new] = [&[1, 2, 3][..], &[2, 3]].map(|eu| Places {
        eu: eu.iter().copied().collect(),
        metered: [].into(),
        ..ways()
    });
    let mut it = Ruled::new(&[(1, 2, 5), (2, 3, 5)], false).start(&old);
    let disk = it.fleet.network[1].disk.policy.clone();
    assert!(it.apply(&new));
    it.cut((2, 3));
    for node in [1, 2] {
        it.fleet.network.crash(node);
        it.fleet.network[node].disk.policy.clone_from(&disk);
        it.fleet.network.start(node);
    }
    it.wires.borrow_mut().in_force.push(old);
    let stream = it.stream(Kind::Acme, 1, 2);
    it.run_for(Span::secs(10));
    assert_eq!(it.delivered(stream), 1.0);

    it.wires.borrow_mut().cut.clear();
    it.run_for(Span::secs(2));
    it.wires.borrow_mut().in_force = vec![new];
    assert_eq!(it.delivered(stream), 0.0);
}

#[test]
fn a_drain_is_unsafe_if_a_rule_allows_no_way_round() {
    let places = Places { eu: [1, 2, 3, 4, 5].into(), ..ways() };
    let mut it = Ruled::new(&WAYS, false).start(&places);
    assert_eq!(it.fleet.network.verdict(2, "drain --check").0, Verdict::Safe);
    assert!(it.apply(&ways()));
    for command in ["drain --check", "drain to3"] {
        let (verdict, words) = it.fleet.network.verdict(2, command);
        assert_eq!(verdict, Verdict::Unsafe);
        assert!(words.contains("class `backup` of tenant `acme` has no other allowed way"), "{words}");
    }
    assert_eq!(it.fleet.network.verdict(5, "drain --check").0, Verdict::Safe);
}

#[test]
fn the_only_allowed_exit_is_missed_also_by_nodes_that_accept_no_exit() {
    let mut it = Ruled::new(&WAYS, false);
    it.networks = [(4, "0.0.0.0/0"), (5, "0.0.0.0/0")].into();
    it.rules = RULES.replace("may_reach = ['10.2.0.0/16']", "may_reach = ['0.0.0.0/0']");
    let mut it = it.start(&ways());
    let (verdict, words) = it.fleet.network.verdict(4, "drain --check");
    assert_eq!(verdict, Verdict::Unsafe, "{words}");
    assert!(words.contains("no other allowed way that is undrained from node1 to 0.0.0.0/0"), "{words}");

    it.edit(&Places { eu: [1, 2, 3].into(), ..ways() });
    let words = it.fleet.apply_on(1, "--check").hazards.join("\n");
    assert!(words.contains("tenant `acme` would have no allowed path from node1 to 0.0.0.0/0"), "{words}");
}

#[test]
fn a_policy_is_unsafe_if_its_rules_would_drop_traffic() {
    let everywhere = Places { eu: [1, 2, 3, 4, 5].into(), ..ways() };
    let mut it = Ruled::new(&WAYS, false).start(&everywhere);
    let mut hazards = |places: &Places, rules: String| {
        it.rules = rules;
        it.edit(places);
        it.fleet.apply_on(1, "--check").hazards.join("\n")
    };
    let with = |metered: &[_]| Places { metered: metered.iter().copied().collect(), ..everywhere.clone() };
    assert_eq!(hazards(&with(&[(2, 3)]), RULES.into()), "");
    let words = hazards(&with(&[(1, 2), (2, 3)]), RULES.into());
    assert!(words.contains("class `backup` would have no allowed path from node1 to 10.1.2.0/24"), "{words}");
    let words = hazards(&ways(), RULES.into());
    assert!(words.contains("tenant `acme` would have no allowed path from node1 to 10.1.5.0/24"), "{words}");
    let words = hazards(&everywhere, RULES.replace("'eu'", "'ue'"));
    assert!(words.contains("no node is tagged `ue`"), "{words}");
}

#[test]
fn files_alone_give_rules_and_one_ends_word_meters_a_tunnel_and_the_map_shows_it() {
    let mut it = Ruled::new(&WAYS, false);
    it.wires.borrow_mut().in_force.push(Places { metered: [(1, 5)].into(), ..ways() });
    let network = &mut it.fleet.network;
    for node in 1..=5 {
        network.configure(
            node,
            &format!("tags = ['{}']\nannounce = ['10.1.{node}.0/24']", if node < 5 { "eu" } else { "uk" }),
        );
    }
    network[5].config = network[5].config.replace("'to1'", "'to1'\nmetered = true");
    // The relays know neither the class nor the tenant.
    [1, 4].into_iter().for_each(|node| network[node].config += RULES);
    network.start_all();
    let streams = [(Kind::Backup, 1, 5), (Kind::Backup, 4, 1), (Kind::Acme, 4, 1)];
    let streams = streams.map(|(kind, from, to)| it.stream(kind, from, to));
    // The first packets wait for the map, and none of them may be lost.
    it.run_for(Span::secs(1));
    assert_eq!(it.fleet.network.lost(&streams), 0);
    let Answer::Map(findings) = it.fleet.network.ask(3, Request::Map { local: false, flows: false }) else {
        panic!()
    };
    let map = findings.map();
    assert!(map.tunnels.iter().filter(|it| it.metered).map(|it| it.from_id).eq([1, 5]));
    assert_eq!(map.nodes[4].tags, ["uk"]);
    let scenario = neap_cli::map::export(&map).scenario;
    assert_eq!(scenario.tunnels.iter().filter(|it| it.metered == Some(true)).count(), 1);
    assert_eq!(scenario.nodes[4].tags, ["uk"]);

    it.cut((1, 4));
    it.run_for(Span::secs(3));
    assert_eq!(it.fleet.network.verdict(2, "drain --check").0, Verdict::Unsafe);
}
