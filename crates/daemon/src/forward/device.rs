//! The TUN device, with offloads: the host hands over and takes back up to 64 KiB of one flow at a time.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use tun_rs::{DeviceBuilder, GROTable, SyncDevice, VIRTIO_NET_HDR_LEN};

const MAX_READ: usize = VIRTIO_NET_HDR_LEN + (1 << 16);
/// Packets per write. Coalescing never spans two.
const MAX_PENDING: usize = 64;

pub struct Device {
    tun: SyncDevice,
    mtu: usize,
}

impl Device {
    /// The most packets that one read may stand for. The kernel is told, and splits anything longer itself.
    pub const MAX_SEGMENTS: usize = 64;

    /// Makes the device, and leaves it down. It goes away with the process.
    pub fn create(name: &str, mtu: u16) -> io::Result<Self> {
        let tun = DeviceBuilder::new().name(name).offload(true).inherit_enable_state().build_sync()?;
        tun.set_nonblocking(true)?;
        Ok(Self { tun, mtu: mtu.into() })
    }

    pub fn index(&self) -> io::Result<u32> {
        self.tun.if_index()
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.tun.as_fd()
    }
}

pub struct Reader {
    raw: Vec<u8>,
    segments: Vec<Vec<u8>>,
    sizes: [usize; Device::MAX_SEGMENTS],
}

impl Reader {
    pub fn new(device: &Device) -> Self {
        let segments = vec![vec![0; device.mtu]; Device::MAX_SEGMENTS];
        Self { raw: vec![0; MAX_READ], segments, sizes: [0; _] }
    }

    /// Reads once, and gives the ordinary packets that the read stands for.
    pub fn read(&mut self, device: &Device) -> io::Result<impl Iterator<Item = &mut [u8]>> {
        let count = device.tun.recv_multiple(&mut self.raw, &mut self.segments, &mut self.sizes, 0)?;
        Ok(self.segments.iter_mut().zip(&self.sizes).take(count).map(|(segment, &size)| &mut segment[..size]))
    }
}

#[derive(Default)]
pub struct Writer {
    /// Each has room to have others appended, and is made when it is first needed.
    buffers: Vec<Vec<u8>>,
    pending: usize,
    flows: GROTable,
}

impl Writer {
    pub fn is_full(&self) -> bool {
        self.pending >= MAX_PENDING
    }

    pub fn push(&mut self, packet: &[u8]) {
        if self.pending == self.buffers.len() {
            self.buffers.push(Vec::with_capacity(VIRTIO_NET_HDR_LEN + MAX_READ));
        }
        let buffer = &mut self.buffers[self.pending];
        buffer.clear();
        buffer.resize(VIRTIO_NET_HDR_LEN, 0);
        buffer.extend_from_slice(packet);
        self.pending += 1;
    }

    pub fn flush(&mut self, device: &Device) -> io::Result<()> {
        match std::mem::take(&mut self.pending) {
            0 => Ok(()),
            count => device
                .tun
                .send_multiple(&mut self.flows, &mut self.buffers[..count], VIRTIO_NET_HDR_LEN)
                .map(drop),
        }
    }
}
