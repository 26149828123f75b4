//! What the forwarding threads remember of traffic: the class, path and rate of each flow that enters the overlay here,
//! and the rate that each ingress offers each link.
//!
//! Each thread writes through a [`Recorder`] of its own. Only a key's first packet allocates, and no packet waits for
//! a reader. `journal/flow-table.md` has the measurements behind this.

mod connections;
mod diverted;
mod ends;
mod exit_probes;
mod mirror;
mod peaks;
mod quotas;
mod rate;
mod refusals;
mod standby;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use etherparse::PacketBuilder;
use neap_core::{
    Detours, Ended, Flow, FlowId, LinkId, Metered, NodeId, PathId, Priority, Rate, RuleId, Sender, Span, Time,
};
use parking_lot::Mutex;

pub(crate) use self::connections::{Answer, Question};
pub use self::connections::{Connections, SavedAnycast};
use self::diverted::Diverted;
pub use self::ends::Arrived;
pub use self::exit_probes::{ExitProbe, ExitProbes};
use self::mirror::Mirror;
use self::quotas::Quotas;
pub use self::refusals::RefusedFlows;
pub use self::table::FORGET_AFTER;
use self::table::{Entry, Key, RateTable, Writer, drain};
use crate::anycast::Anycast;
use crate::blocks::{Blocks, Tally};
use crate::class::{ClassId, Classes, Classifier};
use crate::dissect::{Dissection, FlowHeaders};
use crate::fate::Fate;
use crate::flow_label::FlowLabeller;
use crate::fragments::Fragments;
use crate::icmp;
use crate::ip::{FIN, IpPacket, RST, SYN, Turned};
use crate::prefix_table::PrefixTable;
use crate::protection::Sessions;
use crate::rules::{Dropping, Keeping, RuleTally, RuleTotals, Terms, Wish, Wishes};
use crate::streams::{Counter, Ends};
use crate::tenant::{Checker, Tenancy, Tenants};
use crate::view::View;

type FlowKey = (NodeId, FlowId);
/// The link, the ingress, the destination, and the priority with whether the packets are copies.
type SenderKey = (LinkId, NodeId, NodeId, (Priority, bool));

/// The flows to one destination that have no entry are hashed into this many buckets. The core takes each for a
/// flow, so it moves them a sixty-fourth at a time. Each rule has buckets of its own, as far as there are ids.
const BUCKETS: u32 = 64;

fn bucket_of(flow: FlowId, rule: RuleId) -> FlowId {
    FlowId((flow.0 % BUCKETS + BUCKETS * u32::from(rule.0)) % FlowId::BUCKET_IDS)
}

impl Key for FlowKey {
    fn bucket(self, rule: RuleId) -> Option<Self> {
        Some((self.0, bucket_of(self.1, rule)))
    }

    fn is_bucket(self) -> bool {
        self.1.is_bucket()
    }
}

impl Key for SenderKey {
    fn bucket(self, _: RuleId) -> Option<Self> {
        None
    }

    fn is_bucket(self) -> bool {
        false
    }
}

pub struct Traffic {
    pub blocks: Blocks,
    pub classes: Classes,
    pub tenants: Tenants,
    pub connections: Connections,
    pub sessions: Sessions,
    pub exit_probes: ExitProbes,
    pub wishes: Wishes,
    pub rule_totals: RuleTotals,
    flows: Arc<RateTable<FlowKey, FlowHeaders>>,
    senders: Arc<RateTable<SenderKey>>,
    /// Where first fragments leave their flows, their labels, their terms, their anycast connections, and whether they went
    /// to a standby.
    fragments: Fragments,
    label_fragments: Fragments,
    terms_fragments: Fragments<Terms>,
    connection_fragments: Fragments,
    standby_fragments: Fragments,
    diverted: Diverted,
    quotas: Quotas,
    ends: Ends,
    busy: Mutex<BTreeSet<NodeId>>,
    pub refused: RefusedFlows,
    foreign_source: Mutex<Option<(NodeId, IpAddr)>>,
    detoured: AtomicU64,
    fallbacks: AtomicU64,
}

