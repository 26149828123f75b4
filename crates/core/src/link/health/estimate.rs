//! Estimates the share that a series of packets loses, and decides what to announce of it.
//!
//! The estimate is the mean since the loss last changed in a step. The square root of a mean of `n` independent
//! draws has a standard error of `1 / 2√n` whatever the loss, so all comparisons are made between roots.
//!
//! - What is announced is the loss that is *sure*: the mean less two errors. So two tunnels differ in cost only
//!   by what chance cannot explain.
//! - From a quarter up it is the mean itself. Where every path is bad, the promise of Repair needs traffic on one
//!   that loses under half.
//! - On the way down it is the most that the loss may be, until that is slight and enough packets have passed. So the cost
//!   falls in steps, and the routes that gain most from the link come back first.

use super::bursts::MEMORY;
use super::evidence::{Evidence, SURE};
use super::levels::{DARK, FAILURE, TOLERATED, VERY_LOSSY};
use crate::Span;
use crate::link::sample::Tally;

/// The mean covers no more draws than include this many losses. At a loss of one half its error is then 0.02.
const LOSSES_KEPT: f64 = 250.0;
/// The figure that starts an estimate counts as at most this many losses. It was picked for being high, so
/// later packets should soon outweigh it.
const FIRST_LOSSES: f64 = 8.0;
/// A lossy link is sound again no sooner than this many packets after its last step.
const PROOF: f64 = 300.0;
/// Once this many of those have passed, their size has, and padding may be small. More of it then fits the budget.
const SIZE_PROVEN: f64 = 20.0;
/// The least change of the announced loss's root. Every change is news to the whole network.
const LEAST_CHANGE: f64 = 0.015;

#[derive(Clone, Debug, Default)]
pub(super) struct Estimate {
    pub mean: Evidence,
    /// The latest packets, for as long as they have lost at most half of the announced loss.
    pub better: Evidence,
    /// The packets since the last sample that lost any.
    unharmed: Evidence,
    /// The loss that `better` is compared with: the mean or the announced loss before them, whichever was higher.
    before: f64,
    /// The loss has stepped down, and fewer than [`PROOF`] packets have been sent since.
    pub is_falling: bool,
    /// The last step was down. The bursts before it say little about those since.
    pub has_stepped_down: bool,
    /// The announced loss.
    pub loss: f64,
}

/// What to announce of a heavy loss. It crosses [`DARK`] from the `announced` side only if that is sure, or the vector
/// would leave for a hole and come back. Flows that pass the hole take it by a detour meanwhile.
fn heavy(mean: Evidence, announced: f64, burst: Span) -> f64 {
    match () {
        () if mean.weight(DARK, burst) > 0.4 * SURE => mean.share(),
        () if announced < DARK => mean.share().min(DARK - TOLERATED),
        () => mean.share().max(DARK),
    }
}

impl Estimate {
    /// An estimate that starts from a rough figure.
    pub fn of(loss: f64) -> Self {
        let mean = Evidence::new(Tally { packets: FIRST_LOSSES / loss, lost: FIRST_LOSSES }, Span(u64::MAX));
        Self { mean, loss: heavy(mean, 0.0, Span::ZERO), before: loss, ..Self::default() }
    }

    /// Starts again from packets that have surely lost more than those before them. After a failure there is no time
    /// to be sure how much, so their own share is announced.
    pub fn step_up(&mut self, seen: Evidence, is_failure: bool, burst: Span) {
        *self = Self::of(seen.share());
        if !is_failure && seen.share() < VERY_LOSSY {
            (self.mean, self.loss) = (seen, 0.0);
            self.revise(burst);
        }
    }

    /// Takes the packets of a sample of this `length`.
    pub fn add(&mut self, it: Evidence, length: Span, burst: Span) {
        let sum = self.mean.scaled((-length.as_secs() / MEMORY).exp()).pool(it, burst);
        let better = self.better.pool(it, burst);
        self.mean = sum.scaled(LOSSES_KEPT / sum.draws(burst).lost.max(LOSSES_KEPT));
        let is_better =
            self.loss > 0.0 && better.share() < self.before.midpoint(TOLERATED.min(self.before / 2.0));
        self.better = better;
        self.unharmed = if it.tally.lost > 0.0 { Evidence::default() } else { self.unharmed.pool(it, burst) };
        if !is_better {
            (self.better, self.before) = (Evidence::default(), self.loss.max(self.mean.share()));
        }
        if self.improvement(burst) >= SURE {
            (self.mean, self.is_falling, self.before) = (std::mem::take(&mut self.better), true, 0.0);
            self.has_stepped_down = true;
            self.loss = self.loss.min(self.at_most(burst));
        }
        self.is_falling &= self.mean.tally.packets < PROOF && self.loss > TOLERATED;
    }

