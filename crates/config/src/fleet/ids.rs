//! The ids that a fleet has given out. A node keeps its id wherever it moves in the inventory, and the id of one
//! that has left goes to no other, since its address may live on in firewalls and in DNS.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::Path;

use neap_core::NodeId;
use serde::{Deserialize, Serialize};

use super::doors::Doors;
use crate::policy::{Block, Format, Policy, Signer};
use crate::source::{Error, Source, read};

const FORMAT: u32 = 1;

/// One of the keys that have signed for the fleet. The ids file and the policy both keep them, so that a former key's file can be destroyed.
#[derive(Clone, Serialize, Deserialize)]
pub struct PastSigner {
    pub key: Signer,
    /// The signature on this key of the one before it, unless that one was lost.
    pub endorsement: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ids {
    format: u32,
    ids: BTreeMap<String, NonZeroU16>,
    /// The ids that nodes had before they were given others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    former: BTreeMap<String, BTreeSet<NonZeroU16>>,
    /// The ids of configurations that this file did not account for, as after it was lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    strays: BTreeSet<u16>,
    /// The format of the fleet's last policy, unless that was the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_format: Option<Format>,
    /// The fleet's last policy sealed from end to end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sealed: bool,
    /// The keys that have signed the fleet's policies, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signers: Vec<PastSigner>,
    /// The fleet has done without a policy since one was last signed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub policy_dropped: bool,
    /// The keys that no other node may ever have.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_keys: BTreeSet<String>,
    /// By id, what a revocation of that node must close. Only a fleet with a policy has these.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub doors: BTreeMap<u16, Doors>,
    /// By name, the ids that are set aside for each pool that there has ever been.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pools: BTreeMap<String, Vec<Block>>,
    /// The ids that were seen in use, though this file may not know of them.
    #[serde(skip)]
    pub seen: BTreeMap<String, u16>,
}

impl Default for Ids {
    fn default() -> Self {
        Self {
            format: FORMAT,
            ids: BTreeMap::new(),
            former: BTreeMap::new(),
            strays: BTreeSet::new(),
            policy_format: None,
            sealed: false,
            signers: Vec::new(),
            policy_dropped: false,
            revoked_keys: BTreeSet::new(),
            doors: BTreeMap::new(),
            pools: BTreeMap::new(),
            seen: BTreeMap::new(),
        }
    }
}

impl Ids {
    pub fn load(file: &Path) -> Result<Option<Self>, Error> {
        if file.try_exists().is_ok_and(|exists| !exists) {
            return Ok(None);
        }
        let source = Source { file, text: &read(file, "it holds the nodes' ids")? };
        match toml::from_str(source.text).map_err(|error| source.syntax(&error))? {
            ids @ Self { format: FORMAT, .. } => Ok(Some(ids)),
            Self { format, .. } => {
                Err(source.error(None, format!("format {format} needs a later release of neap")))
            }
        }
    }

    /// Takes the ids and the revoked keys in the fleet's last policy, which may have outlived this file or its latest version.
    pub fn recall(&mut self, policy: &Policy) {
        self.revoked_keys.extend(policy.revoked_keys.iter().map(ToString::to_string));
        for pool in &policy.pools {
            let blocks = self.pools.entry(pool.name.clone()).or_default();
            let count = |blocks: &[Block]| blocks.iter().flat_map(Block::numbers).count();
            if count(blocks) < count(&pool.blocks) {
                blocks.clone_from(&pool.blocks);
            }
        }
        let members = policy.nodes.iter().map(|(id, it)| (id, &it.name));
        members.clone().for_each(|(id, name)| _ = self.seen.entry(name.clone()).or_insert(id.0));
        for (id, name) in members.chain(&policy.revoked_ids).filter(|it| !it.1.is_empty()) {
            if let Some(id) = NonZeroU16::new(id.0)
                && *self.ids.entry(name.clone()).or_insert(id) != id
                && self.former.entry(name.clone()).or_default().insert(id)
                && policy.nodes.contains_key(&NodeId(id.get()))
            {
                // This file never gave the id that the policy has, so the configurations that it made are no witness.
                self.seen.insert(name.clone(), id.get());
            }
        }
    }

    pub fn to_text(&self) -> String {
        let body = toml::to_string(self).expect("names and numbers are valid TOML");
        format!("# The ids that `neap fleet` has given out. Keep this file with the inventory.\n{body}")
    }

    /// Whether nothing shows that any node has been given a file.
    pub fn is_of_a_new_fleet(&self) -> bool {
        self.ids.is_empty() && self.seen.is_empty()
    }

    /// Whether others have been given their ids before this node.
    pub fn is_newcomer(&self, name: &str) -> bool {
        !self.ids.is_empty() && !self.ids.contains_key(name)
    }

    pub fn former_ids(&self, name: &str) -> impl Iterator<Item = u16> {
        self.former.get(name).into_iter().flatten().map(|id| id.get())
    }

    pub fn has_given(&self, name: &str, id: u16) -> bool {
        self.ids.get(name).is_some_and(|it| it.get() == id) || self.former_ids(name).any(|it| it == id)
    }

    /// All that have ever been given to a node, or set aside for a pool.
    pub fn used(&self) -> BTreeSet<u16> {
        let given = self.ids.values().chain(self.former.values().flatten()).map(|id| id.get());
        let pooled = self.pools.values().flatten().flat_map(Block::numbers);
        given.chain(pooled).chain(self.strays.iter().copied()).collect()
    }

    /// Gives each node the id that it asks for, or else the one that it had, or else the lowest never used.
    /// Fails with the node's position and the problem.
    pub fn assign(&mut self, nodes: &[(&str, Option<u16>)]) -> Result<Vec<u16>, (usize, String)> {
        let asked = nodes.iter().filter_map(|node| node.1);
        let mut seen = self.seen.clone();
        nodes.iter().for_each(|node| _ = seen.remove(node.0));
        seen.retain(|name, id| !self.has_given(name, *id));
        self.strays.extend(seen.into_values());
        let used: BTreeSet<_> = self.used().into_iter().chain(asked).collect();
        let mut free = (1..=u16::MAX).filter(|id| !used.contains(id));
        let mut owners = BTreeMap::new();
        let mut assign = |&(name, asked): &(&str, Option<u16>)| {
            let id = asked.or_else(|| Some(self.ids.get(name)?.get())).or_else(|| free.next());
            let id =
                id.and_then(NonZeroU16::new).ok_or("gets no id, as all 65535 have been used; give it one")?;
            let in_use = self.seen.get(name).copied().filter(|&seen| seen != id.get() && asked.is_none());
            if let Some(seen) = in_use.filter(|&seen| self.has_given(name, seen)) {
                return Err(format!(
                    "has the id {seen} in --out and {id} in the ids file, so one of those is out of date; \
                     restore it, or give the node the id that it is to have"
                ));
            }
            if let Some((pool, _)) =
                self.pools.iter().find(|it| it.1.iter().any(|it| it.numbers().contains(&id.get())))
            {
                return Err(format!(
                    "has the id {id}, which is set aside for the pool {pool}; give it another"
                ));
            }
            if let Some(other) = owners.insert(id, name.to_owned()) {
                return Err(format!("has the id {id}, and so has {other}; give one of them another"));
            }
            if let Some(old) = self.ids.insert(name.into(), id).filter(|&old| old != id) {
                self.former.entry(name.into()).or_default().insert(old);
            }
            Ok(id.get())
        };
        nodes.iter().enumerate().map(|(position, node)| assign(node).map_err(|why| (position, why))).collect()
    }
}
