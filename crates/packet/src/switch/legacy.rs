//! Translates data packets from and to the layout of version 0.4.1, at the hop to a neighbour that runs it.
//! The rest of the daemon never sees that layout, so this module can go once no such neighbour is left.
//!
//! In that layout the tag has four bytes, the priority is in the second byte, the trail ends with the sender, and no slot
//! is empty. Each relay lowers the TTL of the IP packet itself, and marks it.

use neap_core::{Capabilities, EpochTag, NodeId, PathLabel, Port, Priority};
use neap_header::{Rule, WORD};

use super::Switch;
use crate::dissect::Dissection;
use crate::header::{DataPacket, Header, Slots, Trail, contents};
use crate::ip::IpPacket;

const DATA: u8 = 0x80;
const FIXED: usize = 9;
const HAS_OPTIONS: u8 = 0x80;
const PRIORITY_SHIFT: u8 = 5;

/// Whether the neighbour reads only the old layout.
#[inline]
pub fn is_needed(port: &Port) -> bool {
    !port.capabilities.has(Capabilities::RELAY_HEADER)
}

/// Such a neighbour would drop a sealed packet, and would not keep a rule about paths.
pub fn can_carry(header: &Header<'_>) -> bool {
    header.rule == Rule::AnyPath && !header.is_sealed
}

/// Whether a datagram is a data packet in the old layout. Today's has the priority 3 there, which does not exist.
#[inline]
pub fn is_old(datagram: &[u8]) -> bool {
    matches!(*datagram, [DATA..0xc0, second, ..] if second >> PRIORITY_SHIFT & 3 != 3)
}

/// Gives in the old layout a datagram that `sender` sends in the epoch of this `tag`. One that was made in another epoch
/// stays stale. There is none for a packet that the neighbour [cannot carry](can_carry).
#[cold]
pub fn to_old(datagram: &mut [u8], sender: NodeId, tag: EpochTag) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(datagram.len());
    let packet = DataPacket::parse(datagram).ok().filter(|it| can_carry(&it.header))?;
    let (header, trail, waypoints) = (packet.header, packet.trail(sender), packet.slots.waypoints());
    let flag = if header.options.is_empty() { 0 } else { HAS_OPTIONS };
    out.push(DATA + waypoints.clone().count() as u8);
    out.push(flag | header.priority.bits() << PRIORITY_SHIFT | header.path.bits());
    out.extend([(tag.0 >> 16) as u16, header.tag.0, header.dest.0].into_iter().flat_map(u16::to_be_bytes));
    out.push(trail.len() as u8);
    trail.encode(&mut out);
    out.extend(waypoints.flat_map(|link| link.0.to_be_bytes()));
    header.options.encode(&mut out);
    let start = out.len();
    out.extend_from_slice(packet.inner);
    if let Ok(mut inner) = IpPacket::parse(&mut out[start..]) {
        inner.catch_up(packet.relays(), header.tos);
    }
    Some(out)
}

/// A datagram that has come from `sender`, as a daemon leaves it to the next. It takes the old layout if it can, as that names
/// its sender, and either version can take it over. Any other gets its sender's id at the end.
pub fn to_inherit(mut datagram: Vec<u8>, sender: NodeId) -> Vec<u8> {
    to_old(&mut datagram, sender, EpochTag(0))
        .unwrap_or_else(|| [&datagram[..], &sender.0.to_be_bytes()].concat())
}

impl Switch {
    /// The reverse of [`to_inherit`].
    pub fn inherit(&mut self, datagram: &mut [u8]) -> Option<(NodeId, Vec<u8>)> {
        if is_old(datagram) {
            return self.translate_old(datagram);
        }
        let (datagram, &sender) = datagram.split_last_chunk()?;
        Some((NodeId(u16::from_be_bytes(sender)), datagram.into()))
    }

    /// Gives the sender of a datagram that [is old](is_old), and the datagram as today's ingress would have made it.
    #[cold]
    pub fn translate_old(&mut self, datagram: &mut [u8]) -> Option<(NodeId, Vec<u8>)> {
        let (&[first, second, _, _, t0, t1, d0, d1, nodes], rest) = datagram.split_first_chunk::<FIXED>()?;
        let (nodes, waypoints) = (usize::from(nodes), usize::from(first.checked_sub(DATA)?));
        let entries = rest.get(..WORD * (nodes + waypoints))?.as_chunks().0.to_vec();
        let (trail, waypoints) = entries.split_at(nodes);
        let (&sender, before) = trail.split_last()?;
        let mut out = Vec::with_capacity(datagram.len() + WORD);
        let (options, payload) = contents(datagram).ok()?;
        let mut header = Header {
            tag: EpochTag(u32::from_be_bytes([0, 0, t0, t1])).into(),
            priority: Priority::from_bits(second >> PRIORITY_SHIFT),
            path: PathLabel::from_bits(second),
            options,
            ..Header::plain(NodeId(u16::from_be_bytes([d0, d1])))
        };
        if let Ok(mut inner) = IpPacket::parse(payload) {
            inner.set_ttl(inner.ttl().saturating_add(before.len() as u8));
            (header.tos, header.ttl) = (inner.tos(), inner.ttl());
            header.flow = self.recorder.label_flow(&Dissection::of(&inner));
            header.tenant = self.recorder.relayed_tenancy(&inner).number;
        }
        let id = |&bytes: &[u8; 2]| NodeId(u16::from_be_bytes(bytes));
        let trail =
            before.split_last().map_or(Trail::default(), |(last, listed)| Trail::new(listed, id(last)));
        header.encode(trail, Slots::Carried(&waypoints[..waypoints.len().min(Slots::MOST)]), &mut out);
        out.extend_from_slice(payload);
        Some((id(&sender), out))
    }
}
