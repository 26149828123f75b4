//! The node's UDP sockets, by the numbers that paths know them by.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use arc_swap::{ArcSwapOption, Guard};
use neap_core::{LinkId, Time};
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};

use super::progress::Progress;
use crate::sys::udp::{LISTENING, Path, SPARES, Socket};

pub(super) const SOCKETS: usize = SPARES.end as usize;

#[derive(Default)]
struct Slot {
    socket: ArcSwapOption<Socket>,
    port: AtomicU16,
    progress: Progress,
    /// Those of the sockets that were here before.
    drops: AtomicU64,
}

#[derive(Default)]
pub struct Sockets([Slot; SOCKETS]);

impl Sockets {
    /// Gives the socket this number, which is also its token in `epoll`. One that had it before is closed.
    pub(super) fn put(&self, number: u8, socket: Socket, epoll: &Epoll) -> io::Result<()> {
        let (slot, socket) = (&self.0[usize::from(number)], Arc::new(socket));
        slot.port.store(socket.port(), Relaxed);
        let old = slot.socket.swap(Some(socket.clone()));
        slot.drops.fetch_add(old.map_or(0, |old| old.backlog().drops.into()), Relaxed);
        Ok(epoll.add(&*socket, EpollEvent::new(EpollFlags::EPOLLIN, number.into()))?)
    }

    pub(super) fn get(&self, number: u8) -> Guard<Option<Arc<Socket>>> {
        self.0[usize::from(number)].socket.load()
    }

    pub(super) fn progress(&self, number: u8) -> &Progress {
        &self.0[usize::from(number)].progress
    }

    /// Whether sealed datagrams leave from this port.
    pub(super) fn seals_from(&self, port: u16) -> bool {
        port != 0 && self.0[LISTENING.into()..].iter().any(|slot| slot.port.load(Relaxed) == port)
    }

    /// Sends a control datagram.
    pub fn send(&self, link: LinkId, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.get(path.socket).as_ref().ok_or(io::ErrorKind::NotConnected)?.send_to(
            link.index(),
            datagram,
            path,
        )
    }

    /// Datagrams that the kernel dropped before they could be read.
    pub fn drops(&self) -> u64 {
        let present = |slot: &Slot| slot.socket.load().as_ref().map_or(0, |it| u64::from(it.backlog().drops));
        self.0.iter().map(|slot| slot.drops.load(Relaxed) + present(slot)).sum()
    }

    /// Whether everything that arrived before `time`, which is past, is counted or queued.
    pub fn has_read(&self, time: Time) -> bool {
        self.0.iter().all(|Slot { socket, progress, .. }| {
            progress.has_reached(time, || socket.load().as_ref().is_none_or(|it| it.backlog().bytes == 0))
        })
    }
}
