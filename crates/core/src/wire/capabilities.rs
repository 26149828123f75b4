//! What a node can do beyond version 0.3.0. Each end of a link states its own in its greeting.

/// A set of capabilities. Bits that this version does not know are kept, and have no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Capabilities(pub u16);

impl Capabilities {
    /// Those of version 0.3.0, whose greeting has no such field.
    pub const NONE: Self = Self(0);
    /// The node reads a data header's priority, path label and options, and relays them.
    pub const EXTENDED_HEADER: Self = Self(1);
    /// The node takes the parity piece of a datagram that comes in pieces.
    pub const PARITY: Self = Self(2);
    /// On an interface, the node numbers a datagram that is like a recent one, and reads such numbers.
    pub const NUMBERED_TWINS: Self = Self(0x40);
    /// The node knows groups of leaves, and so needs no route to each of their members.
    pub const GROUPS: Self = Self(0x10);
    /// The node is a leaf, and asks for a group to be proposed.
    pub const LEAF: Self = Self(0x20);
    /// The node reads the data header that is enough for a relay. Version 0.4.1 does not.
    pub const RELAY_HEADER: Self = Self(0x80);
    /// All that this version can do.
    pub const OURS: Self = Self(
        Self::GROUPS.0
            | Self::EXTENDED_HEADER.0
            | Self::PARITY.0
            | Self::NUMBERED_TWINS.0
            | Self::RELAY_HEADER.0,
    );

    pub const fn has(self, wanted: Self) -> bool {
        self.0 & wanted.0 == wanted.0
    }
}
