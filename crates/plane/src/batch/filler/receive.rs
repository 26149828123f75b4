//! Opens the tunnels' datagrams, joins pieces, splits bundles, and tells control packets from data.

use neap_core::wire::Padding;
use neap_core::{LinkId, MAX_CONTROL_PACKET, NodeId, Time, is_control};
use neap_header::Fixed;
use neap_packet::path::Path;
use neap_packet::{
    DataPacket, Fate, STALE_AFTER, ShortTag, Switch, bundle, ecn, kind, legacy, pieces, sizing,
};
use neap_tunnel::{self as secure, Handshake, Refused};

use super::Filler;
use crate::backend::Received;
use crate::batch::Arrived;
use crate::line::Source;
use crate::repeats::{Likeness, NUMBER, counted_number, without_number};
use crate::snapshot::Snapshot;
use crate::totals::bump;
use crate::tunnel::Tunnel;
use crate::waiting::may_mend;

#[derive(Clone, Copy)]
struct Origin<'a> {
    link: LinkId,
    tunnel: &'a Tunnel,
    path: Path,
    tos: u8,
    keys: u32,
    /// What the kernel had relayed from a built-in tunnel before this message, if it is of control.
    relayed: Option<[u64; 2]>,
    at: Time,
}

#[inline]
fn tag_of(datagram: &[u8]) -> Option<ShortTag> {
    Fixed::read(*datagram.first_chunk()?).map(|it| ShortTag(it.tag()))
}

