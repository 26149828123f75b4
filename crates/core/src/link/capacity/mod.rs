//! What a link's capacity is believed to be, and the one rule for doubting it: a capacity is the most that the far
//! end can be made to receive.
//!
//! A queue alone is only a hint, since a stalled host, a longer path and other people's traffic all look the same.
//! It calls a train, and is believed if the train arrives no faster than our traffic did. Loss or a long queue is
//! proof enough to act on at once, and the train follows. Whenever the far end receives clearly more than the
//! capacity, from traffic or from two trains in a row, the capacity gives way.

mod usage;

pub use usage::{UplinkId, Usage};

use super::pace::HELD;
use crate::wire::Reach;
use crate::{Rate, Span, Time};

/// Rates closer than this may be two measurements of one thing.
const ALIKE: f64 = 1.12;
/// Trains overrule a capacity only by a gain that their error cannot explain: a smaller one if they were even.
const EXACT_GAIN: f64 = 1.04;
const CLEAR_GAIN: f64 = 1.2;
/// How long a train speaks for the link.
const FRESH: Span = Span::secs(2);
/// The rest between trains. It doubles while they settle nothing, until there is a quiet spell.
const FIRST_REST: Span = Span::secs(1);
const LONGEST_REST: Span = Span::secs(8);
/// How often a limit that holds traffic back is tested.
const EVERY: Span = Span::secs(28);
/// A policer lets a burst through at line rate. A link whose trains mislead is tested less and less often.
const MOST_DOUBLINGS: u32 = 6;

/// What is known of a link's size. It outlives epochs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    pub capacity: Option<Rate>,
    /// For a link that never filled, the capacity of others that did.
    pub assumed: Option<Rate>,
    /// Whether `assumed` was measured by a train, and when the link may be sounded again.
    pub sounded: bool,
    pub next_sounding: Time,
    /// The limit waits for a train. What taught it may have been the failure that ended an epoch.
    pub untested: bool,
    /// The most that the link has carried without distress.
    pub proven: Rate,
}

impl Size {
    /// Takes a capacity from the configuration or the state file, or none, in place of what was learned.
    pub fn with_head_start(self, capacity: Option<Rate>) -> Self {
        let capacity = capacity.filter(|rate| rate.is_normal() && *rate > 0.0);
        Self { capacity, proven: self.proven.min(capacity.unwrap_or(Rate::INFINITY)), ..self }
    }

    /// What grants are measured against.
    pub fn limit(&self) -> Option<Rate> {
        self.capacity.or(self.assumed)
    }

    /// The link was full, and passed this much.
    pub fn filled(&mut self, passed: Rate) {
        self.capacity = Some(match self.capacity {
            Some(known) if (passed / known - 1.0).abs() < 0.1 => known + (passed - known) / 3.0,
            _ => passed.max(1.0),
        });
        self.proven = self.proven.min(passed);
    }

    /// The link carried this much with ease.
    pub fn carried(&mut self, rate: Rate) {
        self.assumed = self.assumed.filter(|&assumed| rate < 1.02 * assumed);
        self.capacity = self.capacity.filter(|&known| rate < ALIKE * known).map(|known| known.max(rate));
    }

    /// A train found the size of a link that never filled, or at least a lower bound.
    pub fn sounded(&mut self, reach: Reach) {
        self.sounded = reach.most > self.proven && is_exact(reach);
        self.assumed = if self.sounded {
            Some(reach.least.max(self.proven))
        } else {
            self.assumed
                .map(|it| it.max(reach.least))
                .or(Some(reach.least).filter(|&least| least > 2.0 * self.proven))
        };
    }
}

fn is_exact(reach: Reach) -> bool {
    reach.most < CLEAR_GAIN * reach.least
}

/// A sign that the link is full, with the rate that it passes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Sign {
    Hint(Rate),
    Proof(Rate),
}

/// Decides when a train is needed, and what its report means.
#[derive(Clone, Debug, Default)]
pub(crate) struct Doubt {
    /// The rate of a hint that waits for a train.
    hint: Option<Rate>,
    /// When the last train left and for what rate, and the rest after it.
    asked: (Time, Rate),
    rest: Span,
    /// The most that the last train allows the capacity to be, and until when.
    ceiling: (Rate, Time),
    /// The last train showed a clear gain.
    promising: Option<Rate>,
    /// The capacity that trains last overruled, and how often that has proved a mistake.
    overruled: Option<Rate>,
    doublings: u32,
    /// When a limit that holds traffic back is next tested.
    next: Option<Time>,
}

