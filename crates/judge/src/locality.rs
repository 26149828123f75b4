//! Locality: which flows were over twice as slow as a path with room, second by second and in the last minute.
//!
//! Only the seconds in which a flow was over twice as slow as its least possible delay are kept. They are compared
//! with the paths that had room at the end of the run, when all loads and drains are known.

use std::ops::Range;

use neap_scenario::{FlowIx, FlowKind, MILLISECOND, Nanos, SECOND, to_seconds};
use smallvec::SmallVec;

use crate::paths::{Bounds, Path, PathLog};
use crate::room::{Room, Stay, skew};
use crate::tally::{Tally, flow_name};
use crate::terms::{PATIENCE, SETTLING, SEVERE_GAP, SEVERE_PATIENCE, twice_as_fast};
use crate::timeline::Timeline;
use crate::{Mode, Sample};

/// A flow that lost this many packets and delivered none is slower than any path. Fewer may be chance.
const NOTHING_OF: u32 = 3;
/// The loss of a real packet is known this many seconds after later ones have arrived, at most.
const LATE_SECONDS: u64 = 5;

/// The sum of some samples of one flow.
#[derive(Clone, Default)]
struct Seen {
    during: Range<Nanos>,
    /// The flow's time that the samples stand for, and the part of it with a known delay.
    span_ns: f64,
    timed_ns: f64,
    weighted_delay_ns: f64,
    delivered_bits: f64,
    undelivered: u32,
}

impl Seen {
    fn of(sample: &Sample, delay_ns: Option<f64>) -> Self {
        let span = sample.span.max(1);
        Self {
            during: sample.at..sample.at + span,
            span_ns: span as f64,
            timed_ns: delay_ns.map_or(0.0, |_| span as f64),
            weighted_delay_ns: delay_ns.unwrap_or(0.0) * span as f64,
            delivered_bits: sample.delivered_bits,
            undelivered: u32::from(delay_ns.is_none()),
        }
    }

    fn add(&mut self, more: &Self) {
        let start =
            if self.span_ns > 0.0 { self.during.start.min(more.during.start) } else { more.during.start };
        self.during = start..self.during.end.max(more.during.end);
        self.span_ns += more.span_ns;
        self.timed_ns += more.timed_ns;
        self.weighted_delay_ns += more.weighted_delay_ns;
        self.delivered_bits += more.delivered_bits;
        self.undelivered += more.undelivered;
    }

    fn second(&self) -> u64 {
        self.during.start / SECOND
    }

    fn is_telling(&self, mode: Mode) -> bool {
        self.timed_ns > 0.0 || self.undelivered >= if mode == Mode::Sim { 1 } else { NOTHING_OF }
    }

    fn mean(&self) -> Mean {
        let millis = |time: Nanos| (time / MILLISECOND) as u32;
        Mean {
            from_ms: millis(self.during.start),
            until_ms: millis(self.during.end).max(millis(self.during.start) + 1),
            span_s: (self.span_ns / 1e9) as f32,
            delay_ns: if self.timed_ns > 0.0 {
                (self.weighted_delay_ns / self.timed_ns) as f32
            } else {
                f32::INFINITY
            },
            delivered_bps: (self.delivered_bits * 1e9 / self.span_ns) as f32,
        }
    }
}

/// A flow's mean delay over some time, in a form small enough to keep millions.
#[derive(Clone, Copy)]
struct Mean {
    from_ms: u32,
    until_ms: u32,
    span_s: f32,
    /// Infinite if nothing arrived.
    delay_ns: f32,
    delivered_bps: f32,
}

impl Mean {
    fn stay(&self, flow: FlowIx) -> Stay {
        let during = Nanos::from(self.from_ms) * MILLISECOND..Nanos::from(self.until_ms) * MILLISECOND;
        Stay { flow, during, delivered_bps: self.delivered_bps.into() }
    }

    /// A path shows the flow to be slow if it takes less than this.
    fn below(&self, mode: Mode) -> Nanos {
        twice_as_fast(mode, self.delay_ns as Nanos)
    }

    /// `own` is the delay of the flow's path when empty, which tells a wrong path from a wait on the right one.
    fn beside(&self, own: Option<Nanos>, other: Nanos) -> String {
        let path = own.map(|own| format!(" on a path of {:.2} ms", own as f64 / 1e6)).unwrap_or_default();
        let fate = match self.delay_ns.is_finite() {
            true => format!("took {:.2} ms{path}", self.delay_ns / 1e6),
            false => "delivered nothing".into(),
        };
        format!("{fate} beside a path with room that takes {:.2} ms", other as f64 / 1e6)
    }
}

