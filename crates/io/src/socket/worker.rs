//! The forwarding threads. One sleeps on the sockets and the device, until the [`WorkerPool`] has it and others poll.
//!
//! Each source of packets belongs to one of the threads that are awake, and sources share no lock. A thread takes what
//! its own sources have through all the stages, and reads another's only when they have nothing.
//!
//! A send costs about as much for many small packets as for one. So what a thread reads from several receive queues is
//! gathered into one batch, and those queues are left to fill until that is finished. Nothing waits for a timer.
//!
//! A full read takes a place in its source's [`ReorderBuffer`] instead, and frees the source at once. So even one flow's
//! packets are opened and sealed on several cores, and leave in order. So does every read from the host, in a part for each
//! thread. The device has one queue: `journal/a-thread-for-each-queue.md` says why.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::Context;
use neap_core::{Span, Time};
use neap_plane::reorder::{Contents, Flows, ReorderBuffer, Ticket};
use neap_plane::{DeviceTimes, Forwarder, Plane, UnderWay, Unsent, bump};
use neap_relay::Relay;
use neap_sys as sys;
use neap_sys::udp::{QUEUES, queue_of};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::device::{Device, Reader};
use super::migration::Migration;
use super::output::Output;
use super::pool::{Work, WorkerPool};
use super::ready::{self, Sleeper, Sources};
use super::real_time::RealTime;
use super::receive::{BULK_BYTES, Buffers, Read, ReadState};
use super::sockets::{HOST, Queue, SOURCES, Sockets};
use super::timer::Timer;

/// A read from the host is dealt into parts of about this many frames at the least.
const LEAST_PART: usize = 8;
/// A wait for packets that ends sooner than this has found some that were there already.
const LEAST_SLEEP: Span = Span(100);

#[derive(Default)]
struct Batch {
    packets: neap_plane::Batch,
    /// The receive queues that it was read from. All that arrived in each before this time is in it, or in an earlier one.
    /// The second time is that of the last message that was read.
    read_until: Vec<(usize, Time, Time)>,
}

/// Each has cache lines of its own.
#[derive(Default)]
#[repr(align(64))]
struct Source {
    state: Mutex<ReadState>,
    /// A receive queue is all one flow here. A neighbour's packets may be sealed, and its hellos count those before them.
    under_way: ReorderBuffer<Box<Batch>>,
}

/// It is written in every turn, so it has a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
struct DeviceClock {
    times: Mutex<DeviceTimes>,
    /// When the first thread last looked at the device, or was woken from a sleep on it.
    watched: AtomicU64,
}

struct Shared {
    plane: Arc<Plane>,
    device: Device,
    device_clock: DeviceClock,
    sockets: Arc<Sockets>,
    relay: Arc<Relay>,
    timer: Timer,
    sources: [Source; SOURCES],
    /// Batches that a thread finished for others.
    #[expect(clippy::vec_box, reason = "they are large, and move often")]
    spare: Mutex<Vec<Box<Batch>>>,
    pool: WorkerPool,
}

/// Forwards on this thread, and on others under load. Returns only if forwarding cannot go on.
pub fn run(
    plane: Arc<Plane>,
    sockets: Arc<Sockets>,
    relay: Arc<Relay>,
    device: Device,
    unsent: Option<Unsent>,
    busy_poll: bool,
) -> anyhow::Result<()> {
    super::ways::spawn(plane.clone(), sockets.clone(), relay.clone())?;
    let shared = Arc::new(Shared {
        plane,
        device,
        device_clock: DeviceClock::default(),
        sockets,
        relay,
        timer: Timer::new()?,
        sources: std::array::from_fn(|_| Source::default()),
        spare: Mutex::default(),
        pool: WorkerPool::new(thread::available_parallelism().map_or(1, usize::from))
            .with_busy_poll(busy_poll),
    });
    let Shared { plane, device, sockets, timer, pool, .. } = &*shared;
    let (mut worker, mut sleeper) = (Worker::new(&shared, 0), Sleeper::new(sockets, device.as_fd(), timer)?);
    if let Some(mut unsent) = unsent {
        unsent.frames.extend(device.empty());
        worker.forwarder.take_over(plane, unsent);
        // Waiting packets leave in the order of their dates, so the next read must be dated after these.
        let now = sys::now();
        shared.device_clock.times.lock().read(now, now, true);
    }
    loop {
        let turn = if pool.polls(0) {
            sleeper.stay_awake()?;
            worker.poll()
        } else {
            worker.turn(sys::now(), sleeper.sleep(shared.plane.due())?, true).map(drop)
        };
        turn.context("the TUN device was deleted")?;
    }
}

