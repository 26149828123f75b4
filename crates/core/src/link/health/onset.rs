//! Finds the moment from which a series of packets has been losing more than is allowed, by a generalised
//! likelihood ratio test.
//!
//! For each possible start, the `n` packets since then, of which a share `p` was lost, are evidence of weight
//! `n · KL(p ‖ allowed)` against chance. KL is the Kullback-Leibler divergence. No test that does not know
//! `p` beforehand needs fewer packets (Lorden's bound). Real loss also comes in bursts, which prove nothing
//! about the next second, so the worst few samples are left out of each sum.

use std::collections::VecDeque;

use crate::link::sample::Tally;
use crate::{Span, Time};

/// The weight of evidence that counts as sure, as the natural logarithm of the odds against chance. Against
/// an allowed 1%, it takes 3 packets at total loss, 24 at 20%, and 2,600 at 2%.
pub(super) const SURE: f64 = 10.0;
/// This many of the worst samples are left out, since an outage of 0.4 s touches that many. The delay also
/// gives the capacity's trial time to show whether our own load causes the loss.
pub(super) const BURST: usize = 3;
/// The most samples that are kept, which is about a minute of them.
const MOST_SAMPLES: usize = 300;
/// How many packets from before the loss are remembered, to tell new loss from loss that was always there.
const HISTORY: f64 = 400.0;
/// Loss may have begun before the first packet was lost, by the time in which this many losses were to be
/// expected. Longer runs of luck are rare.
const LUCK: f64 = 3.0;

/// A finding that a series loses more than is allowed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Finding {
    /// The packets since the loss began.
    pub seen: Tally,
    /// The earliest that the loss is likely to have begun, if the series was surely better until then.
    pub changed_at: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Onset {
    /// The samples since the series' loss was last within what is allowed, each with the time at which it
    /// began. A sound link has none.
    samples: VecDeque<(Time, Tally)>,
    /// The sum of `samples`.
    total: Tally,
    /// The packets before `samples`, scaled down to [`HISTORY`].
    history: Tally,
    /// The last two samples before `samples`, the later one last.
    last_sound: [(Time, Tally); 2],
}

/// The natural logarithm of how much better the tally's own share explains it than `expected` does.
pub(super) fn weight(tally: Tally, expected: f64) -> f64 {
    let part = |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
    tally.packets * (part(tally.share(), expected) + part(1.0 - tally.share(), 1.0 - expected))
}

impl Onset {
    /// Takes the sample that began at `since`.
    pub fn sample(&mut self, since: Time, tally: Tally, allowed: f64) -> Option<Finding> {
        if tally.packets == 0.0 {
            return None;
        }
        self.total = self.total + tally;
        if self.total.share() <= allowed {
            let history = self.history + self.total;
            self.history = history.scaled(HISTORY / history.packets.max(HISTORY));
            self.last_sound = [self.last_sound[1], (since, tally)];
            self.forget_suspicion();
            return None;
        }
        if self.samples.len() == MOST_SAMPLES {
            self.total = self.total - self.samples.pop_front()?.1;
        }
        self.samples.push_back((since, tally));
        let (start, seen) = (tally.lost > 0.0).then(|| self.likeliest_start(allowed))??;
        Some(Finding { seen, changed_at: self.changed_at(start, seen) })
    }

    /// Finds the sample in which the loss most likely began, if the evidence is sure. Returns its index, and
    /// the sum of the later samples. The first is left out of that sum because only part of it is lossy.
    fn likeliest_start(&self, allowed: f64) -> Option<(usize, Tally)> {
        // If two samples in a row lost everything although the hello between them arrived, that is no burst.
        let black = self.samples.iter().rev().take_while(|(_, tally)| tally.is_all_lost()).count() >= 2;
        let mut worst = [Tally::default(); BURST];
        let worst = &mut worst[..if black { 1 } else { BURST }];
        let (mut later, mut best) = (Tally::default(), (SURE, None));
        for (index, &(_, tally)) in self.samples.iter().enumerate().rev() {
            let mut mildest = tally;
            for slot in worst.iter_mut() {
                if mildest.lost > slot.lost {
                    std::mem::swap(&mut mildest, slot);
                }
            }
            let lasting = worst.iter().fold(later + tally, |rest, &burst| rest - burst);
            if lasting.share() > allowed && weight(lasting, allowed) >= best.0 {
                best = (weight(lasting, allowed), Some((index, later)));
            }
            later = later + tally;
        }
        best.1
    }