/// Counts of packets since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficTotals {
    /// Sent on the link that their detour names.
    pub detoured: u64,
    /// Taken off their detour, since it could not be followed.
    pub fallbacks: u64,
    /// Counted in a bucket, since the table of flows was crowded.
    pub flow_overflows: u64,
    /// Not recorded, since the table of senders was full.
    pub sender_overflows: u64,
}

fn flow((dest, id): FlowKey, entry: &Entry<FlowHeaders>, rate: Rate) -> Flow {
    Flow {
        dest,
        id,
        path: entry.path(),
        rate,
        began: entry.began,
        elastic: entry.is_elastic(),
        priority: entry.class().priority(),
        protected: entry.class().is_protected(),
        rule: entry.rule(),
        largest: entry.largest(),
        bursts: entry.bursts(rate).filter(|_| !entry.is_elastic()),
        services: (!(dest, id).is_bucket()).then(|| entry.label.tuple.services()),
    }
}

fn sender((_, ingress, dest, (priority, repair)): SenderKey, entry: &Entry<()>, rate: Rate) -> Sender {
    Sender { ingress, dest, priority, repair, rate, began: entry.began }
}

#[inline]
fn flow_of(fragments: &Fragments, packet: &Dissection<'_>) -> FlowId {
    flow_id(fragments.share(packet.fragments(), packet.hash() as u32))
}

#[inline]
fn flow_id(hash: u32) -> FlowId {
    FlowId(if hash < FlowId::BUCKET_IDS { hash + FlowId::BUCKET_IDS } else { hash })
}

impl Default for Traffic {
    fn default() -> Self {
        Self::with_limit(Self::LIMIT)
    }
}

impl Traffic {
    /// The flows that are all remembered, and as many senders. An eighth more are, if they are heavy.
    pub const LIMIT: usize = 1 << 16;
    /// Connections to anycast addresses are remembered for far longer, so they have this many times the room.
    const CONNECTIONS_PER_FLOW: usize = 4;
    /// How often [`Self::sweep`] is due.
    pub const SWEEP_EVERY: Span = Span::millis(200);

    pub fn with_limit(limit: usize) -> Self {
        let mirror = Arc::<Mirror>::default();
        Self {
            blocks: Blocks::default(),
            classes: Classes::default(),
            tenants: Tenants::default(),
            connections: Connections::new(limit * Self::CONNECTIONS_PER_FLOW, mirror.clone()),
            sessions: Sessions::default(),
            exit_probes: ExitProbes::default(),
            wishes: Wishes::default(),
            rule_totals: RuleTotals::default(),
            flows: RateTable::new(limit).into(),
            senders: RateTable::new(limit).into(),
            fragments: Fragments::new(),
            label_fragments: Fragments::new(),
            terms_fragments: Fragments::new(),
            connection_fragments: Fragments::new(),
            standby_fragments: Fragments::new(),
            diverted: Diverted::new(limit * Self::CONNECTIONS_PER_FLOW, mirror),
            quotas: Quotas::new(),
            ends: Ends::default(),
            busy: Mutex::default(),
            refused: RefusedFlows::default(),
            foreign_source: Mutex::default(),
            detoured: 0.into(),
            fallbacks: 0.into(),
        }
    }

    /// When the switch has delayed copies or probes of exits to send, or questions about anycast connections.
    pub fn due(&self) -> Time {
        self.sessions.due().min(self.connections.due()).min(self.exit_probes.due())
    }

    /// Keeps rates fresh and makes room. It visits every entry, so it suits a thread of its own.
    pub fn sweep(&self, now: Time) {
        let mut dests = BTreeSet::new();
        self.connections.sweep(now);
        self.diverted.sweep(now);
        self.sessions.sweep(now);
        self.ends.sent.sweep(now);
        self.ends.arrived.sweep(now);
        self.blocks.arrived.sweep(now);
        self.flows.watch_flood(now, Self::SWEEP_EVERY);
        self.flows.sweep(now, |_, _| {});
        self.senders.sweep(now, |(_, _, dest, _), is_silent| dests.extend((!is_silent).then_some(dest)));
        *self.busy.lock() = dests;
    }

