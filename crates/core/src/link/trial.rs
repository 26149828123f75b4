//! Finds the capacity of a link that TCP fills without overfilling it.
//!
//! TCP sends only as fast as it is acknowledged, so its queue can stand for ever without growing or losing a
//! packet, and looks just like a longer underlay path. An experiment tells them apart. When a busy link queues, its
//! traffic goes through the flow queue, unhindered, to see if it is bulk. If so, what the link has been passing is
//! taken for its capacity, and kept only if pacing under it makes the queue go away.
//!
//! The same experiment frees a link whose overload the gauge has mistaken for a long and lossy underlay.

use super::gauge::{Interval, Size};
use crate::{Rate, Span, Time};

/// A queue this long is worth the experiment even on a noisy link, as the noise may be TCP's own.
const WORTH: Span = Span::millis(4);
/// Fewer packets between two hellos are no bulk transfer.
const BUSY_PACKETS: f64 = 24.0;
/// BBR raises a queue every eighth round trip, and it takes two sightings to start.
const WATCH_FOR: Span = Span::secs(4);
/// The share of the load that must be bulk.
const MOSTLY: f64 = 0.25;
/// Loss that might be an overload: more than a pace tolerates, and lasting, on a link that was once faster.
const HEAVY_LOSS: f64 = 0.06;
const LASTING: Span = Span::secs(5);
/// Time to empty a queue, beyond some round trips.
const TRY_FOR: Span = Span::secs(3);
/// The rest after a watch that found no bulk, unless the load grows. It doubles with each failed trial.
const REST: Span = Span::secs(20);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Idle,
    Watching {
        until: Time,
        most: Rate,
    },
    Trying {
        until: Time,
        /// How things stood before.
        queue: f64,
        loss: f64,
        base: Span,
        capacity: Option<Rate>,
    },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Trial {
    stage: Stage,
    /// The smoothed queue, in microseconds.
    queue: f64,
    /// The smoothed share of packets lost, and when that last gave no ground for suspicion.
    loss: f64,
    sound_at: Time,
    least_base: Option<Span>,
    /// No watch begins before this time, at under this load.
    rest: (Time, Rate),
    /// Nothing begins before this time, after a trial that failed.
    retry: Time,
    failures: u32,
}

/// What else is known of the link.
pub(crate) struct Setting {
    pub base: Span,
    pub bulk: Rate,
    /// The gauge or the pace is already dealing with any queue.
    pub explained: bool,
}

impl Trial {
    pub fn is_watching(&self) -> bool {
        matches!(self.stage, Stage::Watching { .. })
    }

    /// Says whether the queue is now taken to be ours, and the capacity has been set.
    pub fn judge(&mut self, now: Time, it: &Interval, setting: &Setting, size: &mut Size) -> bool {
        self.queue += (it.queue.0 as f64 - self.queue) / 4.0;
        let suspect = it.queue > WORTH.min(it.noise * 2) && it.packets >= BUSY_PACKETS && !setting.explained;
        self.loss += (it.lost / it.packets.max(BUSY_PACKETS) - self.loss) / 4.0;
        let least_base = *self.least_base.insert(self.least_base.unwrap_or(setting.base).min(setting.base));
        let slowed = setting.base - least_base + Span(self.queue as u64) > it.noise + it.noise / 2;
        if self.loss < HEAVY_LOSS || !slowed || it.packets < BUSY_PACKETS || it.taught {
            self.sound_at = now;
        }
        match self.stage {
            Stage::Idle | Stage::Watching { .. } if now - self.sound_at > LASTING && now >= self.retry => {
                return self.begin(now, it, setting, size, it.delivered);
            }
            Stage::Idle
                if suspect && now >= self.retry && (now >= self.rest.0 || it.offered > self.rest.1) =>
            {
                self.stage = Stage::Watching { until: now + WATCH_FOR, most: it.delivered };
            }
            Stage::Watching { most, .. } if suspect && setting.bulk > MOSTLY * it.offered => {
                return self.begin(now, it, setting, size, most.max(it.delivered));
            }
            Stage::Watching { until, most } if now < until => {
                self.stage = Stage::Watching { until, most: most.max(it.delivered) };
            }
            Stage::Watching { most, .. } => {
                // Bulk that did not queue again may do so at any time.
                let rest = if setting.bulk > MOSTLY * it.offered { Span::ZERO } else { REST };
                (self.stage, self.rest) = (Stage::Idle, (now + rest, 1.25 * most));
            }
            Stage::Trying { until, queue, loss, base, capacity } if now >= until => {
                self.stage = Stage::Idle;
                let still_queues =
                    self.queue + (setting.base - base).0 as f64 > (queue / 2.0).max(it.noise.0 as f64);
                if if loss >= HEAVY_LOSS { self.loss > loss / 2.0 } else { still_queues } {
                    size.capacity = capacity;
                    self.retry = now + REST * (1 << self.failures);
                    self.failures = (self.failures + 1).min(MOST_DOUBLINGS);
                } else {
                    self.failures = 0;
                }
            }
            _ => {}
        }
        false
    }

    fn begin(&mut self, now: Time, it: &Interval, setting: &Setting, size: &mut Size, guess: Rate) -> bool {
        let capacity = size.capacity.replace(guess.max(1.0));
        let until = now + TRY_FOR + (setting.base + it.queue * 2) * 4;
        self.stage =
            Stage::Trying { until, queue: self.queue, loss: self.loss, base: setting.base, capacity };
        true
    }
}
