//! The *stand-in* tells the neighbours that this node lives, while its control thread waits for a core.
//!
//! Without one, a host that runs late must ask its neighbours for seconds of grace, and its death then goes unnoticed for as
//! long. The stand-in runs in real time and does next to nothing, so it is late only if the whole process is. It sends no
//! more packets than the hellos that are missing.
//!
//! It does not serve built-in tunnels. Sending by one takes a lock, which the late thread may hold.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use neap_core::wire::Packet;
use neap_core::{Capabilities, STAND_IN_GAP, STANDS_IN_FOR, Span, Time};

use crate::plane::Plane;

#[derive(Default)]
pub struct StandIn {
    /// When the control thread began the last turn that it has finished, or never if no beats are needed.
    attended: AtomicU64,
    /// When it should next run, or zero if the node has none.
    due: AtomicU64,
    /// The most that it has run late since that was last taken.
    late: AtomicU64,
}

impl StandIn {
    /// Call it once all the packets of a turn that `began` then have been sent.
    pub fn end_turn(&self, began: Time, is_needed: bool) {
        self.attended.store(if is_needed { began } else { Time::NEVER }.0, Relaxed);
    }

    pub fn exists(&self) -> bool {
        self.due.load(Relaxed) != 0
    }

    /// The most that it has run late since the last call, or is late now. It is `None` if the node has no stand-in.
    pub fn take_lateness(&self, now: Time) -> Option<Span> {
        let due = Time(self.due.load(SeqCst));
        self.exists().then(|| Span(self.late.swap(0, SeqCst)).max(now - due))
    }
}

impl Plane {
    /// Sends a beat on each link if the control thread has missed its turns. Gives the time of the next call.
    pub fn stand_in(&self, now: Time) -> Time {
        let StandIn { attended, due, late } = &self.stand_in;
        if self.stand_in.exists() {
            late.fetch_max((now - Time(due.load(Relaxed))).0, SeqCst);
        }
        let unattended = now - Time(attended.load(Relaxed));
        if (STAND_IN_GAP..STANDS_IN_FOR).contains(&unattended) {
            self.send_beats();
        }
        let next = now + if unattended < STAND_IN_GAP { STAND_IN_GAP - unattended } else { STAND_IN_GAP };
        due.store(next.0, SeqCst);
        next
    }

    fn send_beats(&self) {
        let (snapshot, mut beat) = (self.snapshot.load(), Vec::new());
        for tunnel in snapshot.tunnels.iter().filter(|tunnel| tunnel.session.is_none()) {
            // Version 0.4.1 waits for the whole grace, and would count these packets.
            let port =
                snapshot.table.port(tunnel.link).filter(|it| it.capabilities.has(Capabilities::RELAY_HEADER));
            if let Some(port) = port {
                Packet { tag: Some(port.outbound), stands_in: true, ..Packet::default() }.encode(&mut beat);
                tunnel.send(self, &beat);
            }
        }
    }
}
