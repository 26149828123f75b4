//! The signed policy that Neap gets in a sealed run, or in a scenario with possible tunnels. It tells who exists, and nothing of any path.
//!
//! The directory calls each node by the name of the interfaces that lead to it, so peers have their usual names.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use neap_config::fleet;
use neap_sandbox::SCRATCH;
use neap_scenario::{Node, NodeIx, Scenario, Tunnel};
use toml::{Table, toml};

use super::hosts;
use super::node_keys::NodeKeys;

pub struct Directory {
    pub policy: String,
    /// The key that has signed it.
    pub signer: String,
}

#[derive(Clone, Copy)]
pub struct Features {
    pub with_ipv4: bool,
    pub encrypted: bool,
    pub sealed: bool,
}

fn name(node: NodeIx) -> String {
    format!("to{}", hosts::id(node))
}

impl Directory {
    /// Every part of a run makes the same.
    pub fn new(scenario: &Scenario, keys: &NodeKeys, features: Features) -> Result<Self> {
        let Features { with_ipv4, encrypted, sealed } = features;
        let desk = Path::new(SCRATCH);
        let mut sites = BTreeMap::new();
        let node = |(at, about): (NodeIx, &Node)| {
            let mut node = toml! {
                name = (name(at))
                id = (hosts::id(at))
                public_key = (keys.public(at))
                transit = (about.transit)
                discover = (about.discover)
                tags = (about.tags.clone())
            };
            node.extend(scenario.discover.map(|_| ("endpoint".into(), hosts::door(at).to_string().into())));
            if !about.site.is_empty() {
                let site = sites.entry(about.site.clone()).or_insert_with(|| format!("site{at}"));
                node.insert("site".into(), site.as_str().into());
            }
            node
        };
        let nodes = Vec::from_iter(scenario.nodes.iter().enumerate().map(node));
        let tunnel = |(index, about): (usize, &Tunnel)| {
            let mut tunnel = toml! {
                a = (name(about.a))
                b = (name(about.b))
            };
            let endpoint =
                |(key, dir): (&str, _)| (key.into(), hosts::endpoint(scenario, dir).to_string().into());
            let ends = [("a_endpoint", 2 * index), ("b_endpoint", 2 * index + 1)];
            tunnel.extend(ends.into_iter().filter(|_| encrypted).map(endpoint));
            tunnel.extend((about.nth > 0).then(|| ("name".into(), (about.nth + 1).to_string().into())));
            tunnel.extend(about.is_metered.then(|| ("metered".into(), true.into())));
            tunnel
        };
        let tunnels =
            Vec::from_iter(scenario.tunnels.iter().enumerate().filter(|it| !it.1.is_possible).map(tunnel));
        let sites = Vec::from_iter(sites.into_values().map(|name| toml! { name = name }));
        let mut inventory = toml! {
            networks = (hosts::RANGES[..1 + usize::from(with_ipv4)].to_vec())
            site = sites
            node = nodes
            tunnel = tunnels
            policy = { key = "fleet.key", format = 2, sealed = sealed }
        };
        inventory.extend((!encrypted).then(|| ("interface".into(), "to{id}".into())));
        if let Some(discover) = scenario.discover {
            let mut rules = Table::new();
            rules.extend(discover.least_gain.map(|ns| ("least_gain".into(), format!("{ns}ns").into())));
            rules.extend(discover.most.map(|most| ("most".into(), (most as i64).into())));
            inventory.insert("discover".into(), rules.into());
        }
        fs::write(desk.join("fleet.toml"), inventory.to_string())?;
        keys.write_private(0, &format!("{SCRATCH}/fleet.key"))?;
        let plan = fleet::plan(&desk.join("fleet.toml"), &desk.join("fleet"), &mut Vec::new())?;
        let policy = plan.policy.context("the inventory gave no policy")?;
        Ok(Self { policy: policy.text(), signer: policy.signer().to_string() })
    }
}
