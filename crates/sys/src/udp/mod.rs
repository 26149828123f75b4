//! A UDP socket that moves many datagrams per system call: `recvmmsg` with GRO and the kernel's timestamps,
//! and `sendmmsg` with GSO. No call blocks or allocates.
//!
//! The kernel charges a datagram to its socket until it has left the interface's queue. So each tunnel sends its data
//! through an outlet: a further socket on the same port, which nobody reads. One that is backed up then fills only
//! its own buffer, and never that of control packets. `journal/real-networks.md` compares this module with quinn-udp.
//!
//! What arrives is dealt by tunnel among a few *receive queues*, which are sockets on that port too. So threads read
//! different neighbours side by side, and one that floods us fills only its own queue.

mod batch;
mod devices;
mod headers;
mod options;
mod route;
mod sample;
mod strict;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::OnceLock;

pub use neap_bpf::MARK;
use neap_packet::path::Path;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockFilter, SockRef};

pub use self::batch::{BATCH, Received, Receiver, Sender};
use self::devices::DeviceSockets;
use self::headers::send_one;
use self::options::{marked, option, set_option};
pub use self::route::preferred_source;
pub use self::sample::Sample;

/// The kernel doubles these, and uses the memory only while packets wait.
/// Data is shed at half the receive buffer, which must be more than one TCP flow's 4 MiB window takes up.
/// It must also outlast a host's ordinary stalls. This much holds about 25 ms of 3 Gbit/s.
const RECEIVE_BUFFER: usize = 16 << 20;
const SEND_BUFFER: usize = 32 << 20;
/// Tunnels share outlets only beyond this many, which keeps the daemon within the usual 1,024 descriptors.
const OUTLETS: usize = 256;
/// As many as there can be forwarding threads.
pub const QUEUES: usize = 8;

/// It takes both IP versions, or on a host without IPv6 the one that there is.
pub struct Socket {
    /// The first also sends control packets, and takes all multicast.
    queues: Vec<UdpSocket>,
    data: Data,
    address: SocketAddr,
    /// Each is opened when it is first needed.
    outlets: Box<[OnceLock<Option<UdpSocket>>]>,
    /// It sends nothing in fragments.
    strict: UdpSocket,
    on_devices: DeviceSockets,
}

/// How the kernel can tell data from control packets, and one tunnel from another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Data {
    /// The first byte has its top bit set, and each tunnel is an interface.
    Plain,
    /// The length is a multiple of 16, and the high half of the seventh byte is the low end of the link's number.
    Sealed,
}

/// The state of a receive queue.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    pub bytes: u32,
    pub limit: u32,
    /// Datagrams ever dropped, for lack of room or by [`Socket::refuse`].
    pub drops: u32,
}

/// A socket that is ready to be bound to `address`.
fn open(address: SocketAddr, data: Data) -> io::Result<socket2::Socket> {
    let socket = marked(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
        socket.set_multicast_loop_v6(false)?;
        // We follow the interfaces' addresses ourselves, so the kernel need not look up the source of each datagram.
        socket.set_freebind_v6(data == Data::Plain)?;
        // A tunnel such as VXLAN picks its outer port by a hash. With a flow label, ours would differ from the kernel's relay's.
        if data == Data::Plain {
            set_option(socket.as_raw_fd(), libc::IPPROTO_IPV6, libc::IPV6_AUTOFLOWLABEL, 0)?;
        }
    }
    // The kernel may ask any socket on the port whether to merge what arrives.
    setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
    // In a user namespace the host's limit cannot be overridden.
    setsockopt(&socket, sockopt::SndBufForce, &SEND_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SEND_BUFFER))?;
    Ok(socket)
}

