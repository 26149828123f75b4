//! Which of the encrypted peers' addresses keep a prefix out of the overlay.
//!
//! The address at which a peer was last heard may be outdated, and so may an old answer for its name, or an address on a
//! network that the host has left. None of them may cost the overlay a network that it has had. Nor does an address at which
//! a tunnel works from outside that network, as the host leads the tunnel past it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_config::PeerKind;
use neap_core::{NodeId, Span, Time};
use neap_packet::{AWAIT, Directory, Filter, TunnelEnds, is_default, outwards};
use neap_tunnel::Locator;

use crate::context::Context;
use crate::interface::HostRequest;
use crate::peers::Peers;
use crate::saved::{Reached, Update};

/// A peer that has called from inside a live node's network can be answered there for this long. It calls again much sooner.
const CALLER_AWAITED_FOR: Span = Span::secs(60);

#[derive(Default, PartialEq)]
struct Addresses {
    /// Those that the configuration or a present lookup gives for a peer beyond a router, and those at which a tunnel works.
    certain: BTreeSet<IpAddr>,
    /// The others of the peers that are lost.
    possible: BTreeSet<IpAddr>,
    /// Those that a lookup gives for a lost peer now, or that a peer has just called from, but that lie in a live node's
    /// network, with their peers' names. They are called outside the overlay, and the network stays in use.
    rivals: BTreeSet<(String, IpAddr)>,
}

#[derive(Default)]
pub struct Endpoints {
    addresses: Addresses,
    /// The configured addresses that have been on one of the host's own networks.
    once_attached: BTreeSet<IpAddr>,
    /// The nodes that announce a prefix around any address of a peer.
    contested: BTreeSet<NodeId>,
    reached: Reached,
    /// The same without the names.
    ends: TunnelEnds,
    /// See [`Self::expect_callers`].
    open_to_callers: Vec<IpNet>,
    /// Where the host lets the tunnels' datagrams pass the overlay's routes and guards.
    bypassed: BTreeSet<IpNet>,
    /// Where the last run had the configured peers that have had no address since, by their names.
    of_last_run: Vec<(String, IpAddr)>,
    is_stale: bool,
}

/// Whether a lost peer's name now gives an address that it was not last heard at, inside a network that a live
/// node announces. A name server inside that network may well answer so, and the network matters more than one tunnel.
fn is_rival_answer(cx: &Context, locator: &Locator, ip: IpAddr) -> bool {
    let mut live = cx.router.records().filter(|(node, _)| cx.routed.contains(node));
    locator.path().is_none_or(|path| path.remote.ip().to_canonical() != ip)
        && live.any(|(_, record)| record.prefixes.iter().any(|&it| !is_default(it) && it.contains(&ip)))
}

/// The overlay's networks around the address.
pub fn networks_around(ip: IpAddr, directory: &Directory) -> impl Iterator<Item = IpNet> {
    outwards(ip.into())
        .filter(|&it| !is_default(it) && (directory.remembers(it) || directory.table().is_in_range(it)))
}

/// Whether the overlay has networks around the peer's address, and a tunnel from the host's would pass them all by.
pub fn enters_from_outside((peer, own): (IpAddr, IpAddr), directory: &Directory) -> bool {
    networks_around(peer, directory).last().is_some_and(|widest| !widest.contains(&own))
}

impl Endpoints {
    pub fn new(reached: Reached, of_last_run: Vec<(String, IpAddr)>) -> Self {
        Self {
            ends: TunnelEnds(reached.values().copied().collect()),
            reached,
            of_last_run,
            ..Self::default()
        }
    }

    /// The addresses that may keep a network out of the overlay. A found tunnel has none, as it gives way.
    ///
    /// A peer without an address counts as being where the last run had it. Its name may have no answer yet, and the name
    /// server be there too.
    pub fn of_configured(&mut self, peers: &Peers) -> BTreeSet<IpAddr> {
        let (mut addresses, mut unplaced) = (BTreeSet::new(), BTreeSet::new());
        for (_, peer) in peers.configured() {
            let Some(dialer) = peer.dialer() else { continue };
            addresses.extend(dialer.locator.ips());
            unplaced.extend(dialer.locator.ips().next().is_none().then_some(&peer.name));
        }
        self.of_last_run.retain(|(name, _)| unplaced.contains(name));
        addresses.extend(self.of_last_run.iter().map(|it| it.1));
        addresses
    }

    /// Has the next review give all the contested nodes.
    pub fn invalidate(&mut self) {
        self.is_stale = true;
    }

