//! What a daemon says of pools, whose members join by a token.

use serde::{Deserialize, Serialize};

/// The state of a node that is a member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberStatus {
    pub pool: String,
    /// The public key of the token that it has joined by.
    pub token: String,
    /// Why a gateway to which it has no tunnel refuses it.
    pub refused: Option<String>,
}

/// A pool, as one of its gateways sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PoolStatus {
    pub name: String,
    pub size: u16,
    /// Those that are silent count until they are gone.
    pub members: usize,
    /// The gateway gives out no ids, as it has yet to hear from other nodes which are in use.
    pub catching_up: bool,
}

/// One id in a node's roll: the id, its holder's generation, for how many milliseconds that has been silent, and whether it has
/// left. It has no field names, so that many fit an errand's reply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attendance(pub u16, pub u64, pub u64, pub bool);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RollPage {
    pub rows: Vec<Attendance>,
    /// The id with which the next page begins.
    pub next: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaving {
    /// The member has a tunnel to a gateway. Otherwise its id is free only after the pool's `gone_after`.
    pub is_heard: bool,
}
