//! Runs admission, the ingress and the vector's optional changes, and carries probes and notices between them.

use super::Router;
use super::traffic::{Parts, Traffic};
use crate::link::NEARLY_FAILED;
use crate::map::{DARK, RECENT_MAP};
use crate::wire::Hop;
use crate::{
    FAILED, FlowId, FlowKind, LinkId, Meter, Metric, NoTraffic, NodeId, PathId, ProtectionView, Span, Time,
};

/// A host whose timers run later than this may hold packets back for long enough to make their path seem dark.
const RUNS_LATE: Span = Span::millis(300);

impl Router {
    pub(super) fn traffic<'a>(&'a mut self, now: Time, meter: &'a dyn Meter) -> (&'a mut Traffic, Parts<'a>) {
        let host = self.host_delay.host(now);
        let runs_late = host.overrun || host.paused || host.lateness > RUNS_LATE;
        let clock = self.clock.steadiness(now);
        let Self { traffic, vector, links, shared, allowances, .. } = self;
        (traffic, Parts { now, vector, links, shared, meter, allowances, runs_late, clock })
    }

    /// Returns a function that gives half the round trip to any node, penalties included. Use it to compare
    /// different destinations: their metrics do not compare, because each includes the difference between two
    /// virtual clocks. Where the map shows no path there and back, the function gives the route's metric.
    /// A node whose every way there or back is dark has the penalty of a dark path, unless its route has that already.
    pub fn nearness(&mut self, now: Time) -> impl Fn(NodeId) -> Metric {
        let skewed = self.links.iter().flatten().any(|link| link.skew().is_some());
        let (traffic, mut parts) = self.traffic(now, &NoTraffic);
        let mute = traffic.ingress.cx.map.mute_nodes(parts.vector.me());
        let graph = skewed.then(|| traffic.ingress.cx.graph(&parts.ingress(), RECENT_MAP));
        let ways = graph.map(|graph| (graph.distances_back(), graph));
        move |dest| {
            // The map may lack a member of a group. One of its gateways is so near that it will do.
            let map = &self.traffic.ingress.cx.map;
            let place =
                self.vector.followed_group(dest).and_then(|it| map.gateways(it).next()).unwrap_or(dest);
            let trip = ways
                .as_ref()
                .and_then(|(back, graph)| Some((graph.distance(place), *back.get(usize::from(place.0))?)));
            let skew = trip
                .filter(|&(out, back)| (out + back).is_finite())
                .map(|(out, back)| (i64::from(back.plain().0) - i64::from(out.plain().0)) / 2);
            let metric = self.metric(dest).skewed(skew.unwrap_or(0) as i32);
            let is_mute = match self.vector.followed_group(dest).filter(|_| map.list(dest).is_none()) {
                Some(group) => map.gateways(group).chain([place]).all(|it| mute.contains(&it)),
                None => mute.contains(&dest),
            };
            let stranded = &self.traffic.ingress.stranded;
            match () {
                () if metric >= DARK => metric,
                () if is_mute || stranded.is_surely_dark(now, dest) => metric + DARK + FAILED,
                () if stranded.may_be_dark(now, dest) => metric + NEARLY_FAILED,
                () => metric,
            }
        }
    }

    /// The kinds of flow that no path delivers to a node, though most packets reach it.
    pub fn stranded_kinds(&self, now: Time) -> impl Iterator<Item = (NodeId, FlowKind)> {
        self.traffic.ingress.stranded.kinds(now)
    }

    /// The same for single flows, each with how long it was seen to stay dark after the verdict.
    pub fn stranded_flows(&self, now: Time) -> impl Iterator<Item = ((NodeId, FlowId), Span)> {
        self.traffic.ingress.stranded.flows(now)
    }

    /// How this node's protected flows to `dest` are repaired. It is `None` unless there have lately been some.
    pub fn protection(&self, dest: NodeId) -> Option<ProtectionView> {
        self.traffic.ingress.protection(dest)
    }

    /// The tunnels that flows are kept off because of a dark path: for each, the flows' destination, and its owner and link.
    pub fn suspects(&self) -> impl Iterator<Item = (NodeId, NodeId, LinkId)> {
        self.traffic.ingress.suspects().map(|(dest, tunnel)| (dest, tunnel.owner, tunnel.link))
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
        let (traffic, mut parts) = self.traffic(now, &NoTraffic);
        traffic.ingress.trace(&mut parts.ingress(), dest, path)
    }
}
