//! The part of the saved state that the host starts from.

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_config::{Config, PeerKind};
use neap_host::{Inheritance, Peers};
use neap_packet::Filter;

use crate::state::State;

pub fn inheritance(state: &State, config: &Config) -> Inheritance {
    let theirs = state.node.nodes.values().flat_map(|node| &node.addresses).map(IpNet::addr);
    // The encrypted peers are where they are configured to be, or last were.
    let configured = config.peers.iter().filter_map(|peer| match &peer.kind {
        PeerKind::Encrypted { endpoint, .. } => Some(endpoint.as_ref()?.literal()?.ip()),
        PeerKind::Interface(_) => None,
    });
    let configured: BTreeSet<_> = configured.map(|address| address.to_canonical()).collect();
    let last = state.node.peers.paths.values().map(|path| path.remote.ip().to_canonical());
    let endpoints = last.chain(configured.iter().copied()).collect();
    let announced = state.node.nodes.values().flat_map(|node| Vec::from_iter(node.guards().all()));
    // The policy may be newer than the state.
    let revoked =
        config.policy.iter().flat_map(|policy| &policy.revoked_prefixes).flat_map(|(node, prefixes)| {
            prefixes.iter().copied().filter(|&it| !state.node.unguarded.contains(&(node.0, it)))
        });
    // Only the peers that the operator has chosen, and still wants, keep a listed network from being guarded.
    let filter = Filter {
        endpoints: state.node.endpoints(&config.peers).map(|it| it.1).chain(configured).collect(),
        ..config.filter.clone()
    };
    let listed = config.listed_prefixes().chain(revoked).filter(|&it| filter.may_guard(it));
    Inheritance {
        was_kept: false,
        memory: state.host.memory.clone(),
        guards: state.host.guards.clone(),
        claimed: announced.chain(listed).collect(),
        shared_addresses: theirs.filter(|&it| config.addresses.iter().any(|own| own.addr() == it)).collect(),
        peers: Peers {
            endpoints,
            reached: state.node.reached.values().copied().collect(),
            far_ends: Vec::new(),
        },
    }
}
