//! Whether the nodes of a fleet can call each other, and whether its tunnels join them all.

use std::collections::BTreeMap;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::NodeId;

use crate::config::Config;
use crate::peer::{Endpoint, PeerKind};

/// A node's configuration, and the position of the node at the far end of each of its peers.
pub struct Joined<'a> {
    pub config: &'a Config,
    pub far_ends: Vec<usize>,
}

/// The first of each kind of likely slip, in words. Fails, with the node, at an endpoint that cannot work.
pub fn check(nodes: &[Joined<'_>], networks: &[IpNet]) -> Result<Vec<String>, (NodeId, String)> {
    let overlay: BTreeMap<_, _> = nodes
        .iter()
        .flat_map(|node| node.config.addresses.iter().map(|address| (address.addr(), &node.config.name)))
        .collect();
    let mut owners = BTreeMap::new();
    let [mut inside, mut shared, mut port] = [None, None, None];
    for near in nodes {
        let mut called = BTreeMap::new();
        for (peer, &far) in near.config.peers.iter().zip(&near.far_ends) {
            let PeerKind::Encrypted { endpoint: Some(endpoint), bind, .. } = &peer.kind else { continue };
            let (far, Endpoint { host, port: number }) = (nodes[far].config, endpoint);
            let calls = |what: &str| format!("{} is called at {endpoint}, {what}", Plain(&far.name));
            let address = endpoint.literal().map(|it| it.ip());
            if address.is_some_and(|address| networks.iter().any(|network| network.contains(&address))) {
                return Err((far.id, calls("which is in `networks`; use its address outside the overlay")));
            }
            if let Some(owner) = address.and_then(|address| overlay.get(&address)) {
                inside.get_or_insert_with(|| calls(&format!("which is {}'s in the overlay", Plain(owner))));
            }
            // Two sites may use one private address, but one caller cannot find two nodes there.
            let other = *called.entry((host, number, bind.as_ref())).or_insert(&far.name);
            if *other != far.name {
                let problem = calls(&format!("and so is {}; give each its own `endpoint`", Plain(other)));
                return Err((far.id, problem));
            }
            let other = *owners.entry((host, number)).or_insert(&far.name);
            if *other != far.name {
                shared.get_or_insert_with(|| calls(&format!("and so is {}", Plain(other))));
            }
            if *number != far.encryption.port {
                let problem =
                    || format!("but listens on {}; something must forward that", far.encryption.port);
                port.get_or_insert_with(|| calls(&problem()));
            }
        }
    }
    Ok([inside, shared, port, cut_off(nodes)].into_iter().flatten().collect())
}

/// Names a node to which the best-connected relay has no path. One without any tunnel is pointed out as such.
fn cut_off(nodes: &[Joined<'_>]) -> Option<String> {
    let start =
        (0..nodes.len()).rev().max_by_key(|&it| (nodes[it].config.transit, nodes[it].far_ends.len()))?;
    let mut reached = vec![false; nodes.len()];
    reached[start] = true;
    let mut relays = vec![start];
    while let Some(relay) = relays.pop() {
        for &far in &nodes[relay].far_ends {
            if !std::mem::replace(&mut reached[far], true) && nodes[far].config.transit {
                relays.push(far);
            }
        }
    }
    let mut apart = nodes.iter().zip(reached).filter(|(node, reached)| !reached && !node.far_ends.is_empty());
    let (first, start) = (Plain(&apart.next()?.0.config.name), Plain(&nodes[start].config.name));
    let who = match apart.count() {
        0 => format!("{first} has"),
        others => format!("{first} and {others} more have"),
    };
    Some(format!("{who} no path to {start}; add a [[tunnel]] between nodes that relay"))
}
