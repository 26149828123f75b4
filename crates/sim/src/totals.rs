//! The report's `sim` section: sums over all nodes, from their first start.

use std::collections::BTreeMap;

use neap_core::Counters;
use neap_scenario::Nanos;
use serde_json::Value;

use crate::routing_work::RoutingWork;

#[derive(Clone, Default)]
pub struct Totals {
    pub wakes: u64,
    /// What the finders have sent outside the tunnels.
    pub finding_bytes: u64,
    pub work: RoutingWork,
    /// How long the threads of nodes on hosts have had a core, and have waited for one.
    ran: Nanos,
    waited: Nanos,
    /// The final counters of each process.
    processes: Vec<Counters>,
}

impl Totals {
    pub fn add_counters(&mut self, counters: &Counters) {
        self.processes.push(counters.clone());
    }

    pub fn add_slice(&mut self, ran: Nanos, waited: Nanos) {
        (self.ran, self.waited) = (self.ran + ran, self.waited + waited);
    }

    /// Every counter that the core has, by its own name.
    pub fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Value {
        let mut sums = BTreeMap::<String, u64>::new();
        let mut work = Vec::new();
        for totals in all {
            work.push(&totals.work);
            *sums.entry("wakes".into()).or_default() += totals.wakes;
            *sums.entry("finding_bytes".into()).or_default() += totals.finding_bytes;
            for (name, time) in [("cpu_us", totals.ran), ("cpu_wait_us", totals.waited)] {
                *sums.entry(name.into()).or_default() += time / 1000;
            }
            for counters in &totals.processes {
                let Ok(Value::Object(fields)) = serde_json::to_value(counters) else { continue };
                for (name, count) in fields {
                    *sums.entry(name).or_default() += count.as_u64().unwrap_or(0);
                }
            }
        }
        let sums = sums.into_iter().map(|(name, sum)| (name, sum.into()));
        Value::from_iter(sums.chain(RoutingWork::report(&work).map(|work| ("work".into(), work))))
    }
}
