//! Decides which of the host's packets take an [exit](super::exit), and keeps the policy rules in the kernel.
//!
//! A call takes the exit unless it is a tunnel's datagram or has the operator's mark, and an answer goes back the way that
//! its caller came. [The seal](crate::seal) refuses whatever else routing sends past the exit. Three things do the steering:
//!
//! - the [rules](super::rules), which are enough for the tunnels and for SSH, also without nftables;
//! - the [`marks`], for the answers that only connection tracking can tell from calls;
//! - the [`sink`], which gives those answers a route while the exit is lost.

mod filters;
mod marks;
mod services;
mod sink;
mod untracked;
mod wildcards;

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use netlink_packet_route::RouteNetlinkMessage as Message;

pub use self::filters::Filter;
use self::marks::Marking;
pub use self::sink::NAME as SINK;
use self::sink::{Places, Sink};
use super::exit::Exit;
use super::interfaces::Interfaces;
use super::netlink::Netlink;
use super::nftables::Table;
use super::prefix::without;
use super::routes::Routes;
use super::rules::{self, Rules};
use super::seal::ExitTraffic;
use crate::{settings, tables};

/// No notice tells of a new listening socket, of the range of ports or of a filter's settings.
const LOOK_EVERY: Span = Span::secs(5);

/// In place of an index, this stands for the settings that new interfaces get.
const NEW_INTERFACES: u32 = 0;

/// What steering needs to know of the node and its host.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub config: &'a Config,
    pub interfaces: &'a Interfaces,
    pub routes: &'a Routes,
    /// The index of the TUN device.
    pub device: u32,
}

impl Facts<'_> {
    /// The prefixes that may have a guard.
    fn guards(&self) -> impl Iterator<Item = IpNet> {
        self.routes.guards().chain(self.config.addresses.iter().copied())
    }
}

/// An interface whose reverse-path filter is, or is to be, not as the operator set it.
struct Adjustment {
    index: u32,
    name: String,
    mac: Option<[u8; 6]>,
    present: Filter,
    wanted: Filter,
}

#[derive(Default)]
pub struct Steering {
    pub rules: Rules,
    sink: Sink,
    is_tracking: bool,
    /// Otherwise this is `neap guard`, which mends only once.
    is_daemon: bool,
    /// `None` if an earlier run may have adjusted any interface.
    adjustments: Option<Vec<Adjustment>>,
    table: Table,
    /// It changes packets, which the kernel may refuse, and so is written as a part of its own.
    pub wildcards: Table,
    next_look: Option<Time>,
    has_missed_services: bool,
    has_failed: bool,
}

impl Steering {
    /// Only a run that has left guards in the kernel can have left settings there too.
    pub fn new(is_daemon: bool, has_guards: bool) -> Self {
        Self { adjustments: (is_daemon && !has_guards).then(Vec::new), is_daemon, ..Self::default() }
    }

    pub fn exit(&self) -> &Exit {
        &self.rules.intent.exit
    }

    /// Steering's part of the nftables table, as of the last [`Self::mend`].
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// What the seal must know of the exit. `expected` are destinations for which the host will use the configured table.
    /// `has_table` says that the kernel has taken [`Self::table`], and so can track connections.
    pub fn exit_traffic(&self, config: &Config, expected: &BTreeSet<IpNet>, has_table: bool) -> ExitTraffic {
        let exit = self.exit();
        let holes = BTreeSet::from_iter(exit.holes.iter().map(|it| it.1));
        let routes =
            BTreeSet::from_iter(exit.routes().filter(|it| !holes.iter().any(|hole| hole.contains(it))));
        if routes.is_empty() {
            return ExitTraffic::default();
        }
        ExitTraffic {
            destinations: without(&routes, &holes),
            in_use: &self.rules.in_use(config) | expected,
            selected: self.rules.selected().collect(),
            inside: config.addresses.iter().map(IpNet::addr).chain(exit.announced.iter().copied()).collect(),
            of_overlay: has_table.then(marks::of_overlay),
        }
    }

    /// When to call [`Self::mend`].
    pub fn due(&self) -> Time {
        self.rules.due().min(self.next_look.unwrap_or(Time::NEVER))
    }

    /// Call it when notices may have been missed.
    pub fn invalidate(&mut self) {
        self.rules.invalidate();
        self.sink.invalidate();
    }

    pub fn notice(&mut self, notice: &Message) {
        if self.sink.is_disturbed_by(notice) {
            self.invalidate();
        } else if matches!(notice, Message::NewRule(_) | Message::DelRule(_)) {
            self.rules.invalidate();
        }
    }

