//! TCP, as far as routing sees it: bulk flows share their bottleneck equally and keep its queue full.
//! In front of a paced tunnel that is the daemon's queue.
//!
//! At each step every tunnel works out the rate that would bring its load to a little over its capacity, were
//! its largest bulk flows all given it. A flow takes the least such rate on its path, but at most doubles, as in
//! slow start. Round-trip times and random loss do not slow it.

use neap_scenario::{DirIx, FlowIx, FlowKind, MILLISECOND, Nanos, Scenario};
use rustc_hash::FxHashMap;

use crate::fleet::Fleet;
use crate::fluid::Fluid;

pub const STEP: Nanos = 100 * MILLISECOND;
/// The rate of a flow that has just started, or is dark: ten segments in a step.
pub const FIRST_BPS: f64 = 1e6;
/// The load that bulk flows aim at while the queue has room, and once it is full.
const FILLING: f64 = 1.1;
const FULL: f64 = 1.002;
/// What bulk flows keep of a tunnel that other traffic fills.
const LEAST_SHARE: f64 = 0.001;

#[derive(Default)]
struct BulkLoad {
    total_bps: f64,
    largest_bps: f64,
}

pub struct Bulk(Vec<FlowIx>);

impl Bulk {
    pub fn new(scenario: &Scenario) -> Self {
        Self((0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].kind == FlowKind::Bulk).collect())
    }

    pub fn step(&self, now: Nanos, scenario: &Scenario, fluid: &mut Fluid, fleet: &Fleet) {
        let mut loads = FxHashMap::<DirIx, BulkLoad>::default();
        for flow in self.0.iter().map(|&flow| &fluid.flows[flow]) {
            for (dir, hop) in flow.dirs().zip(&flow.hops) {
                let load = loads.entry(dir).or_default();
                load.total_bps += hop.bps as f64;
                load.largest_bps = load.largest_bps.max(flow.sent.bps);
            }
        }
        let fair_bps = |fluid: &Fluid, dir: DirIx| {
            let (pipe, load, queue) = (fleet.wire(dir).pipe(), &loads[&dir], fluid.queue(dir));
            let aim = if pipe.queue_delay(now) < pipe.params().buffer { FILLING } else { FULL };
            let (aim_bps, paced_bps) = (aim * pipe.params().rate_bps, FULL * queue.pace_bps);
            if paced_bps < aim_bps && queue.level_bps.is_finite() {
                return FULL * queue.level_bps;
            }
            let others_bps = fluid.load_bps(dir) - load.total_bps;
            let room_bps = (aim_bps.min(paced_bps) - others_bps).max(LEAST_SHARE * pipe.params().rate_bps);
            load.largest_bps * room_bps / load.total_bps.max(1.0)
        };
        for &index in &self.0 {
            let flow = &fluid.flows[index];
            if flow.running {
                let bps = if flow.lit {
                    flow.dirs().map(|dir| fair_bps(fluid, dir)).fold(2.0 * flow.sent.bps, f64::min)
                } else {
                    FIRST_BPS
                };
                fluid.set_rate(now, index, bps.min(scenario.flows[index].rate_bps));
            }
        }
    }
}
