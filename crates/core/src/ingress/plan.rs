//! Plans where a route's flows should go, from the map and from what is known of each tunnel's room. Nothing
//! here sends a message.
//!
//! A tunnel of which nothing is known is taken to have room. The claim that follows finds out whether it has,
//! and the next plan uses the answer.

mod metered;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::metered::Ruled;
use super::bursts::{BurstPrices, holds_bursts, if_deep};
use super::faults::Faults;
use super::probes::Reports;
use super::refusals::{ALIKE, Asked, Refusals};
use super::steps::{URGENT, crosses};
use crate::link::{BULK_SHARE, FAILED};
use crate::map::{Graph, Step, Tunnel, is_longer, last_resort_limit, length};
use crate::owner::room::{BRIM, BULK_GAIN, FAR_GAIN, FILL};
use crate::wire::{Elasticity, Hop};
use crate::{Flow, FlowId, Metric, NodeId, PathId, Priority, Rate, Rule, RuleId};

/// For a modest gain, a bulk flow takes a detour that adds at most its present delay, or this much if that is
/// more. Without this floor, a flow inside a site could take almost no detour.
const BULK_DETOUR: Metric = Metric(15_000);
/// A bulk flow first looks for a path that is worth this many times its present one. It can move only once a
/// minute, so it should not spend the move on the nearest small gain.
const FAR_BETTER: f64 = 8.0;
/// A protected flow's harm counts so many times, because its detour is often the path that its copies take.
const PROTECTED_HARM: f64 = 8.0;
/// The most bulk flows that one plan searches for. Each needs up to three searches and a claim of its own.
const MOST_BULK_MOVES: usize = 16;

/// The length that a path must be under to be worth leaving one of length `present` for. A gain of less than
/// 150 µs plus 2% may be noise.
pub(super) fn worth_taking(present: Metric) -> Metric {
    present - Metric(150 + present.plain().0 / 50)
}

/// A plan to put one flow on another path.
#[derive(Clone, Debug)]
pub(super) struct Move {
    pub flow: Flow,
    pub to: Arc<[Step]>,
    pub elasticity: Elasticity,
    /// The flow is losing traffic and has found no ordinary room, so it may fill tunnels further than other flows may.
    pub pressing: bool,
    /// The full tunnels that the move takes the flow off. A shortcut, which only makes the flow faster, has none.
    pub relieves: Vec<Tunnel>,
    /// Tunnels of the flow's present path that must grant room all the same, if the new one keeps them. They overflow, or
    /// lie behind an overflow that has so far dropped a part of their load.
    pub swells: Vec<Tunnel>,
    /// The move's harm or, for bulk, the new path's worth, as in [`Lot::value`](crate::wire::Lot::value). For
    /// a shortcut it is the gain, in the units of harm.
    pub value: f64,
    /// The smallest grant that is of use, which as a rule is the flow's rate. For a bulk flow, it is the least that each
    /// tunnel on the new path must be worth to it.
    pub least: Rate,
}

impl Move {
    /// Whether the move `from` that path adds load to a tunnel of the new one.
    pub fn loads(&self, from: &[Step], tunnel: Tunnel) -> bool {
        !crosses(from, tunnel) || self.swells.contains(&tunnel)
    }

    /// The gain that a shortcut bids for room on a nearly full tunnel. Other moves bid nothing.
    pub fn gain(&self) -> f64 {
        if self.relieves.is_empty() { bid(&self.flow, self.value) } else { 0.0 }
    }
}

/// What a plan is to take off one tunnel.
#[derive(Clone, Copy)]
pub(super) struct Relief {
    pub rate: Rate,
    /// No flow is moved for this tunnel's sake at a greater harm than this.
    pub most_harm: f64,
    /// Nor is one of a higher priority than this, though the lower ones may have ended or be unable to move.
    pub highest: Priority,
}

