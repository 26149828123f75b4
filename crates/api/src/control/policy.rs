//! What a daemon says of the fleet's policy.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

/// The tenant that has a node's addresses to itself, until a policy says whose they are.
pub const NO_POLICY_YET: &str = "(no policy yet)";

/// A policy's file, compressed with DEFLATE. In JSON it is in Base64.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Packed(pub Vec<u8>);

impl TryFrom<String> for Packed {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

impl From<Packed> for String {
    fn from(packed: Packed) -> Self {
        BASE64_STANDARD.encode(packed.0)
    }
}

/// The state of a node that has `policy_keys`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PolicyStatus {
    /// The version in force, which is 0 until the node has a policy.
    pub version: u64,
    /// The first 16 digits of the file's SHA-256 hash.
    pub digest: Option<String>,
    /// The node's `policy_keys`.
    pub keys: Vec<String>,
    /// The policy in force is on the disk.
    pub stored: bool,
    /// Why it is not, if writing it has failed.
    pub unstored: Option<String>,
    /// The node has just started, and admits no peer until it has heard what they hold.
    pub catching_up: bool,
    /// The keys have been changed, and none of them vouches for the policy in force.
    pub untrusted: bool,
    /// The last newer policy that a neighbour sent in vain.
    pub refused: Option<Refused>,
    /// The peers that hold another file of the same version.
    pub conflicting_peers: Vec<String>,
    /// The ids of their nodes.
    pub conflicting_ids: Vec<u16>,
    /// The ids of the neighbours that are running, but have no tunnel up because they hold other revocations.
    pub barred_ids: Vec<u16>,
    /// How many peers have not said, since the start, which policy they hold.
    pub silent_peers: usize,
    /// The latest format of policies that the daemon reads. Release 0.4.1 does not say, and reads only the first.
    pub newest_format: Option<i64>,
    /// The node seals from end to end, by its file or its policy.
    pub seals: bool,
    /// The highest version that any node without a tunnel to this one has said that it holds.
    pub visited_version: Option<u64>,
    /// How many of its tunnels the node's own file lacks.
    pub directed_peers: usize,
    /// Why the directory gives the node no tunnels that work.
    pub misfit: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refused {
    pub digest: String,
    pub why: String,
}

/// A digest as it is shown.
pub fn hex(digest: u64) -> String {
    format!("{digest:016x}")
}
