//! Works out what became of one of the ingress's blocks, from its own counts and the egress's report.

use std::ops::Range;

use neap_core::{
    BlockReport, Histogram, InStep, Span, StreamCount, StreamId, Survivors, Ticks, Time, Uncounted,
};

use super::arrived::UNKNOWN_SILENCE;
use super::clock::{BLOCK, DATED_WITHIN, Period, TICK};
use super::flow_gaps::FlowGaps;
use super::gaps::{Gaps, SLOWEST, STEADY};
use super::lanes::SentLanes;
use super::probes::Probes;
use super::table::{ByStream, MAY_EXPIRE};

/// A packet that has not arrived this long after the end of its block is lost.
pub(super) const LOST_AFTER: Span = Span::secs(4);
/// A smaller slip of the clocks is not corrected, since that rounds each delay a second time.
const LEAST_SLIP_US: u32 = 300;
/// A wait in the device is dated by the hellos that arrived meanwhile, so it may be longer by the time between two.
const WAIT_ERROR: Span = Span::millis(200);
/// A tunnel's repeats show only where they outnumber its losses. So there are taken to be several times as many, in
/// the next blocks too.
const REPEATS_FOR_EACH_SEEN: u32 = 4;
const REPEATS_RECUR_WITHIN: Span = Span::secs(60);

/// What the node knows of a destination.
#[derive(Clone, Default)]
pub struct FarEnd {
    /// The last time in which it had no route. That ends at [`Time::NEVER`] while it lasts.
    pub unrouted: Option<Range<Time>>,
    /// The last times in which the host may have refused packets for it.
    pub refused: Vec<Range<Time>>,
}

/// Why it is not known what became of some packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unknown {
    NoReport,
    Uncounted(Uncounted),
    /// They did not arrive, but had so low a TTL that they may not have been meant to.
    Expired,
    /// More have lately arrived than were sent, so repeats may have made up for lost ones.
    Repeats,
}

/// What became of a block.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The number in its stamps, which has [a meaning](super::Pairings::meaning).
    pub class: u16,
    pub period: Range<Time>,
    /// The packets whose fate is known, and those of them that were not delivered.
    pub packets: u32,
    pub lost: u32,
    pub lost_before_repair: u32,
    /// For each stream, the packets that were sent on it, those that it lost, and those that the egress refused.
    pub streams: Vec<(StreamId, [u32; 3])>,
    /// Further packets, whose fate is not.
    pub unknown: Option<(u32, Unknown)>,
    /// It lacks some delivered packets if the clocks were not in step.
    pub delays: Histogram,
    pub worst: Span,
    /// See [`InStep::skew`].
    pub skew: Span,
    pub longest_gap: Span,
    /// How long a gap may have been, if packets of unknown fate were lost.
    pub possible_gap: Span,
    /// The longest that the egress went without a packet, if only as the sender paused. It may not know.
    pub silence: Option<Span>,
}

/// A class's outages, if all its packets of unknown fate were delivered, and if all were lost.
#[derive(Default)]
pub(super) struct Outages {
    pub certain: Gaps,
    pub possible: Gaps,
    /// The last packet that was delivered may have been so late, which shortens the outage after it.
    pub lateness: Span,
    flows: FlowGaps,
    /// The most packets that a block has lately had too many, and when any last had.
    surplus: (u32, Time),
}

impl Outages {
    /// Takes the `surplus` of a block that began at this time. Gives how many lost packets its count may hide.
    fn hidden_by_repeats(&mut self, began: Time, surplus: u32) -> u32 {
        let earlier = if began - self.surplus.1 < REPEATS_RECUR_WITHIN { self.surplus.0 } else { 0 };
        if surplus > 0 {
            self.surplus = (earlier.max(surplus), began);
        }
        earlier.max(surplus).saturating_mul(REPEATS_FOR_EACH_SEEN)
    }
}

pub(super) struct Reported {
    pub report: BlockReport,
    /// Why the egress may have missed some of the packets.
    pub uncounted: Option<Uncounted>,
    /// `None` if the report's times are not to be trusted.
    pub clocks: Option<InStep>,
}

#[derive(Default)]
pub(super) struct Block {
    pub period: Period,
    pub stamped: ByStream,
    pub stamped_ticks: Ticks,
    pub dropped: u32,
    pub dropped_ticks: Ticks,
    pub longest_wait: Span,
    /// Some of its packets had waited so long that the egress has other ticks for them.
    pub is_misdated: bool,
    pub lanes: SentLanes,
    pub probes: Probes,
    pub reported: Option<Box<Reported>>,
}

impl Reported {
    fn stall(&self) -> Span {
        self.clocks.map_or(Span::ZERO, |_| self.report.stall)
    }

    /// Adds to an outage how much slower the packet was that ended it in this tick.
    fn with_lateness(&self, tick: u8, outage: Span) -> Span {
        let (resumed, late_ms) = self.report.resumed;
        let late_ms = if resumed == tick && self.clocks.is_some() { late_ms } else { 0 };
        Span(outage.0.saturating_add_signed(i64::from(late_ms) * 1000))
    }