pub(super) struct Planner<'a> {
    graph: &'a Graph,
    /// The rules of the flows.
    rules: BTreeMap<RuleId, Ruled>,
    reports: &'a Reports,
    refusals: &'a Refusals,
    dest: NodeId,
    paths: &'a BTreeMap<PathId, Vec<Step>>,
    /// The flows that are yet to be placed. Within each priority, the heaviest come first.
    flows: Vec<Flow>,
    /// What those that cannot slow down sent on each path when the plan began.
    steady: BTreeMap<PathId, Rate>,
    /// The firm load, the bulk load and the number of bulk flows that the moves so far add to each tunnel.
    added: BTreeMap<Tunnel, (Rate, Rate, u16)>,
    pub moves: Vec<Move>,
    /// What the moves of earlier plans, which have been granted room, will take off each tunnel.
    pub relieved: BTreeMap<Tunnel, Rate>,
    /// No flow may go to a tunnel with a hole, even one that it would pass, unless it crosses that tunnel already.
    pub avoids_holes: bool,
    /// Nor may a flow go to a tunnel that is suspected of being dark for it.
    pub faults: Option<&'a Faults>,
    /// Protected flows take no shortcut from this path.
    pub settled: Option<PathId>,
    /// The path of their copies, which they keep off when they are shed, if there is another way.
    pub copies: &'a [Step],
    /// The hold will forbid another change, so this one must not leave a flow in the next overflow.
    pub is_final: bool,
}

pub(super) fn elasticity(flow: &Flow) -> Elasticity {
    if flow.elastic || flow.priority == Priority::Low { Elasticity::Elastic } else { Elasticity::Steady }
}

