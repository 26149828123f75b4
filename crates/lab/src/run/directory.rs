//! The signed policy that Neap gets in a scenario with possible tunnels. It tells who exists, and nothing of any path.
//!
//! The directory calls each node by the name of the interfaces that lead to it, so peers have their usual names.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use neap_config::fleet;
use neap_sandbox::SCRATCH;
use neap_scenario::{Discover, Node, NodeIx, Scenario, Tunnel};
use toml::{Table, toml};

use super::hosts;
use super::wiretap::Wiretap;

pub struct Directory {
    pub policy: String,
    /// The key that has signed it.
    pub signer: String,
}

fn name(node: NodeIx) -> String {
    format!("to{}", hosts::id(node))
}

impl Directory {
    /// Every part of a run makes the same.
    pub fn new(scenario: &Scenario, with_ipv4: bool, wiretap: &Wiretap, discover: Discover) -> Result<Self> {
        let desk = Path::new(SCRATCH);
        let mut sites = BTreeMap::new();
        let node = |(at, about): (NodeIx, &Node)| {
            let mut node = toml! {
                name = (name(at))
                id = (hosts::id(at))
                public_key = (wiretap.public_key(at))
                endpoint = (hosts::door(at).to_string())
                transit = (about.transit)
                discover = (about.discover)
            };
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
                a_endpoint = (hosts::endpoint(scenario, 2 * index).to_string())
                b_endpoint = (hosts::endpoint(scenario, 2 * index + 1).to_string())
            };
            tunnel.extend((about.nth > 0).then(|| ("name".into(), (about.nth + 1).to_string().into())));
            tunnel
        };
        let tunnels =
            Vec::from_iter(scenario.tunnels.iter().enumerate().filter(|it| !it.1.is_possible).map(tunnel));
        let sites = Vec::from_iter(sites.into_values().map(|name| toml! { name = name }));
        let mut rules = Table::new();
        rules.extend(discover.least_gain.map(|ns| ("least_gain".into(), format!("{ns}ns").into())));
        rules.extend(discover.most.map(|most| ("most".into(), (most as i64).into())));
        let inventory = toml! {
            networks = (hosts::RANGES[..1 + usize::from(with_ipv4)].to_vec())
            site = sites
            node = nodes
            tunnel = tunnels
            discover = rules
            policy = { key = "fleet.key", format = 2 }
        };
        fs::write(desk.join("fleet.toml"), inventory.to_string())?;
        wiretap.write_private_key(0, &format!("{SCRATCH}/fleet.key"))?;
        let plan = fleet::plan(&desk.join("fleet.toml"), &desk.join("fleet"), &mut Vec::new())?;
        let policy = plan.policy.context("the inventory gave no policy")?;
        Ok(Self { policy: policy.text(), signer: policy.signer().to_string() })
    }
}
