//! Brings the kernel into line with what is wanted, in the one order that is safe.
//!
//! Every turn, whether at a boot, at a take-over or later, has three steps. It reads what is due to be read, works out
//! all that the kernel should have, and only then writes: see [`Reconciler::write`]. So nothing that an earlier run left
//! is removed before this one knows whether it needs it.

mod start;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::{Declared, Filter, TunnelEnds, is_default};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;

use crate::backing::Backing;
use crate::backoff::{self, Backoff};
use crate::bypass::Bypass;
use crate::device::{Device, Setting};
use crate::fence::{Fence, Needs};
use crate::intent::{Facts, Faults, Host, Intent, Peers};
use crate::interfaces::{self, Interfaces};
use crate::memory::Memory;
use crate::neighbours::Neighbours;
use crate::netlink::Netlink;
use crate::nftables::{Table, Writer};
use crate::on_link::OnLink;
use crate::outer::OuterPackets;
use crate::prefix::{halves, outwards};
use crate::routes::Routes;
use crate::seal::{self, Overlay, Seal};
use crate::steering::{self, Steering};
use crate::subnets::Subnets;
use crate::surroundings::{Scene, Surroundings};
use crate::{hairpin, mirror, rules, settings};

const SWEEP_EVERY: Span = Span::secs(5);
const AUDIT_EVERY: Span = Span::secs(60);
/// How often the host is looked at during a backlog of routes. A route that someone removes must be back within a second.
const LOOK_EVERY: Span = Span::millis(750);
/// A turn's writes can show that more is needed. Three turns see to that, unless another program is busy too.
const TURNS_TO_SETTLE: usize = 4;
/// Each takes rules, and the kernel tries those in turn: see [`Reconciler::review_bypass`].
const MAX_CALLING_NETWORKS: usize = 32;
/// The state file has room for so many of the host's routes. A host with more has a routing daemon, which starts late too.
const MAX_EXPECTED_ROUTES: usize = 4096;

/// What must be worked out again, though no timer says so.
#[derive(Default)]
struct Stale {
    subnets: bool,
    host: bool,
    fence: bool,
    rules: bool,
    memory: bool,
    /// A repair of the routes that is waiting its turn.
    repair: bool,
}

impl Stale {
    const ALL: Self =
        Self { subnets: true, host: true, fence: true, rules: true, memory: true, repair: true };
}

pub struct Reconciler {
    config: Arc<Config>,
    requests: Netlink,
    /// `None` during a backlog of routes: see [`Self::listen`].
    notices: Option<Netlink>,
    /// When to read the interfaces, since notices were missed or the last reading was interrupted.
    next_look: Time,
    next_sweep: Time,
    next_audit: Time,
    backoff: Backoff,
    stale: Stale,

    peers: Peers,
    /// See [`Intent::bypassed`].
    bypassed: BTreeSet<IpNet>,
    /// Where the last run had its peers, and until when that counts. A name takes a moment to look up.
    last_endpoints: (BTreeSet<IpAddr>, Time),

    interfaces: Interfaces,
    on_link: OnLink,
    subnets: Subnets,
    surroundings: Surroundings,

    device: Device,
    neighbours: Neighbours,
    routes: Routes,
    backing: Backing,
    fence: Fence,
    bypass: Bypass,
    outer: OuterPackets,
    steering: Steering,
    seal: Seal,
    hairpins: Table,
    nftables: Writer,
    /// The last run's nftables table is left as it is in this turn.
    keeps_old_table: bool,

    /// What the last run knew of the host. It stands in for the host's routes at a boot, and is empty otherwise.
    expected: Memory,
    host: Host,
    memory: Memory,
    faults: Faults,
    declared: Option<Arc<Declared>>,
    /// What the present call will return.
    facts: Facts,
}

fn open_notices() -> io::Result<Netlink> {
    let interfaces = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
    Netlink::open(interfaces | mirror::GROUPS | mirror::NEXT_HOP_GROUP | rules::GROUPS)
}

