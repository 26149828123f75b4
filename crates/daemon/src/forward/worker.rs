//! The forwarding thread: a batch from the tunnels, a batch from the host, and asleep when there is neither.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Context;
use neap_core::{Arrival, LinkId, MAX_CONTROL_PACKET, Span, Time, can_wait, is_control};
use neap_packet::{Fate, IpPacket, Outgoing, Output, Switch};
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};

use super::device::{Reader, Writer};
use super::outbox::Outbox;
use super::pacer::Pacer;
use super::{Device, OUTER_HEADERS, Plane, Snapshot, bump};
use crate::inbox::Envelope;
use crate::sys;
use crate::sys::udp::{BATCH, Received, Receiver};

const SOCKET: u64 = 0;
const DEVICE: u64 = 1;
const PACER: u64 = 2;
/// Packets from the host before the tunnels have their turn again.
const HOST_BUDGET: usize = 64;

pub struct Worker<'a> {
    receiver: Receiver,
    reader: Reader,
    switch: Switch,
    exits: Exits<'a>,
    /// When the socket was last seen empty. Nothing in it is older.
    empty_at: Time,
    /// The socket is letting in only control packets.
    shedding: bool,
}

/// The ways out, each with the packets that wait for the end of the batch.
struct Exits<'a> {
    plane: &'a Plane,
    device: &'a Device,
    pacer: Pacer,
    outbox: Outbox,
    writer: Writer,
}

impl<'a> Worker<'a> {
    pub fn new(plane: &'a Plane, device: &'a Device) -> io::Result<Self> {
        let pacer = Pacer::new()?;
        Ok(Self {
            receiver: Receiver::new(),
            reader: Reader::new(device),
            switch: Switch::default(),
            exits: Exits { plane, device, pacer, outbox: Outbox::new(), writer: Writer::default() },
            empty_at: Time(0),
            shedding: false,
        })
    }

    /// Returns only if forwarding cannot go on.
    pub fn run(mut self) -> anyhow::Result<()> {
        let Exits { plane, device, .. } = self.exits;
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        epoll.add(plane.socket.as_fd(), EpollEvent::new(EpollFlags::EPOLLIN, SOCKET))?;
        epoll.add(device.as_fd(), EpollEvent::new(EpollFlags::EPOLLIN, DEVICE))?;
        epoll.add(&self.exits.pacer, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, PACER))?;
        let mut events = [EpollEvent::empty(); 3];
        loop {
            let ready = match epoll.wait(&mut events, EpollTimeout::NONE) {
                Err(Errno::EINTR) => continue,
                ready => ready?,
            };
            for event in &events[..ready] {
                match event.data() {
                    SOCKET => self.read_tunnels(),
                    PACER => Batch { exits: &mut self.exits, snapshot: &plane.snapshot.load() }.flush(),
                    _ => self.read_host().context("the TUN device was deleted")?,
                }
            }
        }
    }

    fn read_tunnels(&mut self) {
        let plane = self.exits.plane;
        plane.progress.begin();
        let before = sys::now();
        let emptied = self.receiver.receive(&plane.socket) < BATCH;
        let clocks = Clocks { now: sys::now(), wall: sys::unix_time(), earliest: self.empty_at };
        if !emptied || self.shedding {
            self.shed_if_behind();
        }
        let snapshot = plane.snapshot.load();
        let mut batch = Batch { exits: &mut self.exits, snapshot: &snapshot };
        let mut latest = Time(0);
        for message in self.receiver.messages() {
            latest = clocks.arrival(message.stamp);
            batch.take(message, latest, &mut self.switch);
        }
        if emptied {
            self.empty_at = before;
        }
        plane.progress.end(if emptied { before } else { latest });
        batch.flush();
    }

    /// A full socket drops hellos with the rest, and a quiet neighbour would then seem dead. So well before
    /// that the kernel is told to drop data, which costs this thread nothing, until most of the backlog is gone.
    fn shed_if_behind(&mut self) {
        let socket = &self.exits.plane.socket;
        let backlog = socket.backlog();
        let shed = backlog.bytes > backlog.limit / if self.shedding { 8 } else { 2 };
        if shed != self.shedding && socket.refuse_data(shed).is_ok() {
            self.shedding = shed;
        }
    }

    fn read_host(&mut self) -> io::Result<()> {
        let Exits { plane, device, .. } = self.exits;
        let snapshot = plane.snapshot.load();
        let mut batch = Batch { exits: &mut self.exits, snapshot: &snapshot };
        let mut taken = 0;
        while taken < HOST_BUDGET {
            match self.reader.read(device) {
                Ok(packets) => packets.for_each(|packet| {
                    plane.totals.count(Switch::ingress(snapshot.view(), packet, &mut batch));
                    taken += 1;
                }),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) if error.raw_os_error() == Some(libc::EBADFD) => return Err(error),
                Err(_) => {
                    bump(&plane.totals.device_errors, 1);
                    taken += 1;
                }
            }
        }
        batch.flush();
        Ok(())
    }
}

