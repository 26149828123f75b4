//! All the nodes, in groups that can run side by side for a short window.
//!
//! No tunnel between two groups is ever shorter than a window, and no uplink or host serves two, so nothing that one
//! group does in a window can reach another before it ends.
//! The groups depend on the scenario alone, and so the results do not depend on
//! the number of threads.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use neap_scenario::{DirIx, Grain, MILLISECOND, Nanos, NodeIx, Scenario, TunnelIx, Underlay};
use petgraph::unionfind::UnionFind;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clock::Clock;
use crate::host::{Group, Machine, Note};
use crate::node::{Link, Node, Place};
use crate::side_stream;
use crate::wire::Wire;

/// A longer window means fewer hand-overs, but joins neighbouring sites into one group. The first is taken that
/// leaves no group with more than one part in `LEAST_PARTS` of the nodes.
const WINDOWS: [Nanos; 3] = [2 * MILLISECOND, MILLISECOND, MILLISECOND / 2];
const LEAST_PARTS: usize = 16;
/// A smaller network has too little work in a window to share out.
const LEAST_TO_SPLIT: usize = 100;
const MOST_GROUPS: usize = 64;
/// The nodes' first starts are spread over this time, so that their timers are not in step.
const BOOT_SPREAD: Nanos = 50 * MILLISECOND;

pub struct Fleet {
    pub window: Nanos,
    #[expect(clippy::vec_box, reason = "a group changes hands without being copied")]
    pub groups: Vec<Box<Group>>,
    places: Vec<Place>,
    /// For each direction, the sender and its number for the link.
    senders: Vec<(Place, u16)>,
    uplinks: Vec<BTreeSet<DirIx>>,
    underlay: Underlay,
}

impl Fleet {
    pub fn new(scenario: &Scenario, rng: &mut ChaCha8Rng) -> Self {
        let (window, places) = partition(scenario);
        let mut senders = vec![(Place::default(), 0); scenario.dirs()];
        for (node, &place) in scenario.nodes.iter().zip(&places) {
            for (&(_, dir), link) in node.links.iter().zip(0..) {
                senders[dir] = (place, link);
            }
        }
        let count = places.iter().map(|place| place.group + 1).max().unwrap_or(0);
        let mut groups: Vec<_> =
            (0..count).map(|group| Box::new(Group::new(group, ChaCha8Rng::from_rng(rng)))).collect();
        let mut wires_rng = side_stream(rng, 1);
        let (mut hosts_rng, mut machines) = (side_stream(rng, 4), vec![None; scenario.hosts.len()]);
        let underlay = Underlay::new(scenario.uplinks.len(), Grain::Fluid);
        for (at, (spec, place)) in scenario.nodes.iter().zip(&places).enumerate() {
            let clock = Clock::new(rng.random_range(0..1 << 42), spec.clock_drift_ppm);
            let link = |&(_, dir): &(NodeIx, DirIx)| {
                let pipe = underlay.pipe(scenario.tunnels[dir / 2].params[dir % 2]);
                Link::new(dir, senders[dir ^ 1], Wire::new(pipe, &mut wires_rng))
            };
            let node = Node::new(at, spec.links.iter().map(link).collect(), clock);
            let group = &mut groups[usize::from(place.group)];
            group.add_node(node, rng.random_range(0..BOOT_SPREAD));
            if let Some(host) = spec.host {
                let machine = *machines[host].get_or_insert_with(|| {
                    group.machines.push(Machine::new(&scenario.hosts[host], &mut hosts_rng));
                    group.machines.len() - 1
                });
                group.seat_last_node(machine);
            }
        }
        Self { window, groups, places, senders, uplinks: uplink_members(scenario), underlay }
    }

    /// A copy that shares nothing.
    pub fn fork(&self) -> Self {
        let (mut groups, underlay) = (self.groups.clone(), self.underlay.fork());
        let links = groups.iter_mut().flat_map(|group| &mut group.nodes).flat_map(|node| &mut node.links);
        links.for_each(|link| link.wire.move_to(&underlay));
        let (places, senders, uplinks) = (self.places.clone(), self.senders.clone(), self.uplinks.clone());
        Self { window: self.window, groups, places, senders, uplinks, underlay }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        (0..self.places.len()).map(|at| &self[at])
    }

    /// The node's group, and its index there.
    pub fn group_of(&mut self, at: NodeIx) -> (&mut Group, u16) {
        let place = self.places[at];
        (&mut self.groups[usize::from(place.group)], place.index)
    }

    /// The sender of a direction, and its number for the link.
    pub fn sender(&mut self, dir: DirIx) -> (&mut Node, usize) {
        let (place, link) = self.senders[dir];
        (&mut self.groups[usize::from(place.group)].nodes[usize::from(place.index)], link.into())
    }

    /// The receiver's number for the link of a direction.
    pub fn far_link(&self, dir: DirIx) -> neap_core::LinkId {
        neap_core::LinkId(self.senders[dir ^ 1].1)
    }

    /// Whether both ends have the tunnel, or had it when they last ran.
    pub fn is_open(&self, tunnel: TunnelIx) -> bool {
        self.senders[2 * tunnel..][..2]
            .iter()
            .all(|&(place, link)| self.node(place).links[usize::from(link)].is_added)
    }

    pub fn wire(&self, dir: DirIx) -> &Wire {
        let (place, link) = self.senders[dir];
        &self.node(place).links[usize::from(link)].wire
    }

