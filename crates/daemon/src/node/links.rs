//! What the control thread does for the links beneath the routing protocol: it keeps them as configured, shakes
//! hands with encrypted peers, and tests what size each carries.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV6};
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{LinkId, Span, Time};
use neap_packet::{kind, sizing};

use super::Node;
use super::peers::Way;
use crate::control;
use crate::forward::bump;
use crate::inbox::Envelope;
use crate::secure::{Gate, Handshake, PublicKey, Refused, Vetted};
use crate::sys::udp::Socket;
use crate::text::Plain;

/// A little less than between hellos, for which the thread wakes anyway.
const TEND_EVERY: Span = Span::millis(150);

/// An address as people write it.
fn shown(address: SocketAddrV6) -> SocketAddr {
    address.ip().to_ipv4_mapped().map_or(address.into(), |v4| (v4, address.port()).into())
}

/// A handshake message that cannot be sent is as good as lost, and is made up for in the same way.
fn poster(socket: &Socket) -> impl FnMut(&[u8], SocketAddrV6) {
    |message, to| drop(socket.send_to(message, to))
}

impl Node {
    /// Makes the peers those of `self.config`. One whose interface, or whose keys and endpoint, are the same
    /// keeps its link. Any other is told goodbye, and its link's number may be used again.
    pub(super) fn set_peers(&mut self, now: Time) {
        let config = self.config.clone();
        let new_key = self.gate.as_ref().map(|gate| &gate.key) != config.encryption.key.as_ref();
        let mut wanted: BTreeMap<_, _> = config.peers.iter().map(|peer| (&peer.kind, peer)).collect();
        let mut leaving = Vec::new();
        for (link, peer) in self.peers.iter_mut() {
            match (!new_key || peer.dialer().is_none()).then(|| wanted.remove(&peer.kind)).flatten() {
                Some(kept) => {
                    peer.name.clone_from(&kept.name);
                    if std::mem::replace(&mut peer.bandwidth, kept.bandwidth) != kept.bandwidth {
                        self.router.set_capacity(link, kept.bandwidth);
                    }
                }
                None => leaving.push(link),
            }
        }
        if !leaving.is_empty() {
            leaving.iter().for_each(|&link| self.router.set_carrier(now, link, false));
            // What is sent must never be ahead of the table that packets are forwarded by.
            self.publish(now);
            self.transmit();
            leaving.iter().for_each(|&link| self.peers.remove(now, &mut self.router, link));
            self.take_events(now);
        }
        if new_key {
            self.gate = config.encryption.key.clone().map(Gate::new);
        }
        for peer in config.peers.iter().filter(|peer| wanted.contains_key(&peer.kind)) {
            let gate = self.gate.as_ref();
            self.kernel.store.with(|state| self.peers.add(now, &mut self.router, peer, gate, state));
        }
        self.next_tend = now;
    }

    /// Takes a control packet. Those that are not the link's own go to the core.
    pub(super) fn receive(&mut self, now: Time, envelope: Envelope, datagram: &[u8]) {
        let Envelope { link, serial, from, arrival } = envelope;
        let peer = self.peers.get_mut(link);
        if peer.serial != serial || matches!(peer.way, Way::Removed) {
            return;
        }
        peer.dialer_mut().into_iter().for_each(|dialer| dialer.hear(arrival.at));
        self.locate(now, link, from);
        let peer = self.peers.get_mut(link);
        let answer = match (datagram.first(), peer.dialer_mut().zip(self.gate.as_ref())) {
            (Some(&kind::SIZE_PROBE), _) => sizing::answer(datagram).map(Vec::from),
            (Some(&(kind::LANE_OFFER | kind::LANE_ANSWER)), Some((dialer, gate))) => {
                dialer.answer_lane(now, gate, datagram)
            }
            (Some(&kind::SIZE_ANSWER), _) => return self.take_size_answer(now, link, datagram),
            _ => return self.router.receive(now, link, arrival, datagram),
        };
        if let Some((answer, tunnel)) = answer.zip(peer.open_tunnel(true)) {
            tunnel.send_whole(&self.plane, &answer);
        }
    }

    fn take_size_answer(&mut self, now: Time, link: LinkId, answer: &[u8]) {
        let peer = self.peers.get_mut(link);
        let before = peer.sizing.limit();
        peer.sizing.answered(answer);
        let name = Plain(&peer.name);
        match peer.sizing.limit() {
            limit if limit == before => return,
            None => self.diary.link(now, format_args!("{name}: carries large packets again")),
            Some(limit) => self.diary.link(
                now,
                format_args!(
                    "{name}: drops large packets, so those over {limit} bytes go in pieces; check its MTU"
                ),
            ),
        }
        self.peers.changed = true;
    }

