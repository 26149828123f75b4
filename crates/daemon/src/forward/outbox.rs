//! Collects a batch's datagrams by link, seals those of encrypted links, and sends them in as few system calls
//! as keep each link's order.

use std::sync::atomic::Ordering::Relaxed;

use neap_core::LinkId;

use super::{OUTER_HEADERS, Plane, Tunnel, Tunnels, bump};
use crate::secure::{self, SEAL};
use crate::sys::udp::{MAX_MESSAGE, MAX_SEGMENTS, Run, Sender, Socket};

/// A batch with this many bytes for one link is bulk.
const BULK: usize = 4096;

/// One link's datagrams, back to back.
#[derive(Default)]
struct Tray {
    bytes: Vec<u8>,
    /// Where the run that can still grow is in its list.
    open: Option<usize>,
    /// As the link's meter counts them: whole, with their overhead.
    packets: usize,
    volume: usize,
}

#[derive(Default)]
pub struct Outbox {
    /// By link. A tray borrows a buffer for one batch, so memory follows the batch and not the number of links.
    trays: Vec<Tray>,
    spare: Vec<Vec<u8>>,
    /// Runs in the trays: of datagrams for interfaces, and of frames that are yet to be sealed.
    plain: Vec<(LinkId, Run)>,
    frames: Vec<(LinkId, Run)>,
    /// Runs in `messages`, which only grows, so as not to be zeroed each time.
    sealed: Vec<(LinkId, Run)>,
    messages: Vec<u8>,
    /// A datagram that is being cut.
    whole: Vec<u8>,
    sender: Sender,
}

impl Outbox {
    /// `write` appends one datagram of `size` bytes.
    pub fn push(&mut self, link: LinkId, tunnel: &Tunnel, size: usize, write: impl FnOnce(&mut Vec<u8>)) {
        if tunnel.is_too_large(size) {
            let mut whole = std::mem::take(&mut self.whole);
            whole.clear();
            write(&mut whole);
            tunnel.cut(&whole).for_each(|piece| self.append(link, tunnel, |out| piece.encode(out)));
            self.whole = whole;
        } else {
            self.append(link, tunnel, write);
        }
        if let Some(tray) = self.trays.get_mut(link.index()).filter(|tray| !tray.bytes.is_empty()) {
            (tray.packets, tray.volume) = (tray.packets + 1, tray.volume + size + tunnel.overhead());
        }
    }

    fn append(&mut self, link: LinkId, tunnel: &Tunnel, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(to) = tunnel.far_end else { return };
        if self.trays.len() <= link.index() {
            self.trays.resize_with(link.index() + 1, Tray::default);
        }
        let tray = &mut self.trays[link.index()];
        if tray.bytes.is_empty() {
            tray.bytes = self.spare.pop().unwrap_or_default();
        }
        let start = tray.bytes.len();
        let runs = if tunnel.session.is_some() {
            secure::frame(&mut tray.bytes, write);
            &mut self.frames
        } else {
            write(&mut tray.bytes);
            &mut self.plain
        };
        let (size, end) = (tray.bytes.len() - start, tray.bytes.len());
        match tray.open.map(|index| &mut runs[index].1) {
            Some(run) if can_extend(run, size) => run.bytes.end = end,
            _ => {
                // The kernel fragments a datagram that outgrows the tunnel, but only one sent by itself.
                let fits = tunnel.mtu.is_none_or(|mtu| size + OUTER_HEADERS <= mtu);
                tray.open = (fits && !tunnel.no_gso.load(Relaxed)).then_some(runs.len());
                runs.push((link, Run { to, stride: size, bytes: start..end }));
            }
        }
    }

    /// Call this once, after the last push. It is the slow part, and need not wait for the batch's turn.
    pub fn seal(&mut self, plane: &Plane, tunnels: &Tunnels) {
        let mut end = 0;
        for (link, run) in &self.frames {
            let tray = &self.trays[link.index()].bytes;
            let (frames, bulk) = (&tray[run.bytes.clone()], tray.len() >= BULK);
            let count = frames.len().div_ceil(run.stride);
            let bytes = end..end + frames.len() + count * SEAL;
            end = bytes.end;
            self.messages.resize(self.messages.len().max(end), 0);
            let session = tunnels.get(*link).and_then(|tunnel| tunnel.session.as_ref());
            if session.is_some_and(|session| {
                session.seal(frames, run.stride, bulk, &mut self.messages[bytes.clone()])
            }) {
                self.sealed.push((*link, Run { to: run.to, stride: run.stride + SEAL, bytes }));
            } else {
                bump(&plane.totals.send_drops, count);
            }
        }
    }

    pub fn send(&mut self, plane: &Plane, tunnels: &Tunnels) {
        let Self { trays, plain, sealed, messages, sender, .. } = self;
        let mut dropped = send(sender, &plane.socket, tunnels, plain, |link| &trays[link.index()].bytes);
        dropped += plane.sealed().map_or(0, |socket| send(sender, socket, tunnels, sealed, |_| messages));
        if dropped > 0 {
            bump(&plane.totals.send_drops, dropped);
        }
        sealed.clear();
        for (link, _) in self.plain.drain(..).chain(self.frames.drain(..)) {
            let Tray { mut bytes, packets, volume, .. } = std::mem::take(&mut self.trays[link.index()]);
            if let Some(tunnel) = tunnels.get(link).filter(|_| !bytes.is_empty()) {
                // Counting next to the send keeps the counts that hellos carry close to the order on the wire.
                tunnel.meter.sent.add(packets, volume);
                bytes.clear();
                self.spare.push(bytes);
            }
        }
    }
}

/// Says how many datagrams the kernel would not take.
fn send<'a>(
    sender: &mut Sender,
    socket: &Socket,
    tunnels: &Tunnels,
    mut runs: &'a [(LinkId, Run)],
    buffer: impl Fn(LinkId) -> &'a [u8],
) -> usize {
    let mut dropped = 0;
    while let Some((link, first)) = runs.first() {
        let done = sender.send(socket, runs.iter().map(|(link, run)| (run, buffer(*link)))).unwrap_or_else(
            |error| {
                // Older kernels refuse GSO, with this error, on an interface that cannot offload checksums.
                if let (Some(libc::EIO), Some(tunnel)) = (error.raw_os_error(), tunnels.get(*link)) {
                    tunnel.no_gso.store(true, Relaxed);
                }
                let datagrams = buffer(*link)[first.bytes.clone()].chunks(first.stride);
                dropped += match error.raw_os_error() {
                    Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE) => {
                        datagrams.filter(|datagram| socket.send_to(datagram, first.to).is_err()).count()
                    }
                    _ => datagrams.len(),
                };
                1
            },
        );
        runs = &runs[done..];
    }
    dropped
}

/// A run's datagrams are of one size, except that a shorter one may end it. It leaves room for sealing.
fn can_extend(run: &Run, size: usize) -> bool {
    let length = run.bytes.len();
    size <= run.stride
        && length.is_multiple_of(run.stride)
        && length + size <= (MAX_MESSAGE - MAX_SEGMENTS * SEAL).min(MAX_SEGMENTS * run.stride)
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