    pub fn wire_mut(&mut self, dir: DirIx) -> &mut Wire {
        let (node, link) = self.sender(dir);
        &mut node.links[link].wire
    }

    /// A direction, and all that ever share its present uplink.
    pub fn on_same_queue(&self, dir: DirIx) -> impl Iterator<Item = DirIx> {
        let uplink = self.wire(dir).pipe().params().uplink;
        uplink.into_iter().flat_map(|uplink| &self.uplinks[uplink]).copied().chain([dir])
    }

    pub fn first_due(&self) -> Nanos {
        self.groups.iter().map(|group| group.first_due()).min().unwrap_or(Nanos::MAX)
    }

    /// Passes on the packets between groups, and adds what the nodes have done to `notes`, in order of time.
    pub fn collect(&mut self, notes: &mut Vec<(Nanos, Note)>) {
        for index in 0..self.groups.len() {
            notes.append(&mut self.groups[index].notes);
            let mut packets = std::mem::take(&mut self.groups[index].outgoing);
            for packet in packets.drain(..) {
                self.groups[usize::from(packet.to.group)].accept(packet);
            }
            self.groups[index].outgoing = packets;
        }
        notes.sort_by_key(|note| note.0);
    }

    fn node(&self, place: Place) -> &Node {
        &self.groups[usize::from(place.group)].nodes[usize::from(place.index)]
    }
}

impl Index<NodeIx> for Fleet {
    type Output = Node;

    fn index(&self, at: NodeIx) -> &Node {
        self.node(self.places[at])
    }
}

impl IndexMut<NodeIx> for Fleet {
    fn index_mut(&mut self, at: NodeIx) -> &mut Node {
        let (group, index) = self.group_of(at);
        &mut group.nodes[usize::from(index)]
    }
}

fn partition(scenario: &Scenario) -> (Nanos, Vec<Place>) {
    let count = scenario.nodes.len();
    if count < LEAST_TO_SPLIT {
        return (WINDOWS[0], (0..count as u16).map(|index| Place { group: 0, index }).collect());
    }
    let choices = WINDOWS.map(|window| (window, clusters(scenario, window)));
    let even = choices.iter().find(|(_, clusters)| clusters[0].len() * LEAST_PARTS <= count);
    let (window, clusters) = even.unwrap_or(&choices[0]);

    let (mut places, mut sizes) = (vec![Place::default(); count], [0; MOST_GROUPS]);
    for cluster in clusters {
        let (size, group) =
            sizes.iter_mut().zip(0..).min_by_key(|(size, _)| **size).expect("there are groups");
        *size += cluster.len();
        cluster.iter().for_each(|&node| places[node].group = group);
    }
    // A group holds its nodes in the scenario's order.
    let mut next = [0; MOST_GROUPS];
    for place in &mut places {
        place.index = next[usize::from(place.group)];
        next[usize::from(place.group)] += 1;
    }
    (*window, places)
}

/// For each uplink, the directions that are ever on it.
fn uplink_members(scenario: &Scenario) -> Vec<BTreeSet<DirIx>> {
    let mut members = vec![BTreeSet::new(); scenario.uplinks.len()];
    for (dir, uplink) in scenario.params_ever().filter_map(|(dir, params)| Some((dir, params.uplink?))) {
        members[uplink].insert(dir);
    }
    members
}

/// The sets of nodes that ever share a host, an uplink or a tunnel shorter than `window`, the largest first.
fn clusters(scenario: &Scenario, window: Nanos) -> Vec<Vec<NodeIx>> {
    let (count, mut first_senders) = (scenario.nodes.len(), vec![None; scenario.uplinks.len()]);
    let mut sets = UnionFind::new(count);
    for (dir, params) in scenario.params_ever() {
        let (from, to) = scenario.ends(dir);
        if params.delay < window {
            sets.union(from, to);
        }
        if let Some(uplink) = params.uplink {
            sets.union(from, *first_senders[uplink].get_or_insert(from));
        }
    }
    let mut first_guests = vec![None; scenario.hosts.len()];
    for (node, host) in (0..count).filter_map(|node| Some((node, scenario.nodes[node].host?))) {
        sets.union(node, *first_guests[host].get_or_insert(node));
    }
    let mut clusters = vec![Vec::new(); count];
    (0..count).for_each(|node| clusters[sets.find(node)].push(node));
    clusters.sort_by_key(|cluster| Reverse(cluster.len()));
    clusters
}

#[cfg(test)]
mod tests {
    use neap_scenario::generate::Provider;

    use super::*;

    #[test]
    fn every_node_is_found_again_and_no_short_tunnel_leaves_its_group() {
        for sites in [1, 20, 200] {
            let provider = Provider {
                seed: 1,
                duration_s: 60.0,
                nodes: 500,
                sites: Some(sites),
                tunnels: None,
                flows: Some(1),
                load: 0.3,
                faults: 0,
                churn: 1.0,
            };
            let scenario = provider.generate().unwrap().resolve().unwrap();
            let fleet = Fleet::new(&scenario, &mut ChaCha8Rng::seed_from_u64(1));
            assert!(fleet.nodes().map(|node| node.at).eq(0..500), "{sites} sites");
            assert_eq!(fleet.groups.len() > 1, sites > 1);
            for dir in 0..scenario.dirs() {
                let [from, to] = <[_; 2]>::from(scenario.ends(dir)).map(|node| fleet.places[node].group);
                assert!(from == to || fleet.wire(dir).pipe().params().delay >= fleet.window);
            }
        }
    }
}
