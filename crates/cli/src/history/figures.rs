//! Keeps the history from giving an all-clear that the figures of `neap sla` belie, whatever the loss's cause was.

use jiff::{RoundMode, Timestamp, TimestampRound, Unit};
use neap_api::control::history::Query;
use neap_api::control::reading::TROUBLING_LOSS;
use neap_api::control::sla::{Reason, Row, Sla};

/// Cuts the question's time into its whole minutes, and the parts of minutes before and after those.
pub fn parts(query: &Query) -> Vec<Query> {
    let round =
        |time: Timestamp, mode| time.round(TimestampRound::new().smallest(Unit::Minute).mode(mode)).ok();
    let cuts = [
        query.since.and_then(|it| round(it, RoundMode::Ceil)),
        query.until.and_then(|it| round(it, RoundMode::Floor)),
    ];
    let is_inside =
        |cut: &Option<Timestamp>| *cut > query.since && query.until.is_none_or(|it| *cut < Some(it));
    let mut times = Vec::from_iter(cuts.into_iter().filter(is_inside));
    times.dedup();
    let (starts, ends) =
        ([query.since].into_iter().chain(times.clone()), times.into_iter().chain([query.until]));
    starts.zip(ends).map(|(since, until)| Query { since, until, ..query.clone() }).collect()
}

/// The words for the losses in one of those parts. All that a minute has lost may have been lost in the part of it.
pub fn losses(part: &Query, sla: &Sla) -> Vec<String> {
    let length = |since, until: Timestamp| until.duration_since(since).as_secs_f64();
    let asked = length(part.since.unwrap_or(sla.since), part.until.unwrap_or(sla.until));
    let share = (asked / length(sla.since, sla.until)).min(1.0);
    let lossy = sla.rows.iter().filter(|it| {
        it.lost > 0
            && it.lost as f64 >= it.packets as f64 * share * TROUBLING_LOSS
            && !sla.lost_at_other_times.contains(&it.site)
    });
    let when = if share < 1.0 { " about that time" } else { "" };
    let words = |it: &Row| {
        format!("Class {} lost {} of {} packets to {}{when}.", it.class, it.lost, it.packets, it.site)
    };
    lossy.map(words).collect()
}

/// The words for the refusals of the minutes around a time. No reading has those, as the daemon never sees the packets.
pub fn refusals(sla: &Sla) -> impl Iterator<Item = String> {
    let sites =
        sla.lacking.iter().filter(|it| it.reason == Reason::Refused).filter_map(|it| it.site.as_ref());
    sites.map(|site| format!("This host may have refused packets for {site} about that time."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_cut_at_its_first_and_last_whole_minute_and_nothing_of_it_is_left_out() {
        let cut = |seconds: [Option<i64>; 2]| {
            let [since, until] = seconds.map(|it| Timestamp::from_second(it?).ok());
            let parts = parts(&Query { since, until, ..Query::default() }).into_iter();
            Vec::from_iter(parts.map(|it| [it.since, it.until].map(|it| it.map_or(-1, Timestamp::as_second))))
        };
        assert_eq!(cut([Some(30), Some(210)]), [[30, 60], [60, 180], [180, 210]]);
        assert_eq!(cut([Some(50), Some(110)]), [[50, 60], [60, 110]]);
        assert_eq!([[60, 120], [70, 80]].map(|it| cut(it.map(Some))), [[[60, 120]], [[70, 80]]]);
        assert_eq!(
            [[Some(30), None], [None, Some(90)]].map(cut),
            [[[30, 60], [60, -1]], [[-1, 60], [60, 90]]]
        );
    }
}
