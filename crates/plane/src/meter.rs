//! The counters that forwarding writes and the control thread reads.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use neap_core::{
    BlockQuery, BlockReports, Count, Flow, FlowId, FlowSent, InStep, LinkId, Meter, NodeId, Queued, Sender,
    Span, StreamCount, StreamMeter, Time, Waited,
};
use neap_packet::Traffic;

use crate::backlog::Backlog;
use crate::marks::Marks;
use crate::totals::bump;
use crate::wait_tail::WaitTail;

#[derive(Default)]
pub struct Counter {
    packets: AtomicU64,
    bytes: AtomicU64,
    /// What the kernel has relayed.
    pub(crate) in_kernel: OnceLock<&'static neap_bpf::Counter>,
}

impl Counter {
    pub fn add(&self, packets: usize, bytes: usize) {
        bump(&self.packets, packets);
        bump(&self.bytes, bytes);
    }

    pub fn get(&self) -> Count {
        self.with(self.in_kernel.get().map_or([0; 2], |counter| counter.get()))
    }

    /// The daemon's own count, plus so many packets and bytes.
    pub(crate) fn with(&self, [packets, bytes]: [u64; 2]) -> Count {
        Count { packets: self.packets.load(Relaxed) + packets, bytes: self.bytes.load(Relaxed) + bytes }
    }
}

/// The sums of [`Waited`]. A reading may fall between them, and is then off by one batch.
#[derive(Default)]
pub struct Waits {
    sums: [AtomicU64; 4],
    /// The longest wait of any packet, in microseconds, since that was last taken.
    longest: AtomicU64,
    /// When the last stall began and ended.
    stalled_from: AtomicU64,
    stalled_until: AtomicU64,
    pub tail: WaitTail,
}

/// A shorter wait for a thread is no stall.
const STALL: Span = Span::millis(2);

impl Waits {
    pub fn add(&self, Waited { packets, micros, stalls, overruns }: Waited) {
        let added = self.sums.iter().zip([packets, micros, stalls, overruns]).filter(|&(_, more)| more > 0);
        added.for_each(|(sum, more)| bump(sum, more as usize));
    }

    /// What to add to [`Waited::stalls`] for a receive queue that had something to read from `since` until `now`.
    /// All queues meet the same stall, and it counts once.
    pub fn stall(&self, since: Time, now: Time) -> u64 {
        if now - since < STALL {
            return 0;
        }
        let counted = Time(self.stalled_until.fetch_max(now.0, Relaxed));
        // Another queue may have told of the same stall, or of only its end.
        let (began, is_same) = (Time(self.stalled_from.load(Relaxed)), since + STALL < counted);
        let known = if is_same { counted - began } else { Span::ZERO };
        self.stalled_from.store(if is_same { began.min(since) } else { since }.0, Relaxed);
        let half_square = |span: Span| span.0.saturating_pow(2) / 2;
        half_square(now - since).saturating_sub(half_square(known))
    }

    /// The beginning of the stall that lasted at this time, or else that time.
    pub fn stalled_since(&self, time: Time) -> Time {
        let is_stalled = Time(self.stalled_until.load(Relaxed)) >= time;
        if is_stalled { time.min(Time(self.stalled_from.load(Relaxed))) } else { time }
    }

    /// How many messages have been taken from the receive queues so far.
    pub fn messages_read(&self) -> u64 {
        self.get().packets
    }

    pub fn note_longest(&self, wait: Span) {
        if wait.0 > self.longest.load(Relaxed) {
            self.longest.fetch_max(wait.0, Relaxed);
        }
    }

    pub fn take_longest(&self) -> Span {
        Span(self.longest.swap(0, Relaxed))
    }

    fn get(&self) -> Waited {
        let [packets, micros, stalls, overruns] = self.sums.each_ref().map(|sum| sum.load(Relaxed));
        Waited { packets, micros, stalls, overruns }
    }
}

#[derive(Default)]
pub struct LinkMeter {
    /// In bytes a second. See [`DscpAllowance::least_pace`](crate::DscpAllowance::least_pace).
    pub least_pace: AtomicU64,
    /// These two count what crosses the tunnel, so a bundle is one packet.
    pub sent: Counter,
    pub received: Counter,
    /// Its control packets are sent without a lock, so the stand-in can send by it.
    pub(crate) takes_stand_in: AtomicBool,
    /// The packets that were sent in bundles, less one for each of those.
    pub(crate) bundled: AtomicU64,
    /// The copies of protected packets that were sent without passing the `backlog`.
    pub(crate) unqueued_copy_bytes: AtomicU64,
    pub backlog: Backlog,
    pub marks: Marks,
    /// How many of those sent the far end has not counted. It follows about once a second.
    pub lost: AtomicU64,
    /// The datagrams that look like data and are not counted as such: padding, stale data, and all pieces of a packet but one.
    pub received_besides: AtomicU64,
    /// The longest datagram sent, and what each counts as beyond its length.
    longest: AtomicUsize,
    overhead: AtomicUsize,
    /// The longest datagram that a broken path carries whole, or zero.
    pub carries: AtomicUsize,
    /// Until this time the link's receive queue counts as having lately refused data.
    pub shed_until: AtomicU64,
    /// The interface that the last control packet came in by, or zero.
    pub arrives_by: AtomicU32,
    /// It serves while there is no `in_kernel`.
    runs: neap_bpf::Runs,
    /// Its part of the memory that is shared with the kernel's relay.
    pub(crate) in_kernel: OnceLock<&'static neap_bpf::Link>,
}

