//! The node's UDP sockets, by the numbers that paths know them by.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use arc_swap::{ArcSwapOption, Guard};
use neap_core::{LinkId, Time};
use neap_sys::udp::{LISTENING, Path, QUEUES, SPARES, Socket};
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};

use super::meter::Counter;
use super::progress::Progress;

pub(super) const SOCKETS: usize = SPARES.end as usize;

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
    port: AtomicU16,
    progress: [Progress; QUEUES],
    /// Those of the sockets that were here before.
    drops: AtomicU64,
}

#[derive(Default)]
pub struct Sockets {
    slots: [Slot; SOCKETS],
    /// All but data, as it is on the wire: with the tunnels' own messages, seals and headers.
    pub control_sent: Counter,
}

fn drops(socket: &Socket) -> u64 {
    (0..QUEUES).map(|queue| u64::from(socket.backlog(queue).drops)).sum()
}

impl Sockets {
    /// Gives the socket this number. One that had it before is closed. In `epoll`, each [`Queue`] has its number.
    pub(super) fn put(&self, number: u8, socket: Socket, epoll: &Epoll) -> io::Result<()> {
        let (slot, socket) = (&self.slots[usize::from(number)], Arc::new(socket));
        slot.port.store(socket.port(), Relaxed);
        let old = slot.socket.swap(Some(socket.clone()));
        slot.drops.fetch_add(old.as_deref().map_or(0, drops), Relaxed);
        (0..QUEUES).try_for_each(|queue| {
            let token = usize::from(number) * QUEUES + queue;
            Ok(epoll.add(socket.queue(queue), EpollEvent::new(EpollFlags::EPOLLIN, token as u64))?)
        })
    }

    pub(super) fn get(&self, number: u8) -> Guard<Option<Arc<Socket>>> {
        self.slots[usize::from(number)].socket.load()
    }

    pub(super) fn progress(&self, queue: Queue) -> &Progress {
        &self.slots[usize::from(queue.socket())].progress[queue.index()]
    }

    /// Whether sealed datagrams leave from this port.
    pub(super) fn seals_from(&self, port: u16) -> bool {
        port != 0 && self.slots[LISTENING.into()..].iter().any(|slot| slot.port.load(Relaxed) == port)
    }

    /// Sends a control datagram.
    pub fn send(&self, link: LinkId, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.send_in_class(link, datagram, 0, path)
    }

    pub(super) fn send_in_class(
        &self,
        link: LinkId,
        datagram: &[u8],
        class: u8,
        path: &Path,
    ) -> io::Result<()> {
        let socket = self.get(path.socket);
        socket.as_ref().ok_or(io::ErrorKind::NotConnected)?.send_to(link.index(), datagram, class, path)?;
        self.control_sent.add(1, datagram.len() + path.headers());
        Ok(())
    }

    /// Datagrams that the kernel dropped before they could be read.
    pub fn drops(&self) -> u64 {
        let present = |slot: &Slot| slot.socket.load().as_deref().map_or(0, drops);
        self.slots.iter().map(|slot| slot.drops.load(Relaxed) + present(slot)).sum()
    }

    /// Whether everything that arrived before `time`, which is past, is counted or queued.
    pub fn has_read(&self, time: Time) -> bool {
        self.slots.iter().all(|Slot { socket, progress, .. }| {
            let empty = socket.load().as_ref().map_or([true; QUEUES], |socket| socket.empty_queues());
            progress.iter().zip(empty).all(|(progress, empty)| progress.has_reached(time, empty))
        })
    }
}
