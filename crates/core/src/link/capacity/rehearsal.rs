//! A *rehearsal* loads a link as a planned drain would, with filler, and for some seconds.
//!
//! A shaper or a policer lets a train through on the tokens that it has saved up, and shows its rate only once they are
//! spent. The rehearsal ends as soon as the link falls behind, so its own traffic suffers for well under a second.

use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// A link passes once it has carried the load for this long.
pub const REHEARSED_FOR: Span = Span::secs(3);
/// After this, what has been shown so far is the answer.
const LONGEST: Span = Span::secs(5);
/// Samples are joined to at least this length, so that jitter hardly changes their rates.
const WINDOW: Span = Span::millis(200);
/// A link keeps up if it delivers this share of what it is sent.
const KEEPS_UP: f64 = 0.96;
/// A window counts as passed only if this share of the load could really be sent.
const SENT: f64 = 0.9;
/// A link fails once it is behind by this long a time's worth of the load. The first window of falling behind does not
/// count, as it may be a stall, and as the last tokens raise its rate.
const BEHIND: Span = Span::millis(40);

/// What a rehearsal has shown.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rehearsed {
    /// For how long the link carried the load. It is under [`REHEARSED_FOR`] if the node could not send enough filler.
    pub carried_for: Span,
    /// The rate that the link delivered, if it fell behind.
    pub limit: Option<Rate>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Rehearsal {
    pub(super) load: Rate,
    pub(super) until: Time,
    window: Option<Sample>,
    /// The link fell behind in the last window.
    is_behind: bool,
    /// The sum of the windows since then.
    shortfall: Option<Sample>,
    pub(super) shown: Rehearsed,
}

impl Rehearsal {
    pub fn new(now: Time, load: Rate) -> Self {
        let (window, is_behind, shortfall, shown) = Default::default();
        Self { load, until: now + LONGEST, window, is_behind, shortfall, shown }
    }

    pub(super) fn is_over(&self, now: Time) -> bool {
        let has_passed = self.shown.carried_for >= REHEARSED_FOR;
        now >= self.until || has_passed || self.shown.limit.is_some()
    }

    pub fn stop(&mut self) {
        self.until = Time(0);
    }

    pub fn observe(&mut self, now: Time, sample: Sample) {
        let window = sample.add_to(&mut self.window);
        if window.length < WINDOW || self.is_over(now) {
            return;
        }
        self.window = None;
        let falls_behind = window.delivered() < KEEPS_UP * window.offered();
        let was_behind = std::mem::replace(&mut self.is_behind, falls_behind);
        if !falls_behind {
            self.shortfall = None;
            if window.offered() >= SENT * self.load {
                self.shown.carried_for = self.shown.carried_for + window.length;
            }
        } else if was_behind {
            let all = window.add_to(&mut self.shortfall);
            let behind = (1.0 - all.delivered() / all.offered()) * all.length.as_secs();
            self.shown.limit = (behind >= BEHIND.as_secs()).then(|| all.delivered());
        }
    }
}
