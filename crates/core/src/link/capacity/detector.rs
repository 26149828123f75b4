//! Finds the signs of congestion in a link's latest samples.
//!
//! What a link delivers says something of its capacity only while its bottleneck is never idle: from one
//! queued hello to the next, or from one loss to the next. So the first sample of any trouble is left out of
//! every measurement. That also keeps a single stall, spike or outage from being a sign at all.

use std::collections::VecDeque;
use std::ops::Range;

use super::estimate::ALIKE;
use crate::link::budget::LIGHT_DATA;
use crate::link::sample::{ENOUGH_PACKETS, Sample, Tally};
use crate::{Rate, Span, Time};

/// How long samples are kept, and the time over which the usual loss and load are taken.
const MEMORY: Span = Span::secs(2);
/// A measurement goes back about this far, so that it is of the present load. Loss must also last this long
/// to be a sign.
const RECENT: Span = Span::millis(330);
/// On a tunnel that loses in bursts, loss without a queue must take this many times as much as one of them. A few
/// bursts in a row would end during the trial, and so pass for a policer.
const OUTLASTS_BURSTS: f64 = 16.0;
/// A queue must grow for this long to be a sign.
const BRIEF: Span = Span::millis(45);
/// A growing queue is proof of an overload once it is longer than this, which jitter and passing queues
/// seldom are.
const LONG_QUEUE: Span = Span::millis(120);
/// A queue under [`LONG_QUEUE`] is proof of an overload too, if it has grown by this many times its largest
/// step between two samples. Jitter and stalls cover their whole range in one step.
const SMOOTH_GROWTH: u64 = 3;
/// A queue that is shorter than this is not worth a measurement.
pub(super) const NOTABLE_QUEUE: Span = Span::millis(4);
/// Even a sound host may delay a hello by this much.
const LEAST_NOISE: Span = Span(300);
/// A difference of this many standard deviations is not put down to chance.
pub(super) const SIGNIFICANT: f64 = 3.0;
/// A link that passes fewer packets a second than this is too lightly used for its own traffic to call for a
/// measurement. Any loss on it counts as the path's own.
pub(crate) const BUSY: f64 = 100.0;
/// If fewer packets a second than this are lost, a trial could not tell whether the loss had eased.
const TESTABLE_LOSS: f64 = 30.0;
/// Lines lose up to this share of packets by themselves, so such a loss is no sign of congestion.
const SLIGHT_LOSS: f64 = 0.005;
/// A queue that loses more than this share of packets is overflowing.
const HEAVY_LOSS: f64 = 0.05;
/// The weight of one sample in the estimate of the jitter.
const JITTER_WEIGHT: f64 = 1.0 / 16.0;

/// The signs of congestion, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sign {
    /// A queue stands. TCP may be keeping it, or the path may have become longer.
    Standing,
    /// A queue grows. The cause may be a slight overload, a stall or other people's traffic.
    Growing,
    /// Packets keep being lost. The cause may be a policer, a shallow buffer or a bad line.
    Losing,
    /// A queue is long or grows steadily, or it stands and loses many packets.
    Overflowing,
}

/// What decides how little counts as a sign.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Watch {
    /// Samples that began before this time have already been acted on, and give no further sign.
    pub since: Time,
    /// A ramp is under way. Loss is then expected, so even a brief loss is a sign.
    pub ramping: bool,
    /// Our load may be what makes a short queue grow, so smooth growth is a sign.
    pub trusts_growth: bool,
    /// The mean length of the tunnel's bursts of loss.
    pub burst: Span,
    /// The jitter of the whole round trip. It is not measured while we fill the link, so our own queue does
    /// not add to it.
    pub trip_jitter: Span,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Detector {
    /// The samples of the last [`MEMORY`], oldest first.
    history: VecDeque<Sample>,
    pub watch: Watch,
    /// The usual change of the queue between two hellos, in microseconds.
    jitter: f64,
    samples: f64,
    /// The share of packets that has lately been lost.
    pub loss: f64,
    /// The share of packets that the path loses whatever we send, as a trial has shown.
    own_loss: f64,
    /// The share of packets that is lost while there is no queue.
    unqueued_loss: f64,
    /// The usual load, averaged only over the times when there is no queue or loss.
    pub carried: Rate,
}

impl Detector {
    pub fn jitter(&self) -> Span {
        Span(self.jitter as u64)
    }