    /// The egress's own measure of an outage that ended in this tick, unless that includes a pause of the sender's.
    fn silence_within(&self, tick: u8, outage: Span) -> Option<Span> {
        // Without clocks, the lateness is not known.
        let margin = if self.clocks.is_some() { TICK * 2 } else { SLOWEST };
        let BlockReport { silence, resumed: (resumed, _), .. } = self.report;
        let longest = self.with_lateness(tick, outage) + margin;
        (resumed == tick && silence > Span::ZERO && silence <= longest).then_some(silence)
    }

    /// The longest that the egress went without a packet, unless it had had none before.
    fn silence(&self) -> Option<Span> {
        Some(self.report.silence).filter(|&it| it < UNKNOWN_SILENCE)
    }

    /// How long a gap may have been that ended in this tick, if it may have been an `outage` at the sender.
    fn most_gap(&self, tick: u8, outage: Span) -> Span {
        match self.silence() {
            _ if self.report.resumed.0 != tick => outage,
            Some(silence) => outage.max(silence),
            None => outage + self.clocks.map_or(LOST_AFTER, |_| self.report.worst),
        }
    }

    /// Estimates the gap that an outage made, from its length at the sender.
    fn gap_of(&self, tick: u8, outage: Span) -> Span {
        let gap = self.with_lateness(tick, outage);
        // A queue that drops its oldest packets goes on delivering, so its outages are shorter than they seem from here.
        if self.report.delivered > 0 { gap.min(self.report.silence) } else { gap }
    }
}

impl Block {
    pub fn awaits_report(&self) -> bool {
        self.reported.is_none() && !self.stamped.0.is_empty()
    }

    /// The longest certain gap that ends in this block, and the longest possible one. `reported` is `None` if the fate
    /// of the stamped packets is unknown.
    pub fn gaps(&self, reported: Option<&Reported>, outages: &mut Outages, far: &FarEnd) -> (Span, Span) {
        let survivors = reported.and_then(|it| it.report.survivors.as_ref());
        let delivered = survivors.map_or(&self.stamped_ticks, |it| &it.ticks);
        let sent =
            |&(tick, _): &(u8, Time)| self.stamped_ticks.contains(tick) || self.dropped_ticks.contains(tick);
        let (mut certain, mut possible) = (reported.map_or(Span::ZERO, Reported::stall), Span::ZERO);
        let is_unclear =
            self.is_misdated && survivors.is_some() && reported.is_some_and(|it| it.report.delivered > 0);
        for (tick, time) in self.period.ticks().filter(sent) {
            let (is_lost, unrouted) = (!delivered.contains(tick), far.unrouted.as_ref());
            let least = outages.certain.take(
                time,
                is_lost && !(is_unclear && self.stamped_ticks.contains(tick)),
                unrouted,
            );
            outages.possible.bridge(time, &far.refused);
            let most = outages.possible.take(time, is_lost || is_unclear || reported.is_none(), unrouted);
            let mut unexplained = most.filter(|_| most != least).unwrap_or_default();
            if let Some(least) = least {
                let silence = reported.and_then(|it| it.silence_within(tick, least.max(unexplained)));
                let estimate = || reported.map_or(least, |it| it.gap_of(tick, least));
                certain = certain.max(silence.unwrap_or_else(estimate));
                unexplained = unexplained - silence.unwrap_or_default();
            }
            if unexplained > Span::ZERO {
                possible = possible.max(reported.map_or(unexplained, |it| it.most_gap(tick, unexplained)));
            }
        }
        outages.lateness =
            reported.filter(|it| it.report.delivered > 0).map_or(outages.lateness, |it| it.report.stall);
        let possible = possible.max(self.unmeasured_gap(reported, certain, outages));
        let (least, most) = self.gaps_of_flows(reported, &mut outages.flows);
        (certain.max(least), possible.max(most))
    }

    fn gaps_of_flows(&self, reported: Option<&Reported>, gaps: &mut FlowGaps) -> (Span, Span) {
        match reported.map(|it| it.report.survivors.as_ref()) {
            Some(None) => gaps.take(self.period, &self.lanes, &self.stamped_ticks, 0, None),
            Some(Some(Survivors { ticks, lanes, .. })) if self.longest_wait <= DATED_WITHIN => {
                let lost = self.stamped.total().saturating_sub(reported.map_or(0, |it| it.report.delivered));
                gaps.take(self.period, &self.lanes, ticks, lost, lanes.as_ref())
            }
            _ => {
                *gaps = FlowGaps::default();
                Default::default()
            }
        }
    }

