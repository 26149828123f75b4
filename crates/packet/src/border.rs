//! Decides whether a packet may enter the overlay from the host, or leave it for the host.
//!
//! Nearly all of that depends only on the packet's two addresses. Searching the prefixes for them costs more than
//! remembering, so each thread remembers its answers for as long as the [`PrefixTable`](crate::PrefixTable)
//! stays the same.

use std::net::IpAddr;

use neap_core::NodeId;

use crate::fate::Fate;
use crate::filter::is_routable;
use crate::icmp;
use crate::ip::IpPacket;
use crate::pair_cache::PairCache;
use crate::view::View;

/// They take 96 bytes each.
const PLACES: usize = 2048;

/// The node that serves a packet's destination.
#[derive(Clone, Copy)]
pub(crate) struct Server {
    pub node: NodeId,
    /// The address is anycast, so a running connection may be at another node.
    pub is_anycast: bool,
    /// The packet's source is an anycast address that this node serves.
    pub is_from_anycast: bool,
    /// The node for the traffic that cannot reach that one.
    pub standby: Option<NodeId>,
}

type Answer = Result<Server, Fate>;

/// The last destination that was searched for, with the table's version. Many sources may send to one.
type LastLookup = Option<((u64, IpAddr), Option<Server>)>;

pub(crate) struct Border {
    answers: PairCache<Answer, PLACES>,
    last_lookup: LastLookup,
}

impl Border {
    pub fn new() -> Self {
        Self { answers: PairCache::new(), last_lookup: None }
    }

    /// The node that a packet from the host is for.
    #[inline]
    pub fn enter(&mut self, view: View<'_>, packet: &IpPacket<'_>) -> Answer {
        if icmp::is_link_message(packet) {
            return Err(Fate::Ignored);
        }
        self.recall(view, None, packet)
    }

    /// Whether the host is to have a packet that entered at `ingress`.
    #[inline]
    pub fn leave(&mut self, view: View<'_>, ingress: NodeId, packet: &IpPacket<'_>) -> Answer {
        if icmp::is_link_message(packet) {
            return Err(Fate::LinkLocal);
        }
        match self.recall(view, Some(ingress), packet) {
            Err(Fate::ForeignSource) if Self::may_report(view, ingress, packet) => {
                Ok(Server { node: view.table.me(), is_anycast: false, is_from_anycast: false, standby: None })
            }
            answer => answer,
        }
    }

    /// Whether the packet is an ICMP error that this node may pass on from a router. Where all is sealed, no relay has a packet
    /// to quote, so only a node that speaks for the quoted packet's destination may.
    fn may_report(view: View<'_>, ingress: NodeId, packet: &IpPacket<'_>) -> bool {
        let speaks = |[_, to]: [IpAddr; 2]| view.prefixes.accepts(view.table.me(), ingress, to);
        icmp::is_error(packet) && (view.accepts_plain() || icmp::quoted_addresses(packet).is_some_and(speaks))
    }

    #[inline(always)]
    fn recall(&mut self, view: View<'_>, ingress: Option<NodeId>, packet: &IpPacket<'_>) -> Answer {
        let from = ingress.map_or(0, |node| 1 << 16 | u64::from(node.0));
        let work_out = || Self::work_out(&mut self.last_lookup, view, ingress, packet);
        self.answers.recall(view.prefixes.version() << 17 | from, packet, work_out)
    }

    #[inline(never)]
    fn work_out(
        last_lookup: &mut LastLookup,
        view: View<'_>,
        ingress: Option<NodeId>,
        packet: &IpPacket<'_>,
    ) -> Answer {
        let (me, source, destination) = (view.table.me(), packet.source(), packet.destination());
        if !is_routable(source.into()) || !is_routable(destination.into()) {
            return Err(if ingress.is_some() { Fate::LinkLocal } else { Fate::Ignored });
        }
        let key = (view.prefixes.version(), destination);
        let known = last_lookup.filter(|(last, _)| *last == key);
        let search = || {
            let is_anycast = view.prefixes.anycast(destination).is_some();
            let nodes = view.prefixes.lookup_with_standby(destination);
            (key, nodes.map(|(node, standby)| Server { node, is_anycast, is_from_anycast: false, standby }))
        };
        let server = last_lookup.insert(known.unwrap_or_else(search)).1;
        let Some(ingress) = ingress else {
            view.prefixes.note_entering(source, destination);
            let is_from_anycast =
                view.prefixes.anycast(source).is_some() && view.prefixes.lookup(source) == Some(me);
            return server.map(|it| Server { is_from_anycast, ..it }).ok_or(Fate::NoRoute);
        };
        if view.prefixes.is_broadcast(destination) {
            return Err(Fate::LinkLocal);
        }
        // The kernel would send anything else back in, and its trail would start again.
        let server = server.filter(|it| it.node == me).ok_or(Fate::NotOurs)?;
        if view.prefixes.accepts(me, ingress, source) { Ok(server) } else { Err(Fate::ForeignSource) }
    }
}