impl LinkMeter {
    pub(crate) fn runs(&self) -> &neap_bpf::Runs {
        self.in_kernel.get().map_or(&self.runs, |link| &link.runs)
    }

    /// With each packet of a bundle counted.
    pub fn packets_sent(&self) -> u64 {
        self.sent.get().packets + self.bundled.load(Relaxed)
    }

    pub fn note_datagram(&self, length: usize, overhead: usize) {
        self.longest.fetch_max(length, Relaxed);
        self.overhead.store(overhead, Relaxed);
    }
}

/// The counters as the core reads them.
pub struct Meters<'a> {
    pub now: Time,
    pub links: &'a [Arc<LinkMeter>],
    pub traffic: &'a Traffic,
    pub waits: &'a Waits,
}

impl Meter for Meters<'_> {
    fn sent(&self, link: LinkId) -> Count {
        self.links[link.index()].sent.get()
    }

    fn repair_sent(&self, link: LinkId) -> u64 {
        let LinkMeter { unqueued_copy_bytes, backlog, .. } = &*self.links[link.index()];
        unqueued_copy_bytes.load(Relaxed) + backlog.released_copy_bytes()
    }

    fn has_high_class(&self) -> bool {
        self.traffic.classes.has_high()
    }

    fn protects(&self) -> bool {
        self.traffic.classes.protects()
    }

    fn queued(&self, link: LinkId) -> Queued {
        let queued = self.links[link.index()].backlog.totals();
        Queued { bulk_weight: queued.bulk_weight.filter(|_| !self.traffic.tenants.is_empty()), ..queued }
    }

    fn received(&self, link: LinkId) -> Count {
        self.links[link.index()].received.get()
    }

    fn datagram_length(&self, link: LinkId, counted: usize) -> usize {
        let LinkMeter { longest, overhead, .. } = &*self.links[link.index()];
        counted.saturating_sub(overhead.load(Relaxed)).min(longest.load(Relaxed))
    }

    fn fits(&self, link: LinkId) -> Option<u16> {
        let LinkMeter { carries, overhead, .. } = &*self.links[link.index()];
        Some(carries.load(Relaxed)).filter(|&it| it > 0).map(|it| (it + overhead.load(Relaxed)) as u16)
    }

    fn waited(&self) -> Waited {
        self.waits.get()
    }

    fn takes_stand_in(&self, link: LinkId) -> bool {
        self.links[link.index()].takes_stand_in.load(Relaxed)
    }

    fn may_have_shed(&self, link: LinkId) -> bool {
        self.now.0 < self.links[link.index()].shed_until.load(Relaxed)
    }

    fn flows(&self) -> Vec<Flow> {
        self.traffic.flows(self.now)
    }

    fn ended(&self) -> Vec<neap_core::Ended> {
        self.traffic.ended(self.now)
    }

    fn senders(&self, link: LinkId) -> Vec<Sender> {
        self.traffic.senders(self.now, link)
    }

    fn bursty_senders(&self) -> Vec<(LinkId, Sender)> {
        self.traffic.bursty_senders(self.now)
    }

    fn streams(&self) -> Option<&dyn StreamMeter> {
        Some(self)
    }
}

impl StreamMeter for Meters<'_> {
    fn destinations(&self) -> Vec<NodeId> {
        self.traffic.destinations()
    }

    fn sent_to(&self, dest: NodeId) -> Vec<StreamCount> {
        self.traffic.sent_to(dest)
    }

    fn arrived_from(&self, ingress: NodeId) -> Option<Vec<StreamCount>> {
        self.traffic.arrived_from(self.now, ingress)
    }

    fn hear_hops(&self, dest: NodeId, hops: Option<std::num::NonZeroU8>) {
        self.traffic.set_hops(dest, hops);
    }

    fn copies_from(&self, ingress: NodeId) -> Option<neap_core::CopyCount> {
        self.traffic.sessions.copies_from(ingress)
    }

    fn flow_sent(&self, dest: NodeId, flow: FlowId) -> Option<FlowSent> {
        self.traffic.flow_sent(self.now, dest, flow)
    }

    fn flow_silence(&self, _: NodeId, digest: u16) -> Span {
        self.traffic.flow_silence(self.now, digest)
    }

    fn block_queries(&self, dest: NodeId) -> Vec<BlockQuery> {
        self.traffic.blocks.sent.queries(self.now, dest)
    }

    fn report_blocks(&self, ingress: NodeId, queries: &[BlockQuery]) -> BlockReports {
        self.traffic.blocks.arrived.report(self.now, ingress, queries)
    }

    fn hear_block_reports(&self, dest: NodeId, reports: &BlockReports, clocks: Option<InStep>) {
        self.traffic.blocks.sent.hear(self.now, dest, reports, clocks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_once_and_whole_however_many_queues_meet_it() {
        let waits = Waits::default();
        // Three queues are read after a stall of 80 ms, one at once after that, and one after a stall of 60 ms.
        let reads = [(150, 180), (100, 180), (120, 180), (180, 181), (200, 260)];
        let sum: u64 =
            reads.map(|(since, now)| waits.stall(Time(since * 1000), Time(now * 1000))).iter().sum();
        assert_eq!(sum, (80_000 * 80_000 + 60_000 * 60_000) / 2);
    }
}
