//! The node's UDP sockets, by the numbers that paths know them by.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwapOption, Guard};
use neap_core::{LinkId, Time};
use neap_packet::kind;
use neap_packet::path::{PLAIN, Path, Run, SPARES};
use neap_plane::backend::ReceiveDrops;
use neap_plane::{Control, Plane, Tunnel};
use neap_sys::udp::{Data, QUEUES, Sample, Sender, Socket};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use super::kernel_drops::{self, KernelDrops};
use super::progress::Progress;
use super::shedding::Backlogs;

pub(super) const SOCKETS: usize = SPARES.end as usize;
/// Packets come from the sockets' queues and from the host. These sources are numbered in that order, and each has its own
/// order of packets.
pub(super) const HOST: usize = SOCKETS * QUEUES;
pub(super) const SOURCES: usize = HOST + 1;
/// A source's number is its token in `epoll`. This is that of all else, which only has to wake a thread.
pub(super) const ALARM: usize = HOST + 1;

/// A receive queue. Those of all the sockets are numbered in a row.
#[derive(Clone, Copy)]
pub struct Queue(pub usize);

impl Queue {
    pub fn socket(self) -> u8 {
        (self.0 / QUEUES) as u8
    }

    /// Which of its socket's queues it is.
    pub fn index(self) -> usize {
        self.0 % QUEUES
    }
}

#[derive(Default)]
struct Slot {
    socket: ArcSwapOption<Socket>,
    backlogs: Backlogs,
    /// Those of the sockets that were here before.
    drops: AtomicU64,
}

pub struct Sockets {
    slots: [Slot; SOCKETS],
    /// By source.
    progress: [Progress; SOURCES],
    pub(super) epoll: Epoll,
    /// Whether the queues are in it, each with its number as a [`Queue`].
    is_watched: Mutex<bool>,
    /// Has a forwarding thread take a turn, though nothing has arrived.
    pub(super) alarm: EventFd,
    kernel_drops: Mutex<KernelDrops>,
}

fn drops(socket: &Socket) -> u64 {
    (0..QUEUES).map(|queue| u64::from(socket.backlog(queue).drops)).sum()
}

impl Sockets {
    /// Opens the socket for the peers that are interfaces.
    pub fn bind() -> io::Result<Self> {
        let sockets = Self {
            slots: Default::default(),
            progress: std::array::from_fn(|_| Progress::default()),
            is_watched: false.into(),
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            alarm: EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?,
            kernel_drops: Mutex::default(),
        };
        sockets.put(PLAIN, Socket::bind(neap_config::PORT, Data::Plain)?)?;
        Ok(sockets)
    }

    /// Gives the socket this number. One that had it before is closed.
    fn put(&self, number: u8, socket: Socket) -> io::Result<()> {
        let (slot, is_watched) = (&self.slots[usize::from(number)], self.is_watched.lock());
        let socket = Arc::new(socket);
        let old = slot.socket.swap(Some(socket.clone()));
        slot.drops.fetch_add(old.as_deref().map_or(0, drops), Relaxed);
        if *is_watched { self.watch_socket(number, &socket, true) } else { Ok(()) }
    }

    /// Puts all queues into `epoll`, or takes them out.
    pub(super) fn watch(&self, watches: bool) -> io::Result<()> {
        let mut is_watched = self.is_watched.lock();
        *is_watched = watches;
        (0..SPARES.end).try_for_each(|number| {
            self.get(number).as_ref().map_or(Ok(()), |socket| self.watch_socket(number, socket, watches))
        })
    }

    fn watch_socket(&self, number: u8, socket: &Socket, watches: bool) -> io::Result<()> {
        for queue in 0..QUEUES {
            let event = EpollEvent::new(EpollFlags::EPOLLIN, (usize::from(number) * QUEUES + queue) as u64);
            match watches {
                true => self.epoll.add(socket.queue(queue), event)?,
                false => self.epoll.delete(socket.queue(queue))?,
            }
        }
        Ok(())
    }

    pub(super) fn backlogs(&self, number: u8) -> &Backlogs {
        &self.slots[usize::from(number)].backlogs
    }

    pub(super) fn get(&self, number: u8) -> Guard<Option<Arc<Socket>>> {
        self.slots[usize::from(number)].socket.load()
    }

    /// Whether the queue is empty, and all that was read from it has been counted.
    pub(super) fn is_idle(&self, queue: Queue) -> bool {
        let is_empty = self.get(queue.socket()).as_ref().is_none_or(|it| it.empty_queues()[queue.index()]);
        self.progress[queue.0].has_reached(Time::NEVER, is_empty)
    }

    pub(super) fn progress(&self, source: usize) -> &Progress {
        &self.progress[source]
    }

    /// As [`Socket::sample`], for a datagram of this tunnel that the neighbour takes for an answer that is cut short, and ignores.
    pub(super) fn sample(&self, plane: &Plane, tunnel: &Tunnel, path: &Path) -> Option<Sample> {
        tunnel.with_message(&[kind::SIZE_ANSWER], |message| {
            plane.control_sent.add(1, message.len() + path.headers());
            self.get(path.socket).as_ref()?.sample(tunnel.link.index(), message, path).ok()?
        })?
    }
}

impl Control for Sockets {
    fn send(&self, link: LinkId, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()> {
        let socket = self.get(path.socket);
        socket.as_ref().ok_or(io::ErrorKind::NotConnected)?.send_to(link.index(), datagram, tos, path)
    }

    fn send_unfragmented(&self, _: LinkId, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.get(path.socket).as_ref().ok_or(io::ErrorKind::NotConnected)?.send_unfragmented(datagram, path)
    }

    fn send_run(&self, link: LinkId, datagrams: &[u8], stride: usize, path: &Path) -> io::Result<()> {
        let (socket, run) =
            (self.get(path.socket), Run { tos: 0, hop_limit: None, stride, bytes: 0..datagrams.len() });
        let socket = socket.as_ref().ok_or(io::ErrorKind::NotConnected)?;
        Sender::default().send(socket, link.index(), path, [&run].into_iter(), datagrams).map(drop)
    }

    fn open(&self, number: u8, port: u16) -> io::Result<u16> {
        let socket = Socket::bind(port, Data::Sealed)?;
        let port = socket.port();
        self.put(number, socket).map(|()| port)
    }

    fn payload(&self, path: &Path) -> Option<usize> {
        self.get(path.socket).as_ref()?.payload(path).ok()
    }

    fn wake(&self) {
        let _ = self.alarm.write(1);
    }

    fn receive_drops(&self) -> ReceiveDrops {
        let present = |slot: &Slot| slot.socket.load().as_deref().map_or(0, drops);
        let mut drops = self.kernel_drops.lock();
        drops.update(
            neap_sys::now(),
            self.slots.iter().map(|slot| slot.drops.load(Relaxed) + present(slot)).sum(),
        );
        ReceiveDrops { overload: drops.overload, damaged: drops.damaged }
    }

    fn device_drops(&self, name: &str, failed_writes: u64) -> u64 {
        kernel_drops::at_device(name, failed_writes)
    }

    fn has_read(&self, time: Time) -> bool {
        self.slots.iter().zip(self.progress.chunks(QUEUES)).all(|(Slot { socket, .. }, progress)| {
            let empty = socket.load().as_ref().map_or([true; QUEUES], |socket| socket.empty_queues());
            progress.iter().zip(empty).all(|(progress, empty)| progress.has_reached(time, empty))
        })
    }
}