    /// The longest queue that may be mere jitter.
    pub fn noise(&self) -> Span {
        LEAST_NOISE + self.jitter() * SIGNIFICANT as u64
    }

    /// How many more packets were lost than the path's own loss explains, with a margin for changes in that
    /// loss.
    pub fn excess_loss(&self, it: Tally) -> f64 {
        it.lost - it.packets * (self.own_loss + self.own_loss.min(2.0 * HEAVY_LOSS)).max(SLIGHT_LOSS)
    }

    /// Whether the [`Self::excess_loss`] is more than chance explains.
    pub fn is_losing(&self, it: Tally) -> bool {
        let excess = self.excess_loss(it);
        excess > SIGNIFICANT * (it.lost - excess).sqrt() + 1.0
    }

    /// Notes that a trial has shown this share to be lost whatever we send. That is believed for as long as
    /// the loss goes on.
    pub fn excuse(&mut self, loss: f64) {
        (self.loss, self.own_loss) = (self.loss.max(loss), loss);
    }

    pub fn is_calm(&self, it: &Sample) -> bool {
        // A ramp is allowed twice the noise. Packets keep their order, so those of a dense stream are nearly
        // all as late as jitter can make them.
        it.queue <= self.noise() * if self.watch.ramping { 2 } else { 1 } && !self.is_losing(it.all)
    }

    /// Whether a queue stood at both ends of the sample. It must exceed the noise, and also one packet's
    /// time, since a full link holds at least one packet.
    pub fn is_busy(&self, it: &Sample) -> bool {
        it.standing() > self.noise().max(it.length / it.all.packets.max(1.0) as u64)
    }

    /// The rate that got through in the sample. A change of the queue is allowed for, unless it may be mere
    /// jitter.
    pub fn passed(&self, it: &Sample) -> Rate {
        if it.queue.max(it.queue_before) > self.noise() {
            it.delivered()
        } else {
            it.arrived / it.length.as_secs()
        }
    }

    pub fn observe(&mut self, it: Sample, rtt: Span) {
        self.samples += 1.0;
        let fading = (it.length.as_secs() / MEMORY.as_secs()).min(1.0);
        // A queue that fills or drains keeps its direction, while jitter keeps turning. So the jitter is
        // measured by the turns. Each is capped, because it may be a single spike.
        let step = |it: &Sample| it.queue.0 as f64 - it.queue_before.0 as f64;
        let (last, this) = (self.history.back().map_or(0.0, step), step(&it));
        let turn = if last * this < 0.0 { 2.0 * last.abs().min(this.abs()) } else { 0.0 };
        let change = turn.min(2.0 * self.noise().0 as f64 + JITTER_WEIGHT * rtt.0 as f64) - self.jitter;
        // Packets keep their order, so hellos that are sent close together meet less jitter. The estimate
        // therefore falls with time and not with the number of samples, or hurried hellos would make it fall
        // too soon.
        self.jitter += change
            * if change < 0.0 {
                JITTER_WEIGHT.min(fading / 2.0) * f64::from(!self.watch.ramping)
            } else {
                JITTER_WEIGHT.max(2.0 / (self.samples + 2.0))
            };
        self.loss += (it.all.share() - self.loss) * fading;
        if it.queue <= self.noise() + NOTABLE_QUEUE {
            self.unqueued_loss += (it.all.share() - self.unqueued_loss) * fading / 2.0;
        }
        if self.loss < self.own_loss / 2.0 {
            self.own_loss = 0.0;
        }
        if self.is_calm(&it) && !self.watch.ramping {
            self.carried += (it.offered() - self.carried) * fading;
        }
        self.history.push_back(it);
        while self.history.pop_front_if(|oldest| it.began - oldest.began > MEMORY).is_some() {}
    }

    /// Whether a queue stands, and has brought loss with it. The loss tells it from a path that has merely
    /// become longer, which loses no more than before.
    pub fn is_jammed(&self) -> bool {
        let queued = self.history.iter().rev().take_while(|it| {
            it.standing() > self.noise().min(self.watch.trip_jitter * 2) + NOTABLE_QUEUE / 2
        });
        let all = queued.fold(Tally::default(), |sum, it| sum + it.all);
        all.lost > 1.0 + all.packets * self.usual_loss()
    }

    /// The most loss that needs no queue to explain it.
    fn usual_loss(&self) -> f64 {
        2.0 * self.unqueued_loss.max(SLIGHT_LOSS)
    }

