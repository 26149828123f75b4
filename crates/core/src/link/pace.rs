//! Keeps a link that has been full just under its capacity, so that the queue forms in this node, where control
//! packets and light flows can pass it.
//!
//! A pace hides the very queue that capacity is learned from. So from time to time a pace that holds traffic back
//! creeps upwards until the tunnel queues a little, and faster once it has passed what the tunnel could take
//! before. Only the gauge lowers the capacity. The queue's own drops are no part of what the gauge sees.

use super::bulk::Bulk;
use super::capacity::Size;
use super::gauge::Interval;
use crate::{Rate, Span, Time};

/// The share of the capacity that is let in. The rest is for control packets and for error.
pub(super) const USABLE: f64 = 0.98;
/// A queue that the gauge does not blame on us lowers the pace no further than this.
const LEAST: f64 = 0.85;
/// Traffic that will not slow down gets some slack while it fits and the tunnel is not queueing. Near the capacity
/// a pace would drop what the tunnel might have carried.
const FITS: f64 = 1.005;
const SLACK: f64 = 1.05;
/// Traffic at this share of the pace is being held back by it.
pub(super) const HELD: f64 = 0.97;
/// The most of the pace that is given up to empty the tunnel's queue.
const MOST_DRAIN: f64 = 0.25;
/// How old the news of a queue is, beyond the round trip: a hello's wait at each end.
const LAG: Span = Span::millis(400);
/// A queue this far above the noise is a sign.
const SIGN: Span = Span(500);
/// The rest before a probe, which doubles each time that one finds the same limit.
const FIRST_REST: Span = Span::secs(1);
const LONGEST_REST: Span = Span::secs(32);
/// A probe's steps, one to a hello: below the old limit, around it once it is confirmed, and the most beyond it.
const APPROACH: f64 = 0.005;
const CREEP: f64 = 0.001;
const LEAP: f64 = 0.08;
const NEAR: std::ops::Range<f64> = 0.99..1.015;
/// A probe that the traffic has not followed for this long is given up.
const PROBE_LAPSES: Span = Span::secs(10);
/// A pace that has held nothing back for this long ends.
const PACE_LAPSES: Span = Span::secs(120);
/// A pace that is faster than any tunnel.
pub const UNHINDERED: Rate = 1e12;

#[derive(Clone, Debug, Default)]
pub(crate) struct Pace {
    /// The pace while the tunnel's queue is empty. None on a link that is not paced.
    level: Option<Rate>,
    /// What the tunnel passed when it last queued.
    passed: Rate,
    /// The share of `level` that is given up because the tunnel is queueing.
    drain: f64,
    held_at: Time,
    rest: Span,
    probe_from: Time,
    step: f64,
    /// The pace, all things considered.
    limit: Option<Rate>,
    /// Traffic is to go through the flow queue in any case, which counts the bulk flows.
    counted: bool,
}

impl Pace {
    pub fn limit(&self) -> Option<Rate> {
        self.limit
    }

    /// What to tell the forwarding plane.
    pub fn rate(&self) -> Option<Rate> {
        self.limit.or(self.counted.then_some(UNHINDERED))
    }

    pub fn is_draining(&self) -> bool {
        self.level.is_some() && self.drain > 0.0
    }

    pub fn is_probing(&self, now: Time) -> bool {
        self.is_holding(now) && self.level > Some(NEAR.start * self.passed)
    }

    /// Whether traffic wants more than the pace gives it.
    pub fn is_holding(&self, now: Time) -> bool {
        self.limit.is_some() && now - self.held_at < LAG
    }

    /// Takes an interval that the gauge has judged.
    pub fn judge(&mut self, now: Time, it: &Interval, rtt: Span, size: &Size) {
        let Some(capacity) = size.capacity else { return self.level = None };
        let queues = it.queue > it.noise + SIGN;
        let stands = queues && it.queue_before > it.noise + SIGN;
        let level = self.level.unwrap_or(capacity);
        let held = it.offered > HELD * self.limit.unwrap_or(level).min(level);
        if held || it.taught {
            self.held_at = now;
        }

        // A draining queue or a train, too, can show that the tunnel passes more.
        if it.taught || self.level.is_some() && level < USABLE * capacity && capacity > self.passed * NEAR.end
        {
            self.settle(now, capacity);
        } else if self.level.is_some() && stands && held && !self.is_draining() {
            self.settle(now, capacity);
            self.level = Some((USABLE * it.delivered.min(level)).max(LEAST * capacity));
        } else if self.level.is_none() || now - self.held_at > PACE_LAPSES {
            return self.level = None;
        } else if self.is_draining() || queues {
            // Nothing is learned until the queue has gone.
        } else if held && now >= self.probe_from {
            self.step = match level / self.passed {
                share if NEAR.contains(&share) && self.rest > FIRST_REST => CREEP,
                share if share < NEAR.end => APPROACH,
                _ => (self.step * 1.5).clamp(CREEP, LEAP),
            };
            self.level = Some(level * (1.0 + self.step));
        } else if now - self.held_at > PROBE_LAPSES {
            (self.level, self.passed) = (Some(USABLE * capacity), capacity);
        }

        let ours = it.taught || (self.is_draining() || stands) && it.offered > (0.9 - MOST_DRAIN) * level;
        let drain = it.queue.as_secs() / (2.0 * (rtt + LAG).as_secs());
        self.drain = if queues && ours { drain.min(MOST_DRAIN) } else { 0.0 };
    }

    /// Hellos are being lost, so a probe would never hear that it has gone too far.
    pub fn end_probe(&mut self, now: Time, size: &Size) {
        if let Some(capacity) = size.capacity.filter(|capacity| self.level > Some(USABLE * capacity)) {
            self.settle(now, capacity);
        }
    }

    /// The tunnel has shown that it passes `passed` and no more.
    fn settle(&mut self, now: Time, passed: Rate) {
        if (passed / self.passed - 1.0).abs() > 0.1 {
            self.rest = FIRST_REST;
        } else if now >= self.probe_from {
            self.rest = (self.rest * 2).clamp(FIRST_REST, LONGEST_REST);
        }
        (self.level, self.passed, self.probe_from) = (Some(USABLE * passed), passed, now + self.rest);
    }

    /// Works out the pace for the present load.
    pub fn set(&mut self, size: &Size, load: &Bulk, counted: bool) {
        let (firm, bulk) = (load.offered - load.rate, load.rate);
        self.counted = counted;
        self.limit = self.level.zip(size.capacity).map(|(level, capacity)| {
            let least = if !self.is_draining() && bulk == 0.0 && firm < FITS * capacity {
                SLACK * capacity
            } else if firm < USABLE * capacity {
                (firm / HELD).min(USABLE * capacity)
            } else {
                0.0
            };
            least.max(level * (1.0 - self.drain))
        });
    }
}
