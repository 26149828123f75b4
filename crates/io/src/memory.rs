//! A back end for tests, in virtual time. It has no threads: the test sets its clock, hands it packets and steps it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, mem};

use neap_core::{LinkId, Span, Time, Waited};
use neap_packet::offload::{self, FRAME_HEADER};
use neap_packet::path::{PLAIN, Path};
use neap_plane::backend::ReceiveDrops;
use neap_plane::{
    Backend, Batch, Control, DeviceTimes, Dropped, Envelope, Forwarder, Mailbox, Plane, Received, Transmit,
    Unsent,
};
use neap_tunnel::{Handshake, VisitMessage};
use parking_lot::Mutex;

/// With this many datagrams unread, further data is dropped.
pub const RECEIVE_QUEUE: usize = 8192;
const BATCH: usize = 64;
const FIRST_FREE_PORT: u16 = 49152;

/// A datagram on the wire.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// As this node sees it: the remote end is the other node.
    pub path: Path,
    pub tos: u8,
    pub bytes: Vec<u8>,
}

impl Datagram {
    /// Tells data from control as the sockets' filter does, without opening it.
    fn is_data(&self) -> bool {
        match self.path.socket {
            PLAIN => self.bytes.first().is_some_and(|first| first & 0x80 != 0),
            _ => self.bytes.len().is_multiple_of(16),
        }
    }

    fn received(&mut self, at: Time) -> Received<'_> {
        Received { path: self.path, tos: self.tos, at, stride: self.bytes.len(), bytes: &mut self.bytes }
    }
}

#[derive(Default)]
struct Queues {
    now: Time,
    arrived: VecDeque<(Time, Datagram)>,
    /// Data that has arrived, and cannot be read until it is `data_lag` old.
    lagging: VecDeque<(Time, Datagram)>,
    data_lag: Option<Span>,
    from_host: VecDeque<Vec<u8>>,
    sent: Vec<Datagram>,
    delivered: Vec<Vec<u8>>,
    ports_chosen: u16,
    drops: u64,
    /// Data has been dropped since the last step.
    has_overrun: bool,
}

#[derive(Default)]
pub struct Memory {
    queues: Arc<Mutex<Queues>>,
    /// It is kept between steps, as a thread would keep it.
    forwarder: Mutex<Option<Forwarder<Output>>>,
}

impl Memory {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// The back end of the next daemon on this host. It has new sockets, and this one's clock and device.
    pub fn restart(&self) -> Arc<Self> {
        let mut old = self.queues.lock();
        let (from_host, delivered) = (mem::take(&mut old.from_host), mem::take(&mut old.delivered));
        let queues = Queues { now: old.now, from_host, delivered, ..Queues::default() };
        Arc::new(Self { queues: Arc::new(queues.into()), ..Self::default() })
    }

    pub fn set_time(&self, now: Time) {
        self.queues.lock().now = now;
    }

    /// Has data read this late, as by a thread that is short of a core. Control packets then overtake it.
    pub fn read_data_late(&self, lag: Span) {
        self.queues.lock().data_lag = Some(lag);
    }

    /// A datagram reaches the host now.
    pub fn arrive(&self, datagram: Datagram) {
        let Queues { now, arrived, lagging, data_lag, drops, has_overrun, .. } = &mut *self.queues.lock();
        if arrived.len() >= RECEIVE_QUEUE && datagram.is_data() {
            (*drops, *has_overrun) = (*drops + 1, true);
        } else if data_lag.is_some() && datagram.is_data() {
            lagging.push_back((*now, datagram));
        } else {
            arrived.push_back((*now, datagram));
        }
    }

    /// A program on the host sends this IP packet.
    pub fn send_from_host(&self, packet: impl AsRef<[u8]>) {
        self.queues.lock().from_host.push_back([&[0; FRAME_HEADER], packet.as_ref()].concat());
    }

    /// The datagrams that have left since the last call, in their order.
    pub fn take_sent(&self) -> Vec<Datagram> {
        mem::take(&mut self.queues.lock().sent)
    }

    /// The IP packets that the host has been handed since the last call.
    pub fn take_delivered(&self) -> Vec<Vec<u8>> {
        mem::take(&mut self.queues.lock().delivered)
    }

    /// The way out that its forwarder has.
    pub fn output(&self) -> impl Backend {
        Output(self.queues.clone())
    }

    /// Takes what the last daemon left, and what has gathered in the device since.
    pub fn take_over(&self, plane: &Plane, mut unsent: Unsent) {
        unsent.frames.extend(self.queues.lock().from_host.drain(..));
        self.with_forwarder(plane, |forwarder| forwarder.take_over(plane, unsent));
    }