    /// Whether any hello has lately met a queue, even a short one.
    pub fn has_met_queue(&self) -> bool {
        self.history.iter().any(|it| it.queue >= NOTABLE_QUEUE / 4)
    }

    /// Whether this link has lately met much of the trouble that the `other` has: its queue, or if it had none its loss.
    pub fn has_trouble_of(&self, other: &Self) -> bool {
        // Only a queue that stood counts, since a train leaves a short one on all the links of an uplink.
        let stood = other.history.iter().map(Sample::standing).max().unwrap_or_default();
        if stood > other.noise() + NOTABLE_QUEUE * 2 {
            return self.history.iter().any(|it| it.queue * 4 > stood);
        }
        let loss = |of: &Self| of.history.iter().fold(Tally::default(), |sum, it| sum + it.all).share();
        loss(self) * 4.0 > loss(other)
    }

    /// The link's own part of what got through its uplink, while there has lately been a queue or loss.
    pub fn own_share(&self) -> Option<f64> {
        let troubled = self.history.iter().copied().filter(|it| !self.is_calm(it)).reduce(Sample::join)?;
        (troubled.own_arrived > 0.0).then(|| troubled.own_arrived / troubled.arrived)
    }

    /// Whether there has been no queue or loss for so long.
    pub fn is_calm_for(&self, now: Time, span: Span) -> bool {
        self.history.iter().filter(|it| now - it.ended() < span).all(|it| self.is_calm(it))
    }

    /// The latest sample, if a queue stood in it well above the noise.
    pub fn standing(&self) -> Option<Sample> {
        self.history.back().filter(|it| it.standing() > self.noise() * 2).copied()
    }

    /// The latest samples in which such a queue stood, joined, if they are enough to give a rate.
    pub fn lately_standing(&self) -> Option<Sample> {
        let standing = self.history.iter().rev().take_while(|it| it.standing() > self.noise() * 2);
        let mut runs = standing.scan(None, |run: &mut Option<Sample>, it| {
            Some(*run.insert(run.map_or(*it, |later| it.join(later))))
        });
        runs.find(|run| run.length >= RECENT / 2 && run.all.packets >= ENOUGH_PACKETS)
    }

    /// The range of the queues that hellos met in the last second, widened by the noise at both ends. It is
    /// `None` if there are too few samples.
    pub fn queues_lately(&self, now: Time) -> Option<Range<Span>> {
        let queues = self.history.iter().filter(|it| now - it.ended() < MEMORY / 2).map(|it| it.queue);
        let covered = self.history.front().is_some_and(|oldest| now - oldest.began > MEMORY / 2);
        (covered && queues.clone().count() > 2)
            .then_some(queues.clone().min()? - self.noise()..queues.max()? + self.noise())
    }

    /// The rate that has been passing with no queue or loss, if that has lasted long enough to tell.
    pub fn carrying(&self) -> Option<Rate> {
        self.run(BRIEF * 2, |_, it| self.is_calm(it)).map(|run| run.delivered().min(run.offered()))
    }

    /// Joins the latest samples that all pass `test` into one. It is `None` if that is shorter than `least`
    /// or has too few packets.
    fn run(&self, least: Span, test: impl Fn(usize, &Sample) -> bool) -> Option<Sample> {
        let mut run = None::<Sample>;
        let latest = self.history.iter().enumerate().rev();
        for (_, it) in latest.take_while(|(index, it)| it.began >= self.watch.since && test(*index, it)) {
            let joined = *run.insert(run.map_or(*it, |later| it.join(later)));
            if joined.length >= RECENT.max(least)
                && (joined.all.lost == 0.0 || joined.all.lost >= ENOUGH_PACKETS)
            {
                break;
            }
        }
        run.filter(|run| run.length >= least && run.all.packets >= ENOUGH_PACKETS && run.arrived > 0.0)
    }

    fn parts(&self, run: &Sample) -> impl Iterator<Item = &Sample> {
        self.history.iter().filter(|it| it.began >= run.began)
    }

    /// Whether a run of samples loses too much even without its worst sample. A single burst of loss may be
    /// due to a stall.
    fn keeps_losing(&self, run: &Sample) -> bool {
        let parts = self.parts(run).filter(|it| it.length < run.length);
        let worst = parts.map(|it| self.excess_loss(it.all)).fold(0.0, f64::max);
        self.is_losing(Tally { lost: run.all.lost - worst, ..run.all })
    }

