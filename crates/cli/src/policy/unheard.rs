//! What a policy would do to the nodes that the daemon does not hear.
//!
//! Those may be dead. But this daemon or theirs may also have only just started, or be cut off for a moment.

use std::collections::BTreeSet;

use neap_api::control::policy::hex;
use neap_api::text::Plain;
use neap_config::policy::Policy;

use super::parting;
use super::survey::Survey;
use crate::check::list;

impl Survey {
    /// Whether the daemon hears no other node, and so cannot tell whether any is dead.
    pub fn is_alone(&self) -> bool {
        self.status.peers_up == 0 || self.status.policy.as_ref().is_some_and(|it| it.catching_up)
    }

    /// Whom the daemon does not hear, in words, if those may still have traffic. A single silent node has none, unless a live node has a
    /// tunnel to it, and the silence of nodes that all leave the fleet with this policy is no surprise.
    pub fn possible_partition(&self, new: &Policy) -> Option<String> {
        if self.is_alone() {
            return Some("hears no other node".into());
        }
        let heard = self.heard();
        let silent: Vec<_> =
            self.held.as_ref()?.nodes.iter().filter(|(id, _)| !heard.contains(&id.0)).collect();
        let names: Vec<_> = silent.iter().map(|(_, it)| Plain(&it.name).to_string()).collect();
        let live: BTreeSet<_> = self.live().map(|it| it.id).collect();
        let up = self.map.tunnels.iter().filter(|it| !it.down && live.contains(&it.from_id));
        let has_tunnel =
            up.filter_map(|it| it.to_id).any(|id| silent.binary_search_by_key(&id, |it| it.0.0).is_ok());
        (has_tunnel || silent.len() > 1 && silent.iter().any(|(id, _)| new.nodes.contains_key(id)))
            .then(|| format!("does not hear {}", list(&names)))
    }

    fn heard(&self) -> BTreeSet<u16> {
        let routed = self.routes.iter().filter(|it| !it.next_hops.is_empty() && !it.name.is_empty());
        routed.map(|it| it.id).chain([self.status.id]).collect()
    }

    /// The revocations that the policy lifts. One that this daemon lacks counts too, unless no node can have it.
    pub fn reinstated(&self, new: &Policy) -> Vec<String> {
        let is_everywhere = |held: &&Policy| {
            let digest = Some(hex(held.digest));
            let holders = self.live().filter(|it| it.policy.as_ref().is_some_and(|it| it.digest == digest));
            let holders: BTreeSet<_> = holders.map(|it| it.id).collect();
            held.nodes.keys().chain(new.nodes.keys()).all(|id| holders.contains(&id.0))
        };
        match self.held.as_ref().filter(is_everywhere) {
            Some(held) => new.reinstated_since(held),
            None => new.lifted_since(self.held.as_ref()),
        }
    }

    /// The further hazards that there are if the nodes of the policy in force are all running.
    pub fn doubts(&self, new: &Policy) -> Vec<String> {
        let heard = self.heard();
        let (held, mut lines) = (self.held.as_ref(), Vec::new());
        let version = held.map_or(0, |it| it.version);
        // A new fleet has no encrypted tunnels yet, but its nodes have said at visits that they hold nothing.
        let is_new =
            held.is_none() && self.status.policy.as_ref().is_some_and(|it| it.visited_version == Some(0));
        if self.is_alone()
            && !is_new
            && new.version > version + 1
            && new.nodes.keys().any(|it| !heard.contains(&it.0))
        {
            lines.push(
                "the others may hold a later policy than this node, and it was not compared with that".into(),
            );
        }
        let unheard = held.iter().flat_map(|it| &it.nodes).filter(|(id, _)| !heard.contains(&id.0));
        let (revoked, others): (Vec<_>, Vec<_>) =
            unheard.partition(|(id, _)| new.revoked_ids.contains_key(id));
        lines.extend(revoked.iter().map(|(_, it)| format!("{} would be revoked", Plain(&it.name))));
        if !others.is_empty() {
            let certain = BTreeSet::from_iter(self.check(new, &BTreeSet::new()).lines());
            let possible = self.check(new, &others.iter().map(|(id, _)| id.0).collect()).lines();
            lines.extend(possible.into_iter().filter(|it| !certain.contains(it)));
            lines.extend(held.and_then(|held| parting::on_paper(held, new)));
            if revoked.is_empty() && held.is_some_and(|it| !new.revoked_keys.is_subset(&it.revoked_keys)) {
                lines.push("a node may still use a key that would be revoked".into());
            }
        }
        lines
    }
}
