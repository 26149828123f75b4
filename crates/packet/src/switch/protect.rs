//! What the switch does for protected packets, at the ingress, at a relay and at the egress.
//! [`Sessions`](crate::Sessions) keeps their state.

use neap_core::{Capabilities, LinkId, NodeId, PathLabel, Priority, Protection, Time, Verdict};

use super::{Outgoing, Output, Switch, for_neighbour};
use crate::fate::Fate;
use crate::protection::{Arrival, Carried, DelayedCopy};
use crate::tenant::Tenancy;
use crate::view::View;
use crate::{
    DataPacket, Header, IpPacket, Options, OptionsBuffer, Placement, STALE_AFTER, Sequence, Trail, Waypoints,
};

fn takes_options(view: View<'_>, link: LinkId) -> bool {
    view.table.port(link).is_some_and(|port| port.capabilities.has(Capabilities::EXTENDED_HEADER))
}

fn protection(view: View<'_>, dest: NodeId) -> Option<&Protection> {
    view.table.detours(dest)?.copies()
}

/// The link on which a packet that starts here would leave.
fn first_link(view: View<'_>, dest: NodeId, links: &[LinkId]) -> Option<LinkId> {
    match view.table.forward(dest, links.first().copied(), std::iter::empty()) {
        Verdict::Send { link, .. } => Some(link),
        _ => None,
    }
}

/// Sends a message and its `rest` to another node. It is no sender's traffic, so it is not metered as such.
pub(super) fn tell(view: View<'_>, dest: NodeId, message: Carried, rest: &[u8], output: &mut impl Output) {
    let (priority, trail, waypoints) = (Priority::High, Trail::default(), Waypoints::NONE);
    if let Verdict::Send { link, tag, .. } = view.table.forward(dest, None, trail.nodes())
        && let Some(header) = for_neighbour(view, link, Header { priority, ..Header::basic(tag, dest) })
        && let Some(mut carrier) = message.wrap(0, rest)
        && let Ok(inner) = &IpPacket::parse(&mut carrier)
    {
        output.send(
            link,
            &Outgoing {
                header,
                priority,
                tenancy: Tenancy::NONE,
                inner,
                trail,
                sender: view.table.me(),
                waypoints,
            },
        );
    }
}

