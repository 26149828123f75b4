//! The kernel thread: everything that may wait for the kernel's routing lock.

mod backing;
mod boot;
mod bypass;
mod device;
mod exit;
mod fence;
mod handle;
mod inheritance;
mod interfaces;
mod lookup;
mod mirror;
mod neighbours;
mod netlink;
#[allow(dead_code, reason = "some fields are read only by its tests")]
mod nftables;
mod on_link;
mod prefix;
mod reload;
mod route_message;
mod routes;
mod rules;
mod seal;
mod settings;
mod steering;
mod subnets;
mod surroundings;
mod ways;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use neap_packet::{Filter, is_default};
use neap_sys as sys;
use netlink_packet_route::RouteNetlinkMessage as Message;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

pub use self::boot::{guard, refit_guards};
use self::fence::Fence;
pub use self::handle::{Host, Kernel, Shared};
use self::interfaces::Interfaces;
pub use self::interfaces::{Interface, rename_former_device};
pub use self::lookup::diversion;
use self::neighbours::Neighbours;
pub use self::netlink::Netlink;
use self::on_link::OnLink;
use self::routes::Routes;
use self::seal::{Overlay, Seal};
use self::steering::{Facts, Steering};
use self::subnets::Subnets;
use crate::forward::Plane;
use crate::inbox::{Command, Inbox};
use crate::state::{MAX_GUARDS, Store};

const SWEEP_EVERY: Span = Span::secs(5);
const AUDIT_EVERY: Span = Span::secs(60);
/// `ip route flush` goes on until it finds nothing, so routes that someone removes are put back after a moment.
const MEND_AFTER: Span = Span::millis(200);
/// By then every node has a route to a new address.
const KNOWN_AFTER: Span = Span::secs(3);
/// How often the host is looked at during a backlog of routes. A route that someone removes must be back within a second.
const LOOK_EVERY: Span = Span::millis(750);

/// The signals that the kernel thread handles. Block them before starting any thread.
pub fn signals() -> SigSet {
    Signal::SIGHUP.into()
}

fn unsealed(why: &str) -> String {
    format!(
        "the host is not sealed, so only routes keep overlay traffic off its default route: cannot write nftables table {}: {why}",
        nftables::NAME
    )
}

fn listen() -> std::io::Result<Netlink> {
    let interfaces = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
    Netlink::open(interfaces | mirror::GROUPS | mirror::NEXT_HOP_GROUP | rules::GROUPS)
}

pub struct KernelThread {
    pub shared: Arc<Kernel>,
    file: PathBuf,
    config: Arc<Config>,
    inbox: Arc<Inbox>,
    device: u32,
    signals: SignalFd,
    requests: Netlink,
    /// `None` during a backlog of routes: see [`Self::follow_host`].
    notices: Option<Netlink>,
    /// When to read the interfaces, since notices were missed or the last reading was interrupted.
    next_look: Time,
    interfaces: Interfaces,
    host: Host,
    routes: Routes,
    shared_addresses: BTreeSet<IpAddr>,
    /// Those that a reload added, and when.
    new_addresses: BTreeMap<IpAddr, Time>,
    /// Where the last run had its peers, and until when that counts. A name takes a moment to look up.
    last_endpoints: (BTreeSet<IpAddr>, Time),
    subnets: Subnets,
    surroundings: surroundings::Surroundings,
    backing: backing::Backing,
    bypass: bypass::Bypass,
    fence: Fence,
    steering: Steering,
    on_link: OnLink,
    seal: Seal,
    nftables: nftables::Writer,
    neighbours: Neighbours,
    /// See [`Self::take_over_routes`].
    is_taking_over: bool,
    /// Peers' interfaces that refused an address, and have been complained of.
    unaddressable: BTreeSet<u32>,
    /// The TUN device was last seen without one of its addresses.
    bare: bool,
    next_audit: Time,
    /// When to see whether the device has lost the routes that the kernel gave it.
    device_check: Option<Time>,
    /// The networks of the device's addresses whose route by the kernel has been taken away.
    split_networks: BTreeSet<IpNet>,
    /// When the device may next be taken down for that, and how long to wait after it.
    next_bounce: (Time, Span),
}

