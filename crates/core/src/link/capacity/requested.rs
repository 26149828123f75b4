//! Runs the measurements that an operator asks for: a [`Survey`], or a [`Rehearsal`].

use super::Capacity;
use super::estimate::ALIKE;
use super::rehearsal::{Rehearsal, Rehearsed};
use super::survey::{LEAST_ASKED, STEP, Survey};
use super::usage::Shown;
use crate::{Rate, Time};

impl Capacity {
    /// Begins a survey, which ends early if the rate that is `enough` has been shown to pass.
    pub fn begin_survey(&mut self, now: Time, enough: Rate) {
        self.survey = Some(Survey::new(now, enough));
    }

    /// Asks for the survey's next step. The link's own schedule is asked too, since it runs the ramps.
    pub(super) fn tick_survey(&mut self, now: Time) {
        if let Some(survey) = self.survey.as_mut().filter(|it| !it.is_over(now)) {
            let rate = survey.enough.min(STEP * survey.bottleneck.line.rate).max(LEAST_ASKED);
            survey.schedule.ask(now, rate);
            // A ramp against a limit takes longer than a survey, and no train leaves meanwhile.
            let is_capped = self.bottleneck.limit().is_some();
            self.measure(now, if is_capped { rate.min(self.bottleneck.room()) } else { rate });
        }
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
            self.bottleneck.bound_by(line.rate);
        }
        // Trains pass a policer and a slow host, so they cannot show that a limit which traffic has met is gone.
        let limit = self.limit().filter(|_| has_met_limit).into_iter().chain(self.host_limit(now));
        Some(match limit.reduce(Rate::min).filter(|&limit| ALIKE * limit < line.rate) {
            Some(rate) => Shown { rate, exact: false },
            None => Shown { rate: line.rate, exact: line.exact },
        })
    }

    /// Begins to bring the load on the link, or on its shared uplink, up to this rate.
    pub fn begin_rehearsal(&mut self, now: Time, load: Rate) {
        self.rehearsal = Some(Rehearsal::new(now, load));
    }

    /// The load that is being rehearsed, if one is.
    pub(super) fn rehearsed_load(&self, now: Time) -> Option<Rate> {
        self.rehearsal.filter(|it| !it.is_over(now)).map(|it| it.load)
    }

    /// Ends the rehearsal and gives its result, unless it is still under way. One that was lost with its epoch has
    /// shown nothing.
    pub fn finish_rehearsal(&mut self, now: Time) -> Option<Rehearsed> {
        let is_over = self.rehearsed_load(now).is_none();
        is_over.then(|| self.rehearsal.take().map(|it| it.shown).unwrap_or_default())
    }
}
