//! Says where a node's history cannot vouch for a time, so that no record is not read as no trouble.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};

use super::{Parts, Present, is_start, route};
use crate::control::errand::{Recall, Traffic};
use crate::control::history::{Class, Entry, Event};

/// One count of entries that were left out covers ten seconds, and a lasting overload is noted again after a minute.
const LEFT_OUT_HIDES: SignedDuration = SignedDuration::from_secs(70);

fn utc(time: Timestamp) -> String {
    time.strftime("%F %T UTC").to_string()
}

fn leaves_out(entry: &Entry, classes: [Class; 2]) -> bool {
    matches!(entry.event, Event::LeftOut { of, .. } if classes.contains(&of))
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
    if present.has_just_changed {
        gaps.push("has just changed the traffic's way, and has yet to record that; ask again".into());
    }
    let around =
        || parts.leading_up().take_while(|it| parts.is_within(it, LEFT_OUT_HIDES)).chain(parts.during);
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
    }
    if around().any(|it| leaves_out(it, [Class::Tunnels, Class::Overloads])) {
        gaps.push("left out entries about that time, as they came too fast".into());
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
