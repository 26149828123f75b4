//! What a queue needs to know of a packet, all of which its header tells. Any thread may work it out, before it takes
//! the queue's lock.

use neap_core::{NodeId, Priority};
use neap_header::{FlowLabel, FlowProtocol};

use crate::tenant::Tenancy;

/// A sender has as many subqueues for TCP as flows have hashes, and as many again for the rest, so that a game never
/// shares one with a TCP download.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SubqueueId(u16);

impl SubqueueId {
    pub fn is_tcp(self) -> bool {
        self.0 < FlowLabel::HASHES
    }
}

#[derive(Clone, Copy)]
pub struct Offer {
    pub(super) tenancy: Tenancy,
    pub(super) ingress: NodeId,
    pub(super) priority: Priority,
    pub(super) id: SubqueueId,
    /// The datagram's length.
    pub(super) length: usize,
    pub(super) is_quic: bool,
    /// It is the copy of a protected packet.
    pub is_copy: bool,
}

impl Offer {
    /// For a datagram of this length, which came into the network at `ingress`.
    #[inline]
    pub fn new(ingress: NodeId, priority: Priority, length: usize, flow: FlowLabel) -> Self {
        let first = if flow.protocol == FlowProtocol::Tcp { 0 } else { FlowLabel::HASHES };
        let (id, is_quic) =
            (SubqueueId(first + flow.hash % FlowLabel::HASHES), flow.protocol == FlowProtocol::Quic);
        Self { tenancy: Tenancy::NONE, ingress, priority, id, length, is_quic, is_copy: false }
    }

    /// Makes it a tenant's. The tenant takes the place of the sender, so all its flows take turns as equals.
    #[inline]
    pub fn of(self, tenancy: Tenancy) -> Self {
        Self { tenancy, ingress: if tenancy.is_none() { self.ingress } else { NodeId(0) }, ..self }
    }
}