fn spawn(shared: &Arc<Shared>, rank: usize) -> bool {
    let shared = shared.clone();
    let help = move || {
        let mut worker = Worker::new(&shared, rank);
        let park = || {
            shared.timer.ring_by(shared.plane.due());
            shared.pool.park(rank)
        };
        while shared.pool.polls(rank) || park() {
            // The first thread meets any error too, and reports it.
            let _ = worker.poll();
        }
    };
    thread::Builder::new().name("forward+".into()).spawn(help).is_ok()
}

/// A batch that is being filled from several receive queues.
struct Gathering<'a> {
    batch: Box<Batch>,
    began: Time,
    packets: usize,
    /// One of the reads has left something behind.
    is_full: bool,
    _under_way: UnderWay<'a>,
}

struct Worker<'a> {
    shared: &'a Arc<Shared>,
    rank: usize,
    buffers: Buffers,
    reader: Reader,
    /// The batch that this thread finished last, which is in its cache.
    batch: Option<Box<Batch>>,
    gathering: Option<Gathering<'a>>,
    /// The locks of the queues that it has read for that.
    held: Vec<MutexGuard<'a, ReadState>>,
    /// The packets of this turn, or `None` while it has found nothing to do.
    handled: Option<usize>,
    /// When this turn began, and the sleep before it, if there was one.
    woken: Time,
    fell_asleep: Option<Time>,
    /// How much of that sleep was a stall, to judge by the times of the tunnels' datagrams.
    overslept: Span,
    forwarder: Forwarder<Output<'a>>,
    migration: Migration,
    real_time: RealTime,
}

impl<'a> Worker<'a> {
    fn new(shared: &'a Arc<Shared>, rank: usize) -> Self {
        Self {
            shared,
            rank,
            buffers: Buffers::default(),
            reader: Reader::new(),
            batch: None,
            gathering: None,
            held: Vec::new(),
            handled: None,
            woken: sys::now(),
            fell_asleep: None,
            overslept: Span::ZERO,
            forwarder: Forwarder::new(&shared.plane, Output::new(&shared.sockets, &shared.device)),
            migration: Migration::new(sys::now()),
            real_time: RealTime::new(sys::now(), rank == 0),
        }
    }

    fn poll(&mut self) -> io::Result<()> {
        let Shared { sockets, device, .. } = &**self.shared;
        let handled = self.turn(sys::now(), ready::now(sockets, device.as_fd()), false)?;
        if handled.is_none() {
            // Any program that wants this core has more use for it.
            thread::yield_now();
        }
        Ok(())
    }

    /// Reads the sources that were ready when they were `asked`, and counts the packets if there was any work. Only the
    /// first thread `waits` for a source, when none polls.
    fn turn(&mut self, asked: Time, ready: Sources, waits: bool) -> io::Result<Option<usize>> {
        let Shared { plane, pool, .. } = &**self.shared;
        let woken = sys::now();
        self.fell_asleep = (waits && woken - asked >= LEAST_SLEEP).then_some(asked);
        self.overslept = Span::ZERO;
        let last_turn = std::mem::replace(&mut self.woken, woken);
        if self.rank == 0 {
            self.shared.device_clock.watched.store(self.fell_asleep.map_or(last_turn, |_| woken).0, Relaxed);
        }
        if let Some(packets) = self.forwarder.serve_waiting(plane, woken) {
            self.record(woken, packets, false);
        }
        let (rank, threads, mut has_read) = (self.rank, pool.threads(), false);
        let is_own = |&source: &usize| owner(source, threads) == rank;
        for source in ready.filter(is_own) {
            has_read |= self.read(source, waits, woken)?;
        }
        for source in ready.filter(|source| !is_own(source)) {
            has_read = has_read || self.read(source, waits, woken)?;
        }
        self.finish_gathering();
        let (now, handled) = (self.serve_pacer(), self.handled.take());
        pool.review(now, |rank| {
            self.real_time.give_up();
            spawn(self.shared, rank)
        });
        if pool.polls(self.rank) || plane.is_late() {
            self.real_time.give_up()
        } else {
            self.real_time.review(now)
        }
        self.migration.review(now, handled.unwrap_or(0));
        Ok(handled)
    }

