//! Keeps the history from giving an all-clear that the figures of `neap sla` belie, whatever the loss's cause was.

use jiff::{RoundMode, Timestamp, TimestampRound, Unit};
use neap_api::control::history::Query;
use neap_api::control::reading::TROUBLING_LOSS;
use neap_api::control::sla::{Reason, Sla};

/// The same question about only the whole minutes in its time, if there are any.
pub fn whole_minutes(query: &Query) -> Option<Query> {
    let round =
        |time: Timestamp, mode| time.round(TimestampRound::new().smallest(Unit::Minute).mode(mode)).ok();
    let since = query.since.and_then(|it| round(it, RoundMode::Ceil));
    let until = query.until.and_then(|it| round(it, RoundMode::Floor));
    until.is_none_or(|until| since < Some(until)).then(|| Query { since, until, ..query.clone() })
}

/// The words for the losses of whole minutes.
pub fn losses(sla: &Sla) -> impl Iterator<Item = String> {
    let lossy =
        sla.rows.iter().filter(|it| it.lost > 0 && it.lost as f64 >= it.packets as f64 * TROUBLING_LOSS);
    lossy.map(|it| format!("Class {} lost {} of {} packets to {}.", it.class, it.lost, it.packets, it.site))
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
    fn only_the_minutes_that_lie_wholly_in_the_time_count() {
        let inside = |seconds: [i64; 2]| {
            let [since, until] = seconds.map(|it| Timestamp::from_second(it).ok());
            let whole = whole_minutes(&Query { since, until, ..Query::default() })?;
            Some([whole.since?, whole.until?].map(Timestamp::as_second))
        };
        assert_eq!([[30, 150], [60, 120], [50, 110]].map(inside), [Some([60, 120]), Some([60, 120]), None]);
    }
}
