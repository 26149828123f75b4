//! Says where a node's history cannot vouch for a time, so that no record is not read as no trouble.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};

use super::{Parts, Present, USUAL_AFTER, is_start, route};
use crate::control::errand::{Recall, Traffic};
use crate::control::history::{Class, Entry, Event};

/// One count of entries that were left out covers ten seconds, and a lasting overload is noted again after a minute.
const LEFT_OUT_HIDES: SignedDuration = SignedDuration::from_secs(70);
/// An entry is written some seconds after its time, and a power cut takes half a minute of each file.
const LAST_WORDS: SignedDuration = SignedDuration::from_secs(60);

fn utc(time: Timestamp) -> String {
    time.strftime("%F %T UTC").to_string()
}

fn leaves_out(entry: &Entry, classes: [Class; 2]) -> bool {
    matches!(entry.event, Event::LeftOut { of, .. } if classes.contains(&of))
}

/// When the last of the entries was that this one counts.
fn end(entry: &Entry) -> Timestamp {
    let Event::LeftOut { lasted_s: Some(seconds), .. } = entry.event else { return entry.time };
    let lasted = SignedDuration::try_from_secs_f64(seconds).ok();
    lasted.and_then(|it| entry.time.checked_add(it).ok()).unwrap_or(Timestamp::MAX)
}

/// Whether the entry is of a step of the clock that has misplaced entries about the time. That is the run until then, and
/// after a step back also the time until those entries are past.
fn misplaces(entry: &Entry, begins: Timestamp, ends: Timestamp) -> bool {
    let Event::ClockStep { by_s, uptime_s } = entry.event else { return false };
    let after = |time: Timestamp| time.duration_since(entry.time).as_secs_f64();
    after(ends) >= -uptime_s && after(begins) <= (-by_s).clamp(0.0, USUAL_AFTER.as_secs_f64())
}

/// The start after a run whose last entries may be missing and may have been about the time. That is any run without an
/// entry for its stop, as one that was killed or whose disk was full.
fn start_after_loss<'a>(parts: &Parts<'a>, begins: Timestamp, ends: Timestamp) -> Option<&'a Entry> {
    let (mut last, mut has_stopped) = (None, false);
    for entry in parts.before.iter().chain(parts.during).chain(parts.after) {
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
/// names, unless they are a guess.
pub(super) fn gaps(
    parts: &Parts<'_>,
    question: &Recall,
    present: &Present,
    whole_from: Timestamp,
    tunnels: Option<&BTreeSet<Option<&str>>>,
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
    let mut all = parts.before.iter().chain(parts.during).chain(parts.after);
    if let Some(step) = all.find(|it| misplaces(it, begins, ends)) {
        gaps.push(format!("has entries at wrong times, as its clock was stepped at {}", utc(step.time)));
    }
    if present.has_just_changed {
        gaps.push("has just changed the traffic's way, and has yet to record that; ask again".into());
    }
    let is_recent = |it: &&Entry| parts.since.duration_since(end(it)) < LEFT_OUT_HIDES;
    let around = || parts.leading_up().filter(is_recent).chain(parts.during);
    let is_route_left_out = |it: &Entry| leaves_out(it, [Class::BusyRoutes, Class::IdleRoutes]);
    if let Traffic::ToPrefix(address) = question.traffic {
        let until_next = parts.after.iter().take_while(|it| !matches!(it.event, Event::Anycast { .. }));
        if present.unserved.iter().any(|&[start, end]| start <= ends && begins < end)
            || around().chain(until_next).any(is_route_left_out)
        {
            gaps.push(format!("cannot tell which node, if any, had {} for all of that time", address.addr()));
        }
        return gaps;
    }
    // A daemon that is killed leaves no entry, so only one from later in the same run shows that it lived.
    if let Some(start) = parts.after.first().filter(|it| is_start(it)) {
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
    if around().any(|it| leaves_out(it, [Class::Tunnels, Class::Overloads])) {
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