/// Binds a further socket to a port that is ours.
fn join(socket: socket2::Socket, address: SocketAddr) -> io::Result<UdpSocket> {
    if address.is_ipv6() {
        socket.set_multicast_all_v6(false)?;
    }
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// A tunnel's first packet waits for this, so it has no filter. The kernel compiles each under one lock for the whole
/// machine, which another program's loading can hold for seconds.
fn open_outlet(address: SocketAddr, data: Data) -> io::Result<UdpSocket> {
    join(open(address, data)?, address)
}

/// Broadcasts come to every socket on the port. In an outlet they would take the room of the kernel's own reports.
fn discard_broadcasts(outlet: &UdpSocket) {
    /// More than the buffer holds, so that a flood cannot keep the caller here.
    const MOST: usize = 1024;
    _ = (0..MOST).try_for_each(|_| outlet.recv(&mut []).map(drop));
}

fn open_queue(address: SocketAddr, data: Data) -> io::Result<socket2::Socket> {
    let socket = open(address, data)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&socket, sockopt::IpRecvTos, &true)?;
    if address.is_ipv6() {
        setsockopt(&socket, sockopt::Ipv6RecvTClass, &true)?;
        setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
    } else {
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
    }
    setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER))?;
    Ok(socket)
}

/// The receive queue that takes a tunnel's unicast datagrams. The number is that of its interface, or of a built-in one's link.
pub fn queue_of(number: u32) -> usize {
    number as usize % QUEUES
}

/// The sockets on a port form a group, in the order of binding. This gives it the program that picks one for a datagram.
fn steer(socket: &UdpSocket, data: Data) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_LD, BPF_MOD, BPF_RET, BPF_RSH, BPF_W};
    let (size, at, shift) = match data {
        Data::Plain => (BPF_W, (libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX) as u32, 0),
        Data::Sealed => (BPF_B, 6, 4),
    };
    let mut program = [
        (BPF_LD | size | BPF_ABS, at),
        (BPF_ALU | BPF_RSH, shift),
        (BPF_ALU | BPF_MOD, QUEUES as u32),
        (BPF_RET | BPF_A, 0),
    ]
    .map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// Opens a socket for both IP versions, or for IPv4 on a kernel without IPv6. Also gives the address to bind it to.