    pub fn set_contested(&mut self, node: NodeId, is_contested: bool) {
        _ = if is_contested { self.contested.insert(node) } else { self.contested.remove(&node) };
    }

    pub fn is_contested(&self, node: NodeId) -> bool {
        self.contested.contains(&node)
    }

    /// Whether the host leaves the prefix to its own routes, although the overlay has had it.
    pub fn is_hosts_own(&self, prefix: IpNet, filter: &Filter) -> bool {
        self.ends.lie_in(prefix, |it| filter.is_attached(it))
    }

    /// Whether a tunnel needs the prefix to stay out of the overlay. The host leads all tunnels past the ranges.
    pub fn is_needed_outside(&self, prefix: IpNet, filter: &Filter, directory: &Directory) -> bool {
        let Addresses { certain, possible, .. } = &self.addresses;
        let has = |addresses: &BTreeSet<IpAddr>| {
            addresses.range(prefix.network()..=prefix.broadcast()).any(|&ip| !filter.is_attached(ip))
        };
        // A network that replaces one of another length must not be left unguarded.
        let is_known = || {
            let mut ends = self.ends.0.iter().filter(|it| prefix.contains(&it.0));
            ends.any(|it| networks_around(it.0, directory).any(|around| !around.contains(&it.1)))
        };
        !directory.table().is_in_range(prefix)
            && (has(certain) || has(possible) && !directory.remembers(prefix))
            && !(self.ends.pass(prefix) && is_known())
    }

    /// A tunnel that works at its configured address shows that the host's own routes lead to the network around it. The
    /// kernel thread leads the tunnel past that network. If the host lies in it too, it leaves all of it to those routes,
    /// until the peer or the host moves. No caller may bring that about. Returns whether anything has changed.
    fn remember_reached(&mut self, cx: &mut Context, peers: &Peers, directory: &Directory) -> bool {
        let before = &self.reached;
        if before.is_empty() && self.contested.is_empty() {
            return false;
        }
        let reached = peers.configured().filter_map(|(link, peer)| {
            let (locator, known) = (&peer.dialer()?.locator, before.get(&peer.name).copied());
            let remote = locator.path().map(|path| path.remote.ip().to_canonical());
            let is_up = cx.is_up(link);
            let is_configured = |ip| locator.configured.iter().any(|it| it.ip().to_canonical() == ip);
            // A name that has no answer yet says nothing, and its server may be in that very network.
            let known = known.filter(|&(ip, _)| {
                remote.is_none_or(|remote| remote == ip)
                    && (is_up || locator.configured.is_empty() || is_configured(ip))
            });
            let has_endpoint = matches!(peer.kind, PeerKind::Encrypted { endpoint: Some(_), .. });
            let is_meant = |&(ip, own): &(IpAddr, IpAddr)| {
                known.is_some() && has_endpoint
                    || is_configured(ip) && !self.once_attached.contains(&ip)
                    || known == Some((ip, own))
                    || enters_from_outside((ip, own), directory)
            };
            let working = remote.filter(|_| is_up).zip(locator.source().map(|it| it.to_canonical()));
            Some((peer.name.clone(), working.filter(is_meant).or(known)?))
        });
        let reached: Reached = reached.collect();
        let has_changed = reached != self.reached;
        if has_changed {
            self.ends = TunnelEnds(reached.values().copied().collect());
            cx.out.ask_host(HostRequest::Reached(reached.values().copied().collect()));
            cx.out.update(Update::Reached(reached.clone()));
            cx.out.save();
            self.reached = reached;
        }
        has_changed
    }

    pub fn has_reached(&self, peer: &str, ip: IpAddr) -> bool {
        self.reached.get(peer).is_some_and(|it| it.0 == ip)
    }

    pub fn is_bypassed(&self, peer: &str, ip: IpAddr) -> bool {
        self.addresses.rivals.contains(&(peer.to_owned(), ip))
    }

