//! Holds back the packets of tunnels that the core wants paced, and lets them go on time.
//!
//! A tunnel has one queue, whichever threads send on it. It stays in use until it is empty and all that it held
//! has been sent, so a flow stays in order. Other tunnels never come here.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_core::{LinkId, Time, UNHINDERED};
use neap_packet::{FlowQueue, Outgoing};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;

use super::outbox::Outbox;
use super::{LinkMeter, Plane, Snapshot};
use crate::sys;

pub struct Pacer {
    queues: Mutex<Queues>,
    timer: TimerFd,
}

/// The queues that are in use.
#[derive(Default)]
pub struct Queues {
    serving: Vec<(LinkId, Arc<LinkMeter>)>,
    outbox: Outbox,
    /// When the timer rings.
    rings: Time,
}

impl Queues {
    pub fn hold(&mut self, now: Time, snapshot: &Snapshot, link: LinkId, packet: &Outgoing<'_>) {
        let Some(tunnel) = snapshot.tunnels.get(link) else { return };
        let backlog = &tunnel.meter.backlog;
        let mut queue = backlog.queue.lock();
        let queue = queue.get_or_insert_with(|| FlowQueue::new(now, tunnel.overhead()).into());
        queue.push(now, snapshot.table.pace(link).unwrap_or(UNHINDERED), packet);
        if !backlog.in_use.swap(true, Relaxed) {
            self.serving.push((link, tunnel.meter.clone()));
        }
    }

    /// Sends what may leave now, and says when more may.
    fn release(&mut self, plane: &Plane) -> Option<Time> {
        let ((good_until, snapshot), mut due) = (plane.load(), Time::NEVER);
        for &(link, ref meter) in &self.serving {
            let tunnel = snapshot.tunnels.get(link).filter(|tunnel| Arc::ptr_eq(&tunnel.meter, meter));
            let rate = tunnel.and(snapshot.table.pace(link)).unwrap_or(UNHINDERED);
            let send = |datagram: &[u8]| {
                if let Some(tunnel) = tunnel {
                    self.outbox.push(link, tunnel, datagram.len(), |out| out.extend_from_slice(datagram));
                }
            };
            let next =
                meter.backlog.queue.lock().as_mut().and_then(|queue| queue.release(sys::now(), rate, send));
            due = due.min(next.unwrap_or(Time::NEVER));
        }
        self.outbox.seal(plane, &snapshot.tunnels);
        self.outbox.send(plane, &snapshot.tunnels, good_until);
        self.serving.retain(|(_, meter)| {
            let busy = meter.backlog.queue.lock().as_ref().is_some_and(|queue| !queue.is_empty());
            meter.backlog.in_use.store(busy, Relaxed);
            busy
        });
        (due != Time::NEVER).then_some(due)
    }
}

impl Pacer {
    pub fn new() -> io::Result<Self> {
        let timer =
            TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
        Ok(Self { queues: Mutex::default(), timer })
    }

    /// Lets `add` queue packets, sends what may leave now, and sets the timer for the rest.
    pub fn serve(&self, plane: &Plane, add: impl FnOnce(&mut Queues)) {
        let mut queues = self.queues.lock();
        add(&mut queues);
        let Some(due) = queues.release(plane) else { return };
        let now = sys::now();
        if queues.rings <= now || due < queues.rings {
            queues.rings = due;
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
