//! Says where a node's history cannot vouch for a time, so that no record is not read as no trouble.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use neap_api::control::errand::{Recall, Traffic};
use neap_api::control::history::{Entry, Event, Topic};

use super::parts::{Parts, Present, USUAL_AFTER, is_start, route};

/// One count of entries that were left out covers ten seconds, and a lasting overload is noted again after a minute.
const LEFT_OUT_HIDES: SignedDuration = SignedDuration::from_secs(70);
/// An entry is written some seconds after its time, and a power cut takes half a minute of each file.
const LAST_WORDS: SignedDuration = SignedDuration::from_secs(60);

fn utc(time: Timestamp) -> String {
    time.strftime("%F %T UTC").to_string()
}

fn leaves_out(entry: &Entry, topics: [Topic; 2]) -> bool {
    matches!(entry.event, Event::LeftOut { of, .. } if topics.contains(&of))
}

fn seconds(from: Timestamp, to: Timestamp) -> f64 {
    to.duration_since(from).as_secs_f64()
}

fn stepped_by(entry: &Entry) -> Option<f64> {
    if let Event::ClockStep { by_s, .. } = entry.event { Some(by_s) } else { None }
}

/// Whether the entry is of a step of the clock that has misplaced entries about the time. That is the run until then, and
/// after a step back also the time until those entries are past.
fn misplaces(entry: &Entry, begins: Timestamp, ends: Timestamp) -> bool {
    let Event::ClockStep { by_s, uptime_s } = entry.event else { return false };
    let after = |time| seconds(entry.time, time);
    after(ends) >= -uptime_s && after(begins) <= (-by_s).clamp(0.0, USUAL_AFTER.as_secs_f64())
}

/// A step that may have put entries on the wrong side of the time, though they are not of its own run. Earlier runs may
/// have had the same wrong clock, so that is any later step if there is an entry within its reach.
fn later_step<'a>(parts: &Parts<'a>, begins: Timestamp, ends: Timestamp) -> Option<&'a Entry> {
    let steps = || parts.all().filter(|it| it.time >= begins).filter_map(|it| Some((it, stepped_by(it)?)));
    let reach: f64 = steps().map(|it| it.1.abs()).sum();
    let is_near = |it: &Entry| {
        stepped_by(it).is_none() && seconds(it.time, begins).max(seconds(ends, it.time)) <= reach
    };
    steps().next().filter(|_| parts.all().any(is_near)).map(|it| it.0)
}

/// The start after a run whose last entries may be missing and may have been about the time. That is any run without an
/// entry for its stop, as one that was killed or whose disk was full.
fn start_after_loss<'a>(parts: &Parts<'a>, begins: Timestamp, ends: Timestamp) -> Option<&'a Entry> {
    let (mut last, mut has_stopped) = (None, false);
    for entry in parts.all() {
        if is_start(entry) {
            let is_near = |last| ends.duration_since(last) > -LAST_WORDS;
            if !std::mem::take(&mut has_stopped) && entry.time >= begins && last.is_some_and(is_near) {
                return Some(entry);
            }
            if entry.time > ends {
                return None;
            }
        }
        has_stopped |= entry.event == Event::Stopped;
        last = Some(entry.time);
    }
    None
}

/// Each gap continues a sentence that begins with the node's name. `tunnels` are those of the next hops, by today's
/// names, unless they are a guess. `is_watched` says that readings cover all of the time.
pub(super) fn gaps(
    parts: &Parts<'_>,
    question: &Recall,
    present: &Present,
    whole_from: Timestamp,
    tunnels: Option<&BTreeSet<Option<&str>>>,
    is_watched: bool,
) -> Vec<String> {
    // A question without a beginning is about as much as is known.
    let [begins, ends] =
        [question.since.or(question.until), question.until].map(|it| it.unwrap_or(question.now));
    if ends < whole_from {
        return vec![format!("has no history from before {}", utc(whole_from))];
    }
    let mut gaps = Vec::new();
    if begins < whole_from {
        gaps.push(format!("has no history from before {}", utc(whole_from)));
    }
    let step = parts.all().find(|it| misplaces(it, begins, ends));
    if let Some(step) = step.or_else(|| later_step(parts, begins, ends)) {
        gaps.push(format!("has entries at wrong times, as its clock was stepped at {}", utc(step.time)));
    }
    if present.has_just_changed {
        gaps.push("has just changed the traffic's way, and has yet to record that; ask again".into());
    }
    let is_recent = |it: &&Entry| parts.since.duration_since(it.end()) < LEFT_OUT_HIDES;
    let around = || parts.leading_up().filter(is_recent).chain(parts.during);
    let is_route_left_out = |it: &Entry| leaves_out(it, [Topic::BusyRoutes, Topic::IdleRoutes]);
    if let Traffic::ToPrefix(address) = question.traffic {
        let until_next = parts.after.iter().take_while(|it| !matches!(it.event, Event::Anycast { .. }));
        if present.unserved.iter().any(|&[start, end]| start <= ends && begins < end)
            || around().chain(until_next).any(is_route_left_out)
        {
            gaps.push(format!("cannot tell which node, if any, had {} for all of that time", address.addr()));
        }
        return gaps;
    }
    // A daemon that is killed leaves no entry, so only readings or a later entry of that run show that it lived.
    if let Some(start) = parts.after.first().filter(|it| is_start(it) && !is_watched) {
        gaps.push(format!(
            "may not have been running, as it has no entry from then until it started at {}",
            utc(start.time)
        ));
    } else if let Some(start) = start_after_loss(parts, begins, ends) {
        gaps.push(format!(
            "may have lost entries about that time, as it recorded no stop before it started at {}",
            utc(start.time)
        ));
    }
    let hides_trouble = |it: &&Entry| leaves_out(it, [Topic::Tunnels, Topic::Overloads]);
    if around().any(|it| hides_trouble(&it)) {
        gaps.push("left out entries about that time, as they came too fast or its disk failed".into());
    }
    if !matches!(question.traffic, Traffic::Entering(_) | Traffic::Passing(_)) {
        return gaps;
    }
    let rest_of_run = || parts.after.iter().take_while(|it| !is_start(it));
    let until_next = rest_of_run().take_while(|it| route(it).is_none());
    let Some(tunnels) = tunnels.filter(|_| !around().chain(until_next).any(is_route_left_out)) else {
        gaps.push(
            "cannot tell which way it sent the traffic, as it has restarted or left entries out since".into(),
        );
        return gaps;
    };
    // The first route after a start makes no entry, however late it is found.
    for &tunnel in tunnels {
        let is_state =
            |it: &&Entry| matches!(it.event, Event::Up | Event::Down { .. }) && parts.names.of(it) == tunnel;
        let first = parts.leading_up().chain(parts.during).chain(rest_of_run()).find(is_state);
        if let Some((tunnel, up)) = tunnel.zip(first.filter(|it| it.event == Event::Up && it.time > ends)) {
            gaps.push(format!("had no way then, as its tunnel {tunnel} was not up before {}", utc(up.time)));
        }
    }
    gaps
}

/// The words for the parts of the time that have no readings, if there are any.
pub(super) fn unwatched(readings: &[Entry], question: &Recall) -> Option<String> {
    let ends = question.until.unwrap_or(question.now).min(question.now);
    let spans = crate::readings::unwatched(readings, [question.since.unwrap_or(ends), ends]);
    let (from, to) = (utc(spans.first()?[0]), utc(spans.last()?[1]));
    let time = if spans.len() == 1 { "the time" } else { "parts of the time" };
    Some(format!("has no readings for {time} from {from} to {to}: it was down, or they are no longer kept"))
}
