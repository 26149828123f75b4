//! What the checks of a policy know of the fleet.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::{Route, Status};
use neap_api::map::{FleetMap, Node, NodeState};
use neap_api::text::Plain;
use neap_config::policy::Policy;
use neap_core::NodeId;
use neap_pool::Seat;

use super::members::Members;

/// The fleet as one daemon finds it.
pub struct Survey {
    pub status: Status,
    pub routes: Vec<Route>,
    pub map: FleetMap,
    /// The policy that is in force on that daemon.
    pub held: Option<Policy>,
    pub members: Members,
    /// The nodes that are cut off because they hold another of that version. A later one would still reach them.
    pub conflicting: BTreeSet<u16>,
    /// Nodes, each with a network that it announces only until its first policy comes.
    pub carried: BTreeSet<(u16, IpNet)>,
}

impl Survey {
    pub fn live(&self) -> impl Iterator<Item = &Node> {
        self.map.nodes.iter().filter(|node| node.state != NodeState::Unreachable)
    }

    /// The seats of the members that have their places under the policy in force, whether they are heard or not.
    pub fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.held.iter().flat_map(|held| self.members.placed(held).into_values().flatten())
    }

    /// The live nodes whose ids, keys or tokens the policy revokes.
    pub fn revoked(&self, new: &Policy) -> BTreeSet<u16> {
        let keys: Vec<_> = new.revoked_keys.iter().map(ToString::to_string).collect();
        let has_key = |node: &Node| {
            node.key_start.as_ref().is_some_and(|start| keys.iter().any(|it| it.starts_with(start)))
        };
        let invited = self.seats().filter(|it| new.revoked_keys.contains(&it.pass.invitation.token));
        let invited = BTreeSet::from_iter(invited.map(|it| it.id.0));
        self.live()
            .filter(|it| {
                new.revoked_ids.contains_key(&NodeId(it.id)) || has_key(it) || invited.contains(&it.id)
            })
            .map(|it| it.id)
            .collect()
    }

    /// The names of the members whose seats the policy would not honour, though it does not revoke them.
    pub fn unseated(&self, new: &Policy) -> Vec<String> {
        let is_revoked = |it: &Seat| {
            [it.pass.key, it.pass.invitation.token].iter().any(|it| new.revoked_keys.contains(it))
        };
        let seated = self.seats().filter(|it| self.held.iter().any(|held| it.pool(held).is_some()));
        let unseated = seated.filter(|it| it.pool(new).is_none() && !is_revoked(it));
        unseated.map(|it| Plain(&it.pass.name).to_string()).collect()
    }

    /// The names of the members that would lose their tunnels, as the policy gives a node the same name.
    pub fn displaced(&self, new: &Policy) -> Vec<String> {
        let names =
            |policy: &Policy| BTreeSet::from_iter(policy.nodes.values().map(|it| it.name.to_lowercase()));
        let added = &names(new) - &self.held.as_ref().map(names).unwrap_or_default();
        let displaced = self
            .seats()
            .filter(|it| added.contains(&it.pass.name.to_lowercase()) && it.pass.pool(new).is_ok());
        displaced.map(|it| Plain(&it.pass.name).to_string()).collect()
    }

    /// The nodes that the daemon reaches only by way of these.
    pub fn stranded(&self, revoked: &BTreeSet<u16>) -> BTreeSet<u16> {
        let relays: BTreeSet<_> = self.live().filter(|it| !it.never_transit).map(|it| it.id).collect();
        let [before, after] =
            [&relays, &(&relays - revoked)].map(|relays| self.map.reach(self.status.id, relays));
        &(&before - &after) - revoked
    }
}

/// The prefix, and then each shorter one that contains it.
pub fn around(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(prefix), IpNet::supernet)
}
