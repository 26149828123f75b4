//! What protection has cost and saved, as a table.

use neap_api::control::Class;
use neap_api::control::repair::{Repair, RouteRepair};
use neap_api::text;
use neap_core::NoSecondPath;

use crate::columns::{or_dash, table};

/// Each row is a class, a destination, their counts, and where their copies go.
fn repairs(rows: Vec<(&str, &str, Repair, String)>) -> Option<String> {
    let percent = |part: u64, whole: u64, digits: usize| {
        or_dash((whole > 0).then(|| format!("{:.digits$}%", 100.0 * part as f64 / whole as f64)))
    };
    let row = |(class, node, it, copies): (&str, &str, Repair, String)| {
        [
            class.into(),
            node.into(),
            percent(it.copy_bytes, it.bytes, 0),
            it.saved.to_string(),
            percent(it.saved + it.lost, it.reported, 2),
            percent(it.lost, it.reported, 2),
            copies,
        ]
    };
    let headings = ["PROTECTED", "TO", ">OVERHEAD", ">SAVED", ">LOSS BEFORE", ">LOSS AFTER", "COPIES"];
    (!rows.is_empty()).then(|| table(headings, rows.into_iter().map(row)))
}

fn way(route: &RouteRepair) -> String {
    let reason = match route.no_second_path {
        Some(NoSecondPath::Searching) => "looking for a second path",
        Some(NoSecondPath::OnHold) => "the route is on hold",
        Some(NoSecondPath::NoneFound) if route.sends_copies => "no other is fast enough and has room",
        Some(NoSecondPath::NoneFound) => "no path takes them",
        None if route.second_path.is_empty() => "no flow is running",
        None if !route.sends_copies => "the far end has not answered",
        None if route.loses_copies => return format!("lost: {} drops them", text::path(&route.second_path)),
        None if route.shared_relays.is_empty() => return format!("by {}", text::path(&route.second_path)),
        None => {
            return format!(
                "by {}, sharing {}",
                text::path(&route.second_path),
                route.shared_relays.join(", ")
            );
        }
    };
    format!("{}: {reason}", if route.sends_copies { "on the same path" } else { "none" })
}

pub(super) fn by_route(routes: &[RouteRepair]) -> Option<String> {
    repairs(routes.iter().map(|it| (it.class.as_str(), it.node.name.as_str(), it.repair, way(it))).collect())
}

pub(super) fn by_class(classes: &[Class]) -> Option<String> {
    let used = classes.iter().filter(|it| it.packets > 0);
    repairs(
        used.filter_map(|it| {
            Some((it.name.as_str(), "all nodes", it.repair?, it.repair?.copies.to_string()))
        })
        .collect(),
    )
}
