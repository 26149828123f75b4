//! The table that each node has published, and a copy of all their routes laid out by destination.
//!
//! The loop check walks one destination's routes after every change. In the routers' own tables each step of
//! that walk would miss the cache; here a destination's routes lie side by side. Only the vector can close a
//! loop, since every packet runs out of waypoints.

use neap_core::{LinkId, Table};
use neap_scenario::{DirIx, Hop, NodeIx, Scenario};

const NO_ROUTE: u16 = u16::MAX;

#[derive(Clone)]
pub struct Tables<'a> {
    scenario: &'a Scenario,
    published: Vec<Option<Table>>,
    paused: Vec<bool>,
    /// For each destination and node, the vector's next hop.
    next: Vec<u16>,
    /// The same for which of the tunnels to it, apart so that a walk need not load it.
    nth: Vec<u8>,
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
            nth: vec![0; nodes * nodes],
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
            let ports = |table: &Table, link| (table.port(link), table.open_port(link));
            old.transit() != new.transit() || links.any(|link| ports(old, link) != ports(new, link))
        })
    }

    /// Returns whether that is a change, as do the other setters.
    pub fn set_route(&mut self, node: NodeIx, dest: NodeIx, link: Option<LinkId>) -> bool {
        let hop = link.map(|link| self.scenario.hop(self.scenario.nodes[node].links[link.index()].1));
        let new = hop.map_or((NO_ROUTE, 0), |hop| (hop.node() as u16, hop.nth.unwrap_or(0)));
        let at = dest * self.transit.len() + node;
        (std::mem::replace(&mut self.next[at], new.0), std::mem::replace(&mut self.nth[at], new.1)) != new
    }

    pub fn set_admitted(&mut self, dir: DirIx, admitted: bool) -> bool {
        std::mem::replace(&mut self.admitted[dir], admitted) != admitted
    }

    pub fn set_transit(&mut self, node: NodeIx, transit: bool) -> bool {
        std::mem::replace(&mut self.transit[node], transit) != transit
    }

    /// The node's next hop, if its direction is `usable` and its far end would take the packet further.
    pub fn next_hop(&self, node: NodeIx, dest: NodeIx, usable: impl Fn(DirIx) -> bool) -> Option<Hop> {
        let at = dest * self.transit.len() + node;
        let far = NodeIx::from(Some(self.next[at]).filter(|&far| far != NO_ROUTE)?);
        let hop = Hop::by(far, self.nth[at]);
        let dir = self.scenario.dir(node, hop)?;
        (self.admitted[dir] && (far == dest || self.transit[far]) && usable(dir)).then_some(hop)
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
                let suspect = usize::from(at) == node;
                dests.extend(suspect.then_some(dest));
                !suspect && at != NO_ROUTE
            });
            if walks.is_empty() {
                break;
            }
        }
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
        for seed in 0..100 {
            let scenario = crate::search::scenario(seed).resolve().unwrap();
            let (mut tables, count) = (Tables::new(&scenario), scenario.nodes.len());
            (0..scenario.dirs()).for_each(|dir| _ = tables.set_admitted(dir, true));
            for (node, spec) in scenario.nodes.iter().enumerate() {
                tables.set_transit(node, true);
                for dest in (0..count).filter(|&dest| dest != node) {
                    tables.set_route(node, dest, Some(LinkId(rng.random_range(0..spec.links.len() as u16))));
                }
            }
            let mut suspects = (0..count).collect();
            tables.keep_suspects(0, &mut suspects);
            cleared += count - suspects.len();
            for dest in 0..count {
                let next = |&at: &NodeIx| tables.next_hop(at, dest, |_| true).map(Hop::node);
                if std::iter::successors(Some(0), next).skip(1).take(count).any(|at| at == 0) {
                    loops += 1;
                    assert!(suspects.contains(&dest), "seed {seed}, destination {dest}");
                }
            }
        }
        assert!(loops > 100 && cleared > 100, "{loops} loops, {cleared} cleared");
    }
}