    /// Follows a peer to the address of an authentic datagram, unless the way there is the overlay itself.
    fn locate(&mut self, now: Time, link: LinkId, from: SocketAddrV6) {
        let (peer, ip) = (self.peers.get(link), from.ip().to_canonical());
        if peer.dialer().is_some_and(|dialer| dialer.address != Some(from))
            && self.directory.table().lookup(ip).is_some_and(|node| node != self.config.id)
            && !self.filter.is_attached(ip)
        {
            let name = Plain(&peer.name);
            return self
                .diary
                .refusal(now, format_args!("{name}: not answering at {ip}, which is in the overlay"));
        }
        self.peers.heard(link, from);
    }

    pub(super) fn shake(&mut self, now: Time, message: &Handshake) {
        if let Err(why) = self.try_to_shake(now, message) {
            self.plane.totals.refuse(why);
        }
    }

    fn try_to_shake(&mut self, now: Time, message: &Handshake) -> Result<(), Refused> {
        let (plane, from) = (self.plane.clone(), message.from);
        let (gate, socket) = self.gate.as_mut().zip(plane.sealed()).ok_or(Refused::Unauthentic)?;
        let post = &mut poster(socket);
        let in_budget = || {
            let mut dialers = self.peers.iter_mut().filter_map(|(_, peer)| peer.dialer_mut());
            let sender = dialers.find(|dialer| dialer.addresses().any(|address| address == from))?;
            Some(sender.budget.allow(now))
        };
        let link = match gate.vet(now, message, in_budget, |cookie| post(cookie, from))? {
            Vetted::For(link) => Some(link),
            Vetted::From(key) => self.caller(now, key, from),
            Vetted::Busy => {
                bump(&plane.totals.overload_drops, 1);
                return Ok(());
            }
        };
        let (link, peer) =
            self.peers.iter_mut().find(|(it, _)| Some(*it) == link).ok_or(Refused::Unauthentic)?;
        if peer.dialer_mut().ok_or(Refused::Unauthentic)?.shake(now, post, message)? {
            self.locate(now, link, from);
            self.router.set_carrier(now, link, true);
        }
        Ok(())
    }

    /// The peer that an initiation claims to be from. Parallel tunnels share a key, and go by the address.
    fn caller(&mut self, now: Time, key: PublicKey, from: SocketAddrV6) -> Option<LinkId> {
        let dialers = self.peers.iter().filter_map(|(link, peer)| Some((link, peer.dialer()?)));
        let keyed: Vec<_> = dialers.filter(|(_, dialer)| dialer.key == key).collect();
        let there = keyed.iter().find(|(_, dialer)| dialer.configured.iter().any(|it| it.ip() == from.ip()));
        let link = there.or(keyed.first().filter(|_| keyed.len() == 1)).map(|(link, _)| *link);
        if link.is_none() {
            self.diary.refusal(
                now,
                format_args!("{} calls with the key {key}, and no peer there has it", shown(from)),
            );
        }
        link
    }

    /// Runs the links' timers.
    pub(super) fn tend(&mut self, now: Time) {
        if now < self.next_tend {
            return;
        }
        self.next_tend = now + TEND_EVERY;
        let (plane, life) = (&self.plane, self.config.encryption.rekey);
        let mut moved = false;
        for (link, peer) in self.peers.iter_mut() {
            let (up, mut datagrams) = (self.router.table().port(link).is_some(), Vec::new());
            let sent = peer.meter.sent.get().packets;
            if let (Way::Encrypted(dialer), Some(gate), Some(socket)) =
                (&mut peer.way, &self.gate, plane.sealed())
            {
                let resolved = dialer.unresolved.is_none();
                moved |= dialer.poll(now, &mut poster(socket), up, life);
                if let Some(why) = dialer.unresolved.as_ref().filter(|_| resolved) {
                    self.diary
                        .link(now, format_args!("{}: no address for its endpoint: {why}", Plain(&peer.name)));
                }
                datagrams = dialer.offer_lanes(now, gate, life, sent);
            }
            if up {
                let largest = peer.cutter.largest.swap(0, Relaxed);
                peer.sizing.poll(now, largest, |probe| datagrams.push(probe.to_vec()));
            }
            if let Some(tunnel) = (!datagrams.is_empty()).then(|| peer.open_tunnel(up)).flatten() {
                datagrams.iter().for_each(|datagram| tunnel.send_whole(plane, datagram));
            }
        }
        self.peers.changed |= moved;
    }

    pub(super) fn encryption(&self, now: Time, link: LinkId) -> Option<control::Encryption> {
        let dialer = self.peers.get(link).dialer()?;
        Some(control::Encryption {
            public_key: dialer.key.to_string(),
            endpoint: dialer.addresses().next().map(shown),
            handshakes: dialer.handshakes,
            handshake_age_s: dialer.renewed_at().map(|at| (now - at).as_secs()),
            lanes: dialer.session.lanes(),
        })
    }
}
