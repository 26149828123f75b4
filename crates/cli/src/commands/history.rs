//! `neap history`: its options, and whom it asks.

use jiff::SignedDuration;
use neap_api::control::history::{self, History};
use neap_api::control::sla::Sla;
use neap_api::control::{Explanation, Request};
use serde::Serialize;

use crate::history::journey::{self, Journey};
use crate::history::{figures, time};
use crate::io::{Query, print};
use crate::tables;

/// What `--at` covers. A time of day names a whole minute, and a step may be dated some seconds late.
const BEFORE: SignedDuration = SignedDuration::from_secs(30);
const AFTER: SignedDuration = SignedDuration::from_secs(90);

#[derive(clap::Args)]
pub struct Args {
    /// Only what bears on traffic to this node and back, on every hop: its name or id, or an address
    destination: Option<String>,
    /// Only this peer, and the routes that left or joined it
    #[arg(long, value_name = "PEER")]
    tunnel: Option<String>,
    /// Only the two minutes around this time, such as 14:02
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, conflicts_with_all = ["since", "until"])]
    at: Option<String>,
    /// From this time on, such as 02:50 or "2027-01-06 02:50", or this long ago, such as 90m
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    since: Option<String>,
    /// Up to this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    until: Option<String>,
    /// Show so many of each node's latest entries
    #[arg(long, value_name = "COUNT", default_value_t = 200)]
    limit: usize,
    /// Show all that happened and each hop's worst readings, and not only the troubles
    #[arg(long)]
    all: bool,
    /// Ask no other node
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    query: Query,
}

#[derive(Serialize)]
struct Told {
    #[serde(skip_serializing_if = "Option::is_none")]
    sla: Option<Sla>,
    #[serde(flatten)]
    own: History,
    #[serde(flatten)]
    journey: Option<Journey>,
}

pub fn history(args: Args) -> anyhow::Result<()> {
    let Args { destination, tunnel, at, since, until, limit, all, local, query: Query { json, socket } } =
        args;
    let now = jiff::ZonedDateTime::now();
    let (since, until) = match time::option("--at", at, &now, None)? {
        Some(at) => (Some(at.checked_sub(BEFORE)?), Some(at.checked_add(AFTER)?)),
        None => time::span(since, until, &now)?,
    };
    // The history knows no flows, so a port says nothing more.
    let without_port =
        |text: String| text.trim().parse().map_or(text, |it: std::net::SocketAddr| it.ip().to_string());
    let query = history::Query {
        since,
        until,
        destination: destination.map(without_port),
        tunnel,
        limit: Some(limit),
    };
    let own: History = socket.ask(&Request::History(query.clone()))?;
    let journey = query.destination.clone().filter(|_| !local && query.tunnel.is_none()).map(|destination| {
        let why = Request::Why { destination: destination.clone(), local: true, sender: <_>::default() };
        let today: Option<Explanation> = socket.ask(&why).ok();
        journey::follow(&socket.socket, &query, &destination, today.as_ref())
    });
    let sla = query.tunnel.is_none().then(|| super::sla::for_history(&socket, &query)).flatten();
    let mut journey = journey.transpose()?;
    if let Some(journey) = journey.as_mut().filter(|it| it.along.iter().all(|it| !it.trouble)) {
        for part in figures::parts(&query) {
            journey.gaps.extend(
                super::sla::for_history(&socket, &part).iter().flat_map(|it| figures::losses(&part, it)),
            );
        }
        journey.gaps.extend(sla.iter().flat_map(figures::refusals));
        journey.gaps.dedup();
    }
    let told = Told { sla, own, journey };
    let had_traffic = |sla: &&Sla| !sla.rows.is_empty() || sla.lacking.iter().any(|it| it.site.is_some());
    let figures = told
        .sla
        .as_ref()
        .filter(had_traffic)
        .map_or(String::new(), |it| tables::sla(it, now.time_zone()) + "\n\n");
    print(&match &told.journey {
        _ if json => serde_json::to_string(&told)?,
        Some(journey) if !all => tables::troubles_on_the_way(&told.own, journey, now.time_zone()),
        None if !all => tables::troubles_here(&told.own, now.time_zone()),
        Some(journey) => figures + &tables::journey(&told.own, journey, now.time_zone()),
        None => figures + &tables::history(&told.own, now.time_zone()),
    })
}
