//! Finds the moment from which a series of packets has been losing more than is allowed, by a generalised
//! likelihood ratio test.
//!
//! For each possible start, the packets since then are [`Evidence`] against chance. No test that does not know the
//! new loss beforehand needs fewer of them (Lorden's bound). A single outage proves nothing about the next second,
//! and may be the tunnel's first burst, so the worst few samples in a row are left out of each sum.

use std::collections::VecDeque;

use super::evidence::{Evidence, SURE};
use crate::{Span, Time};

/// This many samples in a row are left out, since an outage of 0.4 s touches that many. The delay also
/// gives the capacity's trial time to show whether our own load causes the loss.
const OUTAGE: usize = 3;
/// The most samples that are kept, which is about a minute of them.
const MOST_SAMPLES: usize = 300;
/// How many draws from before the loss are remembered, to tell new loss from loss that was always there.
const HISTORY: f64 = 400.0;
/// Loss may have begun before the first packet was lost, by the time in which this many losses were to be
/// expected. Longer runs of luck are rare.
const LUCK: f64 = 3.0;

/// A finding that a series loses more than is allowed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Proof {
    /// The packets since the loss began.
    pub seen: Evidence,
    /// The earliest that the loss is likely to have begun, if the series was surely better until then.
    pub changed_at: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Onset {
    /// The samples since the series' loss was last within what is allowed, each with the time at which it
    /// began. A sound link has none.
    samples: VecDeque<(Time, Evidence)>,
    /// The sum of `samples`.
    total: Evidence,
    /// The packets before `samples`, scaled down to [`HISTORY`].
    history: Evidence,
    /// The last two samples before `samples`, the later one last.
    last_sound: [(Time, Evidence); 2],
}

impl Onset {
    /// Takes the sample that began at `since`, on a link whose bursts have this mean length.
    pub fn sample(&mut self, since: Time, it: Evidence, allowed: f64, burst: Span) -> Option<Proof> {
        if it.tally.packets == 0.0 {
            return None;
        }
        self.total = self.total + it;
        if self.total.share() <= allowed {
            let history = self.history + self.total;
            self.history = history.scaled(HISTORY / history.draws(burst).packets.max(HISTORY));
            self.last_sound = [self.last_sound[1], (since, it)];
            self.forget_suspicion();
            return None;
        }
        if self.samples.len() == MOST_SAMPLES {
            let oldest = self.samples.pop_front()?.1;
            (self.total, self.history) = (self.total - oldest, self.history + oldest);
        }
        self.samples.push_back((since, it));
        let (start, seen) = (it.tally.lost > 0.0).then(|| self.likeliest_start(allowed, burst))??;
        Some(Proof { seen, changed_at: self.changed_at(start, seen, burst) })
    }

    /// Finds the sample in which the loss most likely began, if the evidence is sure. Returns its index, and
    /// the sum of the later samples. The first is left out of that sum because only part of it is lossy.
    fn likeliest_start(&self, allowed: f64, burst: Span) -> Option<(usize, Evidence)> {
        // If two samples in a row lost everything although the hello between them arrived, that is no burst.
        let black = self.samples.iter().rev().take_while(|(_, it)| it.tally.is_all_lost()).count() >= 2;
        let (mut later, mut worst, mut best) = (Evidence::default(), Evidence::default(), (SURE, None));
        for (index, &(_, it)) in self.samples.iter().enumerate().rev() {
            let outage = self.samples.range(index + 1..).take(if black { 0 } else { OUTAGE - 1 });
            let outage = outage.fold(it, |sum, &(_, it)| sum + it);
            worst = if outage.draws(burst).lost > worst.draws(burst).lost { outage } else { worst };
            let lasting = later + it - worst;
            if lasting.share() > allowed && lasting.weight(allowed, burst) >= best.0 {
                best = (lasting.weight(allowed, burst), Some((index, later)));
            }
            later = later + it;
        }
        best.1
    }

    fn changed_at(&self, start: usize, seen: Evidence, burst: Span) -> Option<Time> {
        let before = self.samples.range(..start).fold(self.history, |sum, &(_, it)| sum + it);
        let [(earlier, it), (last, _)] = self.last_sound;
        let luck = Span(((last - earlier).0 as f64 * LUCK / seen.share() / it.tally.packets.max(1.0)) as u64);
        let began = if start == 0 { last } else { self.samples[start - 1].0 };
        // The lengths of bursts vary, so a few long ones in a row are far likelier than their mean suggests.
        let steady = (before.draws(burst * 2) + seen.draws(burst * 2)).share();
        let weight = before.weight(steady, burst * 2) + seen.weight(steady, burst * 2);
        (before.share() < seen.share() / 4.0 && weight >= SURE)
            .then_some(Time(began.0.saturating_sub(luck.0)))
    }

    /// The earliest that the series is likely to have begun to lose over half, if it has and was surely better
    /// until then.
    pub fn went_dark_at(&self, burst: Span) -> Option<Time> {
        (self.total.share() > 0.5).then(|| self.changed_at(0, self.total, burst))?
    }

    /// Ends the suspicion, and returns the packets that it rested on.
    pub fn forget_suspicion(&mut self) -> Evidence {
        self.samples = VecDeque::new();
        std::mem::take(&mut self.total)
    }

    /// When the last sample began that showed the series to be sound.
    pub fn sound_at(&self) -> Time {
        self.last_sound[1].0
    }

    /// When the first sample began of those that lose more than is allowed, if the latest are such.
    pub fn suspect_since(&self) -> Option<Time> {
        self.samples.front().map(|&(since, _)| since)
    }

    pub fn is_suspect(&self) -> bool {
        !self.samples.is_empty()
    }

    /// Whether chance is already a poor explanation, so that it is worth many more packets to be sure.
    pub fn is_likely(&self, allowed: f64, burst: Span) -> bool {
        self.total.draws(burst).lost >= OUTAGE as f64 && self.total.weight(allowed, burst) >= SURE / 5.0
    }

    /// The share that has been lost while the series was suspect, leaving out the worst sample.
    pub fn suspected_share(&self) -> f64 {
        let worst = self.samples.iter().map(|&(_, it)| it.tally).max_by(|a, b| a.lost.total_cmp(&b.lost));
        (self.total.tally - worst.unwrap_or_default()).share()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::sample::Tally;

    /// Feeds samples of `packets` with these losses. Returns the index of the first that brings a finding,
    /// and the finding.
    fn first(packets: f64, lost: impl IntoIterator<Item = u32>) -> Option<(u64, Proof)> {
        let mut onset = Onset::default();
        let mut sample = |at, lost: u32| {
            onset.sample(
                Time(at * 1000),
                Evidence::new(Tally { packets, lost: lost.into() }, Span(u64::MAX)),
                0.01,
                Span::ZERO,
            )
        };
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
