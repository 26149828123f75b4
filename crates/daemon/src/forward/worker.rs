//! The forwarding threads. One sleeps on the sockets and the device, and calls helpers when batches come full.
//!
//! Each takes a batch from a source under that source's lock, fills it at leisure, and hands it in to the
//! source's [`Line`]. So even one flow's packets are opened and sealed on several cores, and leave in order.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use neap_core::{Span, Time};
use neap_packet::Switch;
use nix::errno::Errno;
use nix::sys::epoll::{EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::{Mutex, MutexGuard};

use super::batch::Batch;
use super::crew::Crew;
use super::device::Reader;
use super::line::Line;
use super::pacer::Pacer;
use super::{Device, Plane, Source, bump};
use crate::sys;
use crate::sys::udp::{BATCH, Data, Receiver, SLOT, Socket};

const SOURCES: [Source; 3] = [Source::Plain, Source::Sealed, Source::Host];
const PACER: u64 = SOURCES.len() as u64;
/// About how many datagrams to take from a socket at once. The kernel may have merged 64 into each message.
const BATCH_DATAGRAMS: usize = 96;
/// Helpers are called once full batches have outnumbered the others by this many, and not for one burst.
const HOT: u8 = 4;
/// How long a helper looks for more work before it sleeps: about what waking it costs.
const LINGER: Span = Span(30);

struct Shared {
    plane: Arc<Plane>,
    device: Device,
    pacer: Pacer,
    intakes: [Mutex<Intake>; 3],
    lines: [Line<Batch>; 3],
    crew: Crew,
}

/// The state of reading one source.
#[derive(Default)]
struct Intake {
    heat: u8,
    /// Messages to ask the socket for.
    appetite: usize,
    /// When the socket was last seen empty. Nothing in it is older.
    empty_at: Time,
    /// The socket is letting in only control packets.
    shedding: bool,
}

/// Forwards on this thread, and on others under load. Returns only if forwarding cannot go on.
pub fn run(plane: Arc<Plane>, device: Device) -> anyhow::Result<()> {
    let pacer = Pacer::new()?;
    plane.epoll.add(&device, EpollEvent::new(EpollFlags::EPOLLIN, Source::Host as u64))?;
    plane.epoll.add(&pacer, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, PACER))?;
    let lines = SOURCES.map(|_| Line::new());
    let shared = Shared { plane, device, pacer, intakes: Default::default(), lines, crew: Crew::default() };
    let shared = Arc::new(shared);
    let mut worker = Worker::new(&shared);
    loop {
        worker.turn(true).context("the TUN device was deleted")?;
    }
}

fn help(shared: &Arc<Shared>) {
    let mut worker = Worker::new(shared);
    while shared.crew.rest() {
        let mut worked = sys::now();
        while sys::now() - worked < LINGER {
            // The first thread meets any error too, and reports it.
            if worker.turn(false).unwrap_or(false) {
                worked = sys::now();
            }
        }
    }
}

struct Worker<'a> {
    shared: &'a Arc<Shared>,
    receiver: Receiver,
    reader: Reader,
    opened: Vec<u8>,
    switch: Switch,
}

impl<'a> Worker<'a> {
    fn new(shared: &'a Arc<Shared>) -> Self {
        let (receiver, reader) = (Receiver::new(), Reader::new());
        Self { shared, receiver, reader, opened: vec![0; SLOT], switch: Switch::default() }
    }

    /// Takes a batch from each source that is ready, and says whether there was one. Only the first thread waits.
    fn turn(&mut self, waits: bool) -> io::Result<bool> {
        let Shared { plane, pacer, intakes, lines, .. } = &**self.shared;
        let mut events = [EpollEvent::empty(); SOURCES.len() + 1];
        let ready = match plane
            .epoll
            .wait(&mut events, if waits { EpollTimeout::NONE } else { EpollTimeout::ZERO })
        {
            Err(Errno::EINTR) => 0,
            ready => ready?,
        };
        let mut worked = false;
        for event in &events[..ready] {
            let Some(&source) = SOURCES.get(event.data() as usize) else {
                pacer.serve(plane, |_| {});
                continue;
            };
            let (intake, line) = (&intakes[source as usize], &lines[source as usize]);
            let intake =
                if waits { Some(intake.lock()) } else { intake.try_lock().filter(|_| line.has_room()) };
            if let Some(intake) = intake {
                self.serve(source, intake)?;
                worked = true;
            }
        }
        Ok(worked)
    }

