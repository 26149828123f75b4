//! How the kernel thread takes over the last run's routes, and keeps what it saves for the next one in step with them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, PeerKind};
use neap_core::Time;
use neap_packet::Change;

use super::KernelThread;
use super::interfaces::Interfaces;
use crate::forward::Plane;
use crate::state::State;

/// This node's addresses that another node had too.
pub fn shared_addresses(state: &State, config: &Config) -> BTreeSet<IpAddr> {
    let theirs = state.nodes.values().flat_map(|node| &node.addresses).map(IpNet::addr);
    theirs.filter(|&address| config.addresses.iter().any(|own| own.addr() == address)).collect()
}

/// Where the encrypted peers are configured to be, or last were.
pub fn endpoints(state: &State, config: &Config) -> BTreeSet<IpAddr> {
    let configured = config.peers.iter().filter_map(|peer| match &peer.kind {
        PeerKind::Encrypted { endpoint, .. } => Some(endpoint.as_ref()?.literal()?.ip()),
        PeerKind::Interface(_) => None,
    });
    let last = state.paths.values().map(|path| IpAddr::from(*path.remote.ip()));
    configured.chain(last).map(|address| address.to_canonical()).collect()
}

/// Those of them that the host's own routes are known to lead to, as it is still where it reached them from.
pub fn reached(state: &State, interfaces: &Interfaces) -> BTreeSet<IpAddr> {
    let is_ours = |address| interfaces.indices().any(|index| interfaces.can_use(index, address));
    state.reached.values().filter(|it| is_ours(it.1)).map(|it| it.0).collect()
}

impl KernelThread {
    /// Gives the last run's prefixes this run's routes. What this run needs shows only bit by bit, so the last run's rules, its
    /// fence and its routes in another table all stay until the end.
    pub(super) fn take_over_routes(&mut self, now: Time) -> io::Result<()> {
        self.is_taking_over = true;
        self.new_addresses.extend(self.routes.passed_over.iter().map(|&address| (address, now)));
        self.choose_sources(now, &self.config.clone());
        let endpoints = self.last_endpoints.0.clone();
        self.routes.set_reached(self.shared.store.with(|state| reached(state, &self.interfaces)));
        self.routes.set_filter(&self.config.filter, &endpoints);
        self.routes.sweep(now);
        self.review_subnets(now)?;
        self.routes.set_filter(&self.host.filter, &endpoints);
        self.follow_exit(&endpoints);
        self.mend_rules(now)?;
        self.review_surroundings(now)?;
        // An exit's holes come before its route, and a diversion can only come after the routes.
        self.raise_fence(now)?;
        self.install_all_routes(now)?;
        self.raise_fence(now)?;
        self.split_networks = self.routes.split_networks();
        self.mend_network_routes()?;

        self.is_taking_over = false;
        self.mend_rules(now)?;
        self.review_seal(now)?;
        self.routes.remove_strays(&mut self.requests)?;
        self.raise_fence(now)
    }

    /// Tells the routes where the host and its peers are now, and returns the peers' addresses.
    pub(super) fn follow_filter(&mut self, plane: &Plane, now: Time) -> BTreeSet<IpAddr> {
        let mut endpoints = plane.snapshot.load().tunnels.endpoints.clone();
        let (last, until) = &self.last_endpoints;
        endpoints.extend(last.iter().take_while(|_| now < *until));
        if endpoints != *self.routes.endpoints() && self.backing.prefixes().next().is_some() {
            self.surroundings.invalidate();
        }
        self.routes.set_reached(self.shared.store.with(|state| reached(state, &self.interfaces)));
        self.routes.set_filter(&self.host.filter, &endpoints);
        endpoints
    }

    pub(super) fn change_routes(&mut self, plane: &Plane, now: Time, changes: BTreeMap<IpNet, Change>) {
        self.follow_returning(plane);
        changes.iter().for_each(|(&prefix, &change)| self.routes.set(now, prefix, change));
        // A guard that the file still had would come back with the next run, and stay.
        if changes.values().any(|&change| change == Change::Gone) {
            self.shared.store.with(|state| state.guards.retain(|it| changes.get(it) != Some(&Change::Gone)));
        }
    }
}