impl Filler<'_> {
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
        let origin = Origin {
            link,
            tunnel,
            path: message.path,
            tos: message.tos,
            keys: 0,
            relayed: None,
            at: message.at,
        };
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
                match tunnels.visit(path, message) {
                    Some(visit) => {
                        bump(&totals.overload_drops, usize::from(!self.plane.mailbox.visit(visit)))
                    }
                    None => totals.refuse(Refused::Unauthentic),
                }
                continue;
            };
            let relayed = tunnel.meter.relayed_before(message);
            match session.open(message, opened) {
                Ok(Some((keys, datagram))) => {
                    self.take(&Origin { link, tunnel, path, tos, keys, relayed, at }, datagram, switch);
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
            if origin.tunnel.repeats().is_some_and(|it| it.is_repeat(datagram)) {
                self.packets += 1;
                return bump(&self.plane.totals.replay_drops, usize::from(!is_control(datagram)));
            }
            let length = datagram.len();
            let datagram = if origin.tunnel.session.is_none() { without_number(datagram) } else { datagram };
            if datagram.len() == length {
                return self.take_whole(origin, datagram, switch);
            }
            self.batch
                .arrived
                .push((origin.link, Arrived::Data { packets: 0, bytes: counted_number(datagram) }));
            return self.take_alike(origin, datagram, Likeness::Doubtful, switch);
        }
        if pieces::is_parity(datagram) {
            // The sender counts these bytes, and would take their absence for a policer's work.
            let bytes = datagram.len() + origin.tunnel.overhead();
            self.batch.arrived.push((origin.link, Arrived::Data { packets: 0, bytes }));
        }
        match origin.tunnel.fragmenter.arriving.lock().add(origin.at, datagram) {
            // It would have fitted, but for a number.
            Ok(Some(whole))
                if origin
                    .tunnel
                    .limit
                    .is_some_and(|limit| (whole.len()..whole.len() + NUMBER).contains(&limit)) =>
            {
                self.take_alike(origin, whole, Likeness::Twin, switch);
            }
            Ok(Some(whole)) => self.take_whole(origin, whole, switch),
            Ok(None) => bump(&origin.tunnel.meter.received_besides, 1),
            Err(_) => self.count(Fate::Malformed),
        }
    }

    /// Takes a datagram that the neighbour has made unlike another. It stays so if it is relayed.
    fn take_alike(
        &mut self,
        origin: &Origin<'_>,
        datagram: &mut [u8],
        likeness: Likeness,
        switch: &mut Switch,
    ) {
        self.batch.outbox.likeness = likeness;
        self.take_whole(origin, datagram, switch);
        self.batch.outbox.likeness = Likeness::Unique;
    }

    fn take_whole(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) {
        let &Origin { link, tunnel, path, keys, relayed, at, .. } = origin;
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
            return self.batch.arrived.push((link, Arrived::Control { path, keys, relayed, at, bytes }));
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
        if legacy::is_old(datagram) {
            let (_, mut translated) = switch.translate_old(datagram).unwrap_or((NodeId(0), Vec::new()));
            return self.take_data(origin, &mut translated, switch);
        }
        if !ecn::decapsulate(origin.tos, datagram) {
            let sender =
                tag_of(datagram).and_then(|tag| Switch::sender(self.snapshot.view(), origin.link, tag));
            self.count(if sender.is_some() { Fate::Congested } else { Fate::Stale });
            return false;
        }
        let view = self.snapshot.view();
        let datagram = match Switch::must_open(view, datagram) {
            true => match self.open(origin, datagram, switch) {
                Ok(opened) => opened,
                Err(has_crossed) => return has_crossed,
            },
            false => datagram,
        };
        if self.plane.waiting.may_be_ahead(self.snapshot) && self.takes_in_turn(origin, datagram, switch) {
            return true;
        }
        if self.snapshot.awaited.held.is_empty()
            && switch
                .pass(origin.at, view, (origin.link, datagram), |link, packet| self.pass(link, packet))
                .is_some()
        {
            self.count(Fate::Relayed);
            return true;
        }
        let admitted = Switch::admit(view, origin.link, datagram);
        match admitted.map(|(sender, packet)| (sender, self.transit(origin.at, sender, packet, switch))) {
            Ok((sender, fate)) => {
                self.count_or_wait(fate, sender, datagram, switch);
                return true;
            }
            Err(Fate::Stale) if self.takes_late(origin, datagram, switch) => {}
            Err(Fate::Stale) if self.takes_early(origin, datagram, switch) => return true,
            Err(fate) => self.count(fate),
        }
        false
    }

    /// Has a packet wait that would overtake others, and says whether it does.
    #[cold]
    fn takes_in_turn(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) -> bool {
        let Ok((sender, packet)) = Switch::admit(self.snapshot.view(), origin.link, datagram) else {
            return false;
        };
        !packet.header.options.is_copy() && self.queues_behind(Source::Tunnel(sender), datagram, switch)
    }

    /// Opens a packet for this node. If that is not for now, it deals with the packet, and fails with whether that counts as
    /// having crossed the link. An altered one does, since any relay may have done it.
    #[inline(never)]
    fn open<'a>(
        &mut self,
        origin: &Origin<'_>,
        datagram: &'a mut [u8],
        switch: &mut Switch,
    ) -> Result<&'a mut [u8], bool> {
        let view = self.snapshot.view();
        let present = tag_of(datagram).and_then(|tag| Switch::sender(view, origin.link, tag));
        let sender = present.or_else(|| self.late_sender(origin, datagram));
        if sender.is_none() && self.takes_early(origin, datagram, switch) {
            return Err(true);
        }
        sender.ok_or(Fate::Stale).and_then(|sender| Switch::open(view, sender, datagram)).map_err(|fate| {
            self.count(fate);
            present.is_some()
        })
    }

    #[inline]
    fn count_or_wait(&mut self, fate: Fate, sender: NodeId, datagram: &mut [u8], switch: &mut Switch) {
        // Data outruns the record that announces its source, which is fetched hop by hop.
        if may_mend(fate) && (fate == Fate::ForeignSource || self.awaits_destination(datagram)) {
            self.wait(fate, Source::Tunnel(sender), datagram, switch);
        } else if fate == Fate::Revisit {
            let fate = self.take_former_way(sender, datagram, switch);
            self.count(fate);
        } else {
            self.count(fate);
        }
    }

    /// Takes a packet that arrived in its epoch, and is read only after the neighbour's goodbye. It is routed by the
    /// present table, and does not count for the link's next epoch.
    #[cold]
    fn takes_late(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) -> bool {
        let Some(sender) = self.late_sender(origin, datagram) else { return false };
        let Ok(packet) = DataPacket::parse(datagram) else { return false };
        let fate = self.transit(origin.at, sender, packet, switch);
        self.count_or_wait(fate, sender, datagram, switch);
        true
    }

    #[cold]
    fn late_sender(&self, origin: &Origin<'_>, datagram: &[u8]) -> Option<NodeId> {
        self.snapshot.awaited.sender_before_goodbye(origin.link, tag_of(datagram)?, origin.at)
    }

    /// A neighbour sends what it has held for a restart as soon as it has a new epoch, which is before we have it. Such
    /// a packet waits, and is dropped then unless it has that epoch's tag.
    #[cold]
    fn takes_early(&mut self, origin: &Origin<'_>, datagram: &mut [u8], switch: &mut Switch) -> bool {
        let Snapshot { awaited, table, .. } = &**self.snapshot;
        let is_ours = |it: DataPacket<'_>| it.header.dest == table.me() && !it.header.options.is_copy();
        let is_early = awaited.own
            && table.port(origin.link).is_none()
            && DataPacket::parse(datagram).is_ok_and(is_ours);
        if is_early {
            self.wait(Fate::Stale, Source::Early(origin.link), datagram, switch);
        }
        is_early
    }
}
