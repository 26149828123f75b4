//! Loss and excess delay of the steady flows, over time, overall and in the last minute.

use std::ops::Range;

use hdrhistogram::Histogram;
use neap_scenario::{MILLISECOND, Nanos, SECOND, to_seconds};

use crate::ideal::Best;
use crate::protected::Protected;
use crate::report::Excess;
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
}

/// The excess and the raw loss in one part of the run.
pub struct Period {
    pub during: Range<Nanos>,
    histogram: Histogram<u64>,
    weighted_excess_ns: f64,
    max_excess: Nanos,
    sent_bits: f64,
    lost_bits: f64,
}

impl Period {
    pub fn new(during: Range<Nanos>) -> Self {
        Self {
            during,
            histogram: histogram(3),
            weighted_excess_ns: 0.0,
            max_excess: 0,
            sent_bits: 0.0,
            lost_bits: 0.0,
        }
    }

    /// Counts a sample that took `delay` where `best` was possible, if it lies in the period.
    pub fn add(&mut self, sample: &Sample, delay: Nanos, best: Nanos) {
        if self.during.contains(&sample.at) {
            let excess = delay.saturating_sub(best);
            record(&mut self.histogram, sample, excess);
            self.weighted_excess_ns += (delay as f64 - best as f64) * weight(sample) as f64;
            self.max_excess = self.max_excess.max(excess);
        }
    }

    fn add_bits(&mut self, sample: &Sample) {
        if self.during.contains(&sample.at) {
            self.sent_bits += sample.sent_bits;
            self.lost_bits += sample.sent_bits - sample.delivered_bits;
        }
    }

    pub fn raw_loss(&self) -> f64 {
        (self.lost_bits / self.sent_bits.max(f64::MIN_POSITIVE)).clamp(0.0, 1.0)
    }

    pub fn excess(&self) -> Excess {
        let max = self.max_excess as f64 / 1e6;
        let mean = (self.weighted_excess_ns / self.histogram.len().max(1) as f64 / 1e6).max(0.0);
        let [p50, p99] = [0.5, 0.99].map(|quantile| quantile_ms(&self.histogram, quantile).min(max));
        Excess { mean, p50, p99, max }
    }
}

fn histogram(significant_digits: u8) -> Histogram<u64> {
    Histogram::new(significant_digits).expect("at most five digits")
}

fn weight(sample: &Sample) -> u64 {
    (sample.span / 1000).max(1)
}

fn record(histogram: &mut Histogram<u64>, sample: &Sample, excess: Nanos) {
    histogram.record_n(excess / 1000, weight(sample)).expect("it grows");
}

fn quantile_ms(histogram: &Histogram<u64>, quantile: f64) -> f64 {
    histogram.value_at_quantile(quantile) as f64 / 1e3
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
        }
    }

    /// The sample must lie before the end.
    pub fn add(&mut self, sample: &Sample, spread: Nanos, best: Best, is_protected: bool) {
        self.overall.add_bits(sample);
        self.protected.period(is_protected).into_iter().for_each(|period| period.add_bits(sample));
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

        let Some(mean) = sample.delay else { return };
        let parts = if spread > 0 { SPREAD_PARTS } else { 1 };
        let part = &Sample { span: sample.span / parts, ..*sample };
        for delay in (0..parts).map(|index| (mean + spread * (2 * index + 1) / parts).saturating_sub(spread))
        {
            record(
                &mut self.by_step[(sample.at / self.step) as usize],
                part,
                delay.saturating_sub(best.delay()),
            );
            self.overall.add(part, delay, best.delay());
            self.last_minute.add(part, delay, best.delay());
            if let Some(period) = self.protected.period(is_protected) {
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
