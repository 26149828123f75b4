//! The kernel routes that lead other nodes' prefixes into the TUN device.
//!
//! Each prefix has two. The route into the device works only while the daemon holds that. Behind it stands a guard,
//! an `unreachable` route, so that the prefix never falls through to the host's default route.
//!
//! A prefix stays here until the operator takes it out of the overlay. While the host is attached to it, it has no routes.
//!
//! A prefix whose route would take a part of this node's networks is routed in pieces, which leave that part out.
//!
//! Adding a route takes a lock that all namespaces share, so hundreds of daemons on one machine cannot each add
//! thousands. In the main table, a declared range's pair of routes therefore covers the prefixes inside it. Outside the
//! ranges of a large network, a whole block of hosts' addresses shares one pair. Only a running daemon can tell when a
//! route of the host's ends a range's cover, so at a boot each prefix has its own guard.

mod audit;
mod message;
mod ranges;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::ops::Bound::{Excluded, Included};

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::{Span, Time};
use neap_packet::{
    AWAIT, Change, Declared, Filter, LINGER, RateLimit, Refusal, TunnelEnds, closest_around, is_default,
    longest_default,
};
use netlink_packet_route::RouteNetlinkMessage as Message;

use self::message::Kind;
pub use self::message::is_unlearned;
use super::netlink::{MAX_REQUESTS, Netlink, family};
use super::prefix::{EVERYTHING, halves, outwards};
use super::tables;

/// A block has 2 to this power addresses. It is small, so that it is soon whole and cheap to take apart.
const BLOCK_BITS: u8 = 4;
/// With no more prefixes than this, each has its own routes. More of them waiting at once are a backlog.
const MANY: usize = 128;
/// A backlog waits for its blocks to fill: until no new prefix has come for the first span, and the second at most.
const GATHER: (Span, Span) = (Span::millis(300), Span::secs(3));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Want {
    Routed,
    /// Unreachable since then, and still routed.
    Lingering(Time),
    /// Unreachable since then, and refused.
    Guarded(Time),
    /// Refused for as long as its node has no way to it.
    Suspended,
}

/// How a prefix is sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Sealed,
    /// It is refused because an encrypted peer is in it.
    AroundPeer,
}

/// A route, and whether to add or remove it.
type Step = ((IpNet, Kind), bool);

#[derive(Default)]
pub struct Routes {
    device: u32,
    table: u32,
    wanted: BTreeMap<IpNet, Want>,
    /// Each of its pieces is wanted, whatever the nodes announce.
    declared: Declared,
    /// The pieces that hold only until the node has a policy.
    seeds: BTreeSet<IpNet>,
    /// The pieces whose routes stand for the prefixes inside them.
    covering: BTreeSet<IpNet>,
    has_old_hosts_routes: bool,
    /// The networks of the device's addresses. The kernel routes them into it, and they need only a guard.
    own: BTreeSet<IpNet>,
    /// The device's addresses, in the order of their fitness to be a route's source.
    sources: Vec<IpNet>,
    /// The networks behind this node. Nothing that is unreachable may hide them.
    served: BTreeSet<IpNet>,
    /// But for these prefixes, which are known not to be in those networks.
    pub returning: BTreeSet<IpNet>,
    /// The prefixes around those networks that are longer than the host's own route to them. No route may be there.
    around_served: BTreeSet<IpNet>,
    /// Those, and the same for the ways that the ranges leave to the host.
    split: BTreeSet<IpNet>,
    is_split_stale: bool,
    /// The prefixes that have only just become unreachable, and until when nothing else gets their packets.
    awaited: BTreeMap<IpNet, Time>,
    next_release: Time,
    /// Those that are awaited no longer than this have only the word of a run that is long over.
    doubted_until: Time,
    /// The host's filter, and the same with the peers' addresses.
    filters: (Filter, Filter),
    /// Those of the addresses that the host's own routes are known to lead to.
    reached: TunnelEnds,
    /// The host's ends of those tunnels that it still has.
    own_ends: BTreeSet<IpAddr>,
    /// The prefixes that have a peer's address in them and are not routed, or lately were not.
    sieved: BTreeSet<IpNet>,
    /// The routes in a table that an earlier run used. They stay until this run has its own.
    strays: Vec<(u32, (IpNet, Kind))>,
    present: BTreeSet<(IpNet, Kind)>,
    /// Routes into the device that have the wrong source.
    outdated: BTreeSet<IpNet>,
    /// The addresses that the last run passed over as a source, as it does with one that is shared.
    pub passed_over: BTreeSet<IpAddr>,
    /// Where the two may differ.
    dirty: BTreeSet<IpNet>,
    /// Blocks that are routed as one. A member may have routes of its own too, and those win.
    blocks: BTreeSet<IpNet>,
    /// Blocks that are no longer whole, and prefixes that are being split or replaced. Their routes stay until the parts have theirs.
    broken: BTreeSet<IpNet>,
    /// When the present backlog began, and when it last grew.
    gathering: Option<(Time, Time)>,
    /// It is made at the first failure.
    complaints: Option<RateLimit>,
    /// The routes into the device are to be [`Kind::Unlearned`].
    is_unlearned: bool,
}