impl KernelThread {
    /// Sets the TUN device up, and takes a first look at the host. If that replaces the last run's device, `empty_former` is
    /// called between the move of the routes and its deletion.
    pub fn new(
        file: &Path,
        config: Arc<Config>,
        device: u32,
        inbox: Arc<Inbox>,
        empty_former: impl FnOnce(),
    ) -> anyhow::Result<Self> {
        let mut requests = Netlink::open(0)?;
        settings::apply(&config.device);
        let mut notices = listen()?;
        let mut interfaces = Interfaces::default();
        let whole = interfaces.reload(&mut requests)?;
        let former = interfaces.addresses(device);
        interfaces::readdress(&mut requests, device, &former, &config)?;
        let now = sys::now();
        let store = Store::of(&config);
        let shared_addresses = store.with(|state| inheritance::shared_addresses(state, &config));
        let mut routes = Routes::new(device, config.table);
        routes.set_addresses(&config.addresses, &shared_addresses);
        routes.audit(now, &mut requests, true)?;
        let steering = Steering::new(routes.guards().next().is_some());
        if interfaces.has_former_device(device) {
            routes.renew(&mut requests)?;
            empty_former();
            interfaces.delete_former_device(&mut requests, device)?;
        }
        // Reading the interfaces again would mean more waits for the routing lock.
        let complete = notices.notices(|notice| _ = interfaces.apply(notice))? && whole;
        let next_look = if complete || interfaces.reload(&mut requests)? { Time::NEVER } else { now };
        let mut on_link = OnLink::default();
        on_link.read(now, &mut requests, &mut interfaces)?;
        store.with(|state| routes.recall(now, state, &config.record().prefixes));
        routes.drop_networks_of(&former);
        let last_endpoints = (store.with(|state| inheritance::endpoints(state, &config)), now + KNOWN_AFTER);
        store.with(|state| state.guards = routes.guards().take(MAX_GUARDS).collect());
        store.with(|state| state.outline = config.outline());
        let subnets = store.with(|state| Subnets::recall(now, state));
        let mut kernel_thread = Self {
            shared: Arc::new(Kernel::new(store, device, routes.lead_into_device())?),
            signals: SignalFd::with_flags(&signals(), SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?,
            interfaces,
            host: Host {
                config: config.clone(),
                record: config.record(),
                interfaces: BTreeMap::new(),
                filter: Filter::default(),
            },
            subnets,
            surroundings: Default::default(),
            shared_addresses,
            last_endpoints,
            new_addresses: BTreeMap::new(),
            backing: Default::default(),
            bypass: Default::default(),
            fence: Fence::default(),
            steering,
            on_link,
            seal: Seal::default(),
            nftables: Default::default(),
            neighbours: Neighbours::default(),
            is_taking_over: false,
            file: file.to_owned(),
            unaddressable: BTreeSet::new(),
            next_audit: sys::first_time(now, AUDIT_EVERY)?,
            next_look,
            bare: false,
            device_check: None,
            split_networks: BTreeSet::new(),
            next_bounce: (now, MEND_AFTER),
            config,
            inbox,
            device,
            requests,
            notices: Some(notices),
            routes,
        };
        kernel_thread.fence.audit(&mut kernel_thread.requests)?;
        let saved = kernel_thread.shared.store.with(|state| state.backed.clone());
        kernel_thread.backing.inherit(now, kernel_thread.fence.present_backing().chain(saved));
        *kernel_thread.shared.inherited.lock() = kernel_thread.routes.inherited();
        kernel_thread.take_over_routes(now)?;
        if let Some(table) = kernel_thread.shared.faults.lock().unused_table {
            tracing::warn!(
                "no rule looks in table {table}, so this host does not use the overlay's routes yet"
            );
        }
        Ok(kernel_thread)
    }

    /// Returns only if the kernel cannot be reached.
    pub fn run(mut self, plane: &Plane) -> anyhow::Result<()> {
        let mut next_sweep = Time(0);
        loop {
            let look =
                if self.notices.is_none() && self.routes.backlog() == 0 { Time(0) } else { self.next_look };
            let sleep = next_sweep.min(look).min(self.routes.due()).min(self.subnets.due(&self.interfaces));
            let sleep = sleep.min(self.surroundings.due()).min(self.bypass.due);
            let sleep = sleep.min(self.steering.due()).min(self.on_link.due()).min(self.next_audit);
            let sleep = sleep.min(self.seal.due()).min(self.nftables.due());
            let sleep = sleep.min(self.device_check.unwrap_or(Time::NEVER)) - sys::now();
            let notices = self.notices.as_ref().map_or(self.signals.as_fd(), Netlink::as_fd);
            let firewall = self.nftables.descriptor().unwrap_or(self.signals.as_fd());
            let mut fds = [self.signals.as_fd(), notices, self.shared.wake.as_fd(), firewall]
                .map(|fd| PollFd::new(fd, PollFlags::POLLIN));
            match poll(&mut fds, PollTimeout::try_from(sleep.0.div_ceil(1000))?) {
                Err(Errno::EINTR) => continue,
                result => result?,
            };
            let [signalled, noticed, woken, reloaded] = fds.map(|fd| fd.any().unwrap_or(true));
            let now = sys::now();
            if reloaded {
                self.nftables.listen();
                self.write_nftables(now);
            }
            if signalled {
                self.take_signals(plane, now)?;
            }
            self.follow_host(now, noticed)?;
            if now >= self.on_link.due() {
                self.on_link.read(now, &mut self.requests, &mut self.interfaces)?;
                self.review_host();
            }
            let mut settling = Vec::new();
            if woken {
                self.shared.wake.read()?;
                settling = std::mem::take(&mut *self.shared.settling.lock());
                let changes = std::mem::take(&mut *self.shared.routes.lock());
                self.change_routes(plane, now, changes);
                self.shared.forgotten.lock().drain(..).for_each(|prefix| self.subnets.forget(prefix));
                if let Some((addresses, prefixes)) = { self.shared.shared.lock().take() } {
                    (self.shared_addresses, self.backing.shared) = (addresses, prefixes);
                    self.deprecate_shared_addresses();
                    self.order_addresses()?;
                    self.surroundings.invalidate();
                    self.seal.invalidate();
                    self.choose_sources(now, &self.config.clone());
                }
                if let Some(addresses) = { self.shared.bypassed.lock().take() } {
                    self.steering.rules.set_bypassed(&addresses);
                    self.bypass.set(addresses);
                }
                if self.routes.backlog() > routes::MANY && self.notices.take().is_some() {
                    self.next_look = now + LOOK_EVERY;
                }
                let clients = std::mem::take(&mut *self.shared.reloads.lock());
                if !clients.is_empty() {
                    let outcome = self.reload(plane, now)?;
                    clients.iter().for_each(|client| drop(client.send(outcome.clone())));
                }
            }
            self.prepare_exit(plane, now)?;
            if now >= self.bypass.due {
                self.bypass.mend(&mut self.requests)?;
            }
            if now >= self.steering.due() {
                self.mend_rules(now)?;
            }
            if now >= self.subnets.due(&self.interfaces) {
                self.review_subnets(now)?;
            }
            if self.device_check.take_if(|due| now >= *due).is_some() {
                self.restore_kernel_routes(now)?;
            }
            if self.bare {
                next_sweep = next_sweep.min(now + LOOK_EVERY);
            }
            if now >= next_sweep {
                next_sweep = now + if self.bare { LOOK_EVERY } else { SWEEP_EVERY };
                if self.bare {
                    self.restore_addresses();
                }
                self.sweep_routes(plane, now);
                self.choose_sources(now, &self.config.clone());
                self.raise_fence(now)?;
                self.remember_guards();
                self.count_stopped();
                self.route_neighbours(plane, false)?;
                // Enabling IPv6 on an interface may bring no notice.
                if !self.unaddressable.is_empty() {
                    self.review_host();
                }
            }
            if now >= self.next_audit {
                self.next_audit = now + AUDIT_EVERY;
                self.routes.audit(now, &mut self.requests, false)?;
                self.fence.audit(&mut self.requests)?;
                self.raise_fence(now)?;
                self.steering.invalidate();
                self.seal.doubt_routes();
                if !self.split_networks.is_empty() {
                    self.device_check.get_or_insert(now);
                }
                self.route_neighbours(plane, true)?;
            }
            self.review_surroundings(now)?;
            let has_backlog = self.routes.backlog() > 0;
            if has_backlog {
                self.seal.invalidate();
            }
            if now >= self.seal.due() || !settling.is_empty() {
                self.review_seal(now)?;
            }
            self.write_nftables(now);
            if settling.is_empty() {
                self.install_routes(now)?
            } else {
                self.install_all_routes(now)?
            }
            self.follow_split_networks(now)?;
            if self.fence.diverted != self.diverted()
                || has_backlog && self.fence.backing != self.backing.guards(&self.routes)
            {
                self.raise_fence(now)?;
            }
            settling.iter().for_each(|client| _ = client.send(()));
        }
    }

    fn review_seal(&mut self, now: Time) -> std::io::Result<()> {
        let Self { config, routes, steering, backing, subnets, .. } = self;
        let shared = backing.shared.iter().chain(backing.prefixes()).copied();
        let announced = subnets.networks().chain(subnets.suspended());
        let overlay = || Overlay::of(config, routes, &steering.rules.in_use(config), shared, announced);
        self.seal.review(now, &mut self.requests, config, (&self.interfaces, self.device), overlay)?;
        self.write_nftables(now);
        Ok(())
    }

    fn write_nftables(&mut self, now: Time) {
        let before = self.nftables.faults().map(|it| it.is_some());
        self.nftables.write(now, [&self.seal.table, self.steering.table()]);
        let [seal, marks] = self.nftables.faults();
        match (before[0], seal) {
            (false, Some(why)) => tracing::warn!("{}", unsealed(why)),
            (true, None) => tracing::info!("the host is sealed again"),
            _ => {}
        }
        if let (false, Some(why), false) = (before[1], marks, self.steering.table().chains.is_empty()) {
            let table = nftables::NAME;
            tracing::warn!(
                "beside the exit, some callers from outside get no answer, as at ports published by DNAT: cannot write nftables table {table}: {why}"
            );
        }
        self.steering.adjust_filters(&mut self.requests, marks.is_none());
        self.shared.faults.lock().unsealed = seal.map(Into::into);
    }

    fn count_stopped(&mut self) {
        if let Some(total) = self.nftables.packets(seal::STOPPED) {
            self.shared.faults.lock().seal_drops = total;
        }
    }

    /// The parts of this node's networks that have no carrier here, and that another node serves.
    fn diverted(&self) -> BTreeSet<IpNet> {
        let is_routed = |network: &IpNet| {
            let mut around = std::iter::successors(Some(*network), IpNet::supernet);
            around.any(|it| !is_default(it) && self.shared.installed.lock().contains(&it))
        };
        self.subnets
            .stranded
            .iter()
            .copied()
            .filter(is_routed)
            .filter(|_| self.config.table == MAIN_TABLE || self.steering.rules.consult_table())
            .collect()
    }

    /// Says whether the exit's holes and the rules must change.
    fn follow_exit(&mut self, endpoints: &BTreeSet<IpAddr>) -> bool {
        let Self { config, interfaces, routes, device, .. } = self;
        self.steering.follow(Facts { config, interfaces, routes, device: *device }, endpoints)
    }

    /// This comes before a default route is installed, so that the route never takes what it must not.
    fn prepare_exit(&mut self, plane: &Plane, now: Time) -> std::io::Result<()> {
        let endpoints = self.follow_filter(plane, now);
        if self.follow_exit(&endpoints) {
            self.raise_fence(now)?;
            self.mend_rules(now)?;
        }
        Ok(())
    }

    fn install_routes(&mut self, now: Time) -> std::io::Result<()> {
        for (prefix, routed) in self.routes.install(now, &mut self.requests)? {
            let mut installed = self.shared.installed.lock();
            if routed {
                installed.insert(prefix)
            } else {
                installed.remove(&prefix)
            };
        }
        Ok(())
    }

    /// Does not wait for more routes to gather.
    fn install_all_routes(&mut self, now: Time) -> std::io::Result<()> {
        while self.routes.backlog() > 0 {
            self.install_routes(now.max(self.routes.due()))?;
        }
        Ok(())
    }

    /// An answer to a shared address may go to another node, and one to a new address may take a default route.
    fn choose_sources(&mut self, now: Time, config: &Config) {
        self.new_addresses.retain(|_, added| now - *added < KNOWN_AFTER);
        let unfit = self.shared_addresses.iter().chain(self.new_addresses.keys()).copied().collect();
        self.routes.set_addresses(&config.addresses, &unfit);
    }

    fn sweep_routes(&mut self, plane: &Plane, now: Time) {
        self.follow_filter(plane, now);
        self.follow_returning(plane);
        self.routes.sweep(now);
    }

    /// Finds out what to announce, and fences it before the control thread hears of it.
    fn review_subnets(&mut self, now: Time) -> std::io::Result<()> {
        // What is about to be withdrawn was needed until now.
        self.fence.add(now, self.subnets.networks());
        self.subnets.refresh(now, &mut self.requests, &self.config, &self.interfaces, self.device)?;
        self.raise_fence(now)?;
        if self.steering.rules.set_lost(&self.config, &self.subnets.suspended()) {
            self.mend_rules(now)?;
        }
        self.routes.set_served(&self.subnets.served);
        self.shared.faults.lock().suspended = self.subnets.suspended();
        self.shared.store.with(|state| self.subnets.remember(state));
        self.shared.save();
        self.review_host();
        Ok(())
    }

    fn raise_fence(&mut self, now: Time) -> std::io::Result<()> {
        (self.fence.diverted, self.fence.own) = (self.diverted(), self.routes.own_pieces());
        let backing = self.backing.guards(&self.routes);
        if std::mem::replace(&mut self.fence.backing, backing) != self.fence.backing {
            self.seal.invalidate();
        }
        self.fence.want(now, &self.config, self.subnets.networks(), self.steering.exit());
        self.fence.install(&mut self.requests, self.device, &self.routes)?;
        if !self.is_taking_over {
            self.fence.prune(&mut self.requests, self.device)?;
        }
        if self.fence.tables() == self.steering.rules.intent.fenced { Ok(()) } else { self.mend_rules(now) }
    }

    fn mend_rules(&mut self, now: Time) -> std::io::Result<()> {
        let Self { config, interfaces, routes, device, .. } = self;
        let facts = Facts { config, interfaces, routes, device: *device };
        if self.is_taking_over {
            return self.steering.survey(now, &mut self.requests, facts, self.fence.tables());
        }
        self.steering.mend(now, &mut self.requests, facts, self.fence.tables())?;
        self.seal.invalidate();
        let unused = self.config.table != MAIN_TABLE && !self.steering.rules.consult_table();
        self.shared.faults.lock().unused_table = unused.then_some(self.config.table);
        Ok(())
    }

    /// For every route that is added, the kernel walks the list of all listeners on the machine, in every
    /// namespace, and for IPv4 holds its one routing lock meanwhile. With hundreds of daemons on a machine that
    /// is most of a route's cost, so a daemon with a backlog stops listening, and looks now and then instead.
    fn follow_host(&mut self, now: Time, noticed: bool) -> std::io::Result<()> {
        let (mut host_changed, mut disturbed, was_deaf) = (false, false, self.notices.is_none());
        let complete = match &mut self.notices {
            Some(notices) if noticed => notices.notices(|notice| {
                self.subnets.notice(&notice);
                self.on_link.notice(&notice);
                self.seal.notice(&notice);
                self.surroundings.notice(&notice, &self.routes);
                self.steering.notice(&notice);
                disturbed |= device::is_disturbed_by(&notice, self.device);
                if self.routes.is_removed_by(&notice) || self.fence.is_removed_by(&notice) {
                    self.next_audit = self.next_audit.min(now + MEND_AFTER);
                }
                // One that was put back may have gone again already.
                self.bare &= !matches!(&notice, Message::DelAddress(it) if it.header.index == self.device);
                host_changed |= self.interfaces.apply(notice);
            })?,
            None if self.routes.backlog() == 0 => {
                self.notices = Some(listen()?);
                false
            }
            _ => true,
        };
        if noticed && !complete {
            self.next_audit = self.next_audit.min(now + LOOK_EVERY);
        }
        if disturbed {
            self.next_audit = self.next_audit.min(now + MEND_AFTER);
            self.device_check = Some(now + MEND_AFTER);
        }
        if was_deaf && self.notices.is_some() {
            self.next_audit = now;
        }
        let complete = complete && now < self.next_look;
        if !complete {
            self.subnets.invalidate();
            self.seal.doubt_routes();
            self.steering.invalidate();
            let settled = self.interfaces.reload(&mut self.requests)? && self.notices.is_some();
            if self.notices.is_some() {
                self.on_link.invalidate();
            } else {
                self.routes.put_back(&mut self.requests)?;
                self.fence.audit(&mut self.requests)?;
                self.raise_fence(now)?;
            }
            self.next_look = if settled { Time::NEVER } else { sys::now() + LOOK_EVERY };
        }
        if host_changed || !complete {
            self.review_host();
        }
        Ok(())
    }

    fn route_neighbours(&mut self, plane: &Plane, afresh: bool) -> std::io::Result<()> {
        let far_ends = plane.snapshot.load().tunnels.plain_far_ends();
        self.neighbours.route(&mut self.requests, &far_ends, afresh)
    }

    fn take_signals(&mut self, plane: &Plane, now: Time) -> std::io::Result<()> {
        while self.signals.read_signal()?.is_some() {
            // A refusal has been logged, and there is nobody else to tell.
            let _ = self.reload(plane, now)?;
        }
        Ok(())
    }

    /// Gives interfaces what they lack, and tells the control thread what changed.
    fn review_host(&mut self) {
        self.seal.invalidate();
        let interfaces = self.interfaces.by_name();
        let mut unaddressable = BTreeSet::new();
        let names = self.config.peers.iter().filter_map(|peer| peer.interface());
        let many = names.clone().count() > neighbours::FEW;
        for name in names {
            if let Some(found) = interfaces.get(name).filter(|found| found.running && !found.addressed)
                && let Err(error) =
                    interfaces::add_link_local(&mut self.requests, found.index, self.config.id, many)
                && unaddressable.insert(found.index)
                && !self.unaddressable.contains(&found.index)
            {
                tracing::warn!(
                    "{name}: cannot add a link-local address: {error}; enable IPv6 on the interface"
                );
            }
        }
        self.unaddressable = unaddressable;

        self.restore_name();
        self.deprecate_shared_addresses();
        // Taking the device down costs it its routes and IPv6 addresses, and its MTU sizes our buffers.
        let device = interfaces.values().find(|found| found.index == self.device);
        let bare = !self.config.addresses.iter().all(|it| self.interfaces.has(self.device, it.addr()));
        let lost_address = !std::mem::replace(&mut self.bare, bare) && bare;
        if lost_address
            || device.is_some_and(|device| !device.running || device.mtu != u32::from(self.config.mtu))
        {
            tracing::warn!("{} was taken down or changed: setting it up again", self.config.device);
        }
        let before = self.host.interfaces.values().find(|found| found.index == self.device);
        if device.is_some() && (lost_address || before.is_some() && before != device) {
            // An MTU that was too small for IPv6 has cost the device its settings for that.
            settings::apply(&self.config.device);
            if let Err(error) = self.set_up_device() {
                tracing::warn!("{error:#}");
            }
            self.next_audit = Time(0);
        }

        let attached = self.interfaces.networks(self.device, &self.subnets.suspended());
        let broadcasts = self.interfaces.broadcasts(self.device);
        let filter = Filter { attached, broadcasts, ..self.config.filter.clone() };
        let host = Host {
            config: self.config.clone(),
            record: self.subnets.record(&self.config),
            interfaces,
            filter,
        };
        if host != self.host {
            if host.filter.attached != self.host.filter.attached {
                self.surroundings.invalidate();
            }
            self.host = host.clone();
            let unread = self.shared.host.lock().replace(host);
            if unread.is_none() {
                self.inbox.command(Command::HostChanged);
            }
        }
    }

    fn remember_guards(&self) {
        if self.routes.backlog() == 0 {
            let guards = self.routes.guards().take(MAX_GUARDS).collect();
            let returning = self.routes.returning.clone();
            self.shared.store.with(|state| state.backed = self.backing.prefixes().copied().collect());
            self.shared.store.with(|state| (state.guards, state.returning) = (guards, returning));
            self.shared.store.with(|state| {
                state.own_ways.clone_from(&self.seal.ways);
                state.covered.clone_from(&self.surroundings.covered);
                state.in_use = if self.config.table == MAIN_TABLE {
                    BTreeSet::new()
                } else {
                    self.steering.rules.in_use(&self.config)
                };
            });
            self.shared.save();
        }
    }
}
