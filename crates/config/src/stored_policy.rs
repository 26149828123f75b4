//! Where a node stores its policy, and when a file without `policy_keys` may take that policy's place.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::config::{Config, DEFAULT_STATE_DIR, claim_file};
use crate::policy::Policy;

impl Config {
    /// It has the id in its name, since a directory may be shared with another node.
    pub fn policy_path(&self) -> Option<PathBuf> {
        Some(self.state_dir.as_ref()?.join(format!("policy-{}", self.id)))
    }

    /// The file that must be stored before the policy, if the node has the default `state_dir`.
    pub fn claim_path(&self) -> Option<PathBuf> {
        let dir = self.state_dir.as_ref().filter(|dir| dir.as_path() == Path::new(DEFAULT_STATE_DIR))?;
        Some(dir.join(claim_file(self.id)))
    }

    /// The stored policy, if there is one and this file follows none.
    fn dropped_policy(&self) -> Option<PathBuf> {
        self.policy_path().filter(|path| !self.follows_policy() && path.is_file())
    }

    /// Fails if this file drops the stored policy, and does not say all that the policy enforced. The line with the keys
    /// may have been deleted, or the file be older than the policy.
    pub(crate) fn check_drops_nothing(&self) -> Result<(), String> {
        let Some(path) = self.dropped_policy() else { return Ok(()) };
        let lost = Policy::load(&path).map_or(vec!["unreadable contents"], |policy| self.lacks_of(&policy));
        if lost.is_empty() {
            return Ok(());
        }
        Err(format!(
            "without policy_keys, this node would lose the {} of its policy; put the line back, or use the file that \
             `neap fleet` writes without [policy]. If the loss is meant, stop the daemon and delete {}, \
             with any `fleet.policy` or other `policy-ID` beside it",
            lost.join(" and "),
            path.display()
        ))
    }

    fn lacks_of(&self, policy: &Policy) -> Vec<&'static str> {
        let (member, origins) = (policy.nodes.get(&self.id), self.filter.origins.as_ref());
        let announced = BTreeSet::from_iter(self.record().prefixes);
        let has_revoked_peer = self.peers.iter().any(|peer| {
            peer.kind.keys().iter().any(|key| policy.revoked_keys.contains(key))
                || member.zip(peer.interface()).is_some_and(|(it, name)| it.revoked_interfaces.contains(name))
        });
        let may_announce =
            |id| origins.is_none_or(|it| it.nodes.contains_key(id) || it.exact.iter().any(|it| it.0 == *id));
        let losses = [
            ("sealing", policy.sealed),
            ("tenants", !policy.tenants.is_empty() && policy.tenants != self.tenants),
            ("revocations", has_revoked_peer || policy.revoked_ids.keys().any(may_announce)),
            ("networks", member.is_some_and(|it| it.networks().any(|it| !announced.contains(&it)))),
            ("`may_announce`", origins.is_none()),
        ];
        losses.into_iter().filter_map(|(what, is_lost)| is_lost.then_some(what)).collect()
    }
}
