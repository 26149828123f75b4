//! What the control thread does for the links beneath the routing protocol: it keeps them as configured, and tests
//! what sizes and TOS values each carries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use neap_api::text::Plain;
use neap_core::wire::Pause;
use neap_core::{LinkId, Span, Time};
use neap_packet::{ecn, kind, sizing};
use neap_plane::{Envelope, MarkTests};
use neap_sys::udp::Path;
use neap_tunnel::{Dialer, HandshakeGuard, Verdict};

use super::Node;
use super::peers::Way;

/// A little less than between hellos, for which the thread wakes anyway.
const TEND_EVERY: Span = Span::millis(150);
/// How often a tunnel with large datagrams asks the kernel for its path's MTU.
const MTU_CHECK_EVERY: Span = Span::millis(500);
/// No datagram is cut smaller on the word of the kernel.
const SMALLEST_LIMIT: usize = sizing::SAFE;

impl Node {
    /// Makes the peers those of `self.config`. One whose interface, or whose ends and one of whose keys, are still there
    /// keeps its link. Any other is told goodbye, and its link's number may be used again.
    pub(super) fn set_peers(&mut self, now: Time) {
        let config = self.config.clone();
        if self.handshake_guard.as_ref().map(|guard| &guard.key) != config.encryption.key.as_ref() {
            (self.handshake_guard, self.peers.changed) =
                (config.encryption.key.clone().map(HandshakeGuard::new), true);
        }
        let mut wanted = BTreeMap::new();
        for peer in &config.peers {
            let keys = peer.kind.keys().into_iter().map(Some).chain([None]);
            wanted.extend(keys.map(|key| (peer.kind.with_key(key), peer)));
        }
        let mut staying = BTreeSet::new();
        let mut leaving = Vec::new();
        for (link, peer) in self.peers.iter_mut() {
            let keys = peer.dialer().map(Dialer::key).into_iter().chain(peer.kind.keys()).map(Some);
            let is_interface = peer.dialer().is_none();
            let kept =
                keys.chain(is_interface.then_some(None)).find_map(|key| wanted.get(&peer.kind.with_key(key)));
            match kept.filter(|kept| staying.insert(&kept.name)) {
                Some(kept) => {
                    peer.kind.clone_from(&kept.kind);
                    if let Some((dialer, guard)) = peer.dialer_mut().zip(self.handshake_guard.as_ref()) {
                        dialer.set_keys(now, guard, &kept.kind.keys());
                    }
                    peer.name.clone_from(&kept.name);
                    if std::mem::replace(&mut peer.bandwidth, kept.bandwidth) != kept.bandwidth {
                        self.router.set_capacity(now, link, kept.bandwidth);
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
            // Whoever takes an event may look up the link that it names, so none may outlast its link.
            self.take_events(now);
            leaving.iter().for_each(|&link| self.peers.remove(now, &mut self.router, link));
            self.take_events(now);
        }
        for peer in config.peers.iter().filter(|peer| !staying.contains(&peer.name)) {
            let guard = self.handshake_guard.as_ref();
            self.kernel.store.with(|state| self.peers.add(now, &mut self.router, peer, guard, state));
        }
        self.group_parallels();
        self.share_out_addresses();
        self.next_tend = now;
    }

    /// Takes a control packet. Those that are not the link's own go to the core.
    pub(super) fn receive(&mut self, now: Time, envelope: Envelope, datagram: &[u8]) {
        let Envelope { link, serial, path, keys, arrival } = envelope;
        let peer = self.peers.get_mut(link);
        match &mut peer.way {
            _ if peer.serial != serial => return,
            Way::Removed => return,
            Way::Interface { far_end, .. } => {
                self.peers.changed |= far_end.replace(*path.remote.ip()) != Some(*path.remote.ip());
            }
            Way::Encrypted(dialer) => {
                let up = self.router.table().port(link).is_some();
                match dialer.locator.hear(arrival.at, up, &path, keys, datagram) {
                    Verdict::Stay => {}
                    Verdict::Follow => self.follow(now, link, &path, Some(keys)),
                    Verdict::AnswerThere => {
                        let back = dialer.locator.reply(&path);
                        return self.answer_scout(now, link, &back, datagram);
                    }
                    Verdict::Ignore => return,
                }
            }
        }
        if let Some((_, pause)) = Pause::decode(datagram).filter(|it| self.router.table().admits(link, it.0))
        {
            return self.hear_pause(now, envelope, pause);
        }
        if datagram.first() == Some(&kind::SIZE_PROBE) && !self.peers.size_answers.allow(now) {
            return;
        }
        let peer = self.peers.get_mut(link);
        let answer = match (datagram.first(), peer.dialer_mut().zip(self.handshake_guard.as_ref())) {
            (Some(&kind::SIZE_PROBE), _) => sizing::answer(datagram).map(Vec::from),
            (Some(&(kind::LANE_OFFER | kind::LANE_ANSWER)), Some((dialer, guard))) => {
                dialer.answer_lane(now, guard, datagram)
            }
            _ if MarkTests::is_answer(datagram) => return self.take_mark_answer(now, link, datagram),
            (Some(&kind::SIZE_ANSWER), _) => return self.take_size_answer(now, link, datagram),
            _ => return self.router.receive(now, link, arrival, datagram),
        };
        peer.send_whole(&self.plane, true, answer.as_slice());
    }

    /// A scout from an address in the overlay gets no answer, as no tunnel may move there.
    fn answer_scout(&mut self, now: Time, link: LinkId, back: &Path, scout: &[u8]) {
        if !self.would_nest(back.remote.ip().to_canonical())
            && self.peers.size_answers.allow(now)
            && let Some((tunnel, answer)) = self.peers.get(link).open_tunnel(true).zip(sizing::answer(scout))
        {
            let _ = tunnel.send_by(&self.plane, &answer, 0, back);
        }
    }

    fn take_mark_answer(&mut self, now: Time, link: LinkId, answer: &[u8]) {
        let peer = self.peers.get_mut(link);
        if let Some((tos, barred)) = peer.mark_tests.answered(now, &peer.meter.marks, answer) {
            let (name, dscp, ecn) = (Plain(&peer.name), tos >> 2, tos & ecn::ECN);
            let (does, then) =
                if barred { ("drops", ", so they go unmarked") } else { ("carries", " again") };
            self.log.link(now, format_args!("{name}: {does} datagrams with DSCP {dscp} and ECN {ecn}{then}"));
        }
    }

    fn take_size_answer(&mut self, now: Time, link: LinkId, answer: &[u8]) {
        let peer = self.peers.get_mut(link);
        let before = peer.sizing.limit();
        peer.sizing.answered(answer);
        peer.note_hole();
        let name = Plain(&peer.name);
        match peer.sizing.limit() {
            limit if limit == before => return,
            None => self.log.link(now, format_args!("{name}: carries large packets again")),
            Some(limit) => self.log.link(
                now,
                format_args!(
                    "{name}: drops large packets, so those over {limit} bytes go in pieces; check its MTU"
                ),
            ),
        }
        self.peers.changed = true;
    }

    /// Has the tunnel cut what the kernel would fragment, which it does only for datagrams that are sent one by one.
    fn check_mtu(&mut self, now: Time, link: LinkId) {
        let peer = self.peers.get_mut(link);
        let largest = peer.sizing.wanted();
        if largest <= SMALLEST_LIMIT || now < peer.next_mtu_check {
            return;
        }
        peer.next_mtu_check = now + MTU_CHECK_EVERY;
        let Some(room) = peer.room().map(|room| room.max(SMALLEST_LIMIT)) else { return };
        let limit = Some(room).filter(|_| largest > room || peer.mtu_limit == Some(room));
        if std::mem::replace(&mut peer.mtu_limit, limit) == limit {
            return;
        }
        peer.sizing.set_ceiling(limit);
        let name = Plain(&peer.name);
        match limit {
            None => self.log.link(now, format_args!("{name}: its MTU is large enough again")),
            Some(limit) => self.log.link(
                now,
                format_args!("{name}: its MTU is too small, so packets over {limit} bytes go in pieces, which is slower"),
            ),
        }
        self.peers.changed = true;
    }

    /// Runs the links' timers.
    pub(super) fn tend(&mut self, now: Time) {
        if now < self.next_tend {
            return;
        }
        self.next_tend = now + TEND_EVERY;
        self.tend_dialers(now);
        self.peers.take_size_precautions(now);
        let (plane, life) = (&self.plane, self.config.encryption.rekey);
        let (mut changed, mut live) = (false, Vec::new());
        for (link, peer) in self.peers.iter_mut() {
            let (up, sent) = (self.router.table().port(link).is_some(), peer.meter.packets_sent());
            if let Some((dialer, guard)) = peer.dialer_mut().zip(self.handshake_guard.as_ref()) {
                let offers = dialer.offer_lanes(now, guard, life, sent);
                peer.send_whole(plane, up, &offers);
            }
            peer.scout(now, plane);
            peer.fragmenter.count_lost(now, plane);
            if up {
                let largest = peer.fragmenter.largest.swap(0, Relaxed);
                peer.meter.note_datagram(largest, peer.overhead());
                peer.sizing.note(largest);
                live.push(link);
            }
            if self.config.copy_dscp && (up || !self.restarts.excuses(link)) {
                peer.dscp_allowance.lock().follow(now, self.router.usage(now, link).filter(|_| up));
            }
            let copied = ecn::ECN | if self.config.copy_dscp { ecn::DSCP } else { 0 };
            changed |= std::mem::replace(&mut peer.copied, copied) != copied;
        }
        self.peers.changed |= changed;
        live.iter().for_each(|&link| self.check_mtu(now, link));
        // The links take turns at being first, in case the node cannot afford all their probes.
        let (later, first) = live.split_at((now.0 / TEND_EVERY.0) as usize % live.len().max(1));
        first.iter().chain(later).for_each(|&link| self.peers.test_marks(now, &self.plane, link));
        self.probe_sizes(now, live);
    }

    /// Serves the links that have waited longest, as far as the node's budget goes.
    fn probe_sizes(&mut self, now: Time, mut links: Vec<LinkId>) {
        links.retain(|&link| now >= self.peers.get(link).next_sizing);
        links.sort_by_key(|&link| self.peers.get(link).sizing.due());
        for link in links {
            let Some(probes) = self.peers.poll_size_probes(now, link) else { return };
            let (peer, bytes) = (self.peers.get_mut(link), probes.iter().map(Vec::len).sum());
            peer.next_sizing = now + self.router.control_time(now, link, bytes);
            peer.send_whole(&self.plane, true, &probes);
        }
    }
}
