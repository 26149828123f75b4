//! A UDP socket that moves many datagrams per system call: `recvmmsg` with GRO and the kernel's timestamps,
//! and `sendmmsg` with GSO. No call blocks or allocates.

use std::io;
use std::mem::zeroed;
use std::net::{Ipv6Addr, SocketAddrV6, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr;
use std::time::Duration;

use nix::sys::socket::{SockaddrIn6, setsockopt, sockopt};
use socket2::{Domain, SockFilter, SockRef, Type};

/// Messages per system call.
pub const BATCH: usize = 32;
/// The most datagrams and bytes in one GSO message that every kernel takes.
pub const MAX_SEGMENTS: usize = 64;
pub const MAX_MESSAGE: usize = 65_400;
/// Room for the longest message.
pub const SLOT: usize = 1 << 16;
/// The kernel doubles these, and uses the memory only while packets wait. All tunnels share the send buffer,
/// so it is larger than what a few backed-up interfaces can hold of it.
/// Data is shed at half the receive buffer, which must be more than one TCP flow's 4 MiB window takes up.
const RECEIVE_BUFFER: usize = 6 << 20;
const SEND_BUFFER: usize = 32 << 20;

/// It takes both IP versions.
pub struct Socket {
    udp: UdpSocket,
    port: u16,
}

/// How the kernel can tell data from control packets.
#[derive(Clone, Copy)]
pub enum Data {
    /// The first byte has its top bit set.
    Plain,
    /// The length is a multiple of 16.
    Sealed,
}

/// The state of the receive queue.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    pub bytes: u32,
    pub limit: u32,
    /// Datagrams ever dropped, for lack of room or by [`Socket::refuse`].
    pub drops: u32,
}

impl Socket {
    pub fn bind(port: u16) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::IPV6, Type::DGRAM, None)?;
        socket.set_only_v6(false)?;
        socket.bind(&SocketAddrV6::new(Ipv6Addr::UNSPECIFIED, port, 0, 0).into())?;
        let socket = UdpSocket::from(socket);
        socket.set_nonblocking(true)?;
        socket.set_multicast_loop_v6(false)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        // In a user namespace the host's limit cannot be overridden.
        setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER)
            .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER))?;
        setsockopt(&socket, sockopt::SndBufForce, &SEND_BUFFER)
            .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SEND_BUFFER))?;
        Ok(Self { port: socket.local_addr()?.port(), udp: socket })
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// Sends one datagram, in fragments if it is too large for the interface.
    pub fn send_to(&self, datagram: &[u8], to: SocketAddrV6) -> io::Result<()> {
        self.udp.send_to(datagram, to).map(drop)
    }

    /// Has the kernel drop all data, or ends that.
    pub fn refuse(&self, data: Option<Data>) -> io::Result<()> {
        use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
        const UDP_HEADER: u32 = 8;
        let socket = SockRef::from(&self.udp);
        let (load, mask, value) = match data {
            None => return socket.detach_filter(),
            Some(Data::Plain) => (BPF_B | BPF_ABS, 0x80, 0x80),
            Some(Data::Sealed) => (BPF_LEN, 15, UDP_HEADER),
        };
        let step =
            |code: u32, skip_if_false, operand| SockFilter::new(code as u16, 0, skip_if_false, operand);
        socket.attach_filter(&[
            step(BPF_LD | load, 0, UDP_HEADER),
            step(BPF_ALU | BPF_AND, 0, mask),
            step(BPF_JMP | BPF_JEQ, 1, value),
            step(BPF_RET, 0, 0),
            step(BPF_RET, 0, u32::MAX),
        ])
    }

    /// Reads `SO_MEMINFO`, which every kernel with UDP GRO has.
    pub fn backlog(&self) -> Backlog {
        let mut info = [0_u32; 9];
        let mut size = size_of_val(&info) as libc::socklen_t;
        let fd = self.udp.as_raw_fd();
        // SAFETY: the kernel writes at most `size` bytes, which is the size of `info`.
        unsafe {
            libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, info.as_mut_ptr().cast(), &mut size)
        };
        Backlog {
            bytes: info[libc::SK_MEMINFO_RMEM_ALLOC as usize],
            limit: info[libc::SK_MEMINFO_RCVBUF as usize],
            drops: info[libc::SK_MEMINFO_DROPS as usize],
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}

