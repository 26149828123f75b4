//! [`Node`] lends the rest of a router to the owner and the ingress, for the length of one call.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use crate::link::{Allowances, Link};
use crate::vector::{Lane, Vector};
use crate::wire::{Body, Era, MAX_HOPS, MAX_SEGMENT, Message, Notice, Probe, Purpose, Traits};
use crate::{Ended, Flow, LinkId, Meter, NodeId, PathId, Rate, Sender, Span, Time, Usage};

/// How long a reading of the flows or of a link's senders is reused. Each reading scans a table of the
/// forwarding plane, which is too slow to do at every call.
const READING_KEEPS: Span = Span::millis(100);
/// How long a reading of the flows will do where one that has just begun matters.
const FRESH_READING: Span = Span::millis(10);
/// That time grows by this for each flow, so that readings never take much of a busy node's time.
const FRESH_FOR_EACH_FLOW: Span = Span(10);
/// How long a reading of the flows that have ended is reused. They are remembered for far longer.
const ENDED_KEEPS: Span = Span::secs(2);

/// On its first so many hops, out and back, a refresh probe waits to travel with a hello. If it waited on
/// more hops, it could come home after its detour had been dropped as unconfirmed.
const LEISURELY_HOPS: usize = 9;

/// A lane is *crowded* while the whole stream would need this long to carry what waits in it. It may have only a twelfth
/// of the stream, and what it has taken must still be answered in time.
const CROWDED: Span = Span::millis(150);
/// However slow the stream is, a lane with no more bytes than this is not crowded.
const SMALL_BACKLOG: usize = 4 * MAX_SEGMENT;

/// The repair packets that a link has lately sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RepairLoad {
    pub rate: Rate,
    pub bytes: u64,
    pub read: Time,
    pub offered_until: Time,
}

/// The state behind a [`Node`] that is kept from one call to the next.
#[derive(Clone, Default)]
pub(crate) struct Scratch {
    /// Probes and notices that wait to be handled. Each has the link that it came by, or `None` if it began
    /// at this node.
    pub inbox: VecDeque<(Option<LinkId>, Message)>,
    /// The links that have become longer, and since when, until the ingresses of their detours have been told.
    pub lengthened: Vec<(LinkId, Time)>,
    /// When the cached readings below were last thrown away.
    read: Time,
    /// This node's running flows, sorted by destination and then heaviest first.
    flows: Option<Arc<[Flow]>>,
    flows_read: Time,
    /// The [`typical_rate`] of `flows`.
    typical: Rate,
    senders: BTreeMap<LinkId, Arc<[Sender]>>,
    bursty_senders: Option<BTreeMap<LinkId, Arc<[Sender]>>>,
    /// This node's flows that have ended, sorted by destination, and when they were read.
    ended: Option<(Arc<[Ended]>, Time)>,
    /// For each link that has ever sent repair packets, their load.
    pub repair: BTreeMap<LinkId, RepairLoad>,
}

pub(crate) struct Node<'a> {
    pub now: Time,
    pub vector: &'a mut Vector,
    pub links: &'a mut [Option<Link>],
    pub scratch: &'a mut Scratch,
    pub meter: &'a dyn Meter,
    pub allowances: &'a mut Allowances,
    /// The host has lately dropped data unread, or come near to it.
    pub runs_late: bool,
    /// The virtual clock's era, and for how long it has not jumped.
    pub clock: Option<(Era, Span)>,
}

/// The mean rate of the flows that are not elastic, since an elastic flow may be bulk and take any rate. If
/// all the flows are elastic, it is the mean of them all.
pub(crate) fn typical_rate(flows: &[Flow]) -> Rate {
    let mean = |elastic: bool| {
        let rates = flows.iter().filter(|flow| elastic || !flow.elastic).map(|flow| flow.rate);
        Some(rates.clone().sum::<Rate>() / rates.count() as f64).filter(|mean| mean.is_finite())
    };
    mean(false).or(mean(true)).unwrap_or(0.0)
}