#[derive(Clone, Default)]
struct FlowRecord {
    /// The least delay that any path ever has.
    bound: Nanos,
    /// The seconds for which samples may still come, in order.
    open: SmallVec<[Seen; 1]>,
    closed_before: u64,
    /// Each second that may have been slow, and whether the one before may have been too.
    suspects: Vec<(Mean, bool)>,
    was_suspect: bool,
    last_minute: Seen,
    seen_s: f32,
    settled_s: f32,
}

impl FlowRecord {
    /// Closes the seconds before `second`. One that tells too little is joined to the next.
    fn close_before(&mut self, second: u64, mode: Mode) {
        while self.open.first().is_some_and(|first| first.second() < second) {
            if !self.open[0].is_telling(mode) {
                if self.open.get(1).is_none_or(|next| next.second() >= second) {
                    return;
                }
                let next = self.open.remove(1);
                self.open[0].add(&next);
                continue;
            }
            let seen = self.open.remove(0);
            let (mean, settled) = (seen.mean(), seen.during.start >= SETTLING);
            let suspect = self.bound < mean.below(mode);
            self.suspects.extend(suspect.then_some((mean, self.was_suspect)));
            (self.was_suspect, self.closed_before) = (suspect, seen.second() + 1);
            self.seen_s += mean.span_s;
            self.settled_s += if settled { mean.span_s } else { 0.0 };
        }
    }
}

pub struct Locality {
    mode: Mode,
    asymmetric: bool,
    flows: Vec<FlowRecord>,
}

/// What was found of one flow.
#[derive(Default)]
pub struct Slowness {
    slow_s: f64,
    /// When it had been slow for too long, and how.
    too_long: Option<(Nanos, String)>,
    severe: Option<(Nanos, String)>,
    over_2x: bool,
    over_2x_any: bool,
}

#[derive(Default)]
pub struct SlowFlows {
    pub too_long: Tally,
    pub severe: Tally,
    pub share: f64,
    pub over_2x: u64,
    pub over_2x_any: u64,
    /// How many flows were seen for long enough to break the promise.
    pub judged: usize,
}

impl Locality {
    pub fn new(timeline: &Timeline, bounds: &Bounds, mode: Mode) -> Self {
        let differ = |dir| {
            let delays =
                |dir| timeline.all_params(dir).map(|params| params.empty_delay(timeline.packet_bytes));
            !delays(dir).eq(delays(dir ^ 1))
        };
        let flows = timeline.scenario.flows.iter();
        Self {
            mode,
            asymmetric: (0..timeline.scenario.dirs()).any(differ),
            flows: flows
                .map(|flow| FlowRecord { bound: bounds.between(flow.from, flow.to), ..FlowRecord::default() })
                .collect(),
        }
    }

    /// A sample of a flow whose ends are connected, and which is now on `path`.
    pub fn add(&mut self, timeline: &Timeline, sample: &Sample, path: Option<&Path>) {
        let dirs = path.filter(|_| self.asymmetric).into_iter().flat_map(Path::dirs);
        let skew: i64 = dirs.map(|dir| skew(timeline, dir, timeline.bytes(sample.flow), sample.at)).sum();
        let seen = Seen::of(
            sample,
            sample.delay.map(|delay| delay as f64 + timeline.delays.corrections(skew)[0] as f64),
        );
        let (record, second) = (&mut self.flows[sample.flow], seen.second());
        if timeline.last_minute().contains(&sample.at) {
            record.last_minute.add(&seen);
        }
        record.close_before(
            second.saturating_sub(if self.mode == Mode::Sim { 0 } else { LATE_SECONDS }),
            self.mode,
        );
        match record.open.binary_search_by_key(&second, Seen::second) {
            Ok(place) => record.open[place].add(&seen),
            Err(place) if second >= record.closed_before => record.open.insert(place, seen),
            Err(_) => {}
        }
    }

