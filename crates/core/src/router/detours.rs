//! Runs admission, the ingress and the vector's optional changes, and carries probes and notices between them.

use super::Router;
use crate::admission::Admission;
use crate::ingress::{Ingress, answer_copy_poll, answer_poll};
use crate::map::{DARK, RECENT_MAP, Tunnel};
use crate::node::Node;
use crate::reroute::Rerouter;
use crate::wire::{Body, Elasticity, Hop, MAX_HOPS, Message, Notice, Poll, Probe, Purpose, Receipt};
use crate::{FAILED, LinkId, Meter, Metric, NoTraffic, NodeId, PathId, ProtectionView, Span, Time};

/// On its first so many hops, a routine poll or receipt waits to travel with a hello.
const LEISURELY_HOPS: u8 = 6;
/// A host whose timers run later than this may hold packets back for long enough to make their path seem dark.
const RUNS_LATE: Span = Span::millis(300);

/// The parts of a router that decide by the traffic's load.
#[derive(Clone, Default)]
pub(super) struct Traffic {
    pub admission: Admission,
    pub ingress: Ingress,
    rerouter: Rerouter,
}

impl Traffic {
    pub fn deadline(&self) -> Time {
        self.admission.deadline().min(self.ingress.deadline()).min(self.rerouter.deadline())
    }

    pub fn tick(&mut self, node: &mut Node<'_>, hello: bool) {
        self.admission.tick(node);
        if hello {
            self.admission.forget_watchers(node.now);
            self.ingress.cx.map.want_destinations(node);
            self.ingress.cx.map.note_traits(node);
            self.ingress.cx.map.tend(node.now, node.routes);
            self.ingress.tick(node);
            node.routes.flush(node.now);
        }
    }

    /// Handles all the probes and notices that wait, and runs the auctions and timers that are due.
    pub fn advance(&mut self, node: &mut Node<'_>) {
        self.admission.report_failures(node);
        loop {
            if let Some((from, message)) = node.scratch.inbox.pop_front() {
                match message {
                    Message::Probe(probe) => self.hear_probe(node, from, *probe),
                    Message::Notice(notice) => self.hear_notice(node, from, *notice),
                    _ => {}
                }
            } else if self.admission.deadline() <= node.now {
                self.admission.hold_auctions(node);
            } else if !self.rerouter.tend_next(node, &mut self.ingress) && !self.ingress.tend_next(node) {
                return;
            }
        }
    }

    fn hear_probe(&mut self, node: &mut Node<'_>, from: Option<LinkId>, mut probe: Probe) {
        match (from, probe.homeward) {
            (None, true) if probe.ingress == node.me() => self.ingress.hear_probe(node, &probe),
            (Some(_), true) => self.admission.pass_back(node, probe),
            (_, false)
                if probe.back.len() + usize::from(from.is_some()) == probe.hops.len()
                    && probe.hops.len() < MAX_HOPS =>
            {
                if matches!(probe.purpose, Purpose::Reserve(claim) if claim.elasticity == Elasticity::Repair)
                {
                    self.ingress.cx.map.need_traits();
                }
                probe.back.extend(from);
                self.admission.pass(node, probe);
            }
            _ => node.routes.counters.nonsense += 1,
        }
    }

    fn hear_notice(&mut self, node: &mut Node<'_>, arrived_by: Option<LinkId>, mut notice: Notice) {
        let Notice { from, to, hops_left, .. } = notice;
        if to != node.me() {
            let may_send = hops_left > 0 && (node.routes.table.transit || arrived_by.is_none());
            let link = match &mut notice.body {
                Body::Report { back, .. } => back.pop(),
                _ => node.routes.table.next_hop(to),
            };
            if let Some(link) = link.filter(|_| may_send) {
                let hops_left = hops_left.min(MAX_HOPS as u8) - 1;
                if let Body::Poll(poll) = &mut notice.body {
                    let skew = node.links[link.index()].as_ref().and_then(|it| it.measured_skew(node.now));
                    poll.skew = poll.skew.zip(skew).map(|(sum, more)| sum.plus(more));
                }
                let is_routine = matches!(
                    notice.body,
                    Body::Poll(Poll { urgent: false, .. })
                        | Body::Receipt(Receipt { urgent: false, .. })
                        | Body::CopyPoll
                        | Body::CopyCount(_)
                );
                let message = Message::Notice(Notice { hops_left, ..notice }.into());
                if is_routine && hops_left >= MAX_HOPS as u8 - LEISURELY_HOPS {
                    node.routes.post_with_hello(link, message);
                } else {
                    node.routes.post(node.now, link, message);
                }
            }
            return;
        }
        match notice.body {
            Body::Report { hop, .. } => self.ingress.hear_report(node, from, hop),
            Body::Solicit { dest, hop } => self.ingress.hear_solicit(node, from, dest, hop),
            Body::Release(release) => self.ingress.hear_release(node, from, release),
            Body::Poll(poll) => answer_poll(node, from, &poll),
            Body::Receipt(receipt) => self.ingress.hear_receipt(node, from, &receipt),
            Body::Evict { link, dest } => {
                self.ingress.hear_eviction(node, Tunnel { owner: from, link }, dest)
            }
            Body::CopyPoll => answer_copy_poll(node, from),
            Body::CopyCount(count) => self.ingress.hear_copy_count(node, from, count),
            Body::Offer(offer) => self.admission.hear_offer(node, from, offer),
            Body::Amend { link, dest, rate } => {
                self.admission.complete_release(node, link, (from, dest), rate)
            }
        }
    }
}

