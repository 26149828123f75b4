//! TCP, as far as routing sees it: transfers share their bottleneck equally and keep its queue full.
//! In front of a paced tunnel that is the daemon's queue.
//!
//! At each step every bottleneck works out the rate that would bring its load to a little over its capacity, were
//! its largest transfers all given it. A transfer aims at the least such rate on its path, but at most at twice what it
//! sends, as in slow start. It learns of that rate one round trip later, and until then sends as before.
//! Random loss does not slow it. While it is dark it only retransmits, ever more rarely.
//!
//! Other people's transfers, a direction's `cross_flows`, follow the same rule in that one queue.

use std::collections::{BTreeSet, VecDeque};

use neap_scenario::{BULK_BYTES, DirIx, FlowIx, FlowKind, MILLISECOND, Nanos, QueueIx, Scenario, to_seconds};
use rustc_hash::FxHashMap;

use crate::fleet::Fleet;
use crate::fluid::{Flow, Fluid};

/// How often transfers look at their bottlenecks.
const STEP: Nanos = 20 * MILLISECOND;
/// The rate of a flow that has just started, or been dark: about ten segments in 100 ms.
pub const FIRST_BPS: f64 = 1e6;
/// The load that transfers aim at while the queue has room, and once it is full.
const FILLING: f64 = 1.1;
const FULL: f64 = 1.002;
/// What transfers keep of a tunnel that other traffic fills.
const LEAST_SHARE: f64 = 0.001;
/// A new rate that differs by less than this part is not worth the work of following it.
const TOLERANCE: f64 = 1e-4;
/// A dark flow first retransmits after this long.
const FIRST_TIMEOUT: Nanos = 100 * MILLISECOND;

/// The transfers at one bottleneck.
#[derive(Default)]
struct BulkLoad {
    total_bps: f64,
    largest_bps: f64,
}

impl BulkLoad {
    fn add(&mut self, arriving_bps: f64, largest_bps: f64) {
        self.total_bps += arriving_bps;
        self.largest_bps = self.largest_bps.max(largest_bps);
    }

    /// What the largest would send, for the bottleneck's load to go from `load` to `aim`. The transfers' part of the
    /// load is `own`. All three are in the same unit.
    fn fair_bps(&self, own: f64, load: f64, aim: f64) -> f64 {
        let room = (aim - (load - own)).max(LEAST_SHARE * aim);
        self.largest_bps * room / own.max(f64::MIN_POSITIVE)
    }
}

/// The transfers at every pace and every queue, at one moment.
#[derive(Default)]
struct Bottlenecks {
    paces: FxHashMap<DirIx, BulkLoad>,
    queues: FxHashMap<QueueIx, BulkLoad>,
}

impl Bottlenecks {
    fn at_pace(&self, fluid: &Fluid, flow: &Flow, dir: DirIx) -> f64 {
        let (queue, bulk) = (fluid.queue(dir), &self.paces[&dir]);
        if queue.holds_back() {
            // Where only other senders are held back, the flow grows until it is too.
            let level_bps = Some(queue.level_bps(flow.offer(flow.sent.bps))).filter(|bps| bps.is_finite());
            level_bps.map_or(FILLING * flow.sent.bps, |bps| FULL * bps)
        } else {
            bulk.fair_bps(bulk.total_bps, fluid.load_bps(dir), FULL * queue.pace_bps)
        }
    }

    fn at_queue(&self, now: Nanos, scenario: &Scenario, fleet: &Fleet, dir: DirIx) -> f64 {
        let pipe = fleet.wire(dir).pipe();
        let bulk = &self.queues[&scenario.queue(dir, pipe.params())];
        let own = pipe.load_of(bulk.total_bps, bulk.total_bps / (8 * BULK_BYTES) as f64);
        // A queue that fills holds TCP back by its delay. A bucket shows nothing until its tokens are spent.
        let felt_load = if pipe.has_tokens(now) { pipe.queue_load().max(1.0) } else { 1.0 };
        bulk.fair_bps(own, pipe.queue_load(), if pipe.overflows(now) { FULL } else { FILLING * felt_load })
    }
}

/// The rates that a sender has yet to learn of, each with the time at which it will.
#[derive(Default)]
struct News(VecDeque<(Nanos, f64)>);

impl News {
    /// A sender of `sent_bps` will hear at `due` that there is room for `fair_bps`.
    fn post(&mut self, due: Nanos, sent_bps: f64, fair_bps: f64) {
        let bps = fair_bps.min(FIRST_BPS.max(2.0 * sent_bps));
        let latest_bps = self.0.back().map_or(sent_bps, |latest| latest.1);
        if (bps - latest_bps).abs() > TOLERANCE * latest_bps {
            self.0.push_back((due, bps));
        }
    }

