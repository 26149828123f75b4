//! The packets of one read or a few, from when they are opened and routed to when they leave.
//!
//! Filling a batch touches nothing whose order matters, so threads do that side by side. All the rest waits
//! for [`Batch::finish`], which runs in the order of reading for each neighbour, and each of the host's flows.

use std::ops::Range;
use std::sync::Arc;

use neap_core::wire::Padding;
use neap_core::{Arrival, LinkId, MAX_CONTROL_PACKET, NodeId, Time, UNHINDERED, can_wait, is_control};
use neap_packet::offload::{self, Joiner};
use neap_packet::path::Path;
use neap_packet::{
    DataPacket, Fate, IpPacket, Offer, Outgoing, Output, STALE_AFTER, Switch, Waypoints, bundle, ecn,
    is_routable, kind, pieces, sizing,
};
use neap_tunnel::{self as secure, Handshake, Refused};

use crate::backend::{Backend, Received};
use crate::backlog::Datagrams;
use crate::line::{Packet, Source};
use crate::mailbox::Envelope;
use crate::outbox::Outbox;
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::totals::bump;
use crate::tunnel::Tunnel;
use crate::waiting::{self, Serving, may_mend};

enum Arrived {
    Data { packets: usize, bytes: usize },
    Control { path: Path, keys: u32, at: Time, bytes: Range<usize> },
}

#[derive(Default)]
pub struct Batch {
    snapshot: Option<Arc<Snapshot>>,
    /// After this the node has been paused, and nothing may leave by the snapshot.
    good_until: Time,
    arrived: Vec<(LinkId, Arrived)>,
    /// Packets for the links' queues, and whether each is `held`. The rest are in the outbox, and only to be counted.
    offers: Vec<(LinkId, Offer, bool)>,
    held: Datagrams,
    /// The control packets.
    bytes: Vec<u8>,
    outbox: Outbox,
    joiner: Joiner,
}

impl Batch {
    /// Takes the snapshot that it is all routed by. Call this in the order of reading, so that when a pace begins no
    /// batch goes round the queue that holds an earlier one.
    pub fn begin(&mut self, plane: &Plane) {
        let (good_until, snapshot) = plane.load();
        (self.good_until, self.snapshot) = (good_until, Some(snapshot));
    }

