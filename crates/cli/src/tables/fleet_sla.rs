//! The figures of `neap sla --fleet`, as a table and as CSV.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use neap_api::control::fleet_sla::{FleetRow, FleetSla};
use neap_api::control::sla::Row;
use neap_api::text::Plain;
use serde_json::Value;

use super::sla::{figures, footnotes};
use crate::check::list;

const MOST_LISTED: usize = 20;
/// The fields of a row in JSON that are also the columns of the CSV, after the span.
const COLUMNS: [&str; 23] = [
    "from_site",
    "site",
    "tenant",
    "class",
    "packets",
    "unknown_packets",
    "lost",
    "loss",
    "most_loss",
    "lost_before_repair",
    "loss_before_repair",
    "p50_ms",
    "p99_ms",
    "most_p99_ms",
    "worst_ms",
    "estimated_within_ms",
    "longest_gap_ms",
    "measured_gap_ms",
    "most_gap_ms",
    "lacking_minutes",
    "is_partial",
    "measured_p50_ms",
    "measured_p99_ms",
];

pub fn fleet_sla(sla: &FleetSla, zone: &TimeZone) -> String {
    let time = |time: Timestamp, form| time.to_zoned_datetime(zone.clone()).strftime(form).to_string();
    let span = format!("from {} to {}", time(sla.since, "%F %R"), time(sla.until, "%F %R %Z"));
    let measured =
        |it: &FleetRow| Row { p50_ms: it.measured_p50_ms, p99_ms: it.measured_p99_ms, ..it.row.clone() };
    let rows = Vec::from_iter(sla.rows.iter().map(measured));
    let table = figures(sla.rows.iter().map(|it| Some(it.from_site.as_str())).zip(&rows));
    let mut lines = vec![match rows.is_empty() {
        true => format!("There are no figures of the fleet's traffic {span}."),
        false => format!("The fleet's traffic, one way, {span}:\n{table}"),
    }];
    lines.extend(footnotes(rows.iter()));
    let mut listed = |heading: &str, all: Vec<String>| {
        lines.extend((!all.is_empty()).then(|| heading.into()));
        lines.extend(all.iter().take(MOST_LISTED).map(|it| format!("  {}", Plain(it))));
        let more = all.len().saturating_sub(MOST_LISTED);
        lines.extend((more > 0).then(|| format!("  and {more} more, which --json has")));
    };
    listed(
        "The records of these nodes are missing, so no figure from their sites is whole:",
        sla.why_unheard.iter().map(|(node, why)| format!("{node}: {why}")).collect(),
    );
    let lacking = sla.lacking.iter().flat_map(|(node, reasons)| {
        reasons
            .iter()
            .map(move |(reason, minutes)| format!("{node}, {minutes} min: {}", reason.explanation()))
    });
    listed("These nodes lack minutes, wholly or in part. `neap sla` there says which:", lacking.collect());
    if let Some(&latest) = sla.first_records.values().max() {
        let names = Vec::from_iter(sla.first_records.keys().map(|it| Plain(it).to_string()));
        lines.push(format!(
            "These nodes' records begin as late as {}: {}.",
            time(latest, "%F %R"),
            list(&names)
        ));
    }
    lines.extend(
        sla.awaited_since
            .map(|it| format!("Some packets since {} still await their reports.", time(it, "%T"))),
    );
    lines.join("\n")
}

/// A spreadsheet takes a cell for a formula, a number or a date unless it begins with a letter or an apostrophe.
fn as_text(name: &str) -> String {
    let is_plain = name.starts_with(|it: char| it.is_alphabetic() || it == '(');
    if is_plain { name.into() } else { format!("'{name}") }
}

pub fn sla_csv(sla: &FleetSla) -> anyhow::Result<String> {
    let mut out = csv::Writer::from_writer(Vec::new());
    out.write_record(["since", "until"].into_iter().chain(COLUMNS))?;
    for row in &sla.rows {
        let fields = serde_json::to_value(row)?;
        let cells = COLUMNS.map(|column| match &fields[column] {
            Value::Null => String::new(),
            Value::String(name) => as_text(name),
            other => other.to_string(),
        });
        out.write_record([sla.since, sla.until].map(|it| it.to_string()).into_iter().chain(cells))?;
    }
    Ok(String::from_utf8(out.into_inner()?)?)
}