    fn changed_at(&self, start: usize, seen: Tally) -> Option<Time> {
        let before = self.samples.range(..start).fold(self.history, |sum, &(_, tally)| sum + tally);
        let [(earlier, tally), (last, _)] = self.last_sound;
        let luck = Span(((last - earlier).0 as f64 * LUCK / seen.share() / tally.packets.max(1.0)) as u64);
        let began = if start == 0 { last } else { self.samples[start - 1].0 };
        let steady = (before + seen).share();
        (before.share() < seen.share() / 4.0 && weight(before, steady) + weight(seen, steady) >= SURE)
            .then_some(Time(began.0.saturating_sub(luck.0)))
    }

    /// The earliest that the series is likely to have begun to lose over half, if it has and was surely better
    /// until then.
    pub fn went_dark_at(&self) -> Option<Time> {
        (self.total.share() > 0.5).then(|| self.changed_at(0, self.total))?
    }

    pub fn forget_suspicion(&mut self) {
        (self.samples, self.total) = Default::default();
    }

    /// When the last sample began that showed the series to be sound.
    pub fn sound_at(&self) -> Time {
        self.last_sound[1].0
    }

    pub fn is_suspect(&self) -> bool {
        !self.samples.is_empty()
    }

    /// Whether chance is already a poor explanation, so that it is worth many more packets to be sure.
    pub fn is_likely(&self, allowed: f64) -> bool {
        self.total.lost >= BURST as f64 && weight(self.total, allowed) >= SURE / 5.0
    }

    /// The share that has been lost while the series was suspect, leaving out the worst sample.
    pub fn suspected_share(&self) -> f64 {
        let worst = self.samples.iter().map(|&(_, tally)| tally).max_by(|a, b| a.lost.total_cmp(&b.lost));
        (self.total - worst.unwrap_or_default()).share()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds samples of `packets` with these losses. Returns the index of the first that brings a finding,
    /// and the finding.
    fn first(packets: f64, lost: impl IntoIterator<Item = u32>) -> Option<(u64, Finding)> {
        let mut onset = Onset::default();
        let mut sample =
            |at, lost: u32| onset.sample(Time(at * 1000), Tally { packets, lost: lost.into() }, 0.01);
        (0..).zip(lost).find_map(|(at, lost)| Some((at, sample(at, lost)?)))
    }

    #[test]
    fn lasting_loss_is_found_in_four_samples_with_its_start_and_its_share() {
        let (at, finding) = first(250.0, [0, 1, 0, 30, 50, 50, 50, 50]).unwrap();
        assert_eq!((at, finding.changed_at, finding.seen.share()), (6, Some(Time(1940)), 0.2));
    }

    #[test]
    fn loss_that_few_packets_came_before_may_always_have_been_there() {
        let changed = |clean| first(5.0, vec![0; clean].into_iter().chain([1; 99])).unwrap().1.changed_at;
        assert_eq!((changed(4), changed(40)), (None, Some(Time(36_000))));
    }

    #[test]
    fn total_loss_is_found_in_two() {
        assert_eq!(first(250.0, [0, 250, 250, 250]).unwrap().0, 2);
    }

    #[test]
    fn a_burst_is_no_finding_even_on_a_link_that_always_loses_a_little() {
        assert!(first(1000.0, [5, 400, 1000, 400].into_iter().chain([8; 1000])).is_none());
    }

    #[test]
    fn a_long_doubtful_spell_does_not_slow_a_finding() {
        assert_eq!(first(1000.0, [11].into_iter().chain([10; 200]).chain([60; 9])).unwrap().0, 204);
    }

    #[test]
    fn slight_loss_takes_little_more_than_the_bound() {
        assert_eq!(first(100.0, [2; 100]).unwrap().0, 28);
    }
}
