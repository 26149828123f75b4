//! One read of a receive queue, with what the core must know of it: when each datagram came, how long it waited, and
//! whether the queue has dropped data.

use std::time::Duration;

use neap_core::{OVERRUN_TOLD_FOR, Span, Time, Waited};
use neap_packet::path::PLAIN;
use neap_plane::Plane;
use neap_sys as sys;
use neap_sys::udp::{BATCH, Received, Receiver};
use neap_tunnel::CounterSpan;

use super::shedding::Spell;
use super::sockets::{Queue, Sockets};

/// About how many datagrams and bytes to take from a socket at once. The kernel may have merged 64 into each message.
const BATCH_DATAGRAMS: usize = 128;
const BATCH_BYTES: usize = 64 << 10;
/// The most messages to ask of a queue that has had only a few.
const QUIET_READ: usize = 32;
/// A read of this many bytes, in messages of this length on average, costs more to open and seal than to send.
pub const BULK_BYTES: usize = 16 << 10;
const BULK_MESSAGE: usize = 1000;

/// The state of reading one receive queue.
#[derive(Default)]
pub struct ReadState {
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

/// Where one thread's last read lies.
#[derive(Default)]
pub struct Buffers {
    receiver: Receiver,
}

/// What a read has left in the [`Buffers`].
pub struct Read {
    pub began: Time,
    /// It has found nothing to forward.
    pub is_empty: bool,
    pub is_bulk: bool,
    pub emptied: bool,
    /// How far it moves a tunnel's counter on.
    pub weight: u64,
    /// All that arrived in the queue before this time is in this read, or in an earlier one.
    pub until: Time,
    /// When the last of its messages arrived.
    pub latest: Time,
    clocks: Clocks,
}

impl Read {
    pub fn messages<'a>(&self, buffers: &'a mut Buffers) -> impl Iterator<Item = neap_plane::Received<'a>> {
        buffers.receiver.messages().map(|message| self.clocks.stamped(message))
    }
}

impl ReadState {
    /// End the queue's [`Progress`](super::progress::Progress) once what was read has been counted.
    pub fn read(
        &mut self,
        plane: &Plane,
        sockets: &Sockets,
        source: Queue,
        Buffers { receiver }: &mut Buffers,
        woken: Time,
    ) -> Read {
        let (number, queue) = (source.socket(), source.index());
        let socket = sockets.get(number);
        let socket = socket.as_ref().expect("it is ready");
        sockets.progress(source.0).begin();
        let (before, read_size) = (sys::now(), self.read_size.max(1));
        let emptied = receiver.receive(socket, number, queue, read_size);
        let clocks = Clocks::read(sys::unix_time, sys::now, self.empty_at);
        let (mut most_datagrams, mut longest, mut bytes) = (1, 0, 0);
        let resumed = *self.resumed_at.get_or_insert(woken);
        let (mut waited, mut latest) = (Waited::default(), Time(0));
        for message in receiver.messages() {
            latest = clocks.arrival(message.stamp);
            waited.packets += 1;
            waited.micros += (resumed - latest).0;
            (longest, bytes) = (longest.max(message.bytes.len()), bytes + message.bytes.len());
            most_datagrams = most_datagrams.max(message.datagrams().len());
        }
        self.read_size = next_read_size(read_size, waited.packets as usize, most_datagrams, longest);
        let backlogs = sockets.backlogs(number);
        if emptied {
            backlogs.emptied(queue);
            (self.empty_at, self.resumed_at) = (before, None);
        }
        let shed = (!emptied).then(|| socket.backlog(queue)).and_then(|backlog| {
            let lag = before - latest.max(resumed);
            backlogs.is_behind(queue, backlog, lag, self.shedding.is_some()).then(|| match self.shedding {
                Some(spell) => spell.go_on(before, backlog),
                None => Spell::begin(before, backlog, longest),
            })
        });
        if shed.or(self.shedding).is_some() {
            self.shed_at = Some(before);
        }
        if let Some(at) = self.shed_at.filter(|&at| before < at + OVERRUN_TOLD_FOR) {
            plane.note_overrun(at, receiver.messages().map(|message| clocks.stamped(message)));
        }
        let [spared, spared_before] = [shed, self.shedding].map(|spell| spell.map(|it| it.spared));
        if spared != spared_before && socket.refuse(queue, spared).is_ok() {
            self.shedding = shed;
        }
        let weight = match number {
            PLAIN => 0,
            _ => self.counter_span.measure(receiver.messages().flat_map(Received::datagrams)),
        };
        let oldest = receiver.messages().next().map_or(clocks.now, |first| clocks.arrival(first.stamp));
        self.note_waits(
            plane,
            Waited { overruns: self.shedding.is_some().into(), ..waited },
            oldest,
            before,
            clocks.now,
        );
        let (is_bulk, until) = (is_bulk(bytes, waited), if emptied { before } else { latest });
        Read { began: before, is_empty: waited.packets == 0, is_bulk, emptied, weight, until, latest, clocks }
    }

    /// For a read that lasted from `began` until `ended`.
    fn note_waits(&mut self, plane: &Plane, waited: Waited, oldest: Time, began: Time, ended: Time) {
        let stalls = plane.waits.stall(std::mem::replace(&mut self.read_at, ended).max(oldest), ended);
        plane.waits.add(Waited { stalls, ..waited });
        plane.waits.note_longest(began - oldest);
        plane.waits.tail.add(ended, began - oldest, waited.packets);
    }
}

fn is_bulk(bytes: usize, Waited { packets, .. }: Waited) -> bool {
    bytes >= BULK_BYTES.max(BULK_MESSAGE * packets as usize)
}

/// How many messages to ask for, after a read that `asked` for so many and `got` so many.
///
/// Only a long read earns a longer one. A few hellos say nothing of a flood that may follow them, and a read of thousands
/// of its datagrams would leave the other queues to fill before they are told to shed.
fn next_read_size(asked: usize, got: usize, most_datagrams: usize, longest: usize) -> usize {
    let fits = (BATCH_DATAGRAMS / most_datagrams).min(BATCH_BYTES / longest.max(1)).min(BATCH);
    fits.min(2 * asked).min(QUIET_READ.max(2 * got))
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
    fn only_a_queue_with_many_single_datagrams_is_asked_for_many_messages() {
        let settled = |queued: usize, datagrams| {
            (0..20).fold(1, |asked, _| next_read_size(asked, queued.min(asked), datagrams, 100 * datagrams))
        };
        assert_eq!([settled(1, 1), settled(1000, 1), settled(1000, 64)], [QUIET_READ, BATCH, 2]);
        assert_eq!(next_read_size(BATCH, 0, 1, 0), QUIET_READ);
    }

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
