//! Tells a dead neighbour from a quiet, lossy or congested one.
//!
//! Any packet proves life. Each end says in its hellos how long a silence proves it gone, and keeps its word:
//! on a link that carries traffic, it sends a beat in every tick in which it sent nothing else. An idle link
//! has only hellos, so a missed one is followed by a burst of probes. Either way a neighbour is given up only
//! after so many packets have gone missing that chance cannot explain it.

use super::grace::MOST_GRACE;
use crate::{Span, Time};

/// How often links are looked at while any of them needs it.
pub(crate) const TICK: Span = Span::millis(25);
pub(crate) const HELLO_INTERVAL: Span = Span::millis(200);
/// The silence that ends a link with beats and no loss. At a sudden 10% loss, chance explains it once in 10^8.
const LEAST_PATIENCE: Span = Span::millis(200);
/// The silence that ends a link without beats, should probes not have settled it sooner.
pub(crate) const MOST_PATIENCE: Span = Span::secs(2);
/// Data packets a second, in either direction, that earn a link beats. Beats then never outnumber the data.
const BUSY_PACKETS: f64 = 50.0;
/// Beats go on for this long after the last promise of them, so that the retraction has surely been heard.
const BEAT_LINGER: Span = Span::secs(2);
const PROBES_PER_TICK: u8 = 2;
/// The natural logarithm of the accepted chance of a false alarm.
const LOG_DOUBT: f64 = -20.0;

#[derive(Clone, Debug)]
pub(crate) struct Liveness {
    heard: Time,
    /// What the neighbour promised.
    patience: Span,
    pub grace: Span,
    probing_since: Option<Time>,
    promising_until: Time,
    sent_since_tick: bool,
    pub beats_owed: u8,
    pub probes_owed: u8,
}

/// How many tries must fail in a row before a chance of `failure` for each no longer explains it.
fn tries(failure: f64) -> u64 {
    (LOG_DOUBT / failure.clamp(0.01, 0.9).ln()).ceil() as u64
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        Self {
            heard: now,
            patience: MOST_PATIENCE,
            grace: MOST_GRACE,
            probing_since: None,
            promising_until: Time(0),
            sent_since_tick: false,
            beats_owed: 0,
            probes_owed: 0,
        }
    }

    pub fn last_heard(&self) -> Time {
        self.heard
    }

    pub fn hear(&mut self, at: Time) {
        self.heard = self.heard.max(at);
        self.probing_since = None;
        self.probes_owed = 0;
    }

    pub fn hear_promise(&mut self, patience: Span, grace: Span) {
        self.grace = grace.min(MOST_GRACE);
        self.patience = patience.clamp(LEAST_PATIENCE, MOST_PATIENCE);
    }

    /// Data went out, which serves as a beat.
    pub fn sent_data(&mut self) {
        self.sent_since_tick = true;
    }

    /// Notes the link's traffic. A link that seems lossy gets beats too, as they measure its loss far sooner.
    pub fn weigh(&mut self, now: Time, packets_per_second: f64, lossy: bool) {
        if packets_per_second >= BUSY_PACKETS || lossy {
            self.promising_until = now + Span::secs(1);
        }
    }

    /// The patience to ask of the neighbour, given the share of our packets that it misses.
    pub fn promise(&self, now: Time, loss: f64) -> Span {
        if now < self.promising_until {
            (TICK * tries(loss)).clamp(LEAST_PATIENCE, MOST_PATIENCE)
        } else {
            MOST_PATIENCE
        }
    }

    fn beating(&self, now: Time) -> bool {
        self.promising_until != Time(0) && now < self.promising_until + BEAT_LINGER
    }

    /// Whether the link needs every tick.
    pub fn is_watchful(&self, now: Time) -> bool {
        self.beating(now) || self.patience < MOST_PATIENCE || self.probing_since.is_some()
    }

    /// Queues beats and probes. False if the neighbour is gone.
    pub fn tick(&mut self, now: Time, rtt: Span, loss: f64, own_grace: Span) -> bool {
        if !std::mem::take(&mut self.sent_since_tick) && self.beating(now) {
            self.beats_owed = self.beats_owed.max(1);
        }
        let silence = now - self.heard - self.grace.max(own_grace);
        if silence < if self.patience < MOST_PATIENCE { TICK * 3 } else { HELLO_INTERVAL + TICK * 2 } {
            return true;
        }
        let probing_for = now - *self.probing_since.get_or_insert(now);
        self.probes_owed = PROBES_PER_TICK;
        // A probe fails if either it or its answer is lost. Allow for 10% loss that has not yet been measured.
        let failure = 1.0 - (1.0 - loss.max(0.1)).powi(2);
        let answers_overdue =
            probing_for > rtt + rtt / 4 + TICK * tries(failure).div_ceil(PROBES_PER_TICK.into());
        silence < self.patience && !answers_overdue
    }
}