/// Packets that are forwarded by one snapshot.
struct Batch<'a, 'b> {
    exits: &'b mut Exits<'a>,
    snapshot: &'b Snapshot,
}

impl Batch<'_, '_> {
    fn take(&mut self, message: Received<'_>, at: Time, switch: &mut Switch) {
        let (plane, view) = (self.exits.plane, self.snapshot.view());
        let Some((link, tunnel)) = self.snapshot.tunnels.source(message.from) else {
            return bump(&plane.totals.stranger_drops, 1);
        };
        if message.bytes.is_empty() {
            return plane.totals.count(Fate::Malformed);
        }
        for datagram in message.bytes.chunks_mut(message.stride) {
            let size = datagram.len();
            if !is_control(datagram) {
                match Switch::admit(view, link, datagram) {
                    Ok(packet) => {
                        tunnel.meter.received.add(1, size + OUTER_HEADERS);
                        plane.totals.count(switch.transit(at, view, packet, self));
                    }
                    Err(fate) => plane.totals.count(fate),
                }
            } else if size > MAX_CONTROL_PACKET {
                plane.totals.count(Fate::Malformed);
            } else {
                let arrival = Arrival { at, data: tunnel.meter.received.get() };
                let envelope = Envelope { link, from: *message.from.ip(), arrival };
                if !plane.inbox.packet(envelope, datagram, can_wait(datagram)) {
                    bump(&plane.totals.overload_drops, 1);
                }
            }
        }
    }

    fn flush(&mut self) {
        let Exits { plane, device, pacer, outbox, writer } = self.exits;
        pacer.release(self.snapshot, |link, tunnel, datagram| {
            outbox.push(link, tunnel, |out| out.extend_from_slice(datagram))
        });
        outbox.flush(plane, &self.snapshot.tunnels);
        pacer.sent();
        if writer.flush(device).is_err() {
            bump(&plane.totals.device_errors, 1);
        }
    }
}

impl Output for Batch<'_, '_> {
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) {
        let plane = self.exits.plane;
        let Some(tunnel) = self.snapshot.tunnels.get(link) else { return bump(&plane.totals.send_drops, 1) };
        plane.buckets.add(packet.header.dest, packet.header.bucket, packet.size() + OUTER_HEADERS);
        if !self.exits.pacer.hold(self.snapshot, link, tunnel, packet) {
            self.exits.outbox.push(link, tunnel, |out| packet.encode(out));
        }
        if self.exits.outbox.is_full() {
            self.flush();
        }
    }

    fn deliver(&mut self, packet: &IpPacket<'_>) {
        self.exits.writer.push(packet.bytes());
        if self.exits.writer.is_full() {
            self.flush();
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
    fn stamps_become_monotonic_unless_the_wall_clock_jumped() {
        let wall = Duration::from_secs(1_800_000_000);
        let clocks = Clocks { now: Time(5_000_000), wall, earliest: Time(4_000_000) };
        assert_eq!(clocks.arrival(Some(wall - Duration::from_millis(700))), Time(4_300_000));
        assert_eq!(clocks.arrival(Some(wall - Duration::from_secs(3600))), clocks.now);
        assert_eq!(clocks.arrival(Some(wall + Duration::from_secs(3600))), clocks.now);
        assert_eq!(clocks.arrival(None), clocks.now);
    }
}
