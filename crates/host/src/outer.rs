//! Keeps the kernel's tunnels alive when an overlay network lies around their far ends.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::Config;
use neap_packet::{Filter, is_default};

use crate::bypass::Bypass;
use crate::interfaces::Interfaces;
use crate::prefix::outwards;
use crate::remotes::{self, Outer};
use crate::routes::Routes;
use crate::tables;

pub struct OuterPackets {
    /// Those of the `interface` peers, as they were last read.
    all: Vec<Outer>,
    /// The overlay's prefixes or the tunnels have changed since the last review.
    pub is_stale: bool,
    pub bypass: Bypass,
}

impl Default for OuterPackets {
    fn default() -> Self {
        Self { all: Vec::new(), is_stale: false, bypass: Bypass::new(tables::OUTER) }
    }
}

impl OuterPackets {
    /// Gives the far ends.
    pub fn read(&mut self, config: &Config, interfaces: &Interfaces) -> Vec<IpAddr> {
        let tunnels = config.peers.iter().filter_map(|peer| peer.interface()).collect();
        (self.all, self.is_stale) = (remotes::read(interfaces.remotes(tunnels)), true);
        self.all.iter().map(|it| it.remote).collect()
    }

    /// Gives those that the overlay's routes or guards would take, if that may have changed.
    pub fn review(&mut self, routes: &Routes, filter: &Filter) -> Option<BTreeSet<Outer>> {
        if !std::mem::take(&mut self.is_stale) {
            return None;
        }
        let cover = |it: &Outer| {
            let end = Some(IpNet::from(it.remote)).filter(|_| !filter.is_attached(it.remote))?;
            Some((end, outwards(end).find(|&it| !is_default(it) && routes.has(it))?.prefix_len()))
        };
        let covered: BTreeMap<_, _> = self.all.iter().filter_map(cover).collect();
        let taken = self.all.iter().copied().filter(|it| covered.contains_key(&it.remote.into())).collect();
        self.bypass.set_covered(covered);
        Some(taken)
    }
}