pub fn open_for_any_address<T>(
    port: u16,
    open: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<(T, SocketAddr)> {
    let [v6, v4] = [(Ipv6Addr::UNSPECIFIED, port).into(), (Ipv4Addr::UNSPECIFIED, port).into()];
    match open(v6) {
        Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => Ok((open(v4)?, v4)),
        socket => Ok((socket?, v6)),
    }
}

impl Socket {
    pub fn bind(port: u16, data: Data) -> io::Result<Self> {
        let (first, address) = open_for_any_address(port, |address| open_queue(address, data))?;
        // The port is shared only once it is ours, so a second daemon still finds it taken.
        first.bind(&address.into())?;
        first.set_reuse_port(true)?;
        let mut queues = vec![UdpSocket::from(first)];
        let address = queues[0].local_addr()?;
        while queues.len() < QUEUES {
            queues.push(join(open_queue(address, data)?, address)?);
        }
        steer(&queues[0], data)?;
        let outlets = std::iter::repeat_with(OnceLock::new).take(OUTLETS).collect();
        let strict = strict::forbid_fragments(open_outlet(address, data)?)?;
        Ok(Self { queues, data, address, outlets, strict, on_devices: DeviceSockets::default() })
    }

    pub fn queue(&self, queue: usize) -> BorrowedFd<'_> {
        self.queues[queue].as_fd()
    }

    /// Which of the queues are empty.
    pub fn empty_queues(&self) -> [bool; QUEUES] {
        let mut queues: [_; QUEUES] =
            std::array::from_fn(|it| PollFd::new(self.queue(it), PollFlags::POLLIN));
        let known = poll(&mut queues, PollTimeout::ZERO).is_ok();
        queues.map(|queue| known && queue.any() == Some(false))
    }

    pub fn port(&self) -> u16 {
        self.address.port()
    }

    /// The socket for the data of the tunnel with this number.
    fn outlet(&self, tunnel: usize) -> &UdpSocket {
        self.outlets[tunnel % OUTLETS]
            .get_or_init(|| open_outlet(self.address, self.data).ok())
            .as_ref()
            .unwrap_or(&self.queues[0])
    }

    /// Gives `send` the socket for a tunnel's data on this path, or without a tunnel the one for control packets.
    fn with_socket<T>(
        &self,
        tunnel: Option<usize>,
        path: &Path,
        send: impl FnOnce(&UdpSocket) -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(device) = devices::needed_by(path) else {
            return send(tunnel.map_or(&self.queues[0], |it| self.outlet(it)));
        };
        let key = (device, tunnel.map(|it| it % OUTLETS));
        send(&*self.on_devices.get(key, self.port(), |address| open_outlet(address.into(), self.data))?)
    }

    fn with_strict_socket<T>(
        &self,
        path: &Path,
        send: impl FnOnce(&UdpSocket) -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(device) = devices::needed_by(path) else { return send(&self.strict) };
        let open = |address: SocketAddrV6| strict::forbid_fragments(open_outlet(address.into(), self.data)?);
        // No outlet has this number.
        send(&*self.on_devices.get((device, Some(OUTLETS)), self.port(), open)?)
    }

    /// Sends a datagram that nothing may fragment, on this host or beyond.
    pub fn send_unfragmented(&self, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.with_strict_socket(path, |socket| send_one(socket, datagram, 0, path))
    }

    /// The largest UDP payload that needs no fragments on this path, as far as ICMP has told.
    pub fn payload(&self, path: &Path) -> io::Result<usize> {
        Ok(self.with_strict_socket(path, |socket| strict::mtu(socket, path))?.saturating_sub(path.headers()))
    }

    /// Sends one control datagram, in fragments if it is too large for the interface.
    /// Should other tunnels' control packets have filled the buffer, it takes its tunnel's outlet.
    pub fn send_to(&self, tunnel: usize, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()> {
        let send = |socket: &_| send_one(socket, datagram, tos, path);
        self.with_socket(None, path, send).or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => self.with_socket(Some(tunnel), path, send),
            _ => Err(error),
        })
    }

    /// Sends a short datagram as the tunnel's data would be, and gives the frame that the kernel made of it.
    pub fn sample(&self, tunnel: usize, datagram: &[u8], path: &Path) -> io::Result<Option<Sample>> {
        self.with_socket(Some(tunnel), path, |outlet| {
            // A frame that came back late would keep a receive queue looking ready.
            if std::ptr::eq(outlet, &self.queues[0]) {
                Ok(None)
            } else {
                discard_broadcasts(outlet);
                sample::send(outlet, datagram, path)
            }
        })
    }

    /// Has the kernel drop a queue's messages of data that have `over` so many bytes, or ends that.
    pub fn refuse(&self, queue: usize, over: Option<u16>) -> io::Result<()> {
        use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
        const UDP_HEADER: u32 = 8;
        let socket = SockRef::from(&self.queues[queue]);
        let Some(over) = over else { return socket.detach_filter() };
        let (load, mask, value) = match self.data {
            Data::Plain => (BPF_B | BPF_ABS, 0x80, 0x80),
            Data::Sealed => (BPF_LEN, 15, UDP_HEADER),
        };
        let step =
            |code: u32, skip_if_false, operand| SockFilter::new(code as u16, 0, skip_if_false, operand);
        socket.attach_filter(&[
            step(BPF_LD | BPF_LEN, 0, 0),
            step(BPF_JMP | BPF_JGT, 4, UDP_HEADER + u32::from(over)),
            step(BPF_LD | load, 0, UDP_HEADER),
            step(BPF_ALU | BPF_AND, 0, mask),
            step(BPF_JMP | BPF_JEQ, 1, value),
            step(BPF_RET, 0, 0),
            step(BPF_RET, 0, u32::MAX),
        ])
    }

    /// Reads `SO_MEMINFO`, which every kernel with UDP GRO has.
    pub fn backlog(&self, queue: usize) -> Backlog {
        let info: [u32; 9] =
            option(self.queues[queue].as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO).unwrap_or_default();
        Backlog {
            bytes: info[libc::SK_MEMINFO_RMEM_ALLOC as usize],
            limit: info[libc::SK_MEMINFO_RCVBUF as usize],
            drops: info[libc::SK_MEMINFO_DROPS as usize],
        }
    }
}

#[cfg(test)]
mod tests {
    use neap_packet::path::{Run, mapped};

    use super::*;

