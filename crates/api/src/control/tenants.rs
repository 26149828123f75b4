//! What `neap status` says of tenants.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tenants {
    /// Those in force here, in their order.
    pub listed: Vec<Tenant>,
    /// Nodes with the same digest have the same tenants. A node without tenants has none.
    pub digest: Option<String>,
    /// The names of the other nodes that have tenants, but not this node's.
    pub differing_nodes: Vec<String>,
    /// If this node has tenants, the names of those that are not known to have any.
    pub unenforcing_nodes: Vec<String>,
}

/// A tenant, and its counts at this node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    pub weight: u16,
    /// What has entered the overlay here.
    pub packets: u64,
    pub bytes: u64,
    /// The packets that were dropped here to keep it apart from others.
    pub refused: u64,
}

/// A digest of tenants as answers have it. Many readers of JSON would round a number of 64 bits.
pub fn digest_text(digest: u64) -> String {
    format!("{digest:016x}")
}
