//! The one record of a link that fails again and again.
//!
//! A single fault says nothing of the next minute, so a link is trusted again as soon as it works. A fault that
//! follows another within minutes is a *relapse*, and earns a *term* in which the link is avoided. A fault during the
//! term starts it again, and each one after it doubles it. How strongly the link is avoided depends on the harm that
//! it does:
//!
//! | the link | is | so traffic takes |
//! |---|---|---|
//! | has had three faults of any kind | *priced* for the term | any way round that is nearly as short |
//! | has gone dark twice in half a minute | *shunned*, until it has worked for some seconds | any way round |
//! | has twice lost data while its tests passed | *barred* for the term | the way that it took during that loss |
//!
//! A shun is short, because the way round may be long, and the promise of Locality holds again once the link works.

use super::liveness::HELLO_INTERVAL;
use super::sample::{Sample, USUAL_LENGTH};
use crate::{Span, Time};

/// A fault is a relapse if it comes within this time of the last return, or of the end of the term.
const RELAPSE_WITHIN: Span = Span::secs(300);
/// The term for the first relapse.
const FIRST_TERM: Span = Span::secs(30);
/// The term stops doubling at 8 minutes.
const MOST_DOUBLINGS: u32 = 4;
/// The first shun. It ends inside the settling window, so routes return to the link without spending their holds.
const BRIEF_SHUN: Span = Span::millis(6500);
/// Later shuns outlast the link's spells of working by half, and by more after a dozen outages, up to this length.
pub(crate) const LONGEST_SHUN: Span = Span::secs(20);
/// A link that has been down is shunned until a packet of padding has passed, but for no longer than this.
const PROBATION: Span = Span::secs(3);
/// A link may be dark for one part in this many of its time, and only pay for its loss.
const DARK_PART: u64 = 8;
/// A link that has been dark for this much longer than that is shunned. One burst of loss counts for at most half of
/// it.
const TOO_DARK: Span = Span::millis(1500);
/// A stall counts as a fault only if the last one came less than this many times its length ago. Rarer stalls hold up
/// under one packet in a hundred.
const STALLS_APART: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    /// A stall, or a spell of moderate loss.
    Lapse,
    /// Little or nothing got through.
    Outage,
    /// This share of the data was lost, on a link whose last such loss its tests did not meet.
    Unseen(f64),
}

/// How far a link's past counts against it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Trust {
    #[default]
    Full,
    Priced,
    Shunned,
    /// The link is taken to lose this share, however well its tests fare.
    Barred(f64),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Relapses {
    /// The number of faults in a row. Those during a term or a shun are not counted.
    count: u32,
    was_outage: bool,
    /// The loss that the link is barred for during its term. Only a test that meets it lifts the bar sooner.
    barred: Option<f64>,
    /// The number of outages in a row that have each come soon after the last.
    outages: u64,
    /// When the link came back from its last fault. It is `None` while the link is down.
    returned: Option<Time>,
    /// The lengths of the term and the shun that the last fault has earned, from that return on.
    term: Span,
    shun: Span,
    probation_until: Time,
    /// For how long the link has lately been dark beyond its [`DARK_PART`].
    dark: Span,
    /// When the last stall ended, and until when another would count as a fault.
    stalled: Option<(Time, Time)>,
    /// When the next sample is due. No shun runs on past this time, as the link may be dark just now.
    sample_due: Time,
}

impl Relapses {
    /// Notes that a fault has begun, unless the last one still goes on.
    pub fn fail(&mut self, now: Time, fault: Fault) {
        let is_avoided = self.avoided_for(now) > Span::ZERO;
        let Some(life) = self.returned.take().map(|returned| now - returned) else { return };
        let trusted_for = life - self.term.max(self.shun);
        self.count = if trusted_for > RELAPSE_WITHIN { 1 } else { self.count + u32::from(!is_avoided) };
        let is_soon = self.was_outage && life - self.shun < FIRST_TERM;
        self.outages = if is_soon && fault == Fault::Outage { self.outages + 1 } else { 0 };
        self.shun = match self.outages {
            0 => Span::ZERO,
            1 => BRIEF_SHUN,
            outages => (life * outages.max(12) / 8).min(LONGEST_SHUN).max(self.shun),
        };
        let term = FIRST_TERM * (1 << self.count.saturating_sub(2).min(MOST_DOUBLINGS));
        self.barred =
            if let Fault::Unseen(loss) = fault { Some(loss) } else { self.barred.filter(|_| is_avoided) };
        self.term = match self.barred {
            Some(_) => term,
            // The term outlasts the time between the faults, so it does not run out while they go on.
            _ if self.count > 2 => term.max(life.min(RELAPSE_WITHIN) * 2),
            _ => Span::ZERO,
        };
        self.was_outage = fault == Fault::Outage;
    }

    pub fn recover(&mut self, now: Time) {
        if self.returned.is_none() {
            (self.returned, self.sample_due) = (Some(now), Time::NEVER);
        }
    }