    /// Sends runs to the socket itself, each through another outlet, and gives the datagrams that arrive up to one that
    /// starts with zero. They must all come to this queue.
    fn echo(socket: &Socket, queue: usize, ip: &str, runs: &[(&[u8], usize)]) -> Vec<Vec<u8>> {
        let to = mapped(SocketAddr::new(ip.parse().unwrap(), socket.port()));
        let path = Path { local: Some(*to.ip()), ..Path::to(to, 3) };
        for (tunnel, &(bytes, stride)) in runs.iter().enumerate() {
            let run = Run { tos: 0xba, hop_limit: None, stride, bytes: 0..bytes.len() };
            assert_eq!(Sender::default().send(socket, tunnel, &path, [&run].into_iter(), bytes).unwrap(), 1);
        }
        let (mut receiver, mut datagrams) = (Receiver::default(), Vec::<Vec<u8>>::new());
        while datagrams.last().is_none_or(|last| last[0] != 0) {
            assert_eq!(poll(&mut [PollFd::new(socket.queue(queue), PollFlags::POLLIN)], 10_000_u16), Ok(1));
            assert!(socket.empty_queues().iter().enumerate().all(|(it, &empty)| empty == (it != queue)));
            receiver.receive(socket, 3, queue, BATCH);
            for message in receiver.messages() {
                assert_eq!(Path { device: None, ..message.path }, path);
                assert_eq!((message.tos, message.stamp.is_some()), (0xba, true));
                datagrams.extend(message.bytes.chunks(message.stride).map(<[u8]>::to_vec));
            }
        }
        datagrams
    }

    #[test]
    fn runs_arrive_as_their_datagrams_and_data_can_be_refused() {
        for ip in ["::1", "127.0.0.7"] {
            let socket = Socket::bind(0, Data::Plain).unwrap();
            assert!(Socket::bind(socket.port(), Data::Plain).is_err());
            let (runs, loopback) = ([(&[0x80, 1, 0x80, 2, 0x80][..], 2), (&[0, 3], 2)], 1);
            socket.refuse(loopback, Some(4)).unwrap();
            let short = (&[0x80, 4, 4, 4][..], 4);
            assert_eq!(echo(&socket, loopback, ip, &[runs[0], short, runs[1]]), [short.0, &[0, 3]]);
            socket.refuse(loopback, Some(0)).unwrap();
            assert_eq!(echo(&socket, loopback, ip, &runs), [[0, 3]]);
            assert!(socket.backlog(loopback).drops > 0);
            socket.refuse(loopback, None).unwrap();
            assert_eq!(echo(&socket, loopback, ip, &runs), [&[0x80, 1][..], &[0x80, 2], &[0x80], &[0, 3]]);
        }
    }

    #[test]
    fn an_outlet_has_no_filter_and_broadcasts_do_not_silence_its_reports() {
        let (socket, sender) =
            (Socket::bind(0, Data::Sealed).unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        sender.set_broadcast(true).unwrap();
        for _ in 0..2000 {
            sender.send_to(&[0; 100], ("127.255.255.255", socket.port())).unwrap();
        }
        let to = mapped(SocketAddr::new(Ipv4Addr::LOCALHOST.into(), socket.port()));
        assert!(socket.payload(&Path::to(to, 3)).unwrap() > 60_000);
        assert!(SockRef::from(socket.outlet(0)).detach_filter().is_err());
    }

    #[test]
    fn the_mtu_is_told_for_both_ip_versions() {
        let socket = Socket::bind(0, Data::Sealed).unwrap();
        for ip in ["::1", "127.0.0.7"] {
            let to = mapped(SocketAddr::new(ip.parse().unwrap(), socket.port()));
            assert!(socket.payload(&Path::to(to, 3)).unwrap() > 60_000);
        }
    }

    #[test]
    fn sealed_messages_go_to_the_queue_of_their_link_and_each_queue_refuses_data_by_itself() {
        let socket = Socket::bind(0, Data::Sealed).unwrap();
        socket.refuse(3, Some(0)).unwrap();
        for (link, ip) in (0..20_u32).zip(["::1", "127.0.0.7"].into_iter().cycle()) {
            let message = |first, size: usize| {
                [&[first, 0, 0, 0][..], &(link << 20 | 0xf_ffff).to_le_bytes(), &vec![0; size - 8]].concat()
            };
            let (data, control, queue) = (message(4, 48), message(0, 33), link as usize % QUEUES);
            let arrived = echo(&socket, queue, ip, &[(&data, 48), (&control, 33)]);
            assert_eq!(arrived, [data, control][usize::from(queue == 3)..]);
        }
    }
}
