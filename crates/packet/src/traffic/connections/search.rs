//! Finds the node of a running TCP connection that this node does not know, by trying one after another.
//!
//! A wrong node answers with a reset, but that may go by another gateway, or its firewall may drop the segment. So a
//! segment that either end has had to send again also counts against the node.

use etherparse::{TcpOptionElement, TcpSlice};
use neap_core::{NodeId, Span, Time};

use crate::IpPacket;

/// A node that does not know a connection shows that within this time, even if some packets are lost.
const SHOWS_WITHIN: Span = Span::secs(10);
/// Segments that are sent again together count only once.
const ONE_ROUND: Span = Span::millis(150);

pub(super) struct Search {
    /// The nodes that have not denied the connection, from the one that is being tried on.
    nodes: Vec<NodeId>,
    last_sent: Time,
    last_turn: Option<Time>,
    /// The sequence number after the client's last data.
    sent_up_to: Option<u32>,
    /// The first node is the right one, unless it is refuted by this time. That is set once new data has gone there.
    proved_at: Time,
}

/// Whether the client acknowledges data that it has received twice (RFC 2883), so the server has missed its answer.
fn reports_duplicate(segment: &TcpSlice<'_>) -> bool {
    segment.options_iterator().map_while(Result::ok).any(|option| {
        matches!(option, TcpOptionElement::SelectiveAcknowledgement((first, _), _)
            if first.wrapping_sub(segment.acknowledgment_number()).cast_signed() < 0)
    })
}

impl Search {
    /// There is none unless there is a choice of `nodes`. The likeliest come first.
    pub fn new(now: Time, likeliest: impl Iterator<Item = NodeId>, packet: &IpPacket<'_>) -> Option<Self> {
        let mut nodes = Vec::new();
        likeliest.for_each(|node| nodes.extend((!nodes.contains(&node)).then_some(node)));
        let mut search =
            Self { nodes, last_sent: now, last_turn: None, sent_up_to: None, proved_at: Time::NEVER };
        search.node_for(now, packet, |_| true);
        (search.nodes.len() > 1).then_some(search)
    }

    /// Where the client's next segment goes, unless the search is over. Only some nodes may still `keep` connections.
    pub fn node_for(
        &mut self,
        now: Time,
        packet: &IpPacket<'_>,
        keep: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        self.nodes.retain(|&node| now < self.proved_at && keep(node));
        self.nodes.first()?;
        self.last_sent = now;
        if let Ok(segment) = TcpSlice::from_slice(packet.transport().bytes) {
            let length = segment.payload().len() as u32 + u32::from(segment.fin());
            let end = segment.sequence_number().wrapping_add(length);
            if length > 0 && self.sent_up_to.is_none_or(|last| end.wrapping_sub(last).cast_signed() > 0) {
                (self.sent_up_to, self.proved_at) = (Some(end), self.proved_at.min(now + SHOWS_WITHIN));
            } else if (length > 0 || reports_duplicate(&segment))
                && self.last_turn.is_none_or(|at| now - at >= ONE_ROUND)
            {
                self.nodes.rotate_left(1);
                (self.last_turn, self.proved_at) = (Some(now), Time::NEVER);
            }
        }
        self.last_turn = self.last_turn.map(|at| at.min(now));
        Some(self.nodes[0])
    }

    /// Takes a node's word that it lacks the connection. Says whether another may still have it.
    pub fn outlasts_denial(&mut self, now: Time, from: NodeId) -> bool {
        if now >= self.proved_at || now - self.last_sent >= SHOWS_WITHIN {
            return false;
        }
        if self.nodes.first() == Some(&from) {
            // The next node's turn begins with the next segment.
            (self.last_turn, self.proved_at) = (Some(Time::NEVER), Time::NEVER);
        }
        self.nodes.retain(|&node| node != from);
        !self.nodes.is_empty()
    }
}
