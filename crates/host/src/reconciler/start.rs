//! What the reconciler starts from: the kernel's present state, and what the last run saved.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::Config;
use neap_core::Time;
use neap_packet::Filter;
use neap_sys as sys;

use super::{AUDIT_EVERY, Reconciler, Stale, open_notices};
use crate::backing::Backing;
use crate::bypass::Bypass;
use crate::device::{Device, KNOWN_AFTER};
use crate::fence::Fence;
use crate::intent::{Facts, Faults, Host, Inheritance, Occasion};
use crate::interfaces::{self, Interfaces};
use crate::leftovers;
use crate::memory::Memory;
use crate::netlink::Netlink;
use crate::routes::Routes;
use crate::seal::Seal;
use crate::settings;
use crate::steering::Steering;
use crate::subnets::Subnets;
use crate::tables;

/// Packets wait during a take-over, and sealing takes some 10 µs for each prefix. With more than this, the last run's seal
/// stays until the first [`Reconciler::apply`].
const SEALED_AT_ONCE: usize = 1000;

impl Reconciler {
    /// Sets the TUN device up, and takes over the last run's routes and rules. If that run had another
    /// device, `empty_former` is called between the move of the routes and its deletion.
    ///
    /// Also returns the last run's prefixes, each with whether it led into the device, and the first facts.
    pub fn take_over(
        config: Arc<Config>,
        device: u32,
        inheritance: Inheritance,
        empty_former: impl FnOnce(),
    ) -> anyhow::Result<(Self, BTreeMap<IpNet, bool>, Facts)> {
        let (mut requests, mut interfaces) = (Netlink::open(0)?, Interfaces::default());
        settings::apply(&config.device);
        let mut notices = open_notices()?;
        let is_whole = interfaces.reload(&mut requests)?;
        let former = interfaces.addresses(device);
        interfaces::readdress(&mut requests, device, &former, &config)?;
        let now = sys::now();
        let mut it = Self::adopt(now, config, requests, interfaces, Device::new(Some(device)), &inheritance)?;
        if it.interfaces.has_former_device(device) {
            it.routes.renew(&mut it.requests)?;
            empty_former();
            it.interfaces.delete_former_device(&mut it.requests, device)?;
        }
        // Reading the interfaces again would mean more waits for the routing lock.
        let is_complete = notices.notices(|notice| _ = it.interfaces.apply(notice))? && is_whole;
        if !is_complete && !it.interfaces.reload(&mut it.requests)? {
            it.next_look = now;
        }
        it.notices = Some(notices);
        it.recall_routes(now, &inheritance, &former)?;
        let inherited = it.routes.inherited();
        it.keeps_old_table = inherited.len() > SEALED_AT_ONCE && it.routes.lead_into_device();
        let facts = it.turn(now, true)?;
        it.keeps_old_table = false;
        Ok((it, inherited, facts))
    }

    /// Describes the host without reading Neap's routes, which takes some 5 µs for each prefix. The node can start from this,
    /// and forward while [`Self::take_over`] runs. The last run's routes, rules and seal all stay in force until then.
    ///
    /// Gives nothing if they would not do, as the device or its addresses are new.
    pub fn glance(config: Arc<Config>, device: u32, inheritance: &Inheritance) -> io::Result<Option<Facts>> {
        let (now, mut requests, mut interfaces) = (sys::now(), Netlink::open(0)?, Interfaces::default());
        let is_whole = interfaces.reload(&mut requests)?;
        let present = interfaces.addresses(device);
        if !is_whole
            || interfaces.has_former_device(device)
            || !config.addresses.iter().all(|it| present.contains(it))
        {
            return Ok(None);
        }
        let mut it =
            Self::without_routes(now, config, requests, interfaces, Device::new(Some(device)), inheritance)?;
        it.read_host(now)?;
        Ok(Some(Facts { host: Some(it.host), faults: it.faults, ..Facts::default() }))
    }