    /// Takes up the connections that ran by standby gateways, from the last run's mirror. Gives those gateways.
    pub fn resume_diverted(&self, now: Time, mirrored: &[u8]) -> BTreeSet<NodeId> {
        self.diverted.restore(now, mirrored)
    }

    /// Notes a TCP connection that the host has to one of this node's anycast addresses, by its near and its far end.
    /// It may be older than this node's notes, and idle ever since.
    pub fn adopt_connection(&self, now: Time, table: &PrefixTable, [near, far]: [SocketAddr; 2]) {
        let builder = match [far.ip(), near.ip()] {
            [IpAddr::V4(from), IpAddr::V4(to)] => PacketBuilder::ipv4(from.octets(), to.octets(), 1),
            [IpAddr::V6(from), IpAddr::V6(to)] => PacketBuilder::ipv6(from.octets(), to.octets(), 1),
            _ => return,
        };
        let builder = builder.tcp(far.port(), near.port(), 0, 0).ack(0);
        let mut segment = vec![0; builder.size(0)];
        if builder.write_to_slice(&mut segment, &[]).is_ok()
            && let Ok(segment) = IpPacket::parse(&mut segment)
            && let Some((anycast, me)) = table.anycast(near.ip()).zip(table.me())
            && let key = self.connection_key(&segment)
            && self.connections.peek(key) != Some(me)
        {
            self.connections.serve(now, (key, &segment), (anycast, me), me);
        }
    }

    /// An anycast connection goes by the outer headers, which are all that an ICMP error is sure to quote.
    fn connection_key(&self, packet: &IpPacket<'_>) -> u64 {
        packet.hash_with(flow_of(&self.connection_fragments, &Dissection::outermost(packet.view())).0.into())
    }

    /// Whether, at the last sweep, any traffic had been sent or relayed to `dest` within [`FORGET_AFTER`].
    pub fn is_busy(&self, dest: NodeId) -> bool {
        self.busy.lock().contains(&dest)
    }

    /// For [`Meter::flows`](neap_core::Meter::flows).
    pub fn flows(&self, now: Time) -> Vec<Flow> {
        let mut flows = Vec::new();
        self.flows.running(
            now,
            |_| true,
            |key, entry, rate| {
                flows.push(flow(key, entry, rate));
            },
        );
        flows
    }

    /// For [`Meter::ended`](neap_core::Meter::ended).
    pub fn ended(&self, now: Time) -> Vec<Ended> {
        let mut sums = BTreeMap::new();
        self.flows.stopped(now, |key @ (dest, _), entry, rate| {
            if key.is_bucket() {
                return;
            }
            let (path, at) = (entry.path(), entry.sent().last_packet);
            let paused = entry.sent().has_paused().then(|| flow(key, entry, rate));
            let sum = sums.entry((dest, path, paused.map(|it| it.id)));
            let sum = sum.or_insert(Ended { dest, path, flows: 0, rate: 0.0, at, paused });
            (sum.flows, sum.rate, sum.at) = (sum.flows + 1, sum.rate + rate, sum.at.max(at));
        });
        sums.into_values().collect()
    }

    /// The flows that are `wanted`, with those that have paused, at a rate of zero.
    pub fn remembered_flows(
        &self,
        now: Time,
        wanted: impl Fn(NodeId, &FlowHeaders) -> bool,
    ) -> Vec<(Flow, FlowHeaders, ClassId)> {
        let mut flows = Vec::new();
        self.flows.remembered(
            now,
            |key, tuple| !key.is_bucket() && wanted(key.0, tuple),
            |key, entry, rate| {
                let rate = rate.unwrap_or(0.0);
                flows.push((flow(key, entry, rate), entry.label, entry.class()));
            },
        );
        flows
    }

    pub fn all_senders(&self, now: Time) -> Vec<(LinkId, Sender)> {
        let mut senders = Vec::new();
        self.senders.running(
            now,
            |_| true,
            |key @ (link, ..), entry, rate| senders.push((link, sender(key, entry, rate))),
        );
        senders
    }

    /// For [`Meter::senders`](neap_core::Meter::senders).
    pub fn senders(&self, now: Time, link: LinkId) -> Vec<Sender> {
        let mut senders = Vec::new();
        self.senders.running(
            now,
            |key| key.0 == link,
            |key, entry, rate| {
                senders.push(sender(key, entry, rate));
            },
        );
        senders
    }