    /// A peer without an endpoint may call from inside a guarded network, and be the very node that would serve it. So
    /// while one is awaited, the tunnels' datagrams pass the ranges and the policy's guards. For a new peer they pass those of
    /// lost nodes too.
    pub fn expect_callers(&mut self, cx: &Context, now: Time, peers: &Peers, directory: &Directory) {
        let callers =
            peers.iter().filter(|(_, it)| matches!(it.kind, PeerKind::Encrypted { endpoint: None, .. }));
        let mut awaited =
            callers.filter(|(link, _)| !cx.is_up(*link)).filter_map(|(_, it)| it.dialer()).peekable();
        let mut guarded = Vec::new();
        // Just after a start, every peer is awaited and no network is served.
        if awaited.peek().is_some() && now - cx.started >= AWAIT {
            guarded.extend(directory.listed().iter().chain(&cx.config.sealed_ranges()));
            if awaited.any(|it| it.locator.path().is_none()) {
                let lost = directory.guarded_nodes().filter(|node| !cx.routed.contains(node));
                guarded.extend(lost.filter_map(|node| directory.guards(node)).flat_map(|it| it.all()));
            }
            guarded.retain(|&it| !is_default(it) && !directory.is_served(it));
        }
        // A server that joins a pool is no peer yet, and may call from anywhere.
        if cx.config.policy.iter().flat_map(|it| &it.pools).any(|it| it.gateways.contains(&cx.config.id)) {
            guarded.extend(cx.config.declared_ranges());
        }
        // Nor is a seed, and its name may lead anywhere.
        guarded.extend(cx.config.seeds_in_force());
        // It must stay callable even inside a network that the overlay has, which it may well announce itself.
        let seeds = cx.config.seeds.iter().flatten().filter_map(|it| Some(it.endpoint.literal()?.ip()));
        let seeds = seeds.chain(peers.seed_addresses.iter().copied());
        guarded.extend(seeds.filter(|&ip| networks_around(ip, directory).next().is_some()).map(IpNet::from));
        self.open_to_callers = IpNet::aggregate(&guarded);
    }

    fn ask_for_bypass(&mut self, cx: &mut Context, addresses: &Addresses) {
        let rivals = addresses.rivals.iter().map(|it| it.1.into());
        let bypassed = self.open_to_callers.iter().copied().chain(rivals).collect();
        if bypassed != self.bypassed {
            self.bypassed = bypassed;
            cx.out.ask_host(HostRequest::Bypassed(self.bypassed.clone()));
        }
    }

    /// Gives the nodes whose records must be read again. The host has lost its way to the `lost_networks`.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        filter: &Filter,
        directory: &Directory,
        lost_networks: &[IpNet],
    ) -> BTreeSet<NodeId> {
        let mut addresses = Addresses::default();
        let before = std::mem::take(&mut self.once_attached);
        for (link, peer) in peers.configured() {
            let (Some(dialer), PeerKind::Encrypted { endpoint, .. }) = (peer.dialer(), &peer.kind) else {
                continue;
            };
            let (locator, is_up) = (&dialer.locator, cx.is_up(link));
            // A name is looked up again only while its peer is lost.
            let is_literal = endpoint.as_ref().is_some_and(|it| it.literal().is_some());
            let is_current = is_literal || !is_up && locator.unresolved.is_none();
            for ip in locator.configured.iter().map(|it| it.ip().to_canonical()) {
                let was_attached = before.contains(&ip)
                    || lost_networks.iter().any(|it| !is_default(*it) && it.contains(&ip));
                // The peer may have answered there, a moment before its link is up.
                let is_rival = || {
                    is_rival_answer(cx, locator, ip)
                        || self.addresses.rivals.contains(&(peer.name.clone(), ip))
                };
                if was_attached || filter.is_attached(ip) {
                    self.once_attached.insert(ip);
                } else if is_current && !is_literal && is_rival() {
                    addresses.rivals.insert((peer.name.clone(), ip));
                } else if is_current {
                    addresses.certain.insert(ip);
                }
            }
            let call = peer.call_from_inside.filter(|it| now - it.0 < CALLER_AWAITED_FOR);
            addresses.rivals.extend(call.map(|it| (peer.name.clone(), it.1)));
            match locator.path().filter(|_| is_up) {
                Some(path) => _ = addresses.certain.insert(path.remote.ip().to_canonical()),
                None => addresses.possible.extend(locator.ips()),
            }
        }
        addresses.rivals.iter().for_each(|(_, ip)| _ = addresses.possible.remove(ip));
        for (name, ip) in addresses.rivals.difference(&self.addresses.rivals) {
            let name = Plain(name);
            cx.log.refusal(
                now,
                format_args!(
                    "{name}: calling it at {ip} outside the overlay, though that is in another node's network"
                ),
            );
        }
        let has_reached_others = self.remember_reached(cx, peers, directory);
        self.ask_for_bypass(cx, &addresses);
        if !std::mem::take(&mut self.is_stale) && addresses == self.addresses && !has_reached_others {
            return BTreeSet::new();
        }
        self.addresses = addresses;
        self.contested.clone()
    }
}
