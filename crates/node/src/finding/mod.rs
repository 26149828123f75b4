//! Runs the [`Finder`]: tells it who is in the directory, carries its frames by visits, and makes peers of its tunnels.
//!
//! A found tunnel takes its keys and its endpoint from the directory like any other. So it follows a new key, and ends at
//! once when its far end is revoked or removed.

mod meetings;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use neap_api::control::found::{Advice, DirectPath, FoundStatus, FoundTunnel};
use neap_api::text::Plain;
use neap_config::{Config, MAIN_TABLE, MAX_PEERS, PeerConfig, PeerKind};
use neap_core::{LinkId, NodeId, Span, Time};
use neap_finder::{Action, Finder, Relay, Rules};
use neap_packet::is_default;
use neap_packet::path::{LISTENING, Path};

use self::meetings::Meetings;
pub use self::meetings::seen_at;
use crate::context::Context;
use crate::peers::{Overlay, Peers};
use crate::policy::{Heard, Resolver, Visits};

/// So many of a name's addresses are called, and the first of each IP version.
const MOST_ADDRESSES: usize = 3;

#[derive(Default)]
pub struct Finding {
    /// It is made when it is first needed.
    finder: Option<Finder>,
    resolver: Resolver,
    meetings: Meetings,
    /// The far end of a tunnel has been met at a new address.
    has_moved: bool,
    totals: FoundStatus,
}

/// The relays that may have found tunnels. The node's own file can keep it out too.
fn relays(config: &Config) -> Vec<Relay<'_>> {
    let places = config
        .directory()
        .filter(|_| config.transit && !is_kept_out_by_meter(config))
        .into_iter()
        .flat_map(|it| &it.places);
    let relays = places.filter(|(_, place)| place.may_find());
    relays.map(|(&id, it)| Relay { id, site: &it.site, is_callable: it.door.endpoint.is_some() }).collect()
}

/// Whether the node has a metered tunnel and has not been told to find others. The directory may not know of that tunnel.
fn is_kept_out_by_meter(config: &Config) -> bool {
    let place = config.directory().and_then(|it| it.places.get(&config.id));
    place.is_some_and(|it| it.discover.is_none()) && config.peers.iter().any(|it| it.metered == Some(true))
}

/// An exit's client with a table of its own leaves each peer's address to the host's routes, and with it what programs
/// send there. Only the operator may choose such addresses.
fn would_open_holes(config: &Config) -> bool {
    config.table != MAIN_TABLE && config.filter.accept.iter().flatten().any(|&it| is_default(it))
}

/// The peer for a found tunnel, unless the configuration has one for that node, or under its name.
fn peer(config: &Config, far: NodeId) -> Option<PeerConfig> {
    let peer = config
        .policy
        .as_ref()?
        .found_peer(far)
        .filter(|_| config.encryption.key.is_some() && !would_open_holes(config))?;
    let keys = peer.kind.keys();
    let is_same =
        |it: &PeerConfig| it.name == peer.name || it.kind.keys().iter().any(|key| keys.contains(key));
    // A node whose tunnels are all metered has no other line that this one could take.
    let metered = config.peers.iter().map(|it| it.metered == Some(true)).min().filter(|&all| all);
    (!config.peers.iter().any(is_same)).then_some(PeerConfig { metered, ..peer })
}

/// Whether neither this node nor that one has an endpoint.
fn must_meet(config: &Config, far: NodeId) -> bool {
    let is_hidden = |node| {
        config.directory().and_then(|it| it.places.get(node)).is_some_and(|it| it.door.endpoint.is_none())
    };
    is_hidden(&config.id) && is_hidden(&far)
}

fn rules(config: &Config) -> Option<Rules> {
    let rules = config.policy.as_ref()?.discover?;
    Some(Rules { most: rules.most.min(MAX_PEERS.saturating_sub(config.peers.len())), ..rules })
}

impl Finding {
    /// `kept` are the far ends of the last run's found tunnels.
    pub fn new(now: Time, config: &Config, kept: &BTreeSet<NodeId>) -> Self {
        let finder = (!kept.is_empty()).then(|| Finder::new(now, config.id, kept.iter().copied()));
        Self { finder, ..Self::default() }
    }

    fn finder(&mut self, now: Time, config: &Config) -> &mut Finder {
        self.finder.get_or_insert_with(|| {
            let mut finder = Finder::new(now, config.id, []);
            finder.configure(rules(config), &relays(config), |far| peer(config, far).is_none());
            finder
        })
    }