    /// The strongest sign of congestion, with the joined samples that show it. The bottleneck was never idle
    /// in those. `bulk` says that the link carries bulk flows, and `pressed` that it is offered more than its limit.
    pub fn sign(&self, bulk: bool, pressed: bool) -> Option<(Sign, Sample)> {
        let noise = self.noise();
        let queued = self.run(BRIEF, |_, it| self.is_busy(it)).filter(|run| self.keeps_losing(run));
        let overflowing = queued.filter(|run| run.standing() > noise * 2 && run.all.share() > HEAVY_LOSS);
        // A path that becomes longer does so in one step, while a queue grows in several.
        let rising = self.run(BRIEF, |_, it| self.is_busy(it) && it.queue > it.queue_before);
        let grown = rising.filter(|run| {
            let step = self.parts(run).map(|it| it.queue - it.queue_before).max().unwrap_or_default();
            let growth = run.queue - run.queue_before;
            growth > noise && growth.as_secs() > ALIKE * step.as_secs()
        });
        let losing = queued.filter(|run| run.length >= RECENT).or_else(|| self.policed());
        // TCP's own swings inflate the measured jitter, so beside bulk flows any notable queue counts.
        let least = if bulk { NOTABLE_QUEUE } else { noise.max(NOTABLE_QUEUE) };
        let smooth = self.watch.trusts_growth.then(|| self.growing_smoothly()).flatten();
        let long = grown.filter(|run| run.queue > LONG_QUEUE);
        let signs = [
            (Sign::Overflowing, overflowing.or(long).or(smooth)),
            (Sign::Losing, losing),
            (Sign::Growing, grown),
            (Sign::Standing, self.run(RECENT, |_, it| it.standing() > least)),
        ];
        // A trickle of packets fills no line, so it gives no sign. But a very slow line passes only a trickle, even
        // of TCP, of a load that is being held back, or of one that overflows its queue.
        let fills = |run: &Sample| {
            let queued = self.is_busy(run) && run.standing() > NOTABLE_QUEUE;
            let packets = run.data.packets + run.filler.packets;
            // A few large packets may be enough to overflow such a line, but delay alone does not show that.
            let overflows = queued && run.all.lost > 0.0 && run.offered() > LIGHT_DATA;
            bulk || pressed || packets > BUSY * run.length.as_secs() || overflows
        };
        // If far more passed at the end of a run, the bottleneck was idle in its first part, and jitter passed for a queue.
        let latest = self.history.back().filter(|it| it.all.packets >= ENOUGH_PACKETS);
        let is_even =
            |run: &Sample| latest.is_none_or(|it| it.delivered().min(it.offered()) < 2.0 * run.offered());
        signs.into_iter().find_map(|(sign, run)| Some((sign, run.filter(fills).filter(is_even)?)))
    }

    /// The shortest stretch of the latest samples in which a queue has grown too smoothly to be jitter.
    fn growing_smoothly(&self) -> Option<Sample> {
        let (mut joined, mut step) = (None::<Sample>, Span::ZERO);
        let queued =
            self.history.iter().rev().take_while(|it| it.began >= self.watch.since && self.is_busy(it));
        queued.copied().find_map(|it| {
            let run = *joined.insert(joined.map_or(it, |later| it.join(later)));
            step = step.max(it.queue.max(it.queue_before) - it.standing());
            let smooth = run.queue - run.queue_before > self.noise().max(step * SMOOTH_GROWTH);
            (smooth && run.queue > NOTABLE_QUEUE * 2 && run.length >= BRIEF).then_some(run)
        })
    }

    /// The latest samples, joined, if they look like the work of a policer. A policer keeps dropping, and
    /// passes about the same rate in each sample. A host that falls behind does neither.
    fn policed(&self) -> Option<Sample> {
        let passed = |it: &Sample| it.arrived / it.length.as_secs();
        let latest = self.history.back().filter(|it| it.all.lost > 0.0)?;
        let outlasting = Span((OUTLASTS_BURSTS * self.watch.burst.0 as f64 / latest.all.share()) as u64);
        let least = if self.watch.ramping { BRIEF } else { RECENT.max(outlasting) };
        let run = self.run(least, |index, it| {
            let mut before =
                self.history.range(..index).rev().take_while(|it2| it.began - it2.ended() < BRIEF * 2);
            let spread = 2.0 * (ALIKE - 1.0) + 1.0 / it.all.packets.sqrt();
            before.any(|before| before.all.share() > it.all.share() * (ALIKE - 1.0))
                && (passed(it) / passed(latest) - 1.0).abs() < spread
        })?;
        (self.is_testable(&run) && (self.watch.ramping || self.keeps_losing(&run))).then_some(run)
    }

