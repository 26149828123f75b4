//! One direct path that this node measures: when that is due, and when the path gets a tunnel.

use neap_core::{Span, Time};

/// So many measurements in a row must show a gain.
pub const SAMPLES: usize = 3;
/// They are at least this far apart, so that they do not all meet one lucky moment.
const SAMPLE_GAP: Span = Span::secs(3);
/// The overlay's path counts as longer only once it has been so for this long. A failure or a drain that ends sooner opens
/// no tunnel.
pub const LASTING: Span = Span::secs(300);
/// A path that is within this of its best has not become longer.
const NOISE: Span = Span::millis(1);
/// A path waits this long before it gets a tunnel, as the fleet measures most other paths meanwhile.
const LEAST_WAIT: Span = Span::secs(30);
/// A path waits so many times its own delay on top of that. News of a tunnel spreads in two seconds, so it is known before
/// one is opened that is longer by half the usual `least_gain`.
const WAIT_PER_DELAY: u64 = 1500;
/// The wait for the longest paths over land and sea. Any longer one waits no more.
const MOST_WAIT: Span = Span::secs(270);

#[derive(Clone)]
pub struct Candidate {
    /// How much longer it waits than the first of the paths between the same two sites.
    pub turn: Span,
    /// What it waits at the start in place of [`LEAST_WAIT`], if that is less. A small fleet is soon measured.
    pub first_wait: Span,
    /// Half the last round trips, the latest last. A question that got no answer has none.
    samples: Vec<Option<Span>>,
    pub asked: Option<Time>,
    overlay: Option<Overlay>,
    /// How often the map has been searched for that.
    searches: u8,
}

/// The overlay's path to the same node.
#[derive(Clone, Copy)]
struct Overlay {
    /// Its least delay of late, and when that was last seen.
    least: Span,
    seen: Time,
    /// The end of the least wait since it was first seen, or last came to count as longer.
    ripe: Time,
    is_present: bool,
}

impl Candidate {
    pub fn new(turn: Span) -> Self {
        Self { turn, first_wait: LEAST_WAIT, samples: Vec::new(), asked: None, overlay: None, searches: 0 }
    }

    pub fn note_sample(&mut self, delay: Option<Span>) {
        self.samples.drain(..self.samples.len().saturating_sub(SAMPLES - 1));
        self.samples.push(delay);
    }

    /// Takes the delay of the overlay's shortest path, if there is one.
    pub fn note_overlay(&mut self, now: Time, delay: Option<Span>) {
        self.searches = self.searches.saturating_add(1);
        self.overlay = match (self.overlay, delay) {
            (known, None) => known.map(|it| Overlay { is_present: false, ..it }),
            (Some(it), Some(delay)) if delay <= it.least + NOISE => {
                Some(Overlay { least: delay.min(it.least), seen: now, is_present: true, ..it })
            }
            (Some(it), Some(_)) if now - it.seen < LASTING => Some(Overlay { is_present: true, ..it }),
            (known, Some(least)) => {
                let wait = if known.is_none() { self.first_wait.min(LEAST_WAIT) } else { LEAST_WAIT };
                Some(Overlay { least, seen: now, ripe: now + wait, is_present: true })
            }
        };
    }

    /// The delay that a tunnel must beat. A node that the overlay does not reach may be dead or shut out, and is left alone.
    pub fn overlay(&self) -> Option<Span> {
        self.overlay.filter(|it| it.is_present).map(|it| it.least)
    }

    /// Whether it has yet to be measured often enough to be judged.
    pub fn is_new(&self) -> bool {
        self.overlay().is_some() && self.samples.len() < SAMPLES
    }

    /// Whether it is too early to say if it saves anything. A fleet that has just started may not be in the map yet.
    pub fn is_pending(&self) -> bool {
        self.is_new() || self.overlay.is_none() && usize::from(self.searches) < SAMPLES
    }

    /// Whether it may save enough, for all that is known: the overlay has no path to compare, or answers are missing.
    pub fn is_unknown(&self, least_gain: Span) -> bool {
        let may_save = self.samples.iter().flatten().all(|&it| self.saves(it, least_gain));
        !self.is_pending() && (self.overlay().is_none() || may_save && self.samples.contains(&None))
    }

    fn saves(&self, delay: Span, least_gain: Span) -> bool {
        self.overlay().is_some_and(|overlay| delay + least_gain <= overlay)
    }

    /// The path's delay, if each of the last measurements saves enough.
    pub fn proven(&self, least_gain: Span) -> Option<Span> {
        let worst = self.samples.iter().try_fold(Span::ZERO, |worst, it| Some(worst.max((*it)?)))?;
        (self.samples.len() == SAMPLES && self.saves(worst, least_gain)).then_some(worst)
    }

    /// When the path's turn comes, if the last measurement saves enough.
    pub fn due(&self, least_gain: Span) -> Option<Time> {
        let delay = (*self.samples.last()?).filter(|&it| self.saves(it, least_gain))?;
        Some(self.overlay?.ripe + (delay * WAIT_PER_DELAY).min(MOST_WAIT) + self.turn)
    }

    /// Whether more measurements are all that may soon stand between the path and its tunnel.
    pub fn is_pressing(&self, now: Time, least_gain: Span) -> bool {
        self.due(least_gain).is_some_and(|due| due <= now + SAMPLE_GAP * 2 * SAMPLES as u64)
            && self.proven(least_gain).is_none()
    }

    /// Whether it may be measured now, if a path that is known is measured only once in each `round`.
    pub fn may_measure(&self, now: Time, least_gain: Span, round: Span) -> bool {
        let gap = if self.is_new() || self.is_pressing(now, least_gain) { SAMPLE_GAP } else { round };
        self.overlay().is_some() && self.asked.is_none_or(|asked| now - asked >= gap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAIN: Span = Span(2500);

    fn measured(overlay_ms: u64, samples_ms: &[u64]) -> Candidate {
        let mut candidate = Candidate::new(Span::ZERO);
        candidate.note_overlay(Time(0), Some(Span::millis(overlay_ms)));
        samples_ms.iter().for_each(|&ms| candidate.note_sample((ms > 0).then_some(Span::millis(ms))));
        candidate
    }

    #[test]
    fn only_three_good_measurements_in_a_row_prove_a_path() {
        let proven = |samples: &[u64]| measured(30, samples).proven(GAIN).map(|it| it.0 / 1000);
        assert_eq!(
            [proven(&[10, 10]), proven(&[40, 10, 10]), proven(&[10, 0, 10]), proven(&[28; 3])],
            [None; 4]
        );
        assert_eq!(proven(&[40, 10, 27, 10]), Some(27));
    }

    #[test]
    fn an_overlay_path_counts_as_longer_only_after_five_minutes_and_the_wait_then_begins() {
        let (mut candidate, at) = (measured(21, &[20; 3]), |s| Time(0) + Span::secs(s));
        candidate.note_overlay(at(100), Some(Span::millis(21)));
        candidate.note_overlay(at(399), Some(Span::millis(90)));
        assert_eq!(candidate.due(GAIN), None);
        candidate.note_overlay(at(400), Some(Span::millis(90)));
        assert_eq!(candidate.due(GAIN), Some(at(460)));
        candidate.note_overlay(at(410), None);
        assert_eq!(candidate.due(GAIN), None);
    }
}
