//! The outcomes of forwarding, by which packets are counted.

/// What became of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Originated,
    Relayed,
    Delivered,
    /// From the host, and meant only for its TUN device's own link, as a router solicitation is. Or the test of a
    /// path, which has done its work by arriving.
    Ignored,
    Malformed,
    /// From outside the link's present epoch.
    Stale,
    NoRoute,
    NoTransit,
    Revisit,
    Expired,
    /// For this node, but not for one of its prefixes.
    NotOurs,
    /// For this node, but it means something only on the link where it was sent.
    LinkLocal,
    /// For this node, but from a source that its ingress does not speak for.
    ForeignSource,
    /// This node's tenants do not allow it.
    Forbidden,
    /// Its rule allows no path that exists.
    Disallowed,
    /// Its rule, or a path for that, has yet to be worked out.
    Pending,
    /// The tunnel marked it as congested, and its sender knows no such mark.
    Congested,
    /// One of a protected packet and its copy, of which the other has been delivered.
    Eliminated,
    /// A protected packet's copy that could not go on. It never waits, as the room is kept for originals.
    CopyDropped,
    /// A protected packet whose egress has lost the session, and may have delivered it before that.
    NoSession,
    /// It must be sealed, and this node has no key for its egress yet.
    NoKey,
    /// For this node, which takes only sealed packets.
    Unsealed,
    /// Sealed for this node, but altered on the way, or in a session that this node does not have.
    Unopened,
    /// Sealed for this node, which has opened it before.
    Replayed,
}

impl Fate {
    /// Whether the packet lacks only what the control thread is now preparing for it.
    pub fn awaits_preparation(self) -> bool {
        matches!(self, Self::NoKey | Self::Pending)
    }
}
