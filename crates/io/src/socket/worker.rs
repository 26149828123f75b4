//! The forwarding threads. One sleeps on the sockets and the device, until the [`WorkerPool`] has it and others poll.
//!
//! Each reads a source under that source's lock, fills a batch at leisure, and hands it in to a [`ReorderBuffer`]. So even
//! one flow's packets are opened and sealed on several cores, and leave in order.
//!
//! A send costs about as much for many small packets as for one. So what is read from several receive queues goes into one
//! batch, and a queue with little in it is left to fill while that batch is under way. Nothing waits for a timer.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use neap_core::{OVERRUN_TOLD_FOR, Span, Time, Waited};
use neap_packet::path::PLAIN;
use neap_plane::reorder::{Contents, Flows, ReorderBuffer, Ticket};
use neap_plane::{Forwarder, Plane, UnderWay, Unsent, bump};
use neap_sys as sys;
use neap_sys::udp::{BATCH, QUEUES, Received, Receiver};
use neap_tunnel::CounterSpan;
use nix::errno::Errno;
use nix::sys::epoll::{EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::{Mutex, MutexGuard};

use super::device::{Device, Reader};
use super::migration::Migration;
use super::output::Output;
use super::pool::{Work, WorkerPool};
use super::shedding::{Backlogs, Spell};
use super::sockets::{Queue, SOCKETS, Sockets};
use super::timer::Timer;

/// Packets come from the sockets' queues, and from the host. Each source has its own order.
const HOST: usize = SOCKETS * QUEUES;
const SOURCES: usize = HOST + 1;
const _: () = assert!(HOST <= u64::BITS as usize, "each receive queue is a flow of its own");
/// A source's number is its token in `epoll`, and this is that of the pacer and of the waiting packets.
const ALARM: usize = SOURCES;
/// About how many datagrams to take from a socket at once. The kernel may have merged 64 into each message.
const BATCH_DATAGRAMS: usize = 64;
/// A read is full if it leaves something behind, or has this many bytes. These cost more to open and seal than to send.
const FULL_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Batch {
    packets: neap_plane::Batch,
    /// The receive queues that it was read from. All that arrived in each before this time is in it, or in an earlier one.
    read_until: Vec<(Queue, Time)>,
}

struct Shared {
    plane: Arc<Plane>,
    device: Device,
    sockets: Arc<Sockets>,
    timer: Timer,
    states: [Mutex<ReadState>; SOURCES],
    /// Here each receive queue is one flow. A neighbour's packets may be sealed, and its hellos count those before them.
    from_sockets: ReorderBuffer<Box<Batch>>,
    from_host: ReorderBuffer<Box<Batch>>,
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
    /// When it was last read.
    read_at: Time,
    /// The socket is refusing data.
    shedding: Option<Spell>,
    /// When it last did so.
    shed_at: Option<Time>,
    counter_span: CounterSpan,
}

/// Forwards on this thread, and on others under load. Returns only if forwarding cannot go on.
pub fn run(
    plane: Arc<Plane>,
    sockets: Arc<Sockets>,
    device: Device,
    unsent: Option<Unsent>,
) -> anyhow::Result<()> {
    let (timer, alarm) =
        (Timer::new()?, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, ALARM as u64));
    sockets.epoll.add(&device, EpollEvent::new(EpollFlags::EPOLLIN, HOST as u64))?;
    sockets.epoll.add(&timer, alarm)?;
    sockets.epoll.add(&sockets.alarm, alarm)?;
    let pool = WorkerPool::new(thread::available_parallelism().map_or(1, usize::from));
    let shared = Arc::new(Shared {
        plane,
        device,
        sockets,
        timer,
        states: std::array::from_fn(|_| Mutex::default()),
        from_sockets: ReorderBuffer::default(),
        from_host: ReorderBuffer::default(),
        spare: Mutex::default(),
        backlogs: Default::default(),
        pool,
    });
    let mut worker = Worker::new(&shared);
    if let Some(mut unsent) = unsent {
        unsent.frames.extend(shared.device.empty());
        worker.forwarder.take_over(&shared.plane, unsent);
    }
    loop {
        worker.turn(!shared.pool.polls(0)).context("the TUN device was deleted")?;
    }
}