impl Routes {
    pub fn new(device: u32, table: u32) -> Self {
        Self { device, table, next_release: Time::NEVER, ..Self::default() }
    }

    /// How many prefixes may need a change.
    pub fn backlog(&self) -> usize {
        self.dirty.len() + self.broken.len()
    }

    /// Whether many routes are waiting to be added or removed.
    pub fn is_swamped(&self) -> bool {
        self.dirty.iter().chain(&self.broken).filter(|&&it| self.cover(it).is_none()).nth(MANY).is_some()
    }

    /// When `install` next has work to do.
    pub fn due(&self) -> Time {
        match self.gathering {
            _ if self.backlog() == 0 => self.next_release,
            Some((began, grew)) => (grew + GATHER.0).min(began + GATHER.1),
            None => Time(0),
        }
    }

    /// Another daemon that reads a table of its own should see exactly what was announced.
    fn may_merge(&self) -> bool {
        self.table == MAIN_TABLE && self.wanted.len() > MANY
    }

    fn members(&self, block: IpNet) -> impl Iterator<Item = IpNet> {
        self.wanted
            .range((Excluded(block), Included(IpNet::from(block.broadcast()))))
            .map(|(&prefix, _)| prefix)
    }

    /// Any other prefix inside a block could have a guard, which would hide the hosts under it. A host that is to have
    /// no routes would be hidden by the block's.
    fn is_whole(&self, block: IpNet) -> bool {
        let is_host = |prefix: IpNet| prefix.prefix_len() == prefix.max_prefix_len() && self.wants(prefix).0;
        self.members(block).all(is_host) && self.members(block).count() == 1 << BLOCK_BITS
    }

    pub fn set(&mut self, now: Time, prefix: IpNet, change: Change) {
        let is_range = self.declared.pieces.contains(&prefix);
        match (change, self.wanted.get(&prefix)) {
            (Change::Remote, _) => self.wanted.insert(prefix, Want::Routed),
            (Change::Unreachable, None | Some(Want::Routed)) => {
                self.await_node(now, prefix);
                self.wanted.insert(prefix, Want::Lingering(now))
            }
            (Change::Unreachable, Some(Want::Suspended)) => self.wanted.insert(prefix, Want::Guarded(now)),
            (Change::Unreachable, _) => return,
            (Change::Suspended, _) => self.wanted.insert(prefix, Want::Suspended),
            (Change::Gone, _) if is_range => self.wanted.insert(prefix, Want::Suspended),
            (Change::Gone, _) => self.wanted.remove(&prefix),
        };
        // A range that the node has inherited counts as unreachable there, though no node has it.
        if change != Change::Unreachable {
            let bare = &mut self.declared.bare;
            _ = if change == Change::Gone && is_range { bare.insert(prefix) } else { bare.remove(&prefix) };
            self.awaited.remove(&prefix);
        }
        self.touch(prefix);
        let is_new = change == Change::Remote && !self.is_routed(prefix);
        if is_new && self.may_merge() && self.dirty.len() > MANY {
            self.gathering = Some((self.gathering.map_or(now, |(began, _)| began), now));
        }
    }

    /// The range whose routes stand for the prefix's own.
    fn cover(&self, prefix: IpNet) -> Option<IpNet> {
        let range =
            self.declared.guard_of(prefix).filter(|it| *it != prefix && self.covering.contains(it))?;
        (!closest_around(&self.served, prefix).is_some_and(|it| range.contains(&it))).then_some(range)
    }

    /// Whether the prefix is a range that leads into the device even while nothing in it is reachable. Another daemon that
    /// reads a table of its own must not take that for a way there.
    fn draws_all(&self, prefix: IpNet) -> bool {
        self.table == MAIN_TABLE && self.declared.pieces.contains(&prefix)
    }

