//! Reads the `[[tenant]]` tables of a configuration or an inventory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_packet::{Tenant, is_default, is_inside};
use serde::Deserialize;
use toml::Spanned;

use crate::classes::{Key, values};
use crate::source::{Error, NamedTable, Source, Text};

/// Each forwarding thread keeps counters for every tenant.
const MOST_TENANTS: usize = 10_000;
/// Of the tenants' prefixes inside one entry of a `may_reach`, so many are examined for a warning.
const MOST_EXAMINED: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[tenant]] table")]
pub(crate) struct RawTenant {
    name: Option<Text>,
    prefixes: Key,
    vni: Key,
    weight: Key,
    may_reach: Key,
    pub within: Key,
}

impl Source<'_> {
    pub(crate) fn tenants(&self, raw: &[Spanned<RawTenant>]) -> Result<Vec<Tenant>, Error> {
        if raw.len() > MOST_TENANTS {
            return Err(self.error(None, format!("there are over {MOST_TENANTS} tenants; join some")));
        }
        let mut names = BTreeSet::new();
        let tenants = raw.iter().map(|it| self.tenant(it, &mut names)).collect::<Result<Vec<_>, _>>()?;
        let name = |position: usize| Plain(&tenants[position].name);
        let at = |key: &Key, message| self.error(key.as_ref().map(|it| it.span().start), message);
        if let Some([(earlier, theirs), (later, own)]) =
            first_overlap(&tenants, |it| &it.prefixes, |it| it.network()..=it.broadcast())
        {
            let message = format!(
                "tenant `{}`: prefixes: {own} overlaps {theirs} of tenant `{}`; give each its own addresses, \
                 or put each inside VXLAN and list its `vni` instead",
                name(later),
                name(earlier)
            );
            return Err(at(&raw[later].get_ref().prefixes, message));
        }
        if let Some([(earlier, theirs), (later, own)]) = first_overlap(&tenants, |it| &it.vnis, Clone::clone)
        {
            let message = format!(
                "tenant `{}`: vni: {} also belongs to tenant `{}`; give each its own",
                name(later),
                own.start().max(theirs.start()),
                name(earlier)
            );
            return Err(at(&raw[later].get_ref().vni, message));
        }
        Ok(tenants)
    }

    fn tenant(&self, raw: &Spanned<RawTenant>, names: &mut BTreeSet<String>) -> Result<Tenant, Error> {
        let (start, RawTenant { name, prefixes, vni, weight, may_reach, within }) =
            (Some(raw.span().start), raw.get_ref());
        let table = NamedTable { kind: "tenant", example: "acme", lists: "lists", start };
        let name = self.unique_name(table, name.as_ref(), names)?;
        let field = |key: &str| format!("tenant `{}`: {key}", Plain(&name));
        let prefixes = self.items(&field("prefixes"), prefixes, |text| match values::prefix(text)? {
            prefix if is_default(prefix) => {
                Err("is a default route; to let the tenant use an exit, put that in `may_reach`".into())
            }
            prefix => Ok(prefix),
        })?;
        let vnis = self.items(&field("vni"), vni, values::vnis)?;
        if prefixes.is_empty() && vnis.is_empty() {
            let remedy = "give it a line such as prefixes = [\"10.1.0.0/16\"], or a `vni`";
            return Err(self.error(start, format!("tenant `{}` has no addresses; {remedy}", Plain(&name))));
        }
        let may_reach = self.items(&field("may_reach"), may_reach, values::prefix)?;
        let weight = weight.as_ref().map_or(Ok(1), |it| {
            self.check(&field("weight"), &Text::new(it.span(), values::text(it.get_ref())), |it| {
                values::weight(it)
            })
        })?;
        let within = self.within(&field("within"), within)?;
        Ok(Tenant { name, prefixes, vnis, weight, may_reach, within })
    }
}

