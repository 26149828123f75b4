//! What the switch hands on: packets for a tunnel, and packets for the host.

use neap_core::{LinkId, NodeId};
use neap_header::{Fixed, Rule, WORD};
use neap_sealing::SealingKey;

use crate::fate::Fate;
use crate::header::{Header, Slots, Trail};
use crate::ip::IpPacket;
use crate::sealed;
use crate::tenant::Tenancy;

/// A packet on its way into a tunnel.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    pub header: Header<'a>,
    /// The node at which the packet came into the network.
    pub ingress: NodeId,
    /// The header's tenant, as this node knows it.
    pub tenancy: Tenancy,
    pub trail: Trail<'a>,
    pub slots: Slots<'a>,
    pub payload: &'a [u8],
    /// The payload is an IP packet that this node is yet to seal with this.
    pub key: Option<&'a SealingKey>,
}

impl Outgoing<'_> {
    /// The length of the datagram.
    #[inline]
    pub fn size(&self) -> usize {
        let seal = if self.key.is_some() { sealed::OVERHEAD } else { 0 };
        self.header.size(self.trail.len() + self.slots.len()) + self.payload.len() + seal
    }

    /// Appends the datagram to `out`.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        self.header.encode(self.trail, self.slots, out);
        match self.key {
            Some(key) => sealed::append(key, self.payload, out, start),
            None => out.extend_from_slice(self.payload),
        }
    }

    /// The packet, less what keeps it from crossing whole a tunnel to `neighbour` that takes `limit` bytes. It can spare
    /// empty slots, and on its last hop a tenant that no seal binds, which the egress works out anyway. There is none if
    /// that is too little.
    #[cold]
    pub fn squeezed(&self, limit: usize, neighbour: NodeId) -> Option<Self> {
        let mut packet = *self;
        packet.header.tenant.take_if(|_| neighbour == self.header.dest && !self.header.is_sealed);
        let kept = self.slots.len().checked_sub(packet.size().saturating_sub(limit).div_ceil(WORD))?;
        let is_spare = self.slots.is_empty()
            || self.header.rule == Rule::AnyPath && self.slots.waypoints().next().is_none();
        is_spare.then_some(Self { slots: Slots::Empty(kept), ..packet })
    }
}

/// Another node's packet that leaves as it came, but for the few bytes that the kernel's relay would change too.
#[derive(Clone, Copy)]
pub struct Passing<'a> {
    /// The fixed part that it leaves with.
    pub fixed: Fixed,
    pub ingress: NodeId,
    pub tenancy: Tenancy,
    pub is_copy: bool,
    pub(crate) sender: NodeId,
    pub(crate) datagram: &'a [u8],
}

impl Passing<'_> {
    #[inline]
    pub fn size(&self) -> usize {
        self.datagram.len()
    }

    /// Appends the datagram to `out`.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(self.datagram);
        let (datagram, trail_end) = (&mut out[start..], self.fixed.slot_offset());
        datagram[..Fixed::SIZE].copy_from_slice(&self.fixed.bytes());
        datagram[trail_end - WORD..trail_end].copy_from_slice(&self.sender.0.to_be_bytes());
    }
}

/// Where packets go.
pub trait Output {
    /// Offers a packet to a link, and gives its size there, with the outer headers.
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) -> usize;
    /// Hands a packet to this host.
    fn deliver(&mut self, packet: &IpPacket<'_>);
    /// Takes a packet of this node's own that lacks a key or a route, to [send it](crate::Switch::send_own) again if that may come.
    fn keep(&mut self, dest: NodeId, packet: &[u8], lack: Fate);
}
