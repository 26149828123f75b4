//! The whole history as tables.

use std::collections::BTreeMap;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use neap_api::control::history::{Direction, Entry, Event, History, Path, Sender, Topic};
use neap_api::control::reading::{HostReading, TunnelReading};
use neap_api::text::{self, Plain};
use neap_core::Cause;

use crate::columns::{age, host_delay, joined, mbit, millis, or_dash, table};
use crate::history::journey::{Journey, Sighting};

const NOTHING: &str = "Nothing in the history matches.";

pub(super) fn time(time: Timestamp, zone: &TimeZone) -> String {
    time.to_zoned_datetime(zone.clone()).strftime("%F %T%.1f %Z").to_string()
}

pub(super) fn about(entry: &Entry, itself: &str) -> String {
    match (&entry.event, &entry.tunnel, entry.node.as_ref().map(|node| &node.name)) {
        (Event::Anycast { prefix, .. }, ..) => prefix.to_string(),
        (_, Some(tunnel), Some(node)) if tunnel != node => format!("tunnel {tunnel} ({node})"),
        (_, Some(tunnel), _) => format!("tunnel {tunnel}"),
        (_, None, Some(node)) => format!("route to {node}"),
        (_, None, None) => itself.into(),
    }
}

pub(super) fn what(entry: &Entry) -> String {
    event(&entry.event, entry.node.as_ref().map_or("", |node| &node.name))
}

pub(super) fn earlier(history: &History) -> Option<String> {
    let count = Some(history.earlier).filter(|&it| it > 0)?;
    Some(format!("{count} earlier entries match too; narrow the time, or raise --limit."))
}

/// Puts the notes on this node's own history around the parts.
fn framed(history: &History, parts: impl IntoIterator<Item = String>) -> String {
    let unsaved =
        history.unsaved.as_ref().map(|why| format!("The latest will not outlast a restart: {}", Plain(why)));
    earlier(history).into_iter().chain(parts).chain(unsaved).collect::<Vec<_>>().join("\n\n")
}

pub fn history(history: &History, zone: &TimeZone) -> String {
    let row = |entry: &Entry| [time(entry.time, zone), about(entry, "this node"), what(entry)];
    let entries = match &history.entries[..] {
        [] => NOTHING.into(),
        entries => table(["TIME", "ABOUT", "WHAT"], entries.iter().map(row)),
    };
    let worst = worst(history.readings.iter().map(|it| (None, "here", it)));
    let unwatched = history
        .unwatched
        .iter()
        .map(|&[from, to]| format!("There are no readings from {} to {}.", time(from, zone), time(to, zone)));
    let unwatched = Some(Vec::from_iter(unwatched).join("\n")).filter(|it| !it.is_empty());
    framed(history, [entries].into_iter().chain(worst).chain(unwatched))
}

/// What happened on the way to a destination and back: first all that only followed or ended, and then the troubles.
pub fn journey(own: &History, journey: &Journey, zone: &TimeZone) -> String {
    let row = |it: &Sighting| {
        let way = way(it.way);
        let since = if it.standing { "since " } else { "" };
        let time = format!("{since}{}", time(it.entry.time, zone));
        (it.entry.time, [time, way.into(), it.at.name.clone(), about(&it.entry, "the host"), what(&it.entry)])
    };
    let (troubles, others): (Vec<_>, Vec<_>) = journey.along.iter().partition(|it| it.trouble);
    // Such as a tunnel to the destination that the traffic did not take.
    let aside = own.entries.iter().filter(|entry| journey.along.iter().all(|it| it.entry != **entry));
    let aside = aside.map(|it| {
        (it.time, [time(it.time, zone), "-".into(), "here".into(), about(it, "the host"), what(it)])
    });
    let mut others: Vec<_> = others.into_iter().map(row).chain(aside).collect();
    others.sort_by_key(|it| it.0);
    let others = (!others.is_empty())
        .then(|| table(["TIME", "WAY", "AT", "ABOUT", "WHAT"], others.into_iter().map(|it| it.1)));
    let troubles = match &troubles[..] {
        [] if journey.gaps.is_empty() => {
            "No tunnel or host on the way, out or back, recorded any trouble.".into()
        }
        [] => "No trouble was found, but the answer is incomplete.".into(),
        all => table(["TIME", "WAY", "AT", "ABOUT", "TROUBLE"], all.iter().map(|it| row(it).1)),
    };
    let gaps: Vec<_> = journey.gaps.iter().map(|gap| Plain(gap).to_string()).collect();
    let worst = worst(journey.worst.iter().map(|it| (Some(way(it.way)), it.at.name.as_str(), &it.entry)));
    framed(
        own,
        others.into_iter().chain(worst).chain([troubles]).chain((!gaps.is_empty()).then(|| gaps.join("\n"))),
    )
}

