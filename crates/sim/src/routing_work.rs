//! The report's `sim.work`: the routing work of the mean leaf and of the mean relay, second by second.

use neap_core::Counters;
use neap_scenario::{Nanos, SECOND};
use serde_json::Value;

const NAMES: [&str; 4] = ["updates_heard", "route_changes", "tunnels_heard", "tunnels_searched"];
type Counts = [u64; NAMES.len()];

/// The work of one group's nodes.
#[derive(Clone, Default)]
pub struct RoutingWork {
    /// Whether each node is a leaf, and the counts of its process after its last turn.
    nodes: Vec<(bool, Counts)>,
    zero: Option<Nanos>,
    /// The sums of the relays and of the leaves: first for all that came before time 0, and then for each second.
    periods: Vec<[Counts; 2]>,
}

impl RoutingWork {
    pub fn add_node(&mut self) {
        self.nodes.push(Default::default());
    }

    pub fn start_process(&mut self, node: usize, is_leaf: bool) {
        self.nodes[node] = (is_leaf, Counts::default());
    }

    /// The scenario's time 0 has come.
    pub fn begin(&mut self, now: Nanos) {
        self.zero.get_or_insert(now);
    }

    /// Takes a node's counters after a turn.
    pub fn note(&mut self, now: Nanos, node: usize, it: &Counters) {
        let new = [it.updates_heard, it.route_changes, it.tunnels_heard, it.tunnels_searched];
        let (is_leaf, old) = &mut self.nodes[node];
        if new == *old {
            return;
        }
        let period = self.zero.map_or(0, |zero| 1 + (now.saturating_sub(zero) / SECOND) as usize);
        self.periods.resize(self.periods.len().max(period + 1), Default::default());
        for ((sum, new), old) in self.periods[period][usize::from(*is_leaf)].iter_mut().zip(new).zip(old) {
            *sum += new - std::mem::replace(old, new);
        }
    }

    /// It is `None` for a network without leaves.
    pub fn report(groups: &[&Self]) -> Option<Value> {
        let count = |is_leaf| groups.iter().flat_map(|it| &it.nodes).filter(|it| it.0 == is_leaf).count();
        let periods = groups.iter().map(|it| it.periods.len()).max().filter(|_| count(true) > 0)?;
        let kind = |is_leaf: bool| {
            let nodes = count(is_leaf).max(1) as f64;
            let mean = |nth: usize, period: usize| {
                let sums = groups.iter().filter_map(|it| it.periods.get(period));
                let sum: u64 = sums.map(|it| it[usize::from(is_leaf)][nth]).sum();
                (sum as f64 / nodes * 100.0).round() / 100.0
            };
            let series = |nth| Value::from_iter((0..periods).map(|period| mean(nth, period)));
            Value::from_iter(NAMES.into_iter().zip((0..).map(series)))
        };
        Some(Value::from_iter([("leaves", kind(true)), ("relays", kind(false))]))
    }
}
