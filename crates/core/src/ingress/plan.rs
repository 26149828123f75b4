//! Where a route's flows should go, by the map and by what is known of each tunnel's room. Nothing here sends.
//!
//! A tunnel of which nothing is known is taken to have room. The claim that follows finds out, and the next plan
//! is the wiser for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::probes::Reports;
use super::refusals::{ALIKE, Refusals};
use crate::admission::room::{BULK_GAIN, FAR_GAIN};
use crate::link::{BULK_SHARE, LAST_RESORT, SHUNNED};
use crate::map::{Graph, Step, Tunnel, length};
use crate::wire::{Class, Hop};
use crate::{Flow, FlowId, Metric, NodeId, PathId, Rate};

/// Bulk takes a detour of up to its own delay, or this much on a shorter path.
const BULK_DETOUR: Metric = Metric(15_000);
/// Bulk looks first for a path that is worth this many times its own, since it can move only once a minute.
const FAR_BETTER: f64 = 8.0;
const MOST_BULK_MOVES: usize = 16;

/// The longest path that is worth leaving one of this length for. The rest of the difference may be noise.
pub(super) fn worth_taking(present: Metric) -> Metric {
    present - Metric(150 + present.plain().0 / 50)
}

#[derive(Clone, Debug)]
pub(super) struct Move {
    pub flow: Flow,
    pub to: Arc<[Step]>,
    pub class: Class,
    /// It may fill tunnels to the brim.
    pub pressing: bool,
    /// The tunnels that wanted it to leave. A shortcut has none.
    pub relieves: Vec<Tunnel>,
    /// As in [`Lot::value`](crate::wire::Lot::value).
    pub value: f64,
    /// For bulk, the least that each tunnel must be worth.
    pub least_worth: Rate,
}

impl Move {
    /// What a shortcut bids for room.
    pub fn gain(&self) -> f64 {
        if self.relieves.is_empty() { self.value } else { 0.0 }
    }
}

pub(super) struct Planner<'a> {
    graph: &'a Graph,
    reports: &'a Reports,
    refusals: &'a Refusals,
    dest: NodeId,
    paths: &'a BTreeMap<PathId, Vec<Step>>,
    /// The flows that are yet to be placed, the heaviest first.
    flows: Vec<Flow>,
    /// The rate and the bulk flows that the moves so far add to each tunnel.
    added: BTreeMap<Tunnel, (Rate, u16)>,
    pub moves: Vec<Move>,
}

pub(super) fn crosses(path: &[Step], tunnel: Tunnel) -> bool {
    path.iter().any(|step| step.tunnel == tunnel)
}

fn class(flow: &Flow) -> Class {
    if flow.elastic { Class::Elastic } else { Class::Steady }
}

/// Whether the tunnel counts the flow among its bulk, and not in its firm load.
pub(super) fn is_bulk(flow: &Flow, hop: &Hop) -> bool {
    flow.elastic && hop.bulk_flows > 0 && flow.rate >= BULK_SHARE * (hop.firm + hop.bulk)
}

