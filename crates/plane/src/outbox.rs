//! Collects a batch's datagrams by link, bundles and seals those of encrypted links, and sends them in as few system calls
//! as keep each link's order.

use std::sync::atomic::Ordering::Relaxed;

use neap_core::{LinkId, Time};
use neap_packet::bundle::{self, Bundle};
use neap_packet::path::{MAX_MESSAGE, MAX_SEGMENTS, Run};
use neap_packet::{DataPacket, IpPacket, ecn};
use neap_tunnel::{self as secure, Lease, SEAL};

use crate::backend::{Backend, Transmit};
use crate::meter::{Totals, bump};
use crate::tunnel::{Tunnel, Tunnels};

/// A batch with this many bytes for one link is worth a lane. With the main tunnel, threads must take turns to seal and send.
const BULK: usize = 1024;

/// One link's datagrams, back to back.
#[derive(Default)]
struct LinkBuffer {
    bytes: Vec<u8>,
    /// Where the run that can still grow is in its list.
    open: Option<usize>,
    /// As the link's meter counts them: whole, with their overhead.
    packets: usize,
    volume: usize,
    bundled: usize,
    /// The longest bundle that it may be sent, or zero. This is looked up once in a batch.
    bundle_limit: Option<usize>,
    /// The bundle that can still grow, and its packets' TOS.
    bundle: Option<(Bundle, u8)>,
    /// The lane that its frames were sealed with.
    lease: Option<Lease>,
}

impl LinkBuffer {
    fn count(&mut self, volume: usize) {
        (self.packets, self.volume) = (self.packets + 1, self.volume + volume);
    }
}

#[derive(Default)]
pub struct Outbox {
    /// By link. Each borrows its bytes for one batch, so memory follows the batch and not the number of links.
    buffers: Vec<LinkBuffer>,
    /// The links that were pushed to.
    links: Vec<LinkId>,
    spare: Vec<Vec<u8>>,
    spare_bundles: Vec<Bundle>,
    /// Runs in the buffers: of datagrams for interfaces, and of frames that are yet to be sealed.
    plain: Vec<(LinkId, Run)>,
    frames: Vec<(LinkId, Run)>,
    /// Runs in `messages`, which only grows, so as not to be zeroed each time.
    sealed: Vec<(LinkId, Run)>,
    messages: Vec<u8>,
    /// A datagram that is being cut or bundled.
    whole: Vec<u8>,
    /// One link's runs, as they are sent.
    leaving: Vec<Run>,
}

impl Outbox {
    /// `write` appends one datagram of `size` bytes. Says how much that takes of the link.
    pub fn push(
        &mut self,
        link: LinkId,
        tunnel: &Tunnel,
        size: usize,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        if tunnel.far_end.is_none() {
            return size + tunnel.overhead();
        }
        if self.buffers.len() <= link.index() {
            self.buffers.resize_with(link.index() + 1, LinkBuffer::default);
        }
        let limit = *self.buffers[link.index()].bundle_limit.get_or_insert_with(|| {
            self.links.push(link);
            tunnel.bundle_limit()
        });
        if bundle::is_small(size, limit) {
            let mut whole = std::mem::take(&mut self.whole);
            whole.clear();
            write(&mut whole);
            let taken = self.bundle(link, tunnel, limit, &mut whole);
            self.whole = whole;
            return taken;
        }
        self.close_bundle(link, tunnel);
        if tunnel.is_too_large(size) {
            let mut whole = std::mem::take(&mut self.whole);
            whole.clear();
            write(&mut whole);
            // A mark on one piece would not reach the whole, so pieces ask for none.
            let tos = ecn::tos(&mut whole) & ecn::DSCP;
            for piece in tunnel.cut(&whole) {
                self.append(link, tunnel, |out| {
                    piece.encode(out);
                    tos
                });
            }
            self.whole = whole;
        } else {
            self.append(link, tunnel, |out| {
                let start = out.len();
                write(out);
                ecn::tos(&mut out[start..])
            });
        }
        self.buffers[link.index()].count(size + tunnel.overhead());
        size + tunnel.overhead()
    }

