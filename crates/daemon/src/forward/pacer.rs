//! Holds back the packets of tunnels that the core wants paced, and lets them go on time.
//!
//! A tunnel has one queue, whichever threads send on it. The thread that finds it unattended serves it until it is
//! empty and all that it took has been sent, so a flow stays in order. Other tunnels never come here.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_core::{LinkId, Queued, Rate, Time};
use neap_packet::{FlowQueue, Outgoing};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;

use super::{LinkMeter, OUTER_HEADERS, Snapshot, Tunnel};
use crate::sys;

/// The rate of a queue whose tunnel is no longer paced: faster than any tunnel.
const UNPACED: Rate = 1e12;

/// One tunnel's queue, which takes no memory until the tunnel has been paced.
#[derive(Default)]
pub struct Backlog {
    queue: Mutex<Option<Box<FlowQueue>>>,
    /// Some thread serves the queue. It changes only under the lock.
    attended: AtomicBool,
}

impl Backlog {
    pub fn totals(&self) -> Queued {
        self.queue.lock().as_ref().map(|queue| queue.totals()).unwrap_or_default()
    }
}

/// The queues that one thread serves.
pub struct Pacer {
    serving: Vec<(LinkId, Arc<LinkMeter>)>,
    timer: TimerFd,
    /// When the timer rings, and when the queues next need it to.
    rings: Time,
    due: Time,
}

impl Pacer {
    pub fn new() -> io::Result<Self> {
        let timer =
            TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
        Ok(Self { serving: Vec::new(), timer, rings: Time(0), due: Time::NEVER })
    }

    /// Takes the packet if its tunnel is paced, and says so.
    pub fn hold(
        &mut self,
        snapshot: &Snapshot,
        link: LinkId,
        tunnel: &Tunnel,
        packet: &Outgoing<'_>,
    ) -> bool {
        let (pace, backlog) = (snapshot.table.pace(link), &tunnel.meter.backlog);
        if pace.is_none() && !backlog.attended.load(Relaxed) {
            return false;
        }
        let (now, mut queue) = (sys::now(), backlog.queue.lock());
        let queue = queue.get_or_insert_with(|| FlowQueue::new(now, OUTER_HEADERS).into());
        queue.push(now, pace.unwrap_or(UNPACED), packet);
        if !backlog.attended.swap(true, Relaxed) {
            self.serving.push((link, tunnel.meter.clone()));
        }
        true
    }

    /// Hands `send` what may leave now. Call [`Self::sent`] once it has.
    pub fn release(&mut self, snapshot: &Snapshot, mut send: impl FnMut(LinkId, &Tunnel, &[u8])) {
        for (link, meter) in &self.serving {
            let tunnel = snapshot.tunnels.get(*link).filter(|tunnel| Arc::ptr_eq(&tunnel.meter, meter));
            let rate = tunnel.and(snapshot.table.pace(*link)).unwrap_or(UNPACED);
            let send = |datagram: &[u8]| tunnel.into_iter().for_each(|tunnel| send(*link, tunnel, datagram));
            let due =
                meter.backlog.queue.lock().as_mut().and_then(|queue| queue.release(sys::now(), rate, send));
            self.due = self.due.min(due.unwrap_or(Time::NEVER));
        }
    }

    /// Leaves the queues that are empty, and sets the timer for the others.
    pub fn sent(&mut self) {
        let due = std::mem::replace(&mut self.due, Time::NEVER);
        self.serving.retain(|(_, meter)| {
            let queue = meter.backlog.queue.lock();
            let busy = queue.as_ref().is_some_and(|queue| !queue.is_empty());
            meter.backlog.attended.store(busy, Relaxed);
            busy
        });
        if self.serving.is_empty() {
            return;
        }
        // With nothing due, another thread has filled a queue since it was emptied.
        let now = sys::now();
        let due = if due == Time::NEVER { now } else { due };
        if self.rings <= now || due < self.rings {
            self.rings = due;
            let after = Duration::from_micros((due - now).0.max(1));
            self.timer
                .set(Expiration::OneShot(after.into()), TimerSetTimeFlags::empty())
                .expect("the timer and the time are valid");
        }
    }
}

/// Becomes readable when a queue is due. Watch it edge-triggered: it is never read.
impl AsFd for Pacer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