impl Reconciler {
    /// Call [`Self::apply`] when one of these is readable, at [`Self::due`], and whenever there is a new intent.
    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.notices.iter().map(Netlink::as_fd).chain(self.nftables.descriptor())
    }

    pub fn due(&self) -> Time {
        if self.stale.fence || self.notices.is_none() && self.routes.backlog() == 0 {
            return Time(0);
        }
        let reading =
            [self.next_look, self.on_link.due(), self.subnets.due(&self.interfaces), self.surroundings.due()];
        let writing =
            [self.routes.due(), self.bypass.due, self.steering.due(), self.seal.due(), self.nftables.due()];
        let chores = [self.next_sweep, self.next_audit, self.device.due(), self.outer.bypass.due];
        reading.into_iter().chain(writing).chain(chores).fold(Time::NEVER, Time::min)
    }

    pub fn config(&self) -> &Arc<Config> {
        &self.config
    }

    /// Fails only if the kernel cannot be reached.
    pub fn apply(&mut self, now: Time, intent: Intent) -> io::Result<Facts> {
        self.listen(now)?;
        let settle = intent.settle;
        self.take(now, intent)?;
        self.turn(now, settle)
    }

    fn turn(&mut self, now: Time, settle: bool) -> io::Result<Facts> {
        for _ in 0..TURNS_TO_SETTLE {
            self.read(now)?;
            self.decide(now)?;
            self.write(now, settle)?;
            if !settle || !self.stale.fence {
                break;
            }
        }
        self.remember();
        if self.declared.as_deref() != Some(self.routes.declared()) {
            self.declared = Some(self.routes.declared().clone().into());
            self.facts.declared.clone_from(&self.declared);
        }
        Ok(Facts { faults: self.faults.clone(), ..std::mem::take(&mut self.facts) })
    }

    /// Takes a new configuration, of which all but the addresses is known to be valid. If it fails, the old one stays.
    /// Call [`Self::apply`] next.
    pub fn reconfigure(&mut self, now: Time, new: Arc<Config>) -> anyhow::Result<()> {
        if new.addresses != self.config.addresses {
            let old = self.config.clone();
            self.next_audit = Time(0);
            if let Err(error) = self.readdress(now, &old, &new) {
                let _ = self.readdress(now, &new, &old);
                return Err(error);
            }
            self.device.await_addresses(now);
        }
        self.routes.read_hosts_routes(&mut self.requests)?;
        (self.config, self.stale, self.next_sweep) = (new, Stale::ALL, now);
        // The routes, the rules and the seal must fit the host when a reload returns.
        self.steering.rules.end_rest();
        self.seal.end_rest();
        self.nftables.end_rest();
        let (device, setting) = self.device();
        Ok(device.order_addresses(setting)?)
    }

    /// An address that goes takes the routes that have it as their source, and leaves its packets to be forwarded. So the
    /// new addresses come first, then the routes and the fence, and only then do the old ones go.
    fn readdress(&mut self, now: Time, old: &Config, new: &Config) -> anyhow::Result<()> {
        interfaces::set_up_device(&mut self.requests, self.device.index, new)?;
        let addresses = |config: &Config| BTreeSet::from_iter(config.addresses.iter().map(IpNet::addr));
        self.device.add_new(now, &addresses(new) - &addresses(old));
        self.routes.set_addresses(&new.addresses, &self.device.unfit(now));
        self.fence.add(
            now,
            old.addresses.iter().filter(|it| !new.addresses.contains(it)).map(|it| it.addr().into()),
        );
        self.stale.fence = true;
        self.write(now, true)?;
        interfaces::readdress(&mut self.requests, self.device.index, &old.addresses, new)
    }

    fn device(&mut self) -> (&mut Device, Setting<'_>) {
        (
            &mut self.device,
            Setting { netlink: &mut self.requests, config: &self.config, interfaces: &self.interfaces },
        )
    }

    /// For every route that is added, the kernel walks the list of all listeners on the machine, in every
    /// namespace, and for IPv4 holds its one routing lock meanwhile. With hundreds of daemons on a machine that
    /// is most of a route's cost, so a daemon with a backlog stops listening, and looks now and then instead.
    fn listen(&mut self, now: Time) -> io::Result<()> {
        self.nftables.listen();
        let mut is_complete = now < self.next_look;
        match &mut self.notices {
            Some(notices) => {
                let has_heard_all = notices.notices(|notice: Message| {
                    self.subnets.notice(&notice);
                    self.on_link.notice(&notice, &self.interfaces);
                    self.seal.notice(&notice);
                    [&mut self.bypass, &mut self.outer.bypass].into_iter().for_each(|it| it.notice(&notice));
                    self.surroundings.notice(&notice, &self.routes);
                    self.steering.notice(&notice);
                    self.routes.notice(&notice);
                    if self.device.notice(now, &notice)
                        || self.routes.is_removed_by(&notice)
                        || self.fence.is_removed_by(&notice)
                    {
                        self.next_audit = self.next_audit.min(self.backoff.repair_at(now));
                    }
                    self.stale.host |= self.interfaces.apply(notice);
                })?;
                if !has_heard_all {
                    (is_complete, self.next_audit) = (false, self.next_audit.min(now + LOOK_EVERY));
                }
            }
            None if self.routes.backlog() == 0 => {
                (self.notices, is_complete, self.next_audit) = (Some(open_notices()?), false, now);
            }
            None => {}
        }
        if is_complete {
            return Ok(());
        }
        self.subnets.invalidate();
        self.seal.doubt_routes();
        self.steering.invalidate();
        self.stale.host = true;
        let is_settled = self.interfaces.reload(&mut self.requests)? && self.notices.is_some();
        self.routes.read_hosts_routes(&mut self.requests)?;
        if self.notices.is_some() {
            self.on_link.invalidate();
        } else {
            self.routes.put_back(&mut self.requests)?;
            self.fence.audit(&mut self.requests)?;
            self.stale.fence = true;
        }
        self.next_look = if is_settled { Time::NEVER } else { sys::now() + LOOK_EVERY };
        Ok(())
    }

    fn take(&mut self, now: Time, intent: Intent) -> io::Result<()> {
        let Intent { routes, shared, is_withdrawn, bypassed, returning, peers, settle: _ } = intent;
        is_withdrawn.into_iter().for_each(|it| self.routes.set_unlearned(it));
        for (prefix, source) in returning {
            self.surroundings.add_sender(&mut self.requests, &mut self.routes, prefix, source);
        }
        self.outer.is_stale |= !routes.is_empty();
        routes.into_iter().for_each(|(prefix, change)| self.routes.set(now, prefix, change));
        if self.routes.is_swamped() && self.notices.take().is_some() {
            self.next_look = now + LOOK_EVERY;
        }
        if let Some(peers) = peers {
            self.peers = peers;
        }
        if let Some(networks) = bypassed {
            self.bypassed = networks;
        }
        if let Some((addresses, prefixes)) = shared {
            let (device, setting) = self.device();
            device.set_shared(addresses, setting)?;
            self.backing.shared = prefixes;
            self.surroundings.invalidate();
            self.seal.doubt_overlay();
        }
        Ok(())
    }

    /// Reads what is due of the host's own interfaces and networks.
    fn read_host(&mut self, now: Time) -> io::Result<()> {
        if now >= self.on_link.due() {
            self.on_link.read(now, &mut self.requests, &mut self.interfaces)?;
            self.stale.host = true;
        }
        if self.stale.subnets || now >= self.subnets.due(&self.interfaces) {
            self.stale.subnets = false;
            // What is about to be withdrawn was needed until now.
            self.fence.add(now, self.subnets.networks());
            self.subnets.refresh(
                now,
                &mut self.requests,
                &self.config,
                &self.interfaces,
                self.device.index,
            )?;
            self.faults.suspended = self.subnets.suspended();
            self.faults.wayless = self.subnets.wayless(&self.config);
            self.faults.floating.clone_from(self.subnets.floating());
            let is_wayless = |address: &IpAddr| self.faults.wayless.iter().any(|it| it.contains(address));
            self.faults.own_in_wayless = self.interfaces.local_addresses().filter(is_wayless).collect();
            self.stale.rules |= self.steering.rules.set_lost(&self.config, &self.faults.suspended);
            (self.stale.host, self.stale.fence) = (true, true);
            self.subnets.remember(&mut self.memory);
            self.facts.memory = Some(self.memory.clone());
        }
        // Enabling IPv6 on an interface may bring no notice.
        if std::mem::take(&mut self.stale.host) || now >= self.next_sweep && self.neighbours.lack_addresses()
        {
            self.describe_host(now);
        }
        Ok(())
    }

    /// Reads what is due. The TUN device is set right here too, as all that follows depends on it.
    fn read(&mut self, now: Time) -> io::Result<()> {
        self.read_host(now)?;
        let (device, setting) = self.device();
        device.check(now, setting)?;
        let ahead = if std::mem::take(&mut self.stale.repair) { backoff::LONGEST } else { Span::default() };
        if self.device.take_need_of_audit() || now + ahead >= self.next_audit {
            self.next_audit = now + AUDIT_EVERY;
            self.routes.audit(now, &mut self.requests, false)?;
            self.fence.audit(&mut self.requests)?;
            self.stale.fence = true;
            self.steering.invalidate();
            self.seal.doubt_routes();
            self.device.doubt_network_routes(now);
            self.neighbours.route(&mut self.requests, &self.peers.far_ends, true)?;
        }
        Ok(())
    }

    fn describe_host(&mut self, now: Time) {
        let (by_name, index) = (self.interfaces.by_name(), self.device.index);
        if self.device.exists() {
            self.neighbours.add_addresses(&mut self.requests, &self.config, &by_name);
            let (device, setting) = self.device();
            device.follow(now, by_name.values().find(|it| it.index == index).copied(), setting);
        }
        let mut attached = self.interfaces.networks(index, &self.faults.suspended);
        attached.extend(&self.expected.lans);
        let is_in_tenant =
            |&it: &IpAddr| self.config.tenants.iter().any(|tenant| tenant.has_part_of(it.into()));
        let in_tenants = self.interfaces.local_addresses().filter(is_in_tenant).collect();
        let broadcasts = self.interfaces.broadcasts(index);
        let filter = Filter { attached, broadcasts, in_tenants, ..self.config.filter.clone() };
        let record = self.subnets.record(&self.config);
        let lines = self.interfaces.lines(index);
        let host = Host { config: self.config.clone(), record, interfaces: by_name, lines, filter };
        self.seal.invalidate();
        if host != self.host {
            if host.filter.attached != self.host.filter.attached {
                self.surroundings.invalidate();
                self.stale.fence = true;
            }
            let lans =
                host.filter.attached.iter().copied().filter(|it| it.prefix_len() < it.max_prefix_len());
            if std::mem::replace(&mut self.memory.lans, lans.collect()) != self.memory.lans {
                self.facts.memory = Some(self.memory.clone());
            }
            if self.device.exists() && host.filter.in_tenants.iter().any(IpAddr::is_ipv6) {
                settings::raise_hop_limit(&self.config.device);
            }
            self.facts.host = Some(host.clone());
            self.host = host;
        }
    }

    /// Works out the routes and the rules. It changes nothing in the kernel.
    fn decide(&mut self, now: Time) -> io::Result<()> {
        let (last, until) = &self.last_endpoints;
        let mut endpoints = self.peers.endpoints.clone();
        endpoints.extend(last.iter().take_while(|_| now < *until));
        if endpoints != *self.routes.endpoints() && self.backing.prefixes().next().is_some() {
            self.surroundings.invalidate();
        }
        // The host's own routes are known to lead to a peer while the host is still where it reached that from.
        let is_ours =
            |address| self.interfaces.indices().any(|index| self.interfaces.can_use(index, address));
        self.routes.set_reached(TunnelEnds(self.peers.reached.iter().copied().collect()), is_ours);
        self.routes.set_filter(&self.host.filter, &endpoints);
        self.routes.set_addresses(&self.config.addresses, &self.device.unfit(now));
        if self.stale.fence {
            let expected = self.expected.covered.keys();
            self.routes.set_served(&self.subnets.served.iter().chain(expected).copied().collect());
            self.routes.set_unrouted(self.subnets.unrouted());
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.routes.set_ranges(&self.config, &mut self.requests)?;
            self.routes.sweep(now);
            self.facts.tunnel_ends = Some(self.outer.read(&self.config, &self.interfaces));
            (self.stale.fence, self.stale.memory) = (true, true);
        }
        self.review_bypass();
        if let Some(outer) = self.outer.review(&self.routes, &self.host.filter) {
            self.stale.rules |= outer != self.steering.rules.intent.outer;
            self.steering.rules.intent.outer = outer;
        }

        let Self { config, interfaces, routes, .. } = self;
        let facts = steering::Facts { config, interfaces, routes, device: self.device.index };
        self.stale.rules |= self.steering.follow(facts, &endpoints);
        self.stale.rules |= self
            .steering
            .follow_interfaces(facts, self.seal.ways.uplinks.union(&self.memory.own_ways.uplinks));
        if self.stale.rules {
            let fenced = self.steering.rules.intent.fenced.clone();
            self.steering.survey(now, &mut self.requests, facts, fenced)?;
            self.stale.fence = true;
        }

        let scene = Scene {
            config: &self.config,
            interfaces: &self.interfaces,
            host: &self.host,
            device: self.device.index,
            passage_tables: &self.steering.rules.passage_tables,
            expected: &self.expected.covered,
        };
        if self.surroundings.review(now, &mut self.requests, scene, &mut self.routes, &mut self.backing)? {
            let (intent, found) = (&mut self.steering.rules.intent, &self.surroundings);
            if (&found.to_routers, &found.wide) != (&intent.to_routers, &intent.wide) {
                (intent.to_routers, intent.wide) = (found.to_routers.clone(), found.wide.clone());
                self.stale.rules = true;
            }
            self.stale.fence = true;
            self.seal.doubt_overlay();
        }
        Ok(())
    }

    /// A network that a tunnel leads into can call the host's end of that tunnel too, as for SSH. If the node announces that
    /// address, the overlay carries such calls.
    fn review_bypass(&mut self) {
        let passed = self.routes.passed();
        let mut networks = BTreeSet::from_iter(passed.keys().chain(&self.bypassed).copied());
        let remote = self.routes.endpoints().iter().filter(|&&it| !self.host.filter.is_attached(it));
        networks.extend(remote.map(|&it| IpNet::from(it)).filter(|&it| self.routes.is_in_range(it)));
        let is_served = |own: IpAddr| {
            outwards(own.into()).any(|it| !is_default(it) && self.routes.served().contains(&it))
        };
        let callers = passed.iter().flat_map(|(&network, ends)| ends.iter().map(move |&own| (network, own)));
        let callers = Vec::from_iter(callers.filter(|it| !is_served(it.1)).take(MAX_CALLING_NETWORKS));
        let intent = &mut self.steering.rules.intent;
        if callers != intent.callers {
            // Their rules pass the host's own calls too, which only the seal tells from answers.
            self.seal.end_rest();
        }
        if (&networks, &callers) != (&intent.bypassed, &intent.callers) {
            (intent.bypassed, intent.callers) = (networks.clone(), callers);
            self.bypass.set(networks);
            self.stale.rules = true;
        }
    }

    /// The order of writes. Whatever refuses traffic or leads it past a route comes before that route, and what is no
    /// longer needed goes last.
    fn write(&mut self, now: Time, settle: bool) -> io::Result<()> {
        // 1. The fence and the exit's holes.
        let has_new_fence = std::mem::take(&mut self.stale.fence);
        if has_new_fence {
            let in_use = self.in_use();
            let ahead = self.steering.rules.intent.ahead.iter().flat_map(|&it| halves(it));
            let holes = self.routes.hidden_lans(&in_use).chain(ahead).map(|it| (self.config.table, it));
            let needs = Needs {
                networks: self.subnets.networks().collect(),
                diverted: self.diverted(),
                returns: &self.surroundings.returns,
                own: self.routes.own_pieces(),
                backing: self.backing.guards(&self.routes),
                holes: &Vec::from_iter(holes.chain(self.steering.exit().holes.iter().copied())),
            };
            self.fence.want(now, &self.config, needs);
            self.fence.install(&mut self.requests, self.device.index, &self.routes)?;
        }
        // 2. If the last run used another table, its routes in the new one, before the rules leave the old.
        if self.routes.has_strays() {
            self.install_routes(now, true)?;
        }
        // 3. The rules.
        for bypass in [&mut self.bypass, &mut self.outer.bypass].into_iter().filter(|it| now >= it.due) {
            bypass.mend(&mut self.requests, self.device.index)?;
        }
        let has_new_tables = has_new_fence && self.fence.tables() != self.steering.rules.intent.fenced;
        if std::mem::take(&mut self.stale.rules) || has_new_tables || now >= self.steering.due() {
            self.mend_steering(now)?;
            let is_unused = self.config.table != MAIN_TABLE && !self.steering.rules.consult_table();
            self.faults.unused_table = is_unused.then_some(self.config.table);
            self.stale.fence = true;
            self.seal.doubt_overlay();
        }
        // 4. The seal and the marks.
        if !self.keeps_old_table {
            self.write_nftables(now, settle)?;
        }
        // 5. The routes. The pieces of an address's network come before the kernel's route to it goes.
        let split = self.routes.split_networks();
        let is_resplit = self.device.set_split_networks(split);
        self.install_routes(now, settle || is_resplit)?;
        if is_resplit {
            let (device, mut setting) = self.device();
            device.mend_network_routes(&mut setting)?;
        }
        // 6. What is no longer needed.
        self.routes.remove_strays(&mut self.requests)?;
        if has_new_fence {
            self.fence.prune(&mut self.requests, self.device.index)?;
        }
        if self.stale.memory {
            self.neighbours.route(&mut self.requests, &self.peers.far_ends, false)?;
        }
        Ok(())
    }

    /// The destinations for which the host looks in the configured table, or is about to.
    fn in_use(&self) -> BTreeSet<IpNet> {
        &self.steering.rules.in_use(&self.config) | &self.expected.in_use
    }

    fn mend_steering(&mut self, now: Time) -> io::Result<()> {
        let Self { config, interfaces, routes, .. } = self;
        let facts = steering::Facts { config, interfaces, routes, device: self.device.index };
        self.steering.mend(now, &mut self.requests, facts, self.fence.tables())
    }

    /// The parts of this node's networks that have no carrier here, and that another node serves.
    fn diverted(&self) -> BTreeSet<IpNet> {
        let is_in_use = self.config.table == MAIN_TABLE || self.steering.rules.consult_table();
        let is_served = |network| outwards(network).any(|it| !is_default(it) && self.routes.wants_routed(it));
        self.subnets.stranded.iter().copied().filter(|&it| is_in_use && is_served(it)).collect()
    }

    /// Installs one batch, if that is due. With `all`, it installs everything, and does not wait for more to gather.
    fn install_routes(&mut self, now: Time, all: bool) -> io::Result<()> {
        loop {
            let at = if all && self.routes.backlog() > 0 { now.max(self.routes.due()) } else { now };
            let routed = self.routes.install(at, &mut self.requests)?;
            // The guards behind the host's own routes give way to those of the overlay once these are there.
            self.stale.fence |= !routed.is_empty();
            self.facts.routed.extend(routed);
            if !all || self.routes.backlog() == 0 {
                return Ok(());
            }
        }
    }

    fn write_nftables(&mut self, now: Time, at_once: bool) -> io::Result<()> {
        let had_marks = self.nftables.fault(1).is_none();
        self.seal.set_exit(self.steering.exit_traffic(&self.config, &self.expected.in_use, had_marks));
        self.seal.set_translates(self.nftables.host_translates(now));
        if at_once || now >= self.seal.due() {
            let in_use = self.in_use();
            let Self { config, routes, backing, subnets, .. } = self;
            let shared = backing.shared.iter().chain(backing.prefixes()).copied();
            let announced = subnets.networks().chain(self.faults.suspended.iter().copied());
            let outer = &self.steering.rules.intent.outer;
            let overlay = || Overlay {
                outer: outer.clone(),
                callers: self.steering.rules.intent.callers.clone(),
                // A LAN that a boot only expects makes no other route to its network a way.
                attached: self
                    .interfaces
                    .networks(self.device.index, &self.faults.suspended)
                    .into_iter()
                    .collect(),
                ..Overlay::of(config, routes, &in_use, shared, announced, &self.memory)
            };
            let host = (&self.interfaces, self.device.index);
            let uplinks = self.seal.ways.uplinks.clone();
            self.seal.review(now, &mut self.requests, config, host, &self.expected, overlay)?;
            self.stale.fence |=
                uplinks != self.seal.ways.uplinks && self.steering.exit().routes().next().is_some();
            if self.seal.barriers != self.steering.rules.intent.barriers {
                self.steering.rules.intent.barriers.clone_from(&self.seal.barriers);
                (self.stale.rules, self.stale.fence) = (true, true);
            }
            self.hairpins = self.hairpins();
        }
        let parts = [
            (
                &self.seal.table,
                "the host is not sealed, so only routes keep overlay traffic off its default route",
            ),
            (
                self.steering.table(),
                "beside the exit, some callers from outside get no answer, as at ports published by DNAT",
            ),
            (
                &self.hairpins,
                "the machines beside a router cannot reach a lost prefix that is left to that router",
            ),
            (
                &self.seal.exit_table,
                "only rules and routes keep the exit's traffic off the host's default route",
            ),
            (&self.seal.inbound_table, "overlay traffic that the host translates may take its default route"),
            (
                &self.steering.wildcards,
                "beside the exit, a UDP server that is bound to no address answers no caller from outside",
            ),
        ];
        self.nftables.write(now, &parts);
        // A kernel that cannot track connections must still get the exit's seal.
        if had_marks && self.nftables.fault(1).is_some() {
            return self.write_nftables(now, true);
        }
        self.faults.unsealed = [0, 3, 4].into_iter().find_map(|it| self.nftables.fault(it)).map(Into::into);
        self.steering.adjust_filters(&mut self.requests, self.nftables.fault(1).is_none());
        Ok(())
    }

    fn hairpins(&self) -> Table {
        let router = |interface, gateway| self.interfaces.name(interface).zip(gateway);
        let left = self.surroundings.left.iter();
        let left = Vec::from_iter(
            left.filter_map(|&(prefix, (index, gateway))| Some((prefix, router(index, gateway)?))),
        );
        let routes = self.seal.host_routes().filter(|it| !left.is_empty() && it.table == MAIN_TABLE);
        let routes = routes.map(|it| (it.prefix, it.interface.and_then(|index| router(index, it.gateway))));
        hairpin::table(&left, &Vec::from_iter(routes))
    }

    /// Hands up what the next run needs. Amid a backlog that waits, as a large list would change at every sweep.
    fn remember(&mut self) {
        if !std::mem::take(&mut self.stale.memory) {
            return;
        }
        self.faults.seal_drops = self.nftables.packets(&seal::STOPS).unwrap_or(self.faults.seal_drops);
        let is_uplink =
            |&index: &u32| self.interfaces.name(index).is_some_and(|it| self.seal.ways.uplinks.contains(it));
        let on_uplinks =
            self.interfaces.indices().filter(is_uplink).flat_map(|it| self.interfaces.addresses(it));
        self.facts.on_uplinks = Some(on_uplinks.map(|it| it.addr()).collect());
        if self.routes.backlog() == 0 {
            let (memory, is_main) = (&mut self.memory, self.config.table == MAIN_TABLE);
            memory.backed = self.backing.prefixes().copied().collect();
            memory.rule_priorities = self.steering.rules.to_await();
            memory.returning.clone_from(&self.routes.returning);
            memory.own_ways.clone_from(&self.seal.ways);
            memory.routes_in_ranges =
                self.routes.declared().routes.iter().copied().take(MAX_EXPECTED_ROUTES).collect();
            memory.covered.clone_from(&self.surroundings.covered);
            memory.in_use = if is_main { BTreeSet::new() } else { self.steering.rules.in_use(&self.config) };
            memory.once_routed.clone_from(&self.seal.once_routed);
            (self.facts.memory, self.facts.guards) =
                (Some(memory.clone()), Some(self.routes.lasting_guards().collect()));
        }
    }
}
