//! TCP, as far as routing sees it: bulk flows share their bottleneck equally and keep its queue full.
//! In front of a paced tunnel that is the daemon's queue.
//!
//! At each step every tunnel works out the rate that would bring its load to a little over its capacity, were
//! its largest bulk flows all given it. A flow takes the least such rate on its path, but at most doubles, as in
//! slow start. Round-trip times and random loss do not slow it. While it is dark it only retransmits, ever more rarely.

use neap_scenario::{DirIx, FlowIx, FlowKind, MILLISECOND, Nanos, QueueIx, Scenario, to_seconds};
use rustc_hash::FxHashMap;

use crate::fleet::Fleet;
use crate::fluid::{Flow, Fluid};

pub const STEP: Nanos = 100 * MILLISECOND;
/// The rate of a flow that has just started, or been dark: about ten segments in a step.
pub const FIRST_BPS: f64 = 1e6;
/// The load that bulk flows aim at while the queue has room, and once it is full.
const FILLING: f64 = 1.1;
const FULL: f64 = 1.002;
/// What bulk flows keep of a tunnel that other traffic fills.
const LEAST_SHARE: f64 = 0.001;

/// The bulk flows at one bottleneck.
#[derive(Default)]
struct BulkLoad {
    total_bps: f64,
    largest_bps: f64,
}

impl BulkLoad {
    /// What the largest would send, for the bottleneck's load to go from `load_bps` to `aim_bps`.
    fn fair_bps(&self, load_bps: f64, aim_bps: f64) -> f64 {
        let room_bps = (aim_bps - (load_bps - self.total_bps)).max(LEAST_SHARE * aim_bps);
        self.largest_bps * room_bps / self.total_bps.max(1.0)
    }
}

/// Each bulk flow, and for how long it has been dark.
pub struct Bulk(Vec<(FlowIx, Nanos)>);

impl Bulk {
    pub fn new(scenario: &Scenario) -> Self {
        let flows = (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].kind == FlowKind::Bulk);
        Self(flows.map(|flow| (flow, 0)).collect())
    }

    pub fn step(&mut self, now: Nanos, scenario: &Scenario, fluid: &mut Fluid, fleet: &Fleet) {
        let queue_of = |dir| scenario.queue(dir, fleet.wire(dir).pipe().params());
        let (mut at_paces, mut at_queues) =
            <(FxHashMap<DirIx, BulkLoad>, FxHashMap<QueueIx, BulkLoad>)>::default();
        for flow in self.0.iter().map(|&(flow, _)| &fluid.flows[flow]) {
            for (dir, hop) in flow.dirs().zip(&flow.hops) {
                for load in [at_paces.entry(dir).or_default(), at_queues.entry(queue_of(dir)).or_default()] {
                    load.total_bps += hop.bps as f64;
                    load.largest_bps = load.largest_bps.max(flow.sent.bps);
                }
            }
        }
        let fair_bps = |fluid: &Fluid, flow: &Flow, dir: DirIx| {
            let (pipe, queue) = (fleet.wire(dir).pipe(), fluid.queue(dir));
            // Where only other senders are held back, the flow grows until it is too.
            let at_pace = if queue.holds_back() {
                let level_bps = Some(queue.level_bps(flow.hops[0].node)).filter(|bps| bps.is_finite());
                level_bps.map_or(FILLING * flow.sent.bps, |bps| FULL * bps)
            } else {
                at_paces[&dir].fair_bps(fluid.load_bps(dir), FULL * queue.pace_bps)
            };
            let (rate_bps, aim) = (pipe.params().rate_bps, if pipe.overflows(now) { FULL } else { FILLING });
            at_pace.min(at_queues[&queue_of(dir)].fair_bps(pipe.queue_load() * rate_bps, aim * rate_bps))
        };
        for (index, dark_for) in &mut self.0 {
            let flow = &fluid.flows[*index];
            if flow.running {
                *dark_for = if flow.lit { 0 } else { *dark_for + STEP };
                let bps = if flow.lit {
                    flow.dirs()
                        .map(|dir| fair_bps(fluid, flow, dir))
                        .fold(FIRST_BPS.max(2.0 * flow.sent.bps), f64::min)
                } else {
                    (8 * flow.bytes) as f64 / to_seconds(*dark_for + STEP)
                };
                fluid.set_rate(now, *index, bps.min(scenario.flows[*index].rate_bps));
            }
        }
    }
}
