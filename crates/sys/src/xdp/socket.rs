//! The AF_XDP sockets of one queue of a device.
//!
//! They always copy. That works alike with every driver, and frames then leave only within a system call of ours, so the
//! caller can check their time first. Receiving has a socket of its own, because polling one that can send makes it send.

use std::mem::zeroed;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::{io, slice};

use libc::{SOL_XDP, c_int, xdp_desc};
use nix::errno::Errno;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Socket, Type};

use super::ring::{Mapping, Ring};
use crate::bpf::join;
use crate::udp::MARK;

pub const LONGEST_SENT: usize = FrameSize::Usual as usize;
/// Frames wait here while the card is full, so this takes the place of a qdisc's thousand.
const SEND_FRAMES: u32 = 2048;
/// About 10 ms of what one core can forward, which outlasts a few of the scheduler's slices.
pub const RECEIVE_FRAMES: u32 = 8192;
/// More than all frames are charged, so that only the ring limits them.
const SEND_BUFFER: usize = 8 << 20;

/// The memory that each of a ring's frames has.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum FrameSize {
    #[default]
    Usual = 2048,
    /// With pages of this size, no device lets a program like ours have longer frames.
    Jumbo = 4096,
}

impl FrameSize {
    pub fn for_mtu(mtu: usize) -> Self {
        let with_vlan = mtu + libc::ETH_HLEN as usize + 4;
        if with_vlan > Self::Usual.longest_received() { Self::Jumbo } else { Self::Usual }
    }

    /// The kernel keeps headroom in front of what it receives.
    pub(super) fn longest_received(self) -> usize {
        self as usize - 256
    }
}

/// How many queues a device has in use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Queues {
    pub receiving: u32,
    pub sending: u32,
}

/// A device that does not say has at least one each way.
pub fn queues(device: u32) -> io::Result<Queues> {
    const ETHTOOL_GCHANNELS: u32 = 0x3c;
    let (name, socket) =
        (nix::net::if_::if_indextoname(device)?, UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?);
    let mut channels = [ETHTOOL_GCHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
    // SAFETY: zero is valid for the request, and it points at the nine numbers that this command writes.
    let result = unsafe {
        let mut request: libc::ifreq = zeroed();
        request.ifr_name.iter_mut().zip(name.as_bytes()).for_each(|(to, &from)| *to = from as _);
        request.ifr_ifru.ifru_data = channels.as_mut_ptr().cast();
        libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request)
    };
    let [.., receiving, sending, _, both] = channels;
    match Errno::result(result) {
        Ok(_) | Err(Errno::EOPNOTSUPP) => {
            Ok(Queues { receiving: (receiving + both).max(1), sending: (sending + both).max(1) })
        }
        Err(error) => Err(error.into()),
    }
}

fn set<T>(socket: &Socket, name: c_int, value: T) -> io::Result<()> {
    let (socket, value) = (socket.as_raw_fd(), (&raw const value).cast());
    // SAFETY: the kernel reads only as many bytes as the value has.
    Errno::result(unsafe { libc::setsockopt(socket, SOL_XDP, name, value, size_of::<T>() as _) })?;
    Ok(())
}

/// Reads an option that consists of numbers.
fn get<const N: usize>(socket: &Socket, name: c_int) -> io::Result<[u64; N]> {
    let (socket, mut value, mut size) =
        (socket.as_raw_fd(), [0; N], size_of::<[u64; N]>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `size` bytes.
    Errno::result(unsafe { libc::getsockopt(socket, SOL_XDP, name, value.as_mut_ptr().cast(), &mut size) })?;
    // An old kernel has another layout.
    if size as usize == size_of_val(&value) { Ok(value) } else { Err(Errno::EOPNOTSUPP.into()) }
}

fn bind(socket: &Socket, device: u32, queue: u32, shares_with: Option<&Socket>) -> io::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        sxdp_flags: if shares_with.is_some() { libc::XDP_SHARED_UMEM } else { libc::XDP_COPY },
        sxdp_ifindex: device,
        sxdp_queue_id: queue,
        sxdp_shared_umem_fd: shares_with.map_or(0, |it| it.as_raw_fd() as _),
    };
    let size = size_of_val(&address) as _;
    // SAFETY: the kernel reads only as many bytes as the address has.
    Errno::result(unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size) })?;
    Ok(())
}