/// The ingress.
impl Switch {
    /// Gives the options of a packet of a protected class. If its own path leads nowhere, it takes that of the copies.
    /// If it gets no copy, it keeps off a lossy path as an unprotected packet would.
    #[inline(never)]
    pub(super) fn protect<'a>(
        &self,
        now: Time,
        view: View<'a>,
        placed: &mut Placement<'a>,
        inner: &IpPacket<'_>,
    ) -> OptionsBuffer {
        let (dest, protection) = (placed.dest, protection(view, placed.dest));
        let link = first_link(view, dest, placed.links);
        if link.is_none()
            && let Some((_, links)) = protection.and_then(|it| it.apart())
        {
            placed.links = links;
        }
        let has_paths = protection.is_some() && link.is_some_and(|it| takes_options(view, it));
        // Checksums also seem wrong if they cover more than we read, such as the last stop of a routing header.
        let is_unchecked = has_paths && inner.is_damaged();
        let wants_copy = |takes_unchecked| has_paths && (takes_unchecked || !is_unchecked);
        let (request, sequence) =
            self.recorder.sessions().outbound.next(now, (dest, placed.class), wants_copy);
        if let Some(detours) = view.table.detours(dest).filter(|_| sequence.is_none() && link.is_some())
            && detours.protection.as_ref().is_some_and(|it| it.lossy == Some(placed.path))
        {
            placed.links = detours.path(detours.newborn).1;
        }
        let mut options = OptionsBuffer::default();
        sequence.inspect(|&it| options.add_sequence(it));
        request.inspect(|&it| options.add_request(it));
        if is_unchecked && sequence.is_some() {
            options.add_unchecked();
        }
        options
    }

    /// Follows a packet of a protected class, which had this size on its tunnel, with its copy.
    #[inline(never)]
    pub(super) fn follow_with_copy(
        &mut self,
        now: Time,
        view: View<'_>,
        placed: &Placement<'_>,
        (original, size): (&Outgoing<'_>, usize),
        output: &mut impl Output,
    ) {
        let copy_size = original.header.options.for_copy().and_then(|options| {
            let header = Header { options: options.as_options(), ..original.header };
            let Protection { second: (path, links), is_sole, is_staggered, .. } =
                protection(view, placed.dest)?;
            let header = Header { path: if *is_sole { header.path } else { path.label() }, ..header };
            if *is_sole || *is_staggered {
                let (&link, rest) = links.split_first().filter(|(_, rest)| rest.len() <= Waypoints::MOST)?;
                let waypoints = Waypoints::Chosen(rest);
                let (copy, mut datagram) =
                    (Outgoing { header, waypoints, ..*original }, Vec::with_capacity(size));
                copy.encode(&mut datagram);
                let is_kept = self.recorder.sessions().delayed.add(now, DelayedCopy { link, datagram });
                return is_kept.then(|| size + copy.size() - original.size());
            }
            self.send_copy(now, view, header, links, original.inner, output)
        });
        self.recorder.sessions().outbound.count((placed.dest, placed.class), size, copy_size);
    }

    /// Sends the copies that were held back and [are due](crate::Sessions::due). Says how many there were.
    pub fn send_delayed(&mut self, now: Time, view: View<'_>, output: &mut impl Output) -> usize {
        let (mut copies, mut links) = (self.recorder.sessions().delayed.take(now), Vec::new());
        for (due, DelayedCopy { link, datagram }) in &mut copies {
            if now - *due < STALE_AFTER
                && let Ok(DataPacket { header, waypoints, inner, .. }) = DataPacket::parse(datagram)
                && let Ok(inner) = IpPacket::parse(inner)
            {
                links.clear();
                links.extend(
                    std::iter::successors(Some((*link, waypoints)), |it| it.1.split_first()).map(|it| it.0),
                );
                self.send_copy(now, view, header, &links, &inner, output);
            }
        }
        copies.len()
    }

    /// Gives the copy's size on the tunnel, if it was sent.
    fn send_copy(
        &mut self,
        now: Time,
        view: View<'_>,
        header: Header<'_>,
        links: &[LinkId],
        inner: &IpPacket<'_>,
        output: &mut impl Output,
    ) -> Option<usize> {
        let (&next, rest) = links.split_first().filter(|(_, rest)| rest.len() <= Waypoints::MOST)?;
        let (trail, sender, waypoints) = (Trail::default(), view.table.me(), Waypoints::Chosen(rest));
        let Verdict::Send { link, tag, on_detour: true } =
            view.table.forward(header.dest, Some(next), trail.nodes())
        else {
            return None;
        };
        let header = for_neighbour(view, link, Header { tag, ..header })?;
        // Copies use only what all tenants leave of a tunnel.
        let tenancy = Tenancy::NONE;
        Some(self.send(
            now,
            link,
            &Outgoing { header, priority: header.priority, tenancy, inner, trail, sender, waypoints },
            output,
        ))
    }
}

/// A relay.
impl Switch {
    /// Relays a packet with a critical option to a neighbour that takes no options.
    ///
    /// An original must keep its number, since its copy may arrive by another path. So it goes on inside a carrier,
    /// unless the neighbour is its egress. Either way the session is refused, and the next packets come without numbers.
    #[cold]
    pub(super) fn relay_without_options(
        &mut self,
        now: Time,
        view: View<'_>,
        link: LinkId,
        packet: &Outgoing<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let Outgoing { header: Header { tag, dest, options, .. }, inner, .. } = *packet;
        // The tests of version 0.4.0 bear their model's number.
        let original = options.sequence().filter(|it| !it.is_copy && !packet.header.is_test());
        let Some(sequence) = original else { return Fate::NoRoute };
        let refused = self.refuse_session(now, view, (packet.ingress(), dest), sequence, output);
        if view.table.port(link).is_some_and(|port| port.neighbour == dest) {
            return refused;
        }
        let mut carrier = Carried::Original(options).wrap(inner.tos(), inner.bytes()).unwrap_or_default();
        let Ok(inner) = &IpPacket::parse(&mut carrier) else { return Fate::Malformed };
        self.send(now, link, &Outgoing { header: Header::basic(tag, dest), inner, ..*packet }, output);
        Fate::Relayed
    }
}

