//! What the state file holds. Its sections lie side by side in one JSON object.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::Config;
use neap_config::policy::Policy;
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
    /// [`Saved::unguarded`] is complete.
    pub lists_unguarded: bool,
    /// It shows that a node with a new name and id is the same one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub public_key: Option<String>,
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
    /// Whether the name or the key shows that it is this node's, whatever its id was.
    pub(super) fn is_of(&self, config: &Config) -> bool {
        let key = config.encryption.key.as_ref().map(|it| it.public.to_string());
        key.is_some() && key == self.public_key
            || Config::parse("".as_ref(), &self.host.outline).is_ok_and(|it| it.name == config.name)
    }

    /// Migrates a file of 0.4.0, which shows that a revoked node was forgotten only by lacking it.
    pub(super) fn list_unguarded(&mut self, config: &Config) {
        if std::mem::replace(&mut self.lists_unguarded, true) || self.node.nodes.is_empty() {
            return;
        }
        let Some(stored) =
            config.policy_path().filter(|it| it.is_file()).and_then(|it| Policy::load(&it).ok())
        else {
            return;
        };
        for (node, prefixes) in &stored.revoked_prefixes {
            if !self.node.nodes.contains_key(&node.to_string()) {
                self.node.unguarded.extend(prefixes.iter().map(|&it| (node.0, it)));
            }
        }
    }

    /// What holds for the node that finds this state under another id. Guards are true of the whole overlay, so even a clone
    /// keeps them. The rest is kept only if this very node was renumbered.
    pub(super) fn for_new_id(mut self, config: &Config) -> Self {
        self.node.nodes.remove(&config.id.to_string());
        if self.is_of(config) {
            return self;
        }
        // A network around a peer must not cost the tunnel to it.
        let mut node = Saved { nodes: self.node.nodes, unguarded: self.node.unguarded, ..Saved::default() };
        node.reached = self.node.reached;
        let host = HostSection { guards: self.host.guards, ..HostSection::default() };
        Self {
            node,
            host,
            nodes_follow_guards: self.nodes_follow_guards,
            lists_unguarded: true,
            ..Self::default()
        }
    }

    /// Migrates an older file. What this node announces has no guard, though other nodes may share it.
    pub(super) fn follow_guards(&mut self, announced: &[IpNet]) {
        if !std::mem::replace(&mut self.nodes_follow_guards, true) {
            let kept: BTreeSet<_> = self.host.guards.iter().chain(announced).collect();
            self.node.nodes.values_mut().for_each(|node| node.retain(|prefix| kept.contains(prefix)));
        }
    }
}
