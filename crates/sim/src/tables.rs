//! The table that each node has published, and a copy of all their routes laid out by destination.
//!
//! The loop check walks one destination's routes after every change. In the routers' own tables each step of
//! that walk would miss the cache; here a destination's routes lie side by side.

use neap_core::{LinkId, NextHops, Table};
use neap_scenario::{DirIx, NodeIx, Scenario};
use rustc_hash::FxHashMap;
use smallvec::smallvec;

const NO_ROUTE: u16 = u16::MAX;
const SPLIT: u16 = u16::MAX - 1;

pub struct Tables<'a> {
    scenario: &'a Scenario,
    published: Vec<Option<Table>>,
    paused: Vec<bool>,
    /// For each destination and node, its one next hop.
    next: Vec<u16>,
    splits: FxHashMap<(NodeIx, NodeIx), NextHops>,
    /// For each direction, whether the far node is alive and admits the sender's tag.
    admitted: Vec<bool>,
    transit: Vec<bool>,
}

impl<'a> Tables<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let nodes = scenario.nodes.len();
        Self {
            scenario,
            published: vec![None; nodes],
            paused: vec![false; nodes],
            next: vec![NO_ROUTE; nodes * nodes],
            splits: FxHashMap::default(),
            admitted: vec![false; scenario.dirs()],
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
            Some(NextHops::One(link)) => self.far(node, *link) as u16,
            Some(NextHops::Split(_)) => SPLIT,
        };
        let old = std::mem::replace(&mut self.next[dest * self.transit.len() + node], new);
        if new == SPLIT {
            return hops.and_then(|hops| self.splits.insert((node, dest), hops.clone())).as_ref() != hops;
        }
        if old == SPLIT {
            self.splits.remove(&(node, dest));
        }
        old != new
    }

    pub fn set_admitted(&mut self, dir: DirIx, admitted: bool) -> bool {
        std::mem::replace(&mut self.admitted[dir], admitted) != admitted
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
        let far_end = |far: NodeIx| {
            let dir = self.scenario.dir(node, far)?;
            (self.admitted[dir] && (far == dest || self.transit[far]) && usable(dir)).then_some(far)
        };
        match self.next[dest * self.transit.len() + node] {
            NO_ROUTE => smallvec![],
            SPLIT => self.splits[&(node, dest)]
                .shares()
                .filter_map(|(link, buckets)| Some((far_end(self.far(node, link))?, buckets)))
                .collect(),
            far => far_end(far.into()).map_or(smallvec![], |far| smallvec![(far, u64::MAX)]),
        }
    }

    /// Leaves out of `dests` those whose route from the node plainly ends without coming back to it.
    ///
    /// All the walks take each step together, so that their cache misses overlap.
    pub fn keep_suspects(&self, node: NodeIx, dests: &mut Vec<NodeIx>) {
        let count = self.transit.len();
        let mut walks: Vec<_> = dests.drain(..).map(|dest| (dest, node as u16)).collect();
        for _ in 0..count {
            walks.iter_mut().for_each(|(dest, at)| *at = self.next[*dest * count + usize::from(*at)]);
            walks.retain(|&(dest, at)| {
                let suspect = at == SPLIT || usize::from(at) == node;
                dests.extend(suspect.then_some(dest));
                !suspect && at != NO_ROUTE
            });
            if walks.is_empty() {
                break;
            }
        }
    }

    fn far(&self, node: NodeIx, link: LinkId) -> NodeIx {
        self.scenario.nodes[node].links[link.index()].0
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_destination_with_a_loop_through_the_node_stays_a_suspect() {
        let (mut rng, mut loops, mut cleared) = (ChaCha8Rng::seed_from_u64(1), 0, 0);
        for seed in 0..50 {
            let scenario = crate::search::scenario(seed).resolve().unwrap();
            let (mut tables, count) = (Tables::new(&scenario), scenario.nodes.len());
            (0..scenario.dirs()).for_each(|dir| _ = tables.set_admitted(dir, true));
            for (node, spec) in scenario.nodes.iter().enumerate() {
                tables.set_transit(node, true);
                for dest in (0..count).filter(|&dest| dest != node) {
                    let links = [(); 2].map(|()| LinkId(rng.random_range(0..spec.links.len() as u16)));
                    let ways = if rng.random_bool(0.1) { 2 } else { 1 };
                    let hops = NextHops::from_buckets(std::array::from_fn(|bucket| links[bucket % ways]));
                    tables.set_route(node, dest, Some(&hops));
                }
            }
            let mut suspects = (0..count).collect();
            tables.keep_suspects(0, &mut suspects);
            cleared += count - suspects.len();
            for (dest, bucket) in (0..count).flat_map(|dest| [(dest, 1), (dest, 2)]) {
                let next = |&at: &NodeIx| {
                    Some(tables.next_hops(at, dest, |_| true).into_iter().find(|hop| hop.1 & bucket != 0)?.0)
                };
                if std::iter::successors(Some(0), next).skip(1).take(count).any(|at| at == 0) {
                    loops += 1;
                    assert!(suspects.contains(&dest), "seed {seed}, destination {dest}");
                }
            }
        }
        assert!(loops > 100 && cleared > 100, "{loops} loops, {cleared} cleared");
    }
}