    /// Starts or ends a range's cover. Its routes stay until the prefixes inside it have theirs.
    fn review_cover(&mut self, range: IpNet) {
        let covers = self.device != 0
            && self.draws_all(range)
            && !self.split.contains(&range)
            && self.wants_whole(range).0;
        let has_changed = if covers { self.covering.insert(range) } else { self.covering.remove(&range) };
        if has_changed {
            self.dirty.extend(Vec::from_iter(self.members(range)));
            self.broken.extend((!covers && self.kinds(range).any(Kind::is_device)).then_some(range));
        }
    }

    /// Keeps the routes in a table of the operator's from other routing daemons, or shows them again. The host's own
    /// forwarding stays as it is.
    pub fn set_unlearned(&mut self, is_unlearned: bool) {
        if self.table != MAIN_TABLE && std::mem::replace(&mut self.is_unlearned, is_unlearned) != is_unlearned
        {
            self.dirty.extend(self.present.iter().map(|it| it.0));
        }
    }

    fn await_node(&mut self, now: Time, prefix: IpNet) {
        self.awaited.insert(prefix, now + AWAIT);
        self.next_release = self.next_release.min(now + AWAIT);
    }

    fn release(&mut self, now: Time) {
        if now >= self.next_release {
            let ended: Vec<_> = self.awaited.extract_if(.., |_, until| now >= *until).collect();
            ended.into_iter().for_each(|(prefix, _)| self.touch(prefix));
            self.next_release = self.awaited.values().copied().min().unwrap_or(Time::NEVER);
        }
    }

    /// Why a prefix that is not routed would be refused now. The control thread decides on those that are.
    fn refusal(&self, prefix: IpNet) -> Option<Refusal> {
        self.wanted.get(&prefix).filter(|&&want| want != Want::Routed)?;
        let attached = || self.attached().iter().any(|it| it.contains(&prefix)).then_some(Refusal::Attached);
        match self.filters.1.check(prefix).err()? {
            _ if self.declared.pieces.contains(&prefix) => attached(),
            // Only the tunnels pass a range by, wherever their ends are.
            Refusal::Endpoint if self.is_in_range(prefix) => None,
            Refusal::Endpoint if self.reached.pass(prefix) => None,
            Refusal::Endpoint if self.reached.lie_in(prefix, |it| self.own_ends.contains(&it)) => {
                Some(Refusal::Attached)
            }
            why => Some(why),
        }
    }

    /// The host is as good as attached to a prefix that holds both ends of one of these tunnels, while `is_own` holds for its end.
    pub fn set_reached(&mut self, reached: TunnelEnds, is_own: impl Fn(IpAddr) -> bool) {
        let mut own_ends = BTreeSet::from_iter(reached.0.iter().map(|it| it.1));
        own_ends.retain(|&it| is_own(it));
        if (&reached, &own_ends) != (&self.reached, &self.own_ends) {
            self.change_refusals(|it| (it.reached, it.own_ends) = (reached, own_ends));
        }
    }

    /// The prefixes that tunnels must pass by, each with the host's ends of those tunnels.
    pub fn passed(&self) -> BTreeMap<IpNet, BTreeSet<IpAddr>> {
        let far_ends = self.reached.0.iter().map(|it| it.0);
        let around = far_ends.flat_map(|it| self.known_outwards(it.into()).map(move |around| (around, it)));
        let around =
            around.filter(|&(it, end)| !is_default(it) && self.has(it) && !self.filters.0.is_attached(end));
        let passed =
            BTreeSet::from_iter(around.map(|it| it.0)).into_iter().filter(|&it| self.reached.pass(it));
        passed.map(|it| (it, self.reached.sources(it).collect())).collect()
    }

    fn change_refusals(&mut self, change: impl FnOnce(&mut Self)) {
        let before: Vec<_> = self.wanted.keys().map(|&prefix| (prefix, self.refusal(prefix))).collect();
        change(self);
        for (prefix, refusal) in before {
            if refusal != self.refusal(prefix) {
                self.touch(prefix);
            }
        }
    }

    /// `endpoints` are the addresses of encrypted peers.
    pub fn set_filter(&mut self, filter: &Filter, endpoints: &BTreeSet<IpAddr>) {
        if (filter, endpoints) != (&self.filters.0, self.endpoints()) {
            let with_peers = Filter { endpoints: endpoints.clone(), ..filter.clone() };
            self.change_refusals(|it| it.filters = (filter.clone(), with_peers));
        }
    }

    pub fn endpoints(&self) -> &BTreeSet<IpAddr> {
        &self.filters.1.endpoints
    }

