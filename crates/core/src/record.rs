//! What a node says about itself.

use ipnet::IpNet;

/// The most prefixes that one node may announce.
pub const MAX_PREFIXES: usize = 1024;
/// The longest node name, in bytes.
pub const MAX_NAME: usize = 63;

/// A node's name and prefixes. They travel together, and take effect together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub name: String,
    pub prefixes: Vec<IpNet>,
}

/// Names one version of a node's record. The origin draws a new one at every start and every change, so it
/// needs neither a disk nor a clock. Editions have no order: a node takes the one that its next hop holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Edition(pub u32);

impl Edition {
    pub const UNKNOWN: Self = Self(0);
}