    /// Says how much more the bundle now takes of the link.
    fn bundle(&mut self, link: LinkId, tunnel: &Tunnel, limit: usize, datagram: &mut [u8]) -> usize {
        let tos = ecn::tos(datagram) & tunnel.copied;
        let fits = |(bundle, its): &(Bundle, u8)| *its == tos && bundle.has_room(datagram.len(), limit);
        let before = match self.buffers[link.index()].bundle.as_ref().filter(|open| fits(open)) {
            Some((bundle, _)) => bundle.datagram().len() + tunnel.overhead(),
            None => {
                self.close_bundle(link, tunnel);
                0
            }
        };
        let open = &mut self.buffers[link.index()].bundle;
        let (bundle, _) = open.get_or_insert_with(|| (self.spare_bundles.pop().unwrap_or_default(), tos));
        bundle.push(datagram);
        bundle.datagram().len() + tunnel.overhead() - before
    }

    fn close_bundle(&mut self, link: LinkId, tunnel: &Tunnel) {
        let Some((mut bundle, tos)) = self.buffers[link.index()].bundle.take() else { return };
        tunnel.note_size(bundle.datagram().len());
        self.append(link, tunnel, |out| {
            out.extend_from_slice(bundle.datagram());
            tos
        });
        let link_buffer = &mut self.buffers[link.index()];
        link_buffer.count(bundle.datagram().len() + tunnel.overhead());
        link_buffer.bundled += bundle.packets() - 1;
        bundle.clear();
        self.spare_bundles.push(bundle);
    }

    /// `write` gives the datagram's TOS.
    fn append(&mut self, link: LinkId, tunnel: &Tunnel, write: impl FnOnce(&mut Vec<u8>) -> u8) {
        let link_buffer = &mut self.buffers[link.index()];
        if link_buffer.bytes.is_empty() {
            link_buffer.bytes = self.spare.pop().unwrap_or_default();
        }
        let start = link_buffer.bytes.len();
        let (tos, runs) = match tunnel.session {
            Some(_) => (secure::frame(&mut link_buffer.bytes, write), &mut self.frames),
            None => (write(&mut link_buffer.bytes), &mut self.plain),
        };
        let tos = tos & tunnel.copied;
        let (size, end) = (link_buffer.bytes.len() - start, link_buffer.bytes.len());
        match link_buffer.open.map(|index| &mut runs[index].1).filter(|run| run.tos == tos) {
            Some(run) if can_extend(run, size) => run.bytes.end = end,
            Some(run) if tunnel.session.is_none() && can_lead(run, &mut link_buffer.bytes) => {
                link_buffer.bytes[run.bytes.start..].rotate_right(size);
                (run.stride, run.bytes.end) = (size, end);
            }
            _ => {
                link_buffer.open = (!tunnel.no_gso.load(Relaxed)).then_some(runs.len());
                runs.push((link, Run { tos, stride: size, bytes: start..end }));
            }
        }
    }

    /// Call this once, after the last push. It seals what can have a lane, and need not wait for the batch's turn.
    pub fn seal(&mut self, totals: &Totals, backend: &impl Backend, tunnels: &Tunnels) {
        for index in 0..self.links.len() {
            let link = self.links[index];
            self.close_bundle(link, tunnels.get(link).expect("it was pushed to by this snapshot"));
        }
        self.unmark_heavy_and_barred(backend, tunnels);
        let mut end = 0;
        for (link, run) in &self.frames {
            let link_buffer = &mut self.buffers[link.index()];
            // All of a link's frames take a lane or none, which keeps their order.
            if run.bytes.start == 0 && link_buffer.bytes.len() >= BULK {
                link_buffer.lease = tunnels.get(*link).and_then(|tunnel| tunnel.session.as_ref()?.lease());
            }
            let Some(lease) = &mut link_buffer.lease else { continue };
            let sealed = make_room(&mut self.messages, end, run);
            end = sealed.bytes.end;
            if lease.seal(
                &link_buffer.bytes[run.bytes.clone()],
                run.stride,
                &mut self.messages[sealed.bytes.clone()],
            ) {
                self.sealed.push((*link, sealed));
            } else {
                bump(&totals.send_drops, run.datagrams());
            }
        }
    }