    /// Forwards all that is queued or due.
    pub fn step(&self, plane: &Plane) {
        let (now, has_overrun) = {
            let Queues { now, arrived, lagging, data_lag, has_overrun, .. } = &mut *self.queues.lock();
            while let Some(due) = lagging.pop_front_if(|(at, _)| Some(*now - *at) >= *data_lag) {
                arrived.push_back(due);
            }
            (*now, mem::take(has_overrun))
        };
        self.with_forwarder(plane, |forwarder| {
            forwarder.serve_waiting(plane, now);
            while let Some(mut read) = self.read(|queues| &mut queues.arrived) {
                if has_overrun {
                    plane.note_overrun(now, read.iter_mut().map(|(at, datagram)| datagram.received(*at)));
                }
                let (packets, overruns) = (read.len() as u64, has_overrun.into());
                let micros = read.iter().map(|&(at, _)| (now - at).0).sum();
                plane.waits.add(Waited {
                    packets,
                    micros,
                    stalls: plane.waits.stall(read[0].0, now),
                    overruns,
                });
                plane.waits.note_longest(now - read[0].0);
                let messages = read.iter_mut().map(|(at, datagram)| datagram.received(*at));
                pass(plane, forwarder, |forwarder, batch| {
                    forwarder.take_datagrams(plane, batch, now, messages)
                });
            }
            let came = DeviceTimes::default().read(plane.waits.stalled_since(now), now, true);
            let mut times = DeviceTimes::spread(came.clone(), self.queues.lock().from_host.len());
            while plane.under_way().reads_host()
                && let Some(mut read) = self.read(|queues| &mut queues.from_host)
            {
                let frames = read.iter_mut().map(Vec::as_mut_slice).zip(&mut times);
                pass(plane, forwarder, |forwarder, batch| {
                    forwarder.take_frames(plane, batch, came.start, frames)
                });
            }
            forwarder.serve_waiting(plane, now);
            while forwarder.serve_pacer(plane, now).is_some_and(|packets| packets > 0) {}
        });
    }

    fn read<T>(&self, queue: impl FnOnce(&mut Queues) -> &mut VecDeque<T>) -> Option<Vec<T>> {
        let mut queues = self.queues.lock();
        let queue = queue(&mut queues);
        (!queue.is_empty()).then(|| queue.drain(..queue.len().min(BATCH)).collect())
    }

    fn with_forwarder(&self, plane: &Plane, work: impl FnOnce(&mut Forwarder<Output>)) {
        work(self.forwarder.lock().get_or_insert_with(|| Forwarder::new(plane, Output(self.queues.clone()))));
    }
}

/// Takes a batch through all its stages.
fn pass(
    plane: &Plane,
    forwarder: &mut Forwarder<Output>,
    fill: impl FnOnce(&mut Forwarder<Output>, &mut Batch) -> usize,
) {
    let mut batch = Batch::default();
    batch.begin(plane);
    fill(forwarder, &mut batch);
    forwarder.seal(plane, &mut batch);
    batch.count(plane);
    batch.finish(plane, &mut forwarder.backend);
}

impl Control for Memory {
    fn send(&self, _: LinkId, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()> {
        self.queues.lock().sent.push(Datagram { path: *path, tos, bytes: datagram.into() });
        Ok(())
    }

    fn open(&self, _: u8, port: u16) -> io::Result<u16> {
        let chosen = &mut self.queues.lock().ports_chosen;
        *chosen = chosen.wrapping_add(1);
        Ok(if port == 0 { FIRST_FREE_PORT | *chosen } else { port })
    }

    fn payload(&self, _: &Path) -> Option<usize> {
        None
    }

    fn has_read(&self, time: Time) -> bool {
        let Queues { arrived, lagging, .. } = &*self.queues.lock();
        arrived.iter().chain(lagging).all(|&(at, _)| at >= time)
    }

    /// The test looks at [`Plane::due`] before each step.
    fn wake(&self) {}

    fn receive_drops(&self) -> ReceiveDrops {
        ReceiveDrops { overload: self.queues.lock().drops, damaged: 0 }
    }

    /// Its device has room for any number of packets.
    fn device_drops(&self, _: &str, _: u64) -> u64 {
        0
    }
}

struct Output(Arc<Mutex<Queues>>);

impl Backend for Output {
    fn now(&self) -> Time {
        self.0.lock().now
    }

    fn send(&mut self, transmit: Transmit<'_>) -> Dropped {
        let Transmit { path, runs, bytes, good_until, .. } = transmit;
        let mut queues = self.0.lock();
        if queues.now > good_until {
            return Dropped {
                late: runs.iter().map(|run| transmit.packets_in(&run.bytes)).sum(),
                ..Dropped::default()
            };
        }
        for run in runs {
            let datagram = |bytes: &[u8]| Datagram { path: *path, tos: run.tos, bytes: bytes.into() };
            queues.sent.extend(bytes[run.bytes.clone()].chunks(run.stride).map(datagram));
        }
        Dropped::default()
    }

    fn deliver(&mut self, frame: &[u8]) -> io::Result<()> {
        let delivered = &mut self.0.lock().delivered;
        offload::split(&mut frame.to_vec(), |packet| delivered.push(packet.into())).map_err(io::Error::other)
    }
}

/// A mailbox that a test empties by hand.
#[derive(Default)]
pub struct Mail {
    packets: Mutex<Vec<(Envelope, Vec<u8>)>>,
    handshakes: Mutex<Vec<Handshake>>,
    visits: Mutex<Vec<VisitMessage>>,
}

impl Mail {
    pub fn take_packets(&self) -> Vec<(Envelope, Vec<u8>)> {
        mem::take(&mut self.packets.lock())
    }

    pub fn take_visits(&self) -> Vec<VisitMessage> {
        mem::take(&mut self.visits.lock())
    }

    pub fn take_handshakes(&self) -> Vec<Handshake> {
        mem::take(&mut self.handshakes.lock())
    }
}

impl Mailbox for Mail {
    fn ring(&self) {}

    fn packet(&self, envelope: Envelope, datagram: &[u8], _: bool) -> bool {
        self.packets.lock().push((envelope, datagram.into()));
        true
    }

    fn visit(&self, message: VisitMessage) -> bool {
        self.visits.lock().push(message);
        true
    }

    fn handshake(&self, handshake: Handshake) -> bool {
        self.handshakes.lock().push(handshake);
        true
    }
}
