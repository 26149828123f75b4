//! Turns the endpoints of the nodes that are to be visited into addresses.

use std::collections::BTreeMap;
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

    /// The addresses that are known by now. Of a name's several of one IP version it gives the `nth`, counting round.
    /// `note` gets all of them.
    pub fn poll(
        &mut self,
        now: Time,
        nth: usize,
        mut note: impl FnMut(PublicKey, Vec<SocketAddrV6>),
    ) -> Vec<(PublicKey, SocketAddrV6)> {
        let mut calls = std::mem::take(&mut self.known);
        self.next_look = now + LOOK_FOR_ADDRESSES_EVERY;
        self.lookups.retain(|&key, lookup| {
            let Some(answer) = lookup.take_answer() else { return true };
            // A name's IPv4 and IPv6 addresses are tried together, as either may not work from here.
            let all = answer.unwrap_or_default();
            let (v4, v6): (Vec<SocketAddrV6>, _) =
                all.iter().partition(|it| it.ip().to_ipv4_mapped().is_some());
            note(key, all);
            calls.extend(
                [v4, v6].iter().filter_map(|all| Some((key, *all.get(nth.checked_rem(all.len())?)?))),
            );
            false
        });
        calls
    }

    pub fn deadline(&self) -> Time {
        if self.lookups.is_empty() { Time::NEVER } else { self.next_look }
    }
}
