//! Makes the copy of each protected flow, and keeps count of what arrives of both.

use std::collections::VecDeque;

use neap_core::Priority;
use neap_packet::Sequence;
use neap_scenario::{FlowIx, Nanos, Scenario};

use super::flow::{Flow, Role};
use crate::counts::Ramp;

/// What becomes of one protected flow.
#[derive(Clone, Default)]
pub(super) struct Repair {
    /// Its copies take a second path.
    pub(super) is_apart: bool,
    /// The shares of the originals and of the copies that are sent now and will arrive.
    pub(super) arriving: [f64; 2],
    /// That share of the originals as it was a [`DELAY`] ago.
    pub(super) arriving_before: f64,
    /// The bits that have arrived as originals, and as copies.
    pub(super) arrived: [Ramp; 2],
    /// The bits that would have arrived as originals, had each tunnel lost just its mean.
    pub(super) expected: Ramp,
    /// What it adds to its egress's [`CopyTally`](crate::counts::CopyTally).
    pub(super) counted: [f64; 4],
}

#[derive(Clone)]
pub(super) struct Repairs {
    /// The index of the first flow that is a copy. `each` has an entry for it and for all after it.
    pub(super) first: FlowIx,
    pub(super) each: Vec<Repair>,
    /// The coming values of `arriving_before`, each with its time and its copy.
    pub(super) delayed: VecDeque<(Nanos, FlowIx, f64)>,
}

impl Repairs {
    /// Adds the copies to the scenario's `flows`.
    pub fn new(scenario: &Scenario, flows: &mut Vec<Flow>) -> Self {
        let first = flows.len();
        for index in (0..first).filter(|&index| scenario.flows[index].protect) {
            let (copy, flow) = (flows.len() as u32, &mut flows[index]);
            flow.role = Role::Original { copy };
            flow.inflation *= (flow.bytes + Sequence::SIZE) as f64 / flow.bytes as f64;
            let copy = Flow {
                role: Role::Copy { of: index as u32 },
                tcp: false,
                priority: Priority::Low,
                ..flow.clone()
            };
            flows.push(copy);
        }
        Self { first, each: vec![Repair::default(); flows.len() - first], delayed: VecDeque::new() }
    }

    pub(super) fn of(&mut self, copy: FlowIx) -> &mut Repair {
        &mut self.each[copy - self.first]
    }
}
