//! What protection has cost and saved, as a table.

use neap_api::control::Class;
use neap_api::control::repair::{Repair, RouteRepair};

use crate::columns::{or_dash, table};

/// Each row is a class, a destination and their counts.
fn repairs(rows: Vec<(&str, &str, Repair)>) -> Option<String> {
    let percent = |part: u64, whole: u64, digits: usize| {
        or_dash((whole > 0).then(|| format!("{:.digits$}%", 100.0 * part as f64 / whole as f64)))
    };
    let row = |&(class, node, it): &(&str, &str, Repair)| {
        [
            class.into(),
            node.into(),
            percent(it.copy_bytes, it.bytes, 0),
            it.saved.to_string(),
            percent(it.saved + it.lost, it.reported, 2),
            percent(it.lost, it.reported, 2),
        ]
    };
    let headings = ["PROTECTED", "TO", ">OVERHEAD", ">SAVED", ">LOSS BEFORE", ">LOSS AFTER"];
    (!rows.is_empty()).then(|| table(headings, rows.iter().map(row)))
}

pub(super) fn by_route(routes: &[RouteRepair]) -> Option<String> {
    repairs(routes.iter().map(|it| (it.class.as_str(), it.node.name.as_str(), it.repair)).collect())
}

pub(super) fn by_class(classes: &[Class]) -> Option<String> {
    let used = classes.iter().filter(|it| it.packets > 0);
    repairs(used.filter_map(|it| Some((it.name.as_str(), "all nodes", it.repair?))).collect())
}
