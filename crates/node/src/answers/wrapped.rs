//! Tells `neap apply` which VNIs the tenants use without owning them.

use std::collections::BTreeMap;

use neap_api::control::errand::Wrapped;
use neap_core::Time;

use super::view::View;

/// So many fit a reply to another node.
const MOST_LISTED: usize = 200;

impl View<'_> {
    pub fn wrapped(&self, now: Time) -> Result<Vec<Wrapped>, &'static str> {
        let (traffic, mut kinds) = (&self.cx.plane.traffic, BTreeMap::new());
        let (rules, flows) =
            (traffic.tenants.rules(), traffic.remembered_flows(now, |_, it| it.wrapper.is_some()));
        for it in flows.iter().filter_map(|(_, headers, _)| headers.wrapper) {
            let owners = it.addresses.map(|address| rules.owner(address));
            if owners != [None; 2] && rules.vni_owner(it.vni).is_none() {
                kinds.insert((it.vni, owners), Wrapped { vni: it.vni, addresses: it.addresses });
            }
        }
        if kinds.len() > MOST_LISTED { Err("too many are in use") } else { Ok(kinds.into_values().collect()) }
    }
}