/// Two items of different tenants that overlap, each with its tenant's position. The earlier tenant's comes first.
fn first_overlap<T, N: Ord + Copy>(
    tenants: &[Tenant],
    items: impl Fn(&Tenant) -> &Vec<T>,
    range: impl Fn(&T) -> RangeInclusive<N>,
) -> Option<[(usize, &T); 2]> {
    let all =
        tenants.iter().enumerate().flat_map(|(at, tenant)| items(tenant).iter().map(move |it| (at, it)));
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|it| *range(it.1).start());
    let mut furthest = *all.first()?;
    for next in all {
        if next.0 != furthest.0 && range(next.1).start() <= range(furthest.1).end() {
            return Some(if next.0 < furthest.0 { [next, furthest] } else { [furthest, next] });
        }
        if range(next.1).end() > range(furthest.1).end() {
            furthest = next;
        }
    }
    None
}

/// The first two tenants that both have some of one node's networks.
pub(crate) fn sharing_a_node(tenants: &[Tenant], networks: &[IpNet]) -> Option<String> {
    let is_here = |tenant: &&Tenant| networks.iter().any(|&it| !is_default(it) && tenant.has_part_of(it));
    let mut here = tenants.iter().filter(is_here).map(|it| Plain(&it.name));
    here.next().zip(here.next()).map(|(one, other)| {
        format!(
            "tenants `{one}` and `{other}` both have networks behind this node, and packets between those \
             never enter Neap; keep them apart with the host's firewall"
        )
    })
}

/// Names the first tenant that has some of a node's prefixes, though the node is outside its `within`.
pub(crate) fn outside(tenants: &[Tenant], prefixes: &[IpNet], tags: &[String]) -> Option<String> {
    let is_here = |tenant: &Tenant| prefixes.iter().any(|&it| !is_default(it) && tenant.has_part_of(it));
    let tenant = tenants.iter().find(|it| !is_inside([&it.within], tags) && is_here(it))?;
    Some(format!(
        "tenant `{}` has addresses at this node, which is not tagged `{}`, so their traffic is dropped",
        Plain(&tenant.name),
        Plain(&tenant.within.join("` or `"))
    ))
}

/// Tells a node with none of its tenants' addresses that it enforces nothing. Hosts with VNIs may be in no tenant.
pub(crate) fn only_relayed(tenants: &[Tenant], networks: &[IpNet]) -> Option<String> {
    let is_here = |tenant: &Tenant| {
        let is_reached =
            |it: &IpNet| tenant.may_reach.iter().any(|open| open.contains(it) || it.contains(open));
        !tenant.vnis.is_empty() || networks.iter().any(|it| tenant.has_part_of(*it) || is_reached(it))
    };
    (!tenants.is_empty() && !tenants.iter().any(is_here)).then(|| {
        "this node has no address of a tenant, and a relay refuses nothing; \
         give these tenants to the nodes that have their addresses"
            .into()
    })
}

/// Names the first entry of a `may_reach` with addresses of another tenant that does not agree, and counts all such.
pub(crate) fn one_sided(tenants: &[Tenant]) -> Option<String> {
    let owners = tenants.iter().flat_map(|tenant| tenant.prefixes.iter().map(move |&it| (it, tenant)));
    let owners: BTreeMap<_, _> = owners.collect();
    let entries = tenants.iter().flat_map(|tenant| tenant.may_reach.iter().map(move |&it| (tenant, it)));
    let mut found = entries.filter(|it| !is_default(it.1)).filter_map(|(tenant, entry)| {
        let around = std::iter::successors(Some(entry), IpNet::supernet)
            .filter_map(|it| Some((&entry, owners.get(&it)?)));
        let within = owners.range(entry..=entry.broadcast().into()).take(MOST_EXAMINED);
        let opens = |&it: &IpNet| {
            it.addr().is_ipv4() == entry.addr().is_ipv4() && !is_default(it) && tenant.has_part_of(it)
        };
        let refuses = |other: &Tenant| other.name != tenant.name && !other.may_reach.iter().any(opens);
        let (&closed, other) = around.chain(within).find(|it| refuses(it.1))?;
        Some((Plain(&tenant.name), closed, Plain(&other.name)))
    });
    let (tenant, closed, other) = found.next()?;
    let in_all = match found.count() {
        0 => String::new(),
        more => format!(" ({} entries are one-sided)", more + 1),
    };
    Some(format!(
        "tenant `{tenant}` cannot reach {closed}, which belongs to tenant `{other}`; \
         list addresses of `{tenant}` in that one's `may_reach` too{in_all}"
    ))
}
