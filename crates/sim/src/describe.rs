//! A router's events and routes, in the words of the trace.

use std::fmt::Write as _;

use neap_core::{CandidateView, Event, LinkId, Metric, NodeId, Router, Time};
use neap_scenario::{NodeIx, Scenario};

use crate::{node_id, node_ix};

/// How many of a route's candidates are shown besides those in use.
const SHOWN_CANDIDATES: usize = 5;

/// Which of a router's events go in the trace.
pub struct Interests<'a> {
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

/// The vector's next hop. Given the node's time, also the hold, the candidates and the detours.
pub fn describe_route(
    scenario: &Scenario,
    at: NodeIx,
    router: &Router,
    dest: NodeIx,
    local: Option<Time>,
) -> String {
    let far = |link: LinkId| scenario.far_name(scenario.nodes[at].links[link.index()].1);
    let (dest, via) = (node_id(dest), router.table().next_hop(node_id(dest)));
    let mut text = format!("via {} metric {:.2}", via.map_or("-".into(), far), millis(router.metric(dest)));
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

pub fn millis(metric: Metric) -> f64 {
    if metric.is_finite() { f64::from(metric.0) / 1e3 } else { f64::INFINITY }
}