    fn unmark_heavy_and_barred(&mut self, backend: &impl Backend, tunnels: &Tunnels) {
        let runs = self.plain.iter_mut().chain(&mut self.frames);
        for (link, run) in runs.filter(|(_, run)| run.tos != 0) {
            let tunnel = tunnels.get(*link).expect("it was pushed to by this snapshot");
            let bytes = run.bytes.len() + run.datagrams() * tunnel.overhead();
            let dscp = run.tos & ecn::DSCP;
            if dscp != 0 && !tunnel.dscp_allowance.lock().keeps_mark(backend.now(), dscp, bytes) {
                run.tos &= ecn::ECN;
            }
            if run.tos != 0 {
                run.tos = tunnel.meter.marks.outer(run.tos);
            }
        }
    }

    /// Says how many datagrams were dropped.
    fn send_sealed(
        &mut self,
        totals: &Totals,
        backend: &mut impl Backend,
        tunnels: &Tunnels,
        good_until: Time,
    ) -> usize {
        let Self { buffers, frames, sealed, messages, leaving, .. } = self;
        let mut dropped = send(leaving, totals, backend, tunnels, good_until, sealed, |_| messages);
        sealed.clear();
        for (link, run) in frames.iter().filter(|(link, _)| buffers[link.index()].lease.is_none()) {
            let (frames, sealed) =
                (&buffers[link.index()].bytes[run.bytes.clone()], make_room(messages, 0, run));
            let out = &mut messages[sealed.bytes.clone()];
            let send = |out: &[u8]| {
                send(leaving, totals, backend, tunnels, good_until, &mut [(*link, sealed)], |_| out)
            };
            let session = tunnels.get(*link).and_then(|tunnel| tunnel.session.as_ref());
            dropped += session
                .and_then(|session| session.seal_and_send(frames, run.stride, out, send))
                .unwrap_or(run.datagrams());
        }
        dropped
    }

    /// The links that something waits for.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.links.iter().copied()
    }

    /// Drops all that was pushed, and says how many packets that was.
    pub fn discard(&mut self) -> usize {
        std::mem::take(self).buffers.iter().map(|it| it.packets + it.bundled).sum()
    }

    /// Nothing leaves after `good_until`.
    pub fn send(&mut self, totals: &Totals, backend: &mut impl Backend, tunnels: &Tunnels, good_until: Time) {
        let Self { buffers, plain, leaving, .. } = self;
        let mut dropped =
            send(leaving, totals, backend, tunnels, good_until, plain, |link| &buffers[link.index()].bytes);
        dropped += self.send_sealed(totals, backend, tunnels, good_until);
        if dropped > 0 {
            bump(&totals.send_drops, dropped);
        }
        self.plain.clear();
        self.frames.clear();
        for link in self.links.drain(..) {
            let LinkBuffer { mut bytes, packets, volume, bundled, .. } =
                std::mem::take(&mut self.buffers[link.index()]);
            let meter = &tunnels.get(link).expect("it was pushed to by this snapshot").meter;
            // Counting next to the send keeps the counts that hellos carry close to the order on the wire.
            meter.sent.add(packets, volume);
            bump(&meter.bundled, bundled);
            bytes.clear();
            self.spare.push(bytes);
        }
    }
}

/// What a run of frames becomes, sealed into `messages` from `start` on.
fn make_room(messages: &mut Vec<u8>, start: usize, frames: &Run) -> Run {
    let end = start + frames.bytes.len() + frames.datagrams() * SEAL;
    messages.resize(messages.len().max(end), 0);
    Run { tos: frames.tos, stride: frames.stride + SEAL, bytes: start..end }
}

