//! What `neap history` opens with: its verdict, and the troubles that it rests on.

use std::collections::BTreeMap;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use neap_api::control::history::{Entry, Event, History};

use super::history::{about, way, what};
use crate::columns::wrapped;
use crate::history::journey::Journey;

/// Of the troubles of one kind at one place, so many are given and the rest counted.
const MOST_ALIKE: usize = 3;
const WIDTH: u16 = 100;

struct Trouble<'a> {
    /// The way, the node and its tunnel, in words.
    place: String,
    entry: &'a Entry,
    /// It began before the time that was asked about.
    is_standing: bool,
}

/// Orders the troubles of one kind. A reading's badness is its loss and its delay, and other troubles go by their time.
fn badness(entry: &Entry) -> [f64; 2] {
    match &entry.event {
        Event::TunnelReading { reading, .. } => [reading.lost as f64, reading.excess_ms],
        Event::HostReading { reading, .. } => {
            [reading.dropped as f64, reading.wait_ms.max(reading.host_delay_ms)]
        }
        _ => [0.0; 2],
    }
}

/// Gives a time and a sentence for each trouble, but of many alike only the first and the worst.
fn lines(troubles: &[Trouble<'_>], time: impl Fn(Timestamp) -> String) -> Vec<[String; 2]> {
    let mut groups = Vec::<Vec<&Trouble<'_>>>::new();
    let mut by_place = BTreeMap::<_, Vec<usize>>::new();
    for it in troubles {
        let kind = |it: &Trouble<'_>| std::mem::discriminant(&it.entry.event);
        let here = by_place.entry(&it.place).or_default();
        match here.iter().find(|&&group| kind(groups[group][0]) == kind(it)) {
            Some(&group) => groups[group].push(it),
            None => {
                here.push(groups.len());
                groups.push(vec![it]);
            }
        }
    }
    let mut lines = Vec::new();
    for alike in groups {
        let worst = |by: usize| {
            let badness = |&at: &usize| badness(alike[at].entry)[by];
            (0..alike.len()).rev().max_by(|a, b| badness(a).total_cmp(&badness(b)))
        };
        let mut shown = Vec::new();
        for at in [Some(0), worst(0), worst(1)].into_iter().flatten().chain(0..alike.len()) {
            shown.extend((shown.len() < MOST_ALIKE && !shown.contains(&at)).then_some(at));
        }
        let (last, more) = (shown.iter().copied().max(), alike.len() - shown.len());
        for at in shown {
            let Trouble { place, entry, is_standing } = alike[at];
            let mut words = format!("{place}: {}", what(entry));
            if Some(at) == last && more > 0 {
                words +=
                    &format!(" (and {more} more like it, up to {})", time(alike[alike.len() - 1].entry.time));
            }
            let since = if *is_standing { "since " } else { "" };
            lines.push((entry.time, [format!("{since}{}", time(entry.time)), words]));
        }
    }
    lines.sort_by_key(|it| it.0);
    lines.into_iter().map(|it| it.1).collect()
}

/// `gaps` say what is missing from the answer, and `all_clear` is the verdict if nothing is and there is no trouble.
fn told(
    own: &History,
    troubles: &[Trouble<'_>],
    mut gaps: Vec<String>,
    all_clear: &str,
    zone: &TimeZone,
) -> String {
    let show = |time: Timestamp, form| time.to_zoned_datetime(zone.clone()).strftime(form).to_string();
    let times = troubles.iter().map(|it| it.entry.time);
    let days = [times.clone().min(), times.max()].map(|it| it.map(|time| show(time, "%F %Z")));
    let (verdict, form) = match &days {
        [Some(first), Some(last)] if first == last => (format!("Trouble was found, on {first}:"), "%T"),
        [Some(_), _] => ("Trouble was found:".into(), "%F %T %Z"),
        _ if gaps.is_empty() => (all_clear.into(), ""),
        _ => ("No trouble was found, but the answer is incomplete.".into(), ""),
    };
    gaps.extend(own.unsaved.iter().map(|why| format!("The latest will not outlast a restart: {why}")));
    gaps.push("--all adds the changes of route, each hop's worst readings and the traffic's figures.".into());
    let troubles = wrapped(WIDTH, lines(troubles, |time| show(time, form)));
    let opening = format!("{verdict}\n{troubles}");
    format!("{}\n\n{}", opening.trim_end(), wrapped(WIDTH, gaps.into_iter().map(|it| [it])))
}

/// Of the way to a destination and back.
pub fn troubles_on_the_way(own: &History, journey: &Journey, zone: &TimeZone) -> String {
    let troubles = Vec::from_iter(journey.along.iter().filter(|it| it.trouble).map(|it| Trouble {
        place: format!("{}, {}, {}", way(it.way), it.at.name, about(&it.entry, "the host")),
        entry: &it.entry,
        is_standing: it.standing,
    }));
    let all_clear = "No tunnel or host on the way, out or back, recorded any trouble.";
    told(own, &troubles, journey.gaps.clone(), all_clear, zone)
}

/// Of this node alone.
pub fn troubles_here(own: &History, zone: &TimeZone) -> String {
    let entries = own.entries.iter().chain(&own.readings);
    let mut troubles = Vec::from_iter(entries.filter(|it| it.event.is_trouble()).map(|entry| Trouble {
        place: about(entry, "this node"),
        entry,
        is_standing: false,
    }));
    troubles.sort_by_key(|it| it.entry.time);
    let time = |time| super::history::time(time, zone);
    let unwatched = own
        .unwatched
        .iter()
        .map(|&[from, to]| format!("There are no readings from {} to {}.", time(from), time(to)));
    let left_out = own.entries.iter().filter(|it| matches!(it.event, Event::LeftOut { .. }));
    let left_out = left_out.take(MOST_ALIKE).map(|it| format!("From {} on, {}.", time(it.time), what(it)));
    let gaps = unwatched.chain(left_out).chain(super::history::earlier(own)).collect();
    told(own, &troubles, gaps, "This node recorded no trouble that began in that time.", zone)
}

#[cfg(test)]
mod tests {
    use neap_api::control::reading::TunnelReading;

    use super::*;

    #[test]
    fn a_bad_night_takes_a_few_narrow_lines_that_have_its_beginning_and_its_worst() {
        let reading = |second: u64| {
            let (lost, excess_ms) =
                (if second == 170 { 900 } else { 30 }, if second == 90 { 400.0 } else { 50.0 });
            let reading = TunnelReading {
                packets: 1000,
                lost,
                loss: 0.03,
                excess_ms,
                round_trip_ms: Some(excess_ms + 5.0),
                ..<_>::default()
            };
            Entry {
                time: Timestamp::from_second(1_800_000_000 + second.cast_signed()).unwrap(),
                tunnel: Some("a-tunnel-with-a-long-name-to-another-provider".into()),
                node: None,
                event: Event::TunnelReading { lasted_s: 1.0, reading },
            }
        };
        let history = |entries| History {
            entries,
            earlier: 0,
            unsaved: None,
            readings: Vec::new(),
            unwatched: Vec::new(),
        };
        let text = troubles_here(&history((0..240).map(reading).collect()), &TimeZone::UTC);
        assert!(text.starts_with("Trouble was found, on 2027-01-15 UTC:\n08:00:00  tunnel a-"), "{text}");
        assert!(text.lines().count() <= 12 && text.lines().all(|it| it.chars().count() <= 100), "{text}");
        let words = Vec::from_iter(text.split_whitespace()).join(" ");
        for part in ["400.00 ms more", "lost 900 of 1000", "and 237 more like it, up to 08:03:59"] {
            assert!(words.contains(part), "{text}");
        }
        assert!(
            troubles_here(&history(Vec::new()), &TimeZone::UTC).starts_with("This node recorded no trouble")
        );
        let cut_short = History { earlier: 1, ..history(Vec::new()) };
        assert!(troubles_here(&cut_short, &TimeZone::UTC).starts_with("No trouble was found, but"));
    }
}
