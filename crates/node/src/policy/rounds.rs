//! Whom a node visits of its own accord, and when.
//!
//! If a fleet is parted, at least one part has no more than half of its nodes. So a node makes rounds while it reaches no
//! more than that and is getting no further, and while it has no directory at all. In a whole fleet nobody does.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV6;
use std::ops::Bound::{Excluded, Unbounded};

use neap_config::keys::PublicKey;
use neap_config::policy::Directory;
use neap_config::{Config, Endpoint};
use neap_core::{NodeId, Span, Time};

use super::resolver::Resolver;

/// Each round has one call to a seed, and one to another node of the directory, as the seeds may be gone.
pub const ROUND: Span = Span::secs(1);

#[derive(Default)]
pub struct Rounds {
    next: Time,
    /// How many have been made, and the last node of the directory that was called.
    count: usize,
    last_called: Option<NodeId>,
    /// How many nodes were reached when the last round was due.
    reached: Option<usize>,
    resolver: Resolver,
    /// Where the seeds that have names were last found.
    pub seeds: BTreeMap<PublicKey, Vec<SocketAddrV6>>,
}

impl Rounds {
    /// The calls that are due. `routed` are the other nodes that this one reaches.
    pub fn poll(
        &mut self,
        now: Time,
        config: &Config,
        routed: &BTreeSet<NodeId>,
    ) -> Vec<(PublicKey, SocketAddrV6)> {
        if now >= self.next {
            self.next = now + ROUND;
            for (key, endpoint) in self.callees(config, routed) {
                self.resolver.ask(key, endpoint);
            }
        }
        let calls = self.resolver.poll(now, |key, all| _ = self.seeds.insert(key, all));
        self.seeds.retain(|key, _| config.seeds.iter().flatten().any(|it| it.key == *key));
        calls
    }

    fn callees<'a>(
        &mut self,
        config: &'a Config,
        routed: &BTreeSet<NodeId>,
    ) -> Vec<(PublicKey, &'a Endpoint)> {
        // A pool's members do not count, not even to themselves.
        let directory = config.directory();
        let reached =
            routed.iter().filter(|id| directory.is_none_or(|it| it.places.contains_key(id))).count();
        let before = self.reached.replace(reached);
        // It takes two looks, as a neighbour's restart or this node's own lasts only a moment.
        let is_left_out = |it: &Directory| {
            let own = usize::from(!config.is_member());
            own == 1 && !it.places.contains_key(&config.id)
                || before.is_some_and(|before| reached <= before && 2 * (before + own) <= it.places.len())
        };
        if !directory.is_none_or(is_left_out) {
            return Vec::new();
        }
        self.count += 1;
        let seeds = config.seeds.as_deref().unwrap_or_default();
        let seed = self.count.checked_rem(seeds.len()).map(|nth| (seeds[nth].key, &seeds[nth].endpoint));
        let other = directory.and_then(|Directory { places, .. }| {
            // A pool's members would otherwise all begin with the same node.
            let lot = config.encryption.key.as_ref().filter(|_| config.is_member()).map(|it| it.public.0);
            let lot =
                lot.and_then(|it| usize::from(u16::from_be_bytes([it[0], it[1]])).checked_rem(places.len()));
            let first = || lot.and_then(|nth| places.keys().nth(nth).copied());
            let last = self.last_called.or_else(first).unwrap_or(config.id);
            let in_turn = places.range((Excluded(last), Unbounded)).chain(places.range(..=last));
            let mut apart = in_turn.filter(|(id, _)| **id != config.id && !routed.contains(id));
            let (&id, place) = apart.find(|(_, it)| it.door.endpoint.is_some())?;
            self.last_called = Some(id);
            Some(place.keys.iter().filter_map(|&key| Some((key, place.door.endpoint.as_ref()?))))
        });
        seed.into_iter().chain(other.into_iter().flatten()).collect()
    }

    pub fn deadline(&self) -> Time {
        self.next.min(self.resolver.deadline())
    }
}