/// The egress.
impl Switch {
    /// Gives the header and the packet for the host, which differ from those that arrived if that was a carrier. Gives
    /// nothing for a carrier that was only a message to this node.
    #[inline]
    pub(super) fn unwrap<'a>(
        &self,
        now: Time,
        view: View<'_>,
        from: NodeId,
        header: Header<'a>,
        inner: IpPacket<'a>,
        output: &mut impl Output,
    ) -> Option<(Header<'a>, IpPacket<'a>)> {
        if header.path == PathLabel::UNKNOWN && Carried::is_in(&inner) {
            return self.open_carrier(now, view, from, header, inner, output);
        }
        Some((header, inner))
    }

    #[cold]
    fn open_carrier<'a>(
        &self,
        now: Time,
        view: View<'_>,
        from: NodeId,
        header: Header<'a>,
        carrier: IpPacket<'a>,
        output: &mut impl Output,
    ) -> Option<(Header<'a>, IpPacket<'a>)> {
        let (outbound, relays) = (&self.recorder.sessions().outbound, Carried::relays_passed(&carrier));
        match Carried::read(carrier)? {
            (Carried::Report(report), _) => outbound.take_report(from, report),
            (Carried::Questions(address), rest) => self.answer(now, view, (from, address), rest, output),
            (Carried::Answers, rest) => self.take_answers(now, from, rest),
            (Carried::Refusal { egress, session }, _) => outbound.end(egress, session),
            (Carried::Original(options), rest) => {
                let mut original = IpPacket::parse(rest).ok().filter(|it| it.ttl() > relays)?;
                (0..relays).for_each(|_| original.lower_ttl());
                return Some((Header { options, ..header }, original));
            }
        }
        None
    }

    /// Acts on the options of a packet that the host would accept. Gives its fate, if the host is not to have it.
    #[inline(never)]
    pub(super) fn eliminate(
        &mut self,
        now: Time,
        view: View<'_>,
        ingress: NodeId,
        options: Options<'_>,
        inner: &IpPacket<'_>,
        output: &mut impl Output,
    ) -> Option<Fate> {
        let inbound = &self.recorder.sessions().inbound;
        if let Some(sequence) = options.sequence() {
            // A damaged packet must not use up the number that its twin needs.
            if !options.is_unchecked() && inner.is_damaged() {
                return Some(Fate::Malformed);
            }
            match inbound.admit(now, ingress, sequence) {
                Arrival::First => {}
                Arrival::Surplus => return Some(Fate::Eliminated),
                Arrival::Unknown => {
                    return Some(self.refuse_session(
                        now,
                        view,
                        (ingress, view.table.me()),
                        sequence,
                        output,
                    ));
                }
            }
        }
        let report = inbound.answer(now, ingress, options.request()?)?;
        tell(view, ingress, Carried::Report(report), &[], output);
        None
    }

    #[cold]
    fn refuse_session(
        &mut self,
        now: Time,
        view: View<'_>,
        (ingress, egress): (NodeId, NodeId),
        Sequence { session, .. }: Sequence,
        output: &mut impl Output,
    ) -> Fate {
        if self.refusals.allow(now) {
            tell(view, ingress, Carried::Refusal { egress, session }, &[], output);
        }
        Fate::NoSession
    }
}
