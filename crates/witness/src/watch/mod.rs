//! The witness on one node: a thread for each kind of traffic, and one that writes down what they see.

mod tcp;
mod udp;
mod wire;

use std::fs::File;
use std::io::{BufWriter, IoSliceMut, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};

use crate::plan::Plan;
use crate::record::{Event, FORMAT, Header};
use crate::time::Micros;

/// What the threads share.
struct Watch {
    plan: Plan,
    me: usize,
    started: (Instant, Micros),
    events: mpsc::Sender<Result<(Micros, Event)>>,
}

struct Arrival<'a> {
    at: Micros,
    bytes: &'a [u8],
    from: Option<SockaddrStorage>,
    ttl: u8,
}

fn wall_clock() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

/// Has the kernel stamp arrivals, and keep them while the witness is paused.
fn prepare(socket: &impl AsFd) -> Result<()> {
    setsockopt(socket, sockopt::ReceiveTimestamp, &true)?;
    setsockopt(socket, sockopt::RcvBufForce, &(32 << 20)).context("the witness must run as root")
}

impl Watch {
    /// Unix time that does not follow the clock when it is set.
    fn now(&self) -> Micros {
        self.started.1 + self.started.0.elapsed().as_micros() as Micros
    }

    fn note(&self, at: Micros, event: Event) {
        // The writer only goes when the program is ending.
        let _ = self.events.send(Ok((at, event)));
    }

    fn spawn(self: &Arc<Self>, job: impl FnOnce(&Arc<Self>) -> Result<()> + Send + 'static) {
        let watch = self.clone();
        std::thread::spawn(move || job(&watch).map_err(|error| watch.events.send(Err(error))).is_ok());
    }

    fn receive<'a>(&self, socket: &impl AsRawFd, buffer: &'a mut [u8]) -> Result<Arrival<'a>> {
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
    fn convert(&self, stamp: Micros) -> Micros {
        loop {
            let (before, wall, after) = (self.now(), wall_clock(), self.now());
            if after - before < 100 {
                return after - (wall - stamp).max(0);
            }
        }
    }
}

pub fn run(plan: Plan, me: usize, out: &Path, length: Duration) -> Result<()> {
    let (events, inbox) = mpsc::channel();
    let watch = Arc::new(Watch { plan, me, started: (Instant::now(), wall_clock()), events });
    let path = out.join(format!("{me}-{}.jsonl", watch.started.1));
    let file = std::fs::create_dir_all(out).and_then(|()| File::create_new(&path));
    let mut file = BufWriter::new(file.with_context(|| path.display().to_string())?);
    let header = Header { format: FORMAT, node: watch.plan.nodes[me].name.clone() };
    writeln!(file, "{}", serde_json::to_string(&header)?)?;

    wire::start(&watch)?;
    udp::start(&watch)?;
    tcp::start(&watch)?;
    while watch.started.0.elapsed() < length {
        std::thread::sleep(Duration::from_millis(50));
        for event in inbox.try_iter() {
            writeln!(file, "{}", serde_json::to_string(&event?)?)?;
        }
        file.flush().with_context(|| path.display().to_string())?;
    }
    Ok(())
}