    fn take(&mut self, now: Nanos) -> Option<f64> {
        std::iter::from_fn(|| self.0.pop_front_if(|first| first.0 <= now)).last().map(|news| news.1)
    }
}

struct Transfer {
    flow: FlowIx,
    dark_for: Nanos,
    news: News,
}

pub struct Bulk {
    transfers: Vec<Transfer>,
    /// Each direction that ever has `cross_flows`. Their news is of the rate of each one.
    foreign: Vec<(DirIx, News)>,
}

impl Bulk {
    pub fn new(scenario: &Scenario) -> Self {
        let flows = (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].kind == FlowKind::Bulk);
        let shared = scenario.params_ever().filter(|(_, params)| params.cross_flows > 0);
        let shared: BTreeSet<_> = shared.map(|(dir, _)| dir).collect();
        Self {
            transfers: flows.map(|flow| Transfer { flow, dark_for: 0, news: News::default() }).collect(),
            foreign: shared.into_iter().map(|dir| (dir, News::default())).collect(),
        }
    }

    /// Called at every tick, with the scenario's `time`.
    pub fn tick(
        &mut self,
        time: Nanos,
        now: Nanos,
        scenario: &Scenario,
        fluid: &mut Fluid,
        fleet: &mut Fleet,
    ) {
        if time.is_multiple_of(STEP) {
            self.look(now, scenario, fluid, fleet);
        }
        for Transfer { flow, news, .. } in &mut self.transfers {
            if let Some(bps) = news.take(now).filter(|_| fluid.flows[*flow].running) {
                fluid.set_rate(now, *flow, bps);
            }
        }
        for (dir, news) in &mut self.foreign {
            let wire = fleet.wire_mut(*dir);
            let count = f64::from(wire.pipe().params().cross_flows);
            let ended = count == 0.0 && wire.foreign_bps() > 0.0;
            if let Some(each_bps) = news.take(now).or(ended.then_some(0.0)) {
                wire.set_foreign(now, count * each_bps);
                fluid.changed_dirs.add(*dir as u32);
            }
        }
    }

    fn look(&mut self, now: Nanos, scenario: &Scenario, fluid: &Fluid, fleet: &Fleet) {
        let params = |dir| fleet.wire(dir).pipe().params();
        let round_trip = |dir: DirIx| params(dir).delay + params(dir ^ 1).delay;
        let each_foreign_bps =
            |dir| fleet.wire(dir).foreign_bps() / f64::from(params(dir).cross_flows.max(1));
        let mut all = Bottlenecks::default();
        for flow in self.transfers.iter().map(|transfer| &fluid.flows[transfer.flow]) {
            for (dir, hop) in flow.dirs().zip(&flow.hops) {
                let (bps, queue) = (hop.bps as f64, scenario.queue(dir, params(dir)));
                all.paces.entry(dir).or_default().add(bps, flow.sent.bps);
                let passing = fluid.queue(dir).passing(flow.offer(bps));
                all.queues.entry(queue).or_default().add(passing * bps, passing * flow.sent.bps);
            }
        }
        for &(dir, _) in &self.foreign {
            let bulk = all.queues.entry(scenario.queue(dir, params(dir))).or_default();
            bulk.add(fleet.wire(dir).foreign_bps(), each_foreign_bps(dir));
        }

        for Transfer { flow: index, dark_for, news } in &mut self.transfers {
            let flow = &fluid.flows[*index];
            if flow.lit {
                let fair_bps =
                    |dir| all.at_pace(fluid, flow, dir).min(all.at_queue(now, scenario, fleet, dir));
                let fair_bps = flow.dirs().map(fair_bps).fold(scenario.flows[*index].rate_bps, f64::min);
                news.post(now + flow.dirs().map(round_trip).sum::<Nanos>(), flow.sent.bps, fair_bps);
                *dark_for = 0;
            } else if flow.running {
                *dark_for += STEP;
                let bps = (8 * flow.bytes) as f64 / to_seconds(FIRST_TIMEOUT + *dark_for);
                news.0.clear();
                news.post(now, flow.sent.bps, bps.min(scenario.flows[*index].rate_bps));
            }
        }
        for (dir, news) in self.foreign.iter_mut().filter(|(dir, _)| params(*dir).cross_flows > 0) {
            let sent_bps = each_foreign_bps(*dir);
            let fair_bps = if sent_bps > 0.0 { all.at_queue(now, scenario, fleet, *dir) } else { FIRST_BPS };
            news.post(now + round_trip(*dir), sent_bps, fair_bps);
        }
    }
}
