//! The parts of a link's cost that our own traffic does not move: distance, other people's queues and jitter,
//! lasting loss, and the penalty on a link that keeps failing. Each has a dead band, so that noise is not news.

use crate::{Metric, Span, Time};

/// Forwarding takes time too, and of two equal paths the one with fewer hops is the safer.
const PER_HOP: Span = Span(20);
/// Longer than any real path, so a link that carries it is used only if there is no other way.
pub(crate) const LAST_RESORT: Metric = Metric(30_000_000);
/// Above any sane buffer, so that a slow link cannot hide under the ceiling from a long detour.
const MOST_QUEUE: Span = Span::secs(4);
/// Under 1% a path still has room, and Locality applies.
const LOSS_BEGINS: f64 = 0.012;
pub(super) const LOSS_ENDS: f64 = 0.008;
/// The penalty for total loss; 8% costs 80 ms.
const LOSS_PENALTY: f64 = 1e6;

/// Small corrections of distance are made when the epoch is this old, then at four times each earlier age.
const FIRST_CORRECTION: Span = Span::millis(700);
const RAREST_CORRECTION: Span = Span::secs(120);
/// Samples in the slow mean of the queue: about eight seconds.
const SLOW: u32 = 40;

impl Metric {
    /// The metric without its penalties for drained and shunned links, and whether it had any.
    pub fn without_last_resorts(self) -> (Self, bool) {
        if self.is_finite() { (Self(self.0 % LAST_RESORT.0), self >= LAST_RESORT) } else { (self, false) }
    }

    /// The first of those.
    pub(crate) fn plain(self) -> Self {
        self.without_last_resorts().0
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Cost {
    distance: Metric,
    began: Time,
    next_correction: Time,
    queue: Metric,
    slow_queue: u32,
    loss: Metric,
}

fn distance(rtt: Span) -> Metric {
    Metric::from(rtt.min(MOST_QUEUE * 2) / 2 + PER_HOP)
}

impl Cost {
    pub fn new(now: Time, rtt: Span) -> Self {
        let (queue, loss) = (Metric::ZERO, Metric::ZERO);
        Self {
            distance: distance(rtt),
            began: now,
            next_correction: now + FIRST_CORRECTION,
            queue,
            slow_queue: 0,
            loss,
        }
    }

    /// A minimum creeps down for ever, and every step would be news to the whole network.
    pub fn set_base_rtt(&mut self, now: Time, rtt: Span) {
        let change = distance(rtt).0.abs_diff(self.distance.0);
        let correcting = now >= self.next_correction;
        if correcting {
            self.next_correction = now + ((now - self.began) * 3).min(RAREST_CORRECTION);
        }
        // The further the samples lie above their minimum, the more of it is luck.
        let noise = 40 + self.slow_queue.min(100);
        if change > 150 + self.distance.0 / 32 || (correcting && change > noise + self.distance.0 / 128) {
            self.distance = distance(rtt);
        }
        // On a very short link, jitter that lies inside the queue's band can still double the delay.
        if correcting
            && self.slow_queue.abs_diff(self.queue.0) > (self.distance + self.queue).0.max(100) * 7 / 8
        {
            self.queue = Metric(self.slow_queue);
        }
    }

    /// Follows a large change of the queue at once, and a small one only if it lasts.
    pub fn set_queue(&mut self, queue: Span) {
        let queue = Metric::from(queue.min(MOST_QUEUE)).0;
        if queue.abs_diff(self.slow_queue) > 3_000 + self.distance.0 / 8 + queue.min(self.slow_queue) {
            self.slow_queue = queue;
        }
        self.slow_queue = (self.slow_queue * (SLOW - 1) + queue) / SLOW;
        let band = 300 + self.distance.0 / 32;
        if self.slow_queue < (band / 3).min(self.queue.0 / 2) {
            self.queue = Metric::ZERO;
        } else if self.slow_queue.abs_diff(self.queue.0) > band + self.queue.0 / 2 {
            self.queue = Metric(self.slow_queue);
        }
    }

    /// The queue has turned out to be distance, or our own traffic.
    pub fn forget_queue(&mut self) {
        self.slow_queue = 0;
    }

    /// `sure` is a lower bound on `loss`, which starts a penalty only once it cannot be chance.
    pub fn set_loss(&mut self, loss: f64, sure: f64) {
        let penalty = Metric((loss * LOSS_PENALTY) as u32);
        if loss < LOSS_ENDS {
            self.loss = Metric::ZERO;
        } else if (self.is_lossy() || sure > LOSS_BEGINS)
            && !(self.loss.0 / 2..self.loss.0 * 2).contains(&penalty.0)
        {
            self.loss = penalty;
        }
    }

    pub fn is_lossy(&self) -> bool {
        self.loss != Metric::ZERO
    }

    pub fn distance(&self) -> Metric {
        self.distance
    }

    pub fn total(&self) -> Metric {
        self.distance + self.queue + self.loss
    }
}

/// Failures further apart than this are unrelated.
const FORGIVE_AFTER: Span = Span::secs(30);
const FIRST_SHUN: Span = Span::millis(2500);
/// A term that outlasts the settling window costs each route that returns its hold. So a term is longer than this only
/// as far as the link has to outlive its recent lives.
const BRIEF_SHUN: Span = Span::millis(6500);
pub(crate) const LONGEST_SHUN: Span = Span::secs(20);

/// Keeps traffic off a link that fails again soon after it returns.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shun {
    strikes: u32,
    until: Time,
    returned: Time,
    /// The longest that the link has stayed up between strikes.
    longest_life: Span,
}

impl Shun {
    pub fn failed(&mut self, now: Time) {
        (self.strikes, self.longest_life) = if now - self.until > FORGIVE_AFTER || self.strikes == 0 {
            (1, Span::ZERO)
        } else {
            (self.strikes.saturating_add(1), self.longest_life.max(now - self.returned))
        };
    }

    pub fn returned(&mut self, now: Time) {
        let term = self.strikes.checked_sub(2).map(|doublings| FIRST_SHUN * (1 << doublings.min(8)));
        let enough = (self.longest_life * 3 / 2).clamp(BRIEF_SHUN, LONGEST_SHUN);
        (self.returned, self.until) = (now, now + term.unwrap_or_default().min(enough));
    }

    pub fn remaining(&self, now: Time) -> Span {
        self.until - now
    }
}
