//! Collects a batch's datagrams by link, bundles and seals those of encrypted links, and sends them in as few runs as
//! keep each link's order.
//!
//! A packet is written once, to the place that it is sent from. It has headroom there, so it gains its frame and its
//! seal where it lies.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{LinkId, Table, Time};
use neap_packet::bundle::{self, Bundle};
use neap_packet::path::{MAX_MESSAGE, MAX_SEGMENTS, Run};
use neap_packet::{DataPacket, contents, ecn, legacy, pieces};
use neap_tunnel::{self as secure, HopKey, Lease};

use crate::backend::{Backend, Transmit, count_within};
use crate::hops::{self, Payload};
use crate::repeats::{Likeness, NUMBER, Repeats, counted_number, is_sealed};
use crate::totals::{Totals, bump};
use crate::tunnel::{Tunnel, Tunnels};

/// A batch with this many bytes for one link is worth a lane. With the main tunnel, threads must take turns to seal and send.
const BULK: usize = 1024;

/// One link's datagrams, back to back.
#[derive(Default)]
struct LinkBuffer {
    bytes: Vec<u8>,
    runs: Vec<Run>,
    /// As [`Transmit::packets`].
    starts: Vec<usize>,
    /// As the link's meter counts them: whole, with their overhead.
    packets: usize,
    volume: usize,
    bundled: usize,
    /// The longest bundle that it may be sent, or zero. This is looked up once in a batch.
    bundle_limit: usize,
    /// As [`Outbox::is_node_busy`].
    is_node_busy: bool,
    /// The bundle at the end of the bytes, while it can still grow, and its packets' DSCP and ECN.
    bundle: Option<(Bundle, u8)>,
    is_sealed: bool,
    /// The lane that it was sealed with.
    lease: Option<Lease>,
    /// The key for its hop messages, once a sealed packet has found one.
    hop_key: Option<Arc<HopKey>>,
    /// The [way](hops::way) of the last run, if that is of hop messages.
    way: Option<u64>,
}

impl LinkBuffer {
    /// Says how much the packet takes of the link.
    fn add_to_bundle(
        &mut self,
        tunnel: &Tunnel,
        size: usize,
        tos: u8,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let before = self.bytes.len();
        if let Some((bundle, its)) = &mut self.bundle
            && *its == tos
            && bundle.has_room(size, self.bundle_limit)
        {
            bundle.push(&mut self.bytes, size, write);
            self.bundled += 1;
            self.starts.push(before);
            return self.bytes.len() - before;
        }
        self.close_bundle(tunnel);
        self.starts.push(self.bytes.len());
        secure::begin_frame(&mut self.bytes);
        write(&mut self.bytes);
        (self.bundle, self.packets) = (Some((Bundle::new(size), tos)), self.packets + 1);
        size + tunnel.overhead()
    }

    fn close_bundle(&mut self, tunnel: &Tunnel) {
        let Some((bundle, tos)) = self.bundle.take() else { return };
        tunnel.note_size(bundle.size());
        secure::end_frame(&mut self.bytes, bundle.size());
        self.extend_runs(tunnel, tos);
    }

    fn append(&mut self, tunnel: &Tunnel, tos: u8, write: impl FnOnce(&mut Vec<u8>)) {
        match tunnel.session {
            Some(_) => secure::frame(&mut self.bytes, write),
            None => write(&mut self.bytes),
        }
        self.extend_runs(tunnel, tos);
    }

    /// Whether a packet is to take a hop message, and if so whether the neighbour is its destination. A bundle is cheaper for
    /// two daemons, but no kernel can relay it.
    fn takes_hop(&mut self, tunnel: &Tunnel, payload: Payload, size: usize) -> Option<bool> {
        let (Payload::Sealed { is_last }, Some(session)) = (payload, &tunnel.session) else { return None };
        if self.hop_key.is_none() {
            self.hop_key.clone_from(&session.hops.key());
        }
        let is_relayed = self.hop_key.as_ref()?.is_for_kernel() && !is_last;
        (is_relayed || !bundle::is_small(size, self.bundle_limit)).then_some(is_last)
    }

    /// Appends a hop message. So many bytes are to be `hidden`, or else the datagram's header.
    fn append_hop(
        &mut self,
        tunnel: &Tunnel,
        tos: u8,
        (is_last, hidden): (bool, Option<usize>),
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let (key, mut way) = (self.hop_key.as_ref().expect("it takes hop messages"), 0);
        secure::frame_hop(&mut self.bytes, key, is_last, |out| {
            let start = out.len();
            write(out);
            if key.is_for_kernel() && !is_last {
                way = hops::way(&out[start..]);
            }
            hidden.unwrap_or_else(|| hops::hidden_length(&out[start..]))
        });
        self.extend_runs_of(tunnel, tos, Some(way));
    }

