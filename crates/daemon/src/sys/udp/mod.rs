//! A UDP socket that moves many datagrams per system call: `recvmmsg` with GRO and the kernel's timestamps,
//! and `sendmmsg` with GSO. No call blocks or allocates.
//!
//! The kernel charges a datagram to its socket until it has left the interface's queue. So each tunnel sends its data
//! through an outlet: a further socket on the same port, which receives nothing. One that is backed up then fills only
//! its own buffer, and never that of control packets. `journal/real-networks.md` compares this module with quinn-udp.

mod batch;
mod path;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::OnceLock;

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockFilter, SockRef, Type};

pub use self::batch::{BATCH, MAX_MESSAGE, MAX_SEGMENTS, Received, Receiver, Run, SLOT, Sender};
pub use self::path::{LISTENING, PLAIN, Path, SPARES, mapped, unmapped};

/// The kernel doubles these, and uses the memory only while packets wait.
/// Data is shed at half the receive buffer, which must be more than one TCP flow's 4 MiB window takes up.
const RECEIVE_BUFFER: usize = 6 << 20;
const SEND_BUFFER: usize = 32 << 20;
/// Tunnels share outlets only beyond this many, which keeps the daemon within the usual 1,024 descriptors.
const OUTLETS: usize = 256;

/// It takes both IP versions, or on a host without IPv6 the one that there is.
pub struct Socket {
    udp: UdpSocket,
    address: SocketAddr,
    /// Each is opened when it is first needed.
    outlets: Box<[OnceLock<Option<UdpSocket>>]>,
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

/// Reads a socket option that consists of numbers.
fn option<const N: usize>(socket: RawFd, level: libc::c_int, name: libc::c_int) -> io::Result<[u32; N]> {
    let mut value = [0_u32; N];
    let mut size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, which is the size of `value`.
    let result = unsafe { libc::getsockopt(socket, level, name, value.as_mut_ptr().cast(), &mut size) };
    if result == 0 { Ok(value) } else { Err(io::Error::last_os_error()) }
}

/// A socket that is ready to be bound to `address`.
fn open(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
        socket.set_multicast_loop_v6(false)?;
    }
    // In a user namespace the host's limit cannot be overridden.
    setsockopt(&socket, sockopt::SndBufForce, &SEND_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SEND_BUFFER))?;
    Ok(socket)
}

fn open_outlet(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = open(address)?;
    if address.is_ipv6() {
        socket.set_multicast_all_v6(false)?;
    }
    // Broadcasts come to every socket on the port.
    socket.attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)])?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

impl Socket {
    pub fn bind(port: u16) -> io::Result<Self> {
        let [v6, v4] = [(Ipv6Addr::UNSPECIFIED, port).into(), (Ipv4Addr::UNSPECIFIED, port).into()];
        let (socket, address) = match open(v6) {
            Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => (open(v4)?, v4),
            socket => (socket?, v6),
        };
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        setsockopt(&socket, sockopt::IpRecvTos, &true)?;
        if address.is_ipv6() {
            setsockopt(&socket, sockopt::Ipv6RecvTClass, &true)?;
            setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
        } else {
            setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        }
        setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER)
            .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER))?;
        // The port is shared only once it is ours, so a second daemon still finds it taken.
        socket.bind(&address.into())?;
        socket.set_reuse_port(true)?;
        let udp = UdpSocket::from(socket);
        let address = udp.local_addr()?;

        // The sockets on a port form a group from when there are two. Its program picks the first for all that arrives.
        let outlet = open_outlet(address)?;
        let mut first = [libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 }];
        setsockopt(
            &udp,
            sockopt::AttachReusePortCbpf,
            &libc::sock_fprog { len: 1, filter: first.as_mut_ptr() },
        )?;
        let others = std::iter::repeat_with(OnceLock::new);
        Ok(Self {
            udp,
            address,
            outlets: [Some(outlet).into()].into_iter().chain(others).take(OUTLETS).collect(),
        })
    }

    pub fn port(&self) -> u16 {
        self.address.port()
    }

    /// The socket for the data of the tunnel with this number.
    fn outlet(&self, tunnel: usize) -> &UdpSocket {
        self.outlets[tunnel % OUTLETS]
            .get_or_init(|| open_outlet(self.address).ok())
            .as_ref()
            .unwrap_or(&self.udp)
    }

    /// Sends one control datagram, in fragments if it is too large for the interface.
    /// Should other tunnels' control packets have filled the buffer, it takes its tunnel's outlet.
    pub fn send_to(&self, tunnel: usize, datagram: &[u8], path: &Path) -> io::Result<()> {
        batch::send_one(&self.udp, datagram, path).or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => batch::send_one(self.outlet(tunnel), datagram, path),
            _ => Err(error),
        })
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
        let info: [u32; 9] =
            option(self.udp.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO).unwrap_or_default();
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

#[cfg(test)]
mod tests {
    use nix::poll::{PollFd, PollFlags, poll};

    use super::*;

    /// Sends runs to the socket itself, each through another outlet, and gives the datagrams that arrive up to one that
    /// starts with zero.
    fn echo(socket: &Socket, ip: &str, runs: &[(&[u8], usize)]) -> Vec<Vec<u8>> {
        let to = mapped(SocketAddr::new(ip.parse().unwrap(), socket.port()));
        let path = Path { local: Some(*to.ip()), ..Path::to(to, 3) };
        for (tunnel, &(bytes, stride)) in runs.iter().enumerate() {
            let run = Run { class: 0xba, stride, bytes: 0..bytes.len() };
            assert_eq!(Sender::default().send(socket, tunnel, &path, [&run].into_iter(), bytes).unwrap(), 1);
        }
        let (mut receiver, mut datagrams) = (Receiver::new(), Vec::<Vec<u8>>::new());
        while datagrams.last().is_none_or(|last| last[0] != 0) {
            assert_eq!(poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], 10_000_u16), Ok(1));
            receiver.receive(socket, 3, BATCH);
            for message in receiver.messages() {
                assert_eq!(Path { device: None, ..message.path }, path);
                assert_eq!((message.class, message.stamp.is_some()), (0xba, true));
                datagrams.extend(message.bytes.chunks(message.stride).map(<[u8]>::to_vec));
            }
        }
        datagrams
    }

    #[test]
    fn runs_arrive_as_their_datagrams_and_data_can_be_refused() {
        for ip in ["::1", "127.0.0.7"] {
            let socket = Socket::bind(0).unwrap();
            assert!(Socket::bind(socket.port()).is_err());
            let runs: [(&[u8], _); 2] = [(&[0x80, 1, 0x80, 2, 0x80], 2), (&[0, 3], 2)];
            socket.refuse(Some(Data::Plain)).unwrap();
            assert_eq!(echo(&socket, ip, &runs), [[0, 3]]);
            assert!(socket.backlog().drops > 0);
            socket.refuse(Some(Data::Sealed)).unwrap();
            assert_eq!(echo(&socket, ip, &[(&[4; 96], 48), (&[0; 33], 33)]), [[0; 33]]);
            socket.refuse(None).unwrap();
            assert_eq!(echo(&socket, ip, &runs), [&[0x80, 1][..], &[0x80, 2], &[0x80], &[0, 3]]);
        }
    }
}
