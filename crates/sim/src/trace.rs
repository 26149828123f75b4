//! A log of a run for people and `grep`: one line for each thing that happened, with the scenario's time first.

use std::fmt::{Arguments, Write as _};
use std::io::{self, Write};

use neap_core::{Event, LinkId, Metric, NodeId, Router, Time};
use neap_scenario::{FlowIx, MILLISECOND, Nanos, Network, NodeIx, Scenario, to_seconds};

use crate::fleet::Fleet;
use crate::fluid::{Flow, Fluid};
use crate::{PACKET_BYTES, node_id, node_ix};

/// A tunnel is shown each second while it is this full, queues this long, or has this price.
const SHOWN_LOAD: f64 = 0.8;
const SHOWN_QUEUE: Nanos = MILLISECOND;
const SHOWN_PRICE: Metric = Metric(1_000);
/// How many of the flows with the most excess delay are explained at the end.
const SLOWEST_FLOWS: usize = 20;
/// How many of a route's candidates are shown besides those in use.
const SHOWN_CANDIDATES: usize = 5;

pub struct Trace<'a> {
    out: &'a mut dyn Write,
    watched: Vec<NodeIx>,
    result: io::Result<()>,
}

/// Which of a router's events go in the trace.
pub(crate) struct Interests<'a> {
    pub watched: &'a [NodeIx],
    /// Before time 0, only routes to watched nodes are shown.
    pub started: bool,
}

impl Interests<'_> {
    pub fn describe(
        &self,
        scenario: &Scenario,
        router: &Router,
        local: Time,
        event: Event,
    ) -> Option<String> {
        let name = |node: NodeId| &scenario.nodes[node_ix(node)].name;
        let (at, me) = (node_ix(router.table().me()), name(router.table().me()));
        match event {
            Event::LinkUp { neighbour, .. } => Some(format!("up {me} > {}", name(neighbour))),
            Event::LinkDown { neighbour, reason, .. } => {
                Some(format!("down {me} > {} {reason:?}", name(neighbour)))
            }
            Event::Route { dest, cause, traffic } => {
                let watched = self.watched.contains(&node_ix(dest));
                (watched || self.started).then(|| {
                    let route = describe_route(scenario, at, router, node_ix(dest), watched.then_some(local));
                    let traffic = if traffic { "traffic" } else { "idle" };
                    format!("route {me} to {} {cause:?} {traffic} {route}", name(dest))
                })
            }
            Event::Transit(open) => Some(format!("transit {me} {open}")),
            Event::DuplicateId => Some(format!("duplicate-id {me}")),
            Event::Record(_) => None,
        }
    }
}

impl<'a> Trace<'a> {
    /// The tunnels of `watched` nodes are always shown, and routes to them are shown with their candidates.
    pub fn new(out: &'a mut dyn Write, watched: Vec<NodeIx>) -> Self {
        Self { out, watched, result: Ok(()) }
    }

    /// `time` is `None` before time 0.
    pub(crate) fn line(&mut self, time: Option<Nanos>, text: Arguments) {
        if self.result.is_ok() {
            self.result = match time {
                Some(time) => writeln!(self.out, "{:.4} {text}", to_seconds(time)),
                None => writeln!(self.out, "- {text}"),
            };
        }
    }

    pub(crate) fn finish(&mut self) -> io::Result<()> {
        std::mem::replace(&mut self.result, Ok(())).and(self.out.flush())
    }

    pub(crate) fn watched(&self) -> &[NodeIx] {
        &self.watched
    }

    pub(crate) fn flow(
        &mut self,
        scenario: &Scenario,
        time: Nanos,
        index: FlowIx,
        flow: &Flow,
        was_lit: bool,
    ) {
        let spec = &scenario.flows[index];
        let state = match (was_lit, flow.lit) {
            (true, true) => "moved",
            (false, true) => "lit",
            (_, false) => "dark",
        };
        let mut path = String::new();
        for hop in &flow.hops {
            _ = write!(path, " {}", scenario.nodes[hop.node as NodeIx].name);
        }
        let (dest, mbit) = (&scenario.nodes[spec.to].name, flow.sent.bps / 1e6);
        self.line(Some(time), format_args!("flow {index} to {dest} {mbit:.2}M {state}{path}"));
    }

