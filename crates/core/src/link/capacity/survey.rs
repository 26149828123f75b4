//! Measures a link because an operator has asked what it carries now.
//!
//! What the link believes may be a hint, or may date from before the line changed. So a *survey* starts from
//! nothing, and sizes its trains as for a link that was never measured. Routing keeps its own beliefs meanwhile.

use super::Capacity;
use super::bottleneck::Bottleneck;
use super::estimate::ALIKE;
use super::schedule::Schedule;
use super::usage::Shown;
use crate::wire::Reach;
use crate::{Rate, Span, Time};

/// After this, what has been shown so far is the answer.
const LONGEST: Span = Span::secs(5);
/// The link is asked for at most so many times what it has shown, or for [`LEAST_ASKED`]. Its trains then
/// never flood a slow line.
const STEP: f64 = 2.0;
const LEAST_ASKED: Rate = 125e3;
/// The line's rate is known once so many trains in a row have agreed that it is exact.
const EXACT_TRAINS: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Survey {
    /// It has no limit, and only the line that has been shown since the survey began.
    pub bottleneck: Bottleneck,
    pub schedule: Schedule,
    enough: Rate,
    until: Time,
    exact_trains: u8,
}

impl Survey {
    fn is_over(&self, now: Time) -> bool {
        self.bottleneck.line.rate >= self.enough || self.exact_trains >= EXACT_TRAINS || now >= self.until
    }

    pub fn hear_train(&mut self, reach: Reach) {
        self.bottleneck.line.reported(reach);
        self.schedule.reported(&self.bottleneck, reach.most);
        self.exact_trains = if self.bottleneck.line.exact { self.exact_trains.saturating_add(1) } else { 0 };
    }
}

impl Capacity {
    /// Begins a survey, which ends early if the rate that is `enough` has been shown to pass.
    pub fn begin_survey(&mut self, now: Time, enough: Rate) {
        let (bottleneck, schedule) = Default::default();
        self.survey = Some(Survey { bottleneck, schedule, enough, until: now + LONGEST, exact_trains: 0 });
    }

    /// Asks for the survey's next step. The link's own schedule is asked too, since it runs the ramps.
    pub(super) fn tick_survey(&mut self, now: Time) {
        if let Some(survey) = self.survey.as_mut().filter(|it| !it.is_over(now)) {
            let rate = survey.enough.min(STEP * survey.bottleneck.line.rate).max(LEAST_ASKED);
            survey.schedule.ask(now, rate);
            self.measure(now, if self.keeps_limit() { rate.min(self.bottleneck.room()) } else { rate });
        }
    }

    /// Whether a survey is under way beside a limit that traffic has met and that a train could refute. Its trains
    /// must not do so, since on an idle link they pass a shaper with the help of its full bucket.
    pub(super) fn keeps_limit(&self) -> bool {
        let bottleneck = &self.bottleneck;
        let is_met = bottleneck.limit.is_some() && bottleneck.beside_hint().is_none();
        self.survey.is_some() && is_met && bottleneck.is_line_bound()
    }

    /// The survey, if it wants a train now.
    pub(super) fn due_survey(&self, now: Time) -> Option<&Survey> {
        let is_due = |it: &&Survey| it.schedule.is_due(now, &it.bottleneck, self.busy_load());
        self.survey.as_ref().filter(|it| !it.is_over(now) && !self.is_congested(now)).filter(is_due)
    }

    /// Ends the survey and gives its result, unless it is still under way. One that was lost with its epoch
    /// has shown nothing.
    pub fn finish_survey(&mut self, now: Time) -> Option<Shown> {
        let Some(survey) = self.survey else { return Some(Shown::default()) };
        let (line, usage) = (survey.bottleneck.line, self.usage(now));
        let has_met_limit = usage.measured && usage.beside_hint.is_none();
        // Traffic that fills the link measures it all the time, and leaves no room for trains.
        let is_full = has_met_limit
            && !self.bottleneck.is_on_trial()
            && (self.is_holding_back() || self.bottleneck.is_being_met(now));
        if !is_full && !survey.is_over(now) {
            return None;
        }
        self.survey = None;
        if is_full {
            return Some(Shown { rate: usage.capacity, exact: true });
        }
        if line.exact {
            self.bottleneck.limit.take_if(|limit| limit.rate > ALIKE * line.rate);
        }
        // Trains pass a policer and a slow host, so they cannot show that a limit which traffic has met is gone.
        let limit = self.limit().filter(|_| has_met_limit).into_iter().chain(self.host_limit(now));
        Some(match limit.reduce(Rate::min).filter(|&limit| ALIKE * limit < line.rate) {
            Some(rate) => Shown { rate, exact: false },
            None => Shown { rate: line.rate, exact: line.exact },
        })
    }
}
