//! A log of a run for people and `grep`: one line for each thing that happened, with the scenario's time first.

use std::fmt::{Arguments, Write as _};
use std::io::{self, Write};

use neap_core::{LinkId, Metric};
use neap_scenario::{FlowIx, MILLISECOND, Nanos, Network, NodeIx, Scenario, to_seconds};

use crate::PACKET_BYTES;
use crate::describe::{describe_route, millis};
use crate::fleet::Fleet;
use crate::fluid::{Flow, Fluid};

/// A tunnel is shown each second while it is this full, queues this long, or has this price.
const SHOWN_LOAD: f64 = 0.8;
const SHOWN_QUEUE: Nanos = MILLISECOND;
const SHOWN_PRICE: Metric = Metric(1_000);
/// How many of the flows with the most excess delay are explained at the end.
const SLOWEST_FLOWS: usize = 20;

pub struct Trace<'a> {
    out: &'a mut dyn Write,
    watched: Vec<NodeIx>,
    result: io::Result<()>,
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
            (_, false) if flow.running => "dark",
            (_, false) => "stopped",
        };
        let mut path = String::new();
        for hop in &flow.hops {
            let mark = if hop.on_detour { "*" } else { "" };
            _ = write!(path, " {}{mark}", scenario.nodes[hop.node as NodeIx].name);
        }
        let (dest, mbit) = (&scenario.nodes[spec.to].name, flow.sent.bps / 1e6);
        let what = if flow.role.is_copy() { "copies" } else { "flow" };
        self.line(Some(time), format_args!("{what} {index} to {dest} {mbit:.2}M {state}{path}"));
    }

    /// Sets what each notable tunnel really does beside what its sender believes.
    pub(crate) fn links(&mut self, scenario: &Scenario, time: Nanos, now: Nanos, fleet: &Fleet) {
        for (at, node) in fleet.nodes().enumerate() {
            let Some(router) = &node.router else { continue };
            for (link, id) in node.links.iter().zip(0..).filter(|it| it.0.is_added) {
                let (pipe, view) = (link.wire.pipe(), router.link_view(node.clock.read(now), LinkId(id)));
                let (rate, queue) = (pipe.rate_bps(), pipe.queue_delay(now));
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
        let (network, time) = (
            Network::at(scenario, scenario.duration).with_open(|it| fleet.is_open(it)),
            Some(scenario.duration),
        );
        let mut flows: Vec<_> = (0..scenario.flows.len()).filter(|&flow| fluid.flows[flow].running).collect();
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
                    let (percent, rate) = (100.0 * pipe.queue_load(), pipe.rate_bps() / 1e6);
                    format!("> {} {percent:.0}% of {rate:.0}M", scenario.nodes[far].name)
                });
                self.line(time, format_args!("slow   {} {onward} {route}", scenario.nodes[at].name));
            }
        }
    }
}
