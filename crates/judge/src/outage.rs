//! Repair: blames each dark spell on an event, and measures how long each flow waited.

use std::collections::BTreeMap;
use std::ops::Range;

use neap_scenario::{Action, FlowIx, Nanos, to_seconds};

use crate::Mode;
use crate::cover::Cover;
use crate::delivery::Losses;
use crate::report::{Fault, Outages, Waits};
use crate::tally::{Tally, flow_name};
use crate::terms::{NOTICING, SETTLING};
use crate::timeline::Timeline;
use crate::track::{AFTERMATH, Spell, Track};

/// Why a flow had to wait.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// An event hit it, and left its ends connected.
    Fault,
    /// An event connected its ends again.
    Rejoin,
    Unexplained,
}

/// What one cause did to one flow.
#[derive(Default)]
struct Wait {
    /// When the flow had a working path for good.
    lit: Nanos,
    /// For how much of the time until then it was dark.
    dark: Nanos,
}

impl Wait {
    /// Dark parts must come in order of their starts.
    fn add(&mut self, part: &Range<Nanos>) {
        self.dark += part.end.saturating_sub(part.start.max(self.lit));
        self.lit = self.lit.max(part.end);
    }
}

/// One flow's waits, by each cause and its time.
type FlowWaits = BTreeMap<(Cause, Nanos), Wait>;

pub struct Repairs {
    pub outages: Outages,
    /// The outages of the protected flows alone, each with the wait for a slower path.
    pub protected: Waits,
    pub rejoins: Waits,
    pub strays: Waits,
    pub too_slow: Tally,
    /// Flows that one cause left dark for too long in all.
    pub severe: Tally,
}

/// The time of the event that a spell follows.
fn trigger(timeline: &Timeline, track: &Track, spell: &Spell) -> Option<Nanos> {
    let (before, after) = timeline.instants.split_at(timeline.phase(spell.from));
    let last = before.last().copied();
    // A packet can also be lost to an event that comes after it was sent.
    let mut in_flight = after.iter().copied().take_while(|&at| at <= spell.struck_by);
    let on_path = |at: &Nanos| track.crossed.contains(at);
    match last.filter(|at| spell.from - at <= AFTERMATH) {
        Some(recent) if on_path(&recent) => last,
        Some(_) => in_flight.find(on_path).or(last),
        None => in_flight.clone().find(on_path).or(in_flight.next()).or(last),
    }
}

/// Whether no event or drain has been on any path of the flow since one at `hit`. Mending what failed is such an event.
fn stands(timeline: &Timeline, track: &Track, hit: Nanos, through: Nanos) -> bool {
    let mut dirs = track.paths.during(hit.saturating_sub(1)..through + 1).flat_map(|(_, path)| path.dirs());
    !dirs.any(|dir| timeline.dir_upset(dir, &(hit + 1..through + 1)))
}

/// The time of an event on the flow's working path that left it dark, in another way than by falling into a failure.
fn struck(timeline: &Timeline, track: &Track, spell: &Spell) -> Option<Nanos> {
    let path = track.paths.at(spell.from.checked_sub(1)?).filter(|_| !track.began_with_fall(spell))?;
    let lately = timeline.instants[..timeline.phase(spell.from)].iter().rev().copied();
    lately
        .take_while(|&at| spell.from - at <= NOTICING && !track.was_dark(&(at..spell.from)))
        .find(|&at| path.dirs().any(|dir| timeline.dir_upset(dir, &(at..at + 1))))
}