    /// Notes a fault that `began` then, and has no clear end. One that began before the last return has been counted.
    pub fn note(&mut self, began: Time, now: Time, fault: Fault) -> bool {
        // A lapse does not end a shun.
        let is_news = self.returned.is_some_and(|returned| began >= returned)
            && (fault != Fault::Lapse || self.shunned_for(now) == Span::ZERO);
        if is_news {
            self.fail(began, fault);
            self.recover(now);
        }
        is_news
    }

    /// Notes that the link has just been silent for so long, and has then gone on as before.
    pub fn stalled(&mut self, now: Time, length: Span) {
        if self.stalled.replace((now, now + length * STALLS_APART)).is_some_and(|(_, until)| now < until) {
            self.note(now, now, Fault::Lapse);
        }
    }

    /// Whether the link has just stalled, or is avoided for its stalls. It must then be watched for more, even if its
    /// traffic has left. Otherwise that would come back to find them, and stay for its hold.
    pub fn awaits_stalls(&self, now: Time) -> bool {
        self.stalled.is_some_and(|(at, until)| {
            now < until || Some(at) == self.returned && self.trust(now) == Trust::Priced
        })
    }

    pub fn begin_probation(&mut self, now: Time) {
        self.probation_until = now + PROBATION;
    }

    /// Takes a sample. `is_own_loss` says that any loss in it is the path's own.
    ///
    /// A tunnel with long bursts of loss is seldom suspended, and gives too few draws for its loss to be sure soon. So
    /// the time that it is dark counts here too.
    pub fn observe(&mut self, now: Time, sample: &Sample, is_own_loss: bool) {
        if sample.padding.packets > sample.padding.lost {
            self.probation_until = Time(0);
        }
        if sample.padding.lost > 0.0 && self.barred.take().is_some() {
            // The tests do meet the fault, so they will show its end.
            self.term = Span::ZERO;
        }
        let gap = (sample.length / sample.all.packets.max(1.0) as u64).min(HELLO_INTERVAL);
        let burst = gap * sample.all.lost as u64;
        self.dark = self.dark - sample.length / DARK_PART;
        if is_own_loss && burst >= USUAL_LENGTH {
            self.dark =
                (self.dark + burst.min(TOO_DARK / 2) + sample.length.min(burst) / DARK_PART).min(TOO_DARK);
            let is_grave = self.dark == TOO_DARK || self.shunned_for(sample.began) > Span::ZERO;
            if is_grave && self.note(sample.began, now, Fault::Outage) {
                self.shun = self.shun.max(BRIEF_SHUN);
            }
        }
        let is_shunned = self.returned.is_some_and(|returned| now < returned + self.shun);
        self.sample_due = if is_shunned { now + HELLO_INTERVAL * 2 } else { Time::NEVER };
    }

    pub fn shunned_for(&self, now: Time) -> Span {
        self.returned.map_or(Span::ZERO, |returned| returned + self.shun - now.min(self.sample_due))
    }

    /// What is left of the term or the shun.
    pub fn avoided_for(&self, now: Time) -> Span {
        self.returned.map_or(Span::ZERO, |returned| returned + self.term - now).max(self.shunned_for(now))
    }

    pub fn trust(&self, now: Time) -> Trust {
        match (self.barred, self.avoided_for(now) > Span::ZERO) {
            (Some(loss), true) => Trust::Barred(loss),
            _ if self.shunned_for(now) > Span::ZERO || now < self.probation_until => Trust::Shunned,
            (_, true) => Trust::Priced,
            (_, false) => Trust::Full,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds for which a link is avoided after each of so many faults. Each comes 10 s after that has ended.
    fn terms(fault: Fault, count: usize) -> (Vec<u64>, Relapses, Time) {
        let (mut relapses, mut now) = (Relapses::default(), Time(0));
        relapses.recover(now);
        let term = |_| {
            now += relapses.avoided_for(now) + Span::secs(10);
            relapses.note(now, now, fault);
            relapses.avoided_for(now).as_secs() as u64
        };
        ((0..count).map(term).collect(), relapses, now)
    }

    #[test]
    fn tests_that_mislead_are_believed_later_each_time() {
        assert_eq!(terms(Fault::Unseen(1.0), 7).0, [30, 30, 60, 120, 240, 480, 480]);
    }

    #[test]
    fn a_bar_outlasts_an_outage_and_ends_as_soon_as_a_test_meets_the_fault() {
        let (_, mut relapses, now) = terms(Fault::Unseen(1.0), 3);
        relapses.note(now, now, Fault::Outage);
        assert_eq!(relapses.trust(now), Trust::Barred(1.0));
        let padding = crate::link::sample::Tally { packets: 1.0, lost: 1.0 };
        relapses.observe(now, &Sample { padding, ..Sample::example(now.0 / 1000, 1.0, 0.0, [0; 2]) }, true);
        assert_eq!(relapses.trust(now), Trust::Full);
    }

    #[test]
    fn lapses_cost_a_price_from_the_third_on_and_are_forgiven_in_time() {
        let (terms, mut relapses, now) = terms(Fault::Lapse, 3);
        assert_eq!((terms, relapses.trust(now)), (vec![0, 0, 60], Trust::Priced));
        let later = now + Span::secs(61) + RELAPSE_WITHIN;
        relapses.note(later, later, Fault::Lapse);
        assert_eq!(relapses.trust(later), Trust::Full);
    }
}
