//! Follows the first part's clock, whatever this machine's own reads and however fast it runs.
//!
//! A part keeps asking the first for the time. Of each second's questions the quickest way out and the quickest
//! way back are kept, and taken to be equally long. A line through the best recent seconds gives the offset and
//! its drift. What remains wrong lengthens one direction of a tunnel and shortens the other. It is in no round
//! trip, and in no measured delay, because a packet is due by the same clock that later times it.

use std::collections::VecDeque;

use neap_scenario::{MILLISECOND, Nanos, SECOND};

const SECONDS_KEPT: usize = 30;
/// The clock jumps to what this many first answers show, and from then on only slews.
const SETTLING_ANSWERS: u32 = 10;
/// Twice the rate at which two clocks that NTP still accepts can part.
const FASTEST_SLEW: f64 = 2e-3;
const LONGEST_SLEW: Nanos = 20 * MILLISECOND;

/// The offset lies between `least` and `most`, or did at about `at` on the machine's own clock.
#[derive(Clone, Copy)]
struct Bounds {
    at: Nanos,
    least: i64,
    most: i64,
}

impl Bounds {
    fn middle(&self) -> f64 {
        self.least.midpoint(self.most) as f64
    }
}

#[derive(Default)]
pub struct Follower {
    seconds: VecDeque<Bounds>,
    answers: u32,
    offset: f64,
    steered_at: Nanos,
    /// How much faster the first part's clock runs, as a share.
    pub drift: f64,
}

impl Follower {
    pub fn is_settled(&self) -> bool {
        self.answers >= SETTLING_ANSWERS
    }

    /// Takes an answer: the first part's clock read `time` between `asked` and `now` on the machine's own.
    /// Returns what to add to the machine's clock.
    pub fn answered(&mut self, asked: Nanos, time: Nanos, now: Nanos) -> i64 {
        let (least, most) = (time as i64 - now as i64, time as i64 - asked as i64);
        let at = now / SECOND * SECOND + SECOND / 2;
        match self.seconds.back_mut().filter(|second| second.at == at) {
            Some(second) => (second.least, second.most) = (second.least.max(least), second.most.min(most)),
            None => self.seconds.push_back(Bounds { at, least, most }),
        }
        if self.seconds.len() > SECONDS_KEPT {
            self.seconds.pop_front();
        }
        let goal = self.estimate(now);
        let slew = FASTEST_SLEW * (now - self.steered_at).min(LONGEST_SLEW) as f64;
        self.offset =
            if self.is_settled() { goal.clamp(self.offset - slew, self.offset + slew) } else { goal };
        (self.answers, self.steered_at) = (self.answers.saturating_add(1), now);
        self.offset as i64
    }

    /// The most by which the last whole second's answers allow the clock to be wrong.
    pub fn doubt(&self, now: Nanos) -> Option<Nanos> {
        let second = self.seconds.iter().nth_back(1)?;
        let then = (self.offset - self.drift * now.saturating_sub(second.at) as f64) as i64;
        Some(then.abs_diff(second.least).max(then.abs_diff(second.most)))
    }

    fn estimate(&mut self, now: Nanos) -> f64 {
        let mut best: Vec<Bounds> = self.seconds.iter().copied().collect();
        best.sort_by_key(|second| second.most - second.least);
        best.truncate(best.len().div_ceil(2));
        let mean = |of: &dyn Fn(&Bounds) -> f64| best.iter().map(of).sum::<f64>() / best.len() as f64;
        let (at, offset) = (mean(&|second| second.at as f64), mean(&Bounds::middle));
        if best.len() > 1 {
            let together = mean(&|second| (second.at as f64 - at) * (second.middle() - offset));
            let drift = together / mean(&|second| (second.at as f64 - at).powi(2));
            self.drift = drift.clamp(-FASTEST_SLEW, FASTEST_SLEW);
        }
        offset + self.drift * (now as f64 - at)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_clock_that_is_hours_off_and_drifts_is_followed_through_one_sided_queues() {
        for drift in [-400e-6, 0.0, 400e-6] {
            let first = |own: Nanos| (7e12 + own as f64 * (1.0 + drift)) as Nanos;
            let (mut follower, mut rng) = (Follower::default(), ChaCha8Rng::seed_from_u64(1));
            for asked in (0..120 * SECOND).step_by(20 * MILLISECOND as usize) {
                // For ten seconds, every answer waits in a queue.
                let queue = if (60..70).contains(&(asked / SECOND)) { 8 * MILLISECOND } else { 0 };
                let out = 300_000 + rng.random_range(0..MILLISECOND);
                let now = asked + out + 300_000 + queue + rng.random_range(0..3 * MILLISECOND);
                let offset = follower.answered(asked, first(asked + out), now);
                let error = now.saturating_add_signed(offset).abs_diff(first(now));
                if asked > 20 * SECOND {
                    assert!(error < 150_000, "{error} ns wrong at {asked} with a drift of {drift}");
                }
            }
            assert!((follower.drift - drift).abs() < 10e-6);
        }
    }
}
