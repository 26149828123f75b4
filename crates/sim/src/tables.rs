//! A copy of every node's routes, laid out by destination.
//!
//! The loop check walks one destination's routes after every change. In the routers' own tables each step of
//! that walk would miss the cache; here a destination's routes lie side by side.

use neap_core::{LinkId, NextHops};
use neap_scenario::{DirIx, NodeIx, Scenario};
use rustc_hash::FxHashMap;
use smallvec::smallvec;

const NO_ROUTE: u32 = u32::MAX;
const SPLIT: u32 = u32::MAX - 1;

pub struct Tables<'a> {
    scenario: &'a Scenario,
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
            dirs: vec![NO_ROUTE; nodes * nodes],
            splits: FxHashMap::default(),
            far_ends: (0..scenario.dirs()).map(|dir| (scenario.ends(dir).1 as u32, false)).collect(),
            transit: vec![false; nodes],
        }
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

    pub fn transit(&self, node: NodeIx) -> bool {
        self.transit[node]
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
