//! Loss and excess delay of the steady flows, over time, overall and in the last minute.

use std::ops::Range;

use hdrhistogram::Histogram;
use neap_scenario::{Flow, MILLISECOND, Nanos, Priority, SECOND, to_seconds};

use crate::ideal::Best;
use crate::period::{Period, histogram, quantile_ms, record};
use crate::protected::Protected;
use crate::timeline::Timeline;
use crate::{Mode, Sample};

/// The overall figures leave out the start, when nothing is known of the tunnels.
const OVERALL_FROM: Nanos = 30 * SECOND;
/// The resolution of loss over time.
const BIN: Nanos = 100 * MILLISECOND;
/// Calm means little loss in every window of this many bins.
const CALM_BINS: usize = (5 * SECOND / BIN) as usize;
/// Bits are counted in thousandths, as integers, so that what is added and later taken away cancels exactly.
const MILLIBITS: f64 = 1e3;
/// Delays that are spread count as so many, evenly apart.
const SPREAD_PARTS: u64 = 10;

/// The parts of a sample whose delays lie evenly within `spread` of their mean, each with its delay.
pub fn parts(sample: &Sample, spread: Nanos) -> impl Iterator<Item = (Sample, Nanos)> {
    let count = if spread > 0 { SPREAD_PARTS } else { 1 };
    let part = Sample { span: sample.span / count, ..*sample };
    (0..count).filter_map(move |index| {
        Some((part, (part.delay? + spread * (2 * index + 1) / count).saturating_sub(spread)))
    })
}

pub struct Delivery {
    mode: Mode,
    step: Nanos,
    /// For each bin, how much more was sent, and avoidably lost, than in the one before. A sample that spans
    /// many bins thus costs two entries.
    slopes: Vec<[i64; 2]>,
    pub lost_bits: f64,
    /// Excess in microseconds, weighted by the microseconds of a flow's time that it lasted.
    by_step: Vec<Histogram<u64>>,
    pub overall: Period,
    pub last_minute: Period,
    pub protected: Protected,
    /// The flows of high priority over the time of `overall`, if there are any.
    pub high: Option<Period>,
}

impl Delivery {
    pub fn new(timeline: &Timeline, mode: Mode) -> Self {
        Self {
            mode,
            step: timeline.step(),
            slopes: vec![[0; 2]; timeline.scenario.duration.div_ceil(BIN) as usize],
            lost_bits: 0.0,
            by_step: vec![histogram(2); timeline.steps()],
            overall: Period::new(OVERALL_FROM..timeline.scenario.duration),
            last_minute: Period::new(timeline.last_minute()),
            protected: Protected::new(timeline.scenario, OVERALL_FROM),
            high: (timeline.scenario.flows.iter().any(|flow| flow.priority == Priority::High))
                .then(|| Period::new(OVERALL_FROM..timeline.scenario.duration)),
        }
    }

    /// The sample must lie before the end.
    pub fn add(&mut self, sample: &Sample, spread: Nanos, best: Best, flow: &Flow) {
        self.overall.add_bits(sample);
        let mut classes = [
            self.protected.period(flow.protect),
            self.high.as_mut().filter(|_| flow.priority == Priority::High),
        ];
        classes.iter_mut().flatten().for_each(|period| period.add_bits(sample));
        let lost = sample.sent_bits - sample.delivered_bits;
        self.lost_bits += lost;
        // Fluid is sent throughout its span, a packet at one moment.
        let bins = if self.mode == Mode::Sim { ((sample.span + BIN / 2) / BIN).max(1) } else { 1 };
        let first = (sample.at / BIN) as usize;
        let share = MILLIBITS / bins as f64;
        for (column, bits) in
            [sample.sent_bits, lost - sample.sent_bits * f64::from(best.loss)].iter().enumerate()
        {
            let each = (bits * share) as i64;
            self.slopes[first][column] += each;
            if let Some(after) = self.slopes.get_mut(first + bins as usize) {
                after[column] -= each;
            }
        }

        for (ref part, delay) in parts(sample, spread) {
            record(
                &mut self.by_step[(sample.at / self.step) as usize],
                part,
                delay.saturating_sub(best.delay()),
            );
            self.overall.add(part, delay, best.delay());
            self.last_minute.add(part, delay, best.delay());
            for period in classes.iter_mut().flatten() {
                period.add(part, delay, best.delay());
            }
        }
    }

    pub fn p99_series(&self) -> Vec<Option<f32>> {
        self.by_step.iter().map(|step| (!step.is_empty()).then(|| quantile_ms(step, 0.99) as f32)).collect()
    }

    pub fn losses(&self) -> Losses {
        let (mut in_bin, mut total) = ([0i64; 2], [0i128; 2]);
        let mut totals = vec![total];
        for slope in &self.slopes {
            for column in 0..2 {
                in_bin[column] += slope[column];
                total[column] += i128::from(in_bin[column]);
            }
            totals.push(total);
        }
        let calm_below = if self.mode == Mode::Sim { 1e-4 } else { 1e-3 };
        Losses { totals, calm_below }
    }
}

/// Running totals of what was sent and avoidably lost.
pub struct Losses {
    totals: Vec<[i128; 2]>,
    calm_below: f64,
}

impl Losses {
    fn bins(&self, during: &Range<Nanos>) -> Range<usize> {
        (during.start / BIN) as usize..(during.end.div_ceil(BIN) as usize).min(self.totals.len() - 1)
    }

    fn share_in(&self, bins: Range<usize>) -> Option<f64> {
        let [sent, lost] =
            [0, 1].map(|column| self.totals[bins.end][column] - self.totals[bins.start][column]);
        (sent > 0).then(|| (lost as f64 / sent as f64).clamp(0.0, 1.0))
    }

    /// `None` if nothing was sent.
    pub fn share(&self, during: Range<Nanos>) -> Option<f64> {
        self.share_in(self.bins(&during))
    }

    /// How many seconds into `during` loss ended for good. `None` if its last window still has some.
    pub fn calm_after_s(&self, during: Range<Nanos>) -> Option<f64> {
        let bins = self.bins(&during);
        let window = CALM_BINS.min(bins.len());
        let lossy =
            |&first: &usize| self.share_in(first..first + window).is_some_and(|s| s >= self.calm_below);
        match (bins.start..=bins.end - window).rfind(lossy) {
            None => Some(0.0),
            Some(first) if first + window == bins.end => None,
            Some(first) => Some(to_seconds((first as u64 + 1) * BIN - during.start)),
        }
    }
}
