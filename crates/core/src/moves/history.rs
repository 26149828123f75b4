//! Measures what each route carries.
//!
//! A quarter of a second gauges a large flow, and is up to date. It misses a flow that sends a packet a second, and
//! thousands of those can fill a tunnel. So the counts of the last few seconds are kept for every route in use.

use std::collections::BTreeMap;

use super::Node;
use super::traffic::Traffic;
use crate::{BUCKETS, NodeId, Rate, Span, Time};

/// Long enough to gauge a flow of any size that matters by itself.
pub(super) const MEASURE: Span = Span::millis(250);
/// Each route is read once in this many steps, one with every hello: two seconds.
const STEPS: usize = 10;
const ROUND: Span = Span::secs(2);
/// A flow under this rate puts only a few full packets in a measurement, or none.
const SPARSE: Rate = 24_000.0;

/// A route's byte counts at one moment.
#[derive(Clone)]
pub(super) struct Reading {
    pub at: Time,
    bytes: [u32; BUCKETS],
}

impl Reading {
    pub fn take(node: &Node<'_>, dest: NodeId) -> Self {
        Self { at: node.now, bytes: node.meter.buckets(dest) }
    }

    fn traffic_since(&self, earlier: &Self) -> Traffic {
        let seconds = (self.at - earlier.at).max(MEASURE).as_secs();
        Traffic(std::array::from_fn(|at| f64::from(self.bytes[at].wrapping_sub(earlier.bytes[at])) / seconds))
    }
}

#[derive(Clone, Default)]
pub(super) struct History {
    /// The last two readings of each route that has ever carried anything, the older first.
    readings: BTreeMap<NodeId, Box<[Reading; 2]>>,
    step: usize,
}

/// Stands in for the readings of a route that had carried nothing.
fn unused(now: Time) -> Reading {
    Reading { at: Time(now.0.saturating_sub(ROUND.0)), bytes: [0; BUCKETS] }
}

impl History {
    pub fn step(&mut self, node: &Node<'_>) {
        self.step = (self.step + 1) % STEPS;
        for dest in node.routes.dests().skip(self.step).step_by(STEPS) {
            let reading = Reading::take(node, dest);
            if reading.bytes != [0; BUCKETS] {
                let kept =
                    self.readings.entry(dest).or_insert_with(|| [unused(node.now), unused(node.now)].into());
                kept[0] = std::mem::replace(&mut kept[1], reading);
            }
        }
    }

    /// The routes that may be carrying something.
    pub fn dests(&self) -> impl Iterator<Item = NodeId> {
        self.readings.keys().copied()
    }

    /// The route's mean rates over the last two to four seconds.
    pub fn lately(&self, node: &Node<'_>, dest: NodeId) -> Traffic {
        let reading = Reading::take(node, dest);
        match self.readings.get(&dest) {
            Some(kept) => reading.traffic_since(&kept[0]),
            None => reading.traffic_since(&unused(node.now)),
        }
    }

    /// The route's rates at present, by a measurement that began with `first`.
    pub fn measured(&self, node: &Node<'_>, dest: NodeId, first: &Reading) -> Traffic {
        blend(&Reading::take(node, dest).traffic_since(first), &self.lately(node, dest))
    }
}

/// The present rates, from a short measurement and the means over a few seconds.
fn blend(short: &Traffic, long: &Traffic) -> Traffic {
    // Sparse flows come and go together when a node upstream moves. Their sum shows that long before each does.
    let sparse = !short.at_least(u64::MAX, SPARSE) & !long.at_least(u64::MAX, SPARSE);
    let trend = (short.sum(sparse) + SPARSE) / (long.sum(sparse) + SPARSE);
    Traffic(std::array::from_fn(|at| match (short.0[at], long.0[at]) {
        (_, long) if sparse >> at & 1 == 1 => long * trend,
        // TCP all but pauses now and then, and must not pass for a light flow that fits anywhere.
        (short, long) if short > 0.0 && long > 1.5 * short => long,
        (short, long) if short > 0.0 && short < 1.2 * long => long.midpoint(short),
        (short, _) => short,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_flows_count_while_most_are_silent_but_not_once_all_have_gone() {
        let long = Traffic([2_000.0; BUCKETS]);
        let one_in_four = Traffic(std::array::from_fn(|at| if at % 4 == 0 { 8_000.0 } else { 0.0 }));
        assert_eq!(blend(&one_in_four, &long).0, long.0);
        assert!(blend(&Traffic([0.0; BUCKETS]), &long).sum(u64::MAX) < long.sum(u64::MAX) / 5.0);
    }
}
