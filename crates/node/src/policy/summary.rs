//! What nodes tell each other of the policies that they hold.

use neap_config::Config;
use neap_config::policy::MAX_PACKED;
use neap_core::wire::{PolicyFrame, PolicySummary};

/// There is none if the node follows no policy.
pub fn summary(config: &Config) -> Option<PolicySummary> {
    config.follows_policy().then(|| match config.policy.as_deref() {
        None => PolicySummary::default(),
        Some(it) if it.is_vouched_for_by(&config.policy_keys) => PolicySummary {
            version: it.version,
            digest: it.digest,
            revocations: it.revocations,
            size: it.packed.len() as u32,
            change: it.change.as_ref().map(|it| (it.base, it.packed.len() as u32)),
        },
        // The keys have been changed under it. It stays in force, but is offered to nobody, and any version may replace it.
        Some(it) => PolicySummary { revocations: it.revocations, ..PolicySummary::default() },
    })
}

pub fn is_worth_fetching(offer: PolicySummary, own: PolicySummary) -> bool {
    offer.version > own.version && (1..=MAX_PACKED).contains(&(offer.size as usize))
}

/// What names the change from the `base` to a policy, in place of that policy's digest.
pub fn change_digest(digest: u64, base: u64) -> u64 {
    digest ^ base
}

/// Whether the digest names the policy that a node holds, or its change.
pub fn is_own(digest: u64, own: PolicySummary) -> bool {
    own.size > 0
        && (digest == own.digest || own.change.is_some_and(|it| digest == change_digest(own.digest, it.0)))
}

/// A piece of what the `digest` names, which is [the node's own](is_own).
pub fn piece(config: &Config, digest: u64, index: u16) -> Option<PolicyFrame<'_>> {
    let policy = config.policy.as_ref()?;
    let packed = if digest == policy.digest { &policy.packed } else { &policy.change.as_ref()?.packed };
    let bytes = packed.chunks(PolicyFrame::PIECE_BYTES).nth(index.into())?;
    Some(PolicyFrame::Piece { digest, index, bytes })
}
