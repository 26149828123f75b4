//! Feeds the counts of [streams](crate::streams) from the packets that enter and leave the overlay here, and shows
//! them to the core.

use std::sync::Arc;

use neap_core::{FlowId, FlowSent, NodeId, PathLabel, Span, StreamCount, StreamId, Time};

use super::table::Key;
use super::{Placement, Recorder, Traffic, flow_of};
use crate::streams::{LastSeen, Streams};
use crate::{Dissection, Header, IpPacket, Stamp};

/// A packet with a lower TTL may be meant to expire on the way, as those of `traceroute` are. Its loss says nothing.
const LEAST_TTL: u8 = 32;
/// For this long after such a packet, the silence of its flow says nothing either.
const LOW_TTL_EXCUSES: Span = Span::secs(10);

#[derive(Default)]
pub(super) struct Ends {
    pub sent: Arc<Streams>,
    pub arrived: Arc<Streams>,
    arrived_flows: LastSeen<{ 1 << 16 }>,
    low_ttl_flows: LastSeen<{ 1 << 12 }>,
}

/// For [`StreamMeter`](neap_core::StreamMeter).
impl Traffic {
    pub fn destinations(&self) -> Vec<NodeId> {
        self.ends.sent.nodes()
    }

    pub fn sent_to(&self, dest: NodeId) -> Vec<StreamCount> {
        self.ends.sent.read(dest)
    }

    pub fn arrived_from(&self, now: Time, ingress: NodeId) -> Option<Vec<StreamCount>> {
        self.ends.arrived.is_complete(now).then(|| self.ends.arrived.read(ingress))
    }

    pub fn flow_sent(&self, now: Time, dest: NodeId, flow: FlowId) -> Option<FlowSent> {
        let may_expire = self.ends.low_ttl_flows.silence(now, flow.digest()) < LOW_TTL_EXCUSES;
        self.flows.sent((dest, flow)).filter(|_| !may_expire && !(dest, flow).is_bucket())
    }

    pub fn flow_silence(&self, now: Time, digest: u16) -> Span {
        self.ends.arrived_flows.silence(now, digest)
    }
}

impl Recorder {
    /// Counts a packet that enters the overlay here. Returns its label, and its stamp if one is due and it `has_room`.
    #[inline]
    pub fn count_departure(
        &mut self,
        now: Time,
        placed: &Placement<'_>,
        packet: &IpPacket<'_>,
        has_room: bool,
    ) -> (PathLabel, Option<Stamp>) {
        if packet.ttl() < LEAST_TTL {
            self.traffic.ends.low_ttl_flows.note(now, placed.flow.digest());
            return (PathLabel::UNKNOWN, None);
        }
        let id = StreamId { path: placed.path.label(), priority: placed.class.priority() };
        (id.path, self.sent.send(now, (placed.dest, id), packet, has_room))
    }

    /// Says whether this packet is to be followed by one that tests a path, and if so counts that.
    pub(crate) fn count_test(&mut self, now: Time, header: Header<'_>, packet: &IpPacket<'_>) -> bool {
        let stream = (header.dest, StreamId { path: PathLabel::TEST, priority: header.priority });
        // A later fragment has no transport header by which to find its payload.
        let is_due = self.sent.is_test_due(now, stream)
            && packet.ttl() >= LEAST_TTL
            && !packet.transport().bytes.is_empty()
            && !packet.is_damaged();
        if is_due {
            self.sent.send(now, stream, packet, false);
        }
        is_due
    }

    /// Counts a packet that has reached its destination.
    #[inline]
    pub fn count_arrival(&mut self, now: Time, ingress: NodeId, header: Header<'_>, packet: &IpPacket<'_>) {
        let id = StreamId { path: header.path, priority: header.priority };
        if id.path == PathLabel::TEST {
            return self.arrived.receive(now, (ingress, id), packet, None);
        }
        self.arrived.receive(now, (ingress, id), packet, header.options.stamp());
        let flow = flow_of(&self.traffic.fragments, &Dissection::of(packet));
        self.traffic.ends.arrived_flows.note(now, flow.digest());
    }
}