/// What a flow may bid for a shortcut with this gain. A flow of low priority bids nothing: if it pushed into a tunnel,
/// it would itself be the first to be shed.
fn bid(flow: &Flow, gain: f64) -> f64 {
    if flow.priority == Priority::Low { 0.0 } else { gain }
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
        rule: impl Fn(RuleId) -> Rule,
    ) -> Self {
        let flows: Vec<_> = flows.filter(|flow| paths.contains_key(&flow.path)).collect();
        let rules = BTreeSet::from_iter(flows.iter().map(|flow| flow.rule));
        let mut steady = BTreeMap::new();
        for flow in flows.iter().filter(|flow| elasticity(flow) == Elasticity::Steady) {
            *steady.entry(flow.path).or_default() += flow.rate;
        }
        Self {
            graph,
            rules: rules.into_iter().map(|id| (id, Ruled::new(graph, rule(id), dest))).collect(),
            reports,
            refusals,
            dest,
            paths,
            flows,
            steady,
            added: BTreeMap::new(),
            moves: Vec::new(),
            relieved: BTreeMap::new(),
            avoids_holes: false,
            faults: None,
            settled: None,
            copies: &[],
            is_final: false,
        }
    }

    /// The tunnel's report as it would be after the moves so far. `None` if its capacity has not been measured.
    fn hop(&self, tunnel: Tunnel) -> Option<Hop> {
        let (hop, (firm, bulk, flows)) =
            (*self.reports.get(tunnel)?, *self.added.get(&tunnel).unwrap_or(&(0.0, 0.0, 0)));
        let bulk_flows = hop.bulk_flows.saturating_add(flows);
        hop.measured.then_some(Hop { firm: hop.firm + firm, bulk: hop.bulk + bulk, bulk_flows, ..hop })
    }

    /// Finds the shortest path that the flow's rule allows, that is shorter than `under` by that rule, and that crosses only tunnels that `admits` accepts.
    /// Only a `pressing` search takes tunnels that are shunned for failing often.
    fn search(
        &self,
        flow: &Flow,
        under: Metric,
        pressing: bool,
        admits: impl Fn(Tunnel) -> bool,
    ) -> Option<Arc<[Step]>> {
        // The map may not yet show the way by which the route avoids a last resort.
        let known = self.paths.values().filter(|path| !path.is_empty() && self.rule(flow).allows_all(path));
        let under = known.map(|path| last_resort_limit(self.length_now(path))).fold(under, Metric::min);
        let cost = |step: &Step| {
            let (to, cost) =
                self.reports.get(step.tunnel).map_or((step.to, step.cost), |hop| (hop.to, hop.cost));
            let is_shunned = cost.cost().tier.is_shunned;
            (to == step.to && (pressing || !is_shunned) && admits(step.tunnel)).then_some(cost)
        };
        let found = self.graph_for(flow).shortest(self.dest, under, cost)?;
        (self.rule(flow).allows_all(&found) && self.may_pay_for(flow, &found, pressing)).then(|| found.into())
    }

    /// The path's length by the same costs that a search uses. With older costs, a path could pass for a
    /// shortcut to itself.
    fn length_now(&self, path: &[Step]) -> Metric {
        let reported = |step: &Step| self.reports.get(step.tunnel).map(|hop| hop.cost);
        path.iter().fold(Metric::ZERO, |sum, it| {
            sum + reported(it).or_else(|| self.graph.cost(it)).unwrap_or(it.cost)
        })
    }

    /// The tunnels that this flow must not be moved onto, though others may.
    fn barred(&self, flow: &Flow) -> impl Iterator<Item = Tunnel> {
        self.faults.into_iter().flat_map(|faults| faults.barred(flow)).chain(self.refusals.left_by(flow))
    }

    /// Whether the flow's packets are small enough for the tunnel. An elastic flow's packets may grow at any
    /// time, so it passes no tunnel that drops large ones.
    fn passes(&self, flow: &Flow, tunnel: Tunnel) -> bool {
        let fits = self.reports.get(tunnel).map_or(self.graph.holes.get(&tunnel).copied(), |hop| hop.fits);
        let is_open = || !self.avoids_holes || crosses(&self.paths[&flow.path], tunnel);
        let is_barred = self.barred(flow).any(|it| it == tunnel)
            || self.faults.is_some_and(|it| it.bars_relay(flow, tunnel.owner));
        fits.is_none_or(|fits| flow.largest <= fits && !flow.elastic && is_open())
            && (!is_barred || crosses(&self.paths[&flow.path], tunnel))
    }

    /// Groups the flows that have the same paths to choose from, provided that their rates are equal.
    fn kind(&self, flow: &Flow) -> (RuleId, bool, PathId, Priority, Elasticity, usize, Vec<Tunnel>) {
        (
            flow.rule,
            flow.protected,
            flow.path,
            flow.priority,
            elasticity(flow),
            self.graph.holes.values().filter(|&&fits| flow.largest <= fits).count(),
            self.barred(flow).collect(),
        )
    }

    fn fits(&self, flow: &Flow, (pressing, gain): (bool, f64), tunnel: Tunnel) -> bool {
        self.hop(tunnel).is_none_or(|hop| {
            hop.room(elasticity(flow), hop.ceiling(pressing, bid(flow, gain), flow.rate)) >= flow.rate
        })
    }

    fn may_swell(&self, flow: &Flow, pressing: bool, tunnel: Tunnel) -> bool {
        self.fits(flow, (pressing, 0.0), tunnel)
            && !self.refusals.bars(
                tunnel,
                Asked { elasticity: elasticity(flow), pressing, swells: true },
                flow.rate,
            )
    }

    fn has_room(&self, flow: &Flow, (pressing, gain): (bool, f64), tunnel: Tunnel) -> bool {
        self.passes(flow, tunnel)
            && !self.refusals.bars(tunnel, Asked::new(elasticity(flow), pressing), flow.rate)
            && (crosses(&self.paths[&flow.path], tunnel) || self.fits(flow, (pressing, gain), tunnel))
    }

    /// The most recent move, if it was for the same kind of flow and its path has room for this one too.
    fn last_move_for(&self, flow: &Flow) -> Option<&Move> {
        let last = self
            .moves
            .last()
            .filter(|last| (self.kind(&last.flow), last.elasticity) == (self.kind(flow), elasticity(flow)))?;
        let gain = last.gain() * last.flow.rate / flow.rate;
        let admits = |&Step { tunnel, .. }| {
            self.has_room(flow, (last.pressing, gain), tunnel)
                && (!last.swells.contains(&tunnel) || self.may_swell(flow, last.pressing, tunnel))
        };
        (last.to.iter().all(admits) && self.may_pay_for(flow, &last.to, last.pressing)).then_some(last)
    }

    fn add(&mut self, it: Move) {
        for step in it.to.iter().filter(|step| it.loads(&self.paths[&it.flow.path], step.tunnel)) {
            let (firm, bulk, flows) = self.added.entry(step.tunnel).or_default();
            let is_bulk = it.elasticity == Elasticity::Bulk;
            *if is_bulk { bulk } else { firm } += it.flow.rate;
            *flows += u16::from(is_bulk);
        }
        self.moves.push(it);
    }

    /// Calls `place` for each flow that has no move yet, in the order of `flows`, and records the moves that
    /// it returns.
    fn place_each(&mut self, mut place: impl FnMut(&Self, Flow) -> Option<Move>) {
        let mut flows = std::mem::take(&mut self.flows);
        flows.retain(|&flow| place(self, flow).map(|it| self.add(it)).is_none());
        self.flows = flows;
    }

    /// Plans moves that take the `wanted` load off each tunnel.
    ///
    /// The lowest priority goes first. Within a priority, flows that have been offered go first, least of their `harms`
    /// first, which is the order in which an auction takes them. The rest follow, heaviest first.
    pub fn shed(&mut self, mut wanted: BTreeMap<Tunnel, Relief>, harms: &BTreeMap<FlowId, f64>) {
        let harm = |flow: &Flow| harms.get(&flow.id).copied().unwrap_or(f64::INFINITY);
        self.flows.sort_by(|a, b| a.priority.cmp(&b.priority).then(harm(a).total_cmp(&harm(b))));
        // `stuck` has, for each kind of flow, the lightest rate that found no path. `searched` is the rate of
        // the last search. Both spare similar flows a search of their own.
        let mut stuck: BTreeMap<_, Rate> = BTreeMap::new();
        let mut searched = 0.0;
        self.place_each(|this, flow| {
            let from = &this.paths[&flow.path];
            let wants_rid = |tunnel: &Tunnel| {
                wanted.get(tunnel).is_some_and(|it| it.rate > 0.0 && flow.priority <= it.highest)
                    && this.reports.get(*tunnel).is_none_or(|hop| !is_bulk(&flow, hop))
            };
            let full: Vec<_> = from.iter().map(|step| step.tunnel).filter(wants_rid).collect();
            if full.is_empty() || stuck.get(&this.kind(&flow)).is_some_and(|&it| flow.rate > ALIKE * it) {
                return None;
            }
            let same =
                this.last_move_for(&flow).filter(|it| it.relieves == full && flow.rate > ALIKE * searched);
            let found =
                same.map(|last| (Arc::clone(&last.to), last.pressing, last.swells.clone())).or_else(|| {
                    searched = flow.rate;
                    let swells = this.swells(&flow, &full);
                    let is_careful = !swells.is_empty();
                    this.way_round(&flow, &full, swells)
                        .or_else(|| is_careful.then(|| this.way_round(&flow, &full, Vec::new()))?)
                });
            let whole = found.map(|way| (way, flow.rate));
            let in_part = || this.idle_line(&flow, &full).map(|(to, least)| ((to, true, Vec::new()), least));
            let Some(((to, pressing, swells), least)) = whole.or_else(in_part) else {
                stuck.insert(this.kind(&flow), flow.rate);
                return None;
            };
            let value =
                f64::from((this.priced(&flow, &to) - this.priced(&flow, from)).0.max(1)) * 1e6 / flow.rate;
            let value = if flow.protected { PROTECTED_HARM * value } else { value };
            let relieves: Vec<_> = full.into_iter().filter(|&tunnel| !crosses(&to, tunnel)).collect();
            if relieves.iter().all(|tunnel| value > wanted[tunnel].most_harm) {
                return None;
            }
            relieves
                .iter()
                .for_each(|&tunnel| _ = wanted.entry(tunnel).and_modify(|it| it.rate -= flow.rate));
            Some(Move { flow, to, elasticity: elasticity(&flow), pressing, relieves, swells, value, least })
        });
        self.flows.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    }

    /// Whether the tunnel overflows, by its report or by this route's load alone. The report may be older than some flows.
    fn overflows(&self, tunnel: Tunnel) -> bool {
        let own = self.steady.iter().filter(|(id, _)| crosses(&self.paths[id], tunnel)).map(|it| it.1).sum();
        self.reports.get(tunnel).is_some_and(|hop| Hop { firm: hop.firm.max(own), ..*hop }.is_overflowing())
    }

    /// What [`Move::swells`] should be if the flow leaves the `full` tunnels. Even an overflow that seems slight
    /// counts, as a report can lag far behind a new load.
    fn swells(&self, flow: &Flow, full: &[Tunnel]) -> Vec<Tunnel> {
        let (mut swells, mut is_hidden) = (Vec::new(), false);
        for &Step { tunnel, .. } in self.paths[&flow.path].iter().filter(|_| self.is_final) {
            swells.extend((is_hidden || self.overflows(tunnel) && full != [tunnel]).then_some(tunnel));
            is_hidden |= self.overflows(tunnel);
        }
        swells
    }

    /// Finds the shortest path with room round all the `full` tunnels, or else round any one of them. Failing
    /// that, a flow on an overflowing tunnel makes a pressing search. Returns the path, whether it is pressing, and
    /// the `swells` that it has room on or avoids.
    fn way_round(
        &self,
        flow: &Flow,
        full: &[Tunnel],
        swells: Vec<Tunnel>,
    ) -> Option<(Arc<[Step]>, bool, Vec<Tunnel>)> {
        let round = |avoided: &[Tunnel], pressing| {
            let admits = |tunnel| {
                !avoided.contains(&tunnel)
                    && self.has_room(flow, (pressing, 0.0), tunnel)
                    && (!swells.contains(&tunnel) || self.may_swell(flow, pressing, tunnel))
            };
            Some((self.search(flow, Metric::INFINITE, pressing, admits)?, pressing, swells.clone()))
        };
        let overflows = |one: &&[Tunnel]| self.overflows(one[0]);
        let apart = (flow.protected && !self.copies.is_empty()).then(|| {
            let unshared =
                self.copies.iter().map(|it| it.tunnel).filter(|&it| !crosses(&self.paths[&flow.path], it));
            Vec::from_iter(unshared.chain(full.iter().copied()))
        });
        apart
            .and_then(|avoided| round(&avoided, false))
            .or_else(|| round(full, false))
            .or_else(|| full.chunks(1).filter(|_| full.len() > 1).find_map(|one| round(one, false)))
            .or_else(|| full.chunks(1).filter(overflows).find_map(|one| round(one, true)))
    }

    /// For a flow that fits nowhere, finds a way off an overflow by tunnels that are idle, or have room for it. The
    /// tunnel that it leaves must be full without it, and it must get clearly more through than it does now. So every such
    /// move raises what is delivered, and the moves come to an end. Returns the path and the least grant that is of use.
    fn idle_line(&self, flow: &Flow, full: &[Tunnel]) -> Option<(Arc<[Step]>, Rate)> {
        let stays_full = |&tunnel: &Tunnel| {
            let planned = self.moves.iter().filter(|it| it.relieves.contains(&tunnel)).map(|it| it.flow.rate);
            let leaving = flow.rate + planned.sum::<Rate>() + self.relieved.get(&tunnel).unwrap_or(&0.0);
            self.hop(tunnel).filter(|hop| hop.firm - leaving >= FILL * hop.capacity)
        };
        let fullness = full.iter().filter_map(stays_full).map(|hop| hop.fullness()).reduce(f64::max)?;
        let wanted = Some(BULK_GAIN * flow.rate / fullness).filter(|&it| it < flow.rate && !flow.elastic)?;
        let idle_room = |tunnel| {
            let hop = self.hop(tunnel)?;
            Some(hop.room(Elasticity::Elastic, BRIM)).filter(|&room| room >= wanted.max(FILL * hop.capacity))
        };
        let admits = |tunnel| match idle_room(tunnel) {
            _ if full.contains(&tunnel) => false,
            Some(room) => {
                let least = ALIKE * room.min(flow.rate);
                self.passes(flow, tunnel)
                    && !self.refusals.bars(tunnel, Asked::new(elasticity(flow), true), least)
            }
            None => self.has_room(flow, (true, 0.0), tunnel),
        };
        let to = self.search(flow, Metric::INFINITE, true, admits)?;
        let room = to.iter().filter_map(|step| idle_room(step.tunnel)).fold(flow.rate, Rate::min);
        Some((to, ALIKE * room))
    }

    /// Plans moves that take up to the `wanted` rate of bulk flows off each tunnel, to paths that are worth
    /// clearly more to them. The lowest priority goes first. The excess of a tunnel that is [overrun](Hop::overrun)
    /// takes the shortest path that has room for it, as firm load would.
    pub fn spread(&mut self, mut wanted: BTreeMap<Tunnel, Rate>) {
        let mut left: BTreeMap<Tunnel, (u16, Rate)> = BTreeMap::new();
        let mut tries = 0;
        self.flows.sort_by_key(|flow| flow.priority);
        self.place_each(|this, flow| {
            let from = &this.paths[&flow.path];
            let worth_now = |tunnel| {
                let hop = this.hop(tunnel).filter(|hop| hop.is_crowded() && is_bulk(&flow, hop))?;
                let worth = hop.worth(hop.bulk_flows.saturating_sub(left.get(&tunnel).map_or(0, |it| it.0)));
                // In an overflow a flow may get more than is left, since senders take equal turns. A flow that
                // does not slow down needs its whole rate wherever it goes.
                Some(if hop.is_overflowing() || hop.overrun() > 0.0 { worth.max(flow.rate) } else { worth })
            };
            let worths = from.iter().filter_map(|step| Some((step.tunnel, worth_now(step.tunnel)?)));
            let (bottleneck, present) = worths.min_by(|(_, a), (_, b)| a.total_cmp(b))?;
            let wanted =
                wanted.get_mut(&bottleneck).filter(|rate| **rate > 0.0 && tries < MOST_BULK_MOVES)?;
            tries += 1;
            let worth = |tunnel| match crosses(from, tunnel) {
                true => worth_now(tunnel),
                false => this.hop(tunnel).map(|hop| hop.worth(hop.bulk_flows.saturating_add(1))),
            };
            let near = this.rule(&flow).length(from) + length(from).plain().max(BULK_DETOUR);
            let with_room = || {
                let gone = left.get(&bottleneck).map_or(0.0, |it| it.1)
                    + this.relieved.get(&bottleneck).unwrap_or(&0.0);
                this.hop(bottleneck).filter(|hop| hop.overrun() > gone)?;
                let admits = |tunnel| tunnel != bottleneck && this.has_room(&flow, (false, 0.0), tunnel);
                Some((this.search(&flow, Metric::INFINITE, false, admits)?, Elasticity::Elastic, flow.rate))
            };
            let worth_more = |(gain, under): (f64, Metric)| {
                let least = (gain * present).max(1.0);
                let admits = |tunnel| {
                    tunnel != bottleneck
                        && !this.refusals.bars(tunnel, Asked::new(Elasticity::Bulk, false), least)
                        && this.passes(&flow, tunnel)
                        && worth(tunnel).is_none_or(|it| it >= least)
                };
                Some((this.search(&flow, under, false, admits)?, Elasticity::Bulk, least))
            };
            let gains = [(FAR_BETTER, near), (BULK_GAIN, near), (FAR_GAIN, Metric::INFINITE)];
            let (to, elasticity, least) = with_room().or_else(|| gains.into_iter().find_map(worth_more))?;
            let value = to.iter().filter_map(|step| worth(step.tunnel)).fold(1e15, f64::min);
            *wanted -= flow.rate;
            let (flows, rate) = left.entry(bottleneck).or_default();
            (*flows, *rate) = (*flows + 1, *rate + flow.rate);
            Some(Move {
                flow,
                to,
                elasticity,
                pressing: false,
                relieves: vec![bottleneck],
                swells: Vec::new(),
                value,
                least,
            })
        });
    }

    /// Plans shortcuts: moves to shorter paths with room. The highest priority goes first, and within it the
    /// lightest flows, so that as many as possible fit.
    ///
    /// A flow needs room for its bursts, or else pays their price on a path that has room for them if its queues are deep.
    /// It pays that price on its present path too, if they overflow that.
    pub fn shorten(&mut self, prices: &BurstPrices) {
        self.leave_metered();
        // For each kind of flow, the peaks and prices of those that found no path.
        let (mut stuck, is_changing) = (BTreeMap::<_, Vec<[f64; 3]>>::new(), !self.moves.is_empty());
        // Bursts seldom coincide, so the flows share the room for one.
        let bursty = self.flows.iter().filter(|flow| flow.bursts.is_some()).count().max(1) as f64;
        let claiming = |flow: Flow| Flow { rate: flow.rate + (flow.peak() - flow.rate) / bursty, ..flow };
        self.flows.sort_by(|&a, &b| {
            a.priority.cmp(&b.priority).then(claiming(b).rate.total_cmp(&claiming(a).rate))
        });
        self.flows.reverse();
        let is_split =
            BTreeSet::from_iter(self.flows.iter().filter(|it| it.protected).map(|it| it.path)).len() > 1;
        let needs = |flow: &Flow| {
            flow.bursts.map_or([0.0; 3], |it| [it.highest, it.if_deep, prices.of(flow).0.into()])
        };
        let mut last_needs = None;
        self.place_each(|this, flow| {
            let path = &this.paths[&flow.path];
            let is_outrun = |tunnel| this.hop(tunnel).is_some_and(|hop| prices.outruns(&flow, hop.capacity));
            let overflows = path.iter().any(|step| is_outrun(step.tunnel));
            let kind = (this.kind(&flow), overflows.then(|| prices.of(&flow)));
            let needs_as_much =
                |other: &[f64; 3]| other.iter().zip(needs(&flow)).all(|(it, own)| own >= ALIKE * it);
            if stuck.get(&kind).is_some_and(|all| all.iter().any(needs_as_much))
                || flow.protected && Some(flow.path) == this.settled
            {
                return None;
            }
            let is_lost = path.iter().any(|step| !this.passes(&flow, step.tunnel));
            let (rule, graph) = (this.rule(&flow), this.graph_for(&flow));
            let length = |path: &[Step]| rule.length(path);
            let present =
                rule.weigh(this.length_now(path)) + if is_lost { FAILED } else { kind.1.unwrap_or_default() };
            let gain = |flow: &Flow, shorter: Metric| f64::from((present - shorter).0) * 1e6 / flow.rate;
            // Copies make way only for the path that most of their originals take.
            let keeps_apart = flow.protected && is_split && !is_longer(present, URGENT, length(this.copies));
            let is_barred = |tunnel| keeps_apart && crosses(this.copies, tunnel) && !crosses(path, tunnel);
            let passes_bursts = |flow: &Flow, pays: bool, tunnel| match crosses(path, tunnel) {
                true => pays || !is_outrun(tunnel),
                false => this.hop(tunnel).is_none_or(|hop| holds_bursts(&hop, flow)),
            };
            // The first search bids what the map's shortest path would gain. The path that it finds may gain
            // less, so `within_bid` checks it again with its real gain. The second search bids nothing.
            let search = |flow: Flow, under: Metric, pays: bool| {
                let within_bid = |bid: f64| {
                    let to = this.search(&flow, under, false, |it| {
                        this.has_room(&flow, (false, bid), it)
                            && passes_bursts(&flow, pays, it)
                            && !is_barred(it)
                    })?;
                    to.iter()
                        .all(|step| this.has_room(&flow, (false, gain(&flow, length(&to))), step.tunnel))
                        .then_some((flow, to))
                };
                within_bid(gain(&flow, graph.distance(this.dest))).or_else(|| within_bid(0.0))
            };
            let (whole, eased) = (claiming(flow), claiming(if_deep(flow)));
            let same = this
                .last_move_for(&whole)
                .filter(|_| !overflows && last_needs.as_ref().is_some_and(needs_as_much))
                .filter(|last| last.to.iter().all(|step| passes_bursts(&whole, false, step.tunnel)));
            let found = same.map(|last| (whole, Arc::clone(&last.to))).or_else(|| {
                let found = search(whole, worth_taking(present), false);
                let best = found.as_ref().map_or(present, |(_, to)| length(to));
                // A protected flow must not risk its packets, and its copies may have the short line already.
                let may_try = flow.bursts.filter(|_| !flow.protected);
                may_try.and_then(|_| search(eased, worth_taking(best) - prices.of(&flow), true)).or(found)
            });
            let Some((claimed, to)) =
                found.filter(|(_, to)| is_changing || !this.refusals.is_worth_waiting(present, length(to)))
            else {
                stuck.entry(kind).or_default().push(needs(&flow));
                return None;
            };
            last_needs = (!overflows).then(|| needs(&flow));
            let (elasticity, relieves, value) = (elasticity(&flow), Vec::new(), gain(&claimed, length(&to)));
            Some(Move {
                flow: claimed,
                to,
                elasticity,
                pressing: false,
                relieves,
                swells: Vec::new(),
                value,
                least: claimed.rate,
            })
        });
        self.flows.reverse();
    }
}

#[cfg(test)]
mod tests;
