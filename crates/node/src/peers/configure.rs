//! Keeps the peers as the configuration has them, together with those of the found tunnels and of the pools' members.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use neap_api::text::Plain;
use neap_api::units::MBIT;
use neap_config::{Config, MAX_PEERS, PeerConfig, PeerKind};
use neap_core::{LinkId, LocalNames, NodeId, Router, Time};
use neap_packet::path::unmapped;
use neap_packet::sizing::Sizing;
use neap_plane::{LinkMeter, MarkTests};
use neap_tunnel::{Dialer, HandshakeGuard, Locator};

use super::peer::{Peer, Way};
use super::{Overlay, Peers};
use crate::context::Context;
use crate::saved::Update;

/// What is left to do for a new configuration.
pub struct Difference {
    /// The links to say goodbye on, and then to [remove](Peers::remove).
    pub leaving: Vec<LinkId>,
    /// The peers to [add](Peers::add_all) after that, which may take the same links' numbers.
    pub new: Vec<PeerConfig>,
}

/// Whether a tunnel can go on, though a directory has given its peer other keys or another endpoint. Old keys serve until a
/// new one has taken over, and an endpoint matters only if the tunnel is not there already.
fn can_go_on(config: &Config, peer: &Peer, new: &PeerKind) -> bool {
    let (Some(policy), Some(dialer)) = (config.policy.as_ref(), peer.dialer()) else { return false };
    let (
        PeerKind::Encrypted { endpoint: old, bind: old_bind, .. },
        PeerKind::Encrypted { endpoint, bind, .. },
    ) = (&peer.kind, new)
    else {
        return false;
    };
    let place = dialer.locator.path().map(|it| unmapped(it.remote));
    policy.directory.is_some()
        && bind == old_bind
        && (endpoint == old || endpoint.as_ref().is_none_or(|it| place.is_some() && it.literal() == place))
        && peer.kind.keys().iter().all(|it| !policy.revoked_keys.contains(it))
}

impl Peers {
    /// Updates the peers that the configuration still has. One whose interface, or whose ends and one of whose keys, are
    /// still there keeps its link.
    pub fn match_config(
        &mut self,
        cx: &mut Context,
        now: Time,
        found: BTreeMap<NodeId, PeerConfig>,
        members: Vec<(NodeId, PeerConfig)>,
    ) -> Difference {
        self.found = found.iter().map(|(&far, peer)| (peer.name.clone(), far)).collect();
        self.saved.found = found.keys().copied().collect();
        let new_members = members.iter().map(|(id, peer)| (peer.name.clone(), *id)).collect();
        let former_members = std::mem::replace(&mut self.members, new_members);
        let all = cx.config.peers.iter().cloned().chain(found.into_values());
        let all = Vec::from_iter(all.chain(members.into_iter().map(|it| it.1)));
        let may_lack = self.saved.is_ahead_of(&cx.config);
        for name in self.saved.follow_peers(&all, may_lack) {
            let name = Plain(&name);
            tracing::warn!("{name}: its drain has ended, as the configuration no longer has that peer");
        }
        cx.out.update(Update::Peers(self.saved.clone()));
        let config = cx.config.clone();
        if self.handshake_guard.as_ref().map(|guard| &guard.key) != config.encryption.key.as_ref() {
            (self.handshake_guard, self.changed) =
                (config.encryption.key.clone().map(HandshakeGuard::new), true);
        }
        let mut wanted = BTreeMap::new();
        for peer in &all {
            let keys = peer.kind.keys().into_iter().map(Some).chain([None]);
            wanted.extend(keys.map(|key| (peer.kind.with_key(key), peer)));
        }
        let named = BTreeMap::from_iter(all.iter().map(|peer| (&peer.name, peer)));
        let mut staying = BTreeSet::new();
        let (mut leaving, mut readdressed) = (Vec::new(), Vec::new());
        for peer in self.peers.iter_mut().filter(|peer| !matches!(peer.way, Way::Removed)) {
            let link = peer.link;
            let keys = peer.dialer().map(Dialer::key).into_iter().chain(peer.kind.keys()).map(Some);
            let is_interface = peer.dialer().is_none();
            let kept =
                keys.chain(is_interface.then_some(None)).find_map(|key| wanted.get(&peer.kind.with_key(key)));
            // A member with another key is another server, even under the same name.
            let is_member = former_members.contains_key(&peer.name) || self.members.contains_key(&peer.name);
            let kept = kept.or_else(|| {
                named.get(&peer.name).filter(|it| !is_member && can_go_on(&config, peer, &it.kind))
            });
            match kept.filter(|kept| staying.insert(&kept.name)) {
                Some(kept) => {
                    peer.kind.clone_from(&kept.kind);
                    if let Some((dialer, guard)) = peer.dialer_mut().zip(self.handshake_guard.as_ref()) {
                        dialer.set_keys(now, guard, &kept.kind.keys());
                        if dialer.locator.set_endpoint(kept.kind.endpoint()) {
                            readdressed.push(link);
                        }
                    }
                    peer.name.clone_from(&kept.name);
                    peer.metered = kept.metered == Some(true);
                    cx.router.set_link_metered(now, link, peer.metered);
                    if std::mem::replace(&mut peer.bandwidth, kept.bandwidth) != kept.bandwidth {
                        cx.router.set_capacity(now, link, kept.bandwidth);
                    }
                }
                None => leaving.push(link),
            }
        }
        readdressed.into_iter().for_each(|link| self.moved(link));
        let new = all.iter().filter(|peer| !staying.contains(&peer.name));
        Difference { leaving, new: new.cloned().collect() }
    }

