//! The figures of the protected flows alone: what they lost, how late they were, and what their repair cost.

use neap_scenario::{Nanos, Scenario};

use crate::period::Period;
use crate::report::{self, Waits};

pub struct Protected {
    /// The steady flows that are not protected, and those that are. A scenario without the latter needs neither.
    periods: Option<[Period; 2]>,
    /// What they all sent in the whole run, and the repair packets that their ingresses added.
    pub own_bits: f64,
    pub repair_bits: f64,
}

impl Protected {
    /// Loss and excess count `from` this time on, or from the start in a run that is no longer than that.
    pub fn new(scenario: &Scenario, from: Nanos) -> Self {
        let period = || Period::new(if from < scenario.duration { from } else { 0 }..scenario.duration);
        let periods = scenario.flows.iter().any(|flow| flow.protect).then(|| [period(), period()]);
        Self { periods, own_bits: 0.0, repair_bits: 0.0 }
    }

    pub fn period(&mut self, is_protected: bool) -> Option<&mut Period> {
        Some(&mut self.periods.as_mut()?[usize::from(is_protected)])
    }

    pub fn report(&self, outage_s: Waits) -> Option<report::Protected> {
        let [others, protected] = self.periods.as_ref()?;
        Some(report::Protected {
            raw_loss: protected.raw_loss(),
            excess_ms: protected.excess(),
            outage_s,
            overhead: self.repair_bits / self.own_bits.max(1.0),
            others: report::SomeFlows { raw_loss: others.raw_loss(), excess_ms: others.excess() },
        })
    }
}