    /// Sets what each notable tunnel really does beside what its sender believes.
    pub(crate) fn links(&mut self, scenario: &Scenario, time: Nanos, now: Nanos, fleet: &Fleet) {
        for (at, node) in fleet.nodes().enumerate() {
            let Some(router) = &node.router else { continue };
            for (link, id) in node.links.iter().zip(0..) {
                let (pipe, view) = (link.wire.pipe(), router.link_view(node.clock.read(now), LinkId(id)));
                let (rate, queue) = (pipe.params().rate_bps, pipe.queue_delay(now));
                let notable =
                    pipe.fluid_bps() > SHOWN_LOAD * rate || queue > SHOWN_QUEUE || view.price > SHOWN_PRICE;
                if notable || self.watched.contains(&at) {
                    let [from, to] =
                        [at, scenario.ends(link.dir as usize).1].map(|node| &scenario.nodes[node].name);
                    let capacity = view.capacity.map_or("?".into(), |bytes| format!("{:.1}M", bytes * 8e-6));
                    let pace = view.pace.map_or(String::new(), |bytes| format!(" pace {:.1}M", bytes * 8e-6));
                    let text = format_args!(
                        "link {from} > {to} true {:.1}/{:.1}M queue {:.2} sees {:.1}M/{capacity} queue {:.2} \
                         loss {:.4} distance {:.2} price {:.2} shunned {:.0}{pace}{}",
                        pipe.fluid_bps() / 1e6,
                        rate / 1e6,
                        queue as f64 / 1e6,
                        view.load * 8e-6,
                        view.queue.as_secs() * 1e3,
                        view.loss,
                        millis(view.distance),
                        millis(view.price),
                        view.shunned_for.as_secs(),
                        if view.neighbour.is_some() { "" } else { " down" },
                    );
                    self.line(Some(time), text);
                }
            }
        }
    }

    /// Explains, hop by hop, the flows that end the run dark or with the most excess delay.
    pub(crate) fn slowest_flows(&mut self, scenario: &Scenario, now: Nanos, fleet: &Fleet, fluid: &Fluid) {
        let (network, time) = (Network::at(scenario, scenario.duration), Some(scenario.duration));
        let mut flows: Vec<_> = (0..fluid.flows.len()).filter(|&flow| fluid.flows[flow].running).collect();
        flows.sort_by_key(|&flow| scenario.flows[flow].to);
        let mut excesses = Vec::new();
        for group in flows.chunk_by(|&a, &b| scenario.flows[a].to == scenario.flows[b].to) {
            let fastest = network.fastest_to(scenario.flows[group[0]].to, PACKET_BYTES);
            for &index in group {
                let Some((best, _)) = fastest[scenario.flows[index].from] else { continue };
                let flow = &fluid.flows[index];
                let delay: Nanos =
                    flow.dirs().map(|dir| fleet.wire(dir).pipe().mean_delay(now, PACKET_BYTES)).sum();
                let excess_ms =
                    if flow.lit { delay.saturating_sub(best) as f64 / 1e6 } else { f64::INFINITY };
                excesses.push((excess_ms, best, index));
            }
        }
        excesses.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (excess_ms, best, index) in excesses.into_iter().take(SLOWEST_FLOWS) {
            let (dest, flow) = (scenario.flows[index].to, &fluid.flows[index]);
            let (name, best_ms, bucket) =
                (&scenario.nodes[dest].name, best as f64 / 1e6, flow.bucket.index());
            let text = format_args!(
                "slow flow {index} to {name} bucket {bucket} excess {excess_ms:.2} best {best_ms:.2}"
            );
            self.line(time, text);
            for at in flow.hops.iter().map(|hop| hop.node as NodeIx) {
                let Some(router) = &fleet[at].router else { continue };
                let route = describe_route(scenario, at, router, dest, Some(fleet[at].clock.read(now)));
                self.line(time, format_args!("slow   {} {route}", scenario.nodes[at].name));
            }
        }
    }
}

/// The next hops with their numbers of buckets, and the candidates too if given the node's time.
fn describe_route(
    scenario: &Scenario,
    at: NodeIx,
    router: &Router,
    dest: NodeIx,
    local: Option<Time>,
) -> String {
    let far = |link: LinkId| &scenario.nodes[scenario.nodes[at].links[link.index()].0].name;
    let mut text = String::from("via");
    for (link, buckets) in router.table().next_hops(node_id(dest)).into_iter().flat_map(|hops| hops.shares())
    {
        _ = write!(text, " {}:{}", far(link), buckets.count_ones());
    }
    _ = write!(text, " metric {:.2}", millis(router.metric(node_id(dest))));
    if let Some(view) = local.and_then(|local| router.route_view(local, node_id(dest))) {
        _ = write!(text, " held {:.0}", view.held_for.as_secs());
        for (rank, candidate) in view.candidates.iter().enumerate() {
            if rank < SHOWN_CANDIDATES || candidate.buckets != 0 {
                _ = write!(
                    text,
                    " | {} {:.2} {:?}",
                    far(candidate.link),
                    millis(candidate.metric),
                    candidate.standing
                );
            }
        }
    }
    text
}

fn millis(metric: Metric) -> f64 {
    if metric.is_finite() { f64::from(metric.0) / 1e3 } else { f64::INFINITY }
}
