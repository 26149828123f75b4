//! All nodes' prefixes: which are accepted, who serves each, and which stay guarded when their node is gone.

mod anycast;
mod conflicts;
mod endpoints;
mod exits;
mod floating;
mod forget;
mod known;
mod listed;
mod removed;
mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control;
use neap_config::Config;
use neap_core::{Metric, NodeId, Record, Span, Time};
use neap_packet::{AWAIT, Change, Directory, Filter, Recollection, Refusal, Stranded, is_default};

use self::anycast::Anycast;
use self::conflicts::Conflicts;
use self::endpoints::Endpoints;
use self::exits::Exits;
use self::known::KnownNodes;
use self::sources::SourceWarnings;
use crate::context::Context;
use crate::host::HostView;
use crate::log::node_name;
use crate::peers::{Overlay, Peers};
use crate::restart::Restarts;
use crate::saved::{KnownNode, Saved};

/// Publishing the prefixes copies them all, so a stream of changes is gathered for this long.
const REFRESH_EVERY: Span = Span::millis(20);
/// News that repairs nothing waits longer by this much for each node, or learning a network would take quadratic time.
const REFRESH_PER_NODE: Span = Span(25);
/// How often the nearest of a prefix's announcers is looked for.
const REVIEW_EVERY: Span = Span::secs(1);
/// A node keeps its prefixes for this long without a route, if protected flows have a second path to it, or flows
/// are on a detour round a dark path.
const BRIDGED_FOR: Span = Span::secs(3);
/// After a restart, records are taken in for so many prefixes at a time, which is some 10 ms of work.
const PREFIXES_AT_ONCE: usize = 8192;
/// The first routes need several turns, so the slices begin this small and then double.
const FIRST_SLICE: usize = 512;

pub struct Prefixes {
    me: NodeId,
    /// See [`Self::offered`].
    offered: Record,
    /// See [`neap_host::Faults::floating`].
    floating: BTreeMap<IpNet, bool>,
    /// The nodes that have one of this node's floating addresses, and are restarting.
    restarting_holders: BTreeSet<NodeId>,
    directory: Directory,
    filter: Filter,
    /// Unreachable nodes whose records an operator has set aside, or that are revoked.
    forgotten: BTreeSet<NodeId>,
    /// See [`Saved::unguarded`].
    unguarded: BTreeSet<(u16, IpNet)>,
    /// The policy or the filter has changed since the directory was told what the policy lists.
    must_list: bool,
    /// The nodes that may still be reached by a path that needs no route, and when each is given up.
    bridged: BTreeMap<NodeId, Time>,
    known: KnownNodes,
    /// The nodes whose first record of this run has yet to be read, each after its number of prefixes.
    unread: BTreeSet<(usize, NodeId)>,
    /// How many of their prefixes are taken in at a time.
    slice: usize,
    anycast: Anycast,
    conflicts: Conflicts,
    endpoints: Endpoints,
    exits: Exits,
    source_warnings: SourceWarnings,
    refreshed: Time,
    /// The nodes with prefixes that have been lost or found since the last refresh.
    lost_or_found: BTreeSet<NodeId>,
    next_review: Time,
}

/// What [`Prefixes::refresh`] has changed.
#[derive(Default)]
pub struct Refresh {
    /// For the host's routes.
    pub changes: Vec<(IpNet, Change)>,
    /// The forwarding plane needs a new copy of the table.
    pub has_new_table: bool,
}

/// Whether the record's node has an `announce_table`.
pub fn has_table(record: &Record) -> bool {
    record.roles.is_some_and(|roles| roles.has_table)
}

impl Prefixes {
    /// `record` is this node's own.
    pub fn new(now: Time, config: &Config, record: &Record, saved: Saved) -> Self {
        let last_endpoints: Vec<_> = saved.endpoints(&config.peers).collect();
        let mut directory = Directory::new(config.id);
        directory.set_record(config.id, Some(record), |_| true);
        directory.set_filter(&config.filter);
        directory.set_space(&config.addresses, &config.sealed_ranges());
        Self {
            me: config.id,
            offered: record.clone(),
            floating: BTreeMap::new(),
            restarting_holders: BTreeSet::new(),
            directory,
            filter: Filter {
                endpoints: last_endpoints.iter().map(|it| it.1).collect(),
                ..config.filter.clone()
            },
            forgotten: BTreeSet::new(),
            unguarded: saved.unguarded,
            must_list: true,
            bridged: BTreeMap::new(),
            known: KnownNodes::new(saved.nodes),
            unread: BTreeSet::new(),
            slice: FIRST_SLICE,
            anycast: Anycast::new(saved.chosen, saved.standbys, saved.anycast),
            conflicts: Conflicts::default(),
            endpoints: Endpoints::new(saved.reached, last_endpoints),
            exits: Exits::default(),
            source_warnings: SourceWarnings::default(),
            refreshed: Time(0),
            lost_or_found: BTreeSet::new(),
            next_review: now,
        }
    }

