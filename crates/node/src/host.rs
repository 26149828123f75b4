//! What the host has last reported of its routes and guards.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use neap_host::{Facts, Faults};
use neap_packet::{Change, Declared};

use crate::context::Outputs;
use crate::interface::HostRequest;

#[derive(Default)]
pub struct HostView {
    /// The prefixes that lead into the TUN device.
    pub installed: BTreeSet<IpNet>,
    pub faults: Faults,
    /// See [`Facts::on_uplinks`].
    pub on_uplinks: Vec<IpAddr>,
    /// See [`Facts::tunnel_ends`].
    pub tunnel_ends: Vec<IpAddr>,
    /// The prefixes that must not take the host's default route.
    pub guards: Vec<IpNet>,
    /// See [`Facts::declared`].
    pub declared: Arc<Declared>,
}

impl HostView {
    pub fn update(&mut self, facts: Facts) {
        for (prefix, is_routed) in facts.routed {
            _ = if is_routed { self.installed.insert(prefix) } else { self.installed.remove(&prefix) };
        }
        self.faults = facts.faults;
        if let Some(addresses) = facts.on_uplinks {
            self.on_uplinks = addresses;
        }
        if let Some(addresses) = facts.tunnel_ends {
            self.tunnel_ends = addresses;
        }
        if let Some(declared) = facts.declared {
            self.declared = declared;
        }
        if let Some(guards) = facts.guards {
            self.guards = guards;
        }
    }

    /// Asks the host for these changes. A guard counts as lifted from now on.
    pub fn change_routes(&mut self, out: &mut Outputs, changes: Vec<(IpNet, Change)>) {
        let gone = changes.iter().filter(|(_, change)| *change == Change::Gone);
        let gone: BTreeSet<_> = gone.map(|(prefix, _)| prefix).collect();
        if !gone.is_empty() {
            self.guards.retain(|guard| !gone.contains(guard));
        }
        if !changes.is_empty() {
            out.ask_host(HostRequest::Routes(changes));
        }
    }
}
