//! Finds the outages of single flows, while others of their class still arrive.
//!
//! What a flow sent into a hole of its [lane](super::lanes) is surely lost. But other flows in the lane may fill the
//! hole, and the report has room for only the longest. So any of a lane's flows may have had all of that lane's other
//! losses in a row, which sets a bound to its outage.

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

/// Follows the flows of one class to one destination.
#[derive(Default)]
pub(super) struct FlowGaps {
    flows: BTreeMap<FlowId, Flow>,
    /// Since when each crowded lane has had losses in every block that its holes do not explain.
    unexplained_since: BTreeMap<u8, Time>,
    /// When the last packet of any flow was sent that was delivered.
    last_delivered: Time,
}

/// How many packets each of the `sent` lanes has lost. The report's counts wrap, so this is the remainder by 256.
/// Without a report, any lane may have lost `all` that the block has.
fn losses(sent: &SentLanes, report: Option<&Lanes>, all: u32) -> Vec<u32> {
    let Some(report) = report else { return sent.0.iter().map(|it| it.1.packets.min(all)).collect() };
    let counts = BTreeMap::from_iter(report.delivered.iter().zip(&report.counts));
    let lost = |(number, lane): &(u8, SentLane)| match counts.get(number) {
        Some(&&count) => {
            Some((lane.packets as u8).wrapping_sub(count).into()).filter(|&it| it < lane.packets)
        }
        None => Some(lane.packets),
    };
    sent.0.iter().map(|it| lost(it).unwrap_or(0)).collect()
}

impl FlowGaps {
    /// Takes the next block with the ticks that were `delivered`, the number of packets that it has `lost`, and the
    /// `report` of its lanes.
    /// Gives the longest outage that a flow has surely had by itself, and the longest that one may have had.
    pub fn take(
        &mut self,
        period: Period,
        sent: &SentLanes,
        delivered: &Ticks,
        lost: u32,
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
        let earlier = std::mem::take(&mut self.unexplained_since);
        let (mut least, mut most) = (Span::ZERO, Span::ZERO);
        for (&(number, ref lane), lost) in sent.0.iter().zip(losses(sent, report, lost)) {
            let holes = Vec::from_iter(report.iter().flat_map(|it| &it.holes).filter(|it| it.lane == number));
            let is_dark = report.is_some_and(|it| !it.delivered.contains(number));
            let is_lost = |tick: u8| {
                is_dark
                    || !delivered.contains(tick)
                    || holes.iter().any(|it| tick.wrapping_sub(it.first) < it.length)
            };
            let missed = |ticks: &Ticks| ticks.iter().filter(|&it| is_lost(it)).count();
            let is_explained = is_dark || lane.flows.len() == 1 && !holes.is_empty();
            let unexplained = if is_explained { 0 } else { lane.unexplained_ticks(lost, missed) };
            // Nothing is known of the further flows of a crowded lane.
            if unexplained > 0 && lane.is_crowded {
                let since = earlier.get(&number).copied().unwrap_or(period.from);
                self.unexplained_since.insert(number, since);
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
                let lost = if unexplained > 0 { unexplained + missed(ticks) } else { 0 };
                most = most.max(flow.bound(packets.iter().map(|it| it.0.0), lost));
            }
        }
        let kept_for =
            if self.flows.len() > MOST_REMEMBERED { period.until - period.from } else { REMEMBERED_FOR };
        self.flows.retain(|_, it| period.until - it.last_sent < kept_for);
        (least, most)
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
        let before = self.delivered_since.filter(|_| self.unbroken as usize > sent.clone().count());
        let times = Vec::from_iter(before.or(sent.clone().next()).into_iter().chain(sent));
        let last = times.len() - 1;
        self.delivered_since = Some(times[last.saturating_sub(lost)]);
        let is_one_flow = self.unbroken >= ESTABLISHED_BY;
        (0..last)
            .filter(|_| lost > 0 && is_one_flow)
            .map(|from| times[last.min(from + lost + 1)] - times[from])
            .max()
            .unwrap_or_default()
    }
}
