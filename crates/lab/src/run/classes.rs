//! The classes that give a scenario's flows their priorities on real daemons.

use std::collections::{BTreeMap, BTreeSet};

use neap_scenario::{FlowKind, NodeIx, Priority};
use toml::Table;

use super::{Lab, hosts, traffic};

/// The `[[class]]` tables of one node. They tell its flows by protocol, far end and port.
pub fn of(lab: &Lab, node: NodeIx) -> Vec<Table> {
    let class = |(name, priority): (&str, Priority)| {
        let mut ports = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, flow) in lab.scenario.flows.iter().enumerate().filter(|it| it.1.priority == priority) {
            let mut add =
                |protocol, far, port: u16| ports.entry((protocol, far)).or_default().insert(u32::from(port));
            if flow.from == node {
                add("udp", flow.to, traffic::port(index));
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
        Some(Table::from_iter([
            ("name".into(), name.into()),
            ("priority".into(), name.into()),
            ("match".into(), entries.into()),
        ]))
    };
    [("high", Priority::High), ("low", Priority::Low)].into_iter().filter_map(class).collect()
}
