//! Finds the node of a running TCP connection that this node does not know, by trying one after another.
//!
//! A wrong node answers with a reset, but that may go by another gateway, or its firewall may drop the segment. So a
//! segment that either end has had to send again also counts against the node. That may be plain loss, and each try
//! doubles the sender's wait. So it takes two in a row, and every other try goes back to the likeliest node.
//!
//! A client sends its oldest unacknowledged data again. If that is not the first that a node was sent, the node has very
//! likely acknowledged that, and has only stalled. So it is given as long as a node that is known to be away. So
//! is one that this run remembers having sent the connection to.

use etherparse::{TcpOptionElement, TcpSlice};
use neap_core::{NodeId, Span, Time};

use crate::IpPacket;
use crate::anycast::GRACE;

/// A node that does not know a connection shows that within this time, even if some packets are lost.
const SHOWS_WITHIN: Span = Span::secs(10);
/// Segments that are sent again together count only once.
const ONE_ROUND: Span = Span::millis(150);
/// The resets of a node that has been left may still come for this long.
const STRAGGLE_FOR: Span = Span::secs(1);

#[derive(Default)]
pub(super) struct Search {
    /// The nodes that have not denied the connection, the likeliest first. It is empty once the search is over.
    nodes: Vec<NodeId>,
    /// Segments go to the second of them.
    is_trying: bool,
    /// The node that this run has very likely sent the connection to before.
    familiar: Option<NodeId>,
    /// When something was first sent again since the last progress.
    doubted_at: Option<Time>,
    /// The sequence number of the first new data for the present node, unless that has been sent again.
    first_data: Option<u32>,
    last_sent: Time,
    last_round: Option<Time>,
    /// When a reset last took a node off the list.
    denied_at: Time,
    /// Until then a node's absence explains what is sent again.
    excused_until: Time,
    /// The sequence numbers after the client's last data, and after the last that it has received.
    reached: [Option<u32>; 2],
    /// The present node is the right one, unless it is doubted by this time. That is set by progress.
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
    /// There is none unless there is a choice of `nodes`. The likeliest come first, and the first may be `familiar`.
    pub fn new(
        now: Time,
        likeliest: impl Iterator<Item = NodeId>,
        is_familiar: bool,
        packet: &IpPacket<'_>,
    ) -> Option<Self> {
        let mut nodes = Vec::new();
        likeliest.for_each(|node| nodes.extend((!nodes.contains(&node)).then_some(node)));
        let familiar = nodes.first().copied().filter(|_| is_familiar);
        let mut search = Self { nodes, familiar, proved_at: Time::NEVER, denied_at: now, ..Self::default() };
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
        if now >= self.proved_at {
            return std::mem::take(&mut self.nodes).get(usize::from(self.is_trying)).copied();
        }
        self.keep_only(keep);
        self.last_sent = now;
        if let Ok(segment) = TcpSlice::from_slice(packet.transport().bytes) {
            let length = segment.payload().len() as u32 + u32::from(segment.fin());
            let is_new = length > 0 && self.advance(0, segment.sequence_number().wrapping_add(length));
            let has_received = self.reached[1].is_some() & self.advance(1, segment.acknowledgment_number());
            if is_new {
                self.first_data.get_or_insert(segment.sequence_number());
            } else if length > 0 {
                self.first_data
                    .take_if(|first| segment.sequence_number().wrapping_sub(*first).cast_signed() <= 0);
            }
            if !is_new && (length > 0 || reports_duplicate(&segment)) {
                self.doubt(now);
            } else if is_new || has_received {
                (self.doubted_at, self.proved_at) = (None, self.proved_at.min(now + SHOWS_WITHIN));
                // An answer makes the node that was tried the likeliest.
                if has_received && std::mem::take(&mut self.is_trying) && self.nodes.len() > 1 {
                    self.nodes.swap(0, 1);
                }
            }
        }
        self.present()
    }

    fn present(&self) -> Option<NodeId> {
        self.nodes.get(usize::from(self.is_trying)).copied()
    }

    /// A node that is away answers nothing, whether or not it has the connection. Segments that have waited for it are
    /// still passing after its return.
    pub fn excuse_absence(&mut self, now: Time, is_away: impl Fn(NodeId) -> bool) {
        if self.present().is_some_and(is_away) {
            self.excused_until = now + GRACE;
        }
    }

    /// The node to remember while the search lasts.
    pub fn likeliest(&self) -> Option<NodeId> {
        self.nodes.first().copied()
    }

    /// Takes a node's word that it lacks the connection. Says whether another may still have it.
    pub fn outlasts_denial(&mut self, now: Time, from: NodeId) -> bool {
        if now >= self.proved_at || now - self.last_sent >= SHOWS_WITHIN {
            return false;
        }
        // A server with several gateways may answer by one alone, whichever brought it the segment.
        let is_for_present = self.proved_at == Time::NEVER && self.last_sent >= self.denied_at + STRAGGLE_FOR;
        let denier =
            if self.nodes.contains(&from) { Some(from) } else { self.present().filter(|_| is_for_present) };
        if let Some(denier) = denier {
            self.keep_only(|node| node != denier);
            self.denied_at = now;
        }
        !self.nodes.is_empty()
    }

    /// Says whether this `number` is further than that `direction` had come.
    fn advance(&mut self, direction: usize, number: u32) -> bool {
        let is_further =
            self.reached[direction].is_none_or(|last| number.wrapping_sub(last).cast_signed() > 0);
        if is_further {
            self.reached[direction] = Some(number);
        }
        is_further
    }

    fn doubt(&mut self, now: Time) {
        if self.last_round.is_some_and(|at| now - at < ONE_ROUND) {
            return;
        }
        (self.last_round, self.proved_at) = (Some(now), Time::NEVER);
        let may_have_stalled = self.first_data.is_some() || self.familiar == self.present();
        let patience = if may_have_stalled { GRACE } else { ONE_ROUND };
        let since = *self.doubted_at.get_or_insert(now);
        if now >= self.excused_until.max(since + patience) && self.nodes.len() > 1 {
            self.nodes[1..].rotate_left(self.is_trying.into());
            (self.is_trying, self.first_data) = (!self.is_trying, None);
        }
    }

    fn keep_only(&mut self, keep: impl Fn(NodeId) -> bool) {
        let present = self.present();
        self.nodes.retain(|&node| keep(node));
        self.is_trying &= self.nodes.get(1).copied() == present;
        if !present.is_some_and(keep) {
            (self.doubted_at, self.first_data, self.proved_at) = (None, None, Time::NEVER);
        }
    }
}