fn waits_of(timeline: &Timeline, index: FlowIx, track: &Track) -> FlowWaits {
    let flow = &timeline.scenario.flows[index];
    let connected = |at| timeline.connected(index, at);
    let hits = track.crossed.iter().filter(|&&at| flow.runs_at(at) && connected(at));
    let mut waits: FlowWaits = hits.map(|&at| ((Cause::Fault, at), Wait { lit: at, dark: 0 })).collect();
    // By the time of a failure, the wait that began when the flow first met it.
    let mut met: BTreeMap<_, _> = waits.keys().map(|&key| (key.1, key)).collect();
    // The wait with which the latest unbroken darkness began, and when that ended.
    let mut unbroken_since: Option<((Cause, Nanos), Nanos)> = None;
    for spell in &track.spells {
        let trigger = trigger(timeline, track, spell).filter(|&at| at >= flow.start);
        let from = spell.from.max(trigger.unwrap_or(flow.start));
        let until = spell.until.min(flow.stop).min(timeline.scenario.duration);
        // Darkness that began before its event has no more time for that.
        let began = spell.from.max(flow.start);
        let whole = timeline.connected_parts(index, began..until).into_iter().next();
        let late = |whole: &Range<Nanos>| whole.end - whole.start > SETTLING && whole.end <= from + SETTLING;
        if let Some(whole) = whole.filter(|whole| whole.start < from && late(whole)) {
            let wait = Wait { lit: whole.end, dark: whole.end - whole.start };
            waits.insert((Cause::Unexplained, whole.start), wait);
        }
        let fell_into = track.fell_into(spell).filter(|&failed| failed <= from);
        for part in timeline.connected_parts(index, from..until) {
            let event =
                |at: Nanos| (if connected(at.saturating_sub(1)) { Cause::Fault } else { Cause::Rejoin }, at);
            let event_within = |span| trigger.filter(|at| from - at <= span).map(event);
            let on_its_path = |key: &(Cause, Nanos)| track.crossed.contains(&key.1) || key.0 == Cause::Rejoin;
            // Each time that the ends are connected again, the daemons must find out afresh what has failed.
            let unbroken =
                |key: &(Cause, Nanos)| timeline.upsets(&(key.1..from)).iter().all(|&at| connected(at));
            let same_failure = || met.get(&fell_into?).copied().filter(unbroken);
            let relapse = || {
                let earlier = waits.keys().filter(|key| key.0 != Cause::Unexplained && key.1 <= from);
                earlier.max_by_key(|key| key.1).copied().filter(|key| stands(timeline, track, key.1, from))
            };
            let key = (part.start > from)
                .then_some((Cause::Rejoin, part.start))
                .or_else(|| event_within(NOTICING).filter(on_its_path))
                .or_else(|| same_failure().map(|key| struck(timeline, track, spell).map_or(key, event)))
                .or_else(|| event_within(NOTICING))
                .or_else(|| relapse().or_else(|| event_within(SETTLING)).filter(|_| !spell.starved))
                .unwrap_or((Cause::Unexplained, from));
            met.extend(fell_into.map(|failed| (failed, key)));
            let (first, until) = unbroken_since.filter(|it| part.start <= it.1).unwrap_or((key, part.end));
            unbroken_since = Some((first, until.max(part.end)));
            for key in [first, key] {
                waits.entry(key).or_default().add(&part);
            }
        }
    }
    waits
}

/// For each route and failure, how long its flows were dark in all because they began in that failure, with the first
/// such flow and time. Only those that are too long, though no one flow's wait was.
fn waits_in_turn(timeline: &Timeline, tracks: &[Track]) -> Vec<(FlowIx, Nanos, Nanos)> {
    let mut by_failure = BTreeMap::<_, Vec<_>>::new();
    for (index, (flow, track)) in timeline.scenario.flows.iter().zip(tracks).enumerate() {
        let never_lit = |spell: &&Spell| track.paths.during(flow.start..spell.from).next().is_none();
        let Some(spell) = track.spells.first().filter(never_lit) else { continue };
        let Some(failed) = track.fell_into(spell) else { continue };
        let dark = spell.from.max(flow.start)..spell.until.min(flow.stop).min(timeline.scenario.duration);
        let parts =
            timeline.connected_parts(index, dark).into_iter().map(|part| (part.start, part.end, index));
        by_failure.entry((flow.from, flow.to, failed)).or_default().extend(parts);
    }
    let in_all = |mut parts: Vec<(Nanos, Nanos, FlowIx)>| {
        parts.sort_unstable();
        let (mut total, mut counted_until) = (0, 0);
        for &(from, until, _) in &parts {
            total += until.saturating_sub(from.max(counted_until));
            counted_until = until.max(counted_until);
        }
        let unseen = total > SETTLING && parts.iter().all(|part| part.1 - part.0 <= SETTLING);
        unseen.then(|| (parts[0].2, parts[0].0, total))
    };
    by_failure.into_values().filter_map(in_all).collect()
}

fn summarise(mut waits: Vec<Nanos>) -> Waits {
    waits.sort_unstable();
    let rank = |percent: usize| (waits.len() * percent).div_ceil(100).checked_sub(1);
    let [p50, p99, max] = [50, 99, 100].map(|percent| rank(percent).map_or(0.0, |at| to_seconds(waits[at])));
    Waits { count: waits.len(), p50, p99, max }
}

fn too_slow_example(timeline: &Timeline, flow: FlowIx, cause: Cause, wait: Nanos) -> String {
    let why = match cause {
        Cause::Fault => "was hit",
        Cause::Rejoin => "had its ends connected again",
        Cause::Unexplained => "went dark with no event to blame",
    };
    format!(
        "{} {why}, and waited {:.3} s for a lasting path",
        flow_name(timeline.scenario, flow),
        to_seconds(wait)
    )
}

