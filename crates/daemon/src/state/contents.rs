//! What the state file holds. Its sections lie side by side in one JSON object.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_host::Memory;
use neap_node::saved::Saved;
use serde::{Deserialize, Serialize};

/// So many always fit the file, beside all the prefixes that a node may learn.
pub const MAX_GUARDS: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    /// The control thread's section.
    #[serde(flatten)]
    pub node: Saved,
    #[serde(flatten)]
    pub host: HostSection,
    /// A prefix whose guard is lifted is taken out of the known nodes too. The oldest files do not keep to that.
    pub nodes_follow_guards: bool,
    /// See [`neap_core::Roles::token`]. There is none if the state is not kept.
    pub token: Option<u64>,
}

/// The kernel thread's section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HostSection {
    /// The prefixes that must not take the host's default route, which the kernel forgets when it restarts.
    pub guards: Vec<IpNet>,
    /// The [outline](neap_config::Config::outline) of the configuration that was last in force.
    pub outline: String,
    #[serde(flatten)]
    pub memory: Memory,
}

impl State {
    /// Migrates an older file. What this node announces has no guard, though other nodes may share it.
    pub(super) fn follow_guards(&mut self, announced: &[IpNet]) {
        if !std::mem::replace(&mut self.nodes_follow_guards, true) {
            let kept: BTreeSet<_> = self.host.guards.iter().chain(announced).collect();
            self.node.nodes.values_mut().for_each(|node| node.retain(|prefix| kept.contains(prefix)));
        }
    }
}
