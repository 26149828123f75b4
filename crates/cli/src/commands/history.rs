//! `neap history`: its options, and whom it asks.

use anyhow::{anyhow, ensure};
use jiff::SignedDuration;
use neap_api::control::history::{self, History};
use neap_api::control::{Explanation, Request};
use serde::Serialize;

use crate::history::journey::{self, Journey};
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
    /// Ask no other node
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    query: Query,
}

#[derive(Serialize)]
struct Told {
    #[serde(flatten)]
    own: History,
    #[serde(flatten)]
    journey: Option<Journey>,
}

pub fn history(args: Args) -> anyhow::Result<()> {
    let Args { destination, tunnel, at, since, until, limit, local, query: Query { json, socket } } = args;
    let now = jiff::ZonedDateTime::now();
    let time = |option, text: Option<String>, after| {
        let parse = |text: String| {
            crate::history::time::parse(&text, &now, after).map_err(|why| anyhow!("{option}: {text:?} {why}"))
        };
        text.map(parse).transpose()
    };
    let at = time("--at", at, None)?;
    let since = time("--since", since, None)?.or(at.map(|at| at.checked_sub(BEFORE)).transpose()?);
    let until = time("--until", until, since)?.or(at.map(|at| at.checked_add(AFTER)).transpose()?);
    ensure!(
        since.zip(until).is_none_or(|(since, until)| since <= until),
        "--until is before --since; swap them"
    );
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
    let told = Told { own, journey: journey.transpose()? };
    print(&match &told.journey {
        _ if json => serde_json::to_string(&told)?,
        Some(journey) => tables::journey(&told.own, journey, now.time_zone()),
        None => tables::history(&told.own, now.time_zone()),
    })
}
