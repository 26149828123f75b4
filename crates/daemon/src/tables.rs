//! The control socket's answers as aligned tables for people.

use comfy_table::{CellAlignment, Table, presets};
use ipnet::IpNet;
use neap_core::BUCKETS;

use crate::control::{NextHop, Peer, PeerState, Route, Status};
use crate::text::Plain;

/// A heading that starts with `>` is of a column of numbers, which are aligned to the right.
fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.add_row(headings.map(|heading| heading.trim_start_matches('>')));
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| Plain(&cell).to_string())));
    for (column, heading) in table.column_iter_mut().zip(headings) {
        column.set_padding((0, 2));
        if heading.starts_with('>') {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

fn or_dash(text: Option<String>) -> String {
    text.filter(|text| !text.is_empty()).unwrap_or_else(|| "-".into())
}

fn joined(items: impl IntoIterator<Item = String>) -> String {
    or_dash(Some(items.into_iter().collect::<Vec<_>>().join(", ")))
}

fn millis(ms: Option<f64>) -> String {
    or_dash(ms.map(|ms| format!("{ms:.2} ms")))
}

fn mbit(mbit: Option<f64>) -> String {
    or_dash(mbit.map(|mbit| format!("{mbit:.1} Mbit/s")))
}

fn age(seconds: f64) -> String {
    match seconds as u64 {
        s @ ..60 => format!("{s}s"),
        s @ ..3600 => format!("{}m {:02}s", s / 60, s % 60),
        s @ ..86400 => format!("{}h {:02}m", s / 3600, s / 60 % 60),
        s => format!("{}d {:02}h", s / 86400, s / 3600 % 24),
    }
}

pub fn status(status: &Status) -> String {
    let transit = if status.transit { "yes" } else { "no" };
    let facts = [
        ("version", status.version.clone()),
        ("running for", age(status.uptime_s)),
        ("device", status.device.clone()),
        ("announces", joined(status.prefixes.iter().map(IpNet::to_string))),
        ("peers up", format!("{} of {}", status.peers_up, status.peers)),
        ("nodes reachable", format!("{} of {}", status.reachable, status.known)),
        ("relays traffic", transit.into()),
    ];
    let node = format!("{} (id {})", Plain(&status.name), status.id);
    let facts = table(["node", &node], facts.map(|(name, value)| [name.into(), value]));
    let counters = serde_json::to_value(&status.counters).expect("counters are plain numbers");
    let counters = counters.as_object().into_iter().flatten().filter(|(_, total)| **total != 0);
    let counters =
        table(["COUNTER", ">TOTAL"], counters.map(|(name, total)| [name.clone(), total.to_string()]));
    format!("{facts}\n\n{counters}")
}

pub fn peers(peers: &[Peer]) -> String {
    let row = |peer: &Peer| {
        let state = match peer.state {
            PeerState::Missing => "no such interface".into(),
            PeerState::Down => "interface down".into(),
            PeerState::NoAddress => "no link-local address".into(),
            PeerState::Searching => "no answer".into(),
            PeerState::Up if peer.shunned_for_s > 0.0 => {
                format!("up, shunned for {}", age(peer.shunned_for_s))
            }
            PeerState::Up => "up".into(),
        };
        let when_up = |value| Some(value).filter(|_| peer.state == PeerState::Up);
        [
            peer.interface.clone(),
            or_dash(peer.neighbour_name.clone()),
            or_dash(peer.neighbour_id.map(|id| id.to_string())),
            state,
            or_dash(peer.up_for_s.map(age)),
            millis(peer.distance_ms),
            millis(peer.price_ms),
            millis(when_up(peer.queue_ms)),
            or_dash(when_up(peer.loss).map(|loss| format!("{:.1}%", loss * 100.0))),
            mbit(when_up(peer.load_mbit)),
            mbit(peer.capacity_mbit),
        ]
    };
    let headings = [
        "INTERFACE",
        "NEIGHBOUR",
        ">ID",
        "STATE",
        ">FOR",
        ">DISTANCE",
        ">PRICE",
        ">QUEUE",
        ">LOSS",
        ">LOAD",
        ">CAPACITY",
    ];
    table(headings, peers.iter().map(row))
}

pub fn routes(routes: &[Route]) -> String {
    let hop = |hop: &NextHop| match hop.buckets.len() {
        BUCKETS => hop.interface.clone(),
        share => format!("{} ({share}/{BUCKETS})", hop.interface),
    };
    let row = |route: &Route| {
        let refused = route.refused.iter().map(|prefix| format!("{prefix} (refused)"));
        [
            or_dash(Some(route.name.clone())),
            route.id.to_string(),
            millis(route.metric_ms),
            if route.next_hops.is_empty() {
                "unreachable".into()
            } else {
                joined(route.next_hops.iter().map(hop))
            },
            joined(route.prefixes.iter().map(IpNet::to_string).chain(refused)),
        ]
    };
    table(["NODE", ">ID", ">METRIC", "VIA", "PREFIXES"], routes.iter().map(row))
}
