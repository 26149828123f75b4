//! Finds the new networks and ranges that would draw the outer packets of `interface` tunnels into the overlay.
//!
//! That ends the tunnels, so no later policy can spread to undo it. A node knows the endpoints of its kernel's tunnels.
//! That of a tunnel in user space is unknown, but without NAT it is one of the addresses of the host at the far end.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::Daemon;
use neap_api::control::errand::{Errand, Underlay};
use neap_config::policy::Policy;
use neap_core::NodeId;
use neap_packet::is_default;

use super::changes::ranges_beyond;
use super::survey::{Survey, around};
use crate::check::{Check, list};

struct Networks {
    /// Those that are routed already.
    live: BTreeSet<IpNet>,
    /// Those that the policy adds or begins to allow, with the nodes that would announce each. A range has none.
    new: BTreeMap<IpNet, BTreeSet<u16>>,
}

impl Networks {
    fn of(survey: &Survey, policy: &Policy) -> Self {
        let routes = survey.routes.iter().filter(|it| !it.next_hops.is_empty());
        let live: BTreeSet<_> =
            routes.clone().flat_map(|it| &it.prefixes).chain(&survey.status.prefixes).copied().collect();
        let announced = |policy: &Policy| {
            let given = policy.nodes.iter().flat_map(|(&id, it)| it.networks().map(move |it| (id, it)));
            let refused =
                routes.clone().flat_map(|route| route.refused.iter().map(|&it| (NodeId(route.id), it)));
            BTreeSet::from_iter(given.chain(refused.filter(|&(id, it)| policy.origins.allow(id, it))))
        };
        let mut new = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, network) in &announced(policy) - &survey.held.as_ref().map(announced).unwrap_or_default() {
            // A default route is used only by the nodes whose own files ask for one.
            if !live.contains(&network) && !is_default(network) {
                new.entry(network).or_default().insert(id.0);
            }
        }
        for range in ranges_beyond(policy, survey.held.as_ref()) {
            new.entry(range).or_default();
        }
        Self { live, new }
    }

    /// The new network that would take the address. A working tunnel does not end in one that is routed already.
    fn taking(&self, address: IpAddr) -> Option<(&IpNet, &BTreeSet<u16>)> {
        let is_live = around(address.into()).any(|it| !is_default(it) && self.live.contains(&it));
        around(address.into()).find_map(|it| self.new.get_key_value(&it)).filter(|_| !is_live)
    }
}

/// One line for each such network. It asks the nodes that have `interface` tunnels, if there is any new network.
pub fn check(daemon: &dyn Daemon, survey: &Survey, policy: &Policy, check: &mut Check) {
    let networks = Networks::of(survey, policy);
    let is_concerned = |id: &u16| {
        !networks.new.is_empty() && policy.nodes.get(&NodeId(*id)).is_some_and(|it| it.has_interfaces)
    };
    let asked = survey.live().map(|it| it.id).filter(is_concerned);
    let topic = "whether their `interface` tunnels end in a new network";
    let hosts = check.ask::<Underlay>(daemon, &survey.map, asked, &Errand::Underlay, topic);
    let name = |id| survey.map.name(id);
    let tunnels: BTreeSet<_> =
        survey.map.tunnels.iter().filter_map(|it| Some((it.from_id, it.to_id?))).collect();
    let mut taken = BTreeMap::<_, Vec<_>>::new();
    for (&id, host) in &hosts {
        for &address in &host.tunnel_ends {
            if let Some((network, _)) = networks.taking(address).filter(|(_, owners)| !owners.contains(&id)) {
                taken.entry(network).or_default().push(format!("{address} from {}", name(id)));
            }
        }
        for address in &host.addresses | &host.on_uplinks {
            let Some((network, owners)) = networks.taking(address) else { continue };
            // Every gateway has an address in its own LAN, and tunnels seldom end there unless that is its way out too.
            let is_own_lan = owners.contains(&id) && !host.on_uplinks.contains(&address);
            let would_route = |(_, neighbour): &(u16, u16)| {
                !owners.contains(neighbour)
                    && hosts
                        .get(neighbour)
                        .is_some_and(|it| !it.kept_outside.iter().any(|it| it.contains(&address)))
            };
            if !is_own_lan && tunnels.range((id, 0)..=(id, u16::MAX)).any(would_route) {
                taken.entry(network).or_default().push(format!("{} at {address}", name(id)));
            }
        }
    }
    let lines = taken.iter().map(|(network, ends)| {
        format!("{network} would end any `interface` tunnel to {}, and no undo could cross it", list(ends))
    });
    check.hazards.extend(lines);
}
