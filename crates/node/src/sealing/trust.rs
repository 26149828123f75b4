//! The keys by which sessions are agreed: this node's own, those that the policy's directory gives the others, and
//! those in the seats of the pools' members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_config::Config;
use neap_config::keys::PublicKey;
use neap_config::policy::Policy;
use neap_core::{NodeId, Span, Time};
use neap_pool::{Roll, Seat};
use neap_sealing::{OwnKey, Trust};

/// Other nodes may go on calling a key for this long after it has left our directory, as theirs may be older.
const OVERLAP: Span = Span::secs(10);

pub struct Keys {
    me: NodeId,
    /// The key in the node's file comes first. A former one stays while other nodes may know no newer.
    own: Vec<Arc<OwnKey>>,
    former_until: Time,
    policy: Option<Arc<Policy>>,
    /// As in the roll. An id has no seat if its holder is no longer present, or only another node has told of it.
    members: BTreeMap<NodeId, Option<Arc<Seat>>>,
}

impl Keys {
    pub fn new(me: NodeId) -> Self {
        Self { me, own: Vec::new(), former_until: Time::NEVER, policy: None, members: BTreeMap::new() }
    }

    /// Says whether anything has changed.
    pub fn follow(&mut self, now: Time, config: &Config) -> bool {
        let before = (self.policy.take(), Vec::from_iter(self.own.iter().map(|it| it.public)));
        self.policy.clone_from(&config.policy);
        let listed = self.keys_of(self.me);
        match &config.encryption.key {
            Some(key) if self.own.first().is_none_or(|it| it.public != key.public.0) => {
                self.own.retain(|it| it.public != key.public.0 && listed.contains(&it.public));
                self.own.insert(0, OwnKey { secret: key.secret.clone(), public: key.public.0 }.into());
                self.own.truncate(2);
            }
            Some(_) => {}
            None => self.own.clear(),
        }
        self.former_until = match self.own.get(1) {
            Some(former) if !listed.contains(&former.public) => self.former_until.min(now + OVERLAP),
            _ => Time::NEVER,
        };
        if now >= self.former_until {
            self.own.truncate(1);
            self.former_until = Time::NEVER;
        }
        before.0 != self.policy || !before.1.iter().eq(self.own.iter().map(|it| &it.public))
    }

    pub fn follow_member(&mut self, roll: Option<&Roll>, node: NodeId) {
        match roll.filter(|it| it.has(node)) {
            Some(roll) => {
                self.members.insert(node, roll.seat(node).filter(|_| roll.is_present(node)).cloned())
            }
            None => self.members.remove(&node),
        };
    }

    /// When [`Self::follow`] must next be called, even for the same configuration.
    pub fn deadline(&self) -> Time {
        self.former_until
    }

    /// The nodes that have keys.
    pub fn listed(&self) -> BTreeSet<NodeId> {
        let places = self.policy.iter().flat_map(|it| &it.directory).flat_map(|it| &it.places);
        places
            .filter(|(_, place)| !place.keys.is_empty())
            .map(|(&node, _)| node)
            .chain(self.members.keys().copied())
            .collect()
    }

    /// Why this node can agree on a session with nobody.
    pub fn problem(&self) -> Option<&'static str> {
        let listed = self.keys_of(self.me);
        Some(match &self.policy {
            None => "this node has no policy yet",
            Some(policy) if policy.directory.is_none() => "the policy here has no directory",
            Some(_) if self.own.is_empty() => "this node has no `private_key_file`",
            Some(_) if self.own.iter().any(|it| listed.contains(&it.public)) => return None,
            Some(_) => "the directory lacks this node's key",
        })
    }
}

impl Trust for Keys {
    fn own_keys(&self) -> &[Arc<OwnKey>] {
        &self.own
    }

    /// This and [`Self::listed`] are all that say which key is whose.
    fn keys_of(&self, node: NodeId) -> Vec<[u8; 32]> {
        let place = self.policy.as_ref().and_then(|it| it.directory.as_ref()?.places.get(&node));
        let seat = self.members.get(&node).into_iter().flatten().filter(|it| it.is_authentic());
        let keys =
            place.into_iter().flat_map(|it| &it.keys).chain(seat.map(|it| &it.pass.key)).map(|key| key.0);
        keys.filter(|key| !self.is_revoked(node, key)).collect()
    }

    fn is_revoked(&self, node: NodeId, key: &[u8; 32]) -> bool {
        // The former holder of an id is another server, whose sessions must not outlast it by a moment.
        let is_former =
            self.members.get(&node).is_some_and(|it| it.as_ref().is_none_or(|it| it.pass.key.0 != *key));
        is_former
            || self.policy.as_ref().is_some_and(|it| {
                it.revoked_ids.contains_key(&node) || it.revoked_keys.contains(&PublicKey(*key))
            })
    }
}