    pub fn peers_in(&self, prefix: IpNet) -> impl Iterator<Item = IpAddr> {
        self.endpoints().range(prefix.network()..=prefix.broadcast()).copied()
    }

    pub fn add_returning(&mut self, prefix: IpNet) {
        self.dirty.extend(self.returning.insert(prefix).then_some(prefix));
    }

    /// Marks the prefix, and those inside it whose routes depend on it.
    fn touch(&mut self, prefix: IpNet) {
        self.is_split_stale = true;
        if self.refusal(prefix) == Some(Refusal::Endpoint) {
            self.sieved.insert(prefix);
        }
        let inside = self.members(prefix).filter(|inner| self.wanted[inner] != Want::Routed);
        self.dirty.extend(inside.chain([prefix]).collect::<Vec<_>>());
    }

    /// Marks the prefix, and all inside it.
    fn touch_all(&mut self, prefix: IpNet) {
        self.touch(prefix);
        let last = IpNet::from(prefix.broadcast());
        let pieces = self.split.range(prefix..=last).copied();
        self.dirty.extend(Vec::from_iter(self.members(prefix).chain(pieces)));
    }

    /// Those that are `unfit` are the last choice for a source.
    pub fn set_addresses(&mut self, addresses: &[IpNet], unfit: &BTreeSet<IpAddr>) {
        let before = std::mem::replace(&mut self.own, networks_of(addresses).collect());
        self.dirty.extend(before.symmetric_difference(&self.own));
        let mut sources = addresses.to_vec();
        sources.sort_by_key(|address| unfit.contains(&address.addr()));
        if sources == self.sources {
            return;
        }
        let before = std::mem::replace(&mut self.sources, sources);
        let routed = self.present.iter().filter(|it| it.1.is_device()).map(|it| it.0);
        self.outdated.extend(routed.filter(|&it| source(&before, it) != source(&self.sources, it)));
        self.dirty.extend(self.outdated.iter().copied().chain(self.defaults()).collect::<Vec<_>>());
    }

    /// The source of the host's own traffic into the device for the prefix.
    pub fn source(&self, prefix: IpNet) -> Option<IpAddr> {
        source(&self.sources, prefix)
    }

    pub fn served(&self) -> &BTreeSet<IpNet> {
        &self.served
    }

    /// Whether a longer prefix of the overlay's lies inside this one.
    pub fn has_inside(&self, prefix: IpNet) -> bool {
        prefix.prefix_len() < prefix.max_prefix_len() && self.members(prefix).next().is_some()
    }

    pub fn is_guarded(&self, prefix: IpNet) -> bool {
        self.kinds(prefix).any(Kind::is_guard)
    }

    pub fn has(&self, prefix: IpNet) -> bool {
        self.wanted.contains_key(&prefix)
    }

    pub fn set_served(&mut self, served: &BTreeSet<IpNet>) {
        let before = std::mem::replace(&mut self.served, served.clone());
        before.symmetric_difference(served).for_each(|&prefix| self.touch_all(prefix));
    }

    /// The networks behind this node that lie inside another node's prefix or the network of one of its addresses, or in a range.
    pub fn covered_networks(&self) -> Vec<IpNet> {
        let is_covered = |network| {
            outwards(network)
                .skip(1)
                .any(|it| !is_default(it) && self.wanted.contains_key(&it) || self.own.contains(&it))
        };
        self.served
            .iter()
            .copied()
            .filter(|&network| is_covered(network) || self.is_in_range(network))
            .collect()
    }

    /// The host's LANs that a wider prefix would hide in a table of the operator's, which the host looks in for the
    /// destinations `in_use`.
    pub fn hidden_lans(&self, in_use: &BTreeSet<IpNet>) -> impl Iterator<Item = IpNet> {
        self.attached().iter().copied().filter(|&lan| self.would_hide(lan, in_use))
    }

    pub fn would_hide(&self, lan: IpNet, in_use: &BTreeSet<IpNet>) -> bool {
        self.table != MAIN_TABLE
            && lan.prefix_len() < lan.max_prefix_len()
            && in_use.iter().any(|it| it.contains(&lan))
            && outwards(lan).skip(1).any(|it| !is_default(it) && self.has(it) || self.own.contains(&it))
    }

