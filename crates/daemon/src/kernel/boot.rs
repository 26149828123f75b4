//! Puts the last run's guards back after a boot, before the network is up and the daemon runs.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use neap_config::{Config, Whereabouts};
use neap_packet::Filter;
use neap_sys as sys;

use super::backing::{self, Backing};
use super::fence::Fence;
use super::inheritance;
use super::interfaces::Interfaces;
use super::netlink::Netlink;
use super::nftables::Writer;
use super::on_link::OnLink;
use super::routes::Routes;
use super::rules::Rules;
use super::seal::{Overlay, Seal};
use super::steering::{Facts, Steering};
use crate::state::Store;

/// No interface has this index.
const NO_DEVICE: u32 = 0;

/// Refuses the overlay's traffic. If a daemon has run since the boot, its routes stay as they are, and only the
/// nftables table is written again. While one is running, nothing is changed.
pub fn guard(file: &Path) -> anyhow::Result<()> {
    put_back(file, |_| true)
}

/// Fits the guards from the boot to the addresses that the host has got since, for a daemon that cannot start.
/// Otherwise an exit's guard would refuse the host's answers to SSH, and those of its published ports.
pub fn refit_guards(file: &Path) -> anyhow::Result<()> {
    put_back(file, |found| found.guards().next().is_some() && !found.lead_into_device())
}

/// A configuration with an error fails the command, but only after the last one that was in force has set the guards.
fn put_back(file: &Path, is_needed: impl Fn(&Routes) -> bool) -> anyhow::Result<()> {
    match Config::load_without_key(file) {
        Ok(config) => set_guards(&config, is_needed),
        Err(error) => {
            if let Some(config) = last_in_force(file) {
                set_guards(&config, is_needed).with_context(|| error.to_string())?;
            }
            Err(error.into())
        }
    }
}

/// It is looked for in the `state_dir` that the file names, and then in the one that systemd gives the unit.
fn last_in_force(file: &Path) -> Option<Config> {
    let named = Whereabouts::of(file);
    let of_unit = std::env::var_os("STATE_DIRECTORY").map(PathBuf::from);
    named.state_dir.iter().chain(&of_unit).find_map(|dir| {
        let config = Config::parse(file, &Store::outline_in(dir, named.id())?).ok()?;
        Some(Config { state_dir: Some(dir.clone()), ..config })
    })
}

fn set_guards(config: &Config, is_needed: impl Fn(&Routes) -> bool) -> anyhow::Result<()> {
    let now = sys::now();
    let (mut netlink, mut interfaces) = (Netlink::open(0)?, Interfaces::default());
    interfaces.reload(&mut netlink)?;
    OnLink::default().read(now, &mut netlink, &mut interfaces)?;
    let mut routes = Routes::new(NO_DEVICE, config.table);
    routes.set_addresses(&config.addresses, &BTreeSet::new());
    routes.audit(now, &mut netlink, true)?;
    let device = interfaces.by_name().remove(&config.device);
    if device.map_or(routes.lead_into_device(), |it| it.running) || !is_needed(&routes) {
        return Ok(());
    }
    // The host has neither its own addresses yet, nor the networks that it shares with other nodes.
    let mut backing = Backing::default();
    backing.inherit(now, config.addresses.iter().map(|it| it.addr().into()));
    let store = Store::of(config);
    let has_run = device.is_some();
    let endpoints = store.with(|state| {
        backing.inherit(now, state.backed.iter().copied());
        routes.recall(now, state, &config.record().prefixes);
        routes.set_reached(inheritance::reached(state, &interfaces));
        inheritance::endpoints(state, config)
    });
    let attached = interfaces.networks(NO_DEVICE, &[]);
    routes.set_filter(&Filter { attached, ..config.filter.clone() }, &endpoints);
    routes.sweep(now);
    let state = store.with(|state| state.clone());
    let (mut seal, mut nftables) = (Seal::recall(state.own_ways), Writer::default());
    let in_use = &Rules::default().in_use(config) | &state.in_use;
    let announced = config.announce.iter().chain(&state.listed).copied();
    let overlay = || Overlay::of(config, &routes, &in_use, backing.prefixes().copied(), announced);
    let device = device.map_or(NO_DEVICE, |it| it.index);
    seal.review(now, &mut netlink, config, (&interfaces, device), overlay)?;
    let (mut steering, facts) =
        (Steering::new(true), Facts { config, interfaces: &interfaces, routes: &routes, device });
    steering.follow(facts, &endpoints);
    steering.survey(now, &mut netlink, facts, BTreeSet::new())?;
    nftables.write(now, [&seal.table, steering.table()]);
    steering.adjust_filters(&mut netlink, nftables.faults()[1].is_none());
    match nftables.faults() {
        [Some(why), _] => eprintln!("{}", super::unsealed(why)),
        // The seal keeps these networks off the default route, so the guards around them can leave them out.
        _ => {
            routes.set_served(&state.covered.keys().copied().collect());
            routes.keep_clear_of(state.covered.into_iter());
        }
    }
    if has_run {
        return Ok(());
    }
    let mut fence = Fence::default();
    (fence.own, fence.backing) = (routes.own_pieces(), backing.guards(&routes));
    fence.want(now, config, std::iter::empty(), steering.exit());
    fence.install(&mut netlink, NO_DEVICE, &routes)?;
    let facts = Facts { config, interfaces: &interfaces, routes: &routes, device };
    steering.mend(now, &mut netlink, facts, &fence.tables() & &[backing::TABLE, backing::PEERS].into())?;
    while routes.backlog() > 0 {
        routes.install(now, &mut netlink)?;
    }
    Ok(routes.remove_strays(&mut netlink)?)
}
