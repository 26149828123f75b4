//! Follows a lossy link until it has made up for its losses.
//!
//! Each packet that arrives earns one credit, and each that is lost costs a fine, so credit grows only while
//! next to nothing is lost. The link is sound again once its padding has earned enough, and so have all its
//! packets together. Padding is sent faster as the credit grows, so a tunnel that stays broken is sent next
//! to nothing. As padding passes, the estimate of the loss falls in steps, and the routes that gain most from
//! the link come back first.

use super::estimate::Estimate;
use super::{FAILURE, VERY_LOSSY};
use crate::link::capacity::BUSY;
use crate::link::sample::{Sample, Tally};
use crate::{Span, Time};

/// What a lossy link must do to count as sound again.
#[derive(Clone, Copy, Debug)]
struct Terms {
    /// The credit that each lost packet costs.
    fine: f64,
    /// The credit that clears the link.
    enough: f64,
}

/// The terms after a loss of under [`FAILURE`]. Credit grows while under 1.4% is lost, so a link that
/// loses just under the tolerated 1% meets them in about 2,000 packets. One that still loses 2% meets them by
/// luck only once in some 300,000.
const AFTER_SLIGHT_LOSS: Terms = Terms { fine: 70.0, enough: 700.0 };
/// The terms after a failure are milder, so that a mended link returns soon. If it
/// still loses over 1%, that is found anew.
const AFTER_FAILURE: Terms = Terms { fine: 60.0, enough: 300.0 };
/// The gap between packets of padding while there is no credit.
const LONGEST_GAP: Span = Span::secs(2);
/// The gap between packets of padding shortens only once the credit of all packets has passed this. Small
/// control packets show most lasting loss, and cost less than padding.
const HEAD_START: f64 = 100.0;
/// Once the padding has shown that its size passes, it is sent at the smallest size, so that more of it fits the
/// budget. That takes at least this much credit.
const SIZE_PROVEN: f64 = 20.0;
/// The loss may depend on the size. So it also takes as many packets as would have included this many losses.
const LOSSES_MISSED: f64 = 9.0;
/// No more than this is asked, or a link that has been mended would take too long to return.
const MOST_PROOF: f64 = 300.0;
/// If a link's loss ends as soon as its traffic has left, that traffic may have caused it, and padding proves
/// nothing. The link then stays lossy for this long, which is a hold, so that no flow swings back.
const AWAY_FOR: Span = Span::secs(60);
/// The traffic has left once it has fallen to this share.
const LEFT: f64 = 0.25;

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    estimate: Estimate,
    /// The credit earned by all packets together.
    credit: f64,
    /// The credit earned by the padding alone.
    padding_credit: f64,
    terms: Terms,
    /// The credit from which the padding is small.
    size_proof: f64,
    /// Until this time, padding that passes earns nothing, because it has wrongly cleared the link before.
    /// That ends early if some padding is lost, which shows that padding does meet the fault.
    disbelieved_until: Time,
    padding_was_lost: bool,
    /// Padding has passed, but is being disbelieved.
    disbelieving: bool,
    /// The packets a second under which the link failed, and until when that load is suspected of being the cause.
    load: Option<(f64, Time)>,
    /// That load was gone in the last sample.
    has_left: bool,
}

/// The packets of data that were sent in a second.
fn data_rate(sample: &Sample) -> f64 {
    sample.data.packets / sample.length.as_secs()
}

impl Recovery {
    pub fn new(seen: Tally, disbelieved_until: Time) -> Self {
        Self {
            estimate: Estimate::new(seen),
            credit: 0.0,
            padding_credit: 0.0,
            terms: if seen.share() >= FAILURE { AFTER_FAILURE } else { AFTER_SLIGHT_LOSS },
            size_proof: (LOSSES_MISSED / seen.share()).clamp(SIZE_PROVEN, MOST_PROOF),
            disbelieved_until,
            padding_was_lost: false,
            disbelieving: false,
            load: None,
            has_left: false,
        }
    }

    /// Notes the sample in which the link was found to have failed. A policer always passes some data.
    pub fn suspect_load(&mut self, now: Time, sample: &Sample) {
        let may_be_policed = data_rate(sample) > BUSY && !sample.data.is_all_lost();
        self.load = may_be_policed.then(|| (data_rate(sample), now + AWAY_FOR));
    }

    pub fn acquit_load(&mut self) {
        self.load = None;
    }

    /// Takes a sample, and returns whether the link is sound again.
    pub fn sample(&mut self, now: Time, sample: &Sample) -> bool {
        let padding = sample.padding;
        self.padding_was_lost |= padding.lost > 0.0;
        let has_left = self.load.is_some_and(|(load, until)| now < until && data_rate(sample) < LEFT * load);
        // The sample in which the traffic leaves may still have its loss. Any later loss is the path's own.
        if std::mem::replace(&mut self.has_left, has_left) && has_left && sample.all.lost > 0.0 {
            self.load = None;
        }
        let misleads = now < self.disbelieved_until && !self.padding_was_lost;
        let Terms { fine, enough } = self.terms;
        if !misleads {
            // Credit is earned while the load is suspected too, so that the link is ready when that ends.
            for (credit, tally) in [(&mut self.credit, sample.all), (&mut self.padding_credit, padding)] {
                *credit = (*credit + tally.packets - tally.lost * fine).clamp(0.0, enough);
            }
        }
        if misleads || has_left && self.load.is_some() {
            self.disbelieving |= padding.packets > 0.0;
            return false;
        }
        self.disbelieving = false;
        // Data is a mix of sizes, of which only some may be lost. So it is used only near a loss of one half,
        // where precision matters.
        self.estimate.add(if self.estimate.is_near_half() { padding + sample.data } else { padding });
        self.credit == enough && self.padding_credit == enough
    }

    pub fn padding_gap(&self) -> Span {
        if self.estimate.is_in_doubt() && !self.disbelieving {
            return Span::ZERO;
        }
        if self.disbelieving && self.padding_credit == self.terms.enough {
            return LONGEST_GAP;
        }
        LONGEST_GAP / (1 + (self.credit - HEAD_START).min(self.padding_credit) as u64).pow(2)
    }

    /// Whether the link failed under a load, and has lost nothing without it.
    pub fn blames_load(&self) -> bool {
        self.load.is_some()
    }

    pub fn has_proven_size(&self) -> bool {
        self.padding_credit >= self.size_proof
    }

    /// The estimated loss. It is capped while padding passes but is disbelieved: such a link may yet be
    /// sound, so it is preferred to one that is surely dark.
    pub fn loss(&self) -> f64 {
        self.estimate.loss().min(if self.disbelieving { VERY_LOSSY } else { 1.0 })
    }

    /// Whether no padding has been lost. Its passing then proves little about the data.
    pub fn padding_always_passed(&self) -> bool {
        !self.padding_was_lost
    }
}
