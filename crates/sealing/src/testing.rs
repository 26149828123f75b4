//! Keyrings for tests and benchmarks that have no whole nodes. Their keys are no secret.

use std::sync::Arc;

use neap_core::{NodeId, Span, Time};
use x25519_dalek::StaticSecret;

use crate::exchange::Exchange;
use crate::keyring::{Keyring, Need, Needs};
use crate::trust::{OwnKey, PublicKey, Trust};

/// A node's key, which follows from its id.
pub fn key(node: NodeId) -> Arc<OwnKey> {
    let secret = StaticSecret::from(std::array::from_fn(|at| node.0.to_be_bytes()[at % 2]));
    Arc::new(OwnKey { public: x25519_dalek::PublicKey::from(&secret).to_bytes(), secret })
}

struct ById([Arc<OwnKey>; 1]);

impl Trust for ById {
    fn own_keys(&self) -> &[Arc<OwnKey>] {
        &self.0
    }

    fn keys_of(&self, node: NodeId) -> Vec<PublicKey> {
        vec![key(node).public]
    }

    fn is_revoked(&self, _: NodeId, _: &PublicKey) -> bool {
        false
    }
}

/// A node that requires sealing, knows the keys of the `others`, and has no session yet.
pub fn start(now: Time, node: NodeId, others: &[NodeId]) -> (Exchange, impl Trust + use<>, Arc<Keyring>) {
    let (mut exchange, trust) = (Exchange::new(node, node.0.into(), || {}), ById([key(node)]));
    exchange.follow(now, &trust, others.iter().copied().collect(), Span::secs(120));
    exchange.set_needs(Needs { own: Need::Required, ..Needs::default() });
    let keyring = exchange.take_keyring().expect("the first is new");
    (exchange, trust, keyring)
}

/// The keyrings of nodes that require sealing, and that each have a session with all the others.
pub fn keyrings(nodes: &[NodeId]) -> Vec<Arc<Keyring>> {
    let now = Time(1);
    let mut all = Vec::from_iter(nodes.iter().map(|&node| start(now, node, nodes)));
    for (&node, (_, _, keyring)) in nodes.iter().zip(&all) {
        nodes.iter().filter(|&&it| it > node).for_each(|&it| _ = keyring.sender(it));
    }
    let mut is_busy = true;
    while std::mem::take(&mut is_busy) {
        for (place, &from) in nodes.iter().enumerate() {
            let (exchange, trust, keyring) = &mut all[place];
            for work in exchange.advance((now, 0), trust, |_| Span::ZERO) {
                exchange.finish(now, work.run());
            }
            is_busy |= exchange.deadline() <= now;
            *keyring = exchange.take_keyring().unwrap_or(keyring.clone());
            for message in exchange.take_outgoing() {
                let to = nodes.iter().position(|&it| it == message.dest).expect("only these are listed");
                all[to].2.post(from, &message.bytes);
                is_busy = true;
            }
        }
    }
    all.into_iter().map(|(_, _, keyring)| keyring).collect()
}
