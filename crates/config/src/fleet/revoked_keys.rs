//! Which keys a policy revokes.
//!
//! Whoever has stolen a node may have any key that it ever had, and may return under any id. So a revocation takes all
//! those keys, and for good. Only the node that had a key can get it back, as when it was revoked by mistake.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::text::Plain;
use neap_core::NodeId;

use super::ids::Ids;
use super::members::Member;
use super::tables::RawPolicy;
use crate::keys::PublicKey;
use crate::policy::Policy;
use crate::source::{Error, Source};

pub fn belongs_to(node: &str) -> String {
    format!("belongs to {}; give that node another, or `revoked = true`", Plain(node))
}

impl Source<'_> {
    /// Fails if a node has come by a key that was revoked in an earlier run. Call it before the `ids` get this run's keys.
    pub(super) fn check_takes_no_revoked_key(
        &self,
        members: &[Member<'_>],
        ids: &Ids,
        last: Option<&Policy>,
    ) -> Result<(), Error> {
        for member in members.iter().filter(|it| !it.node.revoked) {
            let had = |key: &String| match ids.doors.get(&member.id).filter(|it| !it.keys.is_empty()) {
                Some(doors) => doors.keys.contains(key),
                // The ids file was lost, and a policy does not say whose its revoked keys were.
                None => last.is_some_and(|it| it.revoked_ids.contains_key(&NodeId(member.id))),
            };
            let mut keys = member.node.keys().map(|it| it.to_string());
            let is_taken = keys.any(|key| ids.revoked_keys.contains(&key) && !had(&key));
            self.check("node", &member.node.name, |_| match is_taken {
                true => Err("has a key that has been revoked, so a thief could return as this node; \
                             make it a new one with `neap keygen`"
                    .into()),
                false => Ok(()),
            })?;
        }
        Ok(())
    }

    /// Gives all that are revoked, and notes them in the `ids`, whose doors must be up to date.
    pub(super) fn revoked_keys(
        &self,
        raw: &RawPolicy,
        members: &[Member<'_>],
        ids: &mut Ids,
    ) -> Result<BTreeSet<PublicKey>, Error> {
        let admitted = members.iter().filter(|it| !it.node.revoked);
        let owners: BTreeMap<_, _> =
            admitted.flat_map(|it| it.node.keys().map(move |key| (key.to_string(), it))).collect();
        let mut revoked = ids.revoked_keys.clone();
        revoked.retain(|key| !owners.contains_key(key));
        let mut revoke_keys_of = |id: u16| {
            let keys = ids.doors.get(&id).into_iter().flat_map(|it| &it.keys);
            revoked.extend(keys.clone().cloned());
            // An id that is both revoked and in use gets an error of its own.
            keys.filter_map(|key| owners.get(key)).find(|it| it.id != id).map_or(Ok(()), |owner| {
                Err(format!(
                    "had the key that {} has, so a thief could return as that node; give it a new key, or \
                     take the key out of the ids file if it was listed by mistake",
                    Plain(owner.name)
                ))
            })
        };
        for id in &raw.revoked_ids {
            self.check("policy.revoked_ids", id, |&id| {
                u16::try_from(id).map_or(Ok(()), &mut revoke_keys_of)
            })?;
        }
        for member in members.iter().filter(|it| it.node.revoked) {
            self.check("node", &member.node.name, |_| revoke_keys_of(member.id))?;
        }
        for key in &raw.revoked_keys {
            revoked.insert(self.check("policy.revoked_keys", key, |key| {
                let key = PublicKey::parse(key).ok_or("is no node's public key")?.to_string();
                owners.get(&key).map_or(Ok(key), |owner| Err(belongs_to(owner.name)))
            })?);
        }
        ids.revoked_keys = revoked;
        Ok(ids.revoked_keys.iter().filter_map(|it| PublicKey::parse(it)).collect())
    }
}
