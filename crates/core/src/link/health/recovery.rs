//! Follows a lossy link until it has made up for its losses.
//!
//! Each packet that arrives earns a credit, and each that is lost costs a fine, so credit grows only while
//! next to nothing is lost. The link is sound once both its padding and all its packets together have earned enough.
//! Padding speeds up with the credit, so a tunnel that stays broken is sent next to nothing. As padding passes, the
//! estimate of the loss falls in steps, and the routes that gain most from the link come back first.

use super::estimate::Estimate;
use super::{FAILURE, VERY_LOSSY};
use crate::link::sample::{Sample, Tally};
use crate::{Span, Time};

/// The fine, and the credit that is enough. A link that loses 2% earns this by luck once in 500,000 packets.
const AFTER_SLIGHT_LOSS: (f64, f64) = (150.0, 500.0);
/// After a failure the link need only be rid of that, or one that always loses just under 1% would never return.
/// If it still loses over 1%, that is found anew.
const AFTER_FAILURE: (f64, f64) = (60.0, 300.0);
/// The gap between packets of padding while there is no credit.
const LONGEST_GAP: Span = Span::secs(2);
/// Small control packets must be this far ahead before it shortens, as they show most lasting loss more cheaply.
const HEAD_START: f64 = 100.0;
/// A size passes or it does not, so after this much credit small padding will do, of which more can be sent.
const SIZE_PROVEN: f64 = 20.0;

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    estimate: Estimate,
    /// Of all packets, and of the padding.
    credit: [f64; 2],
    terms: (f64, f64),
    /// Padding that passes earns nothing before this, unless some is lost, which shows that it does meet the fault.
    disbelieved_until: Time,
    witnessed: bool,
    /// Some has passed meanwhile.
    disbelieving: bool,
}

impl Recovery {
    pub fn new(seen: Tally, disbelieved_until: Time) -> Self {
        Self {
            estimate: Estimate::new(seen),
            credit: [0.0; 2],
            terms: if seen.share() >= FAILURE { AFTER_FAILURE } else { AFTER_SLIGHT_LOSS },
            disbelieved_until,
            witnessed: false,
            disbelieving: false,
        }
    }

    /// Says whether the link is sound again.
    pub fn sample(&mut self, now: Time, sample: &Sample) -> bool {
        let witness = sample.padding;
        self.witnessed |= witness.lost > 0.0;
        if now < self.disbelieved_until && !self.witnessed {
            self.disbelieving |= witness.packets > 0.0;
            return false;
        }
        self.disbelieving = false;
        // Data is a mix of sizes, so it only sharpens an estimate, where that matters.
        self.estimate.add(if self.estimate.is_near_half() { witness + sample.data } else { witness });
        let (fine, enough) = self.terms;
        for (credit, tally) in self.credit.iter_mut().zip([sample.all, witness]) {
            *credit = (*credit + tally.packets - tally.lost * fine).clamp(0.0, enough);
        }
        self.credit == [enough; 2]
    }

    pub fn padding_gap(&self) -> Span {
        if self.estimate.is_in_doubt() && !self.disbelieving {
            return Span::ZERO;
        }
        LONGEST_GAP / (1 + (self.credit[0] - HEAD_START).min(self.credit[1]) as u64).pow(2)
    }

    pub fn has_proven_size(&self) -> bool {
        self.credit[1] >= SIZE_PROVEN
    }

    /// A link whose padding passes may yet be sound, so it is preferred to one that is surely dark.
    pub fn loss(&self) -> f64 {
        self.estimate.loss().min(if self.disbelieving { VERY_LOSSY } else { 1.0 })
    }

    /// Whether the loss never showed in the padding, which then proves little.
    pub fn was_unwitnessed(&self) -> bool {
        !self.witnessed
    }
}
