//! What the plane asks of a back end, which moves its packets.
//!
//! A back end reads batches from the tunnels and from the host, and passes them through a [`Forwarder`](crate::Forwarder)
//! on each of its threads. That hands what leaves to the thread's [`Backend`]. The control thread uses [`Control`].
//!
//! # The contract
//!
//! The routing core relies on four duties. A back end that omits one makes routes flap, or a restart unsafe.
//!
//! 1. **Stamp each arrival.** [`Received::at`] is when the datagram reached the host, however late it is read.
//!    Otherwise our own delay would be measured as the tunnel's.
//! 2. **Say how far it has read.** [`Control::has_read`] is true only once all that arrived before that time has been
//!    finished. Otherwise our own delay would be taken for a neighbour's silence.
//! 3. **Own up to overruns.** When it cannot keep up it drops data before control packets, and calls
//!    [`Plane::note_overrun`](crate::Plane::note_overrun). Otherwise our own loss would be measured as the tunnel's.
//! 4. **Send nothing late.** No data leaves after [`Transmit::good_until`]. A process that was paused for that long
//!    holds a table that its neighbours have forgotten, and could form a loop with it.
//!
//! It also finishes the batches of one neighbour, and those of one flow of the host's, in the order of their arrival.
//! `neap-io` has the suite of tests that each back end passes.

use std::io;
use std::ops::{Add, Range};

use neap_core::{LinkId, Time};
use neap_packet::path::{Path, Run};

/// Datagrams from one sender, back to back. All but the last are `stride` bytes long.
pub struct Received<'a> {
    /// An unencrypted peer is known by this alone, so the scope of its address must be the interface that it came in by.
    pub path: Path,
    /// The outer header's DSCP and ECN.
    pub tos: u8,
    /// When they reached the host.
    pub at: Time,
    pub stride: usize,
    pub bytes: &'a mut [u8],
}

/// One tunnel's datagrams of data, to be sent in this order.
#[derive(Clone, Copy)]
pub struct Transmit<'a> {
    pub link: LinkId,
    pub path: &'a Path,
    pub runs: &'a [Run],
    /// The buffer that the runs lie in.
    pub bytes: &'a [u8],
    /// For each packet, a place in the buffer that lies in its first datagram, in rising order. A bundle has several.
    pub packets: &'a [usize],
    pub good_until: Time,
}

impl Transmit<'_> {
    /// How many packets the datagrams in this part of the buffer carry.
    pub fn packets_in(&self, bytes: &Range<usize>) -> usize {
        count_within(self.packets, bytes)
    }
}

pub(crate) fn count_within(sorted: &[usize], range: &Range<usize>) -> usize {
    sorted.partition_point(|&it| it < range.end) - sorted.partition_point(|&it| it < range.start)
}

/// The packets of a [`Transmit`] that were not sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dropped {
    /// Those that the host would not take.
    pub refused: usize,
    /// Those whose time had passed.
    pub late: usize,
    /// The path takes no run of more than one datagram.
    pub refuses_runs: bool,
}

impl Add for Dropped {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            refused: self.refused + other.refused,
            late: self.late + other.late,
            refuses_runs: self.refuses_runs || other.refuses_runs,
        }
    }
}

/// One forwarding thread's way out. No call blocks.
pub trait Backend {
    fn now(&self) -> Time;

    fn send(&mut self, transmit: Transmit<'_>) -> Dropped;

    /// Hands the host a frame, as [`neap_packet::offload`] describes it.
    fn deliver(&mut self, frame: &[u8]) -> io::Result<()>;

    /// Whether a frame may now stand for several UDP datagrams to the host's own programs.
    fn takes_joined_udp(&self) -> bool {
        false
    }
}

/// The part of a back end that all threads share. It carries no data.
pub trait Control: Send + Sync {
    /// Sends a control datagram at once, ahead of any data that the host has no room for.
    fn send(&self, link: LinkId, datagram: &[u8], tos: u8, path: &Path) -> io::Result<()>;

    /// Sends a control datagram that is to be lost rather than fragmented, as one from the kernel's relay would be.
    fn send_unfragmented(&self, link: LinkId, datagram: &[u8], path: &Path) -> io::Result<()> {
        self.send(link, datagram, 0, path)
    }

    /// Sends control datagrams of `stride` bytes each in the way that a run of data would leave.
    fn send_run(&self, link: LinkId, datagrams: &[u8], stride: usize, path: &Path) -> io::Result<()> {
        datagrams.chunks(stride).try_for_each(|it| self.send(link, it, 0, path))
    }

    /// Opens the socket of this number for encrypted peers, and closes any that had the number. It gives the port,
    /// which is a free one if `port` is zero.
    fn open(&self, socket: u8, port: u16) -> io::Result<u16>;

    /// The largest UDP payload that the host would send this way without fragments, if that is known.
    fn payload(&self, path: &Path) -> Option<usize>;

    /// Whether everything that arrived before `time`, which is past, is counted or in the mailbox.
    fn has_read(&self, time: Time) -> bool;

    /// Has a forwarding thread look at [`Plane::due`](crate::Plane::due) again, though nothing has arrived.
    fn wake(&self);

    /// Datagrams that were dropped before they could be read.
    fn receive_drops(&self) -> ReceiveDrops;

    /// Packets that the host has dropped at the device of this name, less the `failed_writes` that we know of.
    fn device_drops(&self, name: &str, failed_writes: u64) -> u64;
}

/// Counts since the start.
#[derive(Clone, Copy, Default)]
pub struct ReceiveDrops {
    /// We could not keep up.
    pub overload: u64,
    /// Their checksums were wrong.
    pub damaged: u64,
}

impl Add for ReceiveDrops {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { overload: self.overload + other.overload, damaged: self.damaged + other.damaged }
    }
}