    /// `hop` is for [`Self::append_hop`], if the piece is to take a hop message.
    fn append_piece(
        &mut self,
        tunnel: &Tunnel,
        tos: u8,
        hop: Option<(bool, Option<usize>)>,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        // A mark on one piece would not reach the whole, so pieces ask for none.
        match hop {
            Some(hop) => self.append_hop(tunnel, tos & ecn::DSCP, hop, write),
            None => self.append(tunnel, tos & ecn::DSCP, write),
        }
    }

    /// Appends an interface's datagram, so that the neighbour does not take it for a repeat.
    fn append_unique(
        &mut self,
        tunnel: &Tunnel,
        (repeats, least): (&Repeats, Likeness),
        tos: u8,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        let datagram = &mut self.bytes[start..];
        let least = if is_sealed(datagram) { Likeness::Unique } else { least };
        let takes_number = !is_sealed(datagram) && !tunnel.is_too_large(datagram.len() + NUMBER);
        match repeats.send(datagram, least, takes_number) {
            Likeness::Unique => {}
            likeness if takes_number => {
                self.volume += counted_number(&self.bytes[start..]);
                self.bytes.extend(repeats.next_number(likeness));
            }
            _ => {
                let whole = self.bytes.split_off(start);
                return tunnel
                    .cut(&whole)
                    .for_each(|piece| self.append_piece(tunnel, tos, None, |out| piece.encode(out)));
            }
        }
        self.extend_runs(tunnel, tos);
    }

    /// Puts the datagram at the end of the bytes into a run.
    fn extend_runs(&mut self, tunnel: &Tunnel, tos: u8) {
        self.extend_runs_of(tunnel, tos, None);
    }

    /// The same for one that may be a hop message, which joins only others of its way.
    fn extend_runs_of(&mut self, tunnel: &Tunnel, tos: u8, way: Option<u64>) {
        let is_same_way = std::mem::replace(&mut self.way, way) == way;
        let (start, end) = (self.runs.last().map_or(0, |run| run.bytes.end), self.bytes.len());
        let (size, hop_limit) = (end - start, tunnel.hop_limit_for(&self.bytes[start..]));
        // A kernel leaves a run to its daemon where the kind of tunnel changes. A pair of unlike packets is too little
        // of a saving for that, unless this node is short of time.
        let makes_pairs = self.is_node_busy || hop_limit.is_none() && way.unwrap_or(0) == 0;
        let may_join = |run: &&mut Run| {
            (run.tos, run.hop_limit) == (tos, hop_limit)
                && is_same_way
                && (makes_pairs || size == run.stride || run.datagrams() > 1)
                && tunnel.takes_run()
        };
        match self.runs.last_mut().filter(may_join) {
            Some(run) if can_extend(run, size) => run.bytes.end = end,
            Some(run) if tunnel.session.is_none() && can_lead(run, &mut self.bytes) => {
                self.bytes[run.bytes.start..].rotate_right(size);
                (run.stride, run.bytes.end) = (size, end);
            }
            _ => self.runs.push(Run { tos, hop_limit, stride: size, bytes: start..end }),
        }
    }

    /// Seals the runs of hop messages in place. Each gets a hop limit of its own if a kernel is to relay it, so that the
    /// neighbour's host merges it with no other.
    fn seal_hops(&mut self, totals: &Totals) {
        let Some(key) = self.hop_key.take() else { return };
        self.is_sealed = true;
        self.runs.retain_mut(|run| {
            let messages = &mut self.bytes[run.bytes.clone()];
            let Some(front) = secure::hop_front(&messages[..run.stride]) else {
                self.is_sealed = false;
                return true;
            };
            let Some(counter) = key.seal(messages, run.stride) else {
                bump(&totals.send_drops, count_within(&self.starts, &run.bytes));
                return false;
            };
            run.hop_limit = (key.is_for_kernel() && !front.is_last).then(|| neap_bpf::hop_limit(counter));
            true
        });
    }

    /// Seals each other run in place, and drops those that there are no keys for.
    fn seal(&mut self, totals: &Totals, mut seal: impl FnMut(&mut [u8], usize) -> bool) {
        self.is_sealed = true;
        self.runs.retain(|run| {
            let messages = &mut self.bytes[run.bytes.clone()];
            let is_sealed =
                secure::hop_front(&messages[..run.stride]).is_some() || seal(messages, run.stride);
            if !is_sealed {
                bump(&totals.send_drops, count_within(&self.starts, &run.bytes));
            }
            is_sealed
        });
    }

