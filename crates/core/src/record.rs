//! What a node says about itself.

use ipnet::IpNet;

/// The most prefixes that one node may announce.
pub const MAX_PREFIXES: usize = 1024;
/// The most prefixes that a node keeps for all other nodes together, including those that their records leave
/// out for now (see [`Roles::suspended`]).
pub const MAX_FOREIGN_PREFIXES: usize = 1 << 20;
/// The longest node name, in bytes.
pub const MAX_NAME: usize = 63;

/// A node's name and prefixes. They travel together, and take effect together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub name: String,
    pub prefixes: Vec<IpNet>,
    /// What kind of prefixes these are. It is optional on the wire, and a relay of an older version drops it.
    pub roles: Option<Roles>,
}

/// Says what kind of prefixes a record has, and how far other nodes should rely on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roles {
    /// How many of the prefixes, from the first on, are the node's own addresses. The rest are networks behind it.
    pub addresses: u16,
    /// The record leaves out some networks because the node has lost its way to them. They still belong to the overlay.
    pub suspended: bool,
    /// The node is drained or stopping, so a prefix that another node announces too should go there.
    pub drained: bool,
}

/// Names one version of a node's record. The node draws a random one at every start and every change, so it
/// needs neither a disk nor a clock. Editions have no order: every other node takes the one that its next hop has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Edition(pub u32);

impl Edition {
    pub const UNKNOWN: Self = Self(0);
}
