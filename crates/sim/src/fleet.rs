//! All the nodes, in groups that can run side by side for a short window.
//!
//! No tunnel between two groups is ever shorter than a window, so nothing that one group does in a window can
//! reach another before it ends. The groups depend on the scenario alone, and so the results do not depend on
//! the number of threads.

use std::ops::{Index, IndexMut};

use neap_scenario::{Action, DirIx, MILLISECOND, Nanos, Network, NodeIx, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clock::Clock;
use crate::host::{Group, Note, Place};
use crate::node::{Link, Node};
use crate::wire::Wire;

/// Longer than the tunnels inside a site, and shorter than nearly all between sites.
pub const WINDOW: Nanos = 2 * MILLISECOND;
/// A smaller network has too little work in a window to share out.
const LEAST_TO_SPLIT: usize = 100;
const MOST_GROUPS: usize = 64;
/// The nodes' first starts are spread over this time, so that their timers are not in step.
const BOOT_SPREAD: Nanos = 50 * MILLISECOND;

pub struct Fleet {
    #[expect(clippy::vec_box, reason = "a group changes hands without being copied")]
    pub groups: Vec<Box<Group>>,
    places: Vec<Place>,
    /// For each direction, the sender and its number for the link.
    senders: Vec<(Place, u16)>,
}

impl Fleet {
    pub fn new(scenario: &Scenario, rng: &mut ChaCha8Rng) -> Self {
        let places = places(scenario);
        let mut senders = vec![(Place::default(), 0); scenario.dirs()];
        for (node, &place) in scenario.nodes.iter().zip(&places) {
            for (&(_, dir), link) in node.links.iter().zip(0..) {
                senders[dir] = (place, link);
            }
        }
        let count = places.iter().map(|place| place.group + 1).max().unwrap_or(0);
        let mut groups: Vec<_> =
            (0..count).map(|group| Box::new(Group::new(group, ChaCha8Rng::from_rng(rng)))).collect();
        for (at, (spec, place)) in scenario.nodes.iter().zip(&places).enumerate() {
            let link = |&(_, dir): &(NodeIx, DirIx)| {
                Link::new(dir, senders[dir ^ 1], Wire::new(scenario.tunnels[dir / 2].params[dir % 2]))
            };
            let clock = Clock::new(rng.random_range(0..1 << 42), spec.clock_drift_ppm);
            let node = Node::new(at, spec.links.iter().map(link).collect(), clock);
            groups[usize::from(place.group)].add_node(node, rng.random_range(0..BOOT_SPREAD));
        }
        Self { groups, places, senders }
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

    pub fn wire(&self, dir: DirIx) -> &Wire {
        let (place, link) = self.senders[dir];
        &self.node(place).links[usize::from(link)].wire
    }

    pub fn wire_mut(&mut self, dir: DirIx) -> &mut Wire {
        let (node, link) = self.sender(dir);
        &mut node.links[link].wire
    }

    pub fn first_due(&self) -> Nanos {
        self.groups.iter().map(|group| group.first_due()).min().unwrap_or(Nanos::MAX)
    }

    /// Passes on the packets between groups, and adds what the nodes have done to `notes`, in order of time.
    pub fn collect(&mut self, notes: &mut Vec<(Nanos, Note)>) {
        for index in 0..self.groups.len() {
            notes.append(&mut self.groups[index].notes);
            let mut letters = std::mem::take(&mut self.groups[index].outgoing);
            for letter in letters.drain(..) {
                self.groups[usize::from(letter.to.group)].accept(letter);
            }
            self.groups[index].outgoing = letters;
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

/// Keeps nodes in one group if a tunnel between them is ever shorter than a window.
fn places(scenario: &Scenario) -> Vec<Place> {
    let mut short = vec![false; scenario.tunnels.len()];
    let later = scenario.events.iter().filter_map(|event| match event.action {
        Action::Set { tunnel, params } => Some((tunnel, params)),
        _ => None,
    });
    for (tunnel, params) in scenario.tunnels.iter().map(|tunnel| tunnel.params).enumerate().chain(later) {
        short[tunnel] |= params.iter().any(|params| params.delay < WINDOW);
    }
    // A tunnel that loses everything at first may work later.
    let mut whole = Network::new(scenario);
    for (tunnel, spec) in scenario.tunnels.iter().enumerate() {
        whole.apply(&Action::Set {
            tunnel,
            params: spec.params.map(|params| neap_scenario::Params { loss: 0.0, ..params }),
        });
    }
    let clusters = whole.components_over(|tunnel| short[tunnel]);

    let most = if clusters.len() < LEAST_TO_SPLIT { 1 } else { MOST_GROUPS };
    let (mut group_of, mut sizes, mut seen) = (vec![None; clusters.len()], vec![0; most], 0);
    let place = |&cluster: &u32| {
        let group = *group_of[cluster as usize].get_or_insert_with(|| {
            seen += 1;
            (seen - 1) % most
        });
        sizes[group] += 1;
        Place { group: group as u16, index: sizes[group] - 1 }
    };
    clusters.iter().map(place).collect()
}
