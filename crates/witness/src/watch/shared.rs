//! What the witness's threads share: its clock, the way to the writer, and receiving with the kernel's timestamps.

use std::io::IoSliceMut;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, mpsc};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};

use crate::plan::Plan;
use crate::record::Event;
use crate::time::Micros;

pub struct Watch {
    pub plan: Plan,
    pub me: usize,
    pub started: (Instant, Micros),
    pub events: mpsc::Sender<Result<(Micros, Event)>>,
}

pub struct Arrival<'a> {
    pub at: Micros,
    pub bytes: &'a [u8],
    pub from: Option<SockaddrStorage>,
    pub ttl: u8,
}

pub fn wall_clock() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

/// Has the kernel stamp arrivals, and keep them while the witness is paused.
pub fn prepare(socket: &impl AsFd) -> Result<()> {
    setsockopt(socket, sockopt::ReceiveTimestamp, &true)?;
    setsockopt(socket, sockopt::RcvBufForce, &(32 << 20)).context("the witness must run as root")
}

impl Watch {
    /// Unix time that does not follow the clock when it is set.
    pub fn now(&self) -> Micros {
        self.started.1 + self.started.0.elapsed().as_micros() as Micros
    }

    pub fn note(&self, at: Micros, event: Event) {
        // The writer only goes when the program is ending.
        let _ = self.events.send(Ok((at, event)));
    }

    pub fn spawn(self: &Arc<Self>, job: impl FnOnce(&Arc<Self>) -> Result<()> + Send + 'static) {
        let watch = self.clone();
        std::thread::spawn(move || job(&watch).map_err(|error| watch.events.send(Err(error))).is_ok());
    }

    pub fn receive<'a>(&self, socket: &impl AsRawFd, buffer: &'a mut [u8]) -> Result<Arrival<'a>> {
        let mut space = nix::cmsg_space!(libc::timeval, libc::c_int);
        let mut parts = [IoSliceMut::new(buffer)];
        let message = recvmsg(socket.as_raw_fd(), &mut parts, Some(&mut space), MsgFlags::empty())?;
        let (mut at, mut ttl) = (0, 0);
        for control in message.cmsgs()? {
            match control {
                ControlMessageOwned::ScmTimestamp(stamp) => {
                    let stamp = stamp.tv_sec() * 1_000_000 + stamp.tv_usec();
                    at = self.convert(stamp);
                }
                ControlMessageOwned::Ipv4Ttl(left) => ttl = left as u8,
                _ => {}
            }
        }
        let (length, from) = (message.bytes, message.address);
        Ok(Arrival { at, bytes: &buffer[..length], from, ttl })
    }

    /// From the kernel's clock to ours. The two are read again if the thread lost the processor between them.
    pub fn convert(&self, stamp: Micros) -> Micros {
        loop {
            let (before, wall, after) = (self.now(), wall_clock(), self.now());
            if after - before < 100 {
                return after - (wall - stamp).max(0);
            }
        }
    }
}
