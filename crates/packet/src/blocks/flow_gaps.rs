//! Finds the outages of single flows, while others of their class still arrive.
//!
//! What a flow sent into a hole of its [lane](super::lanes) is surely lost. But other flows in the lane may fill the
//! hole, and the report has room for only the longest. So if a lane has lost far more than its share, the count of its
//! losses sets a bound to the outage that one of its flows may have had.

use std::collections::BTreeMap;

use neap_core::{FlowId, Lanes, Span, Ticks, Time};

use super::clock::Period;
use super::gaps::{Gaps, SLOWEST, STEADY};
use super::lanes::{SentLane, SentLanes};

const REMEMBERED_FOR: Span = Span::secs(60);
/// Beyond so many flows, only those of the last block are remembered.
const MOST_REMEMBERED: usize = 4096;
/// Short flows that happen to use one port would pass for one slow flow. So a long outage counts only if its flow has
/// sent in so many ticks without a pause, or lost so many in a row.
const ESTABLISHED_BY: u32 = 8;
const LOST_IN_A_ROW: u32 = 3;
/// A lane stands out if the odds against its losses being chance are over e to this power, or about half a billion.
const STANDS_OUT: f64 = 20.0;

#[derive(Default)]
struct Flow {
    gaps: Gaps,
    last_sent: Time,
    last_silence: Span,
    unbroken: u32,
    /// When the first packet of the present outage was sent, and how many ticks that has lost.
    outage: Option<(Time, u32)>,
    /// Other flows' packets have been delivered in the midst of that outage. Otherwise it is the class's.
    is_passed_over: bool,
    /// A packet that it sent at this time or later has been delivered.
    delivered_since: Option<Time>,
}

/// A lane that has lost more than its share in each of the last blocks.
struct Suspicion {
    since: Time,
    /// The logarithm of the odds against chance.
    evidence: f64,
}

/// Follows the flows of one class to one destination.
#[derive(Default)]
pub(super) struct FlowGaps {
    flows: BTreeMap<FlowId, Flow>,
    suspicions: BTreeMap<u8, Suspicion>,
    /// When the last packet of any flow was sent that was delivered.
    last_delivered: Time,
}

/// How many packets each of the `sent` lanes has lost. The report's counts wrap, so this is the remainder by 256.
fn losses(sent: &SentLanes, report: Option<&Lanes>) -> Vec<u32> {
    let Some(report) = report else { return vec![0; sent.0.len()] };
    let counts = BTreeMap::from_iter(report.delivered.iter().zip(&report.counts));
    let lost = |(number, lane): &(u8, SentLane)| match counts.get(number) {
        Some(&&count) => {
            Some((lane.packets as u8).wrapping_sub(count).into()).filter(|&it| it < lane.packets)
        }
        None => Some(lane.packets),
    };
    sent.0.iter().map(|it| lost(it).unwrap_or(0)).collect()
}

/// The logarithm of the odds against a lane with this `share` of the packets having `lost` so many of `all` the losses
/// by chance. It is `None` unless they are more than its share.
fn evidence(lost: u32, all: u32, share: f64) -> Option<f64> {
    // A lane with most of the packets has nothing to stand out from.
    if share > 0.5 && lost == all && lost >= LOST_IN_A_ROW {
        return Some(STANDS_OUT);
    }
    let (lost, all) = (f64::from(lost), f64::from(all));
    let term = |seen: f64, share: f64| if seen > 0.0 { seen * (seen / (all * share)).ln() } else { 0.0 };
    (lost > all * share).then(|| term(lost, share) + term(all - lost, 1.0 - share))
}

impl FlowGaps {
    /// Takes the next block with the ticks that were `delivered`, and the `report` of its lanes if it has lost anything.
    /// Gives the longest outage that a flow has surely had by itself, and the longest that one may have had.
    pub fn take(
        &mut self,
        period: Period,
        sent: &SentLanes,
        delivered: &Ticks,
        report: Option<&Lanes>,
    ) -> (Span, Span) {
        // Each tick's time, and that of the last delivered one before it.
        let mut times = [(Time(0), Time(0)); 256];
        for (tick, time) in period.ticks() {
            times[usize::from(tick)] = (time, self.last_delivered);
            if delivered.contains(tick) {
                self.last_delivered = time;
            }
        }
        let losses = losses(sent, report);
        let all_lost = losses.iter().sum();
        let all_sent: f64 = sent.0.iter().map(|it| f64::from(it.1.packets)).sum();
        let (mut least, mut most) = (Span::ZERO, Span::ZERO);
        for (&(number, ref lane), lost) in sent.0.iter().zip(losses) {
            let holes = Vec::from_iter(report.iter().flat_map(|it| &it.holes).filter(|it| it.lane == number));
            let is_dark = report.is_some_and(|it| !it.delivered.contains(number));
            let is_lost = |tick: u8| {
                is_dark
                    || !delivered.contains(tick)
                    || holes.iter().any(|it| tick.wrapping_sub(it.first) < it.length)
            };
            let is_explained = is_dark || lane.flows.len() == 1 && !holes.is_empty();
            let evidence =
                evidence(lost, all_lost, f64::from(lane.packets) / all_sent).filter(|_| !is_explained);
            let suspect_since = self.suspect(number, period, evidence);
            if let Some(since) = suspect_since.filter(|_| lane.is_crowded && lost > 0) {
                most = most.max(period.until - since + SLOWEST);
            }
            for (id, ticks) in &lane.flows {
                let flow = self.flows.entry(*id).or_default();
                let mut packets =
                    Vec::from_iter(ticks.iter().map(|it| (times[usize::from(it)], is_lost(it))));
                packets.sort_unstable();
                for &((time, last_delivered), is_lost) in &packets {
                    least = least.max(flow.take(time, is_lost, last_delivered));
                }
                let possible = flow.bound(packets.iter().map(|it| it.0.0), lost as usize);
                most = suspect_since.map_or(most, |_| most.max(possible));
            }
        }
        let kept_for =
            if self.flows.len() > MOST_REMEMBERED { period.until - period.from } else { REMEMBERED_FOR };
        self.flows.retain(|_, it| period.until - it.last_sent < kept_for);
        (least, most)
    }