pub(super) fn way(way: Option<Direction>) -> &'static str {
    way.map_or("both", |way| if way == Direction::Out { "out" } else { "back" })
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

/// One row for each host and tunnel, with the worst of its readings. Each comes with its way and its node's name.
fn worst<'a>(readings: impl Iterator<Item = (Option<&'a str>, &'a str, &'a Entry)>) -> Option<String> {
    let (mut rows, mut places) = (Vec::new(), BTreeMap::new());
    for (way, at, entry) in readings {
        let place = *places.entry((at, &entry.tunnel)).or_insert_with(|| {
            rows.push((way, at, entry, TunnelReading::default(), HostReading::default()));
            rows.len() - 1
        });
        let (.., tunnel, host) = &mut rows[place];
        match entry.event {
            Event::TunnelReading { reading, .. } => *tunnel = tunnel.merge(reading),
            Event::HostReading { ref reading, .. } => {
                let failed = |it: &HostReading| it.dropped.saturating_sub(it.refused);
                *host = HostReading {
                    dropped: failed(host).max(failed(reading)),
                    refused: 0,
                    ..host.merge(reading)
                };
            }
            _ => {}
        }
    }
    let row = |(way, at, entry, tunnel, host): (Option<&str>, &str, &Entry, TunnelReading, HostReading)| {
        let [delay, loss, load, full] = if entry.is_general() {
            let wait = millis(Some(host.wait_ms.max(host.host_delay_ms)));
            [
                format!("wait {wait}"),
                format!("{}{} dropped", host.dropped, if host.dropped > 0 { "+" } else { "" }),
                "-".into(),
                "-".into(),
            ]
        } else {
            [
                or_dash(tunnel.round_trip_ms.map(|ms| format!("round trip {}", millis(Some(ms))))),
                format!("{:.2}%", tunnel.loss * 100.0),
                mbit(Some(tunnel.mbit)),
                or_dash(tunnel.fullness.map(percent)),
            ]
        };
        [way.unwrap_or("-").into(), at.into(), about(entry, "the host"), delay, loss, load, full]
    };
    let headings = ["WAY", "AT", "ABOUT", "WORST DELAY", ">LOSS", ">LOAD", ">FULL"];
    (!rows.is_empty()).then(|| table(headings, rows.into_iter().map(row)))
}

/// Joins the words for each trouble that a reading has.
fn within<const N: usize>(lasted_s: f64, troubles: [(bool, String); N]) -> String {
    let troubles = Vec::from_iter(troubles.into_iter().filter(|it| it.0).map(|it| it.1));
    format!("within {}: {}", age(lasted_s.round().max(1.0)), troubles.join("; "))
}

fn path(path: &Path, dest: &str) -> String {
    let rest = if path.complete { String::new() } else { format!(" > ... > {dest}") };
    let by = path.tunnel.iter().map(|tunnel| format!("by {tunnel}"));
    let metric = path.metric_ms.map(|ms| millis(Some(ms)));
    let became = path.became_ms.map(|ms| format!("then {}", millis(Some(ms))));
    let notes = by.chain(metric).chain(became).collect::<Vec<_>>().join(", ");
    format!("{}{rest} ({})", path.nodes.join(" > "), or_dash(Some(notes)))
}

fn change(from: &[Path], to: &[Path], dest: &str) -> String {
    let side = |(word, paths): (&str, &[Path])| {
        let paths: Vec<_> = paths.iter().map(|it| path(it, dest)).collect();
        (!paths.is_empty()).then(|| format!(" {word} {}", paths.join(" and ")))
    };
    [("from", from), ("to", to)].into_iter().filter_map(side).collect()
}

