//! A log of a run for people and `grep`: one line for each thing that happened, with the scenario's time first.

use std::fmt::{Arguments, Write as _};
use std::io::{self, Write};

use neap_core::{CandidateView, Event, LinkId, Metric, NodeId, Router, Time};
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
            Event::Route { dest, cause } => {
                let watched = self.watched.contains(&node_ix(dest));
                (watched || self.started).then(|| {
                    let route = describe_route(scenario, at, router, node_ix(dest), watched.then_some(local));
                    format!("route {me} to {} {cause:?} {route}", name(dest))
                })
            }
            Event::Detour { dest, cause, left, joined } => {
                let [left, joined] = [left, joined].map(|paths| {
                    paths.iter().map(|nodes| describe_path(scenario, nodes)).collect::<Vec<_>>().join(" ")
                });
                let detours = describe_detours(scenario, router, local, dest);
                Some(format!("detour {me} to {} {cause:?} left {left} joined {joined}{detours}", name(dest)))
            }
            Event::Link { link, condition } => {
                let view = router.link_view(local, link);
                Some(format!(
                    "condition {me} > {} {condition:?} loss {:.3}",
                    name(view.neighbour?),
                    view.loss
                ))
            }
            Event::HostDelay(delay) => Some(format!("host {me} delay {:.2}", delay.as_secs() * 1e3)),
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
            let mark = if hop.on_detour { "*" } else { "" };
            _ = write!(path, " {}{mark}", scenario.nodes[hop.node as NodeIx].name);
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
                    pipe.queue_load() > SHOWN_LOAD || queue > SHOWN_QUEUE || view.price > SHOWN_PRICE;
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
            let (name, best_ms, mbit) = (&scenario.nodes[dest].name, best as f64 / 1e6, flow.sent.bps / 1e6);
            let path = flow.path_id.unwrap_or_default().0;
            let text = format_args!(
                "slow flow {index} to {name} {mbit:.2}M path {path} excess {excess_ms:.2} best {best_ms:.2}"
            );
            self.line(time, text);
            for hop in &flow.hops {
                let (at, node) = (hop.node as NodeIx, &fleet[hop.node as NodeIx]);
                let Some(router) = &node.router else { continue };
                let route = describe_route(scenario, at, router, dest, Some(node.clock.read(now)));
                let onward = hop.dir.map_or("drops".into(), |dir| {
                    let (far, pipe) = (scenario.ends(dir as usize).1, fleet.wire(dir as usize).pipe());
                    let (percent, rate) = (100.0 * pipe.queue_load(), pipe.params().rate_bps / 1e6);
                    format!("> {} {percent:.0}% of {rate:.0}M", scenario.nodes[far].name)
                });
                self.line(time, format_args!("slow   {} {onward} {route}", scenario.nodes[at].name));
            }
        }
    }
}

/// The vector's next hop. Given the node's time, also the hold, the candidates and the detours.
fn describe_route(
    scenario: &Scenario,
    at: NodeIx,
    router: &Router,
    dest: NodeIx,
    local: Option<Time>,
) -> String {
    let far = |link: LinkId| &*scenario.nodes[scenario.nodes[at].links[link.index()].0].name;
    let (dest, via) = (node_id(dest), router.table().next_hop(node_id(dest)));
    let mut text = format!("via {} metric {:.2}", via.map_or("-", far), millis(router.metric(dest)));
    if let Some((local, view)) = local.and_then(|local| Some((local, router.route_view(local, dest)?))) {
        _ = write!(text, " held {:.0}", view.held_for.as_secs());
        for (rank, CandidateView { link, metric, standing }) in view.candidates.into_iter().enumerate() {
            if rank < SHOWN_CANDIDATES || Some(link) == via {
                _ = write!(text, " | {} {:.2} {standing:?}", far(link), millis(metric));
            }
        }
        text += &describe_detours(scenario, router, local, dest);
    }
    text
}

/// Each detour's number, nodes and metric, and which of them new flows take.
fn describe_detours(scenario: &Scenario, router: &Router, local: Time, dest: NodeId) -> String {
    let mut text = String::new();
    let Some(view) = router.route_view(local, dest) else { return text };
    for detour in &view.detours {
        let (nodes, mark) =
            (describe_path(scenario, &detour.nodes), if detour.id == view.newborn { " newborn" } else { "" });
        _ = write!(text, " | path {} {nodes} {:.2}{mark}", detour.id.0, millis(detour.metric));
    }
    text
}

fn describe_path(scenario: &Scenario, nodes: &[NodeId]) -> String {
    let names: Vec<_> = nodes.iter().map(|&node| &*scenario.nodes[node_ix(node)].name).collect();
    format!("[{}]", names.join(" "))
}

fn millis(metric: Metric) -> f64 {
    if metric.is_finite() { f64::from(metric.0) / 1e3 } else { f64::INFINITY }
}
