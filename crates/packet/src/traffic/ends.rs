//! Feeds the counts of [streams](crate::streams) and [blocks](crate::blocks) from the packets that enter and leave the
//! overlay here, and shows the streams to the core.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroU8;

use neap_core::{FlowId, FlowSent, NodeId, PathLabel, Span, StreamCount, StreamId, Time};

use super::table::Key;
use super::{Placement, Recorder, Traffic, flow_of};
use crate::blocks::{self, Arrival, Departure};
use crate::dissect::Dissection;
use crate::fate::Fate;
use crate::header::Header;
use crate::icmp;
use crate::ip::IpPacket;
use crate::options::Stamp;
use crate::tenant::Tenancy;
use crate::view::View;

/// A packet with a lower TTL may be meant to expire on the way, as those of `traceroute` are. Its loss says nothing.
const LEAST_TTL: u8 = 32;
/// For this long after such a packet, the silence of its flow says nothing either.
const LOW_TTL_EXCUSES: Span = Span::secs(10);

/// A packet that has reached its destination, and the fate that it met there.
#[derive(Clone, Copy)]
pub struct Arrived<'a> {
    pub ingress: NodeId,
    pub header: Header<'a>,
    pub packet: &'a IpPacket<'a>,
    pub fate: Fate,
}

/// For [`StreamMeter`](neap_core::StreamMeter).
impl Traffic {
    pub fn destinations(&self) -> Vec<NodeId> {
        let all = self.ends.sent.nodes().into_iter().chain(self.blocks.sent.streamless_destinations());
        BTreeSet::from_iter(all).into_iter().collect()
    }

    pub fn sent_to(&self, dest: NodeId) -> Vec<StreamCount> {
        self.ends.sent.read(dest)
    }

    pub fn arrived_from(&self, now: Time, ingress: NodeId) -> Option<Vec<StreamCount>> {
        self.ends.arrived.is_complete(now).then(|| self.ends.arrived.read(ingress))
    }

    pub fn set_hops(&self, dest: NodeId, hops: Option<NonZeroU8>) {
        self.ends.lengths.set(dest, hops);
    }

    pub fn flow_sent(&self, now: Time, dest: NodeId, flow: FlowId) -> Option<FlowSent> {
        let may_expire = self.ends.low_ttl_flows.silence(now, flow.digest()) < LOW_TTL_EXCUSES;
        self.flows.sent((dest, flow)).filter(|_| !may_expire && !(dest, flow).is_bucket())
    }

    /// The flows that have sent within that time: each one's far node, and its outer source and destination. Those of ICMP
    /// errors are left out, as an error may bear the address of a machine that its packet never reached.
    pub fn data_flows_within(&self, now: Time, within: Span) -> Vec<(NodeId, [IpAddr; 2])> {
        let mut flows = Vec::new();
        self.flows.remembered(
            now,
            |key, _| !key.is_bucket(),
            |(dest, flow), entry, _| {
                let is_error = matches!(entry.label.tuple.protocol, icmp::ICMP | icmp::ICMP_V6)
                    && self.ends.error_flows.silence(now, flow.digest()) <= within;
                if now - entry.last_packet() <= within && !is_error {
                    flows.push((dest, entry.label.outer_addresses()));
                }
            },
        );
        flows
    }

    pub fn flow_silence(&self, now: Time, digest: u16) -> Span {
        self.ends.arrived_flows.silence(now, digest)
    }
}

impl Recorder {
    /// The length of the vector's path to `dest`, if a poll has found it.
    #[inline]
    pub(crate) fn hops_to(&self, dest: NodeId) -> Option<NonZeroU8> {
        self.traffic.ends.lengths.get(dest)
    }