    /// Sends all that the pacer has due, and gives the time.
    fn serve_pacer(&mut self) -> Time {
        loop {
            let began = sys::now();
            let Some(packets) = self.forwarder.serve_pacer(&self.shared.plane, began) else { return began };
            self.record(began, packets, true);
        }
    }

    fn record(&mut self, began: Time, packets: usize, is_full: bool) {
        *self.handled.get_or_insert(0) += packets;
        let work = Work { took: sys::now() - began, packets, is_full };
        self.shared.pool.record(self.rank, work, self.migration.has_core());
    }

    /// Locks a source for reading, unless that is better left to others.
    fn claim(&mut self, source: usize, waits: bool) -> Option<MutexGuard<'a, ReadState>> {
        // What has been read goes before what has not, so an overload is shed where that costs nothing.
        if self.gathering.is_none() {
            self.serve_pacer();
        }
        let Source { state, under_way } = &self.shared.sources[source];
        match state.try_lock().filter(|_| under_way.invites(Flows::ANY)) {
            None if waits => {
                // Whoever has the source may be waiting for our batch.
                self.finish_gathering();
                Some(state.lock())
            }
            state => state,
        }
    }

    /// Says whether it has read the source.
    fn read(&mut self, source: usize, waits: bool, woken: Time) -> io::Result<bool> {
        let Shared { plane, sockets, .. } = &**self.shared;
        let Some(mut state) = self.claim(source, waits) else { return Ok(false) };
        if source == HOST {
            return self.read_host(state);
        }
        let read = state.read(plane, sockets, Queue(source), &mut self.buffers, woken);
        if let Some(fell_asleep) = self.fell_asleep {
            // A stall begins some time before the first datagram that it holds up.
            let stall = (woken - plane.waits.stalled_since(woken)) * 2;
            self.overslept = self.overslept.max(stall.min(woken - fell_asleep));
        }
        self.take(source, state, &read);
        Ok(true)
    }

    /// Call this before the source is free again, so that batches take their snapshots in the order of reading.
    fn begin_batch(&mut self, now: Time) -> Box<Batch> {
        let mut batch = self.batch.take().or_else(|| self.shared.spare.lock().pop()).unwrap_or_default();
        batch.packets.begin(&self.shared.plane);
        batch.packets.set_busy(self.shared.pool.is_busy(now));
        batch
    }

    fn finish(&mut self, mut batch: Box<Batch>) {
        let Shared { plane, sockets, relay, spare, .. } = &**self.shared;
        let Batch { packets, read_until } = &mut *batch;
        if packets.has_control_packets() {
            // A link's earlier ones may be in the kernel's ring.
            relay.try_post_control_packets();
        }
        packets.count(plane);
        read_until.iter().for_each(|&(source, until, _)| sockets.progress(source).end(until));
        packets.finish(plane, &mut self.forwarder.backend);
        packets.heard.report(|(socket, number), is_for_order| {
            let queue = usize::from(socket) * QUEUES + queue_of(number);
            let &(_, until, latest) = read_until.iter().rfind(|&&(source, ..)| source == queue)?;
            // A datagram that had passed the kernel's relay may have been just short of the queue as that was found empty.
            Some(if is_for_order && !sockets.is_idle(Queue(queue)) { latest } else { until })
        });
        read_until.clear();
        if let Some(older) = self.batch.replace(batch) {
            spare.lock().push(older);
        }
    }

    /// Has a batch finished in its turn, by this thread or another.
    fn hand_in(&mut self, source: usize, ticket: Ticket, mut batch: Box<Batch>) {
        let Shared { plane, sources, .. } = &**self.shared;
        self.forwarder.seal(plane, &mut batch.packets);
        sources[source].under_way.leave(ticket, batch, |batch| self.finish(batch));
    }

    fn finish_gathering(&mut self) {
        let Some(Gathering { mut batch, began, packets, is_full, _under_way }) = self.gathering.take() else {
            return;
        };
        self.forwarder.seal(&self.shared.plane, &mut batch.packets);
        self.finish(batch);
        self.held.clear();
        self.record(began, packets, is_full);
    }

    fn read_host(&mut self, state: MutexGuard<'_, ReadState>) -> io::Result<bool> {
        let Shared { plane, sockets, device, sources, pool, .. } = &**self.shared;
        self.finish_gathering();
        let (began, under_way) = (sys::now(), plane.under_way());
        if !under_way.reads_host() {
            // It may have been taken out already.
            let _ = sockets.epoll.delete(device);
            return Ok(false);
        }
        let emptied = match self.reader.read(device) {
            Err(error) if error.raw_os_error() == Some(libc::EBADFD) => return Err(error),
            result => result.inspect_err(|_| bump(&plane.totals.device_errors, 1)).unwrap_or(true),
        };
        self.shared.relay.note_host_packets(began);
        let noticed = Time(self.shared.device_clock.watched.load(Relaxed).saturating_sub(self.overslept.0));
        let came = self.shared.device_clock.times.lock().read(noticed, began, emptied);
        let is_full = !emptied || self.reader.bytes() >= BULK_BYTES;
        let (buffer, parts) =
            (&sources[HOST].under_way, (self.reader.count() / LEAST_PART).clamp(1, pool.threads()));
        let enter = |part| {
            let flows = self.reader.flows(part, parts)?;
            Some((part, buffer.enter(Contents { flows, weight: 0, is_full }), self.begin_batch(began)))
        };
        let (mut batches, mut packets) =
            ((0..parts).filter_map(enter).collect::<SmallVec<[_; Flows::GROUPS]>>(), 0);
        // While waiting packets leave, one that joined them late could be overtaken, so threads fill in turn.
        // They do with fragments too, as those of the next read need the word that their datagram's first one leaves.
        let turn = (self.reader.has_fragments() || plane.waiting.is_moving()).then_some(state);
        for (part, _, batch) in &mut batches {
            let times = DeviceTimes::spread(came.clone(), self.reader.count().div_ceil(parts));
            let frames = self.reader.grouped((*part, parts), times);
            packets += self.forwarder.take_frames(plane, &mut batch.packets, came.start, frames);
        }
        drop(turn);
        batches.into_iter().for_each(|(_, ticket, batch)| self.hand_in(HOST, ticket, batch));
        self.record(began, packets, is_full);
        Ok(true)
    }

    /// Forwards what has just been read from a socket.
    fn take(&mut self, source: usize, state: MutexGuard<'a, ReadState>, read: &Read) {
        let Shared { plane, sockets, sources, pool, .. } = &**self.shared;
        let buffer = &sources[source].under_way;
        if read.is_empty && buffer.is_empty() {
            return sockets.progress(source).end(read.until);
        }
        let fill = |this: &mut Self, batch: &mut Batch| {
            batch.read_until.push((source, read.until, read.latest));
            this.forwarder.take_datagrams(
                plane,
                &mut batch.packets,
                read.began,
                read.messages(&mut this.buffers),
            )
        };
        // Small packets must not wait while bulk is opened and sealed.
        let gathers = !read.is_bulk && (read.emptied || pool.threads() == 1) && buffer.is_empty();
        if !gathers || self.gathering.as_ref().is_some_and(|it| !it.batch.packets.is_current(plane)) {
            self.finish_gathering();
        }
        if gathers {
            let mut gathering = self.gathering.take().unwrap_or_else(|| Gathering {
                _under_way: plane.under_way(),
                batch: self.begin_batch(read.began),
                began: read.began,
                packets: 0,
                is_full: false,
            });
            gathering.packets += fill(self, &mut gathering.batch);
            gathering.is_full |= !read.emptied;
            self.gathering = Some(gathering);
            return self.held.push(state);
        }
        let (_under_way, is_full) = (plane.under_way(), read.is_bulk || !read.emptied);
        let ticket = buffer.enter(Contents { flows: Flows::ANY, weight: read.weight, is_full });
        let mut batch = self.begin_batch(read.began);
        let turn = plane.waiting.is_moving().then_some(state);
        let packets = fill(self, &mut batch);
        drop(turn);
        self.hand_in(source, ticket, batch);
        self.record(read.began, packets, is_full);
    }
}

/// The rank of the thread that a source belongs to, while so many are awake.
fn owner(source: usize, threads: usize) -> usize {
    if source == HOST { 0 } else { (Queue(source).index() + 1) % threads }
}