    fn send(&mut self, totals: &Totals, backend: &mut impl Backend, tunnel: &Tunnel, good_until: Time) {
        let mut main = tunnel.session.as_ref().filter(|_| !self.is_sealed).map(|session| session.main());
        if let Some(main) = &mut main {
            self.seal(totals, |messages, stride| main.seal(messages, stride));
        }
        let (link, path) = (tunnel.link, tunnel.far_end.as_ref().expect("it was pushed to"));
        let dropped = backend.send(Transmit {
            link,
            path,
            runs: &self.runs,
            bytes: &self.bytes,
            packets: &self.starts,
            good_until,
        });
        drop(main);
        // Counting next to the send keeps the counts that hellos carry close to the order on the wire.
        tunnel.meter.sent.add(self.packets, self.volume);
        if self.bundled > 0 {
            bump(&tunnel.meter.bundled, self.bundled);
        }
        totals.add(dropped);
        if dropped.refuses_runs {
            tunnel.no_gso.store(true, Relaxed);
        }
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.runs.clear();
        self.starts.clear();
        self.is_sealed = false;
        (self.packets, self.volume, self.bundled, self.bundle, self.lease) = (0, 0, 0, None, None);
    }
}

#[derive(Default)]
pub struct Outbox {
    /// The links that were pushed to, and as many of the buffers. So memory follows the batch, and not the number of links.
    links: Vec<LinkId>,
    buffers: Vec<LinkBuffer>,
    /// For each link, where it is in those lists.
    places: Vec<Option<u16>>,
    /// Small packets are bundled even on links that are not busy themselves, and any two that fit make a run.
    pub is_node_busy: bool,
    /// That of the packet which is being relayed, as it came. Its twin may have been relayed by the kernel, unseen.
    pub(crate) likeness: Likeness,
    /// A datagram that is being cut.
    whole: Vec<u8>,
}

impl Outbox {
    /// `write` appends one datagram of `size` bytes, whose packet has this DSCP and ECN. Says how much that takes of the link.
    pub fn push(
        &mut self,
        tunnel: &Tunnel,
        size: usize,
        tos: u8,
        payload: Payload,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let mut taken = size + tunnel.overhead();
        if tunnel.far_end.is_none() {
            return taken;
        }
        let (place, tos) = (self.place(tunnel), tos & tunnel.copied);
        let buffer = &mut self.buffers[place];
        let hop = buffer.takes_hop(tunnel, payload, size);
        if hop.is_none() && bundle::is_small(size, buffer.bundle_limit) {
            taken = buffer.add_to_bundle(tunnel, size, tos, write);
        } else {
            buffer.close_bundle(tunnel);
            buffer.packets += 1;
            buffer.starts.push(buffer.bytes.len());
            if tunnel.is_too_large(size - hop.map_or(0, |_| hops::SAVED)) {
                self.whole.clear();
                write(&mut self.whole);
                let is_copy = contents(&mut self.whole).is_ok_and(|(options, _)| options.is_copy());
                let pieces = tunnel.cut(&self.whole);
                // Whatever part of the header a piece has, it has that first.
                let hop =
                    hop.map(|is_last| (is_last, Some(pieces::HEADER + hops::hidden_length(&self.whole))));
                pieces
                    .clone()
                    .for_each(|piece| buffer.append_piece(tunnel, tos, hop, |out| piece.encode(out)));
                if is_copy {
                    let parity = pieces::parity(pieces);
                    buffer.append_piece(tunnel, tos, hop, |out| out.extend_from_slice(&parity));
                    bump(&tunnel.meter.unqueued_copy_bytes, parity.len() + tunnel.overhead());
                    taken += parity.len() + tunnel.overhead();
                }
            } else if let Some(is_last) = hop {
                buffer.append_hop(tunnel, tos, (is_last, None), write);
            } else if let Some(repeats) = tunnel.repeats() {
                buffer.append_unique(tunnel, (repeats, self.likeness), tos, write);
            } else {
                buffer.append(tunnel, tos, write);
            }
        }
        buffer.volume += taken;
        taken
    }