    /// Says whether forwarding takes a good part of a core. A node with hundreds of tunnels can be full though none of
    /// them is busy, so it then bundles on all. This holds for the batch's later uses too.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.outbox.is_node_busy = is_busy;
    }

    /// Whether it has the latest snapshot, and so may take what was read since it began.
    pub fn is_current(&self, plane: &Plane) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| Arc::ptr_eq(snapshot, &plane.snapshot.load()))
    }

    /// Routes what `take` hands over, which was `read` at that time. Says how many packets that was.
    pub(crate) fn fill(
        &mut self,
        plane: &Plane,
        now: Time,
        read: Time,
        take: impl FnOnce(&mut Filler<'_>),
    ) -> usize {
        let snapshot = self.snapshot.take().expect("the batch has begun");
        let mut filler =
            Filler { plane, snapshot: &snapshot, batch: self, now, read, packets: 0, fates: None };
        take(&mut filler);
        filler.settle_fates();
        let packets = filler.packets;
        self.snapshot = Some(snapshot);
        packets
    }

    /// Call this once, when it is filled.
    pub(crate) fn seal(&mut self, plane: &Plane, backend: &impl Backend) {
        self.outbox.seal(
            &plane.totals,
            backend,
            &self.snapshot.as_ref().expect("the batch has begun").tunnels,
        );
    }

    /// Counts what arrived, and posts the control packets. They have then been [read](crate::Control::has_read).
    pub fn count(&mut self, plane: &Plane) {
        let snapshot = self.snapshot.as_ref().expect("the batch has begun");
        for (link, arrived) in self.arrived.drain(..) {
            let tunnel = snapshot.tunnels.get(link).expect("it arrived by this snapshot");
            match arrived {
                Arrived::Data { packets, bytes } => tunnel.meter.received.add(packets, bytes),
                Arrived::Control { path, keys, at, bytes } => {
                    let arrival = Arrival { at, data: tunnel.meter.received.get() };
                    let (envelope, datagram) =
                        (Envelope { link, serial: tunnel.serial, path, keys, arrival }, &self.bytes[bytes]);
                    if !is_control(datagram) {
                        bump(&tunnel.meter.received_besides, 1);
                    }
                    let lane = matches!(datagram.first(), Some(&(kind::LANE_OFFER | kind::LANE_ANSWER)));
                    if !plane.mailbox.packet(envelope, datagram, can_wait(datagram) && !lane) {
                        bump(&plane.totals.overload_drops, 1);
                    }
                }
            }
        }
    }

    /// Sends, queues and delivers the data, and leaves the batch empty for another use.
    pub fn finish(&mut self, plane: &Plane, backend: &mut impl Backend) {
        let snapshot = self.snapshot.take().expect("the batch has begun");
        // A queue dates its packets from now, and so drops them if a pause comes after this.
        let now = backend.now();
        if now > self.good_until {
            self.offers.clear();
            bump(&plane.totals.stale_drops, self.outbox.discard() + self.held.drain().len());
        }
        // What an earlier batch left in a link's queue goes first.
        let mut tunnels = self.outbox.links().filter_map(|link| snapshot.tunnels.get(link));
        if tunnels.any(|tunnel| tunnel.meter.backlog.is_in_use()) {
            plane.pacer.flush(|| plane.load(), &plane.totals, backend);
        }
        drop(tunnels);
        self.outbox.send(&plane.totals, backend, &snapshot.tunnels, self.good_until);
        let mut held = self.held.drain();
        for run in self.offers.chunk_by(|a, b| a.0 == b.0) {
            let offers =
                run.iter().map(|&(_, offer, is_held)| (offer, is_held.then(|| held.next()).flatten()));
            plane.pacer.take(now, &plane.totals, &snapshot, run[0].0, offers);
        }
        self.offers.clear();
        self.bytes.clear();
        self.joiner.drain(|frame| {
            if backend.deliver(frame).is_err() {
                let _ = offload::split(&mut frame.to_vec(), |_| bump(&plane.totals.device_errors, 1));
            }
        });
    }
}

/// Keeps an example for the log, if this packet is being dropped for its source.
fn note_foreign_source(plane: &Plane, packet: &mut Packet) {
    if packet.fate == Fate::ForeignSource
        && let Ok(DataPacket { trail, inner, .. }) = DataPacket::parse(&mut packet.bytes)
        && let Some((ingress, inner)) = trail.nodes().next().zip(IpPacket::parse(inner).ok())
    {
        plane.traffic.note_foreign_source(ingress, inner.source());
    }
}

pub struct Filler<'a> {
    plane: &'a Plane,
    snapshot: &'a Arc<Snapshot>,
    batch: &'a mut Batch,
    now: Time,
    /// What has to wait has done so since this time.
    pub read: Time,
    packets: usize,
    /// Like packets come in runs, which are counted at once, so that threads do not fight over the counters.
    fates: Option<(Fate, usize)>,
}

