//! Passes a packet on by its header alone. Only one whose TTL may have run out is looked into.

use neap_core::{NodeId, Time};
use neap_header::{LARGE_TTL, Rule};

use super::Switch;
use super::hop::Hop;
use crate::fate::Fate;
use crate::header::{DataPacket, Header};
use crate::icmp;
use crate::ip::IpPacket;
use crate::outgoing::{Outgoing, Output};
use crate::view::View;

/// The TTL at the ingress. A large one is only in the packet itself.
#[cold]
fn whole_ttl(packet: &mut DataPacket<'_>) -> u8 {
    match packet.header.ttl {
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
        let hop = Hop::choose(view.table, header.dest, trail, packet.slots);
        let has_waypoint = packet.slots.waypoints().next().is_some();
        // A copy has room only on its own path, and a test that arrived by another would vouch for the wrong tunnels.
        let is_bound =
            header.rule != Rule::AnyPath || has_waypoint && (header.options.is_copy() || header.is_test());
        if is_bound && hop.is_ok_and(|hop| !hop.on_detour) {
            return Fate::NoRoute;
        }
        if has_waypoint && !matches!(hop, Err(Fate::NoTransit)) {
            self.recorder.count_detour(hop.is_ok_and(|hop| hop.on_detour));
        }
        if hop.is_ok() && trail.len() >= header.ttl.into() && trail.len() >= whole_ttl(&mut packet).into() {
            return self.expire(now, view, packet, output);
        }
        match hop {
            Ok(Hop { link, tag, slots, .. }) => {
                let packet = Outgoing {
                    header: Header { tag, ..header },
                    ingress: packet.ingress(sender),
                    tenancy: self.recorder.tenancy(header.tenant),
                    trail,
                    slots,
                    payload: packet.inner,
                };
                self.send(now, link, &packet, output);
                Fate::Relayed
            }
            Err(fate) => fate,
        }
    }

    /// Drops a packet whose TTL has run out, and tells its sender.
    #[cold]
    fn expire(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let (header, relays) = (packet.header, packet.relays());
        if !header.options.is_copy()
            && let Ok(mut inner) = IpPacket::parse(packet.inner)
            && self.errors.allow(now)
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
