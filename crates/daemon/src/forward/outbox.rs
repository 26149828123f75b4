//! Collects a batch's datagrams by link, and sends them in as few system calls as keep each link's order.
//!
//! This is the last stop before the socket, so it is where a tunnel would be encrypted.

use std::sync::atomic::Ordering::Relaxed;

use neap_core::LinkId;

use super::{OUTER_HEADERS, Plane, Tunnel, Tunnels, bump};
use crate::sys::udp::{MAX_MESSAGE, MAX_SEGMENTS, Run, Sender};

/// Bounds how long the first packet of a batch waits for the last.
const FLUSH_BYTES: usize = 128 << 10;
const FLUSH_PACKETS: usize = 128;

/// One link's datagrams, back to back.
#[derive(Default)]
struct Lane {
    bytes: Vec<u8>,
    /// Where the run that can still grow is in `Outbox::runs`.
    open: Option<usize>,
}

pub struct Outbox {
    /// By link. A lane borrows a buffer for one batch, so memory follows the batch and not the number of links.
    lanes: Vec<Lane>,
    spare: Vec<Vec<u8>>,
    runs: Vec<(LinkId, Run)>,
    bytes: usize,
    packets: usize,
    sender: Sender,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            lanes: Vec::new(),
            spare: Vec::new(),
            runs: Vec::new(),
            bytes: 0,
            packets: 0,
            sender: Sender::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FLUSH_BYTES || self.packets >= FLUSH_PACKETS
    }

    /// `write` appends one datagram.
    pub fn push(&mut self, link: LinkId, tunnel: &Tunnel, write: impl FnOnce(&mut Vec<u8>)) {
        if self.lanes.len() <= link.index() {
            self.lanes.resize_with(link.index() + 1, Lane::default);
        }
        let lane = &mut self.lanes[link.index()];
        if lane.bytes.is_empty() {
            lane.bytes = self.spare.pop().unwrap_or_default();
        }
        let start = lane.bytes.len();
        write(&mut lane.bytes);
        let (size, end) = (lane.bytes.len() - start, lane.bytes.len());
        self.bytes += size;
        self.packets += 1;
        match lane.open.map(|index| &mut self.runs[index].1) {
            Some(run) if can_extend(run, size) => run.bytes.end = end,
            _ => {
                // The kernel fragments a datagram that outgrows the tunnel, but only one sent by itself.
                let may_grow = size + OUTER_HEADERS <= tunnel.mtu && !tunnel.no_gso.load(Relaxed);
                lane.open = may_grow.then_some(self.runs.len());
                self.runs.push((link, Run { to: tunnel.far_end, stride: size, bytes: start..end }));
            }
        }
    }

    pub fn flush(&mut self, plane: &Plane, tunnels: &Tunnels) {
        let mut rest = &self.runs[..];
        while let Some((link, first)) = rest.first() {
            let runs = rest.iter().map(|(link, run)| (run, &self.lanes[link.index()].bytes[..]));
            let done = self.sender.send(&plane.socket, runs).unwrap_or_else(|error| {
                // Older kernels refuse GSO, with this error, on an interface that cannot offload checksums.
                if let (Some(libc::EIO), Some(tunnel)) = (error.raw_os_error(), tunnels.get(*link)) {
                    tunnel.no_gso.store(true, Relaxed);
                }
                let datagrams = self.lanes[link.index()].bytes[first.bytes.clone()].chunks(first.stride);
                let dropped = match error.raw_os_error() {
                    Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE) => {
                        datagrams.filter(|datagram| plane.socket.send_to(datagram, first.to).is_err()).count()
                    }
                    _ => datagrams.len(),
                };
                bump(&plane.totals.send_drops, dropped);
                1
            });
            // Counting next to the send keeps the counts that hellos carry close to the order on the wire.
            for (link, run) in &rest[..done] {
                let packets = run.bytes.len().div_ceil(run.stride);
                if let Some(tunnel) = tunnels.get(*link) {
                    tunnel.meter.sent.add(packets, run.bytes.len() + packets * OUTER_HEADERS);
                }
            }
            rest = &rest[done..];
        }
        for (link, _) in self.runs.drain(..) {
            let Lane { mut bytes, .. } = std::mem::take(&mut self.lanes[link.index()]);
            if !bytes.is_empty() {
                bytes.clear();
                self.spare.push(bytes);
            }
        }
        (self.bytes, self.packets) = (0, 0);
    }
}

/// A run's datagrams are of one size, except that a shorter one may end it.
fn can_extend(run: &Run, size: usize) -> bool {
    let length = run.bytes.len();
    size <= run.stride
        && length.is_multiple_of(run.stride)
        && length + size <= MAX_MESSAGE.min(MAX_SEGMENTS * run.stride)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_ends_at_a_change_of_size_or_the_kernels_limits() {
        let run =
            |stride, length: usize| Run { to: "[fe80::1]:1".parse().unwrap(), stride, bytes: 7..7 + length };
        assert!(can_extend(&run(100, 200), 100));
        assert!(can_extend(&run(100, 200), 60));
        assert!(!can_extend(&run(100, 200), 101));
        assert!(!can_extend(&run(100, 260), 40));
        assert!(!can_extend(&run(100, 6400), 20));
        assert!(!can_extend(&run(1300, 65_000), 1300));
    }
}
