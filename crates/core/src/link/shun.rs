//! Keeps traffic off a link that keeps going dark. Such a link is *shunned* for a term, in which its cost includes
//! [`SHUNNED`](super::SHUNNED), and the term starts again whenever the link goes dark.
//!
//! A tunnel with long bursts of loss is seldom suspended, and gives too few trials for its loss to be sure soon. So
//! the time that it is dark counts here too, whether or not that was taken for a failure.
//!
//! A link that works for minutes between its failures is too good to shun, since the way round may be long. After a few
//! such *relapses* it only pays a price, which sends traffic by any way that is nearly as short.

use super::liveness::HELLO_INTERVAL;
use super::sample::{Sample, USUAL_LENGTH};
use crate::{Span, Time};

/// A link's count of failures starts again if it stays up for this long after its last term of shunning.
const FORGIVE_AFTER: Span = Span::secs(30);
/// How long a link is shunned after its second failure in a row. From the fourth, each doubles the term.
const FIRST_SHUN: Span = Span::secs(5);
/// For this long after a return or a term, any outage counts as a further failure.
const WATCHED_FOR: Span = Span::millis(2500);
/// A sample shows an outage only if it has lost more packets than this. A shunned link is idle, so there one is enough.
const FEW_PACKETS: f64 = 3.0;
/// A term of up to this length ends inside the settling window, so routes return to the link without spending
/// their holds. A term is longer only as far as it must be to outlast the link's recent spells of being up:
/// by half, and by more after a dozen failures.
const BRIEF_SHUN: Span = Span::millis(6500);
/// The longest term, however often the link has failed.
pub(crate) const LONGEST_SHUN: Span = Span::secs(20);
/// A link may be dark for one part in this many of its time, and only pay for its loss.
const DARK_PART: u64 = 8;
/// A link that has been dark for this much longer than that is shunned. One outage counts for at most half of it.
const TOO_DARK: Span = Span::millis(1500);
/// A failure is a relapse if it comes within this time of the last return, or of the end of the price.
const RELAPSE_WITHIN: Span = Span::secs(300);
/// The longest that a link pays for its relapses.
const LONGEST_PRICE: Span = Span::secs(3600);

#[derive(Clone, Debug, Default)]
pub(super) struct Shun {
    /// The number of relapses in a row. Failures that earn one term of shunning together count as one.
    relapses: u32,
    /// Until when the link pays for them, or else when it last returned.
    priced_until: Option<Time>,
    /// For how long the link had been up before the last of them.
    last_life: Span,
    /// The number of failures in a row.
    strikes: u32,
    until: Time,
    returned: Time,
    /// The longest that the link has stayed up between two of those failures.
    longest_life: Span,
    /// For how long the link has lately been dark beyond its [`DARK_PART`].
    dark: Span,
    /// When the next sample is due. No term runs on past this time, as the link may be dark just now.
    sample_due: Time,
}

impl Shun {
    pub fn failed(&mut self, now: Time) {
        if self.returned != Time::NEVER && now - self.until > BRIEF_SHUN {
            let is_relapse = self.priced_until.is_some_and(|until| now - until < RELAPSE_WITHIN);
            (self.relapses, self.last_life) =
                (if is_relapse { self.relapses + 1 } else { 0 }, now - self.returned);
        }
        (self.strikes, self.longest_life) = if now - self.until > FORGIVE_AFTER || self.strikes == 0 {
            (1, Span::ZERO)
        } else {
            (self.strikes.saturating_add(1), self.longest_life.max(now - self.returned))
        };
        self.returned = Time::NEVER;
    }

    pub fn returned(&mut self, now: Time) {
        let enough = (self.longest_life * self.strikes.max(12).into() / 8).clamp(BRIEF_SHUN, LONGEST_SHUN);
        let term = (self.strikes > 1).then(|| FIRST_SHUN * (1 << self.strikes.saturating_sub(3).min(2)));
        (self.returned, self.until) = (now, now + term.unwrap_or_default().min(enough));
        self.sample_due = Time::NEVER;
        // One relapse may be chance. From the second, the price outlasts the link's last life by ever more.
        let lives = if self.relapses > 1 { 2u64.saturating_pow(self.relapses) } else { 0 };
        let term = Span(self.last_life.0.saturating_mul(lives)).min(LONGEST_PRICE);
        self.priced_until = (self.strikes > 0).then_some(now + term);
    }

    /// What the relapses add to the cost of a link of this length. A way round is then under twice as long.
    pub fn price(&self, now: Time, distance: Span) -> Span {
        if Some(now) < self.priced_until { distance / 2 } else { Span::ZERO }
    }

    /// Takes a sample. Call it only if any loss in it is the path's own. `is_steady` says that the link is lossy, and not in
    /// bursts. Such a loss shows at once when it has ended, so it earns no longer term than the first.
    pub fn observe(&mut self, now: Time, sample: &Sample, is_steady: bool) {
        let gap = (sample.length / sample.all.packets.max(1.0) as u64).min(HELLO_INTERVAL);
        let outage = gap * sample.all.lost as u64;
        self.dark = self.dark - sample.length / DARK_PART;
        if outage >= USUAL_LENGTH {
            self.dark =
                (self.dark + outage.min(TOO_DARK / 2) + sample.length.min(outage) / DARK_PART).min(TOO_DARK);
            let is_watched = self.strikes > 0 && sample.all.lost > FEW_PACKETS;
            let watched_until = self.until + if is_watched { WATCHED_FOR } else { Span::ZERO };
            // An outage that suspended the link has been counted already.
            if sample.began >= self.returned && (sample.began < watched_until || self.dark == TOO_DARK) {
                if is_steady {
                    (self.returned, self.until) = (now, self.until.max(now + FIRST_SHUN));
                } else {
                    self.failed(sample.began);
                    self.strikes = self.strikes.max(2);
                    self.returned(now);
                }
            }
        }
    }

    /// Notes that a sample of any kind has come.
    pub fn heard(&mut self, now: Time) {
        self.sample_due = if now < self.until { now + HELLO_INTERVAL * 2 } else { Time::NEVER };
    }

    pub fn remaining(&self, now: Time) -> Span {
        self.until - now.min(self.sample_due)
    }
}
