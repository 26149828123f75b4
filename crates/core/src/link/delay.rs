//! Splits a link's round trips into distance and queueing, and the queueing into its two directions.
//!
//! The *base* round trip is the least that has been seen, so load cannot raise it. It rises to follow a
//! longer underlay path only when every sample for some seconds has been clearly above it, and our own
//! traffic does not explain that.
//!
//! The two ends' timestamps give the outbound delay plus an unknown offset between their clocks. But the
//! outbound queue must lie between zero and the amount by which the round trip exceeds its base. Holding it
//! to those bounds fixes the offset whenever the link is calm. Between calm moments, the offset is moved at
//! the drift measured so far. Jitter blurs the offset, so the cost takes the two directions' queues to be
//! equal unless they differ by more than the jitter.

use crate::{Metric, Span, Time};

/// How long a longer round trip must last to count as distance.
const RISE_AFTER: Span = Span::secs(3);
/// The number of samples in a running median, which is about two seconds of hellos.
const RECENT: usize = 9;
/// The jitter is a mean over up to this many samples.
const JITTER_SAMPLES: f64 = 64.0;
/// The fastest that two sound clocks drift apart: that of two cheap oscillators at opposite ends of their
/// tolerance.
pub(super) const MOST_DRIFT: f64 = 500e-6;
/// The drift is measured between calm moments that are at least this far apart.
const DRIFT_BASELINE: Span = Span::secs(5);

#[derive(Clone, Debug)]
pub(crate) struct Delay {
    base: Span,
    latest: Span,
    rise: Rise,
    /// What a hello's arrival stamp less its departure stamp would be if it met no queue, as of `offset_at`.
    offset: u32,
    offset_at: Time,
    drift: f64,
    /// An earlier calm moment and the offset then, from which the drift is measured.
    anchor: (Time, u32),
    queues: Recent,
    /// The usual change of the round trip between two samples, in microseconds, while neither end fills the link.
    jitter: f64,
    jitter_samples: f64,
    /// The last hello's arrival stamp less its departure stamp, and how much that usually changes between
    /// samples. This is the jitter of the way out alone, which no queue on the way back can affect.
    outbound: (u32, f64),
}

/// A run of round trips that have all been above the base, and so may show a longer path.
#[derive(Clone, Copy, Debug)]
struct Rise {
    since: Time,
    least: Span,
    sum: Span,
    count: u64,
}

impl Rise {
    fn new(since: Time) -> Self {
        Self { since, least: Span(u64::MAX), sum: Span::ZERO, count: 0 }
    }
}

impl Delay {
    /// Starts from a link's first round trip. `outbound` is the neighbour's clock at the hello's arrival,
    /// less our clock at its departure.
    pub fn new(now: Time, rtt: Span, outbound: u32) -> Self {
        Self {
            base: rtt,
            latest: rtt,
            rise: Rise::new(now),
            offset: outbound,
            offset_at: now,
            drift: 0.0,
            anchor: (now, outbound),
            queues: Recent::default(),
            jitter: 0.0,
            jitter_samples: 4.0,
            outbound: (outbound, 0.0),
        }
    }

    /// Takes a round trip, and returns the queueing delay that it met on the way out. `loaded` says that
    /// either end's traffic fills the link.
    pub fn sample(&mut self, now: Time, rtt: Span, outbound: u32, loaded: bool) -> Span {
        let step = std::mem::replace(&mut self.latest, rtt).0.abs_diff(rtt.0) as f64;
        if !loaded {
            // Each step is capped, because neither a spike nor a change of path is jitter.
            self.jitter_samples = (self.jitter_samples + 1.0).min(JITTER_SAMPLES);
            self.jitter += (step.min(4.0 * self.jitter + 1000.0) - self.jitter) / self.jitter_samples;
        }
        let (last, usual) = self.outbound;
        let step = f64::from((outbound.wrapping_sub(last) as i32).unsigned_abs()).min(4.0 * usual + 1000.0);
        self.outbound = (outbound, usual + (step - usual) / self.jitter_samples.min(16.0));
        self.base = self.base.min(rtt);
        self.follow_rise(now, rtt, loaded);

        let excess = rtt - self.base;
        let drifted =
            self.offset.wrapping_add_signed((self.drift * (now - self.offset_at).0 as f64).round() as i32);
        let queue = i64::from(outbound.wrapping_sub(drifted) as i32).clamp(0, excess.0 as i64) as u32;
        (self.offset, self.offset_at) = (outbound.wrapping_sub(queue), now);
        if excess <= self.base / 64 + Span(200) {
            self.learn_drift(now);
        }
        self.queues.push(Span(queue.into()));
        Span(queue.into())
    }

    fn follow_rise(&mut self, now: Time, rtt: Span, loaded: bool) {
        if loaded || rtt <= self.base + self.base / 64 + Span(40) {
            self.rise = Rise::new(now);
            return;
        }
        let (jitter, rise) = (self.jitter(), &mut self.rise);
        (rise.least, rise.sum, rise.count) = (rise.least.min(rtt), rise.sum + rtt, rise.count + 1);
        if now - rise.since >= RISE_AFTER && rise.count >= 5 {
            // Jitter also lifts the least of a few samples above the base, but by less than it spreads the
            // samples.
            let spread = rise.sum / rise.count - rise.least;
            if rise.least - self.base > (spread * 2).max(jitter * 3) {
                self.base = rise.least;
                self.queues = Recent::default();
            }
            self.rise = Rise::new(now);
        }
    }

    fn learn_drift(&mut self, now: Time) {
        let (then, offset) = self.anchor;
        if now - then >= DRIFT_BASELINE {
            let drift = f64::from(self.offset.wrapping_sub(offset) as i32) / (now - then).0 as f64;
            // An offset that moves faster than any clock drifts is due to a change of path.
            if drift.abs() <= MOST_DRIFT {
                self.drift += (drift - self.drift) / 3.0;
            }
            self.anchor = (now, self.offset);
        }
    }

    pub fn base(&self) -> Span {
        self.base
    }

    /// The latest round trip, queues included.
    pub fn rtt(&self) -> Span {
        self.latest
    }

    /// The median of recent outbound queueing delays, which one late packet does not move.
    pub fn queue(&self) -> Span {
        self.queues.median()
    }

    /// The outbound delay of the latest sample, given its outbound `queue`. The result has half of the round
    /// trip's queueing, as far as that is within the jitter of `queue`.
    pub fn one_way(&self, queue: Span) -> Span {
        let blur = self.jitter().min(Span((3.0 * self.outbound.1) as u64));
        self.base / 2 + ((self.latest - self.base) / 2).clamp(queue - blur, queue + blur)
    }

    /// The usual change of the round trip between two samples. It is also about the mean delay that jitter
    /// adds in one direction.
    pub fn jitter(&self) -> Span {
        Span(self.jitter as u64)
    }
}

/// The last few delays, kept for their median.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Recent([u32; RECENT]);

impl Recent {
    pub fn all(delay: Span) -> Self {
        Self([Metric::from(delay).0; RECENT])
    }

    pub fn push(&mut self, delay: Span) {
        self.0.rotate_right(1);
        self.0[0] = Metric::from(delay).0;
    }

    pub fn median(mut self) -> Span {
        Span((*self.0.select_nth_unstable(RECENT / 2).1).into())
    }
}