    /// The unreachable prefixes inside those networks that the host's own routes get, or are about to.
    pub fn left_to_networks(&self) -> BTreeSet<IpNet> {
        let inside = self.served.iter().flat_map(|&network| self.members(network));
        let is_left = |prefix: &IpNet| {
            self.wanted[prefix] != Want::Routed
                && !self.returning.contains(prefix)
                && !self.declared.bare.contains(prefix)
                && self.refusal(*prefix).is_none()
        };
        inside.filter(is_left).collect()
    }

    /// Takes networks behind this node, each with the length of the host's own route to it.
    pub fn keep_clear_of(&mut self, networks: impl Iterator<Item = (IpNet, u8)>) {
        let around = |(network, way)| {
            outwards(network).skip(1).take_while(move |&it| it.prefix_len() > way && !is_default(it))
        };
        self.around_served = networks.flat_map(around).collect();
        self.review_split();
    }

    fn review_split(&mut self) {
        self.is_split_stale = false;
        let split = &self.around_served | &self.around_hosts_ways();
        let before = std::mem::replace(&mut self.split, split);
        for prefix in &before ^ &self.split {
            self.dirty.extend(halves(prefix).chain([prefix]));
            if self.split.contains(&prefix) && self.is_guarded(prefix) {
                self.broken.insert(prefix);
            }
        }
    }

    /// Ages the prefixes that are unreachable, and drops those that the configuration no longer accepts.
    pub fn sweep(&mut self, now: Time) {
        if self.backlog() == 0 {
            let mut sieved = std::mem::take(&mut self.sieved);
            sieved.retain(|&prefix| self.refusal(prefix) == Some(Refusal::Endpoint));
            self.sieved = sieved;
        }
        self.returning.retain(|prefix| self.wanted.contains_key(prefix));
        self.release(now);
        let aged = |(&prefix, &want): (&IpNet, &Want)| match (want, self.refusal(prefix)) {
            (_, Some(Refusal::Unroutable | Refusal::NotAccepted | Refusal::Protected)) => {
                Some((prefix, None))
            }
            (Want::Lingering(since), _) if now - since >= LINGER => {
                Some((prefix, Some(Want::Guarded(since))))
            }
            _ => None,
        };
        for (prefix, want) in self.wanted.iter().filter_map(aged).collect::<Vec<_>>() {
            match want {
                Some(want) => self.wanted.insert(prefix, want),
                None => self.wanted.remove(&prefix),
            };
            self.touch(prefix);
        }
    }

    /// The prefixes that belong under the seal. Left out are the default routes, and what the host's own default route
    /// is meant to take: a prefix in which it reaches a peer, and one that is left to a network in `via_default`.
    pub fn standings(&self, via_default: &BTreeSet<IpNet>) -> impl Iterator<Item = (IpNet, Standing)> {
        let standings =
            self.guards().filter(|&it| !is_default(it) && self.cover(it).is_none()).filter_map(|prefix| {
                let is_behind_default = via_default.iter().any(|it| it.contains(&prefix));
                match self.refusal(prefix) {
                    Some(Refusal::Attached) if self.filters.1.check(prefix) == Err(Refusal::Endpoint) => None,
                    Some(Refusal::Endpoint) => Some((prefix, Standing::AroundPeer)),
                    _ if is_behind_default && !self.wants_whole(prefix).0 => None,
                    _ => Some((prefix, Standing::Sealed)),
                }
            });
        standings.flat_map(|(prefix, standing)| self.sealed_parts(prefix).map(move |part| (part, standing)))
    }

    /// The networks on the host's other interfaces.
    pub fn attached(&self) -> &[IpNet] {
        &self.filters.0.attached
    }

    /// The overlay's prefixes, in order.
    pub fn guards(&self) -> impl Iterator<Item = IpNet> {
        self.wanted.keys().copied()
    }

    /// The prefixes whose routes the tunnels' datagrams must pass by: default routes, and those that a peer may be in.
    pub fn defaults(&self) -> Vec<IpNet> {
        let all = EVERYTHING.into_iter().flat_map(|whole| {
            (0..=longest_default(whole.addr().is_ipv4())).flat_map(move |it| whole.subnets(it)).flatten()
        });
        all.filter(|prefix| self.wanted.contains_key(prefix)).chain(self.sieved.iter().copied()).collect()
    }

    /// The prefixes that are refused because a peer is in them.
    pub fn sieves(&self) -> impl Iterator<Item = IpNet> {
        self.sieved.iter().copied().filter(|&prefix| self.refusal(prefix) == Some(Refusal::Endpoint))
    }

    /// Whether the prefix leads to an exit that the host has no address for. Its traffic would take an address from
    /// outside the overlay, and with that the host's own default route.
    fn lacks_source(&self, prefix: IpNet) -> bool {
        is_default(prefix) && self.table == MAIN_TABLE && source(&self.sources, prefix).is_none()
    }

