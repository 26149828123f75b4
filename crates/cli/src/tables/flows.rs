//! Flows as tables.

use std::net::{IpAddr, SocketAddr};

use neap_api::control::flows::{Flow, Flows, Heaviest, PROTOCOLS, Relayed};
use neap_api::text;

use crate::columns::{mbit, or_dash, table};

pub fn flows(Flows { own, relayed, repairs }: &Flows) -> String {
    let row = |it: &Relayed| {
        [
            it.ingress.name.clone(),
            it.node.name.clone(),
            mbit(Some(it.rate_mbit)),
            if it.copies { "copies".into() } else { it.priority.to_string() },
            it.tunnel.clone(),
        ]
    };
    let others = table(["RELAYED FROM", "TO", ">RATE", "PRIORITY", "VIA"], relayed.listed.iter().map(row));
    let parts = [
        (own.count > 0).then(|| own_flows(own)),
        super::repair::by_route(repairs),
        (relayed.count > 0).then(|| with_rest(others, relayed)),
    ];
    match parts.into_iter().flatten().collect::<Vec<_>>() {
        parts if parts.is_empty() => "No such flow is running here.".into(),
        parts => parts.join("\n\n"),
    }
}

/// The flows that `neap why` was asked about.
pub(super) fn asked_about(flows: &Heaviest<Flow>) -> String {
    match flows.count {
        0 => "No such flow enters the overlay at this node. One that began now would take the path for new flows.".into(),
        _ => own_flows(flows),
    }
}

fn own_flows(flows: &Heaviest<Flow>) -> String {
    let end = |address: IpAddr, port: Option<u16>| {
        port.map_or_else(|| address.to_string(), |port| SocketAddr::new(address, port).to_string())
    };
    let any_has_tenant = flows.listed.iter().any(|it| it.tenant.is_some());
    let row = |flow: &Flow| {
        let protocol = PROTOCOLS.iter().find(|it| it.1 == flow.protocol);
        let protocol = protocol.map_or_else(|| flow.protocol.to_string(), |it| it.0.into());
        [
            flow.vni.map_or_else(|| protocol.clone(), |vni| format!("{protocol} in vni {vni}")),
            end(flow.source, flow.source_port),
            end(flow.destination, flow.destination_port),
            flow.node.name.clone(),
            mbit(Some(flow.rate_mbit)),
            or_dash(Some(flow.class.clone())),
            flow.priority.to_string(),
            flow.tunnel.clone().unwrap_or("unreachable".into()),
            or_dash(flow.tunnel.as_ref().map(|_| text::path(flow.detour.as_deref().unwrap_or_default()))),
            if any_has_tenant { or_dash(flow.tenant.clone()) } else { String::new() },
        ]
    };
    let tenant = if any_has_tenant { "TENANT" } else { "" };
    let headings = ["PROTOCOL", "FROM", "TO", "NODE", ">RATE", "CLASS", "PRIORITY", "VIA", "PATH", tenant];
    with_rest(table(headings, flows.listed.iter().map(row)), flows)
}

fn with_rest<T>(table: String, all: &Heaviest<T>) -> String {
    match all.count - all.listed.len() {
        0 => table,
        rest => format!("{table}\nand {rest} more; all together {}", mbit(Some(all.rate_mbit))),
    }
}
