//! Takes one packet, from the host or from a tunnel, to its fate.
//!
//! Relays lower the TTL. The ingress and the egress leave that to their kernels, which do it if they forward,
//! so every node on a path counts as exactly one hop.

use std::net::IpAddr;

use neap_core::{Bucket, LinkId, NodeId, Span, Table, Time, Verdict};

use crate::{DataPacket, Header, IpPacket, PrefixTable, RateLimit, Trail, icmp, is_routable};

/// The state that a batch of packets is forwarded by.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub table: &'a Table,
    pub prefixes: &'a PrefixTable,
    /// This node's own addresses, which its ICMP errors come from.
    pub addresses: &'a [IpAddr],
}

/// A packet on its way into a tunnel.
#[derive(Debug)]
pub struct Outgoing<'a> {
    pub header: Header,
    pub inner: &'a IpPacket<'a>,
    trail: Trail<'a>,
    sender: NodeId,
}

impl Outgoing<'_> {
    /// Gives `take` the packet that [`Self::encode`] made this datagram from.
    pub fn reread(datagram: &mut [u8], take: impl FnOnce(&Outgoing<'_>)) {
        if let Ok(DataPacket { header, trail, inner }) = DataPacket::parse(datagram)
            && let (Some((trail, sender)), Ok(inner)) = (trail.split_last(), IpPacket::parse(inner))
        {
            take(&Outgoing { header, inner: &inner, trail, sender });
        }
    }

    /// The length of the datagram.
    pub fn size(&self) -> usize {
        Header::size(self.trail.len() + 1) + self.inner.bytes().len()
    }

    /// Appends the datagram to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.header.encode(self.trail, self.sender, out);
        out.extend_from_slice(self.inner.bytes());
    }
}

/// Where packets go.
pub trait Output {
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>);
    /// Hands a packet to this host.
    fn deliver(&mut self, packet: &IpPacket<'_>);
}

/// What became of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Originated,
    Relayed,
    Delivered,
    /// The host's own chatter on its TUN device, such as router solicitations.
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
    /// The tunnel marked it as congested, and its sender knows no such mark.
    Congested,
}

/// The little state that forwarding keeps. Each thread has its own.
#[derive(Debug)]
pub struct Switch {
    errors: RateLimit,
    error: Vec<u8>,
}

impl Default for Switch {
    fn default() -> Self {
        // Enough for many people's `mtr` at once, and no more than about 1 Mbit/s.
        Self { errors: RateLimit::new(100, Span::millis(10)), error: Vec::new() }
    }
}

impl Switch {
    /// Takes an IP packet from the host.
    pub fn ingress(view: View<'_>, packet: &mut [u8], output: &mut impl Output) -> Fate {
        let Ok(inner) = IpPacket::parse(packet) else { return Fate::Malformed };
        let address = inner.destination();
        let Some(dest) = view.prefixes.lookup(address) else {
            return if is_routable(address.into()) { Fate::NoRoute } else { Fate::Ignored };
        };
        let trail = Trail::default();
        match next_hop(view, dest, inner.bucket(), trail) {
            Ok(Some((link, header))) => {
                output.send(link, &Outgoing { header, inner: &inner, trail, sender: view.table.me() });
                Fate::Originated
            }
            // The host has no better route to a part of our own prefix, and would only send it back.
            Ok(None) => Fate::NoRoute,
            Err(fate) => fate,
        }
    }

    /// Takes a packet from the host that found no route, and tells its sender if nobody has that address.
    /// During a repair senders only lose packets.
    pub fn refuse(&mut self, now: Time, view: View<'_>, packet: &mut [u8], output: &mut impl Output) {
        let Ok(inner) = IpPacket::parse(packet) else { return };
        let address = inner.destination();
        let unused = view.prefixes.lookup(address).is_none_or(|node| node == view.table.me());
        // The error comes from that address, as the host would drop one that claimed to be from itself.
        if unused
            && !view.prefixes.awaits(address)
            && self.errors.allow(now)
            && icmp::answer(icmp::HOST_UNREACHABLE, &inner, &[address], &mut self.error)
            && let Ok(error) = IpPacket::parse(&mut self.error)
        {
            output.deliver(&error);
        }
    }

    /// Reads a datagram from a tunnel. If it is let in, count it as received and pass it to [`Self::transit`].
    pub fn admit<'a>(view: View<'_>, link: LinkId, datagram: &'a mut [u8]) -> Result<DataPacket<'a>, Fate> {
        let packet = DataPacket::parse(datagram).map_err(|_| Fate::Malformed)?;
        if view.table.admits(link, packet.header.tag) { Ok(packet) } else { Err(Fate::Stale) }
    }

    /// Relays or delivers a packet that was admitted.
    pub fn transit(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let DataPacket { header, trail, inner } = packet;
        let Ok(mut inner) = IpPacket::parse(inner) else { return Fate::Malformed };
        let me = view.table.me();
        match next_hop(view, header.dest, header.bucket, trail) {
            Ok(Some(_)) if inner.ttl() <= 1 || trail.is_full() => {
                if self.errors.allow(now)
                    && icmp::answer(icmp::TIME_EXCEEDED, &inner, view.addresses, &mut self.error)
                {
                    Self::ingress(view, &mut self.error, output);
                }
                Fate::Expired
            }
            Ok(Some((link, header))) => {
                inner.lower_ttl();
                output.send(link, &Outgoing { header, inner: &inner, trail, sender: me });
                Fate::Relayed
            }
            // The kernel would send anything else back in, and its trail would start again.
            Ok(None) if view.prefixes.lookup(inner.destination()) != Some(me) => Fate::NotOurs,
            Ok(None) => {
                output.deliver(&inner);
                Fate::Delivered
            }
            Err(fate) => fate,
        }
    }
}

/// The link and header to send with, or `None` at the destination.
fn next_hop(
    view: View<'_>,
    dest: NodeId,
    bucket: Bucket,
    trail: Trail<'_>,
) -> Result<Option<(LinkId, Header)>, Fate> {
    match view.table.forward(dest, bucket, trail.nodes()) {
        Verdict::Send { link, tag } => Ok(Some((link, Header { tag, dest, bucket }))),
        Verdict::Deliver => Ok(None),
        Verdict::NoRoute => Err(Fate::NoRoute),
        Verdict::Revisit => Err(Fate::Revisit),
        Verdict::NoTransit => Err(Fate::NoTransit),
    }
}
