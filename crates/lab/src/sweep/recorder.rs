//! Keeps the last seconds of what every flow and tunnel carried, and ends a run once that has settled.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use neap_judge::{Sample, TunnelSample};
use neap_scenario::{MILLISECOND, Nanos, SECOND, Scenario};
use neap_sim::{Observer, Progress};

/// The seconds that are judged at the end of a whole run, and of one that has settled.
pub const JUDGED: usize = 5;
const SETTLED: usize = 2;
/// A flow whose delay differs by this much has moved.
pub const MOVED: Nanos = MILLISECOND;
/// A network is never quite still, so this share of its flows may move in a second that counts as settled.
const STRAGGLERS: f64 = 2e-4;
/// A fluid that loses less than this share has lost nothing.
const ROUNDING: f64 = 1e-6;

/// What a flow did.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub sent_bits: f64,
    pub delivered_bits: f64,
    /// The sum of its delays, each times the microseconds that it lasted, and the sum of those.
    delays: u64,
    micros: u64,
}

impl Totals {
    pub fn delay(&self) -> Option<Nanos> {
        self.delays.checked_div(self.micros)
    }

    fn add(&mut self, other: &Self) {
        self.sent_bits += other.sent_bits;
        self.delivered_bits += other.delivered_bits;
        self.delays += other.delays;
        self.micros += other.micros;
    }
}

/// Some whole seconds of a run.
#[derive(Clone)]
pub struct Window {
    pub seconds: std::ops::Range<u64>,
    pub flows: Vec<Totals>,
    /// By direction.
    pub offered_bits: Vec<f64>,
}

impl Window {
    fn new(scenario: &Scenario, second: u64) -> Self {
        let flows = vec![Totals::default(); scenario.flows.len()];
        Self { seconds: second..second + 1, flows, offered_bits: vec![0.0; scenario.dirs()] }
    }

    pub fn span_s(&self) -> f64 {
        (self.seconds.end - self.seconds.start) as f64
    }

    fn join(mut self, next: Self) -> Self {
        self.seconds.end = next.seconds.end;
        self.flows.iter_mut().zip(&next.flows).for_each(|(sum, it)| sum.add(it));
        self.offered_bits.iter_mut().zip(&next.offered_bits).for_each(|(sum, bits)| *sum += bits);
        self
    }
}

pub struct Recorder<'a> {
    scenario: &'a Scenario,
    /// The flows that decide whether the run has settled. With none, it is played whole.
    watched: Option<Vec<bool>>,
    seconds: VecDeque<Window>,
    settled: bool,
    on_progress: &'a dyn Fn(Progress),
}

impl<'a> Recorder<'a> {
    pub fn new(
        scenario: &'a Scenario,
        watched: Option<Vec<bool>>,
        on_progress: &'a dyn Fn(Progress),
    ) -> Self {
        Self { scenario, watched, seconds: VecDeque::new(), settled: false, on_progress }
    }

    /// What is to be judged.
    pub fn finish(self) -> Window {
        let early = self.seconds.len().saturating_sub(if self.settled { SETTLED } else { JUDGED });
        self.seconds.into_iter().skip(early).reduce(Window::join).expect("a run lasts a second or more")
    }

    fn second(&mut self, at: Nanos) -> &mut Window {
        if self.seconds.back().is_none_or(|last| last.seconds.end <= at / SECOND) {
            self.seconds.drain(..self.seconds.len().saturating_sub(JUDGED - 1));
            self.seconds.push_back(Window::new(self.scenario, at / SECOND));
        }
        self.seconds.back_mut().expect("there is one")
    }

    /// Nothing was lost in the last seconds, and hardly a flow moved.
    fn has_settled(&self) -> bool {
        let (Some(watched), Some(first)) = (&self.watched, self.seconds.len().checked_sub(SETTLED + 1))
        else {
            return false;
        };
        let flows = || (0..watched.len()).filter(|&flow| watched[flow]);
        (first..first + SETTLED).all(|second| {
            let (before, after) = (&self.seconds[second].flows, &self.seconds[second + 1].flows);
            let moved = |&flow: &usize| {
                let delays = before[flow].delay().zip(after[flow].delay());
                delays.is_none_or(|(before, after)| before.abs_diff(after) >= MOVED)
            };
            flows().all(|flow| after[flow].delivered_bits >= after[flow].sent_bits * (1.0 - ROUNDING))
                && flows().filter(moved).count() as f64 <= STRAGGLERS * watched.len() as f64
        })
    }
}

impl Observer for Recorder<'_> {
    fn progress(&mut self, progress: Progress) -> ControlFlow<()> {
        (self.on_progress)(progress);
        self.settled =
            matches!(progress, Progress::Running(at) if at.is_multiple_of(SECOND) && self.has_settled());
        if self.settled { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn flow(&mut self, sample: &Sample) {
        let &Sample { flow, at, span, sent_bits, delivered_bits, delay } = sample;
        let micros = delay.map_or(0, |_| span / 1000);
        let delays = delay.unwrap_or(0) * micros;
        self.second(at).flows[flow].add(&Totals { sent_bits, delivered_bits, delays, micros });
    }

    fn tunnel(&mut self, sample: &TunnelSample) {
        self.second(sample.at).offered_bits[sample.dir] += sample.offered_bits;
    }
}
