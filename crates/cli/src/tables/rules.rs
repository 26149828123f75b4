//! The rules about paths, in words.

use neap_api::control::rules::{Dropped, RuleCount, Ruling};
use neap_api::text::Plain;

use crate::columns::{age, or_dash, table};

fn demands(rule: &Ruling) -> String {
    let metered = match rule.metered.as_str() {
        "never" => "never crosses a metered tunnel".into(),
        "failure" => "crosses a metered tunnel only while no other path delivers".into(),
        "overflow" => "crosses a metered tunnel only while other paths have no room".into(),
        time => format!("crosses a metered tunnel for room, or to save {}", Plain(time)),
    };
    let within = rule.within.iter().map(|(tenant, tags)| {
        format!(", and tenant `{}` stays within {}", Plain(tenant), Plain(&tags.join(", ")))
    });
    format!("class `{}` {metered}{}", Plain(&rule.class), String::from_iter(within))
}

/// For the traffic that `neap why` was asked about.
pub(super) fn ruling(rule: &Ruling) -> String {
    let obstacle = rule.obstacle.as_ref().map(|it| format!("\nSo the rule drops this traffic: {it}."));
    format!("By its rule, {}.{}", demands(rule), obstacle.unwrap_or_default())
}

pub(super) fn dropped(Dropped { node, ago_s, addresses: [from, to], rule }: &Dropped) -> String {
    let cause = rule.obstacle.as_ref().map_or("It has a path again".into(), |it| format!("But {it}"));
    format!(
        "A rule dropped traffic for {} {} ago, from {from} to {to}: {}. {cause}.",
        Plain(node),
        age(*ago_s),
        demands(rule)
    )
}

pub(super) fn counts(counts: &[RuleCount]) -> String {
    let row = |it: &RuleCount| {
        [
            it.class.clone(),
            or_dash(it.tenant.clone()),
            it.metered_bytes.to_string(),
            it.dropped_packets.to_string(),
        ]
    };
    match counts {
        [] => String::new(),
        _ => table(["CLASS", "TENANT", ">METERED BYTES", ">DROPPED BY RULE"], counts.iter().map(row)),
    }
}