    /// Counts a packet that enters the overlay here. Returns its label, and its stamp if it is to be measured.
    #[inline(always)]
    pub fn count_departure(
        &mut self,
        now: Time,
        placed: &Placement<'_>,
        tenancy: Tenancy,
        packet: &IpPacket<'_>,
    ) -> (PathLabel, Option<Stamp>) {
        let may_expire = packet.ttl() < LEAST_TTL;
        let path = if may_expire { PathLabel::UNKNOWN } else { placed.path.label() };
        let id = StreamId { path, priority: placed.class.priority() };
        if icmp::is_error(packet) {
            self.traffic.ends.error_flows.note(now, placed.flow.digest());
        }
        if may_expire {
            self.traffic.ends.low_ttl_flows.note(now, placed.flow.digest());
        } else if !self.sent.count(now, (placed.dest, id), packet) {
            return (id.path, None);
        }
        let number = self.blocks.pairings.number(&self.traffic.blocks.pairings, now, (tenancy, placed.class));
        let key = blocks::key(placed.dest, number, may_expire);
        (
            id.path,
            Some(self.blocks.depart(
                &self.traffic.blocks,
                now,
                key,
                Departure::Stamped(id),
                (placed.flow, packet),
            )),
        )
    }

    /// Counts a packet of the host's that is dropped here.
    #[cold]
    pub(crate) fn count_unsent(&mut self, now: Time, view: View<'_>, packet: &IpPacket<'_>) {
        let (blocks, address) = (&self.traffic.blocks, packet.destination());
        // An anycast connection stays with its node for a while after the address has gone to another.
        let connection = view
            .prefixes
            .anycast(address)
            .and_then(|_| self.traffic.connections.peek(self.traffic.connection_key(packet)));
        let lost = || {
            blocks.lost_node(address).filter(|it| !view.prefixes.is_no_exits(address, it.0)).map(|it| it.1)
        };
        let dest = connection.or_else(|| view.prefixes.lookup(address)).or_else(lost);
        let Some(dest) = dest else { return };
        let Some(whose) = self.identify(packet) else {
            return self.blocks.forbidden.push(dest);
        };
        let flow = flow_of(&self.traffic.fragments, &Dissection::of(packet));
        let key =
            blocks::key(dest, self.blocks.pairings.number(&self.traffic.blocks.pairings, now, whose), false);
        self.blocks.depart(&self.traffic.blocks, now, key, Departure::Dropped, (flow, packet));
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
            self.sent.count(now, stream, packet);
        }
        is_due
    }

    /// Counts a copy, or a packet that has arrived before and waited here. Neither is a new packet of its stream.
    pub(crate) fn count_second_try(
        &mut self,
        now: Time,
        Arrived { ingress, header, packet, fate }: Arrived<'_>,
    ) {
        if let (Some(stamp), Fate::Delivered) = (header.options.stamp(), fate) {
            let flow = flow_of(&self.traffic.fragments, &Dissection::of(packet));
            self.blocks.arrive(now, ingress, stamp, Arrival { stream: None, is_delivered: true }, flow);
        }
    }

    /// Counts a packet that has reached its destination.
    #[inline]
    pub fn count_arrival(&mut self, now: Time, Arrived { ingress, header, packet, fate }: Arrived<'_>) {
        if header.options.is_copy() {
            return self.count_second_try(now, Arrived { ingress, header, packet, fate });
        }
        let id = StreamId { path: header.path, priority: header.priority };
        let is_intact = self.arrived.count(now, (ingress, id), packet);
        if header.is_test() {
            return;
        }
        let flow = flow_of(&self.traffic.fragments, &Dissection::of(packet));
        match header.options.stamp() {
            Some(stamp) if is_intact && fate != Fate::Malformed => {
                let is_delivered = fate == Fate::Delivered;
                self.blocks.arrive(now, ingress, stamp, Arrival { stream: Some(id), is_delivered }, flow);
            }
            None if id.path == PathLabel::UNKNOWN && packet.ttl() >= LEAST_TTL => {
                self.blocks.arrive_stripped(now, ingress)
            }
            _ => {}
        }
        self.traffic.ends.arrived_flows.note(now, flow.digest());
        self.note_expiry(now, ingress, packet);
    }

    /// Notes a packet for the host, if it says that one of the host's has expired at that node or behind it.
    #[inline]
    pub(crate) fn note_expiry(&self, now: Time, node: NodeId, packet: &IpPacket<'_>) {
        if let Some(expired) = icmp::expired_packet(packet) {
            self.traffic.blocks.sent.expiries.hear(now, node, expired);
        }
    }
}