    fn table_of(&self, (prefix, kind): (IpNet, Kind)) -> u32 {
        if kind == Kind::Sieve { tables::EXIT } else { tables::table_for(prefix, self.table) }
    }

    fn request(&self, table: u32, route: (IpNet, Kind), add: bool) -> Message {
        message::request(table, route, add, self.device, self.source(route.0))
    }

    /// Whether the prefix is the overlay's and leads into the device, or is about to.
    pub fn wants_routed(&self, prefix: IpNet) -> bool {
        self.has(prefix) && self.wants_whole(prefix).1
    }

    /// The routes that the kernel has for exactly this prefix.
    fn kinds(&self, prefix: IpNet) -> impl Iterator<Item = Kind> {
        self.present.range((prefix, Kind::Sieve)..=(prefix, Kind::Device(u8::MAX))).map(|it| it.1)
    }

    /// Whether the kernel leads the prefix into the device.
    fn is_routed(&self, prefix: IpNet) -> bool {
        let by_block = || self.wanted.contains_key(&prefix) && !self.is_guarded(prefix);
        self.kinds(prefix).any(Kind::is_device)
            || self.split.contains(&prefix) && self.wants_whole(prefix).1
            || self
                .cover(prefix)
                .is_some_and(|it| self.kinds(it).any(Kind::is_device) && self.wants_routed(prefix))
            || block_around(prefix).is_some_and(|block| self.kinds(block).any(Kind::is_device) && by_block())
    }

    /// The prefix whose routes must change for `prefix` to be as wanted: itself, or its block.
    fn carrier(&mut self, prefix: IpNet) -> IpNet {
        let Some(block) = block_around(prefix) else { return prefix };
        let is_bare = self.kinds(prefix).all(|kind| kind == Kind::Sieve);
        let is_new = self.wants(prefix).1 && is_bare;
        if !(self.blocks.contains(&block) || is_new && self.may_merge()) {
            return prefix;
        }
        if self.is_whole(block) {
            // A guard that an earlier run left for the block would otherwise outlast a member that is forgotten.
            if matches!(self.wanted.get(&block), Some(Want::Guarded(_) | Want::Lingering(_)))
                && !self.declared.pieces.contains(&block)
            {
                self.wanted.remove(&block);
                self.touch(block);
            }
            self.blocks.insert(block);
            return if is_new && self.wants(prefix).1 { block } else { prefix };
        }
        if self.blocks.remove(&block) {
            self.broken.insert(block);
            self.dirty.extend(self.members(block).collect::<Vec<_>>());
        }
        prefix
    }

    /// In a table of the operator's, holes beside an ordinary guard do the same.
    fn is_sieved(&self, prefix: IpNet) -> bool {
        self.refusal(prefix) == Some(Refusal::Endpoint) && !self.awaited.contains_key(&prefix)
    }

    /// Whether the prefix should have a guard, and a route into the device.
    fn wants(&self, prefix: IpNet) -> (bool, bool) {
        if self.blocks.contains(&prefix) {
            return (true, true);
        }
        if self.broken.contains(&prefix) {
            return (self.is_guarded(prefix), self.kinds(prefix).any(Kind::is_device));
        }
        if self.split.contains(&prefix) || self.cover(prefix).is_some() {
            return (false, false);
        }
        let whole = self.whole_of(prefix);
        let (guarded, routed) = self.wants_whole(whole);
        (guarded, routed || guarded && self.draws_all(whole) && self.device != 0)
    }

    /// The closest prefix that this one is a piece of, or else itself.
    fn whole_of(&self, prefix: IpNet) -> IpNet {
        let wholes = outwards(prefix).skip(1).take_while(|it| self.split.contains(it));
        let candidates = [prefix].into_iter().chain(wholes).take_while(|it| !self.served.contains(it));
        let asks = |it: &IpNet| self.has(*it) && !self.is_left_by(*it, prefix) || self.blocks.contains(it);
        let theirs = candidates.clone().find(asks);
        let own = candidates.clone().find(|it| self.own.contains(it));
        theirs.filter(|&it| own.is_none() || it == prefix || self.wants_whole(it).0).or(own).unwrap_or(prefix)
    }

    /// The networks of the device's addresses that are in pieces. The kernel's own route to each must go.
    pub fn split_networks(&self) -> BTreeSet<IpNet> {
        &self.own & &self.split
    }

