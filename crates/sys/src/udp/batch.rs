//! The system calls that read and write many messages.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::ptr;
use std::time::Duration;

use libc::{IPPROTO_IP, IPPROTO_IPV6, c_int};
use neap_packet::path::{MAX_MESSAGE, Path, Run, mapped};
use nix::sys::socket::{SockaddrIn, SockaddrIn6};

use super::Socket;
use super::headers::{Control, Headers};

/// The most messages in one read, and in one send.
pub const BATCH: usize = 128;
const SENDS: usize = 32;
/// Room for the longest message. The rest keeps the short messages of one read from falling into the same sets of the cache.
const SLOT: usize = (1 << 16) + 5 * 64;

// SAFETY: the pointers lead into the same box or its owner's buffers, and are used only through that owner.
unsafe impl<const N: usize> Send for Headers<N> {}

/// Datagrams from one sender, back to back. All but the last are `stride` bytes long.
pub struct Received<'a> {
    pub path: Path,
    /// The outer header's DSCP and ECN.
    pub tos: u8,
    /// When the kernel got them, by the wall clock.
    pub stamp: Option<Duration>,
    pub stride: usize,
    pub bytes: &'a mut [u8],
}

impl<'a> Received<'a> {
    pub fn datagrams(self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.stride.max(1))
    }
}

pub struct Receiver {
    /// Zeroed pages cost no memory until the kernel writes to them.
    slots: Vec<u8>,
    batch: Box<Headers<BATCH>>,
    count: usize,
    /// So many headers, from the first, must be filled in before the next read. The kernel changes only those that
    /// it uses, and writing them all would cost a daemon that wakes for one packet a hundred misses of its cache.
    spent: usize,
    socket: u8,
}

impl Default for Receiver {
    fn default() -> Self {
        Self { slots: vec![0; BATCH * SLOT], batch: Headers::new().into(), count: 0, spent: BATCH, socket: 0 }
    }
}

impl Receiver {
    /// Reads up to `most` messages, and says whether that left the queue empty. `number` goes into their paths.
    ///
    /// The host's longest frame comes as a full message and a short one. These are read together, so that the
    /// frame is joined again, and no second thread waits for the first to be done with their tunnel.
    pub fn receive(&mut self, socket: &Socket, number: u8, queue: usize, most: usize) -> bool {
        for (index, slot) in self.slots.chunks_exact_mut(SLOT).enumerate().take(self.spent) {
            self.batch.link(index, slot.as_mut_ptr(), SLOT, size_of::<Control>());
        }
        (self.count, self.socket) = (0, number);
        let is_full = |message: Received<'_>| message.bytes.len() + message.stride > MAX_MESSAGE;
        let socket = &socket.queues[queue];
        self.append(socket, most.min(BATCH - 1))
            || self.messages().last().is_some_and(is_full) && self.append(socket, 1)
    }

    fn append(&mut self, socket: &UdpSocket, most: usize) -> bool {
        let (fd, headers) = (socket.as_raw_fd(), self.batch.headers[self.count..][..most].as_mut_ptr());
        // SAFETY: the headers from `count` on point at buffers that `self` keeps on the heap, with their true sizes.
        let count = unsafe { libc::recvmmsg(fd, headers, most as _, 0, ptr::null_mut()) };
        let count = count.try_into().unwrap_or(0);
        self.count += count;
        self.spent = self.count;
        count < most
    }

    /// The messages of the last read.
    pub fn messages(&mut self) -> impl Iterator<Item = Received<'_>> {
        let headers = self.batch.headers.iter().zip(&self.batch.parts).take(self.count);
        headers.zip(self.slots.chunks_exact_mut(SLOT)).map(|((header, parts), slot)| {
            let bytes = &mut slot[..header.msg_len as usize];
            // SAFETY: the kernel wrote an address, and both kinds start with their family.
            let from = unsafe {
                match c_int::from(parts.address.v4.sin_family) {
                    libc::AF_INET => mapped(SockaddrIn::from(parts.address.v4).into()),
                    _ => SockaddrIn6::from(parts.address.v6).into(),
                }
            };
            let path = Path::to(from, self.socket);
            let mut message = Received { path, tos: 0, stamp: None, stride: bytes.len(), bytes };
            // SAFETY: the header points at a control buffer in the same box, which the kernel filled. The macros
            // stay inside it, and each kind of message is read as the type that the kernel wrote.
            unsafe {
                let mut next = libc::CMSG_FIRSTHDR(&header.msg_hdr);
                while let Some(control) = next.as_ref() {
                    let data = libc::CMSG_DATA(next);
                    match (control.cmsg_level, control.cmsg_type) {
                        (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                            let stamp = data.cast::<libc::timespec>().read_unaligned();
                            message.stamp = Some(Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32));
                        }
                        (libc::SOL_UDP, libc::UDP_GRO) => {
                            message.stride = data.cast::<c_int>().read_unaligned() as usize;
                        }
                        (IPPROTO_IP, libc::IP_TOS) => message.tos = *data,
                        (IPPROTO_IPV6, libc::IPV6_TCLASS) => {
                            message.tos = data.cast::<c_int>().read_unaligned() as u8;
                        }
                        (IPPROTO_IP, libc::IP_PKTINFO) => {
                            let info = data.cast::<libc::in_pktinfo>().read_unaligned();
                            let local = Ipv4Addr::from(info.ipi_addr.s_addr.to_ne_bytes());
                            message.path.local = Some(local.to_ipv6_mapped());
                            message.path.device = NonZero::new(info.ipi_ifindex as u32);
                        }
                        (IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                            let info = data.cast::<libc::in6_pktinfo>().read_unaligned();
                            message.path.local = Some(info.ipi6_addr.s6_addr.into());
                            message.path.device = NonZero::new(info.ipi6_ifindex);
                        }
                        _ => {}
                    }
                    next = libc::CMSG_NXTHDR(&header.msg_hdr, next);
                }
            }
            message
        })
    }
}

pub struct Sender(Box<Headers<SENDS>>);

impl Default for Sender {
    fn default() -> Self {
        Self(Headers::new().into())
    }
}

impl Sender {
    /// Sends some runs of one tunnel's data, and says how many. An error is the first run's.
    pub fn send<'a>(
        &mut self,
        socket: &Socket,
        tunnel: usize,
        path: &Path,
        runs: impl Iterator<Item = &'a Run>,
        buffer: &[u8],
    ) -> io::Result<usize> {
        socket.with_socket(Some(tunnel), path, |outlet| self.0.send(outlet, path, runs, buffer, |_| {}))
    }
}
