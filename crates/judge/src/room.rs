//! How full each queue was through the run, and so which paths had room for a flow.

use std::ops::Range;

use neap_scenario::{DirIx, FlowIx, FlowKind, MILLISECOND, Metered, Nanos, QueueIx, SECOND};

use crate::TunnelSample;
use crate::paths::{Path, PathLog, Search};
use crate::terms::{ROOM_BELOW_LOAD, ROOM_BELOW_LOSS};
use crate::timeline::Timeline;

/// Load is a mean over this long.
pub const BIN: Nanos = SECOND / 2;
/// The count in a bin of a queue that is offered just its rate.
const WHOLE: f64 = 10_000.0;
/// A queue counts as empty, and takes no memory, until one bin has this much.
const TRACE: f64 = 0.001;

/// For each queue and bin, what was offered as a share of the rate, cross traffic included.
pub struct Fullness {
    bins: usize,
    queues: Vec<Vec<u16>>,
}

impl Fullness {
    pub fn new(timeline: &Timeline) -> Self {
        let scenario = timeline.scenario;
        let bins = scenario.duration.div_ceil(BIN) as usize;
        let mut fullness = Self { bins, queues: vec![Vec::new(); scenario.queues()] };
        for dir in (0..scenario.dirs()).filter(|&dir| timeline.all_params(dir).any(|it| it.cross_bps > 0.0)) {
            for bin in 0..bins {
                let middle = bin as Nanos * BIN + BIN / 2;
                let params = timeline.params(dir, middle);
                fullness.raise(scenario.queue(dir, params), bin, params.cross_bps / params.rate_bps);
            }
        }
        fullness
    }

    pub fn add(&mut self, timeline: &Timeline, sample: &TunnelSample) {
        let (params, end) = (timeline.params(sample.dir, sample.at), sample.at + sample.span.max(1));
        let share = sample.offered_bits / params.rate_bps * 1e9 / (end - sample.at) as f64;
        for bin in self.bins_of(&(sample.at..end)) {
            let overlap = end.min((bin as Nanos + 1) * BIN) - sample.at.max(bin as Nanos * BIN);
            self.raise(timeline.scenario.queue(sample.dir, params), bin, share * overlap as f64 / BIN as f64);
        }
    }

    fn raise(&mut self, queue: QueueIx, bin: usize, share: f64) {
        let bins = &mut self.queues[queue];
        if share >= TRACE || !bins.is_empty() {
            bins.resize(self.bins, 0);
            bins[bin] = bins[bin].saturating_add((share * WHOLE).round() as u16);
        }
    }

    fn bins_of(&self, during: &Range<Nanos>) -> Range<usize> {
        (during.start / BIN) as usize..(during.end.div_ceil(BIN) as usize).min(self.bins)
    }

    fn counts(&self, queue: QueueIx, during: &Range<Nanos>) -> &[u16] {
        self.queues[queue].get(self.bins_of(during)).unwrap_or_default()
    }

    pub fn mean(&self, queue: QueueIx, during: &Range<Nanos>) -> f64 {
        let counts = self.counts(queue, during);
        counts.iter().map(|&count| f64::from(count)).sum::<f64>() / WHOLE / counts.len().max(1) as f64
    }

    pub fn peak(&self, queue: QueueIx, during: &Range<Nanos>) -> f64 {
        self.counts(queue, during).iter().max().map_or(0.0, |&count| f64::from(count) / WHOLE)
    }
}

/// One flow for a while, as one that might have taken another path.
pub struct Stay {
    pub flow: FlowIx,
    pub during: Range<Nanos>,
    /// What it got through its own path, and so need not add to those queues.
    pub delivered_bps: f64,
}

/// Finds paths with room for one flow after another.
pub struct Room<'a> {
    timeline: &'a Timeline<'a>,
    fullness: &'a Fullness,
    search: Search<'a>,
    /// The last one found. It usually serves the same flow a second later.
    found: Option<(FlowIx, Path)>,
}

