//! The TUN device, with offloads: the host hands over and takes back up to 64 KiB of one flow at a time.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use neap_core::Time;
use neap_packet::offload::{self, FRAME_HEADER};
use neap_plane::MOST_WAITING_BYTES;
use neap_plane::reorder::Flows;
use neap_sys::tun;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use smallvec::SmallVec;

const LONGEST_FRAME: usize = FRAME_HEADER + (1 << 16);
/// A batch ends at this many bytes or frames. It costs a send for each tunnel that it has packets for, so one that is far
/// longer than the number of busy tunnels is much cheaper for each packet. See `journal/fast-ends.md`.
const BATCH_BYTES: usize = 128 << 10;
const BATCH_FRAMES: usize = 512;

pub struct Device {
    file: File,
    /// The kernel knows frames of UDP.
    offloads_udp: bool,
    is_unfiltered: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Device {
    /// Makes the device and leaves it down, or takes up the one that an earlier run left, which may still be open as `kept`.
    /// One of another name stays there.
    pub fn create(name: &str, kept: &mut Option<Self>) -> io::Result<Self> {
        let kept = kept.take_if(|kept| tun::name(kept.as_fd()).is_ok_and(|it| it == name));
        let kept = kept.map(|it| OwnedFd::from(it.file));
        let file = kept.map_or_else(|| tun::open(name, true)?.as_fd().try_clone_to_owned(), Ok)?;
        Ok(Self { offloads_udp: tun::offload_udp(file.as_fd()), ..file.into() })
    }

    /// Lets bulk UDP reach the host in frames whenever this says that no firewall would misjudge them.
    pub fn join_udp_while(self, is_unfiltered: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_unfiltered: Box::new(is_unfiltered), ..self }
    }

    pub(super) fn takes_joined_udp(&self) -> bool {
        self.offloads_udp && (self.is_unfiltered)()
    }

    /// Lets the device outlive the process, so that firewall rules that hold its index go on matching.
    pub fn persist(&self) -> io::Result<()> {
        tun::persist(self.as_fd())
    }

    pub fn index(&self) -> io::Result<u32> {
        Ok(nix::net::if_::if_nametoindex(tun::name(self.as_fd())?.as_str())?)
    }

    /// Takes out the frames that have gathered in it.
    pub fn empty(&self) -> Vec<Vec<u8>> {
        let (mut reader, mut frames, mut bytes, mut emptied) = (Reader::new(), Vec::new(), 0, false);
        while !emptied && bytes < MOST_WAITING_BYTES {
            emptied = reader.read(self).unwrap_or(true);
            bytes += reader.bytes();
            frames.extend(reader.frames(0, 1).map(|(_, bytes)| bytes.to_vec()));
        }
        frames
    }

    pub(super) fn write(&self, frame: &[u8]) -> io::Result<()> {
        (&self.file).write(frame).map(drop)
    }
}

impl From<OwnedFd> for Device {
    fn from(file: OwnedFd) -> Self {
        Self { file: file.into(), offloads_udp: false, is_unfiltered: Box::new(|| false) }
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

struct Frame {
    size: usize,
    /// The hash of its destination.
    destination: u64,
    flow: Option<u64>,
}

impl Frame {
    /// Which of the [`Flows::GROUPS`] its destination is in.
    fn group(&self) -> usize {
        self.destination as usize % Flows::GROUPS
    }
}

/// Reads frames, and deals them into parts by destination. Threads can send the parts side by side.
pub struct Reader {
    bytes: Vec<u8>,
    frames: Vec<Frame>,
}

impl Reader {
    pub fn new() -> Self {
        Self { bytes: vec![0; BATCH_BYTES + LONGEST_FRAME], frames: Vec::new() }
    }

    /// Reads a batch, and says whether that left the device empty. After an error it holds what came before.
    pub fn read(&mut self, device: &Device) -> io::Result<bool> {
        self.frames.clear();
        let mut end = 0;
        while end < BATCH_BYTES && self.frames.len() < BATCH_FRAMES {
            let start = end;
            end += match (&device.file).read(&mut self.bytes[start..start + LONGEST_FRAME]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(true),
                size => size?,
            };
            let (destination, flow) = offload::hashes(&mut self.bytes[start..end]).unwrap_or_default();
            self.frames.push(Frame { size: end - start, destination, flow });
        }
        // The batch may have ended with the last frame, and the pause after it would then pass for a wait.
        Ok(poll(&mut [PollFd::new(device.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(0))
    }

    pub fn bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.size).sum()
    }

    pub fn count(&self) -> usize {
        self.frames.len()
    }

    pub fn has_fragments(&self) -> bool {
        self.frames.iter().any(|frame| frame.flow.is_none())
    }

    /// The flows in one of so many parts, unless it is empty.
    pub fn flows(&self, part: usize, parts: usize) -> Option<Flows> {
        let frames = self.frames.iter().filter(|frame| frame.group() % parts == part);
        frames.map(|frame| Flows::in_group(frame.group(), frame.flow)).reduce(Flows::union)
    }

    /// The frames of one of so many parts, in the order of reading.
    fn frames(&mut self, part: usize, parts: usize) -> impl Iterator<Item = (&Frame, &mut [u8])> {
        let mut rest = &mut self.bytes[..];
        let all = self.frames.iter().filter_map(move |it| Some((it, rest.split_off_mut(..it.size)?)));
        all.filter(move |(it, _)| it.group() % parts == part)
    }

    /// The same, each with the next of the `times`, and with those for one destination together. They are then counted as
    /// one run, and find that destination's keys and tables in the cache.
    pub fn grouped(
        &mut self,
        (part, parts): (usize, usize),
        times: impl Iterator<Item = Time>,
    ) -> impl Iterator<Item = (&mut [u8], Time)> {
        let dated = self.frames(part, parts).zip(times).enumerate();
        let mut all: SmallVec<[_; 8]> = dated
            .map(|(place, ((it, bytes), time))| ((it.destination as u32, place as u32), bytes, time))
            .collect();
        all.sort_unstable_by_key(|it| it.0);
        all.into_iter().map(|(_, bytes, time)| (bytes, time))
    }
}
