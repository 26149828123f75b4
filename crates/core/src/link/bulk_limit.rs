//! Holds this node's bulk flows to what its host has processor time for.
//!
//! TCP takes all of a CPU quota, and every other flow then waits out the rest of each period. Our own load causes
//! those stalls, so they must not raise a cost: the traffic would leave, the stalls would end, and it would come
//! back. The host is treated as a full tunnel instead. Its bulk is paced until the stalls end, and admission may
//! move it to where it gets more. Other traffic is not held back.
//!
//! If the stalls go on with far less bulk, something else causes them. The limit then ends.
//! Such stalls may also end by themselves while bulk is being cut. So when they first end, bulk gets its whole rate
//! back, and the limit stays only if that brings them back too.

use super::capacity::UNHINDERED;
use crate::{Rate, Span, Time};

/// Each second of stalls leaves bulk this share of its rate.
const CUT: f64 = 0.7;
/// Cuts are in vain if so many in a row have not halved the wait that the stalls cause.
const TELLING_CUTS: u8 = 2;
/// They are also in vain once they leave less than this share of the most that bulk has had.
const LEAST: f64 = 0.15;
/// While bulk presses on the limit and nothing stalls, each second raises it by this much more than the last.
const RISE: f64 = 0.03;
/// Bulk is cleared of causing the stalls once it has had its rate back for so many seconds without any.
const CLEARED_AFTER: u8 = 3;
/// A limit is forgotten this long after the last stall.
const KEPT_FOR: Span = Span::secs(600);

/// What is known of whether bulk causes the stalls.
#[derive(Clone, Copy, Debug)]
enum Blame {
    Suspected,
    /// They ended under the limit `calm`, which has been lifted. Bulk has since exceeded it for so many `seconds`.
    OnTest {
        calm: Rate,
        seconds: u8,
    },
    Shown,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BulkLimit {
    pub rate: Rate,
    peak: Rate,
    rise: f64,
    cut_at: Time,
    /// The number of cuts in a row, and the mean wait before the first of them.
    cuts: u8,
    first_wait: Span,
    blame: Blame,
}

impl BulkLimit {
    pub fn new(now: Time, bulk: Rate) -> Self {
        Self {
            rate: bulk,
            peak: bulk,
            rise: 0.0,
            cut_at: now,
            cuts: 0,
            first_wait: Span::ZERO,
            blame: Blame::Suspected,
        }
    }

    /// Takes a second in which the host carried this much `bulk`, and stalls caused this mean `wait`. Returns false if
    /// holding bulk back is in vain.
    pub fn cut(&mut self, now: Time, bulk: Rate, wait: Span) -> bool {
        if let Blame::OnTest { calm, .. } = self.blame {
            (self.rate, self.cut_at, self.blame) = (calm, now, Blame::Shown);
            return true;
        }
        let first_wait = if self.cuts == 0 { wait } else { self.first_wait };
        let has_helped = self.cuts < TELLING_CUTS || wait * 2 < first_wait;
        // Bulk that had paused for part of the second says little of what the host can take.
        let rate = CUT * bulk.clamp(CUT * self.rate, self.rate);
        *self = Self {
            rate,
            peak: self.peak.max(bulk),
            rise: 0.0,
            cut_at: now,
            cuts: self.cuts + 1,
            first_wait,
            ..*self
        };
        has_helped && rate >= LEAST * self.peak
    }

    /// Takes a second without stalls.
    pub fn relax(&mut self, bulk: Rate) {
        self.cuts = 0;
        match &mut self.blame {
            Blame::Suspected => {
                (self.blame, self.rate) = (Blame::OnTest { calm: self.rate, seconds: 0 }, UNHINDERED)
            }
            Blame::OnTest { calm, seconds } => *seconds += u8::from(bulk > *calm),
            Blame::Shown => {
                self.rise = if bulk > CUT * self.rate { self.rise + RISE } else { 0.0 };
                self.rate *= 1.0 + self.rise;
            }
        }
    }

    pub fn has_lapsed(&self, now: Time) -> bool {
        now - self.cut_at > KEPT_FOR || matches!(self.blame, Blame::OnTest { seconds: CLEARED_AFTER.., .. })
    }
}