    /// The networks of the device's addresses, or their pieces.
    pub fn own_pieces(&self) -> Vec<IpNet> {
        let (mut pieces, mut rest) = (Vec::new(), Vec::from_iter(self.own.iter().copied()));
        while let Some(prefix) = rest.pop() {
            match self.split.contains(&prefix) {
                true => rest.extend(halves(prefix).filter(|it| !self.served.contains(it))),
                false => pieces.push(prefix),
            }
        }
        pieces
    }

    /// The same, if nothing were split or covered.
    fn wants_whole(&self, prefix: IpNet) -> (bool, bool) {
        match self.wanted.get(&prefix) {
            None => (self.own.contains(&prefix), false),
            Some(_) if self.is_left_by(prefix, prefix) => (self.own.contains(&prefix), false),
            Some(_) if self.lacks_source(prefix) => (true, false),
            Some(Want::Routed) => (true, true),
            Some(_) if self.is_sieved(prefix) => (self.table != MAIN_TABLE, false),
            Some(_) if self.refusal(prefix).is_some_and(|why| why != Refusal::Endpoint) => {
                (self.own.contains(&prefix), false)
            }
            Some(_) if self.awaited.contains_key(&prefix) => (true, true),
            // A guard must not keep traffic from whoever serves a prefix around it or is awaited to, but must be there when that goes.
            // An exit node stands in only for another, as it would send that traffic to the Internet.
            Some(want) => self
                .known_outwards(prefix)
                .find_map(|around| match self.wanted.get(&around) {
                    _ if self.served.contains(&around) && !self.is_range_inside(prefix, around) => {
                        Some(match self.returning.contains(&prefix) {
                            true => (true, matches!(want, Want::Lingering(_))),
                            false => (self.own.contains(&prefix), false),
                        })
                    }
                    Some(&want) if is_default(around) == is_default(prefix) => {
                        (want == Want::Routed || self.awaited.contains_key(&around)).then_some((true, true))
                    }
                    _ => None,
                })
                .unwrap_or((true, matches!(want, Want::Lingering(_)))),
        }
    }

    /// Whether a route into the device for this part of the prefix is to be [`Kind::Borrowed`]. Other routing daemons are
    /// shown only what a node serves. What they have been shown stays while its node is awaited, so that a short repair
    /// does not reach them.
    fn is_lost(&self, whole: IpNet, part: IpNet) -> bool {
        let is_shown = || self.kinds(part).any(|it| matches!(it, Kind::Device(_)));
        match self.wanted.get(&whole) {
            None | Some(Want::Routed) => false,
            Some(Want::Lingering(_)) if self.table == MAIN_TABLE || self.is_unlearned => false,
            Some(Want::Lingering(_)) => {
                !(self.awaited.get(&whole).is_some_and(|&until| until > self.doubted_until) && is_shown())
            }
            Some(Want::Guarded(_) | Want::Suspended) => {
                !self.blocks.contains(&whole) && !self.draws_all(whole)
            }
        }
    }

    /// As [`outwards`], but it skips most prefixes that are not wanted or served. An IPv6 address has 128 around it, and
    /// a daemon that starts looks around every prefix that it has saved. A prefix sorts before all that lie inside it.
    fn known_outwards(&self, prefix: IpNet) -> impl Iterator<Item = IpNet> {
        std::iter::successors(Some(prefix), |&inner| {
            let wanted = self.wanted.range(..inner).next_back().map(|it| it.0);
            let previous = wanted.max(self.served.range(..inner).next_back())?;
            outwards(inner).find(|around| around <= previous)
        })
    }

