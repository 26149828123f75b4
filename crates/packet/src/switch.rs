//! Takes one packet, from the host or from a tunnel, to its fate.
//!
//! A relay reads and changes only the header. The egress then lowers the packet's TTL once for each relay. The ingress
//! and the egress leave their own hops to their kernels, which count them if they forward, so every node on a path
//! counts as exactly one hop.

mod anycast;
mod egress;
mod hop;
mod ingress;
pub mod legacy;
mod messages;
mod protect;
mod relay;
mod rules;
mod sealing;

use std::sync::Arc;

use neap_core::{LinkId, NodeId, Span, Time};

use crate::border::Border;
use crate::fate::Fate;
use crate::header::{DataPacket, ShortTag};
use crate::limit::RateLimit;
use crate::outgoing::{Outgoing, Output};
use crate::traffic::{Recorder, Traffic};
use crate::view::View;

/// The little state that forwarding keeps. Each thread has its own.
pub struct Switch {
    recorder: Recorder,
    border: Border,
    errors: RateLimit,
    error: Vec<u8>,
    refusals: RateLimit,
}

impl Switch {
    pub fn new(traffic: Arc<Traffic>) -> Self {
        // Enough for many people's `mtr` at once, and no more than about 1 Mbit/s.
        let errors = RateLimit::new(100, Span::millis(10));
        let refusals = RateLimit::new(1000, Span(200));
        Self { recorder: Recorder::new(traffic), border: Border::new(), errors, error: Vec::new(), refusals }
    }

    /// Ends a batch of packets, so that they all show in the [`Traffic`].
    pub fn flush(&mut self) {
        self.recorder.flush();
    }

    /// Says when the next packets were `read`, and what time it is `now`. Their waits in this node are then part of
    /// their measured delay.
    #[inline]
    pub fn set_times(&mut self, read: Time, now: Time) {
        self.recorder.blocks.set_times(read, now);
    }

    /// Says that the host's next packets may have waited for so long, whatever their times are. That bounds their gaps.
    #[inline]
    pub fn set_unread_for(&mut self, span: Span) {
        self.recorder.blocks.unread_for = span;
    }

    /// Reads a datagram from a tunnel, and gives it with its sender. If it is let in, count it as received and pass it
    /// to [`Self::transit`].
    #[inline]
    pub fn admit<'a>(
        view: View<'_>,
        link: LinkId,
        datagram: &'a mut [u8],
    ) -> Result<(NodeId, DataPacket<'a>), Fate> {
        let packet = DataPacket::parse(datagram).map_err(|_| Fate::Malformed)?;
        Ok((Self::sender(view, link, packet.header.tag).ok_or(Fate::Stale)?, packet))
    }

    /// The neighbour that has sent a packet with this tag, if that is of the link's present epoch.
    #[inline]
    pub fn sender(view: View<'_>, link: LinkId, tag: ShortTag) -> Option<NodeId> {
        view.table.port(link).filter(|port| tag == port.inbound.into()).map(|port| port.neighbour)
    }

    /// Relays or delivers a packet that was admitted.
    #[inline]
    pub fn transit(
        &mut self,
        now: Time,
        view: View<'_>,
        sender: NodeId,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let is_copy = packet.header.options.is_copy();
        let fate = match packet.header.dest == view.table.me() {
            true => self.egress(now, view, sender, packet, output),
            false => self.relay(now, view, sender, packet, output),
        };
        match fate {
            Fate::Relayed | Fate::Delivered | Fate::Eliminated => fate,
            _ if is_copy => Fate::CopyDropped,
            _ => fate,
        }
    }

    /// Sends a packet and meters it as its ingress's. Gives its size on the link.
    #[inline(always)]
    fn send(&mut self, now: Time, link: LinkId, packet: &Outgoing<'_>, output: &mut impl Output) -> usize {
        let size = output.send(link, packet);
        let rank = (packet.header.priority, packet.header.options.is_copy());
        self.recorder.count_sender(now, link, packet.ingress, packet.header.dest, rank, size);
        size
    }
}
