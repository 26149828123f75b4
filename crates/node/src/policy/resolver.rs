//! Turns the endpoints of the nodes that are to be visited into addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV6;

use neap_config::Endpoint;
use neap_config::keys::PublicKey;
use neap_core::{Span, Time};
use neap_packet::path::mapped;
use neap_tunnel::Lookup;

const LOOK_FOR_ADDRESSES_EVERY: Span = Span::millis(50);
/// Bounds the names that wait for a silent resolver.
const MOST_LOOKUPS: usize = 8;

#[derive(Default)]
pub struct Resolver {
    known: Vec<(PublicKey, SocketAddrV6)>,
    lookups: BTreeMap<PublicKey, Lookup>,
    /// How often each node's name has been looked up.
    turns: BTreeMap<PublicKey, usize>,
    next_look: Time,
}

impl Resolver {
    pub fn ask(&mut self, key: PublicKey, endpoint: &Endpoint) {
        if let Some(address) = endpoint.literal() {
            self.known.push((key, mapped(address)));
        } else if self.lookups.len() < MOST_LOOKUPS && !self.lookups.contains_key(&key) {
            self.lookups.extend(Lookup::start(endpoint, true).map(|it| (key, it)));
        }
    }

    /// The addresses that are known by now. Of a name's several of one IP version it gives each in turn.
    /// `note` gets all of them.
    pub fn poll(
        &mut self,
        now: Time,
        mut note: impl FnMut(PublicKey, Vec<SocketAddrV6>),
    ) -> Vec<(PublicKey, SocketAddrV6)> {
        let mut calls = std::mem::take(&mut self.known);
        self.next_look = now + LOOK_FOR_ADDRESSES_EVERY;
        self.lookups.retain(|&key, lookup| {
            let Some(answer) = lookup.take_answer() else { return true };
            let (all, turn) = (answer.unwrap_or_default(), self.turns.entry(key).or_default());
            calls.extend(take_turn(&all, turn).map(|address| (key, address)));
            note(key, all);
            false
        });
        calls
    }

    pub fn deadline(&self) -> Time {
        if self.lookups.is_empty() { Time::NEVER } else { self.next_look }
    }
}

/// A name's IPv4 and IPv6 addresses are tried together, as either may not work from here. Their order in the answer does not
/// count, since a name server may turn that round in step with the turns.
fn take_turn(all: &[SocketAddrV6], turn: &mut usize) -> impl Iterator<Item = SocketAddrV6> + use<> {
    let (v4, v6): (BTreeSet<SocketAddrV6>, _) = all.iter().partition(|it| it.ip().to_ipv4_mapped().is_some());
    let nth = std::mem::replace(turn, *turn + 1);
    [v4, v6].into_iter().filter_map(move |all| all.iter().nth(nth.checked_rem(all.len())?).copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_has_its_turn_though_the_name_server_rotates_them() {
        let (mut all, mut turn) = (["192.0.2.1:1", "192.0.2.2:1"].map(|it| mapped(it.parse().unwrap())), 0);
        let called = (0..2).flat_map(|_| {
            all.rotate_left(1);
            take_turn(&all, &mut turn)
        });
        assert_eq!(BTreeSet::from_iter(called).len(), 2);
    }
}