    /// For [`Meter::bursty_senders`](neap_core::Meter::bursty_senders).
    pub fn bursty_senders(&self, now: Time) -> Vec<(LinkId, Sender)> {
        let mut senders = Vec::new();
        self.senders.remembered(
            now,
            |_, ()| true,
            |key @ (link, ..), entry, rate| {
                let peak = entry.bursts(rate.unwrap_or(0.0)).map(|it| it.highest);
                senders.extend(peak.map(|rate| (link, sender(key, entry, rate))));
            },
        );
        senders
    }

    /// One example is enough, so this never waits for another thread.
    pub fn note_foreign_source(&self, ingress: NodeId, source: IpAddr) {
        if let Some(mut last) = self.foreign_source.try_lock() {
            *last = Some((ingress, source));
        }
    }

    /// The ingress and the source of the last packet that was dropped for its source, since the last call.
    pub fn take_foreign_source(&self) -> Option<(NodeId, IpAddr)> {
        self.foreign_source.lock().take()
    }

    /// How many flows and senders are remembered, running or not.
    pub fn sizes(&self) -> (usize, usize) {
        (self.flows.len(), self.senders.len())
    }

    /// Counts packets that the kernel has sent on by their detours.
    pub fn count_detoured(&self, packets: u64) {
        self.detoured.fetch_add(packets, Relaxed);
    }

    pub fn totals(&self) -> TrafficTotals {
        TrafficTotals {
            detoured: self.detoured.load(Relaxed),
            fallbacks: self.fallbacks.load(Relaxed),
            flow_overflows: self.flows.overflows(),
            sender_overflows: self.senders.overflows(),
        }
    }
}

/// One thread's way to write to [`Traffic`]. Others see its last packets only after [`Self::flush`].
pub struct Recorder {
    traffic: Arc<Traffic>,
    classifier: Classifier,
    checker: Checker,
    labeller: FlowLabeller,
    flows: Writer<FlowKey, FlowHeaders>,
    senders: Writer<SenderKey>,
    sent: Counter,
    arrived: Counter,
    pub(crate) blocks: Tally,
    rule_tally: RuleTally,
    detoured: u64,
    fallbacks: u64,
}

/// A packet's flow, its class, and the path that it is to take.
#[derive(Clone, Copy, Debug)]
pub struct Placement<'a> {
    pub dest: NodeId,
    pub flow: FlowId,
    pub class: ClassId,
    pub rule: RuleId,
    pub path: PathId,
    pub links: &'a [LinkId],
    /// The path is the flow's own, and not its bucket's.
    is_apart: bool,
    has_quota: bool,
    /// The rate that the flow is expected to have, if this is its first packet.
    expected: Option<u64>,
}

impl Placement<'_> {
    /// Whether the packet begins its flow. That is known only on a route that has detours.
    pub(crate) fn is_first(&self) -> bool {
        self.expected.is_some()
    }
}

impl Recorder {
    pub fn note_refusal(&self, packet: &IpPacket<'_>) {
        self.traffic.refused.note(packet);
    }

    pub fn new(traffic: Arc<Traffic>) -> Self {
        let (flows, senders) = (Writer::new(traffic.flows.clone()), Writer::new(traffic.senders.clone()));
        Self {
            classifier: Classifier::new(&traffic.classes),
            checker: Checker::new(&traffic.tenants),
            labeller: FlowLabeller::default(),
            sent: Counter::new(traffic.ends.sent.clone()),
            arrived: Counter::new(traffic.ends.arrived.clone()),
            blocks: Tally::default(),
            rule_tally: RuleTally::default(),
            traffic,
            flows,
            senders,
            detoured: 0,
            fallbacks: 0,
        }
    }

    pub(crate) fn sessions(&self) -> &Sessions {
        &self.traffic.sessions
    }

    pub(crate) fn exit_probes(&self) -> &ExitProbes {
        &self.traffic.exit_probes
    }

    pub(crate) fn connections(&self) -> &Connections {
        &self.traffic.connections
    }

