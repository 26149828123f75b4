//! Routes packets into a batch. The host's enter here, and all leave by its [`Output`].

mod receive;
mod wait;

use std::sync::Arc;

use neap_core::{LinkId, NodeId, Time, UNHINDERED};
use neap_packet::{
    DataPacket, Fate, IpPacket, Offer, Outgoing, Output, Switch, is_routable, legacy, offload, pieces,
};

use super::Batch;
use crate::hops::Payload;
use crate::line::Source;
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::totals::bump;
use crate::tunnel::Tunnel;

impl Batch {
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
        if matches!(fate, Fate::NoRoute | Fate::NoKey) {
            if fate == Fate::NoKey || self.awaits_route(packet, switch) {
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
    fn transit(&mut self, at: Time, sender: NodeId, packet: DataPacket<'_>, switch: &mut Switch) -> Fate {
        let held = &self.snapshot.awaited.held;
        if !held.is_empty() && held.contains(&packet.header.dest) {
            return Fate::NoRoute;
        }
        switch.set_times(self.now, self.now);
        switch.transit(at, self.snapshot.view(), sender, packet, self)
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
        switch.probe_exits(self.snapshot.view(), self);
        for mut packet in switch.inquire(self.now, self.snapshot.view(), self) {
            self.take_from_host(&mut packet, switch);
        }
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
        // Only a route with an MTU above the device's gives longer packets, and their loss is not the tunnel's.
        let can_carry = |tunnel: &&Tunnel| tunnel.far_end.is_some() && size <= pieces::LONGEST;
        let Some(tunnel) = self.snapshot.tunnels.get(link).filter(can_carry) else {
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
        let (Batch { offers, held, outbox, .. }, table) = (&mut *self.batch, &self.snapshot.table);
        let pace = table.pace(link);
        let is_held = pace.is_some_and(|pace| pace < UNHINDERED);
        if is_held {
            packet.encode(held.add());
        } else if is_old {
            let mut datagram = Vec::with_capacity(size);
            packet.encode(&mut datagram);
            outbox.push_written(table, tunnel, &mut datagram);
        } else {
            let payload = Payload::new(packet.header.is_sealed, packet.header.dest, port);
            outbox.push(tunnel, size, packet.header.tos, payload, |out| packet.encode(out));
        }
        if !is_held && packet.header.options.is_copy() {
            bump(&tunnel.meter.unqueued_copy_bytes, size + tunnel.overhead());
        }
        if pace.is_some() {
            let mut offer = Offer::new(packet.ingress, packet.header.priority, size, packet.header.flow);
            offer.is_copy = packet.header.options.is_copy();
            offers.push((link, offer.of(packet.tenancy), is_held));
        }
        size + tunnel.overhead()
    }

    fn deliver(&mut self, packet: &IpPacket<'_>) {
        self.batch.joiner.push(packet);
    }

    fn keep(&mut self, dest: NodeId, packet: &[u8], lack: Fate) {
        self.wait_own(lack, dest, packet);
    }
}