impl<'a> Room<'a> {
    pub fn new(timeline: &'a Timeline, fullness: &'a Fullness, search: Search<'a>) -> Self {
        Self { timeline, fullness, search, found: None }
    }

    /// The delay of a path that the flow may use, that had room throughout the stay, and that takes less than `below`.
    pub fn with_room(&mut self, stay: &Stay, paths: &PathLog, below: Nanos) -> Option<Nanos> {
        let (timeline, has_room) = (self.timeline, has_room(self.timeline, self.fullness, stay, paths));
        let delay = |dir| {
            lasting_delay(timeline, stay, dir, |dir, time| {
                is_sound(timeline, stay, dir, time) && has_room(dir, time)
            })
        };
        let known = self
            .found
            .as_ref()
            .filter(|found| found.0 == stay.flow && timeline.price(stay.flow, &found.1) == 0);
        let again = known.and_then(|(_, path)| path.dirs().map(delay).sum::<Option<Nanos>>());
        again.filter(|&total| total < below).or_else(|| {
            let (total, path) = self.usable(stay, paths, below, delay)?;
            self.found = Some((stay.flow, path));
            Some(total)
        })
    }

    /// Whether any path that the flow may use and that worked throughout the stay, full or not, takes less than `below`.
    pub fn any_below(&mut self, stay: &Stay, paths: &PathLog, below: Nanos) -> bool {
        let timeline = self.timeline;
        self.usable(stay, paths, below, |dir| lasting_delay(timeline, stay, dir, |_, _| true)).is_some()
    }

    /// The path that the flow's rule likes best and its delay, if that is less than `below`. It may cost more than the
    /// flow's own path only if the rule lets it pay for what it gains, or for room. `below` is then at most half of the
    /// flow's delay, or is unlimited.
    fn usable(
        &mut self,
        stay: &Stay,
        paths: &PathLog,
        below: Nanos,
        delay: impl Fn(DirIx) -> Option<Nanos>,
    ) -> Option<(Nanos, Path)> {
        let (timeline, rule) = (self.timeline, self.timeline.rule(stay.flow));
        let flow = &timeline.scenario.flows[stay.flow];
        let own = paths.at(stay.during.start.midpoint(stay.during.end)).filter(|path| path.dirs().len() > 0);
        let paid = own.map(|path| timeline.price(stay.flow, path));
        let allowance = if matches!(rule.metered, Metered::Saving(_)) { below } else { 0 };
        let limit = below.saturating_add(allowance).saturating_add(paid.unwrap_or(0));
        let (total, path) = self.search.best(rule, (flow.from, flow.to), limit, delay)?;
        let price = timeline.price(stay.flow, &path);
        let may_pay = rule.metered != Metered::Failure || paid.is_none_or(|paid| price <= paid);
        (total - price < below && may_pay).then(|| (total - price, path))
    }

    /// Whether the flow's rule would have had it take a path with fewer metered tunnels than its `own`, throughout the
    /// stay. That path needs no room where the flow is no overflow.
    pub fn has_cheaper(&mut self, stay: &Stay, paths: &PathLog, own: &Path) -> bool {
        let (timeline, has_room) = (self.timeline, has_room(self.timeline, self.fullness, stay, paths));
        let (flow, rule) = (&timeline.scenario.flows[stay.flow], timeline.rule(stay.flow));
        let suits = |dir, time| {
            let fills = flow.kind == FlowKind::Bulk && flow.rate_bps >= timeline.params(dir, time).rate_bps;
            is_sound(timeline, stay, dir, time)
                && (rule.metered == Metered::Failure || fills || has_room(dir, time))
        };
        let delay = |dir| lasting_delay(timeline, stay, dir, |_, _| true);
        let Some(own_delay) = own.dirs().map(delay).sum::<Option<Nanos>>() else { return false };
        // A saving that falls short by a little is below measurement.
        let (paid, doubt) = (timeline.price(stay.flow, own), MILLISECOND + own_delay / 8);
        let below = (own_delay + paid).saturating_sub(doubt);
        let best = self
            .search
            .best(rule, (flow.from, flow.to), below, |dir| lasting_delay(timeline, stay, dir, suits));
        best.is_some_and(|(_, path)| timeline.price(stay.flow, &path) < paid)
    }
}