fn spawn(shared: &Arc<Shared>, rank: usize) -> bool {
    let shared = shared.clone();
    let help = move || {
        let mut worker = Worker::new(&shared);
        let park = || {
            shared.timer.ring_by(shared.plane.due());
            shared.pool.park(rank)
        };
        while shared.pool.polls(rank) || park() {
            // The first thread meets any error too, and reports it.
            let _ = worker.turn(false);
        }
    };
    thread::Builder::new().name("forward+".into()).spawn(help).is_ok()
}

/// A batch that is being filled.
struct Open<'a> {
    buffer: &'a ReorderBuffer<Box<Batch>>,
    ticket: Ticket,
    batch: Box<Batch>,
    began: Time,
    packets: usize,
    _under_way: UnderWay<'a>,
}

struct Worker<'a> {
    shared: &'a Arc<Shared>,
    receiver: Receiver,
    reader: Reader,
    /// The batch that this thread finished last, which is in its cache.
    batch: Option<Box<Batch>>,
    open: Option<Open<'a>>,
    /// The packets of this turn, or `None` while it has found nothing to do.
    handled: Option<usize>,
    forwarder: Forwarder<Output<'a>>,
    migration: Migration,
}

impl<'a> Worker<'a> {
    fn new(shared: &'a Arc<Shared>) -> Self {
        let (receiver, reader) = (Receiver::default(), Reader::new());
        Self {
            shared,
            receiver,
            reader,
            batch: None,
            open: None,
            handled: None,
            forwarder: Forwarder::new(&shared.plane, Output::new(&shared.sockets, &shared.device)),
            migration: Migration::new(sys::now()),
        }
    }

    /// Reads each source that is ready. Only the first thread `waits`, when none polls.
    fn turn(&mut self, waits: bool) -> io::Result<()> {
        let Shared { plane, sockets, timer, pool, .. } = &**self.shared;
        let mut events = [EpollEvent::empty(); SOURCES + 2];
        let sleeps = waits && plane.due() > sys::now();
        if sleeps {
            timer.ring_by(plane.due());
        }
        let timeout = if sleeps { EpollTimeout::NONE } else { EpollTimeout::ZERO };
        let ready = match sockets.epoll.wait(&mut events, timeout) {
            Err(Errno::EINTR) => 0,
            ready => ready?,
        };
        let woken = sys::now();
        if let Some(packets) = self.forwarder.serve_waiting(plane, woken) {
            self.record(woken, packets, false);
        }
        for source in events[..ready].iter().map(|event| event.data() as usize).filter(|&it| it != ALARM) {
            // What has been read goes before what has not, so an overload is shed where that costs nothing.
            if self.open.is_none() {
                self.serve_pacer();
            }
            match self.claim(source, waits) {
                Some(state) if source == HOST => self.read_host(state)?,
                Some(state) => self.read_socket(Queue(source), state, woken),
                None => {}
            }
        }
        self.hand_in(false);
        let (now, handled) = (self.serve_pacer(), self.handled.take());
        pool.review(now, |rank| spawn(self.shared, rank));
        self.migration.review(now, handled.unwrap_or(0));
        if !sleeps && handled.is_none() {
            // Any program that wants this core has more use for it.
            thread::yield_now();
        }
        Ok(())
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
        self.shared
            .pool
            .record(Work { took: sys::now() - began, packets, is_full }, self.migration.has_core());
    }