impl Router {
    pub(super) fn traffic<'a>(&'a mut self, now: Time, meter: &'a dyn Meter) -> (&'a mut Traffic, Node<'a>) {
        let host = self.host_delay.host(now);
        let runs_late = host.overrun || host.paused || host.lateness > RUNS_LATE;
        let clock = self.clock.steadiness(now);
        let Self { traffic, routes, links, scratch, allowances, .. } = self;
        (traffic, Node { now, routes, links, scratch, meter, allowances, runs_late, clock })
    }

    /// Returns a function that gives half the round trip to any node, penalties included. Use it to compare
    /// different destinations: their metrics do not compare, because each includes the difference between two
    /// virtual clocks. Where the map shows no path there and back, the function gives the route's metric.
    /// A node whose every way back is dark has the penalty of a dark path, unless its route has that already.
    pub fn nearness(&mut self, now: Time) -> impl Fn(NodeId) -> Metric {
        let skewed = self.links.iter().flatten().any(|link| link.skew().is_some());
        let (traffic, node) = self.traffic(now, &NoTraffic);
        let mute = traffic.ingress.cx.map.mute_nodes(node.me());
        let graph = skewed.then(|| traffic.ingress.cx.map.graph(&node, RECENT_MAP));
        let ways = graph.map(|graph| (graph.distances_back(), graph));
        move |dest| {
            // The map may lack a member of a group. One of its gateways is so near that it will do.
            let map = &self.traffic.ingress.cx.map;
            let place =
                self.routes.followed_group(dest).and_then(|it| map.gateways(it).next()).unwrap_or(dest);
            let trip = ways
                .as_ref()
                .and_then(|(back, graph)| Some((graph.distance(place), *back.get(usize::from(place.0))?)));
            let skew = trip
                .filter(|&(out, back)| (out + back).is_finite())
                .map(|(out, back)| (i64::from(back.plain().0) - i64::from(out.plain().0)) / 2);
            let metric = self.metric(dest).skewed(skew.unwrap_or(0) as i32);
            if mute.contains(&place) && metric < DARK { metric + DARK + FAILED } else { metric }
        }
    }

    /// Whether the last polls to `dest` have had no receipt.
    pub fn ignores_polls(&self, dest: NodeId) -> bool {
        self.traffic.ingress.ignores_polls(dest)
    }

    /// How this node's protected flows to `dest` are repaired. It is `None` unless there have lately been some.
    pub fn protection(&self, dest: NodeId) -> Option<ProtectionView> {
        self.traffic.ingress.protection(dest)
    }

    /// The paths to `dest` that flows are kept off because they were dark, each as the nodes after this one.
    pub fn dark_paths(&self, dest: NodeId) -> Vec<Vec<NodeId>> {
        self.traffic.ingress.dark_paths(dest)
    }

    /// Probes one of this node's paths to `dest`, and returns its tunnels. They stop short of `dest` if the
    /// path is broken.
    ///
    /// It returns `None` while the probe is out. An answer is
    /// kept only briefly, so call this again after every `advance`, and before `poll_transmit`.
    pub fn trace(&mut self, now: Time, dest: NodeId, path: PathId) -> Option<Vec<Hop>> {
        let (traffic, mut node) = self.traffic(now, &NoTraffic);
        traffic.ingress.trace(&mut node, dest, path)
    }
}
