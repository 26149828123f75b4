//! Takes one packet, from the host or from a tunnel, to its fate.
//!
//! Relays lower the TTL. The ingress and the egress leave that to their kernels, which do it if they forward,
//! so every node on a path counts as exactly one hop.

mod anycast;
mod protect;

use std::sync::Arc;

use neap_core::{Capabilities, EpochTag, LinkId, NodeId, PathLabel, Priority, Span, Time, Verdict};

use crate::border::{Border, Server};
use crate::fate::Fate;
use crate::tenant::Tenancy;
use crate::traffic::Arrived;
use crate::view::View;
use crate::{
    DataPacket, Dissection, Header, IpPacket, Options, RateLimit, Recorder, Stamp, Traffic, Trail, Waypoints,
    icmp, mss,
};

/// A packet on its way into a tunnel.
#[derive(Debug)]
pub struct Outgoing<'a> {
    pub header: Header<'a>,
    /// The priority in this node's own queue. The header lacks it if the neighbour could not read it.
    pub priority: Priority,
    pub tenancy: Tenancy,
    pub inner: &'a IpPacket<'a>,
    trail: Trail<'a>,
    sender: NodeId,
    waypoints: Waypoints<'a>,
}

impl Outgoing<'_> {
    /// The node at which the packet came into the network.
    pub fn ingress(&self) -> NodeId {
        self.trail.nodes().next().unwrap_or(self.sender)
    }

    /// The length of the datagram.
    pub fn size(&self) -> usize {
        Header::size(self.trail.len() + 1 + self.waypoints.len())
            + self.header.options.size()
            + self.inner.bytes().len()
    }

    /// Appends the datagram to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.header.encode(self.trail, self.sender, self.waypoints, out);
        out.extend_from_slice(self.inner.bytes());
    }
}

/// Where packets go.
pub trait Output {
    /// Offers a packet to a link, and gives its size there, with the outer headers.
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) -> usize;
    /// Hands a packet to this host.
    fn deliver(&mut self, packet: &IpPacket<'_>);
}

