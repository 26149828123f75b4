//! The forwarding threads. One sleeps on the sockets and the device, until the [`WorkerPool`] has it and others poll.
//!
//! Each takes a batch from a source under that source's lock, fills it at leisure, and hands it in to the
//! source's [`ReorderBuffer`]. So even one flow's packets are opened and sealed on several cores, and leave in order.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use neap_core::{Span, Time, Waited};
use neap_packet::Switch;
use nix::errno::Errno;
use nix::sys::epoll::{EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::{Mutex, MutexGuard};

use super::batch::Batch;
use super::device::Reader;
use super::migration::Migration;
use super::pacer::Pacer;
use super::pool::WorkerPool;
use super::reorder::{Flows, ReorderBuffer, Ticket};
use super::shedding::Backlogs;
use super::sockets::SOCKETS;
use super::{Device, Plane, bump};
use crate::secure::CounterSpan;
use crate::sys;
use crate::sys::udp::{BATCH, PLAIN, QUEUES, Received, Receiver, SLOT};

/// Packets come from the sockets' queues, and from the host. Each source has its own order.
const HOST: usize = SOCKETS * QUEUES;
const SOURCES: usize = HOST + 1;
/// A source's number is its token in `epoll`, and this is the pacer's.
const PACER: usize = SOURCES;
/// About how many datagrams to take from a socket at once. The kernel may have merged 64 into each message.
const BATCH_DATAGRAMS: usize = 64;

struct Shared {
    plane: Arc<Plane>,
    device: Device,
    pacer: Pacer,
    states: [Mutex<ReadState>; SOURCES],
    reorder: [ReorderBuffer<Box<Batch>>; SOURCES],
    /// Batches that a thread finished for others.
    #[expect(clippy::vec_box, reason = "they are large, and move often")]
    spare: Mutex<Vec<Box<Batch>>>,
    backlogs: [Backlogs; SOCKETS],
    pool: WorkerPool,
}

/// The state of reading one source.
#[derive(Default)]
struct ReadState {
    /// Messages to ask the socket for.
    read_size: usize,
    /// When the socket was last seen empty. Nothing in it is older.
    empty_at: Time,
    /// The start of the turn that first read it since then, unless that is still to come. What waited any longer was behind other packets.
    resumed_at: Option<Time>,
    /// The socket is letting in only control packets.
    shedding: bool,
    counter_span: CounterSpan,
}

/// Forwards on this thread, and on others under load. Returns only if forwarding cannot go on.
pub fn run(plane: Arc<Plane>, device: Device) -> anyhow::Result<()> {
    let pacer = Pacer::new()?;
    plane.epoll.add(&device, EpollEvent::new(EpollFlags::EPOLLIN, HOST as u64))?;
    plane.epoll.add(&pacer, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, PACER as u64))?;
    let alarm = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, HOST as u64);
    plane.epoll.add(&plane.waiting.alarm, alarm)?;
    let reorder = std::array::from_fn(|_| ReorderBuffer::new());
    let pool = WorkerPool::new(thread::available_parallelism().map_or(1, usize::from));
    let shared = Arc::new(Shared {
        plane,
        device,
        pacer,
        states: std::array::from_fn(|_| Mutex::default()),
        reorder,
        spare: Mutex::default(),
        backlogs: Default::default(),
        pool,
    });
    let mut worker = Worker::new(&shared);
    loop {
        worker.turn(!shared.pool.polls(0)).context("the TUN device was deleted")?;
    }
}

fn spawn(shared: &Arc<Shared>, rank: usize) -> bool {
    let shared = shared.clone();
    let help = move || {
        let mut worker = Worker::new(&shared);
        let park = || {
            shared.pacer.set_timer();
            shared.pool.park(rank)
        };
        while shared.pool.polls(rank) || park() {
            // The first thread meets any error too, and reports it.
            let _ = worker.turn(false);
        }
    };
    thread::Builder::new().name("forward+".into()).spawn(help).is_ok()
}

/// A batch that is ready to be handed in.
struct Filled {
    ticket: Ticket,
    batch: Box<Batch>,
    packets: usize,
}

struct Worker<'a> {
    shared: &'a Arc<Shared>,
    receiver: Receiver,
    reader: Reader,
    opened: Vec<u8>,
    /// The batch that this thread finished last, which is in its cache.
    batch: Option<Box<Batch>>,
    switch: Switch,
    migration: Migration,
}

impl<'a> Worker<'a> {
    fn new(shared: &'a Arc<Shared>) -> Self {
        let (receiver, reader) = (Receiver::new(), Reader::new());
        Self {
            shared,
            receiver,
            reader,
            opened: vec![0; SLOT],
            batch: None,
            switch: Switch::new(shared.plane.traffic.clone()),
            migration: Migration::new(sys::now()),
        }
    }