    /// The same for a data packet that is written already, which it translates if the neighbour needs that.
    pub fn push_written(&mut self, table: &Table, tunnel: &Tunnel, datagram: &mut [u8]) -> usize {
        let tos = ecn::tos(datagram);
        let Some(port) = table.port(tunnel.link).filter(legacy::is_needed) else {
            let payload = Payload::of(datagram, table.port(tunnel.link));
            return self.push(tunnel, datagram.len(), tos, payload, |out| out.extend_from_slice(datagram));
        };
        let old = legacy::to_old(datagram, table.me(), port.outbound);
        old.map_or(0, |old| {
            self.push(tunnel, old.len(), tos, Payload::Plain, |out| out.extend_from_slice(&old))
        })
    }

    fn place(&mut self, tunnel: &Tunnel) -> usize {
        let Self { links, buffers, places, is_node_busy, .. } = self;
        if places.len() <= tunnel.link.index() {
            places.resize(tunnel.link.index() + 1, None);
        }
        let place = places[tunnel.link.index()].get_or_insert_with(|| {
            let place = links.len();
            links.push(tunnel.link);
            if buffers.len() == place {
                buffers.push(LinkBuffer::default());
            }
            buffers[place].bundle_limit = tunnel.bundle_limit(*is_node_busy);
            buffers[place].is_node_busy = *is_node_busy;
            place as u16
        });
        usize::from(*place)
    }

    fn in_use<'a>(
        &'a mut self,
        tunnels: &'a Tunnels,
    ) -> impl Iterator<Item = (&'a Tunnel, &'a mut LinkBuffer)> {
        let tunnel = |&link| tunnels.get(link).expect("it was pushed to by this snapshot");
        self.links.iter().map(tunnel).zip(&mut self.buffers)
    }

    /// Call this once, after the last push. It seals what has an AES key or can have a lane, and need not wait for the batch's turn.
    pub fn seal(&mut self, totals: &Totals, backend: &impl Backend, tunnels: &Tunnels) {
        for (tunnel, buffer) in self.in_use(tunnels) {
            buffer.close_bundle(tunnel);
            buffer.runs.iter_mut().filter(|run| run.tos != 0).for_each(|run| unmark(backend, tunnel, run));
            buffer.seal_hops(totals);
            let Some(session) = tunnel.session.as_ref().filter(|_| !buffer.is_sealed) else { continue };
            if let Some(key) = &*session.aes_key() {
                buffer.seal(totals, |messages, stride| key.seal(messages, stride));
            } else if buffer.bytes.len() >= BULK
                && let Some(mut lease) = session.lease()
            {
                buffer.seal(totals, |messages, stride| lease.seal(messages, stride));
                buffer.lease = Some(lease);
            }
        }
    }

    /// The links that something waits for.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.links.iter().copied()
    }

    /// Nothing leaves after `good_until`.
    pub fn send(&mut self, totals: &Totals, backend: &mut impl Backend, tunnels: &Tunnels, good_until: Time) {
        for (tunnel, buffer) in self.in_use(tunnels) {
            buffer.send(totals, backend, tunnel, good_until);
            buffer.clear();
        }
        self.links.drain(..).for_each(|link| self.places[link.index()] = None);
    }

    /// Drops all that was pushed, and says how many packets that was.
    pub fn discard(&mut self) -> usize {
        std::mem::take(self).buffers.iter().map(|it| it.starts.len()).sum()
    }
}

/// Takes off a run the marks that are over their allowance, or that the tunnel's path drops.
fn unmark(backend: &impl Backend, tunnel: &Tunnel, run: &mut Run) {
    let bytes = run.bytes.len() + run.datagrams() * tunnel.overhead();
    let dscp = run.tos & ecn::DSCP;
    if dscp != 0 && !tunnel.dscp_allowance.lock().keeps_mark(backend.now(), dscp, bytes) {
        run.tos &= ecn::ECN;
    }
    if run.tos != 0 {
        run.tos = tunnel.meter.marks.outer(run.tos);
    }
}

/// A run's datagrams are of one size, except that a shorter one may end it.
fn can_extend(run: &Run, size: usize) -> bool {
    size <= run.stride
        && run.bytes.len().is_multiple_of(run.stride)
        && run.datagrams() < MAX_SEGMENTS.min(MAX_MESSAGE / run.stride)
}

/// Whether the buffer's last datagram can go in front of the run before it: a single, shorter one of another flow. So packets
/// of mixed sizes leave in pairs.
fn can_lead(run: &Run, buffer: &mut [u8]) -> bool {
    let (first, last) = buffer[run.bytes.start..].split_at_mut(run.bytes.len());
    let flow = |datagram| DataPacket::parse(datagram).ok().map(|it| it.header.flow.hash);
    run.datagrams() == 1
        && can_extend(&Run { stride: last.len(), bytes: 0..last.len(), ..*run }, first.len())
        && flow(first).zip(flow(last)).is_some_and(|(first, last)| first != last)
}