/// `None` for an instant at which nothing failed and no flow went dark.
fn fault(timeline: &Timeline, losses: &Losses, at: Nanos, waits: Vec<Nanos>) -> Option<Fault> {
    let actions: Vec<_> = timeline.actions(at, at).collect();
    let fails = |action: &&Action| {
        matches!(
            action,
            Action::Cut { .. } | Action::Kill { .. } | Action::Stop { .. } | Action::Pause { .. }
        )
    };
    if waits.is_empty() && !actions.iter().any(fails) {
        return None;
    }
    let mut what = timeline.scenario.describe(actions[0]);
    if actions.len() > 1 {
        what += &format!(" and {} more", actions.len() - 1);
    }
    let calm_after_s = losses.calm_after_s(at..timeline.next_upset(at));
    Some(Fault { at_s: to_seconds(at), what, outage: summarise(waits), calm_after_s })
}

/// The figures are those of what the far hosts got. But copies do not excuse a slow repair of their originals' path.
pub fn assess(
    timeline: &Timeline,
    mode: Mode,
    tracks: &mut [Track],
    covers: &mut BTreeMap<FlowIx, Cover>,
    losses: &Losses,
) -> Repairs {
    if covers.is_empty() {
        return assess_tracks(timeline, tracks, covers, losses);
    }
    let mut originals = tracks.to_vec();
    for (&flow, cover) in covers.iter_mut() {
        cover.close();
        tracks[flow].apply_cover();
        if mode == Mode::Run {
            originals[flow] = std::mem::take(&mut cover.originals);
            originals[flow].finish(timeline, flow);
        }
    }
    let [covered, bare] = [tracks, &mut originals].map(|it| assess_tracks(timeline, it, covers, losses));
    let worse = |one, other| std::cmp::max_by_key(one, other, |it: &Tally| it.count);
    Repairs {
        too_slow: worse(bare.too_slow, covered.too_slow),
        severe: worse(bare.severe, covered.severe),
        ..covered
    }
}

fn assess_tracks(
    timeline: &Timeline,
    tracks: &[Track],
    covers: &BTreeMap<FlowIx, Cover>,
    losses: &Losses,
) -> Repairs {
    let mut by_instant = vec![Vec::new(); timeline.instants.len()];
    let (mut rejoins, mut strays, mut protected) = (Vec::new(), Vec::new(), Vec::new());
    let (mut dark_at_end, mut too_slow, mut severe) = (0, Tally::default(), Tally::default());
    for (index, track) in tracks.iter().enumerate() {
        let waits = waits_of(timeline, index, track);
        dark_at_end += usize::from(waits.values().any(|wait| wait.lit == timeline.scenario.duration));
        if let Some((&(_, at), wait)) = waits.iter().find(|(_, wait)| wait.dark > SETTLING) {
            let (name, dark_s) = (flow_name(timeline.scenario, index), to_seconds(wait.dark));
            severe.add(at, || format!("one failure left {name} dark for {dark_s:.3} s in all"));
        }
        for ((cause, at), Wait { lit, .. }) in waits {
            let wait = lit - at;
            let cover = covers.get(&index).filter(|_| cause == Cause::Fault);
            protected.extend(cover.map(|cover| wait + cover.lag(at..lit)));
            match cause {
                Cause::Fault => by_instant[timeline.phase(at) - 1].push(wait),
                Cause::Rejoin => rejoins.push(wait),
                Cause::Unexplained => strays.push(wait),
            }
            if wait > SETTLING {
                too_slow.add(at, || too_slow_example(timeline, index, cause, wait));
            }
        }
    }
    for (flow, at, wait) in waits_in_turn(timeline, tracks) {
        strays.push(wait);
        too_slow.add(at, || {
            let (name, wait_s) = (flow_name(timeline.scenario, flow), to_seconds(wait));
            format!("{name} and later flows of its route were sent into one failure for {wait_s:.3} s in all")
        });
    }
    let all = summarise(by_instant.concat());
    let instants = timeline.instants.iter().zip(by_instant);
    let faults = instants.filter_map(|(&at, waits)| fault(timeline, losses, at, waits)).collect();
    let outages = Outages { all, dark_at_end, faults };
    Repairs {
        outages,
        protected: summarise(protected),
        rejoins: summarise(rejoins),
        strays: summarise(strays),
        too_slow,
        severe,
    }
}
