//! Passes a packet on by its header alone. Only an unsealed one whose TTL may have run out is looked into.

use std::num::NonZeroU16;

use neap_core::{LinkId, NodeId, Priority, Time};
use neap_header::step::{self, Refusal, Transit};
use neap_header::{EMPTY_SLOT, Fixed, LARGE_TTL, Rule, TEST_LABEL};

use super::Switch;
use super::hop::Hop;
use super::messages::answer;
use super::rules::link_to;
use crate::fate::Fate;
use crate::header::{DataPacket, Header, ShortTag};
use crate::icmp;
use crate::ip::IpPacket;
use crate::options::Options;
use crate::outgoing::{Outgoing, Output, Passing};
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
    /// Relays a datagram from this link without taking its header apart, which is much quicker. That works for nearly all: those
    /// that keep to their slots. `send` gives the packet's size on the next link, unless it cannot take the packet as it is.
    /// Where this gives nothing it has done nothing, and the packet must be [admitted](Self::admit).
    #[inline]
    pub fn pass(
        &mut self,
        now: Time,
        view: View<'_>,
        (from, datagram): (LinkId, &[u8]),
        send: impl FnOnce(LinkId, &Passing<'_>) -> Option<usize>,
    ) -> Option<()> {
        let fixed = Fixed::read(*datagram.first_chunk()?)
            .filter(|it| it.dest() != view.table.me().0 && view.table.transit())?;
        let sender = Self::sender(view, from, ShortTag(fixed.tag()))?;
        let (head, rest) = datagram.split_at_checked(fixed.options_offset())?;
        let options = match fixed.has_options() {
            true => Options::parse(rest.get(1..1 + usize::from(*rest.first()?))?).ok()?,
            false => Options::NONE,
        };
        let (trail, ahead) = head[Fixed::SIZE..].as_chunks().0.split_at(usize::from(fixed.visited()) - 1);
        let waypoint = Some(u16::from_be_bytes(*ahead.first()?)).filter(|&it| it != EMPTY_SLOT);
        let transit = Transit {
            dest: fixed.dest(),
            waypoint,
            rule: fixed.rule(),
            next_node: match fixed.next_node_offset().filter(|_| fixed.rule() != Rule::AnyPath) {
                Some(at) => u16::from_be_bytes(*head[at..].first_chunk()?),
                None => fixed.dest(),
            },
            is_copy_or_test: options.is_copy() || options.is_test() || fixed.label() == TEST_LABEL,
            visited: fixed.visited().into(),
            ttl: fixed.ttl(),
            is_on_trail: |neighbour: u16| {
                neighbour == sender.0 || trail.iter().any(|&it| it == neighbour.to_be_bytes())
            },
        };
        let hop = step::relay(view.table, transit).ok().filter(|hop| hop.on_detour == waypoint.is_some())?;
        let tenant = ahead
            .last()
            .filter(|_| fixed.has_tenant())
            .and_then(|&it| NonZeroU16::new(u16::from_be_bytes(it)));
        let packet = Passing {
            fixed: fixed.relayed(ShortTag::from(hop.port).0)?,
            ingress: trail.first().map_or(sender, |&id| NodeId(u16::from_be_bytes(id))),
            tenancy: self.recorder.tenancy(tenant),
            is_copy: options.is_copy(),
            sender,
            datagram,
        };
        let size = send(LinkId(hop.link), &packet)?;
        if hop.on_detour {
            self.recorder.count_detour(true);
        }
        let rank = (Priority::from_bits(fixed.priority()), packet.is_copy);
        self.recorder.count_sender(now, LinkId(hop.link), packet.ingress, NodeId(fixed.dest()), rank, size);
        Some(())
    }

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
        let ttl = if trail.len() < header.ttl.into() { header.ttl } else { whole_ttl(&mut packet) };
        let (next_node, is_copy_or_test) = (packet.next_node(), header.options.is_copy() || header.is_test());
        let transit = |waypoint| Transit {
            dest: header.dest.0,
            waypoint,
            rule: header.rule,
            next_node: next_node.0,
            is_copy_or_test,
            visited: trail.len(),
            ttl,
            is_on_trail: |neighbour| trail.nodes().any(|node| node.0 == neighbour),
        };
        let mut hop = step::relay(view.table, transit(waypoint));
        // Any tunnel to the node that a bound packet names will do, as after a restart that has given the links new numbers.
        if header.rule != Rule::AnyPath && !is_copy_or_test && matches!(hop, Err(Refusal::Strays)) {
            hop = step::relay(
                view.table,
                transit(link_to(view.table, next_node, header.rule).map(|link| link.0)),
            );
        }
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
            Err(Refusal::Strays) if header.rule != Rule::AnyPath => Fate::Disallowed,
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
        let (header, trail, relays) = (packet.header, packet.trail(sender), packet.relays());
        if header.options.is_copy() || !self.errors.allow(now) {
            return Fate::Expired;
        }
        if header.is_sealed {
            Self::return_expired(view, sender, &packet, output);
        } else if view.accepts_plain()
            && let Ok(mut inner) = IpPacket::parse(packet.inner)
        {
            inner.catch_up(relays, header.tos);
            if !icmp::answer(icmp::TIME_EXCEEDED, &inner, view.addresses, &mut self.error) {
                return Fate::Expired;
            }
            // A relay may not know the tenant or the class, so it cannot give the error a rule of its own.
            if header.rule != Rule::AnyPath {
                answer(view, (trail, header.rule), &self.error, output);
            } else {
                self.recorder.allow_errors(&inner);
                let mut error = std::mem::take(&mut self.error);
                self.ingress(now, view, &mut error, output);
                self.error = error;
            }
        }
        Fate::Expired
    }
}