    pub fn add_all(&mut self, cx: &mut Context, now: Time, overlay: &impl Overlay, new: &[PeerConfig]) {
        if self.peers.is_empty() {
            self.add_with_former_numbers(now, &mut cx.router, new);
        } else {
            new.iter().for_each(|peer| self.add(now, &mut cx.router, peer));
        }
        for (name, link) in Vec::from_iter(self.iter().map(|(link, peer)| (peer.name.clone(), link))) {
            self.members.get(&name).into_iter().for_each(|&id| cx.router.confine(now, link, id));
            self.saved.peers.entry(name).and_modify(|known| known.link = Some(link.0));
        }
        cx.out.update(Update::Peers(self.saved.clone()));
        self.group_parallels();
        self.keep_off_metered_lines(&cx.router);
        self.share_out_addresses(cx, now, overlay);
        self.addresses.have_changed = true;
        self.next_tend = now;
        let peers = self.iter().map(|(link, peer)| (link, peer.name.clone())).collect();
        let found = self.found().map(|(_, link)| link).collect();
        cx.router.set_local_names(LocalNames { site: cx.config.site.clone(), peers, found });
    }

    /// Other nodes' detours outlast this node's restart, so each link gets the number that it had in the last run.
    fn add_with_former_numbers(&mut self, now: Time, router: &mut Router, peers: &[PeerConfig]) {
        let (mut numbered, mut others) = (BTreeMap::new(), VecDeque::new());
        for peer in peers {
            let former = self.saved.peers.get(&peer.name).and_then(|it| it.link);
            others.extend(match former.filter(|&it| usize::from(it) < MAX_PEERS) {
                Some(number) => numbered.insert(LinkId(number), peer),
                None => Some(peer),
            });
        }
        // The router gives out the lowest number that is free, so each gap has a peer until the end.
        let filler = PeerConfig {
            name: String::new(),
            kind: PeerKind::Interface(String::new()),
            bandwidth: None,
            metered: None,
        };
        let mut gaps = Vec::new();
        while !numbered.is_empty() || !others.is_empty() {
            let link = LinkId(self.peers.len() as u16);
            let peer = numbered.remove(&link).or_else(|| others.pop_front());
            gaps.extend(peer.is_none().then_some(link));
            self.add(now, router, peer.unwrap_or(&filler));
        }
        gaps.into_iter().for_each(|link| self.remove(now, router, link));
    }

    /// An interface's link has no carrier until the interface is seen.
    fn add(&mut self, now: Time, router: &mut Router, config: &PeerConfig) {
        let learned = self.saved.capacity_mbit.get(&config.name).map(|mbit| mbit * MBIT);
        let link = router.add_link(now, learned);
        if config.bandwidth.is_some() {
            router.set_capacity(now, link, config.bandwidth);
        }
        router.set_link_metered(now, link, config.metered == Some(true));
        let drained = self.saved.drained_peers.contains(&config.name);
        router.set_link_drained(now, link, drained);
        let way = match &config.kind {
            PeerKind::Interface(_) => {
                router.set_carrier(now, link, false);
                Way::Interface { found: None, far_end: None }
            }
            PeerKind::Encrypted { endpoint, bind, .. } => {
                let guard =
                    self.handshake_guard.as_ref().expect("a configuration with encrypted peers has a key");
                let mut locator = Locator::new(endpoint.clone(), bind.clone());
                locator.has_own_line = self.saved.peers.get(&config.name).is_some_and(|it| it.has_own_line);
                Way::Encrypted(Dialer::new(now, guard, link, &config.kind.keys(), locator).into())
            }
        };
        self.serial += 1;
        let meter = Arc::<LinkMeter>::default();
        let peer = Peer {
            link,
            name: config.name.clone(),
            kind: config.kind.clone(),
            bandwidth: config.bandwidth,
            metered: config.metered == Some(true),
            was_metered: false,
            is_kept_off_metered_line: false,
            drained,
            serial: self.serial,
            way,
            call_from_inside: None,
            downs: 0,
            siblings: Arc::default(),
            sizing: Sizing::default(),
            run_test: Default::default(),
            mark_tests: MarkTests::default(),
            next_sizing: Time(0),
            is_outdated: false,
            mtu_limit: None,
            next_mtu_check: now,
            path_room: None,
            copied: 0,
            dscp_allowance: Arc::default(),
            fragmenter: Arc::default(),
            meter: meter.clone(),
        };
        if link.index() == self.peers.len() {
            self.peers.push(peer);
            self.meters.push(meter);
        } else {
            (self.peers[link.index()], self.meters[link.index()]) = (peer, meter);
        }
        self.moved(link);
    }

    pub fn remove(&mut self, now: Time, router: &mut Router, link: LinkId) {
        router.remove_link(now, link);
        self.peers[link.index()].way = Way::Removed;
        self.moved(link);
    }

    /// Finds the tunnels that lead to the same peer.
    fn group_parallels(&mut self) {
        let (mut by_key, mut alike) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (link, peer) in self.iter_mut() {
            peer.kind.keys().into_iter().for_each(|key| by_key.entry(key).or_default().push(link));
            alike.entry(peer.kind.keys()).or_default().push(link);
            peer.dialer_mut().into_iter().for_each(|dialer| dialer.locator.parallel = None);
        }
        self.groups.clear();
        for (keys, links) in alike {
            let siblings: BTreeSet<_> = keys.iter().flat_map(|key| &by_key[key]).copied().collect();
            let siblings: Arc<[_]> = siblings.into_iter().collect();
            links.iter().for_each(|&link| self.get_mut(link).siblings = siblings.clone());
            self.groups.extend((siblings.len() > 1).then_some(links));
        }
        self.by_key = by_key;
    }
}
