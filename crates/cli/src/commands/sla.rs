//! `neap sla`: its options.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, ZonedDateTime};
use neap_api::control::{self, Request, sla};

use crate::check::{NotSafe, Verdict, list};
use crate::history::time;
use crate::io::{DISK_TIMEOUT, Query, Socket, complain, print};
use crate::{fleet_sla, tables};

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Only the traffic to this site, or to the site of this node or address
    destination: Option<String>,
    /// The traffic of all nodes, by the site where it entered. Exits with 3 if some node's records are missing
    #[arg(long, conflicts_with = "destination")]
    fleet: bool,
    /// Only this tenant's traffic
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Print the fleet's rows as CSV
    #[arg(long, requires = "fleet", conflicts_with = "json")]
    csv: bool,
    /// From this time on, such as 02:50 or "2027-01-06 02:50", or this long ago, such as 30d [default: a day earlier]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    since: Option<String>,
    /// Up to this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    until: Option<String>,
    #[command(flatten)]
    query: Query,
}

pub fn sla(args: Args) -> anyhow::Result<()> {
    let Args { destination, fleet, tenant, csv, since, until, query: Query { json, socket } } = args;
    let now = ZonedDateTime::now();
    let (since, until) = time::span(since, until, &now)?;
    let query = sla::Query { destination, tenant: tenant.map(|it| it.trim().into()), since, until };
    if fleet {
        return of_fleet(&socket, query, &now, [json, csv]);
    }
    let sla: sla::Sla = control::ask(&socket.socket, &Request::Sla(query.clone()), DISK_TIMEOUT)?;
    if query.tenant.is_some() {
        fleet_sla::check_tenant(&query, &socket.ask(&Request::Status)?, sla.rows.is_empty())?;
    }
    print(&if json { serde_json::to_string(&sla)? } else { tables::sla(&sla, now.time_zone()) })
}

fn of_fleet(
    socket: &Socket,
    mut query: sla::Query,
    now: &ZonedDateTime,
    [json, csv]: [bool; 2],
) -> anyhow::Result<()> {
    // All nodes must take the same span, whenever their records begin.
    let until = query.until.map_or(now.timestamp(), |it| it.min(now.timestamp()));
    query.since = query.since.or(until.checked_sub(SignedDuration::from_hours(24)).ok());
    let told = Mutex::new(Instant::now());
    let progress = |done, all| {
        if let Some(mut told) = told.lock().ok().filter(|it| it.elapsed() >= PROGRESS_EVERY) {
            *told = Instant::now();
            complain(tracing::Level::INFO, format_args!("{done} of {all} nodes are done"));
        }
    };
    let report = fleet_sla::gather(&socket.socket, &query, &progress)?;
    print(&match (json, csv) {
        (true, _) => serde_json::to_string(&report)?,
        (_, true) => tables::sla_csv(&report)?,
        _ => tables::fleet_sla(&report, now.time_zone()),
    })?;
    if report.unheard.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(report.unheard.iter().map(|it| neap_api::text::Plain(it).to_string()));
    let words = format!("the records of these nodes are missing: {}", list(&names));
    Err(NotSafe { verdict: Verdict::Unknown, words }.into())
}

/// The figures that begin a history. There are none for a span that the daemon refuses.
pub(super) fn for_history(socket: &Socket, query: &control::history::Query) -> Option<sla::Sla> {
    let query = sla::Query {
        destination: query.destination.clone(),
        since: query.since,
        until: query.until,
        tenant: None,
    };
    control::ask(&socket.socket, &Request::Sla(query), DISK_TIMEOUT).ok()
}
