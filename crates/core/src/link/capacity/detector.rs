//! Finds the signs of congestion in the last second's intervals.
//!
//! What a link delivers says something of its capacity only while its bottleneck is never idle: from one queue to
//! the next, or from one loss to the next. So the first interval of any trouble is left out of every measurement.
//! That also keeps a single stall, spike or outage from being a sign at all.

use std::collections::VecDeque;

use super::interval::Interval;
use crate::{Rate, Span};

const WINDOW: Span = Span::secs(1);
/// A measurement goes back no further than this, so that it is of the present load.
const RECENT: Span = Span::millis(330);
/// Fewer packets cannot be what fills a link.
pub(super) const ENOUGH_PACKETS: f64 = 16.0;
/// Longer than a passing queue of someone else's is likely to grow.
const LONG_QUEUE: Span = Span::millis(80);
/// A shorter queue is not worth a measurement. TCP's own swings pass for jitter, so beside bulk flows a longer one
/// always is.
pub(super) const NOTABLE_QUEUE: Span = Span::millis(4);
/// The bytes of a fair-sized packet.
const PACKET: f64 = 500.0;
/// In packets a second. Loss without a queue on a slower link is left to be the link's own.
const SLOWEST_POLICER: f64 = 100.0;
/// How long a link's own loss, and the most that it has carried, take to fade.
const MEMORY: Span = Span::secs(10);

/// From the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    /// A queue that TCP keeps, or a longer path.
    Standing,
    /// A slight overload, a stall or other people's traffic.
    Growing,
    /// A policer, a shallow buffer or a bad line.
    Losing,
    /// A long queue that still grows, or heavy loss behind a queue.
    Overflowing,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Detector {
    window: VecDeque<Interval>,
    /// The usual change of the queue between two hellos, in microseconds.
    jitter: f64,
    /// The share of packets that is lost whatever we send.
    pub own_loss: f64,
    /// The most that has lately been carried in calm.
    carried: Rate,
}

impl Detector {
    pub fn jitter(&self) -> Span {
        Span(self.jitter as u64)
    }

    /// A queue up to this long may be only jitter.
    pub fn noise(&self) -> Span {
        Span(300) + self.jitter() * 3
    }

    /// Whether more was lost than the link's own loss and chance explain.
    pub fn is_losing(&self, it: &Interval) -> bool {
        let expected = self.own_loss * it.packets;
        it.lost > expected + 3.0 * expected.sqrt() + (0.002 * it.packets).max(2.0)
    }

    pub fn is_troubled(&self, it: &Interval) -> bool {
        it.queue > self.noise().max(NOTABLE_QUEUE) || self.is_losing(it)
    }

    fn is_calm(&self, it: &Interval) -> bool {
        it.queue <= self.noise() && !self.is_losing(it)
    }

    /// Whether a queue stood at both ends of the interval. A full link holds at least a packet.
    pub fn is_busy(&self, it: &Interval) -> bool {
        let queue = it.queue.min(it.queue_before);
        queue > self.noise() && queue.as_secs() * it.delivered() > PACKET
    }

    /// What the bottleneck passed, of which the link then lost its own share.
    pub fn passed(&self, it: &Interval) -> Rate {
        it.delivered() / (1.0 - self.own_loss.min(0.5))
    }

    /// `ours` says that our own traffic is known to disturb the link, so that its loss is not its own.
    pub fn observe(&mut self, it: Interval, ours: bool) {
        let fading = (it.length.as_secs() / MEMORY.as_secs()).min(1.0);
        // A queue that fills or drains keeps its direction, and jitter turns about two times in three.
        let step = |it: &Interval| it.queue.0 as f64 - it.queue_before.0 as f64;
        let (last, this) = (self.window.back().map_or(0.0, step), step(&it));
        let turn = if last * this < 0.0 { 1.75 * last.abs().min(this.abs()) } else { 0.0 };
        self.jitter += (turn.min(5.0 * self.jitter + 300.0) - self.jitter) / 16.0;
        if !ours && !self.is_losing(&it) {
            self.own_loss = (self.own_loss + (it.loss() - self.own_loss) * fading).max(0.0);
        }
        self.carried *= 1.0 - fading;
        self.window.push_back(it);
        while self.window.pop_front_if(|oldest| it.began - oldest.began > WINDOW).is_some() {}
        self.carried = self.carried.max(self.carrying());
    }

    /// What is being carried in calm, if that has lasted.
    pub fn carrying(&self) -> Rate {
        self.run(RECENT, |_, it| self.is_calm(it)).map_or(0.0, |run| run.delivered().min(run.offered()))
    }

    /// What came before now has been acted on.
    pub fn clear(&mut self) {
        self.window.clear();
    }

    /// The latest intervals that all pass `test`, joined, if they last for `least`.
    fn run(&self, least: Span, test: impl Fn(usize, &Interval) -> bool) -> Option<Interval> {
        let mut run = None::<Interval>;
        for (_, it) in self.window.iter().enumerate().rev().take_while(|(index, it)| test(*index, it)) {
            let joined = *run.insert(run.map_or(*it, |later| it.join(later)));
            if joined.length >= RECENT && (joined.lost <= 0.0 || joined.lost >= ENOUGH_PACKETS) {
                break;
            }
        }
        run.filter(|run| run.length >= least && run.packets >= ENOUGH_PACKETS && run.arrived > 0.0)
    }

