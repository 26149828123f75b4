//! The system calls that read and write many messages, and the control messages that go with each.

use std::io;
use std::mem::zeroed;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::ptr;
use std::time::Duration;

use libc::{IPPROTO_IP, IPPROTO_IPV6, c_int};
use neap_packet::path::{MAX_MESSAGE, Path, Run, mapped, unmapped};
use nix::sys::socket::{SockaddrIn, SockaddrIn6};

use super::Socket;

/// The most messages in one read, and in one send.
pub const BATCH: usize = 128;
const SENDS: usize = 32;
/// Room for the longest message. The rest keeps the short messages of one read from falling into the same sets of the cache.
const SLOT: usize = (1 << 16) + 5 * 64;

/// Room for a timestamp, a segment size, a local address and a TOS, aligned as control messages must be.
type Control = [u64; 16];

#[derive(Clone, Copy)]
union Address {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

/// What one message's header points to.
#[derive(Clone, Copy)]
struct Parts {
    address: Address,
    data: libc::iovec,
    control: Control,
}

/// The C structures of one batch. They point into each other, so they must not move between filling in and a call.
struct Headers<const N: usize> {
    headers: [libc::mmsghdr; N],
    parts: [Parts; N],
}

// SAFETY: the pointers lead into the same box or its owner's buffers, and are used only through that owner.
unsafe impl<const N: usize> Send for Headers<N> {}

impl<const N: usize> Headers<N> {
    fn new() -> Self {
        // SAFETY: these C structures hold only integers and raw pointers, for which zero is valid.
        unsafe { zeroed() }
    }

    fn link(&mut self, index: usize, data: *mut u8, length: usize, control: usize) -> &mut libc::msghdr {
        let (header, parts) = (&mut self.headers[index].msg_hdr, &mut self.parts[index]);
        parts.data = libc::iovec { iov_base: data.cast(), iov_len: length };
        header.msg_name = (&raw mut parts.address).cast();
        header.msg_namelen = size_of::<Address>() as _;
        header.msg_iov = &raw mut parts.data;
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut parts.control).cast();
        header.msg_controllen = control as _;
        header
    }

    /// Sends up to `N` runs, and says how many. An error is the first run's.
    fn send<'a>(
        &mut self,
        socket: &UdpSocket,
        path: &Path,
        runs: impl Iterator<Item = &'a Run>,
        buffer: &[u8],
        amend: impl Fn(&mut libc::msghdr),
    ) -> io::Result<usize> {
        let address = match unmapped(path.remote) {
            SocketAddr::V4(v4) => Address { v4: *SockaddrIn::from(v4).as_ref() },
            SocketAddr::V6(v6) => Address { v6: *SockaddrIn6::from(v6).as_ref() },
        };
        let mut count = 0;
        for run in runs.take(N) {
            let bytes = &buffer[run.bytes.clone()];
            self.parts[count].address = address;
            let header = self.link(count, bytes.as_ptr().cast_mut(), bytes.len(), 0);
            describe(header, path, run);
            amend(header);
            count += 1;
        }
        // SAFETY: the first `count` headers point into `self` and at borrowed bytes, which the kernel only reads.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), self.headers.as_mut_ptr(), count as _, 0) };
        sent.try_into().map_err(|_| io::Error::last_os_error())
    }
}

/// Appends a control message to a header from [`Headers::link`].
fn append<T>(header: &mut libc::msghdr, level: c_int, kind: c_int, value: T) {
    let start: usize = header.msg_controllen as _;
    // SAFETY: the header points at an aligned `Control`, and the assertion keeps the message inside it.
    unsafe {
        let end = start + libc::CMSG_SPACE(size_of::<T>() as _) as usize;
        assert!(end <= size_of::<Control>());
        let control = header.msg_control.byte_add(start).cast::<libc::cmsghdr>();
        ((*control).cmsg_level, (*control).cmsg_type) = (level, kind);
        (*control).cmsg_len = libc::CMSG_LEN(size_of::<T>() as _) as _;
        libc::CMSG_DATA(control).cast::<T>().write_unaligned(value);
        header.msg_controllen = end as _;
    }
}

/// Tells the kernel how a run is to leave.
fn describe(header: &mut libc::msghdr, path: &Path, run: &Run) {
    if run.bytes.len() > run.stride {
        append(header, libc::SOL_UDP, libc::UDP_SEGMENT, run.stride as u16);
    }
    if run.tos != 0 {
        let (level, kind) =
            if path.is_v4() { (IPPROTO_IP, libc::IP_TOS) } else { (IPPROTO_IPV6, libc::IPV6_TCLASS) };
        append(header, level, kind, c_int::from(run.tos));
    }
    if path.local.is_none() && path.device.is_none() {
        return;
    }
    let device = path.device.map_or(0, NonZero::get);
    if path.is_v4() {
        let ipi_spec_dst = libc::in_addr { s_addr: path.local_v4().to_bits().to_be() };
        let info = libc::in_pktinfo { ipi_ifindex: device as _, ipi_spec_dst, ipi_addr: ipi_spec_dst };
        append(header, IPPROTO_IP, libc::IP_PKTINFO, info);
    } else {
        // Given a source too, IPv6 takes the device as a mere preference.
        let source = path.local.filter(|_| device == 0).unwrap_or(Ipv6Addr::UNSPECIFIED);
        let ipi6_addr = libc::in6_addr { s6_addr: source.octets() };
        append(
            header,
            IPPROTO_IPV6,
            libc::IPV6_PKTINFO,
            libc::in6_pktinfo { ipi6_addr, ipi6_ifindex: device },
        );
    }
}

pub(super) fn send_one(socket: &UdpSocket, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()> {
    let run = Run { tos, stride: datagram.len(), bytes: 0..datagram.len() };
    Headers::<1>::new().send(socket, path, [&run].into_iter(), datagram, |_| {}).map(drop)
}

/// The same, with a request for a timestamp as the datagram enters its device's queue.
pub(super) fn send_stamped(socket: &UdpSocket, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()> {
    let run = Run { tos, stride: datagram.len(), bytes: 0..datagram.len() };
    let ask = |header: &mut _| {
        append(header, libc::SOL_SOCKET, libc::SO_TIMESTAMPING, libc::SOF_TIMESTAMPING_TX_SCHED)
    };
    Headers::<1>::new().send(socket, path, [&run].into_iter(), datagram, ask).map(drop)
}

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
        self.0.send(socket.outlet(tunnel), path, runs, buffer, |_| {})
    }
}
