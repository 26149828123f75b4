//! Lets the packets of paced tunnels go on time. Other tunnels never come here.
//!
//! Threads take turns only to take packets out of the queues. Each such *release* is then sealed at leisure, and sent in
//! its turn, so a paced tunnel has as many cores as any other.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use neap_core::{LinkId, Time, UNHINDERED};
use neap_packet::Offer;
use neap_sys as sys;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::{Mutex, MutexGuard};

use super::backlog::Datagrams;
use super::meter::LinkMeter;
use super::outbox::Outbox;
use super::reorder::{Contents, Flows, ReorderBuffer};
use super::{Plane, Snapshot, bump};

type Links = Vec<(LinkId, Arc<LinkMeter>)>;

pub struct Pacer {
    /// The links whose queues hold packets, or did a moment ago.
    waiting: Mutex<Links>,
    /// When more of those may leave. Threads that poll read this, and the timer is only for one that sleeps.
    due: AtomicU64,
    timer: TimerFd,
    rings: Mutex<Time>,
    releases: ReorderBuffer<Release>,
    spare: Mutex<Vec<Release>>,
}

#[derive(Default)]
struct Release {
    /// With how many of the datagrams each has.
    links: Vec<(LinkId, Arc<LinkMeter>, usize)>,
    datagrams: Datagrams,
    outbox: Box<Outbox>,
    by: Option<(Time, Arc<Snapshot>)>,
}

impl Pacer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        Ok(Self {
            waiting: Mutex::default(),
            due: Time::NEVER.0.into(),
            timer: TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?,
            rings: Mutex::default(),
            releases: ReorderBuffer::new(),
            spare: Mutex::default(),
        })
    }

    /// Has a link's queue hold datagrams, or only count those that are given without one, since they go round it.
    pub fn take<'a>(
        &self,
        now: Time,
        plane: &Plane,
        snapshot: &Snapshot,
        link: LinkId,
        offers: impl Iterator<Item = (Offer, Option<&'a mut Vec<u8>>)>,
    ) {
        let tunnel = snapshot.tunnels.get(link).expect("they were routed by this snapshot");
        let (backlog, rate) = (&tunnel.meter.backlog, snapshot.table.pace(link).unwrap_or(UNHINDERED));
        if backlog.take(now, rate, tunnel.overhead(), &plane.totals.pace_drops, offers) {
            self.waiting.lock().push((link, tunnel.meter.clone()));
        }
        if backlog.is_in_use() {
            self.due.fetch_min(now.0, SeqCst);
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due.load(SeqCst) <= now.0
    }

    /// Sends some of what may leave now, unless other threads are ahead. Says how many packets that was.
    pub fn serve(&self, now: Time, plane: &Plane) -> Option<usize> {
        let waiting = self.is_due(now).then(|| self.waiting.try_lock())??;
        self.releases.invites(Flows::ANY).then(|| self.release(plane, waiting))
    }

    /// Returns once all that was queued for links that no longer have a pace has been sent.
    pub fn flush(&self, plane: &Plane) {
        self.release(plane, self.waiting.lock());
        self.releases.wait_for_earlier();
    }

    fn release(&self, plane: &Plane, mut waiting: MutexGuard<'_, Links>) -> usize {
        self.due.store(Time::NEVER.0, SeqCst);
        let ((good_until, snapshot), mut release) =
            (plane.load(), self.spare.lock().pop().unwrap_or_default());
        let tunnel =
            |link, meter: &_| snapshot.tunnels.get(link).filter(|tunnel| Arc::ptr_eq(&tunnel.meter, meter));
        let (now, Release { links, datagrams, outbox, .. }) = (sys::now(), &mut release);
        waiting.retain(|&(link, ref meter)| {
            let rate = tunnel(link, meter).and(snapshot.table.pace(link)).unwrap_or(UNHINDERED);
            let before = datagrams.len();
            let send = |datagram: &mut _| std::mem::swap(datagram, datagrams.add());
            let due = meter.backlog.release(now, rate, &plane.totals.pace_drops, send);
            links.push((link, meter.clone(), datagrams.len() - before));
            due.inspect(|due| _ = self.due.fetch_min(due.0, SeqCst)).is_some()
        });
        let flows = links.iter().filter(|(_, _, count)| *count > 0).map(|(link, ..)| Some(link.0.into()));
        let ticket = self.releases.enter(Contents { flows: flows.collect(), weight: 0, is_full: true });
        drop(waiting);

        let (packets, mut datagrams) = (datagrams.len(), datagrams.drain());
        for &(link, ref meter, count) in &*links {
            let (tunnel, mut saved) = (tunnel(link, meter), 0);
            for datagram in datagrams.by_ref().take(count) {
                let Some(tunnel) = tunnel.filter(|tunnel| tunnel.far_end.is_some()) else {
                    bump(&plane.totals.send_drops, 1);
                    continue;
                };
                let taken = outbox.push(link, tunnel, datagram.len(), |out| out.extend_from_slice(datagram));
                saved += datagram.len() + tunnel.overhead() - taken;
            }
            if saved > 0 {
                meter.backlog.refund(saved);
            }
        }
        release.outbox.seal(plane, &snapshot.tunnels);
        release.by = Some((good_until, snapshot));
        self.releases.leave(ticket, release, |mut release| {
            let (good_until, snapshot) = release.by.take().expect("it was just set");
            release.outbox.send(plane, &snapshot.tunnels, good_until);
            release.links.drain(..).for_each(|(_, meter, _)| meter.backlog.sent());
            self.spare.lock().push(release);
        });
        packets
    }

    /// Sets the timer for what still waits. A thread calls this before it sleeps.
    pub fn set_timer(&self) {
        let due = Time(self.due.load(SeqCst));
        if due == Time::NEVER {
            return;
        }
        let (mut rings, now) = (self.rings.lock(), sys::now());
        if *rings <= now || due < *rings {
            *rings = due;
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
