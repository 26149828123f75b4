//! Tells the judge what tunnels and flows have carried, and how long it took.
//!
//! All are sampled twice a second. In between, a flow's sample is cut short at any tick at which its delay has moved,
//! so a spike of delay counts for as long as it lasted, and a flow whose delay holds still costs nothing.

use neap_judge::{Sample, TunnelSample};
use neap_scenario::{DirIx, FlowIx, Nanos};

use super::World;
use crate::{Observer, PACKET_BYTES};

/// A delay has moved once it has changed by this much, and by one part in `PARTS` of its own rise above the least.
const LEAST_MOVE: Nanos = 250_000;
const PARTS: Nanos = 16;

fn has_moved(old: Nanos, new: Nanos, least: Nanos) -> bool {
    old.abs_diff(new) > LEAST_MOVE.max(old.saturating_sub(least) / PARTS)
}

impl World<'_, '_> {
    /// The flow's delay now, unless it is dark. `known` spares working out a direction's.
    pub fn delay(&self, index: FlowIx, known: impl Fn(DirIx) -> Option<Nanos>) -> Option<Nanos> {
        let flow = &self.fluid.flows[index];
        let hop = |dir| {
            known(dir).unwrap_or_else(|| self.fleet.wire(dir).pipe().mean_delay(self.front, flow.bytes))
        };
        flow.lit.then(|| self.fluid.wait(index) + flow.dirs().map(hop).sum::<Nanos>())
    }

    /// Ends the samples of the flows whose delay has moved.
    pub fn sample_moved(&mut self, observer: &mut dyn Observer) {
        let dirs: Vec<_> = std::iter::from_fn(|| self.samples.watched.pop()).collect();
        for dir in dirs {
            let pipe = self.fleet.wire(dir).pipe();
            let wait = pipe.queue_delay(self.now);
            if has_moved(self.samples.waits[dir], wait, 0) {
                self.samples.waits[dir] = wait;
                self.fluid.retime(dir);
            }
            if pipe.is_busy(self.now) {
                self.samples.watched.add(dir as u32);
            }
        }
        while let Some(index) = self.fluid.to_time.pop() {
            let flow = &self.fluid.flows[index];
            if flow.role.is_copy() {
                continue;
            }
            let (old, new) = (self.samples.flows[index].1, self.delay(index, |_| None));
            let least = flow.dirs().map(|dir| self.fleet.wire(dir).pipe().params().delay).sum();
            let moved = old.zip(new).map_or(old != new, |(old, new)| has_moved(old, new, least));
            if moved && flow.running {
                self.sample_flow(index, old, observer);
                self.samples.flows[index].1 = new;
            }
        }
    }

    /// The flow has just started.
    pub fn begin_samples(&mut self, index: FlowIx) {
        self.samples.flows[index] = (self.now, self.delay(index, |_| None));
    }

    /// Tells the judge what every tunnel and flow has carried since the last time.
    pub fn sample_all(&mut self, observer: &mut dyn Observer) {
        let (now, at, span) = (self.now, self.samples.taken - self.zero, self.now - self.samples.taken);
        if span == 0 {
            return;
        }
        self.sample_moved(observer);
        self.samples.taken = now;
        self.judge.control_bytes(
            at,
            self.fleet.groups.iter_mut().map(|group| std::mem::take(&mut group.control_bytes)).sum(),
        );
        let mut delays = Vec::with_capacity(self.scenario.dirs());
        for dir in 0..self.scenario.dirs() {
            let wire = self.fleet.wire_mut(dir);
            let (offered_bits, queue_delay) = (wire.take_offered(now), wire.pipe().queue_delay(now));
            let sample = TunnelSample { dir, at, span, offered_bits, queue_delay };
            observer.tunnel(&sample);
            self.judge.tunnel_sample(sample);
            self.samples.waits[dir] = queue_delay;
            delays.push(wire.pipe().mean_delay(now, PACKET_BYTES));
        }
        for index in 0..self.scenario.flows.len() {
            let flow = &self.fluid.flows[index];
            let known = |dir: DirIx| (flow.bytes == PACKET_BYTES).then(|| delays[dir]);
            let delay = if flow.running { self.delay(index, known) } else { flow.last_delay };
            self.sample_flow(index, delay, observer);
            self.samples.flows[index].1 = delay;
        }
    }

    /// Ends the flow's present sample, in which it had `delay`, and begins the next.
    fn sample_flow(&mut self, index: FlowIx, delay: Option<Nanos>, observer: &mut dyn Observer) {
        let (now, flow) = (self.now, &mut self.fluid.flows[index]);
        let at = std::mem::replace(&mut self.samples.flows[index].0, now) - self.zero;
        let (sent_bits, delivered_bits) = (flow.sent.take(now), flow.delivered.take(now));
        if sent_bits > 0.0 {
            let copy = flow.role.copy();
            let span = self.scenario.flows[index].stop.min(self.time()).saturating_sub(at);
            let sample = Sample { flow: index, at, span, sent_bits, delivered_bits, delay };
            if let Some(copy) = copy {
                return self.sample_protected(sample, copy, observer);
            }
            observer.flow(&sample);
            let held_back = delivered_bits < sent_bits;
            self.judge.spread_sample(sample, if held_back { self.fluid.spread(index) } else { 0 });
        }
    }

    /// Reports a protected flow's sample in two parts, of which the second has the packets that only the slower of its paths
    /// has delivered. The sample comes with the delay of the originals.
    fn sample_protected(&mut self, sample: Sample, copy: FlowIx, observer: &mut dyn Observer) {
        self.judge.repair_sent(sample.sent_bits, self.fluid.flows[copy].sent.take(self.now));
        self.judge.originals_lost(&sample, 1.0 - self.fluid.expected(copy).take(self.now) / sample.sent_bits);
        // Copies that have stopped or gone dark since may have delivered a part.
        let copy_delay = self.delay(copy, |_| None).map(|delay| delay + self.fluid.held_back(copy));
        let last_delay = &mut self.fluid.flows[copy].last_delay;
        *last_delay = copy_delay.or(*last_delay);
        let (delays, arrived) = ([sample.delay, *last_delay], self.fluid.take_arrived(self.now, copy));
        let faster =
            usize::from(delays[1].is_some_and(|copies| delays[0].is_none_or(|originals| copies < originals)));
        let late_bits = (sample.delivered_bits - arrived[faster]).clamp(0.0, sample.sent_bits);
        let late_span = (sample.span as f64 * late_bits / sample.sent_bits) as Nanos;
        let (span, sent_bits) = (sample.span - late_span, sample.sent_bits - late_bits);
        let early = Sample {
            span,
            sent_bits,
            delivered_bits: sample.delivered_bits - late_bits,
            delay: delays[faster],
            ..sample
        };
        let late = Sample {
            at: sample.at + span,
            span: late_span,
            sent_bits: late_bits,
            delivered_bits: late_bits,
            delay: delays[1 - faster],
            ..sample
        };
        for part in [early, late].into_iter().filter(|part| part.span > 0) {
            observer.flow(&part);
            self.judge.sample(part);
        }
    }
}
