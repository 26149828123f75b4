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
    /// The ids whose holders may have been silent for longer, as the node has been stopped or paused since.
    #[serde(default)]
    pub unsure: Vec<u16>,
    /// The digests of the names of the servers that this gateway is about to admit.
    #[serde(default)]
    pub claims: Vec<u64>,
    #[serde(default)]
    pub policy_version: u64,
    /// Only a gateway of the pool gives one.
    pub bookmark: Option<Bookmark>,
}

/// A gateway's run, and a revision of its roll in that run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bookmark(pub u32, pub u64);

/// Those of the digests of some names that a gateway's pools have, and those that it is about to admit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NamesInUse {
    pub taken: Vec<u64>,
    pub claimed: Vec<u64>,
}

/// So many digests of names fit an errand.
pub const MOST_NAMES: usize = 40;
/// The most seats that one errand may ask for.
pub const MOST_SEATS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaving {
    /// A gateway has confirmed that the id is free. Otherwise that may take the pool's `gone_after`.
    pub is_heard: bool,
    /// Why no gateway has stored its figures for `neap sla`, if none has.
    pub unkept: Option<String>,
    /// Why its next start may not know that it has left, and so join again.
    pub unsaved: Option<String>,
}