    /// Locks a source if it is to be read now.
    fn claim(&mut self, source: usize, waits: bool) -> Option<MutexGuard<'a, ReadState>> {
        let Shared { states, from_sockets, from_host, .. } = &**self.shared;
        let (buffer, flows) = match source {
            HOST => (from_host, Flows::ANY),
            _ => (from_sockets, Flows::one(source as u64)),
        };
        let state = states[source].try_lock().filter(|_| buffer.invites(flows));
        if state.is_some() || !waits {
            return state;
        }
        // Whoever has the source may be waiting for the open batch.
        self.hand_in(false);
        Some(states[source].lock())
    }

    /// Opens a batch, with a place in the buffer for what was just read. Only then may others read the source.
    fn begin(
        &mut self,
        began: Time,
        under_way: UnderWay<'a>,
        buffer: &'a ReorderBuffer<Box<Batch>>,
        ticket: Ticket,
    ) {
        let used = self.batch.take().or_else(|| self.shared.spare.lock().pop());
        let mut batch = used.unwrap_or_default();
        batch.packets.begin(&self.shared.plane);
        self.open = Some(Open { buffer, ticket, batch, began, packets: 0, _under_way: under_way });
    }

    /// Hands in the open batch, if there is one.
    fn hand_in(&mut self, is_full: bool) {
        let Shared { plane, sockets, spare, .. } = &**self.shared;
        let Some(Open { buffer, ticket, mut batch, began, packets, _under_way }) = self.open.take() else {
            return;
        };
        self.forwarder.seal(plane, &mut batch.packets);
        buffer.leave(ticket, batch, |mut batch| {
            batch.packets.count(plane);
            batch.read_until.drain(..).for_each(|(queue, until)| sockets.progress(queue).end(until));
            batch.packets.finish(plane, &mut self.forwarder.backend);
            if let Some(older) = self.batch.replace(batch) {
                spare.lock().push(older);
            }
        });
        self.record(began, packets, is_full);
    }

    fn read_host(&mut self, state: MutexGuard<'_, ReadState>) -> io::Result<()> {
        let Shared { plane, sockets, device, from_host, .. } = &**self.shared;
        self.hand_in(false);
        let (began, reads) = (sys::now(), plane.under_way());
        if !reads.reads_host() {
            // It may have been taken out already.
            let _ = sockets.epoll.delete(device);
        }
        let emptied = match if reads.reads_host() { self.reader.read(device) } else { Ok(true) } {
            Err(error) if error.raw_os_error() == Some(libc::EBADFD) => return Err(error),
            result => result.inspect_err(|_| bump(&plane.totals.device_errors, 1)).unwrap_or(true),
        };
        let is_full = !emptied || self.reader.bytes() >= FULL_BYTES;
        let ticket =
            from_host.enter(Contents { flows: self.reader.flow_hashes().collect(), weight: 0, is_full });
        self.begin(began, reads, from_host, ticket);
        // While waiting packets leave, one that joined them late could be overtaken, so threads fill in turn.
        // They do with fragments too, as those of the next read need the word that their datagram's first one leaves.
        let has_fragments = self.reader.flow_hashes().any(|it| it.is_none());
        let turn = (has_fragments || plane.waiting.is_moving()).then_some(state);

        let open = self.open.as_mut().expect("it has just begun");
        open.packets =
            self.forwarder.take_frames(plane, &mut open.batch.packets, began, self.reader.take_frames());
        drop(turn);
        self.hand_in(is_full);
        Ok(())
    }

    fn read_socket(&mut self, source: Queue, mut state: MutexGuard<'_, ReadState>, woken: Time) {
        let Shared { plane, sockets, from_sockets, backlogs, pool, .. } = &**self.shared;
        let (number, queue) = (source.socket(), source.index());
        let socket = sockets.get(number);
        let socket = socket.as_ref().expect("it is ready");
        sockets.progress(source).begin();
        let (before, read_size) = (sys::now(), state.read_size.max(1));
        let emptied = self.receiver.receive(socket, number, queue, read_size);
        let clocks = Clocks::read(sys::unix_time, sys::now, state.empty_at);
        let (mut most_datagrams, mut longest, mut bytes) = (1, 0, 0);
        for message in self.receiver.messages() {
            (longest, bytes) = (longest.max(message.bytes.len()), bytes + message.bytes.len());
            most_datagrams = most_datagrams.max(message.datagrams().len());
        }
        state.read_size = (BATCH_DATAGRAMS / most_datagrams).min(2 * read_size).min(BATCH);
        let resumed = *state.resumed_at.get_or_insert(woken);
        let backlogs = &backlogs[usize::from(number)];
        if emptied {
            backlogs.emptied(queue);
            (state.empty_at, state.resumed_at) = (before, None);
        }
        let last = (!emptied).then(|| self.receiver.messages().last()).flatten();
        let shed = last.and_then(|last| {
            let (backlog, lag) = (socket.backlog(queue), before - clocks.arrival(last.stamp).max(resumed));
            backlogs.is_behind(queue, backlog, lag, state.shedding.is_some()).then(|| match state.shedding {
                Some(spell) => spell.go_on(before, backlog),
                None => Spell::begin(before, backlog, longest),
            })
        });
        if shed.or(state.shedding).is_some() {
            state.shed_at = Some(before);
        }
        if let Some(at) = state.shed_at.filter(|&at| before < at + OVERRUN_TOLD_FOR) {
            plane.note_overrun(at, self.receiver.messages().map(|message| clocks.stamped(message)));
        }
        let [spared, spared_before] = [shed, state.shedding].map(|spell| spell.map(|it| it.spared));
        if spared != spared_before && socket.refuse(queue, spared).is_ok() {
            state.shedding = shed;
        }
        let weight = match number {
            PLAIN => 0,
            _ => state.counter_span.measure(self.receiver.messages().flat_map(Received::datagrams)),
        };
        let oldest = self.receiver.messages().next().map_or(clocks.now, |first| clocks.arrival(first.stamp));
        let stalls =
            plane.waits.stall(std::mem::replace(&mut state.read_at, clocks.now).max(oldest), clocks.now);
        let mut waited = Waited { stalls, overruns: state.shedding.is_some().into(), ..Waited::default() };
        let is_bulk = bytes >= FULL_BYTES;
        let contents = Contents { flows: Flows::one(source.0 as u64), weight, is_full: is_bulk || !emptied };
        // Small packets must not wait while bulk is opened and sealed.
        let joins = |open: &Open<'_>| {
            !is_bulk && open.batch.packets.is_current(plane) && open.buffer.widen(open.ticket, contents)
        };
        if !self.open.as_ref().is_some_and(joins) {
            self.hand_in(false);
            let under_way = plane.under_way();
            self.begin(before, under_way, from_sockets, from_sockets.enter(contents));
        }
        let turn = plane.waiting.is_moving().then_some(state);

        let (open, mut latest) = (self.open.as_mut().expect("it has joined or begun one"), Time(0));
        let messages = self.receiver.messages().map(|message| clocks.stamped(message)).inspect(|message| {
            latest = message.at;
            waited.packets += 1;
            waited.micros += (resumed - latest).0;
        });
        open.packets += self.forwarder.take_datagrams(plane, &mut open.batch.packets, before, messages);
        drop(turn);
        plane.waits.add(waited);
        if let Some(first) = self.receiver.messages().next() {
            plane.waits.note_longest(before - clocks.arrival(first.stamp));
        }
        open.batch.read_until.push((source, if emptied { before } else { latest }));
        // Each thread leaves the others their share of the queues.
        if contents.is_full || open.batch.read_until.len() * pool.threads() >= QUEUES {
            self.hand_in(contents.is_full);
        }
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

    fn stamped<'a>(
        &self,
        Received { path, tos, stamp, stride, bytes }: Received<'a>,
    ) -> neap_plane::Received<'a> {
        neap_plane::Received { path, tos, at: self.arrival(stamp), stride, bytes }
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
