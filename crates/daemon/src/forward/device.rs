//! The TUN device, with offloads: the host hands over and takes back up to 64 KiB of one flow at a time.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use neap_packet::offload::{self, FRAME_HEADER, Joiner};
use tun_rs::SyncDevice;

const LONGEST_FRAME: usize = FRAME_HEADER + (1 << 16);
/// A batch ends at this many bytes or frames.
const BATCH_BYTES: usize = 48 << 10;
const BATCH_FRAMES: usize = 64;

pub struct Device(SyncDevice);

impl Device {
    /// The most packets that one frame may stand for. The kernel is told, and splits anything longer itself.
    pub const MAX_SEGMENTS: usize = 64;

    /// Makes the device and leaves it down, or takes up the one that an earlier run left.
    pub fn create(name: &str) -> io::Result<Self> {
        crate::sys::tun::open(name, true).map(Self)
    }

    /// Lets the device outlive the process, so that firewall rules that hold its index go on matching.
    pub fn persist(&self) -> io::Result<()> {
        crate::sys::tun::persist(self.as_fd())
    }

    pub fn index(&self) -> io::Result<u32> {
        self.0.if_index()
    }

    pub(super) fn joiner(&self) -> Joiner {
        Joiner::new(self.0.udp_gso())
    }

    pub(super) fn write(&self, frame: &[u8]) -> io::Result<()> {
        self.0.send(frame).map(drop)
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub struct Reader {
    bytes: Vec<u8>,
    frames: Vec<Range<usize>>,
}

impl Reader {
    pub fn new() -> Self {
        Self { bytes: vec![0; BATCH_BYTES + LONGEST_FRAME], frames: Vec::new() }
    }

    /// Reads a batch. After an error it holds what came before.
    pub fn read(&mut self, device: &Device) -> io::Result<()> {
        self.frames.clear();
        let mut end = 0;
        while end < BATCH_BYTES && self.frames.len() < BATCH_FRAMES {
            let start = end;
            end += match device.0.recv(&mut self.bytes[start..start + LONGEST_FRAME]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                size => size?,
            };
            self.frames.push(start..end);
        }
        Ok(())
    }

    pub fn flow_hashes(&mut self) -> impl Iterator<Item = Option<u64>> {
        self.frames.iter().map(|frame| offload::flow_hash(&mut self.bytes[frame.clone()]))
    }

    pub fn take_frames(&mut self, mut take: impl FnMut(&mut [u8])) {
        self.frames.drain(..).for_each(|frame| take(&mut self.bytes[frame]));
    }
}
