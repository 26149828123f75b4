//! Measures a link because an operator has asked what it carries now.
//!
//! What the link believes may be a hint, or may date from before the line changed. So a *survey* starts from
//! nothing, and sizes its trains as for a link that was never measured. Routing keeps its own beliefs meanwhile.

use super::bottleneck::Bottleneck;
use super::schedule::Schedule;
use crate::wire::Reach;
use crate::{Rate, Span, Time};

/// After this, what has been shown so far is the answer.
const LONGEST: Span = Span::secs(5);
/// The link is asked for at most so many times what it has shown, or for [`LEAST_ASKED`]. Its trains then
/// never flood a slow line.
pub(super) const STEP: f64 = 2.0;
pub(super) const LEAST_ASKED: Rate = 125e3;
/// The line's rate is known once so many trains in a row have agreed that it is exact.
const EXACT_TRAINS: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Survey {
    /// It has no limit, and only the line that has been shown since the survey began.
    pub bottleneck: Bottleneck,
    pub schedule: Schedule,
    pub(super) enough: Rate,
    until: Time,
    exact_trains: u8,
}

impl Survey {
    pub fn new(now: Time, enough: Rate) -> Self {
        let (bottleneck, schedule) = Default::default();
        Self { bottleneck, schedule, enough, until: now + LONGEST, exact_trains: 0 }
    }

    pub(super) fn is_over(&self, now: Time) -> bool {
        self.bottleneck.line.rate >= self.enough || self.exact_trains >= EXACT_TRAINS || now >= self.until
    }

    pub fn hear_train(&mut self, reach: Reach) {
        self.bottleneck.line.reported(reach);
        self.schedule.reported(&self.bottleneck, reach.most);
        self.exact_trains = if self.bottleneck.line.exact { self.exact_trains.saturating_add(1) } else { 0 };
    }
}
