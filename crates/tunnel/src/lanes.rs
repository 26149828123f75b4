//! Opens and retires a peer's lanes.
//!
//! A lane is a WireGuard tunnel between the same two keys, whose handshake travels inside the main one. That
//! authenticates it and guards it against replay, so each lane can start from a blank state. A lane is never
//! rekeyed: while the load lasts, a new one takes its place.
//!
//! Hellos take the main tunnel, so nothing shows that the far end still has a lane. A lane is therefore used only for
//! seconds after the handshake that proved it.

use std::sync::Arc;

use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Span, Time};
use neap_packet::RateLimit;
use neap_packet::kind::{LANE_ANSWER, LANE_OFFER};

use super::handshake::{HandshakeGuard, LONGEST};
use super::key_list::{add, retain};
use super::message::Index;
use super::session::{Lane, Session};

/// As many as there can be forwarding threads.
const LANES: usize = 8;
/// An offer that is unanswered for this long is given up.
const PATIENCE: Span = Span::secs(2);
/// A lane is replaced at this age, or at that of the main keys if they change sooner, and used a little longer.
/// Together they are under the 10 s of Repair.
const LONGEST_LIFE: Span = Span::secs(5);
const OVERLAP: Span = Span::secs(3);
/// The far end's lanes are kept for this long, and this many at most. It uses the newest, and never for over 65 s.
const KEPT_FOR: Span = Span::secs(90);
const MOST_INBOUND: usize = 16 * LANES;

/// Our key and the peer's.
type Ends<'a> = (&'a HandshakeGuard, PublicKey);

pub(super) struct Lanes {
    link: LinkId,
    serial: u32,
    offered: Vec<Lane>,
    accepts: RateLimit,
}

impl Lanes {
    pub fn new(link: LinkId, serial: u32) -> Self {
        let accepts = RateLimit::new(4 * LANES as u64, Span::millis(50));
        Self { link, serial, offered: Vec::new(), accepts }
    }

    fn lane(&mut self, now: Time, (guard, peer): Ends<'_>) -> Lane {
        self.serial = self.serial.wrapping_add(1);
        let index = Index::new(self.link, true, self.serial);
        Lane { index, born: now, theirs: peer, tunnel: Arc::new(guard.tunnel(peer, index).into()) }
    }

    /// The far end may have restarted, and lost its half of our lanes.
    pub fn close(&mut self, session: &Session) {
        self.offered.clear();
        retain(&session.outbound, |_| false);
    }

    /// Closes the far end's lanes, except those that it opened with a key that is still `trusted`.
    pub fn revoke(&mut self, session: &Session, trusted: impl Fn(PublicKey) -> bool) {
        retain(&session.inbound, |lane| trusted(lane.theirs));
    }

    /// Gives the offers to send, if lanes `are_wanted`.
    pub fn poll(
        &mut self,
        now: Time,
        ends: Ends<'_>,
        session: &Session,
        life: Span,
        are_wanted: bool,
    ) -> Vec<Vec<u8>> {
        let life = life.min(LONGEST_LIFE);
        self.offered.retain(|lane| now - lane.born < PATIENCE);
        retain(&session.outbound, |lane| now - lane.born < life + OVERLAP);
        retain(&session.inbound, |lane| now - lane.born < KEPT_FOR);
        if !are_wanted {
            return Vec::new();
        }
        let fresh = session.outbound.load().iter().filter(|lane| now - lane.born < life).count();
        // The surge that calls for lanes may overrun the far end and lose all the offers. It would then go on shedding for
        // want of bundles, for long enough to teach us a false limit. So one more is offered until there is a lane.
        let missing = LANES.saturating_sub(fresh + self.offered.len()).max(usize::from(session.lanes() == 0));
        let offer = |_| {
            let lane = self.lane(now, ends);
            self.offered.push(lane.clone());
            match lane.tunnel.lock().format_handshake_initiation(&mut [0; LONGEST], true) {
                TunnResult::WriteToNetwork(initiation) => Some([&[LANE_OFFER], &*initiation].concat()),
                _ => None,
            }
        };
        (0..missing).filter_map(offer).collect()
    }

    /// Takes an offer or an answer, and gives the answer to an offer.
    pub fn receive(
        &mut self,
        now: Time,
        ends: Ends<'_>,
        session: &Session,
        datagram: &[u8],
    ) -> Option<Vec<u8>> {
        let message = datagram.get(1..)?;
        let (lane, is_offer) = match Tunn::parse_incoming_packet(message).ok()? {
            Packet::HandshakeInit(_) if self.accepts.allow(now) => (self.lane(now, ends), true),
            Packet::HandshakeResponse(_) => {
                let offer = self.offered.iter().position(|lane| Some(lane.index) == Index::of(message))?;
                (self.offered.remove(offer), false)
            }
            _ => return None,
        };
        let out = &mut [0; LONGEST];
        let TunnResult::WriteToNetwork(reply) = lane.tunnel.lock().decapsulate(None, message, out) else {
            return None;
        };
        if is_offer {
            add(&session.inbound, lane, MOST_INBOUND)
        } else {
            add(&session.outbound, lane, LANES)
        }
        is_offer.then(|| [&[LANE_ANSWER], &*reply].concat())
    }
}

