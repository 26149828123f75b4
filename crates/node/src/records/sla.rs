//! Names and dates the outcomes of this node's blocks for `neap sla`, and tells it which minutes are incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;
use jiff::{SignedDuration, Timestamp};
use neap_api::control::sla::{OTHER, Reason, row_name, split_row_name};
use neap_core::{NodeId, Span, StreamId, Time, Uncounted};
use neap_history::sla::{Figures, Update};
use neap_packet::blocks::{Outcome, Unknown};

use super::far_ends::FarEnds;
use super::fleet::FleetRecords;
use super::late_turns::LateTurns;
use super::losses::RecentLosses;
use super::observed::{date, duration};
use super::row_names::RowNames;
use super::wayless::Wayless;
use crate::context::Context;
use crate::interface::Output;
use crate::peers::Peers;
use crate::prefixes::Prefixes;
use crate::restart::Handover;
use crate::saved::SavedFarEnds;

const UPDATE_EVERY: Span = Span::secs(1);
/// A daemon that takes longer than this from one update to the next has been paused.
const PAUSED_AFTER: Span = Span::secs(5);
const LEAST_CLOCK_STEP: SignedDuration = SignedDuration::from_secs(1);
/// A skew is worth telling if it is over this, and over a twentieth of the delay.
const LEAST_SKEW: Span = Span::millis(1);
const LATEST_KEPT_FOR: Span = Span::secs(60);
/// Of an outage that shows only afterwards, so many of the last minutes are marked.
const REVEALED_MINUTES: u64 = 6;
/// An outage that seems to have begun this soon after the start may have begun in the last run.
const RESUMED_WITHIN: Span = Span::secs(10);
/// A shorter gap is only the unevenness of a flow.
const LEAST_OUTAGE: Span = Span::millis(10);

/// The outcomes of one class on one path that were settled last.
pub struct Latest {
    settled: Time,
    pub period: Range<Time>,
    /// They have delays and gaps only from blocks that took no other path.
    pub figures: Figures,
    /// The packets that arrived, and that the far end refused.
    pub refused: u64,
}

pub struct Sla {
    pub far_ends: FarEnds,
    pub losses: RecentLosses,
    pub wayless: Wayless,
    pub fleet: FleetRecords,
    /// For `neap why`, by destination, stream and the class's name.
    pub latest: BTreeMap<(NodeId, StreamId, String), Latest>,
    late_turns: LateTurns,
    names: RowNames,
    /// Both clocks at the last update.
    updated: (Time, Timestamp),
    /// How long any outage may have lasted by the last update, and by the end of the last run.
    pub open_gap: Span,
    inherited_gap: Span,
}

fn reasons(outcome: &Outcome) -> impl Iterator<Item = Reason> {
    let unknown = outcome.unknown.and_then(|(_, why)| match why {
        Unknown::NoReport => Some(Reason::NoReport),
        Unknown::Uncounted(Uncounted::Restart) => Some(Reason::Restart),
        Unknown::Uncounted(Uncounted::NoRoom) => Some(Reason::TooMany),
        Unknown::Uncounted(Uncounted::OldRelay) => Some(Reason::OldVersion),
        // The records are whole, and only the sender knows what it meant.
        Unknown::Expired => None,
        // The records are whole, and only their counts are in doubt.
        Unknown::Repeats => None,
    });
    let is_untimed = outcome.delays.packets() < (outcome.packets - outcome.lost).into();
    is_untimed.then_some(Reason::ClocksUnsteady).into_iter().chain(unknown)
}

/// A node without a site is a site of its own.
fn own_site(cx: &Context) -> String {
    if cx.config.site.is_empty() { cx.config.name.clone() } else { cx.config.site.clone() }
}

fn figures(outcome: &Outcome) -> Figures {
    let is_skewed =
        outcome.delays.quantile(0.5).is_some_and(|median| outcome.skew > LEAST_SKEW.max(median / 20));
    Figures {
        packets: outcome.packets.into(),
        unknown_packets: outcome.unknown.map_or(0, |it| u64::from(it.0)),
        lost: outcome.lost.into(),
        lost_before_repair: outcome.lost_before_repair.into(),
        worst_us: outcome.worst.0,
        skewed_packets: if is_skewed { outcome.delays.packets() } else { 0 },
        skew_us: if is_skewed { outcome.skew.0 } else { 0 },
        longest_gap_ms: outcome.longest_gap.0 / 1000,
        possible_gap_ms: outcome.possible_gap.0 / 1000,
        delays: outcome.delays.clone(),
        busiest_minute: 0,
    }
}

