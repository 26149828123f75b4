//! Times as an operator types them.

use anyhow::{anyhow, ensure};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Span, Timestamp, ZonedDateTime, civil};

/// Reads the time that the option of this `name` was given.
pub fn option(
    name: &str,
    text: Option<String>,
    now: &ZonedDateTime,
    after: Option<Timestamp>,
) -> anyhow::Result<Option<Timestamp>> {
    text.map(|text| parse(&text, now, after).map_err(|why| anyhow!("{name}: {text:?} {why}"))).transpose()
}

/// Reads `--since` and `--until`.
pub fn span(
    since: Option<String>,
    until: Option<String>,
    now: &ZonedDateTime,
) -> anyhow::Result<(Option<Timestamp>, Option<Timestamp>)> {
    let since = option("--since", since, now, None)?;
    let until = option("--until", until, now, since)?;
    ensure!(
        since.zip(until).is_none_or(|(since, until)| since <= until),
        "--until is before --since; swap them"
    );
    Ok((since, until))
}

/// A span before `now`, or a time, which is in the zone of `now` unless it names another. A time of day is the last
/// such, or the first `after` a given time.
pub fn parse(text: &str, now: &ZonedDateTime, after: Option<Timestamp>) -> Result<Timestamp, String> {
    let text = text.trim();
    let on_a_clock = || {
        let (reading, zone) = split_zone(text);
        let local = read_clock(reading, now, after)?;
        if zone.is_empty() {
            return Some(local);
        }
        let zone = named_zone(zone).or_else(|| abbreviated_zone(zone, now.time_zone(), local))?;
        read_clock(reading, &now.timestamp().to_zoned_datetime(zone), after)
    };
    // Read as a span, `03:00:00` would be three hours.
    let ago = || Some(now.checked_sub(text.parse::<Span>().ok()?.abs()).ok()?.timestamp());
    let word = || match &*text.to_ascii_lowercase() {
        "now" => Some(now.timestamp()),
        "today" => Some(now.start_of_day().ok()?.timestamp()),
        "yesterday" => Some(now.yesterday().ok()?.start_of_day().ok()?.timestamp()),
        _ => None,
    };
    text.parse().ok().or_else(word).or_else(on_a_clock).or_else(ago).ok_or_else(|| {
        "is no time; write one like 03:00, \"2027-01-06 03:00\" or 2027-01-06T03:00Z, or an age like 90m"
            .into()
    })
}

/// Splits off what follows the time of day. The parsers of civil times would take it, and throw it away.
fn split_zone(text: &str) -> (&str, &str) {
    let clock = text.find(':').or(text.find(['T', 't', ' ']).map(|separator| separator + 1));
    let after_clock = clock.and_then(|start| {
        Some(start + text[start..].find(|c: char| !c.is_ascii_digit() && !":.,".contains(c))?)
    });
    let (reading, zone) =
        text.split_at(after_clock.into_iter().chain(text.find('[')).min().unwrap_or(text.len()));
    (reading.trim(), zone.trim())
}

/// UTC, an offset, or a name from the time zone database, with or without brackets.
fn named_zone(text: &str) -> Option<TimeZone> {
    if let Ok(epoch) = format!("1970-01-01T00:00{text}").parse::<Timestamp>() {
        return Some(TimeZone::fixed(Offset::from_seconds(i32::try_from(-epoch.as_second()).ok()?).ok()?));
    }
    let name = text.trim_matches(['[', ']']);
    if name.eq_ignore_ascii_case("UTC") {
        return Some(TimeZone::UTC);
    }
    TimeZone::get(name).ok().filter(|_| name.contains('/'))
}

/// An abbreviation can mean several zones, so it counts only if the host's own has it in some season.
fn abbreviated_zone(text: &str, own: &TimeZone, near: Timestamp) -> Option<TimeZone> {
    let seasons = [0, -90, 90, -180, 180].map(|days| near.checked_add(SignedDuration::from_hours(24 * days)));
    let mut seasons = seasons.into_iter().flatten().map(|it| it.to_zoned_datetime(own.clone()));
    let season = seasons.find(|it| it.strftime("%Z").to_string().eq_ignore_ascii_case(text))?;
    Some(TimeZone::fixed(season.offset()))
}