    /// Takes a batch from each source that is ready. Only the first thread `waits`, when none polls.
    fn turn(&mut self, waits: bool) -> io::Result<()> {
        let Shared { plane, pacer, states, reorder, pool, .. } = &**self.shared;
        let mut events = [EpollEvent::empty(); SOURCES + 2];
        let sleeps = waits && !pacer.is_due(sys::now());
        if sleeps {
            pacer.set_timer();
        }
        let ready =
            match plane.epoll.wait(&mut events, if sleeps { EpollTimeout::NONE } else { EpollTimeout::ZERO })
            {
                Err(Errno::EINTR) => 0,
                ready => ready?,
            };
        let woken = sys::now();
        let (mut now, mut worked, mut handled, has_core) = (woken, false, 0, self.migration.has_core());
        let mut record = |now: &mut Time, packets| {
            let began = std::mem::replace(now, sys::now());
            pool.record(*now - began, packets, has_core);
            (worked, handled) = (true, handled + packets);
        };
        let mut sources = events[..ready].iter().map(|event| event.data() as usize).filter(|&it| it != PACER);
        loop {
            // What has been read goes before what has not, so an overload is shed where that costs nothing.
            while let Some(packets) = pacer.serve(now, plane) {
                record(&mut now, packets);
            }
            let Some(source) = sources.next() else { break };
            let (state, buffer) = (&states[source], &reorder[source]);
            let state =
                if waits { Some(state.lock()) } else { state.try_lock().filter(|_| buffer.has_room()) };
            if let Some(state) = state {
                record(&mut now, self.serve(source, state, woken)?);
            }
        }
        pool.review(now, |rank| spawn(self.shared, rank));
        self.migration.review(now, handled);
        if !sleeps && !worked {
            // Any program that wants this core has more use for it.
            thread::yield_now();
        }
        Ok(())
    }

    /// Says how many packets there were.
    fn serve(&mut self, source: usize, state: MutexGuard<'_, ReadState>, woken: Time) -> io::Result<usize> {
        let Shared { plane, device, pacer, reorder, spare, .. } = &**self.shared;
        let reads_host = plane.reads_host.read();
        let Filled { ticket, batch, packets } = match source {
            HOST => self.read_host(state, *reads_host)?,
            _ => self.read_socket(source, state, woken),
        };
        self.switch.flush();
        reorder[source].leave(ticket, batch, |mut batch, oldest| {
            let until = if oldest { batch.read_until } else { Time(0) };
            let counted = || {
                if source != HOST {
                    plane.sockets.progress((source / QUEUES) as u8, source % QUEUES).end(until);
                }
            };
            batch.finish(plane, device, pacer, counted);
            if let Some(older) = self.batch.replace(batch) {
                spare.lock().push(older);
            }
        });
        Ok(packets)
    }

    /// Takes a place in the buffer for what was just read, and only then lets others read the source.
    fn enter(
        &mut self,
        source: usize,
        state: MutexGuard<'_, ReadState>,
        flows: Flows,
        weight: u64,
    ) -> (Ticket, Box<Batch>) {
        let ticket = self.shared.reorder[source].enter(flows, weight);
        let used = self.batch.take().or_else(|| self.shared.spare.lock().pop());
        let mut batch = used.unwrap_or_else(|| Batch::new(&self.shared.device).into());
        batch.begin(&self.shared.plane);
        drop(state);
        (ticket, batch)
    }

    fn read_host(&mut self, state: MutexGuard<'_, ReadState>, reads: bool) -> io::Result<Filled> {
        let Shared { plane, device, .. } = &**self.shared;
        if !reads {
            // It may have been taken out already.
            let _ = plane.epoll.delete(device);
        }
        match if reads { self.reader.read(device) } else { Ok(()) } {
            Err(error) if error.raw_os_error() == Some(libc::EBADFD) => return Err(error),
            Err(_) => bump(&plane.totals.device_errors, 1),
            Ok(()) => {}
        }
        let flows = self.reader.flow_hashes().collect();
        let (ticket, mut batch) = self.enter(HOST, state, flows, 0);
        let packets = batch.fill(plane, |filler| {
            filler.take_waiting(&mut self.switch);
            self.reader.take_frames(|frame| filler.take_frame(frame, &mut self.switch))
        });
        Ok(Filled { ticket, batch, packets })
    }