impl Node<'_> {
    pub fn me(&self) -> NodeId {
        self.vector.me()
    }

    pub fn link_ids(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.links.len()).map(|index| LinkId(index as u16))
    }

    pub fn usage(&self, link: LinkId) -> Option<Usage> {
        self.links.get(link.index())?.as_ref()?.usage(self.now)
    }

    pub fn traits(&self, link: LinkId) -> Option<Traits> {
        Some(Traits {
            loss_price: self.links[link.index()].as_ref()?.loss_price(self.now),
            uplink: self.usage(link)?.uplink.map(|id| id.0),
            drops_repair: false,
        })
    }

    /// What is left of the link's settling window, in which the routes that cross it may change in spite of
    /// their holds.
    pub fn window(&self, link: LinkId) -> Span {
        self.vector.link_window(self.now, link)
    }

    fn age_readings(&mut self) {
        if self.now - self.scratch.read > READING_KEEPS {
            (self.scratch.read, self.scratch.flows, self.scratch.bursty_senders) = (self.now, None, None);
            self.scratch.senders.clear();
        }
    }

    /// Has the flows read anew, unless that has only just been done.
    pub fn want_fresh_flows(&mut self) {
        let age = self.now - self.scratch.flows_read;
        self.scratch.flows.take_if(|flows| age > FRESH_READING + FRESH_FOR_EACH_FLOW * flows.len() as u64);
    }

    /// When the running flows were last read.
    pub fn flows_read(&self) -> Time {
        self.scratch.flows_read
    }

    pub fn senders(&mut self, link: LinkId) -> Arc<[Sender]> {
        self.age_readings();
        Arc::clone(self.scratch.senders.entry(link).or_insert_with(|| self.meter.senders(link).into()))
    }

    /// The link's [`Meter::bursty_senders`].
    pub fn bursty_senders(&mut self, link: LinkId) -> Arc<[Sender]> {
        self.age_readings();
        let by_link = self.scratch.bursty_senders.get_or_insert_with(|| {
            let mut all = self.meter.bursty_senders();
            all.sort_by_key(|it| it.0);
            all.chunk_by(|a, b| a.0 == b.0)
                .map(|run| (run[0].0, run.iter().map(|it| it.1).collect()))
                .collect()
        });
        by_link.get(&link).cloned().unwrap_or_default()
    }

    /// All our running flows, in order of destination.
    pub fn all_flows(&mut self) -> Arc<[Flow]> {
        self.age_readings();
        Arc::clone(self.scratch.flows.get_or_insert_with(|| {
            let mut flows = self.meter.flows();
            flows.retain(|flow| flow.rate > 0.0);
            flows.sort_by(|a, b| a.dest.cmp(&b.dest).then(b.rate.total_cmp(&a.rate)).then(a.id.cmp(&b.id)));
            (self.scratch.typical, self.scratch.flows_read) = (typical_rate(&flows), self.now);
            flows.into()
        }))
    }

    /// All our flows that have ended lately, in order of destination.
    pub fn all_ended(&mut self) -> Arc<[Ended]> {
        self.scratch.ended.take_if(|(_, read)| self.now - *read > ENDED_KEEPS);
        let read = || {
            let mut ended = self.meter.ended();
            ended.sort_by_key(|it| (it.dest, it.path));
            (ended.into(), self.now)
        };
        Arc::clone(&self.scratch.ended.get_or_insert_with(read).0)
    }

    /// The destinations of our running flows, and then of those that have ended lately.
    pub fn destinations(&mut self) -> Vec<NodeId> {
        let (running, ended) = (self.all_flows(), self.all_ended());
        let running = running.chunk_by(|a, b| a.dest == b.dest).map(|flows| flows[0].dest);
        running.chain(ended.iter().map(|it| it.dest)).collect()
    }

    pub fn ended_to(&mut self, dest: NodeId) -> Vec<Ended> {
        let all = self.all_ended();
        all[all.partition_point(|it| it.dest < dest)..all.partition_point(|it| it.dest <= dest)].to_vec()
    }

    /// The rate that a new flow is expected to have, judged by all of this node's flows.
    pub fn typical_rate(&mut self) -> Rate {
        self.all_flows();
        self.scratch.typical
    }

    /// Our running flows to `dest`, the heaviest first, each with the path that its next packet will take.
    pub fn flows(&mut self, dest: NodeId) -> Vec<Flow> {
        let all = self.all_flows();
        let own =
            all[all.partition_point(|flow| flow.dest < dest)..].iter().take_while(|flow| flow.dest == dest);
        own.map(|&flow| self.on_next_path(flow)).collect()
    }

    /// The same for those that are between two of their bursts.
    pub fn paused_flows(&mut self, dest: NodeId) -> Vec<Flow> {
        let running = BTreeSet::from_iter(self.flows(dest).iter().map(|flow| flow.id));
        let paused = self.ended_to(dest).into_iter().filter_map(|ended| ended.paused);
        paused.filter(|flow| !running.contains(&flow.id)).map(|flow| self.on_next_path(flow)).collect()
    }

    /// The running flows to `dest`, and then the paused ones.
    pub fn living_flows(&mut self, dest: NodeId) -> Vec<Flow> {
        [self.flows(dest), self.paused_flows(dest)].concat()
    }

    fn on_next_path(&self, flow: Flow) -> Flow {
        let detours = self.vector.table.detours(flow.dest);
        Flow { path: detours.map_or(PathId::VECTOR, |detours| detours.path_of(flow.id, flow.path).0), ..flow }
    }

    /// Sends a notice from this node, which may be to itself.
    pub fn notify(&mut self, to: NodeId, body: Body) {
        let notice = Notice { from: self.me(), to, hops_left: MAX_HOPS as u8, body };
        self.scratch.inbox.push_back((None, Message::Notice(notice.into())));
    }

    /// Whether a question in this lane must go no further, because the lane is crowded on its way `onward` or on its
    /// answer's way `back`. Answers are never refused, so all that a stream carries is of use.
    pub fn is_crowded(&self, lane: Lane, onward: LinkId, back: Option<LinkId>) -> bool {
        back.into_iter().chain([onward]).any(|link| {
            let Some(Some(Link { epoch: Some(epoch), .. })) = self.links.get(link.index()) else {
                return false;
            };
            let bytes = self.vector.backlog(link, lane);
            bytes > SMALL_BACKLOG && epoch.sender.time_for(self.now, epoch.delay.rtt(), bytes) > CROWDED
        })
    }

    pub fn send_probe(&mut self, link: LinkId, probe: Probe) {
        match probe.purpose {
            Purpose::Refresh if probe.back.len() < LEISURELY_HOPS => {
                self.vector.post_with_hello(link, Message::Probe(probe.into()))
            }
            _ => self.vector.post(self.now, link, Message::Probe(probe.into())),
        }
    }

    /// Sends a probe one hop back the way that it came.
    pub fn send_home(&mut self, mut probe: Probe) {
        probe.homeward = true;
        probe.ahead.clear();
        match probe.back.pop() {
            Some(link) => self.send_probe(link, probe),
            None => self.scratch.inbox.push_back((None, Message::Probe(probe.into()))),
        }
    }
}
