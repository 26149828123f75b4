//! Lists the traffic to which some classes and tenants forbid paths.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::rules::Constraint;
use neap_api::text::Plain;
use neap_core::Metered;
use neap_packet::{Class, Match, Tenant, TenantRules, is_default};

/// The traffic among the tenant's own addresses, and then that with each entry of its `may_reach`.
fn of_tenant<'a>(rules: &'a TenantRules, tenant: &'a Tenant) -> impl Iterator<Item = Constraint> {
    let constraint = move |to: Vec<IpNet>, other: Option<&Tenant>| Constraint {
        whose: format!("tenant `{}`", Plain(&tenant.name)),
        within: other
            .into_iter()
            .chain([tenant])
            .map(|it| it.within.clone())
            .filter(|it| !it.is_empty())
            .collect(),
        never_metered: false,
        from: tenant.prefixes.clone(),
        to,
    };
    let owner =
        |far: IpNet| rules.owner(far.addr()).filter(|_| !is_default(far)).map(|it| &rules.tenants()[it]);
    let reached = tenant.may_reach.iter().map(move |&far| constraint(vec![far], owner(far)));
    [constraint(tenant.prefixes.clone(), None)].into_iter().chain(reached)
}

/// What a condition leaves of an end's addresses. There is nothing if the two have none in common.
fn narrowed(end: &[IpNet], condition: &Option<Vec<IpNet>>) -> Option<Vec<IpNet>> {
    let Some(listed) = condition else { return Some(end.into()) };
    let narrower = |a: &IpNet, b: &IpNet| a.contains(b).then_some(*b).or(b.contains(a).then_some(*a));
    let common = end.iter().flat_map(|a| listed.iter().filter_map(move |b| narrower(a, b)));
    Some(if end.is_empty() { listed.clone() } else { common.collect() }).filter(|it| !it.is_empty())
}

pub fn constraints(classes: &[Class], rules: &TenantRules) -> BTreeSet<Constraint> {
    let confined = || rules.tenants().iter().filter(|it| !it.within.is_empty());
    let mut all = BTreeSet::from_iter(confined().flat_map(|it| of_tenant(rules, it)));
    let anyones =
        Constraint { whose: String::new(), within: vec![], never_metered: false, from: vec![], to: vec![] };
    for class in classes.iter().filter(|it| it.metered == Some(Metered::Never)) {
        for Match { from, to, tenants, .. } in &class.matches {
            let is_meant = |it: &&Tenant| {
                tenants.as_ref().map_or(!it.within.is_empty(), |names| names.contains(&it.name))
            };
            let theirs = rules.tenants().iter().filter(is_meant).flat_map(|it| of_tenant(rules, it));
            all.extend(theirs.chain(tenants.is_none().then(|| anyones.clone())).filter_map(|wider| {
                let of = if wider.whose.is_empty() { "" } else { " of " };
                Some(Constraint {
                    whose: format!("class `{}`{of}{}", Plain(&class.name), wider.whose),
                    never_metered: true,
                    from: narrowed(&wider.from, from)?,
                    to: narrowed(&wider.to, to)?,
                    ..wider
                })
            }));
        }
    }
    all
}