    /// The same for a report that has no lanes, as a node of 0.4.0 has written or relayed it. Any flow may have had all of
    /// the `lost` packets that the class's own outages do not explain. Gives only the longest outage that one may have had.
    pub fn take_without_lanes(
        &mut self,
        period: Period,
        sent: &SentLanes,
        delivered: &Ticks,
        lost: u32,
    ) -> Span {
        let flows = Vec::from_iter(sent.0.iter().flat_map(|(_, lane)| &lane.flows));
        let missed = |ticks: &Ticks| ticks.iter().filter(|&it| !delivered.contains(it)).count();
        let unexplained = (lost as usize).saturating_sub(flows.iter().map(|(_, ticks)| missed(ticks)).sum());
        let (mut earlier, mut most) = (std::mem::take(self).flows, Span::ZERO);
        for (id, ticks) in &flows {
            let delivered_since = earlier.remove(id).and_then(|it| it.delivered_since);
            let flow = self.flows.entry(*id).or_insert(Flow { delivered_since, ..Flow::default() });
            let times = Vec::from_iter(period.ticks().filter(|it| ticks.contains(it.0)).map(|it| it.1));
            most = most.max(flow.bound(times.into_iter(), unexplained + missed(ticks)));
        }
        if unexplained > 0 && flows.len() > 1 { most } else { Span::ZERO }
    }

    /// Adds a block's `evidence` against a lane. If that stands out now, or did until this block, says since when.
    fn suspect(&mut self, lane: u8, period: Period, evidence: Option<f64>) -> Option<Time> {
        let mut suspicion =
            self.suspicions.remove(&lane).unwrap_or(Suspicion { since: period.from, evidence: 0.0 });
        suspicion.evidence += evidence.unwrap_or(0.0);
        let since = (suspicion.evidence >= STANDS_OUT).then_some(suspicion.since);
        self.suspicions.extend(evidence.map(|_| (lane, suspicion)));
        since
    }
}

impl Flow {
    /// Gives how long its own outage has lasted by this packet.
    fn take(&mut self, sent: Time, is_lost: bool, last_delivered: Time) -> Span {
        let silence = sent - std::mem::replace(&mut self.last_sent, sent);
        let has_paused = silence > SLOWEST.max(std::mem::replace(&mut self.last_silence, silence) * 5 / 4);
        self.unbroken = if has_paused && self.outage.is_none() { 1 } else { self.unbroken.saturating_add(1) };
        let ended = self.gaps.take(sent, is_lost, None);
        let own = self.own(ended);
        if ended.is_some() {
            (self.outage, self.is_passed_over) = (None, false);
        }
        if is_lost {
            let (began, ticks) = self.outage.get_or_insert((sent, 0));
            *ticks += 1;
            self.is_passed_over |= last_delivered > *began;
        }
        own.or(self.own(self.gaps.unended())).unwrap_or_default()
    }

    /// The present outage's `length`, if it counts as this flow's.
    fn own(&self, length: Option<Span>) -> Option<Span> {
        let is_one_flow =
            self.unbroken >= ESTABLISHED_BY || self.outage.is_some_and(|it| it.1 >= LOST_IN_A_ROW);
        length.filter(|&it| self.is_passed_over && (is_one_flow || it <= STEADY))
    }

    /// Takes the times at which it `sent` in a block. Gives its longest outage, had it `lost` so many of those in a row.
    fn bound(&mut self, sent: impl Iterator<Item = Time> + Clone, lost: usize) -> Span {
        let times = Vec::from_iter(self.delivered_since.or(sent.clone().next()).into_iter().chain(sent));
        let last = times.len() - 1;
        self.delivered_since = Some(times[last.saturating_sub(lost)]);
        (0..last).map(|from| times[last.min(from + lost + 1)] - times[from]).max().unwrap_or_default()
    }
}