    /// Follows the overlay's prefixes. If it returns true, install the exit's holes and call [`Self::mend`] before any
    /// routes are installed. `endpoints` are the addresses of encrypted peers.
    pub fn follow(&mut self, facts: Facts, endpoints: &BTreeSet<IpAddr>) -> bool {
        let Facts { config, interfaces, routes, device } = facts;
        let exit = Exit::new(routes, config, interfaces, device, endpoints);
        let has_new_cover = self.rules.needs_cover()
            && routes.backlog() > 0
            && rules::cover(facts.guards()) != self.rules.intent.cover;
        // A bridge changes its address with its ports, and the strict filter knows the host's frames by that.
        let has_new_mac = self.adjustments.iter().flatten().any(|it| it.mac != interfaces.mac(it.index));
        std::mem::replace(&mut self.rules.intent.exit, exit) != *self.exit() || has_new_cover || has_new_mac
    }

    /// Follows the interfaces that a socket might leave by, and says whether they have changed. An interface stays among
    /// them for as long as it exists, since its address or its default route may come back at any moment.
    pub fn follow_interfaces<'a>(&mut self, facts: Facts, uplinks: impl Iterator<Item = &'a String>) -> bool {
        let (interfaces, intent) = (facts.interfaces, &mut self.rules.intent);
        let mut names = BTreeSet::new();
        if intent.exit.routes().next().is_some() && facts.config.table != MAIN_TABLE {
            let is_outside = |it: &IpNet| intent.exit.addresses.contains(&it.addr());
            let all = interfaces.indices().filter(|&it| it != facts.device && !interfaces.is_in_vrf(it));
            let all = all.filter_map(|index| Some((index, interfaces.name(index)?)));
            let found = all.filter(|&(index, name)| {
                intent.uplinks.contains(name)
                    || name != "lo" && interfaces.addresses(index).iter().any(is_outside)
            });
            names.extend(found.map(|it| it.1.into()).chain(uplinks.cloned()));
        }
        std::mem::replace(&mut intent.uplinks, names) != intent.uplinks
    }

    /// Reads the host's rules and makes [`Self::table`], but changes nothing in the kernel. `fenced` are the fence's tables.
    pub fn survey(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        facts: Facts,
        fenced: BTreeSet<u32>,
    ) -> io::Result<()> {
        self.follow_host();
        self.rules.intent.fenced = fenced;
        self.rules.plan(now, netlink, facts.config, facts.guards())?;
        self.plan_marks(facts);
        Ok(())
    }

    /// Makes the sink and the rules right. Then write [`Self::table`], and call [`Self::adjust_filters`].
    pub fn mend(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        facts: Facts,
        fenced: BTreeSet<u32>,
    ) -> io::Result<()> {
        let config = facts.config;
        let has_exit = self.exit().routes().next().is_some();
        self.next_look = has_exit.then_some(now + LOOK_EVERY);
        self.follow_host();
        let mut places = sink_routes(self.exit(), config.table);
        places.extend(self.rules.intent.ahead.iter().map(|&it| (tables::EXIT, it)));
        self.sink.raise(netlink, &places, facts.routes.source(IpNet::V6(Default::default())))?;
        let intent = &mut self.rules.intent;
        intent.fenced = fenced;
        intent.sink_sources = if places.is_empty() { Vec::new() } else { self.sink.sources() };
        let has_ipv6_sink = intent.sink_sources.iter().any(IpAddr::is_ipv6);
        let mut serving = without_own_rule(&intent.exit, config.table, has_ipv6_sink);
        // A call from an announced address belongs to the overlay, and no rule can tell it from an answer.
        serving.retain(|it| !intent.exit.announced.contains(it));
        match services::read(&serving, &intent.server_ports) {
            Ok(services) => intent.services = services,
            Err(_) if std::mem::replace(&mut self.has_missed_services, true) => {}
            Err(error) => tracing::warn!(
                "SSH from outside may need nftables: cannot list the listening sockets: {error}; load the kernel module tcp_diag"
            ),
        }
        let changes = self.rules.plan(now, netlink, config, facts.guards())?;
        self.rules.apply(netlink, changes)?;
        if places.is_empty() {
            self.sink.remove(netlink)?;
        }
        self.plan_marks(facts);
        Ok(())
    }

    /// A filter is loosened only while nftables does its work.
    pub fn adjust_filters(&mut self, netlink: &mut Netlink, has_table: bool) {
        for it in self.adjustments.iter_mut().flatten() {
            let wanted = if has_table { it.wanted } else { it.present.original() };
            // One that fails is tried again once the settings have been read again.
            if let Err(error) =
                std::mem::replace(&mut it.present, wanted).change(netlink, (it.index, &it.name), wanted)
                && !std::mem::replace(&mut self.has_failed, true)
            {
                tracing::warn!(
                    "callers from outside may get no answer: cannot set rp_filter or src_valid_mark on {}: {error}; set its rp_filter to 2",
                    it.name
                );
            }
        }
    }

    /// Only tracking tells all answers from calls, so an exit turns it on.
    fn follow_host(&mut self) {
        self.is_tracking = self.rules.intent.exit.routes().next().is_some();
        if self.is_tracking || !self.rules.intent.callers.is_empty() {
            self.rules.intent.server_ports = settings::server_ports();
        }
    }

    fn plan_marks(&mut self, facts: Facts) {
        self.plan_filters(facts);
        let marking = self.marking(facts);
        (self.table, self.wildcards) =
            (marking.table(), wildcards::table(&marking, facts.config.encryption.port));
    }

    fn plan_filters(&mut self, facts: Facts) {
        let Facts { interfaces, device, .. } = facts;
        let exit = &self.rules.intent.exit;
        let is_called = |it: &IpAddr| it.is_ipv4() && self.is_tracking && exit.covers(*it);
        // An announced address may be called by any interface, and the others by their own.
        // At a boot the addresses are yet to come, and so are some interfaces.
        let is_boot = !self.is_daemon
            && interfaces.indices().all(|it| interfaces.name(it) != Some(&facts.config.device));
        let is_awaited = is_boot && exit.routes().any(|it| it.addr().is_ipv4());
        let is_any_called = is_awaited || exit.announced.iter().any(is_called);
        let has_callers = |index| {
            let is_outside = |it: &IpNet| is_called(&it.addr()) && exit.addresses.contains(&it.addr());
            match index == device {
                _ if index == NEW_INTERFACES => is_awaited,
                true => self.rules.intent.services.iter().any(SocketAddr::is_ipv4),
                false => is_any_called || interfaces.addresses(index).iter().any(is_outside),
            }
        };
        let before = self.adjustments.take();
        let was_adjusted = |index| before.as_ref().is_none_or(|all| all.iter().any(|it| it.index == index));
        let (all, [ipv4_marks, _]) =
            (std::cell::LazyCell::new(|| Filter::read("all")), self.rules.foreign_marks());
        let adjustment = |index| {
            let name = interfaces.name(index).or((index == NEW_INTERFACES).then_some("default"));
            let name = name.filter(|&name| name != SINK && name != "lo")?;
            let present = (has_callers(index) || was_adjusted(index)).then(|| Filter::read(name))?;
            let own = present.original();
            let wanted = match has_callers(index) {
                false => own,
                // A service's rule would fail the callers that came by the exit. The daemon has checked their sources.
                true if self.is_daemon && index == device => present.loosened(*all),
                // A network manager may yet make the filter strict.
                true if is_awaited && ipv4_marks.is_empty() => present.counting_marks(),
                true => present.for_callers(*all, !ipv4_marks.is_empty()),
            };
            (present != own || wanted != own).then(|| Adjustment {
                index,
                name: name.into(),
                mac: interfaces.mac(index),
                present,
                wanted,
            })
        };
        self.adjustments =
            Some(interfaces.indices().chain([NEW_INTERFACES]).filter_map(adjustment).collect());
    }

    fn marking<'a>(&'a self, facts: Facts<'a>) -> Marking<'a> {
        let (config, intent) = (facts.config, &self.rules.intent);
        let loosened = self
            .adjustments
            .iter()
            .flatten()
            .filter(|it| it.wanted.is_loosened() && it.name != config.device);
        let loosened: Vec<_> = loosened.map(|it| (it.name.as_str(), it.mac)).collect();
        let has_ipv6_sink = intent.sink_sources.iter().any(IpAddr::is_ipv6);
        // A filter in nftables or ip6tables asks without ports, so no rule can tell a tunnel's datagram there.
        let needs_mark = !without_own_rule(&intent.exit, config.table, has_ipv6_sink).is_empty()
            || !intent.bypassed.is_empty()
            || !loosened.is_empty();
        Marking {
            device: &config.device,
            addresses: &config.addresses,
            serving: without_own_rule(&intent.exit, config.table, has_ipv6_sink),
            has_sink: !sink_routes(&intent.exit, config.table).is_empty(),
            is_tracking: self.is_tracking,
            tunnel_port: (needs_mark && config.encryption.key.is_some()).then_some(config.encryption.port),
            foreign: self.rules.foreign_marks().into_iter().flatten().collect(),
            loosened,
            server_ports: &intent.server_ports,
            near: facts.routes.attached().iter().copied().chain(config.filter.holes()).collect(),
        }
    }
}

/// IPv6 needs the sink before every guard that a rule for a source passes by. Answers need it before the exit's guard.
fn sink_routes(exit: &Exit, table: u32) -> Places {
    let routes = exit.routes();
    let sieves = exit.sieves.iter().filter(|it| it.addr().is_ipv6()).map(|&it| (tables::EXIT, it));
    routes.map(|it| (tables::table_for(it, table), it)).chain(sieves).collect()
}

/// The host's addresses outside the overlay that have an exit, and no rule that leads their traffic past it.
fn without_own_rule(exit: &Exit, table: u32, has_ipv6_sink: bool) -> Vec<IpAddr> {
    let has_rule =
        |it: &IpAddr| table == MAIN_TABLE && !exit.announced.contains(it) && (it.is_ipv4() || has_ipv6_sink);
    exit.addresses.iter().copied().filter(|it| exit.covers(*it) && !has_rule(it)).collect()
}