    /// The longest gap that the block's times could hide.
    fn unmeasured_gap(&self, reported: Option<&Reported>, measured: Span, outages: &mut Outages) -> Span {
        // Without clocks, a packet that seems late may be so, or its clock may have jumped.
        let stall = reported.map(|it| it.report.stall).filter(|&it| it > STEADY).unwrap_or_default();
        let is_whole = self.dropped == 0
            && reported.is_some_and(|it| it.report.survivors.is_none() && it.clocks.is_some());
        if self.longest_wait <= DATED_WITHIN {
            return stall;
        }
        // The ticks do not reach back to when some of the packets were sent.
        let wait = self.longest_wait + WAIT_ERROR;
        outages.possible.lengthen(wait);
        let longest = if is_whole { wait + STEADY } else { wait + BLOCK + measured };
        stall.max(reported.map_or(longest, |it| it.report.silence.min(longest)))
    }

    /// What is left of the block if the daemon ends before it is settled.
    pub fn if_given_up(&self, class: u16, possible_gap: Span) -> Outcome {
        let unknown = Some((self.stamped.total() + self.dropped, Unknown::NoReport));
        let (class, period) = (class & !MAY_EXPIRE, self.period.from..self.period.until);
        Outcome { class, period, unknown, possible_gap, ..Outcome::default() }
    }

    /// The packets that were dropped here need no report.
    pub fn take_dropped(&mut self, class: u16) -> Outcome {
        let (lost, period) = (std::mem::take(&mut self.dropped), self.period.from..self.period.until);
        Outcome {
            class: class & !MAY_EXPIRE,
            period,
            packets: lost,
            lost,
            lost_before_repair: lost,
            ..Outcome::default()
        }
    }

    /// Takes out so many packets that were not meant to arrive. Those with a low TTL are all in one stream.
    pub fn leave_out(&mut self, expired: u32) {
        let (Some(reported), [stream], 1..) = (&mut self.reported, &mut self.stamped.0[..], expired) else {
            return;
        };
        stream.intact -= expired.min(stream.intact.saturating_sub(reported.report.delivered));
        if stream.intact <= reported.report.delivered {
            reported.report.survivors = None;
        }
    }

    pub fn settle(mut self, class: u16, outages: &mut Outages, far: &FarEnd) -> Outcome {
        let stamped = self.stamped.total();
        let reported = match self.reported.take() {
            Some(it) => match it.uncounted.filter(|_| it.report.survivors.is_some()) {
                Some(cause) => Err(Unknown::Uncounted(cause)),
                None => Ok(it),
            },
            None => Err(Unknown::NoReport),
        };
        let (longest_gap, possible_gap) = self.gaps(reported.as_deref().ok(), outages, far);
        let silence = reported.as_ref().ok().and_then(|it| it.silence());
        let mut outcome = Outcome { longest_gap, possible_gap, silence, ..self.take_dropped(class) };
        let Reported { report, clocks, .. } = match reported {
            Ok(reported) => *reported,
            Err(why) => return Outcome { unknown: (stamped > 0).then_some((stamped, why)), ..outcome },
        };
        let (delivered, arrived) = match &report.survivors {
            Some(survivors) => (report.delivered, ByStream(survivors.streams[..].into())),
            None => (stamped, ByStream(self.stamped.0.clone())),
        };
        let (lost, unarrived) = (stamped.saturating_sub(delivered), stamped.saturating_sub(arrived.total()));
        if class & MAY_EXPIRE == 0 {
            // A packet that has only lost its label is missing from its stream, but not from the total.
            let missing = |it: &StreamCount| it.intact.saturating_sub(arrived.of(it.id)).min(unarrived);
            // The report does not say which streams had the packets that the egress refused, so they share them.
            let refused = |it: &StreamCount| {
                let all = u64::from(lost.saturating_sub(unarrived)) * u64::from(it.intact - missing(it));
                all.div_ceil((stamped - unarrived).max(1).into()) as u32
            };
            outcome.streams =
                self.stamped.0.iter().map(|it| (it.id, [it.intact, missing(it), refused(it)])).collect();
            let surplus = report.delivered.saturating_sub(stamped);
            let doubtful =
                outages.hidden_by_repeats(self.period.from, surplus).min(stamped - lost.max(unarrived));
            outcome.unknown = (doubtful > 0).then_some((doubtful, Unknown::Repeats));
            if doubtful > 0 {
                outcome.possible_gap = outcome.possible_gap.max(silence.unwrap_or_default());
            }
            outcome.packets += stamped - doubtful;
            outcome.lost += lost;
            outcome.lost_before_repair += lost.max(unarrived);
        } else {
            outcome.packets += stamped - lost;
            outcome.unknown = (lost > 0).then_some((lost, Unknown::Expired));
        }
        match clocks {
            Some(InStep { skew, slip, .. }) => {
                let slip = if slip.unsigned_abs() < LEAST_SLIP_US { 0 } else { i64::from(slip) };
                let corrected = |delay: Span| Span(delay.0.saturating_add_signed(-slip));
                report
                    .delays
                    .buckets()
                    .for_each(|(delay, packets)| outcome.delays.add(corrected(delay), packets));
                let worst = if outcome.delays.packets() > 0 { corrected(report.worst) } else { Span::ZERO };
                Outcome { worst, skew, ..outcome }
            }
            None => outcome,
        }
    }
}