/// Room for a timestamp and a segment size, aligned as control messages must be.
type Control = [u64; 8];

/// What one message's header points to.
#[derive(Clone, Copy)]
struct Parts {
    address: libc::sockaddr_in6,
    data: libc::iovec,
    control: Control,
}

/// The C structures of one batch. They point into each other, so they are filled in just before each call.
struct Headers {
    headers: [libc::mmsghdr; BATCH],
    parts: [Parts; BATCH],
}

// SAFETY: the pointers are written afresh before each call, and read only through the box that they point into.
unsafe impl Send for Headers {}

impl Headers {
    fn new() -> Box<Self> {
        // SAFETY: these C structures hold only integers and raw pointers, for which zero is valid.
        Box::new(unsafe { zeroed() })
    }

    fn link(&mut self, index: usize, data: *mut u8, length: usize, control: usize) -> &mut libc::msghdr {
        let (header, parts) = (&mut self.headers[index].msg_hdr, &mut self.parts[index]);
        parts.data = libc::iovec { iov_base: data.cast(), iov_len: length };
        header.msg_name = (&raw mut parts.address).cast();
        header.msg_namelen = size_of::<libc::sockaddr_in6>() as _;
        header.msg_iov = &raw mut parts.data;
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut parts.control).cast();
        header.msg_controllen = control as _;
        header
    }
}

/// Datagrams from one sender, back to back. All but the last are `stride` bytes long.
pub struct Received<'a> {
    pub from: SocketAddrV6,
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
    batch: Box<Headers>,
    count: usize,
}

impl Receiver {
    pub fn new() -> Self {
        Self { slots: vec![0; BATCH * SLOT], batch: Headers::new(), count: 0 }
    }

    /// Reads up to `most` messages, and says whether that left the socket empty.
    ///
    /// The host's longest frame comes as a full message and a short one. These are read together, so that the
    /// frame is joined again, and no second thread waits for the first to be done with their tunnel.
    pub fn receive(&mut self, socket: &Socket, most: usize) -> bool {
        self.count = 0;
        let is_full = |message: Received<'_>| message.bytes.len() + message.stride > MAX_MESSAGE;
        self.append(socket, most.min(BATCH - 1))
            || self.messages().last().is_some_and(is_full) && self.append(socket, 1)
    }

    fn append(&mut self, socket: &Socket, most: usize) -> bool {
        for (index, slot) in self.slots.chunks_exact_mut(SLOT).enumerate().skip(self.count).take(most) {
            self.batch.link(index, slot.as_mut_ptr(), SLOT, size_of::<Control>());
        }
        let (fd, headers) = (socket.udp.as_raw_fd(), self.batch.headers[self.count..][..most].as_mut_ptr());
        // SAFETY: that many headers were just pointed at buffers in `self`, with their true sizes.
        let count = unsafe { libc::recvmmsg(fd, headers, most as _, 0, ptr::null_mut()) };
        let count = count.try_into().unwrap_or(0);
        self.count += count;
        count < most
    }

    /// The messages of the last read.
    pub fn messages(&mut self) -> impl Iterator<Item = Received<'_>> {
        let headers = self.batch.headers.iter().zip(&self.batch.parts).take(self.count);
        headers.zip(self.slots.chunks_exact_mut(SLOT)).map(|((header, parts), slot)| {
            let bytes = &mut slot[..header.msg_len as usize];
            let from = SockaddrIn6::from(parts.address).into();
            let mut message = Received { from, stamp: None, stride: bytes.len(), bytes };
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
                            message.stride = data.cast::<libc::c_int>().read_unaligned() as usize;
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

/// Datagrams for one address, back to back in a buffer. All but the last are `stride` bytes long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub to: SocketAddrV6,
    pub stride: usize,
    pub bytes: Range<usize>,
}

impl Run {
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.stride)
    }
}

