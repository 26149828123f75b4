//! Which revocations a policy lifts on purpose.
//!
//! A policy that was written from an outdated inventory lacks a revocation that its author never saw. So leaving one out
//! lifts nothing: the policy must name it as lifted. Later ones go on naming it, for the nodes that were away.

use neap_api::text::Plain;
use neap_core::NodeId;

use super::contents::{Lifted, Policy};

/// How the refusal of a policy begins that leaves a revocation out without lifting it.
pub const OVERLOOKS: &str = "it was written without knowing of the revocation of";

struct Revocation {
    /// It stays the same when a node is renamed.
    name: String,
    words: String,
    /// For a tunnel, the node that has closed it.
    closed_by: Option<NodeId>,
}

/// To remove a pool revokes its members and its tokens. They know it only by its name, so to use that again lifts this.
fn pool_revocation(pool: &str) -> String {
    format!("the pool {pool} with its former members and tokens")
}

impl Policy {
    /// The names of the pools that this policy has and the other lacks.
    fn pools_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        self.pools.iter().map(|it| &it.name).filter(|&name| other.pools.iter().all(|it| it.name != *name))
    }

    /// What this policy revokes and the other does not list.
    fn revoked_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Revocation> {
        let ids = self.revoked_ids.iter().filter(|(id, _)| !other.revoked_ids.contains_key(id));
        let ids = ids.map(|(id, node)| {
            let name = format!("id {id}");
            let words = if node.is_empty() { name.clone() } else { format!("{} ({name})", Plain(node)) };
            Revocation { name, words, closed_by: None }
        });
        let keys = self.revoked_keys.difference(&other.revoked_keys).map(|key| format!("key {key}"));
        let keys = keys.map(|name| Revocation { words: name.clone(), name, closed_by: None });
        let tunnels = self.nodes.iter().flat_map(move |(id, member)| {
            let is_open = move |name: &&String| {
                other.nodes.get(id).is_none_or(|it| !it.revoked_interfaces.contains(name))
            };
            member.revoked_interfaces.iter().filter(is_open).map(move |tunnel| Revocation {
                name: format!("the tunnel {tunnel} of id {id}"),
                words: format!("the tunnel {} of {}", Plain(tunnel), Plain(&member.name)),
                closed_by: Some(*id),
            })
        });
        ids.chain(keys).chain(tunnels)
    }

    /// The same without the tunnels of nodes that the other revokes, which need no closing.
    fn barred_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Revocation> {
        self.revoked_beyond(other)
            .filter(|it| it.closed_by.is_none_or(|id| !other.revoked_ids.contains_key(&id)))
    }

    /// The ids, keys, tunnels and pools that `earlier` revokes and this does not, in words.
    pub fn reinstated_since(&self, earlier: &Self) -> Vec<String> {
        let pools = self.pools_beyond(earlier).map(|it| pool_revocation(it));
        let pools = pools.filter(|it| self.lifted.contains_key(it)).map(|it| Plain(&it).to_string());
        earlier.barred_beyond(self).map(|it| it.words).chain(pools).collect()
    }

    /// The interfaces that this policy closes and the other leaves open, in words.
    pub fn tunnels_closed_beyond(&self, other: &Self) -> Vec<String> {
        self.barred_beyond(other).filter(|it| it.closed_by.is_some()).map(|it| it.words).collect()
    }

    /// All that has been lifted since `held`, in words. That includes revocations which its holder has missed.
    pub fn lifted_since(&self, held: Option<&Self>) -> Vec<String> {
        let mut missed = self.lifted.clone();
        missed.retain(|_, version| held.is_none_or(|held| *version > held.version));
        held.iter().flat_map(|held| held.revoked_beyond(self)).for_each(|it| _ = missed.remove(&it.name));
        held.iter()
            .flat_map(|held| self.pools_beyond(held))
            .for_each(|it| _ = missed.remove(&pool_revocation(it)));
        let known = held.iter().flat_map(|held| self.reinstated_since(held));
        known.chain(missed.keys().map(|name| Plain(name).to_string())).collect()
    }

    /// What this policy must name as lifted, as the successor of `last`. The fleet has had the `former_pools` at some time.
    pub(crate) fn lifted_after(&self, last: &Self, former_pools: &[String]) -> Lifted {
        let mut lifted = last.lifted.clone();
        self.revoked_beyond(last).for_each(|it| _ = lifted.remove(&it.name));
        lifted.extend(last.revoked_beyond(self).map(|it| (it.name, self.version)));
        let returning = self.pools_beyond(last).filter(|it| former_pools.contains(it));
        lifted.extend(returning.map(|it| (pool_revocation(it), self.version)));
        lifted
    }

    /// A lifting from before `held` does not count, as the revocation has been made again since.
    pub(super) fn check_overlooks_nothing(&self, held: &Self) -> Result<(), String> {
        let is_overlooked = |it: &Revocation| self.lifted.get(&it.name).is_none_or(|&at| at < held.version);
        let overlooked: Vec<_> = held.barred_beyond(self).filter(is_overlooked).map(|it| it.words).collect();
        let (named, more) = overlooked.split_at(overlooked.len().min(8));
        if named.is_empty() {
            return Ok(());
        }
        Err(format!(
            "{OVERLOOKS} {}{} in version {}; copy that from the node's `state_dir` over `fleet.policy`, \
             and run `neap fleet` with a `version` above {} under [policy]",
            named.join(", "),
            if more.is_empty() { "" } else { " and more" },
            held.version,
            self.version
        ))
    }
}