    pub fn follow_config(&mut self, cx: &mut Context, now: Time) {
        let config = &*cx.config;
        if let Some(finder) = &mut self.finder {
            for far in Vec::from_iter(finder.tunnels().filter(|&far| peer(config, far).is_none())) {
                finder.forget(now, &mut cx.router, far);
            }
            finder.configure(rules(config), &relays(config), |far| peer(config, far).is_none());
        } else if rules(config).is_some() && config.transit {
            self.finder(now, config);
        }
    }

    /// The peers that the found tunnels need.
    pub fn peers(&self, config: &Config) -> BTreeMap<NodeId, PeerConfig> {
        let tunnels = self.finder.iter().flat_map(Finder::tunnels);
        let mut peers = BTreeMap::from_iter(tunnels.filter_map(|far| Some((far, peer(config, far)?))));
        for (&far, peer) in peers.iter_mut().filter(|it| must_meet(config, *it.0)) {
            if let PeerKind::Encrypted { endpoint, .. } = &mut peer.kind {
                *endpoint = self.meetings.endpoint(far);
            }
        }
        peers
    }

    /// Tells the finder of those peers' links.
    pub fn attach(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        if let Some(finder) = &mut self.finder {
            peers.found().for_each(|(far, link)| finder.attach(now, &mut cx.router, far, link));
        }
    }

    pub fn deadline(&self) -> Time {
        let finder = self.finder.as_ref().map_or(Time::NEVER, Finder::deadline);
        finder.min(self.resolver.deadline()).min(self.meetings.deadline())
    }

    /// Takes [`Errand::Meet`](neap_api::control::errand::Errand::Meet).
    pub fn meet(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        far: NodeId,
        proposal: (SocketAddr, u32),
    ) -> Option<SocketAddr> {
        if !must_meet(&cx.config, far) || !self.finder(now, &cx.config).deals_with(far) {
            return None;
        }
        self.meetings.look_for_own_address(cx, now, peers);
        self.meetings.agree(cx, now, far, proposal)
    }