    /// Whether the latest loss would call for a trial if it went on.
    pub fn awaits_trial(&self) -> bool {
        let ended = self.history.back().map_or(Time(0), Sample::ended);
        let lately = self.history.iter().filter(|it| ended - it.ended() < RECENT);
        lately.copied().reduce(Sample::join).is_some_and(|it| self.is_testable(&it))
    }

    fn is_testable(&self, it: &Sample) -> bool {
        let seconds = it.length.as_secs();
        // A policer drops other packets too. If padding alone is lost, the tunnel dislikes its shape.
        self.is_losing(it.all)
            && self.is_losing(it.all - it.padding)
            && it.data.packets + it.filler.packets > BUSY * seconds
            && it.all.lost > TESTABLE_LOSS * seconds
// A trickle that is left of a heavy loss could not show a policer soon, and a trial would put off the repair.
&& it.data.packets - it.data.lost > (it.all.lost / 4.0).min(BUSY * seconds).max(TESTABLE_LOSS * seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sign after each sample. Each sample is given as its load, its loss and the queue at its end.
    fn signs(samples: &[(f64, f64, u64)]) -> Vec<Option<Sign>> {
        let (mut detector, mut before) = (Detector::default(), 0);
        let observe = |(index, &(offered, loss, queue)): (u64, _)| {
            let queues = [std::mem::replace(&mut before, queue), queue];
            detector.observe(Sample::example(200 * index, offered, loss, queues), Span::ZERO);
            detector.sign(false, false).map(|sign| sign.0)
        };
        (0..).zip(samples).map(observe).collect()
    }

    #[test]
    fn one_spike_or_outage_is_no_sign() {
        assert_eq!(signs(&[(1.0, 0.0, 0), (1.0, 0.0, 300), (1.0, 0.0, 0)]), [None; 3]);
        assert_eq!(signs(&[(1.0, 0.3, 0), (1.0, 1.0, 0), (1.0, 0.3, 0), (1.0, 0.0, 0)]), [None; 4]);
    }

    #[test]
    fn a_queue_overflows_once_it_is_long_or_loses_much() {
        let growing = signs(&[20, 40, 60, 90, 130].map(|queue| (1.0, 0.0, queue)));
        assert_eq!(growing, [None, None, Some(Sign::Growing), Some(Sign::Growing), Some(Sign::Overflowing)]);
        assert_eq!(signs(&[(1.0, 0.2, 20), (1.0, 0.3, 20)]), [None, Some(Sign::Overflowing)]);
    }

    #[test]
    fn a_sample_in_which_the_load_only_began_measures_nothing() {
        let mut detector = Detector::default();
        let [length, far_length] = [25, 35].map(Span::millis);
        detector.observe(Sample::example(0, 1.0, 0.0, [2, 12]), Span::ZERO);
        detector
            .observe(Sample { length, far_length, ..Sample::example(200, 1.25, 0.0, [12, 22]) }, Span::ZERO);
        assert!(detector.sign(false, false).is_none());
    }

    #[test]
    fn a_longer_path_only_stands() {
        assert_eq!(signs(&[(1.0, 0.0, 200); 3]), [None, None, Some(Sign::Standing)]);
        assert_eq!(signs(&[1, 2, 200].map(|queue| (1.0, 0.0, queue))), [None; 3]);
    }

    #[test]
    fn loss_without_a_queue_must_be_steady() {
        assert_eq!(signs(&[(1.0, 0.3, 0); 3]), [None, None, Some(Sign::Losing)]);
        assert_eq!(signs(&[(1.0, 0.1, 0), (1.0, 0.5, 0), (1.0, 0.1, 0), (1.0, 0.5, 0)]), [None; 4]);
    }

    #[test]
    fn the_loss_of_padding_alone_is_no_sign() {
        let sign = |padding_lost| {
            let mut detector = Detector::default();
            for index in 0..3 {
                let padding = Tally { packets: 20.0, lost: padding_lost };
                detector.observe(
                    Sample { padding, ..Sample::example(200 * index, 1.0, 0.1, [0; 2]) },
                    Span::ZERO,
                );
            }
            detector.sign(false, false).map(|sign| sign.0)
        };
        assert_eq!([2.0, 20.0].map(sign), [Some(Sign::Losing), None]);
    }
}
