//! The classes that give a scenario's flows their priorities and protection on real daemons.

use std::collections::{BTreeMap, BTreeSet};

use neap_scenario::{FlowKind, NodeIx, Priority};
use toml::Table;

use super::lab::Lab;
use super::{hosts, traffic};

/// The `[[class]]` tables of one node. They tell its flows by protocol, far end and port.
pub fn of(lab: &Lab, node: NodeIx) -> Vec<Table> {
    let class = |(name, priority, protect): (&str, Priority, bool)| {
        let mut ports = BTreeMap::<_, BTreeSet<_>>::new();
        let flows = lab.scenario.flows.iter().enumerate();
        for (index, flow) in flows.filter(|(_, it)| (it.priority, it.protect) == (priority, protect)) {
            let mut add =
                |protocol, far, port: u16| ports.entry((protocol, far)).or_default().insert(u32::from(port));
            if flow.from == node {
                add("udp", flow.to, traffic::port(lab, index));
            }
            // A transfer's acknowledgements have its priority too.
            if flow.kind == FlowKind::Bulk && [flow.from, flow.to].contains(&node) {
                add("tcp", if flow.from == node { flow.to } else { flow.from }, lab.bulk.port(index));
            }
        }
        let entries = ports.into_iter().map(|((protocol, far), ports)| {
            let (to, ports) = (hosts::ipv6(far).to_string(), Vec::from_iter(ports));
            Table::from_iter([
                ("protocol".into(), protocol.into()),
                ("to".into(), to.into()),
                ("ports".into(), ports.into()),
            ])
        });
        let entries = Some(Vec::from_iter(entries)).filter(|it| !it.is_empty())?;
        Some(Table::from_iter(
            [
                ("name".into(), format!("{name}{}", if protect { "-protected" } else { "" }).into()),
                ("priority".into(), name.into()),
                ("match".into(), entries.into()),
            ]
            .into_iter()
            .chain(protect.then(|| ("protect".into(), true.into()))),
        ))
    };
    let kinds = [("high", Priority::High), ("normal", Priority::Normal), ("low", Priority::Low)]
        .map(|(name, priority)| [(name, priority, true), (name, priority, false)]);
    kinds
        .into_iter()
        .flatten()
        .filter(|&kind| kind != ("normal", Priority::Normal, false))
        .filter_map(class)
        .collect()
}
