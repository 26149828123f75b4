//! `neap sla`: its options.

use neap_api::control::{self, Request, sla};

use crate::history::time;
use crate::io::{DISK_TIMEOUT, Query, Socket};
use crate::tables;

#[derive(clap::Args)]
pub struct Args {
    /// Only the traffic to this site, or to the site of this node or address
    destination: Option<String>,
    /// From this time on, such as 02:50 or "2027-01-06 02:50", or this long ago, such as 30d [default: a day earlier]
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    since: Option<String>,
    /// Up to this time
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    until: Option<String>,
    #[command(flatten)]
    query: Query,
}

pub fn sla(Args { destination, since, until, query }: Args) -> anyhow::Result<()> {
    let now = jiff::ZonedDateTime::now();
    let (since, until) = time::span(since, until, &now)?;
    query.show(&Request::Sla(sla::Query { destination, since, until }), |sla| {
        tables::sla(&sla, now.time_zone())
    })
}

/// The figures that begin a history. There are none for a span that the daemon refuses.
pub(super) fn for_history(socket: &Socket, query: &control::history::Query) -> Option<sla::Sla> {
    let query = sla::Query { destination: query.destination.clone(), since: query.since, until: query.until };
    control::ask(&socket.socket, &Request::Sla(query), DISK_TIMEOUT).ok()
}
