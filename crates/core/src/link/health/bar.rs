//! Keeps traffic off a link whose tests prove nothing, because only traffic meets its fault.
//!
//! There are two such faults. A firewall may drop users' data and pass padding. And a policer loses nothing once
//! the traffic has left. Either way the link is *barred* for a term: it keeps the loss that was found, however well
//! its packets fare. A loss that shows without the traffic lifts the bar, since the tests then do meet the fault.
//! A spell of loss can also end by chance just as its traffic leaves. So the load that has left is offered again at
//! once, as filler, while a policer's bucket would still be empty. If that passes, the bar is lifted too.

use super::levels::VERY_LOSSY;
use crate::link::capacity::BUSY;
use crate::link::sample::Sample;
use crate::{Rate, Span, Time};

/// Loss that comes back this soon after a link was cleared is taken to have come back with the traffic, which
/// may have waited a minute for its hold.
const RELAPSE: Span = Span::secs(90);
/// The term once padding has cleared a link that then lost data again. It doubles with each relapse.
const FIRST_TERM: Span = Span::secs(30);
/// The term stops doubling at 8 minutes.
const MOST_DOUBLINGS: u32 = 4;
/// The term of a link whose loss ended as soon as its traffic had left. It is a hold, so that no flow swings back.
const AWAY_FOR: Span = Span::secs(60);
/// A policer's bucket has filled for no longer than this when the load that has left is offered again.
const REFILLED_FOR: Span = Span::millis(600);
/// The traffic has left once it has fallen to this share.
const LEFT: f64 = 0.25;

#[derive(Clone, Debug, Default)]
pub(crate) struct Bar {
    /// The loss that was last found.
    found: f64,
    /// The end of the term for misleading padding.
    until: Time,
    /// No padding has been lost since that finding.
    padding_passed: bool,
    /// Set if the link was last cleared of loss that its padding never showed. It has the time of that, and
    /// how many times in a row it had happened before.
    misled: Option<(Time, u32)>,
    /// The packets a second under which the link failed, and until when that load is suspected of being the cause.
    load: Option<(f64, Time)>,
    /// The rate that got through of that load, if that was under half. A policer that drops less is found by a trial.
    pub passed: Option<Rate>,
    /// That load in bytes a second.
    offered: Rate,
    /// The link has been offered that load again.
    pub is_tested: bool,
    /// That load was gone in the last sample.
    has_left: bool,
    /// It was gone in the sample before that too.
    is_calm: bool,
    /// The link is barred as of the last sample.
    holds: bool,
}

/// The packets of data that were sent in a second.
fn data_rate(sample: &Sample) -> f64 {
    sample.data.packets / sample.length.as_secs()
}

impl Bar {
    /// Notes that the link has been found to lose this share, which is more than `before`.
    pub fn loss_rose(&mut self, now: Time, found: f64, before: f64) {
        // Traffic whose other ways are last resorts comes back as soon as the loss falls, long before the link is cleared.
        if !self.holds && found.min(self.found) >= VERY_LOSSY && 0.0 < before && before <= self.found / 2.0 {
            self.cleared(now);
        }
        let misled = self.misled.filter(|&(cleared, _)| before > 0.0 || now - cleared <= RELAPSE);
        let term = misled.map_or(Span::ZERO, |(_, times)| FIRST_TERM * (1 << times.min(MOST_DOUBLINGS)));
        *self = Self { found, until: now + term, padding_passed: true, misled, ..Self::default() };
    }

    pub fn cleared(&mut self, now: Time) {
        let before = self.misled.map_or(0, |(_, times)| times + 1);
        self.misled = std::mem::take(&mut self.padding_passed).then_some((now, before));
        (self.until, self.load) = (now, self.load.map(|(load, _)| (load, now)));
    }

    /// Notes the sample in which the link was found to have failed. A policer always passes some data.
    pub fn suspect_load(&mut self, now: Time, sample: &Sample) {
        let may_be_policed = data_rate(sample) > BUSY && !sample.data.is_all_lost();
        self.load = may_be_policed.then(|| (data_rate(sample), now + AWAY_FOR));
        self.offered = sample.offered();
        self.passed = (sample.data.share() > 0.5).then(|| sample.delivered());
    }

    /// Takes the share that a trial has shown to be lost whatever we send. If that is most of the link's loss,
    /// our load is not suspected of it.
    pub fn hear_own_loss(&mut self, share: f64) {
        self.load.take_if(|_| 2.0 * share > self.found);
    }

    /// The load that the link is barred for, and for how long it must pass to show that no policer is in its way.
    pub fn doubted_load(&self) -> Option<(Rate, Span)> {
        self.load
            .filter(|_| self.is_calm)
            .map(|_| (self.offered, Span((REFILLED_FOR.0 as f64 / self.found) as u64)))
    }

    pub fn acquit_load(&mut self) {
        self.load = None;
    }

    pub fn sample(&mut self, now: Time, sample: &Sample) {
        self.padding_passed &= sample.padding.lost == 0.0;
        let has_left = self.load.is_some_and(|(load, until)| now < until && data_rate(sample) < LEFT * load);
        // The sample in which the traffic leaves may still have its loss. Any later loss is the path's own.
        self.is_calm = std::mem::replace(&mut self.has_left, has_left) && has_left;
        if self.is_calm && sample.all.lost > 0.0 {
            self.load = None;
        }
        self.holds = now < self.until && self.padding_passed || has_left && self.load.is_some();
    }

    /// Whether the link's last failure ended as soon as its traffic had left.
    pub fn blames_load(&self) -> bool {
        self.load.is_some()
    }

    /// The loss that traffic would meet if it came back, as far as the bar knows.
    pub fn barred_for(&self) -> f64 {
        if self.holds { self.found } else { 0.0 }
    }

    /// The least loss that the link is held to. It is capped, so that a loss which does show is still found as a step up.
    pub fn loss(&self) -> f64 {
        self.barred_for().min(VERY_LOSSY)
    }
}
