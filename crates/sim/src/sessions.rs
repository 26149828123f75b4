//! Flows start and stop, and those with random arrivals or bursts send now more and now less.
//!
//! A start or a stop ends no window. It is followed at its exact time, like a change of route, and its load is felt
//! from the window's end. Random arrivals are a rate that is drawn anew in each step, from the Poisson law, so
//! queues and every counter see the same packets.

use std::cmp::Reverse;

use neap_scenario::{Arrivals, FlowIx, MILLISECOND, Nanos, Scenario, to_seconds};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Poisson;

use crate::PACKET_BYTES;
use crate::fluid::Fluid;

/// A step is this long for each `RANDOM_PER_STEP` flows that have random arrivals, which bounds the work.
const STEP: Nanos = 100 * MILLISECOND;
const RANDOM_PER_STEP: usize = 4_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    Stop,
    Start,
}

#[derive(Clone)]
pub struct Sessions {
    /// The next is the last.
    to_come: Vec<(Nanos, Change, FlowIx)>,
    /// The flows with random arrivals that were running at the last step, or have started since.
    random: Vec<FlowIx>,
    next_step: Nanos,
    /// The flows with bursts that were running at the last tick, or have started since.
    pulsing: Vec<FlowIx>,
    rng: ChaCha8Rng,
}

impl Sessions {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self { to_come: Vec::new(), random: Vec::new(), next_step: 0, pulsing: Vec::new(), rng }
    }

    /// The scenario's time 0 is `zero`.
    pub fn begin(&mut self, scenario: &Scenario, zero: Nanos) {
        for (index, flow) in scenario.flows.iter().enumerate() {
            let changes = [(flow.start, Change::Start), (flow.stop, Change::Stop)];
            let changes = changes.into_iter().filter(|change| change.0 < scenario.duration);
            self.to_come.extend(changes.map(|(at, change)| (zero + at, change, index)));
        }
        self.to_come.sort_unstable_by_key(|&change| Reverse(change));
    }

    pub fn next_due(&self) -> Nanos {
        self.to_come.last().map_or(Nanos::MAX, |change| change.0)
    }

    /// Takes the next start or stop, if it is due.
    pub fn take_due(&mut self, now: Nanos, scenario: &Scenario) -> Option<(Change, FlowIx)> {
        let (_, change, index) = self.to_come.pop_if(|change| change.0 <= now)?;
        if change == Change::Start && scenario.flows[index].arrivals == Arrivals::Random {
            self.random.push(index);
        }
        if change == Change::Start && scenario.flows[index].pulse.is_some() {
            self.pulsing.push(index);
        }
        Some((change, index))
    }

    /// Begins and ends bursts. Call it at every tick, with the scenario's `time`.
    pub fn pulse(&mut self, time: Nanos, now: Nanos, scenario: &Scenario, fluid: &mut Fluid) {
        self.pulsing.retain(|&flow| fluid.flows[flow].running);
        for &index in &self.pulsing {
            let bps = scenario.flows[index].bps_at(time);
            if bps != fluid.flows[index].sent.bps {
                fluid.set_rate(now, index, bps);
            }
        }
    }

    /// If a step is due, draws how many packets each flow with random arrivals sends in it.
    pub fn draw_arrivals(&mut self, now: Nanos, scenario: &Scenario, fluid: &mut Fluid) {
        if now < self.next_step {
            return;
        }
        self.random.retain(|&flow| fluid.flows[flow].running);
        let step = STEP * self.random.len().div_ceil(RANDOM_PER_STEP).max(1) as Nanos;
        self.next_step = now + step;
        for &index in &self.random {
            let flow = &scenario.flows[index];
            let one_packet_bps = (8 * flow.packet_bytes.unwrap_or(PACKET_BYTES)) as f64 / to_seconds(step);
            // There is no such law for a flow that sends nothing.
            if let Ok(packets) = Poisson::new(flow.rate_bps / one_packet_bps) {
                fluid.set_rate(now, index, self.rng.sample(packets) * one_packet_bps);
            }
        }
    }
}
