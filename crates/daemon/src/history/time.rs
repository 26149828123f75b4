//! Times as an operator types them.

use jiff::{Span, Timestamp, ZonedDateTime, civil};

/// A span before `now`, or a time in its zone. A time of day is the last such, or the first `after` a given time.
pub fn parse(text: &str, now: &ZonedDateTime, after: Option<Timestamp>) -> Result<Timestamp, String> {
    let (text, zone) = (text.trim(), now.time_zone().clone());
    let time_of_day = || {
        let time: civil::Time =
            format!("{}{text}", if text.find(':')? == 1 { "0" } else { "" }).parse().ok()?;
        let anchor = after.map_or_else(|| now.clone(), |after| after.to_zoned_datetime(zone.clone()));
        let same_day = anchor.with().time(time).build().ok()?;
        match after {
            None if same_day > anchor => same_day.yesterday().ok(),
            Some(_) if same_day < anchor => same_day.tomorrow().ok(),
            _ => Some(same_day),
        }
    };
    // Read as a span, `03:00:00` would be three hours.
    let ago = || now.checked_sub(text.parse::<Span>().ok()?.abs()).ok();
    let local = || text.parse::<civil::DateTime>().ok()?.to_zoned_datetime(zone.clone()).ok();
    text.parse().ok().or_else(|| Some(local().or_else(time_of_day).or_else(ago)?.timestamp())).ok_or_else(
        || {
            "is no time; write one like 03:00, \"2027-01-06 03:00\" or 2027-01-06T03:00Z, or an age like 90m"
                .into()
        },
    )
}

#[cfg(test)]
mod tests {
    use jiff::tz::{TimeZone, offset};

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
            ("90m", None, "2027-01-06T06:30Z"),
            ("2d 1h ago", None, "2027-01-04T07:00Z"),
        ] {
            assert_eq!(parse(text, &now, after.map(at)), Ok(at(meant)), "{text}");
        }
        for text in ["", "3", "25:00", "soon", "99999999999 years"] {
            assert!(parse(text, &now, None).is_err(), "{text}");
        }
    }
}
