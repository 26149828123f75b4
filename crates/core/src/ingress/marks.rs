//! Relief by marks. An ingress that hears a mark moves its share of the excess at once, for all its routes together.
//!
//! Nothing is granted, so only routes that may correct their move take part. Each ingress lays the whole herd out over the
//! ways round, the shortest first, and takes the places that fall to it by lot.

use std::collections::BTreeMap;

use super::Ingress;
use super::context::{NOTICE_TAKES, turn};
use super::negotiation::Negotiation;
use super::plan::Move;
use super::probes::Reports;
use super::route::MOST_DETOURS;
use super::steps::{crosses, links};
use super::view::View;
use crate::map::{FRESH_MAP, Step, Tunnel};
use crate::owner::FILL;
use crate::wire::{Elasticity, Hop, Purpose};
use crate::{NodeId, Rate, Span, Time};

/// The reports of the tunnels that a move would add load to. An unmeasured one is taken to be as wide as the `full` one.
fn fresh_hops(reports: &Reports, from: &[Step], it: &Move, full: &Hop) -> Vec<(NodeId, Hop)> {
    let report = |step: &Step| {
        let unknown = Hop { to: step.to, cost: step.cost, ..Hop::dead(step.to, step.tunnel.link) };
        let hop = reports.get(step.tunnel).copied().unwrap_or(unknown);
        let capacity = if hop.measured { hop.capacity } else { hop.capacity.max(full.capacity) };
        (step.tunnel.owner, Hop { capacity, measured: true, ..hop })
    };
    it.to.iter().filter(|step| !crosses(from, step.tunnel)).map(report).collect()
}

fn load(reports: &mut Reports, now: Time, hops: &[(NodeId, Hop)], rate: Rate) {
    hops.iter().for_each(|&(owner, hop)| reports.learn(now, owner, Hop { firm: hop.firm + rate, ..hop }));
}

impl Ingress {
    /// Takes `rate` of the routes to `dests` off the tunnel that `hop` describes.
    pub fn hear_mark(&mut self, node: &mut View<'_>, owner: NodeId, dests: &[NodeId], hop: Hop, rate: Rate) {
        let (now, tunnel) = (node.now, Tunnel { owner, link: hop.link });
        self.cx.probes.reports.learn(now, owner, hop);
        let mut ways = Vec::new();
        for &dest in dests {
            self.with(node, dest, |entry, node, cx| {
                let route = &mut entry.route;
                route.excuse(now + (hop.window - NOTICE_TAKES));
                if Negotiation::may_hurry(node, route, &hop)
                    && entry.negotiation.as_ref().is_none_or(Negotiation::only_shortens)
                    && route.guess_vector(node, &cx.graph(node, FRESH_MAP), tunnel)
                {
                    ways.extend(Negotiation::ways_off(node, cx, route, tunnel));
                }
            });
        }
        ways.sort_by(|a, b| a.flow.priority.cmp(&b.flow.priority).then(a.value.total_cmp(&b.value)));
        let excess = hop.firm - FILL * hop.capacity;
        let (herd, lot) = ((excess / rate).max(1.0) - 1.0, turn(node.me(), owner, Span::secs(1)).as_secs());
        let (known, mut wanted) = (self.cx.probes.reports.clone(), rate);
        let mut moves = BTreeMap::<_, Vec<_>>::new();
        for flow in ways.into_iter().map(|it| it.flow) {
            let Some(entry) = self.entries.get(&flow.dest).filter(|_| wanted > lot * flow.rate) else {
                break;
            };
            let Some(from) = entry.route.paths.get(&flow.path).map(|it| &it.steps) else { continue };
            let mut ahead = (herd * lot * flow.rate).min(excess);
            for _ in 0..16 {
                let plans = Negotiation::ways_off(node, &mut self.cx, &entry.route, tunnel);
                let Some(it) = plans.into_iter().find(|it| it.flow.id == flow.id) else { break };
                let hops = fresh_hops(&self.cx.probes.reports, from, &it, &hop);
                let room =
                    hops.iter().map(|it| it.1.room(Elasticity::Steady, FILL)).fold(Rate::MAX, Rate::min);
                if room < ahead + flow.rate && !it.pressing {
                    load(&mut self.cx.probes.reports, now, &hops, room.max(0.0));
                    ahead = (ahead - room.max(0.0)).max(0.0);
                } else {
                    load(
                        &mut self.cx.probes.reports,
                        now,
                        &hops,
                        ahead + flow.rate * (1.0 + herd * (1.0 - lot)),
                    );
                    wanted -= flow.rate;
                    moves.entry(flow.dest).or_default().push((it, Vec::new()));
                    break;
                }
            }
        }
        self.cx.probes.reports = known;
        for (nth, (dest, moves)) in moves.into_iter().enumerate() {
            self.with(node, dest, |entry, node, cx| {
                if entry.route.paths.len() + moves.len().min(4) <= MOST_DETOURS
                    && entry.route.begin_spill(node, false)
                {
                    entry.negotiation = None;
                    entry.route.change(node, &moves, &mut cx.next_path);
                }
                // The next mark then finds the way's true room.
                if nth == 0 {
                    cx.probes.send(node, (dest, None), links(&moves[0].0.to), Purpose::Query(excess));
                }
            });
        }
    }
}