/// As much of the header as the link's neighbour can read, or `None` if the packet would then be delivered wrongly.
#[inline]
fn for_neighbour<'a>(view: View<'_>, link: LinkId, header: Header<'a>) -> Option<Header<'a>> {
    if view.table.port(link)?.capabilities.has(Capabilities::EXTENDED_HEADER) {
        return Some(header);
    }
    (!header.options.has_critical() && !header.is_test()).then(|| Header::basic(header.tag, header.dest))
}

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

    /// Counts a packet of the host's as lost, because it is dropped here without having been sent.
    pub fn count_unsent(&mut self, now: Time, view: View<'_>, packet: &mut [u8]) {
        if let Ok(inner) = IpPacket::parse(packet)
            && view.prefixes.lookup(inner.destination()) != Some(view.table.me())
        {
            self.recorder.count_unsent(now, view, &inner);
        }
    }

    /// Takes an IP packet from the host.
    pub fn ingress(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: &mut [u8],
        output: &mut impl Output,
    ) -> Fate {
        let Ok(mut inner) = IpPacket::parse(packet) else { return Fate::Malformed };
        let Some(tenancy) = self.recorder.check_entering(view, &mut inner) else {
            if matches!(self.border.enter(view, &inner), Err(Fate::Ignored)) {
                return Fate::Ignored;
            }
            self.count_unsent(now, view, packet);
            return Fate::Forbidden;
        };
        mss::clamp(&mut inner, view.tcp_mtu);
        let dest = match self.destination(now, view, &inner) {
            Ok(dest) => dest,
            Err(Fate::NoRoute) if self.recorder.holds(&inner) => return Fate::Ignored,
            Err(fate) => return fate,
        };
        if !tenancy.is_none() {
            self.recorder.allow_errors(&inner);
        }
        let dissection = Dissection::of(&inner);
        let detours = view.table.detours(dest);
        let mut placed = self.recorder.place(now, dest, &dissection, tenancy, detours);
        let mut protection =
            placed.class.is_protected().then(|| self.protect(now, view, &mut placed, &inner));
        let trail = Trail::default();
        match self.next_hop(view, dest, trail, Waypoints::Chosen(placed.links)) {
            Ok(Some((link, tag, waypoints))) => {
                let priority = placed.class.priority();
                let (path, stamp) = self.recorder.count_departure(now, &placed, &inner);
                let mut room = [0; Stamp::SIZE];
                let mut options = stamp.map_or(Options::NONE, |stamp| stamp.write(&mut room));
                if let Some(all) = &mut protection {
                    all.add(options);
                    options = all.as_options();
                }
                let header = Header { tag, dest, priority, path, options };
                let Some(header) = for_neighbour(view, link, header) else { return Fate::NoRoute };
                let packet = Outgoing {
                    header,
                    priority,
                    tenancy,
                    inner: &inner,
                    trail,
                    sender: view.table.me(),
                    waypoints,
                };
                let size = self.send(now, link, &packet, output);
                self.recorder.count_tenant(tenancy, size);
                self.recorder.count_flow(now, placed, &dissection, size);
                if placed.class.is_protected() {
                    self.follow_with_copy(now, view, &placed, (&packet, size), output);
                }
                if let Some(test) = detours.and_then(|it| it.test.as_ref())
                    && (test.flow == Some(placed.flow)
                        || placed.is_first()
                            && dissection.kinds(priority).any(|it| test.or_any.contains(&it)))
                {
                    self.test_path(now, view, &test.links, &packet, output);
                }
                Fate::Originated
            }
            // The host has no better route to a part of our own prefix, and would only send it back.
            Ok(None) => Fate::NoRoute,
            Err(fate) => fate,
        }
    }

    /// Sends the likeness of a packet along `links`, if a [`PathTest`](neap_core::PathTest) is due for one.
    #[cold]
    fn test_path(
        &mut self,
        now: Time,
        view: View<'_>,
        links: &[LinkId],
        model: &Outgoing<'_>,
        output: &mut impl Output,
    ) {
        let (path, options) = (PathLabel::TEST, model.header.options.for_test());
        let header = Header { path, priority: model.priority, options: options.as_options(), ..model.header };
        if !self.recorder.count_test(now, header, model.inner) {
            return;
        }
        let mut bytes = model.inner.bytes().to_vec();
        if !view.table.strays(header.dest, links.first().copied(), model.trail.nodes())
            && let Ok(mut inner) = IpPacket::parse(&mut bytes)
            && let Ok(Some((link, tag, waypoints))) =
                self.next_hop(view, header.dest, model.trail, Waypoints::Chosen(links))
            && let Some(header) = for_neighbour(view, link, Header { tag, ..header })
        {
            inner.blank_payload();
            output.send(link, &Outgoing { header, inner: &inner, waypoints, ..*model });
        }
    }

    /// The node that a packet from the host is for. With an anycast address, that is the node which has its connection.
    #[inline]
    pub fn destination(&mut self, now: Time, view: View<'_>, packet: &IpPacket<'_>) -> Result<NodeId, Fate> {
        let server = self.border.enter(view, packet)?;
        self.recorder.note_anycast(now, server.is_from_anycast, packet);
        if server.is_from_anycast {
            self.recorder.note_end(view.table.me(), packet);
        }
        let server = self.recorder.node_or_standby(now, view, server, packet);
        Ok(match server {
            // What this node serves itself must not start a new trail to another.
            Server { node, is_anycast: true, .. } if node != view.table.me() => {
                let anycast = view.prefixes.anycast(packet.destination());
                if anycast.is_some_and(|it| it.is_undecided && !self.recorder.is_running(now, it, packet)) {
                    return Err(Fate::NoRoute);
                }
                let found =
                    anycast.map_or(Some(node), |it| self.recorder.anycast_node(now, it, node, packet));
                found.ok_or(Fate::NoRoute)?
            }
            server => server.node,
        })
    }

    /// Takes a packet from the host that found no route, and tells its sender if nobody has that address.
    /// During a repair senders only lose packets.
    pub fn refuse(&mut self, now: Time, view: View<'_>, packet: &mut [u8], output: &mut impl Output) {
        let Ok(inner) = IpPacket::parse(packet) else { return };
        let address = inner.destination();
        let unused = view.prefixes.lookup(address).is_none_or(|node| node == view.table.me());
        // The error comes from that address, as the host would drop one that claimed to be from itself.
        if unused
            && !view.prefixes.awaits(address)
            && self.errors.allow(now)
            && icmp::answer(icmp::HOST_UNREACHABLE, &inner, &[address], &mut self.error)
            && let Ok(error) = IpPacket::parse(&mut self.error)
        {
            output.deliver(&error);
        }
    }

    /// Reads a datagram from a tunnel. If it is let in, count it as received and pass it to [`Self::transit`].
    pub fn admit<'a>(view: View<'_>, link: LinkId, datagram: &'a mut [u8]) -> Result<DataPacket<'a>, Fate> {
        let packet = DataPacket::parse(datagram).map_err(|_| Fate::Malformed)?;
        if view.table.admits(link, packet.header.tag) { Ok(packet) } else { Err(Fate::Stale) }
    }

    /// Judges again a packet that has arrived here, and was refused for its source. Its arrival is counted already.
    pub fn redeliver(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let Ok(inner) = IpPacket::parse(packet.inner) else { return Fate::Malformed };
        let ingress = packet.trail.nodes().next().unwrap_or(view.table.me());
        let Some((header, mut inner)) = self.unwrap(now, view, ingress, packet.header, inner, output) else {
            return Fate::Ignored;
        };
        let fate = self.deliver(now, view, ingress, header.options, &mut inner, output);
        self.recorder.count_second_try(now, Arrived { ingress, header, packet: &inner, fate });
        fate
    }

    #[inline]
    fn deliver(
        &mut self,
        now: Time,
        view: View<'_>,
        ingress: NodeId,
        options: Options<'_>,
        inner: &mut IpPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let Some(tenancy) = self.recorder.check_leaving(inner) else { return Fate::Forbidden };
        match self.border.leave(view, ingress, inner) {
            Ok(server) => {
                if options.is_protected()
                    && let Some(fate) = self.eliminate(now, view, ingress, options, inner, output)
                {
                    return fate;
                }
                if !tenancy.is_none() {
                    self.recorder.allow_errors(inner);
                }
                self.recorder.note_anycast(now, server.is_anycast, inner);
                if server.is_anycast {
                    self.recorder.serve(now, view, ingress, inner);
                }
                self.recorder.note_end(ingress, inner);
                mss::clamp(inner, view.tcp_mtu);
                output.deliver(inner);
                Fate::Delivered
            }
            Err(fate) => fate,
        }
    }

    /// Relays or delivers a packet that was admitted.
    pub fn transit(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let is_copy = packet.header.options.is_copy();
        match self.relay_or_deliver(now, view, packet, output) {
            fate @ (Fate::Relayed | Fate::Delivered | Fate::Eliminated) => fate,
            _ if is_copy => Fate::CopyDropped,
            fate => fate,
        }
    }

    #[inline(always)]
    fn relay_or_deliver(
        &mut self,
        now: Time,
        view: View<'_>,
        DataPacket { header, trail, waypoints, inner }: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let Ok(mut inner) = IpPacket::parse(inner) else { return Fate::Malformed };
        let (me, priority) = (view.table.me(), header.priority);
        if (header.options.is_copy() || header.is_test())
            && !waypoints.is_empty()
            && view.table.strays(header.dest, waypoints.first(), trail.nodes())
        {
            return Fate::NoRoute;
        }
        match self.next_hop(view, header.dest, trail, waypoints) {
            Ok(Some(_)) if inner.ttl() <= 1 || trail.is_full() => {
                if !header.options.is_copy()
                    && self.errors.allow(now)
                    && icmp::answer(icmp::TIME_EXCEEDED, &inner, view.addresses, &mut self.error)
                {
                    self.recorder.allow_errors(&inner);
                    let mut error = std::mem::take(&mut self.error);
                    self.ingress(now, view, &mut error, output);
                    self.error = error;
                }
                Fate::Expired
            }
            Ok(Some((link, tag, waypoints))) => {
                let tenancy = self.recorder.relayed_tenancy(&inner);
                let header = Header { tag, ..header };
                let Some(header) = for_neighbour(view, link, header) else {
                    inner.lower_ttl();
                    let packet =
                        Outgoing { header, priority, tenancy, inner: &inner, trail, sender: me, waypoints };
                    return self.relay_without_options(now, view, link, &packet, output);
                };
                inner.lower_ttl();
                self.send(
                    now,
                    link,
                    &Outgoing { header, priority, tenancy, inner: &inner, trail, sender: me, waypoints },
                    output,
                );
                Fate::Relayed
            }
            Ok(None) if header.options.has_unknown_critical() => Fate::Malformed,
            Ok(None) => {
                let ingress = trail.nodes().next().unwrap_or(me);
                let Some((header, mut inner)) = self.unwrap(now, view, ingress, header, inner, output) else {
                    return Fate::Ignored;
                };
                let fate = match header.is_test() {
                    true => Fate::Ignored,
                    false => self.deliver(now, view, ingress, header.options, &mut inner, output),
                };
                self.recorder.count_arrival(now, Arrived { ingress, header, packet: &inner, fate });
                fate
            }
            Err(fate) => fate,
        }
    }

    /// The link, tag and waypoints to send with, or `None` at the destination.
    fn next_hop<'a>(
        &mut self,
        view: View<'_>,
        dest: NodeId,
        trail: Trail<'_>,
        waypoints: Waypoints<'a>,
    ) -> Result<Option<(LinkId, EpochTag, Waypoints<'a>)>, Fate> {
        let (next, rest) = waypoints.split_first().filter(|(_, rest)| rest.len() <= Waypoints::MOST).unzip();
        let verdict = view.table.forward(dest, next, trail.nodes());
        if !waypoints.is_empty() && !matches!(verdict, Verdict::Deliver | Verdict::NoTransit) {
            self.recorder.count_detour(matches!(verdict, Verdict::Send { on_detour: true, .. }));
        }
        match verdict {
            Verdict::Send { link, tag, on_detour } => {
                let rest = rest.filter(|_| on_detour).unwrap_or(Waypoints::NONE);
                Ok(Some((link, tag, rest)))
            }
            Verdict::Deliver => Ok(None),
            Verdict::NoRoute => Err(Fate::NoRoute),
            Verdict::Revisit => Err(Fate::Revisit),
            Verdict::NoTransit => Err(Fate::NoTransit),
        }
    }

    fn send(&mut self, now: Time, link: LinkId, packet: &Outgoing<'_>, output: &mut impl Output) -> usize {
        let (size, ingress) = (output.send(link, packet), packet.ingress());
        let rank = (packet.priority, packet.header.options.is_copy());
        self.recorder.count_sender(now, link, ingress, packet.header.dest, rank, size);
        size
    }
}
