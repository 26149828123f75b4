//! Finds the moment from which a series has been losing more than it may: a generalised likelihood ratio test.
//!
//! For each possible start, `n` packets since then with a share `p` lost weigh `n · KL(p ‖ allowed)` against chance.
//! No test that does not know `p` beforehand needs fewer packets (Lorden's bound). Real loss also comes in bursts,
//! which prove nothing about the next second, so the worst few samples are left out of each sum.

use std::collections::VecDeque;

use crate::link::sample::Tally;
use crate::{Span, Time};

/// The natural logarithm of the odds against chance: 3 packets at total loss, 24 at 20%, 2,600 at 2%.
pub(super) const SURE: f64 = 10.0;
/// An outage of 0.4 s touches this many samples. It is also the time in which the loss may be claimed as our load's.
const BURST: usize = 3;
/// About a minute.
const MOST_SAMPLES: usize = 300;
/// The packets before the start that are remembered, to tell a change from loss that was always there.
const HISTORY: f64 = 400.0;
/// The loss may have begun this many expected losses before it showed. Longer runs of luck are rare.
const LUCK: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Finding {
    pub seen: Tally,
    /// The earliest that the loss is likely to have begun, if the series was surely better until then.
    pub changed_at: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Onset {
    /// The samples since the series last made up for its losses, with their beginnings. On a sound link, none.
    samples: VecDeque<(Time, Tally)>,
    total: Tally,
    /// What came before those, and the last two samples of it.
    history: Tally,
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

    /// The number of the first lossy sample, and the sum of those after it. It is only partly lossy itself.
    fn likeliest_start(&self, allowed: f64) -> Option<(usize, Tally)> {
        // Two samples of which nothing arrived, though the hello between them did, are no burst.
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

    /// The share lost so far, without the worst sample.
    pub fn suspected_share(&self) -> f64 {
        let worst = self.samples.iter().map(|it| it.1).max_by(|a, b| a.lost.total_cmp(&b.lost));
        (self.total - worst.unwrap_or_default()).share()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of the sample that brings a finding, and the finding.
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
