//! Decides whether a packet may enter the overlay from the host, or leave it for the host.
//!
//! Nearly all of that depends only on the packet's two addresses. Searching the prefixes for them costs more than
//! remembering, so each thread remembers its answers for as long as the [`PrefixTable`](crate::PrefixTable)
//! stays the same.

use std::net::IpAddr;

use neap_core::NodeId;

use crate::ip::mix;
use crate::{Fate, IpPacket, View, icmp, is_routable};

/// They take 96 bytes each.
const PLACES: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Question {
    addresses: [u64; 4],
    /// The table's version, the ingress and the IP version.
    context: u64,
}

/// The node that serves a packet's destination.
#[derive(Clone, Copy)]
pub(crate) struct Server {
    pub node: NodeId,
    /// The address is anycast, so a running connection may be at another node.
    pub is_anycast: bool,
}

type Answer = Result<Server, Fate>;

/// The last two answers whose addresses have the same hash.
type Place = [Option<(Question, Answer)>; 2];

pub(crate) struct Border {
    answers: Box<[Place; PLACES]>,
    /// The last destination that was searched for, with the table's version. Many sources may send to one.
    last_lookup: Option<((u64, IpAddr), Option<Server>)>,
}

impl Border {
    pub fn new() -> Self {
        Self { answers: Box::new([[None; 2]; PLACES]), last_lookup: None }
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
            Err(Fate::ForeignSource) if icmp::is_error(packet) => {
                Ok(Server { node: view.table.me(), is_anycast: false })
            }
            answer => answer,
        }
    }

    #[inline(always)]
    fn recall(&mut self, view: View<'_>, ingress: Option<NodeId>, packet: &IpPacket<'_>) -> Answer {
        let from = ingress.map_or(0, |node| 1 << 16 | u64::from(node.0));
        let context = view.prefixes.version() << 18 | from << 1 | u64::from(packet.is_v4());
        let addresses @ [a, b, c, d] = packet.address_words();
        let question = Question { addresses, context };
        let place = mix(a ^ b.rotate_left(32), (c ^ d.rotate_left(32)).swap_bytes()) as usize % PLACES;
        match self.answers[place] {
            [Some((asked, answer)), _] | [_, Some((asked, answer))] if asked == question => answer,
            _ => {
                let answer = self.work_out(view, ingress, packet);
                self.answers[place] = [Some((question, answer)), self.answers[place][0]];
                answer
            }
        }
    }

    #[inline(never)]
    fn work_out(&mut self, view: View<'_>, ingress: Option<NodeId>, packet: &IpPacket<'_>) -> Answer {
        let (me, source, destination) = (view.table.me(), packet.source(), packet.destination());
        if !is_routable(source.into()) || !is_routable(destination.into()) {
            return Err(if ingress.is_some() { Fate::LinkLocal } else { Fate::Ignored });
        }
        let key = (view.prefixes.version(), destination);
        let known = self.last_lookup.filter(|(last, _)| *last == key);
        let search = || {
            let is_anycast = view.prefixes.anycast(destination).is_some();
            (key, view.prefixes.lookup(destination).map(|node| Server { node, is_anycast }))
        };
        let server = self.last_lookup.insert(known.unwrap_or_else(search)).1;
        let Some(ingress) = ingress else {
            view.prefixes.note_entering(source, destination);
            return server.ok_or(Fate::NoRoute);
        };
        if view.prefixes.is_broadcast(destination) {
            return Err(Fate::LinkLocal);
        }
        // The kernel would send anything else back in, and its trail would start again.
        let server = server.filter(|it| it.node == me).ok_or(Fate::NotOurs)?;
        if view.prefixes.accepts(me, ingress, source) { Ok(server) } else { Err(Fate::ForeignSource) }
    }
}