/// Reads a month, a date, a time of day or the last two, in the zone of `now`.
fn read_clock(text: &str, now: &ZonedDateTime, after: Option<Timestamp>) -> Option<Timestamp> {
    let zone = now.time_zone().clone();
    let spellings = [text.into(), text.replacen(' ', " 0", 1)];
    let month = || {
        Some(
            format!("{text}-01")
                .parse::<civil::Date>()
                .ok()
                .filter(|_| text.len() == "2027-01".len())?
                .into(),
        )
    };
    if let Some(dated) =
        spellings.iter().find_map(|it: &String| it.parse::<civil::DateTime>().ok()).or_else(month)
    {
        return Some(dated.to_zoned_datetime(zone).ok()?.timestamp());
    }
    let time: civil::Time = format!("{}{text}", if text.find(':')? == 1 { "0" } else { "" }).parse().ok()?;
    let anchor = after.map_or_else(|| now.clone(), |after| after.to_zoned_datetime(zone));
    let same_day = anchor.with().time(time).build().ok()?;
    let meant = match after {
        None if same_day > anchor => same_day.yesterday().ok()?,
        Some(_) if same_day < anchor => same_day.tomorrow().ok()?,
        _ => same_day,
    };
    Some(meant.timestamp())
}

#[cfg(test)]
mod tests {
    use jiff::tz::offset;

    use super::*;

    #[test]
    fn times_are_local_and_in_the_past_unless_they_say_otherwise() {
        let at = |text: &str| text.parse::<Timestamp>().unwrap();
        let now = at("2027-01-06T08:00Z").to_zoned_datetime(TimeZone::fixed(offset(2)));
        for (text, after, meant) in [
            ("3:00", None, "2027-01-06T01:00Z"),
            (" 03:00:30 ", None, "2027-01-06T01:00:30Z"),
            ("23:50", None, "2027-01-05T21:50Z"),
            ("00:10", Some("2027-01-03T21:50Z"), "2027-01-03T22:10Z"),
            ("11:00", Some("2027-01-06T07:00Z"), "2027-01-06T09:00Z"),
            ("2027-01-02 03:00", None, "2027-01-02T01:00Z"),
            ("2027-01-02", None, "2027-01-01T22:00Z"),
            ("2027-01-02T03:00Z", None, "2027-01-02T03:00Z"),
            ("2027-01-02 3:00", None, "2027-01-02T01:00Z"),
            ("2026-12", None, "2026-11-30T22:00Z"),
            ("now", None, "2027-01-06T08:00Z"),
            ("today", None, "2027-01-05T22:00Z"),
            ("Yesterday", None, "2027-01-04T22:00Z"),
            ("90m", None, "2027-01-06T06:30Z"),
            ("2d 1h ago", None, "2027-01-04T07:00Z"),
        ] {
            assert_eq!(parse(text, &now, after.map(at)), Ok(at(meant)), "{text}");
        }
        for text in ["", "3", "25:00", "soon", "99999999999 years"] {
            assert!(parse(text, &now, None).is_err(), "{text}");
        }
    }

    #[test]
    fn a_zone_is_obeyed_or_refused_and_a_printed_time_is_read_back() {
        let at = |text: &str| text.parse::<Timestamp>().unwrap();
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = at("2027-01-06T08:00Z").to_zoned_datetime(zone);
        for (text, meant) in [
            ("07:47+02:00", "2027-01-06T05:47Z"),
            ("23:00-0500", "2027-01-06T04:00Z"),
            ("7:02Z", "2027-01-06T07:02Z"),
            ("07:02 utc", "2027-01-06T07:02Z"),
            ("2027-01-02T03:00[UTC]", "2027-01-02T03:00Z"),
            ("2027-01-02 13:19:18.8 UTC", "2027-01-02T13:19:18.8Z"),
            ("2027-01-02 13:19:18.8 +03", "2027-01-02T10:19:18.8Z"),
            ("2026-10-25 02:30:00.0 CEST", "2026-10-25T00:30Z"),
            ("2026-10-25 02:30:00.0 CET", "2026-10-25T01:30Z"),
        ] {
            assert_eq!(parse(text, &now, None), Ok(at(meant)), "{text}");
        }
        for text in ["07:02 JST", "07:02 pm", "2027-01-02T03:00[No/Where]", "07:02+99"] {
            assert!(parse(text, &now, None).is_err(), "{text}");
        }
    }
}
