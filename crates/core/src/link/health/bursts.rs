//! Measures how long a tunnel's bursts of loss last.
//!
//! A burst takes everything, hellos included, so it lies within one sample. If packets were lost independently, a
//! lost packet's companions in its sample would fare no worse than those of the samples on either side. The time
//! for which they do fare worse is twice the mean length of a burst. A step in the loss adds nothing to that, since
//! one of the two sides shares it.
//!
//! The first bursts say little about the longest, so until a tunnel has a record its bursts are feared to be several
//! times as long. A tunnel may also be minutes from its first burst. But the tunnels of one node share much of their
//! way, so if several of them have bursts, one with no record is feared to have the longest.
//!
//! A lone outage is no habit, and often comes just before a line dies. So it does not put off the finding of a failure.

use crate::link::liveness::TICK;
use crate::link::sample::{Sample, Tally};
use crate::{Span, Time};

/// The time constant with which all evidence of loss fades, in seconds.
pub(super) const MEMORY: f64 = 300.0;
/// No longer mean is allowed for. A tunnel whose bursts are longer keeps failing, and is shunned.
const LONGEST: Span = Span::millis(200);
/// A tunnel with no record is feared to have bursts this many times as long as those that it has had.
const CAUTION: u64 = 6;
/// The fear is halved by this many samples with loss.
const HALVED_BY: f64 = 3.0;
/// To be watched for this many seconds counts as one such sample.
const WATCH: f64 = 30.0;
/// Loss whose bursts have a longer mean than this is clearly not independent.
const NOTABLE: Span = Span::millis(4);
/// The share of the time that every tunnel is taken to lose without bursts, so that a lone burst is forgotten.
const BACKGROUND: f64 = 0.0005;

#[derive(Clone, Debug, Default)]
pub(crate) struct LossBursts {
    /// The last two samples, the later one last. Each is judged once the next has come.
    latest: [Option<Sample>; 2],
    /// The seconds that all packets stand for.
    watched: f64,
    /// The seconds that the lost packets stand for.
    dark: f64,
    /// The sum, over those seconds, of the seconds that were lost with each beyond what chance explains.
    together: f64,
    /// The number of samples that could have shown a longer burst than they did.
    record: f64,
    /// The number of bursts.
    count: f64,
    /// When the first and the last sample with any loss began, since the tunnel last had none for a long time.
    lost_at: Option<[Time; 2]>,
    /// Several of the node's tunnels seem to have bursts.
    pub are_common: bool,
}

impl LossBursts {
    /// Takes a sample, or `None` in place of one whose loss may be our own load's doing.
    pub fn sample(&mut self, next: Option<Sample>) {
        let [before, it] = self.latest;
        self.latest = [it, next];
        let (Some(before), Some(it), Some(next)) = (before, it, next) else { return };
        // A fault that picks packets by their shape would pass for a burst whenever the mix of shapes changes.
        let Tally { packets, lost } = it.all - it.padding - it.data.scaled(it.data.is_all_lost().into());
        // Sparse packets say nothing of the time between them.
        let gap = (it.length.as_secs() / packets.max(1.0)).min(TICK.as_secs());
        let (watched, kept) = (packets.max(0.0) * gap, (-it.length.as_secs() / MEMORY).exp());
        let by_chance = packets.max(0.0) * before.all.share().max(next.all.share());
        let companions = (lost - 1.0 - by_chance - 2.0 * by_chance.sqrt()).max(0.0);
        let is_dense = watched > it.length.as_secs() / 2.0;
        self.watched = self.watched * kept + watched;
        self.dark = self.dark * kept + lost * gap;
        self.together = self.together * kept + lost * companions * gap * gap;
        self.record = self.record * kept + f64::from(lost > 0.0 && is_dense) + watched / WATCH;
        self.count = self.count * kept + f64::from(companions * gap > NOTABLE.as_secs());
        self.lost_at.take_if(|[_, last]| (it.began - *last).as_secs() > MEMORY);
        if lost > 0.0 {
            self.lost_at.get_or_insert([it.began; 2])[1] = it.began;
        }
    }

    /// The mean length of the bursts that the tunnel has had. It is about zero if packets are lost independently.
    pub fn seen(&self) -> Span {
        let dark = (self.dark + BACKGROUND * self.watched).max(f64::MIN_POSITIVE);
        Span((1e6 * (self.together / (2.0 * dark))) as u64).min(LONGEST)
    }

    /// When the tunnel first and last lost packets, if it has bursts.
    pub fn likely_at(&self) -> Option<[Time; 2]> {
        self.lost_at.filter(|_| self.seen() > NOTABLE)
    }

    /// The mean lengths of burst to allow for before a silence makes the link suspect, and before it suspends it.
    pub fn allowances(&self) -> [Span; 2] {
        match (self.are_common, self.count) {
            (true, 0.5..) => [self.feared(); 2],
            (true, _) => [self.seen(), self.feared()],
            // A few outages of one tunnel often come before its death. So suspicion allows only for what is sure of
            // them.
            (false, count @ 1.5..) => {
                [self.seen() - Span((self.seen().0 as f64 / count.sqrt()) as u64), self.feared()]
            }
            _ => [Span::ZERO; 2],
        }
    }

    /// The longest mean that the tunnel's bursts may plausibly have.
    pub fn feared(&self) -> Span {
        let seen = self.seen();
        let prior = if self.are_common { LONGEST } else { (seen * CAUTION).min(LONGEST) };
        seen + Span(((prior - seen).0 as f64 * (-self.record / HALVED_BY).exp2()) as u64)
    }
}