    /// What a bulk flow delivered, apart from its samples.
    pub fn add_bulk(&mut self, timeline: &Timeline, flow: FlowIx, at: Nanos, bits: f64) {
        let record = &mut self.flows[flow];
        let minute = timeline.last_minute().contains(&at).then_some(&mut record.last_minute);
        let second = record.open.iter_mut().rfind(|seen| seen.during.start <= at);
        second.into_iter().chain(minute).for_each(|seen| seen.delivered_bits += bits);
    }

    /// Ends the record. It must come before [`Self::assess`].
    pub fn close(&mut self) {
        self.flows.iter_mut().for_each(|record| record.close_before(u64::MAX, self.mode));
    }

    /// For how many seconds the flow had a path with room that took less than `below` gives. Also when that had lasted
    /// for `patience` on end, in words.
    fn behind(
        &self,
        timeline: &Timeline,
        room: &mut Room,
        (flow, paths): (FlowIx, &PathLog),
        patience: Nanos,
        below: impl Fn(&Mean) -> Nanos,
    ) -> (f64, Option<(Nanos, String)>) {
        let (mut slow_s, mut too_long, mut slow_since) = (0.0, None, None);
        for &(mean, follows) in &self.flows[flow].suspects {
            let stay = mean.stay(flow);
            let Some(other) = room.with_room(&stay, paths, below(&mean)) else {
                slow_since = None;
                continue;
            };
            slow_s += if stay.during.start >= SETTLING { mean.span_s.into() } else { 0.0 };
            // Time in which the flow's ends were apart has no samples, and ends a spell.
            let unbroken = |spell: &Range<Nanos>| {
                follows
                    && timeline
                        .upsets(&(spell.end..stay.during.start))
                        .iter()
                        .all(|&at| timeline.connected(flow, at))
            };
            let since = slow_since.filter(unbroken).map_or(stay.during.start, |spell| spell.start);
            slow_since = Some(since..stay.during.end);
            if stay.during.end - since >= patience && too_long.is_none() {
                let (name, since) = (flow_name(timeline.scenario, flow), to_seconds(since));
                let (at, kind) = (stay.during.start, timeline.kind(flow));
                let own = paths
                    .at(at)
                    .and_then(|it| it.dirs().map(|dir| timeline.empty_delay(dir, kind, at)).sum());
                let example =
                    format!("{name} had been slow since {since:.0} s, and {}", mean.beside(own, other));
                too_long = Some((stay.during.end, example));
            }
        }
        (slow_s, too_long)
    }

    pub fn assess(&self, timeline: &Timeline, room: &mut Room, flow: FlowIx, paths: &PathLog) -> Slowness {
        let (slow_s, too_long) =
            self.behind(timeline, room, (flow, paths), PATIENCE, |mean| mean.below(self.mode));
        let (record, mut slowness) =
            (&self.flows[flow], Slowness { slow_s, too_long, ..Slowness::default() });
        if slowness.too_long.is_some() && timeline.scenario.flows[flow].kind == FlowKind::Steady {
            let far_below =
                |mean: &Mean| mean.below(self.mode).min((mean.delay_ns as Nanos).saturating_sub(SEVERE_GAP));
            (_, slowness.severe) = self.behind(timeline, room, (flow, paths), SEVERE_PATIENCE, far_below);
        }
        if record.last_minute.is_telling(self.mode) {
            let mean = record.last_minute.mean();
            let (stay, below) = (mean.stay(flow), mean.below(self.mode));
            slowness.over_2x_any = record.bound < below && room.any_below(&stay, paths, below);
            slowness.over_2x = slowness.over_2x_any && room.with_room(&stay, paths, below).is_some();
        }
        slowness
    }

    pub fn sum(&self, each: impl IntoIterator<Item = Slowness>) -> SlowFlows {
        let mut sum = SlowFlows::default();
        for (record, slowness) in self.flows.iter().zip(each) {
            // A flow whose samples have gaps can be found slow before they add up to that long.
            sum.judged +=
                usize::from(slowness.too_long.is_some() || f64::from(record.seen_s) >= to_seconds(PATIENCE));
            sum.share += slowness.slow_s;
            sum.over_2x += u64::from(slowness.over_2x);
            sum.over_2x_any += u64::from(slowness.over_2x_any);
            sum.too_long.extend(slowness.too_long);
            sum.severe.extend(slowness.severe);
        }
        sum.share /=
            self.flows.iter().map(|record| f64::from(record.settled_s)).sum::<f64>().max(f64::MIN_POSITIVE);
        sum
    }
}