    /// The next batch: the prefixes that it settles, and the routes to add or remove for them, in order.
    fn plan(&mut self) -> (Vec<IpNet>, Vec<Step>) {
        if self.is_split_stale {
            self.review_split();
        }
        if self.dirty.is_empty() {
            self.dirty.append(&mut self.broken);
        }
        let (mut prefixes, mut changes) = (Vec::new(), Vec::new());
        while changes.len() + 4 <= MAX_REQUESTS
            && let Some(prefix) = self.dirty.pop_first()
        {
            if self.split.contains(&prefix) {
                self.dirty.extend(halves(prefix));
            }
            self.review_cover(prefix);
            let carrier = self.carrier(prefix);
            let (guarded, routed) = self.wants(carrier);
            // What takes a prefix's place may lie inside it, and so come later. So may what a new guard would hide from
            // a range's route.
            let is_leaving = || {
                !guarded
                    && !self.split.contains(&carrier)
                    && self.is_guarded(carrier)
                    && self.cover(carrier).is_none()
            };
            let would_hide = || {
                let mut around = self.known_outwards(carrier).skip(1);
                guarded
                    && !routed
                    && !self.is_guarded(carrier)
                    && around.any(|it| self.covering.contains(&it) || self.broken.contains(&it))
            };
            if self.dirty.first().is_some_and(|next| carrier.contains(next)) && (is_leaving() || would_hide())
            {
                self.broken.insert(carrier);
                continue;
            }
            let whole = self.whole_of(carrier);
            let depth = carrier.prefix_len() - whole.prefix_len();
            let is_lost = self.is_lost(whole, carrier);
            // Routes are added before others go. A guard that came first would hide the block's route for a moment.
            let wanted = [
                routed.then_some(match (self.is_unlearned, is_lost) {
                    (true, _) => Kind::Unlearned(depth),
                    (false, true) => Kind::Borrowed(depth),
                    (false, false) => Kind::Device(depth),
                }),
                guarded.then_some(Kind::Guard(depth)),
                (!guarded && self.is_sieved(carrier)).then_some(Kind::Sieve),
            ];
            let is_outdated = self.outdated.remove(&carrier);
            for kind in wanted.into_iter().flatten() {
                if self.present.insert((carrier, kind)) || is_outdated && kind.is_device() {
                    changes.push(((carrier, kind), true));
                }
            }
            let mut unwanted: Vec<_> =
                self.kinds(carrier).filter(|&it| !wanted.contains(&Some(it))).collect();
            // A guard goes last, unless it would hide a range's route meanwhile.
            if self.cover(carrier).is_none() {
                unwanted.reverse();
            }
            for kind in unwanted {
                self.present.remove(&(carrier, kind));
                changes.push(((carrier, kind), false));
            }
            prefixes.push(prefix);
        }
        if self.dirty.is_empty() {
            self.gathering = None;
        }
        (prefixes, changes)
    }

    /// Makes one batch of changes, if any are due. Returns whether each prefix that it looked at now leads into
    /// the device.
    pub fn install(&mut self, now: Time, netlink: &mut Netlink) -> io::Result<Vec<(IpNet, bool)>> {
        self.release(now);
        if now < self.due() {
            return Ok(Vec::new());
        }
        let (prefixes, changes) = self.plan();
        let failures = netlink
            .change(changes.iter().map(|&(route, add)| self.request(self.table_of(route), route, add)))?;
        // A host without IPv6 has no use for such routes, and lacks nothing.
        let mut needless = Vec::new();
        for (position, error) in failures {
            let (route, add) = changes[position];
            self.present.remove(&route);
            let is_off =
                matches!(error.raw_os_error(), Some(libc::EACCES | libc::EAFNOSUPPORT | libc::EOPNOTSUPP));
            if is_off && route.0.addr().is_ipv6() {
                needless.push(route.0);
            } else if add && self.complaints.get_or_insert(RateLimit::new(3, Span::secs(60))).allow(now) {
                tracing::warn!("cannot install a kernel route to {}: {error}", route.0);
            }
        }
        // A route that other routing daemons do not learn is not yet that of a reachable prefix.
        let is_hidden =
            |prefix| self.table != MAIN_TABLE && self.kinds(prefix).any(|it| matches!(it, Kind::Borrowed(_)));
        let is_settled = |prefix| {
            self.is_routed(prefix) && !is_hidden(prefix)
                || self.lacks_source(prefix)
                || needless.iter().any(|it: &IpNet| it.contains(&prefix))
        };
        Ok(prefixes.into_iter().map(|prefix| (prefix, is_settled(prefix))).collect())
    }
}

/// The address whose network has the prefix, or else the first of its IP version.
fn source(addresses: &[IpNet], prefix: IpNet) -> Option<IpAddr> {
    let alike = addresses.iter().filter(|address| family(**address) == family(prefix));
    alike.min_by_key(|address| !address.contains(&prefix)).map(IpNet::addr)
}

/// The networks of those addresses that have a length.
fn networks_of(addresses: &[IpNet]) -> impl Iterator<Item = IpNet> {
    addresses.iter().filter(|it| it.prefix_len() < it.max_prefix_len()).map(IpNet::trunc)
}

fn block_around(prefix: IpNet) -> Option<IpNet> {
    let length = prefix.max_prefix_len() - BLOCK_BITS;
    (prefix.prefix_len() > length).then(|| IpNet::new_assert(prefix.addr(), length).trunc())
}
