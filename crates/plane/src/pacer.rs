//! Lets the packets of paced tunnels go on time. Other tunnels never come here.
//!
//! Threads take turns only to take packets out of the queues. Each such *release* is then sealed at leisure, and sent in
//! its turn, so a paced tunnel has as many cores as any other.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use neap_core::{LinkId, Rate, Time, UNHINDERED};
use neap_packet::Offer;
use parking_lot::{Mutex, MutexGuard};

use crate::backend::Backend;
use crate::backlog::Datagrams;
use crate::meter::LinkMeter;
use crate::outbox::Outbox;
use crate::reorder::{Contents, Flows, ReorderBuffer};
use crate::snapshot::Snapshot;
use crate::totals::{Totals, bump};
use crate::tunnel::Tunnel;

/// The latest snapshot, and until when it is good.
type Loaded = (Time, Arc<Snapshot>);
type Links = Vec<(LinkId, Arc<LinkMeter>)>;

pub struct Pacer {
    /// The links whose queues hold packets, or did a moment ago.
    waiting: Mutex<Links>,
    /// When more of those may leave.
    due: AtomicU64,
    releases: ReorderBuffer<Release>,
    spare: Mutex<Vec<Release>>,
}

#[derive(Default)]
struct Release {
    /// With how many of the datagrams each has.
    links: Vec<(LinkId, Arc<LinkMeter>, usize)>,
    datagrams: Datagrams,
    outbox: Box<Outbox>,
    by: Option<Loaded>,
}

fn pace(snapshot: &Snapshot, tunnel: &Tunnel) -> Rate {
    let least = tunnel.meter.least_pace.load(SeqCst) as Rate;
    snapshot.table.pace(tunnel.link).map_or(UNHINDERED, |pace| pace.max(least))
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::default(),
            due: Time::NEVER.0.into(),
            releases: ReorderBuffer::default(),
            spare: Mutex::default(),
        }
    }

    /// Has a link's queue hold datagrams, or only count those that are given without one, since they go round it.
    pub fn take<'a>(
        &self,
        now: Time,
        totals: &Totals,
        snapshot: &Snapshot,
        link: LinkId,
        offers: impl Iterator<Item = (Offer, Option<&'a mut Vec<u8>>)>,
    ) {
        let tunnel = snapshot.tunnels.get(link).expect("they were routed by this snapshot");
        let (backlog, rate) = (&tunnel.meter.backlog, pace(snapshot, tunnel));
        if backlog.take(now, rate, tunnel.overhead(), totals, offers) {
            self.waiting.lock().push((link, tunnel.meter.clone()));
        }
        if backlog.is_in_use() {
            self.due.fetch_min(now.0, SeqCst);
        }
    }

    pub fn due(&self) -> Time {
        Time(self.due.load(SeqCst))
    }

    /// Sends some of what may leave now, unless other threads are ahead. Says how many packets that was.
    pub fn serve(
        &self,
        now: Time,
        load: impl FnOnce() -> Loaded,
        totals: &Totals,
        backend: &mut impl Backend,
    ) -> Option<usize> {
        let waiting = (self.due() <= now).then(|| self.waiting.try_lock())??;
        self.releases.invites(Flows::ANY).then(|| self.release(load, totals, backend, waiting))
    }

    /// Returns once all that was queued for links that no longer have a pace has been sent.
    pub fn flush(&self, load: impl FnOnce() -> Loaded, totals: &Totals, backend: &mut impl Backend) {
        self.release(load, totals, backend, self.waiting.lock());
        self.releases.wait_for_earlier();
    }

    fn release(
        &self,
        load: impl FnOnce() -> Loaded,
        totals: &Totals,
        backend: &mut impl Backend,
        mut waiting: MutexGuard<'_, Links>,
    ) -> usize {
        self.due.store(Time::NEVER.0, SeqCst);
        let ((good_until, snapshot), mut release) = (load(), self.spare.lock().pop().unwrap_or_default());
        let tunnel =
            |link, meter: &_| snapshot.tunnels.get(link).filter(|tunnel| Arc::ptr_eq(&tunnel.meter, meter));
        let (now, Release { links, datagrams, outbox, .. }) = (backend.now(), &mut release);
        waiting.retain(|&(link, ref meter)| {
            let rate = tunnel(link, meter).map_or(UNHINDERED, |tunnel| pace(&snapshot, tunnel));
            let before = datagrams.len();
            let send = |datagram: &mut _| std::mem::swap(datagram, datagrams.add());
            let due = meter.backlog.release(now, rate, totals, send);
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
                    bump(&totals.send_drops, 1);
                    continue;
                };
                let taken = outbox.push_written(&snapshot.table, tunnel, datagram);
                saved += (datagram.len() + tunnel.overhead()).cast_signed() - taken.cast_signed();
            }
            if saved != 0 {
                meter.backlog.refund(saved);
            }
        }
        release.outbox.seal(totals, backend, &snapshot.tunnels);
        release.by = Some((good_until, snapshot));
        self.releases.leave(ticket, release, |mut release| {
            let (good_until, snapshot) = release.by.take().expect("it was just set");
            release.outbox.send(totals, backend, &snapshot.tunnels, good_until);
            release.links.drain(..).for_each(|(_, meter, _)| meter.backlog.sent());
            self.spare.lock().push(release);
        });
        packets
    }
}