impl Sla {
    /// `has_inherited` says that the host had routes or guards of the overlay already. They are `unexplained` if the
    /// state is lost.
    pub fn new(
        cx: &mut Context,
        now: Time,
        mut saved: SavedFarEnds,
        has_inherited: bool,
        unexplained: BTreeSet<IpNet>,
        handover: Option<&Handover>,
    ) -> Self {
        let blocks = &cx.plane.traffic.blocks;
        blocks.clock.restart(now);
        blocks.clock.set(now, cx.router.clock_shift(), cx.wall.as_microsecond());
        blocks.arrived.start(now);
        saved.unexplained.extend(unexplained);
        let follows_a_run = has_inherited || !saved.far_sites.is_empty();
        let mut update = Update { time: cx.wall, site: own_site(cx), ..Update::default() };
        // Only a handover proves that the packets since the last run are all waiting to be counted.
        match handover {
            Some(handover) => update.watched = (now - Time(handover.written_us)).min(PAUSED_AFTER),
            None => update.lacking.extend(follows_a_run.then_some((cx.wall, None, Reason::Refused))),
        }
        cx.out.push(Output::Sla(update));
        Self {
            far_ends: FarEnds::new(cx, now, saved, follows_a_run),
            losses: RecentLosses::default(),
            wayless: Wayless::default(),
            fleet: FleetRecords::default(),
            latest: BTreeMap::new(),
            late_turns: LateTurns::new(now),
            names: RowNames::default(),
            updated: (now, cx.wall),
            open_gap: Span::ZERO,
            inherited_gap: handover
                .filter(|it| it.open_gap_us > 0)
                .map_or(Span::ZERO, |it| Span(it.open_gap_us) + (now - Time(it.written_us))),
        }
    }

    /// Call it in every turn. It gives the forwarding plane the clocks, and says whether an [update](Self::update) is due.
    pub fn tend(&mut self, cx: &Context, now: Time) -> bool {
        self.late_turns.note(now, cx.router.deadline());
        cx.plane.traffic.blocks.clock.set(now, cx.router.clock_shift(), cx.wall.as_microsecond());
        now - self.updated.0 >= UPDATE_EVERY
    }