    /// Refuses the overlay's traffic until a daemon runs, and returns what is amiss if it has written anything. If one has run since the boot, its
    /// routes stay as they are, and only the nftables table is written.
    ///
    /// That is done even if one seems to run, since it may be stopping, or only its keeper may be left. A daemon that does
    /// run hears of the change, and puts its own table back.
    pub fn guard(
        config: Arc<Config>,
        inheritance: Inheritance,
        occasion: Occasion,
    ) -> io::Result<Option<Faults>> {
        let (now, mut requests, mut interfaces) = (sys::now(), Netlink::open(0)?, Interfaces::default());
        interfaces.reload(&mut requests)?;
        let device = interfaces.by_name().remove(&config.device);
        let mut it = Self::adopt(now, config, requests, interfaces, Device::new(None), &inheritance)?;
        let has_guards = it.routes.guards().next().is_some();
        let has_run = device.is_some() || it.routes.lead_into_device();
        if occasion == Occasion::FailedStart && (has_run || !has_guards) {
            return Ok(None);
        }
        it.recall_routes(now, &inheritance, &[])?;
        it.routes.expect_hosts_routes(inheritance.memory.routes_in_ranges.iter().copied());
        // The host does not have its own addresses yet either.
        it.backing.inherit(now, it.config.addresses.iter().map(|it| it.addr().into()));
        let covered = inheritance.memory.covered.clone();
        it.expected = Memory { covered: BTreeMap::new(), ..inheritance.memory };
        it.steering.rules.awaited = it.expected.rule_priorities;
        it.steering.rules.awaited_for.clone_from(&it.expected.in_use);
        let in_use = it.in_use();
        it.expected.lans.retain(|&lan| it.routes.has_inside(lan) || it.routes.would_hide(lan, &in_use));
        it.read(now)?;
        it.decide(now)?;
        it.write_nftables(now, true)?;
        // Only the seal keeps these networks off the default route, so only then can the guards around them leave them out.
        if it.faults.unsealed.is_none() {
            it.expected.covered = covered;
        }
        Ok(Some(if has_run { it.faults } else { it.turn(now, true)?.faults }))
    }

    /// Adds the saved prefixes and the ranges to the adopted routes. The device had the `former` addresses.
    fn recall_routes(&mut self, now: Time, inheritance: &Inheritance, former: &[IpNet]) -> io::Result<()> {
        let claimed = self.routes.recall(now, inheritance, &self.config.record().prefixes);
        self.routes.drop_networks_of(former);
        self.routes.recall_ranges(&self.config, &inheritance.guards, &claimed);
        self.routes.set_ranges(&self.config, &mut self.requests)
    }

    /// Reads back the routes that an earlier run left in the kernel.
    fn adopt(
        now: Time,
        config: Arc<Config>,
        requests: Netlink,
        interfaces: Interfaces,
        device: Device,
        inheritance: &Inheritance,
    ) -> io::Result<Self> {
        let mut it = Self::without_routes(now, config, requests, interfaces, device, inheritance)?;
        leftovers::remove_outdated(&mut it.requests)?;
        it.routes.audit(now, &mut it.requests, true)?;
        it.device.add_new(now, it.routes.passed_over.clone());
        it.fence.audit(&mut it.requests)?;
        it.backing.inherit(now, it.fence.present_backing().chain(inheritance.memory.backed.iter().copied()));
        let has_guards = it.routes.guards().next().is_some();
        it.steering = Steering::new(it.device.exists(), has_guards);
        it.seal = Seal::recall(&it.config, &inheritance.memory);
        Ok(it)
    }

    /// It does not know what the kernel has, so it must not decide or write.
    fn without_routes(
        now: Time,
        config: Arc<Config>,
        requests: Netlink,
        interfaces: Interfaces,
        mut device: Device,
        inheritance: &Inheritance,
    ) -> io::Result<Self> {
        device.shared.clone_from(&inheritance.shared_addresses);
        let mut routes = Routes::new(device.index, config.table);
        routes.set_addresses(&config.addresses, &device.shared);
        Ok(Self {
            notices: None,
            next_look: Time::NEVER,
            next_sweep: now,
            next_audit: sys::first_time(now, AUDIT_EVERY)?,
            backoff: Default::default(),
            stale: Stale::ALL,
            peers: inheritance.peers.clone(),
            bypassed: Default::default(),
            last_endpoints: (inheritance.peers.endpoints.clone(), now + KNOWN_AFTER),
            on_link: Default::default(),
            subnets: Subnets::recall(&inheritance.memory),
            surroundings: Default::default(),
            neighbours: Default::default(),
            bypass: Bypass::new(tables::BYPASS),
            outer: Default::default(),
            steering: Steering::default(),
            seal: Default::default(),
            hairpins: Default::default(),
            nftables: Default::default(),
            keeps_old_table: false,
            expected: Default::default(),
            host: Host {
                config: config.clone(),
                record: config.record(),
                interfaces: BTreeMap::new(),
                lines: BTreeMap::new(),
                filter: Filter::default(),
            },
            memory: inheritance.memory.clone(),
            faults: Faults::default(),
            declared: None,
            facts: Facts::default(),
            config,
            requests,
            interfaces,
            device,
            routes,
            backing: Backing::default(),
            fence: Fence::default(),
        })
    }
}
