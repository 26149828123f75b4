//! What a node can do. Each end of a link states its own in its greeting.

/// A set of capabilities. Bits that this version does not know are kept, and have no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Capabilities(pub u16);

impl Capabilities {
    /// Those of version 0.4.1, which every neighbour must have: options in data packets (1), parity pieces (2), groups
    /// of leaves (0x10) and numbers against repeats (0x40). No earlier version has the last.
    pub const REQUIRED: Self = Self(0x53);
    /// The node is a leaf, and asks for a group to be proposed.
    pub const LEAF: Self = Self(0x20);
    /// The node reads the data header that is enough for a relay, and so relays sealed packets. Version 0.4.1 does not.
    pub const RELAY_HEADER: Self = Self(0x80);
    /// Those that the neighbours of a node that seals from end to end must have.
    pub const FOR_SEALING: Self = Self(Self::REQUIRED.0 | Self::RELAY_HEADER.0);
    /// All that this version can do.
    pub const OURS: Self = Self(Self::REQUIRED.0 | Self::RELAY_HEADER.0);

    pub const fn has(self, wanted: Self) -> bool {
        self.0 & wanted.0 == wanted.0
    }
}