impl Filler<'_> {
    fn settle_fates(&mut self) {
        if let Some((fate, packets)) = self.fates.take() {
            self.plane.totals.count(fate, packets);
        }
    }

    fn count(&mut self, fate: Fate) {
        self.packets += 1;
        if self.fates.is_some_and(|(last, _)| last != fate) {
            self.settle_fates();
        }
        self.fates.get_or_insert((fate, 0)).1 += 1;
    }

    pub fn take_frame(&mut self, frame: &mut [u8], switch: &mut Switch) {
        if offload::split(frame, |packet| self.take_from_host(packet, switch)).is_err() {
            bump(&self.plane.totals.device_errors, 1);
        }
    }

    #[inline]
    pub fn take_from_host(&mut self, packet: &mut [u8], switch: &mut Switch) {
        if self.is_our_tunnels(packet) {
            return bump(&self.plane.totals.nested_drops, 1);
        }
        if self.now > self.batch.good_until {
            switch.count_unsent(self.now, self.snapshot.view(), packet);
            return self.count(Fate::Stale);
        }
        if self.plane.waiting.may_be_ahead(self.snapshot) && self.queues_behind(Source::Host, packet, switch)
        {
            return;
        }
        switch.set_times(self.read, self.now);
        let fate = self.ingress(packet, switch);
        if fate == Fate::NoRoute {
            if self.awaits_route(packet, switch) {
                return self.wait(fate, Source::Host, packet, switch);
            }
            switch.count_unsent(self.now, self.snapshot.view(), packet);
            switch.refuse(self.now, self.snapshot.view(), packet, self);
        }
        self.count(fate);
    }

    #[inline]
    fn ingress(&mut self, packet: &mut [u8], switch: &mut Switch) -> Fate {
        let held = &self.snapshot.awaited.held;
        if !held.is_empty() && self.node_for(packet, switch).is_some_and(|node| held.contains(&node)) {
            return Fate::NoRoute;
        }
        switch.ingress(self.now, self.snapshot.view(), packet, self)
    }

    #[inline]
    fn transit(&mut self, at: Time, packet: DataPacket<'_>, switch: &mut Switch) -> Fate {
        let held = &self.snapshot.awaited.held;
        if !held.is_empty() && held.contains(&packet.header.dest) {
            return Fate::NoRoute;
        }
        switch.set_times(self.now, self.now);
        switch.transit(at, self.snapshot.view(), packet, self)
    }

    #[cold]
    fn node_for(&self, packet: &mut [u8], switch: &mut Switch) -> Option<NodeId> {
        switch.destination(self.now, self.snapshot.view(), &IpPacket::parse(packet).ok()?).ok()
    }

    /// Has a datagram that the last daemon had admitted go on waiting.
    pub fn take_inherited(&mut self, datagram: &mut [u8], switch: &mut Switch) {
        self.wait(Fate::NoRoute, Source::Tunnel, datagram, switch);
    }

    /// Takes the copies of protected packets that have been held back for long enough.
    pub fn take_delayed(&mut self, switch: &mut Switch) {
        self.packets += switch.send_delayed(self.now, self.snapshot.view(), self);
    }

    /// Takes the waiting packets that may leave.
    pub fn take_waiting(&mut self, lines: &mut Serving<'_>, switch: &mut Switch) {
        let (snapshot, now) = (self.snapshot, self.now);
        let (fates, expired) = lines.serve(now, snapshot, |packet| {
            switch.set_times(packet.since, now);
            let was_refused = packet.fate == Fate::ForeignSource;
            let mut relay = |is_direct: bool| {
                let admitted = match packet.source {
                    Source::Host => return self.ingress(&mut packet.bytes, switch),
                    Source::Tunnel => DataPacket::parse(&mut packet.bytes).map_err(|_| Fate::Malformed),
                    Source::Early(link) if snapshot.table.port(link).is_none() => Err(Fate::NoRoute),
                    Source::Early(link) => Switch::admit(snapshot.view(), link, &mut packet.bytes),
                };
                let packet = match admitted {
                    Ok(packet) if was_refused => return switch.redeliver(now, snapshot.view(), packet, self),
                    Ok(packet) => packet,
                    Err(fate) => return fate,
                };
                let direct = is_direct.then(|| snapshot.tunnels.link_to(&snapshot.table, packet.header.dest));
                let waypoints =
                    direct.as_ref().map_or(packet.waypoints, |it| Waypoints::Chosen(it.as_slice()));
                self.transit(now, DataPacket { waypoints, ..packet }, switch)
            };
            match relay(false) {
                // The route that has come back leads along the trail, and the destination's own link never does.
                Fate::Revisit => relay(true),
                // A daemon relays nothing after its goodbye, nor the next one until it has heard from its neighbours.
                Fate::NoTransit => Fate::NoRoute,
                fate => fate,
            }
        });
        fates.into_iter().for_each(|fate| self.count(fate));
        for mut packet in expired {
            note_foreign_source(self.plane, &mut packet);
            self.give_up(packet.fate, packet.source, &mut packet.bytes, switch);
        }
    }

    /// Drops a packet that cannot wait, or can wait no longer.
    fn give_up(&mut self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) {
        if source == Source::Host {
            switch.count_unsent(self.now, self.snapshot.view(), bytes);
        }
        self.count(fate);
    }

    /// Whether a packet of the host's has no route only because of a restart. The prefixes of a node that is awaited
    /// still lead to it, which those of any other lost node soon do not.
    #[cold]
    fn awaits_route(&self, packet: &mut [u8], switch: &mut Switch) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let node = self.node_for(packet, switch);
        // A node that has restarted may find only a wider prefix of its own, as an exit node does.
        awaited.own || node.is_some_and(|node| node != table.me()) && !awaited.nodes.is_empty()
    }

    /// The same for a datagram from a tunnel, which was not forwarded.
    #[cold]
    fn awaits_destination(&self, datagram: &mut [u8]) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let dest = DataPacket::parse(datagram).map(|packet| packet.header.dest);
        dest.is_ok_and(|dest| if dest == table.me() { awaited.own } else { awaited.nodes.contains(&dest) })
    }

    #[cold]
    fn wait(&mut self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) {
        let key = self.line_key(source, bytes, switch);
        if !self.plane.waiting.add(self.now, key, self.to_wait(fate, source, bytes, switch), self.snapshot) {
            self.give_up(fate, source, bytes, switch);
        }
    }

    /// Has a packet wait if earlier ones between its hosts still do. Says whether it waits.
    #[cold]
    fn queues_behind(&self, source: Source, bytes: &mut [u8], switch: &mut Switch) -> bool {
        let key = self.line_key(source, bytes, switch);
        self.plane
            .waiting
            .queue_behind(self.now, key, self.snapshot, || self.to_wait(Fate::NoRoute, source, bytes, switch))
    }

    fn line_key(&self, source: Source, bytes: &mut [u8], switch: &mut Switch) -> waiting::Key {
        let node = if source == Source::Host { self.node_for(bytes, switch) } else { None };
        self.plane.waiting.key(source, bytes, node)
    }

    fn to_wait(&self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) -> Packet {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let dest = match source {
            Source::Host => self.node_for(bytes, switch),
            _ => DataPacket::parse(bytes).ok().map(|packet| packet.header.dest),
        };
        let until = self.now + awaited.patience(self.now, source, dest);
        let has_arrived = source != Source::Host && dest == Some(table.me());
        Packet { since: self.read, until, fate, source, dest, has_arrived, bytes: bytes.into() }
    }

    /// Whether the host has routed one of our own sealed datagrams into the overlay.
    fn is_our_tunnels(&self, packet: &mut [u8]) -> bool {
        let Ok(packet) = IpPacket::parse(packet) else { return false };
        // Masquerading gives other machines' datagrams our addresses and ports, so those alone prove nothing.
        packet.udp_source_port().is_some_and(|port| self.plane.seals_from(port))
            && self.snapshot.tunnels.endpoints.contains(&packet.destination())
            && (self.plane.host_addresses.load().contains(&packet.source())
                || !is_routable(packet.source().into()))
            && packet
                .udp_payload()
                .is_some_and(|it| self.snapshot.tunnels.have_made(it, packet.destination()))
    }

    pub fn take_plain(&mut self, message: Received<'_>, switch: &mut Switch) {
        let Some((link, tunnel)) = self.snapshot.tunnels.source(message.path.remote) else {
            return bump(
                &self.plane.totals.stranger_drops,
                message.bytes.len().div_ceil(message.stride.max(1)).max(1),
            );
        };
        if message.bytes.is_empty() {
            return self.count(Fate::Malformed);
        }
        let origin = Origin { link, tunnel, path: message.path, tos: message.tos, keys: 0, at: message.at };
        message.bytes.chunks_mut(message.stride).for_each(|datagram| self.take(&origin, datagram, switch));
    }

    /// `opened` has room for the longest message.
    pub fn take_sealed(&mut self, messages: Received<'_>, switch: &mut Switch, opened: &mut [u8]) {
        let totals = &self.plane.totals;
        let Received { path, tos, at, stride, bytes } = messages;
        for message in bytes.chunks_mut(stride.max(1)) {
            if let Some(handshake) = Handshake::parse(path, message) {
                if !self.snapshot.tunnels.expects(&handshake) {
                    totals.refuse(Refused::Unauthentic);
                } else if !self.plane.mailbox.handshake(handshake) {
                    bump(&totals.overload_drops, 1);
                }
                continue;
            }
            let tunnels = &self.snapshot.tunnels;
            let found = secure::link_of(message).and_then(|link| Some((link, tunnels.get(link)?)));
            let Some((link, tunnel @ Tunnel { session: Some(session), .. })) = found else {
                totals.refuse(Refused::Unauthentic);
                continue;
            };
            match session.open(message, opened) {
                Ok(Some((keys, datagram))) => {
                    self.take(&Origin { link, tunnel, path, tos, keys, at }, datagram, switch);
                }
                Ok(None) => {}
                Err(why) => {
                    self.packets += 1;
                    totals.refuse(why);
                }
            }
        }
    }

    /// Takes a datagram that is known to be the neighbour's.
    fn take(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) {
        if !pieces::is_piece(datagram) {
            return self.take_whole(origin, datagram, switch);
        }
        match origin.tunnel.fragmenter.arriving.lock().add(origin.at, datagram) {
            Ok(Some(whole)) => self.take_whole(origin, whole, switch),
            Ok(None) => bump(&origin.tunnel.meter.received_besides, 1),
            Err(_) => self.count(Fate::Malformed),
        }
    }

    fn take_whole(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) {
        let &Origin { link, tunnel, path, keys, at, .. } = origin;
        // Padding and size probes have done their work by arriving.
        let padding = Padding::tag_of(datagram).map(|_| &datagram[..Padding::PREFIX]);
        // Padding stands in for data that does not use ECN, and must fare as that would.
        if padding.is_some() && ecn::is_congested(origin.tos) {
            return;
        }
        if is_control(datagram) || padding.is_some() {
            let probe = datagram.get(..sizing::HEADER).filter(|header| header[0] == kind::SIZE_PROBE);
            let datagram = padding.or(probe).unwrap_or(datagram);
            if datagram.len() > MAX_CONTROL_PACKET {
                return self.count(Fate::Malformed);
            }
            let start = self.batch.bytes.len();
            self.batch.bytes.extend_from_slice(datagram);
            let bytes = start..self.batch.bytes.len();
            return self.batch.arrived.push((link, Arrived::Control { path, keys, at, bytes }));
        }
        if self.now - at > STALE_AFTER || self.now > self.batch.good_until {
            let packets = if bundle::is_bundle(datagram) { bundle::split(datagram).count() } else { 1 };
            bump(&tunnel.meter.received_besides, 1);
            return (0..packets).for_each(|_| self.count(Fate::Stale));
        }
        let size = datagram.len() + tunnel.overhead();
        let mut admitted = false;
        if bundle::is_bundle(datagram) && tunnel.session.is_some() {
            for packet in bundle::split(datagram) {
                // What is empty is counted as malformed.
                admitted |= self.take_data(origin, packet.unwrap_or_default(), switch);
            }
        } else {
            admitted = self.take_data(origin, datagram, switch);
        }
        match self.batch.arrived.last_mut() {
            _ if !admitted => bump(&tunnel.meter.received_besides, 1),
            Some((last, Arrived::Data { packets, bytes })) if *last == link => {
                (*packets, *bytes) = (*packets + 1, *bytes + size);
            }
            _ => self.batch.arrived.push((link, Arrived::Data { packets: 1, bytes: size })),
        }
    }

    /// Says whether the packet counts as having crossed the link in its epoch. One that is dropped for a mark of
    /// congestion does not: the path chose that drop, so the far end must learn of it as loss.
    fn take_data(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) -> bool {
        let view = self.snapshot.view();
        if self.plane.waiting.may_be_ahead(self.snapshot)
            && Switch::admit(view, origin.link, datagram)
                .is_ok_and(|it| !it.header.options.is_copy() && ecn::decapsulate(origin.tos, it.inner))
            && self.queues_behind(Source::Tunnel, datagram, switch)
        {
            return true;
        }
        let fate = Switch::admit(view, origin.link, datagram).map(|packet| {
            if ecn::decapsulate(origin.tos, packet.inner) {
                self.transit(origin.at, packet, switch)
            } else {
                Fate::Congested
            }
        });
        match fate {
            // Data outruns the record that announces its source, which is fetched hop by hop.
            Ok(fate)
                if may_mend(fate) && (fate == Fate::ForeignSource || self.awaits_destination(datagram)) =>
            {
                self.wait(fate, Source::Tunnel, datagram, switch)
            }
            Err(Fate::Stale) if self.takes_early(origin, datagram, switch) => return true,
            Ok(fate) | Err(fate) => self.count(fate),
        }
        fate.is_ok_and(|fate| fate != Fate::Congested)
    }

    /// A neighbour sends what it has held for a restart as soon as it has a new epoch, which is before we have it. Such
    /// a packet waits, and is dropped then unless it has that epoch's tag.
    #[cold]
    fn takes_early(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let is_ours = |it: DataPacket<'_>| {
            it.header.dest == table.me()
                && !it.header.options.is_copy()
                && ecn::decapsulate(origin.tos, it.inner)
        };
        let is_early = awaited.own
            && table.port(origin.link).is_none()
            && DataPacket::parse(datagram).is_ok_and(is_ours);
        if is_early {
            self.wait(Fate::Stale, Source::Early(origin.link), datagram, switch);
        }
        is_early
    }
}