impl Doubt {
    /// Gives the rate at which the link is believed to be full, if it is.
    pub fn weigh(&mut self, now: Time, sign: Sign, paced: bool, size: &mut Size) -> Option<Rate> {
        let (passed, untested) = match sign {
            // A train that found no room has measured nothing.
            Sign::Hint(passed) => (self.hinted(now, passed, paced, size)?, self.ceiling.0 == 0.0),
            Sign::Proof(passed) => (passed, true),
        };
        if self.overruled.take_if(|old| passed < CLEAR_GAIN * *old && *old < CLEAR_GAIN * passed).is_some() {
            self.doublings = (self.doublings + 2).min(MOST_DOUBLINGS);
            (size.untested, self.promising, self.next) = (false, None, None);
        } else if untested && size.capacity.is_none_or(|known| known > ALIKE * passed) {
            (size.untested, self.promising) = (true, None);
        }
        Some(passed)
    }

    fn hinted(&mut self, now: Time, passed: Rate, paced: bool, size: &Size) -> Option<Rate> {
        // A pace that runs into the capacity again is no news.
        if paced && size.capacity.is_some_and(|known| passed > HELD * known) {
            return Some(passed);
        }
        let (most, until) = self.ceiling;
        if now < until && most < ALIKE * passed {
            self.rest = Span::ZERO;
            return Some(passed.max(size.capacity.filter(|&known| known <= most).unwrap_or(0.0)));
        }
        if self.is_rested(now) || passed > CLEAR_GAIN * self.asked.1 {
            self.hint = Some(passed);
        }
        None
    }

    fn is_rested(&self, now: Time) -> bool {
        now - self.asked.0 >= self.rest
    }

    /// The limit is holding traffic back. Says whether it will be tested. `scatter` keeps links out of step.
    pub fn chafes(&mut self, now: Time, size: &mut Size, scatter: impl FnOnce() -> f64) -> bool {
        if self.next.is_some_and(|next| now < next) {
            return false;
        }
        let pause = Span((EVERY.0 as f64 * (0.5 + scatter())) as u64) * (1 << self.doublings);
        let due = self.next.is_some();
        self.next = Some(now + if due { pause } else { pause / 8 });
        size.untested |= due;
        due
    }

    /// The rate to size a train for, if one should leave now. A full buffer would drop it.
    pub fn train_due(&mut self, now: Time, size: &Size, saturated: bool) -> Option<Rate> {
        if now - self.asked.0 < FIRST_REST {
            return None;
        }
        let test = size.limit().filter(|_| size.untested && !saturated && self.is_rested(now));
        let rate = self.hint.take().or(test)?;
        let recent = now - self.asked.0 < LONGEST_REST * 2;
        self.rest = if recent { (self.rest * 2).clamp(FIRST_REST, LONGEST_REST) } else { FIRST_REST };
        self.asked = (now, rate);
        Some(rate)
    }

    /// Takes a train's report.
    pub fn reported(&mut self, now: Time, reach: Reach, saturated: bool, size: &mut Size) {
        self.ceiling = (reach.most, now + FRESH);
        let earlier = self.promising.take();
        let enough = if is_exact(reach) { EXACT_GAIN } else { CLEAR_GAIN };
        let gain = size.limit().is_some_and(|limit| reach.least > enough * limit);
        if saturated || !size.untested && size.capacity.is_none() {
            return;
        }
        if !gain {
            // A train that was held up says nothing either way, and is tried again a few times.
            let unsure = size.capacity.is_some_and(|known| reach.most > 2.0 * known);
            size.untested &= unsure && self.rest < LONGEST_REST;
            self.doublings = if is_exact(reach) { 0 } else { self.doublings };
            return;
        }
        (size.untested, self.rest) = (true, Span::ZERO);
        let Some(earlier) = earlier else { return self.promising = Some(reach.least) };
        let rate = reach.least.min(earlier);
        self.overruled = size.capacity.filter(|known| rate > CLEAR_GAIN * known).or(self.overruled);
        // Without an upper bound, the link is as good as one that never filled.
        size.capacity = size.capacity.filter(|_| reach.most < 2.0 * rate).and(Some(rate));
        (size.assumed, size.sounded, size.untested) = (Some(rate), false, !is_exact(reach));
    }
}
