//! What `neap status` prints about tenants.

use neap_api::control::policy::NO_POLICY_YET;
use neap_api::control::tenants::{Tenant, Tenants};
use neap_api::text::Plain;

use crate::columns::table;

const NAMED: usize = 10;

/// The tenants that have had traffic here.
pub(super) fn used(tenants: &Tenants) -> String {
    let row = |it: &Tenant| {
        [
            it.name.clone(),
            it.weight.to_string(),
            it.packets.to_string(),
            it.bytes.to_string(),
            it.refused.to_string(),
        ]
    };
    let mut used = tenants.listed.iter().filter(|it| it.packets + it.refused > 0).peekable();
    match used.peek() {
        None => String::new(),
        Some(_) => table(["TENANT", ">WEIGHT", ">PACKETS", ">BYTES", ">REFUSED"], used.map(row)),
    }
}

pub(super) fn warnings(tenants: &Tenants) -> Vec<String> {
    if tenants.listed.iter().any(|it| it.name == NO_POLICY_YET) {
        return vec![
            "Warning: this node only relays until it has a policy, and refuses its own traffic. If no peer passes \
             one on, run `neap apply` here."
                .into(),
        ];
    }
    let differing = names(&tenants.differing_nodes).map(|nodes| match tenants.digest {
        Some(_) => format!("Warning: these nodes have other tenants than this one: {nodes}."),
        None => format!("Warning: this node has no tenants and keeps none apart, unlike {nodes}."),
    });
    let unenforcing = names(&tenants.unenforcing_nodes).map(|nodes| {
        format!(
            "Warning: these nodes have no tenants: {nodes}. Relays check nothing, so packets between two \
             such nodes go unchecked."
        )
    });
    differing.into_iter().chain(unenforcing).collect()
}

fn names(nodes: &[String]) -> Option<String> {
    let named = nodes.iter().take(NAMED).map(|it| Plain(it).to_string()).collect::<Vec<_>>().join(", ");
    match nodes.len() {
        0 => None,
        1..=NAMED => Some(named),
        all => Some(format!("{named} and {} more", all - NAMED)),
    }
}