/// Opens a ring that sends by this queue, and if it `receives`, one for the frames of a [`Program`](super::Program).
pub fn open(
    device: u32,
    queue: u32,
    receives: bool,
    size: FrameSize,
) -> io::Result<(TxRing, Option<RxRing>)> {
    let new = || Socket::new(libc::AF_XDP.into(), Type::RAW.nonblocking(), None);
    let (socket, to_fill) = (new()?, if receives { RECEIVE_FRAMES } else { 0 });
    let address_of = |frame: u32| u64::from(frame) * size as u64;
    let frames = Arc::new(Mapping::new((SEND_FRAMES + to_fill) as usize * size as usize, None)?);
    set(&socket, libc::XDP_UMEM_REG, [frames.base as u64, frames.length as u64, join(size as u32, 0), 0])?;
    set(&socket, libc::XDP_UMEM_FILL_RING, to_fill.max(1))?;
    set(&socket, libc::XDP_UMEM_COMPLETION_RING, SEND_FRAMES)?;
    set(&socket, libc::XDP_TX_RING, SEND_FRAMES)?;
    socket.set_mark(MARK)?;
    setsockopt(&socket, sockopt::SndBufForce, &SEND_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SEND_BUFFER))?;
    let offsets: [u64; 16] = get(&socket, libc::XDP_MMAP_OFFSETS)?;
    let [rx, tx, fill, completion] = std::array::from_fn(|ring| {
        let [producer, consumer, desc, flags] = offsets.as_chunks().0[ring];
        libc::xdp_ring_offset { producer, consumer, desc, flags }
    });
    let fill = Ring::<u64>::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_FILL_RING, fill, to_fill.max(1))?;
    let completed = Ring::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_COMPLETION_RING, completion, SEND_FRAMES)?;
    let ring = Ring::map(socket.as_fd(), libc::XDP_PGOFF_TX_RING as _, tx, SEND_FRAMES)?;
    for position in 0..to_fill {
        // SAFETY: the kernel has none of the entries yet.
        unsafe { fill.entry(position).write(address_of(SEND_FRAMES + position)) };
    }
    fill.produce_to(to_fill);
    bind(&socket, device, queue, None)?;
    let receiving = receives.then(|| -> io::Result<_> {
        let own = new()?;
        set(&own, libc::XDP_RX_RING, RECEIVE_FRAMES)?;
        let ring = Ring::map(own.as_fd(), libc::XDP_PGOFF_RX_RING as _, rx, RECEIVE_FRAMES)?;
        bind(&own, device, queue, Some(&socket))?;
        Ok(RxRing {
            gauge: Gauge { ring, socket: own }.into(),
            fill,
            frames: frames.clone(),
            size,
            next: 0,
            end: 0,
        })
    });
    let (receiving, free) = (receiving.transpose()?, (0..SEND_FRAMES).map(address_of).collect());
    Ok((TxRing { gauge: Gauge { ring, socket }.into(), completed, frames, free, next: 0 }, receiving))
}

/// What any thread may do with a ring, while another writes or reads it.
pub struct Gauge {
    ring: Ring<xdp_desc>,
    socket: Socket,
}

impl Gauge {
    /// How many frames are in the ring.
    pub fn waiting(&self) -> usize {
        self.ring.waiting() as usize
    }

    /// Has the kernel send some of a [`TxRing`]'s frames. `EAGAIN` means that more are left, and `EBUSY` that the device
    /// has dropped the last one that was taken.
    pub fn kick(&self) -> io::Result<()> {
        self.socket.send_with_flags(&[], libc::MSG_DONTWAIT).map(drop)
    }

