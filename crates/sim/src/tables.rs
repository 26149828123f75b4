//! The table that each node has published, and a copy of all their routes laid out by destination.
//!
//! The loop check walks one destination's routes after every change. In the routers' own tables each step of
//! that walk would miss the cache; here a destination's routes lie side by side.

use neap_core::{LinkId, NextHops, Table};
use neap_scenario::{DirIx, NodeIx, Scenario};
use rustc_hash::FxHashMap;
use smallvec::smallvec;

const NO_ROUTE: u32 = u32::MAX;
const SPLIT: u32 = u32::MAX - 1;

pub struct Tables<'a> {
    scenario: &'a Scenario,
    published: Vec<Option<Table>>,
    paused: Vec<bool>,
    /// For each destination and node, the direction of its one next hop.
    dirs: Vec<u32>,
    splits: FxHashMap<(NodeIx, NodeIx), NextHops>,
    /// For each direction, the far node, and whether that is alive and admits the sender's tag.
    far_ends: Vec<(u32, bool)>,
    transit: Vec<bool>,
}

impl<'a> Tables<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let nodes = scenario.nodes.len();
        Self {
            scenario,
            published: vec![None; nodes],
            paused: vec![false; nodes],
            dirs: vec![NO_ROUTE; nodes * nodes],
            splits: FxHashMap::default(),
            far_ends: (0..scenario.dirs()).map(|dir| (scenario.ends(dir).1 as u32, false)).collect(),
            transit: vec![false; nodes],
        }
    }

    /// The table of a process that is running or paused.
    pub fn table(&self, node: NodeIx) -> Option<&Table> {
        self.published[node].as_ref()
    }

    /// The table of a process that is running.
    pub fn forwarding(&self, node: NodeIx) -> Option<&Table> {
        self.table(node).filter(|_| !self.paused[node])
    }

    pub fn is_paused(&self, node: NodeIx) -> bool {
        self.paused[node]
    }

    pub fn set_paused(&mut self, node: NodeIx, paused: bool) {
        self.paused[node] = paused;
    }

    /// Returns whether anything but routes has changed.
    pub fn publish(&mut self, node: NodeIx, table: Option<Table>) -> bool {
        let old = std::mem::replace(&mut self.published[node], table);
        let mut links = (0..self.scenario.nodes[node].links.len() as u16).map(LinkId);
        old.as_ref().zip(self.table(node)).is_none_or(|(old, new)| {
            old.transit() != new.transit() || links.any(|link| old.port(link) != new.port(link))
        })
    }

    /// Returns whether that is a change, as do the other setters.
    pub fn set_route(&mut self, node: NodeIx, dest: NodeIx, hops: Option<&NextHops>) -> bool {
        let new = match hops {
            None => NO_ROUTE,
            Some(NextHops::One(link)) => self.dir(node, *link) as u32,
            Some(NextHops::Split(_)) => SPLIT,
        };
        let old = std::mem::replace(&mut self.dirs[dest * self.transit.len() + node], new);
        if new == SPLIT {
            return hops.and_then(|hops| self.splits.insert((node, dest), hops.clone())).as_ref() != hops;
        }
        if old == SPLIT {
            self.splits.remove(&(node, dest));
        }
        old != new
    }

    pub fn set_admitted(&mut self, dir: DirIx, admitted: bool) -> bool {
        std::mem::replace(&mut self.far_ends[dir].1, admitted) != admitted
    }

    pub fn set_transit(&mut self, node: NodeIx, transit: bool) -> bool {
        std::mem::replace(&mut self.transit[node], transit) != transit
    }

    /// The node's next hops over directions that are `usable`, and whose far end would take the packet further.
    pub fn next_hops(
        &self,
        node: NodeIx,
        dest: NodeIx,
        usable: impl Fn(DirIx) -> bool,
    ) -> neap_judge::NextHops {
        let far_end = |dir: DirIx| {
            let (far, admitted) = self.far_ends[dir];
            let far = far as NodeIx;
            (admitted && (far == dest || self.transit[far]) && usable(dir)).then_some(far)
        };
        match self.dirs[dest * self.transit.len() + node] {
            NO_ROUTE => smallvec![],
            SPLIT => self.splits[&(node, dest)]
                .shares()
                .filter_map(|(link, buckets)| Some((far_end(self.dir(node, link))?, buckets)))
                .collect(),
            dir => far_end(dir as DirIx).map_or(smallvec![], |far| smallvec![(far, u64::MAX)]),
        }
    }

    fn dir(&self, node: NodeIx, link: LinkId) -> DirIx {
        self.scenario.nodes[node].links[link.index()].1
    }
}
