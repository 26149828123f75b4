//! Routes packets into a batch. The host's enter here, and all leave by its [`Output`].

mod receive;
mod wait;

use std::sync::Arc;

use neap_core::{LinkId, NodeId, Priority, Time, UNHINDERED};
use neap_packet::{
    DataPacket, Fate, IpPacket, Offer, Outgoing, Output, Passing, Switch, is_routable, legacy, offload,
    pieces,
};

use super::Batch;
use crate::backend::Backend;
use crate::hops::Payload;
use crate::line::{Packet, Source};
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::totals::bump;
use crate::tunnel::Tunnel;
use crate::waiting;

/// Only a route with an MTU above the device's gives packets that are too long, and their loss is not the tunnel's.
#[inline]
fn can_carry(tunnel: &Tunnel, size: usize) -> bool {
    tunnel.far_end.is_some() && size <= pieces::LONGEST
}

impl Batch {
    /// Routes what `take` hands over, which was `read` at that time. Says how many packets that was.
    pub(crate) fn fill(
        &mut self,
        plane: &Plane,
        backend: &dyn Backend,
        now: Time,
        read: Time,
        take: impl FnOnce(&mut Filler<'_>),
    ) -> usize {
        let snapshot = self.snapshot.take().expect("the batch has begun");
        let mut filler = Filler {
            plane,
            backend,
            takes_joined_udp: None,
            snapshot: &snapshot,
            batch: self,
            now,
            read,
            packets: 0,
            fates: None,
            kept: Vec::new(),
        };
        take(&mut filler);
        filler.queue_kept(|key, packet| plane.waiting.add(now, key, packet, &snapshot));
        filler.settle_fates();
        let packets = filler.packets;
        self.snapshot = Some(snapshot);
        packets
    }
}

pub struct Filler<'a> {
    plane: &'a Plane,
    backend: &'a dyn Backend,
    /// The back end's answer, once a packet has needed it.
    takes_joined_udp: Option<bool>,
    snapshot: &'a Arc<Snapshot>,
    batch: &'a mut Batch,
    now: Time,
    /// What has to wait has done so since this time.
    pub read: Time,
    packets: usize,
    /// Like packets come in runs, which are counted at once, so that threads do not fight over the counters.
    fates: Option<(Fate, usize)>,
    /// This node's own packets that are to wait. They may be made while this thread has the lines locked, so they join later.
    kept: Vec<(waiting::Key, Packet)>,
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
        switch.set_times(self.read, self.now);
        if self.now > self.batch.good_until {
            switch.count_unsent(self.now, self.snapshot.view(), packet);
            return self.count(Fate::Stale);
        }
        if self.plane.waiting.may_be_ahead(self.snapshot) && self.queues_behind(Source::Host, packet, switch)
        {
            return;
        }
        let fate = self.ingress(packet, switch);
        if fate == Fate::NoRoute || fate.awaits_preparation() {
            if fate.awaits_preparation() || self.awaits_route(packet, switch) {
                return self.wait(fate, Source::Host, packet, switch);
            }
            switch.count_unsent(self.now, self.snapshot.view(), packet);
            switch.refuse(self.now, self.snapshot.view(), packet, self);
        }
        self.count(fate);
    }

    #[inline]
    fn ingress(&mut self, packet: &mut [u8], switch: &mut Switch) -> Fate {
        // A packet that the tenants refuse counts against its destination, which a new run may not know yet.
        if self.snapshot.awaited.own
            && !self.plane.traffic.tenants.is_empty()
            && self.node_for(packet, switch).is_none()
        {
            return Fate::NoRoute;
        }
        let held = &self.snapshot.awaited.held;
        if !held.is_empty() && self.node_for(packet, switch).is_some_and(|node| held.contains(&node)) {
            return Fate::NoRoute;
        }
        match switch.ingress(self.now, self.snapshot.view(), packet, self) {
            Fate::Disallowed => self.disallow(packet, switch),
            fate => fate,
        }
    }

    #[inline]
    fn transit(&mut self, at: Time, sender: NodeId, packet: DataPacket<'_>, switch: &mut Switch) -> Fate {
        let held = &self.snapshot.awaited.held;
        if !held.is_empty() && held.contains(&packet.header.dest) {
            return Fate::NoRoute;
        }
        switch.set_times(self.now, self.now);
        let (dest, is_held_up) = (packet.header.dest, self.snapshot.awaited.holds_up(&packet));
        match switch.transit(at, self.snapshot.view(), sender, packet, self) {
            Fate::Disallowed | Fate::NoTransit if is_held_up => Fate::Pending,
            Fate::Disallowed if self.snapshot.awaited.nodes.contains(&dest) => Fate::Pending,
            fate => fate,
        }
    }

    #[cold]
    fn node_for(&self, packet: &mut [u8], switch: &mut Switch) -> Option<NodeId> {
        switch.destination(self.now, self.snapshot.view(), &IpPacket::parse(packet).ok()?).ok()
    }

    /// Takes the copies of protected packets that have been held back for long enough, and the packets whose
    /// anycast node has been found. Sends this node's own packets too.
    pub fn take_delayed(&mut self, switch: &mut Switch) {
        self.packets += switch.send_delayed(self.now, self.snapshot.view(), self);
        Switch::send_letters(self.snapshot.view(), self);
        switch.probe_exits(self.now, self.snapshot.view(), self);
        for mut packet in switch.inquire(self.now, self.snapshot.view(), self) {
            self.take_from_host(&mut packet, switch);
        }
    }

    /// As [`Output::send`], but it takes only a packet that the tunnel can carry as it is.
    #[inline]
    fn pass(&mut self, link: LinkId, packet: &Passing<'_>) -> Option<usize> {
        let (&Passing { fixed, ingress, tenancy, is_copy, .. }, size) = (packet, packet.size());
        let port = self.snapshot.table.port(link).filter(|port| !legacy::is_needed(port))?;
        let tunnel = self.snapshot.tunnels.get(link).filter(|tunnel| can_carry(tunnel, size))?;
        if tunnel.exceeded_limit(size, fixed.is_sealed()).is_some() {
            return None;
        }
        let mut offer =
            Offer::new(ingress, Priority::from_bits(fixed.priority()), size, fixed.flow()).of(tenancy);
        offer.is_copy = is_copy;
        let payload = Payload::new(fixed.is_sealed(), NodeId(fixed.dest()), Some(port));
        Some(self.enqueue(tunnel, (size, fixed.tos(), Some(payload)), offer, |out| packet.encode(out)))
    }

    /// Has `write` put a datagram of this size and TOS into the outbox, or where it waits for the tunnel's pace. Without a
    /// `payload` it is for a neighbour of version 0.4.1. Gives its size on the tunnel.
    #[inline(always)]
    fn enqueue(
        &mut self,
        tunnel: &Tunnel,
        (size, tos, payload): (usize, u8, Option<Payload>),
        offer: Offer,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let (Batch { offers, held, outbox, .. }, table) = (&mut *self.batch, &self.snapshot.table);
        let pace = table.pace(tunnel.link);
        let is_held = pace.is_some_and(|pace| pace < UNHINDERED);
        if is_held {
            write(held.add());
        } else if let Some(payload) = payload {
            outbox.push(tunnel, size, tos, payload, write);
        } else {
            let mut datagram = Vec::with_capacity(size);
            write(&mut datagram);
            outbox.push_written(table, tunnel, &mut datagram);
        }
        if !is_held && offer.is_copy {
            bump(&tunnel.meter.unqueued_copy_bytes, size + tunnel.overhead());
        }
        if pace.is_some() {
            offers.push((tunnel.link, offer, is_held));
        }
        size + tunnel.overhead()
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
}

