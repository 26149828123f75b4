//! Keeps the tests of a link's loss from overloading it.
//!
//! While a loss is in doubt, padding and beats are *hurried*. On a narrow line they then cause loss themselves, which
//! keeps the doubt alive. Nothing tells that from the line's own loss, but a line that is overloaded delivers all
//! that it can. So once hurried tests have met loss or a new queue for a while, they get a *ration*: half of what the
//! line delivered meanwhile, beyond its data.
//!
//! The end of a loss may let more of the tests reach the bottleneck at once. Data that has stayed on the line would pay
//! for that, and has nothing to gain by haste. So beside it the tests of a recovery are *gentle* from the start,
//! unless the line is known to be wide.
//!
//! Invariant: the more a line loses, the smaller is its ration.

use crate::link::liveness::TICK;
use crate::link::sample::{Sample, Tally};
use crate::wire::OUTER_HEADERS;
use crate::{Rate, Span, Time};

/// The most padding that one link is sent, in bytes a second.
pub(super) const MOST_PADDING: Rate = 32e3;
/// The most beats that it is sent in a tick.
pub(super) const MOST_BEATS: u8 = 5;
/// About the size of a beat on the tunnel.
const BEAT_BYTES: f64 = OUTER_HEADERS as f64 + 8.0;
/// The two together, in bytes a second.
const MOST: Rate = MOST_PADDING + MOST_BEATS as f64 * BEAT_BYTES * 1e6 / TICK.0 as f64;
/// The least ration. It clears a link of its loss in under a minute.
const LEAST: Rate = 2.5e3;
/// Tests may always take this share of what was delivered. So heavy data on a wide line leaves them their whole rate.
const NEGLIGIBLE: f64 = 0.03;
/// Gentle tests add this share to the data.
const GENTLE: f64 = 0.25;
/// They are gentle for this long after the last data.
const GENTLE_FOR: Span = Span::millis(500);
/// Tests may meet loss for this long before they are rationed. The promise of Repair needs their verdict in that time.
const LOSING_FOR: Span = Span::secs(8);
/// They may meet a queue that came with them for this long.
const QUEUING_FOR: Span = Span::millis(500);
/// A queue is new if it is this much longer than before the tests, beyond the jitter.
const NEW_QUEUE: Span = Span::millis(10);
/// A ration lasts for this long, and then until the tests next slow down.
const TERM: Span = Span::secs(60);

/// Samples in which hurried tests met one kind of trouble.
#[derive(Clone, Copy, Debug, Default)]
struct Strain {
    length: Span,
    bytes_arrived: f64,
}

impl Strain {
    /// Takes a sample. Gives the rate that was delivered, if the samples have lasted for long `enough`.
    fn add(&mut self, length: Span, bytes_arrived: f64, enough: Span) -> Option<Rate> {
        *self = Self { length: self.length + length, bytes_arrived: self.bytes_arrived + bytes_arrived };
        (self.length >= enough).then(|| self.bytes_arrived / self.length.as_secs())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Ration {
    losing: Strain,
    queuing: Strain,
    /// When either of those last grew.
    strained_at: Time,
    /// What the line delivered under that strain, if the tests are rationed.
    delivered: Option<Rate>,
    /// The rate of data that has lately been sent.
    data: Rate,
    /// For how long none has been sent.
    idle_for: Span,
    /// The link is lossy, and its tests can only show that it has become better.
    pub awaits_recovery: bool,
    /// The rate that the line has been shown to have at least. It may have shrunk since.
    pub line_rate: Rate,
    /// The queue that the last hello met before the tests were hurried.
    queue_before: Span,
    /// The size of the latest padding.
    pub padding_bytes: usize,
}

impl Ration {
    /// Takes every sample, whatever explains its loss. Queues of up to `noise` may be mere jitter.
    pub fn sample(&mut self, now: Time, it: &Sample, is_hurried: bool, noise: Span) {
        let arrived = |it: Tally| it.packets - it.lost;
        let bytes = it.own_arrived
            + self.padding_bytes as f64 * arrived(it.padding)
            + BEAT_BYTES * arrived(it.all - it.data - it.padding);
        let seconds = it.length.as_secs();
        self.data += (it.offered() - self.data) * seconds.min(1.0);
        self.idle_for = if it.data.packets > 0.0 { Span::ZERO } else { self.idle_for + it.length };
        if !is_hurried {
            self.queue_before = it.standing();
            if now - self.strained_at > TERM {
                (self.losing, self.queuing, self.delivered) = Default::default();
            }
        } else if self.delivered.is_none() {
            let (strain, enough) = match () {
                () if it.standing() > self.queue_before + noise + NEW_QUEUE => {
                    (&mut self.queuing, QUEUING_FOR)
                }
                () if it.all.lost > 0.0 => (&mut self.losing, LOSING_FOR),
                () => return,
            };
            (self.delivered, self.strained_at) = (strain.add(it.length, bytes, enough), now);
        }
    }

    /// The share of their full rate that the tests may have.
    fn share(&self) -> f64 {
        let ration = |delivered: Rate| ((delivered - self.data) / 2.0).max(NEGLIGIBLE * delivered);
        let most = if self.awaits_recovery && self.idle_for < GENTLE_FOR {
            (GENTLE * self.data).max(NEGLIGIBLE * self.line_rate)
        } else {
            MOST
        };
        self.delivered.map_or(MOST, ration).min(most).clamp(LEAST, MOST) / MOST
    }

    /// The time that must pass after a packet of padding of this size, which counts as at least `weight`.
    pub fn time_for(&self, bytes: usize, weight: usize) -> Span {
        Span::from_secs((bytes as f64 / self.share()).max(weight as f64) / MOST_PADDING)
    }

    /// The most beats in a tick.
    pub fn beats(&self) -> u8 {
        ((self.share() * f64::from(MOST_BEATS)) as u8).max(1)
    }
}