/// Says how many datagrams the kernel would not take.
fn send<'a>(
    leaving: &mut Vec<Run>,
    totals: &Totals,
    backend: &mut impl Backend,
    tunnels: &Tunnels,
    good_until: Time,
    runs: &mut [(LinkId, Run)],
    buffer: impl Fn(LinkId) -> &'a [u8],
) -> usize {
    runs.sort_unstable_by_key(|(link, run)| (*link, run.bytes.start));
    let mut dropped = 0;
    for runs in runs.chunk_by(|a, b| a.0 == b.0) {
        let link = runs[0].0;
        let tunnel = tunnels.get(link).expect("its runs were made by this snapshot");
        let path = tunnel.far_end.as_ref().expect("it has runs");
        leaving.clear();
        leaving.extend(runs.iter().map(|(_, run)| run.clone()));
        let lost = backend.send(Transmit { link, path, runs: leaving, bytes: buffer(link), good_until });
        dropped += lost.refused;
        if lost.late > 0 {
            bump(&totals.stale_drops, lost.late);
        }
        if lost.refuses_runs {
            tunnel.no_gso.store(true, Relaxed);
        }
    }
    dropped
}

/// A run's datagrams are of one size, except that a shorter one may end it. It leaves room for sealing.
fn can_extend(run: &Run, size: usize) -> bool {
    let length = run.bytes.len();
    size <= run.stride
        && length.is_multiple_of(run.stride)
        && run.datagrams() < MAX_SEGMENTS.min(MAX_MESSAGE / (run.stride + SEAL))
}

/// Whether the buffer's last datagram can go in front of the run before it: a single, shorter one of another flow. So packets
/// of mixed sizes leave in pairs.
fn can_lead(run: &Run, buffer: &mut [u8]) -> bool {
    let (first, last) = buffer[run.bytes.start..].split_at_mut(run.bytes.len());
    let flow = |datagram| IpPacket::parse(DataPacket::parse(datagram).ok()?.inner).ok()?.known_flow();
    run.datagrams() == 1
        && can_extend(&Run { stride: last.len(), bytes: 0..last.len(), ..*run }, first.len())
        && flow(first).zip(flow(last)).is_some_and(|(first, last)| first != last)
}

#[cfg(test)]
mod tests {
    use neap_packet::kind;

    use super::*;

    #[test]
    fn a_run_ends_at_a_change_of_size_or_the_kernels_limits() {
        let run = |stride, length: usize| Run { tos: 0, stride, bytes: 7..7 + length };
        assert!(can_extend(&run(100, 200), 100));
        assert!(can_extend(&run(100, 200), 60));
        assert!(!can_extend(&run(100, 200), 101));
        assert!(!can_extend(&run(100, 260), 40));
        assert!(!can_extend(&run(100, 6400), 20));
        assert!(!can_extend(&run(1300, 65_000), 1300));
    }

    #[test]
    fn a_longer_datagram_goes_ahead_only_of_a_lone_one_of_another_flow() {
        let datagram = |port: u8, size: u8, more_fragments: bool| {
            let ip = [0x45, 0, 0, size, 0, 0, u8::from(more_fragments) << 5, 0, 64, 17];
            let mut bytes = [&[0x80, 0, 0, 0, 0, 0, 0, 2, 1, 0, 1][..], &ip, &[0; 10], &[0, port]].concat();
            bytes.resize(11 + usize::from(size), 0);
            bytes
        };
        let leads = |before: &[Vec<u8>], last: Vec<u8>| {
            let run = Run { tos: 0, stride: before[0].len(), bytes: 3..3 + before.concat().len() };
            can_lead(&run, &mut [vec![0; 3], before.concat(), last].concat())
        };
        assert!(leads(&[datagram(1, 60, false)], datagram(2, 90, false)));
        assert!(!leads(&[datagram(1, 60, false)], datagram(1, 90, false)));
        assert!(!leads(&[datagram(1, 60, true)], datagram(1, 90, false)));
        assert!(!leads(&[datagram(1, 60, false), datagram(3, 60, false)], datagram(2, 200, false)));
        assert!(!leads(&[vec![kind::DATA_PIECE; 60]], datagram(2, 90, false)));
    }
}
