//! Decides which packets wait for a route, a record, a key or an allowed path, and tries them again.

use neap_core::{NodeId, Priority, Span};
use neap_packet::{DataPacket, Fate, IpPacket, Switch};

use super::Filler;
use crate::awaited::RESTART_WAIT;
use crate::line::{Packet, Source};
use crate::plane::Plane;
use crate::snapshot::Snapshot;
use crate::waiting::{self, Serving};

/// Keeps an example for the log, if this packet is being dropped for its source.
fn note_foreign_source(plane: &Plane, packet: &mut Packet) {
    if packet.fate == Fate::ForeignSource
        && let Source::Tunnel(sender) = packet.source
        && let Ok(data) = DataPacket::parse(&mut packet.bytes)
        && let (ingress, Ok(inner)) = (data.ingress(sender), IpPacket::parse(data.inner))
    {
        plane.traffic.note_foreign_source(ingress, inner.source());
    }
}

/// Makes a packet that came before its link's epoch into one like any other, once that epoch has begun.
fn admit_early(snapshot: &Snapshot, packet: &mut Packet) -> Result<(), Fate> {
    if let Source::Early(link) = packet.source
        && snapshot.table.port(link).is_some()
    {
        let (sender, _) = Switch::admit(snapshot.view(), link, &mut packet.bytes)?;
        if Switch::must_open(snapshot.view(), &packet.bytes) {
            let mut opened = Switch::open(snapshot.view(), sender, &mut packet.bytes)?.to_vec();
            packet.bytes.clear();
            packet.bytes.append(&mut opened);
        }
        packet.source = Source::Tunnel(sender);
    }
    Ok(())
}

