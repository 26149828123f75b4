//! Follows a lossy link until it has made up for its losses.
//!
//! Each packet that arrives earns a credit, and each that is lost costs [`FINE`], so credit grows only while well
//! under 1% is lost. The link is sound once both its padding and all its packets together have earned enough.
//! Padding speeds up with the credit, so a tunnel that stays broken is sent next to nothing. As padding passes, the
//! estimate of the loss falls in steps, and the routes that gain most from the link come back first.

use super::onset::{SURE, weight};
use super::sample::{Sample, Tally};
use super::{FAILURE, TOLERATED, VERY_LOSSY};
use crate::{Span, Time};

const FINE: f64 = 150.0;
/// A link that loses 2% earns the first by luck once in 13,000 packets, and the second once in 500,000.
/// That matters only where the loss was slight to begin with.
const ENOUGH_AFTER_FAILURE: f64 = 300.0;
const ENOUGH_AFTER_SLIGHT_LOSS: f64 = 500.0;
/// The gap between packets of padding while there is no credit.
const LONGEST_GAP: Span = Span::secs(2);
/// Small control packets must be this far ahead before it shortens, as they show most lasting loss more cheaply.
const HEAD_START: f64 = 100.0;
/// The estimate rests on the packets since so many were lost, which makes its error a fifth.
const LOSSES_KEPT: f64 = 32.0;
/// The most that the announced loss may differ from the estimate.
const WIDEST_BAND: f64 = 0.2;

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    estimate: Tally,
    /// The latest padding, for as long as it has lost under half of what a very lossy link should.
    better: Tally,
    /// Follows the estimate outside a dead band.
    loss: f64,
    /// Of all packets, and of the padding.
    credit: [f64; 2],
    enough: f64,
    /// Padding that passes earns nothing before this, unless some is lost, which shows that it does meet the fault.
    disbelieved_until: Time,
    witnessed: bool,
}

impl Recovery {
    pub fn new(seen: Tally, disbelieved_until: Time) -> Self {
        let mut recovery = Self {
            estimate: Tally::default(),
            better: Tally::default(),
            loss: 0.0,
            credit: [0.0; 2],
            enough: if seen.share() >= FAILURE { ENOUGH_AFTER_FAILURE } else { ENOUGH_AFTER_SLIGHT_LOSS },
            disbelieved_until,
            witnessed: false,
        };
        recovery.estimate(seen);
        recovery
    }

    fn estimate(&mut self, tally: Tally) {
        let sum = self.estimate + tally;
        self.estimate = sum.scaled(LOSSES_KEPT / sum.lost.max(LOSSES_KEPT));
        let share = self.estimate.share().max(TOLERATED);
        if !(self.loss / 2.0..self.loss * 2.0).contains(&share) || (share - self.loss).abs() > WIDEST_BAND {
            self.loss = share;
        }
    }

    /// Says whether the link is sound again.
    pub fn sample(&mut self, now: Time, sample: &Sample) -> bool {
        // Where padding is not counted, control packets are all there is to go by.
        let witness = sample.padding.unwrap_or(sample.all - sample.data);
        self.witnessed |= witness.lost > 0.0;
        if now < self.disbelieved_until && !self.witnessed {
            return false;
        }
        self.estimate(witness);
        self.look_for_improvement(witness);
        for (credit, tally) in self.credit.iter_mut().zip([sample.all, witness]) {
            *credit = (*credit + tally.packets - tally.lost * FINE).clamp(0.0, self.enough);
        }
        self.credit == [self.enough; 2]
    }

    /// A link that has been mended in part may be the only way left, so its last resort must end soon.
    fn look_for_improvement(&mut self, witness: Tally) {
        self.better = self.better + witness;
        if self.loss < VERY_LOSSY || self.better.share() > self.loss / 2.0 {
            self.better = Tally::default();
        } else if self.surprise() >= SURE {
            let cautious = std::mem::take(&mut self.better) + Tally { packets: 1.0, lost: 1.0 };
            let share = cautious.share().max(VERY_LOSSY / 2.0);
            self.estimate = Tally { packets: 1.0 / share, lost: 1.0 }.scaled(LOSSES_KEPT / 4.0);
            self.loss = share;
        }
    }

    fn surprise(&self) -> f64 {
        weight(self.better, self.loss.min(0.9))
    }

    pub fn padding_gap(&self) -> Span {
        if self.surprise() >= SURE / 5.0 {
            return Span::ZERO;
        }
        LONGEST_GAP / (1 + (self.credit[0] - HEAD_START).min(self.credit[1]) as u64).pow(2)
    }

    pub fn loss(&self) -> f64 {
        self.loss
    }

    /// Whether the loss never showed in the padding, which then proves little.
    pub fn was_unwitnessed(&self) -> bool {
        !self.witnessed
    }
}
