//! Notices a full link that the gauge cannot.
//!
//! TCP sends only as fast as it is acknowledged, so its queue can stand for ever without growing or losing a
//! packet. When a busy link queues, its traffic goes through the flow queue, unhindered, to see if it is bulk. If so,
//! that is a hint that the link is full at what it has been passing.
//!
//! An overload can also pass for a long and lossy underlay, which then explains all that the gauge sees.

use super::capacity::Sign;
use super::gauge::Interval;
use crate::{Rate, Span, Time};

/// A queue this long is worth a look even on a noisy link, as the noise may be TCP's own.
const WORTH: Span = Span::millis(4);
/// Fewer packets between two hellos are no bulk transfer.
const BUSY_PACKETS: f64 = 24.0;
/// BBR raises a queue every eighth round trip, and it takes two sightings to make a hint.
const WATCH_FOR: Span = Span::secs(4);
/// How long a hint stands, beyond the round trip: time for a train to be reported.
const HINT_FOR: Span = Span::millis(700);
/// The share of the load that must be bulk.
const MOSTLY: f64 = 0.25;
/// Loss that might be an overload: more than a pace tolerates, and lasting, on a link that was once faster.
const HEAVY_LOSS: f64 = 0.06;
const LASTING: Span = Span::secs(5);
/// The rest after a watch that found no bulk, unless the load grows. Also that after blaming such loss on our
/// load, which doubles while the loss goes on.
const REST: Span = Span::secs(20);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Clone, Copy, Debug)]
struct Watch {
    until: Time,
    most: Rate,
    hints_until: Time,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Trial {
    watch: Option<Watch>,
    /// No watch begins before this time, at under this load.
    rest: (Time, Rate),
    /// The smoothed queue, in microseconds.
    queue: f64,
    /// The smoothed share of packets lost, and when that last gave no ground for suspicion.
    loss: f64,
    sound_at: Time,
    least_base: Option<Span>,
    /// When loss may next be blamed on our load, and how often it has been.
    retry: Time,
    tries: u32,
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
        self.watch.is_some()
    }

    pub fn judge(&mut self, now: Time, it: &Interval, setting: &Setting) -> Option<Sign> {
        let hint = self.watch_for_bulk(now, it, setting);
        if self.loss_lasts(now, it, setting.base) {
            Some(Sign::Proof(it.delivered))
        } else {
            hint.map(Sign::Hint)
        }
    }

    fn watch_for_bulk(&mut self, now: Time, it: &Interval, setting: &Setting) -> Option<Rate> {
        let suspect = it.queue > WORTH.min(it.noise * 2) && it.packets >= BUSY_PACKETS && !setting.explained;
        // Jitter can crowd two intervals' arrivals together.
        let passed = it.delivered.min(it.offered);
        let Some(watch) = &mut self.watch else {
            if suspect && (now >= self.rest.0 || it.offered > self.rest.1) {
                self.watch = Some(Watch { until: now + WATCH_FOR, most: passed, hints_until: now });
            }
            return None;
        };
        let bulky = setting.bulk > MOSTLY * it.offered;
        watch.most = watch.most.max(passed);
        if suspect && bulky && now < watch.until {
            watch.hints_until = now + HINT_FOR + setting.base + it.queue;
        }
        if now < watch.hints_until && !setting.explained {
            return Some(watch.most);
        }
        if now >= watch.until {
            // Bulk that did not queue again may do so at any time.
            self.rest = (now + if bulky { Span::ZERO } else { REST }, 1.25 * watch.most);
            self.watch = None;
        }
        None
    }

    fn loss_lasts(&mut self, now: Time, it: &Interval, base: Span) -> bool {
        self.queue += (it.queue.0 as f64 - self.queue) / 4.0;
        self.loss += (it.lost / it.packets.max(BUSY_PACKETS) - self.loss) / 4.0;
        let least_base = *self.least_base.insert(self.least_base.unwrap_or(base).min(base));
        let slowed = base - least_base + Span(self.queue as u64) > it.noise + it.noise / 2;
        if self.loss < HEAVY_LOSS || !slowed || it.packets < BUSY_PACKETS || it.taught {
            self.sound_at = now;
        }
        if now - self.sound_at <= LASTING || now < self.retry {
            return false;
        }
        self.tries = if now - self.retry < REST { (self.tries + 1).min(MOST_DOUBLINGS) } else { 0 };
        self.retry = now + REST * (1 << self.tries);
        true
    }
}