    /// The frames that an [`RxRing`] has had no room for.
    pub fn drops(&self) -> u64 {
        get(&self.socket, libc::XDP_STATISTICS).map_or(0, |[no_frame, _, _, full, _, _]| no_frame + full)
    }
}

impl AsFd for Gauge {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub struct TxRing {
    gauge: Arc<Gauge>,
    completed: Ring<u64>,
    frames: Arc<Mapping>,
    /// The addresses of the frames that the kernel does not have. The last is the likeliest to be in the cache.
    free: Vec<u64>,
    next: u32,
}

impl TxRing {
    pub fn gauge(&self) -> Arc<Gauge> {
        self.gauge.clone()
    }

    /// Takes back the frames that the kernel has done with.
    pub fn reclaim(&mut self) {
        let (first, count) = (self.completed.consumed(), self.completed.waiting());
        // SAFETY: the kernel has produced these entries, and nobody else consumes them.
        let read = |step| unsafe { self.completed.entry(first.wrapping_add(step)).read() };
        self.free.extend((0..count).map(read));
        self.completed.consume_to(first.wrapping_add(count));
    }

    /// Adds a frame of this length for the next [kick](Gauge::kick), unless the ring is full.
    pub fn push(&mut self, length: usize, write: impl FnOnce(&mut [u8])) -> bool {
        assert!(length <= LONGEST_SENT);
        if self.free.is_empty() {
            self.reclaim();
        }
        let Some(addr) = self.free.pop() else { return false };
        // SAFETY: a free frame lies in the mapping and is ours alone. The ring has an entry for each frame, so the kernel
        // has read the one that is overwritten.
        unsafe {
            write(slice::from_raw_parts_mut(self.frames.base.add(addr as usize), length));
            self.gauge.ring.entry(self.next).write(xdp_desc { addr, len: length as u32, options: 0 });
        }
        self.next = self.next.wrapping_add(1);
        self.gauge.ring.produce_to(self.next);
        true
    }
}

pub struct RxRing {
    gauge: Arc<Gauge>,
    fill: Ring<u64>,
    frames: Arc<Mapping>,
    size: FrameSize,
    next: u32,
    /// How far the kernel had produced when we last looked.
    end: u32,
}

impl RxRing {
    pub fn gauge(&self) -> Arc<Gauge> {
        self.gauge.clone()
    }

    /// The oldest frame.
    pub fn peek(&mut self) -> Option<&[u8]> {
        if self.next == self.end {
            self.end = self.gauge.ring.produced();
        }
        // SAFETY: the kernel has produced this entry. It names a frame in the mapping, which is ours until `release`.
        (self.next != self.end).then(|| unsafe {
            let xdp_desc { addr, len, .. } = self.gauge.ring.entry(self.next).read();
            slice::from_raw_parts(self.frames.base.add(addr as usize), len as usize)
        })
    }

    /// Passes the frame that [`Self::peek`] has shown.
    pub fn pop(&mut self) {
        assert_ne!(self.next, self.end);
        self.next = self.next.wrapping_add(1);
    }

    /// Gives the kernel the frames that have been passed.
    pub fn release(&mut self) {
        let (first, filled) = (self.gauge.ring.consumed(), self.fill.produced());
        let count = self.next.wrapping_sub(first);
        for step in 0..count {
            // SAFETY: the entry is not yet consumed. The fill ring has room for all frames, and nobody else fills it.
            unsafe {
                let address = self.gauge.ring.entry(first.wrapping_add(step)).read().addr;
                self.fill.entry(filled.wrapping_add(step)).write(address - address % self.size as u64);
            }
        }
        self.gauge.ring.consume_to(self.next);
        self.fill.produce_to(filled.wrapping_add(count));
    }
}
