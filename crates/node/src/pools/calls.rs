//! Takes a server's requests to the gateways, by visits.

use std::collections::BTreeMap;

use neap_config::keys::PublicKey;
use neap_config::{Config, Seed};
use neap_core::Time;
use neap_packet::path::{LISTENING, Path};
use neap_pool::{Pass, Request};
use neap_tunnel::HandshakeGuard;

use crate::policy::{Resolver, Visits};

/// The nodes that a server may call: its pool's gateways in their order, and then those of its seeds that are none any more.
/// The seeds are all that is left if the policy here is very old.
pub fn doors(config: &Config, pass: &Pass) -> Vec<Seed> {
    let mut doors = Vec::new();
    if let Some(policy) = &config.policy {
        let pool = policy.pools.iter().filter(|it| it.name == pass.invitation.pool);
        for peer in pool.flat_map(|it| &it.gateways).filter_map(|&it| policy.found_peer(it)) {
            let keys = peer.kind.keys().into_iter();
            doors.extend(keys.filter_map(|key| Some(Seed { key, endpoint: peer.kind.endpoint()?.clone() })));
        }
    }
    let is_revoked =
        |seed: &Seed| config.policy.as_ref().is_some_and(|it| it.revoked_keys.contains(&seed.key));
    let seeds = config
        .seeds
        .iter()
        .flatten()
        .filter(|seed| !is_revoked(seed) && doors.iter().all(|it| it.key != seed.key));
    doors.extend(Vec::from_iter(seeds.cloned()));
    doors
}

#[derive(Default)]
pub struct Calls {
    resolver: Resolver,
    /// The latest request for each gateway, which may have to wait for that one's address.
    requests: BTreeMap<PublicKey, Vec<u8>>,
}

impl Calls {
    pub fn add(&mut self, door: &Seed, request: &Request) {
        self.requests.insert(door.key, request.encode());
        self.resolver.ask(door.key, &door.endpoint);
    }

    pub fn send(&mut self, now: Time, guard: &HandshakeGuard, config: &Config, visits: &mut Visits) {
        for (key, address) in self.resolver.poll(now, |_, _| {}) {
            visits.call_for_pool(now, guard, config, key, Path::to(address, LISTENING), &self.requests[&key]);
        }
    }

    pub fn deadline(&self) -> Time {
        self.resolver.deadline()
    }
}