#[cfg(test)]
mod tests {
    use neap_packet::kind;
    use neap_packet::path::{LISTENING, Path};

    use super::*;

    /// It has no keys.
    fn sealed_tunnel() -> Tunnel {
        Tunnel {
            link: LinkId(7),
            serial: 0,
            far_end: Some(Path::to("[::1]:1".parse().unwrap(), LISTENING)),
            last_far_end: None,
            session: Some(Arc::default()),
            limit: None,
            copied: 0xff,
            dscp_allowance: Arc::default(),
            meter: Arc::default(),
            fragmenter: Arc::default(),
            no_gso: false.into(),
        }
    }

    #[test]
    fn drops_are_counted_by_the_packet_whether_it_is_bundled_whole_or_in_pieces() {
        let tunnel = Tunnel { limit: Some(900), ..sealed_tunnel() };
        let (mut outbox, totals) = (Outbox { is_node_busy: true, ..Outbox::default() }, Totals::default());
        for size in [100, 100, 100, 100, 800, 1300, 100] {
            outbox.push(&tunnel, size, 0, Payload::Plain, |out| out.extend(vec![0x80; size]));
        }
        let buffer = &mut outbox.buffers[0];
        buffer.close_bundle(&tunnel);
        assert_eq!(count_within(&buffer.starts, &buffer.runs[0].bytes), 4);
        buffer.seal(&totals, |_, _| false);
        assert_eq!(totals.read().send_drops, 7);
    }

    #[test]
    fn a_quiet_link_bundles_only_on_a_busy_node_and_only_packets_of_one_class() {
        let tunnel = sealed_tunnel();
        let datagrams = |is_node_busy| {
            let mut outbox = Outbox { is_node_busy, ..Outbox::default() };
            for tos in [0, 0, 0, 0xb8, 0xb8] {
                outbox.push(&tunnel, 100, tos, Payload::Plain, |out| out.extend([0x80; 100]));
            }
            outbox.buffers[0].packets
        };
        assert_eq!([false, true].map(datagrams), [5, 2]);
    }

    #[test]
    fn a_quiet_node_makes_no_run_of_two_unlike_packets_that_a_kernel_is_to_relay() {
        let runs = |is_node_busy, way, sizes: &[usize]| {
            let (mut buffer, tunnel) =
                (LinkBuffer { is_node_busy, ..LinkBuffer::default() }, sealed_tunnel());
            for &size in sizes {
                buffer.bytes.extend(vec![0; size]);
                buffer.extend_runs_of(&tunnel, 0, Some(way));
            }
            Vec::from_iter(buffer.runs.iter().map(Run::datagrams))
        };
        assert_eq!(runs(false, 7, &[1300, 100, 40, 700]), [1; 4]);
        assert_eq!(runs(false, 7, &[1300, 1300, 100]), [3]);
        assert_eq!([runs(true, 7, &[1300, 100]), runs(false, 0, &[1300, 100])], [[2]; 2]);
    }

    #[test]
    fn a_run_ends_at_a_change_of_size_or_the_kernels_limits() {
        let run = |stride, length: usize| Run { tos: 0, hop_limit: None, stride, bytes: 7..7 + length };
        assert!(can_extend(&run(100, 200), 100));
        assert!(can_extend(&run(100, 200), 60));
        assert!(!can_extend(&run(100, 200), 101));
        assert!(!can_extend(&run(100, 260), 40));
        assert!(!can_extend(&run(100, 6400), 20));
        assert!(!can_extend(&run(1300, 65_000), 1300));
    }

    #[test]
    fn a_longer_datagram_goes_ahead_only_of_a_lone_one_of_another_flow() {
        let datagram = |flow: u8, size: usize| {
            let mut bytes = vec![0x80, 0x60, 0, 0, 0, 0, 0, 2, 1, 0, flow];
            bytes.resize(size, 0);
            bytes
        };
        let leads = |before: &[Vec<u8>], last: Vec<u8>| {
            let run =
                Run { tos: 0, hop_limit: None, stride: before[0].len(), bytes: 3..3 + before.concat().len() };
            can_lead(&run, &mut [vec![0; 3], before.concat(), last].concat())
        };
        assert!(leads(&[datagram(1, 60)], datagram(2, 90)));
        assert!(!leads(&[datagram(1, 60)], datagram(1, 90)));
        assert!(!leads(&[datagram(1, 60), datagram(3, 60)], datagram(2, 200)));
        assert!(!leads(&[vec![kind::DATA_PIECE; 60]], datagram(2, 90)));
    }
}
