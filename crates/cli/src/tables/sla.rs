//! The figures of `neap sla` as a table, and what they lack.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use neap_api::control::sla::{Lacking, Row, Sla};
use neap_api::text::Plain;

use crate::columns::{estimate, or_dash, table_of};

const LISTED_LACKING: usize = 20;

/// A loss is never rounded to none.
fn percent(share: f64) -> String {
    if share > 0.0 && share < 1e-5 { "<0.001".into() } else { format!("{:.3}", share * 100.0) }
}

/// A figure that is not known exactly. It has a star unless the range holds for all of the span.
fn range([least, most]: [String; 2], unit: &str, is_whole: bool) -> String {
    let star = if is_whole { "" } else { "*" };
    if least == most { format!("{least}{unit}{star}") } else { format!("{least}-{most}{unit}{star}") }
}

fn loss(row: &Row, share: Option<f64>, lost: u64) -> String {
    let of_all = |part: u64| percent(part as f64 / (row.packets + row.unknown_packets) as f64);
    let bounds = || range([lost, lost + row.unknown_packets].map(of_all), "%", row.most_loss.is_some());
    or_dash(share.map(|it| percent(it) + "%").or_else(|| (row.packets > 0).then(bounds)))
}

/// The packets that a restart leaves unknown include those that waited for it, so they may well be the slowest.
fn p99(row: &Row) -> String {
    match (row.p99_ms, row.most_p99_ms) {
        (Some(least), Some(most)) if most > 1.1 * least => format!("~{least:.2}-{most:.2} ms"),
        (Some(_), None) => estimate(row.p99_ms) + "*",
        _ => estimate(row.p99_ms),
    }
}

fn gap(row: &Row) -> String {
    let ends = [row.measured_gap_ms, row.most_gap_ms.unwrap_or(row.measured_gap_ms)];
    let bounds = || range(ends.map(|ms| format!("{ms:.0}")), " ms", row.most_gap_ms.is_some());
    or_dash(row.longest_gap_ms.map(|ms| format!("{ms:.0} ms")).or_else(|| (row.packets > 0).then(bounds)))
}

/// Each row may have the site where it entered. The column of tenants is left out if there are none.
pub(super) fn figures<'a>(rows: impl Iterator<Item = (Option<&'a str>, &'a Row)> + Clone) -> String {
    let has_from = rows.clone().any(|it| it.0.is_some());
    let has_tenants = rows.clone().any(|it| it.1.tenant.is_some());
    let names = [has_from.then_some("FROM"), Some("SITE"), has_tenants.then_some("TENANT"), Some("CLASS")];
    let figures =
        [">PACKETS", ">P50", ">P99", ">WORST", ">RAW LOSS", ">LOSS", ">LONGEST GAP", ">UNKNOWN", ">LACKING"];
    let cells = |(from, row): (Option<&str>, &Row)| {
        let tenant = has_tenants.then(|| or_dash(row.tenant.clone()));
        let names = [from.map(Into::into), Some(row.site.clone()), tenant, Some(row.class.clone())];
        let figures = [
            row.packets.to_string(),
            estimate(row.p50_ms),
            p99(row),
            estimate(row.worst_ms),
            loss(row, row.loss_before_repair, row.lost_before_repair),
            loss(row, row.loss, row.lost),
            gap(row),
            row.unknown_packets.to_string(),
            format!("{} min", row.lacking_minutes),
        ];
        names.into_iter().flatten().chain(figures).collect()
    };
    table_of(&Vec::from_iter(names.into_iter().flatten().chain(figures)), rows.map(cells))
}

/// Explains the marks in the table of these rows.
pub(super) fn footnotes<'a>(mut rows: impl Iterator<Item = &'a Row> + Clone) -> impl Iterator<Item = String> {
    let is_partial = |it: &Row| it.loss.or(it.most_loss).and(it.longest_gap_ms.or(it.most_gap_ms)).is_none();
    let notes = [
        (
            rows.clone().any(|it| it.estimated_within_ms.is_some()),
            "~ An estimate, which takes the empty path to be as long one way as the other.",
        ),
        (
            rows.any(|it| {
                it.packets > 0 && is_partial(it) || it.p99_ms.is_some() && it.most_p99_ms.is_none()
            }),
            "* Only of what was counted. The lacking minutes may have been much worse.",
        ),
    ];
    notes.into_iter().filter(|it| it.0).map(|it| it.1.into())
}

pub fn sla(sla: &Sla, zone: &TimeZone) -> String {
    let time = |time: Timestamp, form| time.to_zoned_datetime(zone.clone()).strftime(form).to_string();
    let span = |since, until| format!("{} to {}", time(since, "%F %R"), time(until, "%F %R %Z"));
    let mut lines = vec![match &sla.rows[..] {
        [] => format!("There are no figures of this node's own traffic from {}.", span(sla.since, sla.until)),
        rows => format!(
            "This node's own traffic, one way, from {}:\n{}",
            span(sla.since, sla.until),
            figures(rows.iter().map(|it| (None, it)))
        ),
    }];
    lines.extend(footnotes(sla.rows.iter()));
    for Row { site, class, skewed_packets, skew_ms, .. } in sla.rows.iter().filter(|it| it.skewed_packets > 0)
    {
        lines.push(format!(
            "{}, {}: {skewed_packets} delays take the path to be longer one way. If it was not, they are out by up to {skew_ms:.1} ms.",
            Plain(site),
            Plain(class)
        ));
    }
    for (site, packets) in &sla.forbidden_packets {
        let site = Plain(site);
        lines.push(format!(
            "{site}: this node's tenants forbade {packets} further packets, which are in no figure."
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
    lines.extend(sla.unreadable.iter().take(LISTED_LACKING).map(|it| format!("Cannot read {}", Plain(it))));
    lines.extend(
        sla.awaited_since
            .map(|it| format!("Some packets since {} still await their reports.", time(it, "%T"))),
    );
    lines.extend(
        sla.unsaved.as_ref().map(|why| format!("These figures may not outlast a restart: {}", Plain(why))),
    );
    lines.join("\n")
}
