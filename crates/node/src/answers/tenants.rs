//! What the answers say of tenants.

use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::tenants::{Tenant, Tenants, digest_text};
use neap_api::text::Plain;
use neap_packet::{Denial, FlowHeaders, TenantRules, is_default};

use super::view::View;
use crate::records::flow_ends;

/// The position of a flow's tenant.
pub fn tenant_of(rules: &TenantRules, flow: &FlowHeaders) -> Option<usize> {
    let (addresses, vni) = flow_ends(flow);
    rules.between(addresses, vni).unwrap_or_else(|denial| Some(denial.tenant()))
}

pub fn tenant_called(rules: &TenantRules, name: &str) -> Result<usize, String> {
    let find = |same: fn(&str, &str) -> bool| rules.tenants().iter().position(|it| same(&it.name, name));
    let found = find(|a, b| a == b).or_else(|| find(str::eq_ignore_ascii_case));
    found.ok_or_else(|| format!("there is no tenant `{}`; `neap status --json` lists them", Plain(name)))
}

impl View<'_> {
    pub fn tenants(&self) -> Tenants {
        let in_force = &self.cx.plane.traffic.tenants;
        let rules = in_force.rules();
        let listed = rules.tenants().iter().zip(in_force.totals()).map(|(tenant, total)| Tenant {
            name: tenant.name.clone(),
            weight: tenant.weight,
            packets: total.sent.packets,
            bytes: total.sent.bytes,
            refused: total.refused.packets,
        });
        let mut tenants = Tenants {
            listed: listed.collect(),
            digest: rules.digest().map(digest_text),
            ..Tenants::default()
        };
        for (_, record) in self.cx.router.records().filter(|it| self.cx.routed.contains(&it.0)) {
            match record.roles.and_then(|it| it.tenants) {
                digest if digest == rules.digest() => {}
                Some(_) => tenants.differing_nodes.push(record.name.clone()),
                None => tenants.unenforcing_nodes.push(record.name.clone()),
            }
        }
        tenants
    }

    /// A sender here or in the node's networks, for a question that names none. If the tenants let any pass, it is one of those.
    pub fn likely_source(&self, destination: IpAddr) -> Option<IpAddr> {
        let rules = self.cx.plane.traffic.tenants.rules();
        let announced =
            self.prefixes.directory().prefixes(self.cx.config.id).iter().filter(|it| !is_default(**it));
        // A network has a part of its own wherever a tenant's prefix begins, or one that a tenant may reach.
        let named = rules.tenants().iter().flat_map(|it| it.prefixes.iter().chain(&it.may_reach));
        let parts = named.filter(|part| announced.clone().any(|it| it.contains(*part)));
        let sources = self.cx.config.addresses.iter().chain(announced.clone()).chain(parts).map(IpNet::addr);
        let mut sources = sources.filter(|it| it.is_ipv4() == destination.is_ipv4());
        let first = sources.clone().next();
        sources.find(|&it| rules.between([it, destination], None).is_ok()).or(first)
    }

    /// Why the tenants refuse packets between the addresses, if they do.
    pub fn tenants_refusal(&self, source: IpAddr, destination: IpAddr) -> Option<String> {
        let rules = self.cx.plane.traffic.tenants.rules();
        let Err(Denial::NotListed { tenant }) = rules.between([source, destination], None) else {
            return None;
        };
        let address = if rules.owner(source) == Some(tenant) { destination } else { source };
        let name = |tenant: usize| format!("tenant `{}`", Plain(&rules.tenants()[tenant].name));
        let owner = |address| rules.owner(address).map_or("no tenant".into(), name);
        Some(format!(
            "{source} is in {} and {destination} in {}, and the `may_reach` of {} does not open {address}",
            owner(source),
            owner(destination),
            name(tenant)
        ))
    }
}