    fn serve(&mut self, source: Source, intake: MutexGuard<'_, Intake>) -> io::Result<()> {
        let Shared { plane, device, pacer, lines, .. } = &**self.shared;
        let (ticket, used) = lines[source as usize].enter();
        let mut batch = used.unwrap_or_else(|| Batch::new(device).into());
        let mut result = Ok(());
        match source {
            Source::Plain => self.read_socket(source, &plane.socket, intake, &mut batch),
            Source::Sealed => {
                self.read_socket(source, plane.sealed().expect("it is ready"), intake, &mut batch)
            }
            Source::Host => result = self.read_host(intake, &mut batch),
        }
        let counted = |until| plane.progress.get(source as usize).into_iter().for_each(|it| it.end(until));
        lines[source as usize].leave(ticket, batch, |batch| batch.finish(plane, device, pacer, counted));
        result
    }

    /// Lets others read the source, and calls one if it has more than this thread can do.
    fn release(&self, source: Source, mut intake: MutexGuard<'_, Intake>, full: bool) {
        intake.heat = if full { (intake.heat + 1).min(8 * HOT) } else { intake.heat.saturating_sub(1) };
        let wanted = full && intake.heat >= HOT;
        drop(intake);
        if wanted && self.shared.lines[source as usize].has_room() {
            self.shared.crew.call(|| {
                let shared = self.shared.clone();
                thread::Builder::new().name("forward+".into()).spawn(move || help(&shared)).is_ok()
            });
        }
    }

    fn read_host(&mut self, intake: MutexGuard<'_, Intake>, batch: &mut Batch) -> io::Result<()> {
        let Shared { plane, device, .. } = &**self.shared;
        let read = self.reader.read(device);
        self.release(Source::Host, intake, matches!(read, Ok(true)));
        batch.fill(plane, |filler| self.reader.take_frames(|frame| filler.take_frame(frame)));
        match read {
            Err(error) if error.raw_os_error() == Some(libc::EBADFD) => return Err(error),
            Err(_) => bump(&plane.totals.device_errors, 1),
            Ok(_) => {}
        }
        Ok(())
    }

    fn read_socket(
        &mut self,
        source: Source,
        socket: &Socket,
        mut intake: MutexGuard<'_, Intake>,
        batch: &mut Batch,
    ) {
        let plane = &self.shared.plane;
        plane.progress[source as usize].begin();
        let (before, appetite) = (sys::now(), intake.appetite.max(2));
        let emptied = self.receiver.receive(socket, appetite) < appetite;
        let clocks = Clocks::read(sys::unix_time, sys::now, intake.empty_at);
        let datagrams =
            self.receiver.messages().map(|message| message.bytes.len().div_ceil(message.stride.max(1)));
        intake.appetite = (BATCH_DATAGRAMS / datagrams.fold(1, usize::max)).min(2 * appetite).min(BATCH);
        if emptied {
            intake.empty_at = before;
        }
        if !emptied || intake.shedding {
            intake.shed_if_behind(socket, if source == Source::Plain { Data::Plain } else { Data::Sealed });
        }
        self.release(source, intake, !emptied);

        let mut latest = Time(0);
        batch.fill(plane, |filler| {
            for message in self.receiver.messages() {
                latest = clocks.arrival(message.stamp);
                match source {
                    Source::Plain => filler.take_plain(message, latest, &mut self.switch),
                    _ => filler.take_sealed(message, latest, &mut self.switch, &mut self.opened),
                }
            }
        });
        batch.read_until = if emptied { before } else { latest };
    }
}

impl Intake {
    /// A full socket drops hellos with the rest, and a quiet neighbour would then seem dead. So well before
    /// that the kernel is told to drop data, which costs us nothing, until most of the backlog is gone.
    fn shed_if_behind(&mut self, socket: &Socket, data: Data) {
        let backlog = socket.backlog();
        let shed = backlog.bytes > backlog.limit / if self.shedding { 8 } else { 2 };
        if shed != self.shedding && socket.refuse(shed.then_some(data)).is_ok() {
            self.shedding = shed;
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