    /// Whether a run loses too much even without its worst interval. One burst of loss is a stall's.
    fn keeps_losing(&self, run: &Interval) -> bool {
        let parts = self.window.iter().filter(|it| it.began >= run.began && it.length < run.length);
        let worst = parts.map(|it| it.lost - self.own_loss * it.packets).fold(0.0, f64::max);
        self.is_losing(&Interval { lost: run.lost - worst, ..*run })
    }

    /// The strongest sign, and the time over which the bottleneck was never idle. While `probing`, trouble is
    /// expected, and the least of it must do.
    pub fn sign(&self, probing: bool, bulk: bool) -> Option<(Sign, Interval)> {
        let noise = self.noise();
        let shortest = Span::millis(if probing { 40 } else { 70 });
        let queued = self.run(shortest, |_, it| self.is_busy(it)).and_then(|run| {
            let steady = self.run(shortest, |_, it| self.is_busy(it) && it.queue > it.queue_before);
            // A path that becomes longer does so in one step.
            let grown = steady.filter(|run| {
                let steps = self
                    .window
                    .iter()
                    .filter(|it| it.began >= run.began)
                    .map(|it| it.queue - it.queue_before);
                let growth = run.queue - run.queue_before;
                growth > noise && steps.max().is_some_and(|step| step * 8 < growth * 7)
            });
            let deep = run.queue.min(run.queue_before) > noise * 4;
            let losing = self.keeps_losing(&run);
            match grown {
                _ if deep && (losing && run.loss() > 0.05 || self.is_losing(&run) && run.loss() > 0.25) => {
                    Some((Sign::Overflowing, run))
                }
                Some(grown) if grown.queue > LONG_QUEUE => Some((Sign::Overflowing, grown)),
                _ if losing && run.length >= RECENT => Some((Sign::Losing, run)),
                _ => grown.map(|grown| (Sign::Growing, grown)),
            }
        });
        let least = if bulk { NOTABLE_QUEUE } else { noise.max(NOTABLE_QUEUE) };
        let standing = || self.run(RECENT, |_, it| it.queue.min(it.queue_before) > least);
        queued
            .or_else(|| Some((Sign::Losing, self.policed(if probing { shortest } else { RECENT })?)))
            .or_else(|| Some((Sign::Standing, standing()?)))
    }

    /// A policer loses in every interval, and passes as much in each. A host that falls behind does neither.
    fn policed(&self, least: Span) -> Option<Interval> {
        let latest = self.window.back()?.delivered();
        let run = self.run(least, |index, it| {
            let lost_before = index.checked_sub(1).is_some_and(|before| self.window[before].lost > 0.0);
            lost_before && it.lost > 0.0 && (it.delivered() - latest).abs() < latest / 4.0
        })?;
        let fast = run.packets - run.lost > SLOWEST_POLICER * run.length.as_secs();
        // Losing most of a load that it has been carrying, a link has failed.
        let failed = run.loss() > 0.5 && run.offered() < 1.25 * self.carried;
        let losing = if least < RECENT {
            self.is_losing(&run)
        } else {
            self.keeps_losing(&run) && 2.0 * run.lost >= ENOUGH_PACKETS
        };
        (fast && !failed && losing).then_some(run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sign after each interval, given its load, its loss and the queue at its end.
    fn signs(intervals: &[(f64, f64, u64)]) -> Vec<Option<Sign>> {
        let (mut detector, mut before) = (Detector::default(), 0);
        let observe = |(index, &(offered, loss, queue)): (u64, _)| {
            let queues = [std::mem::replace(&mut before, queue), queue];
            detector.observe(Interval::example(200 * index, offered, loss, queues), false);
            detector.sign(false, false).map(|sign| sign.0)
        };
        (0..).zip(intervals).map(observe).collect()
    }

    #[test]
    fn one_spike_or_outage_is_no_sign() {
        assert_eq!(signs(&[(1.0, 0.0, 0), (1.0, 0.0, 300), (1.0, 0.0, 0)]), [None; 3]);
        assert_eq!(signs(&[(1.0, 0.3, 0), (1.0, 1.0, 0), (1.0, 0.3, 0), (1.0, 0.0, 0)]), [None; 4]);
    }

    #[test]
    fn a_queue_overflows_once_it_is_long_or_loses_much() {
        let growing = signs(&[20, 40, 60, 90].map(|queue| (1.0, 0.0, queue)));
        assert_eq!(growing, [None, None, Some(Sign::Growing), Some(Sign::Overflowing)]);
        assert_eq!(signs(&[(1.0, 0.2, 20), (1.0, 0.3, 20)]), [None, Some(Sign::Overflowing)]);
    }

    #[test]
    fn a_longer_path_only_stands() {
        assert_eq!(signs(&[(1.0, 0.0, 200); 3]), [None, None, Some(Sign::Standing)]);
        assert_eq!(signs(&[1, 2, 200].map(|queue| (1.0, 0.0, queue))), [None; 3]);
    }

    #[test]
    fn loss_without_a_queue_must_be_steady_and_no_failure() {
        assert_eq!(signs(&[(1.0, 0.3, 0); 3]), [None, None, Some(Sign::Losing)]);
        assert_eq!(signs(&[(1.0, 0.1, 0), (1.0, 0.5, 0), (1.0, 0.1, 0), (1.0, 0.5, 0)]), [None; 4]);
        let after = |load| signs(&[[(load, 0.0, 0); 3], [(1.0, 0.7, 0); 3]].concat())[5];
        assert_eq!([after(0.2), after(1.0)], [Some(Sign::Losing), None]);
    }
}