    /// Takes up the last run's guards, choices and connections. [`crate::Start`] describes `inherited` and `connections`.
    pub fn resume(
        &mut self,
        cx: &mut Context,
        now: Time,
        is_restart: bool,
        inherited: BTreeMap<IpNet, bool>,
        connections: Option<&[u8]>,
    ) {
        self.directory.reserve(inherited.len());
        // Each node's record is read right after its prefixes are inherited, while those are in the processor's cache.
        let restored = self.known.resume(cx, now, &mut self.directory);
        for &node in &restored {
            let known = &self.known.all()[&node];
            for prefix in
                known.prefixes.iter().map(IpNet::trunc).filter(|&it| cx.config.filter.check(it).is_ok())
            {
                self.directory.inherit(now, prefix, !known.unreachable);
            }
            self.known
                .reachable_addresses(node)
                .for_each(|address| self.directory.resume_address(address, node));
            self.read_record(cx, now, node);
        }
        for (prefix, was_reachable) in inherited {
            if !self.directory.has_inherited(prefix) && cx.config.filter.check(prefix).is_ok() {
                self.directory.inherit(now, prefix, was_reachable);
            }
        }
        let are_many = self.directory.backlog() > PREFIXES_AT_ONCE;
        if is_restart {
            self.anycast.resume_choices(&mut self.directory);
        }
        if let Some(mirror) = connections {
            self.anycast.resume_standbys(cx, now, &mut self.directory, mirror);
            self.anycast.complete_connections(mirror, |address| self.known.reachable_owner(address));
        }
        self.anycast.resume_connections(cx, now, &mut self.directory, is_restart);
        // The first refresh and the chores would look at every prefix, while packets are waiting.
        if are_many {
            self.directory.hold_awaited();
            self.next_review = now + REVIEW_EVERY;
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    pub fn forgotten(&self) -> &BTreeSet<NodeId> {
        &self.forgotten
    }

    /// Every node that has guards here, however long it has been lost.
    pub fn known_nodes(&self) -> &BTreeMap<NodeId, KnownNode> {
        self.known.all()
    }

    /// The present conflicts, and how many there have been since the start.
    pub fn conflicts(&self, cx: &Context) -> (control::Conflicts, u64) {
        (self.conflicts.summary(cx), self.conflicts.total)
    }

    /// The name of a node that has withdrawn a prefix around the address, and that prefix.
    pub fn former_owner(&self, address: IpAddr) -> Option<(&str, IpNet)> {
        let guards = self.directory.guarded_nodes().filter_map(|node| self.directory.guards(node));
        let withdrawn = guards.flat_map(|it| it.withdrawn.iter().map(|&prefix| (it.name.as_str(), prefix)));
        withdrawn.filter(|it| it.1.contains(&address)).max_by_key(|it| it.1.prefix_len())
    }

    /// Whether the host has lifted this guard, as the prefix holds both ends of a tunnel.
    pub fn is_left_to_host(&self, guard: IpNet) -> bool {
        self.filter.check(guard) == Err(Refusal::Endpoint) && self.endpoints.is_hosts_own(guard, &self.filter)
    }

    pub fn is_revoked(&self, node: NodeId) -> bool {
        self.filter.origins.as_ref().is_some_and(|it| it.revoked.contains(&node))
    }

    /// Why this node refuses the prefix from that one, if it does.
    pub fn refusal(&self, node: NodeId, prefix: IpNet) -> Option<Refusal> {
        let is_needed = || self.endpoints.is_needed_outside(prefix, &self.filter, &self.directory);
        match self.filter.check_from(node, prefix).err()? {
            Refusal::Endpoint if !is_needed() => self.filter.check_origin(node, prefix).err(),
            why => Some(why),
        }
    }

    /// The name of a revoked node that has a guard for the address.
    pub fn revoked_owner(&self, address: IpAddr) -> Option<&str> {
        let mut guards =
            self.filter.origins.as_ref()?.revoked.iter().filter_map(|&node| self.directory.guards(node));
        Some(&guards.find(|it| it.all().any(|prefix| prefix.contains(&address)))?.name)
    }

    pub fn reconfigure(&mut self, config: &Config) {
        self.must_list = true;
        self.directory.set_space(&config.addresses, &config.sealed_ranges());
        self.endpoints.invalidate();
    }

    /// Takes the host's filter, which does not know the encrypted peers' addresses.
    pub fn set_host_filter(&mut self, cx: &mut Context, now: Time, filter: Filter) {
        self.set_filter(cx, now, Filter { endpoints: self.filter.endpoints.clone(), ..filter });
    }

    /// Follows the encrypted peers' addresses, and the host's own ways inside the ranges.
    pub fn follow_tunnels(&mut self, cx: &mut Context, now: Time, peers: &Peers, host: &HostView) {
        self.directory.set_declared(host.declared.clone());
        self.set_floating(cx, now, &host.faults.floating);
        for node in
            self.endpoints.review(cx, now, peers, &self.filter, &self.directory, &host.faults.suspended)
        {
            self.read_record(cx, now, node);
        }
        let endpoints = self.endpoints.of_configured(peers);
        if endpoints != self.filter.endpoints {
            self.set_filter(cx, now, Filter { endpoints, ..self.filter.clone() });
        }
    }

    fn set_filter(&mut self, cx: &mut Context, now: Time, filter: Filter) {
        if filter != self.filter {
            self.must_list = true;
            self.directory.set_filter(&filter);
            let old = std::mem::replace(&mut self.filter, filter);
            let mut nodes: Vec<_> = self.directory.guarded_nodes().collect();
            // A new policy mostly concerns a few nodes, and reading thousands of records again would make a long turn.
            if let Some((before, after)) = old.origins.clone().zip(self.filter.origins.as_ref()) {
                if (Filter { origins: Some(after.clone()), ..old }) == self.filter {
                    nodes.retain(|&node| !before.agree_on(after, node));
                }
                nodes.extend(before.revoked.difference(&after.revoked));
            }
            nodes.into_iter().for_each(|node| self.read_record(cx, now, node));
        }
    }

    /// The node's route has come or gone.
    pub fn reach_changed(&mut self, cx: &mut Context, now: Time, node: NodeId) {
        if self.forgotten.remove(&node) || self.is_revoked(node) {
            self.read_record(cx, now, node);
        }
        if self.endpoints.is_contested(node) {
            self.next_review = self.next_review.min(now);
        }
        let table = cx.router.table();
        let second = table.detours(node).and_then(|it| it.copies()?.apart());
        let has_own_path = second.is_some() || !cx.router.dark_paths(node).is_empty();
        if has_own_path && table.next_hop(node).is_none() {
            self.bridged.insert(node, now + BRIDGED_FOR);
        }
        self.known.invalidate_reach();
        self.directory.touch(node);
        self.lost_or_found.extend((!self.directory.prefixes(node).is_empty()).then_some(node));
    }

    /// Whether the forwarding plane has yet to learn that the node's route has come or gone.
    pub fn awaits_refresh(&self, node: NodeId) -> bool {
        self.lost_or_found.contains(&node) && self.directory.is_dirty()
    }

    /// The node has not come back from a stop, so its prefixes are no longer kept for it.
    pub fn give_up(&mut self, node: NodeId) {
        self.directory.touch(node);
    }

    /// The node's record has come, changed or gone. A restart brings all records at once, and the packets for the first
    /// need not wait for the last. Until its turn, a node is awaited just as if its record were still on its way.
    pub fn record_changed(&mut self, cx: &mut Context, now: Time, node: NodeId) {
        if self.directory.is_unheard(node) && self.directory.backlog() >= self.slice {
            self.unread.insert((self.directory.prefixes(node).len(), node));
        } else {
            self.read_record(cx, now, node);
        }
    }

    /// Gives the directory those of the node's prefixes that pass the filter: its record's, or else the last run's.
    pub fn read_record(&mut self, cx: &mut Context, now: Time, node: NodeId) {
        self.follow_holder(cx, node);
        // A revoked node may still be heard through nodes that hold no policy. Its word must add no guard.
        let is_revoked = self.is_revoked(node);
        self.forgotten.extend((is_revoked && !cx.routed.contains(&node)).then_some(node));
        let is_trusted = cx.trusted_record(node).is_some();
        let record =
            cx.router.record(node).filter(|_| is_trusted && !self.forgotten.contains(&node) && !is_revoked);
        if record.is_some() {
            self.known.end_claims(node);
        }
        let held = self.directory.guards(node).into_iter().flat_map(|it| it.all());
        let contested = record.into_iter().flat_map(|it| &it.prefixes).map(IpNet::trunc).chain(held);
        let contested: BTreeMap<_, _> = contested
            .filter(|&prefix| self.filter.check(prefix) == Err(Refusal::Endpoint))
            .map(|prefix| (prefix, self.endpoints.is_needed_outside(prefix, &self.filter, &self.directory)))
            .collect();
        self.endpoints.set_contested(node, !contested.is_empty());
        // The tunnel that has just brought this record may end in such a prefix.
        if !contested.is_empty() && record.is_some() {
            self.next_review = self.next_review.min(now);
        }
        let check = |prefix| match contested.get(&prefix) {
            Some(false) => self.filter.check_origin(node, prefix),
            _ => self.filter.check_from(node, prefix),
        };
        let announced: BTreeSet<_> = record.iter().flat_map(|it| &it.prefixes).map(IpNet::trunc).collect();
        let mut forbidden = BTreeSet::new();
        let check = |prefix| {
            check(prefix).inspect_err(|&why| match why {
                _ if !announced.contains(&prefix) => {}
                Refusal::Origin => _ = forbidden.insert(prefix),
                _ => {
                    let name = node_name(&cx.router, node);
                    cx.log.refusal(now, format_args!("refusing {prefix} from {name}: {why}"));
                }
            })
        };
        match self.known.recalled(node) {
            Some(KnownNode { prefixes, addresses, suspended, unreachable, .. }) => {
                let known = Recollection { prefixes, addresses, suspended, was_reachable: !unreachable };
                self.directory.recall(node, known, check);
            }
            None => self.directory.set_checked_record(node, record, check),
        }
        self.conflicts.note_record(node, forbidden);
        self.known.copy_guards(cx, &mut self.directory, node);
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        self.next_refresh(cx).min(self.next_review).min(self.exits.deadline())
    }

    fn next_refresh(&self, cx: &Context) -> Time {
        let nodes = if self.lost_or_found.is_empty() { cx.routed.len() as u64 } else { 0 };
        match self.directory.is_dirty() {
            _ if !self.unread.is_empty() => self.refreshed,
            true => self.refreshed + REFRESH_EVERY + REFRESH_PER_NODE * nodes,
            false => Time::NEVER,
        }
    }

    /// Lets the next refresh come at once.
    pub fn hurry(&mut self) {
        self.refreshed = Time(0);
    }

    /// Decides anew who serves the prefixes that have had news, if that is due. A node that `gives_no_key` gets no packet, so it
    /// counts as one whose path is dark.
    pub fn refresh(
        &mut self,
        cx: &mut Context,
        now: Time,
        restarts: &Restarts,
        gives_no_key: impl Fn(NodeId) -> bool,
    ) -> Refresh {
        let mut refresh = Refresh::default();
        if self.must_list {
            self.guard_by_policy(cx, now);
        }
        self.exits.tend(cx, now, &mut self.directory);
        self.bridged
            .extract_if(.., |_, until| now >= *until)
            .for_each(|(node, _)| self.directory.touch(node));
        if now >= self.next_refresh(cx) {
            self.refreshed = now;
            self.lost_or_found.clear();
            let most = self.directory.backlog() + self.slice;
            if !self.unread.is_empty() {
                self.slice = PREFIXES_AT_ONCE.min(2 * self.slice);
            }
            while self.directory.backlog() < most
                && let Some((_, node)) = self.unread.pop_first()
            {
                self.read_record(cx, now, node);
            }
            self.review_floating(cx, now, restarts);
            // Nearness takes searches of the whole map, and a failure brings a refresh every few milliseconds.
            let metric: Box<dyn Fn(NodeId) -> Metric> = match self.directory.has_choice_due() {
                true => Box::new(cx.router.nearness(now)),
                false => Box::new(|node| cx.router.metric(node)),
            };
            let nearness = |node| match restarts.nearness(node, metric(node)) {
                Metric::INFINITE if self.bridged.contains_key(&node) => neap_packet::RESTARTING,
                nearness if nearness < neap_packet::RESTARTING && gives_no_key(node) => {
                    nearness + neap_core::DARK
                }
                nearness => nearness,
            };
            let report = |prefix, change| refresh.changes.push((prefix, change));
            refresh.has_new_table = self.directory.refresh(now, nearness, report);
            drop(metric);
            // The kernel's guards and the keeper's connections outlast a kill, and only the file can then say whose they are.
            if self.known.schedule_new_prefixes() {
                self.anycast.save_if_moved(cx, &self.directory);
            }
        }
        self.known.save_if_due(cx, now);
        refresh
    }

    /// Does the chores of each second, if they are due.
    pub fn review(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        host: &HostView,
        restarts: &Restarts,
        is_stopping: bool,
    ) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        self.directory.set_stranded(Stranded {
            kinds: cx.router.stranded_kinds(now).collect(),
            flows: cx.router.stranded_flows(now).collect(),
        });
        self.directory.touch_shared();
        self.directory.end_lingering(now);
        self.remember(cx, now, restarts, is_stopping);
        self.known.note_shared(cx, &self.directory);
        self.endpoints.expect_callers(cx, now, peers, &self.directory);
        self.follow_tunnels(cx, now, peers, host);
        self.conflicts.review(cx, now, &self.directory);
        self.source_warnings.review(cx, now, self.directory.table());
        self.anycast.save_if_moved(cx, &self.directory);
    }

    /// Notes which nodes are reachable and which are in use, and ends the claims that have lasted long enough.
    fn remember(&mut self, cx: &mut Context, now: Time, restarts: &Restarts, is_stopping: bool) {
        for node in self.known.expire_claims(now) {
            self.read_record(cx, now, node);
        }
        // A daemon that is starting or stopping lacks routes for reasons of its own.
        let is_steady = !is_stopping && now - cx.started >= AWAIT;
        if is_steady {
            self.known.note_reach(cx, &self.directory, restarts);
            self.drop_those_that_left(cx, now);
        }
        if self.anycast.remember_choices(cx, &self.directory, is_steady) {
            cx.out.save();
        }
    }

    /// The daemon begins to stop. The next one must know how long the nodes have gone unheard.
    pub fn remember_stop(&mut self, cx: &mut Context, now: Time, restarts: &Restarts) {
        self.remember(cx, now, restarts, false);
        self.known.note_last_reached(cx);
    }

    pub fn remember_last_choices(&mut self, cx: &mut Context) {
        self.anycast.remember_choices(cx, &self.directory, false);
    }

    /// `is_last` says that the daemon is about to exit.
    pub fn remember_connections(&mut self, cx: &mut Context, is_last: bool) {
        self.anycast.remember_connections(cx, &self.directory, is_last);
    }
}

impl Overlay for Prefixes {
    /// A tunnel's datagrams pass an exit node's route by, and the ranges.
    fn would_nest(&self, address: IpAddr) -> bool {
        let server = self.directory.table().lookup(address).filter(|&node| node != self.me);
        let mut prefixes = server.into_iter().flat_map(|node| self.directory.prefixes(node));
        prefixes.any(|&it| it.contains(&address) && !is_default(it))
            && !self.filter.is_attached(address)
            && !self.directory.table().is_in_range(address.into())
    }

    fn has_network_around(&self, address: IpAddr) -> bool {
        let own = self.directory.prefixes(self.me);
        endpoints::networks_around(address, &self.directory).any(|it| !own.contains(&it))
            && !self.filter.is_attached(address)
            && !self.directory.table().is_in_range(address.into())
    }

    fn is_bypassed(&self, peer: &str, address: IpAddr) -> bool {
        self.endpoints.is_bypassed(peer, address)
    }

    fn has_reached(&self, peer: &str, address: IpAddr) -> bool {
        self.endpoints.has_reached(peer, address)
    }

    fn could_bypass(&self, address: IpAddr, source: IpAddr) -> bool {
        endpoints::enters_from_outside((address, source), &self.directory)
    }

    fn host_addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.filter.attached.iter().filter(|it| it.prefix_len() == it.max_prefix_len()).map(IpNet::addr)
    }
}