    /// The node for a packet to an anycast address, whose new connections go to `best`. It is `None` while the
    /// address's nodes are being asked.
    pub(crate) fn anycast_node(
        &self,
        now: Time,
        (anycast, best): (&Anycast, NodeId),
        keeping: Keeping<'_>,
        packet: &IpPacket<'_>,
    ) -> Option<NodeId> {
        let Traffic { connections, flows, fragments, .. } = &*self.traffic;
        let key = |packet: &IpPacket<'_>| self.traffic.connection_key(packet);
        if icmp::is_icmp(packet) {
            // An error goes to the node whose packet it is about, or that node would never learn a path's MTU.
            let node =
                icmp::turn_quote(packet, &mut Turned::default()).and_then(|it| connections.peek(key(&it)));
            return Some(node.filter(|&node| keeping.keeps(now, anycast, node)).unwrap_or(best));
        }
        let was_running = || flows.contains((anycast.first, flow_of(fragments, &Dissection::of(packet))));
        connections.node_of(now, (key(packet), packet), (anycast, best), keeping, was_running)
    }

    /// Keeps a packet for which no node was found, if it is the first of a connection that is being asked about.
    #[cold]
    pub(crate) fn holds(&self, packet: &IpPacket<'_>) -> bool {
        let inquiries = &self.traffic.connections.inquiries;
        inquiries.due() != Time::NEVER && inquiries.hold(self.traffic.connection_key(packet), packet.bytes())
    }

    /// Whether the packet is of a known connection, whose node still keeps it.
    pub(crate) fn is_running(&self, now: Time, anycast: &Anycast, packet: &IpPacket<'_>) -> bool {
        let node = self.traffic.connections.peek(self.traffic.connection_key(packet));
        packet.tcp_flags().is_none_or(|flags| flags & SYN == 0)
            && node.is_some_and(|it| anycast.keeps(now, it))
    }

    /// Notes a segment that has entered the overlay at `from`, if it may be a server's that ends an anycast connection.
    #[inline]
    pub(crate) fn note_end(&self, from: NodeId, packet: &IpPacket<'_>) {
        if let Some(flags) = packet.tcp_flags().filter(|flags| flags & (FIN | RST) != 0)
            && let Some(call) = packet.view().turn(&mut Turned::default())
        {
            self.traffic.connections.hear_end(self.traffic.connection_key(&call), from, flags);
        }
    }

    /// Notes a packet that has come by `ingress` for one of this node's own anycast addresses.
    #[inline(never)]
    pub(crate) fn serve(&self, now: Time, view: View<'_>, ingress: NodeId, packet: &IpPacket<'_>) {
        if let Some(anycast) = view.prefixes.anycast(packet.destination()).filter(|_| !icmp::is_icmp(packet))
        {
            let key = self.traffic.connection_key(packet);
            self.traffic.connections.serve(now, (key, packet), (anycast, view.table.me()), ingress);
        }
    }

    /// Notes that traffic passes, if the packet is to or from one of this node's own anycast addresses.
    #[inline]
    pub(crate) fn note_anycast(&self, now: Time, is_anycast: bool, packet: &IpPacket<'_>) {
        if (is_anycast || self.traffic.connections.watches(now, packet)) && !icmp::is_icmp(packet) {
            self.traffic.connections.note_served(now);
        }
    }

    /// Whose a packet is that this node relays.
    #[inline(always)]
    pub(crate) fn relayed_tenancy(&mut self, packet: &IpPacket<'_>) -> Tenancy {
        self.checker.whose(&self.traffic.tenants, packet)
    }

    /// Whose a packet from the host is, or `None` if this node's tenants refuse it.
    #[inline(always)]
    pub(crate) fn check_entering(&mut self, view: View<'_>, packet: &mut IpPacket<'_>) -> Option<Tenancy> {
        self.checker.check_entering(&self.traffic.tenants, view, packet)
    }

    /// The same for a packet for the host.
    #[inline(always)]
    pub(crate) fn check_leaving(&mut self, packet: &IpPacket<'_>) -> Option<Tenancy> {
        self.checker.check(&self.traffic.tenants, packet)
    }