/// Returns a test of whether a direction's queue would have had room for the flow.
fn has_room<'a>(
    timeline: &'a Timeline,
    fullness: &'a Fullness,
    stay: &'a Stay,
    paths: &'a PathLog,
) -> impl Fn(DirIx, Nanos) -> bool + Copy {
    let (flow, kind) = (&timeline.scenario.flows[stay.flow], timeline.kind(stay.flow));
    let own = paths.at(stay.during.start.midpoint(stay.during.end));
    // Up to the queue that drops it, a steady flow is there in full.
    let drops = |dir: DirIx| {
        fullness.mean(timeline.queue(dir, stay.during.start), &stay.during) >= ROOM_BELOW_LOAD
            || timeline.params(dir, stay.during.start).loss_of_data(kind) >= ROOM_BELOW_LOSS
    };
    let own = move || own.into_iter().flat_map(Path::dirs);
    let whole_hops = own().position(drops).filter(|_| flow.kind == FlowKind::Steady).unwrap_or(0);
    move |dir, time| {
        let queue = timeline.queue(dir, time);
        // A bulk flow with room would rise to its ceiling.
        let carried = match own().position(|dir| timeline.queue(dir, time) == queue) {
            Some(hop) if hop < whole_hops => 1.0,
            Some(_) => (stay.delivered_bps / flow.rate_bps).min(1.0),
            None => 0.0,
        };
        let more_bps = timeline.load_bps(stay.flow) * (1.0 - carried);
        fullness.mean(queue, &stay.during) + more_bps / timeline.params(dir, time).rate_bps < ROOM_BELOW_LOAD
    }
}

/// Whether the direction loses little of the flow by itself, and nothing on it is drained or throttled.
fn is_sound(timeline: &Timeline, stay: &Stay, dir: DirIx, time: Nanos) -> bool {
    let (sender, receiver) = timeline.scenario.ends(dir);
    timeline.params(dir, time).loss_of_data(timeline.kind(stay.flow)) < ROOM_BELOW_LOSS
        && !timeline.is_drained(timeline.scenario.flows[stay.flow].from, dir, time)
        && timeline.throttle(sender, time).or(timeline.throttle(receiver, time)).is_none()
}

/// The tunnel's delay, as far as the subject can know it. `None` unless the tunnel works
/// throughout the stay, and `suits` at its start and its end.
fn lasting_delay(
    timeline: &Timeline,
    stay: &Stay,
    dir: DirIx,
    suits: impl Fn(DirIx, Nanos) -> bool,
) -> Option<Nanos> {
    let (kind, first, last) = (timeline.kind(stay.flow), stay.during.start, stay.during.end - 1);
    let delay_at = |time| {
        let there = timeline.empty_delay(dir, kind, time).filter(|_| suits(dir, time))?;
        there.checked_add_signed(timeline.delays.corrections(skew(timeline, dir, kind.bytes, time))[1])
    };
    if timeline.dir_upset(dir, &(first + 1..last + 1)) {
        delay_at(first)
            .zip(delay_at(last))
            .filter(|_| timeline.worked_throughout(dir / 2, first, last))
            .map(|(a, b)| a.max(b))
    } else {
        delay_at(first)
    }
}

/// What to add to a direction's own delay to get the mean of both.
pub fn skew(timeline: &Timeline, dir: DirIx, bytes: usize, time: Nanos) -> i64 {
    let [there, back] = [dir, dir ^ 1].map(|dir| timeline.params(dir, time).empty_delay(bytes) as i64);
    (back - there) / 2
}
