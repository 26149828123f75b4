//! Joins a node's own file and the fleet's policy into the configuration that is in force.
//!
//! Either can be replaced without the other being read again, and joining them never fails. So no mistake in a node's
//! file can hold a policy up, and no reload can undo one.

use std::collections::BTreeSet;
use std::sync::Arc;

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, NodeId};
use neap_packet::Class;

use crate::config::{Config, NARROW_MTU};
use crate::peer::{PeerConfig, PeerKind};
use crate::policy::Policy;

#[derive(Clone)]
pub struct Settings {
    file: Arc<Config>,
    pub in_force: Arc<Config>,
}

impl Settings {
    /// `stored` is the policy that the last run had accepted. It holds even if the file has other keys by now, as its
    /// revocations must last until another policy comes.
    pub fn new(file: Config, stored: Option<Policy>) -> Self {
        let stored = stored.filter(|_| file.follows_policy());
        Self::join(file.into(), stored.map(Arc::new), None)
    }

    /// The settings after a reload.
    pub fn with_file(&self, mut file: Config) -> Self {
        let running = &self.in_force;
        // A member may have been given another seat than the one in its file.
        file.seat = file.seat.map(|own| running.seat.clone().unwrap_or(own));
        if file.lacks_id() {
            let completed = running.policy.as_ref().and_then(|policy| match file.is_member() {
                true => Some(file.numbered_as(policy, running.id)),
                false => file.completed_by(policy),
            });
            let Config { id, addresses, transit, .. } = Config::clone(&self.file);
            file = completed.unwrap_or(Config { id, addresses, transit, ..file });
        }
        let file = Arc::new(file);
        if !file.follows_policy() || running.policy.is_some() {
            return Self::join(file, running.policy.clone(), Some(running));
        }
        // A fleet that takes up a policy reloads first. What has moved from the files into it must hold until it comes.
        let mut config = Config::clone(&file);
        if config.tenants.is_empty() {
            config.tenants.clone_from(&running.tenants);
        }
        config.filter.origins = config.filter.origins.or_else(|| running.filter.origins.clone());
        config.add_classes(&running.classes);
        config.await_directory(running);
        if config.tags.is_empty() {
            config.tags.clone_from(&running.tags);
        }
        config.keep_metered(&running.peers);
        if file.announce.is_empty() && file.announce_via_default.is_empty() {
            config.add_networks(&running.announce, &running.announce_via_default);
            config.carried = [&config.announce[..], &config.announce_via_default].concat();
        }
        Self::fitted(config, file, Some(running))
    }

    /// The settings to start with. They have the MTU that suits the policy, and the id that it gives a file which has none.
    pub fn completed(self) -> Self {
        let policy = self.in_force.policy.clone().filter(|_| self.file.lacks_id());
        let file = policy.as_ref().and_then(|policy| self.file.completed_by(policy));
        match file {
            Some(file) => Self::join(file.into(), policy, None),
            None => Self::fitted(Config::clone(&self.in_force), self.file, None),
        }
    }

    /// The settings that a member starts with once it has been given this id and seat. There are none until it has a policy.
    pub fn seated(&self, id: NodeId, seat: String) -> Option<Self> {
        let policy = self.in_force.policy.clone()?;
        let file = Config { seat: Some(seat), ..self.file.numbered_as(&policy, id) };
        Some(Self::join(file.into(), Some(policy), None))
    }

    /// Reads a policy as it travels, for [`Self::with_policy`].
    pub fn receive(&self, packed: &[u8]) -> Result<Policy, String> {
        Policy::receive(packed, self.in_force.policy.as_deref())
    }

    /// The settings with a policy from outside, or why it is refused.
    pub fn with_policy(&self, policy: Policy) -> Result<Self, String> {
        policy.check_succeeds(self.in_force.policy.as_deref(), &self.file.policy_keys)?;
        Ok(Self::join(self.file.clone(), Some(policy.into()), Some(&self.in_force)))
    }

    fn join(file: Arc<Config>, policy: Option<Arc<Policy>>, running: Option<&Config>) -> Self {
        let Some(policy) = policy else { return Self::fitted(Config::clone(&file), file, running) };
        let (mut config, member) = (Config::clone(&file), policy.nodes.get(&file.id));
        config.filter.origins = Some(policy.origins.clone());
        config.tenants.clone_from(&policy.tenants);
        for own in &mut config.classes {
            own.metered = policy
                .classes
                .iter()
                .find(|it| it.name == own.name)
                .and_then(|it| it.metered)
                .or(own.metered);
        }
        config.add_classes(&policy.classes);
        config.sealed |= policy.sealed;
        config.ranges.extend(&policy.ranges);
        config.exit_check.extend(policy.exit_check.iter().filter(|_| file.exit_check.is_empty()));
        if let Some(member) = member {
            config.add_networks(&member.announce, &member.announce_via_default);
        }
        match running.filter(|_| policy.directory.is_none()) {
            Some(running) => config.await_directory(running),
            None => config.follow_directory(&policy),
        }
        config.peers.retain_mut(|PeerConfig { kind, .. }| {
            let mut valid = kind.keys().into_iter().filter(|key| !policy.revoked_keys.contains(key));
            match (kind, valid.next()) {
                (PeerKind::Interface(name), _) => {
                    member.is_none_or(|it| !it.revoked_interfaces.contains(name))
                }
                (PeerKind::Encrypted { .. }, None) => false,
                (PeerKind::Encrypted { key, next_key, .. }, Some(first)) => {
                    (*key, *next_key) = (first, valid.next());
                    true
                }
            }
        });
        config.policy = Some(policy);
        Self::fitted(config, file, running)
    }

    /// Chooses the MTU, unless the file does. That is done at the start, since a running daemon cannot change it.
    fn fitted(mut config: Config, file: Arc<Config>, running: Option<&Config>) -> Self {
        let has_interfaces = config.peers.iter().any(|peer| peer.interface().is_some())
            || config.policy.iter().flat_map(|it| it.nodes.values()).any(|it| it.has_interfaces);
        match running {
            _ if config.is_mtu_set => {}
            Some(running) => config.mtu = running.mtu,
            None if config.sealed && has_interfaces => config.mtu = NARROW_MTU,
            None => {}
        }
        Self { file, in_force: config.into() }
    }
}

impl Config {
    /// The node's own classes stay first, and stand in for those of the same name.
    fn add_classes(&mut self, classes: &[Class]) {
        let is_new = |class: &&Class| self.classes.iter().all(|own| own.name != class.name);
        self.classes.extend(Vec::from_iter(classes.iter().filter(is_new).cloned()));
    }

    /// Adds as many as a node can announce. [`Self::warnings`] tells of the rest.
    fn add_networks(&mut self, direct: &[IpNet], via_default: &[IpNet]) {
        let mut present = BTreeSet::from_iter(self.record().prefixes);
        for (own, added) in [(&mut self.announce, direct), (&mut self.announce_via_default, via_default)] {
            own.extend(
                added.iter().filter(|&&network| present.len() < MAX_PREFIXES && present.insert(network)),
            );
        }
    }
}
