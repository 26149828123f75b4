//! The figures of `neap sla` as a table, and what they lack.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use neap_api::control::sla::{Lacking, Row, Sla};
use neap_api::text::Plain;

use crate::columns::{millis, or_dash, table};

const LISTED_LACKING: usize = 20;

/// A loss is never rounded to none.
fn percent(share: Option<f64>) -> String {
    or_dash(
        share.map(|it| if it > 0.0 && it < 1e-5 { "<0.001%".into() } else { format!("{:.3}%", it * 100.0) }),
    )
}

fn figures(rows: &[Row]) -> String {
    let headings = [
        "SITE",
        "CLASS",
        ">PACKETS",
        ">P50",
        ">P99",
        ">WORST",
        ">RAW LOSS",
        ">LOSS",
        ">LONGEST GAP",
        ">UNKNOWN",
        ">LACKING",
    ];
    let cells = |row: &Row| {
        [
            row.site.clone(),
            row.class.clone(),
            row.packets.to_string(),
            millis(row.p50_ms),
            millis(row.p99_ms),
            millis(row.worst_ms),
            percent(row.loss_before_repair),
            percent(row.loss),
            or_dash(row.longest_gap_ms.map(|ms| format!("{ms:.0} ms"))),
            row.unknown_packets.to_string(),
            format!("{} min", row.lacking_minutes),
        ]
    };
    table(headings, rows.iter().map(cells))
}

pub fn sla(sla: &Sla, zone: &TimeZone) -> String {
    let time = |time: Timestamp, form| time.to_zoned_datetime(zone.clone()).strftime(form).to_string();
    let span = |since, until| format!("{} to {}", time(since, "%F %R"), time(until, "%F %R %Z"));
    let mut lines = vec![match &sla.rows[..] {
        [] => format!("There are no figures of this node's own traffic from {}.", span(sla.since, sla.until)),
        rows => format!(
            "This node's own traffic, one way, from {}:\n{}",
            span(sla.since, sla.until),
            figures(rows)
        ),
    }];
    for Row { site, class, skewed_packets, skew_ms, .. } in sla.rows.iter().filter(|it| it.skewed_packets > 0)
    {
        lines.push(format!(
            "{}, {}: {skewed_packets} delays take the path to be longer one way. If it was not, they are out by up to {skew_ms:.1} ms.",
            Plain(site),
            Plain(class)
        ));
    }
    let is_partial = |it: &&Row| it.lost > 0 && (it.loss.is_none() || it.longest_gap_ms.is_none());
    for Row { site, class, lost, measured_gap_ms, .. } in sla.rows.iter().filter(is_partial) {
        lines.push(format!(
            "{}, {}: a dash means unknown. Lost packets were at least {lost}, and the longest gap at least {measured_gap_ms:.0} ms.",
            Plain(site),
            Plain(class)
        ));
    }
    if sla.lacking_minutes > 0 {
        lines.push(format!("Minutes that are lacking, wholly or in part: {}.", sla.lacking_minutes));
    }
    let unlisted = sla.lacking.len().saturating_sub(LISTED_LACKING);
    if unlisted > 0 {
        lines.push(format!(
            "  {} earlier spans are left out; narrow the time, or use --json.",
            unlisted + sla.earlier_lacking
        ));
    }
    for Lacking { since, until, site, reason } in &sla.lacking[unlisted..] {
        let site = Plain(site.as_deref().unwrap_or("all sites"));
        lines.push(format!("  {}, {site}: {}", span(*since, *until), reason.explanation()));
    }
    lines.extend(
        sla.awaited_since
            .map(|it| format!("Some packets since {} still await their reports.", time(it, "%T"))),
    );
    lines.extend(
        sla.unsaved.as_ref().map(|why| format!("These figures may not outlast a restart: {}", Plain(why))),
    );
    lines.join("\n")
}
