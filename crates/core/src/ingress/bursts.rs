//! Prices the lines that a flow's bursts fill.
//!
//! A burst is over before an owner could shed it, and no owner knows how deep its line's queue is. So a flow may try a
//! far shorter line on which its bursts would have to wait, and the receipts then tell whether they are lost.

use std::collections::BTreeMap;

use super::monitor::StreamLoss;
use crate::link::loss_penalty;
use crate::owner::FILL;
use crate::wire::Hop;
use crate::{Bursts, Flow, FlowId, Metric, Rate, Span};

/// A line that a flow's bursts fill counts as at least this much longer, unless it is known to queue them.
const LEAST_PRICE: Metric = Metric(Bursts::QUEUED_FOR.0 as u32);
/// Bursts that need under this many times the capacity fit into a paced tunnel's queue.
const OUTRUNS: f64 = 1.3;
/// A greater gain than this is no distance, but a fault of the path that was left.
const MOST_GAIN: Metric = Metric(500_000);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Outcome {
    #[default]
    Open,
    Queued,
    Lost,
}

/// What has become of a flow's bursts on a line that they fill.
#[derive(Clone, Copy, Debug, Default)]
struct Trial {
    outcome: Outcome,
    /// What such a line costs the flow, unless they were queued. It outweighs the gain of a move there.
    price: Metric,
}

#[derive(Clone, Debug, Default)]
pub(super) struct BurstPrices(BTreeMap<FlowId, Trial>);

impl BurstPrices {
    /// What a line that the flow's bursts fill adds to a path. So a trial that a repair has ended is not repeated.
    pub fn of(&self, flow: &Flow) -> Metric {
        let price = |it: &Trial| if it.outcome == Outcome::Queued { Metric::ZERO } else { it.price };
        self.0.get(&flow.id).map_or(LEAST_PRICE, price)
    }

    /// Whether the flow's own bursts overflow a line of this capacity again and again.
    pub fn outruns(&self, flow: &Flow, capacity: Rate) -> bool {
        self.0.get(&flow.id).is_some_and(|it| it.outcome == Outcome::Lost) && fills(flow, capacity)
    }

    /// Takes note that the flow moves, for this `gain`, to a path of this capacity.
    pub fn note_move(&mut self, flow: &Flow, capacity: Rate, gain: Metric) {
        if fills(flow, capacity) && self.0.get(&flow.id).is_none_or(|it| it.outcome != Outcome::Lost) {
            self.0
                .insert(flow.id, Trial { outcome: Outcome::Open, price: gain.min(MOST_GAIN) + LEAST_PRICE });
        }
    }

    /// Takes the `loss` on the flow's path, which has this capacity. Bursts that are too long for a deep queue need
    /// lose only once. A loss is not forgotten, since the flow's leaving is what ends it.
    pub fn judge(&mut self, flow: &Flow, capacity: Rate, loss: StreamLoss) {
        let Some(bursts) = flow.bursts.filter(|it| it.recurring > FILL * capacity) else { return };
        let is_evident = loss.is_any && bursts.recurring > OUTRUNS * capacity && bursts.if_deep > capacity;
        let trial = self.0.entry(flow.id).or_default();
        let price = loss_penalty(loss.recurring.unwrap_or(0.0), Span::ZERO).plain();
        trial.price = trial.price.max(price).max(LEAST_PRICE);
        if is_evident || loss.recurring > Some(0.0) {
            trial.outcome = Outcome::Lost;
        } else if loss.recurring.is_some() && trial.outcome == Outcome::Open {
            trial.outcome = Outcome::Queued;
        }
    }

    /// Forgets all but these flows.
    pub fn retain(&mut self, flows: &[Flow]) {
        self.0 = flows.iter().filter_map(|flow| Some((flow.id, *self.0.get(&flow.id)?))).collect();
    }
}

/// Whether a line of this capacity has no room for the flow's highest burst.
fn fills(flow: &Flow, capacity: Rate) -> bool {
    flow.bursts.is_some_and(|it| it.highest > FILL * capacity)
}

/// False if the tunnel is known to be too narrow for that burst.
pub(super) fn holds_bursts(hop: &Hop, flow: &Flow) -> bool {
    !hop.measured || !fills(flow, hop.capacity)
}

/// The flow as a line with a deep queue would see it.
pub(super) fn if_deep(flow: Flow) -> Flow {
    let eased = |it: Bursts| Bursts { highest: it.if_deep, recurring: it.recurring.min(it.if_deep), ..it };
    Flow { bursts: flow.bursts.map(eased), ..flow }
}