impl Output for Filler<'_> {
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) -> usize {
        let size = packet.size();
        let Some(tunnel) = self.snapshot.tunnels.get(link).filter(|tunnel| can_carry(tunnel, size)) else {
            bump(&self.plane.totals.send_drops, 1);
            return size;
        };
        let port = self.snapshot.table.port(link);
        let is_old = port.as_ref().is_some_and(legacy::is_needed);
        if is_old && !legacy::can_carry(&packet.header) {
            bump(&self.plane.totals.send_drops, 1);
            return size;
        }
        if let Some(limit) = tunnel.exceeded_limit(size, packet.header.is_sealed)
            && let Some(squeezed) = port.and_then(|port| packet.squeezed(limit, port.neighbour))
        {
            return self.send(link, &squeezed);
        }
        let Outgoing { header, ingress, tenancy, .. } = packet;
        let mut offer = Offer::new(*ingress, header.priority, size, header.flow).of(*tenancy);
        offer.is_copy = header.options.is_copy();
        let payload = Some(Payload::new(header.is_sealed, header.dest, port)).filter(|_| !is_old);
        self.enqueue(tunnel, (size, header.tos, payload), offer, |out| packet.encode(out))
    }

    fn deliver(&mut self, packet: &IpPacket<'_>) {
        // What the host passes on may meet a firewall that this node cannot see, as a container's is.
        self.batch.joiner.push(packet, || {
            self.snapshot.addresses.contains(&packet.destination())
                && *self.takes_joined_udp.get_or_insert_with(|| self.backend.takes_joined_udp())
        });
    }

    fn keep(&mut self, dest: NodeId, packet: &[u8], lack: Fate) {
        self.wait_own(lack, dest, packet);
    }
}