    /// The host's `troubles` since the last update bear on all sites.
    pub fn update(
        &mut self,
        cx: &mut Context,
        now: Time,
        (peers, prefixes): (&Peers, &Prefixes),
        guards: &[IpNet],
        troubles: BTreeSet<Reason>,
    ) {
        let ((then, wall_then), time) = (std::mem::replace(&mut self.updated, (now, cx.wall)), cx.wall);
        let watched = if now - then > PAUSED_AFTER { Span::ZERO } else { now - then };
        let neighbours = self.fleet.tend(cx, now, (peers, prefixes, &self.far_ends));
        let date = |at: Time| date(cx, now, at);
        let clock = cx.router.shared_time(now).map(|it| (time.as_microsecond() as u32).wrapping_sub(it));
        let mut update = Update { time, watched, site: own_site(cx), clock, neighbours, ..Update::default() };
        if (time.duration_since(wall_then) - duration(now - then)).abs() >= LEAST_CLOCK_STEP {
            update.lacking.extend([wall_then, time].map(|at| (at, None, Reason::ClockStep)));
        }
        // The far ends mix up the blocks of two senders with one id.
        for reason in
            troubles.into_iter().chain(cx.has_duplicate(cx.config.id).then_some(Reason::DuplicateId))
        {
            update.lacking.extend([date(then), time].map(|at| (at, None, reason)));
        }
        let [mut outcomes, mut awaited] =
            cx.plane.traffic.blocks.sent.settle(now, |dest| self.far_ends.get(dest));
        for (_, it) in outcomes.iter_mut().chain(&mut awaited) {
            let (gap, uptime) = (it.possible_gap.max(it.longest_gap), it.period.start - cx.started);
            it.possible_gap = self.with_last_run(cx, it.period.end, gap);
            // This run cannot tell whether the sender had paused in a silence that began in the last one.
            let silence = it.silence.unwrap_or(self.inherited_gap + (it.period.end - cx.started));
            if self.inherited_gap > Span::ZERO && uptime < silence.min(gap + RESUMED_WITHIN) {
                it.possible_gap = it.possible_gap.max(silence);
            }
        }
        self.names.follow(cx, now);
        self.losses.update(cx, now, &outcomes);
        for (dest, mut outcome) in outcomes {
            let stall = self.late_turns.possible_gap(&outcome);
            outcome.possible_gap = outcome.possible_gap.max(stall.unwrap_or_default());
            let (sent, site, row, figures) = self.label(cx, now, dest, &outcome);
            self.note_latest(now, (dest, split_row_name(&row).0), &outcome);
            update.lacking.extend(
                reasons(&outcome)
                    .chain(stall.map(|_| Reason::HostLate))
                    .chain((row == OTHER).then_some(Reason::TooMany))
                    .chain(cx.has_duplicate(dest).then_some(Reason::DuplicateId))
                    .map(|reason| (sent, Some(site.clone()), reason)),
            );
            update.figures.push((sent, site, row, figures));
        }
        let forbidden = cx.plane.traffic.blocks.take_forbidden().into_iter();
        update.forbidden = forbidden.map(|(dest, packets)| (self.far_ends.site(cx, dest), packets)).collect();
        update.unreported = awaited.iter().map(|(dest, it)| self.label(cx, now, *dest, it)).collect();
        for ((_, site, ..), (_, outcome)) in update.unreported.iter().zip(&awaited) {
            let earliest = update.awaited.entry(site.clone()).or_insert(time);
            *earliest = date(outcome.period.start).min(*earliest);
        }
        let settled = cx.plane.traffic.blocks.sent.open_gap(now, |dest| self.far_ends.get(dest));
        self.open_gap = awaited.iter().map(|(_, it)| it.possible_gap).fold(settled, Span::max);
        for (site, outage) in self.far_ends.revealed.drain(..) {
            let minutes =
                (0..REVEALED_MINUTES).map(|it| Time(outage.end.0.saturating_sub(Span::secs(60 * it).0)));
            let times = minutes.map(|at| date(at.max(outage.start)));
            update.lacking.extend(times.map(|at| (at, Some(site.clone()), Reason::Refused)));
        }
        self.far_ends.follow_networks(cx, now, prefixes);
        update.lacking.extend(
            self.far_ends.unreachable(now).map(|site| (time, Some(site.into()), Reason::Unreachable)),
        );
        for (node, _, last) in self.wayless.undelivered() {
            update.lacking.push((date(last), Some(self.far_ends.site(cx, node)), Reason::Undelivered));
        }
        for (site, classes, outage) in self.far_ends.refusals(then) {
            update.lacking.push((time, Some(site.into()), Reason::Refused));
            let outage = self.with_last_run(cx, now, outage);
            self.open_gap = self.open_gap.max(outage);
            let figures = Figures { possible_gap_ms: outage.0 / 1000, ..Figures::default() };
            update.figures.extend(classes.iter().map(|it| (time, site.into(), it.clone(), figures.clone())));
        }
        if self.far_ends.may_refuse_unexplained(now - cx.started, prefixes, guards) {
            update.lacking.push((time, None, Reason::Refused));
        }
        self.far_ends.tidy(cx, now, prefixes);
        self.latest.retain(|_, it| now - it.period.end < LATEST_KEPT_FOR);
        self.fleet.note_update(&update);
        cx.out.push(Output::Sla(update));
    }

    fn label(
        &mut self,
        cx: &Context,
        now: Time,
        dest: NodeId,
        outcome: &Outcome,
    ) -> (Timestamp, String, String, Figures) {
        let (class, tenant) = self.names.of(cx, outcome.class);
        let row = row_name(&class, tenant);
        let site = self.far_ends.note_traffic(cx, now, dest, &row);
        let sent = date(cx, now, outcome.period.start + (outcome.period.end - outcome.period.start) / 2);
        (sent, site, row, figures(outcome))
    }

    /// How long an outage of this length that `ended` then may have been, with its part in the last run.
    fn with_last_run(&self, cx: &Context, ended: Time, gap: Span) -> Span {
        let may_be_inherited = gap > LEAST_OUTAGE && ended - cx.started < gap + RESUMED_WITHIN;
        if may_be_inherited { gap + self.inherited_gap } else { gap }
    }

    fn note_latest(&mut self, now: Time, (dest, class): (NodeId, &str), outcome: &Outcome) {
        let times = if outcome.streams.len() == 1 { figures(outcome) } else { Figures::default() };
        for &(stream, [sent, lost, refused]) in &outcome.streams {
            let new = || Latest {
                settled: now,
                period: outcome.period.clone(),
                figures: Figures::default(),
                refused: 0,
            };
            let latest = self.latest.entry((dest, stream, class.into())).or_insert_with(new);
            if latest.settled < now {
                *latest = new();
            }
            latest.refused += u64::from(refused);
            latest.period.end = outcome.period.end;
            latest.figures.merge(&Figures { packets: sent.into(), lost: lost.into(), ..times.clone() });
        }
    }
}
