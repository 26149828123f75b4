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
        },
        // The keys have been changed under it. It stays in force, but is offered to nobody, and any version may replace it.
        Some(it) => PolicySummary { revocations: it.revocations, ..PolicySummary::default() },
    })
}

pub fn is_worth_fetching(offer: PolicySummary, own: PolicySummary) -> bool {
    offer.version > own.version && (1..=MAX_PACKED).contains(&(offer.size as usize))
}

pub fn piece(config: &Config, index: u16) -> Option<PolicyFrame<'_>> {
    let policy = config.policy.as_ref()?;
    let bytes = policy.packed.chunks(PolicyFrame::PIECE_BYTES).nth(index.into())?;
    Some(PolicyFrame::Piece { digest: policy.digest, index, bytes })
}
