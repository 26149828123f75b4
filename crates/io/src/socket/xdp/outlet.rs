//! The ring that sends by one queue of a card. A tunnel keeps to one, and so its datagrams stay in order.
//!
//! Any thread adds frames, and then has the kernel take them. Those that the card has no room for stay in the ring, and
//! leave with a later flush.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_core::Time;
use neap_plane::{Dropped, Transmit};
use neap_sys::xdp::{Gauge, TxRing};
use parking_lot::Mutex;

use super::frame::Headers;

/// The kernel takes at most this many frames in one call.
pub const FRAMES_AT_ONCE: usize = 32;
/// From this many frames on, threads wait for the one that flushes. It may have lost its core, and they would overflow the ring.
const LONG_QUEUE: usize = 512;
/// The control thread must not wait long for one that has lost its core.
const MAKE_WAY_WITHIN: Duration = Duration::from_micros(200);

struct Queue {
    ring: TxRing,
    /// For each frame in the ring, until when it may leave, and how many packets it holds.
    frames: VecDeque<(Time, usize)>,
}

impl Queue {
    /// Forgets the frames that the kernel has taken, and gives the packets of the last.
    fn settle(&mut self, gauge: &Gauge) -> usize {
        self.ring.reclaim();
        let taken = self.frames.len().saturating_sub(gauge.waiting());
        self.frames.drain(..taken).next_back().map_or(1, |(_, packets)| packets)
    }
}

pub struct Outlet {
    queue: Mutex<Queue>,
    gauge: Arc<Gauge>,
    /// It is held while the kernel takes frames, and has the drops that are yet to be counted.
    flushing: Mutex<Dropped>,
    /// A frame cannot be taken out again. So once one is too old to leave, the whole ring is given up.
    is_broken: AtomicBool,
}

impl Outlet {
    pub fn new(ring: TxRing) -> Self {
        Self {
            gauge: ring.gauge(),
            queue: Queue { ring, frames: VecDeque::new() }.into(),
            flushing: Mutex::default(),
            is_broken: false.into(),
        }
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken.load(Relaxed)
    }

    /// How many frames wait for a flush.
    pub fn waiting(&self) -> usize {
        if self.is_broken() { 0 } else { self.gauge.waiting() }
    }

    /// Adds a frame for each datagram, and says how many packets found no room.
    pub(super) fn push(&self, headers: &Headers, transmit: &Transmit<'_>) -> usize {
        let (mut queue, mut refused) = (self.queue.lock(), 0);
        for run in transmit.runs {
            for start in run.bytes.clone().step_by(run.stride) {
                let place = start..run.bytes.end.min(start + run.stride);
                let (packets, datagram) = (transmit.packets_in(&place), &transmit.bytes[place]);
                let length = headers.length() + datagram.len();
                if !self.is_broken()
                    && queue.ring.push(length, |frame| headers.write(run.tos, datagram, frame))
                {
                    queue.frames.push_back((transmit.good_until, packets));
                } else {
                    refused += packets;
                }
            }
        }
        refused
    }

    /// Sends what waits, as far as the card has room. A short queue is left to a thread that is doing so already.
    pub fn flush(&self) -> Dropped {
        let wait = || (self.waiting() >= LONG_QUEUE).then(|| self.flushing.lock());
        let Some(mut dropped) = self.flushing.try_lock().or_else(wait) else { return Dropped::default() };
        self.send(&mut dropped);
        std::mem::take(&mut dropped)
    }

    /// Sends what a datagram that takes the socket would otherwise overtake. The next flush tells of any drops.
    pub fn make_way(&self) {
        if self.waiting() > 0
            && let Some(mut dropped) = self.flushing.try_lock_for(MAKE_WAY_WITHIN)
        {
            self.send(&mut dropped);
        }
    }

    fn send(&self, dropped: &mut Dropped) {
        let mut calls = self.waiting().div_ceil(FRAMES_AT_ONCE);
        while calls > 0 && self.waiting() > 0 {
            // The process can be frozen during any call, so check before each that the tables are still valid.
            let good_until = self.queue.lock().frames.iter().take(FRAMES_AT_ONCE).map(|it| it.0).min();
            if good_until.is_some_and(|it| neap_sys::now() > it) {
                dropped.late += self.give_up();
                break;
            }
            let error = self.gauge.kick().err().and_then(|error| error.raw_os_error());
            let last = self.queue.lock().settle(&self.gauge);
            match error {
                None | Some(libc::EAGAIN | libc::ENOBUFS | libc::ENOMEM | libc::EINTR) => calls -= 1,
                Some(libc::EBUSY) => dropped.refused += last,
                Some(_) => dropped.refused += self.give_up(),
            }
        }
    }

    /// Says how many packets are lost with the ring.
    pub fn give_up(&self) -> usize {
        let mut queue = self.queue.lock();
        self.is_broken.store(true, Relaxed);
        queue.frames.drain(..).map(|(_, packets)| packets).sum()
    }
}
