//! What a queue needs to know of a packet. Any thread may work it out, before it takes the queue's lock.

use neap_core::{NodeId, Priority};

use crate::IpPacket;
use crate::dissect::Dissection;
use crate::fragments::{Fragment, Fragments};
use crate::tenant::Tenancy;

/// A sender's subqueues for TCP, and as many for the rest, so that a game never shares one with a TCP download. In an
/// overload, flows that share a subqueue fare unequally, so there are enough for a crowd.
const SUBQUEUES: u16 = 8192;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SubqueueId(u16);

impl SubqueueId {
    pub fn is_tcp(self) -> bool {
        self.0 < SUBQUEUES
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
    /// The packet by itself shows that its flow is TCP or QUIC.
    pub(super) elastic: bool,
    /// The first byte of a UDP payload that is as long as QUIC's full ones.
    pub(super) first_byte: Option<u8>,
    /// It is the copy of a protected packet.
    pub is_copy: bool,
    fragments: [Option<Fragment>; 2],
}

impl Offer {
    /// For a datagram of this length around `packet`, which came into the network at `ingress`.
    pub fn new(ingress: NodeId, priority: Priority, length: usize, packet: &IpPacket<'_>) -> Self {
        let packet = Dissection::of(packet);
        // The low bits chose the path, so the flows on one tunnel may all have the same.
        let hash = (packet.hash() >> 32) as u16 % SUBQUEUES;
        Self {
            tenancy: Tenancy::NONE,
            ingress,
            priority,
            id: SubqueueId(hash + if packet.is_tcp() { 0 } else { SUBQUEUES }),
            length,
            elastic: packet.is_elastic(),
            first_byte: packet.first_byte_if_full(),
            is_copy: false,
            fragments: packet.fragments(),
        }
    }

    /// Makes it a tenant's. The tenant takes the place of the sender, so all its flows take turns as equals.
    #[inline]
    pub fn of(self, tenancy: Tenancy) -> Self {
        Self { tenancy, ingress: if tenancy.is_none() { self.ingress } else { NodeId(0) }, ..self }
    }

    /// Puts a later fragment, which has no ports, in the subqueue of its datagram's first.
    pub(super) fn place(self, fragments: &Fragments) -> Self {
        let id = SubqueueId(fragments.share(self.fragments, self.id.0.into()) as u16);
        Self { id, ..self }
    }
}
