//! Passes a packet on by its header alone. Only an unsealed one whose TTL may have run out is looked into.

use neap_core::{LinkId, NodeId, Time};
use neap_header::LARGE_TTL;
use neap_header::step::{self, Refusal, Transit};

use super::Switch;
use super::hop::Hop;
use crate::fate::Fate;
use crate::header::{DataPacket, Header};
use crate::icmp;
use crate::ip::IpPacket;
use crate::outgoing::{Outgoing, Output};
use crate::view::View;

/// The TTL at the ingress. A large one is only in the packet itself, and if that is sealed only the trail's length limits it.
#[cold]
fn whole_ttl(packet: &mut DataPacket<'_>) -> u8 {
    match packet.header.ttl {
        LARGE_TTL if packet.header.is_sealed => u8::MAX,
        LARGE_TTL => IpPacket::parse(packet.inner).map_or(LARGE_TTL, |inner| inner.ttl()),
        ttl => ttl,
    }
}

impl Switch {
    #[inline(always)]
    pub(super) fn relay(
        &mut self,
        now: Time,
        view: View<'_>,
        sender: NodeId,
        mut packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let (header, trail) = (packet.header, packet.trail(sender));
        if !view.table.transit() {
            return Fate::NoTransit;
        }
        let waypoint = packet.slots.waypoints().next().map(|link| link.0);
        let transit = Transit {
            dest: header.dest.0,
            waypoint,
            rule: header.rule,
            is_copy_or_test: header.options.is_copy() || header.is_test(),
            visited: trail.len(),
            ttl: if trail.len() < header.ttl.into() { header.ttl } else { whole_ttl(&mut packet) },
            is_on_trail: |neighbour| trail.nodes().any(|node| node.0 == neighbour),
        };
        let hop = step::relay(view.table, transit);
        if waypoint.is_some() && !matches!(hop, Err(Refusal::Strays | Refusal::Expired)) {
            self.recorder.count_detour(hop.is_ok_and(|hop| hop.on_detour));
        }
        match hop {
            Ok(step::Hop { link, port: tag, on_detour }) => {
                let Hop { link, tag, slots, .. } =
                    Hop::by(view.table, header.dest, packet.slots, (LinkId(link), tag, on_detour));
                let packet = Outgoing {
                    header: Header { tag, ..header },
                    ingress: packet.ingress(sender),
                    tenancy: self.recorder.tenancy(header.tenant),
                    trail,
                    slots,
                    payload: packet.inner,
                    key: None,
                };
                self.send(now, link, &packet, output);
                Fate::Relayed
            }
            Err(Refusal::Expired) => self.expire(now, view, sender, packet, output),
            Err(Refusal::NoRoute | Refusal::Strays) => Fate::NoRoute,
            Err(Refusal::Revisit) => Fate::Revisit,
        }
    }

    /// Drops a packet whose TTL has run out, and tells its sender. A node that requires sealing believes nothing
    /// that an unsealed packet says of that.
    #[cold]
    fn expire(
        &mut self,
        now: Time,
        view: View<'_>,
        sender: NodeId,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let (header, relays) = (packet.header, packet.relays());
        if header.options.is_copy() || !self.errors.allow(now) {
            return Fate::Expired;
        }
        if header.is_sealed {
            Self::return_expired(view, sender, &packet, output);
        } else if view.accepts_plain()
            && let Ok(mut inner) = IpPacket::parse(packet.inner)
        {
            inner.catch_up(relays, header.tos);
            if icmp::answer(icmp::TIME_EXCEEDED, &inner, view.addresses, &mut self.error) {
                self.recorder.allow_errors(&inner);
                let mut error = std::mem::take(&mut self.error);
                self.ingress(now, view, &mut error, output);
                self.error = error;
            }
        }
        Fate::Expired
    }
}