    fn read_socket(&mut self, source: usize, mut state: MutexGuard<'_, ReadState>, woken: Time) -> Filled {
        let (plane, number, queue) = (&self.shared.plane, (source / QUEUES) as u8, source % QUEUES);
        let socket = plane.sockets.get(number);
        let socket = socket.as_ref().expect("it is ready");
        plane.sockets.progress(number, queue).begin();
        let (before, read_size) = (sys::now(), state.read_size.max(1));
        let emptied = self.receiver.receive(socket, number, queue, read_size);
        let clocks = Clocks::read(sys::unix_time, sys::now, state.empty_at);
        let longest = self.receiver.messages().map(|message| message.datagrams().len()).fold(1, usize::max);
        state.read_size = (BATCH_DATAGRAMS / longest).min(2 * read_size).min(BATCH);
        let resumed = *state.resumed_at.get_or_insert(woken);
        let backlogs = &self.shared.backlogs[usize::from(number)];
        if emptied {
            backlogs.emptied(queue);
            (state.empty_at, state.resumed_at) = (before, None);
        }
        let last = self.receiver.messages().last().filter(|_| !emptied);
        let shed = last.is_some_and(|last| {
            let lag = before - clocks.arrival(last.stamp).max(resumed);
            backlogs.is_behind(queue, socket.backlog(queue), lag, state.shedding)
        });
        if shed != state.shedding && socket.refuse(queue, shed).is_ok() {
            state.shedding = shed;
        }
        let weight = match number {
            PLAIN => 0,
            _ => state.counter_span.measure(self.receiver.messages().flat_map(Received::datagrams)),
        };
        // A neighbour's packets all stay in order: they may be sealed, and its hellos count those before them.
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let flows =
            self.receiver.messages().map(|message| Some(hasher.hash_one(message.path.remote))).collect();
        let mut waited = Waited { overruns: state.shedding.into(), ..Waited::default() };
        let (ticket, mut batch) = self.enter(source, state, flows, weight);

        let mut latest = Time(0);
        let packets = batch.fill(plane, |filler| {
            filler.take_waiting(&mut self.switch);
            for message in self.receiver.messages() {
                latest = clocks.arrival(message.stamp);
                waited.packets += 1;
                waited.micros += (resumed - latest).0;
                match number {
                    PLAIN => filler.take_plain(message, latest, &mut self.switch),
                    _ => filler.take_sealed(message, latest, &mut self.switch, &mut self.opened),
                }
            }
        });
        plane.waits.add(waited);
        batch.read_until = if emptied { before } else { latest };
        Filled { ticket, batch, packets }
    }
}

/// Both clocks, read together, to turn the kernel's wall-clock stamps into monotonic time.
struct Clocks {
    now: Time,
    wall: Duration,
    /// No datagram in hand was queued before this.
    earliest: Time,
}

impl Clocks {
    /// How long the kernel may hold a datagram between stamping it and queueing it.
    const IN_KERNEL: Span = Span::millis(100);

    /// The thread may lose its core between the two readings. In this order, that makes an arrival seem late, as a
    /// queue would. One that seemed early would shorten the least round trip, and with it the link's distance.
    fn read(wall: impl FnOnce() -> Duration, now: impl FnOnce() -> Time, earliest: Time) -> Self {
        let wall = wall();
        Self { now: now(), wall, earliest }
    }

    /// An impossible age means that the wall clock was set meanwhile, and the stamp is then of no use.
    fn arrival(&self, stamp: Option<Duration>) -> Time {
        let age =
            stamp.and_then(|stamp| self.wall.checked_sub(stamp)).map(|age| Span(age.as_micros() as u64));
        let age = age.filter(|&age| age <= self.now - self.earliest + Self::IN_KERNEL).unwrap_or_default();
        Time(self.now.0.saturating_sub(age.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_between_the_clocks_never_makes_an_arrival_early() {
        let micros = std::cell::Cell::new(5_000_000);
        let slowly = || micros.replace(micros.get() + 30_000);
        let clocks = Clocks::read(|| Duration::from_micros(slowly()), || Time(slowly()), Time(0));
        assert!(clocks.arrival(Some(Duration::from_micros(4_999_000))) >= Time(4_999_000));
    }

    #[test]
    fn stamps_become_monotonic_unless_the_wall_clock_jumped() {
        let wall = Duration::from_secs(1_800_000_000);
        let clocks = Clocks { now: Time(5_000_000), wall, earliest: Time(4_000_000) };
        assert_eq!(clocks.arrival(Some(wall - Duration::from_millis(700))), Time(4_300_000));
        assert_eq!(clocks.arrival(Some(wall - Duration::from_secs(3600))), clocks.now);
        assert_eq!(clocks.arrival(Some(wall + Duration::from_secs(3600))), clocks.now);
        assert_eq!(clocks.arrival(None), clocks.now);
    }
}
