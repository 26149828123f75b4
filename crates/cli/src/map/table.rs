//! The map's rows in words, which the terminal and the page share.

use neap_api::map::{FleetMap, Node, NodeState, Trouble, Tunnel};

use crate::check::list;
use crate::columns::{estimate, mbit, millis, or_dash, table};

pub(super) const NODE_HEADINGS: [&str; 8] =
    ["NODE", ">ID", "SITE", ">METRIC", "VERSION", "CONFIG", ">POLICY", "STATE"];
pub(super) const TUNNEL_HEADINGS: [&str; 10] =
    ["FROM", "TO", ">DELAY", ">OUT", ">QUEUE", ">LOSS", ">LOAD", ">CAPACITY", ">USED", "STATE"];

pub(super) fn node_row(node: &Node) -> [String; 8] {
    let state = match node.state {
        NodeState::Up => "up",
        NodeState::Reachable => "reachable",
        NodeState::NotAnswering => "not answering",
        NodeState::Unreachable => "unreachable",
    };
    let wayless =
        format!("no way to {}", list(&Vec::from_iter(node.wayless.iter().map(ToString::to_string))));
    let tagged = format!("tagged {}", node.tags.join(" "));
    let notes = [
        (true, state),
        (node.duplicate_id, "duplicate id"),
        (!node.wayless.is_empty(), &wayless),
        (node.drained, "drained"),
        (node.never_transit, "never transit"),
        (!node.tags.is_empty(), &tagged),
        (node.host_delay_ms > 0.0, "slow host"),
        (node.tenants_differ, if node.tenants.is_some() { "other tenants" } else { "no tenants known" }),
        (node.policy.as_ref().is_some_and(|it| it.version > 0 && !it.stored), "policy not stored"),
    ];
    // A relay of 0.4.1 takes the version out of an answer, but passes on a record that says that its node keeps rules.
    // Nodes of 0.4.0 answer just as those of 0.4.1 do.
    let untold = node.rules.map(|_| "after 0.4.1").or(node.config_version.as_ref().map(|_| "up to 0.4.1"));
    let config = or_dash(node.config_version.clone());
    let policy = or_dash(node.policy.as_ref().map(|it| it.version.to_string()));
    [
        node.name.clone(),
        node.id.to_string(),
        node.site.clone(),
        millis(node.metric_ms),
        or_dash(node.version.clone().or(untold.map(Into::into))),
        config,
        policy,
        words(notes),
    ]
}

pub(super) fn tunnel_row(it: &Tunnel) -> [String; 10] {
    let troubles = Trouble::ALL.map(|trouble| (it.has(trouble), trouble.word()));
    let notes = [
        (it.dropped > Some(0.0), "overloaded"),
        (it.drained, "drained"),
        (it.shunned, "shunned"),
        (it.relapsing, "relapsing"),
        (it.uplink.is_some(), "shared uplink"),
        (it.found, "found"),
        (it.metered, "metered"),
    ];
    // A bound that would show as zero says nothing.
    let capacity = it.capacity_mbit.filter(|&mbit| it.measured || mbit >= 0.1);
    let bound = if capacity.is_some() && !it.measured { "over " } else { "" };
    [
        it.from.clone(),
        it.far_end(),
        millis(it.delay_ms),
        estimate(it.out_ms),
        millis(it.queue_ms),
        or_dash(it.lost().map(|loss| format!("{:.1}%", loss * 100.0))),
        mbit(it.load_mbit),
        format!("{bound}{}", mbit(capacity)),
        or_dash(it.used().filter(|used| used.is_finite()).map(|used| format!("{:.0}%", used * 100.0))),
        words([(it.trouble().is_none(), "up")].into_iter().chain(troubles).chain(notes)),
    ]
}

fn words<'a>(notes: impl IntoIterator<Item = (bool, &'a str)>) -> String {
    notes.into_iter().filter_map(|(holds, word)| holds.then_some(word)).collect::<Vec<_>>().join(", ")
}

/// A table of the nodes and one of the tunnels, if there are any, each with a blank line after it.
pub fn tables(map: &FleetMap) -> String {
    let nodes = (!map.nodes.is_empty()).then(|| table(NODE_HEADINGS, map.nodes.iter().map(node_row)));
    let tunnels =
        (!map.tunnels.is_empty()).then(|| table(TUNNEL_HEADINGS, map.tunnels.iter().map(tunnel_row)));
    nodes.into_iter().chain(tunnels).map(|table| table + "\n\n").collect()
}
