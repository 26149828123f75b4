//! Finds the sources that have packets, by sleeping until one has or by asking them all.

use std::io;
use std::os::fd::BorrowedFd;

use neap_core::{Span, Time};
use neap_sys::udp::QUEUES;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::epoll::{EpollEvent, EpollFlags, EpollTimeout};
use smallvec::SmallVec;

use super::sockets::{ALARM, HOST, SOCKETS, SOURCES, Sockets};
use super::timer::Timer;

/// A process that is paused in a sleep gets the answer from before the pause. So after a sleep this long it asks again,
/// as the host's packets can be dated only in one turn with the tunnels' datagrams.
const MAY_HIDE_A_PAUSE: Span = Span::millis(25);

const _: () = assert!(ALARM < u64::BITS as usize);

/// A set of sources, as a bit for each.
#[derive(Clone, Copy)]
pub struct Sources(u64);

impl Iterator for Sources {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let source = self.0.trailing_zeros();
        self.0 &= self.0.checked_sub(1)?;
        Some(source as usize)
    }
}

/// Those that are ready now. Unlike `epoll`, this takes no lock that other threads want.
pub fn now(sockets: &Sockets, device: BorrowedFd<'_>) -> Sources {
    let open: [_; SOCKETS] = std::array::from_fn(|number| sockets.get(number as u8));
    let open = open.iter().enumerate().filter_map(|(number, socket)| Some((number, socket.as_ref()?)));
    let queues =
        open.flat_map(|(number, socket)| (0..QUEUES).map(move |it| (number * QUEUES + it, socket.queue(it))));
    let sources = queues.chain([(HOST, device)]);
    let mut files: SmallVec<[_; 64]> =
        sources.clone().map(|(_, file)| PollFd::new(file, PollFlags::POLLIN)).collect();
    // After an error none is ready, and the next turn asks again.
    let _ = poll(&mut files, PollTimeout::ZERO);
    Sources(
        sources.zip(&files).map(|((source, _), file)| u64::from(file.any() != Some(false)) << source).sum(),
    )
}

/// The first thread's way to wait for packets.
pub struct Sleeper<'a> {
    sockets: &'a Sockets,
    device: BorrowedFd<'a>,
    timer: &'a Timer,
    /// The sources are in `epoll`.
    watches: bool,
}

impl<'a> Sleeper<'a> {
    pub fn new(sockets: &'a Sockets, device: BorrowedFd<'a>, timer: &'a Timer) -> io::Result<Self> {
        let alarm = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, ALARM as u64);
        sockets.epoll.add(timer, alarm)?;
        sockets.epoll.add(&sockets.alarm, alarm)?;
        Ok(Self { sockets, device, timer, watches: false })
    }

    /// Returns when a source is ready, at this time, or when it is woken.
    pub fn sleep(&mut self, until: Time) -> io::Result<Sources> {
        if !std::mem::replace(&mut self.watches, true) {
            self.sockets.watch(true)?;
            self.sockets.epoll.add(self.device, EpollEvent::new(EpollFlags::EPOLLIN, HOST as u64))?;
        }
        let (mut events, mut timeout) = ([EpollEvent::empty(); SOURCES + 2], EpollTimeout::ZERO);
        let began = neap_sys::now();
        if until > began {
            self.timer.ring_by(until);
            timeout = EpollTimeout::NONE;
        }
        let mut wait = |timeout| match self.sockets.epoll.wait(&mut events, timeout) {
            Err(Errno::EINTR) => Ok(0),
            ready => ready,
        };
        let mut ready = wait(timeout)?;
        if neap_sys::now() - began >= MAY_HIDE_A_PAUSE {
            ready = wait(EpollTimeout::ZERO)?;
        }
        Ok(Sources(events[..ready].iter().fold(0, |bits, event| bits | 1 << event.data()) & !(1 << ALARM)))
    }

    /// Takes the sources out of `epoll` until the next sleep. The kernel would take its one lock for each packet that
    /// arrives, on whichever core.
    pub fn stay_awake(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.watches) {
            self.sockets.watch(false)?;
            // A daemon that is stopping has taken it out already.
            let _ = self.sockets.epoll.delete(self.device);
        }
        Ok(())
    }
}
