//! What the supervisor publishes for the forwarding threads: which tunnels send by a ring, and which rings to read.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use neap_api::control::XdpStatus;
use neap_config::MAX_PEERS;
use neap_core::{LinkId, Span, Time};
use neap_packet::path::Path;
use neap_plane::backend::ReceiveDrops;
use neap_plane::{Dropped, Received, Transmit};
use parking_lot::Mutex;

use super::fit::Fit;
use super::frame::Headers;
use super::inlet::{Arrivals, Inlet};
use super::outlet::{FRAMES_AT_ONCE, Outlet};

/// The most receiving rings, of all cards together.
pub const INLETS: usize = 32;
const NO_INLET: u8 = u8::MAX;
/// How soon a card that was full is offered its frames again.
const RETRY_AFTER: Span = Span(50);

/// How one tunnel sends by a ring.
#[derive(Clone)]
pub struct Hop {
    pub(super) path: Path,
    pub(super) headers: Headers,
    /// The longest datagram.
    pub(super) room: usize,
    pub(super) outlet: Arc<Outlet>,
    pub(super) fit: Arc<Fit>,
}

#[derive(Default)]
pub struct Rings {
    /// By link.
    pub(super) hops: Vec<Option<Hop>>,
    pub(super) outlets: Vec<Arc<Outlet>>,
    /// Each with its number, which is under [`INLETS`].
    pub inlets: Vec<(usize, Arc<Inlet>)>,
}

impl Rings {
    pub fn inlet(&self, number: usize) -> Option<&Inlet> {
        self.inlets.iter().find(|it| it.0 == number).map(|it| &*it.1)
    }

    /// Puts a tunnel's datagrams into its ring, unless they are to take the socket. Flush afterwards.
    pub fn send(&self, now: Time, transmit: &Transmit<'_>) -> Option<Dropped> {
        let hop = self.hops.get(transmit.link.index())?.as_ref()?;
        if hop.path != *transmit.path
            || !hop.fit.admits(now, transmit.runs, hop.room)
            || hop.outlet.is_broken()
        {
            return None;
        }
        let refused = hop.outlet.push(&hop.headers, transmit);
        let dropped =
            if hop.outlet.waiting() >= FRAMES_AT_ONCE { hop.outlet.flush() } else { Dropped::default() };
        Some(dropped + Dropped { refused, ..Dropped::default() })
    }

    /// As [`Outlet::make_way`].
    pub fn make_way(&self, link: LinkId) {
        self.hops.get(link.index()).into_iter().flatten().for_each(|hop| hop.outlet.make_way());
    }

    pub fn flush(&self) -> Dropped {
        let in_use = self.outlets.iter().filter(|it| it.waiting() > 0);
        in_use.fold(Dropped::default(), |dropped, outlet| dropped + outlet.flush())
    }

    /// When a thread must look at the rings again, though nothing wakes it.
    pub fn due(&self) -> Time {
        if self.inlets.iter().any(|(_, inlet)| !inlet.is_empty()) {
            Time(0)
        } else if self.outlets.iter().any(|it| it.waiting() > 0) {
            neap_sys::now() + RETRY_AFTER
        } else {
            Time::NEVER
        }
    }
}

pub struct FastPath {
    pub(super) receives: bool,
    pub rings: ArcSwap<Rings>,
    /// The supervisor has followed the host lately enough for the hops to be used until this time.
    good_until: AtomicU64,
    /// For each link whose data the XDP program takes, the inlet that it last came by.
    inlet_of: Box<[AtomicU8]>,
    /// What the inlets that have been closed had dropped. It is locked while they leave [`Self::rings`].
    pub(super) past_drops: Mutex<ReceiveDrops>,
    pub(super) status: Mutex<XdpStatus>,
    /// The daemon is stopping, and the supervisor has closed the rings for that.
    pub(super) is_closing: AtomicBool,
    pub(super) is_closed: AtomicBool,
}

impl FastPath {
    pub fn new(receives: bool) -> Self {
        Self {
            receives,
            rings: ArcSwap::default(),
            good_until: 0.into(),
            inlet_of: (0..MAX_PEERS).map(|_| NO_INLET.into()).collect(),
            past_drops: Mutex::default(),
            status: Mutex::default(),
            is_closing: false.into(),
            is_closed: false.into(),
        }
    }

    /// Has all tunnels go back to their sockets, and waits this long at most for the rings to be closed.
    pub fn close(&self, within: Span) {
        self.is_closing.store(true, Relaxed);
        let until = neap_sys::now() + within;
        while !self.is_closed.load(Relaxed) && neap_sys::now() < until {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub(super) fn vouch(&self, until: Time) {
        self.good_until.store(until.0, Release);
    }

    /// The rings, if their hops may be used now.
    pub fn for_sending(&self, now: Time) -> Option<Guard<Arc<Rings>>> {
        (now.0 < self.good_until.load(Acquire)).then(|| self.rings.load())
    }

    pub(super) fn expect(&self, link: LinkId, inlet: Option<usize>) {
        self.inlet_of[link.index()].store(inlet.map_or(NO_INLET, |it| it as u8), Relaxed);
    }

    /// Hands a socket's message to the inlet that its link's data comes by, and says whether there was one to take it.
    pub fn hand(&self, link: LinkId, message: &Received<'_>) -> bool {
        let number = self.inlet_of[link.index()].load(Relaxed);
        number != NO_INLET && self.rings.load().inlet(number.into()).is_some_and(|it| it.hand(link, message))
    }

    /// As [`Inlet::read`].
    pub fn read(&self, number: usize, inlet: &Inlet, limit: Time, into: &mut Arrivals) -> bool {
        let moved = |last| (last != NO_INLET && last != number as u8).then_some(number as u8);
        inlet.read(limit, into, |link| {
            if let Some(inlet) = self.inlet_of.get(link.index()) {
                let _ = inlet.fetch_update(Relaxed, Relaxed, moved);
            }
        })
    }

    pub fn status(&self) -> XdpStatus {
        let mut status = self.status.lock().clone();
        if status.sending > 0 && self.for_sending(neap_sys::now()).is_none() {
            status.sending = 0;
            status.problems.push("the kernel is slow to tell of the host's routes".into());
        }
        status
    }

    pub fn drops(&self) -> ReceiveDrops {
        let past = self.past_drops.lock();
        self.rings.load().inlets.iter().fold(*past, |sum, (_, inlet)| sum + inlet.drops())
    }
}