    /// Notes a packet that begins or ends its way through the overlay here, so that an ICMP error about it may pass.
    #[inline(always)]
    pub(crate) fn allow_errors(&self, packet: &IpPacket<'_>) {
        if !self.traffic.tenants.is_empty() {
            self.traffic.tenants.seen.note(packet.view());
        }
    }

    /// The tenant that has this number in a header, if this node knows one.
    #[inline(always)]
    pub(crate) fn tenancy(&mut self, number: Option<NonZeroU16>) -> Tenancy {
        number.map_or(Tenancy::NONE, |number| self.checker.numbered(&self.traffic.tenants, number))
    }

    /// What a packet's header is to say of its flow.
    #[inline(always)]
    pub(crate) fn label_flow(&mut self, packet: &Dissection<'_>) -> neap_header::FlowLabel {
        self.labeller.label(&self.traffic.label_fragments, packet)
    }

    /// Counts a tenant's packet that has entered the overlay here.
    #[inline]
    pub(crate) fn count_tenant(&self, tenancy: Tenancy, bytes: usize) {
        self.checker.count_sent(tenancy, bytes);
    }

    #[inline]
    pub fn classify(&mut self, packet: &Dissection<'_>, tenancy: Tenancy) -> ClassId {
        self.classifier.classify(&self.traffic.classes, packet, tenancy)
    }

    /// The tenant and the class of a packet of the host's that is not being sent, unless it was never to pass.
    #[cold]
    pub(crate) fn identify(&mut self, packet: &IpPacket<'_>) -> Option<(Tenancy, ClassId)> {
        let tenancy = self.checker.whose_loss(&self.traffic.tenants, packet)?;
        Some((tenancy, self.classify(&Dissection::of(packet), tenancy)))
    }

    /// The terms of the packet whose tenant and class have just been found.
    #[inline(always)]
    pub(crate) fn terms(&mut self, packet: &IpPacket<'_>, (tenancy, class): (Tenancy, ClassId)) -> Terms {
        let region = self.checker.region(&self.traffic.tenants, packet, tenancy);
        let own = Terms { metered: self.classifier.metered(class), region };
        match self.classifier.has_never() || self.checker.has_regions(&self.traffic.tenants) {
            true => self.sure_terms(packet, own),
            false => own,
        }
    }

    /// An ICMP error has a part of the packet that it quotes, so it keeps off metered tunnels if that must.
    ///
    /// The class and tenant of a later fragment may be guesses, and so may those of one that an error quotes. So it
    /// has the terms of its datagram's first fragment, or else the strictest that any could have had.
    #[inline(never)]
    fn sure_terms(&self, packet: &IpPacket<'_>, mut own: Terms) -> Terms {
        let dissection = Dissection::of(packet);
        let quote = dissection.quoted();
        if quote
            .as_ref()
            .is_some_and(|it| self.classifier.is_never(it, self.checker.whose_quote(&it.headers)))
        {
            own.metered = Metered::Never;
        }
        let quotes_later = quote.is_some_and(|it| it.lacks_ports);
        let shared = self.traffic.terms_fragments.share_if_sure(dissection.fragments(), own);
        shared.filter(|_| !quotes_later).unwrap_or_else(|| Terms {
            metered: if self.classifier.has_never() { Metered::Never } else { own.metered },
            region: self.checker.region_of_any_vni(&self.traffic.tenants, packet, own.region),
        })
    }

    /// Gives the fate of the packet that has to wait for this.
    pub(crate) fn wish(&self, now: Time, wish: Wish) -> Fate {
        self.traffic.wishes.make(now, wish);
        Fate::Pending
    }

    /// Counts a packet whose path has so many metered `tunnels`.
    #[inline]
    pub(crate) fn count_metered(&mut self, (tenancy, class): (Tenancy, ClassId), tunnels: u8, bytes: usize) {
        if tunnels > 0 {
            self.rule_tally.of(class, tenancy).metered_bytes += u64::from(tunnels) * bytes as u64;
        }
    }