fn event(event: &Event, dest: &str) -> String {
    let capacity = |rate: &Option<f64>| rate.map_or("no known limit".into(), |_| mbit(*rate));
    match event {
        Event::Route { cause: None, traffic, from: Some(from), to: Some(to) }
            if from.nodes == to.nodes || !from.complete || !to.complete =>
        {
            let (before, after) = (millis(from.metric_ms), millis(to.metric_ms));
            let kept = if from.complete && to.complete { "path" } else { "next hop" };
            let idle = if *traffic { "" } else { "; no traffic" };
            format!("the {kept} stayed, and the metric went from {before} to {after}{idle}")
        }
        Event::Route { cause, traffic, from, to } => {
            let why = match cause {
                None => "the path changed behind the next hop",
                Some(Cause::Better | Cause::Settle) if event.is_retreat() => {
                    "the way in use got worse, or was drained"
                }
                Some(cause) => text::cause(*cause),
            };
            let idle = if *traffic { "" } else { "; no traffic" };
            format!("{why}:{}{idle}", change(from.as_slice(), to.as_slice(), dest))
        }
        Event::Detour { cause, left, joined } => {
            format!("{}: flows moved{}", text::cause(*cause), change(left, joined, dest))
        }
        Event::Up => "up".into(),
        Event::Down { reason } => format!("down: {}", text::down_reason(*reason)),
        Event::Condition { condition, loss } => text::condition(*condition, *loss),
        Event::Delay { direction, from_ms, to_ms } => {
            let way = match direction {
                None => "",
                Some(Direction::Out) => " out",
                Some(Direction::Back) => " back",
            };
            // No measurement at the two ends tells these apart.
            let why = if to_ms > from_ms { ": a longer path, or a buffer that stays full" } else { "" };
            format!("delay{way} from {} to {}{why}", millis(Some(*from_ms)), millis(Some(*to_ms)))
        }
        Event::Loss { from, to } => format!("loss from {} to {}", percent(*from), percent(*to)),
        Event::Queue { from_ms, to_ms } => {
            format!("queue from {} to {}", millis(Some(*from_ms)), millis(Some(*to_ms)))
        }
        Event::Overload { offered_mbit, capacity_mbit, uplink, senders } => {
            let state = if offered_mbit > capacity_mbit { "overloaded" } else { "full" };
            let sender =
                |it: &Sender| format!("{} to {} at {}", it.from.name, it.to.name, mbit(Some(it.mbit)));
            format!(
                "{}{state}: offered {} of {}; heaviest: {}",
                if *uplink { "its uplink is " } else { "" },
                mbit(Some(*offered_mbit)),
                mbit(Some(*capacity_mbit)),
                joined(senders.iter().map(sender)),
            )
        }
        Event::OverloadOver { lasted_s, dropped } => {
            format!("has room again, after {}; packets dropped here: {dropped}", age(lasted_s.ceil()))
        }
        Event::Anycast { from, .. } => format!("now served by {dest}, and no longer by {}", from.name),
        Event::HostDrops { packets } => format!("could not keep up; packets dropped: {packets} or more"),
        Event::Capacity { from_mbit, to_mbit } => {
            format!("capacity from {} to {}", capacity(from_mbit), capacity(to_mbit))
        }
        Event::Drain { drained } => text::drained(*drained).into(),
        Event::HostDelay { ms } => {
            host_delay(*ms).unwrap_or_else(|| "packets no longer wait for a processor".into())
        }
        &Event::TunnelReading { lasted_s, reading: it } => {
            let [trip, excess] = [it.round_trip_ms, Some(it.excess_ms)].map(millis);
            let full = or_dash(it.fullness.map(percent));
            let troubles = [
                (it.is_slow(), format!("a round trip of {trip}, and {excess} more than the least")),
                (it.is_lossy(), format!("lost {} of {} packets", it.lost, it.packets.max(it.lost))),
                (it.is_full(), format!("{full} full, at {}", mbit(Some(it.mbit)))),
                (it.drained, "drained".into()),
            ];
            within(lasted_s, troubles)
        }
        &Event::HostReading { lasted_s, reading: ref it } => {
            let failed = it.dropped.saturating_sub(it.refused);
            let flows = it.refused_flows.iter().flatten().take(1);
            let example = String::from_iter(flows.map(|[from, to]| format!(", as from {from} to {to}")));
            let wait = millis(Some(it.wait_ms.max(it.host_delay_ms)));
            let troubles = [
                (it.is_slow(), format!("packets waited up to {wait} for a processor")),
                (failed > 0, format!("packets dropped: {failed} or more")),
                (
                    it.refused > 0,
                    format!("packets refused for their addresses or rules: {}{example}", it.refused),
                ),
                (it.drained, "drained".into()),
            ];
            within(lasted_s, troubles)
        }
        Event::Started { version } => format!("started, at version {version}"),
        Event::Stopped => "stopped".into(),
        Event::ClockStep { by_s, .. } => format!("the clock was stepped by {by_s:+.0} s"),
        Event::Renamed { from } => format!("renamed; it was {from}"),
        Event::LeftOut { count, of, lasted_s } => {
            let of = match of {
                Topic::Tunnels => "tunnels and this node",
                Topic::BusyRoutes => "routes with traffic",
                Topic::Overloads => "overloads",
                Topic::Readings | Topic::Summaries => "readings",
                Topic::IdleRoutes => "routes without traffic",
            };
            match lasted_s {
                None => format!("{count} entries about {of} came too fast to be kept"),
                Some(seconds) => {
                    format!(
                        "{count} entries about {of} were lost in {}, for want of a disk",
                        age(seconds.ceil())
                    )
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rise_in_delay_is_not_put_down_to_a_longer_path_alone() {
        let words = |from_ms, to_ms| event(&Event::Delay { direction: None, from_ms, to_ms }, "");
        assert!(words(1.0, 40.0).ends_with("40.00 ms: a longer path, or a buffer that stays full"));
        assert_eq!(words(40.0, 1.0), "delay from 40.00 ms to 1.00 ms");
    }
}