impl Filler<'_> {
    /// Has a datagram that the last daemon had admitted go on waiting.
    pub fn take_inherited(&mut self, datagram: &mut [u8], switch: &mut Switch) {
        if let Some((sender, mut datagram)) = switch.inherit(datagram) {
            self.wait(Fate::NoRoute, Source::Tunnel(sender), &mut datagram, switch);
        }
    }

    /// Takes the waiting packets that may leave.
    pub fn take_waiting(&mut self, lines: &mut Serving<'_>, switch: &mut Switch) {
        let (snapshot, now) = (self.snapshot, self.now);
        let (fates, expired) = lines.serve(now, snapshot, |packet| {
            switch.set_times(packet.since, now);
            if let Err(fate) = admit_early(snapshot, packet) {
                return fate;
            }
            let was_refused = packet.fate == Fate::ForeignSource;
            let mut relay = |is_direct: bool| {
                let sender = match packet.source {
                    Source::Host => return self.ingress(&mut packet.bytes, switch),
                    Source::Own(dest) => {
                        return Switch::send_own(snapshot.view(), dest, &packet.bytes, self)
                            .err()
                            .unwrap_or(Fate::Ignored);
                    }
                    Source::Tunnel(sender) => sender,
                    Source::Early(_) => return Fate::NoRoute,
                };
                let Ok(packet) = DataPacket::parse(&mut packet.bytes) else { return Fate::Malformed };
                if was_refused {
                    return switch.redeliver(now, snapshot.view(), sender, packet, self);
                }
                let direct = is_direct.then(|| snapshot.tunnels.link_to(&snapshot.table, packet.header.dest));
                match &direct {
                    Some(link) => self.transit(now, sender, packet.by_way_of(link.as_slice()), switch),
                    None => self.transit(now, sender, packet, switch),
                }
            };
            let fate = match relay(false) {
                // The route that has come back leads along the trail, and the destination's own link never does.
                Fate::Revisit => relay(true),
                // A daemon relays nothing after its goodbye, nor the next one until it has heard from its neighbours.
                Fate::NoTransit => Fate::NoRoute,
                fate => fate,
            };
            // A packet that joined a line while it was catching up may meet a restart that had not begun then.
            if waiting::may_mend(fate) {
                let patience = self.patience(fate, packet.source, packet.dest, &mut packet.bytes);
                packet.until = packet.until.max(packet.since + patience);
            }
            fate
        });
        self.queue_kept(|key, packet| lines.add(now, key, packet, snapshot));
        fates.into_iter().for_each(|fate| self.count(fate));
        for mut packet in expired {
            note_foreign_source(self.plane, &mut packet);
            switch.set_times(packet.since, now);
            self.give_up(packet.fate, packet.source, &mut packet.bytes, switch);
        }
    }

    /// Drops a packet that cannot wait, or can wait no longer.
    fn give_up(&mut self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) {
        if source == Source::Host {
            switch.count_unsent(self.now, self.snapshot.view(), bytes);
            if fate == Fate::Pending {
                switch.count_disallowed(self.now, self.snapshot.view(), bytes);
            }
        }
        self.count(fate);
    }

    /// Gives the fate of a packet of the host's that has no allowed path. It waits if a restart may bring one back.
    #[cold]
    pub(super) fn disallow(&self, packet: &mut [u8], switch: &mut Switch) -> Fate {
        if self.snapshot.awaited.own || self.snapshot.awaited.paths {
            return Fate::Pending;
        }
        switch.count_unsent(self.now, self.snapshot.view(), packet);
        switch.count_disallowed(self.now, self.snapshot.view(), packet);
        Fate::Disallowed
    }

    /// Whether a packet of the host's has no route only because of a restart. The prefixes of a node that is awaited
    /// still lead to it, which those of any other lost node soon do not.
    #[cold]
    pub(super) fn awaits_route(&self, packet: &mut [u8], switch: &mut Switch) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let node = self.node_for(packet, switch);
        // A node that has restarted may find only a wider prefix of its own, as an exit node does.
        awaited.own || node.is_some_and(|node| node != table.me()) && !awaited.nodes.is_empty()
    }

    /// The same for a datagram from a tunnel, which was not forwarded.
    #[cold]
    pub(super) fn awaits_destination(&self, datagram: &mut [u8]) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        DataPacket::parse(datagram).is_ok_and(|packet| match packet.header.dest {
            dest if dest == table.me() => awaited.own,
            dest => awaited.nodes.contains(&dest) || awaited.holds_up(&packet),
        })
    }

    /// Sends a datagram whose next hop is on its trail by the one before, if that link is still in the same epoch.
    #[cold]
    pub(super) fn take_former_way(
        &mut self,
        sender: NodeId,
        datagram: &mut [u8],
        switch: &mut Switch,
    ) -> Fate {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let Ok(packet) = DataPacket::parse(datagram) else { return Fate::Malformed };
        let former = awaited.earlier.iter().find_map(|earlier| {
            let link = earlier.next_hop(packet.header.dest)?;
            let port = table.open_port(link).filter(|&port| earlier.port(link) == Some(port))?;
            packet.trail(sender).nodes().all(|node| node != port.neighbour).then_some([link])
        });
        let Some(former) = &former else { return Fate::Revisit };
        self.transit(self.now, sender, packet.by_way_of(former), switch)
    }

    #[cold]
    pub(super) fn wait(&mut self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) {
        let key = self.line_key(source, bytes, switch);
        if !self.plane.waiting.add(self.now, key, self.to_wait(fate, source, bytes, switch), self.snapshot) {
            self.give_up(fate, source, bytes, switch);
        }
    }

    /// Has a packet of this node's own wait for a key, or for its node's restart.
    pub(super) fn wait_own(&mut self, fate: Fate, dest: NodeId, packet: &[u8]) {
        if fate != Fate::NoKey && !self.snapshot.awaited.nodes.contains(&dest) {
            return;
        }
        let (source, mut bytes) = (Source::Own(dest), packet.to_vec());
        let key = self.plane.waiting.key(
            self.snapshot.table.me(),
            source,
            &mut bytes,
            (Some(dest), Priority::Normal),
        );
        let (since, until) = (self.now, self.now + RESTART_WAIT);
        let packet = Packet { since, until, fate, source, dest: Some(dest), has_arrived: false, bytes };
        self.kept.push((key, packet));
    }

    /// Gives `add` the packets that have been [kept](Self::wait_own), and counts those that it has no room for.
    pub(super) fn queue_kept(&mut self, mut add: impl FnMut(waiting::Key, Packet) -> bool) {
        for (key, packet) in std::mem::take(&mut self.kept) {
            let fate = packet.fate;
            if !add(key, packet) {
                self.count(fate);
            }
        }
    }

    /// Has a packet wait if earlier ones between its hosts still do. Says whether it waits.
    #[cold]
    pub(super) fn queues_behind(&self, source: Source, bytes: &mut [u8], switch: &mut Switch) -> bool {
        let key = self.line_key(source, bytes, switch);
        self.plane
            .waiting
            .queue_behind(self.now, key, self.snapshot, || self.to_wait(Fate::NoRoute, source, bytes, switch))
    }

    fn line_key(&self, source: Source, bytes: &mut [u8], switch: &mut Switch) -> waiting::Key {
        let (node, (priority, terms)) = match source {
            Source::Host => (self.node_for(bytes, switch), switch.standing_of(bytes).unwrap_or_default()),
            _ => (None, (Priority::Normal, None)),
        };
        self.plane.waiting.key(self.snapshot.table.me(), source, bytes, (node, priority)).bound_by(terms)
    }

    /// How long a packet that has met this fate may wait.
    fn patience(&self, fate: Fate, source: Source, dest: Option<NodeId>, bytes: &mut [u8]) -> Span {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        match fate {
            Fate::NoKey => RESTART_WAIT,
            Fate::Pending if source == Source::Host => RESTART_WAIT,
            Fate::Pending if DataPacket::parse(bytes).is_ok_and(|it| awaited.holds_up(&it)) => RESTART_WAIT,
            _ => awaited.patience(self.now, source == Source::Host || dest == Some(table.me()), dest),
        }
    }

    fn to_wait(&self, fate: Fate, source: Source, bytes: &mut [u8], switch: &mut Switch) -> Packet {
        let dest = match source {
            Source::Host => self.node_for(bytes, switch),
            _ => DataPacket::parse(bytes).ok().map(|packet| packet.header.dest),
        };
        let has_arrived = source != Source::Host && dest == Some(self.snapshot.table.me());
        let until = self.now + self.patience(fate, source, dest, bytes);
        Packet { since: self.read, until, fate, source, dest, has_arrived, bytes: bytes.into() }
    }
}
