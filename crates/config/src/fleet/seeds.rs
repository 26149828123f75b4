//! Chooses the seeds in each node's file.
//!
//! A node keeps the seeds that it has for as long as those are in the fleet, so that an edit elsewhere leaves its file alone.

use std::collections::{BTreeMap, BTreeSet};

use super::members::Member;
use super::tables::Inventory;
use crate::keys::PublicKey;
use crate::peer::Seed;
use crate::source::Text;

const SEEDS: usize = 3;

pub struct Seeds<'a> {
    inventory: &'a Inventory,
    members: &'a [Member<'a>],
    /// The positions of the nodes that are not revoked.
    by_key: BTreeMap<PublicKey, usize>,
    /// Those of the first few that anyone can call, for a node that has too few such neighbours.
    spares: Vec<usize>,
}

impl<'a> Seeds<'a> {
    pub fn new(inventory: &'a Inventory, members: &'a [Member<'a>]) -> Self {
        let admitted = members.iter().enumerate().filter(|(_, it)| !it.node.revoked);
        let by_key = admitted.clone().flat_map(|(at, it)| it.node.keys().map(move |key| (key, at))).collect();
        let mut spares = Vec::from_iter(admitted.filter(|(_, it)| it.node.endpoint.is_some()).map(|it| it.0));
        spares.sort_unstable_by_key(|&at| members[at].id);
        spares.truncate(SEEDS + 1);
        Self { inventory, members, by_key, spares }
    }

    /// The endpoint and the key of each of the node's seeds. It `had` those in its last file.
    pub fn of(&self, member: &Member<'a>, had: &[Seed]) -> Vec<(String, PublicKey)> {
        let mut seen = BTreeSet::new();
        let can_call =
            |&far: &usize| self.members[far].id != member.id && self.endpoint(member, far).is_some();
        let kept = had.iter().filter_map(|it| self.by_key.get(&it.key).copied()).filter(can_call);
        let is_whole = !had.is_empty() && kept.clone().count() == had.len();
        // Neighbours spread the load of a whole fleet's start, and those at different sites do not fail together.
        let (mut sites, neighbours) = (BTreeSet::new(), member.peers_in_order(self.members));
        let neighbours = neighbours.iter().map(|it| it.0).filter(can_call);
        let (apart, others): (Vec<_>, Vec<_>) =
            neighbours.partition(|&far| sites.insert(self.members[far].site));
        let fresh = apart.into_iter().chain(others).chain(self.spares.iter().copied().filter(can_call));
        let chosen = kept.chain(fresh.filter(|_| !is_whole)).filter(|&far| seen.insert(far)).take(SEEDS);
        let seeds = chosen.flat_map(|far| {
            let endpoint =
                self.endpoint(member, far).map(|it| self.inventory.with_port(it, &self.members[far]));
            self.members[far].node.keys().filter_map(move |key| Some((endpoint.clone()?.into_inner(), key)))
        });
        seeds.collect()
    }

    /// Where the node calls another: as their first tunnel has it, or else as any node would.
    fn endpoint(&self, member: &Member<'a>, far: usize) -> Option<&'a Text> {
        let mut tunnels = member.peers.range((far, None)..(far + 1, None));
        tunnels.find_map(|(_, end)| end.endpoints[1]).or(self.members[far].node.endpoint.as_ref())
    }
}