#[derive(Clone, Copy)]
struct Origin<'a> {
    link: LinkId,
    tunnel: &'a Tunnel,
    path: Path,
    tos: u8,
    keys: u32,
    at: Time,
}

impl Output for Filler<'_> {
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) -> usize {
        // Only a route with an MTU above the device's gives longer packets, and their loss is not the tunnel's.
        let can_carry = |tunnel: &&Tunnel| tunnel.far_end.is_some() && packet.size() <= pieces::LONGEST;
        let Some(tunnel) = self.snapshot.tunnels.get(link).filter(can_carry) else {
            bump(&self.plane.totals.send_drops, 1);
            return packet.size();
        };
        let (Batch { offers, held, outbox, .. }, pace) = (&mut *self.batch, self.snapshot.table.pace(link));
        let is_held = pace.is_some_and(|pace| pace < UNHINDERED);
        if is_held {
            packet.encode(held.add());
        } else {
            outbox.push(tunnel, packet.size(), packet.inner.tos(), |out| packet.encode(out));
            if packet.header.options.is_copy() {
                bump(&tunnel.meter.unqueued_copy_bytes, packet.size() + tunnel.overhead());
            }
        }
        if pace.is_some() {
            let mut offer =
                Offer::new(packet.ingress(), packet.priority, packet.size(), packet.inner).of(packet.tenancy);
            offer.is_copy = packet.header.options.is_copy();
            offers.push((link, offer, is_held));
        }
        packet.size() + tunnel.overhead()
    }

    fn deliver(&mut self, packet: &IpPacket<'_>) {
        self.batch.joiner.push(packet);
    }
}