#[cfg(test)]
mod tests {
    use neap_config::keys::PrivateKey;

    use super::*;
    use crate::{Refused, SEAL, frame};

    #[test]
    fn a_busy_link_whose_offers_are_lost_has_bundles_at_the_next_poll() {
        let guards = [1, 2].map(|byte| HandshakeGuard::new(PrivateKey::new([byte; 32])));
        let ends = [0, 1].map(|end| (&guards[end], guards[1 - end].key.public));
        let [(mut ours, near), (mut theirs, far)] =
            [(); 2].map(|_| (Lanes::new(LinkId(3), 2040), Session::default()));
        let at = |poll: u64| Time(0) + Span::millis(150 * poll);
        assert_eq!(ours.poll(at(1), ends[0], &near, LONGEST_LIFE, true).len(), LANES);

        for offer in ours.poll(at(2), ends[0], &near, LONGEST_LIFE, true) {
            let answer = theirs.receive(at(2), ends[1], &far, &offer).unwrap();
            ours.receive(at(2), ends[0], &near, &answer);
        }
        assert!(near.bundles());
        assert!(ours.poll(at(3), ends[0], &near, LONGEST_LIFE, true).is_empty());
    }

    #[test]
    fn a_busy_link_deals_its_runs_over_lanes_and_replaces_them_in_time() {
        let guards = [1, 2].map(|byte| HandshakeGuard::new(PrivateKey::new([byte; 32])));
        let ends = [0, 1].map(|end| (&guards[end], guards[1 - end].key.public));
        let [(mut ours, near), (mut theirs, far)] =
            [(); 2].map(|_| (Lanes::new(LinkId(3), 2040), Session::default()));
        let mut frames = Vec::new();
        (0..8).for_each(|_| frame(&mut frames, |out| out.extend([0x80; 1020])));
        let (mut sealed, mut used) = (frames.clone(), std::collections::BTreeSet::new());
        assert!(!near.main().seal(&mut sealed, 1024 + SEAL), "there are no keys yet");
        assert!(ours.poll(Time(1_000_000), ends[0], &near, Span::secs(10), false).is_empty());

        for second in 2..=201 {
            let now = Time(0) + Span::secs(second);
            for offer in ours.poll(now, ends[0], &near, Span::secs(10), true) {
                let answer = theirs.receive(now, ends[1], &far, &offer).unwrap();
                assert_eq!(ours.receive(now, ends[0], &near, &answer), None);
            }
            theirs.poll(now, ends[1], &far, Span::secs(120), false);
            for _ in 0..LANES {
                sealed.copy_from_slice(&frames);
                assert!(near.lease().unwrap().seal(&mut sealed, 1024 + SEAL));
                let (message, out) = (&mut sealed[..1024 + SEAL], &mut [0; 2000]);
                assert_eq!(far.open(message, out).unwrap().unwrap().1, [0x80; 1020]);
                assert_eq!(far.open(message, out), Err(Refused::Replayed));
                used.insert(Index::of(message).unwrap().0);
            }
        }
        assert_eq!(used.len(), 40 * LANES);
        assert!(near.bundles());
        let leases: Vec<_> = std::iter::from_fn(|| near.lease()).take(2 * LANES).collect();
        assert_eq!(leases.len(), LANES);
        ours.close(&near);
        assert_eq!(near.lanes(), 0);
    }

    /// Tests of real daemons open no lanes on a processor that has AES.
    #[test]
    fn more_threads_than_lanes_share_them_and_each_message_opens_once() {
        let guards = [1, 2].map(|byte| HandshakeGuard::new(PrivateKey::new([byte; 32])));
        let ends = [0, 1].map(|end| (&guards[end], guards[1 - end].key.public));
        let [(mut ours, near), (mut theirs, far)] =
            [(); 2].map(|_| (Lanes::new(LinkId(3), 2040), Session::default()));
        let now = Time(0) + Span::secs(1);
        for offer in ours.poll(now, ends[0], &near, LONGEST_LIFE, true) {
            let answer = theirs.receive(now, ends[1], &far, &offer).unwrap();
            ours.receive(now, ends[0], &near, &answer);
        }
        let send_runs = |thread: usize| {
            let (payload, mut frames) = ([0x80 | thread as u8; 100], Vec::new());
            (0..8).for_each(|_| frame(&mut frames, |out| out.extend(payload)));
            let stride = frames.len() / 8;
            let tries = std::iter::repeat_with(|| near.lease()).inspect(|_| std::thread::yield_now());
            for mut lease in tries.flatten().take(50) {
                let (mut sealed, out) = (frames.clone(), &mut [0; 200]);
                assert!(lease.seal(&mut sealed, stride));
                for message in sealed.chunks_mut(stride) {
                    assert_eq!(far.open(message, out).unwrap().unwrap().1, payload);
                    assert_eq!(far.open(message, out), Err(Refused::Replayed));
                }
            }
        };
        std::thread::scope(|scope| (0..LANES + 4).for_each(|nth| drop(scope.spawn(move || send_runs(nth)))));
    }
}