impl<'a> Planner<'a> {
    pub fn new(
        (graph, reports, refusals): (&'a Graph, &'a Reports, &'a Refusals),
        dest: NodeId,
        paths: &'a BTreeMap<PathId, Vec<Step>>,
        flows: impl Iterator<Item = Flow>,
    ) -> Self {
        let flows = flows.filter(|flow| paths.contains_key(&flow.path)).collect();
        Self { graph, reports, refusals, dest, paths, flows, added: BTreeMap::new(), moves: Vec::new() }
    }

    /// The tunnel as it would be after the moves so far, if it has been measured.
    fn hop(&self, tunnel: Tunnel) -> Option<Hop> {
        let (hop, added) = (*self.reports.get(tunnel)?, self.added.get(&tunnel).unwrap_or(&(0.0, 0)));
        let bulk_flows = hop.bulk_flows.saturating_add(added.1);
        hop.measured.then_some(Hop { firm: hop.firm + added.0, bulk_flows, ..hop })
    }

    /// Only a `pressing` search takes shunned tunnels.
    fn search(&self, limit: Metric, pressing: bool, admits: impl Fn(Tunnel) -> bool) -> Option<Arc<[Step]>> {
        let dearest = if pressing { LAST_RESORT } else { SHUNNED };
        let cost = |step: &Step| {
            let (to, cost) =
                self.reports.get(step.tunnel).map_or((step.to, step.cost), |hop| (hop.to, hop.cost));
            (to == step.to && cost < dearest && admits(step.tunnel)).then_some(cost)
        };
        self.graph.shortest(self.dest, limit, cost).map(Into::into)
    }

    /// The length that a search would find for the path, so that it cannot pass for a shortcut to itself.
    fn length_now(&self, path: &[Step]) -> Metric {
        let reported = |step: &Step| self.reports.get(step.tunnel).map(|hop| hop.cost);
        path.iter().fold(Metric::ZERO, |sum, it| {
            sum + reported(it).or_else(|| self.graph.cost(it)).unwrap_or(it.cost)
        })
    }

    /// Whether the flow's packets are small enough for the tunnel. TCP's may grow at any time.
    fn passes(&self, flow: &Flow, tunnel: Tunnel) -> bool {
        let fits = self.reports.get(tunnel).map_or(self.graph.holes.get(&tunnel).copied(), |hop| hop.fits);
        fits.is_none_or(|fits| flow.largest <= fits && !flow.elastic)
    }

    /// Flows of one kind that are as heavy have the same paths to choose from.
    fn kind(&self, flow: &Flow) -> (PathId, Class, usize) {
        (flow.path, class(flow), self.graph.holes.values().filter(|&&fits| flow.largest <= fits).count())
    }

    fn has_room(&self, flow: &Flow, (pressing, gain): (bool, f64), tunnel: Tunnel) -> bool {
        let fits = |hop: Hop| hop.room(class(flow), hop.ceiling(pressing, gain, flow.rate)) >= flow.rate;
        self.passes(flow, tunnel)
            && !self.refusals.bars(tunnel, (class(flow), pressing), flow.rate)
            && (crosses(&self.paths[&flow.path], tunnel) || self.hop(tunnel).is_none_or(fits))
    }

    /// The move made last, if the flow could follow it.
    fn last_move_for(&self, flow: &Flow) -> Option<&Move> {
        let last = self
            .moves
            .last()
            .filter(|last| (self.kind(&last.flow), last.class) == (self.kind(flow), class(flow)))?;
        let gain = last.gain() * last.flow.rate / flow.rate;
        last.to.iter().all(|step| self.has_room(flow, (last.pressing, gain), step.tunnel)).then_some(last)
    }

    fn add(&mut self, it: Move) {
        for step in it.to.iter().filter(|step| !crosses(&self.paths[&it.flow.path], step.tunnel)) {
            let added = self.added.entry(step.tunnel).or_default();
            if it.class == Class::Bulk { added.1 += 1 } else { added.0 += it.flow.rate }
        }
        self.moves.push(it);
    }

    /// Offers each unplaced flow to `place`, in the order of `flows`.
    fn place_each(&mut self, mut place: impl FnMut(&Self, Flow) -> Option<Move>) {
        let mut flows = std::mem::take(&mut self.flows);
        flows.retain(|&flow| place(self, flow).map(|it| self.add(it)).is_none());
        self.flows = flows;
    }

    /// Takes this much off each tunnel. No move's harm passes its tunnels' limits.
    ///
    /// Flows that were offered go first, in the order in which an auction takes their `harms`. Then the heaviest.
    pub fn shed(&mut self, mut wanted: BTreeMap<Tunnel, (Rate, f64)>, harms: &BTreeMap<FlowId, f64>) {
        let harm = |flow: &Flow| harms.get(&flow.id).copied().unwrap_or(f64::INFINITY);
        self.flows.sort_by(|a, b| harm(a).total_cmp(&harm(b)));
        // For each kind, the lightest flow that found nowhere to go, and the last that was searched for.
        let mut stuck: BTreeMap<_, Rate> = BTreeMap::new();
        let mut searched = 0.0;
        self.place_each(|this, flow| {
            let from = &this.paths[&flow.path];
            let wants_rid = |tunnel: &Tunnel| {
                wanted.get(tunnel).is_some_and(|it| it.0 > 0.0)
                    && this.reports.get(*tunnel).is_none_or(|hop| !is_bulk(&flow, hop))
            };
            let full: Vec<_> = from.iter().map(|step| step.tunnel).filter(wants_rid).collect();
            if full.is_empty() || stuck.get(&this.kind(&flow)).is_some_and(|&it| flow.rate > ALIKE * it) {
                return None;
            }
            let same =
                this.last_move_for(&flow).filter(|it| it.relieves == full && flow.rate > ALIKE * searched);
            let found = same.map(|last| (Arc::clone(&last.to), last.pressing)).or_else(|| {
                searched = flow.rate;
                this.way_round(&flow, &full)
            });
            let Some((to, pressing)) = found else {
                stuck.insert(this.kind(&flow), flow.rate);
                return None;
            };
            let value = f64::from((length(&to).plain() - length(from).plain()).0.max(1)) * 1e6 / flow.rate;
            let relieves: Vec<_> = full.into_iter().filter(|&tunnel| !crosses(&to, tunnel)).collect();
            if relieves.iter().all(|tunnel| value > wanted[tunnel].1) {
                return None;
            }
            relieves.iter().for_each(|&tunnel| _ = wanted.entry(tunnel).and_modify(|it| it.0 -= flow.rate));
            Some(Move { flow, to, class: class(&flow), pressing, relieves, value, least_worth: 0.0 })
        });
        self.flows.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    }

    /// The shortest way with room round all these tunnels, or else round any one. Failing that, a flow that is being
    /// lost may fill others to the brim.
    fn way_round(&self, flow: &Flow, full: &[Tunnel]) -> Option<(Arc<[Step]>, bool)> {
        let round = |avoided: &[Tunnel], pressing| {
            let admits = |tunnel| !avoided.contains(&tunnel) && self.has_room(flow, (pressing, 0.0), tunnel);
            Some((self.search(Metric::INFINITE, pressing, admits)?, pressing))
        };
        let overflows = |one: &&[Tunnel]| self.reports.get(one[0]).is_some_and(Hop::is_overflowing);
        round(full, false)
            .or_else(|| full.chunks(1).filter(|_| full.len() > 1).find_map(|one| round(one, false)))
            .or_else(|| full.chunks(1).filter(overflows).find_map(|one| round(one, true)))
    }

    /// Takes up to this much bulk off each tunnel, to paths where it is worth clearly more.
    pub fn spread(&mut self, mut wanted: BTreeMap<Tunnel, Rate>) {
        let mut left: BTreeMap<Tunnel, u16> = BTreeMap::new();
        let mut tries = 0;
        self.place_each(|this, flow| {
            let from = &this.paths[&flow.path];
            let worth_now = |tunnel| {
                let hop = this.hop(tunnel).filter(|hop| hop.is_crowded() && is_bulk(&flow, hop))?;
                Some(hop.worth(hop.bulk_flows.saturating_sub(*left.get(&tunnel).unwrap_or(&0))))
            };
            let worths = from.iter().filter_map(|step| Some((step.tunnel, worth_now(step.tunnel)?)));
            let (bottleneck, present) = worths.min_by(|a, b| a.1.total_cmp(&b.1))?;
            let wanted =
                wanted.get_mut(&bottleneck).filter(|rate| **rate > 0.0 && tries < MOST_BULK_MOVES)?;
            tries += 1;
            let worth = |tunnel| match crosses(from, tunnel) {
                true => worth_now(tunnel),
                false => this.hop(tunnel).map(|hop| hop.worth(hop.bulk_flows.saturating_add(1))),
            };
            let near = length(from) + length(from).max(BULK_DETOUR);
            let (to, least_worth) = [(FAR_BETTER, near), (BULK_GAIN, near), (FAR_GAIN, SHUNNED)]
                .into_iter()
                .find_map(|(gain, limit)| {
                    let least = gain * present;
                    let admits = |tunnel| {
                        tunnel != bottleneck
                            && !this.refusals.bars(tunnel, (Class::Bulk, false), flow.rate)
                            && this.passes(&flow, tunnel)
                            && worth(tunnel).is_none_or(|it| it >= least)
                    };
                    Some((this.search(limit, false, admits)?, least))
                })?;
            let value = to.iter().filter_map(|step| worth(step.tunnel)).fold(1e15, f64::min);
            *wanted -= flow.rate;
            *left.entry(bottleneck).or_default() += 1;
            Some(Move {
                flow,
                to,
                class: Class::Bulk,
                pressing: false,
                relieves: vec![bottleneck],
                value,
                least_worth,
            })
        });
    }

    /// Moves flows to shorter paths with room, the lightest first, so that as many as possible fit.
    pub fn shorten(&mut self) {
        let mut stuck = BTreeSet::new();
        self.flows.reverse();
        self.place_each(|this, flow| {
            if stuck.contains(&this.kind(&flow)) {
                return None;
            }
            let present = this.length_now(&this.paths[&flow.path]);
            let gain = |shorter: Metric| f64::from((present - shorter).0) * 1e6 / flow.rate;
            let within_bid = |bid: f64| {
                let to = this.search(worth_taking(present), false, |tunnel| {
                    this.has_room(&flow, (false, bid), tunnel)
                })?;
                to.iter()
                    .all(|step| this.has_room(&flow, (false, gain(length(&to))), step.tunnel))
                    .then_some(to)
            };
            let same = this.last_move_for(&flow).filter(|last| last.relieves.is_empty());
            // The most that it could gain is tried as its bid first, but only the path that is found can pay.
            let found = same.map(|last| Arc::clone(&last.to));
            let Some(to) = found
                .or_else(|| within_bid(gain(this.graph.distance(this.dest))))
                .or_else(|| within_bid(0.0))
            else {
                stuck.insert(this.kind(&flow));
                return None;
            };
            let (class, relieves, value) = (class(&flow), Vec::new(), gain(length(&to)));
            Some(Move { flow, to, class, pressing: false, relieves, value, least_worth: 0.0 })
        });
        self.flows.reverse();
    }
}

#[cfg(test)]
mod tests;
