//! Which keys stand for which nodes.

use std::sync::Arc;

use neap_core::NodeId;
use x25519_dalek::StaticSecret;

pub type PublicKey = [u8; 32];

pub struct OwnKey {
    pub secret: StaticSecret,
    pub public: PublicKey,
}

/// What the exchange is told of the fleet. It agrees on sessions with no other keys than these.
pub trait Trust {
    /// This node's keys. There are two while one is being rotated.
    fn own_keys(&self) -> &[Arc<OwnKey>];

    /// The same for another node. One that has none is a stranger.
    fn keys_of(&self, node: NodeId) -> Vec<PublicKey>;

    /// Whether sessions with this node and key must end at once. One that is merely withdrawn has time to be replaced.
    fn is_revoked(&self, node: NodeId, key: &PublicKey) -> bool;
}
