//! Gives the scenario's rules to the routers, as a daemon would from its tags, classes and tenants.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_core::{Metered, Rule, RuleId, Span};
use neap_scenario::{RuleIx, Scenario};

use crate::node_id;

pub fn rule_id(scenario: &Scenario, rule: RuleIx) -> RuleId {
    match &scenario.rules[rule] {
        it if !it.is_bound() && it.metered == neap_scenario::Metered::Overflow => RuleId::OVERFLOW,
        it if !it.is_bound() && it.metered == neap_scenario::Metered::Failure => RuleId::FAILURE,
        _ => RuleId(RuleId::FIRST_FREE.0 + rule as u16),
    }
}

/// Those that a router does not have by itself.
pub fn rules(scenario: &Scenario) -> BTreeMap<RuleId, Rule> {
    let rule = |(index, rule): (RuleIx, &neap_scenario::Rule)| {
        let metered = match rule.metered {
            neap_scenario::Metered::Never => Metered::Never,
            neap_scenario::Metered::Failure => Metered::Failure,
            neap_scenario::Metered::Overflow => Metered::Overflow,
            neap_scenario::Metered::Saving(nanos) => Metered::Saving(Span(nanos / 1000)),
        };
        let admitted =
            || Arc::new((0..scenario.nodes.len()).filter(|&it| rule.admits(it)).map(node_id).collect());
        (
            rule_id(scenario, index),
            Rule { metered, nodes: (!rule.within.is_empty()).then(admitted), barred: None },
        )
    };
    scenario.rules.iter().enumerate().map(rule).filter(|(id, _)| *id >= RuleId::FIRST_FREE).collect()
}