    /// Takes what a visit has brought for the finder.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        visits: &mut Visits,
        heard: Heard,
    ) {
        let Some(directory) = cx.config.directory().filter(|_| cx.config.transit) else { return };
        let Some(far) = directory.node_with_key(&heard.key) else { return };
        // A tunnel to an address in one of the overlay's networks could keep that network out of the overlay.
        let endpoint = directory.places[&far].door.endpoint.as_ref().and_then(|it| Some(it.literal()?.ip()));
        if endpoint
            .into_iter()
            .chain([heard.path.remote.ip().to_canonical()])
            .any(|ip| overlay.has_network_around(ip))
        {
            return;
        }
        self.totals.answers += u64::from(heard.frame.is_none());
        let address = SocketAddr::new(heard.path.remote.ip().to_canonical(), heard.path.remote.port());
        let has_moved = must_meet(&cx.config, far) && self.meetings.note_met(far, address);
        self.has_moved |= has_moved && self.finder.iter().flat_map(Finder::tunnels).any(|it| it == far);
        let finder = self.finder(now, &cx.config);
        let reply = match &heard.frame {
            Some(frame) => finder.receive(now, &mut cx.router, far, frame),
            None => finder.question(now, far),
        };
        reply.into_iter().for_each(|frame| visits.send(heard.visit, &frame));
    }

    /// Says whether the [peers](Self::peers) have changed.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &mut Peers,
        overlay: &impl Overlay,
        visits: &mut Visits,
    ) -> bool {
        let Some(finder) = &mut self.finder else { return false };
        let (mut calls, mut has_changed) = (Vec::new(), std::mem::take(&mut self.has_moved));
        let is_due = now >= finder.deadline();
        if is_due && finder.is_active(now) && must_meet(&cx.config, cx.config.id) {
            self.meetings.look_for_own_address(cx, now, peers);
        }
        for (far, link) in is_due.then(|| peers.found()).into_iter().flatten() {
            if peers
                .get(link)
                .dialer()
                .is_some_and(|it| it.locator.ips().any(|ip| overlay.has_network_around(ip)))
            {
                let name = cx.name(far);
                tracing::info!(
                    "{}: closing the found tunnel, as the overlay has a network there",
                    Plain(&name)
                );
                finder.forget(now, &mut cx.router, far);
                (self.totals.closed, has_changed) = (self.totals.closed + 1, true);
            }
        }
        finder.advance(now, &mut cx.router, &cx.plane.meters(now, peers.meters()));
        while let Some(action) = finder.poll_action() {
            match action {
                Action::Call(far) => {
                    self.totals.calls += 1;
                    let Some(PeerConfig { kind, .. }) = peer(&cx.config, far) else { continue };
                    // A node behind NAT can be called only where its tunnel is.
                    let link = peers.found().find(|it| it.0 == far).map(|it| it.1).filter(|&it| cx.is_up(it));
                    let path = link.and_then(|link| peers.get(link).dialer()?.locator.path());
                    if path.is_none() && must_meet(&cx.config, far) {
                        self.meetings.propose(cx, now, far);
                    }
                    for key in kind.keys() {
                        match path {
                            Some(path) => calls.push((key, path)),
                            None => kind.endpoint().into_iter().for_each(|it| self.resolver.ask(key, it)),
                        }
                    }
                }
                Action::Open(far) => {
                    tracing::info!("{}: opening a found tunnel", Plain(&cx.name(far)));
                    (self.totals.opened, has_changed) = (self.totals.opened + 1, true);
                }
                Action::Close(far) => {
                    tracing::info!("{}: closing the found tunnel", Plain(&cx.name(far)));
                    (self.totals.closed, has_changed) = (self.totals.closed + 1, true);
                }
            }
        }
        for (far, path) in self.meetings.poll(cx, now) {
            let keys = peer(&cx.config, far).into_iter().flat_map(|it| it.kind.keys());
            calls.extend(keys.map(|key| (key, path)));
        }
        // Any of a name's addresses may be dead, so they are called together.
        let mut named = Vec::new();
        let first = self.resolver.poll(now, |key, all| {
            named.extend(all.into_iter().take(MOST_ADDRESSES).map(|to| (key, to)));
        });
        let all = BTreeSet::from_iter(first.into_iter().chain(named));
        calls.extend(all.into_iter().map(|(key, to)| (key, Path::to(to, LISTENING))));
        calls.retain(|(_, path)| !overlay.has_network_around(path.remote.ip().to_canonical()));
        if let Some(guard) = peers.handshake_guard() {
            calls
                .into_iter()
                .for_each(|(key, path)| visits.call_for_finder(now, guard, &cx.config, key, path));
        }
        has_changed
    }

    pub fn is_closing(&self, now: Time, far: NodeId) -> bool {
        self.finder.as_ref().is_some_and(|it| it.is_closing(now, far))
    }

    /// `None` unless the policy has `[discover]`, or the node still has a found tunnel.
    pub fn status(&self, config: &Config) -> Option<FoundStatus> {
        let (tunnels, rules) = (self.finder.as_ref()?.tunnels().count(), rules(config));
        let most = rules.filter(|_| may_find(config)).map_or(0, |it| it.most);
        (rules.is_some() || tunnels > 0).then_some(FoundStatus { tunnels, most, ..self.totals })
    }

    /// With `measure`, a node that has no `[discover]` measures for some minutes all the same.
    pub fn advice(
        &mut self,
        now: Time,
        config: &Config,
        peers: &Peers,
        measure: bool,
    ) -> Result<Advice, String> {
        if config.directory().is_none() {
            return Err(
                "it has no policy of the second format, which would say where the other relays are".into()
            );
        }
        let finder = self.finder(now, config);
        if measure {
            finder.advise(now);
        }
        let millis = |span: Span| span.as_secs() * 1e3;
        let open = |(far, link): (NodeId, LinkId)| FoundTunnel {
            to: far.0,
            link: link.0,
            closing: finder.is_closing(now, far),
        };
        let direct = finder.findings().map(|it| DirectPath {
            to: it.to.0,
            delay_ms: millis(it.delay),
            overlay_ms: millis(it.overlay),
        });
        Ok(Advice {
            discovers: rules(config).is_some() && may_find(config),
            least_gain_ms: millis(finder.least_gain()),
            unmeasured: finder.unmeasured(now),
            unknown: finder.unknown().map(|far| far.0).collect(),
            open: peers.found().map(open).collect(),
            direct: direct.collect(),
        })
    }
}

fn may_find(config: &Config) -> bool {
    config.transit
        && !would_open_holes(config)
        && !is_kept_out_by_meter(config)
        && config.directory().and_then(|it| it.places.get(&config.id)).is_some_and(|it| it.may_find())
}