    /// Takes back packets whose loss has turned out to be of our own making.
    pub fn retract(&mut self, it: Evidence) {
        let rest = self.mean - it;
        self.mean =
            if (0.0..rest.tally.packets).contains(&rest.tally.lost) { rest } else { Evidence::default() };
    }

    /// The root of the mean, and its standard error.
    fn root(&self, burst: Span) -> (f64, f64) {
        (self.mean.share().sqrt(), 0.5 / self.mean.draws(burst).packets.max(1.0).sqrt())
    }

    /// The most that the loss may be.
    fn at_most(&self, burst: Span) -> f64 {
        let (root, error) = self.root(if self.has_stepped_down { burst / 4 } else { burst });
        let Tally { packets, lost } = self.mean.tally;
        (root + 2.0 * error).powi(2).max(if packets < PROOF {
            (lost + PROOF * TOLERATED) / packets
        } else {
            0.0
        })
    }

    /// Changes the announced loss, if the mean has left it by more than chance explains.
    pub fn revise(&mut self, burst: Span) {
        let ((root, error), packets) = (self.root(burst), self.mean.tally.packets);
        let (announced, is_lossy, band) = (self.loss.sqrt(), self.loss > TOLERATED, error.max(LEAST_CHANGE));
        let sure = (root - 2.0 * error).max(0.0).powi(2);
        let at_most = self.at_most(burst);
        // The mean may owe its loss to a spell that is over, as the packets since then show.
        let is_over = self.unharmed.weight(self.mean.share(), burst) > SURE / 3.0;
        // A link becomes lossy only with a margin, so that one near the line does not keep crossing it.
        let most = if sure.sqrt() - band / 2.0 > TOLERATED.sqrt() && (is_lossy || !is_over) {
            1.0
        } else {
            TOLERATED
        };
        let has_fallen = is_lossy && sure <= TOLERATED || announced > at_most.sqrt() + LEAST_CHANGE;
        self.loss = match () {
            () if is_lossy && self.mean.share() >= VERY_LOSSY => {
                let loss = heavy(self.mean, self.loss, burst);
                if (loss.sqrt() - announced).abs() > band { loss } else { self.loss }
            }
            () if sure.sqrt() > announced + band.max(root / 8.0) => sure.min(most),
            () if has_fallen && packets >= PROOF && at_most < FAILURE => sure,
            () if at_most < self.loss * if self.is_falling { 0.5 } else { 0.8 } => at_most,
            () => self.loss,
        };
    }

    /// The weight of the evidence that the loss has fallen.
    fn improvement(&self, burst: Span) -> f64 {
        self.better.weight(self.before.clamp(f64::MIN_POSITIVE, 0.9), burst / 4)
    }

    /// The announced loss, less what chance may have added to it beside another series, which meets the same bursts.
    pub fn floor(&self) -> f64 {
        let margin = if self.mean.share() >= VERY_LOSSY { 2.0 * self.root(Span::ZERO).1 } else { 0.0 };
        (self.loss.sqrt() - margin).max(0.0).powi(2)
    }

    /// Whether so many packets have passed since a step down that their size is not what was lost.
    pub fn has_proven_size(&self) -> bool {
        self.is_falling && self.mean.tally.packets >= SIZE_PROVEN && self.mean.share() < FAILURE
    }

    /// Whether more packets are needed to show on which side of one half a heavy loss lies.
    fn is_rough(&self, burst: Span) -> bool {
        self.loss >= VERY_LOSSY
            && self.mean.weight(0.5, burst) < SURE
            && self.mean.tally.lost < 0.9 * LOSSES_KEPT
    }

    /// Whether more packets may soon change the announced loss.
    pub fn is_in_doubt(&self, burst: Span) -> bool {
        self.loss > TOLERATED
            && (self.is_rough(burst) || self.is_falling || self.improvement(burst) >= SURE / 3.0)
    }
}