    /// Counts a packet of the host's that is dropped because of its rule.
    pub(crate) fn count_disallowed(&mut self, now: Time, dest: Option<NodeId>, packet: &IpPacket<'_>) {
        if let Some((tenancy, class)) = self.identify(packet) {
            self.note_refusal(packet);
            self.rule_tally.of(class, tenancy).dropped_packets += 1;
            let (terms, ends) =
                (self.terms(packet, (tenancy, class)), [packet.source(), packet.destination()]);
            dest.inspect(|&dest| self.rule_tally.note(now, Dropping { dest, class, terms }, ends));
        }
    }

    /// Chooses the path of a packet that enters the overlay here. Once it is sent, call [`Self::count_flow`].
    pub fn place<'a>(
        &mut self,
        now: Time,
        dest: NodeId,
        packet: &Dissection<'_>,
        (class, rule): (ClassId, RuleId),
        detours: Option<&'a Detours>,
    ) -> Placement<'a> {
        let (fragments, own) = (&self.traffic.fragments, packet.hash() as u32);
        // A stray fragment may have a stricter rule than the flow that it would be taken for, and must not move that.
        let flow = match rule >= RuleId::FIRST_FREE {
            true => flow_id(fragments.share_if_sure(packet.fragments(), own).unwrap_or(own)),
            false => flow_of(fragments, packet),
        };
        let Some(detours) = detours else {
            return Placement {
                dest,
                flow,
                class,
                rule,
                path: PathId::VECTOR,
                links: &[],
                is_apart: false,
                has_quota: false,
                expected: None,
            };
        };
        let (mut id, mut last) = (flow, self.flows.last_path((dest, flow)));
        if last.is_none() && !detours.has_moved(flow) {
            let bucket = bucket_of(flow, rule);
            let shared = self.flows.last_path((dest, bucket));
            if shared.is_some() || self.traffic.flows.is_crowded(now) {
                (id, last) = (bucket, shared);
            }
        }
        let first = || detours.protection.as_ref().filter(|_| class.is_protected())?.first;
        let open = || {
            let kinds = (!detours.refuges.is_empty()).then(|| packet.kinds(class.priority()));
            let load = |path| self.traffic.quotas.rate(now, dest, path);
            detours.place(class.priority(), kinds.into_iter().flatten(), load)
        };
        let (path, links) = detours.path_of(id, last.or_else(first).unwrap_or_else(open));
        Placement {
            dest,
            flow,
            class,
            rule,
            path,
            links,
            is_apart: id == flow,
            has_quota: detours.metered.contains(&path),
            expected: last.is_none().then_some(detours.births[class.priority()].expected),
        }
    }

    /// `bytes` is the packet's size on the tunnel, here and below.
    pub fn count_flow(&mut self, now: Time, placed: Placement<'_>, packet: &Dissection<'_>, bytes: usize) {
        self.classifier.count(placed.class, bytes);
        if placed.has_quota {
            self.traffic.quotas.count(now, (placed.dest, placed.path), bytes, placed.expected);
        }
        self.flows.count(now, (placed.dest, placed.flow), (placed.path, placed.is_apart), bytes, || {
            (packet.headers(), self.labeller.is_elastic(packet), placed.class, placed.rule)
        });
    }

    /// `rank` is the packet's priority, and whether it is a copy.
    pub fn count_sender(
        &mut self,
        now: Time,
        link: LinkId,
        ingress: NodeId,
        dest: NodeId,
        rank: (Priority, bool),
        bytes: usize,
    ) {
        self.senders.count(now, (link, ingress, dest, rank), (PathId::VECTOR, false), bytes, || {
            ((), false, ClassId::default(), RuleId::default())
        });
    }

    /// Counts a packet that had a detour, and `followed` it or not.
    pub fn count_detour(&mut self, followed: bool) {
        *if followed { &mut self.detoured } else { &mut self.fallbacks } += 1;
    }

    /// Call it after each batch of packets.
    pub fn flush(&mut self) {
        self.flows.flush();
        self.senders.flush();
        self.sent.flush();
        self.arrived.flush();
        self.blocks.flush(&self.traffic.blocks);
        self.rule_tally.flush(&self.traffic.rule_totals);
        drain(&mut self.detoured, &self.traffic.detoured);
        drain(&mut self.fallbacks, &self.traffic.fallbacks);
    }
}
