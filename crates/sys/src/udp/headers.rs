//! The message headers that the system calls take, and the control messages that say how a datagram is to leave.

use std::io;
use std::mem::zeroed;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZero;
use std::os::fd::AsRawFd;

use libc::{IPPROTO_IP, IPPROTO_IPV6, c_int};
use neap_packet::path::{Path, Run, unmapped};
use nix::sys::socket::{SockaddrIn, SockaddrIn6};

/// Room for a timestamp, a segment size, a local address and a TOS, aligned as control messages must be.
pub(super) type Control = [u64; 16];

#[derive(Clone, Copy)]
pub(super) union Address {
    pub(super) v4: libc::sockaddr_in,
    pub(super) v6: libc::sockaddr_in6,
}

/// What one message's header points to.
#[derive(Clone, Copy)]
pub(super) struct Parts {
    pub(super) address: Address,
    data: libc::iovec,
    control: Control,
}

/// The C structures of one batch. They point into each other, so they must not move between filling in and a call.
pub(super) struct Headers<const N: usize> {
    pub(super) headers: [libc::mmsghdr; N],
    pub(super) parts: [Parts; N],
}

impl<const N: usize> Headers<N> {
    pub(super) fn new() -> Self {
        // SAFETY: these C structures hold only integers and raw pointers, for which zero is valid.
        unsafe { zeroed() }
    }

    pub(super) fn link(
        &mut self,
        index: usize,
        data: *mut u8,
        length: usize,
        control: usize,
    ) -> &mut libc::msghdr {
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
    pub(super) fn send<'a>(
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
pub(super) fn append<T>(header: &mut libc::msghdr, level: c_int, kind: c_int, value: T) {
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
    if let Some(hop_limit) = run.hop_limit {
        let (level, kind) =
            if path.is_v4() { (IPPROTO_IP, libc::IP_TTL) } else { (IPPROTO_IPV6, libc::IPV6_HOPLIMIT) };
        append(header, level, kind, c_int::from(hop_limit));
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
        let source = path.local.unwrap_or(Ipv6Addr::UNSPECIFIED);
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
    let run = Run { tos, hop_limit: None, stride: datagram.len(), bytes: 0..datagram.len() };
    Headers::<1>::new().send(socket, path, [&run].into_iter(), datagram, |_| {}).map(drop)
}

/// The same, with a request for timestamps as the datagram enters its device's queue, and as a driver takes it.
pub(super) fn send_stamped(socket: &UdpSocket, datagram: &[u8], path: &Path) -> io::Result<()> {
    let run = Run { tos: 0, hop_limit: None, stride: datagram.len(), bytes: 0..datagram.len() };
    let ask = |header: &mut _| {
        append(
            header,
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPING,
            libc::SOF_TIMESTAMPING_TX_SCHED | libc::SOF_TIMESTAMPING_TX_SOFTWARE,
        )
    };
    Headers::<1>::new().send(socket, path, [&run].into_iter(), datagram, ask).map(drop)
}