pub struct Sender(Box<Headers>);

impl Default for Sender {
    fn default() -> Self {
        Self(Headers::new())
    }
}

impl Sender {
    /// Sends up to [`BATCH`] runs, and says how many. An error is the first run's.
    pub fn send<'a>(
        &mut self,
        socket: &Socket,
        runs: impl Iterator<Item = (&'a Run, &'a [u8])>,
    ) -> io::Result<usize> {
        let mut count = 0;
        for (run, buffer) in runs.take(BATCH) {
            let bytes = &buffer[run.bytes.clone()];
            self.0.parts[count].address = *SockaddrIn6::from(run.to).as_ref();
            let header = self.0.link(count, bytes.as_ptr().cast_mut(), bytes.len(), 0);
            if bytes.len() > run.stride {
                // SAFETY: the control buffer is aligned, and larger than one message with a `u16` in it.
                unsafe {
                    header.msg_controllen = libc::CMSG_SPACE(size_of::<u16>() as _) as _;
                    let control = libc::CMSG_FIRSTHDR(header);
                    (*control).cmsg_level = libc::SOL_UDP;
                    (*control).cmsg_type = libc::UDP_SEGMENT;
                    (*control).cmsg_len = libc::CMSG_LEN(size_of::<u16>() as _) as _;
                    libc::CMSG_DATA(control).cast::<u16>().write_unaligned(run.stride as u16);
                }
            }
            count += 1;
        }
        // SAFETY: the first `count` headers point into `self` and at borrowed bytes, which the kernel only reads.
        let sent =
            unsafe { libc::sendmmsg(socket.udp.as_raw_fd(), self.0.headers.as_mut_ptr(), count as _, 0) };
        sent.try_into().map_err(|_| io::Error::last_os_error())
    }
}

#[cfg(test)]
mod tests {
    use nix::poll::{PollFd, PollFlags, poll};

    use super::*;

    /// Sends runs to the socket itself, and gives the datagrams that arrive up to one that starts with zero.
    fn echo(socket: &Socket, runs: &[(&[u8], usize)]) -> Vec<Vec<u8>> {
        let to = SocketAddrV6::new(Ipv6Addr::LOCALHOST, socket.port(), 0, 0);
        for &(bytes, stride) in runs {
            let run = Run { to, stride, bytes: 0..bytes.len() };
            assert_eq!(Sender::default().send(socket, [(&run, bytes)].into_iter()).unwrap(), 1);
        }
        let (mut receiver, mut datagrams) = (Receiver::new(), Vec::<Vec<u8>>::new());
        while datagrams.last().is_none_or(|last| last[0] != 0) {
            assert_eq!(poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], 10_000_u16), Ok(1));
            receiver.receive(socket, BATCH);
            for message in receiver.messages() {
                assert_eq!((message.from, message.stamp.is_some()), (to, true));
                datagrams.extend(message.bytes.chunks(message.stride).map(<[u8]>::to_vec));
            }
        }
        datagrams
    }

    #[test]
    fn runs_arrive_as_their_datagrams_and_data_can_be_refused() {
        let socket = Socket::bind(0).unwrap();
        let runs: [(&[u8], _); 2] = [(&[0x80, 1, 0x80, 2, 0x80], 2), (&[0, 3], 2)];
        socket.refuse(Some(Data::Plain)).unwrap();
        assert_eq!(echo(&socket, &runs), [[0, 3]]);
        assert!(socket.backlog().drops > 0);
        socket.refuse(Some(Data::Sealed)).unwrap();
        assert_eq!(echo(&socket, &[(&[4; 96], 48), (&[0; 33], 33)]), [[0; 33]]);
        socket.refuse(None).unwrap();
        assert_eq!(echo(&socket, &runs), [&[0x80, 1][..], &[0x80, 2], &[0x80], &[0, 3]]);
    }
}
