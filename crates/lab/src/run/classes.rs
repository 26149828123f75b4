//! The classes and tenants that give a scenario's flows their priorities, protection and rules on real daemons.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;

use neap_scenario::{FlowKind, Metered, NodeIx, Priority, RuleIx, Scenario};
use toml::{Table, toml};

use super::lab::Lab;
use super::{hosts, traffic};

/// The `[[class]]` tables of one node. They tell its flows by protocol, far end and port.
pub fn of(lab: &Lab, node: NodeIx) -> Vec<Table> {
    let mut classes = BTreeMap::<_, BTreeMap<_, BTreeSet<u32>>>::new();
    for (index, flow) in lab.scenario.flows.iter().enumerate() {
        let (priority, usual) = match flow.priority {
            Priority::High => ("high", Metered::Overflow),
            Priority::Normal => ("normal", Metered::Overflow),
            Priority::Low => ("low", Metered::Failure),
        };
        let metered = Some(lab.scenario.rules[flow.rule].metered).filter(|&it| it != usual);
        let mut add = |protocol, far, port: u16| {
            let class = classes.entry((priority, flow.protect, metered)).or_default();
            class
                .entry((protocol, hosts::ipv6_under(&lab.scenario, flow.rule, far)))
                .or_default()
                .insert(port.into());
        };
        if flow.from == node {
            add("udp", flow.to, traffic::port(lab, index));
        }
        // A transfer's acknowledgements have its class too.
        if flow.kind == FlowKind::Bulk && [flow.from, flow.to].contains(&node) {
            add("tcp", if flow.from == node { flow.to } else { flow.from }, lab.bulk.port(index));
        }
    }
    classes.remove(&("normal", false, None));
    let entry = |((protocol, to), ports): ((&str, Ipv6Addr), BTreeSet<u32>)| {
        toml! {
            protocol = protocol
            to = (to.to_string())
            ports = (Vec::from_iter(ports))
        }
    };
    let class = |((priority, protect, metered), ports): ((&str, bool, Option<Metered>), BTreeMap<_, _>)| {
        let metered = metered.map(|it| it.to_string());
        let words = [Some(priority), protect.then_some("protected"), metered.as_deref()];
        let mut class = toml! {
            name = (Vec::from_iter(words.into_iter().flatten()).join("-"))
            priority = priority
        };
        class.insert("match".into(), Vec::from_iter(ports.into_iter().map(entry)).into());
        class.extend(protect.then(|| ("protect".into(), true.into())));
        class.extend(metered.map(|it| ("metered".into(), it.into())));
        class
    };
    classes.into_iter().map(class).collect()
}

fn rules_with_tenants(scenario: &Scenario) -> impl Iterator<Item = RuleIx> {
    (0..scenario.rules.len()).filter(|&rule| !scenario.rules[rule].within.is_empty())
}

/// The `[[tenant]]` tables, which all nodes have alike.
pub fn tenants(scenario: &Scenario) -> Vec<Table> {
    let tenant = |rule: RuleIx| {
        toml! {
            name = (format!("rule{rule}"))
            prefixes = [(hosts::tenant_range(rule))]
            within = (scenario.rules[rule].within.clone())
        }
    };
    rules_with_tenants(scenario).map(tenant).collect()
}

pub fn tenant_ranges(scenario: &Scenario) -> impl Iterator<Item = String> {
    rules_with_tenants(scenario).map(hosts::tenant_range)
}

/// The node's address in the overlay, and then those that it has in the tenants of its flows.
pub fn addresses(scenario: &Scenario, node: NodeIx) -> BTreeSet<Ipv6Addr> {
    let rules =
        scenario.flows.iter().filter(|flow| [flow.from, flow.to].contains(&node)).map(|flow| flow.rule);
    rules.chain([0]).map(|rule| hosts::ipv6_under(scenario, rule, node)).collect()
}
